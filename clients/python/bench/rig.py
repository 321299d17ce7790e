"""What the benchmarks share: a `harbourline dev` network, and the Rust client beside it."""

import asyncio
import json
import os
import signal
import tempfile
from asyncio.subprocess import PIPE, Process
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Any

import harbourline.ccxt.pro
from harbourline import Client, Key, Network

MARKET, LOT, BTC, EUR = "BTC/EUR", "0.001", 0, 1


def limit(price: int) -> dict[str, Any]:
    """Of a bid for one lot, as the Rust client reads it."""
    return {"market": 0, "side": "buy", "price": price, "lots": 1}


def bid(price: int, tif: str = "gtc", replaces: object = None) -> dict[str, Any]:
    return {"Place": {"limit": limit(price), "tif": tif, "replaces": replaces}}


def one_word(action: object) -> str:
    return json.dumps(action, separators=(",", ":"))


@asynccontextmanager
async def running(*command: str | Path) -> AsyncIterator[Process]:
    process = await asyncio.create_subprocess_exec(*command, stdin=PIPE, stdout=PIPE, limit=1 << 26)
    try:
        yield process
    finally:
        process.terminate()
        await process.wait()


class Rig:
    """The Rust client trades as alice."""

    def __init__(self, binary: Path, folder: Path, dev: Process, rust: Process) -> None:
        self.binary, self.folder, self._dev, self.rust = binary, folder, dev, rust
        self.genesis, self.urls = folder / "genesis.json", (folder / "http.txt").read_text().split()

    def key(self, name: str) -> Path:
        return self.folder / f"setup/{name}.key"

    def client(self, name: str, urls: list[str] | None = None) -> Client:
        return Client(Network.load(self.genesis), urls or self.urls, Key.load(self.key(name)))

    def exchange(self, name: str) -> Any:
        options = {"genesis": str(self.genesis), "brokers": self.urls}
        secret = self.key(name).read_text().strip()
        return harbourline.ccxt.pro.harbourline({"secret": secret, "options": options})

    async def by_rust(self, line: str) -> list[float]:
        """The milliseconds that each of its calls took."""
        assert self.rust.stdin
        assert self.rust.stdout
        self.rust.stdin.write(f"{line}\n".encode())
        return list(json.loads(await self.rust.stdout.readline()))

    def signal(self, peer: int, number: signal.Signals) -> None:
        tasks = Path(f"/proc/{self._dev.pid}/task").glob("*/children")
        for pid in (pid for task in tasks for pid in task.read_text().split()):
            if f"/setup/{peer}.toml" in Path(f"/proc/{pid}/cmdline").read_text():
                os.kill(int(pid), number)


@asynccontextmanager
async def rig(build: Path) -> AsyncIterator[Rig]:
    with tempfile.TemporaryDirectory() as scratch:
        binary, folder = build / "harbourline", Path(scratch) / "network"
        async with running(binary, "dev", "--dir", folder) as dev:
            assert dev.stdout
            await dev.stdout.readuntil(b"Ctrl-C")
            files = folder / "genesis.json", folder / "setup/alice.key"
            async with running(build / "examples/calls", *files) as rust:
                yield Rig(binary, folder, dev, rust)
