//! Plans again for a sweep whose legs got in each other's way in one market (C4).

use crate::book::offer::Slot;
use crate::claims::own_offers::MAX_ASIDE;
use crate::claims::plan::{Plan, Planner};
use harbourline_book::fitting::{Need, fit};
use harbourline_types::{CloseCause, Leg, Lots};
use std::collections::{BTreeMap, BTreeSet};

impl Planner<'_> {
    /// Whether two of the legs that this group makes are in one market.
    pub(super) fn shares_a_market(&self) -> bool {
        let mut markets = BTreeSet::new();
        self.legs().any(|(_, leg)| !markets.insert(leg.limit.market))
    }

    /// The offers within a leg's limit, best first, as far as all the legs in its market could need.
    fn candidates(&self, leg: &Leg) -> Vec<Slot> {
        let (desk, limit) = (self.desk, leg.limit);
        let rivals = self.legs().filter(|(_, other)| other.limit.market == limit.market);
        let mut wanted = rivals.map(|(_, other)| other.limit.lots).fold(0, Lots::saturating_add);
        let all: Box<dyn Iterator<Item = Slot>> =
            match (leg.offers.is_empty(), self.hold.wait_until) {
                (false, _) => Box::new(desk.named(leg).into_iter()),
                // The offers that it queues on count as held, and may be its own to take.
                (true, Some(_)) => Box::new(desk.offers.all(limit.market, self.claimant())),
                (true, None) => Box::new(desk.offers.free(limit.market, self.claimant())),
            };
        let is_wanted = |slot: &Slot| {
            let was_wanted = wanted > 0;
            wanted = wanted.saturating_sub(self.usable(*slot));
            was_wanted && limit.side.accepts(limit.price, desk.offers[*slot].price)
        };
        all.take(self.reach.offers).take_while(is_wanted).collect()
    }

    fn is_own(&self, slot: Slot) -> bool {
        self.desk.party(slot).owner == self.hold.first_leg().claimant.owner
    }

    fn usable(&self, slot: Slot) -> Lots {
        let offer = &self.desk.offers[slot];
        let may_trade = self.desk.is_live(offer) && !self.is_own(slot);
        if may_trade { self.available(slot, offer).0 } else { 0 }
    }

    /// A plan that fills every leg from what is free now, if there is one, and the offers looked at.
    pub(super) fn share_out(&self) -> (Option<Plan>, usize) {
        let candidates: Vec<_> = self.legs().map(|(_, leg)| self.candidates(leg)).collect();
        (self.share(&candidates), candidates.iter().map(Vec::len).sum())
    }

    fn share(&self, candidates: &[Vec<Slot>]) -> Option<Plan> {
        let offers = &self.desk.offers;
        let by_priority = candidates.iter().flatten().map(|slot| (offers[*slot].priority(), *slot));
        let slots: Vec<_> = BTreeSet::from_iter(by_priority).into_iter().map(|it| it.1).collect();
        let number: BTreeMap<_, _> = slots.iter().copied().zip(0..).collect();
        let need = |((_, leg), candidates): ((_, &Leg), &Vec<Slot>)| Need {
            lots: leg.limit.lots,
            offers: candidates.iter().map(|slot| number[slot]).collect(),
        };
        let needs: Vec<_> = self.legs().zip(candidates).map(need).collect();
        let shares = fit(&needs, slots.iter().map(|slot| self.usable(*slot)).collect())?;

        let (mut plan, mut taken, mut own) = (Plan::default(), BTreeMap::new(), BTreeSet::new());
        for (at, ((position, leg), candidates)) in self.legs().zip(candidates).enumerate() {
            let share = |slot: &Slot| shares.get(&(number[slot], at)).copied();
            for slot in &candidates[..=candidates.iter().rposition(|slot| share(slot).is_some())?] {
                if let Some(lots) = share(slot) {
                    *taken.entry(number[slot]).or_default() += lots;
                    plan.trades.push(self.trade(position, leg, *slot, lots));
                } else if self.is_own(*slot) && self.desk.is_live(&offers[*slot]) {
                    self.desk.may_end_offers(self.hold, leg).then(|| own.insert(*slot))?;
                }
            }
        }
        plan.offers = taken.into_iter().map(|(at, lots)| (slots[at], lots)).collect();
        plan.evicted = own.into_iter().map(|slot| (slot, CloseCause::SelfTrade)).collect();
        (plan.trades.len() <= self.reach.offers && plan.evicted.len() <= MAX_ASIDE).then_some(plan)
    }
}
