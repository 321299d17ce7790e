"""A genesis file: its id, its assets and markets, and exact conversion of their amounts."""

import os
import re
from collections.abc import Callable, Iterator, Mapping
from decimal import Context, Decimal, InvalidOperation
from enum import StrEnum, auto
from fractions import Fraction
from functools import lru_cache
from pathlib import Path
from typing import Any, Generic, Self, TypeVar

from . import wire
from ._native import Genesis, digest
from .clock import Instant
from .errors import BadRequest
from .postcard import encode

T = TypeVar("T")
Amount = Decimal | Fraction | int | str
_DIGITS = 100
_MARKET_KEY = re.compile(r"id:([0-9]{1,20})")
_WIDE = Context(prec=_DIGITS)

# Added to a group's number in a request's `seen`, it lists the mark of that group's header.
_MARKED = 2**15

MOST_NEWCOMERS = 256


class UnknownName(BadRequest):
    """What the network has listed since may explain it. `market` is the symbol concerned."""

    market = ""

    def about(self, market: str) -> Self:
        self.market = market
        return self


class OffStep(UnknownName):
    """The market may have a successor with other steps."""


class UnknownNumber(UnknownName):
    """A record names a group that may have joined."""


class Numbered(Generic[T]):
    """Assets or markets by their numbers, which may have gaps. It iterates over the named ones."""

    def __init__(self, make: Callable[[int], T | None] = lambda _: None) -> None:
        self.by_number: dict[int, T] = {}
        self.by_name: dict[str, T] = {}
        self._make = make

    def __contains__(self, number: int) -> bool:
        return number in self.by_number or self._make(number) is not None

    def __getitem__(self, number: int) -> T:
        if (found := self.by_number.get(number) or self._make(number)) is None:
            raise UnknownNumber(f"{number} is no asset or market of this network")
        return found

    def __iter__(self) -> Iterator[T]:
        return iter(list(self.by_name.values()))

    def __len__(self) -> int:
        return len(self.by_name)


class Domain(StrEnum):
    REQUEST = auto()
    HEADER = auto()
    REPLACEMENT = auto()
    TERMS = auto()
    PASS = auto()


class Scale:
    """Converts between amounts and whole numbers of `step`, and never rounds to a step."""

    def __init__(self, name: str, step: Fraction, market: str = "") -> None:
        self._name, self._step, self._market = name, step, market
        self.step = _WIDE.divide(step.numerator, step.denominator)
        self._ratio = step.as_integer_ratio()
        self._is_finite = self.step == step

    @lru_cache(1024)  # noqa: B019
    def show(self, steps: int) -> Decimal:
        """Exact, unless the step has no finite decimal form. Then it has 100 digits."""
        if self._is_finite:
            return _WIDE.multiply(self.step, steps)
        return _WIDE.divide(steps * self._step.numerator, self._step.denominator)

    def steps_in(self, value: Decimal | Fraction) -> tuple[int, int]:
        """As a numerator and a denominator."""
        above, below = value.as_integer_ratio()
        return above * self._ratio[1], below * self._ratio[0]

    def count(self, amount: Amount) -> int:
        value: Decimal | Fraction
        # A test for `Fraction` that fails is slow, so it comes last.
        if isinstance(amount, (Decimal, str, int)) and not isinstance(amount, bool):
            value = self._decimal(amount)
        elif isinstance(amount, Fraction):
            value = amount
        else:
            raise BadRequest(f"{self._name} must be a Decimal, str or int, not {amount!r}")
        above, below = self.steps_in(value)
        steps = (2 * above + below) // (2 * below)
        if steps * below != above and value != self.show(steps):
            why = f"{self._name} must be a multiple of {self.step:f}, not {amount}"
            raise OffStep(why).about(self._market) if self._market else BadRequest(why)
        if not 0 < steps < 2**64:
            raise BadRequest(f"{self._name} must be from 1 to 2^64 - 1 steps, not {amount}")
        return steps

    def _decimal(self, amount: Decimal | int | str) -> Decimal:
        try:
            value = Decimal(amount)
        except InvalidOperation:
            raise BadRequest(f"{self._name} must be a number, not {amount!r:.80}") from None
        is_long = len(str(value)) > _DIGITS and len(value.as_tuple().digits) > _DIGITS
        if is_long or not value.is_finite() or abs(value.adjusted()) > _DIGITS:
            raise BadRequest(f"{self._name} must be finite, with at most {_DIGITS} digits")
        return value


