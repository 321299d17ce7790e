"""Statements, certificates and proofs, as a stranger checks them, on a network that has lived."""

import asyncio
import csv
import json
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from itertools import product
from pathlib import Path
from tempfile import TemporaryDirectory

import aiohttp
import pytest
from conftest import BINARY, Dev, NewTrader, run, start_dev
from test_listings import BTC, EUR, add_tin, configs, decide
from test_members import replace_member

import harbourline as hl


@pytest.fixture(scope="module")
def dev(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Dev]:
    folder = tmp_path_factory.mktemp("dev")
    with start_dev(folder / "network") as dev, ExitStack() as stack:
        issuer = hl.Key.load(dev.key("carol")).public
        tin = add_tin(dev, folder, issuer, stack, configs(dev, 0, 1, 2))
        decide("market open TIN/EUR --size-step 1 --price-step 1", tin + configs(dev, 1))
        yield dev


def objection(dev: Dev, name: str, text: str) -> str:
    """What a stranger's `verify --offline` has against a file, if anything."""
    with TemporaryDirectory() as folder:
        Path(folder, name).write_text(text)
        Path(folder, "genesis.json").write_bytes(dev.genesis.read_bytes())
        # The stranger has heard of the founders' handovers, but not of any added asset.
        if (known := dev.genesis.with_suffix(".roster.json")).exists():
            roster = json.loads(known.read_text()) | {"charters": []}
            Path(folder, known.name).write_text(json.dumps(roster))
        words = [BINARY, "verify", name, "--offline", "--genesis", "genesis.json"]
        done = subprocess.run(
            words, cwd=folder, capture_output=True, text=True, timeout=60, check=False
        )
    return f"{done.returncode}: {done.stdout}{done.stderr}" if done.returncode else ""


def statement(dev: Dev, name: str, *flags: str) -> str:
    with TemporaryDirectory() as folder:
        file = Path(folder, "day.csv")
        who = "--genesis", dev.genesis, "--key", dev.key(name)
        run("statement", file, "--asset", "BTC", *who, *flags)
        return file.read_text()


@pytest.fixture(scope="module")
def paid(dev: Dev) -> str:
    """A statement that verifies, with one payment."""
    payee = hl.Key.load(dev.key("carol")).public
    names = "--memo", "to 1QxYzWk", "--client-id", "0004711"
    run("transfer", "BTC", 1, payee, *names, "--genesis", dev.genesis, "--key", dev.key("alice"))
    text = statement(dev, "alice")
    assert not objection(dev, "day.csv", text)
    return text


@pytest.mark.parametrize(("old", "new"), [("1QxYzWk", "1qXyZwK"), ("'0004711", "'4.711e3")])
def test_a_statement_with_a_changed_reference_fails(
    dev: Dev, paid: str, old: str, new: str
) -> None:
    assert "the certificates say" in objection(dev, "day.csv", paid.replace(old, new))


def test_a_statement_may_have_its_times_as_gnumeric_writes_them(dev: Dev, paid: str) -> None:
    time = next(row["time"] for row in csv.DictReader(paid.splitlines()) if row["time"])
    saved = time.replace("T", " ").replace("-", "/").removesuffix("Z")
    assert not objection(dev, "day.csv", paid.replace(time, saved))


async def test_a_statement_shows_who_cancelled_all_wherever_it_starts(dev: Dev) -> None:
    key = hl.Key.generate()
    async with hl.Client(dev.network, dev.urls, hl.Key.load(dev.key("bob"))) as owner:
        await owner.grant_key(key.public, ["BTC", "EUR"])
        await owner.create_order("BTC/EUR", "limit", "sell", 1, 60_000)
        async with hl.Client(dev.network, dev.urls, key, account=owner.account) as app:
            assert await app.cancel_all_orders("BTC/EUR") == 1
            await app.create_order("BTC/EUR", "limit", "sell", 1, 60_000, time_in_force="IOC")
    lines = statement(dev, "bob").splitlines()
    rows = [*csv.DictReader(lines)]
    requests = [(row["note"], row["signed_by"]) for row in rows if row["entry"] == "request"]
    assert requests == [("cancel-all", key.public)]
    assert not objection(dev, "day.csv", "\n".join(lines))
    assert objection(dev, "day.csv", "\n".join(it for it in lines if ",request," not in it))

    stopped, completed = (row for row in rows if row["entry"] == "closed")
    for first, note in ((stopped, "cancel-all"), (completed, completed["note"])):
        text = statement(dev, "bob", "--since", first["time"])
        signed = [(row["note"], row["signed_by"]) for row in csv.DictReader(text.splitlines())]
        assert (note, key.public) in signed
        assert not objection(dev, "day.csv", text)
    lines = statement(dev, "bob", "--since", stopped["time"]).splitlines()
    start = max(n for n, it in enumerate(lines) if n == 0 or ",earlier requests," in it)
    refusal = objection(dev, "cut.csv", "\n".join([lines[0], *lines[start + 1 :]]))
    assert ("earlier requests" in (refusal or "")) == (start > 0)


