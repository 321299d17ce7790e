//! Replacements and reductions, on both sides (D11, D12, D18; O3, O10, O17).

use super::keeping::{delaying, on_side};
use crate::endings::{DELAY, hold_in_vain, replacing};
use crate::script::*;
use harbourline_types::*;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use std::collections::BTreeMap;

const SIDES: [Side; 2] = [Side::Sell, Side::Buy];

/// An offer so many ticks behind 100 on its side, or across it if that is negative.
pub(super) fn quote(side: Side, behind: i64, lots: Lots) -> Limit {
    let price = if side == Side::Sell { 100 + behind } else { 100 - behind };
    on_side(side, sell(price as Ticks, lots))
}

pub(super) fn edit(
    s: &mut Script,
    old: ActionId,
    (limit, tif): (Limit, TimeInForce),
    extra: Option<Extra>,
) -> ActionId {
    let request = s.request(0, old.group, vec![replacing(old, limit, tif)]);
    s.submit(0, &Request { extras: Vec::from_iter(extra.map(|extra| (0, extra))), ..request })
}

/// Trader 1 takes so many lots of the offers on `side`.
pub(super) fn take(s: &mut Script, side: Side, lots: Lots) -> ActionId {
    s.place(1, quote(side.opposite(), -20, lots), Ioc)
}

/// What an order filled, what rested, and why no more did.
pub(super) fn told(s: &mut Script, id: ActionId) -> (Lots, Lots, Option<Reason>) {
    match s.answer(id) {
        Record::Escrowed(receipt) => (0, receipt.offer.unwrap().lots, None),
        Record::Completed(done) => (done.filled, done.resting, done.reason),
        other => panic!("{other:?}"),
    }
}

pub(super) fn replaced(s: &Script, id: ActionId) -> Option<Replaced> {
    s.records(id.group).find_map(|record| match record {
        Record::Effects(effects) if effects.id == id => effects.replaced,
        _ => None,
    })
}

/// Leaves trader 0 only `keep` of its free balance.
fn spend_all_but(s: &mut Script, group: GroupId, keep: Atoms) {
    let amount = (FUNDS as i64 + s.holds(0, group).0) as Atoms - keep;
    let transfer = s.act(0, group, Action::Transfer { to: account(1), amount });
    assert_eq!(s.outcome(transfer), Ok(0));
}

/// All that trader 0 has on offer on `side`, found by taking it.
pub(super) fn on_offer(s: &mut Script, side: Side) -> Lots {
    let taker = take(s, side, 1_000);
    s.outcome(taker).unwrap_or(0)
}

#[test]
fn an_edit_that_rests_is_answered_by_its_receipt_in_three_commits_and_needs_no_more_funds() {
    for side in SIDES {
        let mut s = delaying((2, 2), FENCED);
        let old = s.rest(0, quote(side, 0, 10));
        spend_all_but(&mut s, old.group, 0);
        let (sent, new) = (s.now, edit(&mut s, old, (quote(side, 1, 10), PostOnly), None));
        assert!(matches!(s.answer(new), Record::Escrowed(_)));
        assert_eq!(
            (s.answers[&new].0 - sent, s.closed(old)),
            (15, Some((CloseCause::Replaced, 0, 10)))
        );
        assert_eq!(on_offer(&mut s, side), 10);
        s.finish();
    }
}

#[test]
fn it_counts_what_is_picked_until_its_turn_and_is_answered_once_that_has_settled() {
    for (side, taken) in SIDES.into_iter().flat_map(|side| [3, 8, 10].map(|taken| (side, taken))) {
        let mut s = delaying((2, 2), DELAY);
        let old = s.rest(0, quote(side, 0, 10));
        spend_all_but(&mut s, old.group, 0);
        let new = edit(&mut s, old, (quote(side, 1, 8), Gtc), None);
        // The taker reaches the book 2 ms before the edit's turn.
        s.run_for(if side == Side::Sell { DELAY - 7 } else { DELAY + 3 });
        let taker = take(&mut s, side, taken);
        assert_eq!(s.outcome(taker), Ok(taken));
        let (_, resting, reason) = told(&mut s, new);
        assert_eq!((resting, reason.is_some()), (8_u64.saturating_sub(taken), taken >= 8));
        let was = replaced(&s, new).unwrap();
        assert_eq!((was.filled, was.reserved, was.counted), (taken, 0, taken), "{side:?}");
        assert_eq!(on_offer(&mut s, side), resting);
        s.finish();
        assert_eq!(s.closed(old), Some((CloseCause::Replaced, taken, 10 - taken)));
    }
}

