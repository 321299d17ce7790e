//! An index by the ids of actions.

use super::{Index, Key};

const PERIODS: usize = 512;

/// Split by admit-by time, so that new orders and quick cancels meet in a few small tables.
#[derive(Clone, Debug)]
pub struct ByKey(Vec<Index<1>>);

fn period(key: &Key) -> usize {
    (key.admit_by / 256 % PERIODS as u64) as usize
}

impl Default for ByKey {
    fn default() -> ByKey {
        ByKey(std::iter::repeat_with(Index::default).take(PERIODS).collect())
    }
}

impl ByKey {
    pub fn find(&self, key: &Key, holds_key: impl Fn(u32) -> bool) -> Option<u32> {
        self.0[period(key)].find(key, holds_key)
    }

    /// Nearly always what [`ByKey::find`] gives, without reading the entry.
    pub fn guess(&self, key: &Key) -> Option<u32> {
        self.find(key, |_| true)
    }

    pub fn warm(&self, key: &Key) {
        self.0[period(key)].warm(key);
    }

    pub fn insert(&mut self, key: &Key, position: u32) {
        self.0[period(key)].insert(key, position);
    }

    pub fn remove(&mut self, key: &Key, position: u32) {
        self.0[period(key)].remove(key, position);
    }
}
