"""A network with private accounts, a delay for cancels, a vast supply, and disks that run short."""

import asyncio
import base64
import json
import os
import re
import shutil
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, aclosing
from dataclasses import replace
from decimal import Decimal as D
from functools import partial
from pathlib import Path
from typing import Any

import ccxt
import pytest
from conftest import BINARY, Dev, NewTrader, Shown, known, run, until
from liar import (
    Call,
    Liar,
    after,
    denying,
    lying,
    records,
    silence,
)
from test_pruned import prune_all

import harbourline as hl
import harbourline.ccxt.pro
from harbourline.ccxt.named_edits import NamedEdits
from harbourline.results import OrderChanges

MARKET, ASSETS = "BTC/EUR", {"BTC": 8, "EUR": 2, "GOLD": 4}
EDITED = D(1), D(1010), OrderChanges()
SPEC = 'name = "founded"\n' + "".join(
    f'[[asset]]\nsymbol = "{symbol}"\ndecimals = {decimals}\n'
    for symbol, decimals in ASSETS.items()
)
SPEC += '[[market]]\nbase = "BTC"\nquote = "EUR"\nsize_step = "0.001"\nprice_step = "10"\n'
SPEC += "cancel_delay_ms = 50\n"


class Founded(Dev):
    def __init__(
        self, folder: Path, spec: str = SPEC, program: str | Path = BINARY, rows: str = ""
    ) -> None:
        """`rows` are opening balances beside the bank's."""
        self.program, found = program, partial(run, program=program)
        self.members = [folder / f"{symbol}-{n}" for symbol in ASSETS for n in range(4)]
        self._running: dict[Path, subprocess.Popen[bytes]] = {}
        # An address of its own, or another test's connection could take a port before its peer.
        host = "127.{}.{}.200".format(*os.getpid().to_bytes(4)[2:])
        with ExitStack() as held:
            sockets = [held.enter_context(socket.create_server((host, 0))) for _ in range(24)]
            ports = [f"{host}:{each.getsockname()[1]}" for each in sockets]
        (folder / "setup").mkdir()
        bank = json.loads(run("key", "new", "--json", "--key", folder / "setup/carol.key"))
        rows += "".join(f"{bank['account']},{symbol},100000000\n" for symbol in ASSETS)
        (folder / "balances.csv").write_text("account,asset,amount\n" + rows)
        (folder / "spec.toml").write_text(spec)
        (folder / "http.txt").write_text("\n".join(f"http://{port}" for port in ports[12:]))
        for member, port in zip(self.members, ports, strict=False):
            seat = "--firm", member.name, "--asset", member.name.split("-")[0]
            found("member", "new", member, *seat, "--address", port)
        files = ("--spec", "spec.toml", "--balances", "balances.csv")
        found("genesis", "assemble", *files, *(m / "member.json" for m in self.members), cwd=folder)
        super().__init__(folder, 0)
        for member, port in zip(self.members, ports[12:], strict=True):
            found("member", "config", member, "--genesis", self.genesis, "--http", port)

    def start(self, members: list[Path]) -> None:
        for member in members:
            command = [self.program, "node", "--config", member / "node.toml"]
            self._running[member] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        rules = int(run("--version", program=self.program).split()[-1].rstrip(")"))
        deadline = time.monotonic() + 120
        while time.monotonic() < deadline:
            words = "status", "--json", "--genesis", self.genesis
            status = run(*words, check=False, program=self.program)
            peers = [peer["status"] for it in json.loads(status or "[]") for peer in it["peers"]]
            are_current = all(it and it["versions"]["rules"] == rules for it in peers)
            if status and are_current and all(it["ready"] == 4 for it in json.loads(status)):
                return
        pytest.fail(f"the network did not start: {status}")

    def stage(self, members: list[Path]) -> None:
        """A group switches as soon as three name a past time, so its fourth gets ready first."""

        def name(member: Path, year: int, may_be_late: bool = False) -> None:
            command = [BINARY, "member", "upgrade", "--program", BINARY]
            command += ["--at", f"{year}-01-01T00:00:00Z", "--config", str(member / "node.toml")]
            done = subprocess.run(command, capture_output=True, text=True, check=False)
            assert not done.returncode or (may_be_late and "already upgraded" in done.stderr), done

        fourths = members[3::4]
        for member in fourths:
            name(member, 2100)
        for member in members:
            # A fourth may have followed its group by now, and then refuses.
            name(member, 2020, may_be_late=member in fourths)

    def upgrade(self) -> None:
        self.stage(self.members)
        self.program = BINARY
        self.start([])

    def stop(self, members: list[Path]) -> None:
        for member in members:
            self._running[member].terminate()
        for member in members:
            self._running[member].wait()


