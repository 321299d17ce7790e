//! What one client or one peer can do to honest traders.

use crate::*;
use harbourline_client::Event;
use harbourline_fuzz::Wire;
use harbourline_peer::wire::{PeerMessage, decode_frame};
use harbourline_types::{
    BrokerMessage, Bytes, ClientMessage, Feed, Input, MarketId, PublicKey, Reason, Record, Request,
    SignedRequest, StoredCommit, Topic, codec, fixture::trader_key,
};
use std::{cell::RefCell, rc::Rc, sync::Arc};

fn transfer() -> Action {
    Action::Transfer { to: trader_key(1).public(), amount: 1 }
}

fn signed(net: &Net, trader: u64, client_id: u64) -> Arc<SignedRequest> {
    let (key, actions) = (trader_key(trader), vec![(client_id, transfer())]);
    let (owner, admit_by) = (key.public(), net.now().wall + 9_000);
    let request = harbourline_types::fixture::stamped(Request::new(owner, BASE, admit_by, actions));
    request.sign(net.genesis.id(), &key).into()
}

fn account_topic(number: u32) -> Topic {
    let mut key = [0; 32];
    key[..4].copy_from_slice(&number.to_le_bytes());
    Topic { group: BASE, feed: Feed::Account(PublicKey(key)) }
}

#[test]
fn a_flood_of_reads_is_held_back_at_its_own_broker() {
    let mut tuning = Tuning::default();
    tuning.limits.peer_rate = 20_000;
    let mut net = Net::new(3, &[BROKER], &tuning);
    let (stranger, mut numbers) = (net.connect(BROKER), 0..);
    // Each costs 129, so this is six times what the route may carry.
    let query = Query::Book { market: MarketId(0), after: None, levels: 1000 };
    let mut sent = Vec::new();
    for step in 0..4_000 {
        let read = free_read(numbers.next().unwrap(), query.clone());
        net.say(BROKER, stranger, &[ClientMessage::Read(read)]);
        if step >= 1_000 && step % 50 == 0 {
            sent.push(net.submit(0, transfer(), Options::in_group(BASE)));
        }
        net.run(1);
    }
    assert_eq!(net.client.resent(), 0, "the trader never needed another broker");
    assert!(sent.into_iter().all(|id| matches!(net.outcome(id), Some((_, Outcome::Answered(_))))));
    assert!(counter(&net, BROKER, "rejected") > 3_000);
}

#[test]
fn a_gateway_whose_clients_use_up_its_rate_still_carries_its_streams() {
    let mut net = network();
    rest(&mut net, 0, Side::Sell, 10, 9);
    let buy = order(limit(0, Side::Buy, 10, 1), TimeInForce::Ioc);
    let (_, usual) = act(&mut net, 1, buy.clone());
    // Ahead of each frame go reads of every cost, which leave nothing of the rate that they use.
    let owner = trader_key(0).public();
    let read = |bits| free_read(bits, Query::OpenOrders { owner, after: None, limit: 1 << bits });
    let reads = (0..22).rev().map(|bits| PeerMessage::Input(Input::Read(read(bits))));
    let drain: Bytes = reads.flat_map(|message| codec::encode(&message)).collect();
    net.tap = Box::new(move |wire, frame| match wire {
        Wire::Peers { from: PeerId(5), to: PeerId(1) } => vec![drain.clone(), frame],
        _ => vec![frame],
    });
    let (answer, took) = act(&mut net, 1, buy);
    assert!(answer.fills.len() == 1 && took < 2 * usual, "{took} ms against {usual}");
}

#[test]
fn a_peer_gets_ten_thousand_made_up_reads_a_second_ordered_and_its_orders_still_pass() {
    let mut net = network();
    let read = |number| PeerMessage::Input(Input::Read(free_read(number, Query::Health)));
    let flood = (0..50_000).flat_map(|number| codec::encode(&read(number)));
    net.inject(Wire::Peers { from: GATEWAY, to: MEMBER }, flood.collect());
    act(&mut net, 0, transfer());
    assert_eq!((counter(&net, MEMBER, "rejected"), net.client.resent()), (40_000, 0));
}

