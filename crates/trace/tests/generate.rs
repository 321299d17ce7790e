//! Generated traces have the load, shape and outcomes that were asked for.

use std::collections::{BTreeMap, BTreeSet};

use harbourline_trace::generate::{Generator, Shape, Spec};
use harbourline_trace::{Exchange, Op, Timed};

fn generator(spec: &str) -> Generator {
    Generator::new(&spec.parse().unwrap()).unwrap()
}

/// The lines sent, the lines filled and the fills under each tag, on a fresh instant exchange.
fn outcomes(spec: &str) -> BTreeMap<String, [u64; 3]> {
    let generator = generator(spec);
    let mut exchange = Exchange::new(generator.setup().clone());
    let mut rows = BTreeMap::<String, [u64; 3]>::new();
    for line in generator {
        let fills = exchange.apply(&line);
        let row = rows.entry(line.tag.as_deref().unwrap_or_default().into()).or_default();
        *row = [row[0] + 1, row[1] + u64::from(fills > 0), row[2] + fills];
    }
    rows
}

#[track_caller]
fn assert_near(actual: f64, wanted: f64, tolerance: f64) {
    assert!((actual / wanted - 1.0).abs() <= tolerance, "{actual} is not near {wanted}");
}

#[test]
fn the_load_has_the_rates_and_shape_asked_for() {
    for (assets, rate, fills) in [(8, 2000.0, 450.0), (250, 8000.0, 360.0)] {
        let mut generator =
            generator(&format!("assets={assets},rate={rate},fills={fills},seconds=40"));
        let mut shape = Shape::new(generator.setup());
        generator.by_ref().for_each(|line| shape.count(&line));
        let figures = shape.figures();
        assert_near(figures.rate, rate, 0.02);
        assert_near(generator.instant_fills() as f64 / 40.0, fills, 0.02);
        assert_near(figures.hottest_asset, 0.8, 0.02);
        assert_near(figures.hottest_market, 0.25, 0.03);
        assert_near(figures.six_busiest_traders, 0.5, 0.05);
        assert_near(figures.burst, 10.0, 0.05);
        assert!(figures.cancelled_promptly > 0.6);
    }
}

#[test]
fn exactly_the_orders_that_fill_are_tagged_taker() {
    for (tag, [sent, filled, _]) in outcomes("seconds=10") {
        assert_eq!(filled, if tag.ends_with("taker") { sent } else { 0 }, "{tag}");
    }
}

#[test]
fn edits_stand_for_their_share_of_the_makers_cancels_and_as_many_quotes() {
    let mut makers = BTreeSet::new();
    let (mut owners, mut cancelled_by) = (BTreeMap::new(), Vec::new());
    for line in generator("seconds=30") {
        match line.op {
            Op::Offer(offer) => {
                if let Some(old) = offer.replaces {
                    assert_eq!(owners.remove(&old), Some(offer.trader), "it names the newest id");
                    makers.insert(offer.trader);
                }
                owners.insert(offer.id, offer.trader);
            }
            Op::Cancel { id } => cancelled_by.push(owners.remove(&id).unwrap()),
            _ => {}
        }
    }
    let [with, without] = ["seconds=30", "seconds=30,edits=0"].map(outcomes);
    let sent = |tag: &str| with[tag][0] as f64;
    let edits = sent("edit") + sent("edit-taker");
    assert_eq!(makers.len(), 6);
    assert_near(edits, cancelled_by.iter().filter(|by| makers.contains(by)).count() as f64, 0.05);
    assert_near(sent("edit-taker"), 0.02 * edits, 0.25);
    for tag in ["quote", "cancel"] {
        assert_near(sent(tag) + edits, without[tag][0] as f64, 0.03);
    }
    assert!(!without.contains_key("edit"));
    assert!(!outcomes("seconds=5,crossing-edits=0").contains_key("edit-taker"));
    assert!(outcomes("seconds=5,fills=0").values().all(|row| row[2] == 0));
}

#[test]
fn a_seed_gives_one_trace_and_extras_leave_its_ordinary_load_alone() {
    let ordinary = |spec: &str| -> Vec<(u64, Op)> {
        let roles = ["warmup", "quote", "cancel", "taker", "unfilled", "edit"];
        let is_ordinary = |line: &Timed| {
            line.tag.as_ref().is_some_and(|tag| roles.iter().any(|role| tag.starts_with(role)))
        };
        generator(spec).filter(is_ordinary).map(|line| (line.at_us, line.op)).collect()
    };
    let plain = ordinary("seconds=4,seed=5");
    assert_eq!(
        plain,
        ordinary("seconds=4,seed=5,fault=kill,sweeps=ring,stale-claims=2,sweep-rate=50")
    );
    assert_ne!(plain, ordinary("seconds=4,seed=6"));
}

