"""An order from `start_order` keeps the promises of one from `create_order`."""

import pytest
from conftest import Dev, NewTrader
from liar import Liar

import harbourline as hl

ASK = hl.OrderRequest("BTC/EUR", "sell", "0.1", 60_000)


async def test_a_later_cancel_all_ends_it(trader: NewTrader) -> None:
    client = await trader()
    await client.cancel_order((await client.start_order(ASK).answer()).id)
    for _ in range(5):
        placing = client.start_order(ASK)
        await client.cancel_all_orders()
        try:
            await placing.answer()
        except hl.Refused as refusal:
            assert refusal.reason == "stopped"  # noqa: PT017
        assert await client.fetch_open_orders() == []


async def test_closing_leaves_it_open_once_it_is_sent(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url])
    held, placing = liar.hold_requests(), client.start_order(ASK)
    await liar.until_asked("request")
    await client.close()
    with pytest.raises(hl.OutcomeUnknown) as unknown:
        await placing.answer()
    await liar.deliver(held[0])
    async with hl.Client(dev.network, dev.urls, client._key) as other:
        assert (await other.resolve(unknown.value.id)).status == "open"


async def test_closing_says_so_if_it_was_never_signed(trader: NewTrader, liar: Liar) -> None:
    client, liar.lie = await trader([liar.url]), lambda _: None
    placing = client.start_order(ASK)
    await client.close()
    with pytest.raises(hl.BadRequest):
        await placing.answer()
