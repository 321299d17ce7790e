//! The book of format 7, which only history of that format needs. Do not change it to follow a newer rule.
//!
//! Its orders ended the offers of their owners' that they met, and its waiting entries held offers. The rules
//! that it cites are those of 0.7.0, which journal/946 has step by step.

mod matching;
mod offers;
mod sweeps;
mod waits;

use super::{Bid, Bound, Rules, SweptPicks, Wait};
use crate::violation::{Check, fault, require};
use harbourline_types::book::{Ending, Entry, Pick, Picks, Ruling, Sweeping, Ticket};
use harbourline_types::{
    ActionId, CloseCause, FillId, Lots, MarketId, Millis, Reason, Side, Ticks, TimeInForce,
};
use matching::Matching;
use offers::Offer;
use sweeps::Sweeps;
use waits::{Waiter, Waits};

/// An order that expires within this time holds nothing.
const LEAST_LIFE_TO_HOLD_MS: Millis = 4_500;

/// No order passes an offer that is tied or held for a price that is over 5% worse.
fn is_far_from(hidden: Ticks, price: Ticks) -> bool {
    hidden.abs_diff(price) > hidden / 20
}

impl From<&Offer> for Bid {
    fn from(offer: &Offer) -> Bid {
        Bid {
            id: offer.id(),
            number: offer.number,
            may_rest: offer.may_rest(),
            has_picks: offer.picked > 0,
            lots: offer.order.limit.lots,
            expires_at: offer.order.expires_at,
        }
    }
}

#[derive(Default)]
pub struct Book {
    matching: Matching,
    waits: Waits,
    sweeps: Sweeps,
    arrivals: u64,
    /// The newest entry, while what was due before it still runs.
    entering: Option<Waiter>,
    /// The last question that the sender has answered.
    heard: u64,
    /// The last entry to take effect. It does so again for each further fill.
    last: Option<Ticket>,
    /// The asks that have ended for bids that never rest, with those bids' entries, until they are taken away.
    displaced: Vec<(u64, ActionId)>,
    /// A time from before which each offer that was set aside must have had its `Restore`.
    restored_before: Millis,
}

impl Book {
    /// An edit always holds what it would take, and a plain order only while it waits for a sweep or a holder.
    fn wait(&mut self, mut waiter: Waiter, holds: bool, has_waited: bool) -> Check {
        self.cut_holds_of_passed();
        // An edit from an outage holds in its turn among the crosses, though the answer that ended that was its fence.
        let is_down = self.matching.down.is_some();
        let is_owed = is_down && matches!(waiter.entry, Entry::Replace(_));
        let holds_late = std::mem::replace(&mut waiter.is_owed_holds, is_owed) && !is_down;
        let (now, Waiter { entry, wait, .. }) = (self.matching.now, &waiter);
        let is_plain = matches!(entry, Entry::Place { .. });
        let is_delayed = now < wait.delayed_until && !is_plain;
        // It lets go for an earlier order, whose turn has come (D12).
        let gives_way = is_plain
            && has_waited
            && !holds
            && self.waits.oldest().is_some_and(|it| it.arrival < waiter.arrival);
        require!(
            is_delayed || holds_late || gives_way || self.may_wait(&waiter, now),
            Priority,
            "{entry:?} waits for nothing"
        );
        let misses_lots =
            |order: Offer| self.sweeps.are_in_the_way(&order, now) || self.may_await_holder(&order);
        let may_hold = !is_plain || waiter.order().is_some_and(misses_lots);
        require!(may_hold || !holds, Priority, "{entry:?} holds offers for nothing");
        match waiter.entry {
            Entry::Sweep(sweep) => {
                self.sweeps.push(waiter.ticket, *sweep, waiter.wait.delayed_until)
            }
            _ => self.waits.push(waiter, holds || !is_plain, &mut self.matching),
        }
        Ok(())
    }

    /// No move shows that a fence lapses, but a waiter that goes on unanswered does. A lapse comes between
    /// entries, as an answer does. So a `Displace` that has just come is waiting by then (D8).
    fn notice_lapse(&mut self, goes_on: Ticket) -> Check {
        let fence = self.waits.get(goes_on).and_then(|waiter| waiter.wait.fence);
        let has_lapsed = fence.is_some_and(|(question, _)| self.heard < question);
        let displaced = self.entering.as_ref().and_then(Waiter::displaces);
        if has_lapsed && displaced.is_some_and(|(offer, _)| self.matching.is_aside(&offer)) {
            self.come_to_rest()?;
        }
        Ok(())
    }

