"""A switch whose program has died, when an asset joins before it fires (L9)."""

import asyncio
from contextlib import ExitStack
from pathlib import Path

import pytest
from test_founded import Founded
from test_listings import add_tin, decide

import harbourline as hl


@pytest.mark.parametrize("seal", [False, True])
async def test_a_dead_watchdogs_switch_ends_an_offer_of_an_asset_that_joined_since(
    tmp_path: Path, stack: ExitStack, seal: bool
) -> None:
    dev = Founded(tmp_path)
    stack.callback(dev.stop, dev.members)
    dev.start(dev.members)
    key = hl.Key.load(dev.key("carol"))
    async with hl.Client(dev.network, dev.urls, key, seal=seal) as watchdog:
        await watchdog.cancel_all_orders_after(20_000)

    founders = [it / "node.toml" for it in dev.members if not it.name.endswith("3")]
    tin = add_tin(dev, tmp_path, key.public, stack, founders)
    decide("market open TIN/EUR --size-step 1 --price-step 1", tin + founders[3:6])
    async with hl.Client(dev.network, dev.urls, key) as bot, asyncio.timeout(40):
        await bot.create_order("TIN/EUR", "limit", "sell", 1, 90)
        for _ in range(30):
            if not await bot.fetch_open_orders():
                return
            await asyncio.sleep(1)
    raise AssertionError("the offer outlasts the switch")
