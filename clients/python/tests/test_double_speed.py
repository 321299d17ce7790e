"""A renewal of the switch, while its group makes up a step of its clocks at double speed (G5)."""

import asyncio
import base64
import json
import time

import aiohttp
import pytest
from conftest import Dev, NewTrader

import harbourline as hl
from harbourline._native import from_bytes


@pytest.fixture(scope="module", autouse=True)
def step(dev: Dev) -> None:
    """Members ignore it for 30 s."""
    for peer in range(4):
        dev.inject(peer, {"clock_offset": {"ms": 300_000}})
    time.sleep(31)


async def time_after_a_pause(dev: Dev, client: hl.Client) -> int:
    """Of the BTC group, by a client and a broker that no renewal goes through."""
    await asyncio.sleep(4)
    async with hl.Client(client.network, dev.urls[-1:], client._key) as other:
        return (await other.fetch_balance(["BTC"]))["BTC"].timestamp


def date_of(request: bytes) -> int:
    extras = (extra for _, extra in json.loads(from_bytes("request", request))["extras"])
    (date,) = (extra["FirstTried"] for extra in extras if "FirstTried" in extra)
    return int(date)


async def test_prepare_dates_it_no_earlier_than_its_call(dev: Dev, trader: NewTrader) -> None:
    client = await trader(dev.urls[-1:])
    arming = {"type": "cancel_all_after", "after_ms": 10_000}
    draft = {"owner": client.account, "asset": "BTC", "actions": [arming]}

    async def prepare() -> bytes:
        async with aiohttp.request("POST", dev.urls[0] + "/v1/prepare", json=draft) as answer:
            return base64.b64decode((await answer.json())["request"])

    await prepare()
    called = await time_after_a_pause(dev, client)
    assert date_of(await prepare()) >= called


async def test_a_client_that_has_not_heard_since_renews_for_the_whole_span(
    dev: Dev, trader: NewTrader
) -> None:
    client = await trader(dev.urls[:1])
    order = await client.create_order("BTC/EUR", "limit", "sell", 1, 900_000)
    await client.cancel_all_orders_after(14_000, assets=["BTC"])
    called = await time_after_a_pause(dev, client)
    await client.cancel_all_orders_after(14_000, assets=["BTC"])
    while await client.fetch_open_orders_by_id([order.id]):  # noqa: ASYNC110
        await asyncio.sleep(0.1)
    assert (await client.fetch_balance(["BTC"]))["BTC"].timestamp >= called + 14_000
