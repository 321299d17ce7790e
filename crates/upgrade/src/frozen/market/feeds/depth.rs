//! Publishes each half of a book as conflated deltas (M4).

use crate::frozen::market::book::offer::rank;
use crate::frozen::market::state::Exchange;
use crate::frozen::market::state::Feed;
use crate::frozen::market::state::Timer;
use harbourline_types::{
    Depth, FillId, Level, MarketId, Output, Print, Reading, Record, RecordRef, Side, Ticks, Trade,
    limits::MAX_PAGE,
};
use std::ops::Bound;

/// Levels and trades past which a delta goes out early, so that no record grows without bound.
const FULL_DELTA: usize = 2048;

impl Exchange {
    /// Notes a settled trade for the next delta, if this is the market's base group.
    pub fn print(&mut self, fill: FillId, record: RecordRef, trade: &Trade) {
        let Trade { market, side, price, lots, offer_is_taker, .. } = *trade;
        if self.half(market).0 == Side::Sell {
            let taker_side = if offer_is_taker { side.opposite() } else { side };
            let prints = &mut self.core.feeds.entry(market).or_default().prints;
            prints.push(Print { fill, record, taker_side, price, lots });
            self.offers.touched.insert(market);
        }
    }

    pub fn publish_if_due(&mut self, market: MarketId, out: &mut Output) {
        let feed = self.core.feeds.entry(market).or_default();
        match self.offers.book(market).published.len() + feed.prints.len() {
            0 => {}
            size if size >= FULL_DELTA || feed.quiet_until <= out.time() => {
                self.publish(market, out)
            }
            _ => _ = self.core.timers.insert((feed.quiet_until, Timer::Market(market))),
        }
    }

    fn publish(&mut self, market: MarketId, out: &mut Output) {
        let side = self.half(market).0;
        let changes = self.offers.book_mut(market).take_changes();
        let levels: Vec<_> =
            changes.map(|(at, lots)| Level { price: rank(side, at), lots }).collect();
        let feed = self.core.feeds.entry(market).or_default();
        if levels.is_empty() && feed.prints.is_empty() {
            return;
        }
        feed.sequence += 1;
        feed.quiet_until = out.time().saturating_add(self.genesis.timings.depth_interval_ms);
        let (sequence, previous, trades) =
            (feed.sequence, feed.last, std::mem::take(&mut feed.prints));
        let depth = Depth { market, sequence, previous, levels, trades };
        feed.last = Some(out.push(Record::Depth(depth)));
    }

    /// A page of the book as it stands. Changes go out first, so that later deltas start from it.
    pub fn read_book(
        &mut self,
        market: MarketId,
        after: Option<Ticks>,
        count: u32,
        out: &mut Output,
    ) -> Reading {
        if !self.serves(market) {
            return Reading::Book { sequence: 0, last: None, levels: Vec::new() };
        }
        self.publish(market, out);
        let side = self.half(market).0;
        let from = after.map_or(Bound::Unbounded, |price| Bound::Excluded(rank(side, price)));
        let page = self.offers.book(market).levels.range((from, Bound::Unbounded));
        let level = |(at, lots): (&u64, &u64)| Level { price: rank(side, *at), lots: *lots };
        let levels = page.take(count.min(MAX_PAGE) as usize).map(level).collect();
        let Feed { sequence, last, .. } = self.core.feeds[&market];
        Reading::Book { sequence, last, levels }
    }
}