class Asset:
    """An asset, and the number of the group that holds it."""

    def __init__(self, group: int, asset: wire.Asset) -> None:
        self.group, self.symbol, self.founded = group, asset.symbol, asset
        self.atom = Fraction(1, 10**asset.decimals)
        self.amount = Scale(f"an amount of {asset.symbol}", self.atom)


class Market:
    """A market. Sizes are in `base`, and prices in `quote` for one of `base`."""

    def __init__(self, number: int, market: wire.Market, assets: Numbered[Asset]) -> None:
        self.number, self.symbol = number, market.name
        self.base, self.quote = assets[market.base], assets[market.quote]
        self.lot, self.tick = market.lot, market.tick
        # As last learnt, with the time of that change.
        self.state, self.since = wire.MarketState.OPEN, 0
        self.looked_up: Instant | None = None
        lot, tick = market.lot * self.base.atom, market.tick * self.quote.atom
        self.size = Scale(f"a size in {market.name}", lot, market.name)
        self.price = Scale(f"a price in {market.name}", tick / lot, market.name)
        self.cost = Scale(f"a cost in {market.name}", tick)

    @property
    def key(self) -> str:
        """Names it to a broker, also once its symbol has passed to a successor."""
        return f"id:{self.number}"

    def payer(self, side: wire.Side) -> int:
        """The group of the asset that `side` gives, which holds that half of the book."""
        return self.quote.group if side is wire.Side.BUY else self.base.group


