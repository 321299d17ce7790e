// Written by `UPDATE_TYPES=1 cargo test -p harbourline-calls`. Do not edit.

/** Leaving a `for await` loop ends it, and so does `stop()`. An error is thrown, and ends it too. */
export interface Stream<T> extends AsyncIterableIterator<T> {
  /** Resolves once it has begun, so that it misses nothing which happens afterwards. */
  readonly ready: Promise<void>;
  stop(): void;
}

export interface Calls {
  /** Places a limit or market order, and gives its verified answer. */
  createOrder(params: NewOrder): Promise<Placed>;
  /** Places orders under one signature for each asset. Each succeeds or fails by itself. */
  createOrders(params: NewOrders): Promise<Array<Outcome>>;
  /** What an order would cost and fill. Nothing is signed. */
  previewOrder(params: WhatIf): Promise<Preview>;
  /** Trades with one named offer. */
  take(params: Take): Promise<Placed>;
  /** Fills every leg or none. */
  sweep(params: Sweep): Promise<Placed>;
  /** Sends actions together. Those for one asset run in the order given, but a cancel may go earlier. */
  batch(params: Batch): Promise<Array<Outcome>>;
  /** Points out two offers that cross, and says whether that opened a fill. */
  match(params: Cross): Promise<boolean>;
  /** Changes an open order's price or size. */
  editOrder(params: OrderEdit): Promise<Placed>;
  /** Lowers an open order's size. */
  reduceOrder(params: Reduction): Promise<TakenBack>;
  reduceOrderByClientId(params: ReductionByClientId): Promise<TakenBack>;
  /** Cancels what remains of an order, or bars one that is on its way. */
  cancelOrder(params: ById): Promise<TakenBack>;
  /** The same, whichever try placed the order. Use it after a timeout. */
  cancelOrderByClientId(params: ByClientId): Promise<TakenBack>;
  cancelOrders(params: ByIds): Promise<Array<Outcome>>;
  /** Once it returns, no order that was signed before it can trade or rest. If it fails, repeat it. */
  cancelAllOrders(params?: Stop): Promise<InEach>;
  /** The dead man's switch: cancels all orders after a time, unless it is called again before. */
  cancelAllOrdersAfter(params?: Switch): Promise<InEach>;
  transfer(params: Payment): Promise<Transferred>;
  /** Returns funds to the asset's issuer, who pays them out. */
  withdraw(params: Withdrawal): Promise<Transferred>;
  /** Waits for the outcome of an order or transfer that was signed earlier. It never sends it again. */
  resolve(params: OfAction): Promise<Answer>;
  /** For a host that holds a call back: fixes its place among this client's stops now. */
  takeTurn(params: Turn): Promise<number>;
  /** Lets another key act for this account. */
  grantKey(params: NewGrant): Promise<InEach>;
  /** Lets another key only read this account. */
  grantViewingKey(params: OfKey): Promise<InEach>;
  revokeKey(params: OfKey): Promise<InEach>;
  /** Ends every lasting pass that the owner's key has signed. */
  withdrawPasses(params?: InAssets): Promise<InEach>;
  fetchGrants(params?: InAssets): Promise<Array<Grant>>;
  fetchTradingKeys(params?: InAssets): Promise<{ [key in string]: Array<string> }>;
  fetchViewingKeys(params?: InAssets): Promise<{ [key in string]: Array<string> }>;
  /** The assets and markets as far as they are known. It asks nobody. */
  fetchNetwork(params?: Nothing): Promise<Network>;
  /** The same, once the groups have been asked what is listed now. */
  loadMarkets(params?: Nothing): Promise<Network>;
  /** Each group's certified word on itself. */
  fetchHealth(params?: InAssets): Promise<Array<Health>>;
  fetchOrderBook(params: BookQuery): Promise<OrderBook>;
  fetchBestPrice(params: BestQuery): Promise<string | null>;
  fetchTicker(params: TickerQuery): Promise<Ticker>;
  fetchOhlcv(params: CandleQuery): Promise<Candles>;
  fetchTrades(params: TapeQuery): Promise<Tape>;
  fetchLastTrade(params: InMarket): Promise<LastTrade>;
  /** An order, open or ended. It takes longer the more the account has done since. It waits for one that may yet be placed, so `not_found` is final. A retry's id gives its first try's order. */
  fetchOrder(params: OfOrder): Promise<Order>;
  /** The order with this client id, if it is open or ended in the last day. After `not_found`, no order that is on its way under that id can run. */
  fetchOrderByClientId(params: ByClientId): Promise<Order>;
  /** The id of the action that holds a client id, in the asset that this side gives. */
  fetchHolder(params: HolderQuery): Promise<string | null>;
  /** An action that this client has signed under a client id, and that has no outcome yet. */
  fetchTryUnderWay(params: OfTry): Promise<string | null>;
  /** The order that this one was signed to replace. */
  fetchReplaced(params: ById): Promise<string | null>;
  fetchOrders(params: OrderQuery): Promise<Orders>;
  /** The open order to which this key has given a client id. */
  fetchOpenOrder(params: ByClientId): Promise<Order | null>;
  fetchOpenOrders(params?: OpenQuery): Promise<Orders>;
  /** `null` for each that is not open. */
  fetchOpenOrdersById(params: ByIds): Promise<Array<Order | null>>;
  /** What an action's group knows of it now. */
  fetchFate(params: ById): Promise<Fate>;
  fetchReceipt(params: ById): Promise<Receipt | null>;
  fetchBalance(params?: InAssets): Promise<Balances>;
  fetchMyTrades(params?: TradeQuery): Promise<Trades>;
  /** All that an order has traded in its own group. */
  fetchOrderTrades(params: ById): Promise<Array<Trade>>;
  fetchHistory(params: HistoryQuery): Promise<History>;
  /** Every change to the account, up to certified closing balances. */
  fetchStatement(params?: StatementQuery): Promise<Statement>;
  fetchFill(params: AtPlace): Promise<Fill>;
  /** The claims on an offer, in the order of their arrival. */
  fetchClaims(params: ById): Promise<Array<Claim>>;
  /** Proves that an order kept to its limit, the order of its claims, or what came before its cancel. */
  prove(params: ProofQuery): Promise<Proof>;
  /** The answer to an order or transfer with its signed request, as a file that anyone can check. */
  certificateFile(params: ById): Promise<string>;
  /** One file with the fills of several certificates. It asks nobody. */
  joinCertificates(params: FileTexts): Promise<string>;
  /** Checks a file against the genesis file and the handovers that are known. It asks nobody. */
  verifyCertificate(params: FileText): Promise<Proved>;
  /** The same, and asks the present members whether its signers spoke for their groups. */
  confirmCertificate(params: FileText): Promise<Confirmed>;
}

