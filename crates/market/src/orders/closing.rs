//! How an offer leaves the book: cancels, expiry and filling up (O4, O5).

use crate::actions::{Stage, Verdict};
use crate::book::offer::{Offer, Slot};
use crate::bounds::MAX_WAITING;
use crate::exchange::Exchange;
use crate::money;
use crate::waits::ForEnd;
use harbourline_types::{
    Action, ActionId, Atoms, CloseCause, Closed, Fate, Output, Party, Reason, Record,
};

impl Exchange {
    pub(super) fn cancel(&mut self, party: Party, order: &ActionId, out: &mut Output) -> Verdict {
        if order.group != self.cx.group {
            return Err(Reason::WrongGroup);
        }
        self.cancel_in_book(party, order, out)
    }

    /// Goes on with a cancel that its book has done (D10).
    pub(crate) fn finish_cancel(&mut self, party: Party, order: &ActionId, out: &mut Output) {
        self.actions.resume(&party.order);
        if let Err(reason) = self.cancel_now(party, order, out) {
            self.refuse(party, reason, out);
        }
    }

    pub(crate) fn cancel_now(
        &mut self,
        party: Party,
        order: &ActionId,
        out: &mut Output,
    ) -> Verdict {
        let slot = self.offers.slot_of(order);
        // An order that has waited is still in that list while it is being placed.
        if slot.is_none() {
            self.cancel_waiting(Party { order: *order, ..party }, out);
        }
        let owner = match slot {
            Some(slot) => Some(self.offers[slot].owner),
            None => self.takers.get(order).filter(|t| !t.answered).map(|taker| taker.owner),
        };
        let Some(owner) = owner else {
            self.bar_if_unseen(Party { order: *order, ..party }, out)?;
            self.nothing_to_cancel(party, order, out);
            return Ok(());
        };
        if *self.accounts.key(owner) != party.owner {
            return Err(Reason::NotAuthorised);
        }
        let Some(slot) = slot.filter(|slot| self.offers[*slot].is_closable()) else {
            return self.watch_end(party, order);
        };
        self.close_order(slot, CloseCause::Cancel(party.order), out);
        if self.offers.get(slot).is_some() {
            self.actions.go_on(&party.order, Stage::Cancelling(*order));
        }
        Ok(())
    }

    /// Has a cancel wait for an end of `order` that is already under way.
    pub(crate) fn watch_end(&mut self, party: Party, order: &ActionId) -> Verdict {
        if self.cx.waits.count(ForEnd(*order)) >= MAX_WAITING {
            return Err(Reason::Overloaded);
        }
        self.cx.waits.push(ForEnd(*order), party);
        self.actions.go_on(&party.order, Stage::Cancelling(*order));
        Ok(())
    }

    /// Does only what a cancel does to an order that has yet to arrive (O17).
    pub(super) fn bar(&mut self, party: Party, order: &ActionId, out: &mut Output) -> Verdict {
        if order.group != self.cx.group {
            return Err(Reason::WrongGroup);
        } else if self.offers.slot_of(order).is_some_and(|it| self.party(it).owner != party.owner) {
            return Err(Reason::NotAuthorised);
        }
        self.bar_if_unseen(Party { order: *order, ..party }, out)?;
        self.nothing_to_cancel(party, order, out);
        Ok(())
    }

    /// Whether `order` has yet to arrive, and could still be admitted.
    pub(super) fn is_unseen(&self, order: &ActionId) -> Result<bool, Reason> {
        let is_unseen = self.fate(order) == Fate::NotYet;
        // Twice the window, because the order may have been signed by a clock that runs ahead.
        let ahead = order.admit_by.saturating_sub(self.cx.now);
        let is_too_far = is_unseen && ahead / 2 > self.cx.genesis.timings.admit_window_ms;
        if is_too_far { Err(Reason::Malformed) } else { Ok(is_unseen) }
    }

    /// O5: makes sure that an order which could still be admitted never is.
    fn bar_if_unseen(&mut self, party: Party, out: &mut Output) -> Verdict {
        if self.is_unseen(&party.order)? {
            self.actions.bar(party.order.admit_by, party);
            self.dismiss_reductions(party, out);
        }
        Ok(())
    }

    pub(super) fn nothing_to_cancel(&mut self, cancel: Party, order: &ActionId, out: &mut Output) {
        let Party { order: id, owner } = cancel;
        let record = Record::NothingToCancel { id, owner, order: *order, fate: self.fate(order) };
        self.actions.answer(&id, record, 0, out);
        if self.offers.slot_of(order).is_none() {
            self.accounts.note(cancel, Action::Cancel { order: *order }, false, out);
        }
    }

    /// Answers the cancels that waited for `order` to end.
    pub(crate) fn answer_watchers(&mut self, order: &ActionId, out: &mut Output) {
        for cancel in self.cx.waits.take(ForEnd(*order)) {
            self.nothing_to_cancel(cancel, order, out);
        }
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
            self.sender.unsent.forget(self.cx.market(offer.market).base, offer.receipt);
            self.accounts.unlock(offer.owner, offer.activity().bond);
            self.accounts.count_offer(offer.owner, -1);
        }
        offer
    }
}
