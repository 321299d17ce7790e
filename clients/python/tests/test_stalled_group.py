"""A group that says nothing holds up only what needs it."""

import asyncio

import pytest
from conftest import Dev, NewTrader
from liar import Call, Liar, silence

import harbourline as hl

MARKET = "BTC/EUR"


def cut_off(dev: Dev, liar: Liar, asset: str) -> None:
    group = [it.symbol for it in dev.network.assets].index(asset)

    async def held(call: Call) -> None:
        if group not in (call.group, *(it["group"] for it in call.ids or ())):
            await call.relay()

    liar.instead = dict.fromkeys(("request", "Health", "Listings", "Book", "Fate"), held)


@pytest.mark.parametrize("price", [2000, None])
async def test_each_action_of_a_batch_goes_by_itself(
    dev: Dev, trader: NewTrader, liar: Liar, price: int | None
) -> None:
    cut_off(dev, liar, "GOLD")
    client = await trader([liar.url], timeout=60)
    async with hl.Client(dev.network, dev.urls, client._key) as judge:
        old = await judge.create_order(MARKET, "limit", "buy", 1, 10)
        gold = hl.OrderRequest("GOLD/EUR", "sell" if price else "buy", 1, price)
        ask = hl.OrderRequest(MARKET, "sell", 1, 90_000)
        batch = asyncio.ensure_future(client.batch([gold, hl.CancelRequest(old.id), ask]))
        while [it.side for it in await judge.fetch_open_orders(MARKET)] != ["sell"]:
            assert not batch.done()
        assert not batch.done(), "the others waited for the stalled group"
    assert [isinstance(it, hl.Unavailable) for it in await batch] == [True, False, False]


async def test_a_cancel_by_client_id_asks_the_group_that_may_be_a_sweeps_home(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    maker, client = await trader(), await trader([liar.url])
    await maker.create_order(MARKET, "limit", "buy", 1, 1000)
    await maker.create_order("GOLD/EUR", "limit", "buy", 1, 1000)
    held = liar.hold_requests()
    legs = [hl.Leg(MARKET, "sell", "0.1", 1000), hl.Leg("GOLD/EUR", "sell", 1, 1000)]
    sweeping = asyncio.ensure_future(client.sweep(legs, client_id="s"))
    await liar.until_asked("request")
    home = [it.symbol for it in dev.network.assets][held[0].ids[0]["group"]]
    async with hl.Client(dev.network, dev.urls, client._key) as other:
        with pytest.raises(hl.OrderNotFound):
            await other.cancel_order_by_client_id("s", MARKET if home == "GOLD" else "GOLD/EUR")
    liar.heal()
    await liar.deliver(held[0])
    with pytest.raises(hl.Refused, match="refused_meanwhile"):
        await sweeping


async def test_a_batchs_order_does_not_pass_its_earlier_cancel(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url], timeout=4)
    most = (await client.fetch_balance())["BTC"].free
    old = await client.create_order(MARKET, "limit", "sell", most, 90_000)
    cut_off(dev, liar, "GOLD")
    ask, gold = hl.OrderRequest(MARKET, "sell", most, 90_010), hl.OrderRequest("GOLD/EUR", "buy", 1)
    _, new, _ = await client.batch([hl.CancelRequest(old.id), ask, gold])
    assert isinstance(new, hl.Order)


async def test_a_cancel_by_the_client_id_of_an_ended_order_needs_no_third_group(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url])
    await client.create_order(MARKET, "limit", "buy", 1, 10, client_id="bid", time_in_force="IOC")
    cut_off(dev, liar, "GOLD")
    with pytest.raises(hl.OrderNotFound):
        await client.cancel_order_by_client_id("bid", MARKET)


async def test_a_cancel_with_no_market_names_a_silent_third_group(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url], timeout=3)
    await client.create_order(MARKET, "limit", "sell", 1, 90_000, client_id="ask")
    await client.create_order("GOLD/EUR", "limit", "sell", 1, 90_000, client_id="ask")
    cut_off(dev, liar, "GOLD")
    liar.instead["Orders"] = liar.instead["request"]
    with pytest.raises(hl.OutcomeUnknown, match="the GOLD group has not said"):
        await client.cancel_order_by_client_id("ask")
    liar.heal()
    assert [it.symbol for it in await client.fetch_open_orders()] == ["GOLD/EUR"]


async def test_a_market_order_whose_book_stalls_holds_up_no_other_market(
    trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url], timeout=60)
    await client.create_order("GOLD/EUR", "limit", "buy", 1, 10)
    liar.instead["Book"] = silence
    orders = [hl.OrderRequest(MARKET, "buy", 1), hl.OrderRequest("GOLD/EUR", "buy", 1, 10)]
    told = await asyncio.wait_for(client.create_orders(orders), 30)
    assert [type(it) for it in told] == [hl.Unavailable, hl.Order]
    assert "within a second" in str(told[0])
