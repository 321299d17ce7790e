//! Sweeps (D15): what a group does for one that it opens, funds or grants. All its legs trade, or none.
//!
//! Each leg's keeper picks its lots, as soon as the leg has its funds. The group whose offers those are
//! sets them aside at once, and grants when it has them all and the engine asks.

mod attempts;
mod debts;
mod funding;
mod granting;
mod home;
mod precedence;
mod retries;
mod rivals;
mod staked;
mod turns;
mod unfunded;

pub use staked::{Staked, Sweep};

use attempts::Attempt;
use granting::Batches;
use harbourline_types::{FillId, Millis, Note};
use rivals::Rivals;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use unfunded::Unfunded;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sweeps {
    pub staked: Staked,
    pub rivals: Rivals,
    /// Oldest first.
    pub unfunded: Vec<Unfunded>,
    /// From when this group opens one, funds it or is asked for its grant, until it has ended.
    pub attempts: BTreeMap<FillId, Attempt>,
    pub batches: Batches,
}

impl Sweeps {
    /// Whether `fill` is an attempt at one.
    pub fn has(&self, fill: FillId) -> bool {
        self.attempts.contains_key(&fill)
    }

    /// What the other groups have told the home of an attempt.
    pub fn noted(&self, fill: FillId) -> Option<&Note> {
        self.attempts.get(&fill).map(|attempt| &attempt.noted)
    }

    pub fn next_timer(&self) -> Option<Millis> {
        self.batches.next_lapse()
    }
}
