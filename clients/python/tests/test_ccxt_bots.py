"""What a stock bot such as Freqtrade counts on. It gives no client id, and sells what is free."""

import asyncio
import sys
from types import ModuleType
from typing import Any

import pytest
from liar import (
    Call,
    Liar,
)

import harbourline as hl

MARKET = "BTC/EUR"


@pytest.fixture
def freqtrade(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setitem(sys.modules, "freqtrade", ModuleType("freqtrade"))


@pytest.mark.usefixtures("freqtrade")
async def test_for_freqtrade_a_market_order_that_fills_in_part_has_expired(exchange: Any) -> None:
    maker, bot = await exchange(), await exchange()
    await maker.create_order(MARKET, "limit", "buy", 0.06, 1000)
    order = await bot.create_market_sell_order(MARKET, 0.1)
    for view in (order, await bot.fetch_order(order["id"]), *await bot.fetch_closed_orders(MARKET)):
        assert (view["status"], view["filled"], view["average"]) == ("expired", 0.06, 1000)


def lose_answers(liar: Liar, seconds: float) -> None:
    """For so long after the next request, its group seems to be out of reach."""

    async def lose(call: Call) -> None:
        asyncio.get_running_loop().call_later(seconds, liar.heal)
        liar.lie = lambda _: None
        await call.relay()

    liar.instead["request"] = lose


async def test_an_order_with_no_client_id_gets_the_whole_timeout(exchange: Any, liar: Liar) -> None:
    bot = await exchange(brokers=[liar.url])
    bot.timeout = 120_000
    lose_answers(liar, 12)
    order = await bot.create_order(MARKET, "limit", "buy", 0.1, 1000)
    assert [it["id"] for it in await bot.fetch_open_orders(MARKET)] == [order["id"]]


@pytest.mark.usefixtures("freqtrade")
async def test_freqtrades_order_is_followed_past_the_timeout(exchange: Any, liar: Liar) -> None:
    bot = await exchange(brokers=[liar.url])
    bot.timeout = 4000
    lose_answers(liar, 6)
    assert (await bot.create_order(MARKET, "limit", "buy", 0.1, 1000))["status"] == "open"


@pytest.mark.usefixtures("freqtrade")
async def test_freqtrade_can_sell_all_that_it_is_told_is_free(exchange: Any) -> None:
    bot = await exchange(fee={"to": hl.Key.generate().public, "ppm": 2000})
    held = (await bot.fetch_balance())["BTC"]
    order = await bot.create_order(MARKET, "limit", "sell", held["free"], 9000)
    assert (held["total"], order["amount"]) == (2, 1.996)


@pytest.mark.usefixtures("freqtrade")
async def test_what_freqtrade_books_of_a_purchase_can_be_sold_in_parts(exchange: Any) -> None:
    maker, bot = (
        await exchange(),
        await exchange(fee={"to": hl.Key.generate().public, "ppm": 50_000}),
    )
    await bot.transfer("BTC", 2, "spot", hl.Key.generate().address)
    await maker.create_order(MARKET, "limit", "sell", 1.05, 1000)
    bought = await bot.create_order(MARKET, "limit", "buy", 1.05, 1000)
    assert (bought["fee"]["currency"], bought["fee"]["cost"]) == ("BTC", 0.05)
    for part in 0.99, 0.01:
        assert (await bot.create_order(MARKET, "limit", "sell", part, 9000))["amount"] == part
