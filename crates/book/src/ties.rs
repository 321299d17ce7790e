//! The lots that sweeps have picked, and the sweeps that wait (D15).
//!
//! A sweep often fails, so its picks are *tied*: out of the book, but expected back. They are filed by
//! their offers' priority, so an order finds those in its way without looking at others.

use crate::order::Order;
use crate::orders::{Place, Slot, place};
use crate::{Book, Event};
use harbourline_types::book::{Age, Sweeping, Ticket};
use harbourline_types::{Lots, Millis, Side};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The ties that one entry looks at.
pub const MOST_TIES: usize = 256;

/// Every place of a sweep is in `lots`, until its offer ends.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ties {
    /// By their tickets' numbers.
    sweeps: BTreeMap<u64, Sweep>,
    by_age: [BTreeSet<(Age, u64)>; 2],
    lots: BTreeMap<(Side, Place, u64), (Slot, Lots)>,
    /// The longest that an entry waits for any, from when it has its place.
    awaited_ms: Millis,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sweep {
    pub age: Age,
    /// Of the offers that it takes.
    side: Side,
    /// When orders cease to wait for it, or it ceases to wait.
    until: Millis,
    /// It has none while it waits.
    places: Vec<Place>,
    has_hindered: bool,
}

/// Lots of one offer that one sweep has picked.
#[derive(Clone, Copy)]
pub struct Tied {
    pub slot: Slot,
    pub lots: Lots,
    sweep: u64,
    until: Millis,
}

impl Ties {
    pub fn insert<'a>(
        &mut self,
        (Ticket { number, .. }, sweep): (Ticket, &Sweeping),
        until: Millis,
        picks: impl Iterator<Item = (Slot, &'a Order, Lots)>,
    ) {
        let (age, side, mut places) = (sweep.age(), sweep.side.opposite(), Vec::new());
        for (slot, offer, lots) in picks {
            self.lots.entry((side, place(offer), number)).or_insert((slot, 0)).1 += lots;
            places.push(place(offer));
        }
        self.awaited_ms = sweep.awaited_ms;
        self.by_age[side as usize].insert((age, number));
        self.sweeps.insert(number, Sweep { age, side, until, places, has_hindered: false });
    }

    /// Gives the sweep's lots of the offers that are still in the book.
    pub fn remove(&mut self, Ticket { number, .. }: Ticket) -> Vec<(Slot, Lots)> {
        let Some(Sweep { age, side, places, .. }) = self.sweeps.remove(&number) else {
            return Vec::new();
        };
        self.by_age[side as usize].remove(&(age, number));
        places.into_iter().filter_map(|place| self.lots.remove(&(side, place, number))).collect()
    }

    /// Says whether any sweep had picked it.
    pub fn forget_offer(&mut self, offer: &Order) -> bool {
        let (side, place) = (offer.side, place(offer));
        self.lots.extract_if((side, place, 0)..=(side, place, u64::MAX), |_, _| true).count() > 0
    }

    pub fn waits_until(&self, ticket: Ticket) -> Option<Millis> {
        self.sweeps.get(&ticket.number).map(|sweep| sweep.until)
    }

    /// Until when an entry waits for `ties`, if it has had its place since `placed_at`.
    pub fn awaited_until(&self, ties: &[Tied], placed_at: Option<Millis>) -> Option<Millis> {
        let latest = placed_at.map_or(Millis::MAX, |time| time.saturating_add(self.awaited_ms));
        ties.iter().map(|tied| tied.until.min(latest)).max()
    }

    /// Of the sweeps that have picked offers of this side, or wait to.
    pub fn oldest(&self, side: Side) -> Option<Age> {
        self.by_age[side as usize].first().map(|(age, _)| *age)
    }

    /// What sweeps have of the offers from `first` to `last`, best first.
    fn between(
        &self,
        side: Side,
        first: Place,
        last: Place,
    ) -> impl Iterator<Item = (&Sweep, Tied)> {
        let lots = self.lots.range((side, first, 0)..=(side, last, u64::MAX));
        lots.map(|(&(.., number), &(slot, lots))| {
            let sweep = &self.sweeps[&number];
            (sweep, Tied { slot, lots, sweep: number, until: sweep.until })
        })
    }

    pub fn on(&self, offer: &Order) -> impl Iterator<Item = (&Sweep, Tied)> + use<'_> {
        self.between(offer.side, place(offer), place(offer))
    }

    pub fn lots_of(&self, offer: &Order) -> Lots {
        self.on(offer).map(|(_, tied)| tied.lots).sum()
    }
}

impl Book {
    /// Whether an offer has come to cross lots that a sweep has picked, as it can in an outage.
    pub fn crosses_a_tie(&self) -> bool {
        [Side::Buy, Side::Sell].into_iter().any(|side| {
            let best = || self.orders.best(side.opposite()).map(|slot| &self.orders[slot]);
            self.best_tied(side).is_some_and(|tied| best().is_some_and(|it| it.reaches(tied)))
        })
    }

    /// The best place of a live offer that a sweep has picked.
    pub(crate) fn best_tied(&self, side: Side) -> Option<Place> {
        let (_, best) = self.ties_ahead(side, (u64::MAX, u64::MAX)).next()?;
        Some(place(&self.orders[best.slot]))
    }

    /// The live picks of sweeps that rank ahead of `reach`, best first.
    pub(crate) fn ties_ahead(
        &self,
        side: Side,
        reach: Place,
    ) -> impl Iterator<Item = (&Sweep, Tied)> {
        self.state.ties.between(side, (0, 0), reach).filter(move |(_, tied)| {
            let offer = &self.orders[tied.slot];
            place(offer) < reach && !self.is_dead(offer)
        })
    }

    pub(crate) fn note_hindrances(&mut self, ties: &[Tied]) {
        for tied in ties {
            let sweep = self.state.ties.sweeps.get_mut(&tied.sweep);
            if sweep.is_some_and(|sweep| !std::mem::replace(&mut sweep.has_hindered, true)) {
                self.emit(Event::Hinders(Ticket { side: Side::Sell, number: tied.sweep }));
            }
        }
    }
}
