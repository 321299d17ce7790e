//! What one session can make its broker decode, hold or pass on.

use crate::*;
use harbourline_fuzz::Wire;
use harbourline_peer::wire::{PeerMessage, decode_frame};
use harbourline_types::{
    BrokerMessage, Bytes, ClientMessage, Credentials, Digest, Feed, Fetch, Reason, Record, Request,
    Select, Topic, fixture, limits,
};
use harbourline_types::{Input, codec};
use std::{cell::RefCell, rc::Rc};

/// What the broker says to a new session that sends these frames, after its welcome.
fn replies(net: &mut Net, frames: &[&[ClientMessage]]) -> Vec<BrokerMessage> {
    let session = net.connect(BROKER);
    frames.iter().for_each(|messages| net.say(BROKER, session, messages));
    net.run(5);
    net.heard[&session][1..].to_vec()
}

#[test]
fn a_frame_is_read_no_further_than_its_limit_of_messages() {
    let astray =
        Read { id: ActionId { group: GroupId(99), ..made_up_id(0) }, query: Query::Health };
    let (mut net, reads) = (network(), vec![ClientMessage::Read(astray); 40_000]);
    let heard = replies(&mut net, &[&reads]);
    assert_eq!(heard[limits::MAX_CLIENT_MESSAGES..], [BrokerMessage::Goodbye(Reason::Malformed)]);
    assert_eq!(replies(&mut net, &[&vec![ClientMessage::Locks; 50]]).len(), 1);
}

#[test]
fn a_flood_of_unsubscriptions_ends_its_session() {
    let leave = vec![ClientMessage::Unsubscribe(Topic { group: BASE, feed: Feed::Gone }); 4_000];
    assert_eq!(
        replies(&mut network(), &[&leave[..]; 4]),
        [BrokerMessage::Goodbye(Reason::RateLimited)]
    );
}

#[test]
fn fetches_with_large_credentials_are_held_within_a_bound_and_small_ones_still_pass() {
    let mut net = network();
    net.silent.extend((0..4).map(PeerId));
    let commit =
        fixture::certify(&net.genesis, (BASE, 1, 0), Digest::ZERO, &[Record::Gone(Vec::new())]);
    let fetch_showing = |records| {
        let mut extract = commit.extract(&[0]);
        extract.records = vec![(0, Bytes::new()); records];
        let credentials = Credentials { records: vec![extract], ..Default::default() }.into();
        let fetch = Fetch { group: BASE, height: 1, select: Select::Records(vec![0]) };
        [ClientMessage::FetchAs { token: 1, fetch, credentials }]
    };
    let is_held = |net: &mut Net, records| replies(net, &[&fetch_showing(records)]).is_empty();
    assert!(!is_held(&mut net, 500_000), "it costs more than a session's rate");
    // Each takes 4 MB decoded.
    assert!((1..=8).contains(&(0..20).filter(|_| is_held(&mut net, 100_000)).count()));
    assert!(is_held(&mut net, 1));
    net.run(5_000);
    assert!(is_held(&mut net, 100_000), "the room comes back");
}

#[test]
fn a_session_whose_fetches_are_past_their_rate_can_still_trade() {
    let (mut net, key) = (network(), fixture::trader_key(0));
    let select = Select::Records((0..1000).collect());
    let fetch = Fetch { group: GroupId(99), height: 1, select };
    let mut messages = vec![ClientMessage::Fetch { token: 1, fetch }; 300];
    let sell = order(limit(0, Side::Sell, 10, 1), TimeInForce::Gtc);
    let actions = (0..200).map(|number| (number, sell.clone())).collect();
    let request =
        fixture::stamped(Request::new(key.public(), BASE, net.now().wall + 9_000, actions));
    let small = Fetch { group: GroupId(99), height: 1, select: Select::Commits(1) };
    messages.extend(vec![ClientMessage::Fetch { token: 1, fetch: small }; 30]);
    messages.push(ClientMessage::Submit(request.sign(net.genesis.id(), &key).into()));
    let heard = replies(&mut net, &[&messages]);
    assert!(heard.contains(&BrokerMessage::Busy { token: 1 }));
    assert!(!heard.iter().any(|it| matches!(it, BrokerMessage::Rejected { .. })));
}

