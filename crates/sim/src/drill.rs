//! Steady trade through a fault, for the exact waits that failing over costs.

mod baskets;
mod healing;
mod hub;
mod lateness;
mod sites;
mod standing_in;
mod strain;

use crate::{
    MILLISECOND, Rng, SECOND,
    plan::{Act, CLIENTS, Call, Conditions, Cut, DiskFate, Fault, Plan, members, order},
    world::World,
};
use harbourline_client::Outcome;
use harbourline_types::{
    Action, GroupId, Limit, MarketId, Micros, PeerId, Reason, Seat, Side, TimeInForce, io::Lie,
    remembering_signatures,
};
use rand::{Rng as _, SeedableRng};
use rayon::prelude::*;
use std::ops::Range;

const GROUPS: u16 = 6;
/// Each of these markets trades the first asset against another.
const HOT_MARKETS: u16 = GROUPS - 1;
const MARKETS: u16 = GROUPS * (GROUPS - 1) / 2;
const ORDER_GAP: Micros = 10 * MILLISECOND;
const BEGINS: Micros = 4 * SECOND;

/// A taker's order, and how long it waited for its fill or refusal.
struct Taker {
    at: Micros,
    hot: bool,
    broker: PeerId,
    wait: Micros,
    filled: bool,
    forgotten: bool,
    overloaded: bool,
    turned_away: bool,
}

fn drill(hop: Micros, faults: Vec<Fault>, lasting: Micros) -> Vec<Taker> {
    trade(hop, faults, lasting, 2 * SECOND, ORDER_GAP)
}

/// Sends a taker every `gap`, five in six to the first asset's markets, until `after` past the end of `faults`.
fn trade(
    hop: Micros,
    faults: Vec<Fault>,
    lasting: Micros,
    after: Micros,
    gap: Micros,
) -> Vec<Taker> {
    trade_by(idle(hop), faults, (lasting, after, gap))
}

fn idle(hop: Micros) -> Plan {
    let conditions =
        Conditions { latency: hop, jitter: 2_000, sync_time: 1_000, checkpoint_bytes: 16 << 20 };
    Plan::idle(0, GROUPS, conditions)
}

fn trade_by(
    mut plan: Plan,
    faults: Vec<Fault>,
    (lasting, after, gap): (Micros, Micros, Micros),
) -> Vec<Taker> {
    plan.healed_at = BEGINS + lasting;
    plan.faults = faults.into_iter().map(|fault| (BEGINS, plan.healed_at, fault)).collect();
    add_trade(&mut plan, SECOND..BEGINS + lasting + after, gap);
    let mut world = World::new(&plan, false).unwrap();
    remembering_signatures(|| world.run_until(plan.healed_at + after + 13 * SECOND)).unwrap();
    takers_of(&world)
}

fn add_trade(plan: &mut Plan, span: Range<Micros>, gap: Micros) {
    let mut rng = Rng::seed_from_u64(plan.seed);
    let offers = (0..MARKETS).map(|market| (SECOND / 4, market, true));
    let times = span.step_by(gap as usize);
    let mut market = || rng.random_range(0..HOT_MARKETS + 1);
    let takers = times.map(|at| match market() {
        HOT_MARKETS => (at, HOT_MARKETS + (at / gap) as u16 % (MARKETS - HOT_MARKETS), false),
        hot => (at, hot, false),
    });
    for (at, market, rests) in offers.chain(takers).collect::<Vec<_>>() {
        let side = if (market % 2 == 0) == rests { Side::Sell } else { Side::Buy };
        let (lots, tif) = if rests { (2_000, TimeInForce::Gtc) } else { (1, TimeInForce::Ioc) };
        let action = order(Limit { market: MarketId(market.into()), side, price: 1, lots }, tif);
        let mut act = Act::new(plan, at, (u64::from(rests), None), action, GroupId(0));
        act.broker = PeerId(rng.random_range(0..4 * GROUPS));
        act.client = act.broker.index() % CLIENTS;
        plan.calls.push((at, Call::Act(act)));
    }
}

