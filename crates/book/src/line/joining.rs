//! Gives each entry its place in the line (D10, D12).
//!
//! An order joins as it arrives, and an end when its fence and delay have passed. An edit that would take is both.
//! It joins as it arrives. If an entry behind it needs its old offer, it goes to the back and may not take.

use super::shadow::{Shadow, Touch};
use super::{Arrival, Turn, Waiter};
use crate::orders::place;
use crate::{Book, Event, VISIT, Wait};
use harbourline_types::book::{Entry, Placing, Ticket};
use harbourline_types::{ActionId, Reason, Side, TimeInForce};
use std::collections::{BTreeSet, VecDeque};

impl Book {
    /// Has a replacement place nothing when its turn comes. It must be waiting, or be sure to come. This does no work, so
    /// it can be said at any moment, and holds from then on.
    pub fn veto(&mut self, side: Side, order: ActionId, reason: Reason) {
        self.state.line.vetoes.entry((side, order)).or_insert(reason);
    }

    pub(crate) fn arrive(&mut self, ticket: Ticket, entry: &Entry, wait: Wait) {
        if self.is_nonsense(ticket, entry) {
            return self.emit(Event::Done(ticket));
        } else if let Entry::Veto { order, reason, .. } = *entry {
            if self.state.line.creates.contains(&(ticket.side, order)) {
                self.veto(ticket.side, order, reason);
            }
            self.emit(Event::Released(ticket));
            return self.emit(Event::Done(ticket));
        }
        let (number, line) = (self.next_number(), &mut self.state.line);
        line.count += 1;
        line.creates.extend(entry.placing().map(|new| (ticket.side, new.party.order)));
        line.sweeps.extend(matches!(entry, Entry::Sweep(_)).then_some(ticket.number));
        let (came_at, entry, turn) = (self.state.now, entry.clone(), Turn::Kept);
        let (placed_at, has_waited, is_yielding, has_yielded, touch) = Default::default();
        let new = Waiter {
            number,
            came_at,
            ticket,
            entry,
            turn,
            wait,
            is_from_outage: self.state.down.is_some(),
            placed_at,
            has_waited,
            is_yielding,
            has_yielded,
            yields_to: None,
            touch,
        };
        line.arrivals.push_back(Arrival::Entry(new));
    }

    /// Whether no sound group would have made the entry.
    fn is_nonsense(&self, ticket: Ticket, entry: &Entry) -> bool {
        let is_unsound = |Placing { party, limit, counted, .. }: &Placing| {
            let running = self.state.running.as_ref().map(|it| (it.order.side, it.order.id));
            limit.side != ticket.side
                || limit.lots == 0
                || limit.lots.checked_add(*counted).is_none()
                || *counted > 0 && entry.is_end()
                || limit.price == 0
                || self.orders.find(limit.side, &party.order).is_some()
                || self.state.line.creates.contains(&(limit.side, party.order))
                || running == Some((limit.side, party.order))
        };
        let is_senders_sweep = matches!(entry, Entry::Sweep(_)) && ticket.side == Side::Buy;
        entry.market() != self.state.market
            || is_senders_sweep
            || entry.is_obsolete()
            || entry.placing().is_some_and(is_unsound)
    }

    /// Lets the next entry join, once the scan has reached the back of the line.
    pub(super) fn join_next(&mut self) {
        let line = &mut self.state.line;
        if let Some(waiter) = line.early.pop_ripe() {
            line.unseen.push_back(Waiter { placed_at: Some(self.state.now), ..waiter });
        } else if line.early.has_ripe() {
            self.confirm_places();
        } else if line.rising.is_some() {
            self.come_up();
        } else if !line.let_switches_pass() {
            match line.arrivals.pop_front() {
                Some(Arrival::Entry(waiter)) => self.admit(waiter),
                Some(Arrival::Passed(passed)) => line.early.pass(passed),
                None => {}
            }
        }
    }

    fn admit(&mut self, mut waiter: Waiter) {
        self.state.looks += VISIT;
        let wait = waiter.wait;
        let (number, side, now) = (waiter.number, waiter.ticket.side, self.state.now);
        if let Entry::Warning { owner, due, .. } = waiter.entry {
            return self.take_warning(waiter.ticket, owner, (due, wait.until));
        } else if !waiter.entry.is_end() {
            return self.state.line.unseen.push_back(Waiter { placed_at: Some(now), ..waiter });
        } else if !self.keeps_turn(&waiter) {
            waiter.turn = Turn::None;
        }
        let line = &mut self.state.line;
        if let Entry::Stop(stop) = &waiter.entry {
            line.stops.insert((side, stop.owner), (number, stop.scope));
            line.veto_covered(&waiter);
        }
        // A switch's stop may wait less than the ends before it.
        let last = match waiter.entry.due().is_some() && wait.until > 0 {
            true => wait,
            false => std::mem::replace(&mut line.early.last[side as usize], wait),
        };
        if wait.until < last.until && side == Side::Buy {
            // A sender that was cut off waits for no delay, and its ends keep their order (D17).
            line.early.skip_delays(side);
        }
        if !line.early.has_passed(wait) {
            self.note_wait(&mut waiter);
        }
        let line = &mut self.state.line;
        if line.early.has_passed(wait) && !line.early.has_ripe() {
            line.join_at_once(Waiter { placed_at: Some(now), ..waiter });
        } else if waiter.turn == Turn::Kept {
            line.early.insert((number, side), wait, None);
            line.unseen.push_back(waiter);
        } else {
            line.early.insert((number, side), wait, Some(waiter));
        }
    }

