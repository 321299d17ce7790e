"""Signs actions on this machine, and runs each at most once."""

import asyncio
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import replace
from decimal import Decimal
from functools import partial
from typing import Any, Literal, TypeVar, Unpack

from . import records as r
from . import views, wire
from .answers import Answer, Outcome
from .brokers import FIRST_PAUSE
from .coverage import to_the_end
from .errors import (
    AlreadyRan,
    BadRequest,
    CancelFailed,
    DuplicateId,
    Forgotten,
    HarbourlineError,
    HistoryEnds,
    MayHaveRun,
    NeverRan,
    OrderBarred,
    OrderForgotten,
    OrderNotFound,
    OutcomeUnknown,
    RanAs,
    Refused,
    RetryTooOld,
    Unavailable,
)
from .grants import granting
from .keys import Key, parse_key
from .lapsed_ids import old_order
from .listings import every_asset, learn_markets, learning, look_for, look_up, look_up_in, rumoured
from .loose_ends import narrow
from .network import Amount, Asset, Market, Network, OffStep
from .old_transfers import old_transfer
from .orders import read_orders
from .own_offers import own_offers
from .placing import Placing
from .reader import Reader
from .results import (
    TIME_IN_FORCE_NAMES,
    BrokerFee,
    Cancellation,
    Leg,
    Order,
    OrderChanges,
    OrderRequest,
    Reduction,
    SideName,
    Swept,
    TimeInForceName,
    Unpriced,
    Unsized,
)
from .sending import Item, OnSigned, Sender
from .shares import Share
from .stops import Stop
from .switch import Switch
from .tasks import running
from .times import Receipts
from .trades import MOST_FEE_PPM
from .wire import Action, Extra, SignedRequest

T = TypeVar("T")
_MOST_LEGS = 64
_MOST_RESTING = 50_000
# Seconds after which a stop with no answer also goes to the markets that a broker tells of.
_RUMOURS_AFTER = 1.5
# How often an edit reads the amount anew, if reductions keep coming before it (O17).
_EDIT_TRIES = 4
# Seconds for which other groups may show an order of the same name, once one has been found.
# An order that expired then cannot run, and does not use up its client id.
_LONG_AGO = 1
# A group refuses to judge a first try that is over 23 hours old (O9).
_DATABLE_MS = 22 * 3_600_000 + 50 * 60_000
_NAMESAKES_WITHIN = 2.0
# Seconds after which a cancel by client id that has no answer may be too new for its group.
_TOO_NEW_AFTER = 0.25
_TIME_IN_FORCE = {name: tif for tif, name in TIME_IN_FORCE_NAMES.items()}
_SIDES = {side.value: side for side in wire.Side}


