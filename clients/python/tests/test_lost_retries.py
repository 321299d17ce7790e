"""The id of a retry that never arrived leads its sender to the first try."""

from functools import partial

import pytest
from conftest import NewTrader
from liar import (
    Liar,
)
from test_refused_retry import MARKET, bid, lost_bid

import harbourline as hl


@pytest.mark.parametrize("way", ["cancel", "reduce", "edit"])
async def test_a_lost_retry_is_still_followed_once_a_third_try_has_been_answered(
    trader: NewTrader, liar: Liar, way: str
) -> None:
    client = await trader([liar.url])
    first = await bid(client)
    (other, _), (retry, _) = await lost_bid(client, liar, 990), await lost_bid(client, liar)
    assert (await bid(client)).id == first.id
    with pytest.raises(hl.OrderNotFound):
        await client.cancel_order(other)
    expected = []
    if way == "cancel":
        await client.cancel_order(retry)
    elif way == "reduce":
        await client.reduce_order(retry, MARKET, "0.5")
        expected = [(first.id, 0.5)]
    else:
        edit = partial(client.edit_order, retry, MARKET, "limit", "buy", 2, client_id="edit")
        expected = [((await edit()).id, 2)]
        assert (await edit()).id == expected[0][0]
    assert [(it.id, float(it.amount)) for it in await client.fetch_open_orders()] == expected


async def test_an_edit_by_the_id_of_a_lost_retry_replaces_the_first_try(
    trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url])
    await bid(client)
    retry, _ = await lost_bid(client, liar)
    new = await client.edit_order(retry, MARKET, "limit", "buy", price=980)
    assert [it.id for it in await client.fetch_open_orders()] == [new.id]


async def test_a_timeout_names_the_client_id_by_which_another_program_takes_the_order_back(
    trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url], timeout=2)
    first = await bid(client)
    liar.lose_answers()
    with pytest.raises(hl.OutcomeUnknown, match="with a client id, cancel it by that"):
        await bid(client)
    liar.heal()
    async with hl.Client(client.network, [liar.url], client._key) as other:
        assert (await other.reduce_order_by_client_id("b", MARKET, "0.5")).id == first.id
        assert (await other.cancel_order_by_client_id("b")).id == first.id
        for name in ("b", "unused"):
            with pytest.raises(hl.OrderNotFound):
                await other.cancel_order_by_client_id(name, MARKET)


async def test_the_id_of_an_order_whose_client_id_was_used_leads_to_no_other(
    trader: NewTrader,
) -> None:
    client = await trader()
    live = await client.create_order(MARKET, "limit", "buy", 1, 1000, client_id="c")
    other = hl.OrderRequest(MARKET, "buy", 2, 1000, client_id="c")
    placing = client.start_order(other)
    with pytest.raises(hl.DuplicateId):
        await placing.answer()
    with pytest.raises(hl.OrderNotFound):
        await client.cancel_order(str(placing.id))
    assert [it.id for it in await client.fetch_open_orders()] == [live.id]


@pytest.mark.parametrize("way", ["cancel", "reduce"])
async def test_nor_does_it_if_that_answer_was_lost(trader: NewTrader, liar: Liar, way: str) -> None:
    client = await trader([liar.url], timeout=2)
    place = partial(client.create_order, MARKET, "limit", "buy", price=1000, client_id="c")
    live = await place(1)
    liar.lie = lambda _: None
    with pytest.raises(hl.OutcomeUnknown) as unknown:
        await place(2)
    liar.heal()
    id = unknown.value.id
    with pytest.raises(hl.OrderNotFound):
        await (
            client.cancel_order(id) if way == "cancel" else client.reduce_order(id, MARKET, "0.5")
        )
    assert [(it.id, it.amount) for it in await client.fetch_open_orders()] == [(live.id, 1)]


async def test_nor_does_it_if_that_order_never_arrived(trader: NewTrader, liar: Liar) -> None:
    client = await trader([liar.url])
    live = await client.create_order(MARKET, "limit", "buy", 2, 1000, client_id="b")
    smaller, _ = await lost_bid(client, liar)
    await client.cancel_orders([smaller], return_errors=True)
    assert [it.id for it in await client.fetch_open_orders()] == [live.id]


async def test_the_id_of_an_order_that_was_turned_down_leads_to_no_other(
    trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url])
    place = partial(client.create_order, MARKET, "limit", "buy", price=1000, client_id="b")
    with pytest.raises(hl.InsufficientFunds) as refusal:
        await place(10**9)
    live = await place(1)
    with pytest.raises(hl.OrderNotFound):
        await client.cancel_order(refusal.value.id)
    assert [it.id for it in await client.fetch_open_orders()] == [live.id]
