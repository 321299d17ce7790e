//! A member that is called ready, or has caught up, can stand in for another at once.

use std::collections::VecDeque;

use super::scenarios::{ALL, SOUND};
use super::world::{Conditions, Process, World};
use super::{MS, SECOND};

fn spread() -> World {
    World::running(1, Conditions { delay: 40 * MS, ..Conditions::default() })
}

/// How long the group certifies nothing new, under a light load.
fn silence(world: &mut World) -> u64 {
    world.run_for(300 * MS);
    let (began, height) = (world.now, world.replica(0).certified_height());
    while world.replica(0).certified_height() == height && world.now < began + 60 * SECOND {
        world.load(&[0], 20, 100 * MS);
    }
    world.now - began
}

#[test]
fn a_spare_that_is_many_seconds_behind_is_not_called_ready() {
    let mut world = spread();
    world.load(&SOUND, 500, SECOND);
    world.processes[3].line = Some((20_000, world.now));
    world.load(&SOUND, 2_000, 10 * SECOND);
    if (0..4).all(|p| world.replica(p).keeps_up(world.now)) {
        world.crash(1);
        let silence = silence(&mut world);
        assert!(silence < 10 * SECOND, "all four were ready, yet it stood for {silence} µs");
    }
}

/// Whichever member it is, and whatever holds it back.
#[test]
fn a_member_is_ready_only_while_it_is_within_seconds_of_its_group() {
    let hindrances: [fn(&mut Process, bool); 2] = [
        |it, holds| it.line = holds.then_some((12_000, 0)),
        |it, holds| it.job_time = u64::from(holds) * 150 * MS,
    ];
    for (slow, hinder) in [1, 3].into_iter().flat_map(|p| hindrances.map(|it| (p, it))) {
        let mut conditions = Conditions { delay: 40 * MS, ..Conditions::default() };
        conditions.settings.large_commit_bytes = 0;
        let (mut world, mut times) = (World::running(1, conditions), VecDeque::new());
        let mut has_fallen_behind = false;
        for step in 0..56 {
            hinder(&mut world.processes[slow], step >= 8);
            world.load(&[0, 2], 1_000, 250 * MS);
            let keeps_up = ALL.map(|p| world.replica(p).keeps_up(world.now));
            assert!(ALL.iter().all(|&p| keeps_up[p] || p == slow && step >= 8), "{keeps_up:?}");
            times.push_back(world.replica(0).height());
            let five_seconds_ago = if times.len() > 20 { times.pop_front() } else { None };
            let is_behind = five_seconds_ago > Some(world.replica(slow).height());
            assert!(!(is_behind && keeps_up[slow]), "{slow} is called ready at step {step}");
            has_fallen_behind |= is_behind;
        }
        assert!(has_fallen_behind, "{slow}");
        hinder(&mut world.processes[slow], false);
        world.settle(&ALL, true);
        world.run_for(30 * SECOND);
        assert!(world.replica(slow).keeps_up(world.now));
    }
}

/// What lay in its sockets meanwhile says nothing of its line.
#[test]
fn a_member_that_was_paused_is_ready_once_it_is_level() {
    for p in ALL {
        let (mut world, others) = (spread(), ALL.map(|it| if it == p { (p + 1) % 4 } else { it }));
        world.load(&ALL, 50, SECOND);
        world.processes[p].paused_until = world.now + 15 * SECOND;
        world.load(&others, 50, SECOND);
        world.run_for(16 * SECOND);
        assert_eq!(world.replica(p).height(), world.replica(others[p]).height());
        assert!(world.replica(p).keeps_up(world.now), "{p} is not ready");
    }
}

/// One that goes before it has said anything cannot be told from one that is paused, and is waited for (K2).
#[test]
fn a_member_that_returns_does_not_wait_for_one_that_goes_while_it_catches_up() {
    let [gone_before, gone_meanwhile] = [true, false].map(|is_gone_before| {
        let mut world = spread();
        world.load(&SOUND, 500, SECOND);
        world.flush(2);
        world.crash(2);
        world.load(&[0, 1], 500, 5 * SECOND);
        if is_gone_before {
            world.crash(1);
        }
        world.start(2);
        world.run_for(150 * MS);
        world.crash(1);
        silence(&mut world)
    });
    assert!(
        gone_meanwhile <= gone_before,
        "it waits for the member that has gone: {gone_meanwhile} µs, against {gone_before}"
    );
}
