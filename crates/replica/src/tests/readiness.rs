//! A member that is called ready, or has caught up, can stand in for another at once.

use super::scenarios::SOUND;
use super::world::{Conditions, World};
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
#[should_panic(expected = "all four were ready")]
fn known_issue_a_spare_that_is_many_seconds_behind_is_called_ready() {
    let mut world = spread();
    world.load(&SOUND, 500, SECOND);
    world.processes[3].line = Some((20_000, world.now));
    world.load(&SOUND, 2_000, 10 * SECOND);
    if (0..4).all(|p| world.replica(p).is_caught_up()) {
        world.crash(1);
        let silence = silence(&mut world);
        assert!(silence < 10 * SECOND, "all four were ready, yet it stood for {silence} µs");
    }
}

/// One of the causes in journal/bugs/cut-after-a-restart-stops-the-hub.md
#[test]
#[should_panic(expected = "it waits for the member that has gone")]
fn known_issue_a_member_that_returns_waits_for_one_that_goes_meanwhile() {
    let [gone_before, gone_meanwhile] = [true, false].map(|is_gone_before| {
        let mut world = spread();
        world.load(&SOUND, 500, SECOND);
        world.flush(2);
        world.crash(2);
        world.load(&[0, 1], 500, SECOND);
        if is_gone_before {
            world.crash(1);
        }
        world.start(2);
        world.run_for(20 * MS);
        world.crash(1);
        silence(&mut world)
    });
    assert!(
        gone_meanwhile < gone_before + SECOND,
        "it waits for the member that has gone: {gone_meanwhile} µs, against {gone_before}"
    );
}
