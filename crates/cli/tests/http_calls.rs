//! Every HTTP call, on a real local network.

mod answers;
mod calling;
mod door;
mod doubting;
mod taking_back;

use base64::prelude::*;
use calling::{Api, account, column, items, once, order};
use harbourline_client::Sealer;
use harbourline_node::admin::{self, Fault};
use harbourline_types::io::Lie;
use harbourline_types::{GroupId, Locks, Request, SignedRequest, SignedSeal, codec, fixture};
use rustix::process::Signal;
use serde_json::{Value, json};

const NONCE: &str = "nonce=000102030405060708090a0b0c0d0e0f";

fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_else(|| panic!("{value} is not text"))
}

#[test]
fn every_described_call_tells_the_story_of_a_trade() {
    let (api, none) = (Api::start(), || json!({}));
    let (alice, bob) = (account(0), account(1));
    let sells = [("0.5", "60000"), ("1", "60100"), ("2", "60200")];
    let sells = sells.map(|(size, price)| order("sell", size, price, none()));
    let offers = api.submit(4, &api.sign(0, json!({ "owner": alice, "actions": sells })));
    let amounts = column(&column(&offers, "record"), "amount");
    assert_eq!(amounts, json!(["0.50000000", "1.00000000", "2.00000000"]));
    let [first, second, third] = [0, 1, 2].map(|n| text(&offers[n]["id"]));

    let buy = order("buy", "0.75", "60150", json!({ "tif": "ioc" }));
    let buy = api.sign(1, json!({ "owner": bob, "actions": [buy] }));
    let bought = api.submit(2, &buy)[0].take();
    assert_eq!(column(&bought["fills"][0]["trades"], "cost"), json!(["30000.00", "15025.00"]));
    assert_eq!(api.submit(9, &buy)[0], bought, "a repeat gets the first answer");
    let fate = api.get(&format!("/v1/actions/{}?{NONCE}", text(&bought["id"])));
    assert_eq!([&fate["record"], &fate["fills"]], [&bought["record"], &bought["fills"]]);

    let trades = once(|| {
        let trades = api.pages("/v1/trades?market=btc/eur&limit=1", "trades", "from");
        (items(&trades).len() == 2).then_some(trades)
    });
    assert_eq!(column(&trades, "price"), json!(["60100", "60000"]));
    let watermark = api.get(&format!("/v1/watermark?market=BTC/EUR&{NONCE}"));
    let time = api.get("/v1/trades?market=BTC/EUR")["trades"][0]["time"].as_u64();
    assert!(time.is_some() && time <= watermark["before"].as_u64());
    let candle = api.get(&format!("/v1/candles?market=BTC/EUR&interval_ms=1000&{NONCE}"));
    let figures = ["open", "high", "low", "close", "volume"].map(|f| &candle["candles"][0][f]);
    assert_eq!(json!(figures), json!(["60000", "60100", "60000", "60100", "0.750"]));
    let kept = api.pages("/v1/candles?market=BTC/EUR&limit=1", "candles", "from");
    assert_eq!(column(&kept, "cost"), json!(["45025.00"]));
    let ticker = api.get(&format!("/v1/ticker?market=BTC/EUR&{NONCE}"));
    assert_eq!([&ticker["last"], &ticker["day"]["volume"]], ["60100", "0.750"]);
    let depth = api.get(&format!("/v1/depth?market=BTC/EUR&limit=1&{NONCE}"));
    assert_eq!(depth["asks"]["levels"], json!([{ "price": "60100", "size": "0.750" }]));
    let deeper = api.get("/v1/depth?market=BTC/EUR&asks_after=60100&evidence=false");
    assert_eq!(column(&deeper["asks"]["levels"], "price"), json!(["60200"]));
    assert_eq!(deeper["evidence"], json!([]));

    let balances = api.get(&format!("/v1/balances?accounts={alice},{bob}&assets=BTC,EUR&{NONCE}"));
    let free = json!(["96.50000000", "100.75000000", "10045025.00", "9954975.00"]);
    assert_eq!(column(&balances["balances"], "free"), free);
    let open =
        api.pages(&format!("/v1/accounts/{alice}/orders?asset=BTC&limit=1"), "orders", "after");
    let mut left = [second, third];
    left.sort_unstable();
    assert_eq!(column(&open, "id"), json!(left));
    let path = format!("/v1/accounts/{alice}/history?asset=BTC&limit=1");
    assert_eq!(column(&api.pages(&path, "changes", "height"), "sequence"), json!([2, 1]));
    let fills = api.get(&format!("/v1/accounts/{alice}/fills?asset=EUR&{NONCE}"))["fills"].take();
    assert_eq!(column(&fills, "order"), json!([second, first]));
    assert_eq!([&fills[0]["side"], &fills[0]["role"]], ["sell", "maker"]);

    for at in [&trades[0]["at"], &bought["fills"][0]["at"]] {
        let fill = api.get(&format!("/v1/fills/{}", text(at)));
        assert_eq!(fill["legs"][0]["pays"], json!({ "asset": "EUR", "amount": "45025.00" }));
        let mut steps = items(&column(&fill["steps"], "step")).to_vec();
        steps.retain(|step| step != "filled");
        steps[1..].sort_by_key(Value::to_string);
        assert_eq!(steps[..4], ["open", "granted", "ready", "ready"]);
        assert!(items(&fill["steps"]).iter().all(|step| items(&step["signers"]).len() == 3));
    }
    let file = api.get(&format!("/v1/fills/{}/certificate", text(&trades[0]["at"])));
    assert_eq!(items(&file["fills"]).len(), 1);
    let receipt = api.get(&format!("/v1/records/{}", text(&offers[0]["record"]["at"])));
    assert_eq!(receipt["record"], offers[0]["record"]);

    // One offer is gone and one is open.
    api.act(2, order("buy", "0.1", "60100", json!({ "type": "take", "offer": second })));
    let claims = |id| api.pages(&format!("/v1/offers/{id}/claims?limit=1"), "claims", "height");
    assert_eq!(column(&claims(first), "reserved_lots"), json!(["500"]));
    assert_eq!(column(&claims(second), "reserved_lots"), json!(["100", "250"]));
    assert_eq!(claims(third), json!([]));
    let keys = format!("/v1/accounts/{}/keys?asset=BTC", account(0));
    api.get(&format!("/v1/accounts/{}/grants?asset=BTC", account(0)));
    assert_eq!(api.try_call(0, &keys, None).unwrap().1["keys"], json!([]));
    let proof = api.try_call(0, &format!("/v1/proofs/claims/{first}"), None).unwrap().1;
    std::fs::write(api.dir.path().join("proof.json"), proof.to_string()).unwrap();
    let checked = api.command(&["verify", "proof.json", "--genesis", "net/genesis.json"]).stdout;
    assert!(String::from_utf8(checked).unwrap().contains("every claim was served in its turn"));
    assert_eq!(api.try_call(0, &format!("/v1/proofs/cancel/{first}"), None).unwrap().0, 404);

    let bid = api.act(1, order("buy", "1", "50000", none()));
    let hint = json!({ "market": "BTC/EUR", "buy": bid["id"], "sell": third });
    assert_eq!(api.call(3, &format!("/v1/matches?{NONCE}"), Some(&hint))["opened"], false);
    assert_eq!(api.get("/v1/room?asset=EUR&actions=3")["actions"], 3);
    let groups = api.get(&format!("/v1/groups?{NONCE}"))["groups"].take();
    assert_eq!(column(&groups, "resting_offers"), json!([2, 1, 0]));
    let commits = api.get("/v1/commits?asset=BTC&limit=1000")["commits"].take();
    let header = |height: u32| api.get(&format!("/v1/header?asset=BTC&height={height}&{NONCE}"));
    assert_eq!(
        [&header(1)["digest"], &header(999_999)["digest"]],
        [&commits[0]["digest"], &json!(null)]
    );
    let admitted = api.get(&format!("/v1/actions/{first}/request"))["record"].take();
    assert!(admitted["type"] == "admitted" && admitted.to_string().contains(first), "{admitted}");
    assert_eq!(api.get(&format!("/v1/actions/{first}/receipt"))["record"], receipt["record"]);
    let times = api.get("/v1/times?asset=BTC&heights=2,1")["times"].take();
    assert_eq!(column(&times, "time"), json!([commits[0]["time"], commits[1]["time"]]));
    assert_eq!(api.get(&format!("/v1/handovers?asset=BTC&{NONCE}"))["lineages"], json!([]));
    assert!(items(&commits).windows(2).all(|pair| pair[1]["previous"] == pair[0]["digest"]));
    assert!(items(&commits).iter().any(|c| items(&c["records"]).contains(&receipt["record"])));
    assert_eq!(api.get("/v1/commits?asset=BTC&height=999999")["next"], 999_999);

    assert_eq!(items(&api.get(&format!("/v1/locks?asset=EUR&{NONCE}"))["keys"]).len(), 4);
    assert_eq!(api.get("/v1/markets?assets=BTC")["markets"][0]["state"], "open");
    assert_eq!(api.get("/v1/newcomers")["next"], json!(null));
    assert_eq!(api.get("/v1/network")["id"], json!(api.genesis.id()));
    assert_eq!(api.get("/v1/demo-traders")["traders"][1]["account"], bob);
    for path in ["/v1/genesis", "/v1/opening", "/v1/openapi.yaml", "/health", "/ready"] {
        api.get(path);
    }
    assert_eq!(api.description.unused(), ["/metrics", "/v1/session", "/v1/status", "/v1/stream"]);
}

