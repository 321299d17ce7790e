//! docs/privacy.md, on real peers: a stranger and a rival broker get nothing of an account.

use crate::*;
use base64::prelude::*;
use tungstenite::Message;

const PRIVATE: &str = "private to the account's owner";

impl Network {
    fn public_key(&self, file: &str) -> String {
        self.json(&format!("key show --key {file} --json"))["account"].as_str().unwrap().to_owned()
    }

    /// Gives the peer only its own asset's opening balances, the HTTP API and `flags`.
    fn set_apart(&self, name: &str, flags: &str) {
        let part = if name.starts_with("BTC") { "0-BTC" } else { "1-EUR" };
        let (own, opening) = (self.path(name), format!("custodians/{part}/opening.bin"));
        fs::copy(self.path(&opening), own.join("opening.bin")).unwrap();
        fs::copy(self.path("genesis.json"), own.join("genesis.json")).unwrap();
        fs::remove_file(own.join("node.toml")).unwrap();
        let http = self.http_address(name);
        let config = format!("member config {name} --genesis {name}/genesis.json --http {http}");
        self.ok(format!("{config} {flags}").trim());
    }

    fn http_address(&self, name: &str) -> String {
        let [_, _, high, low] = std::process::id().to_be_bytes();
        let host = 1 + founders().position(|founder| founder == name).unwrap();
        format!("127.{high}.{low}.{host}:{}", self.port + 1)
    }

    /// A caller of the API at the peer `name`, with a pass from the key file `key` if there is one.
    fn caller(&self, name: &str, key: Option<&str>) -> Caller {
        let mut caller = Caller { address: self.http_address(name), pass: None };
        let broker = caller.json("network")["broker"].clone();
        caller.pass = key.map(|key| self.ok(&format!("pass {broker} --key {key}")).trim().into());
        caller
    }

    fn assert_private(&self, arguments: &str) {
        let error = self.run(arguments).expect_err(arguments);
        assert!(error.contains(PRIVATE), "{arguments}: {error}");
    }
}

struct Caller {
    address: String,
    pass: Option<String>,
}

impl Caller {
    fn get(&self, path: &str) -> (u16, Vec<u8>) {
        let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
        let agent = ureq::Agent::from(config.build());
        eventually("the broker to have time", || {
            let mut request = agent.get(format!("http://{}/v1/{path}", self.address));
            if let Some(pass) = &self.pass {
                request = request.header("Authorization", format!("Harbourline {pass}"));
            }
            let mut answer = request.call().unwrap();
            let status = answer.status().as_u16();
            (status != 429).then(|| (status, answer.body_mut().read_to_vec().unwrap()))
        })
    }

    fn post(&self, path: &str, body: &Value, pass: Option<&str>) -> Value {
        let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
        let agent = ureq::Agent::from(config.build());
        eventually("the broker to have time", || {
            let mut request = agent.post(format!("http://{}/v1/{path}", self.address));
            if let Some(pass) = pass {
                request = request.header("Authorization", format!("Harbourline {pass}"));
            }
            let mut answer = request.send(body.to_string()).unwrap();
            let body = answer.body_mut().read_to_vec().unwrap();
            (answer.status() != 429).then(|| serde_json::from_slice(&body).unwrap())
        })
    }

    fn json(&self, path: &str) -> Value {
        let (status, body) = self.get(path);
        assert_eq!(status, 200, "{path}: {}", String::from_utf8_lossy(&body));
        serde_json::from_slice(&body).unwrap()
    }

    /// The messages of a subscription to an account's BTC, but for heartbeats.
    fn follow(&self, account: &str) -> impl Iterator<Item = Value> + use<> {
        let stream = std::net::TcpStream::connect(&self.address).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        let url = format!("ws://{}/v1/stream", self.address);
        let mut socket = tungstenite::client(url, stream).unwrap().0;
        let wish = json!({
            "op": "subscribe", "id": "it", "channel": "account", "account": account, "asset": "BTC",
            "pass": self.pass,
        });
        socket.send(Message::text(wish.to_string())).unwrap();
        let messages = std::iter::repeat_with(move || socket.read().unwrap());
        let texts = messages.filter(Message::is_text).map(Message::into_data);
        let values = texts.map(|text| serde_json::from_slice::<Value>(&text).unwrap());
        values.filter(|message| message["type"] != "heartbeat")
    }
}

