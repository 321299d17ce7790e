"""Asks brokers in turn until one proves its answer."""

import asyncio
import copy
import logging
import math
import os
import time
from collections import defaultdict
from collections.abc import (
    AsyncIterator,
    Awaitable,
    Callable,
    Collection,
    Hashable,
    Iterable,
    Mapping,
    Sequence,
)
from contextlib import asynccontextmanager, suppress
from functools import lru_cache
from typing import Any, NamedTuple, Self, TypeVar
from urllib.parse import urlsplit

from . import records as r
from .clock import GroupClocks, Instant
from .decoding import Decoding
from .early_copies import EarlyCopies
from .errors import BadRequest, Forged, HistoryAway, NotKept, Private, Unavailable, UnknownGroup
from .evidence import Evidence, Verifier
from .faults import Faults, SeemsPruned
from .follow_ups import FollowUps
from .keys import Key
from .network import Network
from .passes import Passes
from .places import Places
from .reading import Read
from .roster import Roster
from .survey import Survey
from .transport import BROKER_FAULTS, BrokerError, Query, Transport
from .vouchers import Vouchers
from .vouching import Vouching
from .wire import Extract, Header

T = TypeVar("T")
FIRST_PAUSE, LONGEST_PAUSE = 0.05, 1.0
# Seconds after which an action that cannot reach its group ends, with the cause.
EXPLAIN_AFTER = 9.0
_MOST_AT_ONCE = 16
# A call that is given up sooner than this share of `patience` says nothing about its broker.
_GIVEN_UP_AFTER = 0.1
# A broker that has said nothing for this share of `timeout` is not given it all again, until this
# many more have passed or it answers.
_WAITED_OUT_AFTER, _WAITED_OUT_FOR = 0.9, 10
log = logging.getLogger("harbourline")


class _Try(NamedTuple):
    url: str
    began: float


