//! The large commits that a member has just read from disk. A client that was away asks for thousands
//! of records of the same few, and reading and hashing each anew would hold it to hundreds a second.

use harbourline_types::{Bytes, CertifiedCommit, Height, Micros, StoredCommit};
use std::collections::VecDeque;

/// Of the records in one commit, and in all. A smaller commit is cheap to read again.
const FEWEST_BYTES: usize = 16 << 10;
const MOST_BYTES: usize = 32 << 20;
/// So briefly that nothing is served for long after it was pruned.
const KEPT_FOR: Micros = 1_000_000;

#[derive(Default)]
pub struct LatelyRead {
    /// Oldest first, each with the time of its reading.
    commits: VecDeque<(Micros, CertifiedCommit)>,
    bytes: usize,
}

fn size(commit: &StoredCommit) -> usize {
    commit.records.iter().map(Bytes::len).sum()
}

impl LatelyRead {
    pub fn takes(commit: &StoredCommit) -> bool {
        (FEWEST_BYTES..=MOST_BYTES).contains(&size(commit))
            && !commit.records.iter().any(|it| StoredCommit::is_dropped(it))
    }

    pub fn get(&self, height: Height) -> Option<&CertifiedCommit> {
        self.commits
            .iter()
            .rev()
            .map(|it| &it.1)
            .find(|it| it.stored.header.header.height == height)
    }

    pub fn keep(&mut self, now: Micros, commit: CertifiedCommit) {
        if self.get(commit.stored.header.header.height).is_none() {
            self.bytes += size(&commit.stored);
            self.commits.push_back((now, commit));
            self.expire(now);
        }
    }

    pub fn expire(&mut self, now: Micros) {
        while let Some((_, commit)) =
            self.commits.pop_front_if(|(at, _)| *at + KEPT_FOR <= now || self.bytes > MOST_BYTES)
        {
            self.bytes -= size(&commit.stored);
        }
    }
}
