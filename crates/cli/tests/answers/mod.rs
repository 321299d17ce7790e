//! What answers over HTTP tell a trader, and what a retry does.

use crate::calling::{Api, PROGRAM, account, column, items, once, order};
use harbourline_client::{Client, Error, Options, SavedCertificate, Trader};
use harbourline_types::{Action, Order, Reason, Side, SweepLeg, TimeInForce, fixture::trader_key};
use serde_json::{Value, json};
use std::process::Command;

fn open_orders(api: &Api, trader: u64, asset: &str) -> Value {
    api.get(&format!("/v1/accounts/{}/orders?asset={asset}", account(trader)))["orders"].take()
}

#[test]
fn an_action_that_is_prepared_twice_under_one_client_id_runs_once() {
    let api = Api::start();
    let offer = order("sell", "2", "60000", json!({ "client_id": "quote 1" }));
    let first = api.act(0, offer.clone());
    let draft = json!({ "owner": account(0), "actions": [offer] });
    let again = api.submit(7, &api.sign(0, draft))[0].take();
    for field in ["id", "record", "result"] {
        assert_eq!(again[field], first[field]);
    }
    assert_eq!(again["duplicate"]["same"], true);
    let other = api.act(0, order("sell", "3", "60000", json!({ "client_id": "quote 1" })));
    assert_eq!(
        [&other["result"]["status"], &other["result"]["first"]],
        [&json!("duplicate"), &first["id"]]
    );

    let buy = order("buy", "0.5", "60000", json!({ "client_id": "7", "tif": "ioc" }));
    let copies = [(); 6].map(|()| api.sign(1, json!({ "owner": account(1), "actions": [buy] })));
    let api = &api;
    let answers: Vec<_> = std::thread::scope(|scope| {
        let posts =
            copies.iter().enumerate().map(|(n, copy)| scope.spawn(move || api.submit(2 * n, copy)));
        posts.collect::<Vec<_>>().into_iter().map(|post| post.join().unwrap()[0].take()).collect()
    });
    assert_eq!(answers[0]["result"]["status"], "filled");
    assert!(answers.iter().all(|answer| answer["result"] == answers[0]["result"]), "{answers:?}");
    assert_eq!(column(&open_orders(api, 0, "BTC"), "filled"), json!(["0.500"]));
}

#[test]
fn a_retry_is_unknown_for_as_long_as_its_first_try_is() {
    let api = Api::start();
    api.act(0, order("sell", "1", "60000", json!({})));
    let buy = order("buy", "1", "60000", json!({ "client_id": "7", "tif": "ioc" }));
    let copies = [(); 2].map(|()| api.sign(1, json!({ "owner": account(1), "actions": [buy] })));
    (0..4).chain(8..12).for_each(|peer| api.signal(peer, rustix::process::Signal::STOP));
    let answers = copies.map(|copy| api.call(5, "/v1/requests?wait_ms=1000", Some(&copy)));
    for answer in answers.iter().map(|body| &body["answers"][0]) {
        assert_eq!([&answer["status"], &answer["might_run"]], [&json!("unknown"), &json!(true)]);
    }
}

