"""What calls take and return. Amounts are in each asset's own units, and times in milliseconds."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from decimal import Decimal
from typing import Literal, NamedTuple, TypedDict, TypeVar

from .network import Amount
from .structs import struct

T = TypeVar("T")
SideName = Literal["buy", "sell"]
TimeInForceName = Literal["GTC", "IOC", "FOK", "PO"]


@struct
class BrokerFee:
    """A fee in parts per million of what the order pays, to the account `to`."""

    to: str
    ppm: int


@struct
class OrderRequest:
    """One order of a batch, as in `create_order`. With no `price` it is a market order.

    With `full_size`, the fills of the order it replaces do not count. With `first_tried`, the time
    of the first try under `client_id`, a retry is refused once that id could have lapsed.
    A replacement that `inherits` the old order's client id is then found by it.
    """

    symbol: str
    side: SideName
    amount: Amount | None = None
    price: Amount | None = None
    time_in_force: TimeInForceName | None = None
    expires_at: int | None = None
    replaces: str | None = None
    fee: BrokerFee | None = None
    client_id: str | None = None
    full_size: bool = False
    first_tried: int | None = None
    inherits: str | None = None
    cost: Amount | None = None
    slippage: Amount | float | None = None


@struct
class CancelRequest:
    id: str


@struct
class ReduceRequest:
    id: str
    amount: Amount


@struct
class TransferRequest:
    asset: str
    amount: Amount
    to: str
    client_id: str | None = None
    first_tried: int | None = None
    memo: str | None = None


class OrderChanges(TypedDict, total=False):
    """What an edit may change besides the amount and the price."""

    time_in_force: TimeInForceName
    expires_at: int | None
    fee: BrokerFee | None
    client_id: str | None
    full_size: bool
    first_tried: int | None
    inherits: str | None


@struct
class Leg:
    """One leg of a sweep. With `offers`, it takes only those."""

    symbol: str
    side: SideName
    amount: Amount
    price: Amount
    offers: tuple[str, ...] = ()


@dataclass(slots=True)
class Certificate:
    """The signed records of one or more fills. `verify_certificate` gives the trades in it."""

    text: str = field(repr=False)


@struct
class FillTrade:
    """A trade that a certificate proves. `side` is the taker's."""

    id: str
    symbol: str
    side: SideName
    price: Decimal
    amount: Decimal
    taker: str
    maker: str


@struct
class Trade:
    """The account's side of a trade. `fee` is paid in `fee_asset`, on top of what the trade costs.

    Outside an answer, `certificate` may be missing: `fetch_fill` gets it by `place`. In a list or a
    watch, `cursor` is what to pass as `after` for later trades.
    """

    id: str
    fill: str
    order: str
    symbol: str
    side: SideName
    price: Decimal
    amount: Decimal
    cost: Decimal
    fee: Decimal | None
    fee_asset: str
    taker_or_maker: Literal["taker", "maker"]
    timestamp: int
    place: str = field(compare=False)
    certificate: Certificate | None = field(compare=False)
    cursor: str | None = field(default=None, compare=False)


@struct
class Replaced:
    """An order as it was replaced."""

    id: str
    filled: Decimal
    in_flight: Decimal


@struct
class Totals:
    """The sums over more trades than an answer carries."""

    trades: int
    cost: Decimal
    fee: Decimal
    fee_asset: str


