//! Follows docs/operating.md with the real programs: firms found a network, run it and change it.

mod custodian;
mod diagnosing;
mod filling;
mod gateway;
mod growing;
mod handing_over;
mod moving;
mod privacy;
mod proxying;
mod released;
mod repeating;
mod returning;
mod sickness;
mod upgrading;
mod voting;

use serde_json::{Value, json};
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

const BINARY: &str = env!("CARGO_BIN_EXE_harbourline");
const SPEC: &str = include_str!("../../../examples/network/network.toml");
const NODE: &str = env!("CARGO_BIN_EXE_harbourline-node");
const PATIENCE: Duration = Duration::from_secs(60);

/// A founded network of BTC and EUR, in which `seller` and `buyer` have funds.
struct Network {
    /// Each running peer, by its directory.
    running: Vec<(String, Child)>,
    root: tempfile::TempDir,
    port: u16,
}

impl Drop for Network {
    fn drop(&mut self) {
        for (name, child) in &mut self.running {
            drop(child.kill().and_then(|()| child.wait()));
            if std::thread::panicking() {
                let log = fs::read_to_string(self.root.path().join(&name).join("log"));
                eprintln!("--- {name}\n{}", log.unwrap_or_default());
            }
        }
    }
}

fn founders() -> impl Iterator<Item = String> {
    ["BTC", "EUR"].into_iter().flat_map(|asset| (0..4).map(move |firm| format!("{asset}-{firm}")))
}

fn in_time<T>(mut attempt: impl FnMut() -> Option<T>) -> Option<T> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let done = attempt();
        if done.is_some() || Instant::now() >= deadline {
            return done;
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}

fn eventually<T>(what: &str, attempt: impl FnMut() -> Option<T>) -> T {
    in_time(attempt).unwrap_or_else(|| panic!("timed out waiting for {what}"))
}

impl Network {
    /// Each test gives a port of its own.
    fn found(port: u16) -> Network {
        Network::found_with(port, "")
    }

    /// Its groups may hand over one seat after another.
    fn found_without_gap(port: u16) -> Network {
        Network::found_with(port, "timings = { handover_gap_ms = 0 }")
    }

    /// With `settings` at the top of the spec.
    fn found_with(port: u16, settings: &str) -> Network {
        Network::found_by(port, &format!("{settings}\n{SPEC}"), founders().collect())
    }

    fn found_by(port: u16, spec: &str, members: Vec<String>) -> Network {
        let network = Network { running: Vec::new(), root: tempfile::tempdir().unwrap(), port };
        (1..).zip(&members).for_each(|(host, name)| network.new_member(name, host));
        let [seller, buyer] = ["seller", "buyer"].map(|trader| {
            network.json(&format!("key new --key {trader} --json"))["account"].to_string()
        });
        let balances = format!("account,asset,amount\n{seller},BTC,1\n{buyer},EUR,100000\n");
        fs::write(network.path("balances.csv"), balances).unwrap();
        fs::write(network.path("network.toml"), spec).unwrap();
        network.assemble(members.clone(), ".").unwrap();
        for name in members {
            network.ok(&format!("member config {name} --genesis genesis.json"));
        }
        network
    }

    /// Loopback addresses made from the process id keep runs on one machine apart.
    fn new_member(&self, name: &str, host: u8) {
        let ([_, _, high, low], port) = (std::process::id().to_be_bytes(), self.port);
        let (asset, firm) = name.split_once('-').unwrap();
        let address = format!("127.{high}.{low}.{host}:{port}");
        self.ok(&format!(
            "member new {name} --firm firm-{firm} --asset {asset} --address {address}"
        ));
    }

    fn assemble(&self, members: Vec<String>, out: &str) -> Result<String, String> {
        let descriptors = members.join("/member.json ");
        let inputs = "--spec network.toml --balances balances.csv";
        self.run(&format!("genesis assemble {inputs} --out {out} {descriptors}/member.json"))
    }

    fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    fn run(&self, arguments: &str) -> Result<String, String> {
        let mut command = Command::new(BINARY);
        let output = command.args(arguments.split(' ')).current_dir(&self.root).output().unwrap();
        let [out, error] = [output.stdout, output.stderr].map(|s| String::from_utf8(s).unwrap());
        if output.status.success() { Ok(out) } else { Err(out + &error) }
    }

    fn ok(&self, arguments: &str) -> String {
        self.run(arguments).unwrap_or_else(|error| panic!("{arguments}: {error}"))
    }

