"""Signatures show who said each record. This shows that an answer fits what the trader signed."""

from collections.abc import Iterator, Sequence
from dataclasses import field
from enum import StrEnum

from . import records as r
from . import wire
from .network import Network
from .steps import FillCertificate, Party, Trade
from .trades import fee_on
from .wire import Action, Id, Ref, SweepLeg, TimeInForce, struct

Verdict = (
    r.Escrowed
    | r.Completed
    | r.Refused
    | r.Closed
    | r.NothingToCancel
    | r.Transferred
    | r.Acknowledged
)
_SETTINGS = wire.CancelAll | wire.CancelAllAfter | wire.KeyGrant | wire.RevokeKey


@struct
class Answer:
    """A group's certified answer to an action, with the verified fills that it lists."""

    id: Id
    record: Verdict
    timestamp: int
    fills: dict[Ref, FillCertificate]
    effects: r.Effects | None = None
    # When this group settled each of those fills. A wide sweep's legs settle after its answer.
    settled: dict[Ref, int] = field(default_factory=dict)
    # The order's receipt, if that is in an earlier commit.
    earlier_receipt: Ref | None = None

    @property
    def ending_own(self) -> tuple[str, ...]:
        """The owner's offers that gave way to the order. They can trade until they close (O6)."""
        return tuple(map(str, self.effects.own_offers)) if self.effects else ()

    @property
    def counted(self) -> int:
        """The lots that a replaced order's fills took off this order's signed size (O3)."""
        return self.effects.replaced.counted if self.effects and self.effects.replaced else 0

    @property
    def totals(self) -> r.Totals | None:
        """Set in place of `fills` if those are too many to carry (O14)."""
        return self.effects.totals if self.effects else None

    def trades(self) -> list[Trade]:
        return [trade for fill in self.fills.values() for trade in fill.terms.trades]


class Misfit(StrEnum):
    KIND = "it answers another kind of action"
    OWNER = "it is for another account"
    TERMS = "its terms are not those that were signed"
    GROUP = "its group does not hold that order"
    REPEATED_FILL = "it lists a fill twice"
    STRAY_TRADE = "it lists another order's trade"
    MARKET = "a trade is in another market, or on the other side"
    PRICE = "a trade is past the limit"
    OFFER = "a trade is with an offer that was not named"
    SUM = "its sizes differ from its trades"
    SIZE = "it is for more than the size"
    EFFECTS = "it lists another order's effects"
    TOTALS = "its totals are past the limit or the fee"
    PARTIAL = "a leg is not filled whole"


Checks = Iterator[tuple[Misfit, bool]]


def misfits(network: Network, owner: bytes, action: Action, answer: Answer) -> set[Misfit]:
    """Why `answer` cannot be a sound group's answer to `action`, as `owner` signed it."""
    record = answer.record
    is_owners = owner == (record.from_ if isinstance(record, r.Transferred) else record.owner)
    checks = [(Misfit.OWNER, is_owners), *_checks(network, action, answer)]
    return {misfit for misfit, holds in checks if not holds}


def _checks(network: Network, action: Action, answer: Answer) -> Checks:
    if (legs := legs_of(action)) and not isinstance(answer.record, r.Refused):
        yield Misfit.GROUP, any(_pays_for(network, answer.id, leg.limit) for leg in legs)
    match answer.record, action:
        case r.Completed() as done, wire.Place() | wire.Take() | wire.Sweep():
            yield from _completion_checks(action, answer, done)
            if answer.totals:
                yield Misfit.TOTALS, _adds_up(network, action, done.filled, answer.totals)
        case r.Escrowed() as receipt, wire.Place(limit=limit) if _may_rest(action):
            yield Misfit.TERMS, receipt.offer == limit
        case (r.Closed() | r.NothingToCancel()) as closed, wire.Cancel(order):
            yield Misfit.TERMS, closed.order == order
            yield Misfit.GROUP, order.group == answer.id.group
        case r.Transferred() as paid, wire.Transfer(to, amount):
            yield Misfit.TERMS, (paid.to, paid.amount) == (to, amount)
        case r.Acknowledged(), _:
            yield Misfit.KIND, isinstance(action, _SETTINGS)
        case record, _:
            yield Misfit.KIND, isinstance(record, r.Refused)


def _completion_checks(action: Action, answer: Answer, done: r.Completed) -> Checks:
    legs, trades = legs_of(action), answer.trades()
    fills, traded = (
        {fill.terms.fill for fill in answer.fills.values()},
        done.filled if answer.totals else _lots(trades),
    )
    yield (
        Misfit.REPEATED_FILL,
        bool(answer.totals) or len(fills) + bool(answer.effects) == len(done.fills),
    )
    size = max(0, sum(leg.limit.lots for leg in legs) - answer.counted)
    yield Misfit.SIZE, done.filled + done.resting <= size
    if effects := answer.effects:
        replaces = action.replaces if isinstance(action, wire.Place) else None
        is_as_signed = not effects.replaced or effects.replaced.order == replaces
        yield Misfit.EFFECTS, is_as_signed and (effects.id, effects.owner) == (done.id, done.owner)
    # An order that rests can be hit while it arrives, and those fills are not listed.
    is_exact = (traded, 0) == (done.filled, done.resting)
    yield Misfit.SUM, traded <= done.filled if _may_rest(action) else is_exact
    for trade in trades:
        yield Misfit.STRAY_TRADE, trade.claimant == Party(answer.id, done.owner)
        yield Misfit.MARKET, trade.leg < len(legs)
    for number, leg in enumerate(legs):
        own, limit = [trade for trade in trades if trade.leg == number], leg.limit
        yield Misfit.MARKET, all((t.market, t.side) == (limit.market, limit.side) for t in own)
        yield Misfit.PRICE, all(limit.accepts(trade.price) for trade in own)
        yield Misfit.OFFER, not leg.offers or {t.offer.order for t in own} <= set(leg.offers)
        yield Misfit.PARTIAL, not _is_all_or_none(action) or _lots(own) == limit.lots


def _adds_up(network: Network, action: Action, filled: int, totals: r.Totals) -> bool:
    if not isinstance(action, wire.Place) or action.tif is not TimeInForce.IOC:
        return False
    if action.limit.market not in network.markets:
        return False
    limit, market = action.limit, network.markets[action.limit.market]
    worst = filled * limit.price * market.tick
    paid = totals.cost if limit.side is wire.Side.BUY else filled * market.lot
    is_in_limit = totals.cost <= worst if limit.side is wire.Side.BUY else totals.cost >= worst
    return is_in_limit and totals.fee <= fee_on(paid, action.fee.ppm if action.fee else 0)


def legs_of(action: Action) -> Sequence[SweepLeg]:
    """What an order, take or sweep asks of each market."""
    match action:
        case wire.Place(limit=limit):
            return [SweepLeg(limit, ())]
        case wire.Take(limit, offer):
            return [SweepLeg(limit, (offer,))]
        case wire.Sweep(legs):
            return legs
    return []


def _may_rest(action: Action) -> bool:
    return isinstance(action, wire.Place) and action.tif in (TimeInForce.GTC, TimeInForce.POST_ONLY)


def _is_all_or_none(action: Action) -> bool:
    is_fok = isinstance(action, wire.Place) and action.tif is TimeInForce.FOK
    return is_fok or isinstance(action, wire.Sweep)


def _pays_for(network: Network, id: Id, limit: wire.Limit) -> bool:
    markets = network.markets
    return limit.market in markets and markets[limit.market].payer(limit.side) == id.group


def _lots(trades: Sequence[Trade]) -> int:
    return sum(trade.lots for trade in trades)
