"""Requests and extracts. crates/python has the same fields and words, in the same order."""

import re
from enum import StrEnum, auto
from typing import Self

from .errors import BadRequest
from .structs import struct as struct

COUNTERSIGNED = 2**52
PublicKey = bytes
Digest = bytes
Signature = bytes
Tag = bytes
Name = str
_ID = re.compile(r"([0-9]{1,4})-([0-9]{1,19})-([0-9a-fA-F]{32})")


class Side(StrEnum):
    BUY = auto()
    SELL = auto()

    @property
    def opposite(self) -> "Side":
        return Side.SELL if self is Side.BUY else Side.BUY


class TimeInForce(StrEnum):
    GTC = auto()
    IOC = auto()
    FOK = auto()
    POST_ONLY = auto()


class Reason(StrEnum):
    BAD_SIGNATURE = auto()
    MALFORMED = auto()
    UNKNOWN_MARKET = auto()
    WRONG_GROUP = auto()
    ZERO_AMOUNT = auto()
    OVERFLOW = auto()
    INSUFFICIENT_FUNDS = auto()
    NOT_AUTHORISED = auto()
    FEE_TOO_HIGH = auto()
    TOO_LATE = auto()
    EXPIRED = auto()
    CANCELLED_FIRST = auto()
    NOTHING_TO_REPLACE = auto()
    WOULD_TAKE = auto()
    OFFER_GONE = auto()
    NOT_ENOUGH_OFFERED = auto()
    CONTENDED = auto()
    GROUP_UNREACHABLE = auto()
    FILL_ABORTED = auto()
    TOO_MANY_OPEN = auto()
    ABORT_BUDGET = auto()
    OVERLOADED = auto()
    RATE_LIMITED = auto()
    CATCHING_UP = auto()
    SELF_TRADE = auto()
    SUPERSEDED = auto()
    TOO_MANY_OFFERS = auto()
    IN_DOUBT = auto()
    STOPPED = auto()
    ALREADY_FILLED = auto()
    UNUSABLE_ACCOUNT = auto()
    DISK_FULL = auto()
    BOND_NEEDED = auto()
    UNSTAMPED = auto()
    WRONG_OFFER = auto()
    RETRY_TOO_OLD = auto()
    PRIVATE = auto()
    BAD_PASS = auto()
    KEY_MAY_TRADE = auto()
    OFFERS_NOT_GRANTED = auto()
    FEE_NOT_GRANTED = auto()
    OVER_DAILY_LIMIT = auto()
    TOO_SMALL = auto()
    STALE_CITATION = auto()
    REFUSED_MEANWHILE = auto()
    MARKET_HALTED = auto()
    MARKET_DELISTED = auto()
    WRONG_MARKET = auto()
    HIDDEN_CHARACTER = auto()
    GRANT_ENDED = auto()
    UNKNOWN_CLIENT_ID = auto()


@struct
class Opaque:
    """A record or a message that has nothing for a trader, as its bytes."""

    encoded: bytes


@struct
class Member:
    firm: str
    key: PublicKey
    address: str


@struct
class Asset:
    symbol: str
    decimals: int
    supply: int
    reserve: PublicKey | None
    members: tuple[Member, Member, Member, Member]


@struct
class Newcomer:
    group: int
    asset: Asset


class MarketState(StrEnum):
    OPEN = auto()
    HALTED = auto()
    UNLISTED = auto()
    DELISTED = auto()


@struct
class Listing:
    """What a market's base group and quote group have each decided (L2)."""

    market: int
    base: MarketState
    quote: MarketState
    since: int

    @property
    def state(self) -> MarketState:
        return max(self.base, self.quote, key=list(MarketState).index)


@struct
class Market:
    name: str
    base: int
    quote: int
    lot: int
    tick: int


@struct
class Id:
    """An action's id. An order keeps it for life."""

    admit_by: int
    group: int
    tag: Tag

    def __str__(self) -> str:
        return f"{self.group}-{self.admit_by}-{self.tag.hex()}"

    @classmethod
    def parse(cls, text: str) -> Self:
        found = _ID.fullmatch(str(text))
        if not found:
            raise BadRequest(f"{text!r:.80} is not an id, which is GROUP-ADMIT_BY-TAG")
        return cls(int(found[2]), int(found[1]), bytes.fromhex(found[3]))


@struct
class Ref:
    """A record's place."""

    group: int
    height: int
    index: int

    def __str__(self) -> str:
        return f"{self.group}-{self.height}-{self.index}"

    @classmethod
    def parse(cls, text: str) -> Self:
        if not re.fullmatch(r"[0-9]{1,4}-[0-9]{1,19}-[0-9]{1,9}", text):
            raise BadRequest(f"{text!r:.80} is not a place, which is GROUP-HEIGHT-INDEX")
        return cls(*map(int, text.split("-")))


@struct
class Limit:
    market: int
    side: Side
    price: int
    lots: int

    def accepts(self, price: int) -> bool:
        return price <= self.price if self.side is Side.BUY else price >= self.price


