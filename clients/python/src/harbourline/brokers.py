"""Asks brokers in turn until one proves its answer."""

import asyncio
import base64
import json
import logging
import os
import time
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from typing import Any, TypeVar
from urllib.parse import urlsplit

import aiohttp

from .errors import BadRequest, Forged, Unavailable
from .evidence import Evidence, Verifier
from .network import Network
from .postcard import decode
from .records import Query, Reading
from .wire import Extract

T = TypeVar("T")
MOST_BYTES = 64 << 20
FIRST_PAUSE, LONGEST_PAUSE = 0.05, 1.0
_MOST_AT_ONCE = 4
log = logging.getLogger("harbourline")


class BrokerError(Exception):
    """A broker's word that a call failed, which proves nothing."""

    def __init__(self, error: Any) -> None:
        super().__init__(f"{error!r:.200}")
        self.code = error.get("code") if isinstance(error, dict) else None


BROKER_FAULTS = (BrokerError, Forged, aiohttp.ClientError, OSError)


def parse_answer(text: str | bytes | bytearray) -> dict[str, Any]:
    try:
        answer = json.loads(text)
    except (ValueError, RecursionError):
        raise BrokerError("the answer is not JSON") from None
    if not isinstance(answer, dict):
        raise BrokerError("the answer is not an object")
    if "error" in answer:
        raise BrokerError(answer["error"])
    return answer


class Brokers:
    """The brokers, best first, and each group's time as its certified headers show it (G5)."""

    def __init__(
        self, network: Network, urls: Sequence[str], timeout: float, patience: float
    ) -> None:
        self.urls = list(dict.fromkeys(url.rstrip("/") for url in urls))
        if not urls or any(urlsplit(url).scheme not in ("http", "https") for url in self.urls):
            raise BadRequest("brokers must be a list of one or more http:// or https:// URLs")
        if not (timeout > 0 and patience > 0):
            raise BadRequest("timeout and patience must be above zero")
        self.network, self.timeout, self.patience = network, timeout, patience
        self._verifier = Verifier(network)
        self._offsets: dict[int, int] = {}
        self._session: aiohttp.ClientSession | None = None

    @property
    def session(self) -> aiohttp.ClientSession:
        if self._session is None:
            connector = aiohttp.TCPConnector(limit=0, keepalive_timeout=5)
            self._session = aiohttp.ClientSession(connector=connector, auto_decompress=False)
            self._session.headers["Accept-Encoding"] = "identity"
        return self._session

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()

    def group_time(self, group: int) -> int | None:
        """`None` until the group has answered a read."""
        offset = self._offsets.get(group)
        return None if offset is None else offset + _monotonic_ms()

    def demote(self, url: str, why: object) -> str:
        """Makes `url` the last choice, and returns a description of its fault."""
        self.urls.sort(key=lambda other: other == url)
        fault = f"{url}: {type(why).__name__}: {why}"
        log.log(logging.WARNING if isinstance(why, Forged) else logging.INFO, "%s", fault)
        return fault

    def verify(self, answer: Mapping[str, Any]) -> Evidence:
        """The answer's evidence. The JSON around it is never believed."""
        try:
            encoded = [base64.b64decode(text, validate=True) for text in answer["evidence"]]
        except (KeyError, TypeError, ValueError):
            raise Forged("the answer has no readable evidence") from None
        extracts = [decode(Extract, data) for data in encoded]
        evidence, now = self._verifier.verify(extracts), _monotonic_ms()
        for header in (extract.header for extract in extracts):
            if header.group in self._offsets:
                self._offsets[header.group] = max(self._offsets[header.group], header.time - now)
        return evidence

    async def call(
        self, url: str, path: str, query: Mapping[str, str | int], body: object = None
    ) -> dict[str, Any]:
        """One HTTP call to one broker. Its answer is not yet verified."""
        method, text = "GET" if body is None else "POST", bytearray()
        async with self.session.request(
            method, url + path, params=query, json=body, allow_redirects=False
        ) as response:
            async for chunk in response.content.iter_any():
                text += chunk
                if len(text) > MOST_BYTES:
                    raise BrokerError("the answer is too large")
        return parse_answer(text)

    async def read(
        self,
        path: str,
        query: Mapping[str, str | int],
        use: Callable[["Read"], T],
        body: object = None,
    ) -> T:
        """What `use` makes of the first answer for which it does not raise `Forged`."""

        async def attempt(url: str) -> T:
            nonce, asked = os.urandom(16), _monotonic_ms()
            answer = await self.call(url, path, {**query, "nonce": nonce.hex()}, body)
            read = Read(self.verify(answer), nonce)
            result, now = use(read), _monotonic_ms()
            for group, said in read.times.items():
                self._offsets[group] = min(self._offsets.get(group, said - now), said - asked)
            return result

        return await self.race(attempt)

    async def race(self, attempt: Callable[[str], Awaitable[T]]) -> T:
        """Runs `attempt` at the best broker, and at the next whenever one fails or is slow."""
        running: dict[asyncio.Future[T], str] = {}
        fault, failures = "none answered", 0
        deadline = time.monotonic() + self.timeout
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
                    fault, failures = self.demote(url, error), failures + 1
                if done and failures + len(running) >= len(self.urls):
                    await _first(running, min(left, FIRST_PAUSE * failures, LONGEST_PAUSE))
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


class Read:
    """The evidence that came back for a question with a fresh nonce."""

    def __init__(self, evidence: Evidence, nonce: bytes) -> None:
        self.evidence, self._nonce = evidence, nonce
        self.times: dict[int, int] = {}

    def reading(self, group: int, query: Query, kind: type[T]) -> T:
        """The group's answer to `query`, which it made after the question was asked (R3)."""
        for at, record in self.evidence.of(group, Reading):
            is_ours = (record.id.tag, record.id.group, record.query) == (self._nonce, group, query)
            if is_ours and isinstance(record.reading, kind):
                self.times[group] = self.evidence.time(at)
                return record.reading
        raise Forged("the answer is stale, or is to another question")


async def _first(tasks: Collection[asyncio.Future[T]], seconds: float) -> set[asyncio.Future[T]]:
    """Waits until a task is done, or for `seconds`."""
    if not tasks:
        await asyncio.sleep(seconds)
        return set()
    return (await asyncio.wait(tasks, timeout=seconds, return_when=asyncio.FIRST_COMPLETED))[0]


def _monotonic_ms() -> int:
    return time.monotonic_ns() // 1_000_000
