//! Decides when each entry takes effect (D10), and what an order holds until then (D12).

use crate::ends::successor;
use crate::order::Order;
use crate::orders::Slot;
use crate::taking::{Halt, Plan, Running};
use crate::ties::Tied;
use crate::waiting::{Need, Subject, Waiter};
use crate::{Book, Event, PATIENCE_MS, VISIT, Wait};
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
    /// When it ceases to wait for what later entries could prolong, once it has found any such thing.
    pub gives_up_at: Option<Millis>,
    /// Whether an earlier end, whose fence let it in, has come to wait for it.
    pub is_awaited: bool,
}

impl Arrival {
    pub fn new(ticket: Ticket, entry: Entry, wait: Wait) -> Arrival {
        Arrival { ticket, entry, wait, fenced_through: 0, gives_up_at: None, is_awaited: false }
    }
}

/// What an order would do if it took effect now, and what it would miss.
#[derive(Default)]
struct Outlook {
    plan: Plan,
    /// The sweeps' picks that it would rather have.
    tied: Vec<Tied>,
    /// A held offer that it cannot pass: all that there is for it, or one that is far better than its price.
    held: Option<Slot>,
    /// An earlier waiter whose held lots it may not pass.
    holder: Option<u64>,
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
        } else {
            self.decide_anew(number);
        }
    }

    fn decide(&mut self, number: u64, mut arrival: Arrival, has_waited: bool) {
        if let Entry::Sweep(sweep) = &arrival.entry {
            return self.try_sweep(number, (&arrival, sweep), has_waited);
        }
        let need = self.need_of(&arrival, number);
        let may_wait = need.is_some()
            || self.ties_of_edited(&arrival).is_some()
            || self.may_be_held_up(&arrival, number);
        let has_turn = has_waited && need.is_none();
        let outlook = may_wait
            .then(|| self.outlook(&arrival, number, has_turn))
            .flatten()
            .unwrap_or_default();
        let Outlook { plan, tied, holder, .. } = &outlook;
        let first = need.or_else(|| self.held_up_by(&arrival, &outlook, number));
        let mut needs = Vec::from_iter(first.or(holder.map(Need::Holder)));
        let edit_until = need.is_none().then(|| self.wait_of_edit(&mut arrival)).flatten();
        if let Some(until) = tied.iter().map(|tied| tied.until).chain(edit_until).min() {
            needs.extend([Need::Sweeps, Need::Time(until)]);
        }
        if needs.is_empty() {
            needs.extend(
                self.wait_for_later_holder(&mut arrival, &outlook, number).into_iter().flatten(),
            );
        }
        // A plain order that held would take as of one moment and rest as of another. That is worth it only
        // while it waits for better lots, which later orders could prolong. Otherwise it only keeps ends waiting.
        let holds = arrival.entry.is_end() || !tied.is_empty() || holder.is_some();
        if needs.is_empty() && plan.halt != Some(Halt::DeadOffers) {
            return self.apply(&arrival, number);
        } else if let Some(new) = arrival.entry.placing() {
            let (ticket, order) = (arrival.ticket, new.party.order);
            self.emit(Event::Waits { ticket, order, is_new: !has_waited, holds });
        }
        // One that has met too many dead offers is due again at once.
        needs.retain(|_| plan.halt != Some(Halt::DeadOffers));
        self.note_hindrances(tied);
        let mut waiter =
            Waiter { subjects: self.subjects_of(&arrival), arrival, holding: Vec::new(), needs };
        if !self.may_never_run(&waiter.arrival, number) {
            self.state.looks += plan.takes.len() * VISIT;
            waiter.subjects.extend(plan.takes.iter().flat_map(|(slot, _)| self.uses(*slot)));
            holds.then(|| self.hold(number, &mut waiter, plan));
        }
        waiter.subjects.extend(tied.iter().flat_map(|tied| self.uses(tied.slot)));
        if self.state.down.is_some() && matches!(waiter.arrival.entry, Entry::Replace(_)) {
            self.state.waiting.owed_holds.insert(number);
        }
        self.state.waiting.insert(number, waiter);
    }

    /// The next replacement from an outage to hold, once the crosses from before its date have been cleared.
    pub(crate) fn next_to_hold(&self) -> Option<u64> {
        let number = *self.state.waiting.owed_holds.first()?;
        let date = self.state.waiting.get(number)?.arrival.entry.placing()?.date;
        let is_behind = self.crossing().is_some()
            || self.first_parked().is_some_and(|first| self.orders[first].since <= date);
        (self.state.down.is_none() && !is_behind).then_some(number)
    }

    /// One whose wait is over runs in its turn instead.
    pub(crate) fn hold_late(&mut self, number: u64) {
        self.state.looks += VISIT;
        self.state.waiting.owed_holds.remove(&number);
        self.state.waiting.note_fence(number, self.state.fence, self.state.numbered);
        let waiter = self.state.waiting.get(number);
        if waiter.is_some_and(|waiter| self.need_of(&waiter.arrival, number).is_some()) {
            self.decide_anew(number);
        }
    }

    fn decide_anew(&mut self, number: u64) {
        if let Some(Waiter { arrival, holding, .. }) = self.state.waiting.remove(number) {
            self.let_go(number, &holding);
            self.decide(number, arrival, true);
        }
    }

    fn apply(&mut self, &Arrival { ticket, ref entry, .. }: &Arrival, number: u64) {
        self.emit(Event::Released(ticket));
        if ticket.side == Side::Buy && entry.placing().is_some() && self.state.down.is_none() {
            self.state.last_bid_at = self.state.now;
        }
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
            Entry::Displace { side, offer, .. } => self.end_passed(ticket, *side, offer),
            Entry::Restore { side, offer, .. } => self.restore_passed(ticket, *side, offer),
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
            Entry::Reduce { lots, .. } => untied < *lots && *lots <= old.picked && *lots < old.size,
            _ => matches!(entry, Entry::Replace(_)),
        };
        picks().map(|tied| tied.until.min(old.expires_at)).max().filter(|_| matters)
    }

    /// An edit is sized once, so it waits to learn whether sweeps' picks of its order come back. Otherwise
    /// any stranger's failing sweep could shrink it. Later sweeps do not prolong that wait.
    fn wait_of_edit(&self, arrival: &mut Arrival) -> Option<Millis> {
        let until = match &arrival.entry {
            Entry::Stop(stop) => self.wait_of_stop((arrival.ticket.side, stop.owner))?,
            _ => self.ties_of_edited(arrival)?,
        };
        let until = until.min(*arrival.gives_up_at.get_or_insert(until));
        (self.state.now < until).then_some(until)
    }

    /// A quick test of whether an order could have to wait for its owner's offers, for held ones, or for
    /// sweeps.
    fn may_be_held_up(&self, arrival: &Arrival, number: u64) -> bool {
        let Some(new) = arrival.entry.placing() else { return false };
        let (side, owner) = (new.limit.side.opposite(), new.party.owner);
        let is_within = |held: Slot| {
            new.named.is_some() || new.limit.side.accepts(new.limit.price, self.orders[held].price)
        };
        self.can_wait(arrival)
            && (self.state.waiting.last_before(Subject::Owner(side, owner), number).is_some()
                || !self.state.ties.is_empty()
                || self.orders.best_held(side).is_some_and(is_within))
    }

    fn can_wait(&self, arrival: &Arrival) -> bool {
        self.state.waiting.has_room() && self.state.down.is_none() || arrival.entry.is_end()
    }

    /// An order waits for the earlier ones that hold an offer which it cannot pass, or which it would set
    /// aside out of their reach.
    ///
    /// An edit, or an order that would pick nothing, also waits for earlier ends of its owner's offers in
    /// its way. Otherwise a maker that moves both quotes past its spread would meet its own old one.
    fn held_up_by(&self, arrival: &Arrival, outlook: &Outlook, number: u64) -> Option<Need> {
        let (Outlook { plan, held, .. }, waiting) = (outlook, &self.state.waiting);
        let own = plan.own.iter().filter(|_| !self.state.has_delay);
        let holds = own.chain(held).flat_map(|slot| waiting.holds_on(*slot));
        let holders = holds.map(|(holder, _)| holder).filter(|holder| *holder < number);
        let awaits_ends = arrival.entry.is_end() || plan.takes.is_empty();
        let own = plan.own.iter().filter(|_| awaits_ends).map(|slot| &self.orders[*slot]);
        let subjects =
            own.flat_map(|offer| [Subject::Uses, Subject::Ends].map(|of| of(offer.side, offer.id)));
        let earlier = subjects.filter_map(|subject| waiting.last_before(subject, number));
        holders.chain(earlier).max().map(Need::Waiter)
    }

    /// A plain order holds nothing, so an edit may come to hold its offer while it waits. And an offer that
    /// is aside stays for the holders that its fence has let in. Others may follow, so this has an end.
    fn wait_for_later_holder(
        &self,
        arrival: &mut Arrival,
        outlook: &Outlook,
        number: u64,
    ) -> Option<[Need; 2]> {
        let (held, last) = match &arrival.entry {
            Entry::Place { .. } => (outlook.held?, u64::MAX),
            Entry::Restore { side, offer, .. } => {
                (self.orders.find(*side, offer)?, arrival.fenced_through)
            }
            _ => return None,
        };
        let waiting = &self.state.waiting;
        let could_ring = |need: &Need| need.waiter().is_some_and(|other| other >= number);
        let is_clear =
            |holder: u64| waiting.get(holder).is_some_and(|it| !it.needs.iter().any(could_ring));
        let (holder, _) =
            waiting.holds_on(held).find(|(holder, _)| *holder <= last && is_clear(*holder))?;
        let until = *arrival.gives_up_at.get_or_insert(self.state.now.saturating_add(PATIENCE_MS));
        (self.state.now < until).then_some([Need::Waiter(holder), Need::Time(until)])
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
        } else if let Entry::Displace { side, offer, .. } = entry {
            return self.is_aside(*side, offer).then_some(Need::Sweeps);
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
        let mut let_in =
            waiting.after(subject, number).take_while(|later| *later <= end.fenced_through);
        let_in.find(|later| {
            waiting.get(*later).is_some_and(|Waiter { arrival, needs, .. }| {
                let takes = arrival.ticket.side != side || matches!(arrival.entry, Entry::Sweep(_));
                takes && !needs.iter().any(is_entry)
            })
        })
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
            Entry::Displace { side, offer, .. } => (Some(Subject::Displaces(*side, *offer)), None),
            Entry::Sweep(_) | Entry::Restore { .. } => (None, None),
        };
        let created = entry.placing().map(|order| Subject::Creates(side, order.party.order));
        subject
            .into_iter()
            .chain(created)
            .chain(owner.map(|owner| Subject::Owner(side, owner)))
            .collect()
    }

    /// A replacement whose old order is waiting to be placed counts with its whole size, and one whose old
    /// order will have gone does nothing. Later orders give way to one that has waited and now `has_turn`.
    fn outlook(&mut self, arrival: &Arrival, number: u64, has_turn: bool) -> Option<Outlook> {
        let Arrival { ticket, entry, .. } = arrival;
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
        let named = new.named.as_slice();
        let mut plan = self.plan(&order, named, None);
        if has_turn && self.state.down.is_none() && self.clear_way((&order, named), &plan, number) {
            plan = self.plan(&order, named, None);
        }
        let is_refused = !self.can_take(&order) && !plan.takes.is_empty();
        // One that could hold nothing meanwhile would lose its turn.
        let can_hold = self.state.down.is_none() && !self.may_never_run(arrival, number);
        let holder = (can_hold && !is_refused)
            .then(|| self.awaited_holder((&order, named), &plan, (number, arrival.is_awaited)))
            .flatten();
        if !self.can_take(&order) || plan.halt == Some(Halt::DeadOffers) {
            (plan.takes, plan.left) = (Vec::new(), order.unpicked());
            return Some(Outlook {
                held: self.held_before(&order, named, &plan),
                holder,
                plan,
                ..Outlook::default()
            });
        }
        let tied = self.awaited_ties(&order, named, &plan, number);
        let held = self.held_before(&order, named, &plan);
        Some(Outlook { plan, tied, held, holder })
    }

    /// A held offer without which an order would end with nothing, or would trade or rest far away.
    fn held_before(&mut self, order: &Order, named: &[ActionId], plan: &Plan) -> Option<Slot> {
        let side = order.side.opposite();
        if self.state.down.is_some() {
            return None;
        } else if let [offer] = named {
            let is_live = |slot: &Slot| !self.is_dead(&self.orders[*slot]);
            return self
                .orders
                .find(side, offer)
                .filter(|slot| plan.takes.is_empty() && is_live(slot));
        }
        let held = self.best_held(side)?;
        let worst = match order.rests() && plan.left > 0 {
            true => order.price,
            false if plan.takes.is_empty() && plan.own.is_empty() && plan.left > 0 => {
                return order.side.accepts(order.price, self.orders[held].price).then_some(held);
            }
            false => self.orders[plan.takes.last()?.0].price,
        };
        order.passes_far(self.orders[held].price, worst).then_some(held)
    }

    /// The subjects of a waiter that holds or wants an offer.
    pub(crate) fn uses(&self, slot: Slot) -> [Subject; 2] {
        let Order { side, id, owner, .. } = self.orders[slot];
        [Subject::Uses(side, id), Subject::Owner(side, owner)]
    }

    fn hold(&mut self, number: u64, waiter: &mut Waiter, plan: &Plan) {
        for &(slot, lots) in &plan.takes {
            self.orders.change(slot, |offer| offer.held += lots);
            self.state.waiting.holds.insert((slot, number), lots);
            waiter.holding.push(slot);
        }
    }

    pub(crate) fn let_go(&mut self, number: u64, slots: &[Slot]) {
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
