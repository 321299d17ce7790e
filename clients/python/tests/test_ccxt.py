"""The CCXT classes on a real network, judged by the tests that come with CCXT."""

import asyncio
import importlib
import subprocess
import sys
from collections.abc import Callable
from contextlib import closing, suppress
from decimal import Decimal as D
from functools import partial
from pathlib import Path
from typing import Any

import ccxt
import pytest
from ccxt.base import types
from ccxt.test.exchange import base as checks
from conftest import Dev, NewTrader, ccxt_config, secret, until_bids_would_take
from liar import (
    Liar,
    denying,
)

import harbourline as hl
import harbourline.ccxt
import harbourline.ccxt.pro

MARKET = "BTC/EUR"


async def test_the_sync_class_passes_the_tests_of_ccxt(dev: Dev, trader: NewTrader) -> None:
    maker, settings = await trader(), ccxt_config(dev, await trader())
    await maker.create_order(MARKET, "limit", "sell", 1, 60_100)
    await maker.create_order(MARKET, "limit", "buy", 1, 59_900)

    def run() -> None:
        with closing(harbourline.ccxt.harbourline(settings)) as venue:
            assert isinstance(venue, ccxt.Exchange)
            venue.loadMarkets(True)
            venue.create_market_buy_order(MARKET, 0.1 + 0.2)
            venue.createLimitSellOrder(MARKET, 0.1, 59_900)
            venue.create_order(MARKET, "limit", "sell", 0.1, 61_000)
            ccxt_test("fetch_balance")(venue, {})
            for currency in venue.fetch_currencies().values():
                checks.test_currency(venue, {}, "fetchCurrencies", currency)
            for call in ("order_book", "l2_order_book", "trades", "my_trades", "ticker"):
                ccxt_test(f"fetch_{call}")(venue, {}, MARKET)
            for call in ("orders", "open_orders", "closed_orders", "tickers"):
                ccxt_test(f"fetch_{call}")(venue, {}, MARKET)
            # The network is seconds old, so its first candle is long after any `since`.
            ccxt_test("fetch_ohlcv")(venue, {"compareTimestampToLimit": True}, MARKET)
            ccxt_test("load_markets")(venue, {})
        assert venue.fetch_balance()["BTC"] == {"free": 2.1, "used": 0.1, "total": 2.2}
        venue.close()

    await asyncio.to_thread(run)


def ccxt_test(name: str) -> Callable[..., object]:
    return getattr(importlib.import_module(f"ccxt.test.exchange.sync.test_{name}"), f"test_{name}")


async def test_an_order_says_what_became_of_it(exchange: Any) -> None:
    payee = hl.Key.generate().public
    maker, taker = await exchange(), await exchange(fee={"to": payee, "ppm": 2000})
    offer = await maker.create_order(MARKET, "limit", "sell", 0.29, 991, {"postOnly": True})
    assert (offer["price"], offer["timeInForce"], offer["status"]) == (1000, "PO", "open")
    await asyncio.sleep(0.01)
    assert (await maker.fetch_open_orders())[0]["timestamp"] == offer["timestamp"]

    ioc = await taker.create_order(
        MARKET, "limit", "buy", 1, 1019, {"timeInForce": "IOC", "clientOrderId": "x"}
    )
    for order in (ioc, await taker.fetch_order(ioc["id"])):
        checks.test_order(taker, {}, "fetchOrder", order, MARKET, taker.milliseconds())
        assert order.keys() <= types.Order.__annotations__.keys()
        assert [order[name] for name in ("price", "filled", "remaining")] == [1010, 0.29, 0.71]
        assert [order[name] for name in ("status", "cost", "average")] == ["canceled", 290, 1000]
        assert (order["clientOrderId"], order["timeInForce"]) == ("x", "IOC")
        assert order["fee"] == {"currency": "EUR", "cost": 0.58}
    assert (await maker.fetch_order(offer["id"]))["status"] == "closed"

    old = await maker.create_order(MARKET, "limit", "sell", 1, 2000, {"postOnly": True})
    new = await maker.edit_order(old["id"], MARKET, "limit", "sell", None, 2100)
    assert (new["amount"], new["postOnly"]) == (1, True)
    assert (await maker.cancel_order(new["id"], MARKET))["remaining"] == 1
    good = {"symbol": MARKET, "type": "limit", "side": "sell", "amount": 1, "price": 3000}
    batch = await maker.create_orders([good, good | {"amount": 9}])
    assert [order["status"] for order in batch] == ["open", "rejected"]
    before = await maker.fetch_open_orders(MARKET)
    for key in ("symbol", "type", "side", "amount"):
        with pytest.raises(ccxt.ArgumentsRequired, match=f"order 2 lacks {key}"):
            await maker.create_orders([good, {k: v for k, v in good.items() if k != key}])
    for bad in (good | {"postOnly": True}, None):
        with pytest.raises(ccxt.BadRequest, match="order 2"):
            await maker.create_orders([good, bad])
    assert len(await maker.fetch_open_orders(MARKET)) == len(before)


