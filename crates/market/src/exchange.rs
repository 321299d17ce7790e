//! The ledger's state, and the course of one commit.

use crate::accounts::{AccountNo, Accounts};
use crate::ahead::Ahead;
use crate::bounds::CLOSES_PER_COMMIT;
use crate::budget::Source;
use crate::cancel_all::Purge;
use crate::depth::Feed;
use crate::gone::NamedGrants;
use crate::handover::Succession;
use crate::hold::Hold;
use crate::matching::Cross;
use crate::memory::Memory;
use crate::offer::Slot;
use crate::offers::Offers;
use crate::shelter::Shelter;
use crate::short::Mark;
use crate::snapshot::{self, Parts};
use crate::taker::Taker;
use harbourline_commit::Engine;
use harbourline_types::{
    Account, ActionId, Bytes, FillId, Genesis, GoneOffer, GroupId, Input, Machine, Market,
    MarketId, Millis, Opening, Output, Query, Read, Reason, Seat, Side, codec::DecodeError,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// Room made for a commit's records. Guesses: a request and its account's change, with a share
/// of the fills; and an action's answer.
const RECORDS_PER_INPUT: usize = 4;
const RECORDS_PER_ACTION: usize = 1;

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
    pub(crate) revised: Option<Revised>,
    /// The armed dead man's switches, by when they fire. It follows from the accounts.
    pub(crate) switches: BTreeSet<(Millis, AccountNo)>,
    pub(crate) scratch: Scratch,
}

/// The state whose size follows the work in flight, and which a snapshot therefore copies.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Core {
    /// The time of the last commit.
    pub now: Millis,
    pub holds: BTreeMap<FillId, Hold>,
    pub takers: BTreeMap<ActionId, Box<Taker>>,
    /// Cancels and cancel-alls that have no answer yet, each cancel with its order.
    pub waiting: BTreeMap<ActionId, Option<ActionId>>,
    /// For an order, the cancels that its end will leave with nothing to cancel.
    pub watchers: BTreeMap<ActionId, Vec<(ActionId, Account)>>,
    pub purges: BTreeMap<AccountNo, Vec<Purge>>,
    /// Claims that wait for dead offers to be cleared from their market, in order of arrival.
    pub deferred: BTreeMap<MarketId, VecDeque<FillId>>,
    pub crosses: BTreeMap<MarketId, Cross>,
    pub feeds: BTreeMap<MarketId, Feed>,
    pub timers: BTreeSet<(Millis, Timer)>,
    /// When each broker's aborts will be paid off (C6).
    pub debts: BTreeMap<Source, Millis>,
    pub succession: Succession,
}

/// The state of the rules that hold from the log's first [`Input::Revise`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Revised {
    /// The place of the first record after it.
    pub since: Mark,
    pub named: NamedGrants,
    pub shelters: BTreeMap<MarketId, Shelter>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Timer {
    /// Something in the market was put off: a top, a match, a delta or a waiter.
    Market(MarketId),
    /// A claim has queued for as long as it may (C3).
    WaitOver(FillId),
    /// An order that died tries again (C5).
    Retry(ActionId),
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
}

impl Exchange {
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

    fn take_input(&mut self, seat: Seat, input: &Input, ahead: &mut Ahead, out: &mut Output) {
        match input {
            Input::Request { request, broker } => self.admit(request, (seat, *broker), ahead, out),
            Input::Stream(extract) => self.engine.receive(extract, out),
            Input::Read(read) => self.read(read, out),
            Input::Match(hint) => self.take_hint(hint, out),
            Input::Approval(approval) => {
                self.core.succession.approve(&self.genesis, self.group, approval);
            }
            Input::Revise => {
                let since = Mark::next(out);
                let (named, shelters) = Default::default();
                self.revised.get_or_insert(Revised { since, named, shelters });
            }
        }
    }

    /// Follows the last step through: fills first, then the offers that they freed or used up,
    /// and only then the claims that wait on those offers.
    pub(crate) fn follow_through(&mut self, out: &mut Output) {
        loop {
            if let Some(event) = self.engine.poll() {
                self.take_event(event, out);
            } else if let Some(slot) = self.scratch.stirred.pop_front() {
                self.revisit(slot, out);
            } else if let Some(fill) = self.scratch.woken.pop_front() {
                self.serve(fill, out);
            } else {
                return;
            }
        }
    }

    fn fire_timers(&mut self, out: &mut Output) {
        while let Some(&(due, timer)) = self.core.timers.first()
            && due <= self.core.now
        {
            self.core.timers.pop_first();
            match timer {
                Timer::Market(market) => _ = self.offers.touched.insert(market),
                Timer::WaitOver(fill) => self.turn_down(fill, Reason::Contended, out),
                Timer::Retry(order) => self.attempt(order, out),
            }
            self.follow_through(out);
        }
    }

    /// Matches, tops and deltas go last, so that each covers the whole commit.
    fn tend_markets(&mut self, out: &mut Output) {
        for market in self.offers.touched.clone() {
            self.match_if_due(market, out);
            self.follow_through(out);
        }
        for market in std::mem::take(&mut self.offers.touched) {
            self.tell_top(market);
            self.publish_if_due(market, out);
        }
        self.scratch.claimed.clear();
    }
}

impl Machine for Exchange {
    type Origin = Origin;

    fn new(origin: &Origin) -> Exchange {
        Parts::new(origin).assemble(origin)
    }

    fn apply<'a>(&mut self, inputs: impl Iterator<Item = (Seat, &'a Input)>, out: &mut Output) {
        let inputs: Vec<_> = inputs.collect();
        let mut ahead = Ahead::new(self.group, inputs.iter().map(|(_, input)| *input));
        out.reserve(RECORDS_PER_INPUT * inputs.len() + RECORDS_PER_ACTION * ahead.actions());
        self.core.now = out.time();
        self.scratch.closes_left = CLOSES_PER_COMMIT;
        // Expiry comes before the inputs, since no input may use an offer whose time has passed.
        self.expire(out);
        self.serve_deferred(out);
        let mut balance_reads = Vec::new();
        for (seat, input) in inputs {
            match input {
                Input::Read(read @ Read { query: Query::Balances(_), .. }) => {
                    balance_reads.push(read)
                }
                _ => self.take_input(seat, input, &mut ahead, out),
            }
            self.follow_through(out);
        }
        self.engine.on_time(out);
        self.follow_through(out);
        self.fire_timers(out);
        self.fire_switches(out);
        self.continue_purges(out);
        self.serve_waiters(out);
        self.tend_markets(out);
        self.publish_gone(out);
        self.engine.end_commit(out);
        self.accounts.chain(out);
        // Only now does each account's sequence number cover its amounts.
        balance_reads.into_iter().for_each(|read| self.read(read, out));
        self.core.succession.conclude(out);
        self.memory.forget(self.core.now, self.genesis.timings.fate_retention_ms);
    }

    fn next_timer(&self) -> Option<Millis> {
        let behind = !self.core.deferred.is_empty() || self.is_purging();
        let due = [
            behind.then_some(self.core.now),
            self.engine.next_timer(),
            self.offers.next_expiry().map(|(time, _)| time),
            self.core.timers.first().map(|(time, _)| *time),
            self.switches.first().map(|(time, _)| *time),
        ];
        due.into_iter().flatten().min()
    }

    fn snapshot(&self) -> Box<dyn Iterator<Item = Bytes> + Send> {
        snapshot::freeze(self)
    }

    fn restore(origin: &Origin, chunks: &[Bytes]) -> Result<Exchange, DecodeError> {
        Ok(Parts::decode(origin, chunks)?.assemble(origin))
    }
}
