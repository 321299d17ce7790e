"""An edit whose answer was lost can be sent again."""

from functools import partial

import ccxt
import pytest
from conftest import Dev, NewTrader, ccxt_config
from liar import Liar

import harbourline.ccxt.pro

MARKET = "BTC/EUR"


@pytest.mark.xfail(
    raises=ccxt.OrderNotFound,
    strict=True,
    reason="the name only finds the old order, so the edit has no id to be recognised by",
)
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
        liar.lie = lambda answer: answer
        (resting,) = await owner.fetch_open_orders(MARKET)
        assert resting.price == 1010
        again = await edit()
    assert (again["id"], again["status"]) == (resting.id, "open")
