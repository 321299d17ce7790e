"""The client inside programs that exit, patch Python, or are badly set up."""

import asyncio
import inspect
import json
import logging
import socket
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest
from conftest import Dev, NewTrader, Shown, ccxt_config, known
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


@known("names are looked up by an executor, which has shut down")
async def test_known_issue_a_thread_that_outlives_main_connects_by_name(
    dev: Dev, trader: NewTrader
) -> None:
    by_name = dev.urls[0].replace("127.0.0.1", "localhost")
    settings = ccxt_config(dev, await trader(), brokers=[by_name]) | {"timeout": 2000}
    output = await output_of(VENUE + OUTLIVES_MAIN, settings)
    if "after interpreter shutdown" in output:
        raise Shown
    assert output == "2.0\n"


@known("it has no session")
async def test_known_issue_freqtrade_sees_that_the_exchange_needs_closing(exchange: Any) -> None:
    await (venue := await exchange()).load_markets()
    if not venue.session:
        raise Shown


@known("why a socket ended does not reach the core")
async def test_known_issue_a_failed_connection_names_its_cause(dev: Dev, liar: Liar) -> None:
    async def failure(url: str) -> str:
        async with hl.Reader(dev.network, [url], timeout=1) as reader:
            with pytest.raises(hl.Unavailable) as raised:
                await reader.fetch_order_book("BTC/EUR")
        return str(raised.value).replace(url.removeprefix("http://"), "")

    liar.go_down()
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        refused = await failure(f"http://127.0.0.1:{closed.getsockname()[1]}")
    if await failure(liar.url) == refused:
        raise Shown(refused)


@known("the core's warnings do not reach Python")
async def test_known_issue_a_roster_that_cannot_be_saved_is_told_of(
    dev: Dev, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    # Root could write to a folder that is merely read-only.
    (folder := tmp_path / "unmounted").symlink_to(tmp_path / "gone" / "for good")
    network = hl.Network(dev.genesis.read_text(), folder / "roster.json")
    async with hl.Reader(network, dev.urls) as reader:
        await reader.fetch_order_book("BTC/EUR")
    if not any(it.name == "harbourline" and it.levelno >= logging.WARNING for it in caplog.records):
        raise Shown


@known("they take no `after`")
def test_known_issue_watches_of_orders_and_balances_resume() -> None:
    watches = hl.Client.watch_orders, hl.Client.watch_balance
    if not all("after" in inspect.signature(it).parameters for it in watches):
        raise Shown
