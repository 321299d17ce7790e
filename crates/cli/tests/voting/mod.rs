//! Operators can decide whatever else is amiss, and are told what came of it.

mod auditing;

use crate::*;
use harbourline_link::blocking::Session;
use harbourline_node::{Config, admin::Fault};

impl Network {
    fn reconfigure(&self, name: &str, change: impl FnOnce(&mut Config)) {
        let path = self.path(name).join("node.toml");
        let mut config = Config::load(&path).unwrap();
        change(&mut config);
        config.save(&path).unwrap();
    }

    fn with_faults(port: u16) -> Network {
        let mut network = Network::found_with(port, "test_network = true");
        founders().for_each(|name| network.start(&name, "allow=--allow-faults"));
        network.await_ready([4, 4]);
        network
    }

    fn assert_decided(&self, change: &str, state: &str) {
        let told = self.decide(&format!("market {change} BTC/EUR"), &["BTC"]);
        assert!(told.contains(state), "{told}");
    }
}

#[test]
fn a_motion_counts_though_its_members_clock_is_days_off() {
    let network = Network::with_faults(17801);
    for (days, change, state) in [(-2, "halt", "is halted"), (2, "resume", "is open")] {
        network.inject(&["BTC-2".into()], Fault::ClockOffset { ms: days * 86_400_000 });
        let told = network.ok(&format!("market {change} BTC/EUR --config BTC-2/node.toml"));
        assert!(told.contains("makes 1 of the 3"), "{told}");
        network.assert_decided(change, state);
    }
}

#[test]
fn the_last_to_open_a_halted_markets_successor_is_told_of_no_wait() {
    let network = Network::with_faults(17803);
    network.decide("market halt BTC/EUR", &["EUR"]);
    let open = "market open BTC/EUR --size-step 0.01 --price-step 5";
    network.decide(open, &["BTC"]);
    let delay = json!({ "delay": { "to": [4, 5, 6, 7], "ms": 300 } });
    network.inject(&Vec::from_iter(founders().take(4)), serde_json::from_value(delay).unwrap());
    let told = network.decide(open, &["EUR"]);
    assert!(!told.contains("opens once"), "{told}");
}

#[test]
fn operators_vote_and_status_passes_while_two_members_have_no_room_for_clients() {
    let (mut network, full) = (Network::found(17805), ["BTC-0", "BTC-1"]);
    full.iter().for_each(|name| network.reconfigure(name, |it| it.limits.sessions = 4));
    network.start_all();
    let genesis = harbourline_node::load_genesis(&network.path("genesis.json")).unwrap();
    let _clients = full.map(|name| {
        let open = |()| Session::open(&network.address(name), genesis.id(), PATIENCE).unwrap();
        [(); 16].map(open)
    });
    network.assert_decided("halt", "is halted");
    let status = network.ok("status");
    assert_eq!(status.matches("it has all the clients").count(), 2, "{status}");

    let (address, other) = (network.address("BTC-0"), network.path("BTC-1/peer.key"));
    let other = harbourline_link::keyfile::load(&other).unwrap();
    let mut mate = Session::open_as(&address, genesis.id(), &other, PATIENCE).unwrap();
    mate.send(&harbourline_node::admin::operator_greeting()).unwrap();
    assert!(mate.receive().is_err(), "only the peer's own key has that room");
}

#[test]
fn a_seat_does_not_go_to_a_copied_disk_while_a_member_is_down() {
    let mut network = Network::found_without_gap(17807);
    network.start_all();
    network.trade("before");
    let next = network.successor("BTC-1", 11);
    network.stop("BTC-1", "TERM");
    let [from, to] = ["BTC-1", &next].map(|name| network.path(name).join("data"));
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
    network.start("BTC-1", "true");
    network.await_ready([4, 4]);
    network.stop("BTC-3", "KILL");
    network.start(&next, "true");
    let status = format!("status --local --config {next}/node.toml");
    eventually("the newcomer to start", || network.run(&status).ok());
    let [.., third] = ["BTC-0", "BTC-1", "BTC-2"].map(|by| network.approve("BTC-1", by));
    assert!(third.as_ref().is_err_and(|it| it.contains("is a copy")), "{third:?}");
    network.trade("after");
}

#[test]
fn a_key_that_a_handover_seated_founds_no_asset_and_keeps_its_seat_if_it_has() {
    let mut network = Network::found_without_gap(17809);
    network.start_all();
    network.replace("BTC-0", 11, [4, 4]);
    network.propose("TIN", 20, "").unwrap();
    let config = Config::load(&network.path("BTC-0-next/node.toml")).unwrap();
    let [seated, own] = [config.key.clone(), network.path("TIN-0/peer.key")]
        .map(|path| harbourline_link::keyfile::load(&path).unwrap().public());
    let file = network.path("TIN.json");
    let text = fs::read_to_string(&file).unwrap().replace(&own.to_string(), &seated.to_string());
    fs::write(&file, text).unwrap();
    network.fails("asset approve TIN.json --config EUR-0/node.toml", "has a seat in BTC/");

    let genesis = config.network().unwrap();
    assert!(genesis.learn_newcomer(&harbourline_node::AssetFile::load(&file, &genesis).unwrap()));
    let seat = config.find_seat(&genesis, seated).unwrap();
    assert_eq!(harbourline_node::seat_name(&genesis, seat), network.seat("BTC-0"));
}
