//! O4 and O5: cancels, cancel-all and expiry.

use crate::harness::Conditions;
use crate::script::*;
use harbourline_types::*;

#[test]
fn a_cancel_during_a_fill_frees_the_rest_at_once_and_reports_the_fill() {
    let mut s = Script::new(2, 2);
    let offer = s.rest(0, sell(100, 10));
    s.place(1, buy(100, 4), Ioc);
    s.run_for(6);
    let [first, second] = [(); 2].map(|()| s.cancel(0, offer));
    // The fill stays open past the cancel's fence.
    s.deaf.insert(BASE);
    s.conditions.repeats = 0.0;
    s.run_for(2_100);
    assert_eq!((s.holds(0, BASE), s.closed(offer)), ((-40, 40), None));
    assert_eq!(s.groups[0].exchange.fate(&first), Fate::Pending { in_doubt: false });
    s.deaf.clear();
    s.answer(first);
    assert_eq!(s.closed(offer), Some((CloseCause::Cancel(first), 4, 6)));
    let Record::NothingToCancel { fate, .. } = s.answer(second) else { panic!() };
    assert!(matches!(fate, Fate::Answered { filled: 4, open: None, .. }));
    s.finish();
}

#[test]
fn reserved_size_goes_to_the_owner_if_its_fill_aborts() {
    let mut s = Script::new(5, 2);
    let offer = s.rest(0, sell(100, 10));
    s.place(1, buy(100, 4), Ioc);
    s.run_for(6);
    s.cut.insert(BASE);
    let cancel = s.cancel(0, offer);
    s.run_for(5_000);
    assert_eq!(s.groups[0].exchange.fate(&cancel), Fate::Pending { in_doubt: true });
    assert_eq!((s.holds(0, BASE), s.holds(1, QUOTE)), ((-40, 40), (0, 0)));
    s.finish();
    assert_eq!(s.closed(offer), Some((CloseCause::Cancel(cancel), 0, 10)));
}

#[test]
fn a_cancel_of_an_order_that_is_still_taking_waits_for_it() {
    for tif in [Gtc, Ioc] {
        let mut s = Script::new(2, 2);
        s.rest(0, sell(100, 4));
        let order = s.place(1, buy(100, 10), tif);
        let cancel = s.cancel(1, order);
        s.answer(cancel);
        assert!(s.answers.contains_key(&order));
        assert_eq!((s.outcome(order), s.holds(1, QUOTE)), (Ok(4), (-400, 0)));
        s.finish();
    }
}

#[test]
fn a_cancel_that_overtakes_its_order_leaves_no_live_offer() {
    let mut s = Script::new(2, 1);
    let request = s.request(0, BASE, vec![Action::Place(Order::new(sell(9, 1), Gtc))]);
    let cancel = s.cancel(0, request.id_at(0));
    assert!(matches!(s.answer(cancel), Record::NothingToCancel { fate: Fate::NotYet, .. }));
    s.run_until(request.admit_by - 5);
    let order = s.submit(0, &request);
    assert_eq!(s.outcome(order), Err(Reason::CancelledFirst));
    s.finish();
}

#[test]
fn a_cancel_bars_nothing_but_an_order() {
    let mut s = Script::new(2, 2);
    let request = s.request(0, BASE, vec![Action::Transfer { to: account(1), amount: 5 }]);
    let cancel = s.cancel(0, request.id_at(0));
    assert!(matches!(s.answer(cancel), Record::NothingToCancel { fate: Fate::NotYet, .. }));
    let transfer = s.submit(0, &request);
    assert!(matches!(s.answer(transfer), Record::Transferred { .. }));
    s.finish();
}

#[test]
fn an_offer_expires_on_time_in_an_idle_group() {
    let mut s = Script::new(2, 1);
    let expires_at = s.now + 3_000;
    let offer = s.order(0, Order { expires_at: Some(expires_at), ..Order::new(sell(9, 2), Gtc) });
    s.run_until(expires_at - 1);
    assert_eq!(s.groups[0].exchange.next_timer(), Some(expires_at));
    s.run_for(1);
    assert_eq!(s.closed(offer), Some((CloseCause::Expired, 0, 2)));
    s.finish();
    assert!(s.groups.iter().all(|group| group.exchange.next_timer().is_none()));
}

/// The most records in any one commit of the base group from `height` on.
fn largest_commit(s: &Script, height: usize) -> usize {
    s.groups[0].history[height..].iter().map(|commit| commit.records.len()).max().unwrap_or(0)
}

#[test]
fn an_expiry_storm_is_spread_out_and_hides_no_live_offer() {
    let mut s = Script::with(2, 3, Conditions { restores: 0.3, ..Conditions::CALM }, 1);
    let expires_at = s.now + 1_000;
    s.flood(0, Order { expires_at: Some(expires_at), ..Order::new(sell(9, 1), Gtc) }, 6000);
    s.rest(1, sell(10, 2));
    s.run_until(expires_at - 10);
    let height = s.groups[0].history.len();
    let orders = [Ioc, Fok, Ioc].map(|tif| s.place(2, buy(10, 1), tif));
    assert_eq!(orders.map(|order| s.outcome(order)), [Ok(1), Ok(1), Ok(0)]);
    s.finish();
    assert_eq!((s.holds(0, BASE), s.holds(2, QUOTE)), ((0, 0), (-20, 0)));
    assert!(largest_commit(&s, height) < 1100);
}

#[test]
fn cancel_all_is_spread_out_and_spares_later_orders_and_other_markets() {
    let mut s = Script::with(3, 2, Conditions { restores: 0.3, ..Conditions::CALM }, 1);
    s.flood(0, Order::new(on(1, sell(9, 1)), Gtc), 300);
    s.flood(0, Order::new(sell(9, 1), Gtc), 3000);
    let height = s.groups[0].history.len();
    s.place(1, buy(9, 1), Ioc);
    s.run_for(6);
    let purge = s.act(0, BASE, Action::CancelAll { market: Some(MarketId(0)) });
    s.place(0, sell(9, 7), Gtc);
    assert!(matches!(s.answer(purge), Record::StopDone { closed: 2999, .. }));
    assert_eq!(s.answer(purge).finished().len(), 1);
    assert_eq!(s.holds(0, BASE), (-3080, 3070));
    assert!(largest_commit(&s, height) < 1100);
    s.finish();
}

/// A gtc is ended while it takes one lot of its five, perhaps just after an `ioc` for two more. Gives
/// what its answer says is filled and rests, and what its close says is filled.
fn end_during_a_fill(ioc: Option<Ticks>, by_stop: bool) -> (Lots, Lots, Option<Lots>) {
    let mut s = Script::with(2, 3, crate::harness::Conditions::CALM, 1);
    s.rest(0, sell(100, 1));
    let order = s.enter(1, Order::new(buy(100, 5), Gtc));
    if let Some(price) = ioc {
        s.place(2, sell(price, 2), Ioc);
    }
    s.run_for(3);
    let action =
        if by_stop { Action::CancelAll { market: None } } else { Action::Cancel { order } };
    s.act(1, QUOTE, action);
    let Record::Completed(done) = s.answer(order) else { panic!() };
    s.finish();
    (done.filled, done.resting, s.closed(order).map(|closed| closed.1))
}

#[test]
fn a_gtc_that_is_ended_during_a_fill_is_answered_as_it_ran_and_then_closed() {
    for by_stop in [false, true] {
        assert_eq!(end_during_a_fill(None, by_stop), (1, 4, Some(1)));
        assert_eq!(end_during_a_fill(Some(100), by_stop), (1, 4, Some(3)));
    }
}
