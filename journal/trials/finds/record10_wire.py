"""The few binary forms that record10-check needs, written from docs/protocol/formats.md."""

from __future__ import annotations

import base64
from typing import Any

from blake3 import blake3

SIDES = ("buy", "sell")


class Bytes:
    def __init__(self, raw: bytes) -> None:
        self.raw, self.at = raw, 0

    def int(self) -> Any:
        value = shift = 0
        while True:
            byte = self.raw[self.at]
            self.at += 1
            value |= (byte & 127) << shift
            if byte < 128:
                return value
            shift += 7

    def ints(self, count: Any) -> list[Any]:
        return [self.int() for _ in range(count)]

    def blob(self) -> bytes:
        length = self.int()
        self.at += length
        return self.raw[self.at - length:self.at]

    def mark(self) -> None:
        self.at += 10

    def id(self) -> str:
        admit_by, group = self.ints(2)
        return f"{group}-{admit_by}-{self.blob().hex()}"

    def fill(self) -> str:
        return f"{self.int()}-{self.int()}"

    def ticket(self) -> tuple[str, Any]:
        return SIDES[self.int()], self.int()

    def placing(self) -> str:
        id = self.id()
        self.blob(), self.mark()
        self.ints(2 + 4 + 1 + 1)
        self.ints(self.int())
        if self.int():
            self.id()
        self.int()
        return id

    def entry(self) -> dict[str, Any]:
        kind = ("place", "end", "reduce", "replace", "stop", "revoked", "sweep", "displace", "restore", "veto", "warning")[self.int()]
        it: dict[str, Any] = {"kind": kind}
        if kind == "place":
            it["new"] = self.placing()
            self.ints(self.int())
        elif kind in ("end", "reduce"):
            self.int()
            it["old"] = self.id()
            it["lots"] = self.int() if kind == "reduce" else 0
        elif kind == "replace":
            it["old"], it["new"] = self.id(), self.placing()
            self.ints(2)
        elif kind == "stop":
            self.int()
            it["owner"], form = self.blob().hex(), self.int()
            it["scope"] = [form, *self.ints(2)] if form < 2 else [1, *self.ints(2)] if self.int() else [0, -1, 0]
            it["due"] = self.int() if form == 2 else None
        elif kind == "veto":
            self.int(), self.id(), self.int()
        elif kind == "warning":
            self.int(), self.blob(), self.ints(self.int())
        elif kind == "revoked":
            self.int(), self.blob(), self.mark()
        elif kind == "sweep":
            it["fill"], _, it["side"], it["new"] = self.fill(), self.int(), SIDES[self.int()], self.id()
            self.blob(), self.mark(), self.int()
            it["legs"] = [(*self.ints(3), [self.id() for _ in range(self.int())]) for _ in range(self.int())]
            it["alone"] = self.ints(3)[0]
        else:
            self.ints(2)
            it["old"] = self.id()
        return it

    def move(self) -> tuple[Any, ...]:
        kind = ("entered", "released", "bound", "fill_ended", "unbound", "heard", "down", "up", "waits", "swept", "sweep_ended", "uncrosses", "barred", "vetoed")[self.int()]
        if kind == "entered":
            return kind, self.ticket(), self.entry()
        if kind in ("released", "barred"):
            return kind, self.ticket()
        if kind == "bound":
            return kind, self.int(), self.fill() if self.int() == 0 else self.int() and None
        if kind == "fill_ended":
            return kind, self.fill()
        if kind in ("heard", "down"):
            return kind, self.int()
        if kind in ("waits", "sweep_ended", "vetoed"):
            return kind, self.ticket(), self.int()
        if kind == "swept":
            return kind, [(self.int(), self.id(), *self.ints(2)) for _ in range(self.int())], [self.id() for _ in range(self.int())]
        return (kind,)


def records_of(extract: str) -> tuple[int, dict[int, bytes]]:
    """A commit's height, and its encoded records by index."""
    it = Bytes(base64.b64decode(extract))

    def quorum() -> None:
        for _ in range(3):
            it.int(), it.blob()

    height = it.ints(5)[2]
    it.blob(), it.blob(), quorum()
    for _ in range(it.int()):
        it.ints(3), it.blob(), it.blob(), it.blob(), quorum()
    return height, {it.int(): it.blob() for _ in range(it.int())}


def ran(record: bytes) -> tuple[int, list[Any]]:
    """A `Ran` record's market and moves."""
    it = Bytes(record)
    market = it.ints(2)[1]
    moves = [it.move() for _ in range(it.int())]
    assert it.at == len(record), "a Ran record has another form"
    return market, moves


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def with_setting(made: dict[str, Any], at: int) -> dict[str, Any]:
    """`/v1/prepare` offers no session's switch, so one is put in place of a request's first action, a cancel-all."""
    raw, message = base64.b64decode(made["request"]), base64.b64decode(made["message"])
    it = Bytes(raw)
    it.ints(2)
    name = it.blob()
    if it.int():
        name = blake3(name + it.blob()).digest()
    group, admit_by, _, number = it.ints(4)

    def id(action: bytes) -> str:
        tag = blake3(name[:16] + number.to_bytes(8, "little") + action, key=b"harbourline/5 action id.........").digest(16)
        return f"{group}-{admit_by}-{tag.hex()}"

    assert id(raw[it.at:it.at + 2]) == made["ids"][0] and message.endswith(raw), "a request has another form"
    action = b"\x0c" + varint(at)
    new = raw[:it.at] + action + raw[it.at + 2:]
    return {"request": base64.b64encode(new).decode(), "message": base64.b64encode(message[:-len(raw)] + new).decode(),
            "ids": [id(action), *made["ids"][1:]]}
