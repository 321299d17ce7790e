"""No broker that is silent, slow or odd decides a call, or spoils the next."""

import asyncio
import time
from contextlib import suppress
from typing import Any

import pytest
from aiohttp import web
from conftest import Dev, NewTrader
from liar import Liar, holding

import harbourline as hl
from harbourline import records as r
from harbourline import sending, survey, wire
from harbourline.brokers import Brokers
from harbourline.clock import Instant
from harbourline.passes import Pass, Passes
from harbourline.postcard import decode
from harbourline.questions import OfCommit, OfRead
from harbourline.steps import Decided, Fill, FillId, Party, Stage, Terms, Trade
from harbourline.transport import BrokerError, Transport

MARKET = "BTC/EUR"


class Scripted(Brokers):
    """Each broker answers, is silent or down, answers late, or fails with the code given."""

    def __init__(self, dev: Dev, scripts: list[str], timeout: float, patience: float) -> None:
        self.scripts = {f"http://{n}": script for n, script in enumerate(scripts)}
        super().__init__(dev.network, [*self.scripts], timeout, patience)
        self._survey.refresh = lambda: None

    async def attempt(self, url: str) -> str:
        script = self.scripts[url]
        await asyncio.sleep({"silent": 600, "late": 0.2}.get(script, 0))
        if script == "down":
            raise ConnectionRefusedError
        if script not in ("answers", "late"):
            raise BrokerError({"code": script})
        return url


@pytest.mark.parametrize(("deniers", "silent"), [(1, 3), (2, 1), (3, 3), (3, 1)])
async def test_history_has_ended_only_if_most_brokers_say_so(
    dev: Dev, deniers: int, silent: int
) -> None:
    brokers = Scripted(dev, ["not_found"] * deniers + ["silent"] * silent, 1, 0.01)
    with pytest.raises(hl.Unavailable) as raised:
        await brokers.race(brokers.attempt)
    assert isinstance(raised.value, hl.HistoryAway) == ((deniers, silent) == (3, 1))
    assert not isinstance(raised.value, hl.NotKept)


@pytest.mark.parametrize(
    ("code", "liars"), [("private", 2), ("private", 7), ("not_found", 3), ("history_away", 3)]
)
async def test_liars_do_not_outvote_a_slow_broker(dev: Dev, code: str, liars: int) -> None:
    brokers = Scripted(dev, [code] * liars + ["late"], 600, 0.01)
    for _ in range(2):
        brokers.urls.sort()
        assert await brokers.race(brokers.attempt) == f"http://{liars}"


async def test_liars_do_not_outvote_a_broker_that_fails_at_first(dev: Dev) -> None:
    brokers = Scripted(dev, ["private", "private", "catching_up"], 600, 0.01)
    asyncio.get_running_loop().call_later(0.5, brokers.scripts.update, {"http://2": "answers"})
    assert await brokers.race(brokers.attempt) == "http://2"


async def test_a_silent_broker_holds_up_the_end_of_history_once_until_it_answers(dev: Dev) -> None:
    brokers = Scripted(dev, ["not_found"] * 3 + ["silent"], 4, 0.01)
    with pytest.raises(hl.HistoryAway):
        await brokers.race(brokers.attempt)
    with pytest.raises(hl.HistoryAway):
        await asyncio.wait_for(brokers.apart().race(brokers.attempt), 3)
    for script in ("answers", "late"):
        brokers.scripts["http://3"] = script
        brokers.urls.sort()
        assert await brokers.race(brokers.attempt) == "http://3"


@pytest.mark.parametrize(("deniers", "other"), [(2, "down"), (7, "down"), (7, "silent")])
async def test_one_broker_that_is_away_does_not_hold_up_the_end_of_history(
    dev: Dev, deniers: int, other: str
) -> None:
    brokers = Scripted(dev, [other] + ["not_found"] * deniers, 600, 0.05)
    with pytest.raises(hl.NotKept if deniers > len(dev.network.assets) else hl.HistoryAway):
        await asyncio.wait_for(brokers.race(brokers.attempt), 30)


