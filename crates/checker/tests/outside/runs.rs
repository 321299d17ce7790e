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

/// Runs `harbourline-check run`, which must pass, and gives its record. One network runs at a time.
pub fn run(options: &str) -> Vec<Event> {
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
    let said = [output.stderr, output.stdout].concat();
    if !output.status.success() {
        let record = dir.path().with_extension("record");
        let kept = std::fs::rename(dir.path().join("record"), &record).map(|()| record);
        panic!(
            "`run {options}` failed, with the record {kept:?}:\n{}",
            String::from_utf8_lossy(&said)
        );
    }
    log::read(&dir.path().join("record")).unwrap()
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
