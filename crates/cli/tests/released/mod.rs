//! Today's peers open the networks that earlier programs stored, trade on, and pass the audit.
//! `make` says what happened in each. All but the last release's start from where `export` has left them.
//! The ignored tests need older formats' programs, and `scripts/check-previous` runs them.

use crate::*;
use harbourline_store::format_of;
use harbourline_types::Rules;
use std::net::UdpSocket;
use std::path::Path;

/// A stored network, running.
struct Stored {
    network: Network,
    peers: Vec<String>,
    has_tape: bool,
    /// The archive fixes the peers' addresses, so runs on one machine take turns.
    _turn: UdpSocket,
}

/// Puts an earlier release's program beside those under test, as `scripts/build-previous` names it.
/// Only the first call takes long.
pub fn build_previous(which: &str) -> PathBuf {
    build("build-previous", &[which])
}

/// Runs a script that builds a program as those under test were built, and gives that program.
pub fn build(script: &str, arguments: &[&str]) -> PathBuf {
    let (out, root) = (Path::new(BINARY).parent().unwrap(), env!("CARGO_MANIFEST_DIR"));
    let profile = out.file_name().unwrap().to_str().unwrap().replace("debug", "dev");
    let mut script = Command::new(format!("{root}/../../scripts/{script}"));
    script.args(arguments).env("PROFILE", profile).env("CARGO_TARGET_DIR", out.parent().unwrap());
    let output = script.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().lines().last().unwrap().into()
}

/// Starts a peer under the limits of the example unit and container, and with no /tmp either.
fn confined(name: &str) -> String {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/released/confine");
    format!("within='unshare --map-root-user --mount {script} {name}/data'")
}

impl Stored {
    fn unpack(commit: &str, port: u16) -> Stored {
        // Several tests may be ahead of this one, and each may take its time.
        let take_turn = || in_time(|| UdpSocket::bind(("127.0.0.1", port)).ok());
        let turn = (0..10).find_map(|_| take_turn()).expect("another run does not end");
        let root = tempfile::tempdir().unwrap();
        let archive = format!("{}/tests/released/{commit}.tar.xz", env!("CARGO_MANIFEST_DIR"));
        let unpacked = Command::new("tar").args(["-xJf", &archive]).current_dir(&root).status();
        assert!(unpacked.unwrap().success());
        let entries = fs::read_dir(&root).unwrap().map(Result::unwrap);
        let peers = entries.filter(|entry| entry.path().join("node.toml").exists());
        let peers: Vec<_> = peers.map(|entry| entry.file_name().into_string().unwrap()).collect();
        let network = Network { running: Vec::new(), root, port };
        Stored { network, peers, has_tape: false, _turn: turn }
    }

    fn start(commit: &str, port: u16) -> Stored {
        let mut stored = Stored::unpack(&format!("exported/{commit}"), port);
        stored.launch("");
        stored.await_all();
        stored
    }

    /// As it was stored, with its `format`'s program at hand.
    fn unpack_original((commit, format): (&str, u8), port: u16) -> Stored {
        build_previous(&format.to_string());
        Stored { has_tape: true, ..Stored::unpack(commit, port) }
    }

    /// Kills and starts all peers until they have the newest format, with `is_due` saying when.
    fn launch_through_crashes(&mut self, is_due: impl Fn(&Path) -> bool) {
        self.launch("");
        let folder = format!("EUR-0/data/upgrade/{}", Rules::NEWEST);
        eventually("a step of the upgrade", || is_due(&self.network.path(&folder)).then_some(()));
        self.crash();
        self.launch("");
        self.await_format("", Rules::NEWEST.0);
        self.crash();
        self.launch("");
        self.await_all();
    }

    /// Starts the peers whose names start so.
    fn launch(&mut self, prefix: &str) {
        let names = self.peers.iter().filter(|name| name.starts_with(prefix));
        names.for_each(|name| self.network.start(name, &confined(name)));
    }

