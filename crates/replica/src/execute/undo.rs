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
        // A commit that is too dear to guess is too dear to replay, or to copy pages for.
        self.0.take_if(|_| !machine.may_guess());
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

#[cfg(test)]
mod tests {
    use harbourline_types::codec::DecodeError;
    use harbourline_types::{Bytes, Input, Output, Seat};

    use super::*;

    struct MayGuess(bool);

    impl Machine for MayGuess {
        type Origin = bool;

        fn new(origin: &bool) -> Self {
            MayGuess(*origin)
        }

        fn apply<'a>(&mut self, _: impl Iterator<Item = (Seat, &'a Input)>, _: &mut Output) {}

        fn next_timer(&self) -> Option<Millis> {
            None
        }

        fn may_guess(&self) -> bool {
            self.0
        }

        fn fork(&self) -> Self {
            MayGuess(self.0)
        }

        fn snapshot(&self) -> Box<dyn Iterator<Item = Bytes> + Send> {
            Box::new(std::iter::empty())
        }

        fn restore(origin: &bool, _: &[Bytes]) -> Result<Self, DecodeError> {
            Ok(MayGuess(*origin))
        }
    }

    #[test]
    fn a_commit_that_could_not_be_guessed_is_never_replayed() {
        for (may_guess, way_back) in [(true, (0, 2)), (false, (2, 0))] {
            let (mut undo, inputs) = (Undo::new(), Vec::new());
            let commit =
                Commit { round: (0, 0), time: 0, decided_at: 0, inputs, bytes: 0, split: None };
            undo.note((&MayGuess(true), 0), &commit, true);
            undo.note((&MayGuess(may_guess), 1), &commit, false);
            undo.note((&MayGuess(true), 2), &commit, true);
            let earlier = undo.take();
            assert_eq!((earlier.height, earlier.commits.len()), way_back);
        }
    }
}
