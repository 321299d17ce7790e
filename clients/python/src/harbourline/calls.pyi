"""The core's calls. Written by write_types.py, as `check` says. Do not edit."""

from collections.abc import AsyncGenerator
from typing import Literal, NotRequired, Protocol, TypeAlias, TypedDict

class AccountWatch(TypedDict):
    asset: str
    after: NotRequired[int | None]

class Acknowledged(TypedDict):
    closed: int
    finished: list[Finished]
    id: str
    asset: str
    time: int
    clientId: str | None
    isRepeat: bool
    certificate: str

class Answer1(TypedDict):
    kind: Literal["placed"]
    status: Status
    market: str | None
    marketKey: str | None
    side: Side | None
    price: str | None
    amount: str | None
    timeInForce: TimeInForce | None
    expiresAt: int | None
    brokerFee: Fee | None
    placedAt: int | None
    filled: str | None
    resting: str | None
    cost: str | None
    average: float | None
    fee: Money | None
    trades: list[Trade]
    isPaged: bool
    tradeCount: int
    reason: str | None
    explanation: str | None
    unplaced: str | None
    inDoubt: list[str]
    counted: str | None
    replaced: Replaced | None
    ownOffersCancelled: list[str]
    ownOffersEnding: list[str]
    id: str
    asset: str
    time: int
    clientId: str | None
    isRepeat: bool
    certificate: str

class Answer2(TypedDict):
    kind: Literal["takenBack"]
    order: str
    wasOpen: bool
    filled: str | None
    released: str | None
    filledLots: int | None
    releasedLots: int | None
    amount: str | None
    id: str
    asset: str
    time: int
    clientId: str | None
    isRepeat: bool
    certificate: str

class Answer3(TypedDict):
    kind: Literal["transferred"]
    to: str
    amount: str
    id: str
    asset: str
    time: int
    clientId: str | None
    isRepeat: bool
    certificate: str

class Answer4(TypedDict):
    kind: Literal["acknowledged"]
    closed: int
    finished: list[Finished]
    id: str
    asset: str
    time: int
    clientId: str | None
    isRepeat: bool
    certificate: str

Answer: TypeAlias = Answer1 | Answer2 | Answer3 | Answer4

class Asset(TypedDict):
    symbol: str
    group: int
    decimals: int
    reserve: str | None

class AtPlace(TypedDict):
    place: str

class Balance(TypedDict):
    asset: str
    free: str
    escrowed: str
    total: str
    sequence: int
    time: int
    inDoubt: list[str]

class Balances(TypedDict):
    assets: dict[str, Balance]
    isConsistent: bool
    inDoubt: list[str]
    leftOut: list[str]

class BareOrder(TypedDict):
    id: str
    market: str | None
    status: Status
    filledLots: int | None
    changedAt: int
    cursor: str | None

class Batch(TypedDict):
    actions: list[Step]

class BestQuery(TypedDict):
    market: str
    side: Side

class BookQuery(TypedDict):
    market: str
    limit: NotRequired[int | None]

class ByClientId(TypedDict):
    clientId: str
    market: NotRequired[str | None]

class ById(TypedDict):
    id: str

class ByIds(TypedDict):
    ids: list[str]

class Candle(TypedDict):
    start: int
    open: str
    high: str
    low: str
    close: str
    volume: str
    cost: str
    trades: int

class CandleQuery(TypedDict):
    market: str
    timeframe: NotRequired[str | None]
    since: NotRequired[int | None]
    before: NotRequired[int | None]
    limit: NotRequired[int | None]

class Candles(TypedDict):
    candles: list[Candle]
    isPruned: bool
    isAway: bool
    inDoubt: list[str]

class Change(TypedDict):
    balance: Balance
    time: int
    trades: list[Trade]
    transfers: list[Transfer]
    pooled: str | None
    orders: list[str]

class Claim(TypedDict):
    place: int | None
    fill: str
    time: int
    result: str
    amount: str | None

