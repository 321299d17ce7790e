"""An account's trades in one market. The base asset's history orders them, and has a sale's fee."""

from collections.abc import AsyncGenerator, Sequence
from contextlib import aclosing
from dataclasses import replace

from .brokers import Brokers
from .chains import AccountChain, Commit, Link
from .clock import Instant
from .errors import HistoryAway
from .network import Market
from .paging import Cursor
from .results import Trade
from .settling import OtherLeg
from .streams import Passed, follow


class MyTrades:
    def __init__(self, brokers: Brokers, market: Market, owner: bytes, certificates: bool) -> None:
        self.chain = AccountChain(brokers, market.base, owner, certificates)
        self._market, self._quote = market, OtherLeg(AccountChain(brokers, market.quote, owner))

    def of(self, link: Link[Commit]) -> list[Trade]:
        """The change's trades in this market. A purchase has no fee yet."""
        return [trade for trade in link.value.change.trades if trade.symbol == self._market.symbol]

    async def with_fees(self, trades: Sequence[Trade], is_latest: bool = False) -> list[Trade]:
        """A follower must not pass a fee that is only away, but a list of the latest says so."""
        self._quote.expected, known = len(trades), Instant.now()
        return [await self._with_fee(trade, known, is_latest) for trade in reversed(trades)][::-1]

    async def _with_fee(self, trade: Trade, known: Instant, is_latest: bool) -> Trade:
        """A purchase keeps no fee if the quote asset's history of it has been pruned."""
        if trade.fee is not None:
            return trade
        try:
            paid = await self._quote.of(trade, trade.timestamp or 0, known)
        except HistoryAway:
            if not is_latest:
                raise
            paid, self.chain.history_away = None, True
        return replace(trade, fee=paid.fee) if paid else trade

    async def watch(
        self, after: int | str | None, passed: Passed[str] = None
    ) -> AsyncGenerator[Trade, None]:
        cursor = Cursor.parse(0 if after is None else after)
        past, known = 0 if after is None else (await self.chain.head()).sequence, Instant.now()
        async with aclosing(follow(self.chain, None if after is None else cursor.whole)) as links:
            async for link in links:
                known = known if link.sequence <= past else Instant.now()
                for trade in cursor.later(self.of(link)):
                    yield await self._with_fee(trade, known, is_latest=False)
                if passed:
                    passed(f"{link.sequence}/{'-'.join(map(str, cursor.shown))}".removesuffix("/"))
