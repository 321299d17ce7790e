//! No call's work grows with the offers in the book, and what one leaves over is done by the next (D24).

use crate::rig::*;
use harbourline_book::Event;
use harbourline_types::book::{Scope, *};
use harbourline_types::*;
use rand::{Rng, SeedableRng};

const PILE: u64 = 60_000;
/// A call begins no step past a portion of visits, and one step meets at most a portion each of dead,
/// own and other offers, twice.
const MOST_VISITS: usize = 4 * limits::MAX_TRADES;

/// Owner 1's asks, numbered from 1.
fn pile(ask: impl Fn(Placing) -> Placing) -> Rig {
    let mut rig = Rig::new();
    (1..=PILE).for_each(|number| _ = rig.place(ask(order(number, 1, (Side::Sell, 100, 1)))));
    rig.book.take_visits();
    rig
}

/// Gives all the events until the book is idle, and how many more calls that took.
fn drain(rig: &mut Rig, mut events: Vec<Event>) -> (Vec<Event>, usize) {
    for calls in 0.. {
        assert!(rig.book.clone().take_visits() <= MOST_VISITS);
        rig.call(|book, _| _ = book.take_visits());
        if !rig.book.is_busy() {
            return (events, calls);
        } else if calls == 1 {
            rig.restore();
        }
        events.extend(rig.pass(0));
    }
    unreachable!()
}

fn ioc(number: u64, owner: u8, lots: Lots) -> Placing {
    Placing { tif: TimeInForce::Ioc, ..order(number, owner, (Side::Buy, 200, lots)) }
}

#[test]
fn a_large_order_takes_in_portions_and_no_later_entry_passes_it() {
    let mut rig = pile(|ask| ask);
    let mut events = rig.place(ioc(PILE + 1, 2, PILE - 1));
    events.extend(rig.place(ioc(PILE + 2, 3, 5)));
    let (events, calls) = drain(&mut rig, events);
    let taker = |maker| if maker < PILE { PILE + 1 } else { PILE + 2 };
    assert!(trades(&events).into_iter().eq((1..=PILE).map(|maker| (taker(maker), maker, 1))));
    let fits = |event: &Event| !matches!(event, Event::Picked(all) if all.picks.len() > limits::MAX_TRADES);
    assert!(calls > 50 && events.iter().all(fits));
}

#[test]
fn an_order_stops_at_the_first_of_a_pile_of_its_owners_offers() {
    let mut rig = pile(|ask| ask);
    let events = rig.place(ioc(PILE + 1, 1, 1));
    let stopped = Ruling::Ended(Ending::Closed(CloseCause::SelfTrade));
    assert_eq!((ruling(&events, PILE + 1), rig.book.take_visits()), (Some(stopped), 1));
    assert_eq!(rig.book.offers(Side::Sell), PILE as usize);
}

#[test]
fn a_fok_of_more_offers_than_one_fill_has_is_refused() {
    let mut rig = pile(|ask| ask);
    let fok = |number, lots| Placing { tif: TimeInForce::Fok, ..ioc(number, 2, lots) };
    let refusal = Ruling::Ended(Ending::Refused(Reason::TooManyOffers));
    assert_eq!(ruling(&rig.place(fok(0, 1_025)), 0), Some(refusal));
    rig.now += 1;
    assert_eq!(trades(&rig.place(fok(0, 1_024))).len(), 1_024);
}

#[test]
fn a_refusal_costs_a_fraction_of_a_fill_however_many_legs_it_has() {
    let mut rig = pile(|ask| ask);
    let order = Placing { tif: TimeInForce::Fok, ..ioc(0, 2, PILE) };
    let sweep = sweeping(order, 0);
    rig.place(order);
    assert!(rig.book.take_visits() < 70);
    rig.sweep(Sweeping { legs: vec![sweep.legs[0].clone(); limits::MAX_LEGS], ..sweep });
    assert!(rig.book.take_visits() < 400);
}

