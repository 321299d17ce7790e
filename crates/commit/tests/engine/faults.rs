//! Partitions at each step of a fill, and how long it then takes to end (P).

use crate::hostile::highest_mark;
use crate::network::{Network, TICK};
use harbourline_types::{Envelope, PanelStep, Reason};
use rand::Rng;

const SWEEP: [(u16, u16); 4] = [(0, 1), (0, 2), (2, 3), (1, 0)];

/// Whether every group but those `away` has ended all its fills.
fn others_are_done(network: &Network, away: &[u16]) -> bool {
    network.ledgers.iter().all(|l| away.contains(&l.id.0) || l.engine.open_fills() == 0)
}

#[test]
fn the_others_end_within_ten_seconds_whenever_a_group_is_cut_off() {
    for (groups, away) in [(3, 0), (3, 1), (4, 0), (4, 1), (8, 2), (12, 0), (12, 1), (12, 3)] {
        for (steps, one_way) in (0..9).flat_map(|steps| [(steps, 0), (steps, 1), (steps, 2)]) {
            let mut network = Network::new(groups, 0);
            network.order(0, 1);
            network.sweep(&SWEEP[..if groups > 3 { 4 } else { 2 }]);
            network.sweep(&SWEEP[..2]);
            network.run(steps * TICK);
            network.cut_off(away);
            network.cuts.retain(|cut| [true, cut.0 == away, cut.1 == away][one_way]);
            network.run(10_000 - steps * TICK);
            assert!(others_are_done(&network, &[away]), "{groups} {away} {steps} {one_way}");
            let engine = &network.ledgers[usize::from(away)].engine;
            assert_eq!(engine.in_doubt().len(), engine.open_fills());
            network.heal_and_check();
        }
    }
}

#[test]
fn a_group_that_returns_to_the_panel_alone_learns_the_terms_from_it() {
    let mut network = Network::new(12, 0);
    network.order(0, 1);
    network.tick();
    network.cut_off(0);
    network.run(30_000);
    network.cuts.clear();
    network.cut_off(1);
    network.run(10_000);
    assert_eq!(network.tally(0), (1, 0));
    network.heal_and_check();
}

#[test]
fn any_group_of_a_star_that_returns_to_the_panel_alone_learns_the_terms_from_it() {
    for (legs, gathered_after) in [([(0, 1), (0, 2)], 3), ([(0, 1), (1, 2)], 4)] {
        for away in 0..3 {
            let mut network = Network::new(12, 0);
            network.sweep(&legs);
            network.run((gathered_after - u64::from(away > 0)) * TICK);
            network.cut_off(away);
            network.run(30_000);
            network.cuts.clear();
            (0..3).filter(|other| *other != away).for_each(|other| network.cut_off(other));
            network.run(10_000);
            assert_eq!(network.ledgers[usize::from(away)].engine.open_fills(), 0);
            assert!(away > 0 || network.tally(0) == (1, 0), "the makers were Ready");
            network.heal_and_check();
        }
    }
}

#[test]
fn a_star_whose_home_cannot_gather_is_released_at_the_deadline_with_no_appeal() {
    let mut network = Network::new(12, 0);
    network.cut_off(2);
    network.sweep(&[(0, 1), (0, 2)]);
    network.run(2_000 + 3 * TICK);
    assert!(others_are_done(&network, &[2]));
    network.heal_and_check();
    assert_eq!(network.tally(0), (0, 1));
}

#[test]
fn two_groups_that_lose_only_each_other_agree_through_the_panel() {
    let mut network = Network::new(12, 0);
    network.cuts.insert((1, 0));
    network.order(0, 1);
    network.run(10_000);
    assert!(others_are_done(&network, &[]));
    network.heal_and_check();
}

