//! For how long sweeps hold their locks between distant groups, of which two are out (P).

use crate::network::{Network, TICK};
use harbourline_types::Millis;
use rand::{Rng, seq::SliceRandom};

const SHAPES: [&[(u16, u16)]; 2] = [&[(0, 1), (0, 2), (0, 3)], &[(0, 1), (0, 2), (2, 3), (1, 0)]];

/// Sweeps are at every step when two of their groups fail, one after the other and each in either
/// direction or both. Five of the seven groups are left, which is a bare quorum.
fn holds(seed: u64, hop_ms: Millis) -> Vec<Millis> {
    holds_until(seed, hop_ms, 10_000)
}

/// All must be over `healed_ms` after the healing.
fn holds_until(seed: u64, hop_ms: Millis, healed_ms: Millis) -> Vec<Millis> {
    let mut network = Network::new(7, seed);
    (network.delay, network.jitter) = (hop_ms * 9 / 10 - TICK / 2, hop_ms / 5);
    for ledger in &mut network.ledgers {
        ledger.skew = network.random.random_range(0..500);
    }
    let mut groups = [0, 1, 2, 3];
    groups.shuffle(&mut network.random);
    let second_at = network.random.random_range(30..60);
    for step in 0..60 {
        network.sweep(SHAPES[step % 2]);
        network.run(100);
        for (away, _) in groups.into_iter().zip([30, second_at]).filter(|(_, at)| *at == step) {
            let ways =
                [(true, true), (true, false), (false, true)][network.random.random_range(0..3)];
            network.cuts.extend((0..7).filter(|_| ways.0).map(|other| (away, other)));
            network.cuts.extend((0..7).filter(|_| ways.1).map(|other| (other, away)));
        }
    }
    network.run(20_000);
    network.heal_and_check_after(healed_ms);
    let stories =
        groups[2..].iter().flat_map(|it| network.ledgers[usize::from(*it)].stories.values());
    stories.map(|story| story.held_ms).collect()
}

#[test]
fn no_lock_lasts_ten_seconds_with_any_two_of_a_sweeps_groups_out() {
    for (hop_ms, seed) in [300, 500].into_iter().flat_map(|hop| (0..20).map(move |it| (hop, it))) {
        let longest = holds(seed, hop_ms).into_iter().max().unwrap();
        assert!(longest <= 10_000, "{longest} ms at {hop_ms} ms a hop, with seed {seed}");
    }
}

#[test]
#[should_panic(expected = "a lock lasted over ten seconds")]
fn known_issue_a_sweep_keeps_its_locks_too_long_if_a_hop_takes_650_ms() {
    for seed in 0..20 {
        let longest = holds(seed, 650).into_iter().max().unwrap();
        assert!(longest <= 10_000, "a lock lasted over ten seconds: {longest} ms, seed {seed}");
    }
}

/// A case is forgotten only after its streams' repair, its appeal, its Decided, that one's acknowledgement and its
/// Forget. On such links those can take over 10 s, and a panel group that awaits the last has no timer.
#[test]
fn the_panel_forgets_every_case_however_slow_the_links() {
    for (hop_ms, seed) in [800, 1_200].into_iter().flat_map(|hop| (0..10).map(move |it| (hop, it)))
    {
        assert!(!holds_until(seed, hop_ms, 20 * hop_ms).is_empty());
    }
}
