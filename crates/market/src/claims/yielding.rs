//! A claim passes no older order: neither one of its own side that crosses what it would take (M6),
//! nor a better offer that only its own claim holds (M7).

use crate::book::offer::{Offer, Priority, Slot, rank};
use crate::claims::Desk;
use crate::claims::border::MAX_MISSES;
use crate::claims::hold::Hold;
use crate::claims::line::{Holder, Wait};
use crate::claims::plan::Plan;
use crate::tables::Mark;
use harbourline_types::{ClaimNews, FillId, Leg, Limit, Lots, MarketId, Millis, Output};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// A claim that this group has open for one order or one match.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OwnClaim {
    /// The best price of its legs, and all their lots.
    pub limit: Limit,
    /// When it was sent.
    pub since: Mark,
    /// Its order has had its place no longer than since then.
    pub admitted: Mark,
    pub bearing: Bearing,
}

/// What the claim of an offer means for other orders.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Bearing {
    /// Set if later claims wait for its offers (M7).
    pub wait: Option<Wait>,
    /// If it is a replacement's, when that was admitted.
    pub replaces_since: Option<Mark>,
    /// How often its gtc has missed another, and its weight if it does so again (M9).
    pub misses: u8,

    pub weight: Lots,
}

/// A claim waits for a large gtc rather than pay more by over this part of its price.
const FAR_PART: u64 = 1000;
/// The large gtcs of one half that are waited for at a time. Those of the two halves can each wait for the
/// one before, a trip at a time, so more could have a whole line refused.
const MAX_AWAITED: usize = 2;

