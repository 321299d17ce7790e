//! The races that the line is for, one by one.

use crate::rig::*;
use harbourline_book::{Event, Swept, Wait};
use harbourline_types::Side::{Buy, Sell};
use harbourline_types::book::{Scope, *};
use harbourline_types::*;
use rand::{Rng, SeedableRng};

const CONTENDED: Option<Ruling> = Some(Ruling::Ended(Ending::Refused(Reason::Contended)));

fn book_of(orders: &[Placing]) -> Rig {
    let mut rig = Rig::new();
    orders.iter().for_each(|order| _ = rig.place(*order));
    rig.restore();
    rig
}

fn ioc(number: u64, owner: u8, limit: (Side, Ticks, Lots)) -> Placing {
    Placing { tif: TimeInForce::Ioc, ..order(number, owner, limit) }
}

fn outcome(events: &[Event], sweep: Ticket) -> Option<&'static str> {
    events.iter().rev().find_map(|event| match event {
        Event::Swept(ticket, swept) if *ticket == sweep => Some(match swept {
            Swept::Picked(..) => "picked",
            Swept::Waits(_) => "waits",
            Swept::Dies(_) => "dies",
            Swept::Refused(_) => "refused",
        }),
        _ => None,
    })
}

fn fail(rig: &mut Rig, sweep: Ticket) -> Vec<Event> {
    rig.call(|book, now| book.sweep_ended(sweep, false, now))
}

#[test]
fn nobody_sells_cancels_or_stops_ahead_of_a_replacement_that_takes() {
    let rivals = [
        (Sell, place(ioc(4, 3, (Sell, 99, 9)))),
        (Buy, end(1)),
        (Buy, Entry::Reduce { market: MARKET, order: id(1), lots: 1 }),
        (Buy, stop(1, Scope::AllButFrom(Serial::default()))),
    ];
    for (side, rival) in rivals {
        let mut rig = book_of(&[order(1, 1, (Buy, 99, 6)), order(2, 2, (Sell, 101, 5))]);
        rig.enter(Sell, &replace(2, order(3, 2, (Sell, 99, 5))), 1);
        rig.enter(side, &rival, 0);
        // The large ioc waits for the edit, and has the lot that this leaves.
        let rest = rival.placing().filter(|it| it.limit.lots == 9).map(|_| (4, 1, 1));
        let all = Vec::from_iter([(3, 1, 5)].into_iter().chain(rest));
        assert_eq!(trades(&rig.pass(1)), all, "{rival:?}");
        assert_eq!((rig.book.waiters(), rig.book.best(Buy)), (0, None), "{rival:?}");
    }
}

#[test]
fn an_end_waits_for_an_edit_that_came_before_its_fence_and_delay_but_for_none_after() {
    let ends = [end(1), stop(1, Scope::AllButFrom(Serial::default()))];
    for (end, is_in_time) in ends.iter().flat_map(|end| [(end, true), (end, false)]) {
        let mut rig = book_of(&[order(1, 1, (Sell, 101, 5)), order(2, 2, (Buy, 99, 5))]);
        let (first, second) = (rig.ticket(Sell), rig.ticket(Buy));
        rig.call(|book, now| book.enter(first, end, Wait { fence: 1, until: 50 }, now));
        rig.pass(1);
        rig.now = if is_in_time { 49 } else { 50 };
        let edit = replace(2, order(3, 2, (Buy, 101, 5)));
        rig.call(|book, now| book.enter(second, &edit, Wait { fence: 0, until: 60 }, now));
        let taken = [49, 50, 60].map(|now| {
            rig.now = now;
            trades(&rig.pass(1)).len()
        });
        assert_eq!((taken, rig.book.waiters()), ([0, 0, usize::from(is_in_time)], 0));
    }
}

#[test]
fn a_maker_that_moves_both_quotes_past_its_spread_keeps_both() {
    for tif in [TimeInForce::Gtc, TimeInForce::PostOnly] {
        let mut rig = book_of(&[order(1, 1, (Buy, 99, 5)), order(2, 1, (Sell, 101, 5))]);
        rig.enter(Sell, &replace(2, Placing { tif, ..order(3, 1, (Sell, 106, 5)) }), 1);
        rig.enter(Buy, &replace(1, Placing { tif, ..order(4, 1, (Buy, 104, 5)) }), 0);
        rig.pass(1);
        assert_eq!([Buy, Sell].map(|side| rig.book.best(side)), [Some(104), Some(106)]);
    }
}

