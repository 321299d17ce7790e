//! The ledger's state. The rules that change it are in `orders`, `claims`, `settlement` and `feeds`.

pub(crate) mod dust;
mod exposure;
mod hold;
mod horizon;
mod markets;
mod memory;
pub(crate) mod names;
mod purge;
mod rivals;
pub(crate) mod snapshot;
mod stops;
mod taker;
mod waits;
mod work;

pub(crate) use exposure::{Exposure, Exposures, Subject, Undecideds};
pub(crate) use hold::Hold;
pub(crate) use markets::{Cross, Feed, NamedGrants, Shelter, Tie, Waiter};
pub(crate) use memory::{Bond, Ended};
pub(crate) use purge::{Placed, Purge};
pub(crate) use rivals::Turn;
pub(crate) use stops::{Serial, Signing};
pub(crate) use taker::{SideEffects, Taker};
pub(crate) use waits::{Arrival, UnfundedSweep, WaitingRequest, Waits};

use crate::accounts::usable::UsableKeys;
use crate::accounts::{AccountNo, Accounts};
use crate::book::offer::Slot;
use crate::book::offers::{Expiry, Offers};
use crate::bounds::Room;
use crate::members::Members;
use harbourline_commit::Engine;
use harbourline_types::{
    Account, ActionId, FillId, Genesis, GoneOffer, GroupId, Height, Market, MarketId, Millis,
    Opening, Rules, SEATS, Side,
};
use memory::Memory;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use work::{Backlog, ClaimWork};

/// What a group's ledger starts from.
#[derive(Clone)]
pub struct Origin {
    pub genesis: Arc<Genesis>,
    pub opening: Arc<Opening>,
    pub group: GroupId,
}

/// One group's ledger: the balances in its asset, and the offers that give it.
pub struct Exchange {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) group: GroupId,
    pub(crate) engine: Engine,
    pub(crate) accounts: Accounts,
    pub(crate) offers: Offers,
    pub(crate) memory: Memory,
    pub(crate) core: Core,
    /// The armed dead man's switches, by when they fire. It follows from the accounts.
    pub(crate) switches: BTreeSet<(Millis, AccountNo)>,
    pub(crate) scratch: Scratch,
    pub(crate) usable: UsableKeys,
    pub(crate) room: Room,
}

/// The state whose size follows the work in flight, and which a snapshot therefore copies.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Core {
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
    pub members: Members,
    pub sealing: harbourline_seal::Sealing,
    /// The rules of the last commit.
    pub rules: Rules,
    pub waits: Waits,
    /// For each arriving order, what it has done so far to its owner's other orders.
    pub effects: BTreeMap<ActionId, SideEffects>,
    /// The offers that expire up to here are in no book.
    pub withdrawn_through: Option<Expiry>,
    /// When the group will have paid for the young fills that switches ended (O8).
    pub haste_debt: Millis,
    pub backlogs: [Backlog; SEATS],
    /// A trader's iocs in a market that need further fills. Only the first claims (B2).
    pub continuing: BTreeMap<(AccountNo, MarketId), VecDeque<ActionId>>,
    /// The last account whose settings were cleared of stale changes.
    pub tidied: u32,
    pub horizon: horizon::Horizon,
    pub rivals: rivals::Rivals,
    pub named: NamedGrants,
    pub shelters: BTreeMap<MarketId, Shelter>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Timer {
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
pub(crate) struct Scratch {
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
    pub tape: crate::feeds::tape::Tape,
    /// As of when this commit first wanted them.
    pub exposures: Option<Exposures>,
    /// Markets whose other group has asked for our best price, and at which of its heights (S3).
    pub tops_wanted: BTreeMap<MarketId, Height>,
    pub claim_work: ClaimWork,
}

impl Exchange {
    /// Gives the ledger other room than [`Room::STANDARD`], for tests that fill it.
    pub fn set_room(&mut self, room: Room) {
        self.room = room;
    }

    /// A market that has already been checked against the genesis file.
    pub(crate) fn market(&self, market: MarketId) -> &Market {
        crate::money::known(&self.genesis, market)
    }

    /// The side of this group's offers in one of its markets, and the group with the other half.
    pub(crate) fn half(&self, market: MarketId) -> (Side, GroupId) {
        let Market { base, quote, .. } = *self.market(market);
        if base == self.group { (Side::Sell, quote) } else { (Side::Buy, base) }
    }

    /// Whether `market` exists and this group holds half of it.
    pub(crate) fn serves(&self, market: MarketId) -> bool {
        self.genesis.market(market).is_some_and(|m| m.base == self.group || m.quote == self.group)
    }

    /// The slot of an open offer of this group.
    pub(crate) fn slot_of(&self, order: &ActionId) -> Option<Slot> {
        (order.group == self.group).then(|| self.offers.find(&order.into()))?
    }
}
