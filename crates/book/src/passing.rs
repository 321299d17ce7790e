//! Ends the offers of its owner's that an order meets (D8).
//!
//! The order goes on at once, and sets each such offer *aside*. That ends no sooner than a cancel could, and
//! only once the sender has heard of it:
//!
//! - A sweep takes longer to reach a book than any order, so it may have been read before the self-trade
//!   was sent. It can still take the offer. No other order does, as in an instant exchange, unless the
//!   market has a delay, which promises every taker that long.
//! - A sender that hears nothing answers a bid by itself (D18), and that answer must leave out no offer
//!   which the bid has ended (O10). The offer then comes back, as picked lots do.

use crate::order::Order;
use crate::orders::{Slot, place};
use crate::waiting::Subject;
use crate::{Book, Event, PATIENCE_MS, PORTION, VISIT};
use harbourline_types::book::{Ending, Ruling, Ticket};
use harbourline_types::{Account, ActionId, CloseCause, Millis, Side};

impl Book {
    /// The offer `stays` for others only if an arriving order has passed it. In a cross, some that rest
    /// would have the first right to it.
    pub(crate) fn pass(&mut self, taker: &Order, slot: Slot, stays: bool) {
        self.state.looks += VISIT;
        if !stays {
            self.trim_holds(slot, 0);
        }
        self.orders.change(slot, |offer| {
            (offer.is_aside, offer.was_passed, offer.stays) = (true, true, stays)
        });
        let offer = self.orders[slot];
        self.rule(&offer, Ruling::Aside);
        self.rule(taker, Ruling::Passed(offer.id));
    }

    /// Whether `order` may take lots of `offer` that are free, whether or not it is aside.
    pub(crate) fn may_meet(&self, order: &Order, offer: &Order) -> bool {
        !offer.is_aside || offer.owner != order.owner && (offer.stays || order.is_sweep())
    }

    /// The offers that `order` may meet, best first. It looks past a portion of others that are aside.
    pub(crate) fn offers_for(&self, order: &Order) -> impl Iterator<Item = Slot> {
        let (side, mut passed) = (order.side.opposite(), 0);
        let aside = self.orders.aside(side).take_while(move |slot| {
            passed += usize::from(!self.may_meet(order, &self.orders[*slot]));
            passed <= PORTION && (self.state.has_delay || order.is_sweep())
        });
        let mut aside = aside.filter(|slot| self.may_meet(order, &self.orders[*slot])).peekable();
        let mut queue = self.orders.queue(side).peekable();
        std::iter::from_fn(move || {
            let is_ahead = |slot: &Slot| {
                queue
                    .peek()
                    .is_none_or(|next| place(&self.orders[*slot]) < place(&self.orders[*next]))
            };
            aside.next_if(is_ahead).or_else(|| queue.next())
        })
    }

    pub(crate) fn is_aside(&self, side: Side, id: &ActionId) -> bool {
        let offer = self.orders.find(side, id).map(|slot| &self.orders[slot]);
        offer.is_some_and(|offer| offer.is_aside && !self.is_dead(offer))
    }

    /// Until when a stop waits to learn what has ended its owner's offers, if any is aside. It is no longer
    /// than a fence, so that further orders cannot hold it up.
    pub(crate) fn wait_of_stop(&self, owner: (Side, Account)) -> Option<Millis> {
        self.orders.has_aside(owner).then(|| self.state.now.saturating_add(PATIENCE_MS))
    }

    /// The sender's word waits while the offer is aside, so this ends only one that has come back.
    pub(crate) fn end_passed(&mut self, ticket: Ticket, side: Side, offer: &ActionId) {
        let slot = self.find_live(side, offer).filter(|slot| self.orders[*slot].was_passed);
        slot.into_iter().for_each(|slot| self.close(slot, Ending::Closed(CloseCause::SelfTrade)));
        self.emit(Event::Done(ticket));
    }

    pub(crate) fn restore_passed(&mut self, ticket: Ticket, side: Side, offer: &ActionId) {
        if self.state.waiting.has(Subject::Displaces(side, *offer)) {
            return self.end_passed(ticket, side, offer);
        } else if let Some(slot) = self.orders.find(side, offer) {
            self.orders.change(slot, |offer| offer.is_aside = false);
            self.state.waiting.wake_for_sweeps();
        }
        self.emit(Event::Done(ticket));
    }
}
