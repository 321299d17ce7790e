//! What an order would cost against a book, and the limit that stands for a market order.

mod guard;
mod last_sale;

pub use guard::{FAR_THROUGH_BOOK, Prices, Slip, through_book};
pub use last_sale::{lowered_fee, most_lots_at_all};

use harbourline_types::{
    Atoms, Fee, Level, Limit, Lots, MarketId, Order, Pair, Side, Ticks, TimeInForce,
};

/// A market order's default, as a fraction of the best price.
pub const SLIPPAGE: f64 = 0.01;
const MILLION: u128 = 1_000_000;

#[derive(Clone, Copy, Debug)]
pub enum Quantity {
    Size(Lots),
    /// The most that a buyer spends, fee included.
    Cost(Atoms),
}

/// It is signed as an ioc with a limit, so no group or broker can give it a worse price.
#[derive(Clone, Copy, Debug)]
pub struct MarketOrder {
    pub market: MarketId,
    pub side: Side,
    pub quantity: Quantity,
    /// How far past the best price it may trade, as a fraction of that.
    pub slippage: f64,
    pub fee: Option<Fee>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unpriced {
    #[error("a slippage is a fraction from 0 to 0.5, such as 0.01 for 1%")]
    Slippage,
    #[error("only a buy can be given by its cost")]
    SellByCost,
    #[error("that does not pay for the smallest size at this price")]
    TooLittle,
}

impl MarketOrder {
    /// Its limit, given the `best` price on the other side. With none it gets one that takes nothing
    /// but a gift, so that it still has an answer, and a repeat still finds its first try.
    pub fn limit(&self, pair: Pair, best: Option<Ticks>) -> Result<Limit, Unpriced> {
        let MarketOrder { market, side, quantity, slippage, fee } = *self;
        if !(0.0..=0.5).contains(&slippage) {
            return Err(Unpriced::Slippage);
        }
        let margin =
            |best| (u128::from(best) * (slippage * 1e6).round() as u128 / MILLION) as Ticks;
        let lots = match quantity {
            Quantity::Size(lots) => lots,
            Quantity::Cost(_) if side == Side::Sell => return Err(Unpriced::SellByCost),
            Quantity::Cost(_) => 1,
        };
        let price = match (side, best) {
            (Side::Buy, Some(best)) => best.saturating_add(margin(best)),
            (Side::Sell, Some(best)) => best - margin(best),
            (Side::Buy, None) => 1,
            (Side::Sell, None) => (Atoms::MAX / 2 / pair.tick / lots.max(1)).max(1),
        };
        let Quantity::Cost(cost) = quantity else { return Ok(Limit { market, side, price, lots }) };
        match most_lots(pair, (side, price), fee, cost) {
            0 => Err(Unpriced::TooLittle),
            most => Ok(Limit { market, side, price, lots: best.map_or(lots, |_| most) }),
        }
    }
}

/// Whether two tries of a market order could have come from one call, though the book has moved.
/// A buy by `cost` was sized for its limit, unless it found no asks.
pub fn is_same_market_order(first: &Order, again: &Order, pair: Pair, cost: Option<Atoms>) -> bool {
    let price = first.limit.price;
    let lots = match cost {
        None => again.limit.lots,
        Some(_) if (price, first.limit.lots) == (1, 1) => 1,
        Some(cost) => most_lots(pair, (Side::Buy, price), again.fee, cost),
    };
    *first == Order { limit: Limit { price, lots, ..again.limit }, ..again.clone() }
}

/// The same where the call's terms are lost, so that two costs cannot be told apart.
pub fn may_be_same_market_order(first: &Order, again: &Order) -> bool {
    let lots = if first.limit.side == Side::Buy { first.limit.lots } else { again.limit.lots };
    let limit = Limit { price: first.limit.price, lots, ..again.limit };
    matches!(first.tif, TimeInForce::Ioc | TimeInForce::Fok)
        && *first == Order { limit, expires_at: first.expires_at, ..again.clone() }
}

/// What an order locks, in the asset that it gives (O2).
pub fn escrow(pair: Pair, limit: &Limit, fee: Option<Fee>) -> Option<Atoms> {
    let cost = pair.cost(limit.side, limit.price, limit.lots)?;
    cost.checked_add(fee.map_or(0, |fee| fee.on(cost)))
}

/// The largest size whose [`escrow`] `funds` cover.
pub fn most_lots(pair: Pair, (side, price): (Side, Ticks), fee: Option<Fee>, funds: Atoms) -> Lots {
    let Some(each) = pair.cost(side, price, 1).filter(|it| *it > 0) else { return 0 };
    // A fee is rounded down, so a cost fits if it and its exact fee come to less than one atom more.
    let rate = MILLION + u128::from(fee.map_or(0, |fee| fee.ppm));
    (((u128::from(funds) + 1) * MILLION - 1) / rate / u128::from(each)) as Lots
}

/// The size that `limit` would take at once from the other side's `levels`, and the sum of its prices
/// times its lots.
pub fn would_fill(limit: &Limit, levels: &[Level]) -> (Lots, u128) {
    let within = levels.iter().take_while(|level| limit.side.accepts(limit.price, level.price));
    within.fold((0, 0), |(filled, value), level| {
        let lots = level.lots.min(limit.lots - filled);
        (filled + lots, value + u128::from(lots) * u128::from(level.price))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::{GroupId, PublicKey};
    use proptest::{prelude::*, test_runner::RngSeed};

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]
        #[test]
        fn a_buy_by_cost_is_the_largest_that_cannot_spend_more_or_slip_further(
            (tick, best, cost) in (1..1000u64, 1..100_000u64, 1..1u64 << 40),
            (ppm, slippage) in (0..=50_000u32, 0..500u64),
        ) {
            let pair = Pair { base: GroupId(0), quote: GroupId(1), lot: 7, tick };
            let (market, side, fee) = (MarketId(0), Side::Buy, Some(Fee { to: PublicKey([1; 32]), ppm }));
            let order = MarketOrder { market, side, quantity: Quantity::Cost(cost), slippage: slippage as f64 / 1e3, fee };
            let price = best + best * slippage / 1000;
            let lots = order.limit(pair, Some(best)).map_or(0, |limit| limit.lots);
            let escrow = |lots| escrow(pair, &Limit { market, side, price, lots }, fee).unwrap();
            prop_assert!(escrow(lots) <= cost && cost < escrow(lots + 1));
            prop_assert!(lots == 0 || order.limit(pair, Some(best)).unwrap().price == price);
        }
    }
}
