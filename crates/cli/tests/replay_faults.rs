//! Each kind of fault, applied to real processes under load, loses nothing.

mod replaying;

use std::ops::Range;

use replaying::Run;

/// Replays 4 s of load with the fault from 1 s to 3 s, and returns the run.
fn survive(fault: &str) -> Run {
    let run = Run::of(&format!("gen:assets=3,traders=100,rate=200,seconds=4,{fault}"));
    assert!(run.count("/longest_pending_ms") <= 10_000);
    assert!(run.count("/tags/taker-recovering/filled") > 0);
    run
}

/// With one faulty member in each group, trading goes on.
fn trade_through(fault: &str) -> Run {
    let run = survive(fault);
    let during = |field: &str| run.count(&format!("/tags/taker-during/{field}"));
    assert!(during("filled") * 2 > during("sent"));
    run
}

/// How many peers end in another process than the one that they began in.
fn restarted(run: &Run) -> usize {
    let uptime = |peer| run.count(&format!("/hosts/0/peers/{peer}/status/uptime_ms"));
    let uptimes: Vec<u64> = (0..12).map(uptime).collect();
    let longest = uptimes.iter().max().unwrap();
    uptimes.iter().filter(|&uptime| longest - uptime > 2000).count()
}

#[test]
fn pause() {
    trade_through("fault=pause");
}

#[test]
fn kill() {
    assert_eq!(restarted(&trade_through("fault=kill")), 3);
}

#[test]
fn wipe() {
    assert_eq!(restarted(&trade_through("fault=wipe")), 3);
}

#[test]
fn rollback() {
    assert_eq!(restarted(&trade_through("fault=rollback,resting=1200,warmup-rate=200")), 3);
}

#[test]
fn partition_of_one_member_of_each_group() {
    trade_through("fault=partition");
}

#[test]
fn partition_of_a_whole_group_and_of_half_of_one() {
    for victims in ["group", "half-group"] {
        let run = survive(&format!("fault=partition,victims={victims}"));
        let slowest = run.json("report")["tags"]["quote-during"]["max_ms"].as_f64().unwrap();
        assert!(slowest > 1000.0, "the partition held up nothing");
    }
}

fn lies(which: Range<usize>) {
    let lies = ["equivocate", "censor", "delay", "forge", "replay", "stale-book", "flood", "bloat"];
    for how in &lies[which] {
        trade_through(&format!("fault=lie,how={how}"));
    }
}

#[test]
fn lies_that_hold_back_or_split() {
    lies(0..3);
}

#[test]
fn lies_that_invent_or_repeat() {
    lies(3..8);
}
