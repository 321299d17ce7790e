//! Appeals among groups whose members have been replaced, and what retired keys can do to them (P7).

use crate::hostile::{abort, appeal, commit, fill};
use crate::network::{Network, TICK};
use harbourline_commit::{
    limits::{MESSAGE_BYTES, WINDOW},
    samples,
};
use harbourline_types::{
    Appeal, Case, Decision, Digest, Envelope, Extract, Gathered, GroupId, Message, PanelStep,
    Record, RecordRef, Relayed, Step, Taken, Terms, TopMark, Trade, fixture, limits::MAX_EPOCHS,
};
use std::sync::Arc;

const HOME: u16 = 8;
const MAKER: u16 = 9;

/// A sweep in which eight old groups each pay and make. Its home is cut off once it has gathered,
/// and another maker just before. The home hears that one give up, and concedes.
fn sweep_without_its_home() -> Network {
    let mut network = Network::new(10, 0);

    (0..8).for_each(|group| network.hand_over(group, MAX_EPOCHS as u16));
    network.pin_all();
    let pairs =
        (0..8).flat_map(|a| (0..a).map(move |b| if (a + b) % 2 == 0 { (a, b) } else { (b, a) }));
    network.sweep(&[(HOME, MAKER)].into_iter().chain(pairs).collect::<Vec<_>>());
    network.run(2 * TICK);
    network.cut_off(MAKER);
    network.run(2 * TICK);
    network.cut_off(HOME);
    network.cuts.remove(&(MAKER, HOME));
    // Unacknowledged messages keep the two from calling the panel until the links are back both ways.
    for away in &mut network.ledgers[usize::from(HOME)..] {
        away.ping(network.now, (0..HOME).map(GroupId));
    }
    network.run(10_000);
    network
}

/// The decision reaches the two, their acknowledgements let the panel forget, and then they appeal.
fn heal_one_way_at_a_time(network: &mut Network) {
    for is_deaf in [false, true] {
        [HOME, MAKER].into_iter().for_each(|group| network.cut_off(group));
        network.cuts.retain(|(from, to)| *if is_deaf { to } else { from } >= HOME);
        network.run(3_000);
    }
    network.heal_and_check();
}

#[test]
fn a_sweep_settles_whole_at_the_last_epoch_and_no_message_passes_its_limit() {
    let mut network = sweep_without_its_home();
    heal_one_way_at_a_time(&mut network);
    assert_eq!(network.tally(HOME), (1, 0));
    let records = network.history.values().flat_map(|commit| &commit.stored.records);
    assert!(records.into_iter().all(|record| record.len() < MESSAGE_BYTES / 16));
}

#[test]
fn the_panel_holds_a_full_window_in_each_direction_at_the_last_epoch() {
    let mut network = Network::new(4, 0);
    network.hand_over(0, MAX_EPOCHS as u16);
    network.pin_all();
    (0..WINDOW).for_each(|_| (network.order(0, 1), network.order(1, 0)).0);
    network.cuts.insert((0, 1));
    network.tick();
    network.cut_off(1);
    network.tick();
    assert_eq!(network.ledgers[0].engine.open_fills(), 2 * WINDOW as usize);
    network.run(10_000 - 2 * TICK);
    assert_eq!(network.ledgers[0].engine.open_fills(), 0);
}

/// Group 0 misses the pledges, and comes back when the others have committed and replaced members.
fn return_after_handovers(legs: &[(u16, u16)], handovers: u16) -> Network {
    let mut network = Network::new(12, 0);
    network.sweep(legs);
    network.run(if legs.len() == 1 { TICK } else { 2 * TICK });
    network.cut_off(0);
    network.run(10_000);
    (1..=legs.len() as u16).for_each(|maker| network.hand_over(maker, handovers));
    network.pin_all();
    network.cuts.clear();
    network
}

#[test]
fn a_proposal_whose_signers_have_retired_gives_its_pledge_once_enough_groups_show_it() {
    for handovers in [1, 2] {
        let mut network = return_after_handovers(&[(0, 1)], handovers);
        network.cut_off(1);
        network.run(10_000);
        assert_eq!(network.tally(0), (1, 0));
        network.heal_and_check();
    }
}

/// The maker is cut off when its mark has reached one group of the four. It can then replace only one member.
#[test]
fn a_trade_ends_though_only_one_group_holds_the_mark_of_an_outgoing_committee() {
    let mut network = Network::new(4, 0);
    network.order(0, 1);
    network.tick();
    network.cut_off(0);
    while network.said(1).iter().all(|it| it.panel_step().is_none()) {
        network.tick();
    }
    network.cuts.insert((1, 3));
    network.run_until_it_proposes(1);
    network.cut_off(1);
    network.hand_over(1, 1);
    network.pin_all();
    network.cuts.retain(|(from, to)| *from == 1 || *to == 1);
    network.run(10_000);
    let open = network.ledgers[0].engine.open_fills();
    network.heal_and_check();
    assert_eq!(open, 0, "it waits for its partner");
}

