//! D25: no book outlives an upgrade, and every offer keeps its id, receipt and rank.

use crate::harness::Conditions;
use crate::one_book::{script, script_with};
use crate::script::*;
use crate::upgrades::upgrade_all;
use harbourline_market::bounds::{ENTRY_WINDOW, MAX_UNSENT};
use harbourline_market::rows::{Row, TakerRow};
use harbourline_types::*;
use std::sync::Arc;

fn upgrade(s: &mut Script, group: GroupId) {
    s.stage(group, &[0, 1, 2], Some(AT_ONCE));
    while s.groups[group.index()].upgraded_at.is_none() {
        s.run_for(1);
    }
}

fn sides() -> [(Limit, Limit); 2] {
    [(sell(100, 2), buy(100, 2)), (buy(100, 2), sell(100, 2))]
}

fn makers(s: &Script) -> Vec<(ActionId, Lots)> {
    s.settled(BASE).iter().map(|trade| (trade.maker().order, trade.lots)).collect()
}

#[test]
fn offers_keep_their_ranks_and_sizes_whichever_group_goes_first() {
    for ((maker, taker), order) in
        sides().into_iter().flat_map(|side| [(side, [BASE, QUOTE]), (side, [QUOTE, BASE])])
    {
        let mut s = script(2, 2);
        let [gone, first, reduced, cancelled] = [(); 4].map(|_| s.rest(0, maker));
        s.cancel(0, gone);
        s.run_for(40);
        // It has the lowest place in the table, which is not its place in the book.
        let fourth = s.rest(0, maker);
        s.place(1, Limit { lots: 1, ..taker }, Ioc);
        s.run_for(40);
        let receipts =
            [first, fourth].map(|offer| s.groups[offer.group.index()].exchange.fate(&offer));
        upgrade(&mut s, order[0]);
        s.cancel(0, cancelled);
        let last = s.rest(0, maker);
        s.run_for(5_000);
        upgrade(&mut s, order[1]);
        s.run_for(100);
        assert_eq!(
            [first, fourth].map(|offer| s.groups[offer.group.index()].exchange.fate(&offer)),
            receipts
        );
        // A size counts what filled before the upgrade.
        for (order, lots) in [(first, 2), (reduced, 1)] {
            s.act(0, order.group, Action::Reduce { order, market: MarketId(0), lots });
        }
        s.run_for(40);
        s.place(1, Limit { lots: 9, ..taker }, Ioc);
        s.finish();
        assert_eq!(makers(&s), [(first, 1), (first, 1), (reduced, 1), (fourth, 2), (last, 2)]);
    }
}

#[test]
fn a_bid_can_be_reduced_and_edited_while_its_keeper_has_yet_to_upgrade() {
    let mut s = script(2, 2);
    let [reduced, old] = [(); 2].map(|_| s.rest(0, buy(100, 5)));
    upgrade(&mut s, QUOTE);
    s.act(0, QUOTE, Action::Reduce { order: reduced, market: MarketId(0), lots: 3 });
    let new = s.order(0, Order { replaces: Some(old), ..Order::new(buy(100, 4), Gtc) });
    s.run_for(10);
    assert_eq!(s.holds(0, QUOTE), (-700, 700));
    upgrade(&mut s, BASE);
    s.run_for(100);
    s.place(1, sell(100, 9), Ioc);
    s.finish();
    assert_eq!(makers(&s), [(reduced, 3), (new, 4)]);
}

#[test]
fn no_taker_passes_an_offer_of_a_large_book_and_new_offers_have_room() {
    for (maker, taker) in sides() {
        let conditions = Conditions { restores: 0.002, seats: 4, ..Conditions::CALM };
        let mut s = script_with(2, 2, conditions, 1);
        let far = Limit { price: if maker.side == Side::Buy { 99 } else { 101 }, ..maker };
        (0..=MAX_UNSENT / ENTRY_WINDOW)
            .for_each(|_| s.flood(0, Order::new(far, Gtc), ENTRY_WINDOW - 1));
        let (best, other) = (s.rest(0, maker), s.payer(&taker));
        upgrade(&mut s, other);
        upgrade(&mut s, best.group);
        let new = s.request(0, best.group, vec![Action::Place(Order::new(maker, Gtc))]);
        let request = Arc::new(new.clone().sign(s.genesis.id(), &fixture::trader_key(0)));
        s.order_last(best.group, Input::Request { request, broker: PeerId(0) });
        while s.trades == 0 {
            s.place(1, Limit { price: far.price, ..taker }, Ioc);
            s.run_for(1);
        }
        assert_eq!((makers(&s)[0].0, s.outcome(new.id_at(0))), (best, Ok(0)));
        s.finish();
    }
}

