//! This group's half of one market (O3).

use crate::book::giving_way::GivingWay;
use crate::book::offer::{Priority, Slot, Standing};
use crate::tables::{Links, List, merge};
use harbourline_types::Lots;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Bound;

/// Sizes by the rank of their price.
pub type Levels = BTreeMap<u64, Lots>;

/// An offer and its place in the book.
pub type Placed = (Priority, Slot);

fn placed(offers: &BTreeMap<Priority, Slot>) -> impl Iterator<Item = Placed> + Clone {
    offers.iter().map(|(priority, slot)| (*priority, *slot))
}

#[derive(Clone, Debug)]
struct Level {
    lots: Lots,
    /// Those that a new claim could take.
    open: Lots,
    /// Set once [`Book::published`] has it, which spares a busy price that lookup.
    is_noted: bool,
}

/// The offers of one market. An offer that is partly reserved is both free and held. Keeping the
/// two apart spares a claim from walking past all that earlier claims have reserved.
#[derive(Clone, Debug, Default)]
pub struct Book {
    /// By rank, the offers that have been free since they came, oldest first. That is nearly all.
    queues: BTreeMap<u64, List>,
    /// The other free offers.
    returned: BTreeMap<Priority, Slot>,
    /// The free offers that give way, which are in neither of those.
    pub giving_way: GivingWay,
    held: BTreeMap<Priority, Slot>,
    levels: BTreeMap<u64, Level>,
    /// The last published size of each level that has been touched since (M4).
    pub published: Levels,
}

impl Book {
    /// Adds an offer that is newer than all others at its price. `links` serves all books.
    pub fn add(&mut self, links: &mut Links, (priority, slot): Placed, standing: Standing) {
        if standing.is_firm() {
            links.push(self.queues.entry(priority.0).or_default(), slot.0);
        }
        let before = Standing { free: standing.is_firm(), ..Standing::default() };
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
            file(&mut self.returned, before.is_firm(), after.is_firm());
        } else if !after.is_firm()
            && let Entry::Occupied(mut queue) = self.queues.entry(priority.0)
        {
            links.remove(queue.get_mut(), slot.0);
            if queue.get().length() == 0 {
                queue.remove();
            }
        }
        if before.gives_way != after.gives_way
            && let Some(owner) = before.gives_way.or(after.gives_way)
        {
            self.giving_way.file(owner, (priority, slot), after.gives_way.is_some());
        }
        file(&mut self.held, before.held, after.held);
        if (before.shown, before.open) != (after.shown, after.open) {
            self.resize(priority.0, before, after);
        }
    }

    /// Swaps one offer's share of a level.
    fn resize(&mut self, rank: u64, before: Standing, after: Standing) {
        let mut entry = match self.levels.entry(rank) {
            Entry::Occupied(entry) => entry,
            Entry::Vacant(entry) => entry.insert_entry(Level { lots: 0, open: 0, is_noted: false }),
        };
        let level = entry.get_mut();
        if before.shown != after.shown && !std::mem::replace(&mut level.is_noted, true) {
            self.published.entry(rank).or_insert(level.lots);
        }
        level.lots = level.lots - before.shown + after.shown;
        level.open = level.open - before.open + after.open;
        if level.lots == 0 {
            entry.remove();
        }
    }

    /// Takes the sizes that were last published of the levels that have changed since.
    pub fn restore_published(&mut self, published: Levels) {
        self.levels.values_mut().for_each(|level| level.is_noted = false);
        self.published = published;
    }

    pub fn level_count(&self) -> usize {
        self.levels.len()
    }

    /// The ranks and sizes of the levels from `from` on.
    pub fn levels(&self, from: Bound<u64>) -> impl Iterator<Item = (u64, Lots)> {
        self.levels.range((from, Bound::Unbounded)).map(|(rank, level)| (*rank, level.lots))
    }

    /// The same with the lots that a new claim could take.
    pub fn open_levels(&self, from: u64) -> impl Iterator<Item = (u64, Lots)> {
        self.levels.range(from..).map(|(rank, level)| (*rank, level.open))
    }

    /// The free offers that do not give way, in order of priority.
    pub fn free(
        &self,
        links: &Links,
        priority: impl Fn(Slot) -> Priority + Clone,
    ) -> impl Iterator<Item = Placed> + Clone {
        let queued = self.queues.values().flat_map(|queue| links.iter(*queue)).map(Slot);
        merge(queued.map(move |slot| (priority(slot), slot)), placed(&self.returned))
    }

    /// The held offers, in order of priority.
    pub fn held(&self) -> impl Iterator<Item = Placed> + Clone {
        placed(&self.held)
    }

    /// The levels whose size differs from the one last published, which now count as published.
    pub fn take_changes(&mut self) -> impl Iterator<Item = (u64, Lots)> {
        std::mem::take(&mut self.published).into_iter().filter_map(|(rank, old)| {
            let lots = self.levels.get_mut(&rank).map_or(0, |level| {
                level.is_noted = false;
                level.lots
            });
            (lots != old).then_some((rank, lots))
        })
    }
}
