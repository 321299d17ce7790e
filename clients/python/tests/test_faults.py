"""Brokers that lie, stall or die."""

import asyncio
import base64
import dataclasses
import signal
from contextlib import aclosing
from decimal import Decimal as D

import pytest
from aiohttp import web
from conftest import Dev, NewTrader
from liar import Json, Liar, Lie, extracts, holding

import harbourline as hl
from harbourline import records, wire
from harbourline.answers import Answer
from harbourline.postcard import decode, decode_as, encode

MARKET = "BTC/EUR"


def without(kind: type, group: int) -> Lie:
    def has(extract: wire.Extract) -> bool:
        kinds = (type(decode_as(records.Record, data)) for _, data in extract.records)
        return extract.header.group == group and kind in kinds

    return lambda answer: holding([e for e in extracts(answer) if not has(e)])


def made_a_refusal(answer: Json) -> Json:
    def rewrite(data: bytes) -> bytes:
        record = decode_as(records.Record, data)
        if isinstance(record, records.Completed):
            record = records.Refused(record.id, record.owner, wire.Reason.OFFER_GONE)
        return encode(record, records.Record)

    return holding(
        [
            dataclasses.replace(e, records=tuple((n, rewrite(data)) for n, data in e.records))
            for e in extracts(answer)
        ]
    )


LIES: dict[str, Lie] = {
    "a forged refusal": made_a_refusal,
    "half a certificate": without(records.Sent, 0),
    "a bare claim": lambda _: {"answers": [{"status": "never_ran"}], "evidence": []},
    "an error": lambda _: {"error": {"code": "bad_signature", "message": "no"}},
    "nonsense": lambda _: {"evidence": [7, "!"]},
    "null": lambda _: None,
}


@pytest.mark.parametrize("lie", LIES)
async def test_a_lie_costs_only_time(dev: Dev, trader: NewTrader, liar: Liar, lie: str) -> None:
    maker, taker = await trader(), await trader([liar.url, dev.urls[6]], patience=20)
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    await taker.fetch_balance()
    await taker._sender.sealers.of(1)  # The lie is to meet the order, and not the read of locks.
    liar.lie = LIES[lie]
    order = await taker.create_order(MARKET, "limit", "buy", "0.1", 1000, time_in_force="IOC")
    assert [seen["answers"][0]["id"] for seen in liar.seen if "answers" in seen] == [order.id]
    assert order.trades[0].certificate
    hl.verify_certificate(dev.network, order.trades[0].certificate)
    assert (await taker.fetch_balance())["EUR"].total == 100_000 - 100


async def test_an_unproved_outcome_stays_unknown(trader: NewTrader, liar: Liar) -> None:
    client, to = await trader([liar.url], timeout=3), hl.Key.generate().public
    await client.transfer("EUR", 1, to)
    earlier = liar.seen[-1]
    liar.lie = lambda _: earlier
    with pytest.raises(hl.OutcomeUnknown) as unknown:
        await client.transfer("EUR", 1, to)
    liar.lie = lambda answer: answer
    (outcome,) = await client.submit(decode(wire.SignedRequest, encode(unknown.value.request)))
    assert isinstance(outcome, Answer)
    assert (await client.fetch_balance())["EUR"].total == 100_000 - 2


async def test_a_late_request_is_proved_never_to_run(dev: Dev, trader: NewTrader) -> None:
    client, key = await trader(), hl.Key.generate()
    past = (await client.fetch_balance())["EUR"].timestamp - 1000
    request = wire.Request(bytes.fromhex(key.public), None, 1, past, ((1, wire.CancelAll(None)),))
    signature = key.sign(dev.network.message(hl.network.Domain.REQUEST, request))
    (outcome,) = await client.submit(wire.SignedRequest(request, signature))
    assert isinstance(outcome, hl.NeverRan)


async def test_a_read_must_be_fresh_and_to_our_question(trader: NewTrader, liar: Liar) -> None:
    client = await trader([liar.url], timeout=2)
    for swap in ({"nonce": "00" * 16}, {"accounts": hl.Key.generate().public}, {"assets": "BTC"}):
        liar.ask = swap
        with pytest.raises(hl.Unavailable, match="stale, or is to another question"):
            await client.fetch_balance(["EUR"])


async def test_history_cannot_skip_a_change(dev: Dev, trader: NewTrader, liar: Liar) -> None:
    client = await trader([liar.url, dev.urls[6]], patience=20)
    for _ in range(3):
        await client.transfer("EUR", 1, hl.Key.generate().public)
    hidden = {extract.header.height for extract in extracts(liar.seen[-2])}
    liar.lie = lambda all: holding([e for e in extracts(all) if e.header.height not in hidden])
    assert [c.balance.sequence async for c in client.fetch_history("EUR")] == [4, 3, 2, 1]


async def test_history_sends_certificates_only_if_asked(trader: NewTrader, liar: Liar) -> None:
    maker, taker = await trader(), await trader([liar.url])
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    await taker.create_order(MARKET, "limit", "buy", "0.1", 1000)
    for certificates, groups in ((False, {1}), (True, {0, 1})):
        changes = [c async for c in taker.fetch_history("EUR", certificates=certificates)]
        assert bool(changes[0].trades[0].certificate) == certificates
        assert {extract.header.group for extract in extracts(liar.seen[-1])} == groups


