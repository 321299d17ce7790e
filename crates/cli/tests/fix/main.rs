//! The FIX gateway, between QuickFIX and real peers.

mod faults;
mod plain;
mod quickfix;
mod stops;
mod successors;
mod turns;

use plain::Plain;
use quickfix::QuickFix;
use serde_json::Value;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

const BUY: u8 = 1;
const SELL: u8 = 2;
const WHEN: &str = "60=20270101-00:00:00";

struct Network {
    dir: tempfile::TempDir,
    dev: Child,
    gateway: Option<Child>,
}

impl Network {
    fn start() -> Network {
        let dir = tempfile::tempdir().unwrap();
        let dev = harbourline(&dir, "dev --dir net").stdout(Stdio::null()).spawn().unwrap();
        let (network, started) = (Network { dir, dev, gateway: None }, Instant::now());
        while !network.dir.path().join("net/http.txt").exists() {
            assert!(started.elapsed() < Duration::from_secs(90), "the network did not start");
            std::thread::sleep(Duration::from_millis(20));
        }
        network
    }

    fn log_on(&self, name: &str) -> QuickFix {
        let own = self.dir.path().join("address");
        let file = if own.exists() { own } else { self.dir.path().join("net/fix.txt") };
        QuickFix::log_on(self.dir.path(), &fs::read_to_string(file).unwrap(), name)
    }

    /// Kills the gateway of its own, if it has one, and starts one on the same port.
    fn restart_gateway(&mut self, sessions: &str) {
        self.restart_gateway_with(sessions, Stdio::inherit());
    }

    fn restart_gateway_with(&mut self, sessions: &str, log: Stdio) {
        if let Some(mut old) = self.gateway.take() {
            old.kill().unwrap();
            old.wait().unwrap();
        }
        let file = |name| self.dir.path().join(name);
        // The host is this test's own, so no other program takes the port between two runs.
        let listen = fs::read_to_string(file("address")).unwrap_or("127.0.44.1:0".into());
        let config =
            format!("genesis = 'net/genesis.json'\ndata_dir = 'fix'\nlisten = '{listen}'\n");
        fs::write(file("fix.toml"), config + sessions).unwrap();
        let command = harbourline(&self.dir, "fix --config fix.toml")
            .stdout(Stdio::piped())
            .stderr(log)
            .spawn();
        let output = self.gateway.insert(command.unwrap()).stdout.take().unwrap();
        let line = BufReader::new(output).lines().next().unwrap().unwrap();
        fs::write(file("address"), line.rsplit(' ').next().unwrap()).unwrap();
    }

    fn ask(&self, command: &str, trader: &str) -> Value {
        let line =
            format!("{command} --json --genesis net/genesis.json --key net/setup/{trader}.key");
        serde_json::from_slice(&harbourline(&self.dir, &line).output().unwrap().stdout).unwrap()
    }

    /// Signals two of BTC's members, which leaves it no quorum.
    fn signal_btc(&self, signal: &str) {
        let dev = self.dev.id().to_string();
        let found =
            Command::new("pgrep").args(["-P", &dev, "-f", r"/[01]\.toml"]).output().unwrap();
        let members = String::from_utf8(found.stdout).unwrap();
        assert_eq!(members.lines().count(), 2);
        assert!(Command::new("kill").arg(signal).args(members.lines()).status().unwrap().success());
    }

    /// BTC and EUR, in atoms.
    fn totals(&self, trader: &str) -> [i128; 2] {
        let balances = self.ask("balances", trader);
        let rows = balances.get("balances").unwrap_or(&balances);
        let part = |row: usize, name: &str| scaled(rows[row][name].as_str().unwrap(), [8, 2][row]);
        [0, 1].map(|row| part(row, "free") + part(row, "escrowed"))
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.gateway.iter_mut().for_each(|gateway| _ = (gateway.kill(), gateway.wait()));
        _ = Command::new("kill").arg(self.dev.id().to_string()).status();
        _ = self.dev.wait();
    }
}

fn harbourline(dir: &tempfile::TempDir, line: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_harbourline"));
    command.args(line.split(' ')).current_dir(dir);
    command
}

