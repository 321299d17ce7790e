"""The bytes of requests, records, extracts and certificates. Each value has one encoding."""

from typing import Any, TypeVar

from . import _native, records, wire
from .errors import Forged
from .shares import MARK, Share

T = TypeVar("T")

_UNIONS: dict[object, str] = {
    wire.Action: "Action",
    wire.Extra: "Extra",
    records.Query: "Query",
    records.Record: "Record",
}


def _name(kind: Any) -> str:
    return kind.__name__ if isinstance(kind, type) else _UNIONS.get(kind) or str(kind)


def encode(value: Any, kind: Any = None) -> bytes:
    """The bytes of `value`. A member of a union needs that union as `kind`."""
    if type(value) is Share:
        return MARK + bytes((value.first, value.last)) + encode(value.whole)
    return _native.encode(_name(kind or type(value)), value)


def decode_as(kind: Any, data: bytes) -> Any:
    """The member of the union `kind` that is all of `data`."""
    if kind is wire.SignedRequest and bytes(data).startswith(MARK):
        rest = data[len(MARK) :]
        whole = _native.decode(_name(kind), bytes(rest[2:]))
        if not rest[0] <= rest[1] < len(whole.request.actions):
            raise Forged("a saved request names actions that it does not hold")
        return Share(whole.request, whole.signature, rest[0], rest[1])
    return _native.decode(_name(kind), bytes(data))


def decode(kind: type[T], data: bytes) -> T:
    """The dataclass that is all of `data`."""
    value: T = decode_as(kind, data)
    return value
