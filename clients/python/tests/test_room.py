"""Orders that wait unsigned for room, and cancels that do not."""

import asyncio
from functools import partial

import pytest
from aiohttp import web
from conftest import Dev, NewTrader
from liar import Liar

import harbourline as hl

MARKET = "BTC/EUR"


def crowd(liar: Liar) -> list[web.Request]:
    """Has `liar` say that all is crowded, and have no room. Gives what it is posted."""
    posted: list[web.Request] = []

    async def relay(request: web.Request) -> web.Response:
        posted.append(request)
        response = await liar.relay(request)
        response.headers["Harbourline-Crowded"] = MARKET.replace("/", ",")
        return response

    async def refuse(_: web.Request) -> web.Response:
        return web.json_response({"error": {"code": "overloaded", "message": ""}}, status=503)

    liar.instead |= {"/v1/requests": relay, "/v1/room": refuse}
    return posted


async def test_an_order_with_no_room_is_never_signed_and_a_cancel_needs_none(
    trader: NewTrader, liar: Liar
) -> None:
    client, posted = await trader([liar.url]), crowd(liar)
    bid = partial(client.create_order, MARKET, "limit", "buy", "0.001", 10)
    resting = await bid()
    with pytest.raises(hl.Unavailable, match="is overloaded; nothing was signed"):
        await bid()
    assert len(posted) == 1
    await client.cancel_order(resting.id)


async def test_one_brokers_refusal_only_moves_the_client_to_another(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    client, posted = await trader([liar.url, dev.urls[0]]), crowd(liar)
    for _ in range(3):
        assert (await client.create_order(MARKET, "limit", "buy", "0.001", 10)).status == "open"
    assert len(posted) == 1


async def test_a_stop_ends_an_order_that_still_waits_for_room(
    trader: NewTrader, liar: Liar
) -> None:
    client, asked, stopped = await trader([liar.url]), asyncio.Event(), asyncio.Event()
    bid = partial(client.create_order, MARKET, "limit", "buy", "0.001", 10)

    async def late(request: web.Request) -> web.Response:
        asked.set()
        await stopped.wait()
        return await liar.relay(request)

    crowd(liar)
    liar.instead["/v1/room"] = late
    await bid()
    waiting = asyncio.ensure_future(bid())
    await asked.wait()
    await client.cancel_all_orders()
    stopped.set()
    with pytest.raises(hl.Refused, match="stopped"):
        await waiting


async def test_one_brokers_word_does_not_make_a_sealed_cancel_go_plain(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    posted: list[tuple[bool, str | None]] = []

    async def refuse_twice(request: web.Request) -> web.Response:
        posted.append(("seal" in await request.json(), request.query.get("cancels")))
        if len(posted) <= 2:
            return web.json_response({"error": {"code": "overloaded"}})
        return await liar.relay(request)

    maker = await trader([liar.url, dev.urls[0] + "/nowhere"], seal=True)
    offer = await maker.create_order(MARKET, "limit", "sell", 1, 2000)
    liar.instead["/v1/requests"] = refuse_twice
    await maker.cancel_order(offer.id)
    assert posted == [(True, "true")] * 3
