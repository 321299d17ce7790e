"""A genesis file: its id, its assets and markets, and exact conversion of their amounts."""

import json
import os
from collections.abc import Callable, Iterator, Mapping
from dataclasses import replace
from decimal import Context, Decimal, InvalidOperation
from enum import IntEnum
from fractions import Fraction
from pathlib import Path
from typing import Any, Generic, Self, TypeVar

from blake3 import blake3

from . import wire
from .clock import Instant
from .errors import BadRequest
from .postcard import encode

T = TypeVar("T")
Amount = Decimal | Fraction | int | str
_DIGITS = 100
_WIDE = Context(prec=_DIGITS)

_USUAL_HANDOVER_GAP_MS = 15 * 60_000
MOST_NEWCOMERS = 256
# The widths of a listed market's number, lowest first: lot, tick, delay, base and quote (L1).
_FIELD_BITS = (13, 13, 10, 12, 12)


class UnknownName(BadRequest):
    """What the network has listed since may explain it. `market` is the symbol concerned."""

    market = ""

    def about(self, market: str) -> Self:
        self.market = market
        return self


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


class Domain(IntEnum):
    REQUEST = 1
    HEADER = 2
    REPLACEMENT = 5
    TERMS = 6
    OPEN = 8
    SEAL = 16
    PASS = 18


