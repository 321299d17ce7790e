//! T2, T3: what the guards against retired keys cost a trader.

use super::*;
use harbourline_types::{ClientMessage, Consent, Member, fixture};

/// The wait for an order that takes, and so is sealed.
fn wait(net: &mut Net) -> u64 {
    let sent = net.elapsed;
    let id = net.submit(1, order(limit(0, Side::Buy, 10, 1), TimeInForce::Ioc), Options::default());
    net.outcome(id).expect("every action ends").0 - sent
}

#[test]
fn a_trader_whose_lease_has_ended_waits_only_for_one_round_of_reads() {
    let mut net = Net::new(8, &[BROKER], &Tuning::default());
    rest(&mut net, 0, Side::Sell, 10, 100);
    let lease = net.genesis.roster_lease();
    let [renewing, lapsed] = [lease / 2, lease + 1].map(|idle| {
        net.run(idle);
        assert_eq!(net.client.witnesses().is_some(), idle < lease);
        wait(&mut net)
    });
    assert!(lapsed < renewing + 50, "{renewing} ms while it renews, {lapsed} ms with no lease");
}

/// Has the other members consent to a new key in the first seat.
fn approve(net: &mut Net) {
    let [outgoing, others @ ..] = [0, 1, 2, 3].map(PeerId);
    let key = fixture::successor_key(outgoing, 1).public();
    let member = Member { key, ..net.genesis.member(outgoing).unwrap().clone() };
    for by in others {
        let (seat, candidate) = (outgoing.seat(), Some(member.clone()));
        let consent =
            Consent { group: BASE, by: by.seat(), sequence: 1, seat, candidate, is_running: true };
        let consent = consent.sign(net.genesis.id(), &fixture::peer_key(by));
        let session = net.connect(by);
        net.say(by, session, &[ClientMessage::Approve(consent)]);
    }
}

/// The other group drops what the outgoing key has signed, and a stream's own resending takes 500 ms.
#[test]
fn a_handover_holds_no_taker_up_until_a_stream_is_resent() {
    for phase in 0..10 {
        let mut net = network();
        rest(&mut net, 0, Side::Sell, 10, 1_000);
        let mut takers = Vec::new();
        for number in 0..90 {
            if number == 50 {
                net.run(phase);
                approve(&mut net);
            }
            let buy = order(limit(0, Side::Buy, 10, 1), TimeInForce::Ioc);
            takers.push((net.elapsed, net.submit(1, buy, Options::default())));
            net.run(10);
        }
        assert_eq!(net.peers[1].status().epoch, 1);
        let waits = takers.into_iter().map(|(sent, id)| net.outcome(id).unwrap().0 - sent);
        let longest = waits.max().unwrap();
        assert!(longest < 250, "{longest} ms, in phase {phase}");
    }
}

/// Two groups of five trade every 10 s, and reach no other. Their trader is given a lease of its own.
#[test]
fn on_the_small_side_fills_stop_opening_before_a_ledgers_lease_ends_and_go_on_after_the_healing() {
    let mut net = Net::new(5, &[PeerId(0)], &Tuning::default());
    let offers = [10, 20].map(|price| rest(&mut net, 0, Side::Sell, price, 1_000));
    net.silent.extend((8..20).map(PeerId));
    let run = |net: &mut Net, trader, action| {
        net.run(10_000);
        let (roster, now) = (net.client.roster().clone(), net.now().wall);
        net.client.recall(&roster, Some(now));
        act(net, trader, action).0
    };
    let buy = || order(limit(0, Side::Buy, 10, 1), TimeInForce::Ioc);
    let refusal = (0..100).find_map(|_| {
        let answer = run(&mut net, 1, buy());
        answer.fills.is_empty().then(|| answer.refusal())
    });
    let left = net.genesis.roster_lease().saturating_sub(net.elapsed);
    assert_eq!(refusal, Some(Some(harbourline_types::Reason::GroupUnreachable)));
    assert!((10_000..40_000).contains(&left), "{left} ms before the end");
    net.run(60_000);
    assert_eq!(run(&mut net, 0, Action::Cancel { order: offers[1] }).refusal(), None);

    net.silent.clear();
    assert_eq!(run(&mut net, 1, buy()).fills.len(), 1);
}

