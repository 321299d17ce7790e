"""Three of BTC's members are replaced, and their old keys go on signing."""

import asyncio
import json
import shutil
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, aclosing, suppress
from dataclasses import dataclass, replace
from pathlib import Path

import pytest
from aiohttp import web
from conftest import BINARY, Dev
from liar import Json, Liar, extracts, holding

import harbourline as hl
from harbourline import records as r
from harbourline import wire
from harbourline._native import merkle_root
from harbourline.network import Domain
from harbourline.postcard import decode_as, encode
from harbourline.steps import FillCertificate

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
    certificate: FillCertificate
    countersigned: FillCertificate | None = None


async def trade(dev: Dev) -> Past:
    keys = (hl.Key.load(dev.key(name)) for name in ("alice", "bob"))
    alice, bob = (hl.Client(dev.network, dev.urls[4:], key, seal=True) for key in keys)
    async with alice, bob:
        await alice.create_order(MARKET, "limit", "sell", 1, 1000)
        (made,) = (await bob.create_order(MARKET, "limit", "buy", 1, 1000)).trades
    assert made.certificate
    return Past(bob.account, made.certificate)


async def countersigned_sale(dev: Dev) -> FillCertificate:
    """A sale's certificate as BTC's members gave it while they countersigned."""
    keys = (hl.Key.load(dev.key(name)) for name in ("alice", "carol"))
    alice, carol = (hl.Client(dev.network, dev.urls, key) for key in keys)
    async with alice, carol:
        await carol.create_order(MARKET, "limit", "buy", 10, 100)
        sale = await alice.create_order(MARKET, "limit", "sell", "0.001", 100, time_in_force="IOC")
    (made,) = sale.trades
    assert made.certificate
    fill = made.certificate.terms.fill

    def ahead(extract: wire.Extract) -> wire.Extract:
        if extract.header.group != fill.home:
            return extract
        header = replace(extract.header, height=wire.COUNTERSIGNED | fill.sequence)
        return signed_by_founders(dev, replace(extract, header=header))

    return replace(made.certificate, evidence=tuple(map(ahead, made.certificate.evidence)))


def signed_by_founders(dev: Dev, extract: wire.Extract) -> wire.Extract:
    """Its group's first three keys sign it, of which BTC's retire."""
    message = dev.network.message(Domain.HEADER, extract.header)
    keys = (hl.Key.load(dev.key(str(4 * extract.header.group + seat))) for seat in RETIRED)
    votes = tuple(enumerate(key.sign(message) for key in keys))
    return wire.Extract(extract.header, votes, extract.lineage, extract.records, extract.proof)


@pytest.fixture(scope="module")
def past(dev: Dev) -> Iterator[Past]:
    before = asyncio.run(trade(dev))
    before.countersigned = asyncio.run(countersigned_sale(dev))
    with ExitStack() as peers:
        for seat in RETIRED:
            replace_member(dev, seat, peers)
        yield before


@pytest.fixture
def newcomer(dev: Dev, past: Past, tmp_path: Path) -> hl.Network:
    """The network as someone has it who has only the genesis file."""
    return hl.Network.load(shutil.copy(dev.genesis, tmp_path))


def forged(dev: Dev, answer: Json, lineage: tuple[wire.Handover, ...] = ()) -> Json:
    """BTC's part of an answer, with every balance at 7 atoms and signed by the retired keys."""

    def rewritten(data: bytes) -> bytes:
        record = decode_as(r.Record, data)
        if isinstance(record, r.Account):
            record = replace(record, free=7)
        if isinstance(record, r.Reading) and isinstance(record.reading, r.Balances):
            record = replace(
                record, reading=r.Balances((replace(record.reading.holdings[0], free=7),))
            )
        return encode(record, r.Record)

    def signed(extract: wire.Extract) -> wire.Extract:
        records = tuple((index, rewritten(data)) for index, data in extract.records)
        root = merkle_root(extract.header.records, records, extract.proof)
        header = replace(extract.header, root=root, epoch=len(lineage))
        votes = quorum(dev, Domain.HEADER, header)
        return wire.Extract(header, votes, lineage, records, extract.proof)

    return holding([signed(each) if each.header.group == 0 else each for each in extracts(answer)])


