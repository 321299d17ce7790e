//! J7 at its limits. Each expected failure first shows that it passes without its trigger.

use crate::script::*;
use harbourline_types::*;

const DELAY: Millis = 200;
/// All the base asset that a trader has, in lots.
const ALL: Lots = FUNDS / 10;

/// How long an ioc takes behind a replacement at `price`, which its owner stops before it can trade.
fn wait_behind_stopped_replacement(price: Ticks) -> Millis {
    let mut s = Script::delaying((2, 3), DELAY);
    let old = s.rest(0, sell(200, 1));
    s.rest(1, buy(100, 1));
    s.act(0, BASE, Action::CancelAll { market: None });
    s.run_for(2);
    let new = s.order(0, Order { replaces: Some(old), ..Order::new(sell(price, 1), Gtc) });
    let (began, ioc) = (s.now, s.place(2, sell(100, 1), Ioc));
    assert_eq!(s.outcome(ioc), Ok(1));
    let waited = s.now - began;
    assert!(s.outcome(new).is_err());
    waited
}

#[test]
fn a_crossing_replacement_that_never_trades_holds_up_no_later_taker() {
    assert!(wait_behind_stopped_replacement(101) < DELAY / 2);
    assert!(wait_behind_stopped_replacement(100) < DELAY / 2, "held up at no cost");
}

/// What an ioc gets that is placed so long before the maker's switch lapses.
fn before_a_lapse(lead: Millis) -> Result<Lots, Reason> {
    let mut s = Script::delaying((2, 2), DELAY);
    s.rest(0, sell(100, 1));
    s.act(0, BASE, Action::CancelAllAfter { after_ms: Some(2 * DELAY) });
    s.run_for(2 * DELAY - lead);
    let ioc = s.place(1, buy(100, 1), Ioc);
    s.outcome(ioc)
}

#[test]
fn a_switch_that_is_not_renewed_passes_no_earlier_order() {
    assert_eq!(before_a_lapse(50), Ok(1));
    assert_eq!(before_a_lapse(2), Ok(1), "the lapse passed it");
}

#[test]
fn a_switch_keeps_its_time_to_the_last_moment_either_way() {
    let switch = Action::CancelAllAfter { after_ms: Some(2 * DELAY) };
    for is_renewed in [false, true] {
        let mut s = Script::delaying((2, 2), DELAY);
        let offer = s.rest(0, sell(100, 1));
        s.act(0, BASE, switch.clone());
        s.run_for(2 * DELAY - 5);
        assert_eq!(s.closed(offer), None);
        if is_renewed {
            s.act(0, BASE, switch.clone());
        }
        s.run_for(10);
        let has_fired = s.records(BASE).any(|record| matches!(record, Record::Stopped { .. }));
        assert_eq!(has_fired, !is_renewed);
        s.run_for(DELAY);
        assert_eq!(s.closed(offer).is_none(), is_renewed);
    }
}

/// Whether a sweep that waits for the funds of a cancel fills, perhaps though a later ioc wants its bid.
fn fills_behind_a_cancel(legs: usize, has_rival: bool) -> bool {
    let mut s = Script::delaying((3, 3), DELAY);
    let own = s.rest(0, sell(200, ALL));
    s.rest(1, buy(100, 1));
    s.rest(2, on(1, buy(50, 1)));
    s.cancel(0, own);
    s.run_for(50);
    let sweep = s.sweep(0, &[(sell(100, 1), &[][..]), (on(1, sell(50, 1)), &[])][..legs]);
    s.run_for(10);
    has_rival.then(|| s.place(2, sell(100, 1), Ioc));
    s.outcome(sweep).is_ok()
}

#[test]
#[should_panic(expected = "a later order passed it")]
fn known_issue_a_later_order_passes_one_that_waits_for_a_cancels_funds() {
    assert!((1..=2).all(|legs| fills_behind_a_cancel(legs, false)));
    assert!((1..=2).all(|legs| fills_behind_a_cancel(legs, true)), "a later order passed it");
}

/// Trader 0 has no free lot, and sends an ioc to sell one. Its group has yet to hear the grant for
/// a claim in another market, which pays it that lot if it `is_paid`.
fn behind_an_unheard_grant(is_paid: bool) -> (Script, ActionId) {
    let mut s = Script::delaying((3, 4), DELAY);
    s.rest(0, sell(200, ALL));
    s.rest(1, buy(100, 1));
    let other = s.rest(if is_paid { 0 } else { 1 }, on(1, buy(50, 1))).group;
    s.place(3, on(1, sell(50, 1)), Ioc);
    s.run_for(7);
    s.apart.insert((BASE, other));
    s.run_for(10);
    let waiting = s.place(0, sell(100, 1), Ioc);
    s.run_for(10);
    (s, waiting)
}

#[test]
#[should_panic(expected = "a later order passed it")]
fn known_issue_a_later_order_passes_one_that_waits_for_a_fills_proceeds() {
    for is_heard_first in [true, false] {
        let (mut s, waiting) = behind_an_unheard_grant(true);
        if is_heard_first {
            s.apart.clear();
        }
        s.run_for(1_000);
        s.place(2, sell(100, 1), Ioc);
        s.run_for(50);
        s.finish();
        let why = if is_heard_first { "it had no rival" } else { "a later order passed it" };
        assert_eq!(s.outcome(waiting).expect("it has its funds"), 1, "{why}");
    }
}

/// Until the grant is heard, no group of the market can tell this from the case above.
#[test]
fn an_order_that_never_has_its_funds_holds_up_nobody() {
    let (mut s, waiting) = behind_an_unheard_grant(false);
    let (began, later) = (s.now, s.place(2, sell(100, 1), Ioc));
    assert_eq!(s.outcome(later), Ok(1));
    assert!(s.now - began < 30 && !s.answers.contains_key(&waiting));
    s.finish();
    assert_eq!(s.outcome(waiting), Err(Reason::InsufficientFunds));
}

#[test]
fn a_replacement_whose_old_offer_a_second_key_takes_costs_no_taker_its_trade() {
    let mut s = Script::delaying((2, 4), DELAY);
    let old = s.rest(0, sell(200, 1));
    s.rest(1, buy(100, 1));
    let new = s.order(0, Order { replaces: Some(old), ..Order::new(sell(100, 1), Gtc) });
    s.take(3, buy(200, 1), old);
    let (began, ioc) = (s.now, s.place(2, sell(100, 1), Ioc));
    assert_eq!(s.outcome(ioc), Ok(1));
    assert!(s.now - began < DELAY / 2, "held up at no cost");
    assert!(s.outcome(new).is_err());
}