fn scaled(decimal: &str, places: usize) -> i128 {
    let (whole, fraction) = decimal.split_once('.').unwrap_or((decimal, ""));
    format!("{whole}{fraction:0<places$}").parse().unwrap()
}

fn terms(name: &str, side: u8, size: &str, price: u32) -> String {
    format!("11={name}|55=BTC/EUR|54={side}|{WHEN}|38={size}|40=2|44={price}")
}

fn order(name: &str, side: u8, size: &str, price: u32) -> String {
    format!("35=D|{}", terms(name, side, size, price))
}

fn cancel(name: &str, old: &str) -> String {
    format!("35=F|41={old}|11={name}|55=BTC/EUR|54={SELL}|{WHEN}")
}

#[test]
fn each_request_gets_the_reports_that_the_dictionary_allows() {
    let network = Network::start();
    let [mut alice, mut bob] = ["alice", "bob"].map(|name| network.log_on(name));
    alice.send(&order("a", SELL, "1", 60000));
    let id = alice.expect("35=8|11=a|150=0|39=0|151=1.000").get(37).to_owned();
    bob.send(&(order("b", BUY, "0.4", 60100) + "|59=3"));
    bob.expect("150=0");
    let trade = bob.expect("150=F|39=2|32=0.400|31=60000|14=0.400|151=0.000|6=60000|851=2");
    assert_eq!(alice.expect("150=F|39=1|151=0.600|851=1").get(17), trade.get(17));

    alice.send(&format!("35=G|41=a|{}", terms("a2", SELL, "1", 60010)));
    alice.expect(&format!("150=5|39=1|37={id}|11=a2|41=a|14=0.400|151=0.600|44=60010"));
    bob.send("35=V|262=m|263=1|264=5|265=0|267=2|269=0|269=1|146=1|55=BTC/EUR");
    bob.expect("35=W|262=m|268=1|269=1|270=60010|271=0.600");
    alice.send(&format!("35=G|41=a2|{}", terms("a3", SELL, "999999", 60010)));
    alice.expect("35=9|11=a3|41=a2|434=2|39=1");
    network.ask("buy BTC/EUR 0.2 60010", "carol");
    alice.expect("150=F|11=a2|14=0.600|6=60003.3333333");
    bob.expect("35=W|271=0.400");
    bob.send("35=V|262=m|263=2|264=5|267=1|269=0|146=1|55=BTC/EUR");
    bob.send(&(order("fok", BUY, "1", 60100) + "|59=4"));
    bob.until("11=fok|150=4|39=4|14=0.000");
    bob.send(&(order("maker", BUY, "1", 60100) + "|18=6"));
    bob.expect("11=maker|150=8");

    alice.send(&cancel("a4", "a2"));
    alice.expect("150=4|39=4|11=a4|41=a2|14=0.600|151=0.000");
    alice.send(&cancel("a5", "a4"));
    alice.expect("35=9|102=0|39=4");
    alice.send(&cancel("a6", "nothing"));
    alice.expect("35=9|102=1");
    alice.send("35=H|11=a4|55=BTC/EUR|54=2");
    alice.expect("150=I|39=4|14=0.600");
    for used in ["a", "a4"] {
        alice.send(&order(used, SELL, "1", 10));
        alice.expect(&format!("35=8|150=8|103=6|11={used}|37={id}|39=4|14=0.600"));
    }
    for bad in [order("x", SELL, "0.0001", 10), order("y", SELL, "999999", 10)] {
        alice.send(&bad);
        alice.expect("35=8|150=8|39=8");
    }
    alice.send(&order("large", SELL, "1", 60000));
    alice.expect("11=large|150=0");
    network.ask("buy BTC/EUR 0.4 60000", "carol");
    alice.expect("11=large|150=F");
    alice.send(&format!("35=G|41=large|{}", terms("less", SELL, "0.4", 60000)));
    alice.expect("150=5|39=2|11=less|41=large|38=0.400|14=0.400|151=0.000");
    alice.send("35=H|11=less|55=BTC/EUR|54=2");
    alice.expect("150=I|39=2|14=0.400|151=0.000");
    let soon = (jiff::Timestamp::now() + Duration::from_secs(3)).strftime("%Y%m%d-%H:%M:%S%.3f");
    alice.send(&format!("{}|59=6|126={soon}", order("dated", SELL, "1", 70000)));
    alice.until("11=dated|150=C|39=C");
    alice.send("35=D|55=BTC/EUR");
    alice.expect("35=3|371=11|373=1");
    alice.send("35=R|131=q|146=1|55=BTC/EUR");
    alice.expect("35=j|372=R");

    for n in 0..50 {
        alice.send(&order(&format!("q{n}"), SELL, "0.001", 70000));
        if n % 2 == 0 {
            alice.send(&cancel(&format!("c{n}"), &format!("q{n}")));
        }
    }
    let before = alice.reports("150=4").len();
    alice.send(&format!("35=q|11=all|530=7|{WHEN}"));
    alice.until("35=r|11=all|531=7");
    while alice.reports("150=4").len() < before + 50 {
        alice.next();
    }
}

