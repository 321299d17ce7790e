//! What the protocol does not give. The journal's `bugs` has each argument.

use crate::network::{Network, TICK};
use harbourline_types::{Envelope, Genesis, GroupId, Message, PanelStep, Record};
use rand_chacha::ChaCha8Rng;

/// Group 1 grants, and is cut off for a minute. Its grant may have got out first.
fn cut_off_after_granting(grant_arrives: bool) -> Network {
    let mut network = Network::new(4, 0);
    network.order(0, 1);
    network.tick();
    network.cuts.extend((!grant_arrives).then_some((1, 0)));
    network.tick();
    network.cut_off(1);
    network.run(60_000);
    network
}

#[test]
fn a_group_that_is_cut_off_cannot_tell_a_settled_fill_from_an_aborted_one() {
    let [settled, aborted] = [true, false].map(cut_off_after_granting);
    assert_eq!((settled.tally(0), aborted.tally(0)), ((1, 0), (0, 1)));
    assert_eq!(settled.ledgers[1].checkpoint(), aborted.ledgers[1].checkpoint());
}

#[test]
#[should_panic(expected = "keeps its locks")]
fn known_issue_a_group_that_is_cut_off_keeps_the_locks_of_a_fill_with_no_certificate() {
    let network = cut_off_after_granting(false);
    assert_eq!(network.ledgers[1].engine.open_fills(), 0, "it keeps its locks");
}

fn hide_proposals(_: &mut ChaCha8Rng, _: &Genesis, records: &mut Vec<Record>) {
    for record in records {
        if let Record::Sent(Envelope { message: Message::Panel(appeal), .. }) = record
            && let PanelStep::Promise(_, report) = &mut appeal.step
        {
            *report = None;
        }
    }
}

/// It is all that the two participants' quorums share.
#[test]
#[should_panic(expected = "split 0 and 1")]
fn known_issue_one_over_faulted_group_of_three_splits_the_others_fill() {
    let mut network = Network::new(3, 0);
    network.over_faulted = Some((GroupId(2), hide_proposals));
    network.order(0, 1);
    network.tick();
    network.cuts.extend([(0, 1), (1, 0)]);
    network.run(10_000);
    network.heal_and_check();
}

/// F9 would make a false certificate of the Ready of a group that has since conceded.
#[test]
#[should_panic(expected = "only the panel")]
fn known_issue_three_groups_cannot_end_their_fill_alone_once_one_has_proposed_to_commit() {
    let mut network = Network::new(7, 0);
    network.sweep(&[(0, 1), (0, 2)]);
    network.run(2 * TICK);
    network.cut_off(1);
    network.run_until_it_proposes(0);
    network.cuts.clear();
    network.split(|group| group < 3);
    network.run(10_000);
    assert_eq!(network.ledgers[1].engine.open_fills(), 0, "only the panel can end it");
}

/// On a starved core that work takes over 10 s (journal/bugs/core-healed-split-*).
#[test]
#[should_panic(expected = "each fill appeals alone")]
fn known_issue_fills_go_on_with_their_appeals_after_an_even_split_has_healed() {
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
