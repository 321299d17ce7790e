//! Tells [`Signing`](super::signing::Signing) what the log and the other members show of this
//! member's past, and tells them of theirs (K1, K2).

use harbourline_types::io::DiskOp;
use harbourline_types::{Committee, Micros, Seat};

use super::dag::is_first;
use super::signing::{Host, Reached, Response};
use super::{BlockRef, Order, Position};
use crate::block::{Block, Entry, EpochRound, SignedHead};
use crate::context::Context;
use crate::log::Logged;
use crate::message::{MAX_ENTRIES, Message, RecoveryResponse};

/// Names a sync that no block waits for. Blocks are numbered from 1.
pub const NO_BLOCK: u64 = 0;

fn height(signed: &SignedHead) -> (EpochRound, EpochRound) {
    (signed.head.at(), signed.head.synced())
}

impl Host for Context {
    fn now(&self) -> Micros {
        self.now.monotonic
    }

    fn is_due(&mut self, at: Micros) -> bool {
        Context::is_due(self, at)
    }

    fn ask_all(&mut self, at: Micros) {
        self.fetch_from_all(at);
    }

    fn mark_disk(&mut self, in_doubt: bool) {
        self.disk(DiskOp::Doubt(in_doubt));
    }

    fn log_signed(&mut self, at: EpochRound) {
        self.append(Logged::Signed(at), Entry::Signed(at).encode(&[]));
        self.disk(DiskOp::Sync(NO_BLOCK));
    }
}

impl Order {
    pub(super) fn reached(&self) -> Reached {
        let decided = self.position.at();
        let highest = decided.max((decided.0, self.highest_round()));
        Reached { decided, highest, quorum: self.epoch.quorum }
    }

    /// Takes note of any message, even one that is then dropped.
    pub fn glance_at(&mut self, from: Seat, message: &Message) {
        let own = message.signatures().0.take(MAX_ENTRIES).filter(|s| s.head.author == from);
        own.for_each(|signed| self.note_signed(&signed));
        self.signing.saw_sign_of(from.index());
    }

    /// Remembers a member's highest block.
    pub(super) fn note_signed(&mut self, signed: &SignedHead) {
        let highest = &mut self.members[signed.head.author.index()].highest;
        if highest.as_ref().is_none_or(|known| height(known) < height(signed)) {
            *highest = Some(signed.clone());
        }
    }

    /// What this member says to a joining one. After a restart only its DAG may show what it has heard.
    pub fn recovery_response(&self, cx: &Context, asker: usize) -> RecoveryResponse {
        let decided = self.position.at();
        let own = self.epoch.attendance.latest(cx.me.index());
        let held = self.epoch.dag.slot(self.epoch.attendance.latest(asker), asker);
        let heard = held.map(|block| &block.signed).chain(&self.members[asker].highest);
        RecoveryResponse {
            decided,
            reached: decided.max((decided.0, own)),
            may_have_proposed: self.signing.may_have_proposed(),
            yours: heard.max_by_key(|it| height(it)).cloned(),
        }
    }

    /// `seat` has said what it knows of this member's past, ahead of its blocks.
    pub fn heard_early_from(&mut self, seat: usize, response: &RecoveryResponse) {
        if !self.signing.has_joined() {
            self.members[seat].early_response.get_or_insert_with(|| response.clone());
        }
    }

    /// This member now has all that `seat` had (K1).
    pub fn heard_all_from(&mut self, cx: &Context, seat: usize, response: RecoveryResponse) {
        let RecoveryResponse { decided, reached, may_have_proposed, yours } = response;
        let is_ours = |signed: &SignedHead| {
            (signed.head.group, signed.head.author) == (self.committee.group(), cx.me)
                && signed.is_by(&cx.network, &cx.key.public())
        };
        if !self.signing.has_joined() && cx.mates.leads_to_holder(seat, &self.committee) {
            let yours =
                yours.filter(is_ours).map(|it| (it.head.epoch, it.head.vertex(&cx.network)));
            self.signing
                .heard_all_from(seat, Response { decided, reached, may_have_proposed, yours });
        }
    }

    /// Notes a block from the log, whether or not it can join the DAG.
    pub fn note_replayed(&mut self, block: &Block) {
        self.signing.replayed(block.head().epoch, &block.vertex);
    }

    pub fn note_replayed_round(&mut self, at: EpochRound) {
        self.signing.replayed_round(at);
    }

    /// A checkpoint takes the place of the blocks that would show this member's disk to be old (K2).
    pub fn find_own_block_in(&mut self, cx: &mut Context, at: &Position, committee: &Committee) {
        let round = at.frontier.ordered[cx.me.index()];
        // The round before an epoch's or a format's first stands for no block.
        let is_block = !is_first(round + 1);
        let may_be_proposal = is_block && self.signing.must_pass((at.epoch(), round));
        if is_block && !may_be_proposal && committee.key(cx.me) == Some(cx.key.public()) {
            self.signing.found_own_block(cx, (at.epoch(), round));
        }
    }

    pub fn doubt_disk(&mut self, cx: &mut Context) {
        self.signing.doubt_disk(cx);
    }

    /// Once two members have given all that they had, what the third has said early will do (K2). So a member
    /// that goes while this one catches up is not waited for.
    pub fn try_to_join(&mut self, cx: &mut Context) {
        let answered = self.signing.answered();
        for seat in cx.others().iter().filter(|it| answered.count() >= 2 && !answered.contains(*it))
        {
            if let Some(response) = self.members[seat].early_response.take() {
                self.heard_all_from(cx, seat, response);
            }
        }
        self.signing.advance(cx, self.reached());
    }

    pub(super) fn is_joining(&self) -> bool {
        // K10: its blocks would order other inputs in place of commits that were certified.
        let lacks_commits = self.is_in_doubt() && self.position.height < self.history_height;
        let lacks_export = self.has_upgraded && self.position.checkpoint == 0;
        lacks_commits
            || lacks_export
            || self.signing.is_held(self.position.epoch(), self.epoch.quorum)
    }

    pub fn has_heard_the_group(&self) -> bool {
        self.signing.answered().count() >= 2
    }

    pub fn unanswered(&self, cx: &Context) -> Vec<Seat> {
        let answered = self.signing.answered();
        cx.others().iter().filter(|seat| !answered.contains(*seat)).map(Seat::wrapping).collect()
    }

    pub fn is_in_doubt(&self) -> bool {
        self.signing.is_in_doubt()
    }

    pub(super) fn is_unacknowledged(&self, block: &Block) -> bool {
        self.signing.hides(block.head().epoch, &block.id())
    }

    /// Whether others may be given this block (K2).
    pub fn may_share(&self, epoch: u32, id: &BlockRef) -> bool {
        !self.signing.hides(epoch, id)
    }

    /// The own block that the log may show, though it is not yet durable (G3).
    pub fn unsynced(&self) -> Option<BlockRef> {
        self.unsynced.as_ref().map(Block::id)
    }
}
