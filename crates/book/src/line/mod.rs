//! The one line in which entries wait (D10, D15).
//!
//! **Every entry runs whole, at one moment, and never before an entry ahead of it that touches the same offers.**
//!
//! Nothing is remembered of why an entry waits. A *scan* works that out from the book and the line, front to back,
//! and *marks* the lots that each waiter would use. So an entry only ever waits for those ahead of it.
//!
//! A new entry carries on the last scan. Anything else that may change its findings makes the line *stale*, and
//! nothing goes on until a new scan may begin, which is a few times in a commit.

mod early;
mod joining;
mod outlook;
mod rising;
mod scanning;
mod shadow;
mod switches;
mod yielding;

pub use switches::MOST_WARNINGS;

use crate::Wait;
use crate::order::Order;
use early::Early;
use harbourline_types::book::{Entry, Scope, Ticket};
use harbourline_types::{Account, ActionId, Lots, Millis, Reason, Side};
use rising::Rising;
use serde::{Deserialize, Serialize};
use shadow::{Shadow, Touch};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Whether an entry has the place of its arrival, as an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Turn {
    /// It keeps nobody waiting until its own wait is over.
    None,
    Kept,
    /// It has had to give that place up, so it may not take (D12).
    Lost,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Waiter {
    /// Of its arrival.
    number: u64,
    came_at: Millis,
    ticket: Ticket,
    entry: Entry,
    turn: Turn,
    wait: Wait,
    /// Whether the book was down when it came (D16).
    is_from_outage: bool,
    /// Since when its own wait has been over.
    placed_at: Option<Millis>,
    has_waited: bool,
    /// Whether it waits for an offer of its owner's to end, and whether it has done so (D8).
    is_yielding: bool,
    has_yielded: bool,
    /// The wait of the last end on the other side that counts for that.
    yields_to: Option<Wait>,
    /// As of the last scan.
    touch: Touch,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly all are entries")]
enum Arrival {
    Entry(Waiter),
    /// This fence and time have passed.
    Passed(Wait),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Line {
    /// What has yet to be looked at, in order.
    arrivals: VecDeque<Arrival>,
    rising: Option<Rising>,
    early: Early,
    /// The front of the line, which the scan has found must wait, and the rest.
    seen: VecDeque<Waiter>,
    unseen: VecDeque<Waiter>,
    /// What that front touches.
    shadow: Shadow,
    is_stale: bool,
    may_scan: bool,
    /// Whether a new scan may find that less must wait. Until then the last one errs on the safe side.
    is_rough: bool,
    /// When time alone makes it stale.
    stale_at: Option<Millis>,
    /// The entries here, the orders that they will create, and the numbers of the sweeps' tickets.
    count: usize,
    creates: BTreeSet<(Side, ActionId)>,
    sweeps: BTreeSet<u64>,
    /// By the owners of bids.
    warnings: BTreeMap<Account, switches::Warning>,
    /// The orders that are to place nothing.
    vetoes: BTreeMap<(Side, ActionId), Reason>,
    /// Each owner's last stop here.
    stops: BTreeMap<(Side, Account), (u64, Scope)>,
}

impl Waiter {
    fn is_sweep(&self) -> bool {
        matches!(self.entry, Entry::Sweep(_))
    }

    fn is_plain_order(&self) -> bool {
        matches!(self.entry, Entry::Place { .. })
    }
}

impl Line {
    pub fn len(&self) -> usize {
        self.count
    }

    /// Whether nothing may go on until the next scan is allowed.
    pub fn is_stuck(&self) -> bool {
        self.is_stale && !self.may_scan
    }

    pub fn is_stale(&self) -> bool {
        self.is_stale
    }

    pub fn has_work(&self) -> bool {
        self.is_stale
            || !self.unseen.is_empty()
            || self.early.has_ripe()
            || self.rising.map_or(!self.arrivals.is_empty(), |it| self.early.has_passed(it.until))
    }

    pub fn note_change(&mut self) {
        self.is_stale |= !self.seen.is_empty();
    }

    /// Notes a change that can only end waits.
    pub fn note_sooner(&mut self) {
        self.is_rough |= !self.seen.is_empty();
    }

    pub fn allow_scan(&mut self) {
        self.may_scan = true;
    }

    /// Also has a scan that errs on the safe side made again.
    pub fn refresh(&mut self) {
        self.may_scan = true;
        if std::mem::take(&mut self.is_rough) {
            self.note_change();
        }
    }

    pub fn next_timer(&self, now: Millis) -> Option<Millis> {
        let at_once = (self.is_stale || self.is_rough).then_some(now);
        [at_once, self.stale_at, self.early.next_timer()].into_iter().flatten().min()
    }

    pub fn pass_time(&mut self, now: Millis) {
        if self.stale_at.take_if(|time| *time <= now).is_some() {
            self.note_change();
        }
    }

    /// The ends that have waited for this join the line behind all that has arrived.
    pub fn pass(&mut self, passed: Wait) {
        self.pass_time(passed.until);
        if self.rising.is_some() || self.arrivals.is_empty() {
            self.early.pass(passed);
        }
        if self.rising.is_some() || !self.arrivals.is_empty() {
            self.arrivals.push_back(Arrival::Passed(passed));
        }
    }

    pub fn skip_delays(&mut self) {
        self.early.skip_delays(Side::Buy);
    }

    /// The scan drops it when it gets there.
    pub fn forget_sweep(&mut self, ticket: Ticket) {
        self.count -= usize::from(self.sweeps.remove(&ticket.number));
    }

    /// The lots of an offer that entries in the line may use.
    pub fn marked(&self, offer: &Order) -> Lots {
        if self.shadow.covers_whole(offer) { offer.unpicked() } else { offer.marked }
    }

    /// Marks an offer that comes to rest where a waiting order may want it.
    pub fn note_resting(&mut self, offer: &mut Order) {
        if self.shadow.reaches(offer) {
            offer.marked = offer.unpicked();
            self.shadow.add_maker(offer);
            self.is_rough = true;
        }
    }
}