/// Each message takes anything up to `longest`, so either may gain a trip on the other, again and again.
#[test]
fn two_that_overtake_each_other_on_uneven_links_end_within_ten_seconds() {
    for (longest, seed) in
        [100, 300, 600].into_iter().flat_map(|it| (0..100).map(move |seed| (it, seed)))
    {
        let mut network = Network::new(4 + seed as u16 % 2, seed);
        network.ledgers[seed as usize / 2 % 2].skew = network.random.random_range(0..500);
        network.cuts.insert((1, 0));
        network.order(0, 1);
        network.tick();
        network.cuts.insert((0, 1));
        network.jitter = longest;
        run_until_done(&mut network, &[], 10_000);
        network.heal_and_check();
    }
}

/// Only even marks decide, and each is overtaken by the rival's mark just below it.
#[test]
fn two_that_overtake_each_other_at_every_chance_end_within_ten_seconds() {
    for (hop, start) in [100, 300, 500].into_iter().flat_map(|it| (0..8).map(move |at| (it, at))) {
        let mut network = Network::new(5, 0);
        (network.now, network.delay, network.cuts) = (start * 500, hop - 2 * TICK, [(1, 0)].into());
        network.lag = |message| match message.panel_step() {
            Some(PanelStep::Mark(mark)) if mark.number % 2 == 0 => TICK * mark.number.min(4) / 2,
            _ => 0,
        };
        network.order(0, 1);
        network.tick();
        network.cuts.insert((0, 1));
        run_until_done(&mut network, &[], start * 500 + 10_000);
        assert!(highest_mark(&network) > 6, "they did not overtake each other");
        network.heal_and_check();
    }
}

/// Each keeps the same pace, so neither could ever gain a whole trip on the other.
#[test]
fn of_two_that_appeal_for_different_outcomes_the_earlier_decides_in_two_trips() {
    for (delay, lag) in [25, 150, 600].into_iter().flat_map(|it| (0..40).map(move |lag| (it, lag)))
    {
        let mut network = Network::new(5, 0);
        network.ledgers[usize::from(lag >= 20)].skew = lag % 20 * TICK;
        (network.delay, network.cuts) = (delay, [(1, 0)].into());
        network.order(0, 1);
        network.tick();
        network.cuts.insert((0, 1));
        run_until_done(&mut network, &[], 10_000);
        assert!(highest_mark(&network) <= 4, "{delay} ms, {lag}");
        network.heal_and_check();
    }
}

/// The maker proposes to commit while the home is cut off. Then the two reach only each other.
fn meet_without_a_panel(home_proposes: bool) -> Network {
    let mut network = Network::new(5, 0);
    network.order(0, 1);
    network.tick();
    network.cut_off(0);
    network.cuts.extend((2..5).map(|from| (from, 1)));
    network.run(4_000);
    // The promises come again, and the proposal does not get out.
    network.cuts.retain(|(from, to)| *to != 1 || *from == 0);
    network.cuts.extend((2..5).map(|to| (1, to)));
    network.run_until_it_proposes(1);
    if home_proposes {
        network.cuts.clear();
        network.cut_off(1);
        network.run_until_it_proposes(0);
    }
    network.cuts.clear();
    network.split(|group| group < 2);
    network.run(10_000);
    network
}

#[test]
fn a_group_that_gave_up_joins_a_partner_that_has_proposed_to_commit() {
    let mut network = meet_without_a_panel(false);
    assert!(others_are_done(&network, &[]));
    network.heal_and_check();
    assert_eq!(network.tally(0), (1, 0));
}

#[test]
fn two_groups_that_have_both_proposed_end_their_fill_alone() {
    let mut network = meet_without_a_panel(true);
    assert!(others_are_done(&network, &[]));
    network.heal_and_check();
}