/// Whether `account` is in the JSON, as text or in any base64.
fn names(json: &Value, account: &str) -> bool {
    match json {
        Value::String(text) => {
            let decoded = BASE64_STANDARD.decode(text).map(hex::encode).unwrap_or_default();
            let account = account.to_lowercase();
            text.to_lowercase().contains(&account) || decoded.contains(&account)
        }
        Value::Array(items) => items.iter().any(|item| names(item, account)),
        Value::Object(fields) => fields.values().any(|field| names(field, account)),
        _ => false,
    }
}

/// A running network, in which the buyer has taken part of the offer that it returns.
fn traded(port: u16, flags: impl Fn(&Network, &str) -> String) -> (Network, String) {
    let mut network = Network::found(port);
    ["stranger", "auditor"].iter().for_each(|key| _ = network.ok(&format!("key new --key {key}")));
    founders().for_each(|name| network.set_apart(&name, &flags(&network, &name)));
    network.start_all();
    let offer = network.json("sell BTC/EUR 0.03 60000 --key seller --json")["id"].clone();
    let buy = "buy BTC/EUR 0.01 60010 --tif fok --key buyer --save bought.json";
    network.ok(buy);
    network.assert_bought("0.01");
    (network, offer.as_str().unwrap().to_owned())
}

#[test]
fn a_stranger_and_a_rival_broker_get_markets_and_proofs_but_no_account() {
    let (network, offer) = traded(17480, |_, _| String::new());
    let [seller, buyer] = ["seller", "buyer"].map(|key| network.public_key(key));
    let is_nameless = |json: &Value| !names(json, &seller) && !names(json, &buyer);
    let fill = network.caller("EUR-0", None).json("trades?market=BTC/EUR")["trades"][0].clone();
    let fill = fill["at"].as_str().unwrap();
    let paths = [
        format!("balances?accounts={seller}&assets=BTC"),
        format!("accounts/{seller}/orders?asset=BTC"),
        format!("accounts/{seller}/keys?asset=BTC&viewing=true"),
        format!("accounts/{seller}/history?asset=BTC"),
        format!("accounts/{seller}/fills?asset=BTC"),
        format!("actions/{offer}/request"),
        format!("actions/{offer}/receipt"),
        format!("fills/{fill}"),
        format!("fills/{fill}/certificate"),
    ];
    let (owner, whole) = (network.caller("EUR-0", Some("seller")), "commits?asset=BTC&height=1");
    assert!(paths.iter().all(|path| names(&owner.json(path), &seller)));
    assert_eq!(owner.follow(&seller).next().unwrap()["type"], "snapshot");
    assert_eq!((owner.get(whole).0, owner.get("opening?asset=BTC").0), (403, 403));
    let stolen = Caller { address: network.http_address("EUR-1"), ..owner };
    assert!(String::from_utf8(stolen.get(&paths[0]).1).unwrap().contains("bad_pass"));

    // The rival is a custodian of EUR, and asks with its peer's key and through its own peer.
    for key in ["stranger", "EUR-0/peer.key"] {
        for command in ["balances", "orders", "trades", "key list", "statement theirs.csv"] {
            network
                .assert_private(&format!("{command} --asset BTC --key {key} --account {seller}"));
        }
    }
    let askers = [("BTC-0", None), ("BTC-1", Some("stranger")), ("EUR-0", Some("EUR-0/peer.key"))];
    for caller in askers.map(|(peer, key)| network.caller(peer, key)) {
        for path in paths.iter().map(String::as_str).chain([whole, "opening?asset=BTC", "opening"])
        {
            let (status, body) = caller.get(path);
            // A search finds only what its asker may see.
            let (due, body) = (
                if path.ends_with("request") || path.ends_with("receipt") { 404 } else { 403 },
                String::from_utf8(body).unwrap(),
            );
            assert!(status == due && body.contains("private"), "{path}: {status} {body}");
        }
        assert_eq!(caller.follow(&seller).next().unwrap()["error"]["code"], "private");
        for path in [
            "groups".into(),
            "depth?market=BTC/EUR".into(),
            "trades?market=BTC/EUR".into(),
            "candles?market=BTC/EUR".into(),
            format!("actions/{offer}"),
            format!("offers/{offer}/claims"),
            format!("proofs/limit/{offer}"),
            format!("proofs/claims/{offer}"),
        ] {
            assert!(is_nameless(&caller.json(&path)), "{path}");
        }
    }

    // Every record up to the fill's, one by one.
    let (stranger, mut statuses) = (network.caller("BTC-0", None), Vec::new());
    let [group, last] = [0, 1].map(|part| fill.split('-').nth(part).unwrap().parse().unwrap());
    for height in 1u64..=last {
        for index in 0..12 {
            let (status, body) = stranger.get(&format!("records/{group}-{height}-{index}"));
            assert!(is_nameless(&serde_json::from_slice(&body).unwrap()), "{height}-{index}");
            statuses.push(status);
        }
    }
    assert!(statuses.contains(&200) && statuses.contains(&403), "{statuses:?}");

    for kind in ["limit", "claims"] {
        assert_eq!(
            network.json(&format!("prove {kind} {offer} --json --save {kind}"))["holds"],
            true
        );
        let file = serde_json::from_slice(&fs::read(network.path(kind)).unwrap()).unwrap();
        assert!(is_nameless(&file) && is_nameless(&network.json(&format!("verify {kind} --json"))));
    }
    assert!(
        network.run(&format!("prove cancel {offer}")).unwrap_err().contains("only the order's")
    );

    // What an owner hands over verifies whole, with no key.
    network.ok("statement mine.csv --key seller");
    network.ok(&format!("prove limit {offer} --key seller --save signed"));
    assert!(names(&network.json("verify signed --json"), &seller));
    for file in ["bought.json", "mine.csv"] {
        assert!(!network.ok(&format!("verify {file}")).contains("not shown"));
    }
}

