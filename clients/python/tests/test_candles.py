"""The candles that a group certifies are those that its trades give."""

from dataclasses import replace
from typing import Any

import pytest
from conftest import NewTrader
from liar import Liar

from harbourline import candles

MARKET = "BTC/EUR"


async def test_candles_and_the_ticker_take_one_answer_each(
    trader: NewTrader, liar: Liar, exchange: Any, monkeypatch: pytest.MonkeyPatch
) -> None:
    maker, taker = await trader(), await trader([liar.url])
    for price, side, other in (1000, "sell", "buy"), (1200, "buy", "sell"), (900, "sell", "buy"):
        await maker.create_order(MARKET, "limit", side, "0.1", price)
        await taker.create_order(MARKET, "limit", other, "0.1", price, time_in_force="IOC")
    assert len(await taker.fetch_trades(MARKET)) == 3
    built, _ = await candles._built(taker._brokers, taker.markets[MARKET], 60_000, None, 9)
    liar.seen.clear()
    assert await taker.fetch_ohlcv(MARKET) == await taker.fetch_ohlcv(MARKET, since=0) == built
    assert sum("candles" in it for it in liar.seen) == 2
    assert not any("trades" in it for it in liar.seen)
    ticker = await (await exchange()).fetch_ticker(MARKET)
    names = ("open", "high", "low", "last", "baseVolume", "quoteVolume")
    assert [ticker[name] for name in names] == [1000, 1200, 900, 900, 0.3, 310]

    async def as_after_an_upgrade(path: str, *rest: Any, **options: Any) -> Any:
        answer = await read(path, *rest, **options)
        if path != "/v1/candles":
            return answer
        return replace(answer[0], kept_from=built[1].timestamp, candles=answer[0].candles[1:]), ()

    built.append(built[-1]._replace(timestamp=2**52))
    read = taker._brokers.read
    monkeypatch.setattr(taker._brokers, "read", as_after_an_upgrade)
    assert await taker.fetch_ohlcv(MARKET) == await taker.fetch_ohlcv(MARKET, since=0) == built[:-1]
