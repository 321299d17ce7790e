"""Each of CCXT's settings is honoured whenever it is set, or refused."""

import asyncio
import gc
import inspect
import itertools
import json
import re
import subprocess
import sys
from contextlib import closing, suppress
from decimal import Decimal as D
from typing import Any

import ccxt
import pytest
from conftest import Dev, NewTrader, ccxt_config, secret
from liar import (
    Liar,
)

import harbourline as hl
import harbourline.ccxt
from harbourline.ccxt import settings
from harbourline.ccxt.exchange import unified

MARKET = "BTC/EUR"


async def test_a_secret_counts_from_when_it_is_set(dev: Dev, trader: NewTrader) -> None:
    first, second, delegate = await trader(), await trader(), hl.Key.generate()
    await first.create_order(MARKET, "limit", "sell", 1, 5000)
    await first.grant_key(delegate.public)

    def run() -> None:
        keyless = ccxt_config(dev, first) | {"secret": None}
        with closing(harbourline.ccxt.harbourline(keyless)) as venue:
            with pytest.raises(ccxt.AuthenticationError):
                venue.cancel_all_orders()
            venue.secret = secret(first)
            assert venue.fetch_balance()["BTC"] == {"free": 1, "used": 1, "total": 2}
            venue.cancel_all_orders()
            venue.secret = secret(second)
            venue.create_order(MARKET, "limit", "sell", 0.2, 5000)
            venue.secret, venue.options["account"] = bytes(delegate._key).hex(), first.account
            venue.create_order(MARKET, "limit", "sell", 0.3, 5000)
            venue.secret = None
            with pytest.raises(ccxt.AuthenticationError):
                venue.cancel_all_orders()
            venue.secret = "nonsense"
            with pytest.raises(ccxt.BadRequest):
                venue.fetch_balance()

    await asyncio.to_thread(run)
    assert [order.amount for order in await first.fetch_open_orders()] == [D("0.3")]
    assert [order.amount for order in await second.fetch_open_orders()] == [D("0.2")]


async def test_a_watch_does_not_outlive_its_account(exchange: Any, trader: NewTrader) -> None:
    venue, other = await exchange(), await trader()
    await other.create_order(MARKET, "limit", "sell", 1, 5000)
    assert (await venue.watch_balance())["BTC"]["used"] == 0
    old = asyncio.ensure_future(venue.watch_balance())
    await asyncio.sleep(0)
    venue.secret = secret(other)
    assert (await venue.watch_balance())["BTC"]["used"] == 1
    with pytest.raises(ccxt.ExchangeClosedByUser, match="secret"):
        await asyncio.wait_for(old, 60)


async def test_other_settings_count_from_when_they_are_set(exchange: Any, liar: Liar) -> None:
    venue, heard, payee = await exchange(), liar.handshakes, hl.Key.generate().public
    await venue.fetch_balance()
    logged = list[Any]()
    venue.options |= {"brokers": [liar.url], "seal": True, "fee": {"to": payee, "ppm": 2000}}
    venue.options["assets"], venue.headers["X-Desk"], venue.userAgent = ["BTC"], "7", "desk/1"
    venue.number, venue.verbose, venue.log = D, True, lambda *line: logged.append(line)
    order = await venue.create_order(MARKET, "limit", "sell", 0.1, 5000)
    assert (order["amount"], order["info"]["fee"]) == (D("0.1"), {"to": payee, "ppm": 2000})
    assert venue.market(MARKET)["taker"] == D("0.002")
    assert (heard[0].headers["X-Desk"], heard[0].headers["User-Agent"]) == ("7", "desk/1")
    assert {call.form for call in liar.calls("request")} == {"Sealed"}
    assert any("Sealed" in line[-1] for line in logged)
    assert (await venue.fetch_balance())["total"] == {"BTC": 2}

    # The liar is this test's proxy too, and sees the broker's own address in what it is asked.
    venue.options["brokers"], venue.httpProxy = [liar.honest], liar.url
    await venue.cancel_order(order["id"])
    assert liar.honest.endswith(heard[-1].headers["Host"])

    venue.timeout, liar.lie = 200, lambda _: None
    with pytest.raises(ccxt.ExchangeNotAvailable, match="in time"):
        await venue.fetch_balance()


async def test_an_edit_pays_the_fee_that_is_set_now(exchange: Any) -> None:
    venue, payee = await exchange(), hl.Key.generate().public
    order = await venue.create_order(MARKET, "limit", "sell", 0.1, 5000)
    for fee in ({"to": payee, "ppm": 2000}, {"to": payee, "ppm": 1000}, None):
        venue.options["fee"] = fee
        order = await venue.edit_order(order["id"], MARKET, "limit", "sell", 0.1, 5000)
        assert order["info"]["fee"] == fee


