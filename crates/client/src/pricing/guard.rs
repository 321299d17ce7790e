//! Whether a limit is probably mistyped.

use crate::{Client, Error};
use harbourline_types::{MarketId, Query, Reading, Side, Ticks, TimeInForce};

/// A limit that is further past the best price on the other side than this is probably mistyped.
pub const FAR_THROUGH_BOOK: f64 = 0.05;
/// The same for a price at which nobody now offers to trade, and which may be old or only a wish.
const FAR_FROM_MARKET: f64 = 0.25;

/// What a market says of an order on one side.
#[derive(Clone, Copy, Debug, Default)]
pub struct Prices {
    /// The best on the other side.
    pub facing: Option<Ticks>,
    /// The best on the order's own side.
    pub beside: Option<Ticks>,
    pub last: Option<Ticks>,
}

/// A limit is worse for its owner than `price`, `by` this fraction of that.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Slip {
    pub by: f64,
    pub price: Ticks,
    /// Such as "the best bid".
    pub name: &'static str,
    /// It takes an offer near its limit, and only the last price speaks against that. The market may have moved.
    pub is_slight: bool,
}

/// How far `price` is past the `best` on the other side, as a fraction of that. It is 0 if it is not.
pub fn through_book(side: Side, price: Ticks, best: Ticks) -> f64 {
    if side.accepts(price, best) { price.abs_diff(best) as f64 / best as f64 } else { 0.0 }
}

impl Prices {
    /// They are read now, since a watched book can be of any age.
    pub async fn read(client: &Client, market: MarketId, side: Side) -> Result<Prices, Error> {
        let best = async |side| {
            let pages = client.half_book(market, side, 1).await?;
            Ok(pages.first().and_then(|page| page.value.levels.first()).map(|level| level.price))
        };
        let last = async {
            let base = client.genesis().market(market).ok_or(Error::AssetsUnknown)?.base;
            match client.read(base, Query::Ticker(market)).await?.value {
                Reading::Ticker(ticker) => Ok(ticker.last),
                _ => Err(Error::Nonsense),
            }
        };
        let (facing, beside, last) = tokio::try_join!(best(side.opposite()), best(side), last)?;
        Ok(Prices { facing, beside, last })
    }

    pub fn slip(&self, side: Side, limit: Ticks, tif: TimeInForce) -> Option<Slip> {
        let takes = self.facing.is_some_and(|best| side.accepts(limit, best));
        if takes && tif == TimeInForce::PostOnly {
            // Its group refuses it.
            return None;
        }
        let from = |price, name| Slip {
            by: through_book(side, limit, price),
            price,
            name,
            is_slight: false,
        };
        let best = |side| if side == Side::Buy { "the best bid" } else { "the best ask" };
        let facing = self.facing.map(|it| from(it, best(side.opposite())));
        // The other side may be empty, or hold only a token offer. The market may also have moved since
        // its last trade, and then the order's own side shows that.
        let beside = self.beside.map(|it| from(it, best(side)));
        let market = match self.last.map(|it| from(it, "the last price")) {
            Some(last) => {
                let last = Slip { is_slight: takes && beside.is_none(), ..last };
                beside.filter(|it| it.by < last.by).or(Some(last))
            }
            None => beside.filter(|_| facing.is_none()),
        };
        facing.filter(|it| it.by > FAR_THROUGH_BOOK).or(market.filter(|it| it.by > FAR_FROM_MARKET))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_limit_is_held_to_the_other_side_and_else_to_the_last_price_and_its_own_side() {
        let named = |side, limit, tif, [facing, beside, last]: [Ticks; 3]| {
            let some = |it| Some(it).filter(|it| *it > 0);
            let prices = Prices { facing: some(facing), beside: some(beside), last: some(last) };
            prices.slip(side, limit, tif).map_or("", |it| it.name)
        };
        for (limit, prices, expected) in [
            (94, [100, 101, 100], "the best bid"),
            (95, [100, 101, 100], ""),
            (1, [0, 0, 100], "the last price"),
            (1, [1, 101, 100], "the last price"),
            (1, [0, 100, 0], "the best ask"),
            (90, [0, 0, 100], ""),
            (50, [50, 51, 100], ""),
            (50, [50, 900, 0], ""),
            (1, [0, 0, 0], ""),
        ] {
            assert_eq!(named(Side::Sell, limit, TimeInForce::Gtc, prices), expected, "{prices:?}");
        }
        let is_slight = |facing, beside| {
            let prices = Prices { facing: Some(facing), beside, last: Some(100) };
            prices.slip(Side::Sell, 10, TimeInForce::Gtc).unwrap().is_slight
        };
        assert_eq!(
            [is_slight(10, None), is_slight(10, Some(100)), is_slight(1, None)],
            [true, false, false]
        );
        assert_eq!(named(Side::Buy, 1000, TimeInForce::PostOnly, [0, 0, 100]), "the last price");
        assert_eq!(named(Side::Buy, 1000, TimeInForce::PostOnly, [100, 0, 100]), "");
    }
}
