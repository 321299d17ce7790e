"""Results as CCXT's unified structures. `info` has each one's exact values, as text."""

from collections.abc import Callable, Mapping
from dataclasses import fields, is_dataclass, replace
from decimal import MAX_PREC, Decimal, localcontext
from functools import cache, lru_cache
from typing import Any, Literal

from ..network import Asset, Market
from ..results import (
    Balance,
    BareOrder,
    Cancellation,
    Order,
    OrderBook,
    PublicTrade,
    Reduction,
    Ticker,
    Trade,
)
from . import freqtrade
from .named_edits import chosen_id

Json = dict[str, Any]


_PLAIN = {type(None), bool, int, str}


def _text(number: Decimal) -> str:
    return f"{number:f}" if "E" in (text := str(number)) or "e" in text else text


@cache
def _exact_form(kind: Any) -> Callable[[Any], Any]:
    if kind is Decimal:
        return _text
    if issubclass(kind, tuple | list):
        return lambda it: [*map(exact, it)] if it else []
    if not is_dataclass(kind):
        return str if issubclass(kind, str) else lambda it: it
    # Written out field by field, it takes half the time of a loop.
    names = [it.name for it in fields(kind) if it.name not in ("trades", "certificate")]
    part = "{0!r}: it if type(it := value.{0}) in plain else form(type(it))(it)"
    source = f"lambda value: {{{', '.join(map(part.format, names))}}}"
    form: Callable[[Any], Any] = eval(source, {"plain": _PLAIN, "form": _exact_form})
    return form


def exact(value: Any) -> Any:
    """A result in JSON's types. Trades and certificates are left out of what holds them."""
    return _exact_form(value.__class__)(value)


