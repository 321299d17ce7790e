//! Members, keys and addresses change, and retired keys come back.

use super::{Network, eventually, founders};
use harbourline_client::{Client, Options, Trader};
use harbourline_link::keyfile;
use harbourline_node::Config;
use harbourline_types::{Action, fixture::trader_key};
use serde_json::Value;
use std::fs;
use std::process::Command;

impl Network {
    fn descriptor(&self, name: &str) -> Value {
        serde_json::from_slice(&fs::read(self.path(name).join("member.json")).unwrap()).unwrap()
    }

    pub(crate) fn address(&self, name: &str) -> String {
        self.descriptor(name)["address"].as_str().unwrap().to_owned()
    }

    /// The seat that a founder holds.
    pub(crate) fn seat(&self, founder: &str) -> String {
        let genesis = harbourline_node::load_genesis(&self.path("genesis.json")).unwrap();
        let key = self.descriptor(founder)["key"].as_str().unwrap().parse().unwrap();
        let peer = genesis.peers().find(|peer| genesis.member(*peer).unwrap().key == key);
        harbourline_node::seat_name(&genesis, peer.unwrap())
    }

    /// Sets up `founder`'s successor on `host`, and returns its name.
    pub(crate) fn successor(&self, founder: &str, host: u8) -> String {
        let name = format!("{founder}-next");
        self.new_member(&name, host);
        self.ok(&format!(
            "member config {name} --genesis genesis.json --seat {}",
            self.seat(founder)
        ));
        name
    }

    pub(crate) fn approve(&self, founder: &str, by: &str) -> Result<String, String> {
        self.approve_with(founder, by, "")
    }

    fn approve_with(&self, founder: &str, by: &str, option: &str) -> Result<String, String> {
        let seat = self.seat(founder);
        self.run(&format!(
            "member approve {founder}-next/member.json --seat {seat} --config {by}/node.toml{option}"
        ))
    }

    fn running_in(&self, asset: &str) -> Vec<String> {
        let names = self.running.iter().map(|peer| peer.0.clone());
        names.filter(|name| name.starts_with(asset)).collect()
    }

    /// Replaces `founder` as the manual says. With its own `host` it must stop first.
    pub(crate) fn replace(&mut self, founder: &str, host: u8, ready: [u64; 2]) {
        let next = self.successor(founder, host);
        let keeps_address = self.address(&next) == self.address(founder);
        if keeps_address {
            self.stop(founder, "TERM");
        }
        let approvers = self.running_in(&founder[..3]);
        self.start(&next, "true");
        eventually("the newcomer to start", || {
            self.run(&format!("status --local --config {next}/node.toml")).ok()
        });
        let approve = |by: &String| self.approve(founder, by).unwrap();
        let answers: Vec<_> = approvers[..3].iter().map(approve).collect();
        assert!(answers[2].contains("from epoch"), "{answers:?}");
        if !keeps_address {
            self.stop(founder, "TERM");
        }
        self.await_ready(ready);
    }

    fn restart(&mut self, names: &[String]) {
        names.iter().for_each(|name| _ = self.stop(name, "KILL"));
        names.iter().for_each(|name| self.start(name, "true"));
    }

    /// The option for a client that has the genesis file and has never seen the network.
    pub(crate) fn newcomer(&self, name: &str) -> String {
        fs::copy(self.path("genesis.json"), self.path(&format!("{name}.json"))).unwrap();
        format!("--genesis {name}.json")
    }

    /// As [`Network::trade`], with that option, and with no certificate.
    fn trade_again(&self, genesis: &str) {
        self.ok(&format!("sell BTC/EUR 0.01 60000 --key seller {genesis}"));
        self.ok(&format!("buy BTC/EUR 0.01 60000 --tif fok --key buyer {genesis}"));
    }
}

#[test]
fn every_key_changes_and_whoever_was_away_finds_the_groups() {
    let mut network = Network::found_without_gap(17411);
    network.start_all();
    network.trade("before");
    (1..).zip(founders()).take(4).for_each(|(host, name)| network.replace(&name, host, [4, 4]));
    network.restart(&network.running_in("EUR"));
    network.await_ready([4, 4]);
    network.trade_again(&network.newcomer("first"));

    (5..).zip(founders().skip(4)).for_each(|(host, name)| network.replace(&name, host, [4, 4]));
    network.trade_again(&network.newcomer("second"));

    // These peers are left with nothing but their own ledgers to go by.
    fs::remove_file(network.path("genesis.roster.json")).unwrap();
    network.restart(&network.running_in(""));
    let groups = network.await_ready([4, 4]);
    assert!((0..2).all(|group| groups[group]["epoch"] == 4));
    network.trade_again(&network.newcomer("third"));
    network.assert_bought("0.04000000");
    network.ok("verify before");
    network.ok("verify before --offline");
}

