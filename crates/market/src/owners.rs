//! Each account's open offers. Most accounts have a few, which are kept in a list that costs next
//! to nothing to change and is sorted only when it is read.

use crate::accounts::AccountNo;
use crate::offer::Slot;
use crate::short::Key;
use std::collections::BTreeMap;
use std::hint::black_box;
use std::ops::Bound;

/// The offers in one account's list. Any more are kept in order.
const LISTED: u32 = 32;
const END: u32 = u32::MAX;

#[derive(Clone, Copy)]
struct List {
    first: u32,
    length: u32,
}

/// An offer's neighbours in its owner's list.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Link {
    before: u32,
    after: u32,
}

const NO_OFFERS: List = List { first: END, length: 0 };
/// No offer has one neighbour on both sides.
const UNLISTED: Link = Link { before: 0, after: 0 };

#[derive(Default)]
pub struct Owners {
    /// By account, and by slot.
    lists: Vec<List>,
    links: Vec<Link>,
    unlisted: BTreeMap<(AccountNo, Key), Slot>,
}

fn entry<T: Copy>(table: &mut Vec<T>, position: u32, blank: T) -> &mut T {
    table.resize(table.len().max(position as usize + 1), blank);
    &mut table[position as usize]
}

impl Owners {
    pub fn insert(&mut self, owner: AccountNo, key: Key, slot: Slot) {
        let list = entry(&mut self.lists, owner.0, NO_OFFERS);
        let link = entry(&mut self.links, slot.0, UNLISTED);
        if list.length == LISTED {
            *link = UNLISTED;
            self.unlisted.insert((owner, key), slot);
            return;
        }
        *link = Link { before: END, after: list.first };
        if list.first != END {
            self.links[list.first as usize].before = slot.0;
        }
        *list = List { first: slot.0, length: list.length + 1 };
    }

    pub fn remove(&mut self, owner: AccountNo, key: Key, slot: Slot) {
        let link @ Link { before, after } = self.links[slot.0 as usize];
        if link == UNLISTED {
            self.unlisted.remove(&(owner, key));
            return;
        }
        let list = &mut self.lists[owner.0 as usize];
        list.length -= 1;
        match before {
            END => list.first = after,
            _ => self.links[before as usize].after = after,
        }
        if after != END {
            self.links[after as usize].before = before;
        }
    }

    /// The offers of `owner` whose keys come after `after`, in order.
    pub fn owned(
        &self,
        owner: AccountNo,
        after: Option<Key>,
        key_of: impl Fn(Slot) -> Key,
    ) -> impl Iterator<Item = (Key, Slot)> {
        let first = self.lists.get(owner.0 as usize).map_or(END, |list| list.first);
        let next = |at: &u32| (*at != END).then(|| self.links[*at as usize].after);
        let slots = std::iter::successors(Some(first), next).filter(|at| *at != END).map(Slot);
        let keyed = slots.map(|slot| (key_of(slot), slot));
        let mut listed: Vec<_> = keyed.filter(|(key, _)| Some(*key) > after).collect();
        listed.sort_unstable_by(|a, b| b.cmp(a));
        let from =
            after.map_or(Bound::Included((owner, Key::FIRST)), |k| Bound::Excluded((owner, k)));
        let range = self.unlisted.range((from, Bound::Included((owner, Key::LAST))));
        let mut unlisted = range.map(|((_, key), slot)| (*key, *slot)).peekable();
        std::iter::from_fn(move || {
            unlisted
                .next_if(|next| listed.last().is_none_or(|last| next < last))
                .or_else(|| listed.pop())
        })
    }

    pub fn warm_list(&self, owner: AccountNo) {
        black_box(self.lists.get(owner.0 as usize).copied());
    }

    pub fn warm_link(&self, slot: Slot) {
        black_box(self.links.get(slot.0 as usize).copied());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::{ActionId, GroupId, Tag};
    use rand::{Rng, SeedableRng};

    fn key(slot: Slot) -> Key {
        (&ActionId { admit_by: u64::from(slot.0) * 37 % 301, group: GroupId(0), tag: Tag([0; 16]) })
            .into()
    }

    #[test]
    fn an_account_s_offers_come_in_order_however_many_it_has() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut owners, mut model) = (Owners::default(), BTreeMap::new());
        for _ in 0..5000 {
            let slot = Slot(random.random_range(0..300));
            let owner = model.remove(&(key(slot), slot));
            let owner = owner.inspect(|owner| owners.remove(*owner, key(slot), slot));
            let owner = owner.unwrap_or_else(|| {
                let owner = AccountNo(random.random_range(0..40u32).leading_zeros() - 26);
                owners.insert(owner, key(slot), slot);
                model.insert((key(slot), slot), owner);
                owner
            });
            let after = random.random_bool(0.5).then(|| key(Slot(random.random_range(0..300))));
            let expected =
                model.iter().filter(|((key, _), of)| **of == owner && Some(*key) > after);
            assert!(owners.owned(owner, after, key).eq(expected.map(|(offer, _)| *offer)));
        }
    }
}
