//! How far a cancel-all has come.

use super::{Serial, Signing};
use crate::tables::{Key, Mark};
use harbourline_types::{ActionId, CloseCause, FillId, Lots, MarketId, Output};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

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
    pub withdrawing: bool,
    pub withdrawn_through: Option<Key>,
    /// The orders that never rest and have yet to end.
    pub takers: u32,
    /// When the cancel-all was signed.
    pub signed: Signing,
    /// The orders before it in its own request, which share its serial.
    pub earlier: Vec<Key>,
    /// What its orders have still traded, in fills that were under way.
    pub finished: BTreeMap<(FillId, ActionId), Lots>,
}

/// An escrowed order, as far as a stop needs to know it.
#[derive(Clone, Copy)]
pub struct Placed {
    pub key: Key,
    pub receipt: Mark,
    pub serial: Serial,
}

impl Purge {
    /// One that begins now, and spares nothing that is here.
    pub fn of_switch(out: &Output) -> Purge {
        Purge {
            id: None,
            market: None,
            began: Mark::next(out),
            cursor: None,
            scanning: true,
            closed: 0,
            closing: Vec::new(),
            withdrawing: true,
            withdrawn_through: None,
            // Until they are counted, at the end of the commit.
            takers: 1,
            signed: Signing::default(),
            earlier: Vec::new(),
            finished: BTreeMap::new(),
        }
    }

    /// Whether it ends this order of its owner's, which is in the markets that `is_in` picks.
    pub fn covers(&self, order: Placed, is_in: impl Fn(MarketId) -> bool) -> bool {
        order.receipt < self.began && self.market.is_none_or(is_in) && !self.is_overtaken_by(order)
    }

    /// Whether the order was signed after the cancel-all, though it came first. One that was escrowed
    /// at a height which the cancel-all cites was not, whatever its stamp says.
    fn is_overtaken_by(&self, order: Placed) -> bool {
        order.serial.follows(self.signed.serial) == Some(true)
            && order.receipt.height() > self.signed.seen
            && !self.earlier.contains(&order.key)
    }

    pub fn cause(&self) -> CloseCause {
        self.id.map_or(CloseCause::DeadMansSwitch, |_| CloseCause::CancelAll)
    }
}
