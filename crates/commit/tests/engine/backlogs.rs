//! Streams that hold many bytes or messages (R2, F6, P6).

use crate::hostile::{fill, forged};
use crate::network::Network;
use harbourline_commit::{
    limits::{BACKLOG_BYTES, CROWDED_BYTES, MESSAGE_BYTES, WINDOW},
    samples,
};
use harbourline_types::{
    Decision, GroupId, Message, Open, Reason, RecordRef, Step, limits::MAX_NAMED_OFFERS,
};

/// Has `payer` open orders that each name many offers, of about so many bytes in all.
fn burst(network: &mut Network, (payer, maker): (u16, u16), bytes: usize) {
    let mut open: Open = samples::order(&network.genesis, payer, maker, 5);
    let offer = samples::grant(&network.genesis, &open, GroupId(maker))[0].offer.order;
    open.legs[0].offers = vec![offer; MAX_NAMED_OFFERS];
    let count = bytes / harbourline_types::codec::encode(&open).len() + 1;
    network.ledgers[usize::from(payer)].to_open.extend(vec![open; count]);
}

#[test]
fn two_groups_with_full_streams_drain_them() {
    let mut network = Network::new(2, 0);
    network.cut_off(0);
    [(0, 1), (1, 0)].into_iter().for_each(|ends| burst(&mut network, ends, BACKLOG_BYTES));
    network.run(1_000);
    network.ledgers.iter_mut().for_each(|ledger| ledger.restart());
    network.heal_and_check();
    let before = network.tally(0).0;
    network.order(0, 1);
    network.run(100);
    assert_eq!(network.tally(0).0, before + 1);
}

#[test]
fn new_fills_are_refused_long_before_a_stream_is_full() {
    let mut network = Network::new(3, 0);
    network.cut_off(1);
    burst(&mut network, (0, 1), CROWDED_BYTES);
    network.order(0, 2);
    network.tick();
    let [.., crowded, other] = &network.ledgers[0].opened[..] else { panic!() };
    assert_eq!((crowded, other.is_ok()), (&Err(Reason::Overloaded), true));
    network.heal_and_check();
}

#[test]
fn a_message_that_is_acknowledged_is_applied_whatever_its_size() {
    let mut network = Network::new(2, 0);
    network.order(0, 1);
    network.ledgers[0].commit(0, &[]);
    let proof = vec![RecordRef { group: GroupId(1), height: 1, index: 0 }; MESSAGE_BYTES / 3 + 1];
    let abort = Step::Decided(Box::new(Decision { terms: None, proof, pledges: Vec::new() }));
    let abort = forged(&network.genesis, 1, 1, vec![Message::Fill(fill(0, 1), abort)]);
    network.ledgers[0].commit(0, &[abort]);
    assert_eq!(network.tally(0), (0, 1));
}

/// Group 0 has granted group 1's `fills`, and an even split has kept that from it for a while.
fn split_with_grants(fills: usize) -> Network {
    let mut network = Network::new(4, 0);
    (0..fills).for_each(|_| network.order(1, 0));
    network.tick();
    network.split(|group| group % 2 == 0);
    network.run(4_000);
    network
}

/// Starved groups take as long to answer as those on these links.
#[test]
fn a_healed_split_ends_a_window_of_fills_with_none_appealing_alone() {
    for delay in [100, 400, 700] {
        let mut network = split_with_grants(WINDOW as usize);
        network.delay = delay;
        network.cuts.clear();
        network.run(10_000);
        let open: Vec<_> = network.ledgers.iter().map(|it| it.engine.open_fills()).collect();
        let is_alone = |it: &Message| it.panel_step().is_some_and(|step| !step.is_bare());
        let alone = (0..4).flat_map(|group| network.said(group)).filter(is_alone).count();
        assert_eq!((open, alone), (vec![0; 4], 0), "{delay} ms");
        network.delay = 1;
        network.heal_and_check();
    }
}

#[test]
fn an_appeal_goes_on_if_the_partner_is_lost_again() {
    let mut network = split_with_grants(1_024);
    network.cuts.clear();
    while network.ledgers[0].engine.acked(GroupId(1)) == 0 {
        network.tick();
    }
    network.cut_off(1);
    network.ledgers[0].restart();
    network.run(2_000);
    assert_eq!(network.ledgers[0].engine.open_fills(), 0);
    network.heal_and_check();
}

#[test]
fn a_partner_whose_link_flaps_holds_up_no_appeal() {
    let mut network = split_with_grants(WINDOW as usize);
    network.delay = 100;
    network.cuts.clear();
    // Only the way back from the partner flaps, so whole batches are acknowledged.
    for _ in 0..2 {
        let acked = network.ledgers[0].engine.acked(GroupId(1));
        network.cuts.clear();
        while network.ledgers[0].engine.acked(GroupId(1)) == acked {
            network.tick();
        }
        network.cuts.extend([(1, 0), (1, 2), (1, 3)]);
        network.run(4_400);
    }
    network.run(500);
    assert_eq!(network.ledgers[0].engine.open_fills(), 0, "still in doubt");
}

#[test]
fn fills_do_not_each_appeal_alone_after_an_even_split_has_healed() {
    const FILLS: usize = 500;
    let mut network = Network::new(4, 0);
    (0..FILLS).for_each(|_| network.order(1, 0));
    network.tick();
    network.split(|group| group % 2 == 0);
    network.run(12_000);
    // The home's streams are the slowest to drain, so a quorum promises before its GiveUp comes.
    network.cuts.retain(|(from, _)| *from == 1);
    network.run(3_000);
    network.heal_and_check();
    let is_alone = |message: &&Message| message.panel_step().is_some_and(|step| !step.is_bare());
    let alone = network.said(0).iter().filter(is_alone).count();
    assert!(alone < FILLS, "each fill appeals alone: {alone} messages");
}

/// Group 2's marks each carry its 63 trades with group 1.
#[test]
fn thousands_of_wide_sweeps_in_doubt_do_not_fill_the_panel() {
    let mut network = Network::new(4, 0);
    for home in [0, 3] {
        let legs = Vec::from_iter((0..64).map(|leg| (if leg == 0 { home } else { 1 }, 2)));
        network.ledgers[usize::from(home)].to_open =
            vec![samples::sweep(&network.genesis, &legs, 5); 2_700];
    }
    (0..4).for_each(|_| network.tick());
    network.cut_off(1);
    network.run(10_000);
    assert_eq!(network.ledgers[2].engine.open_fills(), 0, "sweeps stay in doubt");
    let settled = network.tally(0).0;
    assert!(settled > 500, "only {settled} were taken on");
    network.sweep(&[(0, 2), (0, 3)]);
    network.order(0, 2);
    network.run(1_000);
    assert_eq!(network.tally(0).0, settled + 2, "the absent group's cases leave room for others");
}