fn takers_of(world: &World) -> Vec<Taker> {
    let takers = world.sent.iter().filter(|sent| sent.at >= 2 * SECOND).map(|sent| {
        let (ended, outcome) = sent.ended.as_ref().expect("every order is answered");
        let hot =
            matches!(&sent.act.action, Action::Place(o) if o.limit.market.0 < HOT_MARKETS.into());
        let filled = matches!(outcome, Outcome::Answered(answer) if !answer.fills.is_empty());
        let forgotten = matches!(outcome, Outcome::Forgotten);
        Taker {
            forgotten,
            overloaded: sent.met_overload,
            turned_away: sent.was_turned_away(),
            at: sent.at,
            hot,
            broker: sent.act.broker,
            wait: ended - sent.at,
            filled,
        }
    });
    takers.collect()
}

/// The median, the 99th percentile and the longest of the waits, in milliseconds.
fn waits<'a>(takers: impl Iterator<Item = &'a Taker>) -> [u64; 3] {
    let mut waits: Vec<_> = takers.map(|taker| taker.wait / MILLISECOND).collect();
    waits.sort_unstable();
    [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100])
}

fn sent_in(takers: &[Taker], span: Range<Micros>) -> impl Iterator<Item = &Taker> {
    takers.iter().filter(move |taker| span.contains(&taker.at))
}

/// Each kind of fault in a working member of every group. Most pairs of groups lose two routes.
fn faults() -> Vec<(String, Vec<Fault>)> {
    let victim = |group| PeerId::new(GroupId(group), Seat((group % 3) as u8));
    let victims = || (0..GROUPS).map(victim).collect::<Vec<_>>();
    let alone = |peer| Cut { inside: vec![peer], outside: None, blocks_in: true, blocks_out: true };
    let mut faults = vec![
        ("pause".into(), vec![Fault::Pause(victims())]),
        ("kill".into(), vec![Fault::Crash(victims(), DiskFate::Kept)]),
        ("wipe".into(), vec![Fault::Crash(victims(), DiskFate::Wiped)]),
        ("rollback".into(), vec![Fault::Crash(victims(), DiskFate::RolledBack(2 * SECOND))]),
        ("cut off".into(), victims().into_iter().map(|peer| Fault::Cut(alone(peer))).collect()),
    ];
    for lie in [Lie::Censor, Lie::Delay, Lie::Forge, Lie::Equivocate, Lie::Replay, Lie::StaleBook] {
        let liars = victims().into_iter().map(|peer| Fault::Lie(peer, lie));
        faults.push((format!("{lie:?}"), liars.collect()));
    }
    faults
}

/// Every order fills, and their p99 is within `percent` of that without a fault. Those sent as the fault
/// begins may wait for `moment`, and from 2 s later their p99 is held to twice the longest sound wait.
fn assert_quick_failover(hop: Micros, moment: u64, percent: u64) {
    const LASTING: Micros = 6 * SECOND;
    let sound = waits(drill(hop, Vec::new(), LASTING).iter());
    println!("hop {hop} µs, no fault: p50, p99, max {sound:?}");
    let mut missed = Vec::new();
    let runs = std::thread::scope(|scope| {
        let start = |(name, faults)| (name, scope.spawn(move || drill(hop, faults, LASTING)));
        let runs: Vec<_> = faults().into_iter().map(start).collect();
        runs.into_iter().map(|(name, run)| (name, run.join().unwrap())).collect::<Vec<_>>()
    });
    for (name, takers) in runs {
        let all = waits(takers.iter());
        let later = waits(sent_in(&takers, BEGINS + 2 * SECOND..Micros::MAX));
        let unfilled = takers.iter().filter(|taker| !taker.filled).count();
        let slow = takers.iter().filter(|taker| taker.wait / MILLISECOND > 2 * sound[1]).count();
        println!("{name}: all {all:?}, later {later:?}, {slow} slow, {unfilled} unfilled");
        let is_slow =
            100 * all[1] > percent * sound[1] || all[2] > moment || later[1] > 2 * sound[2];
        missed.extend((unfilled > 0 || is_slow).then_some(name));
    }
    assert_eq!(missed, [""; 0]);
}

#[test]
fn a_faulty_member_in_every_group_costs_a_moment() {
    assert_quick_failover(3 * MILLISECOND, 1_000, 200);
}

#[test]
fn a_faulty_member_in_every_group_costs_a_moment_on_long_links() {
    assert_quick_failover(40 * MILLISECOND, 4_000, 230);
}

/// Every two peers are a hop apart here, so a fill takes over 16 hops without words.
#[test]
fn words_spare_a_fill_two_hops() {
    let hop = 40 * MILLISECOND;
    let [median, ..] = waits(trade(hop, Vec::new(), 0, 0, ORDER_GAP).iter());
    assert!(median * MILLISECOND < 16 * hop, "{median} ms");
}