#[test]
fn every_kind_of_action_gets_its_certified_answer() {
    let api = Api::start();
    let in_btc = |signer: u64, action: Value| {
        let (owner, key) = (account(0), account(signer));
        let draft = json!({ "owner": owner, "signer": key, "asset": "BTC", "actions": [action] });
        api.submit(6, &api.sign(signer, draft))[0]["record"].take()
    };
    let transfer = json!({ "type": "transfer", "to": account(7), "amount": "1.5" });
    assert_eq!(in_btc(0, transfer.clone())["amount"], "1.50000000");
    assert_eq!(
        in_btc(0, json!({ "type": "grant_key", "key": account(9) }))["type"],
        "acknowledged"
    );
    assert_eq!(in_btc(9, transfer.clone())["reason"], "not_authorised");
    let rights = json!({ "daily_limit": "1" });
    in_btc(0, json!({ "type": "grant_key", "key": account(9), "rights": rights }));
    assert_eq!(in_btc(9, transfer)["reason"], "over_daily_limit");
    let grants = api.get(&format!("/v1/accounts/{}/grants?asset=BTC", account(0)));
    assert_eq!(grants["grants"][0]["rights"]["daily_limit"], "1.00000000");
    let old = in_btc(9, order("sell", "1", "61000", json!({ "tif": "post_only" })));
    let new = in_btc(9, order("sell", "2", "60000", json!({ "replaces": old["id"] })));
    assert_eq!(
        in_btc(0, json!({ "type": "cancel", "order": old["id"] }))["type"],
        "nothing_to_cancel"
    );
    assert_eq!(in_btc(0, order("sell", "999", "60000", json!({})))["reason"], "insufficient_funds");

    api.act(2, order("sell", "3", "2000", json!({ "market": "GOLD/EUR" })));
    let legs = json!([
        { "market": "BTC/EUR", "side": "buy", "size": "0.5", "price": "60000", "offers": [new["id"]] },
        { "market": "GOLD/EUR", "side": "buy", "size": "3", "price": "2100" },
    ]);
    let fee = json!({ "to": account(8), "ppm": 1000 });
    let swept = api.act(1, json!({ "type": "sweep", "legs": legs, "fee": fee }));
    let fill = api.get(&format!("/v1/fills/{}", text(&swept["fills"][0]["at"])));
    assert_eq!(column(&column(&fill["legs"], "pays"), "amount"), json!(["30000.00", "6000.00"]));
    let path = format!("/v1/accounts/{}/fills?asset=EUR", account(1));
    let settled = once(|| Some(api.get(&path)["fills"].take()).filter(|f| items(f).len() >= 2));
    assert_eq!(column(&settled, "role"), json!(["taker", "taker"]), "each trade is listed once");

    let closed = in_btc(0, json!({ "type": "cancel", "order": new["id"] }));
    assert_eq!([&closed["filled_lots"], &closed["released_lots"]], ["500", "1500"]);
    in_btc(0, order("sell", "1", "62000", json!({})));
    assert_eq!(in_btc(9, json!({ "type": "cancel_all", "market": "BTC/EUR" }))["closed"], 1);
    in_btc(0, order("sell", "1", "62000", json!({})));
    in_btc(0, json!({ "type": "cancel_all_after", "after_ms": 1000 }));
    let path = format!("/v1/accounts/{}/history?asset=BTC&limit=1", account(0));
    once(|| {
        (api.get(&path)["changes"][0]["records"][0]["cause"] == "dead_mans_switch").then_some(())
    });
    in_btc(0, json!({ "type": "revoke_key", "key": account(9) }));
    assert_eq!(in_btc(9, order("sell", "1", "62000", json!({})))["reason"], "not_authorised");

    let now = api.get("/v1/groups?assets=BTC")["groups"][0]["time"].as_u64().unwrap();
    let actions = [order("sell", "1", "62000", json!({}))];
    let late = json!({ "owner": account(0), "admit_by": now - 1, "actions": actions });
    assert_eq!(api.submit(0, &api.sign(0, late))[0]["status"], "never_ran");
    for asset in ["BTC", "EUR", "GOLD"] {
        assert!(
            !items(&api.get(&format!("/v1/commits?asset={asset}&limit=1000"))["commits"])
                .is_empty()
        );
    }
}

