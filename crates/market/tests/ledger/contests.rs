//! C5 and C7: of rival sweeps one wins, whatever the links, the homes and the moments at which they start.

use crate::harness::Conditions;
use crate::script::*;
use harbourline_types::*;
use rand::Rng;
use rand::seq::SliceRandom;
use std::ops::RangeInclusive;

/// The asks of markets 0, 3 and 5 are in groups 0, 1 and 2, and are paid in 1, 2 and 3.
const SHAPES: [&[u16]; 4] = [&[0, 5], &[0, 5], &[0, 3], &[0, 3, 5]];

/// Links on which a lone sweep has time for its three hops, and timers that are late as a peer's are.
fn network(seed: u64, traders: u32, link_ms: RangeInclusive<Millis>) -> Script {
    let mut s = Script::with(4, traders, Conditions::CALM, seed);
    let link_ms = s.rng.random_range(link_ms);
    s.conditions.delay_ms = (link_ms - s.rng.random_range(0..=60), link_ms);
    s.conditions.idle_ms = s.rng.random_range(1..=150);
    s
}

/// Has sweeps that start within `spread_ms` want the same offers, and calls `meanwhile` each 50 ms. Gives the winners.
fn contest(
    s: &mut Script,
    (rivals, spread_ms): (u64, Millis),
    mut meanwhile: impl FnMut(&mut Script),
) -> usize {
    let shape = SHAPES[s.rng.random_range(0..SHAPES.len())];
    let rest = |market: &u16| (on(*market, buy(200, 1)), [s.rest(0, on(*market, sell(200, 1)))]);
    let mut wanted: Vec<_> = shape.iter().map(rest).collect();
    s.run_for(2_000);
    let starts: Vec<Millis> =
        (0..rivals).map(|_| 2_000 + s.rng.random_range(0..=spread_ms)).collect();
    let mut sweeps = Vec::new();
    for time in 0..10_000 {
        if time % 50 == 0 {
            meanwhile(s);
        }
        for _ in starts.iter().filter(|start| **start == time) {
            wanted.shuffle(&mut s.rng);
            let legs: Vec<_> = wanted.iter().map(|(limit, offer)| (*limit, &offer[..])).collect();
            sweeps.push(s.sweep(1 + sweeps.len() as u64, &legs));
        }
        s.run_for(1);
    }
    s.finish();
    sweeps.into_iter().filter(|sweep| s.outcome(*sweep).is_ok()).count()
}

/// The contest's markets are under siege, and `waiters` takes of a cheaper offer come with each doomed sweep.
fn besieged(s: &mut Script, rivals: (u64, Millis), (waiters, limit): (usize, Ticks)) -> usize {
    besieged_beside(s, rivals, |market, offer| {
        vec![Action::Take { limit: on(market, buy(limit, 1)), offer, fee: None }; waiters]
    })
}

fn besieged_beside(
    s: &mut Script,
    rivals: (u64, Millis),
    waiters: impl Fn(u16, ActionId) -> Vec<Action>,
) -> usize {
    let mut key = 10;
    let tied =
        [0, 5].map(|market| [100, 150].map(|price| s.rest(0, on(market, sell(price, 100_000)))));
    contest(s, rivals, |s| {
        for (market, tied) in [0, 5].into_iter().zip(&tied) {
            key = 10 + (key + 1) % 390;
            s.sweep(key, &[(on(market, buy(150, 100_000)), tied), (on(3, buy(1, 1)), &[])]);
            let request = s.request(key, s.payer(&on(market, buy(1, 1))), waiters(market, tied[0]));
            s.submit(key, &request);
        }
    })
}

#[test]
fn one_of_two_rivals_wins_on_slow_links_though_timers_are_late() {
    for_each_seed("0..60", |seed| {
        let rivals = (2, [0, 50, 500, 1_500][seed as usize % 4]);
        assert_eq!(contest(&mut network(seed, 3, 350..=640), rivals, |_| {}), 1);
    });
}

#[test]
fn one_of_several_rivals_wins_though_timers_are_late() {
    for_each_seed("0..40", |seed| {
        let rivals = (3 + seed % 3, [0, 50, 500, 1_500][seed as usize % 4]);
        assert_eq!(contest(&mut network(seed, 6, 200..=550), rivals, |_| {}), 1);
    });
}

#[test]
fn one_rival_wins_beside_any_number_of_waiters_whose_limits_are_too_low() {
    for_each_seed("0..8", |seed| {
        assert_eq!(besieged(&mut network(seed, 400, 450..=600), (4, 50), (12, 100)), 1);
    });
}

#[test]
fn the_oldest_rival_wins_though_waiters_keep_it_from_queueing() {
    for_each_seed("0..8", |seed| {
        assert_eq!(besieged(&mut network(seed, 400, 400..=450), (2, 0), (12, 200)), 1);
    });
}

#[test]
fn one_of_many_rivals_wins_on_the_slowest_links() {
    for seed in 0..400 {
        assert_eq!(contest(&mut network(seed, 9, 630..=640), (8, 1_500), |_| {}), 1, "no winner");
    }
}

#[test]
fn one_rival_wins_beside_any_number_of_waiters_that_name_other_offers() {
    for_each_seed("0..12", |seed| {
        assert_eq!(besieged(&mut network(seed, 400, 530..=600), (5, 500), (12, 200)), 1);
    });
}

