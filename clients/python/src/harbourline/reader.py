"""Reads and streams. Those of markets need no key."""

from __future__ import annotations

import asyncio
from collections.abc import AsyncGenerator, Sequence
from contextlib import aclosing, suppress
from dataclasses import replace
from typing import TYPE_CHECKING, Literal, Self, cast

from . import views
from ._native import checksummed
from .clock import Instant
from .core import Core, Json, Route, log
from .errors import (
    BadRequest,
    Forgotten,
    HistoryEnds,
    MarketReplaced,
    NotKept,
    OrderForgotten,
    OrderNotFound,
    Unavailable,
)
from .keys import Key
from .network import Market, Network
from .results import (
    Balance,
    BareOrder,
    Candle,
    Certificate,
    Change,
    Claim,
    Fate,
    FillTrade,
    Grant,
    Listed,
    Order,
    OrderBook,
    Proof,
    PublicTrade,
    Receipt,
    Ticker,
    Trade,
)

if TYPE_CHECKING:
    from . import calls

_MOST_LEVELS = 1000


class Reader:
    """Verified reads of the markets and of one account.

    A private account takes `key`: its owner's, or one that the owner has granted. A call gives up
    after `timeout` seconds. Use it with `async with`, or call `close`.
    """

    def __init__(
        self,
        network: Network,
        brokers: Sequence[str],
        *,
        account: str | None = None,
        key: Key | None = None,
        timeout: float = 30.0,
    ) -> None:
        self.network, self._key, self._left_out = network, key, dict[bool, list[str]]()
        account = key.public if key and account is None else account
        self._account = None if account is None else checksummed(account)
        self._retiring: set[asyncio.Task[None]] = set()
        self._connect(brokers)
        self._set_timeout(timeout)

    def _connect(self, brokers: Sequence[str]) -> None:
        self._core = Core(self.network, brokers, self._key)
        self._reads = self._core.calls(lambda: self._manner)

    def _set_timeout(self, timeout: float) -> None:
        if not 0 < timeout < 10**9:
            raise BadRequest("timeout must be a number of seconds above 0")
        self._timeout, key = timeout, self._key and self._key.public
        self._manner: Json = {"key": key, "account": self._account, "timeoutMs": 1000 * timeout}

    def _since(self, began: Instant | None) -> calls.Calls:
        """For a stream that is to miss nothing since a moment of this program."""
        if began is None:
            return self._reads
        seen = {"heights": began.heights}
        return self._core.calls(lambda: self._manner | seen | {"agoMs": began.elapsed()})

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        for task in self._retiring:
            task.cancel()
        await asyncio.gather(self._core.close(), *self._retiring, return_exceptions=True)

    def configure(self, brokers: Sequence[str], timeout: float, route: Route) -> None:
        """Changes how later calls reach the network. Other `brokers` end the open streams."""
        self._set_timeout(timeout)
        if tuple(brokers) != (old := self._core).urls:
            self._connect(brokers)
            with suppress(RuntimeError):
                self._retiring.add(asyncio.get_running_loop().create_task(old.close_when_idle()))
        self._core.reroute(route)

    @property
    def markets(self) -> dict[str, Market]:
        return {market.symbol: market for market in self.network.markets}

    @property
    def left_out(self) -> list[str]:
        """The new assets that calls over all have left out, since this key has no grant there."""
        return sorted({symbol for each in self._left_out.values() for symbol in each})

    def _note_left_out(self, symbols: list[str], is_action: bool = False) -> None:
        for symbol in set(symbols).difference(self.left_out):
            log.warning("%s is left out, since this key has no grant there", symbol)
        self._left_out[is_action] = symbols
        # A grant to read may not let it act, but one that is missing lets it do neither.
        self._left_out[not is_action] = [
            it for it in self._left_out.get(not is_action, []) if it in symbols
        ]

    async def load_markets(self) -> dict[str, Market]:
        """Asks what has been listed, halted or delisted. It raises only if no group answers."""
        self.network._learn(await self._reads.loadMarkets({}))
        return self.markets

    async def fetch_balance(self, assets: Sequence[str] | None = None) -> dict[str, Balance]:
        """Balances by symbol, in `assets` or in all, as they all stood at one moment."""
        told = await self._reads.fetchBalance({"assets": symbols(assets)})
        if assets is None:
            self._note_left_out(told["leftOut"])
        doubts, is_whole = told["inDoubt"], told["isConsistent"]
        each = told["assets"].items()
        return {name: views.balance(it | {"inDoubt": doubts}, is_whole) for name, it in each}

    async def fetch_order_book(self, symbol: str, limit: int = 100) -> OrderBook:
        """The best `limit` levels of each half, up to 1,000."""
        return views.book(await self._reads.fetchOrderBook(_book_query(symbol, limit)))

    async def fetch_open_orders(
        self, symbol: str | None = None, since: int | None = None, limit: int | None = None
    ) -> Listed[Order]:
        """Every open order, the last `limit`, or the first from `since`, oldest first.

        An order that is off the book may still trade in the fills `in_doubt`.
        A page by `since` goes on to the end of its last millisecond.
        """
        if limit is not None and limit < 1:
            raise BadRequest("limit must be 1 or more")
        told = await self._reads.fetchOpenOrders({"market": symbol})
        if symbol is None:
            self._note_left_out(told["leftOut"])
        found = [it for it in told["orders"] if it["placedAt"] >= (since or 0)]
        if limit and len(found) > limit:
            last = found[limit - 1]["placedAt"]
            found = (
                found[-limit:] if since is None else [it for it in found if it["placedAt"] <= last]
            )
        return views.listed([*map(views.order, found)], told, has_start=False)

    async def fetch_open_orders_by_id(self, ids: Sequence[str]) -> list[Order]:
        """Those of `ids` that are open."""
        found = await self._reads.fetchOpenOrdersById({"ids": [*dict.fromkeys(ids)]})
        return [views.order(it) for it in found if it]

    async def fetch_order(self, id: str, symbol: str | None = None) -> Order:
        """An order as it is now. One that has ended is worked out from the account's history.

        For a sweep it is the leg in `symbol`, or else the first that its home paid for.
        It waits for an order that may yet be placed, so `OrderNotFound` is final.
        The id of a retry under a client id gives the order of its first try. Once nobody can
        tell whether an id with no order was a retry's, it raises `OrderForgotten`.
        """
        try:
            told = await self._reads.fetchOrder({"id": id, "market": symbol, "quick": True})
        except Forgotten as error:
            raise OrderForgotten(str(error)) from None
        return views.order(told)

    async def fetch_orders(
        self, symbol: str, since: int | None = None, limit: int = 100, *, ended: bool = False
    ) -> Listed[Order]:
        """The last `limit` orders placed, or the first from `since`, oldest first."""
        page = await self._reads.fetchOrders(
            {"market": symbol, "since": _time(since), "limit": _limit(limit), "ended": ended}
        )
        return views.listed([*map(views.order, page["orders"])], page, since is not None)

    async def fetch_trade_times(self, orders: Sequence[Order]) -> list[Order]:
        """The same orders, since every trade comes with its time."""
        return [*orders]

    async def fetch_trading_keys(self, assets: Sequence[str] | None = None) -> dict[str, list[str]]:
        """The keys that may trade for the account, by asset."""
        return await self._reads.fetchTradingKeys({"assets": symbols(assets)})

    async def fetch_viewing_keys(self, assets: Sequence[str] | None = None) -> dict[str, list[str]]:
        """The keys that may only read it."""
        return await self._reads.fetchViewingKeys({"assets": symbols(assets)})

    async def fetch_grants(self, assets: Sequence[str] | None = None) -> dict[str, list[Grant]]:
        """Each key's rights, by asset. One that has expired is listed until it is revoked."""
        named: calls.InAssets = {"assets": symbols(assets)}
        grants, each = await asyncio.gather(
            self._reads.fetchGrants(named), self._reads.fetchTradingKeys(named)
        )
        return {name: [views.grant(it) for it in grants if it["asset"] == name] for name in each}

    async def fetch_fate(self, id: str) -> Fate:
        """What has become of an action. The ledger forgets one 20 s after it is over."""
        return views.fate(await self._reads.fetchFate({"id": id}))

    async def fetch_claims(self, offer: str) -> list[Claim]:
        """Every result of a claim on an offer, oldest first."""
        return [*map(views.claim, await self._reads.fetchClaims({"id": offer}))]

    async def match(self, symbol: str, buy: str, sell: str) -> bool:
        """Hints that two resting offers cross, and says whether that opened a fill."""
        return await self._reads.match({"market": symbol, "buy": buy, "sell": sell})

    async def fetch_fill(self, place: str) -> Certificate:
        """The certificate of the fill at a trade's `place`.

        A maker gets only its own share of a fill with other makers.
        """
        try:
            return Certificate((await self._reads.fetchFill({"place": place}))["file"])
        except OrderNotFound as error:
            raise NotKept(str(error)) from None

    async def _certified(self, trades: Sequence[Trade]) -> list[Trade]:
        async def certificate(place: str) -> Certificate | None:
            with suppress(HistoryEnds):
                return await self.fetch_fill(place)
            return None

        places = [*{it.place for it in trades}]
        found = dict(zip(places, await asyncio.gather(*map(certificate, places)), strict=True))
        return [replace(it, certificate=found[it.place]) for it in trades]

    async def fetch_order_trades(self, order: Order) -> AsyncGenerator[Trade, None]:
        """An order's trades so far. It raises `Unavailable` if a fill in doubt may have more."""
        own = {it.id: it for it in order.trades}
        traded = sum(it.amount for it in order.trades)
        if order.status == "open" or traded + order.counted != order.filled:
            read = map(views.trade, await self._reads.fetchOrderTrades({"id": order.id}))
            own |= {
                it.id: it
                for it in read
                if (it.symbol, it.side) == (order.symbol, order.side) and it.id not in own
            }
        for trade in own.values():
            yield trade

    async def fetch_receipt(self, id: str) -> Receipt:
        """An order's escrow receipt. Raises `NotKept` if history has none."""
        if told := await self._reads.fetchReceipt({"id": id}):
            return views.receipt(told)
        raise NotKept(f"history has no receipt of {id}")

    async def prove(
        self, kind: Literal["limit", "claims", "cancel"], order: str, claimant: str | None = None
    ) -> Proof:
        """Proof that an order kept to its limit, of the claims on it, or of what its cancel met."""
        if claimant and kind != "claims":
            raise BadRequest("only a proof of claims takes a claimant")
        told = await self._reads.prove({"kind": kind, "order": order, "claimant": claimant})
        return views.proof(kind, told)

    async def confirm_certificate(self, certificate: Certificate) -> list[FillTrade]:
        """As `verify_certificate`, but asks who the members are now, and adds their word to it."""
        told = await self._reads.confirmCertificate({"text": certificate.text})
        certificate.text = told["file"]
        return [*map(views.fill_trade, told["trades"])]

    async def fetch_history(
        self, asset: str, *, certificates: bool = False
    ) -> AsyncGenerator[Change, None]:
        """The account's changes in one asset, newest first, with none left out.

        The newest one's balance names the fills in doubt.
        """
        query: calls.HistoryQuery = {"asset": asset, "limit": 64}
        while True:
            page = await self._reads.fetchHistory(query)
            if (doubts := tuple(page["inDoubt"])) and not page["changes"]:
                raise Unavailable(f"there was no change, unless by the fills in doubt {doubts}")
            for told in page["changes"]:
                change = views.change(told)
                if certificates:
                    change = replace(change, trades=tuple(await self._certified(change.trades)))
                yield change
            if page["earlier"] is None:
                return
            query["before"] = page["earlier"]

    async def fetch_my_trades(
        self,
        symbol: str,
        since: int | None = None,
        limit: int = 100,
        *,
        after: int | str | None = None,
        certificates: bool = False,
    ) -> Listed[Trade]:
        """The account's last `limit` trades, or its first from `since` or `after`, oldest first.

        To page, pass the last trade's `cursor` as `after`. Such pages are in the order of settling.
        Other lists are by time. They end at their `before`, and a page by `since` runs past `limit`
        to the end of its last millisecond, so a poll from the last time skips no trade.
        `certificates` is slower.
        """
        page = await self._reads.fetchMyTrades(_page_query(symbol, since, limit, after))
        trades = [*map(views.trade, page["trades"])]
        trades = await self._certified(trades) if certificates else trades
        return views.listed(trades, page, (since, after) != (None, None), page["until"])

    async def fetch_trades(
        self,
        symbol: str,
        since: int | None = None,
        limit: int = 100,
        *,
        after: int | str | None = None,
    ) -> Listed[PublicTrade]:
        """The market's last `limit` trades, or its first from `since` or `after`, oldest first."""
        query = cast("calls.TapeQuery", _page_query(symbol, since, limit, after))
        page = await self._reads.fetchTrades(query)
        trades = [*map(views.public_trade, page["trades"])]
        return views.listed(trades, page, (since, after) != (None, None), page["until"])

    async def fetch_last_trade(self, symbol: str) -> PublicTrade | None:
        """`None` if kept history has none, and `HistoryAway` if a member that is away may have it.

        A search that outlasts `timeout` raises `Unavailable`, and the next call goes on with it.
        """
        told = await self._reads.fetchLastTrade({"market": symbol})
        if (doubts := tuple(told["inDoubt"])) and not told["trade"]:
            raise Unavailable(f"there was no trade, unless in the fills in doubt {doubts}")
        return views.public_trade(told["trade"], doubts) if told["trade"] else None

    async def fetch_ticker(self, symbol: str) -> Ticker:
        """The last price, and the sums of the last 24 hours."""
        return views.ticker(await self._reads.fetchTicker({"market": symbol, "withoutBook": True}))

    async def fetch_ohlcv(
        self, symbol: str, timeframe: str = "1m", since: int | None = None, limit: int = 100
    ) -> Listed[Candle]:
        """The last `limit` candles, or the first from `since`. An empty interval has none."""
        page = await self._reads.fetchOhlcv(
            {
                "market": symbol,
                "timeframe": timeframe,
                "since": _time(since),
                "limit": _limit(limit),
            }
        )
        return views.listed([*map(views.candle, page["candles"])], page, since is not None)

    async def watch_order_book(
        self, symbol: str, limit: int = 100
    ) -> AsyncGenerator[OrderBook, None]:
        """The book now, and after it changes. A slow reader gets the newest state."""
        while True:
            with suppress(MarketReplaced):
                async with aclosing(
                    self._reads.watchOrderBook(_book_query(symbol, limit))
                ) as books:
                    async for book in books:
                        yield views.book(book)

    def watch_trades(
        self, symbol: str, after: int | str | None = None, *, began: Instant | None = None
    ) -> AsyncGenerator[list[PublicTrade], None]:
        """The market's trades after a `sequence`, or else since a moment of this program, or now.

        There is one list for each number.
        """

        async def lists(began: Instant | None) -> AsyncGenerator[list[PublicTrade], None]:
            found = list[PublicTrade]()
            stream = self._since(began).watchTrades({"market": symbol, "after": _cursor(after)})
            async with aclosing(stream):
                async for trade in stream:
                    found.append(views.public_trade(trade))
                    if trade["endsSequence"]:
                        yield found
                        found = []

        return lists(began or self._core.now())

    async def watch_account(
        self, asset: str, after: int | None = None
    ) -> AsyncGenerator[Change, None]:
        """Every change in one asset from now, or after a balance's `sequence`."""
        async with aclosing(self._reads.watchAccount({"asset": asset, "after": after})) as changes:
            async for change in changes:
                yield views.change(change)

    async def watch_balance(
        self, asset: str, after: int | None = None
    ) -> AsyncGenerator[Balance, None]:
        """The balance now, after each change, and whenever its `in_doubt` changes.

        Given a balance's `sequence`, it starts with the change after that.
        """
        async with aclosing(self._reads.watchBalance({"asset": asset, "after": after})) as balances:
            async for balance in balances:
                yield views.balance(balance)

    async def watch_orders(
        self, symbol: str | None = None, after: str | None = None, *, began: Instant | None = None
    ) -> AsyncGenerator[Order | BareOrder, None]:
        """Each of the account's orders whenever it is placed, trades or ends.

        It starts from now, or `after` an order's `cursor` or an error's `resume`.
        One that is older than kept history lists no trades, and may come as a `BareOrder`.
        """
        stream = self._since(began).watchOrders({"market": symbol, "after": after})
        async with aclosing(stream) as orders:
            async for told in orders:
                if "side" not in told:
                    yield views.bare_order(told)
                    continue
                it = cast("calls.Order", told)
                # An order that may rest is on offer only from its answer.
                is_arriving = it["status"] == "pending" and it["timeInForce"] in (
                    "gtc",
                    "post_only",
                )
                if it["trades"] or not is_arriving:
                    yield views.order(it)

    async def watch_my_trades(
        self,
        symbol: str,
        after: int | str | None = None,
        *,
        since: int | None = None,
        began: Instant | None = None,
    ) -> AsyncGenerator[Trade, None]:
        """The account's trades from now, or after a trade's `cursor` or the base's `sequence`.

        It can also start at a time, or at a moment of this program.
        """
        query: calls.TradeWatch = {"market": symbol, "after": _cursor(after), "since": _time(since)}
        async with aclosing(self._since(began).watchMyTrades(query)) as trades:
            async for trade in trades:
                yield views.trade(trade)


def symbols(assets: Sequence[str] | None) -> list[str] | None:
    if isinstance(assets, str):
        raise BadRequest("assets must be a list of one or more symbols")
    return None if assets is None else [*assets]


def _time(since: int | None) -> int | None:
    """CCXT's programs may give a float, or a time before 1970."""
    return None if since is None else min(max(int(since), 0), 2**53)


def _cursor(after: int | str | None) -> str | None:
    return None if after is None else str(after)


def _book_query(symbol: str, limit: int) -> calls.BookQuery:
    if not 1 <= limit <= _MOST_LEVELS:
        raise BadRequest(f"limit must be from 1 to {_MOST_LEVELS}")
    return {"market": symbol, "limit": limit}


def _page_query(
    symbol: str, since: int | None, limit: int, after: int | str | None
) -> calls.TradeQuery:
    start: calls.TradeQuery = {"since": _time(since), "after": _cursor(after)}
    return start | {"market": symbol, "limit": _limit(limit), "byTime": True}


def _limit(limit: int) -> int:
    """Programs ask for all with `sys.maxsize`, and the core counts in 32 bits."""
    return min(limit, 2**31 - 1) if isinstance(limit, int) else limit
