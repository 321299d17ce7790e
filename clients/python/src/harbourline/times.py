"""When things happened, so that an order or a trade has one time in every call.

An order's is that of its receipt. A trade's is in its terms. One from before format 5 has none
there, and takes that of the commit in which its base asset settled.
"""

import asyncio
import itertools
from collections.abc import Collection, Iterable, Sequence
from contextlib import suppress
from dataclasses import replace
from decimal import Decimal
from functools import partial

from . import records as r
from . import views
from .brokers import Brokers
from .chains import AccountChain, DepthChain, Link
from .clock import Instant
from .errors import Forged, HistoryAway, HistoryEnds
from .facts import Answer
from .kept import back_to
from .network import Market
from .reading import Read
from .results import Order, PublicTrade, Trade
from .settling import OtherLeg
from .watermarks import read_watermark, settled_from
from .wire import Ref, Side, struct

_HEIGHTS_IN_A_CALL = 100
# What has run must not wait long for its time. A read may itself wait 2.5 s for a fill.
_SECONDS = 3.0
# A trade's time, a number that rises as trades settle, its price and its amount.
Tick = tuple[int, int, Decimal, Decimal]


class Tape:
    """A market's trades. A delta may publish those of several commits before it."""

    def __init__(self, brokers: Brokers, market: Market) -> None:
        self.chain, self._market = DepthChain(brokers, market, Side.SELL), market
        self._times: dict[int, int] = {}
        self._undated: set[str] = set()
        self.away: HistoryAway | None = None

    def of(self, link: Link[r.Depth]) -> list[PublicTrade]:
        """Until they are `dated`, old trades have their delta's time, which is no earlier."""
        heights = {it.record.height for it in link.value.trades if it.time is None}
        if link.height in heights:
            self._times[link.height] = link.timestamp
        self._undated |= {str(it.record) for it in link.value.trades if it.time is None}
        return views.public_trades(self._market, link.value, link.timestamp)

    async def dated(self, trades: Sequence[PublicTrade]) -> list[PublicTrade]:
        """Leaves out any whose time is pruned. Raises `HistoryAway` if one's is only away."""
        self.away = None
        dated = await self.served(trades)
        if self.away:
            raise self.away
        return dated

    async def served(self, trades: Sequence[PublicTrade]) -> list[PublicTrade]:
        """Dates those whose time can be had, and sets `away` if another's may come back."""
        old = {it.place: Ref.parse(it.place).height for it in trades if it.place in self._undated}
        times, self._times = self._times, {}
        wanted = sorted(set(old.values()) - times.keys())
        for start in range(0, len(wanted), _HEIGHTS_IN_A_CALL):
            times |= await self._fetch(wanted[start : start + _HEIGHTS_IN_A_CALL])
        return [
            replace(it, timestamp=times[old[it.place]]) if it.place in old else it
            for it in trades
            if it.place not in old or old[it.place] in times
        ]

    async def intervals(self, length: int, since: int | None, count: int) -> dict[int, list[Tick]]:
        """The trades by the start of their interval: from `since` on, or of the last `count`."""
        mark, _ = await read_watermark(self.chain.brokers, self._market)
        found, newer, turns = dict[int, list[Tick]](), list[PublicTrade](), itertools.count(0, -1)

        async def add_newer(settled_since: int) -> None:
            # An old trade needs its exact time only if that may be in an earlier interval.
            is_exact = all(it.timestamp // length <= settled_since // length for it in newer)
            timed = (
                newer if is_exact else await (self.served if since is None else self.dated)(newer)
            )
            for it in reversed(timed):
                if (start := it.timestamp - it.timestamp % length) >= (since or 0):
                    tick = it.timestamp, next(turns), it.price, it.amount
                    found.setdefault(start, []).append(tick)

        earliest, known = None if since is None else settled_from(mark, since), 0
        async for link in back_to(self.chain, earliest):
            await add_newer(link.timestamp)
            if since is None and len(found) >= max(count, known + 1):
                earliest, known = settled_from(mark, sorted(found)[-count]), len(found)
            if link.timestamp < (earliest or 0):
                return found
            newer = self.of(link)
        await add_newer(-length)
        return found

    async def _fetch(self, heights: list[int]) -> dict[int, int]:
        def use(heights: Collection[int], read: Read) -> dict[int, int]:
            places = read.evidence.of(self.chain.group, object)
            times = {at.height: read.evidence.time(at) for at, _ in places}
            if not times.keys() >= set(heights):
                raise Forged("a commit's header is left out")
            return times

        while heights:
            query = {"asset": self._market.base.symbol, "heights": ",".join(map(str, heights))}
            try:
                return await self.chain.brokers.read("/v1/times", query, partial(use, heights))
            except HistoryEnds as end:
                self.away = end if isinstance(end, HistoryAway) else self.away
            heights = heights[1:]
        return {}


@struct
class _SharedRead:
    task: asyncio.Task[int | None]
    waiting: list[asyncio.Future[int | None]]

    def end(self) -> None:
        time = None if self.task.cancelled() else self.task.result()
        for call in self.waiting:
            if not call.done():
                call.set_result(time)


class Receipts:
    """Finds the times of orders' receipts. The calls that wait for one commit's share a read."""

    def __init__(self, brokers: Brokers) -> None:
        self._brokers, self._reads = brokers, dict[tuple[int, int], _SharedRead]()

    async def times(self, answers: Sequence[Answer]) -> list[int]:
        """Each one's, or that of its answer if no broker serves the receipt at once."""
        reads = [self._read(it.earlier_receipt) if it.earlier_receipt else None for it in answers]
        times = []
        for n in range(len(answers)):
            times.append(((read := reads[n]) and await read) or answers[n].timestamp)
        return times

    def _read(self, at: Ref) -> asyncio.Future[int | None]:
        """Each call has a future of its own, so one that is given up ends no other's wait."""
        if (commit := (at.group, at.height)) not in self._reads:
            self._reads[commit] = _SharedRead(asyncio.create_task(self._fetch(at)), [])
            self._reads[commit].task.add_done_callback(lambda _: self._reads.pop(commit).end())
        shared = self._reads[commit]
        shared.waiting.append(own := shared.task.get_loop().create_future())
        return own

    async def _fetch(self, at: Ref) -> int | None:
        def use(read: Read) -> int:
            read.evidence.get(at, r.Escrowed)
            return read.evidence.time(at)

        # The order has run, so no error may take the place of its answer.
        with suppress(Exception):
            return await self._brokers.apart(_SECONDS).read(f"/v1/records/{at}", {}, use)
        return None


async def with_trade_times(brokers: Brokers, owner: bytes, orders: Iterable[Order]) -> list[Order]:
    """Finds the times that the orders' trades lack. They stay `None` if a base is out of reach."""
    orders, brokers = list(orders), brokers.apart(within=_SECONDS)
    undated: dict[int, list[tuple[Trade, int]]] = {}
    for order in orders:
        for trade in (trade for trade in order.trades if trade.timestamp is None):
            base = brokers.network.market(trade.symbol).base
            undated.setdefault(base.group, []).append((trade, order.timestamp))
    dated: dict[Trade, Trade] = {}

    async def search(group: int, trades: list[tuple[Trade, int]]) -> None:
        base = OtherLeg(AccountChain(brokers, brokers.network.assets[group], owner))
        base.expected, known = len(trades), Instant.now()
        # The orders may have just run, so no error may take the place of their answers.
        with suppress(Exception):
            for trade, since in reversed(trades):
                if settled := await base.of(trade, since, known):
                    dated[trade] = replace(trade, timestamp=settled.timestamp)

    await asyncio.gather(*(search(*each) for each in undated.items()))
    return [replace(o, trades=tuple(dated.get(t, t) for t in o.trades)) for o in orders]
