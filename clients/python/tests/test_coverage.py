"""Calls over all assets, once one has joined that the client or its key's grants do not know."""

import asyncio
import shutil
import sys
from collections.abc import AsyncIterator, Iterator
from contextlib import ExitStack, aclosing, suppress
from functools import partial
from pathlib import Path

import ccxt
import pytest
from conftest import Dev, ccxt_config
from liar import (
    Call,
    Liar,
    after,
    denying,
    lying,
)
from test_founded import Founded
from test_listings import add_tin, decide, restarted

import harbourline as hl
import harbourline.ccxt.pro


@pytest.fixture(scope="module")
def dev(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Dev]:
    folder: Path = tmp_path_factory.mktemp("dev")
    dev = Founded(folder)
    with ExitStack() as stack:
        stack.callback(dev.stop, dev.members)
        dev.start(dev.members)
        founders = [it / "node.toml" for it in dev.members if not it.name.endswith("3")]
        tin = add_tin(dev, folder, hl.Key.load(dev.key("carol")).public, stack, founders)
        decide("market open TIN/EUR --size-step 1 --price-step 1", tin + founders[3:6])
        yield dev


@pytest.fixture
async def owner(dev: Dev) -> AsyncIterator[hl.Client]:
    async with hl.Client(dev.network, dev.urls, hl.Key.load(dev.key("carol"))) as client:
        yield client
        await client.cancel_all_orders_after(0)
        await client.cancel_all_orders()


async def sell_tin(client: hl.Client) -> hl.Order:
    return await client.create_order("TIN/EUR", "limit", "sell", 1, 90)


def hold_look_ups(liar: Liar) -> tuple[asyncio.Event, asyncio.Event]:
    asked, released = asyncio.Event(), asyncio.Event()

    async def late(call: Call) -> None:
        asked.set()
        await released.wait()
        await call.relay()

    liar.instead["Newcomer"] = late
    return asked, released


@pytest.mark.parametrize("symbol", [None, "TIN/EUR"])
async def test_a_stop_that_must_look_an_asset_up_spares_a_later_order(
    dev: Dev, owner: hl.Client, liar: Liar, symbol: str | None
) -> None:
    await sell_tin(owner)
    asked, released = hold_look_ups(liar)
    async with restarted(dev, owner, [liar.url]) as client:
        stop = asyncio.create_task(client.cancel_all_orders(symbol))
        await asked.wait()
        selling = asyncio.create_task(sell_tin(client))
        await asyncio.sleep(0.1)
        released.set()
        later = await selling
        assert await stop == 1
    assert [it.id for it in await owner.fetch_open_orders()] == [later.id]


async def test_a_stop_ends_an_earlier_order_that_must_look_its_asset_up(
    dev: Dev, owner: hl.Client, liar: Liar
) -> None:
    asked, released = hold_look_ups(liar)
    async with restarted(dev, owner, [liar.url]) as client:
        earlier = asyncio.create_task(sell_tin(client))
        await asked.wait()
        stop = asyncio.create_task(client.cancel_all_orders())
        await asyncio.sleep(0.1)
        released.set()
        await stop
        with suppress(hl.Refused):
            await earlier
    assert await owner.fetch_open_orders() == []


async def test_an_arming_does_not_fail_for_having_gone_ahead_of_an_order(
    dev: Dev, owner: hl.Client, liar: Liar
) -> None:
    asked, released = hold_look_ups(liar)
    async with restarted(dev, owner, [liar.url]) as client:
        arming = asyncio.create_task(client.cancel_all_orders_after(3_600_000))
        await asked.wait()
        selling = asyncio.create_task(sell_tin(client))
        await asyncio.sleep(0.1)
        released.set()
        await asyncio.gather(arming, selling)


async def test_a_new_asset_is_left_out_until_the_key_has_been_granted_there(
    dev: Dev, owner: hl.Client, liar: Liar, caplog: pytest.LogCaptureFixture
) -> None:
    key, founders = hl.Key.generate(), ["BTC", "EUR", "GOLD"]
    await owner.grant_key(key.public, founders)
    owners = await sell_tin(owner)
    async with hl.Client(dev.network, [liar.url], key, account=owner.account, quotes=True) as bot:
        bid = partial(bot.create_order, "BTC/EUR", "limit", "buy", 1, 10)
        async with aclosing(bot.watch_orders()) as orders:
            told = asyncio.ensure_future(anext(orders))
            while not told.done():
                await bot.cancel_order((await bid()).id)
            assert told.result().symbol == "BTC/EUR"
        placed = await bid()
        assert list(await bot.fetch_balance()) == founders
        assert [it.id for it in await bot.fetch_open_orders()] == [placed.id]
        with pytest.raises(hl.OrderNotFound):
            await bot.fetch_order_by_client_id("unused")
        await bot.cancel_all_orders_after(3_600_000)
        assert (await bot.cancel_all_orders(), bot.left_out) == (1, ["TIN"])
        assert "TIN is left out" in caplog.text
        with pytest.raises(hl.Private, match="TIN"):
            await bot.fetch_balance(["EUR", "TIN"])

        await owner.grant_key(key.public, ["TIN"])
        await owner.cancel_order(owners.id)
        liar.asked.clear()
        await sell_tin(bot)
        assert "CancelAllAfter" in str([call.message for call in liar.calls("request")])
        assert (list(await bot.fetch_balance()), bot.left_out) == ([*founders, "TIN"], [])

        await owner.revoke_key(key.public, ["TIN"])
        await bid()
        with pytest.raises(hl.Refused, match="in TIN: "):
            await bot.cancel_all_orders()
    assert [it.symbol for it in await owner.fetch_open_orders()] == ["TIN/EUR"]


