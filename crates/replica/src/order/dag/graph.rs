//! The graph of blocks (G1).

use std::collections::BTreeMap;

use harbourline_types::{Digest, QUORUM, SEATS};
use serde::{Deserialize, Serialize};

/// A round of the DAG. The first round of an epoch is 1.
pub type Round = u64;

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
        self.links[author].filter(|link| link.round + 1 == self.id.round)
    }

    /// The links into the round before.
    pub fn parents(&self) -> impl Iterator<Item = BlockRef> + '_ {
        (0..SEATS).filter_map(|author| self.vote(author))
    }

    /// G1: every link points back, and a quorum of them into the round before.
    pub fn is_well_formed(&self) -> bool {
        let round = self.id.round;
        self.links.iter().flatten().all(|link| (1..round).contains(&link.round))
            && (round == 1 || self.parents().count() >= QUORUM)
    }
}

impl AsRef<Vertex> for Vertex {
    fn as_ref(&self) -> &Vertex {
        self
    }
}

/// Blocks whose ancestors are all present or no longer matter.
#[derive(Clone, Debug)]
pub struct Dag<B> {
    blocks: BTreeMap<BlockRef, B>,
}

impl<B> Default for Dag<B> {
    fn default() -> Self {
        Self { blocks: BTreeMap::new() }
    }
}

impl<B: AsRef<Vertex>> Dag<B> {
    pub fn insert(&mut self, block: B) {
        self.blocks.insert(block.as_ref().id, block);
    }

    pub fn get(&self, id: &BlockRef) -> Option<&B> {
        self.blocks.get(id)
    }

    pub fn get_mut(&mut self, id: &BlockRef) -> Option<&mut B> {
        self.blocks.get_mut(id)
    }

    pub fn vertex(&self, id: &BlockRef) -> Option<&Vertex> {
        self.get(id).map(B::as_ref)
    }

    /// The blocks of `round` and later, in order.
    pub fn since(&self, round: Round) -> impl DoubleEndedIterator<Item = &B> {
        self.blocks.range(BlockRef::first(round, 0)..).map(|(_, block)| block)
    }

    pub fn round(&self, round: Round) -> impl Iterator<Item = &Vertex> {
        self.since(round).map(B::as_ref).take_while(move |block| block.id.round == round)
    }

    /// The blocks that `author` signed for `round`: more than one only if it equivocated.
    pub fn slot(&self, round: Round, author: usize) -> impl Iterator<Item = &B> {
        let blocks =
            self.blocks.range(BlockRef::first(round, author)..BlockRef::first(round, author + 1));
        blocks.map(|(_, block)| block)
    }

    pub fn authors(&self, round: Round) -> Seats {
        self.round(round).map(|block| block.id.author).collect()
    }

    pub fn oldest(&self) -> Option<BlockRef> {
        self.blocks.keys().next().copied()
    }

    pub fn highest_round(&self) -> Round {
        self.blocks.last_key_value().map_or(0, |(id, _)| id.round)
    }

    pub fn remove(&mut self, id: &BlockRef) -> Option<B> {
        self.blocks.remove(id)
    }
}
