"""Finds out whether a group is still of format 6, which lacks some actions and extras (V7)."""

import base64
import secrets
import time
from collections.abc import Awaitable, Callable

from . import wire
from .brokers import Brokers
from .keys import Key
from .network import Domain
from .postcard import encode
from .transport import BROKER_FAULTS, BrokerError

# Seconds for which the brokers' word of an old format is gone by.
_BEHIND_FOR = 10.0
_ADMIT_WITHIN_MS = 2_000
_TOO_NEW = "malformed", "not_upgraded"


class Formats:
    def __init__(self, brokers: Brokers, group_time: Callable[[int], Awaitable[int]]) -> None:
        self._brokers, self._group_time = brokers, group_time
        self._upgraded, self._behind_at = set[int](), dict[int, float]()

    def was_behind(self, group: int) -> bool:
        return group in self._behind_at and time.monotonic() < self._behind_at[group] + _BEHIND_FOR

    async def is_behind(self, group: int) -> bool:
        """Whether brokers say that they cannot pass on a cancel by client id, and none takes it."""
        if group in self._upgraded or self.was_behind(group):
            return group not in self._upgraded
        signed, brokers = await self._question(group), self._brokers
        request = base64.b64encode(encode(signed.request)).decode()
        body, is_refused = {"request": request, "signature": signed.signature.hex()}, False
        for url in [*brokers.urls]:
            try:
                await brokers.transport.call(url + "/v1/requests", {"wait_ms": 2000}, body)
            except BROKER_FAULTS as fault:
                is_refused |= isinstance(fault, BrokerError) and fault.code in _TOO_NEW
            else:
                self._upgraded.add(group)
                return False
        if is_refused:
            self._behind_at[group] = time.monotonic()
        return is_refused

    async def _question(self, group: int) -> wire.SignedRequest:
        """It goes plain, so a key of its own signs it, and none that is hidden shows."""
        key, now = Key.generate(), await self._group_time(group)
        nothing = wire.CancelNamed(wire.NamedOrder(secrets.token_hex(16)))
        owner, stamp = bytes.fromhex(key.public), wire.Stamp(now, 0, 0)
        request = wire.Request(
            owner, None, group, now + _ADMIT_WITHIN_MS, ((0, nothing),), stamp, (), ((group, 0),)
        )
        message = self._brokers.network.message(Domain.REQUEST, request)
        return wire.SignedRequest(request, key.sign(message))
