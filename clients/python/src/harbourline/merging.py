"""Lets calls that are made at about the same time share one request, and so one signature."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Hashable, Sequence
from dataclasses import dataclass, field

from . import wire
from .answers import Outcome
from .wire import Action, Extra

# More would save little, and leave this program idle while all of its calls wait for one answer.
MOST_MERGED = 64
# A lane's requests are this many seconds apart for each one under way, so a lone call never waits.
_GAP, _LONGEST_GAP = 0.0005, 0.02

# A group, an action for it, and that action's options.
Item = tuple[int, Action, *tuple[Extra, ...]]


@dataclass(eq=False, slots=True)
class Call:
    items: Sequence[Item]
    outcomes: asyncio.Future[list[Outcome]]


@dataclass(eq=False)
class Merged:
    """The calls that share a request. `sequence` is their place in the session (O8)."""

    sequence: int
    calls: list[Call] = field(default_factory=list)
    room: int = MOST_MERGED
    task: asyncio.Task[None] = field(init=False)

    def close(self) -> list[Call]:
        """Takes no more calls, and gives those that are still wanted."""
        self.room = 0
        return [call for call in self.calls if not call.outcomes.done()]


def lane_of(item: Item, may_take: bool) -> Hashable | None:
    """What actions must share to be merged, so that none is answered late for another's sake."""
    group, action = item[0], item[1]
    if isinstance(action, wire.Place):
        return group, action.limit.market if may_take else "quote", action.replaces is None
    if isinstance(action, wire.Take):
        return group, action.limit.market, "take", may_take, len(item)
    if isinstance(action, (wire.Cancel, wire.CancelNamed, wire.Transfer)):
        return group, type(action).__name__
    return None


class Merger:
    """`send` closes a `Merged` as it signs it, and gives each of its calls their outcomes."""

    def __init__(self, send: Callable[[Merged], Awaitable[None]]) -> None:
        self._send = send
        self._open: dict[Hashable, Merged] = {}
        self._sent_at: dict[Hashable, float] = {}
        self._under_way: set[Merged] = set()

    async def run(self, lane: Hashable, sequence: int, items: Sequence[Item]) -> list[Outcome]:
        merged = self._open.get(lane)
        if merged is None or merged.room < len(items) or merged.sequence != sequence:
            merged = self._open[lane] = Merged(sequence)
            gap = min(_GAP * len(self._under_way), _LONGEST_GAP)
            merged.task = asyncio.create_task(self._send_after(gap, lane, merged))
            merged.task.add_done_callback(lambda _: self._end(merged))
            self._under_way.add(merged)
        merged.calls.append(call := Call(items, asyncio.get_running_loop().create_future()))
        merged.room -= len(items)
        try:
            return await call.outcomes
        except asyncio.CancelledError:
            if all(it.outcomes.done() for it in merged.calls):
                merged.close()
                merged.task.cancel()
            raise

    async def _send_after(self, gap: float, lane: Hashable, merged: Merged) -> None:
        await asyncio.sleep(max(0, self._sent_at.get(lane, 0) + gap - time.monotonic()))
        self._sent_at[lane] = time.monotonic()
        await self._send(merged)

    def _end(self, merged: Merged) -> None:
        self._under_way.discard(merged)
        error = None if merged.task.cancelled() else merged.task.exception()
        for call in merged.close():
            if error:
                call.outcomes.set_exception(error)
            else:
                call.outcomes.cancel()
