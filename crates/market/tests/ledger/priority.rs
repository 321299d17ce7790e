//! D4: no order passes one that reached its book first, on either side.

use crate::script::*;
use harbourline_types::*;

/// The makers' side and the takers', with prices `away` ticks from 100 to the makers' advantage.
#[derive(Clone, Copy, Debug)]
pub struct Sides(Side);

pub const BOTH_WAYS: [Sides; 2] = [Sides(Side::Sell), Sides(Side::Buy)];

impl Sides {
    pub fn price(self, away: i64) -> Ticks {
        (if self.0 == Side::Sell { 100 + away } else { 100 - away }) as Ticks
    }

    pub fn offer(self, away: i64, lots: Lots) -> Limit {
        Limit { side: self.0, ..buy(self.price(away), lots) }
    }

    pub fn bid(self, away: i64, lots: Lots) -> Limit {
        Limit { side: self.0.opposite(), ..buy(self.price(away), lots) }
    }
}

pub fn prices_paid(s: &Script, order: ActionId) -> Vec<Ticks> {
    let trades = s.settled(order.group).into_iter();
    trades.filter(|trade| trade.taker().order == order).map(|trade| trade.price).collect()
}

pub fn quiet(groups: u16, traders: u32) -> Script {
    let mut s = Script::new(groups, traders);
    (s.conditions.repeats, s.conditions.restores) = (0.0, 0.05);
    s
}

#[test]
fn an_offer_that_takes_one_lot_on_arrival_is_not_passed_meanwhile() {
    for (it, tif) in BOTH_WAYS.into_iter().flat_map(|it| [Ioc, Fok, Gtc].map(|tif| (it, tif))) {
        for after in 0..12 {
            let mut s = Script::new(2, 4);
            s.rest(0, it.offer(50, 10));
            s.rest(1, it.bid(0, 1));
            s.enter(2, Order::new(it.offer(0, 1_000), Gtc));
            s.run_for(after);
            let taker = s.place(3, it.bid(60, 1), tif);
            s.finish();
            assert_eq!(prices_paid(&s, taker), [it.price(0)], "{it:?}, {tif:?}, {after} ms");
        }
    }
}

#[test]
fn nor_is_one_that_a_gtc_is_taking_a_lot_of() {
    for (it, after) in BOTH_WAYS.into_iter().flat_map(|it| (0..25).map(move |after| (it, after))) {
        let mut s = Script::new(2, 4);
        s.rest(0, it.offer(50, 10));
        s.enter(2, Order::new(it.offer(0, 1_000), Gtc));
        s.place(1, it.bid(0, 1), Gtc);
        s.run_for(after);
        let taker = s.place(3, it.bid(60, 1), Ioc);
        s.finish();
        assert_eq!(prices_paid(&s, taker), [it.price(0)], "{it:?}, {after} ms");
    }
}

#[test]
fn no_order_falls_between_an_offer_and_its_replacement() {
    let cases = BOTH_WAYS.into_iter().flat_map(|it| [(it, 0), (it, 50)]);
    for ((it, delay), after) in cases.flat_map(|it| (0..80).step_by(3).map(move |at| (it, at))) {
        // The old offer is held as it closes, and the new one takes a lot on arrival.
        for small in [Some(Ioc), Some(Gtc), None] {
            let mut s = Script::delaying((2, 4), delay);
            s.conditions.repeats = 0.0;
            s.rest(0, it.offer(50, 10));
            s.rest(1, it.bid(-1, 1));
            let old = s.rest(2, it.offer(0, 1_000));
            s.order(2, Order { replaces: Some(old), ..Order::new(it.offer(-1, 1_000), Gtc) });
            let mut takers = Vec::new();
            for time in 0..80 {
                if let Some(tif) = small.filter(|_| time % 7 == 0) {
                    s.place(1, it.bid(0, 1), tif);
                }
                takers.extend((time == after).then(|| s.place(3, it.bid(60, 1), Ioc)));
                s.run_for(1);
            }
            s.finish();
            let paid = prices_paid(&s, takers[0]);
            let is_near = paid == [it.price(0)] || paid == [it.price(-1)];
            assert!(is_near, "{paid:?}: {it:?}, {small:?}, {after} ms with a delay of {delay}");
        }
    }
}