def quorum(dev: Dev, domain: Domain, value: object) -> wire.Quorum:
    message = dev.network.message(domain, value)
    return tuple((seat, hl.Key.load(dev.key(str(seat))).sign(message)) for seat in RETIRED)


def rival_lineage(dev: Dev) -> tuple[wire.Handover, ...]:
    """Longer than the true one."""
    members = (wire.Member("rival", bytes.fromhex(hl.Key.generate().public), "") for _ in range(5))
    changes = [wire.Replacement(0, epoch, 3, member) for epoch, member in enumerate(members, 1)]
    return tuple(wire.Handover(each, quorum(dev, Domain.REPLACEMENT, each)) for each in changes)


async def test_a_new_client_trades_and_reads_old_history(
    dev: Dev, past: Past, newcomer: hl.Network
) -> None:
    await trade(dev)
    hl.verify_certificate(newcomer, past.certificate)
    async with hl.Reader(newcomer, dev.urls[4:], account=past.account) as reader:
        first = (await reader.fetch_my_trades(MARKET, 0))[0]
        assert first.fill == str(past.certificate.terms.fill)
        await reader.confirm_certificate(past.certificate)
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


def at_another_price(dev: Dev, genuine: FillCertificate) -> FillCertificate:
    (trade,) = genuine.terms.trades
    terms = replace(genuine.terms, trades=(replace(trade, price=trade.price + 1),))
    old, new = (dev.network.digest(Domain.TERMS, each) for each in (genuine.terms, terms))

    def signed(extract: wire.Extract) -> wire.Extract:
        records = tuple((index, data.replace(old, new)) for index, data in extract.records)
        root = merkle_root(extract.header.records, records, extract.proof)
        header = replace(extract.header, root=root)
        return signed_by_founders(dev, replace(extract, header=header, records=records))

    return FillCertificate(terms, tuple(map(signed, genuine.evidence)))


async def test_a_countersigned_certificate_outlives_its_signers(
    dev: Dev, past: Past, newcomer: hl.Network, tmp_path: Path
) -> None:
    genuine, file = past.countersigned, tmp_path / "certificate.json"
    assert genuine
    async with hl.Reader(newcomer, dev.urls[4:]) as reader:
        await reader.confirm_certificate(genuine)
        with pytest.raises(hl.Forged, match="not in the group's history"):
            await reader.confirm_certificate(at_another_price(dev, genuine))
    with pytest.raises(hl.RetiredSigners):
        hl.verify_certificate(newcomer, genuine)
    file.write_text(hl.certificate_file(newcomer, [genuine]))
    assert "verified" in run("verify", file, "--genesis", dev.genesis)
    file.write_text(hl.certificate_file(newcomer, [at_another_price(dev, genuine)]))
    command = [BINARY, "verify", file, "--genesis", dev.genesis]
    refused = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
    assert "not in the history of BTC" in refused.stderr


@pytest.mark.parametrize("has_rival_chain", [False, True])
async def test_retired_keys_deceive_no_new_client(
    dev: Dev, past: Past, newcomer: hl.Network, liar: Liar, has_rival_chain: bool
) -> None:
    async def silence(_: web.Request) -> web.Response:
        await asyncio.sleep(5)
        return web.Response()

    lineage = rival_lineage(dev) if has_rival_chain else ()
    liar.lie, liar.lies_about_members = lambda answer: forged(dev, answer, lineage), True
    liar.instead["/handovers"] = silence
    async with hl.Reader(
        newcomer, [liar.url, dev.urls[6]], account=past.account, patience=20
    ) as reader:
        assert (await reader.fetch_balance(["BTC"]))["BTC"].free >= 1
    assert any("balances" in seen for seen in liar.seen)


