"""A list or a watch has all that it should, or says what it lacks."""

import asyncio
import importlib.util
from argparse import Namespace
from collections.abc import AsyncGenerator
from contextlib import aclosing
from decimal import Decimal as D
from functools import partial
from pathlib import Path
from typing import Any

import ccxt
import pytest
from conftest import Dev, NewTrader, until
from liar import (
    Call,
    Liar,
    after,
    denying,
    honest,
)

import harbourline as hl
from harbourline.ccxt.feeds import Feed

MARKET = "BTC/EUR"


def ask(price: int, client_id: str | None = None) -> hl.OrderRequest:
    return hl.OrderRequest(MARKET, "sell", "0.1", price, "PO", client_id=client_id)


async def buy(taker: hl.Client) -> hl.Order:
    return await taker.create_order(MARKET, "limit", "buy", "0.01", 1000, time_in_force="IOC")


async def test_a_watch_tells_of_every_older_order_that_one_commit_ends(
    trader: NewTrader, liar: Liar
) -> None:
    maker = await trader([liar.url])
    ids = {(await maker.create_orders([ask(1000 + 10 * n)]))[0].id for n in range(4)}
    await maker.fetch_balance()
    async with asyncio.timeout(30), aclosing(maker.watch_orders(MARKET)) as orders:
        waiting = asyncio.ensure_future(anext(orders))
        await liar.until_asked("Subscribe", 2)
        await maker.cancel_all_orders(MARKET)
        order = await waiting
        while ids := ids - {order.id if order.status == "canceled" else None}:
            order = await anext(orders)


async def test_a_purchase_is_listed_though_its_quote_is_pruned(
    trader: NewTrader, liar: Liar
) -> None:
    maker, taker = await trader(), await trader([liar.url])
    await maker.create_orders([ask(1000)])
    (made,) = (await buy(taker)).trades
    liar.instead["Account"] = denying("pruned", 1)
    assert [(it.id, it.fee) for it in await taker.fetch_my_trades(MARKET)] == [(made.id, None)]


async def test_the_last_trade_is_found_behind_any_number_of_quotes_and_only_once(
    trader: NewTrader, liar: Liar
) -> None:
    maker, taker, reader = await trader(), await trader(), await trader([liar.url])
    await maker.create_orders([ask(1000)])
    (made,) = (await buy(taker)).trades
    (last,) = await until(partial(trades_under, maker, made.id), bool)
    for price in range(2000, 5000, 10):
        await maker.create_order(MARKET, "limit", "sell", "0.001", price)
    assert await reader.fetch_last_trade(MARKET) == last
    liar.asked.clear()
    assert (await reader.fetch_last_trade(MARKET), liar.calls("Deltas")) == (last, [])


async def trades_under(reader: hl.Reader, id: str) -> list[hl.PublicTrade]:
    return [trade for trade in await reader.fetch_trades(MARKET, limit=1) if trade.id == id]


async def test_a_watch_of_trades_that_has_given_none_loses_none_to_an_error(
    liar: Liar, trader: NewTrader, exchange: Any
) -> None:
    maker, taker, watcher = await trader(), await trader(), await exchange(brokers=[liar.url])
    await maker.create_orders([ask(1000)])
    await watcher.fetch_order_book(MARKET)
    watcher.timeout, liar.lie = 300, lambda _: None
    with pytest.raises(ccxt.NetworkError):
        await watcher.watch_trades(MARKET)
    (made,) = (await buy(taker)).trades
    await until(partial(trades_under, maker, made.id), bool)
    watcher.timeout, liar.lie = 30_000, honest
    await watcher.fetch_order_book(MARKET)
    await until(
        partial(watcher.watch_trades, MARKET), lambda all: made.id in [t["id"] for t in all]
    )


async def test_a_state_does_not_outlive_its_stream() -> None:
    async def states(_: object) -> AsyncGenerator[int, None]:
        yield 1
        await was_read.wait()
        yield 2
        has_failed.set()
        raise hl.Unavailable

    feed, was_read, has_failed = Feed(states, is_state=True), asyncio.Event(), asyncio.Event()
    assert await feed.next() == [1]
    was_read.set()
    await has_failed.wait()
    with pytest.raises(hl.Unavailable):
        await feed.next()


async def test_a_watch_of_my_trades_takes_a_later_calls_start(
    trader: NewTrader, exchange: Any
) -> None:
    maker, taker = await exchange(), await trader()
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    for _ in range(2):
        await buy(taker)
    first, second = await maker.fetch_my_trades(MARKET)
    with pytest.raises(ccxt.BadRequest):
        await maker.watch_my_trades(MARKET, params={"after": "999-0"})
    for start, wanted in ((first["info"]["cursor"], [second]), ("0", [first, second])):
        watch = partial(maker.watch_my_trades, MARKET, params={"after": start})
        seen = await until(watch, lambda all: second["id"] in [trade["id"] for trade in all])
        assert [trade["id"] for trade in seen] == [trade["id"] for trade in wanted]


async def test_a_name_that_is_not_found_stops_no_other_cancel(exchange: Any) -> None:
    maker = await exchange()
    for name in ("a", "b"):
        await maker.create_order(MARKET, "limit", "sell", 0.1, 1000, {"clientOrderId": name})
    with pytest.raises(ccxt.OrderNotFound, match="1 of 3"):
        await maker.cancel_orders(None, MARKET, {"clientOrderIds": ["gone", "a", "b"]})
    assert await maker.fetch_open_orders(MARKET) == []


async def test_an_order_is_found_by_name_while_the_other_group_is_down(
    trader: NewTrader, liar: Liar
) -> None:
    async def without_eur(call: Call) -> None:
        if call.group != 1:
            await call.relay()

    maker = await trader([liar.url])
    (order,) = await maker.create_orders([ask(1000, "a")])
    liar.instead["Orders"] = without_eur
    assert (await maker.fetch_open_order("a", MARKET)).id == order.id


async def test_the_example_maker_does_not_quote_once_its_switch_may_have_fired(
    trader: NewTrader, liar: Liar
) -> None:
    path = Path(__file__).parents[1] / "examples/market_maker.py"
    spec = importlib.util.spec_from_file_location("market_maker", path)
    spec.loader.exec_module(example := importlib.util.module_from_spec(spec))
    example.SWITCH_MS, client = 1000, await trader([liar.url])
    terms = {"price": D(60_000), "size": D("0.01"), "spread": D("0.002"), "max_position": D(1)}
    liar.instead["Orders"] = after(1.2)
    await example.Maker(client, Namespace(market=MARKET, **terms)).requote()
    liar.heal()
    assert await client.fetch_open_orders() == []


async def test_a_page_of_orders_ends_at_a_time_that_both_groups_have_passed(
    dev: Dev, trader: NewTrader
) -> None:
    """This is last, since EUR's time stays ahead."""
    client = await trader()
    for peer in range(4, 8):
        dev.inject(peer, {"clock_offset": {"ms": 500}})
    await client.create_order(MARKET, "limit", "buy", "0.1", 10, time_in_force="PO")
    (bid,) = await client.fetch_orders(MARKET, 0)
    (later,) = await client.create_orders([ask(2000)])
    assert later.timestamp > bid.timestamp


async def test_an_open_order_lists_the_trades_that_came_after_its_answer(trader: NewTrader) -> None:
    maker, taker = await trader(), await trader()
    offer = await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    bought = await taker.create_order(MARKET, "limit", "buy", "0.4", 1000, time_in_force="IOC")
    for order in (offer, await maker.fetch_order(offer.id)):
        assert [it.id async for it in maker.fetch_order_trades(order)] == [bought.trades[0].id]
