//! A signer's clock, or another group's, may be minutes wrong.

use crate::client_ids::wait;
use crate::script::*;
use harbourline_types::*;

const FAST_MS: Millis = 1_000_000;

/// A request by a signer whose clock is fast, and that has just read the group.
fn ahead(s: &mut Script, action: Action) -> Request {
    s.read(BASE, Query::Health);
    let request = s.request(0, BASE, vec![action]);
    let stamp = request.stamp.map(|it| Stamp { time: it.time + FAST_MS, ..it });
    Request { admit_by: request.admit_by + FAST_MS, stamp, ..request }
}

/// Waits until such a request can be admitted, with commits enough to forget all that has lapsed.
fn catch_up(s: &mut Script) {
    wait(s, FAST_MS);
    (0..5).for_each(|_| _ = s.read(BASE, Query::Health));
}

fn quote() -> Action {
    Action::Place(Order::new(sell(9, 1), Gtc))
}

#[test]
fn a_request_from_a_fast_clock_that_cites_a_height_outlives_no_stop_or_revocation() {
    let (key, stop) = (account(1), |market| Action::CancelAll { market });
    let cases = [
        (quote(), stop(None), Reason::Stopped),
        (quote(), stop(Some(MarketId(0))), Reason::Stopped),
        (quote(), Action::CancelAllAfter { after_ms: Some(100) }, Reason::Stopped),
        (Action::GrantKey { key }, Action::RevokeKey { key }, Reason::Superseded),
    ];
    for (action, safeguard, reason) in cases {
        for is_followed in [false, true] {
            let mut s = Script::new(3, 3);
            let held = ahead(&mut s, action.clone());
            s.session = Some(2);
            s.act(0, BASE, safeguard.clone());
            catch_up(&mut s);
            if is_followed {
                s.act(0, BASE, Action::RevokeKey { key: account(2) });
                s.act(0, BASE, stop(Some(MarketId(1))));
                s.run_for(20);
            }
            let (late, anew) = (s.submit(0, &held), s.act(0, BASE, action.clone()));
            s.finish();
            let outcome = [late, anew].map(|id| s.outcome(id));
            assert_eq!(outcome, [Err(reason), Ok(0)], "{safeguard:?}");
        }
    }
}

#[test]
fn an_old_stop_bars_no_order_in_another_market_and_a_new_revocation_no_grant_of_another_key() {
    let mut s = Script::new(3, 3);
    let held = ahead(&mut s, quote());
    s.act(0, BASE, Action::CancelAll { market: Some(MarketId(1)) });
    s.act(0, BASE, Action::RevokeKey { key: account(1) });
    catch_up(&mut s);
    let grant = s.request(0, BASE, vec![Action::GrantKey { key: account(1) }]);
    s.act(0, BASE, Action::RevokeKey { key: account(2) });
    s.run_for(20);
    let ids = [held, grant].map(|request| s.submit(0, &request));
    assert_eq!(ids.map(|id| s.outcome(id)), [Ok(0); 2]);
    s.finish();
}

#[test]
#[should_panic(expected = "outlived the stop")]
fn known_issue_an_order_from_a_fast_clock_outlives_a_stop() {
    let mut s = Script::new(2, 1);
    let held = Request {
        seen: Seen::default(),
        ..ahead(&mut s, Action::Place(Order::new(sell(9, 1), Gtc)))
    };
    s.act(0, BASE, Action::CancelAll { market: None });
    catch_up(&mut s);
    let order = s.submit(0, &held);
    assert_ne!(s.outcome(order), Ok(0), "the order outlived the stop");
}

#[test]
#[should_panic(expected = "outlived the revocation")]
fn known_issue_a_grant_from_a_fast_clock_outlives_a_revocation() {
    let mut s = Script::new(2, 2);
    let held =
        Request { seen: Seen::default(), ..ahead(&mut s, Action::GrantKey { key: account(1) }) };
    s.act(0, BASE, Action::RevokeKey { key: account(1) });
    catch_up(&mut s);
    let grant = s.submit(0, &held);
    assert_ne!(s.outcome(grant), Ok(0), "the grant outlived the revocation");
}

#[test]
fn an_old_stop_or_revocation_bars_no_signer_that_cites_nothing() {
    let mut s = Script::new(2, 2);
    s.session = Some(1);
    s.act(0, BASE, Action::CancelAll { market: None });
    s.act(0, BASE, Action::RevokeKey { key: account(1) });
    catch_up(&mut s);
    s.session = Some(2);
    for action in [Action::Place(Order::new(sell(9, 1), Gtc)), Action::GrantKey { key: account(1) }]
    {
        let offline = Request { seen: Seen::default(), ..s.request(0, BASE, vec![action]) };
        let id = s.submit(0, &offline);
        assert_eq!(s.outcome(id), Ok(0));
    }
}

#[test]
fn an_offer_that_crosses_a_known_price_is_the_newer_whichever_clock_is_ahead() {
    for (first, second) in [(sell(100, 1), buy(120, 1)), (buy(120, 1), sell(100, 1))] {
        let mut s = Script::new(2, 2);
        let (fast, slow) = (s.payer(&first), s.payer(&second));
        s.groups[fast.index()].ahead = 8_000;
        s.rest(0, first);
        s.cut.insert(slow);
        s.rest(1, Limit { price: if slow == BASE { 900 } else { 1 }, ..second });
        s.run_for(3_000);
        s.rest(1, second);
        s.finish();
        let prices = s.settled(BASE)[0].price;
        assert_eq!(prices, first.price);
    }
}

#[test]
fn a_sweep_fills_though_a_group_that_pays_is_minutes_ahead_of_its_home() {
    for (ahead, now) in [(300_000, Ok(2)), (700_000, Err(Reason::TooLate))] {
        let mut s = Script::new(3, 2);
        s.rest(0, sell(100, 1));
        s.rest(0, on(1, buy(100, 1)));
        s.groups[BASE.index()].ahead = ahead;
        let sweep = s.sweep(1, &[(buy(100, 1), &[]), (on(1, sell(100, 1)), &[])]);
        s.finish();
        let outcome = s.outcome(sweep);
        assert_eq!(outcome, now);
    }
}

#[test]
fn an_offer_is_newer_than_one_that_a_sweep_held_whichever_clock_is_ahead() {
    let mut s = Script::new(3, 3);
    s.groups[BASE.index()].ahead = 8_000;
    s.rest(0, sell(100, 1));
    s.cut.insert(GroupId(2));
    let sweep = s.sweep(2, &[(buy(100, 1), &[]), (on(2, sell(100, 1)), &[])]);
    s.run_for(500);
    s.rest(1, buy(120, 1));
    s.act(2, QUOTE, Action::CancelAll { market: None });
    assert!(s.outcome(sweep).is_err());
    s.finish();
    assert_eq!(s.settled(BASE)[0].price, 100);
}
