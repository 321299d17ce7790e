//! What an edit counts of the order that it replaces (O3, D12).
//!
//! A book sizes an edit by what it has picked, so that no order falls between the two offers. But picks
//! can come back. So an edit is answered only once no fill holds the orders before it, and its answer counts
//! what they have traded. If that is less than its book counted, it has been placed too small, and it ends.
//!
//! It does not wait for a fill in doubt. So a count has two parts, what has traded and what still may, and both
//! pass down a chain of edits. No edit stays in the book unless the second is 0.

use crate::exchange::Exchange;
use crate::offers::{Offer, Slot};
use crate::tables::Key;
use harbourline_types::{ActionId, CloseCause, Lots, Output, Reason, Replaced};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The edit that has replaced each order which is still closing. It may be placed or not.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Heirs(BTreeMap<Key, Key>);

impl Heirs {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// What the orders before an order have traded, and what undecided fills may add to that.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Count {
    pub traded: Lots,
    pub in_doubt: Lots,
}

impl Count {
    /// What an edit of `order` is told, if that has `filled` so much and has so much `reserved`.
    pub fn with(self, order: ActionId, (filled, reserved): (Lots, Lots), counts: bool) -> Replaced {
        let (counted, in_doubt) =
            if counts { (self.traded + filled, self.in_doubt) } else { (0, 0) };
        Replaced { order, filled, reserved: reserved + in_doubt, counted }
    }
}

impl Exchange {
    /// An order's row keeps its book's count until it is answered, though it may have learnt the true one.
    pub(super) fn count_before(&self, order: &Offer) -> Count {
        let arrival = self.offers.find(&order.key).and_then(|slot| self.trading.arrivals.get(slot));
        match arrival.and_then(|it| it.effects.replaced.filter(|_| it.effects.is_short)) {
            Some(learnt) => Count { traded: learnt.counted, in_doubt: learnt.reserved },
            None => Count {
                traded: order.activity().counted,
                in_doubt: order.activity().count_in_doubt,
            },
        }
    }

    /// What a closed order has traded, as the edit that replaced it tells that.
    pub(super) fn count_of(&self, old: &Offer, counts: bool) -> Replaced {
        let (order, activity) = (old.key.id(self.cx.group), old.activity());
        self.count_before(old).with(order, (activity.filled, activity.reserved), counts)
    }

    /// Whether an order's own answer waits for the order that it has replaced.
    pub(crate) fn awaits_count(&self, slot: Slot) -> bool {
        self.trading.arrivals.get(slot).is_some_and(|arrival| arrival.awaits_count)
    }

    /// Has the edit `heir` wait for the end of `old`, and says whether that is still to come.
    pub(super) fn await_count(&mut self, old: Key, heir: Key) -> bool {
        let is_closing = self.offers.find(&old).is_some_and(|slot| !self.is_in_doubt(slot));
        self.trading.heirs.0.extend(is_closing.then_some((old, heir)));
        is_closing
    }

    fn is_in_doubt(&self, slot: Slot) -> bool {
        let holders = &self.offers[slot].activity().holders;
        !self.awaits_count(slot)
            && (self.upgrade.is_closing() || self.cx.engine.is_any_in_doubt(holders))
    }

    /// No edit waits for a fill that is in doubt, or that an upgrade will carry over.
    pub(crate) fn give_up_counts(&mut self, out: &mut Output) {
        let has_doubts = || self.upgrade.is_closing() || !self.cx.engine.in_doubt().is_empty();
        if self.trading.heirs.is_empty() || !has_doubts() {
            return;
        }
        for old in Vec::from_iter(self.trading.heirs.0.keys().copied()) {
            if let Some(slot) = self.offers.find(&old).filter(|slot| self.is_in_doubt(*slot)) {
                self.pass_count(&self.offers[slot].clone(), out);
            }
        }
        self.follow_through(out);
    }

    /// Goes on with the edit that has replaced `old`, if any has.
    pub(crate) fn pass_count(&mut self, old: &Offer, out: &mut Output) {
        let Some(heir) = self.trading.heirs.0.remove(&old.key) else { return };
        match self.offers.find(&heir) {
            Some(slot) => {
                let count = self.count_of(old, self.offers[slot].activity().counted > 0);
                self.recount(slot, count, out)
            }
            None => self.conclude_edit(heir, Some(old), out),
        }
    }

    /// Gives an edit that has been placed the `count` that its answer will state.
    pub(super) fn recount(&mut self, slot: Slot, count: Replaced, out: &mut Output) {
        let is_short = count.counted < self.offers[slot].activity().counted;
        let Some(arrival) = self.trading.arrivals.get_mut(slot) else { return };
        (arrival.effects.replaced, arrival.awaits_count) = (Some(count), false);
        if is_short {
            arrival.effects.is_short = true;
            arrival.failure.get_or_insert(Reason::Contended);
            self.end_offer(slot, CloseCause::Contended, out);
        }
        self.offers.stir(slot);
    }
}