#[test]
fn bad_calls_get_stable_codes() {
    let api = Api::start();
    let (who, tag) = (account(0), "0".repeat(32));
    let draft =
        |size| json!({ "owner": who, "actions": [order("sell", size, "60000", json!({}))] });
    let record = text(&api.act(0, draft("1")["actions"][0].clone())["record"]["at"]).to_owned();
    let garbage = json!({ "request": "AAAA", "signature": "0".repeat(128) });
    let mut odd_fee = draft("1");
    odd_fee["actions"][0]["fee"] = json!({ "to": who, "ppm": 1, "asset": "EUR" });
    for (path, body, status, code) in [
        ("/v1/requests".into(), Some(api.sign(1, draft("1"))), 400, "bad_signature"),
        ("/v1/requests".into(), Some(garbage), 400, "malformed"),
        ("/v1/prepare".into(), Some(draft("0.0001")), 400, "bad_amount"),
        ("/v1/prepare".into(), None, 405, "method_not_allowed"),
        ("/v1/nothing".into(), None, 404, "not_found"),
        ("/v1/stream".into(), None, 400, "malformed"),
        ("/v1/depth".into(), None, 400, "malformed"),
        ("/v1/depth?market=BTC/EUR&limit=1001".into(), None, 400, "malformed"),
        (format!("/v1/balances?accounts={who}&at=1"), None, 400, "malformed"),
        ("/v1/trades?market=BTC/EUR&since=1".into(), None, 400, "malformed"),
        ("/v1/requests?dry_run=true".into(), Some(api.sign(0, draft("1"))), 400, "malformed"),
        ("/v1/prepare".into(), Some(odd_fee), 400, "malformed"),
        ("/v1/depth?market=BTC/USD".into(), None, 404, "unknown_market"),
        (format!("/v1/balances?accounts={who}&assets=USD"), None, 404, "unknown_asset"),
        (format!("/v1/actions/9-1-{tag}"), None, 404, "unknown_asset"),
        (format!("/v1/fills/{record}"), None, 404, "not_found"),
        ("/v1/records/0-1-99999".into(), None, 404, "not_found"),
        ("/v1/records/0-18446744073709551615-0".into(), None, 404, "not_found"),
        (format!("/v1/trades?market=BTC/EUR&from={record}"), None, 404, "not_found"),
        (format!("/v1/accounts/{who}/history?asset=EUR&height=1"), None, 404, "not_found"),
    ] {
        let (got, answer): (u16, Value) = api.try_call(5, &path as &String, body.as_ref()).unwrap();
        assert_eq!((got, text(&answer["error"]["code"])), (status, code), "{path}: {answer}");
    }

    // No action is given another's answer, under its client id or under its number.
    let admit_by = api.get("/v1/network")["time"].as_u64().unwrap() + 60_000;
    let [first, second] = ["1", "2"].map(|size| {
        let actions = [order("sell", size, "60000", json!({ "client_id": "5" }))];
        api.sign(0, json!({ "owner": who, "admit_by": admit_by, "actions": actions }))
    });
    assert_eq!(api.submit(0, &first)[0]["status"], "answered");
    assert_eq!(api.submit(0, &second)[0]["result"]["status"], "duplicate");
    let [first, mut second] = [first, second].map(|posted| {
        codec::decode::<Request>(&BASE64_STANDARD.decode(text(&posted["request"])).unwrap())
            .unwrap()
    });
    second.actions[0].0 = first.actions[0].0;
    let signed = second.sign(api.genesis.id(), &fixture::trader_key(0));
    let request = BASE64_STANDARD.encode(codec::encode(&signed.request));
    let other = api.submit(0, &json!({ "request": request, "signature": signed.signature }));
    assert_eq!(other[0]["result"]["status"], "duplicate");
    assert_ne!(text(&other[0]["id"]), first.id_at(0).to_string());
}

