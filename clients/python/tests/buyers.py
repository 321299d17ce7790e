"""Every client but Python's. Each has only the genesis file, and buys one unit at 20."""

import asyncio
import os
import re
import shutil
import subprocess
import tempfile
import time
from base64 import b64decode
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, closing
from itertools import count
from pathlib import Path

import aiohttp
from conftest import BINARY, Dev, run
from playwright.async_api import Locator, async_playwright

from harbourline import Key

# The page signs only for a test network's demo traders. This is the first.
PAGE_ACCOUNT = "3C1B7401ff793EB257c330fa3b884CE2e90B7Ab739C2f4E68031e18CefC60581"
Buy = Callable[[str], Awaitable[None]]


def own_genesis(dev: Dev) -> Path:
    """A copy, so that no client learns from another's roster."""
    folder = tempfile.mkdtemp(dir=dev.folder)
    shutil.copy(dev.folder / "opening.bin", folder)
    return Path(shutil.copy(dev.genesis, folder))


@asynccontextmanager
async def serving(*arguments: str | Path) -> AsyncIterator[int]:
    """Gives the port that the command's first line names."""
    server = await asyncio.create_subprocess_exec(BINARY, *arguments, stdout=subprocess.PIPE)
    try:
        assert server.stdout
        line = (await server.stdout.readline()).decode()
        yield int(line.split("127.0.0.1:")[1].split(".")[0])
    finally:
        server.kill()
        await server.wait()


@asynccontextmanager
async def rust(dev: Dev) -> AsyncIterator[Buy]:
    async def buy(market: str) -> None:
        words = own_genesis(dev), dev.key("carol"), market, 1, 20
        example = Path(BINARY).parent / "examples/buy"
        assert (await asyncio.to_thread(run, *words, program=example)).startswith("filled")

    yield buy


@asynccontextmanager
async def command_line(dev: Dev) -> AsyncIterator[Buy]:
    async def buy(market: str) -> None:
        files = "--genesis", own_genesis(dev), "--key", dev.key("carol")
        await asyncio.to_thread(run, "buy", market, 1, 20, "--tif", "fok", *files)

    yield buy


@asynccontextmanager
async def http(dev: Dev) -> AsyncIterator[Buy]:
    async def buy(market: str) -> None:
        order = {"type": "place", "market": market, "side": "buy", "price": "20", "size": "1"}
        wish = {"owner": key.public, "actions": [order]}
        draft = await (await session.post("/v1/prepare", json=wish)).json()
        signature = key.sign(b64decode(draft["message"])).hex()
        signed = {"request": draft["request"], "signature": signature}
        (answer,) = (await (await session.post("/v1/requests", json=signed)).json())["answers"]
        assert answer["result"]["status"] == "filled"

    key = Key.load(dev.key("carol"))
    async with aiohttp.ClientSession(dev.urls[0], raise_for_status=True) as session:
        yield buy


@asynccontextmanager
async def fix_session(
    dev: Dev, journals: Path
) -> AsyncIterator[tuple[Callable[[str, str], None], Callable[[], Awaitable[str]]]]:
    def send(kind: str, fields: str) -> None:
        now = time.strftime("%Y%m%d-%H:%M:%S", time.gmtime())
        body = f"35={kind}|49=bot|56=HARBOURLINE|34={next(numbers)}|52={now}|{fields}|"
        frame = f"8=FIX.4.4|9={len(body)}|{body}".replace("|", "\x01").encode()
        writer.write(frame + b"10=%03d\x01" % (sum(frame) % 256))

    async def receive() -> str:
        return (await reader.readuntil(b"\x0110=")).decode().replace("\x01", "|")

    config = own_genesis(dev).with_name("fix.toml")
    config.write_text(
        f"genesis = 'genesis.json'\ndata_dir = '{journals}'\nlisten = '127.0.0.1:0'\n"
        f"sessions.bot = {{ key = '{dev.key('carol')}', password = 'open' }}"
    )
    async with serving("fix", "--config", config) as port:
        (reader, writer), numbers = await asyncio.open_connection("127.0.0.1", port), count(1)
        with closing(writer):
            send("A", "98=0|108=0|141=Y|554=open")
            assert "|35=A|" in await receive()
            yield send, receive


@asynccontextmanager
async def fix(dev: Dev) -> AsyncIterator[Buy]:
    async def buy(market: str) -> None:
        send("D", f"11=a|55={market}|54=1|60=20270101-00:00:00|38=1|40=2|44=20|59=4")
        while "|151=0" not in (report := await receive()):
            pass
        assert "|39=2|" in report

    async with fix_session(dev, Path("fix")) as (send, receive):
        yield buy


@asynccontextmanager
async def page(dev: Dev) -> AsyncIterator[Buy]:
    def shown(selector: str, pattern: str) -> Locator:
        return tab.locator(selector, has_text=re.compile(pattern))

    async def bid(price: str, end: str) -> None:
        await tab.fill("#price", price)
        await tab.fill("#amount", "1")
        pressed_at = time.monotonic()
        await tab.click("#submit")
        await shown(".notice.done", end).wait_for()
        # The page asks before the next order if an answer took 3 s and its notice is unread.
        if time.monotonic() - pressed_at >= 3:
            await tab.get_by_label("Dismiss").evaluate_all("all => all.forEach((it) => it.click())")

    async def buy(market: str) -> None:
        await tab.get_by_label("Dismiss").evaluate_all("all => all.forEach((it) => it.click())")
        await tab.select_option("#market", label=market)
        await shown("#asks .sell", r"^20(\.0+)?$").wait_for()
        await bid("20", r"Filled 1(\.0+)? at 20(\.0+)?\.")
        await tab.get_by_role("tab", name="My trades").click()
        await shown("#trades tr", rf"{market}\s*Buy\s*Taker\s*20").wait_for()
        await tab.get_by_role("tab", name="Open orders").click()
        await bid("12", "went into the book")
        await shown("#open tr", r"Buy\s*Limit\s*12").get_by_text("Cancel").press("Enter")
        await shown(".notice", "Cancelled").wait_for()

    async with (
        serving("page", "--port", "0", "--genesis", own_genesis(dev)) as port,
        async_playwright() as driver,
    ):
        chromium = shutil.which(os.environ.get("CHROMIUM", "chromium"))
        async with await driver.chromium.launch(executable_path=chromium) as browser:
            tab = await browser.new_page()
            tab.set_default_timeout(120_000)
            await tab.goto(f"http://127.0.0.1:{port}")
            await tab.locator("#connection", has_text="Live").wait_for()
            yield buy
