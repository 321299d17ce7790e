"""Times each call through every interface. See docs/calls.md."""

import argparse
import asyncio
import base64
import os
import statistics
import time
from asyncio.subprocess import DEVNULL
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import aiohttp
from fix import Session, logged_on
from rig import BTC, EUR, LOT, MARKET, Rig, bid, limit, one_word, rig

from harbourline import Client, Key, Leg, Order, OrderRequest

# The account's open orders, each at its own price; its fills; and others' trades in the market.
SIZES = {"small": (10, 10, 0), "usual": (1000, 100, 56_000), "ten times": (10_000, 1000, 560_000)}
# Reads come first, since actions add to the history.
CALLS = (
    *("balances", "book, 100 levels", "book, 1,000 levels", "all open orders", "ticker"),
    *("a day's candle", "last 100 trades", "my last 100 trades", "all history", "one order"),
    *("place", "replace", "reduce", "cancel", "fill", "take", "sweep", "transfer"),
    "cancel all, other market",
)
Job = Callable[[], Awaitable[object]]


@dataclass
class Call:
    """One call in each form. `action` has an action's group, and its Rust and HTTP forms."""

    python: Job
    ccxt: Job | None
    command: list[str] | None
    action: tuple[int, object, object] | None = None
    rust: str | None = None
    paths: tuple[str, ...] = ()
    cursor: str | None = None
    fix: tuple[str, str] | None = None


async def timed(job: Job | None) -> float | None:
    if job is None:
        return None
    started = time.perf_counter()
    await job()
    return (time.perf_counter() - started) * 1e3


