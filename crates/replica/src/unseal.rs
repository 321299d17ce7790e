//! Unsealing: a commit waits here until the keys of its seals are known (J2, J3, J5).
//!
//! Three things make sure that it does not wait for ever:
//! - A member gives its parts for every round that it sees decided, however many commits wait,
//!   unless its vote has given just those.
//! - A commit is opened only from blocks in the log, and more blocks never take a part away. So
//!   whoever fetches the blocks of a member that has opened it, opens it too.
//! - A member that has not opened it gives its parts, also after a restart.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use harbourline_seal::{Keyholder, Opening, Sealing};
use harbourline_types::{
    Digest, Input, Machine, Micros, Parts, QUORUM, SEATS, Seat, SignedLocks, SignedRequest,
    SignedSeal, Unsealing,
};

use crate::Urgency;
use crate::block::{Block, EpochRound};
use crate::context::Context;
use crate::execute::Executor;
use crate::order::{Batch, BlockRef, Commit, Draft, Order, Round, Sealed};

/// Commits whose parts go in one block.
const MOST_COMMITS: usize = 256;
/// A block with fewer inputs is not worth a tick for its sealers.
const FEWEST_AHEAD: usize = 32;
/// A member that has voted for so many judged commits in a row, and given no true parts, has lied.
const WITHHELD_COMMITS: u8 = 4;

pub struct Unsealer<M> {
    /// Where the machine keeps its seals, if it has any.
    sealing: Option<fn(&M) -> &Sealing>,
    giver: Giver,
    /// The round at which the dealing was last looked at, and the epoch whose locks are known to be dealt.
    seen: Option<EpochRound>,
    dealt: Option<u32>,
    /// The next commit to be executed.
    pending: Option<(Commit, Option<Hearing>)>,
    /// A commit that has been opened, until all its parts are due (J5).
    opened: Option<Hearing>,
    /// For each member, for how many of those in a row it has withheld its parts.
    withheld: [u8; SEATS],
}

/// This member's parts of the keys.
#[derive(Default)]
struct Giver {
    keyholder: Option<Keyholder>,
    /// Those for its next block.
    owed: VecDeque<Parts>,
    /// For each round that is yet to be executed, the last place that this run has given parts for.
    given: BTreeMap<Round, Digest>,
    /// For each author, the last round whose sealers it has met ahead of its vote.
    met: [Round; SEATS],
}

impl Giver {
    fn owe(&mut self, sealed: &Sealed) {
        if self.given.get(&sealed.round) != Some(&sealed.place)
            && let Some(holder) = &mut self.keyholder
            && let Some(parts) = holder.give(&sealed.place, sealed.seals())
        {
            self.given.insert(sealed.round, sealed.place);
            self.owed.push_back(parts);
        }
    }
}

/// What the blocks so far say of one commit's seals.
struct Hearing {
    sealed: Sealed,
    opening: Opening,
    blocks: BTreeSet<BlockRef>,
    decided_at: Micros,
}

impl Hearing {
    fn new(sealed: Sealed, decided_at: Micros) -> Hearing {
        let opening = Opening::new(&sealed.place, sealed.seals());
        Hearing { sealed, opening, blocks: BTreeSet::new(), decided_at }
    }

    /// Reads the blocks of later rounds, until it has heard `enough`.
    fn hear(&mut self, order: &Order, enough: fn(&Opening) -> bool) {
        for block in order.blocks_after(self.sealed.round) {
            if enough(&self.opening) {
                return;
            }
            if block.parts.iter().any(|parts| self.opening.concerns(parts))
                && self.blocks.insert(block.id())
            {
                block.parts.iter().for_each(|parts| self.opening.hear(block.head().author, parts));
            }
        }
    }

    /// J5: a complaint keeps the spare awake, and its parts then stand in. Returns whether the three
    /// regular members' parts have all come, or are overdue.
    fn judge(&mut self, cx: &mut Context, order: &mut Order) -> bool {
        self.hear(order, has_regulars);
        let is_false = |seat: &usize| self.opening.differ(cx.me, Seat::wrapping(*seat));
        cx.others().iter().filter(is_false).for_each(|seat| order.complain_of(cx, seat));
        if has_regulars(&self.opening) {
            return true;
        }
        let is_due = cx.is_due(self.decided_at + 2 * order.slot_wait(cx));
        if is_due {
            let silent = (0..SEATS).filter(|seat| self.opening.is_silent(Seat::wrapping(*seat)));
            order.complain_of_regulars(cx, silent.collect());
        }
        is_due
    }

