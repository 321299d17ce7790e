"""The bytes of requests, records, extracts and certificates. Each value has one encoding."""

from typing import Any, TypeVar

from . import _native, records, wire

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
    return _native.encode(_name(kind or type(value)), value)


def decode_as(kind: Any, data: bytes) -> Any:
    """The member of the union `kind` that is all of `data`."""
    return _native.decode(_name(kind), bytes(data))


def decode(kind: type[T], data: bytes) -> T:
    """The dataclass that is all of `data`."""
    value: T = decode_as(kind, data)
    return value
