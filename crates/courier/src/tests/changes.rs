//! A line that has carried its load changes, or is not what a courier takes it for.

use super::*;

/// Writes of up to this many bytes make 2.5 MB a second, as a busy group's blocks do.
const BUSY: usize = 200_000;

/// Of writes over `seconds`. One that has not come through counts with its wait so far.
fn usual_wait(world: &mut World, seconds: usize) -> Duration {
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
#[should_panic(expected = "the detour is taken for a queue")]
fn known_issue_a_longer_route_chokes_a_link_that_loses_packets() {
    let (lossy, detour) = (Line { loss: 0.01, ..Line::default() }, ONE_WAY / 2);
    let mut world = busy(Line { detour, ..lossy });
    assert!(usual_wait(&mut world, 6) < 500 * MS, "the longer route is too slow in itself");
    let mut world = busy(lossy);
    world.line.detour = detour;
    let wait = usual_wait(&mut world, 6);
    assert!(wait < 500 * MS, "the detour is taken for a queue: {wait:?}");
}

/// The line narrows only for datagrams, as at a firewall that limits UDP.
#[test]
#[should_panic(expected = "it keeps to datagrams")]
fn known_issue_a_courier_keeps_to_datagrams_that_are_rationed() {
    let mut world = busy(Line { blocked: [true; 2], ..Line::default() });
    world.line = Line { narrows: Some((1.25e6, 20 * MS)), ..Line::default() };
    usual_wait(&mut world, 6);
    let wait = usual_wait(&mut world, 4);
    assert!(wait < 500 * MS, "it keeps to datagrams, though the stream is clear: {wait:?}");
}

#[test]
#[should_panic(expected = "late is taken for lost")]
fn known_issue_datagrams_that_pass_each_other_count_as_lost() {
    let mut world = busy(Line::default());
    world.line.jitter = 2 * MS;
    usual_wait(&mut world, 6);
    let (resent, sent) = (world.ends[0].courier.resent, world.ends[0].courier.encrypter.last());
    assert!(resent < sent / 100, "late is taken for lost: {resent} of {sent} were sent again");
}