    /// Whether `seat` has voted on this commit, and its parts are missing or false.
    fn is_withheld_by(&self, cx: &Context, order: &Order, seat: Seat) -> bool {
        (self.opening.is_silent(seat) || self.opening.differ(cx.me, seat))
            && order.blocks_of(self.sealed.round + 1).any(|vote| vote.head().author == seat)
    }
}

fn has_regulars(opening: &Opening) -> bool {
    Seat::ALL.into_iter().take(QUORUM).all(|seat| !opening.is_silent(seat))
}

impl<M: Machine> Unsealer<M> {
    pub fn new(sealing: Option<fn(&M) -> &Sealing>) -> Self {
        let (giver, seen, dealt, pending, opened, withheld) = Default::default();
        Unsealer { sealing, giver, seen, dealt, pending, opened, withheld }
    }

    /// Starts afresh, in a new epoch or at a checkpoint. The ledger must say again what is owed.
    pub fn forget(&mut self) {
        *self = Unsealer::new(self.sealing);
    }

    pub fn is_waiting(&self) -> bool {
        self.pending.is_some()
    }

    /// The round of the commit that waits, and when it was decided.
    pub fn waiting(&self) -> Option<(Round, Micros)> {
        self.pending.as_ref().map(|(commit, _)| (commit.round.1, commit.decided_at))
    }

    pub fn owes_parts(&self) -> bool {
        !self.giver.owed.is_empty()
    }

    /// Adds to `draft` the parts that are owed, and those of the commit that it votes for.
    pub fn give_parts(
        &mut self,
        cx: &mut Context,
        order: &mut Order,
        executor: &Executor<M>,
        draft: &mut Draft,
    ) {
        if self.dealt == Some(order.committee().epoch()) && self.epoch_goes_on(executor) {
            order.sealed_by_vote(cx, &draft.vertex).iter().for_each(|it| self.giver.owe(it));
        }
        for _ in 0..self.giver.owed.len().min(MOST_COMMITS) {
            let say = |parts: Parts| Input::Unsealing(Unsealing::Parts(parts.into()));
            let next = || self.giver.owed.pop_front().map(say);
            draft.batch = Batch::top_up(draft.batch.take(), cx.now.monotonic, next);
        }
    }

    /// Meets the new sealers of one block that it has yet to vote on, so that the vote need not. What a tick
    /// sends or syncs leaves only after it, so such a tick leaves this to the next.
    pub fn meet_ahead(&mut self, cx: &mut Context, order: &Order) {
        let Giver { keyholder: Some(holder), met, .. } = &mut self.giver else { return };
        let is_due = |block: &&Block| {
            block.inputs.len() >= FEWEST_AHEAD && block.id().round > met[block.id().author]
        };
        let mut due = order.blocks_after(order.position().at().1).filter(is_due);
        let Some(block) = due.next().filter(|_| order.is_at_work(cx)) else { return };
        let is_quiet = cx.events.is_empty();
        if !is_quiet || due.next().is_some() {
            cx.wake_now();
        }
        if is_quiet {
            met[block.id().author] = block.id().round;
            holder.meet_ahead(block.inputs.iter().filter_map(|input| match input {
                Input::Sealed { seal, .. } => Some(&seal.seal),
                _ => None,
            }));
        }
    }

    /// Whether none of the commits that have left the order may yet end the epoch.
    fn epoch_goes_on(&self, executor: &Executor<M>) -> bool {
        let is_last = self.pending.as_ref().is_some_and(|(commit, _)| commit.may_end_epoch());
        !is_last && !executor.must_drain()
    }

    /// Takes the next commit, with its seals.
    pub fn push(&mut self, order: &Order, commit: Commit, sealed: Option<Sealed>) {
        self.giver.given.retain(|round, _| *round >= commit.round.1);
        self.opened.iter_mut().for_each(|opened| opened.hear(order, has_regulars));
        let hearing = sealed.map(|sealed| Hearing::new(sealed, commit.decided_at));
        let earlier = self.pending.replace((commit, hearing));
        assert!(earlier.is_none(), "commits are opened one at a time");
    }

