"""Turns actions into signed requests, and runs them."""

import asyncio
import secrets
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field, replace
from functools import cached_property, lru_cache, partial

from . import _native, wire
from ._native import is_usable
from .answers import Answer, Outcome, action_ids
from .balances import read_time
from .brokers import LONGEST_PAUSE, Brokers
from .clock import Instant
from .errors import (
    BadRequest,
    Conflict,
    CutOff,
    Forgotten,
    HarbourlineError,
    NeverRan,
    OrderBarred,
    OutcomeUnknown,
    Refused,
    Unavailable,
)
from .formats import Formats
from .keys import Key
from .loose_ends import LooseEnds, narrow
from .merging import MOST_MERGED, Call, Merged, Merger, lane_of
from .merging import Item as Item
from .network import Asset, Domain
from .overtaking import Overtaking
from .postcard import encode
from .room import wait_for_room
from .sealing import Sealers
from .submitting import Progress, Submission
from .tasks import running
from .tries import Name, Tries, names_in
from .wire import Action, Extra, SignedRequest
from .withdrawals import Withdrawals

OnSigned = Callable[[wire.Id], None]

_ADMIT_WITHIN_MS = 15_000
_OTHER_PAYERS_WITHIN = 2.0
_MOST_ACTIONS = 256
_MOST_TRIES = 3
# By how much an answer's way back may be slower than those from which the time was learnt.
_JITTER_MS = 250
# By how much a commit's time may lag.
_DATE_SLACK_MS = 50
# Half of the time for which a group remembers a stop (O8).
_REMEMBERED_MS = 120_000
_REQUESTS_AT_ONCE = 4
_CANCELS = wire.Cancel, wire.CancelNamed, wire.CancelAll, wire.CancelAllAfter, wire.RevokeKey
_DISARM = wire.CancelAllAfter(None)


@dataclass
class _Part:
    """The actions of a batch that share a request."""

    group: int
    positions: list[int]
    takes: bool
    cancels: int
    started: asyncio.Event = field(default_factory=asyncio.Event)

    def shares_fate_of(self, cut_off: "_Part") -> bool:
        """An order may only have met a fill in doubt or a far group, which holds up no cancel."""
        if cut_off.group != self.group:
            return False
        return bool(cut_off.cancels) or (not self.cancels and (self.takes or not cut_off.takes))


