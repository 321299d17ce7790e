"""A resumed watch misses nothing, and a refused switch leaves nothing behind."""

import asyncio
from contextlib import aclosing

import pytest
from conftest import Dev, NewTrader
from test_doubts import in_doubt

import harbourline as hl

MARKET = "BTC/EUR"


async def told_until(client: hl.Client, last: str, after: str | None) -> list[hl.Order]:
    told = list[hl.Order]()
    async with asyncio.timeout(60), aclosing(client.watch_orders(MARKET, after)) as orders:
        async for order in orders:
            assert isinstance(order, hl.Order)
            if order.id == last:
                break
            told.append(order)
    return told


@pytest.mark.parametrize("status", ["canceled", "closed"])
async def test_orders_resume_from_every_cursor(trader: NewTrader, status: str) -> None:
    maker, taker = await trader(), await trader()
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    async with aclosing(taker.watch_orders(MARKET)) as orders:
        first = asyncio.ensure_future(anext(orders))
        while not first.done():
            await taker.create_order(MARKET, "limit", "buy", "0.01", 500)
    small = hl.OrderRequest(MARKET, "buy", "0.01", 1000, "IOC")
    large = hl.OrderRequest(MARKET, "buy", 5, 1000, "FOK")
    for _ in range(3):
        await taker.create_orders([large, small, large, small])
    last = (await taker.create_order(MARKET, "limit", "buy", "0.01", 500)).id

    def ends(told: list[hl.Order]) -> list[str]:
        return [it.id for it in told if it.status == status]

    whole = await told_until(taker, last, first.result().cursor)
    assert len(ends(whole)) == 6
    for place, order in enumerate(whole, 1):
        assert ends(await told_until(taker, last, order.cursor)) == ends(whole[place:])


async def test_a_resumed_balance_names_a_fill_in_doubt(dev: Dev, trader: NewTrader) -> None:
    maker, taker = await trader(dev.urls[:8]), await trader(dev.urls[4:8])
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    async with in_doubt(dev, maker, taker) as fills:
        after = (await maker.fetch_balance(["BTC"]))["BTC"].sequence
        async with asyncio.timeout(20), aclosing(maker.watch_balance("BTC", after)) as balances:
            assert (await anext(balances)).in_doubt == fills


async def test_a_refused_switch_is_not_sent_with_later_orders(trader: NewTrader) -> None:
    bot = await trader()
    with pytest.raises(hl.Refused):
        await bot.cancel_all_orders_after(2 * 86_400_000, ["BTC"], own_orders=True)
    assert (await bot.create_order(MARKET, "limit", "sell", 1, 1000)).status == "open"
