"""Finds out whether a group can take an order back by its client id, as format 6 cannot (V7)."""

import base64
import secrets
import time

from . import wire
from .postcard import encode
from .sending import Sender
from .transport import BROKER_FAULTS, BrokerError

# Seconds for which the brokers' word of an old format is gone by.
_BEHIND_FOR = 10.0
_TOO_NEW = "malformed", "not_upgraded"


class Formats:
    def __init__(self, sender: Sender) -> None:
        self._sender, self._upgraded, self._behind_at = sender, set[int](), dict[int, float]()

    def was_behind(self, group: int) -> bool:
        return group in self._behind_at and time.monotonic() < self._behind_at[group] + _BEHIND_FOR

    async def is_behind(self, group: int) -> bool:
        """Whether brokers say that they cannot pass on a cancel by client id, and none takes it."""
        if group in self._upgraded or self.was_behind(group):
            return group not in self._upgraded
        nothing = wire.CancelNamed(wire.NamedOrder(secrets.token_hex(16)))
        signed, brokers = await self._sender.sign([(group, nothing)]), self._sender._brokers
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
