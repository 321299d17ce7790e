//! Which role a member gives its block (G1). But for what [`Signing`](super::signing::Signing)
//! allows, this is policy.
//!
//! In one room a sync costs more than a hop. So rounds of proposals and rounds of votes take turns,
//! and only the votes wait for the disk. Between sites every block does both, which lets an input
//! into every round.

use super::{BlockRef, Order, Role, Vertex};
use crate::block::Block;
use crate::context::Context;

impl Order {
    /// Whether this member would have the round after its block only vote.
    pub(super) fn wants_bare_votes(&self, cx: &Context) -> bool {
        let pacing = &cx.settings.pacing;
        // Otherwise the next wave is due by the time of the votes, and they may as well carry it.
        let are_waves_apart = 2 * self.round_trip(cx) < 3 * pacing.wave_gap;
        are_waves_apart && pacing.wave_rounds == 1 && !self.queue.overflows()
    }

    /// Between sites a round takes longer than the gap between waves, so each may carry inputs.
    pub(super) fn fills_every_round(&self, cx: &Context) -> bool {
        self.is_spread(cx) && !self.wants_bare_votes(cx) && self.keeps_up(cx)
    }

    /// The parents of `block` that stand for a slot.
    fn candidates<'a>(&'a self, block: &'a Vertex) -> impl Iterator<Item = &'a Block> {
        let holders = self.position.holders();
        let stands = move |id: &BlockRef| id.role().stands() && holders.contains(id.author);
        block.parents().filter(stands).filter_map(|id| self.epoch.dag.get(&id))
    }

    /// It goes by the parents alone, so that members agree on it.
    fn is_only_to_vote(&self, block: &Vertex) -> bool {
        self.candidates(block).filter(|it| it.head().wants_bare_votes()).count() >= 2
            && self.candidates(block).any(|it| it.head().has_work())
    }

    /// The role for this member's `block`.
    pub(super) fn role_for(&self, block: &Vertex) -> Role {
        let at = (self.position.epoch(), block.id.round);
        // A slot that is still open needs this block's opinion.
        let has_say = self.candidates(block).next().is_some() || self.last_decided() + 2 < at.1;
        if self.signing.must_pass(at) {
            Role::Pass
        } else if self.is_only_to_vote(block) {
            Role::Vote
        } else if !has_say && self.signing.may_propose(at) {
            Role::Proposal
        } else {
            Role::Full
        }
    }

    /// G2: a member that withholds its votes stops the group, unless the spare is woken.
    pub(super) fn judge_role(&mut self, cx: &Context, block: &Vertex) {
        if !block.id.role().votes() && self.candidates(block).count() >= 2 {
            self.complain_of(cx, block.id.author);
        }
    }
}
