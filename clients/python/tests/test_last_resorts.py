"""A program can find its order and arm its switch, whatever another try or program has done."""

import asyncio

import pytest
from ccxt import ExchangeError
from conftest import Dev, NewTrader, ccxt_config

import harbourline as hl
import harbourline.ccxt.pro
from harbourline import records as r
from harbourline import wire
from harbourline.answers import Answer, actions_by_id


def bid(client: hl.Client, lots: int = 1) -> tuple[int, wire.Place]:
    market = client.network.market("BTC/EUR")
    limit = wire.Limit(market.number, wire.Side.BUY, 1, lots)
    return market.quote.group, wire.Place(limit, wire.TimeInForce.POST_ONLY, None, None, None)


async def named_try(client: hl.Client, lots: int = 1) -> tuple[str, wire.SignedRequest]:
    group, order = bid(client, lots)
    signed = await client.sign(group, [order], {0: [wire.ClientId("once")]})
    (id,) = actions_by_id(signed.request)
    return str(id), signed


async def test_a_retrys_id_finds_the_order_of_its_first_try(trader: NewTrader, dev: Dev) -> None:
    client = await trader()
    first, retry, other = [await named_try(client, lots) for lots in (1, 1, 2)]
    for _, signed in (first, retry, other):
        await client.submit(signed)
    assert (await client.fetch_order(retry[0])).id == first[0]
    async with harbourline.ccxt.pro.harbourline(ccxt_config(dev, client)) as ccxt:
        assert (await ccxt.fetch_order(retry[0], "BTC/EUR"))["id"] == first[0]
    with pytest.raises(hl.OrderNotFound):
        await client.fetch_order(other[0])


async def test_a_refused_order_is_not_found_though_its_owner_has_no_funds(dev: Dev) -> None:
    async with hl.Client(dev.network, dev.urls, hl.Key.generate()) as client:
        with pytest.raises(hl.InsufficientFunds) as refusal:
            await client.create_order("BTC/EUR", "limit", "buy", 1, 10)
        with pytest.raises(hl.OrderNotFound):
            await client.fetch_order(refusal.value.id)


async def test_a_retry_with_no_outcome_finds_the_first_try_once_its_group_has_forgotten_it(
    trader: NewTrader, monkeypatch: pytest.MonkeyPatch
) -> None:
    client = await trader()
    (first, signed), (retry, again) = await named_try(client), await named_try(client)
    await client.submit(signed)

    async def cut_off(_: object) -> list[hl.CutOff]:
        return [hl.CutOff(retry, again, "no broker answered")]

    async def forgotten(_: str) -> r.Fate:
        return r.Forgotten()

    with monkeypatch.context() as patch:
        patch.setattr("harbourline.submitting.Submission.run", cut_off)
        await client.submit(again)
    monkeypatch.setattr(client, "fetch_fate", forgotten)
    assert (await client.fetch_order(retry)).id == first


async def test_a_forgotten_retry_of_another_program_is_not_called_not_found(
    trader: NewTrader, dev: Dev
) -> None:
    client = await trader()
    (first, signed), (retry, again) = await named_try(client), await named_try(client)
    await client.submit(signed)
    await client.submit(again)
    async with asyncio.timeout(120):
        while not isinstance(await client.fetch_fate(retry), r.Forgotten):  # noqa: ASYNC110
            await asyncio.sleep(0.2)
    async with hl.Client(client.network, dev.urls, client._sender._key) as restarted:
        with pytest.raises(hl.OrderForgotten):
            await restarted.fetch_order(retry)
        assert (await restarted.fetch_order_by_client_id("once")).id == first
    async with harbourline.ccxt.pro.harbourline(ccxt_config(dev, client)) as exchange:
        with pytest.raises(ExchangeError) as unknown:
            await exchange.fetch_order(retry, "BTC/EUR")
    assert unknown.type is ExchangeError


async def test_an_arming_in_a_batch_follows_another_programs(trader: NewTrader, dev: Dev) -> None:
    client = await trader()
    group, order = bid(client)
    async with hl.Client(client.network, dev.urls, client._sender._key) as rival:
        await client.fetch_balance()
        await rival.cancel_all_orders_after(600_000, ["EUR"])
        arm = wire.CancelAllAfter(1_000)
        placed, armed = await client.batch([(group, order), (group, arm)])
    assert isinstance(placed, Answer)
    assert isinstance(armed, Answer)
    await asyncio.sleep(5)
    assert await client.fetch_open_orders() == []
