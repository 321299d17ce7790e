"""Each client's main calls on a network that has lived. Every call is a new program's first."""

import ast
import asyncio
import json
import os
import re
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import aclosing
from decimal import Decimal as D
from functools import partial
from pathlib import Path
from textwrap import dedent
from typing import Any

import aiohttp
import buyers
import pytest
from buyers import own_genesis
from conftest import BINARY, NewTrader, ccxt_config, run, secret, until
from lived import ADDED, QUIET, Lived, live
from test_founded import MARKET

import harbourline as hl
import harbourline.ccxt.pro

DOCS = Path(__file__).parents[3] / "docs"
in_each_market = pytest.mark.parametrize("market", [MARKET, ADDED])


@pytest.fixture(scope="module")
def dev(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lived]:
    with live(tmp_path_factory.mktemp("lived")) as network:
        yield network


@pytest.fixture
async def maker(dev: Lived, trader: NewTrader) -> hl.Client:
    async with dev.client() as bank:
        await bank.transfer("TIN", 3, (made := await trader()).account)
    return made


def blocks(guide: str, language: str) -> list[str]:
    found = re.findall(rf"```{language}\n(.*?) *```", (DOCS / guide).read_text(), re.DOTALL)
    return [*map(dedent, found)]


def follow(dev: Lived, folder: Path, script: str) -> str:
    """Runs a guide's commands beside a folder like that of `harbourline dev --dir net`."""
    shutil.copytree(own_genesis(dev).parent, folder / "net")
    (folder / "net/setup").mkdir()
    (folder / "net/http.txt").write_text("\n".join(dev.urls))
    for name in "alice", "bob":
        account = run("key", "new", "--key", folder / f"net/setup/{name}.key").strip()
        for gift in ("BTC", 10), ("EUR", 100_000):
            run("transfer", *gift, account, "--genesis", dev.genesis, "--key", dev.key("carol"))
    stop = "harbourline cancel-all --genesis net/genesis.json --key net/setup/$NAME.key"
    start = f"""harbourline() {{ "{BINARY}" "$@"; }}
        trap 'for NAME in alice bob; do {stop}; done' EXIT\n"""
    command = ["bash", "-ec", start + script]
    env = os.environ | {"PYTHONPATH": str(Path(hl.__file__).parents[1])}
    return subprocess.check_output(command, cwd=folder, env=env, text=True, timeout=300)


def test_the_guide_for_a_brokerage(dev: Lived, tmp_path: Path) -> None:
    """It comes first, while the last export or the kept history still names every account."""
    shutil.copy(dev.folder / "reserve.key", tmp_path)
    script = "cp net/genesis.json .\nRESERVE=$(harbourline key show --key reserve.key)\n"
    for name in "fees", "teller", "app", "auditor", "customer":
        script += f"{name.upper()}=$(harbourline key new --key {name}.key)\n"
    script += f"BROKER={dev.urls[0]} LAST={dev.folder}/eur.csv\n"
    script += f"CLOSE={time.strftime('%FT%T', time.gmtime())}\n"
    *steps, listing = blocks("run-a-brokerage.md", "sh")
    assert "market open" in listing
    # An audit needs whole history. BTC last traded at 20 here, so the guide's bid looks mistyped.
    commands = "".join(steps).replace(" audit ", " audit --asset GOLD ")
    follow(dev, tmp_path, script + commands.replace("harbourline buy ", "harbourline buy --force "))
    assert "payout 88" in (tmp_path / "reserve.csv").read_text()
    assert "SEPA 4711" in (tmp_path / "leak.csv").read_text()


@pytest.mark.parametrize(
    ("guide", "shown"),
    [("trading.md", "60000"), ("python.md", "at 60000"), ("make-a-market.md", "sell 0.02")],
)
def test_a_guide_for_traders(dev: Lived, tmp_path: Path, guide: str, shown: str) -> None:
    (tmp_path / "guide.py").write_text("\n".join(blocks(guide, "python")))
    (tmp_path / "prompt.py").write_text(
        "import asyncio\n"
        f"code = compile(open('guide.py').read(), '', 'exec', {ast.PyCF_ALLOW_TOP_LEVEL_AWAIT})\n"
        "if waiting := eval(code):\n    asyncio.run(waiting)"
    )
    commands = (it for it in blocks(guide, "sh") if "harbourline dev" not in it)
    script = "".join(commands) + f"{sys.executable} prompt.py"
    assert shown in follow(dev, tmp_path, script)