    fn await_all(&self) {
        self.await_format("", Rules::NEWEST.0);
        eventually("every member to be ready", || {
            let groups: Value =
                serde_json::from_str(&self.network.run("status --json").ok()?).ok()?;
            groups.as_array()?.iter().all(|group| group["ready"] == 4).then_some(())
        });
    }

    fn await_format(&self, prefix: &str, format: u8) {
        for name in self.peers.iter().filter(|name| name.starts_with(prefix)) {
            let data = self.network.path(name).join("data");
            eventually("a member to upgrade", || format_of(&data).filter(|it| it.0 >= format));
        }
    }

    fn crash(&mut self) {
        self.network.running.iter_mut().for_each(|(_, child)| child.kill().unwrap());
        self.network.running.drain(..).for_each(|(_, mut child)| drop(child.wait()));
    }

    fn ok(&self, arguments: &str) -> String {
        self.network.ok(arguments)
    }

    /// The id or the JSON that `make` left in a file.
    fn saved(&self, file: &str) -> String {
        fs::read_to_string(self.network.path(file)).unwrap().trim().to_owned()
    }

    fn account(&self, trader: &str) -> String {
        self.ok(&format!("key show --key {trader}")).trim().to_owned()
    }

    /// Each asset, with the free and the escrowed amount.
    fn balances(&self, trader: &str) -> Value {
        let row = |row: &Value| json!([row["asset"], row["free"], row["escrowed"]]);
        let found = self.network.json(&format!("balances --key {trader} --json"));
        found.as_array().unwrap().iter().map(row).collect()
    }

    fn has(&self, trader: &str, rows: Value) {
        let what = format!("{trader} to have {rows}, and not {}", self.balances(trader));
        eventually(&what, || (self.balances(trader) == rows).then_some(()));
    }

    fn assert_whole_statement(&self, trader: &str) {
        let statement = self.network.json(&format!("statement {trader}.csv --key {trader} --json"));
        let assets = statement["assets"].as_array().unwrap();
        assert!(assets.len() >= 2 && assets.iter().all(|it| it["earlier_changes"] == "0"));
        self.ok(&format!("verify {trader}.csv"));
    }

    /// What every archive holds. It makes three more fills.
    fn trade_on(&self) {
        let (btc, eur) =
            (|free, held| json!(["BTC", free, held]), |free, held| json!(["EUR", free, held]));
        self.has("seller", json!([btc("0.80000000", "0.12000000"), eur("4400.00", "0.00")]));
        self.has("buyer", json!([btc("0.08000000", "0.00000000"), eur("91498.90", "4000.00")]));
        self.has("agent", json!([eur("101.10", "0.00")]));
        for file in ["order-60000.json", "sweep-60000.json", "sweep-50000.json", "statement.csv"] {
            self.ok(&format!("verify {file}"));
        }

        // The offer at 60000, the bid and the agent's grant are in checkpoints, and the rest in logs.
        self.ok(&format!("take {} 0.06 --key buyer", self.saved("offer-60000")));
        self.ok("buy BTC/EUR 0.01 50000 --tif fok --key buyer");
        self.ok(&format!("cancel {} --key seller", self.saved("offer-50000")));
        let seller = self.account("seller");
        let pried =
            self.network.run(&format!("statement pried.csv --key buyer --account {seller}"));
        assert!(pried.unwrap_err().contains("private"));
        self.ok(&format!("sell BTC/EUR 0.1 40000 --tif fok --key agent --account {seller}"));
        self.has("seller", json!([btc("0.75000000", "0.00000000"), eur("12500.00", "0.00")]));
        self.has("buyer", json!([btc("0.25000000", "0.00000000"), eur("87398.90", "0.00")]));
        self.assert_whole_statement("seller");

        // If the offer traded before there was a tape, only its owner can prove it.
        let prove = format!("prove limit {}", self.saved("offer-60000"));
        self.ok(&format!("{prove} --key seller"));
        match self.network.run(&prove) {
            Ok(proof) => assert!(self.has_tape, "{proof}"),
            Err(why) => {
                assert!(!self.has_tape && why.contains("its owner's key can prove more"), "{why}");
            }
        }
        let ioc = self.network.json("sell BTC/EUR 0.01 90000 --tif ioc --key seller --json");
        let fate = self.ok(&format!("fate {}", ioc["id"].as_str().unwrap()));
        assert!(fate.contains("private to its owner"), "{fate}");
    }

