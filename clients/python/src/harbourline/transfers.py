"""Finds an earlier transfer under a client id, long after the ledger has let that id go."""

import asyncio
from contextlib import suppress

from . import records as r
from .answers import action_id
from .brokers import Brokers
from .chains import AccountChain
from .clock import Instant
from .errors import NotKept
from .network import Asset
from .wire import ClientId, Request

_MEMORY_MS = 7 * 86_400_000
# The ledger holds an id for a minute, which covers what happens during a search this quick.
_FRESH_SEARCH_MS = 10_000


async def earlier_transfer(
    brokers: Brokers, asset: Asset, owner: bytes, to: bytes, name: ClientId
) -> r.Transferred | None:
    """Searches the last seven days of the shorter of the two accounts' histories."""
    tag = action_id(Request(owner, None, asset.group, 0, ()), name.number).tag
    chains = [AccountChain(brokers, asset, account) for account in (owner, to)]
    heads = await asyncio.gather(*(chain.head() for chain in chains))
    chain, head = min(zip(chains, heads, strict=True), key=lambda pair: pair[1].sequence)
    earliest, searched, started = (
        (brokers.clocks.time(asset.group) or 0) - _MEMORY_MS,
        0,
        Instant.now(),
    )
    while True:
        with suppress(NotKept):
            async for link in chain.backward(searched, head):
                if link.timestamp < earliest:
                    break
                for paid in link.value.change.records:
                    if isinstance(paid, r.Transferred) and (paid.id.tag, paid.to) == (tag, to):
                        return paid
        if started.is_within(_FRESH_SEARCH_MS):
            return None
        searched, started, head = head.sequence, Instant.now(), await chain.head()