#[test]
fn every_address_changes_even_while_a_member_is_down() {
    let mut network = Network::found_without_gap(17412);
    network.start_all();
    network.trade("before");
    network.stop("BTC-3", "KILL");
    (11..).zip(founders()).take(3).for_each(|(host, name)| network.replace(&name, host, [3, 4]));
    (15..).zip(founders().skip(4)).for_each(|(host, name)| network.replace(&name, host, [3, 4]));
    fs::remove_file(network.path("genesis.roster.json")).unwrap();
    network.start("BTC-3", "true");
    network.await_ready([4, 4]);
    network.replace("BTC-3", 14, [4, 4]);

    let roster = network.path("genesis.roster.json");
    fs::rename(&roster, network.path("given.roster.json")).unwrap();
    network.restart(&network.running_in(""));
    let apart = network.newcomer("apart");
    let lost = network.run(&format!("balances --key buyer --timeout 1s {apart}")).unwrap_err();
    assert!(lost.contains("--peer"), "{lost}");
    let peer = network.address("EUR-2-next");
    eventually("the peer to answer", || network.run(&format!("status --peer {peer} {apart}")).ok());
    eventually("status to find them by itself", || network.run(&format!("status {apart}")).ok());
    network.await_ready([4, 4]);
    network.trade_again(&format!("{} --peer {peer}", network.newcomer("told")));
    network.trade_again("--genesis told.json");
    network.trade_again(&network.newcomer("given"));
    network.assert_bought("0.04000000");
}

