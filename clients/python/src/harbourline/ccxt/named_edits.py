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

from ..brokers import EXPLAIN_AFTER, FIRST_PAUSE
from ..client import Client, _terms_of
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
from ..network import Market
from ..order_history import OrderHistory
from ..records import Pending
from ..results import Order, OrderChanges
from ..wire import Reason, Side
from .unanswered import Unanswered

# It gets the old order's id, and its own client id.
Edit = Callable[[str, str], Awaitable[Order]]

_MOST_RIVALS = 16
_OWN_ID = re.compile(r"edit of [0-9]+-[0-9]+-[0-9a-f]{32}")


def chosen_id(order: Order) -> str | None:
    """The order's client id, unless it was made here."""
    return None if _OWN_ID.fullmatch(order.client_id or "") else order.client_id


def payer(market: Market, side: Any) -> int:
    return (market.quote if side == "buy" else market.base).group


def _id_for_edit_of(order: str) -> str:
    return f"edit of {order}"


def _none_open(name: str) -> OrderNotFound:
    return OrderNotFound(f"no open order has the client id {name!r}")


def _may_come_from(order: Order, amount: Decimal | None, price: Decimal | None) -> bool:
    return amount in (None, order.amount) and price in (None, order.price)


def _has_terms(order: Order, changes: OrderChanges) -> bool:
    kept = _terms_of(order)
    return all(changes.get(term, value) == value for term, value in kept.items())


class NamedEdits:
    def __init__(self, client: Client) -> None:
        self._client = client
        self._unanswered = Unanswered(client.network.id, client.account, client._sender._key.public)

    async def run(
        self,
        name: str,
        market: Market,
        side: Any,
        wanted: tuple[Decimal | None, Decimal | None, OrderChanges],
        edit: Edit,
    ) -> Order:
        """`wanted` is an amount, a price and the other terms."""
        key, (amount, price, changes) = (payer(market, side), name), wanted
        if not (old := self._unanswered.get(key)):
            old, resting = await self._find(name, market, side)
            if not resting or _may_come_from(resting, amount, price):
                try:
                    last = await self._last_edited(old, market, side, is_open=bool(resting))
                except HistoryEnds as error:
                    if not resting:
                        raise MayHaveRun(old) from error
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
        client, resting = self._client, None
        with client._preparing(payer(market, side), own), suppress(OrderNotFound):
            old, resting = await self._find(name, market, side)
        try:
            if resting:
                return await self._edit_latest((name, market, side), old, lambda it: edit(it, own))
            first = await client._holder(own, market, Side(side))
        except OrderNotFound:
            first = await client._holder(own, market, Side(side))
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
            raise MayHaveRun(first) from error
        if not replaced:
            raise DuplicateId(first)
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
        (group, name), own_id = key, _id_for_edit_of(old)
        self._unanswered.set(key, old)
        try:
            new = await self._after_rivals(name, group, own_id, partial(edit, old, own_id))
        except HarbourlineError as error:
            # Neither of these tells what became of a try from before a restart.
            if not isinstance(error, OutcomeUnknown | Unavailable):
                self._unanswered.forget(key)
            raise
        self._unanswered.forget(key)
        return new

    async def _after_rivals(
        self, name: str, group: int, own_id: str, edit: Callable[[], Awaitable[Order]]
    ) -> Order:
        """An edit that holds the id may yet be refused. It ran if it still does once answered."""
        answered = None
        for _ in range(_MOST_RIVALS):
            try:
                return await edit()
            except Refused as refusal:
                # Another edit came first, and was refused. The next try cites that refusal (O9).
                if refusal.reason is Reason.REFUSED_MEANWHILE:
                    continue
                raise
            except DuplicateId as used:
                if type(used) is not DuplicateId:
                    raise
                rival = used.first
            if rival == answered:
                raise OrderNotFound(f"another edit has replaced {name!r} with {rival}")
            with self._client._preparing(group, own_id):
                await self._until_answered(answered := rival)
        with self._client._preparing(group, own_id):
            raise Unavailable(
                f"other edits of {name!r} kept coming first, and this one did not run"
            )

    async def _until_answered(self, rival: str) -> None:
        try:
            async with asyncio.timeout(EXPLAIN_AFTER):
                while isinstance(await self._client.fetch_fate(rival), Pending):  # noqa: ASYNC110
                    await asyncio.sleep(FIRST_PAUSE)
        except TimeoutError:
            raise Unavailable(f"the edit {rival} has no answer yet; this one did not run") from None

    async def _find(self, name: str, market: Market, side: Any) -> tuple[str, Order | None]:
        """The id of the last order to have that client id, and the order if it is open."""
        with suppress(OrderNotFound):
            resting = await self._client.fetch_open_order(name, market.symbol)
            return resting.id, resting
        # It may be on its way, or between an edit's close and its placing.
        if holder := await self._client._last_holder(name, market, Side(side)):
            await self._client._until_decided(holder)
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
        if not is_open and await self._client._holder(_id_for_edit_of(holder), market, Side(side)):
            return holder
        with suppress(OrderNotFound):
            return await self._replaced_by(holder)
        return None

    async def _replaced_by(self, order: str) -> str | None:
        client, id = self._client, self._client._action_id(order)
        history = OrderHistory(client._brokers, client.network.assets[id.group], client._owner)
        replaced = await history.replaced_by(id)
        return None if replaced is None else str(replaced)