#[test]
fn trades_have_ids_and_fees_that_add_up_to_the_balances() {
    let api = Api::start();
    let fee = json!({ "to": account(8), "ppm": 2000 });
    let offers = [(); 3].map(|()| api.act(0, order("sell", "0.1", "60010", json!({ "fee": fee }))));
    assert_eq!(offers[0]["result"]["status"], "resting");
    let bought = api.act(1, order("buy", "1", "60100", json!({ "tif": "ioc", "fee": fee })));
    let result = &bought["result"];
    let sizes = ["status", "filled", "resting", "released"].map(|field| &result[field]);
    assert_eq!(
        (json!(sizes), &bought["might_run"]),
        (json!(["cancelled", "0.300", "0.000", "0.700"]), &json!(false))
    );
    assert_eq!(result["trades"][2]["fee"], json!({ "asset": "EUR", "amount": "12.00" }));
    let ids = column(&result["trades"], "id");
    assert!(ids[0] != ids[1] && ids[1] != ids[2] && ids[0] != ids[2]);
    assert_eq!(column(&bought["fills"][0]["trades"], "id"), ids);
    assert_eq!(
        api.get(&format!("/v1/actions/{}", bought["id"].as_str().unwrap()))["result"],
        *result
    );

    let atoms = |amount: &Value| amount.as_str().unwrap().replace('.', "").parse::<i64>().unwrap();
    let oldest_first =
        |list: &Value| items(&column(list, "id")).iter().rev().cloned().collect::<Value>();
    for (asset, opening) in [("BTC", 10_000_000_000), ("EUR", 1_000_000_000)] {
        for owner in [0, 1].map(account) {
            let free = api.get(&format!("/v1/balances?accounts={owner}&assets={asset}"))["balances"][0]["free"].take();
            let fills =
                api.get(&format!("/v1/accounts/{owner}/fills?asset={asset}"))["fills"].take();
            let sum = |field| -> i64 {
                let of_asset = items(&fills).iter().filter(|trade| trade[field]["asset"] == asset);
                of_asset.map(|trade| atoms(&trade[field]["amount"])).sum()
            };
            assert_eq!(opening + sum("gets") - sum("pays") - sum("fee"), atoms(&free));
            assert_eq!(oldest_first(&fills), ids);
        }
    }
    let public = once(|| {
        Some(api.get("/v1/trades?market=BTC/EUR")["trades"].take()).filter(|t| t[0].is_object())
    });
    assert_eq!(oldest_first(&public), ids);
}

#[test]
fn an_answer_tells_what_an_order_replaced_or_met_and_a_stop_holds() {
    let api = Api::start();
    let old = api.act(0, order("sell", "1", "60000", json!({})));
    api.act(1, order("buy", "0.4", "60000", json!({})));
    let new = api.act(0, order("sell", "1", "60100", json!({ "replaces": old["id"] })));
    assert_eq!(
        [&new["result"]["resting"], &new["result"]["replaced"]["counted"]],
        ["0.600", "0.400"]
    );
    assert_eq!(new["fills"], json!([]));
    let open = api.get(&format!("/v1/accounts/{}/orders?asset=BTC&details=true", account(0)));
    assert_eq!([&open["orders"][0]["size"], &open["orders"][0]["total_size"]], ["0.600", "1.000"]);
    let whole = api
        .act(0, order("sell", "1", "60200", json!({ "replaces": new["id"], "full_size": true })));
    assert_eq!(whole["result"]["resting"], "1.000");
    let crossed = api.act(0, order("buy", "1", "60200", json!({ "tif": "ioc" })))["result"].take();
    assert_eq!([&crossed["status"], &crossed["reason"]], ["refused", "self_trade"]);

    let draft = |action| json!({ "owner": account(0), "asset": "BTC", "actions": [action] });
    let held = api.sign(0, draft(order("sell", "1", "61000", json!({}))));
    api.submit(4, &api.sign(0, draft(json!({ "type": "cancel_all" }))));
    assert_eq!(api.submit(9, &held)[0]["result"]["reason"], "stopped");
    assert_eq!(api.act(0, order("sell", "1", "61000", json!({})))["result"]["status"], "resting");
    tokio::runtime::Runtime::new().unwrap().block_on(stops_of_another_program(&api));
}

/// A stop in a payer that is not its home refuses a sweep once, and the client then reads that group.
async fn stops_of_another_program(api: &Api) {
    let stop = |asset: &str| {
        let draft =
            json!({ "owner": account(2), "asset": asset, "actions": [{ "type": "cancel_all" }] });
        tokio::task::block_in_place(|| api.submit(9, &api.sign(2, draft)));
    };
    let client = Client::connect(api.genesis.clone(), Default::default()).unwrap();
    let [trader, maker] = [2, 1].map(|number| Trader::new(trader_key(number)));
    let limit = |side, price| api.genesis.parse_limit("BTC/EUR", side, "0.1", price).unwrap();
    let legs = [limit(Side::Buy, "61000"), limit(Side::Sell, "50000")];
    let legs = legs.map(|limit| SweepLeg { limit, offers: Vec::new() });
    let sweep = Action::Sweep { legs: legs.into(), fee: None };
    let [base, home] = ["BTC", "EUR"].map(|asset| api.genesis.find_asset(asset).unwrap().0);
    let once = || client.act(&trader, sweep.clone(), Options::in_group(home));
    // A read that a new client still has under way may show it the stop. Its sweep then rightly fills at once.
    for _ in 0..3 {
        let bid = Order::new(limit(Side::Buy, "50000"), TimeInForce::Gtc);
        client.place(&maker, bid).await.unwrap();
        client.time(base).await.unwrap();
        stop("BTC");
        match once().await {
            Err(Error::Refused { reason: Reason::Stopped, .. }) => {
                return assert_eq!(once().await.unwrap().facts.status(), "filled");
            }
            other => assert_eq!(other.unwrap().facts.status(), "filled"),
        }
    }
    panic!("no stop refuses the sweep");
}

