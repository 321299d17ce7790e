//! Rival sweeps wait in line at their home, and a claim that is bound to lose never leaves it (C8).
//!
//! A sweep in line holds no offer and waits only for earlier ones, so it is in no cycle. The line
//! saves messages and decides nothing: a sweep that has waited for too long goes on regardless.

use crate::claims::rivals::Turn;
use crate::claims::{Claims, Desk};
use crate::waits::Timer;
use harbourline_types::limits::MAX_NAMED_OFFERS;
use harbourline_types::{
    ActionId, FillId, FillKind, Filled, GroupId, Leg, Lots, Millis, Note, Open, Output, Reason,
};

/// The later fills among which the home looks for a race's losers. Any others wait for their answer.
const MAX_LOSERS: usize = 4096;

impl Claims {
    /// Why the claim can never be granted, if its makers have told as much.
    pub fn doom(&self, open: &Open) -> Option<Reason> {
        let least = |leg: &Leg| if open.kind == FillKind::Partial { 1 } else { leg.limit.lots };
        self.rivals.sizes.doom(&open.legs, least)
    }

    /// Whether a sweep is in line for an offer that `open` names, or was lately kept waiting for one.
    pub fn has_rival(&self, open: &Open) -> bool {
        open.legs.iter().flat_map(|leg| &leg.offers).any(|it| self.rivals.is_contested(it))
    }
}

impl Desk<'_> {
    /// Whether `order` may open a fill now. If not, it has a timer. It keeps its turn through its
    /// retries.
    pub fn has_turn(&mut self, order: ActionId, open: &Open) -> bool {
        if !self.cx.is_spanning(open) {
            return true;
        }
        let owes = self.claims.is_in_debt(self.cx, self.cx.group, open.legs[0].claimant.owner);
        let (now, rivals) = (self.cx.now, &mut self.claims.rivals);
        match rivals.turns.get(&order) {
            Some(Turn::Claims { .. }) => return true,
            Some(Turn::Waits { .. }) => {}
            // It was admitted since its lines are empty, and may keep nobody waiting there (C6).
            None if owes => {}
            None => rivals.join(order, &open.legs),
        }
        let until = open.legs[0].escrowed_at.saturating_add(self.cx.genesis.timings.claim_wait_ms);
        let waits = now < until && rivals.wait_for_rivals(order, &open.legs);
        rivals
            .turns
            .insert(order, if waits { Turn::Waits { until } } else { Turn::Claims { since: now } });
        if waits {
            self.cx.waits.set_timer(until, Timer::Retry(order));
        }
        !waits
    }

    /// Takes a sweep out of line. Gives the longest that it kept one waiting which may yet fill.
    pub fn leave_line(&mut self, order: &ActionId, open: &Open) -> Millis {
        let Some(turn) = self.claims.rivals.turns.remove(order) else { return 0 };
        let mut kept = 0;
        for (offer, next) in self.claims.rivals.leave(order, &open.legs) {
            if self.wake_sweep(next)
                && let (Turn::Claims { since }, theirs) = (turn, &self.takers[&next].open)
                && self.claims.doom(theirs).is_none()
            {
                kept = kept.max(self.cx.now - since.max(theirs.legs[0].escrowed_at));
                self.claims.rivals.sizes.note_contest(&offer);
            }
        }
        kept
    }

    /// Has a sweep look again in this commit, and says whether it was waiting.
    fn wake_sweep(&mut self, sweep: ActionId) -> bool {
        let now = self.cx.now;
        let Some(Turn::Waits { until }) = self.claims.rivals.turns.get_mut(&sweep) else {
            return false;
        };
        if *until > now {
            self.cx.waits.clear_timer(std::mem::replace(until, now), Timer::Retry(sweep));
            self.cx.waits.set_timer(now, Timer::Retry(sweep));
        }
        true
    }

    fn learn_size(&mut self, offer: ActionId, lots: Lots) -> Lots {
        for sweep in self.claims.rivals.waiting_for(&offer) {
            self.wake_sweep(sweep);
        }
        self.claims.rivals.sizes.learn(self.cx.now, offer, lots)
    }

    /// Takes a maker group's word on its own offers.
    pub(super) fn take_sizes(
        &mut self,
        from: GroupId,
        fill: FillId,
        note: &Note,
        out: &mut Output,
    ) {
        let is_sure = note.counting_from.is_none_or(|first| self.cx.engine.were_in_time(first));
        if !is_sure {
            return;
        }
        let theirs = note.left.iter().take(MAX_NAMED_OFFERS).filter(|(id, _)| id.group == from);
        for &(offer, lots) in theirs {
            let was_gone = self.claims.rivals.sizes.of(&offer) == Some(0);
            let lots = self.learn_size(offer, lots);
            let hold = self.claims.hold_mut(fill);
            if note.counting_from.is_none() {
                let room = hold.noted.left.len() < MAX_NAMED_OFFERS;
                hold.noted.left.extend(room.then_some((offer, lots)));
            } else if lots == 0 && !was_gone && hold.first_leg().offers == [offer] {
                self.end_race(fill, offer, out);
            }
        }
    }

    /// A sweep has its certificate, so what it takes comes off the sizes that it met.
    pub fn use_up_sizes(&mut self, filled: &Filled) {
        let hold = self.claims.holds.get_mut(&filled.terms.fill);
        for (offer, lots) in hold.map(|it| std::mem::take(&mut it.noted.left)).unwrap_or_default() {
            let trades = filled.terms.trades.iter().filter(|trade| trade.offer.order == offer);
            self.learn_size(offer, trades.fold(lots, |left, it| left.saturating_sub(it.lots)));
        }
    }

    /// Refuses the takes from `first` on that name an offer of which nothing can come back (C9).
    fn end_race(&mut self, first: FillId, offer: ActionId, out: &mut Output) {
        let later = self.claims.holds.range(first..).take(MAX_LOSERS);
        let losers = later.filter(|(fill, hold)| {
            let is_take = hold.open.kind == FillKind::Partial && hold.first_leg().offers == [offer];
            fill.home == self.cx.group && is_take
        });
        for fill in losers.map(|(fill, _)| *fill).collect::<Vec<_>>() {
            self.cx.engine.presume_refused(fill, Reason::OfferGone, out);
        }
    }
}
