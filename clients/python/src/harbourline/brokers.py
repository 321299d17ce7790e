"""Asks brokers in turn until one proves its answer."""

import asyncio
import base64
import copy
import logging
import math
import os
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Mapping, Sequence
from contextlib import asynccontextmanager
from functools import partial
from typing import Any, Self, TypeVar
from urllib.parse import urlsplit

from . import records as r
from .clock import GroupClocks, Instant
from .errors import BadRequest, Forged, NotKept, Private, Unavailable
from .evidence import Evidence, Verifier
from .keys import Key
from .network import Network
from .passes import Passes
from .reading import Read
from .roster import Roster
from .survey import Survey
from .tasks import in_turns
from .transport import BROKER_FAULTS, BrokerError, Query, Transport
from .vouching import Vouching
from .wire import Extract, Header

T = TypeVar("T")
FIRST_PAUSE, LONGEST_PAUSE = 0.05, 1.0
# Seconds after which an action that cannot reach its group ends, with the cause.
EXPLAIN_AFTER = 9.0
_MOST_AT_ONCE = 4
_NOT_KEPT = ("not_found", "pruned")
log = logging.getLogger("harbourline")


class Brokers:
    """The brokers, best first."""

    def __init__(
        self, network: Network, urls: Sequence[str], timeout: float, patience: float
    ) -> None:
        self.urls: list[str] = []
        self.network, self.patience, self._last_fault = network, patience, "none answered"
        self.configure(urls, timeout)
        self.transport, self.clocks, self.verifier = Transport(), GroupClocks(), Verifier(network)
        self._passes: Passes | None = None
        self._roster = Roster(self.verifier)
        self._survey = Survey(network, self._roster, self.urls, self._ask_about_members)
        self._vouching = Vouching(network, self._roster, self._true_digest)

    def read_as(self, key: Key, account: bytes | None) -> None:
        """Shows `key`'s pass with each call about an account. A test network needs none."""
        if not self.network.genesis.test_network:
            hear_groups = partial(self._survey.catch_up, ())
            self._passes = Passes(self.network, self.transport, (key, account), hear_groups)
            self.transport.passes = self._passes

    def configure(self, urls: Sequence[str], timeout: float) -> None:
        given = list(dict.fromkeys(url.rstrip("/") for url in urls))
        if not given or any(urlsplit(url).scheme not in ("http", "https") for url in given):
            raise BadRequest("brokers must be a list of one or more http:// or https:// URLs")
        if not (timeout > 0 and self.patience > 0):
            raise BadRequest("timeout and patience must be above zero")
        if set(given) != set(self.urls):
            self.urls[:] = given
        self.timeout = timeout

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

    def demote(self, url: str, why: object) -> str:
        """Makes `url` the last choice, and returns a description of its fault."""
        self.urls.sort(key=lambda other: other == url)
        self._last_fault = fault = f"{url}: {type(why).__name__}: {why}"
        log.log(logging.WARNING if isinstance(why, Forged) else logging.INFO, "%s", fault)
        return fault

    async def close(self) -> None:
        await self._survey.close()
        await self.transport.close()

    async def verify(self, answer: Mapping[str, Any], into: Evidence | None = None) -> Evidence:
        """The answer's evidence. The JSON around it is never believed."""
        extracts = await self._extracts(answer)
        await self.confirm(extracts)
        for extract in extracts:
            header, heights = extract.header, self.clocks.heights
            self.clocks.reached(header.group, header.time)
            if not header.is_countersigned:
                heights[header.group] = max(heights[header.group], header.height)
        return await self._evidence(extracts, into)

    async def confirm(self, extracts: Sequence[Extract]) -> None:
        """Raises unless each group's present members stand behind these signed headers."""
        await self._survey.catch_up(extracts)
        await self._vouching.check(extracts)

    async def _extracts(self, answer: Mapping[str, Any]) -> list[Extract]:
        texts = answer.get("evidence")
        if not isinstance(texts, list):
            raise Forged("the answer has no evidence")
        return [self.verifier.decode(_from_base64(text)) async for text in in_turns(texts)]

    async def _evidence(self, extracts: Sequence[Extract], into: Evidence | None) -> Evidence:
        evidence = into or Evidence(self.verifier)
        async for extract in in_turns(extracts):
            evidence.add(extract)
        return evidence

    async def read(
        self, path: str, query: Query, use: Callable[[Read], T], body: object = None
    ) -> T:
        """What `use` makes of the first answer for which it does not raise `Forged`."""

        async def attempt(url: str) -> T:
            return use(await self.ask(url + path, query, body))

        return await self.race(attempt)

    async def ask(
        self, url: str, query: Query, body: object = None, into: Evidence | None = None
    ) -> Read:
        """Puts a question to one broker, under a fresh nonce."""
        nonce, asked = os.urandom(16), Instant.now()
        answer = await self.transport.call(url, {**query, "nonce": nonce.hex()}, body)
        return Read(await self.verify(answer, into), nonce, asked, self.clocks)

    async def _ask_about_members(self, url: str, query: Query) -> Read:
        """As `ask`, but the caller judges who signed."""
        nonce = os.urandom(16)
        answer = await self.transport.call(url, {**query, "nonce": nonce.hex()})
        evidence = await self._evidence(await self._extracts(answer), None)
        return Read(evidence, nonce, Instant.now(), self._passes.clocks if self._passes else None)

    async def _true_digest(self, header: Header) -> bytes | None:
        group, height = header.group, header.height
        query: Query = {"asset": self.network.assets[group].symbol, "height": height}

        async def attempt(url: str) -> bytes | None:
            read = await self._ask_about_members(url + "/v1/header", query)
            digest = read.reading(group, r.HeaderQuery(height), r.HeaderReading).digest
            await self._survey.catch_up([read.extracts[group]])
            if self._roster.retired([read.extracts[group]]):
                raise Forged("it is signed by keys that have been retired")
            return digest

        return None if header.is_countersigned else await self.race(attempt)

    async def race(self, attempt: Callable[[str], Awaitable[T]]) -> T:
        """Runs `attempt` at the best broker, and at the next whenever one fails or is slow."""
        running: dict[asyncio.Future[T], str] = {}
        fault, failures, denials = "none answered", 0, Counter[str]()
        barred: set[str] = set()
        deadline = time.monotonic() + self.timeout
        self.transport.check_home()
        self._survey.refresh()
        try:
            while (left := deadline - time.monotonic()) > 0:
                if not any(task.done() for task in running):
                    self._start_next(attempt, running)
                # Patience doubles with each copy, since more copies only slow a busy group.
                done = await _first(running, min(left, self.patience * 2 ** (len(running) - 1)))
                for task in done:
                    url, error = running.pop(task), task.exception()
                    if not isinstance(error, BROKER_FAULTS):
                        self.urls.sort(key=lambda other: other != url)
                        return task.result()
                    if isinstance(error, BrokerError) and error.code == "private":
                        barred.add(url)
                        if len(barred) >= min(2, len(self.urls)):
                            raise Private(f"this key may not read that ({url}: {error})")
                    fault, failures = self.demote(url, error), failures + 1
                    if isinstance(error, BrokerError) and error.code in _NOT_KEPT:
                        denials[url] += 1
                if all(denials[url] > 1 for url in self.urls):
                    break
                # A broker that denies is well, so only a whole round of denials earns a pause.
                goes_on = failures == denials.total() and failures % len(self.urls)
                if done and failures + len(running) >= len(self.urls) and not goes_on:
                    await _first(running, min(left, FIRST_PAUSE * failures, LONGEST_PAUSE))
            if self.verifier.is_out_of_date:
                fault += "; a group has signed records that this library cannot read, so upgrade it"
            if denials:
                raise NotKept(f"no broker has that part of the history ({fault})")
            raise Unavailable(f"no verified answer in {self.timeout:g} s ({fault})")
        finally:
            for task in running:
                if not task.cancel() and not task.cancelled():
                    task.exception()

    def _start_next(
        self, attempt: Callable[[str], Awaitable[T]], running: dict[asyncio.Future[T], str]
    ) -> None:
        url = next((url for url in self.urls if url not in running.values()), None)
        if url is None:
            return
        if len(running) >= _MOST_AT_ONCE:
            oldest = next(iter(running))
            oldest.cancel()
            self.demote(running.pop(oldest), TimeoutError())
        running[asyncio.ensure_future(attempt(url))] = url


async def _first(tasks: Collection[asyncio.Future[T]], seconds: float) -> set[asyncio.Future[T]]:
    """Waits until a task is done, or for `seconds`."""
    if not tasks:
        await asyncio.sleep(seconds)
        return set()
    return (await asyncio.wait(tasks, timeout=seconds, return_when=asyncio.FIRST_COMPLETED))[0]


def _from_base64(text: Any) -> bytes:
    try:
        return base64.b64decode(text, validate=True)
    except (TypeError, ValueError):
        raise Forged("the answer's evidence is not base64") from None
