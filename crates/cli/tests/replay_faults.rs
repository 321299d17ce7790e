//! Each kind of fault, applied to real processes under load, loses nothing.

mod replaying;

use std::ops::Range;

use replaying::Run;

/// Replays 4 s of load with the fault from 1 s to 3 s, and returns the run.
fn survive(fault: &str) -> Run {
    let run = Run::of(&format!("gen:edits=0,assets=3,traders=100,rate=200,seconds=4,{fault}"));
    assert!(run.count("/longest_pending_ms") <= 10_000);
    assert!(run.count("/tags/taker-recovering/filled") > 0);
    run
}

/// With one faulty member in each group, trading goes on.
fn trade_through(fault: &str) -> Run {
    let run = survive(fault);
    let during = |field: &str| run.count(&format!("/tags/taker-during/{field}"));
    assert!(during("filled") * 2 > during("sent"));
    run
}

/// How many peers end in another process than the one that they began in.
fn restarted(run: &Run) -> usize {
    let uptime = |peer| run.count(&format!("/hosts/0/peers/{peer}/status/uptime_ms"));
    let uptimes: Vec<u64> = (0..12).map(uptime).collect();
    let longest = uptimes.iter().max().unwrap();
    uptimes.iter().filter(|&uptime| longest - uptime > 2000).count()
}

#[test]
fn pause() {
    trade_through("fault=pause");
}

#[test]
fn kill() {
    assert_eq!(restarted(&trade_through("fault=kill")), 3);
}

#[test]
fn wipe() {
    assert_eq!(restarted(&trade_through("fault=wipe")), 3);
}

#[test]
fn rollback() {
    assert_eq!(restarted(&trade_through("fault=rollback,resting=1200,warmup-rate=200")), 3);
}

#[test]
fn partition_of_one_member_of_each_group() {
    trade_through("fault=partition");
}

#[test]
fn partition_of_a_whole_group_and_of_half_of_one() {
    for victims in ["group", "half-group"] {
        let run = survive(&format!("fault=partition,victims={victims}"));
        let slowest = run.json("report")["tags"]["quote-during"]["max_ms"].as_f64().unwrap();
        assert!(slowest > 1000.0, "the partition held up nothing");
    }
}

fn lies(which: Range<usize>) {
    let lies = ["equivocate", "censor", "delay", "forge", "replay", "stale-book", "flood", "bloat"];
    for how in &lies[which] {
        trade_through(&format!("fault=lie,how={how}"));
    }
}

#[test]
fn lies_that_hold_back_or_split() {
    lies(0..3);
}

#[test]
fn lies_that_invent_or_repeat() {
    lies(3..8);
}

/// One market for each race, in which trader 10 bids for one lot and trader 9 then sells to it.
/// Trader 9's broker reaches the paying group by seat 2. The liar trades as trader 0.
fn races_against(lies: &[&str]) -> (String, u64) {
    use serde_json::json;
    let mut lines = vec![json!({ "op": "network", "name": "jumps", "traders": 11 })];
    let assets = ["A", "B", "C"];
    lines.extend(assets.map(|symbol| json!({ "op": "asset", "symbol": symbol, "decimals": 0 })));
    let liars: Vec<_> = lies.iter().flat_map(|how| [(how, 2), (how, 1)]).collect();
    let races = 2 * liars.len();
    lines.extend((0..races).map(|n| {
        json!({ "op": "market", "name": format!("M{n}"), "base": "A", "quote": "B", "lot": 1, "tick": 1 })
    }));
    let fund = |asset| json!({ "op": "fund", "asset": asset, "from": 0, "to": 10, "amount": 1000 });
    lines.extend(assets.map(fund));
    let offer = |at: usize, id: usize, (trader, side, tif, tag): (u64, &str, &str, &str)| {
        json!({ "at_us": at * 1000, "op": "offer", "id": id, "trader": trader, "side": side, "tif": tif,
            "market": format!("M{}", id % races), "price": 1, "size": 1, "tag": tag })
    };
    lines.extend((0..races).map(|n| offer(0, n, (10, "buy", "gtc", "warmup"))));
    for (turn, (how, seat)) in liars.into_iter().enumerate() {
        let at = 3_000 + 700 * turn;
        lines.push(json!({ "at_us": at * 1000, "op": "fault", "kind": "lie", "how": how,
            "peers": [["A", seat]], "for_ms": 600 }));
        let victim = (9, "sell", "ioc", "victim");
        lines.extend((0..2).map(|n| offer(at + 100 + 200 * n, races + 2 * turn + n, victim)));
    }
    (lines.iter().map(|line| format!("{line}\n")).collect(), races as u64)
}

#[test]
fn a_member_that_trades_takes_no_fill_from_another_trader() {
    let jumps = ["jump", "jump-late", "jump-padding", "jump-baiting", "jump-burying"];
    let spoilers = ["drop-seals", "false-parts", "no-parts", "bad-seals"];
    let pryers = ["jump-voiding", "jump-twice"];
    let (trace, races) = races_against(&[&jumps[..], &spoilers, &pryers].concat());
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, trace).unwrap();
    let run = Run::of(file.path().to_str().unwrap());
    assert_eq!((run.count("/tags/victim/filled"), run.count("/fills")), (races, races));
}
