"""A page of an account's orders in one market, whose two sides are placed in different groups."""

import asyncio
import time

from .balances import read_balances
from .brokers import Brokers
from .errors import HistoryAway, NotKept, Unavailable
from .network import Market
from .order_history import OrderHistory
from .paging import check_limit, page
from .results import Listed, Order
from .times import with_trade_times


async def read_order_page(
    brokers: Brokers, owner: bytes, market: Market, since: int | None, limit: int, ended: bool
) -> Listed[Order]:
    """The last `limit` orders, or the first from `since`.

    The last ones go back only as far as both sides are kept, but for those that are still open.
    The next page may start after this one's last time, so both groups must have passed that. If one
    has not, this waits for it, since the page must also have every order from before the call.
    """
    check_limit(limit)
    assets, deadline = (market.base, market.quote), time.monotonic() + brokers.timeout
    began, passed = None, 2**64
    while True:
        if since is not None:
            times = [it.timestamp for it in (await read_balances(brokers, owner, assets)).values()]
            began, passed = began or max(times), min(times) - 1
        histories = [OrderHistory(brokers, asset, owner) for asset in assets]
        sides = await asyncio.gather(*(h.latest(market, since, limit, ended) for h in histories))
        orders = page((order for found, _ in sides for order in found), since, limit)
        owed = max((o.timestamp for o in orders if o.timestamp <= (began or 0)), default=0)
        if owed <= passed:
            break
        if time.monotonic() + (behind := (owed - passed) / 1000) > deadline:
            raise Unavailable(f"a group of {market.symbol} is {behind:g} s behind the other's time")
        await asyncio.sleep(behind)
    ends = [end for _, end in sides if end]
    for history, (_, end) in zip(histories, sides, strict=True):
        if since is None and isinstance(end, NotKept):
            try:
                first = await history.whole_from(o.timestamp for o in orders if o.status != "open")
                orders = [o for o in orders if o.timestamp >= first or o.status == "open"]
            except HistoryAway as doubt:
                ends.append(doubt)
    dated = await with_trade_times(brokers, owner, (o for o in orders if o.timestamp <= passed))
    away = [end for end in ends if isinstance(end, HistoryAway)]
    in_doubt = (fill for history in histories for fill in history.in_doubt)
    listed = Listed(dated, in_doubt, bool(away), pruned=len(ends) > len(away))
    if since is not None and ends:
        error = away[0] if away else ends[0]
        error.kept = listed
        raise error
    return listed
