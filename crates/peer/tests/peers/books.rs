//! Book gossip (M4).

use crate::*;
use harbourline_types::{
    BrokerMessage, ClientMessage, Feed, Level, MarketId, Record, Topic, Verifier,
};

/// The levels of the verified deltas that a session has had, with their groups and numbers.
fn deltas(net: &Net, session: u64) -> Vec<(GroupId, u64, Vec<Level>)> {
    let mut found = Vec::new();
    for message in &net.heard[&session] {
        let BrokerMessage::Extracts(extracts) = message else { continue };
        assert!(Verifier::new(net.genesis.clone()).all_valid(extracts));
        for (at, record) in extracts.iter().flat_map(|extract| extract.decoded()) {
            if let Record::Depth(depth) = record {
                found.push((at.group, depth.sequence, depth.levels));
            }
        }
    }
    found
}

fn follow(net: &mut Net, broker: PeerId) -> u64 {
    let feed = Feed::Market(MarketId(0));
    let topics = [BASE, GroupId(1)].map(|group| ClientMessage::Subscribe(Topic { group, feed }));
    let session = net.connect(broker);
    net.say(broker, session, &topics);
    session
}

#[test]
fn every_peer_serves_both_halves_of_a_market() {
    let mut net = Net::new(4, &[BROKER], &Tuning::default());
    let sessions: Vec<_> = net.genesis.peers().map(|peer| follow(&mut net, peer)).collect();
    net.run(100);
    for (side, price) in [(Side::Sell, 11), (Side::Buy, 9)] {
        rest(&mut net, 0, side, price, 5);
        net.run(1_000);
    }
    let level = |price| vec![Level { price, lots: 5 }];
    for session in sessions {
        assert_eq!(deltas(&net, session), [(BASE, 1, level(11)), (GroupId(1), 1, level(9))]);
    }
}

#[test]
fn a_feed_moves_to_another_route_when_its_gateway_or_member_falls_silent() {
    for silent in [GATEWAY, MEMBER] {
        let mut net = Net::new(3, &[PeerId(0)], &Tuning::default());
        let session = follow(&mut net, BROKER);
        net.run(100);
        net.silent.insert(silent);
        net.run(2_100);
        rest(&mut net, 0, Side::Sell, 11, 5);
        assert!(net.run_until(500, |net| !deltas(net, session).is_empty()), "{silent}");
    }
}

#[test]
fn a_dead_brokers_offer_stays_fillable() {
    let mut net = network();
    let offer = rest(&mut net, 0, Side::Sell, 10, 5);
    assert!(counter(&net, BROKER, "brokered") > 0);
    net.silent.insert(BROKER);
    let take = Action::Take { limit: limit(0, Side::Buy, 10, 5), offer, fee: None };
    assert_eq!(act(&mut net, 1, take).0.trades().map(|trade| trade.lots).sum::<Lots>(), 5);
}

#[test]
fn a_stream_through_the_resting_spare_is_as_prompt_as_any() {
    const SPARE: PeerId = PeerId(3);
    let mut net = network();
    let sessions = [BROKER, SPARE].map(|broker| follow(&mut net, broker));
    for (count, price) in (1..).zip(10..20) {
        net.run(1_237);
        rest(&mut net, 0, Side::Sell, price, 5);
        assert!(net.run_until(500, |net| deltas(net, sessions[0]).len() == count));
        assert!(net.run_until(10, |net| deltas(net, sessions[1]).len() == count), "delta {count}");
    }
    net.silent.insert(PeerId(0));
    net.run(2_100);
    rest(&mut net, 0, Side::Sell, 20, 5);
    assert!(net.run_until(500, |net| deltas(net, sessions[1]).len() == 11));
}

#[test]
fn g9_the_spare_serves_the_feeds_and_orders_of_a_member_that_is_out() {
    let spare = PeerId::new(BASE, harbourline_types::Seat(3));
    let mut net = network();
    let sessions = [BROKER, spare].map(|broker| follow(&mut net, broker));
    net.run(100);
    net.silent.insert(MEMBER);
    for price in 11..14 {
        rest(&mut net, 0, Side::Sell, price, 5);
        net.run(1_500);
    }
    // By then a broker has come back from any detour.
    net.run(61_000);
    assert_eq!(counter(&net, spare, "routes_taken_over"), 1);
    // The broker's group now hears from nobody else.
    net.tap = Box::new(move |wire, frame| match wire {
        harbourline_fuzz::Wire::Peers { from, to }
            if from.group() == BASE && from != spare && to.group() == BROKER.group() =>
        {
            Vec::new()
        }
        _ => vec![frame],
    });
    let (resent, before) =
        (counter(&net, BROKER, "resent"), sessions.map(|it| deltas(&net, it).len()));
    rest(&mut net, 0, Side::Sell, 20, 5);
    net.run(300);
    assert_eq!(sessions.map(|it| deltas(&net, it).len()), before.map(|it| it + 1));
    assert_eq!(counter(&net, BROKER, "resent"), resent);
}
