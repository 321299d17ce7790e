"""A real network from `harbourline dev`, and traders with fresh accounts on it."""

import asyncio
import json
import os
import signal
import socket
import subprocess
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import AsyncExitStack, ExitStack, chdir, contextmanager
from pathlib import Path
from typing import Any

import pytest
from liar import (
    Liar,
    lying,
)

import harbourline.ccxt.pro
from harbourline import Client, Key, Network, Refused

BINARY = os.environ.get("HARBOURLINE", str(Path(__file__).parents[3] / "target/debug/harbourline"))
NewTrader = Callable[..., Awaitable[Client]]


class Shown(Exception):
    """A known issue has shown itself."""


def known(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=Shown, reason=reason)


def run(
    *arguments: object, check: bool = True, cwd: Path | None = None, program: str | Path = BINARY
) -> str:
    command = [program, *map(str, arguments)]
    return subprocess.run(
        command, check=check, cwd=cwd, stdout=subprocess.PIPE, text=True, timeout=60
    ).stdout


class Dev:
    def __init__(self, folder: Path, pid: int) -> None:
        self.folder, self.pid = folder, pid
        self.genesis = folder / "genesis.json"
        self.network = Network.load(self.genesis)
        self.urls = (folder / "http.txt").read_text().split()

    def key(self, name: str) -> Path:
        return self.folder / "setup" / f"{name}.key"

    def inject(self, peer: int, fault: dict[str, Any]) -> None:
        """Gives one of this network's peers a fault, in place of its last of that kind."""
        with socket.socket(socket.AF_UNIX) as admin, chdir(self.folder / "peers" / str(peer)):
            admin.connect("admin.sock")
            admin.sendall(json.dumps({"inject": fault}).encode() + b"\n")
            assert "Ok" in json.loads(admin.makefile().readline())

    def signal(self, peer: int, number: signal.Signals) -> None:
        tasks = Path(f"/proc/{self.pid}/task").glob("*/children")
        children = [pid for task in tasks for pid in task.read_text().split()]
        config = f"/setup/{peer}.toml"
        (pid,) = (pid for pid in children if config in Path(f"/proc/{pid}/cmdline").read_text())
        os.kill(int(pid), number)


@contextmanager
def start_dev(folder: Path, *flags: str) -> Iterator[Dev]:
    command = [BINARY, "dev", "--allow-faults", "--dir", str(folder), *flags]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            assert any("Ctrl-C" in line for line in process.stdout), "the network did not start"
            yield Dev(folder, process.pid)
        finally:
            process.send_signal(signal.SIGINT)


@pytest.fixture(autouse=True)
def own_state(tmp_path: Path) -> Iterator[None]:
    # With the fixture `monkeypatch`, a test's own patches would outlast its traders.
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", str(tmp_path))
        yield


@pytest.fixture(scope="module")
def dev(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Dev]:
    with start_dev(tmp_path_factory.mktemp("dev") / "network") as running:
        yield running


@pytest.fixture
async def trader(dev: Dev) -> AsyncIterator[NewTrader]:
    """Makes funded traders, and cancels their orders afterwards."""
    async with AsyncExitStack() as stack:
        bank = Client(dev.network, dev.urls[::-1], Key.load(dev.key("carol")))
        await stack.enter_async_context(bank)

        async def make(urls: list[str] | None = None, **options: Any) -> Client:
            key = Key.generate()
            for asset, amount in (("BTC", 2), ("EUR", 100_000), ("GOLD", 10)):
                await bank.transfer(asset, amount, key.public)
            tidy = await stack.enter_async_context(Client(dev.network, dev.urls[::-1], key))
            stack.push_async_callback(tidy.cancel_all_orders)
            client = Client(dev.network, urls or dev.urls, key, **options)
            return await stack.enter_async_context(client)

        yield make


@pytest.fixture
def stack() -> Iterator[ExitStack]:
    with ExitStack() as entered:
        yield entered


async def until(watch: Callable[[], Any], is_enough: Callable[[list[Any]], Any]) -> list[Any]:
    """What a `watch_*` call gives, until that is enough."""
    rows: list[Any] = []
    async with asyncio.timeout(60):
        while not is_enough(rows):
            rows += await watch()
    return rows


async def until_bids_would_take(probe: Client, price: int) -> None:
    """The bids' group judges a post-only order by the asks that it has heard of."""
    async with asyncio.timeout(60):
        with pytest.raises(Refused, match="would_take"):  # noqa: PT012
            while True:
                await probe.create_order(
                    "BTC/EUR", "limit", "buy", "0.001", price, time_in_force="PO"
                )
                await probe.cancel_all_orders()


def secret(client: Client) -> str:
    return bytes(client._key._key).hex()


def ccxt_config(dev: Dev, client: Client, **options: Any) -> dict[str, Any]:
    where = {"genesis": str(dev.genesis), "brokers": dev.urls}
    return {"secret": secret(client), "options": where | options}


@pytest.fixture
async def exchange(dev: Dev, trader: NewTrader) -> AsyncIterator[Callable[..., Any]]:
    """Makes CCXT's streaming class for a funded trader."""
    async with AsyncExitStack() as stack:

        async def make(**options: Any) -> Any:
            made = harbourline.ccxt.pro.harbourline(ccxt_config(dev, await trader(), **options))
            made.timeout_on_exit = 0
            return await stack.enter_async_context(made)

        yield make


@pytest.fixture
async def liar(dev: Dev) -> AsyncIterator[Liar]:
    async with lying(dev.urls[5]) as proxy:
        yield proxy
