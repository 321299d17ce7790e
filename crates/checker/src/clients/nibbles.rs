//! A trader takes one lot after another without a pause, so that a fill is under way at almost any instant.

use super::scene::{OUT_OF_REACH, Scene, order};
use crate::log::now_ms;
use crate::wire::{Limit, Tif};
use rand::seq::IndexedRandom;

/// The size of each offer. The next is in another market.
const LOTS: u64 = 20;

impl Scene<'_> {
    /// Eats one offer after another.
    pub fn nibble(mut self, until_ms: u64) {
        while now_ms() < until_ms {
            let pair: Vec<_> = self.cast.traders.choose_multiple(&mut self.rng, 2).collect();
            let limit = Limit { lots: LOTS, ..self.limit(OUT_OF_REACH) };
            let Some(offer) = self.place(pair[0], order(limit, Tif::Gtc)) else { continue };
            for _ in (0..LOTS).take_while(|_| now_ms() < until_ms) {
                self.act(pair[1], offer.take(1));
            }
        }
    }
}
