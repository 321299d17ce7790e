"""Sends one signed request through brokers until each of its actions has a proved outcome."""

import asyncio
import base64
from collections.abc import Awaitable, Callable, Collection, Sequence
from contextlib import suppress
from typing import Any, NoReturn

from . import records as r
from ._native import action_ids, subject
from .answers import (
    Outcome,
    actions_by_id,
    first_uses,
    forgotten,
    is_protective,
    may_end_early,
    missing_records,
    outcomes,
    unanswered_retries,
)
from .brokers import Brokers
from .causes import Causes
from .chains import AccountChain
from .clock import Instant
from .errors import (
    AlreadyRan,
    CutOff,
    HistoryEnds,
    NeverRan,
    NotKept,
    OrderBarred,
    OrderNotFound,
    OutcomeUnknown,
    TurnedAway,
    Unavailable,
)
from .evidence import Evidence
from .facts import legs_of
from .faults import SeemsPruned
from .fills import lacks_proof
from .follow_ups import FollowUps
from .kept import back_to
from .postcard import encode
from .reading import Read
from .sealing import Sealers
from .tasks import running
from .transport import BROKER_FAULTS, BrokerError, Query
from .wire import ClientId, Id, Place, Ref, Request, SignedRequest, TimeInForce

_FETCHES_AT_ONCE = 4
# From a retry to its first answer, to the last record that that lists, and to the others.
_REFERENCE_DEPTH = 3
# With the second broker's later start, its word comes within 10 s.
_LONGEST_WAIT_MS = 7_000
# The second copy of a request that several calls share fetches the answers so far.
_WAIT_FOR_SOME_MS = 500
# Seconds between the reads by which a broker shows that it reaches a slow request's group.
_BETWEEN_PROOFS = 0.5

# Is told each action's outcome so far.
Progress = Callable[[Sequence[Outcome | None]], None]
Cancel = Callable[[Sequence[Id]], Awaitable[list[Outcome]]]