    fn cut_holds_of_passed(&mut self) {
        for offer in std::mem::take(&mut self.matching.passed) {
            self.waits.cut_holds(offer, &mut self.matching);
        }
    }

    /// Whether the keeper has something to do before it looks at a new entry. It may be late to see the time,
    /// and so that an offer which a sweep has picked has expired.
    fn is_busy(&self) -> bool {
        let is_overdue = |oldest: &Waiter| {
            // An order goes on waiting for a holder, though other offers have come since.
            let may_await_holder =
                !oldest.entry.is_end() && self.waits.has_other_than(oldest.arrival);
            // An end of an offer that has died while it was aside goes on when that is closed.
            let may_await_close = self.waits.has_other_than(oldest.arrival)
                && oldest.entry.target().is_some_and(|id| self.matching.offers.get(&id).is_none());
            self.sweeps.is_empty()
                && !may_await_close
                && oldest.wait.delayed_until == 0
                && !may_await_holder
                && !self.may_wait(oldest, 0)
        };
        self.matching.running().is_some()
            || self.waits.oldest().is_some_and(is_overdue)
            || self.matching.must_uncross()
    }

    /// An offer that is aside must not be left so, out of everyone's reach (D8).
    fn check_restored(&mut self, before: Millis) -> Check {
        if before > self.restored_before {
            self.restored_before = before;
            let left = self.matching.unrestored.iter().filter(|(_, since)| **since < before);
            if let Some(offer) = left.map(|(offer, _)| offer).min() {
                return Err(fault!(StaysFillable, "{offer} is set aside, and left there"));
            }
        }
        Ok(())
    }

    /// Whether anything holds up an entry at `time`: its fence, a sweep, or another entry (D10, D15).
    fn may_wait(&self, waiter: &Waiter, time: Millis) -> bool {
        let Waiter { entry, arrival, wait, .. } = waiter;
        let has_sweeps = !self.sweeps.is_empty();
        let is_needed =
            |id: &ActionId| has_sweeps || self.waits.is_needed_by_another(*id, *arrival);
        let is_hindered = |order: Offer| {
            self.sweeps.are_in_the_way(&order, time)
                || self.matching.offers.is_too_far(&order, order.price())
                || self.may_await_holder(&order)
                || self.matching.offers.best_hidden(&order).is_some()
                    && self.matching.plan(&order).takes.is_empty()
                    && !order.may_rest()
                || order.order.named.as_ref().is_some_and(is_needed)
                || self.matching.plan(&order).own.iter().any(is_needed)
        };
        wait.fence.is_some_and(|(question, _)| self.heard < question)
            || entry.target().is_some_and(|id| self.matching.is_aside(&id))
            || match entry {
                Entry::Place { .. } => {
                    self.matching.down.is_none() && waiter.order().is_some_and(is_hindered)
                }
                Entry::Displace { offer, .. } => self.matching.is_aside(offer),
                Entry::Restore { offer, .. } => is_needed(offer),
                Entry::Stop(stop)
                    if self
                        .matching
                        .offers
                        .of_owner(stop.owner, waiter.ticket.side)
                        .any(|offer| offer.is_aside) =>
                {
                    true
                }
                Entry::End { order, .. } | Entry::Reduce { order, .. } => {
                    is_needed(order) || self.waits.has_stop_before(*arrival)
                }
                _ => has_sweeps || self.waits.has_other_than(*arrival),
            }
    }

    /// An order passes held lots only for others at their price, and a plain order's not even so (D12).
    fn may_await_holder(&self, order: &Offer) -> bool {
        let Some(best) = self.matching.offers.best_hidden(order) else { return false };
        match self.matching.worst_price(order) {
            Some(worst) if worst == best => self.waits.has_order_before(order.arrival),
            worst => worst.is_none_or(|worst| order.side().accepts(worst, best)),
        }
    }

