//! Finds the claims that wait here, and may yet take an offer that is ending (J7).

use crate::accounts::AccountNo;
use crate::book::offer::Offer;
use crate::book::offer::rank;
use crate::book::owners::Pick;
use crate::claims::line::{Holder, Wait};
use crate::claims::places::Needed;
use crate::endings::{End, Ending};
use crate::exchange::Exchange;
use crate::tables::Key;
use crate::waits::ForTies;
use harbourline_types::limits::MAX_TRADES;
use harbourline_types::{FillId, FillKind, Limit, MarketId, Millis};
use std::collections::{BTreeMap, BTreeSet};

/// How long a replacement waits for a place that only its new price meets. Any number of those may stand,
/// and each would add a trip (journal 760).
pub const MEETING_MS: Millis = 250;

/// When the first claim came that accepts each worse rank of prices. Both ascend.
type Steps = Vec<(u64, Millis)>;

/// What has been worked out of the claims that wait. They only get fewer while ends run.
#[derive(Default)]
pub struct Ahead {
    /// For each market: of those in its line, and of those that wait for ties or in another line.
    steps: Option<BTreeMap<MarketId, [Steps; 2]>>,
    /// For each owner and market, when the first came that queues on one of those offers.
    queued: Option<BTreeMap<(AccountNo, MarketId), Millis>>,
    /// For each market, the owners of the best offers that the other half crosses.
    crossed: BTreeMap<MarketId, BTreeSet<AccountNo>>,
}

fn steps(mut claims: Vec<(u64, Millis)>) -> Steps {
    claims.sort_by_key(|(_, since)| *since);
    claims.dedup_by(|later, earlier| later.0 <= earlier.0);
    claims
}

impl Exchange {
    fn needed(&self, &Ending { owner, height, ref end, .. }: &Ending) -> Needed {
        Needed { owner, height, action: end.action().map(|it| it.id(self.cx.group)) }
    }

    /// When a claim came, unless it has had its answer.
    fn waits_since(&self, fill: FillId) -> Option<Millis> {
        self.claims.holds().get(&fill).filter(|it| it.owes_grant).map(|it| it.came.time)
    }

    /// A sweep waits in one market, and may yet take offers in all of its own.
    fn steps_of_markets(&self) -> BTreeMap<MarketId, [Steps; 2]> {
        let mut claims = BTreeMap::<MarketId, [Vec<_>; 2]>::new();
        let mut waiting = Vec::new();
        for ties in self.cx.waits.causes::<ForTies>() {
            waiting.extend(self.cx.waits.waiters(ties).map(|it| (it.fill, None)));
        }
        for market in self.claims.lines.markets() {
            let mut widest = None;
            for turn in self.claims.lines.get(market).into_iter().flat_map(|line| &line.turns) {
                match turn.claim() {
                    Some(_) if turn.accepts.is_some() && turn.accepts <= widest => {}
                    Some(fill) => {
                        widest = widest.max(self.waits_since(fill).and(turn.accepts));
                        waiting.push((fill, Some(market)));
                    }
                    None => {
                        let accepts =
                            if let Holder::Kept(it) = turn.holder { it.accepts } else { u64::MAX };
                        claims.entry(market).or_default()[0].push((accepts, turn.since));
                    }
                }
            }
        }
        for (fill, line) in waiting {
            let Some(since) = self.waits_since(fill) else { continue };
            for leg in self.cx.made_here(&self.claims.holds()[&fill].open) {
                let Limit { market, side, price, .. } = leg.limit;
                let lists = claims.entry(market).or_default();
                lists[usize::from(line != Some(market))]
                    .push((rank(side.opposite(), price), since));
            }
        }
        claims.into_iter().map(|(market, lists)| (market, lists.map(steps))).collect()
    }

