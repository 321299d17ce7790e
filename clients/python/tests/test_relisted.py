"""A CCXT program that knows only the genesis file, once its market has finer steps."""

import asyncio
import copy
import shutil
from collections.abc import Iterator
from contextlib import nullcontext
from decimal import Decimal as D
from itertools import product
from pathlib import Path
from typing import Any

import ccxt
import pytest
from conftest import Dev, NewTrader, ccxt_config, start_dev
from liar import (
    Liar,
    header,
    keeping,
    lying,
    records,
    silence,
)
from test_listings import BTC, EUR, configs, decide

import harbourline as hl
import harbourline.ccxt.pro

MARKET = "BTC/EUR"


@pytest.fixture(scope="module")
def dev(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Dev]:
    with start_dev(tmp_path_factory.mktemp("dev") / "network") as dev:
        decide("market open BTC/EUR --size-step 0.0025 --price-step 4", configs(dev, BTC, EUR))
        yield dev


@pytest.mark.parametrize("call", ["create", "edit", "reduce", "market"])
async def test_numbers_are_rounded_by_the_present_steps(
    dev: Dev, trader: NewTrader, call: str
) -> None:
    """By the old steps they are 0.1 and 1020, which the successor would take too."""
    owner, other = await trader(), await trader()
    old = await owner.create_order(MARKET, "limit", "sell", 1, 2000)
    await other.create_order(MARKET, "limit", "buy", 1, 1000)
    async with harbourline.ccxt.pro.harbourline(ccxt_config(dev, owner)) as bot:
        calls = {
            "create": lambda: bot.create_order(MARKET, "limit", "sell", 0.1, 1012),
            "edit": lambda: bot.edit_order(old.id, MARKET, "limit", "sell", 0.1, 1012),
            "reduce": lambda: bot.reduce_order(old.id, MARKET, 0.1025),
            "market": lambda: bot.create_market_sell_order(MARKET, 0.1025),
        }
        order = await calls[call]()
    expected = {"reduce": (0.1025, 2000), "market": (0.1025, 992)}.get(call, (0.1, 1012))
    assert (order["amount"], order["price"]) == expected


@pytest.mark.parametrize("call", ["load_markets", "fetch_balance"])
async def test_the_first_list_of_markets_is_the_present_one(exchange: Any, call: str) -> None:
    bot = await exchange()
    await getattr(bot, call)()
    assert bot.price_to_precision(MARKET, 1012) == "1012"
    await bot.close()
    await bot.cancel_all_orders()
    assert bot.price_to_precision(MARKET, 1012) == "1012"


async def test_markets_that_cannot_be_learnt_are_not_taken_from_the_genesis_file(
    exchange: Any, liar: Liar
) -> None:
    bot, liar.instead["Listings"] = await exchange(brokers=[liar.url]), silence
    bot.timeout = 1000
    with pytest.raises(ccxt.ExchangeNotAvailable):
        await bot.load_markets()


async def test_a_copy_of_a_network_knows_what_that_has_learnt(trader: NewTrader) -> None:
    await (client := await trader()).load_markets()
    steps = [it.price.step for it in copy.deepcopy(client.network).markets_named(MARKET)]
    assert steps == [D(10), D(4)]


async def test_a_new_programs_stop_reaches_the_successor(dev: Dev, trader: NewTrader) -> None:
    await (owner := await trader()).create_order(MARKET, "limit", "sell", 1, 2000)
    async with harbourline.ccxt.pro.harbourline(ccxt_config(dev, owner)) as bot:
        await bot.cancel_all_orders(MARKET)
    assert await owner.fetch_open_orders() == []


@pytest.mark.parametrize("way", ["sealed cancel", "stop in a later market"])
async def test_with_no_lease_an_order_is_still_taken_back(
    dev: Dev, trader: NewTrader, liar: Liar, tmp_path: Path, way: str
) -> None:
    owner, is_sealed = await trader(), way == "sealed cancel"
    if not is_sealed:
        decide("market open EUR/BTC --size-step 1 --price-step 1", configs(dev, BTC, EUR))
    order = await owner.create_order(MARKET if is_sealed else "EUR/BTC", "limit", "sell", 1, 2000)
    own = int(order.id.split("-")[0])
    liar.instead["Handovers"] = lambda call: call.relay() if call.group == own else silence(call)
    where = {"genesis": shutil.copy(dev.genesis, tmp_path), "brokers": [liar.url]}
    config = ccxt_config(dev, owner, seal=is_sealed, **where) | {"timeout": 5000}
    async with harbourline.ccxt.pro.harbourline(config) as bot:
        with pytest.raises(ccxt.RequestTimeout):
            await (bot.cancel_order(order.id) if is_sealed else bot.cancel_all_orders(order.symbol))
    assert await owner.fetch_open_orders() == []


