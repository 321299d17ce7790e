"""Follows a chain. A broker's socket makes it quick, and our own reads say what that owes."""

import asyncio
from collections.abc import AsyncGenerator, Callable, Sequence
from contextlib import aclosing
from typing import Generic, NoReturn, TypeVar

from .brokers import FIRST_PAUSE, LONGEST_PAUSE
from .chains import Chain, Link, Position, origin
from .clock import Instant
from .errors import BadRequest
from .tasks import running
from .transport import BROKER_FAULTS, BrokerError, Subscription

T = TypeVar("T")
# Is told each `after` from which a watch could go on, even where no trade came.
Passed = Callable[[T], None] | None
# So a broker is left once it is 2.5 s behind.
_BETWEEN_READS, _TO_CATCH_UP = 1.5, 1.0
# The share of `patience` after which a quiet broker is pinged, and in which it must answer that.
_PINGED_AFTER = 0.125
_MOST_UNREAD = 256
# Seconds after which an account's stream is subscribed to again, before its pass has ended.
_RENEWED_AFTER = 60.0
# A longer gap is fetched in pages, which keep their progress when a broker fails.
_MOST_RESUMED = 8


async def follow(chain: Chain[T], after: int | None) -> AsyncGenerator[Link[T], None]:
    """Every link after `after`, or from now, once and in order.

    Raises `Unavailable` if the chain's head, or a page of a gap, cannot be had in the timeout.
    """
    head, pause = await (chain.start(Instant.now()) if after is None else chain.head()), FIRST_PAUSE
    after = head.sequence if after is None else after or origin(head.sequence)
    if not (first := origin(head.sequence)) <= after <= head.sequence:
        raise BadRequest(f"after must be from {first} to the latest sequence, {head.sequence}")
    trusts_socket = True
    while True:
        trusts_socket = head.sequence - after <= (_MOST_RESUMED if trusts_socket else 0)
        links = listen(chain, after) if trusts_socket else chain.between(after, head)
        async with aclosing(links):
            async for link in links:
                after, pause = link.sequence, FIRST_PAUSE
                yield link
        if trusts_socket:
            await asyncio.sleep(pause)
            pause = min(2 * pause, LONGEST_PAUSE)
        # After a socket has failed, even a short gap is fetched from whoever is quickest.
        head, trusts_socket = await chain.head(), not trusts_socket


async def listen(
    chain: Chain[T], after: int, on_head: Callable[[Position], None] = lambda _: None
) -> AsyncGenerator[Link[T], None]:
    """The links that the best broker sends, until it fails or falls behind the heads we read."""
    url, listener = chain.brokers.urls[0], _Listener(chain, after)
    jobs = listener.receive(url), listener.keep_up(url, on_head), listener.leave_if_frozen(url)
    async with running(jobs) as tasks:
        for task in tasks:
            task.add_done_callback(lambda _: listener.news.set())
        while not (ended := [task for task in tasks if task.done()]):
            listener.news.clear()
            if listener.unread.empty():
                await listener.news.wait()
            else:
                yield listener.unread.get_nowait()
    while not listener.unread.empty():
        yield listener.unread.get_nowait()
    try:
        ended[0].result()
    except BROKER_FAULTS as fault:
        chain.brokers.demote(url, fault)


class _Listener(Generic[T]):
    def __init__(self, chain: Chain[T], after: int) -> None:
        self.unread, self.news = asyncio.Queue[Link[T]](_MOST_UNREAD), asyncio.Event()
        self._chain, self._received, self._reader_was_slow = chain, after, False
        self._is_listening, self._is_silent = False, asyncio.Event()

    async def receive(self, url: str) -> NoReturn:
        while True:
            try:
                async with asyncio.timeout(
                    _RENEWED_AFTER if self._chain.needs_pass else None
                ) as due:
                    await self._subscribe(url)
            except TimeoutError:
                if not due.expired():
                    raise

    async def _subscribe(self, url: str) -> NoReturn:
        chain, brokers = self._chain, self._chain.brokers
        topic = {**chain.topic, "after": self._received}
        async with (
            brokers.transport.subscribe(url, topic) as subscription,
            running([self._mind_silence(subscription)]),
        ):
            while True:
                self._is_listening = True
                update, self._is_listening = await subscription.next_update(), False
                evidence = await brokers.verify(update, group=chain.group)
                link = chain.run(evidence, self._received + 1)[0]
                self._reader_was_slow |= self.unread.full()
                await self.unread.put(link)
                self._received = link.sequence
                self.news.set()

    async def _mind_silence(self, subscription: Subscription) -> NoReturn:
        while True:
            await subscription.until_silent(_PINGED_AFTER * self._chain.brokers.patience)
            if self._is_listening:
                self._is_silent.set()

    async def leave_if_frozen(self, url: str) -> NoReturn:
        """Silence may be this program's own, so a read must show that another broker is quicker."""
        while True:
            await self._is_silent.wait()
            if url == self._chain.brokers.urls[0]:
                await self._chain.head()
            if url != self._chain.brokers.urls[0]:
                raise TimeoutError("it answers no ping")
            self._is_silent.clear()

    async def keep_up(self, url: str, on_head: Callable[[Position], None]) -> NoReturn:
        """A heartbeat could be old, so only a read with our nonce shows what the broker owes."""
        await asyncio.sleep(_BETWEEN_READS)
        while url in self._chain.brokers.urls:
            on_head(head := await self._chain.head())
            owed, self._reader_was_slow = head.sequence, self.unread.full()
            await asyncio.sleep(_TO_CATCH_UP)
            if self._received < owed and not self._reader_was_slow:
                raise BrokerError(f"it has not sent update {self._received + 1}")
            await asyncio.sleep(_BETWEEN_READS - _TO_CATCH_UP)
        raise BrokerError("it is no longer one of the brokers")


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
