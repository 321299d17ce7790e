//! Links that choose their own way, beside a made-up TCP.

use super::changes::{BUSY, usual_wait};
use super::*;

fn losing(loss: f64) -> Line {
    Line { loss, tcp_loss: loss, ..Line::default() }
}

fn ways(world: &World) -> [Way; 2] {
    world.ends.each_ref().map(|end| end.courier.choice.way)
}

fn is_idle(world: &World) -> bool {
    world.ends.iter().all(|end| end.courier.is_idle() && end.courier.next_wake().is_none())
}

/// A link that has lost 1% of its packets for long enough that TCP's next trial is far off.
pub fn on_datagrams(seed: u64, most: usize) -> World {
    let mut world = World::started(seed, losing(0.01), false);
    world.trade(250, most);
    while world.ends[0].courier.choice.way == Way::Datagrams {
        world.trade(1, most);
    }
    while ways(&world) != [Way::Datagrams; 2] {
        world.trade(1, most);
    }
    world
}

/// The seconds until the first end has left its courier.
fn leaves_after(world: &mut World) -> usize {
    let mut has_left = || {
        world.trade(25, BUSY);
        ways(world)[0] == Way::Stream
    };
    (1..40).find(|_| has_left()).expect("it keeps to datagrams")
}

#[test]
fn a_link_that_does_worse_on_its_courier_leaves_it_within_seconds() {
    let rationed = |rate, queue| Line { narrows: Some((rate, queue * MS)), ..Line::default() };
    for line in [
        rationed(1.25e6, 20),
        rationed(2e6, 500),
        rationed(1e5, 5),
        Line { loss: 0.2, ..Line::default() },
        Line { udp_detour: ONE_WAY, ..Line::default() },
        Line { jitter: 100 * MS, ..Line::default() },
    ] {
        let mut world = on_datagrams(12, BUSY);
        world.line = line;
        let seconds = leaves_after(&mut world);
        assert!(seconds <= 4, "{seconds} s on {line:?}");
        world.trade(25, BUSY);
        assert_eq!(world.trade(100, BUSY).last(), Some(&ONE_WAY), "{line:?}");
    }
}

#[test]
fn a_courier_does_not_keep_to_datagrams_that_are_rationed() {
    let mut world = on_datagrams(11, BUSY);
    world.line = Line { narrows: Some((1.25e6, 20 * MS)), ..Line::default() };
    usual_wait(&mut world, 6);
    assert_eq!(usual_wait(&mut world, 4), ONE_WAY);
}

#[test]
fn one_lost_packet_brings_no_datagrams_and_a_calm_link_is_plain_tcp() {
    let mut world = World::started(13, Line::default(), false);
    for _ in 0..3 {
        world.trade(300, 60_000);
        assert!(is_idle(&world));
        world.ends[0].tcp.lost += 1;
        world.trade(10, 60_000);
        assert!(world.ends.iter().all(|end| end.courier.is_marked()));
    }
    world.assert_all_came_within(40);
    assert!(world.datagrams < 30, "{}", world.datagrams);
}

/// As TCP's probes are, when the other host is short of processors.
#[test]
fn a_packet_that_was_sent_again_for_nothing_is_no_loss_however_late_that_is_said() {
    let mut world = World::started(14, Line::default(), false);
    world.trade(300, 1000);
    for rounds in (2..40).step_by(4) {
        (world.ends[0].tcp.lost, world.line.is_stalled) = (1, true);
        world.trade(rounds, 1000);
        (world.ends[0].tcp.lost, world.line.is_stalled) = (0, false);
        world.trade(5, 1000);
        assert!(is_idle(&world));
    }
}

#[test]
fn a_link_is_plain_tcp_again_after_losses_have_ended_and_nothing_waits_for_the_change() {
    let mut world = World::started(15, losing(0.01), false);
    world.trade(50, BUSY);
    assert_eq!(world.sends_datagrams(), [true; 2]);
    world.line = Line::default();
    world.trade(25, BUSY);
    assert_eq!(world.trade(125, BUSY).last(), Some(&ONE_WAY));
    assert_eq!(ways(&world), [Way::Stream; 2]);
    world.trade(150, BUSY);
    assert!(is_idle(&world));
    world.assert_all_came_within(40);
}

#[test]
fn a_link_keeps_its_courier_while_packets_are_lost() {
    for (loss, most) in [(0.001, BUSY), (0.01, BUSY), (0.05, BUSY), (0.05, 500)] {
        let mut world = World::started(16, losing(loss), false);
        world.trade(if most == BUSY { 100 } else { 1000 }, most);
        let waits = world.trade(750, most);
        let share = waits.partition_point(|it| *it <= ONE_WAY * 3 / 2) * 100 / waits.len();
        assert!(share >= 95, "{share}% on time at {loss} of {most}");
        assert_eq!(world.sends_datagrams(), [true; 2]);
    }
}

#[test]
fn megabytes_that_wait_for_a_new_lossy_link_do_not_crawl_through_tcp() {
    let mut world = World::started(17, losing(0.05), false);
    world.ends.iter_mut().for_each(|end| end.packets_a_trip = 10.0);
    (0..2).for_each(|from| world.write(from, 4 << 20));
    // TCP would take 40 s or so.
    world.assert_all_came_within(3000);
}

#[test]
fn the_listener_sends_no_datagram_before_the_dialler_has() {
    let mut world = World::started(18, Line::default(), false);
    world.trade(300, 1000);
    let sent = |world: &World| world.ends.each_ref().map(|end| end.courier.encrypter.last());
    let before = sent(&world);
    world.line.is_stalled = true;
    for _ in 0..125 {
        world.ends[1].tcp.lost += 1;
        world.trade(1, 1000);
    }
    assert!(ways(&world)[1] != Way::Stream && sent(&world) == before);
    world.line.is_stalled = false;
    world.run(2);
    assert!(sent(&world)[0] > before[0] && sent(&world)[1] == before[1]);
    world.run(700);
    assert_eq!(world.sends_datagrams(), [false, true]);
}

/// Or a firewall would forget the connection.
#[test]
fn the_stream_of_a_lossy_link_is_used_at_least_once_a_minute() {
    let mut world = on_datagrams(10, 5000);
    for _ in 0..4 {
        let before = world.ends.each_ref().map(|end| end.streamed);
        world.trade(1500, 5000);
        assert!(world.ends.iter().zip(before).all(|(end, before)| end.streamed > before));
    }
}

#[test]
fn a_link_goes_back_to_plain_tcp_with_more_waiting_than_may_be_unreported() {
    let mut world = World::started(19, Line::default(), false);
    world.run(9000);
    world.line.is_stalled = true;
    world.write(0, 20 << 20);
    world.run(2000);
    world.line.is_stalled = false;
    world.assert_all_came_within(200);
    assert!(is_idle(&world));
}

#[test]
fn a_lull_is_no_proof_that_a_line_has_stopped_losing_packets() {
    let mut world = on_datagrams(20, BUSY);
    world.run(20_000);
    assert_eq!(world.sends_datagrams(), [true; 2]);
    world.run(50_000);
    assert!(is_idle(&world));
}
