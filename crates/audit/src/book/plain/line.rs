//! The entries that have arrived and have yet to take effect, and the one rule that they must keep (D10).
//!
//! An order's place is that of its arrival. An end's is where its fence and delay passed. No move shows that a fence
//! has lapsed, so one entry counts as ahead of another only where that is sure.

use super::matching::Matching;
use super::offers::Offer;
use crate::Map;
use crate::book::Wait;
use crate::violation::{Check, fault, require};
use harbourline_types::book::{Entry, MOST_WAITING_ORDERS, Ticket};
use harbourline_types::{Account, ActionId, Lots, Millis, Side, Ticks, TimeInForce};
use std::collections::{BTreeMap, BTreeSet};

/// The first so many waiting orders are those that one pick or end is held against.
const MOST_RIVALS: usize = 64;

#[derive(Clone, Copy)]
pub struct Moment {
    /// The last question that the sender had answered.
    pub heard: u64,
    pub time: Millis,
}

pub struct Waiter {
    pub ticket: Ticket,
    pub entry: Entry,
    /// Counts the book's entries.
    arrival: u64,
    pub came: Moment,
    wait: Wait,
    /// For an edit that has had its turn as an order, the offers that it would have taken on arrival.
    wanted: Option<Vec<ActionId>>,
    has_waited: bool,
    /// Whether it is an edit that has kept its turn past its fence and delay, since nothing needed its old offer.
    is_confirmed: bool,
    /// Whether it has waited with no turn.
    pub has_yielded: bool,
    /// Whether it may not take.
    pub is_barred: bool,
}

impl Wait {
    fn is_surely_over(&self, at: Moment) -> bool {
        self.delayed_until <= at.time && self.fence.is_none_or(|(question, _)| question <= at.heard)
    }

    fn is_fenced(&self, at: Moment) -> bool {
        self.fence.is_some_and(|(question, lapses)| at.heard < question && at.time < lapses)
    }
}

impl Waiter {
    /// Its new order, as entered.
    pub fn order(&self) -> Option<Offer> {
        self.entry.placing().map(|order| Offer::new(*order, self.arrival, self.ticket.number))
    }

    /// Of an end that takes effect: whether its fence has had no answer.
    pub fn has_lapsed(&self, heard: u64) -> bool {
        self.wait.fence.is_some_and(|(question, _)| heard < question)
    }

    fn covers(&self, offer: &Offer) -> bool {
        match &self.entry {
            Entry::Stop(stop) => {
                offer.arrival < self.arrival && stop.scope.covers(offer.order.serial)
            }
            entry => entry.target() == Some(offer.id()),
        }
    }

    /// The offers that it would end or change now.
    pub fn ends(&self, book: &Matching) -> Vec<ActionId> {
        let Entry::Stop(stop) = &self.entry else { return Vec::from_iter(self.entry.target()) };
        let own = book.offers.of_owner(stop.owner, self.ticket.side);
        own.filter(|offer| self.covers(offer)).map(Offer::id).collect()
    }

    /// What it would take if it ran now.
    fn takes(&self, book: &Matching) -> Vec<(ActionId, Lots)> {
        let order = match (&self.entry, self.order()) {
            (Entry::Replace(edit), Some(new)) => book.sized(edit, new).ok(),
            (_, order) => order,
        };
        let may_take = |order: &Offer| {
            order.order.tif != TimeInForce::PostOnly
                && !book.has_expired(order)
                && book.down.is_none()
        };
        order.filter(may_take).map(|order| book.plan(&order, None).takes).unwrap_or_default()
    }

    fn owner(&self) -> Option<(Side, Account)> {
        let owner = match &self.entry {
            Entry::Stop(stop) => stop.owner,
            entry => entry.placing()?.party.owner,
        };
        Some((self.ticket.side, owner))
    }
}

#[derive(Default)]
pub struct Line {
    waiters: BTreeMap<u64, Waiter>,
    arrivals: Map<Ticket, u64>,
    arrived: u64,
    /// These list waiters by their arrivals. First, the orders that have their turns, by side and by price.
    orders: BTreeSet<(Side, u64)>,
    by_price: BTreeSet<(Side, Ticks, u64)>,
    ends: BTreeSet<(ActionId, u64)>,
    stops: BTreeSet<((Side, Account), u64)>,
    /// The sender's ends up to this arrival wait for no delay, since it was cut off (D17).
    undelayed_through: u64,
}

fn listed<K: Copy + Ord>(list: &BTreeSet<(K, u64)>, key: K) -> impl Iterator<Item = u64> {
    list.range((key, 0)..=(key, u64::MAX)).map(|(_, arrival)| *arrival)
}

impl Line {
    pub fn is_empty(&self) -> bool {
        self.waiters.is_empty()
    }

