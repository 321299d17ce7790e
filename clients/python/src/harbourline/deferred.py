"""Fields that become Python objects only when they are read. Most of a fill's proof never is."""

from collections.abc import Callable
from typing import Any, TypeVar

from ._native import Deferred

T = TypeVar("T")


def deferring(*names: str) -> Callable[[type[T]], type[T]]:
    """Lets these fields of a struct stay in Rust, already decoded, until they are first read."""

    def decorate(cls: type[T]) -> type[T]:
        for name in names:
            setattr(cls, name, _mirroring(getattr(cls, name)))
        return cls

    return decorate


def _mirroring(slot: Any) -> property:
    def read(self: object) -> object:
        if type(value := slot.__get__(self)) is Deferred:
            slot.__set__(self, value := value.mirror())
        return value

    return property(read, slot.__set__)