#[test]
fn what_a_certificate_says_holds_at_once_through_another_broker() {
    let (api, trader, ioc) = (Api::start(), 7, || json!({ "tif": "ioc" }));
    let act = |broker, action| {
        let signed = api.sign(trader, json!({ "owner": account(trader), "actions": [action] }));
        api.submit(broker, &signed)[0].take()
    };
    let gift = json!({ "type": "transfer", "to": account(trader), "amount": "9000" });
    api.submit(1, &api.sign(2, json!({ "owner": account(2), "asset": "EUR", "actions": [gift] })));
    api.act(0, order("sell", "10", "60000", json!({})));
    api.act(1, order("buy", "10", "59990", json!({})));
    for round in 0..20 {
        // Both are signed beforehand, so that nothing stands between the certificate and its use.
        let draft = |action| json!({ "owner": account(trader), "actions": [action] });
        let sale = api.sign(trader, draft(order("sell", "0.1", "59990", ioc())));
        let bought = act(round % 12, order("buy", "0.1", "60000", ioc()));
        assert_eq!(bought["record"]["filled_lots"], "100", "{bought}");
        let sold = api.submit((round + 5) % 12, &sale)[0].take();
        assert_eq!(sold["record"]["filled_lots"], "100", "{sold}");
        let held = api.get(&format!("/v1/balances?accounts={}&assets=BTC,EUR", account(trader)));
        let free = json!(["0.00000000", format!("{}.00", 8999 - round)]);
        assert_eq!((column(&held["balances"], "free"), &held["whole"]), (free, &json!(true)));
    }
}

