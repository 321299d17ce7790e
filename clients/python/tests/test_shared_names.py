"""Client ids are separate in each asset, so a bid and an ask may have the same (O9)."""

import asyncio
from contextlib import suppress

import pytest
from conftest import NewTrader
from liar import Call, Liar, after, denying

import harbourline as hl

MARKET = "BTC/EUR"


async def test_a_client_id_that_two_orders_have_takes_back_neither(trader: NewTrader) -> None:
    client = await trader()
    bid = await client.create_order(MARKET, "limit", "buy", 1, 900, client_id="1")
    ask = await client.create_order(MARKET, "limit", "sell", 1, 90_000, client_id="1")
    with pytest.raises(hl.BadRequest, match=r"(2|two) (open )?orders"):
        await client.reduce_order_by_client_id("1", MARKET, "0.5")
    for symbol in (MARKET, None):
        with pytest.raises(hl.BadRequest, match=r"(2|two) (open )?orders"):
            await client.cancel_order_by_client_id("1", symbol)
    assert [it.amount for it in await client.fetch_open_orders()] == [1, 1]
    await client.cancel_order(bid.id)
    assert (await client.cancel_order_by_client_id("1", MARKET)).id == ask.id


@pytest.mark.parametrize("slow", [0, 1])
async def test_a_slow_group_is_not_taken_to_have_no_such_order(
    trader: NewTrader, liar: Liar, slow: int
) -> None:
    client = await trader([liar.url])
    await client.create_order(MARKET, "limit", "buy", 1, 900, client_id="1")
    await client.create_order(MARKET, "limit", "sell", 1, 90_000, client_id="1")
    groups = sorted(int(it.id.split("-")[0]) for it in await client.fetch_open_orders())
    liar.instead["Orders"] = lambda it: after(3.5 * (it.group == groups[slow]))(it)
    for symbol in (MARKET, None):
        with pytest.raises(hl.BadRequest, match=r"(2|two) (open )?orders"):
            await client.cancel_order_by_client_id("1", symbol)
    liar.heal()
    assert len(await client.fetch_open_orders()) == 2


@pytest.mark.parametrize("asks", [False, True])
async def test_an_order_that_still_waits_for_its_price_is_taken_back_by_its_client_id(
    trader: NewTrader, liar: Liar, asks: bool
) -> None:
    maker, client, is_told = await trader(), await trader([liar.url]), asyncio.Event()
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)

    async def held(call: Call) -> None:
        await is_told.wait()
        await call.relay()

    liar.instead["Book"] = held
    buying = asyncio.ensure_future(client.create_order(MARKET, "market", "buy", 1, client_id="b"))
    await liar.until_asked("Book")
    with pytest.raises(hl.OrderNotFound):
        await (client.fetch_order_by_client_id if asks else client.cancel_order_by_client_id)(
            "b", MARKET
        )
    is_told.set()
    with pytest.raises(hl.Unavailable, match="taken back"):
        await buying
    assert (await client.create_order(MARKET, "market", "buy", 1, client_id="b")).filled == 1


@pytest.mark.parametrize("symbol", [MARKET, None])
async def test_a_silent_group_stops_no_cancel_and_is_named(
    trader: NewTrader, liar: Liar, symbol: str | None
) -> None:
    client = await trader([liar.url], timeout=3)
    bid = await client.create_order(MARKET, "limit", "buy", 1, 900, client_id="1")
    ask = await client.create_order(MARKET, "limit", "sell", 1, 90_000, client_id="1")
    silent = int(bid.id.split("-")[0])

    async def held(call: Call) -> None:
        if silent not in (call.group, *(it["group"] for it in call.ids or ())):
            await call.relay()

    liar.instead = dict.fromkeys(("request", "Orders"), held)
    with pytest.raises(hl.OutcomeUnknown, match="the EUR group has not said"):
        await client.cancel_order_by_client_id("1", symbol)
    assert (await client.fetch_order(ask.id)).status == "canceled"


async def test_a_group_that_cannot_be_read_is_sent_the_cancel_too(
    trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url], timeout=3)
    bid = await client.create_order(MARKET, "limit", "buy", 1, 900, client_id="two")
    await client.create_order(MARKET, "limit", "sell", 1, 90_000, client_id="two")
    ask = await client.create_order(MARKET, "limit", "sell", 1, 90_000, client_id="one")
    liar.instead["Orders"] = denying("overloaded", int(bid.id.split("-")[0]))
    assert (await client.cancel_order_by_client_id("one", MARKET)).id == ask.id
    with pytest.raises(hl.Conflict, match="each has been taken back"):
        await client.cancel_order_by_client_id("two", MARKET)
    liar.heal()
    assert await client.fetch_open_orders() == []


@pytest.mark.xfail(strict=True, raises=hl.Refused)
async def test_known_issue_a_cancel_that_finds_nothing_bars_another_markets_order(
    trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url])
    held = liar.hold_requests()
    gold = client.create_order("GOLD/EUR", "limit", "sell", 1, 90_000, client_id="ask")
    placing = asyncio.ensure_future(gold)
    await liar.until_asked("request")
    liar.heal()
    with pytest.raises(hl.OrderNotFound):
        await client.cancel_order_by_client_id("ask", MARKET)
    await liar.deliver(held[0])
    await placing


@pytest.mark.xfail(strict=True, raises=AssertionError)
async def test_known_issue_a_cancel_that_can_read_nothing_changes_one_of_two_orders(
    trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url])
    await client.create_order(MARKET, "limit", "buy", 1, 900, client_id="1")
    await client.create_order(MARKET, "limit", "sell", 1, 90_000, client_id="1")
    liar.instead["Orders"] = denying("overloaded")
    with suppress(hl.HarbourlineError):
        await client.cancel_order_by_client_id("1", MARKET)
    liar.heal()
    assert len(await client.fetch_open_orders()) == 2