#[test]
fn a_peer_that_floods_on_is_shunned_and_trade_goes_round_it() {
    let mut net = network();
    let (_, usual) = act(&mut net, 0, transfer());
    let read = |number| PeerMessage::Input(Input::Read(free_read(number, Query::Health)));
    let flood: Bytes = (0..2_000).flat_map(|number| codec::encode(&read(number))).collect();
    let mut flood_for = |steps| {
        for _ in 0..steps {
            net.inject(Wire::Peers { from: GATEWAY, to: MEMBER }, flood.clone());
            net.run(10);
        }
        counter(&net, MEMBER, "inputs_ordered")
    };
    let ordered = flood_for(30);
    assert_eq!(flood_for(100), ordered);
    assert_eq!(counter(&net, MEMBER, "peers_shunned"), 1);
    act(&mut net, 0, transfer());
    assert!(act(&mut net, 0, transfer()).1 < 2 * usual);
}

#[test]
fn strangers_cannot_get_an_honest_broker_shunned() {
    let mut tuning = Tuning::default();
    tuning.limits.peer_rate = 20_000;
    let mut net = Net::new(3, &[BROKER], &tuning);
    let strangers: Vec<_> = (0..200).map(|_| net.connect(BROKER)).collect();
    for (number, stranger) in (0..30_000).zip(strangers.iter().cycle()) {
        net.say(BROKER, *stranger, &[ClientMessage::Read(free_read(number, Query::Health))]);
        if number % 10 == 0 {
            net.run(1);
        }
    }
    assert!(counter(&net, BROKER, "rejected") > 10_000);
    assert!((0..12).all(|peer| counter(&net, PeerId(peer), "peers_shunned") == 0));
}

#[test]
fn replayed_stream_extracts_get_a_small_share_of_the_order() {
    let mut net = network();
    let streams = Rc::new(RefCell::new(Vec::new()));
    let (wire, seen) = (Wire::Peers { from: PeerId(5), to: PeerId(1) }, streams.clone());
    net.tap = Box::new(move |on, frame| {
        let messages = decode_frame(&frame).into_iter().flatten().filter(|_| on == wire);
        seen.borrow_mut()
            .extend(messages.filter(|m| matches!(m, PeerMessage::Input(Input::Stream(_)))));
        vec![frame]
    });
    rest(&mut net, 0, Side::Sell, 10, 9);
    act(&mut net, 1, order(limit(0, Side::Buy, 10, 1), TimeInForce::Ioc));
    let old = codec::encode(&streams.borrow()[0]);
    net.inject(wire, old.repeat(20_000).into());
    net.run(100);
    assert!(counter(&net, PeerId(1), "rejected") > 19_500);
    let (answer, _) = act(&mut net, 1, order(limit(0, Side::Buy, 10, 1), TimeInForce::Ioc));
    assert_eq!(answer.fills.len(), 1);
}

#[test]
fn copies_of_a_traders_request_do_not_use_up_its_rate() {
    let mut tuning = Tuning::default();
    tuning.limits.trader_rate = 50;
    let mut net = Net::new(3, &[BROKER], &tuning);
    let (stranger, copy) = (net.connect(BROKER), ClientMessage::Submit(signed(&net, 0, 1)));
    net.say(BROKER, stranger, &vec![copy; 100]);
    act(&mut net, 0, transfer());
    assert_eq!(net.client.resent(), 0);
}

#[test]
fn a_trusted_clients_burst_of_forgeries_stops_at_its_broker() {
    let mut net = network();
    net.run(100);
    let (stranger, before) = (net.connect(BROKER), counter(&net, BROKER, "brokered"));
    let sound: Vec<_> = (0..20).map(|n| ClientMessage::Submit(signed(&net, 3, n))).collect();
    net.say(BROKER, stranger, &sound);
    net.run(100);
    let mut forged = signed(&net, 3, 99);
    Arc::make_mut(&mut forged).request.admit_by += 1;
    net.say(BROKER, stranger, &vec![ClientMessage::Submit(forged); 500]);
    net.run(100);
    assert_eq!(counter(&net, BROKER, "brokered"), before + 20);
}

