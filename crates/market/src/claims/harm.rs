//! Finds the sweeps that keep others from offers, which pay for that if they fail (C6).

use crate::book::offer::{Slot, rank};
use crate::claims::plan::{Decision, Plan};
use crate::claims::{Claims, Desk};
use crate::sweeps::debts::CONTESTED_FOR_MS;
use crate::tables::Key;
use harbourline_types::{FillId, Lots, MarketId, Millis, Reason};
use std::collections::BTreeSet;

impl Claims {
    /// Gives the time since which a sweep has been in another's way, if it has. It may come to be again.
    fn stop_charge(&mut self, fill: FillId) -> Option<Millis> {
        self.hold_mut(fill).in_the_way_since.take().inspect(|_| self.set_harmless(fill, true))
    }

    fn set_harmless(&mut self, fill: FillId, is_harmless: bool) {
        for market in
            BTreeSet::from_iter(self.holds[&fill].open.legs.iter().map(|it| it.limit.market))
        {
            self.shelters.entry(market).and_modify(|it| it.ties.set_harmless(fill, is_harmless));
        }
    }
}

impl Desk<'_> {
    /// Whether `fill` is a debtor's sweep that has a rival for these offers.
    pub(super) fn is_over_budget(&self, fill: FillId, decision: Decision, plan: &Plan) -> bool {
        let hold = &self.claims.holds[&fill];
        let is_contested =
            |(slot, _): &(Slot, _)| self.cx.now < self.offers[*slot].activity().contested_until;
        self.cx.is_spanning(&hold.open)
            && self.rivals.is_in_debt(self.cx, fill.home, hold.first_leg().claimant.owner)
            && (decision == Decision::Queue || plan.offers.iter().any(is_contested))
    }

    /// Charges a sweep whose legs here have been released, if it was in anyone's way.
    pub fn charge_hold(&mut self, fill: FillId, reason: Reason) {
        if let Some(since) = self.claims.stop_charge(fill) {
            let debtor = (fill.home, self.claims.holds[&fill].first_leg().claimant.owner);
            self.rivals.charge_harm(self.cx, debtor, self.cx.now - since, reason);
        }
    }

    /// A sweep that stops queueing has kept nobody from offers which are gone, or all held by others.
    pub(super) fn acquit_if_harmless(&mut self, fill: FillId, places: &[(Slot, u32)]) {
        let is_spoken_for = |(slot, _): &(Slot, u32)| self.offers[*slot].unreserved() == 0;
        if places.iter().all(is_spoken_for) {
            self.claims.stop_charge(fill);
        }
    }

    /// Marks the sweeps that keep the claim `fill` from offers which it would have had.
    pub(super) fn note_harm(&mut self, fill: FillId, decision: Decision, plan: &Plan) {
        let queued_on = plan.offers.iter().filter(|_| decision == Decision::Queue);
        let mut others = BTreeSet::from_iter(queued_on.flat_map(|it| self.new_obstacles(it.0)));
        for (market, beyond) in Vec::from_iter(self.passed_over(fill, plan)) {
            let ties = self.claims.shelter_mut(market).ties.harmless_from((0, Key::FIRST));
            for (offer, other) in Vec::from_iter(ties.take_while(|(offer, _)| offer.0 < beyond)) {
                match self.is_live_offer(offer.1) {
                    true => _ = others.insert(other),
                    false => self.claims.shelter_mut(market).ties.let_go(offer, other),
                }
            }
        }
        others.retain(|other| *other != fill && self.claims.holds.contains_key(other));
        others.into_iter().for_each(|other| self.note_in_the_way(other));
    }

    /// The ties that hold an offer or queue on it, and have yet to be found in anyone's way.
    fn new_obstacles(&self, slot: Slot) -> impl Iterator<Item = FillId> {
        let offer = &self.offers[slot];
        let ranked = (offer.priority().0, offer.key);
        let ties =
            self.claims.ties(offer.market).into_iter().flat_map(move |it| it.harmless_from(ranked));
        ties.take_while(move |it| it.0 == ranked).map(|it| it.1).filter(move |fill| {
            let places = self.claims.holds.get(fill).map_or(&[][..], |hold| &hold.places);
            offer.activity().holders.binary_search(fill).is_ok()
                || places.binary_search_by_key(&slot, |place| place.0).is_ok()
        })
    }

    /// Starts a sweep's charge, if several groups grant it. For a while no debtor can tie its offers again.
    fn note_in_the_way(&mut self, fill: FillId) {
        self.claims.set_harmless(fill, false);
        let hold = self.claims.hold_mut(fill);
        if hold.in_the_way_since.is_some() || !self.cx.is_spanning(&hold.open) {
            return;
        }
        hold.in_the_way_since = Some(self.cx.now);
        let until = self.cx.now + CONTESTED_FOR_MS;
        for slot in hold.reserved.iter().map(|it| it.0).chain(hold.places.iter().map(|it| it.0)) {
            self.offers.update(slot, |offer| offer.activity_mut().contested_until = until);
        }
    }

    /// For each book leg in a market with ties, the rank below which it would rather have had an offer.
    fn passed_over(&self, fill: FillId, plan: &Plan) -> impl Iterator<Item = (MarketId, u64)> {
        let legs = (0..).zip(&self.claims.holds[&fill].open.legs);
        let tied =
            legs.filter(|(_, leg)| leg.offers.is_empty() && self.claims.has_ties(leg.limit.market));
        tied.map(move |(position, leg)| {
            let rank = |price| rank(leg.limit.side.opposite(), price);
            let trades = || plan.trades.iter().filter(|trade| trade.leg == position);
            let is_whole = trades().map(|trade| trade.lots).sum::<Lots>() == leg.limit.lots;
            let worst = trades().map(|trade| rank(trade.price)).max().filter(|_| is_whole);
            (leg.limit.market, worst.unwrap_or(rank(leg.limit.price).saturating_add(1)))
        })
    }
}
