//! The other half's offers that its best price leaves out, because a fill held them when it spoke (M6).
//! All prices here are ranks in that half.

use harbourline_types::{FillId, Height};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Stands for offers whose price is not known.
pub const ANY_PRICE: u64 = 0;
/// Twice the fills that a group can have open (F6). Past this the oldest is forgotten.
const MAX_RESTS: usize = 32_768;

/// What a claim of the other group's offers leaves of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rest {
    /// The number of that claim's fill.
    pub fill: u64,
    pub rank: u64,
    /// It is no older than the claims that came up to this turn.
    pub after: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Unheard {
    rests: BTreeSet<Rest>,
    by_rank: BTreeSet<(u64, Rest)>,
    /// This group's claims that it has given up. It cannot know what was granted to them.
    doomed: BTreeSet<FillId>,
    /// The height at which the last of those ended, until the other group has answered a question from then.
    pub doomed_at: Option<Height>,
}

impl Unheard {
    /// The best of the rests that may be older than the claim that came at `turn`.
    pub fn best_before(&self, turn: u64) -> Option<u64> {
        self.by_rank.iter().find(|(_, rest)| rest.after < turn).map(|(rank, _)| *rank)
    }

    pub fn add(&mut self, rest: Rest) {
        if let Some(oldest) = self.rests.first().filter(|_| self.rests.len() >= MAX_RESTS) {
            self.take(oldest.fill);
        }
        self.rests.insert(rest);
        self.by_rank.insert((rest.rank, rest));
    }

    pub fn take(&mut self, fill: u64) -> Vec<Rest> {
        let from_first = self.rests.range(Rest { fill, rank: 0, after: 0 }..);
        let taken: Vec<_> = from_first.take_while(|rest| rest.fill == fill).copied().collect();
        for rest in &taken {
            self.rests.remove(rest);
            self.by_rank.remove(&(rest.rank, *rest));
        }
        taken
    }

    pub fn has_any_price(&self) -> bool {
        !self.doomed.is_empty() || self.doomed_at.is_some()
    }

    pub fn doom(&mut self, fill: FillId) {
        self.doomed.insert(fill);
    }

    /// One of this group's claims has ended, and may have been granted offers in vain if it `is_lost`.
    pub fn end_own(&mut self, fill: FillId, is_lost: bool, height: Height) {
        if self.doomed.remove(&fill) || is_lost {
            self.doomed_at = Some(height);
        }
    }
}
