//! K9: a request whose signer has no grant is a stranger's, whichever owner it names.

use crate::script::*;
use harbourline_types::*;

const OWNER: u64 = 0;
const NO_FUNDS: u64 = 41;
const STRANGER: u64 = 40;
const VIEWER: u64 = 42;
const REVOKED: u64 = 43;
const GRANTED: u64 = 44;

/// Whether history keeps a request that `signer` makes for `owner`, and whether the owner's statement names it.
fn is_kept(owner: u64, signer: u64) -> (bool, bool) {
    let mut s = Script::new(2, 2);
    for action in [
        Action::GrantViewingKey { key: account(VIEWER) },
        Action::GrantKey { key: account(GRANTED) },
        Action::GrantKey { key: account(REVOKED) },
        Action::RevokeKey { key: account(REVOKED) },
    ] {
        let id = s.act(OWNER, QUOTE, action);
        assert_eq!(s.outcome(id), Ok(0));
    }
    let pay = |amount| Action::Transfer { to: account(1), amount };
    let order = Action::Place(Order::new(buy(1, 2 * FUNDS), TimeInForce::Gtc));
    let actions = vec![order, pay(1), Action::GrantKey { key: account(STRANGER) }];
    let mut request = Request { signer: Some(account(signer)), ..s.request(owner, QUOTE, actions) };
    request.extras = [0, 1].map(|at| (at, Extra::ClientId(u64::from(at).into()))).into();
    // The owner's own payment gives its account a change in the same commit.
    s.act(OWNER, QUOTE, pay(1));
    let id = s.submit(signer, &request);
    assert!(s.outcome(id).is_err());
    s.finish();

    let is_it = |record: &Record| record.request().is_some_and(|it| it.request == request);
    let (mut lasts, mut is_named) = (false, false);
    for commit in &s.groups[QUOTE.index()].history {
        let whole = commit.clone().into_whole();
        let records = Vec::from_iter(whole.decoded().map(|(_, record)| record));
        let Some(at) = records.iter().position(is_it).map(|at| at as u32) else { continue };
        lasts |= !records.iter().any(|it| matches!(it, Record::Passing(it) if it.contains(at)));
        is_named |=
            records.iter().any(|it| matches!(it, Record::Account(it) if it.requests.contains(&at)));
    }
    (lasts, is_named)
}

#[test]
fn a_request_with_no_grant_is_in_neither_history_nor_the_statement_of_the_owner_that_it_names() {
    assert_eq!(is_kept(OWNER, GRANTED), (true, true));
    assert_eq!(is_kept(NO_FUNDS, STRANGER), (false, false));
    for signer in [STRANGER, VIEWER, REVOKED] {
        assert_eq!(is_kept(OWNER, signer), (false, false), "signed by {signer}");
    }
}
