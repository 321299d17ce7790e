//! Unsealing: a commit waits here until the keys of its seals are known (J2, J3, J5).

use std::collections::{BTreeSet, VecDeque};

use harbourline_seal::{Keyholder, Opening, Sealing};
use harbourline_types::{
    Digest, Input, Machine, Rule, SEATS, Seal, Seat, SignedLocks, SignedRequest, SignedSeal, Tag,
    Unsealing,
};

use crate::Urgency;
use crate::block::{EpochRound, MAX_SEALS};
use crate::context::Context;
use crate::execute::Executor;
use crate::order::{Commit, Order};

/// Seals whose parts go in one block.
const MOST_PARTS: usize = 16 * MAX_SEALS;
/// Commits whose seals a member can still help to open, after it has opened them itself. One that is
/// stuck gives no parts past the next commit, so the spare is called within that many.
const UNSPOKEN_COMMITS: usize = 4;

pub struct Unsealer<M> {
    /// Where the machine keeps its seals, if it has any.
    sealing: Option<fn(&M) -> &Sealing>,
    parts: Parts,
    /// The round at which the dealing was last looked at, and the epoch whose locks are known to be dealt.
    seen: Option<EpochRound>,
    dealt: Option<u32>,
    /// The last decided round. No later one is decided while it is here.
    pending: Option<Commit>,
    /// The seals of the last commits that were opened without this member's parts. One of the three
    /// who gave theirs may have shown them to only some, so the rest need these (J5).
    unspoken: VecDeque<Vec<Input>>,
}

/// This member's parts of the keys.
#[derive(Default)]
struct Parts {
    keyholder: Option<Keyholder>,
    /// Those for its next block.
    owed: Vec<(Digest, [Tag; SEATS - 1])>,
    /// The seals whose parts are owed, or in an own block that is not yet ordered.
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
}

impl<M: Machine> Unsealer<M> {
    pub fn new(sealing: Option<fn(&M) -> &Sealing>) -> Self {
        let (parts, seen, dealt, pending, unspoken) = Default::default();
        Unsealer { sealing, parts, seen, dealt, pending, unspoken }
    }

    /// Own blocks may have been ordered unseen, so the ledger must say again what is owed.
    pub fn forget(&mut self) {
        *self = Unsealer::new(self.sealing);
    }

    pub fn is_waiting(&self) -> bool {
        self.pending.is_some()
    }

    pub fn owes_parts(&self) -> bool {
        !self.parts.owed.is_empty()
    }

    /// J3: the parts of seals among `inputs`, whose place is fixed, go in this member's next block.
    pub fn release<'a>(&mut self, inputs: impl Iterator<Item = &'a Input>) {
        inputs.filter_map(seal_in).for_each(|seal| self.parts.owe(seal.name(), seal));
    }

    pub fn take_parts(&mut self) -> Option<Input> {
        let owed = &mut self.parts.owed;
        let owed: Vec<_> = owed.drain(..owed.len().min(MOST_PARTS)).collect();
        (!owed.is_empty()).then_some(Input::Unsealing(Unsealing::Parts(owed)))
    }

    /// J9: what a block says if it leaves this member's inputs for a later one.
    pub fn promise_more(&self) -> Option<Input> {
        self.sealing.map(|_| Input::Unsealing(Unsealing::More))
    }

    /// Takes the next commit.
    pub fn push(&mut self, cx: &Context, commit: Commit) {
        let own = commit.inputs.iter().filter(|(author, _)| *author == cx.me);
        for (name, _) in own.filter_map(|(_, input)| parts_in(input)).flatten() {
            self.parts.under_way.remove(name);
        }
        assert!(self.pending.replace(commit).is_none(), "commits are opened one at a time");
    }

    /// Gives the commit back with its keys, if all their parts are in the DAG now.
    pub fn pop(&mut self, cx: &Context, order: &Order, executor: &Executor<M>) -> Option<Commit> {
        let has_seals = self.pending.as_ref()?.inputs.iter().any(|(_, input)| input.is_sealed());
        let keys = match has_seals && self.has_locks(order, executor)? {
            true => {
                let commit = self.pending.as_ref()?;
                let opening = opening(order, commit);
                let keys = opening.keys()?;
                if opening.is_silent(cx.me) {
                    let sealed = commit.inputs.iter().filter(|(_, input)| input.is_sealed());
                    self.unspoken.truncate(UNSPOKEN_COMMITS - 1);
                    self.unspoken.push_front(sealed.map(|(_, input)| input.clone()).collect());
                }
                Some(keys)
            }
            false => None,
        };
        let mut commit = self.pending.take()?;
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

    /// Deals the locks, gives the parts that a commit waits for, and finds a member that holds it up.
    pub fn tend(&mut self, cx: &mut Context, order: &mut Order, executor: &Executor<M>) {
        let is_able = order.position().rules().has(Rule::Sealing) && order.is_caught_up(cx);
        let Some(sealing) = self.sealing.filter(|_| is_able) else { return };
        let at = Some(order.position().at());
        if !executor.is_busy() && std::mem::replace(&mut self.seen, at) != at {
            self.follow_dealing(cx, order, sealing(&executor.ledger()));
        }
        if order.is_resting(cx) {
            return;
        }
        let unspoken = std::mem::take(&mut self.unspoken);
        self.release(unspoken.iter().flatten());
        let Some(pending) = self.pending.as_ref() else { return };
        let opening = opening(order, pending);
        for seal in pending.inputs.iter().filter_map(|(_, input)| seal_in(input)) {
            let name = seal.name();
            if opening.lacks(cx.me, &name) {
                self.parts.owe(name, seal);
            }
        }
        // J5: a complaint keeps the spare awake, and its parts then stand in.
        let is_overdue = cx.is_due(pending.decided_at + 2 * order.slot_wait(cx));
        for seat in cx.others().iter().filter(|seat| opening.differ(cx.me, Seat::wrapping(*seat))) {
            order.complain_of(cx, seat);
        }
        if is_overdue {
            let silent = (0..SEATS).filter(|seat| opening.is_silent(Seat::wrapping(*seat)));
            order.complain_of_regulars(cx, silent.collect());
            order.call_spare(cx);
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
pub fn drop_parts(commit: &mut Commit) {
    commit.inputs.retain(|(_, it)| !matches!(it, Input::Unsealing(Unsealing::Parts(_))));
}

/// What the blocks at hand say of the seals in `commit`.
fn opening(order: &Order, commit: &Commit) -> Opening {
    let seals = commit.inputs.iter().filter_map(|(_, input)| seal_in(input));
    let mut opening = Opening::new(seals.filter(|seal| seal.is_for(order.committee())));
    let later = order
        .recent_blocks()
        .flat_map(|block| block.inputs.iter().map(|input| (block.head().author, input)));
    for (seat, input) in commit.inputs.iter().map(|(seat, input)| (*seat, input)).chain(later) {
        parts_in(input).into_iter().for_each(|parts| opening.hear(seat, parts));
    }
    opening
}

fn seal_in(input: &Input) -> Option<&Seal> {
    if let Input::Sealed { seal, .. } = input { Some(&seal.seal) } else { None }
}

/// The parts in a word that rides with a vote, and asks for no commit. `None` for any other input.
pub fn parts_in(input: &Input) -> Option<&[(Digest, [Tag; SEATS - 1])]> {
    match input {
        Input::Unsealing(Unsealing::Parts(parts)) => Some(parts),
        Input::Unsealing(Unsealing::More) => Some(&[]),
        _ => None,
    }
}
