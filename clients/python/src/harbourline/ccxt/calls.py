"""CCXT's unified calls, each over the verifying client. The sync and async classes share them."""

from __future__ import annotations

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import TYPE_CHECKING, Any

import ccxt

from .._native import checksummed
from ..errors import (
    AlreadyRan,
    BadRequest,
    CancelFailed,
    DuplicateId,
    HarbourlineError,
    HistoryAway,
    MayHaveRun,
    OrderNotFound,
    OutcomeUnknown,
    Refused,
    Unavailable,
)
from ..network import Market, text
from ..results import (
    BareOrder,
    Cancellation,
    Listed,
    Order,
    OrderChanges,
    OrderRequest,
    Reduction,
    Ticker,
)
from . import freqtrade
from .arguments import (
    ORDER_PARAMS,
    BelowOneStep,
    Params,
    accept,
    decimal,
    meant,
    order_options,
    rounded,
)
from .connection import Connection
from .errors import translated
from .named_edits import NamedEdits
from .settings import Settings
from .structures import Json

if TYPE_CHECKING:
    from ..calls import NewOrder

_LIMIT = 100
_MOST_KNOWN = 50_000
# A cancel waits no longer than this to learn the market of an order that was not seen here.
_LOOK_UP_WITHIN = 1.0
# The same once it has run, if the order was not open then.
_SEARCH_WITHIN = 5.0
_LOOK_UPS_AT_ONCE = 32
_NEEDED = ("symbol", "type", "side", "amount")
_NEEDS_AN_ID = "harbourline needs an order's id or its clientOrderId"


def _is_delisted(result: object) -> bool:
    return isinstance(result, Refused) and result.reason == "market_delisted"


def _met_no_offer(order: Json, result: object) -> bool:
    is_refused = isinstance(result, Refused) and result.reason == "not_enough_offered"
    return is_refused and order["type"] == "market"


def _check_entry(number: int, order: object) -> None:
    if not isinstance(order, Mapping):
        raise ccxt.BadRequest(f"order {number} is not a dict")
    if missing := [key for key in _NEEDED if order.get(key) is None]:
        raise ccxt.ArgumentsRequired(f"order {number} lacks {', '.join(missing)}")
    if unknown := [str(key) for key in order if key not in (*_NEEDED, "price", "params")]:
        raise ccxt.BadRequest(f"order {number} has {', '.join(unknown)}; options go in its params")


