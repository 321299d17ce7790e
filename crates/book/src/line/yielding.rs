//! Lets a maker move both its quotes past its own spread (D8).
//!
//! An order whose first offer is its owner's *yields*: it waits for the ends on that side, and keeps no other order
//! from the offers there meanwhile. The two edits go through different groups, so either may come first.
//!
//! A sender that is cut off ends bids by itself (D18). So an ask that is about to be refused for a bid, with no pick
//! for the sender to check, also yields for any fence that it has been given.

use super::outlook::Outlook;
use super::{Line, Turn, Waiter};
use crate::{Book, Wait};
use harbourline_types::TimeInForce;
use harbourline_types::book::{Entry, OTHER_QUOTE_MS};

impl Book {
    /// What an order would yield to. That is the last end that had come when it joined the line, or for an edit a
    /// little later. Later ends do not count, or such waits could follow one another without end.
    pub(super) fn last_end_for(&self, waiter: &mut Waiter) -> Wait {
        let until = waiter.came_at + if waiter.entry.is_end() { OTHER_QUOTE_MS } else { 0 };
        if self.state.now < until {
            return Wait { fence: 0, until };
        }
        let last_end = self.state.line.early.last[waiter.ticket.side.opposite() as usize];
        *waiter.yields_to.get_or_insert(last_end)
    }

    pub(super) fn wait_to_yield(
        &self,
        waiter: &Waiter,
        outlook: &Outlook,
        last_end: Wait,
    ) -> Option<Wait> {
        let Entry::Place { order, .. } = &waiter.entry else {
            return outlook.meets_own.then_some(last_end);
        };
        if outlook.meets_own {
            return Some(Wait { fence: waiter.wait.fence.max(last_end.fence), ..last_end });
        }
        let would_take = order.tif == TimeInForce::PostOnly && !outlook.marks.is_empty();
        (would_take && !self.state.line.early.has_passed(waiter.wait)).then_some(waiter.wait)
    }

    /// Has an order begin to yield, if it may, and says whether it does.
    pub(super) fn yields(&mut self, waiter: &mut Waiter, wait: Wait) -> bool {
        let (side, has_room) = (waiter.ticket.side, self.has_room());
        let Line { early, unseen, .. } = &mut self.state.line;
        // An end whose wait is over may have yet to run, behind this one.
        let is_over = early.has_passed(wait) && !early.has_ripe() && unseen.is_empty();
        if waiter.placed_at.is_none() || waiter.has_yielded || is_over || !has_room {
            return false;
        }
        early.insert((waiter.number, side), wait, None);
        (waiter.is_yielding, waiter.has_yielded) = (true, waiter.yields_to.is_some());
        if waiter.turn == Turn::Kept {
            waiter.turn = Turn::None;
        }
        self.tell_turn(waiter);
        true
    }

    /// Whether an order that yields still crosses any offer. If not, it need wait no longer.
    pub(super) fn would_meet_any(&self, waiter: &Waiter) -> bool {
        waiter.entry.placing().is_some_and(|new| {
            let best = self.best(new.limit.side.opposite());
            best.is_some_and(|best| new.limit.side.accepts(new.limit.price, best))
        })
    }
}
