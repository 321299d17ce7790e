//! O9: a transfer's client id holds whichever of the account's keys signs.

use crate::script::*;
use harbourline_market::rows::Row;
use harbourline_types::*;

const OWNER: u64 = 0;
const TELLER: u64 = 1;
const NEXT_TELLER: u64 = 2;
const PAYEE: u64 = 3;

fn by_owner(s: &mut Script, action: Action) {
    let id = s.act(OWNER, QUOTE, action);
    assert_eq!(s.outcome(id), Ok(0));
}

fn grant(s: &mut Script, key: u64, daily_limit: Atoms) {
    by_owner(s, Action::grant(account(key), Rights { daily_limit, ..Rights::default() }));
}

fn new_try(s: &mut Script, key: u64, action: Action) -> Request {
    let mut request = s.request(OWNER, QUOTE, vec![action]);
    request.signer = (key != OWNER).then(|| account(key));
    request.extras.push((0, Extra::ClientId("sepa-4711".parse().unwrap())));
    request
}

fn named(s: &mut Script, key: u64, action: Action) -> Record {
    let request = new_try(s, key, action);
    let id = s.submit(key, &request);
    s.answer(id)
}

fn pay(amount: Atoms) -> Action {
    Action::Transfer { to: account(PAYEE), amount }
}

fn is_forbidden(answer: Record) -> bool {
    matches!(answer, Record::Refused { reason: Reason::NotAuthorised, .. })
}

fn is_untold(answer: Record) -> bool {
    matches!(answer, Record::Refused { reason: Reason::RetryTooOld, .. })
}

fn deposit(s: &mut Script, key: u64) -> Record {
    named(s, key, pay(100))
}

fn is_repeat(answer: Record) -> bool {
    matches!(answer, Record::Duplicate(it) if it.same)
}

#[test]
fn a_deposit_pays_once_though_its_key_is_replaced() {
    let mut s = Script::new(2, 4);
    grant(&mut s, TELLER, 100);
    assert!(matches!(deposit(&mut s, TELLER), Record::Transferred { .. }));
    assert!(is_repeat(deposit(&mut s, TELLER)));
    by_owner(&mut s, Action::RevokeKey { key: account(TELLER) });
    grant(&mut s, NEXT_TELLER, 100);
    let retry = deposit(&mut s, NEXT_TELLER);
    assert!(!matches!(retry, Record::Transferred { .. }), "it paid twice");
    assert!(is_repeat(retry));
    s.finish();
}

#[test]
fn the_owner_and_its_keys_share_the_id_even_past_their_limits() {
    for first in [OWNER, TELLER] {
        let mut s = Script::new(2, 4);
        grant(&mut s, TELLER, 100);
        grant(&mut s, NEXT_TELLER, 1);
        deposit(&mut s, first);
        for key in [OWNER, TELLER, NEXT_TELLER] {
            assert!(is_repeat(deposit(&mut s, key)));
            assert!(matches!(named(&mut s, key, pay(1)), Record::Duplicate(it) if !it.same));
        }
        s.finish();
        assert_eq!(s.holds(OWNER, QUOTE), (-100, 0));
    }
}

#[test]
fn a_key_that_may_not_transfer_cannot_take_or_bar_the_id_and_a_stranger_cannot_read_it() {
    let mut s = Script::new(2, 4);
    let (trader, stranger) = (NEXT_TELLER, PAYEE);
    grant(&mut s, TELLER, 100);
    grant(&mut s, trader, 0);
    let held = new_try(&mut s, TELLER, pay(100));
    assert!(is_forbidden(deposit(&mut s, trader)) && is_untold(deposit(&mut s, stranger)));
    let id = s.submit(TELLER, &held);
    assert!(matches!(s.answer(id), Record::Transferred { .. }));
    assert!(is_repeat(deposit(&mut s, trader)) && is_untold(deposit(&mut s, stranger)));
    let order = Action::Place(Order::new(buy(1, 1), Gtc));
    assert!(matches!(named(&mut s, trader, order), Record::Completed(it) if it.resting == 1));
    assert!(is_repeat(deposit(&mut s, OWNER)));
    s.finish();
}

