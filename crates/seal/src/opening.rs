//! Works out the keys of one commit's seals from the parts that members give (J3).

use crate::cipher::{self, Secret};
use harbourline_types::{Digest, SEATS, Seal, SealForm, Seat, Tag, Unsealing};
use std::collections::BTreeMap;

type Parts = [Tag; SEATS - 1];

/// For each seal, by name, what each member says of its parts.
pub struct Opening(BTreeMap<Digest, (SealForm, [Option<Parts>; SEATS])>);

/// The part for `lock` among those of `seat`.
pub(crate) fn part(seat: Seat, parts: &Parts, lock: Seat) -> Option<Tag> {
    Some(parts[cipher::held_by(seat).iter().position(|held| *held == lock)?])
}

/// A part counts once two members give the same, so every member comes to the same key.
fn key((form, said): &(SealForm, [Option<Parts>; SEATS])) -> Option<Secret> {
    let [a, b, c, d] = Seat::ALL.map(|lock| {
        let given = Seat::ALL.map(|seat| part(seat, said[seat.index()].as_ref()?, lock));
        let is_seconded =
            |part: &Tag| given.iter().filter(|other| **other == Some(*part)).count() >= 2;
        given.into_iter().flatten().find(is_seconded)
    });
    Some(cipher::key(*form, &[a?, b?, c?, d?]))
}

impl Opening {
    pub fn new<'a>(seals: impl IntoIterator<Item = &'a Seal>) -> Opening {
        Opening(seals.into_iter().map(|seal| (seal.name(), (seal.form, [None; SEATS]))).collect())
    }

    /// Takes the parts that `seat` gives of these seals. Only its first word on each counts.
    pub fn hear(&mut self, seat: Seat, given: &[(Digest, Parts)]) {
        for (name, parts) in given {
            self.0.get_mut(name).map(|(_, said)| said[seat.index()].get_or_insert(*parts));
        }
    }

    /// The input that gives the ledger every key, once all are known.
    pub fn keys(&self) -> Option<Unsealing> {
        let keys = self.0.iter().map(|(name, said)| Some((*name, Digest(key(said)?))));
        keys.collect::<Option<_>>().map(Unsealing::Keys)
    }

    /// Whether the seal called `name` waits for `seat`'s parts.
    pub fn lacks(&self, seat: Seat, name: &Digest) -> bool {
        self.0.get(name).is_some_and(|(_, said)| said[seat.index()].is_none())
    }

    pub fn is_silent(&self, seat: Seat) -> bool {
        self.0.values().any(|(_, said)| said[seat.index()].is_none())
    }

    /// Whether two members give different parts for a lock that both hold.
    pub fn differ(&self, one: Seat, other: Seat) -> bool {
        self.0.values().filter_map(|(_, said)| said[one.index()].zip(said[other.index()])).any(
            |(a, b)| {
                let both = |lock| part(one, &a, lock).zip(part(other, &b, lock));
                Seat::ALL.into_iter().filter_map(both).any(|(a, b)| a != b)
            },
        )
    }
}
