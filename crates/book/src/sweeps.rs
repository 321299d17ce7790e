//! Picks for a sweep's legs on one side of the book, all or none (D15).
//!
//! A sweep may have picked in other books, so it waits only for younger ones, and otherwise dies (C5).
//! It changes nothing that its failure would not undo: it passes its owner's offers, which end only
//! if it settles.

use crate::arriving::Arrival;
use crate::orders::Slot;
use crate::reach::{Counting, Reach, Shares};
use crate::taking::{Halt, MOST_OWN};
use crate::ties::{Stage, Sweep};
use crate::waiting::{Need, Waiter};
use crate::{Book, Event, PORTION, VISIT};
use harbourline_types::book::{Ending, Pick, Sweeping, SweepingLeg, Ticket};
use harbourline_types::{ActionId, CloseCause, Millis, Reason};
use serde::{Deserialize, Serialize};

/// What has become of a sweep's legs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Swept {
    /// The picks with their legs' positions, by leg, and the offers of its owner's that it passed.
    Picked(Vec<(u16, Pick)>, Vec<ActionId>),
    /// It wants these offers, and no older sweep is in its way. This is said once, and one of the
    /// others follows.
    Waits(Vec<ActionId>),
    /// It would fill from these offers if rivals failed, but may wait no longer, or not for them.
    Dies(Vec<ActionId>),
    Refused(Reason),
}

impl Book {
    pub(crate) fn try_sweep(
        &mut self,
        number: u64,
        (arrival, sweep): (&Arrival, &Sweeping),
        has_waited: bool,
    ) {
        let ticket = arrival.ticket;
        let waited = self.state.ties.remove(ticket.number).map(|(waited, _)| waited.until);
        let until = waited.unwrap_or(self.state.now.saturating_add(sweep.waits_ms));
        let reach = self.reach(sweep);
        if reach.halts(Halt::DeadOffers) {
            return self.keep_sweep_waiting(number, (arrival, sweep), &vec![], (until, vec![]));
        }
        let may_wait = self.state.now < until && self.state.waiting.has_room();
        let now = self.share(sweep, &reach, Counting::Now);
        let ties = self.ties_passed(&reach, now.as_ref());
        // One that is alone is in no ring, so like any order it waits rather than pay more.
        let would_wait = may_wait && (now.is_none() || sweep.is_alone && !ties.is_empty());
        let later = would_wait.then(|| self.share(sweep, &reach, Counting::AfterWaiting)).flatten();
        // Like any order, it ends its owner's offers no sooner than a cancel could (D8).
        let is_delayed = |shares: &&Shares| {
            arrival.wait.until > self.state.now && !self.own_passed(&reach, shares).is_empty()
        };
        let delayed = now.as_ref().filter(is_delayed).map(|now| (now.clone(), arrival.wait.until));
        let swept = match (self.state.down, now, later.map(|later| (later, until)).or(delayed)) {
            (Some(reason), ..) => Swept::Refused(reason),
            (_, _, Some((later, due))) => {
                self.note_hindrances(&ties);
                let needs = vec![Need::Sweeps, Need::Time(due)];
                self.keep_sweep_waiting(number, (arrival, sweep), &later, (until, needs));
                let waits = Event::Swept(ticket, Swept::Waits(self.ids_in(&later)));
                return self.state.events.extend((!has_waited).then_some(waits));
            }
            (_, Some(now), _) => self.tie((ticket, sweep), &reach, &now),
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
    }

    fn why_short(&self, sweep: &Sweeping, reach: &Reach) -> Reason {
        let has_lots = |slot: Slot| {
            !self.is_dead(&self.orders[slot]) && self.count(sweep, slot, Counting::AtBest) > 0
        };
        let is_gone = |leg: &SweepingLeg| {
            !leg.named.is_empty() && !self.named(sweep.side.opposite(), &leg.named).any(has_lots)
        };
        if sweep.legs.iter().any(is_gone) {
            Reason::OfferGone
        } else if reach.is_barred() {
            Reason::SelfTrade
        } else if reach.halts(Halt::Portion) {
            Reason::TooManyOffers
        } else {
            Reason::NotEnoughOffered
        }
    }

    fn ids_in(&self, shares: &Shares) -> Vec<ActionId> {
        shares.iter().map(|(_, slot, _)| self.orders[*slot].id).collect()
    }

    fn tie(
        &mut self,
        (ticket, sweep): (Ticket, &Sweeping),
        reach: &Reach,
        shares: &Shares,
    ) -> Swept {
        let own = self.own_passed(reach, shares);
        if shares.len() > PORTION || own.len() > MOST_OWN {
            return Swept::Refused(Reason::TooManyOffers);
        }
        let stage =
            Stage::Picked { own: (sweep.side.opposite(), own.clone()), has_hindered: false };
        let (number, until) = (self.next_number(), self.state.now.saturating_add(sweep.awaited_ms));
        self.file_sweep(
            ticket,
            Sweep { age: sweep.age(), stage, number, until, places: Vec::new() },
            shares,
        );
        let pick = |&(leg, slot, lots): &(usize, _, _)| {
            (sweep.legs[leg].position, self.pick_offer(slot, lots))
        };
        Swept::Picked(shares.iter().map(pick).collect(), own)
    }

    fn file_sweep(&mut self, ticket: Ticket, sweep: Sweep, shares: &Shares) {
        let shares = shares.iter().map(|&(_, slot, lots)| (slot, &self.orders[slot], lots));
        self.state.ties.insert((ticket.number, sweep), shares);
    }

    fn keep_sweep_waiting(
        &mut self,
        number: u64,
        (arrival, sweep): (&Arrival, &Sweeping),
        wanted: &Shares,
        (until, needs): (Millis, Vec<Need>),
    ) {
        let waiting =
            Sweep { age: sweep.age(), stage: Stage::Waits, number, until, places: Vec::new() };
        self.file_sweep(arrival.ticket, waiting, wanted);
        let arrival = arrival.clone();
        let subjects = wanted.iter().flat_map(|(_, slot, _)| self.uses(*slot)).collect();
        self.state.waiting.insert(number, Waiter { arrival, subjects, holding: Vec::new(), needs });
    }

    pub(crate) fn end_sweep(&mut self, ticket: Ticket, has_settled: bool) {
        let Some((sweep, lots)) = self.state.ties.remove(ticket.number) else {
            return self.state.arrivals.retain(|arrival| arrival.ticket != ticket);
        };
        let Stage::Picked { own: (side, own), .. } = sweep.stage else {
            self.state.waiting.remove(sweep.number);
            return self.state.waiting.wake_for_sweeps();
        };
        self.state.looks += lots.len() * VISIT;
        for (slot, lots) in lots {
            self.end_pick_of(slot, (lots, if has_settled { 0 } else { lots }));
        }
        for id in own.iter().filter(|_| has_settled) {
            if let Some(slot) = self.find_live(side, id) {
                self.close(slot, Ending::Closed(CloseCause::SelfTrade));
            }
        }
        self.state.waiting.wake_for_sweeps();
    }
}
