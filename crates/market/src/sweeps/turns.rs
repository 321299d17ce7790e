//! Rival sweeps wait in line at their home, and one that is bound to lose never leaves it (C8).
//!
//! A sweep in line holds no offer and waits only for earlier ones, so it is in no cycle. The line
//! saves messages and decides nothing: a sweep that has waited for too long goes on regardless.

use crate::context::Context;
use crate::sweeps::Staked;
use crate::sweeps::rivals::{Rivals, Turn};
use crate::waiting::Timer;
use harbourline_types::{ActionId, Lots, Millis, Open, Trade};

impl Rivals {
    /// Whether a sweep is in line for an offer that `open` names, or was lately kept waiting for one.
    pub fn has_rival(&self, open: &Open) -> bool {
        open.legs.iter().flat_map(|leg| &leg.offers).any(|offer| self.is_contested(offer))
    }

    /// Whether a sweep may open a fill now. If not, it has a timer. It keeps its turn through its retries.
    pub fn has_turn(&mut self, cx: &mut Context, open: &Open) -> bool {
        if !cx.is_spanning(open) {
            return true;
        }
        let (party, now) = (open.legs[0].claimant, cx.now);
        match self.turns.get(&party.order) {
            Some(Turn::Claims { .. }) => return true,
            Some(Turn::Waits { .. }) => {}
            // It was admitted since its lines are empty, and may keep nobody waiting there (C6).
            None if self.is_in_debt(cx, cx.group, party.owner) => {}
            None => self.join(party.order, &open.legs),
        }
        let until = open.legs[0].escrowed_at.saturating_add(cx.genesis.timings.claim_wait_ms);
        let waits = now < until && self.wait_for_rivals(party.order, &open.legs);
        let turn = if waits { Turn::Waits { until } } else { Turn::Claims { since: now } };
        self.turns.insert(party.order, turn);
        if waits {
            cx.waits.set_timer(until, Timer::Retry(party.order));
        }
        !waits
    }

    /// Takes a sweep out of line. Gives the longest that it kept one waiting which may yet fill.
    pub fn leave_line(&mut self, cx: &mut Context, sweeps: &Staked, open: &Open) -> Millis {
        let order = &open.legs[0].claimant.order;
        let Some(turn) = self.turns.remove(order) else { return 0 };
        let mut kept = 0;
        for (offer, next) in self.leave(order, &open.legs) {
            if self.wake_sweep(cx, next)
                && let (Turn::Claims { since }, theirs) = (turn, &sweeps[&next].open)
                && self.doom(theirs).is_none()
            {
                kept = kept.max(cx.now - since.max(theirs.legs[0].escrowed_at));
                self.sizes.note_contest(&offer);
            }
        }
        kept
    }

    /// Has a sweep look again in this commit, and says whether it was waiting.
    fn wake_sweep(&mut self, cx: &mut Context, sweep: ActionId) -> bool {
        let Some(Turn::Waits { until }) = self.turns.get_mut(&sweep) else { return false };
        if *until > cx.now {
            cx.waits.clear_timer(std::mem::replace(until, cx.now), Timer::Retry(sweep));
            cx.waits.set_timer(cx.now, Timer::Retry(sweep));
        }
        true
    }

    /// Gives the least size that the offer is now known to have.
    pub fn learn_size(&mut self, cx: &mut Context, offer: ActionId, lots: Lots) -> Lots {
        for sweep in self.waiting_for(&offer) {
            self.wake_sweep(cx, sweep);
        }
        self.sizes.learn(cx.now, offer, lots)
    }

    /// A sweep has its certificate, so what it takes comes off the sizes that it `met`.
    pub fn use_up_sizes(&mut self, cx: &mut Context, met: Vec<(ActionId, Lots)>, trades: &[Trade]) {
        for (offer, lots) in met {
            let trades = trades.iter().filter(|trade| trade.offer.order == offer);
            self.learn_size(
                cx,
                offer,
                trades.fold(lots, |left, trade| left.saturating_sub(trade.lots)),
            );
        }
    }
}
