//! From bytes on a link to blocks in the DAG.

use bytes::Bytes;
use harbourline_types::io::DiskOp;
use harbourline_types::{Height, Micros, QUORUM, Signatures};

use super::{Order, Source};
use crate::block::{Block, Entry, SignedHead};
use crate::context::Context;
use crate::log::{Logged, Place};
use crate::message::{Broadcast, MAX_ENTRIES};
use crate::order::{BlockRef, Round};
use crate::{Accusation, Evidence, Phase};

/// Blocks kept for one slot. More are taken only if another member has built on them.
const MAX_TWINS: usize = 8;

/// How long a request to pass on a member's blocks holds.
pub(super) const RELAY: Micros = 5_000_000;

/// Replacing a waiting block that is younger than this counts as waste.
const STALE: Micros = 500_000;

/// A block more than this many rounds ahead waits this long for its ancestors. A true one is
/// fetched again.
const NEAR_ROUNDS: u64 = 8;
const FAR_BLOCK_LIFE: Micros = 500_000;

impl Order {
    /// Takes the blocks of a broadcast, and passes its certificates on.
    pub fn on_broadcast(
        &mut self,
        cx: &mut Context,
        from: usize,
        broadcast: Broadcast,
        certificate: &mut dyn FnMut(Height, Signatures),
    ) {
        self.read_stamp(cx, from, &broadcast);
        let last = broadcast.entries.len().saturating_sub(1);
        let (mut entries, mut size) = (Vec::new(), 0);
        // Each new block replaces its author's claim, so that a false one does not last for ever.
        let mut newest = broadcast.entries.last().and_then(Entry::parse);
        if let Some((Entry::Block(signed), _)) = &newest
            && signed.head.author.index() == from
        {
            self.members[from].claims = signed.head.at();
        }
        for (at, bytes) in broadcast.entries.into_iter().enumerate() {
            let parsed = if at == last { newest.take() } else { Entry::parse(&bytes) };
            if let Some((Entry::Block(signed), _)) = &parsed
                && !self.is_worth_checking(cx, from, signed)
            {
                continue;
            }
            size += bytes.len();
            if entries.len() < MAX_ENTRIES {
                entries.push((parsed, bytes));
            }
        }
        let blocks = Self::sort_entries(cx, from, entries.into_iter(), certificate);
        self.receive_blocks(cx, from, blocks, size);
        self.hear_wake_flag(cx, from, broadcast.wake_flag);
    }

    /// Blocks far ahead of the group are most likely junk, so only a few of them are checked. One
    /// is enough to ask its sender for all that is missing.
    fn is_worth_checking(&mut self, cx: &Context, from: usize, signed: &SignedHead) -> bool {
        if self.last_near_round(cx).is_none_or(|near| signed.head.round <= near) {
            return true;
        }
        let (now, member) = (cx.now.monotonic, &mut self.members[from]);
        if member.far_blocks.allow(now) {
            return true;
        }
        // An honest member is far ahead only while this one is stuck, or is catching up.
        let rounds = member.far_blocks.dropped(now, self.position.frontier.decided);
        if rounds > 2 * NEAR_ROUNDS && !cx.fetcher.is_catching_up(now) {
            member.last_caught = Some(now);
        }
        false
    }

    /// The last round that a member which has kept up may soon need.
    fn last_near_round(&self, cx: &Context) -> Option<Round> {
        let reached = self.epoch.dag.highest_round().max(self.position.frontier.decided);
        (self.is_caught_up(cx) && !self.is_lagging()).then_some(reached + NEAR_ROUNDS)
    }

    /// Returns the blocks that were new.
    pub(super) fn receive_entries(
        &mut self,
        cx: &mut Context,
        from: usize,
        entries: Vec<Bytes>,
        certificate: &mut dyn FnMut(Height, Signatures),
    ) -> Vec<BlockRef> {
        let size = entries.iter().map(Bytes::len).sum();
        let entries = entries.into_iter().take(MAX_ENTRIES).map(|it| (Entry::parse(&it), it));
        let blocks = Self::sort_entries(cx, from, entries, certificate);
        self.receive_blocks(cx, from, blocks, size)
    }

