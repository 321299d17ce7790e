//! The entries that have arrived and have yet to take effect, and what they hold (D10, D12, D15).
//!
//! An offer's held lots are the sum of what is listed here for it.

use super::LEAST_LIFE_TO_HOLD_MS;
use super::matching::Matching;
use super::offers::Offer;
use crate::Map;
use crate::book::Wait;
use harbourline_types::book::{Entry, Ticket};
use harbourline_types::{ActionId, Lots, TimeInForce};
use std::collections::{BTreeMap, BTreeSet};

pub struct Waiter {
    pub ticket: Ticket,
    pub entry: Entry,
    /// Counts the book's entries.
    pub arrival: u64,
    pub wait: Wait,
    /// Whether it last began to wait while the book was down, and so holds nothing yet (D12).
    pub is_owed_holds: bool,
}

impl Waiter {
    /// Its new order, as entered.
    pub fn order(&self) -> Option<Offer> {
        self.entry.placing().map(|order| Offer::new(*order, self.arrival, self.ticket.number))
    }

    pub fn displaces(&self) -> Option<(ActionId, u64)> {
        let Entry::Displace { offer, .. } = self.entry else { return None };
        Some((offer, self.arrival))
    }

    fn needs(&self) -> impl Iterator<Item = (ActionId, Need)> {
        let need =
            if matches!(self.entry, Entry::Reduce { .. }) { Need::Reduces } else { Need::Ends };
        let new = self.entry.placing().map(|order| (order.party.order, Need::Creates));
        self.entry.target().map(|old| (old, need)).into_iter().chain(new)
    }
}

/// What a waiter has to do with an order.
#[derive(Clone, Copy, PartialEq)]
enum Need {
    Creates,
    Reduces,
    Ends,
    Holds(Lots),
}

#[derive(Default)]
pub struct Waits {
    /// Each with the offers that it holds.
    by_arrival: BTreeMap<u64, (Waiter, Vec<ActionId>)>,
    arrivals: Map<Ticket, u64>,
    needs: BTreeMap<(ActionId, u64), Need>,
    stops: BTreeSet<u64>,
    /// The offers that waiting entries of the sender's let end.
    displaced: BTreeSet<(ActionId, u64)>,
}

impl Waits {
    /// It wants the offers that it would take now, and may also hold them.
    pub fn push(&mut self, waiter: Waiter, holds: bool, book: &mut Matching) {
        let can_take = |order: &Offer| {
            order.order.tif != TimeInForce::PostOnly
                && book.down.is_none()
                && !order.expires_by(book.now.saturating_add(LEAST_LIFE_TO_HOLD_MS - 1))
                && !self.follows_stop(&waiter, order)
        };
        let order = self.as_it_would_run(&waiter, book).filter(can_take);
        let takes = order.map(|order| book.plan(&order).takes).unwrap_or_default();
        for &(id, lots) in &takes {
            let lots = if holds { lots } else { 0 };
            book.offers.change(&id, |offer| offer.held += lots);
            self.needs.insert((id, waiter.arrival), Need::Holds(lots));
        }
        self.needs.extend(waiter.needs().map(|(id, need)| ((id, waiter.arrival), need)));
        self.stops.extend(matches!(waiter.entry, Entry::Stop(_)).then_some(waiter.arrival));
        self.displaced.extend(waiter.displaces());
        self.arrivals.insert(waiter.ticket, waiter.arrival);
        self.by_arrival
            .insert(waiter.arrival, (waiter, takes.into_iter().map(|it| it.0).collect()));
    }

    /// Whether it is a replacement that an earlier stop of its owner's may leave with nothing to replace.
    fn follows_stop(&self, waiter: &Waiter, order: &Offer) -> bool {
        let is_owners = |arrival: &u64| {
            let (Waiter { ticket, entry, .. }, _) = &self.by_arrival[arrival];
            matches!(entry, Entry::Stop(stop) if (ticket.side, stop.owner) == (order.side(), order.order.party.owner))
        };
        waiter.entry.is_end() && self.stops.range(..waiter.arrival).any(is_owners)
    }

    fn as_it_would_run(&self, waiter: &Waiter, book: &Matching) -> Option<Offer> {
        let (Entry::Replace(edit), Some(new)) = (&waiter.entry, waiter.order()) else {
            return waiter.order();
        };
        let is_needed = |so: Need| self.earlier(edit.old, waiter.arrival).any(|need| need == so);
        if is_needed(Need::Ends) {
            None
        } else if is_needed(Need::Creates) {
            Some(new)
        } else {
            book.sized(edit, new).ok().filter(|_| !book.is_aside(&edit.old))
        }
    }

    /// Lets go of what it holds.
    pub fn take(&mut self, ticket: Ticket, book: &mut Matching) -> Option<Waiter> {
        let (waiter, holds) = self.by_arrival.remove(&self.arrivals.remove(&ticket)?)?;
        self.stops.remove(&waiter.arrival);
        waiter.displaces().map(|key| self.displaced.remove(&key));
        for id in holds.into_iter().chain(waiter.needs().map(|(id, _)| id)) {
            if let Some(Need::Holds(lots)) = self.needs.remove(&(id, waiter.arrival)) {
                book.offers.change(&id, |offer| offer.held -= lots);
            }
        }
        Some(waiter)
    }

    /// After a reduction, or once it is aside, the latest holders lose what is no longer there.
    pub fn cut_holds(&mut self, id: ActionId, book: &mut Matching) {
        let is_hidden = book.offers.get(&id).is_some_and(|offer| offer.is_aside && !offer.stays);
        book.offers.change(&id, |offer| {
            for (_, need) in self.needs.range_mut((id, 0)..=(id, u64::MAX)).rev() {
                if let Need::Holds(lots) = need {
                    let cut = offer
                        .held
                        .saturating_sub(if is_hidden { 0 } else { offer.unpicked() })
                        .min(*lots);
                    (*lots, offer.held) = (*lots - cut, offer.held - cut);
                }
            }
        });
    }

    pub fn displaces(&self, offer: ActionId) -> bool {
        self.displaced.range((offer, 0)..=(offer, u64::MAX)).next().is_some()
    }

    pub fn get(&self, ticket: Ticket) -> Option<&Waiter> {
        self.by_arrival.get(self.arrivals.get(&ticket)?).map(|(waiter, _)| waiter)
    }

    pub fn oldest(&self) -> Option<&Waiter> {
        self.by_arrival.values().next().map(|(waiter, _)| waiter)
    }

    pub fn has_other_than(&self, arrival: u64) -> bool {
        self.by_arrival.keys().any(|other| *other != arrival)
    }

    pub fn has_order_before(&self, arrival: u64) -> bool {
        let mut earlier = self.by_arrival.range(..arrival).rev();
        earlier.any(|(_, (waiter, _))| matches!(waiter.entry, Entry::Place { .. }))
    }

    pub fn has_stop_before(&self, arrival: u64) -> bool {
        self.stops.first().is_some_and(|first| *first < arrival)
    }

    pub fn is_needed_by_another(&self, order: ActionId, arrival: u64) -> bool {
        self.needs.range((order, 0)..=(order, u64::MAX)).any(|((_, by), _)| *by != arrival)
    }

    fn earlier(&self, order: ActionId, arrival: u64) -> impl Iterator<Item = Need> {
        self.needs.range((order, 0)..(order, arrival)).map(|(_, need)| *need)
    }

    /// Whether a waiter from before `arrival` holds, ends, reduces or creates `order`.
    pub fn is_needed(&self, order: ActionId, arrival: u64) -> bool {
        self.earlier(order, arrival).any(|need| need != Need::Holds(0))
    }
}