async def main_calls(call: Any, taker: hl.Client, market: str) -> None:
    """Those that Python and CCXT share. The founding steps fit none of its prices."""

    def of(result: Any, *names: str) -> list[Any]:
        if isinstance(result, list):
            return [of(row, *names) for row in result]
        return [result[it] if isinstance(result, dict) else getattr(result, it) for it in names]

    first = await call("create_order", market, "limit", "sell", 2, 1002)
    id, since = of(first, "id", "timestamp")
    assert of(await call("reduce_order", id, market, "1.5"), "amount") == [1.5]
    (id,) = of(await call("edit_order", id, market, "limit", "sell", 1, 1004), "id")
    assert (await taker.create_order(market, "limit", "buy", "0.5", 1004)).filled == 0.5
    while not await call("fetch_my_trades", market):
        pass
    for name in "fetch_trades", "fetch_my_trades":
        assert of(await call(name, market, since), "amount", "price") == [[0.5, 1004]]
        assert of(await call(name, market), "amount", "price")[-1] == [0.5, 1004]
    assert of(await call("fetch_ticker", market), "last") == [1004]
    assert await call("fetch_ohlcv", market, "1m")
    assert [*of(await call("fetch_order_book", market), "asks")[0][0]] == [1004, 0.5]
    assert of(await call("fetch_order", id), "symbol", "filled") == [market, 0.5]
    assert of(await call("fetch_open_orders"), "id") == [[id]]
    assert of((await call("fetch_balance"))[market[:3]], "used") == [0.5]
    await call("cancel_order", id)
    await call("create_order", market, "limit", "sell", 1, 1006)
    await call("cancel_all_orders_after", 600_000)
    await call("cancel_all_orders", market)
    orders = of(await call("fetch_orders", market, since), "price", "status")
    assert orders == [[price, "canceled"] for price in (1002, 1004, 1006)]


@in_each_market
async def test_python(dev: Lived, maker: hl.Client, trader: NewTrader, market: str) -> None:
    async def call(name: str, *arguments: object, **more: object) -> Any:
        async with dev.client(maker._key) as client:
            result = getattr(client, name)(*arguments, **more)
            if not name.startswith("watch"):
                return await result
            async with aclosing(result):
                return await anext(result)

    async with asyncio.timeout(300):
        start = (await call("fetch_balance"))[market[:3]]
        await main_calls(call, await trader(), market)
        trade = await call("watch_my_trades", market, after=start.sequence)
        assert (trade.symbol, trade.price) == (market, 1004)
        assert not (await call("watch_order_book", market)).asks
        await call("transfer", market[:3], 1, hl.Key.generate().public)
        assert (await call("fetch_balance"))[market[:3]].total == start.total - D("1.5")


@in_each_market
async def test_ccxt(dev: Lived, maker: hl.Client, trader: NewTrader, market: str) -> None:
    def new_bot() -> Any:
        config = ccxt_config(dev, maker, genesis=str(own_genesis(dev)))
        (bot := harbourline.ccxt.pro.harbourline(config)).timeout_on_exit = 0
        return bot

    async def call(name: str, *arguments: object) -> Any:
        async with new_bot() as bot:
            return await getattr(bot, name)(*arguments)

    async with asyncio.timeout(300), new_bot() as watcher, asyncio.TaskGroup() as tasks:
        watches = watcher.watch_my_trades, watcher.watch_trades, watcher.watch_orders
        for watch in watches:
            tasks.create_task(
                until(partial(watch, market), lambda rows: 1004 in [it["price"] for it in rows])
            )
        await watcher.watch_order_book(market)
        await main_calls(call, await trader(), market)
        assert (await call("fetch_tickers"))[market]["last"] == 1004
        assert (await call("load_markets"))[market]["precision"]["price"] == 2


async def test_a_market_whose_last_change_is_pruned_has_no_trades_to_show(dev: Lived) -> None:
    async with dev.client() as client:
        assert await client.fetch_trades(QUIET) == []
        assert (await client.fetch_ticker(QUIET)).last == 20
        with pytest.raises(hl.NotKept):
            await client.fetch_trades(QUIET, 1)


