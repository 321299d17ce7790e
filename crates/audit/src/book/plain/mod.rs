//! A plain book, which runs each entry whole when the keeper says that it took effect.
//!
//! It does not work out when that should have been. [`line`] only checks that no entry ran before its fence and
//! delay, or before an entry ahead of it whose offers it took or ended (D10).

mod line;
mod matching;
mod offers;
mod sweeps;

use super::{Bid, Bound, Rules, SweptPicks, Wait};
use crate::violation::{Check, fault, require};
use harbourline_types::book::{Ending, Entries, Entry, Pick, Picks, Ruling, Sweeping, Ticket};
use harbourline_types::{
    ActionId, CloseCause, FillId, Lots, MarketId, Millis, Reason, Side, TimeInForce,
};
use line::{Line, Moment, Waiter};
use matching::Matching;
use offers::Offer;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Book {
    matching: Matching,
    line: Line,
    /// From their arrivals to their ends.
    sweeps: BTreeMap<Ticket, (Sweeping, SweptPicks)>,
    /// Those of the edits that have come while the book was down (D16).
    ranks: BTreeMap<Ticket, u64>,
    heard: u64,
    /// The last entry to take effect, until a cross is cleared. It does so again for each further fill.
    last: Option<Waiter>,
}

impl From<&Offer> for Bid {
    fn from(offer: &Offer) -> Bid {
        Bid {
            id: offer.id(),
            number: offer.number,
            may_rest: offer.may_rest(),
            has_picks: offer.picked > 0,
            lots: offer.order.limit.lots,
            expires_at: offer.order.expires_at.filter(|_| offer.may_rest()),
        }
    }
}

impl Book {
    fn moment(&self) -> Moment {
        Moment { heard: self.heard, time: self.matching.now }
    }

    fn take_effect(&mut self, waiter: &Waiter) -> Check {
        let (Ticket { side, number }, book) = (waiter.ticket, &mut self.matching);
        book.in_turn = None;
        let only_takes = matches!(waiter.entry, Entry::Sweep(_))
            || waiter.order().is_some_and(|it| !it.may_rest());
        if only_takes && book.down.is_none() {
            book.traded_at = book.now;
        }
        if let Some(order) = waiter.order() {
            let id = order.id();
            require!(book.offers.get(&id).is_none(), AtMostOnce, "{id} enters its book twice");
            if side == Side::Buy && order.may_rest() && book.down.is_none() {
                book.last_bid_at = waiter.came.time.max(book.last_bid_at);
            }
        }
        self.line.check_ends(waiter, book)?;
        match (&waiter.entry, waiter.order()) {
            (Entry::Replace(_), _)
                if waiter.veto.is_none() && book.down.is_some_and(|it| it.closes_market()) =>
            {
                return Err(fault!(Priority, "{:?} runs in a closed market", waiter.entry));
            }
            (Entry::Replace(edit), Some(new)) => {
                let new = match self.ranks.remove(&waiter.ticket).filter(|_| book.down.is_some()) {
                    Some(rank) => Offer { rank, ..new },
                    None => Offer { since: book.now, ..new },
                };
                book.replace(
                    edit,
                    new,
                    (waiter.is_barred, waiter.veto),
                    waiter.has_lapsed(self.heard),
                )
            }
            (_, Some(order)) => {
                let bar = waiter.veto.or(waiter.is_barred.then_some(Reason::Contended));
                book.place(order, bar)
            }
            (Entry::End { order, .. }, _) => book.end(order, Ending::Entry(number)),
            (Entry::Reduce { order, lots, .. }, _) => book.reduce(order, *lots, number),
            (Entry::Stop(_), _) => {
                waiter.ends(book).iter().for_each(|id| _ = book.offers.remove(id));
            }
            _ => {}
        }
        self.line.check_rests(waiter, book)
    }
}

impl Rules for Book {
    fn begin_commit(&mut self, now: Millis, _: bool) {
        self.matching.expire(now);
    }

    fn enter(&mut self, ticket: Ticket, entry: Entry, wait: Wait) -> Check {
        require!(!entry.is_obsolete(), Priority, "{entry:?} is of an earlier format");
        if let Entry::Sweep(sweep) = &entry {
            self.sweeps.insert(ticket, ((**sweep).clone(), Vec::new()));
        } else if matches!(entry, Entry::Replace(_)) && self.matching.down.is_some() {
            self.ranks.insert(ticket, self.matching.offers.next_rank());
        }
        self.line.enter(ticket, entry, wait, self.moment());
        Ok(())
    }

    fn note_wait(&mut self, ticket: Ticket, has_turn: bool) -> Check {
        self.line.note_wait(ticket, has_turn, self.moment(), &self.matching)
    }

    fn bar(&mut self, ticket: Ticket) -> Check {
        self.line.bar(ticket)
    }

