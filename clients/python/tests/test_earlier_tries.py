"""Only an earlier try of the same action answers for a call, alone or in a batch."""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import Any

import pytest
from conftest import Dev, NewTrader
from liar import Call, Liar, silence

import harbourline as hl

MARKET = "BTC/EUR"


async def test_an_unsent_transfer_does_not_get_the_id_of_another_assets(
    trader: NewTrader, liar: Liar
) -> None:
    async def unless_of_btc(call: Call) -> None:
        if call.group != 0:
            await call.relay()

    liar.instead["Health"] = unless_of_btc
    client, payee = await trader([liar.url], timeout=2), hl.Key.generate().public
    await client.fetch_balance(["EUR"])
    liar.hold_requests()
    with pytest.raises(hl.OutcomeUnknown):
        await client.transfer("EUR", 1, payee, client_id="deal")
    with pytest.raises(hl.Unavailable):
        await client.transfer("BTC", 1, payee, client_id="deal")


async def test_an_unsent_order_does_not_get_the_id_of_another_action(
    trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url], timeout=2)
    await client.fetch_balance()
    liar.hold_requests()
    others = [
        hl.TransferRequest("EUR", 1, hl.Key.generate().public, client_id="a"),
        hl.OrderRequest(MARKET, "sell", 1, 90_000, client_id="a"),
        hl.OrderRequest("GOLD/EUR", "buy", 1, 10, client_id="a"),
        hl.OrderRequest(MARKET, "buy", 2, 10, client_id="a"),
    ]
    assert all(isinstance(it, hl.OutcomeUnknown) for it in await client.batch(others))
    liar.instead["Book"] = silence
    with pytest.raises(hl.Unavailable):
        await client.create_order(MARKET, "market", "buy", 1, client_id="a")
    (told,) = await client.create_orders([hl.OrderRequest(MARKET, "buy", 1, client_id="a")])
    assert isinstance(told, hl.Unavailable)


async def test_a_question_about_a_client_id_is_no_earlier_try(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url], timeout=2)
    async with hl.Client(dev.network, dev.urls, client._key) as earlier:
        old = await earlier.create_order(MARKET, "limit", "buy", 1, 50)
        terms = old.id, MARKET, "limit", "buy", None, 60
        new = await earlier.edit_order(*terms, client_id="edit")
    await client.fetch_balance()
    liar.hold_requests()
    with pytest.raises(hl.Unavailable):
        await client.edit_order(*terms, client_id="edit")
    liar.heal()
    assert (await client.edit_order(*terms, client_id="edit")).id == new.id


async def test_a_lost_retry_of_a_market_order_at_another_price_gets_the_first_answer(
    trader: NewTrader, liar: Liar
) -> None:
    maker, client = await trader(), await trader([liar.url])
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    await client.fetch_balance()
    held, buy = liar.hold_requests(), partial(client.create_order, MARKET, "market", "buy", "0.1")
    first = asyncio.ensure_future(buy(client_id="buy"))
    await liar.until_asked("request")
    await maker.create_order(MARKET, "limit", "sell", 1, 500)
    retry = asyncio.ensure_future(buy(client_id="buy"))
    async with asyncio.timeout(60):
        while all(it.ids == held[0].ids for it in held):  # noqa: ASYNC110
            await asyncio.sleep(0.01)
    liar.heal()
    await liar.deliver(held[0])
    assert (await retry).id == (await first).id


@pytest.mark.parametrize("arrives", [True, False])
async def test_a_batch_cancels_by_the_id_of_a_retry(
    trader: NewTrader, liar: Liar, arrives: bool
) -> None:
    client = await trader([liar.url], timeout=3)
    bid = partial(client.create_order, MARKET, "limit", "buy", 1, 50, client_id="bid")
    first, held = await bid(), liar.hold_requests()
    with pytest.raises(hl.OutcomeUnknown) as retry:
        await bid()
    liar.heal()
    if arrives:
        await liar.deliver(held[0])
    (told,) = await client.batch([hl.CancelRequest(retry.value.id)])
    assert isinstance(told, hl.Cancellation)
    assert (told.id, list(await client.fetch_open_orders())) == (first.id, [])


async def test_a_cancel_of_two_ended_orders_has_taken_back_neither(trader: NewTrader) -> None:
    client = await trader()
    bid = await client.create_order(MARKET, "limit", "buy", 1, 50, client_id="both")
    ask = await client.create_order(MARKET, "limit", "sell", 1, 90_000, client_id="both")
    await client.cancel_orders([bid.id, ask.id])
    with pytest.raises(hl.OrderNotFound):
        await client.cancel_order_by_client_id("both")


@pytest.mark.parametrize(("price", "own"), [("999.999", {"editId": "edit"}), ("1000", {})])
async def test_ccxt_repeats_an_edit_with_no_side_that_has_filled(
    trader: NewTrader, exchange: Callable[..., Any], price: str, own: dict[str, str]
) -> None:
    maker, other, named = await exchange(), await trader(), {"clientOrderId": "ask"}
    await other.create_order(MARKET, "limit", "buy", 1, 1000)
    await maker.create_order(MARKET, "limit", "sell", 1, 2000, named)
    edit = partial(maker.edit_order, None, MARKET, "limit", None, None, price, named | own)
    first = await edit()
    assert (first["filled"], (await edit())["id"]) == (1, first["id"])
