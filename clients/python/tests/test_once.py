"""A retry runs once, a stop ends every earlier order, and an answer tells all that it did."""

import asyncio
import pickle
import subprocess
from contextlib import suppress
from decimal import Decimal as D
from functools import partial
from typing import Any

import pytest
from conftest import BINARY, Dev, NewTrader, until
from liar import (
    Call,
    Liar,
)
from test_refused_retry import lost_bid

import harbourline as hl

MARKET = "BTC/EUR"


def twin(dev: Dev, client: hl.Client) -> hl.Client:
    """The same key in another program."""
    return hl.Client(dev.network, dev.urls[::-1], client._key)


async def test_a_client_id_runs_once_and_gives_the_first_answer(
    dev: Dev, trader: NewTrader
) -> None:
    maker, taker = await trader(), await trader()
    await maker.create_order(MARKET, "limit", "sell", "0.1", 1000)
    async with twin(dev, taker) as restarted:
        bids = [
            c.create_order(MARKET, "limit", "buy", "0.3", 1000, client_id="a")
            for c in (taker, restarted) * 3
        ]
        first, *retries = await asyncio.gather(*bids)
        assert retries == [first] * 5
        assert first.filled == D("0.1")
        assert (await restarted.fetch_open_order("a")).id == first.id
        with pytest.raises(hl.DuplicateId, match=first.id):
            await restarted.create_order(MARKET, "limit", "buy", "0.4", 1000, client_id="a")
        paid = {
            await c.transfer("GOLD", 1, maker.account, client_id="b") for c in (taker, restarted)
        }
    assert len(paid) == 1
    assert (await taker.fetch_balance())["GOLD"].total == 9
    assert len(await taker.fetch_open_orders()) == 1
    for bad in ("", "x" * 65, 7):
        with pytest.raises(hl.BadRequest):
            await taker.create_order(MARKET, "limit", "buy", 1, 10, client_id=bad)


async def test_an_edit_that_is_repeated_gets_the_first_answer(trader: NewTrader) -> None:
    maker, taker = await trader(), await trader()
    terms = {"time_in_force": "PO", "expires_at": 2**44, "fee": hl.BrokerFee(taker.account, 100)}
    order = await maker.create_order(MARKET, "limit", "sell", 1, 1000, **terms)
    for price in (1010, 1020):
        await taker.create_order(MARKET, "limit", "buy", "0.2", price, time_in_force="IOC")
        edit = partial(maker.edit_order, order.id, MARKET, "limit", "sell", price=price)
        order = await edit(client_id=f"to-{price}")
        assert await edit(client_id=f"to-{price}") == order
        with pytest.raises(hl.OrderNotFound):
            await edit(client_id="another")
    assert [each.remaining for each in await maker.fetch_open_orders()] == [D("0.6")]


async def test_a_transfers_client_id_holds_in_every_program(dev: Dev, trader: NewTrader) -> None:
    to = await trader()
    command = [BINARY, "transfer", "EUR", "7", to.account, "--client-id", "rent"]
    command += ["--genesis", dev.genesis, "--key", dev.key("bob")]
    await asyncio.to_thread(subprocess.run, command, check=True)
    async with hl.Client(dev.network, dev.urls, hl.Key.load(dev.key("bob"))) as bob:
        first = await bob.transfer("EUR", 7, to.account, client_id="rent")
        rivals = [bob.transfer("EUR", 8 + n, to.account, client_id="rent") for n in range(10)]
        refusals = await asyncio.gather(*rivals, return_exceptions=True)
    assert [(type(each), each.first) for each in refusals] == [(hl.DuplicateId, first)] * 10
    assert (await to.fetch_balance())["EUR"].total == 100_007


async def test_a_retry_that_is_too_old_to_be_known_is_refused(trader: NewTrader) -> None:
    client = await trader()
    now = (await client.fetch_balance())["EUR"].timestamp
    bid = partial(client.create_order, MARKET, "limit", "buy", 1, 10)
    assert await bid(client_id="a", first_tried=now) == await bid(client_id="a", first_tried=now)
    with pytest.raises(hl.MayHaveRun, match="retry_too_old"):
        await bid(client_id="b", first_tried=now - 2 * 86_400_000)


