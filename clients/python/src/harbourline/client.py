"""Signs actions on this machine, and runs each at most once."""

import asyncio
import base64
import secrets
from collections.abc import Sequence
from contextlib import suppress
from typing import Literal, TypeVar

from . import records as r
from . import views, wire
from .answers import Answer, Outcome, actions_by_id, outcomes
from .brokers import BrokerError
from .errors import BadRequest, HarbourlineError, OutcomeUnknown, Unavailable
from .keys import Key, is_usable, parse_key
from .network import Amount, Asset, Domain, Network
from .postcard import encode
from .reader import Reader
from .results import (
    BrokerFee,
    Cancellation,
    Leg,
    Order,
    OrderRequest,
    SideName,
    TimeInForceName,
    Trade,
)
from .wire import Action, Id, SignedRequest

T = TypeVar("T")
_ADMIT_WITHIN_MS = 15_000
_MOST_ACTIONS, _MOST_LEGS, _MOST_FEE_PPM = 256, 64, 50_000
_REQUESTS_AT_ONCE = 4
_TIME_IN_FORCE = dict(zip(("GTC", "IOC", "FOK", "PO"), wire.TimeInForce, strict=True))


class Client(Reader):
    """Trades for the account of `key`, or for `account` if that has granted the key (O7)."""

    def __init__(
        self,
        network: Network,
        brokers: Sequence[str],
        key: Key,
        *,
        account: str | None = None,
        timeout: float = 30.0,
        patience: float = 1.0,
    ) -> None:
        account = key.public if account is None else account
        super().__init__(network, brokers, account=account, timeout=timeout, patience=patience)
        self.account, self._key = self._owner.hex(), key
        self._admit_by: dict[int, int] = {}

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
    ) -> Order:
        """Places an order, and returns once it has taken all that it will on arrival."""
        if type != "limit":
            raise BadRequest("every order has a limit; for a market order use time_in_force='IOC'")
        order = OrderRequest(symbol, side, amount, price, time_in_force, expires_at, replaces, fee)
        return _raising((await self.create_orders([order]))[0])

    async def edit_order(
        self,
        id: str,
        symbol: str,
        type: Literal["limit"],
        side: SideName,
        amount: Amount,
        price: Amount,
        *,
        time_in_force: TimeInForceName = "GTC",
        expires_at: int | None = None,
        fee: BrokerFee | None = None,
    ) -> Order:
        """Replaces an order with one that has a new id. If that is refused, the old one stays."""
        return await self.create_order(
            *(symbol, type, side, amount, price),
            time_in_force=time_in_force,
            expires_at=expires_at,
            replaces=id,
            fee=fee,
        )

    async def create_orders(self, orders: Sequence[OrderRequest]) -> list[Order | HarbourlineError]:
        """Places a batch. Each order has its own result, so errors are returned, not raised."""
        places = [self._place(order) for order in orders]
        results = await self.batch([(self._payer(place.limit), place) for place in places])
        return [
            self._order(result, place.limit) if isinstance(result, Answer) else result
            for place, result in zip(places, results, strict=True)
        ]

    async def cancel_order(self, id: str, symbol: str | None = None) -> Cancellation:
        """Closes an order. `symbol` is accepted as in CCXT, but the id is enough."""
        return _raising((await self.cancel_orders([id]))[0])

    async def cancel_orders(self, ids: Sequence[str]) -> list[Cancellation | HarbourlineError]:
        """Cancels a batch. Errors are returned, not raised."""
        orders = [self._action_id(id) for id in ids]
        results = await self.batch([(order.group, wire.Cancel(order)) for order in orders])
        return [_cancellation(each) if isinstance(each, Answer) else each for each in results]

    async def cancel_all_orders(self, symbol: str | None = None) -> int:
        """Closes every order, in one market or all, and says how many."""
        if symbol is None:
            return await self._set(self.network.assets, wire.CancelAll(None))
        market = self.network.market(symbol)
        return await self._set([market.base, market.quote], wire.CancelAll(market.number))

    async def cancel_all_orders_after(
        self, timeout_ms: int, assets: Sequence[str] | None = None
    ) -> None:
        """The dead man's switch, for orders that give `assets`. A repeat resets it; 0 disarms."""
        await self._set(self._assets(assets), wire.CancelAllAfter(timeout_ms or None))

    async def grant_key(self, public: str, assets: Sequence[str] | None = None) -> None:
        """Lets another key place and cancel for this account. It cannot transfer."""
        await self._set(self._assets(assets), wire.GrantKey(parse_key(public, "a public key")))

    async def revoke_key(self, public: str, assets: Sequence[str] | None = None) -> None:
        await self._set(self._assets(assets), wire.RevokeKey(parse_key(public, "a public key")))

    async def take(
        self,
        offer: str,
        symbol: str,
        side: SideName,
        amount: Amount,
        price: Amount,
        *,
        fee: BrokerFee | None = None,
    ) -> Order:
        """Claims up to `amount` of one named offer, at `price` or better. `side` is ours."""
        limit = self._limit(Leg(symbol, side, amount, price))
        take = wire.Take(limit, self._action_id(offer), _fee(fee))
        return self._order(await self._one(self._payer(limit), take), limit)

    async def sweep(self, legs: Sequence[Leg], *, fee: BrokerFee | None = None) -> list[Trade]:
        """Fills every leg in full, or raises `Refused` and fills none."""
        if not 1 <= len(legs) <= _MOST_LEGS:
            raise BadRequest(f"a sweep has from 1 to {_MOST_LEGS} legs")
        parts = [wire.SweepLeg(self._limit(x), tuple(map(self._action_id, x.offers))) for x in legs]
        sweep = wire.Sweep(tuple(parts), _fee(fee))
        return self._trades(await self._one(self._payer(parts[0].limit), sweep))

    async def transfer(self, asset: str, amount: Amount, to: str) -> str:
        """Moves free balance to another account, and returns the transfer's id."""
        held = self.network.asset(asset)
        transfer = wire.Transfer(parse_key(to), held.amount.count(amount))
        return str((await self._one(held.group, transfer)).id)

    async def batch(self, actions: Sequence[tuple[int, Action]]) -> list[Outcome]:
        """Runs any actions, each paired with its group, with one signature for 256 in a group."""
        by_group: dict[int, list[int]] = {}
        for position, (group, action) in enumerate(actions):
            encode(action, Action)  # A bad action is found before any is sent.
            by_group.setdefault(group, []).append(position)
        results: dict[int, Outcome] = {}
        turns = {group: asyncio.Semaphore(_REQUESTS_AT_ONCE) for group in by_group}

        async def run(group: int, positions: list[int]) -> None:
            async with turns[group]:
                try:
                    signed = await self.sign(group, [actions[n][1] for n in positions])
                except (Unavailable, BadRequest) as unsent:
                    results.update(dict.fromkeys(positions, unsent))
                else:
                    results.update(zip(positions, await self.submit(signed), strict=True))

        await asyncio.gather(
            *(
                run(group, positions[start : start + _MOST_ACTIONS])
                for group, positions in by_group.items()
                for start in range(0, len(positions), _MOST_ACTIONS)
            )
        )
        return [results[position] for position in range(len(actions))]

    async def sign(self, group: int, actions: Sequence[Action]) -> SignedRequest:
        """Signs a request without sending it. It can be admitted for 15 s of the group's time."""
        is_alone = len(actions) == 1 or not any(isinstance(a, wire.Sweep) for a in actions)
        if not (1 <= len(actions) <= _MOST_ACTIONS and is_alone):
            raise BadRequest(f"a request has 1 to {_MOST_ACTIONS} actions, or one sweep")
        if not 0 <= group < len(self.network.assets):
            raise BadRequest(f"there is no group {group}")
        for action in actions:
            if isinstance(action, wire.Transfer) and not is_usable(action.to):
                raise BadRequest(f"nobody can sign for the account {action.to.hex()}")
        while (now := self._brokers.group_time(group)) is None:
            await self.fetch_balance([self.network.assets[group].symbol])
        admit_by = now + min(_ADMIT_WITHIN_MS, self.network.genesis.timings.admit_window_ms // 2)
        # The group orders settings by admit-by time (O5), so it must not fall.
        admit_by = self._admit_by[group] = max(admit_by, self._admit_by.get(group, 0))
        signer = None if self._key.public == self.account else bytes.fromhex(self._key.public)
        numbered = tuple((secrets.randbits(64), action) for action in actions)
        request = wire.Request(self._owner, signer, group, admit_by, numbered)
        return SignedRequest(request, self._key.sign(self.network.message(Domain.REQUEST, request)))

    async def submit(self, signed: SignedRequest) -> list[Outcome]:
        """Sends the same bytes through brokers until each action's outcome is proved.

        It is safe to call again with the same request, also after a restart (O1).
        """
        brokers, ids, found = self._brokers, actions_by_id(signed.request), dict[Id, Outcome]()
        request = base64.b64encode(encode(signed.request)).decode()
        body = {"request": request, "signature": signed.signature.hex()}
        # A broker that is out of time still returns the answers that it has.
        wait_ms = max(1, min(15_000, int(brokers.timeout * 400)))
        query: dict[str, str | int] = {"wait_ms": wait_ms, "early": "true"}

        async def attempt(url: str) -> None:
            answer = await brokers.call(url, "/v1/requests", query, body)
            found.update(outcomes(signed, brokers.verify(answer)))
            if len(found) < len(ids):
                raise BrokerError("it proved no outcome")

        why = ""
        try:
            await brokers.race(attempt)
        except Unavailable as error:
            why = str(error)
        return [found.get(id) or OutcomeUnknown(str(id), signed, why) for id in ids]

    async def _one(self, group: int, action: Action) -> Answer:
        return _raising((await self.batch([(group, action)]))[0])

    async def _set(self, assets: Sequence[Asset], action: Action) -> int:
        """Runs `action` in every group, and then raises the least certain error, if any."""
        results = await self.batch([(asset.group, action) for asset in assets])
        results.sort(key=lambda result: not isinstance(result, OutcomeUnknown))
        records = [_raising(result).record for result in results]
        return sum(record.closed for record in records if isinstance(record, r.Acknowledged))

    def _payer(self, limit: wire.Limit) -> int:
        return self.network.markets[limit.market].payer(limit.side)

    def _limit(self, order: OrderRequest | Leg) -> wire.Limit:
        market = self.network.market(order.symbol)
        price, lots = market.price.count(order.price), market.size.count(order.amount)
        with suppress(ValueError):
            return wire.Limit(market.number, wire.Side(order.side), price, lots)
        raise BadRequest(f"side must be 'buy' or 'sell', not {order.side!r}")

    def _place(self, order: OrderRequest) -> wire.Place:
        tif = _TIME_IN_FORCE.get(order.time_in_force)
        if tif is None:
            raise BadRequest(f"time_in_force must be one of {', '.join(_TIME_IN_FORCE)}")
        replaces = None if order.replaces is None else self._action_id(order.replaces)
        return wire.Place(self._limit(order), tif, order.expires_at, replaces, _fee(order.fee))

    def _trades(self, answer: Answer) -> list[Trade]:
        network, owner, time = self.network, self._owner, answer.timestamp
        return [
            trade
            for at, fill in answer.fills.items()
            for trade in views.own_trades(network, owner, fill.terms, at, time, fill)
            if trade.order == str(answer.id)
        ]

    def _order(self, answer: Answer, limit: wire.Limit) -> Order:
        done = answer.record
        lots = (done.filled, done.resting) if isinstance(done, r.Completed) else (0, limit.lots)
        trades = self._trades(answer)
        return views.order(self.network, answer.id, limit, lots, answer.timestamp, trades)


def _raising(result: T | HarbourlineError) -> T:
    if isinstance(result, HarbourlineError):
        raise result
    return result


def _fee(fee: BrokerFee | None) -> wire.Fee | None:
    if fee and not 0 <= fee.ppm <= _MOST_FEE_PPM:
        raise BadRequest(f"a fee is from 0 to {_MOST_FEE_PPM} parts per million")
    return wire.Fee(parse_key(fee.to), fee.ppm) if fee else None


def _cancellation(answer: Answer) -> Cancellation:
    closed = answer.record
    assert isinstance(closed, r.Closed), "no other record fits a cancel"
    return Cancellation(str(closed.order), closed.filled, closed.released, answer.timestamp)
