//! Sums of a market's trades by interval, which its base's group keeps and certifies (M8).

use crate::{MarketId, Millis, Ticks};
use serde::{Deserialize, Serialize};

/// Asks for the candles that start from `since` and before `before`: the first `limit`, or with no
/// `since` the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CandlesQuery {
    pub market: MarketId,
    pub interval: Millis,
    pub since: Option<Millis>,
    pub before: Option<Millis>,
    pub limit: u32,
}

/// Trades count at their own times. Those of one time count in the order of settling.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candle {
    pub start: Millis,
    pub open: Ticks,
    pub high: Ticks,
    pub low: Ticks,
    pub close: Ticks,
    pub lots: u128,
    /// The sum of the trades' prices times their lots.
    pub value: u128,
    pub trades: u64,
}

impl Candle {
    pub fn of_trade(start: Millis, price: Ticks, lots: crate::Lots) -> Candle {
        let ([open, high, low, close], lots) = ([price; 4], u128::from(lots));
        Candle { start, open, high, low, close, lots, value: lots * u128::from(price), trades: 1 }
    }

    pub fn followed_by(self, later: Candle) -> Candle {
        Candle {
            high: self.high.max(later.high),
            low: self.low.min(later.low),
            close: later.close,
            lots: self.lots.saturating_add(later.lots),
            value: self.value.saturating_add(later.value),
            trades: self.trades.saturating_add(later.trades),
            ..self
        }
    }
}

/// Oldest first. An interval with no trade has no candle.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candles {
    /// The group keeps no candle that starts before this, though history may have its trades.
    pub kept_from: Millis,
    pub candles: Vec<Candle>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticker {
    /// The latest trade's price, unless there has been none since the group began to keep candles.
    pub last: Option<Ticks>,
    /// The trades of the last 24 hours, from the start of a minute, if there were any.
    pub day: Option<Candle>,
    /// If not, the group has kept candles for less than a day, and `day` may lack trades.
    pub is_whole: bool,
}
