//! J7: an offer that is ending closes behind every earlier claim, and nothing can withdraw its end.
//! O3: a replacement counts only what has traded.

use crate::priority::prices_paid;
use crate::script::*;
use harbourline_types::*;

pub const DELAY: Millis = 200;
/// All the base asset that a trader has, in lots.
const ALL: Lots = FUNDS / 10;

pub fn replacing(old: ActionId, limit: Limit, tif: TimeInForce) -> Action {
    Action::Place(Order { replaces: Some(old), ..Order::new(limit, tif) })
}

fn ways_back(order: ActionId) -> [Action; 6] {
    [
        Action::Cancel { order },
        replacing(order, sell(900, 1), PostOnly),
        Action::CancelAll { market: None },
        Action::CancelAll { market: Some(MarketId(0)) },
        Action::CancelAllAfter { after_ms: Some(0) },
        Action::Reduce { order, market: MarketId(0), lots: 1 },
    ]
}

fn ids(s: &mut Script, group: GroupId, actions: Vec<Action>) -> Vec<ActionId> {
    let request = s.request(0, group, actions);
    s.submit(0, &request);
    request.identified().map(|(id, _)| id).collect()
}

/// What an order left resting, and what it says of the order that it replaced.
fn placed(s: &mut Script, id: ActionId) -> (Lots, Option<Replaced>) {
    let resting = match s.answer(id) {
        Record::Escrowed(receipt) => receipt.offer.unwrap().lots,
        Record::Completed(completed) => completed.resting,
        other => panic!("{other:?}"),
    };
    let effects = |it: &Record| match it {
        Record::Effects(effects) if effects.id == id => effects.replaced,
        _ => None,
    };
    (resting, s.records(id.group).find_map(effects))
}

/// Trader 1 holds `lots` of the offer with a sweep that needs a group which is cut off.
pub fn hold_in_vain(s: &mut Script, offer: ActionId, lots: Lots) {
    s.cut.insert(GroupId(2));
    s.sweep(1, &[(buy(100, lots), &[offer]), (on(2, sell(1, 1)), &[])]);
    s.run_for(20);
    assert!(s.records(BASE).any(|it| matches!(it, Record::Claimed(_))));
}

#[test]
fn no_way_back_passes_a_claim_that_queues_on_the_offer() {
    for (way, delay) in (0..6).flat_map(|way| [(way, 0), (way, DELAY)]) {
        let mut s = Script::delaying((3, 3), delay);
        let lots = if way == 5 { 2 } else { 1 };
        let offer = s.rest(0, sell(100, lots));
        hold_in_vain(&mut s, offer, lots);
        s.run_for(1_300);
        let queued = s.take(2, buy(100, lots), offer);
        s.run_for(20);
        s.act(0, BASE, ways_back(offer)[way].clone());
        assert_eq!(s.outcome(queued), Ok(lots), "way {way}, delay {delay}");
        s.finish();
    }
}

#[test]
fn a_replacement_that_cannot_be_funded_is_refused_at_once_and_gives_no_head_start() {
    let mut s = Script::delaying((2, 3), DELAY);
    let offer = s.rest(0, sell(100, 1));
    let too_large = replacing(offer, sell(900, ALL + 1), PostOnly);
    let early = s.act(0, BASE, too_large.clone());
    s.run_for(DELAY - 20);
    s.act(1, BASE, Action::Transfer { to: account(0), amount: 10 });
    let funded = s.act(0, BASE, too_large);
    s.run_for(DELAY / 2);
    let ioc = s.place(2, buy(100, 1), Ioc);
    assert_eq!([early, ioc].map(|id| s.outcome(id)), [Err(Reason::InsufficientFunds), Ok(1)]);
    assert_eq!(s.outcome(funded), Err(Reason::NothingToReplace));
    s.finish();
}

#[test]
fn no_later_action_spends_what_a_replacement_will_need() {
    let mut s = Script::delaying((2, 2), DELAY);
    let offer = s.rest(0, sell(100, 1));
    let new = s.act(0, BASE, replacing(offer, sell(101, ALL), Gtc));
    s.run_for(20);
    let transfer = s.act(0, BASE, Action::Transfer { to: account(1), amount: 1 });
    assert_eq!(placed(&mut s, new), (ALL, None));
    assert_eq!(s.outcome(transfer), Err(Reason::InsufficientFunds));
    s.finish();
}

