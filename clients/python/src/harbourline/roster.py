"""What is known of each group's handovers, and what a signed header is worth in that light."""

import base64
import json
import os
import sys
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import asdict
from enum import Enum, auto
from pathlib import Path
from typing import Any

from . import records as r
from .clock import Instant
from .errors import BadRequest, Forged
from .evidence import Verifier
from .network import Network
from .postcard import encode
from .wire import Extract, Handover, Header, Member, Newcomer, Replacement

Lineage = tuple[Handover, ...]


class Warrant(Enum):
    """What a header with valid signatures is worth (T2)."""

    # All of its signers still hold their seats.
    PRESENT = auto()
    # It may be true history, or made up since.
    RETIRED = auto()
    # Its signers were never the group's members.
    RIVAL = auto()


class Roster:
    """Each group's lineage. It is only ever extended (T1), and shared on disk with the CLI."""

    def __init__(self, verifier: Verifier) -> None:
        self._verifier, self._network = verifier, verifier.network
        self.lineages: dict[int, Lineage] = {}
        # When over half of the groups were last asked what they know, in ms since 1970 (T3).
        self.confirmed_at: int | None = None
        # The same by the clock that is never set back, if that was in this run.
        self._confirmed_since: int | None = None
        self._charters_read = 0
        self._load()

    def confirm(self, asked: Instant) -> None:
        self._confirmed_since, self.confirmed_at = asked

    def is_confirmed_within(self, milliseconds: int) -> bool:
        now, since = Instant.now(), self._confirmed_since
        if self.confirmed_at is None:
            return False
        by_wall = now.wall - self.confirmed_at
        if since is None:
            return 0 <= by_wall < milliseconds
        return max(by_wall, now.monotonic - since) < milliseconds

    def is_news(self, lineage: Lineage) -> bool:
        known = self.lineages.get(lineage[0].replacement.group, ()) if lineage else ()
        return len(lineage) > len(known) and not _are_rivals(known, lineage)

    def learn(self, lineage: Lineage) -> None:
        """Adopts a lineage that extends the known one. Raises `Forged` if that does not verify."""
        if self.is_news(lineage):
            group = lineage[0].replacement.group
            self._verifier.members(group, lineage)
            self.lineages[group] = lineage

    def _joined_in(self, reading: Extract) -> Iterator[r.Admission]:
        if reading.header.group < self._network.genesis.founders:
            for record in self._verifier.verify([reading]).records.values():
                match record:
                    case r.Reading(reading=r.NextNewcomer(r.Admission() as joined)):
                        yield joined

    def learn_charter(self, newcomer: Newcomer, readings: Iterable[Extract]) -> bool:
        """Adopts a newcomer that more founding groups certify than may be over-faulted (L7)."""
        network, group = self._network, newcomer.group
        told = [(it, j) for it in readings for j in self._joined_in(it) if j.newcomer == newcomer]
        by_group = {reading.header.group: reading for reading, _ in told}
        needed = network.genesis.readings_in_a_charter
        if len(by_group) < needed or not network.learn_asset(group, newcomer.asset):
            return False
        network.charters.setdefault(group, [*by_group.values()][:needed])
        for _, joined in told:
            with suppress(Forged):
                self.learn(joined.lineage)
        network.first_lineages.setdefault(group, self.lineages.get(group, ()))
        return True

    def warrant(self, extract: Extract) -> Warrant:
        group, lineage = extract.header.group, extract.lineage
        known = max(
            self.lineages.get(group, ()), self._network.first_lineages.get(group, ()), key=len
        )
        if _are_rivals(known, lineage):
            return Warrant.RIVAL
        if len(lineage) >= len(known):
            return Warrant.PRESENT
        now, then = (self._verifier.members(group, steps) for steps in (known, lineage))
        is_present = all(now[seat] == then[seat] for seat, _ in extract.signatures)
        return Warrant.PRESENT if is_present else Warrant.RETIRED

    def retired(self, extracts: Iterable[Extract]) -> set[Header]:
        """The headers that a retired key has signed. Raises `Forged` for a rival's."""
        warrants = [(extract.header, self.warrant(extract)) for extract in extracts]
        if any(warrant is Warrant.RIVAL for _, warrant in warrants):
            raise Forged("it is signed by keys that were never the group's members")
        return {header for header, warrant in warrants if warrant is Warrant.RETIRED}

    def save(self) -> None:
        """Durably adds what it knows beyond the file. It never waits for another program.

        If one has the file's lock, this raises `BlockingIOError`.
        """
        path = self._network.roster_file
        if path is None or not (self.lineages or self.confirmed_at):
            return
        path.parent.mkdir(parents=True, exist_ok=True)
        with _locked(path):
            confirmed = len(self._network.charters)
            stored = Roster(self._verifier)
            news = [*filter(stored.is_news, self.lineages.values())]
            is_whole = confirmed == len(self._network.charters)
            at = (self.confirmed_at if is_whole else None) or stored.confirmed_at
            if news or at != stored.confirmed_at or stored._charters_read < confirmed:
                for lineage in news:
                    stored.learn(lineage)
                _replace(path, _to_json(self._network, stored.lineages, at))

    def _load(self) -> None:
        path = self._network.roster_file
        if path is None or not path.exists():
            return
        try:
            contents = json.loads(path.read_bytes())
            if contents["network"] == self._network.id:
                texts = map(base64.b64decode, contents.get("charters", ()))
                readings = self._verifier.signatures.decode([*texts])
                for newcomer in {it.newcomer for each in readings for it in self._joined_in(each)}:
                    self._charters_read += self.learn_charter(newcomer, readings)
                for lineage in contents["lineages"]:
                    self.learn(tuple(map(_handover, lineage)))
                self.confirmed_at = int(contents.get("confirmed_at") or 0) or None
        except (ValueError, LookupError, TypeError, Forged) as error:
            raise BadRequest(f"{path} is not a roster that verifies: {error!r}") from error


