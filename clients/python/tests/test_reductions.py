"""An order gets smaller, keeps its place, and has its new size in every call."""

import asyncio
from contextlib import aclosing
from decimal import Decimal as D
from typing import Any

import pytest
from conftest import Dev, NewTrader
from liar import Call, Liar
from test_ccxt_orders import MARKET, sizes

import harbourline as hl


async def test_a_reduced_order_fills_first_and_is_then_closed(trader: NewTrader) -> None:
    maker, other, taker = await trader(), await trader(), await trader()
    order = await maker.create_order(MARKET, "limit", "sell", "1", 1000)
    await other.create_order(MARKET, "limit", "sell", "1", 1000)
    with pytest.raises(hl.BadRequest, match="no order in GOLD/EUR"):
        await maker.reduce_order(order.id, "GOLD/EUR", "0.4")
    async with aclosing(maker.watch_orders(MARKET)) as watch:
        seen = asyncio.ensure_future(anext(watch))
        await asyncio.sleep(0.1)
        for released in ("0.6", "0"):
            done = await maker.reduce_order(order.id, MARKET, "0.4")
            assert done == hl.Reduction(order.id, D("0.4"), D(0), D(released), done.timestamp)
        first = await seen
        assert (first if first.amount < 1 else await anext(watch)).remaining == D("0.4")
    await taker.create_order(MARKET, "limit", "buy", "0.4", 1000, time_in_force="IOC")
    ended = await maker.fetch_order(order.id)
    assert (ended.status, ended.amount, ended.filled) == ("closed", D("0.4"), D("0.4"))
    assert len((await maker.prove("limit", order.id)).trades) == 1
    with pytest.raises(hl.OrderNotFound):
        await maker.reduce_order(order.id, MARKET, "0.1")


async def test_an_edit_keeps_a_reduction_that_comes_after_it_has_read_the_size(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    async def reduce_first(call: Call) -> None:
        liar.heal()
        liar.keep(call)
        async with hl.Client(dev.network, dev.urls, maker._key) as other:
            await other.reduce_order(order.id, MARKET, "0.2")
        await call.relay()

    maker = await trader([liar.url])
    order = await maker.create_order(MARKET, "limit", "sell", "1", 5000)
    liar.instead["request"] = reduce_first
    new, again = [
        await maker.edit_order(order.id, MARKET, "limit", "sell", None, 5010, client_id="moved")
        for _ in range(2)
    ]
    assert (new.amount, again.id) == (D("0.2"), new.id)
    await maker.cancel_order(new.id)


async def test_ccxt_shows_the_new_size_or_the_cancel(exchange: Any) -> None:
    maker, taker = await exchange(), await exchange()
    order = await maker.create_order(MARKET, "limit", "sell", 1, 900)
    await taker.create_market_buy_order(MARKET, 0.1)
    id = (await maker.edit_order(order["id"], MARKET, "limit", "sell", None, 910))["id"]
    for amount, status, wanted in (
        (0.5, "open", [0.5, 0.1, 0.4]),
        (0.1, "canceled", [0.5, 0.1, 0.4]),
    ):
        done = await maker.reduce_order(id, MARKET, amount)
        assert (done["id"], done["status"]) == (id, status)
        assert sizes(done) == sizes(await maker.fetch_order(id)) == wanted


async def test_ccxt_cancels_with_the_size_that_another_program_left(
    dev: Dev, exchange: Any
) -> None:
    maker = await exchange()
    id = (await maker.create_order(MARKET, "limit", "sell", 1, 900))["id"]
    async with hl.Client(dev.network, dev.urls, hl.Key(bytes.fromhex(maker.secret))) as other:
        await other.reduce_order(id, MARKET, "0.4")
    assert sizes(await maker.cancel_order(id, MARKET)) == [0.4, 0, 0.4]
