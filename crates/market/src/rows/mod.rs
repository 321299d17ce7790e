//! A ledger's state as plain rows, which one format writes and any later one reads (V3).
//!
//! So a row never changes and stays importable for good, and a new one goes at the end. Rows hold
//! only types whose encodings last.

mod export;
mod import;
mod orders;

pub(crate) use import::{are_rows, import};

use harbourline_commit::carried::{CarriedFill, StreamEnds};
use harbourline_types::{
    Account, ActionId, Atoms, Balance, CloseCause, Digest, Disclosure, Fee, FillId, Finished,
    GroupId, Handover, Height, KeyMark, Limit, Lots, MarketId, Member, Message, Millis, Note, Open,
    Party, PublicKey, RecordRef, Replaced, Replacement, Rights, SEATS, Seat, Totals,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Starts the first chunk of rows, and no chunk of a checkpoint.
pub const MAGIC: &[u8] = b"\xff\xffrows";

/// An account's place among the [`Row::Account`] rows, from 0.
pub type Holder = u32;
/// The session that signed a request, and one more than its sequence number. Zeros if it had none.
pub type Session = (u32, u64);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Row {
    /// The time of the last commit.
    Time(Millis),
    /// An account that has no row has just its opening balance.
    Account {
        account: Account,
        balance: Balance,
        open_orders: u32,
        tally: u64,
    },
    Settings(Box<SettingsRow>),
    Bond {
        action: ActionId,
        owner: Holder,
        amount: Atoms,
        until: Millis,
    },
    /// Tiny transfers that the payee's history has yet to show (O15).
    Pool {
        payee: Account,
        day: Millis,
        transfers: u64,
        amount: Atoms,
    },
    Offer(OfferRow),
    /// An action that is over. It is `late` if it ended at that time, after its admit-by time.
    Answer {
        answer: Answer,
        late: Option<Millis>,
    },
    /// An order that must not be funded, and until when it could arrive.
    Barred {
        order: Party,
        until: Millis,
    },
    /// When each of the last seconds with commits began.
    Horizon(Vec<Millis>),
    OpenId(Box<OpenIdRow>),
    /// The client id of an action that ended `at` this time. Only a retry shows the term of one from
    /// the last minute of format 2.
    EndedId {
        name: [u8; 16],
        action: [u8; 8],
        term: Option<Term>,
        answer: Answer,
        at: Millis,
    },
    IdLimits {
        known_from: Option<Millis>,
        cut_short_at: Option<Millis>,
    },
    Taker(Box<TakerRow>),
    Effects(Box<EffectsRow>),
    Hold(Box<HoldRow>),
    /// A cancel that waits for `order` to end, and will find nothing.
    Cancel {
        order: ActionId,
        cancel: Party,
    },
    Stop(Box<StopRow>),
    /// The last delta of a book (M4).
    Feed {
        market: MarketId,
        sequence: u64,
        last: Option<RecordRef>,
    },
    /// Bounds the admit-by times of the named claims that offers were granted to (M5).
    NamedUntil {
        offer: Option<ActionId>,
        time: Millis,
    },
    /// The latest time that was heard from a group.
    Clock {
        group: GroupId,
        time: Millis,
    },
    /// Only format 4 wrote this.
    ClocksSince(Height),
    Salt(Digest),
    /// This group's handovers, or another's that are pinned.
    Lineage(Vec<Handover>),
    Election(Box<ElectionRow>),
    Disclosure(Seat, Disclosure),
    Stream(StreamEnds),
    /// The next message to a group that it has not acknowledged.
    Unacknowledged(GroupId, Box<Message>),
    /// An undecided fill from format 4 or 5 (V7).
    Fill(Box<CarriedFill>),
    /// The number of the last fill that this group opened.
    LastFill(u64),
    /// The rights of a key in the [`Row::Settings`] before, and what it has transferred on which day.
    Rights {
        owner: Holder,
        key: PublicKey,
        rights: Box<Rights>,
        transferred: (u64, Atoms),
    },
    /// The latest time of a trade that was dated up to `ms` ahead of the commit that settled it (S5).
    Lead {
        market: MarketId,
        ms: Millis,
        latest: Millis,
    },
    /// As [`Row::Stop`], if its record has listed the fills that were under way.
    ListedStop(Box<StopRow>),
    /// Where and when the owner last withdrew its passes (A2).
    Withdrawal {
        owner: Holder,
        height: Height,
        time: Millis,
    },
    /// As [`Row::Offer`], if its `escrowed_at` is so many milliseconds after its receipt (M2).
    OfferAhead(Box<OfferRow>, u32),
    /// Where and when the owner revoked a key, or with none some key, and what it had transferred (O7).
    Revocation {
        owner: Holder,
        key: Option<Box<(PublicKey, (u64, Atoms))>>,
        height: Height,
        time: Millis,
    },
    Listing(harbourline_types::Listing),
    Motions(harbourline_types::Motions),
    Admissions(crate::Admissions),
    /// Client ids whose hashes start with these two bytes: seven more bytes of each, and its hour (O9).
    IdTraces(u16, Vec<[u8; 8]>),
    /// Client ids that may have been used. If they are yet to count, their orders ended `at` this time.
    IdRange {
        series: std::num::NonZeroU64,
        numbers: (u64, u64),
        at: Millis,
        is_coming: bool,
    },
    /// The candles of the market whose [`Row::Feed`] came before (M8).
    Charts(MarketId, Box<crate::feeds::charts::Charts>),
    /// When a session's switch fires, and its last request that set that (O18).
    SessionSwitch {
        owner: Holder,
        signer: PublicKey,
        through: Session,
        due: Millis,
    },
    /// What a key transferred against its daily limit in the hour that starts at this time (O7).
    Spent {
        owner: Holder,
        key: PublicKey,
        hour: Millis,
        amount: Atoms,
    },
    /// The order that a retry found under its client id (O9).
    Retry {
        id: ActionId,
        first: ActionId,
        owner: Account,
    },
    ClosedReserve(Holder),
    /// When a sweep of this group last traded in a market between two others (O9).
    Swept(MarketId, Millis),
    /// The granted key that signed an order whose row came before (O6).
    Signer(ActionId, KeyMark),
    /// An open fill, a case of the panel, or the like (V4).
    Protocol(Box<harbourline_commit::ProtocolRow>),
    Locks(Box<harbourline_seal::Dealt>),
    /// A newcomer that some founder has spoken for (L6).
    Proposed(Box<harbourline_types::Newcomer>),
    /// An ioc, fok or take, in fills that are undecided.
    Taking(harbourline_types::TimeInForce, Box<OfferRow>),
    /// Why an order that has no answer yet has not had all that it might have.
    Shortfall(ActionId, harbourline_types::Reason),
    /// The order that takes in the fill of the [`Row::Hold`] before, and has no answer yet.
    TakesIn(FillId, ActionId),
    /// In the rows of client ids that follow, orders have names of their own (O9).
    OrdersApart,
    /// An open replacement that has inherited a client id, and how many had it before (O9).
    Heir(Box<OpenIdRow>, u32),
    /// The owner's switch also covers the groups that have joined (L9).
    SwitchForAllAssets {
        owner: Holder,
        signer: Option<PublicKey>,
        armed_at: Millis,
        fired_at: Option<Millis>,
    },
    /// That founder has told of its firing, and maybe of its next setting.
    FiredIn {
        owner: Holder,
        founder: GroupId,
        from: Millis,
        until: Option<Millis>,
    },
    /// When the founders' word last fired it.
    Heeded(Holder, Millis),
    /// The lots that others have taken of an order that has no answer yet (D9).
    Made(ActionId, Lots),
    /// From format 7: an offer that is to end, since a sweep of its owner's had passed it and settled (D25).
    Passed(ActionId),
    /// That [`Row::Cancel`] is a reduction to this size, which waits to see what open fills leave (D11).
    Reduction {
        order: ActionId,
        reduction: Party,
        size: Lots,
    },
    /// The millionths of its signed fee that an order whose row came before does not pay (O2).
    Waived(ActionId, u32),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SettingsRow {
    pub owner: Holder,
    /// Those that may trade, with the default rights.
    pub keys: Vec<PublicKey>,
    pub viewers: Vec<PublicKey>,
    /// When the dead man's switch fires.
    pub switch: Option<Millis>,
    pub grants_owed_until: Millis,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OfferRow {
    pub id: ActionId,
    pub owner: Holder,
    /// As its receipt has it.
    pub limit: Limit,
    pub post_only: bool,
    /// Gives it its place at its price.
    pub receipt: RecordRef,
    pub escrowed_at: Millis,
    pub expires_at: Option<Millis>,
    pub session: Session,
    pub activity: Option<Box<ActivityRow>>,
}

/// What is reserved follows from the holds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ActivityRow {
    pub fee: Option<Fee>,
    pub bond: Atoms,
    pub filled: Lots,
    pub released: Lots,
    pub counted: Lots,
    pub places: u32,
    pub last_claim: Option<RecordRef>,
    pub arriving: Option<Vec<RecordRef>>,
    pub completed: Option<RecordRef>,
    pub closing: Option<CloseCause>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    pub id: ActionId,
    pub record: RecordRef,
    pub filled: Lots,
}

/// How long a client id outlasts its action (O9).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Term {
    Minute,
    Day,
    Ever,
}

/// The client id of an action that is not over.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OpenIdRow {
    /// A hash of the id and of whose it is.
    pub name: [u8; 16],
    /// A hash of the action.
    pub action: [u8; 8],
    pub term: Term,
    pub id: ActionId,
    pub text: Box<str>,
    pub bonded_until: Option<Millis>,
}

