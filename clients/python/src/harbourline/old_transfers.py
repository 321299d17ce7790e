"""Finds a transfer whose client id a ledger of format 2 forgot before it was upgraded."""

import re
from contextlib import suppress

from blake3 import blake3

from . import records as r
from .answers import action_id
from .brokers import Brokers
from .chains import AccountChain
from .errors import NotKept
from .network import Asset
from .wire import Request

SEARCHED_MS = 7 * 86_400_000


def _number(name: str) -> int:
    """The clients of that format took a transfer's number from its client id."""
    if re.fullmatch(r"0|[1-9][0-9]{0,19}", name) and int(name) < 2**64:
        return int(name)
    return int.from_bytes(blake3(name.encode()).digest(8), "little")


async def old_transfer(
    brokers: Brokers, asset: Asset, between: tuple[bytes, bytes], name: str, since: int
) -> r.Transferred | None:
    owner, to = between
    tag = action_id(Request(owner, None, asset.group, 0, ()), _number(name)).tag
    chain = AccountChain(brokers, asset, owner)
    with suppress(NotKept):
        async for link in chain.backward(0, await chain.head()):
            for paid in link.value.change.records:
                if isinstance(paid, r.Transferred) and (paid.id.tag, paid.to) == (tag, to):
                    return paid
            if link.timestamp < since:
                break
    return None
