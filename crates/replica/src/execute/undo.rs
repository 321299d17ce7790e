//! Takes back a commit that was executed on a wrong guess (R5).
//!
//! That is rare. So the machine is only copied now and then, and the commits since are kept.

use harbourline_types::{Height, Machine, Millis};

use crate::order::Commit;

/// A copy serves for this long and for so many commits, which bounds the work of going back.
const COPY_LIFE: Millis = 2_000;
const MOST_COMMITS: usize = 256;

/// An earlier state, and the commits that have followed it. All but the last are decided.
pub struct Earlier<M> {
    pub machine: M,
    pub height: Height,
    pub commits: Vec<Commit>,
}

pub struct Undo<M>(Option<Earlier<M>>);

impl<M: Machine> Undo<M> {
    pub fn new() -> Self {
        Undo(None)
    }

    /// `commit` is about to be applied to `machine`, whose state at `height` is decided.
    pub fn note(&mut self, (machine, height): (&M, Height), commit: &Commit, is_guess: bool) {
        self.0.take_if(|Earlier { commits, .. }| {
            commits.len() >= MOST_COMMITS || commit.time >= commits[0].time + COPY_LIFE
        });
        if is_guess && self.0.is_none() {
            self.0 = Some(Earlier { machine: machine.fork(), height, commits: Vec::new() });
        }
        self.0.iter_mut().for_each(|earlier| earlier.commits.push(commit.clone()));
    }

    /// The way back to the state before the last commit, which was a guess.
    pub fn take(&mut self) -> Earlier<M> {
        let mut earlier = self.0.take().expect("a guess is made on a copy's heels");
        earlier.commits.pop();
        earlier
    }
}
