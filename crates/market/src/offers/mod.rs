//! Every escrowed order of this group but its sweeps, one row each.
//!
//! Each index, and each market's depth, follows from the rows. So a row changes only through [`Offers`].

mod depth;
mod offer;
mod owners;

pub use offer::{Activity, Flags, NEVER, Offer, Slot, rank};
pub use owners::Shelf;

use crate::accounts::{AccountNo, Accounts};
use crate::checkpoint::{Section, read_table, table};
use crate::context::Context;
use crate::money;
use crate::steps::step;
use crate::tables::{ByKey, Key, Mark, Paged, Sorted};
use depth::{Depth, Levels};
use harbourline_types::codec::DecodeError;
use harbourline_types::{ActionId, Atoms, Bytes, Genesis, GroupId, Lots, MarketId, Millis, Party};
use owners::Owners;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

/// Sorts offers by when they expire.
pub type Expiry = (Millis, Mark);

/// The part of [`Offers`] that a snapshot holds.
#[derive(Clone, Default)]
pub struct Stored {
    table: Paged<Offer>,
    /// The table's empty cells.
    vacant: Paged<Slot>,
}

/// The rest that a snapshot holds: what was last published of the levels that have changed since,
/// and the last expired offer that has been withdrawn.
#[derive(Default, Serialize, Deserialize)]
pub struct SavedOffers(Vec<(MarketId, Levels)>, Option<Expiry>);

impl Stored {
    pub fn push(&mut self, offer: Offer) {
        self.table.push(Some(offer));
    }

    /// Takes a chunk if it is one of those that [`Offers::save`] gives.
    pub fn load(&mut self, section: Section, bytes: &[u8]) -> Result<(), DecodeError> {
        match section {
            Section::Offers => read_table(bytes, &mut self.table),
            Section::Vacant => read_table(bytes, &mut self.vacant),
            _ => Ok(()),
        }
    }

    /// Whether every offer is in a real market and its sizes add up. A quorum vouches for the rest.
    pub fn can_be_indexed(&self, genesis: &Genesis, saved: &SavedOffers) -> bool {
        let exists = |market: MarketId| genesis.market(market).is_some();
        let mut total = 0;
        let offers_add_up = self.table.iter().all(|(_, offer)| {
            let activity = offer.activity();
            let used = [activity.filled, activity.released, activity.reserved].map(u128::from);
            total += u128::from(offer.lots).saturating_sub(used[0] + used[1]);
            exists(offer.market) && used.iter().sum::<u128>() <= offer.lots.into()
        });
        offers_add_up
            && total <= u64::MAX.into()
            && saved.0.iter().all(|(market, _)| exists(*market))
    }
}

#[derive(Clone)]
pub struct Offers {
    genesis: Arc<Genesis>,
    group: GroupId,
    stored: Stored,
    by_id: ByKey,
    by_owner: Owners,
    /// How many of them never rest.
    takers: u32,
    /// The offers that fills hold.
    in_fills: BTreeSet<(AccountNo, MarketId, Slot)>,
    /// Only offers that are not yet closing.
    by_expiry: Sorted<Expiry, Slot>,
    depths: BTreeMap<MarketId, Depth>,
    /// Stands for the depth of a market that has had no offer.
    no_depth: Depth,
    /// The markets that need a look before the commit ends.
    touched: BTreeSet<MarketId>,
    /// Offers whose reservations have just changed.
    stirred: VecDeque<Slot>,
    /// The offers that expire up to here are in no depth.
    withdrawn_through: Option<Expiry>,
    /// What their escrow has gained in this commit (I2).
    escrow_change: Atoms,
}

impl Offers {
    /// Indexes `stored`, whose offers must all be in real markets.
    pub fn new(cx: &Context, stored: Stored, saved: SavedOffers) -> Offers {
        let SavedOffers(published, withdrawn_through) = saved;
        let mut offers = Offers {
            genesis: cx.genesis.clone(),
            group: cx.group,
            stored: stored.clone(),
            by_id: ByKey::default(),
            by_owner: Owners::default(),
            takers: 0,
            in_fills: BTreeSet::new(),
            by_expiry: Sorted::default(),
            depths: BTreeMap::new(),
            no_depth: Depth::default(),
            touched: BTreeSet::new(),
            stirred: VecDeque::new(),
            withdrawn_through,
            escrow_change: 0,
        };
        for (position, offer) in stored.table.iter() {
            offers.index(Slot(position), offer);
        }
        offers.touched.clear();
        offers.depths.values_mut().for_each(|book| book.restore_published(Levels::new()));
        published
            .into_iter()
            .for_each(|(market, old)| offers.depth_mut(market).restore_published(old));
        offers
    }

