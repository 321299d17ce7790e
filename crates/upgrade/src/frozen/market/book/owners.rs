//! Each account's open offers. Most accounts have a few, which are kept in a list that costs next
//! to nothing to change and is sorted only when it is read.

use crate::frozen::market::accounts::AccountNo;
use crate::frozen::market::book::offer::Slot;
use crate::frozen::market::tables::Key;
use crate::frozen::market::tables::{Links, List, merge};
use std::collections::BTreeMap;
use std::hint::black_box;
use std::ops::Bound;

/// The offers in one account's list. Any more are kept in order.
const LISTED: u32 = 32;

#[derive(Default)]
pub struct Owners {
    /// By account.
    pub lists: Vec<List>,
    pub links: Links,
    pub unlisted: BTreeMap<(AccountNo, Key), Slot>,
}

impl Owners {
    pub fn insert(&mut self, owner: AccountNo, key: Key, slot: Slot) {
        self.lists.resize(self.lists.len().max(owner.0 as usize + 1), List::default());
        let list = &mut self.lists[owner.0 as usize];
        if list.length() < LISTED {
            self.links.push(list, slot.0);
        } else {
            self.unlisted.insert((owner, key), slot);
        }
    }

    pub fn remove(&mut self, owner: AccountNo, key: Key, slot: Slot) {
        if self.links.is_listed(slot.0) {
            self.links.remove(&mut self.lists[owner.0 as usize], slot.0);
        } else {
            self.unlisted.remove(&(owner, key));
        }
    }

    /// The offers of `owner` whose keys come after `after`, in order.
    pub fn owned(
        &self,
        owner: AccountNo,
        after: Option<Key>,
        key_of: impl Fn(Slot) -> Key,
    ) -> impl Iterator<Item = (Key, Slot)> {
        let list = self.lists.get(owner.0 as usize).copied().unwrap_or_default();
        let keyed = self.links.iter(list).map(|at| (key_of(Slot(at)), Slot(at)));
        let mut listed: Vec<_> = keyed.filter(|(key, _)| Some(*key) > after).collect();
        listed.sort_unstable();
        let from =
            after.map_or(Bound::Included((owner, Key::FIRST)), |k| Bound::Excluded((owner, k)));
        let range = self.unlisted.range((from, Bound::Included((owner, Key::LAST))));
        merge(listed.into_iter(), range.map(|((_, key), slot)| (*key, *slot)))
    }

    pub fn warm_list(&self, owner: AccountNo) {
        black_box(self.lists.get(owner.0 as usize).copied());
    }

    pub fn warm_link(&self, slot: Slot) {
        self.links.warm(slot.0);
    }
}
