//! Each account's open offers. Most accounts have a few, which are kept in a list that costs next
//! to nothing to change and is sorted only when it is read.

use crate::accounts::AccountNo;
use crate::offers::Slot;
use crate::tables::{Key, Links, List, Sorted, warm};
use harbourline_types::MarketId;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::RangeInclusive;

/// The offers in one account's list. Any more are kept in order.
const LISTED: u32 = 32;

/// Offers of one account that are kept together, so that a stop need pass over no others (O11).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Shelf {
    /// Whether a stop has withdrawn them.
    pub is_stopped: bool,
    pub market: MarketId,
}

impl Shelf {
    /// Those of every market that no stop has withdrawn.
    pub const OPEN: RangeInclusive<Shelf> = Shelf { is_stopped: false, market: MarketId(0) }
        ..=Shelf { is_stopped: false, market: MarketId::LAST };

    pub fn only(market: MarketId, is_stopped: bool) -> RangeInclusive<Shelf> {
        Shelf { is_stopped, market }..=Shelf { is_stopped, market }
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

    /// The unlisted offers of `owner` on those shelves.
    fn shelves(
        &self,
        owner: AccountNo,
        shelves: RangeInclusive<Shelf>,
    ) -> impl Iterator<Item = (Shelf, &Ordered)> {
        let own = self.unlisted.range((owner, *shelves.start())..=(owner, *shelves.end()));
        own.map(|((_, shelf), offers)| (*shelf, offers))
    }

    fn listed(&self, owner: AccountNo) -> impl Iterator<Item = Slot> {
        self.links.iter(self.lists.get(owner.0 as usize).copied().unwrap_or_default()).map(Slot)
    }

    /// The markets of the owner's offers. Some come more than once.
    pub fn markets(
        &self,
        owner: AccountNo,
        market_of: impl Fn(Slot) -> MarketId,
    ) -> impl Iterator<Item = MarketId> {
        let all = *Shelf::OPEN.start()..=Shelf { is_stopped: true, market: MarketId::LAST };
        let unlisted = self.shelves(owner, all).map(|(shelf, _)| shelf.market);
        self.listed(owner).map(market_of).chain(unlisted)
    }

    /// The offers of `owner` on `shelves` whose keys come after `after`, in order.
    pub fn owned(
        &self,
        (owner, shelves): (AccountNo, RangeInclusive<Shelf>),
        after: Option<Key>,
        place_of: impl Fn(Slot) -> (Shelf, Key),
    ) -> impl Iterator<Item = (Key, Slot)> {
        let wanted = |slot| {
            let (shelf, key) = place_of(slot);
            (shelves.contains(&shelf) && Some(key) > after).then_some((key, slot))
        };
        let mut listed = Vec::from_iter(self.listed(owner).filter_map(wanted));
        listed.sort_unstable();
        let runs = self.shelves(owner, shelves).map(|(_, offers)| offers.after(after).peekable());
        let (mut listed, mut runs) = (listed.into_iter().peekable(), Vec::from_iter(runs));
        std::iter::from_fn(move || {
            let heads = runs.iter_mut().filter_map(|run| Some((run.peek()?.0, run)));
            let Some((first, run)) = heads.min_by_key(|(key, _)| *key) else {
                return listed.next();
            };
            listed.next_if(|(key, _)| *key < first).or_else(|| run.next())
        })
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
            let shelves = market.map_or(Shelf::OPEN, |market| Shelf::only(market, random.random()));
            let expected = model.iter().filter(|((key, slot), of)| {
                **of == owner && Some(*key) > after && shelves.contains(&place(*slot).0)
            });
            assert!(
                owners
                    .owned((owner, shelves.clone()), after, place)
                    .eq(expected.map(|(offer, _)| *offer))
            );
        }
    }
}
