"""An order whose receipt can be awaited before its answer."""

from __future__ import annotations

import asyncio
from collections.abc import AsyncGenerator, Awaitable, Callable
from contextlib import aclosing
from typing import TYPE_CHECKING

from . import views
from .results import Order, Receipt

if TYPE_CHECKING:
    from . import calls


class Placing:
    """An order on its way. Await `answer()` too, since only that raises the order's errors.

    `id` is set once it has been signed.
    """

    def __init__(
        self,
        steps: AsyncGenerator[calls.Progress, None],
        fetch_receipt: Callable[[str], Awaitable[Receipt]],
    ) -> None:
        self.id: str | None = None
        self._saved: asyncio.Future[Receipt] = asyncio.get_running_loop().create_future()
        self._answer, self._fetch_receipt = asyncio.create_task(self._follow(steps)), fetch_receipt

    async def _follow(self, steps: AsyncGenerator[calls.Progress, None]) -> Order:
        async with aclosing(steps):
            while (step := await anext(steps))["step"] != "answered":
                if step["step"] == "sent":
                    self.id = step["id"]
                else:
                    self._saved.set_result(views.receipt(step["receipt"]))
        return views.placed(step["order"])

    async def answer(self) -> Order:
        """What `create_order` gives or raises."""
        return await asyncio.shield(self._answer)

    async def receipt(self) -> Receipt:
        """Returns once the order is saved, which needs no other group.

        It may yet be refused, as a post-only order is that would take. If it ends with an error
        before a receipt is seen, this raises that error.
        """
        either: list[asyncio.Future[Receipt] | asyncio.Task[Order]] = [self._saved, self._answer]
        await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
        if self._saved.done():
            return self._saved.result()
        # A retry's receipt is that of its first try.
        return await self._fetch_receipt(self._answer.result().id)
