"""Programs that share a folder, and those that hand work to other processes."""

import asyncio
import copy
import fcntl
import json
import pickle
import shutil
import subprocess
import sys
from pathlib import Path

from conftest import Dev, NewTrader, ccxt_config, secret

import harbourline as hl
from harbourline import errors

CANCELS = """
import asyncio, sys
import harbourline as hl

async def main(genesis, url, secret):
    async with hl.Client(hl.Network.load(genesis), [url], hl.Key(bytes.fromhex(secret))) as client:
        await client.cancel_orders([it.id for it in await client.fetch_open_orders()])

asyncio.run(main(*sys.argv[1:]))
"""


async def test_a_program_that_keeps_the_roster_locked_holds_up_no_cancel(
    dev: Dev, trader: NewTrader, tmp_path: Path
) -> None:
    owner, genesis = await trader(), shutil.copy(dev.genesis, tmp_path)
    await owner.create_order("BTC/EUR", "limit", "sell", 1, 9000)
    command = [sys.executable, "-c", CANCELS, genesis, dev.urls[0], secret(owner)]
    with (tmp_path / "genesis.roster.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        await asyncio.to_thread(subprocess.run, command, timeout=60, check=True)
    assert await owner.fetch_open_orders() == []


async def test_the_roster_is_saved_once_its_lock_is_free(dev: Dev, tmp_path: Path) -> None:
    network = hl.Network.load(shutil.copy(dev.genesis, tmp_path))
    async with hl.Reader(network, dev.urls) as reader:
        with (tmp_path / "genesis.roster.lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            await reader.fetch_order_book("BTC/EUR")
    assert json.loads((tmp_path / "genesis.roster.json").read_text())["confirmed_at"]


def test_every_error_can_come_back_from_a_worker() -> None:
    arguments = {
        errors.Refused: ("id", "stopped", "why"),
        errors.CancelFailed: (["id"], [errors.Refused("id", "stopped", "why")]),
    }
    kinds = [it for it in vars(errors).values() if isinstance(it, type)]
    for kind in (it for it in kinds if issubclass(it, errors.HarbourlineError)):
        error = kind(
            *next((arguments[it] for it in arguments if issubclass(kind, it)), ("id", "why"))
        )
        back = pickle.loads(pickle.dumps(error))
        assert (type(back), str(back), repr(vars(back))) == (kind, str(error), repr(vars(error)))


async def test_a_network_goes_to_a_worker_and_an_order_comes_back(
    dev: Dev, trader: NewTrader
) -> None:
    maker, taker = await trader(), await trader()
    await maker.create_order("BTC/EUR", "limit", "sell", 1, 1000)
    for network in (pickle.loads(pickle.dumps(dev.network)), copy.deepcopy(dev.network)):
        async with hl.Client(network, dev.urls, taker._key) as worker:
            order = await worker.create_order("BTC/EUR", "limit", "buy", "0.1", 1000)
        assert order.trades
        assert pickle.loads(pickle.dumps(order)) == order


INTERRUPTED = """
import asyncio, json, signal, sys, threading
import harbourline.ccxt

venue, going_on = harbourline.ccxt.harbourline(json.loads(sys.argv[1])), threading.Event()
prepare = venue._calls._present_request
signal.signal(signal.SIGINT, signal.default_int_handler)

async def interrupt(*arguments):
    await venue._calls.fetch_balance()
    signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
    await asyncio.to_thread(going_on.wait)
    return await prepare(*arguments)

venue._calls._present_request = interrupt
try:
    venue.create_order("BTC/EUR", "limit", "sell", 1, 9000)
except KeyboardInterrupt:
    going_on.set()
venue.close()
"""


async def test_an_order_that_ctrl_c_has_interrupted_is_not_signed_afterwards(
    dev: Dev, trader: NewTrader
) -> None:
    owner = await trader()
    command = [sys.executable, "-c", INTERRUPTED, json.dumps(ccxt_config(dev, owner))]
    await asyncio.to_thread(subprocess.run, command, timeout=60, check=True)
    assert await owner.fetch_open_orders() == []
