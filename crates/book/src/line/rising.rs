//! Takes a book down, and brings it up (D16, D17).
//!
//! All that has come to rest in an outage trades in its turn, once the book is up. An edit from that time has a turn
//! too, but may still be waiting for its fence or delay. If it would be in the cross, the book *rises*: it stays down
//! until that edit rests, and looks at nothing new meanwhile.

use super::{Turn, Waiter};
use crate::{Book, Event, Wait};
use harbourline_types::{Reason, Side};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Rising {
    pub until: Wait,
    /// What had passed when it began. What has come since is looked at as of then.
    from: Wait,
}

impl Book {
    pub(crate) fn go_down(&mut self, reason: Reason) {
        self.stop_rising();
        self.state.down = Some(reason);
    }

    pub(crate) fn begin_rising(&mut self) {
        let line = &self.state.line;
        let waits = line.seen.iter().chain(&line.unseen).filter(|it| self.would_be_in_cross(it));
        let later = |one: Wait, other: Wait| Wait {
            fence: one.fence.max(other.fence),
            until: one.until.max(other.until),
        };
        match waits.map(|it| it.wait).reduce(later).filter(|_| line.arrivals.is_empty()) {
            Some(until) => self.state.line.rising = Some(Rising { until, from: line.early.passed }),
            None => self.come_up(),
        }
    }

    pub(super) fn come_up(&mut self) {
        self.stop_rising();
        self.state.down = None;
        self.state.line.note_change();
        self.emit(Event::Up);
    }

    fn stop_rising(&mut self) {
        let line = &mut self.state.line;
        line.rising.take().inspect(|rising| line.early.passed = rising.from);
    }

    fn would_be_in_cross(&self, waiter: &Waiter) -> bool {
        let meets_best = |side: Side, price| {
            self.best(side.opposite()).is_some_and(|best| side.accepts(price, best))
        };
        let is_early = waiter.turn == Turn::Kept && waiter.placed_at.is_none();
        let new = waiter.entry.placing().filter(|_| is_early && waiter.is_from_outage);
        new.is_some_and(|new| meets_best(new.limit.side, new.limit.price))
            && self.best(Side::Buy).is_some_and(|bid| meets_best(Side::Buy, bid))
    }
}
