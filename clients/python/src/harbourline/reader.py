"""Reads and streams, which need no key."""

import asyncio
import re
from collections.abc import AsyncGenerator, AsyncIterator, Sequence
from contextlib import aclosing
from functools import partial
from typing import Self, TypeVar

from . import records as r
from . import views
from .books import MOST_LEVELS, read_book, watch_book
from .brokers import Brokers, Read
from .chains import AccountChain, DepthChain
from .errors import BadRequest, Forged
from .fills import certify
from .keys import parse_key
from .network import Asset, Market, Network
from .results import Balance, Candle, Change, Order, OrderBook, PublicTrade, Trade
from .steps import FillCertificate
from .wire import Id, Ref, Side

T = TypeVar("T", Trade, PublicTrade)
_ORDERS_PAGE = 1000
_CLAIMS_PAGE = 100
_UNIT_MS = {"s": 1000, "m": 60_000, "h": 3_600_000, "d": 86_400_000}


class Reader:
    """Verified reads of the markets and of one account.

    A call waits `patience` seconds for a broker before it also asks the next, and gives up after
    `timeout` seconds. Use it with `async with`, or call `close`.
    """

    def __init__(
        self,
        network: Network,
        brokers: Sequence[str],
        *,
        account: str | None = None,
        timeout: float = 30.0,
        patience: float = 1.0,
    ) -> None:
        self.network = network
        self._brokers = Brokers(network, brokers, timeout, patience)
        self._account = None if account is None else parse_key(account)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._brokers.close()

    @property
    def markets(self) -> dict[str, Market]:
        return {market.symbol: market for market in self.network.markets}

    @property
    def _owner(self) -> bytes:
        if self._account is None:
            raise BadRequest("this call needs a Reader that was given an account")
        return self._account

    def _assets(self, symbols: Sequence[str] | None) -> list[Asset]:
        if symbols is None:
            return self.network.assets
        if isinstance(symbols, str) or not symbols:
            raise BadRequest("assets must be a list of one or more symbols")
        return list(dict.fromkeys(map(self.network.asset, symbols)))

    def _action_id(self, text: str) -> Id:
        id = Id.parse(text)
        if id.group >= len(self.network.assets):
            raise BadRequest(f"{text} is not an id of this network")
        return id

    async def fetch_balance(self, assets: Sequence[str] | None = None) -> dict[str, Balance]:
        """Balances by symbol, in `assets` or in all."""
        chosen, query = self._assets(assets), r.BalancesQuery((self._owner,))

        def balance(read: Read, asset: Asset) -> Balance:
            held = read.reading(asset.group, query, r.Balances).holdings[0]
            return views.balance(asset, held, read.times[asset.group])

        return await self._brokers.read(
            "/v1/balances",
            {"accounts": self._owner.hex(), "assets": ",".join(a.symbol for a in chosen)},
            lambda read: {asset.symbol: balance(read, asset) for asset in chosen},
        )

    async def fetch_order_book(self, symbol: str, limit: int = 100) -> OrderBook:
        """The best `limit` levels of each half, up to 1,000."""
        market = self.network.market(symbol)
        return views.order_book(market, *await read_book(self._brokers, market, _levels(limit)))

    async def fetch_open_orders(self, symbol: str | None = None) -> list[Order]:
        """Every open order. Each thousand is a read of its own."""
        market = None if symbol is None else self.network.market(symbol)
        assets = [market.base, market.quote] if market else self.network.assets
        lists = await asyncio.gather(*map(self._open_orders, assets))
        return [o for orders in lists for o in orders if not market or o.symbol == market.symbol]

    async def _open_orders(self, asset: Asset) -> list[Order]:
        def use(after: Id | None, read: Read) -> list[Order]:
            query = r.OpenOrdersQuery(self._owner, after, _ORDERS_PAGE)
            page, now = read.reading(asset.group, query, r.OpenOrders), read.times[asset.group]
            return [
                views.order(self.network, o.id, o.limit, (o.filled, o.limit.lots - o.filled), now)
                for o in page.orders
            ]

        path, orders, after = f"/v1/accounts/{self._owner.hex()}/orders", list[Order](), None
        query: dict[str, str | int] = {"asset": asset.symbol, "limit": _ORDERS_PAGE}
        while True:
            page = await self._brokers.read(path, query, partial(use, after))
            orders += page
            if len(page) < _ORDERS_PAGE:
                return orders
            query["after"], after = page[-1].id, Id.parse(page[-1].id)

    async def fetch_fate(self, id: str) -> r.Fate:
        """What has become of an action. The ledger forgets one 20 s after it is over."""
        action = self._action_id(id)
        return await self._brokers.read(
            f"/v1/actions/{action}",
            {},
            lambda read: read.reading(action.group, r.FateQuery(action), r.FateReading).fate,
        )

    async def fetch_claims(self, offer: str) -> list[r.Claimed]:
        """Every result of a claim on an offer, oldest first (C1); none once it is gone."""
        id = self._action_id(offer)
        fate, claims = await self.fetch_fate(offer), list[r.Claimed]()
        at = fate.open.last_claim if isinstance(fate, r.Answered) and fate.open else None

        def use(first: Ref, read: Read) -> list[r.Claimed]:
            page, at = [read.evidence.get(first, r.Claimed)], first
            while (before := page[-1].previous) is not None:
                if (before.height, before.index) >= (at.height, at.index):
                    raise Forged("the claims do not lead backward")
                if (at := before) not in read.evidence.records:
                    break
                page.append(read.evidence.get(at, r.Claimed))
            if any(claim.offer != id for claim in page):
                raise Forged("a claim is on another offer")
            return page

        while at is not None:
            # The offer may go meanwhile, and the broker then searches down from this height.
            query = {"height": at.height, "limit": _CLAIMS_PAGE}
            claims += await self._brokers.read(f"/v1/offers/{id}/claims", query, partial(use, at))
            at = claims[-1].previous
        return claims[::-1]

    async def match(self, symbol: str, buy: str, sell: str) -> bool:
        """Hints that two resting offers cross (M1), and says whether that opened a fill."""
        market = self.network.market(symbol)
        home, query = (
            min(market.base.group, market.quote.group),
            r.BookQuery(market.number, None, 0),
        )
        offers = {"buy": str(self._action_id(buy)), "sell": str(self._action_id(sell))}
        return await self._brokers.read(
            "/v1/matches",
            {},
            lambda read: read.reading(home, query, r.MatchReading).opened,
            {"market": market.symbol, **offers},
        )

    async def fetch_fill(self, place: str) -> FillCertificate:
        """The certificate of the fill at a trade's `place`."""
        at = Ref.parse(place)
        return await self._brokers.read(
            f"/v1/records/{at}", {}, lambda read: certify(read.evidence, at)
        )

    async def fetch_history(
        self, asset: str, *, certificates: bool = False
    ) -> AsyncGenerator[Change, None]:
        """The account's changes in one asset, newest first, with none left out."""
        chain = AccountChain(self._brokers, self.network.asset(asset), self._owner, certificates)
        async for link in chain.backward():
            yield link.value.change

    async def fetch_my_trades(
        self, symbol: str, since: int | None = None, limit: int = 100, *, certificates: bool = False
    ) -> list[Trade]:
        """The account's last `limit` trades, or its first from `since`, oldest first."""
        market = self.network.market(symbol)
        batches = (
            (change.balance.timestamp, [t for t in change.trades if t.symbol == market.symbol])
            async for change in self.fetch_history(market.base.symbol, certificates=certificates)
        )
        return await _window(batches, since, limit)

    async def fetch_trades(
        self, symbol: str, since: int | None = None, limit: int = 100
    ) -> list[PublicTrade]:
        """The market's last `limit` trades, or its first from `since`, oldest first."""
        market = self.network.market(symbol)
        batches = (
            (link.timestamp, views.public_trades(market, link.value, link.timestamp))
            async for link in DepthChain(self._brokers, market, Side.SELL).backward()
        )
        return await _window(batches, since, limit)

    async def fetch_ohlcv(
        self, symbol: str, timeframe: str = "1m", since: int | None = None, limit: int = 100
    ) -> list[Candle]:
        """Candles built here from verified trades, oldest first. An empty interval has none."""
        market, parts = self.network.market(symbol), re.fullmatch(r"([1-9]\d{0,5})(.)", timeframe)
        if not parts or parts[2] not in _UNIT_MS or limit < 1:
            raise BadRequest("a timeframe is like 30s, 1m, 4h or 1d, and a limit is 1 or more")
        interval, trades = int(parts[1]) * _UNIT_MS[parts[2]], dict[int, list[r.Print]]()
        async for link in DepthChain(self._brokers, market, Side.SELL).backward():
            start = link.timestamp - link.timestamp % interval
            is_full = len(trades) == limit and start not in trades
            if is_full if since is None else start < since:
                break
            if link.value.trades:
                trades.setdefault(start, []).extend(reversed(link.value.trades))
        return [views.candle(market, at, trades[at][::-1]) for at in sorted(trades)[:limit]]

    def watch_order_book(self, symbol: str, limit: int = 100) -> AsyncGenerator[OrderBook, None]:
        """The book now, and after it changes. A slow reader gets the newest state."""
        return watch_book(self._brokers, self.network.market(symbol), _levels(limit))

    async def watch_trades(
        self, symbol: str, after: int | None = None
    ) -> AsyncGenerator[list[PublicTrade], None]:
        """The market's trades from now, or after a `sequence`: one list for each number."""
        market = self.network.market(symbol)
        async with aclosing(DepthChain(self._brokers, market, Side.SELL).forward(after)) as links:
            async for link in links:
                if link.value.trades:
                    yield views.public_trades(market, link.value, link.timestamp)

    async def watch_account(
        self, asset: str, after: int | None = None
    ) -> AsyncGenerator[Change, None]:
        """Every change in one asset from now, or after a balance's `sequence`."""
        chain = AccountChain(self._brokers, self.network.asset(asset), self._owner)
        async with aclosing(chain.forward(after)) as links:
            async for link in links:
                yield link.value.change

    async def watch_balance(self, asset: str) -> AsyncGenerator[Balance, None]:
        """The balance now, and after each change."""
        (first,) = (await self.fetch_balance([asset])).values()
        yield first
        async with aclosing(self.watch_account(asset, first.sequence)) as changes:
            async for change in changes:
                yield change.balance

    async def watch_my_trades(
        self, symbol: str, after: int | None = None
    ) -> AsyncGenerator[Trade, None]:
        """The account's trades from now, or after a `sequence` of the base asset's balance."""
        market = self.network.market(symbol)
        async with aclosing(self.watch_account(market.base.symbol, after)) as changes:
            async for change in changes:
                for trade in change.trades:
                    if trade.symbol == market.symbol:
                        yield trade


def _levels(limit: int) -> int:
    if not 1 <= limit <= MOST_LEVELS:
        raise BadRequest(f"limit must be from 1 to {MOST_LEVELS}")
    return limit


async def _window(
    batches: AsyncIterator[tuple[int, list[T]]], since: int | None, limit: int
) -> list[T]:
    """Takes timed batches, newest first, only as far back as it needs."""
    if limit < 1:
        raise BadRequest("limit must be 1 or more")
    found: list[T] = []
    async for timestamp, batch in batches:
        if since is not None and timestamp < since:
            break
        found += reversed(batch)
        if since is None and len(found) >= limit:
            return found[:limit][::-1]
    return found[::-1][:limit]
