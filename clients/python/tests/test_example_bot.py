"""The guide's bot is stopped, restarted and cut off."""

import asyncio
import json
import sys
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import partial
from pathlib import Path

from conftest import Dev, NewTrader, secret
from liar import Call, Liar

import harbourline as hl

EXAMPLE = Path(__file__).parents[1] / "examples/market_maker.py"
MARKET = "BTC/EUR"


class Bot:
    def __init__(self, process: asyncio.subprocess.Process) -> None:
        self.process = process

    async def line_with(self, text: str) -> str:
        assert self.process.stdout
        async with asyncio.timeout(90):
            while text not in (line := (await self.process.stdout.readline()).decode()):
                assert line, "the bot stopped"
        return line.strip()


@asynccontextmanager
async def bot_of(
    owner: hl.Client,
    dev: Dev,
    folder: Path,
    market: str = MARKET,
    url: str | None = None,
    most: str = "0.01",
) -> AsyncIterator[Bot]:
    (key := folder / "bot.key").touch(0o600)
    key.write_text(secret(owner))
    words = ["--genesis", dev.genesis, "--key", key, "--brokers", url or dev.urls[0]]
    words += ["--market", market, "--price", "60000", "--size", "0.01", "--max-position", most]
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-u", EXAMPLE, *map(str, words), stdout=asyncio.subprocess.PIPE
    )
    try:
        await (bot := Bot(process)).line_with("quoting")
        yield bot
    finally:
        if process.returncode is None:
            process.kill()
        await process.wait()


async def test_a_restarted_bot_keeps_its_position(
    dev: Dev, trader: NewTrader, tmp_path: Path
) -> None:
    owner, taker = await trader(), await trader()
    async with bot_of(owner, dev, tmp_path) as bot:
        await taker.create_order(MARKET, "limit", "buy", "0.01", 61_000, time_in_force="FOK")
        await bot.line_with("position -0.010")
    async with bot_of(owner, dev, tmp_path):
        assert [it.side for it in await owner.fetch_open_orders(MARKET)] == ["buy"]


async def test_a_bot_that_is_stopped_leaves_no_switch_armed(
    dev: Dev, trader: NewTrader, tmp_path: Path
) -> None:
    owner = await trader()
    async with bot_of(owner, dev, tmp_path) as bot:
        bot.process.terminate()
        assert await bot.process.wait() == 0
    bid = await owner.create_order("GOLD/EUR", "limit", "buy", 1, 10)
    await until_a_switch_would_have_fired(owner, bid.timestamp)
    assert [it.id for it in await owner.fetch_open_orders()] == [bid.id]


async def until_a_switch_would_have_fired(owner: hl.Client, renewed_by: int) -> None:
    """The bot's is of 10 s, and its cancels take at most 2 s more."""
    while (await owner.fetch_balance(["EUR"]))["EUR"].timestamp < renewed_by + 13_000:  # noqa: ASYNC110
        await asyncio.sleep(0.5)


async def test_a_bot_goes_on_when_its_stream_of_trades_fails(
    dev: Dev, trader: NewTrader, tmp_path: Path, liar: Liar
) -> None:
    owner, taker = await trader(), await trader()
    async with bot_of(owner, dev, tmp_path, url=liar.url) as bot:
        liar.go_down()
        await bot.line_with("its trades cannot be followed")
        liar.restart()
        await bot.line_with("quoting sell")
        await taker.create_order(MARKET, "limit", "buy", "0.01", 61_000, time_in_force="FOK")
        await bot.line_with("position -0.010")


async def test_a_bot_counts_what_is_taken_while_it_cancels(
    dev: Dev, trader: NewTrader, tmp_path: Path, liar: Liar
) -> None:
    owner, taker = await trader(), await trader()
    sell = partial(taker.create_order, MARKET, "limit", "sell", price=50_000, time_in_force="IOC")
    async with bot_of(owner, dev, tmp_path, url=liar.url, most="0.015") as bot:
        cancelling, taken = asyncio.Event(), asyncio.Event()

        async def hold_cancels(call: Call) -> None:
            if '"Cancel"' in json.dumps(call.message):
                cancelling.set()
                await taken.wait()
            await call.relay()

        liar.instead["request"] = hold_cancels
        await sell(amount="0.002")
        await asyncio.wait_for(cancelling.wait(), 60)
        await sell(amount="0.007")
        await bot.line_with("position 0.009")
        taken.set()
        # A bid would be told of first.
        assert "quoting sell" in await bot.line_with("quoting")


async def test_a_dead_bots_bid_ends_beside_another_bot(
    dev: Dev, trader: NewTrader, tmp_path: Path
) -> None:
    owner = await trader()
    async with bot_of(owner, dev, tmp_path, "GOLD/EUR"):
        async with bot_of(owner, dev, tmp_path):
            pass
        await until_a_switch_would_have_fired(owner, (await owner.fetch_balance())["EUR"].timestamp)
        assert await owner.fetch_open_orders(MARKET) == []
        async with asyncio.timeout(30):
            while not await owner.fetch_open_orders("GOLD/EUR"):
                pass


async def test_a_clients_own_switch_ends_what_it_signs_later_and_nobody_elses(
    dev: Dev, trader: NewTrader
) -> None:
    owner = await trader()
    kept = await owner.create_order(MARKET, "limit", "sell", "0.1", 90_000)
    async with hl.Client(dev.network, dev.urls, owner._key) as bot:
        await bot.cancel_all_orders_after(8000, ["BTC"], own_orders=True)
        await bot.cancel_all_orders("GOLD/EUR")
        await bot.create_order(MARKET, "limit", "sell", "0.1", 91_000)
    async with asyncio.timeout(30):
        while [it.id for it in await owner.fetch_open_orders(MARKET)] != [kept.id]:
            pass