#[test]
fn contests_have_exact_counts() {
    let rows = outcomes(
        "edits=0,seconds=7,races=one+hundred+cancelled,sweeps=alone+rival+ring,stale-claims=1",
    );
    assert_eq!((rows["race-one"], rows["race-hundred"]), ([600, 2, 2], [600, 200, 200]));
    assert!(rows["race-cancelled"][1] <= 200);
    assert_eq!(rows["sweep-alone"], [2, 2, 40]);
    assert_eq!((rows["sweep-rival"], rows["sweep-ring"]), ([4, 2, 40], [6, 2, 40]));
    assert!(matches!(rows["stale"], [(5000..), 0, 0]));
}

#[test]
fn steady_sweeps_and_races_have_their_rates_and_exact_counts() {
    let rows =
        outcomes("edits=0,assets=12,rate=400,seconds=11,sweep-rate=500,races=one,race-rate=6");
    assert_eq!(rows["race-one"], [60 * 300, 60, 60]);
    let [alone, rival, stale] = ["alone", "rival", "stale"].map(|it| rows[&format!("sweep-{it}")]);
    assert_eq!(
        (alone[1], alone[2], 4 * rival[1], stale[1]),
        (alone[0], 20 * alone[0], rival[0], 0)
    );
    assert_near((alone[0] + rival[0] + stale[0]) as f64, 11.0 * 500.0, 0.05);
    assert_near(stale[0] as f64, 11.0 * 200.0, 0.1);
}

#[test]
fn retail_traders_can_use_several_markets_and_have_funds_for_them() {
    let spec = |markets| format!("assets=24,traders=300,seconds=20,retail-markets={markets}");
    let median_markets = |markets| {
        let mut used = vec![BTreeSet::new(); 300];
        for line in generator(&spec(markets)) {
            if let Op::Offer(offer) = line.op {
                used[offer.trader as usize].insert(offer.market);
            }
        }
        used.sort_by_key(BTreeSet::len);
        used[150].len()
    };
    assert_eq!(median_markets(1), 1);
    assert!(median_markets(4) >= 3);
    let [sent, filled, _] = outcomes("assets=24,seconds=5,retail-markets=4")["taker"];
    assert_eq!(filled, sent);
}

#[test]
fn a_surge_triples_the_load_under_its_own_tags() {
    let rows = outcomes("seconds=40,surge,window-at=10");
    let fills = |tag: &str, seconds: f64| rows[tag][2] as f64 / seconds;
    assert_near(fills("taker", 10.0), 450.0, 0.05);
    assert_near(fills("taker-during", 10.0), 1350.0, 0.05);
    assert_near(fills("taker-recovering", 5.0), 450.0, 0.05);
    assert_near(fills("taker-after", 15.0), 450.0, 0.05);
}

#[test]
fn faults_hit_the_hottest_group_and_one_member_of_any_group() {
    for (victims, count) in [("two-percent", 5), ("machine", 6), ("each-group", 60)] {
        let mut lines = generator(&format!("assets=60,rate=0,fault=pause,victims={victims}"));
        let Some(Op::Fault(fault)) = lines.next().map(|line| line.op) else { panic!("no fault") };
        let mut groups: Vec<_> = fault.peers.iter().map(|peer| peer / 4).collect();
        groups.dedup();
        assert_eq!((groups[0], groups.len(), fault.peers.len()), (0, count, count));
        assert_eq!(fault.for_ms, 30_000);
    }
}

#[test]
fn the_smallest_network_trades_and_impossible_options_are_refused() {
    assert!(outcomes("assets=2,traders=2,rate=50,seconds=10")["taker"][2] > 0);
    for spec in ["edits=1.1", "edits=-1", "crossing-edits=NaN", "spaced=5,edits=1"] {
        assert!(spec.parse::<Spec>().is_err(), "{spec}");
    }
    for spec in [
        "rate=10,fills=6",
        "races=one,traders=300",
        "sweep-rate=1,sweep-mix=0+0+0",
        "sweep-rate=1,sweep-firms=3",
        "sweep-rate=1,traders=50",
        "traders=2,resting=1000000",
        "seconds=9,fault=kill,window-at=9",
    ] {
        assert!(Generator::new(&spec.parse().unwrap()).is_err(), "{spec}");
    }
}

#[test]
fn a_split_hot_asset_shares_the_same_load() {
    let mut generator = generator("assets=60,seconds=10,hot-split=3");
    let mut shape = Shape::new(generator.setup());
    assert_eq!(generator.setup().assets.len(), 60);
    generator.by_ref().for_each(|line| shape.count(&line));
    assert_near(shape.figures().rate, 2000.0, 0.05);
    // The busiest base asset now leads: 25% from its own market, and 11% from cross markets.
    assert_near(shape.figures().hottest_asset, 0.36, 0.05);
    assert!(outcomes("seconds=2,hot-split=3")["taker"][1] > 0);
}
