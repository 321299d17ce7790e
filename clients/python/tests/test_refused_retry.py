"""A retry is not called failed while the first try may still run."""

import asyncio
from collections.abc import Awaitable
from functools import partial
from typing import Any

import ccxt
import pytest
from conftest import Dev, NewTrader, ccxt_config, until_bids_would_take
from liar import (
    Call,
    Liar,
)

import harbourline as hl
import harbourline.ccxt.pro

MARKET = "BTC/EUR"


async def trades_late(liar: Liar, body: Call, seller: hl.Client) -> bool:
    """Whether a bid that was held up trades, once the ask in its way has gone."""
    await seller.cancel_all_orders()
    await liar.deliver(body)
    sold = await seller.create_order(MARKET, "limit", "sell", 1, 1000, time_in_force="IOC")
    return bool(sold.filled)


def bid(client: hl.Client, price: int = 1000) -> Awaitable[hl.Order]:
    return client.create_order(MARKET, "limit", "buy", 1, price, time_in_force="PO", client_id="b")


async def give_up(call: Awaitable[object], held: list[Call]) -> None:
    """Cancels a call's task once its request has been sent."""
    task = asyncio.ensure_future(call)
    async with asyncio.timeout(30):
        while not held:  # noqa: ASYNC110
            await asyncio.sleep(0.01)
    task.cancel()
    await asyncio.wait([task])


