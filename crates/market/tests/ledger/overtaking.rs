//! Races of several orders and replacements, in which none may go before an earlier one (D4, D12).

use crate::harness::{Conditions, Player};
use crate::priority::{BOTH_WAYS, Sides, prices_paid, quiet};
use crate::script::*;
use harbourline_trace::generate::Generator;
use harbourline_types::*;

fn replace(s: &mut Script, trader: u64, old: ActionId, limit: Limit) -> ActionId {
    s.order(trader, Order { replaces: Some(old), ..Order::new(limit, Gtc) })
}

/// Whether an ioc that is sent `after` a gtc passes it, if the bid that could fill the gtc has just
/// been cancelled.
fn passes_a_gtc(it: Sides, after: Millis) -> bool {
    let mut s = Script::new(2, 4);
    s.rest(0, it.offer(50, 10));
    let bid = s.rest(1, it.bid(0, 100));
    s.cancel(1, bid);
    s.run_for(15);
    let gtc = s.enter(2, Order::new(it.offer(0, 10), Gtc));
    s.run_for(after);
    let ioc = s.place(3, it.bid(60, 1), Ioc);
    s.finish();
    assert_eq!(s.outcome(gtc), Ok(0));
    prices_paid(&s, ioc) != [it.price(0)]
}

#[test]
fn no_ioc_goes_far_past_a_gtc_that_the_book_seemed_able_to_fill() {
    for it in BOTH_WAYS {
        let passes = (0..16).find(|after| passes_a_gtc(it, *after));
        assert_eq!(passes, None, "{it:?}");
    }
}

/// Each group is sent an ioc and then a large gtc, which takes one lot on arrival. So each ioc would wait
/// for a gtc that stands behind the other ioc. Gives how many of the two pay the far price.
fn pass_in_a_ring(replaces: bool, delay: Millis) -> usize {
    let mut s = Script::delaying((2, 4), delay);
    let old = BOTH_WAYS.map(|it| {
        s.rest(0, it.offer(50, 10));
        s.rest(1, it.offer(1, 1));
        replaces.then(|| s.rest(2, it.offer(5, 100)))
    });
    let iocs = BOTH_WAYS.map(|it| (it, s.place(3, it.bid(60, 2), Ioc)));
    for (it, replaces) in BOTH_WAYS.into_iter().zip(old) {
        s.order(2, Order { replaces, ..Order::new(it.offer(-1, 100), Gtc) });
    }
    s.finish();
    iocs.iter().filter(|(it, ioc)| prices_paid(&s, *ioc).contains(&it.price(50))).count()
}

/// In any one order of the four, an ioc comes before both gtcs.
#[test]
fn of_two_iocs_in_a_ring_only_one_goes_before_the_gtc_that_it_waits_for() {
    assert_eq!([0, FENCED].map(|delay| pass_in_a_ring(false, delay)), [1; 2]);
}

#[test]
fn no_ioc_passes_an_older_gtc_among_orders_of_both_sides() {
    for it in BOTH_WAYS {
        let mut s = Script::new(2, 6);
        s.rest(0, it.bid(-50, 10));
        s.rest(0, it.offer(50, 10));
        s.rest(1, it.bid(-1, 1));
        s.rest(1, it.offer(1, 1));
        let orders = [
            (2, it.offer(-1, 10), Gtc),
            (3, it.bid(60, 2), Ioc),
            (4, it.bid(1, 1_000), Gtc),
            (5, it.offer(-60, 1), Ioc),
            (2, it.offer(-1, 10), Gtc),
        ];
        let [.., ioc, _] = orders.map(|(by, limit, tif)| {
            s.run_for(1);
            s.enter(by, Order::new(limit, tif))
        });
        s.finish();
        assert_eq!(prices_paid(&s, ioc), [it.price(1)], "{it:?}");
    }
}

