"""A broker that holds no seat, and an asset that joins behind it."""

import asyncio
import json
import subprocess
from collections.abc import AsyncGenerator, Callable, Iterator
from contextlib import AsyncExitStack, ExitStack, aclosing
from pathlib import Path
from typing import Any

import aiohttp
import buyers
import pytest
from conftest import BINARY, NewTrader, run
from test_founded import MARKET, SPEC, Founded
from test_listings import add_tin, decide

import harbourline as hl

VIA = "BTC/0,BTC/1,BTC/2,BTC/3"


def for_tests(folder: Path, program: str | Path = BINARY) -> Founded:
    spec = "test_network = true\n" + SPEC
    return Founded(folder, spec, program, f"{buyers.PAGE_ACCOUNT},EUR,100\n")


def from_format_4(folder: Path) -> Founded:
    """It upgrades at its next start."""
    program = Path(BINARY).with_name("harbourline-format-4")
    if not program.exists():
        pytest.skip("scripts/check-previous builds format 4, and runs this")
    network = for_tests(folder, program)
    try:
        network.start(network.members)
        files = "--genesis", network.genesis, "--key", network.key("carol")
        run("sell", MARKET, 1, 90_000, *files, program=network.program)
    finally:
        network.stop(network.members)
    network.program = BINARY
    return network


@pytest.fixture(scope="module")
def dev(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[Founded]:
    """Its clients know only the seatless broker, which starts with the peer BTC/0."""
    network = getattr(request, "param", Founded)(tmp_path_factory.mktemp("seatless"))
    command = [BINARY, "broker", "--genesis", network.genesis, "--http", "127.0.0.1:0"]
    with subprocess.Popen([*command, "--via", VIA], stderr=subprocess.PIPE) as broker:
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


@pytest.mark.parametrize("dev", [Founded, for_tests, from_format_4], indirect=True)
async def test_an_asset_joins_under_load_and_each_client_trades_it_until_it_is_delisted(
    stack: ExitStack, dev: Founded, trader: NewTrader, exchange: Callable[..., Any], tmp_path: Path
) -> None:
    """Python, CCXT, HTTP and the WebSocket use the broker. The other clients speak to peers."""
    dev.stop(dev.members[:1])
    clients = [buyers.http, buyers.rust, buyers.command_line, buyers.fix]
    # Only there does the page trade, and may a stranger audit every asset.
    if is_test_network := json.loads(dev.genesis.read_text())["test_network"]:
        clients.append(buyers.page)
    issuer, maker, taker, bot = await trader(), await trader(), await trader(), await exchange()
    is_over, eur = asyncio.Event(), [it / "node.toml" for it in dev.members[4:7]]

    async def load() -> None:
        while not is_over.is_set():
            for seller, buyer in (maker, taker), (taker, maker):
                await seller.create_order(MARKET, "limit", "sell", 1, 500)
                await buyer.create_order(MARKET, "limit", "buy", 1, 500, time_in_force="FOK")

    async def operators(command: str, members: list[Path]) -> None:
        await asyncio.to_thread(decide, f"market {command}", members)

    await issuer.cancel_all_orders_after(3_600_000)
    orders = taker.watch_orders()
    founders = [it / "node.toml" for n, it in enumerate(dev.members) if n % 4]
    async with asyncio.timeout(300), AsyncExitStack() as running, asyncio.TaskGroup() as tasks:
        buys = [await running.enter_async_context(client(dev)) for client in clients]
        seen = tasks.create_task(first_in("TIN/EUR", orders))
        tasks.create_task(load())
        tin = await asyncio.to_thread(
            add_tin, dev, tmp_path, issuer.account, stack, founders, "--public-accounts"
        )
        await operators("open TIN/EUR --size-step 1 --price-step 1", tin + eur)
        await issuer.create_order("TIN/EUR", "limit", "sell", 10, 20)
        assert (await taker.create_order("TIN/EUR", "limit", "buy", 1, 20)).filled == 1
        assert (await bot.create_order("TIN/EUR", "limit", "buy", 2, 20))["filled"] == 2
        await seen
        async with (
            aiohttp.ClientSession() as http,
            http.ws_connect(dev.urls[0] + "/v1/stream") as socket,
        ):
            wish = {"op": "subscribe", "id": "a", "channel": "trades", "market": "TIN/EUR"}
            await socket.send_json(wish)
            after = (await socket.receive_json())["sequence"]
            for buy in buys:
                await buy("TIN/EUR")
                while (await socket.receive_json())["type"] != "update":
                    pass
            await operators("open TIN/EUR --size-step 1 --price-step 2", tin + eur)
            for _ in "ended", "resumed":
                while "error" not in (message := await socket.receive_json()):
                    pass
                assert message["error"]["code"] == "resume_too_old"
                await socket.send_json(wish | {"after": after})
        await operators("halt TIN/EUR", eur)
        with pytest.raises(hl.Refused, match="market_halted"):
            await taker.create_order("TIN/EUR", "limit", "buy", 1, 20)
        await operators("delist TIN/EUR", tin)
        assert (await issuer.fetch_balance())["TIN"].free == 97 - len(buys)
        is_over.set()
    audit = "audit", "--from", dev.urls[0], "--genesis", buyers.own_genesis(dev)
    assert f" {2 + len(buys)} fills, 0 open fills" in run(*audit, "--asset=TIN")
    if is_test_network:
        assert "4 groups" in run(*audit)


@pytest.mark.parametrize("dev", [for_tests], indirect=True)
@pytest.mark.xfail(strict=True, raises=FileNotFoundError, reason="it cannot fetch opening.bin")
async def test_known_issue_it_serves_the_opening_balances(dev: Founded, stack: ExitStack) -> None:
    file = dev.folder / "opening.bin"
    stack.callback(file.rename(file.with_suffix(".away")).rename, file)
    async with aiohttp.ClientSession(dev.urls[0]) as http:
        answer = await http.get("/v1/opening?asset=BTC")
        if b"cannot read the opening balances" in await answer.read():
            raise FileNotFoundError(file)
        assert answer.ok


async def first_in(symbol: str, orders: AsyncGenerator[hl.Order | hl.BareOrder, None]) -> None:
    async with aclosing(orders):
        while (await anext(orders)).symbol != symbol:
            pass