@learning
class Client(Reader):
    """Trades for the account of `key`, or for `account` if that has granted the key (O7).

    An order that can take is sealed, so that nobody can read it before its place is fixed. `quotes`
    marks GTC and PO orders as a market maker's: they travel plain, and their receipts answer them.
    `seal` seals every request, and hides its key.
    """

    def __init__(
        self,
        network: Network,
        brokers: Sequence[str],
        key: Key,
        *,
        account: str | None = None,
        timeout: float = 30.0,
        patience: float = 1.0,
        seal: bool = False,
        quotes: bool = False,
    ) -> None:
        super().__init__(
            network, brokers, account=account, key=key, timeout=timeout, patience=patience
        )
        self.account, self._sender = (
            self._owner.hex(),
            Sender(self._brokers, key, self._owner, seal),
        )
        self.quotes, self._receipts = quotes, Receipts(self._brokers)
        # The orders that were last left resting. An edit needs their terms, which never change.
        self._resting: OrderedDict[str, Order] = OrderedDict()
        self._edited = OrderedDict[str, OrderChanges]()
        self._switch: Switch | None = None
        self._formats = self._sender.formats

    @property
    def seal(self) -> bool:
        return self._sender.sealers.hides

    @seal.setter
    def seal(self, seal: bool) -> None:
        self._sender.sealers.hides = seal

    @property
    def quotes(self) -> bool:
        return self._sender.sealers.quotes

    @quotes.setter
    def quotes(self, quotes: bool) -> None:
        self._sender.sealers.quotes = quotes

    async def create_order(
        self,
        symbol: str,
        type: Literal["limit"],
        side: SideName,
        amount: Amount,
        price: Amount,
        *,
        time_in_force: TimeInForceName = "GTC",
        expires_at: int | None = None,
        replaces: str | None = None,
        fee: BrokerFee | None = None,
        client_id: str | None = None,
        first_tried: int | None = None,
    ) -> Order:
        """Places an order, and returns once it has taken all that it will on arrival.

        `time_in_force` is GTC, IOC, FOK or PO, for post-only. A repeat under the same `client_id`
        gives the first answer. `first_tried` may be at most an hour ahead of the group's time.
        """
        _check_type(type)
        order = OrderRequest(
            symbol,
            side,
            amount,
            price,
            time_in_force,
            expires_at,
            replaces,
            fee,
            client_id,
            first_tried=first_tried,
        )
        return _raising((await self._create([order]))[0])

    async def edit_order(
        self,
        id: str,
        symbol: str,
        type: Literal["limit"],
        side: SideName,
        amount: Amount | None = None,
        price: Amount | None = None,
        **changes: Unpack[OrderChanges],
    ) -> Order:
        """Replaces an open order with one that has a new id, and differs only in what is given.

        `amount` is as the order shows it, and includes what has filled. If the edit is refused, the
        old order stays.
        """
        _check_type(type)
        with self._preparing(self._action_id(id).group, changes.get("client_id")):
            id = await self._placed_as(id)
        once = partial(self._edit, id, symbol, side, amount, price, changes)

        async def edit() -> Order:
            for _ in range(_EDIT_TRIES - 1):
                try:
                    return await once()
                except Refused as refusal:
                    if refusal.reason is not wire.Reason.SUPERSEDED:
                        raise
            return await once()

        return await self._once_placed(id, edit, changes.get("client_id"))

    async def _placed_as(self, id: str) -> str:
        """The id of the first try, if this client has sent `id` as a retry."""
        if self._sender.named_order(self._action_id(id)):
            with suppress(HistoryEnds, OrderForgotten):
                return (await self.fetch_order(id)).id
        return id

    async def _once_placed(
        self, id: str, change: Callable[[], Awaitable[T]], client_id: str | None = None
    ) -> T:
        """Unlike a cancel, a change that overtakes its order does not bar it. So it is repeated."""
        has_rested = id in self._resting
        try:
            return await change()
        except OrderNotFound:
            if has_rested:
                raise
            with self._preparing(self._action_id(id).group, client_id):
                await self._until_decided(id)
                if not await self.fetch_open_orders_by_id([id]):
                    raise
        return await change()

    async def _until_decided(self, id: str) -> None:
        try:
            async with asyncio.timeout(self._brokers.timeout):
                while isinstance(await self.fetch_fate(id), r.NotYet | r.Pending):  # noqa: ASYNC110
                    await asyncio.sleep(FIRST_PAUSE)
        except TimeoutError:
            raise Unavailable(f"{id} has not been placed, and still may be") from None

    async def _edit(
        self,
        id: str,
        symbol: str,
        side: SideName,
        amount: Amount | None,
        price: Amount | None,
        changes: OrderChanges,
    ) -> Order:
        order, market = self._action_id(id), self.network.market(symbol)
        id = str(order)
        # Another program may have reduced its amount, so that is read unless it is given.
        if (old := self._resting.pop(id, None)) is None or amount is None:
            with self._preparing(order.group, changes.get("client_id")):
                old = await self._to_edit(order, changes.get("client_id"), market)
        if (old.symbol, old.side) != (market.symbol, side):
            raise BadRequest(f"{id} is a {old.side} in {old.symbol}, and an edit keeps that")
        size = old.amount if amount is None else amount
        limit, kept = old.price if price is None else price, self._kept_terms(id, old)
        options = (kept or _terms_of(old)) | changes
        kind = Unsized if amount is None else OrderRequest
        (result,) = await self._create([kind(symbol, side, size, limit, replaces=id, **options)])
        if isinstance(result, Refused) and (
            old.status != "open" or result.reason is wire.Reason.NOTHING_TO_REPLACE
        ):
            raise OrderNotFound(f"{id} is not an open order of this account")
        # A term that is not known to be the old order's may fit a holder that had changed it.
        lacks_terms = not kept and options.keys() != changes.keys()
        if (lacks_terms or (old.id != id and price is None)) and isinstance(
            result, Order | AlreadyRan
        ):
            raise MayHaveRun(result.id if isinstance(result, Order) else result.first)
        # Without the old order's request, a repeat may sign other terms than its first try did.
        is_guess = old.status != "open" and old.time_in_force is None
        # An amount that is taken from the first try's order may have been reduced since.
        is_guess |= (
            old.id != id
            and amount is None
            and market.price.count(limit) == market.price.count(old.price)
        )
        if is_guess and isinstance(result, DuplicateId) and not isinstance(result, AlreadyRan):
            raise MayHaveRun(result.first)
        return _raising(result)

    def _kept_terms(self, id: str, found: Order) -> OrderChanges | None:
        """What an edit of `id` keeps. It is remembered for a repeat, since history may lose it."""
        if found.id == id and (found.status == "open" or found.time_in_force):
            self._edited[id] = _terms_of(found)
            if len(self._edited) > _MOST_RESTING:
                self._edited.popitem(last=False)
        return self._edited.get(id)

    @contextmanager
    def _preparing(self, group: int, client_id: str | None) -> Iterator[None]:
        """Around a read that an action needs, whose failure says nothing of an earlier try."""
        try:
            yield
        except Unavailable as error:
            meant = self._sender.unsent(group, client_id, error) if client_id else error
            if meant is error:
                raise
            raise meant from error

    async def _to_edit(self, order: wire.Id, client_id: str | None, market: Market) -> Order:
        """A repeat signs what its first try did, though that has closed the order (O9)."""
        asset = self.network.assets[order.group]
        async with self._brokers.before_signing(f"the {asset.symbol} group"):
            for found in await read_orders(self._brokers, self._owner, asset, order):
                return found
        if client_id is None:
            raise OrderNotFound(f"{order} is not an open order of this account")
        try:
            return await self.fetch_order(str(order))
        except HistoryEnds:
            # A first try that is still open has kept the terms, and the ledger compares the rest.
            with suppress(OrderNotFound):
                return await self.fetch_open_order(client_id, market.symbol)
            for side in (it for it in wire.Side if market.payer(it) == order.group):
                await self._unless_held(client_id, market, side)
            raise

    async def _unless_held(self, client_id: str, market: Market, side: wire.Side) -> None:
        """For a call that cannot sign what a first try did, before it says that nothing ran."""
        if holder := await self._holder(client_id, market, side):
            raise MayHaveRun(holder)

    async def create_orders(self, orders: Sequence[OrderRequest]) -> list[Order | HarbourlineError]:
        """Places a batch. Each order has its own result, so errors are returned, not raised."""
        revision = self.network.revision
        results = await self._create(orders)
        late = [n for n, it in enumerate(results) if is_delisted(it)]
        if late and (self.network.revision != revision or await look_up(self._brokers, None)):
            # The others have run, so a price that does not fit the successor must not be raised.
            with suppress(BadRequest):
                again = await self._create([orders[n] for n in late])
                for n, result in zip(late, again, strict=True):
                    results[n] = result
        return results

    def start_order(self, order: OrderRequest) -> Placing:
        """As `create_order`, but it returns at once, so that the receipt can be awaited first."""

        async def place(on_signed: OnSigned) -> Order:
            return _raising((await self._create([order], on_signed))[0])

        return Placing(self._brokers, place)

    async def _create(
        self, orders: Sequence[OrderRequest], on_signed: OnSigned | None = None
    ) -> list[Order | HarbourlineError]:
        try:
            places = [*map(self._place, orders)]
        except OffStep as error:
            # A first try may have fitted the steps of an earlier market of that name.
            for it in orders:
                market, side = self.network.market(it.symbol), _SIDES.get(it.side)
                if it.client_id and side and market.since and market.symbol == error.market:
                    await self._unless_held(it.client_id, market, side)
            raise
        with self._sender.telling(places[:1], on_signed):
            results = await self.batch(items := [*map(self._item, orders, places)])
        times = iter(await self._receipts.times([a for a in results if isinstance(a, Answer)]))
        placed: list[Order | HarbourlineError] = []
        for order, place, result in zip(orders, places, results, strict=True):
            placed.append(
                views.placed(self.network, result, place, _name_of(order), next(times))
                if isinstance(result, Answer)
                else await self._if_still_open(result)
            )
        if late := [n for n, it in enumerate(placed) if isinstance(it, RetryTooOld)]:
            searches = (self._from_history(items[n], orders[n].client_id or "") for n in late)
            for n, first in zip(late, await asyncio.gather(*searches), strict=True):
                placed[n] = first or placed[n]
        if not (ending := self._note_placed(placed)):
            return placed
        own = await own_offers(self, ending)
        return [own.of(it) if isinstance(it, Order) else it for it in placed]

    def _item(self, order: OrderRequest, place: wire.Place) -> Item:
        is_quote = self.quotes and place.tif in (wire.TimeInForce.GTC, wire.TimeInForce.POST_ONLY)
        extras = _order_extras(order) + ([wire.QuoteMark()] if is_quote else [])
        return self._payer(place.limit), place, *extras

    def _note_placed(self, placed: Sequence[Order | HarbourlineError]) -> list[str]:
        """Remembers those that only rest, and gives the own offers that gave way to any."""
        ending: list[str] = []
        for it in placed:
            if isinstance(it, Order):
                ending += it.ending_own
                if it.status == "open" and not it.trades:
                    self._resting[it.id] = it
        while len(self._resting) > _MOST_RESTING:
            self._resting.popitem(last=False)
        return ending

    async def _from_history(self, retry: Item, client_id: str) -> Order | None:
        """The first try of an order whose answer a crowded group no longer holds (O9)."""
        by, asset = (self._owner, self._sender.signer or self._owner), self.network.assets[retry[0]]
        with suppress(HarbourlineError):
            return await self.fetch_order(
                str(await old_order(self._brokers, asset, by, client_id, retry))
            )
        return None

    async def _if_still_open(self, error: HarbourlineError) -> Order | HarbourlineError:
        """A retry whose first answer is no longer kept gets the order as it is now."""
        if isinstance(error, AlreadyRan):
            with suppress(Exception):
                return next(iter(await self.fetch_open_orders_by_id([error.first])), error)
        return error

    async def fetch_best_price(self, symbol: str, side: SideName) -> Decimal | None:
        """The best on offer to an order of `side`. Unlike other reads, it ends within 10 s."""
        async with self._brokers.before_signing(f"the groups of {symbol}"):
            book = await self.fetch_order_book(symbol, 1)
        return next((price for price, _ in (book.asks if side == "buy" else book.bids)), None)

    async def fetch_open_order(self, client_id: str, symbol: str | None = None) -> Order:
        """The open order to which this key gave `client_id`."""
        which = r.Named(self._sender.signer, _named(client_id).text)
        market = None if symbol is None else self.network.market(symbol)

        async def named_in(asset: Asset) -> list[Order]:
            held = await read_orders(self._brokers, self._owner, asset, which)
            return [order for order in held if not market or order.symbol == market.symbol]

        async with self._brokers.before_signing("the groups that may hold the order"):
            known = self._assets_of(symbol) or [*filter(self._reads.expects, self.network.assets)]
            found = await _any_found([*map(named_in, known)])
            if not (found or market):
                found = await self._reads.run(
                    None, lambda all: _any_found([named_in(it) for it in all if it not in known])
                )
        if len(found) > 1:
            raise BadRequest(f"{len(found)} open orders have the client id {client_id!r}")
        if not found:
            raise OrderNotFound(f"no open order has the client id {client_id!r}")
        return found[0]

    async def fetch_order_by_client_id(self, client_id: str, symbol: str | None = None) -> Order:
        """The order to which this key gave `client_id`, if it is open or ended in the last day.

        After `OrderNotFound`, no order that is on its way under that id can run.
        """
        with suppress(OrderNotFound):
            return await self.fetch_open_order(client_id, symbol)
        wanted, halves = None if symbol is None else self.network.market(symbol), self._halves()
        near = {wanted.payer(side) for side in wire.Side} if wanted else set(halves)

        async def held_in(market: Market, side: wire.Side) -> list[Order]:
            # The holder of a client id is no retry, so with no receipt it is no order.
            with suppress(OrderNotFound, OrderForgotten):
                if holder := await self._last_holder(client_id, market, side):
                    order = await self.fetch_order(holder, symbol)
                    return [order] if not wanted or order.symbol == wanted.symbol else []
            return []

        found = await _any_found([held_in(*halves[group]) for group in near])
        # A sweep's client id is held by its home, which need be no part of the market.
        if not found:
            far = (half for group, half in (await self._all_halves()).items() if group not in near)
            found = await _any_found([held_in(*half) for half in far])
        if len(found) > 1:
            raise BadRequest(f"{len(found)} orders have the client id {client_id!r}")
        if not found:
            raise OrderNotFound(f"no order of the last day has the client id {client_id!r}")
        return found[0]

    async def _all_halves(self) -> dict[int, tuple[Market, wire.Side]]:
        known = self._halves()
        strange = [it for it in await every_asset(self._brokers) if it.group not in known]
        await asyncio.gather(*(learn_markets(self._brokers, [asset]) for asset in strange))
        return self._halves()

    def _halves(self) -> dict[int, tuple[Market, wire.Side]]:
        """For each group that is known to have one, some half of a book that it holds."""
        return {it.payer(side): (it, side) for it in self.network.markets for side in wire.Side}

    async def _first_try(self, id: wire.Id, fate: r.Fate) -> str | None:
        """If the group cannot say, a try with no outcome is looked for by its client id."""
        if isinstance(fate, r.Answered) or not (named := self._sender.named_order(id)):
            return await super()._first_try(id, fate)
        holder = await self._last_holder(named.client_id, *self._halves()[id.group])
        if holder in (None, str(id)):
            return None
        first = await self.fetch_order(str(holder))
        price = self.network.market(first.market_key).price.count(first.price)
        return holder if price == named.price else None

    async def _last_holder(self, client_id: str, market: Market, side: wire.Side) -> str | None:
        """The first question lets the tries that are being sent end, before the second bars any."""
        holder = await self._holder(client_id, market, side)
        return holder or await self._holder(client_id, market, side, bars=True)

    async def _holder(
        self, client_id: str, market: Market, side: wire.Side, *, bars: bool = False
    ) -> str | None:
        """The action that holds a client id. No read finds one that has ended, but an order that
        has expired does, and it bars no try that is on its way (O9). An order for nothing is
        refused as any try may be, and so `bars` those."""
        limit, group = wire.Limit(market.number, side, 1, 0), market.payer(side)
        question = wire.Place(limit, wire.TimeInForce.IOC, None if bars else _LONG_AGO, None, None)
        if bars:
            self._sender.withdrawals.add(group, client_id)
        with self._preparing(group, client_id):
            since = await self._sender.group_time(group) - _DATABLE_MS if bars else None
        (said,) = await self.batch([(group, question, *_extras(client_id, since))])
        match said:
            case DuplicateId():
                return said.first
            case RetryTooOld():
                by = self._owner, parse_key(self._sender._key.public)
                asset = self.network.assets[group]
                return str(await old_order(self._brokers, asset, by, client_id))
            case Refused():
                return None
            case NeverRan() | Forgotten():
                raise Unavailable(f"the group did not say who holds {client_id!r}: {said}")
        return str(_raising(said).id)

    async def reduce_order(self, id: str, symbol: str, amount: Amount) -> Reduction | Cancellation:
        """Lowers an order's `amount`, which includes what has filled. It keeps its id and place.

        The order is cancelled instead if fills have used that much up. A repeat changes nothing.
        """
        return await self._once_placed(id, partial(self._reduce, id, symbol, amount))

    async def _reduce(self, id: str, symbol: str, amount: Amount) -> Reduction | Cancellation:
        order, market = self._action_id(id), self.network.market(symbol)
        lots = market.size.count(amount)
        (said,) = await self.batch([(order.group, wire.Reduce(order, market.number, lots))])
        if isinstance(said, RanAs):
            return await self._reduce(said.first, symbol, amount)
        if _is_refused(said, wire.Reason.NOTHING_TO_REPLACE):
            said = await self._as_retry(order, said, (market, lots))
        if _is_refused(said, wire.Reason.WRONG_MARKET):
            if await self._has_successor(market, symbol):
                return await self._reduce(id, symbol, amount)
            raise BadRequest(f"{id} is no order in {symbol}")
        if _is_refused(said, wire.Reason.NOTHING_TO_REPLACE):
            raise OrderNotFound(f"{id} is not an open order of this account")
        return _reduction(_raising(said), market)

    async def _has_successor(self, market: Market, symbol: str) -> bool:
        await look_up(self._brokers, market.symbol)
        return self.network.market(symbol).number != market.number

    async def reduce_order_by_client_id(
        self, client_id: str, symbol: str, amount: Amount
    ) -> Reduction | Cancellation:
        """As `reduce_order`. An order that has yet to arrive is barred, and not reduced."""
        market = self.network.market(symbol)
        named = wire.NamedOrder(_named(client_id).text, market.number)
        try:
            action = wire.ReduceNamed(named, market.size.count(amount))
            return _reduction(await self._take_back_named(action, symbol), market)
        except Refused as refusal:
            if refusal.reason is not wire.Reason.WRONG_MARKET:
                raise
            if await self._has_successor(market, symbol):
                return await self.reduce_order_by_client_id(client_id, symbol, amount)
            raise

    async def cancel_order_by_client_id(
        self, client_id: str, symbol: str | None = None
    ) -> Cancellation:
        """Closes the order that has this key's `client_id`, whichever try placed it.

        After `OrderNotFound`, no order that is on its way under that id can run. If orders in two
        assets have it, this raises `BadRequest`, and both stay.
        """
        market = None if symbol is None else self.network.market(symbol).number
        action = wire.CancelNamed(wire.NamedOrder(_named(client_id).text, market))
        return _cancellation(await self._take_back_named(action, symbol))

    async def _take_back_named(self, action: wire.CancelNamed, symbol: str | None) -> Answer:
        """Asks the group that holds the order, or else each that may."""
        name = action.order.client_id

        async def found_in(asset: Asset) -> list[Answer]:
            if asset not in known:
                self._sender.withdrawals.add(asset.group, name)
            said = await self._in_group(asset, action)
            is_absent = _is_refused(said, wire.Reason.NOTHING_TO_REPLACE)
            return [] if is_absent or isinstance(said, OrderNotFound) else [_raising(said)]

        async def found_among(assets: Iterable[Asset]) -> list[Answer]:
            return await _any_found([*map(found_in, assets)], HarbourlineError)

        known = self._assets_of(symbol) or [*filter(self._actions.expects, self.network.assets)]
        for asset in known:
            self._sender.withdrawals.add(asset.group, name)
        holder = await self._asset_of_named(name, symbol)
        found = await found_among([holder] if holder else known)
        if not (found or holder) and symbol is None:
            found = await self._actions.run(
                None, lambda all: found_among(it for it in all if it not in known)
            )
        if not found:
            raise OrderNotFound(f"no open order has the client id {name!r}")
        if len(found) > 1:
            both = " and ".join(_taken_back(it) for it in found)
            raise HarbourlineError(f"{both} had the client id {name!r}, and each was taken back")
        return found[0]

    async def _asset_of_named(self, client_id: str, symbol: str | None) -> Asset | None:
        """Raises if two assets' orders have the id. No failed read stops a cancel."""
        with suppress(OrderNotFound, Unavailable, TimeoutError):
            async with asyncio.timeout(_NAMESAKES_WITHIN + 1):
                order = await self.fetch_open_order(client_id, symbol)
            return self.network.assets[self._action_id(order.id).group]
        return None

    async def _in_group(self, asset: Asset, action: wire.CancelNamed) -> Outcome:
        if not self._formats.was_behind(asset.group):
            async with running([self.batch([(asset.group, action)])]) as (sending,):
                await asyncio.wait([sending], timeout=_TOO_NEW_AFTER)
                if not await self._is_too_new(asset.group, sending):
                    return (await sending)[0]
        return await self._by_look_up(asset, action)

    async def _is_too_new(self, group: int, sending: asyncio.Future[Any]) -> bool:
        if sending.done():
            return False
        async with running([self._formats.is_behind(group)]) as (asking,):
            await asyncio.wait([sending, asking], return_when=asyncio.FIRST_COMPLETED)
            return asking.done() and not asking.exception() and asking.result()

    async def _by_look_up(self, asset: Asset, action: wire.CancelNamed) -> Outcome:
        """In a group of format 6, the order is read by its client id and taken back by its own."""
        named, half = action.order, self._halves().get(asset.group)
        which = r.Named(self._sender.signer, named.client_id)
        read = partial(read_orders, self._brokers, self._owner, asset, which)
        if not (held := await read()) and half:
            if holder := await self._last_holder(named.client_id, *half):
                await self._until_decided(holder)
            held = await read()
        for order in held:
            id, market = self._action_id(order.id), self.network.market(order.market_key)
            meant = market if named.market is None else self.network.markets[named.market]
            has_price = named.price in (None, market.price.count(order.price))
            if has_price and meant.symbol == market.symbol:
                by_id = wire.Cancel(id)
                if isinstance(action, wire.ReduceNamed):
                    by_id = wire.Reduce(id, meant.number, action.lots)
                return (await self.batch([(asset.group, by_id)]))[0]
        return OrderNotFound(f"no open order has the client id {named.client_id!r}")

    async def _as_retry(
        self, id: wire.Id, missed: Outcome, reduction: tuple[Market, int] | None = None
    ) -> Outcome:
        """A group knows nothing of a retry that has not arrived. So if this client has signed `id`
        under a client id, a cancel or a reduction that has `missed` goes on by that."""
        if not (named := self._sender.named_order(id)):
            return missed
        # One that has arrived is no retry, or the group would have named its first try.
        with suppress(Unavailable):
            is_barred = isinstance(missed, OrderBarred)
            if not is_barred and isinstance(await self.fetch_fate(str(id)), r.Answered):
                return missed
        action = wire.CancelNamed(named)
        if reduction:
            action = wire.ReduceNamed(replace(named, market=reduction[0].number), reduction[1])
        try:
            said = await self._in_group(self.network.assets[id.group], action)
        except HarbourlineError as error:
            return error
        return missed if isinstance(said, OrderNotFound) else said

    async def cancel_order(self, id: str, symbol: str | None = None) -> Cancellation:
        """Closes an order. `symbol` is accepted as in CCXT, but the id is enough."""
        return _raising((await self.cancel_orders([id], return_errors=True))[0])

    async def cancel_orders(
        self, ids: Sequence[str], *, return_errors: bool = False
    ) -> list[Cancellation | HarbourlineError]:
        """Cancels a batch. If any fails it raises `CancelFailed`, unless `return_errors`."""
        orders = [self._action_id(id) for id in ids]
        for id in ids:
            self._resting.pop(id, None)
        outcomes = await self.batch([(order.group, wire.Cancel(order)) for order in orders])
        if missed := [n for n, it in enumerate(outcomes) if isinstance(it, OrderNotFound)]:
            again = await asyncio.gather(*(self._as_retry(orders[n], outcomes[n]) for n in missed))
            for n, said in zip(missed, again, strict=True):
                outcomes[n] = said
        results = [_cancellation(each) if isinstance(each, Answer) else each for each in outcomes]
        if firsts := {n: it.first for n, it in enumerate(results) if isinstance(it, RanAs)}:
            distinct = [*dict.fromkeys(firsts.values())]
            done = await self.cancel_orders(distinct, return_errors=True)
            by_id = dict(zip(distinct, done, strict=True))
            results = [by_id[firsts[n]] if n in firsts else it for n, it in enumerate(results)]
        if not return_errors and any(isinstance(each, HarbourlineError) for each in results):
            raise CancelFailed(ids, results)
        return results

    async def cancel_all_orders(self, symbol: str | None = None) -> Stop:
        """Closes every order, in one market or all, and says how many.

        It also ends each order that was signed before it and is still on its way. The count has
        `finished`, the fills that it had to wait for.
        """
        if symbol is None:
            return Stop.of(await self._set(None, wire.CancelAll(None)))
        assets, known = self.network.assets_of(symbol), None
        with suppress(Unavailable):
            if assets and symbol.strip().upper() not in self.network.markets.by_name:
                await look_for(self._brokers, symbol)
            known = self.network.market(symbol)
            assets = [known.base, known.quote]
        return Stop.of(await to_the_end([self._stop_in(it, symbol, known) for it in assets]))

    async def _stop_in(
        self, asset: Asset, symbol: str, known: Market | None
    ) -> list[r.Acknowledged]:
        """Follows `symbol` to its successor in one group, whatever becomes of the other."""
        if not known:
            return await self._stop_by_rumour(asset, symbol, None)
        done: list[r.Acknowledged] = []
        async with running([self._set([asset], wire.CancelAll(known.number))]) as (stop,):
            # With no lease no answer is believed, not even that the market has a successor.
            if not (await asyncio.wait([stop], timeout=_RUMOURS_AFTER))[0]:
                with suppress(HarbourlineError):
                    done = await self._stop_by_rumour(asset, symbol, known.number)
            try:
                return done + await stop
            except Refused as refusal:
                if not is_delisted(refusal):
                    raise
                await look_up_in(self._brokers, asset)
        if (present := self.network.market(symbol)).number != known.number:
            return done + await self._stop_in(asset, symbol, present)
        return done or await self._stop_by_rumour(asset, symbol, known.number)

    async def _stop_by_rumour(
        self, asset: Asset, symbol: str, but: int | None
    ) -> list[r.Acknowledged]:
        """With no lease a market cannot be learnt, but each group that runs must get its stop."""
        numbers = [it for it in await rumoured(self._brokers, asset, symbol) if it != but]
        stops = [(asset.group, wire.CancelAll(it)) for it in numbers]
        live = [it for it in await self.batch(stops) if not is_delisted(it)]
        if not live:
            raise Unavailable(f"in {asset.symbol}: no broker named the market {symbol}")
        records = [_in_all({asset.symbol: it})[0].record for it in live]
        return [record for record in records if isinstance(record, r.Acknowledged)]

    async def cancel_all_orders_after(
        self, timeout_ms: int, assets: Sequence[str] | None = None
    ) -> None:
        """The dead man's switch, for orders that give `assets`. A repeat resets it; 0 disarms.

        With no `assets`, it also covers one that joins later.
        """
        setting, switch = wire.CancelAllAfter(timeout_ms or None), None
        if assets is None and isinstance(timeout_ms, int) and 0 <= timeout_ms < 2**63:
            sure = filter(self._actions.expects, self.network.assets)
            switch = self._switch = Switch(self.network, timeout_ms, sure)
        await self._set_each(self._assets(assets), lambda _: setting, switch)

    async def grant_key(
        self,
        public: str,
        assets: Sequence[str] | None = None,
        *,
        trade: bool = True,
        name_offers: bool = False,
        fee: BrokerFee | None = None,
        withdraw: bool = False,
        daily_limits: Mapping[str, Amount] | None = None,
        expires_at: int | None = None,
    ) -> None:
        """Gives another key these rights, in place of any that it has.

        By default it places and cancels through the book, with no fee. It can still lose all the
        funds in `assets` by bad trades. `daily_limits` is how much it may transfer, by asset.
        """
        key, held = self._trading_key(public), self._assets(assets)
        limits = {self.network.asset(symbol): most for symbol, most in (daily_limits or {}).items()}
        if held and not limits.keys() <= set(held):
            raise BadRequest("an asset with a daily limit must be one of assets")
        rights = wire.Rights(trade, name_offers, _fee(fee), withdraw, 0, expires_at)
        each = {it: replace(rights, daily_limit=it.amount.count(limits[it])) for it in limits}
        await self._set_each(held, lambda asset: granting(key, each.get(asset, rights)))

    async def grant_viewing_key(self, public: str, assets: Sequence[str] | None = None) -> None:
        """Lets another key read this account, and do nothing else."""
        await self._set(self._assets(assets), wire.GrantViewingKey(self._trading_key(public)))

    async def revoke_key(self, public: str, assets: Sequence[str] | None = None) -> bool:
        """Says whether the key had been granted, in any of the assets."""
        answers = await self._set(self._assets(assets), wire.RevokeKey(self._trading_key(public)))
        return any(answer.closed for answer in answers)

    async def withdraw_passes(self, assets: Sequence[str] | None = None) -> None:
        """Ends every pass from `harbourline pass` that the owner's own key has signed so far."""
        await self._set(self._assets(assets), wire.RevokeKey(self._owner))

    def _trading_key(self, public: str) -> bytes:
        key = parse_key(public, "a public key")
        if key == self._owner:
            raise BadRequest("the account's own key cannot be granted or revoked")
        return key

    async def take(
        self,
        offer: str,
        symbol: str,
        side: SideName,
        amount: Amount,
        price: Amount,
        *,
        fee: BrokerFee | None = None,
        client_id: str | None = None,
    ) -> Order:
        """Claims up to `amount` of one named offer, at `price` or better. `side` is ours."""
        limit = self._limit(Leg(symbol, side, amount, price))
        take = wire.Take(limit, self._action_id(offer), _fee(fee))
        answer = await self._one(self._payer(limit), take, client_id)
        (time,) = await self._receipts.times([answer])
        own = await own_offers(self, answer.ending_own)
        return own.of(views.placed(self.network, answer, take, client_id, time))

    async def sweep(
        self, legs: Sequence[Leg], *, fee: BrokerFee | None = None, client_id: str | None = None
    ) -> Swept:
        """Fills every leg in full, or raises `Refused` and fills none."""
        if not 1 <= len(legs) <= _MOST_LEGS:
            raise BadRequest(f"a sweep has from 1 to {_MOST_LEGS} legs")
        parts = [wire.SweepLeg(self._limit(x), tuple(map(self._action_id, x.offers))) for x in legs]
        sweep = wire.Sweep(tuple(parts), _fee(fee))
        answer = await self._one(self._home(parts), sweep, client_id)
        trades = views.answered_trades(self.network, answer, sweep.fee)
        return Swept(trades, str(answer.id), *await own_offers(self, answer.ending_own))

    async def transfer(
        self,
        asset: str,
        amount: Amount,
        to: str,
        *,
        client_id: str | None = None,
        first_tried: int | None = None,
        memo: str | None = None,
    ) -> str:
        """Moves free balance to another account, and returns the transfer's id.

        Under one `client_id` it is paid once, however late the retry. The payee sees `memo`.
        """
        held = self.network.asset(asset)
        transfer = wire.Transfer(parse_key(to), held.amount.count(amount))

        async def pay(first_tried: int | None) -> str:
            extras = *_extras(client_id, first_tried), *_memo(memo)
            (result,) = await self.batch([(held.group, transfer, *extras)])
            return result.first if isinstance(result, AlreadyRan) else str(_raising(result).id)

        try:
            return await pay(first_tried)
        except RetryTooOld as refusal:
            if client_id is None:
                raise
            # The ledger may have lost the id in an upgrade, so only history can tell.
            now = await self._sender.group_time(held.group)
            since = first_tried if first_tried is not None and first_tried <= now else 0
            between = self._owner, transfer.to
            try:
                paid = await old_transfer(self._brokers, held, between, client_id, since)
            except Unavailable:
                raise refusal from None
            if paid is None and first_tried is not None:
                raise
        if paid is None:
            return await pay(now)
        if paid.amount != transfer.amount:
            raise DuplicateId(str(paid.id))
        return str(paid.id)

    async def batch(self, actions: Sequence[Item]) -> list[Outcome]:
        """Runs any actions, each as `(group, action, *extras)`, with one signature for 256.

        An order that can take shares no request with a cancel, a replacement or a stop. It is sent
        once an earlier one has its answer, or after 2 s. A later one does not wait for it.
        """
        armings = switch.armings_before(actions) if (switch := self._switch) else []
        outcomes = await self._sender.batch([*armings, *actions])
        for group in {it.id.group for it in outcomes if isinstance(it, Answer)}:
            self._actions.note_granted(group)
            self._reads.note_granted(group)
        if switch:
            switch.note_outcomes([*armings, *actions], outcomes)
        return outcomes[len(armings) :]

    async def sign(
        self,
        group: int,
        actions: Sequence[Action],
        extras: Mapping[int, Sequence[Extra]] | None = None,
    ) -> SignedRequest:
        """Signs a request without sending it. It can be admitted for 15 s of the group's time.

        To survive a crash with no client id, save `harbourline.postcard.encode(request)` before
        you `submit` it. `postcard.decode(wire.SignedRequest, saved)` reads it back.
        """
        options = extras or {}
        return await self._sender.sign(
            [(group, a, *options.get(n, ())) for n, a in enumerate(actions)]
        )

    async def submit(self, signed: SignedRequest) -> list[Outcome]:
        """Sends the same bytes through brokers until each action's outcome is proved.

        It is safe to call again with the same request, also after a restart (O1). Calls may share
        a request, so for the `request` of an error it gives only that call's outcomes.
        """
        if not isinstance(signed, Share):
            return await self._sender.submit(signed)
        span = slice(signed.first, signed.last + 1)
        outcomes = (await self._sender.submit(signed.whole))[span]
        for unknown in (it for it in outcomes if isinstance(it, OutcomeUnknown)):
            # An earlier try's error has another request.
            narrow(unknown, span if unknown.request == signed.whole else None)
        return outcomes

    async def _one(self, group: int, action: Action, client_id: str | None) -> Answer:
        return _raising((await self.batch([(group, action, *_extras(client_id))]))[0])

    async def _set(self, assets: list[Asset] | None, action: Action) -> list[r.Acknowledged]:
        return await self._set_each(assets, lambda _: action)

    async def _set_each(
        self,
        assets: list[Asset] | None,
        action_in: Callable[[Asset], Action],
        switch: Switch | None = None,
    ) -> list[r.Acknowledged]:
        """Runs each group's action, and then raises the least certain error, if any."""

        async def run(held: list[Asset]) -> list[r.Acknowledged]:
            marks = [wire.AllAssets()] if switch and switch.is_arming else []
            items: list[Item] = [(asset.group, action_in(asset), *marks) for asset in held]
            results = await self.batch(items)
            paired = zip(held, results, strict=True)
            said = {of.symbol: it for of, it in paired if not (switch and switch.overtook(of, it))}
            records = [answer.record for answer in _in_all(said)]
            return [record for record in records if isinstance(record, r.Acknowledged)]

        return await self._actions.run(assets, run)

    def _payer(self, limit: wire.Limit) -> int:
        return self.network.markets[limit.market].payer(limit.side)

    def _home(self, legs: Sequence[wire.SweepLeg]) -> int:
        """The payer that shares most legs. Every client picks this one, so rivals meet there."""
        markets = [self.network.markets[leg.limit.market] for leg in legs]
        groups = [asset.group for market in markets for asset in (market.base, market.quote)]
        return max(sorted({self._payer(leg.limit) for leg in legs}), key=groups.count)

    def _limit(self, order: OrderRequest | Leg) -> wire.Limit:
        market = self.network.market(order.symbol)
        price, lots = market.price.count(order.price), market.size.count(order.amount)
        side = _SIDES.get(order.side) if isinstance(order.side, str) else None
        if side is None:
            raise BadRequest(f"side must be 'buy' or 'sell', not {order.side!r}")
        return wire.Limit(market.number, side, price, lots)

    def _place(self, order: OrderRequest) -> wire.Place:
        tif = _TIME_IN_FORCE.get(order.time_in_force)
        if tif is None:
            raise BadRequest(f"time_in_force must be one of {', '.join(_TIME_IN_FORCE)}")
        replaces = None if order.replaces is None else self._action_id(order.replaces)
        limit = self._limit(order)
        if isinstance(order, Unpriced):
            limit = replace(limit, price=0)
        return wire.Place(limit, tif, order.expires_at, replaces, _fee(order.fee))


