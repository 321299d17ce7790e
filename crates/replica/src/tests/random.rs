//! Random faults under load. One member may do anything; the rest crash, pause and lose links.

use harbourline_store::MemoryDisk;
use harbourline_types::io::Lie;
use harbourline_types::{SEATS, Seat};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::world::{Conditions, World};
use super::{MS, SECOND};
use crate::{Pacing, Settings};

pub const LIES: [Lie; 6] =
    [Lie::Equivocate, Lie::Censor, Lie::Delay, Lie::Forge, Lie::Replay, Lie::Flood];

fn conditions(rng: &mut ChaCha8Rng) -> Conditions {
    let mut pick = |options: &[u64]| *options.choose(rng).unwrap();
    let pacing = Pacing {
        round_gap: pick(&[0, 0, 5 * MS]),
        wave_gap: pick(&[5 * MS, 10 * MS, 30 * MS]),
        wave_rounds: pick(&[1, 1, 2]),
        slot_wait: pick(&[0, 2 * MS, 20 * MS]),
        rest_flush: pick(&[0, 20 * MS, 150 * MS]),
        ..Pacing::default()
    };
    let checkpoint_bytes = pick(&[4_000, 30_000, 1 << 30]);
    let settings = Settings {
        pacing,
        checkpoint_bytes,
        checkpoint_ratio: 1,
        block_bytes: pick(&[100, 1 << 20]) as usize,
        large_commit_bytes: if checkpoint_bytes == 30_000 { 0 } else { 1 << 20 },
        ..Settings::default()
    };
    Conditions {
        has_seals: false,
        delay: pick(&[100, MS, 15 * MS]),
        jitter: pick(&[100, 5 * MS, 30 * MS]),
        sync: pick(&[50, 3 * MS]),
        settings,
    }
}

fn honest_fault(world: &mut World) {
    let (a, b) = (world.rng.random_range(0..SEATS), world.rng.random_range(0..SEATS));
    match world.rng.random_range(0..12) {
        0 => world.crash(a),
        1 => world.processes[a].paused_until = world.now + world.rng.random_range(0..SECOND),
        2 => world.cut(a, b),
        3 => (0..SEATS).for_each(|other| {
            [(a, other), (other, a)].into_iter().for_each(|(x, y)| world.cut(x, y))
        }),
        4 => world.reconnect(a, b),
        5 => world.processes[a].slowness = world.rng.random_range(0..40 * MS),
        6 if a == b => (0..SEATS).for_each(|p| world.crash(p)),
        7 => world.heal(),
        _ => start_all(world, a),
    }
}

fn start_all(world: &mut World, except: usize) {
    for p in 0..SEATS {
        if p != except && world.processes[p].replica.is_none() {
            world.start(p);
        }
    }
}

