//! O3: replacements that are under way together.

use crate::endings::{DELAY, replacing};
use crate::script::*;
use harbourline_types::*;

/// A twentieth of a trader's base asset, in lots.
const UNIT: Lots = FUNDS / 200;

fn edit(s: &mut Script, old: ActionId, limit: Limit) -> ActionId {
    s.act(0, BASE, replacing(old, limit, Gtc))
}

fn edit_to_full_size(s: &mut Script, old: ActionId, limit: Limit) -> ActionId {
    let request = s.request(0, BASE, vec![replacing(old, limit, Gtc)]);
    s.submit(0, &Request { extras: vec![(0, Extra::FullSize)], ..request })
}

#[test]
fn an_edit_of_an_unanswered_edit_counts_what_has_filled() {
    for (links, is_full) in [1, 3].into_iter().flat_map(|links| [(links, false), (links, true)]) {
        let mut s = Script::delaying((2, 2), DELAY);
        let mut last = s.rest(0, sell(100, 20 * UNIT));
        // Of three links, the first is placed before the fill.
        for _ in 0..links {
            last = edit(&mut s, last, sell(100, 20 * UNIT));
            s.run_for(70);
        }
        let ioc = s.place(1, buy(100, 6), Ioc);
        assert_eq!(s.outcome(ioc), Ok(6));
        s.run_for(10);
        let (next, reason) = match is_full {
            true => {
                (edit_to_full_size(&mut s, last, sell(101, 20 * UNIT)), Reason::InsufficientFunds)
            }
            false => (edit(&mut s, last, sell(101, 5)), Reason::AlreadyFilled),
        };
        assert_eq!(s.outcome(next), Err(reason), "{links} links");
        s.finish();
        assert_eq!(s.holds(0, BASE).1, FUNDS - 60);
    }
}

#[test]
fn it_counts_no_fills_from_before_an_edit_to_full_size() {
    let mut s = Script::delaying((2, 2), DELAY);
    let offer = s.rest(0, sell(100, 10));
    s.rest(1, buy(100, 6));
    let full = edit_to_full_size(&mut s, offer, sell(101, 10));
    let moved = edit(&mut s, full, sell(102, 10));
    edit(&mut s, moved, sell(102, 5));
    s.finish();
    assert_eq!(s.holds(0, BASE).1, 50);
}

#[test]
fn an_edit_does_not_spend_what_was_set_aside_for_another() {
    // The fill ends before the first edit's turn, or holds it up.
    for taken_after in [20, DELAY - 12] {
        let mut s = Script::delaying((2, 2), DELAY);
        let [near, far] = [sell(1, 10 * UNIT), sell(200, 4 * UNIT)].map(|it| s.rest(0, it));
        let first = edit_to_full_size(&mut s, near, sell(2, 10 * UNIT));
        let second = edit(&mut s, far, sell(201, 10 * UNIT));
        s.run_for(taken_after);
        s.place(1, buy(1, 6 * UNIT), Ioc);
        assert!(matches!(s.answer(first), Record::Completed(it) if it.resting == 10 * UNIT));
        assert_eq!((s.outcome(second), s.closed(far)), (Err(Reason::InsufficientFunds), None));
        s.finish();
    }
}

#[test]
fn an_edit_that_ends_at_its_owners_offer_is_not_answered_as_resting() {
    let mut s = Script::new(2, 2);
    let old = s.rest(0, buy(95, 10));
    s.place(1, sell(95, 2), Ioc);
    s.rest(1, sell(100, 1));
    s.rest(0, sell(101, 5));
    let edit = s.order(0, Order { replaces: Some(old), ..Order::new(buy(103, 10), Gtc) });
    let Record::Completed(answer) = s.answer(edit) else { panic!("it has traded") };
    assert_eq!((answer.filled, answer.resting, answer.reason), (1, 0, Some(Reason::SelfTrade)));
    s.finish();
}
