//! How many commits a trader waits for, and how many messages that takes. A change that is worth its
//! cost raises a figure here.

use crate::harness::Conditions;
use crate::script::*;
use harbourline_types::*;

/// The commits of both groups up to the answer, the messages between them, and the time taken. An
/// input travels for 5 ms, and a group commits within 1 ms.
fn cost(delay: Millis, action: impl Fn(ActionId) -> Action) -> (usize, u64, Millis) {
    let mut s = Script::delaying((2, 2), delay);
    s.conditions = Conditions::CALM;
    s.rest(0, sell(200, 1));
    let offer = s.rest(0, sell(201, 5));
    s.rest(1, buy(100, 5));
    s.rest(0, buy(50, 1));
    s.run_for(1_000);
    let commits = |s: &Script| s.groups.iter().map(|it| it.applied.len()).sum::<usize>();
    let before = (commits(&s), s.messages, s.now);
    let id = s.act(0, BASE, action(offer));
    s.answer(id);
    (commits(&s) - before.0, s.messages - before.1, s.now - before.2)
}

#[test]
fn a_cancel_a_requote_and_a_taker_cost_no_more_than_they_did() {
    let place = |limit, tif, replaces| Action::Place(Order { replaces, ..Order::new(limit, tif) });
    let costs = [0, 50].map(|delay| {
        [
            cost(delay, |order| Action::Cancel { order }),
            cost(delay, |old| place(sell(202, 5), PostOnly, Some(old))),
            cost(delay, |_| place(sell(100, 1), Ioc, None)),
            cost(delay, |old| place(sell(100, 1), Ioc, Some(old))),
            cost(delay, |_| place(sell(50, 6), Ioc, None)),
        ]
    });
    // The last two are a replacement that crosses, and an ioc that meets an own offer.
    assert_eq!(costs[0], [(3, 2, 15), (3, 2, 15), (3, 5, 15), (5, 7, 25), (3, 5, 15)]);
    assert_eq!(costs[1], [(4, 2, 55), (4, 2, 55), (3, 5, 15), (6, 7, 65), (3, 5, 15)]);
}