def proved(dev: Dev, certificate: hl.Certificate | None) -> list[hl.FillTrade]:
    assert certificate
    return hl.verify_certificate(dev.network, certificate)


@pytest.fixture(scope="module")
def dev(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Founded]:
    network = Founded(tmp_path_factory.mktemp("founded"))
    try:
        network.start(network.members)
        yield network
    finally:
        network.stop(network.members)


async def test_a_key_still_cancels_when_its_grant_has_expired(trader: NewTrader, dev: Dev) -> None:
    owner, key = await trader(), hl.Key.generate()
    one, _ = [await owner.create_order(MARKET, "limit", "buy", 1, 10) for _ in range(2)]
    await owner.grant_key(key.public, expires_at=one.timestamp + 5_000)
    await asyncio.sleep(5.5)
    async with hl.Client(owner.network, dev.urls, key, account=owner.account) as bot:
        assert (await bot.cancel_order(one.id)).id == one.id
        assert len(await owner.fetch_open_orders()) == 1
        await bot.cancel_all_orders(MARKET)
        assert await owner.fetch_open_orders() == []
        with pytest.raises(hl.Private):
            await bot.fetch_balance()


async def test_an_edit_that_waited_keeps_its_client_id_and_its_size(exchange: Any) -> None:
    maker, taker = await exchange(), await exchange()
    old = await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    await taker.create_market_buy_order(MARKET, 0.1)

    def has_another(orders: list[Any]) -> bool:
        return any(order["id"] != old["id"] for order in orders)

    watching = asyncio.ensure_future(until(partial(maker.watch_orders, MARKET), has_another))
    params = {"clientOrderId": "again", "postOnly": True}
    new = await maker.edit_order(old["id"], MARKET, "limit", "sell", 1, 1010, params)
    seen = [new, (await watching)[-1], *await maker.fetch_open_orders()]
    await maker.cancel_order("", MARKET, {"clientOrderId": "again"})
    seen += [await maker.fetch_order(new["id"]), (await maker.fetch_orders(MARKET))[-1]]
    facts = ("id", "clientOrderId", "timeInForce", "amount", "remaining", "timestamp")
    wanted = [new["id"], "again", "PO", 1, 0.9, new["timestamp"]]
    assert [[order[name] for name in facts] for order in seen] == [wanted] * 5


@pytest.mark.parametrize("rival_runs", [False, True])
async def test_an_edit_by_name_waits_for_the_fate_of_one_that_holds_its_id(
    trader: NewTrader, rival_runs: bool
) -> None:
    async def edit(old: str, own_id: str) -> hl.Order:
        """The first call shares its request with a rival, which waits if it can run."""
        ours = hl.OrderRequest(MARKET, "sell", 1, 1010, replaces=old, client_id=own_id)
        rivals = [] if met else [replace(ours, amount=2 if rival_runs else 20_000)]
        results = await owner.create_orders([*rivals, ours])
        met.extend(results)
        if isinstance(last := results[-1], Exception):
            raise last
        return last

    owner, met = await trader(), list[hl.Order | hl.HarbourlineError]()
    await owner.create_order(MARKET, "limit", "sell", 1, 1000, client_id="ask")
    editing = NamedEdits(owner, owner._key).run(
        "ask", owner.network.market(MARKET), "sell", EDITED, edit
    )
    (result,) = await asyncio.gather(editing, return_exceptions=True)
    (resting,) = await owner.fetch_open_orders(MARKET)
    if rival_runs:
        assert isinstance(met[1], hl.DuplicateId)
        assert isinstance(result, hl.OrderNotFound)
        assert resting.id in str(result)
    else:
        assert isinstance(met[0], hl.InsufficientFunds)
        assert isinstance(met[1], hl.Refused)
        assert met[1].reason == "refused_meanwhile"
        assert isinstance(result, hl.Order)
        assert (resting.id, resting.price) == (result.id, 1010)


