"""A program can find its order and arm its switch, whatever another try or program has done."""

import asyncio
from contextlib import suppress

import pytest
from ccxt import ExchangeError
from conftest import Dev, NewTrader, ccxt_config
from liar import Liar
from test_refused_retry import bid, lost_bid

import harbourline as hl
import harbourline.ccxt.pro


async def named_try(client: hl.Client, amount: int = 1) -> str:
    """The id of one try, which has been answered."""
    placing = client.start_order(
        hl.OrderRequest("BTC/EUR", "buy", amount, 10, "PO", client_id="once")
    )
    with suppress(hl.DuplicateId):
        await placing.answer()
    assert placing.id
    return placing.id


async def test_a_retrys_id_finds_the_order_of_its_first_try(trader: NewTrader, dev: Dev) -> None:
    client = await trader()
    first, retry, other = [await named_try(client, lots) for lots in (1, 1, 2)]
    assert (await client.fetch_order(retry)).id == first
    async with harbourline.ccxt.pro.harbourline(ccxt_config(dev, client)) as ccxt:
        assert (await ccxt.fetch_order(retry, "BTC/EUR"))["id"] == first
    with pytest.raises(hl.OrderNotFound):
        await client.fetch_order(other)


async def test_a_refused_order_is_not_found_though_its_owner_has_no_funds(dev: Dev) -> None:
    async with hl.Client(dev.network, dev.urls, hl.Key.generate()) as client:
        with pytest.raises(hl.InsufficientFunds) as refusal:
            await client.create_order("BTC/EUR", "limit", "buy", 1, 10)
        with pytest.raises(hl.OrderNotFound):
            await client.fetch_order(refusal.value.id)


async def test_a_retry_with_no_outcome_finds_the_first_try(trader: NewTrader, liar: Liar) -> None:
    client = await trader([liar.url], timeout=60)
    first = await bid(client)
    retry, _ = await lost_bid(client, liar)
    assert (await client.fetch_order(retry)).id == first.id


async def test_a_forgotten_retry_of_another_program_is_not_called_not_found(
    trader: NewTrader, dev: Dev
) -> None:
    client = await trader()
    first, retry = await named_try(client), await named_try(client)
    async with asyncio.timeout(120):
        while (await client.fetch_fate(retry)).state != "forgotten":  # noqa: ASYNC110
            await asyncio.sleep(0.2)
    async with hl.Client(client.network, dev.urls, client._key) as restarted:
        with pytest.raises(hl.OrderForgotten):
            await restarted.fetch_order(retry)
        assert (await restarted.fetch_order_by_client_id("once")).id == first
    async with harbourline.ccxt.pro.harbourline(ccxt_config(dev, client)) as exchange:
        with pytest.raises(ExchangeError) as unknown:
            await exchange.fetch_order(retry, "BTC/EUR")
    assert unknown.type is ExchangeError


async def test_an_arming_beside_an_order_follows_another_programs(
    trader: NewTrader, dev: Dev
) -> None:
    client = await trader()
    async with hl.Client(client.network, dev.urls, client._key) as rival:
        await client.fetch_balance()
        await rival.cancel_all_orders_after(600_000, ["EUR"])
        await asyncio.gather(bid(client), client.cancel_all_orders_after(1_000, ["EUR"]))
    await asyncio.sleep(5)
    assert await client.fetch_open_orders() == []
