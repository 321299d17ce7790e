//! Orders get what they would have had in their turns, though they cross, wait or meet held offers
//! (D12, D15, D16).

use crate::harness::Conditions;
use crate::priority::BOTH_WAYS;
use crate::script::*;
use harbourline_types::*;

fn prices(s: &Script, order: ActionId) -> Vec<Ticks> {
    let trades = s.settled(order.group).into_iter();
    trades
        .filter(|it| [it.claimant.order, it.offer.order].contains(&order))
        .map(|it| it.price)
        .collect()
}

/// In a cut, an offer is crossed by one order, and then by so many `better` ones. Gives the first one's prices.
fn first_to_cross(side: Side, better: usize) -> Vec<Ticks> {
    let mut s = Script::delaying((2, 3), FENCED);
    let bold = if side == Side::Buy { buy(101, 1) } else { sell(99, 1) };
    s.cut.insert(BASE);
    s.rest(0, Limit { side: side.opposite(), ..buy(100, 1) });
    let first = s.rest(1, Limit { side, ..buy(100, 1) });
    (0..better).for_each(|_| _ = s.rest(2, bold));
    s.finish();
    prices(&s, first)
}

#[test]
fn a_match_gives_an_offer_to_the_first_order_that_crossed_it() {
    assert_eq!(first_to_cross(Side::Buy, 200), [100]);
    assert_eq!(first_to_cross(Side::Sell, 200), [100]);
}

#[test]
fn a_bid_that_was_saved_in_a_cut_which_its_keeper_has_not_noticed_has_the_first_ask_that_crossed_it()
 {
    let mut s = Script::delaying((2, 3), FENCED);
    s.cut.insert(BASE);
    let bid = s.place(0, buy(100, 1), Gtc);
    s.answer(bid);
    let first = s.rest(1, sell(100, 1));
    s.rest(2, sell(99, 1));
    s.finish();
    assert_eq!(prices(&s, first), [100], "a later order had the offer");
}

#[test]
fn a_sale_at_the_end_of_a_cut_gets_the_price_of_an_answered_bid() {
    let prices_if_cut_for = |more| {
        let mut s = Script::new(2, 3);
        let other = s.rest(2, buy(5, 1));
        s.run_for(2_000);
        s.cut.insert(BASE);
        // This shows the bids' group that the book is away.
        s.cancel(2, other);
        s.run_for(3_000);
        s.rest(0, buy(120, 1));
        let sale = s.rest(1, sell(80, 1));
        s.run_for(more);
        s.finish();
        prices(&s, sale)
    };
    assert_eq!(prices_if_cut_for(5_000), [120]);
    assert_eq!(prices_if_cut_for(100), [120], "the sale has its own price");
}

/// What an ioc of this limit pays just after a sweep has tied the offer at 100. The sweep fails, and takes `lag` more to.
fn behind_a_failing_sweep(limit: Ticks, lag: Millis) -> Vec<Ticks> {
    let mut s = Script::new(4, 3);
    [100, 101].into_iter().for_each(|price| _ = s.rest(0, on(2, sell(price, 1))));
    s.cut.insert(QUOTE);
    s.sweep(1, &[(on(2, buy(100, 1)), &[]), (on(4, buy(100, 1)), &[])]);
    s.run_for(1);
    let ioc = s.place(2, on(2, buy(limit, 1)), Ioc);
    s.run_for(lag);
    s.finish();
    prices(&s, ioc)
}

#[test]
fn the_first_sweep_that_fails_costs_no_other_order_its_price() {
    assert_eq!([100, 101].map(|limit| behind_a_failing_sweep(limit, 0)), [[100]; 2]);
}

#[test]
fn nor_does_one_that_runs_out_of_time() {
    assert_eq!(behind_a_failing_sweep(101, 5_000), [100]);
}

