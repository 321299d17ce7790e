"""History that a retired key has signed counts once the present members vouch for it (T4)."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from contextlib import suppress

from .errors import Forged, HarbourlineError
from .network import Domain, Network
from .roster import Roster, Warrant
from .tasks import running
from .transport import BROKER_FAULTS, BrokerError
from .wire import Extract, Header

_AT_ONCE, _MOST_HELD = 64, 1 << 16
# Seconds without a voucher after which an answer goes on without that group's extracts.
_SILENT_FOR = 2.0
Ask = Callable[[Header], Awaitable[bytes | None]]


class Vouching:
    """`ask` gets the digest that a header's group now gives for its height."""

    def __init__(self, network: Network, roster: Roster, ask: Ask) -> None:
        self._network, self._roster, self._ask = network, roster, ask
        self._vouched: set[Header] = set()
        self._turns = defaultdict[int, asyncio.Semaphore](lambda: asyncio.Semaphore(_AT_ONCE))
        # By group: how many headers it has vouched for, and a check that nobody waits for any more.
        self._count, self._late = Counter[int](), dict[int, asyncio.Task[None]]()

    async def close(self) -> None:
        late = [*self._late.values()]
        for task in late:
            task.cancel()
        await asyncio.gather(*late, return_exceptions=True)

    async def check(self, extracts: Iterable[Extract]) -> None:
        """Raises unless the present members stand behind each of these valid extracts."""
        if retired := self._roster.retired(extracts) - self._vouched:
            async with running(map(self._vouch_for_run, self._runs(retired))) as vouchers:
                await asyncio.gather(*vouchers)

    def _runs(self, headers: Iterable[Header]) -> Iterator[list[Header]]:
        """In each run, every header names the next as its `previous`."""
        oldest_first = sorted(headers, key=lambda header: header.height)
        left = {(it.group, self._network.digest(Domain.HEADER, it)): it for it in oldest_first}
        while left:
            run = [left.popitem()[1]]
            while earlier := left.pop((run[-1].group, run[-1].previous), None):
                run.append(earlier)
            yield run

    async def _vouch_for_run(self, run: list[Header]) -> None:
        await self._vouch(run[0])
        self._vouched.update(run)

    async def sift(self, extracts: Sequence[Extract]) -> list[Extract]:
        """Those that the present members stand behind, as far as their groups say so promptly."""
        doubted = defaultdict[int, list[Extract]](list)
        for extract in extracts:
            if self._roster.warrant(extract) is Warrant.RETIRED and not self._stands(extract):
                doubted[extract.header.group].append(extract)
        if doubted:
            await asyncio.gather(*(self._check_while_heard(*each) for each in doubted.items()))
        return list(filter(self._stands, extracts))

    def _stands(self, extract: Extract) -> bool:
        warrant = self._roster.warrant(extract)
        is_vouched = warrant is Warrant.RETIRED and extract.header in self._vouched
        return warrant is Warrant.PRESENT or is_vouched

    async def _check_while_heard(self, group: int, extracts: list[Extract]) -> None:
        """A silent group is waited for once. The check goes on, for a later answer to use."""

        async def check() -> None:
            with suppress(HarbourlineError, *BROKER_FAULTS):
                await self.check(extracts)

        if self._is_late(group):
            return
        task, count = asyncio.create_task(check()), None
        try:
            while not task.done() and count != self._count[group]:
                count = self._count[group]
                await asyncio.wait([task], timeout=_SILENT_FOR)
            if not self._is_late(group):
                self._late[group] = task
        finally:
            if self._late.get(group) is not task:
                task.cancel()

    def _is_late(self, group: int) -> bool:
        return group in self._late and not self._late[group].done()

    async def _vouch(self, header: Header) -> None:
        async with self._turns[header.group]:
            if header in self._vouched:
                return
            digest = await self._ask(header)
        if digest is None:
            raise BrokerError(
                {"code": "unavailable", "message": "cannot tell: no two members can vouch for it"}
            )
        if digest != self._network.digest(Domain.HEADER, header):
            raise Forged("retired keys signed it, and it is not in the group's history")
        if len(self._vouched) >= _MOST_HELD:
            self._vouched.clear()
        self._vouched.add(header)
        self._count[header.group] += 1
