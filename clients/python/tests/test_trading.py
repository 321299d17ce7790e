"""Every call, on a real network."""

import asyncio
import dataclasses
import subprocess
import sys
from contextlib import aclosing, nullcontext
from decimal import Decimal as D
from functools import partial
from pathlib import Path
from typing import Any

import pytest
from conftest import BINARY, Dev, NewTrader, until_bids_would_take

import harbourline as hl

MARKET = "BTC/EUR"


async def test_a_fill_and_all_that_shows_it(dev: Dev, trader: NewTrader, tmp_path: Path) -> None:
    maker, taker, broker = await trader(), await trader(), hl.Key.generate().public
    offer = await maker.create_order(MARKET, "limit", "sell", "0.5", 60_000)
    assert (offer.status, offer.remaining) == ("open", D("0.5"))
    fee = hl.BrokerFee(broker, 1000)
    order = await taker.create_order("btc/eur", "limit", "buy", "0.2", 60_100, fee=fee)
    (trade,) = order.trades
    assert (order.status, order.filled) == ("closed", D("0.2"))
    assert (trade.price, trade.cost, trade.taker_or_maker) == (60_000, 12_000, "taker")
    assert (await taker.fetch_balance())["EUR"].total == 100_000 - 12_000 - 12

    async with aclosing(maker.watch_my_trades(MARKET, after=0)) as stream:
        made = await anext(stream)
    assert (made.order, made.side, made.taker_or_maker) == (offer.id, "sell", "maker")
    (certified,) = await maker.fetch_my_trades(MARKET, certificates=True)
    assert (certified, bool(certified.certificate)) == (made, True)
    assert await maker.fetch_my_trades(MARKET) == [made]
    assert await maker.fetch_my_trades(MARKET, since=made.timestamp + 1) == []
    assert (await maker.fetch_order_book(MARKET)).asks == [(60_000, D("0.3"))]
    assert [(o.id, o.filled) for o in await maker.fetch_open_orders()] == [(offer.id, D("0.2"))]
    assert [t.fill for t in await taker.fetch_trades(MARKET, limit=1)] == [trade.fill]
    certificate = await taker.fetch_fill(made.place)
    assert trade.certificate
    (proved,) = hl.verify_certificate(dev.network, certificate)
    assert hl.verify_certificate(dev.network, trade.certificate) == [proved]
    assert (proved.id, proved.price, proved.amount) == (trade.id, trade.price, trade.amount)

    saved = tmp_path / "fill.json"
    saved.write_text(hl.certificate_file(dev.network, [trade.certificate]))
    command = [BINARY, "verify", saved, "--genesis", dev.genesis]
    await asyncio.to_thread(subprocess.run, command, check=True)


async def test_trades_alone_give_the_balances(trader: NewTrader) -> None:
    one, other, fee = await trader(), await trader(), hl.BrokerFee(hl.Key.generate().public, 2137)
    answered = list[hl.Trade]()
    for side, opposite in (("sell", "buy"), ("buy", "sell")):
        sizes = ("0.001", "0.007", "0.007")
        await one.create_orders([hl.OrderRequest(MARKET, side, n, 61_230, fee=fee) for n in sizes])
        order = await other.create_order(MARKET, "limit", opposite, "0.015", 61_230, fee=fee)
        answered += order.trades
    for client in (one, other):
        async with aclosing(client.watch_my_trades(MARKET, 0)) as stream:
            trades = [await anext(stream) for _ in range(6)]
        assert trades == await client.fetch_my_trades(MARKET)
        held = {"BTC": D(2), "EUR": D(100_000)}
        for trade in trades:
            sign = 1 if trade.side == "buy" else -1
            held["BTC"] += sign * trade.amount
            held["EUR"] -= sign * trade.cost
            assert trade.fee
            held[trade.fee_asset] -= trade.fee
        assert held == {a: b.total for a, b in (await client.fetch_balance([*held])).items()}
    assert [(t.id, t.fee) for t in trades] == [(t.id, t.fee) for t in answered]


