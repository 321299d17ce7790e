"""Fixes a call's place among its client's stops (O8) as it begins, whatever it then waits for."""

from collections import Counter
from contextlib import suppress
from contextvars import ContextVar, Token
from typing import Any

_kept = ContextVar[tuple["Places", int] | None]("place", default=None)
# The calls that stop orders or change a setting, and those that have no one place.
_DIVIDE = "cancel_all", "grant", "revoke", "withdraw_passes"
_READ, _HAVE_NONE = ("fetch", "watch"), ("batch", "sign")
# The lowest number that a call can sign with, and what restores its context.
Begun = tuple[int, Token[Any] | None] | None


class Places:
    """One session's sequence numbers. The orders between two stops share one."""

    def __init__(self) -> None:
        self.present, self._under_way = 1, Counter[int]()

    @property
    def oldest(self) -> int:
        """No order will be signed with a lower number."""
        return min(self._under_way, default=self.present)

    @property
    def kept(self) -> int | None:
        """The number of the call that is running."""
        kept = _kept.get()
        return kept[1] if kept and kept[0] is self else None

    def divide(self) -> int:
        """A number that is above all earlier ones, and below all later ones."""
        self.present += 2
        return self.present - 1

    def begin(self, call: str) -> Begun:
        """Fixes the place of the call with this name, until `end`."""
        if self.kept or call.startswith(_READ):
            return None
        self._under_way[lowest := self.present] += 1
        if call.startswith(_HAVE_NONE):
            return lowest, None
        return lowest, _kept.set((self, self.divide() if call.startswith(_DIVIDE) else lowest))

    def end(self, begun: Begun) -> None:
        if begun is None:
            return
        lowest, token = begun
        self._under_way[lowest] -= 1
        if not self._under_way[lowest]:
            del self._under_way[lowest]
        if token:
            # A call that is dropped unfinished is closed from another context.
            with suppress(ValueError):
                _kept.reset(token)
