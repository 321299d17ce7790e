//! Orders keep their turns through a cut, and none is told that an open offer has gone (D4, D16, D18).

use crate::harness::Conditions;
use crate::script::*;
use harbourline_types::*;
use std::sync::Arc;

const OWNER: u64 = 0;
const KEY: u64 = 1;
const OTHER: u64 = 2;

#[test]
fn a_sweep_is_not_told_that_an_offer_is_gone_whose_winner_then_fails() {
    let sweep = |has_rival: bool| {
        let mut s = Script::new(3, 4);
        let offer = s.rest(OWNER, buy(100, 1));
        s.deaf.insert(QUOTE);
        let rival = has_rival.then(|| s.take(KEY, sell(100, 1), offer));
        s.run_for(1_800);
        let sweep = s.sweep(OTHER, &[(sell(100, 1), &[offer])]);
        s.run_for(210);
        s.deaf.clear();
        s.run_for(12_000);
        assert!(rival.is_none_or(|rival| s.outcome(rival).unwrap_or(0) == 0));
        s.outcome(sweep)
    };
    assert_ne!(sweep(false), Err(Reason::OfferGone));
    assert_ne!(
        sweep(true),
        Err(Reason::OfferGone),
        "the sweep was told that an open offer had gone"
    );
}

#[test]
fn a_saved_bid_that_crosses_nothing_of_its_owners_is_not_passed_at_the_healing() {
    let prices = |has_own_ask: bool, has_cancel: bool| {
        let mut s = Script::new(5, 4);
        s.rest(KEY, buy(98, 1));
        let old = s.rest(OTHER, sell(110, 1));
        let own = s.rest(OWNER, sell(if has_own_ask { 100 } else { 120 }, 1));
        s.cut.insert(QUOTE);
        let probe = s.place(KEY, buy(1, 1), Gtc);
        s.answer(probe);
        let saved = s.place(OWNER, buy(100, 1), Gtc);
        s.answer(saved);
        s.run_for(1_000);
        s.cut.clear();
        s.order(OTHER, Order { replaces: Some(old), ..Order::new(sell(97, 1), Gtc) });
        has_cancel.then(|| s.cancel(OWNER, own));
        s.run_for(6_000);
        Vec::from_iter(s.settled(BASE).iter().map(|trade| trade.price))
    };
    assert_eq!(prices(false, true), [100], "the later edit passed the saved bid");
    assert_eq!(prices(true, false), [98], "the bid crosses its owner's ask, and so ends");
    assert_eq!(prices(true, true), [100], "that ask ended before the book was up");
}

#[test]
fn a_sweep_is_not_told_that_a_bid_on_its_way_to_the_book_is_gone() {
    let mut s = Script::new(3, 4);
    s.deaf.insert(BASE);
    let bid = s.place(OWNER, buy(100, 1), Gtc);
    s.run_for(20);
    let sweep = s.sweep(OTHER, &[(sell(100, 1), &[bid])]);
    s.run_for(20);
    s.deaf.clear();
    s.run_for(12_000);
    assert_eq!(s.outcome(sweep), Ok(1));
}

#[test]
fn an_edit_is_not_told_that_its_offer_has_traded_if_this_group_refused_those_picks() {
    for (picked, size) in [(2, 3), (1, 1)] {
        let mut s = Script::new(3, 4);
        let old = s.rest(OWNER, buy(100, 2));
        // The sender hears of the picks only after their deadline, so it never reserves them.
        s.deaf.insert(QUOTE);
        s.place(OTHER, sell(100, picked), Ioc);
        s.run_for(1_900);
        let new = Order { replaces: Some(old), ..Order::new(buy(90, size), Gtc) };
        let edit = s.order(OWNER, new);
        s.run_for(300);
        s.deaf.clear();
        s.run_for(12_000);
        assert!(s.settled(BASE).is_empty());
        match s.answer(edit) {
            Record::Escrowed(receipt) => assert_eq!(receipt.offer, Some(buy(90, size))),
            answer => panic!("it does not rest: {answer:?}"),
        }
    }
}

