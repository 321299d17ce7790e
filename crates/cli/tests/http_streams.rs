//! Streams and the live audit, on a real local network whose brokers fail under load.

mod calling;

use calling::{Api, Socket, account, column, items, once, order};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

const ORDERS_EACH: usize = 40;
/// One member of each group. Broker 1, which prepares orders, stays up.
const VICTIMS: [usize; 3] = [0, 5, 10];

fn subscription(id: &str, channel: Value) -> Value {
    let mut request = channel;
    (request["op"], request["id"]) = ("subscribe".into(), id.into());
    request
}

fn news(socket: &mut Socket) -> Value {
    socket.find(|message| message["type"] != "heartbeat").expect("the socket is open")
}

/// The snapshot and every update, until a heartbeat after `done`. It starts at a broker that will
/// die, and takes the next at each failure.
fn follow(api: &Api, mut request: Value, done: &AtomicBool, started: &AtomicUsize) -> Vec<Value> {
    let mut seen: Vec<Value> = Vec::new();
    for broker in VICTIMS.into_iter().chain([2, 7]) {
        let Some(mut socket) = api.socket(broker) else { continue };
        socket.send(&request);
        let mut was_done = false;
        for message in socket.take_while(|message| message["type"] != "error") {
            let last = seen.last().map(|last| last["sequence"].as_u64().unwrap());
            match message["type"].as_str().unwrap() {
                "snapshot" => assert_eq!((last, started.fetch_add(1, SeqCst) < 3), (None, true)),
                "update" => assert_eq!(message["sequence"], last.unwrap() + 1),
                kind => {
                    assert_eq!(message["sequence"], last.unwrap());
                    if kind == "heartbeat" && std::mem::replace(&mut was_done, done.load(SeqCst)) {
                        return seen;
                    }
                    continue;
                }
            }
            request["after"] = message["sequence"].clone();
            seen.push(message);
        }
    }
    panic!("brokers that are up dropped the stream");
}

/// Posts each order to one broker after another until it is answered.
fn trade(api: &Api, trader: u64, answered: &AtomicUsize) -> Vec<Value> {
    let place = |n: usize| {
        let (side, price) = (["buy", "sell"][(n + trader as usize) % 2], 59_980 + 10 * (n * 7 % 5));
        let actions = [order(side, "0.01", &price.to_string(), json!({}))];
        let signed = api.sign(trader, json!({ "owner": account(trader), "actions": actions }));
        let mut brokers = VICTIMS.into_iter().chain([3, 6]).cycle().skip(n);
        let answer = once(|| {
            let (_, mut reply) = api.try_call(brokers.next()?, "/v1/requests", Some(&signed))?;
            Some(reply["answers"][0].take()).filter(|answer| answer["status"] == "answered")
        });
        let count = answered.fetch_add(1, SeqCst);
        if let Some(turn) = [25, 50, 75].iter().position(|after| *after == count) {
            api.signal(VICTIMS[turn], Signal::KILL);
        }
        answer
    };
    (0..ORDERS_EACH).map(place).collect()
}

