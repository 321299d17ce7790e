//! A match never waits, so it leaves out each pair whose taker is later than a claim that does (M2).

use crate::book::offer::Offer;
use crate::claims::Desk;
use crate::claims::yielding::OwnClaim;
use crate::tables::Mark;
use crate::waits::ForTies;
use harbourline_types::{ActionId, ClaimNews, FillId, FillKind, Leg, Limit, MarketId, Millis};
use std::cell::LazyCell;

/// The claims that one pair is held against.
const MAX_ELDERS: usize = 64;

impl Desk<'_> {
    /// The leg of the claim `fill` that could take the offer `order`.
    pub(super) fn leg_for(&self, fill: FillId, order: ActionId, offer: Limit) -> Option<&Leg> {
        let open = &self.claims.holds.get(&fill).filter(|it| it.open.kind != FillKind::Match)?.open;
        open.legs.iter().find(|Leg { limit, offers, .. }| {
            (limit.market, limit.side) == (offer.market, offer.side.opposite())
                && limit.side.accepts(limit.price, offer.price)
                && (offers.is_empty() || offers.contains(&order))
        })
    }

    /// An order that has waited longer may be waiting for the match, by way of the other group's line.
    fn is_recent(&self, since: Millis) -> bool {
        self.cx.now < since.saturating_add(self.cx.genesis.timings.claim_wait_ms)
    }

    pub(super) fn has_just_opened(&self, fill: FillId) -> bool {
        self.cx.engine.undecided_since(fill).is_some_and(|since| self.is_recent(since))
    }

    /// Whether one of this group's claims may yet be served. A sweep of several groups may have been, and wait elsewhere.
    fn may_still_wait(&self, fill: FillId) -> bool {
        let longest = self.cx.genesis.timings.longest_hold_ms();
        let has_time = |since: Millis| self.cx.now < since.saturating_add(longest);
        self.cx.engine.undecided_since(fill).is_some_and(has_time)
    }

    /// Whether this group's claims may wait for a match of `leg`: by way of the line here, or because
    /// there is too much for [`Desk::tell_elders`].
    fn may_wait_for(&self, Leg { limit, .. }: &Leg) -> bool {
        let crosses = |slot| limit.side.accepts(limit.price, self.offers[slot].price);
        self.claims.lines.get(limit.market).is_some()
            || self.claims.wanted(limit.market).claims as usize > MAX_ELDERS
            || self.on_offer(limit.market).take_while(|it| crosses(*it)).nth(MAX_ELDERS).is_some()
    }

    /// Whether an order that is older than a match's leg, which was `received` then, waits here, and could take `offer`.
    pub(super) fn has_elder_here(&self, received: Millis, offer: &Offer) -> bool {
        let (order, limit) = (offer.key.id(self.cx.group), offer.limit(0));
        let of_claim = |fill| {
            self.leg_for(fill, order, limit).filter(|_| self.has_just_opened(fill))?;
            Some(self.claims.holds[&fill].received_at(0))
        };
        let line = self.claims.lines.claims(offer.market);
        let waiters = self.cx.waits.waiters(ForTies(offer.market)).map(|it| it.fill);
        let claim = waiters.chain(line).take(MAX_ELDERS).find_map(of_claim);
        let places = self.claims.lines.accepting(offer.market, offer.priority().0);
        let place = places.take(MAX_ELDERS).find(|it| self.is_recent(it.since));
        claim.into_iter().chain(place.map(|it| it.placed_at)).any(|time| time < received)
    }

    /// The number of the last turn up to which the claims in line were all `received` earlier.
    pub(super) fn last_turn_before(&self, market: MarketId, received: Millis) -> u64 {
        let holds = self.claims.lines.claims(market).filter_map(|it| self.claims.holds.get(&it));
        let older = holds.take(MAX_ELDERS).take_while(|it| it.received_at(0) < received);
        older.last().map_or(0, |hold| hold.came.number)
    }

    /// This group's claims that it sent before it had `offer`, and that have no answer yet.
    fn claims_before(&self, offer: &Offer) -> impl Iterator<Item = (FillId, &OwnClaim)> {
        let own =
            self.claims.own_in(offer.market).take_while(|(_, own)| own.since <= offer.receipt);
        own.take(MAX_ELDERS).filter(|(fill, _)| self.may_still_wait(*fill))
    }

    /// Whether one of those could take `leg`, or an older order keeps a place (J9). They may be waiting
    /// for other pairs, if `offer` `holds_up` any.
    pub(super) fn has_elder_there(&self, offer: &Offer, leg: &Leg, holds_up: bool) -> bool {
        let may_be_ring = LazyCell::new(|| holds_up || self.may_wait_for(leg));
        let places = self.claims.places_in(offer.market).iter().take(MAX_ELDERS);
        let mut places =
            places.take_while(|it| self.is_recent(it.time) && it.height < offer.receipt.height());
        let could_take = |(fill, _)| {
            self.leg_for(fill, leg.claimant.order, leg.limit).is_some()
                && (self.has_just_opened(fill) || !*may_be_ring)
        };
        places.any(|it| it.limit.side.accepts(it.limit.price, leg.limit.price))
            || self.claims_before(offer).any(could_take)
    }

    /// A best price that a match has left out hides from the claims before it that their own elders
    /// have gone (M6). So each is told the best of those.
    pub fn tell_elders(&mut self, market: MarketId) {
        let offers = || self.on_offer(market).map(|slot| &self.offers[slot]).enumerate();
        // A claim that has taken a kept place counts from then, and stands ahead of those that the match heeds.
        let since =
            |own: &OwnClaim| if own.admitted == Mark::FIRST { own.since } else { own.admitted };
        let best_before = |own: &OwnClaim| {
            let best = offers().find(|(count, it)| it.receipt < since(own) || *count == MAX_ELDERS);
            best.map(|(_, offer)| offer.price)
        };
        let best = offers().next().map(|(_, best)| best.receipt);
        let claims = self
            .claims
            .own_in(market)
            .take(MAX_ELDERS)
            .filter(|(fill, own)| Some(since(own)) <= best && self.may_still_wait(*fill));
        let claims = claims.filter(|(fill, _)| fill.home == self.cx.group);
        for (fill, best) in claims.map(|(fill, own)| (fill, best_before(own))).collect::<Vec<_>>() {
            self.tops.add_news(market, fill.sequence, ClaimNews::Elders(best));
        }
    }
}
