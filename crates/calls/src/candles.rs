//! Candles and tickers, which a market's base group certifies (M8). Candles that it does not keep are
//! built here, from verified trades.

use crate::context::Context;
use crate::failure::{Result, bad};
use crate::markets::{best, page_size};
use crate::shapes::texts;
use crate::tape::{Row, Walk, watermark};
use crate::units::Units;
use harbourline_client::{Error, Unserved};
use harbourline_types::{self as types, CandlesQuery, Millis, Query, Reading, Side, limits};
use std::collections::BTreeMap;
use std::sync::Arc;

const MINUTE: Millis = 60_000;

given! {
    pub struct TickerQuery {
        pub market: String,
        /// Leaves out `bid` and `ask`, so that only the base's group is needed.
        pub without_book: Option<bool>,
    }

    pub struct CandleQuery {
        pub market: String,
        /// Such as `30s`, `15m`, `4h`, `1d` or `1w`; by default `1m`. Whole minutes are far quicker.
        pub timeframe: Option<String>,
        /// The first that start from then on. With none, the last.
        pub since: Option<Millis>,
        pub before: Option<Millis>,
        pub limit: Option<u32>,
    }
}

shown! {
    pub struct Candle {
        pub start: Millis,
        pub open: String,
        pub high: String,
        pub low: String,
        pub close: String,
        /// In the base asset, and in the quote.
        pub volume: String,
        pub cost: String,
        pub trades: u64,
    }

    /// They span all the markets that have had the name.
    pub struct Candles {
        /// Oldest first. An interval with no trade has none.
        pub candles: Vec<Candle>,
        /// Whether some of the history that was asked for is no longer kept.
        pub is_pruned: bool,
        /// The same, if a member that is away may keep it.
        pub is_away: bool,
        pub in_doubt: Vec<String>,
    }

    pub struct Ticker {
        pub market: String,
        pub time: Millis,
        pub last: Option<String>,
        pub bid: Option<String>,
        pub ask: Option<String>,
        /// The last 24 hours, if they had a trade.
        pub day: Option<Candle>,
        /// False if the group has kept candles for less than a day, so that `day` may lack trades.
        pub is_whole: bool,
        pub in_doubt: Vec<String>,
    }
}

/// One interval's parts, oldest first. It has several if a market was replaced within it.
fn show(parts: &[(Arc<Units>, types::Candle)]) -> Option<Candle> {
    let ((first, opening), (last, closing)) = (parts.first()?, parts.last()?);
    let by_price = |a: &(&Arc<Units>, u64), b: &(&Arc<Units>, u64)| {
        let scaled = |(own, price): &(&Arc<Units>, u64), other: &Units| {
            (u128::from(*price) * u128::from(own.pair.tick)).saturating_mul(other.pair.lot.into())
        };
        scaled(a, b.0).cmp(&scaled(b, a.0))
    };
    let high = parts.iter().map(|(units, it)| (units, it.high)).max_by(by_price)?;
    let low = parts.iter().map(|(units, it)| (units, it.low)).min_by(by_price)?;
    let sum =
        |of: fn(&Units, &types::Candle) -> u128| parts.iter().map(|it| of(&it.0, &it.1)).sum();
    Some(Candle {
        start: opening.start,
        open: first.price.format(opening.open),
        high: high.0.price.format(high.1),
        low: low.0.price.format(low.1),
        close: last.price.format(closing.close),
        volume: match parts {
            [_] => first.size.format_wide(opening.lots),
            _ => first.base.format_wide(sum(|units, it| it.lots * u128::from(units.pair.lot))),
        },
        cost: first
            .quote
            .format_wide(sum(|units, it| it.value.saturating_mul(units.pair.tick.into()))),
        trades: parts.iter().map(|it| it.1.trades).sum(),
    })
}

pub async fn fetch_ticker(
    cx: &Context,
    TickerQuery { market, without_book }: TickerQuery,
) -> Result<Ticker> {
    let read = |units: Arc<Units>| async move {
        let ticker = async { Ok(cx.client.read(units.pair.base, Query::Ticker(units.id)).await?) };
        let best = async |side| {
            if without_book == Some(true) { Ok(None) } else { best(cx, &units, side).await }
        };
        let (bid, ask) = (best(Side::Buy), best(Side::Sell));
        let (read, ask, bid) = tokio::try_join!(ticker, ask, bid)?;
        let (time, in_doubt) = (read.proof.header().time, texts(read.in_doubt()));
        let Reading::Ticker(ticker) = read.value else { return Err(Error::Nonsense.into()) };
        let last = ticker.last.map(|it| units.price.format(it));
        let day = ticker.day.and_then(|it| show(&[(units.clone(), it)]));
        let (market, is_whole) = (units.name.clone(), ticker.is_whole);
        Ok(Ticker { market, time, last, bid, ask, day, is_whole, in_doubt })
    };
    cx.by_market(&market, read).await
}

fn interval_of(timeframe: &str) -> Option<Millis> {
    let units = [("s", 1), ("m", 60), ("h", 3600), ("d", 86_400), ("w", 7 * 86_400)];
    let (count, seconds) =
        units.into_iter().find_map(|(unit, it)| Some((timeframe.strip_suffix(unit)?, it)))?;
    count.parse::<Millis>().ok()?.checked_mul(seconds * 1000).filter(|it| *it > 0)
}