    /// What [`Offers::new`] needs to make this table again.
    pub fn save(&self) -> (SavedOffers, impl Iterator<Item = Bytes> + use<>) {
        let changed = self.depths.iter().filter(|(_, b)| !b.published.is_empty());
        let published = changed.map(|(market, book)| (*market, book.published.clone()));
        let Stored { table: offers, vacant } = self.stored.clone();
        let tables = table(Section::Offers, offers.into_cells())
            .chain(table(Section::Vacant, vacant.into_cells()));
        (SavedOffers(published.collect(), self.withdrawn_through), tables)
    }

    /// The offers as they are now.
    pub fn frozen(&self) -> impl Iterator<Item = Offer> + use<> {
        self.stored.table.clone().into_cells().flatten()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Slot, &Offer)> {
        self.stored.table.iter().map(|(position, offer)| (Slot(position), offer))
    }

    /// The slot of an open offer of this group.
    pub fn slot_of(&self, order: &ActionId) -> Option<Slot> {
        (order.group == self.group).then(|| self.find(&order.into()))?
    }

    /// An offer's id and owner.
    pub fn party(&self, slot: Slot, accounts: &Accounts) -> Party {
        Party { order: self[slot].key.id(self.group), owner: *accounts.key(self[slot].owner) }
    }

    pub fn touch(&mut self, market: MarketId) {
        self.touched.insert(market);
    }

    pub fn take_touched(&mut self) -> BTreeSet<MarketId> {
        std::mem::take(&mut self.touched)
    }

    pub fn stir(&mut self, slot: Slot) {
        self.stirred.push_back(slot);
    }

    pub fn next_stirred(&mut self) -> Option<Slot> {
        self.stirred.pop_front()
    }

    pub fn take_escrow_change(&mut self) -> Atoms {
        std::mem::take(&mut self.escrow_change)
    }

    /// Every offer's slot is below this.
    pub fn positions(&self) -> u32 {
        self.stored.table.len()
    }

    /// Without the orders that never rest.
    pub fn len(&self) -> u32 {
        self.stored.table.len() - self.stored.vacant.len() - self.takers
    }

    pub fn depth(&self, market: MarketId) -> &Depth {
        self.depths.get(&market).unwrap_or(&self.no_depth)
    }

    pub fn depth_mut(&mut self, market: MarketId) -> &mut Depth {
        self.depths.entry(market).or_default()
    }

    pub fn get(&self, slot: Slot) -> Option<&Offer> {
        step();
        self.stored.table.get(slot.0)
    }

    pub fn find(&self, key: &Key) -> Option<Slot> {
        step();
        self.by_id.find(key, |at| self[Slot(at)].key == *key).map(Slot)
    }

    /// The offers of `owner` on `shelves` whose ids come after `after`, in order.
    pub fn owned(
        &self,
        owner: AccountNo,
        shelves: RangeInclusive<Shelf>,
        after: Option<Key>,
    ) -> impl Iterator<Item = (Key, Slot)> {
        self.by_owner.owned((owner, shelves), after, |slot| self[slot].shelved())
    }

    /// The offers of `owner` that fills hold, in one market or in all.
    pub fn in_fills(
        &self,
        owner: AccountNo,
        market: Option<MarketId>,
    ) -> impl Iterator<Item = &Offer> {
        let first = (owner, market.unwrap_or(MarketId(0)), Slot(0));
        let last = (owner, market.unwrap_or(MarketId::LAST), Slot(u32::MAX));
        self.in_fills.range(first..=last).map(|(_, _, slot)| &self[*slot])
    }

    /// The markets in which `owner` has offers.
    pub fn markets_of(&self, owner: AccountNo) -> BTreeSet<MarketId> {
        self.by_owner.markets(owner, |slot| self[slot].market).collect()
    }

    pub fn warm_index(&self, key: &Key) {
        self.by_id.warm(key);
    }

    /// Starts to bring in the offer, and what it takes to remove it. Nearly always that is its slot.
    pub fn warm_row(&self, key: &Key) -> Option<Slot> {
        self.by_id.guess(key).inspect(|position| self.warm_slot(*position)).map(Slot)
    }

    fn warm_slot(&self, position: u32) {
        self.by_owner.warm_link(Slot(position));
        self.stored.table.warm(position);
    }

    pub fn warm_owner(&self, owner: AccountNo) {
        self.by_owner.warm_list(owner);
    }

    /// The offer that expires first, and when.
    pub fn next_expiry(&self) -> Option<(Millis, Slot)> {
        self.by_expiry.first().map(|((time, _), slot)| (time, slot))
    }

    pub fn expiring_after(&self, after: Option<Expiry>) -> Option<(Expiry, Slot)> {
        self.by_expiry.after(after).next()
    }

