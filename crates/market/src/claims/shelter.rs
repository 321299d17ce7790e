//! Keeps claims that are built to fail from freezing a market (C7).
//!
//! A claim *ties* offers while it keeps them from others and may yet fail: a sweep that waits for
//! another group's grant, or an all-or-none claim in a queue. Each market owes for the time that
//! its offers were tied in vain, whoever tied them. While it owes too much it is *sheltered*:
//! ordinary claims wait for the ties in their way, and get those offers before any new tie does.

use crate::book::offer::{Offer, rank};
use crate::claims::plan::{Decision, Plan};
use crate::state::Exchange;
use crate::state::Hold;
use crate::state::Timer;
use crate::state::{Shelter, Tie, Waiter};
use harbourline_types::{FillId, GroupId, Leg, Lots, MarketId, Millis, Output};

/// A market owes this many times what was tied in vain, and the debt drains in real time. So it
/// can be tied for a tenth of the time before it is sheltered.
const COST: Millis = 10;
const ALLOWANCE_MS: Millis = 2_000;
const MOST_DEBT_MS: Millis = 12_000;
/// More waiters than this are taken to want every offer.
const WAITERS_COMPARED: usize = 64;

impl Exchange {
    fn shelter(&self, market: MarketId) -> Option<&Shelter> {
        self.core.shelters.get(&market)
    }

    fn shelter_mut(&mut self, market: MarketId) -> &mut Shelter {
        self.core.shelters.entry(market).or_default()
    }

    /// The rank of the best price that a claim could get by waiting, if the market is sheltered.
    pub(crate) fn best_tied(&self, market: MarketId) -> Option<u64> {
        let shelter = self.shelter(market)?;
        let is_sheltered = shelter.debt_until > self.core.now + ALLOWANCE_MS;
        is_sheltered.then(|| shelter.ties.values().map(|tie| tie.best).min())?
    }

    fn would_tie(&self, hold: &Hold, decision: Decision) -> bool {
        match decision {
            Decision::Grant => self.is_spanning(&hold.open),
            Decision::Queue => hold.is_all_or_none(),
            Decision::Defer(_) | Decision::Refuse(_) => false,
        }
    }

    /// Makes a new claim wait if it is short, and ties lie within its limit. Says whether it waits.
    pub(crate) fn wait_for_ties(&mut self, fill: FillId, decision: Decision, plan: &Plan) -> bool {
        let hold = &self.core.holds[&fill];
        let is_tied = |leg: &&Leg| {
            let limit = rank(leg.limit.side.opposite(), leg.limit.price);
            self.best_tied(leg.limit.market).is_some_and(|best| best <= limit)
        };
        let is_short = || match decision {
            Decision::Queue => true,
            _ if hold.is_all_or_none() => false,
            Decision::Defer(_) => false,
            Decision::Grant | Decision::Refuse(_) => {
                let wanted = self.made_here(&hold.open).map(|leg| leg.limit.lots);
                let found: Lots = plan.trades.iter().map(|trade| trade.lots).sum();
                found < wanted.fold(0, Lots::saturating_add)
            }
        };
        let tied = (is_short() && !self.is_spanning(&hold.open))
            .then(|| self.made_here(&hold.open).find(is_tied));
        let Some(market) = tied.flatten().map(|leg| leg.limit.market) else { return false };
        // A tie lasts for one claim's wait and a few hops at most.
        let until = self.core.now.saturating_add(self.genesis.timings.claim_wait_ms / 2 * 3);
        self.core.timers.insert((until, Timer::Market(market)));
        let shelter = self.shelter_mut(market);
        let turn = shelter.next_turn();
        shelter.waiters.push_back(Waiter { turn, fill, until });
        true
    }

    /// Whether a new claim would tie offers that waiters are to have first.
    pub(crate) fn crowds_waiters(&self, fill: FillId, decision: Decision, plan: &Plan) -> bool {
        self.would_tie(&self.core.holds[&fill], decision)
            && plan.offers.iter().any(|&(slot, lots)| {
                let offer = &self.offers[slot];
                let shelter = self.shelter(offer.market).filter(|s| !s.waiters.is_empty());
                shelter.is_some_and(|shelter| {
                    let is_kept = lots > 0 && shelter.kept.contains_key(&offer.key);
                    (decision == Decision::Queue || is_kept) && self.is_awaited(shelter, offer)
                })
            })
    }

