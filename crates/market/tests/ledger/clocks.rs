//! A signer's clock, or another group's, may be minutes wrong.

use crate::client_ids::wait;
use crate::script::*;
use harbourline_types::*;

const FAST_MS: Millis = 1_000_000;

/// A request by a signer whose clock is fast, and that has just read the group.
fn ahead(s: &mut Script, action: Action) -> Request {
    s.read(BASE, Query::Health);
    let request = s.request(0, BASE, vec![action]);
    let stamp = request.stamp.map(|it| Stamp { time: it.time + FAST_MS, ..it });
    Request { admit_by: request.admit_by + FAST_MS, stamp, ..request }
}

/// Has `group` commit until it has forgotten every stop and refusal so far.
pub fn outlast_memory(s: &mut Script, group: GroupId) {
    for _ in 0..330 {
        s.read(group, Query::Health);
        s.now += 1_000;
    }
}

/// Waits until such a request can be admitted, in a group that is busy or quiet meanwhile.
fn catch_up(s: &mut Script, is_busy: bool) {
    let due = s.now + FAST_MS;
    s.run_for(500);
    if is_busy {
        outlast_memory(s, BASE);
    }
    wait(s, due - s.now);
    (0..5).for_each(|_| _ = s.read(BASE, Query::Health));
}

/// Asks for the header that `request` cites, as a client or broker does before it sends one that is old.
fn recall(s: &mut Script, request: &Request) {
    let height = request.seen.of(BASE);
    let made = s.groups[BASE.index()].history.iter().map(|commit| &commit.header.header);
    let header = made.filter(|it| it.height == height).map(|it| it.digest(s.genesis.id())).next();
    s.ask(BASE, Query::Header(height));
    s.run_for(10);
    for seat in [0, 1].map(Seat) {
        s.order_block(BASE, seat, vec![Input::Membership(Membership::Vouch { height, header })]);
    }
    s.run_for(10);
}

fn outcome_of(s: &mut Script, trader: u64, request: &Request) -> Result<Lots, Reason> {
    let id = s.submit(trader, request);
    s.outcome(id)
}

fn quote() -> Action {
    Action::Place(Order::new(sell(9, 1), Gtc))
}

#[test]
fn a_request_from_a_fast_clock_that_cites_a_height_outlives_no_stop_or_revocation() {
    let (key, stop) = (account(1), |market| Action::CancelAll { market });
    let cases = [
        (quote(), stop(None), Reason::Stopped),
        (quote(), stop(Some(MarketId(0))), Reason::Stopped),
        (quote(), Action::CancelAllAfter { after_ms: Some(100) }, Reason::Stopped),
        (Action::GrantKey { key }, Action::RevokeKey { key }, Reason::Superseded),
    ];
    for (action, safeguard, reason) in cases {
        for (is_followed, is_busy) in [(false, false), (true, false), (false, true), (true, true)] {
            let mut s = Script::new(3, 3);
            let held = ahead(&mut s, action.clone());
            s.session = Some(2);
            s.act(0, BASE, safeguard.clone());
            catch_up(&mut s, is_busy);
            if is_followed {
                s.act(0, BASE, Action::RevokeKey { key: account(2) });
                s.act(0, BASE, stop(Some(MarketId(1))));
                s.run_for(20);
            }
            let (late, anew) = (s.submit(0, &held), s.act(0, BASE, action.clone()));
            s.finish();
            let outcome = [late, anew].map(|id| s.outcome(id));
            let reason = if is_busy && action.is_order() { Reason::StaleCitation } else { reason };
            assert_eq!(outcome, [Err(reason), Ok(0)], "{safeguard:?}");
        }
    }
}

#[test]
fn an_old_stop_bars_no_order_in_another_market_and_a_new_revocation_no_grant_of_another_key() {
    let mut s = Script::new(3, 3);
    let held = ahead(&mut s, quote());
    s.act(0, BASE, Action::CancelAll { market: Some(MarketId(1)) });
    s.act(0, BASE, Action::RevokeKey { key: account(1) });
    catch_up(&mut s, false);
    let grant = s.request(0, BASE, vec![Action::GrantKey { key: account(1) }]);
    s.act(0, BASE, Action::RevokeKey { key: account(2) });
    s.run_for(20);
    let ids = [held, grant].map(|request| s.submit(0, &request));
    assert_eq!(ids.map(|id| s.outcome(id)), [Ok(0); 2]);
    s.finish();
}

