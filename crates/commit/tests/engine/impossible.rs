//! What the protocol does not give. The journal's `bugs` has each argument.

use crate::hostile::fill;
use crate::network::Network;
use harbourline_commit::samples;
use harbourline_types::{
    Ballot, Envelope, Genesis, GroupId, Mark, Message, PanelStep, Record, Terms,
};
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

/// Accepts whatever the two ask of it.
fn side_with_both(_: &mut ChaCha8Rng, genesis: &Genesis, records: &mut Vec<Record>) {
    let trades = samples::grant(genesis, &samples::order(genesis, 0, 1, 5), GroupId(1));
    let terms = Terms::new(fill(0, 1), trades).digest(genesis.id());
    for record in records {
        if let Record::Sent(Envelope { to, message: Message::Panel(appeal), .. }) = record
            && let PanelStep::Noted { number, .. } = appeal.step
        {
            let terms = Mark::commits(number).then_some(terms);
            appeal.step = PanelStep::Accepted(Ballot { number, by: *to }, terms);
        }
    }
}

/// It is all that the two participants' quorums share.
#[test]
#[should_panic(expected = "split 0 and 1")]
fn known_issue_one_over_faulted_group_of_three_splits_the_others_fill() {
    let mut network = Network::new(3, 0);
    network.over_faulted = Some((GroupId(2), side_with_both));
    network.order(0, 1);
    network.tick();
    network.cuts.extend([(0, 1), (1, 0)]);
    network.run(10_000);
    network.heal_and_check();
}
