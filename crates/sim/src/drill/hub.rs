//! More than a hub between three sites can do, under a load like the standard one. See journal 1251.

use super::*;
use crate::world::Sent;
use harbourline_types::{ActionId, Order, SweepLeg, fixture};
use std::collections::BTreeMap;

/// It is the quote of the markets that have four in five of the orders.
pub const HUB: GroupId = GroupId(GROUPS - 1);
/// In actions a second, and in bytes a second. That load takes three quarters of the hub's time.
pub const RATE: u64 = 2_000;
pub const SPEED: u64 = 3_000_000;
pub const TROUBLE: Range<Micros> = 5 * SECOND..10 * SECOND;
const RECOVERED: Range<Micros> = 13 * SECOND..15 * SECOND;
const MAKERS: u64 = 40;
const TRADERS: u64 = 200;

fn add(plan: &mut Plan, at: Micros, owner: u64, action: Action) -> ActionId {
    let act = Act::new(plan, at, (owner, None), action, GroupId(0));
    let broker = PeerId((owner * 7 % (4 * u64::from(GROUPS))) as u16);
    let (client, is_makers) = (broker.index() % CLIENTS, owner < MAKERS);
    let act = Act { broker, client, is_makers, ..act }.identified(plan);
    let id = act.id;
    plan.calls.push((at, Call::Act(act)));
    id
}

#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub seed: u64,
    /// In actions a second.
    pub rate: u64,
    /// The load is so many times as great in the trouble.
    pub times: u64,
    /// The share of takers that sweep all of the hub's markets.
    pub sweeps: f64,
}

const STANDARD: Load = Load { seed: 0, rate: RATE, times: 1, sweeps: 0.0 };

/// Of ten actions about four quote, three cancel, one edits and one or two take.
pub fn plan(Load { seed, rate, times, sweeps }: Load) -> Plan {
    let conditions =
        Conditions { latency: 300, jitter: 1_000, sync_time: 1_000, checkpoint_bytes: 1 << 30 };
    let mut plan = Plan { distance: sites::even, ..Plan::idle(4, GROUPS, conditions) };
    let (genesis, opening) = fixture::small_network(GROUPS, TRADERS as u32, 1 << 40);
    (plan.network.genesis, plan.network.opening) = (genesis.clone(), opening);
    let markets = (0..MARKETS.into()).map(MarketId);
    let (hot, cold): (Vec<_>, Vec<_>) =
        markets.clone().partition(|it| genesis.market(*it).is_some_and(|it| it.quote == HUB));
    let price = |side, away: u64| if side == Side::Buy { 1_000 - away } else { 1_000 + away };
    for (market, side) in markets.flat_map(|it| [(it, Side::Buy), (it, Side::Sell)]) {
        let limit = Limit { market, side, price: price(side, 1), lots: 1_000_000 };
        add(&mut plan, SECOND / 2, 0, order(limit, TimeInForce::Gtc));
    }
    let (rng, mut at, mut quotes) = (&mut Rng::seed_from_u64(seed), 2 * SECOND, BTreeMap::new());
    while at < RECOVERED.end {
        at += SECOND / rate / if TROUBLE.contains(&at) { times } else { 1 };
        let ends = (at + rng.random_range(200..2_000) * MILLISECOND, at);
        if let Some(due) = quotes.first_entry().filter(|it| *it.key() <= (at, at)) {
            let (owner, old, limit) = due.remove();
            let edit = Order { replaces: Some(old), ..Order::new(limit, TimeInForce::Gtc) };
            match rng.random_bool(0.28) {
                true => {
                    let new = add(&mut plan, at, owner, Action::Place(edit));
                    quotes.insert(ends, (owner, new, limit));
                }
                false => _ = add(&mut plan, at, owner, Action::Cancel { order: old }),
            }
            continue;
        }
        let among = if rng.random_bool(0.8) { &hot } else { &cold };
        let market = among[rng.random_range(0..among.len())];
        let (side, other) =
            [(Side::Buy, Side::Sell), (Side::Sell, Side::Buy)][rng.random_range(0..2)];
        let takes = rng.random_bool(0.28);
        if takes && sweeps > 0.0 && rng.random_bool(sweeps) {
            let limit = |market| Limit { market, side, price: price(other, 1), lots: 1 };
            let legs = hot.iter().map(|it| SweepLeg { limit: limit(*it), offers: Vec::new() });
            let sweep = Action::Sweep { legs: legs.collect(), fee: None };
            add(&mut plan, at, rng.random_range(MAKERS..TRADERS), sweep);
        } else if takes {
            let tif = if rng.random_bool(0.3) { TimeInForce::Gtc } else { TimeInForce::Ioc };
            let limit = Limit { market, side, price: price(other, 1), lots: 1 };
            add(&mut plan, at, rng.random_range(MAKERS..TRADERS), order(limit, tif));
        } else {
            let limit =
                Limit { market, side, price: price(side, rng.random_range(2..10)), lots: 1 };
            let owner = rng.random_range(0..MAKERS);
            let new = add(&mut plan, at, owner, order(limit, TimeInForce::Gtc));
            quotes.insert(ends, (owner, new, limit));
        }
    }
    Plan { healed_at: RECOVERED.end, ..plan }
}

