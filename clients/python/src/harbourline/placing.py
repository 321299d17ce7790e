"""An order's escrow receipt, which its own group writes in one commit."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Any

from . import records as r
from .brokers import Brokers
from .errors import Forged, HistoryEnds, Unavailable
from .reading import Read
from .results import Order, Receipt
from .tasks import running
from .wire import Id

# A broker waits this long for a receipt to appear, before it says that it has none.
_WAIT_MS = 2000


async def read_receipt(brokers: Brokers, id: Id, wait_ms: int = 0) -> Receipt:
    asset = brokers.network.assets[id.group]

    def use(read: Read) -> Receipt:
        for at, receipt in read.evidence.of(id.group, r.Escrowed):
            if receipt.id == id:
                amount = asset.amount.show(receipt.amount)
                return Receipt(str(id), asset.symbol, amount, read.evidence.time(at))
        raise Forged("the order's receipt is left out")

    return await brokers.read(f"/v1/actions/{id}/receipt", {"wait_ms": wait_ms}, use)


class Placing:
    """An order on its way. Await `answer()` too, since only that raises the order's errors."""

    def __init__(
        self, brokers: Brokers, place: Callable[[Callable[[Id], None]], Awaitable[Order]]
    ) -> None:
        self._brokers, self._id, self._is_signed = brokers, list[Id](), asyncio.Event()
        self._answer = asyncio.ensure_future(place(self._note_signed))

    def _note_signed(self, id: Id) -> None:
        self._id[:] = [id]
        self._is_signed.set()

    async def answer(self) -> Order:
        """What `create_order` gives or raises."""
        return await asyncio.shield(self._answer)

    async def receipt(self) -> Receipt:
        """Returns once the order is saved, which needs no other group.

        It may yet be refused, as a post-only order is that would take. If it ends with an error
        before a receipt is seen, this raises that error.
        """
        async with running([self._await_receipt()]) as (looking,):
            either: list[asyncio.Future[Any]] = [looking, self._answer]
            await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
            if looking.done():
                return looking.result()
        # A retry's receipt is that of its first try.
        return await read_receipt(self._brokers, Id.parse(self._answer.result().id))

    async def _await_receipt(self) -> Receipt:
        await self._is_signed.wait()
        while True:
            with suppress(HistoryEnds, Unavailable):
                return await read_receipt(self._brokers, self._id[0], _WAIT_MS)
            await asyncio.sleep(0.05)
