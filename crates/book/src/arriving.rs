//! Decides when each entry takes effect (D10), and what an order holds until then (D12).

use crate::ends::successor;
use crate::order::Order;
use crate::orders::Slot;
use crate::taking::{Halt, Plan, Running};
use crate::ties::Tied;
use crate::waiting::{Need, Subject, Waiter};
use crate::{Book, Event, VISIT, Wait};
use harbourline_types::book::{Entry, LEAST_LIFE_TO_HOLD_MS, Placing, Ticket};
use harbourline_types::{Account, ActionId, Lots, Millis, Side};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Arrival {
    pub ticket: Ticket,
    pub entry: Entry,
    pub wait: Wait,
    /// The last arrival before its fence passed, or 0 until then.
    pub fenced_through: u64,
    /// When an edit ceases to wait for the sweeps that have picked its order, once it has found any.
    pub tied_until: Option<Millis>,
}

impl Arrival {
    pub fn new(ticket: Ticket, entry: Entry, wait: Wait) -> Arrival {
        Arrival { ticket, entry, wait, fenced_through: 0, tied_until: None }
    }
}

/// The one order that an end names.
fn target(entry: &Entry) -> Option<ActionId> {
    match entry {
        Entry::End { order, .. } | Entry::Reduce { order, .. } => Some(*order),
        Entry::Replace(replacing) => Some(replacing.old),
        _ => None,
    }
}

impl Book {
    /// Runs an entry that has come, or has it wait.
    pub(crate) fn admit(&mut self, mut arrival: Arrival) {
        self.state.looks += VISIT;
        if self.is_nonsense(&arrival) {
            return self.emit(Event::Done(arrival.ticket));
        }
        let number = self.next_number();
        arrival.fenced_through = if arrival.wait.fence <= self.state.fence { number } else { 0 };
        self.decide(number, arrival, false);
    }

    /// Looks at a waiter one of whose needs has been met.
    pub(crate) fn review(&mut self, number: u64) {
        self.state.looks += VISIT;
        self.state.waiting.note_fence(number, self.state.fence, self.state.numbered);
        let Some(waiter) = self.state.waiting.get(number) else { return };
        if let Some(need) =
            self.need_of(&waiter.arrival, number).filter(|_| waiter.needs.len() == 1)
        {
            self.state.waiting.park(number, need);
        } else if let Some(Waiter { arrival, holding, .. }) = self.state.waiting.remove(number) {
            self.let_go(number, &holding);
            self.decide(number, arrival, true);
        }
    }

    fn decide(&mut self, number: u64, mut arrival: Arrival, has_waited: bool) {
        if let Entry::Sweep(sweep) = &arrival.entry {
            return self.try_sweep(number, (arrival.ticket, sweep), has_waited);
        }
        let need = self.need_of(&arrival, number);
        let may_wait = need.is_some()
            || self.ties_of_edited(&arrival).is_some()
            || self.may_be_held_up(&arrival, number);
        let (plan, tied) =
            may_wait.then(|| self.plan_of(&arrival, number)).flatten().unwrap_or_default();
        let mut needs =
            Vec::from_iter(need.or_else(|| self.held_up_by(&arrival.entry, &plan, number)));
        let edit_until = need.is_none().then(|| self.wait_of_edit(&mut arrival)).flatten();
        if let Some(until) = tied.iter().map(|tied| tied.until).chain(edit_until).min() {
            needs.extend([Need::Sweeps, Need::Time(until)]);
        }
        if needs.is_empty() && plan.halt != Some(Halt::DeadOffers) {
            return self.apply(&arrival, number);
        } else if let Some(order) = arrival.entry.placing() {
            let first = Event::Waits(order.limit.side, order.party.order);
            self.emit(if has_waited { Event::Holds(arrival.ticket) } else { first });
        }
        // One that has met too many dead offers is due again at once.
        needs.retain(|_| plan.halt != Some(Halt::DeadOffers));
        self.note_hindrances(&tied);
        let mut waiter =
            Waiter { subjects: self.subjects_of(&arrival), arrival, holding: Vec::new(), needs };
        if !self.may_never_run(&waiter.arrival, number) {
            self.hold(number, &mut waiter, &plan);
        }
        waiter.subjects.extend(tied.iter().flat_map(|tied| self.uses(tied.slot)));
        self.state.waiting.insert(number, waiter);
    }

