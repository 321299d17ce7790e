//! Entries that are forgotten by age.

use super::{Index, Paged};
use harbourline_types::Millis;
use std::collections::BTreeMap;
use std::hash::Hash;
use triomphe::Arc;

/// An entry that holds its own key.
pub trait Keyed: Clone {
    type Key: Hash + Eq;

    fn key(&self) -> &Self::Key;
}

/// Makes one field of an entry its key.
macro_rules! keyed {
    ($entry:ty, $field:ident: $key:ty) => {
        impl crate::tables::Keyed for $entry {
            type Key = $key;

            fn key(&self) -> &$key {
                &self.$field
            }
        }
    };
}
pub(crate) use keyed;

#[derive(Clone, Debug)]
struct Bucket<T> {
    entries: Paged<T>,
    index: Index<4>,
}

impl<T: Keyed> Bucket<T> {
    fn position(&self, key: &T::Key) -> Option<u32> {
        self.index.find(key, |at| self.entries.get(at).is_some_and(|entry| entry.key() == key))
    }

    fn get(&self, key: &T::Key) -> Option<&T> {
        self.entries.get(self.position(key)?)
    }
}

/// Entries filed by a time, in buckets of `SPAN` milliseconds. Forgetting drops a whole bucket
/// without visiting its entries, and the bucket being filled is small enough to stay in cache.
#[derive(Clone, Debug)]
pub struct Expiring<T, const SPAN: Millis> {
    /// By the start of their span. A copy shares those that no commit writes to.
    buckets: BTreeMap<Millis, Arc<Bucket<T>>>,
}

impl<T, const SPAN: Millis> Default for Expiring<T, SPAN> {
    fn default() -> Self {
        Expiring { buckets: BTreeMap::new() }
    }
}

impl<T: Keyed, const SPAN: Millis> Expiring<T, SPAN> {
    /// Files an entry. A second one with its key would leave it to the index's seed which is found,
    /// so that stops the peer.
    pub fn insert(&mut self, time: Millis, entry: T) {
        assert!(self.insert_new(time, entry), "a key is filed once");
    }

    /// Files an entry unless its bucket has its key, and says whether it did.
    #[must_use]
    pub fn insert_new(&mut self, time: Millis, entry: T) -> bool {
        let empty = || Arc::new(Bucket { entries: Paged::default(), index: Index::default() });
        let Bucket { entries, index } =
            Arc::make_mut(self.buckets.entry(time - time % SPAN).or_insert_with(empty));
        let holds_key = |at| entries.get(at).is_some_and(|old| old.key() == entry.key());
        let is_new = index.insert_new(entry.key(), entries.len(), holds_key);
        if is_new {
            let position = entries.push(Some(entry));
            entries.warm(position + 2);
        }
        is_new
    }

    /// Files an entry, in place of any with its key in the same bucket.
    pub fn put(&mut self, time: Millis, entry: T) {
        let bucket = self.buckets.get_mut(&(time - time % SPAN));
        match bucket.and_then(|bucket| Some((bucket.position(entry.key())?, bucket))) {
            Some((at, bucket)) => *Arc::make_mut(bucket).entries.cell(at) = Some(entry),
            None => self.insert(time, entry),
        }
    }

    /// The entry filed at `time` under `key`.
    pub fn get(&self, time: Millis, key: &T::Key) -> Option<&T> {
        self.buckets.get(&(time - time % SPAN))?.get(key)
    }

    /// Starts to bring into the cache what [`Expiring::get`] will read.
    pub fn warm(&self, time: Millis, key: &T::Key) {
        if let Some(bucket) = self.buckets.get(&(time - time % SPAN)) {
            bucket.index.warm(key);
        }
    }

    /// The same for [`Expiring::insert`].
    pub fn warm_end(&self, time: Millis, key: &T::Key) {
        if let Some(bucket) = self.buckets.get(&(time - time % SPAN)) {
            bucket.index.warm(key);
            bucket.entries.warm(bucket.entries.len());
        }
    }

    /// The same for [`Expiring::search`].
    pub fn warm_search(&self, key: &T::Key) {
        self.buckets.values().for_each(|bucket| bucket.index.warm(key));
    }

    /// The latest entry under `key`, whenever it was filed.
    pub fn search(&self, key: &T::Key) -> Option<&T> {
        self.buckets.values().rev().find_map(|bucket| bucket.get(key))
    }

    /// Every entry under `key`.
    pub fn search_all(&self, key: &T::Key) -> impl Iterator<Item = &T> {
        self.buckets.values().filter_map(|bucket| bucket.get(key))
    }

    /// Forgets some of the entries filed before `time`: one bucket a call, to bound the work.
    pub fn forget_before(&mut self, time: Millis) {
        if let Some(oldest) = self.buckets.first_entry()
            && oldest.key().saturating_add(SPAN) <= time
        {
            oldest.remove();
        }
    }

    /// From when on [`Expiring::pop_before`] gives an entry.
    pub fn next_end(&self) -> Option<Millis> {
        self.buckets.keys().next().map(|start| start.saturating_add(SPAN))
    }

    /// Takes out an entry of a bucket that has ended by `time`.
    pub fn pop_before(&mut self, time: Millis) -> Option<T> {
        self.next_end().filter(|end| *end <= time)?;
        let mut oldest = self.buckets.first_entry()?;
        let Bucket { entries, index } = Arc::make_mut(oldest.get_mut());
        let entry = entries.pop()?;
        index.remove(entry.key(), entries.len());
        if entries.is_empty() {
            oldest.remove();
        }
        Some(entry)
    }

    pub fn len(&self) -> u64 {
        self.buckets.values().map(|bucket| u64::from(bucket.entries.len())).sum()
    }

    /// The entries as they are now, each with its bucket's time.
    pub fn frozen(&self) -> impl Iterator<Item = (Millis, T)> + use<T, SPAN> {
        let dated = |(time, all): (Millis, Paged<T>)| {
            std::iter::repeat(time).zip(all.into_cells().flatten())
        };
        self.freeze().into_iter().flat_map(dated)
    }

    /// Each bucket's time and entries, which `insert` puts back as they were.
    pub fn freeze(&self) -> Vec<(Millis, Paged<T>)> {
        self.buckets.iter().map(|(time, bucket)| (*time, bucket.entries.clone())).collect()
    }
}