async def _any_found(
    reads: Sequence[Awaitable[list[T]]], failure: type[HarbourlineError] = Unavailable
) -> list[T]:
    """Only "none" needs every group's word, so one that is down hides no other's order."""
    found, errors = list[T](), list[HarbourlineError]()
    with suppress(TimeoutError):
        async with running(reads) as tasks, asyncio.timeout(None) as patience:
            for read in asyncio.as_completed(tasks):
                try:
                    found += await read
                except failure as error:
                    errors.append(error)
                if found and patience.when() is None:
                    patience.reschedule(asyncio.get_running_loop().time() + _NAMESAKES_WITHIN)
    if errors and not found:
        raise min(errors, key=lambda error: not isinstance(error, OutcomeUnknown))
    return found


def _terms_of(order: Order) -> OrderChanges:
    tif = order.time_in_force or "GTC"
    return OrderChanges(time_in_force=tif, expires_at=order.expires_at, fee=order.fee)


def _raising(result: T | HarbourlineError) -> T:
    if isinstance(result, HarbourlineError):
        raise result
    return result


def _in_all(said: Mapping[str, Outcome]) -> list[Answer]:
    """Each asset's answer. It raises the least certain error, with all the assets that have one."""
    failures = {symbol: it for symbol, it in said.items() if isinstance(it, HarbourlineError)}
    for error in sorted(failures.values(), key=lambda it: not isinstance(it, OutcomeUnknown)):
        error.args = (f"in {', '.join(failures)}: {error}",)
        raise error
    return [_raising(it) for it in said.values()]