    fn apply(&mut self, &Arrival { ticket, ref entry, .. }: &Arrival, number: u64) {
        self.emit(Event::Released(ticket));
        match entry {
            Entry::Place { order, .. } => {
                let (named, order) = (order.named, Order::new(order, number, order.counted));
                self.run(Running { ticket, order, named });
            }
            Entry::End { order, .. } => self.end(ticket, order),
            Entry::Reduce { order, lots, .. } => self.reduce(ticket, order, *lots),
            Entry::Replace(replacing) => self.replace(ticket, replacing, number),
            Entry::Stop(stop) => self.stop(ticket, (stop.owner, stop.scope), number),
            Entry::Revoked { owner, key, .. } => self.revoke(ticket, (*owner, *key), number),
            Entry::Displace { offer, .. } => self.end_passed(ticket, offer),
            Entry::Restore { offer, .. } => self.restore_passed(ticket, offer),
            Entry::Sweep(_) => unreachable!("a sweep is tried instead"),
        }
    }

    /// Whether no sound group would have made the entry.
    fn is_nonsense(&self, Arrival { ticket, entry, .. }: &Arrival) -> bool {
        let is_unsound = |Placing { party, limit, counted, .. }: &Placing| {
            limit.side != ticket.side
                || limit.lots == 0
                || limit.lots.checked_add(*counted).is_none()
                || *counted > 0 && entry.is_end()
                || limit.price == 0
                || self.orders.find(limit.side, &party.order).is_some()
                || self.state.waiting.has(Subject::Creates(limit.side, party.order))
        };
        let is_senders_sweep = matches!(entry, Entry::Sweep(_)) && ticket.side == Side::Buy;
        entry.market() != self.state.market
            || is_senders_sweep
            || entry.placing().is_some_and(is_unsound)
    }

    /// When the last sweep lapses whose picks an edit would count, if they change what it does.
    fn ties_of_edited(&self, Arrival { ticket, entry, .. }: &Arrival) -> Option<Millis> {
        let id = target(entry).filter(|_| !self.state.ties.is_empty())?;
        let old = self
            .orders
            .find(ticket.side, &id)
            .map(|slot| &self.orders[slot])
            .filter(|old| !self.is_dead(old))?;
        let picks = || {
            self.state.ties.on(old).filter(|(sweep, _)| sweep.has_picked()).map(|(_, tied)| tied)
        };
        let untied = old.picked - picks().map(|tied| tied.lots).sum::<Lots>();
        let matters = match entry {
            Entry::Reduce { lots, .. } => untied < *lots && *lots <= old.picked,
            _ => matches!(entry, Entry::Replace(_)),
        };
        picks().map(|tied| tied.until.min(old.expires_at)).max().filter(|_| matters)
    }

    /// An edit is sized once, so it waits to learn whether sweeps' picks of its order come back. Otherwise
    /// any stranger's failing sweep could shrink it. Later sweeps do not prolong that wait.
    fn wait_of_edit(&self, arrival: &mut Arrival) -> Option<Millis> {
        let until = match &arrival.entry {
            Entry::Stop(stop) if arrival.ticket.side == Side::Sell => {
                self.wait_of_stop(stop.owner)?
            }
            _ => self.ties_of_edited(arrival)?,
        };
        Some(*arrival.tied_until.get_or_insert(until)).filter(|until| self.state.now < *until)
    }

    /// A quick test of whether an order could have to wait for its owner's offers, or for sweeps.
    fn may_be_held_up(&self, arrival: &Arrival, number: u64) -> bool {
        let has_room = self.state.waiting.has_room() || arrival.entry.is_end();
        arrival.entry.placing().filter(|_| has_room).is_some_and(|order| {
            let own = Subject::Owner(order.limit.side.opposite(), order.party.owner);
            self.state.waiting.last_before(own, number).is_some() || !self.state.ties.is_empty()
        })
    }