Code: TypeAlias = Literal[
    "bad_request",
    "not_sent",
    "not_open",
    "refused",
    "never_ran",
    "forgotten",
    "client_id_used",
    "unresolved",
    "unreachable",
    "in_doubt",
    "retry_too_old",
    "pruned",
    "duplicate",
    "conflict",
    "private",
    "unavailable",
    "incompatible",
    "not_kept",
    "history_away",
    "not_found",
    "market_replaced",
    "forged",
    "cannot_tell",
    "closed",
]

class Confirmed(TypedDict):
    file: str
    kind: FileKind
    account: str | None
    id: str | None
    status: str | None
    trades: list[FillTrade]
    holds: bool
    isConfirmed: bool

class Cross(TypedDict):
    market: str
    buy: str
    sell: str

class Failure(TypedDict):
    code: Code
    message: str
    mightRun: bool
    id: str | None
    reason: str | None
    certificate: str | None
    resume: str | None
    filledLots: int | None

class Fate1(TypedDict):
    fate: Literal["notYet"]
    admitBy: int

class Fate2(TypedDict):
    fate: Literal["never"]

class Fate3(TypedDict):
    fate: Literal["forgotten"]

class Fate4(TypedDict):
    fate: Literal["pending"]
    isInDoubt: bool

class Fate5(TypedDict):
    fate: Literal["answered"]
    isOpen: bool
    filledLots: int
    answer: Answer | None
    refusal: str | None
    inDoubt: list[str]

Fate: TypeAlias = Fate1 | Fate2 | Fate3 | Fate4 | Fate5

class Fee(TypedDict):
    to: str
    ppm: int

FileKind: TypeAlias = Literal["certificate", "proof", "statement", "export"]

class FileText(TypedDict):
    text: str

class FileTexts(TypedDict):
    texts: list[str]

class Fill(TypedDict):
    id: str
    trades: list[FillTrade]
    isShare: bool
    pledges: list[Pledge]
    file: str

class FillTrade(TypedDict):
    id: str
    market: str
    side: Side
    price: str
    amount: str
    cost: str
    taker: str
    maker: str

class Finished(TypedDict):
    fill: str
    order: str
    lots: int

class Grant(TypedDict):
    key: str
    asset: str
    trade: bool
    nameOffers: bool
    fee: Fee | None
    withdraw: bool
    dailyLimit: str
    transferred: str
    expiresAt: int | None

class Health(TypedDict):
    asset: str
    vitals: Vitals | None

class History(TypedDict):
    changes: list[Change]
    earlier: int | None
    inDoubt: list[str]

class HistoryQuery(TypedDict):
    asset: str
    before: NotRequired[int | None]
    limit: NotRequired[int | None]

class HolderQuery(TypedDict):
    clientId: str
    market: str
    side: Side
    bars: NotRequired[bool | None]

class InAssets(TypedDict):
    assets: NotRequired[list[str] | None]

class InEach(TypedDict):
    answers: list[Acknowledged]
    leftOut: list[str]

class InMarket(TypedDict):
    market: str

class Intent(TypedDict):
    id: str
    kind: IntentKind
    account: str
    clientId: str | None
    text: str

IntentKind: TypeAlias = Literal["order", "transfer", "cancel", "setting", "question"]

class LastTrade(TypedDict):
    trade: PublicTrade | None
    isPruned: bool
    inDoubt: list[str]

class Leg(TypedDict):
    market: str
    side: Side
    amount: str
    price: str
    offers: NotRequired[list[str] | None]

class Level(TypedDict):
    price: str
    amount: str
    total: str

class Market(TypedDict):
    name: str
    key: str
    base: str
    quote: str
    amountStep: str
    priceStep: str
    state: Literal["open", "halted", "unlisted", "delisted"]
    since: int

class Member(TypedDict):
    firm: str
    key: str
    hasSigned: bool

class Money(TypedDict):
    asset: str
    amount: str

class Network(TypedDict):
    id: str
    name: str
    isTest: bool
    account: str | None
    assets: list[Asset]
    markets: list[Market]
    pastMarkets: list[Market]
    brokers: list[str]

class NewGrant(TypedDict):
    key: str
    assets: NotRequired[list[str] | None]
    trade: NotRequired[bool | None]
    nameOffers: NotRequired[bool | None]
    fee: NotRequired[Fee | None]
    withdraw: NotRequired[bool | None]
    dailyLimits: NotRequired[dict[str, str] | None]
    expiresAt: NotRequired[int | None]

