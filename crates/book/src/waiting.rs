//! The entries that wait, by the numbers of their arrivals, and what each waits for.
//!
//! Each is either due for a look, or parked under the thing that it was last found to need. So none is
//! looked at until that has happened. An entry waits only for earlier ones, so no ring can form (D10).

use crate::arriving::Arrival;
use crate::orders::Slot;
use harbourline_types::{Account, ActionId, Lots, Millis, Side};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// What a waiting entry has to do with, so that later entries can find it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    /// It holds, wants or reduces this order.
    Uses(Side, ActionId),
    Ends(Side, ActionId),
    Creates(Side, ActionId),
    /// It does any of those to an order of this owner's.
    Owner(Side, Account),
    Stops(Side, Account),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Need {
    Time(Millis),
    Fence(u64),
    /// That this waiter has gone.
    Waiter(u64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Waiter {
    pub arrival: Arrival,
    pub subjects: Vec<Subject>,
    /// The offers that it has held lots of.
    pub holding: Vec<Slot>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Waiting {
    waiters: BTreeMap<u64, Waiter>,
    by_subject: BTreeSet<(Subject, u64)>,
    parked: BTreeSet<(Need, u64)>,
    due: BTreeSet<u64>,
    /// The lots of each offer that each waiter holds. They add up to its `held`.
    pub holds: BTreeMap<(Slot, u64), Lots>,
    /// The waiters that are plain orders.
    orders: usize,
}

impl Waiter {
    fn is_order(&self) -> bool {
        matches!(self.arrival.entry, harbourline_types::book::Entry::Place { .. })
    }
}

impl Waiting {
    pub fn len(&self) -> usize {
        self.waiters.len()
    }

    pub fn orders(&self) -> usize {
        self.orders
    }

    pub fn get(&self, number: u64) -> Option<&Waiter> {
        self.waiters.get(&number)
    }

    pub fn insert(&mut self, number: u64, waiter: Waiter) {
        self.by_subject.extend(waiter.subjects.iter().map(|subject| (*subject, number)));
        self.orders += usize::from(waiter.is_order());
        self.waiters.insert(number, waiter);
    }

    pub fn park(&mut self, number: u64, need: Need) {
        self.parked.insert((need, number));
    }

    /// Takes out one that is not parked. Those that waited for it become due.
    pub fn remove(&mut self, number: u64) -> Option<Waiter> {
        let waiter = self.waiters.remove(&number)?;
        waiter.subjects.iter().for_each(|subject| _ = self.by_subject.remove(&(*subject, number)));
        self.orders -= usize::from(waiter.is_order());
        self.wake_between(Need::Waiter(number), Need::Waiter(number));
        Some(waiter)
    }

    /// The last waiter before `number` that has this subject.
    pub fn last_before(&self, subject: Subject, number: u64) -> Option<u64> {
        self.by_subject
            .range((subject, 0)..(subject, number))
            .next_back()
            .map(|(_, earlier)| *earlier)
    }

    pub fn has(&self, subject: Subject) -> bool {
        self.last_before(subject, u64::MAX).is_some()
    }

    /// The waiters that hold lots of an offer, and how many, the latest first.
    pub fn holds_on(&self, slot: Slot) -> impl Iterator<Item = (u64, Lots)> {
        let holds = self.holds.range((slot, 0)..=(slot, u64::MAX)).rev();
        holds.map(|((_, number), lots)| (*number, *lots))
    }

    pub fn wake(&mut self, fence: u64, now: Millis) {
        self.wake_between(Need::Time(0), Need::Time(now));
        self.wake_between(Need::Fence(0), Need::Fence(fence));
    }

    fn wake_between(&mut self, first: Need, last: Need) {
        let met = self.parked.extract_if((first, 0)..=(last, u64::MAX), |_| true);
        self.due.extend(met.map(|(_, number)| number));
    }

    pub fn make_due(&mut self, number: u64) {
        self.due.insert(number);
    }

    pub fn has_due(&self) -> bool {
        !self.due.is_empty()
    }

    pub fn pop_due(&mut self) -> Option<u64> {
        self.due.pop_first()
    }

    pub fn next_timer(&self) -> Option<Millis> {
        match self.parked.first()? {
            (Need::Time(time), _) => Some(*time),
            _ => None,
        }
    }
}
