"""An account's trades in one market. The base asset's history orders them, and has a sale's fee."""

import asyncio
import time
from collections.abc import AsyncGenerator, AsyncIterator, Sequence
from contextlib import aclosing, suppress
from dataclasses import replace
from decimal import Decimal

from .brokers import FIRST_PAUSE, LONGEST_PAUSE, Brokers
from .chains import AccountChain, Commit, Link
from .errors import NotKept, Unavailable
from .network import Market
from .paging import Cursor
from .results import Trade
from .streams import follow
from .wire import Side

# How much earlier than the base's group the quote's is first assumed to have settled a trade.
_FIRST_REACH_MS = 1000
_SPARE_CHANGES = 4
_MOST_FEES_HELD = 1_000_000


class MyTrades:
    def __init__(self, brokers: Brokers, market: Market, owner: bytes, certificates: bool) -> None:
        self.chain = AccountChain(brokers, market.base, owner, certificates)
        self._market = market
        self._fees = _BuyersFees(AccountChain(brokers, market.quote, owner), market)

    def of(self, link: Link[Commit]) -> list[Trade]:
        """The change's trades in this market. A purchase has no fee yet."""
        return [trade for trade in link.value.change.trades if trade.symbol == self._market.symbol]

    async def with_fees(self, trades: Sequence[Trade]) -> list[Trade]:
        self._fees.expected = len(trades)
        return [await self._with_fee(trade) for trade in reversed(trades)][::-1]

    async def _with_fee(self, trade: Trade) -> Trade:
        return trade if trade.fee is not None else replace(trade, fee=await self._fees.of(trade))

    async def watch(self, after: int | str | None) -> AsyncGenerator[Trade, None]:
        cursor = Cursor.parse(0 if after is None else after)
        async with aclosing(follow(self.chain, None if after is None else cursor.whole)) as links:
            async for link in links:
                for trade in filter(cursor.precedes, self.of(link)):
                    yield await self._with_fee(trade)


class _BuyersFees:
    """Finds the fees of purchases in the quote asset's history, which settles them separately."""

    def __init__(self, chain: AccountChain, market: Market) -> None:
        self._chain, self._symbol = chain, market.symbol
        self._fees: dict[str, Decimal | None] = {}
        self._walk: AsyncIterator[list[Link[Commit]]] | None = None
        self._walked_to = self.expected = 0

    async def of(self, trade: Trade) -> Decimal | None:
        deadline = time.monotonic() + self._chain.brokers.timeout
        reach, pause = _FIRST_REACH_MS, 0.0
        while not await self._search(trade, trade.timestamp - reach):
            if time.monotonic() > deadline:
                raise Unavailable(f"{trade.fee_asset}'s history does not show the trade {trade.id}")
            if self._walk is not None:
                await asyncio.sleep(pause)
                reach, pause = 4 * reach, min(2 * pause + FIRST_PAUSE / 5, LONGEST_PAUSE)
            self._walk, self._walked_to = (
                self._chain.pages(size=self.expected + _SPARE_CHANGES),
                2**64,
            )
        return self._fees.pop(trade.id)

    async def _search(self, trade: Trade, earliest: int) -> bool:
        """Goes on with the last walk back through the history, as far as `earliest`."""
        while trade.id not in self._fees and self._walk and self._walked_to >= earliest:
            page = None
            # What is pruned may be far older than a fee that has yet to be paid.
            with suppress(NotKept):
                page = await anext(self._walk, None)
            if page is None:
                return False
            if len(self._fees) > _MOST_FEES_HELD:
                self._fees.clear()
            self._walked_to = page[-1].timestamp
            for link in page:
                for other in link.value.change.trades:
                    if (other.symbol, other.side) == (self._symbol, Side.BUY):
                        self._fees[other.id] = other.fee
        return trade.id in self._fees
