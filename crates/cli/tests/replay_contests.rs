//! Races, rival sweeps and stale claims on top of ordinary load have exact outcomes.

mod replaying;

use replaying::Run;

fn assert_exact_counts(more: &str) {
    let contests = "races=one+hundred+cancelled,sweeps=alone+rival+ring,stale-claims=1";
    let run = Run::of(&format!("gen:rate=100,traders=500,seconds=7,{contests},{more}"));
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
