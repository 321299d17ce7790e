//! Generated traces, against the naive instant exchange.

use crate::harness::{Conditions, Player};
use harbourline_trace::{Exchange, generate::Generator};
use harbourline_types::*;
use std::collections::BTreeMap;

/// Plays a trace to its end. Returns the network, the naive exchange, and the actions by tag.
fn play(spec: &str, conditions: Conditions) -> (Player, Exchange, BTreeMap<String, Vec<ActionId>>) {
    let generator = Generator::new(&spec.parse().unwrap()).unwrap();
    let mut naive = Exchange::new(generator.setup().clone());
    let mut player = Player::new(generator.setup(), conditions, 1);
    let mut tagged = BTreeMap::<_, Vec<_>>::new();
    for line in generator {
        naive.apply(&line);
        let tag = line.tag.as_deref().unwrap_or_default().to_owned();
        tagged.entry(tag).or_default().extend(player.play(&line));
    }
    player.net.finish();
    assert!(tagged.values().flatten().all(|id| player.net.answers.contains_key(id)), "{spec}");
    (player, naive, tagged)
}

#[test]
fn spaced_traces_end_with_the_naive_exchanges_balances() {
    for seed in 1..=6 {
        let spec = format!("spaced=300,assets={},traders=6,seed={seed}", 2 + seed % 4);
        let conditions = Conditions { delay_ms: (1, 10), repeats: 0.5, ..Conditions::CALM };
        let (Player { net, .. }, naive, _) = play(&spec, conditions);
        let expected = naive.balances();
        for (trader, account) in (0..).zip(&net.opening.accounts) {
            for (group, asset) in net.groups.iter().zip(&net.genesis.assets) {
                let Balance { free, escrowed, .. } = group.exchange.balance(account);
                let theirs = expected.get(&trader).and_then(|held| held.get(&asset.symbol));
                assert_eq!(u128::from(free + escrowed), theirs.copied().unwrap_or(0), "{spec}");
            }
        }
        assert!(net.trades > 10 && net.trades == naive.fills(), "{spec}");
    }
}

const BUSY: Conditions = Conditions { commit_ms: 20, delay_ms: (5, 25), ..Conditions::CALM };

#[test]
fn load_makes_nearly_all_of_the_naive_exchanges_fills() {
    let (player, naive, _) = play("edits=0,assets=4,traders=500,rate=2000,seconds=5", BUSY);
    assert!(
        player.net.trades * 100 >= naive.fills() * 95,
        "{} of {}",
        player.net.trades,
        naive.fills()
    );
}

#[test]
fn races_and_rival_sweeps_under_load_have_their_exact_winners() {
    let spec =
        "edits=0,assets=9,traders=500,rate=300,seconds=4,races=one+hundred,sweeps=alone+rival+ring";
    let (player, _, tagged) = play(spec, BUSY);
    for (tag, entrants, winners) in [
        ("race-one", 300, 1),
        ("race-hundred", 300, 100),
        ("sweep-alone", 1, 1),
        ("sweep-rival", 2, 1),
        ("sweep-ring", 3, 1),
    ] {
        let won = |id: &&ActionId| matches!(&player.net.answers[*id].1, Record::Completed(c) if c.filled > 0);
        let rounds = tagged[tag].len() / entrants;
        assert_eq!(tagged[tag].iter().filter(won).count(), rounds * winners, "{tag}");
    }
}

/// A fill takes over 1 s here, so rivals leave the line and queue behind the winner (C6, C8).
#[test]
fn firms_that_lose_contests_on_slow_links_still_fill_their_lone_sweeps() {
    let spec = "edits=0,seed=5,rate=100,traders=500,seconds=10,retail-markets=3,\
        sweep-rate=30,sweep-firms=4,sweep-mix=20+30+50,sweep-stale-ms=1000";
    let slow = Conditions { commit_ms: 200, delay_ms: (200, 400), ..Conditions::CALM };
    let (player, _, tagged) = play(spec, slow);
    for (tag, entrants) in [("sweep-alone", 1), ("sweep-rival", 4)] {
        let won = |id: &&ActionId| matches!(player.net.answers[*id].1, Record::Completed(_));
        assert_eq!(tagged[tag].iter().filter(won).count() * entrants, tagged[tag].len(), "{tag}");
    }
}

/// Stale sweeps wait in line for each other here, so every firm is soon over its budget (C6).
#[test]
fn firms_whose_stale_sweeps_share_offers_still_fill_their_lone_sweeps() {
    let spec = "edits=0,seed=5,assets=12,rate=100,traders=500,seconds=6,\
        sweep-rate=80,sweep-firms=4,sweep-mix=20+20+60,sweep-reuse-ms=0";
    let slow = Conditions { commit_ms: 80, delay_ms: (20, 100), ..Conditions::CALM };
    let (player, _, tagged) = play(spec, slow);
    for (tag, entrants) in [("sweep-alone", 1), ("sweep-rival", 4)] {
        let won = |id: &&ActionId| matches!(player.net.answers[*id].1, Record::Completed(_));
        assert_eq!(tagged[tag].iter().filter(won).count() * entrants, tagged[tag].len(), "{tag}");
    }
}