async def test_an_edit_by_name_runs_once_the_holder_of_its_id_has_been_refused(
    trader: NewTrader,
) -> None:
    async def edit(old: str, own_id: str) -> hl.Order:
        """The first call is told what it would be if the rival were refused only later."""
        ours = hl.OrderRequest(MARKET, "sell", 1, 1010, replaces=old, client_id=own_id)
        met.extend(await owner.create_orders([ours if met else replace(ours, amount=20_000)]))
        if isinstance(last := met[-1], hl.InsufficientFunds):
            raise hl.DuplicateId(last.id, "")
        assert isinstance(last, hl.Order)
        return last

    owner, met = await trader(), list[hl.Order | hl.HarbourlineError]()
    await owner.create_order(MARKET, "limit", "sell", 1, 1000, client_id="ask")
    result = await NamedEdits(owner, owner._key).run(
        "ask", owner.network.market(MARKET), "sell", EDITED, edit
    )
    (resting,) = await owner.fetch_open_orders(MARKET)
    assert (len(met), resting.id, resting.price) == (2, result.id, 1010)


async def test_a_large_batch_of_retries_gets_its_first_answers(
    trader: NewTrader, liar: Liar
) -> None:
    # Only a quote's answer is its receipt. Any other bid's takes a call of its own.
    client = await trader([liar.url], quotes=True)
    bids = [
        hl.OrderRequest(MARKET, "buy", "0.001", 10, "PO", client_id=f"{n}") for n in range(1024)
    ]
    first = await client.create_orders(bids)
    assert await client.create_orders(bids) == first


async def test_a_hidden_key_is_in_no_call_before_its_order_has_a_place(
    dev: Founded, trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url, dev.urls[6]], seal=True)
    held = liar.hold_requests()
    await client.create_order(MARKET, "limit", "buy", "0.1", 10, time_in_force="IOC")
    before = liar.asked[: liar.asked.index(held[-1]) + 1]
    assert client.account not in str([call.message for call in before])


async def test_nor_after_its_orders_have_traded(trader: NewTrader, liar: Liar) -> None:
    maker, client = await trader(), await trader([liar.url], seal=True)
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    for _ in range(5):
        bought = await client.create_order(MARKET, "limit", "buy", "0.1", 1000, time_in_force="IOC")
        receipt = await client.create_order(MARKET, "limit", "buy", "0.1", 10)
        assert (bought.status, receipt.status) == ("closed", "open")
    assert client.account.lower() not in str([call.message for call in liar.asked]).lower()


async def test_nor_when_it_asks_what_became_of_a_seal_that_is_kept_back(
    trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url], seal=True)
    liar.hold_requests()
    placing = client.create_order(MARKET, "limit", "buy", "0.1", 10, time_in_force="IOC")
    with pytest.raises((hl.NeverRan, hl.OutcomeUnknown)):
        await placing
    assert liar.calls("Fate")
    assert client.account not in str([call.message for call in liar.asked])
    await client.fetch_balance(["EUR"])
    assert client.account in str([call.message for call in liar.asked])


