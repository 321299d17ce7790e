//! Works out the keys of one commit's seals from the parts that members give (J3).

use crate::{cipher, mask};
use harbourline_types::{Digest, Parts, SEATS, Seal, Seat, Tag, Unsealing};
use std::sync::Arc;

/// What the members say of one commit's seals.
pub struct Opening {
    context: Digest,
    names: Vec<Digest>,
    /// An honest member has one thing to say. All that a liar says counts, so that the order of
    /// hearing does not matter.
    said: [Vec<Arc<Parts>>; SEATS],
    /// Each lock's part of each key, once two of its holders agree.
    lifted: [Option<Vec<Tag>>; SEATS],
}

impl Opening {
    /// For the `seals` of the commit that `place` names.
    pub fn new<'a>(place: &Digest, seals: impl IntoIterator<Item = &'a Seal>) -> Opening {
        let names: Vec<_> = seals.into_iter().map(Seal::name).collect();
        let (said, lifted) = Default::default();
        Opening { context: mask::context(place, &names), names, said, lifted }
    }

    /// Whether `given` is about this commit. Parts for another are no lie: their vote has lost.
    pub fn concerns(&self, given: &Parts) -> bool {
        given.context == self.context
    }

    /// Takes what `seat` has given.
    pub fn hear(&mut self, seat: Seat, given: &Arc<Parts>) {
        if !self.concerns(given) || self.said[seat.index()].first() == Some(given) {
            return;
        }
        for other in cipher::held_by(seat) {
            for theirs in &self.said[other.index()] {
                for (lock, lifted) in Seat::ALL.into_iter().zip(&mut self.lifted) {
                    if lifted.is_none() {
                        *lifted = mask::lift(lock, [(seat, given), (other, theirs)]);
                    }
                }
            }
        }
        self.said[seat.index()].push(given.clone());
    }

    pub fn is_open(&self) -> bool {
        self.lifted.iter().all(Option::is_some)
    }

    /// The input that gives the ledger every key, once all are known.
    pub fn keys(&self) -> Option<Unsealing> {
        let key = |(at, name): (usize, &Digest)| {
            let [a, b, c, d] = self.lifted.each_ref().map(|parts| parts.as_ref()?.get(at).copied());
            Some((*name, Digest(cipher::key(&[a?, b?, c?, d?]))))
        };
        self.names.iter().enumerate().map(key).collect::<Option<_>>().map(Unsealing::Keys)
    }

    pub fn is_silent(&self, seat: Seat) -> bool {
        self.said[seat.index()].is_empty()
    }

    /// Whether two members have spoken, and disagree about a lock that both hold.
    pub fn differ(&self, one: Seat, other: Seat) -> bool {
        let first = |seat: Seat| Some((seat, &**self.said[seat.index()].first()?));
        let mut shared = Seat::ALL.into_iter().filter(|lock| ![one, other].contains(lock));
        let pair = first(one).zip(first(other)).filter(|_| one != other);
        pair.is_some_and(|pair| !shared.all(|lock| mask::agree(lock, pair.into())))
    }
}