def is_delisted(result: object) -> bool:
    return _is_refused(result, wire.Reason.MARKET_DELISTED)


def _is_refused(result: object, reason: wire.Reason) -> bool:
    return isinstance(result, Refused) and result.reason is reason


def _name_of(order: OrderRequest) -> str | None:
    return order.inherits or order.client_id


def _check_type(type: str) -> None:
    if type != "limit":
        raise BadRequest("every order has a limit; for a market order use time_in_force='IOC'")


def _fee(fee: BrokerFee | None) -> wire.Fee | None:
    if fee and not 0 <= fee.ppm <= MOST_FEE_PPM:
        raise BadRequest(f"a fee is from 0 to {MOST_FEE_PPM} parts per million")
    return wire.Fee(parse_key(fee.to), fee.ppm) if fee else None


def _named(client_id: str) -> wire.ClientId:
    if not isinstance(client_id, str) or not 1 <= len(client_id.encode(errors="replace")) <= 64:
        raise BadRequest(f"client_id must be a string of 1 to 64 bytes, not {client_id!r:.80}")
    return wire.ClientId(client_id)


def _extras(client_id: str | None, first_tried: int | None = None) -> list[Extra]:
    if client_id is None and first_tried is not None:
        raise BadRequest("first_tried dates a client_id, so it needs one")
    dated = [] if first_tried is None else [wire.FirstTried(first_tried)]
    return [] if client_id is None else [_named(client_id), *dated]


