"""Fixes a call's place among its client's stops (O8) as it begins, whatever it then waits for."""

from contextlib import suppress
from contextvars import ContextVar, Token
from typing import Any

_kept = ContextVar[tuple["Places", int] | None]("place", default=None)
# The calls that stop orders or change a setting, and those that have no one place.
_DIVIDE = "cancel_all", "grant", "revoke", "withdraw_passes"
_HAVE_NONE = "fetch", "watch", "batch", "sign"


class Places:
    """One session's sequence numbers. The orders between two stops share one."""

    def __init__(self) -> None:
        self.present = 1

    @property
    def kept(self) -> int | None:
        """The number of the call that is running."""
        kept = _kept.get()
        return kept[1] if kept and kept[0] is self else None

    def divide(self) -> int:
        """A number that is above all earlier ones, and below all later ones."""
        self.present += 2
        return self.present - 1

    def begin(self, call: str) -> Token[Any] | None:
        """Fixes the place of the call with this name, until `end`."""
        if self.kept or call.startswith(_HAVE_NONE):
            return None
        return _kept.set((self, self.divide() if call.startswith(_DIVIDE) else self.present))

    def end(self, begun: Token[Any] | None) -> None:
        if begun is not None:
            # A call that is dropped unfinished is closed from another context.
            with suppress(ValueError):
                _kept.reset(begun)
