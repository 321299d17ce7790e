//! What an action did to its owner's other orders, or why an earlier one kept it from running.

use crate::{Account, ActionId, Atoms, Fate, Lots};
use serde::{Deserialize, Serialize};

/// What else there is to say of an order, such as the other orders that it closed. Its [`crate::Completed`] record cites this last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Effects {
    pub id: ActionId,
    pub owner: Account,
    pub replaced: Option<Replaced>,
    /// The owner's offers that it would have traded with. Others can take them until they close (O6).
    pub own_offers: Vec<ActionId>,
    /// Set if the order had too many fills for an answer to carry (O14).
    pub totals: Option<Totals>,
    /// The millionths of its signed fee that it does not pay, as the sale that empties an account (O2).
    #[serde(with = "crate::later::trailing")]
    pub waived_ppm: u32,
}

/// The sums over all of an order's trades.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub trades: u64,
    /// In the quote asset.
    pub cost: Atoms,
    /// In the asset that the order pays.
    pub fee: Atoms,
}

impl Totals {
    /// Counts one more trade. Each sum is of what changed hands, so only a lie can overflow it.
    pub fn with(self, cost: Atoms, fee: Atoms) -> Option<Totals> {
        let (cost, fee) = (self.cost.checked_add(cost)?, self.fee.checked_add(fee)?);
        Some(Totals { trades: self.trades + 1, cost, fee })
    }
}

/// An order as it stood when it was replaced (O3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replaced {
    pub order: ActionId,
    pub filled: Lots,
    /// Held by fills that had yet to settle. They follow their course. Since rules 5 that is counted
    /// for nothing, and the new order then does not stay. Since rules 8 it includes what such fills
    /// held of the earlier orders that it counts.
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
    /// The first one's action, if it is the same order in another market of that name (L2). Unless
    /// they are the `same`, see [`Duplicate::instead`].
    #[serde(with = "crate::later::trailing")]
    pub first_action: Option<crate::Action>,
}

impl Duplicate {
    /// If it answers a cancel or a reduction that named a retry of `first`: the one that names `first`.
    pub fn instead(&self) -> Option<&crate::Action> {
        self.first_action.as_ref().filter(|it| !self.same && it.taken_back() == Some(self.first))
    }
}

/// The answer to a reduction that leaves its order in the book (O17), or an [interim](Reduced::is_interim) step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reduced {
    pub id: ActionId,
    pub owner: Account,
    pub order: ActionId,
    /// The order's size from now on. It includes `counted` and `filled`.
    pub size: Lots,
    /// What the orders that it replaced had filled (O3).
    pub counted: Lots,
    pub filled: Lots,
    /// Zero if the order was no larger already.
    pub released: Lots,
}

impl Reduced {
    /// Whether it answers nothing, and only frees what no fill holds while a reduction waits for those (D18). Its id
    /// is then that reduction's with no admit-by time, which is no action's.
    pub fn is_interim(&self) -> bool {
        self.id.admit_by == 0
    }
}
