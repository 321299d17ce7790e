//! Cancels (O4, O5). Each is answered once: by the close that it caused, or when its order has ended
//! otherwise. An order that has yet to arrive is barred.

use crate::accounts::AccountNo;
use crate::actions::{Stage, Verdict};
use crate::bounds::MAX_WAITING;
use crate::exchange::Exchange;
use crate::offers::Slot;
use crate::trading::errands::Purpose;
use harbourline_types::book::Entry;
use harbourline_types::{
    Action, ActionId, CloseCause, Fate, MarketId, Output, Party, Reason, Record, TimeInForce,
};

impl Exchange {
    /// An offer's first cancel goes to its book. Any other waits for that end, as does the cancel of an
    /// order that never rests.
    pub(crate) fn cancel(&mut self, party: Party, order: &ActionId, out: &mut Output) -> Verdict {
        if order.group != self.cx.group {
            return Err(Reason::WrongGroup);
        }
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

    fn submit_cancel(
        &mut self,
        cancel: Party,
        (owner, market, order): (AccountNo, MarketId, &ActionId),
        out: &mut Output,
    ) {
        self.actions.go_on(&cancel.order, Stage::Ending);
        let purpose = Purpose::Cancel { id: (&cancel.order).into(), order: order.into() };
        self.submit_for(Entry::End { market, order: *order }, (owner, purpose), out);
    }

    /// Cancels a replacement that has yet to be placed. A book that has it runs it first (D12).
    fn cancel_edit(&mut self, cancel: Party, order: &ActionId, out: &mut Output) -> Verdict {
        let edit = self.edit_of(&cancel.owner, order).expect("the caller has found it");
        let (owner, market) = (edit.owner, edit.order.limit.market);
        if edit.is_in_book && !edit.is_cancelling && edit.order.tif != TimeInForce::Ioc {
            self.submit_cancel(cancel, (owner, market, order), out);
        } else {
            self.watch_end(cancel, order)?;
        }
        self.trading.edits.cancel(&order.into());
        Ok(())
    }

    /// Goes on with a cancel that its book has done (D10).
    pub(crate) fn finish_cancel(&mut self, party: Party, order: &ActionId, out: &mut Output) {
        self.actions.resume(&party.order);
        if let Err(reason) = self.cancel_now(party, order, out) {
            self.refuse(party, reason, out);
        }
    }

    fn cancel_now(&mut self, party: Party, order: &ActionId, out: &mut Output) -> Verdict {
        let slot = self.offers.slot_of(order);
        // An order that has waited is still in that list while it is being placed.
        if slot.is_none() {
            self.cancel_waiting(Party { order: *order, ..party }, out);
        }
        let owner = match slot {
            Some(slot) => Some(self.offers[slot].owner),
            None => self.sweeps.staked.get(order).filter(|t| !t.answered).map(|sweep| sweep.owner),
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
        if self.cx.waits.cancels.get(order).is_some_and(|all| all.len() >= MAX_WAITING) {
            return Err(Reason::Overloaded);
        }
        self.await_end(party, order);
        Ok(())
    }

    pub(super) fn await_end(&mut self, party: Party, order: &ActionId) {
        self.cx.waits.cancels.entry(*order).or_default().push(party);
        self.actions.go_on(&party.order, Stage::Cancelling(*order));
    }

    pub(super) fn stop_watching(&mut self, party: Party, order: &ActionId) {
        let mut watchers = self.cx.waits.cancels.remove(order).unwrap_or_default();
        watchers.retain(|it| *it != party);
        self.cx.waits.cancels.extend((!watchers.is_empty()).then_some((*order, watchers)));
    }

    /// Does only what a cancel does to an order that has yet to arrive (O17).
    pub(crate) fn bar(&mut self, party: Party, order: &ActionId, out: &mut Output) -> Verdict {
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
        self.trading.edits.undecided.remove(&order.into());
        for cancel in self.cx.waits.cancels.remove(order).unwrap_or_default() {
            self.nothing_to_cancel(cancel, order, out);
        }
    }
}
