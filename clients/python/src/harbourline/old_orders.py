"""Follows orders that have rested for longer than their receipts are kept."""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from decimal import Decimal

from . import records as r
from .chains import AccountChain, Commit, Link
from .network import Asset
from .orders import read_open_orders, read_orders_with_height
from .results import BareOrder, Order, Trade
from .wire import Id


@dataclass
class _Rest:
    """What has become of an order since some change: its end, and its trades with their heights."""

    end: r.Closed | None = None
    trades: list[tuple[int, Trade]] = field(default_factory=list)
    reductions: list[int] = field(default_factory=list)


class OldOrders:
    """Nothing kept has the terms of such an order once it ends, so they are read beforehand."""

    def __init__(self, chain: AccountChain, asset: Asset, owner: bytes) -> None:
        self._chain, self._asset, self._owner = chain, asset, owner
        self._open: dict[str, Order] = {}
        # The lots that each had filled before the first of its trades that has been seen.
        self._unseen: dict[Id, int] = {}

    async def read(self) -> None:
        held = await read_open_orders(self._chain.brokers, self._owner, self._asset)
        self._open = {order.id: order for order in held}

    def forget(self, id: Id) -> None:
        self._open.pop(str(id), None)
        self._unseen.pop(id, None)

    async def at(
        self, id: Id, link: Link[Commit], closed: r.Closed | None, trades: Sequence[Trade]
    ) -> Order | BareOrder:
        """The order as `link` leaves it, which may have `closed` it.

        `trades` are those of its own that have been seen so far.
        """
        if not (order := self._open.get(str(id))) and not closed:
            order, _ = await self._held(id)
        if not order:
            return await self._bare(id, link, closed, trades)
        size = self._chain.brokers.network.market(order.market_key).size
        lots = min([size.count(order.amount), *_reductions(id, link)])
        self._open[order.id] = order = replace(order, amount=size.show(lots))
        if closed:
            filled = closed.filled + (size.count(order.counted) if order.counted else 0)
        else:
            seen = sum(size.count(trade.amount) for trade in trades)
            if id not in self._unseen:
                self._unseen[id] = await self._filled_by(id, order, link) - seen
            filled = self._unseen[id] + seen
        return replace(
            order,
            filled=size.show(filled),
            remaining=size.show(lots - filled),
            status="closed" if filled >= lots else "canceled" if closed else "open",
            as_of=link.timestamp,
            in_doubt=(),
        )

    async def _bare(
        self, id: Id, link: Link[Commit], closed: r.Closed | None, trades: Sequence[Trade]
    ) -> BareOrder:
        rest = _Rest() if closed else await self._rest_of(id, link)
        # A cancel that waited for a fill may have found nothing left.
        is_canceled = closed is not None and closed.released > 0
        return BareOrder(
            str(id),
            next((trade.symbol for trade in (*trades, *(it for _, it in rest.trades))), None),
            "canceled" if is_canceled else "open" if rest.end or rest.trades else "closed",
            closed.filled if closed else None,
            link.timestamp,
        )

    async def _held(self, id: Id) -> tuple[Order | None, int]:
        brokers = self._chain.brokers
        held, height = await read_orders_with_height(brokers, self._owner, self._asset, id)
        return next(iter(held), None), height

    async def _filled_by(self, id: Id, order: Order, link: Link[Commit]) -> int:
        """Counts back to `link` from the order's end, or from a read of it."""

        def lots(amount: Decimal) -> int:
            market = self._chain.brokers.network.market(order.market_key)
            return market.size.count(amount) if amount else 0

        held, height = await self._held(id)
        rest = await self._rest_of(id, link)
        if held:
            since = sum(lots(trade.amount) for at, trade in rest.trades if at <= height)
            return lots(held.filled) - since
        # Only an order that fills wholly ends with no record.
        whole = min([lots(order.amount), *rest.reductions])
        filled = lots(order.counted) + rest.end.filled if rest.end else whole
        return filled - sum(lots(trade.amount) for _, trade in rest.trades)

    async def _rest_of(self, id: Id, link: Link[Commit]) -> _Rest:
        rest = _Rest()
        async for later in self._chain.backward(link.sequence):
            rest.end = rest.end or closings(later).get(id)
            rest.reductions += _reductions(id, later)
            paid = (t for t in later.value.change.trades if t.fee_asset == self._asset.symbol)
            rest.trades += ((later.height, trade) for trade in paid if trade.order == str(id))
        return rest


def _reductions(id: Id, link: Link[Commit]) -> list[int]:
    records = link.value.change.records
    return [it.size for it in records if isinstance(it, r.Reduced) and it.order == id]


def closings(link: Link[Commit]) -> dict[Id, r.Closed]:
    return {it.order: it for it in link.value.change.records if isinstance(it, r.Closed)}
