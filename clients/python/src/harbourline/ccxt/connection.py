"""The verifying client behind an exchange, for as long as one identity trades through it."""

import asyncio
import copy
import time
from collections.abc import Awaitable
from contextlib import suppress
from contextvars import ContextVar
from typing import Any, TypeVar

import ccxt

from .._native import seed_in
from ..client import Client, turn
from ..errors import BadRequest, HarbourlineError, OrderNotFound, Unavailable
from ..keys import Key
from ..network import Market, Network
from . import freqtrade
from .settings import Settings
from .structures import Json, Structures

_SHORTEST_WAIT = 0.005
# Seconds for which a call waits to hear what is listed, if it may not need that.
_LOOK_WITHIN = 2.0


class UnknownSymbol(ccxt.BadSymbol):  # type: ignore[misc]
    def __init__(self, symbol: str, why: Exception) -> None:
        super().__init__(f"harbourline {why}")
        self.symbol = symbol

    def __reduce__(self) -> tuple[Any, ...]:
        return ccxt.BadSymbol, self.args


T = TypeVar("T")
# The calls by client id that began after the running call, each with whether it found no order.
_Overtakers = list[tuple[str, asyncio.Future[bool]]]
_overtakers = ContextVar[_Overtakers]("overtakers")


class Connection:
    settings: Settings

    def __init__(self, exchange: Any, settings: Settings) -> None:
        who = settings.identity
        try:
            self._network = Network.load(who.genesis)
        except OSError as error:
            raise ccxt.BadRequest(f"harbourline cannot read its genesis file: {error}") from None
        if exchange._network and exchange._network.id == self._network.id:
            self._network = copy.deepcopy(exchange._network)
        exchange._network = self._network
        # Whether the groups have listed their markets, and whether they have been asked to.
        self.knows_markets = self._has_looked = False
        self._key = Key(seed_in(who.secret, "secret")) if who.secret else Key.generate()
        self._client = Client(self._network, settings.brokers, self._key, account=who.account)
        self._exchange, self._show = exchange, Structures(exchange)
        self._under_way, self._idle, self._next_turn = 0, asyncio.Event(), 0.0
        self._overtakable: dict[int, _Overtakers] = {}
        self._idle.set()
        self._apply(settings)
        self._load_markets()

    def adopt(self, settings: Settings) -> None:
        """Takes new settings for the same identity. Streams and the session go on."""
        if self._revision != self._network.revision:
            self._load_markets()
        if (before := self.settings) is not settings:
            self._apply(settings)
            if before.brokers != settings.brokers:
                self._move_watches()
            if (before.fee, before.number) != (settings.fee, settings.number):
                self._load_markets()

    def _move_watches(self) -> None:
        """Has them go on through the present brokers."""

    def _apply(self, settings: Settings) -> None:
        if settings.wants_sandbox and not self._network.is_test:
            raise ccxt.NotSupported("harbourline has no sandbox but a test network's genesis file")
        own = {self._key.public.lower(), self._client.account.lower()}
        if {name.lower() for name in settings.names} - own:
            raise ccxt.AuthenticationError(
                "harbourline needs no apiKey or walletAddress, and this one is not its account's"
            )
        self._client.configure(settings.brokers, settings.timeout, settings.route)
        self._client.seal, self._client.quotes = settings.seal, settings.quotes
        follow_for = freqtrade.FOLLOW_SECONDS if freqtrade.is_running() else settings.timeout
        self.settings, self._client._follow_for = settings, follow_for

    async def learn_markets(self) -> None:
        """It raises if the groups do not say what is listed now."""
        await self._client.load_markets()
        self.knows_markets = self._has_looked = True
        self._load_markets()

    async def look_once(self) -> None:
        """A CCXT program counts on its first read to load the markets."""
        if not self._has_looked:
            self._has_looked = True
            await self.reload()

    async def reload(self, lacking: str | None = None) -> None:
        """As `learn_markets`, but it raises only if that leaves the name `lacking` in doubt."""
        with suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(_LOOK_WITHIN):
                await self._client.load_markets()
        if lacking and lacking.strip().upper() not in map(str.upper, self._client.markets):
            with suppress(BadRequest):
                await self._client.fetch_best_price(lacking, "buy")
        self._load_markets()

    def _load_markets(self) -> None:
        self._revision = self._network.revision
        self._exchange.set_markets(self._markets(), self._currencies())

    def _markets(self) -> list[Any]:
        ppm = self.settings.fee.ppm if self.settings.fee else 0
        return [self._show.market(market, ppm) for market in self._network.markets]

    def _currencies(self) -> Json:
        return {asset.symbol: self._show.currency(asset) for asset in self._network.assets}

    def begin(self) -> None:
        """Keeps the client open until the call's `end`."""
        self._under_way += 1
        _overtakers.set(own := _Overtakers())
        self._overtakable[id(own)] = own
        self._idle.clear()

    async def _by_name(self, name: object, call: Awaitable[T]) -> T:
        """If `call` finds no order, it bars each that was called for earlier and is still here."""
        is_barred = asyncio.get_running_loop().create_future()
        for others in self._overtakable.values():
            others.append((str(name), is_barred))
        try:
            return await call
        except OrderNotFound:
            is_barred.set_result(True)
            raise
        finally:
            if not is_barred.done():
                is_barred.set_result(False)

    async def _is_barred(self, name: str | None) -> bool:
        return any([await asyncio.shield(it) for its, it in _overtakers.get() if its == name])

    async def keep_place(self, call: str) -> None:
        """Fixes the place among stops of a call that is about to wait. It lasts until its `end`."""
        if not (turn.get() or call.startswith(("fetch", "watch"))):
            client, core = self._client, self._client._core
            turn.set(
                (core, await client._reads.takeTurn({"isStop": call.startswith("cancel_all")}))
            )

    def end(self) -> None:
        turn.set(None)
        self._overtakable.pop(id(_overtakers.get()), None)
        self._under_way -= 1
        if not self._under_way:
            self._idle.set()

    def take_turn(self, cost: float) -> float:
        """The seconds that a call must wait. The next is `cost` times `rateLimit` after it."""
        if not (cost and self.settings.gap):
            return 0
        start = max(now := time.monotonic(), self._next_turn)
        self._next_turn = start + cost * self.settings.gap
        # Short waits add up, so that calls that are made together stay together.
        return start - now if start - now > _SHORTEST_WAIT * (cost < 1) else 0

    async def retire(self, why: str) -> None:
        await self._idle.wait()
        await self._client.close()

    @property
    def _reader(self) -> Client:
        """For reads of the account. With no secret, they work only if accounts are public."""
        return self._client if self.settings.identity.account else self._signer

    @property
    def _signer(self) -> Client:
        if not self.settings.identity.secret:
            raise ccxt.AuthenticationError("harbourline needs a secret for this call")
        return self._client

    def _market(self, symbol: str | None) -> Market:
        if symbol is None:
            raise ccxt.ArgumentsRequired("harbourline needs a symbol for this call")
        if symbol.startswith("id:"):
            raise ccxt.BadSymbol("harbourline takes a market's symbol here, not its id")
        try:
            return self._network.market(symbol)
        except HarbourlineError as error:
            raise UnknownSymbol(symbol, error) from error

    def _symbol(self, symbol: str | None) -> str | None:
        return None if symbol is None else self._market(symbol).symbol
