//! More load than a network of slow peers can hold.

use crate::{
    MILLISECOND, Rng, SECOND, check,
    plan::{ALWAYS, Act, CLIENTS, Call, Conditions, Plan, order},
    world::{Sent, World},
};
use harbourline_client::Outcome;
use harbourline_types::{
    Action, GroupId, Limit, MarketId, Micros, PeerId, Side, TimeInForce, remembering_signatures,
};
use rand::{Rng as _, SeedableRng};
use rayon::prelude::*;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

const GROUPS: u16 = 2;
/// What carries 700 actions a second, and what did in format 6, whose records were smaller.
const BYTES_A_SECOND: u64 = 1_400_000;
const FORMAT_6_BYTES_A_SECOND: u64 = 1_000_000;
const SURGE: Range<Micros> = 3 * SECOND..9 * SECOND;
/// Actions go on for this long after the time that the network is given to recover.
const WATCHED: Micros = 2 * SECOND;
/// In actions a second.
const CALM_RATE: u64 = 100;
/// The peers carry all of the first, and do their most at the second, which is about 700.
const CARRIED_RATE: u64 = 600;
const BEST_RATE: u64 = 1_000;

/// Of every ten actions two take, seven quote, and one cancels a quote of a second before.
fn plan(rate: u64, ends: Micros) -> Plan {
    let conditions =
        Conditions { latency: 1_000, jitter: 500, sync_time: 500, checkpoint_bytes: 16 << 20 };
    let (mut plan, mut rng) = (Plan::idle(0, GROUPS, conditions), Rng::seed_from_u64(0));
    let limit = |side, price, lots| Limit { market: MarketId(0), side, price, lots };
    let (mut at, mut quotes) = (SECOND / 4, VecDeque::<(Micros, _, _)>::new());
    for turn in 0.. {
        let (owner, action) = match turn % 10 {
            _ if turn == 0 => (0, order(limit(Side::Sell, 2, 100_000), TimeInForce::Gtc)),
            1 | 6 => (1, order(limit(Side::Buy, 2, 1), TimeInForce::Ioc)),
            2 if let Some((_, owner, order)) = quotes.pop_front_if(|(t, ..)| *t + SECOND < at) => {
                (owner, Action::Cancel { order })
            }
            3 | 8 => (rng.random_range(2..8), order(limit(Side::Buy, 1, 1), TimeInForce::Gtc)),
            _ => (rng.random_range(2..8), order(limit(Side::Sell, 3, 1), TimeInForce::Gtc)),
        };
        let mut act = Act::new(&plan, at, (owner, None), action, GroupId(0));
        act.broker = PeerId(rng.random_range(0..4 * GROUPS));
        act.client = act.broker.index() % CLIENTS;
        quotes.extend(matches!(turn % 20, 3 | 14).then_some((at, owner, act.id)));
        plan.calls.push((at, Call::Act(act)));
        at = at.max(SECOND) + SECOND / if SURGE.contains(&at) { rate } else { CALM_RATE };
        if at >= ends {
            break;
        }
    }
    plan.healed_at = ends;
    // Inputs may wait longer for a block than one faulty member could make them.
    plan.disturb_all(ALWAYS);
    plan
}

fn is_taker(sent: &Sent) -> bool {
    matches!(&sent.act.action, Action::Place(order) if order.tif == TimeInForce::Ioc)
}

fn is_cancel(sent: &Sent) -> bool {
    matches!(sent.act.action, Action::Cancel { .. })
}

/// When it was answered, with its fill if it is a taker.
fn done_at(sent: &Sent) -> Option<Micros> {
    let (at, Outcome::Answered(answer)) = sent.ended.as_ref()? else { return None };
    (!is_taker(sent) || !answer.fills.is_empty()).then_some(*at)
}