#[test]
fn a_failover_on_long_links_is_not_taken_for_overload() {
    let paused = vec![Fault::Pause(vec![PeerId::new(GroupId(0), Seat(1))])];
    let takers = trade(40 * MILLISECOND, paused, 2 * SECOND, 0, MILLISECOND / 3);
    assert_eq!(takers.iter().filter(|taker| taker.turned_away).count(), 0);
}

/// See journal/bugs/step-in-latency-is-taken-for-load.md.
#[test]
#[should_panic(expected = "distance is taken for load")]
fn known_issue_a_step_in_a_groups_distances_has_orders_refused() {
    let farther = vec![Fault::Slow(members(GroupId(0)), 100 * MILLISECOND)];
    let takers = trade(MILLISECOND, farther, 4 * SECOND, 0, MILLISECOND);
    assert!(!takers.iter().any(|taker| taker.turned_away), "distance is taken for load");
}

/// A simulated failover is quicker than a real one, so two members stop for as long as that takes.
#[test]
fn a_stall_as_long_as_a_failover_between_sites_is_not_taken_for_overload() {
    let paused = vec![Fault::Pause(members(GroupId(0))[..2].to_vec())];
    let takers = trade(40 * MILLISECOND, paused, 600 * MILLISECOND, SECOND, MILLISECOND / 4);
    assert_eq!(takers.iter().filter(|taker| taker.turned_away).count(), 0);
}

/// A claim may wait for its rivals for 1.5 s of the 2 s that its fill has (C10).
#[test]
fn failovers_on_long_links_abort_no_fill_that_waits_for_rivals() {
    // In about one load of three, a claim's wait ends in a commit that has no room for it.
    (0..25).into_par_iter().for_each(contend_through_failovers);
}

fn contend_through_failovers(seed: u64) {
    let (latency, checkpoint_bytes) = (60 * MILLISECOND, 16 << 20);
    let conditions = Conditions { latency, jitter: 2_000, sync_time: 1_000, checkpoint_bytes };
    let (mut plan, mut rng) = (Plan::idle(0, 2, conditions), Rng::seed_from_u64(seed));
    let pause = |turn: u8| {
        let begins = BEGINS + 4 * SECOND * u64::from(turn);
        let victim = PeerId::new(GroupId((turn % 2).into()), Seat(turn % 3));
        (begins, begins + 2 * SECOND, Fault::Pause(vec![victim]))
    };
    (plan.faults, plan.healed_at) = ((0..4).map(pause).collect(), 20 * SECOND);
    for at in (SECOND..plan.healed_at).step_by(4 * MILLISECOND as usize) {
        let (owner, side, most_lots, tif) = match rng.random_range(0..10) {
            0..5 => (0, Side::Sell, 4, TimeInForce::Gtc),
            5..8 => (rng.random_range(1..8), Side::Buy, 4, TimeInForce::Ioc),
            _ => (rng.random_range(1..8), Side::Buy, 12, TimeInForce::Fok),
        };
        let lots = rng.random_range(1..=most_lots);
        let action = order(Limit { market: MarketId(0), side, price: 1, lots }, tif);
        plan.calls.push((at, Call::Act(Act::new(&plan, at, (owner, None), action, GroupId(0)))));
    }
    let mut world = World::new(&plan, false).unwrap();
    remembering_signatures(|| world.run_until(plan.healed_at + 10 * SECOND)).unwrap();
    let refusals = world.sent.iter().filter_map(|sent| match &sent.ended {
        Some((_, Outcome::Answered(answer))) => answer.refusal(),
        _ => None,
    });
    let aborted = refusals.filter(|reason| *reason == Reason::FillAborted).count();
    assert_eq!(aborted, 0, "fills that waited for rivals ran out of time");
}

#[test]
fn a_member_with_a_slow_disk_costs_no_more_than_a_dead_one() {
    const LASTING: Micros = 20 * SECOND;
    for seats in [[0, 1, 2], [3, 3, 3]] {
        let victim = |group| PeerId::new(GroupId(group), Seat(seats[usize::from(group % 3)]));
        let victims = || (0..GROUPS).map(victim);
        let slow = victims().map(|peer| Fault::SlowDisk(peer, 200 * MILLISECOND)).collect();
        let dead = vec![Fault::Pause(victims().collect())];
        let [slow, dead] = [slow, dead].map(|faults| {
            let takers = drill(3 * MILLISECOND, faults, LASTING);
            assert!(takers.iter().all(|taker| taker.filled));
            [waits(takers.iter()), waits(sent_in(&takers, BEGINS + 2 * SECOND..BEGINS + LASTING))]
        });
        println!("seats {seats:?}: slow {slow:?}, dead {dead:?}");
        assert!((0..2).all(|span| slow[span][1] <= dead[span][1] * 11 / 10));
    }
}

