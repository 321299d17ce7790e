//! A sweep of both sides of a market closes no ring of waits (D15).

use crate::endings::replacing;
use crate::priority::{BOTH_WAYS, Sides};
use crate::script::*;
use harbourline_types::*;

fn book(it: Sides) -> Script {
    let mut s = Script::new(2, 4);
    s.conditions.delay_ms = (10, 10);
    for limit in [it.bid(2, 4), it.bid(-1, 6), it.offer(3, 6)] {
        s.rest(0, limit);
    }
    s.run_for(100);
    s
}

fn sweep_both_sides(s: &mut Script, it: Sides) -> ActionId {
    s.sweep(1, &[(it.offer(2, 1), &[]), (it.bid(3, 1), &[])])
}

#[track_caller]
fn outcomes_soon<const N: usize>(s: &mut Script, ids: [ActionId; N]) -> [Result<Lots, Reason>; N] {
    let (began, outcomes) = (s.now, ids.map(|id| s.outcome(id)));
    assert!(s.now - began < 500, "only a timer ended their waits, after {} ms", s.now - began);
    s.finish();
    outcomes
}

#[test]
fn a_sweep_of_both_sides_goes_before_a_gtc_that_waits_for_its_tie() {
    for (it, tif) in BOTH_WAYS.into_iter().flat_map(|it| [(it, Ioc), (it, Gtc)]) {
        let mut s = book(it);
        let ids = [sweep_both_sides(&mut s, it), s.place(2, it.offer(-2, 6), tif)];
        assert_eq!(outcomes_soon(&mut s, ids), [Ok(2), Ok(6)], "{it:?}, {tif:?}");
    }
}

#[test]
fn so_does_a_claim_that_stands_ahead_of_that_sweep() {
    for it in BOTH_WAYS {
        let mut s = book(it);
        let ahead = s.place(3, it.bid(3, 1), Ioc);
        let ids = [ahead, sweep_both_sides(&mut s, it), s.place(2, it.offer(-2, 6), Gtc)];
        assert_eq!(outcomes_soon(&mut s, ids), [Ok(1), Ok(2), Ok(6)], "{it:?}");
    }
}

#[test]
fn a_sweep_of_both_sides_and_a_later_replacement_each_have_their_turn() {
    for (it, after) in BOTH_WAYS.into_iter().flat_map(|it| [0, 5, 15].map(|after| (it, after))) {
        let mut s = book(it);
        let old = s.rest(2, it.offer(3, 20));
        let sweep = sweep_both_sides(&mut s, it);
        s.run_for(after);
        let new = s.act(2, old.group, replacing(old, it.offer(-2, 20), Gtc));
        let outcomes = outcomes_soon(&mut s, [sweep, new]);
        let expected = if outcomes[0].is_ok() {
            [Ok(2), Ok(9)]
        } else {
            [Err(Reason::NotEnoughOffered), Ok(10)]
        };
        assert_eq!(outcomes, expected, "{it:?}, {after} ms");
    }
}

#[test]
fn a_sweep_of_both_sides_does_not_wait_for_a_match_that_its_tie_holds_up() {
    for it in BOTH_WAYS {
        let mut s = Script::new(2, 4);
        s.conditions.delay_ms = (10, 10);
        let old = s.rest(3, it.offer(9, 1));
        s.rest(0, it.offer(3, 6));
        s.run_for(3_000);
        s.place(0, it.bid(2, 4), Gtc);
        let ids = [sweep_both_sides(&mut s, it), s.place(2, it.offer(2, 4), Ioc)];
        s.run_for(2);
        // It comes to rest across the bid, of which its group has yet to hear.
        s.act(3, old.group, replacing(old, it.offer(1, 1), Gtc));
        assert!(outcomes_soon(&mut s, ids)[1].is_ok(), "{it:?}");
    }
}