#[test]
fn balances_that_are_read_during_sweeps_add_up_or_say_that_they_may_not() {
    let api = Api::start();
    let leg = |market, side, price| json!({ "market": market, "side": side, "size": "1", "price": price });
    api.act(0, order("sell", "50", "100", json!({})));
    api.act(0, order("buy", "50", "100", json!({ "market": "GOLD/EUR" })));
    let legs = [leg("BTC/EUR", "buy", "100"), leg("GOLD/EUR", "sell", "100")];
    std::thread::scope(|scope| {
        let sweeps = scope.spawn(|| {
            (0..30).for_each(|_| _ = api.act(1, json!({ "type": "sweep", "legs": legs })));
        });
        let mut is_last = false;
        while !std::mem::replace(&mut is_last, sweeps.is_finished()) {
            let held = api.get(&format!("/v1/balances?accounts={}", account(1)));
            let total = |row: &Value| {
                ["free", "escrowed"].map(|f| text(&row[f]).parse::<f64>().unwrap()).iter().sum()
            };
            let totals: Vec<f64> = items(&held["balances"]).iter().map(total).collect();
            let adds_up = totals[0] + totals[2] == 1_100.0 && totals[1] == 10_000_000.0;
            assert!(adds_up || held["whole"] == false, "{held}");
        }
    });
    let held = api.get(&format!("/v1/balances?accounts={}&assets=BTC,GOLD", account(1)));
    let free = json!(["130.00000000", "970.0000"]);
    assert_eq!((column(&held["balances"], "free"), &held["whole"]), (free, &json!(true)));
}

