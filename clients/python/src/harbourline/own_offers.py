"""An offer that gives way to its owner's order can be taken until it closes (O6).

So the order's certificate cannot say that it was cancelled, and the offer's own group is asked.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace
from typing import NamedTuple

from . import records as r
from .reader import Reader
from .results import Order

# The longest delay for cancels, the longest that claims can hold an end (J7), and a read.
_SECONDS = 5.0
_POLL_GAP = 0.05
_READS_AT_ONCE = 8


class OwnOffers(NamedTuple):
    """One that others have taken whole is in neither."""

    cancelled: tuple[str, ...]
    ending: tuple[str, ...]

    def of(self, order: Order) -> Order:
        """`order`, with what has become of the offers that gave way to it."""
        if not order.ending_own:
            return order
        cancelled, ending = (tuple(filter(set(it).__contains__, order.ending_own)) for it in self)
        return replace(order, cancelled_own=cancelled, ending_own=ending)


async def own_offers(reader: Reader, offers: Sequence[str]) -> OwnOffers:
    """Waits for the offers that gave way to an order to end."""
    if not offers:
        return OwnOffers((), ())
    was_cancelled, turns = dict[str, bool](), asyncio.Semaphore(_READS_AT_ONCE)

    async def ask(offer: str) -> None:
        # The order has run, so no error may take the place of its answer.
        with suppress(Exception):
            async with asyncio.timeout(_SECONDS), turns:
                was_cancelled[offer] = await _was_cancelled(reader, offer)

    await asyncio.gather(*map(ask, offers))
    return OwnOffers(
        tuple(it for it in offers if was_cancelled.get(it)),
        tuple(it for it in offers if it not in was_cancelled),
    )


async def _was_cancelled(reader: Reader, offer: str) -> bool:
    while True:
        match await reader.fetch_fate(offer):
            case r.Answered(open=None, filled=0):
                return True
            case r.Answered(open=None) | r.Forgotten():
                if (status := (await reader.fetch_order(offer)).status) != "open":
                    return status == "canceled"
        await asyncio.sleep(_POLL_GAP)
