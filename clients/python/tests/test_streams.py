"""A stream catches up, changes broker or raises, whatever its broker does."""

import asyncio
import json
from contextlib import aclosing, suppress
from decimal import Decimal as D
from itertools import compress

import pytest
from aiohttp import web
from conftest import Dev, NewTrader
from liar import Json, Liar, Lie, extracts

import harbourline as hl
from harbourline import chains
from harbourline.transport import BrokerError

MARKET = "BTC/EUR"


async def make_changes(client: hl.Client, count: int) -> None:
    to = hl.Key.generate().public
    for _ in range(count):
        await client.transfer("EUR", 1, to)


async def sequences(client: hl.Client, after: int, count: int) -> list[int]:
    async with asyncio.timeout(60), aclosing(client.watch_account("EUR", after)) as changes:
        return [(await anext(changes)).balance.sequence for _ in range(count)]


LIES: dict[str, Lie] = {
    "a gap": lambda message: None if message["sequence"] == 2 else message,
    "silence": lambda _: None,
    "too old": lambda _: {"error": {"code": "resume_too_old"}},
}


@pytest.mark.parametrize("lie", LIES)
async def test_a_stream_has_no_gap(dev: Dev, trader: NewTrader, liar: Liar, lie: str) -> None:
    client = await trader([liar.url, dev.urls[6]], patience=20)
    await make_changes(client, 3)
    liar.lie = lambda message: LIES[lie](message) if "type" in message else message
    assert await sequences(client, 0, 4) == [1, 2, 3, 4]
    assert any("type" in message for message in liar.seen)


@pytest.mark.parametrize("repeated", ["resumed", "update"])
async def test_a_broker_that_repeats_itself_and_never_closes_is_left(
    dev: Dev, trader: NewTrader, liar: Liar, repeated: str
) -> None:
    async def babble(request: web.Request) -> web.WebSocketResponse:
        socket = web.WebSocketResponse(autoclose=False)
        await socket.prepare(request)
        async with liar.session.ws_connect(liar.honest + request.path) as upstream:
            await upstream.send_str(await socket.receive_str())
            while (message := await upstream.receive_json())["type"] != repeated:
                pass
        with suppress(ConnectionError):
            while True:
                await socket.send_json(message)
                await asyncio.sleep(0.005)
        return socket

    client, liar.instead["/stream"] = await trader([liar.url, dev.urls[6]], patience=20), babble
    await make_changes(client, 3)
    assert await sequences(client, 0, 4) == [1, 2, 3, 4]


async def test_a_long_gap_is_fetched_in_pages_from_whoever_serves_them(
    dev: Dev, trader: NewTrader, liar: Liar, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def never(_: web.Request) -> web.Response:
        raise web.HTTPServiceUnavailable

    async def one_at_a_time(request: web.Request) -> web.Response:
        pages.append(request.query["limit"])
        return await liar.relay(request.clone(rel_url=request.rel_url.update_query(limit=1)))

    monkeypatch.setattr(chains, "_MOST_PAGES_HELD", 2)
    monkeypatch.setattr(chains, "_LARGEST_PAGE", 16)
    client, pages = await trader([liar.url, dev.urls[6]], patience=20), list[str]()
    await make_changes(client, 99)
    liar.instead = {"/stream": never, "/history": one_at_a_time}
    assert await sequences(client, 2, 98) == list(range(3, 101))
    assert 0 < len(pages) < 20


async def test_a_gap_that_is_no_longer_kept_is_an_error(trader: NewTrader, liar: Liar) -> None:
    def pruned(answer: Json) -> Json:
        return answer if "balances" in answer else {"error": {"code": "not_found"}}

    client = await trader([liar.url], timeout=600)
    await make_changes(client, 2)
    liar.lie = pruned
    with pytest.raises(hl.NotKept):
        await sequences(client, 0, 1)


async def test_many_brokers_are_soon_found_to_lack_something(trader: NewTrader) -> None:
    """With a pause after each denial, the time would run out before all had been asked twice."""
    client, asked = await trader(timeout=5), list[str]()

    async def deny(url: str) -> None:
        asked.append(url)
        raise BrokerError({"code": "not_found"})

    with pytest.raises(hl.NotKept):
        await client._brokers.race(deny)
    assert sorted(asked) == sorted(client._brokers.urls * 2)


async def test_pruning_breaks_no_call_about_the_present(trader: NewTrader, liar: Liar) -> None:
    async def pruned(request: web.Request) -> web.Response:
        answer = json.loads((await liar.relay(request)).body)
        is_kept = [e.header.time > cut for e in extracts(answer)]
        if not any(is_kept):
            return web.json_response({"error": {"code": "not_found"}})
        return web.json_response({"evidence": [*compress(answer["evidence"], is_kept)]})

    maker, taker = await trader([liar.url], timeout=600), await trader()
    bid = await maker.create_order(MARKET, "limit", "buy", 1, 1000)
    await asyncio.sleep(0.01)
    cut, liar.instead["/history"] = bid.timestamp, pruned
    async with asyncio.timeout(60), aclosing(maker.watch_orders(MARKET)) as orders:
        waiting = asyncio.ensure_future(anext(orders))
        while sum(seen.get("type") == "resumed" for seen in liar.seen) < 2:  # noqa: ASYNC110
            await asyncio.sleep(0.01)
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
        while not any("type" in message for message in liar.seen):  # noqa: ASYNC110
            await asyncio.sleep(0.01)
        liar.lie = lambda _: None
        with pytest.raises(hl.Unavailable):
            await waiting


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
