"""An edit counts only what has traded, whatever becomes of the old order's fills (O3)."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from decimal import Decimal as D
from functools import partial
from typing import Any

import pytest
from conftest import Dev, NewTrader

import harbourline as hl

MARKET = "BTC/EUR"


@asynccontextmanager
async def taking_slowly(dev: Dev, taker: hl.Client, delay_ms: int) -> AsyncIterator[None]:
    """Has 0.4 reserved for `taker`, whose group hears of that only after the delay."""
    for peer in range(4):
        dev.inject(peer, {"delay": {"to": [*range(4, 8)], "ms": delay_ms}})
    try:
        bid = taker.create_order(MARKET, "limit", "buy", "0.4", 1000, time_in_force="IOC")
        buying = asyncio.create_task(bid)
        await asyncio.sleep(0.4)
        yield
        with suppress(hl.Refused):
            await buying
    finally:
        for peer in range(4):
            dev.inject(peer, {"delay": {}})


def sizes(order: hl.Order) -> tuple[D, D, D, str]:
    return order.amount, order.filled, order.remaining, order.status


@pytest.mark.parametrize(
    ("delay_ms", "amount", "shown"),
    [
        (1200, "1", (D(1), D("0.4"), D("0.6"), "open")),
        (1200, "0.3", (D("0.3"), D("0.4"), D(0), "closed")),
        (2400, "1", (D(1), D(0), D(1), "open")),
    ],
    ids=["it settles", "it is more than the new size", "it is aborted"],
)
async def test_an_edit_that_meets_a_fill_shows_what_was_sold(
    dev: Dev, trader: NewTrader, delay_ms: int, amount: str, shown: tuple[D, D, D, str]
) -> None:
    maker, taker = await trader(dev.urls[:4]), await trader(dev.urls[4:8])
    before = (await maker.fetch_balance())["BTC"].total
    old = await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    async with taking_slowly(dev, taker, delay_ms):
        # edit_order would first read the old order, and that waits for the fill (S2).
        new = await maker.create_order(MARKET, "limit", "sell", amount, 1100, replaces=old.id)
    assert sizes(new) == shown
    assert sizes(await maker.fetch_order(new.id)) == shown
    assert before - (await maker.fetch_balance())["BTC"].total == new.filled


@pytest.mark.parametrize("amount", [None, "0.9"])
async def test_an_edit_of_a_replacement_is_repeated_after_fills_and_reductions(
    trader: NewTrader, amount: str | None
) -> None:
    maker, taker, market = await trader(), await trader(), "BTC/EUR"
    order = await maker.create_order(market, "limit", "sell", 1, 900)
    for price, reduced in ((910, None), (920, None), (930, "0.8"), (940, "0.7")):
        await taker.create_order(market, "limit", "buy", "0.1", price, time_in_force="IOC")
        if reduced:
            await maker.reduce_order(order.id, market, reduced)
        edit = partial(maker.edit_order, order.id, market, "limit", "sell", client_id=str(price))
        order = await edit(amount, price)
        assert (await edit(amount, price)).id == order.id
        assert [it.id for it in await maker.fetch_open_orders(market)] == [order.id]


@pytest.mark.parametrize(("side", "price"), [("sell", 1010), ("buy", 1000)])
async def test_an_edit_with_no_side_rounds_by_its_orders(
    exchange: Callable[..., Any], side: str, price: int
) -> None:
    own = await exchange()
    order = await own.create_order("BTC/EUR", "limit", side, 0.1, 2000, {"clientOrderId": "a"})
    for id, params in ((None, {"clientOrderId": "a"}), (order["id"], None)):
        order = await own.edit_order(
            id and order["id"], "BTC/EUR", "limit", None, None, 1005, params
        )
        assert order["price"] == price
