//! Keeps a market's two halves from staying crossed (M1-M3).

use crate::book::offer::Slot;
use crate::claims::Desk;
use crate::claims::hold::Hold;
use crate::claims::plan::MAX_DEAD;
use crate::feeds::tops::Cross;
use crate::waits::Timer;
use harbourline_types::{
    FillId, FillKind, MarketId, Match, Millis, Output, Query, Reading, Reason, Record, Side, limits,
};

/// The least time between a match that failed and one that a hint opens.
const HINT_GAP_MS: Millis = 100;
/// How often a crossed market looks whether its other group is back in reach.
const REACH_GAP_MS: Millis = 500;

impl Desk<'_> {
    /// The rank of the best price that a claim could get now. Behind many dead offers it is unknown
    /// until they are withdrawn.
    pub(super) fn best_live(&self, market: MarketId) -> Option<u64> {
        if !self.purges.leave_dead_offers(self.cx, self.accounts, self.offers) {
            return self.offers.book(market).best();
        }
        let mut first = self.offers.free(market).take(MAX_DEAD).map(|slot| &self.offers[slot]);
        first.find(|offer| self.is_live(offer)).map(|offer| offer.priority().0)
    }

    /// The rank of the best price that a claim could get, now or by waiting.
    pub fn best_to_tell(&self, market: MarketId) -> Option<u64> {
        self.best_live(market).into_iter().chain(self.best_tied(market)).min()
    }

    /// M2: the offers for which this group, as the market's home, would now claim.
    fn crossing(&self, market: MarketId) -> impl Iterator<Item = Slot> {
        let is_home = self.cx.group < self.cx.half(market).1;
        let is_idle = is_home && self.tops.cross(market).is_some_and(|c| c.open.is_none());
        let free = is_idle.then(|| self.offers.free(market));
        let crosses = |slot: &Slot| {
            let offer = &self.offers[*slot];
            self.is_live(offer) && self.tops.crosses(&offer.limit(0))
        };
        free.into_iter().flatten().take_while(crosses).take(limits::MAX_LEGS)
    }

    /// Opens a match if the book is crossed, or sets a timer if the last one failed too recently.
    pub fn match_if_due(&mut self, market: MarketId, out: &mut Output) {
        if self.crossing(market).next().is_none() {
            return;
        }
        let Cross { failed_at, pause, .. } = *self.tops.cross_mut(market);
        if failed_at + pause > self.cx.now {
            self.cx.waits.set_timer(failed_at + pause, Timer::Market(market));
        } else if self.is_held_off(market) {
            let again = (self.cx.now + 1).next_multiple_of(REACH_GAP_MS);
            self.cx.waits.set_timer(again, Timer::Market(market));
        } else {
            self.open_match(market, out);
        }
    }

    /// Whether a match would fail at once. Its pause could outlast a partition, and let the first
    /// new claims pass.
    fn is_held_off(&self, market: MarketId) -> bool {
        self.cx.engine.admits(self.cx.half(market).1, self.cx.now).is_err()
    }

    /// M3: resting offers that cross are older than an order which is about to claim, so they go
    /// first. The home opens a match for them, and each group tells the other their price.
    pub fn let_resting_go_first(&mut self, market: MarketId, out: &mut Output) {
        if self.cx.group < self.cx.half(market).1 {
            self.match_if_due(market, out);
        }
        let best = self.best_live(market);
        self.tops.tell_first(self.cx, market, best, out);
    }

    fn open_match(&mut self, market: MarketId, out: &mut Output) -> bool {
        let slots: Vec<_> = self.crossing(market).collect();
        let fill = self.claim_for(FillKind::Match, &slots, out).ok();
        self.tops.cross_mut(market).open = fill;
        if fill.is_none() {
            self.tops.back_off(self.cx, market);
            self.match_if_due(market, out);
        } else {
            // Claims there wait for as long as the old price stands.
            self.tops.note_claim(market);
        }
        fill.is_some()
    }

    pub fn after_match(&mut self, fill: FillId, hold: &Hold, aborted: Option<Reason>) {
        let market = hold.first_leg().limit.market;
        self.offers.touch(market);
        let is_latest = self.tops.cross_mut(market).open.take_if(|open| *open == fill).is_some();
        // An offer that gave way is still in the table, closing, until this match has let it go.
        let is_first_open = self
            .offers
            .slot_of(&hold.first_leg().claimant.order)
            .is_some_and(|slot| self.offers[slot].activity().closing.is_none());
        if aborted.is_some() && is_latest && is_first_open {
            self.tops.back_off(self.cx, market);
        }
    }

    /// Whether ordering `hint` now would open a fill. The home claims for its own best offers, on
    /// the other group's word (M1).
    fn would_match(&self, hint: &Match) -> bool {
        let is_due = |c: &Cross| c.failed_at + c.pause.min(HINT_GAP_MS) <= self.cx.now;
        self.cx.serves(hint.market)
            && self.tops.cross(hint.market).is_some_and(is_due)
            && self.crossing(hint.market).next().is_some()
            && self.names_a_cross(hint)
            && !self.is_held_off(hint.market)
    }

    /// Whether this group's offer in `hint` is one that would claim. It cannot see the other's.
    fn names_a_cross(&self, hint: &Match) -> bool {
        let (side, other) = self.cx.half(hint.market);
        let (ours, theirs) =
            if side == Side::Buy { (hint.buy, hint.sell) } else { (hint.sell, hint.buy) };
        let named = self.offers.slot_of(&ours).filter(|_| theirs.group == other);
        self.crossing(hint.market).any(|slot| Some(slot) == named)
    }

    pub fn take_hint(&mut self, hint: &Match, out: &mut Output) {
        if hint.id.group == self.cx.group {
            let opened = self.would_match(hint) && self.open_match(hint.market, out);
            let query = Query::Book { market: hint.market, after: None, levels: 0 };
            out.push_passing(Record::Reading {
                id: hint.id,
                query: Box::new(query),
                reading: Reading::Match { opened },
            });
        }
    }
}