#[test]
fn nothing_is_missed_or_done_twice_while_brokers_die() {
    let api = &Api::start();
    let (done, started, answered) = &Default::default();
    let channels = [
        json!({ "channel": "account", "account": account(0), "asset": "BTC" }),
        json!({ "channel": "book", "market": "BTC/EUR", "side": "buy" }),
        json!({ "channel": "trades", "market": "BTC/EUR" }),
    ];
    let ([own, bids, tape], answers) = std::thread::scope(|scope| {
        let streams =
            channels.map(|c| scope.spawn(move || follow(api, subscription("s", c), done, started)));
        once(|| (started.load(SeqCst) == 3).then_some(()));
        let traders = [0, 1, 2].map(|trader| scope.spawn(move || trade(api, trader, answered)));
        let answers = traders.map(|trader| trader.join());
        done.store(true, SeqCst);
        (streams.map(|stream| stream.join().unwrap()), answers.map(Result::unwrap))
    });
    assert!(VICTIMS.iter().all(|victim| api.try_call(*victim, "/health", None).is_none()));

    let answering = json!([[1, 2, 3], [0, 2, 3], [0, 1, 3]]);
    let roll = || column(&api.get("/v1/groups?roll_call=true")["groups"], "answering");
    once(|| (roll() == answering).then_some(()));

    let path = format!("/v1/accounts/{}/history?asset=BTC&limit=7", account(0));
    let history = api.pages(&path, "changes", "height");
    let streamed: Value = own[1..].iter().rev().cloned().collect();
    for field in ["sequence", "free", "escrowed", "records"] {
        assert_eq!(column(&streamed, field), column(&history, field));
    }
    let records = items(&history).iter().flat_map(|change| items(&change["records"]));
    assert_eq!(records.filter(|record| record["type"] == "escrowed").count(), ORDERS_EACH / 2);

    let mut book = BTreeMap::new();
    for level in bids.iter().flat_map(|message| items(&message["levels"])) {
        book.insert(level["price"].to_string(), level.clone());
    }
    let book: Value = book.into_values().rev().filter(|level| level["size"] != "0.000").collect();
    assert_eq!(book, api.get("/v1/depth?market=BTC/EUR")["bids"]["levels"]);

    let trades = api.pages("/v1/trades?market=BTC/EUR&limit=5", "trades", "from");
    let streamed = tape[1..].iter().flat_map(|update| items(&update["trades"]));
    assert_eq!(streamed.rev().cloned().collect::<Value>(), trades);
    let fills: Vec<_> =
        answers.iter().flatten().flat_map(|answer| items(&answer["fills"])).collect();
    assert!(fills.len() > 10);
    assert!(fills.iter().all(|fill| items(&trades).iter().any(|t| t["fill"] == fill["fill"])));

    let audit = api.command(&["audit", "--from", &api.urls[2], "--genesis", "net/genesis.json"]);
    let said = String::from_utf8_lossy(&audit.stdout) + String::from_utf8_lossy(&audit.stderr);
    let count = format!(" {} fills, 0 open fills", items(&trades).len());
    assert!(audit.status.success() && said.contains(&count), "{said}");
    let genesis = std::fs::read_to_string(api.dir.path().join("net/genesis.json")).unwrap();
    std::fs::write(api.dir.path().join("other.json"), genesis.replace("GOLD", "LEAD")).unwrap();
    let audit = api.command(&["audit", "--from", &api.urls[2], "--genesis", "other.json"]);
    assert!(String::from_utf8_lossy(&audit.stderr).contains("serves another network"));
}

#[test]
fn a_group_that_is_out_of_reach_is_reported_and_hides_nothing() {
    let api = Api::start();
    api.act(0, order("sell", "1", "60000", json!({})));
    api.act(1, order("buy", "1", "60000", json!({ "tif": "ioc" })));
    let fills = format!("/v1/accounts/{}/fills?asset=BTC", account(0));
    once(|| items(&api.get(&fills)["fills"]).first().map(drop));
    let mut socket = api.socket(1).unwrap();
    let mut bids =
        subscription("b", json!({"channel": "book", "market": "BTC/EUR", "side": "buy"}));
    socket.send(&bids);
    bids["after"] = news(&mut socket)["sequence"].clone();

    (4..8).for_each(|peer| api.signal(peer, Signal::STOP));
    let actions = [order("buy", "1", "50000", json!({}))];
    let signed = api.sign(1, json!({ "owner": account(1), "actions": actions }));
    let unknown = api.call(1, "/v1/requests?wait_ms=100", Some(&signed))["answers"][0].take();
    assert_eq!([&unknown["status"], &unknown["error"]["code"]], ["unknown", "timeout"]);
    let (status, silent) = api.try_call(1, "/v1/depth?market=BTC/EUR", None).unwrap();
    assert_eq!(status, 504, "{silent}");
    assert_eq!(column(&api.get("/v1/groups")["groups"], "reachable"), json!([true, false, true]));
    assert_eq!(items(&api.get(&fills)["fills"]).len(), 1);
    assert_eq!(news(&mut socket)["type"], "error");

    (4..8).for_each(|peer| api.signal(peer, Signal::CONT));
    let record = api.submit(1, &signed)[0]["record"].take();
    assert_eq!([&record["type"], &record["resting_lots"]], ["completed", "1000"]);
    socket.send(&bids);
    assert_eq!(news(&mut socket)["type"], "resumed");
    assert_eq!(news(&mut socket)["levels"], json!([{ "price": "50000", "size": "1.000" }]));
}

