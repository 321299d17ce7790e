//! Keeps each market's latest candles, so that nobody need walk its trades for them (M8).

use harbourline_types::limits::MAX_PAGE;
use harbourline_types::{Candle, Candles, CandlesQuery, Lots, Millis, Ticker, Ticks};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

const MINUTE: Millis = 60_000;
const DAY: Millis = 1_440 * MINUTE;
const INTERVALS: [Millis; 4] = [MINUTE, 5 * MINUTE, 60 * MINUTE, DAY];
/// Of each interval. The minutes must cover a day.
const KEPT: usize = 1_500;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charts([Chart; INTERVALS.len()]);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Chart {
    /// It may lack the trades from before this time.
    kept_from: Millis,
    /// Ascending, each with the times of its first trade and its last.
    candles: VecDeque<(Candle, Millis, Millis)>,
}

impl Chart {
    fn position(&self, start: Millis) -> usize {
        match self.candles.back() {
            Some((last, ..)) if last.start == start => self.candles.len() - 1,
            _ => self.candles.partition_point(|(it, ..)| it.start < start),
        }
    }

    /// Trades do not settle in order of time (S5).
    fn note(&mut self, trade: Candle, time: Millis) {
        let at = self.position(trade.start);
        match self.candles.get_mut(at).filter(|(it, ..)| it.start == trade.start) {
            Some((candle, first, last)) => {
                let open = if time < *first { trade.open } else { candle.open };
                let close = if time >= *last { trade.close } else { candle.close };
                *candle = Candle { open, close, ..candle.followed_by(trade) };
                (*first, *last) = (time.min(*first), time.max(*last));
            }
            None => self.candles.insert(at, (trade, time, time)),
        }
        if self.candles.len() > KEPT
            && let Some((.., last)) = self.candles.pop_front()
        {
            self.kept_from = self.kept_from.max(last.saturating_add(1));
        }
    }

    fn between(&self, from: Millis, to: Millis) -> impl DoubleEndedIterator<Item = Candle> {
        self.candles.range(self.position(from)..self.position(to.max(from))).map(|it| it.0)
    }
}

/// The first `limit` runs of `parts` that have the same start, each joined into one.
fn joined(
    parts: impl Iterator<Item = Candle>,
    limit: u32,
    join: fn(Candle, Candle) -> Candle,
) -> Vec<Candle> {
    let mut parts = parts.peekable();
    let next_run = || {
        let first = parts.next()?;
        Some(std::iter::from_fn(|| parts.next_if(|it| it.start == first.start)).fold(first, join))
    };
    std::iter::from_fn(next_run).take(limit.min(MAX_PAGE) as usize).collect()
}

impl Charts {
    /// For a market that may have had trades before `time`.
    pub fn kept_from(time: Millis) -> Charts {
        Charts(INTERVALS.map(|_| Chart { kept_from: time, candles: VecDeque::new() }))
    }

    pub fn note(&mut self, time: Millis, price: Ticks, lots: Lots) {
        for (chart, interval) in self.0.iter_mut().zip(INTERVALS) {
            chart.note(Candle::of_trade(time - time % interval, price, lots), time);
        }
    }

    pub fn candles(&self, query: &CandlesQuery) -> Candles {
        let &CandlesQuery { interval, since, before, limit, .. } = query;
        let fits = |it: &Millis| interval > 0 && interval.is_multiple_of(*it);
        let Some(chart) = INTERVALS.iter().rposition(fits).map(|at| &self.0[at]) else {
            return Candles { kept_from: Millis::MAX, candles: Vec::new() };
        };
        let up = |time: Millis| time.checked_next_multiple_of(interval).unwrap_or(Millis::MAX);
        let kept_from = up(chart.kept_from);
        let parts =
            chart.between(since.map_or(0, up).max(kept_from), before.map_or(Millis::MAX, up));
        let parts = parts.map(|it| Candle { start: it.start - it.start % interval, ..it });
        let candles = match since {
            Some(_) => joined(parts, limit, Candle::followed_by),
            None => joined(parts.rev(), limit, |later, it| it.followed_by(later))
                .into_iter()
                .rev()
                .collect(),
        };
        Candles { kept_from, candles }
    }