async def test_a_retry_is_answered_when_the_first_answer_is_pruned(
    trader: NewTrader, liar: Liar
) -> None:
    maker, client = await trader(), await trader([liar.url])
    await maker.create_order(MARKET, "limit", "sell", "0.1", 1000)
    tries = (
        partial(client.create_order, MARKET, "limit", "buy", 1, 10, client_id="rests"),
        partial(client.transfer, "EUR", 5, maker.account, client_id="pays"),
        partial(client.create_order, MARKET, "limit", "buy", "0.1", 1000, client_id="fills"),
    )
    resting, paid, filled = [await attempt() for attempt in tries]
    liar.prune(before=(await client.fetch_balance())["EUR"].timestamp)
    again = await tries[0]()
    assert (again.id, again.status, again.timestamp) == (resting.id, "open", resting.timestamp)
    assert await tries[1]() == paid
    with pytest.raises(hl.AlreadyRan) as ran:
        await tries[2]()
    assert (ran.value.first, ran.value.filled_lots) == (filled.id, 100)
    assert [order.id for order in await client.fetch_orders(MARKET)] == [resting.id]
    with pytest.raises(hl.NotKept) as cut_short:
        await client.fetch_orders(MARKET, since=0)
    assert [order.id for order in cut_short.value.kept] == [resting.id]


async def test_an_order_that_brokers_turn_away_is_followed_to_its_outcome(
    trader: NewTrader, liar: Liar
) -> None:
    maker, taker = await trader(), await trader([liar.url])
    await maker.create_order(MARKET, "limit", "sell", "0.1", 1000)

    hide_answers(liar, "overloaded")
    order = await taker.create_order(MARKET, "limit", "buy", "0.1", 1000, time_in_force="IOC")
    assert order.status == "closed"
    assert order.trades[0].certificate


@pytest.mark.parametrize("slips_through", [False, True])
async def test_an_order_that_is_turned_away_is_barred_unless_it_has_come_to_rest(
    trader: NewTrader, liar: Liar, slips_through: bool
) -> None:
    client, seller, copies = await trader([liar.url]), await trader(), list[Call]()

    async def shed(call: Call) -> None:
        if call.form != "Sealed":
            return await call.relay()
        copies.append(call)
        if slips_through and len(copies) == 1:
            await liar.deliver(call)
            # A bid has its receipt before it is in the book.
            sell = partial(seller.create_order, MARKET, "limit", "sell", "0.1", 20)
            while not (await sell(time_in_force="IOC")).filled:
                pass
        return await call.deny("overloaded")

    liar.instead["request"] = shed
    (result,) = await client.create_orders([hl.OrderRequest(MARKET, "buy", 1, 20)])
    if slips_through:
        assert isinstance(result, hl.Order)
        assert (result.status, result.reason) == ("open", None)
        # A taker has its answer before the maker's group settles.
        *_, rest = await until(client.fetch_open_orders, lambda all: all and all[-1].filled)
        assert len(await client.fetch_open_orders()) == 1
        assert (rest.id, float(rest.filled)) == (result.id, 0.1)
        await client.cancel_order(result.id)
    else:
        assert isinstance(result, hl.NeverRan)
        await liar.deliver(copies[0])
    assert await client.fetch_open_orders(MARKET) == []


@pytest.mark.parametrize("refusals", [3, 1_000], ids=["ends", "lasts"])
async def test_the_repeat_of_a_half_filled_order_finds_it_in_an_overload(
    trader: NewTrader, liar: Liar, refusals: int
) -> None:
    client, seller, copies = await trader([liar.url], timeout=60), await trader(), list[Call]()
    await seller.create_order(MARKET, "limit", "sell", "0.5", 20)
    bid = partial(client.create_order, MARKET, "limit", "buy", 1, 20, client_id="half")
    first = await bid()
    assert (first.status, float(first.filled)) == ("open", 0.5)

    async def shed(call: Call) -> None:
        if call.form != "Sealed" or len(copies) == refusals:
            return await call.relay()
        copies.append(call)
        return await call.deny("overloaded")

    liar.instead["request"] = shed
    again = await bid()
    assert len(copies) >= 3
    assert (again.id, again.status, again.filled) == (first.id, "open", first.filled)
    assert [it.id for it in await client.fetch_open_orders(MARKET)] == [first.id]
    await client.cancel_order(first.id)


