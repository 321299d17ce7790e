"""Three of BTC's members are replaced."""

import asyncio
import json
import shutil
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, nullcontext, suppress
from dataclasses import dataclass, replace
from pathlib import Path

import pytest
from conftest import BINARY, Dev
from liar import (
    Liar,
    header,
    keeping,
)

import harbourline as hl

MARKET, RETIRED = "BTC/EUR", (0, 1, 2)


def run(*arguments: object) -> str:
    return subprocess.run(
        [BINARY, *map(str, arguments)], check=True, stdout=subprocess.PIPE, text=True, timeout=60
    ).stdout


def replace_member(dev: Dev, seat: int, peers: ExitStack, group: int = 0) -> None:
    folder, asset = dev.folder / f"new-{4 * group + seat}", dev.network.assets[group].symbol
    with socket.create_server(("127.0.0.1", 0)) as spare:
        address = f"127.0.0.1:{spare.getsockname()[1]}"
    run("member", "new", folder, "--firm", folder.name, "--asset", asset, "--address", address)
    run("member", "config", folder, "--genesis", dev.genesis, "--seat", f"{asset}/{seat}")
    command = [BINARY, "node", "--config", folder / "node.toml"]
    peers.callback(
        peers.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)).terminate
    )
    for approver in {0, 1, 2, 3} - {seat}:
        peer = 4 * group + approver
        new, old = dev.folder / f"new-{peer}/node.toml", dev.folder / f"setup/{peer}.toml"
        approve = (
            "member",
            "approve",
            folder / "member.json",
            "--seat",
            f"{asset}/{seat}",
            "--config",
        )
        run(*approve, new if approver < seat else old)
    for _ in range(600):
        with suppress(subprocess.CalledProcessError):
            state = json.loads(run("status", "--json", "--genesis", dev.genesis))[group]
            if (state["epoch"], state["ready"]) == (seat + 1, 4):
                return
    pytest.fail("the newcomer did not take its seat")


@dataclass
class Past:
    account: str
    certificate: hl.Certificate
    fill: str


async def trade(dev: Dev) -> Past:
    keys = (hl.Key.load(dev.key(name)) for name in ("alice", "bob"))
    alice, bob = (hl.Client(dev.network, dev.urls[4:], key, seal=True) for key in keys)
    async with alice, bob:
        await alice.create_order(MARKET, "limit", "sell", 1, 1000)
        (made,) = (await bob.create_order(MARKET, "limit", "buy", 1, 1000)).trades
    assert made.certificate
    return Past(bob.account, made.certificate, made.fill)


@pytest.fixture(scope="module")
def past(dev: Dev) -> Iterator[Past]:
    before = asyncio.run(trade(dev))
    with ExitStack() as peers:
        for seat in RETIRED:
            replace_member(dev, seat, peers)
        yield before


@pytest.fixture
def newcomer(dev: Dev, past: Past, tmp_path: Path) -> hl.Network:
    """The network as someone has it who has only the genesis file."""
    return hl.Network.load(shutil.copy(dev.genesis, tmp_path))


async def test_a_new_client_trades_and_reads_old_history(
    dev: Dev, past: Past, newcomer: hl.Network
) -> None:
    await trade(dev)
    hl.verify_certificate(newcomer, past.certificate)
    async with hl.Reader(newcomer, dev.urls[4:], account=past.account) as reader:
        first = (await reader.fetch_my_trades(MARKET, 0))[0]
        assert first.fill == past.fill
        await reader.confirm_certificate(renewed := replace(past.certificate))
    assert hl.verify_certificate(newcomer, renewed)
    with pytest.raises(hl.RetiredSigners):
        hl.verify_certificate(newcomer, past.certificate)
    assert newcomer.roster_file
    run(
        "balances",
        "--account",
        past.account,
        "--genesis",
        newcomer.roster_file.parent / "genesis.json",
    )


@pytest.mark.parametrize("minutes_since_confirmed", [None, 23 * 60, 14, -14, 12])
async def test_a_client_that_reaches_no_other_group_believes_only_while_it_has_a_lease(
    past: Past, newcomer: hl.Network, liar: Liar, minutes_since_confirmed: int | None
) -> None:
    if minutes_since_confirmed and newcomer.roster_file:
        at = int(time.time() - 60 * minutes_since_confirmed) * 1000
        roster = {"network": newcomer.id, "lineages": [], "confirmed_at": at}
        newcomer.roster_file.write_text(json.dumps(roster))
    liar.lie = keeping(lambda extract: header(extract)["group"] == 0)
    async with hl.Reader(newcomer, [liar.url], account=past.account, timeout=3) as reader:
        with nullcontext() if minutes_since_confirmed == 12 else pytest.raises(hl.Unavailable):
            await reader.fetch_balance(["BTC"])
