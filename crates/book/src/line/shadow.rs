//! Says whether an entry could change places with all those ahead of it, with no change to any trade.

use crate::order::Order;
use crate::orders::{Place, place};
use harbourline_types::{Account, ActionId, Side};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// All that an entry may read or change.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Touch {
    /// This side's offers, from the best down to this place.
    pub takes: Option<(Side, Place)>,
    /// The offers that a take names, or that a sweep wants.
    pub wants: Vec<(Side, Place)>,
    /// The offer that it ends or changes.
    pub ends: Option<(Side, Place)>,
    /// The owner whose offers it ends.
    pub stops: Option<(Side, Account)>,
    pub names: Option<Names>,
}

/// What keeps one owner's entries in the order of their arrival.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Names {
    /// Of its arrival.
    pub number: u64,
    pub side: Side,
    /// The order that it ends or changes, and the one that it creates.
    pub orders: [Option<ActionId>; 2],
    pub owner: Option<Account>,
    pub is_end: bool,
    pub is_stop: bool,
}

/// What some entries touch between them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Shadow {
    halves: [Half; 2],
    /// How many of them are plain orders or sweeps.
    pub orders: usize,
    /// Whether any waits for an offer of its owner's to end (D8).
    pub has_yielder: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Half {
    takes: Option<Place>,
    offers: BTreeSet<Place>,
    /// The owners of the offers that are touched, and those whose offers a stop ends.
    makers: BTreeSet<Account>,
    stopped: BTreeSet<Account>,
    /// Whether all of this side counts as touched and marked, since to be exact would cost too much.
    is_blurred: bool,
    /// The looks that it has taken to find all this.
    looks: usize,
    /// Each with the first arrival that has it.
    names: BTreeMap<ActionId, u64>,
    owners: BTreeMap<Account, u64>,
    stops: BTreeMap<Account, u64>,
}

/// A side is blurred once its waiters have taken this many looks in one scan.
const MOST_LOOKS: usize = crate::CALL / 2;

fn note<K: Ord>(firsts: &mut BTreeMap<K, u64>, key: K, number: u64) {
    firsts.entry(key).and_modify(|first| *first = number.min(*first)).or_insert(number);
}

impl Touch {
    pub fn names_only(&self) -> Touch {
        Touch { names: self.names, ..Touch::default() }
    }
}

impl Shadow {
    fn half(&self, side: Side) -> &Half {
        &self.halves[side as usize]
    }

    pub fn add(&mut self, touch: &Touch) {
        if let Some((side, reach)) = touch.takes {
            let takes = &mut self.halves[side as usize].takes;
            *takes = Some(reach).max(*takes);
        }
        for &(side, place) in touch.wants.iter().chain(&touch.ends) {
            self.halves[side as usize].offers.insert(place);
        }
        if let Some((side, owner)) = touch.stops {
            self.halves[side as usize].stopped.insert(owner);
        }
        let Some(Names { number, side, orders, owner, is_stop, .. }) = touch.names else { return };
        let half = &mut self.halves[side as usize];
        orders.into_iter().flatten().for_each(|id| note(&mut half.names, id, number));
        if let Some(owner) = owner {
            note(&mut half.owners, owner, number);
            is_stop.then(|| note(&mut half.stops, owner, number));
        }
    }

    pub fn add_maker(&mut self, offer: &Order) {
        self.halves[offer.side as usize].makers.insert(offer.owner);
    }

    pub fn spend(&mut self, side: Side, looks: usize) {
        let half = &mut self.halves[side as usize];
        half.looks += looks;
        half.is_blurred |= half.looks >= MOST_LOOKS;
    }

    pub fn blur(&mut self, side: Side) {
        self.halves[side as usize].is_blurred = true;
    }

    pub fn is_blurred(&self, side: Side) -> bool {
        self.half(side).is_blurred
    }

    /// Whether no offer of this side is touched.
    pub fn is_clear(&self, side: Side) -> bool {
        let half = self.half(side);
        !half.is_blurred
            && half.takes.is_none()
            && half.offers.is_empty()
            && half.stopped.is_empty()
    }

    /// Whether all of an offer counts as marked, though it has no mark of its own.
    pub fn covers_whole(&self, offer: &Order) -> bool {
        let half = self.half(offer.side);
        half.is_blurred || half.stopped.contains(&offer.owner)
    }

    pub fn reaches(&self, offer: &Order) -> bool {
        Some(place(offer)) <= self.half(offer.side).takes
    }

    pub fn has_owner(&self, side: Side, owner: &Account) -> bool {
        self.half(side).owners.contains_key(owner)
    }

    pub fn names(&self, offer: &Order) -> bool {
        self.half(offer.side).names.contains_key(&offer.id)
    }

    pub fn blocks(&self, touch: &Touch) -> bool {
        let takes = |(side, reach): (Side, Place)| {
            let half = self.half(side);
            half.is_blurred
                || half.takes.is_some()
                || half.offers.first().is_some_and(|best| *best <= reach)
        };
        let uses = |&(side, place): &(Side, Place)| {
            let half = self.half(side);
            half.is_blurred || Some(place) <= half.takes || half.offers.contains(&place)
        };
        let stops =
            |(side, owner)| self.is_blurred(side) || self.half(side).makers.contains(&owner);
        let follows = |names: Names| {
            let half = self.half(names.side);
            let is_earlier = |first: Option<&u64>| first.is_some_and(|first| *first < names.number);
            let owners = if names.is_stop { &half.owners } else { &half.stops };
            names.orders.iter().flatten().any(|id| is_earlier(half.names.get(id)))
                || names.is_end && names.owner.is_some_and(|owner| is_earlier(owners.get(&owner)))
        };
        touch.takes.is_some_and(takes)
            || touch.wants.iter().chain(&touch.ends).any(uses)
            || touch.stops.is_some_and(stops)
            || touch.names.is_some_and(follows)
    }
}
