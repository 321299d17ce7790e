"""Keeps orders here while their group is crowded, until a broker has room for them.

An order that a broker turns away may still run. One that was never sent is refused for certain.
"""

import asyncio
from contextlib import suppress

from .brokers import Brokers
from .errors import Unavailable
from .tasks import running
from .transport import BROKER_FAULTS, BrokerError, Query

# Seconds before the next broker is asked too, and before the order is sent all the same.
_NEXT_AFTER, _WITHIN = 0.25, 2.3
_MOST_ASKED = 4
_CAUSES = {"overloaded": "is overloaded", "group_unreachable": "is out of reach"}


async def wait_for_room(brokers: Brokers, group: int, actions: int) -> None:
    """Raises `Unavailable` if two brokers refuse, and no other that is asked has room."""
    urls, assets = brokers.urls[:_MOST_ASKED], brokers.network.assets
    crowded = brokers.transport.crowded.get(urls[0], ())
    if not (group in assets and assets[group].symbol in crowded):
        return
    query: Query = {"asset": assets[group].symbol, "actions": actions}
    refusals, failed = list[str](), [asyncio.Event() for _ in urls]

    async def ask(turn: int, url: str) -> str | None:
        if turn:
            with suppress(TimeoutError):
                await asyncio.wait_for(failed[turn - 1].wait(), turn * _NEXT_AFTER)
        try:
            await brokers.transport.call(url + "/v1/room", query)
        except BROKER_FAULTS as fault:
            if isinstance(fault, BrokerError) and (cause := _CAUSES.get(str(fault.code))):
                refusals.append(cause)
            failed[turn].set()
            return None
        return url

    with suppress(TimeoutError):
        async with running([ask(*each) for each in enumerate(urls)]) as asking:
            for answer in asyncio.as_completed(asking, timeout=_WITHIN):
                if giver := await answer:
                    brokers.prefer(giver)
                    return
    if len(refusals) >= min(2, len(urls)):
        why = f"brokers say that the {query['asset']} group {refusals[-1]}; nothing was sent"
        raise Unavailable(why)