#[test]
fn one_at_full_size_is_placed_only_if_the_funds_that_were_set_aside_cover_what_was_picked() {
    // All of the free balance may be set aside. A lot takes 10 atoms of an ask, and 100 of a bid.
    for side in SIDES {
        for (spare_lots, taken, is_placed) in
            [(100, 9, true), (8, 8, true), (8, 9, false), (0, 1, false)]
        {
            let mut s = delaying((2, 2), DELAY);
            let old = s.rest(0, quote(side, 0, 10));
            spend_all_but(
                &mut s,
                old.group,
                spare_lots * if side == Side::Sell { 10 } else { 100 },
            );
            let new = edit(&mut s, old, (quote(side, 0, 10), Gtc), Some(Extra::FullSize));
            s.run_for(50);
            take(&mut s, side, taken);
            let lacks = (0, 0, Some(Reason::InsufficientFunds));
            let case = (side, spare_lots, taken);
            assert_eq!(
                told(&mut s, new),
                if is_placed { (0, 10, None) } else { lacks },
                "{case:?}"
            );
            assert_eq!(on_offer(&mut s, side), if is_placed { 10 } else { 0 }, "{case:?}");
            s.finish();
        }
    }
}

/// An edit at full size, whose funds come while it waits, and before a lot of its old offer is taken.
fn paid_while_it_waits(side: Side, is_edited_again: bool) -> (Lots, Lots, Option<Reason>) {
    let mut s = delaying((2, 2), DELAY);
    let old = s.rest(0, quote(side, 0, 10));
    spend_all_but(&mut s, old.group, 0);
    let new = edit(&mut s, old, (quote(side, 0, 10), Gtc), Some(Extra::FullSize));
    s.run_for(20);
    s.act(1, old.group, Action::Transfer { to: account(0), amount: FUNDS / 2 });
    s.run_for(30);
    take(&mut s, side, 1);
    s.run_for(30);
    if is_edited_again {
        edit(&mut s, new, (quote(side, 1, 9), Gtc), None);
    }
    let told = told(&mut s, new);
    s.finish();
    told
}

#[test]
fn one_whose_funds_come_while_it_waits_is_placed() {
    SIDES.into_iter().for_each(|side| assert_eq!(paid_while_it_waits(side, false), (0, 10, None)));
}

/// journal/bugs/edit-lacks-funds-that-have-come.md
#[test]
#[should_panic(expected = "its funds had come")]
fn known_issue_an_edit_that_is_edited_again_lacks_funds_that_have_come() {
    let lacks = |side| paid_while_it_waits(side, true).2 == Some(Reason::InsufficientFunds);
    assert!(!SIDES.into_iter().any(lacks), "its funds had come");
}

#[test]
fn a_chain_of_edits_that_overtake_their_answers_fills_no_more_than_its_last_size() {
    for side in SIDES {
        let mut s = delaying((2, 2), 50);
        let mut last = s.rest(0, quote(side, 0, 30));
        spend_all_but(&mut s, last.group, 0);
        let mut edits = Vec::new();
        for step in 0..40 {
            last = edit(&mut s, last, (quote(side, 0, 30), Gtc), Some(Extra::KeptSize));
            edits.push(last);
            (step % 2 == 0).then(|| take(&mut s, side, 1));
            s.run_for(1 + step / 10);
        }
        assert!(edits.into_iter().all(|id| told(&mut s, id).2.is_none()));
        assert_eq!(on_offer(&mut s, side), 10);
        s.finish();
    }
}

