//! What anyone may know of an order that has traded: its limit and its trades, but no account (A6).

use crate::{ActionId, FillId, Limit, Lots, Ticks};
use serde::{Deserialize, Serialize};

/// Entries in one [`crate::Record::Tape`].
pub const MAX_TAPE: usize = 16;

/// One step of an order, on the word of its own group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TapeEntry {
    pub order: ActionId,
    /// With the order's whole size. A sweep has the limit of this trade's leg, and all legs' size.
    pub limit: Limit,
    /// Whether the order took a place in the book.
    pub rests: bool,
    /// What it had filled before this entry, so that none can be left out.
    pub filled: Lots,
    /// `None` ends an order that was claimed or traded, and is short of its size.
    pub trade: Option<TapeTrade>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TapeTrade {
    pub fill: FillId,
    pub price: Ticks,
    pub lots: Lots,
    /// Whether this order made the claim. If not, a [`crate::Claimed`] record reserved it.
    pub is_claimant: bool,
}
