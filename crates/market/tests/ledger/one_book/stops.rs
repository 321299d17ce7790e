//! D13: a stop is one step in each book, for asks and for bids, and a switch is just a stop.

use crate::harness::Conditions;
use crate::one_book::{script, script_with};
use crate::script::*;
use harbourline_types::*;

const CANCEL_ALL: Action = Action::CancelAll { market: None };

/// One lot at 100 on each side, with the group that holds it and the order that takes it.
fn sides() -> [(GroupId, Limit, Limit); 2] {
    [(BASE, sell(100, 1), buy(100, 1)), (QUOTE, buy(100, 1), sell(100, 1))]
}

/// The three ways to stop trader 0's orders when this arrives, and the cause that each gives.
fn stops(s: &Script) -> [(Action, CloseCause); 3] {
    [
        (CANCEL_ALL, CloseCause::CancelAll),
        (Action::CancelAllAfter { after_ms: Some(0) }, CloseCause::DeadMansSwitch),
        (Action::CancelSessionAt { at: s.now + 6 }, CloseCause::DeadMansSwitch),
    ]
}

/// With a fence in market 0, and no delay to speak of.
fn fenced(groups: u16, traders: u32) -> Script {
    let conditions = Conditions { repeats: 1.0, restores: 0.2, ..Conditions::CALM };
    Script::on(with_delay((groups, traders), 1), conditions, 1)
}

fn offer(limit: Limit) -> Action {
    Action::Place(Order::new(limit, Gtc))
}

fn cause(s: &Script, order: ActionId) -> Option<CloseCause> {
    s.closed(order).map(|(cause, ..)| cause)
}

/// Takes all that the book offers, and checks that it picked nothing which had ended.
fn take_all(s: &mut Script, taker: Limit) -> Lots {
    let ioc = s.place(1, Limit { lots: 100, ..taker }, Ioc);
    let Record::Completed(Completed { filled, reason: None, .. }) = s.answer(ioc) else {
        panic!("{:?}", s.answer(ioc));
    };
    filled
}

#[test]
fn a_stop_passes_no_earlier_order_and_its_end_lists_what_that_took() {
    for ((group, maker, taker), way) in
        sides().into_iter().flat_map(|side| [0, 1, 2].map(|way| (side, way)))
    {
        let mut s = fenced(2, 2);
        let [taken, left] = [maker; 2].map(|limit| s.rest(0, limit));
        let (stop, expected) = stops(&s)[way].clone();
        let (ioc, stop) = (s.place(1, taker, Ioc), s.act(0, group, stop));
        assert_eq!(s.outcome(ioc), Ok(1));
        s.finish();
        assert_eq!(
            (s.settled(group)[0].maker().order, s.closed(left)),
            (taken, Some((expected, 0, 1)))
        );
        let end =
            s.records(group).find(|record| matches!(record, Record::SwitchDone { .. })).cloned();
        let listed = end.unwrap_or_else(|| s.answer(stop));
        let listed = Vec::from_iter(listed.finished().iter().map(|done| (done.order, done.lots)));
        assert_eq!(listed, [(taken, 1)][..usize::from(way < 2)], "{group}, way {way}");
    }
}

#[test]
fn an_order_gets_nothing_once_a_stop_has_had_its_delay_and_one_exchange() {
    for (delay, way) in [0, 200].into_iter().flat_map(|delay| [0, 1, 2].map(|way| (delay, way))) {
        for (group, maker, taker) in sides() {
            let mut s = Script::on(with_delay((2, 2), delay), Conditions::CALM, 1);
            let offer = s.rest(0, maker);
            let (stop, expected) = stops(&s)[way].clone();
            s.act(0, group, stop);
            s.run_for(delay + 7);
            assert_eq!(take_all(&mut s, taker), 0, "{group}, way {way}, {delay} ms");
            s.finish();
            assert_eq!(cause(&s, offer), Some(expected));
        }
    }
}

#[test]
fn an_offer_is_listed_until_its_book_has_stopped_it() {
    for (group, maker, _) in sides() {
        let mut s = Script::on(with_delay((2, 2), 200), Conditions::CALM, 1);
        let offer = s.rest(0, maker);
        let stop = s.act(0, group, CANCEL_ALL);
        s.run_for(100);
        let read = s.read(group, Query::Orders { owner: account(0), which: Which::Id(offer) });
        assert!(matches!(read, Reading::Orders(orders) if orders.len() == 1));
        assert!(matches!(s.answer(stop), Record::Acknowledged { closed: 1, .. }));
        assert_eq!(s.holds(0, group), (0, 0));
        s.finish();
    }
}

