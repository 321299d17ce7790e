//! Foresees the lower fee that a group charges the sale that empties an account (O2).

use super::most_lots;
use harbourline_types::{Atoms, Fee, Limit, Lots, Pair};

/// The fee with which `funds` just pay for a sale, if they are short of its whole `fee`, and a sale of one
/// step less would leave some over.
pub fn lowered_fee(pair: Pair, limit: &Limit, fee: Option<Fee>, funds: Atoms) -> Option<Fee> {
    let (fee, cost) = (fee?, pair.cost(limit.side, limit.price, limit.lots)?);
    Some(fee.within(cost, funds))
        .filter(|it| *it != fee && Some(funds) >= fee.least_funds(pair, limit))
}

/// As [`most_lots`], and one more if a [`lowered_fee`] allows that.
pub fn most_lots_at_all(pair: Pair, limit: Limit, fee: Option<Fee>, funds: Atoms) -> Lots {
    let lots = most_lots(pair, (limit.side, limit.price), fee, funds);
    let more = Limit { lots: lots.saturating_add(1), ..limit };
    lowered_fee(pair, &more, fee, funds).map_or(lots, |_| more.lots)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pricing::escrow;
    use harbourline_types::{GroupId, MarketId, PublicKey, Side};
    use proptest::{prelude::*, test_runner::RngSeed};

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]
        #[test]
        fn one_sale_can_empty_an_account_of_whole_steps_and_costs_the_broker_at_most_a_step_and_its_fee(
            (lot, held, ppm) in (1..1_000_000u64, 1..5000u64, 0..=50_000u32),
        ) {
            let (pair, funds) = (Pair { base: GroupId(0), quote: GroupId(1), lot, tick: 1 }, held * lot);
            let fee = Fee { to: PublicKey([1; 32]), ppm };
            let mut limit = Limit { market: MarketId(0), side: Side::Sell, price: 1, lots: 1 };
            limit.lots = most_lots_at_all(pair, limit, Some(fee), funds);
            let paid = lowered_fee(pair, &limit, Some(fee), funds).unwrap_or(fee);
            let left = funds.checked_sub(escrow(pair, &limit, Some(paid)).unwrap()).unwrap();
            prop_assert!(left <= funds / 1_000_000, "{left} is left");
            prop_assert!(paid.ppm <= ppm && fee.on(limit.lots * lot) - paid.on(limit.lots * lot) <= lot + fee.on(lot) + left);
        }
    }
}
