"""An order from before a relisting is judged by the steps of its own market."""

import asyncio
from contextlib import aclosing
from decimal import Decimal as D
from typing import Any

import ccxt
import pytest
from conftest import Dev, NewTrader, ccxt_config
from liar import (
    Liar,
)
from test_listings import BTC, EUR, configs, decide
from test_pruned import MARKET, prune_all, until_both_streams_run

import harbourline.ccxt.pro


def relist(dev: Dev, size: str, price: int) -> None:
    decide(f"market open {MARKET} --size-step {size} --price-step {price}", configs(dev, BTC, EUR))


async def test_a_market_orders_repeat_is_rounded_as_its_first_try_was(
    dev: Dev, trader: NewTrader
) -> None:
    async def buy() -> Any:
        async with harbourline.ccxt.pro.harbourline(ccxt_config(dev, buyer)) as bot:
            await bot.load_markets()
            return await bot.create_market_buy_order(MARKET, 0.0179, {"clientOrderId": "once"})

    seller, buyer = await trader(), await trader()
    await seller.create_order(MARKET, "limit", "sell", 1, 1000)
    first = await buy()
    relist(dev, "0.0025", 20)
    again = await buy()
    assert (again["id"], again["filled"]) == (first["id"], first["filled"])
    relist(dev, "0.1", 20)
    with pytest.raises(ccxt.BaseError) as raised:
        await buy()
    assert isinstance(raised.value.__cause__, harbourline.MayHaveRun)


async def test_a_watch_sizes_an_old_orders_reduction_by_its_own_market(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    maker = await trader([liar.url], timeout=600)
    old = await maker.create_order(MARKET, "limit", "buy", 1, 1000)
    await prune_all(liar, maker)
    async with asyncio.timeout(120), aclosing(maker.watch_orders()) as orders:
        waiting = asyncio.ensure_future(anext(orders))
        await until_both_streams_run(liar)
        # These keep the watch from reading ahead.
        for price in 900, 800, 700, 600:
            await maker.create_order(MARKET, "limit", "buy", 1, price)
        await maker.reduce_order(old.id, MARKET, "0.8")
        relist(dev, "0.0002", 50)
        await maker.load_markets()
        told = await waiting
        while told.id != old.id:
            told = await anext(orders)
    assert (told.status, told.amount) == ("open", D("0.8"))
