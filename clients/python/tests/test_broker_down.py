"""A broker that is down, busy or stuck costs only time, where another way has the answer."""

import asyncio
import json
import signal
from collections.abc import AsyncIterator
from contextlib import ExitStack, aclosing, asynccontextmanager, suppress
from functools import partial

import pytest
from conftest import BINARY, Dev, NewTrader
from liar import Call, Liar, silence

import harbourline as hl

MARKET = "BTC/EUR"


@pytest.fixture(params=[1, 3])
async def maker(request: pytest.FixtureRequest, dev: Dev, trader: NewTrader) -> hl.Client:
    """No denial of so few brokers is believed."""
    return await trader([*dev.urls[::4][: request.param], f"{dev.urls[0]}/down"])


@pytest.mark.parametrize("reduced", [None, "0.5"])
@pytest.mark.parametrize("amount", [None, "0.4"])
async def test_a_repeated_edit_gets_its_first_answer(
    maker: hl.Client, amount: str | None, reduced: str | None
) -> None:
    old = await maker.create_order(MARKET, "limit", "sell", 1, 900)
    if reduced:
        await maker.reduce_order(old.id, MARKET, reduced)
    edit = partial(maker.edit_order, old.id, MARKET, "limit", "sell", amount, client_id="edit")
    first = await edit(910)
    assert (await edit(910)).id == first.id
    with pytest.raises(hl.DuplicateId):
        await edit(920)


async def test_an_edit_of_a_filled_order_is_told_so(maker: hl.Client, trader: NewTrader) -> None:
    old = await maker.create_order(MARKET, "limit", "sell", 1, 900)
    await (await trader()).create_order(MARKET, "limit", "buy", 1, 900, time_in_force="IOC")
    with pytest.raises(hl.OrderNotFound):
        await maker.edit_order(old.id, MARKET, "limit", "sell", None, 910, client_id="late")


@pytest.mark.parametrize("bought", [None, "0.5", "1"])
async def test_claims_are_listed(maker: hl.Client, trader: NewTrader, bought: str | None) -> None:
    offer = await maker.create_order(MARKET, "limit", "sell", 1, 900)
    if bought:
        taker = await trader()
        await taker.create_order(MARKET, "limit", "buy", bought, 900, time_in_force="IOC")
    places = [1] if bought else []
    assert [it.place for it in await maker.fetch_claims(offer.id)] == places
    await maker.cancel_all_orders()
    assert [it.place for it in await maker.fetch_claims(offer.id)] == places


async def test_a_proof_is_made(dev: Dev, trader: NewTrader) -> None:
    maker = await trader([*dev.urls[:2], f"{dev.urls[0]}/down"], timeout=4)
    offer = await maker.create_order(MARKET, "limit", "sell", 1, 900)
    claim = await (await trader()).create_order(MARKET, "limit", "buy", 1, 900, time_in_force="IOC")
    assert (await maker.prove("claims", offer.id, claim.id)).holds


async def test_the_receipt_of_an_order_that_has_yet_to_arrive_is_waited_for(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url, f"{dev.urls[0]}/down"])
    held = liar.hold_requests()
    placing = client.start_order(hl.OrderRequest(MARKET, "sell", 1, 900))
    await liar.until_asked("request")
    await liar.until_asked("Mentions")
    assert placing.id
    fetching = asyncio.ensure_future(client.fetch_receipt(placing.id))
    await liar.until_asked("Fate", len(liar.calls("Fate")) + 6)
    liar.heal()
    await liar.deliver(held[0])
    assert (await fetching).id == (await placing.answer()).id


async def test_a_started_orders_answer_waits_for_no_search(trader: NewTrader, liar: Liar) -> None:
    client = await trader([liar.url], timeout=600)
    liar.instead["Mentions"] = silence
    placing = client.start_order(hl.OrderRequest(MARKET, "sell", 1, 900))
    assert (await placing.receipt()).id == (await placing.answer()).id


async def test_one_busy_answer_of_the_only_broker_ends_no_fetch(
    trader: NewTrader, liar: Liar
) -> None:
    async def busy_once(call: Call) -> None:
        del liar.instead["Account"]
        await call.reply({"Busy": {"token": call.body["token"]}})

    client = await trader([liar.url])
    liar.instead["Account"] = busy_once
    assert [it.balance.total async for it in client.fetch_history("EUR")] == [100_000]
    assert not liar.instead


@pytest.mark.parametrize("what", ["market", "asset"])
async def test_a_new_name_has_the_whole_timeout_to_be_looked_up(
    trader: NewTrader, liar: Liar, what: str
) -> None:
    liar.go_down()
    client = await trader([liar.url], timeout=120)
    asyncio.get_running_loop().call_later(7, setattr, liar, "is_down", False)
    order = partial(client.create_order, "TIN/EUR", "limit", "buy", 1, 20)
    with pytest.raises(hl.BadRequest):
        await (order() if what == "market" else client.transfer("TIN", 1, client.account))


@asynccontextmanager
async def seatless(dev: Dev, via: str) -> AsyncIterator[str]:
    words = "broker", "--genesis", dev.genesis, "--http", "127.0.0.1:0", "--via", via
    broker = await asyncio.create_subprocess_exec(BINARY, *words, stderr=asyncio.subprocess.PIPE)
    try:
        assert broker.stderr
        yield "http://" + json.loads(await broker.stderr.readline())["http"]
    finally:
        broker.terminate()
        await broker.communicate()


async def test_a_broker_with_no_seat_moves_a_session_from_a_peer_that_censors(
    dev: Dev, trader: NewTrader, stack: ExitStack
) -> None:
    async with seatless(dev, "GOLD/0,EUR/0") as url:
        # So the session begins at the first peer.
        dev.signal(4, signal.SIGSTOP)
        stack.callback(dev.signal, 4, signal.SIGCONT)
        client = await trader([url], timeout=60)
        order = await client.create_order(MARKET, "limit", "sell", 1, 900)
        dev.signal(4, signal.SIGCONT)
        dev.inject(8, {"lie": "censor"})
        stack.callback(dev.inject, 8, {"lie": None})
        judge = hl.Client(dev.network, dev.urls[:4], client._key)
        async with asyncio.timeout(120), judge:
            while await judge.fetch_open_orders(MARKET):
                with suppress(hl.OutcomeUnknown, hl.Unavailable, hl.OrderNotFound):
                    await client.cancel_order(order.id)


async def test_a_seatless_broker_keeps_to_its_peers(
    dev: Dev, trader: NewTrader, stack: ExitStack
) -> None:
    async with seatless(dev, "GOLD/0") as url:
        client = await trader([url])
        await client.fetch_balance()
        dev.signal(8, signal.SIGSTOP)
        stack.callback(dev.signal, 8, signal.SIGCONT)
        async with hl.Client(dev.network, [url], client._key, timeout=8) as later:
            with pytest.raises(hl.Unavailable):
                await later.fetch_balance()


async def test_a_market_order_is_not_priced_from_a_watch_that_has_fallen_behind(
    trader: NewTrader, liar: Liar
) -> None:
    seller, buyer = await trader([liar.url], timeout=60), await trader()
    await buyer.create_order(MARKET, "limit", "buy", 1, 900)
    async with aclosing(seller.watch_order_book(MARKET)) as books:
        await anext(books)
        liar.lie = lambda _: None
        await buyer.create_order(MARKET, "limit", "buy", "0.5", 1200)
        selling = asyncio.create_task(seller.create_order(MARKET, "market", "sell", 1))
        await asyncio.sleep(0.3)
        liar.restart()
        assert [it.price for it in (await selling).trades] == [1200]
