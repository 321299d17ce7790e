"""Moments of this program."""

import time
from collections.abc import Sequence
from typing import NamedTuple, Self

_MOST_DRIFT_MS = 250


class Instant(NamedTuple):
    """A moment by both of this machine's clocks. The monotonic one stands still in a suspend.

    `heights` has the newest commit that a client had seen of each group by then, if that was noted.
    """

    monotonic: int
    wall: int
    heights: Sequence[tuple[int, int]] = ()

    @classmethod
    def now(cls) -> Self:
        return cls(time.monotonic_ns() // 1_000_000, time.time_ns() // 1_000_000)

    def is_within(self, milliseconds: int) -> bool:
        """Whether it was that recent, with no suspend or step of the clock since."""
        now = self.now()
        passed = now.monotonic - self.monotonic
        return passed < milliseconds and abs(now.wall - self.wall - passed) < _MOST_DRIFT_MS

    def elapsed(self) -> int:
        """The milliseconds since, by whichever clock has counted more."""
        now = self.now()
        return max(now.monotonic - self.monotonic, now.wall - self.wall)
