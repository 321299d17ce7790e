"""A broker that holds no seat, on a network with private accounts."""

import asyncio
import json
import subprocess
from collections.abc import Iterator
from contextlib import aclosing

import aiohttp
import pytest
from conftest import BINARY, NewTrader, run
from test_founded import MARKET, Founded

import harbourline as hl


@pytest.fixture(scope="module")
def dev(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Founded]:
    """Its clients know only the seatless broker, which starts with the peer BTC/0."""
    network = Founded(tmp_path_factory.mktemp("seatless"))
    command = [BINARY, "broker", "--genesis", network.genesis, "--http", "127.0.0.1:0"]
    with subprocess.Popen([*command, "--via", "BTC/0"], stderr=subprocess.PIPE) as broker:
        try:
            assert broker.stderr
            network.urls = ["http://" + json.loads(broker.stderr.readline())["http"]]
            assert asyncio.run(status(network, "/ready")) == 503
            network.start(network.members)
            asyncio.run(until_ready(network))
            yield network
        finally:
            broker.terminate()
            network.stop(network.members)
    assert broker.returncode == 0


async def status(dev: Founded, path: str, shown: str | None = None) -> int:
    headers = {"Authorization": f"Harbourline {shown}"} if shown else {}
    async with aiohttp.request("GET", dev.urls[0] + path, headers=headers) as response:
        return response.status


async def until_ready(dev: Founded) -> None:
    for _ in range(600):
        if await status(dev, "/ready") == 200:
            return
        await asyncio.sleep(0.1)
    pytest.fail("the broker did not become ready")


async def test_orders_reads_streams_and_passes_outlive_the_first_peer(
    dev: Founded, trader: NewTrader
) -> None:
    maker, taker = await trader(), await trader()
    bank = hl.Key.load(dev.key("carol")).public
    lasting = run("pass", "seatless", "--genesis", dev.genesis, "--key", dev.key("carol")).strip()
    await maker.create_order(MARKET, "limit", "sell", 2, 1000)
    async with aclosing(maker.watch_my_trades(MARKET, 0)) as trades:
        for count, stopped in [(1, []), (2, dev.members[:1])]:
            dev.stop(stopped)
            order = await taker.create_order(MARKET, "limit", "buy", 1, 1000)
            assert order.filled == (await anext(trades)).amount == 1
            assert len(await taker.fetch_my_trades(MARKET)) == count
            assert await status(dev, f"/v1/balances?accounts={bank}", lasting) == 200
            assert await status(dev, "/ready") == 200
    assert await status(dev, f"/v1/balances?accounts={bank}") == 403
    assert await status(dev, f"/v1/balances?accounts={maker.account}", lasting) == 403
