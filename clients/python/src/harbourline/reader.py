"""Reads and streams. Those of markets need no key."""

import asyncio
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from contextlib import aclosing, suppress
from dataclasses import replace
from functools import partial
from typing import Self, TypeVar, get_args

from . import records as r
from .balances import read_balances
from .books import MOST_LEVELS, read_book, watch_book
from .brokers import FIRST_PAUSE, LONGEST_PAUSE, Brokers
from .candles import interval_of, read_candles, read_ticker
from .certificates import confirm_certificate, fetch_certificate, paged_trades
from .chains import AccountChain
from .clock import Instant
from .coverage import Coverage
from .errors import (
    BadRequest,
    Forged,
    HistoryAway,
    HistoryEnds,
    OrderForgotten,
    OrderNotFound,
    Private,
    Unavailable,
)
from .grants import Grant, grant_view
from .kept import back_to
from .keys import Key, parse_key
from .last_trade import LastTrade
from .listings import await_newcomers, every_asset, learn_markets, learning, look_up
from .my_trades import MyTrades
from .network import Asset, Market, Network, UnknownName
from .order_history import OrderHistory
from .order_pages import read_order_page
from .orders import read_open_orders, read_orders
from .paging import Cursor, Trades, page
from .placing import read_receipt
from .proofs import Proof, ProofKind, fetch_proof
from .reading import Read
from .results import (
    Balance,
    BareOrder,
    Candle,
    Change,
    Listed,
    Order,
    OrderBook,
    PublicTrade,
    Receipt,
    Ticker,
    Trade,
)
from .steps import FillCertificate
from .streams import Passed, follow, merged
from .successors import markets_from, watch_trades, while_named
from .times import Tape, with_trade_times
from .transport import Query, Route
from .watermarks import read_watermark, settled_from
from .wire import Id, Ref

T = TypeVar("T")

_CLAIMS_PAGE = 100