#[test]
fn an_account_with_no_funds_is_guarded_as_well() {
    let (key, poor) = (account(1), 9);
    for (action, safeguard) in [
        (quote(), Action::CancelAll { market: None }),
        (Action::GrantKey { key }, Action::RevokeKey { key }),
    ] {
        let mut s = Script::new(2, 2);
        let held = Request { owner: account(poor), ..ahead(&mut s, action) };
        s.session = Some(2);
        let safeguard = s.act(poor, BASE, safeguard);
        assert_eq!(s.outcome(safeguard), Ok(0));
        s.act(0, BASE, Action::Transfer { to: account(poor), amount: 1_000 });
        catch_up(&mut s, true);
        let late = outcome_of(&mut s, poor, &held);
        assert!(matches!(late, Err(Reason::StaleCitation | Reason::Superseded)), "{late:?}");
        s.finish();
    }
}

#[test]
fn what_could_undo_a_safeguard_must_cite_a_commit_from_the_first_day() {
    let (mut s, key) = (Script::new(2, 2), account(1));
    let pay = Action::Transfer { to: key, amount: 1 };
    let cases = [
        (quote(), None),
        (Action::GrantKey { key }, None),
        (Action::CancelAllAfter { after_ms: None }, None),
        (pay, Some(Extra::ClientId(7.into()))),
    ];
    for (action, name) in cases {
        for seen in [Seen::default(), Seen::from_iter([(BASE, 1 << 40)])] {
            let mut request = Request { seen, ..s.request(0, BASE, vec![action.clone()]) };
            request.extras.extend(name.clone().map(|name| (0, name)));
            assert_eq!(outcome_of(&mut s, 0, &request), Err(Reason::StaleCitation), "{action:?}");
        }
    }
}

#[test]
fn no_cancel_stop_or_revocation_is_refused_for_its_citation() {
    let (mut s, key) = (Script::new(2, 2), account(1));
    outlast_memory(&mut s, BASE);
    let cited = [vec![], vec![(BASE, 0)], vec![(BASE, u64::MAX)]].map(Seen::from_iter);
    for (seen, session) in cited.into_iter().zip(2..) {
        s.session = Some(1);
        s.act(0, BASE, Action::GrantKey { key });
        let [order, _] = [(); 2].map(|()| s.rest(0, sell(9, 1)));
        s.session = Some(session);
        let actions = [
            Action::Cancel { order },
            Action::CancelAll { market: None },
            Action::RevokeKey { key },
        ];
        for (action, name) in actions.into_iter().zip(10 * u64::from(session)..) {
            let mut request = Request { seen: seen.clone(), ..s.request(0, BASE, vec![action]) };
            request.extras.push((0, Extra::ClientId(name.into())));
            assert_eq!(outcome_of(&mut s, 0, &request), Ok(0));
        }
        assert_eq!(
            (s.holds(0, BASE), s.read(BASE, Query::Keys(account(0)))),
            ((0, 0), Reading::Keys(vec![]))
        );
    }
    s.finish();
}

#[test]
fn a_cold_key_has_time_to_sign_a_grant_and_a_quiet_groups_citation_lasts() {
    for (action, is_busy) in [(Action::GrantKey { key: account(1) }, true), (quote(), false)] {
        let mut s = Script::new(2, 2);
        let revocation = s.act(0, BASE, Action::RevokeKey { key: account(1) });
        s.answer(revocation);
        s.session = Some(2);
        let slow = ahead(&mut s, action);
        catch_up(&mut s, is_busy);
        recall(&mut s, &slow);
        assert_eq!(outcome_of(&mut s, 0, &slow), Ok(0));
    }
}

