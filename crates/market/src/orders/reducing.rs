//! An offer gets smaller, and keeps its place (O17). That ends a part of it, so it waits as a cancel
//! does (J7).

use crate::actions::{Stage, Verdict};
use crate::book::offer::{Activity, Slot};
use crate::bounds::{EARLY, MAX_WAITING};
use crate::exchange::Exchange;
use crate::trading::early::EarlyReduction;
use harbourline_types::{
    Action, ActionId, Height, Lots, MarketId, Millis, Order, Output, Party, PublicKey, Reason,
    Record, Reduced,
};

impl Exchange {
    pub(super) fn reduce(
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

    /// Has a reduction wait until `order` is placed, or never can be.
    fn keep_reduction(&mut self, party: Party, order: &ActionId, it: EarlyReduction) -> Verdict {
        let (early, order) = (&mut self.trading.early, (order.into(), party.owner));
        let (own, all) = early.held(&party.owner);
        if EARLY.is_used(own, all) || early.of(order).len() >= MAX_WAITING {
            return Err(Reason::Overloaded);
        }
        early.keep(order, it);
        self.actions.go_on(&party.order, Stage::Ending);
        Ok(())
    }

    /// A key that the owner has granted, with where it was last revoked.
    fn standing_of(&self, of: Party, key: Option<PublicKey>) -> Option<(PublicKey, Height)> {
        let held = self.accounts.settings_of(&of.owner)?.trading_key(&key?)?;
        Some((held.key, held.revoked_at))
    }

    /// Refuses those that have waited for `order`, and whose keys were revoked meanwhile (O5).
    pub(crate) fn drop_revoked(&mut self, order: Party, out: &mut Output) {
        for (party, it) in self.take_early(order) {
            if self.standing_of(order, it.signer.map(|(key, _)| key)) == it.signer {
                self.trading.early.keep(((&order.order).into(), order.owner), it);
            } else {
                self.refuse_alone(party, Reason::NotAuthorised, out);
            }
        }
    }

    /// Those that have waited for `order`, each with its own id.
    fn take_early(&mut self, order: Party) -> Vec<(Party, EarlyReduction)> {
        let all = self.trading.early.take(((&order.order).into(), order.owner)).into_iter();
        all.map(|it| (Party { order: it.id.id(self.cx.group), ..order }, it)).collect()
    }

    /// Carries them out on an offer that has just been escrowed in `market`, and has yet to claim.
    pub(crate) fn reduce_on_arrival(&mut self, offer: Party, market: MarketId, out: &mut Output) {
        for (party, it) in self.take_early(offer) {
            match it.market == market {
                true => self.finish_reduction(party, (&offer.order, it.lots), out),
                false => self.refuse(party, Reason::WrongMarket, out),
            }
        }
    }

    /// An order that never rests cannot shrink, so it does not run if it has been taken back in part.
    pub(crate) fn check_uncut(
        &mut self,
        party: Party,
        order: &Action,
        out: &mut Output,
    ) -> Verdict {
        self.drop_revoked(party, out);
        if !order.only_takes() {
            return Ok(());
        }
        let key = (&party.order).into();
        let mut is_cut = false;
        for early in self.trading.early.of_mut((key, party.owner)) {
            let legs = order.limits().filter(|it| it.market == early.market);
            early.has_cancelled = early.lots < legs.map(|it| it.lots).fold(0, Lots::saturating_add);
            is_cut |= early.has_cancelled;
        }
        if is_cut { Err(Reason::CancelledFirst) } else { Ok(()) }
    }

    /// Answers those that have waited for `order`, unless that waits here and may yet be placed.
    pub(crate) fn dismiss_reductions(&mut self, order: Party, out: &mut Output) {
        let Party { order: id, owner } = &order;
        let may_be_placed = || match self.actions.stage(&id.into()) {
            Some(Stage::Waiting) => self.waiting_action(owner, id).is_some_and(Action::is_order),
            _ => self.edit_of(owner, id).is_some(),
        };
        if !self.trading.early.of((id.into(), *owner)).is_empty() && !may_be_placed() {
            for (party, it) in self.take_early(order) {
                let reduction = Action::Reduce { order: *id, market: it.market, lots: it.lots };
                if it.has_cancelled {
                    self.nothing_to_cancel(party, id, out);
                } else if !self.refer_to_first_try(party, &reduction, out) {
                    self.refuse_alone(party, Reason::NothingToReplace, out);
                }
            }
        }
    }

    /// The same for the orders that cannot be admitted at `now`, until about so many are answered.
    pub(crate) fn dismiss_lapsed_reductions(&mut self, now: Millis, most: usize, out: &mut Output) {
        let first = out.records().len();
        while out.records().len() - first < most
            && let Some((order, owner)) = self.trading.early.pop_lapsed(now)
        {
            self.dismiss_reductions(Party { order: order.id(self.cx.group), owner }, out);
        }
    }

    /// Goes on with a reduction whose turn has come.
    pub(crate) fn finish_reduction(
        &mut self,
        party: Party,
        (order, size): (&ActionId, Lots),
        out: &mut Output,
    ) {
        let slot = self.offers.slot_of(order).filter(|slot| self.is_live(&self.offers[*slot]));
        let Some(slot) = slot else { return self.refuse(party, Reason::NothingToReplace, out) };
        let (offer, activity) = (&self.offers[slot], self.offers[slot].activity());
        let lots = size.saturating_sub(activity.counted).min(offer.lots);
        // Size that a fill holds may come back, and must not then rest above what was asked for.
        let fits = lots >= activity.filled + activity.reserved.max(1);
        match fits || lots == offer.lots {
            true => self.shrink(party, slot, lots, out),
            false => self.finish_cancel(party, order, out),
        }
    }

    fn shrink(
        &mut self,
        Party { order: id, owner }: Party,
        slot: Slot,
        lots: Lots,
        out: &mut Output,
    ) {
        self.actions.resume(&id);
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
        self.actions.answer(&id, Record::Reduced(reduced.into()), 0, out);
    }
}
