"""A list or a watch has all that it should, or says what it lacks."""

import asyncio
import importlib.util
from argparse import Namespace
from collections.abc import AsyncGenerator
from contextlib import aclosing
from dataclasses import replace
from decimal import Decimal as D
from functools import partial
from pathlib import Path
from typing import Any
from unittest.mock import AsyncMock, Mock

import ccxt
import pytest
from aiohttp import web
from conftest import Dev, NewTrader, until
from liar import Json, Liar, extracts, holding

import harbourline as hl
from harbourline import chains, order_history, reading
from harbourline import records as r
from harbourline.ccxt.feeds import Feed
from harbourline.chains import Link, Position
from harbourline.clock import Instant
from harbourline.steps import FillId

MARKET = "BTC/EUR"


def ask(price: int, client_id: str | None = None) -> hl.OrderRequest:
    return hl.OrderRequest(MARKET, "sell", "0.1", price, "PO", client_id=client_id)


async def buy(taker: hl.Client) -> hl.Order:
    return await taker.create_order(MARKET, "limit", "buy", "0.01", 1000, time_in_force="IOC")


async def test_a_watch_tells_of_every_older_order_that_one_commit_ends(
    trader: NewTrader, liar: Liar
) -> None:
    maker = await trader([liar.url])
    ids = {(await maker.create_orders([ask(1000 + 10 * n)]))[0].id for n in range(4)}
    await maker.fetch_balance()
    async with asyncio.timeout(30), aclosing(maker.watch_orders(MARKET)) as orders:
        waiting = asyncio.ensure_future(anext(orders))
        while sum(seen.get("type") == "resumed" for seen in liar.seen) < 2:  # noqa: ASYNC110
            await asyncio.sleep(0.01)
        await maker.cancel_all_orders(MARKET)
        order = await waiting
        while ids := ids - {order.id if order.status == "canceled" else None}:
            order = await anext(orders)


async def test_lists_and_watched_books_name_the_fills_in_doubt(
    trader: NewTrader, monkeypatch: pytest.MonkeyPatch
) -> None:
    def provisional(read: reading.Read, group: int, *arguments: Any) -> Any:
        found = honest(read, group, *arguments)
        read.in_doubt[group] = doubts
        return found

    maker, honest, doubts = await trader(), reading.Read.reading, ("0-1",)
    await maker.create_orders([ask(1000)])
    monkeypatch.setattr(reading.Read, "reading", provisional)
    for call in (maker.fetch_my_trades, maker.fetch_trades, maker.fetch_ohlcv, maker.fetch_orders):
        assert (await call(MARKET)).in_doubt == doubts
    assert (await maker.fetch_orders(MARKET))[0].in_doubt == doubts
    async with aclosing(maker.fetch_history("BTC")) as changes:
        assert (await anext(changes)).balance.in_doubt == doubts
    async with asyncio.timeout(30), aclosing(maker.watch_order_book(MARKET)) as books:
        await anext(books)
        await maker.create_orders([ask(1010)])
        assert (await anext(books)).in_doubt == doubts
        doubts = ()
        while (await anext(books)).in_doubt:
            pass