export interface Streams {
  /** Places an order, and gives its id, its receipt and its answer as each comes. */
  startOrder(params: NewOrder): Stream<Progress>;
  /** The book after each change. A slow reader gets the latest. */
  watchOrderBook(params: BookQuery): Stream<OrderBook>;
  /** Each of a market's trades once, in the order of settling, and then its successors'. */
  watchTrades(params: TapeWatch): Stream<PublicTrade>;
  /** Each change to the account in one asset, once and in order. */
  watchAccount(params: AccountWatch): Stream<Change>;
  /** The balance now, and after each change. */
  watchBalance(params: AccountWatch): Stream<Balance>;
  watchMyTrades(params: TradeWatch): Stream<Trade>;
  /** Each order whenever it changes. */
  watchOrders(params?: OrderWatch): Stream<WatchedOrder>;
}

export type AccountWatch = { asset: string,
/**
 * The last `sequence` that you have. With none, it starts now.
 */
after?: number, };

export type Acknowledged = {
/**
 * How many orders a cancel-all closed.
 */
closed: number,
/**
 * What still traded, in fills that were under way at a cancel-all.
 */
finished: Array<Finished>,
/**
 * A repeat under a client id has the first try's.
 */
id: string,
/**
 * The asset whose group answered.
 */
asset: string, time: number, clientId: string | null,
/**
 * Whether an earlier try under its client id got this answer, so that nothing ran now.
 */
isRepeat: boolean,
/**
 * The signed records, which have been verified. `verifyCertificate` checks them again.
 */
certificate: string, };

export type Answer = { "kind": "placed" } & Placed | { "kind": "takenBack" } & TakenBack | { "kind": "transferred" } & Transferred | { "kind": "acknowledged" } & Acknowledged;

export type Asset = { symbol: string,
/**
 * The number of its group, with which its actions' ids start.
 */
group: number, decimals: number,
/**
 * The issuer's account, from which deposits come and to which withdrawals go.
 */
reserve: string | null, };

export type AtPlace = {
/**
 * A trade's `place`.
 */
place: string, };

export type Balance = { asset: string, free: string,
/**
 * Held by open orders.
 */
escrowed: string, total: string,
/**
 * The number of the account's last change in this asset.
 */
sequence: number, time: number,
/**
 * Undecided fills that it leaves out. In a history, only the newest balance names them.
 */
inDoubt: Array<string>, };

export type Balances = {
/**
 * By asset.
 */
assets: { [key in string]: Balance },
/**
 * False if some fill may show in one asset and not yet in the other.
 */
isConsistent: boolean,
/**
 * Undecided fills that it may leave out.
 */
inDoubt: Array<string>,
/**
 * Assets that have joined, in which this key has no grant.
 */
leftOut: Array<string>, };

/**
 * An order that is older than kept history, and that ended as the watch began. Nothing has its terms.
 */
