//! Where an edit or an end meets an expiry, a stop, a cut or a sweep.

use super::{script, script_with};
use crate::harness::Conditions;
use crate::script::*;
use harbourline_types::*;

const CANCEL_ALL: Action = Action::CancelAll { market: None };

fn edit(old: ActionId, limit: Limit) -> Order {
    Order { replaces: Some(old), ..Order::new(limit, Gtc) }
}

fn delaying(groups: u16, delay: Millis) -> Script {
    Script::on(with_delay((groups, 3), delay), Conditions::CALM, 1)
}

/// Has the groups of market 0 each find the other out of reach.
fn cut_off_keeper(s: &mut Script) {
    s.cut.insert(BASE);
    s.place(2, buy(1, 1), Gtc);
    s.place(2, sell(900, 1), Gtc);
    s.run_for(5_000);
}

#[test]
fn an_edit_that_expires_on_its_way_back_from_its_keeper_frees_its_escrow() {
    let mut placed = 0;
    for life in (50..300).step_by(5) {
        let mut s = script_with(2, 2, Conditions { delay_ms: (60, 60), ..Conditions::CALM }, 1);
        let old = s.rest(0, buy(100, 1));
        let expires_at = s.now + 500 + life;
        s.order(1, Order { expires_at: Some(expires_at + 1), ..Order::new(buy(50, 1), Gtc) });
        s.run_for(500);
        let new = s.order(0, Order { expires_at: Some(expires_at), ..edit(old, buy(101, 1)) });
        s.run_for(5_000);
        s.finish();
        // One that is refused leaves the old bid.
        let left = if s.outcome(new).is_ok() { 0 } else { 100 };
        assert_eq!(s.holds(0, QUOTE).1, left, "{life}");
        placed += usize::from(s.closed(new).is_some());
    }
    assert!(placed > 20);
}

#[test]
fn an_edit_that_its_book_does_not_place_is_ended_by_the_cancel_all_behind_it() {
    for is_away in [false, true] {
        let mut s = script(3, 3);
        let old = s.rest(0, if is_away { buy(100, 1) } else { sell(100, 1) });
        is_away.then(|| cut_off_keeper(&mut s));
        let new = if is_away { buy(101, 1) } else { on(1, sell(101, 1)) };
        let request = s.request(0, old.group, vec![Action::Place(edit(old, new)), CANCEL_ALL]);
        s.submit(0, &request);
        s.answer(request.id_at(1));
        s.finish();
        assert_eq!(s.holds(0, old.group), (0, 0), "{is_away}");
    }
}

#[test]
fn a_bid_that_was_closed_during_a_cut_is_out_of_the_book_when_that_comes_up() {
    let mut s = delaying(5, 500);
    let bid = s.rest(0, buy(100, 1));
    s.act(0, BASE, Action::grant(account(1), Rights::default()));
    cut_off_keeper(&mut s);
    let cancel = s.cancel(0, bid);
    s.answer(cancel);
    let ask = s.request(0, BASE, vec![Action::Place(Order::new(sell(100, 1), Gtc))]);
    let ask = s.submit(1, &Request { signer: Some(account(1)), ..ask });
    s.answer(ask);
    s.finish();
    assert_eq!((s.closed(bid).is_some(), s.closed(ask)), (true, None));
}

#[test]
fn an_edit_may_use_all_of_the_free_balance_for_what_is_taken_while_it_waits() {
    let (mut s, half) = (delaying(2, 500), FUNDS / 20);
    let old = s.rest(0, sell(1, half));
    let mut request = s.request(0, BASE, vec![Action::Place(edit(old, sell(2, half)))]);
    request.extras.push((0, Extra::FullSize));
    let new = s.submit(0, &request);
    let ioc = s.place(1, buy(1, half - 1), Ioc);
    assert_eq!(s.outcome(ioc), Ok(half - 1));
    assert!(matches!(s.answer(new), Record::Completed(done) if done.resting == half));
    s.finish();
}

#[test]
fn stops_do_not_pile_up_for_a_keeper_that_is_away_and_end_what_the_first_has_spared() {
    let mut s = script(5, 3);
    let first = s.request(0, QUOTE, vec![CANCEL_ALL]);
    let spared = s.rest(0, buy(100, 1));
    cut_off_keeper(&mut s);
    let first = s.submit(0, &first);
    s.answer(first);
    assert_eq!(s.closed(spared), None);
    for _ in 0..100 {
        s.rest(0, buy(100, 1));
        let stop = s.act(0, QUOTE, CANCEL_ALL);
        s.answer(stop);
    }
    s.finish();
    let moves = s.records(BASE).flat_map(|record| match record {
        Record::Ran(ran) => &ran.moves[..],
        _ => &[],
    });
    let stops = moves.filter(|entry| matches!(entry, book::Move::Entered(_, book::Entry::Stop(_))));
    assert!(stops.count() <= 1, "the stream grows");
    let sale = s.place(1, sell(100, 1), Ioc);
    assert_eq!((s.outcome(sale), s.closed(spared).is_some()), (Ok(0), true));
}