#[test]
fn an_idle_group_that_was_cut_off_past_its_lease_fills_its_first_order_after_the_healing() {
    let mut net = Net::new(5, &[PeerId(0)], &Tuning::default());
    rest(&mut net, 0, Side::Sell, 10, 1_000);
    net.run(1_000);
    net.tap = Box::new(|wire, frame| match wire {
        harbourline_fuzz::Wire::Peers { from, to } if (from.0 < 8) != (to.0 < 8) => Vec::new(),
        _ => vec![frame],
    });
    net.run(net.genesis.roster_lease() + 20_000);
    net.tap = Box::new(|_, frame| vec![frame]);
    net.run(5_000);
    let (roster, now) = (net.client.roster().clone(), net.now().wall);
    net.client.recall(&roster, Some(now));
    let buy = order(limit(0, Side::Buy, 10, 1), TimeInForce::Ioc);
    assert_eq!(act(&mut net, 1, buy).0.fills.len(), 1);
}

/// The taker's group is away when it should renew, so its lease ends 100 s after the maker's.
#[test]
fn no_fill_opens_toward_a_group_whose_lease_on_the_home_has_ended() {
    let mut net = Net::new(5, &[PeerId(0)], &Tuning::default());
    rest(&mut net, 0, Side::Sell, 10, 1_000);
    let renewal = net.genesis.roster_renewal();
    net.silent.extend((4..8).map(PeerId));
    net.run(renewal + 100_000);
    net.silent.clear();
    net.run(10_000);
    net.silent.extend((8..20).map(PeerId));
    net.run(4 * renewal + 10_000 - net.elapsed);
    let (roster, now) = (net.client.roster().clone(), net.now().wall);
    net.client.recall(&roster, Some(now));
    let buy = order(limit(0, Side::Buy, 10, 1), TimeInForce::Ioc);
    let refusal = act(&mut net, 1, buy).0.refusal();
    assert_eq!(refusal, Some(harbourline_types::Reason::GroupUnreachable));
}

/// The two groups of a market stand still for longer than a lease. They come back with the others'
/// answers `late`, and a buy comes at once.
fn buy_after_a_long_stop(late: Millis) -> (Answer, Millis) {
    let mut net = Net::new(5, &[PeerId(0)], &Tuning::default());
    rest(&mut net, 0, Side::Sell, 10, 1_000);
    let buy = || order(limit(0, Side::Buy, 10, 1), TimeInForce::Ioc);
    assert_eq!(act(&mut net, 1, buy()).0.fills.len(), 1);
    net.run(1_000);
    net.silent.extend((0..20).map(PeerId));
    net.elapsed += net.genesis.roster_lease() + 20_000;
    net.silent.retain(|peer| peer.0 >= 8);
    net.run(300);
    let (roster, now) = (net.client.roster().clone(), net.now().wall);
    net.client.recall(&roster, Some(now));
    let (sent, id) = (net.elapsed, net.submit(1, buy(), Options::default()));
    net.run(late);
    net.silent.clear();
    match net.outcome(id) {
        Some((at, Outcome::Answered(answer))) => (*answer, at - sent),
        other => panic!("no answer: {other:?}"),
    }
}

#[test]
fn a_group_that_comes_back_with_no_lease_on_the_small_side_opens_no_fill() {
    let (answer, wait) = buy_after_a_long_stop(15_000);
    assert!(wait < 3_000, "answered after {wait} ms");
    assert_eq!(answer.refusal(), Some(harbourline_types::Reason::GroupUnreachable));
}

#[test]
fn a_taker_waits_for_the_lease_of_a_group_that_has_just_come_back() {
    for late in [0, 300, 600] {
        let (answer, wait) = buy_after_a_long_stop(late);
        assert_eq!(answer.fills.len(), 1, "{:?} after {wait} ms", answer.refusal());
    }
}
