"""Carries a dead man's switch for all assets into those that join while it runs (L8)."""

import time
from collections.abc import Iterable, Sequence

from . import wire
from .facts import legs_of
from .network import Network
from .sending import Item


class Switch:
    def __init__(self, network: Network, after_ms: int) -> None:
        self._network, self._due = network, time.monotonic() + after_ms / 1000
        self._covered = {asset.group for asset in network.assets}

    def armings_before(self, items: Sequence[Item]) -> list[Item]:
        """One for the time that it has left, wherever `items` pay and it is not yet armed."""
        if len(self._covered) == len(self._network.assets):
            return []
        self.cover(item[0] for item in items if isinstance(item[1], wire.CancelAllAfter))
        limits = (leg.limit for item in items for leg in legs_of(item[1]))
        bare = {self._network.markets[it.market].payer(it.side) for it in limits} - self._covered
        left_ms = round(1000 * (self._due - time.monotonic()))
        return [(group, wire.CancelAllAfter(left_ms)) for group in bare if left_ms > 0]

    def cover(self, groups: Iterable[int]) -> None:
        self._covered.update(groups)
