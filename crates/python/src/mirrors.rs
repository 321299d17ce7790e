//! The Python class of each type that the client shows or builds. No byte of a format is known here.

use crate::mirror::{
    Class, Mirror, Object, Words, byte_strings, class, is_not, make, structs, take, through, union,
    words,
};
use crate::{bad_request, deferred::OnDemand};
use harbourline_types::{question::Question, *};
use pyo3::prelude::*;

byte_strings!(Digest, PublicKey, Signature, Tag);

through! {
    GroupId as u16: |it| it.0, |it| Some(GroupId(it));
    Seat as u8: |it| it.0, |it| Some(Seat(it));
    PeerId as u16: |it| it.0, |it| Some(PeerId(it));
    MarketId as u64: |it| it.0, |it| Some(MarketId(it));
    ClientId as String: ClientId::to_string, |it| it.parse().ok();
    Memo as String: Memo::to_string, |it| it.parse().ok();
    Seen as Vec<(GroupId, Height)>: |it| it.heights().to_vec(), |it| Some(Seen::from_iter(it));
    Bench as bool: |it| *it == Bench::Full, |it| Some(if it { Bench::Full } else { Bench::Drawn });
    Bearer as Option<Tag>:
        |it| if let Bearer::Secret(secret) = it { Some(*secret) } else { None },
        |it| Some(it.map_or(Bearer::Named, Bearer::Secret));
}

words! {
    Side => wire.Side,
    TimeInForce => wire.TimeInForce,
    Reason => wire.Reason,
    MarketState => wire.MarketState,
    FillStage => steps.Stage,
}

structs! { wire:
    Member { firm, key, address } => Member,
    Asset { symbol, decimals, supply, reserve, members } => Asset,
    Newcomer { group, asset } => Newcomer,
    Listing { market, base, quote, since } => Listing,
    Market { name, base, quote, lot, tick } => Market,
    ActionId { admit_by, group, tag } => Id,
    RecordRef { group, height, index } => Ref,
    Limit { market, side, price, lots } => Limit,
    Fee { to, ppm } => Fee,
    Order { limit, tif, expires_at, replaces, fee } => Place,
    SweepLeg { limit, offers } => SweepLeg,
    Rights { trade, name_offers, fee, withdraw, daily_limit, expires_at } => Rights,
    Stamp { time, session, sequence } => Stamp,
    Cover { envelope, salt } => Cover,
    Header { group, epoch, height, time, records, root, previous } => Header,
    Replacement { group, epoch, seat, member } => Replacement,
    Handover { replacement, approvals } => Handover,
    NamedOrder { client_id, market, price } => NamedOrder,
}

union! { wire: Action {
    Cancel { order } => Cancel,
    Take { limit, offer, fee } => Take,
    Sweep { legs, fee } => Sweep,
    Transfer { to, amount } => Transfer,
    CancelAll { market } => CancelAll,
    CancelAllAfter { after_ms } => CancelAllAfter,
    GrantKey { key } => GrantKey,
    RevokeKey { key } => RevokeKey,
    GrantViewingKey { key } => GrantViewingKey,
    GrantRights { key, rights } => GrantRights,
    Reduce { order, market, lots } => Reduce,
    CancelSessionAt { at } => CancelSessionAt,
    CancelNamed { order } => CancelNamed,
    ReduceNamed { order, lots } => ReduceNamed,
} {
    Place as wire.Place,
}}

union! { wire: Extra or Opaque {
    ClientId(text) => ClientId,
    FullSize => FullSize,
    FirstTried(time) => FirstTried,
    Memo(text) => Memo,
    KeptSize => KeptSize,
    Quote => QuoteMark,
    Inherits(text) => Inherits,
    AllAssets => AllAssets,
}}

structs! { steps:
    FillId { home, sequence } => FillId,
    Party { order, owner } => Party,
    Trade { leg, market, side, price, lots, claimant, offer, offer_is_taker, time } => Trade,
    FillCertificate { terms, evidence as OnDemand } => FillCertificate,
    Leg { claimant, limit, offers, escrowed_at, post_only } => Leg,
    Open { salt, kind, bench, legs } => Open,
    Decision { terms, proof, pledges } => Decided,
}

