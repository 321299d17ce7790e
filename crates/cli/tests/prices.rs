//! What the command line checks before it signs an order, on a real local network.

mod calling;

use calling::Api;
use rustix::process::Signal;
use serde_json::{Value, json};

/// What the command printed, and its error.
fn run(api: &Api, who: &str, line: &str) -> (Value, String) {
    let line = format!("{line} --genesis net/genesis.json --key net/setup/{who}.key --json");
    let output = api.command(&Vec::from_iter(line.split(' ')));
    let printed = serde_json::from_slice(&output.stdout).unwrap_or_default();
    (printed, String::from_utf8(output.stderr).unwrap())
}

#[track_caller]
fn ran(api: &Api, who: &str, line: &str) -> Value {
    let (printed, error) = run(api, who, line);
    assert!(!error.contains("error"), "{line}: {error}");
    printed
}

#[test]
fn a_price_that_cannot_be_checked_is_sent_only_by_force() {
    let api = Api::start();
    let bid = ran(&api, "bob", "buy BTC/EUR 0.1 59000");
    let edit = format!("edit {} --price 600000", bid["id"].as_str().unwrap());
    (0..2).for_each(|peer| api.signal(peer, Signal::STOP));
    for line in ["buy BTC/EUR 0.1 600000", "buy BTC/EUR 0.1 600000 --tif post-only", &edit] {
        let (printed, error) = run(&api, "bob", line);
        assert!(error.contains("could not be read") && error.contains("--force"), "{error}");
        assert_eq!(
            [&printed["status"], &printed["might_run"]],
            [&json!("not_sent"), &json!(false)]
        );
    }
    assert_eq!(ran(&api, "bob", "balances --asset EUR")[0]["escrowed"], "5900.00");
    assert_eq!(ran(&api, "bob", "buy BTC/EUR 0.1 58000 --force")["status"], "resting");
}

#[test]
fn a_slipped_digit_is_refused_though_nothing_faces_it() {
    let api = Api::start();
    let ask = ran(&api, "alice", "sell BTC/EUR 0.2 60000");
    let refuses = |line: &str, why: &str| {
        let (_, error) = run(&api, "alice", line);
        assert!(error.contains(why), "{line}: {error}");
    };
    refuses("sell BTC/EUR 0.1 600", "600 is 99.0% below the best ask, 60000");
    ran(&api, "bob", "buy BTC/EUR 0.1 60000");
    let edit = format!("edit {} --price 600", ask["id"].as_str().unwrap());
    for line in ["sell BTC/EUR 0.1 600", "sell BTC/EUR 0.1 600 --tif post-only", &edit] {
        refuses(line, "600 is 99.0% below the last price, 60000");
    }
}

#[test]
fn a_sale_with_a_fee_can_empty_an_account_and_be_repeated() {
    let api = Api::start();
    let key = api.command(&["key", "show", "--key", "net/setup/carol.key"]).stdout;
    let payee = String::from_utf8(key).unwrap();
    ran(&api, "carol", "buy BTC/EUR 1 60000");
    for (who, price) in [("alice", "60000"), ("bob", "--slippage 1%")] {
        ran(&api, who, &format!("transfer BTC 99.998999 {}", payee.trim()));
        let fee = format!("--fee-to {} --fee-ppm 2000", payee.trim());
        let sale = format!("sell BTC/EUR 0.001 {price} {fee} --client-id last");
        let first = ran(&api, who, &sale);
        assert_eq!(first["status"], "filled");
        calling::once(|| {
            let held = ran(&api, who, "balances --asset BTC");
            (held[0]["free"] == "0.00000000" && held[0]["escrowed"] == "0.00000000").then_some(())
        });
        assert_eq!(ran(&api, who, &sale)["id"], first["id"]);
    }
}

#[test]
fn a_last_sale_is_told_the_fee_that_it_paid() {
    let api = Api::start();
    let key = api.command(&["key", "show", "--key", "net/setup/carol.key"]).stdout;
    let payee = String::from_utf8(key).unwrap();
    let fee = format!("--fee-to {} --fee-ppm 2000", payee.trim());
    ran(&api, "carol", "buy BTC/EUR 1 60000");
    // The whole fee is 0.00000200. Bob's sale trades as an edit.
    for (who, price, left, paid) in
        [("alice", 60000, "99.998999", "0.00000100"), ("bob", 60100, "99.999", "0.00000000")]
    {
        ran(&api, who, &format!("transfer BTC {left} {}", payee.trim()));
        let mut sale = ran(&api, who, &format!("sell BTC/EUR 0.001 {price} {fee}"));
        if sale["status"] == "resting" {
            sale = ran(&api, who, &format!("edit {} --price 60000", sale["id"].as_str().unwrap()));
        }
        assert_eq!(sale["trades"][0]["fee"], paid, "{sale}");
        ran(&api, who, &format!("prove limit {} --save {who}.json", sale["id"].as_str().unwrap()));
        let proved = ran(&api, who, &format!("verify {who}.json"));
        let [trade] = &proved["trades"].as_array().unwrap()[..] else { panic!("{proved}") };
        assert_eq!(trade.get("fee").unwrap_or(&json!("0.00000000")), paid, "{proved}");
    }
}

#[test]
fn a_repeated_edit_gets_its_first_answer_though_the_market_has_moved() {
    let api = Api::start();
    let ask = ran(&api, "alice", "sell BTC/EUR 0.1 61000");
    let edit = format!("edit {} --price 60500 --client-id edit-1", ask["id"].as_str().unwrap());
    let first = ran(&api, "alice", &edit);
    ran(&api, "bob", "buy BTC/EUR 0.1 60500");
    ran(&api, "bob", "buy BTC/EUR 0.1 64000 --force");
    let again = ran(&api, "alice", &edit);
    assert_eq!([&again["id"], &again["repeat"]], [&first["id"], &json!(true)]);
}

#[test]
fn an_order_whose_own_group_is_stalled_gets_no_further_than_that() {
    let api = Api::start();
    (4..6).for_each(|peer| api.signal(peer, Signal::STOP));
    let (printed, error) = run(&api, "bob", "buy BTC/EUR 0.1 60000");
    assert!(error.contains("EUR group") && !error.contains("--force"), "{error}");
    assert_eq!(printed["status"], "not_sent");
}
