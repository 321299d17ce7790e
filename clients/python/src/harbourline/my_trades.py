"""An account's trades in one market. The base asset's history orders them, and has a sale's fee."""

from collections.abc import AsyncGenerator, Sequence
from contextlib import aclosing
from dataclasses import replace

from .brokers import Brokers
from .chains import AccountChain, Commit, Link
from .network import Market
from .paging import Cursor
from .results import Trade
from .settling import OtherLeg
from .streams import follow


class MyTrades:
    def __init__(self, brokers: Brokers, market: Market, owner: bytes, certificates: bool) -> None:
        self.chain = AccountChain(brokers, market.base, owner, certificates)
        self._market, self._quote = market, OtherLeg(AccountChain(brokers, market.quote, owner))

    def of(self, link: Link[Commit]) -> list[Trade]:
        """The change's trades in this market. A purchase has no fee yet."""
        return [trade for trade in link.value.change.trades if trade.symbol == self._market.symbol]

    async def with_fees(self, trades: Sequence[Trade]) -> list[Trade]:
        self._quote.expected = len(trades)
        return [await self._with_fee(trade) for trade in reversed(trades)][::-1]

    async def _with_fee(self, trade: Trade) -> Trade:
        if trade.fee is not None:
            return trade
        return replace(trade, fee=(await self._quote.of(trade, trade.timestamp or 0)).fee)

    async def watch(self, after: int | str | None) -> AsyncGenerator[Trade, None]:
        cursor = Cursor.parse(0 if after is None else after)
        async with aclosing(follow(self.chain, None if after is None else cursor.whole)) as links:
            async for link in links:
                for trade in filter(cursor.precedes, self.of(link)):
                    yield await self._with_fee(trade)
