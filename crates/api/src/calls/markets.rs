//! Depth, trades and candles.

use super::certified;
use crate::call::{Call, malformed};
use crate::chain::{Head, fetch_delta};
use crate::error::{Error, Result};
use crate::render::{Render, maybe};
use crate::{bundle::Bundle, limits};
use axum::response::Response;
use harbourline_client::chain::{Cursor, Delta};
use harbourline_types::{Feed, MarketId, Millis, Print, Query, Reading, RecordRef, Ticks, Topic};
use serde_json::{Value, json};
use tokio::time::Instant;

const MOST_DELTAS: usize = 1000;

pub async fn depth(call: Call) -> Result<Response> {
    let ((id, market), levels) = (call.market()?, call.limit()?);
    let render = &call.app.render;
    let half = async |group, cursor| {
        let scale = &render.scales(id).ok_or_else(Error::senseless)?.price;
        let after = call.optional::<String>(cursor)?.map(|text| scale.parse(&text)).transpose()?;
        let read = call.read(group, Query::Book { market: id, after, levels }).await?;
        let Reading::Book { sequence, levels, .. } = &read.reading else {
            return Err(Error::senseless());
        };
        let half = json!({ "sequence": sequence, "levels": render.levels(id, levels) });
        Ok((certified(&read, half), read))
    };
    let ((bids, first), (asks, second)) =
        tokio::try_join!(half(market.quote, "bids_after"), half(market.base, "asks_after"))?;
    let mut bundle = Bundle::from(&first);
    bundle.add(second.at, &second.proven);
    call.proven(json!({ "market": market.name, "bids": bids, "asks": asks }), bundle).await
}

/// Shows `take` the deltas that list a market's trades, newest first, until it declines one or the
/// page's bounds are reached. Returns the first delta not taken.
async fn walk(
    call: &Call,
    mut take: impl FnMut(&Delta) -> bool,
) -> Result<(Option<RecordRef>, Bundle)> {
    let ((id, market), mut bundle) = (call.market()?, Bundle::default());
    let mut next: Option<RecordRef> = call.optional("from")?;
    match next {
        Some(from) if from.group != market.base => {
            return Err(malformed("from is no cursor of this market"));
        }
        Some(_) => {}
        None => {
            let topic = Topic { group: market.base, feed: Feed::Market(id) };
            let head = Head::read(&call.app, topic, 0, call.nonce).await?;
            bundle = Bundle::from(&head.read);
            if let Some(Cursor::Delta(at)) = head.last {
                next = Some(at);
            }
        }
    }
    let _turn = call.app.history_turn().await?;
    let started = Instant::now();
    for taken in 0..MOST_DELTAS {
        let Some(at) = next.filter(|_| started.elapsed() < limits::PAGE_TIME) else { break };
        let delta = match fetch_delta(&call.app, id, at).await {
            Ok(delta) if take(&delta) => delta,
            Err(error) if taken == 0 => return Err(error),
            _ => break,
        };
        bundle.add(at, &delta.proven);
        next = delta.depth.previous;
    }
    Ok((next, bundle))
}

pub async fn trades(call: Call) -> Result<Response> {
    let (limit, mut trades) = (call.limit()? as usize, Vec::new());
    let (next, bundle) = walk(&call, |delta| {
        let has_room = trades.len() < limit;
        let prints = delta.depth.trades.iter().rev().filter(|_| has_room);
        trades.extend(prints.map(|p| call.app.render.print(delta.depth.market, p, delta.time())));
        has_room
    })
    .await?;
    call.proven(json!({ "trades": trades, "next": maybe(next) }), bundle).await
}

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
    let (next, bundle) = walk(&call, |delta| chart.take(delta.time(), &delta.depth.trades)).await?;
    let candles = chart.show(&call.app.render, call.market()?.0, next.is_some());
    call.proven(json!({ "candles": candles, "next": maybe(next) }), bundle).await
}

#[test]
fn candles_span_deltas_and_a_full_page_ends_between_intervals() {
    use harbourline_types::{FillId, GroupId, Side};
    let prints = |prices: &[Ticks]| -> Vec<Print> {
        let (group, taker_side) = (GroupId(0), Side::Buy);
        let fill = FillId { home: group, sequence: 1 };
        let record = RecordRef { group, height: 1, index: 0 };
        prices.iter().map(|&price| Print { fill, record, taker_side, price, lots: 2 }).collect()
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
