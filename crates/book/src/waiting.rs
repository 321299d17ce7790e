//! The entries that wait, by the numbers of their arrivals, and what each waits for.
//!
//! Each is either due for a look, or parked under what it was last found to need. So none is
//! looked at until that has happened. No ring can form (D10): an entry waits for a later one only while
//! that waits for no entry, or for none that is as late as itself, or for a holder that waits for none.

use crate::arriving::Arrival;
use crate::orders::Slot;
use harbourline_types::book::{Entry, Ticket};
use harbourline_types::{Account, ActionId, Lots, Millis, Side};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

const MOST_ORDERS: usize = 1024;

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
    /// It lets this offer end, which is aside.
    Displaces(Side, ActionId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Need {
    Time(Millis),
    Fence(u64),
    /// That this waiter has gone.
    Waiter(u64),
    /// That a sweep has ended, or an offer that one has picked, or that an offer is no longer aside.
    Sweeps,
    /// That this waiter, whose held lots an order may not pass, has gone or waits for something else.
    Holder(u64),
}

impl Need {
    pub fn waiter(&self) -> Option<u64> {
        match *self {
            Need::Waiter(number) | Need::Holder(number) => Some(number),
            Need::Time(_) | Need::Fence(_) | Need::Sweeps => None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Waiter {
    pub arrival: Arrival,
    pub subjects: Vec<Subject>,
    /// The offers that it has held lots of.
    pub holding: Vec<Slot>,
    /// It is parked under these, and is due once any is met.
    pub needs: Vec<Need>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Waiting {
    waiters: BTreeMap<u64, Waiter>,
    by_subject: BTreeSet<(Subject, u64)>,
    parked: BTreeSet<(Need, u64)>,
    /// Sweeps come last, so that no chain of failing ones can keep lots from an order.
    due: BTreeSet<(bool, u64)>,
    /// The lots of each offer that each waiter holds. They add up to its `held`.
    pub holds: BTreeMap<(Slot, u64), Lots>,
    /// The replacements that could hold nothing, since the book was down.
    pub owed_holds: BTreeSet<u64>,
    /// The waiters that are plain orders or sweeps.
    orders: usize,
}

impl Waiter {
    pub fn is_order(&self) -> bool {
        matches!(self.arrival.entry, Entry::Place { .. } | Entry::Sweep(_))
    }

    fn turn(&self, number: u64) -> (bool, u64) {
        (matches!(self.arrival.entry, Entry::Sweep(_)), number)
    }
}

impl Waiting {
    pub fn len(&self) -> usize {
        self.waiters.len()
    }

    /// Whether another plain order or sweep may wait (D24).
    pub fn has_room(&self) -> bool {
        self.orders < MOST_ORDERS
    }

    pub fn get(&self, number: u64) -> Option<&Waiter> {
        self.waiters.get(&number)
    }

    /// One that needs nothing is due at once.
    pub fn insert(&mut self, number: u64, waiter: Waiter) {
        self.by_subject.extend(waiter.subjects.iter().map(|subject| (*subject, number)));
        self.parked.extend(waiter.needs.iter().map(|need| (*need, number)));
        self.due.extend(waiter.needs.is_empty().then(|| waiter.turn(number)));
        self.orders += usize::from(waiter.is_order());
        // These two wait for a later holder only for a time.
        if !matches!(waiter.arrival.entry, Entry::Place { .. } | Entry::Restore { .. }) {
            waiter.needs.iter().for_each(|need| self.note_awaited(number, *need));
        }
        self.waiters.insert(number, waiter);
    }

    /// Parks again one that had a single need.
    pub fn park(&mut self, number: u64, need: Need) {
        self.parked.insert((need, number));
        self.waiters.entry(number).and_modify(|waiter| waiter.needs.fill(need));
        if let Need::Waiter(_) = need {
            self.wake_range((Need::Waiter(number), 0)..=(Need::Waiter(number), number));
            self.wake_between(Need::Holder(number), Need::Holder(number));
        }
        self.note_awaited(number, need);
    }

    /// A later order for which the end `number` comes to wait looks again at the holder that it waits for.
    fn note_awaited(&mut self, number: u64, need: Need) {
        if let Need::Waiter(later) = need
            && let Some(waiter) = self.waiters.get_mut(&later).filter(|_| later > number)
            && !std::mem::replace(&mut waiter.arrival.is_awaited, true)
            && waiter.needs.iter().any(|need| matches!(need, Need::Holder(_)))
        {
            self.due.insert(waiter.turn(later));
        }
    }

    /// Notes the last arrival so far, if this waiter's fence has just passed.
    pub fn note_fence(&mut self, number: u64, passed: u64, last: u64) {
        if let Some(Waiter { arrival, .. }) = self.waiters.get_mut(&number)
            && arrival.wait.fence <= passed
            && arrival.fenced_through == 0
        {
            arrival.fenced_through = last;
        }
    }

    /// Those that waited for it become due.
    pub fn remove(&mut self, number: u64) -> Option<Waiter> {
        let waiter = self.waiters.remove(&number)?;
        self.due.remove(&waiter.turn(number));
        self.owed_holds.remove(&number);
        waiter.needs.iter().for_each(|need| _ = self.parked.remove(&(*need, number)));
        waiter.subjects.iter().for_each(|subject| _ = self.by_subject.remove(&(*subject, number)));
        self.orders -= usize::from(waiter.is_order());
        self.wake_between(Need::Waiter(number), Need::Waiter(number));
        self.wake_between(Need::Holder(number), Need::Holder(number));
        Some(waiter)
    }

    /// The last waiter before `number` that has this subject.
    pub fn last_before(&self, subject: Subject, number: u64) -> Option<u64> {
        self.by_subject
            .range((subject, 0)..(subject, number))
            .next_back()
            .map(|(_, earlier)| *earlier)
    }

    /// The waiters after `number` that have this subject.
    pub fn after(&self, subject: Subject, number: u64) -> impl Iterator<Item = u64> {
        self.by_subject.range((subject, number + 1)..=(subject, u64::MAX)).map(|(_, later)| *later)
    }

    pub fn has(&self, subject: Subject) -> bool {
        self.last_before(subject, u64::MAX).is_some()
    }

    /// The waiters that hold lots of an offer, and how many, the latest first.
    pub fn holds_on(&self, slot: Slot) -> impl Iterator<Item = (u64, Lots)> {
        let holds = self.holds.range((slot, 0)..=(slot, u64::MAX)).rev();
        holds.map(|((_, number), lots)| (*number, *lots))
    }

    /// Those of them with these numbers, the earliest first.
    pub fn holders(&self, slot: Slot, numbers: Range<u64>) -> impl Iterator<Item = u64> {
        let holds = self.holds.range((slot, numbers.start)..(slot, numbers.end));
        holds.map(|((_, holder), _)| *holder)
    }

    /// Makes an order due, and gives its ticket, its id and the offers that it is to let go of.
    pub fn give_way(&mut self, number: u64) -> Option<(Ticket, ActionId, Vec<Slot>)> {
        let waiter = self.waiters.get_mut(&number)?;
        self.due.insert(waiter.turn(number));
        let order = waiter.arrival.entry.placing()?.party.order;
        Some((waiter.arrival.ticket, order, std::mem::take(&mut waiter.holding)))
    }

    pub fn wake(&mut self, fence: u64, now: Millis) {
        self.wake_between(Need::Time(0), Need::Time(now));
        self.wake_between(Need::Fence(0), Need::Fence(fence));
    }

    /// Has the first waiter with this subject let go of what it holds, and look again.
    pub fn unsettle(&mut self, subject: Subject) {
        let Some(number) = self.after(subject, 0).next() else { return };
        if let Some(waiter) = self.waiters.get_mut(&number).filter(|it| !it.holding.is_empty()) {
            // One that has two needs is looked at anew.
            waiter.needs.push(Need::Sweeps);
            self.due.insert(waiter.turn(number));
        }
    }

    pub fn wake_for_sweeps(&mut self) {
        self.wake_between(Need::Sweeps, Need::Sweeps);
    }

    pub fn wake_plain_orders(&mut self) {
        let is_plain = |waiter: &Waiter| matches!(waiter.arrival.entry, Entry::Place { .. });
        let plain = self.waiters.iter().filter(|(_, waiter)| is_plain(waiter));
        self.due.extend(plain.take(self.orders).map(|(number, waiter)| waiter.turn(*number)));
    }

    fn wake_between(&mut self, first: Need, last: Need) {
        self.wake_range((first, 0)..=(last, u64::MAX));
    }

    fn wake_range(&mut self, range: RangeInclusive<(Need, u64)>) {
        let met = self.parked.extract_if(range, |_| true);
        self.due
            .extend(met.filter_map(|(_, number)| Some(self.waiters.get(&number)?.turn(number))));
    }

    pub fn has_due(&self) -> bool {
        !self.due.is_empty()
    }

    /// The first due order that has a right to lots which have come back. Ends ahead of it run first, so it
    /// looks past a few of those. A plain order has that right only against sweeps and holders: it holds nothing
    /// otherwise, and so runs at one moment, behind all that have rested meanwhile.
    pub fn first_due_order(&self) -> Option<u64> {
        let due = self.due.iter().take(MOST_ORDERS);
        let due = due.filter_map(|(_, number)| Some((*number, self.get(*number)?)));
        let mut orders =
            due.filter(|(_, it)| it.is_order() || it.arrival.entry.placing().is_some()).peekable();
        let is_plain = matches!(orders.peek()?.1.arrival.entry, Entry::Place { .. });
        let has_right = |need: &Need| matches!(need, Need::Sweeps | Need::Holder(_));
        let found = orders.find(|(_, it)| !is_plain || it.needs.iter().any(has_right));
        found.map(|(number, _)| number)
    }

    pub fn pop_due(&mut self) -> Option<u64> {
        self.due.pop_first().map(|(_, number)| number)
    }

    pub fn next_timer(&self) -> Option<Millis> {
        match self.parked.first()? {
            (Need::Time(time), _) => Some(*time),
            _ => None,
        }
    }
}
