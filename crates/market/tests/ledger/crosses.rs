//! D4, D8 and D16: offers that cross on their way, or in a partition.

use crate::script::*;
use harbourline_types::*;

/// Places two orders so close together that the first has no answer when the second is sent.
fn cross(s: &mut Script, older: (u64, Order), newer: (u64, Order)) -> [ActionId; 2] {
    let older = s.enter(older.0, older.1);
    s.run_for(2);
    let newer = s.order(newer.0, newer.1);
    s.run_for(200);
    [older, newer]
}

const BOTH_WAYS: [fn() -> (Limit, Limit); 2] =
    [|| (sell(100, 5), buy(104, 3)), || (buy(104, 5), sell(100, 3))];

#[test]
fn a_cross_clears_at_the_older_offers_price() {
    for (older, newer) in BOTH_WAYS.map(|pair| pair()) {
        let mut s = Script::new(2, 2);
        let ids = cross(&mut s, (0, Order::new(older, PostOnly)), (1, Order::new(newer, Gtc)));
        let [trade] = s.settled(BASE)[..] else { panic!() };
        assert_eq!((trade.price, trade.lots), (older.price, 3));
        assert_eq!([trade.maker().order, trade.taker().order], ids);
        s.finish();
    }
}

#[test]
fn a_post_only_order_never_takes() {
    for (older, newer) in BOTH_WAYS.map(|pair| pair()) {
        let mut s = Script::new(2, 2);
        let ids = cross(&mut s, (0, Order::new(older, Gtc)), (1, Order::new(newer, PostOnly)));
        assert_eq!(ids.map(|id| s.closed(id)), [None, Some((CloseCause::WouldTake, 0, 3))]);
        let known_to_cross = s.place(1, newer, PostOnly);
        assert_eq!(s.outcome(known_to_cross), Err(Reason::WouldTake));
        s.finish();
        assert_eq!(s.trades, 0);
    }
}

#[test]
fn of_an_owners_two_crossing_offers_the_newer_ends() {
    for (older, newer) in BOTH_WAYS.map(|pair| pair()) {
        let mut s = Script::new(2, 1);
        let ids = cross(&mut s, (0, Order::new(older, Gtc)), (0, Order::new(newer, Gtc)));
        assert_eq!(ids.map(|id| s.closed(id)), [None, Some((CloseCause::SelfTrade, 0, 3))]);
        s.finish();
    }
}

#[test]
fn orders_that_each_find_the_other_reserved_still_meet() {
    let mut s = Script::new(2, 3);
    s.rest(2, sell(102, 1));
    s.rest(2, buy(101, 1));
    s.place(0, sell(100, 5), Gtc);
    s.place(1, buy(103, 5), Gtc);
    s.finish();
    assert_eq!((s.holds(0, BASE), s.holds(1, BASE)), ((-50, 0), (50, 0)));
}

#[test]
fn an_own_offer_that_others_use_up_first_cancels_nothing() {
    let mut s = Script::new(2, 2);
    s.cut.insert(BASE);
    let asks = [s.rest(1, sell(100, 1)), s.rest(0, sell(101, 1))];
    s.rest(0, buy(102, 1));
    s.finish();
    assert_eq!((asks.map(|ask| s.closed(ask)), s.trades), ([None; 2], 1));
}

#[test]
fn post_only_offers_that_prove_to_cross_are_cancelled_together() {
    let mut s = Script::with(2, 2, crate::harness::Conditions::CALM, 1);
    s.cut.insert(BASE);
    s.rest(1, sell(50, 1));
    let bids = Vec::from_iter((100..200).map(|price| s.place(0, buy(price, 1), PostOnly)));
    s.run_for(40);
    s.cut.clear();
    s.answer(bids[0]);
    s.run_for(30);
    assert!(bids.iter().all(|bid| s.closed(*bid) == Some((CloseCause::WouldTake, 0, 1))));
    s.finish();
}

#[test]
fn a_new_order_in_the_other_group_does_not_pass_a_resting_one_that_crosses() {
    // The bid and the ioc are in one commit, or the bid's price reaches the home with the claim.
    for is_apart in [false, true] {
        let mut s = Script::new(2, 3);
        s.place(0, sell(100, 1), Gtc);
        s.place(1, buy(101, 1), Gtc);
        if is_apart {
            s.conditions.delay_ms = (9, 9);
            s.run_for(6);
            s.conditions.delay_ms = (4, 4);
        }
        s.place(2, buy(100, 1), Ioc);
        s.finish();
        let winners = Vec::from_iter((1..3).filter(|trader| s.holds(*trader, BASE).0 > 0));
        assert_eq!(winners, [1], "{is_apart}");
    }
}