async def test_a_page_of_orders_ends_at_a_time_that_both_groups_have_passed(
    trader: NewTrader, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def eur_ahead(history: Any, *arguments: Any) -> Any:
        orders, is_whole = await latest(history, *arguments)
        return [
            replace(o, timestamp=o.timestamp + 500 * (o.side == "buy")) for o in orders
        ], is_whole

    def read_ahead(read: reading.Read, group: int, *arguments: Any) -> Any:
        found = honest(read, group, *arguments)
        read.times[group] += 500 * (group == 1)
        return found

    client, latest, honest = await trader(), order_history.OrderHistory.latest, reading.Read.reading
    monkeypatch.setattr(order_history.OrderHistory, "latest", eur_ahead)
    monkeypatch.setattr(reading.Read, "reading", read_ahead)
    await client.create_order(MARKET, "limit", "buy", "0.1", 10, time_in_force="PO")
    (bid,) = await client.fetch_orders(MARKET, 0)
    (later,) = await client.create_orders([ask(2000)])
    assert later.timestamp > bid.timestamp


async def test_a_purchase_is_listed_though_its_quote_is_pruned(
    trader: NewTrader, liar: Liar
) -> None:
    async def without_eur(request: web.Request) -> web.Response:
        if request.query["asset"] == "EUR":
            return web.json_response({"error": {"code": "not_found"}})
        return await liar.relay(request)

    maker, taker = await trader(), await trader([liar.url])
    await maker.create_orders([ask(1000)])
    (made,) = (await buy(taker)).trades
    liar.instead["/history"] = without_eur
    assert [(it.id, it.fee) for it in await taker.fetch_my_trades(MARKET)] == [(made.id, None)]


async def test_the_last_trade_is_found_behind_any_number_of_quotes_and_only_once(
    trader: NewTrader, monkeypatch: pytest.MonkeyPatch
) -> None:
    maker, taker, fetched = await trader(), await trader(), list[int]()
    await maker.create_orders([ask(1000)])
    (made,) = (await buy(taker)).trades
    await maker.fetch_balance()
    (last,) = await until(partial(trades_under, maker, made.id), bool)
    head, page = chains.DepthChain.head, chains.DepthChain._page
    real = await head(chains.DepthChain(maker._brokers, maker.markets[MARKET], hl.wire.Side.SELL))
    (newest, *_) = await page(
        chains.DepthChain(maker._brokers, maker.markets[MARKET], hl.wire.Side.SELL),
        *(maker._brokers, real, 1),
    )

    async def later_head(_: object) -> Position:
        return replace(real, sequence=real.sequence + 1500)

    async def quotes(chain: Any, brokers: Any, start: Position | None, size: int) -> list[Any]:
        fetched.append(number := (start or await later_head(chain)).sequence)
        if number <= real.sequence:
            return await page(chain, brokers, start, size)
        before = replace(real, sequence=number - 1)
        return [Link(number, 0, 0, before, replace(newest.value, trades=()))]

    monkeypatch.setattr(chains.DepthChain, "head", later_head)
    monkeypatch.setattr(chains.DepthChain, "_page", quotes)
    assert [await maker.fetch_last_trade(MARKET) for _ in range(2)] == [last] * 2
    assert len(fetched) == len(set(fetched))


async def trades_under(reader: hl.Reader, id: str) -> list[hl.PublicTrade]:
    return [trade for trade in await reader.fetch_trades(MARKET, limit=1) if trade.id == id]


async def test_a_watch_of_trades_that_has_given_none_loses_none_to_an_error(
    liar: Liar, trader: NewTrader, exchange: Any
) -> None:
    maker, taker, watcher = await trader(), await trader(), await exchange(brokers=[liar.url])
    await maker.create_orders([ask(1000)])
    await watcher.fetch_order_book(MARKET)
    watcher.timeout, liar.lie = 300, lambda _: None
    with pytest.raises(ccxt.NetworkError):
        await watcher.watch_trades(MARKET)
    (made,) = (await buy(taker)).trades
    await until(partial(trades_under, maker, made.id), bool)
    watcher.timeout, liar.lie = 30_000, lambda answer: answer
    await watcher.fetch_order_book(MARKET)
    await until(
        partial(watcher.watch_trades, MARKET), lambda all: made.id in [t["id"] for t in all]
    )


async def test_a_state_does_not_outlive_its_stream() -> None:
    async def states(_: object) -> AsyncGenerator[int, None]:
        yield 1
        await was_read.wait()
        yield 2
        has_failed.set()
        raise hl.Unavailable

    feed, was_read, has_failed = Feed(states, is_state=True), asyncio.Event(), asyncio.Event()
    assert await feed.next() == [1]
    was_read.set()
    await has_failed.wait()
    with pytest.raises(hl.Unavailable):
        await feed.next()


async def test_a_watch_of_my_trades_takes_a_later_calls_start(
    trader: NewTrader, exchange: Any
) -> None:
    maker, taker = await exchange(), await trader()
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    for _ in range(2):
        await buy(taker)
    first, second = await maker.fetch_my_trades(MARKET)
    with pytest.raises(ccxt.BadRequest):
        await maker.watch_my_trades(MARKET, params={"after": "999-0"})
    for after, wanted in ((first["info"]["cursor"], [second]), ("0", [first, second])):
        watch = partial(maker.watch_my_trades, MARKET, params={"after": after})
        seen = await until(watch, lambda all: second["id"] in [trade["id"] for trade in all])
        assert [trade["id"] for trade in seen] == [trade["id"] for trade in wanted]


async def test_a_name_that_is_not_found_stops_no_other_cancel(exchange: Any) -> None:
    maker = await exchange()
    for name in ("a", "b"):
        await maker.create_order(MARKET, "limit", "sell", 0.1, 1000, {"clientOrderId": name})
    with pytest.raises(ccxt.OrderNotFound, match="1 of 3"):
        await maker.cancel_orders(None, MARKET, {"clientOrderIds": ["gone", "a", "b"]})
    assert await maker.fetch_open_orders(MARKET) == []


async def test_an_order_is_found_by_name_while_the_other_group_is_down(
    trader: NewTrader, liar: Liar
) -> None:
    async def without_eur(request: web.Request) -> web.Response:
        return web.Response() if request.query["asset"] == "EUR" else await liar.relay(request)

    maker = await trader([liar.url])
    (order,) = await maker.create_orders([ask(1000, "a")])
    liar.instead["/orders"] = without_eur
    assert (await maker.fetch_open_order("a", MARKET)).id == order.id


async def test_the_example_maker_does_not_quote_once_its_switch_may_have_fired(
    trader: NewTrader, liar: Liar
) -> None:
    async def slowly(request: web.Request) -> web.Response:
        await asyncio.sleep(1.2)
        return await liar.relay(request)

    path = Path(__file__).parents[1] / "examples/market_maker.py"
    spec = importlib.util.spec_from_file_location("market_maker", path)
    spec.loader.exec_module(example := importlib.util.module_from_spec(spec))
    example.SWITCH_MS, client = 1000, await trader([liar.url])
    terms = {"price": D(60_000), "size": D("0.01"), "spread": D("0.002"), "max_position": D(1)}
    liar.instead["/orders"] = slowly
    await example.Maker(client, Namespace(market=MARKET, **terms)).requote()
    liar.instead.clear()
    assert await client.fetch_open_orders() == []


async def test_a_proof_about_an_open_order_names_the_fills_in_doubt(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    def with_doubt(answer: Json) -> Json:
        *earlier, last = sorted(
            extracts({"evidence": answer["records"]}), key=lambda it: it.header.height
        )
        ((at, read),) = maker._brokers.verifier.verify([last]).records.items()
        doubtful = r.Provisional(read.id, read.query, read.reading, (fill,))
        changed = holding([*earlier, dev.certify(0, at.height, doubtful)])
        return answer | {"records": changed["evidence"]}

    maker, fill = await trader([liar.url]), FillId(1, 2)
    (offer,) = await maker.create_orders([ask(1000)])
    liar.lie = lambda answer: with_doubt(answer) if "proof" in answer else answer
    assert (await maker.prove("limit", offer.id)).in_doubt == (str(fill),)


async def test_a_watch_tells_once_of_a_leg_that_settles_before_the_others(
    trader: NewTrader, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def two_commits(*_: object) -> AsyncGenerator[None, None]:
        yield
        yield

    client = await trader()
    (order,) = await client.create_orders([ask(1000)])
    early = replace(order, status="closed", sweep=(MARKET, "GOLD/EUR"))
    late = replace(early, symbol="GOLD/EUR")
    states = [[early, replace(late, status="open")], [early, late]]
    history = order_history.OrderHistory(client._brokers, client.network.assets[0], client._owner)
    history._with_requests, history._changed = AsyncMock(), AsyncMock(side_effect=states)
    history._note = Mock(return_value=[hl.wire.Id.parse(order.id)])
    monkeypatch.setattr(order_history, "follow", two_commits)
    assert [it async for it in history.watch(None, Instant.now())] == [*states[0], late]


async def test_an_order_stays_open_when_the_bond_of_its_client_id_comes_back(
    trader: NewTrader, monkeypatch: pytest.MonkeyPatch
) -> None:
    def with_bond_returned(
        history: order_history.OrderHistory, link: Link[chains.Commit], is_later: bool
    ) -> list[hl.wire.Id]:
        change = link.value.change
        receipts = (record for record in change.records if isinstance(record, r.Escrowed))
        bonds = (r.Released(receipt.id, receipt.owner, 1) for receipt in receipts)
        commit = replace(link.value, change=replace(change, records=(*change.records, *bonds)))
        return note(history, replace(link, value=commit), is_later)

    client, note = await trader(), order_history.OrderHistory._note
    monkeypatch.setattr(order_history.OrderHistory, "_note", with_bond_returned)
    await client.create_orders([ask(2000, "mine")])
    assert [order.status for order in await client.fetch_orders(MARKET)] == ["open"]
    assert not await client.fetch_orders(MARKET, ended=True)