#[test]
fn a_saved_bid_keeps_its_turn_though_the_message_that_brings_it_is_as_old_as_itself() {
    for ahead in [0, 5_000] {
        let mut s = Script::new(3, 3);
        s.groups[BASE.index()].ahead = ahead;
        s.rest(OTHER, sell(200, 1));
        s.rest(OTHER, buy(1, 1));
        let quick = s.conditions.delay_ms;
        let bid = s.place(OWNER, buy(100, 1), Gtc);
        s.conditions.delay_ms = (3_000, 3_000);
        s.run_for(10);
        s.conditions.delay_ms = quick;
        s.apart.insert((BASE, QUOTE));
        s.answer(bid);
        s.rest(KEY, sell(100, 1));
        s.rest(OTHER, sell(99, 1));
        s.run_for(1_200);
        s.finish();
        let prices = Vec::from_iter(s.settled(BASE).iter().map(|trade| trade.price));
        assert_eq!(prices, [100], "with the keeper {ahead} ms ahead");
    }
}

#[test]
fn an_edit_whose_fence_is_the_answer_that_ends_an_outage_holds_and_passes_the_audit() {
    for wait in (0..600).step_by(100) {
        let mut s = Script::new(3, 3);
        s.rest(OWNER, buy(100, 1));
        let old = s.rest(OTHER, sell(110, 1));
        s.cut.insert(BASE);
        s.place(KEY, sell(105, 1), Ioc);
        s.run_for(3_000);
        s.cut.clear();
        s.run_for(wait);
        s.conditions.delay_ms = (200, 200);
        s.order(OTHER, Order { replaces: Some(old), ..Order::new(sell(100, 1), Gtc) });
        s.run_for(5_000);
        s.finish();
        assert_eq!(s.settled(BASE).len(), 1);
    }
}

#[test]
fn a_loser_is_not_told_that_an_offer_is_gone_if_one_batch_brings_its_ruling_and_the_winners_abort()
{
    let (genesis, opening) = with_delay((3, 3), 0);
    let timings = Timings { fill_deadline_ms: 1_200, ..genesis.timings };
    let genesis =
        Arc::new(Genesis::new(GenesisFile { timings, ..GenesisFile::clone(&genesis) }).unwrap());
    for lag in (1_100..1_900).step_by(100) {
        let mut s = Script::on((genesis.clone(), opening.clone()), Conditions::CALM, 1);
        let ask = s.rest(OWNER, sell(100, 1));
        let takes = [KEY, OTHER].map(|trader| s.take(trader, buy(100, 1), ask));
        s.deaf.insert(QUOTE);
        s.run_for(lag);
        s.deaf.clear();
        s.run_for(6_000);
        s.finish();
        let is_told_gone = takes.map(|take| s.outcome(take)).contains(&Err(Reason::OfferGone));
        assert!(!is_told_gone || !s.settled(BASE).is_empty(), "with a lag of {lag} ms");
    }
}

#[test]
fn a_sale_that_finds_some_lots_passes_no_better_bid_that_was_saved() {
    let mut refusals = 0;
    for (tif, lots) in [Ioc, Fok, Gtc].into_iter().flat_map(|tif| [(tif, 1), (tif, 2)]) {
        // The sale is sent so long before the cut heals, or after.
        for (before, after) in [(1_000, 0), (100, 0), (5, 0), (0, 0), (0, 5), (0, 15), (0, 600)] {
            let mut s = Script::new(3, 3);
            s.rest(OTHER, buy(99, 1));
            s.run_for(3_000);
            s.apart.insert((BASE, QUOTE));
            let saved = s.place(OWNER, buy(100, 1), Gtc);
            s.answer(saved);
            let early = (after == 0).then(|| s.place(KEY, sell(99, lots), tif));
            s.run_for(before);
            s.apart.clear();
            s.run_for(after);
            let sale = early.unwrap_or_else(|| s.place(KEY, sell(99, lots), tif));
            let answer = s.answer(sale);
            s.finish();
            let prices = Vec::from_iter(s.settled(BASE).iter().map(|trade| trade.price));
            let reason = match answer {
                Record::Completed(done) => done.reason,
                Record::Refused { reason, .. } => Some(reason),
                _ => None,
            };
            let is_refused = prices.is_empty() && reason == Some(Reason::GroupUnreachable);
            refusals += u32::from(is_refused);
            let case = (tif, lots, before, after);
            assert!(
                is_refused || prices == [100, 99][..lots as usize],
                "{case:?}: {prices:?}, {reason:?}"
            );
        }
    }
    assert!(refusals > 0, "no sale ran ahead of the bid");
}

