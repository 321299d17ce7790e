"""Keeps a copy of a book current (M4)."""

import asyncio
import heapq
from collections.abc import AsyncGenerator
from contextlib import aclosing
from dataclasses import replace

from .brokers import FIRST_PAUSE, Brokers
from .chains import DepthChain, Position
from .network import Market
from .reading import Read
from .records import Book, Level
from .results import OrderBook
from .streams import listen
from .tasks import running
from .views import order_book
from .wire import Side

MOST_LEVELS = 1000
_MOST_READS = 4
Snapshot = tuple[Book, Book, int, tuple[str, ...]]


async def read_book(brokers: Brokers, market: Market, levels: int) -> OrderBook:
    """Each half is read at its own moment, so a cross is read until it goes or stands still."""
    earlier = None
    for _ in range(_MOST_READS):
        book = order_book(market, *await _read_halves(brokers, market, levels))
        if not _is_crossed(book) or book.sequences == earlier:
            return book
        earlier = book.sequences
    return replace(book, consistent=False)


def _is_crossed(book: OrderBook) -> bool:
    return bool(book.bids and book.asks and book.bids[0][0] >= book.asks[0][0])


async def _read_halves(brokers: Brokers, market: Market, levels: int) -> Snapshot:
    """The best bids and the best asks, their time, and the undecided fills that they leave out."""

    def use(read: Read) -> Snapshot:
        bids, asks = (DepthChain(brokers, market, side).book(levels, read) for side in Side)
        return (
            bids,
            asks,
            max(read.times.values()),
            tuple(sorted(set().union(*read.in_doubt.values()))),
        )

    return await brokers.read("/v1/depth", {"market": market.key, "limit": levels}, use)


def _is_newer(book: OrderBook, shown: OrderBook | None) -> bool:
    if shown is None:
        return True
    paired = zip(book.sequences, shown.sequences, strict=True)
    differs = (book.sequences, book.in_doubt) != (shown.sequences, shown.in_doubt)
    return differs and all(now >= before for now, before in paired)


class _Half:
    """The levels of half a book, as far down as its snapshot reached."""

    def __init__(self, side: Side, snapshot: Book, asked: int, in_doubt: tuple[str, ...]) -> None:
        self.side, self._sequence, self.changed_at = side, snapshot.sequence, 0
        self._sign = -1 if side is Side.BUY else 1
        self._levels = {self._sign * level.price: level for level in snapshot.levels}
        self._horizon = max(self._levels) if len(self._levels) == asked else None
        self._head, self._earlier_doubts = Position(snapshot.sequence, "", in_doubt), set[str]()

    def in_doubt(self) -> set[str]:
        """A fill that has been decided is still left out until this copy has reached that head."""
        is_behind = self._sequence < self._head.sequence
        return {*self._head.in_doubt, *(self._earlier_doubts if is_behind else ())}

    def best(self, limit: int) -> Book | None:
        """`None` if that reaches past the snapshot, where there may be levels that we lack."""
        if self._horizon is not None and len(self._levels) < limit:
            return None
        ranks = heapq.nsmallest(limit, self._levels)
        return Book(self._sequence, None, tuple(self._levels[rank] for rank in ranks))

    def _set(self, level: Level) -> None:
        rank = self._sign * level.price
        if not level.lots:
            self._levels.pop(rank, None)
        elif self._horizon is None or rank <= self._horizon:
            self._levels[rank] = level

    async def follow(self, brokers: Brokers, market: Market, changed: asyncio.Event) -> None:
        def on_head(head: Position) -> None:
            self._head, self._earlier_doubts = head, self.in_doubt()
            if self.in_doubt() != self._earlier_doubts:
                changed.set()

        try:
            chain = DepthChain(brokers, market, self.side)
            async with aclosing(listen(chain, self._sequence, on_head)) as links:
                async for link in links:
                    for level in link.value.levels:
                        self._set(level)
                    self._sequence, self.changed_at = link.sequence, link.timestamp
                    changed.set()
            await asyncio.sleep(FIRST_PAUSE)
        finally:
            changed.set()


async def watch_book(
    brokers: Brokers, market: Market, limit: int
) -> AsyncGenerator[OrderBook, None]:
    """The book now, and after it changes. A slow reader gets the newest state."""
    asked, shown = min(MOST_LEVELS, 4 * limit + 16), None
    while True:
        (buys, sells, read_at, in_doubt), changed = (
            await _read_halves(brokers, market, asked),
            asyncio.Event(),
        )
        halves = [_Half(Side.BUY, buys, asked, in_doubt), _Half(Side.SELL, sells, asked, in_doubt)]
        async with running(half.follow(brokers, market, changed) for half in halves) as tasks:
            while not any(task.done() for task in tasks):
                changed.clear()
                bids, asks = (half.best(limit) for half in halves)
                if bids is None or asks is None:
                    break
                time = max(read_at, *(half.changed_at for half in halves))
                in_doubt = tuple(sorted(halves[0].in_doubt() | halves[1].in_doubt()))
                book = order_book(market, bids, asks, time, in_doubt)
                if _is_newer(book, shown) and _is_crossed(book):
                    # One half may only be late.
                    book = await read_book(brokers, market, limit)
                if _is_newer(book, shown):
                    shown = book
                    yield book
                await changed.wait()
            for task in tasks:
                if task.done():
                    task.result()