#[test]
fn an_order_waits_for_the_funds_that_an_earlier_end_frees_and_for_nothing_else() {
    for (way, delay) in [0, 2, 3].into_iter().flat_map(|way| [(way, 0), (way, DELAY)]) {
        let mut s = Script::delaying((2, 1), delay);
        let offer = s.rest(0, sell(100, ALL - 1));
        let [small, large] = [1, ALL - 1].map(|it| Action::Place(Order::new(sell(101, it), Gtc)));
        let ids = ids(&mut s, BASE, vec![ways_back(offer)[way].clone(), small, large]);
        assert_eq!((placed(&mut s, ids[1]).0, s.closed(offer)), (1, None), "{way}");
        assert_eq!(placed(&mut s, ids[2]).0, ALL - 1, "{way}");
        s.finish();
        assert_eq!(s.holds(0, BASE).1, FUNDS);
    }
}

#[test]
fn a_replacement_counts_what_traded_while_its_old_offer_was_ending() {
    for (size, resting) in [(10, 6), (4, 0), (3, 0)] {
        let mut s = Script::delaying((2, 2), DELAY);
        let order = s.rest(0, sell(100, 10));
        let new = s.act(0, BASE, replacing(order, sell(101, size), Gtc));
        s.run_for(DELAY - 12);
        s.place(1, buy(100, 4), Ioc);
        let old = Replaced { order, filled: 4, reserved: 0, counted: 4 };
        assert_eq!(placed(&mut s, new), (resting, Some(old)));
        assert_eq!(s.closed(order), Some((CloseCause::Replaced, 4, 6)));
        s.finish();
    }
}

#[test]
fn a_replacement_counts_nothing_that_was_only_reserved() {
    for delay in [0, DELAY] {
        let mut s = Script::delaying((3, 2), delay);
        let offer = s.rest(0, sell(100, 10));
        hold_in_vain(&mut s, offer, 10);
        let new = s.act(0, BASE, replacing(offer, sell(101, 10), Gtc));
        assert_eq!(placed(&mut s, new), (10, None));
        s.finish();
        assert_eq!(s.holds(0, BASE), (-100, 100));
    }
}

#[test]
fn nor_what_its_old_offer_had_reserved_for_a_claim_of_its_own() {
    let mut s = Script::new(2, 2);
    s.rest(1, buy(100, 1));
    let order = s.place(0, sell(100, 10), Gtc);
    s.run_for(2);
    let new = s.act(0, BASE, replacing(order, sell(101, 10), Gtc));
    let old = Replaced { order, filled: 1, reserved: 0, counted: 1 };
    assert_eq!(placed(&mut s, new), (9, Some(old)));
    s.finish();
}

/// A replacement waits for a fill that holds 4 lots of its old offer, whose home is cut off.
fn behind_a_lost_fill(s: &mut Script) -> (ActionId, Replaced) {
    let order = s.rest(0, sell(100, 10));
    s.place(1, buy(100, 4), Ioc);
    s.run_for(7);
    s.cut.insert(QUOTE);
    let new = s.act(0, BASE, replacing(order, sell(101, 10), Gtc));
    (new, Replaced { order, filled: 0, reserved: 4, counted: 0 })
}

#[test]
fn a_replacement_is_not_placed_while_its_old_offers_fill_is_in_doubt() {
    let mut s = Script::new(2, 2);
    let (new, old) = behind_a_lost_fill(&mut s);
    let began = s.now;
    assert_eq!(placed(&mut s, new), (0, Some(old)));
    assert!(s.now - began <= 3_000);
    s.finish();
    assert_eq!(s.holds(0, BASE).1, 0);
}

#[test]
fn a_stop_ends_a_replacement_that_waits() {
    for stop in [2, 3, 4] {
        let mut s = Script::new(2, 2);
        let (new, old) = behind_a_lost_fill(&mut s);
        s.run_for(100);
        s.act(0, BASE, ways_back(new)[stop].clone());
        s.run_for(20);
        s.cut.clear();
        s.finish();
        // Its book runs it first, and the lost fill settles (D12).
        assert_eq!(
            placed(&mut s, new).1,
            Some(Replaced { filled: 4, reserved: 0, counted: 4, ..old })
        );
        // After a switch it is not even placed.
        let closed = (stop != 4).then_some((CloseCause::CancelAll, 0, 6));
        assert_eq!((s.closed(new), s.holds(0, BASE).1), (closed, 0));
    }
}

#[test]
fn each_of_a_chain_of_replacements_takes_one_delay() {
    let mut s = Script::delaying((2, 2), DELAY);
    let mut chain = vec![(s.now, s.rest(0, sell(100, 10)))];
    s.place(1, buy(100, 3), Ioc);
    for price in 101..130 {
        let old = chain.last().unwrap().1;
        chain.push((s.now, s.act(0, BASE, replacing(old, sell(price, 10), PostOnly))));
        s.run_for(30);
    }
    let cancel = s.cancel(0, chain.last().unwrap().1);
    for (sent, id) in chain.split_off(1) {
        assert_eq!((placed(&mut s, id).0, s.answers[&id].0 - sent), (7, DELAY + 5));
    }
    assert!(matches!(s.answer(cancel), Record::Closed(it) if it.released == 7));
    s.finish();
}