async def test_an_order_has_the_time_of_its_receipt(trader: NewTrader) -> None:
    client = await trader()
    for _ in range(5):
        order = await client.create_order(MARKET, "limit", "buy", "0.1", 10)
        assert order.timestamp == (await client.fetch_receipt(order.id)).timestamp


async def test_an_owner_whose_receipt_is_pruned_is_not_sent_for_another_key(
    trader: NewTrader, liar: Liar
) -> None:
    owner = await trader([liar.url], timeout=600)
    offer = await owner.create_order(MARKET, "limit", "sell", 1, 1000)
    await prune_all(liar, owner)
    await owner.cancel_order(offer.id)
    with pytest.raises(hl.NotKept) as raised:
        await owner.prove("cancel", offer.id)
    assert "owner" not in str(raised.value)


async def test_a_private_answer_is_found_through_its_fate(trader: NewTrader, liar: Liar) -> None:
    async def keep_the_answer(call: Call) -> None:
        await liar.deliver(call)
        liar.keep(call)

    client, liar.instead["request"] = await trader([liar.url]), keep_the_answer
    placing = client.start_order(hl.OrderRequest(MARKET, "buy", "0.1", 10))
    await liar.until_asked("request")
    while not placing.id:  # noqa: ASYNC110
        await asyncio.sleep(0.01)
    assert (await client.resolve(placing.id)).status == "open"
    await placing.answer()


async def test_a_broker_that_drops_the_pass_does_not_make_an_owners_proof_public(
    dev: Founded, trader: NewTrader, liar: Liar
) -> None:
    """A client may change brokers at any time, so the liar is whichever it asks first."""

    async def anonymously(broker: Liar, call: Call) -> None:
        if first_asked.setdefault(call.kind, broker) is broker:
            call.message = {"Fetch": {name: call.body[name] for name in ("token", "fetch")}}
        await call.relay()

    first_asked, kinds = dict[str, Liar](), ("Mentions", "Records", "Among", "Account")
    async with lying(dev.urls[1]) as other:
        owner, taker = await trader([liar.url, other.url]), await trader()
        offer = await owner.create_order(MARKET, "limit", "sell", "0.1", 1000)
        await taker.create_order(MARKET, "limit", "buy", "0.1", 1000, time_in_force="IOC")
        for broker in liar, other:
            broker.instead = dict.fromkeys(kinds, partial(anonymously, broker))
        assert not (await owner.prove("limit", offer.id)).is_public
    assert "Mentions" in first_asked


async def test_a_calls_pass_lets_its_broker_ask_nothing_else(trader: NewTrader, liar: Liar) -> None:
    async def ask_for_orders(call: Call) -> None:
        call.body["query"] = {"OpenOrders": {"owner": owner.account, "after": None, "limit": 9}}
        await call.relay()

    owner = await trader([liar.url])
    await owner.fetch_balance(["BTC"])
    liar.instead = dict.fromkeys(("Balances", "Holdings"), ask_for_orders)
    liar.seen.clear()
    with pytest.raises(hl.Unavailable):
        await owner.fetch_balance(["BTC"])
    told = (records(extract) for it in liar.seen if "Extracts" in it for extract in it["Extracts"])
    assert not any("OpenOrders" in str(it.get("Reading")) for each in told for it in each)


async def test_an_account_is_read_at_the_broker_that_streams_it(
    dev: Founded, trader: NewTrader
) -> None:
    owner = await trader(dev.urls[:1])
    async with aclosing(owner.watch_balance("BTC")) as balances, asyncio.timeout(60):
        await anext(balances)
        for _ in range(3):
            update = asyncio.ensure_future(anext(balances))
            await asyncio.sleep(0.1)
            offer = await owner.create_order(MARKET, "limit", "sell", "0.1", 900_000)
            assert (await update).used == (await owner.fetch_balance(["BTC"]))["BTC"].used
            assert offer.id in [order.id for order in await owner.fetch_open_orders(MARKET)]


