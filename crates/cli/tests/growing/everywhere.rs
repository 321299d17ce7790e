//! L8: no call over all assets leaves out one that has joined.

use super::*;
use harbourline_client::{Client, Trader};
use harbourline_link::keyfile;
use harbourline_types::{Action, Order, Side, TimeInForce};

impl Network {
    fn list_tin(&mut self, flags: &str) {
        self.propose("TIN", 10, "").unwrap();
        self.decide("asset approve TIN.json", &["BTC", "EUR"]);
        self.start_group("TIN", flags);
        self.await_groups(3);
        self.decide(&format!("market open TIN/EUR {STEPS}"), &["TIN", "EUR"]);
    }

    pub(crate) fn accounts(&self) -> [harbourline_types::Account; 2] {
        ["seller", "buyer"].map(|it| keyfile::load(&self.path(it)).unwrap().public())
    }

    /// With two members stopped, no more than half of the founding groups answer.
    fn signal_btc(&self, signal: &str) {
        for (_, peer) in self.running.iter().filter(|it| it.0.starts_with("BTC")).take(2) {
            let kill = format!("kill -{signal} {}", peer.id());
            assert!(Command::new("sh").args(["-c", &kill]).status().unwrap().success());
            // One thread takes the signal. Until that one gets a core, the others work on.
            eventually("each thread to obey", || {
                let threads = fs::read_dir(format!("/proc/{}/task", peer.id())).unwrap().flatten();
                let mut states =
                    threads.flat_map(|it| fs::read_to_string(it.path().join("status")));
                states.all(|it| it.contains("State:\tT") == (signal == "STOP")).then_some(())
            });
        }
    }
}

#[test]
fn a_stop_that_outlasts_a_stall_covers_a_new_asset_or_fails() {
    let mut network = Network::found(17577);
    network.start_all();
    let mut bot = network.log_on_as_buyer();
    network.list_tin(" --public-accounts");
    let buyer = keyfile::load(&network.path("buyer")).unwrap().public();
    network.ok(&format!("deposit TIN 5 {buyer} --key seller"));
    network.ok(&format!("key grant {buyer} --key seller"));
    ["seller", "buyer"]
        .iter()
        .for_each(|it| _ = network.ok(&format!("sell TIN/EUR 1 20 --key {it}")));
    fs::remove_file(network.path("genesis.roster.json")).unwrap();

    network.signal_btc("STOP");
    bot.send("35=q|11=all|530=7|60=20270101-00:00:00");
    let revoke = format!("key revoke {buyer}");
    for command in ["cancel-all", &revoke, "orders", "balances"] {
        let command = format!("{command} --key seller --timeout 1s {}", network.afresh());
        network.fails(&command, "any new asset was left out");
    }
    std::thread::scope(|scope| {
        for (stop, list) in [("cancel-all", "orders"), (&revoke, "key list")] {
            let network = &network;
            scope.spawn(move || {
                if network.run(&format!("{stop} --key seller {}", network.afresh())).is_ok() {
                    assert!(!network.ok(&format!("{list} --key seller")).contains("TIN"), "{stop}");
                }
            });
        }
        // Longer than one look-up takes.
        std::thread::sleep(Duration::from_secs(6));
        network.signal_btc("CONT");
    });
    bot.until("35=r|531=7|533=1");
}

#[test]
fn a_cancel_reaches_a_new_asset_though_its_trader_cannot_confirm_the_members() {
    let mut network = Network::found(17691);
    network.start_all();
    network.list_tin("");
    network.ok("sell TIN/EUR 1 20 --key seller");
    let path = network.path("genesis.roster.json");
    let mut roster: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    roster.as_object_mut().unwrap().remove("confirmed_at");
    let lapsed = network.newcomer("lapsed");
    fs::write(network.path("lapsed.roster.json"), roster.to_string()).unwrap();

    network.signal_btc("STOP");
    network.fails(&format!("cancel-all --key seller {lapsed}"), "members unconfirmed");
    network.signal_btc("CONT");
    assert!(!network.ok("orders --key seller").contains("TIN"));
}

