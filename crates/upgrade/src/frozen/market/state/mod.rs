//! The ledger's state. The rules that change it are in `orders`, `claims`, `settlement` and `feeds`.

pub mod exposure;
pub mod hold;
pub mod horizon;
pub mod markets;
pub mod memory;
pub mod names;
pub mod purge;
pub mod rivals;
pub mod snapshot;
pub mod stops;
pub mod taker;
pub mod waits;
pub mod work;

pub use exposure::{Exposure, Exposures, Subject};
pub use harbourline_market::Origin;
pub use hold::Hold;
pub use markets::{Cross, Feed, NamedGrants, Shelter, Tie, Waiter};
pub use memory::{Bond, Ended};
pub use purge::Purge;
pub use rivals::Turn;
pub use taker::{SideEffects, Source, Taker};
pub use waits::{Arrival, UnfundedSweep, WaitingRequest, Waits};

use crate::frozen::commit::Engine;
use crate::frozen::market::accounts::usable::UsableKeys;
use crate::frozen::market::accounts::{AccountNo, Accounts};
use crate::frozen::market::book::offer::Slot;
use crate::frozen::market::book::offers::{Expiry, Offers};
use crate::frozen::market::bounds::Room;
use crate::frozen::market::members::Members;
use crate::frozen::market::tables::Mark;
use crate::frozen::version;
use harbourline_types::{
    Account, ActionId, FillId, Genesis, GoneOffer, GroupId, Height, Market, MarketId, Millis,
    Rules, SEATS, Side,
};
use memory::Memory;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use work::{Backlog, ClaimWork};

/// One group's ledger: the balances in its asset, and the offers that give it.
pub struct Exchange {
    pub genesis: Arc<Genesis>,
    pub group: GroupId,
    pub engine: Engine,
    pub accounts: Accounts,
    pub offers: Offers,
    pub memory: Memory,
    pub core: Core,
    pub revised: Option<Revised>,
    /// The armed dead man's switches, by when they fire. It follows from the accounts.
    pub switches: BTreeSet<(Millis, AccountNo)>,
    pub scratch: Scratch,
    pub usable: UsableKeys,
    pub room: Room,
}

/// The state whose size follows the work in flight, and which a snapshot therefore copies.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Core {
    /// The time of the last commit.
    pub now: Millis,
    pub holds: BTreeMap<FillId, Hold>,
    pub takers: BTreeMap<ActionId, Box<Taker>>,
    /// The actions that have no answer yet and hold no escrow, each cancel with its order.
    pub waiting: BTreeMap<ActionId, Option<ActionId>>,
    /// For an order, the cancels that its end will leave with nothing to cancel.
    pub watchers: BTreeMap<ActionId, Vec<(ActionId, Account)>>,
    pub purges: BTreeMap<AccountNo, Vec<Purge>>,
    /// Claims that wait for a commit with room for them, or for dead offers to be cleared from
    /// their market, in order of arrival.
    pub deferred: BTreeMap<MarketId, VecDeque<FillId>>,
    pub crosses: BTreeMap<MarketId, Cross>,
    pub feeds: BTreeMap<MarketId, Feed>,
    pub timers: BTreeSet<(Millis, Timer)>,
    /// When each broker's aborts will be paid off. Only the first rules keep this.
    pub debts: BTreeMap<Source, Millis>,
    pub members: Members,
    #[serde(deserialize_with = "version::added_in_2")]
    pub sealing: harbourline_seal::Sealing,
    /// The rules of the last commit.
    #[serde(deserialize_with = "version::added_in_2")]
    pub rules: Rules,
    #[serde(deserialize_with = "version::added_in_2")]
    pub waits: Waits,
    /// For each arriving order, what it has done so far to its owner's other orders.
    #[serde(deserialize_with = "version::added_in_2")]
    pub effects: BTreeMap<ActionId, SideEffects>,
    /// The offers that expire up to here are in no book.
    #[serde(deserialize_with = "version::added_in_2")]
    pub withdrawn_through: Option<Expiry>,
    /// When the group will have paid for the young fills that switches ended (O8).
    #[serde(deserialize_with = "version::added_in_2")]
    pub haste_debt: Millis,
    #[serde(deserialize_with = "version::added_in_2")]
    pub backlogs: [Backlog; SEATS],
    /// A trader's iocs in a market that need further fills. Only the first claims (B2).
    #[serde(deserialize_with = "version::added_in_2")]
    pub continuing: BTreeMap<(AccountNo, MarketId), VecDeque<ActionId>>,
    /// The last account whose settings were cleared of stale changes.
    #[serde(deserialize_with = "version::added_in_2")]
    pub tidied: u32,
    #[serde(deserialize_with = "version::added_in_2")]
    pub horizon: horizon::Horizon,
    #[serde(deserialize_with = "version::added_in_2")]
    pub rivals: rivals::Rivals,
}

/// The state of the rules that hold from the log's first [`Input::Revise`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Revised {
    /// The place of the first record after it.
    pub since: Mark,
    pub named: NamedGrants,
    pub shelters: BTreeMap<MarketId, Shelter>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Timer {
    /// Something in the market was put off: a top, a match, a delta or a waiter.
    Market(MarketId),
    /// A claim has queued for as long as it may (C3).
    WaitOver(FillId),
    /// An order that died tries again (C5), or one that waits may have its turn (B2, C8).
    Retry(ActionId),
    /// A stopped order's fill has had its grace (O8).
    Stop,
}

/// Work within one commit. None is left when it ends.
#[derive(Default)]
pub struct Scratch {
    /// Offers whose reservations or queue changed.
    pub stirred: VecDeque<Slot>,
    /// Queued claims that may now have an answer.
    pub woken: VecDeque<FillId>,
    /// Markets in which a claim was answered, so that a top can ride along.
    pub claimed: BTreeSet<MarketId>,
    /// How many more orders cancel-alls may close in this commit.
    pub closes_left: usize,
    /// The offers that this commit has ended.
    pub gone: Vec<GoneOffer>,
    /// As of when this commit first wanted them.
    pub exposures: Option<Exposures>,
    /// Markets whose other group has asked for our best price, and at which of its heights (S3).
    pub tops_wanted: BTreeMap<MarketId, Height>,
    pub claim_work: ClaimWork,
}

impl Exchange {
    /// Whether it has yet to apply a commit.
    pub fn is_unused(&self) -> bool {
        self.core.now == 0
    }

    /// A market that has already been checked against the genesis file.
    pub fn market(&self, market: MarketId) -> &Market {
        crate::frozen::market::money::known(&self.genesis, market)
    }

    /// The side of this group's offers in one of its markets, and the group with the other half.
    pub fn half(&self, market: MarketId) -> (Side, GroupId) {
        let Market { base, quote, .. } = *self.market(market);
        if base == self.group { (Side::Sell, quote) } else { (Side::Buy, base) }
    }

    /// Whether `market` exists and this group holds half of it.
    pub fn serves(&self, market: MarketId) -> bool {
        self.genesis.market(market).is_some_and(|m| m.base == self.group || m.quote == self.group)
    }

    /// The slot of an open offer of this group.
    pub fn slot_of(&self, order: &ActionId) -> Option<Slot> {
        (order.group == self.group).then(|| self.offers.find(&order.into()))?
    }
}
