//! A hash map that answers only for a key or in order, so that its seed cannot reach a result (I5).

use crate::steps::step;
use harbourline_types::TableSeed;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::{BTreeMap, HashMap};
use std::hash::Hash;

#[derive(Clone, Debug)]
pub struct Lookup<K, V>(HashMap<K, V, TableSeed>);

impl<K, V> Default for Lookup<K, V> {
    fn default() -> Self {
        Lookup(HashMap::default())
    }
}

impl<K: Hash + Eq, V> Lookup<K, V> {
    pub fn with_capacity(entries: usize) -> Self {
        Lookup(HashMap::with_capacity_and_hasher(entries, TableSeed::default()))
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        step();
        self.0.get(key)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.0.get_mut(key)
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        self.0.insert(key, value)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.0.remove(key)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// It sorts all the entries first.
    pub fn in_order(&self) -> impl ExactSizeIterator<Item = (&K, &V)>
    where
        K: Ord,
    {
        self.in_order_if(|_| true)
    }

    pub fn in_order_if(
        &self,
        is_wanted: impl Fn(&V) -> bool,
    ) -> impl ExactSizeIterator<Item = (&K, &V)>
    where
        K: Ord,
    {
        let mut all = Vec::from_iter(self.0.iter().filter(|(_, value)| is_wanted(value)));
        all.sort_unstable_by_key(|(key, _)| *key);
        all.into_iter()
    }

    pub fn sorted(&self) -> BTreeMap<K, V>
    where
        K: Ord + Copy,
        V: Copy,
    {
        self.0.iter().map(|(key, value)| (*key, *value)).collect()
    }

    /// The value under `key`, which is the default if there was none.
    pub fn enter(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        step();
        self.0.entry(key).or_default()
    }
}

/// As a sorted map.
impl<K: Hash + Ord + Serialize, V: Serialize> Serialize for Lookup<K, V> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_map(self.in_order())
    }
}

impl<'de, K: Hash + Eq + Deserialize<'de>, V: Deserialize<'de>> Deserialize<'de> for Lookup<K, V> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        HashMap::deserialize(from).map(Lookup)
    }
}
