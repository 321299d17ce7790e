"""Turns verified records, in atoms, lots and ticks, into results in decimal amounts."""

from dataclasses import replace
from decimal import MAX_PREC, Decimal, localcontext
from typing import Any, Literal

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
    owner, rates = answer.record.owner, {}
    for it in answer.trades():
        rates[answer.id, network.markets[it.market].payer(it.side)] = fee.ppm if fee else 0
    trades: list[Trade] = []
    for at, fill in answer.fills.items():
        trades += own_trades(network, owner, fill.terms, at, answer.settled.get(at), fill, rates)
    return trades


def order(
    network: Network,
    id: Id,
    limit: Limit,
    lots: tuple[int, int],
    is_open: bool,
    time: int,
    as_of: int | None = None,
    **rest: Any,
) -> Order:
    """`limit` is as it was signed. `lots` are what earlier orders count for, and its own fills."""
    market, filled = network.markets[limit.market], sum(lots)
    status: Literal["open", "closed", "canceled"] = (
        "open" if is_open else "closed" if filled >= limit.lots else "canceled"
    )
    size = market.size.show
    rest["counted"], rest["market_key"] = size(lots[0]), market.key
    return Order(
        str(id),
        market.symbol,
        limit.side,
        market.price.show(limit.price),
        size(limit.lots),
        size(filled),
        size(max(0, limit.lots - filled)),
        status,
        time,
        as_of or time,
        **rest,
    )


def _options(action: wire.Place | wire.Take | wire.Sweep, client_id: str | None) -> dict[str, Any]:
    options: dict[str, Any] = {"client_id": client_id, "fee": _broker_fee(action.fee)}
    if not isinstance(action, wire.Place):
        return options | {"time_in_force": "IOC" if isinstance(action, wire.Take) else "FOK"}
    name = TIME_IN_FORCE_NAMES[action.tif]
    return options | {"time_in_force": name, "expires_at": action.expires_at}


def with_options(
    order: Order, action: wire.Place | wire.Take | wire.Sweep, client_id: str | None
) -> Order:
    return replace(order, **_options(action, client_id))


def placed(
    network: Network,
    answer: Answer,
    action: wire.Place | wire.Take,
    client_id: str | None,
    placed_at: int,
) -> Order:
    """An order as its answer leaves it."""
    if isinstance(answer.first_action, wire.Place | wire.Take):
        action = answer.first_action
    done, effects, size = answer.record, answer.effects, network.markets[action.limit.market].size
    filled, resting = (done.filled, done.resting) if isinstance(done, r.Completed) else (0, 1)
    reason = done.reason if isinstance(done, r.Completed) else None
    old, lots = effects.replaced if effects else None, (answer.counted, filled)
    return order(
        network,
        answer.id,
        action.limit,
        lots,
        resting > 0,
        placed_at,
        answer.timestamp,
        client_id=client_id,
        fee=_broker_fee(action.fee),
        time_in_force=TIME_IN_FORCE_NAMES[action.tif] if isinstance(action, wire.Place) else "IOC",
        expires_at=action.expires_at if isinstance(action, wire.Place) else None,
        trades=tuple(answered_trades(network, answer, action.fee)),
        replaced=Replaced(str(old.order), size.show(old.filled), size.show(old.reserved))
        if old
        else None,
        totals=_totals(network, answer, action.limit),
        ending_own=answer.ending_own,
        reason=reason,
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
    held, limit = detail.open, detail.open.limit
    signed = Limit(limit.market, limit.side, limit.price, limit.lots + detail.counted)
    return order(
        network,
        held.id,
        signed,
        (detail.counted, held.filled),
        True,
        detail.placed_at,
        time,
        client_id=detail.client_id,
        time_in_force="PO" if detail.post_only else "GTC",
        expires_at=held.expires_at,
        fee=_broker_fee(detail.fee),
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
            timestamp=trade.time or timestamp,
            place=str(trade.record),
            sequence=depth.sequence,
            cursor=f"{depth.sequence}-{number}",
        )
        for number, trade in enumerate(depth.trades)
    ]


def candle(start: int, trades: list[tuple[Decimal, Decimal]]) -> Candle:
    """`trades` are prices and amounts, oldest first."""
    prices = [price for price, _ in trades]
    with localcontext(prec=MAX_PREC):
        volume = sum((amount for _, amount in trades), Decimal(0))
    return Candle(start, prices[0], max(prices), min(prices), prices[-1], volume)