#[derive(Debug)]
struct Figures {
    /// In the surge, after its first 2 s.
    done: usize,
    filled: usize,
    /// Of those sent then. An aborted taker is not refused, but it counts here.
    undone: usize,
    refused_cancels: usize,
    refusal_p99_ms: u64,
    /// Over the whole run. A refusal counts once it is certain.
    cancel_p99_ms: u64,
    longest_refusal_ms: u64,
    /// Once it should have recovered.
    undone_after: usize,
    longest_after_ms: u64,
}

fn run(rate: u64, recovery: Micros) -> Figures {
    run_at(BYTES_A_SECOND, rate, recovery)
}

fn run_at(speed: u64, rate: u64, recovery: Micros) -> Figures {
    let ends = SURGE.end + recovery + WATCHED;
    let plan = plan(rate, ends);
    let mut world = World::new(&plan, false).unwrap();
    world.limit_processors(speed);
    let mut told = BTreeMap::new();
    let counts = remembering_signatures(|| {
        while world.now < ends {
            world.run_until(world.now + 50 * MILLISECOND)?;
            for sent in world.sent.iter().filter(|sent| sent.was_turned_away()) {
                told.entry(sent.id).or_insert(world.now);
            }
        }
        check::settle(&mut world)?;
        check::safety(&world, true)
    })
    .unwrap();
    assert_eq!(counts[check::LONG_LOCKS], 0);
    let steady = SURGE.start + 2 * SECOND..SURGE.end;
    let done =
        || world.sent.iter().filter(|sent| done_at(sent).is_some_and(|at| steady.contains(&at)));
    let during = || world.sent.iter().filter(|sent| steady.contains(&sent.at));
    let after = || world.sent.iter().filter(|sent| sent.at >= SURGE.end + recovery);
    let told = during().filter_map(|sent| Some(told.get(&sent.id)? - sent.at));
    let mut told: Vec<_> = told.collect();
    told.sort_unstable();
    let waits = after().filter_map(|sent| Some(done_at(sent)? - sent.at));
    let took = |sent: &Sent| (sent.ended.as_ref().unwrap().0 - sent.at) / MILLISECOND;
    let mut cancels = Vec::from_iter(world.sent.iter().filter(|it| is_cancel(it)).map(took));
    cancels.sort_unstable();
    let refusals = world.sent.iter().filter(|sent| sent.was_turned_away()).map(took);
    Figures {
        cancel_p99_ms: cancels[cancels.len() * 99 / 100],
        longest_refusal_ms: refusals.max().unwrap_or(0),
        done: done().count(),
        filled: done().filter(|sent| is_taker(sent)).count(),
        undone: during().filter(|sent| done_at(sent).is_none()).count(),
        refused_cancels: during().filter(|sent| is_cancel(sent) && sent.was_turned_away()).count(),
        refusal_p99_ms: told.get(told.len() * 99 / 100).unwrap_or(&0) / MILLISECOND,
        undone_after: after().filter(|sent| done_at(sent).is_none()).count(),
        longest_after_ms: waits.max().unwrap() / MILLISECOND,
    }
}

#[test]
fn a_surge_holds_no_lock_for_long_and_is_over_within_ten_seconds() {
    assert_over_within_ten_seconds(BYTES_A_SECOND);
}

fn assert_over_within_ten_seconds(speed: u64) {
    let over = run_at(speed, 3 * BEST_RATE, 10 * SECOND);
    assert!(over.refusal_p99_ms > 0, "there was no overload");
    assert!(over.undone_after == 0 && over.longest_after_ms < 1_000, "{over:?}");
}

#[test]
fn at_the_most_that_it_can_do_a_network_refuses_nobody_and_fills_every_taker() {
    let full = run(700, 2 * SECOND);
    assert_eq!((full.undone, full.longest_refusal_ms), (0, 0), "{full:?}");
}