/// Each of those might have come to rest across the book, but only behind the ioc.
#[test]
fn later_orders_that_expire_in_line_do_not_hold_up_its_first_claim() {
    for it in BOTH_WAYS {
        let mut s = quiet(2, 4);
        s.flood(0, Order::new(it.offer(0, 1), Gtc), 3_100);
        s.conditions.delay_ms = (200, 200);
        s.place(1, it.bid(0, 3_000), Ioc);
        let ioc = s.place(2, it.bid(0, 1), Ioc);
        for _ in 0..40 {
            let expires_at = Some(s.now + 250);
            s.order(3, Order { expires_at, ..Order::new(it.bid(0, 1), Gtc) });
            s.run_for(100);
        }
        assert_eq!(s.outcome(ioc), Ok(1), "{it:?}");
        s.finish();
    }
}

/// Each gtc waits for the one before it, which is on the other side. So each would add a trip.
#[test]
fn a_chain_of_arriving_orders_gets_no_other_claim_refused() {
    for it in BOTH_WAYS {
        let mut s = quiet(2, 4);
        s.rest(0, it.offer(50, 10));
        s.rest(0, it.offer(1, 1));
        s.rest(0, it.bid(-1, 1));
        s.conditions.delay_ms = (200, 200);
        for _ in 0..12 {
            for (by, limit) in [(1, it.offer(-1, 5)), (2, it.bid(1, 5))] {
                s.place(by, limit, Gtc);
                s.run_for(2);
            }
        }
        let ioc = s.place(3, it.bid(60, 1), Ioc);
        assert_eq!(s.outcome(ioc), Ok(1), "{it:?}");
        s.finish();
    }
}

/// Each old offer's fence comes back behind the other side's ioc.
#[test]
fn no_ioc_passes_one_of_two_replacements_that_wait_for_each_other() {
    assert_eq!(pass_in_a_ring(true, FENCED), 0, "an ioc fell between an offer and its replacement");
}

/// Two keys make such a ring on purpose, just after another's ioc has been opened.
#[test]
fn no_ring_lets_a_later_replacement_go_before_an_order() {
    for (it, after) in BOTH_WAYS.into_iter().flat_map(|it| (0..6).map(move |after| (it, after))) {
        let mut s = Script::new(2, 5);
        let old = [it.offer(5, 100), it.bid(-5, 100)].map(|limit| s.rest(2, limit));
        for limit in [it.offer(50, 10), it.offer(1, 1), it.bid(-1, 1), it.bid(-50, 10)] {
            s.rest(0, limit);
        }
        let victim = s.place(3, it.bid(60, 200), Ioc);
        s.place(4, it.offer(-60, 2), Ioc);
        replace(&mut s, 2, old[0], it.offer(-1, 100));
        s.run_for(after);
        replace(&mut s, 2, old[1], it.bid(1, 100));
        s.finish();
        assert!(prices_paid(&s, victim).contains(&it.price(1)), "{it:?}, {after} ms");
    }
}

/// An ioc waits for a gtc that takes on arrival. A later order of the ioc's side comes to rest
/// meanwhile, across an offer that its group has yet to hear of.
fn wait_beside_a_match(replacements: u8, trip: Millis, delay: Millis) {
    let mut s = Script::delaying((2, 6), delay);
    s.rest(0, sell(150, 10));
    s.rest(1, buy(95, 1));
    let replaces = (replacements > 0).then(|| s.rest(5, buy(90, 1)));
    let old = (replacements > 1).then(|| s.rest(2, sell(140, 10)));
    s.conditions.delay_ms = (trip, trip);
    let offer = s.place(3, sell(100, 1), Gtc);
    s.order(2, Order { replaces: old, ..Order::new(sell(95, 10), Gtc) });
    s.run_for(1);
    let ioc = s.place(4, buy(160, 10), Ioc);
    s.run_for(1);
    let later = s.order(5, Order { replaces, ..Order::new(buy(100, 1), Gtc) });
    s.finish();
    let is_matched = |it: &Trade| (it.claimant.order, it.offer.order) == (offer, later);
    assert!(!s.settled(BASE).iter().any(is_matched), "a later order had the offer");
    assert!(prices_paid(&s, ioc).contains(&100));
}

