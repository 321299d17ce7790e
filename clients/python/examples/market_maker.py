"""Quotes both sides of one market around a fixed price, and leans against its position."""

import argparse
import asyncio
import contextlib
import json
import os
import signal
import sys
from decimal import Decimal
from pathlib import Path

from harbourline import (
    Client,
    HarbourlineError,
    Key,
    Network,
    Order,
    OrderRequest,
    Trade,
    Unavailable,
)
from harbourline.clock import Instant

SWITCH_MS = 10_000


class Maker:
    def __init__(self, client: Client, options: argparse.Namespace) -> None:
        self.client, self.options = client, options
        self.market = client.network.market(options.market)
        self.assets = [self.market.base.symbol, self.market.quote.symbol]
        self.position = Decimal(0)
        self.cursor: int | str = 0
        self.traded = asyncio.Event()

    def save(self) -> None:
        """The position and its cursor are replaced together."""
        draft = self.options.state.with_suffix(".draft")
        draft.write_text(json.dumps([str(self.position), self.cursor]))
        draft.replace(self.options.state)

    def count(self, trade: Trade) -> None:
        self.position += trade.amount if trade.side == "buy" else -trade.amount
        self.cursor = trade.cursor or self.cursor
        self.save()
        print(f"{trade.side} {trade.amount} at {trade.price}; position {self.position}")
        self.traded.set()

    async def resume(self) -> None:
        """Ends the last run's quotes, and counts what they traded after it had stopped."""
        symbol, base = self.market.symbol, self.market.base.symbol
        await self.client.cancel_all_orders(symbol)
        if not self.options.state.exists():
            self.cursor = (await self.client.fetch_balance(self.assets))[base].sequence
            return self.save()
        position, self.cursor = json.loads(self.options.state.read_text())
        self.position = Decimal(position)
        while trades := await self.client.fetch_my_trades(symbol, after=self.cursor):
            for trade in trades:
                self.count(trade)

    async def count_trades(self) -> None:
        """The stream has no gap and no repeat, so the position is exact."""
        while True:
            try:
                async for trade in self.client.watch_my_trades(self.market.symbol, self.cursor):
                    self.count(trade)
            except Unavailable as error:
                print(f"its trades cannot be followed for now: {error}")
                await asyncio.sleep(1)

    def quotes(self) -> list[OrderRequest]:
        symbol, size, tick = self.market.symbol, self.options.size, self.market.price.step
        most, half = self.options.max_position, self.options.price * self.options.spread / 2
        middle = self.options.price - 2 * half * self.position / most
        bid, ask = (middle - half) // tick * tick, ((middle + half) // tick + 1) * tick
        quotes = []
        if self.position + size <= most and bid > 0:
            quotes.append(OrderRequest(symbol, "buy", size, bid, "PO"))
        if self.position - size >= -most:
            quotes.append(OrderRequest(symbol, "sell", size, ask, "PO"))
        return quotes

    async def requote(self) -> None:
        """Starts from the certified open orders, so an unknown outcome needs no special case."""
        armed = Instant.now()
        await self.client.cancel_all_orders_after(SWITCH_MS, self.assets)
        resting = await self.client.fetch_open_orders(self.market.symbol)
        missing, stale = {(q.side, q.price, q.amount): q for q in self.quotes()}, []
        for order in resting:
            if not missing.pop((order.side, order.price, order.remaining), None):
                stale.append(order.id)
        await self.client.cancel_orders(stale)
        # A switch that fires ends every order that was signed before, and no later one.
        if not armed.is_within(SWITCH_MS // 2):
            print("too slow to quote before the switch might fire")
            return
        for result in await self.client.create_orders(list(missing.values())):
            if isinstance(result, Order):
                print(f"quoting {result.side} {result.amount} at {result.price}")
            else:
                print(result)

    async def keep_quoting(self) -> None:
        while True:
            self.traded.clear()
            try:
                await self.requote()
            except HarbourlineError as error:
                print(error)
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self.traded.wait(), 1)

    async def run(self, stop: asyncio.Event) -> None:
        self.market.size.count(self.options.size)
        await self.resume()
        async with asyncio.TaskGroup() as group:
            jobs = (self.count_trades(), self.keep_quoting())
            tasks = [group.create_task(job) for job in jobs]
            await stop.wait()
            for task in tasks:
                task.cancel()
        # This also ends any quote that a broker is still holding up.
        print(f"cancelled {await self.client.cancel_all_orders(self.market.symbol)} orders")
        await self.client.cancel_all_orders_after(0, self.assets)


def positive(text: str) -> Decimal:
    with contextlib.suppress(ArithmeticError):
        if 0 < Decimal(text) < 10**30:
            return Decimal(text)
    raise argparse.ArgumentTypeError(f"{text} is not a number above zero")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("genesis", "key"):
        default = os.environ.get(f"HARBOURLINE_{name.upper()}")
        parser.add_argument(f"--{name}", type=Path, default=default, required=not default)
    parser.add_argument("--account", help="the owner, if --key is a trading key")
    parser.add_argument("--brokers", nargs="+", required=True, metavar="URL")
    parser.add_argument("--market", required=True)
    parser.add_argument("--price", type=positive, required=True, help="to quote around")
    parser.add_argument("--size", type=positive, required=True, help="of each quote")
    parser.add_argument("--spread", type=positive, default="0.002", help="a fraction of the price")
    parser.add_argument("--max-position", type=positive, help="by default, ten quotes")
    parser.add_argument("--state", type=Path, help="keeps the position; by default, beside the key")
    options = parser.parse_args()
    options.max_position = options.max_position or 10 * options.size
    return options


async def main(options: argparse.Namespace) -> None:
    stop = asyncio.Event()
    for number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    network, key = Network.load(options.genesis), Key.load(options.key)
    async with Client(
        network, options.brokers, key, account=options.account, quotes=True
    ) as client:
        await client.load_markets()
        market = network.market(options.market).symbol.replace("/", "-")
        name = f"position-{market}-{network.id[:8]}-{client.account[:8]}.json"
        options.state = options.state or options.key.with_name(name)
        await Maker(client, options).run(stop)


if __name__ == "__main__":
    try:
        asyncio.run(main(parse_options()))
    except* (HarbourlineError, OSError) as errors:
        sys.exit(f"error: {errors.exceptions[0]}")
