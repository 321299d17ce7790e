//! Many fills under loss, partitions, clock jumps, restarts and an over-faulted group.
//! `SEEDS=A..B` picks other seeds.

use crate::{hostile, network::Network};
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
            20..25 => network.mesh(&[(a, b), (a, c), (c, d), (b, a)][..2 + usize::from(any) % 3]),
            25..40 => network.sweep(&[(a, b), (a, c), (c, d), (b, a)][..2 + usize::from(any) % 3]),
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

#[test]
fn a_restored_engine_gives_the_same_records_and_checkpoints() {
    let trace = |restarts| {
        let network = run(2, true, restarts);
        let roots = network.history.values().map(|commit| commit.tree.root());
        roots.chain(network.ledgers.iter().map(|l| Digest::of(&l.checkpoint()))).collect::<Vec<_>>()
    };
    assert_eq!(trace(true), trace(false));
}
