"""Every read names the fill that a maker's group cannot decide, though its taker has the answer."""

import asyncio
import base64
import re
import subprocess
import time
from collections.abc import AsyncIterator
from contextlib import aclosing, asynccontextmanager
from decimal import Decimal as D
from pathlib import Path
from typing import Any

import aiohttp
import pytest
from conftest import Dev, NewTrader, ccxt_config, run, secret

import harbourline as hl
import harbourline.ccxt.pro

MARKET, BTC, OTHERS = "BTC/EUR", [*range(4)], [*range(4, 12)]
PLACE = {"type": "place", "market": MARKET}


def inject(dev: Dev, peers: list[int], **fault: dict[str, Any]) -> None:
    for peer in peers:
        dev.inject(peer, fault)


@asynccontextmanager
async def in_doubt(
    dev: Dev, maker: hl.Client, taker: hl.Client, after: float = 0
) -> AsyncIterator[tuple[str]]:
    """The taker buys 0.4, and the asks' group is cut off while its certificate is on its way."""
    await taker.fetch_balance()
    inject(dev, OTHERS, delay={"to": BTC, "ms": 1000})
    try:
        bought = await taker.create_order(MARKET, "limit", "buy", "0.4", 1000, time_in_force="IOC")
        await asyncio.sleep(after)
        inject(dev, BTC, filter={"deaf_to": OTHERS})
        fills = (bought.trades[0].fill,)
        assert (await maker.fetch_balance(["BTC"]))["BTC"].in_doubt == fills
        yield fills
    finally:
        inject(dev, OTHERS, delay={})
        inject(dev, BTC, filter={})
    async with asyncio.timeout(60):
        while (await maker.fetch_balance(["BTC"]))["BTC"].in_doubt:  # noqa: ASYNC110
            await asyncio.sleep(0.1)


async def test_a_read_by_client_id_names_it(dev: Dev, trader: NewTrader) -> None:
    maker, taker = await trader(dev.urls[:8]), await trader(dev.urls[4:8])
    offer = await maker.create_order(MARKET, "limit", "sell", 1, 1000, client_id="ask")
    async with in_doubt(dev, maker, taker) as fills:
        assert (await maker.fetch_open_order("ask", MARKET)).in_doubt == fills
        assert (await maker.fetch_order_by_client_id("ask", MARKET)).in_doubt == fills
        with pytest.raises(hl.Unavailable, match=fills[0]):
            await anext(maker.fetch_order_trades(offer))
    read = await maker.fetch_open_order("ask", MARKET)
    assert (read.filled, read.in_doubt) == (D("0.4"), ())
    assert read.as_of > offer.as_of


async def test_reads_of_an_order_that_is_closing_name_it(dev: Dev, trader: NewTrader) -> None:
    maker, taker = await trader(dev.urls[:8]), await trader(dev.urls[4:8])
    offer = await maker.create_order(MARKET, "limit", "sell", 1, 1000, client_id="ask")
    async with (
        harbourline.ccxt.pro.harbourline(ccxt_config(dev, maker)) as exchange,
        in_doubt(dev, maker, taker) as fills,
    ):
        stop = asyncio.gather(maker.cancel_all_orders(MARKET), return_exceptions=True)
        async with asyncio.timeout(60):
            while listed := await maker.fetch_open_orders(MARKET):
                pass
        assert listed.in_doubt == (await exchange.fetch_open_orders(MARKET)).in_doubt == fills
        fate = await maker.fetch_fate(offer.id)
        assert (fate.is_in_doubt, fate.in_doubt) == (True, fills)
        (by_id,) = await maker.fetch_open_orders_by_id([offer.id])
        for order in (by_id, await maker.fetch_open_order("ask", MARKET)):
            assert (order.filled, order.remaining, order.in_doubt) == (0, D("0.4"), fills)
    await stop


async def test_lists_books_and_proofs_name_it(dev: Dev, trader: NewTrader) -> None:
    maker, taker = await trader(dev.urls[:8]), await trader(dev.urls[4:8])
    offer = await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    async with asyncio.timeout(120), aclosing(maker.watch_order_book(MARKET)) as books:
        async with in_doubt(dev, maker, taker) as fills:
            assert (await maker.prove("limit", offer.id)).in_doubt == fills
            lists = maker.fetch_my_trades, maker.fetch_trades, maker.fetch_ohlcv, maker.fetch_orders
            assert [(await it(MARKET)).in_doubt for it in lists] == [fills] * 4
            assert (await maker.fetch_orders(MARKET))[0].in_doubt == fills
            async with aclosing(maker.fetch_history("BTC")) as changes:
                assert (await anext(changes)).balance.in_doubt == fills
            assert (await anext(books)).in_doubt == fills
        while (await anext(books)).in_doubt:
            pass
    assert (await maker.prove("limit", offer.id)).in_doubt == ()


