//! Keepers that break one rule of their book each, beside the same story told truly.

use crate::story::{Story, Taken, end, id, place, placing, sweep};
use harbourline_checker::entries::{Entry, Move, Placing, Scope, Serial, Ticket};
use harbourline_checker::wire::{Bytes, Reason, Side::*, Tif::*};

#[track_caller]
pub fn is_caught(verdict: String, words: &str) {
    assert!(verdict.contains(words), "{verdict:?}");
}

/// Asks 10 and 20 are at 100, in that order, and 30 is at 101. Each has 2 lots.
fn three_asks(delay_ms: u64) -> Story {
    let mut story = Story::new(delay_ms);
    [(10, 100), (20, 100), (30, 101)]
        .into_iter()
        .for_each(|(order, price)| story.ask(order, 2, price));
    story
}

fn buying(lots: u64, taken: &[Taken], check: &str) -> String {
    let mut story = three_asks(0);
    story.buy(40, lots, 101, taken);
    story.verdict(check)
}

#[test]
fn a_pick_of_a_worse_or_a_younger_offer_is_caught() {
    let verdict = |taken| buying(3, taken, "no offer is passed");
    assert_eq!(verdict(&[(10, 2, 100), (20, 1, 100)]), "");
    is_caught(verdict(&[(10, 1, 100), (20, 2, 100)]), "and passed");
    is_caught(verdict(&[(10, 2, 100), (30, 1, 101)]), "and passed");
}

#[test]
fn an_order_that_gets_too_little_or_too_much_is_caught() {
    let verdict = |lots, taken| buying(lots, taken, "no needless shortfall");
    assert_eq!(verdict(9, &[(10, 2, 100), (20, 2, 100), (30, 2, 101)]), "");
    is_caught(verdict(9, &[(10, 2, 100), (20, 2, 100)]), "came up short");
    is_caught(verdict(1, &[]), "came up short");
    is_caught(verdict(1, &[(10, 2, 100)]), "past its size");
    let fok = |lots| {
        let mut story = three_asks(0);
        story.run(placing(40, Buy, lots, 101, Fok), &[]);
        story.verdict("no needless shortfall")
    };
    assert_eq!(fok(7), "");
    is_caught(fok(6), "came up short");
}

#[test]
fn a_pick_of_lots_that_are_not_on_offer_is_caught() {
    let after = |before: fn(&mut Story), price| {
        let mut story = three_asks(0);
        before(&mut story);
        story.buy(50, 2, 101, &[(10, 2, price)]);
        story.verdict("picks are on offer")
    };
    let take_effect = |story: &mut Story, entry| {
        let ticket = story.enter(Sell, entry);
        story.make(Move::Released(ticket));
    };
    assert_eq!(after(|_| {}, 100), "");
    is_caught(after(|_| {}, 101), "not on offer");
    is_caught(after(|story| _ = story.buy(40, 1, 100, &[(10, 1, 100)]), 100), "not on offer");
    is_caught(after(|story| story.make(Move::Down(Reason::FillAborted)), 100), "is down");
    let stop = |place| {
        let scope = Scope::AllButFrom(Serial { session: 1, place });
        Entry::Stop { market: 0, owner: Bytes([1; 32]), scope }
    };
    let reduction = Entry::Reduce { market: 0, order: id(10), lots: 1 };
    for (entry, is_gone) in
        [(end(10), true), (reduction, true), (stop(11), true), (stop(10), false)]
    {
        let mut story = three_asks(0);
        take_effect(&mut story, entry);
        story.buy(50, 2, 101, &[(10, 2, 100)]);
        assert_eq!(story.verdict("picks are on offer").contains("not on offer"), is_gone);
    }
}