class NewOrder(TypedDict):
    market: str
    side: Side
    amount: NotRequired[str | None]
    cost: NotRequired[str | None]
    price: NotRequired[str | None]
    slippage: NotRequired[float | None]
    near: NotRequired[str | None]
    timeInForce: NotRequired[TimeInForce | None]
    expiresAt: NotRequired[int | None]
    clientId: NotRequired[str | None]
    firstTried: NotRequired[int | None]
    fee: NotRequired[Fee | None]
    quote: NotRequired[bool | None]
    seal: NotRequired[bool | None]
    replaces: NotRequired[str | None]
    fullSize: NotRequired[bool | None]
    inherits: NotRequired[str | None]
    needsOffers: NotRequired[bool | None]

class NewOrders(TypedDict):
    orders: list[NewOrder]

class Nothing(TypedDict):
    pass

class OfAction(TypedDict):
    id: str
    account: NotRequired[str | None]
    byItself: NotRequired[bool | None]

class OfKey(TypedDict):
    key: str
    assets: NotRequired[list[str] | None]

class OfOrder(TypedDict):
    id: str
    market: NotRequired[str | None]
    quick: NotRequired[bool | None]

class OfTry(TypedDict):
    clientId: str
    market: str
    isEdit: bool

class OpenQuery(TypedDict):
    market: NotRequired[str | None]
    assets: NotRequired[list[str] | None]

class Order(TypedDict):
    id: str
    clientId: str | None
    market: str
    marketKey: str
    sweep: list[str]
    side: Side
    status: Status
    price: str
    amount: str
    filled: str
    counted: str
    remaining: str
    cost: str | None
    average: float | None
    fee: Money | None
    trades: list[Trade]
    brokerFee: Fee | None
    timeInForce: TimeInForce | None
    expiresAt: int | None
    replaces: str | None
    reason: str | None
    placedAt: int
    changedAt: int
    inDoubt: list[str]
    cursor: str | None

class OrderBook(TypedDict):
    market: str
    bids: list[Level]
    asks: list[Level]
    bidsSequence: str
    asksSequence: str
    time: int
    isConsistent: bool
    inDoubt: list[str]

class OrderEdit(TypedDict):
    id: str
    market: NotRequired[str | None]
    side: NotRequired[Side | None]
    price: NotRequired[str | None]
    amount: NotRequired[str | None]
    fullSize: NotRequired[bool | None]
    timeInForce: NotRequired[TimeInForce | None]
    expiresAt: NotRequired[int | None]
    withoutExpiry: NotRequired[bool | None]
    fee: NotRequired[Fee | None]
    withoutFee: NotRequired[bool | None]
    clientId: NotRequired[str | None]
    firstTried: NotRequired[int | None]
    inherits: NotRequired[str | None]
    quote: NotRequired[bool | None]

class OrderQuery(TypedDict):
    market: str
    since: NotRequired[int | None]
    limit: NotRequired[int | None]
    ended: NotRequired[bool | None]

class OrderWatch(TypedDict):
    market: NotRequired[str | None]
    after: NotRequired[str | None]

class Orders(TypedDict):
    orders: list[Order]
    isPruned: bool
    isAway: bool
    leftOut: list[str]
    inDoubt: list[str]

class Outcome1(TypedDict):
    answer: Answer

class Outcome2(TypedDict):
    error: Failure

Outcome: TypeAlias = Outcome1 | Outcome2

class Payment(TypedDict):
    asset: str
    amount: str
    to: str
    memo: NotRequired[str | None]
    clientId: NotRequired[str | None]
    firstTried: NotRequired[int | None]