/// With BTC and GOLD stopped, an order that pays BTC reaches no group, and one that pays EUR is
/// admitted by a group that reaches neither its partner nor a quorum.
#[test]
fn a_trader_whose_group_is_cut_off_is_told_the_cause() {
    let api = Api::start();
    let signed = |side| {
        let actions = [order(side, "1", "60000", json!({ "tif": "ioc" }))];
        api.sign(0, json!({ "owner": account(0), "actions": actions }))
    };
    let (sell, buy) = (signed("sell"), signed("buy"));
    let away = || (0..4).chain(8..12);
    away().for_each(|peer| api.signal(peer, Signal::STOP));
    let posted = |signed| {
        let answer = api.submit(5, signed)[0].take();
        json!([answer["status"], answer["error"]["code"], answer["might_run"]])
    };
    let commanded = || {
        let line = "sell BTC/EUR 1 60000 --genesis net/genesis.json --key net/setup/bob.key --broker EUR/0";
        String::from_utf8(api.command(&line.split(' ').collect::<Vec<_>>()).stderr).unwrap()
    };
    std::thread::scope(|scope| {
        let (unheard, unsent) = (scope.spawn(|| posted(&sell)), scope.spawn(commanded));
        assert_eq!(posted(&buy), json!(["unknown", "in_doubt", true]));
        assert_eq!(unheard.join().unwrap(), json!(["unknown", "group_unreachable", true]));
        let said = unsent.join().unwrap();
        assert!(said.contains("none reaches the BTC group; nothing was sent"), "{said}");
    });
    away().for_each(|peer| api.signal(peer, Signal::CONT));
    for signed in [&sell, &buy] {
        once(|| (posted(signed)[2] == false).then_some(()));
    }
}

#[test]
fn a_trader_seals_its_own_order_and_a_false_seal_with_its_id_does_no_harm() {
    let api = Api::start();
    api.act(0, order("sell", "0.5", "60000", json!({})));
    let keys = serde_json::from_value(api.get("/v1/locks?asset=EUR")["keys"].take()).unwrap();
    let locks = Locks { group: api.genesis.find_asset("EUR").unwrap().0, epoch: 0, keys };
    let buy = order("buy", "0.2", "60000", json!({}));
    let plain = api.sign(1, json!({ "owner": account(1), "actions": [buy] }));
    let request = codec::decode(&BASE64_STANDARD.decode(text(&plain["request"])).unwrap()).unwrap();
    let signature = serde_json::from_value(plain["signature"].clone()).unwrap();
    let signed = SignedRequest::new(request, signature);
    let sealed = |locks: Locks| {
        let sealer = Sealer::new(*api.genesis.id(), locks, &[7; 32]).unwrap();
        let SignedSeal { seal, signature } = sealer.seal(&signed).unwrap();
        json!({ "seal": BASE64_STANDARD.encode(codec::encode(&seal)), "signature": signature })
    };
    let garbage = sealed(Locks { keys: [keys[0]; 4], ..locks });
    let unknown = api.call(2, "/v1/requests?wait_ms=300", Some(&garbage));
    assert_eq!(unknown["answers"][0]["status"], "unknown");

    let bought = api.submit(2, &sealed(locks.clone()))[0].take();
    assert_eq!(column(&bought["fills"][0]["trades"], "cost"), json!(["12000.00"]));
    for (broker, again) in
        [(2, sealed(locks.clone())), (9, sealed(locks.clone())), (2, plain.clone())]
    {
        assert_eq!(api.submit(broker, &again)[0]["record"], bought["record"]);
    }
    let (mut forged, mut both) = (sealed(locks.clone()), sealed(locks.clone()));
    (forged["signature"], both["request"]) = (plain["signature"].clone(), plain["request"].clone());
    let astray = sealed(Locks { group: GroupId(0), ..locks });
    for (bad, code) in [(forged, "bad_signature"), (both, "malformed"), (astray, "malformed")] {
        assert_eq!(api.try_call(2, "/v1/requests", Some(&bad)).unwrap().1["error"]["code"], code);
    }
}