#[test]
fn a_revoked_key_is_still_told_what_it_paid_itself() {
    let mut s = Script::new(2, 4);
    [TELLER, NEXT_TELLER].into_iter().for_each(|key| grant(&mut s, key, 100));
    deposit(&mut s, TELLER);
    for key in [TELLER, NEXT_TELLER] {
        by_owner(&mut s, Action::RevokeKey { key: account(key) });
    }
    assert!(is_repeat(deposit(&mut s, TELLER)));
    assert!(is_untold(deposit(&mut s, NEXT_TELLER)));
    s.finish();
}

#[test]
fn a_key_whose_grant_has_expired_is_not_told_that_a_payment_was_refused() {
    let mut s = Script::new(2, 4);
    let rights = Rights { daily_limit: 100, expires_at: Some(s.now + 500), ..Rights::default() };
    by_owner(&mut s, Action::grant(account(TELLER), rights));
    by_owner(&mut s, Action::GrantViewingKey { key: account(NEXT_TELLER) });
    deposit(&mut s, OWNER);
    s.run_for(600);
    assert!(is_untold(deposit(&mut s, TELLER)));
    assert!(is_repeat(deposit(&mut s, NEXT_TELLER)));
    s.finish();
}

#[test]
fn a_refusal_bars_the_held_try_of_another_key() {
    let mut s = Script::new(2, 4);
    grant(&mut s, TELLER, 100);
    grant(&mut s, NEXT_TELLER, 1);
    let held = new_try(&mut s, TELLER, pay(100));
    let retry = deposit(&mut s, NEXT_TELLER);
    assert!(matches!(retry, Record::Refused { reason: Reason::OverDailyLimit, .. }));
    let id = s.submit(TELLER, &held);
    assert_eq!(s.outcome(id), Err(Reason::RefusedMeanwhile));
    s.finish();
}

#[test]
fn a_refusal_for_want_of_the_right_bars_that_keys_held_try() {
    let mut s = Script::new(2, 4);
    grant(&mut s, TELLER, 0);
    let held = new_try(&mut s, TELLER, pay(100));
    assert!(is_forbidden(deposit(&mut s, TELLER)));
    grant(&mut s, TELLER, 100);
    let id = s.submit(TELLER, &held);
    assert_eq!(s.outcome(id), Err(Reason::RefusedMeanwhile));
    s.finish();
}

#[test]
fn a_transfer_that_waits_for_funds_keeps_its_id_from_its_keys_cancel() {
    let mut s = Script::delaying((2, 4), 200);
    grant(&mut s, TELLER, 100);
    grant(&mut s, NEXT_TELLER, 100);
    let bid = s.rest(OWNER, buy(1, FUNDS - 50));
    s.cancel(OWNER, bid);
    let request = new_try(&mut s, TELLER, pay(100));
    let first = s.submit(TELLER, &request);
    s.run_for(10);
    let [own, others] = [TELLER, NEXT_TELLER].map(|key| named(&mut s, key, Action::bar(first)));
    assert!(!s.answers.contains_key(&first));
    assert!(matches!(s.answer(first), Record::Transferred { .. }));
    for key in [TELLER, NEXT_TELLER] {
        assert!(is_repeat(deposit(&mut s, key)), "a retry was called another action");
    }
    assert!(matches!(own, Record::Duplicate(it) if it.first == first && !it.same));
    assert!(matches!(others, Record::NothingToCancel { .. }));
    s.finish();
}

fn deposit_as(s: &mut Script, text: &str) -> Record {
    let extras = vec![(0, Extra::ClientId(text.parse().unwrap()))];
    let request = Request { extras, ..s.request(OWNER, QUOTE, vec![pay(100)]) };
    let id = s.submit(OWNER, &request);
    s.answer(id)
}

#[test]
fn an_id_with_its_files_line_ending_or_mark_does_not_pay_again() {
    let mut s = Script::new(2, 4);
    deposit_as(&mut s, "sepa 4711");
    for text in [
        "sepa 4711\r",
        "sepa 4711\n",
        "\u{feff}sepa 4711",
        " sepa 4711",
        "sepa 4711\u{a0}",
        "sepa 4711\u{fe0f}",
        "sepa 4711\u{e0001}",
    ] {
        let answer = deposit_as(&mut s, text);
        assert!(matches!(answer, Record::Refused { reason: Reason::HiddenCharacter, .. }));
    }
    s.finish();
    assert_eq!(s.holds(PAYEE, QUOTE), (100, 0));
}

