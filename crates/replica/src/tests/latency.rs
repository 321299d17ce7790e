//! What pacing and faults cost in simulated time, from `submit` to the same member's certificate.

use harbourline_types::Micros;
use harbourline_types::io::Lie;

use super::random::LIES;
use super::world::{Conditions, World};
use super::{MS, SECOND};
use crate::{Pacing, Settings, Urgency};

const SOUND: [usize; 2] = [0, 1];
const RATE: u64 = 1_000;

#[derive(Clone, Copy, Debug)]
enum Fault {
    None,
    Crash,
    /// For two seconds, after which the member takes its slot back.
    Pause,
    Slow(Micros),
    /// The member's messages do not reach one other.
    Link,
    Clock,
    Lie(Lie),
}

#[derive(Debug)]
struct Figures {
    p50: Micros,
    p99: Micros,
    max: Micros,
    messages_per_second: u64,
}

fn inflict(world: &mut World, victim: usize, fault: Fault) {
    match fault {
        Fault::None => {}
        Fault::Crash => world.crash(victim),
        Fault::Pause => world.processes[victim].paused_until = world.now + 2 * SECOND,
        Fault::Slow(by) => world.processes[victim].slowness = by,
        Fault::Link => world.cut(victim, 0),
        Fault::Clock => world.processes[victim].skew = 600_000,
        Fault::Lie(lie) => world.set_lie(victim, Some(lie)),
    }
}

/// `victim` fails one second into a load on seats 0 and 1.
fn measure(conditions: Conditions, victim: usize, fault: Fault, seconds: u64) -> Figures {
    let mut world = World::running(7, conditions);
    let before = world.messages;
    world.load(&SOUND, RATE, SECOND);
    inflict(&mut world, victim, fault);
    world.load(&SOUND, RATE, (seconds - 1) * SECOND);
    let messages_per_second = (world.messages - before) / seconds;
    world.settle(&SOUND, false);
    let waits = world.waits(0);
    let at = |percent: usize| waits[(waits.len() - 1) * percent / 100];
    Figures { p50: at(50), p99: at(99), max: at(100), messages_per_second }
}

fn faults() -> impl Iterator<Item = Fault> {
    let plain = [
        Fault::Crash,
        Fault::Pause,
        Fault::Slow(10 * MS),
        Fault::Slow(25 * MS),
        Fault::Slow(200 * MS),
    ];
    plain.into_iter().chain([Fault::Link, Fault::Clock]).chain(LIES.map(Fault::Lie))
}

#[test]
fn no_single_fault_costs_more_than_a_few_short_waits() {
    for (conditions, victim) in
        [(Conditions::all_working(), 3), (Conditions::default(), 2), (Conditions::default(), 3)]
    {
        let healthy = measure(conditions, victim, Fault::None, 2);
        assert!(
            healthy.p50 < 12 * MS && healthy.max < 20 * MS && healthy.messages_per_second < 3_700,
            "{healthy:?}"
        );
        for fault in faults() {
            let figures = measure(conditions, victim, fault, 5);
            assert!(figures.p99 < healthy.p99 + 40 * MS, "seat {victim}, {fault:?}: {figures:?}");
            assert!(figures.max < 100 * MS, "seat {victim}, {fault:?}: {figures:?}");
        }
    }
}

/// The longest wait when seat 2 fills its last `blocks` and stops. The spare polls too seldom to have them.
fn failover_after(blocks: usize) -> Micros {
    const INPUTS_IN_A_BLOCK: usize = 5_000;
    let mut conditions = Conditions { delay: 30 * MS, jitter: 0, ..Conditions::default() };
    conditions.settings.pacing.rest_flush = 60 * SECOND;
    let mut world = World::running(1, conditions);
    world.load(&SOUND, 100, 5 * SECOND);
    (0..blocks * INPUTS_IN_A_BLOCK).for_each(|_| _ = world.submit(2, Urgency::Urgent));
    world.load(&SOUND, 100, 300 * MS);
    let first = world.submitted.len();
    world.crash(2);
    world.load(&SOUND, 100, 2 * SECOND);
    *world.waits(first).last().unwrap()
}

#[test]
fn g7_a_waking_spare_gets_a_few_full_blocks_in_one_round_trip() {
    let [light, full] = [0, 3].map(failover_after);
    assert!(full < light + 30 * MS, "{full} µs, against {light}");
}

#[test]
fn the_slot_wait_follows_a_long_round_trip() {
    let mut world =
        World::running(1, Conditions { delay: 40 * MS, jitter: 10 * MS, ..Conditions::default() });
    world.load(&[0], 5, 10 * SECOND);
    world.settle(&SOUND, false);
    assert!(world.waits(0).last() < Some(&(260 * MS)));
    assert_eq!(world.replica(0).status().counters.slow_slots, 0);
}