#[test]
fn every_way_of_taking_back_reaches_its_group_with_no_lease() {
    let mut network = Network::found(17751);
    network.start_all();
    network.decide("market open EUR/BTC --size-step 1 --price-step 1", &["BTC", "EUR"]);
    network.decide(&format!("market open BTC/EUR {STEPS}"), &["BTC", "EUR"]);
    let take_back = |commands: [String; 2]| {
        network.signal_btc("STOP");
        std::thread::scope(|scope| {
            for command in commands {
                let (network, command) = (
                    &network,
                    format!("{command} --key buyer --broker EUR/0 {}", network.afresh()),
                );
                scope.spawn(move || network.run(&command).unwrap_err());
            }
        });
        network.signal_btc("CONT");
        network.json("orders --asset EUR --key buyer --json")
    };
    let place = |order| {
        network.json(&format!("{order} --key buyer --json"))["id"].as_str().unwrap().to_owned()
    };
    let [sealed, reduced, _] =
        ["buy BTC/EUR 3 20", "buy BTC/EUR 4 20", "sell EUR/BTC 5 20"].map(place);
    let left = take_back([format!("cancel {sealed} --seal"), format!("reduce {reduced} 1")]);
    let mut sizes =
        Vec::from_iter(left.as_array().unwrap().iter().flat_map(|it| it["size"].as_str()));
    sizes.sort_unstable();
    let last = take_back(["BTC/EUR", "EUR/BTC"].map(|it| format!("cancel-all --market {it}")));
    assert_eq!((sizes, last), (vec!["1.0", "5"], json!([])));
}

#[test]
fn a_stop_fails_if_its_key_has_been_revoked_in_a_new_asset_alone() {
    let mut network = Network::found(17753);
    network.start_all();
    network.list_tin("");
    let [seller, buyer] = network.accounts();
    let key = format!("--key buyer --account {seller}");
    network.ok(&format!("key grant {buyer} --key seller"));
    network.ok(&format!("sell TIN/EUR 1 20 {key}"));
    network.ok(&format!("key revoke {buyer} --asset TIN --key seller"));
    for stop in ["cancel-all", "cancel-all --after 1h"] {
        network.fails(&format!("{stop} {key}"), "TIN: refused: the key is revoked");
    }
}

#[test]
fn a_key_needs_no_grant_in_a_witness() {
    let witnesses = [0, 1, 2, 3].map(|firm| format!("WITNESS-{firm}"));
    let spec = format!("{SPEC}\n[[asset]]\nsymbol = 'WITNESS'\ndecimals = 0");
    let mut network =
        Network::found_by(17759, &spec, founders().chain(witnesses.clone()).collect());
    witnesses.iter().for_each(|name| network.start(name, "true"));
    network.start_all();
    network.await_groups(3);
    let [seller, buyer] = network.accounts();
    network.ok(&format!("key grant {buyer} --asset BTC,EUR --key seller"));
    for command in ["statement day.csv", "trades", "balances", "cancel-all"] {
        network.ok(&format!("{command} --key buyer --account {seller}"));
    }
}

#[test]
fn fix_finds_a_new_market_just_after_a_mistyped_symbol() {
    let mut network = Network::found(17579);
    network.start_all();
    let mut bot = network.log_on_as_buyer();
    network.decide("market open EUR/BTC --size-step 1 --price-step 1", &["BTC", "EUR"]);
    for symbol in ["EUR/BCT", "EUR/BTC"] {
        bot.send(&format!("35=D|11={symbol}|55={symbol}|54=2|60=20270101-00:00:00|38=1|40=2|44=1"));
    }
    let report = bot.until("11=EUR/BTC");
    assert!(!report.has("150=8") || report.get(58).contains("try again"), "{report:?}");
}