impl Desk<'_> {
    /// That of the next claim of a gtc, for `limit`. The busier a market is, the more claims a wait holds
    /// up, and the larger the gtc must be to be waited for.
    pub(super) fn bearing(&self, limit: &Limit, last: Bearing) -> Bearing {
        let (wanted, lots) = (self.claims.wanted(limit.market), u128::from(limit.lots));
        let awaited =
            self.barriers(limit.market).filter(|it| it.1.bearing.wait == Some(Wait::Arrival));
        let is_large = lots > wanted.all && awaited.take(MAX_AWAITED).count() < MAX_AWAITED;
        let wait = last.replaces_since.map(|_| Wait::Replacement);
        let weight = Lots::try_from(wanted.again + lots).ok().filter(|_| last.misses < MAX_MISSES);
        let weight = weight.unwrap_or(Lots::MAX);
        Bearing { wait: wait.or(is_large.then_some(Wait::Arrival)), weight, ..last }
    }

    /// The market in which the claim would take an offer that an older order of its side crosses.
    pub(super) fn cross_before(&self, hold: &Hold) -> Option<MarketId> {
        let would_pass = |leg: &&Leg| {
            let Limit { market, side, price, .. } = leg.limit;
            let Some(older) = self.tops.best_before(self.cx, market, hold) else {
                return false;
            };
            let first = match leg.offers.is_empty() {
                true => self.on_offer(market).next(),
                false => {
                    self.named(leg).into_iter().find(|it| self.offers[*it].standing().is_firm())
                }
            };
            let offered = first.map(|slot| self.offers[slot].price);
            offered.is_some_and(|it| side.accepts(price, it) && side.accepts(older, it))
        };
        self.cx.made_here(&hold.open).find(would_pass).map(|leg| leg.limit.market)
    }

    /// The market in which `plan` has an offer that an older order of its side could not have, since it gives way.
    pub(super) fn close_before(&self, hold: &Hold, plan: &Plan) -> Option<(MarketId, Wait)> {
        let is_crossed = |offer: &&Offer| {
            offer.activity().met_own_in_match
                && !offer.standing().is_firm()
                && self
                    .tops
                    .best_before(self.cx, offer.market, hold)
                    .is_some_and(|older| offer.side.accepts(offer.price, older))
        };
        let mut offers = plan.offers.iter().filter(|it| it.1 > 0).map(|it| &self.offers[it.0]);
        offers.find(is_crossed).map(|offer| (offer.market, Wait::Close))
    }

    /// The market in which `plan` would pass an offer that its own claim may bring back.
    pub(super) fn offer_before(&self, hold: &Hold, plan: &Plan) -> Option<(MarketId, Wait)> {
        let legs = (0..).zip(&hold.open.legs);
        let mut legs =
            legs.filter(|(_, leg)| leg.offers.is_empty() && self.cx.maker_of(leg) == self.cx.group);
        legs.find_map(|(position, leg)| {
            let wait = self.offer_before_leg(hold, leg, self.last_taken(plan, position, leg))?;
            Some((leg.limit.market, wait))
        })
    }

    fn offer_before_leg(&self, hold: &Hold, leg: &Leg, last: Option<Priority>) -> Option<Wait> {
        if !self.may_look(leg.limit.market) {
            return Some(Wait::Room);
        }
        let worst = last.map_or(rank(leg.limit.side.opposite(), leg.limit.price), |it| it.0);
        let is_far = |offer: &Offer| worst.abs_diff(offer.priority().0) > offer.price / FAR_PART;
        let is_passed = |own: &OwnClaim, (slot, _): &(Slot, Lots)| {
            let offer = &self.offers[*slot];
            leg.limit.side.accepts(leg.limit.price, offer.price)
                && last.is_none_or(|last| offer.priority() < last)
                && (own.bearing.wait != Some(Wait::Arrival)
                    || is_far(offer) && !hold.had_place && !self.is_crossed(offer.market))
                && (own.bearing.wait == Some(Wait::Match) || self.is_older((own, offer), hold, leg))
                && *self.accounts.key(offer.owner) != leg.claimant.owner
                && self.is_live(offer)
        };
        let must_wait = |wait: &Wait| !self.lets_other_go_first(hold, leg.limit.market, *wait);
        let passed = self.barriers(leg.limit.market).filter(|(fill, own)| {
            self.charge_look();
            self.claims.holds[fill].reserved.iter().any(|it| is_passed(own, it))
                && !self.is_stuck_behind_place(leg.limit.market, *fill, own.bearing.replaces_since)
        });
        let coming = || self.passes_replacement(hold, leg, last).then_some(Wait::Replacement);
        let waits = passed.filter_map(|(_, own)| own.bearing.wait);
        waits.chain(std::iter::once_with(coming).flatten()).find(must_wait)
    }

    /// If so, a gtc's claim may wait for a match, which leaves offers to the claims that wait here (M2).
    pub(super) fn is_crossed(&self, market: MarketId) -> bool {
        self.on_offer(market)
            .next()
            .is_some_and(|best| self.tops.will_cross(&self.offers[best].limit(0)))
    }

    /// Whether an offer that `own` holds was here before a claim. A new order and a claim that have
    /// crossed on their way go by their groups' times and then by weight, unless the times are too
    /// far apart to be believed.
    fn is_older(&self, (own, offer): (&OwnClaim, &Offer), hold: &Hold, leg: &Leg) -> bool {
        let is_new = own.bearing.wait == Some(Wait::Arrival);
        let earliest = hold.came.time.saturating_sub(self.cx.genesis.timings.claim_wait_ms);
        let received = offer.escrowed_at - Millis::from(offer.ahead_ms);
        let goes_first = (leg.escrowed_at, own.bearing.weight) < (received, hold.weight);
        own.bearing.replaces_since.unwrap_or(offer.receipt) < hold.came.mark
            && !(is_new && goes_first && earliest <= leg.escrowed_at)
    }

    /// The place of the worst offer that a leg takes, if it gets all that it wants.
    fn last_taken(&self, plan: &Plan, position: u16, leg: &Leg) -> Option<Priority> {
        let trades = || plan.trades.iter().filter(|trade| trade.leg == position);
        let is_short = trades().map(|trade| trade.lots).sum::<Lots>() < leg.limit.lots;
        let last = trades().next_back().filter(|_| !is_short || plan.is_cut)?;
        Some(self.offers[self.offers.slot_of(&last.offer.order)?].priority())
    }

    pub(super) fn barriers(&self, market: MarketId) -> impl Iterator<Item = (FillId, &OwnClaim)> {
        let all = self.claims.barriers.range((market, FillId::FIRST)..);
        all.take_while(move |at| at.0 == market).map(|at| (at.1, &self.claims.own[at]))
    }

    /// Two arriving orders may each stand behind a claim that waits for the other. So each group names
    /// the claims for which it insists on waiting, and the other's line then does not wait in turn. The
    /// market's home insists on all, and the other group on replacements, which go first.
    fn insists(&self, market: MarketId, wait: Wait) -> bool {
        wait == Wait::Replacement || wait == Wait::Arrival && self.is_home(market)
    }

    /// The claims in a market's line for which their home waits, each with whether it goes first in a ring.
    fn awaited_in(&self, market: MarketId) -> impl Iterator<Item = (FillId, bool)> {
        let all = self.claims.awaited.range((market, FillId::FIRST)..);
        all.take_while(move |it| it.0 == market).filter_map(move |&(_, fill)| {
            let hold = &self.claims.holds[&fill];
            let stands = hold.owes_grant && self.claims.lines.has(market, fill, hold.came.number);
            Some((fill, hold.awaited.filter(|_| stands)?))
        })
    }

    fn lets_other_go_first(&self, first: &Hold, market: MarketId, wait: Wait) -> bool {
        let awaited = || self.awaited_in(market).map(|(_, goes_first)| goes_first);
        match wait {
            Wait::Arrival => first.awaited.is_some() || awaited().next().is_some(),
            Wait::Replacement if self.is_home(market) => {
                first.awaited.is_some() || awaited().any(|goes_first| !goes_first)
            }
            _ => false,
        }
    }

    /// Whether a replacement that was admitted at `since` is older than all that stands ahead of `fill`.
    /// Only then may that be served out of turn, or a member could read an order and then pass it.
    fn goes_first(&self, market: MarketId, fill: FillId, since: Option<Mark>) -> bool {
        let ahead =
            self.claims.own_in(market).take_while(|it| it.0 != fill).map(|it| it.1.admitted);
        let others =
            self.claims.own_in(market).filter(|it| it.0.home != fill.home).map(|it| it.1.admitted);
        let place = self.claims.first_place(market).map(|place| place.since);
        since.is_some_and(|since| place.into_iter().chain(ahead).chain(others).all(|it| it > since))
    }

    /// Whether to wait for `fill` could hold up the end which a place ahead of it needs (J9).
    pub(super) fn is_stuck_behind_place(
        &self,
        market: MarketId,
        fill: FillId,
        replaces_since: Option<Mark>,
    ) -> bool {
        self.is_behind_place(market, fill)
            && (replaces_since.is_none() || !self.is_behind_delay(market, fill))
            && !self.goes_first(market, fill, replaces_since)
    }

    /// The first replacement's claim in a line for which the other group's line waits, if this line waits
    /// for that one in turn: for a replacement, for a place whose end it holds up, or by way of a sweep.
    pub fn claim_in_ring(&self, market: MarketId) -> Option<FillId> {
        let line = self.claims.lines.get(market)?;
        let waits_for_other = match (line.wait, line.turns.front()?.holder) {
            (Wait::Replacement, _) => self.is_home(market),
            (Wait::Claim, Holder::Claim(sweep)) => !self.has_just_opened(sweep),
            (_, holder) => matches!(holder, Holder::Kept(_)),
        };
        waits_for_other.then(|| self.awaited_in(market).find(|it| it.1))?.map(|(fill, _)| fill)
    }

    /// Tells the other group for which of this one's claims the market's line insists on waiting.
    pub fn tell_awaited(&mut self, market: MarketId, out: &mut Output) {
        let line = self.claims.lines.get(market).filter(|line| self.insists(market, line.wait));
        // One that may go out of turn, and has not, waits as the first would.
        let first = line
            .and_then(|line| line.turns.front()?.claim())
            .or_else(|| self.claim_in_ring(market));
        let Some(first) = first.and_then(|it| self.claims.holds.get(&it)) else { return };
        // To name a later order would have the other line give way where there is no ring.
        let is_awaited = |(fill, own): &(FillId, &OwnClaim)| {
            let mut offers = self.claims.holds[fill].reserved.iter().map(|it| &self.offers[it.0]);
            own.bearing.wait.is_some_and(|it| self.insists(market, it))
                && offers.any(|offer| self.is_older((own, offer), first, first.first_leg()))
        };
        let awaited =
            self.barriers(market).filter(is_awaited).map(|it| (it.0, it.1.bearing.replaces_since));
        // A replacement may wait for its old offer's claim, however sure that is.
        let old = self
            .coming_in(market)
            .filter_map(|(_, it)| Some((self.offers.find(&it.old)?, it.since)));
        let holders = old.flat_map(|(slot, since)| {
            self.offers[slot].activity().holders.iter().map(move |fill| (*fill, Some(since)))
        });
        let all = awaited.chain(holders.filter(|(fill, _)| fill.home == self.cx.group));
        let all = all.filter(|(fill, _)| !self.is_behind_delay(market, *fill));
        for (fill, since) in all.collect::<Vec<_>>() {
            let goes_first = self.goes_first(market, fill, since);
            let told = &mut self.claims.hold_mut(fill).awaited;
            if *told < Some(goes_first) {
                *told = Some(goes_first);
                self.tops.add_news(market, fill.sequence, ClaimNews::Awaited { goes_first });
            }
        }
        self.tell_news(market, out);
    }

    /// Notes this group's claims that are out of time, and gives its book claims that were opened
    /// behind such a one of its offers. A stream that came back would have them take what that offer
    /// has lost.
    pub fn behind_late_claims(&mut self) -> Vec<FillId> {
        let (cx, mut lost, mut late, mut behind) = (&self.cx, BTreeSet::new(), vec![], vec![]);
        let first = FillId { home: cx.group, sequence: 0 };
        let own = self.claims.holds.range(first..).take_while(|(fill, _)| fill.home == cx.group);
        for (fill, hold) in own {
            let Some(since) = cx.engine.undecided_since(*fill) else { continue };
            let timings = &cx.genesis.timings;
            let deadline = since + timings.fill_deadline_ms;
            let wait = if cx.engine.has_waited(*fill) { timings.longest_wait_ms() } else { 0 };
            let follows = |leg: &Leg| leg.offers.is_empty() && lost.contains(&leg.limit.market);
            if hold.open.legs.iter().any(follows) {
                behind.push(*fill);
            } else if deadline.saturating_add(wait) <= cx.now {
                late.push(*fill);
                if hold.open.kind.sweep().is_none() && !hold.reserved.is_empty() {
                    lost.insert(hold.first_leg().limit.market);
                }
            } else if lost.is_empty() && cx.now < deadline {
                break;
            }
        }
        late.iter().chain(&behind).for_each(|fill| self.note_doomed(*fill));
        behind
    }
}