@dataclass
class Bench:
    net: Rig
    client: Client
    other: Client
    exchange: Any
    http: aiohttp.ClientSession
    session: Session
    offer: str = ""

    async def by_rust(self, call: Call) -> float | None:
        line = call.rust
        if call.action:
            line = f"act {call.action[0]} {one_word(call.action[1])}"
        return (await self.net.by_rust(line))[0] if line else None

    async def by_python(self, call: Call) -> float | None:
        return await timed(call.python)

    async def by_ccxt(self, call: Call) -> float | None:
        return await timed(call.ccxt)

    async def by_http(self, call: Call) -> float | None:
        if not call.action:
            return await timed(lambda: asyncio.gather(*map(partial(self.pages, call), call.paths)))
        asset = self.client.network.assets[call.action[0]].symbol
        wish = {"owner": self.client.account, "asset": asset, "actions": [call.action[2]]}
        async with self.http.post("/v1/prepare", json=wish, raise_for_status=True) as response:
            draft = await response.json()
        signature = Key.load(self.net.key("alice")).sign(base64.b64decode(draft["message"]))

        async def post() -> None:
            body = {"request": draft["request"], "signature": signature.hex()}
            async with self.http.post("/v1/requests", json=body) as response:
                (answer,) = (await response.json())["answers"]
            assert answer["record"]["type"] != "refused", answer

        return await timed(post)

    async def pages(self, call: Call, path: str) -> None:
        cursor = ""
        while True:
            async with self.http.get(path + cursor, raise_for_status=True) as response:
                page = await response.json()
            if not (call.cursor and page["next"]):
                return
            cursor = f"&{call.cursor}={page['next']}"

    async def by_fix(self, call: Call) -> float | None:
        return await timed(partial(self.session.ask, *call.fix) if call.fix else None)

    async def by_command(self, call: Call) -> float | None:
        async def run(words: list[str]) -> None:
            process = await asyncio.create_subprocess_exec(self.net.binary, *words, stdout=DEVNULL)
            assert await process.wait() == 0, words

        return await timed(partial(run, call.command) if call.command else None)

    def both(self, name: str, *arguments: object) -> tuple[Job, Job]:
        """A call that is the same in Python and CCXT."""
        ours, theirs = getattr(self.client, name), getattr(self.exchange, name)
        return partial(ours, *arguments), partial(theirs, *arguments)

    def reads(self) -> dict[str, Call]:
        client, account = self.client, f"/v1/accounts/{self.client.account}"
        orders = (f"{account}/orders?asset={it.symbol}&limit=1000" for it in client.network.assets)

        async def history() -> list[Any]:
            return [change async for change in client.fetch_history("BTC")]

        def book(levels: int) -> Call:
            return Call(
                *self.both("fetch_order_book", MARKET, levels),
                ["book", MARKET, "--depth", str(levels)],
                rust=f"book {levels}",
                paths=(f"/v1/depth?market={MARKET}&limit={levels}",),
                fix=(f"35=V|262=m|263=0|264={levels}|267=2|269=0|269=1|146=1|55={MARKET}", "35=W"),
            )

        def of_market(name: str, path: str, *arguments: str) -> Call:
            return Call(*self.both(name, MARKET, *arguments), None, paths=(path,))

        daily = f"/v1/candles?market={MARKET}&interval_ms=86400000"
        return {
            "balances": Call(
                *self.both("fetch_balance"),
                ["balances"],
                rust="balances",
                paths=(f"/v1/balances?accounts={client.account}",),
            ),
            "book, 100 levels": book(100),
            "book, 1,000 levels": book(1000),
            "all open orders": Call(
                *self.both("fetch_open_orders"), ["orders"], None, "orders", tuple(orders), "after"
            ),
            "ticker": of_market("fetch_ticker", f"/v1/ticker?market={MARKET}"),
            "a day's candle": of_market("fetch_ohlcv", daily, "1d"),
            "last 100 trades": of_market("fetch_trades", f"/v1/trades?market={MARKET}"),
            "my last 100 trades": of_market(
                "fetch_my_trades", f"{account}/fills?asset=BTC&certificates=false"
            ),
            "all history": Call(
                history,
                None,
                ["statement", str(self.net.folder / f"{time.time_ns()}.csv"), "--asset", "BTC"],
                rust="history",
                paths=(f"{account}/history?asset=BTC&limit=1000&certificates=false",),
                cursor="height",
            ),
        }

    def actions(self, name: str) -> dict[str, Call]:
        client, to, offer = self.client, self.other.account, self.offer
        high, words = http_limit(30_000), ["buy", MARKET, LOT]
        return {
            "place": Call(
                *self.both("create_order", MARKET, "limit", "buy", LOT, 10),
                [*words, "10"],
                (EUR, bid(1), {"type": "place", **http_limit(10)}),
                fix=(f"35=D|{terms(name, LOT, 10)}", f"11={name}|150=0"),
            ),
            "fill": Call(
                partial(
                    client.create_order, MARKET, "limit", "buy", LOT, 30_000, time_in_force="IOC"
                ),
                partial(
                    self.exchange.create_limit_buy_order, MARKET, LOT, 3e4, {"timeInForce": "IOC"}
                ),
                [*words, "30000", "--tif", "ioc"],
                (EUR, bid(3000, "ioc"), {"type": "place", "tif": "ioc", **high}),
                fix=(f"35=D|{terms(name, LOT, 30_000)}|59=3", f"11={name}|150=F"),
            ),
            "take": Call(
                partial(client.take, offer, MARKET, "buy", LOT, 30_000),
                None,
                ["take", offer, LOT],
                (
                    EUR,
                    {"Take": {"limit": limit(3000), "offer": in_parts(offer)}},
                    {"type": "take", "offer": offer, **high},
                ),
            ),
            "sweep": Call(
                partial(client.sweep, [Leg(MARKET, "buy", LOT, 30_000)]),
                None,
                ["sweep", f"buy {MARKET} {LOT} 30000"],
                (
                    EUR,
                    {"Sweep": {"legs": [{"limit": limit(3000), "offers": []}]}},
                    {"type": "sweep", "legs": [high]},
                ),
            ),
            "transfer": Call(
                partial(client.transfer, "EUR", 1, to),
                partial(self.exchange.transfer, "EUR", 1, "spot", to),
                ["transfer", "EUR", "1", to],
                (
                    EUR,
                    {"Transfer": {"to": to, "amount": 100}},
                    {"type": "transfer", "to": to, "amount": "1"},
                ),
            ),
            "cancel all, other market": Call(
                *self.both("cancel_all_orders", "GOLD/BTC"),
                ["cancel-all", "--market", "GOLD/BTC"],
                (BTC, {"CancelAll": {"market": 2}}, {"type": "cancel_all", "market": "GOLD/BTC"}),
                fix=(f"35=q|11={name}|530=1|55=GOLD/BTC|60=NOW", "35=r"),
            ),
        }

    async def on_an_order(self, name: str, way: object) -> dict[str, Call]:
        """Places an order first. An interface that remembers its orders places its own."""
        in_python, in_ccxt = self.both("create_order", MARKET, "limit", "buy", "0.002", 20)
        placed: Any
        if way == self.by_fix:
            order = f"35=D|{terms('old' + name, '0.002', 20)}"
            own = (await self.session.ask(order, f"11=old{name}|150=0"))["37"]
        else:
            placed = await (in_ccxt if way == self.by_ccxt else in_python)()
            own = placed["id"] if way == self.by_ccxt else placed.id
        id, which = in_parts(own), f"55={MARKET}|54=1"
        return {
            "one order": Call(
                *self.both("fetch_order", own),
                ["fate", own],
                rust=f"fate {own}",
                paths=(f"/v1/actions/{own}",),
                fix=(f"35=H|11=old{name}|{which}", "150=I"),
            ),
            "replace": Call(
                *self.both("edit_order", own, MARKET, "limit", "buy", LOT, 10),
                ["buy", MARKET, LOT, "10", "--replaces", own],
                (EUR, bid(1, replaces=id), {"type": "place", "replaces": own, **http_limit(10)}),
                fix=(f"35=G|41=old{name}|{terms(name, LOT, 10)}", f"11={name}|150=5"),
            ),
            "reduce": Call(
                *self.both("reduce_order", own, MARKET, LOT),
                ["reduce", own, LOT],
                (
                    EUR,
                    {"Reduce": {"order": id, "market": 0, "lots": 1}},
                    {"type": "reduce", "order": own, "market": MARKET, "size": LOT},
                ),
                fix=(f"35=G|41=old{name}|{terms(name, LOT, 20)}", f"11={name}|150=5"),
            ),
            "cancel": Call(
                *self.both("cancel_order", own),
                ["cancel", own],
                (EUR, {"Cancel": {"order": id}}, {"type": "cancel", "order": own}),
                fix=(f"35=F|41=old{name}|11={name}|{which}|60=NOW", f"11={name}|150=4"),
            ),
        }

    async def row(self, call: str, repeats: int) -> list[str]:
        """Medians. The ways take turns, so that a busy moment touches all of them."""

        async def once(way: Callable[[Call], Awaitable[float | None]]) -> float | None:
            calls = self.reads() | self.actions(name := str(time.time_ns()))
            return await way(calls.get(call) or (await self.on_an_order(name, way))[call])

        ways = (
            self.by_rust,
            self.by_python,
            self.by_ccxt,
            self.by_http,
            self.by_fix,
            self.by_command,
        )
        rounds = [[await once(way) for way in ways] for _ in range(repeats)]
        columns = [[ms for ms in column if ms is not None] for column in zip(*rounds, strict=True)]
        return [f"{statistics.median(column):,.0f}" if column else "" for column in columns]

    async def others_trade(self, trades: int) -> None:
        """Two accounts pass the same coins to and fro, a lot at a time."""
        async with Client(self.client.network, self.net.urls, Key.generate()) as third:
            await self.other.transfer("EUR", 1_000_000, third.account)
            await self.other.transfer("BTC", 8, third.account)
            seller, buyer = self.other, third
            for _ in range(trades // 4000):
                await seller.create_orders([OrderRequest(MARKET, "sell", LOT, 30_000, "PO")] * 4000)
                bought = await buyer.create_order(MARKET, "limit", "buy", 4, 30_000)
                assert bought.status == "closed"
                seller, buyer = buyer, seller

    async def fill_up(self, orders: int, fills: int, trades: int) -> None:
        await self.others_trade(trades)
        self.offer = (await self.other.create_order(MARKET, "limit", "sell", 10, 30_000)).id
        asks = [OrderRequest(MARKET, "sell", LOT, 40_000 + 10 * n) for n in range(orders)]
        assert all(isinstance(order, Order) for order in await self.client.create_orders(asks))
        for _ in range(fills):
            await self.client.create_order(MARKET, "limit", "buy", LOT, 30_000)
        await self.client.fetch_trades(MARKET)
        days = await self.client.fetch_ohlcv(MARKET, "1d")
        assert sum(day.volume for day in days) * 1000 == trades + fills


def http_limit(price: int) -> dict[str, str]:
    return {"market": MARKET, "side": "buy", "price": str(price), "size": LOT}


def in_parts(id: str) -> dict[str, object]:
    group, admit_by, tag = id.split("-")
    return {"group": int(group), "admit_by": int(admit_by), "tag": tag}


def terms(name: str, size: str, price: int) -> str:
    return f"11={name}|55={MARKET}|54=1|38={size}|40=2|44={price}|60=NOW"


async def measure(size: str, options: argparse.Namespace) -> dict[str, list[str]]:
    async with (
        rig(options.build) as net,
        net.client("alice") as client,
        net.client("bob") as other,
        net.exchange("alice") as exchange,
        aiohttp.ClientSession(net.urls[0]) as http,
        logged_on((net.folder / "fix.txt").read_text(), "alice") as session,
    ):
        os.environ.update(
            HARBOURLINE_GENESIS=str(net.genesis), HARBOURLINE_KEY=str(net.key("alice"))
        )
        bench = Bench(net, client, other, exchange, http, session)
        await bench.fill_up(*SIZES[size])
        rows = {name: await bench.row(name, options.repeats) for name in options.calls}
    print(f"{size}: load average {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores")
    return rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default="target/release")
    parser.add_argument("--repeats", type=int, default=7)
    parser.add_argument("--sizes", nargs="+", choices=SIZES, default=list(SIZES))
    parser.add_argument("--calls", nargs="+", choices=CALLS, default=CALLS)
    options = parser.parse_args()
    tables = [asyncio.run(measure(size, options)) for size in options.sizes]
    print("\n| Call | Rust | Python | CCXT | HTTP | FIX | Command line |\n" + "|---" * 7 + "|")
    for name in options.calls:
        ways = zip(*(table[name] for table in tables), strict=True)
        print(f"| {name} | {' | '.join(' / '.join(filter(None, way)) for way in ways)} |")


if __name__ == "__main__":
    main()
