"""An edit whose answer was lost can be sent again."""

from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import ccxt
import pytest
from conftest import Dev, NewTrader, Shown, ccxt_config, known
from liar import (
    Json,
    Liar,
    parts,
)
from test_pruned import prune_all

import harbourline.ccxt.pro

MARKET = "BTC/EUR"


async def test_an_edit_by_name_that_is_repeated_gives_the_replacement(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    owner = await trader()
    settings = ccxt_config(dev, owner, brokers=[liar.url]) | {"timeout": 4000}
    async with harbourline.ccxt.pro.harbourline(settings) as bot:
        await bot.create_order(MARKET, "limit", "sell", 1, 1000, {"clientOrderId": "ask"})
        edit = partial(bot.edit_order_with_client_order_id, "ask", MARKET, "limit", "sell", 1, 1010)
        liar.lose_answers()
        with pytest.raises(ccxt.RequestTimeout):
            await edit()
        liar.lie = lambda _: None
        with pytest.raises(ccxt.RequestTimeout):
            await edit()
        liar.restart()
        (resting,) = await owner.fetch_open_orders(MARKET)
        assert resting.price == 1010
        again = await edit()
    assert (again["id"], again["status"]) == (resting.id, "open")


async def test_a_program_that_has_restarted_gets_the_first_answer_to_an_edit_by_name(
    dev: Dev, trader: NewTrader
) -> None:
    async def edit(name: str, price: int, **params: Any) -> Any:
        async with harbourline.ccxt.pro.harbourline(ccxt_config(dev, owner)) as bot:
            terms = MARKET, "limit", "sell", 1, price, params
            return await bot.edit_order_with_client_order_id(name, *terms)

    owner, buyer = await trader(), await trader()
    await buyer.create_order(MARKET, "limit", "buy", 1, 990)
    for name, price in ("rests", 1010), ("trades", 990):
        await owner.create_order(MARKET, "limit", "sell", 1, 1000, client_id=name)
        assert (await edit(name, price))["id"] == (await edit(name, price))["id"]
    # None of these repeats the last edit, though some repeat an earlier one.
    expiry = (await edit("rests", 1020))["timestamp"] + 3_600_000
    edits = [await edit("rests", 1010), await edit("rests", 1010, expiresAt=expiry)]
    (resting,) = await owner.fetch_open_orders(MARKET)
    assert edits[0]["id"] != edits[1]["id"] == resting.id
    assert (resting.price, resting.expires_at) == (1010, expiry)
    await owner.cancel_order(resting.id)


async def test_a_name_follows_its_edits_until_the_last_has_ended(
    trader: NewTrader, exchange: Callable[..., Any]
) -> None:
    def edit(name: str, price: int) -> Any:
        return bot.edit_order_with_client_order_id(name, MARKET, "limit", "sell", None, price)

    bot, buyer = await exchange(), await trader()
    for name, price in (("filled", 1000), ("edited", 1020), ("cancelled", 1030)):
        await bot.create_order(MARKET, "limit", "sell", 0.6, price, {"clientOrderId": name})
    for price in (1015, 1010):
        new = await edit("edited", price)
        shown = await bot.fetch_order_with_client_order_id("edited", MARKET)
        assert [(it["id"], it["clientOrderId"]) for it in (new, shown)] == [
            (new["id"], "edited")
        ] * 2
    await buyer.create_order(MARKET, "limit", "buy", 2, 1010, time_in_force="IOC")
    ended = await bot.fetch_order_with_client_order_id("edited", MARKET)
    assert (ended["id"], ended["status"], ended["clientOrderId"]) == (new["id"], "closed", "edited")
    assert (await edit("edited", 1010))["id"] == new["id"]
    for name in ("filled", "edited", "unused"):
        with pytest.raises(ccxt.OrderNotFound):
            await edit(name, 1015)
    new = await edit("cancelled", 1040)
    reduced = await bot.reduce_order(None, MARKET, 0.5, {"clientOrderId": "cancelled"})
    cancelled = await bot.cancel_order_with_client_order_id("cancelled", MARKET)
    assert [(it["id"], it["amount"]) for it in (reduced, cancelled)] == [(new["id"], 0.5)] * 2
    assert await bot.fetch_open_orders(MARKET) == []


async def test_an_edit_that_ran_is_not_called_unsent_if_the_link_fails_after_a_read(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    def fail_after_a_read(message: Json) -> Json:
        if replies:
            return None
        replies.extend(it for it in [message] if parts(it)[0] == "Extracts")
        return message

    replies = list[Json]()
    settings = ccxt_config(dev, await trader(), brokers=[liar.url]) | {"timeout": 4000}
    async with harbourline.ccxt.pro.harbourline(settings) as bot:
        await bot.create_order(MARKET, "limit", "sell", 1, 1000, {"clientOrderId": "ask"})
        edit = partial(bot.edit_order_with_client_order_id, "ask", MARKET, "limit", "sell", 1, 1010)
        liar.lose_answers()
        with pytest.raises(ccxt.RequestTimeout):
            await edit()
        liar.lie = fail_after_a_read
        with pytest.raises(ccxt.RequestTimeout):
            await edit()
        with pytest.raises(ccxt.RequestTimeout):
            await edit()
        liar.restart()
        assert (await edit())["price"] == 1010


async def test_a_repeat_whose_request_is_pruned_keeps_the_order_and_its_place(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    async def edit(**params: Any) -> Any:
        settings = ccxt_config(dev, owner, brokers=[liar.url])
        async with harbourline.ccxt.pro.harbourline(settings) as bot:
            terms = MARKET, "limit", "sell", 1, 1010, params
            return (await bot.edit_order_with_client_order_id("ask", *terms))["id"]

    owner = await trader()
    await owner.create_order(MARKET, "limit", "sell", 1, 1000, client_id="ask")
    first = await edit()
    await prune_all(liar, owner)
    assert await edit() == first
    assert await edit(postOnly=True) != first


async def test_an_edit_with_an_id_of_its_own_runs_once_whatever_has_happened_since(
    dev: Dev, trader: NewTrader
) -> None:
    async def edit(own: str, price: int) -> Any:
        async with harbourline.ccxt.pro.harbourline(ccxt_config(dev, owner)) as bot:
            terms = MARKET, "limit", "sell", 1, price, {"editId": own}
            return (await bot.edit_order_with_client_order_id("ask", *terms))["id"]

    owner = await trader()
    await owner.create_order(MARKET, "limit", "sell", 1, 1000, client_id="ask")
    first, second = await edit("first", 1010), await edit("second", 1020)
    await owner.reduce_order(second, MARKET, "0.5")
    assert [await edit("first", 1010), await edit("second", 1020)] == [first, second]
    with pytest.raises(ccxt.DuplicateOrderId):
        await edit("first", 1030)
    (resting,) = await owner.fetch_open_orders(MARKET)
    assert (resting.id, resting.client_id, resting.amount) == (second, "ask", 0.5)
    await owner.cancel_order(second)
    assert await edit("first", 1010) == first
    with pytest.raises(ccxt.OrderNotFound):
        await edit("third", 1030)


async def test_an_edit_with_no_answer_is_known_after_a_restart_though_the_order_has_changed(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    async def edit(**options: Any) -> Any:
        settings = ccxt_config(dev, owner, **options) | {"timeout": 4000 if options else 30_000}
        async with harbourline.ccxt.pro.harbourline(settings) as bot:
            return await bot.edit_order_with_client_order_id(
                "ask", MARKET, "limit", "sell", 1, 1010
            )

    owner = await trader()
    await owner.create_order(MARKET, "limit", "sell", 1, 1000, client_id="ask")
    liar.lose_answers()
    with pytest.raises(ccxt.RequestTimeout):
        await edit(brokers=[liar.url])
    first = await owner.fetch_open_order("ask", MARKET)
    await owner.reduce_order(first.id, MARKET, "0.5")
    assert (first.price, (await edit())["id"]) == (1010, first.id)
    assert (await owner.fetch_open_order("ask", MARKET)).amount == 0.5
    # That call had its answer, so the next is a new edit.
    assert (await edit())["id"] != first.id


@known("only the first machine knows that its try had no answer")
async def test_known_issue_an_edit_that_another_machine_repeats_runs_once(
    dev: Dev, trader: NewTrader, liar: Liar, tmp_path: Path
) -> None:
    async def edit(**options: Any) -> Any:
        settings = ccxt_config(dev, owner, **options) | {"timeout": 4000 if options else 30_000}
        async with harbourline.ccxt.pro.harbourline(settings) as bot:
            terms = MARKET, "limit", "sell", 1, 1010
            return await bot.edit_order_with_client_order_id("ask", *terms)

    owner = await trader()
    await owner.create_order(MARKET, "limit", "sell", 1, 1000, client_id="ask")
    liar.lose_answers()
    with pytest.raises(ccxt.RequestTimeout):
        await edit(brokers=[liar.url])
    first = await owner.fetch_open_order("ask", MARKET)
    await owner.reduce_order(first.id, MARKET, "0.5")
    with pytest.MonkeyPatch.context() as elsewhere:
        elsewhere.setenv("XDG_STATE_HOME", str(tmp_path / "elsewhere"))
        if (await edit())["id"] != first.id:
            raise Shown