    /// An order waits for the earlier entries that concern its owner's offers in its way. Otherwise a
    /// maker that moves both quotes past its spread would meet its own old one, and a self-trade would
    /// be a way to cancel ahead of an order that holds the offer.
    ///
    /// A plain order that would pick waits only for holders. It would take as of one moment and rest as
    /// of another, which only a replacement may.
    fn held_up_by(&self, entry: &Entry, plan: &Plan, number: u64) -> Option<Need> {
        if !entry.is_end() && !plan.takes.is_empty() {
            let holds = plan.own.iter().flat_map(|slot| self.state.waiting.holds_on(*slot));
            return holds
                .map(|(holder, _)| holder)
                .filter(|holder| *holder < number)
                .max()
                .map(Need::Waiter);
        }
        let own = plan.own.iter().map(|slot| &self.orders[*slot]);
        let subjects =
            own.flat_map(|offer| [Subject::Uses, Subject::Ends].map(|of| of(offer.side, offer.id)));
        subjects
            .filter_map(|subject| self.state.waiting.last_before(subject, number))
            .max()
            .map(Need::Waiter)
    }

    /// The first thing that an end or a revocation still has to wait for.
    fn need_of(&self, arrival: &Arrival, number: u64) -> Option<Need> {
        let Arrival { ticket, entry, wait, .. } = arrival;
        if entry.is_end() && wait.fence > self.state.fence {
            return Some(Need::Fence(wait.fence));
        } else if entry.is_end() && wait.until > self.state.now {
            return Some(Need::Time(wait.until));
        } else if target(entry).is_some_and(|id| self.is_aside(ticket.side, &id)) {
            // It waits to learn whether its order is still there (D8).
            return Some(Need::Sweeps);
        } else if self.state.waiting.len() == 0 {
            return None;
        }
        let (side, before) =
            (ticket.side, |subject| self.state.waiting.last_before(subject, number));
        let earlier = match entry {
            Entry::Stop(stop) => before(Subject::Owner(side, stop.owner)),
            Entry::Revoked { owner, .. } => before(Subject::Owner(side, *owner)),
            _ => {
                let id = target(entry)?;
                let stops = self.owner_of(side, &id).map(|owner| Subject::Stops(side, owner));
                let subjects =
                    [Subject::Uses, Subject::Ends, Subject::Creates].map(|of| of(side, id));
                subjects.into_iter().chain(stops).filter_map(before).max()
            }
        };
        earlier.or_else(|| self.let_in_by_fence(arrival, number)).map(Need::Waiter)
    }

    /// Whether it could well end before it runs, by its expiry or by an earlier stop.
    fn may_never_run(&self, Arrival { ticket, entry, .. }: &Arrival, number: u64) -> bool {
        entry.placing().is_some_and(|new| {
            let stops = Subject::Stops(ticket.side, new.party.owner);
            let life = Order::new(new, number, 0).expires_at.saturating_sub(self.state.now);
            life < LEAST_LIFE_TO_HOLD_MS
                || entry.is_end() && self.state.waiting.last_before(stops, number).is_some()
        })
    }

    /// An order that arrives before an end's fence has passed may have been read before that end was sent.
    /// So the end waits for it too, if it holds or wants the offer, and waits for no entry itself.
    fn let_in_by_fence(&self, end: &Arrival, number: u64) -> Option<u64> {
        let (side, waiting) = (end.ticket.side, &self.state.waiting);
        let subject = match &end.entry {
            Entry::Stop(stop) => Subject::Owner(side, stop.owner),
            entry => Subject::Uses(side, target(entry)?),
        };
        let is_entry = |need: &Need| matches!(*need, Need::Waiter(other) if other == number || waiting.get(other).is_some());
        waiting.after(subject, number).take_while(|later| *later <= end.fenced_through).find(
            |later| {
                waiting.get(*later).is_some_and(|Waiter { arrival, needs, .. }| {
                    let takes =
                        arrival.ticket.side != side || matches!(arrival.entry, Entry::Sweep(_));
                    takes && !needs.iter().any(is_entry)
                })
            },
        )
    }

    /// Of an order that is in the book, or waits to be placed.
    fn owner_of(&self, side: Side, id: &ActionId) -> Option<Account> {
        let waiting = &self.state.waiting;
        let to_come = || {
            let creator =
                waiting.get(waiting.last_before(Subject::Creates(side, *id), u64::MAX)?)?;
            Some(creator.arrival.entry.placing()?.party.owner)
        };
        self.orders.find(side, id).map(|slot| self.orders[slot].owner).or_else(to_come)
    }

