"""Finds a transfer whose client id a ledger of format 2 forgot before it was upgraded."""

import re

from blake3 import blake3

from . import records as r
from .answers import numbered_tag
from .brokers import Brokers
from .chains import AccountChain
from .kept import back_to
from .network import Asset


def _number(name: str) -> int:
    """The clients of that format took a transfer's number from its client id."""
    if re.fullmatch(r"0|[1-9][0-9]{0,19}", name) and int(name) < 2**64:
        return int(name)
    return int.from_bytes(blake3(name.encode()).digest(8), "little")


async def old_transfer(
    brokers: Brokers, asset: Asset, between: tuple[bytes, bytes], name: str, since: int
) -> r.Transferred | None:
    """`None` if it has not been paid since then. Raises `NotKept` if history cannot tell."""
    owner, to = between
    tag = numbered_tag(owner, _number(name))
    chain = AccountChain(brokers, asset, owner)
    async for link in back_to(chain, since, start=await chain.head()):
        for paid in link.value.change.records:
            if isinstance(paid, r.Transferred) and (paid.id.tag, paid.to) == (tag, to):
                return paid
        if link.timestamp < since:
            break
    return None
