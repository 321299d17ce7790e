"""Clients that are already running learn of new assets and markets."""

import asyncio
import json
import socket
import subprocess
from collections.abc import Callable
from contextlib import ExitStack, suppress
from decimal import Decimal
from pathlib import Path
from typing import Any

import pytest
from conftest import BINARY, Dev, NewTrader, run, start_dev
from liar import (
    Json,
    Liar,
    rewriting,
    silence,
)

import harbourline as hl

BTC, EUR = range(2)


def configs(dev: Dev, *groups: int) -> list[Path]:
    return [dev.folder / f"setup/{4 * group + seat}.toml" for group in groups for seat in range(3)]


def decide(command: str, members: list[Path]) -> None:
    for config in members:
        run(*command.split(), "--config", config)


def add_tin(
    dev: Dev, folder: Path, reserve: str, stack: ExitStack, founders: list[Path], *flags: str
) -> list[Path]:
    members, file = [folder / str(firm) for firm in range(4)], folder / "tin.json"
    # All are bound at once, so that no two get the same port.
    for member, free in [(it, socket.create_server(("127.0.57.1", 0))) for it in members]:
        with free:
            address = "{}:{}".format(*free.getsockname())
        run("member", "new", member, "--firm", member.name, "--asset", "TIN", "--address", address)
    terms = f"TIN --decimals 2 --supply 100 --reserve {reserve} --genesis {dev.genesis}".split()
    run("asset", "propose", *terms, "--out", file, *(it / "member.json" for it in members))
    decide(f"asset approve {file}", founders)
    for member in members:
        run(
            "member",
            "config",
            member,
            "--genesis",
            dev.genesis,
            "--asset",
            file,
            *flags,
        )
        peer = subprocess.Popen([BINARY, "node", "--config", member / "node.toml"])
        stack.callback(stack.enter_context(peer).kill)
    for _ in range(600):
        groups = json.loads(run("status", "--json", "--genesis", dev.genesis, check=False))
        if (groups[-1]["asset"], groups[-1]["ready"]) == ("TIN", 4):
            break
    return [member / "node.toml" for member in members[:3]]


def restarted(dev: Dev, client: hl.Client, urls: list[str] | None = None) -> hl.Client:
    """It knows only the genesis file."""
    network = hl.Network.load(dev.genesis)
    network.roster_file = None
    return hl.Client(network, urls or dev.urls, client._key)


async def check_that_no_call_over_all_assets_skips_tin(
    dev: Dev, issuer: hl.Client, liar: Liar
) -> None:
    async def call(name: str, *arguments: object, urls: list[str] | None = None) -> Any:
        async with restarted(dev, issuer, urls) as client:
            return await getattr(client, name)(*arguments)

    key, ioc = hl.Key.generate().public, {"time_in_force": "IOC", "client_id": "over"}
    over = await issuer.create_order("TIN/EUR", "limit", "sell", 1, 90, **ioc)
    resting = await issuer.create_order("TIN/EUR", "limit", "sell", 1, 90, client_id="open")
    for order in (over, resting):
        assert (await call("fetch_order_by_client_id", order.client_id)).id == order.id
    assert await call("fetch_orders", "GOLD/EUR") == []
    await call("grant_key", key)
    assert (await call("fetch_trading_keys"))["TIN"] == [key]
    liar.instead["Newcomer"] = silence
    with pytest.raises(hl.OutcomeUnknown, match="which assets have joined"):
        await call("revoke_key", key, urls=[liar.url])
    await call("revoke_key", key, ["BTC", "EUR", "GOLD"])
    assert (await call("fetch_trading_keys"))["TIN"] == [key]
    await call("cancel_all_orders_after", 1)
    async with asyncio.timeout(60):
        while await issuer.fetch_open_orders("TIN/EUR"):
            pass


