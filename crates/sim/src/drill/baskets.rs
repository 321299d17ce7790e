//! Four firms sweep changing baskets at a steady rate. The counts are exact only if no deadline is
//! missed, which real peers on a busy machine cannot promise.

use super::*;
use harbourline_types::{ActionId, SweepLeg};
use rand::seq::{SliceRandom, index::sample};
use std::collections::BTreeMap;

const ASSETS: u16 = 8;
const FIRMS: u64 = 4;
const OFFERS: usize = 20;
/// A basket's offers are placed this long before its sweeps.
const LEAD: Micros = 2 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Alone,
    /// Every firm wants it.
    Rival,
    /// One of its offers has been cancelled.
    Stale,
}

fn call(plan: &mut Plan, rng: &mut Rng, (at, trader): (Micros, u64), action: Action) -> ActionId {
    let mut act = Act::new(plan, at, (trader, None), action, GroupId(0));
    act.broker = PeerId(rng.random_range(0..4 * ASSETS));
    act.client = act.broker.index() % CLIENTS;
    let id = act.id;
    plan.calls.push((at, Call::Act(act)));
    id
}

/// Places a basket's offers over all markets of the first asset, and gives the ids of its sweeps.
fn add_basket(plan: &mut Plan, rng: &mut Rng, at: Micros, kind: Kind) -> Vec<ActionId> {
    let limit = |market, side, lots| Limit { market: MarketId(market), side, price: 1, lots };
    let leg = |market| SweepLeg { limit: limit(market, Side::Sell, 0), offers: Vec::new() };
    let mut legs = Vec::from_iter((0..u64::from(ASSETS) - 1).map(leg));
    let (maker, gone) = (FIRMS + rng.random_range(0..4), rng.random_range(0..OFFERS));
    for (place, market) in (0..OFFERS).zip((0..legs.len()).cycle()) {
        let bid = order(limit(market as u64, Side::Buy, 1), TimeInForce::Gtc);
        let offer = call(plan, rng, (at - LEAD, maker), bid);
        legs[market].offers.push(offer);
        legs[market].limit.lots += 1;
        if kind == Kind::Stale && place == gone {
            let before = rng.random_range(SECOND / 2..3 * SECOND / 2);
            call(plan, rng, (at - before, maker), Action::Cancel { order: offer });
        }
    }
    let firms = sample(rng, FIRMS as usize, if kind == Kind::Rival { FIRMS as usize } else { 1 });
    let sweep = |firm| {
        legs.shuffle(rng);
        let late = rng.random_range(0..20 * MILLISECOND);
        call(plan, rng, (at + late, firm as u64), Action::Sweep { legs: legs.clone(), fee: None })
    };
    firms.into_iter().map(sweep).collect()
}

#[test]
fn a_few_firms_sweep_steadily_and_none_pays_for_being_stale() {
    let conditions = idle(3 * MILLISECOND).conditions;
    let (mut plan, mut rng) = (Plan::idle(0, ASSETS, conditions), Rng::seed_from_u64(5));
    // Of 30 sweeps a second, 20% are alone, 30% rivals and 50% stale.
    let mix = [(Kind::Alone, 60), (Kind::Rival, 23), (Kind::Stale, 150)];
    let mut baskets = Vec::new();
    for kind in mix.into_iter().flat_map(|(kind, count)| std::iter::repeat_n(kind, count)) {
        let at = SECOND + LEAD + rng.random_range(0..10 * SECOND);
        baskets.push((kind, add_basket(&mut plan, &mut rng, at, kind)));
    }
    plan.calls.sort_by_key(|(at, _)| *at);
    let mut world = World::new(&plan, false).unwrap();
    remembering_signatures(|| world.run_until(LEAD + 16 * SECOND)).unwrap();
    let outcomes = BTreeMap::from_iter(world.sent.iter().map(|sent| (sent.id, &sent.ended)));
    let has_filled = |id: &&ActionId| match outcomes[id].as_ref().expect("it is answered") {
        (_, Outcome::Answered(answer)) => !answer.fills.is_empty(),
        _ => false,
    };
    for (kind, sweeps) in baskets {
        let winners = sweeps.iter().filter(has_filled).count();
        assert_eq!(winners, usize::from(kind != Kind::Stale), "{kind:?}: {sweeps:?}");
    }
}
