//! A symbol that has passed to a successor, of which the gateway has yet to hear.

use crate::*;

const SESSIONS: &str = "sessions.bot.key = 'net/setup/alice.key'";

/// Gives BTC/EUR a successor, and waits until both of its groups take orders there.
fn relist(network: &Network, step: u32) {
    for member in 0..8 {
        let terms = format!("--size-step 0.001 --price-step {step}");
        let line = format!("market open BTC/EUR {terms} --config net/setup/{member}.toml");
        harbourline(&network.dir, &line).output().unwrap();
    }
    let started = Instant::now();
    for order in [format!("buy BTC/EUR 1 {step}"), format!("sell BTC/EUR 1 {}", 30_001 * step)] {
        let line = format!("{order} --genesis net/genesis.json --key net/setup/carol.key");
        while !harbourline(&network.dir, &line).output().unwrap().status.success() {
            assert!(started.elapsed() < Duration::from_secs(60), "the successor did not open");
        }
    }
}

fn restart(network: &mut Network) -> Plain {
    assert!(stops::stop(network, "-TERM").success());
    network.restart_gateway(SESSIONS);
    Plain::log_on(network)
}

#[track_caller]
fn expect(bot: &mut Plain, name: &str, fields: &str) {
    let reports = std::iter::repeat_with(|| bot.until(&format!("11={name}")));
    let pending = ["150=A", "150=6", "150=E"];
    let report = { reports }.find(|it| !pending.iter().any(|kind| it.has(kind))).unwrap();
    assert!(report.has(fields), "{report:?}");
}

#[test]
fn each_request_finds_the_successor_of_its_market_at_the_first_try() {
    let mut network = Network::start();
    network.restart_gateway(SESSIONS);
    let mut bot = Plain::log_on(&network);
    bot.send("D", &terms("founding", SELL, "1", 70000));
    expect(&mut bot, "founding", "150=0");
    relist(&network, 20);
    bot.until("11=founding|150=4");
    bot.send("D", &terms("a", SELL, "1", 70000));
    expect(&mut bot, "a", "150=0|44=70000|38=1.000");

    let requests = [
        ("D", "off", terms("off", SELL, "1", 70010), "150=8"),
        ("D", "b", terms("b", SELL, "1", 70020), "150=0|44=70020"),
        ("G", "c", format!("41=b|{}", terms("c", SELL, "1", 70040)), "150=5|44=70040"),
        ("F", "d", format!("41=c|11=d|55=BTC/EUR|54={SELL}|{WHEN}"), "150=4"),
        ("q", "all", format!("11=all|530=1|55=BTC/EUR|{WHEN}"), "35=r|531=1|533=1"),
    ];
    for (kind, name, body, answer) in requests {
        drop(bot);
        bot = restart(&mut network);
        bot.send(kind, &body);
        expect(&mut bot, name, answer);
    }
}
