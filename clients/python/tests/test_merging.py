"""Calls that share a request, and calls that go to a second broker early."""

import asyncio
import signal
from contextlib import aclosing
from typing import Any

import pytest
from conftest import Dev, NewTrader
from liar import (
    Call,
    Liar,
    after,
)

import harbourline as hl

MARKET = "BTC/EUR"


def ask(client: hl.Client, amount: str = "0.001", **options: Any) -> asyncio.Task[hl.Order]:
    order = client.create_order(
        MARKET, "limit", "sell", amount, 9000, time_in_force="PO", **options
    )
    return asyncio.ensure_future(order)


def posted(liar: Liar) -> int:
    """How many requests it has had, each counted once."""
    return len({str(call.message) for call in liar.calls("request")})


async def test_calls_share_a_request_and_each_has_its_own_result(
    trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url])
    calls = [ask(client, f"0.00{n}") for n in range(1, 10)] + [ask(client, "50")]
    *orders, too_large = await asyncio.gather(*calls, return_exceptions=True)
    assert [str(order.amount) for order in orders] == [f"0.00{n}" for n in range(1, 10)]
    assert isinstance(too_large, hl.InsufficientFunds)
    liar.asked.clear()
    edits = (client.edit_order(it.id, MARKET, "limit", "sell", "0.01", 8000) for it in orders)
    assert {it.time_in_force for it in await asyncio.gather(*edits)} == {"PO"}
    assert posted(liar) < 9
    assert liar.calls("Orders") == []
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
    async def held(call: Call) -> None:
        unwanted.cancel()
        await after(0.1)(call)

    client = await trader([liar.url])
    liar.instead = dict.fromkeys(("Locks", "Health", "Handovers"), held)
    unwanted, wanted = ask(client), ask(client)
    order = await wanted
    assert [it.id for it in await client.fetch_open_orders()] == [order.id]
    assert posted(liar) == 1


async def test_a_stream_leaves_a_frozen_broker(dev: Dev, trader: NewTrader) -> None:
    payer, payee = await trader(), await trader([dev.urls[8], dev.urls[0]])
    async with aclosing(payee.watch_account("EUR", 0)) as changes:
        await anext(changes)
        dev.signal(8, signal.SIGSTOP)
        try:
            await payer.transfer("EUR", 1, payee.account)
            assert (await asyncio.wait_for(anext(changes), 60)).balance.total == 100_001
        finally:
            dev.signal(8, signal.SIGCONT)