async def test_only_its_own_keys_read_an_account(dev: Founded, trader: NewTrader) -> None:
    owner, taker, granted = await trader(), await trader(seal=True), hl.Key.generate()
    offer = await owner.create_order(MARKET, "limit", "sell", 1, 1000)
    await owner.grant_key(granted.public)
    async with (
        hl.Client(dev.network, dev.urls, granted, account=owner.account) as delegate,
        aclosing(delegate.watch_my_trades(MARKET, 0)) as stream,
    ):
        buy = partial(taker.create_order, MARKET, "limit", "buy", "0.1", 1000, client_id="b")
        bought = await buy()
        assert await buy() == bought
        (trade,), sold = bought.trades, await asyncio.wait_for(anext(stream), 60)
        assert (sold.id, sold.order) == (trade.id, offer.id)
        assert proved(dev, await delegate.fetch_fill(sold.place)) == proved(dev, trade.certificate)
        assert (await delegate.fetch_balance())["BTC"].total == D("1.9")
        assert (await taker.fetch_orders(MARKET))[0].trades[0].timestamp == sold.timestamp
        assert (await taker.prove("limit", bought.id)).file
        await owner.revoke_key(granted.public)
        with pytest.raises(hl.Private):
            await delegate.fetch_balance()
    for key in (None, hl.Key.generate()):
        async with hl.Reader(dev.network, dev.urls, account=owner.account, key=key) as stranger:
            for call in (stranger.fetch_balance(), stranger.fetch_my_trades(MARKET)):
                with pytest.raises(hl.Private):
                    await call
            assert (await stranger.fetch_trades(MARKET))[-1].timestamp == sold.timestamp
    await owner.cancel_order(offer.id)
    async with hl.Reader(dev.network, dev.urls) as anyone:
        for kind, order in (("limit", bought), ("limit", offer), ("claims", offer)):
            proof = await anyone.prove(kind, order.id)
            assert (proof.holds, proof.is_public, proof.trades) == (True, True, ())
            assert proof.tape == ((1000, D("0.1")),)
            (dev.folder / "proof.json").write_text(proof.file)
            await asyncio.to_thread(run, "verify", "proof.json", cwd=dev.folder)
        assert len(await anyone.fetch_claims(offer.id)) == 1
    settings = {"options": {"genesis": dev.genesis, "brokers": dev.urls, "account": owner.account}}
    async with harbourline.ccxt.pro.harbourline(settings) as keyless:
        with pytest.raises(ccxt.PermissionDenied):
            await keyless.fetch_open_orders()


async def test_a_maker_has_its_own_trades_and_certificate_and_no_other_makers(
    dev: Founded, trader: NewTrader, tmp_path: Path
) -> None:
    other, small, taker = await trader(), await trader(), await trader()
    await other.create_order(MARKET, "limit", "sell", "0.5", 1000)
    offer = await small.create_order(MARKET, "limit", "sell", "0.001", 1010)
    stream = small.watch_my_trades(MARKET, 0)
    next_trade = asyncio.ensure_future(anext(stream))
    bought = await taker.create_order(MARKET, "limit", "buy", "0.501", 1010, time_in_force="IOC")
    whole = bought.trades[1]
    async with aclosing(stream):
        assert (await asyncio.wait_for(next_trade, 60)).id == whole.id

    await small.fetch_balance()
    (own,) = await small.fetch_my_trades(MARKET, certificates=True)
    assert (own.id, own.amount) == (whole.id, whole.amount)
    assert own.certificate
    certificates = [own.certificate, *[await small.fetch_fill(it.place) for it in (own, whole)]]
    proof = await small.prove("claims", offer.id)
    assert proof.holds
    assert [trade.id for trade in proof.trades] == [own.id]

    for text in proof.file, *(it.text for it in certificates):
        encoded = re.findall('"([A-Za-z0-9+/]{100,})=*"', text)
        shown = b"".join(base64.b64decode(it + "==") for it in encoded)
        assert bytes.fromhex(taker.account) in shown or taker.account.lower() in text.lower()
        assert bytes.fromhex(other.account) not in shown
        assert other.account.lower() not in text.lower()
    for certificate in certificates:
        assert [(it.id, it.taker) for it in proved(dev, certificate)] == [(own.id, taker.account)]
    (tmp_path / "fill.json").write_text(hl.certificate_file(dev.network, certificates[:1]))
    assert own.id in run("verify", "--json", "--genesis", dev.genesis, tmp_path / "fill.json")


