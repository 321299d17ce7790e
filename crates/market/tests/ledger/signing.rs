//! O5 and O8: sessions and cited heights say what was signed before a stop, whatever the clocks do.

use crate::harness::Conditions;
use crate::script::*;
use harbourline_types::*;
use std::sync::Arc;

const CANCEL_ALL: Action = Action::CancelAll { market: None };
const DISARM: Action = Action::CancelAllAfter { after_ms: None };

fn quote(price: Ticks) -> Action {
    Action::Place(Order::new(sell(price, 1), Gtc))
}

fn switch(after_ms: Millis) -> Action {
    Action::CancelAllAfter { after_ms: Some(after_ms) }
}

/// Trader 0's request to [`BASE`], from a session whose idea of the time is off by `error`.
fn sign(s: &mut Script, (session, error): (u32, i64), actions: Vec<Action>) -> Request {
    s.session = Some(session);
    let mut request = s.request(0, BASE, actions);
    request.stamp.iter_mut().for_each(|it| it.time = it.time.saturating_add_signed(error));
    request
}

fn run(s: &mut Script, request: &Request) -> Result<Lots, Reason> {
    let id = s.submit(0, request);
    s.outcome(id)
}

fn act(s: &mut Script, session: u32, action: Action) -> Result<Lots, Reason> {
    let request = sign(s, (session, 0), vec![action]);
    run(s, &request)
}

fn with_delay(delay: Millis) -> Script {
    let (genesis, opening) = fixture::small_network(2, 2, FUNDS);
    let mut file = GenesisFile::clone(&genesis);
    file.cancel_delays.extend((delay > 0).then(|| (file.markets[0].name.clone(), delay)));
    let conditions = Conditions { repeats: 1.0, restores: 0.2, ..Conditions::CALM };
    Script::on((Arc::new(Genesis::new(file).unwrap()), opening), conditions, 1)
}

#[test]
fn a_quote_that_overtakes_its_own_sessions_cancel_all_stays_open() {
    for delay in [0, 50] {
        let mut s = with_delay(delay);
        let old = s.rest(0, sell(100, 1));
        let both = sign(&mut s, (1, 0), vec![quote(101), CANCEL_ALL]);
        let [(with, _), (stop, _)] = both.identified().collect::<Vec<_>>()[..] else { panic!() };
        let mut later = sign(&mut s, (1, 0), vec![quote(102)]);
        // The Rust client gives a stop and the orders after it one number.
        later.stamp = both.stamp;
        let theirs = sign(&mut s, (2, 0), vec![quote(103)]);
        if delay > 0 {
            s.submit(0, &both);
            s.run_for(20);
        }
        let [later, theirs] = [later, theirs].map(|request| s.submit(0, &request));
        s.run_for(10);
        s.submit(0, &both);
        // Another session's order that comes behind the stop is refused, and not closed.
        let is_closed = delay == 0;
        let count = 2 + u32::from(is_closed);
        assert!(matches!(s.answer(stop), Record::Acknowledged { closed, .. } if closed == count));
        s.finish();
        let closed = [old, with, theirs, later].map(|order| s.closed(order).is_some());
        assert_eq!(closed, [true, true, is_closed, false], "{delay}");
        assert_eq!(s.outcome(theirs), if is_closed { Ok(0) } else { Err(Reason::Stopped) });
    }
}

#[test]
fn a_taker_that_overtakes_its_own_sessions_cancel_all_still_fills() {
    let mut s = Script::new(5, 2);
    s.rest(1, buy(100, 1));
    let stop = sign(&mut s, (1, 0), vec![CANCEL_ALL]);
    s.cut.insert(QUOTE);
    let ioc = s.place(0, sell(100, 1), Ioc);
    s.run_for(10);
    let stop = s.submit(0, &stop);
    s.run_for(400);
    s.cut.clear();
    assert!(matches!(s.answer(stop), Record::Acknowledged { closed: 0, .. }));
    assert_eq!(s.outcome(ioc), Ok(1));
    s.finish();
}

