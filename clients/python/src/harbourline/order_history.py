"""Works out the state of an account's orders from its history in the asset that they give."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import AsyncGenerator, AsyncIterator, Container, Iterable
from contextlib import aclosing, suppress
from dataclasses import dataclass, field, replace

from . import records as r
from . import views
from .answers import admitted_actions
from .brokers import Brokers
from .chains import AccountChain, Commit, Link, Position
from .clock import Instant
from .errors import Forged, HistoryEnds, Unavailable
from .evidence import Evidence
from .kept import back_to, kept_from
from .network import Asset, Market
from .old_orders import OldOrders, closings
from .orders import read_open_orders
from .reading import Read
from .results import BareOrder, Order, Trade
from .streams import follow
from .times import with_trade_times
from .trades import fee_on
from .wire import Action, Id, Limit, Place, Reason, Ref, Side, Sweep, Take

Signed = tuple[Action, str | None]


@dataclass
class _Life:
    """What the history has shown of one order so far."""

    receipt: r.Escrowed | None = None
    signed: Signed | None = None
    trades: list[Trade] = field(default_factory=list)
    placed_at: int = 0
    changed_at: int = 0
    is_answered_for_good: bool = False
    is_arriving: bool = False
    has_release: bool = False
    reduced_to: int = 2**64
    # What an order that has ended gave back while fills held the rest.
    given_back: int = 0
    reason: Reason | None = None
    listed: tuple[Ref, ...] = ()
    ended_legs: set[tuple[str, Side, str]] = field(default_factory=set)

    @property
    def is_released(self) -> bool:
        """Only a taker ends so. For an order in the book it is the bond of its client id (O13)."""
        return self.has_release and not (self.receipt and self.receipt.offer)


class OrderHistory:
    def __init__(self, brokers: Brokers, asset: Asset, owner: bytes) -> None:
        self._brokers, self._asset, self._owner = brokers, asset, owner
        self._chain = AccountChain(brokers, asset, owner, requests=True)
        self._lives = defaultdict[Id, _Life](_Life)
        # The last request that was fetched, whose other orders probably waited too.
        self._fetched: dict[Id, Signed] = {}
        self._walked_to, self._is_pruned = 2**64, False

    @property
    def in_doubt(self) -> tuple[str, ...]:
        """The undecided fills that `find` or `latest` has left out."""
        return self._chain.in_doubt

    async def find(self, id: Id, market: Market | None = None) -> list[Order]:
        """The order, or a sweep's legs, which are those in `market` if it has any there.

        Its time grows with the history since it was placed.
        """
        found = await self._search(id, self._earliest(id))
        if not (found and market and market.symbol in found[0].sweep):
            return found
        return [o for o in found if o.symbol == market.symbol] or [
            await self._leg_elsewhere(id, market, found[0])
        ]

    async def replaced_by(self, id: Id) -> Id | None:
        """The order that `id` was signed to replace. Raises `HistoryEnds` if that is not kept."""
        action, _ = (await self._request_of(id))[id]
        return action.replaces if isinstance(action, Place) else None

    async def _search(self, id: Id, earliest: int) -> list[Order]:
        async for placed in self._placed(None, earliest):
            if placed == id:
                return await self._states(id)
            del self._lives[placed]
        return []

    async def _leg_elsewhere(self, id: Id, market: Market, own: Order) -> Order:
        """The leg that another group pays for, of a sweep whose leg in its home is `own`."""
        sweep, client_id = self._lives[id].signed or (None, None)
        assert isinstance(sweep, Sweep)
        limit = next(each for each in _merged(sweep) if each.market == market.number)
        if own.status == "closed":
            # It filled, so the payer has it. The home's times say nothing of when that was there.
            payer = self._brokers.network.assets[market.payer(limit.side)]
            legs = await OrderHistory(self._brokers, payer, self._owner)._search(id, 0)
            if leg := next((each for each in legs if each.symbol == market.symbol), None):
                return leg
            raise Unavailable(f"{id} has filled, and has yet to settle in {payer.symbol}")
        leg = views.with_options(self._order(id, limit, is_leg=True), sweep, client_id)
        return replace(leg, sweep=own.sweep, status=own.status)

    async def latest(
        self, market: Market, since: int | None, limit: int, ended: bool
    ) -> tuple[list[Order], HistoryEnds | None]:
        """Every order from `since`, or else the last `limit`, and why history falls short."""
        found: list[Order] = []
        try:
            async for id in self._placed(None, since or 0):
                found += reversed(await self._states(id, market, ended))
                del self._lives[id]
                if since is None and len(found) >= limit:
                    break
        except HistoryEnds as end:
            # An order stays open for longer than its receipt is kept.
            held = [] if ended else await read_open_orders(self._brokers, self._owner, self._asset)
            older = (o for o in held if (since or 0) <= o.timestamp <= self._walked_to)
            known = {order.id for order in found}
            kept = [o for o in older if o.symbol == market.symbol and o.id not in known]
            return kept + found[::-1], end
        return found[::-1], None

    async def whole_from(self, times: Iterable[int]) -> int:
        """A time from which `latest` has missed nothing, as early as these `times` need."""
        if not (doubtful := [time for time in times if time < self._walked_to]):
            return 0
        kept = await kept_from(self._brokers.apart(), self._asset.group, 0, min(doubtful))
        return min(kept, self._walked_to)

    async def watch(
        self, market: Market | None, began: Instant
    ) -> AsyncGenerator[Order | BareOrder, None]:
        old = OldOrders(self._chain, self._asset, self._owner)
        await old.read()
        start = await self._chain.start(began)
        earlier = self._placed(start, 0)
        async with aclosing(follow(self._chain, start.sequence)) as links:
            async for link in links:
                changed: list[Order] = []
                touched = self._note(await self._with_requests(link), is_later=True)
                kept, closed, bare = set(touched), dict[Id, r.Closed](), list[BareOrder]()
                for id in touched:
                    # An order that claims first is on offer only from its answer (O3).
                    if self._lives[id].is_arriving and not self._lives[id].trades:
                        continue
                    if (orders := await self._changed(id, earlier, kept)) is None:
                        closed = closed or closings(link)
                        known = await old.at(id, link, closed.get(id), self._lives[id].trades)
                        if isinstance(known, BareOrder):
                            bare.append(known)
                            if known.status != "open":
                                del self._lives[id]
                            continue
                        orders = [known]
                    untold = self._untold(id, orders)
                    changed += [o for o in untold if not market or o.symbol == market.symbol]
                    if self._is_over(id, orders):
                        del self._lives[id]
                    if any(order.status != "open" for order in orders):
                        old.forget(id)
                for order in await with_trade_times(self._brokers, self._owner, changed):
                    self._keep_times(order)
                    yield order
                for each in bare:
                    if not market or each.symbol in (None, market.symbol):
                        yield each

    def _untold(self, id: Id, orders: list[Order]) -> list[Order]:
        """A sweep's legs may settle in different commits, and each one's end is told once."""
        told = self._lives[id].ended_legs
        untold = [o for o in orders if (o.symbol, o.side, o.status) not in told]
        told.update((o.symbol, o.side, o.status) for o in untold if o.sweep and o.status != "open")
        return untold

    def _is_over(self, id: Id, orders: list[Order]) -> bool:
        life = self._lives[id]
        if life.signed and isinstance(life.signed[0], Sweep) and id.group != self._asset.group:
            return life.is_released
        return all(order.status != "open" for order in orders)

    def _keep_times(self, order: Order) -> None:
        """So that each of an open order's trades is looked up once."""
        if life := self._lives.get(Id.parse(order.id)):
            dated = {trade.id: trade for trade in order.trades}
            life.trades = [dated.get(trade.id, trade) for trade in life.trades]

    async def _with_requests(self, link: Link[Commit]) -> Link[Commit]:
        """A stream's update has no requests, and only they show a new order's options."""
        if not any(isinstance(record, r.Escrowed) for record in link.value.change.records):
            return link
        here = Position(link.sequence, str(link.height))
        async with aclosing(self._chain.pages(here, link.sequence - 1)) as pages:
            return (await anext(pages))[0]

    async def _changed(
        self, id: Id, earlier: AsyncIterator[Id], kept: Container[Id]
    ) -> list[Order] | None:
        """Looks back as far as the order's receipt, and gives `None` if that is pruned.

        It forgets the ended orders that it passes, but not `kept`, whose ends are yet to be told.
        """
        life = self._lives[id]
        if not (
            life.receipt or life.trades or life.is_answered_for_good or life.reduced_to < 2**64
        ):
            return []  # A bond has come back, or what was left of a taker's escrow.
        try:
            while not life.receipt and self._walked_to >= self._earliest(id):
                if (other := await anext(earlier, None)) is None:
                    break
                past = self._lives[other]
                if other not in kept and (past.is_answered_for_good or past.is_released):
                    del self._lives[other]
        except HistoryEnds:
            self._is_pruned = True
        return await self._states(id) if life.receipt or not self._is_pruned else None

    def _earliest(self, id: Id) -> int:
        return id.admit_by - self._brokers.network.genesis.admit_window_ms

    async def _placed(self, start: Position | None, earliest: int) -> AsyncGenerator[Id, None]:
        """The orders, newest first, each once its whole life up to `start` is known."""
        async for link in back_to(self._chain, earliest, start=start):
            if link.timestamp < earliest:
                return
            self._note(link, is_later=False)
            self._walked_to = link.timestamp
            for record in reversed(link.value.change.records):
                if isinstance(record, r.Escrowed):
                    yield record.id

    def _note(self, link: Link[Commit], is_later: bool) -> list[Id]:
        """Takes in a change from either end, and returns the orders that it touched."""
        touched = defaultdict[Id, list[Trade]](list)
        signed = {
            id: signed for each in link.value.admitted for id, signed in admitted_actions(each)
        }
        for record in link.value.change.records:
            match record:
                case r.Escrowed(id=id):
                    life = self._lives[id]
                    life.receipt, life.placed_at = record, link.timestamp
                    life.signed = life.signed or signed.get(id)
                    life.is_arriving = is_later and record.claiming and record.offer is not None
                    # A group that pays for another's sweep escrows anew for each attempt.
                    life.has_release &= not is_later
                case r.Completed(id=id, resting=resting):
                    self._lives[id].is_answered_for_good |= not resting
                    self._lives[id].is_arriving = False
                    self._lives[id].reason, self._lives[id].listed = record.reason, record.fills
                case r.Closed(order=id):
                    self._lives[id].is_answered_for_good = True
                case r.Reduced(order=id, size=size, released=released) if released:
                    self._lives[id].reduced_to = min(size, self._lives[id].reduced_to)
                case r.Released(order=id):
                    self._lives[id].has_release = True
                case r.Closing(order=id, released=released):
                    self._lives[id].given_back += released
                    continue
                case _:
                    continue
            touched.setdefault(id, [])
        for trade in link.value.change.trades:
            if trade.fee_asset == self._asset.symbol:
                touched[Id.parse(trade.order)].append(trade)
        for id, trades in touched.items():
            life = self._lives[id]
            life.trades = life.trades + trades if is_later else trades + life.trades
            life.changed_at = max(life.changed_at, link.timestamp)
        return list(touched)

    async def _states(
        self, id: Id, market: Market | None = None, ended: bool = False
    ) -> list[Order]:
        life, network = self._lives[id], self._brokers.network
        if not (receipt := life.receipt):
            return []
        offer = receipt.offer
        if market and offer and network.markets[offer.market].symbol != market.symbol:
            return []
        life.signed = life.signed or await self._signed(id)
        action, client_id = life.signed or (None, None)
        if isinstance(action, Sweep):
            orders = self._legs(id, action, client_id)
        elif isinstance(action, Place | Take):
            lots = receipt.offer.lots if receipt.offer else self._lots_escrowed(action, receipt)
            counted = action.limit.lots - lots
            if not receipt.amount or (counted and life.listed and life.is_answered_for_good):
                counted = await self._counted(id)
            order = self._order(id, action.limit, counted)
            orders = [views.with_options(order, action, client_id)]
        else:
            orders = [self._order(id, receipt.offer)] if receipt.offer else []
        wanted = (o for o in orders if not market or o.symbol == market.symbol)
        return [order for order in wanted if not (ended and order.status == "open")]

    def _order(self, id: Id, limit: Limit, counted: int = 0, is_leg: bool = False) -> Order:
        life, network = self._lives[id], self._brokers.network
        market = network.markets[limit.market]
        limit = replace(limit, lots=life.reduced_to) if life.reduced_to < limit.lots else limit
        trades = tuple(t for t in life.trades if (t.symbol, t.side) == (market.symbol, limit.side))
        filled = sum(market.size.count(trade.amount) for trade in trades)
        # A sweep is answered when it is certified, and its legs may settle later (F7).
        is_over = life.is_released or (life.is_answered_for_good and not is_leg)
        is_open = not is_over and counted + filled < limit.lots
        order = views.order(network, id, limit, (counted, filled), is_open, life.placed_at)
        if is_open and life.given_back:
            held = limit.lots - counted - filled - life.given_back
            order = replace(order, remaining=market.size.show(held))
        in_doubt = self.in_doubt if is_open else ()
        return replace(
            order, as_of=life.changed_at, trades=trades, in_doubt=in_doubt, reason=life.reason
        )

    def _legs(self, id: Id, sweep: Sweep, client_id: str | None) -> list[Order]:
        """One order for each side of a market. Only its home lists a sweep that is unfilled."""
        markets, merged = self._brokers.network.markets, _merged(sweep)
        symbols = tuple(dict.fromkeys(markets[limit.market].symbol for limit in merged))
        legs = (
            views.with_options(self._order(id, limit, is_leg=True), sweep, client_id)
            for limit in merged
            if markets[limit.market].payer(limit.side) == self._asset.group
        )
        is_home = id.group == self._asset.group
        return [replace(leg, sweep=symbols) for leg in legs if is_home or leg.status == "closed"]

    def _lots_escrowed(self, action: Place | Take, receipt: r.Escrowed) -> int:
        """A taker's receipt has no size, but its escrow is the cost of that, plus the fee (O2)."""
        limit, ppm = action.limit, action.fee.ppm if action.fee else 0
        listed = self._brokers.network.markets[limit.market]
        each = limit.price * listed.tick if limit.side is Side.BUY else listed.lot

        def escrow(lots: int) -> int:
            return lots * each + fee_on(lots * each, ppm)

        if isinstance(action, Take) or not action.replaces:
            return limit.lots
        return bisect_left(range(min(limit.lots, 2**63 - 1)), receipt.amount, key=escrow)

    async def _counted(self, id: Id) -> int:
        """Only the answer tells, if a replacement was not placed or counted a fill that failed."""
        if not (listed := self._lives[id].listed):
            return 0

        def use(read: Read) -> int:
            replaced = read.evidence.get(listed[-1], r.Effects).replaced
            return replaced.counted if replaced else 0

        return await self._brokers.read(f"/v1/records/{listed[-1]}", {}, use)

    async def _signed(self, id: Id) -> Signed | None:
        """The request of an order that waited is in an earlier commit, and may have been pruned."""
        if id not in self._fetched:
            with suppress(HistoryEnds):
                self._fetched = await self._request_of(id)
        return self._fetched.get(id)

    async def _request_of(self, id: Id) -> dict[Id, Signed]:
        def use(read: Read) -> dict[Id, Signed]:
            if id not in (found := _signed_in(read.evidence, id.group, self._owner)):
                raise Forged("the order's request is left out")
            return found

        return await self._brokers.read(f"/v1/actions/{id}/request", {}, use)


def _merged(sweep: Sweep) -> list[Limit]:
    """One limit for each side of a market."""
    merged = dict[tuple[int, Side], Limit]()
    for limit in (leg.limit for leg in sweep.legs):
        if other := merged.get((limit.market, limit.side)):
            worst = other.price if other.accepts(limit.price) else limit.price
            limit = replace(limit, price=worst, lots=limit.lots + other.lots)
        merged[limit.market, limit.side] = limit
    return list(merged.values())


def _signed_in(evidence: Evidence, group: int, owner: bytes) -> dict[Id, Signed]:
    admitted = filter(None, (r.admission(record) for _, record in evidence.of(group, object)))
    own = (each for each in admitted if each.request.request.owner == owner)
    return {id: signed for each in own for id, signed in admitted_actions(each)}