#[test]
fn a_broker_that_cannot_confirm_the_members_calls_no_group_unreachable() {
    let mut api = Api::start();
    api.act(0, order("sell", "1", "60000", json!({})));
    (4..12).for_each(|peer| api.signal(peer, Signal::STOP));
    // No roster file lies beside the copy.
    let copy = api.dir.path().join("net/copy.json");
    std::fs::write(&copy, api.genesis.to_json()).unwrap();
    api.restart(0, |config| config.genesis = copy);
    let (status, said) = api.try_call(0, "/v1/groups", None).unwrap();
    assert!(status == 503 && said.to_string().contains("members unconfirmed"), "{said}");

    (4..8).for_each(|peer| api.signal(peer, Signal::CONT));
    let groups = once(|| api.try_call(0, "/v1/groups", None).filter(|it| it.0 == 200)).1;
    assert_eq!([0, 2].map(|group| &groups["groups"][group]["reachable"]), [true, false]);
}

#[test]
fn a_broker_serves_on_though_its_roster_file_is_damaged_or_cannot_be_read() {
    let api = Api::start();
    let roster = api.dir.path().join("net/genesis.roster.json");
    // The lock keeps a renewal from writing over the damage.
    let lock = std::fs::File::create(roster.with_extension("lock")).unwrap();
    lock.lock().unwrap();
    std::fs::write(&roster, "").unwrap();
    drop(lock);
    api.act(0, order("sell", "1", "60000", json!({})));
    assert!(roster.with_added_extension("damaged").exists());

    once(|| {
        drop(std::fs::remove_file(&roster));
        std::fs::create_dir(&roster).ok()
    });
    assert_eq!(items(&api.call(2, "/v1/commits?asset=BTC&limit=1", None)["commits"]).len(), 1);
}

#[test]
fn bad_subscriptions_are_refused_one_by_one() {
    let api = Api::start();
    let mut socket = api.socket(0).unwrap();
    let tape = |id: &str| subscription(id, json!({ "channel": "trades", "market": "BTC/EUR" }));
    for (field, value, code) in [
        ("market", json!("BTC/USD"), "unknown_market"),
        ("channel", json!("book"), "malformed"),
        ("after", json!(5), "malformed"),
        ("afer", json!(0), "malformed"),
        ("side", json!("buy"), "malformed"),
        ("account", json!(account(0)), "malformed"),
    ] {
        let mut request = tape(field);
        request[field] = value;
        socket.send(&request);
        let refusal = news(&mut socket);
        assert_eq!([&refusal["id"], &refusal["error"]["code"]], [field, code]);
    }
    (0..257).for_each(|n| socket.send(&tape(&n.to_string())));
    let refusals = (0..257).map(|_| news(&mut socket)).filter(|m| m["type"] != "snapshot");
    let refusals = column(&refusals.collect(), "error");
    assert_eq!(column(&refusals, "code"), json!(["too_many_subscriptions"]));
    socket.send(&json!({ "op": "unsubscribe", "id": "0" }));
    assert_eq!(news(&mut socket)["type"], "unsubscribed");
    socket.send(&tape("again"));
    assert_eq!(news(&mut socket)["type"], "snapshot");

    socket.send(&tape(&"x".repeat(5000)));
    assert!(socket.take(1000).count() < 1000, "an oversized message closes the socket");
}

