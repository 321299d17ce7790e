"""Client ids are separate in each asset, so a bid and an ask may have the same (O9)."""

import asyncio

import pytest
from conftest import Dev, NewTrader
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


@pytest.mark.parametrize("unread", [(0,), (1,), (0, 1)])
async def test_a_group_that_cannot_be_read_is_asked_by_an_action(
    trader: NewTrader, liar: Liar, unread: tuple[int, ...]
) -> None:
    client = await trader([liar.url], timeout=10)
    await client.create_order(MARKET, "limit", "buy", 1, 900, client_id="two")
    await client.create_order(MARKET, "limit", "sell", 1, 90_000, client_id="two")
    ask = await client.create_order(MARKET, "limit", "sell", 1, 90_000, client_id="one")
    liar.instead["Orders"] = denying("overloaded", *(unread if len(unread) == 1 else ()))
    assert (await client.cancel_order_by_client_id("one", MARKET)).id == ask.id
    with pytest.raises(hl.BadRequest, match="two open orders"):
        await client.cancel_order_by_client_id("two", MARKET)
    liar.heal()
    assert [it.remaining for it in await client.fetch_open_orders()] == [1, 1]


async def test_a_clients_own_order_is_cancelled_long_before_a_silent_group_is_given_up(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url], timeout=60)
    ask = await client.create_order(MARKET, "limit", "sell", 1, 90_000, client_id="1")
    is_back, eur = asyncio.Event(), [it.symbol for it in dev.network.assets].index("EUR")

    async def held(call: Call) -> None:
        if eur in (call.group, *(it["group"] for it in call.ids or ())):
            await is_back.wait()
        await call.relay()

    liar.instead = dict.fromkeys(("request", "Orders"), held)
    cancelling = asyncio.ensure_future(client.cancel_order_by_client_id("1", MARKET))
    async with hl.Client(dev.network, dev.urls, client._key) as judge, asyncio.timeout(7):
        while await judge.fetch_open_orders(MARKET):
            pass
    is_back.set()
    assert (await cancelling).id == ask.id


async def test_another_program_is_not_told_that_a_lost_retry_left_nothing_open(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url], timeout=3)
    first = await client.create_order(MARKET, "limit", "sell", 1, 90_000, client_id="1")
    ended = await client.create_order(MARKET, "limit", "sell", 1, 90_000, client_id="2")
    await client.cancel_order(ended.id)
    liar.hold_requests()
    with pytest.raises(hl.OutcomeUnknown) as lost:
        await client.create_order(MARKET, "limit", "sell", 1, 90_000, client_id="1")
    async with hl.Client(dev.network, dev.urls, client._key) as other:
        with pytest.raises(hl.OutcomeUnknown, match="by its client id"):
            await other.cancel_order(lost.value.id)
        with pytest.raises(hl.OrderNotFound):
            await other.cancel_order(ended.id)
        assert (await other.cancel_order_by_client_id("1", MARKET)).id == first.id
        with pytest.raises(hl.OrderNotFound):
            await other.cancel_order(lost.value.id)


async def test_a_cancel_that_finds_nothing_bars_no_other_markets_order(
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
