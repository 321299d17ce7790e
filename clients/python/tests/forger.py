"""What a broker can make of extracts, with or without members' keys (docs/protocol/formats.md)."""

import json
from collections.abc import Callable

from blake3 import blake3
from conftest import Dev
from liar import Json, records

import harbourline as hl
from harbourline._native import to_bytes

_HEADER, _REPLACEMENT = 2, 5
_LEAF, _NODE = b"harbourline/1 merkle leaf.......", b"harbourline/1 merkle node......."


def _encoded(*fields: int | bytes) -> bytes:
    """Varints, and bytes after their counts."""

    def one(it: int | bytes) -> bytes:
        if isinstance(it, bytes):
            return one(len(it)) + it
        return bytes([it]) if it < 128 else bytes([it & 127 | 128]) + one(it >> 7)

    return b"".join(map(one, fields))


def _quorum(dev: Dev, domain: int, value: bytes) -> Json:
    """By the first three founders of BTC."""
    message = b"\x0dharbourline/1" + bytes([domain]) + bytes.fromhex(dev.network.id) + value
    return [[seat, hl.Key.load(dev.key(str(seat))).sign(message).hex()] for seat in range(3)]


def _levels(extract: Json) -> list[dict[int, bytes]]:
    """The nodes of the Merkle tree that an extract shows, from its leaves up to its root."""
    levels = [{at: blake3(bytes(data), key=_LEAF).digest() for at, data in extract["records"]}]
    width, proof = extract["header"]["header"]["records"], map(bytes.fromhex, extract["proof"])
    while width > 1:
        level, above = levels[-1], {}
        for at in sorted(level):
            if at ^ 1 < width and at ^ 1 not in level:
                level[at ^ 1] = next(proof)
            pair = level[at & ~1] + level.get(at | 1, b"")
            above[at // 2] = blake3(pair, key=_NODE).digest() if at | 1 < width else pair
        levels.append(above)
        width = (width + 1) // 2
    return levels


def cut(extract: Json, is_kept: Callable[[Json], bool]) -> list[Json]:
    """A valid extract of only some of the records, or none."""
    kept = [
        raw for raw, it in zip(extract["records"], records(extract), strict=True) if is_kept(it)
    ]
    known, proof = {at for at, _ in kept}, []
    for level in _levels(extract):
        proof += [level[at].hex() for at in sorted({it ^ 1 for it in known} - known) if at in level]
        known = {at // 2 for at in known}
    return [extract | {"records": kept, "proof": proof}] if kept else []


def forged(
    dev: Dev, extract: Json, change: Callable[[Json], Json], lineage: Json = (), **fields: int
) -> Json:
    """One of BTC's extracts with its records and header changed, and signed by the founders."""
    new = [[*to_bytes("record", json.dumps(change(it)))] for it in records(extract)]
    extract = extract | {"records": [*zip((at for at, _ in extract["records"]), new, strict=True)]}
    root = _levels(extract)[-1][0]
    header = extract["header"]["header"] | fields | {"epoch": len(lineage), "root": root.hex()}
    numbers = (header[it] for it in ("group", "epoch", "height", "time", "records"))
    signatures = _quorum(dev, _HEADER, _encoded(*numbers, root, bytes.fromhex(header["previous"])))
    return extract | {"header": {"header": header, "signatures": signatures, "lineage": lineage}}


def rival_lineage(dev: Dev, length: int) -> Json:
    """Handovers of BTC's last seat, which only the founders have approved."""

    def handover(epoch: int) -> Json:
        key = hl.Key.generate().public
        member = {"firm": "rival", "key": key, "address": ""}
        approvals = _quorum(
            dev, _REPLACEMENT, _encoded(0, epoch, 3, b"rival", bytes.fromhex(key), b"")
        )
        replacement = {"group": 0, "epoch": epoch, "seat": 3, "member": member}
        return {"replacement": replacement, "approvals": approvals}

    return [handover(epoch) for epoch in range(1, length + 1)]