/// Rests one bid of trader 1 at each of the prices 10, 20 and so on.
fn rest_bids(api: &Api, count: usize) {
    let bids: Vec<_> =
        (1..=count).map(|n| order("buy", "0.001", &(10 * n).to_string(), json!({}))).collect();
    for actions in bids.chunks(256) {
        let signed = api.sign(1, json!({ "owner": account(1), "actions": actions }));
        let answers = api.call(1, "/v1/requests?evidence=false", Some(&signed))["answers"].take();
        let last = &answers[actions.len() - 1]["record"];
        assert!(last["type"] == "escrowed" || last["resting_lots"] == "1", "{last}");
    }
}

/// Lengthens EUR's history until `peers` have pruned the file that holds `answer`.
fn prune_past(api: &Api, peers: std::ops::Range<usize>, answer: &Value) {
    // Peers keep the last 2 s of records in memory, whatever they have pruned.
    std::thread::sleep(std::time::Duration::from_secs(3));
    // A file is named for its first height, and each start begins a new one.
    let height = answer["record"]["at"].as_str().unwrap().split('-').nth(1).unwrap();
    let height: u64 = height.parse().unwrap();
    let keeps_orders = |peer| {
        let files = std::fs::read_dir(api.dir.path().join(format!("net/peers/{peer}/history")));
        let first = |file: std::fs::DirEntry| file.file_name().to_str()?.get(..20)?.parse().ok();
        files.unwrap().flatten().filter_map(first).any(|first: u64| first <= height)
    };
    once(|| {
        rest_bids(api, 2500);
        (!peers.clone().any(keeps_orders)).then_some(())
    });
}

fn bids(id: &str) -> Value {
    subscription(id, json!({ "channel": "book", "market": "BTC/EUR", "side": "buy" }))
}

#[test]
fn a_follower_of_a_deep_book_never_has_a_wrong_best_price() {
    let api = Api::start();
    let mut socket = api.socket(0).unwrap();
    rest_bids(&api, 2500);
    socket.send(&bids("b"));
    let snapshot = news(&mut socket);
    let prices = (1..=2500).rev().map(|n| (10 * n).to_string()).collect::<Value>();
    assert_eq!(
        (column(&snapshot["levels"], "price"), &snapshot["complete"]),
        (prices, &json!(true))
    );
    socket.send(&json!({ "op": "unsubscribe", "id": "b" }));

    rest_bids(&api, 10_100);
    socket.send(&bids("b"));
    let snapshot = socket.find(|message| message["type"] == "snapshot").unwrap();
    assert_eq!((items(&snapshot["levels"]).len(), &snapshot["complete"]), (10_000, &json!(false)));
    assert!(snapshot.to_string().len() < 1 << 20);
    api.act(2, order("sell", "12.5", "1010", json!({ "tif": "ioc" })));
    let last = socket.find(|message| {
        let levels = message["levels"].as_array().into_iter().flatten();
        message["type"] == "error" || levels.into_iter().any(|level| level["price"] == "1010")
    });
    assert_eq!(last.unwrap()["error"]["code"], "resume_too_old");
}

