//! How an order is answered and ends, once it has left its book (O4, D9, D10).

use crate::accounts::AccountNo;
use crate::actions::{Stage, Verdict};
use crate::book::offer::Slot;
use crate::exchange::Exchange;
use crate::trading::errands::Purpose;
use harbourline_types::book::Entry;
use harbourline_types::{ActionId, CloseCause, MarketId, Output, Party, Reason};

impl Exchange {
    /// An offer's first cancel goes to its book. Any other waits for that end, as does the cancel of an
    /// order that never rests.
    pub(crate) fn cancel_in_book(
        &mut self,
        party: Party,
        order: &ActionId,
        out: &mut Output,
    ) -> Verdict {
        let is_own = |slot: &Slot| *self.accounts.key(self.offers[*slot].owner) == party.owner;
        let Some(slot) = self.offers.slot_of(order).filter(is_own) else {
            return match self.edit_of(&party.owner, order) {
                Some(_) => self.cancel_edit(party, order, out),
                None => self.cancel_now(party, order, out),
            };
        };
        let offer = &self.offers[slot];
        if !offer.is_closable() || offer.flags.is_cancelling() {
            return self.watch_end(party, order);
        }
        let (owner, market) = (offer.owner, offer.market);
        self.offers.update(slot, |offer| offer.flags.cancel());
        self.submit_cancel(party, (owner, market, order), out);
        Ok(())
    }

    pub(super) fn submit_cancel(
        &mut self,
        cancel: Party,
        (owner, market, order): (AccountNo, MarketId, &ActionId),
        out: &mut Output,
    ) {
        self.actions.go_on(&cancel.order, Stage::Ending);
        let purpose = Purpose::Cancel { id: (&cancel.order).into(), order: order.into() };
        self.submit_for(Entry::End { market, order: *order }, (owner, purpose), out);
    }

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
}