@struct
class Order:
    """An order at the time `as_of`. It was placed at `timestamp`, and `trades` came on arrival.

    `remaining` is what has not filled. It rests in the book only if the status is `open`.
    An order that is worked out from history has all its own trades.
    An IOC through thousands of offers has `totals` in place of `trades`.
    `amount` is the size that an edit takes. Like `filled`, it includes `counted`: what the orders
    that this one replaced had filled. If that is more than `amount`, so is `filled`.
    A leg of a sweep has the sweep's id, and in `sweep` the symbols of all its legs.
    `replaced` is set if the order that it replaced had traded, and `cancelled_own` has the
    account's own offers that gave way to it and have closed. `ending_own` has those whose end could
    not be learned in time. `reason` says why it ended short, such as `replaced`, unless no more
    was offered. `market_key` names its market even once that has a successor.
    In the answer to an edit that has ended the old order and placed nothing, `unplaced` says so.
    Its `remaining` then leaves out what the old order may yet trade in the fills `in_doubt`.
    """

    id: str
    symbol: str
    side: SideName
    price: Decimal
    amount: Decimal
    filled: Decimal
    remaining: Decimal
    status: Literal["open", "closed", "canceled"]
    timestamp: int
    as_of: int
    trades: tuple[Trade, ...] = ()
    client_id: str | None = None
    time_in_force: TimeInForceName | None = None
    expires_at: int | None = None
    fee: BrokerFee | None = None
    counted: Decimal = Decimal(0)
    replaced: Replaced | None = None
    totals: Totals | None = None
    cancelled_own: tuple[str, ...] = ()
    in_doubt: tuple[str, ...] = ()
    sweep: tuple[str, ...] = ()
    reason: str | None = None
    ending_own: tuple[str, ...] = ()
    market_key: str = ""
    unplaced: str | None = field(default=None, compare=False)
    cursor: str | None = field(default=None, compare=False)


@struct
class BareOrder:
    """An order whose terms history no longer has, from a watch or from `resolve`.

    `symbol` is known from a trade, and `filled_lots` from a cancel. `trades` came on arrival, and
    only `resolve` gives them. With no `status` it has traded and is over, filled or not.
    """

    id: str
    symbol: str | None
    status: Literal["open", "closed", "canceled"] | None
    filled_lots: int | None
    as_of: int
    trades: tuple[Trade, ...] = ()
    cursor: str | None = field(default=None, compare=False)


class Listed(list[T]):
    """Rows from history. `in_doubt` names undecided fills whose trades they may leave out.

    `history_away` says that a member which is away may keep earlier rows that were asked for.
    A list of trades by time has none from `before` on, since an earlier one may yet settle.
    `pruned` says that a list of orders has reached the start of what one side keeps.
    """

    def __init__(
        self,
        rows: Iterable[T],
        in_doubt: Iterable[str],
        history_away: bool = False,
        before: int | None = None,
        pruned: bool = False,
    ) -> None:
        super().__init__(rows)
        self.in_doubt, self.history_away = tuple(sorted(set(in_doubt))), history_away
        self.before, self.pruned = before, pruned


class Swept(list[Trade]):
    """A sweep's trades, with its id and the account's own offers that gave way to it."""

    def __init__(
        self,
        trades: Iterable[Trade],
        id: str,
        cancelled_own: tuple[str, ...],
        ending_own: tuple[str, ...] = (),
    ) -> None:
        super().__init__(trades)
        self.id, self.cancelled_own, self.ending_own = id, cancelled_own, ending_own


@struct
class Cancellation:
    """The order is closed, and nothing fills after this. A lot is its market's `size.step`."""

    id: str
    filled_lots: int
    released_lots: int
    timestamp: int


@struct
class Receipt:
    """The order is saved, with `amount` of `asset` in escrow. It may not be in its book yet."""

    id: str
    asset: str
    amount: Decimal
    timestamp: int


@struct
class Reduction:
    """An order after `reduce_order`. `amount` includes `filled`, and `released` was taken off."""

    id: str
    amount: Decimal
    filled: Decimal
    released: Decimal
    timestamp: int


@struct
class Balance:
    """`sequence` counts the account's changes in this asset. `used` is in escrow.

    Unless `consistent`, the balances that came with this one may show only some legs of a fill.
    `in_doubt` names undecided fills that it leaves out.
    """

    asset: str
    free: Decimal
    used: Decimal
    total: Decimal
    sequence: int
    timestamp: int
    consistent: bool = True
    in_doubt: tuple[str, ...] = ()


