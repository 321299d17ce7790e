"""A retry is not refused for good while the first try may still run."""

from typing import Any

import ccxt
import pytest
from aiohttp import web
from conftest import Dev, NewTrader, ccxt_config
from liar import Json, Liar

import harbourline.ccxt.pro

MARKET = "BTC/EUR"


@pytest.mark.xfail(
    raises=pytest.RaisesExc(AssertionError, match="traded after its retry was refused"),
    strict=True,
    reason="a refusal keeps no client id, and the class forgets that a try is still unknown",
)
async def test_an_order_whose_retry_was_refused_never_trades(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    async def hold(request: web.Request) -> web.Response:
        held.append(await request.json())
        return web.json_response(None)

    async def bid() -> Any:
        params = {"postOnly": True, "clientOrderId": "bid"}
        return await bot.create_order(MARKET, "limit", "buy", 1, 1000, params)

    seller, held = await trader(), list[Json]()
    ask = await seller.create_order(MARKET, "limit", "sell", 1, 1000)
    settings = ccxt_config(dev, await trader(), brokers=[liar.url]) | {"timeout": 4000}
    async with harbourline.ccxt.pro.harbourline(settings) as bot:
        await bot.fetch_balance()
        liar.instead["/requests"] = hold
        with pytest.raises(ccxt.RequestTimeout):
            await bid()
        liar.instead.clear()
        with pytest.raises((ccxt.InvalidOrder, ccxt.RequestTimeout)) as retry:
            await bid()
    await seller.cancel_order(ask.id)
    async with liar.session.post(liar.honest + "/v1/requests", json=held[0]) as late:
        await late.read()
    sold = await seller.create_order(MARKET, "limit", "sell", 1, 1000, time_in_force="IOC")
    is_unknown = retry.errisinstance(ccxt.RequestTimeout)
    assert is_unknown or not sold.filled, "the order traded after its retry was refused"
