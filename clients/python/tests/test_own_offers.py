"""What each client says of an order that meets its owner's offer, under a delay (O6)."""

import asyncio
import base64
import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import aiohttp
import pytest
from conftest import NewTrader, run, secret
from test_founded import MARKET, SPEC, Founded

import harbourline as hl

DELAY_MS = 1000


@pytest.fixture(scope="module")
def dev(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Founded]:
    spec = SPEC.replace("cancel_delay_ms = 50", f"cancel_delay_ms = {DELAY_MS}")
    network = Founded(tmp_path_factory.mktemp("delayed"), spec)
    try:
        network.start(network.members)
        yield network
    finally:
        network.stop(network.members)


def key_file(client: hl.Client, path: Path) -> Path:
    path.touch(0o600)
    path.write_text(secret(client))
    return path


async def by_http(dev: Founded, maker: hl.Client) -> Any:
    order = {"type": "place", "market": MARKET, "side": "buy", "price": "1000", "size": "1"}
    wish = {"owner": maker.account, "actions": [order | {"tif": "ioc"}]}
    async with aiohttp.ClientSession(dev.urls[5], raise_for_status=True) as http:
        draft = await (await http.post("/v1/prepare", json=wish)).json()
        signature = maker._key.sign(base64.b64decode(draft["message"]))
        body = {"request": draft["request"], "signature": signature.hex()}
        return (await (await http.post("/v1/requests", json=body)).json())["answers"][0]["result"]


async def buy_own(way: str, dev: Founded, maker: hl.Client, key: Path) -> tuple[str, str | None]:
    """What an ioc's answer says that it has filled, and why it released the rest."""
    if way == "python":
        order = await maker.create_order(MARKET, "limit", "buy", 1, 1000, time_in_force="IOC")
        return str(order.filled), order.reason
    if way == "command":
        command = ("buy", MARKET, 1, 1000, "--tif", "ioc", "--json")
        signed = ("--key", key, "--genesis", dev.genesis)
        told = json.loads(await asyncio.to_thread(run, *command, *signed))
    else:
        told = await by_http(dev, maker)
    return told["filled"], told["reason"]


@pytest.mark.parametrize("way", ["python", "command", "http"])
async def test_an_order_keeps_what_it_has_taken_and_ends_at_its_owners_offer(
    dev: Founded, trader: NewTrader, way: str, tmp_path: Path
) -> None:
    maker, other = await trader(), await trader()
    await other.create_order(MARKET, "limit", "sell", "0.1", 1000)
    own = await maker.create_order(MARKET, "limit", "sell", "0.2", 1000)
    told = await buy_own(way, dev, maker, key_file(maker, tmp_path / "key"))
    assert told == ("0.100", "self_trade")
    assert [order.id for order in await maker.fetch_open_orders(MARKET)] == [own.id]
    taken = await other.create_order(MARKET, "limit", "buy", 1, 1000, time_in_force="IOC")
    assert str(taken.filled) == "0.200"
