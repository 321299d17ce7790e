//! Rations sweeps that keep others from offers and then fail (C6).
//!
//! A stale sweep and one that is built to fail look alike, so neither pays for failing. A sweep
//! pays for the time in which it stood in another claim's way, in the group where it did.
//! Honest firms run up debts too, so a debt bars a trader only from offers that are contested.

use crate::book::offer::{Slot, rank};
use crate::claims::hold::Hold;
use crate::claims::plan::{Decision, Plan};
use crate::claims::{Claims, Desk};
use crate::context::Context;
use harbourline_types::{Account, FillId, GroupId, Lots, Millis, Reason};

/// A trader owes this many times what it kept another claim waiting.
const COST: Millis = 10;
/// The debt past which its sweeps are refused, and the most that it can owe.
const LIMIT_MS: Millis = 30_000;
const MOST_DEBT_MS: Millis = 2 * LIMIT_MS;
const PRUNE_EVERY_MS: Millis = 1_000;

fn is_network_failure(reason: Reason) -> bool {
    matches!(reason, Reason::GroupUnreachable | Reason::FillAborted | Reason::Overloaded)
}

impl Claims {
    /// Whether the sweeps that `home` opens for `owner` have done too much harm here.
    pub fn is_in_debt(&self, cx: &Context, home: GroupId, owner: Account) -> bool {
        let until = self.rivals.debts.get(&(home, owner));
        until.is_some_and(|until| *until > cx.now + LIMIT_MS)
    }

    pub fn charge_harm(
        &mut self,
        cx: &Context,
        debtor: (GroupId, Account),
        kept: Millis,
        why: Reason,
    ) {
        if kept == 0 || is_network_failure(why) {
            return;
        }
        // No claim waits for longer, and the rest is the network's doing.
        let kept = kept.min(cx.genesis.timings.claim_wait_ms);
        let (now, rivals) = (cx.now, &mut self.rivals);
        if now >= rivals.debts_pruned_at + PRUNE_EVERY_MS {
            rivals.debts.retain(|_, until| *until > now);
            rivals.debts_pruned_at = now;
        }
        let until = rivals.debts.entry(debtor).or_default();
        *until = (now.max(*until) + COST * kept).min(now + MOST_DEBT_MS);
    }
}

impl Desk<'_> {
    /// Whether `fill` is a debtor's sweep that has a rival for these offers.
    pub(super) fn is_over_budget(&self, fill: FillId, decision: Decision, plan: &Plan) -> bool {
        let hold = &self.claims.holds[&fill];
        let is_contested = |(slot, _): &(Slot, _)| self.offers[*slot].activity().is_contested;
        self.cx.is_spanning(&hold.open)
            && self.claims.is_in_debt(self.cx, fill.home, hold.first_leg().claimant.owner)
            && (decision == Decision::Queue || plan.offers.iter().any(is_contested))
    }

    /// Charges a sweep whose legs here have been released, if it was in anyone's way.
    pub fn charge_hold(&mut self, fill: FillId, reason: Reason) {
        let hold = self.claims.hold_mut(fill);
        if let Some(since) = hold.in_the_way_since.take() {
            let debtor = (fill.home, hold.first_leg().claimant.owner);
            self.claims.charge_harm(self.cx, debtor, self.cx.now - since, reason);
        }
    }

    /// A sweep that stops queueing has kept nobody from offers which are gone, or all held by others.
    pub(super) fn acquit_if_harmless(&mut self, fill: FillId, places: &[(Slot, u32)]) {
        let is_spoken_for = |(slot, _): &(Slot, u32)| self.offers[*slot].unreserved() == 0;
        if places.iter().all(is_spoken_for) {
            self.claims.hold_mut(fill).in_the_way_since = None;
        }
    }

    /// Marks the sweeps that keep the claim `fill` from offers which it would have had.
    pub(super) fn note_harm(&mut self, fill: FillId, decision: Decision, plan: &Plan) {
        let queued_on = plan.offers.iter().filter(|_| decision == Decision::Queue);
        let obstacles = queued_on.flat_map(|(slot, _)| &self.offers[*slot].activity().obstacles);
        let others = obstacles.copied().chain(self.ties_passed_over(fill, plan));
        for other in others.filter(|other| *other != fill).collect::<Vec<_>>() {
            let is_new =
                |hold: &Hold| hold.in_the_way_since.is_none() && self.cx.is_spanning(&hold.open);
            if self.claims.holds.get(&other).is_some_and(|hold| is_new(hold)) {
                self.note_in_the_way(other);
            }
        }
    }

    /// Starts a sweep's charge. No debtor can tie its offers again.
    fn note_in_the_way(&mut self, fill: FillId) {
        let hold = self.claims.hold_mut(fill);
        hold.in_the_way_since = Some(self.cx.now);
        for slot in hold.reserved.iter().map(|it| it.0).chain(hold.places.iter().map(|it| it.0)) {
            self.offers.update(slot, |offer| offer.activity_mut().is_contested = true);
        }
    }

    /// The fills that tie offers which a book claim would rather have had than what it got.
    fn ties_passed_over(&self, fill: FillId, plan: &Plan) -> impl Iterator<Item = FillId> {
        let legs = (0..).zip(&self.claims.holds[&fill].open.legs);
        legs.filter(|(_, leg)| leg.offers.is_empty()).flat_map(move |(position, leg)| {
            let rank = |price| rank(leg.limit.side.opposite(), price);
            let shelter = self.claims.shelters.get(&leg.limit.market);
            let ties = shelter.map(|shelter| &shelter.ties).filter(|ties| !ties.is_empty());
            let beyond = ties.map_or(0, |_| {
                let trades = || plan.trades.iter().filter(|trade| trade.leg == position);
                let is_whole = trades().map(|trade| trade.lots).sum::<Lots>() == leg.limit.lots;
                let worst = trades().map(|trade| rank(trade.price)).max().filter(|_| is_whole);
                worst.unwrap_or(rank(leg.limit.price).saturating_add(1))
            });
            let ties = ties.into_iter().flatten();
            ties.filter(move |(_, tie)| tie.best().is_some_and(|it| it < beyond)).map(|(id, _)| *id)
        })
    }
}