async def test_an_edit_keeps_the_fee_and_the_expiry_unless_they_are_named(exchange: Any) -> None:
    venue = await exchange(fee=(fee := {"to": hl.Key.generate().public, "ppm": 2000}))
    ends = {"expiresAt": venue.milliseconds() + 3_600_000}
    order = await venue.create_order(MARKET, "limit", "sell", 0.1, 5000, ends)
    del venue.options["fee"]
    for params, expiry in (({}, ends["expiresAt"]), ({"expiresAt": None}, None)):
        order = await venue.edit_order(order["id"], MARKET, "limit", "sell", 0.1, 5000, params)
        assert (order["info"]["fee"], order["info"]["expires_at"]) == (fee, expiry)


@pytest.mark.parametrize("value", [False, True])
@pytest.mark.parametrize("side", ["Buy", "Sell"])
async def test_an_amount_that_may_be_a_cost_is_refused(
    exchange: Any, side: str, value: bool
) -> None:
    venue = await exchange()
    venue.options[f"createMarket{side}OrderRequiresPrice"] = value
    with pytest.raises(ccxt.NotSupported):
        await venue.create_order(MARKET, "market", side.lower(), 1)


def test_no_option_that_ccxt_itself_reads_is_ignored(dev: Dev) -> None:
    source = "".join(inspect.getsource(it) for it in ccxt.async_support.Exchange.__mro__[:-1])
    read = {*re.findall(r"self\.options(?:, |\[)'(\w+)'", source), "recvWindow"}
    accepted = set()
    for name, value in itertools.product(read, (False, "other")):
        options = {"genesis": str(dev.genesis), "brokers": dev.urls}
        venue = harbourline.ccxt.harbourline({"options": options})
        venue.options[name] = value
        with suppress(ccxt.NotSupported):
            settings.read(venue, venue.session)
            accepted.add(name)
    ccxts_own = {"networksById", "cachedCurrencies", "limitsLoaded", "lastNonce"}
    assert accepted == {"sandbox", "withdrawTagRequiredCurrencies", *ccxts_own}


@pytest.mark.parametrize(
    "setting",
    [
        {"account": "00" * 32},
        {"fee": {"to": "00" * 32, "ppm": 1}},
        {"commonCurrencies": {"GOLD": "XAU"}},
        {"precisionMode": ccxt.DECIMAL_PLACES},
        {"rateLimiterAlgorithm": "rollingWindow"},
    ],
)
def test_a_setting_beside_the_options_is_not_ignored(dev: Dev, setting: dict[str, Any]) -> None:
    config = {"options": {"genesis": str(dev.genesis), "brokers": dev.urls}}
    with pytest.raises(ccxt.NotSupported, match=next(iter(setting))):
        harbourline.ccxt.harbourline(config | setting)
    with closing(harbourline.ccxt.harbourline(config)) as venue:
        vars(venue).update(setting)
        with pytest.raises(ccxt.NotSupported, match=next(iter(setting))):
            venue.fetch_order_book(MARKET)


async def test_every_call_refuses_a_parameter_that_it_does_not_know(exchange: Any) -> None:
    venue = await exchange()
    given = {"symbol": MARKET, "type": "limit", "side": "buy", "amount": 1, "price": 10}
    given |= {"id": "1", "ids": [], "orders": [], "timeout": 0, "params": {"unheardOf": 1}}
    given |= {
        "cost": 10,
        "code": "EUR",
        "fromAccount": "spot",
        "toAccount": hl.Key.generate().public,
    }
    for name in unified(type(venue)._kind):
        takes = inspect.signature(call := getattr(venue, name)).parameters
        with pytest.raises(ccxt.NotSupported, match="unheardOf"):
            await call(**{it: given[it] for it in takes if it in given})
    with pytest.raises(ccxt.InvalidOrder):
        await venue.create_limit_buy_order(MARKET, 1, 10, {"timeInForce": "PO", "postOnly": False})


async def test_ccxts_own_helpers_give_right_numbers(exchange: Any) -> None:
    venue = await exchange()
    assert venue.fee_to_precision(MARKET, 1.2) == "1.2"
    for price in (9000, 10_000):
        await venue.create_order(MARKET, "limit", "sell", 1, price)
    venue.number = str
    asks = (await venue.fetch_l2_order_book(MARKET))["asks"]
    assert [[*map(D, level)] for level in asks] == [[9000, 1], [10_000, 1]]


