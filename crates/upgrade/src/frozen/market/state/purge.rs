//! How far a cancel-all has come.

use crate::frozen::market::tables::{Key, Mark};
use crate::frozen::version;
use harbourline_types::{ActionId, CloseCause, MarketId};
use serde::{Deserialize, Serialize};

/// A cancel-all, or a dead man's switch that has fired.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Purge {
    /// The cancel-all to answer.
    pub id: Option<ActionId>,
    pub market: Option<MarketId>,
    /// Offers with later receipts are spared.
    pub began: Mark,
    /// The last offer looked at.
    pub cursor: Option<Key>,
    pub scanning: bool,
    pub closed: u32,
    /// Offers that fills still held when their turn came.
    pub closing: Vec<Key>,
    /// Whether a book may still list one of its offers, and the last that was looked at for that.
    #[serde(deserialize_with = "version::added_in_2")]
    pub withdrawing: bool,
    #[serde(deserialize_with = "version::added_in_2")]
    pub withdrawn_through: Option<Key>,
    /// The orders that never rest and have yet to end.
    #[serde(deserialize_with = "version::added_in_2")]
    pub takers: u32,
}

impl Purge {
    /// Whether it ends its owner's order with this receipt, in the markets that `is_in` picks.
    pub fn covers(&self, receipt: Mark, is_in: impl Fn(MarketId) -> bool) -> bool {
        receipt < self.began && self.market.is_none_or(is_in)
    }

    pub fn cause(&self) -> CloseCause {
        self.id.map_or(CloseCause::DeadMansSwitch, |_| CloseCause::CancelAll)
    }
}
