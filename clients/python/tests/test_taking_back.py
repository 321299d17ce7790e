"""Each way of taking an order back, against each state in which that order can be."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

import ccxt
import pytest
from conftest import Dev, NewTrader, ccxt_config
from liar import (
    Call,
    Liar,
    denying,
)
from test_refused_retry import give_up
from test_room import crowd

import harbourline as hl
import harbourline.ccxt.pro

MARKET, NAMED = "BTC/EUR", {"clientOrderId": "ask"}


@dataclass
class Desk:
    """A bot with a granted key, whose offer of 0.1 BTC is held up until `release`."""

    owner: hl.Client
    bot: Any
    other: Any
    liar: Liar
    patch: pytest.MonkeyPatch
    id: str = ""

    def __post_init__(self) -> None:
        self.client: hl.Client = self.bot._calls._client
        self.reached, self.released = asyncio.Event(), asyncio.Event()
        self.copies: list[Any] = []

    async def wait_here(self) -> None:
        if not self.reached.is_set():
            self.reached.set()
            await self.released.wait()

    def hold_at(self, owner: object, step: str) -> None:
        async def late(*arguments: Any) -> Any:
            await self.wait_here()
            return await real(*arguments)

        real = getattr(owner, step)
        self.patch.setattr(owner, step, late)

    async def swallow(self, call: Call) -> None:
        """Keeps the first request, and its copies."""
        self.liar.heal()
        self.liar.keep(call)
        self.copies.append(call)
        await self.wait_here()

    async def late(self, call: Call) -> None:
        self.liar.heal()
        await self.wait_here()
        await call.relay()

    async def offer(self, state: str) -> None:
        if state == "called":
            self.hold_at(self.bot._calls, "_present_request")
        elif state == "unsigned":
            self.liar.instead["Locks"] = self.late
        elif state == "waiting for room":
            await self.bot.fetch_balance()
            await crowd(self.liar)
            self.liar.instead["WantRoom"] = self.late
        elif state != "resting":
            self.liar.instead["request"] = self.swallow
        offering = self.bot.create_order(MARKET, "limit", "sell", 0.1, 1000, NAMED)
        self.call = asyncio.ensure_future(offering)
        await (self.call if state == "resting" else self.reached.wait())
        under_way = await self.client._reads.fetchTryUnderWay(
            {"clientId": "ask", "market": MARKET, "isEdit": False}
        )
        self.id = self.call.result()["id"] if state == "resting" else under_way or ""
        if state in ("given up", "of an earlier run"):
            self.call.cancel()
            await asyncio.wait([self.call])
        if state == "of an earlier run":
            self.bot, self.client = self.other, self.other._calls._client

    async def retry(self) -> str:
        """Gives the id of the first try."""
        placing = self.client.start_order(
            hl.OrderRequest(MARKET, "sell", "0.1", 1000, client_id="ask")
        )
        first, self.id = (await placing.answer()).id, str(placing.id)
        assert first != self.id
        return first

    async def release(self) -> None:
        for copy in self.copies:
            await self.liar.deliver(copy)
        self.released.set()
        await asyncio.gather(self.call, return_exceptions=True)

    async def fire_switch(self) -> None:
        sign = await self.owner.create_order(MARKET, "limit", "sell", "0.1", 9000)
        await self.bot.cancel_all_orders_after(1)
        while await self.owner.fetch_open_orders_by_id([sign.id]):
            pass


@pytest.fixture
async def bank(dev: Dev) -> AsyncIterator[hl.Client]:
    async with hl.Client(dev.network, dev.urls, hl.Key.load(dev.key("carol"))) as client:
        yield client


@pytest.fixture
async def desk(
    dev: Dev, bank: hl.Client, liar: Liar, monkeypatch: pytest.MonkeyPatch
) -> AsyncIterator[Desk]:
    owner, key = hl.Client(dev.network, dev.urls, hl.Key.generate()), hl.Key.generate()
    await bank.transfer("BTC", "0.2", owner.account)
    await owner.grant_key(key.public)
    config = ccxt_config(dev, owner, account=owner.account, brokers=[liar.url])
    config |= {"secret": bytes(key._key).hex(), "timeout_on_exit": 0}
    async with (
        owner,
        harbourline.ccxt.pro.harbourline(config) as bot,
        harbourline.ccxt.pro.harbourline(config) as other,
    ):
        yield (made := Desk(owner, bot, other, liar, monkeypatch))
        made.released.set()
        await owner.cancel_all_orders()


Way = Callable[[Desk], Awaitable[object]]
BY_ID: dict[str, Way] = {
    "cancel": lambda it: it.client.cancel_order(it.id),
    "ccxt cancel": lambda it: it.bot.cancel_order(it.id, MARKET),
    # A switch ends what was signed before it fired.
    "switch": Desk.fire_switch,
}
WAYS: dict[str, Way] = BY_ID | {
    "cancel by name": lambda it: it.bot.cancel_order(None, MARKET, NAMED),
    "cancel by name alone": lambda it: it.bot.cancel_order(None, None, NAMED),
    "cancels by name": lambda it: it.bot.cancel_orders_with_client_order_ids(["ask"], MARKET),
    "cancel all": lambda it: it.client.cancel_all_orders(),
    "ccxt cancel all": lambda it: it.bot.cancel_all_orders(MARKET),
    "revocation": lambda it: it.owner.revoke_key(it.client._key.public),
}
SHRINKS: dict[str, Way] = {
    "reduction": lambda it: it.client.reduce_order(it.id, MARKET, "0.01"),
    "edit": lambda it: it.client.edit_order(it.id, MARKET, "limit", "sell", "0.01"),
    "reduction by name": lambda it: it.bot.reduce_order(None, MARKET, 0.01, NAMED),
    "edit by name": lambda it: it.bot.edit_order(None, MARKET, "limit", "sell", 0.01, None, NAMED),
}
UNSIGNED = "called", "unsigned"
STATES = *UNSIGNED, "waiting for room", "in flight", "given up", "of an earlier run", "resting"
NEED_AN_ID = *BY_ID, "reduction", "edit"


@pytest.mark.parametrize(
    ("way", "state"),
    [
        (way, state)
        for way in WAYS | SHRINKS
        for state in STATES
        if not (way in NEED_AN_ID and state in UNSIGNED)
        # A revoked key's orders stay (O7).
        and (way, state) != ("revocation", "resting")
    ],
)
async def test_what_was_taken_back_never_trades(
    desk: Desk, bank: hl.Client, way: str, state: str
) -> None:
    await desk.offer(state)
    with suppress(ccxt.OrderNotFound, hl.OrderNotFound):
        await (WAYS | SHRINKS)[way](desk)
    await desk.release()
    bought = await bank.create_order(MARKET, "limit", "buy", 1, 1000, time_in_force="IOC")
    assert float(bought.filled) <= (0.01 if way in SHRINKS else 0)


@pytest.mark.parametrize("way", ["reduction", "edit"])
async def test_a_change_that_overtakes_its_order_is_made_once_that_rests(
    desk: Desk, way: str
) -> None:
    await desk.offer("given up")
    change = asyncio.ensure_future(SHRINKS[way](desk))
    await asyncio.sleep(0.3)
    await desk.release()
    await change
    assert [float(it.amount) for it in await desk.owner.fetch_open_orders()] == [0.01]


@pytest.mark.parametrize("state", ["called", "waiting for room", "given up", "of an earlier run"])
async def test_asking_for_an_order_never_places_it_and_not_found_is_final(
    desk: Desk, state: str
) -> None:
    await desk.offer(state)
    with pytest.raises(ccxt.OrderNotFound):
        await desk.bot.fetch_order(None, MARKET, NAMED)
    await desk.release()
    assert await desk.owner.fetch_open_orders() == []


async def test_asking_spares_an_order_that_this_program_is_still_sending(desk: Desk) -> None:
    await desk.offer("in flight")
    asking = asyncio.ensure_future(desk.bot.fetch_order(None, MARKET, NAMED))
    await asyncio.sleep(0.3)
    await desk.release()
    assert (await asking)["status"] == "open"


@pytest.mark.xfail(strict=True, raises=ccxt.OperationRejected, reason="asking bars every try")
async def test_known_issue_asking_spares_an_order_that_another_program_is_sending(
    desk: Desk,
) -> None:
    await desk.offer("in flight")
    with suppress(ccxt.OrderNotFound):
        await desk.other.fetch_order(None, MARKET, NAMED)
    await desk.release()
    assert desk.call.result()["status"] == "open"


async def test_a_name_that_was_cancelled_in_vain_serves_a_later_order(desk: Desk) -> None:
    with pytest.raises(ccxt.OrderNotFound):
        await WAYS["cancel by name"](desk)
    await desk.offer("resting")
    with pytest.raises(ccxt.OrderNotFound):
        await desk.bot.cancel_order(None, "GOLD/BTC", NAMED)
    assert len(await desk.owner.fetch_open_orders()) == 1


async def test_a_cancel_by_name_of_an_unanswered_order_needs_no_read(desk: Desk) -> None:
    await desk.offer("given up")
    await desk.release()
    desk.liar.instead["Orders"] = denying("overloaded")
    assert (await desk.bot.cancel_order(None, MARKET, NAMED))["status"] == "canceled"


@pytest.mark.parametrize("is_under_way", [False, True])
async def test_a_closed_client_pays_nothing(trader: NewTrader, is_under_way: bool) -> None:
    payer, payee = await trader(), await trader()
    paying = asyncio.ensure_future(payer.transfer("EUR", 5, payee.account))
    if is_under_way:
        await asyncio.sleep(0)
    await payer.close()
    with pytest.raises(hl.BadRequest, match="closed"):
        await paying
    assert (await payee.fetch_balance(["EUR"]))["EUR"].total == 100_000


@pytest.mark.parametrize("way", ["cancel", "ccxt cancel", "reduction"])
async def test_a_retrys_id_takes_back_the_first_try(desk: Desk, way: str) -> None:
    await desk.offer("resting")
    first = await desk.retry()
    await (WAYS | SHRINKS)[way](desk)
    left = [(it.id, float(it.amount)) for it in await desk.owner.fetch_open_orders()]
    assert left == ([(first, 0.01)] if way in SHRINKS else [])


@pytest.mark.parametrize("is_reduced", [False, True])
async def test_another_program_takes_back_the_first_try_by_a_retrys_id(
    desk: Desk, is_reduced: bool
) -> None:
    await desk.offer("resting")
    first = await desk.retry()
    other = desk.owner
    done = (
        other.reduce_order(desk.id, MARKET, "0.01") if is_reduced else other.cancel_order(desk.id)
    )
    assert (await done).id == first
    left = [float(it.amount) for it in await other.fetch_open_orders()]
    assert left == ([0.01] if is_reduced else [])


async def test_a_cancel_has_its_sizes_though_its_order_was_not_open_when_looked_for(
    desk: Desk, bank: hl.Client
) -> None:
    async def too_soon(ids: list[str]) -> list[hl.Order]:
        found = await look_for(ids)
        await desk.release()
        await bank.create_order(MARKET, "limit", "buy", "0.04", 1000, time_in_force="IOC")
        return found

    await desk.offer("given up")
    look_for = desk.client.fetch_open_orders_by_id
    desk.patch.setattr(desk.client, "fetch_open_orders_by_id", too_soon)
    desk.patch.setattr("harbourline.ccxt.calls._LOOK_UP_WITHIN", 60)
    desk.patch.setattr("harbourline.ccxt.calls._SEARCH_WITHIN", 60, raising=False)
    said = await desk.bot.cancel_order(desk.id, MARKET)
    assert [said[it] for it in ("symbol", "amount", "filled")] == [MARKET, 0.1, 0.04]


async def test_a_renewal_that_a_broker_holds_back_puts_off_no_switch(
    trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url])
    await client.create_order(MARKET, "limit", "sell", 1, 1000)
    await client.cancel_all_orders_after(10_000, ["BTC"])
    await give_up(client.cancel_all_orders_after(10_000, ["BTC"]), held := liar.hold_requests())
    liar.heal()
    died = (await client.fetch_balance(["BTC"]))["BTC"].timestamp
    await asyncio.sleep(7)
    await liar.deliver(held[0])
    while (balance := (await client.fetch_balance(["BTC"]))["BTC"]).used:
        assert balance.timestamp < died + 16_000, "the switch counts from the late renewal"
        await asyncio.sleep(0.2)


async def test_a_first_sweep_runs_after_a_new_grant_in_another_payer(
    dev: Dev, trader: NewTrader
) -> None:
    owner, maker, key = await trader(), await trader(), hl.Key.generate()
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    await maker.create_order(MARKET, "limit", "buy", 1, 900)
    await owner.grant_key(key.public)
    async with hl.Client(dev.network, dev.urls, key, account=owner.account) as bot:
        await bot.fetch_balance()
        # The sweep's home is BTC.
        await owner.revoke_key(key.public, ["EUR"])
        await owner.grant_key(key.public, ["EUR"])
        legs = [hl.Leg(MARKET, "buy", "0.1", 1000), hl.Leg(MARKET, "sell", "0.1", 900)]
        assert len(await bot.sweep(legs)) == 2
