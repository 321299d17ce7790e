//! Sound histories of rare shapes, which the audit must pass under old rules and new.

use crate::script::*;
use harbourline_types::*;

#[test]
fn a_key_is_granted_while_its_request_waits_out_the_delay() {
    for way in 0..3 {
        let [ran, _] = before_and_now(|rules| {
            let mut s = Script::under(rules, (2, 2), 200);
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
            s.closed(order).is_some()
        });
        assert!(ran, "{way}");
    }
}

#[test]
fn an_arriving_offers_fill_ends_before_a_long_stop_has_reached_it() {
    before_and_now(|rules| {
        let mut s = Script::under(rules, (2, 2), 0);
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
        assert!(
            matches!(s.answer(order), Record::Completed(it) if (it.filled, it.resting) == (1, 0))
        );
    });
}

/// An order replaces another under the first rules, and its fill is aborted after the upgrade.
fn replace_across_the_upgrade(tif: TimeInForce) -> Result<Lots, Reason> {
    let mut s = Script::under(Rules::FIRST, (2, 1), 0);
    let old = s.rest(0, sell(100, 1));
    s.cut.insert(QUOTE);
    let new = s.order(0, Order { replaces: Some(old), ..Order::new(sell(99, 1), tif) });
    s.run_for(100);
    s.groups.iter_mut().for_each(|group| group.rules = Rules::NEWEST);
    s.run_for(4_000);
    s.finish();
    assert!(s.closed(old).is_some());
    s.outcome(new)
}

#[test]
fn an_order_that_replaced_another_under_the_first_rules_fails_after_the_upgrade() {
    assert!([Ioc, Fok].map(replace_across_the_upgrade).iter().all(|it| it.unwrap_or(0) == 0));
}

#[test]
fn an_ioc_from_the_first_rules_is_not_refused_with_its_old_offer_gone() {
    assert_eq!(replace_across_the_upgrade(Ioc), Ok(0));
}

#[test]
#[should_panic(expected = "though its old offer is gone")]
fn known_issue_a_fok_from_the_first_rules_is_refused_with_its_old_offer_gone() {
    assert!(replace_across_the_upgrade(Fok).is_ok(), "it is refused, though its old offer is gone");
}

#[test]
fn an_ioc_that_is_aborted_across_the_upgrade_names_its_owners_offer_just_if_that_is_gone() {
    for [makers, homes] in [[Rules(3); 2], [Rules(3), Rules::NEWEST], [Rules::NEWEST, Rules(3)]] {
        let mut s = Script::under(Rules(3), (2, 2), 0);
        (s.groups[BASE.index()].rules, s.groups[QUOTE.index()].rules) = (makers, homes);
        let own = s.rest(0, sell(100, 1));
        s.rest(1, sell(101, 1));
        let ioc = s.place(0, buy(101, 1), Ioc);
        s.run_for(6);
        s.cut.insert(BASE);
        s.run_for(100);
        s.groups.iter_mut().for_each(|group| group.rules = Rules::NEWEST);
        s.run_for(2_100);
        s.finish();
        let lists_it = |it: &Record| matches!(it, Record::Effects(it) if it.own_offers == [own]);
        let told = [s.outcome(ioc).is_ok(), s.records(QUOTE).any(lists_it)];
        assert_eq!((told, s.closed(own).is_some()), ([makers == Rules(3); 2], makers == Rules(3)));
    }
}
