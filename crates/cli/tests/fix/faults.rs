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

#[test]
fn a_status_after_a_restart_has_the_fill_from_meanwhile_or_is_not_known() {
    let (mut network, sessions) = (Network::start(), "sessions.bot.key = 'net/setup/alice.key'");
    network.restart_gateway(sessions);
    let mut bot = Plain::log_on(&network);
    bot.send("D", &terms("a", SELL, "1", 60000));
    bot.until("150=0");
    let gateway = network.gateway.as_mut().unwrap();
    gateway.kill().unwrap();
    gateway.wait().unwrap();
    network.ask("buy BTC/EUR 0.4 60000 --tif fok", "bob");
    network.signal_btc("-STOP");
    network.restart_gateway(sessions);
    let mut bot = Plain::log_on(&network);
    let mut ask = || {
        bot.send("H", "11=a|55=BTC/EUR|54=2");
        std::iter::repeat_with(|| bot.next()).find(|it| it.has("150=I") || it.has("35=j")).unwrap()
    };
    let in_outage = ask();
    network.signal_btc("-CONT");
    assert!(in_outage.has("35=j|379=a|380=4"), "{in_outage:?}");
    let status = std::iter::repeat_with(ask).take(20).find(|it| it.has("150=I")).unwrap();
    assert!(status.has("39=1|14=0.400"), "{status:?}");
}

#[test]
fn a_reset_brings_the_fill_that_was_sent_and_not_read_and_none_that_was_read() {
    let (mut network, sessions) = (Network::start(), "sessions.bot.key = 'net/setup/alice.key'");
    network.restart_gateway(sessions);
    let mut bot = Plain::log_on(&network);
    bot.send("D", &terms("a", SELL, "1", 60000));
    bot.until("150=0");
    let question = bot.until("35=1");
    bot.send("0", &format!("112={}", question.get(112)));
    network.ask("buy BTC/EUR 0.4 60000 --tif fok", "bob");
    // The client dies with this, and so never books it.
    let sent = bot.until("150=F");
    network.restart_gateway(sessions);
    let again = Plain::log_on(&network).until("35=8");
    assert!(again.has(&format!("97=Y|150=F|17={}", sent.get(17))), "{again:?}");
}