async def test_liars_cannot_hide_an_order_in_a_new_asset_while_the_honest_broker_is_down(
    dev: Dev, owner: hl.Client, liar: Liar
) -> None:
    await owner.create_order("TIN/EUR", "limit", "sell", 1, 90, client_id="hidden")
    async with lying(dev.urls[4]) as other:
        for each in (liar, other):
            each.instead["Orders"] = denying("private", 3)
        urls = [liar.url, other.url, f"{dev.urls[0]}/down"]
        async with hl.Client(dev.network, urls, owner._key, timeout=10) as client:
            with pytest.raises(hl.Private, match="have not answered"):
                await client.fetch_open_order("hidden")


async def test_a_slow_read_is_not_taken_for_a_missing_grant(
    dev: Dev, owner: hl.Client, liar: Liar
) -> None:
    key, order = hl.Key.generate(), await sell_tin(owner)
    await owner.grant_viewing_key(key.public, ["BTC", "EUR", "GOLD"])
    async with hl.Reader(dev.network, [liar.url], key=key, account=owner.account) as viewer:
        assert (await viewer.fetch_open_orders(), viewer.left_out) == ([], ["TIN"])
        await owner.grant_viewing_key(key.public, ["TIN"])
        liar.instead["Orders"] = after(1.5)
        assert [it.id for it in await viewer.fetch_open_orders()] == [order.id]


async def test_a_watched_balance_takes_in_an_asset_that_it_began_without(
    dev: Dev, owner: hl.Client
) -> None:
    key = hl.Key.generate()
    await owner.grant_key(key.public, ["BTC", "EUR", "GOLD"])
    settings = ccxt_config(dev, hl.Client(dev.network, dev.urls, key), account=owner.account)
    async with harbourline.ccxt.pro.harbourline(settings) as bot, asyncio.timeout(60):
        assert "TIN" not in await bot.watch_balance()
        await owner.grant_key(key.public, ["TIN"])
        assert (await bot.watch_balance())["TIN"]["used"] == 0
        await sell_tin(owner)
        assert (await bot.watch_balance())["TIN"]["used"] == 1


@pytest.mark.parametrize("is_batch", [False, True])
async def test_a_new_ccxt_program_cancels_in_an_asset_that_it_has_not_heard_of(
    dev: Dev, owner: hl.Client, tmp_path: Path, is_batch: bool
) -> None:
    order = await sell_tin(owner)
    settings = ccxt_config(dev, owner, genesis=shutil.copy(dev.genesis, tmp_path))
    async with harbourline.ccxt.pro.harbourline(settings) as bot:
        await (bot.cancel_orders([order.id]) if is_batch else bot.cancel_order(order.id))
    assert await owner.fetch_open_orders() == []


async def test_the_example_maker_quotes_a_market_that_was_listed_later(
    dev: Dev, owner: hl.Client
) -> None:
    example = Path(__file__).parents[1] / "examples/market_maker.py"
    words = ["--genesis", dev.genesis, "--key", dev.key("carol"), "--brokers", *dev.urls]
    words += ["--market", "TIN/EUR", "--price", "90", "--size", "1"]
    maker = await asyncio.create_subprocess_exec(sys.executable, example, *words)
    try:
        async with asyncio.timeout(60):
            while not await owner.fetch_open_orders("TIN/EUR"):
                assert maker.returncode is None
    finally:
        if maker.returncode is None:
            maker.terminate()
        await maker.wait()


async def test_a_name_that_cannot_be_looked_up_is_not_called_wrong(
    dev: Dev, owner: hl.Client, liar: Liar, tmp_path: Path
) -> None:
    order, liar.lie = await sell_tin(owner), lambda _: None
    settings = ccxt_config(
        dev, owner, genesis=shutil.copy(dev.genesis, tmp_path), brokers=[liar.url]
    )
    async with harbourline.ccxt.pro.harbourline(settings | {"timeout": 500}) as bot:
        client = bot._calls._client
        for caller, error in ((bot, ccxt.ExchangeNotAvailable), (client, hl.Unavailable)):
            with pytest.raises(error):
                await caller.cancel_order(order.id)
            with pytest.raises(error):
                await caller.cancel_all_orders("TIN/EUR")


async def test_a_new_programs_stop_fails_where_its_key_was_revoked(
    dev: Dev, owner: hl.Client
) -> None:
    key = hl.Key.generate()
    await owner.grant_key(key.public)
    async with hl.Client(dev.network, dev.urls, key, account=owner.account) as bot:
        await sell_tin(bot)
    await owner.revoke_key(key.public, ["TIN"])
    async with hl.Client(dev.network, dev.urls, key, account=owner.account) as bot:
        with pytest.raises(hl.Refused):
            await bot.cancel_all_orders()