#[test]
fn ends_and_edits_that_are_under_way_are_finished_first() {
    for (maker, _) in sides() {
        let mut s = Script::on(with_delay((2, 1), 900), Conditions::CALM, 1);
        let [cancelled, old, _] = [(); 3].map(|_| s.rest(0, maker));
        [BASE, QUOTE].into_iter().for_each(|group| s.stage(group, &[0, 1, 2], Some(AT_ONCE)));
        s.run_for(900);
        let ends = [
            s.cancel(0, cancelled),
            s.order(0, Order { replaces: Some(old), ..Order::new(maker, Gtc) }),
            s.act(0, old.group, Action::CancelAll { market: None }),
        ];
        upgrade_all(&mut s);
        assert!(ends.iter().all(|end| s.answers.contains_key(end)));
        assert_eq!(s.holds(0, old.group), (0, 0));
        s.finish();
    }
}

/// Trader 1's order has taken one of two lots, and its group has not heard so.
fn cut_off_with_a_fill(maker: Limit, order: Order) -> (Script, ActionId) {
    let mut s = script(5, 2);
    s.conditions.repeats = 0.0;
    s.rest(0, maker);
    let order = s.order(1, order);
    s.run_for(7);
    s.cut.insert(order.group);
    s.run_for(10);
    upgrade_all(&mut s);
    assert_eq!(s.groups[order.group.index()].carried, 1);
    (s, order)
}

#[test]
fn an_order_whose_fill_is_undecided_is_answered_after_the_upgrade_and_then_rests() {
    for ((maker, taker), tif) in sides().into_iter().flat_map(|side| [(side, Ioc), (side, Gtc)]) {
        let (mut s, order) =
            cut_off_with_a_fill(Limit { lots: 1, ..maker }, Order::new(taker, tif));
        assert!(!s.answers.contains_key(&order));
        s.cut.clear();
        let Record::Completed(done) = s.answer(order) else { panic!() };
        assert_eq!((done.filled, done.fills.len(), done.resting), (1, 1, u64::from(tif == Gtc)));
        s.run_for(3_000);
        let ioc = s.place(0, maker, Ioc);
        assert_eq!(s.outcome(ioc), Ok(done.resting));
        s.finish();
    }
}

#[test]
fn a_fok_whose_refusal_comes_after_the_upgrade_is_refused() {
    for is_of_format_6 in [false, true] {
        let (mut s, fok) = cut_off_with_a_fill(sell(100, 1), Order::new(buy(100, 2), Fok));
        if is_of_format_6 {
            let (open, fill) = only_hold(&s, QUOTE);
            s.groups[QUOTE.index()].import_some(|row| as_in_format_6(row, &open, fill));
        }
        assert!(!s.answers.contains_key(&fok));
        s.cut.clear();
        assert!(s.outcome(fok).is_err(), "{:?}", s.answer(fok));
    }
}

/// Format 6 kept an ioc apart, and its fill listed no lots of it.
fn as_in_format_6(row: Row, open: &Arc<Open>, fill: FillId) -> Option<Row> {
    match row {
        Row::Taking(_, order) => Some(Row::Taker(Box::new(TakerRow {
            owner: order.owner,
            open: open.clone(),
            staked: vec![order.limit.lots],
            fee: order.activity.and_then(|activity| activity.fee),
            receipt: order.receipt,
            fill,
            attempts: 1,
            fills: Vec::new(),
            filled: 0,
            answered: false,
            session: order.session,
        }))),
        Row::Hold(mut hold) => {
            hold.reserved.clear();
            Some(Row::Hold(hold))
        }
        Row::TakesIn(..) | Row::Shortfall(..) => None,
        row => Some(row),
    }
}

fn only_hold(s: &Script, group: GroupId) -> (Arc<Open>, FillId) {
    let mut rows = s.groups[group.index()].exchange.rows_to_export();
    let hold = rows.find_map(|row| if let Row::Hold(hold) = row { Some(hold) } else { None });
    hold.map(|hold| (hold.open, hold.fill)).unwrap()
}

#[test]
fn so_is_an_ioc_or_fok_of_format_6_and_a_stop_waits_for_it() {
    for tif in [Ioc, Fok] {
        let mut s = script(5, 2);
        s.conditions.repeats = 0.0;
        s.rest(0, sell(100, 1));
        let fee = Some(Fee { to: account(0), ppm: 50_000 });
        let order = s.order(1, Order { fee, ..Order::new(buy(101, 1), tif) });
        s.run_for(7);
        s.cut.insert(QUOTE);
        s.run_for(10);
        let stop = s.act(1, QUOTE, Action::CancelAll { market: None });
        upgrade_all(&mut s);
        let (open, fill) = only_hold(&s, QUOTE);
        s.groups[QUOTE.index()].import_some(|row| match row {
            Row::ListedStop(mut stop) => {
                (stop.closing, stop.takers) = (Vec::new(), 1);
                Some(Row::ListedStop(stop))
            }
            row => as_in_format_6(row, &open, fill),
        });
        s.run_for(1_000);
        assert!(!s.answers.contains_key(&stop));
        s.cut.clear();
        assert_eq!(s.answer(stop).finished(), [Finished { fill, order, lots: 1 }]);
        assert_eq!((s.outcome(order), s.holds(1, QUOTE)), (Ok(1), (-105, 0)));
    }
}