#[test]
fn an_offer_that_crosses_a_known_price_is_the_newer_whichever_clock_is_ahead() {
    for (first, second) in [(sell(100, 1), buy(120, 1)), (buy(120, 1), sell(100, 1))] {
        let mut s = Script::new(2, 2);
        let (fast, slow) = (s.payer(&first), s.payer(&second));
        s.groups[fast.index()].ahead = 8_000;
        s.rest(0, first);
        s.cut.insert(slow);
        s.rest(1, Limit { price: if slow == BASE { 900 } else { 1 }, ..second });
        s.run_for(3_000);
        s.rest(1, second);
        s.finish();
        let prices = s.settled(BASE)[0].price;
        assert_eq!(prices, first.price);
    }
}

#[test]
fn an_offer_is_newer_than_one_that_a_sweep_held_whichever_clock_is_ahead() {
    let mut s = Script::new(3, 3);
    s.groups[BASE.index()].ahead = 8_000;
    s.rest(0, sell(100, 1));
    s.cut.insert(GroupId(2));
    let sweep = s.sweep(2, &[(buy(100, 1), &[]), (on(2, sell(100, 1)), &[])]);
    s.run_for(500);
    s.rest(1, buy(120, 1));
    s.act(2, QUOTE, Action::CancelAll { market: None });
    assert!(s.outcome(sweep).is_err());
    s.finish();
    assert_eq!(s.settled(BASE)[0].price, 100);
}

#[test]
fn no_request_outlives_a_safeguard_across_an_upgrade() {
    let key = account(1);
    let [arm, disarm] = [Some(60_000), None].map(|after_ms| Action::CancelAllAfter { after_ms });
    for (action, safeguard) in [
        (quote(), Action::CancelAll { market: None }),
        (Action::GrantKey { key }, Action::RevokeKey { key }),
        (disarm, arm),
    ] {
        let mut s = Script::new(2, 2);
        let held = s.request(0, BASE, vec![action.clone()]);
        s.session = Some(2);
        let safeguard = s.act(0, BASE, safeguard);
        assert_eq!(s.outcome(safeguard), Ok(0));
        s.groups[BASE.index()].import(|row| row);
        assert_eq!(outcome_of(&mut s, 0, &held), Err(Reason::StaleCitation), "{action:?}");
        let anew = s.act(0, BASE, action);
        assert_eq!(s.outcome(anew), Ok(0));
    }
}

/// What becomes of `action` if it guesses at a commit `ahead`, and is held until a stop and that are past.
fn after_a_stop(action: &Action, ahead: Height, has_mark: bool) -> Result<Lots, Reason> {
    let mut s = Script::new(3, 3);
    s.rest(1, buy(100, 1));
    s.rest(1, sell(101, 1));
    let mut held = s.request(0, BASE, vec![action.clone()]);
    held.extras.push((0, Extra::ClientId(7.into())));
    let guess = |group: GroupId| {
        let now = held.seen.citation_of(group);
        let is_guessed = group == action.payers(&s.genesis).last().unwrap_or(BASE);
        (group, Citation { height: now.height + ahead * u64::from(is_guessed), ..now })
    };
    let guesses = [BASE, QUOTE].map(guess);
    held.seen = match has_mark {
        true => guesses.into_iter().collect(),
        false => guesses.into_iter().map(|(group, guess)| (group, guess.height)).collect(),
    };
    s.session = Some(2);
    let guessed = action.payers(&s.genesis).last().unwrap_or(BASE);
    for _ in 0..=ahead {
        let stop = s.act(0, guessed, Action::CancelAll { market: None });
        assert_eq!(s.outcome(stop), Ok(0));
        s.run_for(10);
        if s.groups[guessed.index()].height >= held.seen.of(guessed) {
            break;
        }
    }
    outcome_of(&mut s, 0, &held)
}

