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
pub struct Horizon(pub VecDeque<Millis>);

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outage_does_not_age_what_is_remembered() {
        let mut horizon = Horizon::default();
        let mut run = |times: std::ops::RangeInclusive<Millis>| {
            times.clone().step_by(10).for_each(|now| horizon.note_commit(now, 20_000));
            horizon.earliest(*times.end(), 20_000)
        };
        assert_eq!(run(0..=50_000), 30_000);
        assert_eq!(run(900_000..=915_000), 46_000);
        assert_eq!(run(915_000..=920_000), 900_000);
    }
}