    fn take_effect(&mut self, waiter: Waiter) -> Check {
        self.cut_holds_of_passed();
        self.matching.in_turn = None;
        self.check_turn(&waiter)?;
        let (Ticket { side, number }, book) = (waiter.ticket, &mut self.matching);
        self.last = Some(waiter.ticket);
        if let Some(id) = waiter.order().as_ref().map(Offer::id) {
            require!(book.offers.get(&id).is_none(), AtMostOnce, "{id} enters its book twice");
            if side == Side::Buy && book.down.is_none() {
                book.last_bid_at = book.now;
            }
        }
        match (&waiter.entry, waiter.order()) {
            (Entry::Replace(edit), Some(new)) => book.replace(edit, new),
            (_, Some(order)) => book.place(order),
            (Entry::End { order, .. }, _) => _ = book.end(order, Ending::Entry(number)),
            (Entry::Reduce { order, lots, .. }, _) => {
                book.reduce(order, *lots, number);
                self.waits.cut_holds(*order, book);
            }
            (Entry::Stop(stop), _) => {
                let stopped = book.stop(stop, side, waiter.arrival);
                let passes = stopped.iter().any(|id| self.waits.is_needed(*id, waiter.arrival));
                require!(
                    !passes,
                    Priority,
                    "{stop:?} passes an earlier entry that needs its offers"
                );
            }
            (&Entry::Revoked { owner, key, .. }, _) => {
                book.disown((owner, key), side, waiter.arrival)
            }
            (Entry::Restore { offer, .. }, _) if !self.waits.displaces(*offer) => {
                book.offers.change(offer, |offer| offer.is_aside = false)
            }
            (Entry::Displace { offer, .. } | Entry::Restore { offer, .. }, _) => {
                let is_early = book.is_aside(offer) && !waiter.entry.is_end();
                require!(!is_early, Priority, "{offer} is displaced before its fence");
                if book.offers.get(offer).is_some_and(|offer| offer.was_passed) {
                    let bid = book
                        .end(offer, Ending::Closed(CloseCause::SelfTrade))
                        .and_then(|it| it.passed_by);
                    self.displaced.extend(bid.map(|bid| (bid, *offer)));
                }
            }
            (Entry::Sweep(sweep), _) => {
                self.sweeps.push(waiter.ticket, (**sweep).clone(), waiter.wait.delayed_until);
                self.sweeps.release(waiter.ticket);
            }
            (Entry::Veto { .. } | Entry::Warning { .. }, _) => {
                return Err(fault!(Priority, "format 7 has no such entry"));
            }
            (Entry::Place { .. } | Entry::Replace(_), None) => unreachable!("these have an order"),
        }
        Ok(())
    }

    /// D8, D10.
    fn check_turn(&self, Waiter { entry, arrival, wait, .. }: &Waiter) -> Check {
        if let Some(taker) = self.matching.running() {
            return Err(fault!(Priority, "an entry takes effect while {taker} has more to take"));
        }
        let now = self.matching.now;
        let is_early = now < wait.delayed_until && entry.is_end();
        require!(!is_early, Priority, "{entry:?} comes before its delay is over");
        let is_fenced = |(question, lapses)| self.heard < question && now < lapses;
        require!(!wait.fence.is_some_and(is_fenced), Priority, "{entry:?} comes before its fence");
        let is_needed = |id: &ActionId| self.has(id) && self.waits.is_needed(*id, *arrival);
        let passes = entry.target().as_ref().is_some_and(is_needed);
        require!(!passes, Priority, "{entry:?} passes an earlier entry that needs its offer");
        Ok(())
    }
}

impl Rules for Book {
    fn begin_commit(&mut self, now: Millis, has_delay: bool) {
        self.matching.offers.has_delay = has_delay;
        self.matching.expire(now);
    }

    /// Has the newest entry wait, if it has not taken effect and nothing is due before it.
    fn come_to_rest(&mut self) -> Check {
        if !self.is_busy()
            && let Some(waiter) = self.entering.take()
        {
            self.wait(waiter, false, false)?;
        }
        Ok(())
    }

    /// The newest entry waits, or a waiter's turn has come and it must wait once more.
    fn note_wait(&mut self, ticket: Ticket, holds: bool) -> Check {
        if let Some(waiter) = self.entering.take_if(|newest| newest.ticket == ticket) {
            require!(!self.is_busy(), Priority, "{:?} passes what is due before it", waiter.entry);
            return self.wait(waiter, holds, false);
        }
        self.cut_holds_of_passed();
        self.notice_lapse(ticket)?;
        let waiter = self.waits.take(ticket, &mut self.matching);
        self.wait(
            waiter.ok_or_else(|| fault!(Priority, "{ticket:?} waits, but has not come"))?,
            holds,
            true,
        )
    }

    fn has(&self, order: &ActionId) -> bool {
        self.matching.offers.get(order).is_some_and(|offer| offer.unpicked() > 0)
    }

    /// The rulings on bids since the last call.
    fn take_rulings(&mut self) -> Vec<(Bid, Ruling)> {
        let on_bids = self.matching.rulings.drain(..).filter(|it| it.0.side() == Side::Buy);
        on_bids.map(|(order, ruling)| (Bid::from(&order), ruling)).collect()
    }

