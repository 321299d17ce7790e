//! Acts on what this group decides of a market, and on what the other group says it has (L2, L4).

use crate::bounds::CLOSES_PER_COMMIT;
use crate::exchange::Exchange;
use crate::offers::Slot;
use harbourline_types::MarketState::{Delisted, Halted, Open, Unlisted};
use harbourline_types::limits::DELTAS_OF_A_MARKET;
use harbourline_types::{
    CloseCause, GroupId, Listing, MAX_LISTINGS, MarketChange, MarketId, MarketState, Output,
    Reason, Record,
};

/// Positions in the table of offers that one commit searches for those of delisted markets.
const SEARCHED_PER_COMMIT: u32 = 1 << 15;

impl Exchange {
    pub fn listings(&self) -> &super::Listings {
        &self.cx.listings
    }

    fn decision_of(&self, group: GroupId, market: MarketId) -> MarketState {
        let of_group =
            |it: Listing| if self.cx.market(market).base == group { it.base } else { it.quote };
        self.cx.listing(market).map_or(Unlisted, of_group)
    }

    /// What `change` would make this group's decision, if it is allowed and changes that.
    pub(super) fn decision_after(
        &self,
        market: MarketId,
        change: MarketChange,
    ) -> Option<MarketState> {
        self.cx.genesis.market(market)?.partner_of(self.cx.group)?;
        let has_room = self.cx.serves(market) || self.cx.listings.changed.len() < MAX_LISTINGS;
        change.applied_to(self.decision_of(self.cx.group, market)).filter(|_| has_room)
    }

    /// What three members decide of a market in use, they decide of its name. So a successor, whenever
    /// they opened it, ends neither their halt nor their delisting.
    pub(super) fn carry_change(
        &mut self,
        market: MarketId,
        change: MarketChange,
        out: &mut Output,
    ) {
        if change == MarketChange::Open {
            return self.open_market(market, out);
        }
        let is_in_use = self.cx.listing(market).is_some_and(|it| it.was_agreed());
        self.change_market(market, change, out);
        for other in self.namesakes(market).into_iter().filter(|_| is_in_use) {
            self.change_market(other, change, out);
        }
    }

    fn open_market(&mut self, market: MarketId, out: &mut Output) {
        let earlier = self.namesakes(market);
        let is_halted = earlier.iter().any(|it| self.decision_of(self.cx.group, *it) == Halted);
        self.delist_namesakes(market, |it| !it.was_agreed(), out);
        self.feeds.start(market, earlier.len() as u64 * DELTAS_OF_A_MARKET);
        self.decide(market, if is_halted { Halted } else { Open }, out);
    }

    fn change_market(&mut self, market: MarketId, change: MarketChange, out: &mut Output) {
        if let Some(decision) = self.decision_after(market, change) {
            self.decide(market, decision, out);
        }
    }

    fn decide(&mut self, market: MarketId, decision: MarketState, out: &mut Output) {
        self.record_decision(self.cx.group, market, decision, out);
        self.tell_decision(market, out);
    }

    fn delist_namesakes(
        &mut self,
        market: MarketId,
        chosen: impl Fn(&Listing) -> bool,
        out: &mut Output,
    ) {
        for other in self.namesakes(market) {
            if self.cx.listing(other).is_some_and(|it| chosen(&it)) {
                self.change_market(other, MarketChange::Delist, out);
            }
        }
    }

    /// The other group's decision is dropped until this group has opened the market too. So each
    /// answers the first that it keeps.
    pub(crate) fn hear_decision(
        &mut self,
        market: MarketId,
        decision: MarketState,
        out: &mut Output,
    ) {
        let other = self.cx.half(market).1;
        let before = self.decision_of(other, market);
        if !self.cx.serves(market) || [decision, Delisted].contains(&before) || decision == Unlisted
        {
            return;
        }
        self.record_decision(other, market, decision, out);
        if before == Unlisted {
            self.tell_decision(market, out);
        }
        if decision == Delisted {
            self.change_market(market, MarketChange::Delist, out);
        } else if before == Unlisted && self.decision_of(self.cx.group, market) != Delisted {
            self.delist_namesakes(market, |_| true, out);
        }
        self.drop_spent_motions();
    }

    fn tell_decision(&mut self, market: MarketId, out: &mut Output) {
        let (other, decision) = (self.cx.half(market).1, self.decision_of(self.cx.group, market));
        self.cx.engine.send_listing(other, market, decision, out);
    }

    fn record_decision(
        &mut self,
        by: GroupId,
        market: MarketId,
        decision: MarketState,
        out: &mut Output,
    ) {
        let new = Listing { market, base: Unlisted, quote: Unlisted, since: 0 };
        let mut listing = self.cx.listing(market).unwrap_or(new);
        *(if self.cx.market(market).base == by { &mut listing.base } else { &mut listing.quote }) =
            decision;
        // Readers compare the two groups' listings, whose clocks may differ.
        listing.since =
            self.cx.clocks.after(self.cx.half(market).1, self.cx.now).max(listing.since + 1);
        self.cx.keep_listing(listing);
        self.offers.touch(market);
        out.push(Record::Listing(listing));
    }

    /// Closes the offers of delisted markets. None is added, so one pass through the table finds all.
    pub(crate) fn clear_delisted(&mut self, out: &mut Output) {
        let Some(mut next) = self.cx.listings.clearing_from else { return };
        let end = self.offers.positions().min(next.saturating_add(SEARCHED_PER_COMMIT));
        let mut closes = 0;
        while next < end && closes < CLOSES_PER_COMMIT {
            let market = self.offers.get(Slot(next)).map(|offer| offer.market);
            if market.is_some_and(|it| self.cx.check_open(it) == Err(Reason::MarketDelisted)) {
                // Its book picks no more, so it need not wait for that. The end only frees its room there.
                let (market, order) =
                    (self.offers[Slot(next)].market, self.party(Slot(next)).order);
                self.submit(harbourline_types::book::Entry::End { market, order }, out);
                self.close_order(Slot(next), CloseCause::Delisted, out);
                closes += 1;
            }
            next += 1;
        }
        self.cx.listings.clearing_from = (next < self.offers.positions()).then_some(next);
        self.follow_through(out);
    }
}