#[test]
fn an_edit_that_takes_holds_its_offers_against_later_orders_and_cancels() {
    for (side, tif) in SIDES.into_iter().flat_map(|side| [(side, Gtc), (side, Ioc)]) {
        let mut s = delaying((2, 3), DELAY);
        let (old, offer) = (s.rest(0, quote(side, 5, 10)), s.rest(1, quote(side.opposite(), 0, 4)));
        let new = edit(&mut s, old, (quote(side, 0, 10), tif), None);
        s.run_for(20);
        let rival = s.place(2, quote(side, 0, 4), Ioc);
        s.cancel(1, offer);
        assert_eq!(told(&mut s, new), (4, if tif == Gtc { 6 } else { 0 }, None));
        assert_eq!(s.outcome(rival).unwrap_or(0), 0);
        s.finish();
    }
}

#[test]
fn a_post_only_edit_that_would_take_is_refused_and_its_old_offer_stays() {
    for side in SIDES {
        let mut s = delaying((2, 2), FENCED);
        let (old, _) = (s.rest(0, quote(side, 5, 10)), s.rest(1, quote(side.opposite(), 0, 4)));
        let new = edit(&mut s, old, (quote(side, 0, 10), PostOnly), None);
        assert_eq!((s.outcome(new), s.closed(old)), (Err(Reason::WouldTake), None));
        let take = s.take(1, Limit { side: side.opposite(), ..quote(side, 5, 10) }, old);
        assert_eq!(s.outcome(take), Ok(10));
        s.finish();
        assert_eq!(s.holds(0, old.group).1, 0);
    }
}

#[test]
fn a_maker_moves_both_quotes_across_its_own_spread() {
    for (tif, shift) in [Gtc, PostOnly].into_iter().flat_map(|tif| [(tif, 10), (tif, -10)]) {
        let mut s = delaying((2, 2), FENCED);
        let old = SIDES.map(|side| s.rest(0, quote(side, 1, 5)));
        let ask = edit(&mut s, old[0], (quote(Side::Sell, 1 + shift, 5), tif), None);
        let bid = edit(&mut s, old[1], (quote(Side::Buy, 1 - shift, 5), tif), None);
        assert_eq!([ask, bid].map(|id| told(&mut s, id)), [(0, 5, None); 2], "{tif:?}, {shift}");
        s.finish();
        assert_eq!([ask, bid].map(|id| s.closed(id)), [None; 2], "{tif:?}, {shift}");
    }
}

#[test]
fn a_cancel_reduction_or_stop_behind_an_unplaced_edit_acts_on_the_new_order() {
    for (side, way) in SIDES.into_iter().flat_map(|side| (0..4).map(move |way| (side, way))) {
        let mut s = delaying((2, 2), DELAY);
        let old = s.rest(0, quote(side, 0, 10));
        let order = edit(&mut s, old, (quote(side, 1, 10), Gtc), None);
        s.run_for(20);
        let (end, left) = match way {
            0 => (Action::Cancel { order }, 0),
            1 => (Action::Reduce { order, market: MarketId(0), lots: 4 }, 4),
            2 => (Action::Reduce { order, market: MarketId(0), lots: 0 }, 0),
            _ => (Action::CancelAll { market: None }, 0),
        };
        let first = s.act(0, old.group, end.clone());
        let second = s.act(0, old.group, end);
        assert_eq!(s.outcome(first), Ok(0), "{side:?}, {way}");
        s.answer(second);
        assert_eq!(s.holds(0, old.group).1 > 0, left > 0, "{side:?}, {way}");
        assert_eq!(on_offer(&mut s, side), left, "{side:?}, {way}");
        s.finish();
    }
}

#[test]
fn a_reduction_that_overtakes_an_edit_bounds_what_that_takes_or_is_answered_as_its_cancel() {
    for (side, (lots, takes)) in
        SIDES.into_iter().flat_map(|side| [(0, 0), (2, 0), (5, 3)].map(|case| (side, case)))
    {
        let mut s = delaying((2, 3), FENCED);
        s.rest(2, quote(side.opposite(), 0, 20));
        let old = s.rest(0, quote(side, 5, 3));
        let taker = take(&mut s, side, 2);
        assert_eq!(s.outcome(taker), Ok(2));
        let held = s.request(0, old.group, vec![replacing(old, quote(side, 0, 10), Gtc)]);
        let cut =
            s.act(0, old.group, Action::Reduce { order: held.id_at(0), market: MarketId(0), lots });
        s.run_for(40);
        let new = s.submit(0, &held);
        let reason = (takes == 0).then_some(Reason::CancelledFirst);
        assert_eq!(
            (told(&mut s, new), s.outcome(cut)),
            ((takes, 0, reason), Ok(0)),
            "{side:?}, {lots}"
        );
        s.finish();
        assert_eq!(s.holds(0, old.group).1, 0);
    }
}

