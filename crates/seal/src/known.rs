//! What a member has agreed with the sealers that it has met, so that each costs it only once.
//!
//! Keys are free, so no number of new sealers may push out one that is known. Only a day or two of
//! silence does. While there is no room, new ones are *guests*, which push out only one another.

use harbourline_flow::Generations;
use harbourline_types::{Micros, PublicKey, TableSeed};
use hashbrown::{HashMap, HashTable};
use std::hash::BuildHasher;

/// Each grows and forgets by itself, so that neither holds up a vote.
const SHELVES: usize = 256;
/// In all 1.3 million, which take about 190 MB.
const SHELF_ROOM: usize = 5_120;
const GUESTS_ON_A_SHELF: usize = 16;
const DAY: Micros = 24 * 3_600_000_000;

pub struct Known<T> {
    pub now: Micros,
    seed: TableSeed,
    shelves: Vec<Shelf<T>>,
}

struct Shelf<T> {
    /// Boxed, so that a table's spare room costs little.
    regulars: Generations<HashTable<Box<(PublicKey, T)>>>,
    guests: Generations<HashMap<PublicKey, T, TableSeed>>,
}

impl<T> Default for Known<T> {
    fn default() -> Self {
        let empty = |_| Shelf { regulars: Default::default(), guests: Default::default() };
        Known { now: 0, seed: TableSeed::default(), shelves: (0..SHELVES).map(empty).collect() }
    }
}

impl<T: Copy> Known<T> {
    pub fn get(&mut self, sealer: &PublicKey) -> Option<T> {
        let (shelf, hash) = self.shelf(sealer);
        if let Some(entry) = shelf.regulars.newer.find(hash, |it| it.0 == *sealer) {
            return Some(entry.1);
        }
        let Ok(older) = shelf.regulars.older.find_entry(hash, |it| it.0 == *sealer) else {
            return shelf.guests.iter().find_map(|guests| guests.get(sealer)).copied();
        };
        let agreed = older.remove().0.1;
        self.insert(*sealer, agreed);
        Some(agreed)
    }

    /// `sealer` must be unknown.
    pub fn insert(&mut self, sealer: PublicKey, agreed: T) {
        let seed = self.seed.clone();
        let (Shelf { regulars, guests }, hash) = self.shelf(&sealer);
        if regulars.iter().map(HashTable::len).sum::<usize>() < SHELF_ROOM {
            regulars.newer.insert_unique(hash, (sealer, agreed).into(), |it| seed.hash_one(it.0));
        } else {
            guests.with_room(|it| it.len() >= GUESTS_ON_A_SHELF).insert(sealer, agreed);
        }
    }

    fn shelf(&mut self, sealer: &PublicKey) -> (&mut Shelf<T>, u64) {
        // A table goes by a hash's two ends.
        let hash = self.seed.hash_one(sealer);
        let number = (hash >> 32) as usize % SHELVES;
        let (shelf, offset) =
            (&mut self.shelves[number], number as Micros * DAY / SHELVES as Micros);
        shelf.regulars.at(self.now + offset, DAY, |_| false);
        (shelf, hash)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(number: u32) -> PublicKey {
        PublicKey(harbourline_types::Digest::of(&number.to_le_bytes()).0)
    }

    fn meet(known: &mut Known<u32>, numbers: std::ops::Range<u32>) -> usize {
        let is_new = |number: &u32| match known.get(&key(*number)) {
            Some(agreed) => (assert_eq!(agreed, *number), false).1,
            None => (known.insert(key(*number), *number), true).1,
        };
        numbers.filter(is_new).count()
    }

    fn size(known: &Known<u32>) -> usize {
        let of = |it: &Shelf<u32>| {
            it.regulars
                .iter()
                .map(HashTable::len)
                .chain(it.guests.iter().map(HashMap::len))
                .sum::<usize>()
        };
        known.shelves.iter().map(of).sum()
    }

    #[test]
    fn every_trader_stays_known_through_a_flood_that_takes_bounded_room() {
        let mut known = Known::default();
        assert_eq!(meet(&mut known, 0..1_200_000), 1_200_000);
        meet(&mut known, 2_000_000..2_500_000);
        assert!(size(&known) <= SHELVES * (SHELF_ROOM + 2 * GUESTS_ON_A_SHELF));
        assert_eq!(meet(&mut known, 0..1_200_000), 0);
        let busy_newcomers = 3_000_000..3_000_500;
        assert_eq!([(); 2].map(|()| meet(&mut known, busy_newcomers.clone())), [500, 0]);
    }

    #[test]
    fn only_silence_makes_room() {
        let mut known = Known::default();
        meet(&mut known, 0..20_000);
        for half_days in 1..=4 {
            known.now = half_days * DAY / 2;
            assert_eq!(meet(&mut known, 0..10_000), 0);
        }
        assert_eq!(size(&known), 10_000);
    }
}