#[test]
fn no_match_goes_before_a_claim_that_waits() {
    for (trip, delay) in [(5, 0), (600, 0), (5, FENCED), (600, FENCED)] {
        wait_beside_a_match(0, trip, delay);
        wait_beside_a_match(1, trip, delay);
    }
}

/// The ioc waits for the new ask, and that for the match. A new bid would claim behind the ioc (M9).
#[test]
fn no_replacement_is_matched_before_a_claim_that_its_fence_follows() {
    [50, FENCED].into_iter().for_each(|delay| wait_beside_a_match(2, 600, delay));
}

#[test]
fn a_later_order_with_a_better_price_passes_no_ioc() {
    for (it, replaces) in BOTH_WAYS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut s = Script::new(2, 4);
        let old = replaces.then(|| s.rest(3, it.bid(-9, 1)));
        s.enter(0, Order::new(it.offer(0, 2), Gtc));
        let [_, ioc, _] = [(1, 0, Gtc), (2, 0, Ioc), (3, 1, Gtc)].map(|(by, away, tif)| {
            s.run_for(1);
            s.order(
                by,
                Order { replaces: old.filter(|_| by == 3), ..Order::new(it.bid(away, 1), tif) },
            )
        });
        assert_eq!(s.outcome(ioc), Ok(1), "{it:?}");
        s.finish();
        assert_eq!((s.trades, s.holds(3, s.payer(&it.offer(0, 1))).0), (2, 0), "{it:?}");
    }
}

/// The ioc holds up the end that the place waits for, and the replacement's claim is behind that place.
#[test]
fn no_ioc_passes_a_replacement_whose_claim_stands_behind_a_kept_place() {
    for (it, after) in BOTH_WAYS.into_iter().flat_map(|it| (0..70).map(move |after| (it, after))) {
        let mut s = Script::delaying((2, 5), 50);
        s.conditions.repeats = 0.0;
        s.rest(0, it.offer(50, 10));
        let [near, far] = [(2, 0), (4, 55)].map(|(by, away)| s.rest(by, it.offer(away, 100)));
        replace(&mut s, 2, near, it.offer(-1, 100));
        // It comes to cross during its delay, so only the later replacement has a place.
        s.rest(1, it.bid(-1, 2));
        replace(&mut s, 4, far, it.offer(-1, 100));
        s.run_for(after);
        let (began, ioc) = (s.now, s.place(3, it.bid(60, 1), Ioc));
        assert!(s.outcome(ioc) == Ok(1) && s.now - began < 150, "{it:?}, {after} ms");
        s.finish();
        let paid = prices_paid(&s, ioc);
        assert!(paid == [it.price(0)] || paid == [it.price(-1)], "{paid:?}: {it:?}, {after} ms");
    }
}

#[test]
fn no_sweep_of_several_groups_goes_before_a_claim_that_waits_for_ties() {
    let mut s = Script::with(4, 4, Conditions { delay_ms: (200, 200), ..Conditions::CALM }, 1);
    let [tied, _] = [100, 101].map(|price| s.rest(0, on(2, sell(price, 1))));
    s.rest(0, on(4, sell(100, 1)));
    for wait in [1_000, 0] {
        s.sweep(1, &[(on(2, buy(100, 1)), &[tied]), (on(4, buy(1, 1)), &[])]);
        s.run_for(wait);
    }
    let waiter = s.place(2, on(2, buy(101, 2)), Ioc);
    s.sweep(3, &[(on(2, buy(101, 1)), &[]), (on(4, buy(100, 1)), &[])]);
    assert_eq!(s.outcome(waiter), Ok(2), "a later sweep had the offer");
}

