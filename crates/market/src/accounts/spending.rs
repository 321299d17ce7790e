//! What an account's keys have transferred against their daily limits (O7).
//!
//! It is kept apart from the grants, so that no change of a key can lose it.

use harbourline_types::{Atoms, LIMIT_DAY_MS, Millis, PublicKey};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const HOUR_MS: Millis = 3_600_000;
/// An account keeps so many sums, each of one key in one hour. Its 16 keys need 384.
const MAX_SUMS: usize = 4_096;

/// By the start of the hour, and by key.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Spending(BTreeMap<Millis, BTreeMap<PublicKey, Atoms>>);

fn hour_of(time: Millis) -> Millis {
    time - time % HOUR_MS
}

fn counts(hour: Millis, now: Millis) -> bool {
    now.saturating_sub(hour) < LIMIT_DAY_MS
}

impl Spending {
    fn hours(&self, now: Millis) -> impl Iterator<Item = &BTreeMap<PublicKey, Atoms>> {
        self.0.iter().filter(move |(hour, _)| counts(**hour, now)).map(|(_, sums)| sums)
    }

    /// What `key` has transferred in this hour and the 23 before it.
    pub fn of(&self, key: &PublicKey, now: Millis) -> Atoms {
        self.hours(now).filter_map(|sums| sums.get(key).copied()).fold(0, Atoms::saturating_add)
    }

    pub fn has_room_for(&self, key: &PublicKey, now: Millis) -> bool {
        self.0.get(&hour_of(now)).is_some_and(|sums| sums.contains_key(key))
            || self.hours(now).map(BTreeMap::len).sum::<usize>() < MAX_SUMS
    }

    pub fn add(&mut self, key: PublicKey, time: Millis, amount: Atoms) {
        self.0.retain(|hour, _| counts(*hour, time));
        let sum = self.0.entry(hour_of(time)).or_default().entry(key).or_default();
        *sum = sum.saturating_add(amount);
    }

    /// Each key's sum in each hour.
    pub fn into_sums(self) -> impl Iterator<Item = (PublicKey, Millis, Atoms)> {
        let hours = self.0.into_iter();
        hours.flat_map(|(hour, sums)| sums.into_iter().map(move |(key, sum)| (key, hour, sum)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::fixture::trader_key;

    #[test]
    fn a_full_table_has_no_room_for_another_sum_and_loses_none() {
        let (mut spending, key) = (Spending::default(), |it| trader_key(it).public());
        (0..MAX_SUMS as u64).for_each(|it| spending.add(key(it), 0, 7));
        let (first, other) = (key(0), key(MAX_SUMS as u64));
        assert!(spending.has_room_for(&first, 1) && !spending.has_room_for(&other, 1));
        assert_eq!([LIMIT_DAY_MS - 1, LIMIT_DAY_MS].map(|it| spending.of(&first, it)), [7, 0]);
        assert!(spending.has_room_for(&other, LIMIT_DAY_MS));
    }
}