    /// The offers that have expired by `now`, and are neither closing nor withdrawn.
    pub fn expired(&self, now: Millis) -> impl Iterator<Item = (Expiry, Slot)> {
        self.by_expiry.after(self.withdrawn_through).take_while(move |(expiry, _)| expiry.0 <= now)
    }

    /// The next of those, which are to be withdrawn now (O11).
    pub fn take_expired(&mut self, now: Millis, count: usize) -> Vec<Slot> {
        if self.next_expiry().is_none_or(|(time, _)| time > now) {
            self.withdrawn_through = None;
        }
        let next: Vec<_> = self.expired(now).take(count).collect();
        self.withdrawn_through = next.last().map(|(expiry, _)| *expiry).or(self.withdrawn_through);
        next.into_iter().map(|(_, slot)| slot).collect()
    }

    pub fn insert(&mut self, offer: Offer) -> Slot {
        self.escrow_change = self.escrow_change.wrapping_add(offer.escrow(&self.genesis));
        let slot = self.stored.vacant.pop().unwrap_or_else(|| Slot(self.stored.table.push(None)));
        self.index(slot, &offer);
        *self.stored.table.cell(slot.0) = Some(offer);
        self.warm_slot(self.stored.vacant.last().map_or(self.positions(), |next| next.0));
        slot
    }

    fn index(&mut self, slot: Slot, offer: &Offer) {
        self.takers += u32::from(offer.flags.never_rests());
        self.show((offer.market, offer.rank()), 0, offer.shown());
        self.by_id.insert(&offer.key, slot.0);
        self.by_owner.insert(offer.owner, offer.shelved(), slot);
        if !offer.activity().holders.is_empty() {
            self.in_fills.insert((offer.owner, offer.market, slot));
        }
        if offer.expires_at != NEVER && offer.activity().closing.is_none() {
            self.by_expiry.insert((offer.expires_at, offer.receipt), slot);
        }
    }

    /// Changes an offer's activity, and keeps the indexes in step.
    pub fn update<T>(&mut self, slot: Slot, change: impl FnOnce(&mut Offer) -> T) -> T {
        let offer = self.stored.table.cell(slot.0).as_mut().expect("the offer is open");
        let (before, had) = (offer.shown(), offer.remaining());
        let was_in_none = offer.activity().holders.is_empty();
        let result = change(offer);
        match (was_in_none, offer.activity().holders.is_empty()) {
            (true, false) => _ = self.in_fills.insert((offer.owner, offer.market, slot)),
            (false, true) => _ = self.in_fills.remove(&(offer.owner, offer.market, slot)),
            _ => {}
        }
        if offer.remaining() != had {
            let escrow = |lots| {
                money::escrow(&self.genesis, &offer.limit(lots), offer.activity().fee.as_ref())
            };
            self.escrow_change =
                self.escrow_change.wrapping_sub(escrow(had) - escrow(offer.remaining()));
        }
        if offer.activity().closing.is_some() {
            self.by_expiry.remove(&(offer.expires_at, offer.receipt));
        }
        let (level, after) = ((offer.market, offer.rank()), offer.shown());
        self.show(level, before, after);
        result
    }

    /// Follows a change in what an offer adds to the depth.
    fn show(&mut self, (market, rank): (MarketId, u64), before: Lots, after: Lots) {
        if before != after {
            self.touched.insert(market);
            self.depth_mut(market).resize(rank, before, after);
        }
    }

    /// Withdraws an offer for a stop, so that no other stop need visit it for that.
    pub fn stop(&mut self, slot: Slot) {
        let (owner, before) = (self[slot].owner, self[slot].shelved());
        self.by_owner.remove(owner, before, slot);
        self.update(slot, |offer| offer.flags.stop());
        self.by_owner.insert(owner, self[slot].shelved(), slot);
    }

    pub fn remove(&mut self, slot: Slot) -> Offer {
        let offer = self.stored.table.cell(slot.0).take().expect("the offer is open");
        self.escrow_change = self.escrow_change.wrapping_sub(offer.escrow(&self.genesis));
        self.stored.vacant.push(Some(slot));
        self.takers -= u32::from(offer.flags.never_rests());
        self.by_id.remove(&offer.key, slot.0);
        self.by_owner.remove(offer.owner, offer.shelved(), slot);
        if offer.expires_at != NEVER {
            self.by_expiry.remove(&(offer.expires_at, offer.receipt));
        }
        self.show((offer.market, offer.rank()), offer.shown(), 0);
        offer
    }
}

impl std::ops::Index<Slot> for Offers {
    type Output = Offer;

    fn index(&self, slot: Slot) -> &Offer {
        self.get(slot).expect("the offer is open")
    }
}
