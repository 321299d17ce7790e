"""An account's orders: open ones by a read, and others from its history."""

from dataclasses import replace

from . import records as r
from . import views
from .brokers import Brokers, Read
from .chains import AccountChain
from .errors import OrderNotFound
from .network import Asset
from .results import Order, Trade
from .wire import Id, Limit


async def read_orders(
    brokers: Brokers, owner: bytes, asset: Asset, which: r.Page | Id | r.Named
) -> list[Order]:
    def use(read: Read) -> list[Order]:
        found = read.reading(asset.group, r.OrdersQuery(owner, which), r.Orders).orders
        time, in_doubt = read.times[asset.group], read.in_doubt[asset.group]
        return [views.open_order(brokers.network, each, time, in_doubt) for each in found]

    query = {"asset": asset.symbol, **_parameters(which)}
    return await brokers.read(f"/v1/accounts/{owner.hex()}/orders", query, use)


def _parameters(which: r.Page | Id | r.Named) -> dict[str, str | int]:
    if isinstance(which, Id):
        return {"id": str(which)}
    if isinstance(which, r.Named):
        signer = {"signer": which.signer.hex()} if which.signer else {}
        return {"client_id": which.client_id, **signer}
    after = {"after": str(which.after)} if which.after else {}
    return {"details": "true", "limit": which.limit, **after}


async def find_order(brokers: Brokers, owner: bytes, id: Id) -> Order:
    """An order that rests, or once did. Its time grows with the history since it was placed."""
    network = brokers.network
    asset, trades = network.assets[id.group], list[Trade]()
    if found := await read_orders(brokers, owner, asset, id):
        return found[0]
    earliest, as_of, is_over = id.admit_by - network.genesis.timings.admit_window_ms, 0, False
    async for link in AccountChain(brokers, asset, owner).backward():
        if link.timestamp < earliest:
            break
        change, as_of = link.value.change, max(as_of, link.timestamp)
        trades[:0] = (trade for trade in change.trades if trade.order == str(id))
        for record in reversed(change.records):
            is_over |= _ends(record, id)
            if isinstance(record, r.Escrowed) and record.id == id and record.offer:
                order = _summed(brokers, id, record.offer, trades, is_over, link.timestamp)
                return replace(order, as_of=as_of, trades=tuple(trades))
    raise OrderNotFound(
        f"{id} never rested for this account; an order that only takes has its answer"
    )


def _ends(record: r.Record, id: Id) -> bool:
    if isinstance(record, r.Completed):
        return record.id == id and not record.resting
    return isinstance(record, r.Closed) and record.order == id


def _summed(
    brokers: Brokers, id: Id, limit: Limit, trades: list[Trade], is_over: bool, placed_at: int
) -> Order:
    size = brokers.network.markets[limit.market].size
    filled = sum(size.count(trade.amount) for trade in trades)
    is_open = not is_over and filled < limit.lots
    return views.order(brokers.network, id, limit, filled, is_open, placed_at)
