"""Seals requests here, so that no broker can read one before its place is fixed (J1)."""

import asyncio
import os
import time
from collections import defaultdict, deque
from collections.abc import Awaitable, Iterable
from contextlib import suppress
from dataclasses import replace
from typing import TypeVar

from . import records as r
from . import wire
from ._native import Sealer
from .brokers import Brokers
from .errors import HarbourlineError
from .keys import Key
from .reading import Read
from .transport import BrokerError
from .wire import Request, SignedRequest

T = TypeVar("T")
_GONE_KEPT = 256
_DOUBT_AFTER = 1.0


class Sealers:
    """Says which requests are sealed, and keeps each group's sealer from when it is first needed.

    With `hides` all are, and no seal shows a key. With `quotes`, GTC orders need not be.
    """

    def __init__(self, brokers: Brokers, hides: bool) -> None:
        self.hides, self.quotes = hides, False
        self._brokers, self._sealers = brokers, dict[int, Sealer]()
        self._locks, self._read_at = dict[int, r.Locks](), dict[int, float]()
        # The key's own, which members know from earlier runs. Only a seal that shows it has one.
        self._lasting = dict[int, Sealer]()
        # A take of an offer that is gone has nothing to hide, and a broker can refuse it (M5).
        self.gone = deque[wire.Id](maxlen=_GONE_KEPT)
        self._reading = defaultdict[int, asyncio.Lock](asyncio.Lock)

    def want(self, actions: Iterable[wire.Action]) -> bool:
        return self.hides or any(map(self.may_take, actions))

    def may_take(self, action: wire.Action) -> bool:
        if not isinstance(action, wire.Place):
            is_live_take = isinstance(action, wire.Take) and action.offer not in self.gone
            return is_live_take or isinstance(action, wire.Sweep)
        is_quote = self.quotes and action.tif == wire.TimeInForce.GTC
        return not (is_quote or action.tif == wire.TimeInForce.POST_ONLY)

    def lack(self, group: int) -> bool:
        return group not in self._sealers

    async def of(self, group: int) -> Sealer:
        async with self._reading[group]:
            # A late refusal of an earlier copy can make it forget the new locks too.
            while group not in self._sealers:
                await self._read_locks(group)
            return self._sealers[group]

    async def _read_locks(self, group: int) -> None:
        network = self._brokers.network

        def use(read: Read) -> None:
            locks = read.reading(group, r.LocksQuery(), r.LocksReading).locks
            if locks is None or locks.group != group:
                raise BrokerError("the group has no locks yet")
            if group not in self._sealers or locks != self._locks[group]:
                self._sealers[group] = Sealer(network.genesis, locks, os.urandom(32))
                self._locks[group] = locks
                self._lasting.pop(group, None)

        self._read_at[group] = time.monotonic()
        await self._brokers.read("/v1/locks", {"asset": network.assets[group].symbol}, use)

    async def unless_stale(self, group: int, posting: Awaitable[T]) -> T:
        """The answer to a seal. An upgrade brings new locks with no handover, and its group drops
        what it cannot open (V3). So while there is no answer, the locks are read again."""
        sealer = self._sealers.get(group)

        async def until_changed() -> None:
            while self._sealers.get(group, sealer) is sealer:
                await asyncio.sleep(_DOUBT_AFTER)
                if time.monotonic() >= self._read_at[group] + _DOUBT_AFTER:
                    with suppress(HarbourlineError, BrokerError):
                        await self._read_locks(group)

        answer, change = asyncio.ensure_future(posting), asyncio.ensure_future(until_changed())
        try:
            await asyncio.wait([answer, change], return_when=asyncio.FIRST_COMPLETED)
            if not answer.done():
                change.result()
                raise BrokerError("the group has new locks")
            return answer.result()
        finally:
            answer.cancel()
            change.cancel()

    def cover(self, request: Request, key: Key) -> SignedRequest | None:
        """Signs the request together with its seal, if the group's locks are at hand."""
        group, genesis = request.group, self._brokers.network.genesis
        if self.lack(group) or self.hides or not self.want(it for _, it in request.actions):
            return None
        if group not in self._lasting:
            self._lasting[group] = Sealer.lasting(genesis, self._locks[group], key._key)
        cover, signature = self._lasting[group].cover(request, key._key)
        return SignedRequest(replace(request, cover=cover), signature)

    async def seal(self, signed: SignedRequest) -> tuple[bytes, bytes]:
        """The seal that it was signed with, if that is still good, or else a wrapping."""
        sealer = await self.of(signed.request.group)
        if signed.request.cover is not None:
            sealer = self._lasting.get(signed.request.group, sealer)
        return sealer.seal(signed)

    def forget(self, group: int) -> None:
        """A handover may have ended its locks."""
        self._sealers.pop(group, None)
