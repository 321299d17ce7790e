"""What groups certify. crates/python has the same fields, in the same order."""

from .deferred import deferring
from .steps import Fill, FillId, Stage, Terms
from .wire import (
    Action,
    Digest,
    Fee,
    Handover,
    Id,
    Limit,
    Listing,
    Name,
    Newcomer,
    Opaque,
    PublicKey,
    Reason,
    Ref,
    Rights,
    Side,
    SignedRequest,
    struct,
)


@struct
class ByCancel:
    id: Id


@struct
class ByCancelAll:
    pass


@struct
class ByDeadMansSwitch:
    pass


@struct
class ByReplacement:
    pass


@struct
class ByExpiry:
    pass


@struct
class BySelfTrade:
    pass


@struct
class ByPostOnly:
    pass


@struct
class ByDelisting:
    pass


@struct
class ByContention:
    pass


Cause = (
    ByCancel
    | ByCancelAll
    | ByDeadMansSwitch
    | ByReplacement
    | ByExpiry
    | BySelfTrade
    | ByPostOnly
    | ByDelisting
    | ByContention
    | Opaque
)


@struct
class Level:
    price: int
    lots: int


@struct
class Print:
    fill: FillId
    record: Ref
    taker_side: Side
    price: int
    lots: int
    time: int | None = None


@struct
class OpenOrder:
    id: Id
    limit: Limit
    filled: int
    reserved: int
    expires_at: int | None
    last_claim: Ref | None


@struct
class NotYet:
    """The action may still be admitted."""


@struct
class Never:
    """The action was not admitted, and never will be."""


@struct
class Forgotten:
    """Too old for the ledger to know. The owner's history has it if it ran."""


@struct
class Pending:
    in_doubt: bool


@struct
class Answered:
    answer: Ref
    filled: int
    open: OpenOrder | None


Fate = NotYet | Never | Forgotten | Pending | Answered


@struct
class HealthQuery:
    pass


@struct
class BalancesQuery:
    accounts: tuple[PublicKey, ...]


@struct
class FateQuery:
    id: Id


@struct
class OpenOrdersQuery:
    owner: PublicKey
    after: Id | None
    limit: int


@struct
class BookQuery:
    market: int
    after: int | None
    levels: int


@struct
class HoldingsQuery:
    accounts: tuple[PublicKey, ...]


@struct
class Page:
    after: Id | None
    limit: int


@struct
class Named:
    signer: PublicKey | None
    client_id: Name


@struct
class OrdersQuery:
    owner: PublicKey
    which: Page | Id | Named


@struct
class HandoversQuery:
    known: tuple[Digest, ...]


@struct
class HeaderQuery:
    height: int


@struct
class KeysQuery:
    owner: PublicKey


@struct
class LocksQuery:
    pass


@struct
class ViewingKeysQuery:
    owner: PublicKey


@struct
class WatermarkQuery:
    market: int | None


@struct
class CandlesQuery:
    market: int
    interval: int
    since: int | None
    before: int | None
    limit: int


@struct
class TickerQuery:
    market: int


@struct
class GrantsQuery:
    owner: PublicKey


@struct
class ListingsQuery:
    pass


@struct
class NewcomerQuery:
    known: tuple[int, ...]


Query = (
    HealthQuery
    | BalancesQuery
    | FateQuery
    | OpenOrdersQuery
    | BookQuery
    | HoldingsQuery
    | OrdersQuery
    | HandoversQuery
    | HeaderQuery
    | KeysQuery
    | LocksQuery
    | ViewingKeysQuery
    | WatermarkQuery
    | CandlesQuery
    | TickerQuery
    | GrantsQuery
    | ListingsQuery
    | NewcomerQuery
    | Opaque
)


@struct
class Health:
    open_fills: int
    in_doubt: tuple[FillId, ...]
    resting_offers: int


@struct
class Holding:
    free: int
    escrowed: int
    sequence: int
    height: int


@struct
class Balances:
    holdings: tuple[Holding, ...]


@struct
class FateReading:
    fate: Fate


@struct
class OpenOrders:
    orders: tuple[OpenOrder, ...]


@struct
class Book:
    sequence: int
    last: Ref | None
    levels: tuple[Level, ...]


@struct
class MatchReading:
    opened: bool


@struct
class Tallied:
    """An account's tallies in all groups cancel out when no fill has settled by halves."""

    balance: Holding
    tally: int


