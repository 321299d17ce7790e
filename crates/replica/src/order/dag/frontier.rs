//! Turns committed slots into a sequence of blocks.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::graph::{BlockRef, Dag, Round, Vertex};
use harbourline_types::SEATS;

/// A block that is still unordered this many rounds after its own is never ordered (G4).
pub const ORDER_DEPTH: Round = 32;

/// How far the order has come. It is the same at every member after the same round.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frontier {
    /// The last round whose slots are all decided.
    pub decided: Round,
    /// The round of each member's last ordered block.
    pub ordered: [Round; SEATS],
}

impl Frontier {
    /// `author`'s blocks up to this round are ordered already or never will be.
    pub fn floor(&self, author: usize) -> Round {
        self.ordered[author].max(self.decided.saturating_sub(ORDER_DEPTH))
    }

    /// Whether a member can do without this block. Those of the last decided round are kept even if
    /// settled, as parents for a member that has yet to sign the next.
    pub fn is_obsolete(&self, id: &BlockRef) -> bool {
        id.round < self.decided && self.is_settled(id)
    }

    /// Every block before this round is obsolete.
    pub fn horizon(&self) -> Round {
        (0..SEATS).map(|author| self.floor(author) + 1).fold(self.decided, Round::min)
    }

    /// Whether this block can no longer affect the order.
    pub fn is_settled(&self, id: &BlockRef) -> bool {
        id.round <= self.floor(id.author)
    }

    /// Moves past the next round. Returns the unsettled history of its `committed` blocks, oldest
    /// round first and then by `rank`, with at most one block for each member and round.
    pub fn advance<B: AsRef<Vertex>>(
        &mut self,
        dag: &Dag<B>,
        committed: &[BlockRef],
        rank: impl Fn(&BlockRef) -> u64,
    ) -> Vec<BlockRef> {
        let mut history = BTreeSet::new();
        let mut stack = committed.to_vec();
        while let Some(id) = stack.pop() {
            if !self.is_settled(&id) && history.insert(id) {
                stack.extend(dag.vertex(&id).iter().flat_map(|block| block.links.iter().flatten()));
            }
        }
        let mut blocks: Vec<_> = history.into_iter().collect();
        blocks.dedup_by_key(|id| (id.round, id.author));
        blocks.sort_by_cached_key(|id| (id.round, rank(id)));
        for id in &blocks {
            self.ordered[id.author] = id.round;
        }
        self.decided += 1;
        blocks
    }
}
