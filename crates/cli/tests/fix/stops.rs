//! A gateway that ends while its clients have orders open.

use crate::*;
use std::process::ExitStatus;

/// Two sessions of alice's account. Only `bot` must leave no order behind.
const SESSIONS: &str = "sessions.bot = { key = 'net/setup/alice.key', cancel_on_disconnect = true }\n\
                        sessions.desk.key = 'net/setup/alice.key'";

/// Rests the offer `name` through `bot`.
fn quote(network: &Network, name: &str) -> Plain {
    let mut bot = Plain::log_on(network);
    bot.send("D", &terms(name, SELL, "1", 70000));
    bot.until(&format!("11={name}|150=0"));
    bot
}

fn signal_gateway(network: &Network, signal: &str) {
    let id = network.gateway.as_ref().unwrap().id().to_string();
    Command::new("kill").args([signal, &id]).status().unwrap();
}

pub fn stop(network: &mut Network, signal: &str) -> ExitStatus {
    signal_gateway(network, signal);
    network.gateway.as_mut().unwrap().wait().unwrap()
}

fn await_cancels(network: &Network) {
    let started = Instant::now();
    while is_open(network, 70000) {
        assert!(started.elapsed() < Duration::from_secs(60), "the offer is still open");
    }
}

fn is_open(network: &Network, price: u32) -> bool {
    network.ask("orders", "alice").to_string().contains(&format!("\"{price}\""))
}

#[test]
fn a_stop_or_a_kill_cancels_the_orders_that_must_not_outlast_their_client_and_no_others() {
    let mut network = Network::start();
    network.restart_gateway(SESSIONS);
    let mut desk = network.log_on("desk");
    desk.send(&order("stays", SELL, "1", 80000));
    desk.until("150=0");
    for signal in ["-TERM", "-INT"] {
        let mut bot = quote(&network, signal);
        assert!(is_open(&network, 70000));
        assert!(stop(&mut network, signal).success());
        bot.until("35=5|58=The gateway is stopping");
        assert!(!is_open(&network, 70000));
        network.restart_gateway(SESSIONS);
    }

    let _bot = quote(&network, "killed");
    stop(&mut network, "-KILL");
    await_cancels(&network);
    assert!(is_open(&network, 80000));
    network.restart_gateway(SESSIONS);
    Plain::log_on(&network).until("11=killed|150=4");
}

#[test]
fn a_stop_during_an_outage_ends_and_names_the_orders_that_it_leaves() {
    let mut network = Network::start();
    network.restart_gateway_with(SESSIONS, Stdio::piped());
    let _bot = quote(&network, "stranded");
    network.signal_btc("-STOP");
    let status = stop(&mut network, "-TERM");
    network.signal_btc("-CONT");
    let log = std::io::read_to_string(network.gateway.as_mut().unwrap().stderr.take().unwrap());
    assert!(log.unwrap().contains("bot has 1 left, such as stranded"));
    assert_eq!(status.code(), Some(1));
}

#[test]
fn a_gateway_that_freezes_loses_the_orders_that_it_had_kept_alive_and_no_others() {
    let mut network = Network::start();
    network.restart_gateway(SESSIONS);
    network.ask("sell BTC/EUR 1 80000", "alice");
    let mut bot = quote(&network, "frozen");
    // Longer than one setting of the switch lasts.
    std::thread::sleep(Duration::from_secs(9));
    assert!(is_open(&network, 70000));
    signal_gateway(&network, "-STOP");
    await_cancels(&network);
    assert!(is_open(&network, 80000));
    signal_gateway(&network, "-CONT");
    bot.until("11=frozen|150=4");
    bot.send("D", &terms("thawed", SELL, "1", 70000));
    bot.until("11=thawed|150=0");
}

#[test]
fn a_gateway_that_is_killed_in_a_long_outage_loses_its_orders_when_the_group_is_back() {
    let mut network = Network::start();
    network.restart_gateway(SESSIONS);
    let _bot = quote(&network, "stranded");
    network.signal_btc("-STOP");
    stop(&mut network, "-KILL");
    // No cancel that was signed at the kill can be admitted after this.
    std::thread::sleep(Duration::from_secs(16));
    network.signal_btc("-CONT");
    await_cancels(&network);
}

#[test]
fn a_start_places_none_of_the_orders_that_were_queued_at_a_stop_or_a_kill() {
    let mut network = Network::start();
    network.restart_gateway(SESSIONS);
    let before = network.totals("alice");
    for signal in ["-TERM", "-KILL"] {
        let mut bot = quote(&network, signal);
        (0..2000)
            .for_each(|n| bot.send("D", &terms(&format!("{signal}{n}"), SELL, "0.001", 70000)));
        bot.send("1", "112=taken");
        bot.until("35=0|112=taken");
        stop(&mut network, signal);
        await_cancels(&network);
        network.ask("buy BTC/EUR 1 70000", "bob");
        network.restart_gateway(SESSIONS);
        Plain::log_on(&network).until(&format!("11={signal}1999|151=0.000"));
        network.ask("cancel-all", "bob");
        assert_eq!(network.totals("alice"), before);
    }
}