    /// Whether a waiter could take `offer`. Rivals for any other must be free to queue, or the oldest
    /// of them would die like the rest (C5).
    fn is_awaited(&self, shelter: &Shelter, offer: &Offer) -> bool {
        let id = offer.key.id(self.group);
        let could_take = |leg: &Leg| {
            leg.limit.market == offer.market
                && leg.limit.side.accepts(leg.limit.price, offer.price)
                && (leg.offers.len() != 1 || leg.offers[0] == id)
        };
        let mut holds = shelter.waiters.iter().filter_map(|it| self.core.holds.get(&it.fill));
        shelter.waiters.len() > WAITERS_COMPARED
            || holds.any(|hold| self.made_here(&hold.open).any(could_take))
    }

    /// Notes the offers that a claim is about to tie, if it is.
    pub(crate) fn note_tie(&mut self, fill: FillId, decision: Decision, plan: &Plan) {
        if !self.would_tie(&self.core.holds[&fill], decision) {
            return;
        }
        let since = self.core.now;
        for &(slot, _) in
            plan.offers.iter().filter(|(_, lots)| *lots > 0 || decision == Decision::Queue)
        {
            let offer = &self.offers[slot];
            let (market, best, key) = (offer.market, offer.priority().0, offer.key);
            let shelter = self.shelter_mut(market);
            let turn = shelter.next_turn();
            let tie =
                shelter.ties.entry(fill).or_insert(Tie { turn, since, best, offers: Vec::new() });
            tie.best = tie.best.min(best);
            tie.offers.push(key);
        }
    }

    /// Ends a fill's ties in the markets shared with one other group, which pay if it `failed`.
    pub(crate) fn untie(&mut self, fill: FillId, with: GroupId, failed: bool) {
        let hold = &self.core.holds[&fill];
        if !hold.is_all_or_none() {
            return;
        }
        let now = self.core.now;
        let is_shared = |id: &MarketId| {
            self.genesis
                .market(*id)
                .is_some_and(|market| [market.base, market.quote].contains(&with))
        };
        for market in hold.open.legs.iter().map(|leg| leg.limit.market).filter(is_shared) {
            let Some(shelter) = self.core.shelters.get_mut(&market) else { continue };
            let Some(tie) = shelter.ties.remove(&fill) else { continue };
            self.offers.touched.insert(market);
            if failed {
                let cost = COST * (now - tie.since.max(shelter.charged_at));
                shelter.debt_until = (shelter.debt_until.max(now) + cost).min(now + MOST_DEBT_MS);
                shelter.charged_at = now;
                if let Some(last) = shelter.waiters.back() {
                    shelter.kept.extend(tie.offers.iter().map(|key| (*key, last.turn)));
                }
            }
        }
    }

    /// Serves, in order, the waiters whose ties are over or whose time is up.
    pub(crate) fn serve_waiters(&mut self, out: &mut Output) {
        let shelters = self.core.shelters.iter();
        let markets: Vec<_> =
            shelters.filter(|(_, s)| !s.waiters.is_empty()).map(|(market, _)| *market).collect();
        let now = self.core.now;
        for market in markets {
            let ties = self.shelter(market).into_iter().flat_map(|shelter| shelter.ties.values());
            let first_tie = ties.map(|tie| tie.turn).min().unwrap_or(u64::MAX);
            let is_due = |waiter: &mut Waiter| waiter.turn < first_tie || waiter.until <= now;
            while let Some(waiter) = self.shelter_mut(market).waiters.pop_front_if(is_due) {
                self.serve_waiter(waiter.fill, out);
                self.follow_through(out);
            }
            let Shelter { waiters, kept, .. } = self.shelter_mut(market);
            kept.retain(|_, turn| waiters.front().is_some_and(|first| first.turn <= *turn));
        }
    }
}
