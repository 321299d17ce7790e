//! This member's part in opening sealed requests (J2, J3, J5).

use std::collections::BTreeSet;

use harbourline_seal::{Keyholder, Opening, Sealing};
use harbourline_types::{
    Digest, Input, Machine, Rule, SEATS, Seal, Seat, SignedRequest, Tag, Unsealing,
};

use super::Replica;
use super::rest::SPARE;
use crate::Urgency;
use crate::block::{Block, MAX_SEALS};
use crate::execution::Commit;
use crate::order::{BlockRef, Round};

/// Seals whose parts go in one block.
const MOST_PARTS: usize = 16 * MAX_SEALS;

/// Gathers a commit's inputs block by block, and marks the end of each round that has a seal (J4).
#[derive(Default)]
pub(super) struct Gathered {
    pub inputs: Vec<(Seat, Input)>,
    sealed_in: Option<Round>,
}

impl Gathered {
    pub fn add(&mut self, block: &BlockRef, inputs: impl IntoIterator<Item = Input>) {
        let author = Seat::wrapping(block.author);
        if self.sealed_in.take_if(|round| *round < block.round).is_some() {
            self.inputs.push((author, Input::Unsealing(Unsealing::NextRound)));
        }
        for input in inputs {
            self.sealed_in = input.is_sealed().then_some(block.round).or(self.sealed_in);
            self.inputs.push((author, input));
        }
    }
}

pub(super) struct Unsealer<M> {
    /// Where the machine keeps its seals, if it has any.
    pub sealing: Option<fn(&M) -> &Sealing>,
    keyholder: Option<Keyholder>,
    /// Parts for this member's next block.
    owed: Vec<(Digest, [Tag; SEATS - 1])>,
    /// The seals whose parts are owed, or in an own block that is not yet ordered.
    under_way: BTreeSet<Digest>,
    /// The round at which the dealing was last looked at, and the epoch whose locks are known to be dealt.
    seen: Option<(u32, Round)>,
    dealt: Option<u32>,
    /// The last decided round, until the keys of its seals are known. No later one is decided meanwhile.
    pub pending: Option<Pending>,
}

pub(super) struct Pending {
    pub commit: Commit,
    /// Bytes of inputs.
    pub size: usize,
}

impl<M> Default for Unsealer<M> {
    fn default() -> Self {
        let (keyholder, owed, under_way, seen, dealt, pending) = Default::default();
        Unsealer { sealing: None, keyholder, owed, under_way, seen, dealt, pending }
    }
}

impl<M> Unsealer<M> {
    pub fn owes_parts(&self) -> bool {
        !self.owed.is_empty()
    }

    pub fn take_parts(&mut self) -> Option<Input> {
        let owed: Vec<_> = self.owed.drain(..self.owed.len().min(MOST_PARTS)).collect();
        (!owed.is_empty()).then_some(Input::Unsealing(Unsealing::Parts(owed)))
    }

    /// Notes an input of this member's own that has been ordered.
    pub fn ordered(&mut self, input: &Input) {
        parts_in(input).into_iter().flatten().for_each(|(name, _)| _ = self.under_way.remove(name));
    }

    /// Own blocks may have been ordered unseen, so the ledger must say again what is owed.
    pub fn forget(&mut self) {
        *self = Unsealer { sealing: self.sealing, ..Unsealer::default() };
    }

    /// What this member could read of `seal` with another's parts. Only a liar looks.
    pub fn peek(&mut self, seal: &Seal, other: (Seat, &[Tag; SEATS - 1])) -> Option<SignedRequest> {
        self.keyholder.as_mut()?.peek(seal, other)
    }

    fn owe(&mut self, name: Digest, seal: &Seal) {
        if !self.under_way.contains(&name)
            && let Some(parts) = self.keyholder.as_mut().and_then(|holder| holder.parts(seal))
        {
            self.under_way.insert(name);
            self.owed.push((name, parts));
        }
    }
}

impl<M: Machine> Replica<M> {
    /// Has this member deal locks and open the seals that its machine keeps in `sealing`.
    pub fn unseal_with(&mut self, sealing: fn(&M) -> &Sealing) {
        self.unsealer.sealing = Some(sealing);
    }

    /// J3: a vote for every slot of a round fixes the place of all that the round orders, short of a
    /// second signature or a void block, which leave proof. So the parts can go with that vote.
    pub(super) fn unseal_with_vote(&mut self, round: Round, links: &[Option<BlockRef>; SEATS]) {
        let vote = |seat: usize| links[seat].filter(|link| link.round + 1 == round);
        let has_seal = |block: &Block| block.inputs.iter().any(Input::is_sealed);
        let has_lied = |seat: usize| self.evidence().any(|e| e.culprit().index() == seat);
        let (holders, frontier) = (self.position.holders(), &self.position.frontier);
        if round != frontier.decided + 2
            || !self.epoch.dag.since(frontier.horizon()).any(has_seal)
            || holders.iter().any(has_lied)
        {
            return;
        }
        let Some(slots) = holders.iter().map(vote).collect::<Option<Vec<_>>>() else { return };
        for id in self.position.clone().advance(&self.epoch.dag, &slots) {
            for input in self.epoch.dag.get(&id).iter().flat_map(|block| &block.inputs) {
                if let Input::Sealed { seal, .. } = input {
                    self.unsealer.owe(seal.seal.name(), &seal.seal);
                }
            }
        }
    }

