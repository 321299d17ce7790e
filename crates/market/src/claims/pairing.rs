//! Pairs a match's legs with this group's offers as an instant exchange would have: each order, in
//! the order of escrow, takes the best of the older ones that it crosses (M2).

use crate::book::offer::Slot;
use crate::claims::plan::{Decision, MAX_DEAD, Planner};
use harbourline_types::{GiveWay, Lots, Reason};
use std::collections::BTreeSet;

/// One half's orders in a match, best first.
#[derive(Default)]
struct Half {
    left: Vec<Lots>,
    /// Those that have had their turn, and have some left.
    resting: BTreeSet<usize>,
    giving_way: Vec<usize>,
}

/// In a tie the home's order is the older.
const LEGS: usize = 0;
const OFFERS: usize = 1;

/// What becomes of a leg and an offer that cross.
enum Meeting {
    Trade(Lots),
    /// The order of this half may not trade with the other, and ends (O6).
    GivesWay(usize),
    /// The later of the two must let an older claim go first.
    LeftToElder,
    /// The match has no room for more. Its home opens the next.
    Full,
}

impl Planner<'_> {
    pub(super) fn pair_off(&mut self) -> Decision {
        let slots = self.crossing_offers();
        let halves = self.take_turns(&slots);
        self.plan.others_cross = self.do_others_cross(&slots, &halves);
        self.plan.searched = slots.len().saturating_sub(self.plan.work());
        self.plan.trades.sort_by_key(|trade| trade.leg);
        self.plan.offers.sort_by_key(|(slot, _)| self.desk.offers[*slot].priority());
        let GiveWay { self_trades, would_take } = &self.plan.give_way;
        self.grant_or(Decision::Refuse(match (self_trades.is_empty(), would_take.is_empty()) {
            (false, _) => Reason::SelfTrade,
            (_, false) => Reason::WouldTake,
            _ => Reason::NotEnoughOffered,
        }))
    }

    /// The live offers that the best leg crosses. None is needed behind enough that are older than every leg.
    fn crossing_offers(&mut self) -> Vec<Slot> {
        let (desk, legs) = (self.desk, &self.hold.open.legs);
        let (best, oldest) = (legs[0].limit, legs.iter().map(|leg| leg.escrowed_at).min());
        let owners = BTreeSet::from_iter(legs.iter().map(|leg| &leg.claimant.owner));
        let mut wanted = legs.iter().map(|leg| leg.limit.lots).fold(0, Lots::saturating_add);
        let (mut slots, mut dead) = (Vec::new(), 0);
        for slot in desk.offers.firm(best.market) {
            let offer = &desk.offers[slot];
            let is_full = slots.len() >= 2 * self.reach.offers || dead > MAX_DEAD;
            if is_full || wanted == 0 || !best.side.accepts(best.price, offer.price) {
                break;
            } else if !desk.is_live(offer) {
                dead += 1;
                continue;
            }
            slots.push(slot);
            if Some(offer.escrowed_at) < oldest && !owners.contains(desk.accounts.key(offer.owner))
            {
                wanted = wanted.saturating_sub(offer.unreserved());
            }
        }
        slots
    }

    fn do_others_cross(&self, slots: &[Slot], halves: &[Half; 2]) -> bool {
        let order = |half, at: usize| match half {
            LEGS => (&self.hold.open.legs[at].claimant.owner, self.hold.open.legs[at].limit),
            _ => {
                let offer = &self.desk.offers[slots[at]];
                (self.desk.accounts.key(offer.owner), offer.limit(0))
            }
        };
        [LEGS, OFFERS].into_iter().any(|half| {
            let mut left = halves[1 - half].resting.iter().map(|at| order(1 - half, *at));
            let best = left.next();
            let rivals = [best, left.find(|it| Some(it.0) != best.map(|best| best.0))];
            halves[half].giving_way.iter().map(|at| order(half, *at)).any(|(owner, limit)| {
                rivals
                    .iter()
                    .flatten()
                    .any(|it| it.0 != owner && limit.side.accepts(limit.price, it.1.price))
            })
        })
    }

    fn take_turns(&mut self, slots: &[Slot]) -> [Half; 2] {
        let (desk, legs) = (self.desk, &self.hold.open.legs);
        let offers = slots.iter().map(|slot| &desk.offers[*slot]);
        let all = (legs.iter().map(|it| (LEGS, it.escrowed_at, it.limit.lots)))
            .chain(offers.map(|it| (OFFERS, it.escrowed_at, it.unreserved())));
        let (mut halves, mut turns) = (<[Half; 2]>::default(), Vec::new());
        for (half, time, lots) in all {
            let at = halves[half].left.len();
            turns.push((time, half, (half == OFFERS).then(|| desk.offers[slots[at]].receipt), at));
            halves[half].left.push(lots);
        }
        turns.sort_unstable();
        let latest = legs.iter().map(|leg| leg.escrowed_at).max();
        for (time, half, _, taker) in turns {
            halves[half].resting.insert(taker);
            while halves[half].left[taker] > 0 {
                let pair_of =
                    |taker, maker| if half == LEGS { [taker, maker] } else { [maker, taker] };
                let crosses = |&[leg, offer]: &[usize; 2]| {
                    let limit = legs[leg].limit;
                    limit.side.accepts(limit.price, desk.offers[slots[offer]].price)
                };
                let Some(&maker) = halves[1 - half].resting.first() else { break };
                // An earlier order that still crosses the maker has been left to an elder, and is not passed.
                let rival = halves[half].resting.iter().find(|it| **it != taker);
                let pair = pair_of(taker, maker);
                if !crosses(&pair) || rival.is_some_and(|it| crosses(&pair_of(*it, maker))) {
                    break;
                }
                let lots = halves[LEGS].left[pair[LEGS]].min(halves[OFFERS].left[pair[OFFERS]]);
                // An offer that is left out keeps later legs from the older offers behind it.
                let holds_up = rival.is_some() && Some(time) < latest;
                match self.meet((pair[LEGS] as u16, slots[pair[OFFERS]]), lots, holds_up) {
                    Meeting::Trade(lots) => (0..2).for_each(|it| halves[it].take(pair[it], lots)),
                    Meeting::GivesWay(half) => {
                        halves[half].take(pair[half], Lots::MAX);
                        halves[half].giving_way.push(pair[half]);
                    }
                    Meeting::LeftToElder => break,
                    Meeting::Full => {
                        self.plan.is_overfull = true;
                        return halves;
                    }
                }
            }
        }
        halves
    }

    fn meet(&mut self, (position, slot): (u16, Slot), lots: Lots, holds_up: bool) -> Meeting {
        let (leg, offer) = (&self.hold.open.legs[usize::from(position)], &self.desk.offers[slot]);
        let is_taker = self.is_newer(leg, offer);
        // A post-only order takes nothing, and so passes no claim.
        let has_elder = match is_taker {
            true => !offer.flags.is_post_only() && self.desk.has_elder_there(offer, leg, holds_up),
            false => {
                !leg.post_only
                    && !self.is_awaited
                    && self.desk.has_elder_here(self.hold.received_at(position), offer)
            }
        };
        if has_elder {
            self.plan.leaves_offers |= is_taker;
            return Meeting::LeftToElder;
        }
        match self.gives_way(leg, slot, offer) {
            Ok(true) => Meeting::GivesWay(OFFERS),
            Ok(false) if self.plan.trades.len() < self.reach.offers => {
                let entry = self.entry(slot);
                self.plan.offers[entry].1 += lots;
                self.plan.trades.push(self.trade(position, leg, slot, lots));
                Meeting::Trade(lots)
            }
            Err(Decision::Refuse(why @ (Reason::SelfTrade | Reason::WouldTake))) => {
                let GiveWay { self_trades, would_take } = &mut self.plan.give_way;
                if why == Reason::SelfTrade { self_trades } else { would_take }.push(position);
                Meeting::GivesWay(LEGS)
            }
            Ok(false) | Err(_) => Meeting::Full,
        }
    }
}

impl Half {
    fn take(&mut self, order: usize, lots: Lots) {
        self.left[order] = self.left[order].saturating_sub(lots);
        if self.left[order] == 0 {
            self.resting.remove(&order);
        }
    }
}
