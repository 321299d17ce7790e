"""`fetch_order` says nothing that a later commit, or another group's clock, makes false."""

import asyncio

import pytest
from conftest import Dev, NewTrader
from liar import Liar
from test_refused_retry import lost_bid

import harbourline as hl

LEGS = [hl.Leg("BTC/EUR", "sell", 1, 50_000), hl.Leg("GOLD/EUR", "sell", 7, 1_000)]


async def test_an_order_that_is_still_on_its_way_is_not_called_not_found(
    trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url])
    id, held = await lost_bid(client, liar)
    asking = asyncio.create_task(client.fetch_order(id))
    await asyncio.wait([asking], timeout=1)
    await liar.deliver(held)
    assert (await asking).status == "open"


async def test_each_leg_of_a_sweep_that_failed_is_in_its_own_market(trader: NewTrader) -> None:
    taker = await trader()
    with pytest.raises(hl.Refused) as refusal:
        await taker.sweep(LEGS)
    for leg in LEGS:
        found = await taker.fetch_order(refusal.value.id, leg.symbol)
        assert (found.symbol, found.amount, found.filled) == (leg.symbol, leg.amount, 0)
        assert found.status == "canceled"


async def test_a_sweep_is_found_by_name_in_a_market_that_its_home_is_no_part_of(
    trader: NewTrader,
) -> None:
    maker, taker = await trader(), await trader()
    for leg in LEGS:
        await maker.create_order(leg.symbol, "limit", "buy", leg.amount, leg.price)
    swept = await taker.sweep(LEGS, client_id="basket")
    for leg in LEGS:
        found = await taker.fetch_order_by_client_id("basket", leg.symbol)
        assert (found.id, found.symbol, found.status) == (swept.id, leg.symbol, "closed")


async def test_a_sweeps_leg_is_found_though_its_home_is_ahead(dev: Dev, trader: NewTrader) -> None:
    """This is last, since the group's time stays ahead."""
    maker, taker = await trader(), await trader()
    for leg in LEGS:
        await maker.create_order(leg.symbol, "limit", "buy", leg.amount, leg.price)
    for peer in range(4):
        dev.inject(peer, {"clock_offset": {"ms": 900}})
    swept = await taker.sweep(LEGS)
    for leg in LEGS:
        found = await taker.fetch_order(swept.id, leg.symbol)
        assert (found.symbol, found.status, found.filled) == (leg.symbol, "closed", leg.amount)


async def test_a_key_with_grants_in_just_its_market_learns_that_a_name_is_unused(
    dev: Dev, trader: NewTrader
) -> None:
    owner, key = await trader(), hl.Key.generate()
    await owner.grant_key(key.public, ["BTC", "EUR"])
    async with hl.Client(dev.network, dev.urls, key, account=owner.account) as bot:
        with pytest.raises(hl.OrderNotFound):
            await bot.fetch_order_by_client_id("unused", "BTC/EUR")
        with pytest.raises(hl.Private):
            await bot.fetch_order_by_client_id("unused", "GOLD/EUR")