    fn steps_ahead<'a>(&self, ahead: &'a mut Ahead) -> &'a BTreeMap<MarketId, [Steps; 2]> {
        ahead.steps.get_or_insert_with(|| self.steps_of_markets())
    }

    /// When the first claim or place came that waits, and accepts a price of this `rank` in `market`. The offer
    /// that ends has the rank `offered`.
    fn first_claim_in(
        &self,
        (market, rank, offered): (MarketId, u64, u64),
        ending: &Ending,
        ahead: &mut Ahead,
    ) -> Option<Millis> {
        let first = |steps: &Steps| Some(steps.get(steps.partition_point(|it| it.0 < rank))?.1);
        let end = self.needed(ending);
        let rank_of_place =
            if self.cx.now < ending.fence.time + MEETING_MS { rank } else { offered };
        let place = self.claims.lines.accepting(market, rank_of_place).next();
        let place = place.filter(|it| !self.claims.is_later(market, it, end)).map(|it| it.since);
        let Some([in_line, elsewhere]) = self.steps_ahead(ahead).get(&market) else { return place };
        let in_line = first(in_line).filter(|_| !self.claims.waits_for_later(market, end));
        [in_line, first(elsewhere), place].into_iter().flatten().min()
    }

    /// The rank of the order that `ending` puts in its offer's stead, or one after all.
    fn rank_of_successor(&self, ending: &Ending, market: MarketId) -> u64 {
        let End::Replacement(id) = ending.end else { return u64::MAX };
        let new = self.endings.successors.get(ending.owner, id).map(|it| &it.order);
        let new = new.filter(|it| it.limit.market == market);
        new.map_or(u64::MAX, |it| rank(it.limit.side, it.limit.price))
    }

    /// When the first claim came that may yet take the offer `order`, or meet its replacement.
    pub(super) fn first_claim_on(
        &self,
        order: &Key,
        ending: &Ending,
        ahead: &mut Ahead,
    ) -> Option<Millis> {
        let offer = &self.offers[self.offers.find(order)?];
        let queued = offer.activity().queue.iter().find_map(|fill| self.waits_since(*fill));
        let best = self.rank_of_successor(ending, offer.market).min(offer.priority().0);
        let waiting = self.first_claim_in((offer.market, best, offer.priority().0), ending, ahead);
        let is_awaited = offer.activity().met_own_in_match
            && self.claims.lines.waits_for(offer.market, Wait::Close);
        queued.into_iter().chain(waiting.filter(|_| !is_awaited)).min()
    }

    /// The same for any offer of the ending's owner, in one market or in all. It may have a million,
    /// so they are not searched for their prices.
    pub(super) fn first_claim_of(
        &self,
        ending @ &Ending { owner, .. }: &Ending,
        only: Option<MarketId>,
        ahead: &mut Ahead,
    ) -> Option<Millis> {
        let is_meant = |market: MarketId| only.is_none_or(|only| only == market);
        let has_offers = |market: &MarketId| {
            let pick = Pick { market: Some(*market), skips_stopped: true };
            is_meant(*market) && self.offers.owned(owner, pick, None).next().is_some()
        };
        let markets = Vec::from_iter(self.steps_ahead(ahead).keys().copied().filter(has_offers));
        let markets = markets.into_iter();
        let waiting = markets.filter_map(|it| self.first_claim_in((it, 0, 0), ending, ahead)).min();
        let queued = ahead.queued.get_or_insert_with(|| self.queued_claims());
        let own = queued.range((owner, MarketId(0))..=(owner, MarketId::LAST));
        own.filter(|((_, it), _)| is_meant(*it)).map(|(_, since)| *since).chain(waiting).min()
    }

    /// Whether the offer `order`, or else any that `ending` is for, has yet to be matched with a resting order that
    /// crosses it. Only the fence's answer shows that such an order is still there.
    pub(super) fn awaits_match(
        &self,
        order: Option<Key>,
        ending: &Ending,
        ahead: &mut Ahead,
    ) -> bool {
        let is_crossed =
            |offer: &Offer| offer.standing().is_firm() && self.tops.will_cross(&offer.limit(0));
        // A reduction would end an offer that a match holds, though that may give it all back (O17). Later
        // ends of that offer wait with it.
        let is_held = |offer: &Offer| {
            let is_match = |fill| self.claims.holds()[fill].open.kind == FillKind::Match;
            self.endings.is_reducing(offer.key, ending.height)
                && offer.activity().holders.iter().any(is_match)
        };
        let may_match = |market: &&MarketId| {
            self.tops.answered(**market) >= ending.began.0
                && self.cx.check_open(**market).is_ok()
                && !self.claims.waits_for_later(**market, self.needed(ending))
        };
        ending.guard.fenced.iter().filter(may_match).any(|market| match order {
            Some(order) => self
                .offers
                .find(&order)
                .map(|it| &self.offers[it])
                .is_some_and(|it| is_crossed(it) || is_held(it)),
            None => {
                let best = self.offers.firm(*market).take(MAX_TRADES).map(|it| &self.offers[it]);
                let owners = || best.take_while(|it| is_crossed(it)).map(|it| it.owner).collect();
                ahead.crossed.entry(*market).or_insert_with(owners).contains(&ending.owner)
            }
        })
    }

    fn queued_claims(&self) -> BTreeMap<(AccountNo, MarketId), Millis> {
        let mut queued = BTreeMap::new();
        for hold in self.claims.holds().values() {
            for offer in hold.places.iter().map(|(slot, _)| &self.offers[*slot]) {
                let first = queued.entry((offer.owner, offer.market)).or_insert(hold.came.time);
                *first = hold.came.time.min(*first);
            }
        }
        queued
    }
}
