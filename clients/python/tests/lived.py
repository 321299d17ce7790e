"""A network that has lived, so that little in its genesis file is still true."""

import asyncio
import json
import socket
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from buyers import PAGE_ACCOUNT, own_genesis
from conftest import BINARY, run
from test_founded import MARKET, SPEC, Founded
from test_listings import add_tin, decide

import harbourline as hl

ADDED, QUIET = "TIN/EUR", "BTC/GOLD"


class Lived(Founded):
    """It was founded by the last release and upgraded. BTC/EUR has a successor with finer steps,
    and TIN has joined. BTC and EUR each have a new member, and have pruned all that."""

    def __init__(self, folder: Path) -> None:
        reserve = run("key", "new", "--key", folder / "reserve.key").strip()
        issued = f'symbol = "EUR"\nreserve = "{reserve}"\n'
        spec = "test_network = true\n" + SPEC.replace('symbol = "EUR"\n', issued)
        released = Path(BINARY).with_name("harbourline-format-7")
        super().__init__(folder, spec, released, f"{PAGE_ACCOUNT},EUR,100\n{reserve},EUR,90000\n")
        for member in self.members:
            keep_little(member)

    def client(self, key: hl.Key | None = None) -> hl.Client:
        """It has only the genesis file. By default it is the bank's."""
        network = hl.Network.load(own_genesis(self))
        return hl.Client(network, self.urls, key or hl.Key.load(self.key("carol")))

    def deciders(self, *groups: int) -> list[Path]:
        return [self.members[4 * it + seat] / "node.toml" for it in groups for seat in (1, 2, 3)]

    def replace_first_member(self, group: int) -> None:
        old = self.members[4 * group]
        new, asset = old.with_name(f"{old.name}-next"), old.name.split("-")[0]
        host = self.urls[0].split("/")[2].split(":")[0]
        with socket.create_server((host, 0)) as one, socket.create_server((host, 0)) as other:
            address, http = (f"{host}:{it.getsockname()[1]}" for it in (one, other))
        holders = json.loads(self.genesis.read_text())["assets"][group]["members"]
        seat = "--seat", f"{asset}/{[it['firm'] for it in holders].index(old.name)}"
        run("member", "new", new, "--firm", new.name, "--asset", asset, "--address", address)
        run("member", "config", new, "--genesis", self.genesis, "--http", http, *seat)
        keep_little(new)
        self.start([new])
        decide(f"member approve {new}/member.json --seat {seat[1]}", self.deciders(group))
        status = "status", "--json", "--genesis", self.genesis
        assert any(json.loads(run(*status, check=False))[group]["epoch"] for _ in range(600))
        self.start([])
        self.stop([old])
        self.members[4 * group], self.urls[4 * group] = new, f"http://{http}"

    async def trade(self, market: str) -> None:
        async with self.client() as bank, self.client(hl.Key.generate()) as buyer:
            await bank.transfer(market.split("/")[1], 100, buyer.account)
            await bank.transfer("BTC", 1, PAGE_ACCOUNT)
            await bank.create_order(market, "limit", "sell", 1, 20)
            assert (await buyer.create_order(market, "limit", "buy", 1, 20)).filled == 1

    async def prune(self, group: int) -> None:
        """Places and cancels orders, until no member keeps what came before those."""

        def first_kept(member: Path) -> int:
            files = (member / "data/history").glob("*.pruned")
            return max((int(file.name[:20]) for file in files), default=0)

        height = json.loads(run("status", "--json", "--genesis", self.genesis, check=False))[group][
            "height"
        ]
        order = hl.OrderRequest(MARKET, *[("sell", 1, 90_000), ("buy", 1, 10)][group])
        async with self.client() as bank, asyncio.timeout(600):
            while min(map(first_kept, self.members[4 * group :][:4])) <= height:
                await bank.create_orders([order] * 250)
                await bank.cancel_all_orders(MARKET)


def keep_little(member: Path) -> None:
    config = member / "node.toml"
    config.write_text("history_retention_mb = 1\n" + config.read_text())


@contextmanager
def live(folder: Path) -> Iterator[Lived]:
    network = Lived(folder)
    with ExitStack() as stack:
        stack.callback(lambda: network.stop([*network._running]))
        network.start(network.members)
        asyncio.run(network.trade(MARKET))
        network.upgrade()
        bank = hl.Key.load(network.key("carol")).public
        (folder / "tin").mkdir()
        founders = network.deciders(0, 1, 2)
        tin = add_tin(network, folder / "tin", bank, stack, founders, "--public-accounts")
        for market, size, price, deciders in [
            (MARKET, "0.0025", 4, network.deciders(0, 1)),
            (MARKET, "0.005", 2, network.deciders(0, 1)),
            (ADDED, "0.5", 2, tin + network.deciders(1)),
            (QUIET, 1, 1, network.deciders(0, 2)),
        ]:
            decide(f"market open {market} --size-step {size} --price-step {price}", deciders)
        for group in 0, 1:
            network.replace_first_member(group)
        for market in MARKET, ADDED, QUIET:
            asyncio.run(network.trade(market))
        run("export", "eur.csv", "--asset", "EUR", "--key", "reserve.key", cwd=folder)
        for group in 0, 1:
            asyncio.run(network.prune(group))
        yield network
