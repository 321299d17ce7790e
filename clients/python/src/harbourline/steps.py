"""Fills, and the messages between groups that certify them. Order is part of the format."""

from collections import Counter
from collections.abc import Iterator
from enum import StrEnum, auto

from .postcard import Flag
from .wire import (
    U16,
    Digest,
    Extract,
    Id,
    Limit,
    PublicKey,
    Reason,
    Ref,
    Side,
    SignedRequest,
    struct,
)


@struct
class FillId:
    home: U16
    sequence: int

    def __str__(self) -> str:
        return f"{self.home}-{self.sequence}"


@struct
class Party:
    order: Id
    owner: PublicKey


@struct
class Trade:
    """`side` is the claimant's."""

    leg: U16
    market: U16
    side: Side
    price: int
    lots: int
    claimant: Party
    offer: Party
    offer_is_taker: bool

    @property
    def taker(self) -> Party:
        return self.offer if self.offer_is_taker else self.claimant

    def sides(self) -> tuple[tuple[Party, Side], tuple[Party, Side]]:
        return (self.claimant, self.side), (self.offer, self.side.opposite)


@struct
class Terms:
    fill: FillId
    trades: tuple[Trade, ...]

    def numbered(self) -> Iterator[tuple[int, Trade]]:
        """Each trade with its position among the whole fill's trades in its market, from 0."""
        earlier = Counter[int]()
        for trade in self.trades:
            yield earlier[trade.market], trade
            earlier[trade.market] += 1


@struct
class SharedTerms(Terms):
    """Only one account's trades of a fill (A8)."""

    positions: tuple[int, ...]

    def numbered(self) -> Iterator[tuple[int, Trade]]:
        return zip(self.positions, self.trades, strict=True)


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
    kind: Partial | Whole | Match | SignedRequest | Star
    full_panel: Flag
    legs: tuple[Leg, ...]


@struct
class Funded:
    open: Digest


@struct
class Granted:
    trades: tuple[Trade, ...]


@struct
class Declined:
    """The step that the protocol calls Refused."""

    reason: Reason


@struct
class Ready:
    terms: Digest


@struct
class GiveUp:
    pass


@struct
class Concede:
    pass


@struct
class Decided:
    terms: Digest | None
    proof: tuple[Ref, ...]
    pledges: tuple[Extract, ...]


@struct
class Taken:
    leg: U16
    price: int
    lots: int
    offer: Party


@struct
class RelayedGrant:
    at: Ref
    trades: tuple[Taken, ...]


@struct
class Relayed:
    group: U16
    funded: Ref | None
    granted: RelayedGrant | None


@struct
class Gathered:
    pledges: tuple[Relayed, ...]
    witnesses: tuple[Extract, ...]


@struct
class AllReady:
    proof: tuple[Ref, ...]


Step = Open | Funded | Granted | Declined | Ready | GiveUp | Concede | Decided | Gathered | AllReady


@struct
class Ballot:
    number: int
    by: U16


@struct
class Commitment:
    terms: Digest
    open: Digest
    funded: Ref | None
    granted: tuple[Ref, tuple[Trade, ...]] | None
    pledges: tuple[Extract, ...]


@struct
class Prepare:
    ballot: Ballot


@struct
class Propose:
    ballot: Ballot
    commitment: Commitment | None


@struct
class Promise:
    ballot: Ballot
    report: Extract | Propose | None


@struct
class Accepted:
    ballot: Ballot
    terms: Digest | None


@struct
class Outbid:
    ballot: Ballot
    promised: int


@struct
class Forget:
    pass


@struct
class Ack:
    pass


@struct
class Fill:
    fill: FillId
    step: Step


@struct
class Top:
    market: U16
    price: int | None


@struct
class Pair:
    fill: FillId
    step: Step


@struct
class Panel:
    fill: FillId
    parties: tuple[U16, ...]
    step: Prepare | Promise | Propose | Accepted | Outbid | Forget


@struct
class AskTop:
    market: U16
    height: int


@struct
class FreshTop:
    market: U16
    price: int | None
    height: int


@struct
class Left:
    offer: Id
    lots: int


@struct
class Note:
    fill: FillId
    own_offers: tuple[Id, ...]
    more: bool
    left: tuple[Left, ...]
    counting_from: int | None


@struct
class Case:
    fill: FillId
    parties: tuple[U16, ...]


@struct
class Appeals:
    step: Prepare | Promise | Propose | Accepted | Outbid | Forget
    cases: tuple[Case, ...]


@struct
class GiveWay:
    fill: FillId
    self_trades: tuple[U16, ...]
    would_take: tuple[U16, ...]


Message = Ack | Fill | Top | Pair | Panel | AskTop | FreshTop | Note | Appeals | GiveWay


class Stage(StrEnum):
    SETTLED = auto()
    CERTIFIED = auto()
    PAIR_SETTLED = auto()
