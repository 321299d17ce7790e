//! O2, O3, O6 and C2: arriving limit orders.

use crate::harness::Conditions;
use crate::script::*;
use harbourline_types::*;

fn makers(s: &Script) -> Vec<(ActionId, Ticks, Lots)> {
    s.settled(BASE).iter().map(|t| (t.maker().order, t.price, t.lots)).collect()
}

#[test]
fn an_order_takes_by_price_then_time_at_the_offers_prices_and_the_rest_rests() {
    let mut s = Script::new(2, 4);
    let [dear, first, second, _beyond] =
        [102, 101, 101, 106].map(|price| s.rest(0, sell(price, 2)));
    let order = s.place(1, buy(105, 10), Gtc);
    let Record::Completed(completed) = s.answer(order) else { panic!() };
    assert_eq!((completed.filled, completed.resting, completed.fills.len()), (6, 4, 1));
    s.finish();
    assert_eq!(makers(&s), [(first, 101, 2), (second, 101, 2), (dear, 102, 2)]);
    assert_eq!((s.holds(1, BASE), s.holds(1, QUOTE)), ((60, 0), (-608 - 420, 420)));
    assert_eq!((s.holds(0, BASE), s.holds(0, QUOTE)), ((-80, 20), (608, 0)));
}

#[test]
fn an_ioc_releases_what_it_cannot_fill() {
    let mut s = Script::new(2, 2);
    s.rest(0, buy(100, 3));
    let [some, none] = [5, 5].map(|lots| s.place(1, sell(90, lots), Ioc));
    assert_eq!((s.outcome(some), s.outcome(none)), (Ok(3), Ok(0)));
    s.finish();
    assert_eq!((s.holds(1, BASE), s.holds(1, QUOTE)), ((-30, 0), (300, 0)));
}

#[test]
fn a_fok_fills_whole_or_leaves_everything_alone() {
    let mut s = Script::new(2, 2);
    let offer = s.rest(0, sell(100, 3));
    let short = s.place(1, buy(100, 4), Fok);
    assert_eq!((s.outcome(short), s.closed(offer)), (Err(Reason::NotEnoughOffered), None));
    let whole = s.place(1, buy(100, 3), Fok);
    assert_eq!(s.outcome(whole), Ok(3));
    assert!(matches!(
        s.read(BASE, Query::Fate(offer)),
        Reading::Fate(Fate::Answered { open: None, .. })
    ));
    s.finish();
    assert_eq!(s.holds(1, QUOTE), (-300, 0));
}

#[test]
fn a_fee_is_escrowed_on_top_and_rounds_down_in_each_trade() {
    let mut s = Script::new(2, 3);
    let fee = Some(Fee { to: account(2), ppm: 10_000 });
    s.order(0, Order { fee, ..Order::new(sell(150, 15), Gtc) });
    s.run_for(20);
    s.rest(0, sell(199, 1));
    assert_eq!(s.holds(0, BASE), (-161, 161));
    s.order(1, Order { fee, ..Order::new(buy(200, 20), Gtc) });
    s.finish();
    assert_eq!((s.holds(2, BASE), s.holds(2, QUOTE)), ((1, 0), (22 + 1, 0)));
    assert_eq!(s.holds(1, QUOTE), (-2250 - 199 - 23 - 808, 808));
    assert_eq!(s.holds(0, BASE), (-161, 0));
}

#[test]
fn the_sale_that_empties_an_account_pays_the_fee_that_is_left_and_can_be_moved() {
    // Sizes come in steps of 10, and the whole fee on 50 steps is 25.
    for (held, lots, paid) in [(10, 1, 0), (500, 50, 0), (519, 50, 19), (525, 50, 25)] {
        let (mut s, fee) = (Script::new(2, 3), Some(Fee { to: account(2), ppm: 50_000 }));
        let sale = |price, lots| Order { fee, ..Order::new(sell(price, lots), Gtc) };
        s.act(0, BASE, Action::Transfer { to: account(1), amount: FUNDS - held });
        let greedy = s.order(0, sale(9, held / 10 + 1));
        assert_eq!(s.outcome(greedy), Err(Reason::InsufficientFunds));
        // One step less leaves something over only with a holding of over 514.
        if held == 500 {
            let larger = s.order(0, sale(9, lots));
            assert_eq!(s.outcome(larger), Err(Reason::InsufficientFunds));
            continue;
        }
        let old = s.order(0, sale(9, lots));
        let new = s.order(0, Order { replaces: Some(old), ..sale(8, lots) });
        assert_eq!((s.outcome(old), s.outcome(new)), (Ok(0), Ok(0)), "{held}");
        s.order(1, Order::new(buy(8, lots), Gtc));
        s.finish();
        assert_eq!((s.holds(0, BASE), s.holds(2, BASE)), ((-(FUNDS as i64), 0), (paid, 0)));
    }
}

