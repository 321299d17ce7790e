//! A signer's clock, or another group's, may be minutes wrong.

use crate::client_ids::wait;
use crate::script::*;
use harbourline_types::*;

const FAST_MS: Millis = 1_000_000;

/// A request by a signer whose clock is fast.
fn ahead(s: &mut Script, action: Action) -> Request {
    let request = s.request(0, BASE, vec![action]);
    let stamp = request.stamp.map(|it| Stamp { time: it.time + FAST_MS, ..it });
    Request { admit_by: request.admit_by + FAST_MS, stamp, ..request }
}

/// Waits until such a request can be admitted, with commits enough to forget all that has lapsed.
fn catch_up(s: &mut Script) {
    wait(s, FAST_MS);
    (0..5).for_each(|_| _ = s.read(BASE, Query::Health));
}

#[test]
fn a_stop_ends_an_order_whose_signer_had_a_fast_clock() {
    let all = Action::CancelAll { market: None };
    let elsewhere = Action::CancelAll { market: Some(MarketId(1)) };
    let switch = Action::CancelAllAfter { after_ms: Some(0) };
    // Each stop has its session. The last comes only when the order is about to be admitted.
    for (stops, last) in [
        (vec![(1, &all)], None),
        (vec![(2, &all)], None),
        (vec![(1, &switch)], None),
        (vec![(2, &all), (3, &elsewhere)], None),
        (vec![(2, &all)], Some(&elsewhere)),
    ] {
        let outcomes = before_and_now(|rules| {
            let mut s = Script::under(rules, (3, 1), 0);
            let quote = Action::Place(Order::new(sell(9, 1), Gtc));
            let held = ahead(&mut s, quote.clone());
            let stop = |s: &mut Script, (session, stop): (u32, &Action)| {
                s.session = Some(session);
                let stop = s.act(0, BASE, stop.clone());
                s.answer(stop);
            };
            stops.iter().for_each(|it| stop(&mut s, *it));
            catch_up(&mut s);
            last.into_iter().for_each(|it| stop(&mut s, (3, it)));
            s.session = Some(1);
            let orders = [s.submit(0, &held), s.act(0, BASE, quote)];
            s.finish();
            orders.map(|order| s.outcome(order))
        });
        assert_eq!(outcomes, [[Ok(0); 2], [Err(Reason::Stopped), Ok(0)]], "{stops:?}");
    }
}

#[test]
fn a_revocation_bars_a_grant_of_that_key_whose_signer_had_a_fast_clock() {
    let outcomes = before_and_now(|rules| {
        let mut s = Script::under(rules, (2, 3), 0);
        let [revoked, other] =
            [1, 2].map(|key| ahead(&mut s, Action::GrantKey { key: account(key) }));
        s.act(0, BASE, Action::RevokeKey { key: account(1) });
        catch_up(&mut s);
        let held = [revoked, other].map(|grant| s.submit(0, &grant));
        let outcomes = held.map(|grant| s.outcome(grant));
        let fresh = s.act(0, BASE, Action::GrantKey { key: account(1) });
        assert_eq!(s.outcome(fresh), Ok(0));
        s.finish();
        outcomes
    });
    assert_eq!(outcomes, [[Ok(0); 2], [Err(Reason::Superseded), Ok(0)]]);
}

#[test]
fn an_offer_that_crosses_a_known_price_is_the_newer_whichever_clock_is_ahead() {
    for (first, second) in [(sell(100, 1), buy(120, 1)), (buy(120, 1), sell(100, 1))] {
        let prices = before_and_now(|rules| {
            let mut s = Script::under(rules, (2, 2), 0);
            let (fast, slow) = (s.payer(&first), s.payer(&second));
            s.groups[fast.index()].ahead = 8_000;
            s.rest(0, first);
            s.cut.insert(slow);
            s.rest(1, Limit { price: if slow == BASE { 900 } else { 1 }, ..second });
            s.run_for(3_000);
            s.rest(1, second);
            s.finish();
            s.settled(BASE)[0].price
        });
        assert_eq!(prices, [second.price, first.price]);
    }
}

#[test]
fn a_sweep_fills_though_a_group_that_pays_is_minutes_ahead_of_its_home() {
    for (ahead, now) in [(300_000, Ok(2)), (700_000, Err(Reason::TooLate))] {
        let outcomes = before_and_now(|rules| {
            let mut s = Script::under(rules, (3, 2), 0);
            s.rest(0, sell(100, 1));
            s.rest(0, on(1, buy(100, 1)));
            s.groups[BASE.index()].ahead = ahead;
            let sweep = s.sweep(1, &[(buy(100, 1), &[]), (on(1, sell(100, 1)), &[])]);
            s.finish();
            s.outcome(sweep)
        });
        assert_eq!(outcomes, [Err(Reason::TooLate), now]);
    }
}

#[test]
#[should_panic(expected = "outlived the stop")]
fn known_issue_a_stop_by_an_account_with_no_funds_is_forgotten() {
    let mut s = Script::new(2, 2);
    s.act(0, BASE, Action::Transfer { to: account(1), amount: FUNDS });
    let held = ahead(&mut s, Action::Place(Order::new(sell(9, 1), Gtc)));
    s.act(0, BASE, Action::CancelAll { market: None });
    catch_up(&mut s);
    s.act(1, BASE, Action::Transfer { to: account(0), amount: FUNDS });
    let order = s.submit(0, &held);
    assert_ne!(s.outcome(order), Ok(0), "the order from a fast clock outlived the stop");
}