/// What became of the takers of some span. The wait is the 99th percentile, in ms.
#[derive(Debug)]
struct Figures {
    filled: usize,
    wait: u64,
    turned_away: usize,
    /// They were let in, and got nothing.
    failed: usize,
    refused_cancels: usize,
}

impl Figures {
    fn of(world: &World, span: Range<Micros>) -> Figures {
        let all = || world.sent.iter().filter(|sent| span.contains(&sent.at));
        let end = |sent: &Sent| sent.ended.clone().expect("every action has ended");
        let has_fill =
            |sent: &&Sent| matches!(end(sent).1, Outcome::Answered(it) if !it.fills.is_empty());
        let (filled, rest): (Vec<_>, Vec<_>) =
            all().filter(|sent| !sent.act.is_makers).partition(has_fill);
        let (away, failed): (Vec<&Sent>, Vec<_>) = rest.iter().partition(|it| it.was_turned_away());
        let p99 = |sent: &[&Sent]| {
            let mut waits = Vec::from_iter(sent.iter().map(|it| (end(it).0 - it.at) / MILLISECOND));
            waits.sort_unstable();
            waits.get(waits.len() * 99 / 100).copied().unwrap_or(0)
        };
        let cancels = all().filter(|sent| !sent.act.action.is_order());
        Figures {
            filled: filled.len(),
            wait: p99(&filled),
            turned_away: away.len(),
            failed: failed.len(),
            refused_cancels: cancels.filter(|sent| sent.was_turned_away()).count(),
        }
    }
}

/// Runs so many `times` the load on a hub of that `speed`, checks that it is soon over, and gives its figures.
fn through(times: u64, speed: u64) -> Figures {
    let plan = plan(Load { times, ..STANDARD });
    let mut world = World::new(&plan, false).unwrap();
    world.signatures = None;
    world.limit_processors(2 * SPEED);
    remembering_signatures(|| {
        let spans = [(SPEED, TROUBLE.start), (speed, TROUBLE.end), (SPEED, 35 * SECOND)];
        for (speed, until) in spans {
            world.limit_group(HUB, speed);
            world.run_until(until).unwrap();
        }
    });
    let [during, after] = [TROUBLE, RECOVERED].map(|span| Figures::of(&world, span));
    println!("{during:?}\n{after:?}");
    assert!(5 * during.failed < during.filled && during.refused_cancels == 0, "{during:?}");
    assert!(after.turned_away + after.failed == 0 && after.wait < 1_200, "{after:?}");
    during
}

#[test]
fn three_times_the_load_fails_few_takers_that_are_let_in_and_is_over_three_seconds_later() {
    let during = through(3, SPEED);
    // With no valve about 2,500 filled, and 1,700 were let in and failed.
    assert!(during.filled > 3_000 && during.turned_away > 0, "{during:?}");
    assert!(during.wait < 6_000, "{during:?}");
}

#[test]
fn a_hub_at_half_its_speed_sheds_quotes_and_fills_nearly_all_takers() {
    let during = through(1, SPEED / 2);
    assert!(5 * during.turned_away < during.filled && during.wait < 4_000, "{during:?}");
}