#[test]
fn a_bid_that_its_group_has_reduced_alone_stays_though_a_sale_had_picked_more_than_that() {
    let mut s = Script::new(5, 3);
    let order = s.rest(OWNER, buy(100, 10));
    s.cut.insert(QUOTE);
    s.place(OTHER, sell(100, 5), Ioc);
    let reduction = s.act(OWNER, QUOTE, Action::Reduce { order, market: MarketId(0), lots: 3 });
    assert!(matches!(s.answer(reduction), Record::Reduced(_)));
    s.cut.clear();
    s.run_for(8_000);
    let sale = s.place(OTHER, sell(100, 5), Ioc);
    assert_eq!(s.outcome(sale), Ok(3));
    s.finish();
}

#[test]
fn a_saved_bid_that_waits_for_a_sweep_as_its_keeper_stalls_gets_those_lots() {
    for pause in [2_100, 3_000, 6_000] {
        let mut s = Script::new(4, 4);
        let ask = s.rest(OWNER, sell(100, 1));
        let far = s.genesis.find_market("A2/A3").unwrap().0;
        s.deaf.insert(GroupId(2));
        s.sweep(KEY, &[(buy(100, 1), &[]), (Limit { market: far, ..buy(100, 1) }, &[])]);
        s.run_for(40);
        let bid = s.rest(OTHER, buy(101, 1));
        // What is sent to it meanwhile comes only after its first commit.
        s.deaf.insert(BASE);
        s.paused.insert(BASE);
        s.run_for(pause);
        s.paused.clear();
        s.deaf.remove(&BASE);
        let is_saved = s.answers.contains_key(&bid);
        assert!(is_saved || pause < 4_500);
        s.place(OWNER, sell(101, 1), Gtc);
        s.run_for(1_000);
        s.deaf.clear();
        s.finish();
        let trades =
            Vec::from_iter(s.settled(BASE).iter().map(|it| [it.maker().order, it.taker().order]));
        let is_refused = !is_saved && s.outcome(bid) == Err(Reason::Contended);
        assert!(is_refused || trades == [[ask, bid]], "after a pause of {pause} ms: {trades:?}");
    }
}

#[test]
fn no_ask_is_refused_for_a_bid_that_was_cancelled_in_a_cut_which_its_keeper_has_not_noticed() {
    for (seller, tif) in [(OWNER, Gtc), (OTHER, PostOnly)] {
        let mut s = Script::new(2, 3);
        let bid = s.rest(OWNER, buy(100, 1));
        s.run_for(3_000);
        s.cut.insert(QUOTE);
        let cancel = s.cancel(OWNER, bid);
        s.answer(cancel);
        let ask = s.place(seller, sell(100, 1), tif);
        assert_eq!(s.outcome(ask), Ok(0));
        s.finish();
        assert_eq!((s.closed(ask), s.holds(seller, BASE).1), (None, 10), "{tif:?}");
    }
}

#[test]
fn a_saved_bid_that_its_book_has_refused_as_contended_in_the_cut_gets_those_lots() {
    let mut s = Script::new(4, 4);
    let ask = s.rest(OWNER, sell(100, 1));
    let far = s.genesis.find_market("A2/A3").unwrap().0;
    s.deaf.insert(GroupId(2));
    s.sweep(KEY, &[(buy(100, 1), &[]), (Limit { market: far, ..buy(100, 1) }, &[])]);
    s.run_for(40);
    let bid = s.rest(OTHER, buy(101, 1));
    s.run_for(600);
    s.cut.insert(BASE);
    s.run_for(6_000);
    assert_eq!(s.outcome(bid), Ok(0));
    s.finish();
    let trades = s.settled(BASE).into_iter().map(|it| [it.maker().order, it.taker().order]);
    assert_eq!((Vec::from_iter(trades), s.closed(bid)), (vec![[ask, bid]], None));
}

#[test]
fn a_bid_that_was_cancelled_in_a_short_cut_does_not_wait_for_the_delay_again() {
    let mut s = Script::delaying((2, 3), 1_000);
    let bid = s.rest(OWNER, buy(100, 1));
    s.run_for(2_000);
    s.cut.insert(BASE);
    let cancel = s.cancel(OWNER, bid);
    s.answer(cancel);
    s.cut.clear();
    s.run_for(700);
    let ask = s.place(OTHER, sell(100, 1), PostOnly);
    assert_eq!(s.outcome(ask), Ok(0));
    s.finish();
    assert_eq!(s.closed(ask), None);
}
