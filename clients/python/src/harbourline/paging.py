"""Pages of trades and orders, cut by time, by cursor or from the end."""

import re
from bisect import bisect_right
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass, replace
from typing import Generic, Self, TypeVar

from . import records as r
from .chains import Chain, Link
from .errors import BadRequest, HistoryEnds
from .kept import back_to
from .network import Market
from .results import Listed, Order, PublicTrade, Trade
from .watermarks import passed_watermark, read_watermark, settled_from

L = TypeVar("L")
T = TypeVar("T", Trade, PublicTrade)
Row = TypeVar("Row", Order, Trade, PublicTrade)
# The number of a link, and of a trade in it.
_Place = tuple[int, int]
_AFTER_ALL = 2**32
_NOWHERE = (2**64, 0)
# Some links have no trade.
_SPARE_LINKS = 16
_CURSOR = re.compile(r"([0-9]{1,20})(?:-([0-9]{1,9}))?(?:/([0-9]{1,20}(?:-[0-9]{1,20}){2}))?")


@dataclass(frozen=True)
class Cursor:
    """Leads to the trades that settled after `place`.

    A page by time may have shown some of those. `shown` is then the time and place of its last.
    """

    place: _Place
    shown: tuple[int, ...] = ()

    @classmethod
    def parse(cls, text: int | str | None) -> Self:
        """A bare sequence stands for the end of that link."""
        found = _CURSOR.fullmatch(str(text))
        if not found:
            raise BadRequest(f"after must be a trade's cursor or a sequence, not {text!r:.80}")
        shown = tuple(map(int, found[3].split("-"))) if found[3] else ()
        return cls((int(found[1]), int(found[2] or _AFTER_ALL)), shown)

    def __str__(self) -> str:
        place = self.place[:1] if self.place[1] == _AFTER_ALL else self.place
        return "/".join("-".join(map(str, part)) for part in (place, self.shown) if part)

    @property
    def whole(self) -> int:
        """The last link that lies wholly behind the cursor."""
        sequence, trade = self.place
        return sequence if trade == _AFTER_ALL else sequence - 1

    def later(self, trades: Iterable[T]) -> list[T]:
        """Those that it leads to, each with a cursor that goes on from there."""
        found = [it for it in trades if _place(it) > self.place and _rank(it) > self.shown]
        if not self.shown:
            return found
        return [replace(it, cursor=str(Cursor(_place(it), self.shown))) for it in found]


