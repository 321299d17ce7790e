//! Whether a group may hold so many client ids that it abridges them (O9).

use harbourline_types::{Genesis, Millis, fixture};
use std::collections::VecDeque;

/// A group keeps all of each client id while it holds fewer than this.
pub const KEPT_WHOLE: u64 = 1_000_000;
const HOUR_MS: Millis = 3_600_000;
/// It forgets ids after a day, in batches that span under five hours.
const HOURS_HELD: u64 = 30;

/// Counts no fewer ids than the group holds.
#[derive(Default)]
pub(super) struct Crowding {
    pub is_cramped: bool,
    /// Those of open orders.
    pub open: u64,
    /// How many ended in each recent hour, and in all of those.
    hours: VecDeque<(u64, u64)>,
    ended: u64,
}

impl Crowding {
    pub fn new(genesis: &Genesis) -> Crowding {
        let is_cramped = genesis.test_network && genesis.name == fixture::CROWDED;
        Crowding { is_cramped, ..Crowding::default() }
    }

    /// A negative `count` takes back what was just added.
    pub fn add_ended(&mut self, count: i64, time: Millis) {
        let hour = time / HOUR_MS;
        let so_far = self.hours.pop_back_if(|it| it.0 == hour).map_or(0, |it| it.1);
        let now = so_far.saturating_add_signed(count);
        self.hours.push_back((hour, now));
        self.ended = self.ended + now - so_far;
    }

    pub fn may_be_crowded(&mut self, time: Millis) -> bool {
        while let Some(old) = self.hours.pop_front_if(|it| it.0 + HOURS_HELD < time / HOUR_MS) {
            self.ended -= old.1;
        }
        self.is_cramped || self.open + self.ended >= KEPT_WHOLE
    }
}
