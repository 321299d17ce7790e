//! A member that is held up for a moment, and then reads all that it was sent in one turn.

use crate::*;
use harbourline_fuzz::Wire;
use harbourline_types::Seat;
use std::{cell::RefCell, rc::Rc};

const ORDER_GAP: Millis = 5;
const IN_A_ROW: u64 = 3;
/// The members that carry the streams of market 0.
const ENDS: [PeerId; 2] = [PeerId(1), PeerId(5)];

#[derive(Clone, Copy, Debug)]
struct Hitch {
    member: PeerId,
    length: Millis,
    /// How much later the spare's frames come. The member stays behind until then.
    tail: Millis,
}

/// Sends takers to both sides of market 0 for `time`, and gives each with when it was sent.
fn trade(net: &mut Net, time: Millis) -> Vec<(ActionId, Millis)> {
    let take = |number| {
        let (side, price) = if number % 2 == 0 { (Side::Buy, 12) } else { (Side::Sell, 8) };
        let action = order(limit(0, side, price, 1), TimeInForce::Ioc);
        let sent = (net.submit(1, action, Options::default()), net.elapsed);
        net.run(ORDER_GAP);
        sent
    };
    (0..time / ORDER_GAP).map(take).collect()
}

/// Trades for the length of a stall, at whose end the member gets its frames.
fn trade_through(net: &mut Net, Hitch { member, length, tail }: Hitch) -> Vec<(ActionId, Millis)> {
    let held = Rc::new(RefCell::new(Vec::new()));
    let holder = held.clone();
    net.tap = Box::new(move |wire, frame| match wire {
        Wire::Peers { to, .. } if to == member => {
            holder.borrow_mut().push((wire, frame));
            Vec::new()
        }
        _ => vec![frame],
    });
    let takers = trade(net, length);
    net.tap = Box::new(|_, frame| vec![frame]);
    let spare = Wire::Peers { from: PeerId::new(member.group(), Seat(3)), to: member };
    let (last, first): (Vec<_>, Vec<_>) =
        held.take().into_iter().partition(|(wire, _)| *wire == spare);
    first.into_iter().for_each(|(wire, frame)| net.inject(wire, frame));
    net.run(tail);
    last.into_iter().for_each(|(wire, frame)| net.inject(wire, frame));
    takers
}

/// The longest that a taker waits through `stalls`.
fn longest_wait(stalls: &[Hitch]) -> Millis {
    let mut net = network();
    rest(&mut net, 0, Side::Sell, 12, 1_000);
    rest(&mut net, 2, Side::Buy, 8, 1_000);
    trade(&mut net, 300);
    let mut takers: Vec<_> =
        stalls.iter().flat_map(|stall| trade_through(&mut net, *stall)).collect();
    takers.extend(trade(&mut net, 100));
    let wait = |(id, sent)| net.outcome(id).expect("every taker is answered").0 - sent;
    takers.into_iter().map(wait).max().unwrap()
}

/// The lengths are enough for the member to fall behind, and mostly too short for its routes to close.
fn assert_stalls_cost_no_more_than_they_last(tail: Millis) {
    let sound = longest_wait(&[]);
    for member in ENDS {
        for length in (15..=35).step_by(ORDER_GAP as usize) {
            let stall = Hitch { member, length, tail };
            let wait = longest_wait(&[stall; IN_A_ROW as usize]);
            assert!(
                wait <= sound + IN_A_ROW * (length + tail),
                "{wait} against {sound}: {stall:?}"
            );
        }
    }
}

#[test]
fn a_member_that_is_behind_for_one_turn_loses_no_stream_that_it_receives() {
    assert_stalls_cost_no_more_than_they_last(0);
}

#[test]
fn a_member_that_commits_while_it_is_behind_leaves_no_hole_in_the_streams_that_it_sends() {
    assert_stalls_cost_no_more_than_they_last(2);
}

#[test]
fn a_member_says_that_it_is_overloaded_only_while_it_is() {
    let mut tuning = Tuning::default();
    (tuning.ordering.block_bytes, tuning.limits.overload_after_ms) = (4 << 10, 20);
    let mut net = Net::new(3, &[BROKER], &tuning);
    let is_overloaded = |net: &Net| net.peers[MEMBER.index()].status().is_overloaded;
    rest(&mut net, 0, Side::Sell, 10, 1);
    assert!(!is_overloaded(&net));
    // A request for each trader, since one trader's orders would share a few.
    let sell = order(limit(0, Side::Sell, 10, 1), TimeInForce::Gtc);
    let flooded = (0..500).any(|_| {
        (0..40).for_each(|trader| _ = net.submit(trader, sell.clone(), Options::default()));
        net.run(1);
        is_overloaded(&net)
    });
    let problems = net.peers[MEMBER.index()].status().problems;
    assert!(flooded && problems.iter().any(|it| it.contains("it is overloaded")), "{problems:?}");
    assert!(net.run_until(30_000, |net| !is_overloaded(net)));
}

#[test]
fn a_member_names_the_group_with_which_fills_are_refused() {
    let mut net = network();
    let out_of_reach = |net: &Net| net.peers[MEMBER.index()].status().out_of_reach;
    rest(&mut net, 1, Side::Buy, 10, 1);
    net.run(3_000);
    assert!(out_of_reach(&net).is_empty());
    net.silent.extend((4..8).map(PeerId));
    net.submit(0, order(limit(0, Side::Sell, 10, 1), TimeInForce::Ioc), Options::default());
    net.run(3_000);
    read(&mut net, BASE, Query::Health);
    assert_eq!(out_of_reach(&net), [1]);
}