#[test]
fn a_cancel_all_spares_just_what_was_signed_after_it_in_whatever_order_they_come() {
    for (group, maker, taker) in sides() {
        let mut s = script(2, 2);
        let before = s.request(0, group, vec![offer(maker)]);
        let both = s.request(0, group, vec![offer(maker), CANCEL_ALL, offer(maker)]);
        let [overtaking, after] = [(); 2].map(|_| s.request(0, group, vec![offer(maker)]));
        for request in [&before, &overtaking, &both, &after] {
            s.submit(0, request);
        }
        assert!(matches!(s.answer(both.id_at(1)), Record::Acknowledged { closed: 2, .. }));
        assert!(s.now < crate::harness::START + 20, "it takes one exchange");
        assert_eq!(take_all(&mut s, taker), 3);
        s.finish();
        assert!([&before, &both].iter().all(|request| s.closed(request.id_at(0)).is_some()));
    }
}

#[test]
fn no_replacement_outlives_a_stop_that_comes_behind_it() {
    for ((group, maker, taker), way) in
        sides().into_iter().flat_map(|side| (0..4).map(move |way| (side, way)))
    {
        for gap in 0..14 {
            let mut s = fenced(2, 2);
            let old = s.rest(0, maker);
            let edit = Action::Place(Order { replaces: Some(old), ..Order::new(maker, Gtc) });
            let actions = if way == 3 { vec![edit, CANCEL_ALL] } else { vec![edit] };
            let request = s.request(0, group, actions);
            s.submit(0, &request);
            s.run_for(gap);
            stops(&s).get(way).into_iter().for_each(|(stop, _)| _ = s.act(0, group, stop.clone()));
            s.run_for(40);
            assert_eq!(
                (s.holds(0, group), take_all(&mut s, taker)),
                ((0, 0), 0),
                "{group} {way} {gap}"
            );
            s.finish();
        }
    }
}

#[test]
fn a_session_that_is_numbered_anew_still_cancels_what_it_has_seen() {
    for (group, maker, taker) in sides() {
        let mut s = script(2, 2);
        s.rest(0, maker);
        s.rest(0, maker);
        let mut stop = s.request(0, group, vec![CANCEL_ALL]);
        stop.stamp.iter_mut().for_each(|stamp| stamp.sequence = 0);
        let stop = s.submit(0, &stop);
        assert!(matches!(s.answer(stop), Record::Acknowledged { closed: 2, .. }));
        assert_eq!((s.holds(0, group), take_all(&mut s, taker)), ((0, 0), 0));
        s.finish();
    }
}

#[test]
fn a_sessions_switch_ends_only_what_that_session_had_signed() {
    for (group, maker, taker) in sides() {
        let mut s = script(2, 2);
        let own = s.rest(0, maker);
        s.act(0, group, Action::CancelSessionAt { at: s.now + 500 });
        s.rest(0, maker);
        s.session = Some(2);
        s.rest(0, maker);
        s.run_for(500);
        assert_eq!(
            (cause(&s, own), take_all(&mut s, taker)),
            (Some(CloseCause::DeadMansSwitch), 2)
        );
        s.finish();
    }
}

#[test]
fn a_slow_market_delays_only_its_own_offers() {
    // Markets 0 and 1 have one keeper, and markets 1 and 2 one sender.
    for (group, limit, [slow, quick]) in
        [(BASE, sell(9, 1), [0, 1]), (GroupId(2), buy(9, 1), [2, 1])]
    {
        let mut s = fenced(3, 1);
        let [slow, quick] = [slow, quick].map(|market| s.rest(0, on(market, limit)));
        s.cut.insert(QUOTE);
        let stop = s.act(0, group, CANCEL_ALL);
        s.run_for(20);
        assert_eq!(
            [slow, quick].map(|order| cause(&s, order)),
            [None, Some(CloseCause::CancelAll)]
        );
        assert!(!s.answers.contains_key(&stop));
        s.run_for(2_600);
        assert!(matches!(s.answers[&stop].1, Record::Acknowledged { closed: 2, .. }));
        s.finish();
    }
}