#[test]
fn a_pick_at_an_offers_expiry_is_caught() {
    let picked_after = |ms| {
        let mut story = Story::new(0);
        let mut ask = placing(10, Sell, 1, 100, Gtc);
        ask.expires_at = Some(story.now() + 500);
        story.run(ask, &[]);
        story.after(ms);
        story.buy(20, 1, 100, &[(10, 1, 100)]);
        story.verdict("picks are on offer")
    };
    assert_eq!(picked_after(499), "");
    is_caught(picked_after(500), "not on offer");
}

/// A fill of ask 10 fails, and its lot comes back across the bids 30 and 40.
fn crossed(uncross: impl Fn(&mut Story)) -> Story {
    let mut story = Story::new(0);
    story.ask(10, 1, 100);
    let fill = story.buy(20, 1, 100, &[(10, 1, 100)]).unwrap();
    [(30, 101), (40, 102)]
        .into_iter()
        .for_each(|it| _ = story.run(placing(it.0, Buy, 1, it.1, Gtc), &[]));
    story.after(10);
    story.make(Move::FillEnded(fill));
    uncross(&mut story);
    story
}

#[test]
fn a_cross_that_is_left_or_cleared_out_of_turn_is_caught() {
    let verdict =
        |taker, taken| crossed(|story| _ = story.bind(taker, taken)).verdict("no offer is passed");
    assert_eq!(verdict(30, &[(10, 1, 100)]), "");
    is_caught(verdict(40, &[(10, 1, 100)]), "ahead of");
    is_caught(verdict(10, &[(40, 1, 102)]), "not the newer");
    is_caught(crossed(|_| {}).verdict("no offer is passed"), "crossed");
}

#[test]
fn a_pick_that_fails_or_a_market_that_goes_down_with_no_fault_is_caught() {
    assert_eq!(three_asks(0).verdict("picks settle"), "");
    is_caught(crossed(|_| {}).verdict("picks settle"), "settled 0 of 1 lots");
    let mut story = three_asks(0);
    story.make(Move::Down(Reason::GroupUnreachable));
    is_caught(story.verdict("picks settle"), "went down");
}

/// An edit of bid 40 waits, and would take ask 10.
fn waiting_edit() -> (Story, Ticket) {
    let mut story = three_asks(50);
    story.run(placing(40, Buy, 2, 90, Gtc), &[]);
    let order = placing(41, Buy, 2, 100, Gtc);
    let ticket =
        story.enter(Buy, Entry::Replace { old: id(40), order, counts_picks: true, most_picked: 2 });
    story.make(Move::Waits { ticket, holds: true });
    (story, ticket)
}

fn editing(meanwhile: impl Fn(&mut Story)) -> Story {
    let (mut story, _) = waiting_edit();
    meanwhile(&mut story);
    story
}

#[test]
fn an_order_or_an_end_that_goes_ahead_of_a_waiting_edit_is_caught() {
    let taking = |taken: Taken| editing(|story| _ = story.buy(50, 1, 101, &[taken]));
    is_caught(taking((20, 1, 100)).verdict("no offer is passed"), "and passed");
    is_caught(taking((10, 1, 100)).verdict("turns are kept"), "from under");
    is_caught(taking((30, 1, 101)).verdict("no offer is passed"), "and passed");
    let ending = |order| {
        let story = editing(|story| {
            let ticket = story.enter(Sell, end(order));
            story.make(Move::Released(ticket));
        });
        story.verdict("turns are kept")
    };
    assert_eq!(ending(20), "");
    is_caught(ending(10), "from under");
}