export type BareOrder = { id: string,
/**
 * It is known from a trade.
 */
market: string | null, status: Status,
/**
 * It is known from a cancel.
 */
filledLots: number | null, changedAt: number, cursor: string | null, };

export type Batch = { actions: Array<Step>, };

export type BestQuery = { market: string,
/**
 * The side of the order that would meet it.
 */
side: Side, };

export type BookQuery = { market: string,
/**
 * Levels on each side; by default 100. A stream has at most 1,000.
 */
limit?: number, };

export type ByClientId = { clientId: string,
/**
 * By default, any.
 */
market?: string, };

export type ById = { id: string, };

export type ByIds = { ids: Array<string>, };

export type Candle = { start: number, open: string, high: string, low: string, close: string,
/**
 * In the base asset, and in the quote.
 */
volume: string, cost: string, trades: number, };

export type CandleQuery = { market: string,
/**
 * Such as `30s`, `15m`, `4h`, `1d` or `1w`; by default `1m`. Whole minutes are far quicker.
 */
timeframe?: string,
/**
 * The first that start from then on. With none, the last.
 */
since?: number, before?: number, limit?: number, };

/**
 * They span all the markets that have had the name.
 */
export type Candles = {
/**
 * Oldest first. An interval with no trade has none.
 */
candles: Array<Candle>,
/**
 * Whether some of the history that was asked for is no longer kept.
 */
isPruned: boolean,
/**
 * The same, if a member that is away may keep it.
 */
isAway: boolean, inDoubt: Array<string>, };

/**
 * What one commit did to an account.
 */
export type Change = { balance: Balance, time: number,
/**
 * Those that it paid for in this asset. The other asset's change has no trade.
 */
trades: Array<Trade>, transfers: Array<Transfer>,
/**
 * The sum of a flood of tiny payments to it, which are not listed.
 */
pooled: string | null,
/**
 * The ids of the orders that it placed, filled, reduced or ended.
 */
orders: Array<string>, };

export type Claim = {
/**
 * From 1, in the order of arrival. A proof also has claims that another group served.
 */
place: number | null, fill: string, time: number,
/**
 * `queued`, `reserved`, `elsewhere`, or why it was refused.
 */
result: string, amount: string | null, };

/**
 * `docs/retries.md` says after which of these it is safe to sign an action anew.
 */
export type Code = "bad_request" | "not_sent" | "not_open" | "refused" | "never_ran" | "forgotten" | "client_id_used" | "unresolved" | "unreachable" | "in_doubt" | "retry_too_old" | "pruned" | "duplicate" | "conflict" | "private" | "unavailable" | "incompatible" | "not_kept" | "history_away" | "not_found" | "market_replaced" | "forged" | "cannot_tell" | "closed";

export type Confirmed = {
/**
 * The file anew, with the present members' word for it.
 */
file: string, kind: FileKind, account: string | null,
/**
 * The action that a certificate answers, or the order that a proof is about.
 */
id: string | null,
/**
 * One word for what that action did.
 */
status: string | null,
/**
 * A certificate's.
 */
trades: Array<FillTrade>,
/**
 * False if it is a genuine proof that a group broke its promise.
 */
holds: boolean,
/**
 * Whether the present members were asked about its signers. If not, they may have been replaced.
 */
isConfirmed: boolean, };

export type Cross = { market: string,
/**
 * The ids of two offers that cross.
 */
buy: string, sell: string, };

export type Failure = { code: Code, message: string,
/**
 * False only if this try is known not to have run.
 */
mightRun: boolean,
/**
 * The action's id, for `resolve`. After `client_id_used` and `duplicate`, the first one's.
 */
id: string | null,
/**
 * Why it was refused, such as `insufficient_funds`.
 */
reason: string | null,
/**
 * The group's signed refusal.
 */
certificate: string | null,
/**
 * For a stream of trades or orders, the `after` from which another misses and repeats nothing.
 */
resume: string | null,
/**
 * After `duplicate`, how many lots the first try is known to have filled.
 */
filledLots: number | null, };

export type Fate = { "fate": "notYet", admitBy: number, } | { "fate": "never" } | { "fate": "forgotten" } | { "fate": "pending", isInDoubt: boolean, } | { "fate": "answered", isOpen: boolean, filledLots: number, answer: Answer | null, refusal: string | null, inDoubt: Array<string>, };

/**
 * A broker's fee, on top of what each trade costs.
 */
export type Fee = { to: string,
/**
 * In millionths.
 */
ppm: number, };

export type FileKind = "certificate" | "proof" | "statement" | "export";

export type FileText = {
/**
 * An answer's `certificate`, or a file that any client has saved.
 */
text: string, };

export type FileTexts = { texts: Array<string>, };

/**
 * A fill whose certificate has been verified.
 */
export type Fill = { id: string, trades: Array<FillTrade>,
/**
 * Whether it has only this account's share of the fill's trades.
 */
isShare: boolean, pledges: Array<Pledge>,
/**
 * For `harbourline verify`.
 */
file: string, };