#[test]
fn a_stamp_that_claims_to_follow_a_stop_spares_nothing_that_the_stop_had_seen() {
    let mut s = Script::new(2, 1);
    let mut forged = sign(&mut s, (1, 0), vec![quote(100)]);
    forged.stamp.iter_mut().for_each(|stamp| stamp.sequence = u64::MAX);
    assert_eq!((run(&mut s, &forged), act(&mut s, 1, CANCEL_ALL)), (Ok(0), Ok(0)));
    assert_eq!(s.holds(0, BASE), (0, 0));
    s.finish();
}

#[test]
fn another_programs_stop_is_ordered_by_heights_and_by_no_clock() {
    for stop in [CANCEL_ALL, switch(0)] {
        let mut s = Script::new(2, 1);
        let held = sign(&mut s, (1, 20_000), vec![quote(100)]);
        let mut boastful = sign(&mut s, (1, 0), vec![quote(100)]);
        boastful.seen = Seen::from_iter([(BASE, u64::MAX)]);
        s.run_for(1_000);
        assert_eq!(act(&mut s, 2, stop), Ok(0));
        let after = sign(&mut s, (1, -20_000), vec![quote(101)]);
        let outcomes = [held, boastful, after].map(|request| run(&mut s, &request));
        assert_eq!(outcomes, [Err(Reason::Stopped), Err(Reason::StaleCitation), Ok(0)]);
        s.finish();
    }
}

#[test]
fn a_session_that_stops_last_is_still_bound_by_the_stops_of_many_others() {
    let mut s = Script::new(2, 1);
    let own = sign(&mut s, (1, 0), vec![CANCEL_ALL]);
    let held = sign(&mut s, (1, 0), vec![quote(100)]);
    (2..12).for_each(|session| assert_eq!(act(&mut s, session, CANCEL_ALL), Ok(0)));
    assert_eq!([own, held].map(|it| run(&mut s, &it)), [Ok(0), Err(Reason::Stopped)]);
    s.finish();
}

#[test]
fn a_stop_in_another_payer_ends_a_sweep_that_its_home_has_just_admitted() {
    for ahead in [0, 3_000] {
        let mut s = Script::new(3, 2);
        s.groups[QUOTE.index()].ahead = ahead;
        s.rest(0, sell(100, 1));
        s.rest(0, on(1, buy(100, 1)));
        s.cut.insert(QUOTE);
        let held = s.sweep(1, &[(buy(100, 1), &[]), (on(1, sell(100, 1)), &[])]);
        s.session = Some(2);
        let stop = s.act(1, BASE, CANCEL_ALL);
        s.answer(stop);
        s.cut.clear();
        assert_eq!(s.outcome(held), Err(Reason::Stopped));
        s.finish();
        assert_eq!(s.trades, 0);
    }
}

#[test]
fn a_cancel_all_lists_the_fills_that_it_waited_for() {
    for (trader, group) in [(0, BASE), (1, QUOTE)] {
        let mut s = Script::new(2, 2);
        let offer = s.rest(0, sell(100, 5));
        let ioc = s.place(1, buy(100, 2), Ioc);
        s.run_for(7);
        let stop = s.act(trader, group, CANCEL_ALL);
        let listed: Vec<_> =
            s.answer(stop).finished().iter().map(|it| (it.order, it.lots)).collect();
        assert_eq!(listed, [(if trader == 0 { offer } else { ioc }, 2)]);
        s.finish();
    }
}

#[test]
fn a_request_with_no_stamp_is_refused() {
    let mut s = Script::new(2, 2);
    s.session = None;
    for action in [quote(100), Action::Transfer { to: account(1), amount: 1 }, CANCEL_ALL] {
        let id = s.act(0, BASE, action);
        assert_eq!(s.outcome(id), Err(Reason::Unstamped));
    }
    s.finish();
}

