"""Follows orders that have rested for longer than their receipts are kept."""

from collections.abc import Sequence
from dataclasses import replace

from . import records as r
from .chains import AccountChain, Commit, Link
from .network import Asset
from .orders import read_open_orders, read_orders
from .results import BareOrder, Order, Trade
from .wire import Id


class OldOrders:
    """Nothing kept has the terms of such an order once it ends, so they are read beforehand."""

    def __init__(self, chain: AccountChain, asset: Asset, owner: bytes) -> None:
        self._chain, self._asset, self._owner = chain, asset, owner
        self._open: dict[str, Order] = {}

    async def read(self) -> None:
        held = await read_open_orders(self._chain.brokers, self._owner, self._asset)
        self._open = {order.id: order for order in held}

    def forget(self, id: Id) -> None:
        self._open.pop(str(id), None)

    async def at(
        self, id: Id, link: Link[Commit], closed: r.Closed | None, trades: Sequence[Trade]
    ) -> Order | BareOrder:
        """The order as `link` leaves it, which may have `closed` it, or as it is if still open.

        `trades` are those of its own that have been seen so far.
        """
        brokers = self._chain.brokers
        if not closed and (held := await read_orders(brokers, self._owner, self._asset, id)):
            return held[0]
        end, later = (closed, []) if closed else await self._rest_of(id, link)
        # A cancel that waited for a fill may have found nothing left.
        is_canceled = closed is not None and closed.released > 0
        if not (order := self._open.get(str(id))):
            is_open = not closed and (end or later)
            return BareOrder(
                str(id),
                next((trade.symbol for trade in (*trades, *later)), None),
                "canceled" if is_canceled else "open" if is_open else "closed",
                closed.filled if closed else None,
                link.timestamp,
            )
        size = brokers.network.market(order.market_key).size
        since = sum(size.count(trade.amount) for trade in later)
        # Only an order that fills wholly ends with no record.
        lots, counted = size.count(order.amount), size.count(order.counted) if order.counted else 0
        filled = (counted + end.filled if end else lots) - since
        return replace(
            order,
            filled=size.show(filled),
            remaining=size.show(lots - filled),
            status="closed" if filled >= lots else "canceled" if closed else "open",
            as_of=link.timestamp,
            in_doubt=(),
        )

    def note_reductions(self, link: Link[Commit]) -> None:
        for it in link.value.change.records:
            if isinstance(it, r.Reduced) and (old := self._open.get(str(it.order))):
                amount = self._chain.brokers.network.market(old.symbol).size.show(it.size)
                self._open[old.id] = replace(old, amount=min(old.amount, amount))

    async def _rest_of(self, id: Id, link: Link[Commit]) -> tuple[r.Closed | None, list[Trade]]:
        """The record that has closed an order since `link`, if any, and its trades since."""
        end, trades = None, list[Trade]()
        async for later in self._chain.backward(link.sequence):
            self.note_reductions(later)
            end = end or closings(later).get(id)
            paid = (t for t in later.value.change.trades if t.fee_asset == self._asset.symbol)
            trades += (trade for trade in paid if trade.order == str(id))
        return end, trades


def closings(link: Link[Commit]) -> dict[Id, r.Closed]:
    return {it.order: it for it in link.value.change.records if isinstance(it, r.Closed)}