    pub fn enter(&mut self, ticket: Ticket, entry: Entry, wait: Wait, came: Moment) {
        self.arrived += 1;
        let (arrival, side) = (self.arrived, ticket.side);
        match &entry {
            Entry::Place { order, .. } => {
                self.orders.insert((side, arrival));
                let may_rest = Offer::new(*order, arrival, 0).may_rest();
                self.by_price.extend(may_rest.then_some((side, order.limit.price, arrival)));
            }
            Entry::Stop(stop) => _ = self.stops.insert(((side, stop.owner), arrival)),
            entry => self.ends.extend(entry.target().map(|order| (order, arrival))),
        }
        if side == Side::Buy && entry.is_end() && wait.delayed_until == 0 {
            self.undelayed_through = arrival;
        }
        let wait = if entry.is_end() { wait } else { Wait::default() };
        let (wanted, has_waited, is_confirmed, is_barred) = Default::default();
        self.arrivals.insert(ticket, arrival);
        self.waiters.insert(
            arrival,
            Waiter {
                ticket,
                entry,
                arrival,
                came,
                wait,
                wanted,
                has_waited,
                is_confirmed,
                has_yielded: false,
                is_barred,
            },
        );
    }

    pub fn take(&mut self, ticket: Ticket) -> Option<Waiter> {
        let waiter = self.waiters.remove(&self.arrivals.remove(&ticket)?)?;
        self.end_turn(&waiter);
        waiter.entry.target().map(|order| self.ends.remove(&(order, waiter.arrival)));
        waiter.owner().map(|owner| self.stops.remove(&(owner, waiter.arrival)));
        Some(waiter)
    }

    fn end_turn(&mut self, &Waiter { ticket, ref entry, arrival, .. }: &Waiter) {
        self.orders.remove(&(ticket.side, arrival));
        entry.placing().map(|new| self.by_price.remove(&(ticket.side, new.limit.price, arrival)));
    }

    /// An order says that it waits, and whether it is ahead of those that arrive later.
    pub fn note_wait(
        &mut self,
        ticket: Ticket,
        has_turn: bool,
        now: Moment,
        book: &Matching,
    ) -> Check {
        let waiter = self.arrivals.get(&ticket).and_then(|arrival| self.waiters.remove(arrival));
        let found = waiter.and_then(|waiter| Some((waiter.order()?, waiter)));
        let (order, mut waiter) = found
            .ok_or_else(|| fault!(Priority, "{ticket:?} waits, but no such order has come"))?;
        let is_first = !std::mem::replace(&mut waiter.has_waited, true);
        let (is_edit, entry, owner) = (waiter.entry.is_end(), &waiter.entry, waiter.owner());
        let is_post_only = order.order.tif == TimeInForce::PostOnly;
        let first = book.offers.within(&order).next();
        let may_yield = first.is_some_and(|it| it.is_owners(&order) || is_post_only);
        if has_turn && is_edit && self.orders.contains(&(ticket.side, waiter.arrival)) {
            self.check_wait(&waiter, now)?;
            self.check_spares(
                &waiter,
                |it| it.arrival > waiter.arrival && self.is_let_in(it, &waiter),
                book,
            )?;
            waiter.is_confirmed = true;
        } else if has_turn {
            let has_cause = is_edit || !self.is_empty() || book.offers.best_tied(&order).is_some();
            require!(is_first && has_cause, Priority, "{entry:?} waits for nothing");
            self.orders.insert((ticket.side, waiter.arrival));
            let takes = is_edit.then(|| waiter.takes(book));
            waiter.wanted = takes.map(|takes| takes.into_iter().map(|(id, _)| id).collect());
        } else {
            let follows_stop = owner.is_some_and(|it| listed(&self.stops, it).next().is_some());
            let has_cause = match is_first {
                true => follows_stop || waiter.takes(book).is_empty(),
                false => !self.is_empty(),
            };
            require!(may_yield || is_edit && has_cause, Priority, "{entry:?} is denied its turn");
            waiter.has_yielded = true;
            self.end_turn(&waiter);
        }
        self.waiters.insert(waiter.arrival, waiter);
        Ok(())
    }

    /// Only an edit that has lost its turn may be kept from taking, or an order that finds the line full (D12, D24).
    pub fn bar(&mut self, ticket: Ticket) -> Check {
        let is_full = self.waiters.len() > MOST_WAITING_ORDERS;
        let waiter = self.arrivals.get(&ticket).and_then(|arrival| self.waiters.get_mut(arrival));
        let has_cause = |waiter: &&mut Waiter| match waiter.entry {
            Entry::Place { .. } => is_full && !waiter.has_waited,
            _ => waiter.wanted.is_some() && !self.orders.contains(&(ticket.side, waiter.arrival)),
        };
        let waiter = waiter.filter(has_cause);
        waiter.ok_or_else(|| fault!(Priority, "{ticket:?} is barred for nothing"))?.is_barred =
            true;
        Ok(())
    }