export type FillTrade = { id: string, market: string,
/**
 * The taker's.
 */
side: Side, price: string, amount: string, cost: string,
/**
 * The two accounts.
 */
taker: string, maker: string, };

/**
 * What an order traded in one fill.
 */
export type Finished = { fill: string, order: string, lots: number, };

export type Grant = { key: string, asset: string, trade: boolean, nameOffers: boolean, fee: Fee | null, withdraw: boolean, dailyLimit: string,
/**
 * How much of that it has used.
 */
transferred: string, expiresAt: number | null, };

export type Health = { asset: string,
/**
 * `null` if no certified answer came.
 */
vitals: Vitals | null, };

export type History = {
/**
 * Newest first, with no gap.
 */
changes: Array<Change>,
/**
 * Asks for the page before. `null` at the account's beginning.
 */
earlier: number | null, inDoubt: Array<string>, };

export type HistoryQuery = { asset: string,
/**
 * An earlier page's `earlier`. With none, it starts at the present.
 */
before?: number,
/**
 * At most 64.
 */
limit?: number, };

export type HolderQuery = { clientId: string, market: string, side: Side,
/**
 * If there is none, bars every try that is on its way.
 */
bars?: boolean, };

export type InAssets = {
/**
 * By default, all.
 */
assets?: Array<string>, };

/**
 * The answers to a call that goes to several assets.
 */
export type InEach = { answers: Array<Acknowledged>,
/**
 * Assets that have joined, in which this key has no grant.
 */
leftOut: Array<string>, };

export type InMarket = {
/**
 * Such as `BTC/EUR`.
 */
market: string, };

/**
 * One action that a signature lets run.
 */
export type Intent = { id: string, kind: IntentKind, account: string, clientId: string | null,
/**
 * In words, such as `buy 0.2 BTC/EUR at 60100`.
 */
text: string, };

export type IntentKind = "order" | "transfer" | "cancel" | "setting" | "question";

export type LastTrade = { trade: PublicTrade | null,
/**
 * With no trade, whether earlier history is no longer kept.
 */
isPruned: boolean,
/**
 * Undecided fills that may have come since.
 */
inDoubt: Array<string>, };

export type Leg = { market: string, side: Side, amount: string, price: string,
/**
 * If given, the leg fills from these alone.
 */
offers?: Array<string>, };

export type Level = { price: string, amount: string,
/**
 * The amount at this price and all better ones.
 */
total: string, };

export type Market = { name: string,
/**
 * Stands for its name, even once that has passed to a successor.
 */
key: string, base: string, quote: string, amountStep: string, priceStep: string, state: "open" | "halted" | "unlisted" | "delisted",
/**
 * When it came into that state, or 0 if it was founded so.
 */
since: number, };

export type Member = { firm: string, key: string,
/**
 * Whether it is one of the three that signed this.
 */
hasSigned: boolean, };

export type Money = { asset: string, amount: string, };

/**
 * What this client knows so far.
 */
export type Network = { id: string, name: string, isTest: boolean,
/**
 * This client's account, with the capital letters that are its checksum.
 */
account: string | null, assets: Array<Asset>, markets: Array<Market>,
/**
 * Those whose names have passed to others.
 */
pastMarkets: Array<Market>,
/**
 * The brokers that answer.
 */
brokers: Array<string>, };

/**
 * It takes the place of the key's last grant. `docs/keys.md` says what a thief could do with each right.
 */
export type NewGrant = { key: string,
/**
 * By default, all.
 */
assets?: Array<string>,
/**
 * By default, true.
 */
trade?: boolean, nameOffers?: boolean,
/**
 * The one payee, and the most, of its orders' fees.
 */
fee?: Fee, withdraw?: boolean,
/**
 * By asset, how much it may transfer in a day.
 */
dailyLimits?: { [key in string]: string }, expiresAt?: number, };

/**
 * With no `price` it is a market order: an ioc whose limit is `slippage` past the best price.
 */
export type NewOrder = { market: string, side: Side,
/**
 * In the base asset, such as `"0.25"`. It is never rounded.
 */
amount?: string,
/**
 * For a market buy, in place of `amount`: the most to spend, fee included.
 */
cost?: string,
/**
 * The worst price to accept.
 */
price?: string,
/**
 * A fraction of the best price; by default, 0.01.
 */
slippage?: number,
/**
 * The price that `slippage` counts from, in place of the best.
 */
near?: string,
/**
 * By default `gtc`, or for a market order `ioc`.
 */
timeInForce?: TimeInForce,
/**
 * When what remains is released, in milliseconds since 1970.
 */
expiresAt?: number,
/**
 * Your own name for it, which makes the call safe to repeat.
 */
clientId?: string,
/**
 * When you first tried this `clientId`.
 */
firstTried?: number, fee?: Fee,
/**
 * Sends a gtc or post-only order unsealed, as a maker's quote. If it crosses, a custodian could buy first.
 */
quote?: boolean,
/**
 * Also hides your key from brokers.
 */
seal?: boolean,
/**
 * An order to cancel in the same step. Unlike `editOrder`, this keeps none of its terms.
 */
replaces?: string,
/**
 * With that, as in `editOrder`.
 */
fullSize?: boolean, inherits?: string,
/**
 * Has a market order that meets an empty book refused, which leaves its client id free.
 */
needsOffers?: boolean, };