#[test]
fn an_end_ahead_of_its_delay_or_its_fence_is_caught() {
    let ending = |side, meanwhile: fn(&mut Story), ms| {
        let mut story = three_asks(50);
        let ticket = story.enter(side, end(10));
        story.asks_question();
        meanwhile(&mut story);
        story.after(ms);
        story.make(Move::Released(ticket));
        story.verdict("ends wait their turn")
    };
    let answered = |story: &mut Story| {
        story.answers(Vec::new());
        story.hears();
    };
    assert_eq!(
        [ending(Buy, |_| {}, 50), ending(Sell, answered, 50), ending(Sell, |_| {}, 2000)],
        [""; 3]
    );
    is_caught(ending(Buy, |_| {}, 49), "after only 49 ms");
    is_caught(ending(Sell, answered, 49), "after only 49 ms");
    is_caught(ending(Sell, |_| {}, 1999), "before its fence");
    is_caught(ending(Sell, |story| story.hears(), 50), "before its fence");
    let kept_back = |story: &mut Story| {
        story.answers(vec![place(placing(40, Buy, 1, 100, Ioc))]);
        story.hears();
    };
    is_caught(ending(Sell, kept_back, 50), "ahead of");
}

#[test]
fn an_entry_that_waits_for_nothing_is_caught() {
    let waiting = |side, entry, commits: &[u64]| {
        let mut story = three_asks(50);
        let ticket = story.enter(side, entry);
        story.asks_question();
        story.answers(Vec::new());
        story.hears();
        commits.iter().for_each(|ms| story.after(*ms));
        story.make(Move::Released(ticket));
        story.verdict("waits have causes")
    };
    let order = || place(placing(40, Buy, 1, 90, Gtc));
    assert_eq!([waiting(Buy, order(), &[]), waiting(Sell, end(10), &[49, 2])], [""; 2]);
    is_caught(waiting(Buy, order(), &[1]), "for nothing");
    is_caught(waiting(Sell, end(10), &[51, 1]), "for nothing");
}

#[test]
fn an_edit_waits_for_the_other_quote_only_while_it_meets_its_owners_offer() {
    // The edit crosses only ask 10, and its own delay is 50 ms.
    let waiting = |(old, tif), is_ended: bool, ms| {
        let mut story = Story::new(50);
        story.ask(10, 1, 100);
        story.run(placing(old, Buy, 1, 90, Gtc), &[]);
        let order = placing(old + 1, Buy, 1, 100, tif);
        let edit = Entry::Replace { old: id(old), order, counts_picks: true, most_picked: 1 };
        let ticket = story.enter(Buy, edit);
        story.make(Move::Waits { ticket, holds: false });
        let cancel = is_ended.then(|| story.enter(Sell, end(10)));
        story.asks_question();
        story.answers(Vec::new());
        story.hears();
        story.after(51);
        cancel.into_iter().for_each(|it| story.make(Move::Released(it)));
        (51..ms).step_by(10).for_each(|_| story.after(10));
        story.make(Move::Released(ticket));
        story.verdict("waits have causes")
    };
    let (own, strangers) = ((11, Gtc), (21, PostOnly));
    assert_eq!(
        [waiting(own, false, 251), waiting(own, true, 61), waiting(strangers, false, 51)],
        [""; 3]
    );
    is_caught(waiting(own, false, 261), "for nothing");
    is_caught(waiting(own, true, 71), "for nothing");
    is_caught(waiting(strangers, false, 61), "for nothing");
}

#[test]
fn a_wait_for_an_entry_that_is_behind_or_beside_it_is_caught() {
    // The ioc wants asks at 100. The other entry comes before or after it, and is still there when it runs.
    let waiting = |(side, other): (_, Entry), is_ahead: bool, commits| {
        let mut story = three_asks(50);
        let first = is_ahead.then(|| story.enter(side, other.clone()));
        story.after(2_000 * u64::from(side == Sell && other != end(20)));
        let ticket = story.enter(Buy, place(placing(50, Buy, 1, 100, Ioc)));
        first.unwrap_or_else(|| story.enter(side, other));
        (0..commits).for_each(|_| story.after(1));
        story.make(Move::Released(ticket));
        story.verdict("waits have causes")
    };
    let bid = |price| (Buy, place(placing(60, Buy, 1, price, Gtc)));
    assert_eq!([waiting(bid(100), true, 3), waiting((Sell, end(10)), true, 3)], [""; 2]);
    is_caught(waiting(bid(100), false, 3), "for nothing");
    is_caught(waiting(bid(99), true, 3), "for nothing");
    is_caught(waiting((Sell, end(30)), true, 3), "for nothing");
    // That end has yet to join the line, so it does not even put off a scan.
    is_caught(waiting((Sell, end(20)), true, 1), "for nothing");
}

