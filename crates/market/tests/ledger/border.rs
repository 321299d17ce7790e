//! M9: in a busy market, orders that cross on their way do not both come to rest.

use crate::priority::{BOTH_WAYS, Sides, prices_paid};
use crate::script::*;
use harbourline_types::*;

/// A wide spread, with a claim of each half on its way.
fn busy(it: Sides) -> Script {
    let mut s = Script::new(2, 5);
    s.rest(0, it.offer(9, 100));
    s.rest(0, it.bid(-9, 100));
    s.run_for(200);
    s.place(1, it.bid(9, 50), Ioc);
    s.place(1, it.offer(-9, 50), Ioc);
    s
}

#[test]
fn of_two_gtcs_that_miss_each_other_the_larger_rests_and_the_other_takes_it() {
    for it in BOTH_WAYS {
        let mut s = busy(it);
        let [large, small] = [s.place(2, it.offer(-1, 7), Gtc), s.place(3, it.bid(1, 4), Gtc)];
        assert_eq!([large, small].map(|order| s.outcome(order)), [Ok(0), Ok(4)], "{it:?}");
        s.finish();
        assert_eq!(prices_paid(&s, small), [it.price(-1)]);
        assert!(s.matches == 0 && s.waits.is_empty(), "{it:?}");
    }
}

#[test]
fn of_two_equal_gtcs_that_miss_each_other_only_one_claims_again() {
    let mut s = busy(BOTH_WAYS[0]);
    let orders = [s.place(2, sell(100, 4), Gtc), s.place(3, buy(100, 4), Gtc)];
    s.finish();
    assert_eq!((orders.map(|order| s.claims_of[&order].len()), s.matches), ([1, 2], 0));
}

#[test]
fn only_the_first_quote_at_a_better_price_asks_the_other_half() {
    for it in BOTH_WAYS {
        let mut s = busy(it);
        let first = s.rest(2, it.offer(3, 1));
        s.place(1, it.offer(-9, 1), Ioc);
        let [same, better] = [3, 2].map(|away| s.place(2, it.offer(away, 1), Gtc));
        s.finish();
        let has_claimed = [first, same, better].map(|order| s.claims_of.contains_key(&order));
        assert_eq!(has_claimed, [true, false, true], "{it:?}");
    }
}

#[test]
fn a_post_only_order_that_meets_an_unheard_offer_never_rests() {
    for it in BOTH_WAYS {
        let mut s = busy(it);
        let gone = s.rest(2, it.offer(0, 1));
        s.cancel(2, gone);
        s.run_for(200);
        s.place(1, it.bid(-20, 1), Ioc);
        let [_, order] = [s.place(2, it.offer(0, 1), Gtc), s.place(3, it.bid(0, 1), PostOnly)];
        let Record::Completed(done) = s.answer(order) else { panic!("it came to rest") };
        assert_eq!((done.filled, done.resting, done.reason), (0, 0, Some(Reason::WouldTake)));
        s.finish();
        assert_eq!((s.matches, s.holds(3, order.group).1), (0, 0));
    }
}

/// See journal/bugs/record-kb16-cut-off-keeps-locks.md.
#[test]
#[should_panic(expected = "it is frozen")]
fn known_issue_a_gtc_that_crosses_nothing_is_in_doubt_while_its_group_is_cut_off() {
    let mut s = busy(BOTH_WAYS[0]);
    let order = s.place(2, BOTH_WAYS[0].offer(3, 1), Gtc);
    s.cut = [s.payer(&BOTH_WAYS[0].bid(0, 1))].into();
    s.cancel(2, order);
    s.run_for(10_000);
    assert_eq!(s.holds(2, order.group).1, 0, "it is frozen");
}

#[test]
fn a_post_only_order_that_asks_is_never_in_doubt() {
    for it in BOTH_WAYS {
        let mut s = Script::new(2, 1);
        s.cut = [s.payer(&it.bid(0, 1))].into();
        let [_, cancelled, kept] = [3, 2, 1].map(|away| s.place(0, it.offer(away, 1), PostOnly));
        let (began, cancel) = (s.now, s.cancel(0, cancelled));
        assert!(matches!(s.answer(cancel), Record::Closed(_)) && s.now - began < 50);
        let Record::Completed(done) = s.answer(kept) else { panic!("it did not ask") };
        assert!(done.resting == 1 && s.now - began < 2_100, "{done:?}");
        s.finish();
    }
}

#[test]
fn a_read_or_reduction_of_an_order_that_asks_waits_until_it_rests() {
    let mut s = Script::new(2, 1);
    let [_, order] = [103, 102].map(|price| s.place(0, sell(price, 5), Gtc));
    s.run_for(1);
    let reduction = s.act(0, BASE, Action::Reduce { order, market: MarketId(0), lots: 2 });
    let read = s.read(BASE, Query::OpenOrders { owner: account(0), after: None, limit: 9 });
    assert!(
        matches!(&read, Reading::OpenOrders(all) if all.len() == 2 && all.iter().all(|it| it.reserved == 0)),
        "{read:?}"
    );
    assert!(matches!(s.answer(reduction), Record::Reduced(it) if it.size == 2));
    s.finish();
}

/// So it cannot only ask, as a post-only order does.
#[test]
fn a_gtc_that_meets_an_unheard_offer_has_it_before_a_later_order() {
    for it in BOTH_WAYS {
        let mut s = Script::new(2, 4);
        s.place(0, it.offer(0, 1), Gtc);
        s.place(1, it.bid(-20, 1), Ioc);
        let [gtc, later] = [Gtc, Ioc].map(|tif| s.place(2, it.bid(0, 1), tif));
        assert_eq!([gtc, later].map(|id| s.outcome(id)), [Ok(1), Ok(0)], "{it:?}");
    }
}
