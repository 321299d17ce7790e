"""Finds an order whose client id no longer leads to it, as in a crowded group (O9)."""

import asyncio
from contextlib import suppress

from . import records as r
from . import wire
from .answers import action_ids
from .brokers import Brokers
from .chains import AccountChain
from .errors import Unavailable
from .kept import back_to
from .merging import Item
from .network import Asset
from .tries import named_ids

_DAY_MS = 86_400_000
_SEARCH_SECONDS = 5


async def old_order(
    brokers: Brokers, asset: Asset, by: tuple[bytes, bytes], name: str, retry: Item | None = None
) -> wire.Id:
    """The last order that an account and key placed under `name`, if history soon shows one.

    With a `retry`, it must be the same action as that.
    """
    owner, key = by
    chain = AccountChain(brokers, asset, owner, requests=True)
    escrowed, released = set[wire.Id](), set[wire.Id]()
    with suppress(TimeoutError):
        async with asyncio.timeout(_SEARCH_SECONDS):
            head = await chain.head()
            since = (brokers.clocks.time(asset.group) or 0) - _DAY_MS
            async for link in back_to(chain, max(since, 0), start=head):
                records = link.value.change.records
                escrowed.update(it.id for it in records if isinstance(it, r.Escrowed))
                # An order that is refused after all keeps no client id.
                released.update(it.order for it in records if isinstance(it, r.Released))
                requests = (each.request.request for each in link.value.admitted)
                own = (it for it in requests if (it.owner, it.signer or it.owner) == (owner, key))
                for request, id in ((it, id) for it in own for id in named_ids(it, name)):
                    if id in escrowed and id not in released:
                        if retry and not _is_same(request, id, retry):
                            raise Unavailable(f"another order has had {name!r}")
                        return id
                if link.timestamp < since:
                    break
    raise Unavailable(f"the group may have let {name!r} lapse; see fetch_orders")


def _is_same(request: wire.Request, id: wire.Id, retry: Item) -> bool:
    """A retry may give another date, and differ in whether it is a quote."""
    position = action_ids(request).index(id)
    differing = {extra for at, extra in request.extras if at == position} ^ set(retry[2:])
    is_alike = all(isinstance(it, wire.FirstTried | wire.QuoteMark) for it in differing)
    return is_alike and request.actions[position][1] == retry[1]