#[test]
fn a_sweep_whose_signers_have_retired_settles_with_the_panel_alone() {
    for away in [&[1][..], &[2], &[1, 2]] {
        let mut network = return_after_handovers(&[(1, 0), (0, 2)], 2);
        away.iter().for_each(|group| network.cut_off(*group));
        network.run(10_000);
        assert_eq!(settled_pairs(&network), 2);
        network.heal_and_check();
    }
}

fn settled_pairs(network: &Network) -> usize {
    network.ledgers[0].stories[&fill(1, 1)].outcomes.values().flatten().count()
}

/// One seat can change hands twice with no gap, so the witness may be true, and its group still in doubt.
#[test]
fn a_pledge_from_two_handovers_ahead_holds_its_leg_until_those_are_pinned() {
    let mut network = Network::new(12, 0);
    network.hand_over(2, 2);
    network.ledgers[0].engine.confirm_pins(&[0; 12]);
    network.sweep(&[(1, 0), (0, 2)]);
    network.cuts.insert((2, 0));
    network.run(4 * TICK);
    network.cut_off(2);
    network.cut_off(0);
    network.run(10_000);
    network.cuts.retain(|(from, to)| *from == 2 || *to == 2);
    network.run(10_000);
    assert_eq!((settled_pairs(&network), network.ledgers[0].engine.in_doubt().len()), (1, 1));
    network.pin_all();
    network.run(3_000);
    assert_eq!(settled_pairs(&network), 2);
    network.heal_and_check();
}

#[test]
fn a_group_that_has_missed_one_handover_needs_only_the_panel() {
    let mut network = Network::new(12, 0);
    network.hand_over(1, 5);
    network.pin_all();
    network.hand_over(1, 1);
    network.order(0, 1);
    network.tick();
    network.cut_off(0);
    network.run(10_000);
    network.cuts.clear();
    network.cut_off(1);
    network.run(10_000);
    assert_eq!(network.tally(0), (1, 0));
}

/// What the founding members of `group` would sign.
fn by_founders(network: &Network, group: u16, message: Message) -> Extract {
    let records = [Record::Sent(Envelope { to: GroupId(0), sequence: 1, ack: 0, message })];
    fixture::certify(&network.genesis, (GroupId(group), 1, 0), Digest::ZERO, &records).extract(&[0])
}

/// The over-faulted home 2 tells group 0 that group 1 has granted, which knows nothing of the sweep.
fn forge_a_grant(forge: fn(&Network, u16, Message) -> Extract) -> Network {
    let mut network = Network::new(5, 0);

    network.hand_over(1, 3);
    network.pin_all();
    network.ledgers[0].engine.confirm_pins(&[0; 5]);
    network.cut_off(2);
    let (id, open) = (fill(2, 1), samples::sweep(&network.genesis, &[(2, 0), (0, 1)], 5));
    let [ours, theirs] = [0, 1].map(|it| samples::grant(&network.genesis, &open, GroupId(it)));
    let terms = Terms::new(id, [&ours[..], &theirs].concat());
    let relay = |(group, trades): (u16, &[Trade])| {
        let at = RecordRef { group: GroupId(group), height: 1, index: 0 };
        let granted = (group < 2).then(|| (at, trades.iter().map(Taken::from).collect()));
        Relayed { group: at.group, funded: (group != 1).then_some(at), granted, time: None }
    };
    let pledges = [(0, &ours[..]), (1, &theirs), (2, &[])].map(relay).into();
    let forged = vec![forge(&network, 1, Message::Fill(id, Step::Granted(theirs.into())))];
    let gathered = Gathered { pledges, witnesses: forged.clone() };
    let terms = Some(terms.digest(network.genesis.id()));
    let steps = [
        Step::Open(Arc::new(open)),
        Step::Gathered(Arc::new(gathered)),
        Step::Decided(Box::new(Decision { terms, proof: Vec::new(), pledges: forged })),
    ];
    for (sequence, step) in (1..).zip(steps) {
        let message = Message::Fill(id, step);
        network.inject(GroupId(2), Envelope { to: GroupId(0), sequence, ack: 0, message });
        network.tick();
    }
    network.run(10_000);
    network
}

#[test]
fn retired_keys_cannot_pledge_for_their_group() {
    let network = forge_a_grant(by_founders);
    let outcome = network.ledgers[0].stories[&fill(2, 1)].outcomes.get(&GroupId(1));
    assert!(!outcome.is_some_and(Option::is_some));
}

#[test]
fn an_over_faulted_home_cannot_keep_its_sweep_in_doubt_with_a_pledge_that_cannot_be_checked() {
    let network = forge_a_grant(by_founders);
    assert_eq!(network.ledgers[0].engine.in_doubt(), [], "the sweep stays in doubt");
}

