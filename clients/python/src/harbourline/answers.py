"""Finds an action's answer in verified evidence, and checks it against what was signed."""

from blake3 import blake3

from . import errors, wire
from . import records as r
from .evidence import Evidence
from .fills import certify
from .steps import FillCertificate, Trade
from .wire import Action, Id, Ref, Request, SignedRequest, struct

_ID_KEY = b"harbourline/1 action id........."


@struct
class Answer:
    """A group's certified answer to an action, with the verified fills that it lists."""

    id: Id
    record: r.Record
    timestamp: int
    fills: dict[Ref, FillCertificate]


Outcome = Answer | errors.HarbourlineError


def actions_by_id(request: Request) -> dict[Id, Action]:
    """The request's actions in order. Their ids are known before it is sent (O1)."""
    name = blake3(request.owner + request.signer).digest() if request.signer else request.owner

    def identify(client_id: int) -> Id:
        tag = blake3(name + client_id.to_bytes(8, "little"), key=_ID_KEY).digest(16)
        return Id(request.admit_by, request.group, tag)

    return {identify(client_id): action for client_id, action in request.actions}


def outcomes(signed: SignedRequest, evidence: Evidence) -> dict[Id, Outcome]:
    """The outcome of each action that `evidence` settles."""
    request, found = signed.request, dict[Id, Outcome]()
    actions = actions_by_id(request)
    gone = _gone_offers(evidence, request.admit_by)
    for claim, action in actions.items():
        if any(offers and gone.issuperset(offers) for offers in _named_offers(action)):
            found[claim] = errors.Refused(str(claim), wire.Reason.OFFER_GONE)
    for at, record in evidence.records.items():
        id = _subject(record)
        if id is None or id not in actions or at.group != request.group:
            continue
        if isinstance(record, r.Skipped | r.Reading):
            found[id] = errors.NeverRan(f"{id} was not admitted in time, and never will be")
            continue
        places = record.fills if isinstance(record, r.Completed) else ()
        fills = {place: certify(evidence, place) for place in places}
        answer = Answer(id, record, evidence.time(at), fills)
        if _fits(answer, request.owner, actions[id]):
            found[id] = _failure(answer) or answer
        else:
            found[id] = errors.Conflict(str(id), signed, f"the answer {at} does not fit it")
    return found


def _gone_offers(evidence: Evidence, admit_by: int) -> set[Id]:
    """The offers that are gone, and gave nothing to a named claim with this admit-by time (M5)."""
    return {
        gone.offer
        for at, record in evidence.records.items()
        if isinstance(record, r.Gone)
        for gone in record.offers
        if gone.offer.group == at.group and admit_by > gone.named_until
    }


def _named_offers(action: Action) -> list[tuple[Id, ...]]:
    if isinstance(action, wire.Sweep):
        return [leg.offers for leg in action.legs]
    return [(action.offer,)] if isinstance(action, wire.Take) else []


def _subject(record: r.Record) -> Id | None:
    """The action whose outcome this record is. A record that only points to one is none."""
    match record:
        case (
            r.Escrowed(id=id, claiming=False)
            | r.Completed(id=id)
            | r.Refused(id=id)
            | r.Closed(cause=r.ByCancel(id))
            | r.NothingToCancel(id=id)
            | r.Transferred(id=id)
            | r.Acknowledged(id=id)
            | r.Skipped(id=id, fate=r.Never())
            | r.Reading(query=r.FateQuery(id), reading=r.FateReading(r.Never()))
        ):
            return id
    return None


def _failure(answer: Answer) -> errors.HarbourlineError | None:
    match answer.record:
        case r.Refused(reason=wire.Reason.INSUFFICIENT_FUNDS as reason):
            return errors.InsufficientFunds(str(answer.id), reason)
        case r.Refused(reason=reason):
            return errors.Refused(str(answer.id), reason)
        case r.NothingToCancel(order=order):
            return errors.OrderNotFound(f"{order} is not an open order of this account")
    return None


def _fits(answer: Answer, owner: bytes, action: Action) -> bool:
    record = answer.record
    if isinstance(record, r.Refused):
        return record.owner == owner
    if isinstance(record, r.Completed):
        return record.owner == owner and _traded_as_signed(answer, record, action)
    if isinstance(record, r.Escrowed) and isinstance(action, wire.Place):
        rests = action.tif in (wire.TimeInForce.GTC, wire.TimeInForce.POST_ONLY)
        return rests and (record.owner, record.offer) == (owner, action.limit)
    if isinstance(record, r.Closed | r.NothingToCancel) and isinstance(action, wire.Cancel):
        return (record.owner, record.order) == (owner, action.order)
    if isinstance(record, r.Transferred) and isinstance(action, wire.Transfer):
        return (record.from_, record.to, record.amount) == (owner, action.to, action.amount)
    setting = wire.CancelAll | wire.CancelAllAfter | wire.GrantKey | wire.RevokeKey
    if isinstance(record, r.Acknowledged) and isinstance(action, setting):
        return record.owner == owner
    return False


def _traded_as_signed(answer: Answer, record: r.Completed, action: Action) -> bool:
    every = (trade for fill in answer.fills.values() for trade in fill.terms.trades)
    trades = [trade for trade in every if answer.id in (trade.claimant.order, trade.offer.order)]

    def keeps_to(leg: wire.SweepLeg, trades: list[Trade], whole: bool) -> bool:
        limit, lots = leg.limit, sum(trade.lots for trade in trades)
        return (lots == limit.lots if whole else lots <= limit.lots) and all(
            (party.owner, trade.market, side) == (record.owner, limit.market, limit.side)
            and limit.accepts(trade.price)
            and (not leg.offers or trade.offer.order in leg.offers)
            for trade in trades
            for party, side in trade.sides()
            if party.order == answer.id
        )

    if isinstance(action, wire.Sweep):
        return all(trade.leg < len(action.legs) for trade in trades) and all(
            keeps_to(leg, [trade for trade in trades if trade.leg == number], True)
            for number, leg in enumerate(action.legs)
        )
    if isinstance(action, wire.Place | wire.Take):
        named = (action.offer,) if isinstance(action, wire.Take) else ()
        whole = isinstance(action, wire.Place) and action.tif is wire.TimeInForce.FOK
        in_size = record.filled + record.resting <= action.limit.lots
        return in_size and keeps_to(wire.SweepLeg(action.limit, named), trades, whole)
    return False
