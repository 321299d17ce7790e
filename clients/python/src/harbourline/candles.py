"""Candles and tickers, which a market's base group certifies (M8)."""

import re
from decimal import MAX_PREC, Context
from functools import partial, reduce
from itertools import groupby
from operator import itemgetter

from . import records as r
from . import views
from .brokers import Brokers
from .errors import BadRequest
from .network import Market
from .reading import Read
from .results import Candle, Listed, Ticker
from .times import Tape

_UNIT_MS = {"s": 1000, "m": 60_000, "h": 3_600_000, "d": 86_400_000}
_PAGE = 1000
_LATEST = 2**53 - 1


def interval_of(timeframe: str) -> int:
    if not (parts := re.fullmatch(r"([1-9]\d{0,5})([smhd])", timeframe)):
        raise BadRequest("a timeframe is like 30s, 1m, 4h or 1d")
    return int(parts[1]) * _UNIT_MS[parts[2]]


async def read_candles(
    brokers: Brokers, markets: list[Market], interval: int, since: int | None, limit: int
) -> Listed[Candle]:
    """Of all the markets that have had one name, which come oldest first."""
    if limit < 1:
        raise BadRequest("a limit is 1 or more")
    found = Listed[Candle]([], ())
    for market in reversed(markets):
        part, is_cut = await _of_one(brokers, market, interval, since, limit)
        both = groupby(sorted([*part, *found], key=itemgetter(0)), itemgetter(0))
        joined = (reduce(_join, halves) for _, halves in both)
        found = Listed(
            joined, part.in_doubt + found.in_doubt, part.history_away or found.history_away
        )
        if since is None and (is_cut or len(found) > limit):
            break
    wanted = found[-limit:] if since is None else found[:limit]
    return Listed(wanted, found.in_doubt, found.history_away)


def _join(older: Candle, newer: Candle) -> Candle:
    high, low = max(older.high, newer.high), min(older.low, newer.low)
    volume = Context(MAX_PREC).add(older.volume, newer.volume)
    return Candle(older.timestamp, older.open, high, low, newer.close, volume)


async def _of_one(
    brokers: Brokers, market: Market, interval: int, since: int | None, limit: int
) -> tuple[Listed[Candle], bool]:
    """Those that the group does not keep are built here, from verified trades.

    The flag is set if older ones are left out, so that an earlier market's might follow a gap.
    """
    if interval % _UNIT_MS["m"]:
        return await _built(brokers, market, interval, since, limit)
    kept, kept_from = await _kept(brokers, market, interval, since, limit)
    if kept_from <= (since or 0) or (since is None and len(kept) == limit):
        return kept, kept_from > 0
    built, is_cut = await _built(brokers, market, interval, since, limit)
    both = [it for it in built if it.timestamp < kept_from] + kept
    wanted = both[-limit:] if since is None else both[:limit]
    return Listed(wanted, built.in_doubt + kept.in_doubt, built.history_away), is_cut


async def _kept(
    brokers: Brokers, market: Market, interval: int, since: int | None, limit: int
) -> tuple[Listed[Candle], int]:
    def use(query: r.CandlesQuery, read: Read) -> tuple[r.Candles, tuple[str, ...]]:
        return read.reading(market.base.group, query, r.Candles), read.in_doubt[market.base.group]

    found, in_doubt, before = list[r.Candle](), set[str](), _LATEST
    since = None if since is None else min(max(int(since), 0), _LATEST)
    while True:
        query = r.CandlesQuery(
            market.number, interval, since, before, min(_PAGE, limit - len(found))
        )
        asked: dict[str, str | int] = {
            "market": market.key,
            "interval_ms": interval,
            "before": before,
            "limit": query.limit,
        }
        asked |= {} if since is None else {"since": since}
        page, undecided = await brokers.read("/v1/candles", asked, partial(use, query))
        in_doubt.update(undecided)
        found = [*page.candles, *found] if since is None else [*found, *page.candles]
        if len(page.candles) < query.limit or len(found) >= limit:
            return Listed((_shown(market, it) for it in found), in_doubt), page.kept_from
        since, before = (None, found[0].start) if since is None else (found[-1].start + 1, before)


async def _built(
    brokers: Brokers, market: Market, interval: int, since: int | None, limit: int
) -> tuple[Listed[Candle], bool]:
    tape = Tape(brokers, market)
    trades = await tape.intervals(interval, since, limit)
    starts = sorted(trades)[-limit:] if since is None else sorted(trades)[:limit]
    candles = (views.candle(start, [it[2:] for it in sorted(trades[start])]) for start in starts)
    is_away = tape.chain.history_away or bool(tape.away)
    is_cut = tape.chain.is_cut or is_away or len(trades) > limit
    return Listed(candles, tape.chain.in_doubt, is_away), is_cut


async def read_ticker(brokers: Brokers, market: Market) -> Ticker:
    def use(read: Read) -> Ticker:
        it = read.reading(group := market.base.group, r.TickerQuery(market.number), r.Ticker)
        last = None if it.last is None else market.price.show(it.last)
        day = _shown(market, it.day) if it.day else None
        cost = market.cost.show(it.day.value if it.day else 0)
        return Ticker(
            market.symbol, read.times[group], last, day, cost, it.is_whole, read.in_doubt[group]
        )

    return await brokers.read("/v1/ticker", {"market": market.key}, use)


def _shown(market: Market, it: r.Candle) -> Candle:
    open, high, low, close = map(market.price.show, (it.open, it.high, it.low, it.close))
    return Candle(it.start, open, high, low, close, market.size.show(it.lots))