#[test]
fn an_edit_that_is_kept_from_taking_with_no_order_for_its_old_offer_is_caught() {
    let beside_a_sale = |price| {
        let (mut story, ticket) = waiting_edit();
        story.enter(Sell, place(placing(50, Sell, 1, price, Ioc)));
        story.after(50);
        [Move::Waits { ticket, holds: false }, Move::Barred(ticket), Move::Released(ticket)]
            .into_iter()
            .for_each(|made| story.make(made));
        story.verdict("contended is true")
    };
    assert_eq!(beside_a_sale(90), "");
    is_caught(beside_a_sale(91), "for nothing");
}

/// A sweep that is as old as 5 has picked all of the asks at 100.
fn tied() -> Story {
    let mut story = three_asks(0);
    let ticket = story.enter(Sell, sweep(40, 4, 100, 5));
    story.tie(ticket, &[(10, 2, 100), (20, 2, 100)]);
    story
}

#[test]
fn an_order_that_does_not_wait_for_a_sweeps_lots_is_caught() {
    let buying = |after_ms, price, taken| {
        let mut story = tied();
        story.after(after_ms);
        story.buy(50, 1, price, taken);
        story.verdict("sweeps hide nothing")
    };
    assert_eq!([buying(2250, 101, &[]), buying(1, 99, &[])], [""; 2]);
    is_caught(buying(2250, 101, &[(30, 1, 101)]), "went past the tied");
    is_caught(buying(2249, 101, &[]), "did not wait");
}

#[test]
fn a_sweep_that_waits_behind_an_older_one_or_too_long_is_caught() {
    let waiting = |escrowed_at, commits: &[u64], check| {
        let mut story = tied();
        let ticket = story.enter(Sell, sweep(50, 1, 100, escrowed_at));
        commits.iter().for_each(|ms| story.after(*ms));
        story.make(Move::Released(ticket));
        story.verdict(check)
    };
    assert_eq!([waiting(4, &[10], "no deadlock"), waiting(6, &[], "no deadlock")], [""; 2]);
    is_caught(waiting(6, &[10], "no deadlock"), "no younger sweep");
    assert_eq!(waiting(4, &[1001], "waits have causes"), "");
    is_caught(waiting(4, &[1001, 1], "waits have causes"), "past its time");
}

#[test]
fn an_order_that_trades_or_rests_past_tied_lots_is_caught_and_so_is_a_sweep_that_does() {
    let past_a_tie = |then: fn(&mut Story), check| {
        let mut story = three_asks(0);
        let ticket = story.enter(Sell, sweep(40, 2, 100, 5));
        story.tie(ticket, &[(10, 2, 100)]);
        story.after(2250);
        then(&mut story);
        story.verdict(check)
    };
    fn sweeping(story: &mut Story, taken: &[Taken]) {
        let ticket = story.enter(Sell, sweep(50, taken.iter().map(|it| it.1).sum(), 101, 6));
        story.tie(ticket, taken);
    }
    let hiding = |then| past_a_tie(then, "sweeps hide nothing");
    is_caught(hiding(|story| sweeping(story, &[(20, 2, 100)])), "went past");
    is_caught(hiding(|story| sweeping(story, &[(20, 2, 100), (30, 1, 101)])), "went past");
    is_caught(hiding(|story| _ = story.buy(50, 1, 100, &[(20, 1, 100)])), "went past");
    let rests = |story: &mut Story| {
        story.run(placing(50, Buy, 1, 100, Gtc), &[]);
        story.run(placing(60, Sell, 1, 100, Ioc), &[(50, 1, 100)]);
    };
    is_caught(past_a_tie(rests, "picks are on offer"), "not on offer");
}

