//! A trader that owns nothing of an asset until it has traded for it, and then spends it at once.

use super::{Act, Call, Plan, order, pick};
use crate::{MILLISECOND, Rng, SECOND};
use harbourline_types::{Action, Limit, PeerId, SEATS, Side, TimeInForce, fixture::trader_key};
use rand::Rng as _;

/// It has no opening balance.
pub const SPENDER: u64 = 50;

/// Funds the spender, and has it take from some of the plan's resting orders.
pub(super) fn draw(plan: &mut Plan, rng: &mut Rng) {
    let placed = |(at, call): &(_, Call)| match call {
        Call::Act(Act { action: Action::Place(order), .. }) => Some((*at, order.limit)),
        _ => None,
    };
    let placed: Vec<_> = plan.calls.iter().filter_map(placed).collect();
    let Limit { market, side, .. } = placed[0].1;
    let (side, price) = if side == Side::Buy { (Side::Sell, 90) } else { (Side::Buy, 110) };
    let pays = plan.network.genesis.pair(market).paying_group(side);
    let gift = Action::Transfer { to: trader_key(SPENDER).public(), amount: 5_000 };
    let mut calls = vec![(SECOND / 4, 1, gift)];
    for _ in 0..rng.random_range(1..4) {
        let at = pick(rng, &placed).0.max(SECOND) + rng.random_range(0..20 * MILLISECOND);
        let tif = pick(rng, &[TimeInForce::Ioc, TimeInForce::Fok, TimeInForce::Gtc]);
        calls.push((at, SPENDER, order(Limit { market, side, price, lots: 2 }, tif)));
    }
    for (at, owner, action) in calls {
        let broker = PeerId(rng.random_range(0..plan.groups() * SEATS as u16));
        let act = Act { broker, ..Act::new(plan, at, (owner, None), action, pays) };
        plan.calls.push((at, Call::Act(act)));
    }
    plan.calls.sort_by_key(|(at, _)| *at);
}
