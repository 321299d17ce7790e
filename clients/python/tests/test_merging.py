"""Calls that share a request, and calls that go to a second broker early."""

import asyncio
import signal
from contextlib import aclosing
from typing import Any

import pytest
from aiohttp import web
from conftest import Dev, NewTrader
from liar import Json, Liar, extracts, holding
from test_brokers import Scripted

import harbourline as hl
from harbourline import brokers, sending, streams, wire

MARKET = "BTC/EUR"


def ask(client: hl.Client, amount: str = "0.001", **options: Any) -> asyncio.Task[hl.Order]:
    order = client.create_order(
        MARKET, "limit", "sell", amount, 9000, time_in_force="PO", **options
    )
    return asyncio.ensure_future(order)


def posted(liar: Liar) -> list[int]:
    return [len(seen["answers"]) for seen in liar.seen if "answers" in seen]


async def test_calls_share_a_request_and_each_has_its_own_result(
    trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url])
    calls = [ask(client, f"0.00{n}") for n in range(1, 10)] + [ask(client, "50")]
    *orders, too_large = await asyncio.gather(*calls, return_exceptions=True)
    assert [str(order.amount) for order in orders] == [f"0.00{n}" for n in range(1, 10)]
    assert isinstance(too_large, hl.InsufficientFunds)
    liar.seen.clear()
    edits = (client.edit_order(it.id, MARKET, "limit", "sell", "0.01", 8000) for it in orders)
    assert {it.time_in_force for it in await asyncio.gather(*edits)} == {"PO"}
    assert [len(seen["answers"]) for seen in liar.seen] == [9]
    with pytest.raises(hl.OrderNotFound):
        await client.edit_order(orders[0].id, MARKET, "limit", "sell", "0.01", 7000)


async def test_a_stop_parts_the_calls_before_it_from_those_after(trader: NewTrader) -> None:
    client = await trader()
    await ask(client)
    before, stop, after = (
        ask(client),
        asyncio.ensure_future(client.cancel_all_orders(MARKET)),
        ask(client),
    )
    await asyncio.wait([before, stop, after])
    assert before.exception() is None or before.exception().reason == "stopped"
    assert [order.id for order in await client.fetch_open_orders()] == [after.result().id]


async def test_a_call_that_is_given_up_before_it_is_signed_is_left_out(
    trader: NewTrader, liar: Liar
) -> None:
    async def held(request: web.Request) -> web.Response:
        unwanted.cancel()
        return await liar.relay(request)

    client, liar.instead["/balances"] = await trader([liar.url]), held
    unwanted, wanted = ask(client), ask(client)
    order = await wanted
    assert [it.id for it in await client.fetch_open_orders()] == [order.id]
    assert posted(liar) == [1]


async def test_an_answer_does_not_wait_for_a_stuck_call_in_its_request(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    def without_the_second(answer: Json) -> Json:
        evidence = client._brokers.verifier.verify(extracts(answer))
        first = hl.wire.Id.parse(answer["answers"][0]["id"])
        return answer | holding(evidence.proofs.cut(evidence.said[first]))

    client = await trader([liar.url])
    await ask(client)
    liar.lie = lambda it: without_the_second(it) if "answers" in it else {"evidence": []}
    first, second = ask(client), ask(client)
    assert (await first).status == "open"
    assert not second.done()
    liar.lie = lambda answer: answer
    assert (await second).status == "open"


async def test_a_late_call_passes_a_frozen_firm_within_one_patience(
    dev: Dev, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def first(tasks: Any, seconds: float) -> Any:
        waits.append(seconds)
        return await wait(tasks, 0.05)

    waits, wait, firms = list[float](), brokers._first, Scripted(dev, ["answers"] * 5, 600, 100)
    await firms.race(firms.attempt, kind="a call")
    firms.scripts |= dict.fromkeys(firms.urls[:4], "silent")
    monkeypatch.setattr(brokers, "_first", first)
    assert await firms.race(firms.attempt, kind="a call") == firms.urls[0] == "http://4"
    assert sum(waits[:4]) < firms.patience


async def test_a_host_that_has_failed_is_tried_last(dev: Dev) -> None:
    async def attempt(url: str) -> str:
        tried.append(url)
        await asyncio.sleep(600 if "frozen" in url else 0)
        return url

    tried, hosts = list[str](), Scripted(dev, ["answers"], 600, 0.05)
    hosts.configure([*(f"http://frozen:{n}" for n in range(4)), "http://a", "http://b"], 600)
    await hosts.race(attempt)
    assert tried[:2] == ["http://frozen:0", "http://a"]
    assert sorted(hosts.urls[:2]) == ["http://a", "http://b"]


async def test_a_stream_leaves_a_frozen_broker_before_its_next_read_of_the_head(
    dev: Dev, trader: NewTrader, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(streams, "_BETWEEN_READS", 600)
    payer, payee = await trader(), await trader([dev.urls[8], dev.urls[0]])
    async with aclosing(payee.watch_account("EUR", 0)) as changes:
        await anext(changes)
        dev.signal(8, signal.SIGSTOP)
        try:
            await payer.transfer("EUR", 1, payee.account)
            assert (await asyncio.wait_for(anext(changes), 60)).balance.total == 100_001
        finally:
            dev.signal(8, signal.SIGCONT)


async def test_a_stop_that_is_signed_late_ends_only_the_orders_before_it(
    trader: NewTrader, monkeypatch: pytest.MonkeyPatch
) -> None:
    client, prepare = await trader(), sending.Sender._prepare
    called, quoted = asyncio.Event(), asyncio.Event()

    async def slow_for_stops(sender: sending.Sender, items: list[sending.Item]) -> None:
        if isinstance(items[0][1], wire.CancelAll):
            called.set()
            await quoted.wait()
        await prepare(sender, items)

    monkeypatch.setattr(sending.Sender, "_prepare", slow_for_stops)
    await ask(client)
    stop = asyncio.ensure_future(client.cancel_all_orders(MARKET))
    await called.wait()
    later = await ask(client)
    quoted.set()
    await stop
    assert [order.id for order in await client.fetch_open_orders(MARKET)] == [later.id]