@in_each_market
async def test_the_command_line(
    dev: Lived, maker: hl.Client, trader: NewTrader, market: str, tmp_path: Path
) -> None:
    def call(line: str) -> Any:
        key = [] if line.split()[0] in ("verify", "markets", "book") else ["--key", "own.key"]
        words = *line.split(), *key, "--json", "--genesis", own_genesis(dev)
        return json.loads(run(*words, cwd=tmp_path))

    (tmp_path / "own.key").touch(0o600)
    (tmp_path / "own.key").write_text(secret(maker))
    await (await trader()).create_order(market, "limit", "buy", "0.5", 1002)
    id = call(f"sell {market} 2 1002 --save fill.json")["id"]
    call(f"reduce {id} 1.5")
    id = call(f"edit {id} --price 1004")["id"]
    for read, shown in [
        ("markets", market),
        (f"book {market}", '"1004"'),
        ("orders", id),
        (f"fate {id}", market),
        ("trades", '"1002"'),
        ("balances", "TIN"),
    ]:
        assert shown in json.dumps(call(read))
    call(f"cancel {id}")
    call(f"prove cancel {id} --save proof.json")
    call(f"sell {market} 1 1006")
    call(f"cancel-all --market {market}")
    call(f"transfer {market[:3]} 1 {hl.Key.generate().address}")
    call("statement own.csv")
    for file in "fill.json", "proof.json", "own.csv":
        call(f"verify {file}")
    assert await maker.fetch_open_orders() == []


@in_each_market
async def test_http(dev: Lived, maker: hl.Client, market: str) -> None:
    order = await maker.create_order(market, "limit", "sell", 2, 20)
    async with buyers.http(dev) as buy:
        await buy(market)
    async with asyncio.timeout(60):
        while not await maker.fetch_my_trades(market):
            pass
    own, of = f"accounts/{maker.account}", f"market={market}"
    for url in dev.urls[0], dev.urls[-1]:
        async with aiohttp.ClientSession(url, raise_for_status=True) as session:

            async def get(path: str) -> Any:
                return await (await session.get(f"/v1/{path}")).json()

            assert market in [it["name"] for it in (await get("network"))["markets"]]
            assert D((await get(f"depth?{of}"))["asks"]["levels"][0]["size"]) == 1
            assert (await get(f"trades?{of}"))["trades"][0]["price"] == "20"
            assert (await get(f"candles?{of}&interval_ms=1000"))["candles"][0]["close"] == "20"
            assert (await get(f"{own}/orders?asset={market[:3]}"))["orders"][0]["id"] == order.id
            assert (await get(f"actions/{order.id}"))["fate"]["open"]
            (fill,) = (await get(f"{own}/fills?asset={market[:3]}"))["fills"]
            assert (await get(f"fills/{fill['at']}"))["trades"][0]["market"] == market


@in_each_market
async def test_fix(dev: Lived, trader: NewTrader, market: str, tmp_path: Path) -> None:
    """The gateway starts anew for each request, with its journal and no roster file."""
    sale, taker = f"55={market}|54=2|60=20270101-00:00:00", await trader()
    bid = sale.replace("54=2", "54=1")
    for kind, fields, answer in [
        ("D", f"11=bid|{bid}|38=1|40=2|44=12", "11=bid|150=0"),
        ("F", f"11=end|41=bid|{bid}", "11=end|150=4"),
        ("D", f"11=a|{sale}|38=2|40=2|44=1002", "11=a|150=0"),
        ("G", f"11=b|41=a|{sale}|38=2|40=2|44=1004", "11=b|150=5"),
        ("H", f"11=b|55={market}|54=2", "11=b|150=I|39=1|6=1004"),
        ("V", f"262=m|263=0|264=1|267=1|269=1|146=1|55={market}", "35=W|270=1004"),
        ("F", f"11=c|41=b|{sale}", "11=c|150=4"),
        ("D", f"11=d|{sale}|38=1|40=2|44=1010", "11=d|150=0"),
        ("q", f"11=e|530=1|{sale}", "11=e|531=1|533=1"),
    ]:
        if kind == "H":
            await taker.create_order(market, "limit", "buy", 1, 1004, time_in_force="FOK")
        async with asyncio.timeout(120), buyers.fix_session(dev, tmp_path) as (send, receive):
            # A new gateway may ask to try again, if it cannot look the symbol up in time.
            send(kind, fields)
            while not {*answer.split("|")} <= {*(report := await receive()).split("|")}:
                if "try again" in report and "|97=Y|" not in report:
                    send(kind, fields)


@in_each_market
@pytest.mark.parametrize("buyer", [buyers.rust, buyers.page])
async def test_a_purchase(dev: Lived, maker: hl.Client, buyer: Any, market: str) -> None:
    await maker.create_order(market, "limit", "sell", 1, 20)
    async with buyer(dev) as buy:
        await buy(market)
