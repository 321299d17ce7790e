"""Pruned history fails only the calls that need it."""

import asyncio
import json
from collections.abc import AsyncIterator, Awaitable
from contextlib import ExitStack, aclosing, asynccontextmanager
from dataclasses import replace
from decimal import Decimal as D
from functools import partial
from typing import Any
from unittest.mock import patch

import pytest
from aiohttp import web
from conftest import Dev, NewTrader, ccxt_config
from liar import Json, Liar, extracts, holding

import harbourline as hl
import harbourline.ccxt.pro
from harbourline import wire
from harbourline.answers import Answer, forgotten
from harbourline.clock import Instant
from harbourline.faults import Faults
from harbourline.paging import Cursor
from harbourline.streams import follow
from harbourline.submitting import Submission
from harbourline.times import Tape

MARKET = "BTC/EUR"


async def prune_all(liar: Liar, client: hl.Client, code: str = "not_found") -> int:
    """Returns a time before which some commits are still kept."""

    async def times() -> list[int]:
        await asyncio.sleep(0.05)
        return [held.timestamp for held in (await client.fetch_balance()).values()]

    liar.prune(max(await times()) + 1, code)
    return max(await times()) + 1


async def until_both_streams_run(liar: Liar) -> None:
    while sum(seen.get("type") == "resumed" for seen in liar.seen) < 2:  # noqa: ASYNC110
        await asyncio.sleep(0.01)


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
    since = await prune_all(liar, maker, "history_away")
    await trade(1010)
    latest, public = await maker.fetch_my_trades(MARKET), await maker.fetch_trades(MARKET)
    orders = await maker.fetch_orders(MARKET)
    for rows in (latest, public, orders):
        assert ([row.price for row in rows], rows.history_away) == ([1010], True)
    recent = await maker.fetch_my_trades(MARKET, since)
    assert (recent, recent.history_away) == (latest, False)
    with pytest.raises(hl.HistoryAway) as raised:
        await maker.fetch_my_trades(MARKET, after=old.cursor)
    assert raised.value.kept == latest
    with pytest.raises(hl.HistoryAway):
        await maker.fetch_orders(MARKET, old.timestamp)


async def test_a_fee_whose_keeper_is_away_is_not_passed_as_pruned(
    trader: NewTrader, liar: Liar
) -> None:
    async def lack_the_quote(request: web.Request) -> web.Response:
        if request.query["asset"] == "EUR":
            return web.json_response({"error": {"code": "history_away"}})
        return await liar.relay(request)

    maker, buyer = await trader(), await trader([liar.url], timeout=600)
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    await buyer.create_order(MARKET, "limit", "buy", 1, 1000, time_in_force="IOC")
    liar.instead["/history"] = lack_the_quote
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

    async def read_late(request: web.Request) -> web.Response:
        is_reading.set()
        await has_ended.wait()
        return await liar.relay(request)

    is_reading, has_ended = asyncio.Event(), asyncio.Event()
    await asyncio.sleep(0.05)
    liar.instead["/orders"], waiting = read_late, asyncio.ensure_future(watch)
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
    before = await maker.sequence_before("BTC", Instant.now())
    await asyncio.sleep(0.05)
    assert await maker.fetch_my_trades(MARKET, since) == []
    new = [each.id for each in (await trade()).trades]
    assert [each.id for each in await maker.fetch_my_trades(MARKET, since)] == new
    assert [each.id for each in await maker.fetch_trades(MARKET, since)] == new
    assert len(await maker.fetch_orders(MARKET, since)) == 1
    assert await maker.sequence_before("BTC", since) == before
    with pytest.raises(hl.NotKept):
        await maker.fetch_my_trades(MARKET, old.timestamp)


async def test_a_forgotten_action_is_found_though_what_came_before_it_is_pruned(
    trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url], timeout=600)
    await prune_all(liar, client)
    group = client.network.asset("EUR").group
    pay = wire.Transfer(bytes.fromhex(hl.Key.generate().public), 5)
    signed = await client._sender.sign([(group, pay)])
    late = Submission(client._brokers, signed, client._sender.sealers)
    (first,) = await Submission(client._brokers, signed, client._sender.sealers).run()
    assert isinstance(first, Answer)
    await late._search_history([first.id])
    assert late._found == {first.id: first}


