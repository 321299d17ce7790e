//! Reads that go through a group's order, so that their answers are certified and current (R3).

use crate::{
    Account, ActionId, Atoms, ClientId, Digest, Fee, FillId, Handover, Height, Limit, Lots,
    MarketId, Millis, PublicKey, RecordRef, Ticks,
};
use serde::{Deserialize, Serialize};

/// A question for the group `id.group`. The asker picks `id.tag` at random, so an answer that
/// carries it is newer than the question.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    pub id: ActionId,
    pub query: Query,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Query {
    /// The group's state of health. The header gives its time.
    Health,
    /// Up to [`crate::limits::MAX_PAGE`] accounts.
    Balances(Vec<Account>),
    /// What has become of an action.
    Fate(ActionId),
    /// A page of an account's open orders, by ascending id.
    OpenOrders {
        owner: Account,
        after: Option<ActionId>,
        limit: u32,
    },
    /// The best levels of this group's half of a market that are worse than `after`.
    Book {
        market: MarketId,
        after: Option<Ticks>,
        levels: u32,
    },
    /// As `Balances`, with what shows whether several groups' answers belong together.
    Holdings(Vec<Account>),
    /// An account's open orders, with all that it takes to place them again.
    Orders {
        owner: Account,
        which: Which,
    },
    /// The other groups' handovers that this group has pinned, but for the lineages with these
    /// digests. It may list twice as many as there are groups.
    Handovers(Vec<Digest>),
    /// The digest of the header that this group's history has at a height.
    Header(Height),
    /// The keys with rights that an account has granted in this group, unless they have expired.
    Keys(Account),
    /// The keys with which a trader can seal its own requests (J8).
    Locks,
    /// The keys that may only read an account in this group. The answer is [`Reading::Keys`].
    ViewingKeys(Account),
    /// Up to what time the trades of one market, or of all, have settled in this group (S5).
    Watermark(Option<MarketId>),
    /// An account's keys in this group with their rights, also those that have expired (O7).
    Grants(Account),
    /// The group's markets that are not as the genesis file has them (L5).
    Listings,
    /// The group of the lowest number that has joined, but for these (L7).
    Newcomer(Vec<crate::GroupId>),
    /// Only a market's base group has these two.
    Candles(crate::CandlesQuery),
    Ticker(MarketId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reading {
    Health {
        open_fills: u64,
        in_doubt: Vec<FillId>,
        resting_offers: u64,
    },
    /// In the order asked.
    Balances(Vec<Balance>),
    Fate(Fate),
    OpenOrders(Vec<OpenOrder>),
    /// Best first. The deltas from `sequence + 1` on keep it current.
    Book {
        sequence: u64,
        /// The delta numbered `sequence`.
        last: Option<RecordRef>,
        levels: Vec<Level>,
    },
    /// Whether a [`crate::Match`] found a cross to clear.
    Match {
        opened: bool,
    },
    /// In the order asked.
    Holdings(Vec<Holding>),
    Orders(Vec<OrderDetail>),
    /// Whole lineages. A large answer is cut short, so ask again unless it is empty.
    Handovers(Vec<Vec<Handover>>),
    /// `None` if no two members hold that part of history.
    Header(Option<Digest>),
    Keys(Vec<PublicKey>),
    /// `None` for a moment after a founding or a handover, until the members have dealt them.
    Locks(Option<Box<crate::Locks>>),
    Watermark(crate::Watermark),
    Grants(Vec<crate::Grant>),
    Listings(Vec<crate::Listing>),
    Newcomer(Option<Box<crate::Joined>>),
    Candles(crate::Candles),
    Ticker(Box<crate::Ticker>),
}

/// What a record says in answer to a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadAnswer<'a> {
    pub id: ActionId,
    pub query: &'a Query,
    pub reading: &'a Reading,
    /// Undecided fills that may have happened, and that the reading leaves out (S2).
    pub in_doubt: &'a [FillId],
}

/// An account's balance in one group, and its tally there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    pub balance: Balance,
    /// Each trade that settles changes it. Over all of an account's groups, tallies sum to zero
    /// modulo 2^64 unless some fill shows in one group and not yet in another (S4).
    pub tally: u64,
}

/// An account's holdings in one group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Balance {
    pub free: Atoms,
    pub escrowed: Atoms,
    /// How many [`crate::AccountChange`] records the account has had.
    pub sequence: u64,
    /// The height of the last of them; 0 for none.
    pub height: Height,
}

/// What has become of an action.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// Not admitted so far. Until its admit-by time it still may be.
    NotYet,
    /// Its admit-by time has passed, and it was never admitted.
    Never,
    /// Too old for the ledger to know. The owner's history has it, if it was admitted.
    Forgotten,
    /// Admitted, and its answer waits on a fill. `in_doubt` if this group cannot learn the outcome.
    Pending { in_doubt: bool },
    /// `answer` is the record that answered it. `open` is set while an order rests.
    Answered { answer: RecordRef, filled: Lots, open: Option<Box<OpenOrder>> },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenOrder {
    pub id: ActionId,
    /// As its receipt has it.
    pub limit: Limit,
    pub filled: Lots,
    /// Held by fills that are not yet settled.
    pub reserved: Lots,
    pub expires_at: Option<Millis>,
    /// The last [`crate::Claimed`] record on this offer.
    pub last_claim: Option<RecordRef>,
}

/// The orders that [`Query::Orders`] asks for.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Which {
    /// By ascending id.
    Page {
        after: Option<ActionId>,
        limit: u32,
    },
    Id(ActionId),
    /// The one that the owner, or its trading key `signer`, gave this client id.
    Named {
        signer: Option<PublicKey>,
        client_id: Box<ClientId>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderDetail {
    pub open: OpenOrder,
    pub post_only: bool,
    pub fee: Option<Fee>,
    /// The time of its receipt.
    pub placed_at: Millis,
    /// What the orders that it replaced took off its signed size (O3).
    pub counted: Lots,
    pub client_id: Option<ClientId>,
}

/// The size that rests at one price.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Level {
    pub price: Ticks,
    /// Many offers together can pass 2^64 lots only if a lot costs nothing, which none does.
    pub lots: Lots,
}