#[test]
fn a_pick_is_awaited_past_its_sweeps_deadline_however_soon_appeals_begin() {
    let (genesis, opening) = fixture::small_network(4, 3, FUNDS);
    let timings = Timings { appeal_after_ms: 2_000, ..Timings::default() };
    let genesis = Genesis::new(GenesisFile { timings, ..GenesisFile::clone(&genesis) }).unwrap();
    let mut s = Script::on((genesis.into(), opening), Conditions::CALM, 1);
    let ask = s.rest(0, on(2, sell(100, 1)));
    s.sweep(1, &[(on(2, buy(100, 1)), &[]), (on(4, buy(100, 1)), &[])]);
    s.finish();
    let mut moves = s.records(ask.group).flat_map(|record| match record {
        Record::Ran(ran) => &ran.moves[..],
        _ => &[],
    });
    let awaited_ms = moves.find_map(|it| match it {
        book::Move::Entered(_, book::Entry::Sweep(sweep)) => Some(sweep.awaited_ms),
        _ => None,
    });
    assert_eq!(awaited_ms, Some(2_250));
}

#[test]
fn no_sweep_of_several_groups_passes_a_tie_for_a_worse_price() {
    let paid = |is_tied: bool| {
        let mut s = Script::new(4, 3);
        [100, 101].into_iter().for_each(|price| _ = s.rest(0, on(2, sell(price, 1))));
        s.rest(0, on(4, sell(50, 1)));
        s.sweep(1, &[(on(2, buy(99 + u64::from(is_tied), 1)), &[]), (on(4, buy(1, 1)), &[])]);
        s.run_for(1);
        let sweep = s.sweep(2, &[(on(2, buy(101, 1)), &[]), (on(4, buy(50, 1)), &[])]);
        s.finish();
        prices(&s, sweep).into_iter().max()
    };
    assert_eq!(paid(false), Some(100));
    assert_eq!(paid(true), Some(100), "it passed the tied offer");
}

/// The first taker's fill is given up just after the later one has picked past its lots (F9).
#[test]
fn no_order_trades_past_size_whose_fill_then_aborts() {
    for side in [Side::Buy, Side::Sell] {
        let (taking, making, worse): (fn(_, _) -> _, fn(_, _) -> _, _) = match side {
            Side::Buy => (buy, sell, 101),
            Side::Sell => (sell, buy, 99),
        };
        let mut s = Script::new(2, 3);
        [100, worse].into_iter().for_each(|price| _ = s.rest(0, making(price, 1)));
        s.deaf.insert(if side == Side::Buy { QUOTE } else { BASE });
        s.place(1, taking(100, 1), Ioc);
        s.run_for(1_900);
        let later = s.place(2, taking(worse, 1), Ioc);
        s.run_for(200);
        s.deaf.clear();
        s.finish();
        assert_eq!((s.trades, s.outcome(later)), (0, Err(Reason::FillAborted)), "{side:?}");
    }
}

/// The sender cannot know that the keeper will give up its own earlier fill.
#[test]
fn no_claim_passes_size_whose_fill_the_keeper_then_gives_up() {
    let mut s = Script::new(2, 4);
    let bid = s.rest(0, buy(100, 1));
    s.rest(0, sell(101, 1));
    s.deaf.insert(QUOTE);
    s.place(1, sell(100, 1), Gtc);
    s.run_for(1_000);
    s.cancel(0, bid);
    let later = s.place(2, buy(101, 1), Ioc);
    s.run_for(1_100);
    s.deaf.clear();
    s.finish();
    assert_ne!(prices(&s, later), [101], "it passed size that came back");
}

#[test]
fn nor_does_a_sweep_that_a_third_group_has_opened() {
    let mut s = Script::new(3, 3);
    for limit in [buy(100, 1), buy(99, 1), on(1, sell(50, 1))] {
        s.rest(0, limit);
    }
    s.apart.insert((BASE, QUOTE));
    s.place(1, sell(100, 1), Ioc);
    s.run_for(1_900);
    let sweep = s.sweep(2, &[(on(1, buy(50, 1)), &[]), (sell(99, 1), &[])]);
    assert_eq!(sweep.group, GroupId(2));
    s.run_for(120);
    s.apart.clear();
    s.run_for(5_000);
    s.finish();
    assert!(s.settled(BASE).iter().all(|trade| trade.price != 99), "it passed size that came back");
}

