//! Keeps claims that are built to fail from freezing a market (C7).
//!
//! A claim *ties* offers while it keeps them from others and may yet fail: a sweep that waits for
//! another group's grant, or an all-or-none claim in a queue. Each market owes for the time that
//! its offers were tied in vain, whoever tied them. While it owes too much it is *sheltered*:
//! ordinary claims wait for the ties in their way, and get those offers before any new tie does.
//! Even before that, a book claim waits for a tie rather than pay more or come up short.

use crate::book::offer::{Offer, rank};
use crate::claims::hold::Hold;
use crate::claims::plan::{Decision, Plan};
use crate::claims::ties::Ties;
use crate::claims::{Claims, Desk};
use crate::tables::Key;
use crate::waits::{ForTies, Timer};
use harbourline_types::{ActionId, FillId, GroupId, Leg, Lots, MarketId, Millis, Trade};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A market owes this many times what was tied in vain, and the debt drains in real time. So it
/// can be tied for a tenth of the time before it is sheltered.
const COST: Millis = 10;
const ALLOWANCE_MS: Millis = 2_000;
const MOST_DEBT_MS: Millis = 12_000;
/// More waiters than this are surveyed once in a commit, and not compared with each offer.
const WAITERS_COMPARED: usize = 64;
/// The tied offers of one price among which the oldest is looked for.
const TIES_COMPARED: usize = 16;
/// Past so many pairs of its offers and waiters, a sweep is taken to be in a waiter's way.
const PAIRS_COMPARED: usize = 4096;
/// No book claim passes a tied offer for a price that is worse by more than this part of it.
const FAR_PART: u64 = 20;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Shelter {
    pub debt_until: Millis,
    /// Ties that overlap are charged once.
    pub charged_at: Millis,
    /// Numbers the ties and the waiters as they come.
    pub turns: u64,
    pub ties: Ties,
    /// Offers that a failed tie gave back, each kept for the waiters up to this turn.
    pub kept: BTreeMap<Key, u64>,
}

/// A claim that holds nothing here, and waits for the ties that came before it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sheltered {
    pub turn: u64,
    pub fill: FillId,
    pub until: Millis,
}

/// What the many waiters of a market could take.
#[derive(Clone, Debug, Default)]
pub struct Wanted {
    /// The offers of those that name just one.
    named: BTreeSet<ActionId>,
    /// The rank of the worst price that any other accepts.
    limit: Option<u64>,
}

impl Shelter {
    pub fn next_turn(&mut self) -> u64 {
        self.turns += 1;
        self.turns
    }
}

impl Claims {
    fn shelter(&self, market: MarketId) -> Option<&Shelter> {
        self.shelters.get(&market)
    }

    pub(super) fn shelter_mut(&mut self, market: MarketId) -> &mut Shelter {
        self.shelters.entry(market).or_default()
    }

    pub(super) fn ties(&self, market: MarketId) -> Option<&Ties> {
        self.shelter(market).map(|shelter| &shelter.ties)
    }

    pub(super) fn has_ties(&self, market: MarketId) -> bool {
        self.ties(market).is_some_and(|ties| ties.best(None).is_some())
    }

    /// The turn of the market's oldest tie, or one after every turn.
    pub fn first_tie(&self, market: MarketId) -> u64 {
        self.ties(market).and_then(Ties::first_turn).unwrap_or(u64::MAX)
    }
}

