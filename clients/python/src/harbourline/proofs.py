"""Proofs for a dispute about one order, checked as `harbourline verify` checks them."""

import asyncio
import json
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import field, replace
from typing import Any, Literal

from . import records as r
from ._native import File
from .brokers import Brokers
from .errors import BadRequest, Forged, NotKept
from .evidence import Evidence, Finding
from .faults import SeemsPruned
from .fills import with_vouchers
from .reading import Read
from .results import Trade
from .steps import FillId, Stage, Terms
from .trades import own_trades
from .transport import BROKER_FAULTS, Query
from .wire import Extract, Id, Place, Sweep, Take, struct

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
    asked_at, network = await _height_now(brokers, order), brokers.network
    extracts: dict[str, list[Extract]] = {}

    async def attempt(url: str) -> Proof:
        answer, evidence = await _records(brokers, f"{url}/v1/proofs/{kind}/{order}", query)
        found = evidence.proofs.examine(kind, (order, claimant), bool(answer.get("public")))
        _check_fresh(found, asked_at)
        question = {"network": brokers.network.id, "proof": kind, "order": str(order), **query}
        public = {"public": True} if answer.get("public") else {}
        file = json.dumps({**question, **public, "records": answer["records"]})
        extracts[file] = [*evidence.extracts.values()]
        return _proof(evidence, found, kind, order, file)

    try:
        proof = await brokers.race(attempt)
    except (NotKept, SeemsPruned):
        if kind == "cancel" and await _was_never_closed(brokers, order, asked_at):
            raise BadRequest(f"{order} has not been cancelled") from None
        raise
    proof = (await _whole_proof(brokers, attempt) if proof.is_public else None) or proof
    await brokers.gather_vouchers(extracts[proof.file])
    file = File.of_proof(network.genesis, proof.file, network.charter_readings())
    return replace(proof, file=with_vouchers(network, file, extracts[proof.file]))


async def _was_never_closed(brokers: Brokers, order: Id, asked_at: int) -> bool:
    """Whether the order is proved to be open, or to have filled."""

    async def attempt(url: str) -> bool:
        answer, evidence = await _records(brokers, f"{url}/v1/proofs/limit/{order}", {})
        found = evidence.proofs.examine("limit", (order, None), bool(answer.get("public")))
        _check_fresh(found, asked_at)
        if found.still_open:
            return not found.in_doubt
        closes = (it for it in evidence.records.values() if isinstance(it, r.Closed))
        return found.owner is not None and all(it.order != order for it in closes)

    return await brokers.race(attempt)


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


async def fetch_fills(brokers: Brokers, order: Id) -> list[Terms]:
    """All that the order's group has recorded, also after it has ended."""
    asked_at = await _height_now(brokers, order)

    async def attempt(url: str) -> list[Terms]:
        _, evidence = await _records(brokers, f"{url}/v1/proofs/limit/{order}", {})
        found = evidence.proofs.examine("limit", (order, None), False)
        _check_fresh(found, asked_at)
        return [evidence.get(at, r.Filled).terms for _, at in found.trades]

    return await brokers.race(attempt)


async def _height_now(brokers: Brokers, order: Id) -> int:
    def use(read: Read) -> int:
        read.reading(order.group, r.FateQuery(order), r.FateReading)
        return read.extracts[order.group].header.height

    return await brokers.read(f"/v1/actions/{order}", {}, use, group=order.group)


def _check_fresh(found: Finding, asked_at: int) -> None:
    """A broker may have kept a true proof from when the order was still open."""
    if found.still_open and found.still_open.height < asked_at:
        raise Forged("the proof ends before it was asked for")


async def _records(brokers: Brokers, url: str, query: Query) -> tuple[dict[str, Any], Evidence]:
    answer = await brokers.transport.call(url, query)
    return answer, await brokers.verify({"evidence": answer.get("records")})


def _proof(evidence: Evidence, found: Finding, kind: ProofKind, order: Id, file: str) -> Proof:
    records = (evidence.records[at] for at in found.places)
    return Proof(
        kind=kind,
        order=str(order),
        holds=found.holds,
        trades=_trades(evidence, found, order, found.owner) if found.owner else (),
        claims=tuple(record for record in records if isinstance(record, r.Claimed)),
        claimants_fills=tuple(dict.fromkeys(found.claimants_fills)),
        open_at=evidence.time(found.still_open) if found.still_open else None,
        file=file,
        is_public=found.owner is None,
        tape=found.tape,
        in_doubt=tuple(map(str, found.in_doubt)),
    )


def _trades(evidence: Evidence, found: Finding, order: Id, owner: bytes) -> tuple[Trade, ...]:
    network, places = evidence.verifier.network, dict(found.trades)
    fills = {at: evidence.get(at, r.Filled) for at in places.values()}
    times = {at: evidence.time(at) for at, it in fills.items() if it.stage is not Stage.CERTIFIED}
    rates = {}
    if isinstance(action := found.action, Place | Take | Sweep):
        rates = {(order, it.group): action.fee.ppm if action.fee else 0 for it in network.assets}
    return tuple(
        trade
        for at, filled in fills.items()
        for trade in own_trades(network, owner, filled.terms, at, times.get(at), None, rates)
        if trade.order == str(order) and places.get(trade.id) == at
    )