/// The first bid's claim would hold all of its lots while it followed the edit's fill.
#[test]
fn a_bid_that_takes_behind_a_keepers_fill_can_be_sold_to_at_once() {
    let mut s = Script::new(2, 4);
    s.rest(0, sell(100, 2));
    let old = s.rest(1, buy(90, 1));
    s.run_for(100);
    s.conditions.delay_ms = (50, 50);
    s.order(1, Order { replaces: Some(old), ..Order::new(buy(100, 1), Gtc) });
    s.run_for(10);
    s.place(2, buy(100, 3), Gtc);
    s.run_for(70);
    let sale = s.place(3, sell(100, 2), Ioc);
    assert_eq!(s.outcome(sale), Ok(2));
    s.finish();
}

/// A request has a post-only bid for `lots` that crosses, and then an ioc. Another's ioc follows at once.
fn behind_a_post_only_order(lots: Lots, is_gone: bool) -> [Result<Lots, Reason>; 2] {
    let mut s = Script::new(2, 3);
    let crossed = s.rest(0, sell(100, 1));
    if is_gone {
        s.cancel(0, crossed);
        s.run_for(10);
    }
    let orders = [Order::new(buy(100, lots), PostOnly), Order::new(buy(100, 1), Ioc)];
    let request = s.request(1, QUOTE, orders.map(Action::Place).into());
    s.submit(1, &request);
    s.run_for(1);
    s.place(2, buy(100, 1), Ioc);
    s.finish();
    [0, 1].map(|at| s.outcome(request.id_at(at)))
}

#[test]
fn no_order_passes_one_that_follows_a_post_only_order_in_its_request() {
    assert_eq!(behind_a_post_only_order(1, false)[1], Ok(1), "a later order had the offer");
}

#[test]
fn a_post_only_order_keeps_its_funds_from_the_rest_of_its_request() {
    assert_eq!(
        behind_a_post_only_order(FUNDS / 100, true),
        [Ok(0), Err(Reason::InsufficientFunds)]
    );
}

#[test]
fn a_replacement_keeps_its_offer_beside_a_thousand_others() {
    let mut s = Script::on(with_delay((2, 7), 200), crate::harness::Conditions::CALM, 1);
    s.rest(6, buy(100, 1));
    let replace = |s: &mut Script, by, old, price| {
        s.act(by, BASE, crate::endings::replacing(old, sell(price, 1), Ioc))
    };
    for keys in [4, 1] {
        let olds = Vec::from_iter((0..1_024).map(|n| s.place(n % keys, sell(500, 1), Gtc)));
        let old = s.rest(4, sell(500, 1));
        (0..).zip(olds).for_each(|(n, old)| _ = replace(&mut s, n % keys, old, 400));
        s.run_for(5);
        let last = replace(&mut s, 4, old, 100);
        s.run_for(5);
        s.place(5, sell(100, 1), Ioc);
        assert_eq!(s.outcome(last), Ok(1), "{keys} keys");
        s.run_for(1_000);
        s.rest(6, buy(100, 1));
    }
    s.finish();
}

/// An edit that takes comes just behind an order for so many offers.
fn held_edit_fills(ahead: usize, is_cancel: bool) -> Result<Lots, Reason> {
    let mut s = Script::on(with_delay((2, 4), FENCED), crate::harness::Conditions::CALM, 1);
    s.flood(0, Order::new(sell(100, 1), Gtc), ahead);
    let bid = s.rest(0, buy(50, 1));
    let old = s.rest(1, sell(100, 1));
    s.conditions.delay_ms = (200, 200);
    s.place(2, buy(100, ahead as Lots), Ioc);
    let new = s.act(1, BASE, crate::endings::replacing(old, sell(50, 1), Ioc));
    s.run_for(5);
    let later = if is_cancel { s.cancel(0, bid) } else { s.place(3, sell(50, 1), Ioc) };
    assert!(s.outcome(later).is_ok());
    s.finish();
    assert!(s.closed(old).is_some(), "an admitted edit was called off");
    let Record::Completed(done) = s.answer(new) else { panic!("it was refused") };
    done.reason.map_or(Ok(done.filled), Err)
}

#[test]
fn a_replacement_keeps_its_offer_behind_an_order_of_many_fills() {
    assert_eq!(held_edit_fills(2_000, false), Ok(1), "a later order passed the replacement");
    assert_eq!(held_edit_fills(6_000, true), Ok(1), "a later cancel passed the replacement");
    assert_eq!(held_edit_fills(6_000, false), Ok(1), "a later order passed the replacement");
}

