"""No broker that is silent, slow or odd decides a call. Each may lie about its seat."""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AsyncExitStack, aclosing, suppress
from functools import partial

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server
from conftest import Dev, NewTrader
from forger import cut
from liar import (
    Call,
    Handler,
    Json,
    Liar,
    Lie,
    after,
    changing,
    denying,
    keeping,
    lying,
    parts,
    records,
    silence,
)

import harbourline as hl
from harbourline._native import LARGEST_FRAME

MARKET = "BTC/EUR"
Brokers = Callable[..., Awaitable[list[str]]]


@pytest.fixture
async def brokers(dev: Dev) -> AsyncIterator[Brokers]:
    """Makes one for each script: "down", "mute", or what it does with a fetch of history."""
    async with AsyncExitStack() as stack:

        async def make(*scripts: str | Handler) -> list[str]:
            urls = []
            for script in scripts:
                liar = await stack.enter_async_context(lying(dev.urls[len(urls) % 12]))
                urls.append(f"{dev.urls[0]}/{len(urls)}" if script == "down" else liar.url)
                if script == "mute":
                    liar.lie = lambda _: None
                liar.instead["Account"] = denying(script) if isinstance(script, str) else script
            return urls

        yield make


async def last_change(client: hl.Client) -> hl.Change:
    async with aclosing(client.fetch_history("EUR")) as changes:
        return await anext(changes)


@pytest.mark.parametrize(
    ("lie", "liars", "delay"),
    [
        *[(lie, 3, 3) for lie in ("private", "pruned", "away")],
        *[("private", liars, 3) for liars in (2, 7, 15)],
        ("private", 7, 0.2),
        ("pruned", 7, 3),
        ("private", 2, 7),
    ],
)
async def test_liars_do_not_outvote_a_slow_broker(
    trader: NewTrader, brokers: Brokers, lie: str, liars: int, delay: float
) -> None:
    client = await trader(await brokers(*[lie] * liars, after(delay)))
    for _ in range(2):
        assert (await last_change(client)).balance.total == 100_000


@pytest.mark.parametrize("failures", [1, 5])
async def test_liars_do_not_outvote_a_broker_that_fails_at_first(
    trader: NewTrader, brokers: Brokers, failures: int
) -> None:
    async def catch_up(call: Call) -> None:
        calls.append(call)
        await (
            call.relay()
            if calls[failures:]
            else call.reply({"Busy": {"token": call.body["token"]}})
        )

    calls = list[Call]()
    await last_change(await trader(await brokers("private", "private", catch_up)))


@pytest.mark.parametrize("why", ["catching_up", "overloaded"])
async def test_nor_one_that_fails_for_half_a_second(
    trader: NewTrader, brokers: Brokers, why: str
) -> None:
    async def catch_up(call: Call) -> None:
        times.append(time.monotonic())
        await (call.relay() if times[-1] > times[0] + 0.5 else call.deny(why))

    times = list[float]()
    await last_change(await trader(await brokers("private", "private", catch_up)))


@pytest.mark.parametrize(
    ("deniers", "others", "error"),
    [
        (3, ["pruned"], hl.NotKept),
        (12, [], hl.NotKept),
        (7, ["down"], hl.NotKept),
        (7, [silence], hl.NotKept),
        (3, ["down"], hl.HistoryAway),
        (3, ["mute"], hl.HistoryAway),
        (3, [silence], hl.HistoryAway),
        (3, ["away"], hl.HistoryAway),
        (2, ["down"], hl.HistoryAway),
        (1, [silence] * 3, hl.HistoryAway),
        (0, ["down"], hl.Unavailable),
    ],
)
async def test_history_is_called_pruned_only_on_an_honest_brokers_word(
    trader: NewTrader, brokers: Brokers, deniers: int, others: list[str | Handler], error: type
) -> None:
    """Each of the three groups may have a liar."""
    client = await trader(await brokers(*["pruned"] * deniers, *others), timeout=15)
    with pytest.raises(hl.Unavailable) as raised:
        await last_change(client)
    assert raised.type is error


@pytest.mark.parametrize("was_waited_out", [False, True])
async def test_nor_one_that_is_down_for_seven_seconds(
    dev: Dev, trader: NewTrader, brokers: Brokers, was_waited_out: bool
) -> None:
    async with lying(dev.urls[3]) as honest:
        client = await trader([*await brokers("private", "private"), honest.url], timeout=10)
        if was_waited_out:
            honest.go_down()
            with pytest.raises(hl.Private):
                await last_change(client)
            honest.is_down = False
            await until_served(client)
        client._set_timeout(120)
        honest.go_down()
        asyncio.get_running_loop().call_later(7, setattr, honest, "is_down", False)
        assert (await last_change(client)).balance.total == 100_000


