"""Walks back to a time, in a history whose beginning may have been pruned."""

from collections.abc import AsyncGenerator
from contextlib import suppress
from functools import partial
from typing import TypeVar

from .brokers import Brokers
from .chains import Chain, Link, Position
from .errors import Forged, HistoryAway, HistoryEnds, NotKept
from .reading import Read
from .transport import Query

T = TypeVar("T")
# A denial takes a round of all brokers, so each try goes only this part of the way down.
_STEP = 8


async def back_to(
    chain: Chain[T],
    since: int | None,
    after: int = 0,
    start: Position | None = None,
    size: int = 64,
) -> AsyncGenerator[Link[T], None]:
    """As `chain.backward`, for a caller that stops at the first link before `since`.

    It raises `HistoryEnds` only if what is not served may be from `since` on. A walk for the latest
    things, which has no `since`, ends where history does, and notes why on the chain.
    """
    try:
        async for link in chain.backward(after, start, size):
            start = link.before
            yield link
    except HistoryEnds as end:
        if since is None:
            chain.is_cut, chain.history_away = True, isinstance(end, HistoryAway)
            return
        if since <= 0:
            raise
        if start is None:
            async for link in back_to(chain, since, after, await chain.head(), size):
                yield link
        elif await kept_from(chain.brokers.apart(), chain.group, _height(start), since) >= since:
            raise


def _height(position: Position) -> int:
    """A link's place is a height, or a record's GROUP-HEIGHT-INDEX."""
    parts = position.place.split("-")
    return int(parts[len(parts) // 2])


async def kept_from(brokers: Brokers, group: int, pruned: int, time: int) -> int:
    """The time of a kept commit above the height `pruned`: one before `time`, or else the oldest.

    It raises `HistoryAway` in place of the latter, if a member that is away may keep an older one.
    """
    recent, oldest, away = brokers.clocks.heights[group] + 1, 2**64, None
    while recent - pruned > 1:
        height = recent - max(1, (recent - pruned) // _STEP)
        try:
            made = await _time_of(brokers, group, height)
        except HistoryAway as error:
            made, away = None, error
        if made is None:
            pruned = height
        elif made < time:
            return made
        else:
            recent, oldest = height, made
    if away:
        raise away
    return oldest


async def _time_of(brokers: Brokers, group: int, height: int) -> int | None:
    query: Query = {"asset": brokers.network.assets[group].symbol, "heights": height}
    with suppress(NotKept):
        return await brokers.read("/v1/times", query, partial(_time_in, group, height))
    return None


def _time_in(group: int, height: int, read: Read) -> int:
    for at, _ in read.evidence.of(group, object):
        if at.height == height:
            return read.evidence.time(at)
    raise Forged("a commit's header is left out")
