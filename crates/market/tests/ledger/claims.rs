//! C1, C4 and D4: takes and foks that race for an offer.

use crate::harness::Conditions;
use crate::script::*;
use harbourline_types::*;

/// Each result on `offer` in order, having checked that the records chain.
fn results(s: &Script, offer: ActionId) -> Vec<(u32, ClaimResult)> {
    let (mut results, mut last) = (Vec::new(), None);
    for (at, record) in &s.groups[offer.group.index()].records {
        if let Record::Claimed(claimed) = record
            && claimed.offer == offer
        {
            assert_eq!(claimed.previous, last.replace(*at));
            results.push((claimed.place, claimed.result));
        }
    }
    results
}

/// Runs a race for `size` lots. Returns the winners, the longest wait and the messages sent.
fn race(racers: u64, size: Lots) -> (Vec<u64>, Millis, u64) {
    let mut s = Script::with(2, racers as u32 + 1, Conditions::CALM, 1);
    let offer = s.rest(0, sell(100, size));
    s.run_for(1_000);
    let (began, before) = (s.now, s.messages);
    let takes: Vec<_> = (1..=racers).map(|racer| s.take(racer, buy(100, 1), offer)).collect();
    let outcomes: Vec<_> = takes.iter().map(|take| s.outcome(*take)).collect();
    assert!(outcomes.iter().all(|outcome| matches!(outcome, Ok(1) | Err(Reason::OfferGone))));
    let (wait, messages) = (s.now - began, s.messages - before);
    s.finish();
    ((1..=racers).filter(|racer| outcomes[*racer as usize - 1].is_ok()).collect(), wait, messages)
}

#[test]
fn a_race_has_exactly_its_first_winners_at_a_fixed_cost_for_each_racer() {
    let (winners, wait, messages) = race(300, 1);
    assert_eq!((winners, wait), (vec![1], race(2, 1).1));
    assert!(messages <= 2 * 300 + 10, "{messages}");
    assert_eq!(race(300, 100).0, (1..=100).collect::<Vec<_>>());
}

#[test]
fn losers_wait_no_longer_than_a_lone_taker() {
    let alone = race(1, 1).1;
    assert_eq!([race(300, 1).1, race(300, 100).1], [alone; 2]);
    let mut s = Script::new(2, 4);
    let offer = s.rest(0, sell(100, 1));
    let (winner, loser) = (s.place(1, buy(100, 1), Ioc), s.take(2, buy(100, 1), offer));
    assert_eq!([winner, loser].map(|id| s.outcome(id)), [Ok(1), Err(Reason::OfferGone)]);
    assert_eq!(s.answers[&winner].0, s.answers[&loser].0);
    s.finish();
}

/// Has trader 1 reserve `offer` with a sweep that fails a while later.
fn reserve_in_vain(s: &mut Script, limit: Limit, offer: ActionId) {
    // Group 2 hears nothing at first, and then finds that it has no offers.
    s.cut.insert(GroupId(2));
    s.sweep(1, &[(limit, &[offer]), (on(2, sell(1, 1)), &[])]);
    s.run_for(20);
    s.cut.clear();
}

#[test]
fn when_a_winner_aborts_the_next_in_line_gets_the_size() {
    let mut s = Script::new(3, 5);
    let offer = s.rest(0, sell(100, 1));
    reserve_in_vain(&mut s, buy(100, 1), offer);
    let takes = [2, 3].map(|trader| s.take(trader, buy(100, 1), offer));
    let book_order = s.place(4, buy(100, 1), Ioc);
    assert_eq!(s.outcome(book_order), Ok(0));
    assert_eq!(takes.map(|take| s.outcome(take)), [Ok(1), Err(Reason::OfferGone)]);
    s.finish();
    assert_eq!(results(&s, offer), [1, 2].map(|place| (place, ClaimResult::Reserved(1))));
}