#[test]
fn three_groups_end_their_fill_alone_once_one_has_proposed_to_commit() {
    let mut network = Network::new(7, 0);
    network.sweep(&[(0, 1), (0, 2)]);
    network.run(2 * TICK);
    network.cut_off(1);
    network.run_until_it_proposes(0);
    network.cuts.clear();
    network.split(|group| group < 3);
    network.run(10_000);
    assert_eq!(network.ledgers[1].engine.open_fills(), 0, "only the panel can end it");
}

#[test]
fn a_refusals_reason_reaches_the_home_even_after_its_consequences() {
    let mut network = Network::new(3, 0);
    network.ledgers[1].refuses_every = 1;
    network.cuts.insert((1, 0));
    network.sweep(&[(0, 2), (1, 0)]);
    network.run(8 * TICK);
    network.heal_and_check();
    let story = network.ledgers[0].stories.values().next().unwrap();
    assert_eq!(story.ended.unwrap().1, Some(Reason::NotEnoughOffered));
}

#[test]
fn a_network_of_two_waits_for_healing() {
    let mut network = Network::new(2, 0);
    network.cuts.insert((1, 0));
    network.order(0, 1);
    network.run(20_000);
    assert_eq!(network.ledgers[0].engine.in_doubt().len(), 1);
    network.heal_and_check();
}

#[test]
fn thousands_of_open_fills_end_in_time() {
    let mut network = Network::new(12, 0);
    for tick in 0..60 {
        (0..60).for_each(|_| (network.order(0, 1), network.order(1, 0)).0);
        if tick == 10 {
            network.cut_off(0);
        }
        network.tick();
    }
    let open = network.ledgers[0].engine.open_fills();
    assert!(open > 2_000);
    run_until_done(&mut network, &[0], 10_000);
    println!(
        "{open} fills open; the others were done {} ms after the cut",
        network.now - 10 * TICK
    );
    network.run(20_000);
    assert_eq!(network.ledgers[0].engine.in_doubt().len(), open);
    network.cuts.clear();
    let healed = network.now;
    run_until_done(&mut network, &[], healed + 10_000);
    println!("all were done {} ms after healing", network.now - healed);
    network.heal_and_check();
}

/// Every pair across the cut has fills in both directions and at every step.
#[test]
fn the_larger_side_ends_its_fills_if_it_has_a_quorum() {
    for (groups, away, ends) in [(9, 3, true), (12, 4, true), (12, 5, false), (21, 9, true)] {
        let mut network = Network::new(groups, 0);
        for _ in 0..3 {
            for (here, there) in (away..groups).flat_map(|h| (0..away).map(move |t| (h, t))) {
                network.order(here, there);
                network.order(there, here);
            }
            network.tick();
        }
        network.split(|group| group < away);
        network.run(10_000 - 3 * TICK);
        let is_done = |group: u16| network.ledgers[usize::from(group)].engine.open_fills() == 0;
        assert!(
            (0..groups).all(|group| is_done(group) == (ends && group >= away)),
            "{groups} {away}"
        );
        network.heal_and_check();
    }
}

/// One group goes on opening 1,000 fills a second with the 27 that it has lost.
#[test]
fn thirty_three_of_sixty_end_thousands_of_fills_with_few_messages() {
    let mut network = Network::new(60, 0);
    network.split(|group| group >= 33);
    for _ in 0..2_000 / TICK {
        (33..58).for_each(|maker| network.order(0, maker));
        network.tick();
    }
    let open = network.ledgers[0].engine.open_fills();
    run_until_done(&mut network, &[], 10_000);
    let is_appeal = |sent: &&Envelope| sent.to.0 != 0 && sent.message.panel_step().is_some();
    let appeals = network.envelopes(0).iter().filter(is_appeal).count();
    println!("{open} fills ended by {} ms, with {appeals} messages to the panel", network.now);
    assert!(open == 2_000 && appeals < open);
    network.heal_and_check();
}

fn run_until_done(network: &mut Network, away: &[u16], deadline: u64) {
    while !others_are_done(network, away) {
        assert!(network.now < deadline);
        network.tick();
    }
}
