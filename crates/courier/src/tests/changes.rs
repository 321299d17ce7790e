//! A line that has carried its load changes, or is not what a courier takes it for.

use super::*;

/// Writes of up to this many bytes make 2.5 MB a second, as a busy group's blocks do.
pub const BUSY: usize = 200_000;

/// Of writes over `seconds`. One that has not come through counts with its wait so far.
pub fn usual_wait(world: &mut World, seconds: usize) -> Duration {
    let mut waits = world.trade(25 * seconds, BUSY);
    waits.extend(world.ends.iter().flat_map(|end| &end.writes).map(|(_, at)| world.now - *at));
    waits.sort();
    waits[waits.len() * 3 / 4]
}

fn busy(line: Line) -> World {
    let mut world = World::new(11, line);
    usual_wait(&mut world, 2);
    assert!(usual_wait(&mut world, 2) < 2 * ONE_WAY, "the line is too slow from the start");
    world
}

#[test]
fn the_window_is_soon_back_after_bursts_of_loss() {
    let mut world = busy(Line::default());
    for _ in 0..5 {
        world.line.loss = 1.0;
        world.trade(1, BUSY);
        world.line.loss = 0.0;
        world.trade(24, BUSY);
    }
    usual_wait(&mut world, 2);
    assert_eq!(usual_wait(&mut world, 2), ONE_WAY);
}

#[test]
fn a_longer_route_does_not_choke_a_link_that_loses_packets() {
    let (lossy, detour) = (Line { loss: 0.01, ..Line::default() }, ONE_WAY / 2);
    let mut world = busy(Line { detour, ..lossy });
    assert!(usual_wait(&mut world, 6) < 500 * MS, "the longer route is too slow in itself");
    let mut world = busy(lossy);
    world.line.detour = detour;
    let wait = usual_wait(&mut world, 6);
    assert!(wait < 500 * MS, "the detour is taken for a queue: {wait:?}");
}

#[test]
fn datagrams_that_pass_each_other_do_not_count_as_lost() {
    let mut world = busy(Line::default());
    world.line.jitter = 2 * MS;
    usual_wait(&mut world, 6);
    let (resent, sent) = (world.ends[0].courier.resent, world.ends[0].courier.encrypter.last());
    assert!(resent < sent / 100, "late is taken for lost: {resent} of {sent} were sent again");
}
