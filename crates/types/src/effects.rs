//! What an action did to its owner's other orders, or why an earlier one kept it from running.

use crate::{Account, ActionId, Fate, Lots};
use serde::{Deserialize, Serialize};

/// The other orders that an order closed. Its [`crate::Completed`] record cites this last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Effects {
    pub id: ActionId,
    pub owner: Account,
    pub replaced: Option<Replaced>,
    /// The owner's offers that it would have traded with (O6).
    pub own_offers: Vec<ActionId>,
}

/// An order as it stood when it was replaced (O3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replaced {
    pub order: ActionId,
    pub filled: Lots,
    /// Held by fills that had yet to settle. They follow their course.
    pub reserved: Lots,
    /// What was taken off the new order's signed size.
    pub counted: Lots,
}

impl Replaced {
    /// Whether a replacement's receipt alone tells all there is.
    pub fn was_untouched(&self) -> bool {
        (self.filled, self.reserved, self.counted) == (0, 0, 0)
    }
}

/// An action did not run, because an earlier one holds its client id (O9).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Duplicate {
    pub id: ActionId,
    pub owner: Account,
    pub first: ActionId,
    /// Whether the two actions say the same, so that this one is a retry.
    pub same: bool,
    /// What has become of the first.
    pub fate: Fate,
}