async def test_a_repeat_that_fits_only_the_old_steps_is_no_bad_request(tmp_path: Path) -> None:
    with start_dev(tmp_path / "network") as dev:
        key = hl.Key.load(tmp_path / "network/setup/bob.key")
        async with hl.Client(dev.network, dev.urls, key) as client:
            first = await client.create_order(MARKET, "limit", "sell", "0.25", 1000, client_id="a")
            decide("market open BTC/EUR --size-step 0.1 --price-step 10", configs(dev, BTC, EUR))
            await client.load_markets()
            with pytest.raises(hl.MayHaveRun, match=first.id):
                await client.create_order(MARKET, "limit", "sell", "0.25", 1000, client_id="a")
            with pytest.raises(hl.BadRequest):
                await client.create_order(MARKET, "limit", "sell", "0.25", 1000, client_id="b")


@pytest.mark.parametrize("trouble", ["another call learns", "partner is down"])
async def test_a_stop_follows_its_symbol_to_the_successor(
    dev: Dev, trader: NewTrader, liar: Liar, trouble: str
) -> None:
    await (owner := await trader()).create_order(MARKET, "limit", "sell", 1, 2000)
    if trouble == "partner is down":
        await owner.fetch_balance()
        liar.lie = keeping(lambda it: header(it)["group"] != EUR or "Handovers" in str(records(it)))
    async with hl.Client(hl.Network.load(dev.genesis), [liar.url], owner._key, timeout=5) as bot:
        others = [bot.load_markets()] if trouble == "another call learns" else []
        with nullcontext() if others else pytest.raises(hl.OutcomeUnknown):
            await asyncio.gather(bot.cancel_all_orders(MARKET), *others)
    assert await owner.fetch_open_orders() == []


async def test_so_does_one_with_no_lease(
    dev: Dev, trader: NewTrader, liar: Liar, tmp_path: Path
) -> None:
    await (owner := await trader()).create_order(MARKET, "limit", "sell", 1, 2000)
    liar.instead["Handovers"] = lambda call: call.relay() if call.group == BTC else silence(call)
    network = hl.Network.load(shutil.copy(dev.genesis, tmp_path))
    assert network.market(MARKET).number != owner.network.market(MARKET).number
    async with hl.Client(network, [liar.url], owner._key, timeout=5) as bot:
        with pytest.raises(hl.OutcomeUnknown):
            await bot.cancel_all_orders(MARKET)
    assert await owner.fetch_open_orders() == []


async def test_candles_by_name_have_the_trades_of_each_market_that_had_it(
    tmp_path: Path,
) -> None:
    with start_dev(tmp_path / "network") as dev:
        alice, bob = (
            hl.Client(dev.network, dev.urls, hl.Key.load(dev.key(it))) for it in ("alice", "bob")
        )
        async with alice, bob, asyncio.timeout(120):
            for price in 1000, 1004:
                await alice.create_order(MARKET, "limit", "sell", 1, price)
                await bob.create_order(MARKET, "limit", "buy", 1, price)
                while (await bob.fetch_ticker(MARKET)).last != price:
                    pass
                if price == 1000:
                    decide(
                        "market open BTC/EUR --size-step 0.5 --price-step 4", configs(dev, BTC, EUR)
                    )
            for frame, since in product(("1000d", "999999s"), (None, 0)):
                candles = await bob.fetch_ohlcv(MARKET, frame, since)
                volume = sum(it.volume for it in candles)
                assert (candles[0].open, candles[-1].close, volume) == (1000, 1004, 2)

            await asyncio.sleep(0.05)
            pruned_before = (await bob.fetch_ticker(MARKET)).timestamp
            await alice.create_order(MARKET, "limit", "sell", 1, 1008)
            await bob.create_order(MARKET, "limit", "buy", 1, 1008)
            while (await bob.fetch_trades(MARKET))[-1].price != 1008:
                pass
            async with lying(dev.urls[0]) as liar, hl.Reader(dev.network, [liar.url]) as reader:
                liar.prune(pruned_before)
                candles = await reader.fetch_ohlcv(MARKET, "1s")
            assert [(it.open, it.volume) for it in candles] == [(1008, 1)], "a gap is hidden"
