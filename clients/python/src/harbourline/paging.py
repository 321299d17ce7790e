"""Pages of trades, cut from a chain by time, by cursor or from its end."""

import re
from collections import deque
from collections.abc import AsyncIterator, Callable
from contextlib import nullcontext, suppress
from typing import NamedTuple, Self, TypeVar

from .chains import Chain, Link
from .errors import BadRequest, NotKept
from .results import PublicTrade, Trade

L = TypeVar("L")
T = TypeVar("T", Trade, PublicTrade)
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
    since: int | None,
    after: int | str | None,
    limit: int,
) -> list[T]:
    """The first `limit` trades from `since` and `after`, or with neither the last, oldest first.

    A page by `since` goes on to the end of its last millisecond, so the next can start after it.
    """
    if limit < 1:
        raise BadRequest("limit must be 1 or more")
    cursor, found = Cursor.parse(after or 0), deque[T]()
    links = chain.backward(cursor.whole, size=limit + _SPARE_LINKS)
    try:
        async for link in while_kept(links, since if after is None else 0):
            if since is not None and link.timestamp < since:
                break
            found.extendleft(reversed([t for t in trades_of(link) if cursor.precedes(t)]))
            if since is None and after is None and len(found) >= limit:
                return list(found)[-limit:]
            while len(found) > limit and (
                after or found[-1].timestamp > found[limit - 1].timestamp
            ):
                found.pop()
    except NotKept as error:
        error.kept = list(found)
        raise
    return list(found) if after is None else list(found)[:limit]


async def while_kept(items: AsyncIterator[L], since: int | None) -> AsyncIterator[L]:
    """A walk for the latest things ends where history does. One from a time must reach it."""
    with suppress(NotKept) if since is None else nullcontext():
        async for item in items:
            yield item
