"""A maker whose offer is in a fill that its taker holds the certificate of, and that the maker's own group cannot decide."""

import asyncio
from typing import Any

from lib.door7_desk import Floor
from lib.harness import need

HOP_MS = 700


async def offer_in_doubt(net: Floor, maker: Any, taker: Any) -> tuple[Any, Any]:
    """Gives the maker's offer of 2 BTC, with the client id `ask-1`, and the taker's answer for 0.9. The groups stay parted."""
    offer = await maker.create_order("BTC/EUR", "limit", "sell", 2, 60_000, client_id="ask-1")
    await taker.fetch_balance()
    net.space("BTC", "EUR", HOP_MS)
    await asyncio.sleep(1)
    purchase = asyncio.create_task(taker.create_order("BTC/EUR", "limit", "buy", "0.9", 60_000, time_in_force="IOC"))
    await asyncio.wait([purchase], timeout=5)
    net.part("BTC", "EUR")
    bought = await purchase
    need(bought.status == "closed", f"set-up: the purchase did not fill: {bought}")
    await asyncio.sleep(3)
    need(bool((await maker.fetch_balance(["BTC"]))["BTC"].in_doubt), "set-up: the parting left no fill in doubt")
    return offer, bought
