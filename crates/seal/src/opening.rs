//! Works out the keys of one commit's seals from the parts that members give (J3).

use crate::cipher::{self, Secret};
use harbourline_types::{Digest, SEATS, Seal, Seat, Tag, Unsealing};
use std::collections::BTreeMap;

type Parts = [Tag; SEATS - 1];

/// For each seal, by name, what the members say of its parts.
pub struct Opening(BTreeMap<Digest, Said>);

struct Said {
    /// Each member's first word. An honest member has no other.
    first: [Option<Parts>; SEATS],
    /// A liar's further words. They count too, so that the order of hearing does not matter.
    others: Vec<(Seat, Parts)>,
}

/// The part for `lock` among those of `seat`.
pub(crate) fn part(seat: Seat, parts: &Parts, lock: Seat) -> Option<Tag> {
    Some(parts[cipher::held_by(seat).iter().position(|held| *held == lock)?])
}

impl Said {
    /// A part counts once two members give the same, so every member comes to the same key.
    fn key(&self) -> Option<Secret> {
        let first = || Seat::ALL.into_iter().filter_map(|by| Some((by, self.first[by.index()]?)));
        let [a, b, c, d] = Seat::ALL.map(|lock| {
            let given = |(by, parts): (Seat, Parts)| Some((by, part(by, &parts, lock)?));
            let is_seconded = |(by, tag): &(Seat, Tag)| {
                first().filter_map(given).any(|(other, same)| other != *by && same == *tag)
            };
            first().chain(self.others.iter().copied()).filter_map(given).find(is_seconded)
        });
        Some(cipher::key(&[a?.1, b?.1, c?.1, d?.1]))
    }
}

impl Opening {
    pub fn new<'a>(seals: impl IntoIterator<Item = &'a Seal>) -> Opening {
        let unsaid = || Said { first: [None; SEATS], others: Vec::new() };
        Opening(seals.into_iter().map(|seal| (seal.name(), unsaid())).collect())
    }

    /// Takes the parts that `seat` gives of these seals.
    pub fn hear(&mut self, seat: Seat, given: &[(Digest, Parts)]) {
        for (name, parts) in given {
            if let Some(said) = self.0.get_mut(name)
                && said.first[seat.index()].get_or_insert(*parts) != parts
            {
                said.others.push((seat, *parts));
            }
        }
    }

    /// The input that gives the ledger every key, once all are known.
    pub fn keys(&self) -> Option<Unsealing> {
        let keys = self.0.iter().map(|(name, said)| Some((*name, Digest(said.key()?))));
        keys.collect::<Option<_>>().map(Unsealing::Keys)
    }

    /// Whether the seal called `name` waits for `seat`'s parts.
    pub fn lacks(&self, seat: Seat, name: &Digest) -> bool {
        self.0.get(name).is_some_and(|said| said.first[seat.index()].is_none())
    }

    pub fn is_silent(&self, seat: Seat) -> bool {
        self.0.values().any(|said| said.first[seat.index()].is_none())
    }

    /// Whether two members give different parts for a lock that both hold.
    pub fn differ(&self, one: Seat, other: Seat) -> bool {
        self.0
            .values()
            .filter_map(|said| said.first[one.index()].zip(said.first[other.index()]))
            .any(|(a, b)| {
                let both = |lock| part(one, &a, lock).zip(part(other, &b, lock));
                Seat::ALL.into_iter().filter_map(both).any(|(a, b)| a != b)
            })
    }
}