/// A book runs each order whole, and in its turn. So a later reduction cannot undo what that has taken.
#[test]
fn a_reduction_behind_an_order_that_takes_shrinks_only_what_is_left() {
    for (side, is_edit) in SIDES.into_iter().flat_map(|side| [(side, false), (side, true)]) {
        for (lots, left) in [(0, 0), (1_000, 0), (3_000, 0), (3_400, 400)] {
            let mut s = delaying((2, 3), FENCED);
            s.flood(2, Order::new(quote(side.opposite(), 0, 1), Gtc), 3_000);
            let replaces = is_edit.then(|| s.rest(0, quote(side, 5, 3)));
            let order = s.order(0, Order { replaces, ..Order::new(quote(side, 0, 4_000), Gtc) });
            s.run_for(1);
            let cut = s.act(0, order.group, Action::Reduce { order, market: MarketId(0), lots });
            assert_eq!((s.outcome(order), s.outcome(cut)), (Ok(3_000), Ok(0)));
            assert_eq!(matches!(s.answer(cut), Record::Reduced(_)), left > 0);
            assert_eq!(on_offer(&mut s, side), left, "{side:?}, {is_edit}, {lots}");
            s.finish();
        }
    }
}

#[test]
fn a_reduction_that_is_done_as_its_order_fills_is_not_told_that_the_order_rests() {
    for (side, lead) in SIDES.into_iter().flat_map(|side| (0..12).map(move |lead| (side, lead))) {
        let mut s = delaying((2, 2), FENCED);
        s.rest(1, quote(side.opposite(), 0, 2));
        let order = s.place(0, quote(side, 0, 2), Gtc);
        s.run_for(lead);
        let cut = s.act(0, order.group, Action::Reduce { order, market: MarketId(0), lots: 2 });
        let answer = s.answer(cut);
        assert!(!matches!(answer, Record::Reduced(it) if it.filled >= it.size), "{side:?}, {lead}");
        s.finish();
    }
}

#[test]
fn an_edit_is_not_placed_while_a_fill_of_its_old_offer_is_in_doubt() {
    for is_stopped in [false, true] {
        let mut s = delaying((2, 2), FENCED);
        let old = s.rest(0, sell(100, 10));
        take(&mut s, Side::Sell, 4);
        s.run_for(7);
        s.cut.insert(QUOTE);
        let new = edit(&mut s, old, (sell(101, 10), Gtc), None);
        s.run_for(100);
        is_stopped.then(|| s.act(0, BASE, Action::CancelAll { market: None }));
        assert_eq!(told(&mut s, new), (0, 0, Some(Reason::InDoubt)));
        assert_eq!(replaced(&s, new).map(|old| (old.reserved, old.counted)), Some((4, 0)));
        s.run_for(3_000);
        s.finish();
        assert_eq!(s.holds(0, BASE).1, 0);
    }
}

/// The cut begins between the pick and its settlement, at each moment around the edit's turn.
#[test]
fn no_chain_of_edits_counts_a_pick_that_does_not_trade() {
    let mut ends = Vec::new();
    for (side, size, lead) in SIDES
        .into_iter()
        .flat_map(|side| [4, 6, 10].map(|size| (side, size)))
        .flat_map(|(side, size)| (0..12).map(move |lead| (side, size, lead)))
    {
        let mut s = delaying((5, 2), FENCED);
        let old = s.rest(0, quote(side, 0, 10));
        (side == Side::Buy).then(|| take(&mut s, side, 6));
        let first = edit(&mut s, old, (quote(side, 1, size), Gtc), None);
        let second = edit(&mut s, first, (quote(side, 2, size), Gtc), None);
        s.run_for(5);
        take(&mut s, side, if side == Side::Buy { 1 } else { 6 });
        s.run_for(lead);
        s.deaf.insert(if side == Side::Buy { BASE } else { QUOTE });
        s.run_for(6_000);
        s.deaf.clear();
        s.finish();
        let traded: Lots = s.settled(BASE).iter().map(|trade| trade.lots).sum();
        for id in [first, second] {
            assert!(
                replaced(&s, id).map_or(0, |old| old.counted) <= traded,
                "{side:?} {size} {lead}"
            );
        }
        let rests = on_offer(&mut s, side);
        assert!(rests == 0 || rests + traded == size, "{side:?} {size} {lead}: {rests}");
        ends.extend(s.closed(second).map(|(cause, ..)| cause));
    }
    assert!(ends.contains(&CloseCause::Contended), "{ends:?}");
}