#[test]
fn a_market_order_goes_by_size_or_cost_and_slips_no_further_than_asked() {
    let network = Network::start();
    let (mut maker, mut taker) = (network.log_on("bob"), network.log_on("alice"));
    let at_market =
        |name: &str, more: &str| format!("35=D|11={name}|55=BTC/EUR|54=1|{WHEN}|40=1|{more}");
    taker.send(&at_market("empty", "38=1"));
    taker.expect("11=empty|150=8|58=nothing is on offer");
    for (name, price) in [("a", 1000), ("b", 1020), ("c", 1100)] {
        maker.send(&order(name, SELL, "0.1", price));
        maker.expect(&format!("11={name}|150=0"));
    }
    taker.send(&at_market("cost", "152=50.5"));
    taker.expect("11=cost|150=0|40=2|44=1010|38=0.050|59=3");
    taker.expect("11=cost|150=F|39=2|31=1000");
    taker.send(&at_market("size", "38=1|211=500|836=1"));
    taker.expect("11=size|150=0|44=1050");
    taker.expect("11=size|150=F|31=1000|32=0.050");
    taker.expect("11=size|150=F|31=1020");
    taker.expect("11=size|150=4|14=0.150");
    for (more, tag) in [
        ("38=1|44=1000", 44),
        ("38=1|152=5", 38),
        ("152=0.5", 152),
        ("38=1|59=1", 59),
        ("38=1|211=50", 836),
        ("38=1|211=-1|836=1", 211),
    ] {
        taker.send(&at_market("bad", more));
        assert!(taker.expect("11=bad|150=8").get(58).starts_with(&format!("tag {tag}:")), "{more}");
    }
}

#[test]
fn no_fill_is_lost_or_reported_twice_when_either_side_is_killed() {
    const TRADES: usize = 600;
    let mut network = Network::start();
    let alices = harbourline_types::fixture::trader_key(0).public();
    let sessions = format!(
        "sessions.alice.key = 'net/setup/alice.key'\nsessions.copy.account = '{alices}'\n\
         sessions.bob.key = 'net/setup/bob.key'\n\
         sessions.carol = {{ key = 'net/setup/carol.key', cancel_on_disconnect = true }}"
    );
    network.restart_gateway(&sessions);
    let before = ["alice", "bob"].map(|name| network.totals(name));
    let [mut copy, mut alice, mut bob] = ["copy", "alice", "bob"].map(|name| network.log_on(name));
    alice.send(&order("quote", SELL, "1", 60010));
    alice.expect("150=0");

    for n in 0..TRADES {
        bob.send(&(order(&n.to_string(), BUY, "0.001", 60010) + "|59=3"));
        match n {
            100 | 350 | 550 => {
                bob.until("150=F");
                network.restart_gateway(&sessions);
                bob.until("35=A");
            }
            200 => alice.kill(),
            400 => alice.restart(),
            // QuickFIX itself loses what it has yet to read from the pipe.
            450 => {
                bob.until("11=450");
                bob.kill();
                bob.restart();
            }
            _ => std::thread::sleep(Duration::from_millis(2)),
        }
    }
    for (client, fill) in [(&mut alice, "150=F"), (&mut bob, "150=F"), (&mut copy, "35=AE")] {
        while client.reports(fill).len() < TRADES {
            client.next();
        }
    }
    for ((client, name), (sign, before)) in
        [(&alice, "alice"), (&bob, "bob")].into_iter().zip([-1, 1].into_iter().zip(before))
    {
        let booked = client.reports("150=F").values().fold(before, |[btc, eur], fill| {
            let size = sign * scaled(fill.get(32), 8);
            [btc + size, eur - size * scaled(fill.get(31), 2) / 100_000_000]
        });
        assert_eq!(booked, network.totals(name));
    }
    assert!(copy.reports("35=AE").keys().all(|id| alice.reports("150=F").contains_key(id)));

    let mut carol = network.log_on("carol");
    carol.send(&order("left", SELL, "1", 90000));
    carol.expect("150=0");
    carol.kill();
    carol.restart();
    carol.until("11=left|150=4");
}

