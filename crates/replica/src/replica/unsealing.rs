//! This member's part in opening sealed requests (J2, J3, J5).

use std::collections::BTreeSet;

use harbourline_seal::{Keyholder, Sealing};
use harbourline_types::{
    Digest, Input, Machine, Micros, Rule, SEATS, Seal, Seat, SignedRequest, Tag, Unsealing,
};

use super::Replica;
use super::rest::SPARE;
use crate::Urgency;
use crate::block::{Block, MAX_SEALS};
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
    /// The state that was last looked at: its round, and whether this member was resting.
    seen: Option<((u32, Round), bool)>,
    /// The oldest seal that waits, since when, and who has given parts for all that wait.
    waiting: Option<(Digest, Micros, [bool; SEATS])>,
}

impl<M> Default for Unsealer<M> {
    fn default() -> Self {
        let (keyholder, owed, under_way, seen, waiting) = Default::default();
        Unsealer { sealing: None, keyholder, owed, under_way, seen, waiting }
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
        if let Input::Unsealing(Unsealing::Parts(parts)) = input {
            parts.iter().for_each(|(name, _)| _ = self.under_way.remove(name));
        }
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
    /// second signature. So the parts can go with that vote.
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
            // A forged copy of a seal must not get the real one's parts given out.
            if self.epoch.dag.get(&id).is_some_and(has_seal) {
                self.settle_checks(&id);
            }
            for input in self.epoch.dag.get(&id).iter().flat_map(|block| &block.inputs) {
                if let Input::Sealed { seal, .. } = input {
                    self.unsealer.owe(seal.seal.name(), &seal.seal);
                }
            }
        }
    }

    /// Says what the ledger lacks from this member, and finds a member that holds it up.
    pub(super) fn tend_seals(&mut self) {
        let is_able = self.position.rules().has(Rule::Sealing) && self.is_caught_up();
        let Some(sealing) = self.unsealer.sealing.filter(|_| is_able) else { return };
        let state = Some((self.position.at(), self.is_resting()));
        if !self.is_executing() && std::mem::replace(&mut self.unsealer.seen, state) != state {
            self.read_seals(sealing);
        }
        // J5: a complaint keeps the spare awake, and its parts then stand in.
        if let Some((_, since, spoken)) = self.unsealer.waiting.filter(|_| !self.is_spare())
            && self.is_due(since + 2 * self.slot_wait())
        {
            let silent = self.others().without(SPARE).iter().filter(|seat| !spoken[*seat]);
            silent.for_each(|seat| self.epoch.attendance.accuse(seat, self.now.monotonic));
            self.call_spare();
        }
    }

    fn read_seals(&mut self, sealing: fn(&M) -> &Sealing) {
        let (now, is_resting, unsealer) =
            (self.now.monotonic, self.is_resting(), &mut self.unsealer);
        let ledger = self.execution.ledger();
        let sealing = sealing(&ledger);
        unsealer.keyholder.take_if(|holder| holder.epoch() != self.committee.epoch());
        let holder = unsealer.keyholder.get_or_insert_with(|| {
            Keyholder::new(self.network, self.committee.clone(), self.me, self.key.clone())
        });
        for word in holder.follow(sealing) {
            // A queue that is full is far past any use of one more input, and the others deal too.
            _ = self.queue.push(Input::Unsealing(word), Urgency::Urgent, &self.settings, now);
        }
        let mut all_spoken = [true; SEATS];
        for (name, seal, spoken) in sealing.unopened() {
            all_spoken = Seat::ALL.map(|seat| all_spoken[seat.index()] && spoken[seat.index()]);
            if !spoken[self.me.index()] && !is_resting {
                unsealer.owe(*name, seal);
            }
        }
        sealing
            .contradicting(self.me)
            .for_each(|seat| self.epoch.attendance.accuse(seat.index(), now));
        unsealer.waiting = sealing.oldest().map(|name| {
            let same = unsealer.waiting.filter(|(known, ..)| *known == name);
            (name, same.map_or(now, |(_, since, _)| since), all_spoken)
        });
    }
}