#[test]
fn an_order_keeps_what_it_has_taken_and_ends_at_its_owners_first_offer_which_stays() {
    for tif in [TimeInForce::Gtc, TimeInForce::Ioc, TimeInForce::Fok] {
        let asks = [(1, 2, 100), (2, 1, 101), (3, 2, 101)];
        let mut rig =
            book_of(&asks.map(|(number, owner, price)| order(number, owner, (Sell, price, 1))));
        let events = rig.place(Placing { tif, ..order(4, 1, (Buy, 101, 2)) });
        let (taken, ending) = match tif {
            TimeInForce::Fok => (vec![], Ending::Refused(Reason::SelfTrade)),
            _ => (vec![(4, 1, 1)], Ending::Closed(CloseCause::SelfTrade)),
        };
        assert_eq!((trades(&events), ruling(&events, 4)), (taken, Some(Ruling::Ended(ending))));
        assert!(trades(&rig.place(ioc(5, 3, (Buy, 101, 9)))).ends_with(&[(5, 2, 1), (5, 3, 1)]));
    }
}

#[test]
fn an_order_waits_no_longer_than_a_fence_for_an_edit_that_places_nothing() {
    let mut rig = book_of(&[order(1, 1, (Buy, 99, 5)), order(2, 2, (Sell, 101, 5))]);
    rig.enter(Sell, &replace(2, order(3, 2, (Sell, 102, 5))), 1);
    rig.enter(Sell, &replace(2, order(4, 2, (Sell, 99, 5))), 1);
    rig.place(ioc(5, 3, (Sell, 99, 5)));
    assert_eq!(trades(&rig.pass(1)), [(5, 1, 5)]);
}

#[test]
fn a_maker_keeps_both_quotes_though_the_edit_that_crosses_is_the_first_whose_delay_ends() {
    let mut rig = book_of(&[order(1, 1, (Buy, 99, 5)), order(2, 1, (Sell, 101, 5))]);
    for (side, old, price, until) in [(Sell, 2, 96, 50), (Buy, 1, 94, 60)] {
        let (ticket, edit) = (rig.ticket(side), replace(old, order(old + 2, 1, (side, price, 5))));
        rig.call(|book, now| book.enter(ticket, &edit, Wait { fence: 0, until }, now));
    }
    rig.now = 50;
    rig.pass(0);
    assert_eq!(trades(&rig.place(ioc(5, 2, (Buy, 101, 1)))), [], "the old ask's delay is over");
    rig.now = 60;
    assert_eq!(trades(&rig.pass(0)), [(5, 4, 1)]);
    assert_eq!([Buy, Sell].map(|side| rig.book.best(side)), [Some(94), Some(96)]);
}

#[test]
fn a_post_only_edit_that_would_take_is_refused_and_the_old_offer_keeps_its_place() {
    let bids = [order(2, 2, (Buy, 99, 1)), order(3, 3, (Buy, 99, 1))];
    let mut rig = book_of(&[order(1, 1, (Sell, 100, 1)), bids[0], bids[1]]);
    let edit = Placing { tif: TimeInForce::PostOnly, ..order(4, 2, (Buy, 100, 1)) };
    let events = rig.enter(Buy, &replace(2, edit), 0);
    let refusal = Ruling::Ended(Ending::Refused(Reason::WouldTake));
    assert_eq!([2, 4].map(|order| ruling(&events, order)), [None, Some(refusal)]);
    assert_eq!(trades(&rig.place(ioc(5, 4, (Sell, 99, 1)))), [(5, 2, 1)]);
}

#[test]
fn an_ioc_takes_nothing_from_its_expiry_on() {
    for (expiry, taken) in [(1, 0), (2, 1)] {
        let mut rig = book_of(&[order(1, 1, (Sell, 100, 1))]);
        let events = rig.place(Placing { expires_at: Some(expiry), ..ioc(2, 2, (Buy, 100, 1)) });
        assert_eq!(trades(&events).len(), taken);
    }
}

