//! The other half's offers that its best price leaves out, because a fill held them when it spoke (M6).
//! All prices here are ranks in that half.

use harbourline_types::{FillId, Height};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Stands for offers whose price is not known.
pub const ANY_PRICE: u64 = 0;
/// A sound group has far fewer that it has yet to tell. Past this the oldest is forgotten.
const MAX_RESTS: usize = 4096;

/// What a claim of the other group's offers leaves of them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Rest {
    /// The number of that claim's fill.
    pub fill: u64,
    pub rank: u64,
    /// It is no older than the claims that came up to this turn.
    pub after: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Unheard {
    rests: Vec<Rest>,
    /// This group's claims that it has given up. It cannot know what was granted to them.
    doomed: BTreeSet<FillId>,
    /// The height at which the last of those ended, until the other group has answered a question from then.
    pub doomed_at: Option<Height>,
}

impl Unheard {
    pub fn rests(&self) -> &[Rest] {
        &self.rests
    }

    pub fn add(&mut self, rest: Rest) {
        if self.rests.len() >= MAX_RESTS {
            self.rests.remove(0);
        }
        self.rests.push(rest);
    }

    pub fn take(&mut self, fill: u64) -> Vec<Rest> {
        self.rests.extract_if(.., |rest| rest.fill == fill).collect()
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
