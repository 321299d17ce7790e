"""An edit whose answer was lost can be sent again."""

from collections.abc import Callable
from functools import partial
from typing import Any

import ccxt
import pytest
from conftest import Dev, NewTrader, ccxt_config
from liar import Liar

import harbourline.ccxt.pro

MARKET = "BTC/EUR"


async def test_an_edit_by_name_that_is_repeated_gives_the_replacement(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    owner = await trader()
    settings = ccxt_config(dev, owner, brokers=[liar.url]) | {"timeout": 4000}
    async with harbourline.ccxt.pro.harbourline(settings) as bot:
        await bot.create_order(MARKET, "limit", "sell", 1, 1000, {"clientOrderId": "ask"})
        edit = partial(bot.edit_order_with_client_order_id, "ask", MARKET, "limit", "sell", 1, 1010)
        liar.lie = lambda answer: None if "answers" in answer else answer
        with pytest.raises(ccxt.RequestTimeout):
            await edit()
        liar.lie = lambda _: None
        with pytest.raises(ccxt.RequestTimeout):
            await edit()
        liar.lie = lambda answer: answer
        (resting,) = await owner.fetch_open_orders(MARKET)
        assert resting.price == 1010
        again = await edit()
    assert (again["id"], again["status"]) == (resting.id, "open")


async def test_an_edit_by_name_is_told_from_another_and_from_an_order_that_has_ended(
    trader: NewTrader, exchange: Callable[..., Any]
) -> None:
    def edit(name: str, price: int) -> Any:
        return bot.edit_order_with_client_order_id(name, MARKET, "limit", "sell", None, price)

    bot, buyer = await exchange(), await trader()
    for name, price in (("filled", 1000), ("edited", 1020)):
        await bot.create_order(MARKET, "limit", "sell", 1, price, {"clientOrderId": name})
    new = await edit("edited", 1010)
    assert new["clientOrderId"] is None
    with pytest.raises(ccxt.OrderNotFound, match=new["id"]):
        await edit("edited", 1015)
    await buyer.create_order(MARKET, "limit", "buy", 2, 1010, time_in_force="IOC")
    assert (await edit("edited", 1010))["id"] == new["id"]
    for name in ("filled", "unused"):
        with pytest.raises(ccxt.OrderNotFound):
            await edit(name, 1010)
    assert await bot.fetch_open_orders(MARKET) == []


async def test_an_edit_that_ran_is_not_called_unsent_if_the_link_fails_after_its_probes(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    def fail_after_the_probes(answer: Any) -> Any:
        if len(probes) == 2:
            return None
        probes.extend([answer] if "answers" in answer else [])
        return answer

    probes = list[Any]()
    settings = ccxt_config(dev, await trader(), brokers=[liar.url]) | {"timeout": 4000}
    async with harbourline.ccxt.pro.harbourline(settings) as bot:
        await bot.create_order(MARKET, "limit", "sell", 1, 1000, {"clientOrderId": "ask"})
        edit = partial(bot.edit_order_with_client_order_id, "ask", MARKET, "limit", "sell", 1, 1010)
        liar.lie = lambda answer: None if "answers" in answer else answer
        with pytest.raises(ccxt.RequestTimeout):
            await edit()
        liar.lie = fail_after_the_probes
        with pytest.raises(ccxt.RequestTimeout):
            await edit()
        with pytest.raises(ccxt.RequestTimeout):
            await edit()
        liar.lie = lambda answer: answer
        assert (await edit())["price"] == 1010