async def test_edits_cancels_and_refusals(trader: NewTrader) -> None:
    client = await trader()
    old = await client.create_order(MARKET, "limit", "buy", "0.1", 100, time_in_force="PO")
    new = await client.edit_order(old.id, MARKET, "limit", "buy", "0.2", 110)
    assert [order.id for order in await client.fetch_open_orders(MARKET)] == [new.id]
    assert (await client.fetch_fate(new.id)).is_open
    assert (await client.cancel_order(new.id)).released_lots == 200
    with pytest.raises(hl.OrderNotFound):
        await client.cancel_order(old.id)
    kept = await client.create_order(MARKET, "limit", "buy", "0.1", 100)
    with pytest.raises(hl.CancelFailed, match="1 of 2") as failed:
        await client.cancel_orders([kept.id, old.id])
    assert list(failed.value.failures) == [old.id]
    assert isinstance(failed.value.results[0], hl.Cancellation)
    with pytest.raises(hl.InsufficientFunds):
        await client.create_order(MARKET, "limit", "sell", 3, 100)
    missed = await client.create_order(MARKET, "limit", "buy", 1, 10, time_in_force="IOC")
    assert (missed.status, missed.filled, missed.remaining) == ("canceled", 0, 1)


async def test_a_bad_order_stops_its_whole_batch_unsent(trader: NewTrader) -> None:
    client = await trader()
    good, bad = (
        hl.OrderRequest(MARKET, "buy", 1, 10),
        hl.OrderRequest(MARKET, "sell", 1, 20, "GTC", -1),
    )
    with pytest.raises(hl.BadRequest):
        await client.create_orders([good, bad])
    assert await client.fetch_open_orders() == []


async def test_a_large_batch_and_its_pages(trader: NewTrader) -> None:
    client = await trader()
    asks = [hl.OrderRequest(MARKET, "sell", "0.001", 70_000 + 10 * n) for n in range(1100)]
    *placed, refused = await client.create_orders(
        [*asks, hl.OrderRequest(MARKET, "buy", 9, 60_000)]
    )
    assert isinstance(refused, hl.InsufficientFunds)
    assert [order.price for order in placed] == [ask.price for ask in asks]
    assert {order.id for order in await client.fetch_open_orders()} == {o.id for o in placed}
    assert await client.cancel_all_orders(MARKET) == 1100


async def test_history_spans_pages(trader: NewTrader) -> None:
    client, to = await trader(), hl.Key.generate().public
    for _ in range(70):
        await client.transfer("EUR", 1, to)
    totals = [change.balance.total async for change in client.fetch_history("EUR")]
    assert totals == list(range(100_000 - 70, 100_001))
    with pytest.raises(hl.BadRequest, match="71"):
        await anext(client.watch_account("EUR", after=72))


async def test_a_transfer_that_nobody_could_spend_is_refused(trader: NewTrader) -> None:
    client = await trader()
    for small_or_off_the_curve in ["00" * 32, "02" + "00" * 31]:
        with pytest.raises(hl.BadRequest, match="nobody can sign"):
            await client.transfer("EUR", 1, small_or_off_the_curve)
        fee = hl.BrokerFee(small_or_off_the_curve, 100)
        with pytest.raises(hl.BadRequest, match="nobody can sign"):
            await client.create_order(MARKET, "limit", "buy", 1, 10, fee=fee)
    address = hl.Key(bytes(32)).address
    await client.transfer("EUR", 1, address)
    for at in range(64):
        typo = address[:at] + ("1" if address[at] == "0" else "0") + address[at + 1 :]
        with pytest.raises(hl.BadRequest, match="mistyped"):
            await client.transfer("EUR", 1, typo)
        with pytest.raises(hl.BadRequest, match="copy it"):
            await client.transfer("EUR", 1, typo.lower())


def test_an_account_is_no_secret_key(tmp_path: Path) -> None:
    (file := tmp_path / "key").touch(0o600)
    file.write_text(hl.Key.generate().public)
    with pytest.raises(hl.BadRequest, match="is an account"):
        hl.Key.load(file)


async def test_a_memo_is_in_the_payees_history(trader: NewTrader) -> None:
    payer, payee = await trader(), await trader()
    for bad in ("", "a\nb", "x" * 65):
        with pytest.raises(hl.BadRequest, match=r"(?i)memo"):
            await payer.transfer("EUR", 1, payee.account, memo=bad)
    await payer.transfer("EUR", 1, payee.account, client_id="paid", memo="007")
    with pytest.raises(hl.DuplicateId):
        await payer.transfer("EUR", 1, payee.account, client_id="paid", memo="7")
    changes = [change async for change in payee.fetch_history("EUR")]
    assert [it.memo for change in changes for it in change.payments] == ["007", None]


