//! Execution: commits go in, and come out as records under a Merkle tree (R1).
//!
//! A member may also execute the round that it has just voted on, and sign its header with the vote,
//! which saves an exchange (R5). Three signatures hold two of honest members. Each of those has either
//! seen the round decided, or has a vote on its disk for every one of the blocks that the header names.
//! Two honest votes for a block force every opinion (G2), so a header with three signatures is always
//! the decided one.

mod ledger;
mod speculation;

use std::sync::MutexGuard;

use harbourline_types::{GroupId, Header, Height, Input, Machine, Micros, Signature};

use self::ledger::{Execution, Ledger};
use self::speculation::{Signed, Speculation};
use crate::context::Context;
use crate::message::Speculative;
use crate::order::{Commit, Order, Round};
use crate::unseal::{drop_parts, parts_in};

pub use ledger::{Applied, has_inputs};
pub use speculation::Returned;

/// In one room, a state larger than this is not worth the memory of a copy.
const SMALL_STATE: u64 = 16 << 20;
/// A copy with more inputs than this to catch up on does not do so in the event loop.
const FEW_INPUTS: usize = 64;

pub struct Executor<M: Machine> {
    origin: M::Origin,
    execution: Execution<M>,
    speculation: Speculation<M>,
}

/// What became of a commit.
pub enum Outcome {
    Applied(Applied),
    /// The machine had nothing to do.
    Idle,
    /// Its result comes later, from a job or from [`Executor::apply_held`].
    Away,
}

impl<M: Machine> Executor<M> {
    /// `machine` is the state at `height`.
    pub fn new(origin: M::Origin, group: GroupId, machine: M, height: Height) -> Self {
        let execution = Execution::new(group, machine, height);
        Executor { origin, execution, speculation: Speculation::default() }
    }

    /// Jumps to the state of a checkpoint.
    pub fn jump(&mut self, group: GroupId, machine: M, height: Height) {
        self.execution = Execution::new(group, machine, height);
        self.speculation.drop_copy();
    }

    pub fn origin(&self) -> &M::Origin {
        &self.origin
    }

