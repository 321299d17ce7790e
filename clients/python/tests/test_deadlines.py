"""Calls that a slow or silent broker holds up for longer than the manual says."""

import asyncio
import time
from contextlib import aclosing

from conftest import Dev, Shown, known
from liar import Json, Liar, parts

import harbourline as hl

MARKET = "BTC/EUR"


async def test_a_watch_soon_says_that_its_book_may_be_old(dev: Dev, liar: Liar) -> None:
    async with (
        hl.Reader(dev.network, [liar.url], timeout=60) as reader,
        aclosing(reader.watch_order_book(MARKET)) as books,
    ):
        while not (await anext(books)).consistent:
            pass
        liar.lie = lambda _: None
        async with asyncio.timeout(5):
            while (await anext(books)).consistent:
                pass
        liar.heal()
        while not (await anext(books)).consistent:
            pass


@known("it waits 8 s before it dials again")
async def test_known_issue_a_broker_that_drops_one_greeting_costs_little(
    dev: Dev, liar: Liar
) -> None:
    def drop_the_first(message: Json) -> Json:
        return None if parts(message)[0] == "Welcome" and len(liar.handshakes) == 1 else message

    liar.lie, began = drop_the_first, time.monotonic()
    async with hl.Reader(dev.network, [liar.url], timeout=60) as reader:
        await reader.fetch_order_book(MARKET)
    if time.monotonic() > began + 5:
        raise Shown
