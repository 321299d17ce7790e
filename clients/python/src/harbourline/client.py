"""The calls that sign. The key stays on this machine, and each action runs at most once."""

from __future__ import annotations

from collections.abc import Awaitable, Mapping, Sequence
from contextlib import suppress
from contextvars import ContextVar
from decimal import Decimal
from typing import TYPE_CHECKING, Literal, Unpack, cast

from . import views
from ._native import checksummed
from .core import Json
from .errors import (
    AlreadyRan,
    BadRequest,
    CancelFailed,
    HarbourlineError,
    OrderNotFound,
    Refused,
)
from .keys import Key
from .network import Amount, Network, exact, number, text
from .placing import Placing
from .reader import Reader, symbols
from .results import (
    BrokerFee,
    Cancellation,
    CancelRequest,
    Leg,
    Order,
    OrderChanges,
    OrderRequest,
    ReduceRequest,
    Reduction,
    SideName,
    Stop,
    Swept,
    TimeInForceName,
    TransferRequest,
)

if TYPE_CHECKING:
    from . import calls

Request = OrderRequest | CancelRequest | ReduceRequest | TransferRequest
# A trader is told within this time that its group is out of reach.
_EXPLAIN_AFTER_MS = 9000
_TIME_IN_FORCE = {ours: theirs for theirs, ours in views.TIME_IN_FORCE.items() if theirs}
# The place among stops that the running call was given before it was held back.
turn = ContextVar[tuple[object, int] | None]("turn", default=None)


