"""A stream in CCXT's manner: each `watch_*` call waits for what has come since the last."""

import asyncio
from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing
from typing import Generic, TypeVar

import ccxt

from ..errors import BadRequest, NotKept

T = TypeVar("T")
# Past this the stream waits for its reader, so nothing is dropped.
_MOST_UNREAD = 1000
Source = Callable[[T | None], AsyncGenerator[T, None]]


class _Batch(Generic[T]):
    """What came between two calls, and the error that ended the stream after it, if any."""

    def __init__(self) -> None:
        self.items: list[T] = []
        self.error: Exception | None = None
        self.ready, self.taken = asyncio.Event(), asyncio.Event()


class Feed(Generic[T]):
    """After an error, the next call starts `source` again from the last item that it gave.

    `given` is the last item that a call has returned. `is_stuck`: the last was refused its start.
    """

    def __init__(self, source: Source[T], is_state: bool) -> None:
        self._source, self._is_state = source, is_state
        self._batch, self._last = _Batch[T](), list[T]()
        self._pump: asyncio.Task[None] | None = None
        self.given: T | None = None
        self.is_stuck = False

    async def next(self) -> list[T]:
        """Callers that wait together get the same items. One that is cancelled loses none."""
        batch = self._batch
        while not batch.ready.is_set():
            self._pump = self._pump or asyncio.create_task(self._run())
            await batch.ready.wait()
        if not batch.taken.is_set():
            batch.taken.set()
            self._batch = _Batch()
            if batch.items and batch.error:
                self._fail(batch.error)
        if batch.error and not batch.items:
            self.is_stuck = isinstance(batch.error, BadRequest | NotKept)
            raise batch.error
        self.given, self.is_stuck = batch.items[-1], False
        return batch.items

    def start_over(self, source: Source[T]) -> None:
        """Drops what is unread. Those who are waiting get what `source` gives."""
        if self._pump:
            self._pump.cancel()
        self._source, self._last, self.given, self.is_stuck = source, [], None, False
        self._batch.items, self._batch.error = [], None
        self._batch.ready.clear()
        self._pump = asyncio.create_task(self._run())

    def restart(self) -> None:
        """Goes on from the last item, with a new stream."""
        if self._pump:
            self._pump.cancel()
            self._pump = asyncio.create_task(self._run())

    async def close(self, why: str) -> None:
        if pump := self._pump:
            pump.cancel()
            await asyncio.wait([pump])
        self._fail(ccxt.ExchangeClosedByUser(f"harbourline has stopped this watch: {why}"))

    def _fail(self, error: Exception) -> None:
        if self._is_state:
            self._batch.items.clear()  # Nothing keeps it current any more.
        self._batch.error, self._pump = error, None
        self._batch.ready.set()

    async def _run(self) -> None:
        try:
            async with aclosing(self._source(next(iter(self._last), None))) as items:
                async for item in items:
                    self._last, batch = [item], self._batch
                    if self._is_state:
                        batch.items.clear()
                    batch.items.append(item)
                    batch.ready.set()
                    if len(batch.items) >= _MOST_UNREAD:
                        await batch.taken.wait()
        except Exception as error:
            if self._pump is asyncio.current_task():
                self._fail(error)
