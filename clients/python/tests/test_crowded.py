"""In a crowded group a client id leads to its answer for only a minute (O9)."""

import asyncio
import json
import subprocess
from functools import partial
from pathlib import Path

import pytest
from conftest import BINARY, start_dev

import harbourline as hl

MARKET = "BTC/EUR"


async def test_a_late_repeat_neither_runs_nor_is_called_failed(tmp_path: Path) -> None:
    with start_dev(tmp_path / "network", "--crowded") as dev:
        async with hl.Client(dev.network, dev.urls, hl.Key.load(dev.key("carol"))) as client:
            for first in range(0, 400, 50):
                names = [str(number) for number in range(first, first + 50)]
                *_, last = await client.create_orders(
                    [hl.OrderRequest(MARKET, "buy", 1, 10, "IOC", client_id=it) for it in names]
                )
            assert isinstance(last, hl.Order)
            rests = await client.create_order(MARKET, "limit", "buy", 1, 10, client_id="bonded")
            await asyncio.sleep(61)
            assert (await client.fetch_orders(MARKET, limit=1))[0].id == rests.id
            assert (await client.fetch_orders(MARKET, limit=1, ended=True))[0].id != rests.id
            buy = partial(client.create_order, MARKET, "limit", "buy", 1, time_in_force="IOC")
            assert (await buy(10, client_id="399")).id == last.id
            with pytest.raises(hl.MayHaveRun):
                await buy(20, client_id="399")
            assert (await client.fetch_order_by_client_id("399", MARKET)).id == last.id
            with pytest.raises(hl.OrderNotFound):
                await client.fetch_order_by_client_id("400", MARKET)
        order = ["buy", MARKET, "1", "10", "--tif", "ioc", "--client-id", "399", "--json"]
        command = [BINARY, *order, "--genesis", dev.genesis, "--key", dev.key("carol")]
        repeat = json.loads(await asyncio.to_thread(subprocess.check_output, [*map(str, command)]))
        assert (repeat["id"], repeat["repeat"]) == (last.id, True)
