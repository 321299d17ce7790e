"""Runs a call over all assets (L8). A key's grants do not reach into one that joins later."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from .brokers import Brokers, log
from .errors import OutcomeUnknown, Private, Refused
from .listings import every_asset
from .network import Asset
from .tasks import running
from .wire import Reason

T = TypeVar("T")
Work = Callable[[list[Asset]], Awaitable[list[T]]]


class Coverage:
    """Where a key's reads, or its actions, are let in. The owner's own key `is_whole`."""

    def __init__(self, brokers: Brokers, is_whole: bool) -> None:
        self._brokers, self._is_whole = brokers, is_whole
        # A refusal in these groups is an error.
        founders = range(brokers.network.genesis.founders)
        self._expected = {it for it in founders if brokers.network.assets[it].founded.supply}
        self.left_out: dict[int, str] = {}

    def expects(self, asset: Asset) -> bool:
        return self._is_whole or asset.group in self._expected

    def note_granted(self, group: int) -> None:
        self._expected.add(group)
        self.left_out.pop(group, None)

    async def run(self, assets: list[Asset] | None, work: Work[T]) -> list[T]:
        """What `work` gives for `assets`, or else for every asset. The known ones do not wait."""
        if assets is not None:
            return await work(assets)
        known = list(self._brokers.network.assets)
        sure = [it for it in known if self.expects(it)]

        async def apart(others: list[Asset]) -> list[T]:
            return await to_the_end([self._if_granted(it, work) for it in others])

        async def in_newcomers() -> list[T]:
            return await apart([it for it in await every_asset(self._brokers) if it not in known])

        unsure = [it for it in known if it not in sure]
        return await to_the_end([work(sure), apart(unsure), in_newcomers()])

    async def _if_granted(self, asset: Asset, work: Work[T]) -> list[T]:
        try:
            results = await work([asset])
        except (Private, Refused) as error:
            is_other = isinstance(error, Refused) and error.reason is not Reason.NOT_AUTHORISED
            if is_other or self.expects(asset):
                raise
            if asset.group not in self.left_out:
                log.warning("%s is left out: this key has no grant there", asset.symbol)
            self.left_out[asset.group] = asset.symbol
            return []
        self.note_granted(asset.group)
        return results


async def to_the_end(jobs: list[Awaitable[list[T]]]) -> list[T]:
    """Lets each job end, and then raises the least certain error, if any."""
    async with running(jobs) as tasks:
        ends = await asyncio.gather(*tasks, return_exceptions=True)
    for unknown in (it for it in ends if isinstance(it, OutcomeUnknown)):
        raise unknown
    return [result for task in tasks for result in task.result()]
