"""Edits that give only their order's client id. They run once, and can be repeated.

The new order inherits that id. If the caller has no second id for the edit itself, that takes one
from the order that it replaces. It is then a repeat if its terms are those of the last edit under
the name, which the ledger tells when it is sent again for the order that that one replaced.
"""

import asyncio
import re
from collections.abc import Awaitable, Callable
from contextlib import suppress
from decimal import Decimal
from functools import partial
from typing import Any

from ..client import Client
from ..errors import (
    DuplicateId,
    HarbourlineError,
    HistoryEnds,
    MayHaveRun,
    OrderNotFound,
    OutcomeUnknown,
    Refused,
    Unavailable,
)
from ..keys import Key
from ..network import Market
from ..results import Order, OrderChanges
from .unanswered import Unanswered

# It gets the old order's id, and its own client id.
Edit = Callable[[str, str], Awaitable[Order]]

_MOST_RIVALS = 16
# In seconds.
_WAIT_FOR_OTHERS, _BETWEEN_LOOKS = 9.0, 0.05
_OWN_ID = re.compile(r"edit of [0-9]+-[0-9]+-[0-9a-f]{32}")


def chosen_id(order: Order) -> str | None:
    """The order's client id, unless it was made here."""
    return None if _OWN_ID.fullmatch(order.client_id or "") else order.client_id


def _payer(market: Market, side: Any) -> int:
    return (market.quote if side == "buy" else market.base).group


def _id_for_edit_of(order: str) -> str:
    return f"edit of {order}"


def _none_open(name: str) -> OrderNotFound:
    return OrderNotFound(f"no open order has the client id {name!r}")


def _may_come_from(order: Order, amount: Decimal | None, price: Decimal | None) -> bool:
    return amount in (None, order.amount) and price in (None, order.price)


def _has_terms(order: Order, changes: OrderChanges) -> bool:
    tif = order.time_in_force or "GTC"
    kept = OrderChanges(time_in_force=tif, expires_at=order.expires_at, fee=order.fee)
    return all(changes.get(term, value) == value for term, value in kept.items())


