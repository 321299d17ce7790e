//! Who checks the signatures of a block's inputs (G1).
//!
//! A block with a bad input is *void*: it is ordered like any other, but with no inputs. Whether it
//! is void is a fact, so members agree however each one learns it. The author checks every input and
//! two others check a half each, and say so in their next blocks. Of an author and another member one
//! is honest, so the rest can take their word.

use harbourline_types::SEATS;

use super::Order;
use super::dag::ORDER_DEPTH;
use crate::Evidence;
use crate::block::{Block, Halves};
use crate::context::Context;
use crate::order::{BlockRef, Seats};

impl Order {
    /// Checks this member's share of a block that is about to join the DAG.
    pub(super) fn check_share(&mut self, cx: &mut Context, block: &mut Block) {
        // Blocks that wait behind this one spare a member that is catching up from any check.
        block.valid = block
            .valid
            .or(attested(block.id(), self.epoch.waiting.after(block.id()).take(4 * SEATS)));
        let share = match cx.settings.share_checks {
            true => half_of(cx.me.index(), block.id().author, self.position.holders()),
            false => Some(Halves::BOTH),
        };
        self.check(cx, block, share.unwrap_or(Halves::NONE));
    }

    /// Finds out whether a block that is being ordered is void, by checking whatever nobody has.
    pub(super) fn settle_checks(&mut self, cx: &mut Context, id: &BlockRef) {
        self.check_in_dag(cx, id, Halves::BOTH);
    }

    /// Checks so much of a block that any two members who do so under these `holders` have checked
    /// it all (J3).
    pub(super) fn check_for_parts(&mut self, cx: &mut Context, id: &BlockRef, holders: Seats) {
        let half = half_of(cx.me.index(), id.author, holders);
        self.check_in_dag(cx, id, half.unwrap_or(Halves::BOTH));
    }

    fn check_in_dag(&mut self, cx: &mut Context, id: &BlockRef, halves: Halves) {
        let is_done = |it: &Block| it.inputs.is_empty() || halves.without(it.valid) == Halves::NONE;
        if self.epoch.dag.get(id).is_none_or(is_done) {
            return;
        }
        let later = self.epoch.dag.since(id.round + 1);
        let attested =
            attested(*id, later.take_while(|it| it.id().round <= id.round + ORDER_DEPTH));
        if let Some(mut block) = self.epoch.dag.remove(id) {
            block.valid = block.valid.or(attested);
            self.check(cx, &mut block, halves);
            self.epoch.dag.insert(block);
        }
    }

    fn check(&mut self, cx: &mut Context, block: &mut Block, halves: Halves) {
        if block.is_void() {
            return;
        }
        let unchecked = halves.without(block.valid).of(&block.inputs);
        cx.counters.inputs_checked += unchecked.len() as u64;
        if cx.verifier.all_valid(unchecked) {
            block.valid = block.valid.or(halves);
        } else {
            block.make_void();
            cx.counters.entries_refused += 1;
            self.accuse(
                cx,
                Evidence::InvalidInputs(Box::new(block.signed.clone())),
                &block.payload,
            );
        }
    }
}

/// The first two members after the author that hold slots take a half each.
fn half_of(me: usize, author: usize, holders: Seats) -> Option<Halves> {
    let after = (1..SEATS).map(|step| (author + step) % SEATS);
    let mut checkers = after.filter(|&seat| holders.contains(seat)).zip(Halves::EACH);
    checkers.find(|(seat, _)| *seat == me).map(|(_, half)| half)
}

/// The halves of block `id` that other members' blocks among `later` declare valid.
fn attested<'a>(id: BlockRef, later: impl Iterator<Item = &'a Block>) -> Halves {
    let witnesses = later.filter(|block| {
        block.id().author != id.author && block.vertex.links[id.author] == Some(id)
    });
    witnesses.fold(Halves::NONE, |halves, block| halves.or(block.head().checked[id.author]))
}
