//! O18: a session's switch ends that session's orders, wherever they are, and no others.

use crate::script::*;
use harbourline_market::bounds::MAX_SESSION_SWITCHES;
use harbourline_types::*;

const LAPSED: CloseCause = CloseCause::DeadMansSwitch;

/// Trader 0's `order`, behind a setting for `after_ms` from now.
fn guarded(s: &mut Script, order: Order, after_ms: Millis) -> Request {
    let (group, setting) =
        (s.payer(&order.limit), Action::CancelSessionAt { at: s.now + after_ms });
    s.request(0, group, vec![setting, Action::Place(order)])
}

fn send(s: &mut Script, request: &Request) -> ActionId {
    s.submit(0, request);
    s.run_for(40);
    request.id_at(1)
}

fn rest(s: &mut Script, price: Ticks, after_ms: Millis) -> ActionId {
    let request = guarded(s, Order::new(sell(price, 1), Gtc), after_ms);
    send(s, &request)
}

fn cause(s: &Script, order: ActionId) -> Option<CloseCause> {
    s.closed(order).map(|it| it.0)
}

#[test]
fn it_ends_its_own_sessions_offers_and_no_others() {
    let mut s = Script::new(2, 2);
    let own = rest(&mut s, 100, 1_000);
    s.session = Some(2);
    let longer = rest(&mut s, 101, 60_000);
    s.session = Some(3);
    let unguarded = s.rest(0, sell(102, 1));
    let held = s.request(0, BASE, vec![Action::Place(Order::new(sell(103, 1), Gtc))]);
    s.run_for(800);
    assert_eq!(cause(&s, own), None);
    s.run_for(300);
    let held = s.submit(0, &held);
    s.finish();
    assert_eq!(s.outcome(held), Ok(0));
    let causes = [own, longer, unguarded, held].map(|it| cause(&s, it));
    assert_eq!(causes, [Some(LAPSED), None, None, None]);
}

#[test]
fn a_renewal_that_is_held_back_neither_puts_it_off_nor_brings_it_forward() {
    let mut s = Script::new(2, 2);
    let (start, offer) = (s.now, rest(&mut s, 100, 1_000));
    let [held, last] = [2_000, 3_000]
        .map(|ms| s.request(0, BASE, vec![Action::CancelSessionAt { at: start + ms }]));
    s.submit(0, &last);
    s.run_until(start + 1_900);
    s.submit(0, &held);
    s.run_until(start + 2_990);
    assert_eq!(cause(&s, offer), None);
    s.run_for(200);
    assert_eq!(cause(&s, offer), Some(LAPSED));
    s.finish();
}

#[test]
fn an_order_that_comes_after_its_switch_was_due_is_refused() {
    let mut s = Script::new(2, 2);
    s.rest(1, buy(100, 1));
    let late = guarded(&mut s, Order::new(sell(100, 1), Ioc), 1_000);
    s.run_for(1_000);
    let late = send(&mut s, &late);
    assert_eq!(s.outcome(late), Err(Reason::Stopped));
    s.finish();
}

#[test]
fn an_order_gets_nothing_once_the_firing_has_had_its_delay_and_one_exchange() {
    for delay in [0, 200] {
        let mut s = Script::delaying((2, 2), delay);
        let (due, offer) = (s.now + 7_000, rest(&mut s, 100, 7_000));
        s.run_until(due + delay.max(10));
        let ioc = s.place(1, buy(100, 1), Ioc);
        s.finish();
        assert_eq!((s.outcome(ioc), cause(&s, offer)), (Ok(0), Some(LAPSED)), "{delay}");
    }
}

#[test]
fn it_holds_though_more_are_due_than_a_commit_can_fire() {
    const MANY: u64 = 4_300;
    let mut s = Script::new(2, MANY as u32 + 1);
    (s.conditions.repeats, s.conditions.restores, s.conditions.seats) = (0.0, 0.05, 4);
    let at = s.now + 1_000;
    for trader in 0..MANY {
        let actions =
            vec![Action::CancelSessionAt { at }, Action::Place(Order::new(sell(9, 1), Gtc))];
        let request = s.request(trader, BASE, actions);
        s.submit(trader, &request);
    }
    s.run_until(at - 5);
    s.act(MANY - 1, BASE, Action::CancelSessionAt { at: at + 600_000 });
    s.run_until(at + 1);
    let ioc = s.place(MANY, buy(9, 100), Ioc);
    s.finish();
    assert_eq!((s.outcome(ioc), s.holds(MANY - 1, BASE).1), (Ok(0), 0));
}