async def test_takes_sweeps_and_candles(trader: NewTrader) -> None:
    maker, taker = await trader(), await trader()
    _, asks_before = (await taker.fetch_order_book("GOLD/EUR")).sequences
    await maker.create_order(MARKET, "limit", "sell", 1, 50_000)
    await maker.create_order("GOLD/EUR", "limit", "sell", 1, 2000)
    dear = await maker.create_order("GOLD/EUR", "limit", "sell", 2, 2100)
    assert (await taker.take(dear.id, "GOLD/EUR", "buy", 1, 2100)).trades[0].price == 2100
    legs = [hl.Leg(MARKET, "buy", "0.1", 50_000), hl.Leg("GOLD/EUR", "buy", 1, 2000)]
    assert [trade.cost for trade in await taker.sweep(legs)] == [5000, 2000]
    with pytest.raises(hl.Refused):
        await taker.sweep(legs)

    seen: list[D] = []
    async with aclosing(taker.watch_trades("GOLD/EUR", after=asks_before)) as stream:
        while len(seen) < 2:
            seen += [trade.price for trade in await anext(stream)]
    assert seen == [2100, 2000]
    hit = (await maker.fetch_my_trades("GOLD/EUR"))[-1]
    assert len(hl.verify_certificate(maker.network, await maker.fetch_fill(hit.place))) == 2
    assert [trade.price for trade in await taker.fetch_my_trades("GOLD/EUR")] == seen
    (candle,) = await taker.fetch_ohlcv("GOLD/EUR", "99999d")
    assert candle[1:] == (2100, 2100, 2000, 2000, 2)


@pytest.mark.parametrize("markets", [[MARKET], [MARKET, "GOLD/EUR"]])
async def test_a_sweep_is_resolved_as_a_sweep(trader: NewTrader, markets: list[str]) -> None:
    maker, taker = await trader(), await trader()
    for market in markets:
        await maker.create_order(market, "limit", "sell", 1, 1000)
    swept = await taker.sweep([hl.Leg(market, "buy", 1, 1000) for market in markets])
    resolved = await taker.resolve(swept.id)
    assert isinstance(resolved, hl.Swept)
    assert (resolved.id, [it.id for it in resolved]) == (swept.id, [it.id for it in swept])


async def test_balances_show_all_legs_of_a_sweep_or_say_so(trader: NewTrader) -> None:
    maker, taker = await trader(), await trader()
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    await maker.create_order("GOLD/EUR", "limit", "sell", 10, 100)

    async def sweep() -> None:
        for _ in range(60):
            await taker.sweep(
                [hl.Leg(MARKET, "buy", "0.01", 1000), hl.Leg("GOLD/EUR", "buy", "0.1", 100)]
            )
            await asyncio.sleep(0.02)

    sweeping, worths = asyncio.ensure_future(sweep()), set[D]()
    while not sweeping.done() or not worths:
        held = await taker.fetch_balance()
        if held["EUR"].consistent:
            worths.add(held["EUR"].total + 1000 * held["BTC"].total + 100 * held["GOLD"].total)
    await sweeping
    assert worths == {103_000}


async def test_a_stale_take_is_refused_early_but_never_one_that_filled(trader: NewTrader) -> None:
    maker, taker = await trader(), await trader()
    offer = await maker.create_order(MARKET, "limit", "sell", "0.1", 70_000)
    won = await taker.take(offer.id, MARKET, "buy", "0.1", 70_000)
    assert won.trades
    async with asyncio.timeout(30):
        while True:
            gone = await maker.create_order(MARKET, "limit", "sell", "0.1", 70_000)
            await maker.cancel_order(gone.id)
            with pytest.raises(hl.Refused, match="offer_gone") as refused:
                await taker.take(gone.id, MARKET, "buy", "0.1", 70_000)
            if (await taker.fetch_fate(refused.value.id)).state == "not_yet":
                break
    assert await taker.resolve(won.id) == won


async def test_the_claims_on_an_offer_span_pages_and_a_match_is_answered(trader: NewTrader) -> None:
    maker, taker = await trader(), await trader()
    offer = await maker.create_order(MARKET, "limit", "sell", "0.2", 1000)
    assert await taker.fetch_claims(offer.id) == []
    bid = hl.OrderRequest(MARKET, "buy", "0.001", 1000, "IOC")
    for _ in range(3):
        await taker.create_orders([bid] * 60)
    claims = await taker.fetch_claims(offer.id)
    assert [claim.place for claim in claims] == list(range(1, 181))
    assert all(claim.result == "reserved" for claim in claims)
    low = await taker.create_order(MARKET, "limit", "buy", "0.001", 500)
    assert await taker.match(MARKET, low.id, offer.id) is False


