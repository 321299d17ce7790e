"""Client ids are separate in each asset, so a bid and an ask may have the same (O9)."""

import pytest
from conftest import NewTrader

import harbourline as hl

MARKET = "BTC/EUR"


async def test_a_client_id_that_two_orders_have_takes_back_neither(trader: NewTrader) -> None:
    client = await trader()
    bid = await client.create_order(MARKET, "limit", "buy", 1, 900, client_id="1")
    ask = await client.create_order(MARKET, "limit", "sell", 1, 90_000, client_id="1")
    with pytest.raises(hl.BadRequest, match=r"(2|two) (open )?orders"):
        await client.reduce_order_by_client_id("1", MARKET, "0.5")
    for symbol in (MARKET, None):
        with pytest.raises(hl.BadRequest, match=r"(2|two) (open )?orders"):
            await client.cancel_order_by_client_id("1", symbol)
    assert [it.amount for it in await client.fetch_open_orders()] == [1, 1]
    await client.cancel_order(bid.id)
    assert (await client.cancel_order_by_client_id("1", MARKET)).id == ask.id