    /// Gives the commit back with its keys, if all their parts are in the DAG now.
    pub fn pop(
        &mut self,
        cx: &mut Context,
        order: &Order,
        executor: &Executor<M>,
    ) -> Option<Commit> {
        let must_open = self.pending.as_ref()?.1.is_some() && self.has_locks(order, executor)?;
        let mut keys = None;
        if let Some((_, Some(hearing))) = self.pending.as_mut().filter(|_| must_open) {
            hearing.hear(order, Opening::is_open);
            keys = Some(hearing.opening.keys()?);
            cx.stages.unseal.record(hearing.decided_at, cx.now.monotonic);
        }
        let (mut commit, hearing) = self.pending.take()?;
        let is_at_work = must_open && order.is_at_work(cx) && !order.is_lagging();
        if let Some(hearing) = hearing.filter(|_| is_at_work) {
            // A liar may have shown its parts to only some, who would otherwise have to fetch them.
            if hearing.opening.is_silent(cx.me) {
                self.giver.owe(&hearing.sealed);
            }
            self.opened.get_or_insert(hearing);
        }
        // No ledger sees the parts. Whose came first differs from member to member, and the keys do not.
        commit.inputs.retain(|(_, input)| parts_in(input).is_none());
        commit.inputs.extend(keys.map(|keys| (cx.me, Input::Unsealing(keys))));
        self.seen = None;
        Some(commit)
    }

    /// Whether the locks were dealt before the pending commit. `None` until the ledger can tell.
    fn has_locks(&mut self, order: &Order, executor: &Executor<M>) -> Option<bool> {
        let epoch = Some(order.committee().epoch());
        if self.sealing.is_some() && self.dealt != epoch {
            self.dealt = self.locks(order, &*executor.idle_ledger()?).and(epoch);
        }
        Some(self.dealt == epoch)
    }

    /// The present epoch's locks, once they are dealt.
    pub fn locks(&self, order: &Order, machine: &M) -> Option<SignedLocks> {
        self.sealing?(machine).locks(order.committee())
    }

    /// Deals the locks, gives the parts of decided rounds, and finds a member that withholds its own.
    pub fn tend(&mut self, cx: &mut Context, order: &mut Order, executor: &Executor<M>) {
        self.opened.take_if(|_| !order.is_at_work(cx));
        let Some(sealing) = self.sealing.filter(|_| order.is_caught_up(cx)) else { return };
        let at = Some(order.position().at());
        if !executor.is_busy() && std::mem::replace(&mut self.seen, at) != at {
            self.follow_dealing(cx, order, sealing(&executor.ledger()));
        }
        if !order.is_at_work(cx) || self.has_locks(order, executor) != Some(true) {
            return;
        }
        if let Some(judged) = self.opened.take_if(|opened| opened.judge(cx, order)) {
            self.count_withheld(cx, order, &judged);
        }
        if let Some((_, Some(hearing))) = &mut self.pending {
            hearing.judge(cx, order);
            // The votes that decided it should have opened it.
            if !hearing.opening.is_open() {
                order.call_spare(cx);
            }
            self.giver.owe(&hearing.sealed);
        }
        if self.epoch_goes_on(executor) {
            order.look_ahead(cx).iter().for_each(|sealed| self.giver.owe(sealed));
        }
    }

    /// Inputs wait longer at a member that has lost its slot, so a liar's routes must be closed too.
    fn count_withheld(&mut self, cx: &Context, order: &mut Order, judged: &Hearing) {
        for seat in Seat::ALL.into_iter().take(QUORUM).filter(|seat| *seat != cx.me) {
            let count = &mut self.withheld[seat.index()];
            let is_withheld = judged.is_withheld_by(cx, order, seat);
            *count = if is_withheld { count.saturating_add(1) } else { 0 };
            if *count >= WITHHELD_COMMITS {
                order.catch(cx, seat);
            }
        }
    }

    fn follow_dealing(&mut self, cx: &mut Context, order: &mut Order, sealing: &Sealing) {
        let (keyholder, committee) = (&mut self.giver.keyholder, order.committee());
        keyholder.take_if(|holder| holder.epoch() != committee.epoch());
        let holder = keyholder.get_or_insert_with(|| {
            Keyholder::new(cx.network, committee.clone(), cx.me, cx.key.clone())
        });
        holder.set_time(cx.now.monotonic);
        for word in holder.follow(sealing) {
            // A queue that is full is far past any use of one more input, and the others deal too.
            _ = order.submit(cx, Input::Unsealing(word), Urgency::Urgent);
        }
    }

    /// What this member could read of `seal` with the parts that it has `heard`. Only a liar looks.
    pub fn peek(&mut self, seal: &SignedSeal, heard: &[(Seat, &Parts)]) -> Option<SignedRequest> {
        self.giver.keyholder.as_mut()?.peek(seal, heard)
    }
}

pub fn parts_in(input: &Input) -> Option<&Arc<Parts>> {
    if let Input::Unsealing(Unsealing::Parts(parts)) = input { Some(parts) } else { None }
}

/// Parts are of use as soon as they are in the DAG.
pub fn needs_commit(input: &Input) -> bool {
    parts_in(input).is_none()
}
