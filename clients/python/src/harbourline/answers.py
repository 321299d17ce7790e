"""Finds the outcomes of a signed request's actions in verified evidence."""

from collections.abc import Collection, Iterator, Sequence
from contextlib import suppress
from dataclasses import replace

from . import errors, wire
from . import records as r
from ._native import action_ids as action_ids
from .evidence import Evidence
from .facts import Answer as Answer
from .facts import Verdict, legs_of
from .steps import Stage
from .wire import Action, Id, Ref, Request, SignedRequest

_MOST_FILLS_CARRIED = 8
_NOT_ADMITTED = {r.Skipped, r.Reading, r.Provisional}

Outcome = Answer | errors.HarbourlineError


def actions_by_id(request: Request) -> dict[Id, Action]:
    return dict(zip(action_ids(request), (action for _, action in request.actions), strict=True))


def admitted_actions(admitted: r.PartlyAdmitted) -> Iterator[tuple[Id, tuple[Action, str | None]]]:
    """Each action that ran, with its client id, or the one that it has inherited."""
    request = admitted.request.request
    kinds = wire.ClientId, wire.Inherits
    names = {at: extra.text for at, extra in request.extras if isinstance(extra, kinds)}
    for position, id in enumerate(action_ids(request)):
        if position not in admitted.skipped:
            yield id, (request.actions[position][1], names.get(position))


def outcomes(
    signed: SignedRequest, evidence: Evidence, ids: Sequence[Id] = ()
) -> dict[Id, Outcome]:
    """The outcome of each action that `evidence` settles. No result comes from elsewhere.

    `ids` are those of all the request's actions, if they are at hand.
    """
    request, found = signed.request, dict[Id, Outcome]()
    gone = _gone_offers(evidence, request.admit_by) if may_end_early(request) else set()
    full_size = {at for at, extra in request.extras if isinstance(extra, wire.FullSize)}
    for at, id in enumerate(ids or action_ids(request)):
        action = request.actions[at][1]
        if places := evidence.said.get(id):
            try:
                found[id] = _outcome(signed, action, at in full_size, id, places, evidence)
            except errors.Forged:
                continue
        elif _names_only(action, gone):
            found[id] = errors.Refused(str(id), wire.Reason.OFFER_GONE)
    return found


def is_protective(request: wire.Request) -> bool:
    """Whether it only takes things back or tends the switch. Load refuses such requests last."""
    kinds = wire.Cancel, wire.CancelNamed, wire.CancelAll, wire.CancelAllAfter, wire.RevokeKey
    return all(isinstance(action, kinds) for _, action in request.actions)


def forgotten(id: Id, action: Action) -> errors.Forgotten:
    """What it means that the owner's history has no answer to an action."""
    if isinstance(action, wire.Place | wire.Take | wire.Sweep | wire.Transfer | wire.Cancel):
        return errors.Forgotten(
            f"{id} is over, and placed, filled and moved nothing; "
            "an earlier try under the same client id may have"
        )
    return errors.Forgotten(f"{id} is over, and may have run; it is safe to send again")


def may_end_early(request: Request) -> bool:
    """Under a client id, it may be the action's own first use that took the offers (M5, O9)."""
    return not any(isinstance(extra, wire.ClientId) for _, extra in request.extras)


def _names_only(action: Action, gone: set[Id]) -> bool:
    return any(leg.offers and gone.issuperset(leg.offers) for leg in legs_of(action))


def _duplicates(evidence: Evidence, ids: Collection[Id]) -> Iterator[r.Duplicate]:
    records = (evidence.records[at] for id in ids for at in evidence.said.get(id, ()))
    return (record for record in records if isinstance(record, r.Duplicate))


def first_uses(evidence: Evidence, ids: Collection[Id]) -> dict[Id, Id]:
    """For each retry among `ids`, the action that ran under its client id (O9)."""
    return {retry.id: retry.first for retry in _duplicates(evidence, ids)}


def unanswered_retries(evidence: Evidence, ids: Collection[Id]) -> dict[Id, r.Duplicate]:
    """Of `ids`, which `evidence` does not settle, the retries whose first try has an answer."""
    retries = _duplicates(evidence, ids)
    return {it.id: it for it in retries if it.same and isinstance(it.fate, r.Answered)}


def missing_records(evidence: Evidence, ids: Collection[Id]) -> list[Ref]:
    """What the answers to `ids` point to, and `evidence` does not prove."""
    said, missing = evidence.said, []
    for id in {*ids, *first_uses(evidence, ids).values()} & said.keys():
        match evidence.records[said[id][0]]:
            case r.Duplicate(fate=r.Answered(at)) if at not in evidence.records:
                missing.append(at)
            case r.Completed(fills=listed):
                missing += [at for at in _needed(evidence, listed) if not _is_proved(evidence, at)]
    return missing


