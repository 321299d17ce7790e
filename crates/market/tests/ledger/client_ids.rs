//! O1 and O9: a retry runs once, and no record vouches for an action that did not run.

use crate::script::*;
use harbourline_market::bounds::Room;
use harbourline_market::rows::Row;
use harbourline_types::*;

/// Signs `action` anew, under the client id `name`.
pub fn named(s: &mut Script, trader: u64, name: &str, action: &Action) -> ActionId {
    dated(s, trader, (name, None), action)
}

/// The same, maybe with the time of its first try.
pub fn dated(
    s: &mut Script,
    trader: u64,
    (name, first): (&str, Option<Millis>),
    action: &Action,
) -> ActionId {
    let mut request = s.request(trader, BASE, vec![action.clone()]);
    request.extras.push((0, Extra::ClientId(name.parse().unwrap())));
    request.extras.extend(first.map(|time| (0, Extra::FirstTried(time))));
    let id = s.submit(trader, &request);
    s.answer(id);
    id
}

/// Lets time pass with nothing on its way.
pub fn wait(s: &mut Script, ms: Millis) {
    s.run_for(2_000);
    s.now += ms - 2_000;
}

pub fn duplicate(s: &mut Script, id: ActionId) -> Option<Duplicate> {
    if let Record::Duplicate(duplicate) = s.answer(id) { Some(*duplicate) } else { None }
}

fn quote(price: Ticks) -> Action {
    Action::Place(Order::new(sell(price, 1), Gtc))
}

/// A try under the client id "a", by a program that has just started.
fn new_try(s: &mut Script, action: Action) -> Request {
    s.run_for(10);
    s.session = s.session.map(|it| it + 1);
    let mut request = s.request(0, BASE, vec![action]);
    request.extras.push((0, Extra::ClientId("a".parse().unwrap())));
    request
}

fn outcome_of(s: &mut Script, request: &Request) -> Result<Lots, Reason> {
    let id = s.submit(0, request);
    s.outcome(id)
}

fn unfunded() -> Action {
    Action::Place(Order::new(sell(9, FUNDS), Gtc))
}

#[test]
fn a_try_that_was_held_up_does_not_run_once_its_retry_has_been_refused() {
    for held_ms in [2_000, 230_000] {
        let mut s = Script::new(2, 2);
        let mut held = new_try(&mut s, quote(9));
        held.admit_by += held_ms - 2_000;
        let retry = new_try(&mut s, unfunded());
        assert_eq!(outcome_of(&mut s, &retry), Err(Reason::InsufficientFunds));
        wait(&mut s, held_ms);
        (0..5).for_each(|_| _ = s.read(BASE, Query::Health));
        let late = outcome_of(&mut s, &held);
        s.finish();
        let outcome = late;
        assert_eq!(outcome, Err(Reason::RefusedMeanwhile));
    }
}

#[test]
fn a_try_that_was_held_up_does_not_run_once_its_retry_has_been_told_anothers_refusal() {
    for (first, held) in [(0, 1), (1, 0)] {
        let mut s = Script::new(2, 2);
        s.rest(1, sell(9, 1));
        // A bid is refused only by its keeper, so the first try is under way when the last comes.
        let fok = Action::Place(Order::new(buy(9, 2), Fok));
        let tries = [(); 3].map(|()| Request { group: QUOTE, ..new_try(&mut s, fok.clone()) });
        s.conditions.delay_ms = (50, 50);
        let first = s.submit(0, &tries[first]);
        s.run_for(10);
        let last = s.submit(0, &tries[2]);
        assert!(matches!(duplicate(&mut s, last).unwrap().fate, Fate::Pending { .. }));
        assert_eq!(s.outcome(first), Err(Reason::NotEnoughOffered));
        s.rest(1, sell(9, 1));
        assert_eq!(outcome_of(&mut s, &tries[held]), Err(Reason::RefusedMeanwhile));
        s.finish();
    }
}

