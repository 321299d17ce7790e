//! Picks for a sweep's legs on one side of the book, all or none (D15).
//!
//! A sweep may have picked in other books, so it waits only for younger ones, and otherwise dies (C5).
//! It changes nothing that its failure would not undo: it passes its owner's offers, which end only
//! if it settles.

use crate::arriving::Arrival;
use crate::fitting::{self, fit};
use crate::order::Order;
use crate::orders::{Slot, place};
use crate::taking::{Halt, MOST_OWN};
use crate::ties::{Stage, Sweep, Tied};
use crate::waiting::{Need, Waiter};
use crate::{Book, Event, PORTION, VISIT, Wait};
use harbourline_types::book::{Ending, Entry, Pick, Sweeping, SweepingLeg, Ticket};
use harbourline_types::{ActionId, CloseCause, Lots, Millis, Reason};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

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

/// What one leg could use, best first.
struct Reach {
    /// As an order of its own.
    leg: Order,
    offers: Vec<Slot>,
    own: Vec<Slot>,
    halt: Option<Halt>,
}

/// The lots that each leg has of each offer, by leg and then best first.
type Shares = Vec<(usize, Slot, Lots)>;

/// Which of an offer's lots to count.
#[derive(Clone, Copy, PartialEq)]
enum Counting {
    /// The free lots that no older sweep waits for.
    Now,
    /// Also those picked by sweeps that this one may wait for.
    AfterWaiting,
    /// All that any sweep or waiting order could give back.
    AtBest,
}

impl Book {
    pub(crate) fn try_sweep(
        &mut self,
        number: u64,
        (ticket, sweep): (Ticket, &Sweeping),
        has_waited: bool,
    ) {
        let waited = self.state.ties.remove(ticket.number).map(|(waited, _)| waited.until);
        let until = waited.unwrap_or(self.state.now.saturating_add(sweep.waits_ms));
        let lots = sweep.legs.iter().map(|leg| leg.lots).fold(0, Lots::saturating_add);
        let reaches = Vec::from_iter(sweep.legs.iter().map(|leg| self.reach(sweep, leg, lots)));
        if reaches.iter().any(|reach| reach.halt == Some(Halt::DeadOffers)) {
            return self.keep_sweep_waiting(
                number,
                (ticket, sweep),
                &Shares::new(),
                (until, vec![]),
            );
        }
        let may_wait = self.state.now < until && self.state.waiting.has_room();
        let now = self.share(sweep, &reaches, Counting::Now);
        let ties = self.ties_passed(sweep, &reaches, now.as_ref());
        // One that is alone is in no ring, so like any order it waits rather than pay more.
        let would_wait = may_wait && (now.is_none() || sweep.is_alone && !ties.is_empty());
        let later =
            would_wait.then(|| self.share(sweep, &reaches, Counting::AfterWaiting)).flatten();
        let swept = match (self.state.down, now, later) {
            (Some(reason), ..) => Swept::Refused(reason),
            (_, _, Some(later)) => {
                self.note_hindrances(&ties);
                let needs = vec![Need::Sweeps, Need::Time(until)];
                self.keep_sweep_waiting(number, (ticket, sweep), &later, (until, needs));
                let waits = Event::Swept(ticket, Swept::Waits(self.ids_in(&later)));
                return self.state.events.extend((!has_waited).then_some(waits));
            }
            (_, Some(now), _) => self.tie((ticket, sweep), &reaches, &now),
            _ => match self.share(sweep, &reaches, Counting::AtBest) {
                Some(at_best) => Swept::Dies(self.ids_in(&at_best)),
                None => Swept::Refused(self.why_short(sweep, &reaches)),
            },
        };
        self.emit(Event::Released(ticket));
        if !matches!(swept, Swept::Refused(_)) {
            self.note_hindrances(&ties);
        }
        self.emit(Event::Swept(ticket, swept));
    }

    /// As many of the best offers as could cover the `lots` of all the legs, and those that are tied.
    fn reach(&mut self, sweep: &Sweeping, leg: &SweepingLeg, lots: Lots) -> Reach {
        let plan = self.plan(&Order::of_sweep(sweep, leg.price, lots), &leg.named);
        let order = Order::of_sweep(sweep, leg.price, leg.lots);
        let may_take = |slot: &Slot| {
            let offer = &self.orders[*slot];
            order.side.accepts(order.price, offer.price)
                && offer.owner != order.owner
                && !self.is_dead(offer)
        };
        let named = self.named(order.side.opposite(), &leg.named).filter(may_take);
        let tied = self.ties_before((&order, &leg.named), None).map(|(_, tied)| tied.slot);
        let mut offers =
            Vec::from_iter(plan.takes.iter().map(|(slot, _)| *slot).chain(named).chain(tied));
        offers.sort_unstable_by_key(|slot| place(&self.orders[*slot]));
        offers.dedup();
        self.state.looks += offers.len() * VISIT;
        Reach { leg: order, offers, own: plan.own, halt: plan.halt }
    }

