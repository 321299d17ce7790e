//! O9: a transfer's client id should hold whichever of the account's keys signs.

use crate::script::*;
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

fn named(s: &mut Script, key: u64, action: Action) -> Record {
    let mut request = s.request(OWNER, QUOTE, vec![action]);
    request.signer = (key != OWNER).then(|| account(key));
    request.extras.push((0, Extra::ClientId("sepa-4711".parse().unwrap())));
    let id = s.submit(key, &request);
    s.answer(id)
}

fn deposit(s: &mut Script, key: u64) -> Record {
    named(s, key, Action::Transfer { to: account(PAYEE), amount: 100 })
}

fn is_repeat(answer: Record) -> bool {
    matches!(answer, Record::Duplicate(it) if it.same)
}

#[test]
#[should_panic(expected = "it paid twice")]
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
