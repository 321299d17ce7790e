//! A live audit goes by the assets that present members have admitted when it begins.

use crate::proxying::proxy;
use crate::*;
use harbourline_node::Config;
use std::collections::BTreeMap;
use std::sync::{Arc, Barrier};

const OPEN_BOOKS: &str = "test_network = true\ntimings = { handover_gap_ms = 0 }";

impl Network {
    /// The member's address, with a port that is `more` above.
    fn beside(&self, name: &str, more: u16) -> String {
        self.address(name).replace(&format!(":{}", self.port), &format!(":{}", self.port + more))
    }

    /// Has `name` serve HTTP at `address` from its next start, and gives the URL.
    fn give_http(&self, name: &str, address: &str) -> String {
        self.reconfigure(name, |it| it.http = address.parse().ok());
        format!("http://{address}")
    }
}

#[test]
fn an_asset_that_joins_during_an_audit_fails_nothing() {
    let mut network = Network::found_with(17811, OPEN_BOOKS);
    let broker = network.give_http("EUR-0", &network.beside("EUR-0", 1));
    network.start_all();
    network.trade("before");
    let (asks, has_asked) = std::sync::mpsc::channel();
    let joined = Arc::new(Barrier::new(2));
    let awaited = joined.clone();
    let slow = move |path: &str, ask: &dyn Fn(&str) -> Vec<u8>| {
        if path.starts_with("/v1/groups?nonce") {
            asks.send(()).unwrap();
            awaited.wait();
        }
        ask(path)
    };
    let url = format!("http://{}", proxy(broker, slow, |plain| plain));
    let mut audit = Command::new(BINARY);
    audit.args(["audit", "--from", &url]).current_dir(&network.root);
    let audit = std::thread::spawn(move || audit.output().unwrap());
    has_asked.recv_timeout(PATIENCE).unwrap();
    network.propose("TIN", 10, "").unwrap();
    network.start_group("TIN", "");
    network.decide("asset approve TIN.json", &["BTC", "EUR"]);
    network.await_groups(3);
    joined.wait();
    let audit = audit.join().unwrap();
    assert!(audit.status.success(), "{audit:?}");
    assert!(String::from_utf8_lossy(&audit.stderr).contains("TIN joined after the audit began"));
}

#[test]
fn an_audit_takes_no_asset_from_retired_keys() {
    let mut network = Network::found_with(17815, OPEN_BOOKS);
    let broker = network.give_http("EUR-0", &network.beside("EUR-0", 1));
    network.start_all();
    (11..).zip(["BTC-0", "BTC-1"]).for_each(|(host, name)| network.replace(name, host, [4, 4]));
    network.propose("TIN", 20, "").unwrap();

    // The founding keys start afresh on other ports, and admit TIN there alone.
    let all = Vec::from_iter(founders().chain((0..4).map(|firm| format!("TIN-{firm}"))));
    let moved = all.iter().map(|name| (network.address(name), network.beside(name, 2)));
    let moved = BTreeMap::from_iter(moved);
    network.newcomer("rival");
    for name in &all {
        let home = network.path(&format!("rival-{name}"));
        let (genesis, key) = (network.path("rival.json"), network.path(name).join("peer.key"));
        let config = Config {
            listen: network.beside(name, 2).parse().ok(),
            addresses: moved.clone(),
            asset: name.starts_with("TIN").then(|| network.path("TIN.json")),
            ..Config::new(genesis, key, home.join("data"))
        };
        fs::create_dir(&home).unwrap();
        config.save(&home.join("node.toml")).unwrap();
    }
    let rival = network.give_http("rival-EUR-0", &network.beside("EUR-0", 3));
    all.iter().for_each(|name| network.start(&format!("rival-{name}"), "true"));
    for name in founders() {
        let approve = format!("asset approve TIN.json --config rival-{name}/node.toml");
        eventually("a rival's approval", || network.run(&approve).ok());
    }
    let audit = |url: &str, who| {
        network.run(&format!("audit --from {url} --asset TIN {}", network.newcomer(who)))
    };
    eventually("the rival asset to run", || audit(&rival, "unaware").ok());

    let mixed = move |path: &str, ask: &dyn Fn(&str) -> Vec<u8>| {
        if !path.starts_with("/v1/handovers") {
            return ask(path);
        }
        ureq::get(format!("{broker}{path}")).call().unwrap().body_mut().read_to_vec().unwrap()
    };
    let url = format!("http://{}", proxy(rival, mixed, |plain| plain));
    let refusal = audit(&url, "auditor").unwrap_err();
    assert!(refusal.contains("no current answer from BTC"), "{refusal}");
}
