//! Entries that are forgotten by age.

use super::{Index, Paged};
use harbourline_types::Millis;
use std::collections::BTreeMap;
use std::hash::Hash;

/// An entry that holds its own key.
pub trait Keyed: Clone {
    type Key: Hash + Eq;

    fn key(&self) -> &Self::Key;
}

#[derive(Debug)]
pub struct Bucket<T> {
    pub entries: Paged<T>,
    pub index: Index<4>,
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
#[derive(Debug)]
pub struct Expiring<T, const SPAN: Millis> {
    /// By the start of their span.
    pub buckets: BTreeMap<Millis, Box<Bucket<T>>>,
}

impl<T, const SPAN: Millis> Default for Expiring<T, SPAN> {
    fn default() -> Self {
        Expiring { buckets: BTreeMap::new() }
    }
}

impl<T: Keyed, const SPAN: Millis> Expiring<T, SPAN> {
    /// Files an entry whose key is not yet here.
    pub fn insert(&mut self, time: Millis, entry: T) {
        let empty = || Box::new(Bucket { entries: Paged::default(), index: Index::default() });
        let bucket = self.buckets.entry(time - time % SPAN).or_insert_with(empty);
        bucket.index.insert(entry.key(), bucket.entries.len());
        bucket.entries.push(Some(entry));
    }

    /// Files an entry, in place of any with its key in the same bucket.
    pub fn put(&mut self, time: Millis, entry: T) {
        let bucket = self.buckets.get_mut(&(time - time % SPAN));
        match bucket.and_then(|bucket| Some((bucket.position(entry.key())?, bucket))) {
            Some((at, bucket)) => *bucket.entries.cell(at) = Some(entry),
            None => self.insert(time, entry),
        }
    }

    /// The entry filed at `time` under `key`.
    pub fn get(&self, time: Millis, key: &T::Key) -> Option<&T> {
        self.buckets.get(&(time - time % SPAN))?.get(key)
    }

    /// Every entry under `key` in the buckets that have several.
    pub fn repeats<'a>(&'a self, key: &'a T::Key) -> impl Iterator<Item = &'a T> {
        self.buckets.values().flat_map(move |bucket| {
            let found = bucket.index.candidates(key).filter_map(|at| bucket.entries.get(at));
            let found: Vec<_> = found.filter(|entry| entry.key() == key).collect();
            if found.len() > 1 { found } else { Vec::new() }
        })
    }

    /// Starts to bring into the cache what [`Expiring::get`] or [`Expiring::insert`] will read.
    pub fn warm(&self, time: Millis, key: &T::Key) {
        if let Some(bucket) = self.buckets.get(&(time - time % SPAN)) {
            bucket.index.warm(key);
        }
    }

    /// The latest entry under `key`, whenever it was filed.
    pub fn search(&self, key: &T::Key) -> Option<&T> {
        self.buckets.values().rev().find_map(|bucket| bucket.get(key))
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
        let Bucket { entries, index } = &mut **oldest.get_mut();
        let entry = entries.pop()?;
        index.remove(entry.key(), entries.len());
        if entries.len() == 0 {
            oldest.remove();
        }
        Some(entry)
    }

    pub fn len(&self) -> u64 {
        self.buckets.values().map(|bucket| u64::from(bucket.entries.len())).sum()
    }

    /// Each bucket's time and entries, which `insert` puts back as they were.
    pub fn freeze(&self) -> Vec<(Millis, Paged<T>)> {
        self.buckets.iter().map(|(time, bucket)| (*time, bucket.entries.clone())).collect()
    }
}
