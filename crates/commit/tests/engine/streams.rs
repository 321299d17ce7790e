//! The usual path, and the streams under it (R2, F6).

use crate::network::{Network, TICK};
use harbourline_commit::limits::{PROBE_BYTES, RESEND_MS, WINDOW};
use harbourline_types::{
    Bytes, Digest, Envelope, Extract, GroupId, Message, Reason, Record, Step, fixture,
};
use std::sync::Arc;

#[test]
fn a_fill_takes_three_commits_and_four_messages() {
    let mut network = Network::new(2, 0);
    network.order(0, 1);
    network.run(2 * TICK);
    assert_eq!(network.tally(0), (0, 0));
    network.tick();
    assert_eq!(network.tally(0), (1, 0));
    assert_eq!((network.said(0).len(), network.said(1).len()), (2, 2));
    network.heal_and_check();
    assert_eq!(network.said(0).len(), 2, "an acknowledgement is never acknowledged");
    assert_eq!(network.said(1)[2..], [Message::Ack]);
    assert_eq!(network.ledgers[0].engine.acked(GroupId(1)), 2);
}

#[test]
fn a_refused_claim_ends_on_the_makers_one_answer() {
    let mut network = Network::new(2, 0);
    network.ledgers[1].refuses_every = 1;
    network.order(0, 1);
    network.run(3 * TICK);
    let story = network.ledgers[0].stories.values().next().unwrap();
    assert_eq!(story.ended.unwrap().1, Some(Reason::NotEnoughOffered));
    assert_eq!((network.said(0).len(), network.said(1).len()), (1, 1));
}

#[test]
fn a_sweep_over_eight_groups_has_one_certificate() {
    let legs: Vec<_> = (0..20).map(|leg| (leg % 3, 3 + leg % 5)).collect();
    let mut network = Network::new(8, 0);
    network.sweep(&legs);
    network.run(6 * TICK);
    let story = network.ledgers[0].stories.values().next().unwrap();
    assert_eq!(story.certified.as_ref().unwrap().terms.trades.len(), 20);
    network.heal_and_check();
    assert_eq!(network.tally(0), (1, 0));
}

#[test]
fn the_makers_of_a_star_talk_only_to_its_home() {
    let mut network = Network::new(8, 0);
    network.sweep(&(1..8).map(|maker| (0, maker)).collect::<Vec<_>>());
    network.run(1_000);
    assert_eq!(network.tally(0), (1, 0));
    for ((from, _), commit) in &network.history {
        let all: Vec<_> = (0..commit.stored.records.len() as u32).collect();
        for (_, record) in commit.extract(&all).decoded() {
            let Record::Sent(sent) = record else { continue };
            assert!(from.0 == 0 || sent.to.0 == 0, "{sent:?}");
        }
    }
}

/// Each of group 0's next three commits opens a fill toward group 1.
fn three_opens(network: &mut Network) -> Vec<Extract> {
    let mut commit = |_| {
        network.order(0, 1);
        let records = network.ledgers[0].commit(0, &[]);
        fixture::certify(&network.genesis, (GroupId(0), 1, 0), Digest::ZERO, &records).extract(&[0])
    };
    (0..3).map(&mut commit).collect()
}

/// The fills that `records` grant, in order.
fn granted(records: &[Record]) -> Vec<u64> {
    let fill = |record: &Record| match record {
        Record::Sent(Envelope { message: Message::Fill(fill, Step::Granted(_)), .. }) => {
            Some(fill.sequence)
        }
        _ => None,
    };
    records.iter().filter_map(fill).collect()
}

#[test]
fn records_apply_in_order_and_once_however_they_arrive() {
    let mut network = Network::new(3, 0);
    let opens = three_opens(&mut network);
    assert_eq!(network.ledgers[2].commit(0, &opens), [], "they are for another group");
    let maker = &mut network.ledgers[1];
    assert_eq!(maker.commit(0, &[opens[2].clone(), opens[1].clone(), opens[2].clone()]), []);
    maker.restart();
    assert_eq!(granted(&maker.commit(0, &opens[..1])), [1, 2, 3]);
    assert_eq!(maker.commit(0, &opens), []);
    assert_eq!(maker.stories.len(), 3);
}

#[test]
fn an_old_epoch_is_refused_and_its_message_is_taken_from_the_new() {
    let mut network = Network::new(2, 0);
    let opens = three_opens(&mut network);
    let later = |mut extract: Extract| {
        Arc::make_mut(&mut extract.header).header.epoch = 1;
        extract
    };
    let maker = &mut network.ledgers[1];
    assert_eq!(maker.commit(0, &[later(opens[1].clone()), opens[0].clone()]), []);
    assert_eq!(granted(&maker.commit(0, &[later(opens[0].clone())])), [1, 2]);
}

#[test]
fn the_window_refuses_fills_past_it() {
    let mut network = Network::new(3, 0);
    (0..=WINDOW).for_each(|_| network.order(0, 1));
    network.order(0, 2);
    let home = &mut network.ledgers[0];
    home.commit(0, &[]);
    assert_eq!(home.opened.iter().filter(|opened| opened.is_err()).count(), 1);
    assert_eq!(home.opened[WINDOW as usize], Err(Reason::Overloaded));
    assert_eq!(home.engine.admits(GroupId(1), 0), Err(Reason::Overloaded));
}

