//! Sound histories of rare shapes, which the audit must pass.

use crate::script::*;
use harbourline_types::*;

#[test]
fn a_key_is_granted_just_after_its_request_in_a_market_with_a_delay() {
    for way in 0..3 {
        let mut s = Script::delaying((2, 2), 200);
        let order = s.rest(0, sell(100, 1));
        let replacement = Order { replaces: Some(order), ..Order::new(sell(101, 1), Gtc) };
        let ways = [
            Action::Cancel { order },
            Action::CancelAll { market: None },
            Action::Place(replacement),
        ];
        let actions = vec![ways[way].clone(), Action::Place(Order::new(sell(102, 1), Gtc))];
        let early = Request { signer: Some(account(1)), ..s.request(0, BASE, actions) };
        s.submit(1, &early);
        s.run_for(100);
        s.act(0, BASE, Action::GrantKey { key: account(1) });
        s.finish();
        assert!(s.closed(order).is_none(), "{way}");
    }
}

#[test]
fn an_arriving_offers_fill_ends_before_a_long_stop_has_reached_it() {
    let mut s = Script::new(2, 2);
    s.conditions.restores = 0.02;
    s.rest(0, sell(100, 1));
    // More than one commit withdraws, so the stop meets the last of them late.
    s.flood(1, Order::new(buy(5, 1), Gtc), 70_000);
    let order = s.place(1, buy(100, 2), Gtc);
    s.run_for(8);
    s.act(1, QUOTE, Action::CancelAll { market: None });
    s.finish();
    let is_closing = |it: &Record| matches!(it, Record::Closing { .. });
    assert!(!s.records(QUOTE).any(is_closing));
    assert!(matches!(s.answer(order), Record::Completed(it) if (it.filled, it.resting) == (1, 1)));
    assert_eq!(s.closed(order), Some((CloseCause::CancelAll, 1, 1)));
}

/// The sweep's other group is away, so it lets go of the offer at its deadline.
#[test]
fn a_further_fill_leaves_an_offer_that_comes_back_to_the_older_order_that_crosses_it() {
    for start in (0..600).step_by(40) {
        let mut s = Script::new(3, 5);
        s.rest(0, buy(101, 1));
        s.flood(1, Order::new(buy(100, 1), Gtc), 6_000);
        s.run_for(200);
        s.cut.insert(GroupId(2));
        s.sweep(2, &[(sell(101, 1), &[]), (on(1, sell(1, 1)), &[])]);
        s.run_for(150);
        let older = s.place(3, sell(101, 1), Gtc);
        s.run_for(start);
        let later = s.place(4, sell(100, 6_000), Ioc);
        s.run_for(4_000);
        s.finish();
        let trade = s.settled(BASE).into_iter().find(|it| it.price == 101).unwrap();
        assert_eq!((trade.claimant.order, s.outcome(later)), (older, Ok(6_000)), "{start}");
    }
}

#[test]
fn history_has_the_arming_of_a_sessions_switch_and_not_its_renewals() {
    let mut s = Script::new(2, 1);
    for wait in [100, 6_000, 100, 100] {
        s.act(0, BASE, Action::CancelSessionAt { at: s.now + 5_000 });
        s.run_for(wait);
    }
    s.finish();
    assert_eq!(s.records(BASE).filter(|it| matches!(it, Record::Noted { .. })).count(), 2);
}

#[test]
fn an_edit_may_have_the_latest_expiry_that_there_is() {
    let mut s = Script::new(2, 1);
    let (replaces, expires_at) = (Some(s.rest(0, sell(100, 1))), Some(Millis::MAX));
    let edit = s.order(0, Order { replaces, expires_at, ..Order::new(sell(101, 1), Gtc) });
    assert_eq!(s.outcome(edit), Ok(0));
    s.finish();
}
