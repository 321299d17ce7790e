"""Passes, which let one broker read an account for a while on a key's behalf (A2)."""

import os
import statistics
from collections.abc import Awaitable, Callable

from blake3 import blake3

from .clock import GroupClocks, Instant
from .keys import Key
from .network import Domain, Network
from .postcard import encode
from .transport import BrokerError, Transport
from .wire import U16, Digest, PublicKey, Signature, Tag, struct

# What is left of a pass when it is renewed allows for a group whose clock is ahead of the others'.
_LASTS_MS, _RENEWED_AFTER_MS = 1_200_000, 600_000
_CLOCKS_GOOD_FOR_MS = 3_600_000


@struct
class OneQuestion:
    digest: Digest


@struct
class AnyQuestion:
    """From a caller who tells the broker the secret with this hash."""

    digest: Digest


@struct
class Leave:
    key: PublicKey
    account: PublicKey | None
    broker: U16
    until: int
    scope: OneQuestion | AnyQuestion


@struct
class Pass:
    leave: Leave
    signature: Signature
    secret: Tag | None


class Passes:
    """`clocks` must have heard some group by the time that `hear_groups` returns."""

    def __init__(
        self,
        network: Network,
        transport: Transport,
        reader: tuple[Key, bytes | None],
        hear_groups: Callable[[bool], Awaitable[None]],
    ) -> None:
        self._network, self._transport, self._hear_groups = network, transport, hear_groups
        self._key, self._account = reader
        self.clocks, self._made = GroupClocks(_CLOCKS_GOOD_FOR_MS), dict[str, tuple[str, Instant]]()
        # When each broker refused its last pass. This machine's clocks may have missed some time.
        self._refused: dict[str, Instant] = {}

    async def for_broker(self, url: str) -> str:
        if url not in self._made or not self._made[url][1].is_within(_RENEWED_AFTER_MS):
            # A broker that names another gets a pass that it cannot use.
            peer = (await self._transport.call(url + "/v1/network", {})).get("broker")
            if not (isinstance(peer, int) and 0 <= peer < 2**16):
                raise BrokerError("it does not say which peer it is")
            refused = self._refused.get(url)
            await self._hear_groups(refused is not None)
            self._made[url] = self._sign(peer, refused), Instant.now()
            self._refused.pop(url, None)
        return self._made[url][0]

    def forget(self, url: str) -> None:
        """Takes a broker's word that its pass is bad. The next one is dated by new answers."""
        self._made.pop(url, None)
        self._refused[url] = Instant.now()

    def _times(self, since: Instant | None) -> list[int]:
        times = (self.clocks.time(asset.group, since) for asset in self._network.assets)
        return [time for time in times if time is not None]

    def _sign(self, broker: int, refused: Instant | None = None) -> str:
        """Neither this machine's date, a broker's word nor one wrong group sets its end."""
        times = self._times(refused) or self._times(None)
        if not times:
            raise BrokerError("no group has said what the time is")
        if len(times) % 2 == 0:
            # Of two groups either may be the wrong one, so this machine's date picks between them.
            times.append(Instant.now().wall)
        key, secret = bytes.fromhex(self._key.public), os.urandom(16)
        account, scope = self._account, AnyQuestion(blake3(secret).digest())
        until = statistics.median_low(times) + _LASTS_MS
        leave = Leave(key, None if account == key else account, broker, until, scope)
        signature = self._key.sign(self._network.message(Domain.PASS, leave))
        return encode(Pass(leave, signature, secret)).hex()
