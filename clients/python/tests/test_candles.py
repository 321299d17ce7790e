"""The candles that a group certifies are those that its trades give."""

from typing import Any

from conftest import NewTrader
from liar import (
    Liar,
)

MARKET = "BTC/EUR"


async def test_candles_and_the_ticker_take_one_answer_each(
    trader: NewTrader, liar: Liar, exchange: Any
) -> None:
    maker, taker = await trader(), await trader([liar.url])
    for price, side, other in (1000, "sell", "buy"), (1200, "buy", "sell"), (900, "sell", "buy"):
        await maker.create_order(MARKET, "limit", side, "0.1", price)
        await taker.create_order(MARKET, "limit", other, "0.1", price, time_in_force="IOC")
    assert len(await taker.fetch_trades(MARKET)) == 3
    liar.asked.clear()
    candles = await taker.fetch_ohlcv(MARKET)
    assert await taker.fetch_ohlcv(MARKET, since=0) == candles
    # A slow read is sent again under the same id.
    reads = {str(call.body["id"]) for call in liar.calls("Candles")}
    assert (len(reads), liar.calls("Deltas")) == (2, [])
    # The group keeps none so fine, so these are built from the trades.
    built = await taker.fetch_ohlcv(MARKET, "1s")
    for each in candles, built:
        assert (each[0].open, each[-1].close, sum(it.volume for it in each) * 10) == (1000, 900, 3)
    # Nor any that are not whole minutes. One of these spans all the trades.
    (whole,), (kept,) = [await taker.fetch_ohlcv(MARKET, it) for it in ("99999999999s", "99999d")]
    assert whole == kept
    ticker = await (await exchange()).fetch_ticker(MARKET)
    names = ("open", "high", "low", "last", "baseVolume", "quoteVolume")
    assert [ticker[name] for name in names] == [1000, 1200, 900, 900, 0.3, 310]
