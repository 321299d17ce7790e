//! The orders of one book, by price and then by when they came to rest (D4).
//!
//! An offer is in its side's queue exactly while it has lots that are not picked, unless it is parked.

use crate::Map;
use harbourline_types::book::Placing;
use harbourline_types::{Account, ActionId, Limit, Lots, Millis, Side, Ticks, TimeInForce};
use std::collections::{BTreeMap, BTreeSet};

/// A level and a rank. Lower is better.
pub type Place = (Ticks, u64);

#[derive(Clone, Copy)]
pub struct Offer {
    /// With the most that it may fill by itself.
    pub order: Placing,
    /// What has been picked of it, and the part of that which may yet come back.
    pub picked: Lots,
    pub unsettled: Lots,
    /// What had been picked of the orders that it replaced.
    pub counted: Lots,
    /// Counts the book's entries as they arrive.
    pub arrival: u64,
    /// The number that its paying group gave that entry.
    pub number: u64,
    /// Counts the book's orders as they come to rest.
    pub rank: u64,
    /// The time of that, or its date if the book was down (D16).
    pub since: Millis,
    /// Whether it waits for its turn to take (D16).
    pub is_parked: bool,
    /// The part of `unsettled` that sweeps have picked.
    pub tied: Lots,
}

impl Offer {
    /// Whatever a sender calls a take, it never rests.
    pub fn new(mut order: Placing, arrival: u64, number: u64) -> Offer {
        if order.named.is_some() && order.tif != TimeInForce::Fok {
            order.tif = TimeInForce::Ioc;
        }
        let (picked, unsettled, rank, is_parked, tied) = Default::default();
        let counted = order.counted;
        Offer {
            order,
            picked,
            unsettled,
            counted,
            arrival,
            number,
            rank,
            since: order.date,
            is_parked,
            tied,
        }
    }

    pub fn pick(&mut self, lots: Lots) {
        (self.picked, self.unsettled) = (self.picked + lots, self.unsettled + lots);
    }

    pub fn id(&self) -> ActionId {
        self.order.party.order
    }

    pub fn side(&self) -> Side {
        self.order.limit.side
    }

    pub fn price(&self) -> Ticks {
        self.order.limit.price
    }

    pub fn may_rest(&self) -> bool {
        matches!(self.order.tif, TimeInForce::Gtc | TimeInForce::PostOnly)
    }

    pub fn unpicked(&self) -> Lots {
        self.order.limit.lots.saturating_sub(self.picked)
    }

    pub fn expires_by(&self, time: Millis) -> bool {
        self.order.expires_at.is_some_and(|expiry| expiry <= time)
    }

    pub fn free(&self) -> Lots {
        if self.is_parked { 0 } else { self.unpicked() }
    }

    pub fn is_owners(&self, other: &Offer) -> bool {
        self.order.party.owner == other.order.party.owner
    }

    pub fn crosses(&self, other: &Offer) -> bool {
        self.side() != other.side() && self.side().accepts(self.price(), other.price())
    }

    pub fn place(&self) -> Place {
        let Limit { side, price, .. } = self.order.limit;
        (if side == Side::Buy { !price } else { price }, self.rank)
    }
}

#[derive(Default)]
pub struct Offers {
    all: Map<ActionId, Offer>,
    queues: [BTreeMap<Place, ActionId>; 2],
    /// The prices of those that sweeps have picked.
    tied: [BTreeMap<Place, Ticks>; 2],
    by_owner: Map<(Account, Side), BTreeMap<u64, ActionId>>,
    expiries: BTreeSet<(Millis, ActionId)>,
    /// By their turns.
    parked: BTreeMap<(Millis, u64), ActionId>,
    ranks: u64,
}

impl Offers {
    pub fn get(&self, id: &ActionId) -> Option<&Offer> {
        self.all.get(id)
    }

    pub fn next_rank(&mut self) -> u64 {
        self.ranks += 1;
        self.ranks
    }