class Client(Reader):
    """Trades for the account of `key`, or for `account` if that has granted the key.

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
        seal: bool = False,
        quotes: bool = False,
    ) -> None:
        super().__init__(network, brokers, account=account, key=key, timeout=timeout)
        self.account, self.seal, self.quotes = self._account or key.public, seal, quotes
        # Seconds for which an order or transfer with no client id is followed through an outage.
        self._follow_for: float | None = None

    def _connect(self, brokers: Sequence[str]) -> None:
        super()._connect(brokers)
        self._acts, self._follows = map(self._core.calls, (self._acting, self._following))

    def _acting(self) -> Json:
        more = {"explainAfterMs": _EXPLAIN_AFTER_MS, "seals": bool(self.seal), "datesOrders": True}
        if (taken := turn.get()) and taken[0] is self._core:
            more["turn"] = taken[1]
        return self._manner | more

    def _following(self) -> Json:
        if self._follow_for is None:
            return self._acting()
        return self._acting() | {"explainAfterMs": None, "timeoutMs": 1000 * self._follow_for}

    async def create_order(
        self,
        symbol: str,
        type: Literal["limit", "market"],
        side: SideName,
        amount: Amount | None = None,
        price: Amount | None = None,
        *,
        cost: Amount | None = None,
        slippage: Amount | float | None = None,
        time_in_force: TimeInForceName | None = None,
        expires_at: int | None = None,
        replaces: str | None = None,
        fee: BrokerFee | None = None,
        client_id: str | None = None,
        first_tried: int | None = None,
    ) -> Order:
        """Places an order, and returns once it has taken all that it will on arrival.

        `time_in_force` is GTC, IOC, FOK or PO, for post-only. A market order has no `price`. It is
        an IOC whose limit is `slippage` past the best price: by default 0.01, which is 1%. A market
        buy may give a `cost` in place of `amount`, which is the most to spend, fee included.
        A repeat under the same `client_id` gives the first answer. `first_tried` may be at most an
        hour ahead of the group's time.
        """
        if type not in ("limit", "market") or (type == "market") != (price is None):
            raise BadRequest('a "limit" order needs a price, and a "market" order takes none')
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
            cost=cost,
            slippage=slippage,
        )
        return await self._create(self._new(order))

    async def _create(self, order: calls.NewOrder) -> Order:
        acts = self._acts if "clientId" in order else self._follows
        return await self._placed(acts.createOrder(order))

    async def _placed(self, call: Awaitable[calls.Placed]) -> Order:
        try:
            return views.placed(await call)
        except AlreadyRan as error:
            if isinstance(found := await self._if_still_open(error), Order):
                return found
            raise

    async def _if_still_open(self, outcome: views.Outcome) -> views.Outcome:
        """A retry whose first answer is no longer kept gets the order as it is now."""
        if isinstance(outcome, AlreadyRan):
            with suppress(HarbourlineError):
                return next(iter(await self.fetch_open_orders_by_id([outcome.first])), outcome)
        return outcome

    def _new(self, it: OrderRequest) -> calls.NewOrder:
        if it.price is None and it.cost is None and it.amount is None:
            raise BadRequest("an order needs an amount")
        tif = _time_in_force(it.time_in_force)
        terms = {
            "market": it.symbol,
            "side": it.side,
            "amount": None if it.amount is None else text(it.amount),
            "price": None if it.price is None else text(it.price, "a price"),
            "cost": None if it.cost is None else text(it.cost, "a cost"),
            "slippage": None if it.slippage is None else _fraction(it.slippage),
            "timeInForce": tif,
            "expiresAt": it.expires_at,
            "replaces": it.replaces,
            "fee": _fee(it.fee),
            "clientId": it.client_id,
            "fullSize": it.full_size or None,
            "firstTried": it.first_tried,
            "inherits": it.inherits,
            "quote": self.quotes or None,
        }
        return cast("calls.NewOrder", {name: it for name, it in terms.items() if it is not None})

    async def create_orders(self, orders: Sequence[OrderRequest]) -> list[Order | HarbourlineError]:
        """Places a batch. Each order has its own result, so errors are returned, not raised."""
        return await self._create_all([*map(self._new, orders)])

    async def _create_all(self, orders: list[calls.NewOrder]) -> list[Order | HarbourlineError]:
        acts = self._acts if all("clientId" in it for it in orders) else self._follows
        told = await acts.createOrders({"orders": orders})
        outcomes = [await self._if_still_open(views.outcome(it)) for it in told]
        return cast("list[Order | HarbourlineError]", outcomes)

    def start_order(self, order: OrderRequest) -> Placing:
        """As `create_order`, but it returns at once, so that the receipt can be awaited first."""
        return Placing(self._acts.startOrder(self._new(order)), self.fetch_receipt)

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
        old order stays. If that has ended and nothing was placed, the result's `unplaced` says so.
        """
        if type != "limit":
            raise BadRequest('an edit gives a "limit" order')
        if unknown := changes.keys() - OrderChanges.__annotations__:
            raise BadRequest(f"an edit has no option {', '.join(sorted(unknown))}")
        edit: calls.OrderEdit = {
            "id": id,
            "market": symbol,
            "side": side,
            "amount": None if amount is None else text(amount),
            "price": None if price is None else text(price, "a price"),
            "timeInForce": _time_in_force(changes.get("time_in_force")),
            "expiresAt": changes.get("expires_at"),
            "withoutExpiry": changes.get("expires_at", 0) is None,
            "fee": _fee(changes.get("fee")),
            "withoutFee": changes.get("fee", 0) is None,
            "clientId": changes.get("client_id"),
            "fullSize": changes.get("full_size"),
            "firstTried": changes.get("first_tried"),
            "inherits": changes.get("inherits"),
            "quote": self.quotes,
        }
        acts = self._acts if edit["clientId"] else self._follows
        return await self._placed(acts.editOrder(edit))

    async def fetch_best_price(self, symbol: str, side: SideName) -> Decimal | None:
        """The best on offer to an order of `side`. Unlike other reads, it ends within 10 s."""
        best = await self._acts.fetchBestPrice({"market": symbol, "side": side})
        return number(best) if best else None

    async def fetch_open_order(self, client_id: str, symbol: str | None = None) -> Order:
        """The open order to which this key gave `client_id`."""
        if told := await self._acts.fetchOpenOrder({"clientId": client_id, "market": symbol}):
            return views.order(told)
        raise OrderNotFound(f"no open order has the client id {client_id!r}")

    async def fetch_order_by_client_id(self, client_id: str, symbol: str | None = None) -> Order:
        """The order to which this key gave `client_id`, if it is open or ended in the last day.

        After `OrderNotFound`, no order that is on its way under that id can run.
        """
        named: calls.ByClientId = {"clientId": client_id, "market": symbol}
        return views.order(await self._acts.fetchOrderByClientId(named))

    async def reduce_order(self, id: str, symbol: str, amount: Amount) -> Reduction | Cancellation:
        """Lowers an order's `amount`, which includes what has filled. It keeps its id and place.

        The order is cancelled instead if fills have used that much up. A repeat changes nothing.
        """
        reduction: calls.Reduction = {"id": id, "market": symbol, "amount": text(amount)}
        return await _reduced(self._acts.reduceOrder(reduction))

    async def reduce_order_by_client_id(
        self, client_id: str, symbol: str, amount: Amount
    ) -> Reduction | Cancellation:
        """As `reduce_order`. An order that has yet to arrive is barred, and not reduced."""
        return await _reduced(
            self._acts.reduceOrderByClientId(
                {"clientId": client_id, "market": symbol, "amount": text(amount)}
            )
        )

    async def cancel_order_by_client_id(
        self, client_id: str, symbol: str | None = None
    ) -> Cancellation:
        """Closes the order that has this key's `client_id`, whichever try placed it.

        After `OrderNotFound`, no order that is on its way under that id can run. If orders in two
        assets have it, this raises `BadRequest`, and both stay.
        """
        named: calls.ByClientId = {"clientId": client_id, "market": symbol}
        return views.cancellation(await self._acts.cancelOrderByClientId(named))

    async def cancel_order(self, id: str, symbol: str | None = None) -> Cancellation:
        """Closes an order. `symbol` is accepted as in CCXT, but the id is enough."""
        return views.cancellation(await self._acts.cancelOrder({"id": id}))

    async def cancel_orders(
        self, ids: Sequence[str], *, return_errors: bool = False
    ) -> list[Cancellation | HarbourlineError]:
        """Cancels a batch. If any fails it raises `CancelFailed`, unless `return_errors`."""
        results = [*map(views.outcome, await self._acts.cancelOrders({"ids": [*ids]}))]
        if not return_errors and any(isinstance(each, HarbourlineError) for each in results):
            raise CancelFailed(ids, results)
        return cast("list[Cancellation | HarbourlineError]", results)

    async def cancel_all_orders(self, symbol: str | None = None) -> Stop:
        """Closes every order, in one market or all, and says how many.

        It also ends each order that was signed before it and is still on its way. The count has
        `finished`, the fills that it had to wait for.
        """
        return await self._in_each(self._acts.cancelAllOrders({"market": symbol}), symbol)

    async def cancel_all_orders_after(
        self, timeout_ms: int, assets: Sequence[str] | None = None, *, own_orders: bool = False
    ) -> None:
        """The dead man's switch, for orders that give `assets`. A repeat resets it; 0 disarms.

        With no `assets`, it also covers one that joins later. With `own_orders`, it is a switch for
        this client's orders alone, which no other program can renew, and nothing disarms.
        """
        switch: calls.Switch = {"afterMs": timeout_ms or None, "assets": symbols(assets)}
        switch["ownOrders"] = own_orders
        await self._in_each(self._acts.cancelAllOrdersAfter(switch), assets)

    async def _in_each(self, call: Awaitable[calls.InEach], named: object) -> Stop:
        told = await call
        if named is None:
            self._note_left_out(told["leftOut"], is_action=True)
        return views.stop(told)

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
        grant: calls.NewGrant = {
            "key": self._other_key(public),
            "assets": symbols(assets),
            "trade": trade,
            "nameOffers": name_offers,
            "fee": _fee(fee),
            "withdraw": withdraw,
            "dailyLimits": {symbol: text(most) for symbol, most in (daily_limits or {}).items()},
            "expiresAt": expires_at,
        }
        await self._in_each(self._acts.grantKey(grant), assets)

    async def grant_viewing_key(self, public: str, assets: Sequence[str] | None = None) -> None:
        """Lets another key read this account, and do nothing else."""
        key: calls.OfKey = {"key": self._other_key(public), "assets": symbols(assets)}
        await self._in_each(self._acts.grantViewingKey(key), assets)

    async def revoke_key(self, public: str, assets: Sequence[str] | None = None) -> bool:
        """Says whether the key had been granted, in any of the assets."""
        key: calls.OfKey = {"key": self._other_key(public), "assets": symbols(assets)}
        return await self._in_each(self._acts.revokeKey(key), assets) > 0

    async def withdraw_passes(self, assets: Sequence[str] | None = None) -> None:
        """Ends every pass from `harbourline pass` that the owner's own key has signed so far."""
        await self._in_each(self._acts.withdrawPasses({"assets": symbols(assets)}), assets)

    def _other_key(self, public: str) -> str:
        if (key := checksummed(public, "a public key")) == self.account:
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
        take: calls.Take = {
            "offer": offer,
            "market": symbol,
            "side": side,
            "amount": text(amount),
            "price": text(price, "a price"),
            "fee": _fee(fee),
            "clientId": client_id,
        }
        return await self._placed(self._acts.take(take))

    async def sweep(
        self, legs: Sequence[Leg], *, fee: BrokerFee | None = None, client_id: str | None = None
    ) -> Swept:
        """Fills every leg in full, or raises `Refused` and fills none."""
        parts: list[calls.Leg] = [
            {
                "market": it.symbol,
                "side": it.side,
                "amount": text(it.amount),
                "price": text(it.price, "a price"),
                "offers": [*it.offers],
            }
            for it in legs
        ]
        told = await self._acts.sweep({"legs": parts, "fee": _fee(fee), "clientId": client_id})
        return views.swept(told)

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
        payment = _payment(TransferRequest(asset, amount, to, client_id, first_tried, memo))
        try:
            return (await (self._acts if client_id else self._follows).transfer(payment))["id"]
        except AlreadyRan as ran:
            return ran.first

    async def batch(self, requests: Sequence[Request]) -> list[views.Outcome]:
        """Sends these together. Up to 256 for one asset run in the order given.

        Each has the result of its own call, so errors are returned, not raised.
        """

        def step(it: Request) -> calls.Step:
            match it:
                case OrderRequest():
                    return {"createOrder": self._new(it)}
                case CancelRequest():
                    return {"cancelOrder": {"id": it.id}}
                case ReduceRequest():
                    return {"reduceOrder": {"id": it.id, "amount": text(it.amount)}}
                case TransferRequest():
                    return {"transfer": _payment(it)}
            raise BadRequest(f"a batch has requests such as OrderRequest, not {it!r:.80}")

        return [*map(views.outcome, await self._acts.batch({"actions": [*map(step, requests)]}))]

    async def resolve(self, id: str, *, account: str | None = None) -> views.Answer:
        """Waits for the outcome of an action that any program has signed.

        It gives or raises what that call would have, and never sends the action again. `account` is
        whom another client signed it for. Without that, an old action that history does not show
        raises `OutcomeUnknown`, and not `Forgotten`. If another client signed it under a client id,
        and it never ran, an earlier try may have, so that raises `RetryTooOld`.
        """
        return views.answer(await self._acts.resolve({"id": id, "account": account}))

    async def submit(self, request: str) -> list[views.Outcome]:
        """As `resolve`, for the `request` of an `OutcomeUnknown`. An error is returned."""
        try:
            return [await self.resolve(request)]
        except BadRequest:
            raise
        except HarbourlineError as error:
            return [error]


async def _reduced(call: Awaitable[calls.TakenBack]) -> Reduction | Cancellation:
    try:
        return views.taken_back(await call)
    except Refused as refusal:
        if refusal.reason == "nothing_to_replace":
            raise OrderNotFound("that is not an open order of this account") from None
        raise


def _time_in_force(name: TimeInForceName | None) -> calls.TimeInForce | None:
    if name is not None and name not in _TIME_IN_FORCE:
        raise BadRequest(f"time_in_force must be one of {', '.join(_TIME_IN_FORCE)}")
    return None if name is None else _TIME_IN_FORCE[name]


def _fraction(slippage: Amount | float) -> float:
    return slippage if isinstance(slippage, float) else float(exact(slippage, "a slippage"))


def _fee(fee: BrokerFee | None) -> calls.Fee | None:
    return {"to": fee.to.strip(), "ppm": fee.ppm} if fee else None


def _payment(it: TransferRequest) -> calls.Payment:
    return {
        "asset": it.asset,
        "amount": text(it.amount),
        "to": it.to.strip(),
        "memo": it.memo,
        "clientId": it.client_id,
        "firstTried": it.first_tried,
    }