class Placed(TypedDict):
    status: Status
    market: str | None
    marketKey: str | None
    side: Side | None
    price: str | None
    amount: str | None
    timeInForce: TimeInForce | None
    expiresAt: int | None
    brokerFee: Fee | None
    placedAt: int | None
    filled: str | None
    resting: str | None
    cost: str | None
    average: float | None
    fee: Money | None
    trades: list[Trade]
    isPaged: bool
    tradeCount: int
    reason: str | None
    explanation: str | None
    unplaced: str | None
    inDoubt: list[str]
    counted: str | None
    replaced: Replaced | None
    ownOffersCancelled: list[str]
    ownOffersEnding: list[str]
    id: str
    asset: str
    time: int
    clientId: str | None
    isRepeat: bool
    certificate: str

class Pledge(TypedDict):
    asset: str
    place: str
    time: int
    isSettlement: bool
    members: list[Member]

class Preview(TypedDict):
    amount: str
    price: str
    best: str | None
    filled: str
    cost: str
    average: float | None
    total: str
    fee: Money
    feePpm: int | None
    escrow: Money
    throughBook: float
    isFarThroughBook: bool
    slip: Slip | None
    ownOffer: str | None
    mostAmount: str | None

class Progress1(TypedDict):
    step: Literal["sent"]
    id: str

class Progress2(TypedDict):
    step: Literal["saved"]
    receipt: Receipt

class Progress3(TypedDict):
    step: Literal["answered"]
    order: Placed

Progress: TypeAlias = Progress1 | Progress2 | Progress3

class Proof(TypedDict):
    ownTrades: list[Trade]
    tape: list[TapeTrade]
    claims: list[Claim]
    claimantsFills: list[str]
    openAt: int | None
    inDoubt: list[str]
    file: str
    kind: FileKind
    account: str | None
    id: str | None
    status: str | None
    trades: list[FillTrade]
    holds: bool
    isConfirmed: bool

ProofKind: TypeAlias = Literal["limit", "claims", "cancel"]

class ProofQuery(TypedDict):
    kind: ProofKind
    order: str
    claimant: NotRequired[str | None]

class Proved(TypedDict):
    kind: FileKind
    account: str | None
    id: str | None
    status: str | None
    trades: list[FillTrade]
    holds: bool
    isConfirmed: bool

class PublicTrade(TypedDict):
    id: str
    fill: str
    market: str
    side: Side
    price: str
    amount: str
    time: int
    place: str
    sequence: str
    endsSequence: bool
    cursor: str

class Receipt(TypedDict):
    id: str
    escrow: Money
    time: int

class Reduction(TypedDict):
    id: str
    market: NotRequired[str | None]
    amount: str

class ReductionByClientId(TypedDict):
    clientId: str
    market: str
    amount: str

class Replaced(TypedDict):
    id: str
    filled: str
    inFlight: str

Role: TypeAlias = Literal["taker", "maker"]
Side: TypeAlias = Literal["buy", "sell"]

class Slip(TypedDict):
    by: float
    price: str
    name: str

class Statement(TypedDict):
    rows: list[dict[str, str]]
    pruned: list[str]
    inDoubt: list[str]
    file: str

class StatementQuery(TypedDict):
    assets: NotRequired[list[str] | None]
    since: NotRequired[int | None]

Status: TypeAlias = Literal["pending", "resting", "filled", "cancelled", "unfilled", "traded"]

class Step1(TypedDict):
    createOrder: NewOrder

class Step2(TypedDict):
    editOrder: OrderEdit

class Step3(TypedDict):
    reduceOrder: Reduction

class Step4(TypedDict):
    cancelOrder: ById

class Step5(TypedDict):
    cancelOrderByClientId: ByClientId

class Step6(TypedDict):
    take: Take

class Step7(TypedDict):
    transfer: Payment

Step: TypeAlias = Step1 | Step2 | Step3 | Step4 | Step5 | Step6 | Step7

class Stop(TypedDict):
    market: NotRequired[str | None]

class Sweep(TypedDict):
    legs: list[Leg]
    clientId: NotRequired[str | None]
    fee: NotRequired[Fee | None]

class Switch(TypedDict):
    afterMs: NotRequired[int | None]
    assets: NotRequired[list[str] | None]
    ownOrders: NotRequired[bool | None]

class Take(TypedDict):
    offer: str
    market: str
    side: Side
    amount: str
    price: str
    clientId: NotRequired[str | None]
    fee: NotRequired[Fee | None]