#[test]
fn thousands_of_subscribers_to_one_book_share_its_reads_and_miss_nothing() {
    const SOCKETS: usize = 11;
    let api = Api::start();
    rest_bids(&api, 100);
    let memory_mb = api.peak_memory_mb(0);
    let mut own = api.socket(0).unwrap();
    let channel = json!({ "channel": "account", "account": account(2), "asset": "EUR" });
    own.send(&subscription("own", channel));
    assert_eq!(news(&mut own)["type"], "snapshot");
    let mut crowd: Vec<_> = (0..SOCKETS).map(|_| api.socket(0).unwrap()).collect();
    for (socket, id) in (0..SOCKETS).flat_map(|socket| (0..256).map(move |id| (socket, id))) {
        let mut request = bids(&id.to_string());
        request["evidence"] = false.into();
        crowd[socket].send(&request);
    }
    let mut all_get = |wanted: &dyn Fn(&Value) -> bool| {
        for socket in &mut crowd {
            let fine = socket.inspect(|message| assert_ne!(message["type"], "error", "{message}"));
            assert_eq!(fine.filter(wanted).take(256).count(), 256);
        }
    };
    all_get(&|message| message["type"] == "snapshot");
    api.act(2, order("buy", "1", "5000", json!({})));
    // A bid's receipt and its answer are in commits of their own.
    for record in ["escrowed", "completed"] {
        let update = news(&mut own);
        assert_eq!(
            [&update["escrowed"], &update["records"][0]["type"]],
            ["5000.00", record],
            "{update}"
        );
    }
    all_get(&|message| message["levels"] == json!([{ "price": "5000", "size": "1.000" }]));
    all_get(&|message| message["type"] == "heartbeat");

    let commits = api.get("/v1/commits?asset=EUR&limit=1000")["commits"].take();
    let records = items(&commits).iter().flat_map(|commit| items(&commit["records"]));
    let spans = records.filter(|it| it["type"] == "passing").flat_map(|it| items(&it["reads"]));
    let reads: u64 = spans.map(|span| span[1].as_u64().unwrap()).sum();
    assert!((1..256).contains(&reads), "{reads} reads of any kind");
    let grown = api.peak_memory_mb(0) - memory_mb;
    assert!(grown < 100, "the broker grew by {grown} MB");
    assert_eq!(own.next().unwrap()["type"], "heartbeat");
}