#[test]
fn state_levels_off_while_a_group_is_away_for_an_hour() {
    let mut network = Network::new(6, 0);
    network.cut_off(1);
    let mut sizes = Vec::new();
    for second in 0..3_600 {
        network.order(0, 1);
        // Nothing but probes happens after the first seconds, so skip between them.
        network.now += if second < 10 { 0 } else { 1_000 - TICK };
        network.run(if second < 10 { 1_000 } else { TICK });
        sizes.push(network.ledgers[0].checkpoint().len());
    }
    assert_eq!(network.ledgers[0].opened[3_599], Err(Reason::GroupUnreachable));
    assert!(sizes[3_599] <= sizes[20] + 8, "{} then {}", sizes[20], sizes[3_599]);
    assert!(network.said(0).len() < 3_600 * 8 * 1_000 / RESEND_MS as usize);
    network.heal_and_check();
    assert_eq!(network.ledgers[0].engine.admits(GroupId(1), network.now), Ok(()));
}

/// For each of `group`'s commits, the bytes of the messages that it has said before.
fn said_again(network: &Network, group: u16) -> Vec<usize> {
    let mut last = 0;
    let commits = network.history.range((GroupId(group), 0)..(GroupId(group + 1), 0));
    let mut is_repeat = |record: &&Bytes| {
        let (_, sequence, _) = Envelope::numbers_in(record).unwrap();
        let before = last;
        last = sequence.max(last);
        (1..=before).contains(&sequence)
    };
    commits
        .map(|(_, it)| it.stored.records.iter().filter(&mut is_repeat).map(Bytes::len).sum())
        .collect()
}

#[test]
fn a_group_that_is_only_late_is_sent_no_more_than_probes() {
    for at_once in 1..=16 {
        let mut network = Network::new(2, 0);
        network.delay = 1_200;
        for _ in 0..12 {
            (0..at_once).for_each(|_| network.order(0, 1));
            network.run(600);
        }
        network.heal_and_check();
        let most = (0..2).flat_map(|group| said_again(&network, group)).max().unwrap();
        assert!((1..=PROBE_BYTES).contains(&most), "{most} bytes, with {at_once} orders at once");
    }
}

#[test]
fn a_group_that_has_lost_messages_asks_once_and_for_no_others() {
    let mut network = Network::new(2, 0);
    for is_lost in [true, false, true] {
        network.cuts = [(0, 1)].into_iter().filter(|_| is_lost).collect();
        (0..100).for_each(|_| network.order(0, 1));
        network.tick();
    }
    network.cuts.clear();
    network.run(3 * RESEND_MS);
    assert_eq!(network.tally(0), (300, 0));
    let runs = |it| if let Message::Lacking(runs) = it { runs } else { Vec::new() };
    let lacked = Vec::from_iter(network.said(1).into_iter().flat_map(runs));
    assert!(matches!(lacked[..], [(_, 100), (_, 300)]), "{lacked:?}");
}

#[test]
fn an_old_request_for_lost_messages_brings_none() {
    let mut network = Network::new(2, 0);
    network.order(0, 1);
    network.heal_and_check();
    (0..200).for_each(|_| network.order(0, 1));
    network.inject(
        GroupId(1),
        Envelope {
            to: GroupId(0),
            sequence: 0,
            ack: 1,
            message: Message::Lacking(vec![(0, u64::MAX)]),
        },
    );
    network.heal_and_check();
    assert_eq!(said_again(&network, 0).into_iter().max(), Some(0));
}

#[test]
fn a_late_probe_that_has_passed_its_messages_brings_no_repair() {
    let mut network = Network::new(2, 0);
    network.order(1, 0);
    network.heal_and_check();
    network.lag = |_| 1_500;
    (0..200).for_each(|_| network.order(0, 1));
    network.tick();
    network.lag = |_| 700;
    network.heal_and_check();
    assert!(network.said(0).iter().any(|it| matches!(it, Message::SentUpTo(_))));
    assert!(!network.said(1).iter().any(|it| matches!(it, Message::Lacking(_))));
}

#[test]
fn a_probe_with_no_message_is_acknowledged_if_nothing_is_lacking() {
    let mut network = Network::new(2, 0);
    network.order(0, 1);
    network.heal_and_check();
    let said = network.said(1).len();
    let probe = Envelope { to: GroupId(1), sequence: 0, ack: 0, message: Message::SentUpTo(2) };
    network.inject(GroupId(0), probe);
    network.run(RESEND_MS);
    let answers = Vec::from_iter(network.envelopes(1).drain(said..).map(|it| (it.ack, it.message)));
    assert_eq!(answers, [(2, Message::Ack)]);
}

#[test]
fn one_slow_answer_after_a_lull_does_not_make_a_group_distant() {
    let mut network = Network::new(2, 0);
    for delay in [1, 800] {
        network.delay = delay;
        network.order(0, 1);
        network.heal_and_check_after(12_000);
    }
    let engine = &network.ledgers[0].engine;
    assert!(engine.round_trip_to(GroupId(1)) > Some(1_500));
    assert!(matches!(engine.distance_to(GroupId(1), network.now), Some(..100)));
}
