//! Nothing trades or is placed after it should have ended: by a switch, a revocation or a halt (D12, D13).

use crate::endings::replacing;
use crate::harness::Conditions;
use crate::script::*;
use harbourline_types::*;

const DELAY: Millis = 200;
const OWNER: u64 = 0;
const KEY: u64 = 1;
const OTHER: u64 = 2;
const HOP: Millis = 20;
const SIDES: [Side; 2] = [Side::Buy, Side::Sell];

fn grant(s: &mut Script, group: GroupId) {
    let id = s.act(OWNER, group, Action::grant(account(KEY), Rights::default()));
    assert_eq!(s.outcome(id), Ok(0));
}

fn ioc(s: &mut Script, trader: u64, limit: Limit) -> Lots {
    let id = s.place(trader, limit, Ioc);
    s.outcome(id).unwrap_or(0)
}

/// Stalls the makers' group until an ioc that is sent `at` some time has reached it.
fn ioc_in_stall(s: &mut Script, (trader, limit): (u64, Limit), at: Millis) -> Lots {
    let makers = s.payer(&taking(limit));
    s.paused.insert(makers);
    s.run_until(at);
    let id = s.place(trader, limit, Ioc);
    s.run_for(5 * HOP);
    s.paused.clear();
    s.outcome(id).unwrap_or(0)
}

/// One lot, so many ticks further from the other side than 100.
fn offer(side: Side, away: Ticks) -> Limit {
    Limit { side, ..buy(if side == Side::Buy { 100 - away } else { 100 + away }, 1) }
}

fn taking(offer: Limit) -> Limit {
    Limit { side: offer.side.opposite(), ..offer }
}

/// Two groups that are [`HOP`] apart, and have traded.
fn far_apart(delay: Millis) -> Script {
    let conditions = Conditions { delay_ms: (HOP, HOP), restores: 0.2, ..Conditions::CALM };
    let mut s = Script::on(with_delay((2, 4), delay), conditions, 1);
    s.place(OTHER, sell(100, 1), Gtc);
    s.run_for(10 * HOP);
    assert_eq!(ioc(&mut s, 3, buy(100, 1)), 1);
    s
}

/// Rests an offer behind a switch of the account or of its session, and gives the time at which that is due.
fn guard(
    s: &mut Script,
    limit: Limit,
    is_of_session: bool,
    after_ms: Millis,
) -> (ActionId, Millis) {
    let order = s.place(OWNER, limit, Gtc);
    assert_eq!(s.outcome(order), Ok(0));
    let at = s.now + after_ms;
    let setting = match is_of_session {
        true => Action::CancelSessionAt { at },
        false => Action::CancelAllAfter { after_ms: Some(after_ms) },
    };
    let setting = s.act(OWNER, order.group, setting);
    assert_eq!(s.outcome(setting), Ok(0));
    (order, if is_of_session { at } else { time_of(s, setting) + after_ms })
}

/// Of the commit that has an action's first record.
fn time_of(s: &Script, id: ActionId) -> Millis {
    let records = &s.groups[id.group.index()].records;
    let (at, _) = records.iter().find(|(_, record)| record.subject() == Some(id)).unwrap();
    s.groups[id.group.index()].history[at.height as usize - 1].header.header.time
}

#[test]
fn no_offer_trades_for_its_markets_delay_after_its_switch_was_due() {
    let taken_after = |lateness| {
        let mut s = Script::delaying((2, 3), DELAY);
        s.rest(OWNER, sell(100, 1));
        let setting = s.act(OWNER, BASE, Action::CancelAllAfter { after_ms: Some(500) });
        assert_eq!(s.outcome(setting), Ok(0));
        s.run_for(500 + lateness);
        ioc(&mut s, OTHER, buy(100, 1))
    };
    assert_eq!(taken_after(DELAY + 20), 0);
    assert_eq!(taken_after(20), 0, "the offer traded after its switch was due");
}

