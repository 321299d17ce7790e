"""Brokers that lie, stall or die."""

import asyncio
import signal
from contextlib import aclosing
from decimal import Decimal as D

import pytest
from conftest import Dev, NewTrader
from liar import (
    Call,
    Json,
    Liar,
    Lie,
    changing,
    header,
    keeping,
    records,
    rewriting,
)

import harbourline as hl

MARKET = "BTC/EUR"


def without(kind: str, group: int) -> Lie:
    return keeping(
        lambda it: header(it)["group"] != group or all(kind not in each for each in records(it))
    )


def made_a_refusal(record: Json) -> Json:
    if done := record.get("Completed"):
        return {"Refused": {"id": done["id"], "owner": done["owner"], "reason": "offer_gone"}}
    return record


LIES: dict[str, Lie] = {
    "a forged refusal": rewriting(made_a_refusal),
    "half a certificate": without("Sent", 0),
    "a goodbye": lambda _: {"Goodbye": "bad_signature"},
    "nothing": changing(lambda _: []),
    "silence": lambda _: None,
}


@pytest.mark.parametrize("lie", LIES)
async def test_a_lie_costs_only_time(dev: Dev, trader: NewTrader, liar: Liar, lie: str) -> None:
    maker, taker = await trader(), await trader([liar.url, dev.urls[6]])
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    await taker.fetch_balance()

    async def lie_from_here(call: Call) -> None:
        liar.lie = LIES[lie]
        await call.relay()

    liar.instead["request"] = lie_from_here
    order = await taker.create_order(MARKET, "limit", "buy", "0.1", 1000, time_in_force="IOC")
    assert liar.calls("request")
    assert order.trades[0].certificate
    hl.verify_certificate(dev.network, order.trades[0].certificate)
    assert (await taker.fetch_balance())["EUR"].total == 100_000 - 100


async def test_an_unproved_outcome_stays_unknown(trader: NewTrader, liar: Liar) -> None:
    client, to = await trader([liar.url], timeout=3), hl.Key.generate().public
    await client.transfer("EUR", 1, to)
    earlier = next(it for it in reversed(liar.seen) if "Extracts" in it)
    liar.lie = lambda _: earlier
    with pytest.raises(hl.OutcomeUnknown) as unknown:
        await client.transfer("EUR", 1, to)
    liar.heal()
    assert await client.resolve(unknown.value.id) == unknown.value.id
    assert (await client.fetch_balance())["EUR"].total == 100_000 - 2


async def test_a_late_request_is_proved_never_to_run(trader: NewTrader) -> None:
    client = await trader()
    past = (await client.fetch_balance())["EUR"].timestamp - 1000
    with pytest.raises(hl.NeverRan):
        await client.resolve(f"1-{past}-{'0' * 32}")


@pytest.mark.parametrize("swap", ["an old answer", "another account", "another group"])
async def test_a_read_must_be_fresh_and_to_our_question(
    trader: NewTrader, liar: Liar, swap: str
) -> None:
    async def ask_another(call: Call) -> None:
        if swap == "an old answer":
            return await call.reply(old)
        if swap == "another account":
            call.body["query"][call.kind] = [hl.Key.generate().public]
        else:
            call.body["id"]["group"] = 0
        return await call.relay()

    client = await trader([liar.url], timeout=2)
    await client.fetch_balance(["EUR"])
    old = next(it for it in reversed(liar.seen) if "Extracts" in it)
    liar.instead = dict.fromkeys(("Balances", "Holdings"), ask_another)
    with pytest.raises(hl.Unavailable):
        await client.fetch_balance(["EUR"])


async def test_history_cannot_skip_a_change(dev: Dev, trader: NewTrader, liar: Liar) -> None:
    client = await trader([liar.url, dev.urls[6]])
    for _ in range(3):
        await client.transfer("EUR", 1, hl.Key.generate().public)
    liar.lie = changing(lambda extracts: extracts[:1] + extracts[2:])
    assert [c.balance.sequence async for c in client.fetch_history("EUR")] == [4, 3, 2, 1]


async def test_history_sends_certificates_only_if_asked(trader: NewTrader, liar: Liar) -> None:
    maker, taker = await trader(), await trader([liar.url])
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    await taker.create_order(MARKET, "limit", "buy", "0.1", 1000)
    await taker.fetch_balance()
    for certificates in False, True:
        liar.asked.clear()
        changes = [c async for c in taker.fetch_history("EUR", certificates=certificates)]
        assert bool(changes[0].trades[0].certificate) == certificates
        assert certificates or all(call.group != 0 for call in liar.calls("Records"))


async def test_the_fills_that_an_answer_leaves_out_are_fetched(
    trader: NewTrader, liar: Liar
) -> None:
    maker, taker = await trader(), await trader([liar.url])
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    liar.lie = lambda it: without("Sent", 0)(it) if "Extracts" in it else it
    order = await taker.create_order(MARKET, "limit", "buy", "0.1", 1000, time_in_force="IOC")
    assert [trade.amount for trade in order.trades] == [D("0.1")]


async def test_a_group_that_is_cut_off_is_named_as_the_cause(dev: Dev, trader: NewTrader) -> None:
    client, to = await trader(dev.urls[4:8]), hl.Key.generate().public
    await client.transfer("BTC", 1, to)
    for peer in range(4):
        dev.signal(peer, signal.SIGSTOP)
    try:
        with pytest.raises(hl.CutOff) as unknown:
            await client.transfer("BTC", 1, to)
    finally:
        for peer in range(4):
            dev.signal(peer, signal.SIGCONT)
    (outcome,) = await client.submit(unknown.value.request)
    assert not isinstance(outcome, hl.OutcomeUnknown)


async def test_a_broker_cannot_read_a_sealed_order(trader: NewTrader, liar: Liar) -> None:
    maker, taker = await trader(seal=True), await trader([liar.url], seal=True)
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    order = await taker.create_order(MARKET, "limit", "buy", "0.1", 1000, time_in_force="IOC")
    assert [trade.amount for trade in order.trades] == [D("0.1")]
    assert {call.form for call in liar.calls("request")} == {"Sealed"}
    assert taker.account not in str([call.message for call in liar.calls("request")])


async def test_a_sealed_cancel_that_meets_load_goes_plain(trader: NewTrader, liar: Liar) -> None:
    async def refuse_seals(call: Call) -> None:
        await (call.deny("disk_full") if call.form == "Sealed" else call.relay())

    maker = await trader([liar.url], seal=True)
    offer = await maker.create_order(MARKET, "limit", "sell", 1, 2000)
    liar.instead["request"] = refuse_seals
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
