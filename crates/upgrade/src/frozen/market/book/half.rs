//! This group's half of one market (O3).

use crate::frozen::market::book::offer::{Priority, Slot, Standing};
use crate::frozen::market::tables::{Links, List, merge};
use harbourline_types::Lots;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

/// Sizes by the rank of their price.
pub type Levels = BTreeMap<u64, Lots>;

/// An offer and its place in the book.
pub type Placed = (Priority, Slot);

fn placed(offers: &BTreeMap<Priority, Slot>) -> impl Iterator<Item = Placed> {
    offers.iter().map(|(priority, slot)| (*priority, *slot))
}

/// The offers of one market. An offer that is partly reserved is both free and held. Keeping the
/// two apart spares a claim from walking past all that earlier claims have reserved.
#[derive(Debug, Default)]
pub struct Book {
    /// By rank, the offers that have been free since they came, oldest first. That is nearly all.
    pub queues: BTreeMap<u64, List>,
    /// The other free offers.
    pub returned: BTreeMap<Priority, Slot>,
    pub held: BTreeMap<Priority, Slot>,
    pub levels: Levels,
    /// The last published size of each level that has been touched since (M4).
    pub published: Levels,
}

impl Book {
    /// Adds an offer that is newer than all others at its price. `links` serves all books.
    pub fn add(&mut self, links: &mut Links, (priority, slot): Placed, standing: Standing) {
        if standing.free {
            links.push(self.queues.entry(priority.0).or_default(), slot.0);
        }
        let before = Standing { free: standing.free, ..Standing::default() };
        self.restand(links, (priority, slot), before, standing);
    }

    /// Follows a change in an offer's standing.
    pub fn restand(
        &mut self,
        links: &mut Links,
        (priority, slot): Placed,
        before: Standing,
        after: Standing,
    ) {
        let file = |offers: &mut BTreeMap<Priority, Slot>, was, is| match (was, is) {
            (false, true) => offers.insert(priority, slot),
            (true, false) => offers.remove(&priority),
            _ => None,
        };
        if !links.is_listed(slot.0) {
            file(&mut self.returned, before.free, after.free);
        } else if !after.free
            && let Entry::Occupied(mut queue) = self.queues.entry(priority.0)
        {
            links.remove(queue.get_mut(), slot.0);
            if queue.get().length() == 0 {
                queue.remove();
            }
        }
        file(&mut self.held, before.held, after.held);
        if before.shown != after.shown {
            let old = self.resize(priority.0, before.shown, after.shown);
            self.published.entry(priority.0).or_insert(old);
        }
    }

    /// Swaps one offer's share of a level, and returns the level's size before.
    fn resize(&mut self, rank: u64, before: Lots, after: Lots) -> Lots {
        let Entry::Occupied(mut level) = self.levels.entry(rank) else {
            self.levels.insert(rank, after);
            return 0;
        };
        match *level.get() - before + after {
            0 => level.remove(),
            lots => level.insert(lots),
        }
    }

    /// The rank of the best price that a claim could get now.
    pub fn best(&self) -> Option<u64> {
        let returned = self.returned.first_key_value().map(|(priority, _)| priority.0);
        self.queues.keys().next().copied().into_iter().chain(returned).min()
    }

    /// The free offers, in order of priority.
    pub fn free(
        &self,
        links: &Links,
        priority: impl Fn(Slot) -> Priority,
    ) -> impl Iterator<Item = Placed> {
        let queued = self.queues.values().flat_map(|queue| links.iter(*queue)).map(Slot);
        merge(queued.map(move |slot| (priority(slot), slot)), placed(&self.returned))
    }

    /// The held offers, in order of priority.
    pub fn held(&self) -> impl Iterator<Item = Placed> {
        placed(&self.held)
    }

    /// The levels whose size differs from the one last published, which now count as published.
    pub fn take_changes(&mut self) -> impl Iterator<Item = (u64, Lots)> {
        std::mem::take(&mut self.published).into_iter().filter_map(|(rank, old)| {
            let lots = self.levels.get(&rank).copied().unwrap_or(0);
            (lots != old).then_some((rank, lots))
        })
    }
}