#[test]
fn an_order_trades_just_if_it_was_escrowed_before_the_switch_was_due() {
    for (side, is_of_session, delay) in SIDES.into_iter().flat_map(|side| {
        [(side, true, 0), (side, false, 0), (side, true, DELAY), (side, false, DELAY)]
    }) {
        for (sent_at, is_sweep) in (0..4 * HOP).step_by(7).flat_map(|ms| [(ms, false), (ms, true)])
        {
            let mut s = far_apart(delay);
            let (_, due) = guard(&mut s, offer(side, 0), is_of_session, 600);
            s.run_until(due - 2 * HOP + sent_at);
            let limit = taking(offer(side, 0));
            let taker = match is_sweep {
                true => s.sweep(OTHER, &[(limit, &[])]),
                false => s.place(OTHER, limit, Ioc),
            };
            let case = (side, is_of_session, delay, sent_at, is_sweep);
            let (filled, escrowed_at) = (s.outcome(taker).unwrap_or(0), time_of(&s, taker));
            assert_eq!(filled, Lots::from(escrowed_at < due), "{case:?}");
            s.finish();
        }
    }
}

#[test]
fn a_switch_that_fell_due_in_a_stall_is_ahead_of_all_that_came_meanwhile() {
    // The longest stall begins before a sender has warned of the time.
    for (side, delay, stall) in SIDES
        .into_iter()
        .flat_map(|side| [(side, 0, 100), (side, DELAY, 100), (side, 0, 1_100), (side, 0, 3_600)])
    {
        let mut s = far_apart(delay);
        let (order, due) = guard(&mut s, offer(side, 0), false, stall.max(1_100) + 500);
        s.run_until(due - stall);
        let filled = ioc_in_stall(&mut s, (OTHER, taking(offer(side, 0))), due + 100);
        assert_eq!(filled, 0, "{side:?}, {delay}");
        s.finish();
        assert_eq!(s.closed(order), Some((CloseCause::DeadMansSwitch, 0, 1)));
    }
}

#[test]
fn a_sale_just_after_a_switch_was_due_gets_the_next_bid_unless_that_was_renewed() {
    for (tif, is_renewed, is_of_session) in [Ioc, Fok, Gtc].into_iter().flat_map(|tif| {
        [(tif, false, false), (tif, false, true), (tif, true, false), (tif, true, true)]
    }) {
        let mut s = far_apart(0);
        s.place(3, offer(Side::Buy, 1), Gtc);
        let (_, due) = guard(&mut s, offer(Side::Buy, 0), is_of_session, 3_000);
        s.run_until(due - HOP - 1);
        let renewal = match is_of_session {
            true => Action::CancelSessionAt { at: due + 60_000 },
            false => Action::CancelAllAfter { after_ms: Some(60_000) },
        };
        is_renewed.then(|| s.act(OWNER, QUOTE, renewal));
        s.run_for(2);
        let (sent, sale) = (s.now, s.place(OTHER, sell(99, 1), tif));
        assert_eq!(s.outcome(sale), Ok(1), "{tif:?}");
        assert!(s.now - sent <= 5 * HOP, "it waits for one hop at most");
        s.finish();
        assert_eq!(s.settled(BASE)[1].price, if is_renewed { 100 } else { 99 });
    }
}

#[test]
fn a_keepers_fast_clock_takes_no_delay_from_a_short_switch() {
    let mut s = far_apart(DELAY);
    s.groups[BASE.index()].ahead = 1_000;
    guard(&mut s, offer(Side::Buy, 0), false, 0);
    s.run_for(DELAY / 2);
    assert_eq!(ioc(&mut s, OTHER, sell(100, 1)), 1);
    s.finish();
}

#[test]
fn a_switch_of_no_time_is_no_quicker_than_a_cancel() {
    for (side, delay) in SIDES.into_iter().flat_map(|side| [(side, 0), (side, DELAY)]) {
        let filled = |end: &dyn Fn(ActionId) -> Action, lead| {
            let mut s = far_apart(delay);
            let order = s.place(OWNER, offer(side, 0), Gtc);
            s.run_for(10 * HOP);
            s.act(OWNER, order.group, end(order));
            s.run_for(lead);
            let filled = ioc(&mut s, OTHER, taking(offer(side, 0)));
            s.finish();
            filled
        };
        for lead in [0, delay + HOP / 2, delay + 4 * HOP] {
            let switched = filled(&|_| Action::CancelAllAfter { after_ms: Some(0) }, lead);
            assert_eq!(
                switched,
                filled(&|order| Action::Cancel { order }, lead),
                "{side:?}, {delay}, {lead}"
            );
        }
    }
}