    /// The same for the blocks of a message of `size` bytes.
    fn receive_blocks(
        &mut self,
        cx: &mut Context,
        from: usize,
        blocks: Vec<Block>,
        size: usize,
    ) -> Vec<BlockRef> {
        let signed = self.signed_together(cx, &blocks);
        let mut new = Vec::new();
        for block in blocks {
            if cx.is_ignored(from) {
                break;
            }
            let is_signed = signed.contains(&block.signed);
            new.extend(self.receive_block(cx, from, block, is_signed));
        }
        if !new.is_empty() {
            self.poll_later(cx, size);
        }
        new
    }

    /// Passes on the certificates among `entries`, and gives the blocks.
    fn sort_entries(
        cx: &mut Context,
        from: usize,
        entries: impl ExactSizeIterator<Item = (Option<(Entry, Bytes)>, Bytes)>,
        certificate: &mut dyn FnMut(Height, Signatures),
    ) -> Vec<Block> {
        let mut blocks = Vec::with_capacity(entries.len());
        for (parsed, bytes) in entries {
            match parsed {
                _ if cx.is_ignored(from) => break,
                Some((Entry::Block(signed), payload)) => {
                    blocks.push(Block::new(&cx.network, *signed, bytes, payload, cx.now.monotonic));
                }
                Some((Entry::Certificate(height, signatures), _)) => {
                    certificate(height, *signatures)
                }
                Some((Entry::Signed(_) | Entry::Vote(..), _)) | None => cx.refuse(from),
            }
        }
        blocks
    }

    /// Checks the signatures of the new blocks in one batch if this member rests, and gives the heads
    /// that passed. After a failure each is checked alone, and each forgery is charged to its sender.
    fn signed_together(&self, cx: &Context, blocks: &[Block]) -> Vec<SignedHead> {
        if !self.is_resting(cx) {
            return Vec::new();
        }
        let is_new = |block: &&Block| {
            block.head().epoch == self.position.epoch()
                && !self.position.frontier.is_obsolete(&block.id())
                && !self.holds(&block.id())
        };
        let heads: Vec<_> = blocks.iter().filter(is_new).map(|block| &block.signed).collect();
        if SignedHead::verify_all(&heads, &cx.network, &self.committee) {
            heads.into_iter().cloned().collect()
        } else {
            Vec::new()
        }
    }

    /// Whether an unchecked block would be new and of use.
    fn wants(&mut self, cx: &mut Context, from: usize, block: &Block) -> bool {
        let (id, at) = (block.id(), block.head().at());
        if id.author == from {
            let member = &mut self.members[from];
            member.claims = member.claims.max(at);
            // A mate that has taken the spare to rest goes on with its last block, and not with all.
            member.withheld.take_if(|it| *it == id || cx.is_spare() && it.round < id.round);
        }
        if id.author == from && at == (self.position.epoch() + 1, 1) {
            self.members[from].early = Some(block.bytes.clone());
        }
        if at.0 > self.position.epoch() {
            cx.fetcher.want(from, cx.now.monotonic + self.gap_wait(cx));
        }
        at.0 == self.position.epoch()
            && !self.awaits_checkpoint(cx)
            && !self.position.frontier.is_obsolete(&id)
            && !self.holds(&id)
            && self.epoch.waiting.has_room(from, block)
    }

    pub(super) fn holds(&self, id: &BlockRef) -> bool {
        self.epoch.dag.get(id).is_some() || self.epoch.waiting.contains(id)
    }