@pytest.mark.parametrize("honest", ["down", "silent", "history_away", "not_found"])
async def test_a_liar_in_each_group_cannot_have_history_called_pruned(
    dev: Dev, honest: str
) -> None:
    brokers = Scripted(dev, ["not_found"] * len(dev.network.assets) + [honest], 2, 0.01)
    with pytest.raises(hl.NotKept if honest == "not_found" else hl.HistoryAway):
        await brokers.race(brokers.attempt)


@pytest.mark.parametrize(("deniers", "down"), [(0, 1), (1, 1), (2, 2)])
async def test_brokers_that_are_down_deny_nothing(dev: Dev, deniers: int, down: int) -> None:
    brokers = Scripted(dev, ["not_found"] * deniers + ["down"] * down, 1, 0.01)
    with pytest.raises(hl.Unavailable) as raised:
        await brokers.race(brokers.attempt)
    assert not isinstance(raised.value, hl.NotKept | hl.HistoryAway)


async def test_two_liars_do_not_make_an_account_private(dev: Dev) -> None:
    brokers = Scripted(dev, ["private", "private", "late"], 30, 1)
    assert await brokers.race(brokers.attempt) == "http://2"


async def test_each_silent_broker_costs_the_same_time(dev: Dev) -> None:
    brokers = Scripted(dev, ["silent"] * 12 + ["answers"], 20, 0.05)
    assert await brokers.apart().race(brokers.attempt) == brokers.urls[0] == "http://12"


async def test_a_call_that_is_given_up_leaves_its_silent_broker_last(dev: Dev) -> None:
    brokers = Scripted(dev, ["silent", "answers"], 30, 2)
    with suppress(TimeoutError):
        await asyncio.wait_for(brokers.race(brokers.attempt), 0.5)
    assert brokers.urls == ["http://1", "http://0"]


async def test_an_odd_header_or_a_redirect_is_the_brokers_fault(dev: Dev, liar: Liar) -> None:
    async def padded(request: web.Request) -> web.Response:
        assert request.transport
        head = b"HTTP/1.1 200 OK\r\nContent-Length: " + b"0" * 5000 + b"2\r\n\r\n"
        request.transport.write(head + b"{}")
        request.transport.close()
        return web.Response()

    async def redirect(_: web.Request) -> web.Response:
        raise web.HTTPFound(dev.urls[0] + "/v1/stream")

    liar.instead = {"/depth": padded, "/stream": redirect}
    async with hl.Reader(dev.network, [liar.url, dev.urls[0]], patience=20) as reader:
        assert (await reader.fetch_order_book(MARKET)).symbol == MARKET
        with pytest.raises(BrokerError, match="redirect"):
            async with reader._brokers.transport.subscribe(liar.url, {}):
                pass