@struct
class Fee:
    to: PublicKey
    ppm: int


@struct
class Place:
    limit: Limit
    tif: TimeInForce
    expires_at: int | None
    replaces: Id | None
    fee: Fee | None


@struct
class Cancel:
    order: Id


@struct
class Reduce(Cancel):
    """Cancels all but `lots`, which include what has filled (O17)."""

    market: int
    lots: int


@struct
class NamedOrder:
    """An order by its client id. One in another `market`, or at another `price`, is left alone."""

    client_id: Name
    market: int | None = None
    price: int | None = None


@struct
class CancelNamed:
    """If no order has that client id, it bars every try that is on its way (O9)."""

    order: NamedOrder


@struct
class ReduceNamed(CancelNamed):
    """It must give the market."""

    lots: int


def bar(order: Id) -> Reduce:
    """Stops `order` if that has yet to arrive, and otherwise leaves it alone (O17)."""
    return Reduce(order, 2**64 - 1, 2**64 - 1)


@struct
class Take:
    limit: Limit
    offer: Id
    fee: Fee | None


@struct
class SweepLeg:
    limit: Limit
    offers: tuple[Id, ...]


@struct
class Sweep:
    legs: tuple[SweepLeg, ...]
    fee: Fee | None


@struct
class Transfer:
    to: PublicKey
    amount: int


@struct
class CancelAll:
    market: int | None


@struct
class CancelAllAfter:
    after_ms: int | None


@struct
class CancelSessionAt:
    at: int


@struct
class GrantKey:
    key: PublicKey


@struct
class RevokeKey:
    key: PublicKey


@struct
class GrantViewingKey:
    key: PublicKey


@struct
class Rights:
    trade: bool = True
    name_offers: bool = False
    fee: Fee | None = None
    withdraw: bool = False
    daily_limit: int = 0
    expires_at: int | None = None


@struct
class GrantRights:
    key: PublicKey
    rights: Rights


Action = (
    Place
    | Cancel
    | CancelNamed
    | Take
    | Sweep
    | Transfer
    | CancelAll
    | CancelAllAfter
    | CancelSessionAt
    | GrantKey
    | RevokeKey
    | GrantViewingKey
    | GrantRights
)
KeyGrant = GrantKey | GrantViewingKey | GrantRights


@struct
class ClientId:
    """No other action of the signer runs under it for as long as the ledger keeps it (O9)."""

    text: Name


@struct
class FullSize:
    """A replacement has all of its size, whatever the old order has filled."""


@struct
class FirstTried:
    """The group time at which the action was first tried under its client id."""

    time: int


@struct
class Memo:
    """A transfer's text, for the payer's history and the payee's (O16)."""

    text: str


@struct
class KeptSize:
    """A replacement's size was read from the old order, and may undo no reduction (O17)."""


@struct
class QuoteMark:
    """A resting order that seems to cross nothing is answered by its receipt."""


@struct
class Inherits:
    """A replacement takes over the old order's client id, for cancels, reductions and reads."""

    text: Name


@struct
class AllAssets:
    """The switch that this arms also covers any asset that joins before it fires (L9)."""


Extra = ClientId | FullSize | FirstTried | Memo | KeptSize | QuoteMark | Inherits | AllAssets
Extras = tuple[tuple[int, Extra], ...]


@struct
class Stamp:
    """When a request was signed (O8). `time` is the group's."""

    time: int
    session: int
    sequence: int


@struct
class Cover:
    """What a request needs for the check of a signature that it shared with its seal."""

    envelope: Tag
    salt: Tag


@struct
class Request:
    """`seen` cites the newest commit known of each group that pays: see `Network.citing`.

    One with no stamp has the first form. That and the others that are `older` are refused.
    """

    owner: PublicKey
    signer: PublicKey | None
    group: int
    admit_by: int
    actions: tuple[tuple[int, Action], ...]
    stamp: Stamp | None = None
    extras: Extras = ()
    seen: tuple[tuple[int, int], ...] = ()
    cover: Cover | None = None
    older: bool = False


@struct
class SignedRequest:
    request: Request
    signature: Signature


Leaf = tuple[int, bytes]
Vote = tuple[int, Signature]
Quorum = tuple[Vote, Vote, Vote]


@struct
class Header:
    group: int
    epoch: int
    height: int
    time: int
    records: int
    root: Digest
    previous: Digest

    @property
    def is_countersigned(self) -> bool:
        """Whether members signed it ahead of their commit. It is then in no history."""
        return self.height >= COUNTERSIGNED


@struct
class Replacement:
    group: int
    epoch: int
    seat: int
    member: Member


@struct
class Handover:
    replacement: Replacement
    approvals: Quorum


@struct
class Extract:
    """Some records of one commit, with all that is needed to verify them."""

    header: Header
    signatures: Quorum
    lineage: tuple[Handover, ...]
    records: tuple[Leaf, ...]
    proof: tuple[Digest, ...]
