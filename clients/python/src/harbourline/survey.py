"""Asks other groups who a group's members are, before believing that group (T3).

Keys that were retired while this client was away can still sign, and would not mention it. So
answers count only under a lease, which over half of the groups give by certifying the handovers
that they have pinned. A client at work renews it long before it ends.
"""

import asyncio
import logging
import random
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import AsyncExitStack, suppress
from typing import NamedTuple

from . import records as r
from ._native import lineage_digest
from .clock import Instant
from .errors import Forged
from .network import MOST_NEWCOMERS, Network
from .reading import Read
from .roster import Lineage, Roster, Warrant
from .tasks import running
from .transport import BROKER_FAULTS, BrokerError, Query
from .wire import Extract

# So many more groups are asked than must answer, and one for each eight that must.
_SPARES = 2
# Those that must answer when the lease is young, and only their clocks or their news are wanted.
_FEW = 3
# A group that is out of reach costs this once.
_SECONDS = 2.0
# Retired peers may be the first brokers on the list, so a question soon goes to others as well.
_BROKERS_ASKED, _BETWEEN_BROKERS = 12, 0.125
# A broker gives each address few connections. A question that is slow gives up its turn.
_AT_ONCE, _TURN_SECONDS = 16, 0.5
# How long a question may take, a renewal rests after it has failed, and the groups' clocks serve.
_QUESTION_MS, _REST_MS, _CLOCKS_MS = 60_000, 10_000, 600_000
# Seconds between tries for the lock of the roster's file, and for which closing waits for it.
_BETWEEN_SAVES, _LAST_SAVE_WITHIN = 0.05, 1.0
_UNCONFIRMED = "members unconfirmed: no more than half of the groups answer"
log = logging.getLogger("harbourline")
Ask = Callable[[str, Query], Awaitable[Read]]
Testimony = tuple[Extract, tuple[Lineage, ...]]


class _Answer(NamedTuple):
    asked: Instant
    extract: Extract


class _Question(NamedTuple):
    group: int
    asked: Instant
    answer: asyncio.Task[list[Extract]]


