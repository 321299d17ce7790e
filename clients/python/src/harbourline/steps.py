"""Fills, and the messages between groups that certify them."""

from collections.abc import Iterator
from enum import StrEnum, auto

from .deferred import deferring
from .wire import (
    Digest,
    Extract,
    Id,
    Limit,
    Opaque,
    PublicKey,
    Ref,
    Side,
    SignedRequest,
    Tag,
    struct,
)


@struct
class FillId:
    home: int
    sequence: int

    def __str__(self) -> str:
        return f"{self.home}-{self.sequence}"


@struct
class Party:
    order: Id
    owner: PublicKey


@struct
class Trade:
    """`side` is the claimant's. A trade from before format 5 has no `time`."""

    leg: int
    market: int
    side: Side
    price: int
    lots: int
    claimant: Party
    offer: Party
    offer_is_taker: bool
    time: int | None = None

    @property
    def taker(self) -> Party:
        return self.offer if self.offer_is_taker else self.claimant

    def sides(self) -> tuple[tuple[Party, Side], tuple[Party, Side]]:
        return (self.claimant, self.side), (self.offer, self.side.opposite)


@struct
class Terms:
    """`salt` keeps their public hash from confirming a guess at their accounts (A10).

    With `positions`, these are only one account's trades of the fill (A8).
    """

    fill: FillId
    trades: tuple[Trade, ...]
    salt: Tag | None = None
    positions: tuple[int, ...] = ()

    def numbered(self) -> Iterator[tuple[int, Trade]]:
        """Each trade with its position among the whole fill's trades in its market, from 0."""
        if self.positions:
            yield from zip(self.positions, self.trades, strict=True)
            return
        earlier: dict[int, int] = {}
        for trade in self.trades:
            yield (position := earlier.get(trade.market, 0)), trade
            earlier[trade.market] = position + 1


@deferring("evidence")
@struct
class FillCertificate:
    """Proof of a fill that anyone can check against the genesis file."""

    terms: Terms
    evidence: tuple[Extract, ...]

    def __repr__(self) -> str:
        """Short, since each of a fill's trades holds the certificate of them all."""
        return f"<FillCertificate {self.terms.fill}>"


@struct
class Leg:
    claimant: Party
    limit: Limit
    offers: tuple[Id, ...]
    escrowed_at: int
    post_only: bool


@struct
class Partial:
    pass


@struct
class Whole:
    pass


@struct
class Match:
    pass


@struct
class Star:
    request: SignedRequest


@struct
class Open:
    salt: Tag | None
    kind: Partial | Whole | Match | SignedRequest | Star | Opaque
    full_panel: bool
    legs: tuple[Leg, ...]


@struct
class Decided:
    terms: Digest | None
    proof: tuple[Ref, ...]
    pledges: tuple[Extract, ...]


@struct
class Fill:
    fill: FillId
    step: Open | Decided | Opaque


class Stage(StrEnum):
    SETTLED = auto()
    CERTIFIED = auto()
    PAIR_SETTLED = auto()