def _memo(text: str | None) -> list[Extra]:
    if text is not None and not isinstance(text, str):
        raise BadRequest(f"a memo must be a string, not {text!r:.80}")
    return [] if text is None else [wire.Memo(text)]


def _order_extras(order: OrderRequest) -> list[Extra]:
    extras = _extras(order.client_id, order.first_tried)
    if order.full_size:
        extras.append(wire.FullSize())
    if isinstance(order, Unsized):
        extras.append(wire.KeptSize())
    if order.inherits is not None:
        if order.replaces is None:
            raise BadRequest("only a replacement inherits a client id")
        extras.append(wire.Inherits(_named(order.inherits).text))
    return extras


def _taken_back(answer: Answer) -> str:
    return str(it.order) if isinstance(it := answer.record, r.Reduced) else _cancellation(answer).id


def _reduction(answer: Answer, market: Market) -> Reduction | Cancellation:
    if not isinstance(it := answer.record, r.Reduced):
        return _cancellation(answer)
    size, filled, released = map(market.size.show, (it.size, it.counted + it.filled, it.released))
    return Reduction(str(it.order), size, filled, released, answer.timestamp)


def _cancellation(answer: Answer) -> Cancellation:
    closed = answer.record
    assert isinstance(closed, r.Closed), "no other record fits a cancel"
    return Cancellation(str(closed.order), closed.filled, closed.released, answer.timestamp)
