"""Open bugs of statements, saved files and the operator's tools. Each first passes a control."""

import csv
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest
from conftest import BINARY, Dev, NewTrader, run, start_dev
from test_listings import add_tin, configs, decide

import harbourline as hl
from harbourline.steps import FillCertificate


class Shown(Exception):
    """The bug itself, so that no other failure counts as the expected one."""


def known(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=Shown, reason=reason)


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
        words = [BINARY, "verify", name, "--offline", "--genesis", "genesis.json"]
        done = subprocess.run(
            words, cwd=folder, capture_output=True, text=True, timeout=60, check=False
        )
    return f"{done.returncode}: {done.stdout}{done.stderr}" if done.returncode else ""


def statement(dev: Dev, name: str) -> str:
    with TemporaryDirectory() as folder:
        file = Path(folder, "day.csv")
        run("statement", file, "--asset", "BTC", "--genesis", dev.genesis, "--key", dev.key(name))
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


@known("text is compared as if it were a number or a key")
@pytest.mark.parametrize(("old", "new"), [("1QxYzWk", "1qXyZwK"), ("'0004711", "'4.711e3")])
def test_known_issue_a_statement_verifies_with_a_changed_reference(
    dev: Dev, paid: str, old: str, new: str
) -> None:
    assert objection(dev, "day.csv", paid.replace(old, old + "2"))
    if not objection(dev, "day.csv", paid.replace(old, new)):
        raise Shown


@known("a time as Gnumeric writes it is not understood")
def test_known_issue_a_spreadsheet_spoils_a_statement(dev: Dev, paid: str) -> None:
    time = next(row["time"] for row in csv.DictReader(paid.splitlines()) if row["time"])
    assert not objection(dev, "day.csv", paid.replace(time, time.replace("T", " ")))
    saved = time.replace("T", " ").replace("-", "/").removesuffix("Z")
    if objection(dev, "day.csv", paid.replace(time, saved)):
        raise Shown


@known("no row of a cancel-all names its signer")
async def test_known_issue_a_statement_hides_who_cancelled_all(dev: Dev) -> None:
    one, every = hl.Key.generate(), hl.Key.generate()
    async with hl.Client(dev.network, dev.urls, hl.Key.load(dev.key("bob"))) as owner:
        for key in (one, every):
            await owner.grant_key(key.public, ["BTC", "EUR"])
            order = await owner.create_order("BTC/EUR", "limit", "sell", 1, 60_000)
            async with hl.Client(dev.network, dev.urls, key, account=owner.account) as app:
                if key is one:
                    await app.cancel_order(order.id)
                else:
                    assert await app.cancel_all_orders("BTC/EUR") == 1
    rows = csv.DictReader(statement(dev, "bob").splitlines())
    signers = {row["signed_by"].lower().lstrip("'") for row in rows}
    assert one.public in signers
    if every.public not in signers:
        raise Shown


async def certificate(dev: Dev, buyer: hl.Client, market: str) -> FillCertificate:
    async with hl.Client(dev.network, dev.urls, hl.Key.load(dev.key("carol"))) as issuer:
        await issuer.create_order(market, "limit", "sell", 1, 10)
    (trade,) = (await buyer.create_order(market, "limit", "buy", 1, 10, time_in_force="FOK")).trades
    assert trade.certificate
    return trade.certificate


@known("the certificate is checked before the added assets are learnt")
async def test_known_issue_a_genuine_fill_in_an_added_asset_is_called_forged(
    dev: Dev, trader: NewTrader, tmp_path: Path
) -> None:
    buyer, genesis = await trader(), tmp_path / "genesis.json"
    founding, added = [await certificate(dev, buyer, it) for it in ("BTC/EUR", "TIN/EUR")]
    genesis.write_bytes(dev.genesis.read_bytes())

    async def confirm(fill: FillCertificate) -> None:
        network = hl.Network.load(genesis)
        network.roster_file = None
        async with hl.Reader(network, dev.urls) as stranger:
            await stranger.confirm_certificate(fill)

    await confirm(founding)
    try:
        await confirm(added)
    except hl.Forged as error:
        raise Shown from error


@known("only the command line encloses an added asset's charter")
async def test_known_issue_a_certificate_file_lacks_an_added_assets_charter(
    dev: Dev, trader: NewTrader
) -> None:
    buyer = await trader()
    fills = [await certificate(dev, buyer, it) for it in ("BTC/EUR", "TIN/EUR")]
    founding, added = (hl.certificate_file(buyer.network, [it]) for it in fills)
    assert not objection(dev, "fill.json", founding)
    if "does not verify" in objection(dev, "fill.json", added):
        raise Shown