#[test]
fn a_sweep_does_not_hold_an_offer_from_the_older_one_that_has_its_funds() {
    let mut s = Script::new(3, 2);
    s.rest(1, on(2, sell(200, FUNDS / 10 - 1)));
    let bids = [0, 2].map(|market| [s.rest(0, on(market, buy(20, 1)))]);
    let [a, b] = [(on(0, sell(20, 1)), &bids[0][..]), (on(2, sell(20, 1)), &bids[1][..])];
    let (began, older) = (s.now, s.sweep(1, &[b, a]));
    s.run_for(1);
    let younger = s.sweep(1, &[a, b]);
    assert_eq!(s.outcome(older), Ok(2));
    assert!(s.outcome(younger).is_err());
    assert!(s.now - began < 500, "only a timer ended their waits");
    s.finish();
}

#[test]
fn a_gtc_takes_an_offer_that_gives_way_as_an_ioc_would() {
    let later_order_gets = |gives_way| {
        let mut s = Script::delaying((2, 3), 200);
        s.rest(0, sell(100, 1));
        if gives_way {
            let own = s.place(0, buy(100, 1), Ioc);
            s.answer(own);
            s.run_for(40);
        }
        s.rest(1, buy(100, 1));
        let later = s.place(2, buy(100, 1), Ioc);
        s.finish();
        s.outcome(later).unwrap()
    };
    assert_eq!(later_order_gets(false), 0);
    assert_eq!(later_order_gets(true), 0, "a later ioc took what the gtc could not");
}

#[test]
fn no_end_takes_an_offer_from_an_order_that_has_come_to_rest_across_it() {
    for (way, ending) in (0..5).flat_map(|way| [(way, 0), (way, 1)]) {
        let mut s = Script::delaying((2, 2), FENCED);
        let limits = [sell(100, 1), buy(100, 1)];
        // The ending order's group hears of the other only with its fence's answer.
        s.place(1 - ending as u64, limits[1 - ending], Gtc);
        s.conditions.delay_ms = (400, 400);
        s.run_for(10);
        s.conditions.delay_ms = (1, 1);
        let order = s.rest(ending as u64, limits[ending]);
        let action = match crate::fences::ways_back(order)[way].clone() {
            Action::Place(new) if ending == 1 => Action::Place(Order { limit: buy(50, 1), ..new }),
            other => other,
        };
        s.act(ending as u64, order.group, action);
        s.run_for(20);
        s.finish();
        assert_eq!(s.trades, 1, "way {way} for order {ending}");
    }
}

/// Whether a sweep of so many `legs` fills, which waits out a cut of over a second ahead of a replacement.
fn sweep_fills_after_a_cut(legs: usize) -> bool {
    let mut s = Script::delaying((3, 4), FENCED);
    let old = s.rest(3, buy(90, 1));
    s.rest(0, on(2, buy(100, 1)));
    s.cut.insert(BASE);
    s.rest(0, sell(100, 2));
    s.rest(1, buy(100, 1));
    let sweep = s.sweep(2, &[(buy(100, 1), &[][..]), (on(2, sell(100, 1)), &[])][..legs]);
    s.run_for(1);
    s.act(3, QUOTE, crate::endings::replacing(old, buy(101, 1), Gtc));
    s.run_for(1_100);
    s.finish();
    s.outcome(sweep).is_ok()
}

#[test]
fn a_match_heeds_a_sweep_that_one_group_grants() {
    assert!(sweep_fills_after_a_cut(1));
}

#[test]
fn no_replacement_is_matched_before_a_sweep_of_several_groups() {
    assert!(sweep_fills_after_a_cut(2), "a later order had the offer");
}

#[test]
fn a_gtc_rests_behind_a_post_only_order_of_its_request_that_had_to_wait() {
    let mut s = Script::new(2, 2);
    let gone = s.rest(0, sell(100, 1));
    s.cancel(0, gone);
    s.run_for(10);
    let request = s.request(
        1,
        QUOTE,
        [PostOnly, Gtc].map(|tif| Action::Place(Order::new(buy(100, 1), tif))).into(),
    );
    let first = s.submit(1, &request);
    s.run_for(100);
    s.place(0, sell(100, 1), Ioc);
    s.finish();
    assert_eq!(prices(&s, first), [100]);
}

