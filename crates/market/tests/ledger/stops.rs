//! O5, O8 and O11: a stop ends all that was signed before it, and what is dead counts for nothing.

use crate::harness::Conditions;
use crate::script::*;
use harbourline_types::*;

const CANCEL_ALL: Action = Action::CancelAll { market: None };

fn switch(after_ms: Millis) -> Action {
    Action::CancelAllAfter { after_ms: Some(after_ms) }
}

fn quote(price: Ticks) -> Action {
    Action::Place(Order::new(sell(price, 1), Gtc))
}

/// Each kind of order that never rests, to buy one lot at 100 in market 0.
fn takers(offer: ActionId) -> [Action; 4] {
    let (limit, fee) = (buy(100, 1), None);
    [
        Action::Place(Order::new(limit, Ioc)),
        Action::Place(Order::new(limit, Fok)),
        Action::Take { limit, offer, fee },
        Action::Sweep { legs: vec![SweepLeg { limit, offers: Vec::new() }], fee },
    ]
}

#[test]
fn an_escrowed_taker_fills_after_a_cancel_all_or_the_switch_only_in_the_fill_that_it_lists() {
    for (kind, is_healed) in (0..4).flat_map(|kind| [(kind, true), (kind, false)]) {
        for stop in [CANCEL_ALL, switch(0)] {
            let mut s = Script::new(5, 2);
            let offer = s.rest(0, sell(100, 1));
            s.cut.insert(BASE);
            let taker = s.act(1, QUOTE, takers(offer)[kind].clone());
            s.run_for(50);
            let stopping = s.act(1, QUOTE, stop.clone());
            s.run_for(if is_healed { 650 } else { 5_000 });
            s.cut.clear();
            let answer = s.answer(stopping);
            assert!(stop != CANCEL_ALL || s.holds(1, QUOTE).1 == 0, "answered with escrow held");
            let outcome = if is_healed { Ok(1) } else { Err(Reason::Stopped) };
            assert_eq!(s.outcome(taker), outcome, "{kind}: {stop:?}");
            s.finish();
            let fill = FillId { home: QUOTE, sequence: 1 };
            let lists = |it: &Record| matches!(it, Record::Stopped { under_way, .. } if *under_way == [fill]);
            assert!(s.records(QUOTE).any(lists) && s.trades == u64::from(is_healed));
            let done = s.records(QUOTE).find(|it| matches!(it, Record::SwitchDone { .. }));
            let end = if stop == CANCEL_ALL { &answer } else { done.expect("the switch ends") };
            let traded = is_healed.then_some(Finished { fill, order: taker, lots: 1 });
            assert_eq!(end.finished(), traded.as_slice());
        }
    }
}

#[test]
fn a_cancel_all_waits_for_a_fill_that_is_about_to_be_made() {
    let mut s = Script::new(2, 2);
    s.rest(0, sell(100, 1));
    let ioc = s.place(1, buy(100, 1), Ioc);
    s.run_for(2);
    let stop = s.act(1, QUOTE, CANCEL_ALL);
    s.answer(stop);
    assert!(s.answers.contains_key(&ioc));
    assert_eq!((s.outcome(ioc), s.holds(1, QUOTE)), (Ok(1), (-100, 0)));
    s.finish();
}

#[test]
fn a_cancel_all_waits_for_a_fok_that_waits_for_a_sweep_and_lists_its_fill() {
    let mut s = Script::new(5, 3);
    s.rest(0, sell(100, 1));
    s.cut.insert(GroupId(2));
    let in_third = (0..).map(MarketId).zip(s.genesis.markets.clone());
    let (market, _) =
        in_third.into_iter().find(|(_, m)| (m.base, m.quote) == (QUOTE, GroupId(2))).unwrap();
    s.sweep(1, &[(buy(100, 1), &[]), (Limit { market, ..sell(1, 1) }, &[])]);
    s.run_for(30);
    let fok = s.place(2, buy(100, 1), Fok);
    s.run_for(30);
    let stop = s.act(2, QUOTE, CANCEL_ALL);
    let listed = Vec::from_iter(s.answer(stop).finished().iter().map(|it| (it.order, it.lots)));
    assert_eq!((listed, s.outcome(fok)), (vec![(fok, 1)], Ok(1)));
    assert!(s.answers[&fok].0 <= s.answers[&stop].0);
    s.finish();
}

