//! Trading keys, the dead man's switch and each account's chain of changes.

use crate::harness::Conditions;
use crate::script::*;
use harbourline_market::bounds;
use harbourline_types::*;

/// Trader 1 signs for trader 0.
fn as_agent(s: &mut Script, action: Action) -> Result<Lots, Reason> {
    let request = Request { signer: Some(account(1)), ..s.request(0, BASE, vec![action]) };
    let id = s.submit(1, &request);
    s.outcome(id)
}

fn as_owner(s: &mut Script, action: Action) -> Result<Lots, Reason> {
    let id = s.act(0, BASE, action);
    s.outcome(id)
}

fn quote() -> Action {
    Action::Place(Order::new(sell(9, 1), Gtc))
}

#[test]
fn a_trading_key_trades_until_it_is_revoked_and_never_transfers() {
    let mut s = Script::new(2, 3);
    let key = account(1);
    assert_eq!(as_agent(&mut s, quote()), Err(Reason::NotAuthorised));
    assert_eq!(as_owner(&mut s, Action::GrantKey { key }), Ok(0));
    assert_eq!(as_agent(&mut s, quote()), Ok(0));
    for forbidden in [
        Action::Transfer { to: key, amount: 1 },
        Action::GrantKey { key: account(2) },
        Action::RevokeKey { key },
    ] {
        assert_eq!(as_agent(&mut s, forbidden), Err(Reason::NotAuthorised));
    }
    assert_eq!(as_owner(&mut s, Action::RevokeKey { key }), Ok(0));
    // By now the grant has been replayed too.
    s.run_for(1_100);
    assert_eq!(as_agent(&mut s, quote()), Err(Reason::NotAuthorised));
    s.finish();
    assert_eq!(s.holds(0, BASE), (-10, 10));
}

#[test]
fn a_viewing_key_signs_nothing_until_it_is_promoted_and_a_withheld_grant_stays_revoked() {
    let (mut s, key) = (Script::new(2, 3), account(1));
    let view = Action::GrantViewingKey { key };
    let listed = |s: &mut Script| {
        [Query::Keys, Query::ViewingKeys]
            .map(|query| s.read(BASE, query(account(0))) == Reading::Keys(vec![key]))
    };
    assert_eq!(as_owner(&mut s, view.clone()), Ok(0));
    assert_eq!(listed(&mut s), [false, true]);
    for forbidden in [quote(), Action::CancelAll { market: None }, Action::GrantKey { key }] {
        assert_eq!(as_agent(&mut s, forbidden), Err(Reason::NotAuthorised));
    }
    assert_eq!(as_owner(&mut s, Action::GrantKey { key }), Ok(0));
    assert_eq!(as_owner(&mut s, view.clone()), Err(Reason::KeyMayTrade));
    assert_eq!((listed(&mut s), as_agent(&mut s, quote())), ([true, false], Ok(0)));
    let for_another = Action::GrantViewingKey { key: account(2) };
    assert_eq!(as_agent(&mut s, for_another), Err(Reason::NotAuthorised));

    assert_eq!(as_owner(&mut s, Action::RevokeKey { key }), Ok(0));
    assert_eq!(as_owner(&mut s, view.clone()), Ok(0));
    let withheld = s.request(0, BASE, vec![view]);
    assert_eq!(as_owner(&mut s, Action::RevokeKey { key }), Ok(0));
    let id = s.submit(0, &withheld);
    assert_eq!((s.outcome(id), listed(&mut s)), (Err(Reason::Superseded), [false, false]));
    s.finish();
}

#[test]
fn a_withheld_grant_or_switch_does_not_undo_a_later_request() {
    let mut s = Script::new(2, 2);
    let key = account(1);
    let old = vec![Action::GrantKey { key }, Action::CancelAllAfter { after_ms: Some(1) }];
    let withheld = s.request(0, BASE, old);
    s.run_for(1);
    assert_eq!(as_owner(&mut s, Action::RevokeKey { key }), Ok(0));
    assert_eq!(as_owner(&mut s, Action::CancelAllAfter { after_ms: None }), Ok(0));
    s.submit(0, &withheld);
    for (id, _) in withheld.identified() {
        assert_eq!(s.outcome(id), Err(Reason::Superseded));
    }
    assert_eq!(as_owner(&mut s, Action::GrantKey { key }), Ok(0));
}

#[test]
fn an_account_has_a_bounded_number_of_keys() {
    let mut s = Script::new(2, 1);
    let mut grant = |key| as_owner(&mut s, Action::GrantKey { key: account(key) });
    assert!((1..=bounds::MAX_KEYS as u64).all(|key| grant(key).is_ok()));
    assert_eq!(grant(99), Err(Reason::TooManyOpen));
}

#[test]
fn the_switch_fires_only_when_it_is_not_set_again() {
    let mut s = Script::new(2, 1);
    let order = s.rest(0, sell(9, 1));
    for _ in 0..3 {
        assert_eq!(as_owner(&mut s, Action::CancelAllAfter { after_ms: Some(500) }), Ok(0));
        s.run_for(400);
    }
    assert_eq!(s.closed(order), None);
    // It fires on time, and its book ends the offer after one exchange with the other group (D13).
    s.run_for(101 + 10);
    assert_eq!(s.closed(order), Some((CloseCause::DeadMansSwitch, 0, 1)));
    s.rest(0, sell(9, 1));
    s.finish();
    assert_eq!(s.holds(0, BASE), (-10, 10));
}

#[test]
fn a_switch_that_has_fired_closes_all_earlier_orders_though_it_is_set_again() {
    let mut s = Script::with(2, 1, Conditions::CALM, 1);
    s.flood(0, Order::new(sell(9, 1), Gtc), 5_000);
    s.act(0, BASE, Action::CancelAllAfter { after_ms: Some(0) });
    s.run_for(2);
    assert_eq!(as_owner(&mut s, Action::CancelAllAfter { after_ms: None }), Ok(0));
    s.run_for(10);
    assert!((1..5_000).contains(&s.groups[0].exchange.counts().open_orders));
    s.rest(0, sell(9, 1));
    s.finish();
    assert_eq!(s.holds(0, BASE), (-10, 10));
}

#[test]
fn an_accounts_changes_chain_through_all_that_concerns_it() {
    let mut s = Script::new(2, 2);
    let order = s.rest(0, sell(9, 5));
    s.rest(1, buy(9, 2));
    s.cancel(0, order);
    s.act(1, BASE, Action::Transfer { to: account(0), amount: 3 });
    s.finish();
    let (mut links, mut height, mut pending) = (0, 0, 0);
    for (at, record) in s.groups[0].records.iter().filter(|(_, r)| r.concerns(&account(0))) {
        let Record::Account(change) = record else {
            pending += 1;
            continue;
        };
        links += 1;
        assert_eq!((change.sequence, change.previous, change.records), (links, height, pending));
        (height, pending) = (at.height, 0);
    }
    let balance = Balance { free: FUNDS - 17, escrowed: 0, sequence: 4, height };
    let query = Query::Balances(vec![account(0), account(7)]);
    assert_eq!(s.read(BASE, query), Reading::Balances(vec![balance, Balance::default()]));
}