    fn stop_and_audit(mut self, fills: usize) {
        for name in &self.peers {
            assert_eq!(self.network.stop(name, "TERM"), Some(0));
            let log = fs::read_to_string(self.network.path(name).join("log")).unwrap();
            assert!(!log.contains("damaged") && !log.contains("foreign"), "{log}");
        }
        let audit = self.ok("audit .");
        assert!(audit.contains(&format!(" {fills} fills, 0 open fills")), "{audit}");
    }
}

#[test]
fn what_5e4ca25_stored_opens_whole_and_trading_goes_on() {
    let stored = Stored::start("5e4ca25", 17404);
    stored.trade_on();
    stored.stop_and_audit(11);
}

#[test]
fn what_bc3b83e_stored_opens_whole_and_trading_goes_on() {
    let stored = Stored::start("bc3b83e", 17406);
    stored.trade_on();
    stored.stop_and_audit(11);
}

#[test]
fn what_b46d470_stored_opens_whole_and_trading_goes_on() {
    trade_on_with_three_assets(Stored::start("b46d470", 17407));
}

#[test]
fn what_dd38be1_stored_opens_whole_and_trading_goes_on() {
    trade_on_with_three_assets(Stored { has_tape: true, ..Stored::start("dd38be1", 17409) });
}

#[test]
fn what_format_4_stored_opens_whole_and_trading_goes_on() {
    trade_on_with_three_assets(Stored { has_tape: true, ..Stored::start("1993558", 17410) });
}

#[test]
fn what_e491091_stored_opens_whole_and_trading_goes_on() {
    trade_on_with_three_assets(Stored { has_tape: true, ..Stored::start("e491091", 17606) });
}

#[test]
#[ignore = "needs older formats' programs"]
fn what_e491091_stored_opens_whole_through_crashes_and_trading_goes_on() {
    let mut stored = Stored::unpack_original(("e491091", 4), 17606);
    stored.launch("");
    eventually("a drain", || {
        let status = stored.network.run("status --local --config EUR-0/node.toml").ok()?;
        (status.contains("\"draining\"") || !status.contains("\"disk\": 4")).then_some(())
    });
    stored.crash();
    stored.launch_through_crashes(|upgrade| upgrade.join("signed").exists());
    trade_on_with_three_assets(stored);
}

#[test]
#[ignore = "needs older formats' programs"]
fn each_releases_disks_need_only_their_own_formats_program() {
    let (tape, no_tape): (fn(_), fn(_)) = (trade_on_with_three_assets, |stored| {
        trade_on_with_three_assets(Stored { has_tape: false, ..stored })
    });
    let first: fn(_) = |stored| {
        let stored = Stored { has_tape: false, ..stored };
        stored.trade_on();
        stored.stop_and_audit(11);
    };
    for (release, port, trade_on) in [
        (("bc3b83e", 4), 17406, first),
        (("b46d470", 4), 17407, no_tape),
        (("dd38be1", 4), 17409, tape),
        (("e491091", 4), 17606, tape),
        (("d29a487", 5), 17609, trade_on_with_a_joined_asset),
        (("05e49989", 6), 17618, trade_on_with_a_joined_asset),
    ] {
        let mut stored = Stored::unpack_original(release, port);
        stored.launch("");
        stored.await_all();
        for name in &stored.peers {
            let log = stored.saved(&format!("{name}/log"));
            let older = log.matches("harbourline-format-").count();
            assert!(
                older == 1 && log.contains(&format!("harbourline-format-{}", release.1)),
                "{log}"
            );
        }
        trade_on(stored);
    }
}