async def test_a_ccxt_order_whose_retry_was_refused_never_trades(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    seller, params = await trader(), {"postOnly": True, "clientOrderId": "bid"}
    await seller.create_order(MARKET, "limit", "sell", 1, 1000)
    await until_bids_would_take(await trader(), 1000)
    settings = ccxt_config(dev, await trader(), brokers=[liar.url]) | {"timeout": 4000}
    async with harbourline.ccxt.pro.harbourline(settings) as bot:
        place = partial(bot.create_order, MARKET, "limit", "buy", 1, 1000, params)
        await bot.fetch_balance()
        held = liar.hold_requests()
        with pytest.raises(ccxt.RequestTimeout):
            await place()
        liar.heal()
        bot.timeout = 30_000
        with pytest.raises(ccxt.OrderImmediatelyFillable):
            await place()
    assert not await trades_late(liar, held[0], seller)


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_an_order_whose_retry_was_refused_never_trades(
    dev: Dev, trader: NewTrader, liar: Liar, is_restarted: bool
) -> None:
    seller, buyer = await trader(), await trader([liar.url])
    await seller.create_order(MARKET, "limit", "sell", 1, 1000)
    await until_bids_would_take(await trader(), 1000)
    await give_up(bid(buyer), held := liar.hold_requests())
    liar.heal()
    async with hl.Client(dev.network, dev.urls, buyer._key) as restarted:
        with pytest.raises(hl.Refused, match="would_take"):
            await bid(restarted if is_restarted else buyer)
    assert not await trades_late(liar, held[0], seller), "it traded after its retry was refused"


@pytest.mark.parametrize("kind", ["limit", "market", "edit"])
async def test_a_retry_that_cannot_be_sent_does_not_say_that_nothing_was(
    dev: Dev, trader: NewTrader, liar: Liar, kind: str
) -> None:
    def attempt(name: str) -> Awaitable[Any]:
        if kind == "edit":
            return bot.edit_order(own["id"], MARKET, "limit", "buy", 1, 10, {"clientOrderId": name})
        price = 1000 if kind == "limit" else None
        return bot.create_order(MARKET, kind, "buy", 1, price, {"clientOrderId": name})

    await (await trader()).create_order(MARKET, "limit", "sell", 1, 1000)
    settings = ccxt_config(dev, await trader(), brokers=[liar.url])
    async with harbourline.ccxt.pro.harbourline(settings) as bot:
        own = await bot.create_order(MARKET, "limit", "buy", 1, 20)
        await give_up(attempt("sent"), liar.hold_requests())
        liar.lie, bot.timeout = lambda _: None, 500
        with pytest.raises(ccxt.RequestTimeout):
            await attempt("sent")
        # A limit order needs no read, and so is sent.
        with pytest.raises(ccxt.ExchangeNotAvailable if kind == "market" else ccxt.NetworkError):
            await attempt("new")


@pytest.mark.parametrize("time_in_force", ["IOC", "FOK"])
async def test_a_market_order_never_trades_once_its_retry_has_met_an_empty_book(
    dev: Dev, trader: NewTrader, liar: Liar, time_in_force: str
) -> None:
    def buy(bot: Any) -> Any:
        params = {"clientOrderId": "m", "timeInForce": time_in_force}
        return bot.create_order(MARKET, "market", "buy", 1, None, params)

    seller, buyer = await trader(), await trader()
    await seller.create_order(MARKET, "limit", "sell", 1, 1000)
    async with harbourline.ccxt.pro.harbourline(ccxt_config(dev, buyer, brokers=[liar.url])) as bot:
        await give_up(buy(bot), held := liar.hold_requests())
    await seller.cancel_all_orders()
    async with harbourline.ccxt.pro.harbourline(ccxt_config(dev, buyer)) as restarted:
        with pytest.raises(ccxt.OrderNotFillable, match="not_enough_offered"):
            await buy(restarted)
        await seller.create_order(MARKET, "limit", "sell", 1, 1000)
        await liar.deliver(held[0])
        assert (await buyer.fetch_balance())["EUR"].free == 100_000, "the first try has run"
        assert (await buy(restarted))["filled"] == 1


async def test_an_edit_by_name_runs_after_a_later_one_has_overtaken_it_and_been_refused(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    def edit(bot: Any, amount: int, price: int) -> Any:
        return bot.edit_order_with_client_order_id("ask", MARKET, "limit", "sell", amount, price)

    async def overtake(call: Call) -> None:
        liar.heal()
        liar.keep(call)
        await owner.fetch_balance()
        rivals.extend(await asyncio.gather(edit(near, 9, 1020), return_exceptions=True))
        await liar.deliver(call)

    owner, rivals = await trader(), list[Any]()
    await owner.create_order(MARKET, "limit", "sell", 1, 1000, client_id="ask")
    async with (
        harbourline.ccxt.pro.harbourline(ccxt_config(dev, owner, brokers=[liar.url])) as far,
        harbourline.ccxt.pro.harbourline(ccxt_config(dev, owner)) as near,
    ):
        liar.instead["request"] = overtake
        new = await edit(far, 1, 1010)
    assert [type(it) for it in rivals] == [ccxt.InsufficientFunds]
    assert [(it.id, it.price) for it in await owner.fetch_open_orders(MARKET)] == [
        (new["id"], 1010)
    ]


async def test_an_order_that_may_be_older_than_another_programs_refusal_is_told_just_that(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    far = await trader([liar.url])
    id, held = await lost_bid(far, liar)
    async with hl.Client(dev.network, dev.urls, far._key) as near:
        with pytest.raises(hl.InsufficientFunds):
            await bid(near, 200_000)
    await liar.deliver(held)
    with pytest.raises(hl.Refused, match="refused_meanwhile"):
        await far.resolve(id)
    assert (await bid(far)).status == "open"


async def test_an_order_that_is_surely_later_than_another_programs_refusal_runs(
    dev: Dev, trader: NewTrader
) -> None:
    one = await trader()
    await one.fetch_balance(["EUR"])
    async with hl.Client(dev.network, dev.urls, one._key) as other:
        with pytest.raises(hl.InsufficientFunds):
            await bid(other, 200_000)
    await asyncio.sleep(2)
    assert (await bid(one)).status == "open"


async def test_two_programs_may_set_one_switch_in_turn(dev: Dev, trader: NewTrader) -> None:
    one = await trader()
    async with hl.Client(dev.network, dev.urls, one._key) as other:
        for turn, client in enumerate([one, other] * 2):
            await client.cancel_all_orders_after(60_000 + turn, ["EUR"])


@pytest.mark.parametrize("symbol", [MARKET, None])
async def test_ccxt_finds_an_order_that_has_ended_by_its_client_id(
    dev: Dev, trader: NewTrader, symbol: str | None
) -> None:
    await (await trader()).create_order(MARKET, "limit", "sell", 1, 1000)
    await until_bids_would_take(await trader(), 1000)
    async with harbourline.ccxt.pro.harbourline(ccxt_config(dev, await trader())) as bot:
        find = partial(bot.fetch_order, "", symbol, {"clientOrderId": "buy"})
        with pytest.raises(ccxt.OrderNotFound):
            await find()
        placed = await bot.create_order(MARKET, "limit", "buy", 1, 1000, {"clientOrderId": "buy"})
        found = await find()
    assert (found["id"], found["status"], found["filled"]) == (placed["id"], "closed", 1)


async def test_an_order_that_was_not_found_after_a_restart_never_trades(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    seller, crashed = await trader(), await trader([liar.url])
    held = liar.hold_requests()
    await give_up(bid(crashed), held)
    liar.heal()
    async with hl.Client(dev.network, dev.urls, crashed._key) as restarted:
        with pytest.raises(hl.OrderNotFound):
            await restarted.fetch_order_by_client_id("b", MARKET)
    assert not await trades_late(liar, held[0], seller)


async def lost_bid(
    client: hl.Client, liar: Liar, price: int = 1000, name: str | None = "b"
) -> tuple[str, Call]:
    """The id and the request of a bid that `liar` keeps, and whose caller has given up."""
    held = liar.hold_requests()
    placing = client.start_order(hl.OrderRequest(MARKET, "buy", 1, price, "PO", client_id=name))
    async with asyncio.timeout(30):
        while not (own := [it for it in held if it.ids[0]["tag"] in str(placing.id)]):  # noqa: ASYNC110
            await asyncio.sleep(0.01)
    await give_up(placing._answer, own)
    liar.heal()
    return str(placing.id), own[0]


@pytest.mark.parametrize("is_reduced", [False, True])
async def test_the_id_of_a_retry_that_never_arrived_takes_back_the_first_try(
    trader: NewTrader, liar: Liar, is_reduced: bool
) -> None:
    client = await trader([liar.url])
    first = await bid(client)
    with pytest.raises(hl.OrderNotFound):
        await client.cancel_order((await lost_bid(client, liar, 990))[0])
    retry, _ = await lost_bid(client, liar)
    await (client.reduce_order(retry, MARKET, "0.5") if is_reduced else client.cancel_order(retry))
    left = [(it.id, float(it.amount)) for it in await client.fetch_open_orders()]
    assert left == ([(first.id, 0.5)] if is_reduced else [])


async def test_it_also_bars_a_first_try_that_is_still_on_its_way(
    trader: NewTrader, liar: Liar
) -> None:
    seller, client = await trader(), await trader([liar.url])
    (_, first), (retry, _) = await lost_bid(client, liar), await lost_bid(client, liar)
    with pytest.raises(hl.OrderNotFound):
        await client.cancel_order(retry)
    assert not await trades_late(liar, first, seller)