#[test]
fn retired_keys_deceive_no_newcomer_and_nobody_who_has_seen_a_later_epoch() {
    let mut network = Network::found_without_gap(17413);
    network.start_all();
    network.trade("genuine");
    network.ok("statement early.csv --key seller");
    let first_roster = fs::read_to_string(network.path("genesis.roster.json")).unwrap();
    let retired: Vec<_> = founders().take(4).collect();
    for name in &retired {
        network.stop(name, "TERM");
        let [from, to] = [name.clone(), format!("old-{name}")].map(|dir| network.path(&dir));
        assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
        network.start(name, "true");
        network.await_ready([4, 4]);
    }
    (11..).zip(&retired).for_each(|(host, name)| network.replace(name, host, [4, 4]));
    let buyer = network.ok("key show --key buyer");
    let pay = |amount| format!("transfer BTC {amount} {} --key seller", buyer.trim());
    network.ok(&pay("0.99"));

    // The retired peers hear of no handover: they have no roster, and reach nobody else.
    let current = network.running_in("");
    current.iter().for_each(|name| _ = network.stop(name, "TERM"));
    network.newcomer("old");
    for name in &retired {
        let path = network.path(&format!("old-{name}/node.toml"));
        let mut config = Config::load(&path).unwrap();
        config.genesis = network.path("old.json");
        let nowhere = network.address(name).replace(":17413", ":17414");
        config.addresses =
            founders().skip(4).map(|eur| (network.address(&eur), nowhere.clone())).collect();
        config.save(&path).unwrap();
        network.start(&format!("old-{name}"), "true");
    }
    // This network has no gap between handovers, so a lease from before them still runs.
    let victim = network.newcomer("victim");
    fs::write(network.path("victim.roster.json"), &first_roster).unwrap();
    eventually("the retired peers to answer", || {
        network.run(&format!("balances --key seller --asset BTC {victim}")).ok()
    });
    network.ok(&format!("{} {victim} --save forged", pay("0.4")));
    let mut roster: Value = serde_json::from_str(&first_roster).unwrap();
    roster["confirmed_at"] = (roster["confirmed_at"].as_u64().unwrap() - 86_400_000).into();
    fs::write(network.path("returning.roster.json"), roster.to_string()).unwrap();
    for who in ["new", "returning"].map(|name| network.newcomer(name)) {
        let read = format!("balances --key seller --asset BTC --broker BTC/0 --timeout 5s {who}");
        let error = network.run(&read).unwrap_err();
        assert!(error.contains("members unconfirmed"), "{error}");
    }

    for command in ["balances --key seller --asset BTC", &pay("0.4")] {
        let error = network.run(&format!("{command} --broker BTC/0 --timeout 4s")).unwrap_err();
        assert!(error.contains("no broker brought a certified answer"), "{error}");
    }
    // Whoever saved a file can check it for good. A stranger cannot tell it from a forgery.
    let stranger = network.newcomer("stranger");
    fs::copy(network.path("genesis.roster.json"), network.path("stranger.roster.json")).unwrap();
    let is_unchecked = |network: &Network, file: &str, genesis: &str| {
        let error = network.run(&format!("verify {file} --offline {genesis}")).unwrap_err();
        assert!(error.contains("could not be checked") && !error.contains("verified"), "{error}");
    };
    is_unchecked(&network, "forged", "--genesis genesis.json");
    for file in ["genuine", "early.csv"] {
        network.ok(&format!("verify {file} --offline"));
        is_unchecked(&network, file, &stranger);
    }

    current.iter().for_each(|name| network.start(name, "true"));
    network.await_ready([4, 4]);
    let fresh = network.newcomer("fresh");
    let brokers = "--broker BTC/0,BTC/1,BTC/2,BTC/3";
    let balances =
        network.json(&format!("balances --key seller --asset BTC --json {brokers} {fresh}"));
    assert_eq!(balances[0]["free"], "0.00000000");
    for genesis in ["--genesis genesis.json", &network.newcomer("auditor")] {
        let error = network.run(&format!("verify forged {genesis}")).unwrap_err();
        assert!(error.contains("is not in the history of BTC"), "{error}");
        network.ok(&format!("verify genuine {genesis}"));
        network.ok(&format!("verify genuine --offline {genesis}"));
        is_unchecked(&network, "forged", genesis);
    }
    network.ok("statement whole.csv --key seller");
    network.ok("verify whole.csv");

    // A renewed file, and one made since, convince the stranger. Their vouchers help no other.
    let order = network.json("verify genuine --json")["records"][0]["id"].clone();
    network.ok(&format!("prove limit {} --save proof", order.as_str().unwrap()));
    network.ok("verify genuine --save renewed");
    network.ok("verify early.csv --save renewed.csv");
    network.ok("verify renewed.csv --save twice.csv");
    for file in ["renewed", "renewed.csv", "twice.csv", "whole.csv", "proof"] {
        network.ok(&format!("verify {file} --offline {stranger}"));
    }
    assert!(network.run("verify forged --save laundered").is_err());
    assert!(!network.path("laundered").exists());
    let read = |file| serde_json::from_slice::<Value>(&fs::read(network.path(file)).unwrap());
    let mut spliced = read("forged").unwrap();
    spliced["vouchers"] = read("renewed").unwrap()["vouchers"].clone();
    fs::write(network.path("spliced"), spliced.to_string()).unwrap();
    is_unchecked(&network, "spliced", &stranger);
}

#[test]
fn a_handover_that_would_stop_the_group_waits_and_can_be_withdrawn() {
    let mut network = Network::found_without_gap(17415);
    network.start_all();
    network.stop("BTC-3", "KILL");
    let (next, seat) = (network.successor("BTC-2", 12), network.seat("BTC-2"));
    ["BTC-0", "BTC-1"].iter().for_each(|by| drop(network.approve("BTC-2", by).unwrap()));
    let refusal = network.approve("BTC-2", "BTC-2").unwrap_err();
    assert!(refusal.contains("fewer than 3 of its members would then be running"), "{refusal}");
    network.trade("unharmed");

    let list = "member approvals --config BTC-1/node.toml";
    assert!(network.ok(list).contains("waits until 3 of the next members are running"));
    let withdrawn = network.ok(&format!("member withdraw --seat {seat} --config BTC-1/node.toml"));
    assert!(withdrawn.starts_with("Withdrew") && network.ok(list).contains("needs 1 more"));

    // A second replacement, of the dead member, leaves the first one's approvals standing.
    network.successor("BTC-3", 13);
    network.start("BTC-3-next", "true");
    (0..3).for_each(|by| drop(network.approve("BTC-3", &format!("BTC-{by}")).unwrap()));
    assert_eq!(network.await_ready([4, 4])[0]["epoch"], 1);
    network.start(&next, "true");
    assert!(network.approve("BTC-2", "BTC-1").unwrap().contains("from epoch 2"));
    network.await_ready([4, 4]);
    assert_eq!(network.ok(list).trim(), "No approvals stand.");
    network.trade("after");
}

