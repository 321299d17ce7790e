"""Pruned history fails only the calls that need it."""

import asyncio
from collections.abc import AsyncIterator, Awaitable
from contextlib import ExitStack, aclosing, asynccontextmanager
from dataclasses import replace
from decimal import Decimal as D
from functools import partial
from typing import Any

import ccxt
import pytest
from conftest import Dev, NewTrader, ccxt_config
from liar import (
    Call,
    Liar,
    denying,
    lying,
)

import harbourline as hl
import harbourline.ccxt.pro

MARKET = "BTC/EUR"


async def prune_all(liar: Liar, client: hl.Client, why: str = "pruned") -> int:
    """Returns a time before which some commits are still kept."""

    async def times() -> list[int]:
        await asyncio.sleep(0.05)
        return [held.timestamp for held in (await client.fetch_balance()).values()]

    liar.prune(max(await times()) + 1, why)
    return max(await times()) + 1


async def until_both_streams_run(liar: Liar) -> None:
    await liar.until_asked("Subscribe", 2)
    await liar.until_asked("Orders", 2)
    await asyncio.sleep(0.2)


async def sell_in_two_commits(taker: hl.Client, maker: hl.Client) -> None:
    """A taker has its answer before the maker's group settles, and a watch tells whole commits."""
    for amount in ("0.4", "0.7"):
        before = (await maker.fetch_balance(["EUR"]))["EUR"].total
        await taker.create_order(MARKET, "limit", "sell", amount, 1000, time_in_force="IOC")
        while (await maker.fetch_balance(["EUR"]))["EUR"].total == before:  # noqa: ASYNC110
            await asyncio.sleep(0.01)


async def test_history_whose_keeper_is_away_ends_a_list_but_is_never_called_pruned(
    trader: NewTrader, liar: Liar
) -> None:
    maker, taker = await trader([liar.url], timeout=600), await trader()

    async def trade(price: int) -> None:
        await maker.create_order(MARKET, "limit", "sell", 1, price)
        await taker.create_order(MARKET, "limit", "buy", 1, price, time_in_force="IOC")

    await trade(1000)
    (old,) = await maker.fetch_my_trades(MARKET)
    since = await prune_all(liar, maker, "away")
    await trade(1010)
    latest, public = await maker.fetch_my_trades(MARKET), await maker.fetch_trades(MARKET)
    orders = await maker.fetch_orders(MARKET)
    for rows in (latest, public, orders):
        assert ([row.price for row in rows], rows.history_away) == ([1010], True)
    recent = await maker.fetch_my_trades(MARKET, since)
    assert (recent, recent.history_away) == (latest, False)
    with pytest.raises(hl.HistoryAway) as raised:
        await maker.fetch_my_trades(MARKET, after=0)
    assert raised.value.kept == latest
    with pytest.raises(hl.HistoryAway):
        await maker.fetch_orders(MARKET, old.timestamp)


async def test_a_fee_whose_keeper_is_away_is_not_passed_as_pruned(
    trader: NewTrader, liar: Liar
) -> None:
    maker, buyer = await trader(), await trader([liar.url], timeout=600)
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    await buyer.create_order(MARKET, "limit", "buy", 1, 1000, time_in_force="IOC")
    liar.instead["Account"] = denying("away", 1)
    for limit in (1, 9):
        latest = await buyer.fetch_my_trades(MARKET, limit=limit)
        assert ([trade.fee for trade in latest], latest.history_away) == ([None], True)
    with pytest.raises(hl.HistoryAway):
        await buyer.fetch_my_trades(MARKET, 0)


async def test_a_watch_tells_how_orders_end_whose_receipts_are_pruned(
    trader: NewTrader, liar: Liar
) -> None:
    maker, taker = await trader([liar.url], timeout=600), await trader()
    bids = [hl.OrderRequest(MARKET, "buy", 1, price) for price in (1010, 1000)]
    best, other = await maker.create_orders(bids)
    assert isinstance(best, hl.Order)
    assert isinstance(other, hl.Order)
    await prune_all(liar, maker)
    async with asyncio.timeout(60), aclosing(maker.watch_orders(MARKET)) as orders:
        waiting = asyncio.ensure_future(anext(orders))
        await until_both_streams_run(liar)
        new = await maker.create_order(MARKET, "limit", "buy", 1, 990)
        assert (await waiting).id == new.id
        # All of this is over before the watch is asked again.
        await sell_in_two_commits(taker, maker)
        await maker.cancel_all_orders()
        told = [await anext(orders) for _ in range(5)]
    states = {id: [(o.status, o.filled) for o in told if o.id == id] for id in {o.id for o in told}}
    assert states == {
        best.id: [("open", D("0.4")), ("closed", 1)],
        other.id: [("open", D("0.1")), ("canceled", D("0.1"))],
        new.id: [("canceled", 0)],
    }