async def test_errors_are_those_of_ccxt(
    dev: Dev, exchange: Any, trader: NewTrader, liar: Liar
) -> None:
    venue, other = await exchange(), await exchange()
    ask = await other.create_order(MARKET, "limit", "sell", 0.1, 1000)
    await until_bids_would_take(await trader(), 1000)
    failures = {
        ccxt.InsufficientFunds: venue.create_order(MARKET, "limit", "sell", 9, 2000),
        ccxt.OrderImmediatelyFillable: venue.create_post_only_order(
            MARKET, "limit", "buy", 1, 1000
        ),
        ccxt.OrderNotFillable: venue.create_market_buy_order(MARKET, 1, {"timeInForce": "FOK"}),
        ccxt.InvalidOrder: venue.create_order(MARKET, "limit", "buy", 0.0001, 1000),
        ccxt.BadRequest: venue.create_order(MARKET, "limit", "buy", 1),
        ccxt.NotSupported: venue.create_order(MARKET, "limit", "buy", 1, 10, {"triggerPrice": 5}),
        ccxt.BadSymbol: venue.fetch_order_book("BTC/USD"),
    }
    for error, call in failures.items():
        with pytest.raises(error):
            await call
    await other.cancel_order(ask["id"])
    with pytest.raises(ccxt.OrderNotFound):
        await other.cancel_orders([ask["id"]])

    settings = ccxt_config(dev, await trader(), brokers=[liar.url]) | {"timeout": 2000}
    liar.lose_answers()
    async with harbourline.ccxt.pro.harbourline(settings) as deaf:
        with pytest.raises(ccxt.RequestTimeout):
            await deaf.create_order(MARKET, "limit", "buy", 1, 10)
    async with harbourline.ccxt.pro.harbourline(settings | {"secret": None}) as keyless:
        with pytest.raises(ccxt.AuthenticationError):
            await keyless.fetch_balance()


async def test_watches_miss_nothing_between_calls(exchange: Any, liar: Liar) -> None:
    maker, taker = await exchange(brokers=[liar.url]), await exchange()
    old = await maker.create_order(MARKET, "limit", "sell", 0.3, 1000)
    await taker.create_market_buy_order(MARKET, 0.1)
    assert (await maker.fetch_balance())["BTC"]["used"] == 0.2
    # A trade is published up to 100 ms after it has settled. A watch starts from what is published.
    (first,) = await maker.fetch_my_trades(MARKET)
    async with asyncio.timeout(60):
        while first["id"] not in [trade["id"] for trade in await maker.fetch_trades(MARKET)]:
            pass
    watches = (maker.watch_orders, maker.watch_my_trades, maker.watch_trades)
    waiting = [asyncio.ensure_future(watch(MARKET)) for watch in watches]
    await liar.until_asked("Subscribe", 2)
    for wait in waiting:
        wait.cancel()
    for _ in range(2):
        await taker.create_market_buy_order(MARKET, 0.1)

    async def two(watch: Any) -> list[Any]:
        rows: list[Any] = []
        while len(rows) < 2:
            rows += await watch(MARKET)
        return rows

    async with asyncio.timeout(60):
        orders, mine, public = await asyncio.gather(*map(two, watches))
        assert [(o["id"], o["filled"], o["status"]) for o in orders] == [
            (old["id"], 0.2, "open"),
            (old["id"], 0.3, "closed"),
        ]
        assert [trade["id"] for trade in mine] == [trade["id"] for trade in public]
        assert (await taker.watch_my_trades(MARKET, 0))[0]["side"] == "buy"
        assert (await maker.watch_balance())["BTC"]["used"] == 0
        await maker.create_order(MARKET, "limit", "sell", 0.5, 1100, {"clientOrderId": "y"})
        assert [order["clientOrderId"] for order in await maker.watch_orders(MARKET)] == ["y"]
        assert (await maker.watch_balance())["BTC"]["used"] == 0.5
        book, again = await asyncio.gather(*(maker.watch_order_book(MARKET) for _ in range(2)))
        assert book["asks"] == again["asks"] == [[1100, 0.5]]
        ticker = await maker.watch_ticker(MARKET)
        assert (ticker["ask"], ticker["last"]) == (1100, 1000)
        left_waiting = asyncio.ensure_future(maker.watch_trades(MARKET))
        await asyncio.sleep(0)
        await maker.close()
        with pytest.raises(ccxt.ExchangeClosedByUser):
            await left_waiting


