//! The trader's commands, on a real local network.

mod calling;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

const PROGRAM: &str = env!("CARGO_BIN_EXE_harbourline");

/// A process that is killed when this is dropped. `dev`'s peers die with it.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        drop(self.0.kill().and_then(|()| self.0.wait()));
    }
}

/// `harbourline dev`, where alice, bob and carol each start with 100 BTC, 10,000,000 EUR and
/// 1,000 GOLD, and carol holds the reserves.
struct Dev {
    process: Option<Running>,
    dir: tempfile::TempDir,
}

/// Waits for something that follows an answer, such as the maker's settlement.
#[track_caller]
fn eventually<T: PartialEq + std::fmt::Debug>(expected: T, mut find: impl FnMut() -> T) {
    let deadline = Instant::now() + Duration::from_secs(90);
    while find() != expected && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(50));
    }
    assert_eq!(find(), expected);
}

impl Dev {
    fn start() -> Dev {
        let dir = tempfile::tempdir().unwrap();
        let mut command = Command::new(PROGRAM);
        command.args(["dev", "--dir", "net"]).current_dir(&dir).stdout(Stdio::null());
        let process = Some(Running(command.spawn().unwrap()));
        eventually(true, || dir.path().join("net/http.txt").exists());
        Dev { process, dir }
    }

    /// `line` is split at spaces, and an underscore stands for a space inside an argument.
    fn command(&self, who: &str, line: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.args(line.split(' ').map(|word| word.replace('_', " "))).current_dir(&self.dir);
        command.env_clear().env("HARBOURLINE_GENESIS", "net/genesis.json");
        command.env("HARBOURLINE_KEY", format!("net/setup/{who}.key"));
        command
    }

    fn output(&self, who: &str, line: &str) -> Output {
        self.command(who, line).output().unwrap()
    }

