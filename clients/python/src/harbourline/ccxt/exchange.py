"""What the sync and async classes share. Each call runs under the settings of that moment."""

import asyncio
import os
from collections.abc import Callable, Coroutine
from functools import wraps
from typing import Any

import ccxt

from ..errors import HarbourlineError
from ..network import Network
from . import settings
from .arguments import BelowOneStep
from .calls import Calls
from .connection import Connection
from .errors import translated, translating
from .structures import Json

_ALSO_HAS = (
    *("spot", "publicAPI", "privateAPI", "createLimitOrder", "createMarketOrder"),
    "createPostOnlyOrder",
)
# These share requests when there are many, so each uses little of a broker's rate.
_COSTS = dict.fromkeys(("create_order", "edit_order", "reduce_order", "cancel_order"), 0.025)

# These may wait for other answers before they sign an order.
_MAY_SIGN_AGAIN = "create_order", "create_orders", "edit_order"
# What a forked process has of its parent's connections. Closing them would disturb the parent.
INHERITED: list[object] = []


def unified(calls: type[Calls]) -> list[str]:
    """The names of CCXT's calls that a class implements."""
    return [name for name in dir(calls) if not name.startswith("_") and name not in dir(Connection)]


def camel_case(name: str) -> str:
    first, *rest = name.split("_")
    return first + "".join("OHLCV" if word == "ohlcv" else word.title() for word in rest)


class Base:
    """It goes before one of CCXT's classes."""

    _kind: type[Calls] = Calls

    def __init__(self, config: Json | None = None) -> None:
        super().__init__(config or {})  # type: ignore[call-arg]
        own_session = None if "session" in (config or {}) else getattr(self, "session", None)
        settings.check_config(config or {})
        self._settings = settings.Watched(own_session)
        self._as_made = settings.fixed(self)
        # That of the last client, so that the next does not start from the genesis file.
        self._network: Network | None = None
        self._calls: Calls | None = None
        self._home: tuple[int, asyncio.AbstractEventLoop] | None = None
        self._retiring: set[asyncio.Task[None]] = set()
        # Programs make one with no settings at all to see what it `has`.
        if config is not None:
            with translating():
                self._calls = self._kind(self, self._settings.read(self))

    def describe(self) -> Any:
        ours = {
            "id": "harbourline",
            "name": "Harbourline",
            "dex": True,
            "timeout": 30_000,
            "rateLimit": 2,
            "precisionMode": ccxt.TICK_SIZE,
            "requiredCredentials": {"apiKey": False, "secret": True},
            "has": dict.fromkeys((*map(camel_case, unified(self._kind)), *_ALSO_HAS), True),
            "timeframes": {it: it for it in ("1s", "1m", "5m", "15m", "30m", "1h", "4h", "1d")},
            "options": {"slippage": "0.01"},
        }
        return ccxt.Exchange.deep_extend(super().describe(), ours)  # type: ignore[misc]

    def set_sandbox_mode(self, enabled: bool) -> None:
        """The genesis file says which network this is. A sandbox must be a test network."""
        self.isSandboxModeEnabled = enabled

    def fee_to_precision(self: Any, symbol: str, fee: Any) -> Any:
        """A fee is in either asset. CCXT's own would round it to a step of the price."""
        codes = (self.market(symbol)[part] for part in ("base", "quote"))
        finer = min(codes, key=lambda code: float(self.currencies[code]["precision"]))
        return None if fee is None else self.currency_to_precision(finer, fee)

    def _knows_markets(self) -> bool:
        return bool(self._calls and self._calls.knows_markets)

    def _current(self) -> Calls:
        """A client belongs to one identity, one process and one event loop."""
        now, home = self._settings.read(self), (os.getpid(), asyncio.get_running_loop())
        if self._home not in (None, home):
            if self._home[0] != home[0]:
                INHERITED.append((self._calls, self._retiring))
            self._calls, self._retiring = None, set()
        self._home = home
        before = self._calls.settings if self._calls else now
        if before is not now and before.identity != now.identity:
            self._retire("its secret, account or genesis has changed")
        if self._calls:
            self._calls.adopt(now)
        else:
            self._calls = self._kind(self, now)
        return self._calls

    def _retire(self, why: str) -> None:
        if self._calls:
            self._retiring.add(task := asyncio.create_task(self._calls.retire(why)))
            task.add_done_callback(self._retiring.discard)
        self._calls = None

    async def _disconnect(self) -> None:
        if self._home == (os.getpid(), asyncio.get_running_loop()):
            self._retire("it was closed")
            await asyncio.gather(*self._retiring)


def delegate(kind: type[Calls], name: str) -> Callable[..., Coroutine[Any, Any, Any]]:
    cost = 0 if name.startswith("watch") else _COSTS.get(name, 1)
    is_read = name.startswith("fetch") and name not in ("fetch_markets", "fetch_currencies")

    @wraps(getattr(kind, name))
    async def call(self: Base, *arguments: Any, **keywords: Any) -> Any:
        try:
            calls = self._current()
            calls.begin()
            try:
                if wait := calls.take_turn(cost):
                    await calls.keep_place(name)
                    await asyncio.sleep(wait)
                if is_read:
                    await calls.look_once()
                elif name in _MAY_SIGN_AGAIN:
                    await calls.keep_place(name)
                revision = calls._network.revision
                try:
                    return await getattr(calls, name)(*arguments, **keywords)
                except (ccxt.BadSymbol, BelowOneStep) as unknown:
                    await calls.keep_place(name)
                    await calls.reload(getattr(unknown, "symbol", None))
                    if calls._network.revision == revision:
                        raise
                return await getattr(calls, name)(*arguments, **keywords)
            finally:
                calls.end()
        except HarbourlineError as error:
            raise translated(error) from error

    return call
