"""The asyncio class, with the `watch_*` calls."""

from typing import Any

import ccxt.async_support

from .arguments import Params
from .calls import Calls
from .exchange import Base, delegate, unified
from .settings import Connected
from .watches import Watches


class harbourline(Base, ccxt.async_support.Exchange):  # type: ignore[misc]
    _kind = Watches
    session: Any

    def describe(self) -> Any:
        return self.deep_extend(super().describe(), {"pro": True, "has": {"ws": True}})

    def open(self, lazy: bool = False) -> None:
        """The client makes its own connections, when it needs them."""

    def _current(self) -> Calls:
        self.session = self.session or Connected()
        return super()._current()

    async def load_markets(self, reload: bool = False, params: Params = None) -> Any:
        return await super().load_markets(reload or not self._knows_markets(), params or {})

    async def close(self, *arguments: Any, **keywords: Any) -> None:
        """Waits for calls under way, but not for watches. A later call connects again."""
        await self._disconnect()
        await super().close(*arguments, **keywords)


for _name in unified(Watches):
    setattr(harbourline, _name, delegate(Watches, _name))