class TakenBack(TypedDict):
    order: str
    wasOpen: bool
    filled: str | None
    released: str | None
    filledLots: int | None
    releasedLots: int | None
    amount: str | None
    id: str
    asset: str
    time: int
    clientId: str | None
    isRepeat: bool
    certificate: str

class Tape(TypedDict):
    trades: list[PublicTrade]
    cursor: str | None
    earlier: str | None
    until: int | None
    isPruned: bool
    isAway: bool
    inDoubt: list[str]

class TapeQuery(TypedDict):
    market: str
    since: NotRequired[int | None]
    after: NotRequired[str | None]
    before: NotRequired[str | None]
    byTime: NotRequired[bool | None]
    limit: NotRequired[int | None]

class TapeTrade(TypedDict):
    fill: str
    price: str
    amount: str

class TapeWatch(TypedDict):
    market: str
    after: NotRequired[str | None]

class Ticker(TypedDict):
    market: str
    time: int
    last: str | None
    bid: str | None
    ask: str | None
    day: Candle | None
    isWhole: bool
    inDoubt: list[str]

class TickerQuery(TypedDict):
    market: str
    withoutBook: NotRequired[bool | None]

TimeInForce: TypeAlias = Literal["gtc", "ioc", "fok", "post_only"]

class Trade(TypedDict):
    id: str
    fill: str
    order: str
    market: str
    side: Side
    role: Role
    price: str
    amount: str
    cost: str
    fee: Money | None
    time: int
    counterparty: str
    place: str | None
    cursor: str | None

class TradeQuery(TypedDict):
    market: NotRequired[str | None]
    since: NotRequired[int | None]
    after: NotRequired[str | None]
    byTime: NotRequired[bool | None]
    limit: NotRequired[int | None]

class TradeWatch(TypedDict):
    market: str
    after: NotRequired[str | None]
    since: NotRequired[int | None]

class Trades(TypedDict):
    trades: list[Trade]
    cursor: str
    hasMore: bool
    until: int | None
    isPruned: bool
    isAway: bool
    inDoubt: list[str]

Transfer = TypedDict(
    "Transfer", {"id": "str", "from": "str", "to": "str", "amount": "str", "memo": "str | None"}
)

class Transferred(TypedDict):
    to: str
    amount: str
    id: str
    asset: str
    time: int
    clientId: str | None
    isRepeat: bool
    certificate: str

class Turn(TypedDict):
    isStop: bool

class Vitals(TypedDict):
    height: int
    time: int
    restingOffers: int
    openFills: int
    inDoubt: list[str]
    members: list[Member]

WatchedOrder: TypeAlias = Order | BareOrder

class WhatIf(TypedDict):
    order: NewOrder
    available: NotRequired[str | None]

class Withdrawal(TypedDict):
    asset: str
    amount: str
    memo: NotRequired[str | None]
    clientId: NotRequired[str | None]