async def test_a_retried_take_is_not_told_that_its_own_offer_is_gone(trader: NewTrader) -> None:
    maker, taker = await trader(), await trader()
    offer = await maker.create_order(MARKET, "limit", "sell", "0.1", 1000)
    takes = [
        await taker.take(offer.id, MARKET, "buy", "0.1", 1000, client_id="t") for _ in range(20)
    ]
    assert takes == [takes[0]] * 20


async def test_a_stop_ends_what_was_signed_before_it(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url])
    async with twin(dev, client) as other:
        for stopper in (client, other):
            id, held_up = await lost_bid(client, liar, name=None)
            await asyncio.sleep(0.2 * (stopper is other))
            await stopper.cancel_all_orders()
            await liar.deliver(held_up)
            with pytest.raises(hl.Refused, match="stopped"):
                await client.resolve(id)
            assert (await stopper.create_order(MARKET, "limit", "buy", 1, 10)).status == "open"
    quoting = [client.create_order(MARKET, "limit", "buy", "0.001", 10) for _ in range(50)]
    await asyncio.gather(*quoting, client.cancel_all_orders(), return_exceptions=True)
    assert await client.fetch_open_orders() == []


async def test_a_quote_that_overtakes_its_own_cancel_all_stays_open(
    trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url])
    await client.create_order(MARKET, "limit", "buy", 1, 20)
    held = liar.hold_requests()
    stop = asyncio.ensure_future(client.cancel_all_orders(MARKET))
    await liar.until_asked("request", len(liar.calls("request")) + 2)
    liar.heal()
    quote = await client.create_order(MARKET, "limit", "buy", 1, 10)
    for call in held:
        await liar.deliver(call)
    await stop
    assert [order.id for order in await client.fetch_open_orders()] == [quote.id]


async def test_one_retry_is_enough_after_another_programs_stop(dev: Dev, trader: NewTrader) -> None:
    client, maker = await trader(), await trader()
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    await maker.create_order(MARKET, "limit", "buy", 1, 900)
    legs = [hl.Leg(MARKET, "buy", "0.1", 1000), hl.Leg(MARKET, "sell", "0.1", 900)]
    quote = partial(client.create_order, MARKET, "limit", "buy", 1, 10)
    await client.sweep(legs)  # A first order makes reads, and so would learn of the stop.
    async with twin(dev, client) as other:
        for call in quote, partial(client.sweep, legs):
            await client.fetch_balance()
            await other.cancel_all_orders()
            with suppress(hl.Refused):
                await call()
            await call()
        await other.cancel_all_orders()
        await client.fetch_balance()
        assert (await quote()).status == "open"


async def test_a_cancel_all_lists_a_fill_that_was_under_way(dev: Dev, trader: NewTrader) -> None:
    maker, taker = await trader(dev.urls[:4]), await trader(dev.urls[4:8])
    offer = await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    for peer in range(4):
        dev.inject(peer, {"delay": {"to": [*range(4, 8)], "ms": 1200}})
    try:
        # The order is granted while the stop waits for its fence, and settles only after that.
        stopping = asyncio.ensure_future(maker.cancel_all_orders(MARKET))
        await asyncio.sleep(0.5)
        bought = await taker.create_order(MARKET, "limit", "buy", "0.4", 1000, time_in_force="IOC")
        stop = await stopping
    finally:
        for peer in range(4):
            dev.inject(peer, {"delay": {}})
    assert stop == 1
    assert [(str(it.order), it.lots) for it in stop.finished] == [(offer.id, 400)] * len(
        bought.trades
    )