    pub fn ticker(&self, now: Millis) -> Ticker {
        let (minutes, start) = (&self.0[0], now.saturating_sub(DAY) / MINUTE * MINUTE);
        let day = minutes.between(start, Millis::MAX).reduce(Candle::followed_by);
        Ticker {
            last: minutes.candles.back().map(|(it, ..)| it.close),
            day: day.map(|day| Candle { start, ..day }),
            is_whole: minutes.kept_from <= start,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::MarketId;
    use rand::{Rng, SeedableRng};

    /// What the trades come to, each of which is a candle that starts at its own time.
    fn by_hand(trades: &[Candle], interval: Millis) -> Vec<Candle> {
        let sum = |run: &[Candle]| Candle {
            start: run[0].start / interval * interval,
            ..run[1..].iter().copied().fold(run[0], Candle::followed_by)
        };
        trades.chunk_by(|a, b| a.start / interval == b.start / interval).map(sum).collect()
    }

    #[test]
    fn every_candle_that_is_given_is_whole_however_trades_settle() {
        let (mut rng, mut charts) = (rand::rngs::StdRng::seed_from_u64(1), Charts::default());
        let (mut now, mut trades) = (DAY, Vec::new());
        for _ in 0..40_000 {
            now += rng.random_range(0..3) * 20_000;
            let time = now - rng.random_range(0..4) * 30_000;
            let (price, lots) = (rng.random_range(1..99), rng.random());
            charts.note(time, price, lots);
            trades.push(Candle::of_trade(time, price, lots));
        }
        trades.sort_by_key(|it| it.start);
        for interval in [1, 3, 5, 15, 60, 240, 1_440, 2_880].map(|it| it * MINUTE) {
            let ask = |since, before, limit| {
                charts.candles(&CandlesQuery {
                    market: MarketId(0),
                    interval,
                    since,
                    before,
                    limit,
                })
            };
            let (mut all, kept_from) = (by_hand(&trades, interval), ask(None, None, 0).kept_from);
            assert_eq!(kept_from == 0, interval >= 60 * MINUTE);
            all.retain(|it| it.start >= kept_from);
            assert_eq!(ask(Some(0), None, 3).candles, all[..3]);
            assert_eq!(ask(Some(all[0].start + 1), None, 2).candles, all[1..3]);
            assert_eq!(ask(None, Some(all[3].start), 2).candles, all[1..3]);
            assert_eq!(ask(None, None, u32::MAX).candles, all[all.len().saturating_sub(1_000)..]);
        }
        let Ticker { last, day: Some(day), is_whole: true } = charts.ticker(now) else { panic!() };
        assert_eq!(last, trades.last().map(|it| it.close));
        assert!((DAY..DAY + MINUTE).contains(&(now - day.start)));
        assert_eq!(day.trades, trades.iter().filter(|it| it.start >= day.start).count() as u64);
    }

    #[test]
    fn an_interval_that_began_before_an_upgrade_has_no_candle() {
        let mut charts = Charts::kept_from(DAY + MINUTE);
        charts.note(DAY + MINUTE, 5, 1);
        let (market, since, before, limit) = (MarketId(0), None, None, 9);
        let ask =
            |interval| charts.candles(&CandlesQuery { market, interval, since, before, limit });
        assert_eq!(ask(MINUTE).candles.len(), 1);
        assert_eq!(ask(DAY), Candles { kept_from: 2 * DAY, candles: Vec::new() });
        assert_eq!([0, 1_000].map(|it| ask(it).kept_from), [Millis::MAX; 2]);
        assert!(!charts.ticker(2 * DAY).is_whole && charts.ticker(2 * DAY + MINUTE).is_whole);
    }
}