/// The first edit has learnt its true count, but has no answer while a later fill holds it.
#[test]
fn nor_does_an_edit_that_gives_up_on_a_later_fill_in_doubt() {
    let mut s = delaying((5, 2), FENCED);
    let old = s.rest(0, sell(100, 6));
    let first = edit(&mut s, old, (sell(99, 6), Gtc), None);
    s.run_for(2);
    take(&mut s, Side::Sell, 1);
    s.run_for(6);
    s.deaf.insert(QUOTE);
    s.run_for(500);
    // This has no claim, which would be given up with the first (F9).
    s.place(1, buy(99, 2), Gtc);
    let second = edit(&mut s, first, (sell(99, 6), Gtc), None);
    s.run_for(1_700);
    assert_eq!(s.closed(old), Some((CloseCause::Replaced, 0, 6)));
    s.cut.insert(QUOTE);
    s.answer(second);
    assert_eq!(replaced(&s, second).map(|old| (old.reserved, old.counted)), Some((2, 0)));
    s.deaf.clear();
    s.finish();
}

#[test]
fn a_later_edit_of_a_batch_gets_the_funds_that_the_first_was_promised_and_did_not_need() {
    for side in SIDES {
        let mut s = delaying((2, 2), DELAY);
        let olds = [5, 0].map(|behind| s.rest(0, quote(side, behind, 10)));
        spend_all_but(&mut s, olds[0].group, if side == Side::Sell { 40 } else { 400 });
        let edits = [(olds[0], 5), (olds[1], 0)].map(|(old, behind)| {
            edit(&mut s, old, (quote(side, behind, 10), Gtc), Some(Extra::FullSize))
        });
        s.run_for(50);
        take(&mut s, side, 3);
        assert_eq!(edits.map(|id| told(&mut s, id)), [(0, 10, None); 2]);
        assert_eq!(on_offer(&mut s, side), 20);
        s.finish();
    }
}

#[test]
fn a_bid_is_reduced_while_its_keeper_is_away_and_stays_whatever_that_had_picked() {
    for (lots, picked, left) in [(10, 0, 10), (10, 10, 10), (4, 0, 4), (4, 3, 4), (4, 6, 4)] {
        let mut s = delaying((2, 2), FENCED);
        let order = s.rest(0, buy(100, 10));
        s.deaf.insert(QUOTE);
        (picked > 0).then(|| take(&mut s, Side::Buy, picked));
        let cut = s.act(0, QUOTE, Action::Reduce { order, market: MarketId(0), lots });
        assert!(matches!(s.answer(cut), Record::Reduced(it) if it.released == 10 - lots));
        s.run_for(3_000);
        s.deaf.clear();
        s.finish();
        assert_eq!((s.trades, s.holds(0, QUOTE).1), (0, 100 * left), "{lots}, {picked}");
        assert_eq!(on_offer(&mut s, Side::Buy), left);
    }
}

#[test]
fn an_edit_that_waits_at_a_halt_ends_its_old_offer_and_places_nothing() {
    for side in SIDES {
        let mut s = delaying((2, 2), DELAY);
        let old = s.rest(0, quote(side, 0, 10));
        let new = edit(&mut s, old, (quote(side, 1, 10), Gtc), None);
        s.run_for(10);
        s.decide(&[BASE], MarketId(0), MarketChange::Halt);
        assert_eq!(told(&mut s, new), (0, 0, Some(Reason::MarketHalted)));
        s.finish();
        assert_eq!(s.holds(0, old.group), (0, 0));
    }
}