    /// The commit that waits for parts, with the size of its inputs, if they are all in the DAG now.
    pub(super) fn open_pending(&mut self) -> Option<(Commit, usize)> {
        let Pending { commit, .. } = self.unsealer.pending.as_ref()?;
        let has_seals = commit.inputs.iter().any(|(_, input)| input.is_sealed());
        let keys = match has_seals && self.has_locks()? {
            true => Some(self.opening()?.keys()?),
            false => None,
        };
        let Pending { mut commit, size } = self.unsealer.pending.take()?;
        // Which members' parts came first differs from member to member. The keys do not.
        commit.inputs.retain(|(_, input)| parts_in(input).is_none());
        commit.inputs.extend(keys.map(|keys| (self.me, Input::Unsealing(keys))));
        self.unsealer.seen = None;
        Some((commit, size))
    }

    /// Whether the locks were dealt before the pending commit. `None` until the ledger can tell.
    fn has_locks(&mut self) -> Option<bool> {
        let (Some(sealing), epoch) = (self.unsealer.sealing, Some(self.committee.epoch())) else {
            return Some(false);
        };
        if self.unsealer.dealt != epoch {
            let ledger = (!self.is_executing()).then(|| self.execution.ledger())?;
            self.unsealer.dealt = sealing(&ledger).locks(&self.committee).and(epoch);
        }
        Some(self.unsealer.dealt == epoch)
    }

    /// What the blocks at hand say of the pending commit's seals.
    fn opening(&self) -> Option<Opening> {
        let inputs = &self.unsealer.pending.as_ref()?.commit.inputs;
        let seals = inputs.iter().filter_map(|(_, input)| seal_in(input));
        let mut opening =
            Opening::new(seals.filter(|seal| seal.is_for(&self.committee)).map(Seal::name));
        let unordered = self.epoch.dag.since(self.position.frontier.horizon());
        let later = unordered
            .flat_map(|block| block.inputs.iter().map(|input| (block.head().author, input)));
        for (seat, input) in inputs.iter().map(|(seat, input)| (*seat, input)).chain(later) {
            parts_in(input).into_iter().for_each(|parts| opening.hear(seat, parts));
        }
        Some(opening)
    }

    /// Deals the locks, gives the parts that a commit waits for, and finds a member that holds it up.
    pub(super) fn tend_seals(&mut self) {
        let is_able = self.position.rules().has(Rule::Sealing) && self.is_caught_up();
        let Some(sealing) = self.unsealer.sealing.filter(|_| is_able) else { return };
        let at = Some(self.position.at());
        if !self.is_executing() && std::mem::replace(&mut self.unsealer.seen, at) != at {
            self.follow_dealing(sealing);
        }
        if self.is_resting() {
            return;
        }
        let (Some(opening), Some(pending)) = (self.opening(), self.unsealer.pending.take()) else {
            return;
        };
        for seal in pending.commit.inputs.iter().filter_map(|(_, input)| seal_in(input)) {
            Some(seal.name())
                .filter(|name| opening.lacks(self.me, name))
                .inspect(|name| self.unsealer.owe(*name, seal));
        }
        // J5: a complaint keeps the spare awake, and its parts then stand in.
        let is_overdue = self.is_due(pending.commit.decided_at + 2 * self.slot_wait());
        self.unsealer.pending = Some(pending);
        for seat in self.others().iter().map(Seat::wrapping) {
            let is_late = is_overdue && seat.index() != SPARE && opening.is_silent(seat);
            if is_late || opening.differ(self.me, seat) {
                self.epoch.attendance.accuse(seat.index(), self.now.monotonic);
            }
        }
        if is_overdue {
            self.call_spare();
        }
    }

    fn follow_dealing(&mut self, sealing: fn(&M) -> &Sealing) {
        let keyholder = &mut self.unsealer.keyholder;
        keyholder.take_if(|holder| holder.epoch() != self.committee.epoch());
        let holder = keyholder.get_or_insert_with(|| {
            Keyholder::new(self.network, self.committee.clone(), self.me, self.key.clone())
        });
        for word in holder.follow(sealing(&self.execution.ledger())) {
            // A queue that is full is far past any use of one more input, and the others deal too.
            _ = self.queue.push(
                Input::Unsealing(word),
                Urgency::Urgent,
                &self.settings,
                self.now.monotonic,
            );
        }
    }
}

fn seal_in(input: &Input) -> Option<&Seal> {
    if let Input::Sealed { seal, .. } = input { Some(&seal.seal) } else { None }
}

pub(super) fn parts_in(input: &Input) -> Option<&[(Digest, [Tag; SEATS - 1])]> {
    if let Input::Unsealing(Unsealing::Parts(parts)) = input { Some(parts) } else { None }
}