class NamedEdits:
    def __init__(self, client: Client, key: Key) -> None:
        self._client = client
        self._unanswered = Unanswered(client.network.id, client.account, key.public)

    async def side_of(self, name: str, market: Market) -> Any:
        """The side of the last order to have that client id."""
        with suppress(OrderNotFound):
            return (await self._client.fetch_open_order(name, market.symbol)).side
        sides = "buy", "sell"
        holders = await asyncio.gather(*(self.holder(name, market, it, bars=True) for it in sides))
        held = [side for side, holder in zip(sides, holders, strict=True) if holder]
        if not held:
            raise _none_open(name)
        if len(held) > 1:
            why = f"a bid and an ask have had the client id {name!r}, and this may be a repeat"
            raise MayHaveRun(str(holders[0]), f"{why}; give the side")
        return held[0]

    async def run(
        self,
        name: str,
        market: Market,
        side: Any,
        wanted: tuple[Decimal | None, Decimal | None, OrderChanges],
        edit: Edit,
    ) -> Order:
        """`wanted` is an amount, a price and the other terms."""
        key, (amount, price, changes) = (_payer(market, side), name), wanted
        if not (old := self._unanswered.get(key)):
            old, resting = await self._find(name, market, side)
            if not resting or _may_come_from(resting, amount, price):
                try:
                    last = await self._last_edited(old, market, side, is_open=bool(resting))
                except HistoryEnds as error:
                    if not resting:
                        raise MayHaveRun(old, f"{old} may have come from this edit") from error
                    # It may be a repeat. If not, the order is as it asks all the same.
                    if _has_terms(resting, changes):
                        return resting
                else:
                    with suppress(OrderNotFound):
                        if last:
                            return await self._replace(key, last, edit)
            if not resting:
                raise _none_open(name)
        return await self._edit_latest(
            (name, market, side), old, lambda old: self._replace(key, old, edit)
        )

    async def run_once(self, name: str, market: Market, side: Any, own: str, edit: Edit) -> Order:
        """An edit with a client id of its `own`, which alone tells whether it is a repeat."""
        resting = None
        try:
            with suppress(OrderNotFound):
                old, resting = await self._find(name, market, side)
        except Unavailable as error:
            # That this try has sent nothing says nothing of an earlier one.
            if id := await self._client._reads.fetchTryUnderWay(
                {"clientId": own, "market": market.key, "isEdit": True}
            ):
                raise OutcomeUnknown(id, f"{id} may have run, or may yet: {error}") from error
            raise
        try:
            if resting:
                return await self._edit_latest((name, market, side), old, lambda it: edit(it, own))
            first = await self.holder(own, market, side)
        except OrderNotFound:
            first = await self.holder(own, market, side)
        except DuplicateId as used:
            if type(used) is not DuplicateId:
                raise
            first = used.first
        if not first:
            raise _none_open(name)
        # The ledger compares the terms, once this names the order that the first try did.
        try:
            replaced = await self._replaced_by(first)
        except Unavailable as error:
            raise MayHaveRun(first, f"{first} may be this edit's first try") from error
        if not replaced:
            raise DuplicateId(first, f"a different action, {first}, has this editId")
        return await edit(replaced, own)

    async def _edit_latest(
        self, named: tuple[str, Market, Any], old: str, edit: Callable[[str], Awaitable[Order]]
    ) -> Order:
        name, market, side = named
        for _ in range(_MOST_RIVALS):
            try:
                return await edit(old)
            except OrderNotFound:
                # Another edit may have passed the name on.
                latest, resting = await self._find(name, market, side)
                if not resting or latest == old:
                    raise
                old = latest
        raise Unavailable(f"other edits of {name!r} kept coming first, and this one did not run")

    async def _replace(self, key: tuple[int, str], old: str, edit: Edit) -> Order:
        name, own_id, is_repeat = key[1], _id_for_edit_of(old), self._unanswered.get(key) == old
        self._unanswered.set(key, old)
        try:
            new = await self._after_rivals(name, partial(edit, old, own_id))
        except HarbourlineError as error:
            if is_repeat and isinstance(error, Unavailable):
                raise MayHaveRun(old, f"an earlier try may have replaced {old}: {error}") from error
            if not isinstance(error, OutcomeUnknown | MayHaveRun):
                self._unanswered.forget(key)
            raise
        self._unanswered.forget(key)
        return new

    async def _after_rivals(self, name: str, edit: Callable[[], Awaitable[Order]]) -> Order:
        """An edit that holds the id may yet be refused. It ran if it still does once answered."""
        answered = None
        for _ in range(_MOST_RIVALS):
            try:
                return await edit()
            except Refused as refusal:
                # Another edit came first, and was refused. The next try cites that refusal (O9).
                if refusal.reason == "refused_meanwhile":
                    continue
                raise
            except DuplicateId as used:
                if type(used) is not DuplicateId:
                    raise
                rival = used.first
            if rival == answered:
                raise OrderNotFound(f"another edit has replaced {name!r} with {rival}")
            await self._until_decided(answered := rival)
        raise Unavailable(f"other edits of {name!r} kept coming first, and this one did not run")

    async def _until_decided(self, id: str) -> None:
        try:
            async with asyncio.timeout(_WAIT_FOR_OTHERS):
                while (await self._client.fetch_fate(id)).state in ("not_yet", "pending"):  # noqa: ASYNC110
                    await asyncio.sleep(_BETWEEN_LOOKS)
        except TimeoutError:
            raise Unavailable(f"{id} has no answer yet, and this edit did not run") from None

    async def holder(self, name: str, market: Market, side: Any, bars: bool = False) -> str | None:
        """The action that has this client id. If none has, it `bars` any that is on its way."""
        return await self._client._acts.fetchHolder(
            {"clientId": name, "market": market.key, "side": side, "bars": bars}
        )

    async def _find(self, name: str, market: Market, side: Any) -> tuple[str, Order | None]:
        """The id of the last order to have that client id, and the order if it is open."""
        with suppress(OrderNotFound):
            resting = await self._client.fetch_open_order(name, market.symbol)
            return resting.id, resting
        # It may be on its way, or between an edit's close and its placing.
        if holder := await self.holder(name, market, side, bars=True):
            await self._until_decided(holder)
        with suppress(OrderNotFound):
            resting = await self._client.fetch_open_order(name, market.symbol)
            return resting.id, resting
        if not holder:
            raise _none_open(name)
        return holder, None

    async def _last_edited(
        self, holder: str, market: Market, side: Any, *, is_open: bool
    ) -> str | None:
        """The order that was last edited under the name which `holder` has, if any."""
        # In format 6 the name stays with the order that was replaced.
        if not is_open and await self.holder(_id_for_edit_of(holder), market, side):
            return holder
        with suppress(OrderNotFound):
            return await self._replaced_by(holder)
        return None

    async def _replaced_by(self, order: str) -> str | None:
        return await self._client._reads.fetchReplaced({"id": order})
