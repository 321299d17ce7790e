"""An account's open orders, by a read."""

from . import records as r
from . import views
from .brokers import Brokers
from .network import Asset
from .reading import Read
from .results import Order
from .wire import Id

_PAGE = 1000


async def read_open_orders(brokers: Brokers, owner: bytes, asset: Asset) -> list[Order]:
    """Each thousand is a read of its own."""
    orders, after = list[Order](), None
    while True:
        orders += (page := await read_orders(brokers, owner, asset, r.Page(after, _PAGE)))
        if len(page) < _PAGE:
            return orders
        after = Id.parse(page[-1].id)


async def read_orders(
    brokers: Brokers, owner: bytes, asset: Asset, which: r.Page | Id | r.Named
) -> list[Order]:
    return (await read_orders_with_height(brokers, owner, asset, which))[0]


async def read_orders_with_height(
    brokers: Brokers, owner: bytes, asset: Asset, which: r.Page | Id | r.Named
) -> tuple[list[Order], int]:
    """They are as the commit at that height left them."""

    def use(read: Read) -> tuple[list[Order], int]:
        found = read.reading(asset.group, r.OrdersQuery(owner, which), r.Orders).orders
        time, in_doubt = read.times[asset.group], read.in_doubt[asset.group]
        orders = [views.open_order(brokers.network, each, time, in_doubt) for each in found]
        return orders, read.extracts[asset.group].header.height

    query = {"asset": asset.symbol, **_parameters(which)}
    return await brokers.read(f"/v1/accounts/{owner.hex()}/orders", query, use)


def _parameters(which: r.Page | Id | r.Named) -> dict[str, str | int]:
    if isinstance(which, Id):
        return {"id": str(which)}
    if isinstance(which, r.Named):
        signer = {"signer": which.signer.hex()} if which.signer else {}
        return {"client_id": which.client_id, **signer}
    after = {"after": str(which.after)} if which.after else {}
    return {"details": "true", "records": "false", "limit": which.limit, **after}
