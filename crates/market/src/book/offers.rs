//! The table of open offers, and the indexes that follow from it.

use crate::accounts::AccountNo;
use crate::book::half::{Book, Levels, Placed};
use crate::book::offer::{NEVER, Offer, Slot, Standing};
use crate::book::owners::Owners;
use crate::tables::{Index, Links, Paged, merge};
use crate::tables::{Key, Mark};
use harbourline_types::{MarketId, Millis};
use std::collections::{BTreeMap, BTreeSet};
use std::hint::black_box;
use std::ops::Bound;

const PERIODS: usize = 512;

fn period(key: &Key) -> usize {
    (key.admit_by / 256 % PERIODS as u64) as usize
}

/// Sorts offers by when they expire.
pub type Expiry = (Millis, Mark);

/// The part of [`Offers`] that a snapshot holds.
#[derive(Clone, Default)]
pub struct Stored {
    pub table: Paged<Offer>,
    /// The table's empty cells.
    pub vacant: Paged<Slot>,
}

pub struct Offers {
    stored: Stored,
    /// Split by admit-by time, so that new orders and quick cancels meet in a few small tables.
    by_id: Vec<Index<1>>,
    by_owner: Owners,
    /// Only offers that are not yet closing.
    by_expiry: BTreeMap<Expiry, Slot>,
    books: Vec<Book>,
    /// What joins the offers at one price.
    queued: Links,
    /// The markets that need a look before the commit ends.
    pub touched: BTreeSet<MarketId>,
}

impl Offers {
    /// Indexes `stored`, whose offers must all be in the first `markets`.
    pub fn new(markets: usize, stored: Stored, published: Vec<(MarketId, Levels)>) -> Offers {
        let mut offers = Offers {
            stored: stored.clone(),
            by_id: std::iter::repeat_with(Index::default).take(PERIODS).collect(),
            by_owner: Owners::default(),
            by_expiry: BTreeMap::new(),
            books: std::iter::repeat_with(Book::default).take(markets).collect(),
            queued: Links::default(),
            touched: BTreeSet::new(),
        };
        let mut by_market = vec![Vec::new(); markets];
        for (position, offer) in stored.table.iter() {
            offers.index(Slot(position), offer);
            by_market[offer.market.index()].push(Slot(position));
        }
        for (market, slots) in by_market.into_iter().enumerate() {
            let place = |slot| ((offers[slot].priority(), slot), offers[slot].standing());
            let mut places: Vec<_> = slots.into_iter().map(place).collect();
            places.sort_unstable_by_key(|(placed, _)| *placed);
            for (placed, standing) in places {
                offers.books[market].add(&mut offers.queued, placed, standing);
            }
        }
        offers.books.iter_mut().for_each(|book| book.published.clear());
        published.into_iter().for_each(|(market, old)| offers.book_mut(market).published = old);
        offers
    }

    /// What [`Offers::new`] needs to make this table again.
    pub fn freeze(&self) -> (Stored, Vec<(MarketId, Levels)>) {
        let changed = self.books.iter().zip(0..=u16::MAX).filter(|(b, _)| !b.published.is_empty());
        let published = changed.map(|(book, market)| (MarketId(market), book.published.clone()));
        (self.stored.clone(), published.collect())
    }

    pub fn len(&self) -> u32 {
        self.stored.table.len() - self.stored.vacant.len()
    }

    pub fn book(&self, market: MarketId) -> &Book {
        &self.books[market.index()]
    }

    pub fn book_mut(&mut self, market: MarketId) -> &mut Book {
        &mut self.books[market.index()]
    }

    fn placed_free(&self, market: MarketId) -> impl Iterator<Item = Placed> {
        self.book(market).free(&self.queued, |slot| self[slot].priority())
    }

    /// The offers that a new claim could take from, in order of priority.
    pub fn free(&self, market: MarketId) -> impl Iterator<Item = Slot> {
        self.placed_free(market).map(|(_, slot)| slot)
    }

    /// Every offer, free or held, in order of priority.
    pub fn all(&self, market: MarketId) -> impl Iterator<Item = Slot> {
        merge(self.placed_free(market), self.book(market).held()).map(|(_, slot)| slot)
    }

    pub fn get(&self, slot: Slot) -> Option<&Offer> {
        self.stored.table.get(slot.0)
    }

    pub fn find(&self, key: &Key) -> Option<Slot> {
        self.by_id[period(key)].find(key, |at| self[Slot(at)].key == *key).map(Slot)
    }

