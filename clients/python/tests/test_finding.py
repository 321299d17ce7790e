"""`fetch_order` says nothing that a later commit, or another group's clock, makes false."""

import asyncio

import pytest
from conftest import NewTrader

import harbourline as hl
from harbourline import wire
from harbourline.answers import actions_by_id
from harbourline.order_history import OrderHistory

LEGS = [hl.Leg("BTC/EUR", "sell", 1, 50_000), hl.Leg("GOLD/EUR", "sell", 7, 1_000)]


async def test_an_order_that_is_still_on_its_way_is_not_called_not_found(trader: NewTrader) -> None:
    client = await trader()
    market = client.network.market("BTC/EUR")
    limit = wire.Limit(market.number, wire.Side.BUY, 1, 1)
    bid = wire.Place(limit, wire.TimeInForce.GTC, None, None, None)
    held = await client.sign(market.quote.group, [bid])
    (id,) = actions_by_id(held.request)
    asking = asyncio.create_task(client.fetch_order(str(id)))
    await asyncio.wait([asking], timeout=1)
    await client.submit(held)
    assert (await asking).status == "open"


async def test_a_sweeps_leg_is_found_though_its_home_is_minutes_ahead(
    trader: NewTrader, monkeypatch: pytest.MonkeyPatch
) -> None:
    maker, taker = await trader(), await trader()
    for leg in LEGS:
        await maker.create_order(leg.symbol, "limit", "buy", leg.amount, leg.price)
    swept = await taker.sweep(LEGS)

    def by_a_fast_home(self: OrderHistory, id: wire.Id) -> int:
        return 0 if self._asset.group == id.group else id.admit_by + 180_000

    monkeypatch.setattr(OrderHistory, "_earliest", by_a_fast_home)
    for leg in LEGS:
        found = await taker.fetch_order(swept.id, leg.symbol)
        assert (found.symbol, found.status, found.filled) == (leg.symbol, "closed", leg.amount)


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
