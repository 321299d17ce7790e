//! How far back the ledger remembers the actions that are over (O1).
//!
//! Only the seconds in which the group commits count. Otherwise it would come back from an outage
//! having forgotten the actions that were sent meanwhile, and could not tell anyone that they never ran.

use harbourline_types::Millis;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

const SECOND: Millis = 1_000;

/// When each of the last seconds with commits began.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Horizon(VecDeque<Millis>);

impl Horizon {
    pub fn note_commit(&mut self, now: Millis, retention: Millis) {
        if self.0.back().is_none_or(|last| now >= last.saturating_add(SECOND)) {
            self.0.push_back(now);
            self.0.drain(..self.0.len().saturating_sub(1 + (retention / SECOND) as usize));
        }
    }

    /// The earliest time that is remembered. It never falls.
    pub fn earliest(&self, now: Millis, retention: Millis) -> Millis {
        self.0.front().copied().unwrap_or(now).min(now.saturating_sub(retention))
    }
}
