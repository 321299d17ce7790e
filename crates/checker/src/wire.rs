//! The types of docs/protocol/formats.md, which documents their fields.
//!
//! A variant that ends a record and that no check needs is declared without its fields.

use crate::entries::{Entries, Move, Replies};
pub use crate::request::Request;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use std::fmt;

/// Exactly `N` bytes: hex in JSON, and counted bytes in postcard.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Bytes<const N: usize>(pub [u8; N]);
pub type Key = Bytes<32>;
pub type Digest = Bytes<32>;

impl<const N: usize> Serialize for Bytes<N> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&self.0)
    }
}

impl<'de, const N: usize> Deserialize<'de> for Bytes<N> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let bytes = if from.is_human_readable() {
            hex::decode(String::deserialize(from)?).map_err(D::Error::custom)?
        } else {
            Vec::deserialize(from)?
        };
        bytes.try_into().map(Self).map_err(|_| D::Error::custom("wrong length"))
    }
}

impl<const N: usize> fmt::Debug for Bytes<N> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

/// Derives what every format needs.
macro_rules! formats {
    ($($item:item)*) => { $(#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)] $item)* };
}
pub(crate) use formats;

/// Declares a name that sorts, and prints as the API prints it.
macro_rules! name {
    ($name:ident { $($field:ident: $type:ty),* }, $text:literal) => {
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name { $(pub $field: $type),* }
        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                write!(f, $text, $($field = self.$field),*)
            }
        }
    };
}

name!(Id { admit_by: u64, group: u16, tag: Bytes<16> }, "{group}-{admit_by}-{tag:?}");
name!(Ref { group: u16, height: u64, index: u32 }, "{group}-{height}-{index}");
name!(FillId { home: u16, sequence: u64 }, "{home}-{sequence}");

