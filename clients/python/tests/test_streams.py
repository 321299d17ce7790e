"""A stream catches up, changes broker or raises, whatever its broker does."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import aclosing
from decimal import Decimal as D
from functools import partial

import pytest
from conftest import Dev, NewTrader
from liar import (
    Call,
    Json,
    Liar,
    Lie,
    after,
    changing,
    denying,
    records,
)

import harbourline as hl

MARKET = "BTC/EUR"


async def make_changes(client: hl.Client, count: int) -> None:
    to = hl.Key.generate().public
    for _ in range(count):
        await client.transfer("EUR", 1, to)


async def sequences(client: hl.Client, start: int, count: int) -> list[int]:
    async with asyncio.timeout(60), aclosing(client.watch_account("EUR", start)) as changes:
        return [(await anext(changes)).balance.sequence for _ in range(count)]


def is_news(message: Json) -> bool:
    return "Extracts" in message and any("Account" in it for it in records(message["Extracts"][0]))


def has_sequence(message: Json, sequence: int) -> bool:
    changes = (
        it["Account"] for each in message["Extracts"] for it in records(each) if "Account" in it
    )
    return any(change["sequence"] == sequence for change in changes)


LIES: dict[str, Lie] = {
    "a gap": lambda message: None if has_sequence(message, 3) else message,
    "silence": lambda _: None,
    "twice": changing(lambda extracts: extracts * 2),
}


@pytest.mark.parametrize("lie", LIES)
async def test_a_stream_has_no_gap(trader: NewTrader, liar: Liar, lie: str) -> None:
    client, payer = await trader([liar.url]), await trader()
    liar.lie = lambda message: LIES[lie](message) if is_news(message) else message
    watching = asyncio.ensure_future(sequences(client, 0, 4))
    await liar.until_asked("Subscribe")
    for _ in range(3):
        await payer.transfer("EUR", 1, client.account)
    assert await watching == [1, 2, 3, 4]


async def test_a_long_gap_is_fetched_in_pages_from_whoever_serves_them(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    async def one_at_a_time(call: Call) -> None:
        call.body["fetch"]["select"]["Account"]["commits"] = 1
        await call.relay()

    client = await trader([liar.url, dev.urls[6]])
    await make_changes(client, 99)
    liar.instead["Account"] = one_at_a_time
    assert await sequences(client, 2, 98) == list(range(3, 101))


async def test_a_gap_that_is_no_longer_kept_is_an_error(trader: NewTrader, liar: Liar) -> None:
    client = await trader([liar.url], timeout=600)
    await make_changes(client, 2)
    liar.instead["Account"] = denying("pruned")
    with pytest.raises(hl.NotKept):
        await sequences(client, 0, 1)


async def test_pruning_breaks_no_call_about_the_present(trader: NewTrader, liar: Liar) -> None:
    maker, taker = await trader([liar.url], timeout=600), await trader()
    bid = await maker.create_order(MARKET, "limit", "buy", 1, 1000)
    await asyncio.sleep(0.01)
    liar.prune(bid.timestamp + 1)
    async with asyncio.timeout(60), aclosing(maker.watch_orders(MARKET)) as orders:
        waiting = asyncio.ensure_future(anext(orders))
        await liar.until_asked("Subscribe", 2)
        await taker.create_order(MARKET, "limit", "sell", "0.1", 1000)
        assert (await waiting).filled == D("0.1")
    (trade,) = await maker.fetch_my_trades(MARKET)
    with pytest.raises(hl.NotKept) as cut_short:
        await maker.fetch_my_trades(MARKET, since=0)
    assert cut_short.value.kept == [trade]


@pytest.mark.parametrize("stream", ["watch_balance", "watch_order_book"])
async def test_a_stream_that_cannot_be_kept_fresh_raises(
    trader: NewTrader, liar: Liar, stream: str
) -> None:
    client = await trader([liar.url], timeout=2)
    updates = getattr(client, stream)("EUR" if stream == "watch_balance" else MARKET)
    async with asyncio.timeout(60), aclosing(updates):
        await anext(updates)
        waiting = asyncio.ensure_future(anext(updates))
        await liar.until_asked("Subscribe")
        liar.lie = lambda _: None
        if stream == "watch_order_book":
            assert not (await waiting).consistent
            waiting = asyncio.ensure_future(until_current(updates))
        with pytest.raises(hl.Unavailable):
            await waiting


async def until_current(books: AsyncIterator[hl.OrderBook]) -> None:
    while not (await anext(books)).consistent:
        pass


async def test_trades_resume_and_page_from_inside_one_fill(trader: NewTrader) -> None:
    maker, taker = await trader(), await trader()
    await maker.create_orders([hl.OrderRequest(MARKET, "sell", "0.001", 1000)] * 250)
    order = await taker.create_order(MARKET, "limit", "buy", "0.25", 1000, time_in_force="FOK")
    ids = [trade.id for trade in order.trades]
    assert len(set(ids)) == 250
    assert len(repr(order)) < 250_000

    paged, after = list[hl.Trade](), "0"
    while page := await taker.fetch_my_trades(MARKET, after=after):
        assert len(page) <= 100
        paged, after = paged + page, str(page[-1].cursor)
    assert [trade.id for trade in paged] == ids
    assert await taker.fetch_my_trades(MARKET, since=0) == paged
    assert await taker.fetch_my_trades(MARKET, limit=7) == paged[-7:]
    async with aclosing(taker.watch_my_trades(MARKET, paged[99].cursor)) as stream:
        assert [await anext(stream) for _ in range(150)] == paged[100:]

    async with aclosing(maker.watch_my_trades(MARKET, 0)) as stream:
        assert (await anext(stream)).amount == D("0.001")
    public = await maker.fetch_trades(MARKET, limit=250)
    assert [trade.id for trade in public] == ids
    assert await maker.fetch_trades(MARKET, after=public[9].cursor, limit=5) == public[10:15]


async def test_a_watch_of_trades_starts_after_what_a_balance_has_shown(trader: NewTrader) -> None:
    maker, taker = await trader(), await trader()
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    buy = partial(taker.create_order, MARKET, "limit", "buy", "0.01", 1000, time_in_force="IOC")
    async with asyncio.timeout(120):
        for _ in range(20):
            # The second trade comes too soon after the first to be published at once.
            await buy()
            await buy()
            await taker.fetch_balance(["BTC"])
            async with aclosing(taker.watch_trades(MARKET)) as watch:
                told, later = await asyncio.gather(anext(watch), buy())
                assert [it.id for it in told] == [later.trades[0].id]


async def test_a_watch_tells_each_leg_of_a_sweep_once(trader: NewTrader) -> None:
    maker, taker = await trader(), await trader()
    legs = [
        hl.Leg(MARKET, "sell", "0.01", 1000),
        hl.Leg("GOLD/EUR", "sell", "0.1", 1000),
        hl.Leg("GOLD/BTC", "sell", "0.1", "0.03"),
    ]
    for leg in legs:
        await maker.create_order(leg.symbol, "limit", "buy", 30 * D(leg.amount), leg.price)
    async with asyncio.timeout(120), aclosing(taker.watch_orders(began=taker._core.now())) as watch:
        sweeps = [(await taker.sweep(legs)).id for _ in range(30)]
        closes = list[tuple[str, str]]()
        while len(closes) < len(sweeps) * len(legs):
            order = await anext(watch)
            closes += [(order.id, order.symbol or "")] * (order.status == "closed")
    assert sorted(closes) == sorted((id, leg.symbol) for id in sweeps for leg in legs)


@pytest.mark.parametrize("read", ["Account", "Mentions", "Records"])
async def test_a_distant_watch_of_orders_takes_no_round_trip_for_each(
    trader: NewTrader, liar: Liar, read: str
) -> None:
    """These are the reads of a new order's terms, of an edit's, and of what it has filled."""

    async def slowly(call: Call) -> None:
        nonlocal under_way, round_trips
        # The client sends a slow one again.
        if any(it.body["fetch"] == call.body["fetch"] for it in slowed):
            await after(1)(call)
            return
        slowed.append(call)
        round_trips, under_way = round_trips + (under_way == 0), under_way + 1
        await all_placed.wait()
        await asyncio.sleep(1)
        under_way -= 1
        await call.relay()

    maker, taker, all_placed = await trader(), await trader(), asyncio.Event()
    slowed, under_way, round_trips = list[Call](), 0, 0
    far = hl.Client(maker.network, [liar.url], maker._key, timeout=60)
    async with asyncio.timeout(120), far, aclosing(far.watch_orders(MARKET)) as orders:
        first = asyncio.ensure_future(anext(orders))
        await liar.until_asked("Subscribe", 2)
        order = await maker.create_order(MARKET, "limit", "sell", "0.4", 50_000)
        await first
        liar.instead[read] = slowly
        for price in range(50_010, 50_310, 10):
            if read == "Records":
                await taker.create_order(MARKET, "limit", "buy", "0.01", price)
            if read == "Account":
                order = await maker.create_order(MARKET, "limit", "sell", "0.01", price)
            else:
                order = await maker.edit_order(order.id, MARKET, "limit", "sell", price=price)
        all_placed.set()
        while (await anext(orders)).id != order.id:
            pass
    assert 0 < round_trips < 10


async def test_a_watch_of_orders_that_cannot_keep_up_raises(trader: NewTrader, liar: Liar) -> None:
    async def quote() -> None:
        await liar.until_asked("Subscribe", 2)
        while True:
            order = await maker.create_order(MARKET, "limit", "sell", "0.01", 900_000)
            await maker.cancel_order(order.id, MARKET)
            await asyncio.sleep(0.1)

    async def one_commit_a_page(call: Call) -> None:
        call.body["fetch"]["select"]["Account"]["commits"] = 1
        await after(1)(call)

    maker = await trader()
    far = hl.Client(maker.network, [liar.url], maker._key, timeout=6)
    liar.instead["Account"] = one_commit_a_page
    quoting = asyncio.ensure_future(quote())
    try:
        async with asyncio.timeout(120), far, aclosing(far.watch_orders(MARKET)) as orders:
            with pytest.raises(hl.Unavailable, match="too slow") as raised:
                async for _ in orders:
                    pass
        assert raised.value.resume
    finally:
        quoting.cancel()
