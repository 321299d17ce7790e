//! A hash index over entries that are stored elsewhere.

use harbourline_types::TableSeed;
use std::hash::{BuildHasher, Hash};

/// Finds an entry's position by its key. It is never iterated and never saved, so its seed
/// cannot reach a record or a snapshot.
///
/// Each shard grows and shrinks by itself, so one step rehashes only that fraction of the entries.
/// A shard is probed in a line, so a lookup reads one cache line, and [`Index::warm`] knows which.
#[derive(Clone, Debug)]
pub struct Index<const SHARDS: usize> {
    shards: [Shard; SHARDS],
    hasher: TableSeed,
}

/// Its length is zero or a power of two, and at least a quarter of its cells are empty.
#[derive(Clone, Debug)]
struct Shard {
    cells: Vec<Cell>,
    full: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Cell {
    /// Part of the key's hash, so that growing need not visit the entries.
    short: u32,
    position: u32,
}

const EMPTY: Cell = Cell { short: 0, position: u32::MAX };
const FIRST_CELLS: usize = 8;
const LIKELY_PROBES: usize = 5;

impl Cell {
    fn is_empty(self) -> bool {
        self.position == EMPTY.position
    }
}

impl Shard {
    /// The cell where a search for `short` starts.
    fn home(&self, short: u32) -> usize {
        short as usize & self.cells.len().wrapping_sub(1)
    }

    /// The first cell from `at` on that is empty or has this part of a hash.
    #[inline]
    fn seek(&self, mut at: usize, short: u32) -> (usize, Cell) {
        while let Some(&cell) = self.cells.get(at) {
            if cell.short == short || cell.is_empty() {
                return (at, cell);
            }
            at = self.after(at);
        }
        (0, EMPTY)
    }

    fn after(&self, at: usize) -> usize {
        (at + 1) & (self.cells.len() - 1)
    }

    /// The cell with this part of a hash whose position is `wanted`, or else the empty one that ends the search.
    #[inline]
    fn search(&self, short: u32, wanted: impl Fn(u32) -> bool) -> (usize, Cell) {
        let mut at = self.home(short);
        loop {
            match self.seek(at, short) {
                (place, cell) if cell.is_empty() || wanted(cell.position) => return (place, cell),
                (place, _) => at = self.after(place),
            }
        }
    }

    fn put(&mut self, cell: Cell) {
        let free = self.search(cell.short, |_| false).0;
        self.cells[free] = cell;
    }

    fn resize(&mut self, length: usize) {
        let old = std::mem::replace(&mut self.cells, vec![EMPTY; length.max(FIRST_CELLS)]);
        old.into_iter().filter(|cell| *cell != EMPTY).for_each(|cell| self.put(cell));
    }

    /// Empties a cell, and moves back those after it that a lookup would no longer reach.
    fn vacate(&mut self, mut hole: usize) {
        let mask = self.cells.len() - 1;
        let mut next = (hole + 1) & mask;
        while self.cells[next] != EMPTY {
            let behind = |at: usize| next.wrapping_sub(at) & mask;
            if behind(self.cells[next].short as usize) >= behind(hole) {
                (self.cells[hole], hole) = (self.cells[next], next);
            }
            next = (next + 1) & mask;
        }
        (self.cells[hole], self.full) = (EMPTY, self.full - 1);
    }
}

impl<const SHARDS: usize> Default for Index<SHARDS> {
    fn default() -> Self {
        let shards = [const { Shard { cells: Vec::new(), full: 0 } }; SHARDS];
        Index { shards, hasher: TableSeed::default() }
    }
}

impl<const SHARDS: usize> Index<SHARDS> {
    /// An index that need not grow until it has about this many entries.
    pub fn with_capacity(entries: usize) -> Self {
        let mut index = Self::default();
        let length = (entries.div_ceil(SHARDS) * 4).div_ceil(3).next_power_of_two();
        index.shards.iter_mut().for_each(|shard| shard.resize(length));
        index
    }

