//! While a fill is in doubt, every read of its account names it.

use crate::calling::{Api, account, items, once, order};
use rustix::process::Signal;
use serde_json::{Value, json};

#[test]
fn pages_streams_trades_and_statements_name_a_fill_that_is_in_doubt() {
    let api = Api::start();
    let command = |line: &str| {
        let common = "--genesis net/genesis.json --key net/setup/bob.key --broker EUR/0 --json";
        let output = api.command(&line.split(' ').chain(common.split(' ')).collect::<Vec<_>>());
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        serde_json::from_slice::<Value>(&output.stdout).unwrap()
    };
    command("balances");
    let buy = order("buy", "1", "60000", json!({ "tif": "ioc" }));
    let buy = api.sign(1, json!({ "owner": account(1), "actions": [buy] }));
    let get = |path: &str| api.call(5, &format!("/v1/accounts/{}/{path}", account(1)), None);
    get("fills?asset=EUR");
    (0..4).chain(8..12).for_each(|peer| api.signal(peer, Signal::STOP));
    api.call(5, "/v1/requests?wait_ms=1000", Some(&buy));
    let balances = format!("/v1/balances?accounts={}&assets=EUR", account(1));
    let in_doubt = once(|| {
        let fills = api.call(5, &balances, None)["balances"][0]["in_doubt"].take();
        (!items(&fills).is_empty()).then_some(fills)
    });

    let mut socket = api.socket(5).unwrap();
    socket.send(&json!({
        "op": "subscribe", "id": "own", "channel": "account", "account": account(1), "asset": "EUR",
    }));
    for read in [
        get("fills?asset=EUR"),
        get("history?asset=EUR"),
        socket.next().unwrap(),
        command("trades --asset EUR"),
        command("statement own.csv --asset EUR"),
        command("verify own.csv --offline"),
    ] {
        assert_eq!(read["in_doubt"], in_doubt, "{read}");
    }
    (0..4).chain(8..12).for_each(|peer| api.signal(peer, Signal::CONT));
}

/// Null if the command prints nothing.
fn as_bob(api: &Api, line: &str) -> Value {
    let common = "--genesis net/genesis.json --key net/setup/bob.key --broker EUR/0 --json";
    let output = api.command(&line.split(' ').chain(common.split(' ')).collect::<Vec<_>>());
    serde_json::from_slice::<Value>(&output.stdout).unwrap_or_default()
}

#[test]
fn the_command_line_reduces_an_order_whose_claim_is_in_doubt() {
    let api = Api::start();
    let command = |line: &str| as_bob(&api, line);
    api.act(0, order("sell", "0.2", "60000", json!({})));
    command("buy BTC/EUR 0.1 60000 --tif ioc");
    let bid = order("buy", "1", "60000", json!({}));
    let bid = api.sign(1, json!({ "owner": account(1), "actions": [bid] }));
    (0..4).chain(8..12).for_each(|peer| api.signal(peer, Signal::STOP));
    let id = api.call(5, "/v1/requests?wait_ms=1000", Some(&bid))["answers"][0]["id"].take();
    let said = command(&format!("reduce {} 0.5", id.as_str().unwrap()));
    (0..4).chain(8..12).for_each(|peer| api.signal(peer, Signal::CONT));
    assert_eq!(said["might_run"], true, "{said}");
    // The reduction has waited for that fill, and leaves the order its new size (D11).
    once(|| {
        let open = command("orders --asset EUR");
        let left = json!([open[0]["id"], open[0]["size"], open[0]["filled"], open[1]]);
        (left == json!([id, "0.500", "0.100", null])).then_some(())
    });
}

#[test]
fn a_filled_order_has_its_fate_while_the_sellers_group_is_down() {
    let api = Api::start();
    api.act(0, order("sell", "0.2", "60000", json!({})));
    let buy = "buy BTC/EUR 0.1 60000 --tif ioc --client-id a";
    let id = as_bob(&api, buy)["id"].take();
    (0..4).for_each(|peer| api.signal(peer, Signal::STOP));
    let fate = as_bob(&api, &format!("fate {} --timeout 5s", id.as_str().unwrap()));
    let again = as_bob(&api, &format!("{buy} --timeout 5s"));
    (0..4).for_each(|peer| api.signal(peer, Signal::CONT));
    assert_eq!(
        json!([fate["fate"], again["id"], again["status"]]),
        json!(["done", id, "unreachable"])
    );
}

#[test]
fn no_replacement_is_signed_without_the_terms_of_an_order_that_is_still_on_its_way() {
    let api = Api::start();
    let bid = order("buy", "1", "50000", json!({ "tif": "post_only" }));
    let draft = json!({ "owner": account(1), "actions": [bid] });
    let id = api.call(5, "/v1/prepare", Some(&draft))["ids"][0].take();
    let replace = format!("buy BTC/EUR 1 51000 --replaces {} --timeout 3s", id.as_str().unwrap());
    let replace = format!("{replace} --genesis net/genesis.json --key net/setup/bob.key");
    let said = String::from_utf8(api.command(&Vec::from_iter(replace.split(' '))).stderr).unwrap();
    assert!(said.contains("has yet to be placed"), "{said}");
}

#[test]
fn a_retrys_id_reduces_and_cancels_the_first_try() {
    let api = Api::start();
    let bid = order("buy", "1", "50000", json!({ "client_id": "a" }));
    let first = api.act(1, bid.clone())["id"].take();
    let retry = api.act(1, bid)["duplicate"]["id"].take();
    assert_ne!(retry, first);
    let retry = retry.as_str().unwrap();
    for (command, status) in
        [(format!("reduce {retry} 0.5"), "reduced"), (format!("cancel {retry}"), "cancelled")]
    {
        let said = as_bob(&api, &command);
        assert_eq!(json!([said["status"], said["order"]]), json!([status, first]));
    }
}

#[test]
fn a_client_id_reduces_and_cancels_the_order_that_has_it() {
    let api = Api::start();
    let bid = |name| order("buy", "1", "50000", json!({ "client_id": name }));
    let first = api.act(1, bid("a"))["id"].take();
    let retry = api.act(1, bid("a"))["duplicate"]["id"].take();
    assert_ne!(retry, first);
    for (command, status) in [("reduce a 0.5", "reduced"), ("cancel a", "cancelled")] {
        let said = as_bob(&api, &format!("{command} --in BTC/EUR"));
        assert_eq!(json!([said["status"], said["order"]]), json!([status, first]));
    }

    let old = api.act(1, bid("b"))["id"].take();
    let edit = order("buy", "1", "50010", json!({ "replaces": old, "inherits": "b" }));
    let new = api.act(1, edit)["id"].take();
    let named = json!({ "order_client_id": "b", "market": "BTC/EUR" });
    for (kind, status) in [
        (json!({ "type": "reduce", "size": "0.5" }), "reduced"),
        (json!({ "type": "cancel" }), "cancelled"),
    ] {
        let action = named.as_object().into_iter().chain(kind.as_object()).flatten();
        let action = action.map(|(key, value)| (key.clone(), value.clone())).collect();
        let draft =
            json!({ "owner": account(1), "asset": "EUR", "actions": [Value::Object(action)] });
        let said = api.submit(1, &api.sign(1, draft))[0]["result"].take();
        assert_eq!(json!([said["status"], said["order"]]), json!([status, new]));
    }
}
