//! Applies one commit to the machine, and encodes and hashes its records (R1).
//!
//! A large commit is executed on another thread, while the next is checked and voted on. The next is
//! handed over before that thread needs it, so that it never waits for a busy event loop.
//!
//! A commit with no inputs is never worth a job. It goes with the next that has some, or is applied
//! here once the other thread is done. A member that is behind then gains on a group that runs empty
//! rounds, however long a job takes.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use harbourline_types::merkle::Tree;
use harbourline_types::{
    Digest, GroupId, Header, Height, Machine, Micros, Millis, NetworkId, Output, Records,
};

use crate::block::EpochRound;
use crate::order::{Commit, Position};

/// Commits whose results may be still to come: in all, and those that have inputs.
const MOST_COMMITS: usize = 64;
const MOST_WITH_INPUTS: usize = 2;

/// The last commit that gave records.
#[derive(Clone, Copy)]
pub struct Tip {
    network: NetworkId,
    group: GroupId,
    height: Height,
    digest: Digest,
}

impl Tip {
    pub fn new(network: NetworkId, group: GroupId, position: &Position) -> Tip {
        Tip { network, group, height: position.height, digest: position.previous }
    }
}

/// The machine, and how far it has come.
pub struct Ledger<M> {
    machine: M,
    tip: Tip,
    /// Every turn asks this, and only a commit changes it.
    next_timer: Option<Millis>,
}

impl<M> std::ops::Deref for Ledger<M> {
    type Target = M;

    fn deref(&self) -> &M {
        &self.machine
    }
}

/// The ledger, which a job may be using, and the commits whose results are still to come.
pub struct Execution<M> {
    ledger: Arc<Mutex<Ledger<M>>>,
    /// Each commit's round, and whether it has inputs.
    under_way: VecDeque<(EpochRound, bool)>,
    /// The last of them, which have no inputs and are in no job.
    held: VecDeque<Commit>,
    /// Set if what follows the last of them depends on its result.
    must_drain: bool,
    last_ended: Micros,
}

/// What the machine made of a commit.
pub struct Applied {
    pub commit: Commit,
    pub records: Records,
    pub encoded: Vec<Bytes>,
    pub tree: Tree,
    /// `None` if it has no records.
    pub header: Option<Box<Header>>,
}

pub fn has_inputs(commit: &Commit) -> bool {
    !commit.inputs.is_empty()
}

fn lock<M>(ledger: &Mutex<Ledger<M>>) -> MutexGuard<'_, Ledger<M>> {
    ledger.lock().expect("a panic in the machine stops the peer")
}

fn apply<M: Machine>(ledger: &Mutex<Ledger<M>>, commit: Commit) -> Applied {
    let records = lock(ledger).apply(&commit);
    let (records, encoded, tree) = super::encoding::encode(records);
    let header =
        (!records.is_empty()).then(|| lock(ledger).head(&commit, encoded.len(), &tree).into());
    Applied { commit, records, tree, encoded, header }
}

impl<M: Machine> Execution<M> {
    /// `machine` is the state at `tip`.
    pub fn new(machine: M, tip: Tip) -> Self {
        let ledger = Arc::new(Mutex::new(Ledger::new(machine, tip)));
        let (under_way, held) = Default::default();
        Execution { ledger, under_way, held, must_drain: false, last_ended: 0 }
    }

    /// Waits for a commit that is being applied.
    pub fn ledger(&self) -> MutexGuard<'_, Ledger<M>> {
        lock(&self.ledger)
    }

    /// The round of the oldest commit whose result is still to come.
    pub fn oldest(&self) -> Option<EpochRound> {
        self.under_way.front().map(|(round, _)| *round)
    }

    pub fn must_drain(&self) -> bool {
        self.must_drain
    }

    pub fn is_full(&self) -> bool {
        let with_inputs = self.under_way.iter().filter(|(_, has_inputs)| *has_inputs).count();
        self.must_drain || self.under_way.len() >= MOST_COMMITS || with_inputs >= MOST_WITH_INPUTS
    }

    /// Executes `commit` on this thread, while no other has work.
    pub fn apply(&self, commit: Commit) -> Applied {
        apply(&self.ledger, commit)
    }

    /// The next held commit's result, once the other thread has no more work.
    pub fn apply_held(&mut self) -> Option<Applied> {
        let commit = (self.held.len() == self.under_way.len()).then(|| self.held.pop_front())??;
        Some(self.apply(commit))
    }

    /// Takes `commit` for later, and gives any job for the other thread, which must run after all
    /// earlier ones. Nothing follows a commit that may end the epoch, or that a checkpoint is to
    /// hold, until its result is back.
    pub fn begin(
        &mut self,
        commit: Commit,
        before_checkpoint: bool,
    ) -> Option<impl FnOnce() -> Vec<Applied> + Send + use<M>> {
        self.must_drain = before_checkpoint || commit.may_end_epoch();
        let has_inputs = has_inputs(&commit);
        self.under_way.push_back((commit.round, has_inputs));
        self.held.push_back(commit);
        let (commits, ledger) =
            has_inputs.then(|| (std::mem::take(&mut self.held), self.ledger.clone()))?;
        Some(move || commits.into_iter().map(|commit| apply(&ledger, commit)).collect())
    }

    /// Notes a result, and gives the time that it took. `None` if a checkpoint has overtaken it.
    pub fn end(&mut self, commit: &Commit, now: Micros) -> Option<Micros> {
        let place = self.under_way.iter().position(|(round, _)| *round == commit.round)?;
        assert_eq!(place, 0, "commits are executed in order");
        self.under_way.pop_front();
        self.must_drain &= !self.under_way.is_empty();
        Some(now - commit.decided_at.max(std::mem::replace(&mut self.last_ended, now)))
    }
}

impl<M: Machine> Ledger<M> {
    /// `machine` is the state at `tip`.
    pub fn new(machine: M, tip: Tip) -> Self {
        Ledger { next_timer: machine.next_timer(), machine, tip }
    }

    pub fn next_timer(&self) -> Option<Millis> {
        self.next_timer
    }

    /// Whether the machine has anything to do for `commit`.
    pub fn needs(&self, commit: &Commit) -> bool {
        let is_due = |timer| timer <= commit.time;
        has_inputs(commit) || self.next_timer.is_some_and(is_due)
    }

    fn apply(&mut self, commit: &Commit) -> Records {
        let mut output = Output::new(self.tip.group, self.tip.height + 1, commit.time);
        if self.needs(commit) {
            self.machine
                .apply(commit.inputs.iter().map(|(seat, input)| (*seat, input)), &mut output);
            self.next_timer = self.machine.next_timer();
        }
        output.finish()
    }

    /// Gives `commit`, which was applied last, its header.
    fn head(&mut self, commit: &Commit, records: usize, tree: &Tree) -> Header {
        let Tip { network, group, height, digest: previous } = self.tip;
        let ((epoch, _), time, root) = (commit.round, commit.time, tree.root());
        let (height, records) = (height + 1, records as u32);
        let header = Header { group, epoch, height, time, records, root, previous };
        self.tip = Tip { height, digest: header.digest(&network), ..self.tip };
        self.machine.note_header(self.tip.digest);
        header
    }
}