#[test]
fn one_rival_wins_on_slow_links_beside_waiters_that_could_take_its_offers() {
    let iocs = |market, _| vec![Action::Place(Order::new(on(market, buy(200, 1)), Ioc)); 12];
    for_each_seed("0..100", |seed| {
        assert_eq!(besieged_beside(&mut network(seed, 400, 530..=600), (5, 500), iocs), 1);
    });
}

#[test]
fn no_cancel_waits_out_the_pause_of_a_beaten_sweep() {
    for (after, way) in (1_500..3_500).step_by(250).flat_map(|it| [(it, 0), (it, 1)]) {
        let mut s = network(1, 3, 450..=450);
        let [a, b] = [0, 5].map(|it| (on(it, buy(200, 1)), [s.rest(0, on(it, sell(200, 1)))]));
        s.run_for(2_000);
        s.sweep(1, &[(a.0, &a.1), (b.0, &b.1)]);
        s.run_for(30);
        let beaten = s.sweep(2, &[(b.0, &b.1), (a.0, &a.1)]);
        s.run_for(after);
        let ways = [Action::CancelAll { market: None }, Action::Cancel { order: beaten }];
        let (began, stop) = (s.now, s.act(2, beaten.group, ways[way].clone()));
        s.answer(stop);
        assert!(s.now - began < 2_000, "the cancel waited for a pause");
        assert_eq!(s.outcome(beaten), Err([Reason::Stopped, Reason::Contended][way]));
        s.finish();
    }
}

#[test]
fn on_quick_links_a_sweeps_last_attempt_leaves_time_for_an_appeal() {
    for_each_seed("0..40", |seed| {
        let mut s = network(seed, 3, 61..=100);
        let rest = |market| (on(market, buy(200, 1)), [s.rest(0, on(market, sell(200, 1)))]);
        let wanted = [0, 5, 3].map(rest);
        let legs = Vec::from_iter(wanted.iter().map(|(limit, offer)| (*limit, &offer[..])));
        s.run_for(2_000);
        let began = s.now;
        let sweeps = [s.sweep(1, &legs), s.sweep(2, &[legs[1], legs[0]])];
        // Hitches make their attempts as long as on slow links.
        for _ in 0..4 {
            let [calm, hitch, group] = [0..300, 500..1_500, 0..4].map(|it| s.rng.random_range(it));
            s.run_for(calm);
            s.cut.insert(GroupId(group as u16));
            s.run_for(hitch);
            s.cut.clear();
        }
        let left = began + 8_500 - s.now;
        s.run_for(left);
        s.cut.insert(GroupId(2));
        s.run_for(1_500);
        assert!(
            sweeps.iter().all(|it| s.answers.contains_key(it)),
            "a sweep waits for over ten seconds"
        );
    });
}

/// journal/bugs/sim-forging-group-delays-a-sweep.md
#[test]
#[should_panic(expected = "a sweep waits for over ten seconds")]
fn known_issue_a_sweeps_last_attempt_leaves_no_time_for_an_appeal() {
    for seed in 0..2_000 {
        let mut s = network(seed, 3, 350..=550);
        let rest = |market| (on(market, buy(200, 1)), [s.rest(0, on(market, sell(200, 1)))]);
        let wanted = [0, 5, 3].map(rest);
        let legs = Vec::from_iter(wanted.iter().map(|(limit, offer)| (*limit, &offer[..])));
        s.run_for(2_000);
        s.sweep(1, &legs);
        s.run_for(20);
        let younger = s.sweep(2, &[legs[1], legs[0]]);
        s.run_for(1_500);
        // The older sweep's second attempt now fails for good, and the younger cedes to it in vain.
        s.cancel(0, wanted[2].1[0]);
        s.run_for(7_000);
        // Its home still reaches a quorum.
        s.cut.insert(GroupId(2));
        s.run_for(2_000);
        assert!(s.answers.contains_key(&younger), "a sweep waits for over ten seconds: {seed}");
    }
}

#[test]
fn no_rival_is_given_up_while_it_has_time_to_retry() {
    let run = |seed| {
        let (genesis, opening) = fixture::small_network(4, 6, FUNDS);
        let timings = Timings { retry_for_ms: 4_000, fill_deadline_ms: 1_800, ..genesis.timings };
        let genesis = Genesis::new(GenesisFile { timings, ..GenesisFile::clone(&genesis) });
        let mut s = Script::on((genesis.unwrap().into(), opening), Conditions::CALM, seed);
        let offers = [0, 5].map(|market| [s.rest(0, on(market, sell(200, 1)))]);
        let mut legs = [(buy(200, 1), &offers[0][..]), (on(5, buy(200, 1)), &offers[1])];
        s.conditions.delay_ms = (10, s.rng.random_range(10..900));
        let mut sweep = |trader| {
            legs.reverse();
            (s.now, s.sweep(trader, &legs))
        };
        let sweeps = [1, 2, 3, 4, 5].map(&mut sweep);
        s.run_for(10_000);
        s.finish();
        for (sent, sweep) in sweeps {
            let has_died = matches!(s.outcome(sweep), Err(Reason::Contended | Reason::FillAborted));
            let took = s.answers[&sweep].0 - sent;
            // The least pause is 10 ms for each attempt so far.
            assert!(!has_died || took >= 3_900, "it was given up after {took} ms");
        }
    };
    [371, 559, 721, 1_320].into_iter().for_each(run);
    for_each_seed("0..100", run);
}
