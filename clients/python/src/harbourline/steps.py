"""Fills, and the messages between groups that certify them. Order is part of the format."""

from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import field
from enum import StrEnum, auto
from typing import Annotated

from .postcard import TIMES_ONCE, After, Flag, TimedFlag
from .wire import (
    U8,
    U16,
    U32,
    Digest,
    Extract,
    Id,
    Limit,
    MarketState,
    Newcomer,
    PublicKey,
    Reason,
    Ref,
    Side,
    SignedRequest,
    Tag,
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


_Trade = tuple[U16, int, Side, int, int, Party, Party, TimedFlag]


@struct
class Trade:
    """`side` is the claimant's. A trade from before format 5 has no `time`."""

    leg: U16
    market: int
    side: Side
    price: int
    lots: int
    claimant: Party
    offer: Party
    offer_is_taker: bool
    time: int | None = None

    @staticmethod
    def encoded_as() -> tuple[object, Callable[[_Trade], "Trade"], Callable[["Trade"], _Trade]]:
        def write(it: Trade) -> _Trade:
            last = it.offer_is_taker, it.time
            return it.leg, it.market, it.side, it.price, it.lots, it.claimant, it.offer, last

        return _Trade, lambda it: Trade(*it[:7], *it[7]), write

    @property
    def taker(self) -> Party:
        return self.offer if self.offer_is_taker else self.claimant

    def sides(self) -> tuple[tuple[Party, Side], tuple[Party, Side]]:
        return (self.claimant, self.side), (self.offer, self.side.opposite)


Trades = Annotated[tuple[Trade, ...], TIMES_ONCE]
_Terms = tuple[Annotated[Tag | None, After(b"\xff\xff\x03")], FillId, Trades]


@struct
class Terms:
    """`salt` keeps their public hash from confirming a guess at their accounts (A10)."""

    fill: FillId
    trades: tuple[Trade, ...]
    salt: Tag | None = field(default=None, kw_only=True)

    @staticmethod
    def encoded_as() -> tuple[object, Callable[[_Terms], "Terms"], Callable[["Terms"], _Terms]]:
        return _Terms, lambda it: Terms(*it[1:], salt=it[0]), lambda t: (t.salt, t.fill, t.trades)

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
    salt: Annotated[Tag | None, After(b"\x05")]
    kind: Partial | Whole | Match | SignedRequest | Star
    full_panel: Flag
    legs: tuple[Leg, ...]


@struct
class Funded:
    open: Digest


@struct
class Granted:
    trades: Trades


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
class DatedGrant(RelayedGrant):
    time: int


@struct
class NoGrant:
    pass


@struct
class Relayed:
    group: U16
    funded: Ref | None
    granted: NoGrant | RelayedGrant | DatedGrant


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
class Left:
    offer: Id
    lots: int


@struct
class StatedNote:
    own_offers: tuple[Id, ...]
    more: bool
    left: tuple[Left, ...]
    counting_from: int | None


@struct
class OwnPledge:
    open: Digest
    funded: Ref | None
    granted: tuple[Ref, tuple[Trade, ...]] | None
    note: StatedNote | None


@struct
class Grounds:
    terms: Digest
    basis: OwnPledge | Gathered | Extract


@struct
class Mark:
    number: int
    grounds: Grounds | None


@struct
class SignedMark:
    number: int
    witness: Extract


@struct
class Noted:
    number: int
    passes: bool
    lead: SignedMark | Mark | None


@struct
class Ack:
    pass


@struct
class Fill:
    fill: FillId
    step: Step


@struct
class Top:
    market: int
    price: int | None


@struct
class Pair:
    fill: FillId
    step: Step


@struct
class Panel:
    fill: FillId
    parties: tuple[U16, ...]
    step: Prepare | Promise | Propose | Accepted | Outbid | Forget | Mark | Noted


@struct
class AskTop:
    market: int
    height: int


@struct
class FreshTop:
    market: int
    price: int | None
    height: int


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
    step: Prepare | Promise | Propose | Accepted | Outbid | Forget | Mark | Noted
    cases: tuple[Case, ...]


@struct
class GiveWay:
    fill: FillId
    self_trades: tuple[U16, ...]
    would_take: tuple[U16, ...]


@struct
class Rung:
    price: int
    lots: int


@struct
class OfOffers:
    price: int
    ahead_ms: tuple[U32, ...]


@struct
class Ended:
    pass


@struct
class Awaited:
    goes_first: bool


@struct
class Elders:
    price: int | None


ClaimNews = OfOffers | Ended | Awaited | Elders


@struct
class Ladder:
    market: int
    rungs: tuple[Rung, ...]
    news: tuple[tuple[int, ClaimNews], ...]


@struct
class EarlierReady:
    fill: FillId
    terms: Digest
    record: Ref


@struct
class Upgraded:
    rules: U8
    readies: tuple[EarlierReady, ...]
    stances_to_come: tuple[FillId, ...]
    is_last: bool


@struct
class Place:
    market: int
    order: Id
    lots: int
    placed_at: int


@struct
class Pins:
    asked: int
    is_repeat: bool
    is_warning: bool
    lineages: tuple[tuple[U16, U32, Digest], ...] | None


@struct
class MarketDecision:
    market: int
    decision: MarketState


Message = (
    Ack
    | Fill
    | Top
    | Pair
    | Panel
    | AskTop
    | FreshTop
    | Note
    | Appeals
    | GiveWay
    | Ladder
    | Upgraded
    | Place
    | Pins
    | MarketDecision
    | Newcomer
)


class Stage(StrEnum):
    SETTLED = auto()
    CERTIFIED = auto()
    PAIR_SETTLED = auto()
