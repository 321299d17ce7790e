"""A retry whose first try is refused while the retry is on its way (O9)."""

import asyncio
import base64

import aiohttp
import pytest
from conftest import NewTrader
from test_founded import MARKET, Founded
from test_own_offers import dev as dev

import harbourline as hl


async def twice(url: str, client: hl.Client, *orders: dict[str, str]) -> str:
    """Sends two tries under one client id, and gives the id of the one that did not run."""

    async def send(order: dict[str, str]) -> list[str]:
        action = {"type": "place", "market": MARKET, "client_id": "twice"} | order
        wish = {"owner": client.account, "actions": [action]}
        draft = await (await http.post("/v1/prepare", json=wish)).json()
        signature = client._key.sign(base64.b64decode(draft["message"]))
        body = {"request": draft["request"], "signature": signature.hex()}
        (told,) = (await (await http.post("/v1/requests", json=body)).json())["answers"]
        has_run = [told["id"]] == draft["ids"] and told["record"]["type"] == "refused"
        return [] if has_run else list(draft["ids"])

    async with aiohttp.ClientSession(url, raise_for_status=True) as http:
        one, other = await asyncio.gather(*map(send, orders))
    (retry,) = one + other
    return retry


async def test_a_cancel_of_a_refused_edits_retry_ends_the_old_offer(
    dev: Founded, trader: NewTrader
) -> None:
    maker, other = await trader(), await trader()
    await other.create_order(MARKET, "limit", "buy", 1, 900)
    old = await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    edit = {"side": "sell", "size": "1", "price": "900", "tif": "post_only", "replaces": old.id}
    await maker.cancel_order(await twice(dev.urls[0], maker, edit, edit))
    assert not await maker.fetch_open_orders(MARKET)


async def test_a_market_orders_repeat_gets_the_refusal_of_its_first_try(
    dev: Founded, trader: NewTrader
) -> None:
    taker, maker, other = await trader(), await trader(), await trader()
    await other.create_order(MARKET, "limit", "sell", 1, 1000)
    bid = await maker.create_order(MARKET, "limit", "buy", 1, 900)
    # This edit holds its turn for the market's delay, so the first try waits behind it.
    editing = asyncio.create_task(maker.edit_order(bid.id, MARKET, "limit", "buy", price=1000))
    await asyncio.sleep(0.3)
    buy = {"side": "buy", "size": "1", "tif": "fok"}
    repeat = await twice(dev.urls[5], taker, buy | {"price": "1010"}, buy | {"price": "1020"})
    await editing
    with pytest.raises(hl.Refused, match="not_enough_offered"):
        await taker.resolve(repeat)
