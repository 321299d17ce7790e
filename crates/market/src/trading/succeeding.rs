//! Ends a replacement's old order, and places the new one, as its book has ruled (O3, O10, D12).
//!
//! A replacement that has ended its old order is never refused. It is placed, or completes with
//! nothing placed. Whatever the keeper says, it is escrowed in full, and with no size above what this
//! group's own count of the old order leaves (D20).

use crate::accounts::stops::Signing;
use crate::actions::Verdict;
use crate::book::offer::{Activity, Slot};
use crate::exchange::Exchange;
use crate::money;
use crate::orders::placing::Manner;
use crate::purges::Placed;
use crate::tables::{Key, Mark};
use crate::takers::SideEffects;
use crate::trading::edits::{Edit, Vacated};
use harbourline_types::book::{Ending, Entry, Ruling};
use harbourline_types::{
    Action, ActionId, CloseCause, Completed, Escrowed, GroupId, Limit, Order, Output, Party,
    Reason, Record, Replaced, TimeInForce,
};

impl Exchange {
    /// Closes the offer in `slot` for the replacement `id`, if that names it.
    pub(super) fn vacate_for(&mut self, id: Key, slot: Slot, out: &mut Output) {
        let offer = &self.offers[slot];
        let is_named = self.trading.edits.get(&id).is_some_and(|edit| edit.old == offer.key);
        if !is_named || !offer.is_closable() {
            return;
        }
        let Activity { filled, reserved, counted, bond, .. } = *offer.activity();
        let old = Replaced { order: offer.key.id(self.cx.group), filled, reserved, counted };
        let freed = self.escrow_above_reserved(slot) + if reserved == 0 { bond } else { 0 };
        self.trading.edits.vacate(&id, Vacated { old, bond });
        self.close_order(slot, CloseCause::Replaced, out);
        self.trading.edits.pass_on(&id, freed);
    }

    /// The old order as it stands now, with all that this group knows to come off the new size.
    fn replaced_by(&self, edit: &Edit) -> Option<Replaced> {
        let old = edit.vacated?.old;
        let (filled, reserved) = match self.offers.find(&edit.old) {
            Some(slot) => {
                (self.offers[slot].activity().filled, self.offers[slot].activity().reserved)
            }
            None => {
                let ended = self.actions.recall(self.cx.now, &edit.old);
                (ended.map_or(old.filled + old.reserved, |ended| ended.filled), 0)
            }
        };
        let counted = if edit.counts_picks { old.counted + filled + reserved } else { 0 };
        Some(Replaced { filled, reserved, counted, ..old })
    }

    /// Takes up a replacement again, as the running action. Its promise is over.
    fn resume_edit(&mut self, id: &Key) -> Option<(Party, Edit, Option<Replaced>)> {
        let edit = self.trading.edits.take(id)?;
        let party = Party { order: id.id(self.cx.group), owner: *self.accounts.key(edit.owner) };
        self.actions.resume(&party.order);
        let old = self.replaced_by(&edit);
        Some((party, edit, old))
    }

    /// Follows a ruling on an order that has no row, if that is a replacement in a book of `keeper`.
    pub(super) fn rule_edit(
        &mut self,
        keeper: GroupId,
        order: &ActionId,
        ruling: Ruling,
        out: &mut Output,
    ) {
        let is_there =
            |edit: &Edit| edit.is_in_book && self.cx.market(edit.order.limit.market).base == keeper;
        if order.group != self.cx.group
            || !self.trading.edits.get(&order.into()).is_some_and(is_there)
        {
            return;
        }
        let counted = match ruling {
            Ruling::Sized { counted, .. } => Ok(counted),
            Ruling::Ended(Ending::Refused(reason)) => Err(reason),
            Ruling::Ended(Ending::Closed(cause)) => Err(cause.reason()),
            Ruling::Ended(_) | Ruling::Rests | Ruling::Displaced(_) | Ruling::Passed(_) => return,
        };
        let Some((party, edit, old)) = self.resume_edit(&order.into()) else { return };
        let placed =
            counted.and_then(|counted| self.place_as_sized(party, &edit, (old, counted), out));
        if let Err(reason) = placed {
            let is_cut = reason == Reason::AlreadyFilled && self.note_cut(party, &edit, old);
            let reason = if is_cut { Reason::CancelledFirst } else { reason };
            self.leave_unplaced(party, old, reason, out);
            if counted.is_ok() {
                self.submit(Entry::End { market: edit.order.limit.market, order: *order }, out);
            }
        }
    }