#[test]
fn a_handover_that_would_pause_the_group_needs_an_operators_word() {
    let mut network = Network::found_without_gap(17469);
    network.start_all();
    enlarge_btc(&network);
    network.stop("BTC-3", "KILL");
    let next = network.successor("BTC-2", 12);
    network.start(&next, "true");
    eventually("the newcomer to start", || {
        network.run(&format!("status --local --config {next}/node.toml")).ok()
    });
    ["BTC-0", "BTC-1"].iter().for_each(|by| drop(network.approve("BTC-2", by).unwrap()));
    let refusal = network.approve("BTC-2", "BTC-2").unwrap_err();
    assert!(refusal.contains("would stop until the new member has caught up"), "{refusal}");
    network.trade("unharmed");

    let answer = network.approve_with("BTC-2", "BTC-0", " --allow-pause").unwrap();
    assert!(answer.contains("from epoch 1"), "{answer}");
    network.await_ready([3, 4]);
    network.trade("after");
    a_retired_founder_is_refused_another_seat(&network);
}

/// Makes BTC's ledger one that is not small, by payments to 11,000 accounts.
#[tokio::main]
async fn enlarge_btc(network: &Network) {
    let genesis = harbourline_node::load_genesis(&network.path("genesis.json")).unwrap();
    let options =
        Options { group: Some(genesis.find_asset("BTC").unwrap().0), ..Options::default() };
    let client = Client::connect(genesis.into(), harbourline_client::Config::default()).unwrap();
    let seller = Trader::new(keyfile::load(&network.path("seller")).unwrap());
    let pay = |to| (Action::Transfer { to: trader_key(to).public(), amount: 1000 }, options);
    for first in (0..11_000).step_by(500) {
        let sent = client.send(&seller, (first..first + 500).map(pay).collect()).await;
        for sent in sent.unwrap() {
            sent.unwrap().answer().await.unwrap();
        }
    }
}

fn a_retired_founder_is_refused_another_seat(network: &Network) {
    let approve = format!("member approve BTC-2/member.json --seat {}", network.seat("BTC-3"));
    let refusal = network.run(&format!("{approve} --config BTC-0/node.toml")).unwrap_err();
    assert!(refusal.contains("starts in no other seat"), "{refusal}");
}

#[test]
fn a_handover_beside_a_dead_member_follows_a_gap_that_outlasts_the_sight_of_the_newcomer() {
    let mut network = Network::found_with(17417, "timings = { handover_gap_ms = 60000 }");
    network.start_all();
    network.replace("BTC-0", 11, [4, 4]);
    network.stop("BTC-3", "KILL");
    let next = network.successor("BTC-2", 12);
    network.start(&next, "true");
    eventually("the newcomer to start", || {
        network.run(&format!("status --local --config {next}/node.toml")).ok()
    });
    let answers = ["BTC-0-next", "BTC-2", "BTC-1"].map(|by| network.approve("BTC-2", by).unwrap());
    assert!(answers[2].contains("from epoch 2"), "{answers:?}");
}

#[test]
fn a_member_that_has_lost_its_archive_is_not_ready_and_its_operator_can_still_approve() {
    let mut network = Network::found_without_gap(17418);
    let (path, archive) = (network.path("BTC-0/node.toml"), network.path("archive"));
    fs::create_dir(&archive).unwrap();
    Config { history_archive: Some(archive), ..Config::load(&path).unwrap() }.save(&path).unwrap();
    let refusal = network.run("node --config BTC-0/node.toml").unwrap_err();
    let part = refusal.split_whitespace().last().unwrap();
    fs::create_dir(part).unwrap();
    network.start_all();
    fs::remove_dir_all(part).unwrap();
    network.await_ready([3, 4]);
    network.successor("BTC-2", 12);
    network.approve("BTC-2", "BTC-0").unwrap();
    fs::create_dir(part).unwrap();
    network.await_ready([4, 4]);
}

#[test]
fn a_second_peer_with_a_members_key_starts_only_once_the_first_has_stopped() {
    let mut network = Network::found_without_gap(17419);
    network.start_all();
    fs::create_dir(network.path("moved")).unwrap();
    let listen = network.address("BTC-0").replace(".1:", ".11:").parse().ok();
    let config = Config::load(&network.path("BTC-0/node.toml")).unwrap();
    let config = Config { listen, data_dir: network.path("moved/data"), ..config };
    config.save(&network.path("moved/node.toml")).unwrap();
    network.start("moved", "true");
    let log = network.path("moved/log");
    let has_logged = |words| fs::read_to_string(&log).unwrap().contains(words).then_some(());
    eventually("it to find the first", || has_logged("a peer with this key runs there"));
    network.trade("meanwhile");
    assert_eq!(has_logged("\"started\""), None);
    network.stop("BTC-0", "TERM");
    eventually("it to start", || has_logged("\"started\""));
}