#[test]
fn no_ioc_passes_a_slightly_better_order_that_is_still_taking() {
    let paid = |worse| {
        let mut s = Script::delaying((2, 4), FENCED);
        s.rest(0, sell(worse, 1));
        s.rest(1, buy(10_000, 1));
        s.place(2, sell(10_000, 2), Gtc);
        s.run_for(2);
        let ioc = s.place(3, buy(worse, 1), Ioc);
        s.finish();
        prices(&s, ioc)
    };
    assert_eq!(paid(10_100), [10_000]);
    assert_eq!(paid(10_001), [10_000], "it passed an offer that had its receipt");
}

#[test]
fn a_replacement_keeps_an_offer_that_its_group_has_yet_to_hear_of() {
    for it in BOTH_WAYS {
        let mut s = Script::delaying((2, 3), FENCED);
        let old = s.rest(0, it.offer(9, 1));
        s.place(1, it.bid(0, 1), Gtc);
        let new = s.order(0, Order { replaces: Some(old), ..Order::new(it.offer(0, 1), Gtc) });
        s.run_for(1);
        let later = s.place(2, it.offer(0, 1), Ioc);
        assert_eq!([new, later].map(|id| s.outcome(id)), [Ok(1), Ok(0)], "{it:?}");
        s.finish();
    }
}

#[test]
fn edits_that_cross_nothing_hold_up_no_claim_and_have_no_limit() {
    let mut s = Script::on(with_delay((2, 3), 200), crate::harness::Conditions::CALM, 1);
    s.rest(1, buy(100, 1));
    let olds = Vec::from_iter((0..1_500).map(|_| s.place(0, sell(500, 1), Gtc)));
    s.run_for(40);
    let edit = |old| s.act(0, BASE, crate::endings::replacing(old, sell(400, 1), Gtc));
    let edits = Vec::from_iter(olds.into_iter().map(edit));
    s.run_for(10);
    let (began, ioc) = (s.now, s.place(2, sell(100, 2), Ioc));
    assert!(s.outcome(ioc) == Ok(1) && s.now - began < 30);
    assert!(edits.into_iter().all(|id| s.outcome(id) == Ok(0)));
    s.finish();
}

#[test]
fn no_later_order_takes_an_offer_that_gave_way_in_a_match_with_an_older_one() {
    for (it, after) in BOTH_WAYS.into_iter().flat_map(|it| [0, 100].map(|after| (it, after))) {
        let mut s = Script::delaying((2, 3), 300);
        s.cut.insert(BASE);
        s.rest(0, it.bid(5, 5));
        s.rest(2, it.bid(-9, 5));
        s.rest(0, it.offer(0, 1));
        s.rest(1, it.offer(2, 5));
        s.run_for(3_000);
        s.cut.clear();
        let is_up =
            |it: &Record| matches!(it, Record::Ran(ran) if ran.moves.contains(&book::Move::Up));
        assert!((0..5_000).any(|_| {
            s.run_for(1);
            s.records(BASE).any(is_up)
        }));
        s.run_for(after);
        let (began, later) = (s.now, s.place(1, it.offer(-9, 5), Ioc));
        assert_eq!((s.outcome(later), s.now - began < 1_000), (Ok(5), true), "{it:?}, {after} ms");
        s.finish();
        assert_eq!(prices(&s, later), [it.price(-9)], "{it:?}, {after} ms");
    }
}

#[test]
fn an_edit_that_comes_while_the_other_group_is_out_of_reach_holds_from_the_healing() {
    let later_pays = |is_cut: bool| {
        let mut s = Script::delaying((2, 3), 900);
        s.rest(0, buy(100, 1));
        let old = s.rest(1, sell(110, 1));
        s.cut.extend(is_cut.then_some(BASE));
        s.place(2, sell(105, 1), Ioc);
        s.run_for(3_000);
        s.act(1, BASE, crate::endings::replacing(old, sell(100, 1), Gtc));
        s.run_for(20);
        s.cut.clear();
        s.run_for(800);
        let later = s.place(2, sell(100, 1), Ioc);
        s.finish();
        prices(&s, later)
    };
    assert!(later_pays(false).is_empty());
    assert!(later_pays(true).is_empty(), "the edit had no place");
}

