//! A member that is held up for a moment, and then reads all that it was sent in one turn.

use crate::*;
use harbourline_fuzz::Wire;
use std::{cell::RefCell, rc::Rc};

const ORDER_GAP: Millis = 5;
/// Long enough for the member to fall behind, and too short for its routes to close.
const HITCH: Millis = 20;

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

/// Trades for the length of a hitch, at whose end `member` gets its frames.
fn trade_without(net: &mut Net, member: PeerId) -> Vec<(ActionId, Millis)> {
    let held = Rc::new(RefCell::new(Vec::new()));
    let holder = held.clone();
    net.tap = Box::new(move |wire, frame| match wire {
        Wire::Peers { to, .. } if to == member => {
            holder.borrow_mut().push((wire, frame));
            Vec::new()
        }
        _ => vec![frame],
    });
    let takers = trade(net, HITCH);
    net.tap = Box::new(|_, frame| vec![frame]);
    held.take().into_iter().for_each(|(wire, frame)| net.inject(wire, frame));
    takers
}

/// The longest that a taker waits if `member` has so many `hitches` in a row.
fn longest_wait(member: PeerId, hitches: u64) -> Millis {
    let mut net = network();
    rest(&mut net, 0, Side::Sell, 12, 1_000);
    rest(&mut net, 2, Side::Buy, 8, 1_000);
    trade(&mut net, 300);
    let mut takers: Vec<_> = (0..hitches).flat_map(|_| trade_without(&mut net, member)).collect();
    takers.extend(trade(&mut net, 100));
    let wait = |(id, sent)| net.outcome(id).expect("every taker is answered").0 - sent;
    takers.into_iter().map(wait).max().unwrap()
}

#[test]
fn hitches_at_either_end_of_a_stream_cost_no_more_than_they_last() {
    let ends = [PeerId(1), PeerId(5)];
    let (sound, waits) = (longest_wait(ends[0], 0), ends.map(|member| longest_wait(member, 3)));
    assert!(waits.iter().all(|wait| *wait <= sound + 3 * HITCH), "{waits:?} against {sound}");
}
