"""Carries cursors and streams from a market on to the next that has its name (L5)."""

import asyncio
from collections.abc import AsyncGenerator
from contextlib import aclosing
from typing import TypeVar

from .brokers import Brokers
from .chains import DepthChain, origin
from .clock import Instant
from .listings import has_successor
from .network import Market, UnknownName
from .results import PublicTrade
from .streams import Passed, follow
from .tasks import running
from .times import Tape
from .wire import Side

T = TypeVar("T")
_LOOK_EVERY = 1.0


async def markets_from(brokers: Brokers, symbol: str, sequence: int) -> list[Market]:
    """The market that numbers its deltas so, and those that have had its symbol since."""
    markets = brokers.network.markets_named(symbol)
    if not sequence or not (markets[1:] or origin(sequence) or symbol == markets[0].key):
        return markets
    for first in reversed(range(len(markets))):
        head = await DepthChain(brokers, markets[first], Side.SELL).head()
        if origin(head.sequence) == origin(sequence):
            return markets[first:]
    raise UnknownName(f"after is no cursor or sequence of {symbol}").about(symbol)


async def while_named(
    brokers: Brokers, symbol: str, market: Market, stream: AsyncGenerator[T, None]
) -> AsyncGenerator[T, None]:
    """`stream`, for as long as `symbol` means `market`."""

    async def end() -> None:
        while brokers.network.market(symbol).number == market.number:
            await asyncio.sleep(_LOOK_EVERY)
            await has_successor(brokers, symbol)
        if waiting:
            waiting.reschedule(0)

    waiting: asyncio.Timeout | None = None
    async with aclosing(stream), running([end()]) as (ended,):
        while not ended.done():
            try:
                async with asyncio.timeout(None) as waiting:
                    item = await anext(stream)
            except TimeoutError:
                if ended.done():
                    return
                raise
            finally:
                waiting = None
            yield item


async def watch_trades(
    brokers: Brokers, symbol: str, start: int | Instant, passed: Passed[int] = None
) -> AsyncGenerator[list[PublicTrade], None]:
    """A market's last trades, even of fills that were in doubt, come before its successor's."""
    market, since = brokers.network.market(symbol), 0
    if isinstance(start, Instant):
        chain = DepthChain(brokers, market, Side.SELL)
        after, since = (await chain.start(start)).sequence, chain.time_at(start) or 0
    else:
        market, after = (await markets_from(brokers, symbol, start))[0], start
    while True:
        tape, later = Tape(brokers, market), brokers.network.markets_named(symbol)
        later = later[[it.number for it in later].index(market.number) + 1 :]
        if head := await tape.chain.head() if later else None:
            links = tape.chain.between(after, head)
        else:
            links = while_named(brokers, symbol, market, follow(tape.chain, after))
        async with aclosing(links):
            async for link in links:
                after = link.sequence
                if trades := [t for t in await tape.dated(tape.of(link)) if t.timestamp > since]:
                    yield trades
                if passed:
                    passed(after)
        if head and head.in_doubt:
            await asyncio.sleep(_LOOK_EVERY)
        elif head:
            market, after = later[0], 0
