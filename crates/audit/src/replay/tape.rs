//! Holds the public tape against the trades and limits that the private records show (A6).

use crate::violation::{Check, require};
use harbourline_types::{ActionId, FillId, Limit, Lots, Rules, TapeEntry, Ticks};
use std::collections::BTreeMap;

/// The first rules that keep a tape.
pub const SINCE: Rules = Rules(3);

/// An order's trade, with the side and price of its limit.
type Listed = (ActionId, FillId, (Ticks, Lots), (harbourline_types::Side, Ticks));

/// The trades of this commit that its tape has yet to list, each with how often.
#[derive(Default)]
pub struct Tape(BTreeMap<Listed, usize>);

impl Tape {
    pub fn traded(&mut self, order: ActionId, fill: FillId, trade: (Ticks, Lots), limit: &Limit) {
        *self.0.entry((order, fill, trade, (limit.side, limit.price))).or_default() += 1;
    }

    pub fn lists(&mut self, &TapeEntry { order, limit, trade, .. }: &TapeEntry) -> Check {
        let Some(trade) = trade else { return Ok(()) };
        let due = self.0.get_mut(&(
            order,
            trade.fill,
            (trade.price, trade.lots),
            (limit.side, limit.price),
        ));
        let left = due.and_then(|due| Some(std::mem::replace(due, due.checked_sub(1)?)));
        require!(
            left.is_some(),
            TrueRecords,
            "the tape has a trade or a limit that {order} had not"
        );
        Ok(())
    }

    /// Histories from before the tape have none.
    pub fn end_commit(&mut self, is_kept: bool) -> Check {
        let unlisted =
            std::mem::take(&mut self.0).into_iter().find(|(_, left)| is_kept && *left > 0);
        let order = unlisted.map(|((order, ..), _)| order.to_string());
        require!(
            order.is_none(),
            TrueRecords,
            "the tape lacks a trade of {}",
            order.unwrap_or_default()
        );
        Ok(())
    }
}
