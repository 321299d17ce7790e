"""Proofs for a dispute about one order, checked as `harbourline verify` checks them."""

import asyncio
import json
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import field
from typing import Any, Literal

from . import records as r
from .brokers import Brokers
from .errors import Forged
from .evidence import Evidence
from .facts import legs_of
from .lives import Course, Life, PublicLife, in_order, opened_for, rank
from .reading import Read
from .results import Trade
from .steps import Declined, FillId, Granted, Leg, Stage
from .trades import own_trades
from .transport import BROKER_FAULTS, Query
from .wire import Id, Limit, Place, Ref, Sweep, Take, struct

ProofKind = Literal["limit", "claims", "cancel"]


@struct
class Proof:
    """`holds` says whether the group kept the promise. `file` is for `harbourline verify`.

    Only a proof of a limit has the trades' fees. `claimants_fills` are the fills in which the
    claimant that was asked about asked for this offer. One that is not among `claims` got none of
    it: it was refused, or filled from other offers. If the order had not ended, the proof
    reaches only to the time `open_at`, and leaves out the fills `in_doubt`. Whoever may not read
    the order's account gets a proof that `is_public`: it has `tape` in place of `trades`, and the
    limit is the group's word.
    """

    kind: ProofKind
    order: str
    holds: bool
    trades: tuple[Trade, ...]
    claims: tuple[r.Claimed, ...]
    claimants_fills: tuple[FillId, ...]
    open_at: int | None
    file: str = field(repr=False)
    is_public: bool = False
    tape: tuple[r.TapeEntry, ...] = ()
    in_doubt: tuple[str, ...] = ()


async def fetch_proof(brokers: Brokers, kind: ProofKind, order: Id, claimant: Id | None) -> Proof:
    query: Query = {"claimant": str(claimant)} if claimant else {}
    asked_at = await _height_now(brokers, order)

    async def attempt(url: str) -> Proof:
        answer, evidence = await _records(brokers, f"{url}/v1/proofs/{kind}/{order}", query)
        _check_fresh(Course(evidence, order), asked_at)
        question = {"network": brokers.network.id, "proof": kind, "order": str(order), **query}
        public = {"public": True} if answer.get("public") else {}
        file = json.dumps({**question, **public, "records": answer["records"]})
        return (_examine_public if public else examine)(evidence, kind, order, claimant, file)

    proof = await brokers.race(attempt)
    return (await _whole_proof(brokers, attempt) if proof.is_public else None) or proof


async def _whole_proof(
    brokers: Brokers, attempt: Callable[[str], Awaitable[Proof]]
) -> Proof | None:
    """Any broker can drop the reader's pass, so a public proof stands only if none gives more."""
    tasks = [asyncio.ensure_future(attempt(url)) for url in brokers.urls]
    try:
        for answer in asyncio.as_completed(tasks, timeout=brokers.timeout):
            with suppress(TimeoutError, *BROKER_FAULTS):
                if not (proof := await answer).is_public:
                    return proof
        return None
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


async def fetch_life(brokers: Brokers, order: Id) -> Life:
    """What the order's group has recorded of it, also after it has ended."""
    asked_at = await _height_now(brokers, order)

    async def attempt(url: str) -> Life:
        _, evidence = await _records(brokers, f"{url}/v1/proofs/limit/{order}", {})
        life = Life(evidence, order)
        _check_fresh(life, asked_at)
        life.signed()
        return life

    return await brokers.race(attempt)


async def _height_now(brokers: Brokers, order: Id) -> int:
    def use(read: Read) -> int:
        read.reading(order.group, r.FateQuery(order), r.FateReading)
        return read.extracts[order.group].header.height

    return await brokers.read(f"/v1/actions/{order}", {}, use, group=order.group)


def _check_fresh(life: Course, asked_at: int) -> None:
    """A broker may have kept a true proof from when the order was still open."""
    if life.still_open and [*life.records][-1].height < asked_at:
        raise Forged("the proof ends before it was asked for")


async def _records(brokers: Brokers, url: str, query: Query) -> tuple[dict[str, Any], Evidence]:
    answer = await brokers.transport.call(url, query)
    return answer, await brokers.verify({"evidence": answer.get("records")})


def examine(
    evidence: Evidence, kind: ProofKind, order: Id, claimant: Id | None, file: str
) -> Proof:
    """Raises `Forged` unless the records are complete."""
    life, rate = Life(evidence, order), None
    if kind == "claims" and not life.offer:
        raise Forged("the order never rested in the book, so nothing could claim it")
    claims = _claims(life, kind)
    if kind == "limit":
        action = life.signed()
        fee = action.fee if isinstance(action, Place | Take | Sweep) else None
        holds, rate = _kept_limit(life), fee.ppm if fee else 0
    else:
        grants = life.grants()
        holds = _are_in_turn(claims) if kind == "claims" else _all_precede(evidence, life, grants)
    attempts = _attempts(evidence, life, claimant) if claimant else ()
    open_at = evidence.time([*life.records][-1]) if life.still_open else None
    trades, doubts = _trades(evidence, life, rate), life.in_doubt
    return Proof(kind, str(order), holds, trades, claims, attempts, open_at, file, in_doubt=doubts)


def _examine_public(
    evidence: Evidence, kind: ProofKind, order: Id, claimant: Id | None, file: str
) -> Proof:
    life = PublicLife(evidence, order)
    if kind == "cancel" or (kind == "claims" and not life.offer):
        raise Forged("public records prove only a limit, or the claims on an offer")
    claims = _claims(life, kind)
    if kind == "claims":
        life.check_grants()
    holds = life.kept_limit() if kind == "limit" else _are_in_turn(claims)
    attempts = _attempts(evidence, life, claimant) if claimant else ()
    open_at = evidence.time([*life.records][-1]) if life.still_open else None
    return Proof(
        kind, str(order), holds, (), claims, attempts, open_at, file, True, life.tape, life.in_doubt
    )


