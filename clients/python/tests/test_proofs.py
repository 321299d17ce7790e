"""Proofs for disputes, and answers too large to carry their trades."""

import asyncio
import base64
import json
import subprocess
from decimal import Decimal as D
from pathlib import Path

import pytest
from conftest import BINARY, Dev, NewTrader
from liar import (
    Liar,
)

import harbourline as hl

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

        whole = json.loads(proof.file)
        for at in range(len(whole["records"])):
            (tmp_path / kind).write_text(
                json.dumps(whole | {"records": whole["records"][:at] + whole["records"][at + 1 :]})
            )
            done = await asyncio.to_thread(subprocess.run, command, capture_output=True)
            assert done.returncode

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


async def test_an_order_that_was_never_cancelled_is_not_called_pruned(trader: NewTrader) -> None:
    maker, taker = await trader(), await trader()
    offer = await maker.create_order(MARKET, "limit", "sell", "0.1", 500)
    with pytest.raises(hl.CannotTell, match="no record that the order was cancelled"):
        await maker.prove("cancel", offer.id)
    await taker.take(offer.id, MARKET, "buy", "0.1", 500)
    await maker.fetch_balance()
    with pytest.raises(hl.CannotTell, match="no record that the order was cancelled"):
        await maker.prove("cancel", offer.id)


async def test_a_certificate_with_any_byte_damaged_or_cut_off_is_refused(
    dev: Dev, trader: NewTrader
) -> None:
    maker, taker = await trader(), await trader()
    offer = await maker.create_order(MARKET, "limit", "sell", "0.1", 500)
    (trade,) = (await taker.take(offer.id, MARKET, "buy", "0.1", 500)).trades
    whole = json.loads(trade.certificate.text)
    good = base64.b64decode(whole["fills"][0])

    def verify(fill: bytes) -> list[hl.FillTrade]:
        text = json.dumps(whole | {"fills": [base64.b64encode(fill).decode()]})
        return hl.verify_certificate(dev.network, hl.Certificate(text))

    assert [it.id for it in verify(good)] == [trade.id]
    for at in range(len(good)):
        for bad in (good[:at], good[:at] + bytes([good[at] ^ 1]) + good[at + 1 :]):
            with pytest.raises((hl.Forged, hl.BadRequest, hl.CannotTell)):
                verify(bad)