async def test_a_statement_shows_each_setting_of_the_switch_but_a_renewal(
    dev: Dev, trader: NewTrader
) -> None:
    owner, key = await trader(), hl.Key.generate()
    await owner.grant_key(key.public, ["BTC", "EUR", "GOLD"])
    for _ in range(2):
        await owner.cancel_all_orders_after(900_000)
    async with hl.Client(dev.network, dev.urls, key, account=owner.account) as app:
        await app.cancel_all_orders_after(600_000)
        await app.cancel_all_orders_after(800_000)
        await owner.cancel_all_orders_after(800_000)
        await app.cancel_all_orders_after(0)
    text = statement(dev, "bob", "--account", owner.account)
    rows = [row for row in csv.DictReader(text.splitlines()) if row["entry"] == "switch set"]
    assert [row["signed_by"] for row in rows] == [
        owner.account,
        key.public,
        key.public,
        owner.account,
        key.public,
    ]
    assert rows[-1]["note"] == "off"
    assert not objection(dev, "day.csv", text)


async def buy(dev: Dev, buyer: hl.Client, market: str) -> hl.Trade:
    async with hl.Client(dev.network, dev.urls[8:], hl.Key.load(dev.key("carol"))) as issuer:
        await issuer.create_order(market, "limit", "sell", 1, 10)
    (trade,) = (await buyer.create_order(market, "limit", "buy", 1, 10, time_in_force="FOK")).trades
    return trade


async def test_a_genuine_fill_in_an_added_asset_is_never_called_forged(
    dev: Dev, trader: NewTrader, tmp_path: Path
) -> None:
    fill, genesis = (
        (await buy(dev, await trader(), "TIN/EUR")).certificate,
        tmp_path / "genesis.json",
    )
    assert fill
    genesis.write_bytes(dev.genesis.read_bytes())
    network = hl.Network.load(genesis)
    network.roster_file = None
    with pytest.raises(hl.CannotTell):
        hl.verify_certificate(network, fill)
    (bare := tmp_path / "fill.json").write_text(hl.certificate_file(network, [fill]))
    assert "cannot tell: it rests on the asset" in objection(dev, bare.name, bare.read_text())
    assert "verified" in run("verify", bare, "--genesis", genesis)
    async with hl.Reader(network, dev.urls) as stranger:
        await stranger.confirm_certificate(fill)


def test_a_closed_reserve_takes_no_withdrawal(dev: Dev, tmp_path: Path) -> None:
    def do(name: str, *words: object, check: bool = True) -> str:
        return run(*words, "--genesis", dev.genesis, "--key", dev.key(name), check=check)

    do("carol", "deposit", "TIN", 3, hl.Key.load(dev.key("bob")).public)
    do("bob", "withdraw", "TIN", 1)
    do("carol", "key", "close-reserve", "TIN")
    assert "unusable_account" in do("bob", "withdraw", "TIN", 1, "--json", check=False)
    do("carol", "statement", file := tmp_path / "reserve.csv", "--asset", "TIN")
    assert "reserve closed" in file.read_text()
    assert not objection(dev, file.name, file.read_text())
    assert "audit ok" in run("audit", "--from", dev.urls[9], "--genesis", dev.genesis)


async def files(dev: Dev, buyer: hl.Client, trade: hl.Trade) -> list[list[str]]:
    """Its certificate and its order's proof, each from Python, HTTP and the command line."""

    async def served(path: str) -> str:
        async with aiohttp.request("GET", dev.urls[9] + path, raise_for_status=True) as answer:
            return await answer.text()

    def saved(*words: object) -> str:
        with TemporaryDirectory() as folder:
            run(*words, "--save", Path(folder, "file"), "--genesis", dev.genesis)
            return Path(folder, "file").read_text()

    return [
        [
            hl.certificate_file(buyer.network, [await buyer.fetch_fill(trade.place)]),
            await served(f"/v1/fills/{trade.place}/certificate"),
            saved("certificate", trade.place),
        ],
        [
            (await buyer.prove("limit", trade.order)).file,
            await served(f"/v1/proofs/limit/{trade.order}"),
            saved("prove", "limit", trade.order),
        ],
    ]


async def test_every_clients_files_verify_offline_with_an_added_asset_and_after_handovers(
    dev: Dev, stack: ExitStack, trader: NewTrader, tmp_path: Path
) -> None:
    async def check(trade: hl.Trade) -> None:
        for texts in await files(dev, buyer, trade):
            assert [objection(dev, "file.json", text) for text in texts] == [""] * 3

    buyer = await trader(dev.urls[8:])
    old = await buy(dev, buyer, "TIN/EUR")
    await check(old)
    assert old.certificate
    (file := tmp_path / "old.json").write_text(
        hl.certificate_file(buyer.network, [old.certificate])
    )
    # Any three signers include one of two seats, and a charter is BTC's or EUR's.
    for seat, group in product((0, 1), (BTC, EUR)):
        await asyncio.to_thread(replace_member, dev, seat, stack, group)
    await buyer.fetch_balance(["BTC", "EUR"])
    new = await buy(dev, buyer, "TIN/EUR")
    for trade in (new, old):
        await check(trade)
    run("verify", file, "--save", tmp_path / "renewed.json", "--genesis", dev.genesis)
    assert "cannot tell" in objection(dev, "file.json", file.read_text())
    assert not objection(dev, "file.json", (tmp_path / "renewed.json").read_text())
    assert not objection(dev, "day.csv", statement(dev, "carol"))