#[test]
fn a_maker_moves_both_its_quotes_past_each_other() {
    for (is_replacement, delay) in [(true, 0), (true, DELAY), (false, 0), (false, DELAY)] {
        let mut s = Script::delaying((2, 1), delay);
        let old = [s.rest(0, buy(99, 1)), s.rest(0, sell(100, 1))];
        let requote = |(order, limit): (ActionId, Limit)| match is_replacement {
            true => vec![replacing(order, limit, PostOnly)],
            false => vec![Action::Cancel { order }, Action::Place(Order::new(limit, PostOnly))],
        };
        let new = [(old[0], buy(104, 1)), (old[1], sell(105, 1))]
            .map(|it| *ids(&mut s, it.0.group, requote(it)).last().unwrap());
        assert_eq!(new.map(|id| placed(&mut s, id).0), [1, 1]);
        s.finish();
        assert_eq!([BASE, QUOTE].map(|group| s.holds(0, group).1), [10, 104]);
    }
}

#[test]
fn with_no_delay_an_end_still_passes_no_order_on_its_way() {
    for way in 0..6 {
        let mut s = Script::with(2, 2, crate::harness::Conditions::CALM, 1);
        let lots = if way == 5 { 2 } else { 1 };
        let offer = s.rest(0, sell(100, lots));
        let ioc = s.place(1, buy(100, lots), Ioc);
        // The claim comes 10 ms after the order is sent, and this a commit before it.
        s.run_for(4);
        s.act(0, BASE, ways_back(offer)[way].clone());
        assert_eq!(s.outcome(ioc), Ok(lots), "{way}");
        s.finish();
    }
}

#[test]
fn a_switch_that_is_shorter_than_the_delay_does_not_fire_while_it_is_renewed() {
    let mut s = Script::delaying((2, 1), DELAY);
    let offer = s.rest(0, sell(100, 1));
    for _ in 0..20 {
        s.act(0, BASE, Action::CancelAllAfter { after_ms: Some(50) });
        s.run_for(30);
    }
    // It fires 50 ms after the last renewal, and its stop then has the delay.
    s.run_for(50 + DELAY - 30);
    assert_eq!(s.closed(offer), None);
    s.run_for(10);
    assert_eq!(s.closed(offer), Some((CloseCause::DeadMansSwitch, 0, 1)));
    s.finish();
}

#[test]
fn a_short_switch_is_renewed_by_another_session_only_for_the_time_that_it_was_set_for() {
    let switch = |after_ms| vec![Action::CancelAllAfter { after_ms: Some(after_ms) }];
    let mut s = Script::new(2, 1);
    let [longer, same] = [3_000, 1_000].map(|after_ms| s.request(0, BASE, switch(after_ms)));
    s.session = Some(2);
    let offer = s.rest(0, sell(100, 1));
    let later = s.request(0, BASE, switch(1_000));
    let outcomes = [later, longer, same].map(|request| {
        let setting = s.submit(0, &request);
        s.outcome(setting)
    });
    assert_eq!(outcomes, [Ok(0), Err(Reason::Superseded), Ok(0)]);
    s.run_for(1_010);
    assert_eq!(s.closed(offer), Some((CloseCause::DeadMansSwitch, 0, 1)));
    s.finish();
}

#[test]
fn no_later_order_or_cancel_passes_a_replacement_that_takes() {
    for (tif, delay) in [Gtc, Ioc].into_iter().flat_map(|tif| [(tif, 0), (tif, DELAY)]) {
        for is_cancel in [false, true] {
            let mut s = Script::delaying((2, 3), delay);
            let (offer, bid) = (s.rest(0, sell(200, ALL)), s.rest(1, buy(100, 1)));
            let taker = s.act(0, BASE, replacing(offer, sell(100, 1), tif));
            if is_cancel {
                s.cancel(1, bid);
            } else {
                s.place(2, sell(100, 1), Ioc);
            }
            assert_eq!(s.outcome(taker), Ok(1), "{tif:?}, delay {delay}, {is_cancel}");
            s.finish();
        }
    }
}

