"""What each client says of an own offer that others take after it has given way (O6)."""

import asyncio
import base64
import json
from collections.abc import Iterator
from functools import partial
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


def seat_of_broker(dev: Founded) -> str:
    """A pass names its broker's seat, and seats do not follow the members' names."""
    (listed,) = (
        it for it in json.loads(dev.genesis.read_text())["assets"] if it["symbol"] == "EUR"
    )
    firms = [member["firm"] for member in listed["members"]]
    return f"EUR/{firms.index(dev.members[5].name)}"


async def by_http(dev: Founded, maker: hl.Client, headers: dict[str, str]) -> Any:
    order = {"type": "place", "market": MARKET, "side": "buy", "price": "1000", "size": "1"}
    wish = {"owner": maker.account, "actions": [order | {"tif": "ioc"}]}
    async with aiohttp.ClientSession(dev.urls[5], headers=headers, raise_for_status=True) as http:
        draft = await (await http.post("/v1/prepare", json=wish)).json()
        signature = maker._key.sign(base64.b64decode(draft["message"]))
        body = {"request": draft["request"], "signature": signature.hex()}
        return (await (await http.post("/v1/requests", json=body)).json())["answers"][0]["result"]


async def buy_own(way: str, dev: Founded, maker: hl.Client, key: Path) -> list[list[str]]:
    """The own offers that an ioc's answer lists as cancelled, and as ending."""
    if way == "python":
        order = await maker.create_order(MARKET, "limit", "buy", 1, 1000, time_in_force="IOC")
        return [list(order.cancelled_own), list(order.ending_own)]
    command = partial(asyncio.to_thread, run)
    signed = ("--key", key, "--genesis", dev.genesis)
    if way == "command":
        told = json.loads(await command("buy", MARKET, 1, 1000, "--tif", "ioc", "--json", *signed))
    elif way == "http":
        shown = (await command("pass", seat_of_broker(dev), "--for", "1h", *signed)).strip()
        told = await by_http(dev, maker, {"Authorization": f"Harbourline {shown}"})
    else:
        told = await by_http(dev, maker, {})
    return [told.get(name, []) for name in ("own_offers_cancelled", "own_offers_ending")]


@pytest.mark.parametrize("way", ["python", "command", "http", "http with no pass"])
@pytest.mark.parametrize("first_size", ["0.2", "0.5"])
async def test_only_own_offers_that_have_closed_are_listed_as_cancelled(
    dev: Founded, trader: NewTrader, way: str, first_size: str, tmp_path: Path
) -> None:
    maker, taker = await trader(), await trader()
    sizes = (first_size, "0.2", "0.2")
    asks = [await maker.create_order(MARKET, "limit", "sell", size, 1000) for size in sizes]
    if first_size != "0.2":
        await maker.reduce_order(asks[0].id, MARKET, "0.2")
    # The maker's order takes this once it has passed its own offers.
    await taker.create_order(MARKET, "limit", "sell", "0.1", 1000)
    buying = asyncio.ensure_future(buy_own(way, dev, maker, key_file(maker, tmp_path / "key")))
    while not buying.done() and await taker.fetch_open_orders(MARKET):  # noqa: ASYNC110
        await asyncio.sleep(0.01)
    taken = await taker.create_order(MARKET, "limit", "buy", "0.3", 1000, time_in_force="IOC")
    assert str(taken.filled) == "0.300"
    whole, part, untouched = (ask.id for ask in asks)
    # An offer's size is private, so only a pass shows whether what it traded was all of it.
    told = [[untouched], [whole, part]] if way == "http with no pass" else [[part, untouched], []]
    assert await buying == told
    fates = [await maker.fetch_fate(ask.id) for ask in asks]
    assert [(it.filled_lots, it.is_open) for it in fates] == [
        (lots, False) for lots in (200, 100, 0)
    ]
