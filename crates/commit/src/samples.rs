//! Opens and grants on [`fixture::small_network`], for tests and benchmarks.

use harbourline_types::{
    Action, ActionId, FillKind, Genesis, GroupId, Leg, Limit, MarketId, Open, Party, Request, Side,
    SweepLeg, Tag, Trade, fixture,
};
use std::sync::Arc;

/// A demand for `lots` at 100 that `payer` pays for and `maker` makes.
fn limit(genesis: &Genesis, (payer, maker): (u16, u16), lots: u64) -> Limit {
    let ends = (GroupId(payer.min(maker)), GroupId(payer.max(maker)));
    let market = genesis.markets.iter().position(|market| (market.base, market.quote) == ends);
    let market = MarketId(market.expect("every two groups share a market") as u64);
    Limit { market, side: if payer < maker { Side::Sell } else { Side::Buy }, price: 100, lots }
}

fn party(group: GroupId) -> Party {
    let order = ActionId { admit_by: 1_800_000_000_000, group, tag: Tag([7; 16]) };
    Party { order, owner: harbourline_types::PublicKey([9; 32]) }
}

fn leg(claimant: Party, limit: Limit) -> Leg {
    Leg { claimant, limit, offers: Vec::new(), escrowed_at: 0, post_only: false }
}

/// An order of `payer`'s that takes up to `lots` from `maker`.
pub fn order(genesis: &Genesis, payer: u16, maker: u16, lots: u64) -> Open {
    let leg = leg(party(GroupId(payer)), limit(genesis, (payer, maker), lots));
    Open::new(FillKind::Partial, vec![leg])
}

/// A signed sweep of `lots` on each of `legs`, given as payer and maker.
pub fn sweep(genesis: &Genesis, legs: &[(u16, u16)], lots: u64) -> Open {
    let limits = || legs.iter().map(|ends| limit(genesis, *ends, lots));
    let wanted = limits().map(|limit| SweepLeg { limit, offers: Vec::new() }).collect();
    let key = fixture::trader_key(0);
    let request = Request::new(
        key.public(),
        GroupId(legs[0].0),
        0,
        vec![(1, Action::Sweep { legs: wanted, fee: None })],
    );
    let claimant = Party { order: request.id_at(0), owner: request.owner };
    let kind = FillKind::Star(Arc::new(request.sign(genesis.id(), &key)));
    Open::new(kind, limits().map(|limit| leg(claimant, limit)).collect())
}

/// All that `maker` is asked for, at the limit price.
pub fn grant(genesis: &Genesis, open: &Open, maker: GroupId) -> Vec<Trade> {
    let trade = |(leg, Leg { claimant, limit, .. }): (u16, &Leg)| {
        let Limit { market, side, price, lots } = *limit;
        let (claimant, offer) = (*claimant, party(maker));
        Trade { leg, market, side, price, lots, claimant, offer, offer_is_taker: false, time: None }
    };
    let trades = (0..).zip(&open.legs).map(trade);
    trades.filter(|trade| trade.maker_group(genesis) == Some(maker)).collect()
}