#[test]
fn a_claim_from_a_group_whose_clock_is_behind_passes_no_arriving_order() {
    for it in BOTH_WAYS {
        let mut s = Script::new(2, 4);
        let makers = s.payer(&it.offer(0, 1));
        s.groups[makers.index()].ahead = 5_000;
        s.rest(0, it.offer(50, 10));
        s.rest(1, it.bid(0, 1));
        s.enter(2, Order::new(it.offer(0, 1_000), Gtc));
        let taker = s.place(3, it.bid(60, 1), Ioc);
        s.finish();
        assert_eq!(prices_paid(&s, taker), [it.price(0)], "{it:?}");
    }
}

#[test]
fn a_fok_that_a_rival_has_left_short_hides_no_offer_from_later_orders() {
    for it in BOTH_WAYS {
        let mut s = Script::new(2, 4);
        s.rest(0, it.offer(0, 10));
        s.rest(0, it.offer(1, 10));
        let orders = [(1, it.bid(0, 1), Ioc), (2, it.bid(0, 10), Fok), (3, it.bid(1, 1), Ioc)];
        let [_, fok, later] = orders.map(|(by, limit, tif)| s.place(by, limit, tif));
        assert_eq!(s.outcome(fok), Err(Reason::NotEnoughOffered));
        s.finish();
        assert_eq!(prices_paid(&s, later), [it.price(0)], "{it:?}");
    }
}

#[test]
fn arriving_orders_that_wait_for_each_other_both_go_on() {
    let mut s = Script::new(2, 6);
    s.rest(0, sell(102, 1));
    s.rest(1, buy(98, 1));
    let began = s.now;
    let orders = [(buy(103, 1), Ioc), (sell(97, 1), Ioc), (sell(97, 50), Gtc), (buy(103, 50), Gtc)];
    let orders: Vec<_> = (2..).zip(orders).map(|(by, (it, tif))| s.place(by, it, tif)).collect();
    assert!(orders.iter().all(|order| s.outcome(*order).is_ok()));
    assert!(s.now - began < 50, "{} ms", s.now - began);
    s.finish();
}

#[test]
fn a_fok_ties_no_offers_for_the_sake_of_an_order_that_takes_on_arrival() {
    for it in BOTH_WAYS {
        let mut s = Script::new(2, 4);
        s.rest(0, it.offer(1, 1));
        s.rest(1, it.bid(0, 100));
        s.place(2, it.offer(0, 10), Gtc);
        let fok = s.place(3, it.bid(1, 5), Fok);
        assert_eq!(s.outcome(fok), Err(Reason::NotEnoughOffered));
        let has_queued =
            |it: &Record| matches!(it, Record::Claimed(it) if it.result == ClaimResult::Queued);
        assert!(!s.records(s.payer(&it.offer(0, 1))).any(has_queued), "{it:?}");
    }
}

#[test]
fn the_rest_of_an_arriving_order_gets_a_new_offer_before_a_later_order_does() {
    for (it, after) in BOTH_WAYS.into_iter().flat_map(|it| (0..12).map(move |after| (it, after))) {
        let mut s = Script::new(2, 4);
        s.rest(0, it.offer(0, 1));
        s.place(1, it.bid(2, 2), Gtc);
        s.run_for(6);
        s.place(2, it.offer(1, 1), Gtc);
        s.run_for(after / 2);
        let late = s.place(3, it.bid(1, 1), [Ioc, Fok][after as usize % 2]);
        s.finish();
        assert_eq!((prices_paid(&s, late).len(), s.trades), (0, 2), "{it:?}, {after}");
    }
}

#[test]
fn a_replacement_takes_no_offer_that_came_behind_it() {
    for it in BOTH_WAYS {
        let mut s = Script::new(2, 4);
        s.rest(0, it.bid(-5, 1));
        let old = s.rest(1, it.offer(40, 1));
        s.enter(2, Order::new(it.offer(0, 1), Gtc));
        let new = s.enter(1, Order { replaces: Some(old), ..Order::new(it.offer(-5, 1), Gtc) });
        s.place(3, it.bid(0, 1), Gtc);
        s.finish();
        assert_eq!((prices_paid(&s, new), s.trades), (vec![it.price(-5)], 2), "{it:?}");
    }
}

