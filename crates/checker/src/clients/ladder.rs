//! A ladder of offers goes up in a market of its own, and book claims then eat it from the top.

use super::scene::{Scene, order};
use crate::log::now_ms;
use crate::wire::{Action, Limit, Order, Side, Tif};
use rand::{Rng, seq::IndexedRandom};
use std::{thread::sleep, time::Duration};

const RUNGS: usize = 6;
/// The prices that the rungs share, so that some differ only in time.
const LEVELS: u64 = 3;
const REST: Duration = Duration::from_millis(500);

impl Scene<'_> {
    /// Builds ladders of bids and of asks in turn, if there is a market for them.
    pub fn climb(mut self, until_ms: u64) {
        let Some(market) = self.cast.ladder else { return };
        let sides = [(Side::Sell, 2000), (Side::Buy, 500)];
        for (side, price) in sides.into_iter().cycle().take_while(|_| now_ms() < until_ms) {
            self.ladder(Limit { market, side, price, lots: 1 });
            self.chase(Limit { market, side, price, lots: 1 });
            sleep(REST);
        }
    }

    fn ladder(&mut self, lowest: Limit) {
        let (taker, makers) = self.cast.traders.split_first().expect("there are traders");
        let mut rungs = Vec::new();
        for _ in 0..RUNGS {
            let maker = makers.choose(&mut self.rng).expect("there are two traders");
            let price = lowest.price + self.rng.random_range(0..LEVELS);
            let limit = Limit { price, lots: self.rng.random_range(2..5), ..lowest };
            rungs.extend(self.place(maker, order(limit, Tif::Gtc)).map(|offer| (maker, offer)));
        }
        // The oldest rung goes to the back of its level.
        if let Some(&(maker, old)) = rungs.first() {
            let new = Order { replaces: Some(old.id), ..order(old.limit, Tif::Gtc) };
            rungs.extend(self.place(maker, new).map(|offer| (maker, offer)));
        }
        let side = lowest.side.opposite();
        let middle = Limit { side, price: lowest.price + LEVELS / 2, lots: 4, ..lowest };
        let price = if side == Side::Buy { lowest.price + LEVELS } else { lowest.price };
        let any = |lots| Limit { price, lots, ..middle };
        for claim in [
            Action::Place(order(any(1), Tif::Ioc)),
            Action::Place(order(any(3), Tif::Fok)),
            Action::Sweep { legs: vec![(any(2), Vec::new())], fee: None },
            Action::Place(order(middle, Tif::Ioc)),
        ] {
            self.act(taker, claim);
        }
        // A later claim proves that a rung was still open, and has its claims fetched.
        let takes: Vec<_> = rungs.iter().map(|(_, it)| self.sign(taker, it.take(1))).collect();
        self.post_all(&takes);
        let cancels: Vec<_> = (rungs.iter())
            .map(|(maker, offer)| self.sign(maker, Action::Cancel { order: offer.id }))
            .collect();
        self.post_all(&cancels);
    }
}