#[test]
fn what_format_5_stored_opens_whole_with_its_joined_asset_and_halted_market() {
    trade_on_with_a_joined_asset(Stored { has_tape: true, ..Stored::start("23df2b2", 17608) });
}

#[test]
fn what_d29a487_stored_opens_whole_with_its_joined_asset_and_halted_market() {
    trade_on_with_a_joined_asset(Stored { has_tape: true, ..Stored::start("d29a487", 17609) });
}

#[test]
fn what_05e49989_stored_opens_whole_with_its_joined_asset_and_halted_market() {
    trade_on_with_a_joined_asset(Stored { has_tape: true, ..Stored::start("05e49989", 17618) });
}

#[test]
fn what_325c7de0_stored_opens_whole_with_its_joined_asset_and_halted_market() {
    let mut stored = Stored::unpack_original(("325c7de0", 7), 17627);
    stored.launch("");
    stored.await_all();
    trade_on_with_a_joined_asset(stored);
}

#[test]
fn what_325c7de0_stored_opens_whole_through_crashes() {
    let mut stored = Stored::unpack_original(("325c7de0", 7), 17627);
    stored.launch_through_crashes(|upgrade| upgrade.join("signed").exists());
    trade_on_with_a_joined_asset(stored);
}

fn trade_on_with_a_joined_asset(stored: Stored) {
    let has_filled = the_open_fills_end_on_all_legs_or_none(&stored);
    keys_switches_and_client_ids_hold(&stored);
    stored.trade_on();

    stored.has("miner", json!([["EUR", "50.00", "0.00"], ["TIN", "95", "3"]]));
    stored.ok("verify order-tin.json");
    let rest = "buy TIN/EUR 3 20 --tif fok --key smith";
    stored.network.fails(rest, "the market is halted");
    stored.network.decide("market resume TIN/EUR", &["EUR"]);
    stored.ok(rest);
    stored.has("miner", json!([["EUR", "110.00", "0.00"], ["TIN", "95", "0"]]));
    stored.assert_whole_statement("smith");
    assert!(stored.saved("smith.csv").contains("invoice-7"));
    stored.stop_and_audit(20 + usize::from(has_filled));
}

/// BTC finds no other clock on its wire, and is Ready for a fill that EUR's members may have answered.
#[test]
#[ignore = "needs older formats' programs"]
fn a_group_that_starts_after_the_others_have_upgraded_follows_and_ends_its_fill() {
    let mut stored = Stored { has_tape: false, ..Stored::unpack_original(("b46d470", 4), 17407) };
    for asset in ["EUR", "GOLD"] {
        stored.launch(asset);
    }
    ["EUR", "GOLD"].into_iter().for_each(|asset| stored.await_format(asset, Rules::NEWEST.0));
    stored.launch("BTC");
    stored.await_all();
    trade_on_with_three_assets(stored);
}

#[test]
fn a_damaged_label_and_a_config_with_later_settings_bar_no_upgrade() {
    open_with_a_damaged_label(&[(("325c7de0", 7), 17627)]);
}

#[test]
#[ignore = "needs older formats' programs"]
fn a_damaged_label_and_a_config_with_later_settings_bar_no_upgrade_of_older_disks() {
    open_with_a_damaged_label(&[
        (("e491091", 4), 17606),
        (("d29a487", 5), 17609),
        (("05e49989", 6), 17618),
    ]);
}

