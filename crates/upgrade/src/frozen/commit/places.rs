//! What a proposer notes about each place on its panel.

use crate::frozen::version;
use harbourline_types::DRAWN_GROUPS;
use serde::{Deserialize, Serialize};

/// A set of places, with a bit for each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Places(#[serde(deserialize_with = "version::changed_in_2::<_, [u8; 1], _>")] Vec<u8>);

impl Places {
    pub fn has(&self, place: usize) -> bool {
        self.0.get(place / 8).is_some_and(|bits| bits & (1 << (place % 8)) != 0)
    }

    pub fn add(&mut self, place: usize) {
        self.0.resize(self.0.len().max(place / 8 + 1), 0);
        self.0[place / 8] |= 1 << (place % 8);
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|bits| bits.count_ones() as usize).sum()
    }
}

/// For each place that refused a ballot, the number that it has promised.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Refusals(
    #[serde(deserialize_with = "version::changed_in_2::<_, [Option<u64>; DRAWN_GROUPS], _>")]
    Vec<Option<u64>>,
);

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

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::{Rules, codec};

    #[test]
    fn an_appeal_that_the_first_release_saved_goes_on() {
        let saved =
            codec::encode(&(0b101_u8, [Some(7_u64), Some(9), None, None, None, None, None, None]));
        let read = || codec::decode::<(Places, Refusals)>(&saved);
        let (agreed, refusals) = version::decoding(Rules::FIRST, read).unwrap();
        assert_eq!([0, 1, 2, 8].map(|place| agreed.has(place)), [true, false, true, false]);
        assert_eq!(refusals.numbers_outside(&agreed).collect::<Vec<_>>(), [9]);
    }
}
