"""Keeps a cancel-all that is signed late from ending orders that were called for after it.

It ends every order at a height that it cites, whatever their sequence numbers (O8). So it cites
no more than the first such order did.
"""

from collections import defaultdict, deque

from .wire import Header

# A stop that is further behind than this cites less than it could. Its number still ends its
# session's earlier orders.
_MOST_MARKS = 256


class Overtaking:
    """For each group, the requests with a higher number than any before, and what they cited."""

    def __init__(self) -> None:
        self._marks = defaultdict[int, deque[tuple[int, Header | None]]](deque)

    def cite(self, group: int, newest: Header | None, sequence: int, stops: bool) -> Header | None:
        """The commit for a request that is signed now. It `stops` if it holds a cancel-all."""
        marks = self._marks[group]
        if not marks or marks[-1][0] < sequence:
            marks.append((sequence, newest))
        if len(marks) > _MOST_MARKS:
            _, oldest = marks.popleft()
            marks[0] = marks[0][0], oldest
        if not stops:
            return newest
        return next((cited for of, cited in marks if of > sequence), newest)