fn open_with_a_damaged_label(releases: &[((&str, u8), u16)]) {
    for (release, port) in releases {
        let mut stored = Stored::unpack_original(*release, *port);
        let label = stored.saved("BTC-1/data/identity").replace("network", "metwork");
        fs::write(stored.network.path("BTC-1/data/identity"), label).unwrap();
        fs::remove_file(stored.network.path("EUR-1/node.toml")).unwrap();
        stored.ok("member config EUR-1 --genesis genesis.json");
        stored.launch("");
        stored.await_all();
        the_open_fills_end_on_all_legs_or_none(&stored);
        stored.trade_on();
    }
}

#[test]
#[ignore = "needs older formats' programs"]
fn a_backup_of_format_1_that_is_restored_without_its_times_is_doubted() {
    let mut stored = Stored::unpack_original(("bc3b83e", 4), 17406);
    let restore = "cd BTC-1 && mv data backup && cp -r backup data";
    let mut shell = Command::new("sh");
    assert!(
        shell.args(["-c", restore]).current_dir(&stored.network.root).status().unwrap().success()
    );
    stored.launch("BTC-1");
    eventually("it to start", || {
        stored.network.run("status --local --config BTC-1/node.toml").ok()
    });
    assert!(stored.network.path("BTC-1/data/doubt").exists());
}

#[test]
#[should_panic(expected = "its parties see different times")]
fn known_issue_a_trade_from_before_format_5_has_two_times() {
    let stored = Stored::start("e491091", 17606);
    let [sold, bought] = ["seller", "buyer"].map(|trader| {
        let listed = stored.network.json(&format!("trades --key {trader} --json"));
        let times = listed["trades"].as_array().unwrap().iter().map(|it| it["time"].to_string());
        std::collections::BTreeSet::from_iter(times)
    });
    assert!(sold.len() > 1);
    assert_eq!(sold, bought, "its parties see different times");
}

#[test]
fn without_the_previous_program_a_node_changes_nothing_and_says_what_to_run() {
    let stored = Stored::unpack("e491091", 17607);
    let alone = tempfile::tempdir_in(Path::new(NODE).parent().unwrap()).unwrap();
    fs::hard_link(NODE, alone.path().join("harbourline-node")).unwrap();
    let output_of =
        |command: &mut Command| command.current_dir(&stored.network.root).output().unwrap();
    let files = || output_of(Command::new("find").args([".", "-printf", "%p %s %T@ %C@\n"])).stdout;
    let before = files();
    let mut node = Command::new(alone.path().join("harbourline-node"));
    let refusal = output_of(node.args(["--config", "BTC-0/node.toml"]));
    let text = String::from_utf8(refusal.stderr).unwrap();
    assert!(
        text.contains("harbourline-format-4") && text.contains("scripts/build-previous 4"),
        "{text}"
    );
    assert!(refusal.status.code() == Some(1) && files() == before);
}

fn trade_on_with_three_assets(stored: Stored) {
    let has_filled = the_open_fills_end_on_all_legs_or_none(&stored);
    keys_switches_and_client_ids_hold(&stored);
    stored.trade_on();
    stored.stop_and_audit(18 + usize::from(has_filled));
}

/// GOLD hears of its fill only past the deadline. BTC was ready for its own, which may go either way.
fn the_open_fills_end_on_all_legs_or_none(stored: &Stored) -> bool {
    let aborted = json!([["EUR", "100000.00", "0.00"]]);
    let filled = json!([["BTC", "0.01000000", "0.00000000"], ["EUR", "99550.00", "0.00"]]);
    let has_filled = eventually("the open fills to end", || {
        let found = stored.balances("taker");
        (found == aborted || found == filled).then(|| found == filled)
    });
    stored.ok(&format!("cancel {} --key maker", stored.saved("open-gold")));
    let gold = json!(["GOLD", "10", "0"]);
    if has_filled {
        let [btc, eur] =
            [json!(["BTC", "0.99000000", "0.00000000"]), json!(["EUR", "450.00", "0.00"])];
        stored.has("maker", json!([btc, eur, gold]));
    } else {
        stored.ok(&format!("cancel {} --key maker", stored.saved("open-btc")));
        stored.has("maker", json!([["BTC", "1.00000000", "0.00000000"], gold]));
    }
    has_filled
}