@learning
class Reader:
    """Verified reads of the markets and of one account.

    A private account takes `key`: its owner's, or one that the owner has granted.
    A call waits `patience` seconds for a broker before it also asks the next, and gives up after
    `timeout` seconds. Use it with `async with`, or call `close`.
    A redirect, or an answer of over 32 MiB or 500,000 JSON values, counts as a broker's failure.
    """

    def __init__(
        self,
        network: Network,
        brokers: Sequence[str],
        *,
        account: str | None = None,
        key: Key | None = None,
        timeout: float = 30.0,
        patience: float = 1.0,
    ) -> None:
        self.network = network
        self._brokers = Brokers(network, brokers, timeout, patience)
        account = key.public if key and account is None else account
        self._account = None if account is None else parse_key(account)
        self._last_trades: dict[int, LastTrade] = {}
        is_whole = not key or parse_key(key.public) == self._account
        self._reads, self._actions = (Coverage(self._brokers, is_whole) for _ in range(2))
        if key:
            self._brokers.read_as(key, self._account)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._brokers.close()

    def configure(self, brokers: Sequence[str], timeout: float, route: Route) -> None:
        """Changes the brokers, the timeout and the way to reach them, also for open streams."""
        self._brokers.configure(brokers, timeout)
        self._brokers.transport.route = route

    @property
    def markets(self) -> dict[str, Market]:
        return {market.symbol: market for market in self.network.markets}

    @property
    def left_out(self) -> list[str]:
        """The new assets that calls over all have left out, since this key has no grant there."""
        return sorted((self._reads.left_out | self._actions.left_out).values())

    @property
    def _owner(self) -> bytes:
        if self._account is None:
            raise BadRequest("this call needs a Reader that was given an account or a key")
        return self._account

    def _assets(self, symbols: Sequence[str] | None) -> list[Asset] | None:
        """`None` stands for all, which only the network can list."""
        if symbols is not None and (isinstance(symbols, str) or not symbols):
            raise BadRequest("assets must be a list of one or more symbols")
        return list(dict.fromkeys(map(self.network.asset, symbols))) if symbols else None

    def _assets_of(self, symbol: str | None) -> list[Asset] | None:
        market = None if symbol is None else self.network.market(symbol)
        return [market.base, market.quote] if market else None

    async def _in_each(
        self, assets: list[Asset] | None, read: Callable[[Asset], Awaitable[T]]
    ) -> list[T]:
        return await self._reads.run(assets, lambda all: asyncio.gather(*map(read, all)))

    def _action_id(self, text: str) -> Id:
        id = Id.parse(text)
        if id.group not in self.network.assets:
            raise UnknownName(f"{text} is not an id of this network")
        return id

    async def load_markets(self) -> dict[str, Market]:
        """Asks the network what has been listed, halted or delisted, and gives `markets`."""
        await self._brokers.learn_assets()
        await learn_markets(self._brokers, list(self.network.assets))
        return self.markets

    async def fetch_balance(self, assets: Sequence[str] | None = None) -> dict[str, Balance]:
        """Balances by symbol, in `assets` or in all, as they all stood at one moment."""

        async def read(held: list[Asset]) -> list[dict[str, Balance]]:
            return [await read_balances(self._brokers, self._owner, held)]

        balances, *of_newcomers = await self._reads.run(self._assets(assets), read)
        return await self.fetch_balance() if of_newcomers else balances

    async def fetch_order_book(self, symbol: str, limit: int = 100) -> OrderBook:
        """The best `limit` levels of each half, up to 1,000."""
        market = self.network.market(symbol)
        book = await read_book(self._brokers, market, _levels(limit))
        has_successor = not (book.bids or book.asks) and await look_up(self._brokers, symbol)
        return await self.fetch_order_book(symbol, limit) if has_successor else book

    async def fetch_open_orders(
        self, symbol: str | None = None, since: int | None = None, limit: int | None = None
    ) -> list[Order]:
        """Every open order, the last `limit`, or the first from `since`, oldest first."""
        market = None if symbol is None else self.network.market(symbol)
        read = partial(read_open_orders, self._brokers, self._owner)
        held = await self._in_each(self._assets_of(symbol), read)
        orders = (order for orders in held for order in orders)
        return page((o for o in orders if not market or o.symbol == market.symbol), since, limit)

    async def fetch_open_orders_by_id(self, ids: Sequence[str]) -> list[Order]:
        """Those of `ids` that are open. Several in one asset are picked from all of its orders."""
        by_group: dict[int, set[Id]] = {}
        for id in map(self._action_id, ids):
            by_group.setdefault(id.group, set()).add(id)

        async def read(asset: Asset, wanted: set[Id]) -> list[Order]:
            if len(wanted) == 1:
                return await read_orders(self._brokers, self._owner, asset, *wanted)
            held = await read_open_orders(self._brokers, self._owner, asset)
            return [order for order in held if Id.parse(order.id) in wanted]

        reads = (read(self.network.assets[group], wanted) for group, wanted in by_group.items())
        return [order for orders in await asyncio.gather(*reads) for order in orders]

    async def fetch_order(self, id: str, symbol: str | None = None) -> Order:
        """An order as it is now. One that has ended is worked out from the account's history.

        For a sweep it is the leg in `symbol`, or else the first that its home paid for.
        It waits for an order that may yet be placed, so `OrderNotFound` is final.
        The id of a retry under a client id gives the order of its first try. Once nobody can
        tell whether an id with no order was a retry's, it raises `OrderForgotten`.
        """
        order, began = self._action_id(id), Instant.now()
        market = None if symbol is None else self.network.market(symbol)
        asset = self.network.assets[order.group]
        fate: r.Fate = r.NotYet()
        while not (found := await self._orders_under(order, asset, market)):
            # History is read once more after the fate, since the order may have run between them.
            if not isinstance(fate, r.NotYet | r.Pending):
                if first := await self._first_try(order, fate):
                    return await self.fetch_order(first, symbol)
                raise OrderNotFound(f"this account has placed no order {id}")
            if not began.is_within(int(1000 * self._brokers.timeout)):
                raise Unavailable(f"{id} has not been placed, and still may be")
            fate = await self.fetch_fate(id)
            await asyncio.sleep(FIRST_PAUSE if isinstance(fate, r.NotYet | r.Pending) else 0)
        return (await self.fetch_trade_times(found[:1]))[0]

    async def _first_try(self, id: Id, fate: r.Fate) -> str | None:
        """The action that ran in place of `id`, which has placed nothing itself (O9)."""
        if isinstance(fate, r.Forgotten):
            raise OrderForgotten(f"{id} is no order, but if it had a client id, ask by that")
        if not isinstance(fate, r.Answered) or fate.open or fate.filled:
            return None
        at = fate.answer

        def use(read: Read) -> r.Record:
            if at not in read.evidence.records:
                raise Forged("the answer is left out")
            return read.evidence.records[at]

        match await self._brokers.read(f"/v1/records/{at}", {}, use):
            case r.Duplicate(same=True, owner=self._owner, first=first):
                return str(first)
        return None

    async def _orders_under(self, id: Id, asset: Asset, market: Market | None) -> list[Order]:
        held = await read_orders(self._brokers, self._owner, asset, id)
        return held or await OrderHistory(self._brokers, asset, self._owner).find(id, market)

    async def fetch_orders(
        self, symbol: str, since: int | None = None, limit: int = 100, *, ended: bool = False
    ) -> Listed[Order]:
        """The last `limit` orders placed, or the first from `since`, oldest first."""
        market = self.network.market(symbol)
        return await read_order_page(self._brokers, self._owner, market, since, limit, ended)

    async def fetch_trade_times(self, orders: Sequence[Order]) -> list[Order]:
        """The same orders, with the times that purchases from before format 5 lack."""
        return await with_trade_times(self._brokers, self._owner, orders)

    async def fetch_trading_keys(self, assets: Sequence[str] | None = None) -> dict[str, list[str]]:
        """The keys that may trade for the account, by asset."""
        return await self._keys(r.KeysQuery(self._owner), {}, assets)

    async def fetch_viewing_keys(self, assets: Sequence[str] | None = None) -> dict[str, list[str]]:
        """The keys that may only read it."""
        return await self._keys(r.ViewingKeysQuery(self._owner), {"viewing": "true"}, assets)

    async def fetch_grants(self, assets: Sequence[str] | None = None) -> dict[str, list[Grant]]:
        """Each key's rights, by asset. One that has expired is listed until it is revoked."""
        query, path = r.GrantsQuery(self._owner), f"/v1/accounts/{self._owner.hex()}/grants"

        async def granted(asset: Asset) -> tuple[str, list[Grant]]:
            found = await self._brokers.read(
                path,
                {"asset": asset.symbol},
                lambda read: read.reading(asset.group, query, r.Grants),
            )
            return asset.symbol, [grant_view(asset, grant) for grant in found.grants]

        return dict(await self._in_each(self._assets(assets), granted))

    async def _keys(
        self, query: r.Query, kind: Query, assets: Sequence[str] | None
    ) -> dict[str, list[str]]:
        path = f"/v1/accounts/{self._owner.hex()}/keys"

        async def granted(asset: Asset) -> tuple[str, list[str]]:
            found = await self._brokers.read(
                path,
                {"asset": asset.symbol, **kind},
                lambda read: read.reading(asset.group, query, r.Keys),
            )
            return asset.symbol, [key.hex() for key in found.keys]

        return dict(await self._in_each(self._assets(assets), granted))

    async def fetch_fate(self, id: str) -> r.Fate:
        """What has become of an action. The ledger forgets one 20 s after it is over."""
        action = self._action_id(id)
        return await self._brokers.read(
            f"/v1/actions/{action}",
            {},
            lambda read: read.reading(action.group, r.FateQuery(action), r.FateReading).fate,
            group=action.group,
        )

    async def fetch_claims(self, offer: str) -> Listed[r.Claimed]:
        """Every result of a claim on an offer that is still kept, oldest first (C1)."""
        id = self._action_id(offer)
        fate, claims = await self.fetch_fate(offer), list[r.Claimed]()
        if isinstance(fate, r.NotYet | r.Never | r.Pending):
            return Listed([], ())
        if not (isinstance(fate, r.Answered) and fate.open):
            return Listed((await self.prove("claims", offer)).claims, ())
        at = fate.open.last_claim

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
            path = f"/v1/offers/{id}/claims"
            try:
                claims += await self._brokers.read(path, query, partial(use, at))
            except HistoryEnds as end:
                if not claims:
                    raise
                return Listed(claims[::-1], (), isinstance(end, HistoryAway))
            at = claims[-1].previous
        return Listed(claims[::-1], ())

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
            {"market": market.key, **offers},
        )

    async def fetch_fill(self, place: str) -> FillCertificate:
        """The certificate of the fill at a trade's `place`.

        A maker gets only its own share of a fill with other makers. If the other group has pruned
        the fill, this raises `Unavailable` after `timeout`.
        """
        return await fetch_certificate(self._brokers, Ref.parse(place), self._account)

    async def fetch_order_trades(self, order: Order) -> AsyncGenerator[Trade, None]:
        """The trades that an order made on arrival, also if its answer has only their `totals`."""
        for trade in order.trades:
            yield trade
        if order.totals:
            async for trade in paged_trades(self._brokers, self._owner, order):
                yield trade

    async def fetch_receipt(self, id: str) -> Receipt:
        """An order's escrow receipt. Raises `NotKept` if history has none."""
        return await read_receipt(self._brokers, self._action_id(id))

    async def prove(self, kind: ProofKind, order: str, claimant: str | None = None) -> Proof:
        """Proof that an order kept to its limit, of the claims on it, or of what its cancel met.

        Its `file` is for `harbourline verify`. For another's private order it `is_public`, and has
        `tape` in place of `trades`.
        """
        if kind not in get_args(ProofKind) or (claimant and kind != "claims"):
            raise BadRequest("a proof is of limit, claims or cancel; only claims takes a claimant")
        other = None if claimant is None else self._action_id(claimant)
        return await fetch_proof(self._brokers, kind, self._action_id(order), other)

    async def confirm_certificate(self, certificate: FillCertificate) -> None:
        """As `verify_certificate`, but asks who the members are now, and has them vouch for it."""
        await confirm_certificate(self._brokers, certificate)

    async def fetch_history(
        self, asset: str, *, certificates: bool = False
    ) -> AsyncGenerator[Change, None]:
        """The account's changes in one asset, newest first, with none left out.

        The newest one's balance names the fills in doubt.
        """
        chain = AccountChain(self._brokers, self.network.asset(asset), self._owner, certificates)
        is_first = True
        async for link in chain.backward():
            change = link.value.change
            if is_first:
                change = replace(change, balance=replace(change.balance, in_doubt=chain.in_doubt))
            is_first = False
            yield change
        if is_first and chain.in_doubt:
            raise Unavailable(f"there was no change, unless by the fills in doubt {chain.in_doubt}")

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
        `certificates` is slower. A purchase's `fee` is `None` once its quote's history is pruned.
        """
        market = self.network.market(symbol)
        mine = MyTrades(self._brokers, market, self._owner, certificates)
        with_fees = partial(mine.with_fees, is_latest=since is None and after is None)
        return await Trades(market, mine.chain, mine.of, with_fees).page(since, after, limit)

    async def fetch_trades(
        self,
        symbol: str,
        since: int | None = None,
        limit: int = 100,
        *,
        after: int | str | None = None,
    ) -> Listed[PublicTrade]:
        """The market's last `limit` trades, or its first from `since` or `after`, oldest first."""
        if since is None and after is None:
            return await self._trades_in(self.network.market(symbol), None, None, limit)
        first, *later = await markets_from(self._brokers, symbol, Cursor.parse(after or 0).place[0])
        start = None if after is None else 0
        trades = await self._trades_in(first, since, after, limit)
        while later and len(trades) < limit and not trades.in_doubt:
            more = await self._trades_in(later.pop(0), since, start, limit - len(trades))
            trades = Listed([*trades, *more], more.in_doubt, before=more.before)
        return trades

    async def _trades_in(
        self, market: Market, since: int | None, after: int | str | None, limit: int
    ) -> Listed[PublicTrade]:
        tape = Tape(self._brokers, market)
        trades = await Trades(market, tape.chain, tape.of, tape.served).page(since, after, limit)
        if not tape.away:
            return trades
        if since is None and after is None:
            return Listed(trades, tape.chain.in_doubt, True, trades.before)
        tape.away.kept = trades
        raise tape.away

    async def fetch_last_trade(self, symbol: str) -> PublicTrade | None:
        """`None` if kept history has none, and `HistoryAway` if a broker that is down may have it.

        A search that outlasts `timeout` raises `Unavailable`, and the next call goes on with it.
        """
        market = self.network.market(symbol)
        if market.number not in self._last_trades:
            self._last_trades[market.number] = LastTrade(self._brokers, market)
        return await self._last_trades[market.number].fetch()

    async def fetch_ticker(self, symbol: str) -> Ticker:
        """The last price, and the sums of the last 24 hours."""
        return await read_ticker(self._brokers, self.network.market(symbol))

    async def fetch_ohlcv(
        self, symbol: str, timeframe: str = "1m", since: int | None = None, limit: int = 100
    ) -> Listed[Candle]:
        """The last `limit` candles, or the first from `since`. An empty interval has none."""
        markets = self.network.markets_named(symbol)
        return await read_candles(self._brokers, markets, interval_of(timeframe), since, limit)

    async def watch_order_book(
        self, symbol: str, limit: int = 100
    ) -> AsyncGenerator[OrderBook, None]:
        """The book now, and after it changes. A slow reader gets the newest state."""
        while True:
            market = self.network.market(symbol)
            stream = watch_book(self._brokers, market, _levels(limit))
            async with aclosing(while_named(self._brokers, symbol, market, stream)) as books:
                async for book in books:
                    yield book

    def watch_trades(
        self,
        symbol: str,
        after: int | None = None,
        *,
        began: Instant | None = None,
        passed: Passed[int] = None,
    ) -> AsyncGenerator[list[PublicTrade], None]:
        """The market's trades after a `sequence`, or else since a moment of this program, or now.

        There is one list for each number.
        """
        start = (began or Instant.now()) if after is None else after
        return watch_trades(self._brokers, symbol, start, passed)

    async def watch_account(
        self, asset: str, after: int | None = None
    ) -> AsyncGenerator[Change, None]:
        """Every change in one asset from now, or after a balance's `sequence`."""
        chain = AccountChain(self._brokers, self.network.asset(asset), self._owner, True)
        async with aclosing(follow(chain, after)) as links:
            async for link in links:
                yield link.value.change

    async def sequence_before_trades(self, symbol: str, since: int) -> int:
        """The `after` for all of the account's trades in a market that are from `since` on."""
        market = self.network.market(symbol)
        mark, _ = await read_watermark(self._brokers, market)
        return await self.sequence_before(market.base.symbol, settled_from(mark, since))

    async def sequence_before(self, asset: str, moment: Instant | int) -> int:
        """The `after` for every change in `asset` since a moment of this program, or a time."""
        chain = AccountChain(self._brokers, self.network.asset(asset), self._owner)
        if isinstance(moment, Instant):
            return (await chain.start(moment)).sequence
        start = await chain.head()
        async for link in back_to(chain, moment, start=start):
            if link.timestamp < moment:
                break
            start = link.before
        return start.sequence

    async def watch_balance(self, asset: str) -> AsyncGenerator[Balance, None]:
        """The balance now, and after each change."""
        (first,) = (await self.fetch_balance([asset])).values()
        yield first
        async with aclosing(self.watch_account(asset, first.sequence)) as changes:
            async for change in changes:
                yield change.balance

    async def watch_orders(
        self, symbol: str | None = None
    ) -> AsyncGenerator[Order | BareOrder, None]:
        """Each of the account's orders whenever it is placed, trades or ends, from now.

        One that is older than kept history lists no trades, and may come as a `BareOrder`.
        """
        market = None if symbol is None else self.network.market(symbol)
        began, assets = Instant.now(), self._assets_of(symbol) or await every_asset(self._brokers)
        if not market:
            assets = [it for it in assets if self._reads.expects(it)]
        streams = [
            OrderHistory(self._brokers, it, self._owner).watch(market, began) for it in assets
        ]
        later = [] if market else [self._orders_in_newcomers(assets, began)]
        async with aclosing(merged([*streams, *later])) as orders:
            async for order in orders:
                yield order

    async def _orders_in_newcomers(
        self, known: list[Asset], began: Instant
    ) -> AsyncGenerator[Order | BareOrder, None]:
        async def orders_in(asset: Asset) -> AsyncGenerator[Order | BareOrder, None]:
            """Its group may not run yet, or the key not be granted there."""
            while True:
                with suppress(Unavailable, Private):
                    await read_balances(self._brokers.apart(), self._owner, [asset])
                    break
                await asyncio.sleep(LONGEST_PAUSE)
            history = OrderHistory(self._brokers, asset, self._owner)
            async with aclosing(history.watch(None, began)) as orders:
                async for order in orders:
                    yield order

        new = await await_newcomers(self._brokers, known)
        later = self._orders_in_newcomers(known + new, began)
        async with aclosing(merged([*map(orders_in, new), later])) as orders:
            async for order in orders:
                yield order

    def watch_my_trades(
        self, symbol: str, after: int | str | None = None, *, passed: Passed[str] = None
    ) -> AsyncGenerator[Trade, None]:
        """The account's trades from now, or after a trade's `cursor` or the base's `sequence`."""
        return MyTrades(self._brokers, self.network.market(symbol), self._owner, True).watch(
            after, passed
        )


def _levels(limit: int) -> int:
    if not 1 <= limit <= MOST_LEVELS:
        raise BadRequest(f"limit must be from 1 to {MOST_LEVELS}")
    return limit