    fn veto(&mut self, ticket: Ticket, reason: Reason) -> Check {
        self.line.veto(ticket, reason, self.matching.down)
    }

    fn hear_time(&mut self, time: Millis) -> Check {
        self.matching.expire_by(time);
        Ok(())
    }

    fn release(&mut self, ticket: Ticket) -> Check {
        if self.matching.down.is_none() {
            self.matching.ran_at = self.matching.now;
        }
        let Some(waiter) = self.line.take(ticket) else {
            let goes_on = self.last.as_ref().is_some_and(|last| last.ticket == ticket);
            require!(goes_on, Priority, "{ticket:?} takes effect, but has not arrived");
            return Ok(());
        };
        if let Some(taker) = self.matching.running() {
            return Err(fault!(Priority, "an entry takes effect while {taker} has more to take"));
        }
        let is_crossed = self.matching.must_uncross();
        require!(!is_crossed, Priority, "{:?} passes what is due before it", waiter.entry);
        self.line.check_wait(&waiter, self.moment())?;
        self.take_effect(&waiter)?;
        self.last = Some(waiter);
        Ok(())
    }

    fn uncross(&mut self) -> Check {
        let is_due = self.matching.running().is_none() && self.matching.must_uncross();
        require!(is_due, Priority, "the book is uncrossed out of turn");
        self.last = None;
        self.matching.uncross();
        Ok(())
    }

    fn pick(&mut self, market: MarketId, count: u16) -> Check<Bound> {
        let mut bound = None;
        for _ in 0..count {
            let next = self.matching.next_pick();
            let ([taker, maker], pick) =
                next.ok_or_else(|| fault!(Priority, "the book has fewer than {count} picks"))?;
            if let Some(last) = &self.last {
                self.line.check_takes(last, (&maker, pick.lots), &self.matching)?;
            }
            self.matching.make(taker.id(), pick);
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

    fn end_picks(&mut self, picks: &Picks, settled: &[Lots]) {
        for (position, &Pick { maker, lots, .. }) in picks.picks.iter().enumerate() {
            let settled = settled.get(position).copied().unwrap_or(0);
            [picks.taker, maker].iter().for_each(|id| self.matching.end_pick(id, lots, settled));
        }
    }

    fn sweep(&mut self, picks: SweptPicks, own_offers: Vec<ActionId>) -> Check {
        let last = self.last.take().filter(|_| self.matching.down.is_none());
        let found = last.as_ref().and_then(|last| Some((last, self.sweeps.get_mut(&last.ticket)?)));
        let (waiter, (sweep, made)) =
            found.ok_or_else(|| fault!(Priority, "no sweep may pick now"))?;
        require!(own_offers.is_empty(), Priority, "{} ends {own_offers:?}", sweep.fill);
        sweeps::pick((waiter, sweep), &picks, &self.line, &mut self.matching)?;
        *made = picks;
        Ok(())
    }

    fn end_sweep(&mut self, ticket: Ticket, has_settled: bool) -> Check<(Sweeping, SweptPicks)> {
        let ended = self.sweeps.remove(&ticket);
        let ended = ended.ok_or_else(|| fault!(Priority, "{ticket:?} is no open sweep"))?;
        self.line.take(ticket);
        for (_, Pick { maker, lots, .. }) in &ended.1 {
            self.matching.offers.change(maker, |offer| offer.tied -= lots);
            self.matching.end_pick(maker, *lots, if has_settled { *lots } else { 0 });
        }
        Ok(ended)
    }

    fn hear(&mut self, question: u64, _: Millis) -> Check {
        self.heard = self.heard.max(question);
        self.matching.is_sender_alone = question == Entries::ALONE;
        self.matching.is_sender_alone.then(|| self.line.skip_delays());
        Ok(())
    }

    fn set_down(&mut self, why: Option<Reason>) {
        self.matching.down = why;
        self.matching.go_on();
    }

    fn heard(&self) -> u64 {
        self.heard
    }

    fn down(&self) -> Option<Reason> {
        self.matching.down
    }

    fn has(&self, order: &ActionId) -> bool {
        self.matching.offers.get(order).is_some_and(|offer| offer.unpicked() > 0)
    }

    fn has_sweep(&self, fill: FillId) -> bool {
        self.sweeps.values().any(|(sweep, _)| sweep.fill == fill)
    }

    fn take_rulings(&mut self) -> Vec<(Bid, Ruling)> {
        let is_asked = |(order, ruling): &(Offer, Ruling)| {
            order.side() == Side::Buy
                || *ruling == Ruling::Ended(Ending::Closed(CloseCause::SelfTrade))
        };
        self.matching
            .rulings
            .drain(..)
            .filter(is_asked)
            .map(|(order, ruling)| (Bid::from(&order), ruling))
            .collect()
    }
}