class Scale:
    """Converts between amounts and whole numbers of `step`, and never rounds to a step."""

    def __init__(self, name: str, step: Fraction, market: str = "") -> None:
        self._name, self._step, self._market = name, step, market
        self.step = _WIDE.divide(step.numerator, step.denominator)
        self._is_finite = self.step == step

    def show(self, steps: int) -> Decimal:
        """Exact, unless the step has no finite decimal form. Then it has 100 digits."""
        if self._is_finite:
            return _WIDE.multiply(self.step, steps)
        return _WIDE.divide(steps * self._step.numerator, self._step.denominator)

    def count(self, amount: Amount) -> int:
        if isinstance(amount, bool) or not isinstance(amount, Amount):
            raise BadRequest(f"{self._name} must be a Decimal, str or int, not {amount!r}")
        value = amount if isinstance(amount, Fraction) else self._decimal(amount)
        steps = round(Fraction(value) / self._step)
        if value != self.show(steps) and value != steps * self._step:
            why = f"{self._name} must be a multiple of {self.step:f}, not {amount}"
            raise UnknownName(why).about(self._market) if self._market else BadRequest(why)
        if not 0 < steps < 2**64:
            raise BadRequest(f"{self._name} must be from 1 to 2^64 - 1 steps, not {amount}")
        return steps

    def _decimal(self, amount: Decimal | int | str) -> Decimal:
        try:
            value = Decimal(amount)
        except InvalidOperation:
            raise BadRequest(f"{self._name} must be a number, not {amount!r:.80}") from None
        if not value.is_finite() or max(abs(value.adjusted()), len(value.as_tuple()[1])) > _DIGITS:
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

    def __init__(
        self,
        genesis: wire.Genesis,
        roster_file: Path | None = None,
        cancel_delays: Mapping[str, int] | None = None,
        handover_gap_ms: int | None = None,
    ) -> None:
        # In milliseconds, by market (J7). A network with none has the id that it had without them.
        self.genesis, self.cancel_delays = genesis, dict(sorted((cancel_delays or {}).items()))
        delays = (
            encode(self.cancel_delays.items(), tuple[tuple[str, int], ...])
            if cancel_delays
            else b""
        )
        gap = b"" if handover_gap_ms is None else b"\0" + encode(handover_gap_ms, int)
        self.id = blake3(encode(genesis) + delays + gap).hexdigest()
        # For how long over half of the groups' word on the members counts (T3).
        self.roster_lease_ms = (usual := handover_gap_ms or _USUAL_HANDOVER_GAP_MS) - usual // 8
        # Where the handovers that have been seen are kept.
        self.roster_file = roster_file or (None if genesis.test_network else _users_roster(self.id))
        self.assets, self.markets = Numbered[Asset](), Numbered(self._stated_market)
        # It rises whenever a name comes to mean something else.
        self.revision = 0
        # For each newcomer, the readings that prove it, and its handovers as of then (L7).
        self.charters: dict[int, list[wire.Extract]] = {}
        self.first_lineages: dict[int, tuple[wire.Handover, ...]] = {}
        for numbered in enumerate(genesis.assets):
            self.learn_asset(*numbered)
        for number, founded in enumerate(genesis.markets):
            market = self.markets.by_number[number] = Market(number, founded, self.assets)
            self.markets.by_name[market.symbol.upper()] = market

    def _stated_market(self, number: int) -> Market | None:
        starts = (sum(_FIELD_BITS[:n]) for n in range(len(_FIELD_BITS)))
        fields = [(number >> at) % 2**bits for at, bits in zip(starts, _FIELD_BITS, strict=True)]
        (lot, tick), (base, quote) = (it // 20 * 10 ** (it % 20) for it in fields[:2]), fields[3:]
        if not (lot and tick and base != quote and base in self.assets and quote in self.assets):
            return None
        name = f"{self.assets[base].symbol}/{self.assets[quote].symbol}"
        return Market(number, wire.Market(name, base, quote, lot, tick), self.assets)

    def learn_asset(self, group: int, founded: wire.Asset) -> bool:
        """Returns false if it clashes with one that is known."""
        if group not in self.assets and founded.symbol.upper() not in self.assets.by_name:
            asset = self.assets.by_number[group] = Asset(group, founded)
            self.assets.by_name[asset.symbol.upper()] = asset
            self.revision += 1
        return group in self.assets and self.assets[group].founded == founded

    def learn_listing(self, group: int, listing: wire.Listing) -> None:
        """Takes in what `group` has certified of one of its own markets (L5)."""

        def rank(it: Market | wire.Listing) -> tuple[bool, int]:
            return it.state is not wire.MarketState.DELISTED, it.since

        number, is_agreed = listing.market, "unlisted" not in (listing.base, listing.quote)
        if not (is_agreed and number in self.markets):
            return
        market = self.markets[number]
        is_news = rank(market)[0] and (listing.since >= market.since or not rank(listing)[0])
        if group in (market.base.group, market.quote.group) and is_news:
            self.markets.by_number[number] = market
            market.state, market.since = listing.state, listing.since
            name = market.symbol.upper()
            namesakes = (it for it in self.markets.by_number.values() if it.symbol.upper() == name)
            holder = max(namesakes, key=rank)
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
            fields = json.loads(Path(path).read_bytes())
            delays, roster = (
                fields.pop("cancel_delays", None),
                Path(path).absolute().with_suffix(".roster.json"),
            )
            gap = fields["timings"].pop("handover_gap_ms", None)
            return cls(_genesis(fields), roster, delays, gap)
        except (ValueError, LookupError, TypeError, AttributeError, ArithmeticError) as error:
            raise BadRequest(f"{path} is not a genesis file: {error!r}") from error

    def asset(self, symbol: str) -> Asset:
        return _find("asset", symbol, self.assets.by_name)

    def market(self, symbol: str) -> Market:
        return _find("market", symbol, self.markets.by_name)

    def message(self, domain: Domain, value: object) -> bytes:
        """What is signed or hashed for `value`."""
        return b"\x0dharbourline/1" + bytes([domain]) + bytes.fromhex(self.id) + encode(value)

    def digest(self, domain: Domain, value: object) -> bytes:
        return blake3(self.message(domain, value)).digest()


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


def _genesis(fields: dict[str, Any]) -> wire.Genesis:
    def asset(row: dict[str, Any]) -> wire.Asset:
        members = [wire.Member(**m | {"key": bytes.fromhex(m["key"])}) for m in row["members"]]
        reserve = row.get("reserve") and bytes.fromhex(row["reserve"])
        parsed: dict[str, Any] = {"members": tuple(members), "reserve": reserve}
        return wire.Asset(**row | parsed)

    if fields["version"] != 1:
        raise ValueError("this client reads only version 1")
    parsed: dict[str, Any] = {
        "assets": tuple(map(asset, fields["assets"])),
        "markets": tuple(wire.Market(**market) for market in fields["markets"]),
        "timings": wire.Timings(**fields["timings"]),
        "opening": bytes.fromhex(fields["opening"]),
    }
    return wire.Genesis(**fields | parsed)


def request_message(network: Network, request: wire.Request) -> bytes:
    """What the signature of a recorded request is for."""
    if (cover := request.cover) is None:
        return network.message(Domain.REQUEST, request)
    plain = encode(cover.salt, wire.Tag) + encode(replace(request, cover=None))
    return network.message(Domain.SEAL, _Covering(cover.envelope, blake3(plain).digest()))


@wire.struct
class _Covering:
    envelope: wire.Tag
    content: wire.Digest
