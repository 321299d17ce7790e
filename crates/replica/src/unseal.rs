//! Unsealing: a commit waits here until the keys of its seals are known (J2, J3, J5).
//!
//! Three things make sure that it does not wait for ever:
//! - A member gives its parts for every round that it sees decided, however many commits wait.
//! - A commit is opened only from blocks in the log, and more blocks never take a part away. So
//!   whoever fetches the blocks of a member that has opened it, opens it too.
//! - A member that has not opened it gives its parts, also after a restart.

use std::collections::{BTreeSet, VecDeque};

use harbourline_seal::{Keyholder, Opening, Sealing};
use harbourline_types::{
    Digest, Input, Machine, Micros, QUORUM, SEATS, Seal, Seat, SignedLocks, SignedRequest,
    SignedSeal, Tag, Unsealing,
};

use crate::Urgency;
use crate::block::{EpochRound, MAX_SEALS};
use crate::context::Context;
use crate::execute::Executor;
use crate::order::{BlockRef, Commit, Order, Round};

/// Seals whose parts go in one block.
const MOST_PARTS: usize = 16 * MAX_SEALS;

/// A member's parts of the key of the seal with this name.
pub type Given = (Digest, [Tag; SEATS - 1]);

pub struct Unsealer<M> {
    /// Where the machine keeps its seals, if it has any.
    sealing: Option<fn(&M) -> &Sealing>,
    parts: Parts,
    /// The round at which the dealing was last looked at, and the epoch whose locks are known to be dealt.
    seen: Option<EpochRound>,
    dealt: Option<u32>,
    /// The next commit to be executed.
    pending: Option<(Commit, Hearing)>,
    /// A commit that has been opened, until all its parts are due (J5).
    opened: Option<Hearing>,
}

/// This member's parts of the keys.
#[derive(Default)]
struct Parts {
    keyholder: Option<Keyholder>,
    /// Those for its next block.
    owed: Vec<Given>,
    /// The seals whose parts are in each own block that is not yet settled.
    given: VecDeque<(Round, Vec<Digest>)>,
    /// The seals of both.
    under_way: BTreeSet<Digest>,
}

impl Parts {
    fn owe(&mut self, name: Digest, seal: &Seal) {
        if !self.under_way.contains(&name)
            && let Some(parts) = self.keyholder.as_mut().and_then(|holder| holder.parts(seal))
        {
            self.under_way.insert(name);
            self.owed.push((name, parts));
        }
    }

    /// Owes whichever parts of `commit` are in no block of `me`.
    fn complete(&mut self, me: Seat, (commit, hearing): &(Commit, Hearing)) {
        if hearing.opening.is_silent(me) {
            let named = seals_in(commit).map(|seal| (seal.name(), seal));
            let lacking = named.filter(|(name, _)| hearing.opening.lacks(me, name));
            lacking.for_each(|(name, seal)| self.owe(name, seal));
        }
    }

    /// Own blocks up to `round` are of no use to later commits, which may have the same seals again.
    fn settle(&mut self, round: Round) {
        while let Some((_, names)) = self.given.pop_front_if(|(given, _)| *given <= round) {
            names.iter().for_each(|name| _ = self.under_way.remove(name));
        }
    }
}

/// What the blocks so far say of one commit's seals.
struct Hearing {
    opening: Opening,
    blocks: BTreeSet<BlockRef>,
    decided_at: Micros,
}

impl Hearing {
    fn new(order: &Order, commit: &Commit) -> Hearing {
        let opening = Opening::new(seals_in(commit).filter(|seal| seal.is_for(order.committee())));
        let (blocks, decided_at) = (BTreeSet::new(), commit.decided_at);
        let mut hearing = Hearing { opening, blocks, decided_at };
        hearing.hear_commit(commit);
        hearing
    }

    fn hear_commit(&mut self, commit: &Commit) {
        for (seat, input) in &commit.inputs {
            parts_in(input).into_iter().for_each(|parts| self.opening.hear(*seat, parts));
        }
    }

    fn hear_blocks(&mut self, order: &Order) {
        for block in order.blocks_with_parts() {
            if self.blocks.insert(block.id()) {
                self.opening.hear(block.head().author, &block.parts);
            }
        }
    }

    /// Whether the three regular members have all given parts, and none differ from this one's.
    fn is_unanimous(&self, cx: &Context) -> bool {
        let agrees =
            |seat: Seat| !self.opening.is_silent(seat) && !self.opening.differ(cx.me, seat);
        Seat::ALL.into_iter().take(QUORUM).all(agrees)
    }

    /// J5: a complaint keeps the spare awake, and its parts then stand in. Returns whether all parts
    /// are due.
    fn judge(&mut self, cx: &mut Context, order: &mut Order) -> bool {
        self.hear_blocks(order);
        let is_false = |seat: &usize| self.opening.differ(cx.me, Seat::wrapping(*seat));
        cx.others().iter().filter(is_false).for_each(|seat| order.complain_of(cx, seat));
        let is_due = cx.is_due(self.decided_at + 2 * order.slot_wait(cx));
        if is_due {
            let silent = (0..SEATS).filter(|seat| self.opening.is_silent(Seat::wrapping(*seat)));
            order.complain_of_regulars(cx, silent.collect());
        }
        is_due
    }
}