    fn set_down(&mut self, why: Option<Reason>) {
        self.matching.down = why;
        self.matching.go_on();
    }

    fn enter(&mut self, ticket: Ticket, entry: Entry, wait: Wait) -> Check {
        require!(self.entering.is_none(), Priority, "{entry:?} passes what is due before it");
        match &entry {
            Entry::Restore { offer, .. } => _ = self.matching.unrestored.remove(offer),
            // The keeper's own entries go through one queue.
            Entry::Place { order, .. } if ticket.side == Side::Sell => {
                self.check_restored(order.date)?
            }
            _ => {}
        }
        self.arrivals += 1;
        self.entering =
            Some(Waiter { ticket, entry, arrival: self.arrivals, wait, is_owed_holds: false });
        Ok(())
    }

    fn release(&mut self, ticket: Ticket) -> Check {
        if let Some(waiter) = self.entering.take_if(|newest| newest.ticket == ticket) {
            require!(!self.is_busy(), Priority, "{:?} passes what is due before it", waiter.entry);
            return self.take_effect(waiter);
        }
        self.notice_lapse(ticket)?;
        match self.waits.take(ticket, &mut self.matching) {
            Some(waiter) => self.take_effect(waiter),
            None if self.sweeps.release(ticket) => {
                self.last = Some(ticket);
                Ok(())
            }
            None if self.last == Some(ticket) => Ok(()),
            None => Err(fault!(Priority, "{ticket:?} takes effect, but has not arrived")),
        }
    }

    fn uncross(&mut self) -> Check {
        self.cut_holds_of_passed();
        let is_due = self.matching.running().is_none() && self.matching.must_uncross();
        require!(is_due, Priority, "the book is uncrossed out of turn");
        self.matching.uncross();
        Ok(())
    }

    /// Makes the next `count` picks, which must have one taker.
    fn pick(&mut self, market: MarketId, count: u16) -> Check<Bound> {
        let mut bound = None;
        for _ in 0..count {
            let next = self.matching.pick();
            let ([taker, maker], pick) =
                next.ok_or_else(|| fault!(Priority, "the book has fewer than {count} picks"))?;
            let (id, side) = (taker.id(), taker.side());
            let picks = Picks { market, taker: id, side, picks: Vec::new() };
            let none =
                Bound { picks, bids: Vec::new(), is_whole: taker.order.tif == TimeInForce::Fok };
            let Bound { picks, bids, .. } = bound.get_or_insert(none);
            require!(picks.taker == id, Priority, "{} takes in the turn of {id}", picks.taker);
            picks.picks.push(pick);
            bids.push(Bid::from(if side == Side::Buy { &taker } else { &maker }));
        }
        bound.ok_or_else(|| fault!(Priority, "a fill has no picks"))
    }

    /// The sweep that has just taken effect has made these picks, and has passed these offers of its owner's.
    fn sweep(&mut self, picks: Vec<(u16, Pick)>, own_offers: Vec<ActionId>) -> Check {
        let ticket = self.last.ok_or_else(|| fault!(Priority, "no sweep has taken effect"))?;
        self.sweeps.pick(ticket, (picks, own_offers), &mut self.matching)
    }

    fn end_sweep(&mut self, ticket: Ticket, has_settled: bool) -> Check<(Sweeping, SweptPicks)> {
        self.sweeps.end(ticket, has_settled, &mut self.matching).map(|it| (it.sweep, it.picks))
    }

    /// The fill of `picks` has ended, and has `settled` so many lots of each.
    fn end_picks(&mut self, picks: &Picks, settled: &[Lots]) {
        for (position, &Pick { maker, lots, .. }) in picks.picks.iter().enumerate() {
            let settled = settled.get(position).copied().unwrap_or(0);
            [picks.taker, maker].iter().for_each(|id| self.matching.end_pick(id, lots, settled));
        }
    }

    fn bar(&mut self, ticket: Ticket) -> Check {
        Err(fault!(Priority, "{ticket:?} is barred under rules that bar nothing"))
    }

    fn hear(&mut self, question: u64, asked_at: Millis) -> Check {
        self.heard = self.heard.max(question);
        self.check_restored(asked_at)
    }

    fn heard(&self) -> u64 {
        self.heard
    }

    fn down(&self) -> Option<Reason> {
        self.matching.down
    }

    fn has_sweep(&self, fill: FillId) -> bool {
        self.sweeps.has(fill)
    }

    fn take_displaced(&mut self) -> Vec<(u64, ActionId)> {
        std::mem::take(&mut self.displaced)
    }
}
