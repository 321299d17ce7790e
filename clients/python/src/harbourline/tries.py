"""Keeps a retry from being called failed while an earlier try under its client id may run.

A refusal bars the earlier tries only if it is the ledger's (O9). A retry that is never admitted
learns nothing of the first.
"""

import asyncio
import time
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import NamedTuple

from . import wire
from .answers import Answer, Outcome, action_ids
from .errors import (
    AlreadyRan,
    CutOff,
    DuplicateId,
    Forgotten,
    NeverRan,
    OutcomeUnknown,
    Refused,
    Unavailable,
)
from .facts import legs_of
from .wire import SignedRequest

# As long as an order's client id holds.
_KEPT_SECONDS = 86_400
# Past this many client ids, the oldest is forgotten once its tries are too old to be admitted.
_MOST_NAMES, _ADMITTED_WITHIN_SECONDS = 65_536, 300
_MOST_UNPLACED = 16_384
_FAILED = Refused | NeverRan | Forgotten


class Name(NamedTuple):
    """A client id, with what it is unique within."""

    owner: bytes
    signer: bytes | None
    group: int
    text: str
    # Orders have client ids of their own.
    is_order: bool = True


@dataclass(eq=False)
class _Try:
    name: Name
    signed: SignedRequest
    position: int
    sent: float = field(default_factory=time.monotonic)
    outcome: Outcome | None = None
    is_given_out: bool = False
    # How many calls are sending it now.
    senders: int = 0

    @property
    def id(self) -> wire.Id:
        return action_ids(self.signed.request)[self.position]

    @property
    def asked(self) -> tuple[wire.Action, bool]:
        """Its action, and whether that keeps its full size."""
        request, position = self.signed.request, self.position
        return request.actions[position][1], (position, wire.FullSize()) in request.extras

    @property
    def is_unknown(self) -> bool:
        return self.outcome is None or isinstance(self.outcome, OutcomeUnknown)

    def is_stale_for(self, retry: "_Try") -> bool:
        """Whether it came so long before a refusal that the ledger knew all there is to know."""
        stamp, until = retry.signed.request.stamp, self.signed.request.admit_by
        is_old = stamp is not None and stamp.time > until + 1000 * _ADMITTED_WITHIN_SECONDS
        return is_old and isinstance(retry.outcome, Refused)

    def may_send(self, earlier: "_Try") -> bool:
        """A question places no order that its caller has given up. It may have barred it."""
        action = self.asked[0]
        if not isinstance(action, wire.Place) or is_order(action) or earlier.senders:
            return True
        return action.expires_at is None and isinstance(self.outcome, Refused)


