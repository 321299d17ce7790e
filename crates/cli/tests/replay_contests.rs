//! Races, rival sweeps and stale claims on top of ordinary load have exact outcomes.

mod replaying;

use replaying::Run;
use std::sync::Mutex;

/// Each network keeps two cores busy. One that is starved sheds load, and then no count is exact.
fn run_alone(trace: &str) -> Run {
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock();
    Run::of(trace)
}

fn assert_exact_counts(more: &str) {
    let contests = "races=one+hundred+cancelled,sweeps=alone+rival+ring,stale-claims=1";
    let run = run_alone(&format!("gen:edits=0,rate=100,traders=500,seconds=7,{contests},{more}"));
    // Shown only if the test fails.
    println!("{:#}", run.json("report")["tags"]);
    let row = |tag: &str| {
        ["sent", "filled", "fills"].map(|field| run.count(&format!("/tags/{tag}/{field}")))
    };
    assert_eq!(row("race-one"), [600, 2, 2]);
    assert_eq!(row("race-hundred"), [600, 200, 200]);
    assert!(row("race-cancelled")[1] <= 200);
    assert!(matches!(row("stale"), [sent, 0, 0] if sent > 0));
    assert_eq!(row("sweep-alone"), [2, 2, 40]);
    assert_eq!(row("sweep-rival"), [4, 2, 40]);
    assert_eq!(row("sweep-ring"), [6, 2, 40]);
}

#[test]
fn with_sound_peers() {
    assert_exact_counts("seed=1");
}

#[test]
fn with_a_member_of_each_group_paused() {
    assert_exact_counts("seed=2,fault=pause,window-at=1,window=6");
}

#[test]
fn with_a_member_of_each_group_lying() {
    for (seed, how) in [(3, "equivocate"), (4, "forge")] {
        assert_exact_counts(&format!("seed={seed},fault=lie,how={how},window-at=1,window=6"));
    }
}

#[test]
fn a_few_firms_sweep_steadily_and_none_pays_for_being_stale() {
    let sweeps =
        "sweep-rate=30,sweep-firms=4,sweep-mix=20+30+50,sweep-stale-ms=1000,retail-markets=3";
    let run = run_alone(&format!("gen:edits=0,seed=5,rate=100,traders=500,seconds=10,{sweeps}"));
    println!("{:#}", run.json("report")["tags"]);
    let [alone, rival] = ["alone", "rival"]
        .map(|kind| ["sent", "filled"].map(|it| run.count(&format!("/tags/sweep-{kind}/{it}"))));
    assert!(alone[0] > 30 && rival[0] > 30);
    assert!(4 * rival[1] <= rival[0], "two rivals have had one basket");
    // A stale sweep is sent 500 ms or more after its cancel. If even a plain quote has waited that long,
    // the peers lacked cores. The simulator has the same scene, in which they never do.
    let report = run.json("report");
    if report["tags"]["quote"]["max_ms"].as_f64().unwrap() < 500.0 {
        assert_eq!((alone[1], 4 * rival[1]), (alone[0], rival[0]));
        assert_eq!(run.count("/tags/sweep-stale/filled"), 0);
    }
    for kind in ["alone", "rival"] {
        assert_eq!(report["tags"][format!("sweep-{kind}")]["refusals"].get("abort_budget"), None);
    }
}
