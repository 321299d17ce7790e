"""Finds a transfer whose client id a ledger of format 2 forgot before it was upgraded."""

from . import records as r
from ._native import old_transfer_tag
from .brokers import Brokers
from .chains import AccountChain
from .kept import back_to
from .network import Asset


async def old_transfer(
    brokers: Brokers, asset: Asset, between: tuple[bytes, bytes], name: str, since: int
) -> r.Transferred | None:
    """`None` if it has not been paid since then. Raises `NotKept` if history cannot tell."""
    owner, to = between
    tag = old_transfer_tag(owner, name)
    chain = AccountChain(brokers, asset, owner)
    async for link in back_to(chain, since, start=await chain.head()):
        for paid in link.value.change.records:
            if isinstance(paid, r.Transferred) and (paid.id.tag, paid.to) == (tag, to):
                return paid
        if link.timestamp < since:
            break
    return None
