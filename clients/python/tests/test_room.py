"""Orders that wait unsent for room, and cancels that do not."""

import asyncio
from collections.abc import Awaitable, Callable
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
        # As a broker does, it says so in every answer from here on.
        liar.headers["Harbourline-Crowded"] = MARKET.replace("/", ",")
        return await liar.relay(request)

    async def refuse(_: web.Request) -> web.Response:
        return web.json_response({"error": {"code": "overloaded", "message": ""}}, status=503)

    liar.instead |= {"/v1/requests": relay, "/v1/room": refuse}
    return posted


async def test_an_order_with_no_room_is_never_sent_and_a_cancel_needs_none(
    trader: NewTrader, liar: Liar
) -> None:
    client, posted = await trader([liar.url]), crowd(liar)
    bid = partial(client.create_order, MARKET, "limit", "buy", "0.001", 10)
    resting = await bid()
    with pytest.raises(hl.Unavailable, match="is overloaded; nothing was sent"):
        await bid()
    assert len(posted) == 1
    await client.cancel_order(resting.id)


async def test_one_brokers_refusal_only_moves_the_client_to_another(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    # With less patience, a slow order would be copied to the first broker too.
    client, posted = await trader([liar.url, dev.urls[0]], patience=60), crowd(liar)
    for _ in range(3):
        assert (await client.create_order(MARKET, "limit", "buy", "0.001", 10)).status == "open"
    assert len(posted) == 1


async def held_order(client: hl.Client, liar: Liar) -> Callable[[], Awaitable[hl.Order]]:
    """Has the order "held" wait for room. Gives what lets it go on, and waits for its end."""
    asked, released = asyncio.Event(), asyncio.Event()
    bid = partial(client.create_order, MARKET, "limit", "buy", "0.001", 10)

    async def late(request: web.Request) -> web.Response:
        asked.set()
        await released.wait()
        return await liar.relay(request)

    async def release() -> hl.Order:
        released.set()
        return await waiting

    crowd(liar)
    await bid()
    refuse, liar.instead["/v1/room"] = liar.instead["/v1/room"], late
    waiting = asyncio.ensure_future(bid(client_id="held"))
    await asyncio.wait_for(asked.wait(), 60)
    liar.instead["/v1/room"] = refuse
    return release


async def test_a_stop_ends_an_order_that_waits_for_room(trader: NewTrader, liar: Liar) -> None:
    release = await held_order(client := await trader([liar.url]), liar)
    await client.cancel_all_orders()
    with pytest.raises(hl.Refused, match="stopped"):
        await release()


async def test_one_that_is_called_not_found_never_runs(trader: NewTrader, liar: Liar) -> None:
    release = await held_order(client := await trader([liar.url]), liar)
    del liar.instead["/v1/room"]
    with pytest.raises(hl.OrderNotFound):
        await client.fetch_order_by_client_id("held", MARKET)
    with pytest.raises(hl.Refused):
        await release()


async def test_its_refused_retry_is_not_called_safe_to_sign_anew(
    trader: NewTrader, liar: Liar
) -> None:
    release = await held_order(client := await trader([liar.url]), liar)
    with pytest.raises(hl.OutcomeUnknown):
        await client.create_order(MARKET, "limit", "buy", "0.001", 10, client_id="held")
    assert (await release()).status == "open"


@pytest.mark.parametrize(
    ("code", "others"), [("overloaded", 1), ("overloaded", 0), ("disk_full", 1)]
)
async def test_neither_load_nor_one_brokers_word_makes_a_sealed_cancel_go_plain(
    dev: Dev, trader: NewTrader, liar: Liar, code: str, others: int
) -> None:
    posted: list[tuple[bool, str | None]] = []

    async def refuse_twice(request: web.Request) -> web.Response:
        posted.append(("seal" in await request.json(), request.query.get("cancels")))
        if len(posted) <= 2:
            return web.json_response({"error": {"code": code}})
        return await liar.relay(request)

    maker = await trader([liar.url] + [dev.urls[0] + "/nowhere"] * others, seal=True)
    offer = await maker.create_order(MARKET, "limit", "sell", 1, 2000)
    liar.instead["/v1/requests"] = refuse_twice
    await maker.cancel_order(offer.id)
    assert posted == [(True, "true")] * 3