#[test]
fn pruning_ends_a_resumption_at_once_and_breaks_no_call_about_an_open_order() {
    let mut api = Api::start();
    (4..8).for_each(|peer| api.restart(peer, |config| config.history_retention_mb = Some(1)));
    let bid = order("buy", "1", "50000", json!({ "client_id": "bid" }));
    let open = api.act(2, bid.clone());
    let run = |api: &Api, line: &str| {
        let words = line.split(' ').chain(["--genesis", "net/genesis.json"]);
        let output = api.command(&words.collect::<Vec<_>>());
        let said = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap()).concat();
        (output.status.success(), said)
    };
    let pay = |amount| {
        format!("transfer EUR {amount} {} --client-id wire --key net/setup/alice.key", account(7))
    };
    let paid = run(&api, &pay(5));
    assert!(paid.0, "{paid:?}");
    let bob = |api: &Api, line: &str| {
        let (_, said) = run(api, &format!("{line} --key net/setup/bob.key --json"));
        serde_json::from_str::<Value>(said.lines().next().unwrap()).unwrap()
    };
    let id = |answer: Value| answer["id"].as_str().unwrap().to_owned();
    let [expiring, ended] =
        ["open", "ended"].map(|it| format!("buy BTC/EUR 1 40000 --expires-in 1h --client-id {it}"));
    let first = bob(&api, &expiring);
    bob(&api, &format!("cancel {}", id(bob(&api, &ended))));
    let [edited, replaced, restated] =
        [(); 3].map(|()| id(bob(&api, "buy BTC/EUR 1 40000 --tif post-only")));
    let reprice =
        format!("edit {} --price 40010 --client-id reduced", id(bob(&api, "buy BTC/EUR 1 40000")));
    assert_eq!(bob(&api, &format!("reduce {} 0.5", id(bob(&api, &reprice))))["status"], "reduced");
    let taken = api.act(2, order("buy", "1", "50010", json!({})));
    let sell = || api.act(0, order("sell", "0.1", "50010", json!({ "tif": "ioc" })));
    sell();
    prune_past(&api, 4..8, &taken);
    // Each command takes part of its action from what is now pruned.
    let again = bob(&api, &expiring);
    assert_eq!([&again["first"], &again["repeat"]], [&first["id"], &json!(true)], "{again}");
    assert_eq!(bob(&api, &expiring.replace("40000", "40010"))["status"], "client_id_used");
    assert_eq!(bob(&api, &ended)["status"], "pruned");
    let again = bob(&api, &reprice);
    assert!(again["status"] == "pruned" || again["repeat"] == true, "{again}");
    assert_eq!(
        bob(&api, &reprice.replace("price 40010", "price 40020"))["status"],
        "client_id_used"
    );
    // Only a command that gives every term is surely a repeat, since the old order's are pruned.
    let terms = format!("--tif post-only --expires-in 1h --fee-to {} --fee-ppm 1", account(8));
    for (line, keeps_terms) in [
        (format!("edit {edited} --price 40010 --client-id edit"), true),
        (format!("buy BTC/EUR 1 40010 --replaces {replaced} --client-id replacement"), true),
        (format!("buy BTC/EUR 1 40010 --replaces {restated} --client-id whole {terms}"), false),
    ] {
        let [first, again] = [(); 2].map(|()| bob(&api, &line));
        assert_eq!([&first["resting"], &again["id"]], [&json!("1.000"), &first["id"]], "{first}");
        assert!(again["repeat"] == true || (keeps_terms && again["status"] == "pruned"), "{again}");
        assert_eq!(bob(&api, &line.replace("40010", "40020"))["status"], "client_id_used");
    }
    let fate = api.get(&format!("/v1/actions/{}", open["id"].as_str().unwrap()));
    assert_eq!([&fate["fate"]["open"]["price"], &fate["record"]], [&json!("50000"), &Value::Null]);
    let claims = || api.get(&format!("/v1/offers/{}/claims", taken["id"].as_str().unwrap()));
    let older = claims();
    assert!(older["claims"] == json!([]) && older["next"].is_u64(), "{older}");
    let (is_done, said) = run(&api, &format!("claims {}", taken["id"].as_str().unwrap()));
    assert!(!is_done && said.contains("no longer kept"), "{said}");
    let retry = api.act(2, bid)["result"].take();
    assert_eq!([&retry["status"], &retry["first"]], [&json!("duplicate"), &open["id"]]);
    let (again, other) = (run(&api, &pay(5)), run(&api, &pay(6)));
    assert!(again.0 && again.1.contains("no longer kept"), "{again:?}");
    assert!(!other.0 && other.1.contains("has this client id"), "{other:?}");
    let balances = api.get(&format!("/v1/balances?accounts={}&assets=EUR", account(7)));
    assert_eq!(balances["balances"][0]["free"], "5.00");
    sell();
    assert_eq!((&claims()["claims"][0]["place"], &claims()["next"]), (&json!(2), &older["next"]));

    let own =
        subscription("own", json!({ "channel": "account", "account": account(2), "asset": "EUR" }));
    for mut request in [own, bids("bids")] {
        let mut socket = api.socket(1).unwrap();
        request["after"] = 0.into();
        socket.send(&request);
        assert_eq!(news(&mut socket)["type"], "resumed");
        assert_eq!(news(&mut socket)["error"]["code"], "resume_too_old");
    }
}

#[test]
fn claims_whose_keeper_is_away_are_not_called_pruned() {
    let mut api = Api::start();
    (4..7).for_each(|peer| api.restart(peer, |config| config.history_retention_mb = Some(1)));
    let offer = api.act(2, order("buy", "1", "50010", json!({})));
    let sell = || api.act(0, order("sell", "0.1", "50010", json!({ "tif": "ioc" })));
    sell();
    prune_past(&api, 4..7, &offer);
    sell();
    let claims =
        || api.command(&["claims", offer["id"].as_str().unwrap(), "--genesis", "net/genesis.json"]);
    let whole = claims();
    assert!(whole.status.success(), "{whole:?}");
    api.signal(7, Signal::KILL);
    let cut = claims();
    let said = String::from_utf8(cut.stderr).unwrap();
    assert!(!cut.status.success() && said.contains("a member that is away may keep"), "{said}");
}
