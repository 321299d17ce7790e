"""Small aids for sharing an event loop."""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Iterable, Sequence
from contextlib import asynccontextmanager
from typing import TypeVar

T = TypeVar("T")
_LONGEST_TURN = 0.005


@asynccontextmanager
async def running(jobs: Iterable[Awaitable[T]]) -> AsyncIterator[Sequence[asyncio.Future[T]]]:
    """Unlike a task group, it cancels what is left, and leaves each task's error to the block."""
    tasks = [asyncio.ensure_future(job) for job in jobs]
    try:
        yield tasks
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


async def in_turns(items: Iterable[T]) -> AsyncIterator[T]:
    """Lets other tasks run during a long loop, so a long answer loses its race like a slow one."""
    started = time.monotonic()
    for item in items:
        yield item
        if time.monotonic() - started > _LONGEST_TURN:
            await asyncio.sleep(0)
            started = time.monotonic()