    fn subjects_of(&self, Arrival { ticket, entry, .. }: &Arrival) -> Vec<Subject> {
        let side = ticket.side;
        let (subject, owner) = match entry {
            Entry::Place { order, .. } => (None, Some(order.party.owner)),
            Entry::End { order, .. } => {
                (Some(Subject::Ends(side, *order)), self.owner_of(side, order))
            }
            Entry::Reduce { order, .. } => {
                (Some(Subject::Uses(side, *order)), self.owner_of(side, order))
            }
            Entry::Replace(new) => {
                (Some(Subject::Ends(side, new.old)), Some(new.order.party.owner))
            }
            Entry::Stop(stop) => (Some(Subject::Stops(side, stop.owner)), Some(stop.owner)),
            Entry::Revoked { owner, .. } => (None, Some(*owner)),
            Entry::Sweep(_) | Entry::Displace { .. } | Entry::Restore { .. } => (None, None),
        };
        let created = entry.placing().map(|order| Subject::Creates(side, order.party.order));
        subject
            .into_iter()
            .chain(created)
            .chain(owner.map(|owner| Subject::Owner(side, owner)))
            .collect()
    }

    /// What an entry would do if it took effect now, and the sweeps' picks that it would rather have. A replacement whose old order is waiting to be
    /// placed counts with its whole size, and one whose old order will have gone does nothing.
    fn plan_of(
        &mut self,
        Arrival { ticket, entry, .. }: &Arrival,
        number: u64,
    ) -> Option<(Plan, Vec<Tied>)> {
        let new = entry.placing()?;
        let follows = |subject| self.state.waiting.last_before(subject, number).is_some();
        let order = match entry {
            Entry::Replace(replacing) if follows(Subject::Ends(ticket.side, replacing.old)) => None,
            Entry::Replace(replacing) if !follows(Subject::Creates(ticket.side, replacing.old)) => {
                let old =
                    self.orders.find(ticket.side, &replacing.old).map(|slot| &self.orders[slot]);
                let old = old.filter(|old| {
                    old.owner == new.party.owner && !self.is_dead(old) && !old.is_aside
                });
                old.and_then(|old| successor(old, replacing, number).ok())
            }
            _ => Some(Order::new(new, number, new.counted)),
        };
        let order = order.filter(|order| !self.is_dead(order))?;
        let plan = self.plan(&order, new.named.as_slice(), None);
        if !self.can_take(&order) || plan.halt == Some(Halt::DeadOffers) {
            return Some((Plan { takes: Vec::new(), ..plan }, Vec::new()));
        }
        let tied = self.awaited_ties(&order, new.named.as_slice(), &plan, number);
        Some((plan, tied))
    }

    /// The subjects of a waiter that holds or wants an offer.
    pub(crate) fn uses(&self, slot: Slot) -> [Subject; 2] {
        let Order { side, id, owner, .. } = self.orders[slot];
        [Subject::Uses(side, id), Subject::Owner(side, owner)]
    }

    fn hold(&mut self, number: u64, waiter: &mut Waiter, plan: &Plan) {
        self.state.looks += plan.takes.len() * VISIT;
        for &(slot, lots) in &plan.takes {
            self.orders.change(slot, |offer| offer.held += lots);
            self.state.waiting.holds.insert((slot, number), lots);
            waiter.subjects.extend(self.uses(slot));
            waiter.holding.push(slot);
        }
    }

    fn let_go(&mut self, number: u64, slots: &[Slot]) {
        for &slot in slots {
            if let Some(lots) = self.state.waiting.holds.remove(&(slot, number)) {
                let is_dead = self.is_dead(&self.orders[slot]);
                self.orders.change(slot, |offer| {
                    (offer.held, offer.is_withdrawn) = (offer.held - lots, is_dead);
                });
            }
        }
    }

    /// Leaves at most `most` lots of an offer held. The latest holders lose theirs.
    pub(crate) fn trim_holds(&mut self, slot: Slot, most: Lots) {
        while self.orders[slot].held > most {
            let Some((number, lots)) = self.state.waiting.holds_on(slot).next() else { return };
            let cut = lots.min(self.orders[slot].held - most);
            self.orders.change(slot, |offer| offer.held -= cut);
            match lots - cut {
                0 => self.state.waiting.holds.remove(&(slot, number)),
                kept => self.state.waiting.holds.insert((slot, number), kept),
            };
        }
    }
}
