//! Holds calls that race against an instant exchange. No race is left out. The one exception is an edit
//! that takes, which holds offers from its arrival and runs at its fence (D12). A market with a delay has a
//! second: an offer that its owner's order has passed can be taken for that long (O6).
//! `SEEDS=A..B` runs other races, and `--nocapture` counts the exceptions.

mod judge;
mod race;

use crate::script::*;
use judge::{Call, Deed, Trades, is_explained};
use race::Race;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Whether a race is explained if each edit that would take may hold. Few are tried first, which is quicker.
fn is_explained_by_edits(calls: &[Call], trades: &Trades) -> bool {
    let can_take = |call: &usize| matches!(calls[*call].deed, Deed::Place(order) if order.old.is_some() && order.tif != PostOnly);
    let edits = Vec::from_iter((0..calls.len()).filter(can_take));
    let mut choices = edits.chunks(1).chain([&edits[..]]);
    choices.any(|holders| {
        let loosen =
            |(at, call): (usize, &Call)| Call { may_hold: holders.contains(&at), ..call.clone() };
        is_explained(&Vec::from_iter(calls.iter().enumerate().map(loosen)), trades)
    })
}

enum Exception {
    Edit,
    OwnOffer,
}

/// The exception without which nothing explains a race.
fn needs_exception(seed: u64) -> Option<Exception> {
    let mut race = Race::run(seed);
    let (calls, trades) = (race.calls(), race.trades());
    if is_explained(&calls, &trades) {
        return None;
    } else if is_explained_by_edits(&calls, &trades) {
        return Some(Exception::Edit);
    }
    let stay = |call: &Call| Call { may_stay: true, ..call.clone() };
    let staying = Vec::from_iter(calls.iter().map(stay));
    if !(race.has_delay()
        && (is_explained(&staying, &trades) || is_explained_by_edits(&staying, &trades)))
    {
        let calls = String::from_iter(calls.iter().enumerate().map(|call| format!("{call:?}\n")));
        panic!("nothing explains {trades:?} from\n{calls}{}", race.story());
    }
    Some(Exception::OwnOffer)
}

#[test]
fn races_trade_as_in_an_instant_exchange_but_for_edits_that_take() {
    let counts = [(); 3].map(|()| AtomicU64::new(0));
    for_each_seed("0..1000", |seed| {
        counts[needs_exception(seed).map_or(2, |it| it as usize)].fetch_add(1, Relaxed);
    });
    let [edits, own, plain] = counts.map(AtomicU64::into_inner);
    let races = edits + own + plain;
    println!("Of {races} races {edits} need an edit that takes, and {own} a delay's own offer");
    assert!(edits.max(own) <= races.div_ceil(50));
}

/// A judge that explained anything would show nothing.
#[test]
fn few_races_are_explained_once_a_lot_is_taken_from_their_trades() {
    let (mut tried, mut explained) = (0, 0);
    for seed in 0..60 {
        let mut race = Race::run(seed);
        let (calls, mut trades) = (race.calls(), race.trades());
        let Some((pair, lots)) = trades.pop_first() else { continue };
        trades.extend((lots > 1).then_some((pair, lots - 1)));
        tried += 1;
        explained += u32::from(is_explained(&calls, &trades));
    }
    assert!(tried > 50 && explained <= 3, "{explained} of {tried}");
}

#[test]
fn a_plain_order_holds_nothing_while_an_edit_holds_an_offer_of_its_owners() {
    for seed in [1_006_605, 1_014_455, 1_037_150, 1_043_947, 1_054_449] {
        needs_exception(seed);
    }
}

#[test]
fn a_reduction_that_overtakes_and_shrinks_an_edit_is_not_refused() {
    needs_exception(1_011_035);
}

#[test]
fn a_take_waits_for_an_edit_that_has_come_to_hold_its_offer() {
    for seed in [2_001_396, 2_006_072, 2_007_386] {
        needs_exception(seed);
    }
}

#[test]
fn lots_that_an_edit_lets_go_are_first_for_an_order_that_has_rested_across_them() {
    for seed in [3_011_245, 3_016_675, 3_077_890] {
        needs_exception(seed);
    }
}

#[test]
fn the_audit_lets_an_order_wait_for_a_holder_though_other_offers_have_come() {
    needs_exception(3_032_667);
}

#[test]
fn an_order_that_has_waited_and_held_nothing_is_behind_one_that_has_rested_meanwhile() {
    needs_exception(5_008_961);
}

#[test]
fn lots_that_two_edits_let_go_cross_in_their_turns() {
    needs_exception(8_000_205);
}

#[test]
fn an_order_that_waits_for_a_holder_still_runs_at_one_moment() {
    for seed in [9_001_162, 9_003_131, 9_009_800, 9_010_650] {
        needs_exception(seed);
    }
}

#[test]
#[should_panic(expected = "3 races have no explanation")]
fn known_issue_an_edit_holds_behind_an_order_that_waits_for_a_holder() {
    let fails = |seed: &u64| std::panic::catch_unwind(|| needs_exception(*seed)).is_err();
    let failed = [10_044_570, 10_058_247, 10_060_967].into_iter().filter(fails).count();
    assert!(failed == 0, "{failed} races have no explanation");
}