#[test]
fn no_order_passes_a_post_only_one_for_an_offer_that_gives_way() {
    let is_passed = |meets_its_own: bool| {
        let mut s = Script::delaying((2, 3), 300);
        s.rest(0, buy(105, 5));
        if meets_its_own {
            s.place(0, sell(105, 1), Ioc);
        }
        s.run_for(50);
        let ask = s.place(1, sell(102, 5), PostOnly);
        let rests = s.outcome(ask).is_ok();
        let later = s.place(2, sell(105, 5), Ioc);
        s.finish();
        assert_eq!(prices(&s, later), [105]);
        rests && s.closed(ask).is_none()
    };
    assert!(!is_passed(false));
    assert!(!is_passed(true), "the post-only order rested across the offer, and was passed");
}

#[test]
fn no_edit_passes_a_reduction_of_an_offer_that_is_being_taken() {
    let mut s = Script::delaying((2, 2), FENCED);
    s.conditions.delay_ms = (300, 300);
    let [order, _] = [s.place(0, sell(100, 10), Gtc), s.place(1, buy(100, 1), Gtc)];
    s.run_for(100);
    let reduction = s.act(0, BASE, Action::Reduce { order, market: MarketId(0), lots: 5 });
    s.run_for(80);
    let edit = s.act(0, BASE, crate::endings::replacing(order, sell(110, 5), Gtc));
    assert_eq!([reduction, edit].map(|id| s.outcome(id)), [Ok(0); 2]);
    s.finish();
}

#[test]
fn hundreds_of_edits_that_come_to_cross_all_end_their_offers() {
    let mut s = Script::on(with_delay((2, 2), 200), crate::harness::Conditions::CALM, 1);
    let olds = Vec::from_iter((0..257).map(|_| s.place(0, sell(500, 1), Gtc)));
    s.run_for(40);
    olds.iter()
        .for_each(|old| _ = s.act(0, BASE, crate::endings::replacing(*old, sell(400, 1), Gtc)));
    s.rest(1, buy(400, 1));
    s.finish();
    assert!(olds.into_iter().all(|old| s.closed(old).is_some()), "an admitted edit was called off");
}

#[test]
fn no_order_passes_a_better_offer_whose_holder_then_places_nothing() {
    let sold_at = |has_edit: bool| {
        let mut s = Script::delaying((2, 4), 900);
        [100, 96].into_iter().for_each(|price| _ = s.rest(0, buy(price, 1)));
        let old = s.rest(1, sell(110, 1));
        has_edit.then(|| s.act(1, BASE, crate::endings::replacing(old, sell(100, 1), Gtc)));
        s.run_for(40);
        let ioc = s.place(2, sell(96, 1), Ioc);
        s.run_for(40);
        s.take(3, buy(110, 1), old);
        s.finish();
        prices(&s, ioc)
    };
    assert_eq!(sold_at(false), [100]);
    assert_eq!(sold_at(true), [100], "the ioc passed a bid that nobody took");
}

/// Bids rest at 100 and 96, and an edit holds the first. Gives those bids and the edit's old ask.
fn with_a_held_bid(delay: Millis) -> (Script, [ActionId; 3]) {
    let mut s = Script::delaying((2, 6), delay);
    let [held, next] = [(0, 100), (4, 96)].map(|(owner, price)| s.rest(owner, buy(price, 1)));
    let old = s.rest(1, sell(110, 1));
    s.act(1, BASE, crate::endings::replacing(old, sell(100, 1), Gtc));
    (s, [held, next, old])
}

#[test]
fn no_order_comes_up_short_of_lots_whose_holder_then_places_nothing() {
    for tif in [Ioc, Fok, Gtc] {
        let (mut s, [.., old]) = with_a_held_bid(900);
        s.run_for(40);
        let sale = s.place(2, sell(96, 2), tif);
        s.run_for(40);
        s.take(3, buy(110, 1), old);
        assert_eq!(s.outcome(sale), Ok(2), "{tif:?}");
        s.finish();
    }
}

