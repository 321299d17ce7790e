"""Three of BTC's members are replaced."""

import asyncio
import json
import shutil
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, aclosing, nullcontext, suppress
from dataclasses import dataclass, replace
from decimal import Decimal as D
from pathlib import Path

import pytest
from conftest import BINARY, Dev, Shown, known
from forger import forged, rival_lineage
from liar import (
    Json,
    Liar,
    Lie,
    changing,
    denying,
    header,
    honest,
    keeping,
    lying,
    parts,
    records,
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


def confirm(network: hl.Network, minutes_ago: int | None) -> None:
    if minutes_ago and network.roster_file:
        at = int(time.time() - 60 * minutes_ago) * 1000
        roster = {"network": network.id, "lineages": [], "confirmed_at": at}
        network.roster_file.write_text(json.dumps(roster))


@pytest.mark.parametrize("minutes_since_confirmed", [None, 23 * 60, 14, -14, 12])
async def test_a_client_that_reaches_no_other_group_believes_only_while_it_has_a_lease(
    past: Past, newcomer: hl.Network, liar: Liar, minutes_since_confirmed: int | None
) -> None:
    confirm(newcomer, minutes_since_confirmed)
    liar.lie = keeping(lambda extract: header(extract)["group"] == 0)
    async with hl.Reader(newcomer, [liar.url], account=past.account, timeout=3) as reader:
        with nullcontext() if minutes_since_confirmed == 12 else pytest.raises(hl.Unavailable):
            await reader.fetch_balance(["BTC"])


def seven_atoms(value: Json) -> Json:
    if isinstance(value, dict):
        return {name: 7 if name == "free" else seven_atoms(it) for name, it in value.items()}
    return [*map(seven_atoms, value)] if isinstance(value, list) else value


def retired_keys(dev: Dev, lineage: Json = ()) -> Lie:
    """BTC's founders sign that every balance is 7 atoms. No other group is heard."""
    forge = changing(
        lambda all: [forged(dev, it, seven_atoms, lineage) for it in all if not header(it)["group"]]
    )
    return lambda message: None if parts(message)[0] == "Lineage" else forge(message)


@pytest.mark.parametrize("rivals", [0, 5])
async def test_retired_keys_deceive_no_new_client(
    dev: Dev, past: Past, newcomer: hl.Network, liar: Liar, rivals: int
) -> None:
    """The honest broker comes up only once the forgery has been sent."""
    liar.lie = retired_keys(dev, rival_lineage(dev, rivals))
    async with lying(dev.urls[6]) as late:
        late.is_down = True
        async with hl.Reader(newcomer, [liar.url, late.url], account=past.account) as reader:
            reading = asyncio.ensure_future(reader.fetch_balance(["BTC"]))
            async with asyncio.timeout(30):
                while "'Holdings'" not in str([*map(records, extracts(liar))]):  # noqa: ASYNC110
                    await asyncio.sleep(0.01)
            late.is_down = False
            assert (await reading)["BTC"].free >= 1


def extracts(liar: Liar) -> list[Json]:
    return [it for kind, body in map(parts, liar.seen) if kind == "Extracts" for it in body]


@pytest.mark.parametrize("rivals", [0, 5])
@pytest.mark.parametrize("minutes_since_confirmed", [None, 14, 12])
async def test_nor_one_that_has_only_their_broker_unless_it_has_a_lease(
    dev: Dev,
    past: Past,
    newcomer: hl.Network,
    liar: Liar,
    minutes_since_confirmed: int | None,
    rivals: int,
) -> None:
    """A test network has no gap between handovers, so a lease shows that the forgery is good."""
    confirm(newcomer, minutes_since_confirmed)
    liar.lie, is_leased = (
        retired_keys(dev, rival_lineage(dev, rivals)),
        minutes_since_confirmed == 12,
    )
    timeout = 30 if is_leased else 2
    async with hl.Reader(newcomer, [liar.url], account=past.account, timeout=timeout) as reader:
        with nullcontext() if is_leased else pytest.raises(hl.Unavailable):
            held = await reader.fetch_balance(["BTC"])
    assert not is_leased or held["BTC"].free == D("7e-8")


async def test_nor_one_that_has_seen_a_later_epoch(
    dev: Dev, past: Past, newcomer: hl.Network, liar: Liar
) -> None:
    async with hl.Reader(newcomer, dev.urls[4:]) as reader:
        await reader.fetch_order_book(MARKET)
    liar.lie = retired_keys(dev)
    async with hl.Reader(newcomer, [liar.url], account=past.account, timeout=2) as reader:
        with pytest.raises(hl.Unavailable):
            await reader.fetch_balance(["BTC"])


def in_the_past(dev: Dev, change: Lie, **fields: int) -> Lie:
    """The founders sign anew what BTC committed in their time."""

    def again(it: Json) -> Json:
        is_theirs = header(it)["group"] == header(it)["epoch"] == 0
        return forged(dev, it, change, **fields) if is_theirs else it

    return changing(lambda all: [*map(again, all)])


async def test_nor_can_they_rewrite_history(
    dev: Dev, past: Past, newcomer: hl.Network, liar: Liar
) -> None:
    async def first_total(seconds: int) -> D:
        async with hl.Reader(newcomer, [liar.url], account=past.account, timeout=seconds) as reader:
            return [it async for it in reader.fetch_history("BTC")][-1].balance.total

    liar.lie = in_the_past(dev, honest)
    assert await first_total(30) >= 1
    liar.lie = in_the_past(dev, seven_atoms)
    with pytest.raises(hl.Unavailable):
        await first_total(2)


@pytest.fixture(params=["unreachable", "backdated"])
def unvouched(request: pytest.FixtureRequest, dev: Dev, liar: Liar) -> list[str]:
    """A broker through which nothing that BTC's founders signed can be confirmed."""
    if request.param == "unreachable":
        liar.instead["Header"] = denying("group_unreachable")
    else:
        liar.lie = in_the_past(dev, honest, time=1)
    return [liar.url]


async def test_another_groups_extract_that_nobody_vouches_for_hides_no_trade(
    past: Past, newcomer: hl.Network, unvouched: list[str]
) -> None:
    async with (
        hl.Reader(newcomer, unvouched, account=past.account) as reader,
        aclosing(reader.watch_account("EUR", 0)) as stream,
    ):
        listed = [it async for change in reader.fetch_history("EUR") for it in change.trades]
        streamed = await anext(it async for change in stream for it in change.trades)
    assert [(it.fill, it.certificate) for it in (listed[-1], streamed)] == [(past.fill, None)] * 2


@known("a certificate that cannot be had ends the list, where it was only left out")
async def test_known_issue_nor_if_certificates_are_asked_for(
    dev: Dev, past: Past, newcomer: hl.Network, unvouched: list[str]
) -> None:
    async def first_trade(urls: list[str], seconds: int) -> hl.Trade:
        async with hl.Reader(newcomer, urls, account=past.account, timeout=seconds) as reader:
            history = reader.fetch_history("EUR", certificates=True)
            return [it async for change in history for it in change.trades][-1]

    assert (await first_trade(dev.urls[4:], 30)).certificate
    try:
        trade = await first_trade(unvouched, 3)
    except hl.Unavailable as error:
        raise Shown from error
    assert (trade.fill, trade.certificate) == (past.fill, None)
