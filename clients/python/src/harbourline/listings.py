"""Learns of the assets and markets that the genesis file does not have (L5, L7)."""

import asyncio
import inspect
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Sequence
from contextlib import aclosing, asynccontextmanager, suppress
from functools import wraps
from typing import Any, TypeVar

from . import records as r
from .brokers import EXPLAIN_AFTER, Brokers
from .clock import Instant
from .errors import Forged, HarbourlineError, Refused, Unavailable
from .network import Asset, OffStep, UnknownName, UnknownNumber
from .reading import Read
from .wire import Reason

T = TypeVar("T")
# Seconds for which a call waits to hear what a name stands for.
_WITHIN = 3.0
# The same for a name that it knows, and the milliseconds for which that answer serves.
_CONFIRM_WITHIN, _CONFIRMED_MS = 0.5, 2_000
_NEWCOMERS_EVERY_MS = 10_000
# These look a name up themselves, and only when its book is empty.
_OF_THE_BOOK = {"fetch_order_book", "fetch_best_price"}


class _Succeeded(HarbourlineError):
    """The read was of a market whose name has passed to a successor."""


async def learn_markets(brokers: Brokers, assets: Sequence[Asset]) -> None:
    """Asks these groups which of their markets have changed. It raises only if none answers."""

    def use(read: Read) -> dict[int, r.Listings]:
        told = {}
        for asset in assets:
            with suppress(Forged):
                told[asset.group] = read.reading(asset.group, r.ListingsQuery(), r.Listings)
        if not told:
            raise Forged("no group has listed its markets")
        return told

    query = {"assets": ",".join(asset.symbol for asset in assets)}
    for group, told in (await brokers.read("/v1/markets", query, use)).items():
        for listing in told.listings:
            brokers.network.learn_listing(group, listing)


async def _learn_about(brokers: Brokers, symbol: str | None) -> None:
    network = brokers.network
    if not network.assets_of(symbol or ""):
        await brokers.apart().learn_assets()
    if assets := list(network.assets) if symbol is None else network.assets_of(symbol):
        await learn_markets(brokers.apart(), assets)


async def look_up(brokers: Brokers, symbol: str | None) -> bool:
    """Asks about one market, or about all. Returns whether anything has changed."""
    before = brokers.network.revision
    with suppress(Unavailable, TimeoutError):
        async with asyncio.timeout(_WITHIN):
            await _learn_about(brokers, symbol)
    return brokers.network.revision != before


async def look_up_in(brokers: Brokers, asset: Asset) -> None:
    """Asks one group about its markets."""
    with suppress(Unavailable, TimeoutError):
        async with asyncio.timeout(_WITHIN):
            await learn_markets(brokers.apart(), [asset])


async def look_for(brokers: Brokers, name: str) -> bool:
    """As `look_up`, for a name that is not known. Only an answer shows that there is no such."""
    before = brokers.network.revision
    async with brokers.before_signing(f"the groups that may have listed {name or 'that asset'}"):
        await _learn_about(brokers, name)
    return brokers.network.revision != before


async def rumoured(brokers: Brokers, asset: Asset, symbol: str) -> list[int]:
    """The markets of that name by the word of a group whose members may be unconfirmed (T3).

    A market's number states its assets, so a lie cannot make this name another pair's.
    """
    markets = brokers.network.markets

    async def attempt(url: str) -> list[int]:
        read = await brokers.ask_unjudged(url + "/v1/markets", {"assets": asset.symbol})
        told = read.reading(asset.group, r.ListingsQuery(), r.Listings).listings
        known = [markets[it.market] for it in told if it.market in markets]
        return [it.number for it in known if it.symbol.upper() == symbol.strip().upper()]

    return await brokers.apart(EXPLAIN_AFTER).race(attempt)


async def every_asset(brokers: Brokers) -> list[Asset]:
    """All that have joined by now. It raises `Unavailable` if that cannot be learnt."""
    try:
        await brokers.apart(EXPLAIN_AFTER).learn_assets()
    except Unavailable as error:
        raise Unavailable(f"an asset may have joined that this call leaves out: {error}") from None
    return list(brokers.network.assets)


