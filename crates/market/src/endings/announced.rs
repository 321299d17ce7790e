//! The claims that words have announced, and that have yet to come (J7).
//!
//! A member reads a word before any certificate exists. It can keep the words from joining, and
//! cancel. The other members' words then hold its cancel until the certificate has come.

use crate::endings::clock::LONGEST_LAG_MS;
use harbourline_types::{GroupId, Millis, Seat, Word};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// How long a claim is waited for, if no one member of either group can have made it up.
const CONFIRMED_MS: Millis = 500;
/// Any other is waited for in so many later commits, and for [`LONGEST_LAG_MS`].
const COMMITS: u64 = 2;
/// What one member may have announced of one group's claims.
const MAX_OF_AN_AUTHOR: usize = 16;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Claim {
    sequence: u64,
    /// The member that ordered the word, and the other group's that signed it.
    author: Seat,
    signer: Seat,
    commit: u64,
    until: Millis,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Announced(BTreeMap<GroupId, Vec<Claim>>);

impl Announced {
    pub fn hear(&mut self, author: Seat, word: &Word, (commit, now): (u64, Millis)) {
        let claims = self.0.entry(word.header.group).or_default();
        if claims.iter().filter(|it| it.author == author).count() >= MAX_OF_AN_AUTHOR {
            return;
        }
        let (sequence, signer) = (word.claim, word.by);
        let confirms =
            |it: &Claim| it.sequence == sequence && it.author != author && it.signer != signer;
        let until = now + if claims.iter().any(confirms) { CONFIRMED_MS } else { LONGEST_LAG_MS };
        claims.push(Claim { sequence, author, signer, commit, until });
    }

    /// Forgets those that each group's stream has `reached`, and those whose time is up.
    pub fn prune(&mut self, reached: impl Fn(GroupId) -> u64, (commit, now): (u64, Millis)) {
        self.0.retain(|group, claims| {
            let reached = reached(*group);
            claims.retain(|it| {
                it.sequence > reached && (now < it.until || commit < it.commit + COMMITS)
            });
            !claims.is_empty()
        });
    }

    /// Whether one of that `group`, or of any, had been announced by `commit`.
    pub fn has_any(&self, group: Option<GroupId>, commit: u64) -> bool {
        let groups = group.map_or(GroupId(0)..=GroupId(u16::MAX), |it| it..=it);
        self.0.range(groups).any(|(_, claims)| claims.first().is_some_and(|it| it.commit <= commit))
    }

    /// When the first one's time is up.
    pub fn next_timer(&self) -> Option<Millis> {
        self.0.values().flatten().map(|it| it.until).min()
    }
}
