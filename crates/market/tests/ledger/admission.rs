//! O1: each action runs at most once, and every repeat learns what became of it.

use crate::script::*;
use harbourline_types::*;

fn transfer(to: u64, amount: Atoms) -> Action {
    Action::Transfer { to: account(to), amount }
}

/// Sends a request again, and returns the fate that it is told.
fn resend(s: &mut Script, trader: u64, request: &Request) -> Fate {
    let id = s.submit(trader, request);
    s.run_for(6);
    let told = |record: &Record| match record {
        Record::Skipped { id: skipped, fate } if *skipped == id => Some(fate.clone()),
        _ => None,
    };
    s.records(request.group).rev().find_map(told).expect("a repeat is answered")
}

#[test]
fn a_repeat_of_every_kind_of_action_points_at_its_first_answer() {
    let mut s = Script::new(2, 3);
    let offer = s.rest(1, buy(100, 50));
    let own = s.rest(0, sell(200, 1));
    let leg = SweepLeg { limit: sell(100, 1), offers: vec![offer] };
    for action in [
        Action::Place(Order::new(sell(300, 1), Gtc)),
        Action::Place(Order::new(sell(100, 1), Gtc)),
        Action::Place(Order::new(sell(100, 1), Ioc)),
        Action::Place(Order::new(sell(100, 99), Fok)),
        Action::Take { limit: sell(100, 1), offer, fee: None },
        Action::Sweep { legs: vec![leg], fee: None },
        Action::Cancel { order: own },
        Action::Cancel { order: own },
        transfer(2, 7),
        transfer(2, 0),
        Action::CancelAll { market: None },
        Action::CancelAllAfter { after_ms: None },
        Action::GrantKey { key: account(2) },
        Action::RevokeKey { key: account(2) },
    ] {
        let request = s.request(0, BASE, vec![action]);
        let id = s.submit(0, &request);
        let first = s.answer(id);
        let Fate::Answered { answer, .. } = resend(&mut s, 0, &request) else {
            panic!("{first:?}")
        };
        assert!(s.groups[0].records.contains(&(answer, first)));
    }
    s.finish();
    assert_eq!((s.holds(0, BASE), s.holds(0, QUOTE)), ((-47, 0), (400, 0)));
}

#[test]
fn a_refusal_is_final() {
    let mut s = Script::new(2, 3);
    let request = s.request(0, BASE, vec![transfer(1, FUNDS + 1)]);
    let id = s.submit(0, &request);
    assert_eq!(s.outcome(id), Err(Reason::InsufficientFunds));
    let gift = s.act(2, BASE, transfer(0, 5));
    s.answer(gift);
    assert!(matches!(resend(&mut s, 0, &request), Fate::Answered { .. }));
    s.finish();
    assert_eq!(s.holds(1, BASE), (0, 0));
}

#[test]
fn another_action_under_a_used_number_has_its_own_id_and_answer() {
    let mut s = Script::new(2, 2);
    let [first, other] = [1, 2].map(|price| s.rest(1, buy(price, 1)));
    let take = |offer| Action::Take { limit: sell(1, 1), offer, fee: None };
    let mut request = s.request(0, BASE, vec![take(first)]);
    let id = s.submit(0, &request);
    assert_eq!(s.outcome(id), Ok(1));
    assert!(matches!(resend(&mut s, 0, &request), Fate::Answered { filled: 1, .. }));
    request.actions[0].1 = take(other);
    let second = s.submit(0, &request);
    assert_eq!((second == id, s.outcome(second)), (false, Ok(1)));
    s.finish();
    assert_eq!(s.holds(0, QUOTE), (3, 0));
}

#[test]
fn a_request_of_an_older_form_is_refused() {
    let mut s = Script::new(2, 2);
    for action in
        [Action::Transfer { to: account(1), amount: 1 }, Action::CancelAll { market: None }]
    {
        let old = Request { form: Form::Older, ..s.request(0, BASE, vec![action]) };
        let id = s.submit(0, &old);
        assert_eq!(s.outcome(id), Err(Reason::Unstamped));
    }
    s.finish();
}

/// Lets time pass, with a commit twice a second.
fn keep_busy(s: &mut Script, seconds: u64) {
    for _ in 0..2 * seconds {
        s.ask(BASE, Query::Health);
        s.run_for(500);
    }
}

#[test]
fn what_was_sent_during_an_outage_can_be_asked_about_afterwards() {
    let mut s = Script::new(2, 2);
    let [ran, lost] = [1, 2].map(|amount| s.request(0, BASE, vec![transfer(1, amount)]));
    s.submit(0, &ran);
    s.run_for(600_000);
    keep_busy(&mut s, 15);
    assert!(matches!(resend(&mut s, 0, &ran), Fate::Answered { .. }));
    assert_eq!(resend(&mut s, 0, &lost), Fate::Never);
    keep_busy(&mut s, 8);
    assert_eq!(resend(&mut s, 0, &lost), Fate::Forgotten);
}

