//! This format's clients, with groups and brokers that have yet to upgrade (V7).

use super::rig::{Programs, Rig, everyone, members};
use crate::*;
use harbourline_client::{Client, Config, Options, Trader};
use harbourline_types::{Action, GroupId, Limit, NamedOrder, Order, PeerId, Side, TimeInForce};

const BTC: GroupId = GroupId(0);

#[tokio::test]
async fn every_kind_of_request_runs_before_during_and_after_an_upgrade() {
    let rig = Rig::start(Programs::from_the_last_format(), 17641);
    let genesis = harbourline_node::load_genesis(&rig.network.path("genesis.json")).unwrap();
    let limit = genesis.parse_limit("BTC/EUR", Side::Sell, "0.001", "70000").unwrap();
    let (genesis, place) =
        (std::sync::Arc::new(genesis), Action::Place(Order::new(limit, TimeInForce::PostOnly)));
    let key = harbourline_link::keyfile::load(&rig.network.path("maker")).unwrap();
    let maker = Trader::new(key.clone());
    let through = |broker| {
        let config = Config { brokers: vec![PeerId(broker)], roam: true, ..Config::default() };
        Client::connect(genesis.clone(), config).unwrap().with_timeout(Duration::from_secs(10))
    };
    // Gives the request as the ledger has it.
    let run = async |client: &Client, action: Action, options: Options| {
        let answer = client.act(&maker, action, options).await.unwrap();
        let commit = client.commits(BTC, answer.at.height, 1).await.unwrap().remove(0);
        let mut requests = commit.records().iter().filter_map(|(_, record)| record.request());
        requests.find(|signed| signed.request.id_at(0) == answer.id).unwrap().request.clone()
    };
    let runs_every_kind = async |client: &Client, name: &str| {
        let client_id = name.parse().ok();
        let quote =
            run(client, place.clone(), Options { quote: true, client_id, ..Options::default() })
                .await;
        assert!(quote.extras_of(0).is_quote());
        let order = NamedOrder::new(name.parse().unwrap(), Some(limit.market)).into();
        client.act(&maker, Action::CancelNamed { order }, Options::in_group(BTC)).await.unwrap();
        assert_eq!(client.open_order(quote.id_at(0)).await.unwrap(), None);
        let arming = Action::CancelAllAfter { after_ms: Some(3_600_000) };
        let options = Options { all_assets: true, ..Options::in_group(BTC) };
        assert!(run(client, arming, options).await.extras_of(0).is_for_all_assets());
    };
    let (own, other) = (through(0), through(8));
    runs_every_kind(&own, "before").await;

    // A retry's id takes back the first try: any client's if it has arrived, and else its sender's.
    for (name, arrives) in [(1, true), (2, false)] {
        let named = Options { client_id: Some(name.into()), ..Options::default() };
        let first = own.act(&maker, place.clone(), named).await.unwrap().id;
        let admit_by = (!arrives).then_some(first.admit_by + 200_000);
        let sent = own.send(&maker, vec![(place.clone(), Options { admit_by, ..named })]).await;
        let sent = sent.unwrap().remove(0).unwrap();
        let retry = sent.id;
        if arrives {
            assert_eq!(sent.answer().await.unwrap().id, first);
        }
        (if arrives { &other } else { &own }).cancel(&maker, retry).await.unwrap();
        assert_eq!(own.open_order(first).await.unwrap(), None, "arrives: {arrives}");
    }

    // One of another size is no retry.
    let named = Options { client_id: Some(3.into()), ..Options::default() };
    let first = own.act(&maker, place.clone(), named).await.unwrap().id;
    let larger = Order::new(Limit { lots: 2 * limit.lots, ..limit }, TimeInForce::PostOnly);
    let held_up = Options { admit_by: Some(first.admit_by + 200_000), ..named };
    let sent = own.send(&maker, vec![(Action::Place(larger), held_up)]).await.unwrap();
    own.cancel(&maker, sent[0].as_ref().unwrap().id).await.unwrap();
    assert!(own.open_order(first).await.unwrap().is_some());

    upgrade_btc(&rig);
    runs_every_kind(&other, "old broker").await;
    runs_every_kind(&own, "new broker").await;
    rig.stage(&everyone()[4..], 0);
    rig.await_ready(&rig.programs.new, [4; 4]);
    runs_every_kind(&own, "after").await;
}

#[tokio::test]
async fn an_older_broker_serves_the_history_of_an_upgraded_group() {
    let rig = Rig::start(Programs::from_the_last_format(), 17642);
    upgrade_btc(&rig);
    let genesis = harbourline_node::load_genesis(&rig.network.path("genesis.json")).unwrap();
    let key = harbourline_link::keyfile::load(&rig.network.path("maker")).unwrap();
    let (account, maker) = (key.public(), Trader::new(key));
    let limit = genesis.parse_limit("BTC/EUR", Side::Sell, "0.001", "70000").unwrap();
    let genesis = std::sync::Arc::new(genesis);
    let [own, far] = [0..4, 8..12].map(|peers| {
        let config =
            Config { brokers: peers.map(PeerId).collect(), roam: true, ..Config::default() };
        Client::connect(genesis.clone(), config).unwrap().reading_as(&maker)
    });
    let mut watch = far.watch_account(BTC, account, None).await.unwrap();

    let (order, name) = (Order::new(limit, TimeInForce::PostOnly), "a".parse().ok());
    let named = Options { client_id: name, ..Options::default() };
    let old = own.act(&maker, Action::Place(order.clone()), named).await.unwrap().id;
    let edit = Action::Place(Order { replaces: Some(old), ..order });
    let id = own.act(&maker, edit, Options { inherits: name, ..Options::default() });
    let id = id.await.unwrap().id;
    for _ in ["placed", "edited"] {
        tokio::time::timeout(PATIENCE, watch.next()).await.unwrap().unwrap();
    }
    assert!(far.admission(id).await.unwrap().is_some());
    assert_eq!(far.history(BTC, account, None, 2).await.unwrap().commits.len(), 2);
    rig.newer("statement all.csv --key maker --broker GOLD/0");
    let statement = fs::read_to_string(rig.network.path("all.csv")).unwrap();
    assert!(statement.contains(&id.to_string()), "{statement}");
}

fn upgrade_btc(rig: &Rig) {
    let early = members("BTC");
    rig.stage(&early, 0);
    for name in &early {
        eventually("BTC to upgrade", || {
            rig.status(name).filter(|it| it["versions"]["rules"] == 8 && it["ready"] == true)
        });
    }
}