/// Two groups that cannot reach each other end their fills through a panel, in five steps in a row.
#[test]
fn censors_do_not_slow_an_appeal() {
    let (inside, outside) = (members(GroupId(0)), Some(members(GroupId(1))));
    let parted = vec![Fault::Cut(Cut { inside, outside, blocks_in: true, blocks_out: true })];
    let censors = faults().into_iter().filter(|(name, _)| name == "Censor").flat_map(|(_, f)| f);
    let [alone, censored] = [parted.clone(), censors.chain(parted).collect()].map(|faults| {
        let takers = drill(40 * MILLISECOND, faults, 12 * SECOND);
        waits(takers.iter().filter(|taker| taker.broker.group() > GroupId(1)))[2]
    });
    println!("longest wait {censored} ms with censors, {alone} without");
    assert!(censored < alone + 1_500);
}

#[test]
fn a_cut_off_group_slows_no_other_trade_and_its_backlog_soon_clears() {
    const LASTING: Micros = 15 * SECOND;
    let cut = Cut { inside: members(GroupId(0)), outside: None, blocks_in: true, blocks_out: true };
    let [sound, takers] = [vec![], vec![Fault::Cut(cut)]].map(|f| drill(3_000, f, LASTING));
    let apart = |takers: &[Taker]| {
        let during = sent_in(takers, BEGINS..BEGINS + LASTING);
        waits(during.filter(|taker| !taker.hot && taker.broker.group() != GroupId(0)))
    };
    let backlog = sent_in(&takers, 0..BEGINS + LASTING).map(|taker| taker.at + taker.wait);
    let cleared = backlog.max().unwrap() - (BEGINS + LASTING);
    println!(
        "other trade {:?}, against {:?}; cleared in {cleared} µs",
        apart(&takers),
        apart(&sound)
    );
    assert!(apart(&takers)[1] <= 2 * apart(&sound)[1]);
    assert!(cleared < SECOND);
}

/// The second liar begins while the group still sheds the first one's junk.
#[test]
fn a_member_that_forges_just_after_another_has_flooded_catches_up_once_it_stops() {
    for (flooder, forger, gap) in [(0, 1, 1_000), (1, 3, 1_000), (3, 0, 1_000), (2, 1, 100)] {
        let conditions =
            Conditions { latency: 500, jitter: 500, sync_time: 1_000, checkpoint_bytes: 64 << 10 };
        let (mut plan, forges) = (Plan::idle(0, 2, conditions), SECOND + gap * MILLISECOND);
        plan.healed_at = forges + 5 * SECOND;
        plan.faults = vec![
            (SECOND - 50 * MILLISECOND, SECOND, Fault::Lie(PeerId(flooder), Lie::Flood)),
            (forges, plan.healed_at, Fault::Lie(PeerId(forger), Lie::Forge)),
        ];
        for at in (SECOND / 2..plan.healed_at).step_by(50 * MILLISECOND as usize) {
            let limit = Limit { market: MarketId(0), side: Side::Sell, price: 1, lots: 1 };
            let act = Act::new(&plan, at, (0, None), order(limit, TimeInForce::Gtc), GroupId(0));
            plan.calls.push((at, Call::Act(Act { broker: PeerId(4), ..act })));
        }
        let mut world = World::new(&plan, false).unwrap();
        remembering_signatures(|| world.run_until(plan.healed_at + 5 * SECOND)).unwrap();
        let status = |seat: u16| world.processes[usize::from(seat)].peer.as_ref().unwrap().status();
        let top = (0..4).map(|seat| status(seat).height).max().unwrap();
        assert!((0..4).map(status).all(|it| it.ready && it.height == top), "{flooder}, {forger}");
    }
}