#[test]
fn an_order_that_needs_the_funds_waits_for_the_stop_before_it() {
    for (group, all) in [(BASE, sell(1, FUNDS / 10)), (QUOTE, buy(1, FUNDS))] {
        let mut s = script(2, 1);
        s.rest(0, all);
        let request = s.request(0, group, vec![CANCEL_ALL, offer(all)]);
        s.submit(0, &request);
        assert_eq!(s.outcome(request.id_at(1)), Ok(0));
        s.finish();
    }
}

#[test]
fn more_switches_than_a_commit_can_close_for_all_fire_on_time() {
    const MANY: u64 = 2_300;
    for (group, maker, taker) in sides() {
        let conditions = Conditions { restores: 0.05, seats: 4, ..Conditions::CALM };
        let mut s = script_with(2, MANY as u32 + 2, conditions, 1);
        let due = s.now + 1_005;
        for trader in 2..MANY + 2 {
            let switch = match trader % 2 {
                0 => Action::CancelAllAfter { after_ms: Some(1_000) },
                _ => Action::CancelSessionAt { at: due },
            };
            let request = s.request(trader, group, vec![switch, offer(maker)]);
            s.submit(trader, &request);
        }
        s.run_until(due + 1);
        assert_eq!(take_all(&mut s, taker), 0);
        s.finish();
        assert!((2..MANY + 2).all(|trader| s.holds(trader, group) == (0, 0)));
    }
}

/// More than one commit can close or withdraw.
const CROWD: usize = 70_000;

#[test]
fn a_crowd_of_dead_offers_is_in_no_depth_or_trade_and_is_closed_a_few_at_a_time() {
    for ((group, maker, taker), expires) in
        sides().into_iter().flat_map(|side| [(side, false), (side, true)])
    {
        let mut s = script_with(2, 3, Conditions { restores: 0.005, ..Conditions::CALM }, 1);
        let due = s.now + 1_000;
        let order = Order { expires_at: Some(due).filter(|_| expires), ..Order::new(maker, Gtc) };
        (0..7).for_each(|_| s.flood(0, order.clone(), CROWD / 7));
        s.rest(2, Limit { lots: 2, ..maker });
        s.run_until(due - 5);
        (!expires).then(|| s.act(0, group, CANCEL_ALL));
        s.run_for(11);
        let book = s.ask(group, Query::Book { market: MarketId(0), after: None, levels: 9 });
        let Reading::Book { levels, .. } = s.answer(book).reading().unwrap().reading.clone() else {
            panic!()
        };
        assert!(levels.iter().map(|level| level.lots).eq([2]), "{levels:?}");
        let ioc = s.place(1, Limit { lots: 9, ..taker }, Ioc);
        s.run_for(if group == BASE { 10 } else { 5 });
        assert!(s.holds(0, group).1 > 0, "{group}, {expires}: some must be left to close");
        assert_eq!(s.outcome(ioc), Ok(2));
        s.run_for(200);
        assert_eq!(s.holds(0, group), (0, 0));
        let closes = s.groups[group.index()].records.iter();
        let heights = closes.filter(|(_, record)| matches!(record, Record::Closed(_)));
        let heights = Vec::from_iter(heights.map(|(at, _)| at.height));
        assert!(heights.chunk_by(|a, b| a == b).all(|commit| commit.len() <= CROWD / 10));
    }
}

#[test]
fn the_audit_passes_a_pick_between_two_stops_of_which_only_the_first_has_work() {
    let mut s = Script::delaying((2, 2), 30);
    s.conditions.repeats = 0.0;
    s.rest(0, buy(100, 1));
    s.act(0, QUOTE, Action::CancelAll { market: None });
    s.run_for(6);
    // In one commit, the sender then grants the pick, hears of its end and of the stop's, and takes another stop.
    s.paused.insert(QUOTE);
    s.place(1, sell(100, 1), Ioc);
    s.run_for(3_000);
    s.act(0, QUOTE, Action::CancelAll { market: None });
    s.run_for(200);
    s.paused.clear();
    s.finish();
    assert!(s.records(QUOTE).any(|it| matches!(it, Record::Claimed(_))));
}