    /// Waits for a commit that is being applied.
    pub fn ledger(&self) -> MutexGuard<'_, Ledger<M>> {
        self.execution.ledger()
    }

    /// The ledger, unless it has commits still to apply.
    pub fn idle_ledger(&self) -> Option<MutexGuard<'_, Ledger<M>>> {
        (!self.is_busy()).then(|| self.ledger())
    }

    /// The round of the oldest commit whose result is still to come.
    pub fn oldest(&self) -> Option<Round> {
        self.execution.oldest().map(|(_, round)| round)
    }

    pub fn is_busy(&self) -> bool {
        self.oldest().is_some()
    }

    /// The height that this member has signed ahead of its own ledger, if any (R5).
    pub fn signed_ahead(&self) -> Option<Height> {
        self.speculation.signed.as_ref().map(|signed| signed.header.height)
    }

    /// The header whose early signature has gone to the other members, if any.
    #[cfg(test)]
    pub fn sent_guess(&self) -> Option<(Header, Signature)> {
        let sent = self.speculation.signed.as_ref().filter(|signed| signed.is_sent);
        sent.map(|signed| (signed.header, signed.signature))
    }

    pub fn is_full(&self) -> bool {
        self.execution.is_full()
    }

    /// Whether what follows the last commit depends on its result, which is still to come.
    pub fn must_drain(&self) -> bool {
        self.execution.must_drain()
    }

    /// Executes the next commit. One that `may_leave` this thread does so if it is large.
    pub fn run(
        &mut self,
        cx: &mut Context,
        commit: Commit,
        may_leave: bool,
        before_checkpoint: bool,
    ) -> Outcome {
        let is_needed = self.idle_ledger().is_none_or(|ledger| ledger.needs(&commit));
        cx.counters.wrong_guesses += u64::from(self.speculation.decided(&commit, is_needed));
        let is_large = has_inputs(&commit) && commit.bytes >= cx.settings.large_commit_bytes;
        if self.is_busy() || (may_leave && is_large) {
            self.execution
                .begin(commit, before_checkpoint)
                .into_iter()
                .for_each(|job| cx.execute(job));
            Outcome::Away
        } else if is_needed {
            Outcome::Applied(self.execution.apply(commit))
        } else {
            Outcome::Idle
        }
    }

    /// The result of a commit that has waited only for the other thread to finish.
    pub fn apply_held(&mut self) -> Option<Applied> {
        self.execution.apply_held()
    }

    /// Notes a result that has come later, and gives the time that it took. `None` if a checkpoint
    /// has overtaken it.
    pub fn returned(&mut self, cx: &Context, applied: &Applied) -> Option<Micros> {
        self.execution.end(&applied.commit, cx.now.monotonic)
    }

    /// Executes the round that this member has just voted on, while the vote is synced. The last
    /// checkpoint had `state_bytes`.
    pub fn speculate(&mut self, cx: &mut Context, order: &mut Order, state_bytes: u64) {
        let Some(vote) = (!self.is_full()).then(|| order.take_vote()).flatten() else { return };
        // Executing twice must cost less than the exchange that it saves.
        let is_small = !order.has_large_commits() && state_bytes < SMALL_STATE;
        if !(is_small || order.is_spread(cx)) {
            return;
        }
        if self.speculation.wants_copy(cx.now.monotonic) && !self.is_busy() {
            self.copy_ledger(cx, order);
        } else if self.speculation.is_far_behind() {
            self.speculation.run(None).into_iter().for_each(|work| cx.run_job(work));
        } else if self.speculation.is_ready()
            && let Some(commit) = order.foresee(cx, &vote, can_be_guessed)
        {
            self.guess(cx, order, commit);
        }
    }

    fn copy_ledger(&mut self, cx: &mut Context, order: &Order) {
        let (snapshot, origin) = (self.ledger().snapshot(), self.origin.clone());
        let (group, height) = (order.committee().group(), order.position().height);
        cx.run_job(self.speculation.copy(move || {
            let machine = M::restore(&origin, &snapshot.collect::<Vec<_>>()).ok()?;
            Some(Ledger::new(group, machine, height))
        }));
    }

    fn guess(&mut self, cx: &mut Context, order: &Order, mut commit: Commit) {
        drop_parts(&mut commit);
        let is_large = commit.bytes >= cx.settings.large_commit_bytes
            || self.speculation.inputs_behind() > FEW_INPUTS;
        let Some(work) = self.speculation.run(Some(commit)) else { return };
        // Its header follows those of the commits that are with the other thread.
        if is_large || self.is_busy() {
            cx.execute(work);
        } else {
            self.copy_returned(cx, order, work());
        }
    }

    pub fn copy_returned(&mut self, cx: &Context, order: &Order, returned: Returned<M>) {
        let Some(applied) = self.speculation.take_back(returned) else { return };
        if !applied.records.is_empty() && !self.is_busy() && order.is_seated(cx) {
            let (header, blocks) = (applied.header(order), applied.commit.blocks);
            let signature = cx.key.sign(&header.message(&cx.network));
            self.speculation.signed = Some(Signed { header, blocks, signature, is_sent: false });
        }
    }

    /// The signature to send, once the vote that backs it is on disk (G3).
    pub fn release_guess(&mut self, cx: &mut Context, order: &Order) -> Option<Speculative> {
        let signed =
            self.speculation.signed.as_mut().filter(|s| order.has_voted() && !s.is_sent)?;
        signed.is_sent = true;
        cx.counters.headers_signed_early += 1;
        let Signed { header, blocks, signature, .. } = *signed;
        Some(Speculative { height: header.height, blocks, signature })
    }

    /// The signature that the others already have for this decided commit, if any.
    pub fn confirm_guess(
        &mut self,
        cx: &mut Context,
        commit: &Commit,
        header: &Header,
    ) -> Option<Signature> {
        let signed = self.speculation.signed.take_if(|signed| signed.blocks == commit.blocks)?;
        if signed.header != *header {
            cx.halt("two copies of the ledger made different records of one commit".into());
        }
        signed.is_sent.then_some(signed.signature)
    }
}

/// The parts of a seal follow the decision, too late for a guess.
fn can_be_guessed(inputs: &mut dyn Iterator<Item = &Input>) -> bool {
    let mut has_work = false;
    for input in inputs {
        if input.is_sealed() {
            return false;
        }
        has_work |= parts_in(input).is_none();
    }
    has_work
}
