"""When a pass ends."""

import asyncio
from collections.abc import Sequence
from unittest.mock import AsyncMock

from conftest import Dev

import harbourline as hl
from harbourline.clock import Instant
from harbourline.passes import Pass, Passes
from harbourline.postcard import decode

MINUTE = 60_000


async def test_a_refused_pass_is_followed_by_one_that_new_answers_date(dev: Dev) -> None:
    began = Instant.now()
    later = began.wall + 25 * MINUTE

    async def hear_groups(_url: str, doubted: Sequence[int]) -> None:
        if doubted:  # The other groups are not among those that answer.
            passes.clocks.answered(0, later, Instant.now())

    async def ends() -> int:
        shown = await passes.for_call("url", "records/0-1-0", {})
        return decode(Pass, bytes.fromhex(shown)).leave.until

    transport = AsyncMock(**{"call.return_value": {"broker": 0}})
    passes = Passes(dev.network, transport, (hl.Key.generate(), None), hear_groups)
    for asset in dev.network.assets:
        passes.clocks.answered(asset.group, began.wall, began)
    assert await ends() < later
    await asyncio.sleep(0.01)
    passes.forget("url")
    assert await ends() > later