#[test]
fn a_try_that_was_held_up_does_not_run_once_its_retry_has_been_refused_by_another_group() {
    let mut s = Script::new(2, 2);
    let [held, retry] =
        [(); 2].map(|()| new_try(&mut s, Action::Place(Order::new(sell(9, 1), Fok))));
    assert_eq!(outcome_of(&mut s, &retry), Err(Reason::NotEnoughOffered));
    s.rest(1, buy(9, 1));
    assert_eq!(outcome_of(&mut s, &held), Err(Reason::RefusedMeanwhile));
}

/// The same request from a signer whose clock is a minute fast.
fn from_a_fast_clock(request: Request) -> Request {
    let stamp = request.stamp.map(|it| Stamp { time: it.time + 60_000, ..it });
    Request { admit_by: request.admit_by + 60_000, stamp, ..request }
}

#[test]
fn a_refusal_bars_no_try_that_is_signed_after_it() {
    for is_fast in [false, true] {
        let mut s = Script::new(2, 2);
        let mut refused = new_try(&mut s, unfunded());
        refused.admit_by += 20_000;
        let refused = if is_fast { from_a_fast_clock(refused) } else { refused };
        assert_eq!(outcome_of(&mut s, &refused), Err(Reason::InsufficientFunds));
        let anew = new_try(&mut s, quote(9));
        let stamp = anew.stamp.map(|it| Stamp { time: it.time - 5_000, ..it });
        assert_eq!(outcome_of(&mut s, &Request { stamp, ..anew }), Ok(0));
        assert_eq!(s.holds(0, BASE).1, 10);
    }
}

#[test]
fn a_try_that_was_held_up_does_not_run_once_its_retry_has_been_refused_for_its_citation() {
    let mut s = Script::new(2, 2);
    let refused = from_a_fast_clock(new_try(&mut s, unfunded()));
    assert_eq!(outcome_of(&mut s, &refused), Err(Reason::InsufficientFunds));
    let held = new_try(&mut s, quote(9));
    let retry = Request { seen: refused.seen, ..new_try(&mut s, quote(9)) };
    assert_eq!(outcome_of(&mut s, &retry), Err(Reason::StaleCitation));
    assert_eq!(outcome_of(&mut s, &held), Err(Reason::RefusedMeanwhile));
    let anew = new_try(&mut s, quote(9));
    assert_eq!(outcome_of(&mut s, &anew), Ok(0));
    assert_eq!(s.holds(0, BASE).1, 10);
}

#[test]
fn an_expired_order_bars_no_try_and_no_try_bars_a_safeguard() {
    let expired = Order { expires_at: Some(1), ..Order::new(sell(9, 1), Gtc) };
    let stop = Action::CancelAll { market: None };
    for (first, second) in [(quote(9), Action::Place(expired)), (stop, unfunded())] {
        let mut s = Script::new(2, 2);
        let [held, refused] = [first, second].map(|action| new_try(&mut s, action));
        assert!(outcome_of(&mut s, &refused).is_err());
        assert_eq!(outcome_of(&mut s, &held), Ok(0));
    }
}

#[test]
fn a_try_from_a_fast_clock_does_not_run_after_another_signers_retry_was_refused() {
    for is_forgotten in [false, true] {
        let mut s = Script::new(2, 2);
        let mut held = from_a_fast_clock(new_try(&mut s, quote(9)));
        let retry = new_try(&mut s, unfunded());
        assert_eq!(outcome_of(&mut s, &retry), Err(Reason::InsufficientFunds));
        if is_forgotten {
            crate::clocks::outlast_memory(&mut s, BASE);
            held.admit_by = s.now + 10_000;
        }
        assert_eq!(outcome_of(&mut s, &held), Err(Reason::StaleCitation));
        s.finish();
    }
}

