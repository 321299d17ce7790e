//! How each group's locks reach every broker (J2).

use crate::*;
use harbourline_fuzz::Wire;
use harbourline_peer::Peer;
use harbourline_peer::wire::{PeerMessage, decode_frame};
use harbourline_types::{BrokerMessage, ClientMessage};

const GROUPS: u16 = 7;

fn locks_known_to(net: &mut Net, broker: PeerId) -> usize {
    let session = net.connect(broker);
    net.say(broker, session, &[ClientMessage::Locks]);
    net.run(1);
    let count = |message: &BrokerMessage| match message {
        BrokerMessage::Locks(all) => all.len(),
        _ => 0,
    };
    net.heard[&session].iter().map(count).sum()
}

#[test]
fn every_broker_has_all_locks_before_it_would_ask() {
    let mut net = Net::new(GROUPS, &[BROKER], &Tuning::default());
    net.run(50);
    for broker in net.genesis.clone().peers() {
        assert_eq!(locks_known_to(&mut net, broker), usize::from(GROUPS));
    }
    assert!(net.elapsed < 2_000);
}

#[test]
fn a_broker_whose_gateway_is_down_gets_them_with_no_new_link() {
    let mut net = Net::new(GROUPS, &[BROKER], &Tuning::default());
    net.run(50);
    net.silent.insert(GATEWAY);
    net.tap = Box::new(|wire, frame| {
        if let Wire::Peers { from, to } = wire
            && from.group() != to.group()
            && decode_frame(&frame)
                .unwrap()
                .iter()
                .any(|it| matches!(it, PeerMessage::WantLocks(_)))
        {
            let usual = (from.group().index() + to.group().index()) % 3;
            assert_eq!([from.seat().index(), to.seat().index()], [usual; 2]);
        }
        vec![frame]
    });
    let setup = net.setup(BROKER, &Tuning::default());
    net.peers[BROKER.index()] = Peer::open(setup, Default::default(), net.now()).unwrap();
    net.disks[BROKER.index()] = Default::default();
    net.run(2_100);
    assert_eq!(locks_known_to(&mut net, BROKER), usize::from(GROUPS));
}
