//! The lots that sweeps have picked, or wait for, and the orders that should wait for them (D15).
//!
//! A sweep often fails, so its picks are *tied*: out of the book, but expected back. They are filed by
//! their offers' priority, so an order finds those that it would rather have without looking at others.

use crate::order::{Order, level};
use crate::orders::{Slot, place};
use crate::taking::Plan;
use crate::{Book, Event, VISIT};
use harbourline_types::book::{Age, Ticket};
use harbourline_types::{ActionId, Lots, Millis, Side, Ticks, TimeInForce};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The ties that one order looks at. It does not wait for worse ones.
const MOST_TIES: usize = 256;

/// An offer's side, level and rank.
type Place = (Side, (u64, u64));

/// Every place of a sweep is in `lots`, until its offer ends.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ties {
    /// By their tickets' numbers.
    sweeps: BTreeMap<u64, Sweep>,
    lots: BTreeMap<(Place, u64), (Slot, Lots)>,
    /// Those of them that are picked, and not just wanted.
    picked: BTreeSet<(Place, u64)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sweep {
    pub age: Age,
    pub stage: Stage,
    /// When it picked, or the number of its arrival while it waits.
    pub number: u64,
    /// When orders cease to wait for it, or it ceases to wait.
    pub until: Millis,
    pub places: Vec<Place>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Stage {
    /// It holds nothing, but younger sweeps must leave it the lots that it wants.
    Waits,
    Picked {
        /// The offers of its owner's that it passed, and their side.
        own: (Side, Vec<ActionId>),
        has_hindered: bool,
    },
}

/// Lots of one offer that one sweep has picked.
#[derive(Clone, Copy)]
pub struct Tied {
    pub slot: Slot,
    pub lots: Lots,
    pub sweep: u64,
    pub until: Millis,
}

impl Sweep {
    pub fn has_picked(&self) -> bool {
        matches!(self.stage, Stage::Picked { .. })
    }
}

impl Ties {
    pub fn is_empty(&self) -> bool {
        self.lots.is_empty()
    }

    pub fn insert<'a>(
        &mut self,
        (number, mut sweep): (u64, Sweep),
        shares: impl Iterator<Item = (Slot, &'a Order, Lots)>,
    ) {
        for (slot, offer, lots) in shares {
            let place = (offer.side, place(offer));
            self.lots.entry((place, number)).or_insert((slot, 0)).1 += lots;
            self.picked.extend(sweep.has_picked().then_some((place, number)));
            sweep.places.push(place);
        }
        self.sweeps.insert(number, sweep);
    }

    /// Gives the sweep, and its lots of the offers that are still in the book.
    pub fn remove(&mut self, number: u64) -> Option<(Sweep, Vec<(Slot, Lots)>)> {
        let sweep = self.sweeps.remove(&number)?;
        sweep.places.iter().for_each(|place| _ = self.picked.remove(&(*place, number)));
        let lots =
            sweep.places.iter().filter_map(|place| self.lots.remove(&(*place, number))).collect();
        Some((sweep, lots))
    }

    /// Says whether any sweep had picked or wanted it.
    pub fn forget_offer(&mut self, offer: &Order) -> bool {
        let place = (offer.side, place(offer));
        self.picked.extract_if((place, 0)..=(place, u64::MAX), |_| true).for_each(drop);
        self.lots.extract_if((place, 0)..=(place, u64::MAX), |_, _| true).count() > 0
    }

    /// What sweeps have or want of the offers from `first` to `last`, best first.
    fn between(&self, first: Place, last: Place) -> impl Iterator<Item = (&Sweep, Tied)> {
        self.lots.range((first, 0)..=(last, u64::MAX)).filter_map(
            |(&(_, number), &(slot, lots))| {
                let sweep = self.sweeps.get(&number)?;
                Some((sweep, Tied { slot, lots, sweep: number, until: sweep.until }))
            },
        )
    }

    pub fn has_picked(&self, offer: &Order) -> bool {
        self.on(offer).any(|(sweep, _)| sweep.has_picked())
    }

    pub fn on(&self, offer: &Order) -> impl Iterator<Item = (&Sweep, Tied)> {
        let place = (offer.side, place(offer));
        self.between(place, place)
    }
}

impl Book {
    /// The best price of a live offer that a sweep has picked.
    pub(crate) fn best_tied(&mut self, side: Side) -> Option<Ticks> {
        loop {
            let ties = &self.state.ties;
            let best = ties.picked.range(((side, (0, 0)), 0)..).next();
            let best = *best.filter(|((of, _), _)| *of == side)?;
            let offer = &self.orders[ties.lots[&best].0];
            if !self.is_dead(offer) {
                return Some(offer.price);
            }
            self.state.ties.picked.remove(&best);
        }
    }

    /// The live picks of sweeps that `order` could have instead, at a better price than the offer
    /// `worst`, or with none at any within its limit.
    pub(crate) fn ties_before(
        &self,
        (order, named): (&Order, &[ActionId]),
        worst: Option<Slot>,
    ) -> impl Iterator<Item = (&Sweep, Tied)> {
        let (side, ties) = (order.side.opposite(), &self.state.ties);
        let last = match worst {
            Some(slot) => level(side, self.orders[slot].price).checked_sub(1),
            None => Some(level(side, order.price)),
        };
        let all = last.filter(|_| named.is_empty()).map(|last| (side, (last, u64::MAX)));
        let all = all.into_iter().flat_map(move |last| ties.between((side, (0, 0)), last));
        let named = self.named(side, named).map(|slot| &self.orders[slot]);
        let named = named.filter(move |offer| Some(level(side, offer.price)) <= last);
        all.chain(named.flat_map(|offer| ties.on(offer))).take(MOST_TIES).filter(|(sweep, tied)| {
            let offer = &self.orders[tied.slot];
            sweep.has_picked() && offer.owner != order.owner && !self.is_dead(offer)
        })
    }

    /// The ties for which an order with this plan waits: those from before its arrival whose time is not
    /// up. One of all or none does not wait for too little.
    pub(crate) fn awaited_ties(
        &mut self,
        order: &Order,
        named: &[ActionId],
        plan: &Plan,
        number: u64,
    ) -> Vec<Tied> {
        let worst = plan.takes.last().filter(|_| plan.left == 0).map(|(slot, _)| *slot);
        let is_awaited = |sweep: &Sweep| sweep.number < number && self.state.now < sweep.until;
        let ties = self.ties_before((order, named), worst).filter(|(sweep, _)| is_awaited(sweep));
        let until_expiry =
            |tied: Tied| Tied { until: tied.until.min(self.orders[tied.slot].expires_at), ..tied };
        let mut ties = Vec::from_iter(ties.map(|(_, tied)| until_expiry(tied)));
        self.state.looks += ties.len() * VISIT;
        let lots = ties.iter().map(|tied| tied.lots).fold(0, Lots::saturating_add);
        if order.tif == TimeInForce::Fok && lots < plan.left && ties.len() < MOST_TIES {
            ties.clear();
        }
        ties
    }

    pub(crate) fn note_hindrances(&mut self, ties: &[Tied]) {
        for tied in ties {
            let stage = self.state.ties.sweeps.get_mut(&tied.sweep).map(|sweep| &mut sweep.stage);
            if let Some(Stage::Picked { has_hindered: has_hindered @ false, .. }) = stage {
                *has_hindered = true;
                self.emit(Event::Hinders(Ticket { side: Side::Sell, number: tied.sweep }));
            }
        }
    }
}