#[test]
fn a_read_that_no_ledger_answers_does_not_move_the_route() {
    let mut net = network();
    let stranger = net.connect(BROKER);
    let query = Query::Balances(vec![trader_key(0).public(); 1001]);
    net.say(BROKER, stranger, &[ClientMessage::Read(free_read(1, query))]);
    net.run(2_000);
    assert_eq!(counter(&net, BROKER, "route_moves"), 0);
    let refusal = BrokerMessage::Rejected { ids: vec![made_up_id(1)], reason: Reason::Malformed };
    assert!(net.heard[&stranger].contains(&refusal));
}

#[test]
fn strangers_who_ask_under_an_orders_id_do_not_take_its_answer_away() {
    let mut net = network();
    let (owner, request) = (net.connect(BROKER), signed(&net, 0, 1));
    let id = request.request.id_at(0);
    net.say(BROKER, owner, &[ClientMessage::Submit(request)]);
    for _ in 0..30 {
        let stranger = net.connect(BROKER);
        net.say(BROKER, stranger, &[ClientMessage::Read(Read { id, query: Query::Health })]);
    }
    net.run(200);
    let records = net.heard[&owner].iter().flat_map(|message| match message {
        BrokerMessage::Extracts(extracts) => extracts.iter().flat_map(|e| e.decoded()).collect(),
        _ => Vec::new(),
    });
    assert_eq!(records.filter(|(_, r)| matches!(r, Record::Transferred { .. })).count(), 1);
}

#[test]
fn those_who_follow_too_many_accounts_lose_their_sessions_and_nobody_else_loses_a_feed() {
    let mut net = network();
    let topic = Topic { group: BASE, feed: Feed::Account(trader_key(0).public()) };
    net.client.subscribe(topic);
    let strangers: Vec<_> = (0..12).map(|_| net.connect(BROKER)).collect();
    for (number, stranger) in (0..).zip(&strangers) {
        let topics = (number * 9_000..(number + 1) * 9_000).map(account_topic);
        net.say(BROKER, *stranger, &topics.map(ClientMessage::Subscribe).collect::<Vec<_>>());
    }
    net.run(7_000);
    let goodbye = BrokerMessage::Goodbye(Reason::TooManyOpen);
    assert_eq!(strangers.iter().filter(|s| net.heard[s].contains(&goodbye)).count(), 10);
    assert_eq!(counter(&net, BROKER, "route_moves"), 0);
    act(&mut net, 0, transfer());
    net.run(100);
    assert!(net.events.iter().any(|(_, event)| matches!(event, Event::Feed { .. })));
}

#[test]
fn a_flood_of_status_calls_ends_its_session_after_one_goodbye() {
    let mut net = network();
    let stranger = net.connect(BROKER);
    net.say(BROKER, stranger, &vec![ClientMessage::Status; 100_000]);
    net.run(2);
    assert_eq!(net.heard[&stranger].len(), 1 + 100 + 1);
    assert_eq!(net.heard[&stranger].last(), Some(&BrokerMessage::Goodbye(Reason::RateLimited)));
}

#[test]
fn a_frame_that_would_swell_in_memory_is_refused_and_a_large_true_one_is_not() {
    let tiny = codec::encode(&PeerMessage::Subscribed(BASE));
    assert!(decode_frame(&tiny.repeat(16 << 20)).is_err());
    let mut net = network();
    act(&mut net, 0, transfer());
    let commit = net.disks[0].history.values().next().unwrap();
    let StoredCommit { header, records } = codec::decode(commit).unwrap();
    let records = (0..200_000).map(|index| (index, records[0].clone())).collect();
    let extract = harbourline_types::Extract { header, records, proof: Vec::new() };
    assert!(decode_frame(&codec::encode(&PeerMessage::Extracts(vec![extract]))).is_ok());
}
