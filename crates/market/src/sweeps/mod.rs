//! Sweeps on the one book (D15): what a group does for an attempt that it opens, funds or grants.
//!
//! Each leg's keeper picks its lots, as soon as the leg has its funds. The group whose offers those are
//! sets them aside at once, and grants when it has them all and the engine asks.

mod attempts;
pub mod debts;
mod granting;
pub mod precedence;
pub mod rivals;
mod turns;

use attempts::Attempt;
use granting::Batches;
use harbourline_types::{FillId, Millis, Note};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sweeps {
    /// From when this group opens one, funds it or is asked for its grant, until it has ended.
    attempts: BTreeMap<FillId, Attempt>,
    pub batches: Batches,
}

impl Sweeps {
    /// What the other groups have told the home of an attempt.
    pub fn noted(&self, fill: FillId) -> Option<&Note> {
        self.attempts.get(&fill).map(|attempt| &attempt.noted)
    }

    pub fn next_timer(&self) -> Option<Millis> {
        self.batches.next_lapse()
    }
}
