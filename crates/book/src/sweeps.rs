//! Picks for a sweep's legs on one side of the book, all or none (D15).
//!
//! A sweep may have picked in other books, so it waits only for younger ones, and otherwise dies (C5).
//! It goes past no lots that are marked or tied, and changes nothing that its failure would not undo.

use crate::orders::{Place, Slot, place};
use crate::reach::{Counting, Reach, Shares};
use crate::{Book, Event, PORTION, VISIT};
use harbourline_types::book::{Pick, Sweeping, SweepingLeg, Ticket};
use harbourline_types::{ActionId, Lots, Millis, Reason, Side};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// What has become of a sweep's legs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Swept {
    /// The picks with their legs' positions, by leg.
    Picked(Vec<(u16, Pick)>),
    /// It wants these offers, and no older sweep is in its way. This is said once, and one of the
    /// others follows.
    Waits(Vec<ActionId>),
    /// It would fill from these offers if rivals failed, but may wait no longer, or not for them.
    Dies(Vec<ActionId>),
    Refused(Reason),
}

pub enum Tried {
    Done,
    /// For these lots, and until then.
    Waits(Vec<(Slot, Lots)>, Millis),
    GoesBack,
}

impl Book {
    /// If it has `marked` some offers for itself, it picks no others from its place.
    pub(crate) fn try_sweep(
        &mut self,
        (ticket, sweep): (Ticket, &Sweeping),
        has_room: bool,
        marked: &[(Side, Place)],
    ) -> Tried {
        let waited = self.state.ties.waits_until(ticket);
        self.state.ties.remove(ticket);
        let until = waited.unwrap_or(self.state.now.saturating_add(sweep.waits_ms));
        let may_wait = has_room && self.state.now < until;
        let reach = self.reach(sweep);
        let now = self.share(sweep, &reach, Counting::Now);
        let ties = if now.is_none() { self.ties_met(&reach) } else { Vec::new() };
        let would_wait = may_wait && now.is_none();
        let later = would_wait.then(|| self.share(sweep, &reach, Counting::AfterWaiting)).flatten();
        let swept = match (self.state.down, now, later) {
            (Some(reason), ..) => Swept::Refused(reason),
            (_, _, Some(later)) => {
                self.note_hindrances(&ties);
                self.state.ties.insert((ticket, sweep), until, std::iter::empty());
                let waits = Event::Swept(ticket, Swept::Waits(self.ids_in(&later)));
                self.state.events.extend(waited.is_none().then_some(waits));
                return Tried::Waits(reach.marks(sweep, &later), until);
            }
            (_, Some(now), _) if !marked.is_empty() && !self.are_among(&now, marked) => {
                self.state.ties.insert((ticket, sweep), until, std::iter::empty());
                return Tried::GoesBack;
            }
            (_, Some(now), _) => self.tie((ticket, sweep), &now),
            _ => match self.share(sweep, &reach, Counting::AtBest) {
                Some(at_best) => Swept::Dies(self.ids_in(&at_best)),
                None => Swept::Refused(self.why_short(sweep, &reach)),
            },
        };
        self.emit(Event::Released(ticket));
        if !matches!(swept, Swept::Refused(_)) {
            self.note_hindrances(&ties);
        }
        self.emit(Event::Swept(ticket, swept));
        Tried::Done
    }

    fn are_among(&self, shares: &Shares, marked: &[(Side, Place)]) -> bool {
        let marked = BTreeSet::from_iter(marked.iter().map(|(_, place)| *place));
        shares.iter().all(|(_, slot, _)| marked.contains(&place(&self.orders[*slot])))
    }

    fn why_short(&self, sweep: &Sweeping, reach: &Reach) -> Reason {
        let has_lots = |slot: Slot| {
            !self.is_dead(&self.orders[slot])
                && self.count((sweep, reach), slot, Counting::AtBest) > 0
        };
        let is_gone = |leg: &SweepingLeg| {
            !leg.named.is_empty() && !self.named(sweep.side.opposite(), &leg.named).any(has_lots)
        };
        if sweep.legs.iter().any(is_gone) {
            Reason::OfferGone
        } else if reach.is_barred() {
            Reason::SelfTrade
        } else if reach.is_cut_short() {
            Reason::TooManyOffers
        } else {
            Reason::NotEnoughOffered
        }
    }

    fn ids_in(&self, shares: &Shares) -> Vec<ActionId> {
        shares.iter().map(|(_, slot, _)| self.orders[*slot].id).collect()
    }

    fn tie(&mut self, (ticket, sweep): (Ticket, &Sweeping), shares: &Shares) -> Swept {
        if shares.len() > PORTION {
            return Swept::Refused(Reason::TooManyOffers);
        }
        let until = self.state.now.saturating_add(sweep.awaited_ms);
        let picks = shares.iter().map(|&(_, slot, lots)| (slot, &self.orders[slot], lots));
        self.state.ties.insert((ticket, sweep), until, picks);
        let pick = |&(leg, slot, lots): &(usize, _, _)| {
            (sweep.legs[leg].position, self.pick_offer(slot, lots))
        };
        Swept::Picked(shares.iter().map(pick).collect())
    }

    pub(crate) fn end_sweep(&mut self, ticket: Ticket, has_settled: bool) {
        self.state.line.forget_sweep(ticket);
        self.state.line.note_change();
        for (slot, lots) in self.state.ties.remove(ticket) {
            self.state.looks += VISIT;
            self.end_pick_of(slot, (lots, if has_settled { 0 } else { lots }));
        }
    }
}
