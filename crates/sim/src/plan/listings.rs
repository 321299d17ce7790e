//! Operators who halt, resume, open and delist markets while those are traded (L).

use super::{Act, Call, Plan, order, pick};
use crate::{MILLISECOND, Rng, SECOND};
use harbourline_types::MarketChange::{Delist, Halt, Open, Resume};
use harbourline_types::{
    Action, GroupId, Limit, MarketId, MarketTerms, Measure, Micros, Pair, PeerId, SEATS, Side,
    TimeInForce, fixture,
};
use rand::Rng as _;

/// What a group's operators move from `at` on, once their earlier measures have been carried.
#[derive(Clone, Debug)]
pub struct Agendum {
    pub at: Micros,
    pub group: GroupId,
    pub measure: Measure,
}

pub(super) fn draw(plan: &mut Plan, rng: &mut Rng) {
    let genesis = plan.network.genesis.clone();
    let placed = |(at, call): &(_, Call)| match call {
        Call::Act(Act { action: Action::Place(it), .. }) => {
            Some((*at, it.limit.market, genesis.market(it.limit.market)?))
        }
        _ => None,
    };
    let placed: Vec<_> = plan.calls.iter().filter_map(placed).collect();
    let (at, market, pair) = pick(rng, &placed);
    let soon = |rng: &mut Rng| at + rng.random_range(0..200 * MILLISECOND);
    let groups = [pair.base, pair.quote];
    let mut all = Vec::new();
    if rng.random_bool(0.6) {
        let (group, from) = (pick(rng, &groups), at.saturating_sub(20 * MILLISECOND));
        all.extend([(from, group, market, Halt), (soon(rng), group, market, Resume)]);
    }
    // With its assets the other way round it has another name, and so succeeds nothing.
    let pair = pick(rng, &[pair, Pair { base: pair.quote, quote: pair.base, ..pair }]);
    let terms = MarketTerms { pair, cancel_delay_ms: pick(rng, &[0, 20, 250]), series: 0 };
    let listed = terms.id().expect("its steps are round");
    if rng.random_bool(0.7) {
        all.extend(groups.map(|group| (soon(rng), group, listed, Open)));
        trade(plan, rng, listed, at);
    }
    if rng.random_bool(0.5) {
        let later = at + rng.random_range(200 * MILLISECOND..2 * SECOND);
        all.push((later, pick(rng, &groups), pick(rng, &[market, listed]), Delist));
    }
    let agendum = |(at, group, market, change)| Agendum {
        at,
        group,
        measure: Measure::Market(market, change),
    };
    plan.agenda.extend(all.into_iter().map(agendum));
}

fn trade(plan: &mut Plan, rng: &mut Rng, market: MarketId, from: Micros) {
    for _ in 0..rng.random_range(4..30) {
        let (at, side) =
            (from + rng.random_range(0..2 * SECOND), pick(rng, &[Side::Buy, Side::Sell]));
        let limit =
            Limit { market, side, price: rng.random_range(98..103), lots: rng.random_range(1..5) };
        let tif = pick(
            rng,
            &[TimeInForce::Gtc, TimeInForce::Gtc, TimeInForce::Ioc, TimeInForce::PostOnly],
        );
        let (owner, pays) =
            (rng.random_range(1..6), plan.network.genesis.pair(market).paying_group(side));
        let broker = PeerId(rng.random_range(0..plan.groups() * SEATS as u16));
        let act = Act { broker, ..Act::new(plan, at, (owner, None), order(limit, tif), pays) };
        plan.calls.push((at, Call::Act(act)));
    }
    plan.calls.sort_by_key(|(at, _)| *at);
}

/// The founders admit a group, which then opens a market. This comes after all that makes another
/// network. Its peers run from the start, but the others learn of it only from their ledgers.
pub(super) fn draw_newcomer(plan: &mut Plan, rng: &mut Rng) {
    let (genesis, group) = (plan.network.genesis.clone(), GroupId(plan.groups()));
    let newcomer = fixture::newcomer(group, "NEW", fixture::trader_key(1).public(), 1_000_000);
    genesis.learn_newcomer(&newcomer);
    std::sync::Arc::make_mut(&mut plan.network.opening).join(&newcomer.opening(), group);
    plan.disturb(group, super::ALWAYS);
    let pair = Pair { base: group, quote: GroupId(0), lot: 10, tick: 1 };
    let market =
        MarketTerms { pair, cancel_delay_ms: 0, series: 0 }.id().expect("its steps are round");
    let approvals = genesis.founders().map(|it| (it, Measure::Admit(newcomer.clone().into())));
    let openings = [pair.base, pair.quote].map(|it| (it, Measure::Market(market, Open)));
    for (group, measure) in approvals.chain(openings) {
        plan.agenda.push(Agendum {
            at: rng.random_range(SECOND / 2..SECOND * 5 / 4),
            group,
            measure,
        });
    }
    trade(plan, rng, market, SECOND * 3 / 2);
}