    fn json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.ok(arguments)).unwrap()
    }

    /// The groups, if `status` finds nothing wrong with them. Slow disks are this machine's, and not theirs.
    fn sound_groups(&self, flags: &str) -> Result<Value, String> {
        let result = self.run(format!("status --json {flags}").trim_end());
        let (Ok(text) | Err(text)) = result.clone();
        let printed = serde_json::Deserializer::from_str(&text).into_iter::<Value>().next();
        let Some(Ok(groups)) = printed else { return Err(text) };
        let each = groups.as_array().unwrap().iter().map(|it| it["troubles"].as_array().unwrap());
        let troubles = Vec::from_iter(each.flatten().flat_map(Value::as_str));
        assert_eq!(result.is_ok(), troubles.is_empty(), "{text}");
        let is_sound = troubles.iter().all(|it| it.starts_with("it is slow, since the disks of"));
        if is_sound { Ok(groups) } else { Err(text) }
    }

    /// Starts a peer after the shell command `before`, which may set `allow` to a flag, and `within` to
    /// a command that runs it.
    fn start(&mut self, name: &str, before: &str) {
        let script = format!(
            "{before}; exec $within \"$0\" $allow --die-with-parent --config {name}/node.toml"
        );
        let log = File::create(self.path(name).join("log")).unwrap();
        let mut command = Command::new("sh");
        command.args(["-c", &script, NODE]).current_dir(&self.root).stderr(log);
        self.running.push((name.to_owned(), command.spawn().unwrap()));
    }

    fn start_all(&mut self) {
        founders().for_each(|name| self.start(&name, "true"));
        self.await_ready([4, 4]);
    }

    fn await_ready(&self, ready: [u64; 2]) -> Value {
        eventually("members to be ready", || {
            let groups = self.sound_groups("").ok()?;
            (0..2).all(|group| groups[group]["ready"] == ready[group]).then_some(groups)
        })
    }

    /// Signals a peer, and returns its exit code.
    fn stop(&mut self, name: &str, signal: &str) -> Option<i32> {
        let id = self.running.iter().find(|peer| peer.0 == name).unwrap().1.id();
        Command::new("sh").args(["-c", &format!("kill -{signal} {id}")]).status().unwrap();
        self.await_end(name).0
    }

    /// The exit code and the log of a peer that ends.
    fn await_end(&mut self, name: &str) -> (Option<i32>, String) {
        let at = self.running.iter().position(|peer| peer.0 == name).unwrap();
        let child = &mut self.running[at].1;
        let status = eventually("the peer to end", || child.try_wait().unwrap());
        self.running.remove(at).1.wait().unwrap();
        (status.code(), fs::read_to_string(self.path(name).join("log")).unwrap())
    }

    /// Trades 0.01 BTC, and checks the certificate against the genesis file.
    fn trade(&self, certificate: &str) {
        self.ok("sell BTC/EUR 0.01 60000 --key seller");
        self.ok(&format!("buy BTC/EUR 0.01 60000 --tif fok --key buyer --save {certificate}"));
        self.ok(&format!("verify {certificate}"));
    }

    fn assert_bought(&self, btc: &str) {
        eventually("the fills to settle", || {
            self.ok("balances --key buyer --asset BTC").contains(btc).then_some(())
        });
    }
}

#[test]
fn only_the_user_who_assembles_can_read_the_opening_balances() {
    use std::os::unix::fs::PermissionsExt;
    let network = Network::found(17399);
    let modes = || {
        ["", "custodians/0-BTC/", "custodians/1-EUR/"].map(|folder| {
            let file = network.path(&format!("{folder}opening.bin"));
            fs::metadata(file).unwrap().permissions().mode() & 0o777
        })
    };
    assert_eq!(modes(), [0o600; 3]);
    fs::set_permissions(network.path("opening.bin"), fs::Permissions::from_mode(0o644)).unwrap();
    network.assemble(founders().collect(), ".").unwrap();
    assert_eq!(modes(), [0o600; 3]);
}

#[test]
fn all_who_assemble_get_one_hash_and_weak_groups_are_named() {
    let network = Network::found(17401);
    let report = network.ok("genesis check genesis.json");
    assert!(report.contains("market BTC/EUR: size step 0.001, price step 10\n"), "{report}");
    assert!(report.contains("asset EUR: supply 100000.00") && report.contains("2 of the 2 groups"));
    let warnings: Vec<_> = report.lines().filter(|line| line.starts_with("warning")).collect();
    assert!(matches!(warnings[..], [only] if only.contains("add two witnesses")), "{report}");
    let mut members: Vec<_> = founders().collect();
    members.reverse();
    assert_eq!(network.assemble(members.clone(), "again"), Ok(report));

    members.pop();
    let error = network.assemble(members.clone(), "short").unwrap_err();
    assert!(error.contains("BTC needs 4 descriptors, but has 3"), "{error}");
    network.new_member("btc-1", 3);
    members.push("btc-1".into());
    assert!(network.assemble(members.clone(), ".").unwrap_err().contains("already exists"));
    let report = network.assemble(members, "weak").unwrap();
    assert!(report.contains("the firm \"firm-1\" has two or more BTC seats"), "{report}");
    assert!(report.contains("the host \"127."), "{report}");
    let hash = report.split_whitespace().last().unwrap();
    assert!(network.run(&format!("genesis check genesis.json --expect {hash}")).is_err());

    let refusal = network.run("node --config BTC-0/node.toml --allow-faults").unwrap_err();
    assert!(refusal.contains("only on a test network"), "{refusal}");
}

