//! Leads each claim to its answer in certified order, and closes the offers that must give way (C1, O6).

use crate::book::offer::{Slot, rank};
use crate::claims::hold::Hold;
use crate::claims::line::{Holder, Turn, Wait};
use crate::claims::serving::Judged;
use crate::endings::End;
use crate::exchange::Exchange;
use crate::waits::ForTies;
use harbourline_types::{
    CloseCause, FillId, FillKind, GiveWay, GroupId, Height, MarketId, Open, Output, Reason,
};
use std::sync::Arc;

impl Exchange {
    /// A claim has arrived, with its funds locked.
    pub(super) fn take_claim(&mut self, fill: FillId, open: Arc<Open>, out: &mut Output) {
        self.desk().await_grant(fill, open.clone(), out);
        let (order, market) = (open.legs[0].claimant.order, open.legs[0].limit.market);
        if open.kind == FillKind::Match {
            return self.serve_match(fill, market, out);
        }
        let markets = self.markets_claimed(fill);
        let mut places = Vec::new();
        for market in &markets {
            places.extend(self.claims.lines.take_place(*market, order));
            self.desk().line_up_places(*market);
        }
        if let Some(place) = places.iter().min_by_key(|place| place.number) {
            self.claims.go_on_from(fill, place);
        }
        let desk = self.desk();
        if places.is_empty() && markets.iter().all(|it| desk.has_enough_for_all(*it, &open)) {
            self.serve(fill, out);
        } else {
            self.join_lines(fill, Wait::Claim);
            // The answers behind it on its stream are to orders that came after its old offer had closed.
            if self.claims.holds()[&fill].had_place
                && self.claims.lines.first(market).and_then(Turn::claim) == Some(fill)
            {
                self.serve_first(market, out);
            }
        }
    }

    /// The markets in which a claim wants this group's offers.
    pub(super) fn markets_claimed(&self, fill: FillId) -> Vec<MarketId> {
        let legs =
            self.claims.holds().get(&fill).into_iter().flat_map(|it| self.cx.made_here(&it.open));
        let mut markets: Vec<_> = legs.map(|leg| leg.limit.market).collect();
        markets.sort_unstable();
        markets.dedup();
        markets
    }

    /// All of a group's lines are in the one order of their turns' numbers, so they form no ring.
    fn join_lines(&mut self, fill: FillId, wait: Wait) {
        let turn = self.turn_of(fill);
        for market in self.markets_claimed(fill) {
            self.claims.lines.join(market, turn, wait);
        }
    }

    fn turn_of(&self, fill: FillId) -> Turn {
        let Hold { came, goes_on, ref open, .. } = *self.claims.holds()[&fill];
        let until = came.time.saturating_add(self.cx.genesis.timings.longest_in_line_ms());
        let number = if goes_on { 0 } else { came.number };
        let limit = open.legs[0].limit;
        let accepts = (open.legs.len() == 1).then(|| rank(limit.side.opposite(), limit.price));
        Turn { accepts, ..Turn::new(Holder::Claim(fill), number, (came.time, until)) }
    }

    /// A match goes before the claims that must still wait, but gets nothing between two fills of one order,
    /// or behind a match whose better offers have more to take.
    fn serve_match(&mut self, fill: FillId, market: MarketId, out: &mut Output) {
        while !self.claims.lines.waits_for(market, Wait::Room) && self.serve_first(market, out) {}
        let is_behind = self.tops.cross(market).is_some_and(|it| it.overfull.is_some());
        if is_behind || self.claims.lines.first(market).is_some_and(Turn::is_cut_short) {
            self.desk().turn_down(fill, Reason::Contended, out);
        } else {
            self.serve(fill, out);
        }
        self.desk().tell_outlook(market, out);
    }

    /// Gives a claim its answer, if it has none and there is one to give.
    pub(crate) fn serve(&mut self, fill: FillId, out: &mut Output) {
        self.serve_or_defer(fill, true, out);
    }

