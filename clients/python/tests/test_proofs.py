"""Proofs for disputes, and answers too large to carry their trades."""

import asyncio
import subprocess
from dataclasses import replace
from decimal import Decimal as D
from pathlib import Path

import pytest
from conftest import BINARY, Dev, NewTrader
from liar import Liar, extracts

import harbourline as hl
from harbourline.evidence import Verifier
from harbourline.wire import Id

MARKET = "BTC/EUR"


async def test_each_proof_holds_and_needs_its_records(
    dev: Dev, trader: NewTrader, liar: Liar, tmp_path: Path
) -> None:
    maker, taker, judge = await trader(), await trader(), await trader([liar.url])
    fee = hl.BrokerFee(judge.account, 1000)
    offer = await maker.create_order(MARKET, "limit", "sell", "0.3", 1000, fee=fee)
    bids = [
        await taker.create_order(MARKET, "limit", "buy", "0.1", 1100, time_in_force="IOC")
        for _ in range(2)
    ]
    so_far = await judge.prove("limit", offer.id)
    assert (len(so_far.trades), bool(so_far.open_at)) == (2, True)
    await maker.cancel_order(offer.id)
    late = await taker.create_order(MARKET, "limit", "buy", "0.1", 1100, time_in_force="IOC")

    for kind, claimant in (("limit", None), ("cancel", None), ("claims", late.id)):
        proof = await judge.prove(kind, offer.id, claimant)
        assert proof.holds
        assert [trade.id for trade in proof.trades] == [bid.trades[0].id for bid in bids]
        assert proof.trades[0].fee == (D("0.0001") if kind == "limit" else None)
        (tmp_path / kind).write_text(proof.file)
        command = [BINARY, "verify", tmp_path / kind, "--genesis", dev.genesis]
        await asyncio.to_thread(subprocess.run, command, check=True)

        parts = extracts({"evidence": liar.seen[-1]["records"]})
        verifier, orders = (
            Verifier(dev.network),
            (Id.parse(offer.id), claimant and Id.parse(claimant)),
        )
        whole = verifier.verify(parts)
        for at in whole.records:
            rest = verifier.verify(whole.proofs.cut(whole.records.keys() - {at}))
            assert len(rest.records) == len(whole.records) - 1
            with pytest.raises(hl.Forged):
                rest.proofs.examine(kind, orders, False)
    assert await judge.fetch_claims(offer.id) == list(proof.claims)
    assert [claim.place for claim in proof.claims] == [1, 2]
    assert len(set(proof.claimants_fills) - {claim.fill for claim in proof.claims}) == 1


async def test_a_huge_ioc_has_totals_and_pages_of_trades(dev: Dev, trader: NewTrader) -> None:
    taker = await trader()
    async with hl.Client(dev.network, dev.urls, hl.Key.load(dev.key("alice"))) as maker:
        await maker.create_orders([hl.OrderRequest(MARKET, "sell", "0.001", 1000)] * 8000)
    fee = hl.BrokerFee(maker.account, 10_000)
    order = await taker.create_order(MARKET, "limit", "buy", 9, 1100, time_in_force="IOC", fee=fee)
    assert (order.status, order.filled, order.trades) == ("canceled", 8, ())
    assert order.totals
    assert (order.totals.trades, order.totals.cost, order.totals.fee) == (8000, 8000, 80)
    trades = [trade async for trade in taker.fetch_order_trades(order)]
    assert (len({trade.id for trade in trades}), sum(trade.fee for trade in trades)) == (8000, 80)
    with pytest.raises(hl.Forged, match="does not keep to the order"):
        await anext(taker.fetch_order_trades(replace(order, price=990)))


async def test_a_proof_from_when_the_order_was_open_is_not_taken_for_the_present(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    maker, taker = await trader([liar.url, dev.urls[0]]), await trader()
    offer = await maker.create_order(MARKET, "limit", "sell", "0.1", 500)
    url = f"{liar.honest}/v1/proofs/limit/{offer.id}"
    async with liar.session.get(url) as response:
        old = await response.json()
    await taker.take(offer.id, MARKET, "buy", "0.1", 500)
    await maker.fetch_balance()
    maker._brokers.urls.sort(key=lambda it: it != liar.url)
    liar.lie = lambda answer: old if "proof" in answer else answer
    proof = await maker.prove("limit", offer.id)
    assert (len(proof.trades), proof.open_at) == (1, None)


async def test_an_order_that_was_never_cancelled_is_not_called_pruned(trader: NewTrader) -> None:
    maker, taker = await trader(), await trader()
    offer = await maker.create_order(MARKET, "limit", "sell", "0.1", 500)
    with pytest.raises(hl.BadRequest, match="has not been cancelled"):
        await maker.prove("cancel", offer.id)
    await taker.take(offer.id, MARKET, "buy", "0.1", 500)
    await maker.fetch_balance()
    with pytest.raises(hl.BadRequest, match="has not been cancelled"):
        await maker.prove("cancel", offer.id)
