"""Turns an answer into evidence, without holding up the event loop however large that is."""

import asyncio
import base64
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, TypeVar

from .errors import Forged
from .evidence import Evidence, Verifier, signed_record
from .records import Record, Sent
from .tasks import in_turns
from .wire import Extract

T = TypeVar("T")
# The densest bytes of this length take some tens of milliseconds.
_MOST_BYTES_ON_THE_LOOP = 64 << 10


class Decoding:
    """Large parts go to one thread, so a call that is given up leaves at most one under way."""

    def __init__(self, verifier: Verifier) -> None:
        self._verifier = verifier
        self._thread: ThreadPoolExecutor | None = None

    def close(self) -> None:
        if self._thread:
            self._thread.shutdown(wait=False)
            self._thread = None

    async def extracts(self, answer: Mapping[str, Any]) -> list[Extract]:
        texts = answer.get("evidence")
        if not isinstance(texts, list):
            raise Forged("the answer has no evidence")
        return [
            await self._run(len(data), partial(self._verifier.decode, data))
            async for data in in_turns(map(_from_base64, texts))
        ]

    async def evidence(self, extracts: Sequence[Extract], into: Evidence | None = None) -> Evidence:
        evidence = into or Evidence(self._verifier)
        async for extract in in_turns(extracts):
            hashed = 32 * (len(extract.records) + len(extract.proof))
            await self._run(hashed, partial(self._verifier.check, extract))
            records = [
                await self._run(len(data), partial(_record, evidence, data))
                async for _, data in in_turns(extract.records)
            ]
            evidence.add_checked(extract, records)
        return evidence

    async def _run(self, size: int, work: Callable[[], T]) -> T:
        if size <= _MOST_BYTES_ON_THE_LOOP:
            return work()
        self._thread = self._thread or ThreadPoolExecutor(1, "harbourline-decoding")
        return await asyncio.wrap_future(self._thread.submit(work))


def _record(evidence: Evidence, data: bytes) -> Record | None:
    """What it encloses is decoded with it, since a certificate's check gives way to no task."""
    record = signed_record(data)
    if isinstance(record, Sent):
        evidence.enclosed_in(record.message)
    return record


def _from_base64(text: Any) -> bytes:
    try:
        return base64.b64decode(text, validate=True)
    except (TypeError, ValueError):
        raise Forged("the answer's evidence is not base64") from None
