"""History that only retired keys have signed counts once the present members vouch for it (T4)."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable

from .errors import Forged
from .network import Domain, Network
from .roster import Roster
from .tasks import running
from .transport import BrokerError
from .wire import Extract, Header

_AT_ONCE, _MOST_HELD = 16, 1 << 16
Ask = Callable[[Header], Awaitable[bytes | None]]


class Vouching:
    """`ask` gets the digest that a header's group now gives for its height."""

    def __init__(self, network: Network, roster: Roster, ask: Ask) -> None:
        self._network, self._roster, self._ask = network, roster, ask
        self._vouched: set[Header] = set()
        self._turns = asyncio.Semaphore(_AT_ONCE)

    async def check(self, extracts: Iterable[Extract]) -> None:
        """Raises unless the present members stand behind each of these valid extracts."""
        if retired := self._roster.retired(extracts) - self._vouched:
            async with running(map(self._vouch, retired)) as vouchers:
                await asyncio.gather(*vouchers)

    async def _vouch(self, header: Header) -> None:
        async with self._turns:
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
