//! Remembers each stop for as long as an order that was signed before it could still arrive (O8).

use crate::frozen::market::tables::{Expiring, Keyed};
use harbourline_types::{Account, MarketId, Millis, Stamp};
use serde::{Deserialize, Serialize};

/// All of an account's stops in one market, or in every market, folded into one.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Stop {
    /// When the latest took effect.
    pub time: Millis,
    /// Its stamp. What that session signed later is spared, however soon it was signed.
    pub by: Option<Stamp>,
    /// When the latest that another session made, or the switch, took effect.
    pub before_that: Millis,
}

impl Stop {
    fn bars(&self, order: &Stamp) -> bool {
        match self.by.filter(|by| by.session == order.session) {
            Some(by) => order.precedes(&by) || order.time < self.before_that,
            None => order.time < self.time,
        }
    }

    fn followed_by(self, time: Millis, by: Option<Stamp>) -> Stop {
        match self.by.zip(by).filter(|(old, new)| old.session == new.session) {
            Some((old, new)) if new.precedes(&old) => Stop { time, ..self },
            Some(_) => Stop { time, by, ..self },
            None => Stop { time, by, before_that: self.time },
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stopped {
    pub owner: Account,
    pub stops: Vec<(Option<MarketId>, Stop)>,
}

impl Keyed for Stopped {
    type Key = Account;

    fn key(&self) -> &Account {
        &self.owner
    }
}

/// Filed by the time of the account's latest stop. An order's lookup tries each of the few buckets.
#[derive(Debug, Default)]
pub struct Stops(pub Expiring<Stopped, 65_536>);

impl Stops {
    pub fn add(
        &mut self,
        now: Millis,
        owner: Account,
        market: Option<MarketId>,
        by: Option<Stamp>,
    ) {
        let mut stops = self.0.search(&owner).map_or(Vec::new(), |known| known.stops.clone());
        let old = stops.extract_if(.., |(its, _)| *its == market).next().unwrap_or_default().1;
        let time = by.map_or(now, |by| by.time_seen_at(now).max(now));
        stops.push((market, old.followed_by(time.max(old.time), by)));
        self.0.put(now, Stopped { owner, stops });
    }

    /// Whether an order with this stamp, in the markets that `is_in` picks, was signed before a stop.
    pub fn bars(&self, owner: &Account, order: &Stamp, is_in: impl Fn(MarketId) -> bool) -> bool {
        let mut stops = self.0.search(owner).into_iter().flat_map(|known| &known.stops);
        stops.any(|(market, stop)| market.is_none_or(&is_in) && stop.bars(order))
    }
}
