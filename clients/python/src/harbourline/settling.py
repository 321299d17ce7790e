"""A trade settles in two assets. The base's history has its time, and the payer's its fee."""

import asyncio
import time
from collections.abc import AsyncIterator

from .brokers import FIRST_PAUSE, LONGEST_PAUSE
from .chains import AccountChain, Commit, Link
from .clock import Instant
from .errors import HistoryAway, HistoryEnds, Unavailable
from .results import Trade
from .wire import Side

# How far one group's clock is first assumed to be behind the other's.
_FIRST_REACH_MS = 1000
_SPARE_CHANGES = 4
_MOST_HELD = 200_000


class OtherLeg:
    """Finds trades that one asset's history has shown in that of the other."""

    def __init__(self, chain: AccountChain) -> None:
        self._chain, self._seen = chain, dict[tuple[str, Side], Trade]()
        self._walk: AsyncIterator[list[Link[Commit]]] | None = None
        self._walked_to = self.expected = 0
        self._walk_began = Instant.now()
        # Why the last walk could go no further.
        self._end: HistoryEnds | None = None

    async def of(self, trade: Trade, since: int, known: Instant) -> Trade | None:
        """The same trade as this history has it, or `None` if that part is no longer kept.

        It is looked for from now back to `since`. The other asset had shown it by `known`.
        It raises `HistoryAway` if only a member that is away may keep that part.
        """
        deadline, key = time.monotonic() + self._chain.brokers.timeout, (trade.id, trade.side)
        reach, pause = _FIRST_REACH_MS, 0.0
        while not await self._search(key, since - reach):
            # A later read waits for a leg that has yet to settle, or names its fill (S2).
            is_later = self._walk_began.monotonic >= known.monotonic
            if self._end and is_later and trade.fill not in self._chain.in_doubt:
                if isinstance(self._end, HistoryAway):
                    raise self._end
                return None
            if time.monotonic() > deadline:
                raise Unavailable(f"the other asset's history does not show the trade {trade.id}")
            if self._walk is not None:
                await asyncio.sleep(pause)
                reach, pause = 4 * reach, min(2 * pause + FIRST_PAUSE / 5, LONGEST_PAUSE)
            self._walk = self._chain.pages(size=self.expected + _SPARE_CHANGES)
            self._walked_to, self._walk_began, self._end = 2**64, Instant.now(), None
        return self._seen.pop(key)

    async def _search(self, key: tuple[str, Side], earliest: int) -> bool:
        """Goes on with the last walk back through the history, as far as `earliest`."""
        while key not in self._seen and self._walk and self._walked_to >= earliest:
            try:
                page = await anext(self._walk, None)
            except HistoryEnds as end:
                page, self._end = None, end
            if page is None:
                return False
            if len(self._seen) > _MOST_HELD:
                self._seen.clear()
            self._walked_to = page[-1].timestamp
            self._seen |= {(t.id, t.side): t for link in page for t in link.value.change.trades}
        return key in self._seen