    /// The offers of `owner` whose ids come after `after`, in order.
    pub fn owned(
        &self,
        owner: AccountNo,
        after: Option<Key>,
    ) -> impl Iterator<Item = (Key, Slot, MarketId)> {
        let owned = self.by_owner.owned(owner, after, |slot| self[slot].key);
        owned.map(|(key, slot)| (key, slot, self[slot].market))
    }

    pub fn warm_index(&self, key: &Key) {
        self.by_id[period(key)].warm(key);
    }

    /// Nearly always what [`Offers::find`] gives, without reading the table.
    pub fn guess(&self, key: &Key) -> Option<Slot> {
        self.by_id[period(key)].candidates(*key).next().map(Slot)
    }

    /// Starts to bring in what it takes to add to `owner`'s offers, and to remove the one in `slot`.
    pub fn warm(&self, owner: Option<AccountNo>, slot: Option<Slot>) {
        owner.into_iter().for_each(|owner| self.by_owner.warm_list(owner));
        if let Some(slot) = slot {
            self.by_owner.warm_link(slot);
            self.queued.warm(slot.0);
            self.stored
                .table
                .warm(slot.0, |offer| _ = black_box((offer.key, offer.price, offer.market)));
        }
    }

    /// The offer that expires first, and when.
    pub fn next_expiry(&self) -> Option<(Millis, Slot)> {
        self.by_expiry.first_key_value().map(|((time, _), slot)| (*time, *slot))
    }

    /// The offers that have expired by `now`, from `after` on, and are not yet closing.
    pub fn expired(
        &self,
        after: Option<Expiry>,
        now: Millis,
    ) -> impl Iterator<Item = (Expiry, Slot)> {
        let from = after.map_or(Bound::Unbounded, Bound::Excluded);
        let later = self.by_expiry.range((from, Bound::Unbounded));
        later.map(|(expiry, slot)| (*expiry, *slot)).take_while(move |(expiry, _)| expiry.0 <= now)
    }

    pub fn insert(&mut self, offer: Offer) -> Slot {
        let slot = self.stored.vacant.pop().unwrap_or_else(|| Slot(self.stored.table.push(None)));
        self.index(slot, &offer);
        self.touched.insert(offer.market);
        let book = &mut self.books[offer.market.index()];
        book.add(&mut self.queued, (offer.priority(), slot), offer.standing());
        *self.stored.table.cell(slot.0) = Some(offer);
        slot
    }

    fn index(&mut self, slot: Slot, offer: &Offer) {
        self.by_id[period(&offer.key)].insert(&offer.key, slot.0);
        self.by_owner.insert(offer.owner, offer.key, slot);
        if offer.expires_at != NEVER && offer.activity().closing.is_none() {
            self.by_expiry.insert((offer.expires_at, offer.receipt), slot);
        }
    }

    /// Changes an offer's activity, and keeps its book in step.
    pub fn update<T>(&mut self, slot: Slot, change: impl FnOnce(&mut Offer) -> T) -> T {
        let offer = self.stored.table.cell(slot.0).as_mut().expect("the offer is open");
        let before = offer.standing();
        let result = change(offer);
        let after = offer.standing();
        if before != after {
            self.touched.insert(offer.market);
            self.books[offer.market.index()].restand(
                &mut self.queued,
                (offer.priority(), slot),
                before,
                after,
            );
        }
        if offer.activity().closing.is_some() {
            self.by_expiry.remove(&(offer.expires_at, offer.receipt));
        }
        result
    }

    pub fn remove(&mut self, slot: Slot) -> Offer {
        let offer = self.stored.table.cell(slot.0).take().expect("the offer is open");
        self.stored.vacant.push(Some(slot));
        self.by_id[period(&offer.key)].remove(&offer.key, slot.0);
        self.by_owner.remove(offer.owner, offer.key, slot);
        if offer.expires_at != NEVER {
            self.by_expiry.remove(&(offer.expires_at, offer.receipt));
        }
        self.touched.insert(offer.market);
        let (before, after) = (offer.standing(), Standing::default());
        self.books[offer.market.index()].restand(
            &mut self.queued,
            (offer.priority(), slot),
            before,
            after,
        );
        offer
    }
}

impl std::ops::Index<Slot> for Offers {
    type Output = Offer;

    fn index(&self, slot: Slot) -> &Offer {
        self.get(slot).expect("the offer is open")
    }
}