async def test_what_cannot_be_honoured_is_refused(exchange: Any) -> None:
    venue = await exchange()
    refused = {"socksProxy": "socks5://x", "proxyUrl": "x", "privateKey": "00", "newUpdates": False}
    for name, value in (refused | {"apiKey": hl.Key.generate().public, "session": 1}).items():
        before = getattr(venue, name)
        setattr(venue, name, value)
        with pytest.raises((ccxt.NotSupported, ccxt.AuthenticationError), match=name):
            await venue.create_order(MARKET, "limit", "sell", 1, 5000)
        setattr(venue, name, before)
    for name, value in {"acount": "misspelt", "defaultType": "swap"}.items():
        venue.options[name] = value
        with pytest.raises(ccxt.NotSupported, match=name):
            await venue.create_order(MARKET, "limit", "sell", 1, 5000)
        del venue.options[name]
    venue.options["defaultType"] = "spot"
    venue.set_sandbox_mode(True)
    assert await venue.fetch_open_orders() == []


async def test_an_exchange_that_is_dropped_stops_its_thread(dev: Dev, trader: NewTrader) -> None:
    venue = harbourline.ccxt.harbourline(ccxt_config(dev, await trader()))
    await asyncio.to_thread(venue.fetch_balance)
    thread = venue._running[0]._thread
    del venue
    async with asyncio.timeout(60):
        while thread.is_alive():
            await asyncio.to_thread(gc.collect)


FORKS = """
import asyncio, json, os, sys
import harbourline as hl, harbourline.ccxt, harbourline.ccxt.pro

config = json.loads(sys.argv[1])
venue, streaming = harbourline.ccxt.harbourline(config), harbourline.ccxt.pro.harbourline(config)
native = hl.Reader(hl.Network.load(config["options"]["genesis"]), config["options"]["brokers"])
unused = harbourline.ccxt.harbourline(config)
loop = asyncio.new_event_loop()
venue.create_order("BTC/EUR", "limit", "sell", 0.1, 5000)
loop.run_until_complete(streaming.fetch_balance())
loop.run_until_complete(native.fetch_order_book("BTC/EUR"))

async def in_the_child():
    await streaming.create_order("BTC/EUR", "limit", "sell", 0.3, 5000)
    await streaming.close()
    try:
        await native.fetch_order_book("BTC/EUR")
    except hl.BadRequest as error:
        print(error)

if os.fork() == 0:
    venue.create_order("BTC/EUR", "limit", "sell", 0.2, 5000)
    unused.create_order("BTC/EUR", "limit", "sell", 0.4, 5000)
    asyncio.run(in_the_child())
    sys.exit()
os.wait()
print(sorted(order["amount"] for order in venue.fetch_open_orders()))
"""


async def test_a_forked_worker_trades_and_leaves_its_parent_working(
    dev: Dev, trader: NewTrader
) -> None:
    command = [sys.executable, "-c", FORKS, json.dumps(ccxt_config(dev, await trader()))]
    done = await asyncio.to_thread(
        subprocess.run, command, stdout=subprocess.PIPE, text=True, timeout=60, check=True
    )
    assert done.stdout.splitlines() == [
        "a client serves one process and one event loop, so make another",
        "[0.1, 0.2, 0.3, 0.4]",
    ]


def test_settings_are_read_anew_after_any_change() -> None:
    looked_at = set[str]()

    class Spied(harbourline.ccxt.harbourline):
        def __getattribute__(self, name: str) -> Any:
            looked_at.add(name)
            return super().__getattribute__(name)

    venue = Spied()
    venue.options |= {"genesis": "a", "brokers": ["http://a"], "fee": {"to": "b", "ppm": 1}}
    looked_at.clear()
    settings.read(venue, venue.session)
    unwatched = looked_at - set(settings.ATTRIBUTES)
    assert all(callable(getattr(venue, name)) for name in unwatched), unwatched

    watched = settings.Watched(venue.session)
    assert watched.read(venue) is watched.read(venue)
    venue.options["brokers"].append("http://b")
    assert watched.read(venue).brokers == ("http://a", "http://b")
    venue.options["fee"]["ppm"] = 2
    assert watched.read(venue).fee == hl.BrokerFee("b", 2)
    venue.options["brokers"] = {"http://a"}
    assert len(watched.read(venue).brokers) == 1
    venue.options["brokers"].add("http://b")
    assert len(watched.read(venue).brokers) == 2
    venue.session.proxies["http"] = "http://c"
    for _ in range(2):
        with pytest.raises(ccxt.NotSupported):
            watched.read(venue)
