//! Which rounds are split, and what a member takes such a round to commit when it votes (R5).

use harbourline_types::{Digest, Input, Seat};

use super::dag::foresee;
use super::{BlockRef, Commit, Order, Position, Sealed, Seats};
use crate::block::Block;
use crate::carry::{lets_round_split, stays};
use crate::context::Context;

/// Committed blocks that must ask for a split. A liar alone can then neither force nor prevent one by asking.
const ASKERS: usize = 2;

impl Order {
    /// A name for the round that `position` has just passed, if it is split. Its `slots` have `ordered`
    /// these blocks.
    ///
    /// The name is in the commit's last record. So two members sign one header only if they have the
    /// same slots, and neither has found a block void that the other runs.
    pub(super) fn split(
        &self,
        position: &Position,
        slots: (Seats, &[BlockRef]),
        ordered: &[BlockRef],
    ) -> Option<Digest> {
        let block = |id: &BlockRef| self.epoch.dag.get(id);
        let askers = slots.1.iter().filter_map(block).filter(|it| it.head().wants_split());
        let is_split = askers.count() >= ASKERS
            && !position.is_checkpoint_due()
            && ordered.iter().filter_map(block).flat_map(|it| &it.inputs).all(lets_round_split);
        let valid = ordered.iter().filter(|id| block(id).is_some_and(|it| !it.is_void()));
        is_split.then(|| Sealed::place(slots, valid))
    }

    /// Whether this member has yet to send its vote on a round that it would have split.
    pub fn is_about_to_guess(&self, cx: &Context) -> bool {
        let round = self.position.frontier.decided + 1;
        self.epoch.attendance.latest(cx.me.index()) == round
            && self.has_unordered_work()
            && self.epoch.dag.slot(round, cx.me.index()).any(|own| own.head().wants_split())
    }

    /// The streams of the next round, if that is split and commits as this member has voted. It gives
    /// them once. One more honest vote like it would fix the round (G2).
    pub fn guess(&mut self, cx: &mut Context) -> Option<Commit> {
        let (round, holders) = (self.position.frontier.decided + 1, self.position.holders());
        let vote = self.epoch.unguessed.take_if(|vote| vote.round == round + 1)?;
        let dag = &self.epoch.dag;
        self.blocks_of(round).find(|block| block.head().wants_split() && self.keeps_up(cx))?;
        let slots = foresee(dag, dag.vertex(&vote)?, round, holders)?;
        let mut position = self.position.clone();
        let ordered = Some(position.advance(dag, &slots)).filter(|it| !it.is_empty())?;
        ordered.iter().for_each(|id| self.check_for_parts(cx, id, holders));
        let split = Some(self.split(&position, (holders, &slots), &ordered)?);
        let blocks = || ordered.iter().filter_map(|id| self.epoch.dag.get(id));
        let mut inputs = blocks().flat_map(streams_of).collect();
        self.epoch.words.clone().join(&mut inputs, false);
        let (time, bytes) = (position.time.now(), blocks().map(|it| it.payload.len()).sum());
        Some(Commit {
            round: position.at(),
            time,
            decided_at: cx.now.monotonic,
            inputs,
            bytes,
            split,
        })
    }
}

fn streams_of(block: &Block) -> impl Iterator<Item = (Seat, Input)> {
    block
        .inputs
        .iter()
        .filter(|input| stays(input))
        .map(|input| (block.head().author, input.clone()))
}
