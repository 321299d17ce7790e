//! Lost answers, lost links and lost clients.

use crate::*;
use harbourline_fuzz::Wire;
use harbourline_peer::wire::{PeerMessage, decode_frame};
use harbourline_types::io::Event;
use harbourline_types::{Balance, Input, fixture::trader_key};

const FUNDS: u64 = 1 << 40;

/// A trader's free and escrowed balance.
fn holds(net: &mut Net, group: GroupId, trader: u64) -> (u64, u64) {
    match read(net, group, Query::Balances(vec![trader_key(trader).public()])) {
        Reading::Balances(found) => {
            let Balance { free, escrowed, .. } = found[0];
            (free, escrowed)
        }
        other => panic!("{other:?}"),
    }
}

fn buy() -> Action {
    order(limit(0, Side::Buy, 12, 2), TimeInForce::Ioc)
}

#[test]
fn a_timed_out_order_sent_again_through_another_broker_runs_once_and_is_no_failure() {
    let mut net = network();
    rest(&mut net, 0, Side::Sell, 10, 9);
    net.tap =
        Box::new(|wire, frame| Vec::from_iter((wire != Wire::FromBroker(BROKER)).then_some(frame)));
    let (answer, _) = act(&mut net, 1, buy());
    assert!(net.client.resent() > 0);
    assert_eq!(answer.trades().map(|trade| trade.lots).collect::<Vec<_>>(), [2]);
    net.run(1_000);
    assert_eq!(holds(&mut net, BASE, 1), (FUNDS + 20, 0));
}

#[test]
fn no_funds_stay_locked_whenever_the_client_and_its_broker_go_away() {
    for gone_after in (4..40).step_by(3) {
        let mut net = network();
        // The broker comes by the locks, so that the order leaves the client at once.
        net.run(300);
        rest(&mut net, 0, Side::Sell, 10, 2);
        let id = net.submit(1, buy(), Options::default());
        net.run(gone_after);
        net.client.abandon(id);
        net.silent.insert(BROKER);
        net.run(1_000);
        assert_eq!(holds(&mut net, GroupId(1), 1), (FUNDS - 20, 0), "{gone_after}");
        assert_eq!(holds(&mut net, BASE, 0), (FUNDS - 20, 0));
    }
}

#[test]
fn a_request_to_resend_that_is_lost_with_its_link_is_made_again() {
    let (mut net, behind) = (network(), PeerId(1));
    net.silent.insert(behind);
    (0..5).for_each(|_| _ = rest(&mut net, 0, Side::Sell, 10, 1));
    net.run(1_000);
    // It wakes and asks for what it has missed, but nothing that it sends arrives.
    net.silent.clear();
    net.tap = Box::new(move |wire, frame| {
        let is_lost = matches!(wire, Wire::Peers { from, .. } if from == behind);
        Vec::from_iter((!is_lost).then_some(frame))
    });
    [0, 2, 3].into_iter().for_each(|mate| net.tell(behind, Event::LinkUp(PeerId(mate))));
    rest(&mut net, 0, Side::Sell, 10, 1);
    net.run(1_000);
    let height = |net: &Net, peer: usize| net.peers[peer].status().height;
    assert!(height(&net, 1) < height(&net, 0));
    net.tap = Box::new(|_, frame| vec![frame]);
    assert!(net.run_until(10_000, |net| height(net, 1) == height(net, 0)));
}

#[test]
fn routes_that_lose_bare_acknowledgements_put_no_group_out_of_reach() {
    let mut net = network();
    rest(&mut net, 0, Side::Buy, 10, 1);
    net.run(1_000);
    let failing = [1, 2].map(|seat| Wire::Peers { from: PeerId(4 + seat), to: PeerId(seat) });
    net.tap = Box::new(move |wire, frame| {
        // A backup sender says so only as it begins to stand in, so that word cannot be counted on.
        let is_lost = decode_frame(&frame).into_iter().flatten().any(|message| match message {
            PeerMessage::Input(Input::Stream(_)) => failing.contains(&wire),
            message => matches!(message, PeerMessage::BackingUp),
        });
        Vec::from_iter((!is_lost).then_some(frame))
    });
    // The keeper tells its best ask, and the sender has nothing to say but that it has heard.
    rest(&mut net, 1, Side::Sell, 20, 1);
    net.run(4_000);
    let (answer, _) = act(&mut net, 1, order(limit(0, Side::Sell, 10, 1), TimeInForce::Ioc));
    assert_eq!(answer.trades().count(), 1, "{answer:?}");
}
