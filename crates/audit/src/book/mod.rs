//! The audit's own books, which follow the moves that a keeper has recorded (D23).
//!
//! The keeper says when each entry arrives and takes effect, and how picks are cut into fills. A book here
//! says whether that was allowed, and works out every pick and ruling for itself.

mod format_7;
mod plain;
mod rulings;

pub use rulings::Untold;

use crate::violation::{Check, fault};
use harbourline_types::book::{Entry, Pick, Picks, Ruling, Sweeping, Ticket};
use harbourline_types::{ActionId, FillId, Lots, MarketId, Millis, Reason};

/// What an end must wait for (D10).
#[derive(Clone, Copy, Default)]
pub struct Wait {
    pub delayed_until: Millis,
    /// The first question that it came before, and when that lapses.
    pub fence: Option<(u64, Millis)>,
}

/// One taker's picks, each with its bid.
pub struct Bound {
    pub picks: Picks,
    pub bids: Vec<Bid>,
    /// Whether the taker wants all or none.
    pub is_whole: bool,
}

/// A sender's order, as the sender's history can be asked about it.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct Bid {
    pub id: ActionId,
    /// That of the entry which placed it.
    pub number: u64,
    pub may_rest: bool,
    pub has_picks: bool,
    /// The most that it may fill by itself.
    pub lots: Lots,
    pub expires_at: Option<Millis>,
}

/// A sweep's picks, each with its leg's position.
pub type SweptPicks = Vec<(u16, Pick)>;

/// A book under the rules of one format. Most methods stand for the move of the same name.
pub trait Rules: Send {
    fn begin_commit(&mut self, now: Millis, has_delay: bool);
    fn enter(&mut self, ticket: Ticket, entry: Entry, wait: Wait) -> Check;
    fn note_wait(&mut self, ticket: Ticket, holds: bool) -> Check;
    fn bar(&mut self, ticket: Ticket) -> Check;
    fn veto(&mut self, ticket: Ticket, _: Reason) -> Check {
        Err(fault!(Priority, "{ticket:?} is vetoed, which these rules do not allow"))
    }
    fn hear_time(&mut self, _: Millis) -> Check {
        Err(fault!(StaysFillable, "these rules go by the keeper's clock alone"))
    }
    fn release(&mut self, ticket: Ticket) -> Check;
    fn uncross(&mut self) -> Check;
    /// Makes the next `count` picks, which must have one taker.
    fn pick(&mut self, market: MarketId, count: u16) -> Check<Bound>;
    /// The fill of `picks` has ended, and has `settled` so many lots of each.
    fn end_picks(&mut self, picks: &Picks, settled: &[Lots]);
    /// The sweep that has just taken effect has made these picks.
    fn sweep(&mut self, picks: SweptPicks, own_offers: Vec<ActionId>) -> Check;
    fn end_sweep(&mut self, ticket: Ticket, has_settled: bool) -> Check<(Sweeping, SweptPicks)>;
    /// The sender has answered this question, which was asked no earlier than `asked_at`.
    fn hear(&mut self, question: u64, asked_at: Millis) -> Check;
    fn set_down(&mut self, why: Option<Reason>);

    /// The last question that the sender has answered.
    fn heard(&self) -> u64;
    fn down(&self) -> Option<Reason>;
    fn has(&self, order: &ActionId) -> bool;
    fn has_sweep(&self, fill: FillId) -> bool;
    /// The rulings on bids since the last call, and on any asks that have ended as self-trades.
    fn take_rulings(&mut self) -> Vec<(Bid, Ruling)>;

    /// Format 7 had no move for an end that begins to wait. This comes where one would have been.
    fn come_to_rest(&mut self) -> Check {
        Ok(())
    }

    /// The asks that format 7 has ended for bids that never rest, with those bids' entries.
    fn take_displaced(&mut self) -> Vec<(u64, ActionId)> {
        Vec::new()
    }
}

pub struct Book {
    pub rules: Box<dyn Rules>,
    pub open: crate::Map<FillId, Bound>,
    /// Picks that could make no fill, until they come back.
    pub unbound: std::collections::VecDeque<Picks>,
}

impl Book {
    pub fn new(has_one_line: bool) -> Book {
        let rules: Box<dyn Rules> = match has_one_line {
            true => Box::new(plain::Book::default()),
            false => Box::new(format_7::Book::default()),
        };
        Book { rules, open: Default::default(), unbound: Default::default() }
    }

    /// Whether it has yet to be told of the end of `fill`.
    pub fn awaits(&self, fill: FillId) -> bool {
        self.open.contains_key(&fill) || self.rules.has_sweep(fill)
    }
}