#[test]
fn an_order_that_waits_for_an_edit_though_it_crosses_nothing_is_caught() {
    let waiting = |price| {
        let story = editing(|story| {
            let ticket = story.enter(Buy, place(placing(50, Buy, 1, price, Gtc)));
            story.make(Move::Waits { ticket, holds: true });
            (0..2).for_each(|_| story.after(10));
            story.make(Move::Released(ticket));
        });
        story.verdict("waits have causes")
    };
    assert_eq!(waiting(100), "");
    is_caught(waiting(99), "for nothing");
}

#[test]
fn an_order_that_takes_an_offer_whose_end_had_joined_the_line_is_caught() {
    let sold_after = |ms| {
        let mut story = Story::new(50);
        story.run(placing(10, Buy, 1, 100, Gtc), &[]);
        story.enter(Buy, end(10));
        story.after(ms);
        story.run(placing(20, Sell, 1, 100, Ioc), &[(10, 1, 100)]);
        story.verdict("turns are kept")
    };
    assert_eq!(sold_after(49), "");
    is_caught(sold_after(50), "from under");
}

#[test]
fn orders_of_an_outage_that_cross_out_of_the_order_of_their_dates_are_caught() {
    let healed = |taker, taken| {
        let mut story = Story::new(0);
        story.make(Move::Down(Reason::GroupUnreachable));
        for (order, side, price, date) in [
            (10, Sell, 100, 2),
            (20, Buy, 101, 1),
            (30, Buy, 102, 3),
            (40, Buy, 103, 4),
            (50, Sell, 100, 2),
        ] {
            story.run(Placing { date, ..placing(order, side, 1, price, Gtc) }, &[]);
        }
        story.make(Move::Up);
        story.bind(10, &[(20, 1, 101)]);
        story.bind(taker, taken);
        story.verdict("no offer is passed")
    };
    assert_eq!(healed(30, &[(50, 1, 100)]), "");
    is_caught(healed(40, &[(50, 1, 100)]), "ahead of");
    is_caught(healed(50, &[(40, 1, 103)]), "not the newer");
}

#[test]
fn an_order_of_an_outage_that_goes_ahead_of_one_that_it_followed_is_caught() {
    // Bid 20's fill fails. Bid 30 then rests, with a date from before bid 20 reached the book.
    let healed = |price, taker| {
        let mut story = Story::new(0);
        story.ask(10, 1, 100);
        story.after(10);
        let date = story.now() - 5;
        let fill = story.run(placing(20, Buy, 1, 102, Gtc), &[(10, 1, 100)]).unwrap();
        story.make(Move::Down(Reason::GroupUnreachable));
        story.make(Move::FillEnded(fill));
        story.run(Placing { date, ..placing(30, Buy, 1, price, Gtc) }, &[]);
        story.make(Move::Up);
        story.bind(taker, &[(10, 1, 100)]);
        story.verdict("no offer is passed")
    };
    for price in [101, 103] {
        assert_eq!(healed(price, 20), "");
        is_caught(healed(price, 30), "ahead of");
    }
}

#[test]
fn an_earlier_cross_of_two_other_orders_is_not_passed() {
    let healed = |first: (u8, Taken)| {
        let mut story = Story::new(0);
        story.make(Move::Down(Reason::GroupUnreachable));
        let orders = [(10, Buy, 100), (20, Sell, 100), (30, Buy, 90), (40, Sell, 90)];
        for (order, side, price) in orders {
            story.run(Placing { date: order.into(), ..placing(order, side, 1, price, Gtc) }, &[]);
        }
        story.make(Move::Up);
        story.bind(first.0, &[first.1]);
        (first.0 == 20).then(|| story.bind(40, &[(30, 1, 90)]));
        story.verdict("no offer is passed")
    };
    assert_eq!(healed((20, (10, 1, 100))), "");
    is_caught(healed((40, (10, 1, 100))), "ahead of");
    is_caught(healed((40, (30, 1, 90))), "ahead of");
}

