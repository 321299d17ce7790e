"""A cancel or reduction by a retry's id reaches the first try, in a group of the last format."""

from conftest import NewTrader
from test_founded import MARKET
from test_upgrade import dev

import harbourline as hl

__all__ = ["dev"]


async def answered_retry(client: hl.Client) -> str:
    order = hl.OrderRequest(MARKET, "sell", 1, 5000, client_id="ask")
    await client.create_orders([order])
    placing = client.start_order(order)
    await placing.answer()
    return str(placing.id)


def restarted(client: hl.Client) -> hl.Client:
    return hl.Client(client.network, client._core.urls, client._key)


async def test_any_client_cancels_the_first_try_by_its_retrys_id(trader: NewTrader) -> None:
    client = await trader()
    async with restarted(client) as other:
        await other.cancel_order(await answered_retry(client))
    assert not await client.fetch_open_orders()


async def test_its_sender_reduces_it(trader: NewTrader) -> None:
    client = await trader()
    await client.reduce_order(await answered_retry(client), MARKET, "0.5")
    assert [float(it.amount) for it in await client.fetch_open_orders()] == [0.5]
