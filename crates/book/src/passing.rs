//! Ends the offers of its owner's that an order meets (D8).
//!
//! A sender that hears nothing refuses a bid that never rests (D18), and a refused order has changed
//! nothing (O10). So such a bid only sets its owner's asks aside. They end once the sender has heard of
//! them, and otherwise come back as picked lots do. Any other order ends them at once.

use crate::order::Order;
use crate::orders::Slot;
use crate::{Book, Event, VISIT};
use harbourline_types::book::{Ending, Ruling, Ticket};
use harbourline_types::{Account, ActionId, CloseCause, Millis, Side};

const STOP_WAITS_MS: Millis = 2_000;

impl Book {
    pub(crate) fn displace(&mut self, taker: &Order, slot: Slot) {
        let offer = self.orders[slot].id;
        if taker.side == Side::Sell || taker.rests() {
            self.close(slot, Ending::Closed(CloseCause::SelfTrade));
            return self.rule(taker, Ruling::Displaced(offer));
        }
        self.state.looks += VISIT;
        self.trim_holds(slot, 0);
        self.orders.change(slot, |ask| (ask.is_aside, ask.was_passed) = (true, true));
        self.state.aside.insert((taker.owner, slot));
        self.rule(taker, Ruling::Passed(offer));
    }

    pub(crate) fn is_aside(&self, side: Side, id: &ActionId) -> bool {
        self.orders.find(side, id).is_some_and(|slot| self.orders[slot].is_aside)
    }

    /// Until when a stop waits to learn what has ended its owner's asks, if any is aside. It is no longer
    /// than a fence, so that further bids cannot hold it up.
    pub(crate) fn wait_of_stop(&self, owner: Account) -> Option<Millis> {
        let mut aside = self.state.aside.range((owner, 0)..=(owner, Slot::MAX));
        aside.next().map(|_| self.state.now.saturating_add(STOP_WAITS_MS))
    }

    /// The sender's word may come after the ask is back.
    pub(crate) fn end_passed(&mut self, ticket: Ticket, ask: &ActionId) {
        let slot = self.find_live(Side::Sell, ask).filter(|slot| self.orders[*slot].was_passed);
        slot.into_iter().for_each(|slot| self.close(slot, Ending::Closed(CloseCause::SelfTrade)));
        self.emit(Event::Done(ticket));
    }

    pub(crate) fn restore_passed(&mut self, ticket: Ticket, ask: &ActionId) {
        if let Some(slot) = self.orders.find(Side::Sell, ask) {
            self.orders.change(slot, |ask| ask.is_aside = false);
            self.state.aside.remove(&(self.orders[slot].owner, slot));
            self.state.waiting.wake_for_sweeps();
        }
        self.emit(Event::Done(ticket));
    }
}