formats! {
    pub struct Genesis {
        pub version: u16, pub name: String, pub test_network: bool, pub assets: Vec<Asset>,
        pub markets: Vec<Market>, pub timings: Timings, pub opening: Digest,
        #[serde(default)] pub cancel_delays: std::collections::BTreeMap<String, u64>,
        /// No part of the file: the asset that joins during a run, as the next group.
        #[serde(default)] pub joining: Option<Box<Asset>>,
    }
    pub struct Asset {
        pub symbol: String, pub decimals: u8, pub supply: u64, pub reserve: Option<Key>, pub members: [Member; 4],
    }
    pub struct Member { pub firm: String, pub key: Key, pub address: String }
    pub struct Market { pub name: String, pub base: u16, pub quote: u16, pub lot: u64, pub tick: u64 }
    pub struct Timings {
        admit_window_ms: u64, pub fate_retention_ms: u64, pub fill_deadline_ms: u64, pub appeal_after_ms: u64,
        pub claim_wait_ms: u64, pub retry_for_ms: u64, depth_interval_ms: u64,
        #[serde(default)] pub handover_gap_ms: Option<u64>,
    }

    pub enum Action {
        Place(Order),
        Cancel { order: Id },
        Take { limit: Limit, offer: Id, fee: Option<Fee> },
        Sweep { legs: Vec<(Limit, Vec<Id>)>, fee: Option<Fee> },
        Transfer { to: Key, amount: u64 },
        CancelAll { market: Option<u64> },
        CancelAllAfter { after_ms: Option<u64> },
        GrantKey { key: Key },
        RevokeKey { key: Key },
        GrantViewingKey { key: Key },
        GrantRights { key: Key, rights: Rights },
        Reduce { order: Id, market: u64, lots: u64 },
        CancelSessionAt { at: u64 },
        CancelNamed { order: NamedOrder },
        ReduceNamed { order: NamedOrder, lots: u64 },
    }
    pub struct NamedOrder { pub client_id: String, pub market: Option<u64>, pub price: Option<u64> }
    pub struct Rights {
        pub trade: bool, pub name_offers: bool, pub fee: Option<Fee>, pub withdraw: bool, pub daily_limit: u64,
        pub expires_at: Option<u64>,
    }
    #[derive(Copy)]
    pub struct Order {
        pub limit: Limit, pub tif: Tif, pub expires_at: Option<u64>, pub replaces: Option<Id>, pub fee: Option<Fee>,
    }
    #[derive(Copy)] pub enum Tif { Gtc, Ioc, Fok, PostOnly }
    #[derive(Copy)] pub struct Limit { pub market: u64, pub side: Side, pub price: u64, pub lots: u64 }
    #[derive(Copy, PartialOrd, Ord, Hash)] pub enum Side { Buy, Sell }
    #[derive(Copy)] pub struct Fee { pub to: Key, pub ppm: u32 }

    pub struct Extract {
        pub header: Header, pub signatures: Quorum, pub lineage: Vec<Handover>,
        pub records: Vec<(u32, Vec<u8>)>, pub proof: Vec<Digest>,
    }
    pub struct Header {
        pub group: u16, pub epoch: u32, pub height: u64, pub time: u64, pub records: u32,
        pub root: Digest, pub previous: Digest,
    }
    pub struct Handover { pub replacement: Replacement, pub approvals: Quorum }
    pub struct Replacement { pub group: u16, pub epoch: u32, pub seat: u8, pub member: Member }

    pub enum Record {
        Admitted,
        Escrowed { id: Id, owner: Key, amount: u64, offer: Option<Limit>, claiming: bool },
        Completed { id: Id, owner: Key, receipt: Ref, fills: Vec<Ref>, filled: u64, resting: u64, reason: Option<Option<Reason>> },
        Refused { id: Id, owner: Key, reason: Reason },
        Closed { order: Id, owner: Key, cause: Cause, filled: u64, released: u64 },
        NothingToCancel { id: Id, owner: Key, order: Id, fate: Fate },
        Transferred { id: Id, from: Key, to: Key, amount: u64 },
        Acknowledged { id: Id, owner: Key, closed: u32 },
        Skipped { id: Id, fate: Fate },
        Claimed { offer: Id, place: u32, previous: Option<Ref>, fill: FillId, result: Claim },
        Sent { to: u16, sequence: u64, ack: u64, message: Message },
        Filled { terms: Terms, proof: Vec<Ref>, stage: Stage, held_ms: u64 },
        Aborted { fill: FillId, held_ms: u64 },
        Account { account: Key, sequence: u64, previous: u64, records: u32, free: u64, escrowed: u64 },
        Depth,
        Reading { id: Id, query: Query, reading: Reading },
        Handover,
        Closing { order: Id, owner: Key, cause: Cause, released: u64 },
        Released { order: Id, owner: Key, amount: u64 },
        FeePaid { fill: FillId, order: Id, from: Key, to: Key, amount: u64 },
        PairAborted { fill: FillId, with: u16 },
        Gone(Vec<(Id, u64)>),
        Rules(u8),
        Provisional { id: Id, query: Query, reading: Reading, in_doubt: Vec<FillId> },
        PartlyAdmitted,
        Duplicate { id: Id, owner: Key, first: Id, same: bool },
        Effects { id: Id, owner: Key, replaced: Option<Replaced>, own_offers: Vec<Id>, totals: Option<(u64, u64, u64)> },
        Stopped { owner: Key, market: Option<u64>, by: Option<Id>, under_way: Option<Vec<FillId>> },
        Round,
        Bonded { id: Id, owner: Key, amount: u64, until: u64 },
        Noted { id: Id, owner: Key },
        StopDone { id: Id, owner: Key, closed: u32, finished: Vec<(FillId, Id, u64)> },
        Passing,
        Trickled { id: Id, from: Key, to: Key, amount: u64 },
        Pooled { owner: Key, transfers: u64, amount: u64 },
        Tape(Vec<TapeEntry>),
        SharedStep { whole: u32, owner: Key },
        Salt,
        SwitchDone { owner: Key, stopped: Ref, closed: u32, finished: Vec<(FillId, Id, u64)> },
        Restated, Listing, Joined,
        Reduced { id: Id, owner: Key, order: Id, size: u64, counted: u64, filled: u64, released: u64 },
        Heard, Restored, Ran { market: u64, moves: Vec<Move> },
    }
    #[derive(Copy)] pub struct TapeEntry {
        pub order: Id, pub limit: Limit, pub rests: Flag, pub filled: u64, pub tail: TapeTail,
    }
    #[derive(Copy)] pub enum TapeTail { End, Trade(TapeTrade), Last(Option<TapeTrade>, u32) }
    #[derive(Copy)] pub struct TapeTrade { pub fill: FillId, pub price: u64, pub lots: u64, pub is_claimant: bool }
    #[derive(Copy)] pub struct Replaced { pub order: Id, pub filled: u64, pub reserved: u64, pub counted: u64 }
    #[derive(Copy)] pub enum Claim { Queued, Reserved(u64), Refused(Reason) }
    pub enum Stage { Settled, Certified, PairSettled, Share(Share) }
    pub struct Share { pub stage: WholeStage, pub whole: u32, pub owner: Key, pub positions: Vec<u32> }
    #[derive(Copy)] pub enum WholeStage { Settled, Certified, PairSettled }
    #[derive(Copy)]
    pub enum Cause { Cancel(Id), CancelAll, DeadMansSwitch, Replaced, Expired, SelfTrade, WouldTake, Delisted, Contended }
    pub enum Fate {
        NotYet, Never, Forgotten, Pending { in_doubt: bool },
        Answered { answer: Ref, filled: u64, open: Option<OpenOrder> },
    }
    pub struct OpenOrder {
        pub id: Id, limit: Limit, filled: u64, reserved: u64, expires_at: Option<u64>, last_claim: Option<Ref>,
    }
    pub enum Query {
        Health, Balances(Vec<Key>), Fate(Id), OpenOrders { owner: Key, after: Option<Id>, limit: u32 },
        Book { market: u64, after: Option<u64>, levels: u32 }, Holdings(Vec<Key>),
    }
    pub enum Reading {
        Health { open_fills: u64, in_doubt: Vec<FillId>, resting_offers: u64 },
        Balances(Vec<Holding>), Fate(Fate), OpenOrders(Vec<OpenOrder>),
        Book { sequence: u64, last: Option<Ref>, levels: Vec<(u64, u64)> },
        Match { opened: bool }, Holdings(Vec<(Holding, u64)>),
    }
    #[derive(Copy)] pub struct Holding { pub free: u64, pub escrowed: u64, pub sequence: u64, pub height: u64 }
    #[derive(Copy)]
    pub enum Reason {
        BadSignature, Malformed, UnknownMarket, WrongGroup, ZeroAmount, Overflow, InsufficientFunds, NotAuthorised,
        FeeTooHigh, TooLate, Expired, CancelledFirst, NothingToReplace, WouldTake, OfferGone, NotEnoughOffered,
        Contended, GroupUnreachable, FillAborted, TooManyOpen, AbortBudget, Overloaded, RateLimited, CatchingUp,
        SelfTrade, Superseded, TooManyOffers, InDoubt,
        Stopped, AlreadyFilled, UnusableAccount, DiskFull, BondNeeded, Unstamped, WrongOffer, RetryTooOld,
        Private, BadPass, KeyMayTrade,
        OffersNotGranted, FeeNotGranted, OverDailyLimit, TooSmall, StaleCitation, RefusedMeanwhile,
        MarketHalted, MarketDelisted, WrongMarket, HiddenCharacter, GrantEnded, UnknownClientId,
    }

    #[derive(Copy)] pub enum Flag { No, Yes, NoAt(u64), YesAt(u64) }
    pub struct Trade {
        pub leg: u16, pub market: u64, pub side: Side, pub price: u64, pub lots: u64,
        pub claimant: Party, pub offer: Party, pub offer_is_taker: Flag,
    }
    #[derive(Copy)] pub struct Party { pub order: Id, pub owner: Key }
    pub enum Message {
        Ack, Fill(FillId, Step), Top, Pair, Panel { fill: FillId, parties: Vec<u16>, step: PanelStep }, AskTop, FreshTop,
        Note, Appeals, GiveWay, Outlook, Upgraded, Place, Pins, Listing, Newcomer, Entries(Entries), Replies(Replies), Fired,
        SentUpTo, Lacking,
    }
    pub enum Step {
        Open(Open), Funded(Digest), Granted(Trades), Refused, Ready(Digest), GiveUp, Concede,
        Decided { terms: Option<Digest> }, Gathered, Certified,
    }
    pub struct Open { pub kind: Kind, pub legs: Legs }
    pub enum Kind { Partial, Whole, Match, Sweep(Box<Request>, Bytes<64>), Star(Box<Request>, Bytes<64>), Salted(Bytes<16>, Box<Kind>) }
    pub struct Leg { pub claimant: Party, pub limit: Limit, pub offers: Vec<Id>, escrowed_at: u64, post_only: bool }
    pub enum PanelStep { Prepare, Promise, Propose, Accepted((u64, u16), Option<Digest>), Outbid, Forget, Mark, Noted }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Terms {
    pub salt: Option<Bytes<16>>,
    pub fill: FillId,
    pub trades: Trades,
}