#[test]
fn the_host_that_a_member_has_moved_from_does_not_start_beside_it() {
    let mut network = Network::found_without_gap(17871);
    network.start_all();
    network.stop("BTC-0", "TERM");
    let (mut descriptor, file) = (network.descriptor("BTC-0"), network.path("BTC-0/node.toml"));
    // The old host has its own genesis file, and so its own roster.
    let copy =
        "mkdir old && cp -a BTC-0/data old && find \"$0\" -maxdepth 1 -type f -exec cp {} old ';'";
    let config = Config::load(&file).unwrap();
    let mut shell = Command::new("sh");
    shell.args(["-c", copy]).arg(config.genesis.parent().unwrap()).current_dir(&network.root);
    assert!(shell.status().unwrap().success());
    let (genesis, data_dir) = (network.path("old/genesis.json"), network.path("old/data"));
    Config { genesis, data_dir, ..config }.save(&network.path("old/node.toml")).unwrap();
    let address = network.address("BTC-0").replace(".1:", ".11:");
    descriptor["address"] = address.clone().into();
    fs::write(network.path("BTC-0/member.json"), descriptor.to_string()).unwrap();
    Config { listen: address.parse().ok(), ..Config::load(&file).unwrap() }.save(&file).unwrap();
    network.start("BTC-0", "true");
    let approve = format!("member approve BTC-0/member.json --seat {}", network.seat("BTC-0"));
    (1..4).for_each(|by| drop(network.ok(&format!("{approve} --config BTC-{by}/node.toml"))));
    assert_eq!(network.await_ready([4, 4])[0]["epoch"], 1);
    network.start("old", "true");
    let (code, log) = network.await_end("old");
    assert!(code == Some(1) && log.contains(&format!("has moved to {address}")), "{log}");
}

#[test]
fn the_old_host_waits_beside_a_move_that_is_not_yet_approved() {
    let mut network = Network::found_without_gap(17873);
    network.start_all();
    network.stop("BTC-0", "TERM");
    fs::create_dir(network.path("moved")).unwrap();
    let listen = network.address("BTC-0").replace(".1:", ".11:").parse().ok();
    let config = Config::load(&network.path("BTC-0/node.toml")).unwrap();
    let config = Config { listen, data_dir: network.path("moved/data"), ..config };
    config.save(&network.path("moved/node.toml")).unwrap();
    network.start("moved", "true");
    eventually("it to join its group", || {
        let status = harbourline_node::admin::status(&network.path("moved/data")).ok()?;
        (status.peer.linked.len() == 3).then_some(())
    });
    let log = network.path("BTC-0/log");
    fs::remove_file(&log).unwrap();
    network.start("BTC-0", "true");
    let has_logged = |words| fs::read_to_string(&log).ok()?.contains(words).then_some(());
    eventually("it to start or find the other", || {
        has_logged("runs there").or(has_logged("\"started\""))
    });
    assert_eq!(has_logged("\"started\""), None, "both run with one key");
    network.stop("moved", "TERM");
    eventually("it to start", || has_logged("\"started\""));
}

#[test]
fn a_member_is_not_ready_from_the_moment_that_its_history_is_deleted() {
    let mut network = Network::found_without_gap(17877);
    network.start_all();
    network.trade("before");
    for name in ["BTC-0", "BTC-1", "BTC-2"] {
        // A stop closes the file.
        network.stop(name, "TERM");
        network.start(name, "true");
        network.await_ready([4, 4]);
        let data = network.path(name).join("data");
        fs::rename(data.join("history"), data.join("gone")).unwrap();
        let status = harbourline_node::admin::status(&data).unwrap().peer;
        assert!(!status.ready || status.history.damaged_files > 0, "{:?}", status.history);
        network.await_ready([4, 4]);
    }
}

