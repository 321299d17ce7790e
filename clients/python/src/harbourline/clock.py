"""Each group's time and height, as its answers show them (G5). This machine's date never counts."""

import time
from collections import Counter
from typing import NamedTuple, Self

from .wire import Header

# A group whose clocks went back runs at half speed, so an older estimate could be far ahead.
_GOOD_FOR_MS = 30_000
_MOST_DRIFT_MS = 250


class Instant(NamedTuple):
    """A moment by both of this machine's clocks. The monotonic one stands still in a suspend."""

    monotonic: int
    wall: int

    @classmethod
    def now(cls) -> Self:
        return cls(time.monotonic_ns() // 1_000_000, time.time_ns() // 1_000_000)

    def is_within(self, milliseconds: int) -> bool:
        """Whether it was that recent, with no suspend or step of the clock since."""
        now = self.now()
        passed = now.monotonic - self.monotonic
        return passed < milliseconds and abs(now.wall - self.wall - passed) < _MOST_DRIFT_MS


class _Offset(NamedTuple):
    """Bounds on a group's time less our monotonic clock, from a question put at `asked`."""

    least: int
    most: int
    asked: Instant
    # The least by that question alone.
    last: int


class GroupClocks:
    def __init__(self, good_for_ms: int = _GOOD_FOR_MS) -> None:
        self._good_for_ms = good_for_ms
        self._offsets: dict[int, _Offset] = {}
        self.heights: Counter[int] = Counter()
        # The headers at those heights.
        self.newest: dict[int, Header] = {}

    def time(self, group: int, since: Instant | None = None) -> int | None:
        """A time that the group has reached. `None` unless it has answered lately, and `since`."""
        known = self._known(group)
        if known is None or (since and known.asked.monotonic < since.monotonic):
            return None
        return known.least + Instant.now().monotonic

    def time_at_most(self, group: int) -> int | None:
        """A time that the group has yet to pass. A broker can only make it later."""
        known = self._known(group)
        return None if known is None else max(known.least, known.most) + Instant.now().monotonic + 1

    def time_at(self, group: int, moment: Instant) -> int | None:
        """What the group's last answer shows of its time at an earlier `moment`."""
        known = self._known(group)
        return None if known is None else known.last + moment.monotonic

    def answered(self, group: int, said: int, asked: Instant) -> None:
        """The group's time was `said` at some moment between `asked` and now."""
        least = last = said - Instant.now().monotonic
        most = said - asked.monotonic
        if known := self._known(group):
            least = min(max(known.least, least), most)
        self._offsets[group] = _Offset(least, most, asked, last)

    def reached(self, group: int, said: int) -> None:
        """Any header raises the estimate, unless it dates from before the clocks went back."""
        known, least = self._offsets.get(group), said - Instant.now().monotonic
        if known and known.least < least <= known.most + _MOST_DRIFT_MS:
            self._offsets[group] = known._replace(least=least)

    def forget(self, group: int) -> None:
        self._offsets.pop(group, None)

    def _known(self, group: int) -> _Offset | None:
        known = self._offsets.get(group)
        return known if known and known.asked.is_within(self._good_for_ms) else None
