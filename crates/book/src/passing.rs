//! Ends the offers of its owner's that an order meets (D8).
//!
//! The order goes on at once, and sets each such offer *aside*: no later order meets it, as in an instant
//! exchange. It ends only when the sender has heard of that, for two reasons:
//!
//! - A sweep takes longer to reach a book than any order, so it may have been read before the self-trade
//!   was sent. Until then it can still take the offer, as it could in the fence of a cancel.
//! - A sender that hears nothing answers a bid by itself (D18), and that answer must leave out no offer
//!   which the bid has ended (O10). The offer then comes back, as picked lots do.

use crate::order::Order;
use crate::orders::Slot;
use crate::{Book, Event, PATIENCE_MS, VISIT};
use harbourline_types::book::{Ending, Ruling, Ticket};
use harbourline_types::{Account, ActionId, CloseCause, Millis, Side};

impl Book {
    pub(crate) fn pass(&mut self, taker: &Order, slot: Slot) {
        self.state.looks += VISIT;
        self.trim_holds(slot, 0);
        self.orders.change(slot, |offer| (offer.is_aside, offer.was_passed) = (true, true));
        let offer = self.orders[slot];
        self.rule(&offer, Ruling::Aside);
        self.rule(taker, Ruling::Passed(offer.id));
    }

    pub(crate) fn is_aside(&self, side: Side, id: &ActionId) -> bool {
        self.orders.find(side, id).is_some_and(|slot| self.orders[slot].is_aside)
    }

    /// Until when a stop waits to learn what has ended its owner's offers, if any is aside. It is no longer
    /// than a fence, so that further orders cannot hold it up.
    pub(crate) fn wait_of_stop(&self, owner: (Side, Account)) -> Option<Millis> {
        self.orders.has_aside(owner).then(|| self.state.now.saturating_add(PATIENCE_MS))
    }

    /// The sender's word may come after the offer is back.
    pub(crate) fn end_passed(&mut self, ticket: Ticket, side: Side, offer: &ActionId) {
        let slot = self.find_live(side, offer).filter(|slot| self.orders[*slot].was_passed);
        slot.into_iter().for_each(|slot| self.close(slot, Ending::Closed(CloseCause::SelfTrade)));
        self.emit(Event::Done(ticket));
    }

    pub(crate) fn restore_passed(&mut self, ticket: Ticket, side: Side, offer: &ActionId) {
        if let Some(slot) = self.orders.find(side, offer) {
            self.orders.change(slot, |offer| offer.is_aside = false);
            self.state.waiting.wake_for_sweeps();
        }
        self.emit(Event::Done(ticket));
    }
}
