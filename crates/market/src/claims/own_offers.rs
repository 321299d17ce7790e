//! What becomes of the offers that may not trade with a claim, which are mostly its owner's (O6, J7).

use crate::book::offer::Slot;
use crate::claims::Desk;
use crate::claims::plan::{Decision, MAX_DEAD, Plan};
use crate::waits::Timer;
use harbourline_types::{CloseCause, FillId, FillKind, Leg, Note, Output};

/// The most offers that a claim sets aside. One that takes what there is goes on in another fill.
pub const MAX_ASIDE: usize = MAX_DEAD / 2;
/// How far into the book such a claim looks for others' offers before it waits (B2).
const MAX_SEARCHED: usize = 4 * MAX_ASIDE;

impl Desk<'_> {
    /// Why an offer that `fill` has set aside closes.
    pub fn cause_of_aside(&self, fill: FillId, slot: Slot) -> CloseCause {
        let (open, offer) = (&self.claims.holds[&fill].open, &self.offers[slot]);
        let owner = *self.accounts.key(offer.owner);
        let displaces = |Leg { claimant, limit, escrowed_at, .. }: &Leg| {
            claimant.owner == owner
                && *escrowed_at > offer.escrowed_at
                && limit.side.accepts(limit.price, offer.price)
        };
        if open.kind != FillKind::Match || open.legs.iter().any(displaces) {
            CloseCause::SelfTrade
        } else {
            CloseCause::WouldTake
        }
    }

    /// Makes a claim wait as a cancel would, if all that it would do is take back its owner's offers.
    /// Says whether it does. Later claims would pass one that waited with others' offers to take (C1).
    /// A match never waits, since it holds other traders' offers.
    pub(super) fn waits_out_delay(
        &mut self,
        fill: FillId,
        decision: Decision,
        plan: &Plan,
        out: &mut Output,
    ) -> bool {
        let only_closes =
            decision == Decision::Grant && plan.trades.is_empty() && !plan.evicted.is_empty();
        let hold = &self.claims.holds[&fill];
        if !only_closes || hold.open.kind != FillKind::Partial {
            return false;
        }
        let delay = self.cx.genesis.cancel_delay(hold.first_leg().limit.market);
        let until = self.cx.engine.undecided_since(fill).map(|since| since + delay);
        let Some(until) = until.filter(|until| self.cx.now < *until) else { return false };
        // An order that goes on in further fills waits once. Its age is by its own group's time.
        let due = hold.first_leg().escrowed_at.saturating_add(delay);
        if self.cx.clocks.has_reached(fill.home, due) || plan.is_cut && self.finds_others(fill) {
            return false;
        }
        self.cx.waits.set_timer(until, Timer::Serve(fill));
        self.allow_for_wait(fill, out);
        true
    }

    /// Whether a claim that is cut short among its owner's offers will soon come to someone else's.
    fn finds_others(&mut self, fill: FillId) -> bool {
        let Leg { claimant, limit, .. } = *self.claims.holds[&fill].first_leg();
        let mut searched = 0;
        let is_found = (self.offers.free(limit.market).take(MAX_SEARCHED))
            .map(|slot| &self.offers[slot])
            .take_while(|offer| limit.side.accepts(limit.price, offer.price))
            .inspect(|_| searched += 1)
            .any(|offer| *self.accounts.key(offer.owner) != claimant.owner && self.is_live(offer));
        self.charge_claim(claimant.owner, searched);
        is_found
    }

    /// Tells a claim's home of the offers that give way to it. They close if the fill settles.
    pub(super) fn evict(
        &mut self,
        fill: FillId,
        decision: Decision,
        plan: &mut Plan,
        out: &mut Output,
    ) {
        // A claim that may yet be aborted must change nothing, so that its order can be refused.
        let is_needless = plan.evicted.is_empty() && !self.claims.holds[&fill].is_all_or_none();
        if decision != Decision::Grant || is_needless {
            return plan.evicted.clear();
        }
        // One that cannot be reserved may be filled whole before this claim settles.
        plan.evicted.retain(|(slot, _)| self.offers[*slot].standing().free);
        let own_offers: Vec<_> =
            plan.evicted.iter().map(|(slot, _)| self.party(*slot).order).collect();
        let is_partial = self.claims.holds[&fill].open.kind == FillKind::Partial;
        let counting_from = is_partial.then_some(fill.sequence);
        if !own_offers.is_empty() {
            self.send_note(fill, Note { own_offers, counting_from, ..Note::default() }, out);
        }
        let leg = self.claims.holds[&fill].first_leg();
        if let ([_], [(slot, _)]) = (&leg.offers[..], &plan.evicted[..]) {
            self.feeds.note_evicted_by_name(self.offers[*slot].key, leg.claimant.order);
        }
        self.set_aside(fill, plan);
    }

    fn set_aside(&mut self, fill: FillId, plan: &mut Plan) {
        let evicted = std::mem::take(&mut plan.evicted);
        let evicted = || evicted.iter().map(|(slot, _)| (*slot, &self.offers[*slot]));
        let free = evicted().filter(|(_, offer)| offer.standing().free);
        plan.offers.extend(free.map(|(slot, offer)| (slot, offer.unreserved())));
        plan.offers.sort_by_key(|(slot, _)| self.offers[*slot].priority());
        self.claims.hold_mut(fill).own = evicted().map(|(_, offer)| offer.key).collect();
    }
}
