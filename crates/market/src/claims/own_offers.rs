//! What becomes of the offers that may not trade with a claim, which are mostly its owner's (O6, J7).
//!
//! An owner's offer *gives way*: it leaves the best prices and the depth, and ends once the fill has
//! settled. Until it closes, others' claims can take it. A post-only offer that would take is reserved.

use crate::book::offer::Slot;
use crate::claims::Desk;
use crate::claims::plan::{Decision, MAX_DEAD, Plan};
use harbourline_types::limits::MAX_OWN_OFFERS;
use harbourline_types::{
    ClaimResult, CloseCause, FillId, FillKind, GroupId, Leg, Note, Output, Reason, Record,
};

/// The most offers that give way in one plan. A claim that takes what there is goes on with another.
pub const MAX_ASIDE: usize = MAX_DEAD / 2;

impl Desk<'_> {
    /// Whether a book claim has met a whole batch of its owner's offers, and its fill has time for more.
    pub(super) fn may_go_past(&self, fill: FillId, decision: Decision, plan: &Plan) -> bool {
        let hold = &self.claims.holds[&fill];
        let has_time = |since| self.cx.now < since + self.cx.genesis.timings.longest_wait_ms();
        (decision, plan.is_cut, plan.evicted.len()) == (Decision::Grant, true, MAX_ASIDE)
            && hold.open.kind == FillKind::Partial
            && hold.first_leg().offers.is_empty()
            && self.cx.engine.undecided_since(fill).is_some_and(has_time)
    }

    /// Tells a claim's home of the offers that give way to it. They end if the fill settles.
    pub(super) fn evict(
        &mut self,
        fill: FillId,
        decision: Decision,
        plan: &mut Plan,
        out: &mut Output,
    ) {
        let mut evicted = std::mem::take(&mut plan.evicted);
        evicted.retain(|(slot, _)| self.offers[*slot].standing().free);
        // A claim that may yet be aborted must change nothing, so that its order can be refused.
        if decision != Decision::Grant || evicted.is_empty() {
            return;
        }
        let own_offers = evicted.iter().map(|(slot, _)| self.party(*slot).order).collect();
        let is_partial = self.claims.holds[&fill].open.kind == FillKind::Partial;
        let counting_from = is_partial.then_some(fill.sequence);
        if self.claims.holds[&fill].own.len() < MAX_OWN_OFFERS {
            self.send_note(fill, Note { own_offers, counting_from, ..Note::default() }, out);
        }
        let leg = self.claims.holds[&fill].first_leg();
        if let ([_], [(slot, _)]) = (&leg.offers[..], &evicted[..]) {
            self.feeds.note_evicted_by_name(self.offers[*slot].key, leg.claimant.order);
        }
        for &(slot, cause) in &evicted {
            match cause {
                CloseCause::SelfTrade => self.give_way(fill, slot, out),
                _ => plan.offers.push((slot, self.offers[slot].unreserved())),
            }
        }
        plan.offers.sort_by_key(|(slot, _)| self.offers[*slot].priority());
        let hold = self.claims.hold_mut(fill);
        hold.own.extend(evicted.iter().map(|(slot, _)| self.offers[*slot].key));
        hold.locked = true;
    }

    /// Has an offer give way to the order of its owner's that it meets in `fill`.
    pub fn give_way(&mut self, fill: FillId, slot: Slot, out: &mut Output) {
        let others_cross = self.claims.holds[&fill].others_cross;
        self.offers.update(slot, |offer| {
            let activity = offer.activity_mut();
            activity.gives_way_to.push(fill);
            activity.met_own_in_match |= others_cross;
        });
        self.record_claim(fill, slot, None, ClaimResult::Refused(Reason::SelfTrade), out);
    }

    /// Rows say which offers a fill has put out of its way, and not that they give way (V3).
    pub fn give_way_again(&mut self, fill: FillId) {
        let hold = &self.claims.holds[&fill];
        let gives_way = |slot: &Slot| {
            hold.reserved.iter().all(|(reserved, _)| reserved != slot)
                && self.cause_of_aside(fill, *slot) == CloseCause::SelfTrade
        };
        let own = hold.own.iter().filter_map(|key| self.offers.find(key));
        for slot in Vec::from_iter(own.filter(gives_way)) {
            self.offers.update(slot, |offer| offer.activity_mut().gives_way_to.push(fill));
        }
    }

    /// The open offers that `fill` has put out of its way, in the markets shared `with` one group.
    pub fn evicted_by(&self, fill: FillId, with: GroupId) -> Vec<Slot> {
        let open = self.claims.holds[&fill].own.iter().filter_map(|key| self.offers.find(key));
        open.filter(|slot| self.cx.half(self.offers[*slot].market).1 == with).collect()
    }

    /// Brings those back, since the fill will not settle.
    pub fn restore_evicted(&mut self, fill: FillId, with: GroupId, out: &mut Output) {
        for slot in self.evicted_by(fill, with) {
            if self.offers[slot].activity().gives_way_to == [fill] {
                out.push(Record::Restored(self.party(slot).order));
            }
            self.offers.update(slot, |it| it.activity_mut().gives_way_to.retain(|to| *to != fill));
        }
    }

    /// Why an offer closes that `fill` has reserved for that. Only a fill that an upgrade has carried
    /// over holds its owner's offers so.
    pub fn cause_of_aside(&self, fill: FillId, slot: Slot) -> CloseCause {
        let (open, offer) = (&self.claims.holds[&fill].open, &self.offers[slot]);
        let owner = *self.accounts.key(offer.owner);
        let displaces = |Leg { claimant, limit, escrowed_at, .. }: &Leg| {
            claimant.owner == owner
                && *escrowed_at > offer.escrowed_at
                && limit.side.accepts(limit.price, offer.price)
        };
        if open.kind != FillKind::Match
            || !offer.flags.is_post_only()
            || open.legs.iter().any(displaces)
        {
            CloseCause::SelfTrade
        } else {
            CloseCause::WouldTake
        }
    }
}