#[test]
fn an_arriving_offer_does_not_claim_again_after_its_switch_has_fired() {
    let mut s = Script::new(5, 2);
    s.rest(0, sell(100, 1));
    s.cut.insert(BASE);
    let order = s.place(1, buy(100, 1), Gtc);
    s.act(1, QUOTE, switch(20));
    s.answer(order);
    s.finish();
    assert_eq!((s.trades, s.closed(order)), (0, Some((CloseCause::DeadMansSwitch, 0, 1))));
    assert!(matches!(s.answer(order), Record::Completed(Completed { resting: 0, .. })));
}

#[test]
fn a_held_order_is_refused_and_one_signed_after_the_stop_rests_at_once() {
    for (stop, session) in [(CANCEL_ALL, 1), (CANCEL_ALL, 2), (switch(0), 1)] {
        let mut s = Script::new(2, 1);
        let held = s.request(0, BASE, vec![quote(100)]);
        s.session = Some(session);
        let stop = s.act(0, BASE, stop);
        s.answer(stop);
        s.session = Some(1);
        let fresh = s.act(0, BASE, quote(101));
        assert_eq!(s.outcome(fresh), Ok(0));
        s.run_until(held.admit_by - 10);
        let held = s.submit(0, &held);
        assert_eq!((s.outcome(held), s.closed(fresh)), (Err(Reason::Stopped), None));
        s.finish();
    }
}

#[test]
fn one_session_needs_no_clock_to_order_its_stop_and_its_orders() {
    let mut s = Script::new(2, 1);
    let timed = |request: Request, time| Request {
        stamp: request.stamp.map(|it| Stamp { time, ..it }),
        ..request
    };
    let now = s.now;
    let before = timed(s.request(0, BASE, vec![quote(100)]), now + 5_000);
    let both = s.request(0, BASE, vec![quote(101), CANCEL_ALL, quote(102)]);
    let after = timed(s.request(0, BASE, vec![quote(103)]), now - 60_000);
    s.submit(0, &both);
    s.run_for(1);
    let [before, after] = [&before, &after].map(|request| s.submit(0, request));
    assert_eq!([before, after].map(|id| s.outcome(id)), [Err(Reason::Stopped), Ok(0)]);
    s.answer(both.id_at(1));
    assert_eq!(s.holds(0, BASE), (-20, 20));
    s.finish();
}

#[test]
fn a_stop_in_one_market_spares_the_others_and_lasts_as_long_as_any_request() {
    let mut s = Script::new(3, 1);
    let held = |s: &mut Script, market, valid_for| {
        let request =
            s.request(0, BASE, vec![Action::Place(Order::new(on(market, sell(9, 1)), Gtc))]);
        Request { admit_by: s.now + valid_for, ..request }
    };
    let longest = 2 * s.genesis.timings.admit_window_ms;
    let requests =
        [held(&mut s, 0, longest), held(&mut s, 1, longest), held(&mut s, 0, longest + 1)];
    s.act(0, BASE, Action::CancelAll { market: Some(MarketId(0)) });
    while s.now < requests[0].admit_by - 2_000 {
        s.read(BASE, Query::Health);
        s.run_for(1_000);
    }
    let outcomes = requests.map(|request| s.submit(0, &request)).map(|id| s.outcome(id));
    assert_eq!(outcomes, [Err(Reason::Stopped), Ok(0), Err(Reason::Stopped)]);
    s.finish();
}

