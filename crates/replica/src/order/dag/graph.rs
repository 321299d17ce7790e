//! The graph of blocks (G1).

use std::collections::VecDeque;

use harbourline_types::{Digest, QUORUM, SEATS};
use serde::{Deserialize, Serialize};

use super::Role;

/// A round of the DAG. The first round of an epoch is 1.
pub type Round = u64;

/// An upgrade goes on from a multiple of this. It is 40 years of 200 rounds a second.
pub const ROUNDS_PER_FORMAT: Round = 1 << 38;

/// Whether `round` is the first of an epoch or of a format, and so has no parents.
pub fn is_first(round: Round) -> bool {
    round % ROUNDS_PER_FORMAT == 1
}

/// A set of seats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Seats(u8);

impl Seats {
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self((1 << SEATS) - 1);

    pub fn with(self, seat: usize) -> Self {
        Self(self.0 | 1 << seat)
    }

    pub fn without(self, seat: usize) -> Self {
        Self(self.0 & !(1 << seat))
    }

    pub fn contains(self, seat: usize) -> bool {
        self.0 & 1 << seat != 0
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        (0..SEATS).filter(move |&seat| self.contains(seat))
    }

    pub fn count(self) -> usize {
        self.iter().count()
    }
}

impl FromIterator<usize> for Seats {
    fn from_iter<I: IntoIterator<Item = usize>>(seats: I) -> Self {
        seats.into_iter().fold(Self::NONE, Self::with)
    }
}

/// The second highest of the members' values, which no one member can raise.
pub fn second_highest<T: Ord + Copy>([a, b, c, d]: [T; SEATS]) -> T {
    a.max(b).min(c.max(d)).max(a.min(b)).max(c.min(d))
}

/// Names one block. References sort by round, then author, then digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BlockRef {
    pub round: Round,
    pub author: usize,
    pub digest: Digest,
}

impl BlockRef {
    /// Sorts before every block of this round and author.
    pub fn first(round: Round, author: usize) -> Self {
        Self { round, author, digest: Digest::ZERO }
    }

    pub fn role(&self) -> Role {
        Role::in_byte(self.digest.0[0])
    }
}

/// What the commit rule sees of a block.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Vertex {
    pub id: BlockRef,
    /// At most one earlier block of each member, indexed by its seat.
    pub links: [Option<BlockRef>; SEATS],
}

impl Vertex {
    /// The block that this one votes for in `author`'s slot of the round before.
    pub fn vote(&self, author: usize) -> Option<BlockRef> {
        self.parent(author).filter(|parent| self.id.role().votes() && parent.role().stands())
    }

    /// Its link to `author`'s block of the round before.
    pub fn parent(&self, author: usize) -> Option<BlockRef> {
        self.links[author].filter(|link| link.round + 1 == self.id.round)
    }

    pub fn parents(&self) -> impl Iterator<Item = BlockRef> + '_ {
        (0..SEATS).filter_map(|author| self.parent(author))
    }

    /// G1: every link points back, and a quorum of them into the round before.
    pub fn is_well_formed(&self) -> bool {
        let round = self.id.round;
        self.links.iter().flatten().all(|link| (1..round).contains(&link.round))
            && (is_first(round) || self.parents().count() >= QUORUM)
    }
}

impl AsRef<Vertex> for Vertex {
    fn as_ref(&self) -> &Vertex {
        self
    }
}

/// A block is large, so a search reads only the references.
type Entry<B> = (BlockRef, Box<B>);

/// Blocks whose ancestors are all present or no longer matter.
#[derive(Clone, Debug)]
pub struct Dag<B> {
    /// Ascending.
    blocks: VecDeque<Entry<B>>,
}

impl<B> Default for Dag<B> {
    fn default() -> Self {
        Self { blocks: VecDeque::new() }
    }
}

impl<B: AsRef<Vertex>> Dag<B> {
    /// How many blocks sort before this slot. Nearly all searches are for the last few rounds.
    fn place(&self, round: Round, author: usize) -> usize {
        let is_before = |(id, _): &Entry<B>| (id.round, id.author) < (round, author);
        match self.blocks.iter().rev().take(4 * SEATS).position(is_before) {
            Some(later) => self.blocks.len() - later,
            None => self.blocks.partition_point(is_before),
        }
    }

    /// Where the block is, or else where it belongs.
    fn find(&self, id: &BlockRef) -> Result<usize, usize> {
        let mut at = self.place(id.round, id.author);
        loop {
            match self.blocks.get(at) {
                Some((other, _)) if other == id => return Ok(at),
                Some((twin, _)) if twin < id => at += 1,
                _ => return Err(at),
            }
        }
    }

    pub fn insert(&mut self, block: B) {
        let id = block.as_ref().id;
        match self.find(&id) {
            Ok(at) => *self.blocks[at].1 = block,
            Err(at) => self.blocks.insert(at, (id, Box::new(block))),
        }
    }

    pub fn get(&self, id: &BlockRef) -> Option<&B> {
        Some(&self.blocks[self.find(id).ok()?].1)
    }

    pub fn get_mut(&mut self, id: &BlockRef) -> Option<&mut B> {
        let at = self.find(id).ok()?;
        Some(&mut self.blocks[at].1)
    }

    pub fn vertex(&self, id: &BlockRef) -> Option<&Vertex> {
        self.get(id).map(B::as_ref)
    }

    fn entries_from(
        &self,
        round: Round,
        author: usize,
    ) -> impl DoubleEndedIterator<Item = &Entry<B>> {
        self.blocks.range(self.place(round, author)..)
    }

    /// The blocks of `round` and later, in order.
    pub fn since(&self, round: Round) -> impl DoubleEndedIterator<Item = &B> {
        self.entries_from(round, 0).map(|(_, block)| &**block)
    }

    fn entries_of(&self, round: Round) -> impl Iterator<Item = &Entry<B>> {
        self.entries_from(round, 0).take_while(move |(id, _)| id.round == round)
    }

    pub fn round(&self, round: Round) -> impl Iterator<Item = &Vertex> {
        self.entries_of(round).map(|(_, block)| B::as_ref(block))
    }

    /// The blocks that `author` signed for `round`: more than one only if it equivocated.
    pub fn slot(&self, round: Round, author: usize) -> impl Iterator<Item = &B> {
        let is_in_slot = move |(id, _): &&Entry<B>| (id.round, id.author) == (round, author);
        self.entries_from(round, author).take_while(is_in_slot).map(|(_, block)| &**block)
    }

    pub fn authors(&self, round: Round) -> Seats {
        self.entries_of(round).map(|(id, _)| id.author).collect()
    }

    pub fn oldest(&self) -> Option<BlockRef> {
        self.blocks.front().map(|(id, _)| *id)
    }

    pub fn highest_round(&self) -> Round {
        self.blocks.back().map_or(0, |(id, _)| id.round)
    }

    pub fn remove(&mut self, id: &BlockRef) -> Option<B> {
        let at = self.find(id).ok()?;
        self.blocks.remove(at).map(|(_, block)| *block)
    }
}

#[test]
fn the_second_highest_is_as_by_sorting() {
    for digits in 0..=u8::MAX {
        let mut values = [0, 2, 4, 6].map(|shift| digits >> shift & 3);
        let found = second_highest(values);
        values.sort_unstable();
        assert_eq!(found, values[SEATS - 2]);
    }
}