/// Comes before the salt of terms that have one, where others have their fill's home.
const SALTED: u16 = u16::MAX;

impl Serialize for Terms {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self.salt {
            Some(salt) => (SALTED, salt, self.fill, &self.trades).serialize(to),
            None => (self.fill, &self.trades).serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for Terms {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        struct Parts;
        impl<'de> serde::de::Visitor<'de> for Parts {
            type Value = Option<Terms>;
            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str("terms")
            }
            fn visit_seq<A: serde::de::SeqAccess<'de>>(
                self,
                mut parts: A,
            ) -> Result<Option<Terms>, A::Error> {
                let (salt, home) = match parts.next_element()? {
                    Some(SALTED) => (parts.next_element()?, parts.next_element()?),
                    home => (None, home),
                };
                Ok(home.zip(parts.next_element()?).map(|(home, (sequence, trades))| Terms {
                    salt,
                    fill: FillId { home, sequence },
                    trades,
                }))
            }
        }
        from.deserialize_tuple(4, Parts)?.ok_or_else(|| D::Error::custom("terms are cut short"))
    }
}

/// Trades, of which one that has the time of the one before is encoded without it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Trade>", into = "Vec<Trade>")]
pub struct Trades(pub Vec<Trade>);

impl From<Vec<Trade>> for Trades {
    fn from(mut all: Vec<Trade>) -> Self {
        let mut last = None;
        for flag in all.iter_mut().map(|it| &mut it.offer_is_taker) {
            last = flag.time().or(last);
            *flag = flag.at(last);
        }
        Self(all)
    }
}