#[test]
fn a_stop_in_any_group_that_pays_ends_a_held_sweep() {
    let mut s = Script::new(3, 2);
    s.rest(0, sell(100, 1));
    s.rest(0, on(1, buy(100, 1)));
    let legs =
        [buy(100, 1), on(1, sell(100, 1))].map(|limit| SweepLeg { limit, offers: Vec::new() });
    let held = s.request(1, QUOTE, vec![Action::Sweep { legs: legs.into(), fee: None }]);
    let stop = s.act(1, BASE, switch(0));
    s.answer(stop);
    let sweep = s.submit(1, &held);
    assert_eq!(s.outcome(sweep), Err(Reason::Stopped));
    s.finish();
    assert_eq!(s.trades, 0);
}

#[test]
fn a_stop_ends_a_held_sweep_whose_home_has_a_clock_that_is_ahead() {
    let mut s = Script::new(3, 2);
    s.groups[QUOTE.index()].ahead = 3_000;
    s.rest(0, sell(100, 1));
    s.rest(0, on(1, buy(100, 1)));
    let sign = |s: &mut Script| {
        let legs =
            [buy(100, 1), on(1, sell(100, 1))].map(|limit| SweepLeg { limit, offers: vec![] });
        let request = s.request(1, QUOTE, vec![Action::Sweep { legs: legs.into(), fee: None }]);
        Request { stamp: request.stamp.map(|it| Stamp { time: it.time + 3_000, ..it }), ..request }
    };
    let held = sign(&mut s);
    s.run_for(10);
    s.session = Some(2);
    let stop = s.act(1, BASE, CANCEL_ALL);
    s.answer(stop);
    s.session = Some(1);
    let sweeps = [held, sign(&mut s)].map(|request| s.submit(1, &request));
    assert_eq!(sweeps.map(|sweep| s.outcome(sweep)), [Err(Reason::Stopped), Ok(2)]);
    s.finish();
}

#[test]
fn of_two_settings_the_one_signed_later_holds() {
    let key = account(1);
    let (grant, revoke) = (Action::GrantKey { key }, Action::RevokeKey { key });
    let disarm = Action::CancelAllAfter { after_ms: None };
    for (earlier, later) in [(&grant, &revoke), (&switch(50), &disarm)] {
        let mut s = Script::new(2, 2);
        let offer = s.rest(0, sell(9, 1));
        // As over HTTP, the earlier one may be admitted for longer.
        let held =
            Request { admit_by: s.now + 30_000, ..s.request(0, BASE, vec![earlier.clone()]) };
        s.run_for(1_000);
        s.session = Some(2);
        let later = s.act(0, BASE, later.clone());
        assert_eq!(s.outcome(later), Ok(0));
        let held = s.submit(0, &held);
        assert_eq!(s.outcome(held), Err(Reason::Superseded));
        let by_key = Request { signer: Some(key), ..s.request(0, BASE, vec![quote(9)]) };
        let by_key = s.submit(1, &by_key);
        assert_eq!(s.outcome(by_key), Err(Reason::NotAuthorised));
        s.finish();
        assert_eq!(s.closed(offer), None);
    }
}

#[test]
fn a_setting_that_ran_is_not_undone_by_an_earlier_one_whose_signer_knew_the_time_better() {
    let key = account(1);
    let disarm = Action::CancelAllAfter { after_ms: None };
    for (earlier, later, first_runs_first) in [
        (Action::GrantKey { key }, Action::RevokeKey { key }, false),
        (Action::GrantKey { key }, Action::RevokeKey { key }, true),
        (switch(60_000), disarm.clone(), false),
        (disarm, switch(60_000), false),
    ] {
        let mut s = Script::new(2, 2);
        let earlier = s.request(0, BASE, vec![earlier]);
        if first_runs_first {
            s.submit(0, &earlier);
        }
        s.run_for(20);
        s.session = Some(2);
        let mut later = s.request(0, BASE, vec![later]);
        later.stamp.iter_mut().for_each(|stamp| stamp.time -= 200);
        let later = s.submit(0, &later);
        assert!(matches!(s.answer(later), Record::Acknowledged { .. }));
        let earlier = s.submit(0, &earlier);
        assert!(first_runs_first || s.outcome(earlier) == Err(Reason::Superseded));
        let by_key = Request { signer: Some(key), ..s.request(0, BASE, vec![quote(9)]) };
        let by_key = s.submit(1, &by_key);
        assert_eq!(s.outcome(by_key), Err(Reason::NotAuthorised));
    }
}

