"""One listed broker that says nothing holds up no key that the others will not let read."""

import asyncio
from collections.abc import AsyncIterator

import pytest
from aiohttp import web
from conftest import Dev, NewTrader
from liar import Liar
from test_brokers import Scripted

import harbourline as hl
from harbourline.listings import rumoured


@pytest.fixture
async def silent() -> AsyncIterator[str]:
    callers: list[asyncio.StreamWriter] = []
    server = await asyncio.start_server(lambda _, caller: callers.append(caller), "127.0.0.1")
    yield f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
    server.close()
    for caller in callers:
        caller.close()


async def test_a_key_that_may_not_read_still_cancels(
    dev: Dev, trader: NewTrader, liar: Liar, silent: str
) -> None:
    async def deny(_: web.Request) -> web.Response:
        return web.json_response({"error": {"code": "private"}}, status=403)

    owner, key, liar.instead["/balances"] = await trader(), hl.Key.generate(), deny
    await owner.grant_key(key.public)
    async with hl.Client(dev.network, dev.urls, key, account=owner.account) as bot:
        order = await bot.create_order("BTC/EUR", "limit", "sell", 1, 2000)
    async with hl.Client(dev.network, [liar.url, silent], key, account=owner.account) as bot:
        await bot.cancel_order(order.id)
    assert await owner.fetch_open_orders() == []


async def test_it_holds_up_word_that_an_account_is_private_only_once(dev: Dev) -> None:
    brokers = Scripted(dev, ["private"] * 3 + ["silent"], 8, 0.01)
    with pytest.raises(hl.Private):
        await brokers.race(brokers.attempt)
    brokers.timeout = 3600
    with pytest.raises(hl.Private):
        await asyncio.wait_for(brokers.apart().race(brokers.attempt), 30)
    brokers.scripts["http://3"] = "private"
    with pytest.raises(hl.Private):
        await brokers.race(brokers.attempt)
    brokers.scripts["http://3"] = "late"
    brokers.urls.sort()
    assert await brokers.race(brokers.attempt) == "http://3"


async def test_a_broker_that_cannot_reach_a_group_is_not_called_a_forger(
    trader: NewTrader, liar: Liar, caplog: pytest.LogCaptureFixture
) -> None:
    async def unreachable(_: web.Request) -> web.Response:
        del liar.instead["/markets"]
        return web.json_response({"markets": [], "unreachable": ["BTC"], "evidence": []})

    client = await trader([liar.url])
    btc = client.network.asset("BTC")
    for call in client.load_markets, lambda: rumoured(client._brokers, btc, "BTC/EUR"):
        liar.instead["/markets"] = unreachable
        await call()
        assert "/markets" not in liar.instead
    assert "Forged" not in caplog.text
