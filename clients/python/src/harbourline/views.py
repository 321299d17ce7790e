"""The core's results as this package's."""

from __future__ import annotations

from decimal import MAX_PREC, Context, Decimal
from typing import TYPE_CHECKING, Literal

from .errors import HarbourlineError, HistoryAway, NotKept, OrderNotFound, from_core
from .network import number
from .results import (
    Balance,
    BareOrder,
    BrokerFee,
    Cancellation,
    Candle,
    Certificate,
    Change,
    Claim,
    Fate,
    FillTrade,
    Finished,
    Grant,
    Listed,
    Order,
    OrderBook,
    Payment,
    Proof,
    PublicTrade,
    Receipt,
    Reduction,
    Replaced,
    Stop,
    Swept,
    T,
    Ticker,
    TimeInForceName,
    Totals,
    Trade,
)

if TYPE_CHECKING:
    from . import calls

Answer = Order | BareOrder | Swept | Cancellation | Reduction | str
Outcome = Answer | HarbourlineError
_ZERO, _EXACT = Decimal(0), Context(prec=MAX_PREC)
TIME_IN_FORCE: dict[calls.TimeInForce | None, TimeInForceName] = {
    "gtc": "GTC",
    "ioc": "IOC",
    "fok": "FOK",
    "post_only": "PO",
}
_STATUS: dict[str, Literal["open", "closed", "canceled"]] = {
    "pending": "open",
    "resting": "open",
    "filled": "closed",
}


def _fee(it: calls.Fee | None) -> BrokerFee | None:
    return BrokerFee(it["to"], it["ppm"]) if it else None


def trade(it: calls.Trade, certificate: Certificate | None = None) -> Trade:
    fee, side = it["fee"], it["side"]
    return Trade(
        it["id"],
        it["fill"],
        it["order"],
        it["market"],
        side,
        number(it["price"]),
        number(it["amount"]),
        number(it["cost"]),
        number(fee["amount"]) if fee else None,
        fee["asset"] if fee else it["market"].split("/")[side == "buy"],
        it["role"],
        it["time"],
        it["place"] or "",
        certificate,
        it["cursor"],
    )


def answered_trades(it: calls.Placed) -> tuple[Trade, ...]:
    certificate = Certificate(it["certificate"]) if it["trades"] else None
    return tuple([trade(each, certificate) for each in it["trades"]])


def placed(it: calls.Placed) -> Order:
    """The answer to an order in one market."""
    filled, counted = number(it["filled"] or "0"), _ZERO
    # Once its request is pruned, this much of its size is known.
    amount = number(it["amount"]) if it["amount"] else filled + number(it["resting"] or "0")
    replaced, totals = None, None
    if it["counted"]:
        filled = _EXACT.add(filled, counted := number(it["counted"]))
    if old := it["replaced"]:
        replaced = Replaced(old["id"], number(old["filled"]), number(old["inFlight"]))
    if it["isPaged"] and (fee := it["fee"]):
        cost = number(it["cost"] or "0")
        totals = Totals(it["tradeCount"], cost, number(fee["amount"]), fee["asset"])
    status, left = _STATUS.get(it["status"], "canceled"), _EXACT.subtract(amount, filled)
    if replaced and (it["unplaced"] or it["reason"] == "contended"):
        left = _EXACT.subtract(left, replaced.in_flight)
    return Order(
        it["id"],
        it["market"] or "",
        it["side"] or "buy",
        number(it["price"] or "0"),
        amount,
        filled,
        max(left, _ZERO),
        "closed" if status == "canceled" and it["amount"] and filled >= amount else status,
        it["placedAt"] or it["time"],
        it["time"],
        answered_trades(it),
        it["clientId"],
        TIME_IN_FORCE.get(it["timeInForce"]),
        it["expiresAt"],
        _fee(it["brokerFee"]),
        counted,
        replaced,
        totals,
        tuple(it["ownOffersCancelled"]),
        tuple(it["inDoubt"]),
        (),
        it["reason"],
        tuple(it["ownOffersEnding"]),
        it["marketKey"] or "",
        it["unplaced"],
    )


