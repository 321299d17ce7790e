//! One market's order book. It ranks offers by price, then by when they came to rest, and picks
//! trades. It knows nothing of groups, escrow or fills: entries and the ends of picks go in, and
//! [`Event`]s come out. It is told the time, and equal inputs give equal events and equal bytes.
//!
//! Each call does a bounded amount of work, in this order of urgency:
//!
//! 1. the rest of an order that has met too many offers for one step, or of the crosses of an outage;
//! 2. the offers that cross (D16), unless an earlier order's wait is over;
//! 3. the entries whose wait is over, oldest first, and sweeps after all others;
//! 4. the entries that have arrived.
//!
//! What is left over makes the book [busy](Book::is_busy).

mod arriving;
mod dead;
mod ends;
pub mod fitting;
mod holders;
mod order;
mod orders;
mod passing;
mod reach;
mod saving;
mod sweeps;
mod taking;
mod ties;
mod uncrossing;
mod waiting;

pub use orders::Cell;
pub use saving::Saved;
pub use sweeps::Swept;

use arriving::Arrival;
use dead::Dead;
use harbourline_types::book::{Entry, Pick, Picks, Ruling, Ticket};
use harbourline_types::{Account, ActionId, MarketId, Millis, Reason, Side, Ticks, limits};
use orders::Orders;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use taking::Running;
use ties::Ties;
use waiting::Waiting;

/// The offers that an order meets in one step, so that its picks fit one fill.
const PORTION: usize = limits::MAX_TRADES;
/// Work is counted in looks at an offer. A visit, which picks, holds or ends one, costs this many.
const VISIT: usize = 16;
/// A call begins no further step once it has taken this many looks.
const CALL: usize = PORTION * VISIT;
/// The longest that an entry waits for later ones: as long as a fence may take.
const PATIENCE_MS: Millis = 2_000;

/// What an end waits for, besides earlier entries that concern its order. A sweep waits for that time
/// too, if it would end an offer of its owner's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    /// The fence that must have passed; 0 for none.
    pub fence: u64,
    /// The earliest time.
    pub until: Millis,
}

/// Something that the book has done. The caller acts on them in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// An entry now takes effect, or a large order goes on. What it does follows.
    Released(Ticket),
    /// Picks of one taker, before its ruling. They are never empty, and fit one fill. Each lot must
    /// be given to [`Book::picks_ended`] once.
    Picked(Picks),
    /// Of an order on this side.
    Ruled(Side, ActionId, Ruling),
    /// The entry has had all its picks and rulings. Each entry but a sweep is done once.
    Done(Ticket),
    /// This order does not run as it arrives, or has let go of what it held and waits on.
    Waits { ticket: Ticket, order: ActionId, is_new: bool, holds: bool },
    /// Unless it is refused or dies, the sweep must be given to [`Book::sweep_ended`].
    Swept(Ticket, Swept),
    /// This sweep's picks have kept another order from offers that it would have had, for the first time.
    Hinders(Ticket),
    /// The book takes one step to clear a cross. What that does follows.
    Uncrosses,
}

#[derive(Clone, Debug)]
pub struct Book {
    orders: Orders,
    state: State,
}

/// All but the orders that rest.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct State {
    market: MarketId,
    now: Millis,
    /// The last that has passed.
    fence: u64,
    down: Option<Reason>,
    /// When a bid last ran while the book was up. None that follows counts as earlier, though its date may be.
    last_bid_at: Millis,
    has_delay: bool,
    /// The last number given to an arrival or as a rank.
    numbered: u64,
    /// The entries that have yet to be looked at.
    arrivals: VecDeque<Arrival>,
    running: Option<Running>,
    waiting: Waiting,
    dead: Dead,
    ties: Ties,
    /// A time, and the offers that each owner's large foks have met at that.
    foks: (Millis, BTreeMap<Account, usize>),
    events: VecDeque<Event>,
    /// Those that the caller has yet to count.
    looks: usize,
}

impl Book {
    pub fn new(market: MarketId) -> Book {
        let state = State {
            market,
            now: 0,
            fence: 0,
            down: None,
            last_bid_at: 0,
            has_delay: false,
            numbered: 0,
            arrivals: VecDeque::new(),
            running: None,
            waiting: Waiting::default(),
            dead: Dead::default(),
            ties: Ties::default(),
            foks: Default::default(),
            events: VecDeque::new(),
            looks: 0,
        };
        Book { orders: Orders::default(), state }
    }

    /// Says whether the market has a delay for cancels. It comes before the first entry.
    pub fn set_delayed(&mut self, has_delay: bool) {
        self.state.has_delay = has_delay;
    }

