//! What a proposer notes about each place on its panel.

use serde::{Deserialize, Serialize};

/// A set of places, with a bit for each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Places(Vec<u8>);

impl Places {
    pub fn has(&self, place: usize) -> bool {
        self.0.get(place / 8).is_some_and(|bits| bits & (1 << (place % 8)) != 0)
    }

    pub fn add(&mut self, place: usize) {
        self.0.resize(self.0.len().max(place / 8 + 1), 0);
        self.0[place / 8] |= 1 << (place % 8);
    }

    pub fn remove(&mut self, place: usize) {
        self.0.get_mut(place / 8).into_iter().for_each(|bits| *bits &= !(1 << (place % 8)));
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|bits| bits.count_ones() as usize).sum()
    }
}

/// For each place that refused a ballot, the number that it has promised.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Refusals(Vec<Option<u64>>);

impl Refusals {
    pub fn note(&mut self, place: usize, promised: u64) {
        self.0.resize(self.0.len().max(place + 1), None);
        self.0[place] = Some(promised);
    }

    /// The numbers promised by those that have not since agreed.
    pub fn numbers_outside(&self, agreed: &Places) -> impl Iterator<Item = u64> {
        self.0
            .iter()
            .enumerate()
            .filter_map(|(place, number)| number.filter(|_| !agreed.has(place)))
    }
}
