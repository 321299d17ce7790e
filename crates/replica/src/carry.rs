//! Carrying: between sites, a round's requests share a header with the next round's streams (R5).
//!
//! A member that votes on a round knows its streams, and has just opened the seals of the round
//! before. So it knows all of such a commit. Inputs keep their order, and only the headers' boundaries move.

use harbourline_types::{Input, Millis, Seat, Unsealing};

use crate::order::Commit;

/// Streams take the time of the requests that they follow, if that is no older than this (G5).
const LONGEST_CARRY: Millis = 200;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Part {
    Streams,
    Requests,
}

/// `None` for an input that keeps its round whole, since members act on its result at once.
fn part_of(input: &Input) -> Option<Part> {
    use Unsealing::{Keys, More, NextRound, Parts};
    match input {
        Input::Stream(_) | Input::Word(_) | Input::Unsealing(More) => Some(Part::Streams),
        Input::Request { .. }
        | Input::Sealed { .. }
        | Input::Read(_)
        | Input::Match(_)
        | Input::Unsealing(NextRound | Keys(_) | Parts(_)) => Some(Part::Requests),
        _ => None,
    }
}

pub fn lets_round_split(input: &Input) -> bool {
    part_of(input).is_some()
}

/// Whether `input` runs in its own round's commit, if that round is split.
pub fn stays(input: &Input) -> bool {
    part_of(input) == Some(Part::Streams)
}

fn mark(is_alone: bool) -> (Seat, Input) {
    (Seat(0), Input::Unsealing(Unsealing::Carried { is_alone }))
}

/// The requests of the last round, if that was split. No checkpoint or handover follows such a round.
#[derive(Default)]
pub struct Carried(Option<Commit>);

impl Carried {
    pub fn is_some(&self) -> bool {
        self.0.is_some()
    }

    /// Gives the requests a commit of their own, if they cannot share that of the `next` round.
    pub fn leave_before(&mut self, next: &Commit) -> Option<Commit> {
        let mut requests = self.0.take_if(|requests| !can_join(requests, next))?;
        requests.inputs.insert(0, mark(true));
        Some(requests)
    }

    /// What to execute for the next `round`. Requests that must be left before it have been.
    pub fn pass(&mut self, mut round: Commit) -> Commit {
        assert!(self.0.as_ref().is_none_or(|requests| can_join(requests, &round)));
        if round.split.is_none() {
            return round;
        }
        let inputs = Vec::from_iter(round.inputs.extract_if(.., |(_, input)| !stays(input)));
        let requests = (!inputs.is_empty()).then_some(Commit { inputs, split: None, ..round });
        join(std::mem::replace(&mut self.0, requests), round)
    }

    /// What [`Self::pass`] will give for a round with these `streams`, if that is the next commit.
    pub fn foresee(&self, streams: Commit) -> Option<Commit> {
        let is_next = self.0.as_ref().is_none_or(|requests| can_join(requests, &streams));
        is_next.then(|| join(self.0.clone(), streams))
    }
}

fn can_join(requests: &Commit, next: &Commit) -> bool {
    next.split.is_some() && next.time <= requests.time + LONGEST_CARRY
}

/// Requests keep their own time, so nobody who has read one can have it lapse. Their keys stay last.
fn join(requests: Option<Commit>, mut streams: Commit) -> Commit {
    if let Some(Commit { inputs, time, bytes, .. }) = requests {
        streams.inputs.insert(0, mark(false));
        streams.inputs.extend(inputs);
        (streams.time, streams.bytes) = (time, streams.bytes.max(bytes));
    }
    streams
}
