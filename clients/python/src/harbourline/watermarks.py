"""What a list of trades by time must know, since they do not settle in order of time (S5)."""

import asyncio
import time

from . import records as r
from .brokers import Brokers
from .network import Market
from .reading import Read

# How long a list waits for the base's clock to pass the trades that had settled before the call.
_CLOCKS_WITHIN_S = 3.0


def settled_from(mark: r.Watermark, since: int) -> int:
    """No commit before this has settled a trade that is dated `since` or later."""
    return max(0, since - max((it.ms for it in mark.leads if it.latest >= since), default=0))


async def read_watermark(brokers: Brokers, market: Market) -> tuple[r.Watermark, bool]:
    """The base's watermark, and whether a fill in doubt holds it back."""
    group = market.base.group

    def use(read: Read) -> tuple[r.Watermark, bool]:
        mark = read.reading(group, r.WatermarkQuery(market.number), r.Watermark)
        return mark, bool(read.in_doubt[group])

    return await brokers.read("/v1/watermark", {"market": market.key}, use, group=group)


async def passed_watermark(brokers: Brokers, market: Market) -> r.Watermark:
    """The same, once it is past every trade that had settled at first, or cannot soon be."""
    deadline = time.monotonic() + min(_CLOCKS_WITHIN_S, brokers.timeout)
    mark, is_in_doubt = await read_watermark(brokers, market)
    owed = max((lead.latest for lead in mark.leads), default=0)
    while owed >= mark.before and not is_in_doubt:
        behind = (owed - mark.before) / 1000
        if time.monotonic() + behind > deadline:
            break
        await asyncio.sleep(behind)
        mark, is_in_doubt = await read_watermark(brokers, market)
    return mark