/// `cargo test -p harbourline-replica -- --ignored --nocapture figures`
#[test]
#[ignore = "prints the tables in the journal"]
fn figures() {
    let base = Conditions::default();
    let paced = |round_gap, wave_gap, wave_rounds| {
        let pacing = Pacing { round_gap, wave_gap, wave_rounds, ..Pacing::default() };
        Conditions { settings: Settings { pacing, ..base.settings }, ..base }
    };
    let jittery = |conditions| Conditions { delay: 2 * MS, jitter: 6 * MS, ..conditions };
    for (gap, wave, rounds) in
        [(0, 0, 1), (10, 0, 1), (0, 10, 1), (0, 15, 1), (0, 30, 1), (0, 30, 2)]
    {
        let quick = paced(gap * MS, wave * MS, rounds);
        let figures =
            [quick, jittery(quick)].map(|conditions| measure(conditions, 2, Fault::None, 10));
        println!("round gap {gap} ms, wave gap {wave} ms, {rounds} carrying: {figures:?}");
    }
    let both = [Conditions::all_working(), base];
    for fault in [Fault::None].into_iter().chain(faults()) {
        println!("{fault:?}: {:?}", both.map(|conditions| measure(conditions, 2, fault, 10)));
    }
    for fault in [Fault::None, Fault::Crash] {
        let far = both
            .map(|conditions| measure(Conditions { delay: 40 * MS, ..conditions }, 2, fault, 10));
        println!("80 ms round trip, {fault:?}: {far:?}");
        println!(
            "jittery, {fault:?}: {:?}",
            both.map(|conditions| measure(jittery(conditions), 2, fault, 10))
        );
    }
}

/// The sorted waits of sealed orders, in the first seconds of a `fault` of seat 2.
fn sealed_waits(seed: u64, delay: Micros, fault: Fault) -> Vec<Micros> {
    let (jitter, sync) = (MS / 4 + delay / 10, MS);
    let conditions = Conditions { delay, jitter, sync, has_seals: true, ..Conditions::default() };
    let mut world = World::running(seed, conditions);
    world.load(&SOUND, 100, 2 * SECOND);
    let first = world.submitted.len();
    inflict(&mut world, 2, fault);
    world.load(&SOUND, 100, 5 * SECOND);
    world.settle(&SOUND, false);
    world.waits(first)
}

#[test]
fn j5_withheld_parts_cost_no_timeout() {
    for delay in [MS / 4, 40 * MS] {
        let longest = |fault| *sealed_waits(1, delay, fault).last().unwrap();
        let [sound, lying] = [Fault::None, Fault::Lie(Lie::NoParts)].map(longest);
        assert!(2 * lying < 3 * sound, "{lying} µs, against {sound}");
    }
}

#[test]
fn j5_a_member_that_votes_and_gives_no_true_parts_is_caught_and_a_paused_one_is_not() {
    let is_caught = |fault| {
        let mut world = super::sealing::sealing(1, Conditions::default());
        inflict(&mut world, 2, fault);
        world.load(&SOUND, 100, 3 * SECOND);
        SOUND.map(|p| world.replica(p).last_caught(harbourline_types::Seat(2)).is_some())
    };
    assert_eq!([Lie::NoParts, Lie::FalseParts].map(Fault::Lie).map(is_caught), [[true; 2]; 2]);
    assert_eq!([Fault::Pause, Fault::Slow(200 * MS)].map(is_caught), [[false; 2]; 2]);
}

#[test]
fn g2_between_sites_a_member_that_is_steadily_late_gives_way_to_the_spare() {
    let median = |fault| {
        let waits = sealed_waits(1, 40 * MS, fault);
        waits[waits.len() / 2]
    };
    let sound = median(Fault::None);
    for late in [20, 30, 40, 60, 100] {
        let slowed = median(Fault::Slow(late * MS));
        assert!(2 * slowed < 3 * sound, "{late} ms late: {slowed} µs, against {sound}");
    }
}

/// `cargo test -p harbourline-replica -- --ignored --nocapture sealed_figures`
#[test]
#[ignore = "prints the tables in the journal"]
fn sealed_figures() {
    let lies = [Lie::NoParts, Lie::FalseParts, Lie::Equivocate, Lie::Delay].map(Fault::Lie);
    for fault in [Fault::None, Fault::Crash].into_iter().chain(lies) {
        let figures = [MS / 4, 40 * MS].map(|delay| {
            let mut waits = Vec::from_iter((0..6).flat_map(|it| sealed_waits(it, delay, fault)));
            waits.sort_unstable();
            [50, 95, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100] as f32 / 1e3)
        });
        println!("{fault:?}: {figures:.1?}");
    }
}