async def test_a_share_waits_for_no_silent_broker_and_is_never_anothers(
    dev: Founded, trader: NewTrader, liar: Liar
) -> None:
    urls = [liar.url, *dev.urls]
    other, small, taker = await trader(), await trader(urls, timeout=600), await trader(urls)
    for maker in (other, small):
        await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    bought = await taker.create_order(MARKET, "limit", "buy", 2, 1000, time_in_force="IOC")
    place = bought.trades[1].place
    liar.instead = dict.fromkeys(("Records", "Among"), silence)
    assert len(proved(dev, await asyncio.wait_for(small.fetch_fill(place), 30))) == 1
    liar.instead = dict.fromkeys(("Records", "Among"), denying("private"))
    assert len(proved(dev, await taker.fetch_fill(place))) == 2


async def test_two_liars_keep_no_whole_fill_from_its_taker(
    dev: Founded, trader: NewTrader, liar: Liar
) -> None:
    async with lying(dev.urls[5]) as second:
        taker = await trader([liar.url, second.url, dev.urls[9]])
        for maker in (await trader(), await trader()):
            await maker.create_order(MARKET, "limit", "sell", 1, 1000)
        bought = await taker.create_order(MARKET, "limit", "buy", 2, 1000, time_in_force="IOC")
        liar.instead = second.instead = dict.fromkeys(("Records", "Among"), denying("private"))
        assert len(proved(dev, await taker.fetch_fill(bought.trades[1].place))) == 2


async def trades_beside_liars(dev: Founded, trader: NewTrader, count: int, delay: float) -> int:
    """How many of its two trades a taker is shown, when liars offer a maker's share as the fill."""

    async def give_the_share(call: Call) -> None:
        await call.reply({"Fetched": share | {"token": call.body["token"]}})

    async with (
        lying(dev.urls[5]) as liar,
        lying(dev.urls[5]) as second,
        lying(dev.urls[9]) as honest,
    ):
        other, small = await trader(), await trader([liar.url])
        taker = await trader([*[liar.url, second.url][:count], honest.url])
        for maker in (other, small):
            await maker.create_order(MARKET, "limit", "sell", 1, 1000)
        bought = await taker.create_order(MARKET, "limit", "buy", 2, 1000, time_in_force="IOC")
        place = bought.trades[1].place
        assert len(proved(dev, await small.fetch_fill(place))) == 1
        token = liar.calls("Among")[-1].body["token"]
        fetched = (it["Fetched"] for it in reversed(liar.seen) if "Fetched" in it)
        share = next(it for it in fetched if it["token"] == token)
        liar.instead = second.instead = {"Records": denying("private"), "Among": give_the_share}

        async def slowly(call: Call) -> None:
            is_lied_to = liar.calls("Among")[asked:] or second.calls("Among")
            await after(0 if is_lied_to else delay)(call)

        asked = len(liar.calls("Among"))
        honest.instead = dict.fromkeys(("Records", "Among"), slowly)
        return len(proved(dev, await taker.fetch_fill(place)))


async def test_a_liar_passes_no_makers_share_off_as_the_fill(
    dev: Founded, trader: NewTrader
) -> None:
    assert await trades_beside_liars(dev, trader, 1, delay=1) == 2


@known("two denials are believed, and then any share is taken")
async def test_known_issue_two_liars_pass_no_share_off_while_the_honest_broker_is_slow(
    dev: Founded, trader: NewTrader
) -> None:
    if (shown := await trades_beside_liars(dev, trader, 2, delay=7)) == 1:
        raise Shown
    assert shown == 2