#[test]
fn a_failing_sweep_neither_keeps_an_offer_from_a_taker_nor_shields_it_from_one() {
    let mut rig = book_of(&[order(1, 1, (Sell, 100, 1)), order(2, 1, (Sell, 101, 1))]);
    let (sweep, _) = rig.sweep(sweeping(order(3, 2, (Buy, 100, 1)), 0));
    assert!(rig.place(ioc(4, 3, (Buy, 101, 1))).contains(&Event::Hinders(sweep)));
    rig.enter(Sell, &end(1), 0);
    assert_eq!(trades(&fail(&mut rig, sweep)), [(4, 1, 1)]);
    assert_eq!(rig.book.best(Sell), Some(101));
}

#[test]
fn an_order_that_still_waits_for_one_sweep_keeps_what_another_gives_back() {
    let mut rig = book_of(&[order(1, 1, (Sell, 100, 1)), order(2, 1, (Sell, 101, 1))]);
    let [first, second] =
        [3, 4].map(|number| rig.sweep(sweeping(order(number, 2, (Buy, 101, 1)), 0)).0);
    rig.place(ioc(5, 3, (Buy, 101, 1)));
    fail(&mut rig, second);
    rig.place(Placing { named: Some(id(2)), ..ioc(6, 4, (Buy, 101, 1)) });
    assert_eq!(trades(&rig.call(|book, now| book.sweep_ended(first, true, now))), [(5, 2, 1)]);
}

#[test]
fn a_failing_sweep_neither_shrinks_an_edit_nor_turns_a_reduction_into_a_cancel() {
    let reduce = Entry::Reduce { market: MARKET, order: id(1), lots: 2 };
    for (edit, edited) in [(replace(1, order(3, 1, (Sell, 101, 2))), 3), (reduce, 1)] {
        let mut rig = book_of(&[order(1, 1, (Sell, 100, 5))]);
        let (sweep, _) = rig.sweep(sweeping(order(2, 2, (Buy, 100, 4)), 0));
        rig.enter(Sell, &edit, 0);
        assert_eq!(rig.book.next_timer(), edit.placing().map(|_| 2_251));
        fail(&mut rig, sweep);
        assert_eq!(trades(&rig.place(ioc(4, 3, (Buy, 101, 9)))), [(4, edited, 2)]);
    }
}

#[test]
fn an_edit_waits_no_longer_than_the_sweeps_that_are_left() {
    let mut rig = book_of(&[order(1, 1, (Sell, 100, 5))]);
    rig.sweep(sweeping(order(2, 2, (Buy, 100, 1)), 0));
    rig.now += 1_000;
    let (later, _) = rig.sweep(sweeping(order(3, 3, (Buy, 100, 1)), 0));
    rig.enter(Sell, &replace(1, order(4, 1, (Sell, 101, 5))), 0);
    assert_eq!(rig.book.next_timer(), Some(3_251));
    fail(&mut rig, later);
    assert_eq!(rig.book.next_timer(), Some(2_251));
}

#[test]
fn no_order_waits_for_a_sweep_whose_time_is_up() {
    let mut rig = book_of(&[order(1, 1, (Sell, 100, 1)), order(2, 1, (Sell, 101, 2))]);
    rig.sweep(sweeping(order(3, 2, (Buy, 100, 1)), 0));
    rig.place(ioc(4, 3, (Buy, 101, 1)));
    rig.now = rig.book.next_timer().unwrap();
    assert_eq!((rig.now, ruling(&rig.pass(0), 4)), (2_251, CONTENDED));
    assert_eq!(ruling(&rig.place(ioc(5, 3, (Buy, 101, 1))), 5), CONTENDED);
}

#[test]
fn nor_for_an_offer_that_has_expired_or_in_a_market_that_is_down() {
    for down in [None, Some(Reason::GroupUnreachable)] {
        let mut rig = book_of(&[Placing { expires_at: Some(50), ..order(1, 1, (Sell, 100, 1)) }]);
        rig.sweep(sweeping(order(2, 2, (Buy, 100, 1)), 0));
        assert_eq!(ruling(&rig.place(order(3, 3, (Buy, 100, 1))), 3), None);
        rig.now = if down.is_some() { 49 } else { 50 };
        let events =
            rig.call(
                |book, now| {
                    if down.is_some() { book.set_down(down, now) } else { book.advance(0, now) }
                },
            );
        assert_eq!(ruling(&events, 3), Some(Ruling::Rests));
    }
}