@asynccontextmanager
async def before_the_first_read(liar: Liar, watch: Awaitable[Any]) -> AsyncIterator[Any]:
    """Starts `watch`, and holds up its read of the open orders until the block has ended."""

    async def read_late(call: Call) -> None:
        is_reading.set()
        await has_ended.wait()
        await call.relay()

    is_reading, has_ended = asyncio.Event(), asyncio.Event()
    await asyncio.sleep(0.05)
    liar.instead["Orders"], waiting = read_late, asyncio.ensure_future(watch)
    await is_reading.wait()
    yield waiting
    has_ended.set()


async def test_a_watch_tells_the_ends_of_old_orders_that_its_first_read_missed(
    trader: NewTrader, liar: Liar
) -> None:
    maker, taker = await trader([liar.url], timeout=600), await trader()
    filled, cancelled, untouched = [
        await maker.create_order(MARKET, "limit", "buy", 1, price) for price in (1010, 1000, 990)
    ]
    await prune_all(liar, maker)
    async with asyncio.timeout(60), aclosing(maker.watch_orders(MARKET)) as orders:
        async with before_the_first_read(liar, anext(orders)) as first:
            await sell_in_two_commits(taker, maker)
            await maker.cancel_all_orders()
        told = [await first] + [await anext(orders) for _ in range(4)]
        new = await maker.create_order(MARKET, "limit", "buy", 1, 980)
        assert (await anext(orders)).id == new.id
    states = {
        o.id: [(t.symbol, t.status, t.filled_lots) for t in told if t.id == o.id] for o in told
    }
    lots = maker.network.market(MARKET).size.count("0.1")
    assert states == {
        filled.id: [(MARKET, "open", None), (MARKET, "closed", None)],
        cancelled.id: [(MARKET, "open", None), (MARKET, "canceled", lots)],
        untouched.id: [(None, "canceled", 0)],
    }


@pytest.mark.parametrize("is_read_first", [True, False])
async def test_an_old_order_that_fills_wholly_under_its_cancel_is_not_called_canceled(
    dev: Dev, trader: NewTrader, liar: Liar, stack: ExitStack, is_read_first: bool
) -> None:
    def delay_the_takers_group(ms: int) -> None:
        for peer in range(4):
            dev.inject(peer, {"delay": {"to": [4, 5, 6, 7], "ms": ms}})

    async def fill_and_cancel() -> None:
        stack.callback(delay_the_takers_group, 0)
        delay_the_takers_group(300)
        await taker.create_order(MARKET, "limit", "sell", 1, 1000, time_in_force="IOC")
        await maker.cancel_all_orders()

    maker, taker = await trader([liar.url], timeout=600), await trader()
    old = await maker.create_order(MARKET, "limit", "buy", 1, 1000)
    await prune_all(liar, maker)
    async with asyncio.timeout(60), aclosing(maker.watch_orders(MARKET)) as orders:
        async with before_the_first_read(liar, anext(orders)) as first:
            if not is_read_first:
                await fill_and_cancel()
        if is_read_first:
            await until_both_streams_run(liar)
            await fill_and_cancel()
        told = await first
    assert (told.id, told.status) == (old.id, "closed")