#[test]
#[should_panic(expected = "it carries less")]
fn known_issue_a_network_refuses_orders_at_a_load_that_format_6_carried() {
    let full = run_at(FORMAT_6_BYTES_A_SECOND, 700, 2 * SECOND);
    assert_eq!((full.undone, full.longest_refusal_ms), (0, 0), "it carries less: {full:?}");
}

#[test]
fn at_half_as_much_again_a_network_does_its_best_refuses_for_certain_and_is_soon_back_to_normal() {
    assert_best_at_half_as_much_again(BYTES_A_SECOND, 2_000);
}

fn assert_best_at_half_as_much_again(speed: u64, cancel_ms: u64) {
    let [carried, over, best] =
        [CARRIED_RATE, 3 * CARRIED_RATE / 2, BEST_RATE].map(|rate| run_at(speed, rate, 2 * SECOND));
    assert_eq!(carried.refused_cancels, 0);
    assert_eq!(carried.longest_refusal_ms, 0, "it carries less: {carried:?}");
    assert!(over.filled >= carried.filled && best.done >= carried.done, "{over:?}, {best:?}");
    assert!(10 * over.done >= 9 * best.done, "{over:?}");
    assert!(over.refused_cancels == 0 && over.cancel_p99_ms < cancel_ms, "{over:?}");
    assert!((1..2_000).contains(&over.refusal_p99_ms), "{over:?}");
    assert!((1..2_000).contains(&over.longest_refusal_ms), "{over:?}");
    assert!(over.undone_after == 0 && over.longest_after_ms < 500, "{over:?}");
}

/// Answers come in clumps of a tenth of what a run counts, so each load is the sum of three runs.
#[test]
fn two_seconds_after_a_greater_surge_waits_are_short_again() {
    assert_short_waits_after(&greater_surges(BYTES_A_SECOND));
}

fn assert_short_waits_after(surges: &[Figures]) {
    for over in surges {
        assert!(over.longest_after_ms < 500, "an order still waits: {over:?}");
    }
}

/// Runs them, and asserts all but the waits afterwards.
fn greater_surges(speed: u64) -> Vec<Figures> {
    let around = |rate: u64| -> Vec<Figures> {
        [rate - 20, rate, rate + 20]
            .into_par_iter()
            .map(|rate| run_at(speed, rate, 2 * SECOND))
            .collect()
    };
    let sums = |runs: &[Figures]| {
        runs.iter().fold((0, 0), |(done, filled), it| (done + it.done, filled + it.filled))
    };
    let (best_done, best_filled) = sums(&around(BEST_RATE));
    let surges = [2, 3].map(|times| around(times * CARRIED_RATE));
    for runs in &surges {
        let (done, filled) = sums(runs);
        assert!(10 * done >= 9 * best_done && 10 * filled >= 7 * best_filled, "{runs:?}");
        for over in runs {
            assert!(
                over.refused_cancels == 0 && (1..2_000).contains(&over.refusal_p99_ms),
                "{over:?}"
            );
            assert_eq!(over.undone_after, 0, "{over:?}");
        }
    }
    surges.into_iter().flatten().collect()
}

/// An order may wait 1.8 s for room, so that a failover refuses nobody (journal 372).
#[test]
#[should_panic(expected = "refusals take over a second")]
fn at_three_times_its_best_a_network_goes_on_working_and_refuses_within_a_second() {
    assert_working_at_three_times(BYTES_A_SECOND);
}

fn assert_working_at_three_times(speed: u64) {
    let [best, over] = [BEST_RATE, 3 * BEST_RATE].map(|rate| run_at(speed, rate, 2 * SECOND));
    println!("{best:?}\n{over:?}");
    assert_eq!((best.refused_cancels, over.refused_cancels), (0, 0));
    assert!(100 * over.done >= 80 * best.done);
    assert!(over.undone_after == 0 && (1..2_000).contains(&over.refusal_p99_ms));
    assert!(over.refusal_p99_ms < 1_000, "refusals take over a second in the surge");
}