fn byzantine_fault(world: &mut World, p: usize, old_disk: &mut MemoryDisk) {
    match world.rng.random_range(0..8) {
        0 => *old_disk = world.processes[p].disk.clone(),
        kind @ 1..=3 => {
            world.crash(p);
            match kind {
                1 => world.processes[p].disk = MemoryDisk::default(),
                2 => world.processes[p].disk = old_disk.clone(),
                // Twice, so that a disk may lose both its checkpoint and some of its log.
                _ => (0..2).for_each(|_| world.processes[p].disk.corrupt(&mut world.rng)),
            }
            world.crash(p);
            world.start(p);
        }
        4 => world.processes[p].skew = world.rng.random_range(-600_000..600_000),
        5 if world.processes.len() == SEATS => {
            let twin = world.add_process(world.processes[p].seat, world.processes[p].key.clone());
            world.start(twin);
        }
        _ => {
            let of_seals = [Lie::NoParts, Lie::FalseParts, Lie::Equivocate, Lie::Forge];
            let lies = if world.conditions.has_seals { &of_seals[..] } else { &LIES[..] };
            let lie = *lies.choose(&mut world.rng).unwrap();
            world.set_lie(p, Some(lie));
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Traffic {
    Plain,
    Sealed,
    /// Seals and words, between sites.
    Spread,
    /// Seals, and logs that take so long to replay that the others' checkpoints overtake that.
    SlowReplays,
}

fn run(seed: u64, traffic: Traffic) -> World {
    let mut conditions = conditions(&mut ChaCha8Rng::seed_from_u64(!seed));
    let has_seals = traffic != Traffic::Plain;
    conditions.delay += if traffic == Traffic::Spread { 15 * MS } else { 0 };
    if traffic == Traffic::SlowReplays {
        let settings = &mut conditions.settings;
        (settings.checkpoint_bytes, settings.checkpoint_ratio) = (10_000, 40);
    }
    let mut world = World::new(seed, Conditions { has_seals, ..conditions });
    if traffic == Traffic::SlowReplays {
        world.processes.iter_mut().for_each(|process| process.read_time = 60 * MS);
    }
    let (odd, byzantine) = (world.rng.random_range(0..SEATS), world.rng.random_bool(0.7));
    let mut old_disk = MemoryDisk::default();
    start_all(&mut world, SEATS);
    for _ in 0..20 {
        honest_fault(&mut world);
        if byzantine && world.rng.random_bool(0.4) {
            byzantine_fault(&mut world, odd, &mut old_disk);
        }
        let (everyone, duration): (Vec<_>, _) =
            ((0..world.processes.len()).collect(), world.rng.random_range(1..400 * MS));
        world.load(&everyone, 100, duration);
        if traffic == Traffic::Spread {
            super::spread::load(&mut world, &everyone, 2 * duration);
        }
    }

    // The odd member either stays as it is, or never returns, or mends its ways.
    world.heal();
    world.processes.iter_mut().for_each(|process| process.slowness = 0);
    start_all(&mut world, odd);
    let sound: Vec<_> = (0..SEATS).filter(|&p| p != odd).collect();
    if world.rng.random_bool(0.5) {
        world.crash(odd);
    }
    world.settle(&sound, true);
    (SEATS..world.processes.len()).chain([odd]).for_each(|p| world.crash(p));
    world.set_lie(odd, None);
    world.start(odd);
    world.load(&sound, 100, 100 * MS);
    world.settle(&[0, 1, 2, 3], true);

    // Having mended, it must be able to carry the quorum.
    let next = *sound.choose(&mut world.rng).unwrap();
    let rest: Vec<_> = (0..SEATS).filter(|&p| p != next).collect();
    world.crash(next);
    world.load(&rest, 100, 100 * MS);
    world.settle(&rest, true);
    world.start(next);
    world.settle(&[0, 1, 2, 3], true);

    world.check_endorsements(if byzantine { odd } else { SEATS });
    let blameless = |seat: Seat| !byzantine || seat.index() != odd;
    assert!(
        !world.checker.equivocators.iter().any(|&seat| blameless(seat)),
        "a sound member signed twice"
    );
    for p in sound {
        let is_caught = |seat: &Seat| world.replica(p).last_caught(*seat).is_some();
        assert!(
            !Seat::ALL.into_iter().filter(is_caught).any(blameless),
            "a sound member is shunned"
        );
        assert!(
            !world
                .replica(p)
                .status()
                .evidence
                .iter()
                .any(|evidence| blameless(evidence.culprit()))
        );
    }
    world.run_for(5 * SECOND);
    let blocks = |world: &World| {
        (0..SEATS).map(|p| world.replica(p).status().counters.blocks_made).sum::<u64>()
    };
    let before = blocks(&world);
    world.run_for(5 * SECOND);
    assert_eq!(blocks(&world), before, "a quiet group runs rounds");
    world
}

#[test]
fn random_faults_cost_no_input_and_split_no_history() {
    run_seeds("0..40", Traffic::Plain);
}

#[test]
fn random_faults_leave_no_seal_unopened() {
    run_seeds("0..10", Traffic::Sealed);
}

#[test]
fn r5_between_sites_random_faults_have_no_undecided_header_signed_and_lose_nothing() {
    run_seeds("0..20", Traffic::Spread);
}

#[test]
fn random_faults_that_cut_replays_short_lose_nothing() {
    run_seeds("0..10", Traffic::SlowReplays);
}

/// `HARBOURLINE_SEEDS=A..B` runs other seeds.
pub fn seeds(usual: &str) -> std::ops::Range<u64> {
    let range = std::env::var("HARBOURLINE_SEEDS").unwrap_or(usual.into());
    let (first, end) = range.split_once("..").expect("a range such as 0..40");
    first.parse().unwrap()..end.parse().unwrap()
}

fn run_seeds(usual: &str, traffic: Traffic) {
    let seeds = seeds(usual);
    let failed: Vec<u64> =
        seeds.filter(|&seed| std::panic::catch_unwind(|| run(seed, traffic)).is_err()).collect();
    assert!(failed.is_empty(), "failed seeds: {failed:?}");
}

#[test]
fn one_seed_gives_one_run() {
    let (first, second) = (run(1, Traffic::Plain), run(1, Traffic::Plain));
    assert_eq!((first.messages, first.checker.headers), (second.messages, second.checker.headers));
}
