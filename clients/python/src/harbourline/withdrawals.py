"""Client ids that were taken back while a call might still sign an order under them.

The ledger bars only the tries that were signed before (O9), so this client bars the rest.
"""

from collections import OrderedDict

from . import wire
from .answers import action_ids
from .places import Places
from .tries import is_order, names_in


class Withdrawals:
    def __init__(self, places: Places) -> None:
        self._places, self._at = places, OrderedDict[tuple[int, str], int]()

    def add(self, group: int, client_id: str) -> None:
        """It holds for every call that has begun, and for no later one."""
        oldest = self._places.oldest
        while self._at and next(iter(self._at.values())) < oldest:
            self._at.popitem(last=False)
        self._at[group, client_id] = self._places.divide()
        self._at.move_to_end((group, client_id))

    def among(self, request: wire.Request, place: int) -> list[wire.Id]:
        return [
            action_ids(request)[at]
            for at, name in (names_in(request) if self._at else ())
            if place < self._at.get((name.group, name.text), 0) and is_order(request.actions[at][1])
        ]
