//! A payment is sent again and again, so that some repeats come after any restart.

use super::scene::Scene;
use crate::log::now_ms;
use crate::wire::Action;
use rand::{Rng, seq::IndexedRandom};
use std::{thread::sleep, time::Duration};

/// The last repeat is past the admit-by time, while the group must still know the answer (O1).
const REPEAT_FOR_MS: u64 = 25_000;
const LONGEST_GAP_MS: u64 = 8_000;

impl Scene<'_> {
    /// Pays once, and repeats the same bytes every few seconds.
    pub fn nag(mut self, until_ms: u64) {
        let (from, to) = (self.trader(), self.trader().key);
        let group = *self.cast.groups.choose(&mut self.rng).expect("there are groups");
        let signed = self.brokers.sign(from.key, from, group, Action::Transfer { to, amount: 3 });
        let until_ms = until_ms.min(now_ms() + REPEAT_FOR_MS);
        loop {
            self.brokers.post(&signed);
            let Some(left @ 1..) = until_ms.checked_sub(now_ms()) else { return };
            sleep(Duration::from_millis(self.rng.random_range(0..LONGEST_GAP_MS).min(left)));
        }
    }
}
