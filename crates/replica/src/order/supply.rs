//! The blocks' side of a fetch: what this member lacks, and what it can give from memory (G3).

use bytes::Bytes;
use harbourline_types::{Digest, Height, Micros, SEATS, Signatures};

use super::intake::RELAY;
use super::spare::{LARGE_ANSWER, SPARE};
use super::{BlockRef, Order, Round};
use crate::block::{Block, EpochRound};
use crate::context::Context;
use crate::fetch::Asking;
use crate::message::{Fetch, MAX_HAVE, Page, Purpose, Standing};

/// So many blocks are always listed whole. Pages would delay a member that is only a little behind.
const NEVER_PAGED: usize = 512;

impl Order {
    /// A request for all that this member lacks, beyond the certificate at `certified` and `from` a round on.
    pub fn fetch(
        &self,
        cx: &Context,
        (run, asking): (u64, Asking),
        certified: Height,
        from: EpochRound,
    ) -> Fetch {
        let Asking { purpose, number, bytes, have } = asking;
        let (page, have) = match purpose {
            Purpose::Certificates => Default::default(),
            _ => self.unsettled(if from.0 == self.position.epoch() { from.1 } else { 0 }, have),
        };
        let withholds =
            |&seat: &usize| self.members[seat].withheld.is_some() && !self.is_resting(cx);
        Fetch {
            run,
            number,
            bytes,
            epoch: self.position.epoch(),
            frontier: self.position.frontier.clone(),
            certified,
            page,
            have,
            relay: cx.others().iter().filter(withholds).collect(),
            purpose,
            standing: self.signing.standing(self.reached()),
        }
    }

    /// The page that begins at `from`, and the digests of its blocks that this member holds and may
    /// still need, sorted. It ends before those are more than `most`.
    fn unsettled(&self, from: Round, most: usize) -> (Page, Vec<Digest>) {
        let (epoch, frontier) = (&self.epoch, &self.position.frontier);
        let first = from.max(frontier.horizon());
        let is_needed = |id: &BlockRef| !frontier.is_obsolete(id);
        let joined = epoch.dag.since(first).map(Block::id).filter(is_needed);
        let waiting = epoch.waiting.after(BlockRef::first(first, 0)).map(Block::id);
        let mut held: Vec<_> = joined.take(MAX_HAVE + 1).collect();
        held.extend(waiting.filter(is_needed).take(MAX_HAVE + 1));
        held.sort_unstable();
        let most = if held.len() <= NEVER_PAGED { NEVER_PAGED } else { most };
        // A page has at least one round, which a liar's twins can make large.
        let most = most.max(held.partition_point(|id| id.round == held[0].round)).min(MAX_HAVE);
        let page = Page { from, until: held.get(most).map(|id| id.round) };
        held.retain(|id| page.contains(id.round));
        let mut have: Vec<_> = held.into_iter().map(|id| id.digest).collect();
        have.sort_unstable();
        (page, have)
    }

    /// Whether the sender of `theirs` has blocks that this member lacks.
    pub fn could_learn_from(&self, theirs: &Fetch) -> bool {
        let unknown = || {
            let (_, ours) = self.unsettled(theirs.page.from, MAX_HAVE);
            theirs.have.iter().any(|digest| ours.binary_search(digest).is_err())
        };
        theirs.at() > self.position.at() || (theirs.at() == self.position.at() && unknown())
    }

    /// The size of the blocks in the DAG whose rounds are yet to be decided.
    pub fn undecided_bytes(&self) -> usize {
        self.blocks_after(self.position.frontier.decided).map(|block| block.bytes.len()).sum()
    }

    /// The other member that seems to have come furthest.
    pub fn furthest(&self, cx: &Context) -> Option<usize> {
        cx.others().iter().max_by_key(|&seat| self.members[seat].claims)
    }