#[test]
fn a_group_without_a_quorum_is_not_called_overloaded() {
    let inside = members(GroupId(0))[..2].to_vec();
    let cut = Cut { inside, outside: None, blocks_in: true, blocks_out: true };
    let takers = trade(3_000, vec![Fault::Cut(cut)], 10 * SECOND, 0, 2 * MILLISECOND);
    assert_eq!(takers.iter().filter(|taker| taker.overloaded).count(), 0);
    // An order that waits for room is refused unsigned, as out of reach. That must be true and prompt.
    let outage = BEGINS + SECOND..BEGINS + 11 * SECOND;
    let is_due = |it: &Taker| it.hot && it.wait < 2 * SECOND && outage.contains(&(it.at + it.wait));
    assert!(takers.iter().filter(|taker| taker.turned_away).all(is_due));
    assert!(takers.iter().all(|taker| taker.hot || taker.filled));
}

#[test]
fn every_action_has_its_outcome_soon_after_a_long_outage_of_its_group() {
    const LASTING: Micros = 55 * SECOND;
    let down = vec![Fault::Crash(members(GroupId(0)), DiskFate::Kept)];
    let takers = trade(3 * MILLISECOND, down, LASTING, 0, ORDER_GAP);
    let cleared = takers.iter().map(|taker| taker.at + taker.wait).max().unwrap();
    println!("cleared {} ms after the restart", (cleared - BEGINS - LASTING) / MILLISECOND);
    assert!(cleared < BEGINS + LASTING + 10 * SECOND);
    assert!(takers.iter().all(|taker| !taker.forgotten));
}

/// G5: group time makes up a step gradually, so no timeout fires early. Each run goes on until the
/// members have had 30 s to doubt its forward step.
#[test]
fn no_fill_is_lost_when_whole_groups_step_their_clocks() {
    for groups in [1, GROUPS] {
        for (error, lasting, after) in [(-180_000, 10, 33), (180_000, 34, 2), (1_950, 2, 2)] {
            let faults =
                (0..groups).map(|group| Fault::Clock(members(GroupId(group)), error)).collect();
            let takers = trade(
                40 * MILLISECOND,
                faults,
                lasting * SECOND,
                after * SECOND,
                100 * MILLISECOND,
            );
            let unfilled = takers.iter().filter(|taker| !taker.filled).count();
            assert_eq!(unfilled, 0, "{groups} groups, {error} ms wrong for {lasting} s");
        }
    }
}

/// G5: a leap cannot be undone, so none is made on one group's word.
#[test]
fn a_group_whose_clocks_are_a_year_ahead_keeps_the_true_time() {
    for (groups, restarts) in [(2, false), (3, false), (3, true)] {
        assert_eq!(answered_a_year_ahead(groups, restarts), [true; 4], "{groups}, {restarts}");
    }
}

/// The only other group may be over-faulted, so this one waits until its clocks are mended.
#[test]
#[should_panic(expected = "it waited")]
fn known_issue_one_of_two_groups_that_restarts_a_year_ahead_serves_nothing() {
    let answered = answered_a_year_ahead(2, true);
    assert!(answered[0] && answered[3], "it has lost the true time");
    assert!(answered == [true; 4], "it waited");
}

/// Which of four orders are answered. The last is sent once the clocks are right again.
fn answered_a_year_ahead(groups: u16, restarts: bool) -> Vec<bool> {
    const YEAR: i64 = 31_557_600_000;
    let conditions =
        Conditions { latency: 3_000, jitter: 0, sync_time: 1_000, checkpoint_bytes: 16 << 20 };
    let (mut plan, all) = (Plan::idle(0, groups, conditions), members(GroupId(0)));
    plan.healed_at = 50 * SECOND;
    plan.faults = vec![(BEGINS, plan.healed_at, Fault::Clock(all.clone(), YEAR))];
    let crash = (2 * BEGINS, 3 * BEGINS, Fault::Crash(all, DiskFate::Kept));
    plan.faults.extend(restarts.then_some(crash));
    for at in [2, 20, 45, 60].map(|second| second * SECOND) {
        let limit = Limit { market: MarketId(0), side: Side::Sell, price: 1, lots: 1 };
        let act = Act::new(&plan, at, (0, None), order(limit, TimeInForce::Gtc), GroupId(0));
        plan.calls.push((at, Call::Act(act)));
    }
    let mut world = World::new(&plan, false).unwrap();
    remembering_signatures(|| world.run_until(70 * SECOND)).unwrap();
    // Each may be admitted for only two minutes of true time.
    let is_answered = |ended: &Option<_>| matches!(ended, Some((_, Outcome::Answered(_))));
    world.sent.iter().map(|sent| is_answered(&sent.ended)).collect()
}