#[test]
fn a_client_id_holds_while_its_order_is_open_and_for_a_day_after() {
    let mut s = Script::new(2, 2);
    let first = named(&mut s, 0, "a", &quote(9));
    s.run_for(200_000);
    for (price, is_same) in [(9, true), (10, false)] {
        let again = named(&mut s, 0, "a", &quote(price));
        let Duplicate { first: holder, same, fate, .. } = duplicate(&mut s, again).unwrap();
        assert_eq!((holder, same), (first, is_same));
        assert!(matches!(fate, Fate::Answered { open: Some(_), .. }));
    }
    assert_eq!(s.holds(0, BASE), (-10, 10));
    let others = [named(&mut s, 1, "a", &quote(20)), named(&mut s, 0, "b", &quote(20))];
    assert_eq!(others.map(|id| duplicate(&mut s, id)), [None, None]);

    s.place(1, buy(9, 1), Ioc);
    wait(&mut s, limits::ORDER_ID_MS - 100);
    let again = named(&mut s, 0, "a", &quote(9));
    let fate = duplicate(&mut s, again).unwrap().fate;
    assert!(matches!(fate, Fate::Answered { filled: 1, open: None, .. }));
    s.run_for(200);
    let again = named(&mut s, 0, "a", &quote(9));
    assert_eq!(duplicate(&mut s, again), None);
    s.finish();
}

#[test]
fn a_repeated_transfer_pays_once_and_a_refused_one_keeps_no_id() {
    let mut s = Script::new(2, 2);
    let pay = |amount| Action::Transfer { to: account(1), amount };
    let too_much = named(&mut s, 0, "deposit-7", &pay(FUNDS + 1));
    assert_eq!(s.outcome(too_much), Err(Reason::InsufficientFunds));
    let [first, second] = [(); 2].map(|()| named(&mut s, 0, "deposit-7", &pay(5)));
    assert_eq!(duplicate(&mut s, second).map(|it| it.first), Some(first));
    wait(&mut s, 4_000 * limits::ORDER_ID_MS);
    (0..20).for_each(|_| _ = s.read(BASE, Query::Health));
    let years_later = dated(&mut s, 0, ("deposit-7", Some(0)), &pay(5));
    assert_eq!(duplicate(&mut s, years_later).map(|it| it.first), Some(first));
    s.finish();
    assert_eq!(s.holds(0, BASE), (-5, 0));
}

#[test]
fn each_of_many_orders_is_found_by_its_client_id_until_it_closes() {
    let mut s = Script::new(2, 1);
    let orders: Vec<_> = (0..40).map(|n| named(&mut s, 0, &n.to_string(), &quote(9 + n))).collect();
    let cancels: Vec<_> = orders.iter().step_by(3).map(|order| s.cancel(0, *order)).collect();
    cancels.into_iter().for_each(|cancel| _ = s.answer(cancel));
    for (n, order) in (0..).zip(orders) {
        let which = Which::Named { signer: None, client_id: ClientId::from(n).into() };
        let Reading::Orders(found) = s.read(BASE, Query::Orders { owner: account(0), which })
        else {
            panic!()
        };
        let found = found.first().map(|detail| (detail.open.id, detail.client_id));
        assert_eq!(found, (n % 3 > 0).then_some((order, Some(n.into()))));
    }
    s.finish();
}

#[test]
fn an_id_used_again_beside_a_fresh_action_is_not_admitted_again() {
    let mut s = Script::new(2, 1);
    let first = s.request(0, BASE, vec![quote(9)]);
    let id = s.submit(0, &first);
    s.answer(id);
    let used = first.actions[0].0;
    let actions = vec![(77, quote(10)), (used, quote(9)), (77, quote(10)), (78, quote(11))];
    let fresh = s.submit(0, &Request { actions, ..first });
    s.answer(fresh);
    s.finish();
    let skipped = |record: &Record| match record {
        Record::Admitted(_) => Some(Vec::new()),
        Record::PartlyAdmitted { skipped, .. } => Some(skipped.clone()),
        _ => None,
    };
    assert_eq!(s.records(BASE).filter_map(skipped).collect::<Vec<_>>(), [vec![], vec![1, 2]]);
    assert_eq!(s.holds(0, BASE), (-30, 30));
}

#[test]
fn a_retried_ioc_trades_once_and_is_refused_once_its_first_try_may_be_forgotten() {
    let mut s = Script::new(2, 2);
    s.rest(1, buy(9, 5));
    let (ioc, began) = (Action::Place(Order::new(sell(9, 1), Ioc)), Some(s.now));
    let first = dated(&mut s, 0, ("a", began), &ioc);
    wait(&mut s, 70_000);
    for date in [None, began] {
        let again = dated(&mut s, 0, ("a", date), &ioc);
        assert_eq!(duplicate(&mut s, again).map(|it| it.first), Some(first));
    }
    wait(&mut s, limits::ORDER_ID_MS);
    let late = dated(&mut s, 0, ("a", began), &ioc);
    assert_eq!(s.outcome(late), Err(Reason::RetryTooOld));
    s.finish();
    assert_eq!(s.trades, 1);
}

