"""Pages of trades that settle in another order than that of their times (S5)."""

import random
from collections.abc import AsyncGenerator
from decimal import Decimal
from typing import Any
from unittest.mock import AsyncMock, Mock

import pytest

from harbourline import paging, times, watermarks
from harbourline import records as r
from harbourline.chains import Link, Position
from harbourline.results import PublicTrade
from harbourline.wire import Side

LAG_MS, LEAD_MS, STEP_MS, LINKS = 70, 31, 10, 120


class Market:
    """A chain that grows, with trades dated from `LAG_MS` before their link to `LEAD_MS` after."""

    def __init__(self, seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
        self.random, self.settled = random.Random(seed), 0
        self.brokers, self.in_doubt, self.history_away = Mock(timeout=0), (), False
        self.links = [self._link(number) for number in range(1, LINKS + 1)]
        for module in (watermarks, paging, times):
            monkeypatch.setattr(module, "read_watermark", self.watermark)
        finish = AsyncMock(side_effect=lambda trades: trades)
        self.page = paging.Trades(Mock(), self, lambda link: link.value, finish).page

    def _link(self, number: int) -> Link[list[PublicTrade]]:
        now, one = 1000 + number * STEP_MS, Decimal(1)

        def trade(cursor: str) -> PublicTrade:
            time = now + self.random.randint(-LAG_MS, LEAD_MS)
            return PublicTrade(cursor, "", "", Side.BUY, one, one, time, "", number, cursor)

        trades = [trade(f"{number}-{n}") for n in range(self.random.randrange(4))]
        return Link(number, number, now, Position(number - 1, ""), trades)

    def trades(self, since: int = 0) -> list[PublicTrade]:
        return [it for link in self.links for it in link.value if it.timestamp >= since]

    def grow(self) -> None:
        self.settled = min(LINKS, self.settled + self.random.randrange(6))

    async def watermark(self, *_: Any) -> tuple[r.Watermark, bool]:
        coming = [it.timestamp for link in self.links[self.settled :] for it in link.value]
        return r.Watermark(min(coming, default=10**6), (r.Lead(LEAD_MS, 10**5),)), False

    async def backward(self, after: int, *_: Any) -> AsyncGenerator[Link[Any], None]:
        for link in reversed(self.links[after : self.settled]):
            yield link


@pytest.fixture(params=range(20))
def market(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> Market:
    return Market(request.param, monkeypatch)


async def test_a_poll_from_the_last_time_skips_no_trade(market: Market) -> None:
    market.settled = 20
    seen = [*await market.page(None, None, 3)]
    first = seen[0].timestamp + 1
    for _ in range(400):
        market.grow()
        seen += await market.page(seen[-1].timestamp + 1, None, 3)
    assert [it.timestamp for it in seen] == sorted(it.timestamp for it in seen)
    later = sorted(it.id for it in seen if it.timestamp >= first)
    assert later == sorted(it.id for it in market.trades(first))


async def test_any_cursor_of_a_page_by_time_leads_to_each_later_trade_once(market: Market) -> None:
    market.settled, since = 40, 1150
    page = await market.page(since, None, 12)
    seen = page[: market.random.randint(1, len(page))]
    for _ in range(400):
        market.grow()
        seen += await market.page(None, seen[-1].cursor, 3)
    wanted = sorted(it.id for it in seen if it.timestamp >= since)
    assert wanted == sorted(it.id for it in market.trades(since))


@pytest.mark.parametrize("since", [None, 1500])
async def test_a_candle_has_the_trades_of_its_time(market: Market, since: int | None) -> None:
    tape = times.Tape(Mock(), Mock(quote=Mock(group=1)))
    tape.chain, tape.of, market.settled = market, lambda link: link.value, LINKS
    found = await tape.intervals(100, since, 4)
    for start in sorted(found)[-4:] if since is None else range(since, 2200, 100):
        own = [it.timestamp for it in market.trades(start) if it.timestamp < start + 100]
        assert sorted(tick[0] for tick in found[start]) == sorted(own)