@struct
class Holdings:
    holdings: tuple[Tallied, ...]


@struct
class OrderDetail:
    open: OpenOrder
    post_only: bool
    fee: Fee | None
    placed_at: int
    counted: int
    client_id: Name | None


@struct
class Orders:
    orders: tuple[OrderDetail, ...]


@struct
class Handovers:
    lineages: tuple[tuple[Handover, ...], ...]


@struct
class HeaderReading:
    digest: Digest | None


@struct
class Keys:
    keys: tuple[PublicKey, ...]


@struct
class Locks:
    """The four keys to which a group's requests are sealed in one epoch."""

    group: int
    epoch: int
    keys: tuple[PublicKey, PublicKey, PublicKey, PublicKey]


@struct
class LocksReading:
    locks: Locks | None


@struct
class Lead:
    """Some trades were dated up to `ms` after the commits that settled them, the last `latest`."""

    ms: int
    latest: int


@struct
class Watermark:
    """Every trade that is dated before `before` has settled in this group (S5)."""

    before: int
    leads: tuple[Lead, ...]


@struct
class Candle:
    start: int
    open: int
    high: int
    low: int
    close: int
    lots: int
    value: int
    trades: int


@struct
class Candles:
    """Oldest first. The group keeps none that starts before `kept_from` (M8)."""

    kept_from: int
    candles: tuple[Candle, ...]


@struct
class Ticker:
    last: int | None
    day: Candle | None
    is_whole: bool


@struct
class Grant:
    key: PublicKey
    rights: Rights
    transferred: int


@struct
class Grants:
    grants: tuple[Grant, ...]


@struct
class Listings:
    listings: tuple[Listing, ...]


@struct
class Admission:
    newcomer: Newcomer
    lineage: tuple[Handover, ...]


@struct
class NextNewcomer:
    joined: Admission | None


Result = (
    Health
    | Balances
    | FateReading
    | OpenOrders
    | Book
    | MatchReading
    | Holdings
    | Orders
    | Handovers
    | HeaderReading
    | Keys
    | LocksReading
    | Watermark
    | Candles
    | Ticker
    | Grants
    | Listings
    | NextNewcomer
    | Opaque
)


@struct
class Escrowed:
    id: Id
    owner: PublicKey
    amount: int
    offer: Limit | None
    claiming: bool


@struct
class Completed:
    id: Id
    owner: PublicKey
    receipt: Ref
    fills: tuple[Ref, ...]
    filled: int
    resting: int
    reason: Reason | None = None


@struct
class Refused:
    id: Id
    owner: PublicKey
    reason: Reason


@struct
class Closed:
    order: Id
    owner: PublicKey
    cause: Cause
    filled: int
    released: int
    claims: int | None = None


@struct
class Reduced:
    """`size` includes `filled`, and `counted`: what the orders that it replaced had filled."""

    id: Id
    owner: PublicKey
    order: Id
    size: int
    counted: int
    filled: int
    released: int


@struct
class NothingToCancel:
    id: Id
    owner: PublicKey
    order: Id
    fate: Fate


@struct
class Transferred:
    id: Id
    from_: PublicKey
    to: PublicKey
    amount: int
    memo: str | None = None


@struct
class Acknowledged:
    id: Id
    owner: PublicKey
    closed: int


@struct
class Skipped:
    id: Id
    fate: Fate


@struct
class Queued:
    pass


@struct
class Reserved:
    lots: int


@struct
class ClaimRefused:
    reason: Reason


@struct
class Claimed:
    offer: Id
    place: int
    previous: Ref | None
    fill: FillId
    result: Queued | Reserved | ClaimRefused


@deferring("message")
@struct
class Sent:
    to: int
    sequence: int
    ack: int
    message: Fill | Opaque


@struct
class Share:
    """Whose share a record is, and the index of the whole in the same commit (A8)."""

    whole: int
    owner: PublicKey


@deferring("terms", "proof")
@struct
class Filled:
    """With a `share` it repeats one account's trades of the record that it follows."""

    terms: Terms
    proof: tuple[Ref, ...]
    stage: Stage
    held_ms: int
    share: Share | None = None


@struct
class Aborted:
    fill: FillId
    held_ms: int


@struct
class Account:
    account: PublicKey
    sequence: int
    previous: int
    records: int
    free: int
    escrowed: int
    requests: tuple[int, ...] = ()