class Network:
    """The one thing that a client trusts. Compare `id` with the hash that the founders gave."""

    def __init__(self, genesis: Genesis, roster_file: Path | None = None) -> None:
        self.genesis, self.id = genesis, genesis.id.hex()
        # In milliseconds, by market (J7).
        self.cancel_delays = genesis.cancel_delays
        # For how long over half of the groups' word on the members counts (T3).
        self.roster_lease_ms = genesis.roster_lease_ms
        # Where the handovers that have been seen are kept.
        self.roster_file = roster_file or (None if genesis.test_network else _users_roster(self.id))
        self.assets, self.markets = Numbered[Asset](), Numbered(self._stated_market)
        # It rises whenever a name comes to mean something else.
        self.revision = 0
        # For each newcomer, the readings that prove it, and its handovers as of then (L7).
        self.charters: dict[int, list[wire.Extract]] = {}
        self.first_lineages: dict[int, tuple[wire.Handover, ...]] = {}
        # Later members' word for headers that replaced ones have signed, for files to carry (T4).
        self.vouchers: dict[wire.Header, wire.Extract] = {}
        for numbered in enumerate(genesis.assets):
            self.learn_asset(*numbered)
        for number, founded in enumerate(genesis.markets):
            market = self.markets.by_number[number] = Market(number, founded, self.assets)
            self.markets.by_name[market.symbol.upper()] = market

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy knows what this one has learnt, and shares nothing with it."""
        assets = {asset.group: asset.founded for asset in self.assets}
        markets = {number: (it.state, it.since) for number, it in self.markets.by_number.items()}
        names = {name: market.number for name, market in self.markets.by_name.items()}
        learnt = assets, markets, names, self.charters, self.first_lineages, self.roster_file
        return type(self), (self.genesis,), learnt

    def __setstate__(self, learnt: tuple[Any, ...]) -> None:
        assets, markets, names, self.charters, self.first_lineages, self.roster_file = learnt
        for numbered in assets.items():
            self.learn_asset(*numbered)
        for number, listed in markets.items():
            market = self.markets.by_number[number] = self.markets[number]
            market.state, market.since = listed
        self.markets.by_name = {name: self.markets[number] for name, number in names.items()}

    def _stated_market(self, number: int) -> Market | None:
        terms = self.genesis.market(number)
        return Market(number, terms, self.assets) if terms else None

    def charter_readings(self) -> list[wire.Extract]:
        return [reading for charter in self.charters.values() for reading in charter]

    def learn_asset(self, group: int, founded: wire.Asset) -> bool:
        """Returns false if it clashes with one that is known."""
        is_founder, newcomer = group < self.genesis.founders, wire.Newcomer(group, founded)
        if group not in self.assets and (is_founder or self.genesis.learn_newcomer(newcomer)):
            asset = self.assets.by_number[group] = Asset(group, founded)
            self.assets.by_name[asset.symbol.upper()] = asset
            self.revision += 1
        return group in self.assets and self.assets[group].founded == founded

    def learn_listing(self, group: int, listing: wire.Listing) -> None:
        """Takes in what `group` has certified of one of its own markets (L5)."""
        number, is_agreed = listing.market, "unlisted" not in (listing.base, listing.quote)
        if not (is_agreed and number in self.markets):
            return
        market = self.markets[number]
        is_news = _rank(market)[0] and (listing.since >= market.since or not _rank(listing)[0])
        if group in (market.base.group, market.quote.group) and is_news:
            self.markets.by_number[number] = market
            market.state, market.since = listing.state, listing.since
            name = market.symbol.upper()
            namesakes = (it for it in self.markets.by_number.values() if it.symbol.upper() == name)
            holder = max(namesakes, key=_rank)
            self.revision += self.markets.by_name.get(name) is not holder
            self.markets.by_name[name] = holder

    def assets_of(self, symbol: str) -> list[Asset]:
        """The two that a market of this name trades or would trade, if both are known."""
        if market := self.markets.by_name.get(name := symbol.strip().upper()):
            return [market.base, market.quote]
        base, quote = (self.assets.by_name.get(it) for it in name.partition("/")[::2])
        return [base, quote] if base and quote else []

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Self:
        """Reads a genesis.json."""
        try:
            genesis = Genesis(Path(path).read_text("utf-8"))
        except ValueError as error:
            raise BadRequest(f"{path} is not a genesis file: {error}") from error
        return cls(genesis, Path(path).absolute().with_suffix(".roster.json"))

    def asset(self, symbol: str) -> Asset:
        return _find("asset", symbol, self.assets.by_name)

    def market(self, symbol: str) -> Market:
        """The one that has this symbol now, or this `Market.key`."""
        if (key := _MARKET_KEY.fullmatch(symbol)) and int(key[1]) < 2**64:
            return self.markets[int(key[1])]
        return _find("market", symbol, self.markets.by_name)

    def markets_named(self, symbol: str) -> list[Market]:
        """All that have had this symbol, oldest first, or the one with this key."""
        if symbol == (last := self.market(symbol)).key:
            return [last]
        known = self.markets.by_number.values()
        return sorted((it for it in known if it.symbol.upper() == last.symbol.upper()), key=_rank)

    def message(self, domain: Domain, value: object) -> bytes:
        """What is signed or hashed for `value`."""
        return self.genesis.prefix(domain) + encode(value)

    def citing(self, headers: Mapping[int, wire.Header | None]) -> tuple[tuple[int, int], ...]:
        """A request's `seen`, from the newest header that is known of each group, in order (O8)."""
        heights = ((group, it.height if it else 0) for group, it in headers.items())
        marks = (
            (_MARKED + group, int.from_bytes(self.digest(Domain.HEADER, it)[:4]))
            for group, it in headers.items()
            if it
        )
        return *heights, *marks

    def digest(self, domain: Domain, value: object) -> bytes:
        return digest(self.message(domain, value))


def _rank(it: Market | wire.Listing) -> tuple[bool, int]:
    return it.state is not wire.MarketState.DELISTED, it.since


def _users_roster(network: str) -> Path:
    state = Path(os.environ.get("XDG_STATE_HOME", ""))
    state = state if state.is_absolute() else Path.home() / ".local/state"
    return state / "harbourline" / f"{network}.roster.json"


def _find(what: str, name: str, known: Mapping[str, T]) -> T:
    found = known.get(name.strip().upper())
    if found is None:
        why = f"there is no {what} {name!r:.40}; try {', '.join(list(known)[:12])}"
        raise UnknownName(why).about(name)
    return found