#[test]
fn no_new_order_passes_offers_that_came_to_cross_during_a_partition() {
    for (after, hints) in (0..2_500).step_by(100).flat_map(|after| [(after, 0), (after, 10)]) {
        for limit in [buy(100, 1), sell(101, 1)] {
            let mut s = Script::new(3, 3);
            let bid = s.rest(1, buy(101, 1));
            s.cut.insert(BASE);
            // Its price goes unacknowledged, so the next one finds the other group out of reach.
            s.rest(0, sell(900, 1));
            s.run_for(2_100);
            let ask = s.rest(0, sell(100, 1));
            for n in 0..15 {
                if n >= 15 - hints {
                    let id = ActionId::new(BASE, 0, &account(0), 900 + n);
                    let hint = Match { id, market: MarketId(0), buy: bid, sell: ask };
                    s.send(BASE, Input::Match(hint));
                }
                s.run_for(200);
            }
            s.cut.clear();
            s.run_for(after);
            let ioc = s.place(2, limit, Ioc);
            assert_ne!(s.outcome(ioc), Ok(1), "{after} ms after the partition");
            s.finish();
            assert_eq!(s.trades, 1);
        }
    }
}

/// So many asks and a bid for them all come to rest together. Gives what an ioc behind the bid fills.
fn behind_a_wide_cross(delay: Millis, count: usize, ioc: Limit) -> Lots {
    let mut s = Script::delaying((2, 3), delay);
    (s.conditions.repeats, s.conditions.restores) = (0.0, 0.05);
    for asks in vec![Action::Place(Order::new(sell(100, 1), Gtc)); count].chunks(256) {
        let asks = s.request(0, BASE, asks.to_vec());
        s.submit(0, &asks);
    }
    s.place(1, buy(101, count as Lots), Gtc);
    s.run_for(if ioc.side == Side::Sell { 6 } else { 0 });
    let (began, ioc) = (s.now, s.place(2, ioc, Ioc));
    let filled = s.outcome(ioc).unwrap();
    assert!(delay == 0 || s.now - began < delay, "a cancel could have passed the ioc");
    s.finish();
    filled
}

#[test]
fn no_new_order_passes_a_wide_cross() {
    for (delay, count) in [(0, limits::MAX_LEGS + 1), (0, 1_000), (100, 200)] {
        for ioc in [buy(100, 1), sell(101, 1)] {
            assert_eq!(behind_a_wide_cross(delay, count, ioc), 0, "{count}, {ioc:?}");
        }
    }
}

#[test]
fn no_new_order_passes_a_cross_that_outlasts_half_the_delay() {
    assert_eq!(behind_a_wide_cross(100, 1_000, buy(100, 1)), 0, "the ioc passed the resting bid");
}

#[test]
fn a_maker_gains_no_time_to_cancel_by_keeping_a_cross_going() {
    for after in (0..200).step_by(20) {
        let mut s = Script::delaying((2, 3), 50);
        (s.conditions.repeats, s.conditions.restores) = (0.0, 0.0);
        let quote = s.rest(1, buy(50, 1));
        s.conditions.delay_ms = (30, 30);
        for _ in 0..12 {
            let asks = s.request(0, BASE, vec![Action::Place(Order::new(sell(100, 1), Gtc)); 256]);
            s.submit(0, &asks);
        }
        s.place(1, buy(101, 3_000), Gtc);
        s.run_for(after);
        s.place(2, sell(50, 4_000), Ioc);
        s.run_for(200);
        s.cancel(1, quote);
        s.finish();
        let was_cancelled = matches!(s.closed(quote), Some((CloseCause::Cancel(_), 0, _)));
        assert!(!was_cancelled, "the cancel passed an ioc that came after {after} ms");
    }
}

#[test]
fn a_maker_gains_no_time_to_cancel_behind_a_stream_that_is_a_second_late() {
    for cut_ms in (1_100..1_900).step_by(100) {
        let mut s = Script::delaying((3, 3), 50);
        let quote = s.rest(1, buy(50, 1));
        s.run_for(700);
        // The ask's price gets through, and that of the bid which crosses it is lost.
        s.place(0, sell(100, 1), Gtc);
        s.run_for(3);
        s.place(1, buy(101, 1), Gtc);
        s.run_for(4);
        s.cut.insert(BASE);
        s.run_for(cut_ms);
        s.cut.clear();
        let ioc = s.place(2, sell(50, 2), Ioc);
        s.run_for(20);
        s.cancel(1, quote);
        s.finish();
        let was_cancelled = matches!(s.closed(quote), Some((CloseCause::Cancel(_), 0, _)));
        let has_traded_none = s.outcome(ioc) == Ok(0);
        assert!(
            !(was_cancelled && has_traded_none),
            "the cancel passed an ioc after a cut of {cut_ms}"
        );
    }
}