async def test_a_name_passes_to_its_successor(dev: Dev, trader: NewTrader) -> None:
    seller = await trader()
    decide("market open BTC/EUR --size-step 0.5 --price-step 100", configs(dev, BTC, EUR))
    async with restarted(dev, seller) as batching:
        (placed,) = await batching.create_orders([hl.OrderRequest("BTC/EUR", "sell", 1, 60_000)])
        async with restarted(dev, seller) as reducing:
            assert (await reducing.reduce_order(placed.id, "BTC/EUR", "0.5")).amount == 0.5
        await batching.cancel_order(placed.id)
    await seller.create_order("BTC/EUR", "limit", "sell", 1, 60_000)
    assert seller.markets["BTC/EUR"].size.step == Decimal("0.5")
    async with hl.Reader(hl.Network.load(dev.genesis), dev.urls) as reader:
        assert list((await reader.fetch_order_book("BTC/EUR")).asks) == [(60_000, 1)]
    async with hl.Reader(hl.Network.load(dev.genesis), dev.urls) as reader:
        books = reader.watch_order_book("BTC/EUR")
        assert list((await anext(books)).asks) == [(60_000, 1)]
        await books.aclose()
    await (await trader()).create_order("BTC/EUR", "limit", "buy", 1, 60_000)
    async with hl.Reader(hl.Network.load(dev.genesis), dev.urls, account=seller.account) as reader:
        assert [trade.amount for trade in await reader.fetch_my_trades("BTC/EUR")] == [1]
    async with hl.Reader(hl.Network.load(dev.genesis), dev.urls) as reader:
        assert (await reader.fetch_ticker("BTC/EUR")).last == 60_000


async def test_retries_cursors_and_streams_outlast_a_change_of_steps(
    dev: Dev, trader: NewTrader, exchange: Callable[..., Any]
) -> None:
    seller, buyer, bot, tiny = await trader(), await trader(), await exchange(), await exchange()
    sizes, named = [], {"clientOrderId": "rounded"}

    def reopen(size_step: str) -> None:
        steps = f"--size-step {size_step} --price-step 1"
        decide(f"market open BTC/EUR {steps}", configs(dev, BTC, EUR))

    async def trade(size: str) -> hl.Order:
        await seller.create_order("BTC/EUR", "limit", "sell", size, 500)
        sizes.append(Decimal(size))
        return await buyer.create_order("BTC/EUR", "limit", "buy", size, 500, client_id=size)

    reopen("0.1")
    first = await trade("0.1")
    quote = await bot.create_order("BTC/EUR", "limit", "buy", 0.25, 100, named)
    await tiny.load_markets(reload=True)
    (start,) = await buyer.fetch_trades(first.market_key, after=0)
    live, books = buyer.watch_trades("BTC/EUR", start.sequence), buyer.watch_order_book("BTC/EUR")
    await trade("0.2")
    await anext(live), await anext(books)
    await trade("0.3")
    reopen("0.01")
    await trade("0.04")

    again = await buyer.create_order("BTC/EUR", "limit", "buy", "0.1", 500, client_id="0.1")
    assert (again.id, again.filled, again.price) == (first.id, first.filled, 500)
    assert (await bot.create_order("BTC/EUR", "limit", "buy", 0.25, 100))["amount"] == 0.25
    assert (await bot.create_order("BTC/EUR", "limit", "buy", 0.25, 100, named))["id"] == quote[
        "id"
    ]
    assert (await tiny.create_order("BTC/EUR", "limit", "buy", 0.05, 101))["amount"] == 0.05
    assert [it.amount for it in await buyer.fetch_trades("BTC/EUR", after=start.cursor)] == sizes[
        1:
    ]
    assert [it.amount for it in await buyer.fetch_trades("BTC/EUR", start.timestamp)] == sizes
    assert [it.amount for it in await buyer.fetch_trades(first.market_key)] == sizes[:3]
    assert [it.amount for it in await buyer.fetch_orders("BTC/EUR")] == sizes
    with pytest.raises(hl.BadRequest, match="no cursor"):
        await buyer.fetch_trades("id:0", after=start.cursor)
    async with asyncio.timeout(60):
        for stream, rest in (
            (live, sizes[2:]),
            (seller.watch_trades("BTC/EUR", start.sequence), sizes[1:]),
        ):
            assert [(await anext(stream))[0].amount for _ in rest] == rest
            await stream.aclose()
        while (101, Decimal("0.05")) not in (await anext(books)).bids:
            pass
    await books.aclose()