structs! { records:
    Level { price, lots } => Level,
    Print { fill, record, taker_side, price, lots, time } => Print,
    OpenOrder { id, limit, filled, reserved, expires_at, last_claim } => OpenOrder,
    Balance { free, escrowed, sequence, height } => Holding,
    Holding { balance, tally } => Tallied,
    OrderDetail { open, post_only, fee, placed_at, counted, client_id } => OrderDetail,
    Locks { group, epoch, keys } => Locks,
    Lead { ms, latest } => Lead,
    Watermark { before, leads } => Watermark,
    CandlesQuery { market, interval, since, before, limit } => CandlesQuery,
    Candle { start, open, high, low, close, lots, value, trades } => Candle,
    Candles { kept_from, candles } => Candles,
    Ticker { last, day, is_whole } => Ticker,
    Reduced { id, owner, order, size, counted, filled, released } => Reduced,
    Grant { key, rights, transferred } => Grant,
    Joined { newcomer, lineage } => Admission,
    Escrowed { id, owner, amount, offer, claiming } => Escrowed,
    Completed { id, owner, receipt, fills, filled, resting, reason } => Completed,
    Closed { order, owner, cause, filled, released, claims } => Closed,
    Claimed { offer, place, previous, fill, result } => Claimed,
    Envelope { to, sequence, ack, message as OnDemand } => Sent,
    Share { whole, owner } => Share,
    Filled { terms as OnDemand, proof as OnDemand, stage, held_ms, share } => Filled,
    AccountChange { account, sequence, previous, records, free, escrowed, requests } => Account,
    Depth { market, sequence, previous, levels, trades } => Depth,
    GoneOffer { offer, named_until } => GoneOffer,
    Duplicate { id, owner, first, same, fate, first_action } => Duplicate,
    Replaced { order, filled, reserved, counted } => Replaced,
    Totals { trades, cost, fee } => Totals,
    Effects { id, owner, replaced, own_offers, totals } => Effects,
    Finished { fill, order, lots } => Finished,
    TapeTrade { fill, price, lots, is_claimant } => TapeTrade,
    TapeEntry { order, limit, rests, filled, trade, time, claims } => TapeEntry,
}

union! { steps: FillKind or Opaque {
    Partial => Partial,
    Whole => Whole,
    Match => Match,
    Star(request) => Star,
} {
    Sweep as wire.SignedRequest,
}}

union! { steps: Step or Opaque {} {
    Open as steps.Open,
    Decided as steps.Decided,
}}

union! { steps: Message or Opaque {
    Fill(fill, step) => Fill,
}}

union! { records: CloseCause or Opaque {
    Cancel(id) => ByCancel,
    CancelAll => ByCancelAll,
    DeadMansSwitch => ByDeadMansSwitch,
    Replaced => ByReplacement,
    Expired => ByExpiry,
    SelfTrade => BySelfTrade,
    WouldTake => ByPostOnly,
    Delisted => ByDelisting,
    Contended => ByContention,
}}

union! { records: Fate {
    NotYet => NotYet,
    Never => Never,
    Forgotten => Forgotten,
    Pending { in_doubt } => Pending,
    Answered { answer, filled, open } => Answered,
}}

union! { records: ClaimResult {
    Queued => Queued,
    Reserved(lots) => Reserved,
    Refused(reason) => ClaimRefused,
}}

union! { records: Which {
    Page { after, limit } => Page,
    Named { signer, client_id } => Named,
} {
    Id as wire.Id,
}}

union! { records: Query or Opaque {
    Health => HealthQuery,
    Balances(accounts) => BalancesQuery,
    Fate(id) => FateQuery,
    OpenOrders { owner, after, limit } => OpenOrdersQuery,
    Book { market, after, levels } => BookQuery,
    Holdings(accounts) => HoldingsQuery,
    Orders { owner, which } => OrdersQuery,
    Handovers(known) => HandoversQuery,
    Header(height) => HeaderQuery,
    Keys(owner) => KeysQuery,
    Locks => LocksQuery,
    ViewingKeys(owner) => ViewingKeysQuery,
    Watermark(market) => WatermarkQuery,
    Grants(owner) => GrantsQuery,
    Listings => ListingsQuery,
    Newcomer(known) => NewcomerQuery,
    Ticker(market) => TickerQuery,
} {
    Candles as records.CandlesQuery,
}}

union! { records: Reading or Opaque {
    Health { open_fills, in_doubt, resting_offers } => Health,
    Balances(holdings) => Balances,
    Fate(fate) => FateReading,
    OpenOrders(orders) => OpenOrders,
    Book { sequence, last, levels } => Book,
    Match { opened } => MatchReading,
    Holdings(holdings) => Holdings,
    Orders(orders) => Orders,
    Handovers(lineages) => Handovers,
    Header(digest) => HeaderReading,
    Keys(keys) => Keys,
    Locks(locks) => LocksReading,
    Grants(grants) => Grants,
    Listings(listings) => Listings,
    Newcomer(joined) => NextNewcomer,
} {
    Watermark as records.Watermark,
    Candles as records.Candles,
    Ticker as records.Ticker,
}}