#[test]
fn a_replacement_that_takes_holds_up_a_later_order_for_its_delay_and_keeps_only_what_it_needs() {
    for (bid, paid, wait) in [(2, 100, 15 + DELAY), (1, 99, 15 + DELAY)] {
        let mut s = Script::delaying((2, 3), DELAY);
        let offer = s.rest(0, sell(200, 1));
        [buy(100, bid), buy(99, 1)].into_iter().for_each(|bid| _ = s.rest(1, bid));
        let new = s.act(0, BASE, replacing(offer, sell(100, 1), Gtc));
        let (began, ioc) = (s.now, s.place(2, sell(99, 1), Ioc));
        assert_eq!((s.outcome(ioc), s.now - began), (Ok(1), wait));
        s.finish();
        assert_eq!([new, ioc].map(|order| prices_paid(&s, order)), [[100], [paid]]);
    }
}

#[test]
fn a_replacement_that_is_not_placed_keeps_no_offer_from_a_later_order() {
    let mut s = Script::delaying((2, 3), DELAY);
    let offer = s.rest(0, sell(200, 1));
    s.rest(1, buy(100, 1));
    let new = s.act(0, BASE, replacing(offer, sell(100, 1), Gtc));
    s.place(1, buy(200, 1), Ioc);
    let (began, ioc) = (s.now, s.place(2, sell(100, 1), Ioc));
    assert_eq!([new, ioc].map(|id| s.outcome(id)), [Err(Reason::NothingToReplace), Ok(1)]);
    assert!(s.now - began < DELAY + 30);
    s.finish();
}

/// Each is an order that must be ahead of the other as an end, so one of them loses (D12).
#[test]
fn of_two_replacements_that_each_want_the_others_old_offer_the_later_gets_it() {
    for (first, gap) in [(0, 0), (0, 2), (1, 5)] {
        let mut s = Script::delaying((2, 2), DELAY);
        let old = [s.rest(0, sell(101, 1)), s.rest(1, buy(100, 1))];
        let (limits, began) = ([sell(100, 1), buy(101, 1)], s.now);
        let new = [first, 1 - first].map(|trader| {
            let id = s.act(
                trader as u64,
                old[trader].group,
                replacing(old[trader], limits[trader], Ioc),
            );
            s.run_for(gap);
            id
        });
        assert_eq!(new.map(|id| s.outcome(id)), [Ok(0), Ok(1)], "{first}, {gap}");
        assert!(s.now - began < DELAY + 50);
        s.finish();
    }
}

#[test]
fn a_replacement_and_an_order_of_the_other_side_do_not_wait_for_each_other() {
    let mut s = Script::delaying((2, 3), DELAY);
    let offer = s.rest(0, sell(200, 2));
    s.rest(1, buy(100, 1));
    let (began, new) = (s.now, s.act(0, BASE, replacing(offer, sell(100, 2), Gtc)));
    s.place(2, sell(100, 5), Gtc);
    s.run_for(20);
    s.place(1, buy(200, 1), Ioc);
    assert_eq!(s.outcome(new), Ok(1));
    assert!(s.now - began < DELAY + 30);
    s.finish();
}

#[test]
fn a_replacement_keeps_no_funds_that_its_old_offers_fills_still_hold() {
    let mut s = Script::delaying((3, 2), DELAY);
    let (order, held) = (s.rest(0, sell(100, ALL - 10)), s.rest(0, on(1, sell(100, 10))));
    let requote = Action::Place(Order::new(sell(101, ALL - 10), Gtc));
    let requote = ids(&mut s, BASE, vec![Action::Cancel { order }, requote])[1];
    s.run_for(DELAY / 2);
    s.place(1, on(1, buy(100, 4)), Ioc);
    s.run_for(7);
    s.cut.insert(GroupId(2));
    let new = s.act(0, BASE, replacing(held, on(1, sell(101, 10)), Gtc));
    assert_eq!(s.outcome(requote), Ok(0));
    s.cut.clear();
    assert_eq!(placed(&mut s, new).0, 6);
    s.finish();
}

#[test]
fn but_it_keeps_what_an_aborted_one_gives_back() {
    let mut s = Script::new(3, 3);
    let offer = s.rest(0, sell(100, ALL));
    hold_in_vain(&mut s, offer, 5);
    s.run_for(1_000);
    s.sweep(2, &[(buy(100, 5), &[offer]), (on(2, sell(1, 1)), &[])]);
    s.run_for(20);
    let new = s.act(0, BASE, replacing(offer, sell(101, ALL), Gtc));
    s.run_for(1_500);
    let transfer = s.act(0, BASE, Action::Transfer { to: account(1), amount: 1 });
    assert_eq!(placed(&mut s, new), (ALL, None));
    assert_eq!(s.outcome(transfer), Err(Reason::InsufficientFunds));
    s.finish();
}
