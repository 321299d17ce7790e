"""What calls take and return. Amounts are in each asset's own units, and times in milliseconds."""

from collections.abc import Iterable
from dataclasses import field
from decimal import Decimal
from typing import Literal, NamedTuple, TypedDict, TypeVar, get_args

from .network import Amount
from .records import Record
from .steps import FillCertificate
from .wire import Reason, Side, TimeInForce, struct

T = TypeVar("T")
SideName = Side | Literal["buy", "sell"]
TimeInForceName = Literal["GTC", "IOC", "FOK", "PO"]
TIME_IN_FORCE_NAMES: dict[TimeInForce, TimeInForceName] = dict(
    zip(TimeInForce, get_args(TimeInForceName), strict=True)
)


@struct
class BrokerFee:
    """A fee in parts per million of what the order pays, to the account `to`."""

    to: str
    ppm: int


@struct
class OrderRequest:
    """One order of a batch. With `full_size`, the fills of the order it replaces do not count.

    With `first_tried`, the time of the first try under `client_id`, a retry is refused once that id
    could have lapsed. A replacement that `inherits` the old order's client id is then found by it.
    """

    symbol: str
    side: SideName
    amount: Amount
    price: Amount
    time_in_force: TimeInForceName = "GTC"
    expires_at: int | None = None
    replaces: str | None = None
    fee: BrokerFee | None = None
    client_id: str | None = None
    full_size: bool = False
    first_tried: int | None = None
    inherits: str | None = None


@struct
class Unpriced(OrderRequest):
    """Signed with a price of zero, so it cannot run, and does not use up its client id."""


@struct
class Unsized(OrderRequest):
    """Its amount was read from the order that it replaces, so a reduction since then refuses it."""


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


@struct
class Trade:
    """The account's side of a trade. `fee` is paid in `fee_asset`, on top of what the trade costs.

    In a `Change`, `fee` is `None` if that is another asset. A trade from before format 5 has the
    `timestamp` at which its base asset settled, or `None` if that is not at hand. Outside an
    answer, `certificate` may be missing, and `cursor` is what to pass as `after` for later trades.
    """

    id: str
    fill: str
    order: str
    symbol: str
    side: Side
    price: Decimal
    amount: Decimal
    cost: Decimal
    fee: Decimal | None
    fee_asset: str
    taker_or_maker: Literal["taker", "maker"]
    timestamp: int | None
    place: str
    certificate: FillCertificate | None = field(compare=False)
    cursor: str | None = None


@struct
class Replaced:
    """An order as it was replaced."""

    id: str
    filled: Decimal
    in_flight: Decimal


@struct
class Totals:
    """The sums over more trades than an answer carries. `places` are those of their fills."""

    trades: int
    cost: Decimal
    fee: Decimal
    fee_asset: str
    places: tuple[str, ...]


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
    not be learned in time. `reason` says why the rest of an order that never rests was released,
    unless no more was offered. `market_key` names its market even once that has a successor.
    """

    id: str
    symbol: str
    side: Side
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
    reason: Reason | None = None
    ending_own: tuple[str, ...] = ()
    market_key: str = ""


@struct
class BareOrder:
    """A watch's word of an order that is older than kept history, and ended as the watch began.

    Nothing kept has its terms. `symbol` is known from a trade, and `filled_lots` from a cancel.
    """

    id: str
    symbol: str | None
    status: Literal["open", "closed", "canceled"]
    filled_lots: int | None
    as_of: int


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
class Change:
    """All that one commit did to an account in one asset."""

    balance: Balance
    trades: tuple[Trade, ...]
    records: tuple[Record, ...]


@struct
class OrderBook:
    """Prices and sizes, best first. Each half has its own group, and so its own sequence number.

    Unless `consistent`, it is crossed, and its halves may never have stood so together.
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
    side: Side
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
