//! Twelve peers on one core, offered several times what they can hold.

mod replaying;

use std::fs;
use std::os::unix::fs::PermissionsExt;

use replaying::{Run, assert_succeeded, harbourline};
use serde_json::Value;

const SECOND: u64 = 1_000_000;
/// The warm-up has ended by then.
const BEGINS: u64 = 2 * SECOND;
const ENDS: u64 = BEGINS + 4 * SECOND;
/// After the surge, the same load comes this many times more slowly.
const SLOWER: u64 = 200;
const MOST_MEMORY_MB: f64 = 400.0;

/// 4 s of 20,000 actions a second, and then 10 s of 100. Those of the last 3 s are tagged `after`.
fn trace() -> String {
    let options = "trace --assets 3 --rate 20000 --seconds 5 --resting 500 --warmup-rate 1000";
    let output = harbourline().args(options.split(' ')).output().unwrap();
    let stretch = |line: &str| {
        let mut line: Value = serde_json::from_str(line).unwrap();
        if let Some(past) = line["at_us"].as_u64().and_then(|at| at.checked_sub(ENDS)) {
            line["at_us"] = (ENDS + past * SLOWER).into();
            match past * SLOWER / SECOND {
                ..7 => {}
                7..10 => line["tag"] = "after".into(),
                _ => return None,
            }
        }
        Some(format!("{line}\n"))
    };
    String::from_utf8(output.stdout).unwrap().lines().filter_map(stretch).collect()
}

#[test]
fn an_overload_holds_no_lock_for_long_and_ends_with_its_cause() {
    let run = Run::new();
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let cores = status.lines().find(|line| line.starts_with("Cpus_allowed_list")).unwrap();
    let core = cores.rsplit(['\t', ',', '-']).next().unwrap();
    let node = env!("CARGO_BIN_EXE_harbourline-node");
    let script = format!("#!/bin/sh\nexec taskset -c {core} '{node}' \"$@\"\n");
    fs::write(run.path("node-program"), script).unwrap();
    fs::set_permissions(run.path("node-program"), fs::Permissions::from_mode(0o700)).unwrap();
    fs::write(run.path("trace"), trace()).unwrap();

    // The replay fails if any answer is missing a minute after the trace.
    let mut replay = harbourline();
    replay.arg("replay").arg(run.path("trace"));
    for name in ["dir", "report", "node-program"] {
        replay.arg(format!("--{name}")).arg(run.path(name));
    }
    assert_succeeded(&replay.output().unwrap());
    run.assert_clean();
    let report = run.json("report");
    println!("{}: {}", report["longest_pending_ms"], report["tags"]);
    assert!(run.count("/tags/quote/overloaded") > 0, "the peers were not overloaded");
    assert!(run.count("/longest_pending_ms") < 10_000);
    assert!(run.count("/tags/after/sent") > 0 && run.count("/tags/after/overloaded") == 0);
    assert!(report["max_peer_rss_mb"].as_f64().unwrap() < MOST_MEMORY_MB);
}