def swept(it: calls.Placed) -> Swept:
    own = tuple(it["ownOffersCancelled"]), tuple(it["ownOffersEnding"])
    return Swept(answered_trades(it), it["id"], *own)


def _is_sweep(it: calls.Placed) -> bool:
    """No other order is a fok with no price, or trades in several markets."""
    return not it["price"] and (
        it["timeInForce"] == "fok" or bool(it["trades"] and not it["market"])
    )


def order(it: calls.Order) -> Order:
    amount, filled = number(it["amount"]), number(it["filled"])
    status = _STATUS.get(it["status"], "canceled")
    left = number(it["remaining"]) if status == "open" else _EXACT.subtract(amount, filled)
    return Order(
        it["id"],
        it["market"],
        it["side"],
        number(it["price"]),
        amount,
        filled,
        max(left, _ZERO),
        status,
        it["placedAt"],
        it["changedAt"],
        tuple(map(trade, it["trades"])),
        it["clientId"],
        TIME_IN_FORCE.get(it["timeInForce"]),
        it["expiresAt"],
        _fee(it["brokerFee"]),
        number(it["counted"]),
        in_doubt=tuple(it["inDoubt"]),
        sweep=tuple(it["sweep"]),
        reason=it["reason"],
        market_key=it["marketKey"],
        cursor=it["cursor"],
    )


def bare_order(it: calls.BareOrder) -> BareOrder:
    status = _STATUS.get(it["status"], "canceled")
    return BareOrder(
        it["id"], it["market"], status, it["filledLots"], it["changedAt"], cursor=it["cursor"]
    )


def cancellation(it: calls.TakenBack) -> Cancellation:
    filled, released = it["filledLots"], it["releasedLots"]
    if filled is None or released is None:
        raise OrderNotFound(f"{it['order']} is not an open order; it may have filled")
    return Cancellation(it["order"], filled, released, it["time"])


def taken_back(it: calls.TakenBack) -> Reduction | Cancellation:
    if it["amount"] is None:
        return cancellation(it)
    sizes = (number(size or "0") for size in (it["filled"], it["released"]))
    return Reduction(it["order"], number(it["amount"]), next(sizes), next(sizes), it["time"])


def answer(it: calls.Answer) -> Answer:
    """A transfer's, or that of a stop or setting, is its id."""
    if it["kind"] == "placed":
        if _is_sweep(it):
            return swept(it)
        if it["price"] is None:
            status = None if it["status"] == "traded" else _STATUS.get(it["status"], "canceled")
            return BareOrder(it["id"], it["market"], status, None, it["time"], answered_trades(it))
        return placed(it)
    return taken_back(it) if it["kind"] == "takenBack" else it["id"]


def outcome(it: calls.Outcome) -> Outcome:
    try:
        return answer(it["answer"]) if "answer" in it else from_core(it["error"])  # type: ignore[typeddict-item]
    except OrderNotFound as error:
        return error


def stop(it: calls.InEach) -> Stop:
    done = Stop(sum(each["closed"] for each in it["answers"]))
    done.finished = tuple(Finished(**fill) for each in it["answers"] for fill in each["finished"])
    return done


def receipt(it: calls.Receipt) -> Receipt:
    return Receipt(it["id"], it["escrow"]["asset"], number(it["escrow"]["amount"]), it["time"])


def fate(it: calls.Fate) -> Fate:
    if it["fate"] == "answered":
        doubts = tuple(it["inDoubt"])
        return Fate("answered", it["isOpen"], it["filledLots"], it["refusal"], bool(doubts), doubts)
    if it["fate"] == "pending":
        return Fate("pending", is_in_doubt=it["isInDoubt"])
    return Fate("not_yet" if it["fate"] == "notYet" else it["fate"])