#[test]
fn a_member_jumps_a_plain_gtc_order_only_if_it_is_marked_as_a_quote() {
    let api = Api::start_with(&["--allow-faults"]);
    let act = |trader: u64, action: Value, query: &str| {
        let signed = api.sign(trader, json!({ "owner": account(trader), "actions": [action] }));
        api.call(1, &format!("/v1/requests{query}"), Some(&signed))["answers"][0].take()
    };
    // The liar trades as trader 0. A bid that it has jumped is not filled.
    let race = |liar: usize, query: &str| {
        let data = api.dir.path().join(format!("net/peers/{liar}"));
        // A new liar copies each probe in a recent block. The ask has enough for those copies, but not
        // for one of the bid.
        let ask = act(1, order("sell", "0.019", "60000", json!({})), "");
        // A bid would also rest if the ask's price had yet to reach its group.
        let probe = || act(2, order("buy", "0.001", "60000", json!({ "tif": "post_only" })), "");
        assert!((0..200).any(|_| probe().to_string().contains("would_take")), "no ask is heard of");
        admin::inject(&data, Fault::Lie(Some(Lie::Jump))).unwrap();
        let bid = act(2, order("buy", "0.01", "60000", json!({})), query);
        admin::inject(&data, Fault::Lie(None)).unwrap();
        act(1, json!({ "type": "cancel", "order": ask["id"] }), "");
        bid["result"].clone()
    };
    let on_a_route = [4, 5, 6].repeat(2);
    let is_filled = |liar: &usize| race(*liar, "")["filled"] == "0.010";
    assert!(on_a_route.iter().all(is_filled), "an order was jumped");
    let quote_rests = |liar: &usize| race(*liar, "?quote=true")["status"] == "resting";
    assert!(on_a_route.iter().any(quote_rests), "the liar is harmless");
}

#[test]
fn a_cancel_runs_though_its_trader_cannot_confirm_the_members() {
    let api = Api::start();
    let offer = api.act(0, order("sell", "1", "60000", json!({})));
    (4..12).for_each(|peer| api.signal(peer, Signal::STOP));
    std::fs::copy(api.dir.path().join("net/genesis.json"), api.dir.path().join("new.json"))
        .unwrap();
    let newcomer = "--genesis new.json --key net/setup/alice.key --broker BTC/0";
    let line = format!("cancel {} {newcomer}", text(&offer["id"]));
    let said = String::from_utf8(api.command(&line.split(' ').collect::<Vec<_>>()).stderr).unwrap();
    assert!(said.contains("members unconfirmed") && said.contains("may have run"), "{said}");
    (4..12).for_each(|peer| api.signal(peer, Signal::CONT));
    assert_eq!(
        api.get(&format!("/v1/accounts/{}/orders?asset=BTC", account(0)))["orders"],
        json!([])
    );
}