/// The keeper hears of the sweep's end first, and the sender has granted that the bid's lots.
#[test]
#[should_panic(expected = "the bid was there")]
fn known_issue_a_failing_sweep_of_a_third_home_costs_a_seller_its_trade() {
    let (mut s, far, home) = (script(5, 3), GroupId(2), GroupId(3));
    let market = s.genesis.find_market("A2/A3").unwrap().0;
    s.rest(0, buy(100, 1));
    s.deaf.insert(far);
    s.sweep(1, &[(Limit { market, ..buy(100, 1) }, &[]), (sell(100, 1), &[])]);
    s.run_for(100);
    let sale = s.place(2, sell(100, 1), Ioc);
    s.deaf.clear();
    s.apart.insert((QUOTE, home));
    s.run_for(1_500);
    s.apart.clear();
    assert!(matches!(s.outcome(sale), Ok(1) | Err(Reason::Contended)), "its answer is false");
    assert_eq!(s.outcome(sale), Ok(1), "the bid was there");
}

/// With an acknowledgement on its way as the cut begins, the edit's fence lapses before the book is down (F6).
#[test]
fn an_edit_in_a_cut_counts_no_picks_of_a_fill_that_then_aborts() {
    for quiet in [0, 200] {
        let mut s = delaying(5, 500);
        let old = s.rest(0, sell(100, 10));
        s.run_for(quiet);
        s.deaf.insert(QUOTE);
        let new = s.order(0, edit(old, sell(101, 10)));
        s.run_for(500);
        s.place(1, buy(100, 6), Ioc);
        s.run_for(3_500);
        s.deaf.clear();
        s.finish();
        assert!(matches!(s.answer(new), Record::Escrowed(it) if it.offer == Some(sell(101, 10))));
        assert_eq!(s.trades, 0);
    }
}

/// The book sizes the first edit by picks whose fill then aborts. The sender ends the second alone.
#[test]
fn nor_does_the_next_edit_of_that_chain() {
    for pause in [9, 1_000, 1_900] {
        let mut s = script(5, 3);
        s.conditions.repeats = 0.0;
        let old = s.rest(0, buy(100, 6));
        s.run_for(40);
        s.place(1, sell(100, 2), Ioc);
        let first = s.order(0, edit(old, buy(100, 6)));
        s.run_for(7);
        s.deaf.insert(BASE);
        s.run_for(pause);
        let second = s.order(0, edit(first, buy(100, 6)));
        s.run_for(8_000);
        s.deaf.clear();
        let counts = s.records(QUOTE).filter_map(|record| match record {
            Record::Effects(it) if it.id == second => Some(it.replaced?.counted),
            _ => None,
        });
        assert_eq!(counts.sum::<Lots>(), 0, "after {pause} ms");
        assert!(matches!(s.answer(second), Record::Completed(_)));
        s.finish();
        assert_eq!(s.trades, 0);
    }
}

#[test]
fn an_ask_that_comes_during_a_cut_takes_an_earlier_post_only_bid() {
    let mut s = script(5, 3);
    cut_off_keeper(&mut s);
    let bid = s.place(0, buy(100, 1), TimeInForce::PostOnly);
    s.answer(bid);
    s.run_for(2_000);
    s.rest(1, sell(100, 1));
    s.finish();
    assert_eq!(s.trades, 1, "it crossed nothing when it was saved");
}

#[test]
fn a_seller_is_not_told_that_nothing_is_there_by_a_keeper_that_has_yet_to_notice_a_cut() {
    let mut s = script(2, 3);
    s.deaf.insert(BASE);
    let bid = s.place(0, buy(100, 1), Gtc);
    s.answer(bid);
    let sales = [
        s.take(1, sell(100, 1), bid),
        s.place(1, sell(100, 1), Ioc),
        s.place(1, sell(100, 1), Fok),
    ];
    s.run_for(100);
    assert!(sales.iter().all(|sale| !s.answers.contains_key(sale)), "the keeper has noticed");
    s.deaf.clear();
    assert_eq!(sales.map(|sale| s.outcome(sale)), [Err(Reason::GroupUnreachable); 3]);
    s.finish();
}

#[test]
fn a_take_that_overtakes_a_quote_is_told_to_try_again() {
    let mut s = script(2, 3);
    let mut request = s.request(0, QUOTE, vec![Action::Place(Order::new(buy(100, 1), Gtc))]);
    request.extras.push((0, Extra::Quote));
    let bid = s.submit(0, &request);
    let take = s.take(1, sell(100, 1), bid);
    assert_eq!(s.outcome(take), Err(Reason::Contended));
    s.finish();
}

#[test]
fn an_order_that_is_taken_and_closed_before_its_answer_counts_only_the_trades_that_it_lists() {
    let mut seen = 0;
    for lead in 0..12 {
        let mut s = delaying(2, 3);
        s.rest(1, sell(100, 1));
        let bid = s.place(0, buy(100, 5), Gtc);
        s.run_for(lead);
        s.place(2, sell(100, 2), Ioc);
        s.cancel(0, bid);
        s.finish();
        let facts = super::client::Client::of(&s).answer(bid).facts;
        let Record::Completed(done) = s.answer(bid) else { panic!() };
        assert_eq!(done.filled, facts.trades.iter().map(|it| it.lots).sum::<Lots>(), "{lead}");
        seen += usize::from(s.closed(bid).is_some_and(|(_, filled, _)| filled > done.filled));
    }
    assert!(seen > 0);
}

#[test]
fn and_a_cross_with_a_plain_bid_and_then_one_from_an_earlier_cut() {
    let mut s = script(5, 3);
    s.rest(0, buy(101, 1));
    cut_off_keeper(&mut s);
    s.rest(0, buy(100, 1));
    s.cut.clear();
    s.run_for(3_000);
    s.place(1, sell(100, 2), Gtc);
    s.cut.insert(QUOTE);
    s.run_for(6_000);
    s.finish();
    assert_eq!(s.trades, 2);
}