    /// The same for a claim that has had its wait in a sheltered market (C7).
    pub(crate) fn serve_waiter(&mut self, fill: FillId, out: &mut Output) {
        self.markets_claimed(fill).into_iter().for_each(|it| self.desk().line_up_places(it));
        let Some(hold) = self.claims.holds().get(&fill) else { return };
        let is_behind = |market: &MarketId| {
            self.claims.lines.first(*market).is_some_and(|it| it.number < hold.came.number)
        };
        if self.markets_claimed(fill).iter().any(is_behind) {
            self.join_lines(fill, Wait::Claim);
        } else {
            self.serve_or_defer(fill, false, out);
        }
    }

    fn serve_or_defer(&mut self, fill: FillId, may_wait: bool, out: &mut Output) {
        if let Some(wait) = self.try_serve(fill, may_wait, out) {
            self.join_lines(fill, wait);
        }
    }

    /// Returns what the claim must wait for, if it must.
    pub(super) fn try_serve(
        &mut self,
        fill: FillId,
        may_wait: bool,
        out: &mut Output,
    ) -> Option<Wait> {
        match self.desk().judge(fill, may_wait, out) {
            Judged::Out => {}
            Judged::Waits(wait) => return Some(wait),
            Judged::Due(decision, plan) => self.desk().carry_out(fill, decision, plan, out),
        }
        None
    }

    /// Serves, in order, the waiters whose ties are over or whose time is up.
    pub(crate) fn serve_waiters(&mut self, out: &mut Output) {
        for line @ ForTies(market) in self.cx.waits.causes().collect::<Vec<_>>() {
            self.desk().loosen_ties(market);
            let (first_tie, now) = (self.claims.first_tie(market), self.cx.now);
            while let Some(waiter) =
                self.cx.waits.pop_if(line, |it| it.turn < first_tie || it.until <= now)
            {
                self.serve_waiter(waiter.fill, out);
                self.follow_through(out);
            }
            self.desk().free_kept(market);
        }
    }

    /// O6: cancels the offers of a match that the other group has found may not trade.
    pub(super) fn give_way(
        &mut self,
        (from, fill): (GroupId, FillId),
        legs: &GiveWay,
        out: &mut Output,
    ) {
        let hold = self.claims.holds().get(&fill).filter(|hold| {
            (fill.home, &hold.open.kind) == (self.cx.group, &FillKind::Match)
                && self.cx.maker_of(hold.first_leg()) == from
        });
        let Some(open) = hold.map(|hold| hold.open.clone()) else { return };
        for (position, leg) in (0..).zip(&open.legs) {
            let Some(slot) = self.offers.slot_of(&leg.claimant.order) else { continue };
            if leg.post_only && legs.would_take.contains(&position) {
                self.close(slot, CloseCause::WouldTake, out);
            } else if legs.self_trades.contains(&position) && self.is_live(&self.offers[slot]) {
                self.desk().give_way(fill, slot, out);
                self.end_own_offer(slot, out.height(), out);
            }
        }
    }

    /// Ends the offers that a fill has put out of its way, now that it has settled `with` a group.
    pub(super) fn end_evicted(&mut self, fill: FillId, with: GroupId, out: &mut Output) {
        for slot in self.desk().evicted_by(fill, with) {
            if self.offers[slot].activity().gives_way_to.contains(&fill) {
                self.end_own_offer(slot, self.claims.holds()[&fill].came.mark.height(), out);
            } else {
                let cause = self.desk().cause_of_aside(fill, slot);
                self.close(slot, cause, out);
            }
        }
    }

    fn end_own_offer(&mut self, slot: Slot, met_at: Height, out: &Output) {
        let offer = &self.offers[slot];
        let (end, guard) = (End::SelfTrade(offer.key), self.guard(offer.market));
        self.endings.begin_as_of((offer.owner, met_at), end, guard, out);
    }
}