#[test]
fn a_fok_that_is_short_only_by_reserved_size_waits_and_keeps_its_place() {
    let mut s = Script::new(3, 5);
    let offer = s.rest(0, sell(100, 2));
    reserve_in_vain(&mut s, buy(100, 1), offer);
    let [hopeless, patient] = [3, 2].map(|lots| s.place(2, buy(101, lots), Fok));
    let later = s.place(3, buy(101, 1), Ioc);
    s.run_for(20);
    assert!(!s.answers.contains_key(&patient));
    assert_eq!(s.outcome(hopeless), Err(Reason::NotEnoughOffered));
    assert_eq!([patient, later].map(|it| s.outcome(it)), [Ok(2), Ok(0)]);
    s.finish();
}

#[test]
fn a_cancel_refuses_only_later_takes_and_a_wait_for_a_sweep_ends() {
    let mut s = Script::new(3, 3);
    let offer = s.rest(0, sell(100, 2));
    reserve_in_vain(&mut s, buy(100, 2), offer);
    s.cut.insert(GroupId(2));
    let (began, earlier) = (s.now, s.take(2, buy(100, 1), offer));
    s.cancel(0, offer);
    s.run_for(20);
    let late = s.take(2, buy(100, 1), offer);
    assert_eq!([earlier, late].map(|take| s.outcome(take)), [Ok(1), Err(Reason::OfferGone)]);
    assert!(s.now - began < 2_250 + 20);
    s.finish();
}

#[test]
fn a_take_fills_only_from_its_offer_and_within_its_limit() {
    let mut s = Script::new(3, 2);
    s.rest(0, sell(90, 5));
    let offer = s.rest(0, sell(100, 5));
    assert!(matches!(s.groups[0].exchange.fate(&offer), Fate::Answered { open: Some(_), .. }));
    let cases = [buy(99, 1), on(1, buy(100, 1)), buy(105, 9), buy(100, 1)];
    let takes = cases.map(|limit| s.take(1, limit, offer));
    let expected =
        [Err(Reason::NotEnoughOffered), Err(Reason::WrongOffer), Ok(5), Err(Reason::OfferGone)];
    assert_eq!(takes.map(|take| s.outcome(take)), expected);
    s.finish();
    assert_eq!(s.holds(1, QUOTE), (-500, 0));
}

#[test]
fn a_take_of_a_live_offer_on_the_wrong_side_or_market_is_not_told_that_it_is_gone() {
    let mut s = Script::new(3, 2);
    let is_other = |market: &Market| (market.base, market.quote) == (BASE, GroupId(2));
    let other = s.genesis.markets.iter().position(is_other).unwrap() as u16;
    let [bid, elsewhere] = [buy(50, 1), on(other, sell(100, 1))].map(|limit| s.rest(0, limit));
    for offer in [bid, elsewhere] {
        let ids = [s.take(1, buy(100, 1), offer), s.sweep(1, &[(buy(100, 1), &[offer])])];
        assert_eq!(ids.map(|id| s.outcome(id)), [Err(Reason::WrongOffer); 2]);
    }
    s.finish();
}

#[test]
fn a_small_fok_behind_very_many_reserved_offers_is_retried_and_not_called_too_large() {
    for (lots, now) in [(1, Ok(1)), (1_100, Err(Reason::NotEnoughOffered))] {
        let mut s = Script::new(3, 4);
        s.flood(0, Order::new(sell(100, 1), Gtc), 1_200);
        s.conditions.delay_ms = (100, 100);
        let ioc = s.place(2, buy(100, 600), Ioc);
        s.run_for(1);
        let rivals = [s.sweep(1, &[(buy(100, 600), &[]), (on(2, sell(1, 1)), &[])]), ioc];
        s.run_for(10);
        let fok = s.place(3, buy(100, lots), Fok);
        s.finish();
        assert_eq!(rivals.map(|it| s.outcome(it)), [Err(Reason::NotEnoughOffered), Ok(600)]);
        let outcome = s.outcome(fok);
        assert_eq!(outcome, now);
    }
}
