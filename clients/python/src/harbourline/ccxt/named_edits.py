"""Edits that give only their order's client id. They run once, and can be repeated.

The new order inherits that id. The caller has no second id for the edit itself, so that takes one
from the order that it replaces.
"""

import asyncio
import re
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import Any

from ..brokers import EXPLAIN_AFTER, FIRST_PAUSE
from ..client import Client
from ..errors import DuplicateId, OrderNotFound, Refused, Unavailable
from ..network import Market
from ..records import Pending
from ..results import Order
from ..wire import Reason, Side

_MOST_RIVALS = 16
_OWN_ID = re.compile(r"edit of [0-9]+-[0-9]+-[0-9a-f]{32}")


def chosen_id(order: Order) -> str | None:
    """The order's client id, unless it was made here."""
    return None if _OWN_ID.fullmatch(order.client_id or "") else order.client_id


def payer(market: Market, side: Any) -> int:
    return (market.quote if side == "buy" else market.base).group


def _id_for_edit_of(order: str) -> str:
    return f"edit of {order}"


class NamedEdits:
    def __init__(self, client: Client) -> None:
        self._client = client
        # The order that each name stood for, while its edit may have run with no answer.
        self._unanswered: dict[tuple[int, str], str] = {}

    async def run(
        self, name: str, market: Market, side: Any, edit: Callable[[str, str], Awaitable[Order]]
    ) -> Order:
        """`edit` is given the old order's id, and its own client id."""
        key = payer(market, side), name
        old = self._unanswered.get(key) or await self._find(name, market, side)
        for _ in range(_MOST_RIVALS):
            try:
                return await self._replace(key, old, edit)
            except OrderNotFound:
                # Another edit may have passed the name on.
                if (latest := await self._find(name, market, side)) == old:
                    raise
                old = latest
        raise Unavailable(f"other edits of {name!r} kept coming first, and this one did not run")

    async def _replace(
        self, key: tuple[int, str], old: str, edit: Callable[[str, str], Awaitable[Order]]
    ) -> Order:
        (group, name), own_id = key, _id_for_edit_of(old)
        self._unanswered[key] = old
        try:
            return await self._after_rivals(name, group, own_id, partial(edit, old, own_id))
        finally:
            if self._client._sender.is_unknown(group, own_id):
                self._unanswered[key] = old
            else:
                self._unanswered.pop(key, None)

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

    async def _find(self, name: str, market: Market, side: Any) -> str:
        """The open order that has that client id now."""
        with suppress(OrderNotFound):
            return (await self._client.fetch_open_order(name, market.symbol)).id
        # It may be on its way, or between an edit's close and its placing.
        if holder := await self._client._last_holder(name, market, Side(side)):
            await self._client._until_decided(holder)
        return (await self._client.fetch_open_order(name, market.symbol)).id