    #[inline]
    fn locate(&self, key: &impl Hash) -> (usize, u32) {
        let hash = self.hasher.hash_one(key);
        ((hash >> 32) as usize % SHARDS, hash as u32)
    }

    /// The positions filed under `key`, and rarely one filed under another.
    pub fn candidates<K: Hash>(&self, key: K) -> impl Iterator<Item = u32> {
        let (shard, short) = self.locate(&key);
        let shard = &self.shards[shard];
        let mut at = shard.home(short);
        std::iter::from_fn(move || {
            let (place, cell) = Some(shard.seek(at, short)).filter(|(_, cell)| !cell.is_empty())?;
            at = shard.after(place);
            Some(cell.position)
        })
    }

    /// The position filed under `key` that `holds_key` confirms.
    pub fn find(&self, key: &impl Hash, holds_key: impl Fn(u32) -> bool) -> Option<u32> {
        let (shard, short) = self.locate(key);
        let (_, cell) = self.shards[shard].search(short, holds_key);
        (!cell.is_empty()).then_some(cell.position)
    }

    /// Starts to bring into the cache what a lookup of `key` will read.
    #[inline]
    pub fn warm(&self, key: &impl Hash) {
        let (shard, short) = self.locate(key);
        let shard = &self.shards[shard];
        let cells = shard.cells.get(shard.home(short)..).unwrap_or_default();
        harbourline_flow::warm(&cells[..cells.len().min(LIKELY_PROBES)]);
    }

    pub fn insert(&mut self, key: &impl Hash, position: u32) {
        _ = self.insert_new(key, position, |_| false);
    }

    /// Files `position`, unless `holds_key` confirms one that is there already. Says whether it did.
    #[must_use]
    pub fn insert_new(
        &mut self,
        key: &impl Hash,
        position: u32,
        holds_key: impl Fn(u32) -> bool,
    ) -> bool {
        let (shard, short) = self.locate(key);
        let shard = &mut self.shards[shard];
        if (shard.full + 1) * 4 > shard.cells.len() * 3 {
            shard.resize(shard.cells.len() * 2);
        }
        let (at, found) = shard.search(short, holds_key);
        if found.is_empty() {
            (shard.cells[at], shard.full) = (Cell { short, position }, shard.full + 1);
        }
        found.is_empty()
    }

    pub fn remove(&mut self, key: &impl Hash, position: u32) {
        let (shard, short) = self.locate(key);
        let shard = &mut self.shards[shard];
        let (at, found) = shard.search(short, |it| it == position);
        if !found.is_empty() {
            shard.vacate(at);
            if shard.full * 4 < shard.cells.len() && shard.cells.len() > FIRST_CELLS {
                shard.resize(shard.cells.len() / 2);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};
    use std::collections::BTreeSet;

    #[test]
    fn it_gives_back_the_room_of_entries_that_have_gone() {
        let mut index = Index::<1>::default();
        (0..5000u32).for_each(|key| index.insert(&key, key));
        (10..5000u32).for_each(|key| index.remove(&key, key));
        assert_eq!(index.shards[0].cells.len(), 32);
        assert!((0..10u32).all(|key| index.find(&key, |at| at == key).is_some()));
    }

    #[test]
    fn it_holds_what_a_set_would_through_growth_and_removals() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for keys in [5, 12, 90, 700] {
            let (mut index, mut model) = (Index::<1>::default(), BTreeSet::new());
            for _ in 0..3000 {
                let key: u32 = random.random_range(0..keys);
                if model.insert(key) {
                    index.remove(&key, key);
                    index.insert(&key, key);
                } else {
                    model.remove(&key);
                    index.remove(&key, key);
                }
                let found = (0..keys).filter(|key| index.find(key, |at| at == *key).is_some());
                assert!(found.eq(model.iter().copied()));
            }
        }
    }
}