    fn receive_block(
        &mut self,
        cx: &mut Context,
        from: usize,
        block: Block,
        is_signed: bool,
    ) -> Option<BlockRef> {
        let id = block.id();
        if !self.wants(cx, from, &block) {
            return None;
        }
        if !(block.is_whole() && (is_signed || block.signed.verify(&cx.network, &self.committee))) {
            cx.refuse(from);
            return None;
        }
        self.note_signed(&block.signed);
        self.signing.shared(cx, self.reached(), block.head().epoch, &block.vertex);
        let twins = self
            .epoch
            .dag
            .slot(id.round, id.author)
            .filter(|twin| !self.is_unacknowledged(twin))
            .chain(self.epoch.waiting.slot(id.round, id.author))
            .filter(|twin| twin.id().role().excludes(id.role()));
        let twins: Vec<SignedHead> = twins.map(|twin| twin.signed.clone()).collect();
        if let Some(twin) = twins.first() {
            let heads = Box::new([twin.clone(), block.signed.clone()]);
            self.accuse(cx, Evidence::Equivocation(heads), &[]);

            if !self.epoch.waiting.needs(id)
                && ((from == id.author && !self.supersedes(cx, id)) || twins.len() >= MAX_TWINS)
            {
                cx.refuse(from);
                return None;
            }
        }

        if self.epoch.waiting.insert(block, from) && self.phase(cx) == Phase::Active {
            cx.refuse(from);
        }
        let gap_at = cx.now.monotonic + self.gap_wait(cx);
        self.members[from].gap_at =
            Some(self.members[from].gap_at.map_or(gap_at, |earlier| earlier.min(gap_at)));
        Some(id)
    }

    /// Lets an author's new block replace the twins that it sent before, if none has joined the DAG.
    /// Junk for future rounds would otherwise shut it out long after it has stopped lying.
    fn supersedes(&mut self, cx: &mut Context, id: BlockRef) -> bool {
        if self.epoch.dag.slot(id.round, id.author).next().is_some() {
            return false;
        }
        for twin in self.epoch.waiting.remove_sent_by_author(id.round, id.author) {
            if cx.now.monotonic < twin.seen_at + STALE {
                cx.refuse(id.author);
            }
        }
        true
    }

    /// How long a missing ancestor may still be on its way from its author.
    fn gap_wait(&self, cx: &Context) -> Micros {
        self.slot_wait(cx) / 2
    }

    /// The first proof of each kind against a member goes to disk, with any `inputs` that it needs (K7).
    pub(super) fn accuse(&mut self, cx: &mut Context, evidence: Evidence, inputs: &[u8]) {
        let culprit = evidence.culprit();
        self.members[culprit.index()].last_caught = Some(cx.now.monotonic);
        self.epoch.attendance.accuse(culprit.index(), cx.now.monotonic);
        // The others need whichever of its blocks this member builds on, and it may not send them.
        let until = cx.now.monotonic + RELAY;
        self.members.iter_mut().for_each(|member| member.relay_until[culprit.index()] = until);
        let kind = std::mem::discriminant(&evidence);
        if !self
            .evidence(cx)
            .any(|known| known.culprit() == culprit && std::mem::discriminant(known) == kind)
        {
            tracing::warn!(seat = %culprit, ?evidence, "a member has broken the rules");
            let (lineage, inputs) = (self.committee.lineage().to_vec(), inputs.to_vec());
            let proof = Accusation { evidence, lineage, inputs };
            cx.disk(DiskOp::KeepEvidence { name: proof.file_name(), contents: proof.to_json() });
            self.evidence.push(proof.evidence);
        }
    }