#[test]
fn a_maker_that_stops_its_short_renewals_passes_no_earlier_order() {
    let mut s = Script::delaying((2, 2), 200);
    let (taken, left) = (rest(&mut s, 100, 5_000), rest(&mut s, 101, 500));
    s.run_for(4_880);
    for _ in 0..100 {
        s.act(0, BASE, Action::CancelSessionAt { at: s.now + 8 });
        s.run_for(1);
    }
    let ioc = s.place(1, buy(100, 1), Ioc);
    s.finish();
    assert_eq!(s.outcome(ioc), Ok(1));
    assert_eq!([taken, left].map(|it| cause(&s, it)), [None, Some(LAPSED)]);
}

#[test]
fn a_short_setting_passes_no_earlier_order_and_spares_the_sessions_next() {
    let mut s = Script::delaying((2, 2), 200);
    let (taken, left) = (s.rest(0, sell(100, 1)), s.rest(0, sell(101, 1)));
    let ioc = s.place(1, buy(100, 1), Ioc);
    s.act(0, BASE, Action::CancelSessionAt { at: s.now + 7 });
    s.run_for(150);
    assert_eq!(cause(&s, left), None);
    let unguarded = s.place(0, sell(103, 1), Gtc);
    s.run_for(150);
    assert_eq!((s.outcome(unguarded), cause(&s, unguarded)), (Ok(0), None));
    let next = rest(&mut s, 102, 60_000);
    s.finish();
    assert_eq!(s.outcome(ioc), Ok(1));
    assert_eq!([taken, left, next].map(|it| cause(&s, it)), [None, Some(LAPSED), None]);
}

#[test]
fn one_that_is_not_renewed_passes_no_earlier_order() {
    let filled = |before_ms| {
        let mut s = Script::delaying((2, 2), 200);
        let due = s.now + 1_000;
        rest(&mut s, 100, 1_000);
        s.run_until(due - before_ms);
        let ioc = s.place(1, buy(100, 1), Ioc);
        s.outcome(ioc)
    };
    assert_eq!(filled(50), Ok(1));
    // It is escrowed 5 ms after it is sent.
    assert_eq!(filled(6), Ok(1), "the lapse passed it");
    assert_eq!(filled(5), Ok(0));
}

#[test]
fn sessions_that_lapse_one_after_another_keep_nobody_from_the_book() {
    let mut s = Script::with(2, 2, crate::harness::Conditions::CALM, 1);
    (0..4).for_each(|_| s.flood(0, Order::new(sell(100, 1), Gtc), 25_000));
    let mut reads = Vec::new();
    for session in 2..200 {
        s.session = Some(session);
        let request = guarded(&mut s, Order::new(sell(99, 1), Gtc), 20);
        s.submit(0, &request);
        s.run_for(1);
        if session == 150 {
            reads.push(s.ask(BASE, Query::Book { market: MarketId(0), after: None, levels: 1 }));
        }
    }
    assert!(s.answers.contains_key(&reads[0]), "the read waits for later firings");
    s.run_for(30);
    let book = s.read(BASE, Query::Book { market: MarketId(0), after: None, levels: 1 });
    assert!(matches!(&book, Reading::Book { levels, .. } if levels[0].price == 100), "{book:?}");
}

#[test]
fn no_replacement_slips_past_a_firing() {
    for sent_before in (0..400).step_by(20) {
        let mut s = Script::delaying((2, 2), 200);
        let (due, old) = (s.now + 1_000, rest(&mut s, 100, 1_000));
        let new = Order { replaces: Some(old), ..Order::new(sell(101, 1), Gtc) };
        let new = guarded(&mut s, new, 960);
        s.run_until(due - sent_before);
        send(&mut s, &new);
        s.finish();
        assert_eq!(s.holds(0, BASE), (0, 0), "{sent_before}");
    }
}

