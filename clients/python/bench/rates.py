"""What one process can do as a taker and as a maker, and what a frozen firm costs it.

See docs/calls.md.
"""

import argparse
import asyncio
import os
import signal
import statistics
import time
from collections.abc import Awaitable, Callable
from contextlib import aclosing
from functools import partial
from pathlib import Path
from typing import Any

from rig import LOT, MARKET, Rig, bid, one_word, rig

from harbourline import Client

BID, ASK = 10, 20
# One peer in each group, as one firm's are.
FIRM = (0, 4, 8)

# Makes one call, given the order that the last one left resting.
Step = Callable[[str | None], Awaitable[str | None]]


async def ioc(client: Client, _: str | None) -> None:
    order = await client.create_order(MARKET, "limit", "buy", LOT, ASK, time_in_force="IOC")
    assert order.trades[0].certificate


async def quote(client: Client, old: str | None) -> str:
    if old:
        return (await client.edit_order(old, MARKET, "limit", "buy", LOT, BID)).id
    return (await client.create_order(MARKET, "limit", "buy", LOT, BID, time_in_force="PO")).id


async def ccxt_ioc(exchange: Any, _: str | None) -> None:
    order = await exchange.create_order(MARKET, "limit", "buy", 0.001, ASK, {"timeInForce": "IOC"})
    assert order["status"] == "closed"


async def ccxt_quote(exchange: Any, old: str | None) -> str:
    place = partial(exchange.edit_order, old) if old else exchange.create_order
    return str((await place(MARKET, "limit", "buy", 0.001, BID, {"postOnly": True}))["id"])


async def in_python(step: Step, at_once: int, seconds: float) -> list[float]:
    async def lane() -> None:
        resting = None
        while (asked := time.perf_counter()) < end:
            resting = await step(resting)
            waits.append((time.perf_counter() - asked) * 1e3)

    waits, end = list[float](), time.perf_counter() + seconds
    await asyncio.gather(*(lane() for _ in range(at_once)))
    return waits


async def in_rust(net: Rig, takes: bool, at_once: int, seconds: float) -> list[float]:
    order = bid(2, "ioc") if takes else bid(1, "post_only")
    return await net.by_rust(f"repeat {at_once} {seconds * 1e3:.0f} {one_word(order)}")


def cpu_seconds(pid: int) -> float:
    user, system = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


async def restock(alice: Client, bob: Client) -> None:
    """Has bob offer all the BTC that the two have."""
    await asyncio.gather(alice.cancel_all_orders(MARKET), bob.cancel_all_orders(MARKET))
    if bought := (await alice.fetch_balance(["BTC"]))["BTC"].free:
        await alice.transfer("BTC", bought, bob.account)
    await bob.create_order(MARKET, "limit", "sell", (await bob.fetch_balance())["BTC"].free, ASK)


async def rates(net: Rig, seconds: float) -> None:
    print("| Calls | At once | Client | A second | Median ms | CPU µs each |\n" + "|---" * 6 + "|")
    async with (
        net.client("alice") as alice,
        net.client("bob") as bob,
        net.exchange("alice") as ccxt,
    ):
        for takes, at_once in ((True, 64), (True, 512), (False, 512)):
            ways: dict[str, Callable[[int, float], Awaitable[list[float]]]] = {
                "Rust": partial(in_rust, net, takes),
                "Python": partial(
                    in_python, partial(ioc, alice) if takes else partial(quote, alice)
                ),
                "CCXT": partial(
                    in_python, partial(ccxt_ioc, ccxt) if takes else partial(ccxt_quote, ccxt)
                ),
            }
            for name, way in ways.items():
                await restock(alice, bob)
                # Each then cites the stop.
                await asyncio.gather(net.by_rust("balances"), ccxt.fetch_balance())
                pid = net.rust.pid if name == "Rust" else os.getpid()
                began, cpu = time.perf_counter(), cpu_seconds(pid)
                waits = await way(at_once, seconds)
                rate, each = (
                    len(waits) / (time.perf_counter() - began),
                    (cpu_seconds(pid) - cpu) / len(waits),
                )
                figures = f"{rate:,.0f} | {statistics.median(waits):.0f} | {each * 1e6:,.0f}"
                print(f"| {'Iocs' if takes else 'Quotes'} | {at_once} | {name} | {figures} |")


async def lags(maker: Client, taker: Client, seconds: float) -> list[float]:
    """The milliseconds from each trade's answer to its taker, until its maker hears of it."""
    made, heard = dict[str, float](), dict[str, float]()
    after = (await maker.fetch_balance(["BTC"]))["BTC"].sequence

    async def listen() -> None:
        async with aclosing(maker.watch_my_trades(MARKET, after)) as trades:
            async for trade in trades:
                heard[trade.id] = time.perf_counter()

    listening, end = asyncio.create_task(listen()), time.perf_counter() + seconds
    while (is_early := time.perf_counter() < end) or made.keys() - heard.keys():
        if is_early:
            sale = await taker.create_order(MARKET, "limit", "sell", LOT, ASK, time_in_force="IOC")
            made[sale.trades[0].id] = time.perf_counter()
        assert not listening.done(), listening.exception()
        await asyncio.sleep(0.05)
    listening.cancel()
    return [(heard[id] - at) * 1e3 for id, at in made.items()]


async def frozen_firm(net: Rig, seconds: float) -> None:
    """The maker lists that firm's brokers first. All are on one host, so that tells it nothing."""
    own = [net.urls[peer] for peer in FIRM]
    others = [url for url in net.urls if url not in own]
    async with net.client("alice", own + others) as maker, net.client("bob", others) as taker:
        await maker.create_order(MARKET, "limit", "buy", 10, ASK)
        await net.by_rust("balances")
        work = asyncio.gather(
            in_rust(net, False, 24, 2 + seconds),
            in_python(partial(quote, maker), 24, 2 + seconds),
            lags(maker, taker, 2 + seconds),
        )
        await asyncio.sleep(2)
        try:
            for peer in FIRM:
                net.signal(peer, signal.SIGSTOP)
            rust, python, lag = map(max, await work)
        finally:
            for peer in FIRM:
                net.signal(peer, signal.SIGCONT)
    print(f"\nA firm freezes. The longest quote: Rust {rust:,.0f} ms, Python {python:,.0f} ms.")
    print(f"Python hears of its own fills at most {lag:,.0f} ms late.")


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default="target/release")
    parser.add_argument("--seconds", type=float, default=4)
    options = parser.parse_args()
    for measure in (rates, frozen_firm):
        async with rig(options.build) as net:
            await measure(net, options.seconds)


if __name__ == "__main__":
    asyncio.run(main())