#[test]
fn a_viewing_key_reads_and_follows_through_a_restart_until_it_is_revoked() {
    let (mut network, _) = traded(17482, |_, _| String::new());
    let [seller, viewer] = ["seller", "stranger"].map(|key| network.public_key(key));
    let (as_viewer, pay) = (
        format!("--key stranger --account {seller}"),
        format!("transfer BTC 0.1 {viewer} --key seller"),
    );
    network.assert_private(&format!("balances {as_viewer}"));
    network.ok(&format!("key grant {viewer} --view-only --key seller"));
    let listed = network.ok("key list --asset BTC --key seller");
    assert!(listed.contains(&viewer) && listed.contains("view"), "{listed}");

    for name in founders().take(4) {
        network.stop(&name, "KILL");
        network.start(&name, "true");
    }
    network.await_ready([4, 4]);
    assert_eq!(network.ok(&format!("orders {as_viewer}")), network.ok("orders --key seller"));
    network.ok(&format!("statement viewed.csv {as_viewer}"));
    assert!(
        fs::read_to_string(network.path("viewed.csv")).unwrap().contains("viewing key granted")
    );
    assert!(network.run(&format!("cancel-all {as_viewer}")).is_err());
    let as_viewer_over_http = format!("stranger --account {seller}");
    let mut stream = network.caller("EUR-0", Some(&as_viewer_over_http)).follow(&seller);
    assert_eq!(stream.next().unwrap()["type"], "snapshot");
    network.ok(&pay);
    assert_eq!(stream.next().unwrap()["type"], "update");

    network.ok(&format!("key revoke {viewer} --key seller"));
    network.ok(&pay);
    let last = stream.find(|message| message["type"] != "update" || names(message, "transferred"));
    assert_eq!(last.unwrap()["error"]["code"], "private");
    network.assert_private(&format!("balances {as_viewer}"));
}

/// All of a broker's HTTP callers share one session, which the owner's reads keep open.
#[test]
fn an_expired_key_gets_nothing_of_a_stream_that_the_owner_follows_at_the_same_broker() {
    let (network, _) = traded(17476, |_, _| String::new());
    let [seller, key] = ["seller", "stranger"].map(|key| network.public_key(key));
    let pay = format!("transfer BTC 0.01 {key} --key seller");
    network.ok(&format!("key grant {key} --key seller"));
    let mut streams = ["seller".to_owned(), format!("stranger --account {seller}")]
        .map(|key| network.caller("EUR-0", Some(&key)).follow(&seller));
    streams.iter_mut().for_each(|it| assert_eq!(it.next().unwrap()["type"], "snapshot"));
    network.ok(&pay);
    streams.iter_mut().for_each(|it| assert_eq!(it.next().unwrap()["type"], "update"));

    network.ok(&format!("key grant {key} --expires-in 2s --key seller"));
    // The payment must come before the stream's own next read, which is refused anyway.
    std::thread::sleep(Duration::from_millis(2_200));
    network.ok(&pay);
    let [owners, keys] = streams.map(|mut stream| {
        stream.find(|it| it["type"] != "update" || names(it, "transferred")).unwrap()
    });
    assert_eq!(owners["type"], "update");
    assert_eq!(keys["error"]["code"], "private", "{keys}");
}

