//! A market's candles, built from its trades.

use super::markets::walk;
use crate::render::{Render, maybe};
use crate::{call::Call, error::Result};
use axum::response::Response;
use harbourline_types::{MarketId, Millis, Print, Ticks};
use serde_json::{Value, json};

#[derive(Debug, PartialEq)]
struct Candle {
    start: Millis,
    open: Ticks,
    high: Ticks,
    low: Ticks,
    close: Ticks,
    lots: u128,
    trades: u64,
}

/// Builds candles from the newest trade back.
struct Chart {
    interval: Millis,
    limit: usize,
    candles: Vec<Candle>,
    /// The interval of the oldest delta seen.
    reached: Option<Millis>,
}

impl Chart {
    /// Returns false, and takes nothing, if these trades are older than the page.
    fn take(&mut self, time: Millis, prints: &[Print]) -> bool {
        let start = time - time % self.interval;
        self.reached = Some(start);
        let is_new = self.candles.last().is_none_or(|candle| candle.start != start);
        if is_new && self.candles.len() == self.limit {
            return false;
        }
        if let Some(&Print { price, .. }) = prints.last().filter(|_| is_new) {
            let (open, high, low, close) = (price, price, price, price);
            self.candles.push(Candle { start, open, high, low, close, lots: 0, trades: 0 });
        }
        for print in prints.iter().rev() {
            let Some(candle) = self.candles.last_mut() else { break };
            (candle.high, candle.low) = (candle.high.max(print.price), candle.low.min(print.price));
            candle.open = print.price;
            candle.lots += u128::from(print.lots);
            candle.trades += 1;
        }
        true
    }

    fn show(&self, render: &Render, market: MarketId, has_more: bool) -> Value {
        let price = |ticks| render.price(market, ticks);
        let show = |candle: &Candle| {
            json!({
                "start": candle.start, "open": price(candle.open), "high": price(candle.high),
                "low": price(candle.low), "close": price(candle.close),
                "volume": render.size(market, candle.lots), "trades": candle.trades,
                "partial": has_more && self.reached == Some(candle.start),
            })
        };
        self.candles.iter().map(show).collect()
    }
}

pub async fn candles(call: Call) -> Result<Response> {
    let interval = call.number("interval_ms", 1000..=86_400_000)?.unwrap_or(60_000);
    let mut chart =
        Chart { interval, limit: call.limit()? as usize, candles: Vec::new(), reached: None };
    let (next, in_doubt, bundle) =
        walk(&call, |delta| chart.take(delta.time(), &delta.depth.trades)).await?;
    let candles = chart.show(&call.app.render, call.market()?.0, next.is_some());
    call.proven(json!({ "candles": candles, "next": maybe(next), "in_doubt": in_doubt }), bundle)
        .await
}

#[test]
fn candles_span_deltas_and_a_full_page_ends_between_intervals() {
    use harbourline_types::{FillId, GroupId, RecordRef, Side};
    let prints = |prices: &[Ticks]| -> Vec<Print> {
        let (group, taker_side) = (GroupId(0), Side::Buy);
        let fill = FillId { home: group, sequence: 1 };
        let record = RecordRef { group, height: 1, index: 0 };
        prices
            .iter()
            .map(|&price| Print { fill, record, taker_side, price, lots: 2, time: None })
            .collect()
    };
    let mut chart = Chart { interval: 1000, limit: 2, candles: Vec::new(), reached: None };
    assert!(chart.take(5999, &prints(&[9, 7])));
    assert!(chart.take(5000, &prints(&[6, 3])));
    assert!(chart.take(4500, &[]));
    assert!(chart.take(2500, &prints(&[4])));
    assert!(chart.take(2400, &prints(&[5])));
    assert!(!chart.take(1999, &prints(&[1])));
    let newer = Candle { start: 5000, open: 6, high: 9, low: 3, close: 7, lots: 8, trades: 4 };
    let older = Candle { start: 2000, open: 5, high: 5, low: 4, close: 4, lots: 4, trades: 2 };
    assert_eq!((chart.candles, chart.reached), (vec![newer, older], Some(1000)));
}