union! { records: Record or Opaque {
    Refused { id, owner, reason } => Refused,
    NothingToCancel { id, owner, order, fate } => NothingToCancel,
    Transferred { id, from, to, amount, memo } => Transferred,
    Acknowledged { id, owner, closed } => Acknowledged,
    Skipped { id, fate } => Skipped,
    Aborted { fill, held_ms } => Aborted,
    Reading { id, query, reading } => Reading,
    Closing { order, owner, cause, released } => Closing,
    Released { order, owner, amount } => Released,
    FeePaid { fill, order, from, to, amount } => FeePaid,
    PairAborted { fill, with } => PairAborted,
    Gone(offers) => Gone,
    Provisional { id, query, reading, in_doubt } => Provisional,
    PartlyAdmitted { request, skipped } => PartlyAdmitted,
    Stopped { owner, market, by, under_way } => Stopped,
    Bonded { id, owner, amount, until } => Bonded,
    Noted { id, owner, action } => Noted,
    StopDone { id, owner, closed, finished } => StopDone,
    Trickled { id, from, to, amount } => Trickled,
    Pooled { owner, transfers, amount } => Pooled,
    Tape(entries) => Tape,
    SwitchDone { owner, stopped, closed, finished } => SwitchDone,
    Restated(request) => Restated,
} {
    Admitted as wire.SignedRequest,
    Escrowed as records.Escrowed,
    Completed as records.Completed,
    Closed as records.Closed,
    Reduced as records.Reduced,
    Claimed as records.Claimed,
    Sent as records.Sent,
    Filled as records.Filled,
    Account as records.Account,
    Depth as records.Depth,
    Handover as wire.Handover,
    Duplicate as records.Duplicate,
    Effects as records.Effects,
    Listing as wire.Listing,
}}

structs! { passes:
    Leave { key, account, broker, until, scope } => Leave,
    Pass { leave, signature, bearer } => Pass,
}

union! { passes: Scope or Opaque {
    Any(lock) => AnyQuestion,
    Only(lock, question) => OneQuestion,
}}

union! { questions: Question or Opaque {
    Read { groups, query } => OfRead,
    Page { group, account, height, commits } => OfPage,
    Stream { group, account, after } => OfStream,
    Commit { group, height } => OfCommit,
    Order { order, claimant } => OfOrder,
}}

impl Mirror for Request {
    fn to_py<'py>(&self, py: Python<'py>) -> PyResult<Object<'py>> {
        let Request { form, owner, signer, group, admit_by, actions, stamp, extras, seen, cover } =
            self;
        let older = *form == Form::Older;
        make!(
            py,
            wire.Request(
                owner, signer, group, admit_by, actions, stamp, extras, seen, cover, older
            )
        )
    }

    fn from_py(object: &Object) -> PyResult<Request> {
        take!(
            object,
            wire.Request(
                owner, signer, group, admit_by, actions, stamp, extras, seen, cover, older
            )
        );
        let form = if older || Option::is_none(&stamp) { Form::Older } else { Form::Fifth };
        Ok(Request { form, owner, signer, group, admit_by, actions, stamp, extras, seen, cover })
    }
}

impl Mirror for SignedRequest {
    fn to_py<'py>(&self, py: Python<'py>) -> PyResult<Object<'py>> {
        make!(py, wire.SignedRequest(self.request, self.signature))
    }

    fn from_py(object: &Object) -> PyResult<SignedRequest> {
        take!(object, wire.SignedRequest(request, signature));
        Ok(SignedRequest::new(request, signature))
    }
}

impl Mirror for Extract {
    fn to_py<'py>(&self, py: Python<'py>) -> PyResult<Object<'py>> {
        let SignedHeader { header, signatures, lineage } = &*self.header;
        make!(py, wire.Extract(header, signatures, lineage, self.records, self.proof))
    }

    fn from_py(object: &Object) -> PyResult<Extract> {
        take!(object, wire.Extract(header, signatures, lineage, records, proof));
        Ok(Extract { header: SignedHeader { header, signatures, lineage }.into(), records, proof })
    }
}

impl Mirror for Terms {
    fn to_py<'py>(&self, py: Python<'py>) -> PyResult<Object<'py>> {
        make!(py, steps.Terms(self.fill, self.trades, self.salt, self.positions))
    }

    fn from_py(object: &Object) -> PyResult<Terms> {
        take!(object, steps.Terms(fill, trades, salt, positions));
        let terms = Terms { fill, trades, salt, positions };
        let fits = !terms.is_share() || terms.positions.len() == terms.trades.len();
        fits.then_some(terms).ok_or_else(|| crate::forged("a share has a position for each trade"))
    }
}
