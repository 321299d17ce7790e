//! Leads each claim to its answer in certified order, and closes the offers that must give way (C1, O6).

use crate::exchange::Exchange;
use crate::waits::{ForRoom, ForTies};
use harbourline_types::{CloseCause, FillId, FillKind, GiveWay, GroupId, MarketId, Open, Output};
use std::sync::Arc;

impl Exchange {
    /// A claim has arrived, with its funds locked.
    pub(super) fn take_claim(&mut self, fill: FillId, open: Arc<Open>, out: &mut Output) {
        // M3: the other group's resting offers that cross are older than this claim.
        for leg in open.legs.iter().filter(|leg| leg.offers.is_empty()) {
            if self.cx.maker_of(leg) == self.cx.group {
                self.desk().match_if_due(leg.limit.market, out);
            }
        }
        let is_blocked = |market: &MarketId| self.cx.waits.has(ForRoom(*market));
        let blocked = self.cx.made_here(&open).map(|leg| leg.limit.market).find(is_blocked);
        let blocked = blocked.filter(|it| open.kind != FillKind::Match || !self.awaits_match(*it));
        self.claims.await_grant(fill, open);
        match blocked {
            Some(market) => self.cx.waits.push(ForRoom(market), fill),
            None => self.serve(fill, out),
        }
    }

    fn awaits_match(&mut self, market: MarketId) -> bool {
        let first = self.cx.waits.waiters(ForRoom(market)).next().copied();
        first.is_some_and(|first| self.desk().must_yield(first).is_some())
    }

    /// Gives a claim its answer, if it has none and there is one to give.
    pub(crate) fn serve(&mut self, fill: FillId, out: &mut Output) {
        self.serve_or_defer(fill, true, out);
    }

    /// The same for a claim that has had its wait in a sheltered market (C7), or for a delay (J7).
    pub(crate) fn serve_waiter(&mut self, fill: FillId, out: &mut Output) {
        self.serve_or_defer(fill, false, out);
    }

    fn serve_or_defer(&mut self, fill: FillId, may_wait: bool, out: &mut Output) {
        if let Some(market) = self.try_serve(fill, may_wait, out) {
            self.cx.waits.push(ForRoom(market), fill);
        }
    }

    /// Serves the claims that were held up, until one is held up again. Markets take turns to be first.
    pub(crate) fn serve_deferred(&mut self, out: &mut Output) {
        let mut markets: Vec<_> = self.cx.waits.causes::<ForRoom>().collect();
        if !markets.is_empty() {
            let first = out.height() as usize % markets.len();
            markets.rotate_left(first);
        }
        for line in markets {
            while let Some(fill) = { self.cx.waits.waiters(line).next().copied() }
                && self.try_serve(fill, true, out).is_none()
            {
                self.cx.waits.pop(line);
                self.follow_through(out);
            }
            self.desk().allow_for_line(line, out);
        }
    }

    /// Returns the market in which the claim must wait for a later commit, if it must.
    fn try_serve(&mut self, fill: FillId, may_wait: bool, out: &mut Output) -> Option<MarketId> {
        let (decision, plan) = self.desk().judge(fill, may_wait, out)?;
        plan.evicted.iter().for_each(|(slot, cause)| self.close(*slot, *cause, out));
        self.desk().carry_out(fill, decision, plan, out)
    }

    /// Serves, in order, the waiters whose ties are over or whose time is up.
    pub(crate) fn serve_waiters(&mut self, out: &mut Output) {
        for line @ ForTies(market) in self.cx.waits.causes().collect::<Vec<_>>() {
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
            let cause = if leg.post_only && legs.would_take.contains(&position) {
                CloseCause::WouldTake
            } else if legs.self_trades.contains(&position) {
                CloseCause::SelfTrade
            } else {
                continue;
            };
            if let Some(slot) = self.offers.slot_of(&leg.claimant.order) {
                self.close(slot, cause, out);
            }
        }
    }
}