#[test]
fn a_failing_sweep_takes_nothing_off_an_edit_of_the_offer_that_it_holds() {
    let mut s = delaying((3, 2), FENCED);
    let old = s.rest(0, sell(100, 10));
    hold_in_vain(&mut s, old, 4);
    let new = edit(&mut s, old, (sell(101, 10), Gtc), None);
    assert_eq!(told(&mut s, new).1, 10, "the sweep has shrunk it");
}

#[test]
fn of_two_edits_of_one_offer_only_the_first_is_placed() {
    for side in SIDES {
        let mut s = delaying((2, 2), FENCED);
        let old = s.rest(0, quote(side, 0, 10));
        let edits = [3, 4].map(|lots| edit(&mut s, old, (quote(side, 1, lots), Gtc), None));
        assert_eq!(edits.map(|id| s.outcome(id)), [Ok(0), Err(Reason::NothingToReplace)]);
        assert_eq!(on_offer(&mut s, side), 3);
        s.finish();
    }
}

#[test]
fn an_edit_into_another_market_ends_its_old_offer_first_and_can_be_taken_back_meanwhile() {
    for way in 0..5 {
        let mut s = delaying((3, 2), DELAY);
        let old = s.rest(0, sell(100, 10));
        spend_all_but(&mut s, BASE, 0);
        let (order, market) = (edit(&mut s, old, (on(1, sell(100, 10)), Gtc), None), MarketId(1));
        s.run_for(20);
        let (next, locked) = match way {
            0 => (None, 100),
            1 => (Some(Action::Cancel { order }), 0),
            2 => (Some(Action::Reduce { order, market, lots: 4 }), 40),
            3 => (Some(replacing(order, on(1, sell(101, 7)), Gtc)), 70),
            _ => (Some(Action::CancelAll { market: Some(market) }), 0),
        };
        let next = next.map(|action| s.act(0, BASE, action));
        assert_eq!(told(&mut s, order).2.is_some(), locked == 0, "way {way}");
        assert!(next.is_none_or(|id| s.outcome(id).is_ok()), "way {way}");
        s.finish();
        assert_eq!(
            (s.closed(old), s.holds(0, BASE).1),
            (Some((CloseCause::Replaced, 0, 10)), locked)
        );
    }
}

#[test]
fn a_sender_that_goes_alone_ends_an_offer_whose_edit_is_under_way() {
    let mut s = delaying((2, 2), FENCED);
    let order = s.rest(0, buy(100, 10));
    // The keeper does it, and the sender never hears so.
    s.deaf.insert(QUOTE);
    let id = s.act(0, QUOTE, replacing(order, buy(99, 10), Gtc));
    assert_eq!(told(&mut s, id), (0, 0, Some(Reason::GroupUnreachable)));
    assert_eq!(s.holds(0, QUOTE), (0, 0));
    s.deaf.clear();
    s.run_for(3_000);
    assert_eq!(on_offer(&mut s, Side::Buy), 0);
    s.finish();
    let is_pick = |it: &book::Move| matches!(it, book::Move::Bound { .. });
    let has_picked = |it: &Record| matches!(it, Record::Ran(ran) if ran.moves.iter().any(is_pick));
    assert!(!s.records(BASE).any(has_picked), "the book has lost both orders");
}

#[test]
fn a_bid_can_be_edited_while_its_keeper_is_away_and_its_book_then_counts_what_had_filled() {
    let mut s = delaying((2, 2), FENCED);
    let old = s.rest(0, buy(100, 10));
    let taker = take(&mut s, Side::Buy, 3);
    assert_eq!(s.outcome(taker), Ok(3));
    s.run_for(40);
    s.cut.insert(BASE);
    s.place(1, buy(1, 1), Gtc);
    s.run_for(2_100);
    let first = edit(&mut s, old, (buy(99, 10), Gtc), None);
    assert_eq!(told(&mut s, first), (0, 7, None));
    let order = edit(&mut s, first, (buy(98, 9), Gtc), None);
    assert_eq!(told(&mut s, order), (0, 6, None));
    s.cut.clear();
    s.run_for(3_000);
    let reduction = s.act(0, QUOTE, Action::Reduce { order, market: MarketId(0), lots: 5 });
    assert!(matches!(s.answer(reduction), Record::Reduced(it) if (it.size, it.counted) == (5, 3)));
    assert_eq!(on_offer(&mut s, Side::Buy), 2);
    s.finish();
    assert_eq!(s.claims, 2, "no pick was refused");
}

