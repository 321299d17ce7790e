"""The postcard encoding, driven by type annotations.

A dataclass is its fields, a union or an enum is a variant's position and then its fields,
`tuple[T, ...]` is a list and `T | None` an option. `Annotated` gives widths and fixed lengths.
A class with `encoded_as` is encoded as the type that this gives, with a function each way.
Each value has one encoding, and no other decodes.
"""

import dataclasses
import enum
from collections.abc import Callable, Sequence
from functools import cache, partial
from types import NoneType, UnionType
from typing import Annotated, Any, TypeVar, Union, get_args, get_origin

from .errors import BadRequest, Forged

T = TypeVar("T")
Reader = Callable[[bytes, int], tuple[Any, int]]
Writer = Callable[[bytearray, Any], None]
Codec = tuple[Reader, Writer]
Flag = Annotated[bool, "a zero byte if set, and else nothing, before what never starts with one"]
_FLAG: Codec = (
    lambda data, at: (not data[at], at + (not data[at])),
    lambda out, is_set: out.extend(bytes(is_set)),
)

# A flag, with the time that a later format has put beside it.
TimedFlag = tuple[bool, Annotated[int | None, "follows if the flag's byte is 2 or 3"]]
# Annotates a list, in which an item that has the `time` of the one before is encoded without it.
TIMES_ONCE = "times once"


@dataclasses.dataclass(frozen=True)
class After:
    """Annotates a value that follows these bytes. Without them it is absent, and so `default`."""

    mark: bytes
    default: Any = None


def _integer(bits: int) -> Codec:
    def read(data: bytes, at: int) -> tuple[int, int]:
        value = data[at]
        if value < 0x80 or bits == 8:
            return value, at + 1
        value &= 0x7F
        for shift in range(7, bits, 7):
            at += 1
            byte = data[at]
            value |= (byte & 0x7F) << shift
            if 0 < byte < 0x80 and not value >> bits:
                return value, at + 1
            if byte < 0x80:
                break
        raise ValueError("a number is too large, or longer than it need be")

    def write(out: bytearray, value: int) -> None:
        if not isinstance(value, int) or value < 0 or value >> bits:
            raise BadRequest(f"{value!r} is not a whole number from 0 to 2^{bits} - 1")
        while value >= 0x80 and bits > 8:
            out.append(value & 0x7F | 0x80)
            value >>= 7
        out.append(value)

    return read, write


_read_count, _write_count = _integer(64)


def _read_timed_flag(data: bytes, at: int) -> tuple[Any, int]:
    is_timed, is_set = ((False, False), (False, True), (True, False), (True, True))[data[at]]
    time, at = _read_count(data, at + 1) if is_timed else (None, at + 1)
    return (is_set, time), at


def _write_timed_flag(out: bytearray, value: tuple[bool, int | None]) -> None:
    out.append(value[0] + 2 * (value[1] is not None))
    if value[1] is not None:
        _write_count(out, value[1])


def _with_times(items: tuple[Any, ...]) -> tuple[Any, ...]:
    last, timed = None, []
    for item in items:
        if last is not None and item.time == last:
            raise ValueError("a time is stated that is left out in its one form")
        last = last if item.time is None else item.time
        timed.append(item if item.time == last else dataclasses.replace(item, time=last))
    return tuple(timed)


def _without_times(items: tuple[Any, ...]) -> list[Any]:
    paired = zip(items, (None, *(item.time for item in items)), strict=False)
    return [dataclasses.replace(it, time=None) if it.time == last else it for it, last in paired]


def _after(kind: Any, after: After) -> Codec:
    read_value, write_value = _codec(get_args(kind)[0] if after.default is None else kind)

    def read(data: bytes, at: int) -> tuple[Any, int]:
        if not data.startswith(after.mark, at):
            return after.default, at
        value, at = read_value(data, at + len(after.mark))
        if value == after.default:
            raise ValueError("a value is stated that is left out in its one form")
        return value, at

    def write(out: bytearray, value: Any) -> None:
        if value != after.default:
            out += after.mark
            write_value(out, value)

    return read, write


def _sized(kind: type, length: int | range) -> Codec:
    codec = _bytes(length if isinstance(length, range) else range(length, length + 1))
    return codec if kind is bytes else _mapped(codec, bytes.decode, str.encode)


def _bytes(lengths: range) -> Codec:
    def read(data: bytes, at: int) -> tuple[bytes, int]:
        count, at = _read_count(data, at)
        if at + count > len(data) or count not in lengths:
            raise ValueError("a byte string has the wrong length")
        return data[at : at + count], at + count

    def write(out: bytearray, value: bytes) -> None:
        if len(value) not in lengths:
            raise BadRequest(f"expected {lengths[0]} to {lengths[-1]} bytes, not {len(value)}")
        _write_count(out, len(value))
        out += value

    return read, write


def _mapped(codec: Codec, inward: Callable[[Any], Any], outward: Callable[[Any], Any]) -> Codec:
    def read(data: bytes, at: int) -> tuple[Any, int]:
        value, at = codec[0](data, at)
        return inward(value), at

    return read, lambda out, value: codec[1](out, outward(value))


def _list(item: Codec) -> Codec:
    read_item, write_item = item

    def read(data: bytes, at: int) -> tuple[Any, int]:
        count, at = _read_count(data, at)
        items = []
        for _ in range(count):
            value, at = read_item(data, at)
            items.append(value)
        return tuple(items), at

    def write(out: bytearray, items: Any) -> None:
        _write_count(out, len(items))
        for value in items:
            write_item(out, value)

    return read, write