async def test_a_client_that_has_a_lease_reads_though_word_of_the_members_is_slow(
    dev: Founded, trader: NewTrader, liar: Liar, tmp_path: Path
) -> None:
    key, genesis = (await trader())._key, shutil.copy(dev.genesis, tmp_path)
    async with hl.Client(hl.Network.load(genesis), dev.urls, key) as first:
        await first.fetch_balance()
    assert json.loads((tmp_path / "genesis.roster.json").read_text())["confirmed_at"]
    liar.instead["Handovers"] = after(3.5)
    async with hl.Client(hl.Network.load(genesis), [liar.url], key) as restarted:
        assert (await restarted.fetch_balance(["BTC"]))["BTC"].free == 2


async def test_a_viewing_key_reads_and_cannot_trade(dev: Founded, trader: NewTrader) -> None:
    owner, key = await trader(), hl.Key.generate()
    await owner.grant_viewing_key(key.public, ["BTC"])
    assert await owner.fetch_viewing_keys() == {"BTC": [key.public], "EUR": [], "GOLD": []}
    assert (await owner.fetch_trading_keys())["BTC"] == []
    async with hl.Client(dev.network, dev.urls, key, account=owner.account) as viewer:
        changes = [change async for change in viewer.fetch_history("BTC")]
        assert [change.balance.total for change in changes] == [2, 2]
        with pytest.raises(hl.Refused, match="not_authorised"):
            await viewer.create_order(MARKET, "limit", "sell", 1, 1000)
        assert await owner.revoke_key(key.public)
        with pytest.raises(hl.MayHaveRun):
            await viewer.transfer("BTC", 1, key.public, client_id="paid or not")
        with pytest.raises(hl.Private):
            await viewer.fetch_balance(["BTC"])


async def test_a_viewer_of_two_makers_gets_each_share_at_the_place_that_it_lists(
    dev: Founded, trader: NewTrader
) -> None:
    makers, taker, key = [await trader(), await trader()], await trader(), hl.Key.generate()
    for maker in makers:
        await maker.grant_viewing_key(key.public)
        await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    await taker.create_order(MARKET, "limit", "buy", 2, 1000, time_in_force="IOC")
    async with hl.Reader(dev.network, dev.urls, key=key) as viewer:
        for maker in makers:
            (listed,) = await maker.fetch_my_trades(MARKET)
            (shown,) = proved(dev, await viewer.fetch_fill(listed.place))
            assert shown.maker == maker.account


async def test_a_float_of_16_digits_is_paid_to_the_atom(dev: Founded, trader: NewTrader) -> None:
    payee, where = await trader(), {"genesis": dev.genesis, "brokers": dev.urls}
    settings = {"secret": dev.key("carol").read_text(), "options": where}
    async with harbourline.ccxt.pro.harbourline(settings) as bank:
        await bank.transfer("BTC", 12345678.12345676, "spot", payee.account)
    assert (await payee.fetch_balance())["BTC"].total == 2 + D("12345678.12345676")


async def test_an_order_to_a_group_that_is_short_of_disk_is_told_so(
    dev: Founded, trader: NewTrader
) -> None:
    """This is last, since BTC's disks stay short."""
    client = await trader(dev.urls[4:])
    for member in dev.members[:2]:
        dev.stop([member])
        config = member / "node.toml"
        nearly_all_mb = (shutil.disk_usage(member).total - 1) >> 20
        config.write_text(f"disk_reserve_mb = {nearly_all_mb}\n{config.read_text()}")
        await asyncio.to_thread(dev.start, [member])
    async with asyncio.timeout(120):
        with pytest.raises(hl.NeverRan, match="short of disk"):  # noqa: PT012
            # The other members take a moment to hear of it.
            while True:
                await client.create_order(MARKET, "limit", "sell", "0.001", 9000)