@struct
class Payment:
    id: str
    sender: str
    to: str
    amount: Decimal
    memo: str | None


@struct
class Change:
    """All that one commit did to an account in one asset.

    `trades` are those that it paid for in this asset, so over all assets each comes once. `pooled`
    sums up a flood of tiny payments to it. `orders` are those that were placed, filled or ended.
    """

    balance: Balance
    trades: tuple[Trade, ...]
    payments: tuple[Payment, ...]
    pooled: Decimal
    orders: tuple[str, ...]


@struct
class OrderBook:
    """Prices and sizes, best first. Each half has its own group, and so its own sequence number.

    Unless `consistent`, it is crossed, and its halves may never have stood so together. Or it comes
    from a watch that may be over 2.5 s behind.
    """

    symbol: str
    bids: list[tuple[Decimal, Decimal]]
    asks: list[tuple[Decimal, Decimal]]
    sequences: tuple[int, int]
    timestamp: int
    in_doubt: tuple[str, ...] = ()
    consistent: bool = True


@struct
class PublicTrade:
    """`side` is the taker's. Trades that were published together share a `sequence`.

    A market's last trade names in `in_doubt` the undecided fills that may have come since.
    """

    id: str
    fill: str
    symbol: str
    side: SideName
    price: Decimal
    amount: Decimal
    timestamp: int
    place: str
    sequence: int
    cursor: str
    in_doubt: tuple[str, ...] = field(default=(), compare=False)


class Candle(NamedTuple):
    timestamp: int
    open: Decimal
    high: Decimal
    low: Decimal
    close: Decimal
    volume: Decimal


@struct
class Ticker:
    """`day` sums up the last 24 hours, and `cost` is what was paid in them.

    Unless `whole`, the group has kept candles for less than that, since an upgrade.
    """

    symbol: str
    timestamp: int
    last: Decimal | None
    day: Candle | None
    cost: Decimal
    whole: bool
    in_doubt: tuple[str, ...]


@struct
class Finished:
    fill: str
    order: str
    lots: int


class Stop(int):
    """How many orders were closed. `finished` has what they still traded in fills under way."""

    finished: tuple[Finished, ...]


@struct
class Fate:
    """What an action's group knows of it. `refusal` is a reason, if the key may know it.

    `filled_lots` leaves out the undecided fills `in_doubt`.
    """

    state: Literal["not_yet", "never", "forgotten", "pending", "answered"]
    is_open: bool = False
    filled_lots: int = 0
    refusal: str | None = None
    is_in_doubt: bool = False
    in_doubt: tuple[str, ...] = ()


@struct
class Grant:
    """A key's rights in one asset, as `Client.grant_key` names them."""

    key: str
    trade: bool
    name_offers: bool
    fee: BrokerFee | None
    withdraw: bool
    daily_limit: Decimal
    transferred_today: Decimal
    expires_at: int | None


@struct
class Claim:
    """`place` counts from 1, by arrival. `result` is `queued`, `reserved`, or the refusal."""

    place: int | None
    fill: str
    timestamp: int
    result: str
    amount: Decimal | None


@struct
class Proof:
    """`holds` says whether the group kept the promise. `file` is for `harbourline verify`.

    Only a proof of a limit has the trades' fees. `claimants_fills` are the fills in which the
    claimant that was asked about asked for this offer. If the order had not ended, the proof
    reaches only to the time `open_at`, and leaves out the fills `in_doubt`. Whoever may not read
    the order's account gets a proof that `is_public`: it has prices and amounts in `tape` in place
    of `trades`, and the limit is the group's word.
    """

    kind: Literal["limit", "claims", "cancel"]
    order: str
    holds: bool
    trades: tuple[Trade, ...]
    claims: tuple[Claim, ...]
    claimants_fills: tuple[str, ...]
    open_at: int | None
    file: str = field(repr=False)
    is_public: bool = False
    tape: tuple[tuple[Decimal, Decimal], ...] = ()
    in_doubt: tuple[str, ...] = ()
