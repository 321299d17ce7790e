//! An offer gets smaller, and keeps its place (O17). That ends a part of it, so it waits as a cancel
//! does (J7).

use crate::actions::{Stage, Verdict};
use crate::book::offer::{Activity, Slot};
use crate::endings::{Alike, End};
use crate::exchange::Exchange;
use harbourline_types::{Action, ActionId, Lots, MarketId, Output, Party, Reason, Record, Reduced};

impl Exchange {
    pub(super) fn reduce(
        &mut self,
        party: Party,
        (order, market, lots): (&ActionId, MarketId, Lots),
        out: &mut Output,
    ) -> Verdict {
        if order.group != self.cx.group {
            return Err(Reason::WrongGroup);
        }
        // It has no size here yet, and must not claim all that it was signed for.
        if self.waiting_action(&party.owner, order).is_some_and(Action::is_order) {
            return self.cancel(party, order, out);
        }
        let old = self.replaceable(party, order)?;
        if old.market != market {
            return Err(Reason::WrongMarket);
        }
        self.room_for_end(old.owner, Alike::Reductions(order.into()))?;
        let end = End::Reduction { id: (&party.order).into(), order: order.into(), lots };
        self.endings.begin(old.owner, end, self.guard(old.market), out);
        self.actions.go_on(&party.order, Stage::Ending);
        Ok(())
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
        self.promise_again(holder, Party { order, owner });
        let reduced = Reduced { id, owner, order, size: counted + lots, counted, filled, released };
        self.actions.answer(&id, Record::Reduced(reduced.into()), 0, out);
    }
}