#[test]
fn a_first_try_that_is_dated_in_the_future_is_not_taken_for_a_recent_one() {
    let mut s = Script::new(2, 2);
    s.rest(1, buy(9, 5));
    let ioc = Action::Place(Order::new(sell(9, 1), Ioc));
    let (slightly, far) = (s.now + 10_000, s.now + 2 * limits::ORDER_ID_MS);
    let sound = dated(&mut s, 0, ("sound", Some(slightly)), &ioc);
    assert_eq!(s.outcome(sound), Ok(1));
    let first = dated(&mut s, 0, ("fast", Some(far)), &ioc);
    wait(&mut s, limits::ORDER_ID_MS + 60_000);
    let retry = dated(&mut s, 0, ("fast", Some(far)), &ioc);
    s.finish();
    let trades = [first, retry].map(|order| s.outcome(order));
    assert_eq!(trades, [Err(Reason::RetryTooOld); 2]);
}

#[test]
fn an_order_from_a_fast_clock_trades_once_however_late_it_is_retried() {
    let (minute, day) = (60_000, limits::ORDER_ID_MS);
    for free_order_ids in [0, 9] {
        for (ahead, late) in [20_000, 59 * minute]
            .into_iter()
            .flat_map(|ahead| [62_000, 30 * minute, day + 3_000].map(|late| (ahead, late)))
        {
            let mut s = Script::new(2, 2);
            s.set_room(Room { free_order_ids, ..Room::STANDARD });
            s.rest(1, buy(9, 5));
            let (ioc, date) = (Action::Place(Order::new(sell(9, 1), Ioc)), Some(s.now + ahead));
            let first = dated(&mut s, 0, ("a", date), &ioc);
            assert_eq!(s.outcome(first), Ok(1));
            wait(&mut s, late);
            dated(&mut s, 0, ("a", date), &ioc);
            s.finish();
            assert_eq!(s.trades, 1, "{ahead} ms ahead, {late} ms later");
        }
    }
}

#[test]
fn a_transfer_that_may_be_older_than_the_ledgers_ids_is_refused_however_late_it_comes() {
    let mut s = Script::new(2, 2);
    let (pay, day) = (Action::Transfer { to: account(1), amount: 5 }, limits::ORDER_ID_MS);
    let (first, known_from) = (named(&mut s, 0, "known", &pay), s.now - 1_000);
    s.groups[BASE.index()].import(|row| match row {
        Row::IdLimits { .. } => Row::IdLimits { known_from: Some(known_from), cut_short_at: None },
        other => other,
    });
    wait(&mut s, 30 * day);
    for date in [None, Some(known_from - 1), Some(s.now + day)] {
        let retry = dated(&mut s, 0, ("lost", date), &pay);
        assert_eq!(s.outcome(retry), Err(Reason::RetryTooOld), "{date:?}");
    }
    let retry = named(&mut s, 0, "known", &pay);
    assert_eq!(duplicate(&mut s, retry).map(|it| it.first), Some(first));
    let date = Some(s.now);
    dated(&mut s, 0, ("new", date), &pay);
    assert_eq!(s.holds(0, BASE), (-10, 0));
}

#[test]
fn a_replacement_that_counts_its_size_otherwise_is_no_retry() {
    let mut s = Script::new(2, 2);
    let replaces = Some(s.rest(0, sell(9, 2)));
    let edit = Action::Place(Order { replaces, ..Order::new(sell(10, 2), Gtc) });
    named(&mut s, 0, "a", &edit);
    let mut other = new_try(&mut s, edit);
    other.extras.push((0, Extra::FullSize));
    let other = s.submit(0, &other);
    assert_eq!(duplicate(&mut s, other).map(|it| it.same), Some(false));
}