#[test]
fn a_switch_that_passes_its_owners_cancel_all_does_not_hurry_that() {
    for side in SIDES {
        let mut s = far_apart(DELAY);
        let (guarded, due) = guard(&mut s, offer(side, 0), true, 600);
        s.session = Some(2);
        let [taken, left] = [1, 2].map(|away| s.place(OWNER, offer(side, away), Gtc));
        s.run_until(due - HOP);
        let stop = s.act(OWNER, guarded.group, Action::CancelAll { market: None });
        s.run_for(4 * HOP);
        assert_eq!(ioc(&mut s, OTHER, taking(offer(side, 2))), 1);
        assert_eq!(s.outcome(stop), Ok(0));
        let causes = [guarded, taken, left].map(|it| s.closed(it).map(|it| it.0));
        assert_eq!(causes, [Some(CloseCause::DeadMansSwitch), None, Some(CloseCause::CancelAll)]);
        s.finish();
    }
}

#[test]
fn a_switch_keeps_its_sessions_edit_of_anothers_offer_from_being_placed() {
    for side in SIDES {
        let mut s = far_apart(DELAY);
        let old = s.place(OWNER, offer(side, 5), Gtc);
        s.session = Some(2);
        let (_, due) = guard(&mut s, offer(side, 9), true, 600);
        s.run_until(due - DELAY / 2);
        let actions =
            vec![Action::CancelSessionAt { at: due }, replacing(old, offer(side, 1), Gtc)];
        let request = s.request(OWNER, old.group, actions);
        s.submit(OWNER, &request);
        s.finish();
        assert_eq!((position(&s, request.id_at(1)), s.holds(OWNER, old.group)), (None, (0, 0)));
    }
}

#[test]
fn no_bid_is_heard_until_every_switch_that_is_due_has_fired() {
    const MANY: u64 = 17_000;
    let mut s = Script::with(2, MANY as u32 + 1, Conditions { seats: 4, ..Conditions::CALM }, 1);
    let at = s.now + 1_000;
    for trader in 0..MANY {
        let sale = Action::Place(Order::new(sell(9, 1), Gtc));
        let request = s.request(trader, BASE, vec![Action::CancelSessionAt { at }, sale]);
        s.submit(trader, &request);
    }
    s.run_until(at - 100);
    assert_eq!(ioc_in_stall(&mut s, (MANY, buy(9, 100)), at + 100), 0);
}

#[test]
fn no_edit_that_waits_in_its_book_is_placed_after_its_keys_revocation() {
    let is_placed = |comes_first| {
        let mut s = Script::delaying((2, 3), DELAY);
        grant(&mut s, BASE);
        let old = s.rest(OWNER, sell(100, 1));
        let edit = Order { replaces: Some(old), ..Order::new(sell(90, 1), Gtc) };
        let edit = s.request(OWNER, BASE, vec![Action::Place(edit)]);
        let edit = Request { signer: Some(account(KEY)), ..edit };
        if comes_first {
            s.submit(KEY, &edit);
            s.run_for(DELAY / 4);
        }
        let revocation = s.act(OWNER, BASE, Action::RevokeKey { key: account(KEY) });
        assert_eq!((s.outcome(revocation), s.closed(old)), (Ok(0), None));
        if !comes_first {
            s.submit(KEY, &edit);
        }
        s.run_for(5 * DELAY);
        ioc(&mut s, OTHER, buy(90, 1)) > 0
    };
    assert!(!is_placed(false));
    assert!(!is_placed(true), "the revoked key's edit is placed");
}