#[test]
fn an_order_that_goes_past_its_owners_offer_or_ends_it_is_caught() {
    let verdict = |own: &[Taken], next: Taken, check| {
        let mut story = three_asks(0);
        story.run(placing(21, Buy, 3, 101, Gtc), own);
        story.buy(50, 1, 101, &[next]);
        story.verdict(check)
    };
    for check in ["no offer is passed", "no needless shortfall"] {
        assert_eq!(verdict(&[(10, 2, 100)], (20, 1, 100), check), "");
    }
    is_caught(
        verdict(&[(10, 2, 100), (30, 1, 101)], (20, 1, 100), "no offer is passed"),
        "and passed",
    );
    is_caught(verdict(&[(10, 2, 100)], (30, 1, 101), "no offer is passed"), "and passed");
}

#[test]
fn a_post_only_edit_that_would_take_leaves_its_old_offer() {
    let verdict = |price, taken: Taken| {
        let mut story = three_asks(0);
        story.run(placing(40, Buy, 1, 90, Gtc), &[]);
        let order = placing(41, Buy, 1, price, PostOnly);
        let edit = Entry::Replace { old: id(40), order, counts_picks: true, most_picked: 1 };
        let ticket = story.enter(Buy, edit);
        story.make(Move::Released(ticket));
        story.run(placing(50, Sell, 1, 90, Ioc), &[taken]);
        story.verdict("picks are on offer")
    };
    assert_eq!([verdict(100, (40, 1, 90)), verdict(99, (41, 1, 99))], [""; 2]);
    is_caught(verdict(100, (41, 1, 100)), "not on offer");
    is_caught(verdict(99, (40, 1, 90)), "not on offer");
}

#[test]
fn a_wait_for_a_sweep_ends_half_way_from_the_deadline_to_the_appeal() {
    let waiting = |ms, check| {
        let mut story = Story::new(0);
        story.set_deadline(1800);
        story.ask(10, 1, 100);
        let tie = story.enter(Sell, sweep(20, 1, 100, 0));
        story.tie(tie, &[(10, 1, 100)]);
        let ticket = story.enter(Buy, place(placing(30, Buy, 1, 100, Ioc)));
        story.make(Move::Waits { ticket, holds: true });
        story.after(2100);
        for _ in (2100..ms).step_by(50) {
            story.after(50);
        }
        story.make(Move::Released(ticket));
        story.verdict(check)
    };
    assert_eq!(waiting(2150, "waits have causes"), "");
    assert_eq!(waiting(2150, "sweeps hide nothing"), "");
    is_caught(waiting(2250, "waits have causes"), "for nothing");
    is_caught(waiting(2100, "sweeps hide nothing"), "did not wait");
}

#[test]
fn an_edit_is_not_in_the_book_if_that_was_down_with_picks_of_its_old_offer_open() {
    let verdict = |has_picks: bool, taken: Taken, check| {
        let mut story = three_asks(0);
        has_picks.then(|| story.buy(40, 1, 100, &[(10, 1, 100)]));
        story.make(Move::Down(Reason::GroupUnreachable));
        let order = placing(11, Sell, 2, 99, Gtc);
        let edit = Entry::Replace { old: id(10), order, counts_picks: true, most_picked: 2 };
        let ticket = story.enter(Sell, edit);
        story.make(Move::Released(ticket));
        story.make(Move::Up);
        story.buy(50, 1, 100, &[taken]);
        story.verdict(check)
    };
    assert_eq!(verdict(true, (20, 1, 100), "no offer is passed"), "");
    is_caught(verdict(false, (20, 1, 100), "no offer is passed"), "and passed");
    is_caught(verdict(true, (11, 1, 99), "picks are on offer"), "not on offer");
}