#[test]
fn a_full_size_replacement_from_format_4_is_known_to_its_retry() {
    for price in [10, 8] {
        let mut s = Script::new(2, 2);
        s.rest(1, buy(8, 2));
        let replaces = Some(s.rest(0, sell(9, 2)));
        let edit = Action::Place(Order { replaces, ..Order::new(sell(price, 2), Gtc) });
        let send = |s: &mut Script| {
            let mut request = new_try(s, edit.clone());
            request.extras.push((0, Extra::FullSize));
            let id = s.submit(0, &request);
            s.answer(id);
            id
        };
        let first = send(&mut s);
        s.run_for(100);
        // Format 4 hashed the action alone.
        let action = *Digest::of(&codec::encode(&edit)).0.first_chunk().unwrap();
        s.groups[BASE.index()].import(|mut row| {
            match &mut row {
                Row::OpenId(open) => open.action = action,
                Row::EndedId { action: ended, .. } => *ended = action,
                _ => {}
            }
            row
        });
        let retry = send(&mut s);
        assert_eq!(duplicate(&mut s, retry).map(|it| (it.first, it.same)), Some((first, true)));
    }
}

#[test]
fn an_id_from_the_last_minute_of_format_2_holds_for_the_term_of_the_action_that_retries_it() {
    let mut s = Script::new(2, 2);
    s.rest(1, buy(9, 5));
    let pay = Action::Transfer { to: account(1), amount: 5 };
    let (ioc, stop) =
        (Action::Place(Order::new(sell(9, 1), Ioc)), Action::CancelAll { market: None });
    let first = [("pay", &pay), ("ioc", &ioc), ("stop", &stop), ("other", &pay)]
        .map(|(name, action)| named(&mut s, 0, name, action));
    s.run_for(100);
    for group in &mut s.groups {
        group.import(|mut row| {
            if let Row::EndedId { term, .. } = &mut row {
                *term = None;
            }
            row
        });
    }
    wait(&mut s, 600_000);

    let holder = |s: &mut Script, name, action| {
        let again = named(s, 0, name, action);
        duplicate(s, again).map(|it| it.first)
    };
    let holders = [("pay", &pay), ("ioc", &ioc), ("stop", &stop), ("other", &ioc)]
        .map(|(name, action)| holder(&mut s, name, action));
    assert_eq!(holders, [Some(first[0]), Some(first[1]), None, None]);
    wait(&mut s, 2 * limits::ORDER_ID_MS);
    assert_eq!([holder(&mut s, "pay", &pay), holder(&mut s, "ioc", &ioc)], [Some(first[0]), None]);
}

#[test]
fn taking_back_a_retry_leads_to_the_first_try_and_shows_nothing_of_it() {
    let mut s = Script::new(2, 2);
    let order = Action::Place(Order::new(sell(9, 10), Gtc));
    let first = named(&mut s, 0, "a", &order);
    let retry = new_try(&mut s, order);
    let cancel = Action::Cancel { order: retry.id_at(0) };
    let reduction = Action::Reduce { order: retry.id_at(0), market: MarketId(0), lots: 1 };
    let instead = |s: &mut Script, id| duplicate(s, id).and_then(|it| it.instead().cloned());

    let overtaking = s.act(0, BASE, reduction.clone());
    s.run_for(100);
    s.submit(0, &retry);
    assert_eq!(instead(&mut s, overtaking), Some(reduction.taking_back(first)));
    wait(&mut s, 3_600_000);
    while s.read(BASE, Query::Fate(retry.id_at(0))) != Reading::Fate(Fate::Forgotten) {
        s.run_for(1_000);
    }
    for action in [&cancel, &reduction] {
        let [own, strangers] = [0, 1].map(|trader| named(&mut s, trader, "b", action));
        assert_eq!(instead(&mut s, own), Some(action.taking_back(first)));
        assert_eq!(duplicate(&mut s, own).map(|it| it.fate), Some(Fate::Forgotten));
        assert_eq!(instead(&mut s, strangers), None);
    }
    let end = named(&mut s, 0, "b", &cancel.taking_back(first));
    let late = s.act(0, BASE, cancel);
    assert_eq!(instead(&mut s, late), Some(Action::Cancel { order: first }));
    s.finish();
    assert_eq!(s.closed(first), Some((CloseCause::Cancel(end), 0, 10)));
}