fn may_trade(s: &mut Script) -> bool {
    let by_key = Request { signer: Some(account(1)), ..s.request(0, BASE, vec![quote(9)]) };
    let by_key = s.submit(1, &by_key);
    s.outcome(by_key).is_ok()
}

#[test]
fn a_revocation_beats_every_grant_that_has_not_seen_it() {
    let key = account(1);
    for grant_runs_first in [false, true] {
        let mut s = Script::new(2, 2);
        let grant = sign(&mut s, (1, 900), vec![Action::GrantKey { key }]);
        assert!(!grant_runs_first || run(&mut s, &grant) == Ok(0));
        let revoke = sign(&mut s, (2, -20_000), vec![Action::RevokeKey { key }]);
        assert_eq!(run(&mut s, &revoke), Ok(0));
        assert!(grant_runs_first || run(&mut s, &grant) == Err(Reason::Superseded));
        assert!(!may_trade(&mut s));
        assert_eq!(act(&mut s, 1, Action::GrantKey { key }), Ok(0));
        assert!(may_trade(&mut s));
        s.finish();
    }
}

#[test]
fn a_late_renewal_does_not_let_its_session_undo_an_arming_that_it_has_not_seen() {
    for undoing in [DISARM, switch(600_000)] {
        let mut s = Script::new(2, 1);
        let [first, second, undoing] =
            [switch(60_000), switch(60_000), undoing].map(|it| sign(&mut s, (1, 0), vec![it]));
        assert_eq!(act(&mut s, 2, switch(60_000)), Ok(0));
        assert_eq!((run(&mut s, &first), run(&mut s, &second)), (Ok(0), Ok(0)));
        assert_eq!(run(&mut s, &undoing), Err(Reason::Superseded));
        assert_eq!(act(&mut s, 1, DISARM), Ok(0));
        s.finish();
    }
}

#[test]
fn a_late_revocation_does_not_let_its_session_undo_a_grant_that_it_has_not_seen() {
    let (mut s, key) = (Script::new(2, 1), account(1));
    let wide = Action::grant(key, Rights { daily_limit: 100, ..Rights::default() });
    let [revocation, wide] =
        [Action::RevokeKey { key }, wide].map(|it| sign(&mut s, (1, 0), vec![it]));
    assert_eq!(act(&mut s, 2, Action::GrantKey { key }), Ok(0));
    assert_eq!((run(&mut s, &revocation), run(&mut s, &wide)), (Ok(0), Err(Reason::Superseded)));
    s.finish();
}

#[test]
fn a_disarming_must_have_seen_the_arming() {
    let mut s = Script::new(2, 1);
    let held = sign(&mut s, (1, 20_000), vec![DISARM]);
    assert_eq!(act(&mut s, 2, switch(60_000)), Ok(0));
    assert_eq!((run(&mut s, &held), act(&mut s, 1, DISARM)), (Err(Reason::Superseded), Ok(0)));
    s.finish();
}

#[test]
fn cancel_alls_that_spare_every_offer_keep_nobody_from_the_book() {
    let mut s = Script::with(2, 2, Conditions::CALM, 1);
    let stops = Vec::from_iter((0..200).map(|_| s.request(0, BASE, vec![CANCEL_ALL])));
    (0..4).for_each(|_| s.flood(0, Order::new(sell(100, 1), Gtc), 25_000));
    let mut reads = Vec::new();
    for (number, stop) in stops.iter().enumerate() {
        s.submit(0, stop);
        s.run_for(1);
        if number == 10 {
            reads.push(s.ask(BASE, Query::Book { market: MarketId(0), after: None, levels: 1 }));
        }
    }
    assert!(s.answers.contains_key(&reads[0]), "the read waits for later stops");
    let book = s.answer(reads[0]).reading().unwrap().reading.clone();
    assert!(matches!(&book, Reading::Book { levels, .. } if levels[0].lots == 100_000), "{book:?}");
}