export type NewOrders = { orders: Array<NewOrder>, };

export type Nothing = Record<symbol, never>;

export type OfAction = { id: string,
/**
 * The account that it was signed for. Without it, another client cannot tell that an old action never ran.
 */
account?: string,
/**
 * Speaks of this one try, for a program that knows all the tries under its client id.
 */
byItself?: boolean, };

export type OfKey = { key: string,
/**
 * By default, all.
 */
assets?: Array<string>, };

export type OfOrder = { id: string,
/**
 * Picks a sweep's leg. By default it is the first that the sweep's home paid for.
 */
market?: string,
/**
 * Gives an open order at once, and so without its trades.
 */
quick?: boolean, };

export type OfTry = { clientId: string, market: string, isEdit: boolean, };

export type OpenQuery = {
/**
 * By default, all.
 */
market?: string,
/**
 * Only the orders that give these assets. The others' groups are then not needed.
 */
assets?: Array<string>, };

/**
 * An order as it now stands. A sweep has one for each side of a market.
 */
export type Order = { id: string, clientId: string | null, market: string,
/**
 * Names that market even once it has a successor.
 */
marketKey: string,
/**
 * For a sweep's leg, the markets of all its legs.
 */
sweep: Array<string>, side: Side, status: Status, price: string,
/**
 * After an edit, this and `filled` include `counted`, which the earlier orders traded.
 */
amount: string, filled: string, counted: string,
/**
 * What may still trade.
 */
remaining: string,
/**
 * Of its own trades. These three are `null` if not all of those were read.
 */
cost: string | null, average: number | null, fee: Money | null,
/**
 * Those that were read.
 */
trades: Array<Trade>, brokerFee: Fee | null, timeInForce: TimeInForce | null, expiresAt: number | null, replaces: string | null,
/**
 * Why it ended short, such as `cancelled_first`, `replaced` or `expired`.
 */
reason: string | null, placedAt: number, changedAt: number,
/**
 * Undecided fills that may have filled some of it, or of the order that it replaced.
 */
inDoubt: Array<string>,
/**
 * In a watch, the `after` from which another goes on.
 */
cursor: string | null, };

export type OrderBook = { market: string,
/**
 * Best first.
 */
bids: Array<Level>, asks: Array<Level>,
/**
 * The number of the last change to each side, as text, since it may pass 2^53.
 */
bidsSequence: string, asksSequence: string, time: number,
/**
 * False if it is crossed, but its halves may never have stood so together, or if a watch may be over 2.5 s behind.
 */
isConsistent: boolean,
/**
 * Undecided fills that may have taken some of it.
 */
inDoubt: Array<string>, };

/**
 * The order goes to the back of its price, under a new id. What is not given stays.
 */
export type OrderEdit = { id: string,
/**
 * If these are given, the order must have them.
 */
market?: string, side?: Side, price?: string,
/**
 * The total size, which counts what has filled.
 */
amount?: string,
/**
 * Offers all of `amount`, whatever has filled.
 */
fullSize?: boolean, timeInForce?: TimeInForce, expiresAt?: number, withoutExpiry?: boolean, fee?: Fee, withoutFee?: boolean,
/**
 * Makes the edit safe to repeat.
 */
clientId?: string, firstTried?: number,
/**
 * The old order's client id, which then means the new one.
 */
inherits?: string, quote?: boolean, };

export type OrderQuery = { market: string,
/**
 * The first that were placed from then on, to the end of the last one's millisecond. With none, the last.
 */
since?: number, limit?: number,
/**
 * Only those that have ended.
 */
ended?: boolean, };

export type OrderWatch = {
/**
 * By default all, also in assets that join later.
 */
market?: string,
/**
 * An order's `cursor`, or an error's `resume`. By default it starts from now.
 */
after?: string, };

export type Orders = {
/**
 * Oldest first.
 */
orders: Array<Order>,
/**
 * Whether some of the history that was asked for is no longer kept. Open orders are listed anyway.
 */
isPruned: boolean,
/**
 * The same, if a member that is away may keep it.
 */
isAway: boolean,
/**
 * Assets that have joined, in which this key has no grant.
 */
leftOut: Array<string>,
/**
 * Undecided fills that may have filled some of them.
 */
inDoubt: Array<string>, };