    /// What is held against the present members.
    pub fn evidence<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = &'a Evidence> {
        self.evidence.iter().filter(|it| it.is_against(cx.verifier.genesis(), &self.committee))
    }

    pub(super) fn has_ancestors(&self, block: &Block) -> bool {
        let present = |id: &BlockRef| {
            self.position.frontier.is_obsolete(id) || self.epoch.dag.get(id).is_some()
        };
        block.vertex.links.iter().flatten().all(present)
    }

    /// Moves the lowest waiting block that is ready into the DAG, and says whether there was one.
    /// A member that `is_full` leaves further blocks in the waiting room, which is bounded.
    pub fn accept_next(&mut self, cx: &mut Context, is_full: bool) -> bool {
        // A decision may settle an ancestor that a lower block was waiting for.
        let last = self.accepted.filter(|(_, decided)| *decided == self.position.at());
        let after = last.map_or(BlockRef::first(0, 0), |(id, _)| id);
        let Some(id) = self.next_ready(after, is_full) else { return false };
        self.accepted = Some((id, self.position.at()));
        self.accept(cx, id);
        true
    }

    /// Whether a block from the log can join the DAG before more rounds are decided.
    pub fn can_take(&self, block: &Block) -> bool {
        block.head().epoch == self.position.epoch() && self.has_ancestors(block)
    }

    /// K4: a block whose ancestor was lost to damage is left out, and fetched again.
    pub fn replay(&mut self, cx: &mut Context, mut block: Block, place: Place) {
        let id = block.id();
        let new = !self.position.frontier.is_obsolete(&id) && self.epoch.dag.get(&id).is_none();
        if new && self.can_take(&block) {
            block.unpack();
            cx.log.note(Logged::Block(block.head().epoch, id), place, block.bytes.len());
            self.insert(cx, block);
        }
    }

    /// A member that has kept up has no use for a block far ahead of the group. If it kept one, a
    /// liar's junk would become an equivocation when that round came, long after the lie.
    pub fn drop_far_blocks(&mut self, cx: &Context) {
        if let Some(near) = self.last_near_round(cx) {
            self.epoch.waiting.expire(near, cx.now.monotonic.saturating_sub(FAR_BLOCK_LIFE));
        }
    }

    fn next_ready(&self, after: BlockRef, is_full: bool) -> Option<BlockRef> {
        let reach = if is_full && self.has_heard_the_group() {
            0
        } else {
            self.epoch.dag.highest_round().max(self.position.frontier.decided) + 1
        };
        let ready = |block: &&Block| {
            self.position.frontier.is_obsolete(&block.id()) || self.has_ancestors(block)
        };
        self.epoch
            .waiting
            .after(after)
            .take_while(|block| block.id().round <= reach)
            .find(ready)
            .map(Block::id)
    }

    fn accept(&mut self, cx: &mut Context, id: BlockRef) {
        let Some(mut block) = self.epoch.waiting.remove(&id) else { return };
        if self.position.frontier.is_obsolete(&id) {
            return;
        }
        if id.author == cx.me.index() {
            if self.is_seated(cx) {
                self.signing.fetched(cx, block.head().epoch, &id);
            }
            // It must not outrank a twin made here: the others took that one, and refuse this.
            block.seen_at = cx.now.monotonic;
        }
        block.unpack();
        if block.is_void() {
            self.accuse(
                cx,
                Evidence::InvalidInputs(Box::new(block.signed.clone())),
                &block.payload,
            );
        }
        self.check_share(cx, &mut block);
        cx.spend_turn(block.bytes.len());
        cx.append(Logged::Block(self.position.epoch(), id), block.bytes.clone());
        let up_to_date = !self.is_lagging() && !self.is_resting(cx);
        if up_to_date && id.round > self.position.frontier.decided && id.author != cx.me.index() {
            self.judge_role(cx, &block.vertex);
            self.time_reply(cx, &block);
        }
        for seat in self.audience(cx).without(id.author).iter().filter(|_| up_to_date) {
            let member = &mut self.members[seat];
            if member.relay_until[id.author] > cx.now.monotonic {
                member.outbox.push(block.bytes.clone());
                cx.counters.blocks_relayed += 1;
            }
        }
        self.insert(cx, block);
    }

    /// Adds a block that is in the log to the DAG.
    pub(super) fn insert(&mut self, cx: &Context, block: Block) {
        let (BlockRef { round, author, .. }, now) = (block.id(), cx.now.monotonic);
        let (deadline, excused) = (now + self.slot_wait(cx), self.excused(cx));
        let judging =
            self.source != Source::OwnLog && self.signing.has_joined() && !self.is_resting(cx);
        let all_but_one = if self.spare_rests(cx) { QUORUM - 1 } else { QUORUM };
        let epoch = &mut self.epoch;
        epoch.attendance.saw_block(author, round, now);
        if block.head().has_work() {
            epoch.latest_work[author] = epoch.latest_work[author].max(round);
            epoch.work_seen_at = Some(now);
        }
        epoch.dag_bytes += block.bytes.len();
        epoch.dag.insert(block);
        let authors = epoch.dag.authors(round).count();
        if authors >= QUORUM {
            epoch.quorum = epoch.quorum.max(round);
        }
        if round > epoch.opened.0 && authors >= all_but_one {
            epoch.opened = (round, now);
            if judging {
                epoch.attendance.open_round(round, excused, now, deadline);
            }
        }
    }
}
