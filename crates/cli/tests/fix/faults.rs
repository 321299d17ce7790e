//! A gateway whose network or log fails it.

use crate::*;

#[test]
fn a_drop_copy_that_first_ran_during_an_outage_gets_the_trades_since_and_no_earlier_one() {
    let mut network = Network::start();
    let alices = harbourline_types::fixture::trader_key(0).public();
    let sessions = format!("sessions.copy.account = '{alices}'");
    network.ask("sell BTC/EUR 1 60000", "alice");
    network.ask("buy BTC/EUR 0.1 60000 --tif ioc", "bob");
    // Bob's answer comes a hop before BTC's group settles, which would date that trade after the outage.
    // A read waits for it.
    network.totals("alice");
    network.signal_btc("-STOP");
    // The gateway knows the group's time only as well as one read shows it.
    std::thread::sleep(Duration::from_secs(3));
    network.restart_gateway(&sessions);
    let gateway = network.gateway.as_mut().unwrap();
    gateway.kill().unwrap();
    gateway.wait().unwrap();
    network.signal_btc("-CONT");
    let trades =
        |network: &Network| network.ask("trades", "alice")["trades"].as_array().map_or(0, Vec::len);
    let started = Instant::now();
    // The groups may not have heard from each other yet.
    while trades(&network) < 2 {
        assert!(started.elapsed() < Duration::from_secs(60), "no second trade was made");
        network.ask("buy BTC/EUR 0.2 60000 --tif ioc", "bob");
    }
    network.restart_gateway(&sessions);
    assert_eq!(network.log_on("copy").until("35=AE").get(32), "0.200");
}

#[test]
fn a_log_that_is_stuck_or_closed_stops_no_session() {
    let mut network = Network::start();
    for is_closed in [false, true] {
        network.restart_gateway_with("sessions.bot.key = 'net/setup/bob.key'", Stdio::piped());
        drop(network.gateway.as_mut().unwrap().stderr.take_if(|_| is_closed));
        // Each gets a line, and a pipe holds 64 KiB.
        for _ in 0..2000 {
            assert_eq!(converse(&network, &[frame("0", "34=1", "")]), "");
        }
        let frames = [frame("A", "34=1", "98=0|108=30|141=Y"), frame("5", "34=2", "")];
        assert!(converse(&network, &frames).contains("|35=5|"));
    }
}
