//! D10: what a stranger can and cannot do to the line.

use crate::script::*;
use harbourline_types::*;

const DELAY: Millis = 300;

fn edit(s: &mut Script, trader: u64, old: ActionId, limit: Limit) -> ActionId {
    s.order(trader, Order { replaces: Some(old), ..Order::new(limit, Gtc) })
}

#[test]
fn an_edit_that_places_nothing_costs_no_maker_its_turn() {
    let mut s = Script::delaying((2, 5), DELAY);
    let (first, _) = (s.rest(0, sell(100, 1)), s.rest(1, sell(100, 1)));
    let old = s.rest(2, buy(90, 1));
    edit(&mut s, 2, old, buy(100, 1));
    s.run_for(40);
    let ioc = s.place(3, buy(100, 1), Ioc);
    s.run_for(40);
    s.place(4, sell(90, 1), Ioc);
    s.finish();
    let made = s.settled(BASE).into_iter().find(|trade| trade.taker().order == ioc);
    assert_eq!(made.map(|trade| trade.maker().order), Some(first));
}

#[test]
fn one_lot_edits_delay_each_taker_by_one_wait_at_most() {
    let mut s = Script::delaying((2, 4), DELAY);
    s.rest(0, sell(100, 1_000));
    let mut takers = Vec::new();
    for _ in 0..40 {
        let old = s.rest(1, buy(90, 1));
        edit(&mut s, 1, old, buy(100, 1));
        s.run_for(20);
        takers.push((s.place(3, buy(100, 1), Ioc), s.now));
    }
    s.finish();
    for (taker, sent) in takers {
        assert!(s.outcome(taker) == Ok(1) && s.answers[&taker].0 - sent < DELAY + 20);
    }
}

/// The stranger keeps edits waiting that want the offer, and buys it whole as soon as the end has joined the line.
#[test]
fn no_stranger_holds_up_an_end_for_more_than_one_more_wait_or_gets_its_offer_meanwhile() {
    for is_stop in [false, true] {
        let mut s = Script::delaying((2, 3), DELAY);
        let order = s.rest(0, sell(100, 1_000));
        let olds = [(); 30].map(|()| s.rest(1, buy(90, 1)));
        let end =
            if is_stop { Action::CancelAll { market: None } } else { Action::Cancel { order } };
        let (sent, end, mut late) = (s.now, s.act(0, BASE, end), None);
        for old in olds {
            edit(&mut s, 1, old, buy(100, 1));
            s.run_for(50);
            if s.now > sent + DELAY {
                late.get_or_insert_with(|| s.place(2, buy(100, 900), Ioc));
            }
        }
        s.finish();
        assert!(s.answers[&end].0 - sent < 2 * DELAY + 40, "{is_stop}");
        assert_eq!(late.map(|ioc| s.outcome(ioc)), Some(Ok(0)), "{is_stop}");
    }
}

#[test]
fn an_ioc_does_not_trade_after_its_expiry_though_it_has_waited() {
    for (side, is_edit) in
        [Side::Buy, Side::Sell].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let filled = [100, 1_000].map(|life| {
            let mut s = Script::delaying((2, 3), DELAY);
            let (limit, far) =
                (Limit { side, ..buy(100, 1) }, if side == Side::Buy { 90 } else { 110 });
            s.rest(0, Limit { side: side.opposite(), lots: 2, ..limit });
            let [ahead, old] = [1, 2].map(|trader| s.rest(trader, Limit { price: far, ..limit }));
            edit(&mut s, 1, ahead, limit);
            let (replaces, expires_at) = (is_edit.then_some(old), Some(s.now + life));
            let ioc = s.order(2, Order { replaces, expires_at, ..Order::new(limit, Ioc) });
            s.finish();
            s.outcome(ioc).unwrap_or(0)
        });
        assert_eq!(filled, [0, 1], "{side:?}, {is_edit}");
    }
}

/// Its sender has ended the old bid by itself, so the book must not keep that when it refuses the edit.
#[test]
fn a_post_only_edit_that_its_sender_has_given_up_leaves_no_bid_in_the_book() {
    let mut s = Script::new(5, 4);
    s.rest(0, sell(100, 1));
    let (old, next) = (s.rest(1, buy(99, 1)), s.rest(2, buy(98, 1)));
    let new = s.order(1, Order { replaces: Some(old), ..Order::new(buy(100, 1), PostOnly) });
    s.run_for(8);
    s.apart.insert((BASE, QUOTE));
    s.answer(new);
    assert!(s.closed(old).is_some());
    s.apart.clear();
    s.run_for(5_000);
    let sale = s.place(3, sell(98, 1), Ioc);
    assert_eq!(s.outcome(sale), Ok(1));
    s.finish();
    assert_eq!(s.settled(BASE)[0].maker().order, next);
}

#[test]
fn a_sweep_of_one_book_passes_no_older_offer_however_long_that_is_picked() {
    let mut s = Script::new(4, 4);
    let [first, _] = [0, 3].map(|trader| s.rest(trader, on(2, sell(100, 1))));
    s.cut.insert(QUOTE);
    s.sweep(1, &[(on(2, buy(100, 1)), &[]), (on(4, buy(100, 1)), &[])]);
    s.run_for(200);
    s.sweep(2, &[(on(2, buy(100, 1)), &[])]);
    s.run_for(5_000);
    s.finish();
    assert_eq!(Vec::from_iter(s.settled(BASE).iter().map(|it| it.maker().order)), [first]);
}

#[test]
fn a_sweep_passes_no_older_offer_at_its_price_that_a_failing_sweep_has_picked() {
    let made = |is_tied: bool, is_named: bool| {
        let mut s = Script::new(4, 4);
        let offers = [0, 3].map(|trader| s.rest(trader, on(2, sell(100, 1))));
        s.rest(0, on(4, sell(50, 1)));
        s.sweep(1, &[(on(2, buy(99 + u64::from(is_tied), 1)), &[]), (on(4, buy(1, 1)), &[])]);
        s.run_for(1);
        let named = if is_named { &offers[..] } else { &[] };
        s.sweep(2, &[(on(2, buy(100, 1)), named), (on(4, buy(50, 1)), &[])]);
        s.finish();
        offers.map(|offer| s.settled(BASE).iter().any(|trade| trade.maker().order == offer))
    };
    for (is_tied, is_named) in [(false, false), (true, false), (true, true)] {
        assert_eq!(made(is_tied, is_named), [true, false], "{is_tied}, {is_named}");
    }
}