impl From<Trades> for Vec<Trade> {
    fn from(Trades(mut all): Trades) -> Self {
        let mut last = None;
        for flag in all.iter_mut().map(|it| &mut it.offer_is_taker) {
            if std::mem::replace(&mut last, flag.time()) == flag.time() {
                *flag = flag.at(None);
            }
        }
        all
    }
}

impl std::ops::Deref for Trades {
    type Target = Vec<Trade>;
    fn deref(&self) -> &Vec<Trade> {
        &self.0
    }
}

impl std::ops::DerefMut for Trades {
    fn deref_mut(&mut self) -> &mut Vec<Trade> {
        &mut self.0
    }
}

impl Flag {
    pub fn time(self) -> Option<u64> {
        if let Self::NoAt(time) | Self::YesAt(time) = self { Some(time) } else { None }
    }

    fn at(self, time: Option<u64>) -> Self {
        if self.is_set() {
            time.map_or(Self::Yes, Self::YesAt)
        } else {
            time.map_or(Self::No, Self::NoAt)
        }
    }

    pub fn is_set(self) -> bool {
        matches!(self, Self::Yes | Self::YesAt(_))
    }
}

/// An Open's legs. An empty list before them says that the fill has the full panel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Legs {
    pub all: Vec<Leg>,
    pub full_panel: bool,
}

impl Serialize for Legs {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if self.full_panel {
            (&self.all[..0], &self.all).serialize(to)
        } else {
            self.all.serialize(to)
        }
    }
}

impl<'de> Deserialize<'de> for Legs {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        struct Lists;
        impl<'de> serde::de::Visitor<'de> for Lists {
            type Value = Legs;
            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str("legs")
            }
            fn visit_seq<A: serde::de::SeqAccess<'de>>(
                self,
                mut lists: A,
            ) -> Result<Legs, A::Error> {
                let first: Vec<Leg> = lists.next_element()?.unwrap_or_default();
                let full_panel = first.is_empty();
                let all =
                    if full_panel { lists.next_element()?.unwrap_or_default() } else { first };
                Ok(Legs { all, full_panel })
            }
        }
        from.deserialize_tuple(2, Lists)
    }
}

pub type Quorum = [(u8, Bytes<64>); 3];

impl Ref {
    /// Whether the record is countersigned, and so in no history.
    pub fn is_countersigned(self) -> bool {
        self.height >= 1 << 52
    }
}

impl Side {
    pub fn opposite(self) -> Self {
        if self == Self::Buy { Self::Sell } else { Self::Buy }
    }
}

impl Limit {
    /// Whether a trade is in this market, on this side, and at this price or a better one.
    pub fn allows(self, did: Self) -> bool {
        let within =
            if self.side == Side::Buy { did.price <= self.price } else { did.price >= self.price };
        (did.market, did.side) == (self.market, self.side) && within
    }
}

impl Genesis {
    pub fn asset(&self, group: u16) -> Option<&Asset> {
        self.assets.iter().chain(self.joining.as_deref()).nth(group.into())
    }

    /// A founding market, or the one whose terms `id` states (L1).
    pub fn market(&self, id: u64) -> Market {
        let field = |from: u32, bits: u32| id >> from & ((1 << bits) - 1);
        let step = |code: u64| code / 20 * 10u64.pow((code % 20) as u32);
        self.markets.get(id as usize).cloned().unwrap_or_else(|| Market {
            name: format!("id:{id}"),
            lot: step(field(0, 13)),
            tick: step(field(13, 13)),
            base: field(36, 12) as u16,
            quote: field(48, 12) as u16,
        })
    }

