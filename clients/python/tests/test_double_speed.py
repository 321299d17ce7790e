"""A renewal of the switch, while its group makes up a step of its clocks at double speed (G5)."""

import asyncio
import base64
import time

import aiohttp
import pytest
from conftest import Dev, NewTrader

import harbourline as hl
from harbourline import wire
from harbourline.postcard import decode


@pytest.fixture(scope="module", autouse=True)
def step(dev: Dev) -> None:
    """Members ignore it for 30 s."""
    for peer in range(4):
        dev.inject(peer, {"clock_offset": {"ms": 300_000}})
    time.sleep(31)


async def time_after_a_pause(dev: Dev, client: hl.Client) -> int:
    """Of the BTC group, by a client and a broker that no renewal goes through."""
    await asyncio.sleep(4)
    async with hl.Client(client.network, dev.urls[-1:], client._sender._key) as other:
        return await other._sender.group_time(0)


def date_of(request: wire.Request) -> int:
    (date,) = (extra for _, extra in request.extras if isinstance(extra, wire.FirstTried))
    return date.time


async def test_prepare_dates_it_no_earlier_than_its_call(dev: Dev, trader: NewTrader) -> None:
    client = await trader(dev.urls[-1:])
    arming = {"type": "cancel_all_after", "after_ms": 10_000}
    draft = {"owner": client._owner.hex(), "asset": "BTC", "actions": [arming]}

    async def prepare() -> wire.Request:
        async with aiohttp.request("POST", dev.urls[0] + "/v1/prepare", json=draft) as answer:
            return decode(wire.Request, base64.b64decode((await answer.json())["request"]))

    await prepare()
    called = await time_after_a_pause(dev, client)
    assert date_of(await prepare()) >= called


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it extrapolates at single speed")
async def test_known_issue_so_does_a_client_that_has_not_heard_since(
    dev: Dev, trader: NewTrader
) -> None:
    client = await trader(dev.urls[:1])
    await client._sender.group_time(0)
    called = await time_after_a_pause(dev, client)
    signed = await client._sender.sign([(0, wire.CancelAllAfter(10_000))])
    assert date_of(signed.request) >= called
