//! What a group keeps for each market, apart from its offers.

use crate::frozen::market::tables::Key;
use harbourline_types::{FillId, Millis, Print, RecordRef, Ticks};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

/// What this group knows of the other half of a market, and has told it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cross {
    pub their_top: Option<Ticks>,
    pub told: Option<Ticks>,
    /// When a worse price than `told` must go out.
    pub tell_by: Option<Millis>,
    /// The match that was opened on the word of `their_top`.
    pub open: Option<FillId>,
    pub failed_at: Millis,
    pub pause: Millis,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Feed {
    pub sequence: u64,
    pub last: Option<RecordRef>,
    /// No delta goes out before this.
    pub quiet_until: Millis,
    pub prints: Vec<Print>,
}

/// Bounds the admit-by times of the named claims that open offers have been granted to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NamedGrants {
    pub latest: BTreeMap<Key, Millis>,
    /// Stands for the entries that were dropped. It is in the past, so it hides no fresh claim.
    pub floor: Millis,
    pub pruned_at: Millis,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Shelter {
    pub debt_until: Millis,
    /// Ties that overlap are charged once.
    pub charged_at: Millis,
    /// Numbers the ties and the waiters as they come.
    pub turns: u64,
    pub ties: BTreeMap<FillId, Tie>,
    pub waiters: VecDeque<Waiter>,
    /// Offers that a failed tie gave back, each kept for the waiters up to this turn.
    pub kept: BTreeMap<Key, u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tie {
    pub turn: u64,
    pub since: Millis,
    /// The rank of the best price among its offers.
    pub best: u64,
    pub offers: Vec<Key>,
}

/// A claim that holds nothing here, and waits for the ties that came before it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Waiter {
    pub turn: u64,
    pub fill: FillId,
    pub until: Millis,
}

impl Shelter {
    pub fn next_turn(&mut self) -> u64 {
        self.turns += 1;
        self.turns
    }
}