#[test]
fn a_taker_passes_the_offers_that_a_long_firing_has_yet_to_close() {
    let mut s = Script::new(2, 2);
    s.conditions.restores = 0.02;
    s.flood(0, Order::new(sell(100, 1), Gtc), 20_000);
    rest(&mut s, 100, 500);
    s.session = Some(2);
    s.rest(0, sell(101, 1));
    while !s.records(BASE).rev().take(2_000).any(|it| matches!(it, Record::Closed(_))) {
        s.run_for(1);
    }
    s.place(1, buy(101, 1), Ioc);
    s.finish();
    assert_eq!(Vec::from_iter(s.settled(BASE).iter().map(|it| it.price)), [101]);
}

#[test]
fn an_order_whose_setting_is_refused_is_refused_for_the_same_reason() {
    let mut s = Script::new(2, 2);
    for session in 0..=MAX_SESSION_SWITCHES {
        s.session = Some(session as u32);
        let order = rest(&mut s, 100, 60_000);
        let expected =
            if session < MAX_SESSION_SWITCHES { Ok(0) } else { Err(Reason::TooManyOpen) };
        assert_eq!(s.outcome(order), expected);
    }
    s.act(0, QUOTE, Action::Transfer { to: account(1), amount: FUNDS });
    s.run_for(40);
    let unfunded = guarded(&mut s, Order::new(buy(1, 1), Gtc), 1_000);
    let unfunded = send(&mut s, &unfunded);
    assert_eq!(s.outcome(unfunded), Err(Reason::InsufficientFunds));
    s.finish();
}

#[test]
fn it_ends_an_earlier_order_with_no_setting_of_its_own_that_waits_or_is_on_its_way() {
    for (has_arrived, is_set_anew) in [(true, false), (false, false), (false, true)] {
        let mut s = Script::new(3, 2);
        s.session = Some(2);
        let funds = s.rest(0, sell(100, FUNDS / 10));
        crate::endings::hold_in_vain(&mut s, funds, 1_000);
        s.act(0, BASE, crate::endings::replacing(funds, sell(200, 1), Gtc));
        s.run_for(20);
        s.session = Some(1);
        let order = Order::new(sell(100, FUNDS / 10 - 1), Gtc);
        let request = s.request(0, BASE, vec![Action::Place(order.clone())]);
        has_arrived.then(|| s.submit(0, &request));
        s.act(0, BASE, Action::CancelSessionAt { at: s.now + 100 });
        s.run_for(6_000);
        is_set_anew.then(|| s.act(0, BASE, Action::CancelSessionAt { at: s.now + 60_000 }));
        s.run_for(40);
        let id = s.submit(0, &request);
        assert_eq!(s.outcome(id), Err(Reason::Stopped), "{has_arrived}, {is_set_anew}");
        let next = s.order(0, order);
        assert_eq!(s.outcome(next), Ok(0));
        s.finish();
    }
}

#[test]
fn a_key_neither_puts_off_anothers_switch_nor_keeps_its_room_once_revoked() {
    let (mut s, key) = (Script::new(2, 2), account(1));
    s.act(0, BASE, Action::GrantKey { key });
    rest(&mut s, 100, 60_000);
    let set = |s: &mut Script, session, after_ms| {
        s.session = Some(session);
        let request = s.request(0, BASE, vec![Action::CancelSessionAt { at: s.now + after_ms }]);
        let id = s.submit(1, &Request { signer: Some(key), ..request });
        s.outcome(id)
    };
    assert_eq!(set(&mut s, 1, 3_600_000), Err(Reason::NotAuthorised));
    assert_eq!(set(&mut s, 2, 1 << 40), Err(Reason::Malformed));
    assert!((2..200).any(|session| set(&mut s, session, 3_600_000) == Err(Reason::TooManyOpen)));
    s.act(0, BASE, Action::RevokeKey { key });
    s.run_for(40);
    let order = rest(&mut s, 100, 60_000);
    assert_eq!(s.outcome(order), Ok(0));
    s.finish();
}

#[test]
fn it_outlasts_an_upgrade() {
    let mut s = Script::new(2, 2);
    let offer = rest(&mut s, 100, 1_000);
    s.groups[BASE.index()].import(|row| row);
    // The other group has not upgraded, so the stop waits out its fence.
    s.run_for(3_000);
    assert_eq!(cause(&s, offer), Some(LAPSED));
}
