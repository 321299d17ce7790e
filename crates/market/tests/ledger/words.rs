//! A claim that a word has announced holds up ends until it comes (J7).

use crate::script::*;
use harbourline_types::*;

/// A word of `group`, as the ledger gets it. The replica has checked its signature.
fn word(group: GroupId, by: Seat, claim: u64) -> Input {
    let (root, previous, signature) = (Digest::ZERO, Digest::ZERO, Signature([0; 64]));
    let header = Header { group, epoch: 0, height: 1, time: 0, records: 1, root, previous };
    Input::Word(Word { header, lineage: Vec::new(), by, signature, claim, body: None }.into())
}

/// An offer is cancelled just as so many `seats` order a word `from` some group, whose claim comes `lag`
/// later. Gives what the ioc got, and the cancel's wait.
fn race(
    mut s: Script,
    (from, seats): (GroupId, u8),
    lag: Millis,
) -> (Result<Lots, Reason>, Millis) {
    let offer = s.rest(0, sell(100, 1));
    s.run_for(2_000);
    let ioc = s.place(1, buy(100, 1), Ioc);
    s.conditions.delay_ms = (lag, lag);
    let sequence = |record: &Record| match record {
        Record::Sent(it) if matches!(it.message, Message::Fill(_, Step::Open(_))) => {
            Some(it.sequence)
        }
        _ => None,
    };
    let claim = loop {
        s.run_for(1);
        if let Some(claim) = s.records(QUOTE).find_map(sequence) {
            break claim;
        }
    };
    s.conditions.delay_ms = (1, 1);
    for seat in (1..=seats).map(Seat) {
        s.order_block(BASE, seat, vec![word(from, seat, claim)]);
    }
    let (began, cancel) = (s.now, s.cancel(0, offer));
    s.answer(cancel);
    let (waited, outcome) = (s.now - began, s.outcome(ioc));
    s.finish();
    (outcome, waited)
}

#[test]
fn a_cancel_waits_for_a_claim_that_its_markets_other_group_has_announced() {
    let (outcome, waited) = race(Script::new(3, 2), (QUOTE, 1), 300);
    assert!(outcome == Ok(1) && waited < 320, "{outcome:?} after {waited} ms");
    let (outcome, waited) = race(Script::new(3, 2), (GroupId(2), 1), 300);
    assert!(outcome == Ok(0) && waited < 20, "{outcome:?} after {waited} ms");
    assert!(race(Script::new(3, 2), (QUOTE, 1), 900).1 < 520);
}

#[test]
fn a_member_whose_claim_did_not_come_holds_cancels_only_briefly_for_a_minute() {
    let wait = |authors: &[u8], ago, seats| {
        let mut s = Script::new(3, 2);
        for author in authors {
            s.order_block(BASE, Seat(*author), vec![word(GroupId(2), Seat(0), u64::MAX)]);
        }
        s.run_for(1_000);
        s.read(BASE, Query::Health);
        s.run_for(ago);
        race(s, (QUOTE, seats), 300).1
    };
    assert!(wait(&[1], 0, 1) < 60);
    assert!(wait(&[2], 0, 1) > 290 && wait(&[1], 60_000, 1) > 290 && wait(&[1, 2], 0, 2) > 290);
}

/// How long a cancel takes, with or without a word for a claim that never comes.
fn cancel_beside_a_word(delay: Millis, is_false: bool) -> Millis {
    let mut s = Script::delaying((2, 1), delay);
    let offer = s.rest(0, sell(100, 1));
    s.order_block(BASE, Seat(1), Vec::from_iter(is_false.then(|| word(QUOTE, Seat(1), u64::MAX))));
    let (began, cancel) = (s.now, s.cancel(0, offer));
    s.answer(cancel);
    s.now - began
}

#[test]
fn a_market_that_was_founded_with_a_delay_depends_on_no_word() {
    assert_eq!(cancel_beside_a_word(50, true), cancel_beside_a_word(50, false));
    assert_eq!(race(Script::delaying((3, 2), 50), (QUOTE, 0), 300).0, Ok(1));
}

#[test]
#[should_panic(expected = "a claim that never came held it")]
fn known_issue_with_no_fence_a_false_word_holds_another_groups_cancels_for_half_a_second() {
    assert!(cancel_beside_a_word(0, false) < 100);
    assert!(cancel_beside_a_word(0, true) < 100, "a claim that never came held it");
}
