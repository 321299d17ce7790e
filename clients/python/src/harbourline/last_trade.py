"""A market's last trade, however many changes of its asks have come since."""

import asyncio
from contextlib import aclosing
from dataclasses import replace

from .brokers import Brokers
from .chains import Position
from .errors import NotKept, Unavailable
from .network import Market
from .results import PublicTrade
from .times import Tape


class LastTrade:
    """Keeps its progress, so that no change is fetched twice, even by a call that times out."""

    def __init__(self, brokers: Brokers, market: Market) -> None:
        self._brokers, self._tape, self._turn = brokers, Tape(brokers, market), asyncio.Lock()
        self._found: PublicTrade | None = None
        self._newest = 0
        # Runs of changes after `_found`, oldest first: each one's last, and the number before it.
        self._unsearched: list[tuple[Position, int]] = []

    async def fetch(self) -> PublicTrade | None:
        head = await self._tape.chain.head()
        try:
            async with asyncio.timeout(self._brokers.timeout), self._turn:
                if head.sequence > self._newest:
                    self._unsearched.append((head, self._newest))
                    self._newest = head.sequence
                await self._search()
        except TimeoutError:
            why = "the search for the last trade has not ended; the next call goes on with it"
            raise Unavailable(why) from None
        if head.in_doubt and not self._found:
            raise Unavailable(f"there was no trade, unless in the fills in doubt {head.in_doubt}")
        return self._found and replace(self._found, in_doubt=head.in_doubt)

    async def _search(self) -> None:
        try:
            while self._unsearched:
                await self._search_newest_run()
        except NotKept:
            self._found, self._unsearched = None, []

    async def _search_newest_run(self) -> None:
        tape, (start, after) = self._tape, self._unsearched[-1]
        async with aclosing(tape.chain.backward(after, start, size=1)) as links:
            async for link in links:
                if link.value.trades:
                    dated = await tape.dated(tape.of(link)[-1:])
                    self._found, self._unsearched = next(iter(dated), None), []
                    return
                self._unsearched[-1] = link.before, after
        self._unsearched.pop()
