//! B: whatever one trader or member asks, commits stay small and others are served as usual.

use crate::harness::Conditions;
use crate::script::*;
use harbourline_market::bounds::{MAX_BACKLOG, REQUEST_WORK_PER_COMMIT};
use harbourline_types::*;
use std::sync::Arc;

const LIAR: Seat = Seat(3);
/// The inputs in a full block.
const BLOCK: usize = 16_384;

fn largest_commit(s: &Script) -> usize {
    let commits = s.groups.iter().flat_map(|group| &group.history);
    commits.map(|commit| commit.records.iter().map(Bytes::len).sum()).max().unwrap_or(0)
}

/// How long an action takes, and what it fills.
fn timed(
    s: &mut Script,
    act: impl FnOnce(&mut Script) -> ActionId,
) -> (Millis, Result<Lots, Reason>) {
    let (began, id) = (s.now, act(s));
    let outcome = s.outcome(id);
    (s.now - began, outcome)
}

/// A book of `offers` single lots at 100.
fn deep_book(traders: u32, offers: usize) -> Script {
    let mut s = Script::with(3, traders, Conditions { restores: 0.01, ..Conditions::CALM }, 1);
    for _ in 0..offers / 2_000 {
        s.flood(0, Order::new(sell(100, 1), Gtc), 2_000);
    }
    s
}

#[test]
fn long_claims_take_turns_and_hold_up_no_other_market() {
    for (tif, keys) in [(Ioc, 1), (Ioc, 32), (Fok, 1)] {
        let mut s = deep_book(34, 34_000);
        s.rest(0, on(1, sell(100, 10)));
        let usual = timed(&mut s, |s| s.place(1, buy(100, 1), Ioc));
        let greedy: Vec<_> = (0..32).map(|n| s.place(2 + n % keys, buy(100, 1_000), tif)).collect();
        // One trader's foks die at no cost to it, so they hold up nobody even in their own market.
        let small = on(if tif == Fok { 0 } else { 1 }, buy(100, 1));
        let behind = s.place(1, buy(100, 1), Ioc);
        for _ in 0..5 {
            assert_eq!(timed(&mut s, |s| s.place(1, small, Ioc)), usual, "{tif:?} {keys}");
        }
        assert_eq!(s.outcome(behind), Ok(1));
        for order in greedy {
            let outcome = s.outcome(order);
            assert!(outcome == Ok(1_000) || tif == Fok && outcome == Err(Reason::Contended));
        }
        s.finish();
        assert!(largest_commit(&s) < 1 << 20, "{}", largest_commit(&s));
    }
}

#[test]
fn long_iocs_fill_in_order_in_few_fills_and_hold_up_no_cancel_all() {
    let mut s = deep_book(2, 32_000);
    let iocs: Vec<_> = (0..16).map(|_| s.place(1, buy(100, 2_000), Ioc)).collect();
    assert!(matches!(s.answer(iocs[5]), Record::Completed(it) if it.fills.len() == 2));
    assert!(iocs[..6].iter().map(|ioc| s.answers[ioc].0).is_sorted());
    let stop = timed(&mut s, |s| s.act(1, QUOTE, Action::CancelAll { market: None }));
    assert!(stop.0 < 30 && s.holds(1, QUOTE).1 == 0, "{stop:?}");
    assert_eq!(s.outcome(iocs[15]), Ok(2_000), "it came before the stop");
    s.finish();
}

#[test]
fn long_foks_of_many_traders_wait_in_order_and_all_fill() {
    let mut s = deep_book(18, 16_000);
    let foks: Vec<_> = (2..18).map(|trader| s.place(trader, buy(100, 1_000), Fok)).collect();
    assert!(foks.iter().all(|fok| s.outcome(*fok) == Ok(1_000)));
    assert!(foks.iter().map(|fok| s.answers[fok].0).is_sorted());
    s.finish();
    assert!(largest_commit(&s) < 1 << 20, "{}", largest_commit(&s));
}

#[test]
fn a_block_of_long_reads_is_answered_a_few_at_a_time_and_delays_no_other_read() {
    let mut s = deep_book(2, 2_000);
    let long = Query::OpenOrders { owner: account(0), after: None, limit: 1_000 };
    let usual = timed(&mut s, |s| s.ask(BASE, long.clone()));
    let id = |n: usize| ActionId::new(BASE, 0, &account(9), n as u64);
    let block =
        |count| (0..count).map(|n| Input::Read(Read { id: id(n), query: long.clone() })).collect();
    s.order_block(BASE, LIAR, block(BLOCK));
    assert_eq!(timed(&mut s, |s| s.ask(BASE, long.clone())), usual);
    // The same through the honest member, as a greedy customer could.
    s.order_block(BASE, Seat(0), block(BLOCK / 2));
    assert_eq!(timed(&mut s, |s| s.ask(BASE, Query::Balances(vec![account(1)]))), usual);
    assert!(s.answers.contains_key(&id(20)) && !s.answers.contains_key(&id(200)));
    assert!(largest_commit(&s) < 1 << 20, "{}", largest_commit(&s));
}

#[test]
fn a_block_of_requests_runs_in_order_over_several_commits_and_delays_no_other_seat() {
    let mut s = Script::with(2, 2, Conditions { restores: 0.2, ..Conditions::CALM }, 1);
    let usual = timed(&mut s, |s| s.place(1, sell(100, 1), Gtc));
    let work = 2 + limits::MAX_ACTIONS;
    let kept = REQUEST_WORK_PER_COMMIT.div_ceil(work) + MAX_BACKLOG.div_ceil(work);
    let request = |_| {
        let nothing = Action::Transfer { to: account(1), amount: 0 };
        let request = s.request(0, BASE, vec![nothing; limits::MAX_ACTIONS]);
        Arc::new(request.sign(s.genesis.id(), &fixture::trader_key(0)))
    };
    let requests: Vec<_> = (0..kept + 1).map(request).collect();
    let input =
        |request: &Arc<_>| Input::Request { request: Arc::clone(request), broker: PeerId(0) };
    s.order_block(BASE, LIAR, requests.iter().map(input).collect());
    assert_eq!(timed(&mut s, |s| s.place(1, sell(100, 1), Gtc)), usual);
    s.finish();
    let first = |signed: &Arc<SignedRequest>| signed.request.id_at(0);
    assert!(requests[..kept].iter().map(|signed| s.answers[&first(signed)].0).is_sorted());
    assert!(!s.answers.contains_key(&first(&requests[kept])), "it is as if never ordered");
    assert!(largest_commit(&s) < 1 << 20, "{}", largest_commit(&s));
}
