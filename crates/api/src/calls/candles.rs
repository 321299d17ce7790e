//! A market's candles and ticker, as its base's group keeps them (M8). Other candles are built from
//! its trades.

use super::certified;
use super::markets::{Walk, walk};
use crate::bundle::Bundle;
use crate::call::{Call, parse};
use crate::error::{Error, Result};
use crate::render::{Render, maybe};
use axum::response::Response;
use harbourline_types::{
    Candle, Candles, CandlesQuery, Lead, MarketId, Millis, Print, Query, Reading, RecordRef,
};
use serde_json::{Value, json};
use std::collections::BTreeMap;

const LATEST: Millis = (1 << 53) - 1;

/// A trade may be dated by the other group's clock, and so after its delta. The group's leads say
/// by how much (S5). For trades from before it kept those, this is allowed beyond what a walk has seen.
const MARGIN_MS: Millis = 1000;

/// Builds candles from the newest delta back, with each trade at its own time. A trade is published
/// when it settles, so a delta may have trades of any earlier interval.
struct Chart {
    interval: Millis,
    limit: usize,
    /// Earlier pages have the trades from this time on.
    before: Option<Millis>,
    bars: BTreeMap<Millis, Bar>,
    leads: Vec<Lead>,
    /// How far a trade has been dated after its delta.
    ahead: Millis,
    /// No delta that is yet to be taken has a later trade.
    reached: Millis,
}

struct Bar {
    candle: Candle,
    /// The times of its first and last trade.
    span: (Millis, Millis),
    newest_delta: RecordRef,
}

impl Chart {
    fn new(interval: Millis, limit: usize, before: Option<Millis>, leads: Vec<Lead>) -> Chart {
        let bars = BTreeMap::new();
        Chart { interval, limit, before, bars, leads, ahead: 0, reached: Millis::MAX }
    }

    /// The start of the page's oldest candle, once all of the page's are whole.
    fn full_from(&self) -> Option<Millis> {
        self.bars.keys().nth_back(self.limit - 1).copied().filter(|start| *start > self.reached)
    }

    /// Returns false, and takes nothing, if the delta at `at` is older than the page.
    fn take(&mut self, (at, published): (RecordRef, Millis), prints: &[Print]) -> bool {
        let dated = || prints.iter().rev().map(|it| (it.time.unwrap_or(published), it));
        self.ahead =
            dated().map(|(time, _)| time.saturating_sub(published)).fold(self.ahead, Ord::max);
        let led = self.leads.iter().map(|lead| lead.latest.min(published.saturating_add(lead.ms)));
        self.reached = led.fold(published + self.ahead + MARGIN_MS, Ord::max);
        if self.full_from().is_some() {
            return false;
        }
        for (time, print) in dated().filter(|(time, _)| self.before.is_none_or(|it| *time < it)) {
            let trade = Candle::of_trade(time - time % self.interval, print.price, print.lots);
            let add = |Bar { candle, span: (first, last), .. }: &mut Bar| {
                let open = if time <= *first { trade.open } else { candle.open };
                let close = if time > *last { trade.close } else { candle.close };
                *candle = Candle { open, close, ..trade.followed_by(*candle) };
                (*first, *last) = (time.min(*first), time.max(*last));
            };
            let new = Bar { candle: trade, span: (time, time), newest_delta: at };
            self.bars.entry(trade.start).and_modify(add).or_insert(new);
        }
        true
    }