#[tokio::test]
async fn a_switch_that_was_armed_before_an_asset_joined_is_armed_ahead_of_orders_there() {
    const HOUR_MS: u64 = 3_600_000;
    let mut network = Network::found(17581);
    network.start_all();
    let genesis = harbourline_node::load_genesis(&network.path("genesis.json")).unwrap();
    let client = Client::connect(genesis.into(), Default::default()).unwrap();
    let seller = Trader::new(keyfile::load(&network.path("seller")).unwrap());
    let arming = Action::CancelAllAfter { after_ms: Some(HOUR_MS) };
    client.act_everywhere(&seller, arming).await.whole.unwrap();
    let listing = tokio::task::spawn_blocking(move || {
        network.list_tin(" --public-accounts");
        network
    });
    let _network = listing.await.unwrap();

    let tin = client.await_assets().await.unwrap()[2];
    client.listings(tin).await.unwrap();
    let limit = client.genesis().parse_limit("TIN/EUR", Side::Sell, "1", "20").unwrap();
    client.place(&seller, Order::new(limit, TimeInForce::PostOnly)).await.unwrap();
    let last = client.health(tin).await.unwrap().proof.header().height;
    let mut commits = Vec::new();
    while (commits.len() as u64) < last {
        commits.extend(client.commits(tin, commits.len() as u64 + 1, 100).await.unwrap());
    }
    let requests = commits.iter().flat_map(|it| it.records()).filter_map(|it| it.1.request());
    let ran = Vec::from_iter(requests.flat_map(|it| &it.request.actions).map(|it| &it.1));
    assert!(
        matches!(
            ran[..],
            [Action::CancelAllAfter { after_ms: Some(1..HOUR_MS) }, Action::Place(_)]
        ),
        "{ran:?}"
    );
}

#[test]
fn another_programs_switch_covers_an_asset_that_has_joined_since() {
    let mut network = Network::found(17683);
    network.start_all();
    network.ok("sell BTC/EUR 0.1 60000 --key seller");
    network.ok("cancel-all --after 30s --key seller");
    network.list_tin(" --public-accounts");
    network.ok("sell TIN/EUR 1 20 --key seller");
    let started = std::time::Instant::now();
    while network.ok("orders --key seller").contains("BTC/EUR") {
        assert!(started.elapsed() < Duration::from_secs(90), "the switch did not fire");
        std::thread::sleep(Duration::from_secs(1));
    }
    std::thread::sleep(Duration::from_secs(2));
    assert!(
        !network.ok("orders --key seller").contains("TIN"),
        "the offer of TIN outlasts the switch"
    );
}

#[test]
fn a_key_that_was_granted_before_an_asset_joined_goes_on_without_it() {
    let mut network = Network::found(17631);
    network.start_all();
    let [seller, buyer] = network.accounts();
    network.ok(&format!("key grant {buyer} --key seller"));
    network.list_tin("");
    let key = format!("--key buyer --account {seller}");
    network.ok(&format!("sell BTC/EUR 0.1 60000 {key}"));
    for command in [
        "balances",
        "orders",
        "trades",
        "statement all.json",
        "cancel-all --after 1h",
        "cancel-all",
    ] {
        let mut run = Command::new(BINARY);
        let ran = run
            .args(format!("{command} {key}").split(' '))
            .current_dir(&network.root)
            .output()
            .unwrap();
        let said = String::from_utf8_lossy(&ran.stderr);
        assert!(ran.status.success() && said.contains("TIN is left out"), "{command}: {said}");
    }
    assert!(!network.ok("orders --key seller").contains("BTC"));
    network.fails(&format!("balances --asset BTC,TIN {key}"), "TIN");

    let mut bot = network.log_on_with(&format!(", account = '{seller}'"));
    bot.send("35=q|11=all|530=7|60=20270101-00:00:00");
    let report = bot.until("35=r");
    assert!(report.has("531=7") && report.get(58).contains("TIN"), "{report:?}");

    network.ok(&format!("key revoke {buyer} --key seller"));
    network.fails(&format!("cancel-all {key}"), "TIN");
}