async def test_ccxts_watch_tells_the_end_of_such_an_order(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    maker = await trader()
    old = await maker.create_order(MARKET, "limit", "buy", 1, 1000)
    await prune_all(liar, maker)
    settings = ccxt_config(dev, maker, brokers=[liar.url])
    async with asyncio.timeout(60), harbourline.ccxt.pro.harbourline(settings) as bot:
        async with before_the_first_read(liar, bot.watch_orders(MARKET)) as first:
            await maker.cancel_all_orders()
        (told,) = await first
    assert (told["id"], told["status"], told["filled"]) == (old.id, "canceled", None)


async def test_a_recent_since_needs_no_older_change_of_the_account(
    trader: NewTrader, liar: Liar
) -> None:
    maker, taker = await trader([liar.url], timeout=600), await trader()

    async def trade() -> hl.Order:
        await maker.create_order(MARKET, "limit", "sell", "0.1", 1000)
        return await taker.create_order(MARKET, "limit", "buy", "0.1", 1000)

    old = await trade()
    since = await prune_all(liar, maker)
    await asyncio.sleep(0.05)
    assert await maker.fetch_my_trades(MARKET, since) == []
    new = [each.id for each in (await trade()).trades]
    assert [each.id for each in await maker.fetch_my_trades(MARKET, since)] == new
    assert [each.id for each in await maker.fetch_trades(MARKET, since)] == new
    assert len(await maker.fetch_orders(MARKET, since)) == 1
    with pytest.raises(hl.NotKept):
        await maker.fetch_my_trades(MARKET, old.timestamp)


@pytest.mark.parametrize(("code", "error"), [("pruned", hl.NotKept), ("away", hl.HistoryAway)])
async def test_a_fill_whose_other_group_lacks_its_history_is_not_called_forged(
    trader: NewTrader, liar: Liar, code: str, error: type[Exception]
) -> None:
    maker, taker = await trader([liar.url]), await trader()
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    await taker.create_order(MARKET, "limit", "buy", 1, 1000, time_in_force="IOC")
    (trade,) = await maker.fetch_my_trades(MARKET)
    await prune_the_other_group(liar, maker, trade.place, code)
    with pytest.raises(error):
        await maker.fetch_fill(trade.place)


async def prune_the_other_group(
    liar: Liar, client: hl.Client, place: str, why: str = "pruned"
) -> None:
    """Serves a fill as a broker does once only its own group keeps that time."""
    await asyncio.sleep(0.05)
    now = max(held.timestamp for held in (await client.fetch_balance()).values())
    liar.prune(now, why, 1 - int(place.split("-")[0]))


async def test_paged_trades_whose_other_group_has_pruned_them_are_still_given(
    trader: NewTrader, liar: Liar
) -> None:
    maker, taker = await trader(), await trader([liar.url])
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    order = await taker.create_order(MARKET, "limit", "buy", 1, 1000, time_in_force="IOC")
    await taker.fetch_balance()
    (trade,) = await taker.fetch_my_trades(MARKET)
    totals = hl.Totals(1, trade.cost, D(0), "EUR")
    paged = replace(order, trades=(), totals=totals)
    await prune_the_other_group(liar, taker, trade.place)
    assert [it.id async for it in taker.fetch_order_trades(paged)] == [trade.id]


async def test_a_retry_whose_fill_the_other_group_has_pruned_is_told_that_it_ran(
    trader: NewTrader, liar: Liar
) -> None:
    maker, taker = await trader(), await trader([liar.url])
    await maker.create_order(MARKET, "limit", "buy", 1, 1000)
    sell = partial(taker.create_order, MARKET, "limit", "sell", 1, 1000, client_id="once")
    first = await sell()
    (trade,) = await taker.fetch_my_trades(MARKET)
    await prune_the_other_group(liar, taker, trade.place)
    with pytest.raises(hl.AlreadyRan) as ran:
        await sell()
    assert ran.value.first == first.id


async def test_resolve_makes_up_no_terms_for_an_order_whose_request_is_pruned(
    trader: NewTrader, liar: Liar
) -> None:
    maker, taker = await trader(), await trader()
    await maker.create_order(MARKET, "limit", "buy", 1, 1000)
    placing = taker.start_order(hl.OrderRequest(MARKET, "sell", 2, 900, time_in_force="IOC"))
    order, receipt = await placing.answer(), await placing.receipt()
    assert receipt.timestamp < order.as_of
    liar.prune(receipt.timestamp + 1, group=0)
    async with hl.Client(taker.network, [liar.url], taker._key) as other:
        told = await other.resolve(order.id)
    assert isinstance(told, hl.BareOrder)
    assert [(it.price, it.amount) for it in told.trades] == [(1000, 1)]
    assert told.status != "closed"


async def test_brokers_that_may_all_be_liars_cannot_hide_the_last_trade(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    await (await trader()).create_order(MARKET, "limit", "sell", 1, 1000)
    async with lying(dev.urls[0]) as other, lying(dev.urls[8]) as third:
        liars = liar, other, third
        for each in liars:
            each.instead["Deltas"] = denying("pruned")
        with pytest.raises(hl.HistoryAway):
            await (
                await trader([*(it.url for it in liars), dev.urls[0] + "/down"])
            ).fetch_last_trade(MARKET)
        assert await (await trader([it.url for it in liars])).fetch_last_trade(MARKET) is None


@pytest.mark.parametrize("call", ["watch_trades", "watch_my_trades"])
async def test_a_watch_goes_on_from_where_it_got_to_and_not_from_its_last_trade(
    dev: Dev, trader: NewTrader, liar: Liar, call: str
) -> None:
    """What came after that trade may have been pruned."""

    async def trade() -> str:
        await maker.create_order(MARKET, "limit", "sell", "0.1", 1000)
        return (await taker.create_order(MARKET, "limit", "buy", "0.1", 1000)).trades[0].id

    maker, taker = await trader(), await trader()
    settings = ccxt_config(dev, maker, brokers=[liar.url]) | {"timeout": 3000}
    async with harbourline.ccxt.pro.harbourline(settings) as bot, asyncio.timeout(120):
        watch = partial(getattr(bot, call), MARKET)
        first = asyncio.create_task(watch())
        await liar.until_asked("Subscribe")
        await trade()
        await first
        for price in 90_000, 90_010:
            await maker.create_order(MARKET, "limit", "sell", "0.1", price)
        await asyncio.sleep(1)
        pruned_before = (await maker.fetch_balance())["BTC"].timestamp
        liar.lie = lambda _: None
        with pytest.raises(ccxt.NetworkError):
            await watch()
        id, bot.timeout = await trade(), 30_000
        liar.prune(pruned_before)
        assert [it["id"] for it in await watch()] == [id]


async def test_a_watch_that_is_behind_tells_an_old_order_as_it_was(
    trader: NewTrader, liar: Liar
) -> None:
    maker, taker = await trader([liar.url], timeout=600), await trader()
    old = await maker.create_order(MARKET, "limit", "buy", 3, 1000)
    await prune_all(liar, maker)
    async with asyncio.timeout(60), aclosing(maker.watch_orders(MARKET)) as orders:
        waiting = asyncio.ensure_future(anext(orders))
        await until_both_streams_run(liar)
        await maker.create_order(MARKET, "limit", "buy", 1, 990)
        await waiting
        # These keep the watch from reading ahead.
        for price in 980, 970, 960:
            await maker.create_order(MARKET, "limit", "buy", 1, price)
        await sell_in_two_commits(taker, maker)
        await maker.reduce_order(old.id, MARKET, 2)
        told = [await anext(orders) for _ in range(4)][3:]
        await maker.cancel_order(old.id)
        told += [await anext(orders) for _ in range(3)]
    assert [(o.status, o.amount, o.filled) for o in told] == [
        ("open", 3, D("0.4")),
        ("open", 3, D("1.1")),
        ("open", 2, D("1.1")),
        ("canceled", 2, D("1.1")),
    ]


async def test_the_last_orders_stop_where_either_side_is_pruned(
    trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url], timeout=600)
    place = partial(client.create_order, MARKET, "limit", time_in_force="GTC")
    for order in await place("sell", 1, 2000), await place("buy", 1, 1000):
        await client.cancel_order(order.id)
    await asyncio.sleep(0.05)
    liar.prune((await client.fetch_balance())["EUR"].timestamp, group=1)
    await asyncio.sleep(0.05)
    await client.cancel_order((last := await place("sell", 1, 2010)).id)
    latest = await client.fetch_orders(MARKET, limit=2)
    assert ([it.id for it in latest], latest.pruned) == ([last.id], True)
    with pytest.raises(hl.NotKept) as raised:
        await client.fetch_orders(MARKET, 0)
    assert [it.price for it in raised.value.kept] == [2000, 2010]
