//! The places that this group keeps for the other half's orders (J9). One stands in the line only while it
//! is the oldest that could take an offer, so the rest hold up no claim.

use crate::book::offer::rank;
use crate::claims::Desk;
use crate::claims::line::{Holder, Kept};
use crate::tables::Mark;
use harbourline_types::{Lots, MarketId, Open, Output, Place};

/// Behind more places than this, a claim waits even if there is enough for all.
const MAX_PASSED: usize = 64;

impl Desk<'_> {
    /// Takes the other group's word. A place lasts for as long as its order can wait: for an end, and then
    /// for the fills of the offer that has closed.
    pub fn take_place(&mut self, Place { market, order, lots, placed_at }: Place, out: &Output) {
        let (since, timings) = (self.cx.now, &self.cx.genesis.timings);
        let until = since + timings.longest_end_ms() + timings.longest_hold_ms();
        let price = self.tops.cross_mut(market).next_place.take();
        let accepts = price.map_or(u64::MAX, |price| rank(self.cx.half(market).0, price));
        self.claims.lines.take_kept(market, order);
        if lots > 0 {
            let (number, mark) = (self.claims.lines.next_number(), Mark::next(out));
            let kept = Kept { order, lots, placed_at, accepts, number, mark, since, until };
            self.claims.lines.keep(market, kept);
        }
        self.line_up_places(market);
    }

    /// The rank of the best offer that an order could take now.
    fn best_to_take(&self, market: MarketId) -> Option<u64> {
        let hidden = self.offers.book(market).giving_way.but_for(None).next();
        self.best_live(market).into_iter().chain(hidden.map(|((rank, _), _)| rank)).min()
    }

    /// Brings a market's line up to date with its book, before a claim is served.
    pub fn line_up_places(&mut self, market: MarketId) {
        if self.claims.lines.keeps_any(market) {
            let best = self.best_to_take(market);
            let first = best.and_then(|it| self.claims.lines.accepting(market, it).next().copied());
            self.claims.lines.line_up(market, first);
        }
    }

    /// Whether a market's line has only kept places, and its best price has enough for them and for `open`.
    pub fn has_enough_for_all(&self, market: MarketId, open: &Open) -> bool {
        let Some(line) = self.claims.lines.get(market) else { return true };
        let has_only_places = line.turns.iter().all(|it| matches!(it.holder, Holder::Kept(_)));
        let Some(rank) = self.best_live(market).filter(|_| has_only_places) else { return false };
        let mut places =
            self.claims.lines.accepting(market, self.best_to_take(market).unwrap_or(rank));
        let ahead = places.by_ref().take(MAX_PASSED).map(|it| it.lots);
        let legs = self.cx.made_here(open).filter(|leg| leg.limit.market == market);
        let wanted = ahead.chain(legs.map(|it| it.limit.lots)).fold(0, Lots::saturating_add);
        let best = self.offers.book(market).open_levels(rank).next();
        places.next().is_none() && best.is_some_and(|(_, lots)| wanted <= lots)
    }
}