#[test]
fn another_programs_change_of_a_key_does_not_hide_the_order_of_ones_own() {
    let mut s = Script::new(2, 2);
    let key = account(1);
    let [revoke, grant] = [Action::RevokeKey { key }, Action::GrantKey { key }]
        .map(|action| s.request(0, BASE, vec![action]));
    s.run_for(20);
    s.session = Some(2);
    let theirs = s.act(0, BASE, Action::GrantKey { key });
    assert_eq!(s.outcome(theirs), Ok(0));
    let ids = [&grant, &revoke].map(|request| s.submit(0, request));
    assert_eq!(ids.map(|id| s.outcome(id)), [Ok(0), Err(Reason::Superseded)]);
}

#[test]
fn an_arriving_offer_does_not_take_what_is_offered_after_it_has_expired() {
    // In the last case it is behind more than one commit can close.
    for (lifetime, crowd) in [(20, 0), (400, 0), (400, 2_000)] {
        let mut s = Script::new(5, 2);
        let first = s.rest(0, sell(100, 1));
        let end = s.now + lifetime;
        if crowd > 0 {
            s.flood(1, Order { expires_at: Some(end), ..Order::new(buy(1, 1), Gtc) }, crowd);
        }
        s.cut.insert(BASE);
        let bid = Order { expires_at: Some(end), ..Order::new(buy(100, 1), Gtc) };
        let bid = s.act(1, QUOTE, Action::Place(bid));
        s.run_for(700);
        s.cancel(0, first);
        s.act(0, BASE, quote(100));
        s.run_for(10);
        s.finish();
        assert_eq!((s.trades, s.closed(bid)), (0, Some((CloseCause::Expired, 0, 1))));
    }
}

#[test]
fn two_programs_may_keep_one_switch_armed_at_once() {
    let mut s = Script::new(2, 1);
    let both = [1, 2].map(|session| {
        s.session = Some(session);
        s.request(0, BASE, vec![switch(60_000)])
    });
    s.run_for(50);
    for request in both {
        let arming = s.submit(0, &request);
        assert_eq!(s.outcome(arming), Ok(0));
    }
}

#[test]
fn no_clock_lets_a_held_arming_undo_another_programs_setting() {
    let disarm = Action::CancelAllAfter { after_ms: None };
    for later in [switch(20_000), switch(90_000), disarm] {
        let mut s = Script::new(2, 1);
        let mut held = s.request(0, BASE, vec![switch(60_000)]);
        held.stamp.iter_mut().for_each(|stamp| stamp.time += 900);
        s.session = Some(2);
        let later = s.act(0, BASE, later);
        assert_eq!(s.outcome(later), Ok(0));
        let held = s.submit(0, &held);
        assert_eq!(s.outcome(held), Err(Reason::Superseded));
    }
}

#[test]
fn a_setting_from_a_clock_that_is_ahead_shuts_out_nobody() {
    let mut s = Script::new(2, 1);
    let mut early = s.request(0, BASE, vec![switch(60_000)]);
    early.stamp.iter_mut().for_each(|stamp| stamp.time += 9_000);
    let early = s.submit(0, &early);
    s.answer(early);
    s.session = Some(2);
    let disarm = s.act(0, BASE, Action::CancelAllAfter { after_ms: None });
    assert_eq!(s.outcome(disarm), Ok(0));
    s.finish();
}

/// More than one commit can close or withdraw.
const MANY: usize = 80_000;

/// Trader 0 has `MANY` offers at 9 that die at the time returned, and trader 1 two lots at 10.
fn doomed_book(by_switch: bool) -> (Script, Millis) {
    let mut s = Script::with(2, 3, Conditions { restores: 0.03, ..Conditions::CALM }, 1);
    let due = s.now + 1_000;
    let expires_at = Some(due).filter(|_| !by_switch);
    s.flood(0, Order { expires_at, ..Order::new(sell(9, 1), Gtc) }, MANY);
    s.rest(1, sell(10, 2));
    if by_switch {
        // Its stop takes one exchange (D13).
        let after_ms = due - s.now - 5 - 11;
        s.act(0, BASE, switch(after_ms));
    }
    (s, due)
}

