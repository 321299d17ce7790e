//! Publishes each half of a book as conflated deltas (M4).

use crate::context::Context;
use crate::feeds::Feeds;
use crate::feeds::charts::Charts;
use crate::offers::{Offers, rank};
use crate::waiting::Timer;
use harbourline_types::limits::MAX_PAGE;
use harbourline_types::{
    Depth, FillId, Level, MarketId, Millis, Output, Print, Reading, Record, RecordRef, Side, Ticks,
    Trade,
};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::ops::Bound;

/// Levels and trades past which a delta goes out early, so that no record grows without bound.
const FULL_DELTA: usize = 2048;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Feed {
    pub sequence: u64,
    pub last: Option<RecordRef>,
    /// No delta goes out before this.
    pub quiet_until: Millis,
    pub prints: Vec<Print>,
    pub charts: Charts,
}

impl Feeds {
    /// A new market's first delta follows the number `sequence`.
    pub fn start(&mut self, market: MarketId, sequence: u64) {
        self.markets.insert(market, Feed { sequence, ..Feed::default() });
    }

    /// Notes a settled trade. The market's base group lists it in its next delta.
    pub fn print(
        &mut self,
        cx: &Context,
        offers: &mut Offers,
        fill: FillId,
        record: RecordRef,
        trade: &Trade,
    ) {
        let Trade { market, side, price, lots, offer_is_taker, time, .. } = *trade;
        let time = time.unwrap_or(cx.now);
        self.leads.note(market, time, cx.now);
        if cx.half(market).0 == Side::Sell {
            let taker_side = if offer_is_taker { side.opposite() } else { side };
            let Feed { prints, charts, .. } = self.markets.entry(market).or_default();
            charts.note(time, price, lots);
            prints.push(Print { fill, record, taker_side, price, lots, time: Some(time) });
            offers.touch(market);
        }
    }

    /// A group that is not the market's base knows nothing of its trades.
    pub fn charts(&self, cx: &Context, market: MarketId) -> Cow<'_, Charts> {
        match cx.serves(market) && cx.half(market).0 == Side::Sell {
            true => {
                self.markets.get(&market).map(|it| Cow::Borrowed(&it.charts)).unwrap_or_default()
            }
            false => Cow::Owned(Charts::kept_from(Millis::MAX)),
        }
    }

    pub fn publish_if_due(
        &mut self,
        cx: &mut Context,
        offers: &mut Offers,
        market: MarketId,
        out: &mut Output,
    ) {
        let feed = self.markets.entry(market).or_default();
        match offers.depth(market).published.len() + feed.prints.len() {
            0 => {}
            size if size >= FULL_DELTA || feed.quiet_until <= out.time() => {
                self.publish(cx, offers, market, out)
            }
            _ => cx.waits.set_timer(feed.quiet_until, Timer::Market(market)),
        }
    }

    pub fn publish(
        &mut self,
        cx: &Context,
        offers: &mut Offers,
        market: MarketId,
        out: &mut Output,
    ) {
        let side = cx.half(market).0;
        let changes = offers.depth_mut(market).take_changes();
        let levels: Vec<_> =
            changes.map(|(at, lots)| Level { price: rank(side, at), lots }).collect();
        let feed = self.markets.entry(market).or_default();
        if levels.is_empty() && feed.prints.is_empty() {
            return;
        }
        feed.sequence += 1;
        feed.quiet_until = out.time().saturating_add(cx.genesis.timings.depth_interval_ms);
        let (sequence, previous, trades) =
            (feed.sequence, feed.last, std::mem::take(&mut feed.prints));
        let depth = Depth { market, sequence, previous, levels, trades };
        feed.last = Some(out.push(Record::Depth(depth)));
    }

    /// A page of the book as it stands. Changes go out first, so that later deltas start from it.
    pub fn read_book(
        &mut self,
        cx: &Context,
        offers: &mut Offers,
        market: MarketId,
        after: Option<Ticks>,
        count: u32,
        out: &mut Output,
    ) -> Reading {
        if !cx.serves(market) {
            return Reading::Book { sequence: 0, last: None, levels: Vec::new() };
        }
        self.publish(cx, offers, market, out);
        let side = cx.half(market).0;
        let from = after.map_or(Bound::Unbounded, |price| Bound::Excluded(rank(side, price)));
        let page = offers.depth(market).levels(from);
        let level = |(at, lots): (u64, u64)| Level { price: rank(side, at), lots };
        let levels = page.take(count.min(MAX_PAGE) as usize).map(level).collect();
        let Feed { sequence, last, .. } = self.markets[&market];
        Reading::Book { sequence, last, levels }
    }
}