#[test]
fn later_edits_neither_prolong_an_orders_wait_for_a_holder_nor_worsen_its_price() {
    let (mut s, _) = with_a_held_bid(300);
    s.run_for(40);
    let (began, ioc) = (s.now, s.place(2, sell(96, 1), Ioc));
    for _ in 0..10 {
        let old = s.rest(3, sell(110, 1));
        s.rest(0, buy(100, 1));
        s.act(3, BASE, crate::endings::replacing(old, sell(96, 2), Gtc));
        s.run_for(50);
    }
    s.finish();
    assert!(s.answers[&ioc].0 - began < 300 && prices(&s, ioc)[0] >= 96);
}

#[test]
fn no_cancel_passes_an_order_that_its_fence_let_in_and_that_waits_for_a_holder() {
    let mut s = Script::delaying((2, 6), 300);
    let bid = s.rest(4, buy(96, 1));
    let [old, _] = [(1, 110), (5, 105)].map(|(owner, price)| s.rest(owner, sell(price, 1)));
    s.cancel(1, old);
    s.act(4, QUOTE, crate::endings::replacing(bid, buy(105, 1), Gtc));
    let ioc = s.place(2, buy(110, 1), Ioc);
    s.finish();
    assert_eq!(prices(&s, ioc), [110]);
}

/// The ioc wants the old offer of the ask's edit, and that edit wants the old offer of the bid's.
#[test]
fn no_order_passes_an_ask_that_stays_though_two_edits_ahead_of_it_need_each_other() {
    let bought_at = |is_in_a_ring: bool| {
        let mut s = Script::delaying((2, 6), 300);
        let bid = s.rest(0, buy(100, 1));
        let [ask, _] = [(1, sell(108, 2)), (2, sell(105, 1))].map(|(owner, it)| s.rest(owner, it));
        match is_in_a_ring {
            true => s.act(1, BASE, crate::endings::replacing(ask, sell(100, 2), Gtc)),
            false => s.place(1, sell(100, 1), Ioc),
        };
        s.act(0, QUOTE, crate::endings::replacing(bid, buy(105, 1), Gtc));
        let ioc = s.place(3, buy(108, 1), Ioc);
        s.finish();
        (prices(&s, ioc), s.settled(BASE).iter().any(|trade| trade.price == 105))
    };
    assert_eq!(bought_at(false), (vec![105], true));
    assert!(bought_at(true).1, "the ioc passed an ask that nobody took");
}

/// What a gtc with so long to live gets behind an edit that waits for 900 ms, if a later take wants its offer.
fn sold_behind_an_edit(life: Millis) -> Result<Lots, Reason> {
    let (mut s, [_, next, _]) = with_a_held_bid(900);
    s.run_for(40);
    let expires_at = Some(s.now + life);
    let sale = s.order(2, Order { expires_at, ..Order::new(sell(96, 1), Gtc) });
    s.run_for(300);
    s.take(3, sell(96, 1), next);
    s.finish();
    s.outcome(sale)
}

#[test]
fn no_later_order_takes_the_offer_of_one_that_waits_for_an_edit() {
    assert_eq!([4_000, 4_600, 60_000].map(sold_behind_an_edit), [Ok(1); 3]);
}

#[test]
#[should_panic(expected = "it has expired in the line")]
fn known_issue_an_order_that_expires_before_an_edit_ahead_of_it_has_run_still_trades() {
    assert_eq!(sold_behind_an_edit(500), Ok(1), "it has expired in the line");
}

#[test]
fn no_sweep_or_order_with_seconds_to_live_passes_an_offer_that_an_edit_wants() {
    let sold_at = |life: Option<Millis>| {
        let (mut s, [.., old]) = with_a_held_bid(900);
        s.run_for(40);
        let expires_at = life.map(|life| s.now + life);
        let sale = match life {
            Some(_) => s.order(2, Order { expires_at, ..Order::new(sell(96, 1), Gtc) }),
            None => s.sweep(2, &[(sell(96, 1), &[])]),
        };
        s.run_for(40);
        s.take(3, buy(110, 1), old);
        s.finish();
        prices(&s, sale)
    };
    assert_eq!(sold_at(Some(60_000)), [100]);
    assert!([Some(4_000), None].map(sold_at) == [[100]; 2], "it passed a bid that nobody took");
}
