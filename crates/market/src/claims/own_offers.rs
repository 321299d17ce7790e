//! What becomes of the offers that may not trade with a claim, which are mostly its owner's (O6, J7).

use crate::claims::Desk;
use crate::claims::hold::Hold;
use crate::claims::plan::{Decision, MAX_DEAD, Plan};
use crate::takers::list_own_offers;
use crate::waits::Timer;
use harbourline_types::{FillId, FillKind, Note, Output, Rule};

/// The most own offers that a claim sets aside. One that takes what there is closes any more at once.
pub const MAX_ASIDE: usize = MAX_DEAD / 2;

#[derive(PartialEq)]
enum Eviction {
    None,
    /// They are reserved, and close if the fill settles.
    Aside,
    Now,
}

impl Desk<'_> {
    /// A claim that may yet be aborted must change nothing, so that its order can be refused.
    fn eviction(&self, hold: &Hold, decision: Decision, plan: &Plan) -> Eviction {
        let may_set_aside = hold.open.kind == FillKind::Partial
            && self.cx.has(Rule::OwnOffersAside)
            && hold.noted.own_offers.is_empty()
            && plan.evicted.len() <= MAX_ASIDE;
        match decision {
            _ if plan.evicted.is_empty() && !hold.is_all_or_none() => Eviction::None,
            Decision::Grant if hold.is_all_or_none() || may_set_aside => Eviction::Aside,
            _ if hold.is_all_or_none() => Eviction::None,
            Decision::Defer(_) if may_set_aside => Eviction::None,
            _ => Eviction::Now,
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
    ) -> bool {
        let hold = &self.claims.holds[&fill];
        let delays = plan
            .evicted
            .iter()
            .map(|(slot, _)| self.cx.genesis.cancel_delay(self.offers[*slot].market));
        let until =
            delays.max().and_then(|delay| Some(self.cx.engine.undecided_since(fill)? + delay));
        let Some(until) = until.filter(|until| self.cx.now < *until) else { return false };
        let waits = self.cx.has(Rule::DelayedSelfTrades)
            && hold.open.kind != FillKind::Match
            && matches!(decision, Decision::Refuse(_))
            && self.eviction(hold, decision, plan) != Eviction::None;
        if waits {
            self.cx.waits.set_timer(until, Timer::Serve(fill));
        }
        waits
    }

    /// Tells a claim's home of the offers that give way to it. Leaves in the plan those to close now.
    pub(super) fn evict(
        &mut self,
        fill: FillId,
        decision: Decision,
        plan: &mut Plan,
        out: &mut Output,
    ) {
        let eviction = self.eviction(&self.claims.holds[&fill], decision, plan);
        let keeps_count = self.cx.has(Rule::OwnOffersAside);
        if eviction == Eviction::None {
            return plan.evicted.clear();
        } else if eviction == Eviction::Aside && keeps_count {
            // One that cannot be reserved may be filled whole before this claim settles.
            plan.evicted.retain(|(slot, _)| self.offers[*slot].standing().free);
        }
        let own_offers: Vec<_> =
            plan.evicted.iter().map(|(slot, _)| self.party(*slot).order).collect();
        if eviction == Eviction::Now && keeps_count {
            list_own_offers(
                &mut self.claims.hold_mut(fill).noted.own_offers,
                own_offers.iter().copied(),
            );
        }
        let is_partial = self.claims.holds[&fill].open.kind == FillKind::Partial;
        let counting_from = (eviction == Eviction::Aside && is_partial).then_some(fill.sequence);
        if !own_offers.is_empty() {
            self.send_note(fill, Note { own_offers, counting_from, ..Note::default() }, out);
        }
        let leg = self.claims.holds[&fill].first_leg();
        if let ([_], [(slot, _)]) = (&leg.offers[..], &plan.evicted[..]) {
            self.feeds.note_evicted_by_name(self.offers[*slot].key, leg.claimant.order);
        }
        if eviction == Eviction::Aside {
            self.set_aside(fill, plan);
        }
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
