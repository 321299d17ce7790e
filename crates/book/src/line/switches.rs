//! Keeps an order from the offers of a switch that was due when it was escrowed (D13).
//!
//! The stop of an ask's switch is here before any such bid, and only has to join the line ahead of it. That of a
//! bid's switch is a hop away. So its sender warns of it, a later sale that meets those bids waits, and the stop then
//! goes ahead of that sale. One of those bids that would take a later ask waits likewise. Either stop vetoes the orders
//! that it finds waiting.

use super::outlook::Outlook;
use super::{Arrival, Line, Waiter};
use crate::{Book, Event};
use harbourline_types::book::{Entry, Ticket};
use harbourline_types::{Account, Millis, Reason, Side};
use serde::{Deserialize, Serialize};

/// A sound sender has no more than this in all its books.
pub const MOST_WARNINGS: usize = 4_096;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Warning {
    due: Millis,
    /// When sales cease to wait for the sender's word.
    until: Millis,
}

impl Line {
    /// Ends the waits of the asks' switches that were due when the next arrival was escrowed, and says whether there
    /// were any. Another group's clock may be ahead, so they must also have been due here when it came.
    pub(super) fn let_switches_pass(&mut self) -> bool {
        let Some(Arrival::Entry(next)) = self.arrivals.front() else { return false };
        next.entry.buyers_date().is_some_and(|date| self.early.hasten(date.min(next.came_at)))
    }

    /// Whether an order must be planned in full.
    pub(super) fn has_warnings(&self) -> bool {
        !self.warnings.is_empty()
    }

    /// A switch's stop vetoes the orders that it covers and finds in the line, since later offers may come to rest.
    pub(super) fn veto_covered(&mut self, end: &Waiter) {
        let (Entry::Stop(stop), side) = (&end.entry, end.ticket.side) else { return };
        if end.entry.due().is_none() || !self.shadow.has_owner(side, &stop.owner) {
            return;
        }
        for new in self.seen.iter().filter_map(|it| it.entry.placing()) {
            if (new.limit.side, new.party.owner) == (side, stop.owner)
                && stop.scope.covers(new.serial)
            {
                self.vetoes.entry((side, new.party.order)).or_insert(Reason::Stopped);
            }
        }
    }

    /// Has an end join whose wait is over. A switch's stop goes ahead of the sales that it was due for.
    pub(super) fn join_at_once(&mut self, end: Waiter) {
        let due = end.entry.due().filter(|_| end.ticket.side == Side::Buy);
        let late = due.and_then(|due| self.seen.iter().position(|it| it.entry.is_sale_from(due)));
        let Some(place) = late else { return self.unseen.push_back(end) };
        self.seen.insert(place, end);
        self.note_change();
    }
}

impl Book {
    pub(super) fn take_warning(
        &mut self,
        ticket: Ticket,
        owner: Account,
        (due, until): (Option<Millis>, Millis),
    ) {
        let line = &mut self.state.line;
        line.warnings.remove(&owner);
        let due = due.filter(|_| line.warnings.len() < MOST_WARNINGS);
        line.warnings.extend(due.map(|due| (owner, Warning { due, until })));
        line.count -= 1;
        line.note_change();
        self.emit(Event::Released(ticket));
        self.emit(Event::Done(ticket));
    }

    /// Until when an order waits to hear whether the bids that would trade have lapsed.
    pub(super) fn warned_until(&self, waiter: &Waiter, outlook: &Outlook) -> Option<Millis> {
        let line = Some(&self.state.line).filter(|line| line.has_warnings())?;
        let (new, marks) = (waiter.entry.placing()?, outlook.marks.iter());
        let met = marks.map(|(slot, _)| &self.orders[*slot]);
        let mut met = met.filter(|it| it.side != new.limit.side && it.unpicked() > 0);
        if new.limit.side == Side::Sell {
            let warnings = met.filter_map(|bid| line.warnings.get(&bid.owner));
            return warnings.filter(|it| it.due <= new.date).map(|it| it.until).max();
        }
        // Its sender could not refuse a claim's grant. But one that is silent for so long has put the book down (F6).
        let own =
            line.warnings.get(&new.party.owner).filter(|it| met.any(|ask| it.due <= ask.since))?;
        Some(own.until.saturating_add(waiter.came_at.saturating_sub(own.due)))
    }
}
