//! An order that never rests, while it holds escrow.

use super::{Placed, Serial};
use crate::accounts::AccountNo;
use crate::tables::Mark;
use harbourline_types::{
    ActionId, Fee, FillId, Lots, MarketId, Open, Party, RecordRef, Replaced, Totals,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Taker {
    pub owner: AccountNo,
    /// What the next attempt will claim.
    pub open: Arc<Open>,
    /// For each leg, the lots that this group still holds escrow for.
    pub staked: Vec<Lots>,
    pub fee: Option<Fee>,
    pub receipt: Mark,
    /// The attempt that is open.
    pub fill: Option<FillId>,
    pub attempts: u64,
    pub fills: Vec<RecordRef>,
    pub filled: Lots,
    /// A sweep of three or more groups is answered by its certificate, before it settles (F7).
    pub answered: bool,
    pub serial: Serial,
}

/// What an arriving order has done so far to its owner's other orders (O10).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SideEffects {
    pub replaced: Option<Replaced>,
    pub own_offers: Vec<ActionId>,
    /// How many fills an ioc has had so far.
    pub fills: u64,
    /// Of those fills' trades. `None` if a sum has overflowed.
    pub totals: Option<Totals>,
}

impl Taker {
    pub fn is_in(&self, market: MarketId) -> bool {
        self.open.legs.iter().any(|leg| leg.limit.market == market)
    }

    pub fn placed(&self) -> Placed {
        Placed { key: (&self.party().order).into(), receipt: self.receipt, serial: self.serial }
    }

    pub fn party(&self) -> Party {
        self.open.legs[0].claimant
    }
}