    /// Whether an end is an edit that would take. While the book is down, any may come to.
    fn keeps_turn(&mut self, waiter: &Waiter) -> bool {
        let Entry::Replace(edit) = &waiter.entry else { return false };
        let old = self.live(waiter.ticket.side, &edit.old).map(|slot| &self.orders[slot]);
        let is_stopped_first = old.is_some_and(|old| {
            let stop = self.state.line.stops.get(&(old.side, old.owner));
            stop.is_some_and(|(number, scope)| old.entered < *number && scope.covers(old.serial))
        });
        if is_stopped_first || edit.order.tif == TimeInForce::PostOnly {
            return false;
        }
        let outlook = self.outlook(waiter);
        self.state.down.is_some() || outlook.touch.takes.is_some() && !outlook.meets_own
    }

    /// Says, once, that an order does not run as it arrives.
    pub(super) fn note_wait(&mut self, waiter: &mut Waiter) {
        if !waiter.has_waited {
            self.tell_turn(waiter);
        }
    }

    pub(super) fn tell_turn(&mut self, waiter: &mut Waiter) {
        let is_new = !std::mem::replace(&mut waiter.has_waited, true);
        if let Some(new) = waiter.entry.placing() {
            let (ticket, order, has_turn) =
                (waiter.ticket, new.party.order, waiter.turn == Turn::Kept);
            self.emit(Event::Waits { ticket, order, is_new, has_turn });
        }
    }

    /// The entries that have been in the line since they arrived, and whose waits are now over, stay where they are.
    /// But as ends they come after all that arrived meanwhile. So one goes to the back if any of those needs its old
    /// offer, and its owner's later entries for that order follow it.
    fn confirm_places(&mut self) {
        let ripe = self.state.line.early.take_ripe_in_line();
        let mut waiters = std::mem::take(&mut self.state.line.seen);
        let (mut behind, mut moving) = (Shadow::default(), BTreeSet::new());
        for waiter in waiters.iter_mut().rev() {
            let is_awaited = waiter.placed_at.is_none() || waiter.is_yielding;
            if is_awaited && ripe.contains(&waiter.number) {
                waiter.placed_at = Some(self.state.now);
                let side = waiter.ticket.side;
                let old = waiter.entry.target().and_then(|id| self.live(side, &id));
                let ends = old.map(|slot| (side, place(&self.orders[slot])));
                let is_needed = behind.blocks(&Touch { ends, ..waiter.touch.names_only() });
                match std::mem::take(&mut waiter.is_yielding) {
                    true => {}
                    false if is_needed => {
                        moving.insert(waiter.number);
                        self.lose_turn(waiter);
                    }
                    false => self.tell_turn(waiter),
                }
            }
            let takes = waiter.touch.takes.filter(|_| waiter.turn != Turn::Lost);
            behind.add(&Touch { takes, ends: None, stops: None, ..waiter.touch.clone() });
        }
        let (mut moved, mut back) = (Shadow::default(), VecDeque::new());
        for mut waiter in waiters {
            let names = waiter.touch.names_only();
            // A switch's stop may have its place before the edit's wait is over, and keeps that (D13).
            let may_follow = waiter.placed_at.is_some() && waiter.entry.due().is_none();
            if moving.contains(&waiter.number) || may_follow && moved.blocks(&names) {
                self.lose_turn(&mut waiter);
                moved.add(&names);
                back.push_back(waiter);
            } else {
                self.state.line.seen.push_back(waiter);
            }
        }
        // An end that came between two edits has joined behind both.
        back.make_contiguous().sort_by_key(|waiter| waiter.number);
        self.state.line.seen.append(&mut back);
        self.state.line.note_change();
    }

    fn lose_turn(&mut self, waiter: &mut Waiter) {
        if waiter.turn == Turn::Kept {
            waiter.turn = if waiter.touch.takes.is_some() { Turn::Lost } else { Turn::None };
            self.tell_turn(waiter);
        }
    }
}