    /// Says whether only the reductions that overtook a replacement have left it nothing. They are then
    /// answered as the cancels that they have been (O10).
    fn note_cut(&mut self, party: Party, edit: &Edit, old: Option<Replaced>) -> bool {
        let Limit { market, lots, .. } = edit.order.limit;
        let Some(counted) = old.map(|old| old.counted).filter(|counted| *counted < lots) else {
            return false;
        };
        let early = self.trading.early.of_mut(((&party.order).into(), party.owner));
        early
            .iter_mut()
            .for_each(|cut| cut.has_cancelled = cut.market == market && cut.lots <= counted);
        early.iter().any(|cut| cut.has_cancelled)
    }

    /// The book may count more than this group does, if a fill has failed here that it thinks open. It
    /// may count less only while a fill is in doubt here, and then the new order could be too large.
    fn place_as_sized(
        &mut self,
        party: Party,
        edit: &Edit,
        (old, counted): (Option<Replaced>, u64),
        out: &mut Output,
    ) -> Verdict {
        let old = old.ok_or(Reason::NothingToReplace)?;
        let counted = if edit.counts_picks { counted } else { 0 };
        if counted < old.counted {
            return Err(Reason::InDoubt);
        } else if self.cx.check_open(edit.order.limit.market) == Err(Reason::MarketDelisted) {
            return Err(Reason::MarketDelisted);
        }
        // A stop that came after it ends it in the book. One that has ended can do so no more.
        let (Manner { serial, seen, .. }, key) = (edit.manner, Key::from(&party.order));
        let placed = Placed { key, receipt: Mark::next(out), entered: Some(edit.entered), serial };
        let is_stopped = self.purges.will_end((edit.owner, edit.order.limit.market), placed);
        if !is_stopped {
            let action = Action::Place(edit.order.clone());
            self.check_stops(&party.owner, &action, Signing { serial, seen })?;
        }
        // An ioc frees what it does not fill, so it may be larger here than in its book.
        let counted = if edit.order.tif == TimeInForce::Ioc { old.counted } else { counted };
        self.escrow_edit(party, edit, Replaced { counted, ..old }, out)?;
        let Some(slot) = self.offers.find(&key) else { return Ok(()) };
        if is_stopped {
            self.offers.update(slot, |offer| offer.activity_mut().entered = Some(edit.entered));
        }
        // It may have expired on its way back, behind the offers that have been ended for that.
        if self.offers[slot].expires_at <= self.cx.now {
            self.expire_offer(slot, out);
        }
        Ok(())
    }

    /// The book has done the entry of the replacement `id`. One that is still unplaced is placed now, if
    /// that was only an end.
    pub(super) fn finish_edit(&mut self, id: Key, out: &mut Output) {
        let outside = self.trading.edits.get(&id).filter(|edit| !edit.is_in_book);
        if let Some(slot) = outside.and_then(|edit| self.offers.find(&edit.old)) {
            self.vacate_for(id, slot, out);
        }
        let Some((party, edit, old)) = self.resume_edit(&id) else { return };
        let placed = match old.filter(|_| !edit.is_in_book) {
            Some(old) => self.place_afresh(party, &edit, old, out),
            None => Err(Reason::NothingToReplace),
        };
        if let Err(reason) = placed {
            self.leave_unplaced(party, old, reason, out);
        }
    }

