"""Works out the state of an account's orders from its history in the asset that they give."""

from collections import defaultdict
from collections.abc import AsyncGenerator, AsyncIterator, Iterator
from contextlib import aclosing
from dataclasses import dataclass, field, replace

from . import records as r
from . import views
from .answers import admitted_actions
from .brokers import Brokers
from .chains import AccountChain, Commit, Link, Position
from .errors import BadRequest, Forged, NotKept, OrderNotFound
from .network import Asset, Market
from .orders import read_orders
from .paging import while_kept
from .reading import Read
from .results import Order, Trade
from .steps import Fill, Open
from .streams import follow
from .wire import Action, Id, Limit, Place, Ref, Take


@dataclass
class _Life:
    """What the history has shown of one order so far."""

    receipt: tuple[Ref, r.Escrowed, int] | None = None
    limit: Limit | None = None
    signed: tuple[Action, str | None] | None = None
    trades: list[Trade] = field(default_factory=list)
    is_over: bool = False
    changed_at: int = 0


class OrderHistory:
    def __init__(self, brokers: Brokers, asset: Asset, owner: bytes) -> None:
        self._brokers, self._asset, self._owner, self._is_pruned = brokers, asset, owner, False
        self._chain = AccountChain(brokers, asset, owner, requests=True)
        self._lives = defaultdict[Id, _Life](_Life)

    async def find(self, id: Id) -> Order:
        """Its time grows with the history since the order was placed."""
        earliest = id.admit_by - self._brokers.network.genesis.timings.admit_window_ms
        async for placed in self._placed(None, earliest):
            if placed == id and (order := await self._state(id)):
                return order
            del self._lives[placed]
        raise OrderNotFound(f"this account has placed no order {id}")

    async def latest(
        self, market: Market, since: int | None, limit: int, ended: bool
    ) -> list[Order]:
        """Every order from `since`, or else the last `limit`, oldest first."""
        if limit < 1:
            raise BadRequest("limit must be 1 or more")
        found: list[Order] = []
        async for id in while_kept(self._placed(None, since or 0), since):
            order = await self._state(id)
            del self._lives[id]
            if order and order.symbol == market.symbol and not (ended and order.status == "open"):
                found.append(order)
            if since is None and len(found) == limit:
                break
        return found[::-1]

    async def watch(self, market: Market | None) -> AsyncGenerator[Order, None]:
        start = await self._chain.head()
        earlier = self._placed(start, 0)
        async with aclosing(follow(self._chain, start.sequence)) as links:
            async for link in links:
                for id in self._note(await self._with_requests(link), is_later=True):
                    order = await self._changed(id, earlier)
                    if not order or order.status != "open":
                        del self._lives[id]
                    if order and (not market or order.symbol == market.symbol):
                        yield order

    async def _with_requests(self, link: Link[Commit]) -> Link[Commit]:
        """A stream's update has no requests, and only they show a new order's options."""
        if not any(isinstance(record, r.Escrowed) for record in link.value.change.records):
            return link
        here = Position(link.sequence, str(link.value.places[0].height))
        async with aclosing(self._chain.pages(here, link.sequence - 1)) as pages:
            return (await anext(pages))[0]

    async def _changed(self, id: Id, earlier: AsyncIterator[Id]) -> Order | None:
        """Looks back as far as the order's receipt. If that is pruned, only a read can tell."""
        try:
            while not self._lives[id].receipt and (other := await anext(earlier, None)):
                if other != id and self._lives[other].is_over:
                    del self._lives[other]
        except NotKept:
            self._is_pruned = True
        if self._lives[id].receipt or not self._is_pruned:
            return await self._state(id)
        for order in await read_orders(self._brokers, self._owner, self._asset, id):
            return order
        raise NotKept(f"{id} has ended, and its receipt is no longer kept")

    async def _placed(self, start: Position | None, earliest: int) -> AsyncGenerator[Id, None]:
        """The orders, newest first, each once its whole life up to `start` is known."""
        async for page in self._chain.pages(start):
            for link in page:
                if link.timestamp < earliest:
                    return
                self._note(link, is_later=False)
                for record in reversed(link.value.change.records):
                    if isinstance(record, r.Escrowed):
                        yield record.id

    def _note(self, link: Link[Commit], is_later: bool) -> list[Id]:
        """Takes in a change from either end, and returns the orders that it touched."""
        touched = defaultdict[Id, list[Trade]](list)
        signed = {
            id: signed for each in link.value.admitted for id, signed in admitted_actions(each)
        }
        for at, record in zip(link.value.places, link.value.change.records, strict=True):
            for id, ends in _orders_in(record):
                touched.setdefault(id, [])
                self._lives[id].is_over |= ends
                if isinstance(record, r.Escrowed):
                    self._lives[id].receipt = (at, record, link.timestamp)
                    self._lives[id].signed = signed.get(id)
        for trade in link.value.change.trades:
            if trade.fee_asset == self._asset.symbol:
                touched[Id.parse(trade.order)].append(trade)
        for id, trades in touched.items():
            life = self._lives[id]
            life.trades = life.trades + trades if is_later else trades + life.trades
            life.changed_at = max(life.changed_at, link.timestamp)
        return list(touched)

    async def _state(self, id: Id) -> Order | None:
        """`None` for a sweep, which has no one market."""
        life, network = self._lives[id], self._brokers.network
        if life.receipt is None or id.group != self._asset.group:
            return None
        at, receipt, placed_at = life.receipt
        action, client_id = life.signed or (None, None)
        single = action if isinstance(action, Place | Take) else None
        # An order that waited has its request in an earlier commit, and a replacement may shrink.
        limit = life.limit or receipt.offer
        if limit is None and (action is None or (isinstance(action, Place) and action.replaces)):
            limit = await self._claimed_limit(id, at)
        limit = life.limit = limit or (single.limit if single else None)
        if limit is None:
            return None
        filled = sum(network.markets[limit.market].size.count(t.amount) for t in life.trades)
        is_open = not life.is_over and filled < limit.lots
        order = views.order(network, id, limit, filled, is_open, placed_at)
        if single:
            counted = network.markets[limit.market].size.show(single.limit.lots - limit.lots)
            order = replace(views.with_options(order, single, client_id), counted=counted)
        return replace(order, as_of=life.changed_at, trades=tuple(life.trades))

    async def _claimed_limit(self, id: Id, receipt: Ref) -> Limit | None:
        """The receipt of an order that only takes has no limit. The Open in its commit has."""

        def use(read: Read) -> Limit | None:
            evidence = read.evidence
            if receipt not in evidence.extracts:
                raise Forged("the commit is left out")
            count = evidence.extracts[receipt].header.records
            for index in range(receipt.index, count):
                record = evidence.records.get(replace(receipt, index=index))
                match record:
                    case None:
                        raise Forged("a part of the commit is left out")
                    case r.Sent(message=Fill(step=Open(legs=legs))) if legs[0].claimant.order == id:
                        return legs[0].limit if len(legs) == 1 else None
            return None

        query = {"asset": self._asset.symbol, "height": str(receipt.height), "limit": "1"}
        return await self._brokers.read("/v1/commits", {**query, "records": "false"}, use)


def _orders_in(record: r.Record) -> Iterator[tuple[Id, bool]]:
    """The order that a record is about, and whether it ends it."""
    match record:
        case r.Escrowed(id=id):
            yield id, False
        case r.Completed(id=id, resting=resting):
            yield id, not resting
        case r.Closed(order=id) | r.Released(order=id):
            yield id, True
