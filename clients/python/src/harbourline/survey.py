"""Asks other groups who a group's members are, before believing that group (T3).

Keys that were retired while this client was away can still sign, and would not mention it. If too
few groups answer, it goes on only with a roster that two have confirmed within a day.
"""

import asyncio
import logging
import random
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from typing import NamedTuple

from . import records as r
from .clock import Instant
from .errors import Forged
from .network import Network
from .reading import Read
from .roster import Lineage, Roster, Warrant, lineage_digest
from .tasks import running
from .transport import BROKER_FAULTS, BrokerError, Query
from .wire import Extract

# Groups that are asked, and how many of them must answer.
_ASKED, _NEEDED = 5, 3
# A group that is out of reach costs this once.
_SECONDS = 2.0
# Retired peers may be the first brokers on the list, so a question soon goes to others as well.
_BROKERS_ASKED, _BETWEEN_BROKERS = 12, 0.125
_REFRESH_AFTER_MS, _STALE_AFTER_MS = 60_000, 600_000
# With two, each group has another's word for its members.
_CONFIRMING = 2
_TRUSTED_FOR_MS, _STORE_EVERY_MS = 86_400_000, 3_600_000
log = logging.getLogger("harbourline")
Ask = Callable[[str, Query], Awaitable[Read]]
Testimony = tuple[Extract, tuple[Lineage, ...]]


class _Question(NamedTuple):
    group: int
    asked: Instant
    answer: asyncio.Task[list[Extract]]


class Survey:
    """`ask` gets a URL's answer, with its signatures checked but not who made them."""

    def __init__(self, network: Network, roster: Roster, urls: Sequence[str], ask: Ask) -> None:
        self._network, self._roster, self._urls, self._ask = network, roster, urls, ask
        self._began: Instant | None = None
        # Those that have answered since the last round that counted.
        self._heard: set[int] = set()
        self._round: asyncio.Task[None] | None = None
        # For each group, a question that outlived its round. Its answer counts in a later one.
        self._late: dict[int, _Question] = {}

    def refresh(self) -> None:
        """Starts a round in the background, if one is due."""
        if not self._is_within(_REFRESH_AFTER_MS):
            self._start()

    async def catch_up(self, extracts: Iterable[Extract]) -> None:
        """Makes the roster fit to judge these. Other groups' word on a handover comes first."""
        news = [each.lineage for each in extracts if self._roster.is_news(each.lineage)]
        if news or not self._is_within(_STALE_AFTER_MS):
            await asyncio.wait([self._start()])
            if not self._is_within(_STALE_AFTER_MS):
                raise BrokerError("no second group has confirmed who the members are")
            self._adopt(news)

    async def hear_groups(self, anew: bool) -> None:
        """Has some groups answer, unless they have lately and need not `anew`."""
        if anew:
            await asyncio.wait([self._start()])
        await self.catch_up(())

    async def close(self) -> None:
        if self._round:
            self._round.cancel()
            await asyncio.wait([self._round])
        await _end(self._late.values())

    def _is_within(self, milliseconds: int) -> bool:
        return self._began is not None and self._began.is_within(milliseconds)

    def _start(self) -> asyncio.Task[None]:
        if self._round is None or self._round.done():
            self._round = asyncio.create_task(self._run())
        return self._round

    async def _run(self) -> None:
        began, groups = Instant.now(), len(self._network.assets)
        silent = [group for group in range(groups) if group not in self._heard]
        witnesses = random.sample(silent, min(_ASKED, len(silent)))
        needed = 1 if self._heard else min(_NEEDED, max(_CONFIRMING, len(witnesses) - 1))
        heard = await self._hear(witnesses, needed)
        self._adopt(extract.lineage for extract in heard)
        self._heard |= self._present_groups(heard)
        is_confirmed = len(self._heard) >= min(_CONFIRMING, groups)
        if is_confirmed and not self._roster.is_confirmed_within(_STORE_EVERY_MS):
            self._roster.confirm()
            self._save()
        if heard and self._roster.is_confirmed_within(_TRUSTED_FOR_MS):
            self._began, self._heard = began, set()
            late, self._late = self._late, {}
            await _end(late.values())

    async def _hear(self, witnesses: list[int], needed: int) -> list[Extract]:
        """What is said within one round's time. A slow broker's answer is not thrown away."""
        earlier, self._late, heard = [*self._late.values()], {}, list[Extract]()
        new = [
            _Question(g, Instant.now(), asyncio.create_task(self._in_time(g))) for g in witnesses
        ]
        asking = [it for it in earlier if it.asked.is_within(_REFRESH_AFTER_MS)] + new
        unread = {question.answer for question in asking}
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(_SECONDS):
                    while unread and len(self._present_groups(heard)) < needed:
                        done, unread = await asyncio.wait(unread, return_when="FIRST_COMPLETED")
                        heard += (extract for answer in done for extract in answer.result())
            self._late = {it.group: it for it in reversed(asking) if it.answer in unread}
            return heard
        finally:
            await _end(it for it in earlier + new if it not in self._late.values())

    def _present_groups(self, heard: Iterable[Extract]) -> set[int]:
        return {each.header.group for each in heard if self._is_present(each)}

    async def _in_time(self, group: int) -> list[Extract]:
        with suppress(TimeoutError):
            return await asyncio.wait_for(self._question(group), _REFRESH_AFTER_MS / 1000)
        return []

    async def _question(self, group: int) -> list[Extract]:
        """The group's last answer, if any. One with news may be cut short, so it is asked again."""
        shown: set[bytes] = set()
        while len(shown) <= len(self._network.assets):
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

        async def ask(turn: int, url: str) -> Testimony:
            await asyncio.sleep(turn * _BETWEEN_BROKERS)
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
            self._save()

    def _save(self) -> None:
        try:
            self._roster.save()
        except OSError as error:
            log.warning("the roster could not be saved: %s", error)


async def _end(questions: Iterable[_Question]) -> None:
    answers = [question.answer for question in questions]
    for answer in answers:
        answer.cancel()
    await asyncio.gather(*answers, return_exceptions=True)
