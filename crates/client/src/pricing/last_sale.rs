//! A sale's fee is paid in what is sold, and sizes come in steps. So with its whole fee no sale could
//! empty an account, and the last one pays less.

use super::{MILLION, escrow, most_lots};
use crate::Client;
use harbourline_types::{Account, Atoms, Fee, Limit, Lots, Order, Pair, Side};

/// The fee with which `funds` just pay for a sale, if they are short of its whole `fee`, and a sale of one
/// step less would leave some over.
pub fn lowered_fee(pair: Pair, limit: &Limit, fee: Option<Fee>, funds: Atoms) -> Option<Fee> {
    let (fee, cost) = (fee?, pair.cost(limit.side, limit.price, limit.lots)?);
    let spare = funds.checked_sub(cost)?;
    let smaller = escrow(pair, &Limit { lots: limit.lots.checked_sub(1)?, ..*limit }, Some(fee))?;
    let ppm = || (((u128::from(spare) + 1) * MILLION - 1) / u128::from(cost)) as u32;
    let is_last = limit.side == Side::Sell && spare < fee.on(cost) && smaller < funds;
    is_last.then(|| Fee { ppm: ppm(), ..fee })
}

/// As [`most_lots`], and one more if a [`lowered_fee`] allows that.
pub fn most_lots_at_all(pair: Pair, limit: Limit, fee: Option<Fee>, funds: Atoms) -> Lots {
    let lots = most_lots(pair, (limit.side, limit.price), fee, funds);
    let more = Limit { lots: lots.saturating_add(1), ..limit };
    lowered_fee(pair, &more, fee, funds).map_or(lots, |_| more.lots)
}

pub fn may_fit_fee(order: &Order) -> bool {
    order.limit.side == Side::Sell && order.fee.is_some() && order.replaces.is_none()
}

/// `order` with a [`lowered_fee`], if it needs one. If the balance cannot be read, its group judges it as it is.
pub async fn fit_fee(client: &Client, account: Account, order: Order) -> Order {
    let pair = client.genesis().market(order.limit.market);
    let Some(pair) = pair.filter(|_| may_fit_fee(&order)) else { return order };
    let free = client.balance(pair.base, account).await.ok().map(|it| it.value.free);
    let lower = free.and_then(|free| lowered_fee(pair, &order.limit, order.fee, free));
    Order { fee: lower.or(order.fee), ..order }
}

/// A first try with the fee that was `asked`, if [`fit_fee`] may have lowered that. A repeat sees another balance.
pub fn before_fitting(first: &Order, asked: Option<Fee>) -> Order {
    let is_lower =
        |asked: &Fee| first.fee.is_some_and(|it| it.to == asked.to && it.ppm < asked.ppm);
    let fee = asked.filter(|it| may_fit_fee(first) && is_lower(it)).or(first.fee);
    Order { fee, ..first.clone() }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::{GroupId, MarketId, PublicKey};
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