    /// Whoever sent a block has its ancestors, or is lying.
    pub fn watch_for_gap(&mut self, cx: &mut Context, seat: usize) {
        let Some(block) = self.epoch.waiting.first_from(seat) else {
            self.members[seat].gap_at = None;
            return;
        };
        // An ancestor whose twin has come is not on its way.
        let (dag, waiting) = (&self.epoch.dag, &self.epoch.waiting);
        let supplanted = |link: &BlockRef| {
            let mut slot =
                dag.slot(link.round, link.author).chain(waiting.slot(link.round, link.author));
            !self.holds(link) && slot.next().is_some()
        };
        let urgent = block.vertex.links.iter().flatten().any(supplanted);
        if self.members[seat].gap_at.is_some_and(|at| urgent || cx.is_due(at)) {
            cx.fetcher.want(seat, cx.now.monotonic);
            self.members[seat].gap_at = None;
        }
    }

    pub fn answered_with_blocks(&mut self, from: usize) {
        self.epoch.without_checkpoint = self.epoch.without_checkpoint.with(from);
    }

    /// T7: blocks that retired keys could have made up are taken only for want of a checkpoint.
    pub(super) fn awaits_checkpoint(&self, cx: &Context) -> bool {
        cx.mates.could_be_forged(self.position.epoch()) && self.epoch.without_checkpoint.count() < 2
    }

    /// Takes the entries of an answer that is `complete` or not, and passes its certificates on.
    /// Returns whether it held a new block of a third member, which a liar cannot make up.
    pub fn receive_answer(
        &mut self,
        cx: &mut Context,
        from: usize,
        (entries, complete): (Vec<Bytes>, bool),
        certificate: &mut dyn FnMut(Height, Signatures),
    ) -> bool {
        // Nobody sends a resting spare anything, so what it fetches on waking was not withheld.
        let was_resting = self.is_resting(cx) || self.has_just_woken(cx);
        let live = self.signing.has_joined() && !self.is_lagging() && !was_resting && complete;
        let mut new = self.receive_entries(cx, from, entries, certificate);
        new.retain(|id| id.author != from);
        new.iter().for_each(|&id| self.members[id.author].withheld = live.then_some(id));
        !new.is_empty()
    }

    /// A resting member has no other messages to time.
    pub fn time_answer(&mut self, cx: &Context, from: usize, asked_at: Micros, bytes: usize) {
        if self.is_resting(cx) && bytes < LARGE_ANSWER {
            self.time_round_trip(cx, from, asked_at);
        }
    }

    /// Does what `fetch` asks besides an answer.
    pub fn heed(&mut self, cx: &mut Context, from: usize, fetch: &Fetch) {
        if from == SPARE && fetch.purpose != Purpose::Certificates {
            self.spare_has_polled();
        }
        for author in fetch.relay.iter() {
            self.members[from].relay_until[author] = cx.now.monotonic + RELAY;
        }
        if fetch.standing == Standing::BelowFloor && !std::mem::replace(&mut self.returning, true) {
            cx.wake_now();
        }
    }

    /// The blocks that `fetch` asks for, unless some of them have left memory.
    pub fn blocks_for<'a>(&'a self, fetch: &'a Fetch) -> Option<impl Iterator<Item = Bytes> + 'a> {
        let state = match self.position.epoch().checked_sub(fetch.epoch)? {
            0 => &self.epoch,
            1 => self.last_epoch.as_ref()?,
            _ => return None,
        };
        let trimmed = |author| BlockRef::first(state.trimmed[author], author);
        if (0..SEATS).map(trimmed).any(|id| id.round > 0 && !fetch.frontier.is_obsolete(&id)) {
            return None;
        }
        let is_wanted = |block: &&Block| {
            fetch.needs_block(fetch.epoch, &block.id()) && self.may_share(fetch.epoch, &block.id())
        };
        let blocks = state.dag.since(fetch.frontier.horizon().max(fetch.page.from));
        let blocks = blocks.take_while(|block| fetch.page.contains(block.id().round));
        Some(blocks.filter(is_wanted).map(|block| block.bytes.clone()))
    }
}
