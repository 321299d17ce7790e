//! What a replay reports beside the waits: the age of followed books, and where the time goes.

mod replaying;

use replaying::{Run, assert_succeeded};

#[test]
fn followed_books_are_timed() {
    let run = Run::new();
    let replay = run
        .start("gen:edits=0,assets=3,traders=500,rate=200,fills=40,seconds=4", &["--follow", "2"]);
    assert_succeeded(&replay.wait_with_output().unwrap());
    run.assert_clean();
    assert!(run.count("/views/deltas") > 10);
    assert!(run.json("report")["views"]["p99_ms"].as_f64() > Some(0.0));
}

#[test]
fn the_stages_of_a_takers_wait_show_the_distance_between_sites() {
    let run = Run::new();
    let trace = "gen:edits=0,assets=2,traders=500,rate=300,fills=100,seconds=3";
    let replay = run.start(trace, &["--sites", "3", "--site-delay-ms", "30"]);
    assert_succeeded(&replay.wait_with_output().unwrap());
    run.assert_clean();
    let report = run.json("report");
    let stages = report["stages"].as_array().unwrap();
    let ms = |name: &str| {
        let named = stages.iter().filter(|stage| stage["stage"].as_str().unwrap().contains(name));
        named.map(|stage| stage["median_ms"].as_f64().unwrap()).sum::<f64>()
    };
    // Each pass takes two hops to commit, and the last one's signatures take a seventh.
    assert!(["order", "claim", "grant"].iter().all(|pass| ms(pass) >= 60.0), "{stages:?}");
    assert!(ms("") >= 210.0, "{stages:?}");
    let member = &report["hosts"][0]["profile"]["members"][0];
    assert!(member["stages"]["round_mates"]["p50_us"].as_u64() > Some(15_000), "{member}");
    assert!(member["rates"]["turns"].as_f64() > Some(10.0), "{member}");
    for cause in ["frames/ordering", "frames/streams", "syncs/inputs", "commits/streams"] {
        assert!(run.count(&format!("/causes/{cause}")) > 0, "{cause}");
    }
}
