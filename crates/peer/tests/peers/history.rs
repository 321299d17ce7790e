//! Fetches: an answer of "no such history" is never a guess.

use crate::*;
use harbourline_client::Unserved;
use harbourline_fuzz::Wire;
use harbourline_types::{
    BrokerMessage, Bytes, ClientMessage, Digest, Fetch, GoneOffer, Reason, Record, SEATS, Select,
    codec, fixture, fixture::trader_key, limits,
};

fn commits(height: u64) -> Fetch {
    Fetch { group: BASE, height, select: Select::Commits(9) }
}

fn fetch(net: &mut Net, fetch: Fetch) -> Result<Reply, Unserved> {
    let ticket = net.client.fetch(net.now(), fetch, Options::default()).unwrap();
    net.reply(ticket).expect("an answer within ten seconds")
}

#[test]
fn history_that_does_not_exist_is_denied_with_a_member_silent_but_not_with_two() {
    let mut net = network();
    rest(&mut net, 0, Side::Sell, 10, 1);
    net.silent.insert(PeerId(0));
    assert_eq!(fetch(&mut net, commits(999)).err(), Some(Unserved::NoSuchHistory));
    net.silent.insert(PeerId(1));
    let unreachable = Unserved::Rejected(Reason::GroupUnreachable);
    assert_eq!(fetch(&mut net, commits(999)).err(), Some(unreachable));
    assert!(fetch(&mut net, commits(1)).is_ok());
}

/// From each moment of a commit on, only one member hears the others. At some it alone gets the certificate.
#[test]
fn a_commit_that_only_one_member_has_certified_is_not_denied_by_its_signers() {
    let mut arose = 0;
    for moment in 0..16 {
        let mut net = network();
        rest(&mut net, 0, Side::Sell, 10, 1);
        net.run(500);
        net.submit(0, order(limit(0, Side::Sell, 10, 1), TimeInForce::Gtc), Options::default());
        net.run(moment);
        net.tap = Box::new(|wire, frame| match wire {
            Wire::Peers { from, to }
                if [from, to].map(PeerId::group) == [BASE; 2] && to != MEMBER =>
            {
                Vec::new()
            }
            _ => vec![frame],
        });
        net.run(20);
        let height = net.peers[MEMBER.index()].status().height;
        if net.peers[..SEATS].iter().filter(|peer| peer.status().height == height).count() == 1 {
            net.silent.insert(MEMBER);
            let answer = fetch(&mut net, commits(height)).err();
            assert_eq!(answer, Some(Unserved::Rejected(Reason::Overloaded)), "from {moment} ms on");
            arose += 1;
        }
    }
    assert!(arose > 0);
}

#[test]
fn a_fetch_past_a_limit_is_told_busy_and_other_clients_do_not_wait_behind_it() {
    let mut net = network();
    rest(&mut net, 0, Side::Sell, 10, 1);
    let (stranger, started) = (net.connect(BROKER), net.elapsed);
    let flood = (0..10_000).map(|token| ClientMessage::Fetch { token, fetch: commits(1) });
    net.say(BROKER, stranger, &flood.collect::<Vec<_>>());
    net.run(5);
    assert!(fetch(&mut net, commits(1)).is_ok());
    assert!(net.elapsed - started < 40, "{} ms", net.elapsed - started);
    net.run(5_000);
    let (mut busy, mut served) = (0, 0);
    for message in &net.heard[&stranger] {
        busy += usize::from(matches!(message, BrokerMessage::Busy { .. }));
        served += usize::from(
            matches!(message, BrokerMessage::Fetched { extracts, .. } if !extracts.is_empty()),
        );
    }
    assert_eq!((busy, served), (10_000 - 512, 512));
}