def _needed(evidence: Evidence, listed: tuple[Ref, ...]) -> tuple[Ref, ...]:
    """The records that an answer needs. Totals, which come last, stand for all the fills."""
    match evidence.records.get(listed[-1]) if listed else None:
        case r.Effects(totals=r.Totals()):
            return listed[-1:]
        case None if len(listed) > _MOST_FILLS_CARRIED:
            return listed[-1:]
    return listed


def _is_proved(evidence: Evidence, at: Ref) -> bool:
    with suppress(errors.Forged):
        return isinstance(evidence.records.get(at), r.Effects) or bool(evidence.proofs.certify(at))
    return False


def _outcome(
    signed: SignedRequest,
    action: Action,
    full_size: bool,
    id: Id,
    places: list[Ref],
    evidence: Evidence,
) -> Outcome:
    """`places` are where its group has spoken of it. Raises `Forged` if a part is missing."""
    said, first_action = evidence.said, None
    at, records = places[0], [*map(evidence.records.__getitem__, places)]
    if _NOT_ADMITTED.issuperset(map(type, records)):
        return errors.NeverRan(f"{id} was not admitted in time, and never will be")
    match records:
        case [r.Duplicate(same=True, first=first) as retry] if len(said.get(first, ())) == 1:
            at, id, first_action = said[first][0], first, retry.first_action
        case [r.Duplicate(same=True, fate=r.Pending() | r.Answered())]:
            raise errors.Forged("the first answer is left out")
        case [r.Duplicate(same=False, first=first, first_action=wire.Cancel() | wire.Reduce())]:
            return errors.RanAs(str(first))
        case [r.Duplicate(first=first)]:
            return errors.DuplicateId(str(first))
        case [_, _, *_]:
            return errors.Conflict(str(id), signed, "its group gave two answers")
    answer = _assemble(evidence, id, at)
    if first_action:
        answer, action = replace(answer, first_action=first_action), first_action
    if wrong := answer.misfit(evidence.verifier.network, signed.request.owner, action, full_size):
        return errors.Conflict(str(id), signed, f"the answer {at} does not fit: {wrong}")
    return _failure(answer) or answer


def _assemble(evidence: Evidence, id: Id, at: Ref) -> Answer:
    record, effects = evidence.records[at], None
    if not isinstance(record, Verdict):
        raise errors.Forged(f"the record {at} is no answer")
    if not isinstance(record, r.Completed):
        return Answer(id, record, evidence.time(at), {})
    listed, fills, settled = list(_needed(evidence, record.fills)), {}, {}
    for place in listed:
        if place.group != id.group:
            raise errors.Forged("an answer lists another group's record")
    if listed and isinstance(evidence.records.get(listed[-1]), r.Effects):
        effects = evidence.get(listed.pop(), r.Effects)
    for place in listed:
        fills[place] = evidence.proofs.certify(place)
        if evidence.get(place, r.Filled).stage is Stage.SETTLED:
            settled[place] = evidence.time(place)
    receipt = record.receipt if record.receipt.height != at.height else None
    return Answer(id, record, evidence.time(at), fills, effects, settled, receipt)


def _gone_offers(evidence: Evidence, admit_by: int) -> set[Id]:
    """The offers that are gone, and gave nothing to a named claim with this admit-by time (M5)."""
    return {
        gone.offer
        for at, record in evidence.records.items()
        if isinstance(record, r.Gone)
        for gone in record.offers
        if gone.offer.group == at.group and admit_by > gone.named_until
    }


def _failure(answer: Answer) -> errors.HarbourlineError | None:
    match answer.record:
        case r.Refused(reason=wire.Reason.INSUFFICIENT_FUNDS as reason):
            return errors.InsufficientFunds(str(answer.id), reason)
        case r.Refused(reason=wire.Reason.RETRY_TOO_OLD):
            return errors.RetryTooOld()
        case r.Refused(reason=wire.Reason.UNKNOWN_CLIENT_ID):
            return errors.OrderBarred("no such order is open under that client id, or can come")
        case r.Refused(reason=reason):
            return errors.Refused(str(answer.id), reason)
        case r.NothingToCancel(order=order, fate=fate):
            kind = errors.OrderBarred if isinstance(fate, r.NotYet) else errors.OrderNotFound
            return kind(f"{order} is not an open order of this account")
    return None
