"""A watched ticker's last price goes by the times of trades, as a fetched one's does."""

import asyncio
from collections.abc import AsyncGenerator
from contextlib import aclosing
from decimal import Decimal
from types import SimpleNamespace
from typing import Any

from harbourline.ccxt.watches import Watches
from harbourline.clock import Instant
from harbourline.results import Ticker


async def test_an_older_trade_that_settles_late_is_not_the_last() -> None:
    async def watch_trades(*_: object, **__: object) -> AsyncGenerator[list[Any], None]:
        for timestamp, price in ((2, 20), (1, 10)):
            yield [SimpleNamespace(timestamp=timestamp, price=price)]
        await asyncio.Event().wait()

    async def read(symbol: str) -> Ticker:
        return Ticker(symbol, 0, Decimal(20), None, Decimal(0), True, ())

    calls: Any = SimpleNamespace(_client=SimpleNamespace(watch_trades=watch_trades), _daily=read)
    async with aclosing(Watches._after_trades(calls, await read("A/B"), Instant.now())) as tickers:
        assert [(await anext(tickers)).last for _ in range(2)] == [20, 20]