def test_a_forgotten_cancel_all_is_not_said_to_have_done_nothing() -> None:
    assert "may have run" in str(forgotten(wire.Id(1, 0, bytes(16)), wire.CancelAll(None)))


async def test_a_public_trade_whose_time_is_away_is_not_skipped(
    trader: NewTrader, liar: Liar, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def away(_: web.Request) -> web.Response:
        return web.json_response({"error": {"code": "history_away"}})

    def as_before_format_5(tape: Tape, link: Any) -> list[hl.PublicTrade]:
        """With no time, and published by a later commit than its own."""
        undated = tuple(replace(it, time=None) for it in link.value.trades)
        return listed(tape, replace(link, height=0, value=replace(link.value, trades=undated)))

    listed = Tape.of
    maker, taker, reader = await trader(), await trader(), await trader([liar.url], timeout=600)
    since = (await maker.create_order(MARKET, "limit", "sell", 1, 1000)).timestamp
    await taker.create_order(MARKET, "limit", "buy", 1, 1000, time_in_force="IOC")
    (trade,) = await reader.fetch_trades(MARKET, since)
    monkeypatch.setattr(Tape, "of", as_before_format_5)
    liar.instead["/times"] = away
    before = Cursor.parse(trade.cursor).whole
    for call in (
        lambda: reader.fetch_trades(MARKET, after=before),
        lambda: reader.fetch_trades(MARKET, since),
        lambda: reader.fetch_last_trade(MARKET),
        lambda: anext(reader.watch_trades(MARKET, before)),
    ):
        with pytest.raises(hl.HistoryAway):
            await call()
    latest = await reader.fetch_trades(MARKET, limit=1)
    assert (latest, latest.history_away) == ([], True)


@pytest.mark.parametrize(
    ("code", "error"), [("not_found", hl.NotKept), ("history_away", hl.HistoryAway)]
)
async def test_a_fill_whose_other_group_lacks_its_history_is_not_called_forged(
    trader: NewTrader, liar: Liar, code: str, error: type[Exception]
) -> None:
    maker, taker = await trader([liar.url]), await trader()
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    await taker.create_order(MARKET, "limit", "buy", 1, 1000, time_in_force="IOC")
    (trade,) = await maker.fetch_my_trades(MARKET)
    whole, place = await maker.fetch_fill(trade.place), wire.Ref.parse(trade.place)

    async def lack_the_other_group(request: web.Request) -> web.Response:
        found = extracts(json.loads((await liar.relay(request)).body))
        return web.json_response(holding([it for it in found if it.header.group == place.group]))

    async def deny(_: web.Request) -> web.Response:
        return web.json_response({"error": {"code": code}})

    liar.instead[f"/records/{place}"] = lack_the_other_group
    assert (await maker.fetch_fill(trade.place)).terms == whole.terms
    liar.instead[f"/fills/{place}"] = deny
    with pytest.raises(error):
        await maker.fetch_fill(trade.place)


def prune_the_other_group(liar: Liar, place: str) -> None:
    """Serves a fill as a broker does once only its own group keeps that time."""

    def own_group_only(answer: Json) -> Json:
        found, at = extracts(answer), wire.Ref.parse(place)
        if any((it.header.group, it.header.height) == (at.group, at.height) for it in found):
            return answer | holding([it for it in found if it.header.group == at.group])
        return answer

    async def deny(_: web.Request) -> web.Response:
        return web.json_response({"error": {"code": "not_found"}})

    liar.lie, liar.instead[f"/fills/{place}"] = own_group_only, deny


async def test_paged_trades_whose_other_group_has_pruned_them_are_not_kept(
    trader: NewTrader, liar: Liar
) -> None:
    maker, taker = await trader(), await trader([liar.url])
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    order = await taker.create_order(MARKET, "limit", "buy", 1, 1000, time_in_force="IOC")
    await taker.fetch_balance()
    (trade,) = await taker.fetch_my_trades(MARKET)
    totals = hl.Totals(1, trade.cost, D(0), "EUR", (trade.place,))
    paged = replace(order, trades=(), totals=totals)
    prune_the_other_group(liar, trade.place)
    with pytest.raises(hl.NotKept):
        await anext(taker.fetch_order_trades(paged))
    liar.lie = lambda answer: answer
    assert [it.id async for it in taker.fetch_order_trades(paged)] == [trade.id]


async def test_a_retry_whose_fill_the_other_group_has_pruned_is_told_that_it_ran(
    trader: NewTrader, liar: Liar
) -> None:
    async def leave_out_the_first_answer(request: web.Request) -> web.Response:
        found = extracts(json.loads((await liar.relay(request)).body))
        return web.json_response(holding([it for it in found if it.header.time > ran_by]))

    maker, taker = await trader(), await trader([liar.url])
    await maker.create_order(MARKET, "limit", "buy", 1, 1000)
    sell = partial(taker.create_order, MARKET, "limit", "sell", 1, 1000, client_id="once")
    first = await sell()
    (trade,) = await taker.fetch_my_trades(MARKET)
    ran_by = (await taker.fetch_balance())["BTC"].timestamp
    await asyncio.sleep(0.05)
    prune_the_other_group(liar, trade.place)
    liar.instead["/requests"] = leave_out_the_first_answer
    with pytest.raises(hl.AlreadyRan) as ran:
        await sell()
    assert ran.value.first == first.id
    with as_with_a_broker_down(), pytest.raises(hl.AlreadyRan):
        await sell()


def as_with_a_broker_down() -> Any:
    return patch.object(Faults, "mean_not_kept", return_value=False)


async def test_brokers_that_may_all_be_liars_cannot_hide_the_last_trade(
    trader: NewTrader, liar: Liar
) -> None:
    async def pruned(_: web.Request) -> web.Response:
        return web.json_response({"error": {"code": "pruned"}})

    maker, reader = await trader(), await trader([liar.url], timeout=600)
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    liar.instead["/trades"] = pruned
    with as_with_a_broker_down(), pytest.raises(hl.HistoryAway):
        await reader.fetch_last_trade(MARKET)
    assert await reader.fetch_last_trade(MARKET) is None


@pytest.mark.parametrize("call", ["watch_trades", "watch_my_trades"])
async def test_a_watch_goes_on_from_where_it_got_to_and_not_from_its_last_trade(
    dev: Dev, trader: NewTrader, monkeypatch: pytest.MonkeyPatch, call: str
) -> None:
    """What came after that trade may have been pruned."""
    maker, taker = await trader(), await trader()
    starts, passed, fails = asyncio.Queue[int | None](), list[int](), asyncio.Event()

    async def failing(chain: Any, after: int | None) -> AsyncIterator[Any]:
        starts.put_nowait(after)
        async with aclosing(follow(chain, after)) as links:
            async for link in links:
                yield link
                passed.append(link.sequence)
                if fails.is_set():
                    raise hl.Unavailable("the broker has restarted")

    for module in "my_trades", "successors":
        monkeypatch.setattr(f"harbourline.{module}.follow", failing)
    async with harbourline.ccxt.pro.harbourline(ccxt_config(dev, maker)) as bot:
        watch = asyncio.create_task(getattr(bot, call)(MARKET))
        await starts.get()
        await maker.create_order(MARKET, "limit", "sell", "0.1", 1000)
        await taker.create_order(MARKET, "limit", "buy", "0.1", 1000)
        await watch
        fails.set()
        await maker.create_order(MARKET, "limit", "sell", "0.1", 90_000)
        with pytest.raises(Exception, match="has restarted"):
            await getattr(bot, call)(MARKET)
        reached, watch = passed[-1], asyncio.create_task(getattr(bot, call)(MARKET))
        assert await starts.get() == reached
        watch.cancel()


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
    async def in_eur_only(request: web.Request) -> web.StreamResponse:
        is_pruned = request.query["asset"] == "EUR"
        return await (pruner.serve if is_pruned else liar.relay)(request)

    client, pruner = await trader([liar.url], timeout=600), Liar(liar.honest, liar.session)
    place = partial(client.create_order, MARKET, "limit", time_in_force="GTC")
    for order in await place("sell", 1, 2000), await place("buy", 1, 1000):
        await client.cancel_order(order.id)
    await prune_all(pruner, client)
    liar.instead["/history"] = liar.instead["/times"] = in_eur_only
    await asyncio.sleep(0.05)
    await client.cancel_order((last := await place("sell", 1, 2010)).id)
    latest = await client.fetch_orders(MARKET, limit=2)
    assert ([it.id for it in latest], latest.pruned) == ([last.id], True)
    with pytest.raises(hl.NotKept) as raised:
        await client.fetch_orders(MARKET, 0)
    assert [it.price for it in raised.value.kept] == [2000, 2010]