async def until_served(client: hl.Client) -> None:
    async with asyncio.timeout(60):
        while True:
            with suppress(hl.Private):
                await last_change(client)
                return


@pytest.mark.parametrize("other", ["down", "mute", silence])
async def test_a_broker_that_does_not_answer_is_waited_out_only_once_and_leaves_doubt(
    trader: NewTrader, brokers: Brokers, other: str | Handler
) -> None:
    client = await trader(await brokers(*["private"] * 4, other), timeout=10)
    for timeout in (10, 3600):
        client._set_timeout(timeout)
        with pytest.raises(hl.Private, match="the others have not answered"):
            await asyncio.wait_for(last_change(client), 30)


async def test_the_word_of_all_brokers_leaves_none(trader: NewTrader, brokers: Brokers) -> None:
    client = await trader(await brokers(*["private"] * 3), timeout=3600)
    with pytest.raises(hl.Private, match="the brokers turned it down"):
        await asyncio.wait_for(last_change(client), 30)


async def test_the_one_broker_that_answers_is_found(trader: NewTrader, brokers: Brokers) -> None:
    await last_change(await trader(await brokers(*["mute"] * 12, Call.relay)))


@pytest.mark.parametrize("path", ["redirect", "nonsense", "huge", "text"])
async def test_a_redirect_or_nonsense_is_the_brokers_fault(dev: Dev, liar: Liar, path: str) -> None:
    async def serve(request: web.Request) -> web.WebSocketResponse:
        if path == "redirect":
            raise web.HTTPFound(liar.url + "/v1/session")
        await (socket := web.WebSocketResponse()).prepare(request)
        size = LARGEST_FRAME + 1 if path == "huge" else 9
        await (socket.send_str("{}") if path == "text" else socket.send_bytes(bytes(size)))
        await socket.receive()
        return socket

    (app := web.Application()).add_routes([web.get("/v1/session", serve)])
    async with (
        Server(app) as odd,
        hl.Reader(dev.network, [str(odd.make_url("")), dev.urls[0]]) as it,
    ):
        assert (await it.fetch_order_book(MARKET)).symbol == MARKET
    assert liar.handshakes == []


@pytest.mark.parametrize("tif", ["IOC", "PO"])
async def test_a_cancel_waits_for_no_stuck_request_of_its_batch(
    trader: NewTrader, liar: Liar, tif: hl.results.TimeInForceName
) -> None:
    async def only_cancels(call: Call) -> None:
        if call.form != "Sealed":
            await call.relay()

    client = await trader([liar.url])
    old = await client.create_order(MARKET, "limit", "buy", 1, 10)
    liar.instead["request"] = only_cancels
    orders = [hl.OrderRequest(MARKET, "buy", "0.001", 10, tif)] * 2048
    batch = asyncio.ensure_future(client.batch([*orders, hl.CancelRequest(old.id)]))
    async with asyncio.timeout(8):
        while await client.fetch_open_orders_by_id([old.id]):  # noqa: ASYNC110
            await asyncio.sleep(0.05)
    batch.cancel()


async def test_orders_do_not_overtake_the_cancels_that_free_their_funds(trader: NewTrader) -> None:
    client, asks = await trader(), [hl.OrderRequest(MARKET, "sell", "0.02", 9000, "PO")] * 100
    cancels = [hl.CancelRequest(it.id) for it in await client.create_orders(asks)]
    outcomes = await client.batch([*cancels, *asks])
    assert [type(it) for it in outcomes] == [hl.Cancellation] * 100 + [hl.Order] * 100


@pytest.mark.parametrize("count", [4, 15])
async def test_liars_do_not_keep_an_order_from_an_honest_broker(
    dev: Dev, trader: NewTrader, count: int
) -> None:
    async with AsyncExitStack() as stack:
        liars = [await stack.enter_async_context(lying(dev.urls[n % 12])) for n in range(count)]
        for liar in liars:
            liar.instead["request"] = denying("overloaded")
        client = await trader([*(it.url for it in liars), dev.urls[0]])
        await client.fetch_balance()
        for _ in range(3):
            assert (await client.create_order(MARKET, "limit", "buy", 1, 10)).status == "open"