#[test]
fn an_account_with_a_typo_is_refused_before_anything_is_signed() {
    let api = Api::start();
    let right = trader_key(1).public().to_string();
    let digit = right.find(|c: char| c.is_ascii_digit()).unwrap();
    let mut wrong = right.clone();
    wrong.replace_range(digit..=digit, if &right[digit..=digit] == "1" { "2" } else { "1" });
    let pay = |to: &str| {
        let actions = [json!({ "type": "transfer", "to": to, "amount": "1" })];
        json!({ "owner": account(0), "asset": "BTC", "actions": actions })
    };
    let (status, refusal) = api.try_call(0, "/v1/prepare", Some(&pay(&wrong))).unwrap();
    assert!(status == 400 && refusal.to_string().contains("checksum"), "{refusal}");
    let (status, refusal) =
        api.try_call(0, "/v1/prepare", Some(&pay(&right.to_lowercase()))).unwrap();
    assert!(status == 400 && refusal.to_string().contains("checksum"), "{refusal}");
    assert_eq!(api.try_call(0, &format!("/v1/balances?accounts={wrong}"), None).unwrap().0, 400);
    assert_eq!(api.submit(0, &api.sign(0, pay(&right)))[0]["result"]["to"], account(1));
}

#[test]
fn the_manuals_signing_example_takes_no_bytes_from_the_broker() {
    let api = Api::start();
    let manual = include_str!("../../../../docs/api.md");
    let example = manual.split("```sh\n").nth(1).unwrap().split("```").next().unwrap();
    assert!(example.matches("$URL").count() == 1 && example.contains("$URL/v1/requests"));
    let key =
        [&hex::decode("302e020100300506032b657004220420").unwrap()[..], &trader_key(2).seed()[..]];
    let dir = api.dir.path().join("net");
    std::fs::write(dir.join("key.der"), key.concat()).unwrap();
    let script = format!(
        "harbourline() {{ \"$PROGRAM\" \"$@\"; }}\nopenssl pkey -inform der -in key.der -out key.pem\n{example}"
    );
    let run = || {
        let mut shell = Command::new("sh");
        shell.args(["-ec", &script]).current_dir(&dir).env("no_proxy", "*");
        let output =
            shell.envs([("PROGRAM", PROGRAM), ("URL", &api.urls[0]), ("OWNER", &account(2))]);
        let output = output.output().unwrap();
        assert!(output.status.success(), "{output:?}");
        serde_json::from_slice::<Value>(&output.stdout).unwrap()["answers"][0]["id"].take()
    };
    let ids = [run(), run()];
    assert_eq!((column(&open_orders(&api, 2, "EUR"), "id"), &ids[0]), (json!([ids[0]]), &ids[1]));
}

/// Rests `count` offers of 0.001 BTC, half at 60,000 and half at 60,010.
fn rest_offers(api: &Api, count: usize) {
    let offers: Vec<_> =
        (0..count).map(|n| order("sell", "0.001", ["60000", "60010"][n % 2], json!({}))).collect();
    for actions in offers.chunks(250) {
        let signed = api.sign(0, json!({ "owner": account(0), "actions": actions }));
        api.call(1, "/v1/requests?records=false&evidence=false", Some(&signed));
    }
}