#[test]
fn an_order_keeps_its_place_between_its_fills() {
    for (it, tif) in BOTH_WAYS.into_iter().flat_map(|it| [(it, Gtc), (it, Ioc)]) {
        let mut s = quiet(2, 3);
        s.flood(0, Order::new(it.offer(0, 1), Gtc), 3_000);
        let large = s.place(1, it.bid(1, 3_000), tif);
        let mut later = Vec::new();
        for _ in 0..12 {
            later.push(s.place(2, it.bid(1, 1), Ioc));
            s.run_for(3);
        }
        assert_eq!(s.outcome(large), Ok(3_000), "{it:?}, {tif:?}");
        assert!(later.iter().all(|ioc| s.outcome(*ioc) == Ok(0)));
        s.finish();
    }
}

#[test]
fn an_order_behind_one_of_many_fills_is_neither_refused_nor_served_first() {
    let mut s = quiet(2, 3);
    s.flood(0, Order::new(sell(100, 1), Gtc), 9_000);
    s.conditions.delay_ms = (200, 200);
    let [large, later] = [(1, 9_000), (2, 1)].map(|(by, lots)| s.place(by, buy(100, lots), Ioc));
    assert_eq!([later, large].map(|order| s.outcome(order)), [Ok(0), Ok(9_000)]);
    s.finish();
}

#[test]
fn no_order_passes_a_wide_cross_after_a_partition() {
    for (it, is_behind_many) in BOTH_WAYS.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut s = quiet(2, 3);
        s.cut.insert(BASE);
        s.flood(0, Order::new(it.offer(0, 1), Gtc), 3_000);
        s.rest(1, it.bid(1, 3_000));
        s.cut.clear();
        let limit = if is_behind_many { it.offer(0, 1) } else { it.bid(1, 1) };
        let mut later = Vec::new();
        for _ in 0..100 {
            later.push(s.place(2, limit, Ioc));
            s.run_for(7);
        }
        s.finish();
        assert!(later.iter().all(|ioc| s.outcome(*ioc) == Ok(0)), "{it:?}, {is_behind_many}");
        assert_eq!(s.trades, 3_000);
    }
}

#[test]
fn a_take_does_not_pass_an_older_order_that_crosses_the_offer() {
    for it in BOTH_WAYS {
        let mut s = Script::new(2, 3);
        let offer = s.place(0, it.offer(0, 1), Gtc);
        s.place(1, it.bid(1, 1), Gtc);
        let take = s.take(2, it.bid(0, 1), offer);
        assert!(s.outcome(take).is_err(), "{it:?}");
        s.finish();
        assert_eq!(s.trades, 1);
    }
}

#[test]
fn no_order_passes_an_offer_whose_match_was_given_up_on_its_way() {
    for cut_ms in (1_050..1_500).step_by(100) {
        let mut s = Script::new(2, 4);
        let expires_at = Some(s.now + 500);
        s.order(0, Order { expires_at, ..Order::new(sell(100, 1), Gtc) });
        s.place(1, sell(100, 1), Gtc);
        s.place(2, buy(100, 1), Gtc);
        // The match is lost, and comes again together with its end.
        s.run_for(7);
        s.deaf.insert(QUOTE);
        s.run_for(100);
        let late = s.place(3, sell(100, 1), Ioc);
        s.run_for(cut_ms);
        s.deaf.clear();
        s.finish();
        assert_eq!((prices_paid(&s, late), s.trades), (vec![], 1), "{cut_ms} ms");
    }
}

#[test]
fn a_gtc_has_an_offer_that_its_group_has_not_heard_of_before_a_later_order() {
    for it in BOTH_WAYS {
        let mut s = Script::new(2, 4);
        s.enter(0, Order::new(it.offer(0, 1), Gtc));
        let [gtc, later] = [Gtc, Ioc].map(|tif| s.place(2, it.bid(0, 1), tif));
        assert_eq!([gtc, later].map(|id| s.outcome(id)), [Ok(1), Ok(0)], "{it:?}");
        s.finish();
    }
}
