//! Tells a sender of the next expiry ahead of time, so that it can date an ask's trade before that (D14).

use harbourline_types::Millis;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Only a fault keeps an order from its book's offers for longer.
const LONGEST_ARRIVAL_MS: Millis = 10_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Expiries {
    /// Those of the asks that may expire before they rest.
    near: BTreeSet<Millis>,
    told: Option<Millis>,
}

impl Expiries {
    pub fn note_ask(&mut self, expiry: Millis, now: Millis) {
        self.near.extend((expiry <= now + LONGEST_ARRIVAL_MS).then_some(expiry));
    }

    /// What the sender must now be told, if it is in reach. One that hears of too early a time waits only until then.
    pub fn news(
        &mut self,
        resting: Option<Millis>,
        now: Millis,
        is_in_reach: bool,
    ) -> Option<Millis> {
        while self.near.first().is_some_and(|time| *time <= now) {
            self.near.pop_first();
        }
        let next = resting.into_iter().chain(self.near.first().copied()).min();
        let next = next.map(|time| time.max(now + 1));
        let is_news = self
            .told
            .map_or(next.is_some(), |told| told <= now || next.is_some_and(|it| it < told));
        (is_news && is_in_reach).then(|| {
            self.told = next;
            next.unwrap_or(Millis::MAX)
        })
    }

    pub fn next_timer(&self) -> Option<Millis> {
        self.told
    }
}