fn keys_switches_and_client_ids_hold(stored: &Stored) {
    let dealer = stored.account("dealer");
    let dealer_has = |eur: &str, free: &str, escrowed: &str| {
        let btc = json!(["BTC", "0.98000000", "0.00000000"]);
        stored.has("dealer", json!([btc, ["EUR", eur, "0.00"], ["GOLD", free, escrowed]]));
    };
    // The sleeper's switch fires. The dealer's was armed in a checkpoint, and disarmed in the log.
    stored.has("sleeper", json!([["BTC", "1.00000000", "0.00000000"]]));
    dealer_has("9602.00", "80", "16");
    for file in ["order-2000", "sweep-2000", "limit-2000", "order-1900", "sweep-1900", "limit-1900"]
    {
        stored.ok(&format!("verify {file}.json"));
    }
    let trades = |json: &str| serde_json::from_str::<Value>(json).unwrap()["trades"].clone();
    let listed = stored.ok("trades --key customer --json");
    let ids =
        |json| Vec::from_iter(trades(json).as_array().unwrap().iter().map(|t| t["id"].clone()));
    let before = stored.saved("trades.json");
    assert_eq!((ids(&listed), ids(&before).len()), (ids(&before), 6));

    for price in [2000, 1900] {
        let again = stored.network.json(&format!(
            "sell GOLD/EUR 10 {price} --client-id offer-{price} --key robot --account {dealer} --json"
        ));
        let first = stored.saved(&format!("offer-{price}"));
        assert!(again["repeat"] == true && again["id"] == first, "{again}");
        let pay = format!("transfer EUR 1 {dealer} --client-id payment-{price} --key customer");
        // With no date it would be searched for only while the archive is under a week old.
        let again =
            stored.network.json(&format!("{pay} --first-tried 2027-01-01T00:00:00Z --json"));
        assert_eq!(again["repeat"], true);
    }
    let sell = format!("sell GOLD/EUR 1 3000 --key dismissed --account {dealer}");
    assert!(stored.network.run(&sell).is_err_and(|error| error.contains("refused")));

    // This market delays cancels, and its group is in its second epoch.
    stored.ok("buy GOLD/EUR 8 1900 --tif fok --key customer");
    stored.ok(&format!("cancel {} --key robot --account {dealer}", stored.saved("offer-2000")));
    dealer_has("24802.00", "88", "0");
    let [btc, eur] =
        [json!(["BTC", "0.02000000", "0.00000000"]), json!(["EUR", "75198.00", "0.00"])];
    stored.has("customer", json!([btc, eur, ["GOLD", "12", "0"]]));
    stored.assert_whole_statement("dealer");
}

/// `make-doubled` says what happened.
#[test]
fn a_network_in_which_b46d470_admitted_a_cancel_twice_trades_on_and_audits_past_it() {
    let mut stored = Stored::start("b46d470-doubled", 17408);
    stored.has("seller", json!([["BTC", "1.00000000", "0.00000000"]]));
    stored.ok("sell BTC/EUR 0.1 50000 --tif fok --key seller");
    stored.has("buyer", json!([["BTC", "0.10000000", "0.00000000"], ["EUR", "95000.00", "0.00"]]));
    for name in &stored.peers {
        assert_eq!(stored.network.stop(name, "TERM"), Some(0));
    }
    let audit = stored.network.run("audit .").unwrap_err();
    let findings: Vec<_> = audit.lines().filter(|line| line.contains("is broken")).collect();
    assert!(matches!(findings[..], [only] if only.contains("admitted a second time")), "{audit}");
    assert!(audit.contains(" 1 fills, 0 open fills"), "{audit}");
}