#[test]
fn a_session_that_is_past_its_rate_can_still_cancel_and_renew_its_switch() {
    let (mut net, key) = (network(), fixture::trader_key(0));
    let submit = |action| {
        let request = Request::new(key.public(), BASE, net.now().wall + 9_000, vec![(1, action)]);
        ClientMessage::Submit(fixture::stamped(request).sign(net.genesis.id(), &key).into())
    };
    let query = Query::OpenOrders { owner: key.public(), after: None, limit: 4 * (300_000 - 4) };
    let all =
        ClientMessage::Read(Read { id: ActionId { group: GroupId(99), ..made_up_id(0) }, query });
    let renew = submit(Action::CancelAllAfter { after_ms: Some(5_000) });
    let sell = submit(order(limit(0, Side::Sell, 10, 1), TimeInForce::Gtc));
    for (message, refusals) in [(sell, 1), (renew, 0)] {
        let is_limited =
            |it: &&_| matches!(it, BrokerMessage::Rejected { reason: Reason::RateLimited, .. });
        assert_eq!(
            replies(&mut net, &[&[all.clone(), message]]).iter().filter(is_limited).count(),
            refusals
        );
    }
}

#[test]
#[should_panic(expected = "every made-up read was ordered")]
fn known_issue_a_peer_that_makes_up_reads_within_its_rate_is_not_found() {
    let mut net = network();
    for step in 0..100u64 {
        let read =
            |n: u64| PeerMessage::Input(Input::Read(free_read(100 * step + n, Query::Health)));
        let frame = (0..90).flat_map(|n| codec::encode(&read(n))).collect();
        net.inject(Wire::Peers { from: GATEWAY, to: MEMBER }, frame);
        net.run(10);
    }
    assert!(counter(&net, MEMBER, "rejected") > 0, "every made-up read was ordered");
}

#[test]
fn a_surge_that_slows_a_group_gets_only_a_few_copies_and_its_cancels_come_first() {
    let (mut net, key) = (network(), fixture::trader_key(0));
    rest(&mut net, 0, Side::Sell, 10, 1);
    let submit = |(number, action)| {
        let actions = vec![(number, action)];
        let request = Request::new(key.public(), BASE, net.now().wall + 9_000, actions);
        ClientMessage::Submit(fixture::stamped(request).sign(net.genesis.id(), &key).into())
    };
    let sells = vec![order(limit(0, Side::Sell, 10, 1), TimeInForce::Gtc); 4_999];
    let surge = (0..).zip(sells.into_iter().chain([Action::CancelAll { market: None }]));
    let surge = Vec::from_iter(surge.map(submit));
    // The members answer pings, and no request reaches them. This counts orders and cancels.
    let sent = Rc::new(RefCell::new([0; 2]));
    let counts = sent.clone();
    net.tap = Box::new(move |wire, frame| {
        if !matches!(wire, Wire::Peers { from, to } if to.group() == BASE && from.group() != BASE) {
            return vec![frame];
        }
        let mut kept = Vec::new();
        for message in decode_frame(&frame).unwrap() {
            match &message {
                PeerMessage::Input(Input::Request { request, .. }) => {
                    counts.borrow_mut()[usize::from(request.request.is_protective())] += 1
                }
                PeerMessage::Input(Input::Read(_)) => {}
                _ => kept = codec::encode_onto(&message, kept),
            }
        }
        vec![kept.into()]
    });
    replies(&mut net, &Vec::from_iter(surge.chunks(1_000)));
    net.run(8_000);
    let [orders, cancels] = sent.take();
    assert!(orders < 256, "{orders} orders and copies");
    assert_eq!(cancels, 3, "it tries every route");
}
