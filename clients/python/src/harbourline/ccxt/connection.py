"""The verifying client behind an exchange, for as long as one identity trades through it."""

import asyncio
import copy
import time
from typing import Any

import ccxt

from ..client import Client
from ..errors import HarbourlineError
from ..keys import Key, parse_key
from ..listings import look_for, look_up
from ..network import Market, Network, UnknownName
from ..places import Begun
from . import freqtrade
from .settings import Settings
from .structures import Json, Structures

_SHORTEST_WAIT = 0.005


class Connection:
    settings: Settings

    def __init__(self, exchange: Any, settings: Settings) -> None:
        who = settings.identity
        try:
            self._network = Network.load(who.genesis)
        except OSError as error:
            raise ccxt.BadRequest(f"harbourline cannot read its genesis file: {error}") from None
        if exchange._network and exchange._network.id == self._network.id:
            self._network = copy.deepcopy(exchange._network)
        exchange._network = self._network
        # Whether the groups have listed their markets, and whether they have been asked to.
        self.knows_markets = self._has_looked = False
        self._key = Key(parse_key(who.secret, "secret")) if who.secret else Key.generate()
        self._client = Client(self._network, settings.brokers, self._key, account=who.account)
        self._exchange, self._show = exchange, Structures(exchange)
        self._under_way, self._idle, self._next_turn = 0, asyncio.Event(), 0.0
        self._idle.set()
        self._apply(settings)
        self._load_markets()

    def adopt(self, settings: Settings) -> None:
        """Takes new settings for the same identity. Streams and the session go on."""
        if self._revision != self._network.revision:
            self._load_markets()
        if (before := self.settings) is not settings:
            self._apply(settings)
            if (before.fee, before.number) != (settings.fee, settings.number):
                self._load_markets()

    def _apply(self, settings: Settings) -> None:
        if settings.wants_sandbox and not self._network.genesis.test_network:
            raise ccxt.NotSupported("harbourline has no sandbox but a test network's genesis file")
        if {name.lower() for name in settings.names} - {self._key.public, self._client.account}:
            raise ccxt.AuthenticationError(
                "harbourline needs no apiKey or walletAddress, and this one is not its account's"
            )
        self._client.configure(settings.brokers, settings.timeout, settings.route)
        self._client.seal, self._client.quotes = settings.seal, settings.quotes
        follow_for = freqtrade.FOLLOW_SECONDS if freqtrade.is_running() else settings.timeout
        self.settings, self._client._sender.follow_for = settings, follow_for

    async def learn_markets(self) -> None:
        """It raises if the groups do not say what is listed now."""
        await self._client.load_markets()
        self.knows_markets = self._has_looked = True
        self._load_markets()

    async def look_once(self) -> None:
        """A CCXT program counts on its first read to load the markets."""
        if not self._has_looked:
            self._has_looked = True
            await self.reload()

    async def reload(self, lacking: BaseException | None = None) -> None:
        """As `learn_markets`, but it raises only if that leaves a name `lacking`."""
        await look_up(self._client._brokers, None)
        if isinstance(lacking, UnknownName):
            await look_for(self._client._brokers, lacking.market)
        self._load_markets()

    def _load_markets(self) -> None:
        self._revision = self._network.revision
        self._exchange.set_markets(self._markets(), self._currencies())

    def _markets(self) -> list[Any]:
        ppm = self.settings.fee.ppm if self.settings.fee else 0
        return [self._show.market(market, ppm) for market in self._network.markets]

    def _currencies(self) -> Json:
        return {asset.symbol: self._show.currency(asset) for asset in self._network.assets}

    def begin(self, call: str) -> Begun:
        """Fixes a call's place, and keeps the client open until its `end`."""
        self._under_way += 1
        self._idle.clear()
        return self._client._brokers.places.begin(call)

    def end(self, begun: Begun) -> None:
        self._client._brokers.places.end(begun)
        self._under_way -= 1
        if not self._under_way:
            self._idle.set()

    def take_turn(self, cost: float) -> float:
        """The seconds that a call must wait. The next is `cost` times `rateLimit` after it."""
        if not (cost and self.settings.gap):
            return 0
        start = max(now := time.monotonic(), self._next_turn)
        self._next_turn = start + cost * self.settings.gap
        # Short waits add up, so that calls that are made together stay together.
        return start - now if start - now > _SHORTEST_WAIT * (cost < 1) else 0

    async def retire(self, why: str) -> None:
        await self._idle.wait()
        await self._client.close()

    @property
    def _reader(self) -> Client:
        """For reads of the account. With no secret, they work only if accounts are public."""
        return self._client if self.settings.identity.account else self._signer

    @property
    def _signer(self) -> Client:
        if not self.settings.identity.secret:
            raise ccxt.AuthenticationError("harbourline needs a secret for this call")
        return self._client

    def _market(self, symbol: str | None) -> Market:
        if symbol is None:
            raise ccxt.ArgumentsRequired("harbourline needs a symbol for this call")
        if symbol.startswith("id:"):
            raise ccxt.BadSymbol("harbourline takes a market's symbol here, not its id")
        try:
            return self._network.market(symbol)
        except HarbourlineError as error:
            raise ccxt.BadSymbol(f"harbourline {error}") from error

    def _symbol(self, symbol: str | None) -> str | None:
        return None if symbol is None else self._market(symbol).symbol