#[test]
fn three_custodians_open_their_asset_to_an_auditor_or_to_all() {
    let (mut network, _) = traded(17484, |network, name| match name {
        "BTC-0" | "BTC-1" => format!("--auditor {}", network.public_key("auditor")),
        "EUR-0" | "EUR-1" | "EUR-2" => "--public-accounts".into(),
        _ => String::new(),
    });
    let [seller, buyer, auditor] =
        ["seller", "buyer", "auditor"].map(|key| network.public_key(key));
    assert!(network.ok(&format!("balances --asset EUR --account {buyer}")).contains("99400.00"));
    network.caller("EUR-3", None).json("commits?asset=EUR&height=1");
    network.assert_private(&format!("balances --asset BTC --account {seller}"));
    let audit = format!("audit --from http://{}", network.http_address("EUR-3"));
    network.ok(&format!("{audit} --asset EUR"));
    let whole_audit = format!("{audit} --opening BTC-0/opening.bin --key auditor");
    assert!(network.run(&whole_audit).unwrap_err().contains("three custodians"));

    network.stop("BTC-2", "TERM");
    network.set_apart("BTC-2", &format!("--auditor {auditor}"));
    network.start("BTC-2", "true");
    let read = format!("balances --asset BTC --account {seller} --key auditor");
    eventually("the third word", || network.run(&read).ok());
    assert!(network.ok(&whole_audit).contains(" 1 fills, 0 open fills"));
    // A pass that names an account, as Python's do, opens that one and no other.
    let order = network.json("sell BTC/EUR 0.01 70000 --key seller --json")["id"].take();
    let order = order.as_str().unwrap();
    network.ok(&format!("cancel {order} --key seller"));
    for kind in ["limit", "cancel"] {
        let prove = format!("prove {kind} {order} --key auditor --account {seller} --json");
        assert_eq!(network.json(&prove)["account"], seller);
    }
    let caller = network.caller("BTC-0", Some(&format!("auditor --account {seller}")));
    let status_of = |path: String| caller.get(&path).0;
    let balance_of = |account| status_of(format!("balances?assets=BTC&accounts={account}"));
    assert_eq!([&seller, &buyer].map(balance_of), [200, 403]);
    assert_eq!(status_of("commits?asset=BTC&height=1".into()), 403);
    assert!(network.run(&format!("{audit} --key auditor")).unwrap_err().contains("--opening"));
    assert!(network.run(&whole_audit.replace("auditor", "stranger")).is_err());
}

#[test]
fn a_viewer_whose_pass_names_no_account_is_served_a_fill_that_it_lists() {
    let (network, _) = traded(17486, |_, _| String::new());
    let [buyer, viewer] = ["buyer", "stranger"].map(|key| network.public_key(key));
    network.ok(&format!("key grant {viewer} --view-only --key buyer"));
    let caller = network.caller("EUR-0", Some("stranger"));
    let listed = caller.json(&format!("accounts/{buyer}/fills?asset=EUR"));
    let path = format!("fills/{}", listed["fills"][0]["at"].as_str().unwrap());
    network.caller("EUR-0", Some(&format!("stranger --account {buyer}"))).json(&path);

    assert!(names(&caller.json(&path), &buyer));
    assert_eq!(network.caller("EUR-0", Some("auditor")).get(&path).0, 403, "it has no grant");
    network.ok(&format!("key revoke {viewer} --key buyer"));
    eventually("every member to revoke it", || (caller.get(&path).0 == 403).then_some(()));
}

#[test]
fn a_retry_with_a_pass_for_another_broker_gets_the_first_answer() {
    let (network, _) = traded(17488, |_, _| String::new());
    let key = harbourline_link::keyfile::load(&network.path("buyer")).unwrap();
    let broker = network.caller("EUR-0", None);
    let ioc = json!({
        "type": "place", "market": "BTC/EUR", "side": "buy", "size": "0.01", "price": "60000",
        "tif": "ioc", "client_id": "x",
    });
    let draft = json!({ "owner": network.public_key("buyer"), "actions": [ioc] });
    // Each try is signed anew.
    let send = |pass: Option<&str>| {
        let prepared = broker.post("prepare", &draft, None);
        let message = BASE64_STANDARD.decode(prepared["message"].as_str().unwrap()).unwrap();
        let signed = json!({ "request": prepared["request"], "signature": key.sign(&message) });
        let reply = broker.post("requests?evidence=false", &signed, pass);
        reply.get("answers").map_or(&reply, |answers| &answers[0]).clone()
    };
    let first = send(None);
    assert_eq!(first["fills"].as_array().map(Vec::len), Some(1), "{first}");
    assert_eq!(send(None)["id"], first["id"], "a retry with no pass gets the first answer");

    let said = send(network.caller("EUR-1", Some("buyer")).pass.as_deref());
    assert_eq!((&said["id"], &said["fills"]), (&first["id"], &first["fills"]), "{said}");
}