#[test]
fn dead_offers_cost_nothing_until_they_are_in_the_way_and_are_closed_at_the_callers_pace() {
    for (is_stop, tif) in
        [true, false].into_iter().flat_map(|way| [(way, TimeInForce::Ioc), (way, TimeInForce::Fok)])
    {
        let mut rig = pile(|ask| Placing { expires_at: Some(50).filter(|_| !is_stop), ..ask });
        rig.place(order(PILE + 1, 2, (Side::Sell, 99, 1)));
        rig.place(order(PILE + 2, 2, (Side::Sell, 101, 1)));
        rig.now = 50;
        let events = rig.enter(
            Side::Sell,
            &stop(u8::from(is_stop), Scope::AllButFrom(Serial::default())),
            0,
        );
        assert_eq!((events.len(), drain(&mut rig, Vec::new()).1), (2, 0));

        let events = rig.place(Placing { tif, ..ioc(0, 3, 2) });
        let (events, calls) = drain(&mut rig, events);
        assert_eq!(trades(&events), [(0, PILE + 1, 1), (0, PILE + 2, 1)]);
        assert!((2..8).contains(&calls), "{calls}");

        let (mut rulings, mut calls) = (0, 0);
        while rig.book.next_timer().is_some() {
            rulings += rig.call(|book, now| assert!(book.close_dead(1_024, now) <= 1_024)).len();
            calls += 1;
        }
        assert_eq!((rulings, calls), (if is_stop { 0 } else { PILE as usize }, 59));
        assert_eq!(rig.book.offers(Side::Sell), 2);
    }
}

#[test]
fn many_stops_under_way_end_exactly_what_each_covers_and_are_then_forgotten() {
    for_each_seed(200, |seed| {
        let (mut rng, mut rig) = (rand_chacha::ChaCha8Rng::seed_from_u64(seed), Rig::new());
        let mut live = Vec::<Placing>::new();
        for number in 1..1_500 {
            let serial: Serial = (rng.random_range(0..3), rng.random_range(0..30)).into();
            let scope = match rng.random_range(0..200) {
                0 => Scope::AllButFrom(serial),
                1..4 => Scope::SessionThrough(serial),
                4 => {
                    rig.call(|book, now| _ = book.close_dead(1, now));
                    continue;
                }
                _ => {
                    live.push(Placing { serial, ..order(number, 1, (Side::Sell, 100, 1)) });
                    rig.place(live[live.len() - 1]);
                    continue;
                }
            };
            rig.enter(Side::Sell, &stop(1, scope), 0);
            live.retain(|order| !scope.covers(order.serial));
        }
        let mut closed = Rig::new();
        closed.book = rig.book.clone();
        closed.call(|book, now| _ = book.close_dead(usize::MAX, now));
        assert_eq!((closed.book.offers(Side::Sell), closed.book.next_timer()), (live.len(), None));
        let events = rig.place(ioc(0, 2, Lots::MAX));
        rig.book.take_visits();
        let makers = trades(&drain(&mut rig, events).0).into_iter().map(|(_, maker, _)| id(maker));
        assert!(makers.eq(live.iter().map(|order| order.party.order)));
    });
}

#[test]
fn a_pile_of_waiting_ends_costs_other_entries_nothing() {
    let mut rig = pile(|ask| ask);
    (1..=PILE).for_each(|number| _ = rig.enter(Side::Sell, &end(number), 1));
    rig.book.take_visits();
    assert_eq!(trades(&rig.place(ioc(0, 2, 1))), [(0, 1, 1)]);
    assert!(rig.book.take_visits() <= 2);
    let events = rig.pass(1);
    let done = drain(&mut rig, events).0.into_iter().filter_map(|event| match event {
        Event::Done(ticket) => Some(ticket.number),
        _ => None,
    });
    assert!(done.eq(PILE + 1..=2 * PILE));
}

#[test]
fn past_the_room_for_waiters_an_order_is_refused() {
    let mut rig = Rig::new();
    rig.place(order(1, 1, (Side::Sell, 100, 1)));
    rig.place(order(2, 1, (Side::Sell, 101, 9_000)));
    let (sweep, _) = rig.sweep(sweeping(order(3, 2, (Side::Buy, 100, 1)), 0));
    let rulings = (4..9_000).map(|number| ruling(&rig.place(ioc(number, 3, 1)), number));
    let first = rulings.enumerate().find_map(|(before, ruling)| Some((before, ruling?)));
    assert_eq!(
        first,
        Some((MOST_WAITING_ORDERS, Ruling::Ended(Ending::Refused(Reason::Contended))))
    );
    rig.book.take_visits();
    let events = rig.call(|book, now| book.sweep_ended(sweep, false, now));
    let taken = trades(&drain(&mut rig, events).0);
    assert_eq!((taken.len(), taken[0]), (MOST_WAITING_ORDERS, (4, 1, 1)));
}

