//! The offers that a sweep's legs could use, and how they would share them (C4). Legs that name no
//! offers share one walk, so many legs cost little more than one.

use crate::Book;
use crate::fitting::{Need, fit};
use crate::order::Order;
use crate::orders::{Slot, place};
use crate::taking::Halt;
use crate::ties::{Sweep, Tied};
use harbourline_types::book::{Sweeping, is_far_from};
use harbourline_types::{ActionId, Lots, Ticks};
use std::collections::BTreeSet;

/// The lots that each leg has of each offer, by leg and then best first.
pub type Shares = Vec<(usize, Slot, Lots)>;

/// Which of an offer's lots to count.
#[derive(Clone, Copy, PartialEq)]
pub enum Counting {
    /// The free lots that no older sweep waits for.
    Now,
    /// Also those picked by sweeps that this one may wait for.
    AfterWaiting,
    /// All that any sweep or waiting order could give back.
    AtBest,
}

fn counts_picks_of(sweep: &Sweeping, other: &Sweep, counting: Counting) -> bool {
    match counting {
        Counting::Now => false,
        Counting::AfterWaiting => sweep.is_alone || other.age >= sweep.age(),
        Counting::AtBest => true,
    }
}

/// One look at the book, for all the legs that name no offer, or for one that does.
struct Walk {
    legs: Vec<usize>,
    /// With the widest of their limits.
    order: Order,
    named: Vec<ActionId>,
    /// Best first.
    offers: Vec<Slot>,
    own: Vec<Slot>,
    halt: Option<Halt>,
}

pub struct Reach {
    walks: Vec<Walk>,
    /// Those of all the walks, best first.
    offers: Vec<Slot>,
    /// By leg, with positions among those.
    needs: Vec<Need>,
    /// The best offer that a waiting order holds.
    held: Option<Slot>,
}

impl Reach {
    pub fn halts(&self, halt: Halt) -> bool {
        self.walks.iter().any(|walk| walk.halt == Some(halt))
    }

    /// Whether a walk has stopped at an offer of its owner's.
    pub fn is_barred(&self) -> bool {
        self.walks.iter().any(|walk| matches!(walk.halt, Some(Halt::OwnOffer(_))))
    }
}

impl Book {
    pub(crate) fn reach(&mut self, sweep: &Sweeping) -> Reach {
        let (plain, naming): (Vec<_>, Vec<_>) =
            (0..sweep.legs.len()).partition(|leg| sweep.legs[*leg].named.is_empty());
        let groups =
            naming.into_iter().map(|leg| vec![leg]).chain((!plain.is_empty()).then_some(plain));
        let walks = Vec::from_iter(groups.map(|legs| self.walk(sweep, legs)));
        let offers = self.ranked(walks.iter().flat_map(|walk| walk.offers.iter().copied()));
        let mut needs = Vec::from_iter(
            sweep.legs.iter().map(|leg| Need { lots: leg.lots, offers: Vec::new() }),
        );
        for walk in &walks {
            let find = |slot: &Slot| {
                let offer = &self.orders[*slot];
                (
                    offers.partition_point(|other| place(&self.orders[*other]) < place(offer)),
                    offer.price,
                )
            };
            let found: Vec<(usize, Ticks)> = walk.offers.iter().map(find).collect();
            for &leg in &walk.legs {
                let within = found
                    .iter()
                    .take_while(|(_, price)| sweep.side.accepts(sweep.legs[leg].price, *price));
                needs[leg].offers = within.map(|(position, _)| *position).collect();
            }
        }
        // Finding, counting and fitting each take a look or two.
        self.state.looks += 4 * offers.len() + sweep.legs.len();
        Reach { walks, offers, needs, held: self.best_held(sweep.side.opposite()) }
    }

    fn ranked(&self, slots: impl Iterator<Item = Slot>) -> Vec<Slot> {
        let mut slots = Vec::from_iter(slots);
        slots.sort_by_key(|slot| place(&self.orders[*slot]));
        slots.dedup();
        slots
    }

