//! How far a cancel-all has come.

use crate::tables::{Key, Mark};
use harbourline_types::{ActionId, MarketId};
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
}