/**
 * How one action of several ended.
 */
export type Outcome = { "answer": Answer } | { "error": Failure };

export type Payment = { asset: string, amount: string,
/**
 * An account. A transfer cannot be undone.
 */
to: string,
/**
 * Up to 64 bytes, for both histories.
 */
memo?: string,
/**
 * Makes the call safe to repeat, for good.
 */
clientId?: string,
/**
 * When you first tried it.
 */
firstTried?: number, };

/**
 * The answer to an order, a take or a sweep. The sizes of a sweep of several markets are `null`.
 */
export type Placed = { status: Status, market: string | null,
/**
 * Names that market even once it has a successor.
 */
marketKey: string | null, side: Side | null, price: string | null, amount: string | null, timeInForce: TimeInForce | null, expiresAt: number | null, brokerFee: Fee | null,
/**
 * The time of its receipt, if that is at hand.
 */
placedAt: number | null, filled: string | null, resting: string | null,
/**
 * What its trades came to in the quote asset, with no fee.
 */
cost: string | null, average: number | null, fee: Money | null, trades: Array<Trade>,
/**
 * Whether there are too many trades to list here. `fetchOrderTrades` has them.
 */
isPaged: boolean, tradeCount: number,
/**
 * Why size was released that might have traded, as a code and in words.
 */
reason: string | null, explanation: string | null,
/**
 * Says so, and why, if it is an edit that has ended the old order and placed nothing.
 */
unplaced: string | null,
/**
 * The undecided fills that hold `replaced.inFlight`, if they could be read.
 */
inDoubt: Array<string>,
/**
 * After an edit, what the earlier orders had filled of `amount`.
 */
counted: string | null,
/**
 * The order that it replaced, if that had traded.
 */
replaced: Replaced | null,
/**
 * The account's own offers that it met, and so cancelled.
 */
ownOffersCancelled: Array<string>,
/**
 * Others that gave way, whose end is not yet known. Treat them as open.
 */
ownOffersEnding: Array<string>,
/**
 * A repeat under a client id has the first try's.
 */
id: string,
/**
 * The asset whose group answered.
 */
asset: string, time: number, clientId: string | null,
/**
 * Whether an earlier try under its client id got this answer, so that nothing ran now.
 */
isRepeat: boolean,
/**
 * The signed records, which have been verified. `verifyCertificate` checks them again.
 */
certificate: string, };

/**
 * One record of a certificate.
 */
export type Pledge = { asset: string, place: string, time: number,
/**
 * True if the group says that it has settled the fill, and false if that it agrees to it.
 */
isSettlement: boolean, members: Array<Member>, };

/**
 * What an order would do against the verified book as it now stands.
 */
export type Preview = {
/**
 * As they would be signed.
 */
amount: string, price: string,
/**
 * The best price on the other side.
 */
best: string | null,
/**
 * How much would trade at once, and for how much of the quote asset.
 */
filled: string, cost: string, average: number | null,
/**
 * What all of it comes to in the quote asset, if the rest of a limit order trades at its price.
 */
total: string,
/**
 * The fee on that.
 */
fee: Money,
/**
 * The fee's rate. It is lower for the sale that empties `available`.
 */
feePpm: number | null,
/**
 * What it locks until it ends, fee included.
 */
escrow: Money,
/**
 * How far its limit is past the best price, as a fraction of that.
 */
throughBook: number,
/**
 * Whether that is over 5%, or there is another `slip`.
 */
isFarThroughBook: boolean,
/**
 * Why its limit is probably mistyped.
 */
slip: Slip | null,
/**
 * The price of the account's own offer at which it may end. `filled` is then the most that can trade.
 */
ownOffer: string | null,
/**
 * The largest amount that `available` pays for at this limit.
 */
mostAmount: string | null, };

export type Progress = { "step": "sent", id: string, } | { "step": "saved", receipt: Receipt, } | { "step": "answered", order: Placed, };

export type Proof = {
/**
 * The order's trades. Whoever may not read its account gets `tape`, and no `account`.
 */
ownTrades: Array<Trade>, tape: Array<TapeTrade>, claims: Array<Claim>,
/**
 * The fills in which the claimant that was asked about asked for this offer.
 */
claimantsFills: Array<string>,
/**
 * If the order had not ended, the proof reaches only to this time, and leaves out these fills.
 */
openAt: number | null, inDoubt: Array<string>, file: string, kind: FileKind, account: string | null,
/**
 * The action that a certificate answers, or the order that a proof is about.
 */
id: string | null,
/**
 * One word for what that action did.
 */
status: string | null,
/**
 * A certificate's.
 */
trades: Array<FillTrade>,
/**
 * False if it is a genuine proof that a group broke its promise.
 */
holds: boolean,
/**
 * Whether the present members were asked about its signers. If not, they may have been replaced.
 */
isConfirmed: boolean, };