    /// As many of the best offers as could cover all of a sweep's legs, and those that are named or tied.
    /// None lies behind an offer of its owner's that it may not end (D8).
    fn walk(&mut self, sweep: &Sweeping, legs: Vec<usize>) -> Walk {
        let lots = sweep.legs.iter().map(|leg| leg.lots).fold(0, Lots::saturating_add);
        let wider = |widest, price| if sweep.side.accepts(widest, price) { widest } else { price };
        let first = &sweep.legs[legs[0]];
        let price = legs.iter().map(|leg| sweep.legs[*leg].price).fold(first.price, wider);
        let (order, named) = (Order::of_sweep(sweep, price, lots), first.named.clone());
        let plan = self.plan(&order, &named, None);
        let may_take = |slot: &Slot| {
            self.orders[*slot].owner != order.owner && !self.is_dead(&self.orders[*slot])
        };
        let tied = self.ties_before((&order, &named), None).map(|(_, tied)| tied.slot);
        let others = self.named(order.side.opposite(), &named).filter(may_take).chain(tied);
        let others = others.filter(|slot| match plan.halt {
            Some(Halt::OwnOffer(own)) => place(&self.orders[*slot]) < place(&self.orders[own]),
            _ => true,
        });
        let offers = self.ranked(plan.takes.iter().map(|(slot, _)| *slot).chain(others));
        Walk { legs, order, named, offers, own: plan.own, halt: plan.halt }
    }

    pub(crate) fn share(
        &self,
        sweep: &Sweeping,
        reach: &Reach,
        counting: Counting,
    ) -> Option<Shares> {
        let sizes = reach.offers.iter().map(|slot| self.count(sweep, *slot, counting)).collect();
        let shares = fit(&reach.needs, sizes)?.into_iter();
        let mut shares =
            Vec::from_iter(shares.map(|((at, leg), lots)| (leg, reach.offers[at], lots)));
        shares.sort_by_key(|(leg, ..)| *leg);
        (!self.passes_far(sweep, reach, &shares, counting)).then_some(shares)
    }

    pub(crate) fn count(&self, sweep: &Sweeping, slot: Slot, counting: Counting) -> Lots {
        let offer = &self.orders[slot];
        let held = if counting == Counting::AtBest { 0 } else { offer.held };
        let (mut lots, mut awaited) = (offer.unpicked() - held, 0 as Lots);
        for (other, tied) in self.state.ties.on(offer) {
            if other.has_picked() {
                lots += if counts_picks_of(sweep, other, counting) { tied.lots } else { 0 };
            } else if counting != Counting::AtBest && other.age < sweep.age() {
                awaited = awaited.saturating_add(tied.lots);
            }
        }
        lots.saturating_sub(awaited)
    }

    /// The worst offer that a walk's legs have.
    fn worst_of(&self, walk: &Walk, shares: &Shares) -> Option<Slot> {
        let own = shares.iter().filter(|(leg, ..)| walk.legs.binary_search(leg).is_ok());
        own.map(|(_, slot, _)| *slot).max_by_key(|slot| place(&self.orders[*slot]))
    }

    /// The ties that keep a sweep from better offers than its `shares`, or from any if it has none.
    pub(crate) fn ties_passed(&self, reach: &Reach, shares: Option<&Shares>) -> Vec<Tied> {
        let passed = reach.walks.iter().flat_map(|walk| {
            let worst = shares.and_then(|shares| self.worst_of(walk, shares));
            self.ties_before((&walk.order, &walk.named), worst).map(|(_, tied)| tied)
        });
        passed.collect()
    }

    /// Whether `shares` would leave a tied or held offer, which they do not count, for a far worse one that no leg
    /// names. Otherwise anyone could hide a book with a failing sweep, and be bought from at any price.
    fn passes_far(
        &self,
        sweep: &Sweeping,
        reach: &Reach,
        shares: &Shares,
        counting: Counting,
    ) -> bool {
        reach.walks.iter().filter(|walk| walk.named.is_empty()).any(|walk| {
            let Some(worst) = self.worst_of(walk, shares) else { return false };
            let is_far = |held: Slot| {
                walk.order.passes_far(self.orders[held].price, self.orders[worst].price)
            };
            counting != Counting::AtBest && reach.held.is_some_and(is_far)
                || self.ties_before((&walk.order, &[]), Some(worst)).any(|(other, tied)| {
                    let price = self.orders[tied.slot].price;
                    !counts_picks_of(sweep, other, counting)
                        && is_far_from(price, self.orders[worst].price)
                })
        })
    }

    /// The offers of its owner's that rank before those of a sweep's `shares`.
    pub(crate) fn own_passed(&self, reach: &Reach, shares: &Shares) -> Vec<ActionId> {
        let mut own = BTreeSet::new();
        for walk in &reach.walks {
            let worst = self.worst_of(walk, shares).map(|slot| place(&self.orders[slot]));
            let met = walk.own.iter().map(|slot| &self.orders[*slot]);
            own.extend(met.filter(|offer| Some(place(offer)) < worst).map(|offer| offer.id));
        }
        own.into_iter().collect()
    }
}
