"""Verifies extracts: handovers, a quorum's signatures and a Merkle proof."""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from functools import lru_cache
from typing import TypeVar

from blake3 import blake3

from .errors import Forged
from .keys import is_signed
from .network import Domain, Network
from .postcard import Decoder, decode_as
from .records import Record, Sent
from .steps import Decided, Fill, Message
from .wire import Digest, Extract, Handover, Header, Leaf, Quorum, Ref

T = TypeVar("T")
_LEAF = b"harbourline/1 merkle leaf......."
_NODE = b"harbourline/1 merkle node......."
_SEATS = 4
_MOST_HANDOVERS = 256
_MOST_MEMBER_BYTES = 512
_MOST_RECORD_BYTES = 4 << 20
_CACHED_HEADERS = 4096


def merkle_root(count: int, records: Sequence[tuple[int, bytes]], proof: Iterable[bytes]) -> bytes:
    """The root of a tree of `count` leaves that has these records, if the proof is just enough."""
    indices = [index for index, _ in records]
    if not indices or indices != sorted(set(indices)) or indices[-1] >= count:
        raise Forged("an extract's indices are out of order or range")
    level = {index: blake3(record, key=_LEAF).digest() for index, record in records}
    siblings = iter(proof)
    while count > 1:
        parents = {}
        for index, digest in level.items():
            if index ^ 1 >= count:
                parents[index // 2] = digest
            elif index // 2 not in parents:
                sibling = level.get(index ^ 1) or next(siblings, None)
                if sibling is None:
                    raise Forged("a Merkle proof is too short")
                pair = sibling + digest if index % 2 else digest + sibling
                parents[index // 2] = blake3(pair, key=_NODE).digest()
        level, count = parents, (count + 1) // 2
    if next(siblings, None) is not None:
        raise Forged("a Merkle proof is too long")
    return level[0]


def _check_quorum(keys: Sequence[bytes], message: bytes, votes: Quorum) -> None:
    if not votes[0][0] < votes[1][0] < votes[2][0] < _SEATS:
        raise Forged("a quorum's seats do not ascend")
    if not all(is_signed(keys[seat], message, signature) for seat, signature in votes):
        raise Forged("a member's signature does not verify")


class Evidence:
    """Verified records, by place."""

    def __init__(self, verifier: "Verifier") -> None:
        self.verifier, self.is_whole = verifier, True
        # An over-faulted group can sign two records for one place, so every message is kept.
        self.messages: dict[Ref, list[tuple[Extract, Message]]] = {}
        self.records: dict[Ref, Record] = {}
        self.extracts: dict[Ref, Extract] = {}
        self._enclosed: dict[Extract, list[tuple[Extract, Message]]] = {}

    def said(self) -> list[tuple[Extract, Message]]:
        return [each for versions in self.messages.values() for each in versions]

    def enclosed_in(self, message: Message) -> list[tuple[Extract, Message]]:
        """What the valid extracts in a `Decided` say. Each is checked only once."""
        if not (isinstance(message, Fill) and isinstance(message.step, Decided)):
            return []
        for extract in message.step.pledges:
            if extract not in self._enclosed:
                try:
                    self._enclosed[extract] = self.verifier.verify([extract]).said()
                except Forged:
                    self._enclosed[extract] = []
        return [each for extract in message.step.pledges for each in self._enclosed[extract]]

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

    def add(self, extract: Extract) -> None:
        """Raises `Forged` unless the extract is valid."""
        self.verifier.check(extract)
        self.add_checked(extract, [signed_record(encoded) for _, encoded in extract.records])

    def add_checked(self, extract: Extract, records: Sequence[Record | None]) -> None:
        """`records` are those of a valid extract, decoded."""
        header = extract.header
        for (index, _), record in zip(extract.records, records, strict=True):
            at = Ref(header.group, header.height, index)
            if record is None:
                self.is_whole, self.verifier.is_out_of_date = False, True
                continue
            self.records[at], self.extracts[at] = record, extract
            if isinstance(record, Sent):
                self.messages.setdefault(at, []).append((extract, record.message))


def signed_record(encoded: bytes) -> Record | None:
    """`None` for a record of newer rules, or one that only an over-faulted group would sign."""
    with suppress(Forged):
        if len(encoded) <= _MOST_RECORD_BYTES:
            record: Record = decode_as(Record, encoded)
            return record
    return None


class UnknownGroup(Forged):
    """Unless that group proves to have joined (L7)."""


class Verifier:
    """Checks extracts against a genesis file, and recent signatures only once."""

    def __init__(self, network: Network) -> None:
        self.network, self.is_out_of_date = network, False
        self.check_header = lru_cache(_CACHED_HEADERS)(self._check_new_header)
        self.members = lru_cache(2 * len(network.assets))(self._follow_lineage)

    def verify(self, extracts: Iterable[Extract]) -> Evidence:
        """Raises `Forged` unless every extract is valid, and all their records decode."""
        evidence = Evidence(self)
        for extract in extracts:
            evidence.add(extract)
        if not evidence.is_whole:
            raise Forged("a signed record does not decode; this library may need an upgrade")
        return evidence

    def check(self, extract: Extract) -> None:
        """Raises `Forged` unless a quorum has signed the extract's records."""
        header = extract.header
        self.check_header(header, extract.signatures, extract.lineage)
        if merkle_root(header.records, extract.records, extract.proof) != header.root:
            raise Forged("records do not belong to their header")

    def decode(self, data: bytes) -> Extract:
        """Checks the header before it decodes the rest, which that bounds."""
        parts = Decoder(data)
        header, signatures = parts.take(Header), parts.take(Quorum)
        lineage = parts.take_list(Handover, _MOST_HANDOVERS)
        self.check_header(header, signatures, lineage)
        records = parts.take_list(Leaf, header.records)
        proof = parts.take_list(Digest, header.records)
        parts.finish()
        return Extract(header, signatures, lineage, records, proof)

    def _check_new_header(
        self, header: Header, signatures: Quorum, lineage: tuple[Handover, ...]
    ) -> None:
        if header.group not in self.network.assets:
            raise UnknownGroup("a header names an unknown group")
        if header.epoch != len(lineage):
            raise Forged("a header names the wrong epoch")
        message = self.network.message(Domain.HEADER, header)
        _check_quorum(self.members(header.group, lineage), message, signatures)

    def _follow_lineage(self, group: int, lineage: tuple[Handover, ...]) -> list[bytes]:
        if group not in self.network.assets:
            raise Forged("a handover names an unknown group")
        keys = [member.key for member in self.network.assets[group].founded.members]
        for epoch, handover in enumerate(lineage, 1):
            change = handover.replacement
            others = keys[: change.seat] + keys[change.seat + 1 :]
            in_turn = (change.group, change.epoch) == (group, epoch) and change.seat < _SEATS
            if not in_turn or change.member.key in others:
                raise Forged("a handover is out of turn, or gives a key two seats")
            text = (change.member.firm + change.member.address).encode()
            if epoch > _MOST_HANDOVERS or len(text) > _MOST_MEMBER_BYTES:
                raise Forged("a handover is past a size limit")
            message = self.network.message(Domain.REPLACEMENT, change)
            _check_quorum(keys, message, handover.approvals)
            keys[change.seat] = change.member.key
        return keys
