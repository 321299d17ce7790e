//! Real peers end with the right balances, to the atom.

mod replaying;

use harbourline_types::{FENCED, Genesis, MarketId};
use replaying::{EXAMPLE, Run, assert_succeeded, harbourline};
use serde_json::json;

#[test]
fn the_example_gives_its_stated_balances_and_a_history_that_passes_the_audit() {
    let run = Run::of(EXAMPLE);
    let stated =
        json!({"0": {"BTC": 99600000, "EUR": 24000}, "1": {"BTC": 400000, "EUR": 9976000}});
    assert_eq!(run.json("balances"), stated);
    let counts =
        ["/peers", "/machines", "/actions", "/fills", "/ops/offer/filled", "/ops/cancel/sent"];
    assert_eq!(counts.map(|pointer| run.count(pointer)), [8, 1, 3, 1, 1, 1]);
    assert_succeeded(&harbourline().arg("audit").arg(run.path("dir")).output().unwrap());
}

#[test]
fn as_founded_and_with_client_ids_the_example_gives_the_same_balances() {
    let run = Run::new();
    let replay = run.start(EXAMPLE, &["--as-founded", "--client-ids"]);
    assert_succeeded(&replay.wait_with_output().unwrap());
    run.assert_clean();
    assert_eq!(run.json("balances")["1"], json!({"BTC": 400000, "EUR": 9976000}));
    assert_eq!(run.count("/ops/cancel/refused"), 0);
    let genesis = std::fs::read_to_string(run.path("dir/genesis.json")).unwrap();
    let genesis = Genesis::from_json(&genesis).unwrap();
    assert!(genesis.guards_accounts());
    assert_eq!(genesis.cancel_delay(MarketId(0)), FENCED);
}

#[test]
fn spaced_random_traces_give_the_instant_exchanges_balances() {
    let compare = |(seed, assets): (&str, &str)| {
        let reference = Run::new();
        let trace = reference.path("trace");
        let mut generate = harbourline();
        generate.args(["trace", "--spaced=50", "--gap-ms=500", "--seed", seed, "--assets", assets]);
        generate.arg("--out").arg(&trace).arg("--balances").arg(reference.path("balances"));
        assert_succeeded(&generate.output().unwrap());
        let run = Run::of(trace.to_str().unwrap());
        assert_eq!(run.json("balances"), reference.json("balances"), "seed {seed}");
        assert!(run.count("/fills") > 0);
    };
    std::thread::scope(|scope| {
        for case in [("1", "2"), ("2", "3"), ("3", "3")] {
            scope.spawn(move || compare(case));
        }
    });
}
