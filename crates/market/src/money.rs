//! What an order costs, and what it must keep in escrow (O2).

use harbourline_types::{Atoms, Fee, Genesis, Limit, Pair, Reason, limits};

/// The fee on a payment, rounded down.
pub fn fee_on(paid: Atoms, fee: Option<&Fee>) -> Atoms {
    fee.map_or(0, |fee| fee.on(paid))
}

fn checked_escrow(market: Pair, limit: &Limit, fee: Option<&Fee>) -> Option<Atoms> {
    let cost = market.cost(limit.side, limit.price, limit.lots)?;
    cost.checked_add(fee_on(cost, fee))
}

/// The escrow for `limit`, which is part or all of one that passed [`check`]. Fees round down, so
/// what filling some lots takes off it always covers their cost and their fee.
pub fn escrow(genesis: &Genesis, limit: &Limit, fee: Option<&Fee>) -> Atoms {
    checked_escrow(genesis.pair(limit.market), limit, fee).expect("the whole cost was checked")
}

/// The least funds with which `limit` is placed. Only a sale can do with less than its [`escrow`].
pub fn least_funds(genesis: &Genesis, limit: &Limit, fee: Option<&Fee>) -> Atoms {
    let least = fee.and_then(|fee| fee.least_funds(genesis.pair(limit.market), limit));
    least.unwrap_or_else(|| escrow(genesis, limit, fee))
}

/// Checks a signed limit and fee.
pub fn check(genesis: &Genesis, limit: &Limit, fee: Option<&Fee>) -> Result<(), Reason> {
    let market = genesis.market(limit.market).ok_or(Reason::UnknownMarket)?;
    if limit.price == 0 || limit.lots == 0 {
        return Err(Reason::ZeroAmount);
    }
    if fee.is_some_and(|fee| fee.ppm > limits::MAX_FEE_PPM) {
        return Err(Reason::FeeTooHigh);
    }
    let proceeds = market.cost(limit.side.opposite(), limit.price, limit.lots);
    checked_escrow(market, limit, fee).and(proceeds).ok_or(Reason::Overflow)?;
    Ok(())
}
