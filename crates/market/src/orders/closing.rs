//! How an offer leaves the book: cancels, expiry and filling up (O4, O5).

use crate::book::offer::Slot;
use crate::bounds::{CLOSES_PER_COMMIT, MAX_WAITING};
use crate::money;
use crate::orders::admission::Verdict;
use crate::state::Ended;
use crate::state::Exchange;
use harbourline_types::{
    Action, ActionId, Atoms, CloseCause, Closed, Fate, Output, Party, Reason, Record,
};

impl Exchange {
    pub(crate) fn cancel(&mut self, party: Party, order: &ActionId, out: &mut Output) -> Verdict {
        if order.group != self.group {
            return Err(Reason::WrongGroup);
        }
        self.cancel_waiting(Party { order: *order, ..party }, out);
        let slot = self.slot_of(order);
        let owner = match slot {
            Some(slot) => Some(self.offers[slot].owner),
            None => self.core.takers.get(order).filter(|t| !t.answered).map(|taker| taker.owner),
        };
        let Some(owner) = owner else {
            self.bar_if_unseen(Party { order: *order, ..party })?;
            self.nothing_to_cancel(party, order, out);
            return Ok(());
        };
        if *self.accounts.key(owner) != party.owner {
            return Err(Reason::NotAuthorised);
        }
        if let Some(slot) = slot.filter(|slot| self.offers[*slot].activity().closing.is_none()) {
            self.close(slot, CloseCause::Cancel(party.order), out);
            if self.offers.get(slot).is_none() {
                return Ok(());
            }
        } else {
            let watchers = self.core.watchers.entry(*order).or_default();
            if watchers.len() >= MAX_WAITING {
                return Err(Reason::Overloaded);
            }
            watchers.push((party.order, party.owner));
        }
        self.core.waiting.insert(party.order, Some(*order));
        Ok(())
    }

    /// O5: makes sure that an order which could still be admitted never is.
    fn bar_if_unseen(&mut self, party: Party) -> Verdict {
        if self.fate(&party.order) != Fate::NotYet {
            return Ok(());
        }
        // Twice the window, because the order may have been signed by a clock that runs ahead.
        let ahead = party.order.admit_by - self.core.now;
        if ahead / 2 > self.genesis.timings.admit_window_ms {
            return Err(Reason::Malformed);
        }
        self.memory.bar(party.order.admit_by, party);
        Ok(())
    }

    fn nothing_to_cancel(&mut self, cancel: Party, order: &ActionId, out: &mut Output) {
        let Party { order: id, owner } = cancel;
        let record = Record::NothingToCancel { id, owner, order: *order, fate: self.fate(order) };
        self.answer(&id, record, 0, out);
        self.note(cancel, Action::Cancel { order: *order }, false, out);
    }

    /// Answers the cancels that waited for `order` to end.
    pub(crate) fn answer_watchers(&mut self, order: &ActionId, out: &mut Output) {
        for (id, owner) in self.core.watchers.remove(order).unwrap_or_default() {
            self.core.waiting.remove(&id);
            self.nothing_to_cancel(Party { order: id, owner }, order, out);
        }
    }

    /// The escrow that closing an offer would free at once.
    pub(crate) fn escrow_above_reserved(&self, slot: Slot) -> Atoms {
        let offer = &self.offers[slot];
        let activity = offer.activity();
        let escrow = |lots| money::escrow(&self.genesis, &offer.limit(lots), activity.fee.as_ref());
        escrow(offer.remaining()) - escrow(activity.reserved)
    }

    /// Takes an offer off the book, unless it is already closing. It ends when no fill holds it.
    pub(crate) fn close(&mut self, slot: Slot, cause: CloseCause, out: &mut Output) {
        if self.offers[slot].activity().closing.is_none() {
            self.dismiss_queue(slot, out);
            self.wind_down(slot, cause, out);
        }
    }

    /// Gives the owner all that no fill holds.
    fn wind_down(&mut self, slot: Slot, cause: CloseCause, out: &mut Output) {
        let Party { order, owner } = self.party(slot);
        let offer = &self.offers[slot];
        self.accounts.unlock(offer.owner, self.escrow_above_reserved(slot));
        let activity = offer.activity();
        if activity.reserved > 0 {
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
        self.end_arrival(slot, out);
        let closed = Record::Closed(Closed { order, owner, cause, filled, released });
        if let CloseCause::Cancel(id) = cause {
            self.core.waiting.remove(&id);
            self.answer(&id, closed, 0, out);
        } else {
            out.push(closed);
        }
        self.retire(slot, out);
    }

    /// Removes an offer that has no escrow left but its bond.
    fn retire(&mut self, slot: Slot, out: &mut Output) {
        let offer = self.offers.remove(slot);
        self.list_gone(&offer);
        self.scratch.tape.offer_ended(offer.key.id(self.group), &offer);
        self.accounts.unlock(offer.owner, offer.activity().bond);
        self.accounts.get_mut(offer.owner).open_orders -= 1;
        let (key, answer, filled) = (offer.key, offer.answer(), offer.activity().filled);
        self.memory.remember(self.core.now, Ended { key, answer, filled });
        self.answer_watchers(&key.id(self.group), out);
    }

    /// Acts on a change in an offer's reservations or queue.
    pub(crate) fn revisit(&mut self, slot: Slot, out: &mut Output) {
        let Some(offer) = self.offers.get(slot) else { return };
        if let Some(cause) = offer.activity().closing {
            self.wind_down(slot, cause, out);
        } else if offer.remaining() == 0 {
            self.end_arrival(slot, out);
            self.dismiss_queue(slot, out);
            self.retire(slot, out);
        } else {
            self.scratch.woken.extend(offer.activity().queue.front());
        }
    }

    pub(crate) fn expire(&mut self, out: &mut Output) {
        let mut is_any_held = false;
        for _ in 0..CLOSES_PER_COMMIT {
            let due = self.offers.next_expiry().filter(|(time, _)| *time <= out.time());
            let Some((_, slot)) = due else { break };
            self.close(slot, CloseCause::Expired, out);
            is_any_held |= self.offers.get(slot).is_some();
        }
        if is_any_held {
            self.give_up_expired_claims(out);
        }
        self.follow_through(out);
        self.withdraw_expired(out);
    }
}
