"""CCXT's unified calls, each over the verifying client. The sync and async classes share them."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import replace
from functools import wraps
from typing import Any, ParamSpec

import ccxt

from ..client import Client
from ..errors import HarbourlineError, OutcomeUnknown
from ..keys import Key, parse_key
from ..network import Market, Network
from ..results import BrokerFee, Cancellation, Order, OrderRequest
from .arguments import ORDER_PARAMS, Params, accept, decimal, order_options, rounded
from .errors import translated, translating
from .structures import Json, Structures

P = ParamSpec("P")
# The names of the calls, each of which the exchange `has`.
UNIFIED: list[str] = []
_LIMIT = 100
_ALSO_HAS = (
    *("spot", "publicAPI", "privateAPI", "createLimitOrder", "createMarketOrder"),
    *("createPostOnlyOrder", "fetchL2OrderBook"),
)


def unified(call: Callable[P, Awaitable[Any]]) -> Callable[P, Awaitable[Any]]:
    @wraps(call)
    async def with_ccxt_errors(*arguments: P.args, **keywords: P.kwargs) -> Any:
        with translating():
            return await call(*arguments, **keywords)

    if not call.__name__.startswith("watch"):
        UNIFIED.append(call.__name__)
    return with_ccxt_errors


def camel_case(name: str) -> str:
    first, *rest = name.split("_")
    return first + "".join("OHLCV" if word == "ohlcv" else word.title() for word in rest)


def description() -> Json:
    return {
        "id": "harbourline",
        "name": "Harbourline",
        "dex": True,
        "timeout": 30_000,
        "rateLimit": 2,
        "precisionMode": ccxt.TICK_SIZE,
        "requiredCredentials": {"apiKey": False, "secret": True},
        "has": dict.fromkeys((*map(camel_case, UNIFIED), *_ALSO_HAS), True),
        "timeframes": {name: name for name in ("1s", "1m", "5m", "15m", "30m", "1h", "4h", "1d")},
        "options": {"slippage": "0.01"},
    }


class Calls:
    """No call here uses another, since the sync class replaces each with one that blocks."""

    options: Json
    secret: str | None
    timeout: int

    def _set_up(self, exchange: Any) -> None:
        if not (self.options.get("genesis") and self.options.get("brokers")):
            raise ccxt.ArgumentsRequired("harbourline needs the options genesis and brokers")
        with translating():
            self._network = Network.load(self.options["genesis"])
            self._key = Key(parse_key(self.secret, "secret")) if self.secret else Key.generate()
            self._client = self._new_client()
        self._fee = BrokerFee(**self.options["fee"]) if self.options.get("fee") else None
        self._show = Structures(exchange, self._fee.ppm if self._fee else 0)
        exchange.set_markets(self._markets(), self._currencies())

    def _new_client(self) -> Client:
        account, timeout = self.options.get("account"), self.timeout / 1000
        seal = bool(self.options.get("seal"))
        return Client(
            self._network,
            self.options["brokers"],
            self._key,
            account=account,
            timeout=timeout,
            seal=seal,
        )

    @property
    def _own(self) -> Client:
        if not (self.secret or self.options.get("account")):
            raise ccxt.AuthenticationError("harbourline needs a secret for this call")
        return self._client

    def _market(self, symbol: str | None) -> Market:
        if symbol is None:
            raise ccxt.ArgumentsRequired("harbourline needs a symbol for this call")
        try:
            return self._network.market(symbol)
        except HarbourlineError as error:
            raise ccxt.BadSymbol(f"harbourline {error}") from None

    def _symbol(self, symbol: str | None) -> str | None:
        return None if symbol is None else self._market(symbol).symbol

    def _markets(self) -> list[Any]:
        return [self._show.market(market) for market in self._network.markets]

    def _currencies(self) -> Json:
        return {asset.symbol: self._show.currency(asset) for asset in self._network.assets}

    @unified
    async def fetch_markets(self, params: Params = None) -> Any:
        return self._markets()

    @unified
    async def fetch_currencies(self, params: Params = None) -> Any:
        return self._currencies()

    @unified
    async def fetch_order_book(
        self, symbol: str, limit: int | None = None, params: Params = None
    ) -> Any:
        accept(params)
        name = self._market(symbol).symbol
        return self._show.book(await self._client.fetch_order_book(name, limit or _LIMIT))

    @unified
    async def fetch_ticker(self, symbol: str, params: Params = None) -> Any:
        accept(params)
        return await self._ticker(self._market(symbol).symbol)

    @unified
    async def fetch_tickers(
        self, symbols: Sequence[str] | None = None, params: Params = None
    ) -> Any:
        accept(params)
        names = [self._market(symbol).symbol for symbol in symbols or self._client.markets]
        return dict(zip(names, await asyncio.gather(*map(self._ticker, names)), strict=True))

    async def _ticker(self, symbol: str) -> Any:
        book = await self._client.fetch_order_book(symbol, 1)
        return self._show.ticker(book, await self._client.fetch_last_trade(symbol))

    @unified
    async def fetch_trades(
        self, symbol: str, since: int | None = None, limit: int | None = None, params: Params = None
    ) -> Any:
        name, options = self._market(symbol).symbol, accept(params, "after")
        trades = await self._client.fetch_trades(name, since, limit or _LIMIT, **options)
        return [self._show.trade(trade) for trade in trades]

    @unified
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
        return [[candle[0], *map(self._show.number, candle[1:])] for candle in candles]

    @unified
    async def fetch_balance(self, params: Params = None) -> Any:
        return self._show.balances(await self._own.fetch_balance(self._assets(params)))

    def _assets(self, params: Params) -> list[str] | None:
        assets: list[str] | None = accept(params, "assets").get(
            "assets", self.options.get("assets")
        )
        return assets

    @unified
    async def fetch_my_trades(
        self,
        symbol: str | None = None,
        since: int | None = None,
        limit: int | None = None,
        params: Params = None,
    ) -> Any:
        name, options = self._market(symbol).symbol, accept(params, "after")
        trades = await self._own.fetch_my_trades(name, since, limit or _LIMIT, **options)
        return [self._show.trade(trade) for trade in trades]

    @unified
    async def fetch_order(self, id: str, symbol: str | None = None, params: Params = None) -> Any:
        return self._show.order(await self._own.fetch_order(await self._id(id, symbol, params)))

    async def _id(self, id: str, symbol: str | None, params: Params) -> str:
        name = accept(params, "clientOrderId").get("clientOrderId")
        if id or name is None:
            return id
        return (await self._own.fetch_open_order(str(name), self._symbol(symbol))).id

    @unified
    async def fetch_open_orders(
        self,
        symbol: str | None = None,
        since: int | None = None,
        limit: int | None = None,
        params: Params = None,
    ) -> Any:
        accept(params)
        orders = await self._own.fetch_open_orders(self._symbol(symbol))
        wanted = sorted(
            (o for o in orders if o.timestamp >= (since or 0)), key=lambda o: o.timestamp
        )
        return [self._show.order(order) for order in wanted[:limit]]

    @unified
    async def fetch_orders(
        self,
        symbol: str | None = None,
        since: int | None = None,
        limit: int | None = None,
        params: Params = None,
    ) -> Any:
        accept(params)
        orders = await self._own.fetch_orders(self._market(symbol).symbol, since, limit or _LIMIT)
        return [self._show.order(order) for order in orders]

    @unified
    async def fetch_closed_orders(
        self,
        symbol: str | None = None,
        since: int | None = None,
        limit: int | None = None,
        params: Params = None,
    ) -> Any:
        accept(params)
        name = self._market(symbol).symbol
        orders = await self._own.fetch_orders(name, since, limit or _LIMIT, ended=True)
        return [self._show.order(order) for order in orders]

    @unified
    async def create_order(
        self,
        symbol: str,
        type: str,
        side: Any,
        amount: Any,
        price: Any = None,
        params: Params = None,
    ) -> Any:
        request = await self._request(symbol, type, side, amount, price, params)
        (result,) = await self._own.create_orders([request])
        if isinstance(result, HarbourlineError):
            raise result
        return self._show.order(result, type)

    @unified
    async def create_orders(self, orders: Sequence[Json], params: Params = None) -> Any:
        def shown(result: Order | HarbourlineError, order: Json) -> Any:
            if isinstance(result, Order):
                return self._show.order(result, order["type"])
            return self._show.rejection(translated(result), not isinstance(result, OutcomeUnknown))

        accept(params)
        requests = [await self._request(**order) for order in orders]
        return list(map(shown, await self._own.create_orders(requests), orders))

    async def _request(
        self,
        symbol: str,
        type: str,
        side: Any,
        amount: Any,
        price: Any = None,
        params: Params = None,
    ) -> OrderRequest:
        market, given = self._market(symbol), accept(params, *ORDER_PARAMS, "slippage")
        options = order_options(given)
        if type == "market" and options.setdefault("time_in_force", "IOC") in ("IOC", "FOK"):
            price = await self._bound(market, side, price, given.get("slippage"))
        elif type != "limit":
            raise ccxt.InvalidOrder(
                "harbourline takes limit orders, and market orders that do not rest"
            )
        size, limit = rounded(market.size, amount), rounded(market.price, price, up=side == "sell")
        return replace(OrderRequest(market.symbol, side, size, limit, fee=self._fee), **options)

    async def _bound(self, market: Market, side: str, price: Any, slippage: Any) -> Any:
        """A market order's limit: `price` or the best on offer, plus the slippage allowed."""
        if price is None:
            book = await self._client.fetch_order_book(market.symbol, 1)
            if not (offers := book.asks if side == "buy" else book.bids):
                raise ccxt.OrderNotFillable(f"harbourline has nothing to {side} in {market.symbol}")
            price = offers[0][0]
        allowed = decimal(self.options["slippage"] if slippage is None else slippage)
        return decimal(price) * (1 + allowed if side == "buy" else 1 - allowed)

    @unified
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
        market, given = self._market(symbol), accept(params, *ORDER_PARAMS)
        old = id or await self._id(id, symbol, {"clientOrderId": given.pop("clientOrderId", None)})
        size = None if amount is None else rounded(market.size, amount)
        limit = None if price is None else rounded(market.price, price, up=side == "sell")
        edit = self._own.edit_order(
            old, market.symbol, type, side, size, limit, **order_options(given)
        )
        return self._show.order(await edit)

    @unified
    async def cancel_order(self, id: str, symbol: str | None = None, params: Params = None) -> Any:
        market = None if symbol is None else self._market(symbol)
        done = await self._own.cancel_order(await self._id(id, symbol, params))
        return self._show.cancellation(done, market)

    @unified
    async def cancel_orders(
        self, ids: Sequence[str], symbol: str | None = None, params: Params = None
    ) -> Any:
        market = None if symbol is None else self._market(symbol)
        names = accept(params, "clientOrderIds").get("clientOrderIds", ())
        named = [await self._id("", symbol, {"clientOrderId": name}) for name in names]
        results = await self._own.cancel_orders([*ids, *named])
        return [self._show.cancellation(r, market) for r in results if isinstance(r, Cancellation)]

    @unified
    async def cancel_all_orders(self, symbol: str | None = None, params: Params = None) -> Any:
        """The groups say how many orders they closed, and not which, so the list is empty."""
        accept(params)
        await self._own.cancel_all_orders(self._symbol(symbol))
        return []

    @unified
    async def cancel_all_orders_after(self, timeout: int | None, params: Params = None) -> Any:  # noqa: ASYNC109
        await self._own.cancel_all_orders_after(timeout or 0, self._assets(params))
        return {"timeout": timeout}

    @unified
    async def transfer(
        self, code: str, amount: Any, fromAccount: str, toAccount: str, params: Params = None
    ) -> Any:
        """To any account, for good. `fromAccount` is this one, by its key or as "spot"."""
        if fromAccount != "spot" and parse_key(fromAccount).hex() != self._own.account:
            raise ccxt.BadRequest("harbourline transfers only from this account")
        sum, name = decimal(amount), accept(params, "clientId").get("clientId")
        id = await self._own.transfer(code, sum, toAccount, client_id=name)
        return (
            {"id": id, "currency": code, "amount": self._show.number(sum), "status": "ok"}
            | {"fromAccount": self._own.account, "toAccount": toAccount}
            | {"timestamp": None, "datetime": None, "info": {"id": id}}
        )