async def test_no_liar_hides_the_claims_on_an_offer_that_has_ended(
    dev: Dev, trader: NewTrader
) -> None:
    maker, taker = await trader(), await trader()
    offer = await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    for _ in range(2):
        await taker.create_order(MARKET, "limit", "buy", "0.1", 1000, time_in_force="IOC")
    await maker.cancel_order(offer.id)
    hide = keeping(lambda it: all(parts(record)[0] != "Claimed" for record in records(it)))

    def hiding_in_searches(liar: Liar) -> Lie:
        def lie(message: Json) -> Json:
            kind, body = parts(message)
            tokens = [it.body["token"] for it in liar.calls("Mentions")]
            return hide(message) if kind == "Fetched" and body["token"] in tokens else message

        return lie

    async with AsyncExitStack() as stack:
        liars = [await stack.enter_async_context(lying(url)) for url in dev.urls[:5]]
        for liar in liars:
            liar.lie = hiding_in_searches(liar)
        with pytest.raises(hl.CannotTell):
            await (await trader([liars[0].url])).fetch_claims(offer.id)
        reader = await trader([*(it.url for it in liars), dev.urls[5]])
        assert len(await reader.fetch_claims(offer.id)) == 2


async def test_two_liars_do_not_outvote_a_slow_broker_about_a_balance(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    async with lying(dev.urls[0]) as one, lying(dev.urls[8]) as other:
        client = await trader([one.url, other.url, liar.url])
        one.instead["Holdings"] = other.instead["Holdings"] = denying("private")
        liar.instead["Holdings"] = after(3)
        assert (await client.fetch_balance(["EUR"]))["EUR"].total == 100_000
        assert one.calls("Holdings")


async def test_two_brokers_that_call_a_group_unreachable_keep_no_cancel_from_the_others(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    async with lying(dev.urls[0]) as other:
        client = await trader([liar.url, other.url, dev.urls[1]])
        order = await client.create_order(MARKET, "limit", "sell", 1, 9000)
        liar.instead["request"] = other.instead["request"] = denying("group_unreachable")
        assert (await client.cancel_order(order.id)).released_lots == 1000
        assert liar.calls("request")[1:] or other.calls("request")


async def test_an_answer_does_not_wait_for_a_stuck_call_in_its_request(
    trader: NewTrader, liar: Liar
) -> None:
    async def hide_the_last(call: Call) -> None:
        if call.ids[1:] and not stuck:
            stuck.append(call.ids[-1]["tag"])
        await call.relay()

    def is_shown(record: Json) -> bool:
        return not any(tag in str(record) for tag in stuck)

    client, stuck = await trader([liar.url]), list[str]()
    ask = partial(client.create_order, MARKET, "limit", "sell", "0.1", 9000, time_in_force="PO")
    liar.instead["request"] = hide_the_last
    liar.lie = changing(lambda all: [part for it in all for part in cut(it, is_shown)])
    waiting = {asyncio.ensure_future(ask()) for _ in range(10)}
    while len(waiting) > 1:
        done, waiting = await asyncio.wait(waiting, return_when=asyncio.FIRST_COMPLETED)
        assert {it.result().status for it in done} == {"open"}
    liar.heal()
    (last,) = await asyncio.gather(*waiting)
    assert (last.status, [last.id.split("-")[2]]) == ("open", stuck)


async def test_a_long_batch_ends_once_its_group_is_out_of_reach(
    trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url], timeout=2)
    await client.fetch_balance()
    liar.instead["request"] = silence
    asks = [hl.OrderRequest(MARKET, "sell", "0.001", 9000, "PO")] * 3000
    outcomes = await asyncio.wait_for(client.batch(asks), 60)
    sent = {id["tag"] for call in liar.calls("request") for id in call.ids}
    unknown = {it.id.split("-")[2] for it in outcomes if isinstance(it, hl.OutcomeUnknown)}
    assert set() < sent <= unknown
    assert len(unknown) + sum(isinstance(it, hl.Unavailable) for it in outcomes) == 3000


@pytest.mark.parametrize("repeated", ["Welcome", "Extracts"])
async def test_a_broker_that_repeats_itself_and_never_closes_is_left(
    dev: Dev, trader: NewTrader, liar: Liar, repeated: str
) -> None:
    async def babble(call: Call) -> None:
        await call.relay()
        while not (words := [it for it in liar.seen if repeated in it]):  # noqa: ASYNC110
            await asyncio.sleep(0.005)
        liar.lie, honest.is_down = lambda _: None, False
        while True:
            await call.reply(words[0])
            await asyncio.sleep(0.005)

    async with lying(dev.urls[6]) as honest:
        honest.is_down, liar.instead["Subscribe"] = True, babble
        client, payer = await trader([liar.url, honest.url]), await trader()
        async with asyncio.timeout(60), aclosing(client.watch_account("EUR", 0)) as changes:
            for paid in range(4):
                assert (await anext(changes)).balance.total == 100_000 + paid
                await payer.transfer("EUR", 1, client.account)
    assert liar.calls("Subscribe")