@struct
class Depth:
    market: int
    sequence: int
    previous: Ref | None
    levels: tuple[Level, ...]
    trades: tuple[Print, ...]


@struct
class Reading:
    id: Id
    query: Query
    reading: Result


@struct
class Closing:
    order: Id
    owner: PublicKey
    cause: Cause
    released: int


@struct
class Released:
    order: Id
    owner: PublicKey
    amount: int


@struct
class FeePaid:
    fill: FillId
    order: Id
    from_: PublicKey
    to: PublicKey
    amount: int


@struct
class PairAborted:
    fill: FillId
    with_: int


@struct
class GoneOffer:
    offer: Id
    named_until: int


@struct
class Gone:
    offers: tuple[GoneOffer, ...]


@struct
class Provisional:
    """A reading that leaves out fills that are still undecided."""

    id: Id
    query: Query
    reading: Result
    in_doubt: tuple[FillId, ...]


@struct
class PartlyAdmitted:
    request: SignedRequest
    skipped: tuple[int, ...]


@struct
class Duplicate:
    """The action did not run, because `first` holds its client id."""

    id: Id
    owner: PublicKey
    first: Id
    same: bool
    fate: Fate
    first_action: Action | None = None


@struct
class Replaced:
    order: Id
    filled: int
    reserved: int
    counted: int


@struct
class Totals:
    """The sums over an order's trades: the cost in the quote asset, the fee in the one paid."""

    trades: int
    cost: int
    fee: int


@struct
class Effects:
    """The owner's other orders that an order closed."""

    id: Id
    owner: PublicKey
    replaced: Replaced | None
    own_offers: tuple[Id, ...]
    totals: Totals | None = None


@struct
class Stopped:
    """A cancel-all, or with no `by` a fired switch. The fills `under_way` follow their course."""

    owner: PublicKey
    market: int | None
    by: Id | None
    under_way: tuple[FillId, ...] = ()


@struct
class Bonded:
    """Escrow for lasting room in a crowded group. A `Released` gives it back soon after `until`."""

    id: Id
    owner: PublicKey
    amount: int
    until: int


@struct
class Noted:
    """A grant, a revocation or a cancel that found nothing, in its owner's history."""

    id: Id
    owner: PublicKey
    action: Action


@struct
class Finished:
    """What a stopped order still traded in one fill, which was under way at the stop."""

    fill: FillId
    order: Id
    lots: int


@struct
class StopDone(Acknowledged):
    """A cancel-all that had to wait for fills, which then settled."""

    finished: tuple[Finished, ...]


@struct
class SwitchDone:
    """The fills that the switch which fired at `stopped` found under way have all ended."""

    owner: PublicKey
    stopped: Ref
    closed: int
    finished: tuple[Finished, ...]


@struct
class Restated:
    """A request of an earlier commit, in which its owner had no account that could name it."""

    request: SignedRequest


@struct
class Trickled(Transferred):
    """One of a flood of tiny transfers. The payee's history has it in a `Pooled`."""


@struct
class Pooled:
    owner: PublicKey
    transfers: int
    amount: int


@struct
class TapeTrade:
    fill: FillId
    price: int
    lots: int
    is_claimant: bool


@struct
class TapeEntry:
    """An offer's last entry says how many `claims` it has had."""

    order: Id
    limit: Limit
    rests: bool
    filled: int
    trade: TapeTrade | None
    time: int | None = None
    claims: int | None = None


@struct
class Tape:
    entries: tuple[TapeEntry, ...]


Record = (
    SignedRequest
    | Escrowed
    | Completed
    | Refused
    | Closed
    | Reduced
    | NothingToCancel
    | Transferred
    | Acknowledged
    | Skipped
    | Claimed
    | Sent
    | Filled
    | Aborted
    | Account
    | Depth
    | Reading
    | Handover
    | Closing
    | Released
    | FeePaid
    | PairAborted
    | Gone
    | Provisional
    | PartlyAdmitted
    | Duplicate
    | Effects
    | Stopped
    | Bonded
    | Noted
    | StopDone
    | Trickled
    | Pooled
    | Tape
    | SwitchDone
    | Restated
    | Listing
    | Opaque
)


def admission(record: object) -> PartlyAdmitted | None:
    """Any record of an admitted request, in the most general form."""
    if isinstance(record, Restated):
        record = record.request
    if isinstance(record, SignedRequest):
        return PartlyAdmitted(record, ())
    return record if isinstance(record, PartlyAdmitted) else None