#[test]
fn an_edit_that_keeps_its_size_is_no_repeat_of_one_that_gave_a_size() {
    for (first_keeps, second_keeps) in [(false, true), (true, true), (false, false)] {
        let mut s = Script::new(2, 2);
        let edit = crate::endings::replacing(s.rest(0, sell(9, 10)), sell(8, 4), Gtc);
        let [_, second] = [first_keeps, second_keeps].map(|keeps| {
            let mut request = new_try(&mut s, edit.clone());
            request.extras.extend(keeps.then_some((0, Extra::KeptSize)));
            let id = s.submit(0, &request);
            duplicate(&mut s, id)
        });
        assert_eq!(second.map(|it| it.same), Some(first_keeps == second_keeps));
    }
}

/// journal/bugs/sound-order-superseded-after-refusal.md
#[test]
#[should_panic(expected = "a sound try that was signed after the refusal is refused")]
fn known_issue_a_refusal_bars_a_later_try_that_has_not_heard_of_it() {
    let outcome = |has_heard: bool| {
        let mut s = Script::new(2, 2);
        let refused = new_try(&mut s, unfunded());
        assert_eq!(outcome_of(&mut s, &refused), Err(Reason::InsufficientFunds));
        let sound = new_try(&mut s, quote(9));
        let seen = if has_heard { sound.seen.clone() } else { refused.seen };
        outcome_of(&mut s, &Request { seen, ..sound })
    };
    assert_eq!(outcome(true), Ok(0));
    assert_eq!(outcome(false), Ok(0), "a sound try that was signed after the refusal is refused");
}

/// journal/bugs/crowded-group-forgets-client-ids.md
#[test]
#[should_panic(expected = "a retry after three minutes gets no answer")]
fn known_issue_a_crowded_group_soon_forgets_a_retrys_answer() {
    let is_answered = |room| {
        let mut s = Script::new(2, 2);
        s.set_room(room);
        s.rest(1, buy(9, 100));
        let sale = Action::Place(Order::new(sell(9, 1), Ioc));
        ["a", "b", "c"].into_iter().for_each(|name| _ = named(&mut s, 0, name, &sale));
        wait(&mut s, 3 * limits::OTHER_ID_MS);
        let retry = named(&mut s, 0, "c", &sale);
        duplicate(&mut s, retry).is_some()
    };
    assert!(is_answered(Room::STANDARD));
    let crowded = Room { order_answers: 2, ..Room::STANDARD };
    assert!(is_answered(crowded), "a retry after three minutes gets no answer");
}

#[test]
#[should_panic(expected = "the first try stays open")]
fn known_issue_the_ledger_cannot_follow_a_retry_that_never_arrived() {
    let is_followed = |arrives: bool| {
        let mut s = Script::new(2, 1);
        named(&mut s, 0, "a", &quote(9));
        let retry = new_try(&mut s, quote(9));
        arrives.then(|| outcome_of(&mut s, &retry));
        let cancel = s.cancel(0, retry.id_at(0));
        duplicate(&mut s, cancel).is_some()
    };
    assert!(is_followed(true));
    assert!(is_followed(false), "the first try stays open");
}

#[test]
#[should_panic(expected = "a try that was signed after the refusal is barred")]
fn known_issue_a_try_that_follows_a_refusal_within_one_trip_is_refused() {
    let outcome = |has_heard: bool| {
        let mut s = Script::new(2, 1);
        let known = new_try(&mut s, quote(9));
        let refused = new_try(&mut s, unfunded());
        assert_eq!(outcome_of(&mut s, &refused), Err(Reason::InsufficientFunds));
        let mut later = new_try(&mut s, quote(9));
        if !has_heard {
            (later.stamp, later.seen) = (known.stamp, known.seen);
        }
        outcome_of(&mut s, &later)
    };
    assert_eq!(outcome(true), Ok(0));
    assert_eq!(outcome(false), Ok(0), "a try that was signed after the refusal is barred");
}