def _are_rivals(one: Lineage, other: Lineage) -> bool:
    return any(a.replacement != b.replacement for a, b in zip(one, other, strict=False))


def _handover(row: Any) -> Handover:
    change, member = row["replacement"], row["replacement"]["member"]
    change["member"] = Member(**member | {"key": bytes.fromhex(member["key"])})
    one, two, three = ((seat, bytes.fromhex(signature)) for seat, signature in row["approvals"])
    return Handover(Replacement(**change), (one, two, three))


def _to_json(network: Network, lineages: dict[int, Lineage], confirmed_at: int | None) -> str:
    rows = [[*map(asdict, lineages[group])] for group in sorted(lineages)]
    contents: dict[str, object] = {
        "network": network.id,
        "lineages": rows,
        "confirmed_at": confirmed_at,
    }
    if readings := network.charter_readings():
        contents["charters"] = [base64.b64encode(encode(each)).decode() for each in readings]
    return json.dumps(contents, indent=2, default=bytes.hex)


@contextmanager
def _locked(path: Path) -> Iterator[None]:
    """Holds the file's lock, and then syncs its directory, where the system has such things."""
    if sys.platform == "win32":
        yield
        return
    import fcntl

    lock = os.open(path.with_suffix(".lock"), os.O_RDONLY | os.O_CREAT, 0o644)
    directory = os.open(path.parent, os.O_RDONLY)
    try:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        yield
        os.fsync(directory)
    finally:
        # Closing would leave it locked if another thread has forked meanwhile.
        fcntl.flock(lock, fcntl.LOCK_UN)
        os.close(lock)
        os.close(directory)


def _replace(path: Path, text: str) -> None:
    with tempfile.NamedTemporaryFile("w", dir=path.parent, delete=False) as draft:
        draft.write(text + "\n")
        draft.flush()
        os.fsync(draft.fileno())
    os.chmod(draft.name, 0o644)
    os.replace(draft.name, path)