#[test]
fn a_huge_ioc_is_answered_with_verified_totals_and_its_trades_are_paged() {
    let api = Api::start();
    rest_offers(&api, 30_000);
    let fee = json!({ "to": account(8), "ppm": 1000 });
    let buy = order("buy", "20", "60010", json!({ "tif": "ioc", "fee": fee }));
    let signed = api.sign(1, json!({ "owner": account(1), "actions": [buy] }));
    let reply = api.call(1, "/v1/requests?wait_ms=30000", Some(&signed));
    assert!(reply.to_string().len() < 10_000, "{reply}");
    let (answer, euros) =
        (&reply["answers"][0], |amount| json!({ "asset": "EUR", "amount": amount }));
    let totals = json!({ "trades": 20_000, "cost": euros("1200050.00"), "fee": euros("1200.00") });
    let result = ["status", "paged", "totals"].map(|field| &answer["result"][field]);
    assert_eq!(json!(result), json!(["filled", true, totals]));
    assert_eq!(api.submit(6, &signed)[0], *answer);
    assert_eq!(
        api.get(&format!("/v1/actions/{}", answer["id"].as_str().unwrap()))["result"],
        answer["result"]
    );
    let free = api.get(&format!("/v1/balances?accounts={}&assets=EUR", account(1)))["balances"][0]
        ["free"]
        .take();
    assert_eq!(free, "8798750.00");
    let page = |at: &Value| {
        api.get(&format!("/v1/records/{}", at.as_str().unwrap()))["record"]["trades"].take()
    };
    let listed: usize = items(&reply["missing"]).iter().map(|at| items(&page(at)).len()).sum();
    assert_eq!(listed, 20_000);

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let saved = runtime.block_on(async {
        let client = Client::connect(api.genesis.clone(), Default::default()).unwrap();
        let limit = api.genesis.parse_limit("BTC/EUR", Side::Buy, "11", "60020").unwrap();
        let (buyer, ioc) = (Trader::new(trader_key(2)), Order::new(limit, TimeInForce::Ioc));
        let mut answer = client.place(&buyer, ioc).await.unwrap();
        assert!(answer.fills.is_empty() && answer.facts.status() == "cancelled");
        let mut paid = 0;
        for at in answer.fill_places() {
            paid += client
                .trades_of_fill(&answer, *at)
                .await
                .unwrap()
                .1
                .iter()
                .map(|t| t.paid)
                .sum::<u64>();
        }
        assert_eq!(
            answer.facts.totals.map(|totals| (totals.trades, totals.cost)),
            Some((10_000, paid))
        );
        client.add_request(&mut answer).await.unwrap();
        SavedCertificate::of(&api.genesis, &answer).to_json()
    });
    std::fs::write(api.dir.path().join("saved.json"), saved).unwrap();
    let said = api.command(&["verify", "saved.json", "--genesis", "net/genesis.json"]);
    assert!(
        String::from_utf8_lossy(&said.stdout).contains("10000 trades for 600100.00 EUR"),
        "{said:?}"
    );
    let audit = api.command(&["audit", "--from", &api.urls[2], "--genesis", "net/genesis.json"]);
    assert!(audit.status.success(), "{audit:?}");
}

#[test]
fn a_batch_lists_a_bounded_number_of_trades_and_sums_the_rest() {
    let api = Api::start();
    rest_offers(&api, 10_000);
    let buys = vec![order("buy", "1", "60010", json!({ "tif": "ioc" })); 10];
    let answers = api.submit(1, &api.sign(1, json!({ "owner": account(1), "actions": buys })));
    let results = column(&answers, "result");
    assert!(items(&results).iter().all(|result| result["totals"]["trades"] == 1000));
    let listed = items(&results)
        .iter()
        .map(|result| (items(&result["trades"]).len(), result["paged"] == true));
    assert_eq!(
        listed.collect::<Vec<_>>(),
        [[(1000, false); 8].as_slice(), &[(0, true); 2]].concat()
    );
}

#[test]
fn the_place_of_one_leg_of_a_sweep_gives_the_whole_fill() {
    let api = Api::start();
    api.act(0, order("sell", "1", "100", json!({})));
    api.act(2, order("buy", "1", "100", json!({ "market": "GOLD/EUR" })));
    let leg = |market, side| json!({ "market": market, "side": side, "size": "1", "price": "100" });
    api.act(
        1,
        json!({ "type": "sweep", "legs": [leg("BTC/EUR", "buy"), leg("GOLD/EUR", "sell")] }),
    );
    let trade = once(|| items(&api.get("/v1/trades?market=BTC/EUR")["trades"]).first().cloned());
    let fill = api.get(&format!("/v1/fills/{}", trade["at"].as_str().unwrap()));
    assert_eq!(column(&fill["legs"], "market"), json!(["BTC/EUR", "GOLD/EUR"]));
    std::fs::write(api.dir.path().join("fill.json"), fill.to_string()).unwrap();
    let verified = api.command(&["verify", "fill.json", "--genesis", "net/genesis.json"]);
    assert!(verified.status.success(), "{}", String::from_utf8_lossy(&verified.stderr));
}

