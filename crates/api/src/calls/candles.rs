//! A market's candles and ticker, as its base's group keeps them (M8). Other candles are built from
//! its trades.

use super::{certified, markets::walk};
use crate::bundle::Bundle;
use crate::call::{Call, parse};
use crate::error::{Error, Result};
use crate::render::{Render, maybe};
use axum::response::Response;
use harbourline_types::{
    Candle, Candles, CandlesQuery, MarketId, Millis, Print, Query, Reading, RecordRef,
};
use serde_json::{Value, json};

const LATEST: Millis = (1 << 53) - 1;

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
        for print in prints.iter().rev() {
            let trade = Candle::of_trade(start, print.price, print.lots);
            let later = self.candles.pop_if(|it| it.start == start);
            self.candles.push(later.map_or(trade, |later| trade.followed_by(later)));
        }
        true
    }
}

fn show(render: &Render, market: MarketId, candle: &Candle, partial: bool) -> Value {
    let price = |ticks| render.price(market, ticks);
    json!({
        "start": candle.start, "open": price(candle.open), "high": price(candle.high),
        "low": price(candle.low), "close": price(candle.close), "trades": candle.trades,
        "volume": render.size(market, candle.lots), "cost": render.cost(market, candle.value),
        "partial": partial,
    })
}

/// Where a page starts: before a time, and at a delta once the group's own candles are used up.
fn cursor(call: &Call) -> Result<(Option<Millis>, Option<RecordRef>)> {
    let Some(text) = call.optional::<String>("from")? else { return Ok((None, None)) };
    Ok(match (text.parse(), text.split_once('_')) {
        (Ok(time), _) => (Some(time), None),
        (_, Some((time, place))) => (Some(parse("from", time)?), Some(parse("from", place)?)),
        _ => (None, Some(parse("from", &text)?)),
    })
}

pub async fn candles(call: Call) -> Result<Response> {
    let interval = call.number("interval_ms", 1000..=LATEST)?.unwrap_or(60_000);
    let (since, until) = (call.number("since", 0..=LATEST)?, call.number("before", 0..=LATEST)?);
    let (market, limit, is_range) = (call.market()?.0, call.limit()?, since.or(until).is_some());
    let before = match cursor(&call)? {
        (None, None) => until,
        _ if is_range => return Err(crate::call::malformed("from goes without since and before")),
        (before, None) => before,
        from => return built(&call, interval, from).await,
    };
    let query = Query::Candles(CandlesQuery { market, interval, since, before, limit });
    let read = call.read(call.market()?.1.base, query).await?;
    let Reading::Candles(Candles { kept_from, candles }) = &read.reading else {
        return Err(Error::senseless());
    };
    if candles.is_empty() && *kept_from > 0 && !is_range {
        return built(&call, interval, (before, None)).await;
    }
    let has_more = !is_range && (candles.len() == limit as usize || *kept_from > 0);
    let shown = candles.iter().rev().map(|it| show(&call.app.render, market, it, false));
    let page = json!({
        "candles": shown.collect::<Value>(), "kept_from": LATEST.min(*kept_from),
        "next": maybe(candles.first().filter(|_| has_more).map(|it| it.start)),
    });
    call.proven(certified(&read, page), Bundle::from(&read)).await
}

async fn built(
    call: &Call,
    interval: Millis,
    (before, from): (Option<Millis>, Option<RecordRef>),
) -> Result<Response> {
    let (market, limit) = (call.market()?.0, call.limit()? as usize);
    let mut chart = Chart { interval, limit, candles: Vec::new(), reached: None };
    let (next, in_doubt, bundle) = walk(call, from, |delta| {
        before.is_some_and(|it| it <= delta.time()) || chart.take(delta.time(), &delta.depth.trades)
    })
    .await?;
    let cut_short = next.and(chart.reached);
    let show = |it: &Candle| show(&call.app.render, market, it, cut_short == Some(it.start));
    let next = next.map(|at| before.map_or(at.to_string(), |time| format!("{time}_{at}")));
    let candles: Value = chart.candles.iter().map(show).collect();
    call.proven(json!({ "candles": candles, "next": next, "in_doubt": in_doubt }), bundle).await
}

pub async fn ticker(call: Call) -> Result<Response> {
    let ((id, market), render) = (call.market()?, &call.app.render);
    let read = call.read(market.base, Query::Ticker(id)).await?;
    let Reading::Ticker(ticker) = &read.reading else { return Err(Error::senseless()) };
    let facts = json!({
        "market": render.market(id), "last": ticker.last.map(|it| render.price(id, it)),
        "day": ticker.day.map(|day| show(render, id, &day, !ticker.is_whole)),
    });
    call.proven(certified(&read, facts), Bundle::from(&read)).await
}

#[test]
fn candles_span_deltas_and_a_full_page_ends_between_intervals() {
    use harbourline_types::{FillId, GroupId, Side, Ticks};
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
    let newer =
        Candle { start: 5000, open: 6, high: 9, low: 3, close: 7, lots: 8, value: 50, trades: 4 };
    let older =
        Candle { start: 2000, open: 5, high: 5, low: 4, close: 4, lots: 4, value: 18, trades: 2 };
    assert_eq!((chart.candles, chart.reached), (vec![newer, older], Some(1000)));
}