class Structures:
    """CCXT's own helpers fill in each structure, with numbers of the exchange's `number` type."""

    def __init__(self, exchange: Any) -> None:
        self._exchange = exchange
        self._as_text = lru_cache(16)(type(exchange).iso8601)
        self._models: dict[object, Json] = {}

    def number(self, value: Decimal | None) -> Any:
        return self._exchange.parse_number(exact(value))

    def _dated(self, timestamp: int | None, info: Any) -> Json:
        return {"timestamp": timestamp, "datetime": self._as_text(timestamp), "info": info}

    def market(self, market: Market, fee_ppm: int) -> Any:
        base, quote = market.base.symbol, market.quote.symbol
        rate = self.number(Decimal(fee_ppm) / 10**6)
        steps = {"amount": market.size.step, "price": market.price.step, "cost": market.cost.step}
        names = {"id": market.symbol, "symbol": market.symbol, "numericId": market.number}
        kinds = dict.fromkeys(("margin", "swap", "future", "option", "contract"), False)
        return self._exchange.safe_market_structure(
            names
            | kinds
            | {"base": base, "quote": quote, "baseId": base, "quoteId": quote}
            | {"type": "spot", "spot": True, "active": market.state == "open"}
            | {"maker": rate, "taker": rate, "feeSide": "give"}
            | {"precision": {name: self.number(steps[name]) for name in steps}}
            | {"limits": {name: {"min": self.number(steps[name]), "max": None} for name in steps}}
            | {"info": {name: exact(step) for name, step in steps.items()}}
        )

    def currency(self, asset: Asset) -> Any:
        atom = self.number(asset.amount.step)
        return self._exchange.safe_currency_structure(
            {"id": asset.symbol, "code": asset.symbol, "name": asset.symbol, "type": "other"}
            | {"numericId": asset.group, "precision": atom, "info": {"group": asset.group}}
            | {"active": True, "deposit": False, "withdraw": False}
        )

    def balances(self, balances: Mapping[str, Balance]) -> Any:
        info = {code: exact(balance) for code, balance in balances.items()}
        parts = {c: {part: info[c][part] for part in ("free", "used", "total")} for c in info}
        newest = max(balance.timestamp for balance in balances.values())
        return self._exchange.safe_balance(parts | self._dated(newest, info))

    def book(self, book: OrderBook) -> Json:
        bids, asks = ([[*map(self.number, x)] for x in half] for half in (book.bids, book.asks))
        levels = {"symbol": book.symbol, "bids": bids, "asks": asks, "nonce": sum(book.sequences)}
        info = {
            name: exact(getattr(book, name)) for name in ("sequences", "in_doubt", "consistent")
        }
        return levels | self._dated(book.timestamp, info)

    def ticker(self, book: OrderBook, daily: Ticker) -> Any:
        ticker = {"symbol": book.symbol, "last": exact(daily.last)}
        for name, half in (("bid", book.bids), ("ask", book.asks)):
            ticker[name], ticker[f"{name}Volume"] = exact(half[0]) if half else (None, None)
        if daily.whole:
            _, open, high, low, _, volume = exact(daily.day) or [*[None] * 5, "0"]
            ticker |= {"open": open, "high": high, "low": low}
            ticker |= {"baseVolume": volume, "quoteVolume": exact(daily.cost)}
        info = ticker | {"consistent": book.consistent, "in_doubt": exact(book.in_doubt)}
        return self._exchange.safe_ticker(ticker | self._dated(book.timestamp, info))

    def trade(self, trade: Trade | PublicTrade) -> Any:
        info = exact(trade)
        copied = {name: info.get(name) for name in ("id", "order", "symbol", "side", "price")}
        sizes = {"amount": info["amount"], "cost": info.get("cost"), "type": None}
        fee = {"cost": info["fee"], "currency": info["fee_asset"]} if "fee" in info else None
        if isinstance(trade, Trade) and (in_base := freqtrade.fee_in_base(trade)):
            fee = {
                "cost": exact(in_base),
                "currency": self._exchange.safe_market(trade.symbol, None, "/")["base"],
            }
        own = {"takerOrMaker": info.get("taker_or_maker"), "fee": fee}
        return self._exchange.safe_trade(copied | sizes | own | self._dated(trade.timestamp, info))

    def order(self, order: Order, type: str = "limit") -> Any:
        """CCXT's helper is slow, and orders that have not traded differ in few of its fields."""
        number = self._exchange.number
        if order.filled or order.totals or number not in (float, Decimal):
            return self._any_order(order, type)
        kind = type, order.symbol, order.side, freqtrade.status(order), order.time_in_force, number
        if kind not in self._models:
            self._models[kind] = self._any_order(order, type)
        info = exact(order)
        return self._models[kind] | {
            "id": order.id,
            "clientOrderId": chosen_id(order),
            "price": number(info["price"]),
            "amount": number(info["amount"]),
            "remaining": number(info["remaining"]),
            "lastUpdateTimestamp": order.as_of,
            "trades": [],
            "fees": [],
            **self._dated(order.timestamp, info),
        }

    def _any_order(self, order: Order, type: str) -> Any:
        info = exact(order)
        copied = ("id", "symbol", "side", "price", "amount", "filled", "remaining")
        unified = self._exchange.safe_order(
            {name: info[name] for name in copied}
            | {"clientOrderId": chosen_id(order), "timeInForce": order.time_in_force, "type": type}
            | {"trades": [self.trade(trade) for trade in order.trades]}
            | {"status": freqtrade.status(order), "lastUpdateTimestamp": order.as_of}
            | self._dated(order.timestamp, info)
        )
        # CCXT would guess these from the limit, or from only some of the trades.
        if sum(trade.amount for trade in order.trades) != order.filled:
            unified |= {"cost": None, "average": None, "fee": None, "fees": []}
        elif order.trades:
            with localcontext(prec=MAX_PREC):
                paid = sum((trade.cost for trade in order.trades), Decimal(0))
            unified |= self._cost(order, paid, info)
        if (totals := order.totals) and not order.counted:
            fee = {"currency": totals.fee_asset, "cost": self.number(totals.fee)}
            unified |= self._cost(order, totals.cost, info) | {"fee": fee, "fees": [fee]}
        return unified

    def _cost(self, order: Order, paid: Decimal, info: Json) -> Json:
        """CCXT's helper would multiply a rounded average back."""
        cost, average = map(self.number, (paid, paid / order.filled))
        return {"cost": cost, "average": average, "info": info | {"cost": exact(paid)}}

    def bare_order(self, order: BareOrder) -> Any:
        known = {"id": order.id, "symbol": order.symbol, "status": order.status}
        return self._exchange.safe_order(
            known | {"lastUpdateTimestamp": order.as_of, "info": exact(order)}
        )

    def reduction(self, done: Reduction, symbol: str) -> Any:
        info = exact(done)
        sizes = {name: info[name] for name in ("id", "amount", "filled")}
        return self._exchange.safe_order(sizes | {"symbol": symbol, "status": "open", "info": info})

    def cancellation(self, done: Cancellation, terms: tuple[Market, Order] | None) -> Any:
        """`terms` are the order's, as it stood at any time. A cancel's answer has only lots."""
        status: Literal["canceled", "closed"] = "canceled" if done.released_lots else "closed"
        if terms is None:
            order = {"id": done.id, "status": status, "lastUpdateTimestamp": done.timestamp}
            return self._exchange.safe_order(order | {"info": exact(done)})
        market, known = terms
        counted = market.size.count(known.counted) if known.counted else 0
        filled, left = map(market.size.show, (counted + done.filled_lots, done.released_lots))
        ended = replace(known, filled=filled, remaining=left, status=status, as_of=done.timestamp)
        # Another program may have reduced it since.
        shown = self.order(replace(ended, amount=min(known.amount, filled + left)))
        return shown | {"info": shown["info"] | exact(done) | {"timestamp": known.timestamp}}

    def rejection(self, error: Exception, is_certain: bool) -> Any:
        """An order of a batch that failed. It has no status if it may have run, or may yet."""
        info = {"error": type(error).__name__, "message": str(error)}
        return self._exchange.safe_order(
            {"status": "rejected" if is_certain else None, "info": info}
        )
