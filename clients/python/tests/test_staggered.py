"""Brokers of the last release, beside groups that have upgraded."""

import json
import time
from collections.abc import Iterator
from pathlib import Path

import aiohttp
import pytest
from conftest import BINARY, NewTrader, run
from test_founded import MARKET, Founded
from test_own_offers import key_file

import harbourline as hl


@pytest.fixture(scope="module")
def dev(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Founded]:
    """Only GOLD's group, which is the last, has yet to upgrade."""
    program = Path(BINARY).with_name("harbourline-format-7")
    network = Founded(tmp_path_factory.mktemp("staggered"), program=program)
    try:
        network.start(network.members)
        network.stage(network.members[:8])
        deadline = time.monotonic() + 120
        while not all(map(has_upgraded, network.members[:8])):
            assert time.monotonic() < deadline, "the early groups did not upgrade"
        yield network
    finally:
        network.stop(network.members)


def has_upgraded(member: Path) -> bool:
    said = run("status", "--local", "--config", member / "node.toml", check=False)
    status = json.loads(said)["peer"] if said else None
    return bool(status and status["versions"]["rules"] == 8 and status["ready"])


async def test_old_brokers_still_serve_a_maker_that_quotes(dev: Founded, trader: NewTrader) -> None:
    maker = await trader(dev.urls[:4], quotes=True)
    await maker.cancel_all_orders_after(600_000)
    order = await maker.create_order(MARKET, "limit", "sell", 1, 900)
    async with hl.Client(dev.network, dev.urls[8:], maker._key, timeout=10) as reader:
        assert [it.id for it in await reader.fetch_orders(MARKET)] == [order.id]
        assert (await reader.prove("limit", order.id)).holds


async def inheriting_order(maker: hl.Client) -> hl.Order:
    old = await maker.create_order(MARKET, "limit", "sell", 1, 900, client_id="a")
    edit = hl.OrderRequest(MARKET, "sell", 1, 910, replaces=old.id, inherits="a")
    (new,) = await maker.create_orders([edit])
    assert isinstance(new, hl.Order)
    return new


async def test_old_brokers_serve_an_order_that_inherits(dev: Founded, trader: NewTrader) -> None:
    maker = await trader(dev.urls[:4])
    new = await inheriting_order(maker)
    async with hl.Client(dev.network, dev.urls[8:], maker._key, timeout=10) as reader:
        assert (await reader.prove("limit", new.id)).holds
        assert await reader.fetch_receipt(new.id)
        assert new.id in [it.id for it in await reader.fetch_orders(MARKET)]


async def test_they_serve_it_over_bare_http(
    dev: Founded, trader: NewTrader, tmp_path: Path
) -> None:
    maker = await trader(dev.urls[:4])
    edit = await inheriting_order(maker)
    (gold,) = (it for it in json.loads(dev.genesis.read_text())["assets"] if it["symbol"] == "GOLD")
    seat = [it["firm"] for it in gold["members"]].index(dev.members[8].name)
    signer = "--genesis", dev.genesis, "--key", key_file(maker, tmp_path / "key")
    shown = {"Authorization": "Harbourline " + run("pass", f"GOLD/{seat}", *signer).strip()}
    url = f"{dev.urls[8]}/v1/actions/{edit.id}/request"
    async with aiohttp.request("GET", url, headers=shown) as answer:
        assert answer.status == 200, await answer.text()
