//! Markets open, halt and close, and assets join, while a network with private accounts trades.

mod back_office;
mod everywhere;

use super::*;
use crate::gateway::quickfix::QuickFix;
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const STEPS: &str = "--size-step 0.1 --price-step 0.5";

impl Network {
    /// Runs an operator's command for three members of each asset, and gives what the last is told.
    pub(crate) fn decide(&self, command: &str, assets: &[&str]) -> String {
        let members = assets.iter().flat_map(|asset| (0..3).map(move |it| format!("{asset}-{it}")));
        members
            .fold(String::new(), |_, name| self.ok(&format!("{command} --config {name}/node.toml")))
    }

    pub(crate) fn fails(&self, command: &str, why: &str) {
        let error = self.run(command).unwrap_err();
        assert!(error.contains(why), "{command}: {error}");
    }

    /// Its supply starts with the seller.
    pub(crate) fn propose(
        &self,
        symbol: &str,
        first_host: u8,
        flags: &str,
    ) -> Result<String, String> {
        let names = [0, 1, 2, 3].map(|firm| format!("{symbol}-{firm}"));
        (first_host..).zip(&names).for_each(|(host, name)| self.new_member(name, host));
        let reserve = harbourline_link::keyfile::load(&self.path("seller")).unwrap().public();
        let members = names.join("/member.json ");
        let terms = format!("--decimals 3 --supply 1000 --reserve {reserve}{flags}");
        self.run(&format!(
            "asset propose {symbol} {members}/member.json {terms} --out {symbol}.json"
        ))
    }

    pub(crate) fn start_group(&mut self, symbol: &str, flags: &str) {
        for name in [0, 1, 2, 3].map(|firm| format!("{symbol}-{firm}")) {
            self.ok(&format!(
                "member config {name} --genesis genesis.json --asset {symbol}.json{flags}"
            ));
            self.start(&name, "true");
        }
    }

    pub(crate) fn await_groups(&self, count: usize) {
        eventually("every group to be ready", || {
            let groups = self.sound_groups("").ok()?;
            let groups = groups.as_array()?;
            (groups.len() == count && groups.iter().all(|it| it["ready"] == 4)).then_some(())
        });
    }

    /// The option for a trader who has nothing but the genesis file.
    fn afresh(&self) -> String {
        let folder = tempfile::tempdir_in(&self.root).unwrap().keep();
        fs::copy(self.path("genesis.json"), folder.join("genesis.json")).unwrap();
        format!("--genesis {}/genesis.json", folder.display())
    }

    /// Every order in BTC/EUR must fill meanwhile.
    fn while_trading(&self, work: impl FnOnce() + Send) {
        let is_done = AtomicBool::new(false);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_done.load(Relaxed) {
                    for [seller, buyer] in [["seller", "buyer"], ["buyer", "seller"]] {
                        self.ok(&format!("sell BTC/EUR 0.01 60000 --key {seller}"));
                        self.ok(&format!("buy BTC/EUR 0.01 60000 --tif fok --key {buyer}"));
                    }
                }
            });
            let result = scope.spawn(work).join();
            is_done.store(true, Relaxed);
            result.unwrap();
        });
    }

    fn log_on_as_buyer(&mut self) -> QuickFix {
        self.log_on_with("")
    }

    fn log_on_with(&mut self, settings: &str) -> QuickFix {
        let config = format!(
            "genesis = 'genesis.json'\ndata_dir = 'fix'\nlisten = '127.0.0.1:0'\n\
                      sessions.bot = {{ key = 'buyer', password = 'open'{settings} }}"
        );
        fs::write(self.path("fix.toml"), config).unwrap();
        let mut command = Command::new(BINARY);
        command
            .args(["fix", "--config", "fix.toml"])
            .current_dir(&self.root)
            .stdout(Stdio::piped());
        let mut gateway = command.spawn().unwrap();
        let output = BufReader::new(gateway.stdout.take().unwrap());
        self.running.push(("fix".into(), gateway));
        let line = output.lines().next().unwrap().unwrap();
        QuickFix::log_on(self.root.path(), line.rsplit(' ').next().unwrap(), "bot")
    }

    /// Stops every peer, and audits their disks.
    pub(crate) fn audit_disks(&mut self, numbers: &[usize]) -> String {
        let groups = self.sound_groups("").unwrap();
        fs::create_dir(self.path("peers")).unwrap();
        for name in
            Vec::from_iter(self.running.iter().map(|it| it.0.clone()).filter(|it| it != "fix"))
        {
            let descriptor = fs::read_to_string(self.path(&name).join("member.json")).unwrap();
            self.stop(&name, "TERM");
            for (group, number) in groups.as_array().unwrap().iter().zip(numbers) {
                let is_its = |seat: &usize| {
                    descriptor.contains(group["peers"][seat]["key"].as_str().unwrap())
                };
                if let Some(seat) = (0..4).find(is_its) {
                    let folder = self.path(&format!("peers/{}", 4 * number + seat));
                    fs::rename(self.path(&name).join("data"), folder).unwrap();
                }
            }
        }
        self.ok("audit .")
    }
}

