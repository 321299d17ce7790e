//! A group that comes back after an outage.

use crate::*;
use harbourline_peer::Peer;
use harbourline_types::{SEATS, io::Event};

#[test]
fn once_its_members_are_ready_no_fill_with_it_is_refused() {
    for outage in (3_000..3_500).step_by(125) {
        let mut net = network();
        rest(&mut net, 0, Side::Sell, 10, 100);
        net.run(1_000);
        let members = || (0..SEATS as u16).map(PeerId);
        let buy = || order(limit(0, Side::Buy, 10, 1), TimeInForce::Ioc);
        net.silent.extend(members());
        net.submit(1, buy(), Options::default());
        net.run(outage);
        net.silent.clear();
        for id in members() {
            let (setup, disk) =
                (net.setup(id, &Tuning::default()), net.disks[id.index()].recover());
            net.peers[id.index()] = Peer::open(setup, disk, net.now()).unwrap();
            members().filter(|it| *it != id).for_each(|mate| net.tell(id, Event::LinkUp(mate)));
        }
        assert!(net.run_until(5_000, |net| net.peers.iter().all(|peer| peer.status().ready)));
        assert_eq!(act(&mut net, 1, buy()).0.refusal(), None);
    }
}

#[test]
fn a_partner_that_is_down_delays_its_readiness_only_briefly() {
    let mut net = network();
    net.silent.extend((4..8).map(PeerId));
    let (setup, disk) =
        (net.setup(MEMBER, &Tuning::default()), net.disks[MEMBER.index()].recover());
    net.peers[MEMBER.index()] = Peer::open(setup, disk, net.now()).unwrap();
    [0, 1, 3].into_iter().for_each(|mate| net.tell(MEMBER, Event::LinkUp(PeerId(mate))));
    assert!(net.run_until(2_000, |net| net.peers[MEMBER.index()].status().ready));
}

/// The status is as of the peer's last turn, and nothing else need cause one.
#[test]
fn a_quiet_peer_is_ready_as_soon_as_its_wait_for_a_silent_partner_ends() {
    let mut net = network();
    net.silent.extend((4..12).map(PeerId));
    net.run(5_000);
    let (setup, disk) =
        (net.setup(MEMBER, &Tuning::default()), net.disks[MEMBER.index()].recover());
    net.peers[MEMBER.index()] = Peer::open(setup, disk, net.now()).unwrap();
    [0, 1, 3].into_iter().for_each(|mate| net.tell(MEMBER, Event::LinkUp(PeerId(mate))));
    assert!(net.run_until(1_000, |net| net.peers[MEMBER.index()].status().working));
    net.run(1_502);
    assert!(net.peers[MEMBER.index()].status().ready);
}