#[test]
fn a_member_moves_to_a_new_address_with_its_key_and_its_disk() {
    let mut network = Network::found_without_gap(17416);
    network.start_all();
    network.trade("before");
    network.stop("BTC-0", "TERM");
    let (mut descriptor, config) = (network.descriptor("BTC-0"), network.path("BTC-0/node.toml"));
    let address = network.address("BTC-0").replace(".1:", ".11:");
    descriptor["address"] = address.clone().into();
    fs::write(network.path("BTC-0/member.json"), descriptor.to_string()).unwrap();
    Config { listen: address.parse().ok(), ..Config::load(&config).unwrap() }
        .save(&config)
        .unwrap();
    network.start("BTC-0", "true");
    let approve = format!("member approve BTC-0/member.json --seat {}", network.seat("BTC-0"));
    (1..4).for_each(|by| drop(network.ok(&format!("{approve} --config BTC-{by}/node.toml"))));
    assert_eq!(network.await_ready([4, 4])[0]["epoch"], 1);
    network.stop("BTC-1", "KILL");
    network.trade("after");
    network.ok("verify before --offline");
    a_second_unheard_handover_waits_for_the_other_group(&mut network);
}

/// Two handovers that no other group has heard of would leave the retired keys and one liar a
/// quorum in a newcomer's eyes. One is allowed, so that a group which is cut off can drop a liar.
fn a_second_unheard_handover_waits_for_the_other_group(network: &mut Network) {
    let others = network.running_in("EUR");
    others.iter().for_each(|name| _ = network.stop(name, "KILL"));
    let next = network.successor("BTC-1", 12);
    network.start(&next, "true");
    ["BTC-0", "BTC-2", "BTC-3"].iter().for_each(|by| drop(network.approve("BTC-1", by).unwrap()));
    let next = network.successor("BTC-2", 13);
    network.start(&next, "true");
    ["BTC-0", "BTC-2"].iter().for_each(|by| drop(network.approve("BTC-2", by).unwrap()));
    let refusal = network.approve("BTC-2", "BTC-3").unwrap_err();
    assert!(refusal.contains("know your group's last handover"), "{refusal}");
    let standing = network.ok("member approvals --config BTC-0/node.toml");
    assert!(standing.contains("waits until over half of the other groups"), "{standing}");
    others.iter().for_each(|name| network.start(name, "true"));
    eventually("the standing approvals to take effect", || {
        let standing = network.run("member approvals --config BTC-0/node.toml").ok()?;
        (standing.trim() == "No approvals stand.").then_some(())
    });
    assert_eq!(network.await_ready([4, 4])[0]["epoch"], 3);
}

/// The program of the format before asks this one, for a member that may have missed an upgrade (V6).
#[test]
fn a_member_with_no_roster_file_finds_out_the_format_of_mates_that_have_moved() {
    let mut network = Network::found_without_gap(17615);
    network.start_all();
    network.replace("BTC-0", 20, [4, 4]);
    network.replace("BTC-1", 21, [4, 4]);
    network.replace("BTC-2", 22, [4, 4]);
    network.stop("BTC-3", "TERM");
    network.give_own_folder("BTC-3");
    network.ok("node --ask-mates --config BTC-3/node.toml");
}

impl Network {
    /// Gives a founder a copy of the genesis file that no other program uses.
    pub(crate) fn give_own_folder(&self, name: &str) {
        for file in ["genesis.json", "opening.bin"] {
            fs::copy(self.path(file), self.path(name).join(file)).unwrap();
        }
        fs::remove_file(self.path(name).join("node.toml")).unwrap();
        self.ok(&format!("member config {name} --genesis {name}/genesis.json"));
    }
}

#[test]
fn a_peer_with_no_http_records_the_handovers_of_founders_and_of_later_groups() {
    let mut network = Network::found(17616);
    network.give_own_folder("EUR-3");
    network.start_all();
    network.propose("TIN", 30, "").unwrap();
    network.decide("asset approve TIN.json", &["BTC", "EUR"]);
    network.start_group("TIN", "");
    network.await_groups(3);
    network.replace("BTC-0", 20, [4, 4]);
    network.new_member("TIN-next", 40);
    network.ok("member config TIN-next --genesis genesis.json --asset TIN.json --seat TIN/3");
    network.start("TIN-next", "true");
    eventually("it to start", || network.run("status --local --config TIN-next/node.toml").ok());
    network.decide("member approve TIN-next/member.json --seat TIN/3", &["TIN"]);
    for name in ["BTC-0-next", "TIN-next"] {
        let key = network.descriptor(name)["key"].as_str().unwrap().to_lowercase();
        eventually("the peer to record the handover", || {
            let text = fs::read_to_string(network.path("EUR-3/genesis.roster.json")).ok()?;
            text.to_lowercase().contains(&key).then_some(())
        });
    }
}