async def test_calls_keep_their_order_when_they_meet_a_successor_or_wait_for_a_turn(
    dev: Dev, trader: NewTrader, exchange: Callable[..., Any]
) -> None:
    def reopen(step: str) -> None:
        decide(f"market open BTC/EUR --size-step {step} --price-step 2", configs(dev, BTC, EUR))

    bot, client, quote = await exchange(), await trader(), ("BTC/EUR", "limit", "sell", 1, 90_000)
    bot.rateLimit = 4
    for caller, steps in ((client, ("0.2", "0.25")), (bot, ("0.02", "0.025"))):
        reopen(steps[0])
        await asyncio.gather(
            caller.create_order(*quote), caller.cancel_all_orders(), return_exceptions=True
        )
        assert await caller.fetch_open_orders() == []
        reopen(steps[1])
        for _ in range(2):
            stops = map(caller.cancel_all_orders, ("GOLD/EUR", "BTC/EUR"))
            await asyncio.gather(*stops, caller.create_order(*quote))
            assert len(await caller.fetch_open_orders()) == 1


async def test_a_broker_can_neither_invent_nor_alter_a_market(dev: Dev, liar: Liar) -> None:
    decide("market open EUR/BTC --size-step 1 --price-step 0.01", configs(dev, BTC, EUR))

    def forged(record: Json) -> Json:
        return json.loads(json.dumps(record).replace('"since": ', '"since": 1'))

    async with hl.Reader(hl.Network.load(dev.genesis), [liar.url], timeout=3) as reader:
        liar.lie = rewriting(forged)
        with suppress(hl.Unavailable):
            await reader.load_markets()
        assert "EUR/BTC" not in reader.markets


async def test_a_new_assets_market_is_traded_halted_and_delisted(
    stack: ExitStack,
    dev: Dev,
    trader: NewTrader,
    exchange: Callable[..., Any],
    tmp_path: Path,
    liar: Liar,
) -> None:
    issuer, buyer = await trader(), await exchange()
    await buyer.load_markets()
    unaware = hl.Network.load(dev.genesis)
    unaware.roster_file = None
    founders = configs(dev, 0, 1, 2)
    tin = add_tin(dev, tmp_path, issuer.account, stack, founders, "--public-accounts")
    decide("market open TIN/EUR --size-step 1 --price-step 0.5", tin)
    with pytest.raises(hl.BadRequest, match="no market"):
        await issuer.create_order("TIN/EUR", "limit", "sell", 10, 20)
    decide("market open TIN/EUR --size-step 1 --price-step 0.5", configs(dev, EUR))

    await issuer.create_order("TIN/EUR", "limit", "sell", 10, 20)
    assert (await buyer.create_order("TIN/EUR", "limit", "buy", 3, 20))["filled"] == 3
    async with hl.Reader(unaware, dev.urls, account=issuer.account) as reader:
        assert (await reader.fetch_balance())["TIN"].total == 97

    await check_that_no_call_over_all_assets_skips_tin(dev, issuer, liar)

    decide("market halt TIN/EUR", tin)
    with pytest.raises(hl.Refused, match="market_halted"):
        await issuer.create_order("TIN/EUR", "limit", "sell", 1, 20)
    assert not (await buyer.load_markets(reload=True))["TIN/EUR"]["active"]
    decide("market delist TIN/EUR", tin)
    assert (await issuer.fetch_balance(["TIN"]))["TIN"].free == 97
    assert "audit ok" in run("audit", "--from", dev.urls[0], "--genesis", dev.genesis)
    assert "100.00" in run("audit", "--from", dev.urls[0], "--genesis", dev.genesis, "--asset=TIN")


def test_a_halt_reaches_a_successor_that_a_member_had_not_yet_seen(tmp_path: Path) -> None:
    with start_dev(tmp_path / "net") as dev:
        late, *others = [dev.folder / f"setup/{peer}.toml" for peer in range(4, 8)]
        successor = "market open BTC/EUR --size-step 0.5 --price-step 100"
        decide(successor, configs(dev, BTC) + others[:2])
        for peer in range(5, 8):
            dev.inject(peer, {"delay": {"to": [4], "ms": 300}})
        decide(successor, others[2:])
        decide("market halt BTC/EUR", [late, *others[:2]])
        assert "is halted by EUR" in run("market", "list", "--config", others[1])
