"""Paces the copies of requests that brokers have turned away for load.

A surge leaves as many of these as it was too large. If each kept its own pace, together they
would bring it back.
"""

import asyncio
from contextlib import suppress

# Seconds between copies that no outcome has paid for.
_GAP = 0.05
# The copies that one outcome pays for, so that a backlog drains ever faster while it is served.
_PER_OUTCOME = 1.5


class FollowUps:
    """One line of requests, for one group."""

    def __init__(self) -> None:
        self._line, self._paid = asyncio.Lock(), asyncio.Event()
        self._waiting, self._credit = 0, 0.0

    async def turn(self) -> None:
        """Returns when one more copy may go."""
        self._waiting += 1
        try:
            async with self._line:
                if self._credit < 1:
                    self._paid.clear()
                    with suppress(TimeoutError):
                        await asyncio.wait_for(self._paid.wait(), _GAP)
                self._credit = max(0, self._credit - 1)
        finally:
            self._waiting -= 1

    def served(self) -> None:
        """A request that was turned away has its outcome."""
        self._credit = min(self._credit + _PER_OUTCOME, self._waiting)
        self._paid.set()