#[test]
fn an_offer_that_gave_way_in_format_6_ends_only_if_that_fill_settles() {
    for settles in [true, false] {
        let mut s = script(2, 2);
        s.conditions.repeats = 0.0;
        s.rest(0, sell(100, 1));
        let own = s.rest(1, sell(101, 1));
        s.place(1, buy(100, 1), Ioc);
        // The keeper is Ready, and hears no more.
        s.run_for(if settles { 12 } else { 7 });
        s.cut.insert(BASE);
        s.run_for(10);
        upgrade_all(&mut s);
        s.groups[BASE.index()].import(|row| match row {
            Row::Hold(mut hold) => {
                hold.own = vec![own];
                Row::Hold(hold)
            }
            row => row,
        });
        s.cut.clear();
        s.run_for(10_000);
        assert_eq!((s.trades, s.closed(own).is_some()), (u64::from(settles), settles));
        assert_eq!(s.records(BASE).any(|record| *record == Record::Restored(own)), !settles);
    }
}

/// Trader 0 has two offers of 10 lots. A fill holds 6 of the first, and their group is cut off before it knows the end.
fn with_a_held_offer(maker: Limit, settles: bool) -> (Script, [ActionId; 2]) {
    let mut s = script(5, 3);
    s.conditions.repeats = 0.0;
    let offers = [(); 2].map(|_| s.rest(0, Limit { lots: 10, ..maker }));
    s.place(1, Limit { side: maker.side.opposite(), lots: 6, ..maker }, Ioc);
    s.run_for(if settles { 12 } else { 7 });
    s.cut.insert(offers[0].group);
    s.run_for(10);
    (s, offers)
}

#[test]
fn an_offer_that_an_undecided_fill_holds_keeps_its_rank() {
    for ((maker, taker), settles) in sides().into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let (mut s, [held, next]) = with_a_held_offer(maker, settles);
        upgrade_all(&mut s);
        assert_eq!(s.groups[held.group.index()].carried, 1);
        s.run_for(100);
        s.cut.clear();
        s.run_for(10_000);
        s.place(2, Limit { lots: 11, ..taker }, Ioc);
        s.finish();
        let expected = [vec![(held, 10), (next, 1)], vec![(held, 6), (held, 4), (next, 7)]];
        assert_eq!(makers(&s), expected[usize::from(settles)]);
    }
}

#[test]
fn a_held_ask_keeps_no_other_pairs_market_down() {
    let (mut s, [held, _]) = with_a_held_offer(sell(100, 1), true);
    // No panel decides such a fill.
    s.export_as_format_5();
    upgrade_all(&mut s);
    s.cut = [QUOTE].into();
    s.rest(0, on(1, sell(100, 1)));
    s.run_for(3_000);
    let ioc = s.place(2, on(1, buy(100, 1)), Ioc);
    assert_eq!(s.outcome(ioc), Ok(1));
    assert!(!makers(&s).contains(&(held, 6)));
    s.finish();
}

#[test]
fn a_reduction_below_what_a_fill_holds_outlasts_a_cut_and_an_upgrade() {
    let cases = [(true, true), (true, false), (false, true), (false, false)];
    for ((maker, taker), (settles, upgrades)) in
        sides().into_iter().flat_map(|side| cases.map(|case| (side, case)))
    {
        let (mut s, [order, next]) = with_a_held_offer(maker, settles);
        let before = s.holds(0, order.group).1;
        let reduction =
            s.act(0, order.group, Action::Reduce { order, market: MarketId(0), lots: 5 });
        s.run_for(2_600);
        assert_eq!(s.holds(0, order.group).1, before / 20 * 16, "what no fill holds is free");
        upgrades.then(|| upgrade_all(&mut s));
        s.run_for(6_000);
        assert!(!s.answers.contains_key(&reduction));
        s.cut.clear();
        match s.answer(reduction) {
            Record::Reduced(it) => assert!(!settles && (it.size, it.released) == (5, 1)),
            Record::Closed(it) => assert!(settles && it.filled == 6),
            other => panic!("{other:?}"),
        }
        s.run_for(10_000);
        s.place(2, Limit { lots: 6, ..taker }, Ioc);
        s.finish();
        let expected = [[(order, 5), (next, 1)], [(order, 6), (next, 6)]];
        assert_eq!(makers(&s), expected[usize::from(settles)]);
    }
}

#[test]
#[should_panic(expected = "the edit has lost its rank")]
fn known_issue_an_edited_bid_keeps_its_rank_at_an_upgrade() {
    let mut s = script(2, 3);
    let old = s.rest(0, buy(99, 1));
    let edit = s.order(0, Order { replaces: Some(old), ..Order::new(buy(100, 1), Gtc) });
    s.run_for(3);
    s.rest(1, buy(100, 1));
    upgrade_all(&mut s);
    s.run_for(100);
    s.place(2, sell(100, 1), Ioc);
    s.finish();
    assert_eq!(makers(&s), [(edit, 1)], "the edit has lost its rank");
}
