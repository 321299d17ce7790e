//! Signs a round's header together with the vote on it, which saves an exchange (R5).
//!
//! Three signatures hold two of honest members. Each of those has either seen the round decided, or
//! has a vote on its disk for every one of the blocks that the header names. Two honest votes for a
//! block force every opinion (G2), so a header with three signatures is always the decided one.

use harbourline_types::{Input, Machine, Micros, Rule, Signature};

use super::unsealing::{Gathered, parts_in};
use super::{LARGE_COMMIT, Replica};
use crate::Event;
use crate::execution::{Applied, Commit, Ledger};
use crate::message::Speculative;
use crate::order::{BlockRef, Vertex};
use crate::speculation::{Returned, Signed, Work};

/// In one room, a state larger than this is not worth the memory of a copy.
const SMALL_STATE: u64 = 16 << 20;
/// A copy with more inputs than this to catch up on does not do so in the event loop.
const FEW_INPUTS: usize = 64;
/// A group whose round trip is this long, without its queueing, is spread over distant sites.
const SPREAD: Micros = 10_000;

impl<M: Machine> Replica<M> {
    pub(super) fn is_spread(&self) -> bool {
        self.round_trip().saturating_sub(self.queueing_delay()) >= SPREAD
    }

    /// Executing twice must cost less than the exchange that it saves.
    fn speculation_pays(&self) -> bool {
        let is_small =
            self.commit_size < LARGE_COMMIT && self.checkpoints.state_bytes < SMALL_STATE;
        self.position.rules().has(Rule::NamedRounds) && (is_small || self.is_spread())
    }

    /// Executes the round that this member has just voted on. It runs while the vote is synced.
    pub(super) fn speculate(&mut self) {
        let next = (self.position.epoch(), self.position.frontier.decided + 1);
        let is_due = |(epoch, vote): &mut (u32, Vertex)| (*epoch, vote.id.round - 1) <= next;
        if self.execution.is_full() || self.unsealer.pending.is_some() {
            return;
        }
        let Some((epoch, vote)) = self.speculation.vote.take_if(is_due) else { return };
        if (epoch, vote.id.round - 1) != next || !self.speculation_pays() {
            return;
        }
        let slots: Option<Vec<_>> = self.position.holders().iter().map(|a| vote.vote(a)).collect();
        if self.speculation.wants_copy(self.now.monotonic) && !self.is_executing() {
            self.copy_ledger();
        } else if self.speculation.is_far_behind() {
            self.speculation.run(None).into_iter().for_each(|work| self.in_background(work));
        } else if let Some(slots) = slots.filter(|_| self.speculation.is_ready()) {
            self.guess(&slots);
        }
    }

    fn copy_ledger(&mut self) {
        let (snapshot, origin) = (self.machine().snapshot(), self.origin.clone());
        let (group, height) = (self.committee.group(), self.position.height);
        let work = self.speculation.copy(move || {
            let machine = M::restore(&origin, &snapshot.collect::<Vec<_>>()).ok()?;
            Some(Ledger::new(group, machine, height))
        });
        self.in_background(work);
    }

    fn in_background(&mut self, work: Work<M>) {
        self.events.push_back(Event::Job(Box::new(move || Box::new(work()))));
    }

    /// Applies to the copy what the next round orders if all these slots commit.
    fn guess(&mut self, slots: &[BlockRef]) {
        let mut position = self.position.clone();
        let (mut gathered, mut size) = (Gathered::default(), 0);
        let ordered = position.advance(&self.epoch.dag, slots);
        let inputs =
            || ordered.iter().filter_map(|id| self.epoch.dag.get(id)).flat_map(|b| &b.inputs);
        // The parts of a seal come with the votes, too late for a guess.
        if inputs().any(Input::is_sealed) || inputs().all(|input| parts_in(input).is_some()) {
            return;
        }
        for id in ordered {
            self.settle_checks(&id);
            let Some(block) = self.epoch.dag.get(&id) else { return };
            size += block.payload.len();
            gathered.add(&id, block.inputs.iter().cloned());
        }
        let inputs = gathered.inputs;
        let is_large = size >= self.settings.large_commit_bytes
            || self.speculation.inputs_behind() > FEW_INPUTS;
        let commit = Commit::new(&position, slots, inputs, self.now.monotonic);
        let Some(work) = self.speculation.run(Some(commit)) else { return };
        // Its header follows those of the commits that are with the other thread.
        if is_large || self.is_executing() {
            self.events.push_back(Event::Execute(Box::new(move || Box::new(work()))));
        } else {
            self.on_copy_returned(work());
        }
    }

    pub(super) fn on_copy_returned(&mut self, returned: Returned<M>) {
        let Some(applied) = self.speculation.take_back(returned) else { return };
        if !applied.records.is_empty() && !self.is_executing() && self.is_seated() {
            let (header, blocks) = (self.next_header(&applied), applied.commit.blocks);
            let signature = self.key.sign(&header.message(&self.network));
            self.speculation.signed = Some(Signed { header, blocks, signature, is_sent: false });
        }
    }

    /// The signature to send, once the vote that backs it is on disk (G3).
    pub(super) fn release_speculative(&mut self) -> Option<Speculative> {
        let vote = (self.position.epoch(), self.position.frontier.decided + 2);
        let is_backed = self.made >= Some(vote);
        let signed = self.speculation.signed.as_mut().filter(|s| is_backed && !s.is_sent)?;
        signed.is_sent = true;
        self.counters.headers_signed_early += 1;
        let Signed { header, blocks, signature, .. } = *signed;
        Some(Speculative { height: header.height, blocks, signature })
    }

    /// The signature that the others already have for this decided commit, if any.
    pub(super) fn confirm_speculative(&mut self, applied: &Applied) -> Option<Signature> {
        let is_same_round = |signed: &mut Signed| signed.blocks == applied.commit.blocks;
        let signed = self.speculation.signed.take_if(is_same_round)?;
        if signed.header != self.next_header(applied) {
            self.halt("two copies of the ledger made different records of one commit".into());
        }
        signed.is_sent.then_some(signed.signature)
    }
}