#[test]
fn unusual_timers_are_shown_and_impossible_ones_refused() {
    let network = Network::found(17405);
    let spec = fs::read_to_string(network.path("network.toml")).unwrap();
    let assemble = |timer: &str| {
        fs::write(network.path("network.toml"), format!("{spec}[timings]\n{timer}")).unwrap();
        network.assemble(founders().collect(), "timed")
    };
    for timer in ["admit_window_ms = 0", "appeal_after_ms = 9223372036854775807"] {
        assert!(assemble(timer).unwrap_err().contains("must be from 1 to 86400000"), "{timer}");
    }
    let report = assemble("retry_for_ms = 0").unwrap();
    let timers: Vec<_> = report.lines().filter(|line| line.starts_with("timer")).collect();
    assert_eq!(timers, ["timer retry_for_ms: 0, in place of 3000"]);
}

#[test]
fn a_peer_starts_in_a_folder_that_has_another_path_as_under_a_containers_mount() {
    let mut network = Network::found(17921);
    let moved = tempfile::tempdir().unwrap();
    fs::rename(&network.root, &moved).unwrap();
    network.root = moved;
    network.start_all();
    network.trade("fill.json");
}

#[test]
fn a_peer_starts_with_all_its_files_in_one_folder_as_the_systemd_unit_has_them() {
    let mut network = Network::found(17931);
    fs::create_dir_all(network.path("etc/harbourline")).unwrap();
    for file in ["BTC-0/node.toml", "BTC-0/peer.key", "genesis.json", "opening.bin"] {
        let name = file.rsplit('/').next().unwrap();
        fs::copy(network.path(file), network.path("etc/harbourline").join(name)).unwrap();
    }
    network.start("etc/harbourline", "true");
    founders().skip(1).for_each(|name| network.start(&name, "true"));
    network.await_ready([4, 4]);
}

#[test]
fn a_member_is_replaced_while_trading_goes_on() {
    let mut network = Network::found(17402);
    network.start_all();
    network.trade("before");
    let peer = network.json("status --local --config BTC-0/node.toml")["peer"]["peer"].clone();
    let seat = format!("BTC/{peer}");
    assert_eq!(network.stop("BTC-0", "TERM"), Some(0));
    assert!(network.await_ready([3, 4])[0]["silent"].as_array().unwrap().contains(&peer));

    network.new_member("BTC-9", 9);
    network.ok(&format!("member config BTC-9 --genesis genesis.json --seat {seat}"));
    network.start("BTC-9", "true");
    let answers = [1, 2, 3].map(|firm| {
        network.ok(&format!(
            "member approve BTC-9/member.json --seat {seat} --config BTC-{firm}/node.toml"
        ))
    });
    assert!(answers[1].contains("once 3 members have approved"), "{answers:?}");
    assert_eq!(network.await_ready([4, 4])[0]["epoch"], 1);

    // With another founder down, a certificate needs the new member's signature.
    network.stop("BTC-1", "KILL");
    network.trade("after");
    network.ok("verify before");
    network.assert_bought("0.02000000");
}

#[test]
fn a_peer_stops_when_a_write_fails_and_loses_nothing() {
    let mut network = Network::found(17403);
    network.start_all();
    let refusal = network.run("node --config BTC-0/node.toml").unwrap_err();
    assert!(refusal.contains("another process is using"), "{refusal}");
    let fault = harbourline_node::admin::Fault::ClockOffset { ms: 1 };
    let refusal = harbourline_node::admin::inject(&network.path("BTC-0/data"), fault).unwrap_err();
    assert!(refusal.to_string().contains("--allow-faults"), "{refusal}");

    // The limit lets the first log file be made, and refuses the next, which is larger.
    assert_eq!(network.stop("BTC-0", "INT"), Some(0));
    network.start("BTC-0", "ulimit -f 256");
    network.await_ready([4, 4]);
    let mut trades = 0;
    eventually("the write to fail", || {
        trades += 1;
        network.trade(&format!("certificate-{trades}"));
        network.running.last_mut().unwrap().1.try_wait().unwrap()
    });
    let (code, log) = network.await_end("BTC-0");
    assert!(code == Some(1) && log.contains("the disk failed"), "{log}");

    for name in founders().skip(1) {
        network.stop(&name, "KILL");
    }
    network.start_all();
    network.assert_bought(&format!("0.{trades:02}000000"));
}