async def run_bot(
    dev: Dev, owner: hl.Client, folder: Path, urls: list[str], *steps: str | Callable[[], Any]
) -> str:
    """Takes each step, or waits for the bot to print it. Gives the last line."""
    (folder / "key").write_text(secret(owner))
    bot = await asyncio.create_subprocess_exec(
        *(sys.executable, "-u", Path(__file__).parents[1] / "examples/ccxt_bot.py"),
        *("--genesis", dev.genesis, "--key", folder / "key", "--books", folder / "books"),
        *("--symbol", MARKET, "--price", "60000", "--size", "0.25", "--brokers", *urls),
        stdout=subprocess.PIPE,
    )
    assert bot.stdout
    try:
        for step in steps:
            if callable(step):
                await step()
            while isinstance(step, str) and step not in (
                line := (await bot.stdout.readline()).decode()
            ):
                assert line, "the bot stopped"
        return line
    finally:
        with suppress(ProcessLookupError):
            bot.kill()
        await bot.wait()


async def test_a_stock_bot_that_starts_in_an_outage_waits_for_its_end(
    dev: Dev, trader: NewTrader, liar: Liar, tmp_path: Path
) -> None:
    async def heal() -> None:
        liar.heal()

    owner, liar.lie = await trader(), lambda _: None
    async with asyncio.timeout(120):
        await run_bot(dev, owner, tmp_path, [liar.url], "harbourline", heal, "reconciled")


async def test_a_stock_bot_books_a_purchase_whose_fee_is_pruned(
    dev: Dev, trader: NewTrader, liar: Liar, tmp_path: Path
) -> None:
    owner, seller = await trader(), await trader()
    async with asyncio.timeout(120):
        await run_bot(dev, owner, tmp_path, dev.urls, "reconciled")
        await owner.create_order(MARKET, "limit", "buy", 1, 59_990)
        await seller.create_order(MARKET, "limit", "sell", 1, 59_990, time_in_force="IOC")
        liar.instead["Account"] = denying("pruned", 1)
        line = await run_bot(dev, owner, tmp_path, [liar.url], "booked buy", "reconciled")
    assert line == "reconciled 3.00000000 BTC 40010.00 EUR\n"


async def test_a_stock_bot_is_killed_and_reconciles(
    dev: Dev, trader: NewTrader, tmp_path: Path
) -> None:
    owner, taker = await trader(), await trader()
    run_until = partial(run_bot, dev, owner, tmp_path, dev.urls)

    async def trade() -> None:
        orders = [hl.OrderRequest(MARKET, "buy", "0.001", 61_000, "IOC")] * 110
        orders += [hl.OrderRequest(MARKET, "sell", "0.003", 59_000, "IOC")] * 10
        assert all(order.status == "closed" for order in await taker.create_orders(orders))

    async with asyncio.timeout(120):
        await run_until("quoting sell", trade, "booked")
        await trade()
        line = await run_until("reconciled")
    held = await owner.fetch_balance()
    assert held["BTC"].total == 2 - 2 * D("0.08")
    assert line == f"reconciled {held['BTC'].total} BTC {held['EUR'].total} EUR\n"


def test_a_program_finds_the_exchange_by_name_and_makes_one_with_no_settings(
    tmp_path: Path,
) -> None:
    (tmp_path / "program.py").write_text(
        "import sys, ccxt, ccxt.async_support, ccxt.pro\n"
        "for it in (ccxt, ccxt.async_support, ccxt.pro):\n"
        "    print(sys.argv[1] in it.exchanges, getattr(it, sys.argv[1])().has['fetchOHLCV'])"
    )
    command = sys.executable, "-m", "harbourline.ccxt", "program", "harbourline"
    assert subprocess.check_output(command, cwd=tmp_path).split() == [b"True"] * 6