#[test]
fn a_sweep_waits_only_for_younger_ones_and_for_a_second_at_most() {
    let mut rig = book_of(&[order(1, 1, (Sell, 100, 1))]);
    let mut sweep = |age| rig.sweep(sweeping(order(10 + age, 2, (Buy, 100, 1)), age));
    let [holder, younger, older] = [5, 6, 4].map(&mut sweep);
    let outcomes = [&holder, &younger, &older].map(|(ticket, events)| outcome(events, *ticket));
    assert_eq!(outcomes, ["picked", "dies", "waits"].map(Some));
    rig.now = rig.book.next_timer().unwrap();
    assert_eq!((rig.now, outcome(&rig.pass(0), older.0)), (1_001, Some("dies")));
}

#[test]
fn a_sweep_passes_no_tied_offer() {
    let cases = [(100, 6, "dies"), (100, 4, "waits"), (101, 6, "dies"), (101, 4, "waits")];
    for (price, age, expected) in cases {
        let mut rig = book_of(&[order(1, 1, (Sell, 100, 1)), order(2, 1, (Sell, price, 1))]);
        rig.sweep(sweeping(order(3, 2, (Buy, 100, 1)), 5));
        let (sweep, events) = rig.sweep(sweeping(order(4, 3, (Buy, 900, 1)), age));
        assert_eq!(outcome(&events, sweep), Some(expected));
    }
}

#[test]
fn a_waiting_sweep_keeps_its_offers_from_younger_sweeps_and_from_later_orders() {
    let mut rig = book_of(&[order(1, 1, (Sell, 100, 1)), order(2, 1, (Sell, 101, 1))]);
    let (holder, _) = rig.sweep(sweeping(order(3, 2, (Buy, 100, 1)), 5));
    let (older, _) = rig.sweep(sweeping(order(4, 2, (Buy, 101, 2)), 4));
    let (younger, events) = rig.sweep(sweeping(order(5, 2, (Buy, 101, 1)), 6));
    assert_eq!(outcome(&events, younger), Some("dies"));
    rig.place(ioc(6, 3, (Buy, 100, 1)));
    let events = fail(&mut rig, holder);
    assert_eq!((trades(&events), outcome(&events, older)), (vec![], Some("picked")));
    assert_eq!(trades(&fail(&mut rig, older)), [(6, 1, 1)]);
}

#[test]
fn a_sweep_reaches_nothing_behind_an_own_offer() {
    let mut rig = book_of(&[order(3, 2, (Sell, 101, 5))]);
    rig.sweep(sweeping(order(1, 3, (Buy, 101, 1)), 0));
    rig.place(order(2, 1, (Sell, 100, 1)));
    let (sweep, events) = rig.sweep(sweeping(order(4, 1, (Buy, 110, 1)), 0));
    assert!(events.contains(&Event::Swept(sweep, Swept::Refused(Reason::SelfTrade))));
}

#[test]
fn no_order_trades_or_rests_past_a_tie_even_at_its_price() {
    use TimeInForce::*;
    for (tif, better) in [(Ioc, 1), (Gtc, 1), (Fok, 0)] {
        let mut rig = book_of(&[1, 2].map(|number| order(number, 1, (Sell, 100, 1))));
        rig.sweep(sweeping(order(3, 2, (Buy, 100, 1)), 0));
        rig.place(order(4, 1, (Sell, 99, 1)));
        rig.now += 2_250;
        let events = rig.place(Placing { tif, ..order(5, 3, (Buy, 100, 2)) });
        assert_eq!((trades(&events).len(), ruling(&events, 5)), (better, CONTENDED));
    }
    let mut rig = book_of(&[order(1, 1, (Sell, 100, 1))]);
    rig.sweep(sweeping(order(2, 2, (Buy, 100, 1)), 0));
    rig.now += 2_250;
    assert_eq!(
        ruling(&rig.place(Placing { tif: PostOnly, ..order(3, 3, (Buy, 100, 1)) }), 3),
        CONTENDED
    );
}

