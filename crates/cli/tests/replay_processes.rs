//! Replays on several hosts, and what `replay` and `dev` do to the machine that they run on.

mod replaying;

use std::io::{BufRead, BufReader};
use std::net::{SocketAddr, TcpStream};
use std::thread::sleep;
use std::time::{Duration, Instant};

use harbourline_testbed::ports;
use replaying::{EXAMPLE, Run, assert_succeeded, harbourline, printed};

#[track_caller]
fn eventually(holds: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < deadline, "it never came true");
        sleep(Duration::from_millis(20));
    }
}

/// Otherwise a cancel races its order's wait for room.
const EVERY_LINE: &str = "--send-early-cancels";

#[test]
fn four_hosts_share_a_trace_its_faults_and_its_audit() {
    let trace = "gen:edits=0,assets=3,traders=400,rate=200,seconds=3,races=hundred,fault=wipe";
    let reserved = ports::reserve([127, 0, 0, 1].into(), 1, 1).unwrap();
    let port = reserved[0].number.to_string();
    let runs = ["0", "1", "2", "3"].map(|index| {
        let hosts = "--hosts=127.0.0.1,127.0.0.2,127.0.0.3,127.0.0.4";
        let run = Run::new();
        (
            run.start(trace, &[hosts, EVERY_LINE, "--host-index", index, "--meeting-port", &port]),
            run,
        )
    });
    let runs = runs.map(|(child, run)| (child.wait_with_output().unwrap(), run));
    for (output, run) in &runs {
        assert_succeeded(output);
        assert_eq!(run.path("dir/peers").read_dir().unwrap().count(), 3);
    }
    let first = &runs[0].1;
    first.assert_clean();
    let lines = trace.parse::<harbourline_trace::Source>().unwrap().open().unwrap().count() as u64;
    assert_eq!((first.count("/machines"), first.count("/actions")), (4, lines - 1));
    assert_eq!(first.count("/tags/race-hundred/filled"), 200);
}

#[test]
fn a_fragile_host_that_dies_rejoins_and_its_traders_lose_no_answer() {
    let trace = "gen:edits=0,assets=3,traders=400,rate=100,seconds=4";
    let reserved = ports::reserve([127, 0, 0, 1].into(), 1, 1).unwrap();
    let port = reserved[0].number.to_string();
    let runs = [(); 4].map(|()| Run::new());
    let start = |index: usize, more: &[&str]| {
        let (hosts, own) = ("--hosts=127.0.0.1,127.0.0.2,127.0.0.3,127.0.0.5", index.to_string());
        let flags =
            [hosts, EVERY_LINE, "--fragile=3", "--host-index", &own, "--meeting-port", &port];
        runs[index].start(trace, &[&flags, more].concat())
    };
    let mut hosts = [0, 1, 2, 3].map(|index| start(index, &[]));
    let mut said = BufReader::new(hosts[0].stderr.as_mut().unwrap()).lines();
    assert!(said.any(|line| line.unwrap().starts_with("replaying")));
    sleep(Duration::from_secs(2));
    hosts[3].kill().unwrap();
    hosts[3].wait().unwrap();
    eventually(|| runs[3].processes() == 0);
    hosts[3] = start(3, &["--rejoin"]);
    for host in hosts {
        assert_succeeded(&host.wait_with_output().unwrap());
    }
    runs[0].assert_clean();
    let lines = trace.parse::<harbourline_trace::Source>().unwrap().open().unwrap().count() as u64;
    assert_eq!(runs[0].count("/actions"), lines);
}

#[test]
fn a_killed_replay_leaves_no_peer_behind_though_some_are_paused() {
    let run = Run::new();
    let mut replay = run.start("gen:assets=2,rate=0,seconds=600,fault=pause,window-at=0", &[]);
    eventually(|| run.processes() == 9);
    sleep(Duration::from_secs(3));
    replay.kill().unwrap();
    replay.wait().unwrap();
    eventually(|| run.processes() == 0);
}

#[test]
fn a_lingering_replay_serves_http_below_each_peers_port() {
    let run = Run::new();
    let replay = run.start(EXAMPLE, &["--http", "--linger", "5"]);
    let urls = || std::fs::read_to_string(run.path("dir/http.txt")).unwrap_or_default();
    eventually(|| !urls().is_empty());
    let assets = run.json("dir/genesis.json")["assets"].as_array().unwrap().clone();
    let members = assets.iter().flat_map(|asset| asset["members"].as_array().unwrap());
    let below = |member: &serde_json::Value| {
        let mut address: SocketAddr = member["address"].as_str().unwrap().parse().unwrap();
        address.set_port(address.port() - 1);
        TcpStream::connect(address).unwrap();
        format!("http://{address}\n")
    };
    assert_eq!(urls(), members.map(below).collect::<String>());
    assert_succeeded(&replay.wait_with_output().unwrap());
}

#[test]
fn a_malformed_line_stops_the_replay_before_it_starts() {
    let run = Run::new();
    let text = std::fs::read_to_string(EXAMPLE).unwrap() + "\n{\"op\":\"cancel\"}\n";
    std::fs::write(run.path("trace"), text).unwrap();
    let output = run.start(run.path("trace").to_str().unwrap(), &[]).wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(printed(&output).contains("line 11: `id` is missing"), "{}", printed(&output));
    assert!(!run.path("dir").exists());
}

#[test]
fn the_demonstration_shows_a_verified_trade_and_stops() {
    let run = Run::new();
    let output =
        harbourline().args(["dev", "--demo", "--dir"]).arg(run.path("dir")).output().unwrap();
    assert_succeeded(&output);
    assert!(
        printed(&output).contains("bob bought 0.200 BTC from alice at 60000 EUR"),
        "{}",
        printed(&output)
    );
    assert_eq!(run.processes(), 0);
}

#[test]
fn a_command_whose_reader_has_gone_ends_as_it_would_have() {
    let run = Run::new();
    let [dir, report] = ["dir", "report"].map(|name| run.path(name).display().to_string());
    let status = |arguments: &[&str]| {
        let (_, closed) = std::io::pipe().unwrap();
        let mut command = harbourline();
        command.args(arguments).stdout(closed.try_clone().unwrap()).stderr(closed);
        command.status().unwrap().code()
    };
    assert_eq!(status(&["audit", &dir]), Some(1));
    assert_eq!(status(&["dev", "--demo"]), Some(0));
    assert_eq!(status(&["replay", EXAMPLE, "--dir", &dir, "--report", &report]), Some(0));
    assert_eq!(status(&["audit", &dir]), Some(0));
}

#[test]
fn dev_stops_its_peers_on_ctrl_c() {
    let run = Run::new();
    let dev = harbourline().args(["dev", "--dir"]).arg(run.path("dir")).spawn().unwrap();
    eventually(|| run.path("dir/http.txt").exists());
    assert_eq!(run.processes(), 13);
    let pid = rustix::process::Pid::from_child(&dev);
    rustix::process::kill_process(pid, rustix::process::Signal::INT).unwrap();
    assert_succeeded(&dev.wait_with_output().unwrap());
    assert_eq!(run.processes(), 0);
}