export type ProofKind = "limit" | "claims" | "cancel";

export type ProofQuery = { kind: ProofKind,
/**
 * The order's id.
 */
order: string,
/**
 * With `claims`, another order whose claim is to be placed among them.
 */
claimant?: string, };

/**
 * What a file proves.
 */
export type Proved = { kind: FileKind, account: string | null,
/**
 * The action that a certificate answers, or the order that a proof is about.
 */
id: string | null,
/**
 * One word for what that action did.
 */
status: string | null,
/**
 * A certificate's.
 */
trades: Array<FillTrade>,
/**
 * False if it is a genuine proof that a group broke its promise.
 */
holds: boolean,
/**
 * Whether the present members were asked about its signers. If not, they may have been replaced.
 */
isConfirmed: boolean, };

/**
 * A trade as anyone sees it.
 */
export type PublicTrade = { id: string, fill: string, market: string,
/**
 * The taker's.
 */
side: Side, price: string, amount: string, time: number,
/**
 * Where its certificate is, for `fetchFill`.
 */
place: string,
/**
 * Trades that were published together share one. It is text, since it may pass 2^53.
 */
sequence: string,
/**
 * Whether it is the last with its `sequence`, of those that a cursor leads to.
 */
endsSequence: boolean, cursor: string, };

/**
 * An order's own group has escrowed its funds.
 */
export type Receipt = { id: string, escrow: Money, time: number, };

/**
 * The order keeps its id and its place.
 */
export type Reduction = { id: string,
/**
 * If it is given, the order must be in it, and need not be read.
 */
market?: string,
/**
 * The new size, which includes what has filled.
 */
amount: string, };

export type ReductionByClientId = { clientId: string, market: string, amount: string, };

export type Replaced = { id: string, filled: string,
/**
 * What fills under way held of it.
 */
inFlight: string, };

export type Role = "taker" | "maker";

export type Side = "buy" | "sell";

/**
 * A limit is worse for its owner than `price`, `by` this fraction of that.
 */
export type Slip = { by: number, price: string,
/**
 * `the best bid`, `the best ask` or `the last price`.
 */
name: string, };

export type Statement = {
/**
 * Each row's cells by their columns' names, with no certificates.
 */
rows: Array<{ [key in string]: string }>,
/**
 * The assets whose earlier history is not served.
 */
pruned: Array<string>,
/**
 * Undecided fills that it leaves out, as its `closing` rows say.
 */
inDoubt: Array<string>,
/**
 * CSV that carries its own certificates.
 */
file: string, };

export type StatementQuery = {
/**
 * By default, all.
 */
assets?: Array<string>,
/**
 * By default, the account's beginning.
 */
since?: number, };

/**
 * An order is `resting` while some of it is in the book, and `pending` while the book has yet to
 * answer it. It ends as `filled`, as `cancelled` if only part traded, or as `unfilled`. It is
 * `traded` if it is over and history no longer says whether all of it filled.
 */
export type Status = "pending" | "resting" | "filled" | "cancelled" | "unfilled" | "traded";

/**
 * One action of a batch.
 */
export type Step = { "createOrder": NewOrder } | { "editOrder": OrderEdit } | { "reduceOrder": Reduction } | { "cancelOrder": ById } | { "cancelOrderByClientId": ByClientId } | { "take": Take } | { "transfer": Payment };

export type Stop = {
/**
 * By default, all.
 */
market?: string, };

export type Sweep = { legs: Array<Leg>, clientId?: string, fee?: Fee, };

export type Switch = {
/**
 * With none, the switch is turned off.
 */
afterMs?: number,
/**
 * By default all, and any that joins later.
 */
assets?: Array<string>,
/**
 * Covers only this client's orders, so no other program renews it. It needs `assets`, and cannot be turned off.
 */
ownOrders?: boolean, };

export type Take = {
/**
 * The id of the one offer to trade with.
 */
offer: string, market: string, side: Side, amount: string, price: string, clientId?: string, fee?: Fee, };

/**
 * The answer to a cancel or a reduction. Its sizes are `null` if the market could not be learnt.
 */
export type TakenBack = { order: string,
/**
 * False if nothing was open. The order may have filled, and can no longer be placed.
 */
wasOpen: boolean, filled: string | null, released: string | null,
/**
 * The same in steps of its market's size, which needs no market. Null if nothing was open.
 */
filledLots: number | null, releasedLots: number | null,
/**
 * The order's new size, if it stays open.
 */
amount: string | null,
/**
 * A repeat under a client id has the first try's.
 */
id: string,
/**
 * The asset whose group answered.
 */
asset: string, time: number, clientId: string | null,
/**
 * Whether an earlier try under its client id got this answer, so that nothing ran now.
 */
isRepeat: boolean,
/**
 * The signed records, which have been verified. `verifyCertificate` checks them again.
 */
certificate: string, };

