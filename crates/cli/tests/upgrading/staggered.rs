//! Half of the groups upgrade long before the others (V4).

use super::rig::{Programs, Rig, members, run};
use crate::*;
use harbourline_client::{Client, Config, Error, Trader};
use harbourline_node::admin::{Fault, Filter};
use harbourline_types::{Order, PeerId, Reason, Side, TimeInForce};

#[test]
fn groups_that_upgrade_early_end_their_fills_and_serve_their_traders() {
    let rig = Rig::start(Programs::from_the_last_format(), 17614);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    let genesis = harbourline_node::load_genesis(&rig.network.path("genesis.json")).unwrap();
    let limit = genesis.parse_limit("BTC/EUR", Side::Buy, "0.001", "60000").unwrap();
    let trader =
        Trader::new(harbourline_link::keyfile::load(&rig.network.path("sweeper")).unwrap());
    let client = Client::connect(genesis.into(), Config::default()).unwrap();
    let running_client_buys = || {
        let answer = runtime.block_on(client.place(&trader, Order::new(limit, TimeInForce::Fok)));
        assert_eq!(answer.unwrap().facts.trades.len(), 1);
    };
    running_client_buys();

    // EUR is cut off with a fill open, until its members hand over to the new program.
    let others = Vec::from_iter((0..16).filter(|peer| peer / 4 != 1).map(PeerId));
    let (gold, eur) = (Vec::from_iter((8..12).map(PeerId)), members("EUR"));
    rig.inject(&eur, Fault::Filter(Filter { mute_to: gold, ..Filter::default() }));
    std::thread::scope(|scope| {
        let order = "buy GOLD/EUR 1 20 --tif ioc --key buyer --broker EUR/0 --timeout 5s";
        scope.spawn(|| run(&rig.programs.old, rig.root(), order));
        eventually("a fill to open", || (rig.status("EUR-0")?["open_fills"] == 1).then_some(()));
        rig.inject(&eur, Fault::Filter(Filter { mute_to: others, ..Filter::default() }));
        rig.stage(&[eur.clone(), members("BTC")].concat(), 0);
    });
    for name in [eur, members("BTC")].concat() {
        eventually("the early groups to be ready, with no fill open", || {
            let status = rig.status(&name).filter(|it| it["versions"]["rules"] == 7)?;
            (status["ready"] == true && status["open_fills"] == 0).then_some(())
        });
    }

    // Two groups of four are no panel, so they open no fill, but serve all else.
    for broker in ["GOLD/0", "EUR/0"] {
        fs::remove_file(rig.network.path("genesis.roster.json")).unwrap();
        let bid = rig
            .network
            .json(&format!("buy BTC/EUR 0.001 100 --key buyer --broker {broker} --json"));
        rig.old(&format!("cancel {} --key buyer", bid["id"].as_str().unwrap()));
    }
    rig.network.fails("buy BTC/EUR 0.001 60000 --tif fok --key buyer --json", "group_unreachable");
    rig.stage(&members("WITNESS"), 0);
    eventually("the early groups to trade", || {
        let answer = runtime.block_on(client.place(&trader, Order::new(limit, TimeInForce::Fok)));
        let is_early =
            matches!(&answer, Err(Error::Refused { reason: Reason::GroupUnreachable, .. }));
        (!is_early).then(|| assert_eq!(answer.unwrap().facts.trades.len(), 1))
    });
    for broker in ["GOLD/0", "EUR/0"] {
        fs::remove_file(rig.network.path("genesis.roster.json")).unwrap();
        rig.newer(&format!("buy BTC/EUR 0.001 60000 --tif fok --key buyer --broker {broker}"));
    }
    let bid = rig.network.json("buy BTC/EUR 0.001 100 --key buyer --json");
    rig.old(&format!("cancel {} --key buyer", bid["id"].as_str().unwrap()));
    for order in ["buy GOLD/EUR 1 20", "sell GOLD/EUR 1 10"] {
        rig.network.fails(&format!("{order} --tif fok --key buyer --json"), "group_unreachable");
    }

    rig.stage(&members("GOLD"), 0);
    rig.await_ready(&rig.programs.new, [4; 4]);
    rig.newer("sell GOLD/EUR 1 10 --tif fok --key buyer --broker EUR/0");
    rig.newer("balances --key maker");
    rig.stop_and_audit(5);
}