#[test]
fn an_id_that_only_looks_different_does_not_pay_again() {
    let mut s = Script::new(2, 4);
    for text in ["sepa 4711", "Müller 1", "счёт 1"] {
        assert!(matches!(deposit_as(&mut s, text), Record::Transferred { .. }));
    }
    for text in ["sepa\u{a0}4711", "sepa  4711", "Mu\u{308}ller 1", "Müller\u{202f}1", "счёт 1"]
    {
        assert!(is_repeat(deposit_as(&mut s, text)), "{text}");
    }
    // These may be other ids, so they are not said to have been paid either.
    for text in ["\u{41c}üller 1", "Müller \u{ff11}", "cчёт 1", "s\u{435}pa 4711"] {
        match deposit_as(&mut s, text) {
            Record::Duplicate(used) => assert!(!used.same, "{text}"),
            other => assert!(is_hidden(other), "{text}"),
        }
    }
    s.finish();
    assert_eq!(s.holds(PAYEE, QUOTE), (300, 0));
}

fn is_hidden(answer: Record) -> bool {
    matches!(answer, Record::Refused { reason: Reason::HiddenCharacter, .. })
}

/// A ledger that has been upgraded from one which paid under the very bytes of `text`.
fn paid_by_an_earlier_format(text: &str) -> Script {
    let mut s = Script::new(2, 4);
    deposit_as(&mut s, "x");
    let hash = Digest::of(&[&account(OWNER).0[..], text.as_bytes()].concat());
    s.groups[QUOTE.index()].import(|row| match row {
        Row::EndedId { action, term, answer, at, .. } => {
            Row::EndedId { name: *hash.0.first_chunk().unwrap(), action, term, answer, at }
        }
        other => other,
    });
    s
}

#[test]
fn such_an_id_that_paid_before_an_upgrade_keeps_its_answer() {
    for text in ["sepa\r", "sepa\u{a0}1", "Müller 1", "счёт 1", "\u{410}-1"] {
        assert!(is_repeat(deposit_as(&mut paid_by_an_earlier_format(text), text)), "{text}");
    }
}

#[test]
fn its_clean_form_does_not_pay_again_nor_the_other_way_round() {
    for (old, new) in [
        ("sepa 1\r", "sepa 1"),
        ("\u{feff}sepa 1", "sepa 1"),
        ("sepa 1\u{a0}2", "sepa 1 2"),
        ("sepa\u{2013}1", "sepa-1"),
        ("sepa 1", "sepa\u{a0}1"),
        ("Mu\u{308}ller 1", "Müller 1"),
        ("Müller 1", "Mu\u{308}ller 1"),
    ] {
        assert!(is_repeat(deposit_as(&mut paid_by_an_earlier_format(old), new)), "{old:?}");
    }
}

#[test]
fn a_transfer_like_one_of_format_6_is_paid_only_if_it_is_dated_later() {
    let mut s = paid_by_an_earlier_format("s\u{435}pa 1");
    s.groups[QUOTE.index()].import(|row| match row {
        Row::OrdersApart => Row::IdLimits { known_from: None, cut_short_at: None },
        other => other,
    });
    for _next_upgrade in 0..2 {
        let answer = deposit_as(&mut s, "sepa 1");
        assert!(
            matches!(answer, Record::Refused { reason: Reason::RetryTooOld, .. }),
            "paid again"
        );
        s.groups[QUOTE.index()].import(|row| row);
    }
    s.run_for(20_000);
    let name = |text: &str| (0, Extra::ClientId(text.parse().unwrap()));
    let now = s.now;
    let dated = vec![name("sepa 2"), (0, Extra::FirstTried(now))];
    for (amount, extras) in [(100, dated), (101, vec![name("sepa 3")])] {
        let request = Request { extras, ..s.request(OWNER, QUOTE, vec![pay(amount)]) };
        let id = s.submit(OWNER, &request);
        assert!(matches!(s.answer(id), Record::Transferred { .. }));
    }
}

/// Format 7's rows do not show which of their ids came from an earlier format.
#[test]
#[should_panic(expected = "paid again")]
fn known_issue_the_clean_form_of_an_old_id_in_a_rare_disguise_pays_again() {
    let pays = |old| {
        let answer = deposit_as(&mut paid_by_an_earlier_format(old), "sepa 1");
        matches!(answer, Record::Transferred { .. })
    };
    assert!(!pays("sepa\u{a0}1"));
    assert!(!pays("s\u{435}pa 1"), "paid again");
}
