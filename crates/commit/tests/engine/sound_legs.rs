//! Whether a sweep's legs between sound groups end alike, though another of its groups is over-faulted (F7).
//! See journal/bugs/over-faulted-group-splits-a-sweep.md.

use crate::hostile::{abort, fill};
use crate::network::{Network, TICK};
use harbourline_types::{Appeal, Case, Decision, Envelope, GroupId, Message, PanelStep, Step};

const LIAR: GroupId = GroupId(3);

/// The makers 1 to 3 have just said Ready to their home.
fn all_ready() -> Network {
    let mut network = Network::new(7, 0);
    network.over_faulted = Some((LIAR, |_, _, _| {}));
    network.sweep(&[(0, 1), (0, 2), (0, LIAR.0)]);
    network.run(4 * TICK);
    network
}

fn lie(network: &mut Network, to: u16, message: Message) {
    let sequence = network.ledgers[usize::from(to)].engine.applied(LIAR) + 1;
    network.inject(LIAR, Envelope { to: GroupId(to), sequence, ack: 0, message });
}

fn assert_sound_legs_end_alike(mut network: Network) {
    network.run(10_000);
    network.heal_and_check();
    let outcomes = &network.ledgers[0].stories[&fill(0, 1)].outcomes;
    let [first, second] = [1, 2].map(|maker| outcomes[&GroupId(maker)].is_some());
    assert_eq!(first, second, "sound legs end differently");
}

#[test]
#[should_panic(expected = "sound legs end differently")]
fn known_issue_a_false_decision_aborts_one_sound_leg_of_a_certified_sweep() {
    let mut network = all_ready();
    let decision = Decision { terms: None, proof: Vec::new(), pledges: Vec::new() };
    lie(&mut network, 2, Message::Fill(fill(0, 1), Step::Decided(decision.into())));
    assert_sound_legs_end_alike(network);
}

/// Group 2 sees just what it would if the liar were sound, and had given up.
#[test]
#[should_panic(expected = "sound legs end differently")]
fn known_issue_a_false_mark_aborts_one_sound_leg_of_a_certified_sweep_in_a_partition() {
    let mut network = all_ready();
    network.split(|group| group < 2);
    let case = Case { fill: fill(0, 1), parties: (0..4).map(GroupId).collect() };
    let mark = Message::Panel(Appeal { case, step: PanelStep::Mark(abort(2)) }.into());
    [2, 4, 5, 6].into_iter().for_each(|to| lie(&mut network, to, mark.clone()));
    assert_sound_legs_end_alike(network);
}

#[test]
fn with_no_lie_that_partition_splits_nothing() {
    let mut network = all_ready();
    network.split(|group| group < 2);
    assert_sound_legs_end_alike(network);
}