#[test]
fn a_last_sale_that_trades_as_it_arrives_is_told_its_rate() {
    for (tif, is_edit) in [(Ioc, false), (Gtc, false), (Ioc, true), (Gtc, true)] {
        let (mut s, fee) = (Script::new(2, 3), Some(Fee { to: account(2), ppm: 50_000 }));
        s.act(0, BASE, Action::Transfer { to: account(1), amount: FUNDS - 519 });
        s.rest(1, buy(8, 30));
        let replaces = is_edit.then(|| s.order(0, Order { fee, ..Order::new(sell(9, 50), Gtc) }));
        replaces.inspect(|old| assert_eq!(s.outcome(*old), Ok(0)));
        let sale = s.order(0, Order { fee, replaces, ..Order::new(sell(8, 50), tif) });
        assert_eq!(s.outcome(sale), Ok(30));
        // 19 is the fee on 500 at up to 39,999 millionths.
        assert_eq!(crate::answers::told(&mut s, sale).2.waived_ppm, 10_001);
        s.finish();
        assert_eq!(s.holds(2, BASE), (11, 0));
    }
}

#[test]
fn a_replacement_reuses_the_old_escrow_or_changes_nothing() {
    let mut s = Script::new(2, 1);
    let replace = |old, lots| Order { replaces: Some(old), ..Order::new(sell(8, lots), Gtc) };
    let old = s.rest(0, sell(9, FUNDS / 10));
    let greedy = s.order(0, replace(old, FUNDS / 10 + 1));
    assert_eq!((s.outcome(greedy), s.closed(old)), (Err(Reason::InsufficientFunds), None));
    let new = s.order(0, replace(old, FUNDS / 10));
    assert_eq!(
        (s.outcome(new), s.closed(old)),
        (Ok(0), Some((CloseCause::Replaced, 0, FUNDS / 10)))
    );
    let again = s.order(0, replace(old, 1));
    assert_eq!(s.outcome(again), Err(Reason::NothingToReplace));
    s.finish();
}

#[test]
fn an_ioc_of_many_fills_is_answered_by_totals_that_stand_for_them() {
    let mut s = Script::with(2, 3, Conditions::CALM, 1);
    let size = 7 * limits::MAX_TRADES as u64;
    s.flood(0, Order::new(sell(100, 1), Gtc), 2 * size as usize + 1);
    for (size, listed, needed) in [(size, 7, 7), (size + 1, 9, 1)] {
        let order = s.place(1, buy(101, size), Ioc);
        let answer = s.answer(order);
        assert_eq!((answer.listed().len(), answer.references().len()), (listed, needed));
    }
    s.finish();
}

#[test]
fn an_order_larger_than_one_fill_goes_on_in_further_fills() {
    let mut s = Script::with(2, 3, Conditions::CALM, 1);
    let size = limits::MAX_TRADES as u64 + 10;
    s.flood(0, Order::new(sell(100, 1), Gtc), 2 * size as usize);
    let whole = s.place(1, buy(100, size), Fok);
    assert_eq!(s.outcome(whole), Err(Reason::TooManyOffers));
    for tif in [Ioc, Gtc] {
        let order = s.place(1, buy(100, size), tif);
        let Record::Completed(completed) = s.answer(order) else { panic!() };
        assert_eq!((completed.filled, completed.fills.len()), (size, 2));
    }
    s.finish();
}

#[test]
fn orders_toward_a_silent_group_are_refused_or_rest() {
    let mut s = Script::new(4, 2);
    s.rest(0, sell(100, 5));
    s.cut.insert(BASE);
    let stuck = s.place(1, buy(100, 1), Ioc);
    s.run_for(harbourline_commit::limits::UNREACHABLE_MS + 10);
    let [refused, resting] = [Ioc, Gtc].map(|tif| s.place(1, buy(100, 2), tif));
    assert_eq!(s.outcome(refused), Err(Reason::GroupUnreachable));
    assert!(matches!(s.answer(resting), Record::Escrowed(_)));
    assert_eq!(s.outcome(stuck), Err(Reason::FillAborted));
    s.finish();
    assert_eq!((s.holds(1, BASE), s.holds(1, QUOTE)), ((20, 0), (-200, 0)));
}

#[test]
fn a_fok_passes_any_number_of_reserved_offers() {
    let mut s = Script::with(2, 2, Conditions::CALM, 1);
    s.flood(0, Order::new(sell(100, 1), Gtc), 2001);
    let orders =
        [(1000, Ioc), (1000, Ioc), (1, Fok)].map(|(lots, tif)| s.place(1, buy(100, lots), tif));
    assert_eq!(orders.map(|order| s.outcome(order)), [Ok(1000), Ok(1000), Ok(1)]);
    s.finish();
}
