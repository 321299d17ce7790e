//! Says from when an order counts in a cross, if it comes to rest while its book is down (D16).
//!
//! It must be ahead of all that is sent after its answer. But it may not go ahead of a trade that was made
//! without it. Only a bid that was answered as saved can be both, and then those trades are refused (D5).

use crate::order::Order;
use harbourline_types::book::{Entries, SAVED_AFTER_MS};
use harbourline_types::{Millis, Side};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Turns {
    /// When the book last ran an entry while it was up. An ask that rests later has had no answer by then.
    ran_at: Millis,
    /// When it last picked, or ran an order that cannot rest. One more bid could have changed what that got.
    traded_at: Millis,
    /// No bid that is yet to rest counts as earlier.
    last_bid_at: Millis,
    /// Whether the sender's bids have had their answers with no wait (D18).
    is_sender_alone: bool,
}

impl Turns {
    pub fn hear(&mut self, question: u64) {
        self.is_sender_alone = question == Entries::ALONE;
    }

    pub fn note_run(&mut self, now: Millis) {
        self.ran_at = now;
    }

    pub fn note_trade(&mut self, now: Millis) {
        self.traded_at = now;
    }

    /// A bid that may rest has run while the book was up.
    pub fn note_bid(&mut self, came_at: Millis) {
        self.last_bid_at = came_at.max(self.last_bid_at);
    }

    /// For an order that still has its date.
    pub fn give(&mut self, order: &Order, now: Millis) -> Millis {
        if order.side == Side::Buy && !self.is_sender_alone {
            self.note_bid(self.traded_at.min(order.since.saturating_add(SAVED_AFTER_MS)));
        }
        let earliest = if order.side == Side::Buy { self.last_bid_at } else { self.ran_at };
        order.since.clamp(earliest, now)
    }
}
