"""Calls at the edges of what they take, which programs for release 0.6.0 make."""

import asyncio
import json
import sys
from decimal import Decimal

from conftest import NewTrader

import harbourline as hl

MARKET = "BTC/EUR"


async def test_an_edit_may_only_refill_or_rename_its_order(trader: NewTrader) -> None:
    maker, taker = await trader(), await trader()
    ask = await maker.create_order(MARKET, "limit", "sell", "0.2", 1000)
    await taker.create_order(MARKET, "limit", "buy", "0.1", 1000, time_in_force="FOK")
    refilled = await maker.edit_order(ask.id, MARKET, "limit", "sell", full_size=True)
    assert (refilled.remaining, refilled.price) == (Decimal("0.2"), 1000)
    renamed = await maker.edit_order(refilled.id, MARKET, "limit", "sell", client_id="new")
    assert [it.id for it in await maker.fetch_open_orders(MARKET)] == [renamed.id]
    assert (await maker.fetch_order_by_client_id("new", MARKET)).id == renamed.id


async def test_a_list_may_ask_for_all(trader: NewTrader) -> None:
    maker, taker = await trader(), await trader()
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    await taker.create_order(MARKET, "limit", "buy", 1, 1000, time_in_force="FOK")
    assert len(await taker.fetch_my_trades(MARKET, limit=sys.maxsize)) == 1
    assert len(await taker.fetch_orders(MARKET, limit=sys.maxsize)) == 1
    assert await taker.fetch_trades(MARKET, limit=sys.maxsize)
    assert await taker.fetch_ohlcv(MARKET, limit=sys.maxsize)


async def test_a_file_may_have_no_certificates(trader: NewTrader) -> None:
    assert json.loads(hl.certificate_file((await trader()).network, []))["fills"] == []


async def test_claims_have_their_sizes_once_the_offer_is_forgotten(trader: NewTrader) -> None:
    maker, taker = await trader(), await trader()
    ask = await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    await taker.create_order(MARKET, "limit", "buy", 1, 1000, time_in_force="FOK")
    async with asyncio.timeout(180):
        while (await maker.fetch_fate(ask.id)).state != "forgotten":  # noqa: ASYNC110
            await asyncio.sleep(0.5)
    assert [it.amount for it in await maker.fetch_claims(ask.id)] == [1]
