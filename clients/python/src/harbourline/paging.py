"""Pages of trades and orders, cut by time, by cursor or from the end."""

import re
from bisect import bisect_right
from collections import deque
from collections.abc import Awaitable, Callable, Iterable
from typing import NamedTuple, Self, TypeVar

from .chains import Chain, Link
from .errors import BadRequest, HistoryEnds
from .kept import back_to
from .results import Listed, Order, PublicTrade, Trade

L = TypeVar("L")
T = TypeVar("T", Trade, PublicTrade)
Row = TypeVar("Row", Order, Trade, PublicTrade)
_AFTER_ALL = 2**32
# Some links have no trade.
_SPARE_LINKS = 16


class Cursor(NamedTuple):
    """The number of a link, and of a trade in it."""

    sequence: int
    trade: int

    @classmethod
    def parse(cls, text: int | str | None) -> Self:
        """A bare sequence stands for the end of that link."""
        found = re.fullmatch(r"([0-9]{1,20})(?:-([0-9]{1,9}))?", str(text))
        if not found:
            raise BadRequest(f"after must be a trade's cursor or a sequence, not {text!r:.80}")
        return cls(int(found[1]), int(found[2] or _AFTER_ALL))

    @property
    def whole(self) -> int:
        """The last link that lies wholly behind the cursor."""
        return self.sequence if self.trade == _AFTER_ALL else self.sequence - 1

    def precedes(self, trade: Trade | PublicTrade) -> bool:
        return self < self.parse(trade.cursor)


async def window(
    chain: Chain[L],
    trades_of: Callable[[Link[L]], list[T]],
    finish: Callable[[list[T]], Awaitable[list[T]]],
    since: int | None,
    after: int | str | None,
    limit: int,
) -> Listed[T]:
    """The first `limit` trades from `since` and `after`, or with neither the last, oldest first.

    `finish` completes them, and may move a trade's time back as far as that of the link before.
    """
    check_limit(limit)
    cursor, found, pruned = Cursor.parse(after or 0), deque[T](), None
    earliest, held = since if after is None else since or 0, limit
    try:
        async for link in back_to(chain, earliest, cursor.whole, size=limit + _SPARE_LINKS):
            if since is not None and link.timestamp < since:
                break
            found.extendleft(reversed([t for t in trades_of(link) if cursor.precedes(t)]))
            if since is None and after is None and len(found) >= limit:
                latest = await finish(list(found)[-limit:])
                return Listed(latest, chain.in_doubt, chain.history_away)
            if len(found) > 2 * held:
                found = deque(_enough(list(found), limit))
                held = len(found)
    except HistoryEnds as error:
        pruned = error
    trades = page(await finish(_enough(list(found), limit)), since or 0, limit)
    if pruned:
        pruned.kept = Listed(trades, chain.in_doubt)
        raise pruned
    return Listed(trades if after is None else trades[:limit], chain.in_doubt, chain.history_away)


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
