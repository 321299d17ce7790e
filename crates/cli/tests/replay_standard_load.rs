//! The standard load on real peers: edits, private accounts, client ids and a sealer for each trader.

mod replaying;

use std::fs;

use harbourline_testbed::ports;
use harbourline_trace::{Exchange, Reader};
use replaying::{EXAMPLE, Run, assert_succeeded};
use serde_json::{Value, json};

const FLAGS: [&str; 3] = ["--as-founded", "--client-ids", "--own-sealers"];
const TRACE: &str =
    "gen:assets=3,traders=2000,rate=300,seconds=4,crossing-edits=0.2,stale-claims=1";

fn replay(run: &Run, trace: &str, more: &[&str]) {
    assert_succeeded(&run.start(trace, &[&FLAGS, more].concat()).wait_with_output().unwrap());
    run.assert_clean();
}

/// Timing decides which edits find their offers filled, so only most need be placed.
fn assert_served(run: &Run) {
    let [sent, refused] =
        ["sent", "refused"].map(|field| run.count(&format!("/tags/edit/{field}")));
    assert!(sent > 40 && refused < sent / 2, "{:#}", run.json("report")["tags"]);
    assert!(run.count("/tags/edit-taker/filled") > 0 && run.count("/tags/taker/filled") > 0);
    let hosts = 0..run.count("/machines");
    assert!(hosts.map(|host| run.count(&format!("/hosts/{host}/own_sealers"))).sum::<u64>() > 500);
}

#[test]
fn it_runs_between_sites() {
    let run = Run::new();
    replay(&run, TRACE, &["--sites", "3", "--site-delay-ms", "20"]);
    assert_served(&run);
}

#[test]
fn it_runs_on_two_hosts() {
    let reserved = ports::reserve([127, 0, 0, 1].into(), 1, 1).unwrap();
    let port = format!("--meeting-port={}", reserved[0].number);
    let flags = |index| ["--hosts=127.0.0.1,127.0.0.6", &port, "--host-index", index];
    let [first, second] = [(); 2].map(|()| Run::new());
    let other = second.start(TRACE, &[&FLAGS[..], &flags("1")].concat());
    replay(&first, TRACE, &flags("0"));
    assert_succeeded(&other.wait_with_output().unwrap());
    assert_served(&first);
}

#[test]
fn spaced_edits_give_the_instant_exchanges_balances() {
    let offer = |trader, side, size: u64, price: u64, replaces: Option<u64>| {
        json!({"op": "offer", "market": "BTC/EUR", "trader": trader, "side": side, "size": size,
            "price": price, "replaces": replaces})
    };
    let sell = |size, price, replaces| offer(0, "sell", size, price, replaces);
    let buy = |size, price| offer(1, "buy", size, price, None);
    let timed = |(id, mut line): (u64, Value)| {
        (line["id"], line["at_us"]) = (id.into(), (id * 500_000).into());
        line.to_string()
    };
    let actions = [
        sell(10, 6000, None),
        buy(4, 6000),
        sell(12, 6100, Some(1)),
        // Refused, as it is already filled, has nothing to replace, or lacks funds.
        sell(4, 6000, Some(3)),
        sell(20, 6000, Some(1)),
        sell(1005, 6000, Some(3)),
        buy(3, 5900),
        sell(9, 5900, Some(3)),
        buy(50, 7000),
    ];
    let example = fs::read_to_string(EXAMPLE).unwrap();
    let setup = example.lines().filter(|line| !line.contains("at_us")).map(String::from);
    let trace = Vec::from_iter(setup.chain((1..).zip(actions).map(timed))).join("\n");
    let lines = Reader::new(trace.as_bytes()).unwrap();
    let mut instant = Exchange::new(lines.setup().clone());
    assert_eq!(lines.map(|line| instant.apply(&line.unwrap())).sum::<u64>(), 3);

    let run = Run::new();
    fs::write(run.path("trace"), &trace).unwrap();
    replay(&run, run.path("trace").to_str().unwrap(), &[]);
    assert_eq!(run.json("balances"), json!(instant.balances()));
    let refusals = json!({"already_filled": 1, "nothing_to_replace": 1, "insufficient_funds": 1});
    assert_eq!(run.json("report")["ops"]["offer"]["refusals"], refusals);
    assert_eq!(run.count("/hosts/0/own_sealers"), 2);
}
