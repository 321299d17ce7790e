//! Trades in the markets that operators open, halt and delist during the run.

use super::scene::{Scene, order};
use crate::log::now_ms;
use crate::wire::{Action, Limit, Record, Side, Tif};
use rand::{Rng, seq::IndexedRandom};

/// The lots of the markets that have the name A0/A1 in turn. A tick is as many atoms.
pub const LISTED_LOTS: [u64; 3] = [1, 2, 3];

/// The id of one of those.
pub fn listed_market(lot: u64) -> u64 {
    market_id(0, 1, lot)
}

/// A listed market whose tick is as many atoms as its lot, with no delay for cancels (L1).
pub fn market_id(base: u16, quote: u16, lot: u64) -> u64 {
    (20 * lot) | (20 * lot) << 13 | u64::from(base) << 36 | u64::from(quote) << 48
}

impl Scene<'_> {
    /// It takes no notice of which of them is open.
    pub fn trade_listed(mut self, until_ms: u64) {
        while now_ms() < until_ms {
            let market = listed_market(*LISTED_LOTS.choose(&mut self.rng).expect("there are some"));
            self.rest_and_take(market);
        }
    }

    /// Rests an order, and sends an ioc against it. Gives the ioc's answer.
    pub fn rest_and_take(&mut self, market: u64) -> Option<Record> {
        let side = if self.rng.random() { Side::Buy } else { Side::Sell };
        let limit = Limit { market, side, price: 50 + side as u64, lots: 2 };
        let (maker, taker) = (self.trader(), self.trader());
        self.place(maker, order(limit, Tif::Gtc));
        let ioc = order(Limit { side: side.opposite(), lots: 1, ..limit }, Tif::Ioc);
        let answer = self.act(taker, Action::Place(ioc));
        self.nap(200);
        answer
    }
}