/// One market's candles by their starts.
#[derive(Default)]
struct Part {
    candles: BTreeMap<Millis, types::Candle>,
    in_doubt: Vec<String>,
    cut: Option<Unserved>,
}

/// Gives the time from which the group keeps them.
async fn add_kept(
    cx: &Context,
    units: &Units,
    mut query: CandlesQuery,
    to: &mut Part,
) -> Result<Millis> {
    let limit = query.limit;
    loop {
        query.limit = (limit - to.candles.len() as u32).min(limits::MAX_PAGE);
        let read = cx.client.read(units.pair.base, Query::Candles(query)).await?;
        to.in_doubt.extend(texts(read.in_doubt()));
        let Reading::Candles(page) = read.value else { return Err(Error::Nonsense.into()) };
        let is_short = page.candles.len() < query.limit as usize;
        to.candles.extend(page.candles.into_iter().map(|it| (it.start, it)));
        if is_short || to.candles.len() >= limit as usize {
            return Ok(page.kept_from);
        }
        match query.since {
            Some(_) => query.since = to.candles.keys().next_back().map(|it| it + 1),
            None => query.before = to.candles.keys().next().copied(),
        }
    }
}

async fn add_built(cx: &Context, units: &Units, query: CandlesQuery, to: &mut Part) -> Result<()> {
    let (mark, mut walk) = tokio::try_join!(watermark(cx, units, false), Walk::new(cx, units))?;
    let (since, limit) = (query.since.unwrap_or(0), query.limit as usize);
    // Each with the ranks of its first trade and its last.
    let (mut built, mut from) = (BTreeMap::new(), mark.settled_from(since));
    while let Some(rows) = walk.next(from).await? {
        for row in rows {
            let (Row { price, lots, .. }, rank) = (&row, row.rank());
            let start = row.trade.time - row.trade.time % query.interval;
            if start < since || query.before.is_some_and(|before| start >= before) {
                continue;
            }
            let [open, high, low, close] = [*price; 4];
            let new = types::Candle { start, open, high, low, close, lots: 0, value: 0, trades: 0 };
            let (it, first, last) = built.entry(start).or_insert((new, rank, rank));
            (*first, it.open) = (*first, it.open).min((rank, *price));
            (*last, it.close) = (*last, it.close).max((rank, *price));
            (it.high, it.low, it.trades) = (it.high.max(*price), it.low.min(*price), it.trades + 1);
            it.lots += u128::from(*lots);
            it.value += u128::from(*lots) * u128::from(*price);
        }
        while built.len() > limit {
            _ = if query.since.is_some() { built.pop_last() } else { built.pop_first() };
        }
        if query.since.is_none() && built.len() == limit {
            from = built.keys().next().map_or(0, |it| mark.settled_from(*it));
        }
    }
    to.candles.extend(built.into_iter().map(|(start, it)| (start, it.0)));
    to.in_doubt.extend(walk.in_doubt);
    to.cut = walk.cut;
    Ok(())
}

async fn of_one(cx: &Context, units: &Units, mut query: CandlesQuery) -> Result<Part> {
    let mut part = Part::default();
    if query.interval.is_multiple_of(MINUTE) {
        let kept_from = add_kept(cx, units, query, &mut part).await?;
        let is_full = query.since.is_none() && part.candles.len() == query.limit as usize;
        if is_full || kept_from <= query.since.unwrap_or(0) {
            return Ok(part);
        }
        query.before = Some(query.before.map_or(kept_from, |it| it.min(kept_from)));
    }
    add_built(cx, units, query, &mut part).await?;
    Ok(part)
}

pub async fn fetch_ohlcv(cx: &Context, query: CandleQuery) -> Result<Candles> {
    let interval = interval_of(query.timeframe.as_deref().unwrap_or("1m"));
    let interval = interval.ok_or_else(|| bad("a timeframe is like 30s, 1m, 4h, 1d or 1w"))?;
    let (since, before, limit) = (query.since, query.before, page_size(query.limit)?);
    let (mut all, mut in_doubt, mut cut) = (BTreeMap::<_, Vec<_>>::new(), Vec::new(), None);
    for units in cx.namesakes(&query.market).await?.into_iter().rev() {
        let query = CandlesQuery { market: units.id, interval, since, before, limit };
        let part = of_one(cx, &units, query).await?;
        for (start, candle) in part.candles {
            all.entry(start).or_default().insert(0, (units.clone(), candle));
        }
        in_doubt.extend(part.in_doubt);
        cut = cut.or(part.cut);
        // An earlier market's would follow a gap.
        if since.is_none() && (cut.is_some() || all.len() > limit as usize) {
            break;
        }
    }
    let skipped = if since.is_some() { 0 } else { all.len().saturating_sub(limit as usize) };
    let wanted = all.values().skip(skipped).take(limit as usize);
    in_doubt.sort();
    in_doubt.dedup();
    Ok(Candles {
        candles: wanted.filter_map(|it| show(it)).collect(),
        is_pruned: cut == Some(Unserved::NoSuchHistory),
        is_away: cut == Some(Unserved::Away),
        in_doubt,
    })
}
