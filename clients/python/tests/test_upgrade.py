"""A client that runs on while its network upgrades."""

import asyncio
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import ccxt
import pytest
from conftest import BINARY, NewTrader
from test_founded import MARKET, Founded


@pytest.fixture(scope="module")
def dev(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Founded]:
    program = Path(BINARY).with_name("harbourline-format-7")
    network = Founded(tmp_path_factory.mktemp("upgrade"), program=program)
    try:
        network.start(network.members)
        yield network
    finally:
        network.stop(network.members)


async def test_before_it_ccxt_still_edits_and_cancels_by_name(
    exchange: Callable[..., Any],
) -> None:
    bot = await exchange()
    for name in ("kept", "edited"):
        await bot.create_order(MARKET, "limit", "sell", 1, 900, {"clientOrderId": name})
    edit = "edited", MARKET, "limit", "sell", 1, 910
    new = await bot.edit_order_with_client_order_id(*edit)
    assert (await bot.edit_order_with_client_order_id(*edit))["id"] == new["id"]
    await bot.cancel_order_with_client_order_id("kept", MARKET)
    with pytest.raises(ccxt.OrderNotFound):
        await bot.cancel_order_with_client_order_id("unused", MARKET)
    assert [it["id"] for it in await bot.fetch_open_orders(MARKET)] == [new["id"]]
    await bot.cancel_order(new["id"], MARKET)


async def test_a_client_trades_before_and_after_an_upgrade(dev: Founded, trader: NewTrader) -> None:
    maker, taker = await trader(), await trader()
    await maker.cancel_all_orders_after(600_000)
    await (await trader(seal=True)).cancel_all_orders_after(600_000)
    maker.quotes = True
    await maker.create_order(MARKET, "limit", "sell", 2, 500)
    before = await taker.create_order(MARKET, "limit", "buy", 1, 500, time_in_force="FOK")
    await asyncio.to_thread(dev.upgrade)
    after = await taker.create_order(MARKET, "limit", "buy", 1, 500, time_in_force="FOK")
    assert before.filled == after.filled == 1
    await maker.create_order(MARKET, "limit", "buy", 1, 10)


def test_staging_after_the_switch_says_that_it_is_done(dev: Founded) -> None:
    if dev.program != BINARY:
        dev.upgrade()
    command = [BINARY, "member", "upgrade", "--program", BINARY, "--at", "2020-01-01T00:00:00Z"]
    command += ["--config", str(dev.members[0] / "node.toml")]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert (done.returncode, "already upgraded" in done.stderr) == (1, True), done.stderr
