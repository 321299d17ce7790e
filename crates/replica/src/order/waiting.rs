//! Authentic blocks that have not joined the DAG, mostly for want of an ancestor.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use harbourline_types::{Micros, SEATS};

use super::dag::{BlockRef, ORDER_DEPTH, Round};
use crate::block::Block;

/// What one sender may have waiting. Past either, its highest blocks are dropped and fetched later.
const MAX_BLOCKS: usize = 2048;
const MAX_BYTES: usize = 32 << 20;

#[derive(Debug, Default)]
pub struct Waiting {
    /// Each block with the member that sent it.
    blocks: BTreeMap<BlockRef, (Block, usize)>,
    /// Each sender's blocks, and their bytes.
    usage: [(BTreeSet<BlockRef>, usize); SEATS],
}

impl Waiting {
    /// Whether `block` would stay, which is worth knowing before its signature is checked.
    pub fn has_room(&self, sender: usize, block: &Block) -> bool {
        let (blocks, bytes) = &self.usage[sender];
        (blocks.len() < MAX_BLOCKS && bytes + block.bytes.len() <= MAX_BYTES)
            || blocks.last().is_some_and(|highest| block.id() < *highest)
    }

    /// Returns whether the block has pushed out another.
    pub fn insert(&mut self, block: Block, sender: usize) -> bool {
        self.usage[sender].0.insert(block.id());
        self.usage[sender].1 += block.bytes.len();
        self.blocks.insert(block.id(), (block, sender));
        let mut evicted = false;
        while let (blocks, bytes) = &self.usage[sender]
            && let Some(&highest) =
                blocks.last().filter(|_| blocks.len() > MAX_BLOCKS || *bytes > MAX_BYTES)
        {
            evicted = self.remove(&highest).is_some();
        }
        evicted
    }

    pub fn remove(&mut self, id: &BlockRef) -> Option<Block> {
        let (block, sender) = self.blocks.remove(id)?;
        self.usage[sender].0.remove(id);
        self.usage[sender].1 -= block.bytes.len();
        Some(block)
    }

    /// Takes out the blocks of a slot that came from their author.
    pub fn remove_sent_by_author(&mut self, round: Round, author: usize) -> Vec<Block> {
        let slot = BlockRef::first(round, author)..BlockRef::first(round, author + 1);
        let ids: Vec<_> = self.usage[author].0.range(slot).copied().collect();
        ids.iter().filter_map(|id| self.remove(id)).collect()
    }

    /// Drops the blocks beyond `round` that came before `time`.
    pub fn expire(&mut self, round: Round, time: Micros) {
        let beyond = self.after(BlockRef::first(round + 1, 0));
        let old: Vec<_> = beyond.filter(|block| block.seen_at < time).map(Block::id).collect();
        old.iter().for_each(|id| drop(self.remove(id)));
    }

    /// Whether a waiting block of another member links to `id`.
    pub fn needs(&self, id: BlockRef) -> bool {
        let mut later =
            self.after(id).take_while(|block| block.id().round <= id.round + ORDER_DEPTH + 1);
        later.any(|block| {
            block.id().author != id.author && block.vertex.links[id.author] == Some(id)
        })
    }

    pub fn contains(&self, id: &BlockRef) -> bool {
        self.blocks.contains_key(id)
    }

    /// The lowest block that `sender` sent.
    pub fn first_from(&self, sender: usize) -> Option<&Block> {
        Some(&self.blocks[self.usage[sender].0.first()?].0)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Block> {
        self.blocks.values().map(|(block, _)| block)
    }

    /// The blocks after `id`, in order.
    pub fn after(&self, id: BlockRef) -> impl Iterator<Item = &Block> {
        self.blocks.range((Bound::Excluded(id), Bound::Unbounded)).map(|(_, (block, _))| block)
    }

    pub fn slot(&self, round: Round, author: usize) -> impl Iterator<Item = &Block> {
        let same_slot =
            move |block: &&Block| (block.id().round, block.id().author) == (round, author);
        self.after(BlockRef::first(round, author)).take_while(same_slot)
    }
}
