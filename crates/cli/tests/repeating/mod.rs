//! A command that is run again under its client id, where others' orders are private.

use crate::*;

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
