"""Groups that are spread out, cut off, or wrong about the time."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from decimal import Decimal as D
from typing import Any

from conftest import Dev, NewTrader

import harbourline as hl
from harbourline.clock import Instant

MARKET, BTC, EUR, EVERYONE = "BTC/EUR", range(4), range(4, 8), range(12)


@contextmanager
def fault(dev: Dev, peers: range, kind: str, fields: dict[str, Any], mended: Any) -> Iterator[None]:
    for peer in peers:
        dev.inject(peer, {kind: fields})
    try:
        yield
    finally:
        for peer in peers:
            dev.inject(peer, {kind: mended})


async def test_a_read_names_the_fills_that_it_leaves_out(dev: Dev, trader: NewTrader) -> None:
    maker, taker = await trader(), await trader(dev.urls[4:8])
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    await taker.fetch_balance()
    others = [peer for peer in EVERYONE if peer not in EUR]
    with fault(dev, EUR, "filter", {"deaf_to": others}, {}):
        placing = taker.start_order(hl.OrderRequest(MARKET, "buy", 1, 1000, "IOC"))
        buying = asyncio.ensure_future(placing.answer())
        async with asyncio.timeout(60):
            while not (held := (await taker.fetch_balance(["EUR"]))["EUR"]).in_doubt:
                assert not buying.done()
        assert (held.used, held.consistent) == (1000, False)
        order = await taker.fetch_order(placing.id or "")
        assert (order.status, len(order.in_doubt)) == ("open", 1)
        assert [*order.in_doubt] == [*held.in_doubt]
    await asyncio.gather(buying, return_exceptions=True)
    after = await taker.fetch_balance()
    assert after["EUR"].consistent
    assert after["EUR"].total + 1000 * after["BTC"].total == 102_000


async def test_brokers_in_a_split_group_tell_the_cause_in_time(dev: Dev, trader: NewTrader) -> None:
    """With a timeout of ten minutes, only the limit of 9 s can end these calls."""
    client, fresh = [await trader(dev.urls[:4], timeout=600) for _ in range(2)]
    offer = await client.create_order(MARKET, "limit", "sell", "0.1", 9000)
    await client.fetch_balance()
    first, second = range(2), range(2, 4)
    with (
        fault(dev, first, "filter", {"deaf_to": [*second], "mute_to": [*second]}, {}),
        fault(dev, second, "filter", {"deaf_to": [*first], "mute_to": [*first]}, {}),
    ):
        calls = (
            client.create_order(MARKET, "limit", "sell", "0.2", 9000),
            client.cancel_order(offer.id),
            client.edit_order(offer.id, MARKET, "limit", "sell", price=9010),
            fresh.create_order(MARKET, "limit", "sell", "0.2", 9000),
        )
        order, cancel, *unsent = await asyncio.wait_for(
            asyncio.gather(*calls, return_exceptions=True), 10
        )
    assert [type(each) for each in (order, cancel)] == [hl.CutOff] * 2
    assert [type(each) for each in unsent] == [hl.Unavailable] * 2
    (outcome,) = await client.submit(order.request)
    assert isinstance(outcome, hl.Order | hl.NeverRan)


async def test_orders_run_after_a_groups_clocks_go_back(dev: Dev, trader: NewTrader) -> None:
    """This is last, since the group's time stays behind."""
    client = await trader()
    for peer in EUR:
        dev.inject(peer, {"clock_offset": {"ms": -9 * 60_000}})
    began = Instant.now()
    while began.is_within(3000):
        order = await client.create_order(MARKET, "limit", "buy", "0.1", 10)
        assert (await client.cancel_order(order.id)).released_lots == D(100)
