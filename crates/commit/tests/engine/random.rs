//! Many fills under loss, partitions, clock jumps, restarts and an over-faulted group.
//! `SEEDS=A..B` picks other seeds.

use crate::hostile;
use crate::network::{Network, TICK};
use harbourline_types::{Digest, GroupId};
use rand::{Rng, seq::SliceRandom};

fn seeds() -> std::ops::Range<u64> {
    let text = std::env::var("SEEDS").unwrap_or("0..12".into());
    let (from, to) = text.split_once("..").expect("SEEDS=A..B");
    from.parse().unwrap()..to.parse().unwrap()
}

fn run(seed: u64, with_liar: bool, restarts: bool) -> Network {
    let groups = [4, 5, 7, 11][seed as usize % 4];
    let mut network = Network::new(groups, seed);
    network.loss = network.random.random_range(0.0..0.15);
    network.jitter = network.random.random_range(0..150);
    if with_liar {
        let liar = GroupId(network.random.random_range(0..groups));
        network.over_faulted = Some((liar, hostile::tamper));
    }
    network.ledgers[1].refuses_every = 5;
    let mut traders = [0, 1, 2, 3];
    for _ in 0..200 {
        traders.shuffle(&mut network.random);
        let [a, b, c, d] = traders;
        let any = network.random.random_range(0..groups);
        match network.random.random_range(0..100) {
            0..2 => network.cut_off(any),
            2..6 => drop(network.cuts.insert((a, b))),
            6..9 => network.cuts.clear(),
            9 => network.ledgers[usize::from(any)].skew += 300_000,
            10..20 if restarts => network.ledgers[usize::from(any)].restart(),
            10..20 => {}
            20..40 => network.sweep(&[(a, b), (a, c), (c, d), (b, a)][..2 + usize::from(any) % 3]),
            _ => (0..3).for_each(|_| network.order(a, b)),
        }
        network.run(100);
    }
    network
}

fn check_all(with_liar: bool) {
    let (mut settled, mut aborted, mut by_panel) = (0, 0, 0);
    for seed in seeds() {
        println!("seed {seed}");
        let mut network = run(seed, with_liar, true);
        network.heal_and_check();
        for (more, fewer) in (0..4).map(|home| network.tally(home)) {
            (settled, aborted) = (settled + more, aborted + fewer);
        }
        let stories = network.sound().flat_map(|ledger| ledger.stories.values());
        by_panel +=
            stories.filter(|s| s.certified.as_ref().is_some_and(|f| f.proof.len() > 4)).count();
    }
    println!("{settled} settled, {aborted} aborted, {by_panel} certificates from a panel");
    assert!(settled > 0 && aborted > 0 && by_panel > 0);
}

#[test]
fn every_fill_ends_whole() {
    check_all(false);
}

#[test]
fn legs_between_sound_groups_end_whole_beside_an_over_faulted_group() {
    check_all(true);
}

/// Two groups fall away among sweeps of every shape, and the others end those through the panel.
/// Members are replaced. The two then hear the others again one at a time.
fn return_after_handovers(seed: u64) {
    println!("seed {seed}");
    let mut network = Network::new(7, seed);

    let mut traders = [0, 1, 2, 3];
    for tick in 0..8 {
        for _ in 0..6 {
            traders.shuffle(&mut network.random);
            let [a, b, c, d] = traders;
            let shapes: [&[_]; 5] = [
                &[(a, b)],
                &[(a, b), (a, c)],
                &[(a, b), (b, c)],
                &[(a, b), (c, d)],
                &[(a, b), (a, c), (c, d)],
            ];
            match shapes[network.random.random_range(0..shapes.len())] {
                [_] => network.order(a, b),
                legs => network.sweep(legs),
            }
        }
        network.tick();
        (0..2)
            .filter(|away| tick == 7 - away * (seed % 3))
            .for_each(|it| network.cut_off(it as u16));
    }
    let hand_over = |network: &mut Network| {
        for group in 0..4 {
            let count = network.random.random_range(0..2) * 2;
            // As in the ledger, a second key retires only once the group's sweeps have ended (P7).
            let has_sweeps = network.ledgers[usize::from(group)].engine.has_wide_fill();
            network.hand_over(group, if has_sweeps { count.min(1) } else { count });
        }
        network.pin_all();
    };
    network.run(10_000);
    hand_over(&mut network);

    let mut links: Vec<_> =
        (0..2).flat_map(|away| (away + 1..7).map(move |it| (away, it))).collect();
    links.shuffle(&mut network.random);
    for (away, other) in links {
        network.cuts.retain(|cut| ![(away, other), (other, away)].contains(cut));
        let ticks = network.random.random_range(1..120);
        network.run(ticks * TICK);
    }

    network.heal_and_check();
}

#[test]
fn every_sweep_ends_whole_in_groups_that_come_back_after_handovers() {
    seeds().for_each(return_after_handovers);
}

#[test]
fn a_restored_engine_gives_the_same_records_and_checkpoints() {
    let trace = |restarts| {
        let network = run(2, true, restarts);
        let roots = network.history.values().map(|commit| commit.tree.root());
        roots.chain(network.ledgers.iter().map(|l| Digest::of(&l.checkpoint()))).collect::<Vec<_>>()
    };
    assert_eq!(trace(true), trace(false));
}
