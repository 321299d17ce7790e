//! Keeps a market's two halves from staying crossed (M1-M3).

use crate::frozen::market::book::offer::{Slot, rank};
use crate::frozen::market::bounds::LAZY_TOP_MS;
use crate::frozen::market::claims::plan::MAX_DEAD;
use crate::frozen::market::state::Cross;
use crate::frozen::market::state::Exchange;
use crate::frozen::market::state::Hold;
use crate::frozen::market::state::Timer;
use harbourline_types::{
    CloseCause, FillId, FillKind, GroupId, Limit, MarketId, Match, Millis, Output, Query, Reading,
    Reason, Record, Rule, Side, Ticks, limits,
};

/// The pause after a match that cleared nothing. It doubles with each further one, up to the cap.
const FIRST_PAUSE_MS: Millis = 20;
const LONGEST_PAUSE_MS: Millis = 2_000;
/// The least time between a match that failed and one that a hint opens.
const HINT_GAP_MS: Millis = 100;

impl Exchange {
    fn cross_mut(&mut self, market: MarketId) -> &mut Cross {
        self.core.crosses.entry(market).or_default()
    }

    /// Whether the other group last said that it has an offer within `limit`.
    pub fn crosses(&self, limit: &Limit) -> bool {
        let top = self.core.crosses.get(&limit.market).and_then(|cross| cross.their_top);
        top.is_some_and(|top| limit.side.accepts(limit.price, top))
    }

    pub fn take_top(&mut self, from: GroupId, market: MarketId, price: Option<Ticks>) {
        if self.serves(market) && self.half(market).1 == from {
            let cross = self.cross_mut(market);
            (cross.their_top, cross.open, cross.pause) = (price, None, 0);
            self.offers.touched.insert(market);
        }
    }

    /// The rank of the best price that a claim could get now. Behind many dead offers it is unknown
    /// until they are withdrawn.
    fn best_live(&self, market: MarketId) -> Option<u64> {
        if !self.lists_dead_offers() {
            return self.offers.book(market).best();
        }
        let mut first = self.offers.free(market).take(MAX_DEAD).map(|slot| &self.offers[slot]);
        first.find(|offer| self.is_live(offer)).map(|offer| offer.priority().0)
    }

    /// M3: a better price goes out at once, since it may cross. A worse one costs at most a claim
    /// that finds nothing, so it waits for the answer to a claim, or for a timer.
    pub fn tell_top(&mut self, market: MarketId, out: &mut Output) {
        let ((side, other), now) = (self.half(market), self.core.now);
        let best = self.best_live(market).into_iter().chain(self.best_tied(market)).min();
        let price = best.map(|best| rank(side, best));
        let rides_along = self.scratch.claimed.contains(&market);
        let cross = self.core.crosses.entry(market).or_default();
        let improved =
            best.is_some_and(|best| cross.told.is_none_or(|told| best < rank(side, told)));
        if let Some(height) = self.scratch.tops_wanted.remove(&market) {
            (cross.told, cross.tell_by) = (price, None);
            self.engine.answer_top(other, (market, height), price, out);
        } else if price == cross.told {
            cross.tell_by = None;
        } else if improved || rides_along || cross.tell_by.is_some_and(|time| time <= now) {
            (cross.told, cross.tell_by) = (price, None);
            self.engine.send_top(other, market, price);
        } else if cross.tell_by.is_none() {
            cross.tell_by = Some(now + LAZY_TOP_MS);
            self.core.timers.insert((now + LAZY_TOP_MS, Timer::Market(market)));
        }
    }

    /// M2: the offers for which this group, as the market's home, would now claim.
    fn crossing(&self, market: MarketId) -> impl Iterator<Item = Slot> {
        let is_home = self.group < self.half(market).1;
        let is_idle = is_home && self.core.crosses.get(&market).is_some_and(|c| c.open.is_none());
        let free = is_idle.then(|| self.offers.free(market));
        let crosses = |slot: &Slot| {
            let offer = &self.offers[*slot];
            self.is_live(offer) && self.crosses(&offer.limit(0))
        };
        free.into_iter().flatten().take_while(crosses).take(limits::MAX_LEGS)
    }

    /// Opens a match if the book is crossed, or sets a timer if the last one failed too recently.
    pub fn match_if_due(&mut self, market: MarketId, out: &mut Output) {
        if self.crossing(market).next().is_none() {
            return;
        }
        let Cross { failed_at, pause, .. } = *self.cross_mut(market);
        if failed_at + pause > self.core.now {
            self.core.timers.insert((failed_at + pause, Timer::Market(market)));
        } else {
            self.open_match(market, out);
        }
    }

    fn open_match(&mut self, market: MarketId, out: &mut Output) -> bool {
        let slots: Vec<_> = self.crossing(market).collect();
        let fill = self.claim_for(FillKind::Match, &slots, out).ok();
        self.cross_mut(market).open = fill;
        if fill.is_none() {
            self.back_off(market);
            self.match_if_due(market, out);
        }
        fill.is_some()
    }

    fn back_off(&mut self, market: MarketId) {
        let now = self.core.now;
        let cross = self.cross_mut(market);
        cross.failed_at = now;
        cross.pause = (cross.pause * 2).clamp(FIRST_PAUSE_MS, LONGEST_PAUSE_MS);
    }

    pub fn after_match(
        &mut self,
        fill: FillId,
        hold: &Hold,
        aborted: Option<Reason>,
        out: &mut Output,
    ) {
        let market = hold.first_leg().limit.market;
        self.offers.touched.insert(market);
        let is_latest = self.cross_mut(market).open.take_if(|open| *open == fill).is_some();
        // O6: the other group found that the first of these offers is the one to give way.
        let cause = match aborted {
            Some(Reason::WouldTake) if hold.first_leg().post_only => CloseCause::WouldTake,
            Some(Reason::SelfTrade) => CloseCause::SelfTrade,
            Some(_) if is_latest => return self.back_off(market),
            _ => return,
        };
        if let Some(slot) = self.slot_of(&hold.first_leg().claimant.order) {
            self.close(slot, cause, out);
        }
    }

    /// Whether ordering `hint` now would open a fill. The home claims for its own best offers, on
    /// the other group's word (M1).
    fn would_match(&self, hint: &Match) -> bool {
        let is_due = |c: &Cross| c.failed_at + c.pause.min(HINT_GAP_MS) <= self.core.now;
        self.serves(hint.market)
            && self.core.crosses.get(&hint.market).is_some_and(is_due)
            && self.crossing(hint.market).next().is_some()
            && (!self.core.rules.has(Rule::WholeAnswers) || self.names_a_cross(hint))
    }

    /// Whether this group's offer in `hint` is one that would claim. It cannot see the other's.
    fn names_a_cross(&self, hint: &Match) -> bool {
        let (side, other) = self.half(hint.market);
        let (ours, theirs) =
            if side == Side::Buy { (hint.buy, hint.sell) } else { (hint.sell, hint.buy) };
        let named = self.slot_of(&ours).filter(|_| theirs.group == other);
        self.crossing(hint.market).any(|slot| Some(slot) == named)
    }

    pub fn take_hint(&mut self, hint: &Match, out: &mut Output) {
        if hint.id.group == self.group {
            let opened = self.would_match(hint) && self.open_match(hint.market, out);
            let query = Query::Book { market: hint.market, after: None, levels: 0 };
            out.push(Record::Reading {
                id: hint.id,
                query: Box::new(query),
                reading: Reading::Match { opened },
            });
        }
    }
}
