"""Turns verified records, in atoms, lots and ticks, into results in decimal amounts."""

from dataclasses import replace
from typing import Literal

from . import records as r
from . import wire
from .facts import Answer
from .network import Asset, Market, Network
from .results import (
    TIME_IN_FORCE_NAMES,
    Balance,
    BrokerFee,
    Candle,
    Order,
    OrderBook,
    PublicTrade,
    Replaced,
    Totals,
    Trade,
)
from .trades import own_trades, trade_ids
from .wire import Id, Limit


def balance(
    asset: Asset, held: r.Holding | r.Account, timestamp: int, in_doubt: tuple[str, ...] = ()
) -> Balance:
    free, used, total = map(
        asset.amount.show, (held.free, held.escrowed, held.free + held.escrowed)
    )
    return Balance(asset.symbol, free, used, total, held.sequence, timestamp, in_doubt=in_doubt)


def answered_trades(network: Network, answer: Answer, fee: wire.Fee | None) -> list[Trade]:
    if not isinstance(answer.record, r.Completed):
        return []
    owner, time = answer.record.owner, answer.timestamp
    rates = {(answer.id, asset.group): fee.ppm if fee else 0 for asset in network.assets}
    return [
        trade
        for at, fill in answer.fills.items()
        for trade in own_trades(network, owner, fill.terms, at, time, fill, rates)
    ]


def order(network: Network, id: Id, limit: Limit, filled: int, is_open: bool, time: int) -> Order:
    market = network.markets[limit.market]
    status: Literal["open", "closed", "canceled"] = (
        "open" if is_open else "closed" if filled == limit.lots else "canceled"
    )
    amount, done, left = map(market.size.show, (limit.lots, filled, limit.lots - filled))
    price = market.price.show(limit.price)
    return Order(str(id), market.symbol, limit.side, price, amount, done, left, status, time, time)


def with_options(order: Order, action: wire.Place | wire.Take, client_id: str | None) -> Order:
    order = replace(order, client_id=client_id, fee=_broker_fee(action.fee), time_in_force="IOC")
    if isinstance(action, wire.Take):
        return order
    name = TIME_IN_FORCE_NAMES[action.tif]
    return replace(order, time_in_force=name, expires_at=action.expires_at)


def placed(
    network: Network, answer: Answer, action: wire.Place | wire.Take, client_id: str | None
) -> Order:
    """An order as its answer leaves it."""
    done, effects, size = answer.record, answer.effects, network.markets[action.limit.market].size
    limit = replace(action.limit, lots=action.limit.lots - answer.counted)
    filled, resting = (done.filled, done.resting) if isinstance(done, r.Completed) else (0, 1)
    old = effects.replaced if effects else None
    return replace(
        with_options(
            order(network, answer.id, limit, filled, resting > 0, answer.timestamp),
            action,
            client_id,
        ),
        trades=tuple(answered_trades(network, answer, action.fee)),
        counted=size.show(answer.counted),
        replaced=Replaced(str(old.order), size.show(old.filled), size.show(old.reserved))
        if old
        else None,
        totals=_totals(network, answer, action.limit),
        cancelled_own=tuple(map(str, effects.own_offers)) if effects else (),
    )


def _totals(network: Network, answer: Answer, limit: Limit) -> Totals | None:
    if not (answer.totals and isinstance(answer.record, r.Completed)):
        return None
    market, totals = network.markets[limit.market], answer.totals
    paid, cost = network.assets[market.payer(limit.side)], market.quote.amount.show(totals.cost)
    places = tuple(map(str, answer.record.fills[:-1]))
    return Totals(totals.trades, cost, paid.amount.show(totals.fee), paid.symbol, places)


def open_order(
    network: Network, detail: r.OrderDetail, time: int, in_doubt: tuple[str, ...]
) -> Order:
    held = detail.open
    return replace(
        order(network, held.id, held.limit, held.filled, True, time),
        timestamp=detail.placed_at,
        client_id=detail.client_id,
        time_in_force="PO" if detail.post_only else "GTC",
        expires_at=held.expires_at,
        fee=_broker_fee(detail.fee),
        counted=network.markets[held.limit.market].size.show(detail.counted),
        in_doubt=in_doubt,
    )


def _broker_fee(fee: wire.Fee | None) -> BrokerFee | None:
    return BrokerFee(fee.to.hex(), fee.ppm) if fee else None


def order_book(
    market: Market, bids: r.Book, asks: r.Book, time: int, in_doubt: tuple[str, ...]
) -> OrderBook:
    price, size = market.price.show, market.size.show
    buys, sells = ([(price(x.price), size(x.lots)) for x in half.levels] for half in (bids, asks))
    return OrderBook(market.symbol, buys, sells, (bids.sequence, asks.sequence), time, in_doubt)


def public_trades(market: Market, depth: r.Depth, timestamp: int) -> list[PublicTrade]:
    ids = list(trade_ids((trade.fill, market.number) for trade in depth.trades))
    return [
        PublicTrade(
            id=ids[number],
            fill=str(trade.fill),
            symbol=market.symbol,
            side=trade.taker_side,
            price=market.price.show(trade.price),
            amount=market.size.show(trade.lots),
            timestamp=timestamp,
            place=str(trade.record),
            sequence=depth.sequence,
            cursor=f"{depth.sequence}-{number}",
        )
        for number, trade in enumerate(depth.trades)
    ]


def candle(market: Market, start: int, trades: list[r.Print]) -> Candle:
    """`trades` are oldest first."""
    prices = [trade.price for trade in trades]
    first, high, low, last = map(
        market.price.show, (prices[0], max(prices), min(prices), prices[-1])
    )
    return Candle(start, first, high, low, last, market.size.show(sum(t.lots for t in trades)))
