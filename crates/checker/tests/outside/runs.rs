//! Runs on real peers.

use crate::forgery::Forgery;
use harbourline_checker::check::check;
use harbourline_checker::log::{self, Event};
use std::net::UdpSocket;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

/// The UDP port of the same number is a lock on the runs' ports, between processes too.
fn take_turn() -> UdpSocket {
    loop {
        match UdpSocket::bind("127.0.0.1:9100") {
            Ok(turn) => return turn,
            Err(error) => assert_eq!(error.kind(), std::io::ErrorKind::AddrInUse),
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}

/// Moves the record and the peers' logs to a folder that outlives the test, and prints how any peer panicked.
fn keep_evidence(dir: &Path) -> PathBuf {
    let kept = dir.with_extension("failed");
    std::fs::create_dir_all(&kept).unwrap();
    let _ = std::fs::rename(dir.join("record"), kept.join("record"));
    for folder in std::fs::read_dir(dir).unwrap().flatten() {
        let Ok(log) = std::fs::read_to_string(folder.path().join("node.log")) else { continue };
        let panic = log.lines().skip_while(|line| !line.contains("panicked")).take(3);
        panic.for_each(|line| eprintln!("{:?}: {line}", folder.file_name()));
        std::fs::write(kept.join(folder.file_name()).with_extension("log"), log).unwrap();
    }
    kept
}

/// A run's record, or what went wrong.
pub type Outcome = Result<Vec<Event>, String>;

/// Runs `harbourline-check run`. One network runs at a time.
pub fn try_run(options: &str) -> Outcome {
    let _turn = take_turn();
    let checker = Path::new(env!("CARGO_BIN_EXE_harbourline-check"));
    let binary = std::env::var_os("HARBOURLINE")
        .map_or(checker.with_file_name("harbourline"), PathBuf::from);
    assert!(binary.exists(), "run `cargo build` first, or set HARBOURLINE to the program");
    let dir = tempfile::tempdir().unwrap();
    let mut command = Command::new(checker);
    command.arg("run").arg("--binary").arg(binary).arg("--dir").arg(dir.path());
    // Below the ports that replays pick, which other tests may be running.
    command.args(["--assets", "4", "--traders", "8", "--port", "9100"]).args(options.split(' '));
    let output = command.output().unwrap();
    if !output.status.success() {
        let kept = keep_evidence(dir.path());
        let said = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
        let is_news = |line: &&str| !line.ends_with("checked  ok") && !line.ends_with("not arise");
        let said = Vec::from_iter(said.lines().filter(is_news)).join("\n");
        return Err(format!(
            "`run {options}` failed. Its record and logs are in {kept:?}:\n{said}"
        ));
    }
    Ok(log::read(&dir.path().join("record")).unwrap())
}

/// Fails the test unless the run has passed. A panic would print a backtrace after the breaches.
pub fn passed(outcome: Outcome) -> Vec<Event> {
    outcome.unwrap_or_else(|text| {
        eprintln!("{text}");
        std::panic::resume_unwind(Box::new(text))
    })
}

pub fn run(options: &str) -> Vec<Event> {
    passed(try_run(options))
}

#[test]
fn every_promise_holds_under_seeded_faults() {
    let events = run("--seed 1 --seconds 30 --rate 8");
    assert!(events.iter().any(|event| matches!(event, Event::Outage(_))));
    assert!(events.iter().filter(|event| matches!(event, Event::Fault { .. })).count() > 4);
}

#[test]
fn answers_outlive_a_restart_from_checkpoints() {
    let events = run("--seed 3 --seconds 10 --rate 8 --group-fault all-killed --checkpoint-kib 16");
    let report = check(&events).unwrap();
    assert!(report.checks.iter().any(|it| it.0 == "answers outlive restarts" && it.1.checked > 0));
}

#[test]
fn a_record_may_begin_with_stalls_but_needs_its_start() {
    let mut events = Forgery::new().0;
    events.splice(..0, [0, 400].map(|from_ms| Event::Stall { from_ms, to_ms: from_ms + 400 }));
    assert!(check(&events).unwrap().checks.iter().all(|it| it.1.breaches.is_empty()));
    events.retain(|it| !matches!(it, Event::Start { .. }));
    assert_eq!(check(&events).err().unwrap().to_string(), "the record has no start");
}