#[test]
fn a_sweep_with_no_other_legs_waits_rather_than_pass_an_older_offer_at_its_price() {
    let mut rig = book_of(&[1, 2].map(|number| order(number, 1, (Sell, 100, 1))));
    let (first, _) = rig.sweep(sweeping(order(3, 2, (Buy, 100, 1)), 0));
    let (lone, events) =
        rig.sweep(Sweeping { is_alone: true, ..sweeping(order(4, 3, (Buy, 100, 1)), 1) });
    assert_eq!(outcome(&events, lone), Some("waits"));
    let pick = Pick { maker: id(1), price: 100, lots: 1 };
    assert!(fail(&mut rig, first).contains(&Event::Swept(lone, Swept::Picked(vec![(0, pick)]))));
}

/// What a buyer gets behind an edit that would take the best ask, and that `dooms` leaves unplaced.
fn behind_an_edit(expires_at: Option<Millis>, dooms: [Option<Entry>; 2]) -> Vec<(u64, u64, Lots)> {
    let asks = [order(1, 1, (Sell, 100, 1)), order(2, 2, (Sell, 150, 1))];
    let mut rig = book_of(&[asks[0], asks[1], order(3, 2, (Buy, 1, 1))]);
    let [before, after] = dooms;
    before.inspect(|stop| _ = rig.enter(Buy, stop, 1));
    rig.enter(Buy, &replace(3, Placing { expires_at, ..order(4, 2, (Buy, 100, 1)) }), 1);
    after.inspect(|sale| _ = rig.enter(Sell, sale, 0));
    let mut events = rig.place(ioc(5, 3, (Buy, 150, 1)));
    rig.now = 500;
    events.extend(rig.pass(1));
    trades(&events)
}

#[test]
fn an_edit_that_may_expire_or_be_stopped_first_hides_no_offer() {
    assert_eq!(behind_an_edit(Some(480), [None, None]), [(5, 1, 1)]);
    let stop = stop(2, Scope::AllButFrom(Serial::default()));
    assert_eq!(behind_an_edit(None, [Some(stop), None]), [(5, 1, 1)]);
}

#[test]
fn nor_does_one_whose_old_offer_a_second_account_takes() {
    assert_eq!(behind_an_edit(None, [None, Some(place(ioc(6, 4, (Sell, 1, 1))))]), [(5, 1, 1)]);
}

#[test]
fn an_owners_take_of_an_offer_that_a_sweep_has_picked_is_not_told_that_it_is_gone() {
    let mut rig = book_of(&[order(1, 1, (Sell, 100, 1))]);
    rig.sweep(sweeping(order(2, 2, (Buy, 100, 1)), 0));
    rig.place(Placing { named: Some(id(1)), ..ioc(3, 1, (Buy, 100, 1)) });
    rig.now += 2_250;
    assert_eq!(ruling(&rig.pass(0), 3), CONTENDED);
}

#[test]
fn a_take_of_an_offer_that_an_edit_wants_waits_to_learn_whether_it_is_gone() {
    for (is_placed, expected) in [(true, (3, 1, 1)), (false, (4, 1, 1))] {
        let mut rig = book_of(&[order(1, 1, (Sell, 100, 1)), order(2, 2, (Buy, 99, 1))]);
        rig.enter(Buy, &replace(2, order(3, 2, (Buy, 100, 1))), 1);
        let take = Placing { named: Some(id(1)), ..ioc(4, 3, (Buy, 100, 1)) };
        assert_eq!(ruling(&rig.place(take), 4), None);
        let events = if is_placed { rig.pass(1) } else { rig.place(ioc(5, 4, (Sell, 99, 1))) };
        assert_eq!(trades(&events).last(), Some(&expected));
    }
}

#[test]
fn orders_that_crossed_while_the_book_was_down_trade_as_they_would_have_at_their_dates() {
    for_each_seed(300, |seed| {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let dated = |number: u64| {
            let side = if rng.random() { Buy } else { Sell };
            let tif = if rng.random_bool(0.2) { TimeInForce::PostOnly } else { TimeInForce::Gtc };
            let limit = (side, rng.random_range(100..104), rng.random_range(1..4));
            Placing { date: number, tif, ..order(number, number as u8, limit) }
        };
        let (mut orders, mut up, mut down) =
            (Vec::from_iter((1..12).map(dated)), Rig::new(), Rig::new());
        let expected = Vec::from_iter(orders.iter().flat_map(|order| trades(&up.place(*order))));
        // The bids arrive at the healing.
        orders.sort_by_key(|order| order.limit.side == Buy);
        down.now = 100;
        down.call(|book, now| book.set_down(Some(Reason::GroupUnreachable), now));
        let mut events = Vec::from_iter(orders.iter().flat_map(|order| down.place(*order)));
        events.extend(down.call(|book, now| book.set_down(None, now)));
        assert_eq!(trades(&events), expected);
    });
}

