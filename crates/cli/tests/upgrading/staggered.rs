//! Half of the groups upgrade long before the others (V4).

use super::rig::{Programs, Rig, members, run};
use crate::*;
use harbourline_client::{Client, Config, Error, Trader};
use harbourline_link::blocking::Session;
use harbourline_node::admin::{Fault, Filter};
use harbourline_types::{
    BrokerMessage, ClientMessage, Locks, Order, PeerId, Reason, Side, TimeInForce, codec,
};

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
            let status = rig.status(&name).filter(|it| it["versions"]["rules"] == 8)?;
            (status["ready"] == true && status["open_fills"] == 0).then_some(())
        });
    }

    // The early groups trade with each other, and serve both formats' clients.
    for broker in ["GOLD/0", "EUR/0"] {
        fs::remove_file(rig.network.path("genesis.roster.json")).unwrap();
        let bid = rig
            .network
            .json(&format!("buy BTC/EUR 0.001 100 --key buyer --broker {broker} --json"));
        rig.old(&format!("cancel {} --key buyer", bid["id"].as_str().unwrap()));
    }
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

    rig.stage(&[members("GOLD"), members("WITNESS")].concat(), 0);
    rig.await_ready(&rig.programs.new, [4; 4]);
    rig.newer("sell GOLD/EUR 1 10 --tif fok --key buyer --broker EUR/0 --force");
    rig.newer("balances --key maker");
    rig.stop_and_audit(5);
}

#[test]
fn the_groups_that_have_upgraded_are_the_panel_of_those_that_have_not() {
    let rig = Rig::start(Programs::from_the_last_format(), 17626);
    let early = [members("BTC"), members("WITNESS")].concat();
    rig.stage(&early, 0);
    early.iter().for_each(|name| await_work(&rig, name));

    // GOLD hears nothing more, and EUR has a fill with it that only the panel can end.
    let open_fills = || rig.status("EUR-0").map(|status| status["open_fills"].clone());
    let gold = Vec::from_iter((8..12).map(PeerId));
    rig.inject(&members("EUR"), Fault::Filter(Filter { mute_to: gold, ..Filter::default() }));
    std::thread::scope(|scope| {
        let order = "buy GOLD/EUR 1 20 --tif ioc --key buyer --broker EUR/0 --timeout 5s";
        scope.spawn(|| run(&rig.programs.old, rig.root(), order));
        eventually("a fill to open", || open_fills().filter(|open| *open == 1));
        let others = (0..16).filter(|peer| peer / 4 != 2).map(PeerId).collect();
        rig.inject(
            &members("GOLD"),
            Fault::Filter(Filter { deaf_to: others, ..Filter::default() }),
        );
        let opened = Instant::now();
        eventually("the panel to end it", || open_fills().filter(|open| *open == 0));
        assert!(opened.elapsed() < Duration::from_secs(10));
    });
}

#[test]
fn a_broker_of_the_last_format_has_the_locks_that_an_upgraded_group_opens() {
    let mut rig = Rig::start(Programs::from_the_last_format(), 17748);
    let all_locks = |rig: &Rig, name: &str| {
        eventually("a broker to have all locks", || {
            locks_at(rig, name).filter(|all| all.len() == 4)
        })
    };
    let before = all_locks(&rig, "WITNESS-0");
    // A group may by chance deal the same locks again, but none that an absent member had proposed.
    // Each absent one is the witness's usual way to its group.
    for (asset, usual) in [("BTC", 0), ("EUR", 5), ("GOLD", 10)] {
        let is_usual = |name: &String| rig.status(name).unwrap()["peer"] == usual;
        let (absent, present): (Vec<_>, Vec<_>) = members(asset).into_iter().partition(is_usual);
        rig.kill(&absent);
        rig.stage(&present, 0);
        await_work(&rig, &present[0]);
        assert_eq!(all_locks(&rig, &present[0]), before);
    }
    rig.kill(&members("WITNESS"));
    members("WITNESS").iter().for_each(|name| rig.start_old(name));
    assert_eq!(all_locks(&rig, "WITNESS-0"), before);
    let payee = rig.old("key show --key buyer");
    for asset in ["BTC", "EUR", "GOLD"] {
        rig.old(&format!(
            "transfer {asset} 1 {} --key maker --broker WITNESS/0 --seal",
            payee.trim()
        ));
    }
}

fn await_work(rig: &Rig, name: &str) {
    eventually("a member to work in the new format", || {
        let status =
            rig.status(name).filter(|it| it["versions"]["rules"] == rig.programs.formats[1])?;
        (status["working"] == true).then_some(())
    });
}

/// Those that the member `name` would seal with.
fn locks_at(rig: &Rig, name: &str) -> Option<Vec<Locks>> {
    let genesis = harbourline_node::load_genesis(&rig.network.path("genesis.json")).unwrap();
    let mut session = Session::open(&rig.network.address(name), genesis.id(), PATIENCE).ok()?;
    session.send(&codec::encode(&[ClientMessage::Locks][..])).ok()?;
    loop {
        for message in codec::decode::<Vec<BrokerMessage>>(&session.receive().ok()?).ok()? {
            if let BrokerMessage::Locks(all) = message {
                return Some(all.into_iter().map(|signed| signed.locks).collect());
            }
        }
    }
}