    #[track_caller]
    fn text(&self, who: &str, line: &str) -> String {
        let output = self.output(who, line);
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    fn json(&self, who: &str, line: &str) -> Value {
        serde_json::from_str(&self.text(who, &format!("{line} --json"))).unwrap()
    }

    #[track_caller]
    fn id(&self, who: &str, line: &str) -> String {
        self.json(who, line)["id"].as_str().unwrap().to_owned()
    }

    #[track_caller]
    fn fails(&self, who: &str, line: &str, message: &str) {
        let output = self.output(who, line);
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(
            matches!(output.status.code(), Some(1 | 2)) && said.contains(message),
            "{line}: {said}"
        );
    }

    fn account(&self, who: &str) -> String {
        self.text(who, "key show").trim().to_owned()
    }

    #[track_caller]
    fn has(&self, who: &str, asset: &str, free: &str, escrowed: &str) {
        let expected = json!([{ "asset": asset, "free": free, "escrowed": escrowed }]);
        eventually(expected, || self.json(who, &format!("balances --asset {asset}")));
    }

    fn open_orders(&self, who: &str) -> usize {
        self.json(who, "orders").as_array().unwrap().len()
    }

    fn edit(&self, from: &str, to: &str, change: impl Fn(String) -> String) {
        let text = std::fs::read_to_string(self.dir.path().join(from)).unwrap();
        std::fs::write(self.dir.path().join(to), change(text)).unwrap();
    }
}

#[test]
fn a_trade_settles_and_its_certificate_and_statement_verify_offline() {
    let mut dev = Dev::start();
    let offer = dev.id("alice", "sell btc/eur 0.01 60000");
    assert_eq!(
        dev.json("bob", "book BTC/EUR"),
        json!([{ "side": "sell", "price": "60000", "size": "0.010" }])
    );
    let bought =
        dev.json("bob", "buy BTC/EUR 0.004 60100 --tif ioc --save fill.json --broker gold/2");
    assert_eq!(
        [&bought["status"], &bought["filled"], &bought["trades"][0]["price"]],
        ["filled", "0.004", "60000"]
    );
    let fate = dev.json("carol", &format!("fate {}", bought["id"].as_str().unwrap()));
    assert_eq!((&fate["fate"], &fate["answer"]), (&json!("done"), &bought));
    dev.has("bob", "BTC", "100.00400000", "0.00000000");
    dev.has("bob", "EUR", "9999760.00", "0.00");
    dev.has("alice", "BTC", "99.99000000", "0.00600000");
    assert_eq!(dev.json("alice", "orders")[0]["filled"], "0.004");
    assert_eq!(dev.json("bob", &format!("claims {offer}"))[0]["result"], "reserved 0.004");

    let cancelled = dev.json("alice", &format!("cancel {offer}"));
    assert_eq!([&cancelled["filled"], &cancelled["released"]], ["0.004", "0.006"]);
    assert_eq!(dev.json("alice", &format!("cancel {offer}"))["status"], "nothing_to_cancel");
    dev.text("carol", &format!("statement alice.csv --account {}", dev.account("alice")));

    dev.process = None;
    assert_eq!(dev.json("nobody", "verify fill.json")["trades"], bought["trades"]);
    dev.edit("alice.csv", "saved.CSV", |text| {
        format!("\u{feff}{}", text.replace('\n', "\r\n").replace(".00,", ","))
    });
    let assets = &dev.json("nobody", "verify saved.CSV")["assets"];
    assert_eq!([&assets[0]["free"], &assets[1]["free"]], ["99.99600000", "10000240.00"]);
    dev.edit("alice.csv", "january", |text| text);
    assert_eq!(&dev.json("nobody", "verify january")["assets"], assets);
    dev.edit("alice.csv", "forged.csv", |text| text.replace(",240.00,", ",2400.00,"));
    dev.fails("nobody", "verify forged.csv", "the certificates say \"240.00\", not \"2400.00\"");
    // Another test's network may have taken the ports, which changes the error's words.
    let unsent = dev.output("alice", "sell BTC/EUR 1 60000 --timeout 300ms --json");
    let said: Value = serde_json::from_slice(&unsent.stdout).unwrap();
    assert_eq!((unsent.status.code(), &said["status"]), (Some(1), &json!("not_sent")));
}

#[test]
fn every_kind_of_order_runs() {
    let dev = Dev::start();
    let mut follower = Running(
        dev.command("bob", "book GOLD/EUR --follow").stdout(Stdio::piped()).spawn().unwrap(),
    );
    let mut feed = BufReader::new(follower.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(feed.by_ref().take(2).all(|line| line.starts_with("snapshot")));

    let gold = dev.id("alice", "sell GOLD/EUR 2 2000 --tif post-only");
    let first = dev.id("alice", "sell BTC/EUR 1 61000");
    dev.id("alice", &format!("sell BTC/EUR 1 60000 --replaces {first}"));
    assert_eq!(dev.open_orders("alice"), 2);
    dev.fails("bob", "buy BTC/EUR 2 60000 --tif fok --save fok.json", "too little is offered");
    assert_eq!(
        dev.json("bob", "verify fok.json")["records"][0]["asked"],
        "buy 2.000 BTC/EUR at 60000"
    );

    let take = format!("take {gold} 0.5 --fee-to {} --fee-ppm 1000", dev.account("carol"));
    assert_eq!(dev.json("bob", &take)["filled"], "0.50");
    assert!(feed.any(|line| line == "trade buy 0.50 at 2000"));
    dev.has("carol", "EUR", "10000001.00", "0.00");
    dev.fails("bob", "sweep buy_BTC/EUR_0.1_60000 buy_GOLD/EUR_5_2000", "refused");
    let swept = dev.json(
        "bob",
        &format!("sweep buy_BTC/EUR_0.1_60000 buy_GOLD/EUR_1_2000_{gold} --save sweep.json"),
    );
    assert_eq!(dev.json("bob", "verify sweep.json")["trades"], swept["trades"]);
    dev.has("bob", "GOLD", "1001.5000", "0.0000");
    dev.has("bob", "BTC", "100.10000000", "0.00000000");
    dev.has("bob", "EUR", "9990999.00", "0.00");
    dev.text("bob", "statement bob.csv");
    let csv = std::fs::read_to_string(dev.dir.path().join("bob.csv")).unwrap();
    let rows = csv.lines().map(|line| line.split(',').collect::<Vec<_>>());
    let euros = rows.filter(|row| row[1] == "EUR").filter_map(|row| row[4].parse::<f64>().ok());
    assert_eq!(euros.sum::<f64>(), -9001.0);

    let bid = dev.id("bob", "buy GOLD/EUR 1 1000");
    assert_eq!(dev.json("carol", &format!("match {bid} {gold}")), json!({ "opened": false }));
    assert_eq!(dev.json("alice", "cancel-all --market GOLD/EUR"), json!({ "cancelled": 1 }));
    dev.text("alice", "cancel-all --after 200ms");
    eventually(0, || dev.open_orders("alice"));
    dev.id("carol", "sell BTC/EUR 1 90000 --expires-in 5s");
    eventually(0, || dev.open_orders("carol"));
}

#[test]
fn keys_transfers_and_mistakes() {
    let dev = Dev::start();
    let (alice, dave) = (dev.account("alice"), dev.text("dave", "key new").trim().to_owned());
    dev.fails("dave", "key new", "never overwritten");
    dev.fails("dave", "buy BTC/EUR 1 60000", "the free balance is too small");
    dev.text("carol", &format!("deposit eur 100.5 {dave}"));
    dev.fails("alice", &format!("deposit EUR 1 {dave}"), "not the key of EUR's reserve");
    dev.text("dave", "withdraw EUR 0.25");
    dev.text("dave", &format!("transfer EUR 0.25 {alice}"));
    assert_eq!(dev.text("dave", "balances"), "ASSET  FREE    ESCROWED\nEUR    100.00  0.00\n");

    let sell = format!("sell BTC/EUR 1 70000 --account {alice}");
    dev.fails("dave", &sell, "has no grant to do this");
    dev.text("alice", &format!("key grant {dave}"));
    dev.id("dave", &sell);
    dev.fails(
        "dave",
        &format!("transfer BTC 1 {dave} --account {alice}"),
        "has no grant to do this",
    );
    dev.text("alice", &format!("key revoke {dave} --asset BTC"));
    dev.fails("dave", &sell, "has no grant to do this");
    assert_eq!(
        dev.json("alice", &format!("key revoke {dave} --asset BTC"))["status"],
        "not_granted"
    );
    dev.fails("alice", &format!("key grant {alice}"), "own key always signs");
    dev.fails("alice", &format!("key grant {dave} --view-only --asset EUR"), "revoke it first");
    let granted = ["EUR", "GOLD"].map(|asset| {
        json!({ "asset": asset, "key": dave, "may": "trade", "transferred_today": null, "expires": null })
    });
    assert_eq!(dev.json("alice", "key list"), json!(granted));
    let pay = |amount| format!("transfer EUR {amount} {dave} --account {alice}");
    let rights = "--no-trading --daily-limit EUR=10 --expires-in 90d";
    dev.fails("alice", &format!("key grant {dave} {rights} --asset BTC"), "not in --asset");
    dev.text("alice", &format!("key grant {dave} {rights} --asset EUR"));
    let paid = dev.json("dave", &format!("{} --client-id sepa", pay("7.50")));
    let again = dev.json("alice", &format!("transfer EUR 7.50 {dave} --client-id sepa"));
    assert!(again["repeat"] == true && again["id"] == paid["id"], "{again}");
    dev.fails("dave", &pay("2.51"), "past the daily limit");
    let listed = dev.json("alice", "key list --asset EUR")[0].take();
    assert_eq!([&listed["may"], &listed["transferred_today"]], ["transfer 10.00 a day", "7.50"]);
    assert!(listed["expires"].as_str().unwrap().ends_with('Z'));
    dev.text("alice", &format!("cancel 0-1-{}", "0".repeat(32)));
    dev.text("alice", "statement alice.csv --asset BTC");
    dev.text("alice", "verify alice.csv");
    let csv = std::fs::read_to_string(dev.dir.path().join("alice.csv")).unwrap();
    let rows = csv.lines().map(|line| line.split(',').collect::<Vec<_>>());
    let signed: Vec<_> = rows
        .skip(1)
        .filter(|row| !row[15].is_empty())
        .map(|row| (row[3], row[15] == dave))
        .collect();
    assert_eq!(
        signed,
        [
            ("key granted", false),
            ("order", true),
            ("key revoked", false),
            ("key revoked", false),
            ("cancel", false)
        ]
    );

    let last = if dave.ends_with('0') { '1' } else { '0' };
    for (line, message) in [
        (&*format!("transfer EUR 1 {}", dave.to_lowercase()), "its checksum"),
        (&*format!("transfer EUR 1 {}{last}", &dave[..63]), "it was mistyped"),
        ("sell BTC/USD 1 1", "it has BTC/EUR, GOLD/EUR, GOLD/BTC"),
        ("sell BTC/EUR 0.0005 60000", "not a multiple of 0.001 BTC"),
        ("sell BTC/EUR 1 60,000", "not a plain decimal"),
        ("sell BTC/EUR 0 60000", "is zero"),
        ("buy BTC/EUR 1000000000000 1000000000000", "overflows"),
        ("sell BTC/EUR 1 60000 --save net/genesis.json", "already exists"),
        ("sell BTC/EUR 1 60000 --save missing/fill.json", "cannot write"),
        ("sell BTC/EUR 1 60000 --broker BTC/4", "0 to 3"),
        ("sell BTC/EUR 1 60000 --expires-in soon", "such as 500ms"),
        ("sweep buy BTC/EUR 1 1", "in quotes"),
        ("cancel 17", "expected an order id"),
        ("transfer EUR 1 bob", "64 hex digits"),
        (&format!("transfer EUR 1 {}", "0".repeat(64)), "nobody can sign"),
        ("verify net/genesis.json", "not a certificate file"),
        ("markets --genesis missing.json", "missing.json"),
    ] {
        dev.fails("alice", line, message);
    }
    assert_eq!(dev.open_orders("alice"), 1);
}

/// A decimal's digits, which are its atoms.
fn atoms(decimal: &Value) -> i64 {
    decimal.as_str().unwrap().replace('.', "").parse().unwrap()
}

#[test]
fn trades_give_the_balances_to_the_atom_and_can_be_paged_and_resumed() {
    let dev = Dev::start();
    let fee = format!("--fee-to {} --fee-ppm 1999", dev.account("carol"));
    for _ in 0..7 {
        dev.id("alice", &format!("sell BTC/EUR 0.001 60010 {fee}"));
    }
    dev.id("alice", "buy GOLD/EUR 1 1999");
    let sweep = format!("sweep buy_BTC/EUR_0.005_60010 sell_GOLD/EUR_0.33_1999 {fee}");
    let swept = dev.json("bob", &sweep);
    let part = dev.json("bob", "buy BTC/EUR 1 60010 --tif ioc --save part.json");
    assert_eq!(
        [&part["status"], &part["filled"], &part["released"]],
        ["cancelled", "0.002", "0.998"]
    );
    let saved = &dev.json("bob", "verify part.json")["records"][0];
    assert_eq!(
        [&saved["status"], &saved["size"], &saved["price"]],
        ["cancelled", "1.000", "60010"]
    );
    dev.text("bob", "buy BTC/EUR 2 50000 --tif ioc");

    for who in ["alice", "bob"] {
        eventually(8, || calling::items(&dev.json(who, "trades")["trades"]).len());
        let (mut next, mut trades) = ("start".to_owned(), Vec::new());
        for has_more in [true, true, false, false] {
            let page = dev.json(who, &format!("trades --limit 3 --after {next}"));
            assert_eq!(page["has_more"], has_more);
            trades.extend_from_slice(calling::items(&page["trades"]));
            next = page["next"].as_str().unwrap().to_owned();
        }
        assert_eq!(json!(trades), dev.json(who, "trades")["trades"]);
        assert_eq!(json!(trades[6..]), dev.json(who, "trades --limit 2")["trades"]);
        let ids: std::collections::BTreeSet<_> = trades.iter().map(|t| t["id"].as_str()).collect();
        assert_eq!(ids.len(), 8);
        assert!(calling::items(&swept["trades"]).iter().all(|t| ids.contains(&t["id"].as_str())));
        for (asset, opening) in
            [("BTC", 10_000_000_000), ("EUR", 1_000_000_000), ("GOLD", 10_000_000)]
        {
            let change = |trade: &Value| {
                i64::from(trade["received_in"] == asset) * atoms(&trade["received"])
                    - i64::from(trade["paid_in"] == asset)
                        * (atoms(&trade["paid"]) + atoms(&trade["fee"]))
            };
            eventually(opening + trades.iter().map(change).sum::<i64>(), || {
                let held = &dev.json(who, &format!("balances --asset {asset}"))[0];
                atoms(&held["free"]) + atoms(&held["escrowed"])
            });
        }
    }

    // The sweep spanned three groups, so a maker's trade settled with no certificate of its own.
    let made = &dev.json("alice", "trades --asset BTC")["trades"][0];
    dev.text(
        "alice",
        &format!("certificate {} --save maker.json", made["record"].as_str().unwrap()),
    );
    let urls = std::fs::read_to_string(dev.dir.path().join("net/http.txt")).unwrap();
    let url =
        format!("{}/v1/fills/{}", urls.lines().next().unwrap(), made["record"].as_str().unwrap());
    let served = ureq::get(url).call().unwrap().body_mut().read_to_vec().unwrap();
    std::fs::write(dev.dir.path().join("pair.json"), served).unwrap();
    for file in ["maker.json", "pair.json"] {
        let certified = &dev.json("alice", &format!("verify {file}"))["trades"];
        assert_eq!(calling::column(certified, "id"), calling::column(&swept["trades"], "id"));
    }

    dev.text("bob", "statement bob.csv --asset EUR");
    dev.text("bob", "verify bob.csv");
    let csv = std::fs::read_to_string(dev.dir.path().join("bob.csv")).unwrap();
    let signer = dev.account("bob");
    let has =
        |cells: &str, more: &str| csv.lines().any(|row| row.contains(cells) && row.contains(more));
    assert!(has(",order,,,,BTC/EUR,buy,2.000,50000,", &signer), "{csv}");
    assert!(has(",closed,,,,BTC/EUR,buy,0.000,,", "nothing filled"), "{csv}");
}

#[test]
fn an_interrupted_order_and_an_unwritable_result_still_give_their_ids() {
    let api = calling::Api::start();
    let command = |line: &str| {
        let mut command = Command::new(PROGRAM);
        command.args(line.split(' ')).current_dir(&api.dir).stderr(Stdio::piped());
        command.args(
            "--genesis net/genesis.json --key net/setup/bob.key --broker EUR/0 --json".split(' '),
        );
        command
    };
    let full = || std::fs::File::create("/dev/full").unwrap();
    let paid = command(&format!("transfer EUR 1 {}", calling::account(0)))
        .stdout(full())
        .output()
        .unwrap();
    let said = String::from_utf8(paid.stderr).unwrap();
    assert!(paid.status.success() && said.contains(r#""id":"1-"#), "{said}");
    let mut pay = command(&format!("transfer EUR 1 {}", calling::account(0)));
    assert_eq!(pay.stdout(full()).stderr(full()).status().unwrap().code(), Some(0));
    assert_eq!(command("cancel nonsense").stderr(full()).status().unwrap().code(), Some(2));
    assert_eq!(command("book NO/SUCH").stderr(full()).status().unwrap().code(), Some(1));

    // With BTC and GOLD stopped, the order's fill can neither settle nor abort.
    (0..4).chain(8..12).for_each(|peer| api.signal(peer, Signal::STOP));
    let buy = command("buy BTC/EUR 1 60000 --tif ioc --force --timeout 5m")
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    eventually(true, || {
        let balances = command("balances --asset EUR").output().unwrap().stdout;
        String::from_utf8(balances).unwrap().contains("60000.00")
    });
    kill_process(Pid::from_child(&buy), Signal::INT).unwrap();
    let ended = buy.wait_with_output().unwrap();
    let result: Value = serde_json::from_slice(&ended.stdout).unwrap();
    assert_eq!((ended.status.code(), &result["might_run"]), (Some(130), &json!(true)));
    assert!(String::from_utf8(ended.stderr).unwrap().contains(result["id"].as_str().unwrap()));
}

#[test]
fn a_command_with_a_client_id_runs_once() {
    let dev = Dev::start();
    let deposit =
        |amount| format!("deposit EUR {amount} {} --client-id wire-7", dev.account("bob"));
    let tries = [(); 4].map(|()| dev.command("carol", &deposit(5)).stdout(Stdio::piped()).spawn());
    for ended in tries.map(|child| child.unwrap().wait_with_output().unwrap()) {
        assert!(ended.status.success() && ended.stdout.starts_with(b"transferred: 5.00 EUR"));
    }
    assert_eq!(dev.json("carol", &deposit(5))["repeat"], true);
    dev.fails("carol", &deposit(6), "has this client id");
    dev.has("bob", "EUR", "10000005.00", "0.00");

    let [first, second] =
        [(); 2].map(|()| dev.json("alice", "sell BTC/EUR 1 60000 --client-id ask"));
    assert_eq!(
        (&second["id"], &second["status"], &second["repeat"]),
        (&first["id"], &json!("resting"), &json!(true))
    );
    dev.fails("alice", "sell BTC/EUR 2 60000 --client-id ask", "has this client id");
    assert_eq!(dev.open_orders("alice"), 1);
}

#[test]
fn a_repeat_gets_the_first_answer_although_the_first_try_has_changed_what_it_names() {
    let dev = Dev::start();
    let twice = |who, line: String| {
        let [first, second] = [(); 2].map(|()| dev.json(who, &line));
        assert_eq!((&second["id"], &second["repeat"]), (&first["id"], &json!(true)), "{line}");
        assert_eq!(second["trades"], first["trades"]);
        first["id"].as_str().unwrap().to_owned()
    };
    let ask = "sell BTC/EUR 1 60000 --tif post-only --client-id a";
    let placed = twice("alice", format!("{ask} --expires-in 1h"));
    for other in ["", " --expires-in 10s", " --expires-in 2h"] {
        dev.fails("alice", &format!("{ask}{other}"), "has this client id");
    }
    dev.text("bob", "buy BTC/EUR 0.4 60000 --tif ioc");
    let edited = twice("alice", format!("edit {placed} --price 60100 --client-id b"));
    let replaced =
        twice("alice", format!("sell BTC/EUR 1 60200 --replaces {edited} --client-id c"));
    dev.fails("alice", &format!("sell BTC/EUR 1 1000 --tif fok --replaces {replaced}"), "a fok");
    twice("bob", format!("take {replaced} 1 --client-id d"));
    dev.fails("bob", &format!("take {replaced} 1 --client-id e"), "refused");
    dev.fails("alice", &format!("edit {placed} --price 60300 --client-id f"), "refused");
    dev.has("bob", "BTC", "101.00000000", "0.00000000");
    assert_eq!(dev.open_orders("alice"), 0);
}

#[test]
#[should_panic(expected = "taken for a repeat")]
fn known_issue_a_slightly_other_lifetime_passes_for_a_repeat() {
    let dev = Dev::start();
    let ask = "sell BTC/EUR 1 60000 --client-id a --expires-in";
    dev.id("alice", &format!("{ask} 60s"));
    let again = dev.output("alice", &format!("{ask} 70s"));
    assert!(!again.status.success(), "taken for a repeat");
}

#[test]
fn an_edit_that_ends_its_order_and_places_nothing_fails_and_says_so() {
    let dev = Dev::start();
    dev.id("alice", "sell BTC/EUR 1 60000");
    let bid = dev.id("alice", "buy BTC/EUR 1 59000");
    let said = "the old order has ended, and nothing has taken its place";
    dev.fails("alice", &format!("edit {bid} --price 60000"), said);
    assert_eq!(dev.open_orders("alice"), 1);
}

#[test]
fn an_edit_keeps_what_it_does_not_name_and_tells_all_that_it_did() {
    let dev = Dev::start();
    let bid = dev.id("bob", "buy BTC/EUR 1 59000 --tif post-only --expires-in 1h");
    let ask = dev.id("alice", "sell BTC/EUR 1 60000");
    dev.text("alice", "sell BTC/EUR 0.4 59000 --tif ioc");
    let before = dev.json("bob", "orders");
    eventually(true, || dev.json("bob", "book BTC/EUR")[0]["price"] == "60000");
    let edited = dev.json("bob", &format!("edit {bid} --price 59500"));
    assert_eq!([&edited["resting"], &edited["replaced"]["filled"]], ["0.600", "0.400"]);
    let mut bid = edited["id"].as_str().unwrap().to_owned();
    for price in [59510, 59520] {
        let read = dev.json("bob", "orders")[0].take();
        assert_eq!([&read["size"], &read["filled"]], ["1.000", "0.400"]);
        let size = read["size"].as_str().unwrap();
        let edited = dev.json("bob", &format!("edit {bid} --price {price} --size {size}"));
        assert_eq!([&edited["size"], &edited["resting"]], ["1.000", "0.600"]);
        bid = edited["id"].as_str().unwrap().to_owned();
    }
    let bid = dev.id("bob", &format!("buy BTC/EUR 1 59600 --replaces {bid} --full-size"));
    let after = dev.json("bob", "orders");
    assert_eq!((&after[0]["expires"], &after[0]["size"]), (&before[0]["expires"], &json!("1.000")));
    // It is still post-only, so at the ask's price it is refused, and its old offer stays.
    dev.fails("bob", &format!("edit {bid} --price 60000"), "would have taken");
    assert_eq!(dev.open_orders("bob"), 1);
    dev.fails("bob", &format!("edit {ask} --price 60000"), "not one of this account's");

    dev.fails("alice", "buy BTC/EUR 1 60000 --tif ioc", "with its owner's own");
    assert_eq!(dev.open_orders("alice"), 1);
}

#[test]
fn limits_claims_and_cancels_are_proved_after_the_fact_and_checked_offline() {
    let mut dev = Dev::start();
    let offer = dev.id("alice", "sell BTC/EUR 1 60000");
    let twin = dev.id("alice", "sell BTC/EUR 1 60000");
    let first = dev.id("bob", &format!("take {offer} 0.4"));
    let whole = dev.id("bob", "buy BTC/EUR 0.1 60000 --tif ioc");
    let rival = dev.json("nobody", &format!("prove claims {twin} --claimant {whole}"));
    assert_eq!(rival["claims"][0]["result"], "granted 0.100 of other offers");
    dev.fails(
        "bob",
        &format!("prove claims {twin} --claimant {first}"),
        "no record that the other",
    );
    dev.text("alice", &format!("cancel {twin}"));
    let second = dev.id("carol", "buy BTC/EUR 5 61000 --tif ioc");
    let late = dev.id("bob", "buy BTC/EUR 1 60000 --tif ioc");
    let bid = dev.id("bob", "buy GOLD/EUR 3 2000");
    let sweep = dev.id("alice", "sweep sell_GOLD/EUR_1_1990");
    let prove = |what: &str, file: &str| dev.json("nobody", &format!("prove {what} --save {file}"));
    assert_eq!(prove(&format!("limit {bid}"), "open")["end"]["what"], "still open");
    dev.text("bob", &format!("cancel {bid}"));
    let column = calling::column;

    let limit = prove(&format!("limit {second}"), "limit");
    assert_eq!([&limit["limits"][0]["price"], &limit["trades"][0]["price"]], ["61000", "60000"]);
    assert_eq!(prove(&format!("limit {sweep}"), "sweep")["trades"][0]["price"], "2000");
    let claims = prove(&format!("claims {offer} --claimant {late}"), "claims");
    assert_eq!(column(&claims["claims"], "place"), json!(["1", "2", "3", null]));
    assert_eq!(column(&claims["claims"], "claimant"), json!([first, whole, second, late]));
    assert_eq!(column(&claims["claims"], "traded"), json!(["0.400", "0.100", "0.500", "0.000"]));
    assert_eq!(dev.json("bob", &format!("claims {offer}"))[2]["result"], "reserved 0.500");
    let cancel = prove(&format!("cancel {bid}"), "cancel");
    assert_eq!(
        [&cancel["trades"][0]["size"], &cancel["end"]["what"]],
        ["1.00", "closed (cancelled)"]
    );
    dev.fails("bob", &format!("prove claims {second}"), "never rested");
    dev.fails("bob", &format!("prove cancel {offer}"), "no record that the order was cancelled");

    dev.process = None;
    for (file, made) in [("limit", limit), ("claims", claims), ("cancel", cancel)] {
        let mut checked = dev.json("nobody", &format!("verify {file} --offline"));
        checked.as_object_mut().unwrap().remove("signers");
        assert_eq!((&checked, &made["holds"]), (&made, &json!(true)));
    }
    dev.edit("limit", "other", |text| text.replace(&second, &first));
    dev.fails("nobody", "verify other", "no record that the order ran");
    dev.edit("limit", "noted", |text| text.replacen('{', "{\"note\": 1,", 1));
    dev.fails(
        "nobody",
        "verify noted",
        "not a proof file, or has been edited: unknown field `note`",
    );

    let genesis = harbourline_node::load_genesis(&dev.dir.path().join("net/genesis.json")).unwrap();
    dev.edit("limit", "broken", |text| at_twice_the_price(&genesis, &text));
    let broken = dev.output("nobody", "verify broken --offline --json");
    let said: Value = serde_json::from_slice(&broken.stdout).unwrap();
    assert_eq!((broken.status.code(), &said["holds"]), (Some(3), &json!(false)));
}

#[test]
fn verify_finds_offline_that_a_proof_leaves_out_a_last_claim() {
    use base64::prelude::*;
    use harbourline_types::{Claimed, Extract, Record, codec};
    let dev = Dev::start();
    let offer = dev.id("alice", "sell BTC/EUR 1 60000");
    dev.text("bob", &format!("take {offer} 0.4"));
    // The next claim's whole commit is left out below, so reads keep the fill and the end out.
    dev.text("alice", "balances");
    // This claim has a place and trades nothing, since its other leg fails.
    dev.fails("bob", "sweep buy_BTC/EUR_0.1_60000 buy_GOLD/EUR_5_2000", "refused");
    dev.text("alice", "balances");
    dev.text("alice", &format!("cancel {offer}"));
    let is_last = |record: &Record| matches!(record, Record::Claimed(Claimed { place: 2, .. }));
    for (file, option) in [("own", ""), ("public", " --public")] {
        let made = dev.json("alice", &format!("prove claims {offer} --save {file}{option}"));
        assert_eq!(calling::column(&made["claims"], "place"), json!(["1", "2"]));
        assert!(!dev.text("nobody", &format!("verify {file} --offline")).contains("any claims"));
        dev.edit(file, "thin", |text| {
            let mut proof: Value = serde_json::from_str(&text).unwrap();
            proof["records"].as_array_mut().unwrap().retain(|text| {
                let bytes = BASE64_STANDARD.decode(text.as_str().unwrap()).unwrap();
                !codec::decode::<Extract>(&bytes).unwrap().decoded().any(|it| is_last(&it.1))
            });
            proof.to_string()
        });
        dev.fails("nobody", "verify thin --offline", "leave out a claim");
    }
}

/// A proof's file, had its group signed each trade at twice the price.
fn at_twice_the_price(genesis: &harbourline_types::Genesis, proof: &str) -> String {
    use base64::prelude::*;
    use harbourline_types::{Digest, Extract, Record, codec, fixture};
    let mut proof: Value = serde_json::from_str(proof).unwrap();
    for text in proof["records"].as_array_mut().unwrap() {
        let bytes = BASE64_STANDARD.decode(text.as_str().unwrap()).unwrap();
        let extract: Extract = codec::decode(&bytes).unwrap();
        let mut records: Vec<_> = extract.decoded().map(|(_, record)| record).collect();
        for record in &mut records {
            if let Record::Filled(filled) = record {
                filled.terms.trades.iter_mut().for_each(|trade| trade.price *= 2);
            }
        }
        let (header, all) = (extract.header.header, Vec::from_iter(0..records.len() as u32));
        let place = (header.group, header.height, header.time);
        let signed = fixture::certify(genesis, place, Digest::ZERO, &records).extract(&all);
        *text = BASE64_STANDARD.encode(codec::encode(&signed)).into();
    }
    proof.to_string()
}

#[test]
fn a_proof_needs_no_help_from_any_one_member() {
    let api = calling::Api::start();
    let run = |line: &str| {
        let line = format!("{line} --genesis net/genesis.json --json");
        let output = api.command(&line.split(' ').collect::<Vec<_>>());
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        serde_json::from_slice::<Value>(&output.stdout).unwrap()
    };
    let offer = run("sell BTC/EUR 1 60000 --key net/setup/alice.key");
    run("buy BTC/EUR 1 60000 --key net/setup/bob.key");
    for peer in 0..4 {
        api.signal(peer, Signal::STOP);
        let id = offer["id"].as_str().unwrap();
        let brokers = format!("--broker BTC/{peer},BTC/0,BTC/1,BTC/2,BTC/3");
        assert_eq!(run(&format!("prove claims {id} {brokers} --timeout 1m"))["holds"], true);
        api.signal(peer, Signal::CONT);
    }
}

#[test]
fn a_trader_seals_its_own_offer_order_and_cancel() {
    let dev = Dev::start();
    let offer = dev.id("alice", "sell BTC/EUR 0.01 60000 --seal");
    let bought = dev.json("bob", "buy BTC/EUR 0.004 60100 --tif ioc --seal --save fill.json");
    assert_eq!([&bought["status"], &bought["filled"]], ["filled", "0.004"]);
    assert_eq!(dev.json("nobody", "verify fill.json")["trades"], bought["trades"]);
    assert_eq!(dev.json("alice", &format!("cancel {offer} --seal"))["released"], "0.006");
    dev.fails("bob", "buy BTC/EUR 9000 60100 --seal", "refused");
    let offer = dev.id("alice", "sell BTC/EUR 0.01 60000");
    dev.json("alice", "cancel-all --after 1h --seal");
    dev.json("alice", "cancel-all --seal");
    assert!(!dev.json("alice", "orders").to_string().contains(&offer));
}

#[test]
fn an_offline_order_is_told_to_cite_a_height_and_an_offline_stop_needs_none() {
    let dev = Dev::start();
    let order = json!({
        "type": "place", "market": "BTC/EUR", "side": "buy", "size": "0.01", "price": "60000",
    });
    let arm = json!({ "type": "cancel_all_after", "after_ms": 30_000 });
    for (file, action) in
        [("order", order), ("arm", arm), ("stop", json!({ "type": "cancel_all" }))]
    {
        let owner = dev.account("alice");
        let draft = json!({ "owner": owner, "asset": "EUR", "actions": [action] });
        std::fs::write(dev.dir.path().join(file), draft.to_string()).unwrap();
    }
    dev.fails("alice", "prepare order --time 1000", "add --seen EUR=CITE");
    dev.fails("alice", "prepare order --time 1000 --seen BTC=5-9f86d081", "add --seen EUR=CITE");
    dev.fails("alice", "prepare order --time 1000 --seen EUR=5", "the `cite` of a read");
    dev.text("alice", "prepare order --time 1000 --seen EUR=5-9f86d081");
    dev.fails("alice", "prepare arm --time 1000", "add --seen EUR=CITE");
    dev.text("alice", "prepare stop --time 1000");
}

#[test]
fn a_mistyped_price_is_refused_and_a_market_order_keeps_to_its_slippage_and_its_cost() {
    let dev = Dev::start();
    let slip = "sell BTC/EUR 0.1 50000 --client-id early";
    dev.fails("carol", "buy BTC/EUR --spend 0", "does not pay for the smallest size");
    let early = dev.id("carol", slip);
    dev.text("carol", &format!("cancel {early}"));
    for order in ["buy BTC/EUR 0.1 59000", "sell BTC/EUR 0.1 60000", "sell BTC/EUR 1 70000"] {
        dev.text("alice", order);
    }
    dev.fails("bob", "sell BTC/EUR 1 600", "600 is 99.0% below the best bid, 59000");
    dev.fails("bob", "sell BTC/EUR 1 600 --client-id slip", "add --force");
    let ask = dev.id("bob", "sell BTC/EUR 0.01 80000");
    dev.fails("bob", &format!("edit {ask} --price 8000"), "add --force");
    dev.has("bob", "EUR", "10000000.00", "0.00");
    assert_eq!(dev.id("carol", slip), early, "a repeat gets its first answer");
    assert_eq!(dev.json("bob", "sell BTC/EUR 0.01 600 --force")["status"], "filled");

    let spend = "buy BTC/EUR --spend 1000 --client-id spend";
    let bought = dev.json("carol", spend);
    assert_eq!([&bought["status"], &bought["filled"]], ["filled", "0.016"]);
    let rest = dev.json("carol", "buy BTC/EUR 0.5 --slippage 2%");
    assert_eq!([&rest["status"], &rest["filled"]], ["cancelled", "0.084"]);
    assert_eq!(dev.json("carol", spend)["id"], bought["id"]);
    dev.fails("carol", "buy BTC/EUR 0.5 --slippage 0.01", "such as 1%");
    dev.fails("carol", "buy BTC/EUR 0.5", "<PRICE>");
}
