//! Faults between three sites, on processors of limited speed. That tells a fault of the protocol from a
//! lack of cores. See journal/680-what-is-left-of-an-overload.md.

use super::*;
use crate::{check, plan::ALWAYS};

/// In bytes a second: about the least that carries the load with no fault, and what leaves room.
const BARELY: u64 = 340_000;
const AMPLY: u64 = 1_000_000;

/// A fault, and how long it lasts.
type Case = (Fault, Micros);

fn pause() -> Case {
    (Fault::Pause(vec![PeerId(1)]), 6 * SECOND)
}

fn pause_in_each_group() -> Case {
    let victim = |group| PeerId::new(GroupId(group), Seat(group as u8 % 3));
    (Fault::Pause((0..GROUPS).map(victim).collect()), 6 * SECOND)
}

fn restart() -> Case {
    (Fault::Crash(vec![PeerId(1)], DiskFate::Kept), 6 * SECOND)
}

fn stall() -> Case {
    (Fault::Pause(members(GroupId(0))), 1_300 * MILLISECOND)
}

fn short_cut() -> Case {
    let (inside, outside) = (members(GroupId(0)), Some(members(GroupId(1))));
    (Fault::Cut(Cut { inside, outside, blocks_in: true, blocks_out: true }), 1_300 * MILLISECOND)
}

/// The takers until 6 s after the fault, with the trade and the network's delays of `seed`.
fn run(speed: u64, case: Option<Case>, seed: u64) -> Vec<Taker> {
    let conditions =
        Conditions { latency: 300, jitter: 1_000, sync_time: 1_000, checkpoint_bytes: 16 << 20 };
    let mut plan = Plan { distance: sites::even, ..Plan::idle(seed, GROUPS, conditions) };
    let healed_at = BEGINS + case.as_ref().map_or(0, |(_, lasting)| *lasting);
    plan.faults.extend(case.map(|(fault, _)| (BEGINS, healed_at, fault)));
    add_trade(&mut plan, SECOND..healed_at + 6 * SECOND, ORDER_GAP);
    let mut world = World::new(&plan, false).unwrap();
    world.limit_processors(speed);
    remembering_signatures(|| world.run_until(healed_at + 60 * SECOND)).unwrap();
    takers_of(&world)
}

/// Those that get no fill.
fn unfilled(speed: u64, case: Option<Case>) -> usize {
    run(speed, case, 4).iter().filter(|taker| !taker.filled).count()
}

#[test]
fn with_processors_to_spare_no_pause_restart_stall_or_short_cut_costs_a_fill() {
    let cases = [pause(), pause_in_each_group(), restart(), stall(), short_cut()];
    let lost: Vec<_> = cases.into_par_iter().map(|case| unfilled(AMPLY, Some(case))).collect();
    assert_eq!(lost, [0; 5]);
}

/// See journal/bugs/one-book-writes-more.md.
#[test]
#[should_panic(expected = "the load is too much with no fault")]
fn known_issue_the_speed_that_carried_the_load_in_format_6_costs_fills() {
    assert_eq!(unfilled(290_000, None), 0, "the load is too much with no fault");
}

fn assert_carried_close_to_capacity(case: Case) {
    let (sound, faulty) = rayon::join(|| unfilled(BARELY, None), || unfilled(BARELY, Some(case)));
    assert_eq!(sound, 0, "the load is too much with no fault");
    assert_eq!(faulty, 0, "the fault costs fills");
}

/// See journal/bugs/full-hub-stalls-for-a-minute.md.
#[test]
fn close_to_capacity_the_backlog_of_a_pause_ends_with_the_load() {
    let (_, lasting) = pause();
    let load_ends = BEGINS + lasting + 6 * SECOND;
    // In these seeds groups know that they are spread over sites.
    [4, 5, 6, 7, 12, 13, 14, 15].into_par_iter().for_each(|seed| {
        let ends = run(BARELY, Some(pause()), seed).into_iter().map(|it| it.at + it.wait);
        let late = ends.max().unwrap().saturating_sub(load_ends);
        assert!(late < 10 * SECOND, "with seed {seed}, an answer came {late} µs after the load");
    });
}

#[test]
#[should_panic(expected = "the fault costs fills")]
fn known_issue_close_to_capacity_a_pause_costs_fills() {
    assert_carried_close_to_capacity(pause());
}

#[test]
#[should_panic(expected = "the fault costs fills")]
fn known_issue_close_to_capacity_a_pause_in_each_group_costs_fills() {
    assert_carried_close_to_capacity(pause_in_each_group());
}

#[test]
#[should_panic(expected = "the fault costs fills")]
fn known_issue_close_to_capacity_a_restart_costs_fills() {
    assert_carried_close_to_capacity(restart());
}

#[test]
#[should_panic(expected = "the fault costs fills")]
fn known_issue_close_to_capacity_a_stall_costs_fills() {
    assert_carried_close_to_capacity(stall());
}

#[test]
#[should_panic(expected = "the fault costs fills")]
fn known_issue_close_to_capacity_a_short_cut_costs_fills() {
    let (cut, lasting) = short_cut();
    for more in [0, 100, 200, 300].map(|ms| ms * MILLISECOND) {
        assert_carried_close_to_capacity((cut.clone(), lasting + more));
    }
    // It costs only a few, and in some runs none.
    for seed in (0..32).map(|it| 8 * it + 5) {
        let takers = run(BARELY, Some(short_cut()), seed);
        assert!(takers.iter().all(|taker| taker.filled), "the fault costs fills");
    }
}

/// The locks that last over 10 s if the processors fall to `speed` for half a minute.
fn long_locks(speed: u64) -> u64 {
    let mut plan = idle(3 * MILLISECOND);
    plan.healed_at = BEGINS + 30 * SECOND;
    plan.disturb_all(ALWAYS);
    add_trade(&mut plan, SECOND..BEGINS + 2 * SECOND, ORDER_GAP);
    let mut world = World::new(&plan, false).unwrap();
    let counts = remembering_signatures(|| {
        world.run_until(BEGINS)?;
        world.limit_processors(speed);
        world.run_until(plan.healed_at)?;
        world.limit_processors(u64::MAX);
        check::settle(&mut world)?;
        check::safety(&world, true)
    });
    counts.unwrap()[check::LONG_LOCKS]
}

/// Its members once crashed as their round trips grew.
#[test]
fn a_network_that_has_all_but_stood_still_comes_to_rest() {
    long_locks(10_000);
}

#[test]
#[should_panic(expected = "locks last over ten seconds")]
fn known_issue_starved_hosts_hold_locks_for_too_long() {
    assert_eq!(long_locks(50_000), 0, "locks last over ten seconds");
}