#[test]
fn an_asset_joins_trades_replaces_a_member_and_is_delisted() {
    let mut network = Network::found_without_gap(17571);
    network.start_all();
    let mut bot = network.log_on_as_buyer();
    assert!(network.propose("eur", 30, "").unwrap_err().contains("the symbol EUR is taken"));
    network.propose("TIN", 10, " --group 4").unwrap();
    network.start_group("TIN", "");
    assert!(network.decide("asset approve TIN.json", &["BTC"]).contains("So far: BTC."));
    network.fails("balances --asset TIN --key seller", "no asset \"TIN\"");
    network.stop("EUR-3", "KILL");
    network.while_trading(|| {
        assert!(network.decide("asset approve TIN.json", &["EUR"]).contains("TIN has joined"))
    });
    network.start("EUR-3", "true");
    network.await_groups(3);

    network.while_trading(|| {
        let open = format!("market open TIN/EUR {STEPS}");
        assert!(network.decide(&open, &["TIN"]).contains("opens once 3 members of EUR"));
        network.fails("sell TIN/EUR 9 20 --key seller", "no market \"TIN/EUR\"");
        assert!(network.decide(&open, &["EUR"]).contains("is open"));
        network.ok(&format!("sell TIN/EUR 9 20 --key seller {}", network.afresh()));
        network.ok("buy TIN/EUR 1 20 --tif fok --key buyer --save early.json");
    });
    bot.send("35=D|11=a|55=TIN/EUR|54=1|60=20270101-00:00:00|38=2|40=2|44=20|59=3");
    bot.until("150=F|39=2|55=TIN/EUR");

    let seats = network.sound_groups("").unwrap()[2]["peers"].clone();
    let seat = seats.as_array().unwrap().iter().position(|it| it["firm"] == "firm-3").unwrap();
    network.new_member("TIN-4", 14);
    network.ok(&format!(
        "member config TIN-4 --genesis genesis.json --asset TIN.json --seat TIN/{seat}"
    ));
    network.start("TIN-4", "true");
    network.decide(&format!("member approve TIN-4/member.json --seat TIN/{seat}"), &["TIN"]);
    network.stop("TIN-3", "KILL");
    network.await_groups(3);
    network.ok("buy TIN/EUR 1 20 --tif fok --key buyer --save late.json");

    network.while_trading(|| {
        assert!(network.decide("market halt TIN/EUR", &["TIN"]).contains("halted by TIN"));
        assert!(network.decide("market resume TIN/EUR", &["EUR"]).contains("alone can resume"));
        network.fails("buy TIN/EUR 1 20 --key buyer", "the market is halted");
        network.decide("market resume TIN/EUR", &["TIN"]);
        assert!(network.decide("market delist TIN/EUR", &["EUR"]).contains("is delisted"));
    });
    eventually("the escrow to return", || {
        let balances = network.ok(&format!("balances --key seller {}", network.afresh()));
        balances.contains("996.000").then_some(())
    });
    network.ok("statement all.csv --key buyer");
    for file in ["early.json", "late.json --offline", "all.csv --offline"] {
        assert!(network.ok(&format!("verify {file} {}", network.afresh())).contains("TIN"));
    }
    assert!(network.audit_disks(&[0, 1, 4]).starts_with("3 groups"));
    assert!(network.ok("audit . --asset TIN").contains("the supply is 1000.000"));
}

#[test]
fn status_finds_an_added_group_whose_first_members_have_all_gone() {
    let mut network = Network::found_without_gap(17923);
    network.start_all();
    network.propose("TIN", 10, "").unwrap();
    network.decide("asset approve TIN.json", &["BTC", "EUR"]);
    network.start_group("TIN", "");
    for old in 0..4 {
        network.await_groups(3);
        let (seats, firm) =
            (network.sound_groups("").unwrap()[2]["peers"].take(), format!("firm-{old}"));
        let seat = seats.as_array().unwrap().iter().position(|it| it["firm"] == firm).unwrap();
        let (new, seat) = (format!("TIN-{}", old + 4), format!("--seat TIN/{seat}"));
        network.new_member(&new, 14 + old);
        network.ok(&format!("member config {new} --genesis genesis.json --asset TIN.json {seat}"));
        network.start(&new, "true");
        for by in old + 1..old + 4 {
            let approval =
                format!("member approve {new}/member.json {seat} --config TIN-{by}/node.toml");
            eventually("the approval", || network.run(&approval).ok());
        }
        network.stop(&format!("TIN-{old}"), "KILL");
    }
    network.await_groups(3);
    assert_eq!(network.sound_groups(&network.afresh()).unwrap()[2]["epoch"], 4);
}

