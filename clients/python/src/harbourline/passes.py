"""Passes, each of which lets one broker ask what one call needs, on a key's behalf (A2)."""

import os
import statistics
from collections.abc import Awaitable, Callable, Sequence

from ._native import pass_lock
from .clock import GroupClocks, Instant
from .keys import Key
from .network import Domain, Network
from .postcard import encode
from .questions import Question, groups_of, question_in
from .transport import BrokerError, Query, Transport
from .wire import Digest, Opaque, PublicKey, Signature, Tag, struct

# A repeated question gets the same pass for a while, whose signature peers check only once.
_LASTS_MS, _REUSED_FOR_MS = 120_000, 30_000
# A group's clock is followed this far ahead of the others', since one pass may serve several.
_MOST_AHEAD_MS = 1_200_000
_CLOCKS_GOOD_FOR_MS = 3_600_000
_MOST_KEPT = 1024


@struct
class AnyQuestion:
    secret: Digest


@struct
class OneQuestion:
    """From a caller who tells the broker the secret with this lock."""

    secret: Digest
    question: Question


@struct
class Leave:
    key: PublicKey
    account: PublicKey | None
    broker: int
    until: int
    scope: AnyQuestion | OneQuestion | Opaque


@struct
class Pass:
    leave: Leave
    signature: Signature
    secret: Tag | None


class Passes:
    """`hear_groups` has some groups tell `clocks` the time, and a broker ask those it is given."""

    def __init__(
        self,
        network: Network,
        transport: Transport,
        reader: tuple[Key, bytes | None],
        hear_groups: Callable[[str, Sequence[int]], Awaitable[None]],
    ) -> None:
        self._network, self._transport, self._hear_groups = network, transport, hear_groups
        self._key, self._account = reader
        self.clocks, self._peers = GroupClocks(_CLOCKS_GOOD_FOR_MS), dict[str, int]()
        self._made: dict[tuple[str, Question], tuple[str, Instant]] = {}
        # When each broker refused its last pass. This machine's clocks may have missed some time.
        self._refused: dict[str, Instant] = {}

    async def for_call(self, url: str, path: str, query: Query) -> str | None:
        question = question_in(self._network, path, query)
        if question is None:
            return None
        made = self._made.get((url, question))
        if made is None or not made[1].is_within(_REUSED_FOR_MS):
            peer, refused = await self._peer(url), self._refused.get(url)
            await self._hear_groups(url, groups_of(question) if refused else ())
            made = self._sign(peer, question, refused), Instant.now()
            self._refused.pop(url, None)
            if len(self._made) >= _MOST_KEPT:
                self._made.clear()
            self._made[url, question] = made
        return made[0]

    def forget(self, url: str) -> None:
        """Takes a broker's word that its pass is bad. The next one is dated by new answers."""
        self._made = {asked: made for asked, made in self._made.items() if asked[0] != url}
        self._peers.pop(url, None)
        self._refused[url] = Instant.now()

    async def _peer(self, url: str) -> int:
        """A broker that names another gets a pass that it cannot use."""
        if url not in self._peers:
            peer = (await self._transport.call(url + "/v1/network", {})).get("broker")
            if not (isinstance(peer, int) and 0 <= peer < 2**16):
                raise BrokerError("it does not say which peer it is")
            self._peers[url] = peer
        return self._peers[url]

    def _times(self, since: Instant | None) -> dict[int, int]:
        times = {it.group: self.clocks.time(it.group, since) for it in self._network.assets}
        return {group: time for group, time in times.items() if time is not None}

    def _now(self, groups: Sequence[int], refused: Instant | None) -> int:
        """The latest of their times. Neither this machine's date nor a broker's word sets it."""
        known = self._times(refused) or self._times(None)
        if not (times := list(known.values())):
            raise BrokerError("no group has said what the time is")
        if len(times) % 2 == 0:
            # Of two groups either may be the wrong one, so this machine's date picks between them.
            times.append(Instant.now().wall)
        usual = statistics.median_low(times)
        return min(max(known.get(group, usual) for group in groups), usual + _MOST_AHEAD_MS)

    def _sign(self, broker: int, question: Question, refused: Instant | None = None) -> str:
        key, secret = bytes.fromhex(self._key.public), os.urandom(16)
        account, scope = self._account, OneQuestion(pass_lock(broker, secret), question)
        until = self._now(groups_of(question), refused) + _LASTS_MS
        leave = Leave(key, None if account == key else account, broker, until, scope)
        signature = self._key.sign(self._network.message(Domain.PASS, leave))
        return encode(Pass(leave, signature, secret)).hex()
