//! How an order is answered and ends, once it has left its book (O4, D9, D10). All that no fill holds
//! comes back at once, and its row stays until the rest is decided.

use crate::exchange::Exchange;
use crate::money;
use crate::offers::{Offer, Slot};
use crate::trading::errands::Purpose;
use harbourline_types::book::Entry;
use harbourline_types::{Atoms, CloseCause, Closed, Output, Party, Reason, Record};

impl Exchange {
    /// Ends an offer in its book, and then here. Says whether that is its first end.
    pub(crate) fn end_offer(&mut self, slot: Slot, cause: CloseCause, out: &mut Output) -> bool {
        let offer = &self.offers[slot];
        if !offer.is_closable() || offer.flags.is_cancelling() {
            return false;
        }
        let (owner, order) = (offer.owner, offer.key);
        let entry = Entry::End { market: offer.market, order: order.id(self.cx.group) };
        self.offers.update(slot, |offer| offer.flags.cancel());
        self.submit_for(entry, (owner, Purpose::Close { order, cause }), out);
        true
    }

    /// Ends an order that its book will pick no more, unless it has ended. It tells the book nothing.
    /// An order that never rests is answered when its fills end, and has no record of a close.
    pub(crate) fn close_order(&mut self, slot: Slot, cause: CloseCause, out: &mut Output) {
        if self.offers[slot].flags.never_rests() {
            self.end_taking(slot, Some(cause.reason()), out);
        } else if self.offers[slot].is_closable() {
            self.wind_down(slot, cause, out);
        }
    }

    /// The order takes no more on arrival. The first reason for that is the one that its answer gives.
    pub(super) fn end_taking(&mut self, slot: Slot, reason: Option<Reason>, out: &mut Output) {
        let arrival = self.trading.arrivals.get_mut(slot);
        if let Some(arrival) = arrival.filter(|arrival| !arrival.is_ruled) {
            (arrival.is_ruled, arrival.failure) = (true, reason.or(arrival.failure));
            self.review_order(slot, out);
        }
    }

    /// Answers or ends an order, if a ruling or the end of a fill has made that due.
    pub(crate) fn review_order(&mut self, slot: Slot, out: &mut Output) {
        let (offer, arrival) = (&self.offers[slot], self.trading.arrivals.get(slot));
        if let Some(cause) = offer.activity().closing {
            return self.wind_down(slot, cause, out);
        } else if arrival.is_some_and(|arrival| !arrival.is_over()) {
            return;
        }
        let left = offer.remaining();
        let is_short = arrival.is_some_and(|arrival| arrival.effects.is_short);
        let failure = arrival.and_then(|arrival| arrival.failure).filter(|_| left > 0 || is_short);
        if !offer.flags.never_rests() {
            if is_short && left > 0 {
                // It is answered as it closes.
                return;
            }
            self.complete_order(slot, left, failure.filter(|_| is_short), out);
            if left == 0 {
                self.retire(slot, out);
            }
        } else if offer.activity().reserved == 0 {
            self.finish_taker(slot, failure, out);
        }
    }

    /// Answers an order that never rests, and frees the rest of its escrow.
    fn finish_taker(&mut self, slot: Slot, failure: Option<Reason>, out: &mut Output) {
        // Its owner must not take it for one to try again (O8).
        let offer = &self.offers[slot];
        let is_stopped = self.purges.of(offer.owner).iter().any(|purge| purge.covers_offer(offer));
        let failure = failure.map(|reason| match reason {
            Reason::Contended | Reason::FillAborted | Reason::GroupUnreachable if is_stopped => {
                Reason::Stopped
            }
            _ => reason,
        });
        if let Some(reason) = failure.filter(|_| self.is_refusable(slot)) {
            return self.refuse_order(slot, reason, out);
        }
        self.accounts.unlock(self.offers[slot].owner, self.escrow_above_reserved(slot));
        self.complete_order(slot, 0, failure, out);
        self.retire(slot, out);
    }

    /// The escrow that closing an offer would free at once.
    pub(crate) fn escrow_above_reserved(&self, slot: Slot) -> Atoms {
        let offer = &self.offers[slot];
        let activity = offer.activity();
        let escrow =
            |lots| money::escrow(&self.cx.genesis, &offer.limit(lots), activity.fee.as_ref());
        escrow(offer.remaining()) - escrow(activity.reserved)
    }

    /// Gives the owner all that no fill holds.
    pub(crate) fn wind_down(&mut self, slot: Slot, cause: CloseCause, out: &mut Output) {
        let Party { order, owner } = self.party(slot);
        let offer = &self.offers[slot];
        self.accounts.unlock(offer.owner, self.escrow_above_reserved(slot));
        let activity = offer.activity();
        if activity.reserved > 0 || self.awaits_count(slot) {
            let released = offer.unreserved();
            if released > 0 || activity.closing.is_none() {
                out.push(Record::Closing { order, owner, cause, released });
            }
            return self.offers.update(slot, |offer| {
                let activity = offer.activity_mut();
                activity.closing = Some(cause);
                activity.released += released;
            });
        }
        let (filled, released) = (activity.filled, offer.lots - activity.filled);
        let claims = Some(activity.places);
        let reason = Some(cause.reason()).filter(|_| released > 0);
        self.complete_order(slot, 0, reason, out);
        let closed = Record::Closed(Closed { order, owner, cause, filled, released, claims });
        if let CloseCause::Cancel(id) = cause {
            self.actions.answer(&id, closed, 0, out);
        } else {
            out.push(closed);
        }
        self.retire(slot, out);
    }

    /// Removes an offer that has no escrow left but its bond.
    pub(crate) fn retire(&mut self, slot: Slot, out: &mut Output) {
        let offer = self.remove_offer(slot);
        self.actions.retire(self.cx.now, &offer);
        self.answer_watchers(&offer.key.id(self.cx.group), out);
        self.pass_count(&offer, out);
    }

    /// The same, but for its action, which has yet to end.
    pub(crate) fn remove_offer(&mut self, slot: Slot) -> Offer {
        let offer = self.offers.remove(slot);
        self.feeds.tape.offer_ended(offer.key.id(self.cx.group), &offer);
        if !offer.flags.never_rests() {
            self.feeds.list_gone(&self.cx, &offer);
            self.sender.unsent.forget(self.cx.half(offer.market), offer.receipt);
            self.accounts.unlock(offer.owner, offer.activity().bond);
            self.accounts.count_offer(offer.owner, -1);
        }
        offer
    }
}