    /// The candles, newest first and each with whether it is partial, and where the next page starts.
    /// `untaken` is the first delta that the walk has left.
    fn page(mut self, untaken: Option<RecordRef>) -> (Vec<(Candle, bool)>, Start) {
        let from = self.bars.keys().nth_back(self.limit - 1).copied();
        let from = if untaken.is_some() { self.full_from() } else { from };
        let shown = self.bars.split_off(&from.unwrap_or(0)).into_values().rev();
        let shown =
            shown.map(|it| (it.candle, untaken.is_some() && it.candle.start <= self.reached));
        let next = self.bars.values().map(|it| it.newest_delta).max().or(untaken);
        (shown.collect(), (from.or(self.before), next))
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
type Start = (Option<Millis>, Option<RecordRef>);

fn cursor(call: &Call) -> Result<Start> {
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

async fn built(call: &Call, interval: Millis, (before, from): Start) -> Result<Response> {
    let (market, limit) = (call.market()?.0, call.limit()? as usize);
    let from = Walk::start(call, from).await?;
    let read = call.read(call.market()?.1.base, Query::Watermark(Some(market))).await?;
    let Reading::Watermark(mark) = &read.reading else { return Err(Error::senseless()) };
    let mut chart = Chart::new(interval, limit, before, mark.leads.to_vec());
    let (untaken, in_doubt, bundle) =
        walk(call, from, |delta| chart.take((delta.at, delta.time()), &delta.depth.trades)).await?;
    let (candles, (before, next)) = chart.page(untaken);
    let next = next.map(|at| before.map_or(at.to_string(), |time| format!("{time}_{at}")));
    let show = |(it, is_partial): &(Candle, bool)| show(&call.app.render, market, it, *is_partial);
    let candles: Value = candles.iter().map(show).collect();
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
fn pages_of_every_size_have_each_trade_once_and_at_its_own_time() {
    check_pages(0, true);
}

#[test]
fn pages_have_the_trades_from_when_the_other_groups_clock_was_far_ahead() {
    check_pages(20_000, true);
}

#[test]
#[should_panic(expected = "the pages lack trades")]
fn known_issue_pages_lose_such_trades_from_before_groups_kept_leads() {
    check_pages(20_000, false);
}

/// For a while, trades are dated so much further `ahead`.
#[cfg(test)]
fn check_pages(ahead: Millis, has_leads: bool) {
    use harbourline_types::{FillId, GroupId, Side};
    use rand::{Rng, SeedableRng};
    let (mut rng, group) = (rand::rngs::StdRng::seed_from_u64(1), GroupId(0));
    let deltas = Vec::from_iter((0..200).map(|height| {
        let (record, published) = (RecordRef { group, height, index: 0 }, 10_000 + 150 * height);
        let (fill, taker_side) = (FillId { home: group, sequence: 1 }, Side::Buy);
        let latest = published + 900 + if (40..50).contains(&height) { ahead } else { 0 };
        let print = |_| {
            let time = rng.random_bool(0.9).then(|| latest - rng.random_range(0..5000));
            Print { fill, record, taker_side, price: rng.random_range(1..99), lots: 2, time }
        };
        ((record, published), Vec::from_iter((0..height % 3).map(print)))
    }));
    let mut trades = Vec::new();
    for ((_, published), prints) in &deltas {
        trades.extend(
            prints
                .iter()
                .map(|it| Candle::of_trade(it.time.unwrap_or(*published), it.price, it.lots)),
        );
    }
    trades.sort_by_key(|it| it.start);
    trades.iter_mut().for_each(|it| it.start -= it.start % 1000);
    let runs = trades.chunk_by(|a, b| a.start == b.start).rev();
    let whole = Vec::from_iter(
        runs.flat_map(|it| it.iter().copied().reduce(Candle::followed_by)).map(|it| (it, false)),
    );

    let lead = Lead { ms: 900 + ahead, latest: deltas[49].0.1 + 900 + ahead };
    for (limit, most_deltas) in [(1, 200), (3, 200), (99, 200), (1, 7), (3, 30)] {
        let (mut shown, mut start) = (Vec::new(), (None, deltas.last().map(|it| it.0.0)));
        while let (before, Some(from)) = start {
            let mut chart =
                Chart::new(1000, limit, before, Vec::from_iter(has_leads.then_some(lead)));
            let mut back = deltas[..=from.height as usize].iter().rev().enumerate();
            let untaken =
                back.find(|(taken, it)| *taken == most_deltas || !chart.take(it.0, &it.1));
            let (candles, next) = chart.page(untaken.map(|(_, it)| it.0.0));
            shown.extend(candles);
            start = next;
        }
        assert!(most_deltas < deltas.len() || shown == whole, "the pages lack trades");
        for (candle, _) in &whole {
            let parts = shown.iter().filter(|it| it.0.start == candle.start);
            assert!(parts.clone().rev().skip(1).all(|(_, is_partial)| *is_partial));
            assert_eq!(
                parts.map(|it| it.0).reduce(Candle::followed_by).unwrap().value,
                candle.value
            );
        }
    }
}
