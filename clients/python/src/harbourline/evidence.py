"""Verified records, and what they prove together."""

from collections.abc import Iterable, Iterator, Sequence
from functools import lru_cache
from typing import TypeVar

from . import _native
from .errors import Forged
from .network import Network
from .records import Record, TapeEntry
from .steps import FillId
from .wire import Action, Extract, Id, Ref, struct

T = TypeVar("T")


@struct
class Finding:
    """What the records at `places` show in a dispute. A trade is its id and its fill's place."""

    holds: bool
    owner: bytes | None
    action: Action | None
    places: tuple[Ref, ...]
    trades: tuple[tuple[str, Ref], ...]
    tape: tuple[TapeEntry, ...]
    claimants_fills: tuple[FillId, ...]
    still_open: Ref | None
    in_doubt: tuple[FillId, ...]


class Evidence:
    """Verified records, by place. `said` has where each action's own group gives its outcome."""

    def __init__(self, verifier: "Verifier") -> None:
        self.verifier, self.is_whole = verifier, True
        self.proofs = _native.Evidence(verifier.signatures)
        self.records: dict[Ref, Record] = {}
        self.extracts: dict[Ref, Extract] = {}
        self.said: dict[Id, list[Ref]] = {}

    def get(self, at: Ref, kind: type[T]) -> T:
        record = self.records.get(at)
        if not isinstance(record, kind):
            raise Forged(f"the evidence has no {kind.__name__} record at {at}")
        return record

    def of(self, group: int, kind: type[T]) -> Iterator[tuple[Ref, T]]:
        """The records of one kind that `group` signed."""
        for at, record in self.records.items():
            if at.group == group and isinstance(record, kind):
                yield at, record

    def time(self, at: Ref) -> int:
        return self.extracts[at].header.time

    def note(self, extract: Extract, records: Sequence[tuple[Ref, Record, Id | None]]) -> None:
        """Takes what `proofs` gave for `extract`, which leaves out any record of newer rules."""
        if len(records) < len(extract.records):
            self.is_whole, self.verifier.is_out_of_date = False, True
        for at, record, ended in records:
            self.records[at], self.extracts[at] = record, extract
            if ended and at not in (places := self.said.setdefault(ended, [])):
                places.append(at)


class Verifier:
    """Checks extracts against a genesis file, and recent signatures only once."""

    def __init__(self, network: Network) -> None:
        self.network, self.is_out_of_date = network, False
        self.signatures = _native.Verifier(network.genesis)
        self.members = lru_cache(2 * len(network.assets))(self.signatures.members)

    def verify(self, extracts: Iterable[Extract]) -> Evidence:
        """Raises `Forged` unless every extract is valid, and all their records decode."""
        evidence = Evidence(self)
        for extract in extracts:
            evidence.note(extract, evidence.proofs.add(extract))
        if not evidence.is_whole:
            raise Forged("a signed record does not decode; this library may need an upgrade")
        return evidence