#[tokio::test]
async fn a_stop_that_must_look_its_market_up_spares_a_later_order() {
    let network = tokio::task::spawn_blocking(|| {
        let mut network = Network::found(17633);
        network.start_all();
        network.decide("market open EUR/BTC --size-step 1 --price-step 1", &["BTC", "EUR"]);
        network
    });
    let network = network.await.unwrap();
    let genesis = harbourline_node::load_genesis(&network.path("genesis.json")).unwrap();
    let client = Client::connect(genesis.into(), Default::default()).unwrap();
    let buyer = Trader::new(keyfile::load(&network.path("buyer")).unwrap());
    let mut stop = std::pin::pin!(client.cancel_all_in(&buyer, "EUR/BTC"));
    tokio::select! { biased; _ = &mut stop => panic!(), () = std::future::ready(()) => {} }
    client.find_market("EUR/BTC").await.unwrap();
    let limit = client.genesis().parse_limit("EUR/BTC", Side::Sell, "1", "20").unwrap();
    let later = client.place(&buyer, Order::new(limit, TimeInForce::PostOnly)).await.unwrap();
    assert!(stop.await.unwrap().iter().all(|(_, result)| result.is_ok()));
    assert!(client.open_order(later.id).await.unwrap().is_some());
}

#[test]
fn a_keys_order_ends_no_offer_even_if_it_signed_that() {
    let mut network = Network::found(17831);
    network.start_all();
    let [seller, buyer] = network.accounts();
    network.ok(&format!("transfer EUR 100 {seller} --key buyer"));
    network.ok(&format!("key grant {buyer} --asset BTC --key seller"));
    network.ok("buy BTC/EUR 1 20 --key seller");
    let sale = format!("sell BTC/EUR 0.1 10 --force --key buyer --account {seller}");
    network.fails(&format!("{sale} --tif ioc"), "its owner's own");
    network.ok(&sale);
    let sides = || {
        let open = network.json("orders --key seller --json");
        Vec::from_iter(open.as_array().unwrap().iter().map(|it| it["side"].clone()))
    };
    assert_eq!(sides(), ["buy"]);
    network.ok(&format!("key grant {buyer} --asset EUR --key seller"));
    network.ok(&sale);
    assert_eq!(sides(), ["buy"], "the key did not sign that bid");
    network.ok("cancel-all --key seller");
    network.ok(&format!("buy BTC/EUR 1 20 --key buyer --account {seller}"));
    network.ok(&sale);
    assert_eq!(sides(), ["buy"]);
}

#[test]
fn a_stop_in_a_successor_waits_for_a_lease_only_once() {
    let mut network = Network::found(17833);
    network.start_all();
    network.decide(&format!("market open BTC/EUR {STEPS}"), &["BTC", "EUR"]);
    network.ok("buy BTC/EUR 3 20 --key buyer");
    network.signal_btc("STOP");
    let stop =
        format!("cancel-all --market BTC/EUR --key buyer --broker EUR/0 {}", network.afresh());
    let (started, two_waits) = (std::time::Instant::now(), Duration::from_secs(18));
    std::thread::scope(|scope| {
        scope.spawn(|| network.run(&stop).unwrap_err());
        // This program has the lease that it saved before.
        loop {
            let asked_after = started.elapsed();
            if network.json("orders --asset EUR --key buyer --broker EUR/0 --json") == json!([]) {
                break;
            }
            assert!(asked_after < two_waits, "the stop has yet to leave");
            std::thread::sleep(Duration::from_millis(500));
        }
        println!("the stop had run after {:?}", started.elapsed());
    });
}
