//! Execution: commits go in, and come out as records under a Merkle tree (R1).

mod encoding;
mod ledger;

use std::sync::MutexGuard;

use harbourline_types::{Machine, Micros};

use self::ledger::{Execution, Ledger};
use crate::block::EpochRound;
use crate::context::Context;
use crate::order::{Commit, Round};

pub use ledger::{Applied, Tip, has_inputs};

pub struct Executor<M: Machine> {
    origin: M::Origin,
    execution: Execution<M>,
    /// Whether it takes no commit until those under way are done.
    is_wanted_idle: bool,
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
    /// `machine` is the state at `tip`.
    pub fn new(origin: M::Origin, machine: M, tip: Tip) -> Self {
        let execution = Execution::new(machine, tip);
        Executor { origin, execution, is_wanted_idle: false }
    }

    /// Jumps to the state of a checkpoint.
    pub fn jump(&mut self, machine: M, tip: Tip) {
        self.execution = Execution::new(machine, tip);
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
        self.oldest_in_epoch().map(|(_, round)| round)
    }

    /// The same, with its epoch.
    pub fn oldest_in_epoch(&self) -> Option<EpochRound> {
        self.execution.oldest()
    }

    pub fn is_busy(&self) -> bool {
        self.oldest().is_some()
    }

    pub fn is_full(&self) -> bool {
        self.execution.is_full() || (self.is_wanted_idle && self.is_busy())
    }

    /// Whether it is idle. If not, it will be for a moment, once the commits under way are done.
    pub fn want_idle(&mut self) -> bool {
        self.is_wanted_idle = self.is_busy();
        !self.is_wanted_idle
    }

    /// Whether what follows the last commit depends on its result, which is still to come.
    pub fn must_drain(&self) -> bool {
        self.execution.must_drain()
    }

    /// Executes the next commit. A large one leaves this thread.
    pub fn run(&mut self, cx: &mut Context, commit: Commit, before_checkpoint: bool) -> Outcome {
        self.is_wanted_idle &= self.is_busy();
        let is_needed = self.idle_ledger().is_none_or(|ledger| ledger.needs(&commit));
        let is_large = has_inputs(&commit) && commit.bytes >= cx.settings.large_commit_bytes;
        if self.is_busy() || is_large {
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
}
