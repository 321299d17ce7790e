//! Acts on what the commit engine reports of fills, and goes on with the orders that they are for (F).

mod claiming;
mod dating;
mod expiry;
mod lines;

use crate::book::offer::Slot;
use crate::exchange::Exchange;
use crate::tables::Mark;
use harbourline_commit::Event;
use harbourline_types::{
    ActionId, FillId, FillKind, Filled, GroupId, Output, Reason, Record, RecordRef, participants,
};

impl Exchange {
    pub(crate) fn take_event(&mut self, event: Event, out: &mut Output) {
        if self.cx.is_of_no_market(&event) {
            if let Event::GrantWanted { fill, .. } = event {
                self.cx.engine.refuse(fill, Reason::UnknownMarket, out);
            }
            return;
        }
        match event {
            Event::Newcomer { from, newcomer } => self.hear_of_newcomer(from, &newcomer, out),
            Event::Fired { from, fired } => self.hear_of_firing(from, fired, out),
            Event::Upgraded(group) => self.resume_admissions(group, out),
            Event::Listing { market, decision } => self.hear_decision(market, decision, out),
            _ if self.cx.genesis.has_one_book() => self.take_fill_event(event, out),
            Event::Entries { .. } | Event::Replies { .. } => {}
            Event::FundsWanted { fill, open } => self.fund_or_wait(fill, open, out),
            Event::GrantWanted { fill, open } => self.take_claim(fill, open, out),
            Event::Certified(filled) => self.certify(filled, out),
            Event::Settle { with, filled } => self.settle(with, filled, out),
            Event::Release { fill, with, reason } => self.release(fill, with, reason, out),
            Event::Ended { fill, aborted, held_ms, has_refused } => {
                self.desk().note_end(fill, (aborted, has_refused), out);
                self.end(fill, aborted, held_ms, out);
            }
            Event::Note { from, fill, note } => self.desk().take_note(from, fill, note, out),
            Event::GiveWay { from, fill, legs } => self.give_way((from, fill), &legs, out),
            Event::Top { market, price, .. } => self.desk().take_top(market, price),
            Event::Outlook(outlook) => self.desk().take_outlook(*outlook),
            Event::Place(place) => self.desk().take_place(place, out),
            Event::TopWanted { market, height } => {
                self.tops.want(market, height);
                self.offers.touch(market);
            }
            Event::TopAnswered { market, height } => self.take_top_answer(market, height),
        }
    }

    /// The order whose escrow this group has staked on `fill`, unless it is one that rests.
    pub(crate) fn taker_in(&self, fill: FillId) -> Option<ActionId> {
        let order = self.claims.holds().get(&fill)?.first_leg().claimant.order;
        self.takers.get(&order).is_some_and(|taker| taker.fill == Some(fill)).then_some(order)
    }

    /// The arriving gtc order for which this group opened `fill`.
    fn arrival_in(&self, fill: FillId) -> Option<Slot> {
        let hold = self.claims.holds().get(&fill)?;
        let is_arrival = fill.home == self.cx.group && hold.open.kind == FillKind::Partial;
        is_arrival.then(|| self.offers.slot_of(&hold.first_leg().claimant.order))?
    }

    /// Adds a Filled record to the answer of the order that the fill is for.
    fn credit(&mut self, filled: &Filled, at: RecordRef) {
        let fill = filled.terms.fill;
        self.claims.credit_own_offers(&mut self.takers, fill);
        self.purges.note_finished(
            &self.cx,
            (&self.offers, &self.takers),
            (&filled.terms, at.into()),
        );
        if let Some(order) = self.taker_in(fill) {
            self.credit_taker(order, filled, at);
        } else if let Some(slot) = self.arrival_in(fill) {
            self.offers
                .update(slot, |o| o.activity_mut().arriving.get_or_insert_default().push(at));
        }
    }

    fn certify(&mut self, filled: Filled, out: &mut Output) {
        let fill = filled.terms.fill;
        self.desk().use_up_sizes(&filled);
        self.settlement().tally_certified(&filled.terms);
        self.credit(&filled, Mark::next(out).record(self.cx.group));
        // Only a sweep has three or more groups.
        let claimant = filled.terms.trades.first().map(|trade| trade.claimant.owner);
        out.push_filled(filled, claimant);
        if let Some(order) = self.taker_in(fill).filter(|order| order.group == self.cx.group) {
            self.complete(&order, None, out);
            self.rivals.leave_line(&mut self.cx, &self.takers, &self.takers[&order].open);
        }
    }

    fn settle(&mut self, with: GroupId, filled: Filled, out: &mut Output) {
        let (fill, held_ms) = (filled.terms.fill, filled.held_ms);
        self.desk().settle(with, &filled);
        if filled.terms.trades.is_empty() {
            // It only closes offers (O6). To a reader of history, it has released all that it held.
            self.claims.credit_own_offers(&mut self.takers, fill);
            out.push(Record::Aborted { fill, held_ms });
        } else {
            self.pay(with, filled, out);
        }
        self.end_evicted(fill, with, out);
    }

    fn pay(&mut self, with: GroupId, filled: Filled, out: &mut Output) {
        let (fill, at) = (filled.terms.fill, Mark::next(out).record(self.cx.group));
        let open = self.claims.holds()[&fill].open.clone();
        let fees = self.settlement().pay(with, &open, &filled);
        for trade in &filled.terms.trades {
            self.feeds.print(&self.cx, &mut self.offers, fill, at, trade);
        }
        self.credit(&filled, at);
        out.push_filled(filled, open.sole_claimant());
        fees.for_each(|fee| _ = out.push(fee));
    }

    fn release(&mut self, fill: FillId, with: GroupId, reason: Reason, out: &mut Output) {
        let Some(hold) = self.claims.holds().get(&fill) else { return };
        let groups =
            || participants(&self.cx.genesis, hold.open.legs.iter().map(|l| l.limit.market));
        if hold.locked && hold.open.legs.len() > 1 && groups().is_some_and(|all| all.len() > 2) {
            out.push(Record::PairAborted { fill, with });
        }
        if hold.owes_grant {
            self.desk().withdraw(fill, reason, out);
        }
        self.desk().unreserve(fill, with);
        self.desk().restore_evicted(fill, with, out);
        self.desk().untie(fill, with, true);
        self.desk().charge_hold(fill, reason);
    }

    pub(crate) fn end(
        &mut self,
        fill: FillId,
        aborted: Option<Reason>,
        held_ms: u64,
        out: &mut Output,
    ) {
        let (taker, arrival) = (self.taker_in(fill), self.arrival_in(fill));
        self.claims.credit_closed_offers(&mut self.takers, fill);
        let arrival = arrival.map(|it| (it, self.claims.own(self.offers[it].market, fill)));
        let Some(hold) = self.claims.end(fill) else { return };
        self.rivals.precedence.end(&hold.open, aborted);
        if aborted.is_some() && hold.locked {
            out.push(Record::Aborted { fill, held_ms });
        }
        match (taker, arrival) {
            (Some(order), _) if order.group == self.cx.group => {
                self.after_attempt(
                    order,
                    (hold.noted.more, hold.brimming),
                    (aborted, held_ms),
                    out,
                );
            }
            (Some(_), _) => self.after_funding(hold.first_leg().claimant, out),
            (None, Some(arrival)) => self.after_claim(arrival, aborted, hold.brimming, out),
            (None, None) if fill.home == self.cx.group => {
                self.desk().after_match(fill, &hold, aborted)
            }
            (None, None) => {}
        }
    }
}
