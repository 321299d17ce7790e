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

/// The bytes of the requests that history keeps for good.
pub fn lasting_bytes(s: &Script) -> usize {
    let mut bytes = 0;
    for commit in &s.groups[QUOTE.index()].history {
        let records = Vec::from_iter(commit.clone().into_whole().decoded().map(|(_, it)| it));
        let passes =
            |at| records.iter().any(|it| matches!(it, Record::Passing(it) if it.contains(at)));
        let requests =
            (0..).zip(&records).filter(|(at, it)| it.request().is_some() && !passes(*at));
        bytes += requests.map(|(_, it)| codec::size(it)).sum::<usize>();
    }
    bytes
}

#[test]
fn new_keys_share_one_allowance_of_history_and_can_still_revoke_once_it_is_spent() {
    let key = account(GRANTED);
    let switch = Action::CancelAllAfter { after_ms: Some(600_000) };
    let [grant, revoke] = [Action::GrantKey { key }, Action::RevokeKey { key }];
    let mut s = Script::new(2, 2);
    let act = |s: &mut Script, owner, action: &Action| {
        let id = s.act(owner, QUOTE, action.clone());
        s.outcome(id)
    };
    let pad = |s: &mut Script, owner, action: &Action| {
        let mut actions = vec![Action::Place(Order::new(buy(1, 1), TimeInForce::Gtc)); 250];
        (actions[0], actions[1]) = (action.clone(), Action::CancelAll { market: None });
        let request = s.request(owner, QUOTE, actions);
        let id = s.submit(owner, &request);
        s.outcome(id)
    };
    assert_eq!([&switch, &grant].map(|it| act(&mut s, NO_FUNDS, it)), [Ok(0); 2]);
    let taken = (100..200).take_while(|owner| pad(&mut s, *owner, &switch).is_ok()).count();
    assert!((10..100).contains(&taken), "{taken} were kept");

    let before = lasting_bytes(&s);
    for owner in 200..260 {
        let own = Action::RevokeKey { key: account(owner) };
        _ = pad(&mut s, owner, [&switch, &grant, &own][owner as usize % 3]);
        assert_eq!(act(&mut s, owner, &own), Ok(0));
    }
    assert_eq!(lasting_bytes(&s), before);

    assert_eq!(pad(&mut s, NO_FUNDS, &revoke), Err(Reason::BondNeeded));
    assert_eq!(act(&mut s, NO_FUNDS, &switch), Ok(0));
    let request = s.request(NO_FUNDS, QUOTE, vec![revoke, Action::CancelAll { market: None }]);
    let revoked = s.submit(NO_FUNDS, &request);
    assert!(matches!(s.answer(revoked), Record::Acknowledged { closed: 1, .. }));
    assert_eq!([&switch, &grant].map(|it| act(&mut s, OWNER, it)), [Ok(0); 2]);
    s.run_for(120_000);
    assert_eq!(act(&mut s, STRANGER, &grant), Ok(0));
    s.finish();
}

/// The bytes of `QUOTE`'s history that a retention counts, once all that passes has gone.
pub fn counted_bytes(s: &Script) -> i64 {
    let history = s.groups[QUOTE.index()].history.iter();
    let thinned = history.map(|it| Thinned::new(codec::encode(it).into(), Millis::MAX));
    thinned.map(|it| it.commit.len() as i64 - it.unpaid as i64).sum()
}

#[test]
fn orders_with_no_funds_that_wait_use_half_the_allowance_and_none_of_a_retention() {
    let mut s = Script::new(2, 2);
    s.rest(1, sell(10, 100));
    // Each comes while a fill is open that may pay anyone.
    let mut beside_fills = || {
        let before = (lasting_bytes(&s), counted_bytes(&s));
        for _ in 0..45 {
            s.cut.insert(BASE);
            let taker = s.place(OWNER, buy(10, 1), TimeInForce::Ioc);
            s.run_for(10);
            let orders = vec![Action::Place(Order::new(buy(1, 1), TimeInForce::Gtc)); 250];
            let request = s.request(NO_FUNDS, QUOTE, orders);
            let id = s.submit(NO_FUNDS, &request);
            s.run_for(10);
            s.cut.clear();
            assert_eq!(s.outcome(taker), Ok(1));
            assert!(s.outcome(id).is_err());
        }
        (lasting_bytes(&s) - before.0, counted_bytes(&s) - before.1)
    };
    let (first, second) = (beside_fills(), beside_fills());
    assert!(second.0 < first.0 / 4, "{first:?}, and then {second:?}");
    assert!(first.1 < second.1, "{first:?} count for more than the trades: {second:?}");
    let grant = s.act(STRANGER, QUOTE, Action::GrantKey { key: account(GRANTED) });
    assert_eq!(s.outcome(grant), Ok(0));
    s.finish();
}

#[test]
fn a_spent_allowance_keeps_nobody_from_spending_what_a_certificate_gives() {
    for (offer, order, paid_in) in
        [(sell(10, 1), buy(10, 1), BASE), (buy(10, 1), sell(10, 1), QUOTE)]
    {
        let mut s = Script::new(2, 2);
        let pay = |amount| Action::Transfer { to: account(1), amount };
        let emptying = s.act(OWNER, paid_in, pay(FUNDS));
        assert_eq!(s.outcome(emptying), Ok(0));
        let is_refused = |stranger| {
            let mut actions = vec![Action::Cancel { order: emptying }; 250];
            actions[0] = Action::GrantKey { key: account(GRANTED) };
            let request = s.request(stranger, paid_in, actions);
            let grant = s.submit(stranger, &request);
            s.outcome(grant) == Err(Reason::BondNeeded)
        };
        assert!((1_000..1_200).any(is_refused));
        s.rest(1, offer);
        let taker = s.place(OWNER, order, TimeInForce::Ioc);
        s.run_for(12);
        s.cut.insert(paid_in);
        assert_eq!((s.outcome(taker), s.holds(OWNER, paid_in)), (Ok(1), (-(FUNDS as i64), 0)));
        let spending = s.act(OWNER, paid_in, pay(1));
        s.run_for(20);
        assert!(!s.answers.contains_key(&spending));
        s.cut.clear();
        assert_eq!(s.outcome(spending), Ok(0));
        s.finish();
    }
}
