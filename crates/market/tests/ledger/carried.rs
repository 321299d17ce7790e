//! A commit whose requests are of the round before (R5).

use crate::harness::Conditions;
use crate::script::*;
use harbourline_types::*;

/// What an ioc gets if a cancel of its offer is ordered so many rounds `ahead` of its claim.
fn race(ahead: Millis, prepare: impl Fn(&mut Script), meanwhile: impl Fn(&mut Script)) -> Lots {
    let mut s = Script::with(2, 2, Conditions::CALM, 1);
    let offer = s.rest(0, sell(100, 1));
    prepare(&mut s);
    let ioc = s.place(1, buy(100, 1), Ioc);
    s.run_for(5 - ahead);
    s.cancel(0, offer);
    s.run_for(5);
    meanwhile(&mut s);
    let lots = s.outcome(ioc).unwrap();
    s.finish();
    lots
}

#[test]
fn a_carried_cancel_waits_for_the_same_claims_as_any_other() {
    let carry = |s: &mut Script| s.groups[BASE.index()].left = Some(Vec::new());
    assert_eq!([0, 1, 2].map(|ahead| race(ahead, |_| (), |_| ())), [1, 1, 0]);
    assert_eq!([0, 1, 2].map(|ahead| race(ahead, carry, |_| ())), [1, 1, 0]);
}

#[test]
fn a_commit_of_carried_requests_alone_is_not_the_later_commit_that_an_end_waits_for() {
    let mark = |is_alone| {
        let mark = Input::Unsealing(Unsealing::Carried { is_alone });
        move |s: &mut Script| s.order_block(BASE, Seat(0), vec![mark.clone()])
    };
    assert_eq!([false, true].map(|is_alone| race(2, |_| (), mark(is_alone))), [0, 1]);
}

/// A member may have read the request before it signed the block that brings the stream (J3).
#[test]
fn a_carried_request_runs_ahead_of_the_streams_of_its_commit() {
    let mut s = Script::with(2, 2, Conditions::CALM, 1);
    s.groups[BASE.index()].left = Some(Vec::new());
    let ioc = s.place(1, buy(100, 1), Ioc);
    s.run_for(4);
    s.place(0, sell(100, 1), Gtc);
    assert_eq!(s.outcome(ioc), Ok(1));
    s.finish();
}