@dataclass
class Trades(Generic[L, T]):
    """A market's trades, as a chain of its base group lists them.

    `finish` completes them. It may move the time of one from before format 5 back as far as that
    of the link before.
    """

    market: Market
    chain: Chain[L]
    of: Callable[[Link[L]], list[T]]
    finish: Callable[[list[T]], Awaitable[list[T]]]

    async def page(self, since: int | None, after: int | str | None, limit: int) -> Listed[T]:
        """The first `limit` from `since` and `after`, or with neither the last, oldest first."""
        check_limit(limit)
        if after is not None:
            return await self._after(Cursor.parse(after), since or 0, limit)
        mark = await passed_watermark(self.chain.brokers, self.market)
        return await self._by_time(mark, since, limit)

    async def _after(self, cursor: Cursor, since: int, limit: int) -> Listed[T]:
        """In the order in which they settled."""
        earliest, found, pruned = 0, list[T](), None
        if since:
            mark, _ = await read_watermark(self.chain.brokers, self.market)
            earliest = settled_from(mark, since)
        try:
            async for link in back_to(
                self.chain, earliest, cursor.whole, size=limit + _SPARE_LINKS
            ):
                if link.timestamp < earliest:
                    break
                later = [it for it in cursor.later(self.of(link)) if _time(it) >= since]
                # Old trades of the earliest link may prove too early once they are finished.
                if later:
                    found = later + found[:limit]
        except HistoryEnds as error:
            pruned = error
        trades = [it for it in await self.finish(found) if _time(it) >= since]
        return self._listed(trades[:limit], pruned)

    async def _by_time(self, mark: r.Watermark, since: int | None, limit: int) -> Listed[T]:
        """Only those from before the watermark, so that a page from their last time skips none."""
        found, pruned, held = list[T](), None, limit
        # The first to settle of the trades that are too late for the page.
        passed = _NOWHERE
        earliest = None if since is None else settled_from(mark, since)
        try:
            async for link in back_to(self.chain, earliest, size=limit + _SPARE_LINKS):
                if link.timestamp < (earliest or 0):
                    break
                listed: list[T] = [it for it in self.of(link) if _time(it) >= (since or 0)]
                found += (it for it in listed if _time(it) < mark.before)
                passed = min([passed, *(_place(it) for it in listed if _time(it) >= mark.before)])
                if since is None and listed and len(found) >= limit:
                    found = sorted(found, key=_rank)[-limit:]
                    earliest = settled_from(mark, _time(found[0]))
                elif len(found) > 2 * held:
                    found, passed = _trimmed(found, limit, passed)
                    held = len(found)
        except HistoryEnds as error:
            pruned = error
        found, passed = _trimmed(found, limit, passed)
        found = sorted(await self.finish(found), key=_rank)
        found = [it for it in found if _time(it) >= (since or 0)]
        trades = _with_cursors(found, passed)
        return self._listed(page(trades, since, limit), pruned, mark.before)

    def _listed(
        self, trades: list[T], pruned: HistoryEnds | None, before: int | None = None
    ) -> Listed[T]:
        if pruned:
            pruned.kept = Listed(trades, self.chain.in_doubt, before=before)
            raise pruned
        return Listed(trades, self.chain.in_doubt, self.chain.history_away, before)


def _place(trade: Trade | PublicTrade) -> _Place:
    return Cursor.parse(trade.cursor).place


def _rank(trade: Trade | PublicTrade) -> tuple[int, ...]:
    return _time(trade), *_place(trade)


def _trimmed(trades: list[T], limit: int, passed: _Place) -> tuple[list[T], _Place]:
    trades = sorted(trades, key=_rank)
    kept: list[T] = _enough(trades, limit)
    return kept, min([passed, *map(_place, trades[len(kept) :])])


def _with_cursors(trades: list[T], passed: _Place) -> list[T]:
    """Makes each cursor lead to just the later trades, which need not have settled later."""
    places, later = [*map(_place, trades)], []
    for place in reversed(places):
        later.append(passed)
        passed = min(passed, place)
    shown, mended = (0, 0), []
    for trade, place, first_later in zip(trades, places, reversed(later), strict=True):
        shown, start = max(shown, place), place if place < first_later else _before(first_later)
        is_plain = start == place == shown
        mended.append(
            trade if is_plain else replace(trade, cursor=str(Cursor(start, _rank(trade))))
        )
    return mended


def _before(place: _Place) -> _Place:
    return place[0] - 1, _AFTER_ALL


def _enough(trades: list[T], limit: int) -> list[T]:
    """The oldest `limit`, and the links at either end whose times may yet cross the page's."""
    times, end = [_time(trade) for trade in trades], 0
    for more in (1, limit, 1):
        if end + more > len(times):
            return trades
        end = bisect_right(times, times[end + more - 1])
    return trades[:end]


def page(rows: Iterable[Row], since: int | None, limit: int | None) -> list[Row]:
    """The last `limit` rows, or the first from `since`, oldest first.

    A page by `since` goes on to the end of its last millisecond, so the next can start after it.
    """
    wanted = sorted((row for row in rows if _time(row) >= (since or 0)), key=_time)
    if limit is None or len(wanted) <= check_limit(limit):
        return wanted
    if since is None:
        return wanted[-limit:]
    return wanted[: bisect_right(wanted, _time(wanted[limit - 1]), key=_time)]


def _time(row: Order | Trade | PublicTrade) -> int:
    return row.timestamp or 0


def check_limit(limit: int) -> int:
    if limit < 1:
        raise BadRequest("limit must be 1 or more")
    return limit