    /// The least that an end waits in `market`. A stated delay of 1 ms adds nothing, and 1,001 means the fence alone.
    pub fn cancel_delay(&self, market: u64) -> u64 {
        let stated = match self.markets.get(market as usize) {
            Some(terms) => self.cancel_delays.get(&terms.name).copied().unwrap_or_default(),
            None => market >> 26 & 1023,
        };
        if matches!(stated, 1 | 1001) { 0 } else { stated }
    }

    /// The group of the asset that `side` gives in `market`.
    pub fn payer(&self, market: u64, side: Side) -> u16 {
        let market = self.market(market);
        if side == Side::Buy { market.quote } else { market.base }
    }

    /// The atoms that the limit's side gives for its size at its price.
    pub fn cost(&self, limit: Limit) -> i128 {
        let market = self.market(limit.market);
        let each = match limit.side {
            Side::Buy => i128::from(limit.price) * i128::from(market.tick),
            Side::Sell => i128::from(market.lot),
        };
        each * i128::from(limit.lots)
    }
}

impl Trade {
    /// Each party, with what it did.
    pub fn sides(&self) -> [(Party, Limit); 2] {
        let did = |side| Limit { market: self.market, side, price: self.price, lots: self.lots };
        [(self.claimant, did(self.side)), (self.offer, did(self.side.opposite()))]
    }
}

impl Kind {
    pub fn is_sweep(&self) -> bool {
        match self {
            Self::Salted(_, kind) => kind.is_sweep(),
            kind => matches!(kind, Self::Sweep(..) | Self::Star(..)),
        }
    }
}

impl Record {
    /// The action that this record answers for good.
    pub fn answers(&self) -> Option<Id> {
        match self {
            Self::Escrowed { id, claiming: false, .. }
            | Self::Completed { id, .. }
            | Self::Refused { id, .. }
            | Self::Closed { cause: Cause::Cancel(id), .. }
            | Self::NothingToCancel { id, .. }
            | Self::Transferred { id, .. }
            | Self::Trickled { id, .. }
            | Self::Duplicate { id, .. }
            | Self::Acknowledged { id, .. }
            | Self::StopDone { id, .. } => Some(*id),
            Self::Reduced { id, .. } if id.admit_by > 0 => Some(*id),
            _ => None,
        }
    }

    /// The action that this record proves never ran.
    pub fn never_ran(&self) -> Option<Id> {
        match self {
            Self::Skipped { id, fate: Fate::Never }
            | Self::Reading {
                query: Query::Fate(id), reading: Reading::Fate(Fate::Never), ..
            } => Some(*id),
            _ => None,
        }
    }

    /// The fill and trades of a record that moves money.
    pub fn settlement(&self) -> Option<(FillId, &[Trade])> {
        match self {
            Self::Filled {
                stage: Stage::Certified | Stage::Share(Share { stage: WholeStage::Certified, .. }),
                ..
            } => None,
            Self::Filled { terms, .. } => Some((terms.fill, &terms.trades)),
            _ => None,
        }
    }

    /// Set if it repeats one account's trades of another record.
    pub fn share(&self) -> Option<&Share> {
        if let Self::Filled { stage: Stage::Share(share), .. } = self { Some(share) } else { None }
    }

    /// The trades that this record settles.
    pub fn settled_trades(&self) -> &[Trade] {
        self.settlement().map_or(&[], |(_, trades)| trades)
    }

    /// Whether the record belongs in this account's history.
    pub fn names(&self, key: Key) -> bool {
        match self {
            Self::Escrowed { owner, .. }
            | Self::Completed { owner, .. }
            | Self::Refused { owner, .. }
            | Self::Closed { owner, .. }
            | Self::NothingToCancel { owner, .. }
            | Self::Reduced { owner, .. }
            | Self::Acknowledged { owner, .. }
            | Self::StopDone { owner, .. }
            | Self::SwitchDone { owner, .. }
            | Self::Stopped { owner, under_way: Some(_), .. }
            | Self::Closing { owner, .. }
            | Self::Released { owner, .. }
            | Self::Bonded { owner, .. }
            | Self::Noted { owner, .. }
            | Self::Pooled { owner, .. }
            | Self::Trickled { from: owner, .. }
            | Self::Account { account: owner, .. } => *owner == key,
            Self::Transferred { from, to, .. } | Self::FeePaid { from, to, .. } => {
                *from == key || *to == key
            }
            Self::Filled { stage: Stage::Share(share), .. } => share.owner == key,
            Self::Filled { terms, .. } => {
                terms.trades.iter().any(|t| t.claimant.owner == key || t.offer.owner == key)
            }
            _ => false,
        }
    }
}