    fn share(&self, sweep: &Sweeping, reaches: &[Reach], counting: Counting) -> Option<Shares> {
        let slots =
            BTreeSet::from_iter(reaches.iter().flat_map(|reach| reach.offers.iter().copied()));
        let mut slots = Vec::from_iter(slots);
        slots.sort_unstable_by_key(|slot| place(&self.orders[*slot]));
        let positions = BTreeMap::from_iter(slots.iter().copied().zip(0..));
        let need = |reach: &Reach| fitting::Need {
            lots: reach.leg.size,
            offers: reach.offers.iter().map(|slot| positions[slot]).collect(),
        };
        let sizes =
            slots.iter().map(|slot| self.count(sweep, &self.orders[*slot], counting)).collect();
        let shares = fit(&Vec::from_iter(reaches.iter().map(need)), sizes)?;
        let mut shares =
            Vec::from_iter(shares.into_iter().map(|((at, leg), lots)| (leg, slots[at], lots)));
        shares.sort_by_key(|(leg, ..)| *leg);
        Some(shares)
    }

    fn count(&self, sweep: &Sweeping, offer: &Order, counting: Counting) -> Lots {
        let held = if counting == Counting::AtBest { offer.held } else { 0 };
        let (mut lots, mut awaited) = (offer.free() + held, 0 as Lots);
        for (other, tied) in self.state.ties.on(offer) {
            let is_older = other.age < sweep.age();
            match (counting, other.has_picked()) {
                (Counting::AtBest, true) => lots += tied.lots,
                (Counting::AfterWaiting, true) if sweep.is_alone || !is_older => lots += tied.lots,
                (Counting::Now | Counting::AfterWaiting, false) if is_older => {
                    awaited = awaited.saturating_add(tied.lots);
                }
                _ => {}
            }
        }
        lots.saturating_sub(awaited)
    }

    /// The ties that keep a sweep from better offers than its `shares`, or from any if it has none.
    fn ties_passed(
        &self,
        sweep: &Sweeping,
        reaches: &[Reach],
        shares: Option<&Shares>,
    ) -> Vec<Tied> {
        let mut ties = Vec::new();
        for (leg, reach) in reaches.iter().enumerate() {
            let worst = shares.and_then(|shares| worst_of(shares, leg));
            let passed = self.ties_before((&reach.leg, &sweep.legs[leg].named), worst);
            ties.extend(passed.map(|(_, tied)| tied));
        }
        ties
    }

    fn why_short(&self, sweep: &Sweeping, reaches: &[Reach]) -> Reason {
        let halts = |halt| reaches.iter().any(|reach| reach.halt == Some(halt));
        let has_lots = |slot: Slot| {
            !self.is_dead(&self.orders[slot])
                && self.count(sweep, &self.orders[slot], Counting::AtBest) > 0
        };
        let is_gone = |leg: &SweepingLeg| {
            !leg.named.is_empty() && !self.named(sweep.side.opposite(), &leg.named).any(has_lots)
        };
        if sweep.legs.iter().any(is_gone) {
            Reason::OfferGone
        } else if halts(Halt::OwnOffer) {
            Reason::SelfTrade
        } else if halts(Halt::Portion) {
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
        reaches: &[Reach],
        shares: &Shares,
    ) -> Swept {
        let mut own = BTreeSet::new();
        for (leg, reach) in reaches.iter().enumerate() {
            let worst = worst_of(shares, leg).map(|slot| place(&self.orders[slot]));
            let passed = reach.own.iter().map(|slot| &self.orders[*slot]);
            own.extend(passed.filter(|offer| Some(place(offer)) < worst).map(|offer| offer.id));
        }
        if shares.len() > PORTION || own.len() > MOST_OWN {
            return Swept::Refused(Reason::TooManyOffers);
        }
        let own = Vec::from_iter(own);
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
        (ticket, sweep): (Ticket, &Sweeping),
        wanted: &Shares,
        (until, needs): (Millis, Vec<Need>),
    ) {
        let waiting =
            Sweep { age: sweep.age(), stage: Stage::Waits, number, until, places: Vec::new() };
        self.file_sweep(ticket, waiting, wanted);
        let arrival =
            Arrival { ticket, entry: Entry::Sweep(sweep.clone().into()), wait: Wait::default() };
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

fn worst_of(shares: &Shares, leg: usize) -> Option<Slot> {
    shares.iter().rfind(|(of, ..)| *of == leg).map(|(_, slot, _)| *slot)
}
