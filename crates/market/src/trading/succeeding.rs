//! Ends a replacement's old order, and places the new one, as its book has ruled (O3, O10, D12).
//!
//! A replacement that has ended its old order is never refused. It is placed, or completes with
//! nothing placed. Whatever the keeper says, it is escrowed in full, and with no size above what this
//! group's own count of the old order leaves (D20).

use crate::accounts::stops::Signing;
use crate::actions::{Stage, Verdict};
use crate::exchange::Exchange;
use crate::money;
use crate::offers::{Activity, Offer, Slot};
use crate::tables::{Key, Mark};
use crate::trading::Manner;
use crate::trading::edits::{Edit, Refusal, Vacated};
use crate::trading::effects::SideEffects;
use harbourline_types::book::{Ending, Entry, Ruling};
use harbourline_types::{
    Action, ActionId, CloseCause, Completed, Escrowed, GroupId, Height, Limit, Lots, Order, Output,
    Party, Reason, Record, Replaced, TimeInForce,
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
        let keeps_bond = reserved > 0 || self.awaits_count(slot);
        let freed = self.escrow_above_reserved(slot) + if keeps_bond { 0 } else { bond };
        let (free, earlier) = (offer.unreserved(), self.count_before(offer));
        self.trading.edits.vacate(&id, Vacated { old, earlier, bond, free });
        self.close_order(slot, CloseCause::Replaced, out);
        self.trading.edits.pass_on(&id, freed);
    }

    /// What the old order has traded, if it has ended for this edit. `row` is that order's, if it has just gone.
    fn replaced_by(&self, edit: &Edit, row: Option<&Offer>) -> Option<Replaced> {
        let Vacated { old, earlier, .. } = edit.vacated?;
        if let Some(row) = row.or(self.offers.find(&edit.old).map(|slot| &self.offers[slot])) {
            return Some(self.count_of(row, edit.counts_picks));
        }
        let ended = self.actions.recall(self.cx.now, &edit.old);
        let filled = ended.map_or(old.filled + old.reserved, |ended| ended.filled);
        Some(earlier.with(old.order, (filled, 0), edit.counts_picks))
    }

    /// Takes up a replacement again, as the running action. Its promise is over.
    fn resume_edit(&mut self, id: &Key) -> Option<(Party, Edit)> {
        let edit = self.trading.edits.take(id)?;
        edit.errand.map(|entry| self.trading.errands.take(entry));
        let party = Party { order: id.id(self.cx.group), owner: *self.accounts.key(edit.owner) };
        self.actions.resume(&party.order);
        Some((party, edit))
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
        let (id, edits) = (Key::from(order), &self.trading.edits);
        let is_clear = edits.of(&id).is_empty() && edits.reductions_of(id, Height::MAX) == 0;
        let refusal = match ruling {
            Ruling::Sized { counted, .. } => {
                let Some((party, edit)) = self.resume_edit(&id) else { return };
                let Err(reason) = self.place_as_sized(party, &edit, counted, out) else { return };
                self.submit(Entry::End { market: edit.order.limit.market, order: *order }, out);
                self.trading.edits.put(id, edit);
                self.actions.go_on(order, Stage::Ending);
                Refusal { reason, is_clear: false }
            }
            Ruling::Ended(Ending::Refused(reason)) => Refusal { reason, is_clear },
            Ruling::Ended(Ending::Closed(cause)) => Refusal { reason: cause.reason(), is_clear },
            Ruling::Ended(_) | Ruling::Rests | Ruling::Passed(_) | Ruling::Aside => return,
        };
        self.trading.edits.leave_book(&id, refusal);
    }

    /// Whether only the reductions that overtook a replacement have left it nothing.
    fn is_cut(&self, party: Party, edit: &Edit, old: Replaced) -> bool {
        let Limit { market, lots, .. } = edit.order.limit;
        let early = self.trading.early.of(((&party.order).into(), party.owner));
        old.counted < lots
            && early.iter().any(|cut| cut.market == market && cut.lots <= old.counted)
    }

    /// The book may count more than this group does, if a fill has failed here that it thinks open. It
    /// may count less only while a fill is in doubt here, and then the new order could be too large.
    fn place_as_sized(
        &mut self,
        party: Party,
        edit: &Edit,
        counted: Lots,
        out: &mut Output,
    ) -> Verdict {
        let old = self.replaced_by(edit, None).ok_or(Reason::NothingToReplace)?;
        let (counted, least) =
            if edit.counts_picks { (counted, old.counted + old.reserved) } else { (0, 0) };
        if counted < least {
            return Err(Reason::InDoubt);
        }
        self.cx.check_open(edit.order.limit.market)?;
        // A stop that came after it ends it in the book. One that has ended can do so no more.
        let (Manner { serial, seen, .. }, key) = (edit.manner, Key::from(&party.order));
        let placed = edit.placed(key, Mark::next(out));
        let is_stopped = self.purges.will_end((edit.owner, edit.order.limit.market), placed);
        if !is_stopped {
            let action = Action::Place(edit.order.clone());
            self.check_stops(&party.owner, &action, Signing { serial, seen })?;
        }
        // An ioc frees what it does not fill, so it may be larger here than in its book.
        let counted = if edit.order.tif == TimeInForce::Ioc { least } else { counted };
        self.escrow_edit(party, edit, (old, counted), out)?;
        let Some(slot) = self.offers.find(&key) else { return Ok(()) };
        self.trading.arrivals.get_mut(slot).into_iter().for_each(|it| it.date = Some(edit.date));
        if is_stopped {
            self.offers.update(slot, |offer| offer.activity_mut().entered = Some(edit.entered));
        }
        // It may have expired on its way back, behind the offers that have been ended for that.
        if self.offers[slot].expires_at <= self.cx.now {
            self.offers.update(slot, |offer| offer.flags.withdraw());
            self.expire_offer(slot, out);
        }
        Ok(())
    }

    /// The book has done the entry of the replacement `id`. One that is still unplaced goes on once its old
    /// order has ended.
    pub(super) fn finish_edit(&mut self, id: Key, out: &mut Output) {
        let Some(edit) = self.trading.edits.get(&id) else { return };
        let (old, was_an_end) = (edit.old, !edit.is_in_book && edit.refusal.is_none());
        if let Some(slot) = self.offers.find(&old).filter(|_| was_an_end) {
            self.vacate_for(id, slot, out);
        }
        let edit = self.trading.edits.get(&id).expect("nothing has concluded it");
        let has_vacated = edit.vacated.is_some();
        if edit.is_in_book {
            let refusal = Refusal { reason: Reason::NothingToReplace, is_clear: false };
            self.trading.edits.leave_book(&id, refusal);
        }
        if !(has_vacated && self.await_count(old, id)) {
            self.conclude_edit(id, None, out);
        }
    }

    /// Places a replacement that its book has not placed, unless the book's reason still holds.
    pub(super) fn conclude_edit(&mut self, id: Key, old_row: Option<&Offer>, out: &mut Output) {
        let Some((party, edit)) = self.resume_edit(&id) else { return };
        let Some((old, vacated)) = self.replaced_by(&edit, old_row).zip(edit.vacated) else {
            // A post-only one that would take has left its old order as it was.
            let reason = edit.refusal.map(|it| it.reason).filter(|it| *it == Reason::WouldTake);
            self.refuse(party, reason.unwrap_or(Reason::NothingToReplace), out);
            self.release_followers(party, edit, out);
            return self.answer_watchers(&party.order, out);
        };
        let has_all_traded = old.filled >= vacated.old.filled + vacated.old.reserved
            && (!edit.counts_picks || old.counted >= vacated.old.counted + old.filled);
        let is_cut = self.is_cut(party, &edit, old);
        let is_borne_out = |reason| match reason {
            Reason::NothingToReplace => vacated.free == 0,
            _ => is_cut || old.counted >= edit.order.limit.lots,
        };
        let verdict = match edit.refusal.map(|it| (it.reason, it.is_clear)) {
            Some((reason @ (Reason::AlreadyFilled | Reason::NothingToReplace), is_clear))
                if !(has_all_traded && is_borne_out(reason)) =>
            {
                if is_clear {
                    Ok(())
                } else {
                    Err(Reason::Contended)
                }
            }
            Some((Reason::AlreadyFilled, _)) if is_cut => Err(Reason::CancelledFirst),
            None | Some((Reason::InsufficientFunds | Reason::InDoubt, true)) => Ok(()),
            Some((reason, _)) => Err(reason),
        };
        if let Err(reason) = verdict.and_then(|()| self.place_afresh(party, &edit, old, out)) {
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
        } else if let Some(reason) = edit.veto {
            return Err(reason);
        } else if edit.counts_picks && old.reserved > 0 {
            return Err(Reason::InDoubt);
        }
        self.check_stops(
            &party.owner,
            &action,
            Signing { serial: manner.serial, seen: manner.seen },
        )?;
        self.check_uncut(party, &action, out)?;
        self.check_expiry(order, 0)?;
        self.cx.check_open(order.limit.market)?;
        self.accounts.authorise_key(
            &self.cx,
            (&party.owner, manner.signer),
            manner.seen,
            &action,
        )?;
        self.book_admits(&order.limit, order.tif != TimeInForce::Ioc)?;
        self.escrow_edit(party, edit, (old, old.counted), out)?;
        self.enter_order(&party.order, manner.is_quote, out);
        Ok(())
    }

    /// Gives a replacement its row and its receipt, less the lots that are `counted`, and runs the reductions
    /// that overtook it.
    fn escrow_edit(
        &mut self,
        party: Party,
        edit: &Edit,
        (old, counted): (Replaced, Lots),
        out: &mut Output,
    ) -> Verdict {
        let lots = edit.order.limit.lots.checked_sub(counted).filter(|lots| *lots > 0);
        let limit = Limit { lots: lots.ok_or(Reason::AlreadyFilled)?, ..edit.order.limit };
        let order = Order { limit, ..edit.order };
        let bond = edit.vacated.filter(|_| order.tif != TimeInForce::Ioc).map_or(0, |old| old.bond);
        let needs = if bond > 0 { money::escrow } else { money::least_funds };
        let cost = needs(&self.cx.genesis, &limit, order.fee.as_ref());
        let promised = self.trading.edits.promised(edit.owner);
        self.accounts.funded(&party.owner, cost.saturating_add(bond).saturating_add(promised))?;
        let slot = self.escrow_order((party, edit.owner), (&order, None), bond, edit.manner, out);
        if counted > 0 || edit.is_cancelling {
            self.offers.update(slot, |offer| {
                offer.activity_mut().counted = counted;
                if edit.is_cancelling {
                    offer.flags.cancel();
                }
            });
        }
        let awaits_count = counted > 0 && self.await_count(edit.old, (&party.order).into());
        let arrival = self.trading.arrivals.get_mut(slot).expect("it has just arrived");
        (arrival.effects.replaced, arrival.awaits_count) = (Some(old), awaits_count);
        if !awaits_count && counted > old.counted {
            self.recount(slot, old, out);
        }
        match order.tif {
            TimeInForce::Ioc => self.dismiss_reductions(party, out),
            _ => self.reduce_on_arrival(party, limit.market, out),
        }
        Ok(())
    }

    /// Answers a replacement that has ended its old order, and places nothing (O10).
    fn leave_unplaced(&mut self, party: Party, old: Replaced, reason: Reason, out: &mut Output) {
        let Party { order: id, owner } = party;
        let receipt = Escrowed { id, owner, amount: 0, offer: None, claiming: true };
        let receipt = out.push(Record::Escrowed(receipt));
        let effects = SideEffects { replaced: Some(old), ..SideEffects::default() };
        let fills = Vec::from_iter(effects.tell(party, (&[], 0), out));
        let reason = Some(reason);
        let completed = Completed { id, owner, receipt, fills, filled: 0, resting: 0, reason };
        self.actions.answer(&id, Record::Completed(completed), 0, out);
        self.dismiss_reductions(party, out);
        self.answer_watchers(&id, out);
    }
}
