//! Keeps a market's two halves from staying crossed (M1-M3).

use crate::book::offer::{Activity, Slot};
use crate::claims::Desk;
use crate::claims::hold::Hold;
use crate::claims::line::{Turn, Wait};
use crate::claims::plan::MAX_DEAD;
use crate::feeds::tops::{Cross, Width};
use crate::waits::Timer;
use harbourline_types::{
    FillId, FillKind, Leg, MarketId, Match, Millis, Open, Output, Query, Reading, Reason, Record,
    Side, limits,
};

/// The least time between a match that failed and one that a hint opens, or that claims may wait for.
const HINT_GAP_MS: Millis = 100;
/// How often a crossed market looks whether its other group is back in reach.
const REACH_GAP_MS: Millis = 500;

/// The offers in a match, unless the last one has used up as many. So one lot cannot have a whole
/// book reserved.
const FIRST_LEGS: usize = 64;
/// The matches of a deep cross that go at a time. One commit has room for them (B2).
const MAX_MATCHES: usize = 7;

impl Desk<'_> {
    pub(super) fn is_home(&self, market: MarketId) -> bool {
        self.cx.group < self.cx.half(market).1
    }

    /// The offers that count for a best price or a cross, best first. Those behind many dead ones
    /// are unknown until these are withdrawn.
    pub(super) fn on_offer(&self, market: MarketId) -> impl Iterator<Item = Slot> {
        let mut dead = 0;
        let counts = move |slot: Slot| {
            let offer = &self.offers[slot];
            let counts = self.is_live(offer) && offer.activity().arriving.is_none();
            dead += usize::from(!counts);
            (dead < MAX_DEAD).then_some(counts.then_some(slot))
        };
        self.offers.firm(market).map_while(counts).flatten()
    }

    /// The rank of the best price that a claim could get now.
    pub(super) fn best_live(&self, market: MarketId) -> Option<u64> {
        self.on_offer(market).next().map(|slot| self.offers[slot].priority().0)
    }

    /// The rank of the best price that a claim could get, now or by waiting.
    pub fn best_to_tell(&self, market: MarketId) -> Option<u64> {
        let tied = self.best_tied(market).or_else(|| self.far_from_ties(market, None));
        self.best_live(market).into_iter().chain(tied).min()
    }

    /// M2: the offers for which this group, as the market's home, would now claim.
    fn crossing(&self, market: MarketId) -> impl Iterator<Item = Slot> {
        let may_open = self.is_home(market) && self.cx.check_open(market).is_ok();
        let cross = self.tops.cross(market).filter(|_| may_open);
        let most = match cross.map(|it| (it.width, it.open.len())) {
            Some((Width::Narrow, 0)) => FIRST_LEGS,
            Some((Width::Wide, 0)) => limits::MAX_TRADES,
            Some((Width::Deep(legs), ..MAX_MATCHES)) => legs,
            _ => 0,
        };
        let crosses = |slot: &Slot| self.tops.will_cross(&self.offers[*slot].limit(0));
        self.on_offer(market).take(most).take_while(crosses)
    }

    /// Whether this half's offers cross the other's, or are in a match.
    pub fn awaits_a_match(&self, market: MarketId) -> bool {
        self.is_crossed(market) || self.claims.wanted(market).matches > 0
    }

    /// Opens a match if the book is crossed, or sets a timer if the last one failed too recently.
    pub fn match_if_due(&mut self, market: MarketId, out: &mut Output) {
        // Else one match after another could keep an offer from a claim that waits for it.
        if !self.claims.lines.waits_for(market, Wait::Match) {
            self.match_now(market, out);
        }
    }

    pub(super) fn match_now(&mut self, market: MarketId, out: &mut Output) {
        let first = self.claims.lines.first(market);
        // Matches that follow an overfull one are refused, so no more go until all have ended.
        let has_open = self.tops.cross(market).is_some_and(|it| !it.open.is_empty());
        if has_open
            || self.crossing(market).next().is_none()
            || first.is_some_and(Turn::is_cut_short)
        {
            return;
        }
        let Cross { failed_at, pause, .. } = *self.tops.cross_mut(market);
        let pause =
            if self.claims.has_any_waiting(market) { pause.min(HINT_GAP_MS) } else { pause };
        if failed_at + pause > self.cx.now {
            self.cx.waits.set_timer(failed_at + pause, Timer::Market(market));
        } else if self.is_held_off(market) {
            let again = (self.cx.now + 1).next_multiple_of(REACH_GAP_MS);
            self.cx.waits.set_timer(again, Timer::Market(market));
        } else {
            while self.open_match(market, out) && self.crossing(market).next().is_some() {}
        }
    }

    /// Whether a match would fail at once. Its pause could outlast a partition, and let the first
    /// new claims pass.
    fn is_held_off(&self, market: MarketId) -> bool {
        self.cx.engine.admits(self.cx.half(market).1, self.cx.now).is_err()
    }

    /// M3: resting offers that cross are older than an order which is about to claim, so the home
    /// opens a match for them first, unless a claim that waits here may be older still.
    pub fn let_resting_go_first(&mut self, market: MarketId, out: &mut Output) {
        if self.claims.lines.get(market).is_none() {
            self.match_if_due(market, out);
        }
    }

    /// Sends what must go before a taker's claim, in each market where this group pays for it.
    pub fn go_ahead_of(&mut self, open: &Open, out: &mut Output) {
        for leg in &open.legs {
            if self.cx.payer_of(&leg.limit) == self.cx.group {
                self.let_resting_go_first(leg.limit.market, out);
                self.tell_outlook(leg.limit.market, out);
            }
        }
    }

    /// Tells the other group this half's best price, ahead of what is sent next.
    pub fn tell_outlook(&mut self, market: MarketId, out: &mut Output) {
        if self.is_held_off(market) && self.tops.cross_mut(market).news.is_empty() {
            return;
        }
        let best = self.best_live(market);
        self.tops.tell_outlook(self.cx, market, best, out);
        self.offers.touch(market);
    }

    fn open_match(&mut self, market: MarketId, out: &mut Output) -> bool {
        let slots: Vec<_> = self.crossing(market).collect();
        let fill = self.claim_for(FillKind::Match, (&slots, Default::default()), out).ok();
        self.tops.cross_mut(market).open.extend(fill.filter(|_| slots.len() >= FIRST_LEGS));
        if fill.is_none() {
            self.tops.back_off(self.cx, market);
            self.match_if_due(market, out);
        } else {
            // Claims there wait for as long as the old price stands.
            self.tell_outlook(market, out);
        }
        fill.is_some()
    }

    pub fn after_match(&mut self, fill: FillId, hold: &Hold, aborted: Option<Reason>) {
        let (legs, market) = (&hold.open.legs, hold.first_leg().limit.market);
        self.offers.touch(market);
        // An offer that is used up or gave way is still in the table, until this match has let it go.
        let is_open = |leg: &Leg| {
            let offer = self.offers.slot_of(&leg.claimant.order).map(|slot| &self.offers[slot]);
            let stays = |it: &Activity| it.closing.is_none() && it.gives_way_to.is_empty();
            offer.is_some_and(|it| it.remaining() > 0 && stays(it.activity()))
        };
        let used = legs.iter().filter(|leg| !is_open(leg)).count();
        let has_failed = aborted.is_some() && is_open(&legs[0]);
        let cross = self.tops.cross_mut(market);
        cross.open.retain(|open| *open != fill);
        cross.width = match cross.width {
            width if matches!(aborted, Some(Reason::Contended | Reason::FillAborted)) => width,
            _ if used < FIRST_LEGS => Width::Narrow,
            _ if hold.brimming => Width::Deep((used * 3 / 4).max(FIRST_LEGS)),
            Width::Narrow => Width::Wide,
            width => width,
        };
        if has_failed {
            self.tops.back_off(self.cx, market);
        } else {
            cross.pause = 0;
        }
    }

    /// Whether ordering `hint` now would open a fill. The home claims for its own best offers, on
    /// the other group's word (M1).
    fn would_match(&self, hint: &Match) -> bool {
        let is_due =
            |c: &Cross| c.open.is_empty() && c.failed_at + c.pause.min(HINT_GAP_MS) <= self.cx.now;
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