#[test]
fn an_arming_that_invents_a_height_undoes_no_later_setting() {
    let runs = |ahead: Height| {
        let arming = |after_ms| Action::CancelAllAfter { after_ms: Some(after_ms) };
        let mut s = Script::new(2, 2);
        let mut held = s.request(0, BASE, vec![arming(60_000)]);
        held.seen = Seen::from_iter([(BASE, held.seen.of(BASE) + ahead)]);
        s.session = Some(2);
        let later = s.act(0, BASE, arming(10_000));
        assert_eq!(s.outcome(later), Ok(0));
        while s.groups[BASE.index()].height < held.seen.of(BASE) {
            s.read(BASE, Query::Health);
        }
        outcome_of(&mut s, 0, &held).is_ok()
    };
    assert!(!runs(0));
    assert!(!runs(10), "the arming undid a later one");
}

#[test]
fn nothing_that_must_cite_a_commit_can_cite_one_that_is_yet_to_be_made() {
    let sale = Action::Place(Order::new(sell(100, 1), Ioc));
    let legs = [sell(100, 1), buy(101, 1)].map(|limit| SweepLeg { limit, offers: Vec::new() });
    let sweep = Action::Sweep { legs: legs.into(), fee: None };
    assert_eq!(after_a_stop(&sale, 0, true), Err(Reason::Stopped));
    let (pay, grant) =
        (Action::Transfer { to: account(1), amount: 1 }, Action::GrantKey { key: account(1) });
    for action in [sale, sweep, pay, grant] {
        assert_eq!(after_a_stop(&action, 10, true), Err(Reason::StaleCitation), "{action:?}");
        assert_eq!(after_a_stop(&action, 10, false), Err(Reason::Unstamped), "{action:?}");
    }
}

/// What becomes of `held`, if it cites a commit `ahead` of its signing, and is kept back until `later` has
/// run and that commit is old.
fn when_old((held, later): (&Action, &Action), ahead: Height, is_recalled: bool) -> bool {
    let mut s = Script::new(2, 2);
    let first = s.act(0, BASE, Action::GrantKey { key: account(1) });
    assert_eq!(s.outcome(first), Ok(0));
    let mut held = s.request(0, BASE, vec![held.clone()]);
    let now = held.seen.citation_of(BASE);
    held.seen = Seen::from_iter([(BASE, Citation { height: now.height + ahead, ..now })]);
    held.admit_by += 300_000;
    s.session = Some(2);
    let later = s.act(0, BASE, later.clone());
    assert_eq!(s.outcome(later), Ok(0));
    while s.now + 5_000 < held.admit_by {
        s.now += 1_000;
        s.read(BASE, Query::Health);
    }
    if is_recalled {
        recall(&mut s, &held);
    }
    let has_run = outcome_of(&mut s, 0, &held).is_ok();
    s.finish();
    has_run
}

#[test]
fn nothing_that_is_held_until_its_invented_height_is_old_undoes_a_safeguard() {
    let setting = |after_ms| Action::CancelAllAfter { after_ms };
    let key = account(1);
    for (held, later) in [
        (Action::GrantKey { key }, Action::RevokeKey { key }),
        (setting(None), setting(Some(3_600_000))),
        (setting(Some(60_000)), setting(None)),
    ] {
        for (ahead, is_recalled) in [(0, true), (10, false), (10, true)] {
            assert!(!when_old((&held, &later), ahead, is_recalled), "{held:?} undid {later:?}");
        }
    }
}

#[test]
fn a_new_grant_revives_no_transfer_that_invented_a_height() {
    let (mut s, key) = (Script::new(2, 2), account(1));
    let grant = Action::grant(key, Rights { daily_limit: 10, ..Rights::default() });
    let pay = |s: &mut Script| Request {
        signer: Some(key),
        ..s.request(0, BASE, vec![Action::Transfer { to: key, amount: 1 }])
    };
    let mut held = pay(&mut s);
    held.seen = Seen::from_iter([(BASE, held.seen.of(BASE) + 10)]);
    for action in [grant.clone(), Action::RevokeKey { key }, grant] {
        let id = s.act(0, BASE, action);
        assert!(s.outcome(id).is_ok());
    }
    (0..10).for_each(|_| _ = s.read(BASE, Query::Health));
    assert_eq!(outcome_of(&mut s, 1, &held), Err(Reason::NotAuthorised));
    let fresh = pay(&mut s);
    assert!(outcome_of(&mut s, 1, &fresh).is_ok());
}
