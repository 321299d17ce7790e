"""A retry is not called failed while the first try may still run."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

import ccxt
import pytest
from aiohttp import web
from conftest import Dev, NewTrader, ccxt_config, until_bids_would_take
from liar import Json, Liar

import harbourline as hl
import harbourline.ccxt.pro

MARKET = "BTC/EUR"


def hold_requests(liar: Liar) -> list[Json]:
    async def hold(request: web.Request) -> web.Response:
        held.append(await request.json())
        return web.json_response(None)

    held = list[Json]()
    liar.instead["/requests"] = hold
    return held


async def deliver(liar: Liar, body: Json) -> None:
    async with liar.session.post(liar.honest + "/v1/requests", json=body) as late:
        await late.read()


async def trades_late(liar: Liar, body: Json, seller: hl.Client) -> bool:
    """Whether a bid that was held up trades, once the ask in its way has gone."""
    await seller.cancel_all_orders()
    await deliver(liar, body)
    sold = await seller.create_order(MARKET, "limit", "sell", 1, 1000, time_in_force="IOC")
    return bool(sold.filled)


def bid(client: hl.Client, price: int = 1000) -> Awaitable[hl.Order]:
    return client.create_order(MARKET, "limit", "buy", 1, price, time_in_force="PO", client_id="b")


async def give_up(call: Awaitable[object], held: list[Json]) -> None:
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
        held = hold_requests(liar)
        with pytest.raises(ccxt.RequestTimeout):
            await place()
        liar.instead.clear()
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
    await give_up(bid(buyer), held := hold_requests(liar))
    liar.instead.clear()
    async with hl.Client(dev.network, dev.urls, buyer._sender._key) as restarted:
        with pytest.raises(hl.Refused, match="would_take"):
            await bid(restarted if is_restarted else buyer)
    assert not await trades_late(liar, held[0], seller), "it traded after its retry was refused"


def after_the_next_request(liar: Liar, then: Callable[[], Awaitable[Any]]) -> None:
    async def relay(request: web.Request) -> web.Response:
        answer = await liar.relay(request)
        liar.instead.clear()
        await then()
        return answer

    liar.instead["/requests"] = relay


async def retry_from_a_slow_clock(
    trader: NewTrader, liar: Liar, monkeypatch: pytest.MonkeyPatch, price: int, lag_ms: int
) -> tuple[hl.Order | BaseException, list[hl.Order]]:
    """The retry of a bid that is held up until the ask in its way has gone, and what then rests."""

    async def lagging_time(group: int) -> int:
        return await group_time(group) - lag_ms

    seller, buyer = await trader(), await trader([liar.url], patience=30)
    await seller.create_order(MARKET, "limit", "sell", 1, 1000)
    await until_bids_would_take(await trader(), 1000)
    await give_up(bid(buyer), hold_requests(liar))
    group_time = buyer._sender.group_time
    monkeypatch.setattr(buyer._sender, "group_time", lagging_time)
    after_the_next_request(liar, seller.cancel_all_orders)
    (result,) = await asyncio.gather(bid(buyer, price), return_exceptions=True)
    return result, await buyer.fetch_open_orders(MARKET)


async def test_no_first_try_runs_after_its_retry_was_refused_whatever_the_clocks(
    trader: NewTrader, liar: Liar, monkeypatch: pytest.MonkeyPatch
) -> None:
    result, resting = await retry_from_a_slow_clock(trader, liar, monkeypatch, 1000, 5000)
    assert isinstance(result, hl.Refused)
    assert (result.reason, resting) == ("would_take", [])


@pytest.mark.parametrize("price", [1000, 1010])
async def test_a_first_try_that_runs_after_its_retry_came_too_late_is_the_answer(
    trader: NewTrader, liar: Liar, price: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    result, (resting,) = await retry_from_a_slow_clock(trader, liar, monkeypatch, price, 17_000)
    if price == resting.price:
        assert isinstance(result, hl.Order)
        assert result.id == resting.id
    else:
        assert isinstance(result, hl.DuplicateId)
        assert result.first == resting.id


async def test_a_refused_retry_is_unknown_for_as_long_as_its_first_try_is(
    trader: NewTrader, liar: Liar
) -> None:
    async def hold_again() -> None:
        buyer._brokers.timeout = 1
        hold_requests(liar)

    seller, buyer = await trader(), await trader([liar.url], patience=30)
    await seller.create_order(MARKET, "limit", "sell", 1, 1000)
    await until_bids_would_take(await trader(), 1000)
    await give_up(bid(buyer), hold_requests(liar))
    after_the_next_request(liar, hold_again)
    with pytest.raises(hl.OutcomeUnknown) as unknown:
        await bid(buyer)
    liar.instead.clear()
    buyer._brokers.timeout = 30
    (outcome,) = await buyer.submit(unknown.value.request)
    assert isinstance(outcome, hl.Refused)
    assert not buyer._sender._tries._unknown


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
        await give_up(attempt("sent"), hold_requests(liar))
        liar.lie, bot.timeout = lambda _: None, 500
        bot._calls._client._brokers.clocks.forget(dev.network.asset("EUR").group)
        with pytest.raises(ccxt.RequestTimeout):
            await attempt("sent")
        with pytest.raises(ccxt.ExchangeNotAvailable):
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
        await give_up(buy(bot), held := hold_requests(liar))
    await seller.cancel_all_orders()
    async with harbourline.ccxt.pro.harbourline(ccxt_config(dev, buyer)) as restarted:
        with pytest.raises(ccxt.OrderNotFillable, match="not_enough_offered"):
            await buy(restarted)
        await seller.create_order(MARKET, "limit", "sell", 1, 1000)
        await deliver(liar, held[0])
        assert (await buyer.fetch_balance())["EUR"].free == 100_000, "the first try has run"
        assert (await buy(restarted))["filled"] == 1


async def test_an_edit_by_name_runs_after_a_later_one_has_overtaken_it_and_been_refused(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    def edit(bot: Any, amount: int, price: int) -> Any:
        return bot.edit_order_with_client_order_id("ask", MARKET, "limit", "sell", amount, price)

    async def overtake(request: web.Request) -> web.Response:
        liar.instead.clear()
        await owner.fetch_balance()
        rivals.extend(await asyncio.gather(edit(near, 9, 1020), return_exceptions=True))
        return await liar.relay(request)

    owner, rivals = await trader(), list[Any]()
    await owner.create_order(MARKET, "limit", "sell", 1, 1000, client_id="ask")
    async with (
        harbourline.ccxt.pro.harbourline(ccxt_config(dev, owner, brokers=[liar.url])) as far,
        harbourline.ccxt.pro.harbourline(ccxt_config(dev, owner)) as near,
    ):
        liar.instead["/requests"] = overtake
        new = await edit(far, 1, 1010)
    assert [type(it) for it in rivals] == [ccxt.InsufficientFunds]
    assert [(it.id, it.price) for it in await owner.fetch_open_orders(MARKET)] == [
        (new["id"], 1010)
    ]


async def test_an_order_that_may_be_older_than_another_programs_refusal_is_told_just_that(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    async def answer_late(request: web.Request) -> web.Response:
        answer = await liar.relay(request)
        await asyncio.sleep(6)
        return answer

    far = await trader([liar.url], patience=30)
    async with hl.Client(dev.network, dev.urls, far._sender._key) as near:
        await near.create_order(MARKET, "limit", "buy", 1, 10)
        liar.instead[""] = answer_late
        await far.fetch_balance(["EUR"])
        liar.instead.clear()
        with pytest.raises(hl.InsufficientFunds):
            await bid(near, 200_000)
    with pytest.raises(hl.Refused, match="refused_meanwhile"):
        await bid(far)
    assert (await bid(far)).status == "open"


async def test_an_order_that_is_surely_later_than_another_programs_refusal_runs(
    dev: Dev, trader: NewTrader
) -> None:
    one = await trader()
    await one.fetch_balance(["EUR"])
    async with hl.Client(dev.network, dev.urls, one._sender._key) as other:
        with pytest.raises(hl.InsufficientFunds):
            await bid(other, 200_000)
    await asyncio.sleep(2)
    assert (await bid(one)).status == "open"


async def test_two_programs_may_set_one_switch_in_turn(dev: Dev, trader: NewTrader) -> None:
    one = await trader()
    async with hl.Client(dev.network, dev.urls, one._sender._key) as other:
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
    seller, crashed = await trader(), await trader([liar.url], patience=30)
    held = hold_requests(liar)
    await give_up(bid(crashed), held)
    liar.instead.clear()
    async with hl.Client(dev.network, dev.urls, crashed._sender._key) as restarted:
        with pytest.raises(hl.OrderNotFound):
            await restarted.fetch_order_by_client_id("b", MARKET)
    assert not await trades_late(liar, held[0], seller)


async def lost_bid(client: hl.Client, liar: Liar, price: int = 1000) -> tuple[str, Json]:
    await give_up(bid(client, price), held := hold_requests(liar))
    liar.instead.clear()
    return str(next(reversed(client._sender._tries._unplaced))), held[0]


@pytest.mark.parametrize("is_reduced", [False, True])
async def test_the_id_of_a_retry_that_never_arrived_takes_back_the_first_try(
    trader: NewTrader, liar: Liar, is_reduced: bool
) -> None:
    client = await trader([liar.url], patience=30)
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
    seller, client = await trader(), await trader([liar.url], patience=30)
    (_, first), (retry, _) = await lost_bid(client, liar), await lost_bid(client, liar)
    with pytest.raises(hl.OrderNotFound):
        await client.cancel_order(retry)
    assert not await trades_late(liar, first, seller)