/// Where an order has a receipt for any funds, or an action has been acknowledged.
fn position(s: &Script, id: ActionId) -> Option<usize> {
    s.records(id.group).position(|record| match record {
        Record::Escrowed(receipt) => receipt.id == id && receipt.amount > 0,
        Record::Acknowledged { id: its, .. } => *its == id,
        _ => false,
    })
}

#[test]
fn an_edit_is_placed_before_its_keys_revocation_is_answered_or_never() {
    for (side, delay) in SIDES.into_iter().flat_map(|side| [(side, 0), (side, DELAY)]) {
        for gap in (1..delay + 4 * HOP).step_by(13) {
            let mut s = far_apart(delay);
            let old = s.place(OWNER, offer(side, 5), Gtc);
            grant(&mut s, old.group);
            s.place(OTHER, taking(offer(side, 0)), Gtc);
            s.run_for(10 * HOP);
            let by_key = |s: &mut Script, action| {
                let request = s.request(OWNER, old.group, vec![action]);
                s.submit(KEY, &Request { signer: Some(account(KEY)), ..request })
            };
            let edit = by_key(&mut s, replacing(old, offer(side, 0), Gtc));
            s.run_for(gap);
            let revocation = s.act(OWNER, old.group, Action::RevokeKey { key: account(KEY) });
            s.run_for(1);
            let later = by_key(&mut s, Action::Place(Order::new(offer(side, 7), Gtc)));
            assert_eq!(
                (s.outcome(revocation), s.outcome(later)),
                (Ok(0), Err(Reason::NotAuthorised))
            );
            let Record::Completed(answer) = s.answer(edit) else { panic!("its old offer ends") };
            match answer.reason {
                None => {
                    assert!(answer.filled == 1 && position(&s, edit) < position(&s, revocation))
                }
                reason => {
                    assert_eq!((reason, position(&s, edit)), (Some(Reason::NotAuthorised), None))
                }
            }
            assert!(gap >= delay || position(&s, edit).is_none(), "{side:?}, {delay}, {gap}");
            s.finish();
        }
    }
}

#[test]
fn a_grant_does_not_overtake_a_revocation_that_has_vetoed_an_edit() {
    let mut s = far_apart(DELAY);
    let old = s.place(OWNER, offer(Side::Buy, 5), Gtc);
    grant(&mut s, QUOTE);
    let edit = s.request(OWNER, QUOTE, vec![replacing(old, offer(Side::Buy, 4), Gtc)]);
    s.submit(KEY, &Request { signer: Some(account(KEY)), ..edit });
    s.run_for(3 * HOP);
    let revocation = s.act(OWNER, QUOTE, Action::RevokeKey { key: account(KEY) });
    s.run_for(2 * HOP);
    let again = s.act(OWNER, QUOTE, Action::grant(account(KEY), Rights::default()));
    assert_eq!((s.outcome(revocation), s.outcome(again)), (Ok(0), Ok(0)));
    assert!(position(&s, revocation) < position(&s, again));
    s.finish();
}

#[test]
fn a_setting_that_leaves_a_switchs_time_as_it_was_does_not_make_it_a_short_one() {
    for (side, is_of_session) in SIDES.into_iter().flat_map(|side| [(side, true), (side, false)]) {
        let mut s = far_apart(DELAY);
        let first_tried = s.now;
        let (order, due) = guard(&mut s, offer(side, 0), is_of_session, 2_000);
        s.run_until(due - 2 * HOP);
        let mut held = s.request(OWNER, order.group, vec![Action::CancelSessionAt { at: due }]);
        if !is_of_session {
            held.actions[0].1 = Action::CancelAllAfter { after_ms: Some(2_000) };
            held.extras = vec![(0, Extra::FirstTried(first_tried))];
        }
        let held = s.submit(OWNER, &held);
        assert_eq!(s.outcome(held), Ok(0));
        s.run_until(due);
        assert_eq!(ioc(&mut s, OTHER, taking(offer(side, 0))), 0, "{side:?}, {is_of_session}");
        s.finish();
    }
}