#[test]
fn what_a_cross_leaves_goes_to_the_first_order_behind_it() {
    let mut s = Script::new(2, 4);
    s.place(0, sell(100, 1), Gtc);
    s.enter(1, Order::new(buy(101, 2), Gtc));
    s.place(2, sell(101, 2), Ioc);
    s.run_for(2);
    s.place(3, sell(101, 2), Ioc);
    s.finish();
    let sellers = [0, 2, 3].map(|trader| -s.holds(trader, BASE).0 - s.holds(trader, BASE).1 as i64);
    assert_eq!(sellers, [10, 10, 0]);
}

fn new_order_leaves_a_bid_whose_claim_was_held_up(delay: Millis, cut_ms: Millis, tif: TimeInForce) {
    for after in (0..500).step_by(10) {
        let mut s = Script::delaying((3, 3), delay);
        s.rest(0, sell(100, 1));
        s.run_for(700);
        s.cut.insert(BASE);
        s.place(1, buy(101, 1), Gtc);
        s.run_for(cut_ms);
        s.cut.clear();
        s.run_for(after);
        let new = s.place(2, sell(101, 1), tif);
        assert_ne!(s.outcome(new), Ok(1), "it took the bid {after} ms after a cut of {cut_ms}");
        s.finish();
        assert_eq!(s.holds(0, BASE), (-10, 0));
    }
}

#[test]
fn no_new_order_takes_a_bid_whose_claim_a_partition_held_up() {
    for (delay, tif) in [(0, Ioc), (50, Gtc), (50, Fok)] {
        new_order_leaves_a_bid_whose_claim_was_held_up(delay, 3_000, tif);
    }
}

#[test]
fn no_new_order_takes_a_bid_whose_price_was_lost_just_before_a_partition_healed() {
    new_order_leaves_a_bid_whose_claim_was_held_up(50, 3_500, Fok);
}

#[test]
fn no_order_that_was_sent_during_a_partition_passes_an_offer_whose_claim_ran_out_of_time() {
    for (first, second) in [(buy(101, 1), sell(100, 1)), (sell(100, 1), buy(101, 1))] {
        for (after, heals) in [(900, 1_900), (1_100, 2_100), (1_900, 2_100), (1_600, 2_600)] {
            let mut s = Script::new(3, 3);
            s.rest(0, first);
            s.run_for(700);
            s.cut.insert(BASE);
            s.place(1, second, Gtc);
            s.run_for(after);
            let ioc = s.place(2, second, Ioc);
            s.run_for(heals - after);
            s.finish();
            assert_eq!((s.outcome(ioc).unwrap_or(0), s.trades), (0, 1), "{after}, {heals}");
        }
    }
}

#[test]
fn no_new_order_passes_an_offer_that_a_doomed_fill_still_holds() {
    for (cut_ms, sent) in [(2_600, 1_600), (2_300, 1_300), (2_100, 1_900)] {
        let mut s = Script::new(3, 3);
        s.rest(1, buy(101, 1));
        s.run_for(700);
        s.place(0, sell(100, 1), Gtc);
        // The bid's grant is lost, and its group is the last to hear that the fill was aborted.
        s.run_for(6);
        s.cut.insert(BASE);
        s.run_for(sent);
        let ioc = s.place(2, buy(100, 1), Ioc);
        s.run_for(cut_ms - sent);
        s.cut.clear();
        assert_ne!(s.outcome(ioc), Ok(1), "the ioc passed the resting bid");
    }
}

#[test]
fn a_gtc_that_crosses_nothing_is_freed_though_its_group_is_cut_off() {
    for it in crate::priority::BOTH_WAYS {
        let mut s = Script::new(2, 3);
        s.rest(0, it.offer(9, 100));
        s.rest(0, it.bid(-9, 100));
        s.place(1, it.bid(9, 50), Ioc);
        s.place(1, it.offer(-9, 50), Ioc);
        let order = s.place(2, it.offer(3, 1), Gtc);
        s.cut = [s.payer(&it.bid(0, 1))].into();
        s.cancel(2, order);
        s.run_for(10_000);
        assert_eq!(s.holds(2, order.group).1, 0, "{it:?}");
        s.finish();
    }
}
