//! A hash index over entries that are stored elsewhere.

use foldhash::fast::RandomState;
use std::hash::{BuildHasher, Hash};
use std::hint::black_box;

/// Finds an entry's position by its key. It is never iterated and never saved, so its random seed
/// cannot reach a record or a snapshot.
///
/// Each shard grows and shrinks by itself, so one step rehashes only that fraction of the entries.
/// A shard is probed in a line, so a lookup reads one cache line, and [`Index::warm`] knows which.
#[derive(Debug)]
pub struct Index<const SHARDS: usize> {
    pub shards: [Shard; SHARDS],
    pub hasher: RandomState,
}

/// Its length is zero or a power of two, and at least a quarter of its cells are empty.
#[derive(Debug)]
pub struct Shard {
    pub cells: Vec<Cell>,
    pub full: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cell {
    /// Part of the key's hash, so that growing need not visit the entries.
    pub short: u32,
    pub position: u32,
}

const EMPTY: Cell = Cell { short: 0, position: u32::MAX };
const FIRST_CELLS: usize = 8;

impl Shard {
    /// Every place in turn, from the one where `short` belongs.
    fn probe(&self, short: u32) -> impl Iterator<Item = usize> + use<> {
        let length = self.cells.len();
        (0..length).map(move |step| (short as usize + step) & (length - 1))
    }

    fn put(&mut self, cell: Cell) {
        let free = self.probe(cell.short).find(|&at| self.cells[at] == EMPTY);
        self.cells[free.expect("some cell is empty")] = cell;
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
        Index { shards, hasher: RandomState::default() }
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

    fn locate(&self, key: &impl Hash) -> (usize, u32) {
        let hash = self.hasher.hash_one(key);
        ((hash >> 32) as usize % SHARDS, hash as u32)
    }

    /// The positions filed under `key`, and rarely one filed under another.
    pub fn candidates(&self, key: &impl Hash) -> impl Iterator<Item = u32> {
        let (shard, short) = self.locate(key);
        let shard = &self.shards[shard];
        let run = shard.probe(short).map(|at| shard.cells[at]).take_while(|cell| *cell != EMPTY);
        run.filter(move |cell| cell.short == short).map(|cell| cell.position)
    }

    /// The position filed under `key` that `holds_key` confirms. Of several, the release gave
    /// whichever its seed led to, which was most often the first.
    pub fn find(&self, key: &impl Hash, holds_key: impl Fn(u32) -> bool) -> Option<u32> {
        self.candidates(key).filter(|position| holds_key(*position)).min()
    }

    /// Starts to bring into the cache what a lookup of `key` will read.
    pub fn warm(&self, key: &impl Hash) {
        let (shard, short) = self.locate(key);
        let shard = &self.shards[shard];
        black_box(shard.probe(short).next().map(|at| shard.cells[at].short));
    }

    pub fn insert(&mut self, key: &impl Hash, position: u32) {
        let (shard, short) = self.locate(key);
        let shard = &mut self.shards[shard];
        shard.full += 1;
        if shard.full * 4 > shard.cells.len() * 3 {
            shard.resize(shard.cells.len() * 2);
        }
        shard.put(Cell { short, position });
    }

    pub fn remove(&mut self, key: &impl Hash, position: u32) {
        let (shard, short) = self.locate(key);
        let (shard, cell) = (&mut self.shards[shard], Cell { short, position });
        let last = shard.probe(short).find(|&at| [cell, EMPTY].contains(&shard.cells[at]));
        if let Some(at) = last.filter(|&at| shard.cells[at] == cell) {
            shard.vacate(at);
            if shard.full * 4 < shard.cells.len() && shard.cells.len() > FIRST_CELLS {
                shard.resize(shard.cells.len() / 2);
            }
        }
    }
}
