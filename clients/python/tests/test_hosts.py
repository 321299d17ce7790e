"""The client inside programs that exit, patch Python, or are badly set up."""

import asyncio
import json
import logging
import socket
import subprocess
import sys
from contextlib import aclosing
from pathlib import Path
from typing import Any

import pytest
from conftest import Dev, NewTrader, ccxt_config
from liar import Liar

import harbourline as hl

VENUE = """
import json, sys
import harbourline.ccxt
venue = harbourline.ccxt.harbourline(json.loads(sys.argv[1]))
"""
SELLS = 'venue.create_order("BTC/EUR", "limit", "sell", 1, 9000)\n'


async def output_of(program: str, settings: dict[str, Any]) -> str:
    command = [sys.executable, "-c", program, json.dumps(settings)]
    both = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    done = await asyncio.to_thread(lambda: subprocess.run(command, timeout=90, check=True, **both))
    return str(done.stdout.decode())


async def test_a_handler_at_exit_can_cancel(dev: Dev, trader: NewTrader) -> None:
    owner = await trader()
    program = "import atexit\natexit.register(lambda: venue.cancel_all_orders())" + VENUE + SELLS
    assert await output_of(program, ccxt_config(dev, owner)) == ""
    assert await owner.fetch_open_orders() == []


async def test_a_program_trades_under_gevent(dev: Dev, trader: NewTrader) -> None:
    owner = await trader()
    program = "import gevent.monkey\ngevent.monkey.patch_all()" + VENUE + SELLS + "venue.close()"
    assert await output_of(program, ccxt_config(dev, owner)) == ""
    assert len(await owner.fetch_open_orders()) == 1


OUTLIVES_MAIN = """
import concurrent.futures.thread, threading

def trade():
    threading.main_thread().join()
    print(venue.fetch_balance()["BTC"]["total"])

threading.Thread(target=trade).start()
"""


async def test_a_thread_that_outlives_main_connects_by_name(dev: Dev, trader: NewTrader) -> None:
    by_name = dev.urls[0].replace("127.0.0.1", "localhost")
    settings = ccxt_config(dev, await trader(), brokers=[by_name])
    assert await output_of(VENUE + OUTLIVES_MAIN, settings) == "2.0\n"


SIGNALLED = """
import asyncio, os, signal, threading
is_handled, disconnect = threading.Event(), venue._disconnect

def handle(*_):
    is_handled.set()
    print(venue.cancel_all_orders() is not None)

async def slowly():
    signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
    await asyncio.to_thread(is_handled.wait)
    await disconnect()

signal.signal(signal.SIGUSR1, handle)
venue._disconnect = slowly
venue.close()
"""


async def test_a_signal_handler_can_cancel_during_a_close(dev: Dev, trader: NewTrader) -> None:
    owner = await trader()
    assert await output_of(VENUE + SELLS + SIGNALLED, ccxt_config(dev, owner)) == "True\n"
    assert await owner.fetch_open_orders() == []


async def test_freqtrade_sees_that_the_exchange_needs_closing(exchange: Any) -> None:
    await (venue := await exchange()).load_markets()
    assert venue.session
    await venue.close()
    assert not venue.session


async def test_a_failed_connection_names_its_cause(dev: Dev, liar: Liar) -> None:
    async def failure(url: str) -> str:
        async with hl.Reader(dev.network, [url], timeout=1) as reader:
            with pytest.raises(hl.Unavailable) as raised:
                await reader.fetch_order_book("BTC/EUR")
        return str(raised.value)

    liar.go_down()
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        refused = await failure(f"http://me:secret@127.0.0.1:{closed.getsockname()[1]}")
    assert "Cannot connect" in refused
    assert "secret" not in refused
    assert "WebSocket with HTTP 5" in await failure(liar.url)


async def test_a_roster_that_cannot_be_saved_is_told_of(
    dev: Dev, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    # Root could write to a folder that is merely read-only.
    (folder := tmp_path / "unmounted").symlink_to(tmp_path / "gone" / "for good")
    network = hl.Network(dev.genesis.read_text(), folder / "roster.json")
    async with hl.Reader(network, dev.urls) as reader:
        await reader.fetch_order_book("BTC/EUR")
    assert any(it.levelno == logging.WARNING and "roster" in it.message for it in caplog.records)


async def test_watches_of_orders_and_balances_resume(trader: NewTrader) -> None:
    client = await trader()
    start, began = (await client.fetch_balance())["BTC"], client._core.now()
    asks = [hl.OrderRequest("BTC/EUR", "sell", "0.1", 90_000 + 10 * it) for it in range(3)]
    await client.create_orders(asks)
    await client.create_order("BTC/EUR", "limit", "buy", "0.1", 10)
    await client.cancel_all_orders()
    seen, cursor = list[tuple[str, str | None]](), None
    async with asyncio.timeout(60):
        while len(seen) < 8:
            async with aclosing(client.watch_orders("BTC/EUR", cursor, began=began)) as orders:
                order = await anext(orders)
            seen.append((order.id, order.status))
            cursor = order.cursor
    assert set(seen) == {(id, status) for id, _ in seen for status in ("open", "canceled")}
    assert len(set(seen)) == 8
    async with aclosing(client.watch_balance("BTC", start.sequence)) as balances:
        missed = await anext(balances)
    assert missed.sequence == start.sequence + 1
    assert missed.free < start.free
