"""Quotes both sides of one market around a fixed price, and leans against its position."""

import argparse
import asyncio
import contextlib
import json
import os
import signal
import sys
from collections import defaultdict
from decimal import Decimal
from pathlib import Path

from harbourline import (
    Client,
    HarbourlineError,
    HistoryEnds,
    Key,
    Network,
    Order,
    OrderForgotten,
    OrderNotFound,
    OrderRequest,
    OutcomeUnknown,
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
        # The id of each side's last quote, and how much of each order is in the position.
        self.last, self.counted = dict[str, str](), defaultdict[str, Decimal](Decimal)

    def save(self) -> None:
        """The position and its cursor are replaced together."""
        draft = self.options.state.with_suffix(".draft")
        draft.write_text(json.dumps([str(self.position), self.cursor]))
        draft.replace(self.options.state)

    def count(self, trade: Trade) -> None:
        self.position += trade.amount if trade.side == "buy" else -trade.amount
        self.counted[trade.order] += trade.amount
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

    async def is_clear(self, side: str) -> bool:
        """Whether that side's last quote has ended, and all that it traded is in the position."""
        if id := self.last.get(side):
            with contextlib.suppress(OrderNotFound, OrderForgotten, HistoryEnds):
                order = await self.client.fetch_order(id)
                if order.status == "open" or order.filled > self.counted[id]:
                    return False
            del self.last[side]
            self.counted.pop(id, None)
        return True

    async def requote(self) -> None:
        """A quote can be taken until it has ended, so only then is its successor worked out."""
        armed = Instant.now()
        await self.client.cancel_all_orders_after(SWITCH_MS, self.assets, own_orders=True)
        resting = await self.client.fetch_open_orders(self.market.symbol)
        wanted = {(it.side, it.price, it.amount) for it in self.quotes()}
        kept = [it for it in resting if (it.side, it.price, it.remaining) in wanted]
        await self.client.cancel_orders([it.id for it in resting if it not in kept])
        sides = {"buy", "sell"} - {it.side for it in kept}
        clear = [side for side in sides if await self.is_clear(side)]
        # A switch that fires ends every order that was signed before, and no later one.
        if not armed.is_within(SWITCH_MS // 2):
            print("too slow to quote before the switch might fire")
            return
        quotes = [it for it in self.quotes() if it.side in clear]
        for quote, result in zip(quotes, await self.client.create_orders(quotes), strict=True):
            if isinstance(result, Order | OutcomeUnknown):
                self.last[quote.side] = result.id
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
