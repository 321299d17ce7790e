"""Finds a transfer whose client id a ledger of format 2 forgot before it was upgraded."""

import re
from collections.abc import Sequence

from blake3 import blake3

from . import records as r
from .answers import action_id
from .brokers import Brokers
from .chains import AccountChain
from .kept import back_to
from .network import Asset
from .wire import Action, ClientId, Extra, FirstTried, Request, Transfer

SEARCHED_MS = 7 * 86_400_000


def dated(action: Action, extras: Sequence[Extra], now: int) -> list[Extra]:
    """A named transfer with no date is dated seven days back, by its group's time. A ledger refuses
    that only if it was of format 2 since, and so may have lost the id (O9)."""
    kinds = set(map(type, extras))
    needs_date = isinstance(action, Transfer) and ClientId in kinds and FirstTried not in kinds
    return [*extras, FirstTried(max(0, now - SEARCHED_MS))] if needs_date else [*extras]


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
    tag = action_id(Request(owner, None, asset.group, 0, ()), _number(name)).tag
    chain = AccountChain(brokers, asset, owner)
    async for link in back_to(chain, since, start=await chain.head()):
        for paid in link.value.change.records:
            if isinstance(paid, r.Transferred) and (paid.id.tag, paid.to) == (tag, to):
                return paid
        if link.timestamp < since:
            break
    return None