    /// Puts an order behind all others at its price, unless it has a rank.
    pub fn rest(&mut self, offer: Offer) {
        let rank = if offer.rank == 0 { self.next_rank() } else { offer.rank };
        let (id, offer) = (offer.id(), Offer { rank, ..offer });
        if offer.free() > 0 {
            self.queues[offer.side() as usize].insert(offer.place(), id);
        }
        let own = self.by_owner.entry((offer.order.party.owner, offer.side())).or_default();
        own.insert(offer.rank, id);
        self.expiries.extend(offer.order.expires_at.map(|time| (time, id)));
        self.all.insert(id, offer);
    }

    pub fn remove(&mut self, id: &ActionId) -> Option<Offer> {
        let offer = self.all.remove(id)?;
        self.queues[offer.side() as usize].remove(&offer.place());
        self.tied[offer.side() as usize].remove(&offer.place());
        self.parked.remove(&(offer.since, offer.rank));
        let key = (offer.order.party.owner, offer.side());
        let own = self.by_owner.get_mut(&key).expect("each offer is listed");
        own.remove(&offer.rank);
        if own.is_empty() {
            self.by_owner.remove(&key);
        }
        if let Some(time) = offer.order.expires_at {
            self.expiries.remove(&(time, *id));
        }
        Some(offer)
    }

    /// Changes an offer, if it is there. One that has settled in full leaves.
    pub fn change(&mut self, id: &ActionId, change: impl FnOnce(&mut Offer)) {
        let Some(offer) = self.all.get_mut(id) else { return };
        change(offer);
        let side = offer.side() as usize;
        match offer.free() {
            0 => self.queues[side].remove(&offer.place()),
            _ => self.queues[side].insert(offer.place(), *id),
        };
        match offer.tied {
            0 => self.tied[side].remove(&offer.place()),
            _ => self.tied[side].insert(offer.place(), offer.price()),
        };
        if offer.unpicked() == 0 && offer.unsettled == 0 {
            self.remove(id);
        }
    }

    pub fn park(&mut self, offer: &Offer) {
        self.parked.insert((offer.since, offer.rank), offer.id());
        self.change(&offer.id(), |offer| offer.is_parked = true);
    }

    pub fn has_parked(&self) -> bool {
        !self.parked.is_empty()
    }

    /// Puts back the earliest.
    pub fn unpark(&mut self) -> Option<ActionId> {
        let (_, id) = self.parked.pop_first()?;
        self.change(&id, |offer| offer.is_parked = false);
        Some(id)
    }

    pub fn best(&self, side: Side) -> Option<&Offer> {
        self.queues[side as usize].values().next().map(|id| &self.all[id])
    }

    /// The best place of lots that a sweep has picked, if `taker` could have had them (D15).
    pub fn best_tied(&self, taker: &Offer) -> Option<Place> {
        let side = taker.side().opposite() as usize;
        let best = match taker.order.named {
            Some(id) => self.get(&id).and_then(|it| self.tied[side].get_key_value(&it.place())),
            None => self.tied[side].first_key_value(),
        };
        best.filter(|(_, price)| taker.side().accepts(taker.price(), **price)).map(|(at, _)| *at)
    }

    /// The offers with free lots that `taker` may trade with, best first.
    pub fn within<'a>(&'a self, taker: &'a Offer) -> impl Iterator<Item = &'a Offer> {
        let (named, side) = (taker.order.named, taker.side().opposite() as usize);
        let queue = self.queues[side].values().take_while(move |_| named.is_none());
        let offers = named.and_then(|id| self.all.get(&id)).into_iter();
        let offers = offers.chain(queue.map(|id| &self.all[id]));
        offers.take_while(|offer| offer.free() > 0 && taker.crosses(offer))
    }

    pub fn of_owner(&self, owner: Account, side: Side) -> impl Iterator<Item = &Offer> {
        let own = self.by_owner.get(&(owner, side));
        own.into_iter().flat_map(BTreeMap::values).map(|id| &self.all[id])
    }

    pub fn first_expired(&self, now: Millis) -> Option<ActionId> {
        self.expiries.first().filter(|(time, _)| *time <= now).map(|(_, id)| *id)
    }
}