async def test_slow_answers_about_the_members_count(
    dev: Dev, liar: Liar, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def slowly(request: web.Request) -> web.Response:
        await asyncio.sleep(0.3)
        return await liar.relay(request)

    monkeypatch.setattr(survey, "_SECONDS", 0.1)
    liar.instead["/handovers"], liar.lies_about_members = slowly, True
    async with hl.Reader(dev.network, [liar.url]) as reader:
        assert (await reader.fetch_order_book(MARKET)).symbol == MARKET


@pytest.mark.parametrize("wrong_by", [-1_800_000, 1_800_000])
def test_one_wrong_group_of_two_does_not_date_a_pass(dev: Dev, wrong_by: int) -> None:
    passes, now = Passes(dev.network, Transport(), (hl.Key.generate(), None), None), Instant.now()
    passes.clocks.answered(0, now.wall, now)
    passes.clocks.answered(1, now.wall + wrong_by, now)
    until = decode(Pass, bytes.fromhex(passes._sign(0, OfCommit(0, 1)))).leave.until
    assert abs(until - now.wall - 120_000) < 60_000
    until = decode(Pass, bytes.fromhex(passes._sign(0, OfRead((0, 1), bytes(32))))).leave.until
    assert 60_000 < until - now.wall < 1_380_000


async def test_two_brokers_that_call_a_group_unreachable_keep_no_cancel_from_the_others(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    async def deny(_: web.Request) -> web.Response:
        answer = {"status": "unknown", "error": {"code": "group_unreachable"}}
        return web.json_response({"answers": [answer], "evidence": []})

    twin = liar.url.replace("http://", "HTTP://")
    client = await trader([liar.url, twin, dev.urls[0]])
    order = await client.create_order(MARKET, "limit", "sell", 1, 9000)
    client._brokers.urls.sort(key=lambda url: url == dev.urls[0])
    liar.instead["/requests"] = deny
    assert (await client.cancel_order(order.id)).released_lots > 0


async def test_a_cancel_runs_though_the_members_cannot_be_confirmed(
    trader: NewTrader, liar: Liar
) -> None:
    async def silence(_: web.Request) -> web.Response:
        return web.Response()

    client = await trader([liar.url])
    order = await client.create_order(MARKET, "limit", "sell", 1, 9000)
    liar.instead["/handovers"], liar.lies_about_members = silence, True
    client._brokers.timeout = 1
    client._brokers._roster.confirmed_at = None
    client._brokers.clocks.forget(0)
    with pytest.raises(hl.OutcomeUnknown):
        await client.cancel_order(order.id)
    del liar.instead["/handovers"]
    client._brokers.timeout = 10
    assert await client.fetch_open_orders() == []


async def test_the_rest_of_a_batch_ends_once_its_group_is_out_of_reach(
    dev: Dev, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def cut_off(_: object, items: list[Any], sequence: int) -> list[Any]:
        sent.append(sequence)
        await asyncio.sleep(0.01)
        return [hl.CutOff("", unsigned, "")] * len(items)

    unsigned = wire.SignedRequest(wire.Request(bytes(32), None, 1, 0, ()), bytes(64))
    sent: list[int] = []
    monkeypatch.setattr(sending.Sender, "_run", cut_off)
    async with hl.Client(dev.network, dev.urls, hl.Key.generate()) as client:
        outcomes = await client.batch([(1, wire.CancelAll(None))] * 3000)
    assert len(sent) == 4
    assert [type(it) for it in outcomes] == [hl.CutOff] * 1024 + [hl.Unavailable] * 1976


@pytest.mark.parametrize("is_enclosed", [False, True])
async def test_a_huge_record_does_not_hold_up_other_tasks(
    dev: Dev, trader: NewTrader, liar: Liar, is_enclosed: bool
) -> None:
    client = await trader([liar.url])
    await client.fetch_balance(["BTC"])
    huge = dev.certify(0, 1, r.Depth(0, 1, None, (r.Level(1, 1),) * 200_000, ()))
    fill, party = FillId(0, 1), Party(wire.Id(0, 0, bytes(16)), bytes(32))
    terms = Terms(fill, (Trade(0, 0, wire.Side.BUY, 1, 1, party, party, False),))
    decided = dev.certify(0, 2, r.Sent(1, 1, 0, Fill(fill, Decided(None, (), (huge,)))))
    filled = dev.certify(0, 3, r.Filled(terms, (wire.Ref(0, 2, 0),), Stage.SETTLED, 0))
    answer = holding([huge, decided, filled] if is_enclosed else [huge])
    on_the_loop, in_all = time.thread_time(), time.process_time()
    evidence = await client._brokers.verify(answer)
    with pytest.raises(hl.Forged):
        evidence.proofs.certify(wire.Ref(0, 3, 0))
    assert len(evidence.records) == len(answer["evidence"])
    assert time.thread_time() - on_the_loop < (time.process_time() - in_all) / 2
