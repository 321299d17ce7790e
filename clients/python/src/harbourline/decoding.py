"""Turns an answer into evidence, without holding up the event loop however large that is."""

import asyncio
import base64
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, TypeVar

from .errors import Forged
from .evidence import Evidence, Verifier
from .tasks import in_turns
from .wire import Extract

T = TypeVar("T")
# The densest bytes of this length take some tens of milliseconds.
_MOST_BYTES_ON_THE_LOOP = 64 << 10
_CHECKED_TOGETHER = 32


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
        texts, decode = answer.get("evidence"), self._verifier.signatures.decode
        if not isinstance(texts, list):
            raise Forged("the answer has no evidence")
        extracts = list[Extract]()
        async for start in in_turns(range(0, len(texts), _CHECKED_TOGETHER)):
            encoded = [*map(_from_base64, texts[start : start + _CHECKED_TOGETHER])]
            extracts += await self._run(sum(map(len, encoded)), partial(decode, encoded))
        return extracts

    async def evidence(self, extracts: Sequence[Extract], into: Evidence | None = None) -> Evidence:
        evidence = into or Evidence(self._verifier)
        async for extract in in_turns(extracts):
            size = sum(32 + len(data) for _, data in extract.records) + 32 * len(extract.proof)
            evidence.note(extract, await self._run(size, partial(evidence.proofs.add, extract)))
        return evidence

    async def _run(self, size: int, work: Callable[[], T]) -> T:
        if size <= _MOST_BYTES_ON_THE_LOOP:
            return work()
        self._thread = self._thread or ThreadPoolExecutor(1, "harbourline-decoding")
        return await asyncio.wrap_future(self._thread.submit(work))


def _from_base64(text: Any) -> bytes:
    try:
        return base64.b64decode(text, validate=True)
    except (TypeError, ValueError):
        raise Forged("the answer's evidence is not base64") from None
