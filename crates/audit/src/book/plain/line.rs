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
use harbourline_types::{Account, ActionId, Lots, Millis, Reason, Side, Ticks, TimeInForce};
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
    /// Whether it may not take.
    pub is_barred: bool,
    /// Why it places nothing.
    pub veto: Option<Reason>,
    /// For a switch's stop, the first arrival that was escrowed when that was due. It has its place just ahead (D13).
    ahead_of: Option<u64>,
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

    fn is_due_for(&self, order: &Waiter) -> bool {
        self.ahead_of.is_some_and(|first| first <= order.arrival)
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
    /// The stops of asks' switches that have no place yet, by the times that they carry.
    switches: BTreeSet<(Millis, u64)>,
    /// The orders that wait, each with the reasons for which its sender or a switch's stop has vetoed it.
    vetoes: Map<ActionId, Vec<Reason>>,
    /// When the switches of these owners' bids are due.
    warnings: Map<Account, Millis>,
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
            Entry::Veto { order, reason, .. } => {
                self.vetoes.get_mut(order).into_iter().for_each(|all| all.push(*reason));
            }
            entry => self.ends.extend(entry.target().map(|order| (order, arrival))),
        }
        self.vetoes.extend(entry.placing().map(|new| (new.party.order, Vec::new())));
        if let (Entry::Stop(stop), Some(_)) = (&entry, entry.due()) {
            let waiting = self.waiters.values().filter(|it| it.owner() == Some((side, stop.owner)));
            for new in waiting
                .filter_map(|it| it.entry.placing())
                .filter(|it| stop.scope.covers(it.serial))
            {
                self.vetoes.entry(new.party.order).or_default().push(Reason::Stopped);
            }
        }
        self.switches.extend(entry.due().filter(|_| side == Side::Sell).map(|due| (due, arrival)));
        if let Some(date) = entry.buyers_date() {
            for (_, stop) in self.switches.extract_if(..=(date.min(came.time), u64::MAX), |_| true)
            {
                self.waiters.entry(stop).and_modify(|stop| stop.ahead_of = Some(arrival));
            }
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
                is_barred,
                veto: None,
                ahead_of: None,
            },
        );
    }

    pub fn skip_delays(&mut self) {
        self.undelayed_through = self.arrived;
    }

    pub fn take(&mut self, ticket: Ticket) -> Option<Waiter> {
        let waiter = self.waiters.remove(&self.arrivals.remove(&ticket)?)?;
        self.end_turn(&waiter);
        waiter.entry.target().map(|order| self.ends.remove(&(order, waiter.arrival)));
        waiter.owner().map(|owner| self.stops.remove(&(owner, waiter.arrival)));
        waiter.entry.due().map(|due| self.switches.remove(&(due, waiter.arrival)));
        waiter.entry.placing().map(|new| self.vetoes.remove(&new.party.order));
        if let Entry::Warning { owner, due, .. } = waiter.entry {
            self.warnings.remove(&owner);
            self.warnings.extend(due.map(|due| (owner, due)));
        }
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
            let has_cause = is_edit
                || !self.is_empty()
                || book.offers.best_tied(&order).is_some()
                || self.is_warned(entry, &order, book);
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
            self.end_turn(&waiter);
        }
        self.waiters.insert(waiter.arrival, waiter);
        Ok(())
    }

    /// Whether an order crosses an offer, and the switch of the bid may have been due for the ask.
    fn is_warned(&self, entry: &Entry, order: &Offer, book: &Matching) -> bool {
        book.offers.within(order).any(|offer| {
            let bid = if order.side() == Side::Buy { order } else { offer };
            self.warnings.get(&bid.order.party.owner).is_some_and(|due| {
                entry.is_sale_from(*due) || offer.side() == Side::Sell && *due <= offer.since
            })
        })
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

    /// An order is vetoed for a closed market, or on the word of its own group, which could have refused it anyway.
    pub fn veto(&mut self, ticket: Ticket, reason: Reason, down: Option<Reason>) -> Check {
        let waiter = self.arrivals.get(&ticket).and_then(|arrival| self.waiters.get_mut(arrival));
        let has_cause = |waiter: &&mut Waiter| {
            let (Some(new), is_edit) = (waiter.entry.placing(), waiter.entry.is_end()) else {
                return false;
            };
            let is_keepers = ticket.side == Side::Sell
                && matches!(reason, Reason::Stopped | Reason::NotAuthorised);
            is_edit && (is_keepers || down == Some(reason) && reason.closes_market())
                || self.vetoes.get(&new.party.order).is_some_and(|all| all.contains(&reason))
        };
        let waiter = waiter.filter(has_cause);
        waiter.ok_or_else(|| fault!(Priority, "{ticket:?} is vetoed for nothing"))?.veto =
            Some(reason);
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
        let is_fenced = wait.is_fenced(now) && waiter.ahead_of.is_none();
        require!(!is_fenced, Priority, "{entry:?} comes before its fence");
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
        let stops = taker.owner().into_iter().flat_map(|owner| listed(&self.stops, owner));
        let has_fired = stops.map(|arrival| &self.waiters[&arrival]).any(|stop| {
            let covers = || taker.order().is_some_and(|order| stop.covers(&order));
            stop.entry.due().is_some() && stop.arrival < offer.arrival && covers()
        });
        require!(!has_fired, CancelIsFinal, "{entry:?} takes an offer from after its switch");
        let ends = listed(&self.ends, offer.id()).chain(listed(&self.stops, owner));
        let end = ends.map(|arrival| &self.waiters[&arrival]).find(|end| {
            let has_place = end.wait.is_surely_over(taker.came) || end.is_due_for(taker);
            ahead(end) && has_place && end.covers(offer)
        });
        match end.map(|end| &end.entry) {
            Some(end) => Err(fault!(Priority, "{entry:?} takes what the earlier {end:?} ends")),
            None => Ok(()),
        }
    }

    /// Whether an order surely came before an end's fence and delay had passed.
    fn is_let_in(&self, order: &Waiter, end: &Waiter) -> bool {
        (self.is_delayed(end, order.came) || end.wait.is_fenced(order.came))
            && !end.is_due_for(order)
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
        let is_late = |it: &Waiter| end.entry.due().is_some_and(|due| it.entry.is_sale_from(due));
        let ahead = |it: &Waiter| {
            (it.arrival < end.arrival || !end.is_confirmed && self.is_let_in(it, end))
                && !is_late(it)
        };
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