class Tries:
    """The named actions that have been sent and have no outcome. `send` runs one request."""

    def __init__(self, send: Callable[[SignedRequest], Awaitable[list[Outcome]]]) -> None:
        self._send, self._unknown = send, OrderedDict[Name, list[_Try]]()
        self._held: dict[Name, list[_Try]] = {}
        self._unplaced = OrderedDict[wire.Id, tuple[Name, wire.Limit]]()

    def __contains__(self, name: Name) -> bool:
        return name in self._unknown or name in self._held

    @contextmanager
    def holding(self, signed: SignedRequest) -> Iterator[None]:
        """Meanwhile `signed` has not been sent, but may yet be."""
        tries = [_Try(name, signed, position) for position, name in names_in(signed.request)]
        for it in tries:
            self._held.setdefault(it.name, []).append(it)
        try:
            yield
        except Unavailable:
            # Whoever has been given its bytes may send them, so it must be followed to its end.
            if not any(it.is_given_out for it in tries):
                raise
        finally:
            for it in tries:
                self._held[it.name].remove(it)
                if not self._held[it.name]:
                    del self._held[it.name]

    def named_order(self, id: wire.Id, by: tuple[bytes, bytes | None]) -> wire.NamedOrder | None:
        name, limit = self._unplaced.get(id, (None, None))
        if name and limit and name[:2] == by:
            return wire.NamedOrder(name.text, limit.market, limit.price)
        return None

    async def run(self, signed: SignedRequest, sending: Awaitable[list[Outcome]]) -> list[Outcome]:
        """The outcomes of `sending`, but for a failure that another try may undo or has undone."""
        tries = [self._enter(name, signed, position) for position, name in names_in(signed.request)]
        others = {it: [o for o in self._unknown[it.name] if o.signed != signed] for it in tries}
        self._forget_old()
        self._keep_unplaced(tries)
        for it in tries:
            it.senders += 1
        try:
            outcomes = await sending
        finally:
            for it in tries:
                it.senders -= 1
        self._note(tries, outcomes)
        rivals = {
            it: [other for other in others[it] if it.may_send(other) and not other.is_stale_for(it)]
            for it in tries
            if isinstance(outcomes[it.position], _FAILED)
        }
        await self._settle([other for each in rivals.values() for other in each])
        for it, each in rivals.items():
            outcomes[it.position] = _in_view_of(each, it) or outcomes[it.position]
        return outcomes

    def unsent(self, name: Name, error: Unavailable) -> Unavailable | CutOff:
        """What it means that a try under `name` could not be signed."""
        # It may be no order, and a transfer's is filed under the account.
        other = name._replace(is_order=False)
        names = name, other, other._replace(signer=None)
        lines = (tries.get(it, ()) for it in names for tries in (self._unknown, self._held))
        for first in (first for line in lines for first in line):
            first.is_given_out = True
            return CutOff(str(first.id), first.signed, f"its retry was not sent: {error}")
        return error

    def _enter(self, name: Name, signed: SignedRequest, position: int) -> _Try:
        line = self._unknown.setdefault(name, [])
        for known in line:
            if (known.position, known.signed) == (position, signed):
                return known
        self._unknown.move_to_end(name)
        line.append(new := _Try(name, signed, position))
        return new

    def _forget_old(self) -> None:
        while line := next(iter(self._unknown.values()), None):
            kept = _KEPT_SECONDS if len(self._unknown) <= _MOST_NAMES else _ADMITTED_WITHIN_SECONDS
            if time.monotonic() - line[-1].sent < kept:
                return
            self._unknown.popitem(last=False)

    def _note(self, tries: Sequence[_Try], outcomes: Sequence[Outcome]) -> None:
        ids = action_ids(tries[0].signed.request) if tries else []
        for it in tries:
            if it.is_unknown:
                it.outcome = outcomes[it.position]
            line = self._unknown.get(it.name, [])
            if _is_no_retry(ids[it.position], it.outcome):
                self._unplaced.pop(ids[it.position], None)
            # The ledger stops every other try once one has run. A plain `DuplicateId` settles none:
            # the id's holder may be one of them, or may yet be refused and let them run.
            has_run = isinstance(it.outcome, Answer | AlreadyRan)
            line[:] = [other for other in line if other.is_unknown and not has_run]
            if not line:
                self._unknown.pop(it.name, None)

    def _keep_unplaced(self, tries: Sequence[_Try]) -> None:
        """Until an order has an answer of its own, its id may be a retry's."""
        ids = action_ids(tries[0].signed.request) if tries else []
        for it in tries:
            if isinstance(action := it.asked[0], wire.Place) and is_order(action):
                self._unplaced[ids[it.position]] = it.name, action.limit
        while len(self._unplaced) > _MOST_UNPLACED:
            self._unplaced.popitem(last=False)

    async def _settle(self, tries: Sequence[_Try]) -> None:
        """Sends each one's bytes again, which ends in its outcome or in proof that it never ran."""
        by_request: dict[bytes, list[_Try]] = {}
        for it in (it for it in tries if it.is_unknown):
            by_request.setdefault(it.signed.signature, []).append(it)

        async def settle(shared: list[_Try]) -> None:
            self._note(shared, await self._send(shared[0].signed))

        await asyncio.gather(*map(settle, by_request.values()))


def _is_no_retry(id: wire.Id, outcome: Outcome | None) -> bool:
    """Whether `id` ran, was refused, or is not what holds its client id. None stands for it."""
    is_refused = isinstance(outcome, Refused) or type(outcome) is DuplicateId
    return is_refused or (isinstance(outcome, Answer) and outcome.id == id)


def is_order(action: wire.Action) -> bool:
    """One for nothing is only a question about its client id."""
    return any(leg.limit.lots for leg in legs_of(action))


def names_in(request: wire.Request) -> Iterator[tuple[int, Name]]:
    for position, extra in request.extras:
        if isinstance(extra, wire.ClientId) and position < len(request.actions):
            # A transfer's client id is the account's.
            action = request.actions[position][1]
            signer = None if isinstance(action, wire.Transfer) else request.signer
            places = isinstance(action, wire.Place | wire.Take | wire.Sweep)
            yield position, Name(request.owner, signer, request.group, extra.text, places)


def _in_view_of(others: Sequence[_Try], retry: _Try) -> Outcome | None:
    """What the ledger would have answered, had `retry` come last. `None` if all have failed."""
    for other in sorted(others, key=lambda other: other.is_unknown):
        outcome, is_same = other.outcome, other.asked == retry.asked
        if isinstance(outcome, Answer) and not is_same:
            return DuplicateId(str(outcome.id))
        if isinstance(outcome, DuplicateId) and not is_same:
            return DuplicateId(outcome.first)
        if not isinstance(outcome, _FAILED):
            return outcome
    return None


def named_ids(request: wire.Request, client_id: str) -> list[wire.Id]:
    """The actions that have `client_id`, or inherit it."""
    extras = wire.ClientId(client_id), wire.Inherits(client_id)
    return [action_ids(request)[at] for at, extra in request.extras if extra in extras]