async def test_a_trading_key_and_the_dead_mans_switch(dev: Dev, trader: NewTrader) -> None:
    owner, key = await trader(), hl.Key.generate()
    await owner.grant_key(key.public, ["EUR"])
    async with hl.Client(dev.network, dev.urls, key, account=owner.account) as bot:
        await bot.create_order(MARKET, "limit", "buy", 1, 100)
        with pytest.raises(hl.Refused, match="not_authorised"):
            await bot.transfer("EUR", 1, key.public)
        async with aclosing(owner.watch_balance("EUR")) as balances:
            assert (await anext(balances)).used == 100
            await bot.cancel_all_orders_after(50, ["EUR"])
            armed, fired = await anext(balances), await anext(balances)
            assert (armed.used, fired.used) == (100, 0)
        await owner.revoke_key(key.public)
        with pytest.raises(hl.Refused, match="not_authorised"):
            await bot.create_order(MARKET, "limit", "buy", 1, 100)


async def test_a_key_has_only_the_rights_of_its_grant(dev: Dev, trader: NewTrader) -> None:
    owner, other, key = await trader(), await trader(), hl.Key.generate()
    offer = await other.create_order(MARKET, "limit", "sell", "0.001", 900_000)
    fee = hl.BrokerFee(other.account, 1000)
    await owner.grant_key(key.public, ["EUR"])
    async with hl.Client(dev.network, dev.urls, key, account=owner.account) as bot:
        with pytest.raises(hl.Refused, match="offers_not_granted"):
            await bot.take(offer.id, MARKET, "buy", "0.001", 900_000)
        with pytest.raises(hl.Refused, match="fee_not_granted"):
            await bot.create_order(MARKET, "limit", "buy", 1, 100, fee=fee)
        await owner.grant_key(key.public, name_offers=True, fee=fee, daily_limits={"EUR": 5})
        assert (await bot.take(offer.id, MARKET, "buy", "0.001", 900_000, fee=fee)).filled
        await bot.transfer("EUR", 3, other.account)
        with pytest.raises(hl.Refused, match="over_daily_limit"):
            await bot.transfer("EUR", 3, other.account)
        grants = await bot.fetch_grants(["BTC", "EUR"])
    assert [(it.daily_limit, it.transferred_today, it.fee) for (it,) in grants.values()] == [
        (0, 0, fee),
        (5, 3, fee),
    ]
    with pytest.raises(hl.BadRequest, match="daily limit"):
        await owner.grant_key(key.public, ["BTC"], daily_limits={"EUR": 5})


async def test_a_transfer_pays_once_whichever_key_repeats_it(dev: Dev, trader: NewTrader) -> None:
    owner, payee = await trader(), await trader()
    paid = set[str]()
    for key in hl.Key.generate(), hl.Key.generate():
        async with hl.Client(dev.network, dev.urls, key, account=owner.account) as teller:
            await owner.grant_key(key.public, ["EUR"])
            with nullcontext() if paid else pytest.raises(hl.Refused, match="not_authorised"):
                paid.add(await teller.transfer("EUR", 5, payee.account, client_id="sepa"))
            await owner.grant_key(key.public, ["EUR"], daily_limits={"EUR": 5})
            paid.add(await teller.transfer("EUR", 5, payee.account, client_id="sepa"))
            with pytest.raises(hl.DuplicateId):
                await teller.transfer("EUR", 4, payee.account, client_id="sepa")
        await owner.revoke_key(key.public)
    assert paid == {await owner.transfer("EUR", 5, payee.account, client_id="sepa")}


async def test_a_watched_book_reaches_past_its_snapshot(trader: NewTrader) -> None:
    client = await trader()
    bids = [hl.OrderRequest(MARKET, "buy", "0.001", 1000 - 10 * n) for n in range(40)]
    placed = await client.create_orders(bids)
    async with asyncio.timeout(60), aclosing(client.watch_order_book(MARKET, 2)) as books:
        assert [price for price, _ in (await anext(books)).bids] == [1000, 990]
        await client.create_order(MARKET, "limit", "buy", "0.001", 10)
        await client.cancel_orders([order.id for order in placed[:30]])
        while (book := await anext(books)).bids[0][0] == 1000:
            pass
    assert [price for price, _ in book.bids] == [700, 690]