class Brokers:
    """The brokers, best first."""

    def __init__(
        self, network: Network, urls: Sequence[str], timeout: float, patience: float
    ) -> None:
        self.urls: list[str] = []
        self._shared_urls = self.urls
        # When each broker last left others' denial unanswered for a whole call.
        self._waited_out: dict[str, float] = {}
        self.network, self.patience, self._last_fault = network, patience, "none answered"
        self.configure(urls, timeout)
        self.transport, self.clocks, self.verifier = Transport(), GroupClocks(), Verifier(network)
        # By group, and by whether they are for cancels and their like, which wait for no order.
        self.follow_ups = defaultdict[tuple[int, bool], FollowUps](FollowUps)
        self._early, self.places = EarlyCopies(), Places()
        self._decoding = Decoding(self.verifier)
        self._passes: Passes | None = None
        self._roster = Roster(self.verifier)
        self._survey = Survey(network, self._roster, self.urls, self.ask_unjudged)
        self._vouching = Vouching(network, self._roster, self._true_digest)
        self._vouchers = Vouchers(network, self._roster, self._voucher)

    def read_as(self, key: Key, account: bytes | None) -> None:
        """Has `key` sign a pass for each call about an account. Most test networks need none."""
        if self.network.genesis.guards_accounts:
            self._passes = Passes(self.network, self.transport, (key, account), self._hear_groups)
            self.transport.passes = self._passes

    async def _hear_groups(self, url: str, doubted: Sequence[int]) -> None:
        """Learns the time, and anew that of the groups for which a broker has refused a pass."""
        await self._survey.hear_groups(bool(doubted))
        if known := [asset for asset in self.network.assets if asset.group in doubted]:
            query = {"assets": ",".join(asset.symbol for asset in known)}
            read = await self.ask_unjudged(url + "/v1/groups", query)
            for asset in known:
                with suppress(Forged):
                    read.reading(asset.group, r.HealthQuery(), r.Health)

    def configure(self, urls: Sequence[str], timeout: float) -> None:
        given = list(dict.fromkeys(url.rstrip("/") for url in urls))
        if not given or any(urlsplit(url).scheme not in ("http", "https") for url in given):
            raise BadRequest("brokers must be a list of one or more http:// or https:// URLs")
        if not (timeout > 0 and self.patience > 0):
            raise BadRequest("timeout and patience must be above zero")
        if set(given) != set(self.urls):
            self.urls[:] = given
        self.timeout = self._whole_timeout = timeout

    def apart(self, within: float = math.inf) -> Self:
        """The same brokers, with a ranking of its own, and perhaps a shorter timeout."""
        other = copy.copy(self)
        other.urls, other.timeout = list(self.urls), min(self.timeout, within)
        return other

    @asynccontextmanager
    async def before_signing(self, what: str) -> AsyncIterator[None]:
        """Bounds a read that an action needs, so that its trader hears of a partition in time."""
        try:
            async with asyncio.timeout(EXPLAIN_AFTER):
                yield
        except TimeoutError:
            why = f"no broker reached {what}; nothing was signed ({self._last_fault})"
            raise Unavailable(why) from None

    @property
    def is_unconfirmed(self) -> bool:
        return self._survey.lacks_witnesses

    def prefer(self, url: str) -> None:
        """Makes `url` the first choice."""
        self.urls.sort(key=lambda other: other != url)

    def demote(self, url: str, why: object) -> str:
        """Makes `url` the last choice, and returns a description of its fault."""
        if isinstance(why, Forged | BrokerError):
            self.urls.sort(key=lambda other: other == url)
        else:
            _shun_host(self.urls, url)
        self._last_fault = fault = f"{url}: {type(why).__name__}: {why}"
        log.log(logging.WARNING if isinstance(why, Forged) else logging.INFO, "%s", fault)
        return fault

    async def close(self) -> None:
        self.transport.shut()
        self._decoding.close()
        await self._vouchers.close()
        await self._vouching.close()
        await self._survey.close()
        await self.transport.close()

    async def verify(
        self, answer: Mapping[str, Any], into: Evidence | None = None, group: int | None = None
    ) -> Evidence:
        """The answer's evidence. The JSON around it is never believed.

        If it is about one `group`, another's extract that nobody vouches for counts as left out.
        """
        try:
            extracts = await self._decoding.extracts(answer)
        except UnknownGroup:
            with suppress(Unavailable):
                await self.apart(self.patience).learn_assets()
            extracts = await self._decoding.extracts(answer)
        await self._survey.catch_up(extracts)
        own = [each for each in extracts if group in (None, each.header.group)]
        await self._vouching.check(own)
        others = [each for each in extracts if group not in (None, each.header.group)]
        extracts = own + await self._vouching.sift(others)
        for extract in extracts:
            header, heights = extract.header, self.clocks.heights
            self.clocks.reached(header.group, header.time)
            if not header.is_countersigned and header.height > heights[header.group]:
                heights[header.group], self.clocks.newest[header.group] = header.height, header
        evidence = await self._decoding.evidence(extracts, into)
        if evidence.proofs.names_unknown_market():
            with suppress(Unavailable):
                await self.apart(self.patience).learn_assets()
        if any(it.header.group in self.network.charters for it in extracts) and any(
            isinstance(it, r.Filled) for it in evidence.records.values()
        ):
            await self._vouchers.renew_charters(self.patience)
        return evidence

    async def gather_vouchers(self, extracts: Iterable[Extract]) -> None:
        """Gets what a file of these needs, for a stranger to check it offline."""
        await self._vouchers.gather(extracts, self._last_word_within)

    async def learn_assets(self) -> None:
        """Learns each newcomer that over half of the founding groups certify now (L7)."""

        async def learn_next(url: str) -> bool:
            known, told = tuple(self.network.charters), defaultdict(list)
            query = {"known": ",".join(map(str, known))}
            read = await self.ask_unjudged(url + "/v1/newcomers", query)
            await self._survey.catch_up(read.evidence.extracts.values())
            for group in (founders := range(self.network.genesis.founders)):
                with suppress(Forged):
                    joined = read.reading(group, r.NewcomerQuery(known), r.NextNewcomer).joined
                    if not self._roster.retired([read.extracts[group]]):
                        told[joined.newcomer if joined else None].append(read.extracts[group])
            for newcomer, readings in told.items():
                if 2 * len(readings) > len(founders):
                    return newcomer is not None and self._roster.learn_charter(newcomer, readings)
            raise Forged("too few groups say which assets have joined")

        while await self.race(learn_next, kind="newcomers"):
            self._survey.save()

    async def confirm(self, extracts: Sequence[Extract]) -> None:
        """Raises unless each group's present members stand behind these signed headers."""
        await self._survey.hear_groups(anew=False)
        await self._survey.catch_up(extracts)
        await self._vouching.check(extracts)

    async def read(
        self,
        path: str,
        query: Query,
        use: Callable[[Read], T],
        body: object = None,
        group: int | None = None,
    ) -> T:
        """What `use` makes of the first answer for which it does not raise `Forged`."""

        async def attempt(url: str) -> T:
            return use(await self.ask(url + path, query, body, group=group))

        kind = tuple(part for part in path.split("/") if part.isalpha())
        return await self.race(attempt, kind=kind)

    async def ask(
        self,
        url: str,
        query: Query,
        body: object = None,
        into: Evidence | None = None,
        group: int | None = None,
    ) -> Read:
        """Puts a question to one broker, under a fresh nonce."""
        nonce, asked = os.urandom(16), Instant.now()
        answer = _if_reached(await self.transport.call(url, {**query, "nonce": nonce.hex()}, body))
        return Read(await self.verify(answer, into, group), nonce, asked, self.clocks)

    async def ask_unjudged(self, url: str, query: Query) -> Read:
        """As `ask`, but the caller judges who signed."""
        nonce = os.urandom(16)
        answer = _if_reached(await self.transport.call(url, {**query, "nonce": nonce.hex()}))
        evidence = await self._decoding.evidence(await self._decoding.extracts(answer))
        return Read(evidence, nonce, Instant.now(), self._passes.clocks if self._passes else None)

    async def _true_digest(self, header: Header) -> bytes | None:
        return None if header.is_countersigned else (await self._voucher(header))[0]

    async def _voucher(self, header: Header) -> tuple[bytes | None, Extract]:
        group, height = header.group, header.height
        query: Query = {"asset": self.network.assets[group].symbol, "height": height}

        async def attempt(url: str) -> tuple[bytes | None, Extract]:
            read = await self.ask_unjudged(url + "/v1/header", query)
            digest = read.reading(group, r.HeaderQuery(height), r.HeaderReading).digest
            await self._survey.catch_up([read.extracts[group]])
            if self._roster.retired([read.extracts[group]]):
                raise Forged("it is signed by keys that have been retired")
            return digest, read.extracts[group]

        return await self.race(attempt)

    async def race(
        self,
        attempt: Callable[[str], Awaitable[T]],
        line: Callable[[], FollowUps | None] = lambda: None,
        kind: Hashable = None,
    ) -> T:
        """Runs `attempt` at the best broker, and at the next whenever one fails or is slow.

        Each waits for its turn in the `line`, once there is one. Calls of one `kind` take about as
        long as each other, which shows early when one is slow.
        """
        running: dict[asyncio.Future[T], _Try] = {}
        fault, faults, is_served = "none answered", Faults(self.urls), False
        called = time.monotonic()
        deadline, slow_after = called + self.timeout, self.patience * _GIVEN_UP_AFTER
        self.transport.check_home()
        self.transport.check_open()
        if set(self.urls) != set(self._shared_urls):
            self.urls[:] = self._shared_urls
        self._survey.refresh()
        try:
            while (left := deadline - time.monotonic()) > 0 and not faults.are_final():
                if follow_ups := line():
                    await _await_turn(follow_ups, running, left)
                    left = max(0, deadline - time.monotonic())
                if left and not any(task.done() for task in running):
                    self._start_next(attempt, running)
                done = await self._until_next(running, None if follow_ups else kind, left)
                for task in done:
                    (url, began), error = running.pop(task), task.exception()
                    if not isinstance(error, BROKER_FAULTS):
                        result, slow_after, is_served = task.result(), self.patience, True
                        self._note_winner(_Try(url, began), kind, running.values())
                        return result
                    fault = self.demote(url, error)
                    faults.note(url, error)
                    if faults.has_denied(url):
                        self._waited_out.pop(url, None)
                waiting = {each.url for each in running.values()}
                if faults.leave_only(waiting) and self._may_believe_denial(faults):
                    deadline = min(deadline, time.monotonic() + self._last_word_within)
                all_tried = faults.count + len(running) >= len(self.urls)
                if done and all_tried and faults.earn_a_pause() and not faults.are_final():
                    await _first(running, min(left, FIRST_PAUSE * faults.count, LONGEST_PAUSE))
            if self.verifier.is_out_of_date:
                fault += "; a group has signed records that this library cannot read, so upgrade it"
            if faults.may_need_newer_broker:
                fault += "; a broker of format 6 cannot find a newer request, so list a newer one"
            if faults.mean_private():
                raise Private(f"this key may not read that ({fault})")
            if faults.mean_not_kept(len(self.network.assets)):
                raise NotKept(f"no broker has that part of the history ({fault})")
            if faults.suggest_not_kept():
                raise SeemsPruned(f"not all brokers have said that it is pruned ({fault})")
            if faults.mean_history_ends():
                raise HistoryAway(f"only a member that is away may keep that history ({fault})")
            raise Unavailable(f"no verified answer in {self.timeout:g} s ({fault})")
        finally:
            has_run_out = time.monotonic() - called >= _WAITED_OUT_AFTER * self._whole_timeout
            if has_run_out and faults.mean_denied() and not is_served:
                self._waited_out |= dict.fromkeys(faults.unheard(), time.monotonic())
            for task, (url, began) in running.items():
                if not task.cancel():
                    _ = task.cancelled() or task.exception()
                elif time.monotonic() - began >= slow_after:
                    self.pass_over(url)

    async def _until_next(
        self, running: Collection[asyncio.Future[T]], kind: Hashable, left: float
    ) -> set[asyncio.Future[T]]:
        """Waits until a try has ended, or it is time for the next."""
        early = self._early.due_after(kind, len(running), self.patience)
        done, latest = await _first(running, min(left, early)), min(left, self.patience)
        if done or early >= latest or (len(running) < len(self.urls) and self._early.spend()):
            return done
        return await _first(running, latest - early)

    def _note_winner(self, won: _Try, kind: Hashable, others: Collection[_Try]) -> None:
        """A copy that took nearly as long as an earlier one shows only that the call was slow."""
        now = time.monotonic()
        self._early.answered(kind, took := now - won.began)
        self._waited_out.pop(won.url, None)
        earlier = [it for it in others if it.began < won.began]
        overtaken = [it for it in earlier if now - it.began > min(2 * took, self.patience)]
        for silent in overtaken:
            self.pass_over(silent.url)
        if overtaken or not earlier:
            self.prefer(won.url)
        if overtaken:
            self._shared_urls.sort(key=lambda other: other != won.url)

    def _may_believe_denial(self, faults: Faults) -> bool:
        """Whether those yet to deny it need less than `timeout`, which a slow honest one gets."""
        if not faults.mean_denied():
            return False
        lately = time.monotonic() - _WAITED_OUT_FOR * self._whole_timeout
        were_waited_for = (self._waited_out.get(url, lately) > lately for url in faults.unheard())
        return faults.outnumber_liars(len(self.network.assets)) or all(were_waited_for)

    @property
    def _last_word_within(self) -> float:
        """How long the other brokers have to give what most have denied."""
        return min(3 * self.patience, self.timeout / 3)

    def _start_next(
        self, attempt: Callable[[str], Awaitable[T]], running: dict[asyncio.Future[T], _Try]
    ) -> None:
        busy = {each.url for each in running.values()}
        hosts, free = set(map(_host, busy)), [url for url in self.urls if url not in busy]
        url = next((url for url in free if _host(url) not in hosts), free[0] if free else None)
        if url is None:
            return
        if len(running) >= _MOST_AT_ONCE:
            oldest = next(iter(running))
            oldest.cancel()
            self.pass_over(running.pop(oldest).url)
        running[asyncio.ensure_future(attempt(url))] = _Try(url, time.monotonic())

    def pass_over(self, url: str) -> None:
        """Makes a silent broker and its host the last choice of later calls, `apart` or not."""
        for urls in (self.urls, self._shared_urls):
            _shun_host(urls, url)
        log.info("%s: it has not answered", url)