@pytest.mark.parametrize("minutes_since_confirmed", [None, 23 * 60, 14, -14, 12])
async def test_nor_one_that_reaches_no_other_group_unless_it_has_a_lease(
    dev: Dev, past: Past, newcomer: hl.Network, liar: Liar, minutes_since_confirmed: int | None
) -> None:
    async def only_btc(request: web.Request) -> web.Response:
        return await liar.relay(request) if request.query["asset"] == "BTC" else web.Response()

    if minutes_since_confirmed and newcomer.roster_file:
        at = int(time.time() - 60 * minutes_since_confirmed) * 1000
        roster = {"network": newcomer.id, "lineages": [], "confirmed_at": at}
        newcomer.roster_file.write_text(json.dumps(roster))
    liar.lie, liar.lies_about_members = lambda answer: forged(dev, answer), True
    liar.instead["/handovers"] = only_btc
    async with hl.Reader(newcomer, [liar.url], account=past.account, timeout=3) as reader:
        if minutes_since_confirmed == 12:
            # A test network has no gap between handovers, so the lease proves nothing here.
            assert (await reader.fetch_balance(["BTC"]))["BTC"].free < 1
            return
        with pytest.raises(hl.Unavailable, match="members unconfirmed"):
            await reader.fetch_balance(["BTC"])


async def test_nor_one_that_has_seen_a_later_epoch_and_has_only_their_broker(
    dev: Dev, past: Past, newcomer: hl.Network, liar: Liar
) -> None:
    async with hl.Reader(newcomer, dev.urls[4:]) as reader:
        await reader.fetch_order_book(MARKET)
    liar.lie, liar.lies_about_members = lambda answer: forged(dev, answer), True
    async with hl.Reader(newcomer, [liar.url], account=past.account, timeout=3) as reader:
        with pytest.raises(hl.Unavailable):
            await reader.fetch_balance(["BTC"])


async def test_nor_can_they_rewrite_history(
    dev: Dev, past: Past, newcomer: hl.Network, liar: Liar
) -> None:
    def old_part_forged(answer: Json) -> Json:
        old = holding([each for each in extracts(answer) if not each.lineage])
        rest = holding([each for each in extracts(answer) if each.lineage])
        return {"evidence": forged(dev, old)["evidence"] + rest["evidence"]}

    liar.lie = old_part_forged
    async with hl.Reader(newcomer, [liar.url], account=past.account, timeout=3) as reader:
        with pytest.raises(hl.Unavailable, match="not in the group's history"):
            [change async for change in reader.fetch_history("BTC")]


@pytest.mark.parametrize("lack", ["silence", "forgery"])
async def test_another_groups_extract_that_nobody_vouches_for_is_only_missing(
    dev: Dev, past: Past, newcomer: hl.Network, liar: Liar, lack: str
) -> None:
    async def unreachable(_: web.Request) -> web.Response:
        return web.json_response({"error": {"code": "group_unreachable"}})

    def backdated(extract: wire.Extract) -> wire.Extract:
        if extract.header.group != 0 or extract.lineage:
            return extract
        return signed_by_founders(dev, replace(extract, header=replace(extract.header, time=1)))

    async def first_trades() -> list[hl.Trade]:
        async with (
            hl.Reader(newcomer, [liar.url], account=past.account) as reader,
            aclosing(reader.watch_account("EUR", 0)) as stream,
        ):
            history = reader.fetch_history("EUR", certificates=True)
            listed = [trade async for change in history for trade in change.trades]
            streamed = await anext(trade async for change in stream for trade in change.trades)
            return [listed[-1], streamed]

    assert all(trade.certificate for trade in await first_trades())
    if lack == "silence":
        liar.instead["/header"] = unreachable
    else:
        liar.lie = lambda answer: answer | holding([*map(backdated, extracts(answer))])
    fill = str(past.certificate.terms.fill)
    assert [(it.fill, it.certificate) for it in await first_trades()] == [(fill, None)] * 2