async def test_an_edit_counts_what_has_filled(trader: NewTrader) -> None:
    maker, taker = await trader(), await trader()
    old = await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    await taker.create_order(MARKET, "limit", "buy", "0.4", 1000)
    new = await maker.edit_order(old.id, MARKET, "limit", "sell", 1, 1100)
    assert (new.amount, new.remaining, new.counted, new.status) == (1, D("0.6"), D("0.4"), "open")
    assert new.replaced == hl.Replaced(old.id, D("0.4"), D(0))
    newer = await maker.edit_order(new.id, MARKET, "limit", "sell", price=1200)
    assert (newer.amount, newer.remaining, newer.counted) == (1, D("0.6"), D("0.4"))
    with pytest.raises(hl.Refused, match="already_filled"):
        await maker.edit_order(newer.id, MARKET, "limit", "sell", "0.4")
    full = await maker.edit_order(newer.id, MARKET, "limit", "sell", 1, full_size=True)
    assert (full.amount, full.counted) == (1, 0)


async def test_an_order_ends_at_an_own_offer_and_that_stays(trader: NewTrader) -> None:
    client = await trader()
    ask = await client.create_order(MARKET, "limit", "sell", 1, 1000)
    with pytest.raises(hl.Refused) as refusal:
        await client.create_order(MARKET, "limit", "buy", 1, 1000, time_in_force="IOC")
    assert refusal.value.reason == "self_trade"
    assert [order.id for order in await client.fetch_open_orders(MARKET)] == [ask.id]


async def test_a_revoke_says_whether_the_key_had_been_granted(trader: NewTrader) -> None:
    client, key = await trader(), hl.Key.generate().public
    await client.grant_key(key, ["EUR"])
    assert await client.fetch_trading_keys() == {"BTC": [], "EUR": [key], "GOLD": []}
    assert [await client.revoke_key(key) for _ in range(2)] == [True, False]
    with pytest.raises(hl.BadRequest, match="own key"):
        await client.revoke_key(client.account)


async def test_closing_a_client_never_says_that_a_sent_order_was_not_sent(
    trader: NewTrader, liar: Liar
) -> None:
    client, has_run = await trader([liar.url]), asyncio.Event()

    async def keep_the_answer(call: Call) -> None:
        await liar.deliver(call)
        has_run.set()

    liar.instead["request"] = keep_the_answer
    order = asyncio.create_task(client.create_order(MARKET, "limit", "buy", "0.01", 10))
    await has_run.wait()
    await client.close()
    with pytest.raises(hl.OutcomeUnknown):
        await order
    with pytest.raises(hl.BadRequest, match="closed"):
        await client.create_order(MARKET, "limit", "buy", "0.01", 10)


async def test_a_repeated_edit_is_known_as_such_once_the_old_order_is_pruned(
    trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url])
    old = await client.create_order(MARKET, "limit", "buy", "0.01", 10, time_in_force="PO")
    await asyncio.sleep(0.05)
    edit = partial(client.edit_order, old.id, MARKET, "limit", "buy", client_id="edit")
    first = await edit(price=20)
    liar.prune(old.timestamp + 1)
    assert (await edit(price=20)).id == first.id
    with pytest.raises(hl.DuplicateId):
        await edit(price=30)
    await client.reduce_order(first.id, MARKET, "0.005")
    assert (await edit(price=20)).id == first.id
    await client.cancel_order(first.id)
    async with hl.Client(client.network, [liar.url], client._key) as restarted:
        with pytest.raises(hl.MayHaveRun):
            await restarted.edit_order(old.id, MARKET, "limit", "buy", price=20, client_id="edit")


async def test_a_taker_is_sealed_with_the_cancel_that_funds_it(
    trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url])
    bid = await client.create_order(MARKET, "limit", "buy", 100, 1000, time_in_force="PO")
    liar.asked.clear()
    # It needs the funds that the cancel frees.
    taker = hl.OrderRequest(MARKET, "buy", 100, 10, "IOC")
    outcomes = await client.batch([hl.CancelRequest(bid.id), taker])
    assert [type(outcome) for outcome in outcomes] == [hl.Cancellation, hl.Order]
    assert {call.form for call in liar.calls("request")} == {"Sealed"}


def hide_answers(liar: Liar, reason: str) -> None:
    """Has `liar` pass each sealed request on, and then say that it has not."""

    async def hide(call: Call) -> None:
        if call.form != "Sealed":
            return await call.relay()
        await liar.deliver(call)
        return await call.deny(reason)

    liar.instead["request"] = hide


