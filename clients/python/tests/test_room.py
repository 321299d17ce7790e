"""Orders that wait unsent for room, and cancels that do not."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial

import pytest
from conftest import NewTrader
from liar import (
    Call,
    Liar,
    denying,
)

import harbourline as hl

MARKET = "BTC/EUR"


async def crowd(liar: Liar) -> None:
    """Has `liar` say that all is crowded, and have no room."""
    liar.instead["WantRoom"] = denying("overloaded")
    await liar.asked[-1].reply({"Crowded": [0, 1]})
    await asyncio.sleep(0.1)
    liar.asked.clear()


async def test_an_order_with_no_room_is_never_sent_and_a_cancel_needs_none(
    trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url])
    bid = partial(client.create_order, MARKET, "limit", "buy", "0.001", 10)
    resting = await bid()
    await crowd(liar)
    with pytest.raises(hl.Unavailable, match="overloaded"):
        await bid()
    assert liar.calls("request") == []
    await client.cancel_order(resting.id)


async def held_order(client: hl.Client, liar: Liar) -> Callable[[], Awaitable[hl.Order]]:
    """Has the order "held" wait for room. Gives what lets it go on, and waits for its end."""
    asked, released = asyncio.Event(), asyncio.Event()
    bid = partial(client.create_order, MARKET, "limit", "buy", "0.001", 10)

    async def late(call: Call) -> None:
        asked.set()
        await released.wait()
        await call.relay()

    async def release() -> hl.Order:
        released.set()
        return await waiting

    await bid()
    await crowd(liar)
    refuse, liar.instead["WantRoom"] = liar.instead["WantRoom"], late
    waiting = asyncio.ensure_future(bid(client_id="held"))
    await asyncio.wait_for(asked.wait(), 60)
    liar.instead["WantRoom"] = refuse
    return release


async def test_a_stop_ends_an_order_that_waits_for_room(trader: NewTrader, liar: Liar) -> None:
    release = await held_order(client := await trader([liar.url]), liar)
    await client.cancel_all_orders()
    with pytest.raises(hl.Refused, match="stopped"):
        await release()


async def test_one_that_is_called_not_found_never_runs(trader: NewTrader, liar: Liar) -> None:
    release = await held_order(client := await trader([liar.url]), liar)
    del liar.instead["WantRoom"]
    with pytest.raises(hl.OrderNotFound):
        await client.fetch_order_by_client_id("held", MARKET)
    with pytest.raises((hl.Refused, hl.Unavailable)):
        await release()
    assert "held" not in [it.client_id for it in await client.fetch_open_orders()]


async def test_its_refused_retry_is_not_called_safe_to_sign_anew(
    trader: NewTrader, liar: Liar
) -> None:
    release = await held_order(client := await trader([liar.url]), liar)
    with pytest.raises((hl.OutcomeUnknown, hl.Unavailable)) as retry:
        await client.create_order(MARKET, "limit", "buy", "0.001", 10, client_id="held")
    (first,) = await asyncio.gather(release(), return_exceptions=True)
    assert isinstance(first, hl.Unavailable) or retry.type is not hl.Unavailable
