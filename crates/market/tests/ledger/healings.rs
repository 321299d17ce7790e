//! Orders keep their turns through a cut, and none is told that an open offer has gone (D4, D16, D18).

use crate::script::*;
use harbourline_types::*;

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
fn a_saved_bid_that_crosses_an_ask_which_its_owner_cancels_is_not_passed_at_the_healing() {
    let prices = |has_own_ask: bool| {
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
        s.cancel(OWNER, own);
        s.run_for(6_000);
        Vec::from_iter(s.settled(BASE).iter().map(|trade| trade.price))
    };
    assert_eq!(prices(false), [100]);
    assert_eq!(prices(true), [100], "the later edit passed the saved bid");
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