async def test_the_example_bot(dev: Dev, trader: NewTrader) -> None:
    taker, script = await trader(), Path(__file__).parents[1] / "examples/market_maker.py"
    bot = await asyncio.create_subprocess_exec(
        *(sys.executable, "-u", script, "--genesis", dev.genesis, "--key", dev.key("alice")),
        *("--market", MARKET, "--price", "60000", "--size", "0.01", "--brokers", *dev.urls),
        stdout=subprocess.PIPE,
    )

    async def line_with(text: str) -> str:
        assert bot.stdout
        while text not in (line := (await bot.stdout.readline()).decode()):
            assert line, "the bot stopped"
        return line

    try:
        async with asyncio.timeout(60):
            assert await line_with("quoting sell") == "quoting sell 0.010 at 60070\n"
            await taker.create_order(MARKET, "limit", "buy", "0.01", 61_000, time_in_force="FOK")
            assert await line_with("position") == "sell 0.010 at 60070; position -0.010\n"
            assert await line_with("quoting sell") == "quoting sell 0.010 at 60080\n"
    finally:
        bot.terminate()
    assert await bot.wait() == 0
    book = await taker.fetch_order_book(MARKET)
    assert book.bids == book.asks == []


async def test_an_edit_keeps_what_it_does_not_name(trader: NewTrader) -> None:
    client, other, fee = await trader(), await trader(), hl.BrokerFee(hl.Key.generate().public, 9)
    await other.create_order(MARKET, "limit", "sell", 1, 200)
    await until_bids_would_take(await trader(), 200)
    expiry = (await client.fetch_balance())["EUR"].timestamp + 600_000
    old = await client.create_order(
        MARKET, "limit", "buy", 1, 100, time_in_force="PO", expires_at=expiry, fee=fee
    )
    new = await client.edit_order(old.id, MARKET, "limit", "buy", price=110)
    held = await client.fetch_order(new.id)
    assert held == dataclasses.replace(new, as_of=held.as_of)
    assert (held.amount, held.time_in_force, held.expires_at, held.fee) == (1, "PO", expiry, fee)
    assert (await client.fetch_order(old.id)).status == "canceled"
    await other.create_order(MARKET, "limit", "sell", 1, 110, time_in_force="FOK")
    ended = await client.fetch_order(new.id)
    assert (ended.status, ended.filled, ended.timestamp) == ("closed", 1, new.timestamp)
    # An edit is still post-only, so at the ask's price it is refused, and its old offer stays.
    old = await client.create_order(MARKET, "limit", "buy", 1, 100, time_in_force="PO")
    with pytest.raises(hl.Refused, match="would_take"):
        await client.edit_order(old.id, MARKET, "limit", "buy", price=200)
    assert [order.id for order in await client.fetch_open_orders(MARKET)] == [old.id]


async def test_a_key_with_no_grant_is_not_told_that_anothers_payment_was_refused(
    dev: Dev, trader: NewTrader
) -> None:
    owner, key = await trader(), hl.Key.generate()
    await owner.transfer("EUR", 5, key.public, client_id="sepa")
    async with hl.Client(dev.network, dev.urls, key, account=owner.account) as teller:
        with pytest.raises(hl.MayHaveRun):
            await teller.transfer("EUR", 5, key.public, client_id="sepa")


async def test_a_market_order_goes_by_size_or_cost_and_slips_no_further_than_asked(
    trader: NewTrader, exchange: Any
) -> None:
    maker, taker = await trader(), await trader()
    buy = partial(taker.create_order, MARKET, "market", "buy")
    assert (await buy("0.1")).filled == 0
    for price in 1000, 1010, 1100:
        await maker.create_order(MARKET, "limit", "sell", "0.1", price)
    by_cost = await buy(cost="50.5", slippage="0.01", client_id="m")
    assert (by_cost.price, by_cost.filled, by_cost.time_in_force) == (1010, D("0.05"), "IOC")
    assert await buy(cost="50.5", slippage="0.01", client_id="m") == by_cost
    by_size = await buy(1, slippage="0.05")
    assert [(it.price, it.amount) for it in by_size.trades] == [(1000, D("0.05")), (1010, D("0.1"))]
    bought = await (await exchange()).create_market_buy_order_with_cost(MARKET, 22.2)
    assert (bought["type"], bought["cost"]) == ("market", 22)
    for bad in (
        buy(),
        buy(1, cost=1),
        buy(1, 1000),
        buy(1, slippage=-1),
        buy(1, time_in_force="GTC"),
    ):
        with pytest.raises(hl.BadRequest):
            await bad