def _fields(kinds: Any, build: Callable[..., Any], parts: Callable[[Any], Any]) -> Codec:
    codecs = [_codec(kind) for kind in kinds]

    def read(data: bytes, at: int) -> tuple[Any, int]:
        values = []
        for reader, _ in codecs:
            value, at = reader(data, at)
            values.append(value)
        return build(*values), at

    def write(out: bytearray, value: Any) -> None:
        for (_, writer), part in zip(codecs, parts(value), strict=True):
            writer(out, part)

    return read, write


def _choice(codecs: list[Codec], position: Callable[[Any], int]) -> Codec:
    def read(data: bytes, at: int) -> tuple[Any, int]:
        chosen, at = _read_count(data, at)
        return codecs[chosen][0](data, at)

    def write(out: bytearray, value: Any) -> None:
        chosen = position(value)
        _write_count(out, chosen)
        codecs[chosen][1](out, value)

    return read, write


def _union(kinds: tuple[Any, ...]) -> Codec:
    if NoneType not in kinds:
        return _choice([_codec(kind) for kind in kinds], lambda value: kinds.index(type(value)))
    others = tuple(kind for kind in kinds if kind is not NoneType)
    some = _codec(others[0]) if len(others) == 1 else _union(others)
    nothing: Codec = (lambda _, at: (None, at), lambda _out, _value: None)
    return _choice([nothing, some], lambda value: int(value is not None))


def _codec(kind: Any) -> Codec:
    origin, arguments = get_origin(kind), get_args(kind)
    if kind == Flag:
        return _FLAG
    if kind == TimedFlag:
        return _read_timed_flag, _write_timed_flag
    if origin is Annotated and arguments[1] == TIMES_ONCE:
        return _mapped(_codec(arguments[0]), _with_times, _without_times)
    if origin is Annotated and isinstance(arguments[1], After):
        return _after(*arguments)
    if origin is Annotated:
        return _integer(arguments[1]) if arguments[0] is int else _sized(*arguments)
    if origin in (Union, UnionType):
        return _union(arguments)
    if origin is tuple and arguments[-1] is ...:
        return _list(_codec(arguments[0]))
    if origin is tuple:
        return _fields(arguments, lambda *values: values, tuple)
    if kind is int:
        return _integer(64)
    if kind in (bytes, str):
        return _sized(kind, range(2**62))
    if kind is bool or issubclass(kind, enum.Enum):
        members = [False, True] if kind is bool else list(kind)
        return _mapped(_integer(32), members.__getitem__, members.index)
    if hasattr(kind, "encoded_as"):
        other, inward, outward = kind.encoded_as()
        return _mapped(_codec(other), inward, outward)
    fields = dataclasses.fields(kind)
    return _forms(kind, fields) if fields and fields[-1].metadata else _struct(kind, fields)


def _struct(kind: Any, fields: Sequence[dataclasses.Field[Any]]) -> Codec:
    names = [field.name for field in fields]
    kinds = [field.metadata.get("type", field.type) for field in fields]
    return _fields(kinds, kind, lambda value: [getattr(value, name) for name in names])


def _forms(kind: Any, fields: Sequence[dataclasses.Field[Any]]) -> Codec:
    """A request, which has grown. An older one takes the first form that holds all its set fields.

    The fifth form has the fields of the third, or with a cover those of the fourth.
    """
    since = {it.name: form for it in fields if (form := it.metadata.get("form", 1))}
    marks = {(3, False): b"\x01\x05", (4, False): b"\x01\x06", (4, True): b"\x01\x04"}
    marks |= {(3, True): b"\x01\x03", (2, True): b"\x00", (1, True): b""}
    codecs = {
        (n, older): _struct(
            partial(kind, older=older), [it for it in fields if since.get(it.name, n + 1) <= n]
        )
        for n, older in marks
    }

    def read(data: bytes, at: int) -> tuple[Any, int]:
        form = next(n for n, mark in marks.items() if data[at : at + len(mark)] == mark)
        return codecs[form][0](data, at + len(marks[form]))

    def write(out: bytearray, value: Any) -> None:
        least = max((n for name, n in since.items() if getattr(value, name)), default=1)
        form = (least, True) if value.older or least == 1 else (max(least, 3), False)
        out += marks[form]
        codecs[form][1](out, value)

    return read, write


_cached_codec: Callable[[Any], Codec] = cache(_codec)


def encode(value: Any, kind: Any = None) -> bytes:
    """The bytes of `value`. A member of a union needs that union as `kind`."""
    out = bytearray()
    _cached_codec(kind or type(value))[1](out, value)
    return bytes(out)


class Decoder:
    """Takes values from the front of some bytes, so that each can be checked before the next."""

    def __init__(self, data: bytes) -> None:
        self._data, self._at = data, 0

    def take(self, kind: Any) -> Any:
        try:
            value, self._at = _cached_codec(kind)[0](self._data, self._at)
        except (IndexError, ValueError) as error:
            raise Forged(f"the bytes do not decode: {error}") from None
        return value

    def take_list(self, kind: Any, most: int) -> tuple[Any, ...]:
        count = self.take(int)
        if count > most:
            raise Forged(f"a list of {count} is longer than it can be")
        return tuple(self.take(kind) for _ in range(count))

    def finish(self) -> None:
        if self._at != len(self._data):
            raise Forged("bytes follow the value's end")


def decode_as(kind: Any, data: bytes) -> Any:
    """The value of any annotated `kind` that is all of `data`."""
    decoder = Decoder(data)
    value = decoder.take(kind)
    decoder.finish()
    return value


def decode(kind: type[T], data: bytes) -> T:
    """The dataclass that is all of `data`."""
    value: T = decode_as(kind, data)
    return value
