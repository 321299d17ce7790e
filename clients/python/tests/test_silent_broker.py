"""One listed broker that says nothing holds up no key that the others will not let read."""

import asyncio
from collections.abc import AsyncIterator

import pytest
from conftest import Dev, NewTrader
from liar import (
    Liar,
    denying,
)

import harbourline as hl


@pytest.fixture
async def silent() -> AsyncIterator[str]:
    callers: list[asyncio.StreamWriter] = []
    server = await asyncio.start_server(lambda _, caller: callers.append(caller), "127.0.0.1")
    yield f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
    server.close()
    for caller in callers:
        caller.close()


@pytest.mark.parametrize("deniers", [1, 3])
async def test_a_key_that_may_not_read_still_cancels(
    dev: Dev, trader: NewTrader, liar: Liar, silent: str, deniers: int
) -> None:
    owner, key = await trader(), hl.Key.generate()
    liar.instead = dict.fromkeys(("Balances", "Holdings"), denying("private"))
    await owner.grant_key(key.public)
    async with hl.Client(dev.network, dev.urls, key, account=owner.account) as bot:
        order = await bot.create_order("BTC/EUR", "limit", "sell", 1, 2000)
    urls = [*(f"{liar.url}{'/' * at}" for at in range(deniers)), silent]
    async with hl.Client(dev.network, urls, key, account=owner.account, timeout=3600) as bot:
        await asyncio.wait_for(bot.cancel_order(order.id), 60)
    assert await owner.fetch_open_orders() == []
