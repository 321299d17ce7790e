//! Each account's open offers. Most accounts have a few, which are kept in a list that costs next
//! to nothing to change and is sorted only when it is read.

use crate::accounts::AccountNo;
use crate::book::offer::Slot;
use crate::tables::Key;
use crate::tables::{Links, List, Sorted, merge, warm};
use harbourline_types::MarketId;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

/// The offers in one account's list. Any more are kept in order.
const LISTED: u32 = 32;

/// Offers of one account that are kept together, so that a stop need pass over no others (O11).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Shelf {
    pub market: MarketId,
    /// Whether a stop has withdrawn them.
    pub is_stopped: bool,
}

/// Which of an account's offers to give.
#[derive(Clone, Copy, Default)]
pub struct Pick {
    pub market: Option<MarketId>,
    pub skips_stopped: bool,
}

impl Pick {
    fn has(self, shelf: Shelf) -> bool {
        self.market.is_none_or(|market| market == shelf.market)
            && !(self.skips_stopped && shelf.is_stopped)
    }
}

type Ordered = Sorted<Key, Slot>;

#[derive(Clone, Default)]
pub struct Owners {
    /// By account.
    lists: Vec<List>,
    links: Links,
    unlisted: BTreeMap<(AccountNo, Shelf), Ordered>,
}

impl Owners {
    pub fn insert(&mut self, owner: AccountNo, (shelf, key): (Shelf, Key), slot: Slot) {
        self.lists.resize(self.lists.len().max(owner.0 as usize + 1), List::default());
        let list = &mut self.lists[owner.0 as usize];
        if list.length() < LISTED {
            self.links.push(list, slot.0);
        } else {
            self.unlisted.entry((owner, shelf)).or_default().insert(key, slot);
        }
    }

    pub fn remove(&mut self, owner: AccountNo, (shelf, key): (Shelf, Key), slot: Slot) {
        if self.links.is_listed(slot.0) {
            self.links.remove(&mut self.lists[owner.0 as usize], slot.0);
        } else if let Entry::Occupied(mut offers) = self.unlisted.entry((owner, shelf)) {
            offers.get_mut().remove(&key);
            if offers.get().is_empty() {
                offers.remove();
            }
        }
    }

    /// The unlisted offers of `owner`, on the shelves that `pick` has.
    fn shelves(&self, owner: AccountNo, pick: Pick) -> impl Iterator<Item = (Shelf, &Ordered)> {
        let first = Shelf { market: pick.market.unwrap_or(MarketId(0)), is_stopped: false };
        let last = Shelf { market: pick.market.unwrap_or(MarketId::LAST), is_stopped: true };
        let own = self.unlisted.range((owner, first)..=(owner, last));
        own.map(|((_, shelf), offers)| (*shelf, offers)).filter(move |(shelf, _)| pick.has(*shelf))
    }

    /// The markets of the owner's offers. Some come more than once.
    pub fn markets(
        &self,
        owner: AccountNo,
        market_of: impl Fn(Slot) -> MarketId,
    ) -> impl Iterator<Item = MarketId> {
        let list = self.lists.get(owner.0 as usize).copied().unwrap_or_default();
        let unlisted = self.shelves(owner, Pick::default()).map(|(shelf, _)| shelf.market);
        self.links.iter(list).map(Slot).map(market_of).chain(unlisted)
    }

    /// The offers of `owner` that `pick` has and whose keys come after `after`, in order.
    pub fn owned(
        &self,
        (owner, pick): (AccountNo, Pick),
        after: Option<Key>,
        place_of: impl Fn(Slot) -> (Shelf, Key),
    ) -> impl Iterator<Item = (Key, Slot)> {
        let listed =
            self.listed(owner, |shelf, key| pick.has(shelf) && Some(key) > after, place_of);
        let runs = self.shelves(owner, pick).map(|(_, offers)| offers.after(after).peekable());
        let mut runs: Vec<_> = runs.collect();
        let unlisted = std::iter::from_fn(move || {
            let heads = runs.iter_mut().filter_map(|run| Some((run.peek()?.0, run)));
            heads.min_by_key(|(key, _)| *key)?.1.next()
        });
        merge(listed, unlisted)
    }

    /// The same for one shelf.
    pub fn on_shelf(
        &self,
        (owner, shelf): (AccountNo, Shelf),
        after: Option<Key>,
        place_of: impl Fn(Slot) -> (Shelf, Key),
    ) -> impl Iterator<Item = (Key, Slot)> {
        let listed = self.listed(owner, |own, key| own == shelf && Some(key) > after, place_of);
        let unlisted = self.unlisted.get(&(owner, shelf)).into_iter();
        merge(listed, unlisted.flat_map(move |offers| offers.after(after)))
    }

    fn listed(
        &self,
        owner: AccountNo,
        is_wanted: impl Fn(Shelf, Key) -> bool,
        place_of: impl Fn(Slot) -> (Shelf, Key),
    ) -> std::vec::IntoIter<(Key, Slot)> {
        let list = self.lists.get(owner.0 as usize).copied().unwrap_or_default();
        let wanted = |slot| {
            let (shelf, key) = place_of(slot);
            is_wanted(shelf, key).then_some((key, slot))
        };
        let mut listed: Vec<_> = self.links.iter(list).map(Slot).filter_map(wanted).collect();
        listed.sort_unstable();
        listed.into_iter()
    }

    pub fn warm_list(&self, owner: AccountNo) {
        self.lists.get(owner.0 as usize).into_iter().for_each(warm);
    }

    pub fn warm_link(&self, slot: Slot) {
        self.links.warm(slot.0);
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

    fn place(slot: Slot) -> (Shelf, Key) {
        let shelf =
            Shelf { market: MarketId(slot.0 as u64 % 3), is_stopped: slot.0.is_multiple_of(5) };
        (shelf, key(slot))
    }

    #[test]
    fn an_account_s_offers_come_in_order_however_many_it_has() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut owners, mut model) = (Owners::default(), BTreeMap::new());
        for _ in 0..5000 {
            let slot = Slot(random.random_range(0..300));
            let owner = model.remove(&(key(slot), slot));
            let owner = owner.inspect(|owner| owners.remove(*owner, place(slot), slot));
            let owner = owner.unwrap_or_else(|| {
                let owner = AccountNo(random.random_range(0..40u32).leading_zeros() - 26);
                owners.insert(owner, place(slot), slot);
                model.insert((key(slot), slot), owner);
                owner
            });
            let after = random.random_bool(0.5).then(|| key(Slot(random.random_range(0..300))));
            let market =
                random.random_bool(0.5).then(|| MarketId(random.random_range(0..4u16).into()));
            let pick = Pick { market, skips_stopped: random.random() };
            let expected = model.iter().filter(|((key, slot), of)| {
                **of == owner && Some(*key) > after && pick.has(place(*slot).0)
            });
            assert!(
                owners.owned((owner, pick), after, place).eq(expected.map(|(offer, _)| *offer))
            );
        }
    }
}
