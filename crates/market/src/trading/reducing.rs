//! An offer gets smaller, and keeps its place (O17). That ends a part of it, so it goes through its book as
//! a cancel does, and the offer keeps its size here until then (D11).

use crate::actions::{Stage, Verdict};
use crate::bounds::MAX_WAITING;
use crate::exchange::Exchange;
use crate::offers::{Activity, Offer, Slot};
use crate::tables::Key;
use crate::trading::early::EarlyReduction;
use crate::trading::errands::Purpose;
use harbourline_types::book::Entry;
use harbourline_types::{
    Action, ActionId, Height, Lots, MarketId, Order, Output, Party, PublicKey, Reason, Record,
    Reduced,
};

impl Exchange {
    pub(crate) fn reduce(
        &mut self,
        party: Party,
        (order, market, lots): (&ActionId, MarketId, Lots),
        signer: Option<PublicKey>,
        out: &mut Output,
    ) -> Verdict {
        if order.group != self.cx.group {
            return Err(Reason::WrongGroup);
        }
        let signer = self.standing_of(party, signer);
        let early = EarlyReduction {
            id: (&party.order).into(),
            market,
            lots,
            signer,
            has_cancelled: false,
        };
        // To end a replacement for its reduction would leave the old offer whole.
        let stays = |it: &Order| it.replaces.is_some() || it.limit.lots <= lots;
        match self.waiting_action(&party.owner, order) {
            Some(Action::Place(it)) if stays(it) => {
                return self.keep_reduction(party, order, early);
            }
            Some(waiting) if waiting.is_order() => return self.cancel(party, order, out),
            _ if self.edit_of(&party.owner, order).is_some_and(|edit| !edit.is_in_book) => {
                return self.keep_reduction(party, order, early);
            }
            _ if !self.is_unseen(order)? => {}
            // With no funds it replaces nothing, and history would keep no record of a wait (K9).
            _ if !self.accounts.has_funds(&party.owner) => return self.cancel(party, order, out),
            _ if self.actions.is_barred(order.admit_by, &Party { order: *order, ..party }) => {}
            _ => return self.keep_reduction(party, order, early),
        }
        self.reduce_in_book(party, (order, market, lots), out)
    }

    /// An order's first reduction always has room (B4).
    pub(super) fn reduce_in_book(
        &mut self,
        party: Party,
        (order, market, lots): (&ActionId, MarketId, Lots),
        out: &mut Output,
    ) -> Verdict {
        let (named, id) = (self.named_by(&party.owner, order)?, Key::from(&party.order));
        let edits = &mut self.trading.edits;
        let earlier = edits.reductions_of(order.into(), Height::MAX)
            + edits.undecided.get(&order.into()).map_or(0, Vec::len);
        if named.limit.market != market {
            return Err(Reason::WrongMarket);
        } else if earlier >= MAX_WAITING || earlier > 0 && edits.has_share(named.owner) {
            return Err(Reason::Overloaded);
        }
        edits.begin_reduction(named.owner, (order.into(), out.height(), id));
        self.actions.go_on(&party.order, Stage::Ending);
        let purpose = Purpose::Reduce { id, order: order.into(), lots };
        self.submit_for(Entry::Reduce { market, order: *order, lots }, (named.owner, purpose), out);
        Ok(())
    }

    /// Answers a reduction that its book has done. It acts as a cancel if that has ended the order.
    pub(super) fn answer_reduction(
        &mut self,
        party: Party,
        (order, size): (&ActionId, Lots),
        has_ended: bool,
        out: &mut Output,
    ) {
        // A row whose last lot has just settled is still there until it is next reviewed.
        let is_open = |offer: &Offer| offer.is_closable() && offer.remaining() > 0;
        if !self.offers.slot_of(order).is_some_and(|slot| is_open(&self.offers[slot])) {
            self.refuse(party, Reason::NothingToReplace, out)
        } else if has_ended {
            self.finish_cancel(party, order, out)
        } else {
            self.finish_reduction(party, (order, size), false, out)
        }
    }

    /// Goes on with a reduction whose turn has come. It closes the order only if that has settled as much. Its book has
    /// the same size, and so drops it too.
    pub(super) fn finish_reduction(
        &mut self,
        party: Party,
        (order, size): (&ActionId, Lots),
        has_waited: bool,
        out: &mut Output,
    ) {
        let slot = self.offers.slot_of(order).filter(|slot| self.is_live(&self.offers[*slot]));
        let Some(slot) = slot else { return self.refuse(party, Reason::NothingToReplace, out) };
        let (offer, activity) = (&self.offers[slot], self.offers[slot].activity());
        let lots = size.saturating_sub(activity.counted).min(offer.lots);
        if lots > activity.filled + activity.reserved || lots == offer.lots && !has_waited {
            self.actions.resume(&party.order);
            let reduced = self.shrink(party, slot, lots);
            self.actions.answer(&party.order, reduced, 0, out);
        } else if lots <= activity.filled {
            self.finish_cancel(party, order, out);
        } else {
            // What fills hold may come back, and must then neither rest above that size nor cost the offer.
            self.actions.resume(&party.order);
            self.await_end(party, order);
            self.trading.edits.undecided.entry(order.into()).or_default().push((party, size));
        }
    }

    /// Goes on with the reductions that have waited for the fills of `order`.
    pub(crate) fn decide_reductions(&mut self, order: Key, out: &mut Output) {
        let id = order.id(self.cx.group);
        for (party, size) in self.trading.edits.undecided.remove(&order).unwrap_or_default() {
            // Otherwise it is answered as a cancel is, when the order has ended.
            if self.offers.find(&order).is_some_and(|slot| self.is_live(&self.offers[slot])) {
                self.stop_watching(party, &id);
                self.finish_reduction(party, (&id, size), true, out);
            }
        }
    }

    /// A fill may stay in doubt for as long as its other group is away. So all that none holds is freed meanwhile (D18).
    pub(crate) fn free_undecided(&mut self, out: &mut Output) {
        let is_owed = |(order, waiting): (&Key, &Vec<(Party, Lots)>)| {
            let slot = self.offers.find(order)?;
            let offer = &self.offers[slot];
            let is_owed = offer.unreserved() > 0
                && self.is_live(offer)
                && !self.reaches(self.cx.half(offer.market).1);
            is_owed.then_some((slot, offer.lots - offer.unreserved(), waiting[0].0))
        };
        for (slot, lots, by) in
            Vec::from_iter(self.trading.edits.undecided.iter().filter_map(is_owed))
        {
            let interim = Party { order: ActionId { admit_by: 0, ..by.order }, ..by };
            out.push(self.shrink(interim, slot, lots));
        }
        self.follow_through(out);
    }

    fn shrink(&mut self, Party { order: id, owner }: Party, slot: Slot, lots: Lots) -> Record {
        let before = self.escrow_above_reserved(slot);
        let released = self.offers.update(slot, |it| std::mem::replace(&mut it.lots, lots)) - lots;
        let (offer, order) = (&self.offers[slot], self.party(slot).order);
        let (holder, &Activity { filled, counted, .. }) = (offer.owner, offer.activity());
        let freed = before - self.escrow_above_reserved(slot);
        self.accounts.unlock(holder, freed);
        self.offers.stir(slot);
        if let Some(&edit) = self.trading.edits.of(&(&order).into()).first() {
            self.trading.edits.pass_on(&edit, freed);
        }
        let reduced = Reduced { id, owner, order, size: counted + lots, counted, filled, released };
        Record::Reduced(reduced.into())
    }
}
