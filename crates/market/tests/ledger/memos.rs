//! O16: a transfer's memo reaches its payee, or the transfer does not run.

use crate::script::*;
use harbourline_types::*;

fn pay(s: &mut Script, name: Option<u64>, memo: &str) -> Record {
    let mut request = s.request(0, BASE, vec![Action::Transfer { to: account(1), amount: 1 }]);
    request.extras.extend(name.map(|name| (0, Extra::ClientId(name.into()))));
    request.extras.push((0, Extra::Memo(memo.parse().unwrap())));
    let id = s.submit(0, &request);
    s.answer(id)
}

#[test]
fn the_payee_has_the_memo_and_a_retry_must_repeat_it() {
    let mut s = Script::new(2, 2);
    let paid = pay(&mut s, Some(1), "RF18");
    assert!(paid.concerns(&account(1)));
    assert_eq!(paid.memo().map(Memo::as_str), Some("RF18"));
    assert!(matches!(pay(&mut s, Some(1), "RF18"), Record::Duplicate(it) if it.same));
    assert!(matches!(pay(&mut s, Some(1), "RF19"), Record::Duplicate(it) if !it.same));
    s.finish();
}

#[test]
fn no_other_action_has_one() {
    let mut request = Script::new(2, 2).request(0, BASE, vec![Action::CancelAll { market: None }]);
    assert!(request.within_limits());
    request.extras.push((0, Extra::Memo("RF18".parse().unwrap())));
    assert!(!request.within_limits());
}

#[test]
fn one_that_changes_the_direction_of_writing_is_refused() {
    let mut s = Script::new(2, 2);
    for mark in ['\u{61c}', '\u{200e}', '\u{200f}'] {
        let answer = pay(&mut s, None, &format!("12{mark}-34"));
        assert!(matches!(answer, Record::Refused { reason: Reason::HiddenCharacter, .. }));
    }
    assert!(pay(&mut s, None, "חשבונית 12").memo().is_some());
    s.finish();
}