export type Tape = {
/**
 * Oldest first.
 */
trades: Array<PublicTrade>,
/**
 * For `watchTrades`, to go on from when a page of the last trades was read.
 */
cursor: string | null,
/**
 * Asks for the page before. A market with many changes and few trades can give a short page.
 */
earlier: string | null,
/**
 * A page by time has no trade from then on, since an earlier one may yet settle.
 */
until: number | null,
/**
 * Whether some of the history that was asked for is no longer kept.
 */
isPruned: boolean,
/**
 * The same, if a member that is away may keep it.
 */
isAway: boolean, inDoubt: Array<string>, };

export type TapeQuery = { market: string,
/**
 * The first from then on, by time and to the end of the last one's millisecond.
 */
since?: number,
/**
 * The first after a `cursor` or a `sequence`, in the order of settling.
 */
after?: string,
/**
 * An earlier page's `earlier`. With none of these three, it gives the last.
 */
before?: string,
/**
 * Gives the last by their times, so that a page `since` the last of them skips none.
 */
byTime?: boolean, limit?: number, };

/**
 * A trade of an order whose account is private.
 */
export type TapeTrade = { fill: string, price: string, amount: string, };

export type TapeWatch = { market: string,
/**
 * A `cursor`, a `sequence` or an error's `resume`. With none, it starts now.
 */
after?: string, };

export type Ticker = { market: string, time: number, last: string | null, bid: string | null, ask: string | null,
/**
 * The last 24 hours, if they had a trade.
 */
day: Candle | null,
/**
 * False if the group has kept candles for less than a day, so that `day` may lack trades.
 */
isWhole: boolean, inDoubt: Array<string>, };

export type TickerQuery = { market: string,
/**
 * Leaves out `bid` and `ask`, so that only the base's group is needed.
 */
withoutBook?: boolean, };

export type TimeInForce = "gtc" | "ioc" | "fok" | "post_only";

/**
 * One of the account's own trades.
 */
export type Trade = {
/**
 * The same for both parties and the public.
 */
id: string, fill: string, order: string, market: string, side: Side, role: Role, price: string, amount: string,
/**
 * In the quote asset, with no fee.
 */
cost: string,
/**
 * On top of what was paid. `null` if the records at hand cannot show it.
 */
fee: Money | null, time: number, counterparty: string,
/**
 * Where its certificate is, for `fetchFill`.
 */
place: string | null,
/**
 * In a page or a stream of trades, the `after` for the later ones.
 */
cursor: string | null, };

export type TradeQuery = {
/**
 * By default, all.
 */
market?: string,
/**
 * The first from then on, to the end of the last one's millisecond. With neither this nor
 * `after`, the last.
 */
since?: number,
/**
 * An earlier page's or trade's `cursor`, or the `sequence` of a balance in the market's base.
 */
after?: string,
/**
 * Gives the last by their times, so that a page `since` the last of them skips none.
 */
byTime?: boolean, limit?: number, };

export type TradeWatch = { market: string,
/**
 * A page's or a trade's `cursor`, an error's `resume`, or the base's `sequence`. With none, it starts now.
 */
after?: string,
/**
 * In place of that, starts with the trades from then on.
 */
since?: number, };

export type Trades = {
/**
 * Oldest first.
 */
trades: Array<Trade>,
/**
 * Asks for every later trade once, at any time and through any broker.
 */
cursor: string, hasMore: boolean,
/**
 * A page by time has no trade from then on, since an earlier one may yet settle.
 */
until: number | null,
/**
 * Whether some of the history that was asked for is no longer kept.
 */
isPruned: boolean,
/**
 * For the last trades, whether a member that is away may keep earlier ones.
 */
isAway: boolean, inDoubt: Array<string>, };

export type Transfer = { id: string, from: string, to: string, amount: string, memo: string | null, };

export type Transferred = { to: string, amount: string,
/**
 * A repeat under a client id has the first try's.
 */
id: string,
/**
 * The asset whose group answered.
 */
asset: string, time: number, clientId: string | null,
/**
 * Whether an earlier try under its client id got this answer, so that nothing ran now.
 */
isRepeat: boolean,
/**
 * The signed records, which have been verified. `verifyCertificate` checks them again.
 */
certificate: string, };

export type Turn = { isStop: boolean, };

export type Vitals = { height: number, time: number, restingOffers: number, openFills: number, inDoubt: Array<string>, members: Array<Member>, };

/**
 * Only a whole one has a `side`.
 */
export type WatchedOrder = Order | BareOrder;

export type WhatIf = { order: NewOrder,
/**
 * The free funds in the asset that the order gives, for `mostAmount` and a last sale's lower fee.
 */
available?: string, };

export type Withdrawal = { asset: string, amount: string,
/**
 * Up to 64 bytes for the issuer, such as a bank's reference.
 */
memo?: string, clientId?: string, };