#[test]
fn an_action_under_a_used_number_is_not_given_the_first_ones_answer() {
    use harbourline_types::{Action, Genesis, Request, codec};
    let (network, _) = traded(17478, |_, _| String::new());
    let key = harbourline_link::keyfile::load(&network.path("buyer")).unwrap();
    let genesis = Genesis::from_json(&fs::read_to_string(network.path("genesis.json")).unwrap());
    let (genesis, broker) = (genesis.unwrap(), network.caller("BTC-0", None));
    let send = |request: &Request| {
        let signature = key.sign(&request.message(genesis.id()));
        let request = BASE64_STANDARD.encode(codec::encode(request));
        let signed = json!({ "request": request, "signature": signature });
        broker.post("requests", &signed, None)["answers"][0].clone()
    };
    let ioc = json!({
        "type": "place", "market": "BTC/EUR", "side": "buy", "size": "0.01", "price": "60000",
        "tif": "ioc",
    });
    let grant = json!({ "type": "grant_key", "key": network.public_key("stranger") });
    for action in [ioc, grant] {
        let draft = json!({ "owner": key.public(), "asset": "EUR", "actions": [action] });
        let prepared = broker.post("prepare", &draft, None);
        let bytes = BASE64_STANDARD.decode(prepared["request"].as_str().unwrap()).unwrap();
        let mut request: Request = codec::decode(&bytes).unwrap();
        for said in [send(&request), send(&request)] {
            assert_eq!(said["status"], "answered", "{said}");
        }
        match &mut request.actions[0].1 {
            Action::Place(order) => order.limit.price += 1,
            other => *other = Action::RevokeKey { key: *other.changed_key().unwrap() },
        }
        let said = send(&request);
        assert_eq!(said["status"], "answered", "{said}");
        assert_eq!(said["id"], request.id_at(0).to_string());
        assert_ne!(said["id"], prepared["ids"][0]);
    }
}

/// The program, with its clock off by `skew`. `faketime` itself would leave it behind when killed. It also fails if a
/// killed program of the same process id has left its files in /dev/shm, which its library does not mind.
fn with_clock(skew: &str) -> Command {
    let library = eventually("faketime to name its library", || {
        let named = Command::new("faketime").args(["-m", "now", "printenv", "LD_PRELOAD"]).output();
        Some(named.unwrap()).filter(|it| it.status.success())
    });
    let mut command = Command::new(BINARY);
    command.env("LD_PRELOAD", String::from_utf8(library.stdout).unwrap().trim());
    command.envs([("FAKETIME", skew), ("DONT_FAKE_MONOTONIC", "1")]);
    command
}

#[test]
fn a_pass_goes_by_the_networks_time_or_says_that_it_does_not() {
    let mut network = Network::found(17510);
    let pass = |network: &Network, skew| {
        let mut command = with_clock(skew);
        command.args("pass BTC/0 --for 1h --key buyer --json".split(' '));
        let output = command.current_dir(&network.root).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        let printed: Value = serde_json::from_slice(&output.stdout).unwrap();
        (printed["until"].as_str().unwrap().to_owned(), String::from_utf8(output.stderr).unwrap())
    };
    assert!(pass(&network, "+0").1.contains("goes by this machine's clock"));

    founders().for_each(|name| network.start(&name, "true"));
    network.await_ready([4, 4]);
    let now = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let in_minutes = |minutes: u64| harbourline_client::time_text(now + minutes * 60_000);
    for skew in ["-2h", "+2h"] {
        let until = pass(&network, skew).0;
        assert!((in_minutes(55)..in_minutes(65)).contains(&until), "{skew}: {until}");
    }
}

#[test]
fn a_seatless_broker_whose_clock_is_slow_serves_a_good_pass() {
    let mut network = Network::found(17516);
    founders().for_each(|name| network.start(&name, "true"));
    network.await_ready([4, 4]);
    let address = network.http_address(&founders().next().unwrap());
    let mut broker = with_clock("-90");
    broker
        .args(["broker", "--genesis", "genesis.json", "--http", &address])
        .current_dir(&network.root);
    network.running.push(("broker".into(), broker.spawn().unwrap()));
    eventually("the broker to listen", || std::net::TcpStream::connect(&address).ok());

    let history = format!("accounts/{}/history?asset=EUR", network.public_key("buyer"));
    for (named, status) in [("seatless", 200), ("seatless --for 1ms", 403)] {
        let pass = Some(network.ok(&format!("pass {named} --key buyer")).trim().into());
        assert_eq!(Caller { address: address.clone(), pass }.get(&history).0, status, "{named}");
    }
}
