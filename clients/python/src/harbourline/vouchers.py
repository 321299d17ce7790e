"""Gets the present members' word for what replaced ones have signed, for files to carry (T4)."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress

from .errors import HarbourlineError
from .network import Domain, Network
from .roster import Roster, Warrant
from .tasks import running
from .wire import Extract, Header

_AT_ONCE, _MOST_KEPT = 64, 1 << 14
Ask = Callable[[Header], Awaitable[tuple[bytes | None, Extract]]]


class Vouchers:
    """`ask` gets the digest that a header's group now gives for its height, with that reading."""

    def __init__(self, network: Network, roster: Roster, ask: Ask) -> None:
        self._network, self._roster, self._ask = network, roster, ask
        self._turns = asyncio.Semaphore(_AT_ONCE)
        self._renewal: asyncio.Task[None] | None = None
        # How many handovers were known when a caller last waited for the charters.
        self._waited_at = 0

    async def close(self) -> None:
        if self._renewal:
            self._renewal.cancel()
            await asyncio.wait([self._renewal])

    async def gather(self, extracts: Iterable[Extract], within: float) -> None:
        """For these and the charters. A file does without those that take longer than `within`."""
        headers = self._lacking([*self._network.charter_readings(), *extracts])
        with suppress(TimeoutError):
            async with asyncio.timeout(within), running(map(self._get, headers)) as tasks:
                await asyncio.gather(*tasks)

    async def renew_charters(self, within: float) -> None:
        """Only the first caller after a handover waits, so a silent founder holds up no trading."""
        if not self._lacking(self._network.charter_readings()):
            return
        handovers = sum(map(len, self._roster.lineages.values()))
        if not self._renewal or self._renewal.done():
            self._renewal = asyncio.create_task(self.gather((), 10 * within))
        if handovers > self._waited_at:
            await asyncio.wait([self._renewal], timeout=within)
            self._waited_at = handovers

    def _lacking(self, extracts: Iterable[Extract]) -> set[Header]:
        last_words = {it.header: self._network.vouchers.get(it.header, it) for it in extracts}
        return {
            header
            for header, word in last_words.items()
            if self._roster.warrant(word) is Warrant.RETIRED and not header.is_countersigned
        }

    async def _get(self, header: Header) -> None:
        kept = self._network.vouchers
        with suppress(HarbourlineError):
            async with self._turns:
                digest, voucher = await self._ask(header)
            if digest == self._network.digest(Domain.HEADER, header):
                kept[header] = voucher
        if len(kept) > _MOST_KEPT:
            charters = {it.header for it in self._network.charter_readings()}
            del kept[next(it for it in kept if it not in charters)]