#[test]
fn an_accounts_history_is_whole_however_it_is_spread_and_a_dense_one_takes_few_reads() {
    for others_between in [0, 1, 6] {
        let mut net = network();
        for _ in 0..60 {
            rest(&mut net, 0, Side::Sell, 10, 1);
            (0..others_between).for_each(|_| _ = rest(&mut net, 1, Side::Sell, 10, 1));
        }
        let account = trader_key(0).public();
        let Reading::Balances(found) = read(&mut net, BASE, Query::Balances(vec![account])) else {
            panic!("not a balance")
        };
        let (select, started) = (Select::Account { account, commits: 64 }, net.elapsed);
        let page = fetch(&mut net, Fetch { group: BASE, height: found[0].height, select });
        let Ok(Reply::Account(page)) = page else { panic!("{page:?}") };
        assert!(page.iter().map(|commit| commit.change.sequence).eq((1..=60).rev()));
        // A read and its search take a step each, so one for each commit would take 120.
        println!("{others_between} between: {} ms", net.elapsed - started);
        assert!(others_between > 0 || net.elapsed - started < 30);
    }
}

#[test]
fn one_fetch_brings_a_run_of_deltas_and_only_from_a_delta() {
    let mut net = network();
    let (market, mut head) = (harbourline_types::MarketId(0), None);
    for price in 10..40 {
        rest(&mut net, 0, Side::Sell, price, 1);
        head = Some(read(&mut net, BASE, Query::Book { market, after: None, levels: 0 }));
    }
    let Some(Reading::Book { sequence, last: Some(last), .. }) = head else { panic!("{head:?}") };
    let page = fetch(&mut net, Fetch::deltas(market, last, 64));
    let Ok(Reply::Deltas(page)) = page else { panic!("{page:?}") };
    assert!(sequence == 30 && page.iter().map(|delta| delta.depth.sequence).eq((1..=30).rev()));
    let beside = harbourline_types::RecordRef { index: last.index + 1, ..last };
    let denied = fetch(&mut net, Fetch::deltas(market, beside, 64));
    assert_eq!(denied.err(), Some(Unserved::NoSuchHistory));
}

#[test]
fn a_stored_commit_that_no_frame_could_hold_is_served_in_parts() {
    let mut net = network();
    rest(&mut net, 0, Side::Sell, 10, 1);
    let gone =
        GoneOffer { offer: ActionId::new(BASE, 0, &trader_key(0).public(), 0), named_until: 0 };
    let records = vec![Record::Gone(vec![gone; 6_000]); 310];
    let large = fixture::certify(&net.genesis, (BASE, 1, 0), Digest::ZERO, &records).stored;
    let stored = Bytes::from(codec::encode(&large));
    assert!(stored.len() > limits::MAX_PEER_FRAME);
    net.disks[..SEATS].iter_mut().for_each(|disk| _ = disk.history.insert(1, stored.clone()));
    let (mut next, mut served) = (commits(1), Vec::new());
    while served.len() < records.len() {
        let Ok(Reply::Records(part)) = fetch(&mut net, next.clone()) else { panic!("no part") };
        assert!(codec::encode(part.extract()).len() < 5 << 20);
        served.extend(part.extract().records.iter().map(|(_, record)| record.clone()));
        next.select = Select::Part { first: served.len() as u32 };
    }
    assert!(served == large.records);
    assert_eq!(fetch(&mut net, next).err(), Some(Unserved::NoSuchHistory));
}

#[test]
fn a_member_that_is_down_holds_up_only_the_first_of_many_searches() {
    for down in (0..4).map(PeerId) {
        let mut net = network();
        let mention = harbourline_types::Mention::Order(rest(&mut net, 0, Side::Sell, 10, 1));
        net.silent.insert(down);
        net.run(3_000);
        let (session, began) = (net.connect(BROKER), net.elapsed);
        net.run(10);
        for (token, seat) in (0..).zip(harbourline_types::Seat::ALL.repeat(3)) {
            let select = Select::Mentions { mention, seat: Some(seat) };
            let fetch = Fetch { group: BASE, height: 999, select };
            net.say(BROKER, session, &[ClientMessage::Fetch { token, fetch }]);
            let denial = BrokerMessage::Fetched { token, extracts: Vec::new() };
            assert!(
                net.run_until(5_000, |net| net.heard[&session].contains(&denial)),
                "{:?}",
                net.heard[&session].last()
            );
        }
        assert!(net.elapsed - began < 3_000, "{} ms without {down}", net.elapsed - began);
    }
}