async def test_asking_again_gives_a_call_only_its_own_outcome(
    trader: NewTrader, liar: Liar
) -> None:
    client, payee = await trader([liar.url], timeout=4), await trader()
    await client.fetch_balance()
    liar.lose_answers()
    calls = (client.transfer("EUR", amount, payee.account) for amount in (200_000, 500))
    refused, paid = await asyncio.gather(*calls, return_exceptions=True)
    assert isinstance(refused, hl.OutcomeUnknown)
    assert isinstance(paid, hl.OutcomeUnknown)
    liar.heal()
    assert [type(it) for it in await client.submit(paid.request)] == [str]
    assert [type(it) for it in await client.submit(refused.request)] == [hl.InsufficientFunds]
    async with hl.Client(client.network, [liar.url], client._key, timeout=4) as restarted:
        for error, kind in ((paid, str), (refused, hl.InsufficientFunds)):
            for request in (error.request, pickle.loads(pickle.dumps(error)).request):
                assert [type(it) for it in await restarted.submit(request)] == [kind]
        liar.lose_answers()
        (unknown,) = await restarted.submit(paid.request)
        liar.heal()
        assert [type(it) for it in await restarted.submit(unknown.request)] == [str]


@pytest.mark.parametrize("name", [None, "named"])
async def test_an_order_that_rests_though_turned_away_stays_and_its_repeat_finds_it(
    trader: NewTrader, liar: Liar, name: str | None
) -> None:
    client = await trader([liar.url], timeout=4)
    bid = partial(client.create_order, MARKET, "limit", "buy", 1, 20, client_id=name)
    liar.lose_answers()
    hide_answers(liar, "overloaded")
    with pytest.raises(hl.OutcomeUnknown) as unknown:
        await bid()
    liar.heal()
    if name:
        assert [(await bid()).id] == [it.id for it in await client.fetch_open_orders(MARKET)]
    else:
        (answer,) = await client.submit(unknown.value.request)
        assert isinstance(answer, hl.Order)
        assert [answer.id] == [it.id for it in await client.fetch_open_orders(MARKET)]


async def test_a_named_order_learns_its_fate_though_brokers_go_on_turning_it_away(
    trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url], timeout=60)
    hide_answers(liar, "overloaded")
    order = await client.create_order(MARKET, "limit", "buy", 1, 20, client_id="named")
    assert order.status == "open"


async def test_an_edit_with_no_price_does_not_pass_for_one_that_gave_it(
    trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url])
    old = await client.create_order(MARKET, "limit", "buy", "0.01", 10)
    await asyncio.sleep(0.05)
    edit = partial(client.edit_order, old.id, MARKET, "limit", "buy", "0.02", client_id="edit")
    first = await edit(20)
    liar.prune(old.timestamp + 1)
    assert (await edit(20)).id == first.id
    with pytest.raises(hl.DuplicateId, match=first.id):
        await edit()


@pytest.mark.parametrize("term", ["fee", "expires_at", "time_in_force"])
async def test_an_edit_that_keeps_a_term_does_not_pass_for_one_that_changed_it(
    dev: Dev, trader: NewTrader, liar: Liar, term: str
) -> None:
    client = await trader([liar.url])
    old = await client.create_order(MARKET, "limit", "buy", "0.01", 10)
    await asyncio.sleep(0.05)
    fee, later = hl.BrokerFee(client.account, 100), old.timestamp + 3_600_000
    terms: dict[str, Any] = {"fee": None, "expires_at": None, "time_in_force": "GTC"}
    changed = terms | {term: {"fee": fee, "expires_at": later, "time_in_force": "PO"}[term]}
    del terms[term]

    async def edit(by: hl.Client, terms: dict[str, Any]) -> hl.Order:
        return await by.edit_order(old.id, MARKET, "limit", "buy", 1, 20, client_id="e", **terms)

    first = await edit(client, changed)
    liar.prune(old.timestamp + 1)
    with pytest.raises(hl.DuplicateId):
        await edit(client, terms)
    async with hl.Client(dev.network, [liar.url], client._key) as restarted:
        with pytest.raises(hl.MayHaveRun, match=first.id):
            await edit(restarted, terms)
        assert (await edit(restarted, changed)).id == first.id