class Submission:
    def __init__(
        self,
        brokers: Brokers,
        signed: SignedRequest,
        sealers: Sealers,
        signed_at: Instant | None = None,
        progress: Progress | None = None,
        cancel: Cancel | None = None,
        for_previous_format: Callable[[SignedRequest], SignedRequest | None] = lambda _: None,
    ) -> None:
        """With `cancel`, a request of orders that brokers turn away for load is barred (O5)."""
        self._progress, self._copies = progress, 0
        self._for_previous_format = for_previous_format
        self._cancel = cancel if all(legs_of(it) for _, it in signed.request.actions) else None
        self._brokers, self._signed, self._signed_at = brokers, signed, signed_at
        is_sealed = sealers.want(action for _, action in signed.request.actions)
        self._group, self._sealers = signed.request.group, sealers if is_sealed else None
        # A gtc order that is not sealed here is a quote.
        self._marks = {"quote": "true"} if sealers.quotes else {}
        self._ids = action_ids(signed.request)
        self._found: dict[Id, Outcome] = {}
        self._forgotten: set[Id] = set()
        self._unanswered: dict[Id, tuple[r.Duplicate, Evidence]] = {}
        # The actions that no further copy can change, so that their fates tell the rest.
        self._known: set[Id] = set()
        self._causes = Causes(len(brokers.urls))

    async def run(self) -> list[Outcome]:
        why, unknown, overload = "", OutcomeUnknown, self._causes.agreed_on_overload
        try:
            is_resumed = bool(self._cancel) and not self._signed_at
            if not is_resumed:
                await self._pursue(*[overload.wait()] if self._cancel else [])
            if (
                self._cancel
                and (is_resumed or overload.is_set())
                and not await self._bar(self._cancel)
            ):
                await self._pursue()
            if self._open():
                why, unknown = self._causes.partition(), CutOff
            elif line := self._line():
                line.served()
            await asyncio.gather(*map(self._fetch_first, self._unanswered.keys() - self._found))
            if sought := self._forgotten - self._found.keys():
                await self._search_history(sought)
        except Exception as error:
            # Whatever went wrong, such as the client's being closed, a copy may have been sent.
            self._brokers.clocks.forget(self._group)
            why = "; ".join(filter(None, (self._causes.refusal(), str(error))))
        found = (self._found.get(id) or unknown(str(id), self._signed, why) for id in self._ids)
        return list(map(self._explained, found))

    async def _pursue(self, *unless: Awaitable[object]) -> None:
        racing = self._brokers.race(self._attempt, self._line, self._kind())
        async with running([racing, self._until_cut_off(), *unless]) as either:
            for task in (await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED))[0]:
                task.result()

    async def _bar(self, cancel: Cancel) -> bool:
        """Returns whether that has left no order open."""
        spared = _named_offers(self._signed.request)
        orders = [id for id in self._open() if id not in spared]
        unknown = None
        for id, said in zip(orders, await cancel(orders), strict=True):
            match said:
                case OrderBarred():
                    self._found[id] = TurnedAway(f"{id} was not admitted, and never will be")
                case OrderNotFound():
                    self._known.add(id)
                case OutcomeUnknown():
                    unknown = said
        if unknown:
            raise Unavailable(f"a cancel was sent to bar it, and {unknown}")
        return not self._open()

    def _kind(self) -> tuple[object, ...]:
        _, action = self._signed.request.actions[0]
        manner = (action.tif, action.replaces is None) if isinstance(action, Place) else None
        return self._group, type(action), manner

    async def _until_cut_off(self) -> None:
        async def show(url: str) -> None:
            query = {"asset": self._brokers.network.assets[self._group].symbol}
            read = await self._brokers.ask(url + "/v1/locks", query)
            read.reading(self._group, r.LocksQuery(), r.LocksReading)
            self._causes.reached(url)

        async def keep_asking() -> NoReturn:
            while True:
                async with running(map(show, self._causes.calling_it_slow()[:2])) as asked:
                    await asyncio.sleep(_BETWEEN_PROOFS)
                    if asked:
                        await asyncio.wait(asked, return_when=asyncio.FIRST_COMPLETED)

        await asyncio.sleep(_BETWEEN_PROOFS)
        async with running([keep_asking()]):
            await self._causes.until_cut_off()

    def _line(self) -> FollowUps | None:
        lane = self._group, is_protective(self._signed.request)
        return self._brokers.follow_ups[lane] if self._causes.is_turned_away() else None

    def _explained(self, outcome: Outcome) -> Outcome:
        if isinstance(outcome, NeverRan) and (refusal := self._causes.refusal()):
            return type(outcome)(f"{outcome}: {refusal}")
        return outcome

    def _is_past_admit_by(self) -> bool:
        now = self._brokers.clocks.time(self._group) or Instant.now().wall
        return now > self._signed.request.admit_by

    def _open(self) -> list[Id]:
        if len(self._found) == len(self._ids):
            return []
        settled = self._found.keys() | self._forgotten | self._unanswered.keys()
        return [id for id in self._ids if id not in settled]

    async def _attempt(self, url: str) -> None:
        brokers, signed = self._brokers, self._signed
        if self._causes.is_turned_away() and self._is_past_admit_by():
            self._known.update(self._ids)
        for id in self._known and self._known.intersection(self._open()):
            await self._ask_fate(url, id, None)
        if self._known and not self._open():
            return
        # A broker that is out of time still returns the answers that it has.
        wait_ms = max(1, min(_LONGEST_WAIT_MS, int(brokers.timeout * 400)))
        self._copies += 1
        is_for_some = self._progress and self._copies == 2
        query: Query = {
            "wait_ms": min(wait_ms, _WAIT_FOR_SOME_MS) if is_for_some else wait_ms,
            "records": "false",
            "early": str(may_end_early(signed.request)).lower(),
            **self._marks,
        }
        try:
            answer = await self._post(url + "/v1/requests", query)
        except BROKER_FAULTS as fault:
            self._causes.failed(url, fault)
            raise
        self._causes.answered(url, answer)
        evidence = await brokers.verify(answer, group=self._group)
        self._learn_time(evidence)
        await self._take(url, evidence)
        if self._progress and len(self._found) < len(self._ids):
            self._progress([self._found.get(id) for id in self._ids])
        for id, retry in unanswered_retries(evidence, self._open()).items():
            self._unanswered[id] = retry, evidence
        if self._open() and (cause := self._causes.partition_at(url)):
            if self._causes.is_agreed(wait_ms / 1000):
                return
            raise BrokerError(cause)
        for id in self._open():
            if not await self._ask_fate(url, id, evidence):
                raise BrokerError("it proved no outcome")

    async def _post(self, url: str, query: Query) -> dict[str, Any]:
        if self._sealers and is_protective(self._signed.request):
            query = {**query, "cancels": "true"}
            has_no_locks = self._sealers.lack(self._group) and self._brokers.is_unconfirmed
            # Members cannot see what a seal holds, so a full disk refuses it like an order.
            if self._causes.is_disk_full() or has_no_locks:
                self._sealers = None
        name, sealers = "seal" if self._sealers else "request", self._sealers
        if sealers:
            encoded, signature = await sealers.seal(self._signed)
        else:
            encoded, signature = encode(self._signed.request), self._signed.signature
        try:
            posting = self._brokers.transport.call(url, query, _body(name, encoded, signature))
            return await (sealers.unless_stale(self._group, posting) if sealers else posting)
        except BrokerError as error:
            if sealers and error.code == "stale_locks":
                sealers.forget(self._group)
            # A broker that has yet to upgrade itself cannot decode the request (V7).
            is_too_new = not sealers and error.code in ("not_upgraded", "malformed")
            if not (is_too_new and (older := self._for_previous_format(self._signed))):
                raise
        body = _body(name, encode(older.request), older.signature)
        return await self._brokers.transport.call(url, query, body)

    async def _take(self, url: str, evidence: Evidence, also: Collection[Id] = ()) -> None:
        """Notes what `evidence` settles, and fetches the records that it only points to."""
        turns = asyncio.Semaphore(_FETCHES_AT_ONCE)

        async def fetch(at: Ref) -> None:
            async with turns:
                answer = await self._brokers.transport.call(f"{url}/v1/records/{at}", {})
                await self._brokers.verify(answer, evidence, self._group)

        self._found |= outcomes(self._signed, evidence, self._ids)
        for _ in range(_REFERENCE_DEPTH):
            wanted = {*self._open(), *also} - self._found.keys()
            if missing := wanted and missing_records(evidence, wanted):
                await asyncio.gather(*map(fetch, missing), return_exceptions=True)
                self._found |= outcomes(self._signed, evidence, self._ids)

    async def _ask(self, url: str, into: Evidence | None) -> Read:
        return await self._brokers.ask(url, {}, into=into, group=self._group)

    async def _ask_fate(self, url: str, id: Id, so_far: Evidence | None) -> bool:
        """Whether the ledger has an outcome for the action, or has forgotten it."""
        ran = first_uses(so_far, [id]).get(id, id) if so_far else id
        read = await self._ask(f"{url}/v1/actions/{ran}", so_far)
        evidence = read.evidence
        fate = read.reading(id.group, r.FateQuery(ran), r.FateReading).fate
        self._causes.reached(url)
        if isinstance(fate, r.Forgotten) and ran == id:
            self._forgotten.add(id)
        if isinstance(fate, r.Answered) and fate.answer not in evidence.records:
            # A fate is read with no pass, so a private answer does not come with it.
            with suppress(*BROKER_FAULTS):
                await self._ask(f"{url}/v1/records/{fate.answer}", evidence)
        await self._take(url, evidence)
        return id in self._found or id in self._forgotten

    def _learn_time(self, evidence: Evidence) -> None:
        """A record about a request that was signed just now is as fresh as a read."""
        if self._signed_at and (said := evidence.said.get(self._ids[0])):
            self._brokers.clocks.answered(self._group, evidence.time(said[0]), self._signed_at)

    async def _search_history(self, sought: Collection[Id]) -> None:
        """Whatever placed, filled or moved something has its answer in the owner's history."""
        network, request = self._brokers.network, self._signed.request
        chain = AccountChain(self._brokers, network.assets[request.group], request.owner)
        earliest, places = request.admit_by - network.genesis.admit_window_ms, {}
        try:
            async for link in back_to(chain, earliest):
                if link.timestamp < earliest:
                    break
                for at, record in zip(link.value.places, link.value.change.records, strict=True):
                    if (id := subject(record)) and id in sought:
                        places[id] = at
                if len(places) == len(sought):
                    break
        except HistoryEnds:
            await self._fetch_answers(places)
            raise
        await self._fetch_answers(places)
        for id, action in actions_by_id(request).items():
            if id in sought and id not in places:
                self._found[id] = forgotten(id, action)

    async def _fetch_answers(self, places: dict[Id, Ref]) -> None:
        for id, at in places.items():
            with suppress(Unavailable):
                await self._fetch_answer(id, at)

    async def _fetch_first(self, retry: Id) -> None:
        """An order stays open, and a client id holds, for longer than an answer may be kept."""
        used, evidence = self._unanswered[retry]
        fate = used.fate
        assert isinstance(fate, r.Answered)
        try:
            await self._fetch_answer(retry, fate.answer, evidence)
        except (NotKept, SeemsPruned):
            self._found[retry] = AlreadyRan(str(used.first), fate.filled)

    async def _fetch_answer(self, id: Id, at: Ref, evidence: Evidence | None = None) -> None:
        async def attempt(url: str) -> None:
            read = await self._ask(f"{url}/v1/records/{at}", evidence)
            await self._take(url, read.evidence, [id])
            for fill in [] if id in self._found else missing_records(read.evidence, [id]):
                if lacks_proof(read.evidence, fill):
                    await self._ask(f"{url}/v1/fills/{fill}", read.evidence)
            self._found |= outcomes(self._signed, read.evidence, self._ids)
            if id not in self._found:
                raise BrokerError("it proved no outcome")

        await self._brokers.race(attempt)


def _named_offers(request: Request) -> set[Id]:
    """One of these may be a repeat, which a bar would keep from its first answer (O9)."""
    ids, rest = action_ids(request), (TimeInForce.GTC, TimeInForce.POST_ONLY)
    named = {at: request.actions[at][1] for at, it in request.extras if isinstance(it, ClientId)}
    return {ids[at] for at, it in named.items() if isinstance(it, Place) and it.tif in rest}


def _body(name: str, encoded: bytes, signature: bytes) -> dict[str, str]:
    return {name: base64.b64encode(encoded).decode(), "signature": signature.hex()}