def _if_reached(answer: dict[str, Any]) -> dict[str, Any]:
    """A broker that says that no group has answered it has forged nothing."""
    if answer.get("unreachable") and not answer.get("evidence"):
        raise BrokerError({"code": "group_unreachable", "assets": answer["unreachable"]})
    return answer


@lru_cache(1024)
def _host(url: str) -> str | None:
    return urlsplit(url).hostname


def _shun_host(urls: list[str], failed: str) -> None:
    """Brokers on one machine fail together."""
    urls.sort(key=lambda url: (_host(url) == _host(failed), url == failed))


async def _await_turn(
    line: FollowUps, tasks: Collection[asyncio.Future[Any]], seconds: float
) -> None:
    """Waits for a turn, or until a task is done, or for `seconds`."""
    turn = asyncio.ensure_future(line.turn())
    try:
        await _first([turn, *tasks], seconds)
    finally:
        turn.cancel()


async def _first(tasks: Collection[asyncio.Future[T]], seconds: float) -> set[asyncio.Future[T]]:
    """Waits until a task is done, or for `seconds`."""
    if not tasks:
        await asyncio.sleep(seconds)
        return set()
    return (await asyncio.wait(tasks, timeout=seconds, return_when=asyncio.FIRST_COMPLETED))[0]
