"""Finds the answer to a question in the evidence that came back for it."""

from typing import TypeVar

from . import records as r
from .clock import GroupClocks, Instant
from .errors import Forged
from .evidence import Evidence
from .wire import Extract

T = TypeVar("T")


class Read:
    """The evidence that came back for a question with a fresh nonce."""

    def __init__(
        self, evidence: Evidence, nonce: bytes, asked: Instant, clocks: GroupClocks | None
    ) -> None:
        self.evidence, self._nonce, self._asked, self._clocks = evidence, nonce, asked, clocks
        self.extracts: dict[int, Extract] = {}
        self.times: dict[int, int] = {}
        self.in_doubt: dict[int, tuple[str, ...]] = {}

    def reading(self, group: int, query: r.Query, kind: type[T]) -> T:
        """The group's answer to `query`, which it made after the question was asked (R3)."""
        for at, record in self.evidence.records.items():
            if at.group != group or not isinstance(record, r.Reading | r.Provisional):
                continue
            is_ours = (record.id.tag, record.id.group, record.query) == (self._nonce, group, query)
            if is_ours and isinstance(record.reading, kind):
                undecided = record.in_doubt if isinstance(record, r.Provisional) else ()
                self.extracts[group], self.times[group] = (
                    self.evidence.extracts[at],
                    self.evidence.time(at),
                )
                self.in_doubt[group] = tuple(map(str, undecided))
                if self._clocks:
                    self._clocks.answered(group, self.times[group], self._asked)
                return record.reading
        raise Forged("the answer is stale, or is to another question")