    fn is_delayed(&self, end: &Waiter, at: Moment) -> bool {
        at.time < end.wait.delayed_until
            && (end.ticket.side == Side::Sell || end.arrival > self.undelayed_through)
    }

    pub fn check_wait(&self, waiter: &Waiter, now: Moment) -> Check {
        let Waiter { entry, wait, .. } = waiter;
        require!(
            !self.is_delayed(waiter, now),
            Priority,
            "{entry:?} comes before its delay is over"
        );
        require!(!wait.is_fenced(now), Priority, "{entry:?} comes before its fence");
        Ok(())
    }

    /// Of the orders on `offer`'s other side that are `ahead`, one that would take more of it than is `left`.
    fn rival(
        &self,
        (offer, left): (&Offer, Lots),
        ahead: impl Fn(&Waiter) -> bool,
        book: &Matching,
    ) -> Option<&Entry> {
        let orders = listed(&self.orders, offer.side().opposite()).map(|it| &self.waiters[&it]);
        let crosses = |it: &&Waiter| it.order().is_some_and(|order| order.crosses(offer));
        let mut rivals = orders.take(MOST_RIVALS).filter(|it| ahead(it)).filter(crosses);
        let rival = rivals.find(|rival| {
            rival.wanted.as_ref().is_none_or(|wanted| wanted.contains(&offer.id()))
                && rival.takes(book).iter().any(|(id, lots)| *id == offer.id() && *lots > left)
        });
        rival.map(|rival| &rival.entry)
    }

    /// An order or a sweep is about to take so many lots of an offer.
    pub fn check_takes(
        &self,
        taker: &Waiter,
        (offer, lots): (&Offer, Lots),
        book: &Matching,
    ) -> Check {
        let (entry, owner) = (&taker.entry, (offer.side(), offer.order.party.owner));
        let ahead = |other: &Waiter| other.arrival < taker.arrival;
        if let Some(rival) = self.rival((offer, offer.free() - lots), ahead, book) {
            return Err(fault!(Priority, "{entry:?} takes what the earlier {rival:?} waits for"));
        }
        let ends = listed(&self.ends, offer.id()).chain(listed(&self.stops, owner));
        let end = ends
            .map(|arrival| &self.waiters[&arrival])
            .find(|end| ahead(end) && end.wait.is_surely_over(taker.came) && end.covers(offer));
        match end.map(|end| &end.entry) {
            Some(end) => Err(fault!(Priority, "{entry:?} takes what the earlier {end:?} ends")),
            None => Ok(()),
        }
    }

    /// Whether an order surely came before an end's fence and delay had passed.
    fn is_let_in(&self, order: &Waiter, end: &Waiter) -> bool {
        self.is_delayed(end, order.came) || end.wait.is_fenced(order.came)
    }

    /// None of the orders that are `ahead` would take an offer that `end` ends.
    fn check_spares(
        &self,
        end: &Waiter,
        ahead: impl Fn(&Waiter) -> bool,
        book: &Matching,
    ) -> Check {
        let ended = if self.orders.is_empty() { Vec::new() } else { end.ends(book) };
        let mut offers = ended.iter().filter_map(|id| book.offers.get(id));
        match (offers.find_map(|offer| self.rival((offer, 0), &ahead, book)), &end.entry) {
            (Some(rival), end) => Err(fault!(
                Priority,
                "{end:?} passes an earlier entry that needs its offer: {rival:?}"
            )),
            (None, _) => Ok(()),
        }
    }

    /// An entry is about to take effect. It ends no offer that an entry ahead of it takes or changes.
    pub fn check_ends(&self, end: &Waiter, book: &Matching) -> Check {
        let ahead =
            |it: &Waiter| it.arrival < end.arrival || !end.is_confirmed && self.is_let_in(it, end);
        self.check_spares(end, ahead, book)?;
        let first = end.entry.target().and_then(|id| listed(&self.ends, id).next());
        let earlier = first.filter(|it| *it < end.arrival).map(|it| &self.waiters[&it].entry);
        require!(earlier.is_none(), Priority, "{:?} passes {earlier:?}", end.entry);
        Ok(())
    }

    /// An order that has just come to rest is behind all that came earlier at its price.
    pub fn check_rests(&self, waiter: &Waiter, book: &Matching) -> Check {
        let rested = waiter.order().filter(|order| book.offers.get(&order.id()).is_some());
        let Some((side, price)) = rested.map(|order| (order.side(), order.price())) else {
            return Ok(());
        };
        let mut earlier = self.by_price.range((side, price, 0)..(side, price, waiter.arrival));
        require!(earlier.next().is_none(), Priority, "{:?} rests ahead of its turn", waiter.entry);
        Ok(())
    }
}