@pytest.mark.parametrize(
    ("body", "fault"),
    [(b" " * (61 << 20), "too large"), (b"[" + b"[]," * (8 << 20) + b"0]", "too many values")],
    ids=["bytes", "values"],
)
async def test_a_huge_answer_is_not_parsed(
    trader: NewTrader, liar: Liar, body: bytes, fault: str
) -> None:
    async def huge(_: web.Request) -> web.Response:
        return web.Response(body=body)

    client, liar.instead["/balances"] = await trader([liar.url], timeout=3), huge
    with pytest.raises(hl.Unavailable, match=fault):
        await client.fetch_balance()


async def test_a_padded_answer_loses_its_race(dev: Dev, trader: NewTrader, liar: Liar) -> None:
    client = await trader([liar.url, dev.urls[6]], patience=0.1)
    liar.lie = lambda answer: {"evidence": answer["evidence"] * 40_000}
    await client.fetch_balance(["EUR"])
    assert client._brokers.urls[0] == dev.urls[6]


async def test_the_fills_that_an_answer_leaves_out_are_fetched(
    trader: NewTrader, liar: Liar
) -> None:
    maker, taker = await trader(), await trader([liar.url])
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    liar.lie = lambda answer: without(records.Sent, 0)(answer) if "answers" in answer else answer
    order = await taker.create_order(MARKET, "limit", "buy", "0.1", 1000, time_in_force="IOC")
    assert [trade.amount for trade in order.trades] == [D("0.1")]


async def test_a_group_that_is_cut_off_is_named_as_the_cause(dev: Dev, trader: NewTrader) -> None:
    client, to = await trader(dev.urls[4:8]), hl.Key.generate().public
    await client.transfer("BTC", 1, to)
    for peer in range(4):
        dev.signal(peer, signal.SIGSTOP)
    try:
        with pytest.raises(hl.CutOff, match="cannot reach") as unknown:
            await client.transfer("BTC", 1, to)
    finally:
        for peer in range(4):
            dev.signal(peer, signal.SIGCONT)
    (outcome,) = await client.submit(unknown.value.request)
    assert not isinstance(outcome, hl.OutcomeUnknown)


async def test_a_broker_cannot_read_a_sealed_order(trader: NewTrader, liar: Liar) -> None:
    async def spy(request: web.Request) -> web.Response:
        posted.append(await request.json())
        if len(posted) == 1:
            return web.json_response({"error": {"code": "stale_locks"}})
        return await liar.relay(request)

    maker, taker, posted = (
        await trader(seal=True),
        await trader([liar.url], seal=True),
        list[Json](),
    )
    liar.instead["/requests"] = spy
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    order = await taker.create_order(MARKET, "limit", "buy", "0.1", 1000, time_in_force="IOC")
    assert [trade.amount for trade in order.trades] == [D("0.1")]
    seals = [base64.b64decode(body["seal"]) for body in posted]
    assert not any(bytes.fromhex(taker.account) in seal for seal in seals)
    sealers_key = slice(8, 40)  # After the mark, the form, the group, the epoch and its length.
    assert len({seal[sealers_key] for seal in seals if seal[7] == 32}) == 2


async def test_a_key_keeps_its_sealer_unless_it_hides(dev: Dev, liar: Liar) -> None:
    async def spy(request: web.Request) -> web.Response:
        seal = base64.b64decode((await request.json())["seal"])
        # A covered seal has its signer and content before the group, the epoch and the sealer.
        sealers.append(seal[74:106] if seal[3] == 1 else seal[8:40])
        return await liar.relay(request)

    key, sealers = hl.Key.load(dev.key("carol")), list[bytes]()
    liar.instead["/requests"] = spy
    for hides in (False, False, True):
        async with hl.Client(dev.network, [liar.url], key, seal=hides) as client:
            await client.create_order(MARKET, "limit", "buy", "0.1", 1000, time_in_force="IOC")
    assert sealers[0] == sealers[1] != sealers[2]


async def test_a_sealed_cancel_that_meets_load_goes_plain(trader: NewTrader, liar: Liar) -> None:
    async def refuse_seals(request: web.Request) -> web.Response:
        if "seal" in await request.json():
            return web.json_response({"error": {"code": "disk_full"}})
        return await liar.relay(request)

    maker = await trader([liar.url], seal=True)
    offer = await maker.create_order(MARKET, "limit", "sell", 1, 2000)
    liar.instead["/requests"] = refuse_seals
    await maker.cancel_order(offer.id)
    assert not await maker.fetch_open_orders(MARKET)


async def test_orders_run_once_while_brokers_stall_and_die(dev: Dev, trader: NewTrader) -> None:
    """This is last, since peer 0 stays dead."""
    urls = [dev.urls[0], dev.urls[4], dev.urls[9]]
    maker, taker = await trader(urls), await trader(urls)
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)

    async def buy(times: int) -> list[str]:
        orders = [
            await taker.create_order(MARKET, "limit", "buy", "0.001", 1000) for _ in range(times)
        ]
        return [trade.fill for order in orders for trade in order.trades]

    async with asyncio.timeout(120), aclosing(maker.watch_my_trades(MARKET, 0)) as stream:
        buyers = asyncio.gather(*(buy(15) for _ in range(8)))
        seen = [await anext(stream) for _ in range(10)]
        dev.signal(0, signal.SIGKILL)
        seen += [await anext(stream) for _ in range(30)]
        dev.signal(4, signal.SIGSTOP)
        try:
            seen += [await anext(stream) for _ in range(80)]
            fills = [fill for batch in await buyers for fill in batch]
        finally:
            dev.signal(4, signal.SIGCONT)
    assert sorted(trade.fill for trade in seen) == sorted(fills)
    assert (await maker.fetch_balance())["BTC"].total == 2 - D("0.120")
    assert (await taker.fetch_balance())["EUR"].total == 100_000 - 120