impl<M: Machine> Unsealer<M> {
    pub fn new(sealing: Option<fn(&M) -> &Sealing>) -> Self {
        let (parts, seen, dealt, pending, opened) = Default::default();
        Unsealer { sealing, parts, seen, dealt, pending, opened }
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
        !self.parts.owed.is_empty()
    }

    /// The parts for this member's block of `round`.
    pub fn take_parts(&mut self, round: Round) -> Option<Input> {
        let Parts { owed, given, .. } = &mut self.parts;
        let parts: Vec<_> = owed.drain(..owed.len().min(MOST_PARTS)).collect();
        (!parts.is_empty()).then(|| {
            given.push_back((round, parts.iter().map(|(name, _)| *name).collect()));
            Input::Unsealing(Unsealing::Parts(parts))
        })
    }

    /// J7: what a block says if it leaves this member's inputs for a later one.
    pub fn promise_more(&self) -> Option<Input> {
        self.sealing.map(|_| Input::Unsealing(Unsealing::More))
    }

    /// Takes the next commit.
    pub fn push(&mut self, cx: &Context, order: &Order, commit: Commit) {
        self.parts.settle(order.position().frontier.floor(cx.me.index()));
        self.opened.iter_mut().for_each(|opened| opened.hear_commit(&commit));
        let hearing = Hearing::new(order, &commit);
        let earlier = self.pending.replace((commit, hearing));
        assert!(earlier.is_none(), "commits are opened one at a time");
    }

    /// Gives the commit back with its keys, if all their parts are in the DAG now.
    pub fn pop(&mut self, cx: &Context, order: &Order, executor: &Executor<M>) -> Option<Commit> {
        let has_seals = seals_in(&self.pending.as_ref()?.0).next().is_some();
        let keys = match has_seals && self.has_locks(order, executor)? {
            true => {
                let (_, hearing) = self.pending.as_mut()?;
                hearing.hear_blocks(order);
                Some(hearing.opening.keys()?)
            }
            false => None,
        };
        let pending = self.pending.take()?;
        let is_at_work = keys.is_some() && order.is_at_work(cx) && !order.is_lagging();
        if is_at_work {
            // A liar may have shown its parts to only some, who would otherwise have to fetch them.
            self.parts.complete(cx.me, &pending);
        }
        let (mut commit, hearing) = pending;
        if is_at_work {
            self.opened.get_or_insert(hearing);
        }
        drop_parts(&mut commit);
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
        self.opened.take_if(|opened| opened.is_unanimous(cx) || opened.judge(cx, order));
        if let Some(pending) = &mut self.pending {
            if pending.1.judge(cx, order) {
                order.call_spare(cx);
            }
            self.parts.complete(cx.me, pending);
        }
        let is_last = self.pending.as_ref().is_some_and(|(commit, _)| commit.may_end_epoch());
        if !is_last && !executor.must_drain() {
            for signed in order.look_ahead(cx) {
                self.parts.owe(signed.seal.name(), &signed.seal);
            }
        }
    }

    fn follow_dealing(&mut self, cx: &Context, order: &mut Order, sealing: &Sealing) {
        let (keyholder, committee) = (&mut self.parts.keyholder, order.committee());
        keyholder.take_if(|holder| holder.epoch() != committee.epoch());
        let holder = keyholder.get_or_insert_with(|| {
            Keyholder::new(cx.network, committee.clone(), cx.me, cx.key.clone())
        });
        for word in holder.follow(sealing) {
            // A queue that is full is far past any use of one more input, and the others deal too.
            _ = order.submit(cx, Input::Unsealing(word), Urgency::Urgent);
        }
    }

    /// What this member could read of `seal` with another's parts. Only a liar looks.
    pub fn peek(
        &mut self,
        seal: &SignedSeal,
        other: (Seat, &[Tag; SEATS - 1]),
    ) -> Option<SignedRequest> {
        self.parts.keyholder.as_mut()?.peek(seal, other)
    }
}

/// No ledger sees the parts. Whose came first differs from member to member, and the keys do not.
fn drop_parts(commit: &mut Commit) {
    commit.inputs.retain(|(_, it)| !matches!(it, Input::Unsealing(Unsealing::Parts(_))));
}

fn seals_in(commit: &Commit) -> impl Iterator<Item = &Seal> {
    commit.inputs.iter().filter_map(|(_, input)| match input {
        Input::Sealed { seal, .. } => Some(&seal.seal),
        _ => None,
    })
}

/// The parts in a word that asks for no commit. `None` for any other input.
pub fn parts_in(input: &Input) -> Option<&[Given]> {
    match input {
        Input::Unsealing(Unsealing::Parts(parts)) => Some(parts),
        Input::Unsealing(Unsealing::More) => Some(&[]),
        _ => None,
    }
}