#[test]
fn dead_offers_are_in_no_book_price_or_trade_long_before_they_are_closed() {
    for by_switch in [false, true] {
        let (mut s, due) = doomed_book(by_switch);
        s.run_until(due - 10);
        let ioc = s.place(2, buy(10, 1), Ioc);
        let post_only = {
            s.run_for(5);
            s.place(2, buy(9, 1), PostOnly)
        };
        let book = s.read(BASE, Query::Book { market: MarketId(0), after: None, levels: 9 });
        let Reading::Book { levels, .. } = book else { panic!() };
        assert!(levels.iter().map(|level| level.price).eq([10]), "{levels:?}");
        assert_eq!([ioc, post_only].map(|order| s.outcome(order)), [Ok(1), Ok(0)]);
        assert!(s.holds(0, BASE).1 > 0, "the test must ask while some are still to close");
        s.finish();
        assert_eq!((s.holds(0, BASE), s.holds(2, QUOTE)), ((0, 0), (-19, 9)));
    }
}

#[test]
fn a_commit_whose_time_trails_still_bars_what_another_client_signed_before() {
    let mut s = Script::new(2, 1);
    let ahead = |s: &mut Script, session, action, lead| {
        s.session = Some(session);
        let mut request = s.request(0, BASE, vec![action]);
        request.stamp.iter_mut().for_each(|stamp| stamp.time += lead);
        request
    };
    let held = [quote(9), switch(60_000)].map(|action| ahead(&mut s, 1, action, 30));
    let disarm = Action::CancelAllAfter { after_ms: None };
    let later = [CANCEL_ALL, disarm].map(|action| ahead(&mut s, 2, action, 40));
    let ids: Vec<_> = later.iter().chain(&held).map(|request| s.submit(0, request)).collect();
    let outcomes: Vec<_> = ids.into_iter().map(|id| s.outcome(id)).collect();
    assert_eq!(outcomes, [Ok(0), Ok(0), Err(Reason::Stopped), Err(Reason::Superseded)]);
    s.finish();
}

/// Sends `action` with any place in any session.
fn numbered(s: &mut Script, (session, sequence): (u32, u64), action: Action) -> ActionId {
    let mut request = s.request(0, BASE, vec![action]);
    request.stamp = Some(Stamp { time: s.now, session, sequence });
    s.submit(0, &request)
}

#[test]
fn a_program_that_numbers_its_session_from_the_start_again_fails_no_audit() {
    let mut s = Script::new(2, 1);
    let stop = numbered(&mut s, (7, 50), CANCEL_ALL);
    s.answer(stop);
    crate::client_ids::wait(&mut s, 600_000);
    s.read(BASE, Query::Health);
    let order = numbered(&mut s, (7, 0), quote(100));
    assert_eq!(s.outcome(order), Ok(0));
    s.finish();
}

#[test]
fn no_choice_of_sessions_and_sequence_numbers_fails_an_audit() {
    let mut s = Script::new(2, 1);
    let stops: Vec<_> = (1..9).map(|session| numbered(&mut s, (session, 50), CANCEL_ALL)).collect();
    stops.into_iter().for_each(|stop| _ = s.answer(stop));
    for session in 1..9 {
        let order = numbered(&mut s, (session, 0), quote(100));
        s.answer(order);
    }
    s.finish();
}

#[test]
fn the_last_sequence_numbers_fail_no_audit() {
    let mut s = Script::new(2, 1);
    let stop = numbered(&mut s, (7, u64::MAX), CANCEL_ALL);
    s.answer(stop);
    let order = numbered(&mut s, (7, u64::MAX - 1), quote(100));
    s.answer(order);
    s.finish();
}