class Survey:
    """`ask` gets a URL's answer, with its signatures checked but not who made them."""

    def __init__(self, network: Network, roster: Roster, urls: Sequence[str], ask: Ask) -> None:
        self._network, self._roster, self._urls, self._ask = network, roster, urls, ask
        self._lease, self._renewal = network.roster_lease_ms, network.roster_lease_ms // 3
        # When the last round began, and the last in which any group answered.
        self._tried: Instant | None = None
        self._began: Instant | None = None
        self._has_asked, self._turns = False, asyncio.Semaphore(_AT_ONCE)
        # The answers since the lease was last renewed, each with when it was asked for.
        self._heard: dict[int, _Answer] = {}
        self._round: asyncio.Task[None] | None = None
        self._saving: asyncio.Task[None] | None = None
        # For each group, a question that outlived its round. Its answer counts in a later one.
        self._late: dict[int, _Question] = {}

    @property
    def lacks_witnesses(self) -> bool:
        """Whether it has asked the groups, and still has no lease."""
        return self._has_asked and not self._roster.is_confirmed_within(self._lease)

    def refresh(self) -> None:
        """Starts a round in the background, if one is due."""
        is_resting = _is_within(self._tried, min(_REST_MS, self._renewal // 2))
        if not (is_resting or self._roster.is_confirmed_within(self._renewal)):
            self._start()

    async def catch_up(self, extracts: Iterable[Extract]) -> None:
        """Makes the roster fit to judge these. Other groups' word on a handover comes first."""
        news = [each.lineage for each in extracts if self._roster.is_news(each.lineage)]
        if news or not self._roster.is_confirmed_within(self._lease):
            await asyncio.wait([self._start()])
            if not self._roster.is_confirmed_within(self._lease):
                raise BrokerError({"code": "unavailable", "message": _UNCONFIRMED})
            self._adopt(news)

    async def hear_groups(self, anew: bool) -> None:
        """Has some groups answer, unless they have lately and need not `anew`."""
        if anew or not _is_within(self._began, _CLOCKS_MS):
            await asyncio.wait([self._start()])
        await self.catch_up(())

    async def close(self) -> None:
        if self._round:
            self._round.cancel()
            await asyncio.wait([self._round])
        await _end(self._late.values())
        if saving := self._saving:
            self._saving = None
            try:
                await asyncio.wait_for(saving, _LAST_SAVE_WITHIN)
            except TimeoutError:
                log.warning("the roster could not be saved: another program keeps it locked")

    def _start(self) -> asyncio.Task[None]:
        if self._round is None or self._round.done():
            self._round = asyncio.create_task(self._run())
        return self._round

    async def _run(self) -> None:
        began, groups = Instant.now(), self._network.genesis.founders
        majority, is_young = groups // 2 + 1, self._roster.is_confirmed_within(self._renewal)
        heard = {} if is_young else self._present(self._heard)
        needed = min(_FEW, majority) if is_young else majority
        silent = [group for group in range(groups) if group not in heard]
        # After a round in vain it asks them all.
        asked = min(len(silent), groups if self._late or heard else needed + _SPARES + needed // 8)
        self._tried, self._heard = began, heard
        await self._hear(random.sample(silent, asked), needed)
        self._adopt(answer.extract.lineage for answer in heard.values())
        self._began, self._has_asked = began if heard else self._began, True
        if len(present := self._present(heard)) >= majority and not is_young:
            self._roster.confirm(min(answer.asked for answer in present.values()))
            self.save()
        # A lease from the roster's file has told no time, so a slow broker's answers are still due.
        if heard and self._roster.is_confirmed_within(self._renewal):
            late, self._late, self._heard = self._late, {}, {}
            await _end(late.values())

    async def _hear(self, witnesses: list[int], needed: int) -> None:
        """Adds what is said within one round's time. A slow broker's answer is not thrown away."""
        earlier, self._late = [*self._late.values()], {}
        new = [
            _Question(g, Instant.now(), asyncio.create_task(self._in_time(g))) for g in witnesses
        ]
        unread = {question.answer: question for question in earlier + new}
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(_SECONDS):
                    while unread and len(self._present(self._heard)) < needed:
                        done, _ = await asyncio.wait(unread, return_when="FIRST_COMPLETED")
                        for group, asked, answer in map(unread.pop, done):
                            self._heard.update((group, _Answer(asked, x)) for x in answer.result())
            self._late = {question.group: question for question in reversed(unread.values())}
        finally:
            await _end(it for it in earlier + new if it not in self._late.values())

    def _present(self, heard: dict[int, _Answer]) -> dict[int, _Answer]:
        """Those that are fresh, and not known to be from retired keys."""
        return {
            group: answer
            for group, answer in heard.items()
            if answer.asked.is_within(self._lease) and self._is_present(answer.extract)
        }

    async def _in_time(self, group: int) -> list[Extract]:
        with suppress(TimeoutError):
            async with asyncio.timeout(_QUESTION_MS / 1000), AsyncExitStack() as stack:
                async with self._turns:
                    (asking,) = await stack.enter_async_context(running([self._question(group)]))
                    await asyncio.wait([asking], timeout=_TURN_SECONDS)
                return await asking
        return []

    async def _question(self, group: int) -> list[Extract]:
        """The group's last answer, if any. One with news may be cut short, so it is asked again."""
        shown: set[bytes] = set()
        while len(shown) <= self._network.genesis.founders + MOST_NEWCOMERS:
            known = shown.union(map(lineage_digest, self._roster.lineages.values()))
            testimony = await self._from_any_broker(group, tuple(known))
            if testimony is None:
                break
            extract, lineages = testimony
            if shown.issuperset(map(lineage_digest, lineages)):
                return [extract]
            self._adopt(each for each in lineages if each and each[0].replacement.group != group)
            shown.update(map(lineage_digest, lineages))
        return []

    async def _from_any_broker(self, group: int, known: tuple[bytes, ...]) -> Testimony | None:
        query = {"asset": self._network.assets[group].symbol}
        query |= {"known": ",".join(digest.hex() for digest in known)} if known else {}
        # Many groups are asked at once in a large network, so their copies must be rarer.
        gap = _BETWEEN_BROKERS * max(1, len(self._network.assets) // 12)

        async def ask(turn: int, url: str) -> Testimony:
            await asyncio.sleep(turn * gap)
            read = await self._ask(url + "/v1/handovers", query)
            lineages = read.reading(group, r.HandoversQuery(known), r.Handovers).lineages
            if not self._is_present(read.extracts[group]):
                raise Forged("it is signed by keys that have been retired")
            return read.extracts[group], lineages

        best, *others = self._urls
        urls = [best, *random.sample(others, min(len(others), _BROKERS_ASKED - 1))]
        async with running(map(ask, range(len(urls)), urls)) as asking:
            for answer in asyncio.as_completed(asking):
                with suppress(*BROKER_FAULTS):
                    return await answer
        return None

    def _is_present(self, extract: Extract) -> bool:
        return self._roster.warrant(extract) is Warrant.PRESENT

    def _adopt(self, lineages: Iterable[Lineage]) -> None:
        known = dict(self._roster.lineages)
        for lineage in lineages:
            with suppress(Forged):
                self._roster.learn(lineage)
        if self._roster.lineages != known:
            self.save()

    def save(self) -> None:
        """Saves the roster now, or once another program has let its file go."""
        if not self._try_to_save() and (self._saving is None or self._saving.done()):
            self._saving = asyncio.create_task(self._save_later())

    async def _save_later(self) -> None:
        while not self._try_to_save():  # noqa: ASYNC110
            await asyncio.sleep(_BETWEEN_SAVES)

    def _try_to_save(self) -> bool:
        """Returns false if it is worth another try."""
        try:
            self._roster.save()
        except BlockingIOError:
            return False
        except OSError as error:
            log.warning("the roster could not be saved: %s", error)
        return True


def _is_within(instant: Instant | None, milliseconds: int) -> bool:
    return instant is not None and instant.is_within(milliseconds)


async def _end(questions: Iterable[_Question]) -> None:
    answers = [question.answer for question in questions]
    for answer in answers:
        answer.cancel()
    await asyncio.gather(*answers, return_exceptions=True)
