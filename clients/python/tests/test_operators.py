"""A founded network whose members stop, and what the manual tells its operators to do."""

import asyncio
import json
import os
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlsplit

import aiohttp
import pytest
from conftest import BINARY, NewTrader, Shown, known, run
from liar import lying
from test_founded import MARKET, SPEC, Founded

import harbourline as hl

AUDITOR, RESERVE = hl.Key.generate(), hl.Key.generate()
UNISSUED = 10**12


def admin_address(dev: Founded) -> str:
    """The host is this network's own, and the port is below those that are handed out."""
    return f"{urlsplit(dev.urls[0]).hostname}:19400"


async def metrics(dev: Founded) -> str:
    async with aiohttp.request("GET", f"http://{admin_address(dev)}/metrics") as response:
        return await response.text()


@pytest.fixture(scope="module")
def dev(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Founded]:
    """EUR has a reserve, and three of BTC's members name an auditor."""
    spec = SPEC.replace('symbol = "EUR"\n', f'symbol = "EUR"\nreserve = "{RESERVE.public}"\n')
    rows = f"{RESERVE.public},EUR,{UNISSUED}\n"
    network = Founded(tmp_path_factory.mktemp("operators"), spec, rows=rows)
    for config in (member / "node.toml" for member in network.members[:3]):
        config.write_text(f'auditors = ["{AUDITOR.public}"]\n{config.read_text()}')
    config = network.members[6] / "node.toml"
    config.write_text(f'http_admin = "{admin_address(network)}"\n{config.read_text()}')
    try:
        network.start(network.members)
        yield network
    finally:
        network.stop(network.members)


def stop_for_the_test(dev: Founded, members: list[Path], stack: ExitStack) -> None:
    dev.stop(members)
    stack.callback(dev.start, members)


async def test_withdrawals_go_on_after_a_leaked_reserve_is_moved(
    dev: Founded, trader: NewTrader, tmp_path: Path
) -> None:
    customer, successor, key = await trader(), hl.Key.generate().public, tmp_path / "reserve.key"
    key.touch(0o600)
    key.write_text(bytes(RESERVE._key).hex())
    run("key", "close-reserve", "EUR", "--key", key, "--genesis", dev.genesis)
    run("transfer", "EUR", UNISSUED, successor, "--key", key, "--genesis", dev.genesis)
    for _ in range(15):
        payments = (customer.transfer("EUR", 15, successor, memo="payout") for _ in range(20))
        await asyncio.gather(*payments)


def test_a_dead_members_successor_names_its_auditor(
    dev: Founded, tmp_path: Path, stack: ExitStack
) -> None:
    def is_named_by(new: Path) -> bool:
        run("member", "new", new, "--firm", "new", "--asset", "BTC", "--address", "127.0.0.1:1")
        run("member", "config", new, "--genesis", dev.genesis, "--seat", f"BTC/{seat}")
        return AUDITOR.public.lower() in (new / "node.toml").read_text().lower()

    members = json.loads(dev.genesis.read_text())["assets"][0]["members"]
    seat = [it["firm"] for it in members].index(dev.members[0].name)
    assert any(is_named_by(tmp_path / f"control-{attempt}") for attempt in range(10))
    stop_for_the_test(dev, dev.members[:1], stack)
    assert is_named_by(tmp_path / "new")


@pytest.mark.parametrize("mate", [4, 5, 7])
async def test_a_members_metrics_show_that_a_mate_is_down_until_it_is_back(
    dev: Founded, mate: int
) -> None:
    async def until_down(count: int) -> None:
        async with asyncio.timeout(60):
            while f"harbourline_down {count}" not in (await metrics(dev)).splitlines():  # noqa: ASYNC110
                await asyncio.sleep(0.5)

    await until_down(0)
    with ExitStack() as stack:
        stop_for_the_test(dev, [dev.members[mate]], stack)
        await until_down(1)
    await until_down(0)


async def test_a_member_of_a_group_that_is_down_blames_no_other(
    dev: Founded, stack: ExitStack
) -> None:
    """BTC is down too, since whether a sound group's read fails there is chance."""
    stop_for_the_test(dev, dev.members[:2] + dev.members[4:6], stack)
    lines = (await metrics(dev)).splitlines()
    answers = [it for it in lines if it.startswith("harbourline_group_answers")]
    assert answers == ['harbourline_group_answers{asset="EUR"} 0']