fn sent_ago(seconds: u64) -> String {
    let time = jiff::Timestamp::now() - Duration::from_secs(seconds);
    time.strftime("%Y%m%d-%H:%M:%S%.3f").to_string()
}

/// A message of the session `bot`, from its type, the rest of its header, and its body.
fn frame(kind: &str, header: &str, body: &str) -> String {
    let time = if header.contains("52=") { String::new() } else { format!("|52={}", sent_ago(0)) };
    let body = format!("35={kind}|49=bot|56=HARBOURLINE|{header}{time}|{body}|").replace("||", "|");
    let frame = format!("8=FIX.4.4|9={}|{body}", body.len()).replace('|', "\x01");
    format!("{frame}10={:03}\x01", frame.bytes().fold(0, u8::wrapping_add))
}

/// Sends `frames` on one connection, and gives all that comes until the gateway closes it.
fn converse(network: &Network, frames: &[String]) -> String {
    let address = fs::read_to_string(network.dir.path().join("address")).unwrap();
    let (mut socket, mut heard) = (TcpStream::connect(address).unwrap(), String::new());
    socket.write_all(frames.concat().as_bytes()).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    socket.read_to_string(&mut heard).unwrap();
    heard.replace('\x01', "|")
}

#[test]
fn a_session_needs_its_password_its_numbers_in_order_and_heartbeats() {
    let mut network = Network::start();
    let [owner, key] = [0, 1].map(|number| harbourline_types::fixture::trader_key(number).public());
    network.ask(&format!("key grant {key}"), "alice");
    let session = format!("key = 'net/setup/bob.key', account = '{owner}', password = 'open'");
    network.restart_gateway(&format!("sessions.bot = {{ {session} }}"));
    let logon = |number| frame("A", &format!("34={number}"), "98=0|108=1|554=open");
    assert_eq!(converse(&network, &[frame("A", "34=1", "98=0|108=1|554=shut")]), "");
    let late = frame("A", &format!("34=1|52={}", sent_ago(3600)), "98=0|108=1|554=open");
    assert_eq!(converse(&network, &[late]), "");

    let sell = |name, header: &str| frame("D", header, &terms(name, SELL, "1", 70000));
    let frames = [
        logon(1),
        sell("damaged", "34=2").replace("70000", "70001"),
        sell("fresh", "34=2"),
        sell("stale", &format!("34=3|43=Y|122={}", sent_ago(60))),
        frame("0", "34=9", ""),
    ];
    let heard = converse(&network, &frames);
    for part in ["|58=the order is stale|", "|7=4|16=0|", "|35=1|"] {
        assert!(heard.contains(part), "{part} is not in {heard}");
    }
    assert!(!heard.contains("|35=5|") && !heard.contains("damaged"), "{heard}");
    assert!(converse(&network, &[logon(1)]).contains("expecting 4 but received 1"));
    let heard = converse(&network, &[logon(4), frame("2", "34=5", "7=1|16=0")]);
    assert!(heard.contains("|123=Y|") && heard.contains("|11=fresh|17=N-"), "{heard}");
    assert!(network.ask("orders", "alice").to_string().contains("70000"));
}