class Calls(Connection):
    def __init__(self, exchange: Any, settings: Settings) -> None:
        super().__init__(exchange, settings)
        # The open orders that were shown lately, whose terms a cancel's answer lacks.
        self._known: dict[str, Order] = {}
        self._named_edits = NamedEdits(self._client, self._key)

    def _orders(self, orders: Iterable[Order | BareOrder], type: str = "limit") -> list[Any]:
        shown = []
        for order in orders:
            self._known.pop(order.id, None)
            if isinstance(order, BareOrder):
                shown.append(self._show.bare_order(order))
                continue
            if order.status == "open":
                self._known[order.id] = replace(order, trades=()) if order.trades else order
            if len(self._known) > _MOST_KNOWN:
                del self._known[next(iter(self._known))]
            shown.append(self._show.order(order, type))
        return shown

    async def fetch_markets(self, params: Params = None) -> Any:
        accept(params)
        await self.learn_markets()
        return self._markets()

    async def fetch_currencies(self, params: Params = None) -> Any:
        accept(params)
        await self.learn_markets()
        return self._currencies()

    async def fetch_order_book(
        self, symbol: str, limit: int | None = None, params: Params = None
    ) -> Any:
        accept(params)
        name = self._market(symbol).symbol
        return self._show.book(await self._client.fetch_order_book(name, limit or _LIMIT))

    async def fetch_l2_order_book(
        self, symbol: str, limit: int | None = None, params: Params = None
    ) -> Any:
        return await self.fetch_order_book(symbol, limit, params)

    async def fetch_ticker(self, symbol: str, params: Params = None) -> Any:
        accept(params)
        return await self._ticker(self._market(symbol).symbol)

    async def fetch_tickers(
        self, symbols: Sequence[str] | None = None, params: Params = None
    ) -> Any:
        accept(params)
        names = [
            self._market(symbol).symbol for symbol in symbols or await self._client.load_markets()
        ]
        return dict(zip(names, await asyncio.gather(*map(self._ticker, names)), strict=True))

    async def _ticker(self, symbol: str) -> Any:
        book, ticker = await asyncio.gather(
            self._client.fetch_order_book(symbol, 1), self._daily(symbol)
        )
        return self._show.ticker(book, ticker)

    async def _daily(self, symbol: str) -> Ticker:
        """Only history has a last price from before the group kept candles. It may not be known."""
        ticker = await self._client.fetch_ticker(symbol)
        if ticker.last is None and not ticker.whole:
            with suppress(HistoryAway):
                if trade := await self._client.fetch_last_trade(symbol):
                    return replace(ticker, last=trade.price)
        return ticker

    async def fetch_trades(
        self, symbol: str, since: int | None = None, limit: int | None = None, params: Params = None
    ) -> Any:
        name, options = self._market(symbol).symbol, accept(params, "after")
        trades = await self._client.fetch_trades(name, since, limit or _LIMIT, **options)
        rows = map(self._show.trade, trades)
        return Listed(rows, trades.in_doubt, trades.history_away, trades.before)

    async def fetch_ohlcv(
        self,
        symbol: str,
        timeframe: str = "1m",
        since: int | None = None,
        limit: int | None = None,
        params: Params = None,
    ) -> Any:
        accept(params)
        name = self._market(symbol).symbol
        candles = await self._client.fetch_ohlcv(name, timeframe, since, limit or _LIMIT)
        rows = ([candle[0], *map(self._show.number, candle[1:])] for candle in candles)
        return Listed(rows, candles.in_doubt, candles.history_away)

    async def fetch_balance(self, params: Params = None) -> Any:
        held = await self._reader.fetch_balance(self._assets(params))
        if (fee := self.settings.fee) and freqtrade.is_running():
            held = {it: freqtrade.spendable(held[it], self._network.asset(it), fee) for it in held}
        return self._show.balances(held)

    def _assets(self, params: Params) -> list[str] | None:
        assets: list[str] | None = accept(params, "assets").get("assets", self.settings.assets)
        return assets

    async def fetch_my_trades(
        self,
        symbol: str | None = None,
        since: int | None = None,
        limit: int | None = None,
        params: Params = None,
    ) -> Any:
        name, options = self._market(symbol).symbol, accept(params, "after")
        trades = await self._reader.fetch_my_trades(name, since, limit or _LIMIT, **options)
        rows = map(self._show.trade, trades)
        return Listed(rows, trades.in_doubt, trades.history_away, trades.before)

    async def fetch_order(self, id: str, symbol: str | None = None, params: Params = None) -> Any:
        name, symbol = accept(params, "clientOrderId").get("clientOrderId"), self._symbol(symbol)
        if id:
            order = await self._reader.fetch_order(id, symbol)
        elif name is None:
            raise ccxt.ArgumentsRequired(_NEEDS_AN_ID)
        else:
            order = await self._by_name(
                name, self._signer.fetch_order_by_client_id(str(name), symbol)
            )
        return self._orders([order])[0]

    async def fetch_open_orders(
        self,
        symbol: str | None = None,
        since: int | None = None,
        limit: int | None = None,
        params: Params = None,
    ) -> Any:
        accept(params)
        name = self._symbol(symbol)
        orders = await self._reader.fetch_open_orders(name, since, limit or None)
        return Listed(self._orders(orders), **vars(orders))

    async def fetch_orders(
        self,
        symbol: str | None = None,
        since: int | None = None,
        limit: int | None = None,
        params: Params = None,
    ) -> Any:
        accept(params)
        orders = await self._reader.fetch_orders(
            self._market(symbol).symbol, since, limit or _LIMIT
        )
        return Listed(self._orders(orders), **vars(orders))

    async def fetch_closed_orders(
        self,
        symbol: str | None = None,
        since: int | None = None,
        limit: int | None = None,
        params: Params = None,
    ) -> Any:
        accept(params)
        name = self._market(symbol).symbol
        orders = await self._reader.fetch_orders(name, since, limit or _LIMIT, ended=True)
        return Listed(self._orders(orders), **vars(orders))

    async def create_order(
        self,
        symbol: str,
        type: str,
        side: Any,
        amount: Any,
        price: Any = None,
        params: Params = None,
    ) -> Any:
        order = {"symbol": symbol, "type": type, "side": side, "amount": amount, "price": price}
        (result,) = await self._place([order | {"params": params}])
        if isinstance(result, HarbourlineError):
            raise result
        return self._orders([result], type)[0]

    async def create_orders(self, orders: Sequence[Json], params: Params = None) -> Any:
        def shown(result: Order | HarbourlineError, order: Json) -> Any:
            if isinstance(result, Order):
                return self._orders([result], order["type"])[0]
            may_have_run = isinstance(result, OutcomeUnknown | AlreadyRan | MayHaveRun)
            return self._show.rejection(translated(result), not may_have_run)

        accept(params)
        for number, order in enumerate(orders, 1):
            _check_entry(number, order)
        return list(map(shown, await self._place(orders), orders))

    async def _place(self, orders: Sequence[Json]) -> list[Order | HarbourlineError]:
        """What a delisted market refuses is rounded anew, by the steps of its successor."""
        revision, results = self._network.revision, await self._try(orders)
        late = [n for n, result in enumerate(results) if _is_delisted(result)]
        # A delisted market's book is empty.
        unmet = [n for n, it in enumerate(results) if _met_no_offer(orders[n], it)]
        if late or unmet:
            await self.reload()
        if late := late + (unmet if self._network.revision != revision else []):
            # The others have run, so a size that does not fit the successor must not be raised.
            with suppress(ccxt.InvalidOrder, HarbourlineError):
                for n, result in zip(late, await self._try([orders[n] for n in late]), strict=True):
                    results[n] = result
        return results

    async def _try(self, orders: Sequence[Json]) -> list[Order | HarbourlineError]:
        results = await self._send([await self._present_request(it) for it in orders])
        for n, (order, result) in enumerate(zip(orders, results, strict=True)):
            if type(result) is DuplicateId:
                results[n] = await self._as_first_rounded(order, result)
        return results

    async def _send(self, orders: list[NewOrder]) -> list[Order | HarbourlineError]:
        barred = [await self._is_barred(it.get("clientId")) for it in orders]
        if any(barred):
            rest = [it for it, is_barred in zip(orders, barred, strict=True) if not is_barred]
            others, why = iter(await self._send(rest) if rest else []), "a later call came first"
            return [Refused("", "cancelled_first", why) if it else next(others) for it in barred]
        if len(orders) != 1:
            return await self._signer._create_all(orders)
        try:
            return [await self._signer._create(orders[0])]
        except BadRequest:
            raise
        except HarbourlineError as error:
            return [error]

    async def _present_request(self, order: Json) -> NewOrder:
        """A first try may have fitted the finer steps of an earlier market."""
        market = self._market(order["symbol"])
        try:
            return self._request(market, order)
        except BelowOneStep as error:
            name = order_options(order.get("params") or {}).get("client_id")
            may_be_retry = name and market.since and order["side"] in ("buy", "sell")
            if may_be_retry and (
                first := await self._named_edits.holder(str(name), market, order["side"])
            ):
                raise MayHaveRun(first, f"{first} may be this order's first try") from error
            raise

    async def _as_first_rounded(self, order: Json, used: DuplicateId) -> Order | HarbourlineError:
        """Its first try may have had the steps of an earlier market, where no order can now run."""
        for market in self._network.markets_named(order["symbol"])[-2::-1]:
            with suppress(ccxt.InvalidOrder):
                (result,) = await self._send([self._request(market, order)])
                if type(result) is not DuplicateId and not _is_delisted(result):
                    return result
        return used

    def _request(self, market: Market, order: Json) -> NewOrder:
        type, side, price = order["type"], order["side"], order.get("price")
        given = accept(order.get("params"), *ORDER_PARAMS, "slippage", "cost")
        options = order_options({"timeInForce": "IOC" if type == "market" else "GTC"} | given)
        options["fee"] = self.settings.fee
        # Its symbol may pass to a successor meanwhile, whose steps these numbers do not follow.
        request = partial(OrderRequest, market.key, side, **options)
        if type == "limit":
            if given.keys() & {"slippage", "cost"}:
                raise ccxt.NotSupported(
                    "harbourline takes slippage and cost only for a market order"
                )
            size = rounded(market.size, order["amount"])
            return self._signer._new(request(size, rounded(market.price, price, up=side == "sell")))
        if type != "market" or options["time_in_force"] not in ("IOC", "FOK"):
            raise ccxt.InvalidOrder(
                "harbourline takes limit orders, and market orders that do not rest"
            )
        request = partial(request, slippage=decimal(given.get("slippage", self.settings.slippage)))
        if "cost" in given:
            new = self._signer._new(request(cost=rounded(market.quote.amount, given["cost"])))
        else:
            new = self._signer._new(request(rounded(market.size, order["amount"])))
        if price is not None:
            new["near"] = text(rounded(market.price, price, up=side == "sell"))
        new["needsOffers"] = True
        return new

    async def create_market_buy_order_with_cost(
        self, symbol: str, cost: Any, params: Params = None
    ) -> Any:
        given = {**(params or {}), "cost": cost}
        return await self.create_order(symbol, "market", "buy", None, None, given)

    async def edit_order(
        self,
        id: str,
        symbol: str,
        type: Any,
        side: Any,
        amount: Any = None,
        price: Any = None,
        params: Params = None,
    ) -> Any:
        given = accept(params, *ORDER_PARAMS, *(() if id else ("editId",)))
        changes, own = order_options(given), given.get("editId")
        if params and "expiresAt" in params:
            changes["expires_at"] = params["expiresAt"]
        if self.settings.names_fee:
            changes["fee"] = self.settings.fee
        client, name = self._signer, changes.get("client_id")

        async def edit(market: Market) -> Any:
            size = None if amount is None else rounded(market.size, amount)
            down, up = (
                None if price is None else rounded(market.price, price, up=it)
                for it in (False, True)
            )
            if id:
                # The order's own side says which way is in its owner's favour.
                own_side = side or (up != down and (await client.fetch_order(id)).side)
                limit = up if own_side == "sell" else down
                return await client.edit_order(id, market.key, type, side, size, limit, **changes)
            if name is None:
                raise ccxt.ArgumentsRequired(_NEEDS_AN_ID)
            own_side = side or await self._named_edits.side_of(name, market)
            limit = up if own_side == "sell" else down
            terms = market.key, type, own_side, size, limit
            under = partial(self._edit_under, terms, changes)
            if own is not None:
                return await self._named_edits.run_once(name, market, own_side, str(own), under)
            return await self._named_edits.run(
                name, market, own_side, (size, limit, changes), under
            )

        editing = self._by_present_steps(symbol, edit)
        return self._orders([await (editing if id else self._by_name(name, editing))])[0]

    async def _by_present_steps(self, symbol: str, call: Callable[[Market], Awaitable[Any]]) -> Any:
        """`call` signs for the market whose steps it rounds by, so a delisted one refuses it."""
        while True:
            try:
                return await call(market := self._market(symbol))
            except (BadRequest, Refused, OrderNotFound) as error:
                if isinstance(error, BadRequest):
                    await self.reload()
                if self._market(symbol).number == market.number:
                    raise

    async def _edit_under(self, terms: Any, changes: OrderChanges, old: str, name: str) -> Order:
        named = changes | OrderChanges(client_id=name, inherits=changes["client_id"])
        return await self._signer.edit_order(old, *terms, **named)

    async def reduce_order(self, id: str, symbol: str, amount: Any, params: Params = None) -> Any:
        """CCXT has no such call. Unlike an edit, it keeps the order's id and its place."""
        name = self._market(symbol).symbol
        client, own = self._signer, accept(params, "clientOrderId").get("clientOrderId")
        if not id and own is None:
            raise ccxt.ArgumentsRequired(_NEEDS_AN_ID)
        reduce = client.reduce_order if id else client.reduce_order_by_client_id
        terms = await self._terms([id] if id else [])
        reducing = self._by_present_steps(
            name, lambda market: reduce(id or str(own), market.key, rounded(market.size, amount))
        )
        done = await (reducing if id else self._by_name(own, reducing))
        known = terms.get(done.id) or (await self._terms_of_closed({done.id})).get(done.id)
        if not isinstance(done, Reduction):
            return self._cancelled(done, known)
        if not known:
            return self._show.reduction(done, name)
        sizes = replace(known, amount=done.amount, filled=done.filled, as_of=done.timestamp)
        return self._orders([replace(sizes, remaining=done.amount - done.filled)])[0]

    async def cancel_order(self, id: str, symbol: str | None = None, params: Params = None) -> Any:
        """The id alone says which order it is. The result has that order's own symbol."""
        name = accept(params, "clientOrderId").get("clientOrderId")
        if not id and name is None:
            raise ccxt.ArgumentsRequired(_NEEDS_AN_ID)
        if id:
            (done,) = await self._cancel([str(id)])
        else:
            (done,) = await self._cancel_named(str(name), symbol)
        if isinstance(done, HarbourlineError):
            raise done
        return done

    async def _cancel(self, ids: Sequence[str]) -> list[Json | HarbourlineError]:
        """A bad id, such as the `None` of a rejected order, fails alone."""
        terms = await self._terms(ids)
        results = await self._signer.cancel_orders(ids, return_errors=True)
        closed = {it.id for it in results if isinstance(it, Cancellation)}
        terms |= await self._terms_of_closed(closed - terms.keys())
        if not {it.market_key for it in terms.values()} <= self._network._by_key.keys():
            with suppress(HarbourlineError, TimeoutError):
                await asyncio.wait_for(self.reload(), _LOOK_UP_WITHIN)
        return [
            self._cancelled(it, terms.get(it.id)) if isinstance(it, Cancellation) else it
            for it in results
        ]

    async def _cancel_named(self, name: str, symbol: str | None) -> list[Json | HarbourlineError]:
        try:
            cancel = self._signer.cancel_order_by_client_id(name, self._symbol(symbol))
            done = await self._by_name(name, cancel)
        except HarbourlineError as error:
            return [error]
        return [self._cancelled(done, (await self._terms_of_closed({done.id})).get(done.id))]

    async def cancel_orders(
        self, ids: Sequence[str] | None, symbol: str | None = None, params: Params = None
    ) -> Any:
        names = accept(params, "clientOrderIds").get("clientOrderIds", ())
        symbol = self._symbol(symbol) if names else None

        async def by_name(name: object) -> list[Json | HarbourlineError]:
            if name is None:
                return [BadRequest("None is not a client id")]
            return await self._cancel_named(str(name), symbol)

        if isinstance(names, str):
            raise ccxt.BadRequest("harbourline needs a list of client ids as clientOrderIds")
        ids = [*map(str, ids or ())]
        parts = await asyncio.gather(self._cancel(ids), *map(by_name, names))
        results = [result for part in parts for result in part]
        if any(isinstance(each, HarbourlineError) for each in results):
            raise CancelFailed([*ids, *map(str, names)], results)
        return results

    async def _terms(self, ids: Sequence[str]) -> dict[str, Order]:
        """The caller keeps them, since a watch may hear of the close before it does."""
        terms = {id: self._known[id] for id in ids if id in self._known}
        if unknown := [id for id in ids if id not in terms]:
            with suppress(BadRequest, Unavailable, TimeoutError):
                async with asyncio.timeout(_LOOK_UP_WITHIN):
                    found = await self._signer.fetch_open_orders_by_id(unknown)
                    terms |= {order.id: order for order in found}
        return terms

    async def _terms_of_closed(self, ids: set[str]) -> dict[str, Order]:
        """For orders that were not found open before their cancels, such as unplaced edits."""
        terms, turns = dict[str, Order](), asyncio.Semaphore(_LOOK_UPS_AT_ONCE)

        async def look_for(id: str) -> None:
            with suppress(HarbourlineError):
                async with turns:
                    terms[id] = self._known.get(id) or await self._signer.fetch_order(id)

        # The cancels have run, so a look-up that fails or lasts must not hide that.
        with suppress(TimeoutError):
            async with asyncio.timeout(_SEARCH_WITHIN):
                await asyncio.gather(*map(look_for, ids))
        return terms

    def _cancelled(self, done: Cancellation, order: Order | None) -> Any:
        with suppress(BadRequest):
            if order:
                return self._show.cancellation(
                    done, (self._network.market(order.market_key), order)
                )
        return self._show.cancellation(done, None)

    async def cancel_all_orders(self, symbol: str | None = None, params: Params = None) -> Any:
        """The groups say how many orders they closed, and not which, so the list is empty."""
        accept(params)
        try:
            await self._signer.cancel_all_orders(symbol)
        except BadRequest as error:
            if symbol is None:
                raise
            raise ccxt.BadSymbol(f"harbourline {error}") from None
        return []

    async def cancel_all_orders_after(self, timeout: int | None, params: Params = None) -> Any:  # noqa: ASYNC109
        await self._signer.cancel_all_orders_after(timeout or 0, self._assets(params))
        left_out = [] if self._assets(params) else self._signer.left_out
        return {"timeout": timeout} | ({"leftOut": left_out} if left_out else {})

    async def transfer(
        self, code: str, amount: Any, fromAccount: str, toAccount: str, params: Params = None
    ) -> Any:
        """To any account, for good. `fromAccount` is this one, by its key or as "spot"."""
        if fromAccount != "spot" and checksummed(fromAccount) != self._signer.account:
            raise ccxt.BadRequest("harbourline transfers only from this account")
        given = accept(params, "clientId", "firstTried", "memo")
        if code.upper() not in (it.symbol.upper() for it in self._network.assets):
            await self.learn_markets()
        atoms = self._network.asset(code).amount
        sum = atoms.show(
            atoms.count(meant(atoms, amount) if isinstance(amount, float) else decimal(amount))
        )
        name, first_tried = given.get("clientId"), given.get("firstTried")
        id = await self._signer.transfer(
            code, sum, toAccount, client_id=name, first_tried=first_tried, memo=given.get("memo")
        )
        return (
            {"id": id, "currency": code, "amount": self._show.number(sum), "status": "ok"}
            | {"fromAccount": self._signer.account, "toAccount": toAccount}
            | {"timestamp": None, "datetime": None, "info": {"id": id}}
        )
