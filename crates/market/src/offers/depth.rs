//! The depth of this group's offers in one market (M4). Each level is the sum of what its offers show.

use harbourline_types::Lots;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Bound;

/// Sizes by the rank of their price.
pub type Levels = BTreeMap<u64, Lots>;

#[derive(Clone, Debug)]
struct Level {
    lots: Lots,
    /// Set once [`Depth::published`] has it, which spares a busy price that lookup.
    is_noted: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Depth {
    levels: BTreeMap<u64, Level>,
    /// The last published size of each level that has been touched since.
    pub published: Levels,
}

impl Depth {
    /// Swaps one offer's share of a level.
    pub fn resize(&mut self, rank: u64, before: Lots, after: Lots) {
        let mut entry = match self.levels.entry(rank) {
            Entry::Occupied(entry) => entry,
            Entry::Vacant(entry) => entry.insert_entry(Level { lots: 0, is_noted: false }),
        };
        let level = entry.get_mut();
        if !std::mem::replace(&mut level.is_noted, true) {
            self.published.entry(rank).or_insert(level.lots);
        }
        level.lots = level.lots - before + after;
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
