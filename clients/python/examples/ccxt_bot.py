"""An ordinary CCXT bot. Only `connect` knows which exchange it trades on.

It quotes both sides of a market and books each trade in a file. Whenever it starts, as after a
crash, it cancels its quotes, books what it missed and checks its books against its balances.
"""

import argparse
import json
import time
from decimal import Decimal
from pathlib import Path
from typing import Any

import ccxt

import harbourline.ccxt

SWITCH_MS = 10_000


def connect(options: argparse.Namespace) -> Any:
    where = {"genesis": options.genesis, "brokers": options.brokers}
    return harbourline.ccxt.harbourline({"secret": options.key.read_text(), "options": where})


class Books:
    """What the bot should hold, by its trades alone."""

    def __init__(self, exchange: Any, symbol: str, path: Path) -> None:
        self.exchange, self.market, self.path = exchange, exchange.market(symbol), path
        if not path.exists():
            latest = exchange.fetch_my_trades(symbol, None, 1)
            since = latest[0]["timestamp"] + 1 if latest else 0
            self.save({"held": self.balances(), "since": since, "seen": []})
        self.state = json.loads(path.read_text())

    def balances(self) -> dict[str, Any]:
        totals = self.exchange.fetch_balance()["total"]
        return {code: totals[code] for code in (self.market["base"], self.market["quote"])}

    def save(self, state: dict[str, Any]) -> None:
        draft = self.path.with_suffix(".new")
        draft.write_text(json.dumps(state, default=str))
        draft.replace(self.path)

    def held(self) -> dict[str, Decimal]:
        return {code: Decimal(amount) for code, amount in self.state["held"].items()}

    def catch_up(self) -> None:
        while new := self.unseen_trades():
            held = self.held()
            for trade in new:
                sign = 1 if trade["side"] == "buy" else -1
                held[self.market["base"]] += sign * trade["amount"]
                held[self.market["quote"]] -= sign * trade["cost"]
                # A fee that is no longer known shows when the books are checked, if there was one.
                if trade["fee"]["cost"] is not None:
                    held[trade["fee"]["currency"]] -= trade["fee"]["cost"]
                print(f"booked {trade['side']} {trade['amount']} at {trade['price']}")
            since = new[-1]["timestamp"]
            seen = self.state["seen"] if since == self.state["since"] else []
            seen += [trade["id"] for trade in new if trade["timestamp"] == since]
            self.state = {"held": held, "since": since, "seen": seen}
            self.save(self.state)

    def unseen_trades(self) -> list[Any]:
        seen = self.state["seen"]
        trades = self.exchange.fetch_my_trades(
            self.market["symbol"], self.state["since"], len(seen) + 100
        )
        return [trade for trade in trades if trade["id"] not in seen]


def quote(exchange: Any, options: argparse.Namespace) -> None:
    armed = time.monotonic()
    exchange.cancel_all_orders_after(SWITCH_MS)
    resting = {order["side"] for order in exchange.fetch_open_orders(options.symbol)}
    for side, sign in (("buy", -1), ("sell", 1)):
        # A switch that fires ends every order that was signed before, and no later one.
        if side not in resting and 1000 * (time.monotonic() - armed) < SWITCH_MS / 2:
            price = options.price * (1 + sign * options.spread / 2)
            order = exchange.create_post_only_order(
                options.symbol, "limit", side, options.size, price
            )
            print(f"quoting {side} {order['amount']} at {order['price']}")


def reconcile(exchange: Any, options: argparse.Namespace) -> Books:
    exchange.load_markets()
    exchange.cancel_all_orders(options.symbol)
    books = Books(exchange, options.symbol, options.books)
    balances = books.balances()
    books.catch_up()
    if books.held() != balances:
        raise SystemExit(f"the books say {books.held()}, but the exchange {balances}")
    print("reconciled", *(f"{amount} {code}" for code, amount in balances.items()))
    return books


def main(options: argparse.Namespace) -> None:
    exchange, books = connect(options), None
    exchange.number = Decimal
    while True:
        try:
            books = books or reconcile(exchange, options)
            quote(exchange, options)
            books.catch_up()
        except (ccxt.NetworkError, ccxt.InvalidOrder) as error:
            print(error)
        time.sleep(0.2)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("genesis", "key", "books"):
        parser.add_argument(f"--{name}", type=Path, required=True)
    parser.add_argument("--brokers", nargs="+", required=True, metavar="URL")
    parser.add_argument("--symbol", required=True)
    parser.add_argument("--price", type=float, required=True, help="to quote around")
    parser.add_argument("--size", type=float, required=True, help="of each quote")
    parser.add_argument("--spread", type=float, default=0.002, help="a fraction of the price")
    main(parser.parse_args())