async def test_a_seatless_broker_keeps_a_session_while_one_group_is_down(
    dev: Founded, stack: ExitStack
) -> None:
    command = [BINARY, "broker", "--genesis", str(dev.genesis), "--http", "127.0.0.1:0"]
    broker = stack.enter_context(
        subprocess.Popen([*command, "--via", "BTC/0"], stderr=subprocess.PIPE)  # noqa: ASYNC220
    )
    stack.callback(broker.terminate)
    assert broker.stderr
    url, key = "http://" + json.loads(broker.stderr.readline())["http"], hl.Key.generate()
    async with lying(url) as proxy, hl.Client(dev.network, [proxy.url], key, timeout=10) as client:
        await client.fetch_balance()
        stop_for_the_test(dev, dev.members[8:], stack)
        sessions = len(proxy.handshakes)
        with pytest.raises(hl.Unavailable):
            await client.fetch_balance(["GOLD"])
        assert len(proxy.handshakes) == sessions


@known("the other group's half of the proof is not kept")
async def test_known_issue_a_settled_fill_has_its_certificate_while_its_other_group_is_down(
    dev: Founded, trader: NewTrader
) -> None:
    seller, buyer = await trader(), await trader()
    await seller.create_order(MARKET, "limit", "sell", 1, 100)
    await buyer.create_order(MARKET, "limit", "buy", 1, 100, time_in_force="FOK")
    await seller.fetch_balance()
    (trade,) = await seller.fetch_my_trades(MARKET)
    async with hl.Client(dev.network, dev.urls[:1], seller._key, timeout=3) as asker:
        await asker.fetch_balance()
        with ExitStack() as outage:
            stop_for_the_test(dev, dev.members[4:8], outage)
            try:
                await asker.fetch_fill(trade.place)
            except hl.Unavailable as error:
                raise Shown from error


def test_a_command_that_reads_names_the_group_that_is_down(
    dev: Founded, tmp_path: Path, stack: ExitStack
) -> None:
    def error_of(*words: object) -> str:
        command = [BINARY, *map(str, words), "--genesis", str(dev.genesis)]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        assert done.returncode == 1
        return done.stderr

    audit = "audit", "--from", dev.urls[6], "--asset", "BTC"
    assert "--key" in (error := error_of(*audit))
    assert "opening" not in error
    stop_for_the_test(dev, dev.members[:2], stack)
    assert "none reaches the BTC group" in error_of("book", MARKET, "--timeout", "3s")
    statement = "statement", tmp_path / "it.csv", "--key", dev.key("carol"), "--asset", "BTC,EUR"
    assert "none reaches the BTC group" in error_of(*statement, "--timeout", "3s")
    key = tmp_path / "auditor.key"
    key.touch(0o600)
    key.write_text(bytes(AUDITOR._key).hex())
    assert "no current answer from BTC" in (error := error_of(*audit, "--key", key))
    assert "--opening" not in error


def test_a_client_keeps_to_the_broker_that_it_was_given(dev: Founded, stack: ExitStack) -> None:
    members = json.loads(dev.genesis.read_text())["assets"][2]["members"]
    seat = [it["firm"] for it in members].index(dev.members[8].name)
    stop_for_the_test(dev, dev.members[8:9], stack)
    files = "--genesis", dev.genesis, "--key", dev.key("carol")
    assert "BTC" not in run("balances", *files, "--broker", f"GOLD/{seat}", check=False)
    assert "BTC" in run("balances", *files, "--broker", f"GOLD/{seat},EUR/0")


@known("a grant in the asset that pays is enough to buy")
async def test_known_issue_a_key_can_read_what_it_has_bought(
    dev: Founded, trader: NewTrader
) -> None:
    owner, seller, key = await trader(), await trader(), hl.Key.generate()
    await owner.grant_key(key.public, ["EUR"])
    await seller.create_order(MARKET, "limit", "sell", 1, 100)
    async with hl.Client(dev.network, dev.urls, key, account=owner.account) as bot:
        assert (await bot.create_order(MARKET, "limit", "buy", 1, 100)).filled == 1
        try:
            await bot.fetch_balance(["BTC"])
        except hl.Private as error:
            raise Shown from error


async def test_a_network_that_is_given_as_text_keeps_a_roster(dev: Founded, tmp_path: Path) -> None:
    async with hl.Reader(hl.Network(dev.genesis.read_text()), dev.urls) as reader:
        await reader.fetch_order_book(MARKET)
    assert len(os.listdir(tmp_path / "harbourline")) > 0
