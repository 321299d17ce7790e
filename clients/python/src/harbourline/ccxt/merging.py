"""Several streams as one."""

import asyncio
from collections.abc import AsyncGenerator, Sequence
from typing import TypeVar

T = TypeVar("T")


async def merged(streams: Sequence[AsyncGenerator[T, None]]) -> AsyncGenerator[T, None]:
    """What each of these endless streams gives, as it comes. The first error ends them all."""
    waits = {asyncio.ensure_future(anext(stream)): stream for stream in streams}
    try:
        while True:
            for wait in (await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED))[0]:
                item, stream = wait.result(), waits.pop(wait)
                waits[asyncio.ensure_future(anext(stream))] = stream
                yield item
    finally:
        for wait in waits:
            wait.cancel()
        await asyncio.gather(*waits, return_exceptions=True)
        await asyncio.gather(*(stream.aclose() for stream in streams))