async def await_newcomers(brokers: Brokers, known: Sequence[Asset]) -> list[Asset]:
    """The assets other than `known`, once there are any."""
    asked = Instant.now()
    while not (others := [asset for asset in brokers.network.assets if asset not in known]):
        await asyncio.sleep(1)
        if not asked.is_within(_NEWCOMERS_EVERY_MS):
            asked = Instant.now()
            with suppress(Unavailable):
                await every_asset(brokers)
    return others


async def _was_out_of_date(
    brokers: Brokers, error: HarbourlineError, only_reads: bool, revision: int
) -> bool:
    """Each of these errors means that nothing has run. The call began by what `revision` knew."""
    if isinstance(error, _Succeeded):
        return True
    # Another call may have learnt it meanwhile.
    has_news = brokers.network.revision != revision
    if isinstance(error, UnknownName) and (only_reads or not isinstance(error, UnknownNumber)):
        ask = look_up if isinstance(error, OffStep) else look_for
        return has_news or await ask(brokers, error.market)
    is_delisted = isinstance(error, Refused) and error.reason is Reason.MARKET_DELISTED
    return is_delisted and (has_news or await look_up(brokers, None))


async def has_successor(brokers: Brokers, symbol: object) -> bool:
    market = brokers.network.markets.by_name.get(str(symbol).strip().upper())
    if not market or (market.looked_up and market.looked_up.is_within(_CONFIRMED_MS)):
        return False
    began = Instant.now()
    await look_up(brokers, market.symbol)
    market.looked_up = began
    return brokers.network.market(market.symbol) is not market


@asynccontextmanager
async def _confirming(brokers: Brokers, symbol: object) -> AsyncIterator[None]:
    """Raises `_Succeeded` if the name proves to have passed on while a read is under way."""

    async def interrupt() -> bool:
        if (has_passed := await has_successor(brokers, symbol)) and is_reading:
            reading.reschedule(0)
        return has_passed

    is_reading, looking = True, asyncio.create_task(interrupt())
    try:
        async with asyncio.timeout(None) as reading:
            yield
            is_reading = False
        if (await asyncio.wait([looking], timeout=_CONFIRM_WITHIN))[0] and looking.result():
            raise _Succeeded
    except TimeoutError:
        if not reading.expired():
            raise
        raise _Succeeded from None
    finally:
        looking.cancel()


def _reads_one_market(method: Callable[..., Any]) -> bool:
    """Then its answer would not show that the market is delisted, as an action's does."""
    symbol, name = inspect.signature(method).parameters.get("symbol"), method.__name__
    is_read = name.startswith(("fetch", "sequence")) and name not in _OF_THE_BOOK
    return is_read and symbol is not None and symbol.default is symbol.empty


def _call_again(method: Callable[..., Any]) -> Callable[..., Any]:
    name, confirms = method.__name__, _reads_one_market(method)

    async def confirmed(self: Any, *arguments: Any, **keywords: Any) -> Any:
        async with _confirming(self._brokers, keywords.get("symbol", *arguments[:1])):
            return await method(self, *arguments, **keywords)

    once = confirmed if confirms else method

    @wraps(method)
    async def call(self: Any, *arguments: Any, **keywords: Any) -> Any:
        begun = self._brokers.places.begin(name)
        try:
            while True:
                revision = self._brokers.network.revision
                try:
                    return await once(self, *arguments, **keywords)
                except HarbourlineError as error:
                    if not await _was_out_of_date(self._brokers, error, "fetch" in name, revision):
                        raise
        finally:
            self._brokers.places.end(begun)

    return call


def _watch_again(method: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(method)
    async def watch(self: Any, *arguments: Any, **keywords: Any) -> AsyncGenerator[Any, None]:
        has_begun = False
        while True:
            revision = self._brokers.network.revision
            try:
                async with aclosing(method(self, *arguments, **keywords)) as stream:
                    async with _confirming(self._brokers, keywords.get("symbol", *arguments[:1])):
                        item = await anext(stream)
                    has_begun = True
                    yield item
                    async for item in stream:
                        yield item
                return
            except HarbourlineError as error:
                if not await _was_out_of_date(self._brokers, error, True, revision) or has_begun:
                    raise

    return watch


def learning(cls: type[T]) -> type[T]:
    """Has each public call look up a name that it does not know, and then start afresh."""
    for name, method in list(vars(cls).items()):
        if name.startswith("watch"):
            setattr(cls, name, _watch_again(method))
        elif not name.startswith("_") and inspect.iscoroutinefunction(method):
            setattr(cls, name, _call_again(method))
    return cls