def _claims(life: Course, kind: ProofKind) -> tuple[r.Claimed, ...]:
    if kind == "limit":
        return ()
    claims = tuple(life.claims().values())
    # No later claim can undo a jump.
    if kind == "claims" and _are_in_turn(claims):
        life.check_last(claims)
    return claims


def _trades(evidence: Evidence, life: Life, rate: int | None) -> tuple[Trade, ...]:
    network, fills = evidence.verifier.network, {at: terms for at, terms, _ in life.trades.values()}
    rates = {} if rate is None else {(life.order, asset.group): rate for asset in network.assets}
    settled = (at for at in fills if evidence.get(at, r.Filled).stage is not Stage.CERTIFIED)
    times = {at: evidence.time(at) for at in settled}
    return tuple(
        trade
        for at, terms in fills.items()
        for trade in own_trades(network, life.owner, terms, at, times.get(at), None, rates)
        if trade.order == str(life.order) and life.trades[trade.id][0] == at
    )


def _kept_limit(life: Life) -> bool:
    limits, traded = [leg.limit for leg in legs_of(life.signed())], Counter[int]()
    for _, _, trade in life.trades.values():
        # In a match, a leg is one of the fill's claimants and says nothing of this order.
        leg = 0 if len(limits) == 1 else trade.leg
        side = trade.side if trade.claimant.order == life.order else trade.side.opposite
        traded[leg] += trade.lots
        if leg >= len(limits) or (trade.market, side) != (limits[leg].market, limits[leg].side):
            return False
        if not limits[leg].accepts(trade.price) or traded[leg] > limits[leg].lots:
            return False
    return True


def _are_in_turn(claims: Iterable[r.Claimed]) -> bool:
    """Places count up from 1, and no claim is served while one ahead of it waits (C1)."""
    waiting, placed = set[int](), 0
    for claim in claims:
        if claim.place != placed + 1 and claim.place not in waiting:
            return False
        placed = max(placed, claim.place)
        waiting.discard(claim.place)
        if isinstance(claim.result, r.Queued):
            waiting.add(claim.place)
        if isinstance(claim.result, r.Reserved) and any(other < claim.place for other in waiting):
            return False
    return True


def _cancel(life: Life) -> Ref:
    """Where the order left the book, or its owner's cancel found it gone."""
    for at, record in life.records.items():
        if isinstance(record, r.Closing | r.Closed | r.NothingToCancel) and (
            record.order,
            record.owner,
        ) == (life.order, life.owner):
            return at
    raise Forged("there is no record that the order was cancelled")


def _all_precede(evidence: Evidence, life: Life, grants: Iterable[Ref]) -> bool:
    """An unanswered claim is said again, maybe after the cancel. Only its first saying dates it."""
    cancel, paired = rank(_cancel(life)), zip(grants, life.trades.values(), strict=True)
    late = [(grant, filled) for grant, (filled, _, _) in paired if rank(grant) >= cancel]
    for grant, filled in late:
        opened = evidence.time(filled) - evidence.get(filled, r.Filled).held_ms
        if opened_for(life.records[grant], life.order) and opened < evidence.time(grant):
            raise Forged("the records leave out the claim behind a fill")
    return not late


def _attempts(evidence: Evidence, life: Course, claimant: Id) -> tuple[FillId, ...]:
    """The claimant's fills that asked for the offer, and got an answer."""
    placed = {claim.fill for claim in life.claims().values()}
    opens = (opened_for(record, claimant) for record in in_order(evidence, claimant.group).values())
    owners = {
        fill: leg.claimant.owner
        for fill, opening in filter(None, opens)
        for leg in opening.legs
        if fill.home == claimant.group and leg.claimant.order == claimant and _asks_for(leg, life)
    }
    answers = {
        said[0]: said[1]
        for record in life.records.values()
        if (said := r.step_in(record)) and isinstance(said[1], Declined | Granted)
        # Another's share says nothing of what this claimant was granted.
        if not isinstance(record, r.SharedStep) or record.share.owner == owners.get(record.fill)
    }
    fills = {fill: None for fill in owners if fill in placed or fill in answers}
    if not fills and isinstance(life, PublicLife):
        fills = {fill: None for fill in _claims_on_tape(evidence, life, claimant) if fill in placed}
    if not fills:
        raise Forged("there is no record that the other order claimed this offer")
    for answer in (answers[fill] for fill in fills if fill not in placed):
        if isinstance(answer, Granted) and any(t.offer.order == life.order for t in answer.trades):
            raise Forged("the records leave out a claim")
    return tuple(fills)


def _claims_on_tape(evidence: Evidence, life: Course, claimant: Id) -> Iterator[FillId]:
    """An order that rests may have shared its fill with others, so that proves nothing of it."""
    records = in_order(evidence, claimant.group).values()
    for it in (it for tape in records if isinstance(tape, r.Tape) for it in tape.entries):
        is_its = it.order == claimant and not it.rests and _reaches(it.limit, life.offer)
        if is_its and it.trade and it.trade.is_claimant:
            yield it.trade.fill


def _reaches(wanted: Limit, offer: Limit | None) -> bool:
    if not offer or (wanted.market, wanted.side) != (offer.market, offer.side.opposite):
        return False
    return wanted.accepts(offer.price)


def _asks_for(leg: Leg, life: Course) -> bool:
    """By name, or with a limit that reaches the offer."""
    offer = life.offer
    if not offer or (leg.limit.market, leg.limit.side) != (offer.market, offer.side.opposite):
        return False
    return life.order in leg.offers if leg.offers else leg.limit.accepts(offer.price)