def balance(it: calls.Balance, is_whole: bool = True) -> Balance:
    in_doubt, is_whole = tuple(it["inDoubt"]), is_whole and not it["inDoubt"]
    free, used, total = map(number, (it["free"], it["escrowed"], it["total"]))
    return Balance(it["asset"], free, used, total, it["sequence"], it["time"], is_whole, in_doubt)


def change(it: calls.Change) -> Change:
    payments = tuple(
        Payment(one["id"], one["from"], one["to"], number(one["amount"]), one["memo"])
        for one in it["transfers"]
    )
    held, pooled = balance(it["balance"]), number(it["pooled"] or "0")
    return Change(held, tuple(map(trade, it["trades"])), payments, pooled, tuple(it["orders"]))


def book(it: calls.OrderBook) -> OrderBook:
    bids, asks = (
        [(number(level["price"]), number(level["amount"])) for level in half]
        for half in (it["bids"], it["asks"])
    )
    sequences, doubts = (int(it["bidsSequence"]), int(it["asksSequence"])), tuple(it["inDoubt"])
    return OrderBook(it["market"], bids, asks, sequences, it["time"], doubts, it["isConsistent"])


def public_trade(it: calls.PublicTrade, in_doubt: tuple[str, ...] = ()) -> PublicTrade:
    return PublicTrade(
        it["id"],
        it["fill"],
        it["market"],
        it["side"],
        number(it["price"]),
        number(it["amount"]),
        it["time"],
        it["place"],
        int(it["sequence"]),
        it["cursor"],
        in_doubt,
    )


def candle(it: calls.Candle) -> Candle:
    values = it["open"], it["high"], it["low"], it["close"], it["volume"]
    return Candle(it["start"], *map(number, values))


def ticker(it: calls.Ticker) -> Ticker:
    last, day = number(it["last"]) if it["last"] else None, it["day"]
    shown, cost = (candle(day), number(day["cost"])) if day else (None, _ZERO)
    return Ticker(it["market"], it["time"], last, shown, cost, it["isWhole"], tuple(it["inDoubt"]))


def grant(it: calls.Grant) -> Grant:
    return Grant(
        it["key"],
        it["trade"],
        it["nameOffers"],
        _fee(it["fee"]),
        it["withdraw"],
        number(it["dailyLimit"]),
        number(it["transferred"]),
        it["expiresAt"],
    )


def claim(it: calls.Claim) -> Claim:
    amount = number(it["amount"]) if it["amount"] else None
    return Claim(it["place"], it["fill"], it["time"], it["result"], amount)


def fill_trade(it: calls.FillTrade) -> FillTrade:
    sizes, taker, maker = map(number, (it["price"], it["amount"])), it["taker"], it["maker"]
    return FillTrade(it["id"], it["market"], it["side"], next(sizes), next(sizes), taker, maker)


def proof(kind: Literal["limit", "claims", "cancel"], it: calls.Proof) -> Proof:
    return Proof(
        kind,
        it["id"] or "",
        it["holds"],
        tuple(map(trade, it["ownTrades"])),
        tuple(claim(each) for each in it["claims"] if each["place"]),
        tuple(it["claimantsFills"]),
        it["openAt"],
        it["file"],
        it["account"] is None,
        tuple((number(each["price"]), number(each["amount"])) for each in it["tape"]),
        tuple(it["inDoubt"]),
    )


def listed(
    rows: list[T],
    page: calls.Orders | calls.Trades | calls.Tape | calls.Candles,
    has_start: bool,
    before: int | None = None,
) -> Listed[T]:
    """A list from some start must be whole. One of the latest rows ends where history does."""
    found = Listed(rows, page["inDoubt"], page["isAway"], before, page["isPruned"])
    if has_start and (found.pruned or found.history_away):
        error = HistoryAway("only a member that is away may keep that history; ask again later")
        end = error if found.history_away else NotKept("that history is no longer kept")
        end.kept = found
        raise end
    return found