    /// Runs `entry`, or has it wait. One that is nonsense changes nothing, and is done at once.
    pub fn enter(&mut self, ticket: Ticket, entry: &Entry, wait: Wait, now: Millis) {
        self.state.arrivals.push_back(Arrival::new(ticket, entry.clone(), wait));
        self.work(now);
    }

    /// Some picks have ended. The lots that are not among `settled` go back to their orders. A busy
    /// book goes no further for that, so it may be told when its caller has no room for more work.
    pub fn picks_ended(&mut self, picks: &Picks, settled: &[Pick], now: Millis) {
        let was_busy = self.is_busy();
        self.give_back(picks, settled);
        if !was_busy {
            self.work(now);
        }
    }

    /// Ends a sweep, whether it has picked or still waits. If it has settled, so end the offers of its
    /// owner's that it passed. Otherwise its lots go back.
    pub fn sweep_ended(&mut self, ticket: Ticket, has_settled: bool, now: Millis) {
        self.state.now = self.state.now.max(now);
        self.end_sweep(ticket, has_settled);
        self.work(now);
    }

    /// Goes on with what is left over, and runs the entries that need wait no longer, with fences up
    /// to `fence` passed.
    pub fn advance(&mut self, fence: u64, now: Millis) {
        self.state.fence = self.state.fence.max(fence);
        self.work(now);
    }

    /// While there is a `reason`, nothing is picked, and an order that cannot rest is refused for it.
    /// No plain order waits meanwhile, since its group may have answered it as saved (D18).
    pub fn set_down(&mut self, reason: Option<Reason>, now: Millis) {
        self.state.down = reason;
        self.state.waiting.wake_for_sweeps();
        if reason.is_some() {
            self.state.waiting.wake_plain_orders();
        }
        self.work(now);
    }

    /// The next thing that the calls above have done.
    pub fn poll(&mut self) -> Option<Event> {
        self.state.events.pop_front()
    }

    /// The best price at which lots are on offer. While the book is busy, that offer may be dead.
    pub fn best(&self, side: Side) -> Option<Ticks> {
        self.orders.best(side).map(|slot| self.orders[slot].price)
    }

    /// Whether [`Book::advance`] has more to do at once. Entries that come meanwhile wait for that.
    pub fn is_busy(&self) -> bool {
        self.state.running.is_some()
            || self.state.waiting.has_due()
            || !self.state.arrivals.is_empty()
            || self.dead_top().is_some()
            || self.crossing().is_some()
            || self.first_parked().is_some()
            || self.next_to_hold().is_some()
    }

    /// The work done since this was last asked, in offers visited (D24).
    pub fn take_visits(&mut self) -> usize {
        let visits = self.state.looks / VISIT;
        self.state.looks %= VISIT;
        visits
    }

    /// The orders of one side that the book holds, dead ones included.
    pub fn offers(&self, side: Side) -> usize {
        self.orders.count(side)
    }

    /// The entries that have come, and have yet to take effect.
    pub fn waiters(&self) -> usize {
        self.state.waiting.len() + self.state.arrivals.len()
    }

    /// When [`Book::advance`] or [`Book::close_dead`] would next do something, with no further fence
    /// passed.
    pub fn next_timer(&self) -> Option<Millis> {
        let at_once = (self.is_busy() || self.state.dead.has_passes()).then_some(self.state.now);
        let expiry = self.orders.first_expiry().map(|(time, _)| time);
        [at_once, expiry, self.state.waiting.next_timer()].into_iter().flatten().min()
    }

    fn work(&mut self, now: Millis) {
        self.state.now = self.state.now.max(now);
        self.state.waiting.wake(self.state.fence, self.state.now);
        let most = self.state.looks + CALL;
        while self.state.looks < most && self.step() {}
    }

    /// Does the most urgent thing, and says whether there was any.
    fn step(&mut self) -> bool {
        if let Some(slot) = self.dead_top() {
            self.withdraw(slot);
        } else if let Some(running) = self.state.running.take() {
            self.emit(Event::Released(running.ticket));
            self.run(running);
        } else if let Some(number) = self.next_to_hold() {
            self.hold_late(number);
        } else if self.first_parked().is_some() || self.has_cross_first() {
            self.uncross();
        } else if let Some(number) = self.state.waiting.pop_due() {
            self.review(number);
        } else if let Some(arrival) = self.state.arrivals.pop_front() {
            self.admit(arrival);
        } else {
            return false;
        }
        true
    }

    fn next_number(&mut self) -> u64 {
        self.state.numbered += 1;
        self.state.numbered
    }

    fn emit(&mut self, event: Event) {
        self.state.events.push_back(event);
    }

    fn rule(&mut self, order: &order::Order, ruling: Ruling) {
        self.emit(Event::Ruled(order.side, order.id, ruling));
    }
}
