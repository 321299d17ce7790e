"""A genesis file: its id, its assets and markets, and exact conversion of their amounts."""

from __future__ import annotations

import os
from collections.abc import Mapping
from decimal import Context, Decimal, InvalidOperation
from fractions import Fraction
from functools import lru_cache
from pathlib import Path
from typing import TYPE_CHECKING, Self, TypeVar

from .core import ask_offline
from .errors import BadRequest

if TYPE_CHECKING:
    from . import calls

T = TypeVar("T")
Amount = Decimal | Fraction | int | str
_DIGITS = 100
_WIDE = Context(prec=_DIGITS)


class UnknownName(BadRequest):
    """What the network has listed since may explain it."""


@lru_cache(4096)
def number(text: str) -> Decimal:
    """One of the core's. It is exact, unless it has no finite form. Then it has 100 digits."""
    above, _, below = text.partition("/")
    return _WIDE.divide(int(above), int(below)) if below else Decimal(text)


def exact(amount: Amount, name: str) -> Decimal | Fraction:
    # A test for `Fraction` that fails is slow, so it comes last.
    if not isinstance(amount, (Decimal, str, int)) or isinstance(amount, bool):
        if isinstance(amount, Fraction):
            return amount
        raise BadRequest(f"{name} must be a Decimal, str or int, not {amount!r}")
    try:
        value = Decimal(amount)
    except InvalidOperation:
        raise BadRequest(f"{name} must be a number, not {amount!r:.80}") from None
    digits = len(value.as_tuple().digits) if len(str(value)) >= _DIGITS else 0
    if digits > _DIGITS or not value.is_finite() or abs(value.adjusted()) > _DIGITS:
        raise BadRequest(f"{name} must be finite, with at most {_DIGITS} digits")
    if digits == _DIGITS:
        simple = Fraction(value).limit_denominator(10**40)
        return simple if number(str(simple)) == value else value
    return value


def text(amount: Amount, name: str = "an amount") -> str:
    """As the core reads it."""
    value = exact(amount, name)
    if value <= 0:
        raise BadRequest(f"{name} must be above 0, not {amount}")
    return f"{value:f}" if isinstance(value, Decimal) else str(value)


class Scale:
    """Converts between amounts and whole numbers of `step`, and never rounds to a step."""

    def __init__(self, name: str, step: Fraction) -> None:
        self._name, self._step = name, step
        self.step = _WIDE.divide(step.numerator, step.denominator)
        self._ratio, self._is_finite = step.as_integer_ratio(), self.step == step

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
        above, below = self.steps_in(exact(amount, self._name))
        steps, rest = divmod(above, below)
        if rest:
            raise BadRequest(f"{self._name} must be a multiple of {self.step:f}, not {amount}")
        if not 0 < steps < 2**64:
            raise BadRequest(f"{self._name} must be from 1 to 2^64 - 1 steps, not {amount}")
        return steps


class Asset:
    """An asset, and the number of the group that holds it."""

    def __init__(self, told: calls.Asset) -> None:
        self.group, self.symbol = told["group"], told["symbol"]
        self.atom = Fraction(1, 10 ** told["decimals"])
        self.amount = Scale(f"an amount of {self.symbol}", self.atom)


class Market:
    """Sizes are in `base`, and prices in `quote` for one of `base`.

    `key` stands for its symbol, also once that has passed to a successor. `state` is as last
    learnt, and `since` is the time of that change.
    """

    def __init__(self, told: calls.Market, base: Asset, quote: Asset) -> None:
        self.symbol, self.key, self.base, self.quote = told["name"], told["key"], base, quote
        self.number = int(self.key.removeprefix("id:"))
        self.state, self.since = told["state"], told["since"]
        size, price = Fraction(told["amountStep"]), Fraction(told["priceStep"])
        self.size = Scale(f"a size in {self.symbol}", size)
        self.price = Scale(f"a price in {self.symbol}", price)
        self.cost = Scale(f"a cost in {self.symbol}", size * price)


class Network:
    """The one thing that a client trusts. Compare `id` with the hash that the founders gave.

    Its assets and markets are as far as its clients have learnt them.
    """

    def __init__(self, genesis: str, roster_file: Path | None = None) -> None:
        """`roster_file` keeps the members' handovers and the new assets that have been seen.

        By default it is under `~/.local/state/harbourline`, and a test network has none.
        """
        self._text, self.roster_file = genesis, roster_file
        told = ask_offline(genesis, None, "fetchNetwork", {})
        self.id, self.name, self.is_test = told["id"], told["name"], told["isTest"]
        self._assets, self._by_key = dict[str, Asset](), dict[str, Market]()
        self._by_name = dict[str, Market]()
        # It rises whenever a name comes to mean something else.
        self.revision = 0
        self._learn(told)

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Self:
        """Reads a genesis.json."""
        try:
            roster_file = Path(path).absolute().with_suffix(".roster.json")
            is_usable = roster_file.exists() or os.access(roster_file.parent, os.W_OK)
            return cls(Path(path).read_text("utf-8"), roster_file if is_usable else None)
        except ValueError as error:
            raise BadRequest(f"{path} is not a genesis file: {error}") from error

    def _learn(self, told: calls.Network) -> None:
        """Clients that share it may each know less than another has told it."""
        for asset in told["assets"]:
            if asset["symbol"].upper() not in self._assets:
                self._assets[asset["symbol"].upper()] = Asset(asset)
                self.revision += 1
        for it in told["pastMarkets"] + told["markets"]:
            if not (market := self._by_key.get(it["key"])):
                assets = self.asset(it["base"]), self.asset(it["quote"])
                market = self._by_key[it["key"]] = Market(it, *assets)
            if market.state != "delisted" and (
                it["since"] >= market.since or it["state"] == "delisted"
            ):
                market.state, market.since = it["state"], it["since"]
        by_name = {it.symbol.upper(): it for it in self._by_key.values()}
        by_name |= {it.symbol.upper(): it for it in sorted(self._by_key.values(), key=_rank)}
        self.revision += by_name != self._by_name
        self._by_name = by_name

    @property
    def assets(self) -> list[Asset]:
        return [*self._assets.values()]

    @property
    def markets(self) -> list[Market]:
        return [*self._by_name.values()]

    def asset(self, symbol: str) -> Asset:
        return _find("asset", symbol, self._assets)

    def market(self, symbol: str) -> Market:
        """The one that has this symbol now, or this `Market.key`."""
        return self._by_key.get(symbol) or _find("market", symbol, self._by_name)

    def markets_named(self, symbol: str) -> list[Market]:
        """All that have had this symbol, oldest first."""
        name = self.market(symbol).symbol
        return sorted((it for it in self._by_key.values() if it.symbol == name), key=_rank)


def _rank(it: Market) -> tuple[bool, int]:
    return it.state != "delisted", it.since


def _find(what: str, name: str, known: Mapping[str, T]) -> T:
    if (found := known.get(name.strip().upper())) is None:
        raise UnknownName(f"there is no {what} {name!r:.40}; try {', '.join(list(known)[:12])}")
    return found
