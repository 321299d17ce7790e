"""CCXT's `watch_*` calls."""

import asyncio
from collections.abc import AsyncGenerator, Hashable
from contextlib import aclosing
from dataclasses import replace
from typing import Any, TypeVar

from ..clock import Instant
from ..errors import HarbourlineError, NotKept
from ..results import Balance, BareOrder, Change, Order, OrderBook, PublicTrade, Ticker, Trade
from .arguments import Params, accept
from .calls import Calls
from .feeds import Feed, Source
from .merging import merged
from .settings import Settings
from .structures import Json

T = TypeVar("T")
# Seconds between looks at an asset that the key may not read.
_ASK_AGAIN_AFTER = 2.0
_Start = tuple[int | None, object]


class Watches(Calls):
    def __init__(self, exchange: Any, settings: Settings) -> None:
        super().__init__(exchange, settings)
        self._feeds: dict[Hashable, Feed[Any]] = {}
        self._moved: Instant | None = None
        # The `since` and `after` that each market's `watch_my_trades` was last given.
        self._starts: dict[str, _Start] = {}
        # Trades do not settle in order of time, so only the `since` that starts a feed drops any.
        self._first_since: dict[Hashable, int | None] = {}

    async def retire(self, why: str) -> None:
        await asyncio.gather(*(feed.close(why) for feed in self._feeds.values()))
        await super().retire(why)

    def _move_watches(self) -> None:
        self._moved = Instant.now()
        for feed in self._feeds.values():
            feed.restart()

    async def _next(
        self,
        key: Hashable,
        source: Source[T],
        is_state: bool = False,
    ) -> list[T]:
        return await self._feeds.setdefault(key, Feed(source, is_state)).next()

    async def watch_order_book(
        self, symbol: str, limit: int | None = None, params: Params = None
    ) -> Any:
        accept(params)
        name, levels = self._market(symbol).symbol, limit or 100

        def books(_: OrderBook | None) -> AsyncGenerator[OrderBook, None]:
            return self._client.watch_order_book(name, levels)

        (book,) = await self._next(("book", name, levels), books, is_state=True)
        self._exchange.orderbooks[name] = self._show.book(book)
        return self._exchange.orderbooks[name]

    async def watch_ticker(self, symbol: str, params: Params = None) -> Any:
        accept(params)
        name = self._market(symbol).symbol
        (ticker,) = await self._next(("ticker", name), lambda _: self._tickers(name), is_state=True)
        self._exchange.tickers[name] = ticker
        return ticker

    async def _after_trades(self, daily: Ticker, began: Instant) -> AsyncGenerator[Ticker, None]:
        """The prices follow each trade, and the day's sums are read once a second at most.

        With no trades they are read each minute, since old ones leave the day. The day's first
        trade has them read at once, since there are none yet for its price to join.
        """
        read, is_behind, newest = began, False, 0
        streams = [self._client.watch_trades(daily.symbol, began=began), _no_trades()]
        async with aclosing(merged(streams)) as batches:
            async for trades in batches:
                before, is_behind = daily, is_behind or bool(trades)
                is_first = bool(trades) and daily.day is None
                if is_first or not read.is_within(1000 if is_behind else 60_000):
                    daily, read, is_behind = await self._daily(daily.symbol), Instant.now(), False
                for trade in trades:
                    # A read has every trade before it, and an older one may settle later.
                    if is_behind:
                        daily = _with_price(daily, trade, is_last=trade.timestamp >= newest)
                    newest = max(newest, trade.timestamp)
                if trades or replace(before, timestamp=daily.timestamp) != daily:
                    yield daily

    async def _tickers(self, symbol: str) -> AsyncGenerator[Any, None]:
        began = self._client._core.now()
        book, daily = None, await self._daily(symbol)
        streams: list[AsyncGenerator[Any, None]] = [
            self._client.watch_order_book(symbol, 1),
            self._after_trades(daily, began),
        ]
        async with aclosing(merged(streams)) as updates:
            async for update in updates:
                if isinstance(update, OrderBook):
                    book = update
                else:
                    daily = update
                if book:
                    yield self._show.ticker(book, daily)

    async def watch_trades(
        self, symbol: str, since: int | None = None, limit: int | None = None, params: Params = None
    ) -> Any:
        accept(params)
        name = self._market(symbol).symbol
        began = None if ("trades", name) in self._feeds else self._client._core.now()
        after: str | None = None

        async def trades(_: list[PublicTrade] | None) -> AsyncGenerator[list[PublicTrade], None]:
            nonlocal after
            try:
                async with aclosing(self._client.watch_trades(name, after, began=began)) as stream:
                    async for batch in stream:
                        after = batch[-1].cursor
                        yield batch
            except HarbourlineError as error:
                after = error.resume or after
                raise

        since = self._first_since.setdefault(("trades", name), since)
        batches = await self._next(("trades", name), trades)
        return _from(since, [self._show.trade(trade) for batch in batches for trade in batch])

    async def watch_my_trades(
        self,
        symbol: str | None = None,
        since: int | None = None,
        limit: int | None = None,
        params: Params = None,
    ) -> Any:
        """A call may give `since`, or a trade's cursor as `after`, to start in the past."""
        name, after = self._market(symbol).symbol, accept(params, "after").get("after")
        feed, before = self._feeds.get(("mine", name)), self._starts.get(name, (None, None))
        moves = feed is not None and _moves(feed, before, (since, after))
        began, start = self._client._core.now() if moves or not feed else None, after

        async def trades(_: Trade | None) -> AsyncGenerator[Trade, None]:
            nonlocal start
            stream = self._reader.watch_my_trades(name, start, since=since, began=began)
            try:
                async with aclosing(stream):
                    async for trade in stream:
                        start = trade.cursor
                        yield trade
            except HarbourlineError as error:
                start = error.resume or start
                raise

        if feed and moves:
            feed.start_over(trades)
            self._first_since["mine", name] = since
        self._starts[name] = since, before[1] if after is None else after
        first = self._first_since.setdefault(("mine", name), since)
        return _from(first, [*map(self._show.trade, await self._next(("mine", name), trades))])

    async def watch_orders(
        self,
        symbol: str | None = None,
        since: int | None = None,
        limit: int | None = None,
        params: Params = None,
    ) -> Any:
        accept(params)
        name = self._symbol(symbol)
        since = self._first_since.setdefault(("orders", name), since)

        after: str | None = None

        async def changes(_: object) -> AsyncGenerator[Order | BareOrder, None]:
            nonlocal after
            moved = self._moved if self._moved and self._moved.is_within(1000) else None
            try:
                async with aclosing(self._reader.watch_orders(name, after, began=moved)) as stream:
                    async for order in stream:
                        after = order.cursor
                        yield order
            except HarbourlineError as error:
                # Its caller is told that this history is gone, and the next call starts from now.
                after = None if isinstance(error, NotKept) else error.resume or after
                raise

        orders = await self._next(("orders", name), changes)
        return _from(since, self._orders(orders), "lastUpdateTimestamp")

    async def watch_balance(self, params: Params = None) -> Any:
        assets = self._assets(params) or None
        key = ("balance", *(assets or ()))
        (balances,) = await self._next(key, lambda _: self._balances(assets), is_state=True)
        self._exchange.balance = self._show.balances(balances)
        return self._exchange.balance

    async def _balances(self, assets: list[str] | None) -> AsyncGenerator[dict[str, Balance], None]:
        """Each asset has its own stream, so a change prompts a read that shows all legs of it."""
        while True:
            yield (shown := await self._reader.fetch_balance(assets))
            followed = list(shown)
            streams: list[AsyncGenerator[Change | None, None]] = [
                self._reader.watch_account(code, held.sequence) for code, held in shown.items()
            ]
            streams += [] if assets else [self._other_balances(followed)]
            async with aclosing(merged(streams)) as changes:
                while change := await anext(changes):
                    if change.balance.sequence > shown[change.balance.asset].sequence:
                        yield (shown := await self._reader.fetch_balance(assets))

    async def _other_balances(self, followed: list[str]) -> AsyncGenerator[None, None]:
        """Says when an asset has joined, and the key may read it."""
        while True:
            await asyncio.sleep(_ASK_AGAIN_AFTER)
            known = (await self._reader._reads.fetchNetwork({}))["assets"]
            if len(known) == len(followed):
                continue
            if (await self._reader.fetch_balance()).keys() - followed:
                yield None


async def _no_trades() -> AsyncGenerator[list[PublicTrade], None]:
    """Wakes a reader of trades while none come."""
    while True:
        await asyncio.sleep(0.25)
        yield []


def _with_price(daily: Ticker, trade: PublicTrade, is_last: bool) -> Ticker:
    if day := daily.day:
        day = day._replace(high=max(day.high, trade.price), low=min(day.low, trade.price))
    return replace(daily, last=trade.price if is_last else daily.last, day=day)


def _moves(feed: Feed[Trade], before: _Start, now: _Start) -> bool:
    """Whether a call asks for another start. One that repeats its arguments goes on."""
    (since, after), given = now, feed.given
    if after not in (None, before[1], given and given.cursor):
        return True
    has_new_time = since not in (None, before[0])
    return (feed.is_stuck or has_new_time) if given is None else (feed.is_stuck and has_new_time)


def _from(since: int | None, rows: list[Json], time: str = "timestamp") -> list[Json]:
    """`limit` is not applied to updates, since a row that is dropped would never come again."""
    return [row for row in rows if row[time] is None or row[time] >= (since or 0)]