#[test]
fn so_they_are_after_three_times_its_best() {
    assert_short_waits_after_three_times(BYTES_A_SECOND);
}

fn assert_short_waits_after_three_times(speed: u64) {
    let over = run_at(speed, 3 * BEST_RATE, 2 * SECOND);
    assert!(over.undone_after == 0 && over.longest_after_ms < 500, "{over:?}");
}

/// Each waits for an exchange with the other group (D10). Neighbouring rates differ, so the worst of three counts.
#[test]
#[should_panic(expected = "cancels are slow")]
fn known_issue_at_half_as_much_again_the_slowest_cancels_take_over_a_second() {
    let rate = 3 * CARRIED_RATE / 2;
    let runs = [rate - 20, rate, rate + 20].into_par_iter().map(|rate| run(rate, 2 * SECOND));
    let over = runs.max_by_key(|run| run.cancel_p99_ms).expect("there are three");
    assert!(over.cancel_p99_ms < 1_000, "cancels are slow: {over:?}");
}

/// Neighbouring rates differ widely (journal 680), so the worst of three counts, in the mean of five such.
#[test]
fn at_three_times_its_best_a_network_still_fills_most_of_the_takers_that_it_could() {
    assert_most_fill_at_three_times(BYTES_A_SECOND);
}

fn assert_most_fill_at_three_times(speed: u64) {
    let filled = |middle: u64, runs: u64| -> Vec<usize> {
        let rates = (0..runs).into_par_iter().map(|step| middle - 20 * (runs / 2) + 20 * step);
        rates.map(|rate| run_at(speed, rate, 2 * SECOND).filled).collect()
    };
    let mean = |all: &[usize]| all.iter().sum::<usize>() / all.len();
    let (calm, surges) = (filled(BEST_RATE, 7), filled(3 * BEST_RATE, 15));
    let worst = Vec::from_iter(surges.chunks(3).filter_map(|three| three.iter().min().copied()));
    let best = mean(&calm);
    println!("{calm:?}, {surges:?}");
    assert!(surges.iter().all(|it| 100 * it >= 55 * best), "fills have collapsed");
    assert!(100 * mean(&worst) >= 70 * best, "too few takers fill in the surge");
}

/// The same loads and limits on the processors that format 6 was held to. See
/// journal/bugs/one-book-writes-more.md.
mod at_format_6s_speed {
    use super::{FORMAT_6_BYTES_A_SECOND as SPEED, *};

    #[test]
    fn a_surge_is_over_within_ten_seconds() {
        assert_over_within_ten_seconds(SPEED);
    }

    #[test]
    #[should_panic(expected = "it carries less")]
    fn known_issue_600_actions_a_second_are_not_carried() {
        assert_best_at_half_as_much_again(SPEED, 1_000);
    }

    /// See journal/bugs/surge-leaves-windows-narrow.md.
    #[test]
    #[should_panic(expected = "an order still waits")]
    fn known_issue_two_seconds_after_a_greater_surge_an_order_still_waits() {
        assert_short_waits_after(&greater_surges(SPEED));
    }

    #[test]
    #[should_panic(expected = "refusals take over a second")]
    fn known_issue_at_three_times_refusals_take_over_a_second() {
        assert_working_at_three_times(SPEED);
    }

    #[test]
    fn two_seconds_after_three_times_waits_are_short_again() {
        assert_short_waits_after_three_times(SPEED);
    }

    #[test]
    fn at_three_times_most_takers_fill() {
        assert_most_fill_at_three_times(SPEED);
    }
}

#[test]
#[ignore = "prints the tables in the journal"]
fn figures_by_rate() {
    for middle in [BEST_RATE, 3 * BEST_RATE] {
        let rates = (0..5).into_par_iter().map(|step| middle - 40 + 20 * step);
        rates.for_each(|rate| println!("{rate}: {:?}", run(rate, 2 * SECOND)));
    }
}