impl Desk<'_> {
    pub(super) fn is_live_offer(&self, key: Key) -> bool {
        self.offers.find(&key).is_some_and(|it| self.is_live(&self.offers[it]))
    }

    /// Makes each tie's best offer a live one. One that has ended cannot come back, whatever its fill does (O11).
    pub fn loosen_ties(&mut self, market: MarketId) {
        let Some(shelter) = self.claims.shelters.get_mut(&market) else { return };
        let mut ties = std::mem::take(&mut shelter.ties);
        ties.loosen(|key| self.is_live_offer(key));
        self.claims.shelter_mut(market).ties = ties;
    }

    /// The same for as many as the claim `fill` can see: the best of all, and the best of the others.
    pub(super) fn loosen_ties_before(&mut self, market: MarketId, fill: FillId) {
        for own in [None, Some(fill)] {
            while let Some((best, tier)) = self.claims.ties(market).and_then(|it| it.best(own))
                && !self.is_live_offer(best.1)
            {
                self.claims.shelter_mut(market).ties.let_go(best, tier);
            }
        }
    }

    /// The rank of the best price that a claim could get by waiting, if the market is sheltered.
    pub(super) fn best_tied(&self, market: MarketId) -> Option<u64> {
        let shelter = self.claims.shelter(market)?;
        let is_sheltered = shelter.debt_until > self.cx.now + ALLOWANCE_MS;
        is_sheltered.then(|| shelter.ties.best(None))?.map(|((rank, _), _)| rank)
    }

    /// The rank of the first price that is far beyond an offer which a fill other than `own` ties.
    pub(super) fn far_from_ties(&self, market: MarketId, own: Option<FillId>) -> Option<u64> {
        let ((best, _), _) = self.claims.ties(market)?.best(own)?;
        best.checked_add(rank(self.cx.half(market).0, best) / FAR_PART + 1)
    }

    /// The rank from which a claim waits for an offer that another fill ties: `past` so many ticks. One that
    /// queues is waiting already, unless it would take a far worse price meanwhile.
    fn past_ties(
        &self,
        market: MarketId,
        (fill, decision): (FillId, Decision),
        past: u64,
    ) -> Option<u64> {
        if decision == Decision::Queue {
            return self.far_from_ties(market, Some(fill));
        }
        self.claims.ties(market)?.best(Some(fill))?.0.0.checked_add(past)
    }

    /// The market in which `plan` passes a tied offer for a far worse one.
    pub(super) fn passes_far(&self, fill: FillId, plan: &Plan) -> Option<MarketId> {
        self.reaches(fill, plan, |market| self.far_from_ties(market, Some(fill)))
    }

    /// The market in which `plan` takes an offer of the rank `from` or worse, unless its trader named that.
    fn reaches(
        &self,
        fill: FillId,
        plan: &Plan,
        from: impl Fn(MarketId) -> Option<u64>,
    ) -> Option<MarketId> {
        let legs = &self.claims.holds[&fill].open.legs;
        let is_reached = |trade: &&Trade| {
            from(trade.market).is_some_and(|from| rank(trade.side.opposite(), trade.price) >= from)
                && legs[usize::from(trade.leg)].offers.is_empty()
        };
        plan.trades.iter().find(is_reached).map(|trade| trade.market)
    }

    /// Whether `plan` has an offer that stands behind a tied one of the best price.
    fn takes_newer_than_tied(&self, market: MarketId, plan: &Plan) -> bool {
        let tied =
            self.claims.ties(market).into_iter().flat_map(Ties::best_offers).take(TIES_COMPARED);
        let first =
            tied.filter_map(|key| Some(self.offers[self.offers.find(&key)?].priority())).min();
        let mut offers = plan.offers.iter().map(|(slot, _)| &self.offers[*slot]);
        first.is_some_and(|first| offers.any(|it| it.market == market && it.priority() > first))
    }

    fn would_tie(&self, hold: &Hold, decision: Decision) -> bool {
        match decision {
            Decision::Grant => self.cx.is_spanning(&hold.open),
            Decision::Queue => hold.is_all_or_none(),
            Decision::Defer(_) | Decision::Refuse(_) => false,
        }
    }

    /// Makes a new claim wait if it is short and ties lie within its limit, if it would pass them far, or
    /// if it would take what an earlier waiter could. Says whether it waits.
    pub(super) fn wait_for_ties(&mut self, fill: FillId, decision: Decision, plan: &Plan) -> bool {
        let hold = &self.claims.holds[&fill];
        let is_tied = |leg: &&Leg| {
            let limit = rank(leg.limit.side.opposite(), leg.limit.price);
            let first = self
                .past_ties(leg.limit.market, (fill, decision), 0)
                .filter(|_| leg.offers.is_empty());
            self.best_tied(leg.limit.market).or(first).is_some_and(|best| best <= limit)
        };
        let is_short = || match decision {
            Decision::Queue => true,
            _ if hold.is_all_or_none() => false,
            Decision::Defer(_) => false,
            Decision::Grant | Decision::Refuse(_) => {
                let wanted = self.cx.made_here(&hold.open).map(|leg| leg.limit.lots);
                let found: Lots = plan.trades.iter().map(|trade| trade.lots).sum();
                found < wanted.fold(0, Lots::saturating_add)
            }
        };
        let is_spanning = self.cx.is_spanning(&hold.open);
        if is_spanning && !self.would_pass_waiter(fill, decision, plan) {
            return false;
        }
        let tied = is_short().then(|| self.cx.made_here(&hold.open).find(is_tied)).flatten();
        let worse = |market| {
            self.past_ties(
                market,
                (fill, decision),
                u64::from(!self.takes_newer_than_tied(market, plan)),
            )
        };
        let tied = tied.map(|leg| leg.limit.market).or_else(|| self.reaches(fill, plan, worse));
        let tied = tied.filter(|_| !is_spanning);
        let tied = tied.and_then(|market| Some((market, self.end_of_shelter(fill, market)?)));
        let (market, waiter) = match (tied, self.behind_waiters(hold, plan)) {
            (Some((market, until)), _) => {
                self.cx.waits.set_timer(until, Timer::Market(market));
                (
                    market,
                    Sheltered { turn: self.claims.shelter_mut(market).next_turn(), fill, until },
                )
            }
            (None, Some((market, last))) => (market, Sheltered { fill, ..last }),
            (None, None) => return false,
        };
        self.cx.waits.push(ForTies(market), waiter);
        self.tell_behind_ties(market, fill);
        if let Some(wanted) = self.claims.work.wanted.remove(&market) {
            let wanted = self.add_wants(wanted, fill, market);
            self.claims.work.wanted.insert(market, wanted);
        }
        true
    }

    /// Whether a sweep that need not die would be granted an offer which a waiter could take. It ties
    /// offers elsewhere while it waits, so it is held against each waiter, and not their widest limit.
    fn would_pass_waiter(&self, fill: FillId, decision: Decision, plan: &Plan) -> bool {
        let offers = plan.offers.iter().map(|(slot, _)| &self.offers[*slot]);
        let pairs = offers.flat_map(|offer| {
            self.cx.waits.waiters(ForTies(offer.market)).map(move |it| (it.fill, offer))
        });
        let could_take = |(count, (waiter, offer)): (usize, (FillId, &Offer))| {
            count >= PAIRS_COMPARED
                || self.leg_for(waiter, offer.key.id(self.cx.group), offer.limit(0)).is_some()
        };
        decision == Decision::Grant
            && !self.crowds_waiters(fill, decision, plan)
            && pairs.enumerate().any(could_take)
    }

    /// A claim outwaits the deadline of a tie's fill, unless that is in doubt and so may never end.
    fn time_for_ties(&self, fill: FillId, market: MarketId) -> Millis {
        let timings = &self.cx.genesis.timings;
        let since = self.claims.ties(market).and_then(|ties| ties.best_since(fill));
        let may_end = since.is_some_and(|since| self.cx.now < since + timings.appeal_after_ms);
        let longest =
            if may_end { timings.fill_deadline_ms + timings.claim_wait_ms / 4 } else { 0 };
        longest.max(timings.longest_wait_ms())
    }

    /// `None` if the claim has had its time to wait (C10). One is judged again if the commit that ended
    /// its wait had no room for it, and must not then go behind claims that came after it.
    fn end_of_shelter(&self, fill: FillId, market: MarketId) -> Option<Millis> {
        let (cx, longest) = (&self.cx, self.time_for_ties(fill, market));
        let since = cx.engine.undecided_since(fill);
        let Some(since) = since else { return Some(cx.now.saturating_add(longest)) };
        let until = since.saturating_add(longest);
        let last = cx.waits.waiters(ForTies(market)).next_back();
        let is_passed = cx.engine.has_waited(fill) && last.is_some_and(|it| it.until > until);
        (cx.now < until && !is_passed).then_some(until)
    }

    fn add_wants(&self, mut wanted: Wanted, fill: FillId, market: MarketId) -> Wanted {
        let legs =
            self.claims.holds.get(&fill).into_iter().flat_map(|it| self.cx.made_here(&it.open));
        for Leg { limit, offers, .. } in legs.filter(|leg| leg.limit.market == market) {
            if let [offer] = offers[..] {
                wanted.named.insert(offer);
            } else {
                wanted.limit = wanted.limit.max(Some(rank(limit.side.opposite(), limit.price)));
            }
        }
        wanted
    }

    /// Goes through a long line of waiters once in a commit, and not for each claim.
    pub(super) fn survey_waiters(&mut self, plan: &Plan) {
        if !self.cx.waits.has_any::<ForTies>() {
            return;
        }
        for market in plan.offers.iter().map(|(slot, _)| self.offers[*slot].market) {
            if self.cx.waits.count(ForTies(market)) > WAITERS_COMPARED
                && self.claims.work.wanted.get(&market).is_none()
            {
                let waiters = self.cx.waits.waiters(ForTies(market));
                let wanted =
                    waiters.fold(Wanted::default(), |all, it| self.add_wants(all, it.fill, market));
                self.claims.work.wanted.insert(market, wanted);
            }
        }
    }

    /// The market in which `plan` has an offer that earlier waiters could take, and the last of
    /// the waiters there.
    fn behind_waiters(&self, hold: &Hold, plan: &Plan) -> Option<(MarketId, Sheltered)> {
        plan.offers.iter().map(|(slot, _)| &self.offers[*slot]).find_map(|offer| {
            let waiters = || self.cx.waits.waiters(ForTies(offer.market));
            let first = waiters().find_map(|it| self.claims.holds.get(&it.fill))?;
            let is_behind = first.came.number < hold.came.number && self.is_awaited(offer);
            Some((offer.market, *waiters().next_back().filter(|_| is_behind)?))
        })
    }

    /// Whether a new claim would tie offers that waiters are to have first.
    pub(super) fn crowds_waiters(&self, fill: FillId, decision: Decision, plan: &Plan) -> bool {
        self.would_tie(&self.claims.holds[&fill], decision)
            && plan.offers.iter().any(|&(slot, lots)| {
                let offer = &self.offers[slot];
                let shelter = self
                    .claims
                    .shelter(offer.market)
                    .filter(|_| self.cx.waits.has(ForTies(offer.market)));
                shelter.is_some_and(|shelter| {
                    let is_kept = lots > 0 && shelter.kept.contains_key(&offer.key);
                    (decision == Decision::Queue || is_kept) && self.is_awaited(offer)
                })
            })
    }

    /// Whether a waiter could take `offer`. Rivals for any other must be free to queue, or the oldest
    /// of them would die like the rest (C5).
    fn is_awaited(&self, offer: &Offer) -> bool {
        let id = offer.key.id(self.cx.group);
        let could_take = |leg: &Leg| {
            leg.limit.market == offer.market
                && leg.limit.side.accepts(leg.limit.price, offer.price)
                && (leg.offers.len() != 1 || leg.offers[0] == id)
        };
        let line = ForTies(offer.market);
        if self.cx.waits.count(line) > WAITERS_COMPARED {
            let has = |it: &Wanted| Some(offer.priority().0) <= it.limit || it.named.contains(&id);
            return self.claims.work.wanted.get(&offer.market).is_none_or(has);
        }
        let mut holds =
            self.cx.waits.waiters(line).filter_map(|it| self.claims.holds.get(&it.fill));
        holds.any(|hold| self.cx.made_here(&hold.open).any(could_take))
    }

    /// Notes the offers that a claim is about to tie, if it is.
    pub(super) fn note_tie(&mut self, fill: FillId, decision: Decision, plan: &Plan) {
        if !self.would_tie(&self.claims.holds[&fill], decision) {
            return;
        }
        let since = self.cx.now;
        for &(slot, _) in
            plan.offers.iter().filter(|(_, lots)| *lots > 0 || decision == Decision::Queue)
        {
            let offer = &self.offers[slot];
            let (market, rank, key) = (offer.market, offer.priority().0, offer.key);
            let shelter = self.claims.shelter_mut(market);
            let turn = shelter.next_turn();
            shelter.ties.add(fill, (rank, key), (turn, since));
        }
    }

    /// Ends a fill's ties in the markets shared with one other group, which pay if it `failed`.
    pub fn untie(&mut self, fill: FillId, with: GroupId, failed: bool) {
        let hold = &self.claims.holds[&fill];
        if !hold.is_all_or_none() {
            return;
        }
        let now = self.cx.now;
        let is_shared = |id: &MarketId| {
            self.cx
                .genesis
                .market(*id)
                .is_some_and(|market| [market.base, market.quote].contains(&with))
        };
        for market in hold.open.legs.iter().map(|leg| leg.limit.market).filter(is_shared) {
            let Some(shelter) = self.claims.shelters.get_mut(&market) else { continue };
            let Some(tie) = shelter.ties.remove(fill) else { continue };
            self.offers.touch(market);
            if failed {
                let cost = COST * (now - tie.since.max(shelter.charged_at));
                shelter.debt_until = (shelter.debt_until.max(now) + cost).min(now + MOST_DEBT_MS);
                shelter.charged_at = now;
                if let Some(last) = self.cx.waits.waiters(ForTies(market)).next_back() {
                    shelter.kept.extend(tie.offers.iter().map(|(_, key)| (*key, last.turn)));
                }
            }
        }
    }

    /// Frees the offers that were kept for waiters who have been served.
    pub fn free_kept(&mut self, market: MarketId) {
        let first = self.cx.waits.waiters(ForTies(market)).next().map(|it| it.turn);
        self.claims
            .shelter_mut(market)
            .kept
            .retain(|_, turn| first.is_some_and(|first| first <= *turn));
    }
}
