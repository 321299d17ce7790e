//! A command that is run again under its client id, where others' orders are private.

use crate::*;
use std::io::Write;

#[test]
fn a_take_that_used_up_its_offer_is_repeated_without_reading_the_makers_order() {
    let mut network = Network::found(17521);
    network.start_all();
    let offer = network.json("sell BTC/EUR 0.01 60000 --key seller --json")["id"].clone();
    let take = |size, name| {
        format!("take {} {size} --client-id {name} --key buyer --json", offer.as_str().unwrap())
    };
    network.ok(&take("0.01", "a"));
    network.assert_bought("0.01");
    let again = network.json(&take("0.01", "a"));
    assert_eq!([&again["status"], &again["repeat"]], [&json!("filled"), &json!(true)]);
    assert!(network.run(&take("0.02", "a")).unwrap_err().contains("client_id_used"));
    assert!(network.run(&take("0.01", "b")).unwrap_err().contains("is filled, cancelled"));
    // Asking about an id does not use it up.
    network.ok("buy BTC/EUR 0.01 100 --client-id b --key buyer");
}

#[test]
fn an_edit_of_a_reduced_order_is_repeated() {
    let mut network = Network::found(17523);
    network.start_all();
    let run = |command: &str| network.json(&format!("{command} --key seller --json"));
    let mut order = run("sell BTC/EUR 0.1 60000");
    // The second order is itself a replacement.
    for (size, price) in [("0.04", 61_000), ("0.02", 62_000)] {
        let id = order["id"].as_str().unwrap();
        run(&format!("reduce {id} {size}"));
        let edit = format!("edit {id} --price {price} --client-id {price}");
        order = run(&edit);
        let again = run(&edit);
        assert_eq!([&again["id"], &again["repeat"]], [&order["id"], &json!(true)]);
        let other = network.run(&format!("{edit} --size 0.1 --key seller --json"));
        assert!(other.unwrap_err().contains("client_id_used"));
    }
    // An edit that keeps the size is no repeat of one that changed it.
    let id = order["id"].as_str().unwrap();
    run(&format!("reduce {id} 0.01"));
    let edit = format!("edit {id} --price 63000 --client-id last");
    run(&format!("{edit} --size 0.5"));
    network.fails(&format!("{edit} --key seller --json"), "client_id_used");
}

#[test]
fn an_edit_that_a_reduction_overtakes_reads_the_size_again() {
    let mut network = Network::found(17525);
    network.start_all();
    let order = network.json("sell BTC/EUR 0.1 60000 --key seller --json");
    let (id, key) = (order["id"].as_str().unwrap(), network.path("slow"));
    // The command waits whenever it reads its key, as it does between reading the order and signing.
    let stall =
        || assert!(Command::new("mkfifo").arg("-m600").arg(&key).status().unwrap().success());
    stall();
    let edit = format!("edit {id} --price 61000 --client-id a --key slow --json");
    let edited = std::thread::scope(|scope| {
        let command = scope.spawn(|| network.json(&format!("{edit} --save edit.json")));
        for size in (2..=5).rev() {
            let path = key.clone();
            let open = std::thread::spawn(|| fs::File::create(path).unwrap());
            eventually("the command to read its key", || open.is_finished().then_some(()));
            network.ok(&format!("reduce {id} 0.0{size} --key seller"));
            fs::remove_file(&key).unwrap();
            match size {
                2 => fs::hard_link(network.path("seller"), &key).unwrap(),
                _ => stall(),
            }
            open.join().unwrap().write_all(&fs::read(network.path("seller")).unwrap()).unwrap();
        }
        command.join().unwrap()
    });
    assert_eq!(edited["resting"].as_str().unwrap().parse(), Ok(0.02));
    assert_eq!(network.json(&edit)["id"], edited["id"]);
    assert!(network.ok("verify edit.json").contains("61000"));
}

#[test]
fn a_command_that_saved_its_certificate_is_repeated() {
    let mut network = Network::found(17693);
    network.start_all();
    let payee = harbourline_link::keyfile::load(&network.path("buyer")).unwrap().public();
    let pay = |name| {
        format!("transfer BTC 0.01 {payee} --client-id {name} --save paid --key seller --json")
    };
    let (first, again) = (network.json(&pay("a")), network.json(&pay("a")));
    assert_eq!([&again["id"], &again["repeat"]], [&first["id"], &json!(true)]);
    network.fails(&pay("b"), "already exists");
    network.ok(&format!("key grant {payee} --daily-limit BTC=1 --key seller"));
    let teller = format!("--key buyer --account {}", network.accounts()[0]);
    assert_eq!(network.json(&pay("a").replace("--key seller", &teller))["id"], first["id"]);
    network.assert_bought("0.01");
}

#[test]
fn a_replacement_keeps_the_fee_and_is_repeated() {
    let mut network = Network::found(17695);
    network.start_all();
    let payee = harbourline_link::keyfile::load(&network.path("buyer")).unwrap().public();
    let run = |command: &str| network.json(&format!("{command} --key seller --json"));
    let old = run(&format!("sell BTC/EUR 0.1 61000 --fee-to {payee} --fee-ppm 10000"));
    let old = old["id"].as_str().unwrap();
    let replace = format!("sell BTC/EUR 0.01 60000 --replaces {old} --client-id a");
    assert_eq!(run(&replace)["id"], run(&replace)["id"]);
    network.ok("buy BTC/EUR 0.01 60000 --tif fok --key buyer");
    network.assert_bought("0.0101");
}

#[test]
fn an_order_is_repeated_though_its_markets_successor_cannot_state_it() {
    let mut network = Network::found(17755);
    network.start_all();
    let sell =
        |size, name| format!("sell BTC/EUR {size} 60000 --client-id {name} --key seller --json");
    let first = network.json(&sell("0.25", "a"));
    network.decide("market open BTC/EUR --size-step 0.1 --price-step 10", &["BTC", "EUR"]);
    assert_eq!(network.json(&sell("0.25", "a"))["id"], first["id"]);
    network.fails(&sell("0.26", "a"), "client_id_used");
    network.fails(&sell("0.25", "b"), "0.25");
}

#[test]
fn a_key_that_may_no_longer_read_is_told_neither_a_refusal_nor_lots_for_a_size() {
    let mut network = Network::found(17757);
    network.start_all();
    let [seller, buyer] = network.accounts();
    let (pay, key) = (
        format!("transfer BTC 0.01 {buyer} --client-id a"),
        format!("--key buyer --account {seller} --json"),
    );
    network.ok(&format!("key grant {buyer} --daily-limit BTC=1 --expires-in 10s --key seller"));
    network.ok(&format!("{pay} --key seller"));
    let offer = network.json("sell BTC/EUR 0.1 60000 --key seller --json");
    eventually("the grant to end", || network.run(&format!("balances --asset BTC {key}")).err());
    let told = network.json(&format!("cancel {} {key}", offer["id"].as_str().unwrap()));
    assert!(told["released"].is_null() && told["released_lots"].is_u64(), "{told}");
    network.fails(&format!("{pay} {key}"), r#""might_run":true"#);
}