#[test]
fn an_order_that_waits_in_the_line_takes_no_offer_from_after_its_switch() {
    for (side, ahead) in
        SIDES.into_iter().flat_map(|side| [1, 3, 6, 8].map(|hops| (side, hops * HOP)))
    {
        let mut s = far_apart(DELAY);
        let old = s.place(OTHER, offer(side, 9), Gtc);
        s.place(3, taking(offer(side, 0)), Gtc);
        let (_, due) = guard(&mut s, offer(side, 20), false, 1_000);
        // Another's edit wants the only offer, and keeps the owner's order waiting past the time.
        s.run_until(due - ahead - 3);
        s.act(OTHER, old.group, replacing(old, offer(side, 0), Gtc));
        s.run_until(due - HOP - 1);
        s.place(OWNER, offer(side, 0), Gtc);
        s.run_until(due - HOP + 1);
        s.place(3, taking(offer(side, 0)), Gtc);
        s.finish();
        let trades = s.settled(BASE);
        assert!(trades.iter().all(|it| it.taker().owner != account(OWNER)), "{side:?}, {ahead}");
    }
}

#[test]
fn a_claim_takes_no_ask_from_after_its_switch_however_long_its_group_stalls() {
    for stall in [0, 1_000, 1_990, 2_010, 2_030, 2_100, 3_000] {
        let mut s = far_apart(0);
        let setting = s.act(OWNER, QUOTE, Action::CancelAllAfter { after_ms: Some(500) });
        assert_eq!(s.outcome(setting), Ok(0));
        let due = time_of(&s, setting) + 500;
        s.run_until(due - HOP - 1);
        let bid = s.place(OWNER, buy(100, 1), Ioc);
        s.run_for(2);
        s.place(OTHER, sell(100, 1), Gtc);
        s.run_until(due - 1);
        s.paused.insert(QUOTE);
        s.run_for(stall);
        s.paused.clear();
        assert_eq!(s.outcome(bid).unwrap_or(0), 0, "{stall}");
        s.finish();
    }
}

#[test]
#[should_panic(expected = "it trades after its time")]
fn known_issue_a_short_switch_is_ahead_of_all_that_is_escrowed_after_its_time() {
    let mut s = far_apart(DELAY);
    let (_, due) = guard(&mut s, offer(Side::Sell, 0), false, HOP);
    s.run_until(due);
    assert_eq!(ioc(&mut s, OTHER, buy(100, 1)), 0, "it trades after its time");
}

#[test]
fn a_claim_that_a_cut_holds_up_takes_no_ask_from_after_its_switch() {
    for ahead in [200, 1_200] {
        let mut s = far_apart(0);
        let (_, due) = guard(&mut s, offer(Side::Buy, 20), false, 5_000);
        s.run_until(due - ahead);
        s.deaf.insert(BASE);
        let bid = s.place(OWNER, buy(100, 1), Ioc);
        s.run_until(due);
        s.place(OTHER, sell(100, 1), Gtc);
        s.run_for(3 * HOP);
        s.deaf.clear();
        assert_eq!(s.outcome(bid).unwrap_or(0), 0, "{ahead}");
        s.finish();
    }
}

#[test]
fn a_sale_gets_the_next_bid_though_the_first_ones_group_has_stalled_over_its_switch() {
    let mut s = far_apart(0);
    s.place(3, offer(Side::Buy, 1), Gtc);
    let (_, due) = guard(&mut s, offer(Side::Buy, 0), false, 5_000);
    s.run_until(due - 3_000);
    assert_eq!(ioc_in_stall(&mut s, (OTHER, sell(99, 1)), due + 100), 1);
    s.finish();
}

#[test]
#[should_panic(expected = "the sale comes out short")]
fn known_issue_so_it_does_if_the_stall_began_before_any_warning() {
    let mut s = far_apart(0);
    s.place(3, offer(Side::Buy, 1), Gtc);
    let (_, due) = guard(&mut s, offer(Side::Buy, 0), false, 5_000);
    s.run_until(due - 4_000);
    assert_eq!(
        ioc_in_stall(&mut s, (OTHER, sell(99, 1)), due + 100),
        1,
        "the sale comes out short"
    );
}
