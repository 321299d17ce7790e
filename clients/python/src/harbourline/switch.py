"""Carries a dead man's switch for all assets into those that join while it runs (L8)."""

import time
from collections.abc import Iterable, Sequence

from . import wire
from .answers import Outcome
from .errors import Refused
from .facts import Answer, legs_of
from .network import Asset, Network
from .sending import Item


class Switch:
    def __init__(self, network: Network, after_ms: int, covered: Iterable[Asset]) -> None:
        self._network, self._due = network, time.monotonic() + after_ms / 1000
        self.is_arming = after_ms > 0
        self._covered, self._carried = {asset.group for asset in covered}, set[int]()

    def armings_before(self, items: Sequence[Item]) -> list[Item]:
        """One for the time that it has left, wherever `items` pay and it is not yet armed."""
        if len(self._covered) == len(self._network.assets):
            return []
        self._covered.update(it[0] for it in items if isinstance(it[1], wire.CancelAllAfter))
        limits = (leg.limit for item in items for leg in legs_of(item[1]))
        bare = {self._network.markets[it.market].payer(it.side) for it in limits} - self._covered
        left_ms = round(1000 * (self._due - time.monotonic()))
        self._carried |= bare if left_ms > 0 else set()
        return [(group, wire.CancelAllAfter(left_ms)) for group in bare if left_ms > 0]

    def note_outcomes(self, items: Sequence[Item], outcomes: Sequence[Outcome]) -> None:
        """Where the key has no grant it may get one, and the switch must then go ahead of it."""
        for (group, action, *_), outcome in zip(items, outcomes, strict=True):
            match action, outcome:
                case wire.CancelAllAfter(), Answer():
                    self._covered.add(group)
                case wire.CancelAllAfter(), Refused(
                    reason=wire.Reason.NOT_AUTHORISED | wire.Reason.GRANT_ENDED
                ):
                    self._covered.discard(group)

    def overtook(self, asset: Asset, outcome: Outcome) -> bool:
        """Whether the call's own arming failed only for one that had gone ahead of an order."""
        is_late = isinstance(outcome, Refused) and outcome.reason is wire.Reason.SUPERSEDED
        return is_late and asset.group in self._carried