#[test]
fn a_new_group_starts_only_from_the_file_that_the_founders_approved() {
    let mut network = Network::found(17927);
    network.start_all();
    network.propose("TIN", 10, "").unwrap();
    let right = fs::read_to_string(network.path("TIN.json")).unwrap();
    let right = right.replace("\"decimals\": 3", "\"decimals\": 6");
    fs::write(network.path("right.json"), &right).unwrap();
    network.start_group("TIN", "");
    network.decide("asset approve right.json", &["BTC", "EUR"]);
    let members = [0, 1, 2, 3].map(|firm| format!("TIN-{firm}"));
    for name in &members {
        let (code, log) = network.await_end(name);
        assert!(code == Some(1) && log.contains("use the file that they approved"), "{log}");
    }
    fs::rename(network.path("TIN.json"), network.path("wrong.json")).unwrap();
    fs::write(network.path("TIN.json"), right).unwrap();
    members.iter().for_each(|name| network.start(name, "true"));
    network.await_groups(3);
    assert!(network.ok("balances --asset TIN --key seller").contains("1.000000"));

    network.stop("TIN-0", "KILL");
    fs::remove_dir_all(network.path("TIN-0/data")).unwrap();
    fs::remove_file(network.path("genesis.roster.json")).unwrap();
    fs::rename(network.path("wrong.json"), network.path("TIN.json")).unwrap();
    network.start("TIN-0", "true");
    assert_eq!(network.await_end("TIN-0").0, Some(1));
}

#[test]
fn two_assets_that_joined_at_different_times_trade_with_each_other() {
    let mut network = Network::found(17573);
    network.start_all();
    for (symbol, host) in [("TIN", 10), ("LEAD", 20)] {
        network.propose(symbol, host, "").unwrap();
        network.decide(&format!("asset approve {symbol}.json"), &["BTC", "EUR"]);
        network.start_group(symbol, "");
    }
    network.await_groups(4);
    network.propose("ZINC", 30, "").unwrap();
    network.fails(
        "asset approve ZINC.json --config TIN-0/node.toml",
        "only the groups of the genesis file",
    );
    network.decide(&format!("market open TIN/LEAD {STEPS}"), &["TIN", "LEAD"]);
    let buyer = harbourline_link::keyfile::load(&network.path("buyer")).unwrap().public();
    network.ok(&format!("deposit LEAD 50 {buyer} --key seller"));
    network.ok("sell TIN/LEAD 3 2 --key seller");
    network.ok(&format!("buy TIN/LEAD 1 2 --tif fok --key buyer {}", network.afresh()));
    network.ok(&format!("cancel-all --key seller {}", network.afresh()));
    assert!(network.ok("balances --asset TIN --key seller").contains("999.000"));
    network.ok("sell TIN/LEAD 1 3 --key buyer");
    let mut bot = network.log_on_as_buyer();
    bot.send("35=q|11=all|530=7|60=20270101-00:00:00");
    bot.until("35=r|531=7");
    assert!(!network.ok("orders --key buyer").contains("TIN/LEAD"));
    assert!(network.audit_disks(&[0, 1, 2, 3]).starts_with("4 groups"));
}

#[test]
fn a_successor_takes_over_a_markets_name_for_those_who_have_only_the_genesis_file() {
    let mut network = Network::found(17575);
    network.start_all();
    network.trade("old.json");
    network.ok("sell BTC/EUR 0.5 70000 --key seller");
    for (terms, why) in [
        ("BTC/USD --size-step 1 --price-step 1", "no asset \"USD\""),
        ("BTC/BTC --size-step 1 --price-step 1", "two different assets"),
        ("BTC/EUR --size-step 0.001 --price-step 0.1", "whole atoms"),
        ("BTC/EUR --size-step 1.024 --price-step 1000", "from 1 to 400"),
    ] {
        network.fails(&format!("market open {terms} --config BTC-0/node.toml"), why);
    }
    let bid = "buy BTC/EUR 0.01 50000 --client-id bid --key buyer --json";
    let (first, mut bot) = (network.json(bid), network.log_on_as_buyer());
    bot.send("35=V|262=book|263=1|264=0|265=0|267=1|269=1|146=1|55=BTC/EUR");
    bot.until("35=W");
    network.decide("market open BTC/EUR --size-step 0.01 --price-step 1", &["BTC", "EUR"]);
    bot.until("35=Y|262=book");
    let mut again = network.json(bid);
    assert_eq!(again.as_object_mut().unwrap().remove("repeat"), Some(json!(true)));
    assert_eq!(again, first);
    assert!(network.ok("market list --config EUR-2/node.toml").contains("is delisted"));
    network.ok("sell BTC/EUR 0.02 60001 --key seller");
    network.ok("buy BTC/EUR 0.01 60001 --tif fok --key buyer");
    network.ok("cancel-all --market BTC/EUR --key seller");
    assert!(network.ok("balances --asset BTC --key seller").contains("0.98000000"));
    network.ok("verify old.json --offline");
    assert!(network.audit_disks(&[0, 1]).contains("2 fills"));
}