/// Both markets' asks are in the base group. A large ioc holds up each line, and the second for longer.
#[test]
fn a_sweep_that_has_waited_in_one_line_passes_no_older_order_in_another() {
    let mut s = quiet(3, 3);
    for (market, offers) in [(0, 2_001), (1, 5_000)] {
        s.flood(0, Order::new(on(market, sell(100, 1)), Gtc), offers);
    }
    let large = [(0, 2_000), (1, 5_000)].map(|(at, lots)| s.place(1, on(at, buy(100, lots)), Ioc));
    s.run_for(3);
    let sweep = s.sweep(2, &[(on(0, buy(100, 1)), &[]), (on(1, buy(100, 1)), &[])]);
    assert_eq!(large.map(|ioc| s.outcome(ioc)), [Ok(2_000), Ok(5_000)]);
    assert_eq!(s.outcome(sweep), Err(Reason::NotEnoughOffered));
    s.finish();
}

#[test]
fn no_claim_goes_before_a_sweep_that_waits_in_another_line() {
    let mut s = quiet(3, 4);
    s.flood(0, Order::new(sell(100, 1), Gtc), 3_001);
    s.rest(0, on(1, sell(100, 1)));
    s.place(1, buy(100, 3_000), Ioc);
    s.sweep(2, &[(buy(100, 1), &[]), (on(1, buy(100, 1)), &[])]);
    s.run_for(15);
    let later = s.place(3, on(1, buy(100, 1)), Ioc);
    assert_eq!(s.outcome(later), Ok(0), "a later ioc had the offer");
}

#[test]
fn two_keys_that_trade_thousands_of_small_offers_hold_up_nobody() {
    let mut s = quiet(2, 4);
    s.rest(3, sell(101, 10));
    s.flood(0, Order::new(sell(100, 1), Gtc), 9_000);
    s.conditions.delay_ms = (200, 200);
    let [_, other] = [(1, buy(100, 9_000)), (2, buy(101, 1))].map(|(by, it)| s.place(by, it, Ioc));
    assert_eq!(s.outcome(other), Ok(1), "others were refused");
}

/// One market has 24,000 actions a second, and a round trip takes 800 ms.
#[test]
fn a_busy_market_on_slow_links_refuses_no_line() {
    let slow = Conditions { commit_ms: 200, delay_ms: (50, 250), seats: 4, ..Conditions::CALM };
    for seed in 4..20 {
        let spec = format!("edits=0,assets=2,rate=24000,seconds=6,seed={seed}").parse().unwrap();
        let generator = Generator::new(&spec).unwrap();
        let mut player = Player::new(generator.setup(), Conditions { history: false, ..slow }, 1);
        generator.for_each(|line| _ = player.play(&line));
        player.net.run_for(5_000);
        let refusals = player.net.answers.values().filter(|(_, answer)| {
            matches!(answer, Record::Refused { reason: Reason::Contended, .. })
        });
        assert!(refusals.count() < 100, "a line was refused with no fault");
    }
}

#[test]
fn nor_does_one_in_a_market_with_no_delay() {
    assert_eq!(pass_in_a_ring(true, 0), 0, "an ioc fell between an offer and its replacement");
}

#[test]
fn no_replacement_goes_before_an_ioc_on_slow_links_with_no_delay() {
    wait_beside_a_match(2, 600, 0);
}

/// The audit replays every pick.
#[test]
fn no_order_passes_another_in_a_busy_market_between_sites() {
    for_each_seed("1..2", |seed| {
        let spec = format!("assets=12,rate=8000,seconds=5,seed={seed}").parse().unwrap();
        let generator = Generator::new(&spec).unwrap();
        let sites =
            Conditions { commit_ms: 40, delay_ms: (180, 220), seats: 4, ..Conditions::CALM };
        let mut player = Player::new(generator.setup(), sites, 1);
        generator.for_each(|line| _ = player.play(&line));
        player.net.finish();
        assert!(player.net.trades > 5_000);
    });
}
