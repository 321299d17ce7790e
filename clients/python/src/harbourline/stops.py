"""What a cancel-all did."""

from collections.abc import Sequence
from typing import Self

from .records import Acknowledged, Finished, StopDone


class Stop(int):
    """How many orders were closed. `finished` has what they still traded in fills under way."""

    finished: tuple[Finished, ...]

    @classmethod
    def of(cls, answers: Sequence[Acknowledged]) -> Self:
        stop = cls(sum(answer.closed for answer in answers))
        stop.finished = tuple(
            fill for answer in answers if isinstance(answer, StopDone) for fill in answer.finished
        )
        return stop