#[test]
fn one_that_claims_later_handovers_holds_its_pair_only_until_the_lease_is_renewed() {
    let mut network = forge_a_grant(|network, group, message| {
        let mut members = network.members[usize::from(group)].clone();
        (0..2).for_each(|seat| members.replace(harbourline_types::Seat(seat), 9));
        let sent = Record::Sent(Envelope { to: GroupId(0), sequence: 1, ack: 0, message });
        let mut witness = members.certify((1, 0), Digest::ZERO, &[sent]).extract(&[0]);
        witness.abridge();
        witness
    });
    assert_eq!(network.ledgers[0].engine.in_doubt().len(), 1);
    network.ledgers[0].engine.confirm_pins(&[network.now; 5]);
    network.run(3_000);
    assert_eq!(network.ledgers[0].stories[&fill(2, 1)].outcomes[&GroupId(1)], None);
}

#[test]
fn an_over_faulted_partner_cannot_keep_a_trade_in_doubt_with_a_proposal_that_states_no_pledge() {
    let mut network = Network::new(5, 0);
    network.cut_off(1);
    network.order(0, 1);
    let message = appeal(fill(0, 1), [0, 1], PanelStep::Mark(commit(4, Digest::ZERO, Vec::new())));
    for to in (2..5).map(GroupId) {
        network.inject(GroupId(1), Envelope { to, sequence: 1, ack: 0, message: message.clone() });
    }
    network.run(10_000);
    assert_eq!(network.tally(0), (0, 1));
}

#[test]
fn nor_with_another_grant_for_each_panel_group_by_keys_that_then_retire() {
    let mut network = Network::new(12, 0);
    network.cut_off(1);
    network.order(0, 1);
    let open = samples::order(&network.genesis, 0, 1, 5);
    let trade = samples::grant(&network.genesis, &open, GroupId(1))[0];
    for to in (2..12).map(GroupId) {
        let trades = vec![Trade { price: 100 + u64::from(to.0), ..trade }];
        let mark = PanelStep::Mark(commit(4, open.digest(network.genesis.id()), trades));
        let message = appeal(fill(0, 1), [0, 1], mark);
        network.inject(GroupId(1), Envelope { to, sequence: 1, ack: 0, message });
    }
    network.hand_over(1, 3);
    network.pin_all();
    network.run(10_000);
    assert_eq!(network.tally(0), (0, 1));
}

/// Answers group 0's mark of this number with a later one to abort, signed by group 1's founders.
fn show_a_forged_abort(network: &mut Network, sequence: u64) {
    let mark = appeal(fill(0, 1), [0, 1], PanelStep::Mark(abort(98)));
    let lead = Some(Arc::new(TopMark::Signed(98, by_founders(network, 1, mark))));
    let message =
        appeal(fill(0, 1), [0, 1], PanelStep::Noted { number: sequence, passes: false, lead });
    network.inject(GroupId(2), Envelope { to: GroupId(0), sequence, ack: u64::MAX, message });
}

#[test]
fn retired_keys_cannot_propose_for_their_group() {
    let mut network = Network::new(12, 0);

    network.hand_over(1, 3);
    network.pin_all();
    network.order(0, 1);
    network.tick();
    network.cut_off(0);
    network.run(10_000);
    network.cuts.clear();
    [1, 2].into_iter().for_each(|group| network.cut_off(group));
    let mut shown = 0;
    for _ in 0..10_000 / TICK {
        network.tick();
        let number = |message: &Message| match message.panel_step()? {
            PanelStep::Mark(mark) => Some(mark.number),
            _ => None,
        };
        while Some(shown) < network.said(0).iter().filter_map(number).max() {
            shown += 1;
            show_a_forged_abort(&mut network, shown);
        }
    }
    assert_eq!(network.tally(0), (1, 0));
}

/// See journal/bugs/kb5-retired-keys-forge-an-appeal.md. The leg between groups 0 and 2 waits too.
#[test]
#[should_panic(expected = "the sweep stays in doubt")]
fn known_issue_an_over_faulted_group_that_retires_its_signers_keeps_a_sweep_in_doubt() {
    let mut network = Network::new(4, 0);
    network.sweep(&[(0, 1), (0, 2)]);
    network.run(2 * TICK);
    network.cut_off(1);
    let case = Case { fill: fill(0, 1), parties: [0, 1, 2].map(GroupId).into() };
    let message = Message::Panel(Appeal { case, step: PanelStep::Mark(abort(6)) }.into());
    network.inject(GroupId(1), Envelope { to: GroupId(3), sequence: 1, ack: 0, message });
    network.tick();
    network.hand_over(1, 2);
    network.pin_all();
    network.run(60_000);
    assert_eq!(network.ledgers[2].engine.open_fills(), 0, "the sweep stays in doubt");
}
