"""Says when a call is late enough to go to another broker as well, long before `patience` ends."""

from collections import defaultdict, deque
from collections.abc import Hashable

_WAITS_KEPT = 20
# The share of `patience` before which no copy goes.
_SOONEST = 0.1
# Enough to pass the brokers of one firm.
_MOST_FOR_A_CALL = 4
# Each answer pays for a tenth of a copy, so a slow network gets little more load from them.
_EARNED, _MOST_SAVED = 0.1, 64.0


class EarlyCopies:
    def __init__(self) -> None:
        self._waits = defaultdict[Hashable, deque[float]](lambda: deque(maxlen=_WAITS_KEPT))
        self._credit = _MOST_SAVED

    def answered(self, kind: Hashable, seconds: float) -> None:
        self._waits[kind].append(seconds)
        self._credit = min(self._credit + _EARNED, _MOST_SAVED)

    def due_after(self, kind: Hashable, copies: int, patience: float) -> float:
        """Seconds from a call's last copy to its next: half as much again as most answers take."""
        waits = sorted(self._waits[kind])
        if kind is None or not waits or copies > _MOST_FOR_A_CALL:
            return patience
        return min(max(1.5 * waits[(len(waits) - 1) * 9 // 10], _SOONEST * patience), patience)

    def spend(self) -> bool:
        has_credit = self._credit >= 1
        self._credit -= has_credit
        return has_credit