    /// Runs a replacement as an order of its own. Its checks are made again, since it has waited.
    fn place_afresh(
        &mut self,
        party: Party,
        edit: &Edit,
        old: Replaced,
        out: &mut Output,
    ) -> Verdict {
        let (Edit { order, manner, .. }, action) = (edit, Action::Place(edit.order.clone()));
        if edit.is_cancelling {
            return Err(Reason::CancelledFirst);
        } else if edit.is_stopped {
            return Err(Reason::Stopped);
        }
        self.check_stops(
            &party.owner,
            &action,
            Signing { serial: manner.serial, seen: manner.seen },
        )?;
        self.check_uncut(party, &action, out)?;
        self.check_expiry(order)?;
        self.cx.check_open(order.limit.market)?;
        self.accounts.authorise_key(
            &self.cx,
            (&party.owner, manner.signer),
            manner.seen,
            &action,
        )?;
        self.book_admits(&order.limit, order.tif != TimeInForce::Ioc)?;
        self.escrow_edit(party, edit, old, out)?;
        self.enter_order(&party.order, manner.is_quote, out);
        Ok(())
    }

    /// Gives a replacement its row and its receipt, and runs the reductions that overtook it.
    fn escrow_edit(
        &mut self,
        party: Party,
        edit: &Edit,
        old: Replaced,
        out: &mut Output,
    ) -> Verdict {
        let lots = edit.order.limit.lots.checked_sub(old.counted).filter(|lots| *lots > 0);
        let limit = Limit { lots: lots.ok_or(Reason::AlreadyFilled)?, ..edit.order.limit };
        let order = Order { limit, ..edit.order };
        let cost = money::escrow(&self.cx.genesis, &limit, order.fee.as_ref());
        let bond = edit.vacated.filter(|_| order.tif != TimeInForce::Ioc).map_or(0, |old| old.bond);
        let promised = self.trading.edits.promised(edit.owner);
        self.accounts.funded(&party.owner, cost.saturating_add(bond).saturating_add(promised))?;
        let slot =
            self.escrow_order((party, edit.owner), (&order, None), (cost, bond), edit.manner, out);
        if old.counted > 0 || edit.is_cancelling {
            self.offers.update(slot, |offer| {
                offer.activity_mut().counted = old.counted;
                if edit.is_cancelling {
                    offer.flags.cancel();
                }
            });
        }
        let arrival = self.trading.arrivals.get_mut(slot).expect("it has just arrived");
        arrival.effects.replaced = Some(old);
        match order.tif {
            TimeInForce::Ioc => self.dismiss_reductions(party, out),
            _ => self.reduce_on_arrival(party, limit.market, out),
        }
        Ok(())
    }

    /// Answers a replacement that places nothing. It is refused only if it has ended no order (O10).
    fn leave_unplaced(
        &mut self,
        party: Party,
        old: Option<Replaced>,
        reason: Reason,
        out: &mut Output,
    ) {
        let Party { order: id, owner } = party;
        if old.is_some() {
            let receipt = Escrowed { id, owner, amount: 0, offer: None, claiming: true };
            let receipt = out.push(Record::Escrowed(receipt));
            let fills = Vec::from_iter(SideEffects::new(old).tell(party, out));
            let reason = Some(reason);
            let completed = Completed { id, owner, receipt, fills, filled: 0, resting: 0, reason };
            self.actions.answer(&id, Record::Completed(completed), 0, out);
            self.dismiss_reductions(party, out);
        } else {
            self.refuse(party, Reason::NothingToReplace, out);
        }
        self.answer_watchers(&id, out);
    }

    /// Cancels a replacement that has yet to be placed. A book that has it runs it first (D12).
    pub(super) fn cancel_edit(
        &mut self,
        cancel: Party,
        order: &ActionId,
        out: &mut Output,
    ) -> Verdict {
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
}
