//! The claims that words have announced, and that have yet to come (J7).
//!
//! A member reads a word before any certificate exists. It can keep the words from joining, and
//! cancel. Another member's word then holds that cancel until the certificate has come.

use crate::endings::clock::LONGEST_LAG_MS;
use harbourline_types::{GroupId, Millis, Seat, Word};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A claim is waited for in so many later commits, and for so long.
const COMMITS: u64 = 2;
const LONGEST_WAIT_MS: Millis = 500;
/// For so long after one has not come, its author's next get [`LONGEST_LAG_MS`], unless another
/// member of each group has announced the same.
const DOUBT_MS: Millis = 60_000;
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
pub struct Announced {
    claims: BTreeMap<GroupId, Vec<Claim>>,
    doubted_until: BTreeMap<Seat, Millis>,
}

impl Announced {
    pub fn hear(&mut self, author: Seat, word: &Word, (commit, now): (u64, Millis)) {
        let (sequence, signer) = (word.claim, word.by);
        let claims = self.claims.entry(word.header.group).or_default();
        let confirms =
            |it: &Claim| it.sequence == sequence && it.author != author && it.signer != signer;
        let is_believed = self.doubted_until.get(&author).is_none_or(|it| now >= *it)
            || claims.iter().any(confirms);
        let until = now + if is_believed { LONGEST_WAIT_MS } else { LONGEST_LAG_MS };
        if claims.iter().filter(|it| it.author == author).count() < MAX_OF_AN_AUTHOR {
            claims.push(Claim { sequence, author, signer, commit, until });
        }
    }

    /// Forgets those that each group's stream has `reached`, and those whose time is up.
    pub fn prune(&mut self, reached: impl Fn(GroupId) -> u64, (commit, now): (u64, Millis)) {
        self.claims.retain(|group, claims| {
            let reached = reached(*group);
            claims.retain(|it| it.sequence > reached);
            for lapsed in
                claims.extract_if(.., |it| now >= it.until && commit >= it.commit + COMMITS)
            {
                self.doubted_until.insert(lapsed.author, now + DOUBT_MS);
            }
            !claims.is_empty()
        });
    }

    /// Whether one of that `group`, or of any, had been announced by `commit`.
    pub fn has_any(&self, group: Option<GroupId>, commit: u64) -> bool {
        let mut groups =
            self.claims.range(group.map_or(GroupId(0)..=GroupId(u16::MAX), |it| it..=it));
        groups.any(|(_, claims)| claims.first().is_some_and(|it| it.commit <= commit))
    }

    /// When the first one's time is up.
    pub fn next_timer(&self) -> Option<Millis> {
        self.claims.values().flatten().map(|it| it.until).min()
    }
}