async def test_watches_name_it_until_it_settles(dev: Dev, trader: NewTrader) -> None:
    maker, taker = await trader(dev.urls[:8]), await trader(dev.urls[4:8])
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    early, late = maker.watch_balance("BTC"), maker.watch_balance("BTC")
    async with asyncio.timeout(120), aclosing(early), aclosing(late):
        assert (await anext(early)).consistent
        async with in_doubt(dev, maker, taker) as fills:
            for held in (await anext(early), await anext(late)):
                assert (held.total, held.consistent, held.in_doubt) == (2, False, fills)
            await maker.transfer("BTC", "0.5", taker.account)
            held = await anext(late)
            assert (held.total, held.in_doubt) == (D("1.5"), fills)
        held = await anext(late)
        assert (held.total, held.consistent, held.in_doubt) == (D("1.1"), True, ())


async def test_an_edit_that_it_keeps_out_counts_it_once_it_settles(
    dev: Dev, trader: NewTrader
) -> None:
    maker, taker = await trader(dev.urls[:8]), await trader(dev.urls[4:8])
    offer = await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    async with in_doubt(dev, maker, taker) as fills:
        edit = await maker.edit_order(offer.id, MARKET, "limit", "sell", price=1100)
        assert (await maker.fetch_order(edit.id)).in_doubt == fills
        assert (edit.status, edit.remaining, edit.in_doubt) == ("canceled", D("0.6"), fills)
        assert "the old order has ended" in (edit.unplaced or "")
    read = await maker.fetch_order(edit.id)
    assert (read.filled, read.remaining, read.in_doubt) == (D("0.4"), D("0.6"), ())


async def test_a_chain_of_edits_counts_a_fill_in_doubt_whenever_it_settles(
    dev: Dev, trader: NewTrader
) -> None:
    maker, taker = await trader(dev.urls[:8]), await trader(dev.urls[4:8])
    chain = [(await maker.create_order(MARKET, "limit", "sell", 1, 1000)).id]

    async def edit_twice(http: aiohttp.ClientSession) -> None:
        # Their fences pass after the pick, and before the cut.
        await asyncio.sleep(0.2)
        async with asyncio.TaskGroup() as sending:
            for price in "1100", "1200":
                edit = {"side": "sell", "size": "1", "price": price, "replaces": chain[-1]}
                wish = {"owner": maker.account, "actions": [PLACE | edit]}
                draft = await (await http.post("/v1/prepare", json=wish)).json()
                signature = maker._key.sign(base64.b64decode(draft["message"]))
                body = {"request": draft["request"], "signature": signature.hex()}
                sending.create_task(http.post("/v1/requests", json=body).__aenter__())
                chain.extend(draft["ids"])
                await asyncio.sleep(0.05)

    async with aiohttp.ClientSession(dev.urls[0]) as http:
        editing = asyncio.create_task(edit_twice(http))
        async with in_doubt(dev, maker, taker, after=0.5):
            await editing
    for edit in chain[1:]:
        read = await maker.fetch_order(edit)
        assert (read.filled, read.remaining, read.in_doubt) == (D("0.4"), D("0.6"), ())


async def test_a_statement_does_not_verify_without_it(
    dev: Dev, trader: NewTrader, tmp_path: Path
) -> None:
    maker, taker, file = await trader(), await trader(), tmp_path / "statement.csv"
    (key := tmp_path / "maker.key").touch(0o600)
    key.write_text(secret(maker))
    ask = await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    await asyncio.sleep(1)
    since = time.strftime("%FT%TZ", time.gmtime(ask.timestamp // 1000 + 1))
    async with in_doubt(dev, maker, taker):
        words = "--asset", "BTC", "--since", since, "--key", key, "--broker", "BTC/0"
        run("statement", file, *words, "--genesis", dev.genesis)
    text, cuts = re.subn("leaves out fills in doubt:[^,]*; otherwise ", "", file.read_text())
    assert cuts == 1
    file.write_text(text)
    with pytest.raises(subprocess.CalledProcessError):
        run("verify", file, "--genesis", dev.genesis)


async def test_it_bars_no_read_of_another_orders_trades(dev: Dev, trader: NewTrader) -> None:
    maker, taker = await trader(), await trader()
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    other = await maker.create_order(MARKET, "limit", "sell", "0.5", 5000)
    async with in_doubt(dev, maker, taker):
        assert [it async for it in maker.fetch_order_trades(other)] == []


async def test_a_cancel_finds_its_groups_brokers_among_many_that_are_cut_off(
    dev: Dev, trader: NewTrader
) -> None:
    maker = await trader([*dev.urls, *dev.urls[4:8]])
    asks = [await maker.create_order(MARKET, "limit", "sell", "0.1", 90_000) for _ in range(4)]
    inject(dev, BTC, filter={"deaf_to": OTHERS, "mute_to": OTHERS})
    try:
        for ask in asks:
            # This takes it to a broker on the far side.
            await maker.fetch_open_orders()
            assert (await maker.cancel_order(ask.id)).id == ask.id
    finally:
        inject(dev, BTC, filter={})