/// The work of a burst of edits that take, from the first to a sale behind them all.
fn visits_of_a_burst(edits: u64) -> usize {
    let mut rig = Rig::new();
    rig.place(order(0, 9, (Side::Buy, 100, 1_000_000)));
    (1..=edits).for_each(|old| _ = rig.place(order(old, 1, (Side::Sell, 300, 1))));
    rig.book.take_visits();
    for old in 1..=edits {
        rig.enter(Side::Sell, &replace(old, order(edits + old, 1, (Side::Sell, 100, 1))), 1);
    }
    let sale = Placing { tif: TimeInForce::Ioc, ..order(9 * edits, 2, (Side::Sell, 100, 1)) };
    let mut events = [rig.place(sale), rig.pass(1)].concat();
    while rig.book.is_busy() {
        events.extend(rig.pass(1));
    }
    assert!(trades(&events).iter().map(|it| it.0).eq((edits + 1..=2 * edits).chain([9 * edits])));
    rig.book.take_visits()
}

#[test]
fn a_burst_of_edits_costs_a_few_visits_each() {
    for edits in [1_000, 30_000] {
        assert!(visits_of_a_burst(edits) < 4 * edits as usize);
    }
}

#[test]
fn however_many_sweeps_end_in_a_commit_the_line_is_scanned_once_for_them() {
    let mut rig = Rig::new();
    (1..=200).for_each(|number| _ = rig.place(order(number, 1, (Side::Sell, 100, 1))));
    let sweep = |number| rig.sweep(sweeping(order(number, 2, (Side::Buy, 100, 1)), number)).0;
    let sweeps = Vec::from_iter((201..=300).map(sweep));
    (301..2_000).for_each(|number| _ = rig.place(ioc(number, 3, 1)));
    rig.book.take_visits();
    rig.now += 1;
    let mut events = Vec::new();
    for sweep in sweeps {
        events.extend(rig.call_alone(|book, now| book.sweep_ended(sweep, false, now)));
    }
    assert!(rig.book.take_visits() < 1_000);
    events.extend(rig.call(|_, _| ()));
    let taken = trades(&drain(&mut rig, events).0);
    assert!(taken.into_iter().eq((1..=200).map(|maker| (300 + maker, maker, 1))));
}

#[test]
fn a_stop_that_waits_costs_no_more_for_a_pile_of_offers_and_no_later_order_takes_them() {
    let mut rig = pile(|ask| ask);
    rig.place(order(PILE + 1, 2, (Side::Buy, 90, 1)));
    rig.enter(Side::Buy, &replace(PILE + 1, order(PILE + 2, 2, (Side::Buy, 100, 1))), 1);
    rig.enter(Side::Sell, &stop(1, Scope::AllButFrom(Serial::default())), 0);
    rig.place(Placing { named: Some(id(PILE)), ..ioc(PILE + 3, 3, 1) });
    rig.place(ioc(PILE + 4, 3, 5));
    assert!(rig.book.take_visits() < 10);
    let events = rig.pass(1);
    assert_eq!(trades(&drain(&mut rig, events).0), [(PILE + 2, 1, 1)]);
}

/// A commit has 16,384 visits.
#[test]
fn one_traders_failing_foks_have_a_small_share_of_a_commit() {
    let mut rig = pile(|ask| ask);
    (0..256).for_each(|_| _ = rig.place(Placing { tif: TimeInForce::Fok, ..ioc(0, 2, PILE) }));
    assert!(rig.book.take_visits() < 4_096, "one trader has had a whole commit");
    let fok = |number, owner| Placing { tif: TimeInForce::Fok, ..ioc(number, owner, 1) };
    assert_eq!(trades(&rig.place(fok(0, 3))).len(), 1);
    rig.now += 1;
    assert_eq!(trades(&rig.place(fok(0, 2))).len(), 1);
}
