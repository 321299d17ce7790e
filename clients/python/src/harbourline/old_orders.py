"""Follows orders that have rested for longer than their receipts are kept."""

from dataclasses import replace

from . import records as r
from .chains import AccountChain, Commit, Link
from .errors import NotKept
from .network import Asset
from .orders import read_open_orders, read_orders
from .results import Order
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

    async def at(self, id: Id, link: Link[Commit], closed: r.Closed | None) -> Order:
        """The order as `link` leaves it, which may have `closed` it, or as it is if still open."""
        brokers = self._chain.brokers
        if not closed and (held := await read_orders(brokers, self._owner, self._asset, id)):
            return held[0]
        if not (order := self._open.get(str(id))):
            raise NotKept(f"{id} ended before the watch had read it, and its receipt is not kept")
        size, end, since = brokers.network.market(order.symbol).size, closed, 0
        if not closed:
            async for later in self._chain.backward(link.sequence):
                change = later.value.change
                end = end or closings(later).get(id)
                paid = (t for t in change.trades if t.fee_asset == self._asset.symbol)
                since += sum(size.count(trade.amount) for trade in paid if trade.order == order.id)
        # Only an order that fills wholly ends with no record.
        lots, counted = size.count(order.amount), size.count(order.counted) if order.counted else 0
        filled = (counted + end.filled if end else lots) - since
        return replace(
            order,
            filled=size.show(filled),
            remaining=size.show(lots - filled),
            status="canceled" if closed else "closed" if filled == lots else "open",
            as_of=link.timestamp,
            in_doubt=(),
        )


def closings(link: Link[Commit]) -> dict[Id, r.Closed]:
    return {it.order: it for it in link.value.change.records if isinstance(it, r.Closed)}
