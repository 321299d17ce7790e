//! The FIX gateway on a founded network, whose accounts are private.

#[allow(dead_code)]
#[path = "../fix/quickfix.rs"]
pub mod quickfix;

use super::*;
use quickfix::QuickFix;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

#[test]
fn fix_sessions_read_a_private_account_with_their_keys() {
    let mut network = Network::found(17491);
    network.start_all();
    let [bot, risk, _] = ["bot", "risk", "stranger"].map(|name| {
        network.json(&format!("key new --key {name} --json"))["account"]
            .as_str()
            .unwrap()
            .to_owned()
    });
    network.ok(&format!("key grant {bot} --key seller"));
    network.ok(&format!("key grant {risk} --view-only --key seller"));
    let seller = harbourline_link::keyfile::load(&network.path("seller")).unwrap().public();
    let config = format!(
        "genesis = 'genesis.json'\ndata_dir = 'fix'\nlisten = '127.0.0.1:0'\n\
         sessions.bot = {{ key = 'bot', account = '{seller}', password = 'open' }}\n\
         sessions.stranger = {{ key = 'stranger', account = '{seller}', password = 'open' }}\n\
         sessions.risk = {{ viewing_key = 'risk', account = '{seller}', password = 'open' }}"
    );
    fs::write(network.path("fix.toml"), config).unwrap();
    let mut command = Command::new(BINARY);
    command.args(["fix", "--config", "fix.toml"]).current_dir(&network.root).stdout(Stdio::piped());
    let mut gateway = command.spawn().unwrap();
    let output = BufReader::new(gateway.stdout.take().unwrap());
    network.running.push(("fix".into(), gateway));
    let line = output.lines().next().unwrap().unwrap();
    let log_on =
        |name| QuickFix::log_on(network.root.path(), line.rsplit(' ').next().unwrap(), name);
    let [mut risk, mut bot, mut stranger] = ["risk", "bot", "stranger"].map(log_on);

    let sell = "35=D|11=a|55=BTC/EUR|54=2|60=20270101-00:00:00|38=0.01|40=2|44=60000";
    stranger.send(sell);
    assert!(stranger.until("150=8").get(58).ends_with("has granted for BTC"));
    bot.send(sell);
    bot.until("150=0");
    stranger.send("35=q|11=all|530=7|60=20270101-00:00:00");
    stranger.until("35=r|531=0");
    network.ok("buy BTC/EUR 0.01 60000 --tif fok --key buyer");
    let (report, copy) = (bot.until("150=F|39=2"), risk.until("35=AE|11=a"));
    assert_eq!([17, 60].map(|tag| report.get(tag)), [17, 60].map(|tag| copy.get(tag)));

    // In a fill with another maker, the session is shown only its share, with the taker's trade ids.
    let rival = network.json("key new --key rival --json")["account"].as_str().unwrap().to_owned();
    network.ok(&format!("transfer BTC 0.1 {rival} --key seller"));
    network.ok("sell BTC/EUR 0.02 59990 --key rival");
    for name in ["b", "c"] {
        bot.send(&sell.replace("11=a", &format!("11={name}")));
        bot.until(&format!("150=0|11={name}"));
    }
    network.ok("buy BTC/EUR 0.035 60000 --tif fok --key buyer");
    let bought = network.json("trades --key buyer --json");
    let ids = Vec::from_iter(bought["trades"].as_array().unwrap().iter().map(|it| &it["id"]));
    for (id, name, fields) in [(ids[2], "b", "32=0.010|39=2"), (ids[3], "c", "32=0.005|39=1")] {
        assert_eq!(id, bot.until(&format!("150=F|11={name}|{fields}")).get(17));
        assert_eq!(id, risk.until(&format!("35=AE|11={name}")).get(17));
    }
    bot.send("35=F|41=c|11=d|55=BTC/EUR|54=2|60=20270101-00:00:00");
    bot.until("150=4|11=d|14=0.005");
}
