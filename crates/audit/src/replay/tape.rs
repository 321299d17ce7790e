//! Holds the public tape against the trades and orders that the private records show (A6).

use super::Replay;
use crate::Map;
use crate::violation::{Check, fault, require};
use harbourline_types::{ActionId, FillStage, Filled, Rules, TapeEntry, TapeTrade};
use std::collections::VecDeque;

/// The first rules that keep a tape.
pub const SINCE: Rules = Rules(3);

/// Each order's trades in this commit that its tape has yet to list, in turn.
#[derive(Default)]
pub struct Tape(Map<ActionId, VecDeque<TapeEntry>>);

impl Tape {
    /// Histories from before the tape have none.
    pub fn end_commit(&mut self, is_kept: bool) -> Check {
        let unlisted = self.0.drain().filter(|(_, left)| is_kept && !left.is_empty());
        match unlisted.map(|(order, _)| order).min() {
            Some(order) => Err(fault!(TrueRecords, "the tape lacks a trade of {order}")),
            None => Ok(()),
        }
    }
}

impl Replay {
    /// A wide sweep's trades are on its home's tape when they are certified, and offers' when they settle.
    pub(super) fn expect_tape(&mut self, Filled { terms, stage, .. }: &Filled) {
        let mut earlier = Map::<ActionId, u64>::default();
        for trade in &terms.trades {
            for (party, is_claimant) in [(trade.claimant, true), (trade.offer, false)] {
                let id = party.order;
                let Some(order) = self.orders.get(&id).filter(|_| id.group == self.group) else {
                    continue;
                };
                let (leg, other_stage) = match order.is_sweep {
                    true => (trade.leg.into(), FillStage::PairSettled),
                    false => (0, FillStage::Certified),
                };
                let Some(mut entry) = order.on_tape(leg).filter(|_| *stage != other_stage) else {
                    continue;
                };
                let (fill, price, lots) = (terms.fill, trade.price, trade.lots);
                let filled = earlier.entry(id).or_insert(entry.filled);
                entry.filled = std::mem::replace(filled, filled.saturating_add(lots));
                entry.trade = Some(TapeTrade { fill, price, lots, is_claimant });
                entry.time = trade.time;
                self.tape.0.entry(id).or_default().push_back(entry);
            }
        }
    }

    pub(super) fn taped(&mut self, entry: &TapeEntry) -> Check {
        let id = entry.order;
        let due = match entry.trade {
            Some(_) => self.tape.0.get_mut(&id).and_then(VecDeque::pop_front),
            None => self.orders.get(&id).filter(|it| it.is_over()).and_then(|it| it.on_tape(0)),
        };
        let now = entry.time.map(|_| self.time);
        let due = due.map(|due| TapeEntry { time: due.time.or(now), claims: entry.claims, ..due });
        let ends_with = |count| {
            self.orders.get(&id).is_some_and(|it| it.is_over() && it.claims.end_with(count))
        };
        require!(
            entry.claims.is_none_or(ends_with),
            ClaimOrder,
            "the tape miscounts the claims on {id}"
        );
        let is_true = due.as_ref() == Some(entry);
        require!(is_true, TrueRecords, "the tape has a trade, limit or total that {id} had not");
        Ok(())
    }
}