#[test]
fn a_forgotten_action_may_have_run_unless_history_would_show_it() {
    let api = Api::start();
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let pay = json!({ "type": "transfer", "to": account(1), "amount": "1" });
    let mut named = pay.clone();
    named["client_id"] = "a".into();
    let actions = [json!({ "type": "grant_key", "key": account(1) }), named, pay];
    let draft = json!({ "owner": account(0), "asset": "EUR", "admit_by": now - 600_000, "actions": actions });
    let answers = api.submit(0, &api.sign(0, draft));
    assert_eq!(
        column(&column(&answers, "error"), "code"),
        json!(["forgotten", "forgotten", "forgotten"])
    );
    assert_eq!(column(&answers, "might_run"), json!([true, true, false]));
}

#[test]
fn a_third_groups_broker_prepares_its_next_order_for_the_successor() {
    let api = Api::start();
    let draft = json!({ "owner": account(0), "actions": [order("sell", "1", "60000", json!({}))] });
    let place = || api.submit(8, &api.sign_at(8, 0, draft.clone()))[0]["result"]["status"].take();
    let status = place();
    for peer in [0, 1, 2, 4, 5, 6] {
        let open = format!(
            "market open BTC/EUR --size-step 0.1 --price-step 5 --config net/setup/{peer}.toml"
        );
        assert!(api.command(&Vec::from_iter(open.split(' '))).status.success());
    }
    let sell =
        "sell BTC/EUR 1 60005 --genesis net/genesis.json --key net/setup/bob.key --broker BTC/0";
    once(|| api.command(&Vec::from_iter(sell.split(' '))).status.success().then_some(()));
    // For this long a broker goes by its last look-up.
    std::thread::sleep(std::time::Duration::from_secs(1));
    assert_eq!(place(), status);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bid_is_saved_and_a_quote_is_answered_while_their_keeper_is_paused() {
    use harbourline_types::Record;
    use rustix::process::Signal;
    let api = Api::start();
    let config = harbourline_client::Config {
        brokers: (4..8).map(harbourline_types::PeerId).collect(),
        roam: true,
        ..Default::default()
    };
    let client = Client::connect(api.genesis.clone(), config).unwrap();
    let limit = api.genesis.parse_limit("BTC/EUR", Side::Buy, "0.1", "50000").unwrap();
    let (trader, bid) = (Trader::new(trader_key(1)), Order::new(limit, TimeInForce::Gtc));
    client.place(&trader, bid.clone()).await.unwrap();
    let draft = json!({ "owner": account(1), "actions": [order("buy", "1", "10", json!({ "quote": true }))] });
    let over_http = api.sign(1, draft);

    // Had the bids' group waited until it gave up on the keeper, it would answer by Completed.
    (0..4).for_each(|peer| api.signal(peer, Signal::STOP));
    let actions = [false, true]
        .map(|quote| (Action::Place(bid.clone()), Options { quote, ..Options::default() }));
    let mut sent = client.send(&trader, actions.into()).await.unwrap().into_iter().flatten();
    let (mut plain, quote) = (sent.next().unwrap(), sent.next().unwrap());
    let receipt = plain.receipt(&trader).await.unwrap().unwrap();
    assert_eq!((receipt.value.offer, receipt.value.claiming), (Some(limit), true));
    assert!(matches!(quote.answer().await.unwrap().record, Record::Escrowed(_)));
    assert_eq!(api.submit(4, &over_http)[0]["record"]["type"], "escrowed");
    (0..4).for_each(|peer| api.signal(peer, Signal::CONT));
    let answer = plain.answer().await.unwrap();
    assert!(answer.at.height > receipt.proof.header().height && answer.resting() == limit.lots);

    let greedy = Order::new(harbourline_types::Limit { lots: 1 << 30, ..limit }, TimeInForce::Gtc);
    let sent = client.send(&trader, vec![(Action::Place(greedy), Options::default())]).await;
    assert!(sent.unwrap().remove(0).unwrap().receipt(&trader).await.unwrap().is_none());
}
