//! A second copy of the ledger, which executes a round before it is decided (R5).
//!
//! The member's own ledger applies only decided rounds, so a wrong guess costs just this copy. It is
//! made again from a snapshot, in the background.

use harbourline_types::{Digest, Header, Machine, Micros, Signature};

use super::ledger::{Applied, Ledger};
use crate::order::Commit;

/// Decided commits that the copy may be behind, and the bytes of their inputs. Past either it is of
/// no use, and is dropped.
const MOST_BEHIND: usize = 512;
const MOST_BYTES_BEHIND: usize = 1 << 20;
/// With more than this to catch up on, it does so in the background.
const FEW_BEHIND: usize = 16;
/// The wait for a new copy, so that neither a liar nor a load that comes and goes keeps a member making them.
const COPY_GAP: Micros = 30_000_000;

pub struct Speculation<M> {
    copy: Copy<M>,
    /// Numbers the copies, so that one which was dropped while a job had it stays dropped.
    generation: u64,
    next_copy_at: Micros,
    /// Decided commits that the copy has yet to apply.
    behind: Vec<Commit>,
    /// The blocks of the undecided round that it has applied.
    ahead: Option<Digest>,
    pub signed: Option<Signed>,
}

enum Copy<M> {
    Absent,
    WithJob,
    Ready(Box<Ledger<M>>),
}

/// This member's signature on the header that an undecided round would give.
pub struct Signed {
    pub header: Header,
    pub blocks: Digest,
    pub signature: Signature,
    pub is_sent: bool,
}

/// The copy, back from a job.
pub struct Returned<M> {
    generation: u64,
    ledger: Option<Box<Ledger<M>>>,
    guess: Option<Applied>,
}

pub type Work<M> = Box<dyn FnOnce() -> Returned<M> + Send>;

impl<M> Default for Speculation<M> {
    fn default() -> Self {
        let (generation, next_copy_at, behind, ahead, signed) = Default::default();
        Speculation { copy: Copy::Absent, generation, next_copy_at, behind, ahead, signed }
    }
}

impl<M: Machine> Speculation<M> {
    pub fn wants_copy(&self, now: Micros) -> bool {
        matches!(self.copy, Copy::Absent) && now >= self.next_copy_at
    }

    /// The work of making a copy, from a state that has applied every commit decided so far.
    pub fn copy(&mut self, make: impl FnOnce() -> Option<Ledger<M>> + Send + 'static) -> Work<M> {
        self.copy = Copy::WithJob;
        let generation = self.generation;
        Box::new(move || Returned { generation, ledger: make().map(Box::new), guess: None })
    }

    pub fn drop_copy(&mut self) {
        (self.copy, self.behind, self.ahead, self.signed) = (Copy::Absent, Vec::new(), None, None);
        self.generation += 1;
    }

    /// Follows the next decided round, for which the ledger may have nothing to do. Returns whether
    /// it shows a guess to have been wrong.
    pub fn decided(&mut self, commit: &Commit, is_applied: bool) -> bool {
        let guess = self.ahead.take();
        let was_wrong = guess.is_some_and(|blocks| blocks != commit.blocks);
        let bytes_behind: usize = self.behind.iter().map(|commit| commit.bytes).sum();
        if was_wrong || self.behind.len() >= MOST_BEHIND || bytes_behind > MOST_BYTES_BEHIND {
            self.next_copy_at = commit.decided_at + COPY_GAP;
            self.drop_copy();
        } else if guess.is_none() && is_applied && !matches!(self.copy, Copy::Absent) {
            self.behind.push(commit.clone());
        }
        was_wrong
    }

    pub fn is_ready(&self) -> bool {
        matches!(self.copy, Copy::Ready(_)) && self.ahead.is_none()
    }

    pub fn is_far_behind(&self) -> bool {
        self.behind.len() > FEW_BEHIND
    }

    /// Whether catching up is more than a moment's work.
    pub fn inputs_behind(&self) -> usize {
        self.behind.iter().map(|commit| commit.inputs.len()).sum()
    }

    /// The work of catching up, and then of applying `guess`. `None` unless the copy is ready.
    pub fn run(&mut self, guess: Option<Commit>) -> Option<Work<M>> {
        let Copy::Ready(mut ledger) =
            self.is_ready().then(|| std::mem::replace(&mut self.copy, Copy::WithJob))?
        else {
            return None;
        };
        self.ahead = guess.as_ref().map(|commit| commit.blocks);
        let (generation, behind) = (self.generation, std::mem::take(&mut self.behind));
        Some(Box::new(move || {
            behind.iter().for_each(|commit| drop(ledger.apply(commit)));
            let guess = guess.map(|commit| Applied::new(ledger.apply(&commit), commit));
            Returned { generation, ledger: Some(ledger), guess }
        }))
    }

    /// Takes the copy back, and gives the result of a guess whose round is still undecided.
    pub fn take_back(&mut self, returned: Returned<M>) -> Option<Applied> {
        if returned.generation != self.generation {
            return None;
        }
        match returned.ledger {
            Some(ledger) => self.copy = Copy::Ready(ledger),
            None => (self.copy, self.next_copy_at) = (Copy::Absent, Micros::MAX),
        }
        returned.guess.filter(|applied| self.ahead == Some(applied.commit.blocks))
    }
}