/// Each side's maker is short of funds, and its requests arrive in any order. Some runs have cuts.
#[test]
fn no_chain_fills_past_its_sizes_and_the_book_ends_with_just_what_is_in_escrow() {
    for_each_seed("0..60", |seed| {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let (side, has_cuts) = (SIDES[seed as usize % 2], seed % 4 >= 2);
        let mut s = delaying((2, 2), [0, 50, FENCED][seed as usize % 3]);
        let mut orders = vec![s.rest(0, quote(side, 0, 10))];
        let (group, mut ids, mut counting) = (orders[0].group, Vec::new(), BTreeMap::new());
        spend_all_but(&mut s, group, if side == Side::Sell { 600 } else { 6_000 });
        s.conditions.delay_ms = (1, 25);
        for _ in 0..60 {
            let order = *orders[orders.len().saturating_sub(2)..].choose(rng).unwrap();
            let limit = quote(side, rng.random_range(-1..3), rng.random_range(4..15));
            let tif = *[Gtc, Gtc, Gtc, Gtc, PostOnly, Ioc].choose(rng).unwrap();
            let fee = rng.random_bool(0.3).then(|| Fee { to: account(1), ppm: 33_333 });
            let replaces = rng.random_bool(0.7).then_some(order);
            let action = match rng.random_range(0..10) {
                0..7 => Action::Place(Order { replaces, fee, ..Order::new(limit, tif) }),
                7..9 => Action::Reduce { order, market: MarketId(0), lots: limit.lots / 2 },
                _ => Action::Cancel { order },
            };
            let mut request = s.request(0, group, vec![action.clone()]);
            let old = replaces.filter(|_| action.is_order());
            let is_full = old.is_some() && rng.random_bool(0.3);
            request.extras.extend(is_full.then_some((0, Extra::FullSize)));
            let id = s.submit(0, &request);
            ids.push(id);
            orders.extend(action.is_order().then_some(id));
            counting.insert(id, (limit.lots, old.filter(|_| !is_full)));
            match rng.random_range(0..20) {
                0..6 => _ = s.place(1, quote(side.opposite(), rng.random_range(-2..2), 2), Gtc),
                6 if has_cuts => _ = s.deaf.insert(*[BASE, QUOTE].choose(rng).unwrap()),
                7..11 => s.deaf.clear(),
                _ => {}
            }
            s.run_for(*[5, 20, 30, 60, if has_cuts { 900 } else { 0 }].choose(rng).unwrap());
        }
        s.deaf.clear();
        s.run_for(12_000);
        let filled = |order: ActionId| {
            let trades = s.settled(group).into_iter();
            let own = trades.filter(|it| [it.claimant.order, it.offer.order].contains(&order));
            own.map(|trade| trade.lots).sum::<Lots>()
        };
        for (id, (size, _)) in counting.iter().filter(|(id, _)| filled(**id) > 0) {
            let chain = std::iter::successors(Some(*id), |id| counting.get(id)?.1);
            assert!(chain.map(filled).sum::<Lots>() <= *size, "{id}");
        }
        for id in ids {
            let reason = match s.answer(id) {
                Record::Refused { reason, .. } => Some(reason),
                Record::Completed(done) => done.reason,
                _ => None,
            };
            assert!(
                has_cuts || !matches!(reason, Some(Reason::Contended | Reason::GroupUnreachable))
            );
        }
        let rest = take(&mut s, side, 1_000);
        s.answer(rest);
        s.finish();
        assert!(!matches!(s.answer(rest), Record::Completed(done) if done.reason.is_some()));
        assert_eq!(s.holds(0, group).1, 0, "an order in escrow was in no book");
    });
}
