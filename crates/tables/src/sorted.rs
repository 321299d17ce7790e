//! An ordered map whose clones share their runs of entries until one of them writes.

use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use triomphe::Arc;

/// A clone takes a step for each run, and a change moves or copies up to a whole run.
const LONGEST: usize = 63;
const SHORTEST: usize = 16;

type Run<K, V> = Arc<Vec<(K, V)>>;

#[derive(Clone, Debug)]
pub struct Sorted<K, V> {
    /// The entries below all later runs. It alone may be short, or empty.
    first: Run<K, V>,
    /// By the least key that each may hold.
    later: BTreeMap<K, Run<K, V>>,
    len: usize,
}

impl<K, V> Default for Sorted<K, V> {
    fn default() -> Self {
        Sorted { first: Arc::default(), later: BTreeMap::new(), len: 0 }
    }
}

impl<K: Copy + Ord, V: Copy> Sorted<K, V> {
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn first(&self) -> Option<(K, V)> {
        self.first.first().or_else(|| self.later.first_key_value()?.1.first()).copied()
    }

    pub fn contains(&self, key: &K) -> bool {
        let run = self.later.range(..=key).next_back().map_or(&self.first, |(_, run)| run);
        run.binary_search_by(|(other, _)| other.cmp(key)).is_ok()
    }

    /// The entries whose keys come after `after`, in order.
    pub fn after(&self, after: Option<K>) -> impl Iterator<Item = (K, V)> + Clone {
        let run = after.and_then(|key| self.later.range(..=key).next_back());
        let run = run.map_or(&self.first, |(_, run)| run);
        let start = run.partition_point(|(key, _)| Some(*key) <= after);
        let rest = self.later.range((after.map_or(Unbounded, Excluded), Unbounded));
        run[start..].iter().chain(rest.flat_map(|(_, run)| run.iter())).copied()
    }

    pub fn insert(&mut self, key: K, value: V) {
        let (_, run) = self.run_mut(&key);
        let place = run.binary_search_by(|(other, _)| other.cmp(&key));
        match place {
            Ok(at) => run[at].1 = value,
            Err(at) => run.insert(at, (key, value)),
        }
        let half = split_if_long(run);
        self.later.extend(half);
        self.len += usize::from(place.is_err());
    }

    /// Says whether `key` was there.
    pub fn remove(&mut self, key: &K) -> bool {
        let (least, run) = self.run_mut(key);
        let Ok(at) = run.binary_search_by(|(other, _)| other.cmp(key)) else { return false };
        run.remove(at);
        if let Some(least) = least.filter(|_| run.len() < SHORTEST) {
            let rest = std::mem::take(run);
            self.later.remove(&least);
            let (_, before) = self.run_mut(&least);
            before.extend(rest);
            let half = split_if_long(before);
            self.later.extend(half);
        }
        self.len -= 1;
        true
    }

    /// The run where `key` belongs, with its least key unless it is the first.
    fn run_mut(&mut self, key: &K) -> (Option<K>, &mut Vec<(K, V)>) {
        let (least, run) = self.later.range_mut(..=key).next_back().unzip();
        (least.copied(), Arc::make_mut(run.unwrap_or(&mut self.first)))
    }
}

impl<K: Copy + Ord + Serialize, V: Copy + Serialize> Serialize for Sorted<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut entries = serializer.serialize_seq(Some(self.len))?;
        self.after(None).try_for_each(|entry| entries.serialize_element(&entry))?;
        entries.end()
    }
}

impl<'de, K: Copy + Ord + Deserialize<'de>, V: Copy + Deserialize<'de>> Deserialize<'de>
    for Sorted<K, V>
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut sorted = Sorted::default();
        for (key, value) in Vec::deserialize(deserializer)? {
            sorted.insert(key, value);
        }
        Ok(sorted)
    }
}

/// Takes the upper half off a run that is too long. Keys mostly rise, so the lower keeps no room.
fn split_if_long<K: Copy, V>(run: &mut Vec<(K, V)>) -> Option<(K, Run<K, V>)> {
    (run.len() > LONGEST).then(|| {
        let upper = run.split_off(run.len() / 2);
        run.shrink_to_fit();
        (upper[0].0, Arc::new(upper))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};

    #[test]
    fn it_and_its_clones_agree_with_plain_maps_as_it_fills_and_empties() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut sorted, mut model) = (Sorted::default(), BTreeMap::new());
        let mut clones = Vec::new();
        for step in 0..60_000 {
            let key = random.random_range(0..600);
            if random.random_bool([0.9, 0.2, 0.6, 0.0][step / 7_500 % 4]) {
                sorted.insert(key, step);
                model.insert(key, step);
            } else {
                assert_eq!(sorted.remove(&key), model.remove(&key).is_some());
            }
            assert_eq!(sorted.contains(&(step % 600)), model.contains_key(&(step % 600)));
            let after = random.random_bool(0.9).then(|| random.random_range(0..600));
            let mut all = model.iter().map(|(key, value)| (*key, *value));
            assert!(sorted.after(after).eq(all.clone().filter(|(key, _)| Some(*key) > after)));
            assert_eq!((sorted.first(), sorted.len()), (all.next(), model.len()));
            assert!(sorted.later.values().all(|run| (SHORTEST..=LONGEST).contains(&run.len())));
            clones.extend((step % 500 == 0).then(|| (sorted.clone(), model.clone())));
        }
        assert!(sorted.is_empty());
        assert!(clones.into_iter().all(|(sorted, model)| sorted.after(None).eq(model)));
    }
}
