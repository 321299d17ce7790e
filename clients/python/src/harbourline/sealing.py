"""Seals requests here, so that no broker can read one before its place is fixed (J1)."""

import asyncio
import os
from collections import defaultdict, deque
from collections.abc import Iterable
from dataclasses import replace

from . import records as r
from . import wire
from ._native import Sealer
from .brokers import Brokers
from .keys import Key
from .reading import Read
from .transport import BrokerError
from .wire import Request, SignedRequest

_GONE_KEPT = 256


class Sealers:
    """Says which requests are sealed, and keeps each group's sealer from when it is first needed.

    With `hides` all are, and no seal shows a key. With `quotes`, GTC orders need not be.
    """

    def __init__(self, brokers: Brokers, hides: bool) -> None:
        self.hides, self.quotes = hides, False
        self._brokers, self._sealers = brokers, dict[int, Sealer]()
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
        network = self._brokers.network

        def use(read: Read) -> Sealer:
            locks = read.reading(group, r.LocksQuery(), r.LocksReading).locks
            if locks is None or locks.group != group:
                raise BrokerError("the group has no locks yet")
            return Sealer(network.genesis, locks, os.urandom(32))

        async with self._reading[group]:
            if group not in self._sealers:
                query = {"asset": network.assets[group].symbol}
                self._sealers[group] = await self._brokers.read("/v1/locks", query, use)
            return self._sealers[group]

    def cover(self, request: Request, key: Key) -> SignedRequest | None:
        """Signs the request together with its seal, if the group's locks are at hand."""
        sealer = self._sealers.get(request.group)
        if sealer is None or self.hides or not self.want(it for _, it in request.actions):
            return None
        cover, signature = sealer.cover(request, key._key)
        return SignedRequest(replace(request, cover=cover), signature)

    async def seal(self, signed: SignedRequest) -> tuple[bytes, bytes]:
        """The seal that it was signed with, if that is still good, or else a wrapping."""
        return (await self.of(signed.request.group)).seal(signed)

    def forget(self, group: int) -> None:
        """A handover may have ended its locks."""
        self._sealers.pop(group, None)