class Sender:
    """One session (O8). A group takes its requests as signed in the order of the calls."""

    def __init__(self, brokers: Brokers, key: Key, owner: bytes, seals: bool) -> None:
        self.sealers = Sealers(brokers, hides=seals)
        self.formats = Formats(brokers, self.group_time)
        self._brokers, self._key, self._owner = brokers, key, owner
        self.signer = None if key.public == owner.hex() else bytes.fromhex(key.public)
        self._places = brokers.places
        self._overtaking, self.loose_ends = Overtaking(), LooseEnds()
        self._merger, self.withdrawals = Merger(self._run_merged), Withdrawals(self._places)
        # Seconds for which an order or transfer with no client id is followed, though cut off.
        self.follow_for = 0.0
        # By the identity of an action.
        self._on_signed = dict[int, OnSigned]()
        self._tries = Tries(lambda signed: Submission(brokers, signed, self.sealers).run())

    @cached_property
    def _session(self) -> int:
        """Drawn at first use, so that workers forked before that each have their own."""
        return secrets.randbits(32)

    @contextmanager
    def telling(self, actions: Sequence[Action], on_signed: OnSigned | None) -> Iterator[None]:
        """Calls `on_signed` with an action's id whenever it is signed."""
        watched = {id(action): on_signed for action in actions if on_signed}
        self._on_signed |= watched
        try:
            yield
        finally:
            for key in watched:
                del self._on_signed[key]

    async def batch(self, items: Sequence[Item]) -> list[Outcome]:
        for item in items:
            _check(item)  # A bad action is found before any is sent.
        lanes = {lane_of(item, self.sealers.may_take(item[1])) for item in items}
        is_one_lane = len(lanes) == 1 and None not in lanes
        if is_one_lane and len(items) <= MOST_MERGED and self._brokers.transport.is_home():
            sequence = self._places.kept or self._places.present
            outcomes = await self._merger.run(lanes.pop(), sequence, items)
            if len(items) == 1:
                narrow(outcomes[0])
            return list(map(self._if_retried, items, outcomes))
        return await self._run_in_parts(items)

    async def _run_merged(self, merged: Merged) -> None:
        """A call that is given up before it is signed is never signed."""
        for tries in range(1, _MOST_TRIES + 1):
            try:
                await self._prepare(merged.calls[0].items)
            except HarbourlineError as unsent:
                for call in merged.close():
                    call.outcomes.set_result([unsent] * len(call.items))
            if not (calls := merged.close()):
                return
            items, progress = [item for call in calls for item in call.items], partial(_tell, calls)
            outcomes, again = await self._try(
                items, merged.sequence, tries, progress if calls[1:] else None
            )
            for call, span in _spans(calls):
                for it in outcomes[span] if calls[1:] else ():
                    # An earlier try's error has another request.
                    if isinstance(it, OutcomeUnknown) and _holds(it.request, items):
                        narrow(it, span)
                if not (call.outcomes.done() or all(again[span])):
                    call.outcomes.set_result(outcomes[span])
            if not any(again):
                return

    async def _run_in_parts(self, items: Sequence[Item]) -> list[Outcome]:
        by_group: dict[int, list[int]] = {}
        for position, item in enumerate(items):
            by_group.setdefault(item[0], []).append(position)
        results: dict[int, Outcome] = {}
        # Requests with cancels have turns of their own.
        turns = defaultdict[tuple[int, bool], asyncio.Semaphore](
            lambda: asyncio.Semaphore(_REQUESTS_AT_ONCE)
        )
        cut_off: list[_Part] = []

        async def send(part: _Part, sequence: int) -> None:
            if any(map(part.shares_fate_of, cut_off)):
                why = "an earlier request of its batch was cut off; nothing was signed"
                outcomes: list[Outcome] = [Unavailable(why)] * len(part.positions)
            else:
                outcomes = await self._run([items[n] for n in part.positions], sequence)
                if all(isinstance(it, CutOff | Unavailable) for it in outcomes):
                    cut_off.append(part)
            results.update(zip(part.positions, outcomes, strict=True))

        async def run(part: _Part, earlier: Sequence[_Part], sequence: int) -> None:
            for first in (first for first in earlier if first.cancels and not part.cancels):
                await first.started.wait()
            await (turn := turns[part.group, bool(part.cancels)]).acquire()
            part.started.set()
            async with running([send(part, sequence)]) as (sending,):
                try:
                    await self._hold_turn(part, sending)
                finally:
                    turn.release()
                await sending

        lines = [self._parts(items, own) for own in by_group.values()]
        parts = ((part, line[:n]) for line in lines for n, part in enumerate(line))
        kept = self._places.kept
        await asyncio.gather(*(run(*each, kept or self._places.divide()) for each in parts))
        return [self._if_retried(item, results[position]) for position, item in enumerate(items)]

    async def _hold_turn(self, part: _Part, sending: asyncio.Future[None]) -> None:
        """Returns when a request has ended, or only its orders can be keeping it."""

        async def until_seen_to_be_slow() -> None:
            await asyncio.sleep(self._brokers.patience)
            try:
                await self._read_time(self._brokers.network.assets[part.group])
            except HarbourlineError:
                await asyncio.wait([sending])

        is_mixed = 0 < part.cancels < len(part.positions)
        async with running([until_seen_to_be_slow()] if is_mixed else []) as slow:
            await asyncio.wait([sending, *slow], return_when=asyncio.FIRST_COMPLETED)

    def _if_retried(self, item: Item, outcome: Outcome) -> Outcome:
        if isinstance(outcome, Unavailable):
            for name in (extra for extra in item[2:] if isinstance(extra, wire.ClientId)):
                return self.unsent(item[0], name.text, outcome)
        return outcome

    def named_order(self, id: wire.Id) -> wire.NamedOrder | None:
        """The client id and terms of an order that this key has sent, if it may be a retry."""
        return self._tries.named_order(id, (self._owner, self.signer))

    def unsent(self, group: int, client_id: str, error: Unavailable) -> Unavailable | CutOff:
        """It is not safe to sign anew while an earlier try under `client_id` may have run."""
        meant = self._tries.unsent(Name(self._owner, self.signer, group, client_id), error)
        narrow(meant)
        return meant

    async def submit(
        self, signed: SignedRequest, at: Instant | None = None, progress: Progress | None = None
    ) -> list[Outcome]:
        """`at` is when it was signed, if that was just now."""
        is_resumed = not at and self.loose_ends.has_cancels(signed)
        earlier = partial(self.loose_ends.cancels, self.submit) if is_resumed else None
        cancel = self._cancel if at else earlier
        older = self._for_previous_format
        sending = Submission(self._brokers, signed, self.sealers, at, progress, cancel, older)
        return await self._tries.run(signed, sending.run())

    def _for_previous_format(self, signed: SignedRequest) -> SignedRequest | None:
        """The same actions under the same ids, if this key can sign them in an older form (V7)."""
        request = signed.request
        is_own = (request.owner, request.signer) == (self._owner, self.signer)
        older = _for_previous_format(request)
        return self._signed(older) if is_own and older != request else None

    def _signed(self, request: wire.Request) -> SignedRequest:
        message = self._brokers.network.message(Domain.REQUEST, request)
        return SignedRequest(request, self._key.sign(message))

    async def _cancel(self, orders: Sequence[wire.Id]) -> list[Outcome]:
        outcomes = await self.batch([(order.group, wire.bar(order)) for order in orders])
        self.loose_ends.note_cancels(orders, outcomes)
        return outcomes

    def _parts(self, items: Sequence[Item], positions: list[int]) -> list[_Part]:
        def part(own: list[int]) -> _Part:
            actions = [items[position][1] for position in own]
            takes = any(map(self.sealers.may_take, actions))
            return _Part(items[own[0]][0], own, takes, sum(map(_is_cancel, actions)))

        starts = range(0, len(positions), _MOST_ACTIONS)
        return [part(positions[start : start + _MOST_ACTIONS]) for start in starts]

    async def sign(self, items: Sequence[Item]) -> SignedRequest:
        for item in items:
            _check(item)
        return await self._sign(items, self._places.divide())

    async def _run(self, items: Sequence[Item], sequence: int, tries: int = 1) -> list[Outcome]:
        outcomes, again = await self._try(items, sequence, tries)
        if all(again):
            return await self._run(items, sequence, tries + 1)
        # A request's actions keep their order, so no part of one is signed again but its last
        # setting of the switch, on which the others do not depend.
        settings = [n for n, item in enumerate(items) if isinstance(item[1], wire.CancelAllAfter)]
        for last in (n for n in settings[-1:] if again[n] and _protects(items[n][1])):
            (outcomes[last],) = await self._run([items[last]], sequence, tries + 1)
        return outcomes

    async def _try(
        self, items: Sequence[Item], sequence: int, tries: int, progress: Progress | None = None
    ) -> tuple[list[Outcome], list[bool]]:
        """Each action's outcome, and whether it may be signed again."""
        try:
            signed, signed_at = await self._sign(items, sequence), Instant.now()
            for position, item in enumerate(items) if self._on_signed else ():
                if on_signed := self._on_signed.get(id(item[1])):
                    on_signed(action_ids(signed.request)[position])
            await self._bar(self.withdrawals.among(signed.request, sequence))
            if not any(_is_cancel(item[1]) for item in items):
                # It is as if on its way, so a stop or a refusal that comes meanwhile bars it (O8).
                with self._tries.holding(signed):
                    await wait_for_room(self._brokers, signed.request.group, len(items))
            # From here on, no error may say that nothing was sent.
            self._brokers.transport.check_home()
            self._brokers.transport.check_open()
        except HarbourlineError as unsent:
            return [unsent] * len(items), [False] * len(items)
        outcomes = await self.submit(signed, signed_at, progress)
        for early in _dated_too_early(signed, outcomes, signed_at) if tries <= _MOST_TRIES else ():
            # Its answer has told the time. That answer stands, whatever becomes of this try (O8).
            extras = (it for it in items[early][2:] if not isinstance(it, wire.ClientId))
            renewal: Item = (items[early][0], items[early][1], *extras)
            await self._try([renewal], sequence, _MOST_TRIES + 1)
        if self.follow_for and _cannot_be_repeated(signed, outcomes):
            await self._follow(signed, signed_at, outcomes, progress)
        reasons = {it.reason for it in outcomes if isinstance(it, Refused)}
        if reasons & {wire.Reason.STOPPED, wire.Reason.STALE_CITATION, wire.Reason.NOT_AUTHORISED}:
            # The refusal shows the home's height, but what it missed may be in another payer.
            for payer in self._other_payers(signed.request.group, items[0][1]):
                self._brokers.clocks.forget(payer)
        for (_, action, *_), it in zip(items, outcomes, strict=True):
            if (
                isinstance(action, wire.Take)
                and isinstance(it, Refused)
                and it.reason == "offer_gone"
            ):
                self.sealers.gone.append(action.offer)
        # So soon, this can only mean that our idea of the group's time was out of date.
        never_ran = all(type(outcome) in (NeverRan, Forgotten) for outcome in outcomes)
        if tries == 1 and never_ran and signed_at.is_within(_ADMIT_WITHIN_MS // 2):
            return outcomes, [True] * len(items)
        lacked = (
            self._lacked_only_a_citation(signed, *it, signed_at) for it in enumerate(outcomes)
        )
        return outcomes, [tries < _MOST_TRIES and it for it in lacked]

    async def _bar(self, withdrawn: Sequence[wire.Id]) -> None:
        """Their request may hold other orders, so it is sent once the group will refuse these."""
        for said in await self._cancel(withdrawn) if withdrawn else ():
            if not isinstance(said, OrderBarred):
                raise Unavailable(
                    f"nothing was sent: its request has a cancelled order, and {said}"
                )

    async def _follow(
        self, signed: SignedRequest, at: Instant, outcomes: list[Outcome], progress: Progress | None
    ) -> None:
        """Fills in those of `outcomes` that become known within `follow_for` of the signing."""
        left = self.follow_for - (Instant.now().monotonic - at.monotonic) / 1000
        with suppress(TimeoutError):
            async with asyncio.timeout(left):
                while _cannot_be_repeated(signed, outcomes):
                    if progress:
                        progress(outcomes)
                    await asyncio.sleep(LONGEST_PAUSE)
                    for n, said in enumerate(await self.submit(signed)):
                        if isinstance(outcomes[n], OutcomeUnknown):
                            outcomes[n] = said

    def _lacked_only_a_citation(
        self, signed: SignedRequest, position: int, outcome: Outcome, signed_at: Instant
    ) -> bool:
        """Whether an action may be signed again, now that it can cite its refusal."""
        request, action = signed.request, signed.request.actions[position][1]
        reason = outcome.reason if isinstance(outcome, Refused) else None
        if reason is wire.Reason.SUPERSEDED:
            # Another program has set the switch. It keeps its place among this client's calls (O5).
            return isinstance(action, wire.CancelAllAfter) and action.after_ms is not None
        if reason is not wire.Reason.STALE_CITATION or not signed_at.is_within(_REMEMBERED_MS):
            return False
        # What it missed is older than its stamp. If that was ahead of the group's time, it may be
        # the refusal of a later try, whose signer has been told that none will run (O9).
        then = self._brokers.clocks.time_at(request.group, signed_at)
        return bool(request.stamp and then is not None and request.stamp.time <= then + _JITTER_MS)

    async def _prepare(self, items: Sequence[Item]) -> None:
        """Reads the times and locks that signing needs. With all at hand, no other task runs."""
        group, actions = items[0][0], [item[1] for item in items]
        reads: list[Awaitable[object]] = [
            *map(self._hear_from, self._other_payers(group, actions[0]))
        ]
        if self._brokers.clocks.time(group) is None:
            reads.append(self._time_for(group, actions))
        if self.sealers.lack(group) and self.sealers.want(actions):
            reads.append(self._learn_locks(group, all(map(_protects, actions))))
        if reads:
            await asyncio.gather(*reads)

    async def _sign(self, items: Sequence[Item], sequence: int) -> SignedRequest:
        actions, network = [item[1] for item in items], self._brokers.network
        is_alone = len(actions) == 1 or not any(isinstance(a, wire.Sweep) for a in actions)
        if not (1 <= len(actions) <= _MOST_ACTIONS and is_alone):
            raise BadRequest(f"a request has 1 to {_MOST_ACTIONS} actions, or one sweep")
        group, numbers = items[0][0], memoryview(secrets.token_bytes(8 * len(items))).cast("Q")
        clocks, others = self._brokers.clocks, self._other_payers(group, actions[0])
        if any(map(_reverses, actions)):
            clocks.forget(group)
        keeps_marks = await self._keeps_marks(items)
        await self._prepare(items)
        now = await self._time_for(group, actions)
        stops = any(isinstance(action, wire.CancelAll) for action in actions)
        cited = {
            payer: self._overtaking.cite(payer, clocks.newest.get(payer), sequence, stops)
            for payer in sorted({group, *others})
        }
        items = [self._dated(item) for item in items]
        request = wire.Request(
            self._owner,
            self.signer,
            group,
            now + min(_ADMIT_WITHIN_MS, network.genesis.admit_window_ms // 2),
            tuple(zip(numbers, actions, strict=True)),
            wire.Stamp(now, self._session, sequence),
            tuple((n, extra) for n, item in enumerate(items) for extra in _sorted_extras(item)),
            network.citing(cited),
        )
        if self.sealers.want(actions) and not keeps_marks:
            request = _for_previous_format(request)
        return self.sealers.cover(request, self._key) or self._signed(request)

    async def _keeps_marks(self, items: Sequence[Item]) -> bool:
        """No broker can tell that a seal holds more than its group can decode, so this asks first.
        Only a switch for all assets is worth that."""
        if not any(wire.AllAssets() in item[2:] for item in items):
            return False
        is_sealed = self.sealers.want(item[1] for item in items)
        return is_sealed and not await self.formats.is_behind(items[0][0])

    def _dated(self, item: Item) -> Item:
        """So whoever holds back an arming does not put off the switch (O8)."""
        if not isinstance(item[1], wire.CancelAllAfter) or item[1] == _DISARM:
            return item
        date = self._brokers.clocks.time_at_most(item[0]) or Instant.now().wall
        extras: tuple[Extra, ...] = (
            *(extra for extra in item[2:] if not isinstance(extra, wire.FirstTried)),
            wire.FirstTried(date),
        )
        return item[0], item[1], *extras

    def _other_payers(self, home: int, action: Action) -> set[int]:
        markets = self._brokers.network.markets
        limits = [leg.limit for leg in action.legs] if isinstance(action, wire.Sweep) else []
        return {markets[it.market].payer(it.side) for it in limits if it.market in markets} - {home}

    async def _hear_from(self, payer: int) -> None:
        """If it is out of reach, the sweep's home will say so."""
        asset = self._brokers.network.assets[payer]
        # A granted key must cite its last revocation there, which may be news (O5).
        read: Awaitable[object] = self._read_time(asset) if self.signer else self.group_time(payer)
        with suppress(TimeoutError, Unavailable):
            await asyncio.wait_for(read, _OTHER_PAYERS_WITHIN)

    async def _learn_locks(self, group: int, protects: bool) -> None:
        """A cancel goes plain if no locks can be believed (T3)."""
        assets = self._brokers.network.assets
        try:
            if group in assets and not (protects and self._brokers.is_unconfirmed):
                async with self._brokers.before_signing(f"the {assets[group].symbol} group"):
                    await self.sealers.of(group)
        except Unavailable:
            if not (protects and self._brokers.is_unconfirmed):
                raise

    async def _time_for(self, group: int, actions: Sequence[Action]) -> int:
        """A cancel goes by this machine's clock if no answer can be believed (T3)."""
        protects = all(map(_protects, actions))
        try:
            if not (protects and self._brokers.is_unconfirmed):
                return await self.group_time(group)
        except Unavailable:
            if not (protects and self._brokers.is_unconfirmed):
                raise
        return Instant.now().wall

    async def group_time(self, group: int) -> int:
        assets = self._brokers.network.assets
        if group not in assets:
            raise BadRequest(f"there is no group {group}")
        while (now := self._brokers.clocks.time(group)) is None:
            async with self._brokers.before_signing(f"the {assets[group].symbol} group"):
                await self._read_time(assets[group])
        return now

    async def _read_time(self, asset: Asset) -> None:
        """Any fresh read shows it. One that names the account would give away a hidden key."""
        await read_time(self._brokers, None if self.sealers.hides else self._owner, asset)


def _dated_too_early(signed: SignedRequest, outcomes: Sequence[Outcome], at: Instant) -> list[int]:
    """The position of its last setting, if that is an arming whose date was past when it was
    signed. A group that makes up a step of its clocks runs at double speed (G5)."""
    request = signed.request
    actions = (action for _, action in request.actions)
    last = [n for n, action in enumerate(actions) if isinstance(action, wire.CancelAllAfter)][-1:]
    if not last or not isinstance(said := outcomes[last[0]], Answer):
        return []
    at_signing = said.timestamp - 2 * (Instant.now().monotonic - at.monotonic)
    dates = (it for n, it in request.extras if n in last and isinstance(it, wire.FirstTried))
    is_arming = request.actions[last[0]][1] != _DISARM
    return last if is_arming and any(it.time + _DATE_SLACK_MS < at_signing for it in dates) else []


def _cannot_be_repeated(signed: SignedRequest, outcomes: Sequence[Outcome]) -> bool:
    """Whether an action that would run twice if it were signed anew has no outcome yet."""
    return any(
        isinstance(said, OutcomeUnknown)
        and not isinstance(said, Conflict)
        and isinstance(signed.request.actions[at][1], wire.Place | wire.Transfer)
        and at not in dict(names_in(signed.request))
        for at, said in enumerate(outcomes)
    )


def _holds(signed: SignedRequest, items: Sequence[Item]) -> bool:
    return [action for _, action in signed.request.actions] == [item[1] for item in items]


def _spans(calls: Sequence[Call]) -> Iterator[tuple[Call, slice]]:
    """Each call, and where its actions are in their shared request."""
    start = 0
    for call in calls:
        yield call, slice(start, start := start + len(call.items))


def _tell(calls: Sequence[Call], so_far: Sequence[Outcome | None]) -> None:
    """Ends the calls that have succeeded. A failure is judged when their request has ended."""
    for call, span in _spans(calls):
        answers: list[Outcome] = [it for it in so_far[span] if isinstance(it, Answer)]
        if len(answers) == len(call.items) and not call.outcomes.done():
            call.outcomes.set_result(answers)


def _is_cancel(action: Action) -> bool:
    return isinstance(action, _CANCELS)


def _protects(action: Action) -> bool:
    return _is_cancel(action) and not _reverses(action)


def _reverses(action: Action) -> bool:
    """Whether it lifts a safeguard, and so must cite the height at which that was set (O5)."""
    return isinstance(action, wire.KeyGrant) or action == _DISARM


def _sorted_extras(item: Item) -> list[Extra]:
    return sorted(item[2:], key=lambda extra: encode(extra, Extra)) if item[2:] else []


def _check(item: Item) -> None:
    action = item[1]
    _native.encode("Action", action)
    if item[2:] and len({type(extra) for extra in _sorted_extras(item)}) < len(item[2:]):
        raise BadRequest("an action has the same option twice")
    if isinstance(action, wire.Transfer):
        _check_payee(action.to)
    if isinstance(action, (wire.Place, wire.Take, wire.Sweep)) and action.fee:
        _check_payee(action.fee.to)


@lru_cache
def _check_payee(account: bytes) -> None:
    if not is_usable(account):
        raise BadRequest(f"nobody can sign for the account {account.hex()}")


def _for_previous_format(request: wire.Request) -> wire.Request:
    optional = wire.QuoteMark, wire.AllAssets
    extras = tuple(it for it in request.extras if not isinstance(it[1], optional))
    return replace(request, extras=extras)