#[test]
fn lots_that_came_back_do_not_pass_a_better_and_earlier_order_of_an_outage() {
    let mut rig = book_of(&[order(1, 1, (Buy, 100, 1))]);
    rig.now = 50;
    let events = rig.place(order(2, 2, (Sell, 100, 1)));
    let picks = events.into_iter().find_map(|event| match event {
        harbourline_book::Event::Picked(picks) => Some(picks),
        _ => None,
    });
    rig.call(|book, now| book.set_down(Some(Reason::GroupUnreachable), now));
    rig.call(|book, now| book.picks_ended(picks.as_ref().unwrap(), &[], now));
    rig.call(|book, _| book.hear(Entries::ALONE));
    let better = Placing { date: 40, ..order(3, 3, (Buy, 101, 1)) };
    rig.place(better);
    let sale = order(2, 2, (Sell, 100, 1));
    let expected = trades(&book_of(&[order(1, 1, (Buy, 100, 1)), better]).place(sale));
    assert_eq!(trades(&rig.call(|book, now| book.set_down(None, now))), expected);
}

#[test]
fn orders_cross_in_turn_again_after_the_fills_of_a_healing_have_failed() {
    let mut rig = Rig::new();
    rig.now = 100;
    let go_down = |rig: &mut Rig| {
        rig.call(|book, now| book.set_down(Some(Reason::GroupUnreachable), now));
    };
    go_down(&mut rig);
    for (number, limit) in (1..).zip([(Buy, 100, 2), (Sell, 100, 1), (Sell, 90, 1)]) {
        rig.place(Placing { date: number, ..order(number, number as u8, limit) });
    }
    for _ in 0..3 {
        let events = rig.call(|book, now| book.set_down(None, now));
        assert_eq!(trades(&events), [(2, 1, 1), (3, 1, 1)]);
        go_down(&mut rig);
        for event in events {
            if let Event::Picked(picks) = event {
                rig.call(|book, now| book.picks_ended(&picks, &[], now));
            }
        }
    }
}

#[test]
fn no_plain_order_waits_while_its_book_is_down() {
    for is_down_first in [false, true] {
        let mut rig = book_of(&[order(1, 1, (Sell, 100, 1))]);
        let go_down =
            |rig: &mut Rig| rig.call(|book, now| book.set_down(Some(Reason::FillAborted), now));
        rig.enter(Sell, &end(1), 1);
        is_down_first.then(|| go_down(&mut rig));
        let mut events = rig.place(order(2, 1, (Buy, 100, 1)));
        events.extend(go_down(&mut rig));
        assert_eq!(ruling(&events, 2), Some(Ruling::Rests));
    }
}

#[test]
fn an_edit_that_waits_as_an_outage_ends_has_its_turn_among_the_orders_that_cross() {
    for (rival_date, winner) in [(20, 4), (40, 3)] {
        let mut rig = book_of(&[order(1, 1, (Buy, 100, 1)), order(2, 2, (Sell, 110, 1))]);
        rig.now = 100;
        rig.call(|book, now| book.set_down(Some(Reason::GroupUnreachable), now));
        rig.enter(Sell, &replace(2, Placing { date: 30, ..order(3, 2, (Sell, 100, 1)) }), 1);
        rig.place(Placing { date: rival_date, ..order(4, 3, (Sell, 100, 1)) });
        let mut events = rig.call(|book, now| book.set_down(None, now));
        events.extend(rig.place(ioc(5, 4, (Sell, 100, 1))));
        events.extend(rig.pass(1));
        assert_eq!(trades(&events), [(winner, 1, 1)], "a later order has had the bid");
    }
}