#[test]
fn never_is_said_only_while_it_is_certain() {
    let mut s = Script::new(2, 2);
    let ran = s.request(0, BASE, vec![transfer(1, 1)]);
    let withheld = s.request(0, BASE, vec![transfer(1, 2)]);
    let lasting = s.request(0, BASE, vec![Action::Place(Order::new(sell(9, 1), Gtc))]);
    s.submit(0, &ran);
    let order = s.submit(0, &lasting);
    keep_busy(&mut s, 29);
    assert!(matches!(resend(&mut s, 0, &ran), Fate::Answered { .. }));
    assert_eq!(resend(&mut s, 0, &withheld), Fate::Never);
    keep_busy(&mut s, 3);
    assert_eq!(resend(&mut s, 0, &withheld), Fate::Forgotten);
    assert_eq!(resend(&mut s, 0, &ran), Fate::Forgotten);
    assert!(matches!(resend(&mut s, 0, &lasting), Fate::Answered { open: Some(_), .. }));
    s.cancel(0, order);
    keep_busy(&mut s, 19);
    assert!(matches!(resend(&mut s, 0, &lasting), Fate::Answered { open: None, .. }));
    assert_eq!(s.holds(1, BASE), (1, 0));
    keep_busy(&mut s, 20);
    for _ in 0..3 {
        s.read(BASE, Query::Health);
    }
    assert_eq!(s.groups[0].exchange.counts().remembered_actions, 0);
}

#[test]
fn a_request_from_too_far_ahead_is_not_refused_for_good() {
    let mut s = Script::new(2, 2);
    let mut request = s.request(0, BASE, vec![transfer(1, 1)]);
    request.admit_by = s.now + s.genesis.timings.admit_window_ms + 2_000;
    assert_eq!(resend(&mut s, 0, &request), Fate::NotYet);
    s.run_for(2_000);
    s.submit(0, &request);
    s.finish();
    assert_eq!(s.holds(1, BASE), (1, 0));
}

#[test]
fn a_stranger_cannot_spoil_an_owners_order() {
    let mut s = Script::new(2, 2);
    let request = s.request(0, BASE, vec![Action::Place(Order::new(sell(9, 1), Gtc))]);
    let id = request.id_at(0);
    let forged = s.submit(1, &Request { signer: Some(account(1)), ..request.clone() });
    assert_eq!(s.outcome(forged), Err(Reason::NotAuthorised));
    let early = s.cancel(1, id);
    s.answer(early);
    s.submit(0, &request);
    assert!(matches!(s.answer(id), Record::Escrowed(_)));
    let late = s.cancel(1, id);
    assert_eq!(s.outcome(late), Err(Reason::NotAuthorised));
    s.finish();
    assert_eq!(s.holds(0, BASE), (-10, 10));
}

#[test]
fn bad_actions_are_refused_one_by_one_and_change_nothing() {
    let mut s = Script::new(2, 2);
    let place = |limit| Action::Place(Order::new(limit, Gtc));
    let greedy = Some(Fee { to: account(1), ppm: limits::MAX_FEE_PPM + 1 });
    let far = ActionId::new(BASE, Millis::MAX, &account(0), 0);
    let cases = [
        (place(on(9, sell(1, 1))), Reason::UnknownMarket),
        (place(sell(0, 1)), Reason::ZeroAmount),
        (place(sell(1, 0)), Reason::ZeroAmount),
        (place(sell(1, u64::MAX)), Reason::Overflow),
        (place(sell(u64::MAX, 2)), Reason::Overflow),
        (place(buy(1, 1)), Reason::WrongGroup),
        (place(sell(1, FUNDS / 10 + 1)), Reason::InsufficientFunds),
        (Action::Place(Order { fee: greedy, ..Order::new(sell(1, 1), Gtc) }), Reason::FeeTooHigh),
        (
            Action::Place(Order { expires_at: Some(5), ..Order::new(sell(1, 1), Gtc) }),
            Reason::Expired,
        ),
        (Action::Take { limit: sell(1, 1), offer: far, fee: None }, Reason::WrongOffer),
        (Action::Cancel { order: far }, Reason::Malformed),
        (Action::Cancel { order: ActionId { group: QUOTE, ..far } }, Reason::WrongGroup),
        (Action::CancelAll { market: Some(MarketId(9)) }, Reason::UnknownMarket),
        (Action::CancelAllAfter { after_ms: Some(u64::MAX) }, Reason::Overflow),
        (transfer(1, u64::MAX), Reason::InsufficientFunds),
    ];
    let request = s.request(0, BASE, cases.iter().map(|case| case.0.clone()).collect());
    s.submit(0, &request);
    for ((id, action), (_, reason)) in request.identified().zip(cases) {
        assert_eq!(s.outcome(id), Err(reason), "{action:?}");
    }
    let empty = s.act(0, BASE, Action::Sweep { legs: Vec::new(), fee: None });
    assert_eq!(s.outcome(empty), Err(Reason::Malformed));
    s.finish();
    assert_eq!(s.holds(0, BASE), (0, 0));
}