class Calls(Protocol):
    async def createOrder(self, params: NewOrder, /) -> Placed: ...
    async def createOrders(self, params: NewOrders, /) -> list[Outcome]: ...
    async def previewOrder(self, params: WhatIf, /) -> Preview: ...
    async def take(self, params: Take, /) -> Placed: ...
    async def sweep(self, params: Sweep, /) -> Placed: ...
    async def batch(self, params: Batch, /) -> list[Outcome]: ...
    async def match(self, params: Cross, /) -> bool: ...
    async def editOrder(self, params: OrderEdit, /) -> Placed: ...
    async def reduceOrder(self, params: Reduction, /) -> TakenBack: ...
    async def reduceOrderByClientId(self, params: ReductionByClientId, /) -> TakenBack: ...
    async def cancelOrder(self, params: ById, /) -> TakenBack: ...
    async def cancelOrderByClientId(self, params: ByClientId, /) -> TakenBack: ...
    async def cancelOrders(self, params: ByIds, /) -> list[Outcome]: ...
    async def cancelAllOrders(self, params: Stop, /) -> InEach: ...
    async def cancelAllOrdersAfter(self, params: Switch, /) -> InEach: ...
    async def transfer(self, params: Payment, /) -> Transferred: ...
    async def withdraw(self, params: Withdrawal, /) -> Transferred: ...
    async def resolve(self, params: OfAction, /) -> Answer: ...
    async def takeTurn(self, params: Turn, /) -> int: ...
    async def grantKey(self, params: NewGrant, /) -> InEach: ...
    async def grantViewingKey(self, params: OfKey, /) -> InEach: ...
    async def revokeKey(self, params: OfKey, /) -> InEach: ...
    async def withdrawPasses(self, params: InAssets, /) -> InEach: ...
    async def fetchGrants(self, params: InAssets, /) -> list[Grant]: ...
    async def fetchTradingKeys(self, params: InAssets, /) -> dict[str, list[str]]: ...
    async def fetchViewingKeys(self, params: InAssets, /) -> dict[str, list[str]]: ...
    async def fetchNetwork(self, params: Nothing, /) -> Network: ...
    async def loadMarkets(self, params: Nothing, /) -> Network: ...
    async def fetchHealth(self, params: InAssets, /) -> list[Health]: ...
    async def fetchOrderBook(self, params: BookQuery, /) -> OrderBook: ...
    async def fetchBestPrice(self, params: BestQuery, /) -> str | None: ...
    async def fetchTicker(self, params: TickerQuery, /) -> Ticker: ...
    async def fetchOhlcv(self, params: CandleQuery, /) -> Candles: ...
    async def fetchTrades(self, params: TapeQuery, /) -> Tape: ...
    async def fetchLastTrade(self, params: InMarket, /) -> LastTrade: ...
    async def fetchOrder(self, params: OfOrder, /) -> Order: ...
    async def fetchOrderByClientId(self, params: ByClientId, /) -> Order: ...
    async def fetchHolder(self, params: HolderQuery, /) -> str | None: ...
    async def fetchTryUnderWay(self, params: OfTry, /) -> str | None: ...
    async def fetchReplaced(self, params: ById, /) -> str | None: ...
    async def fetchOrders(self, params: OrderQuery, /) -> Orders: ...
    async def fetchOpenOrder(self, params: ByClientId, /) -> Order | None: ...
    async def fetchOpenOrders(self, params: OpenQuery, /) -> Orders: ...
    async def fetchOpenOrdersById(self, params: ByIds, /) -> list[Order | None]: ...
    async def fetchFate(self, params: ById, /) -> Fate: ...
    async def fetchReceipt(self, params: ById, /) -> Receipt | None: ...
    async def fetchBalance(self, params: InAssets, /) -> Balances: ...
    async def fetchMyTrades(self, params: TradeQuery, /) -> Trades: ...
    async def fetchOrderTrades(self, params: ById, /) -> list[Trade]: ...
    async def fetchHistory(self, params: HistoryQuery, /) -> History: ...
    async def fetchStatement(self, params: StatementQuery, /) -> Statement: ...
    async def fetchFill(self, params: AtPlace, /) -> Fill: ...
    async def fetchClaims(self, params: ById, /) -> list[Claim]: ...
    async def prove(self, params: ProofQuery, /) -> Proof: ...
    async def certificateFile(self, params: ById, /) -> str: ...
    async def joinCertificates(self, params: FileTexts, /) -> str: ...
    async def verifyCertificate(self, params: FileText, /) -> Proved: ...
    async def confirmCertificate(self, params: FileText, /) -> Confirmed: ...
    def startOrder(self, params: NewOrder, /) -> AsyncGenerator[Progress]: ...
    def watchOrderBook(self, params: BookQuery, /) -> AsyncGenerator[OrderBook]: ...
    def watchTrades(self, params: TapeWatch, /) -> AsyncGenerator[PublicTrade]: ...
    def watchAccount(self, params: AccountWatch, /) -> AsyncGenerator[Change]: ...
    def watchBalance(self, params: AccountWatch, /) -> AsyncGenerator[Balance]: ...
    def watchMyTrades(self, params: TradeWatch, /) -> AsyncGenerator[Trade]: ...
    def watchOrders(self, params: OrderWatch, /) -> AsyncGenerator[WatchedOrder]: ...