#[test]
fn a_bid_that_has_waited_through_a_stall_costs_no_saved_bid_its_turn() {
    let mut rig = book_of(&[order(1, 1, (Buy, 10, 1))]);
    let (ticket, edit) = (rig.ticket(Buy), replace(1, order(2, 1, (Buy, 11, 1))));
    rig.call(|book, now| book.enter(ticket, &edit, Wait { fence: 0, until: 300 }, now));
    rig.now = 5_000;
    rig.place(order(3, 2, (Sell, 80, 1)));
    rig.call(|book, now| book.set_down(Some(Reason::GroupUnreachable), now));
    rig.place(Placing { date: 2_000, ..order(4, 3, (Buy, 120, 1)) });
    assert_eq!(trades(&rig.call(|book, now| book.set_down(None, now))), [(3, 4, 1)]);
}

#[test]
fn no_later_sweep_takes_what_an_order_needs_behind_a_waiting_sweep() {
    let mut rig = book_of(&[order(1, 1, (Sell, 100, 4)), order(2, 1, (Sell, 101, 7))]);
    let (first, _) = rig.sweep(sweeping(order(3, 2, (Buy, 100, 4)), 1));
    rig.sweep(Sweeping { is_alone: true, ..sweeping(order(4, 3, (Buy, 101, 4)), 2) });
    rig.place(ioc(5, 4, (Buy, 101, 5)));
    rig.sweep(sweeping(Placing { named: Some(id(2)), ..order(6, 5, (Buy, 101, 2)) }, 3));
    let mut events = rig.call(|book, now| book.sweep_ended(first, true, now));
    rig.now += 3_000;
    events.extend(rig.pass(0));
    assert_eq!(trades(&events), [(5, 2, 3)]);
}

#[test]
fn a_sweep_of_several_books_gives_up_its_place_for_lots_that_it_had_not_marked() {
    let mut rig = book_of(&[order(1, 1, (Sell, 100, 4)), order(2, 1, (Sell, 101, 7))]);
    let (first, _) = rig.sweep(sweeping(order(3, 2, (Buy, 100, 4)), 2));
    rig.sweep(sweeping(order(4, 3, (Buy, 101, 4)), 1));
    rig.place(ioc(5, 4, (Buy, 101, 5)));
    let (last, events) =
        rig.sweep(sweeping(Placing { named: Some(id(2)), ..order(6, 5, (Buy, 101, 2)) }, 3));
    assert_eq!(outcome(&events, last), Some("picked"));
    let mut events = rig.call(|book, now| book.sweep_ended(first, true, now));
    rig.now += 3_000;
    events.extend(rig.pass(0));
    assert_eq!(trades(&events), [(5, 2, 5)]);
}

#[test]
fn an_order_that_waits_as_its_book_goes_down_has_no_turn_ahead_of_a_trade() {
    let mut rig = book_of(&[order(1, 1, (Buy, 99, 1)), order(2, 2, (Sell, 101, 1))]);
    rig.place(order(5, 5, (Sell, 110, 1)));
    rig.enter(Sell, &replace(5, order(6, 5, (Sell, 99, 1))), 1);
    rig.place(Placing { date: 1, ..order(3, 3, (Sell, 99, 2)) });
    rig.now = 50;
    assert_eq!(trades(&rig.place(order(4, 4, (Buy, 101, 2)))), [(4, 2, 1)]);
    rig.call(|book, now| book.set_down(Some(Reason::GroupUnreachable), now));
    let events = rig.call(|book, now| book.set_down(None, now));
    assert!(!trades(&events).contains(&(4, 3, 1)), "it is ahead of a bid that has gone past it");
}

#[test]
fn a_bid_on_its_way_goes_behind_a_sale_that_missed_it_unless_it_may_have_had_its_answer() {
    for (is_alone, asked_at, taker) in [(false, 1_500, 2), (false, 2_500, 1), (true, 1_500, 1)] {
        let mut rig = Rig::new();
        rig.now = asked_at;
        rig.place(order(1, 1, (Sell, 99, 1)));
        rig.place(ioc(3, 3, (Sell, 99, 1)));
        rig.now = 3_000;
        rig.call(|book, now| book.set_down(Some(Reason::GroupUnreachable), now));
        is_alone.then(|| rig.call(|book, _| book.hear(Entries::ALONE)));
        rig.place(Placing { date: 100, ..order(2, 2, (Buy, 101, 1)) });
        let events = rig.call(|book, now| book.set_down(None, now));
        assert_eq!(trades(&events), [(taker, 3 - taker, 1)], "{is_alone}, {asked_at}");
    }
}
