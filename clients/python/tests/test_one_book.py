"""What the one book's answers mean for a client, on a network with private accounts."""

import asyncio
import signal
from collections.abc import Iterator
from contextlib import contextmanager
from decimal import Decimal as D
from pathlib import Path
from typing import Any

import pytest
from conftest import NewTrader, run
from test_founded import MARKET, SPEC, Founded

import harbourline as hl


@pytest.fixture(scope="module")
def dev(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Founded]:
    network = Founded(tmp_path_factory.mktemp("one-book"), SPEC)
    try:
        network.start(network.members)
        yield network
    finally:
        network.stop(network.members)


@contextmanager
def keeper_paused(dev: Founded) -> Iterator[None]:
    """For less time than makes the bids' group give up on it."""
    peers = [dev._running[member] for member in dev.members[:4]]
    for peer in peers:
        peer.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        for peer in peers:
            peer.send_signal(signal.SIGCONT)


async def bidder(trader: NewTrader, dev: Founded, **options: Any) -> hl.Client:
    """One whose brokers are the bids' own group, and who has all that it needs to sign."""
    client = await trader(dev.urls[4:8], **options)
    await client.create_order(MARKET, "limit", "buy", "0.001", 10)
    return client


async def test_a_bid_has_its_receipt_before_the_keeper_rules(
    trader: NewTrader, dev: Founded
) -> None:
    client, stranger = await bidder(trader, dev), await trader()
    with keeper_paused(dev):
        placing = client.start_order(hl.OrderRequest(MARKET, "buy", "0.5", 100, client_id="saved"))
        answer = asyncio.create_task(placing.answer())
        receipt = await placing.receipt()
        assert (receipt.asset, receipt.amount, answer.done()) == ("EUR", 50, False)
    order = await answer
    assert (order.id, order.status, order.timestamp) == (receipt.id, "open", receipt.timestamp)
    retry = client.start_order(hl.OrderRequest(MARKET, "buy", "0.5", 100, client_id="saved"))
    assert await retry.receipt() == await client.fetch_receipt(order.id) == receipt
    with pytest.raises((hl.Private, hl.NotKept)):
        await stranger.fetch_receipt(order.id)
    with pytest.raises(hl.Refused, match="insufficient_funds"):
        await client.start_order(hl.OrderRequest(MARKET, "buy", 1000, 1000)).receipt()


async def test_a_quote_is_answered_by_its_own_group(trader: NewTrader, dev: Founded) -> None:
    maker = await bidder(trader, dev, quotes=True)
    with keeper_paused(dev):
        quotes = await maker.create_orders(
            [hl.OrderRequest(MARKET, "buy", 1, 100, tif) for tif in ("GTC", "PO")]
        )
    for quote in quotes:
        assert isinstance(quote, hl.Order)
        assert quote.as_of == (await maker.fetch_receipt(quote.id)).timestamp


@pytest.mark.parametrize("side", ["buy", "sell"])
async def test_a_post_only_order_that_would_take_is_refused_and_is_over(
    trader: NewTrader, side: hl.results.SideName
) -> None:
    maker, late = await trader(), await trader()
    await maker.create_order(MARKET, "limit", "sell" if side == "buy" else "buy", 1, 1000)
    with pytest.raises(hl.Refused, match="would_take"):
        await late.create_order(MARKET, "limit", side, 1, 1000, time_in_force="PO")
    assert [order.status for order in await late.fetch_orders(MARKET)] == ["canceled"]


async def test_a_bid_with_no_claim_has_its_fills_and_their_proofs(
    trader: NewTrader, dev: Founded, tmp_path: Path
) -> None:
    makers, buyer = [await trader(), await trader()], await bidder(trader, dev)
    asks = [await maker.create_order(MARKET, "limit", "sell", "0.1", 1000) for maker in makers]
    # An order that could expire before a claim's deadline gets none.
    soon = (await buyer.create_order(MARKET, "limit", "buy", "0.001", 10)).as_of + 1900
    bid = await buyer.create_order(MARKET, "limit", "buy", "0.2", 1010, expires_at=soon)
    assert (bid.status, [trade.amount for trade in bid.trades]) == ("closed", [D("0.1")] * 2)
    assert (await buyer.fetch_order(bid.id)).filled == D("0.2")
    certificate = bid.trades[0].certificate
    assert certificate
    assert {it.taker for it in hl.verify_certificate(dev.network, certificate)} == {buyer.account}

    files = [hl.certificate_file(dev.network, [certificate])]
    for client, order in zip([*makers, buyer], [*asks, bid], strict=True):
        for kind in ("limit", "claims"):
            own, public = await client.prove(kind, order.id), await makers[0].prove(kind, order.id)
            assert (own.holds, public.holds, own.is_public) == (True, True, False)
            files += [own.file, public.file]
    (sold,) = (await makers[0].fetch_order(asks[0].id)).trades
    assert sold.amount == D("0.1")
    for text in files:
        (file := tmp_path / "file.json").write_text(text)
        run("verify", file, "--genesis", dev.genesis)