/// An order that never rests, in a fill that is undecided.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TakerRow {
    pub owner: Holder,
    pub open: Arc<Open>,
    pub staked: Vec<Lots>,
    pub fee: Option<Fee>,
    pub receipt: RecordRef,
    pub fill: FillId,
    pub attempts: u64,
    pub fills: Vec<RecordRef>,
    pub filled: Lots,
    pub answered: bool,
    pub session: Session,
}

/// What an arriving order has done so far to its owner's other orders (O10).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EffectsRow {
    pub order: ActionId,
    pub replaced: Option<Replaced>,
    pub own_offers: Vec<ActionId>,
    pub fills: u64,
    pub totals: Option<Totals>,
}

/// What the group holds for a fill that is undecided.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HoldRow {
    pub fill: FillId,
    pub open: Arc<Open>,
    pub reserved: Vec<(ActionId, Lots)>,
    /// The offers that close if it settles (O6).
    pub own: Vec<ActionId>,
    pub noted: Note,
}

/// A cancel-all or a fired switch that waits only for fills.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StopRow {
    pub owner: Holder,
    pub id: Option<ActionId>,
    pub market: Option<MarketId>,
    pub began: RecordRef,
    pub closed: u32,
    pub closing: Vec<ActionId>,
    pub takers: u32,
    pub session: Session,
    pub seen: Height,
    pub earlier: Vec<ActionId>,
    pub finished: Vec<Finished>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ElectionRow {
    pub sequences: [u64; SEATS],
    /// The seat to be filled, the seat that consents, and the candidate.
    pub consents: Vec<(Seat, Seat, Member)>,
    pub chosen: Option<Replacement>,
}
