"""Genesis files, requests and extracts, as docs/protocol/formats.md gives them.

The order of fields, of a union's members and of an enum's members is part of the format.
"""

import re
from dataclasses import dataclass, field
from enum import StrEnum, auto
from typing import Annotated, Self, TypeVar, dataclass_transform

from .errors import BadRequest

T = TypeVar("T")
COUNTERSIGNED = 2**52
U8 = Annotated[int, 8]
U16 = Annotated[int, 16]
U32 = Annotated[int, 32]
PublicKey = Annotated[bytes, 32]
Digest = Annotated[bytes, 32]
Signature = Annotated[bytes, 64]
Tag = Annotated[bytes, 16]
Name = Annotated[str, range(1, 65)]


@dataclass_transform(frozen_default=True, field_specifiers=(field,))
def struct(cls: type[T]) -> type[T]:
    """Makes an immutable dataclass."""
    return dataclass(frozen=True, slots=True)(cls)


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


@struct
class Member:
    firm: str
    key: PublicKey
    address: str


@struct
class Asset:
    symbol: str
    decimals: U8
    supply: int
    reserve: PublicKey | None
    members: tuple[Member, Member, Member, Member]


@struct
class Newcomer:
    group: U16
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
    base: U16
    quote: U16
    lot: int
    tick: int


@struct
class Timings:
    admit_window_ms: int
    fate_retention_ms: int
    fill_deadline_ms: int
    appeal_after_ms: int
    claim_wait_ms: int
    retry_for_ms: int
    depth_interval_ms: int


@struct
class Genesis:
    version: U16
    name: str
    test_network: bool
    assets: tuple[Asset, ...]
    markets: tuple[Market, ...]
    timings: Timings
    opening: Digest


@struct
class Id:
    """An action's id. An order keeps it for life."""

    admit_by: int
    group: U16
    tag: Tag

    def __str__(self) -> str:
        return f"{self.group}-{self.admit_by}-{self.tag.hex()}"

    @classmethod
    def parse(cls, text: str) -> Self:
        found = re.fullmatch(r"([0-9]{1,4})-([0-9]{1,19})-([0-9a-fA-F]{32})", str(text))
        if not found:
            raise BadRequest(f"{text!r:.80} is not an id, which is GROUP-ADMIT_BY-TAG")
        return cls(int(found[2]), int(found[1]), bytes.fromhex(found[3]))


@struct
class Ref:
    """A record's place."""

    group: U16
    height: int
    index: U32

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
    ppm: U32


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
    | Take
    | Sweep
    | Transfer
    | CancelAll
    | CancelAllAfter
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


Extra = ClientId | FullSize | FirstTried
Extras = tuple[tuple[U8, Extra], ...]


@struct
class Stamp:
    """When a request was signed (O8). `time` is the group's."""

    time: int
    session: U32
    sequence: int


@struct
class Cover:
    """What a request needs for the check of a signature that it shared with its seal."""

    envelope: Tag
    salt: Tag


@struct
class Request:
    """`seen` has the newest height known of each group that pays.

    One with no stamp has the first form. That and the others that are `older` are refused.
    """

    owner: PublicKey
    signer: PublicKey | None
    group: U16
    admit_by: int
    actions: tuple[tuple[int, Action], ...]
    stamp: Stamp | None = field(default=None, metadata={"form": 2, "type": Stamp})
    extras: Extras = field(default=(), metadata={"form": 2})
    seen: tuple[tuple[U16, int], ...] = field(default=(), metadata={"form": 3})
    cover: Cover | None = field(default=None, metadata={"form": 4, "type": Cover})
    older: bool = field(default=False, metadata={"form": None})


@struct
class SignedRequest:
    request: Request
    signature: Signature


@struct
class Wrapped:
    """The sealer signs, and the request inside has a signature of its own."""

    slots: U8


@struct
class Covered:
    """The trader's one signature is for the seal and for the request with the digest `content`."""

    slots: U8
    signer: PublicKey
    content: Digest


SEAL_MARK = 0xFFFF


@struct
class Seal:
    """A request that no one member of its group can read."""

    mark: U16
    form: Wrapped | Covered
    group: U16
    epoch: U32
    sealer: PublicKey
    nonce: Tag
    ids: tuple[Id, ...]
    body: bytes


Leaf = tuple[U32, bytes]
Vote = tuple[U8, Signature]
Quorum = tuple[Vote, Vote, Vote]


@struct
class Header:
    group: U16
    epoch: U32
    height: int
    time: int
    records: U32
    root: Digest
    previous: Digest

    @property
    def is_countersigned(self) -> bool:
        """Whether members signed it ahead of their commit. It is then in no history."""
        return self.height >= COUNTERSIGNED


@struct
class Replacement:
    group: U16
    epoch: U32
    seat: U8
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
