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

fn stop(network: &mut Network, signal: &str) -> ExitStatus {
    let gateway = network.gateway.as_mut().unwrap();
    Command::new("kill").args([signal, &gateway.id().to_string()]).status().unwrap();
    gateway.wait().unwrap()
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
    let started = Instant::now();
    while is_open(&network, 70000) {
        assert!(started.elapsed() < Duration::from_secs(60), "the offer is still open");
    }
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
