//! The orders of one book, by price and then by when they came to rest (D4).
//!
//! An offer is in its side's queue exactly while it has lots that are neither picked nor held.

use super::is_far_from;
use crate::Map;
use harbourline_types::book::Placing;
use harbourline_types::limits::MAX_TRADES;
use harbourline_types::{Account, ActionId, Limit, Lots, Millis, Side, Ticks, TimeInForce};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy)]
pub struct Offer {
    /// With the most that it may fill by itself.
    pub order: Placing,
    /// What has been picked of it, and the part of that which may yet come back.
    pub picked: Lots,
    pub unsettled: Lots,
    /// What waiting orders would take of it (D12).
    pub held: Lots,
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
    /// Whether the key that signed it has been revoked since.
    pub is_disowned: bool,
    /// Whether an order of its owner's has set it aside, now and ever (D8).
    pub is_aside: bool,
    pub was_passed: bool,
    /// Whether any other owner may take it meanwhile.
    pub stays: bool,
    /// The entry of the bid that has passed it, if that never rests.
    pub passed_by: Option<u64>,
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
        let (picked, unsettled, held, rank, is_disowned) = Default::default();
        let (is_aside, was_passed, stays, is_parked, tied) = Default::default();
        let counted = order.counted;
        Offer {
            order,
            picked,
            unsettled,
            held,
            counted,
            arrival,
            number,
            rank,
            since: order.date,
            is_disowned,
            is_aside,
            was_passed,
            stays,
            passed_by: None,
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
        self.may_rest() && self.order.expires_at.is_some_and(|expiry| expiry <= time)
    }

    pub fn free(&self) -> Lots {
        if self.is_parked { 0 } else { self.unpicked().saturating_sub(self.held) }
    }

    pub fn is_owners(&self, other: &Offer) -> bool {
        self.order.party.owner == other.order.party.owner
    }

    pub fn crosses(&self, other: &Offer) -> bool {
        self.side() != other.side() && self.side().accepts(self.price(), other.price())
    }

    /// Lower is better.
    pub fn place(&self) -> (Ticks, u64) {
        let Limit { side, price, .. } = self.order.limit;
        (if side == Side::Buy { !price } else { price }, self.rank)
    }
}

#[derive(Default)]
pub struct Offers {
    all: Map<ActionId, Offer>,
    queues: [BTreeMap<(Ticks, u64), ActionId>; 2],
    /// Those with free lots that are aside, which are in no queue.
    aside: [BTreeMap<(Ticks, u64), ActionId>; 2],
    /// Whether the market has a delay, so that any other owner may take those (D8).
    pub has_delay: bool,
    /// Those that sweeps have picked, or that waiting orders hold.
    hidden: [BTreeMap<(Ticks, u64), Ticks>; 2],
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

    /// Puts an order behind all others at its price.
    pub fn rest(&mut self, offer: Offer) {
        self.ranks += 1;
        let (id, offer) = (offer.id(), Offer { rank: self.ranks, ..offer });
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
        self.aside[offer.side() as usize].remove(&offer.place());
        self.hidden[offer.side() as usize].remove(&offer.place());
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
        for (queues, is_aside) in [(&mut self.queues, false), (&mut self.aside, true)] {
            let queue = &mut queues[offer.side() as usize];
            match offer.free() > 0 && offer.is_aside == is_aside {
                true => queue.insert(offer.place(), *id),
                false => queue.remove(&offer.place()),
            };
        }
        let hidden = &mut self.hidden[offer.side() as usize];
        match offer.tied + offer.held {
            0 => hidden.remove(&offer.place()),
            _ => hidden.insert(offer.place(), offer.price()),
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

    /// The best price of lots that are tied or held, if that is within the limit of `taker`.
    pub fn best_hidden(&self, taker: &Offer) -> Option<Ticks> {
        let best = self.hidden[taker.side().opposite() as usize].values().next();
        best.copied().filter(|best| taker.side().accepts(taker.price(), *best))
    }

    /// Whether `price` is far worse for `taker` than that of an offer which is tied or held (D12, D15).
    pub fn is_too_far(&self, taker: &Offer, price: Ticks) -> bool {
        let best = self.hidden[taker.side().opposite() as usize].values().next();
        let is_far = |best: &Ticks| taker.side().accepts(price, *best) && is_far_from(*best, price);
        taker.order.named.is_none() && best.is_some_and(is_far)
    }

    /// The offers with free lots that `taker` may trade with, best first.
    pub fn within<'a>(&'a self, taker: &'a Offer) -> impl Iterator<Item = &'a Offer> {
        let (named, side) = (taker.order.named, taker.side().opposite() as usize);
        // A sweep's leg has no arrival.
        let is_sweep = taker.arrival == 0;
        let may_meet = move |offer: &&Offer| {
            !offer.is_aside || (is_sweep || offer.stays) && !taker.is_owners(offer)
        };
        let all = |ids: &'a BTreeMap<_, ActionId>| ids.values().map(|id| &self.all[id]);
        let mut passed = 0;
        let aside = all(&self.aside[side]).take_while(move |offer| {
            passed += usize::from(!may_meet(offer));
            (is_sweep || self.has_delay) && passed <= MAX_TRADES
        });
        let (mut aside, mut queue) =
            (aside.filter(may_meet).peekable(), all(&self.queues[side]).peekable());
        let merged = std::iter::from_fn(move || match (aside.peek(), queue.peek()) {
            (Some(one), Some(other)) if other.place() < one.place() => queue.next(),
            _ => aside.next().or_else(|| queue.next()),
        });
        let offers = named.and_then(|id| self.all.get(&id)).filter(may_meet).into_iter();
        let offers = offers.chain(merged.take_while(move |_| named.is_none()));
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
