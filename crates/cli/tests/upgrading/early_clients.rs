//! This format's clients, with groups and brokers that have yet to upgrade (V7).

use super::rig::{Programs, Rig, everyone, members};
use crate::*;
use harbourline_client::{Client, Config, Error, Options, SubmitError, Trader};
use harbourline_types::{
    Action, Extra, GroupId, Limit, NamedOrder, Order, PeerId, Reason, Request, Side, TimeInForce,
};

const BTC: GroupId = GroupId(0);

#[tokio::test]
async fn what_a_format_cannot_decode_is_left_off_or_refused_and_holds_up_no_cancel() {
    let rig = Rig::start(Programs::from_the_last_format(), 17641);
    let genesis = harbourline_node::load_genesis(&rig.network.path("genesis.json")).unwrap();
    let limit = genesis.parse_limit("BTC/EUR", Side::Sell, "0.001", "70000").unwrap();
    let (genesis, place) =
        (std::sync::Arc::new(genesis), Action::Place(Order::new(limit, TimeInForce::PostOnly)));
    let key = harbourline_link::keyfile::load(&rig.network.path("maker")).unwrap();
    let maker = Trader::new(key.clone());
    let through = |broker| {
        let config = Config { brokers: vec![PeerId(broker)], ..Config::default() };
        Client::connect(genesis.clone(), config).unwrap().with_timeout(Duration::from_secs(10))
    };
    // Says whether the mark reached the ledger.
    let quotes_and_cancels = async |client: &Client| {
        let quote =
            client.act(&maker, place.clone(), Options { quote: true, ..Options::default() });
        let quote = quote.await.unwrap();
        client.cancel(&maker, quote.id).await.unwrap();
        let commit = client.commits(BTC, quote.at.height, 1).await.unwrap().remove(0);
        let mut requests = commit.records().iter().filter_map(|(_, record)| record.request());
        requests.any(|signed| signed.request.extras_of(0).is_quote())
    };
    let arms_for_all_assets = async |client: &Client| {
        let arming = Action::CancelAllAfter { after_ms: Some(3_600_000) };
        let options = Options { all_assets: true, ..Options::in_group(BTC) };
        let at = client.act(&maker, arming, options).await.unwrap().at;
        let commit = client.commits(BTC, at.height, 1).await.unwrap().remove(0);
        let mut requests = commit.records().iter().filter_map(|(_, record)| record.request());
        requests.any(|signed| signed.request.seen.is_for_all_assets())
    };
    let (own, other) = (through(0), through(8));
    assert!(arms_for_all_assets(&own).await);
    assert!(!quotes_and_cancels(&own).await);

    // Nobody here can sign this one again.
    let stamp = own.stamp(BTC).await.unwrap();
    let mut request = Request::new(key.public(), BTC, stamp.time + 10_000, Vec::new());
    request.push(1, place.clone(), [Extra::Quote]);
    (request.seen, request.stamp) = (own.seen(&request).await.unwrap(), Some(stamp));
    let signed = request.sign(genesis.id(), &key).into();
    let sent = own.send_signed_with(signed, Options::default()).await.unwrap().remove(0);
    assert!(matches!(sent.answer().await, Err(Error::Invalid(SubmitError::NotUpgraded))));

    // These share a request, and the second must still run.
    let by_name = Action::CancelNamed {
        order: NamedOrder::new("none".parse().unwrap(), Some(limit.market)).into(),
    };
    let resting = own.act(&maker, place.clone(), Options::default()).await.unwrap().id;
    let ends = [by_name.clone(), Action::Cancel { order: resting }];
    let sent = own.send(&maker, ends.map(|it| (it, Options::in_group(BTC))).into()).await.unwrap();
    let [too_new, plain] = <[_; 2]>::try_from(sent).ok().unwrap().map(|it| it.unwrap().answer());
    assert!(matches!(too_new.await, Err(Error::Invalid(SubmitError::NotUpgraded))));
    plain.await.unwrap();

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
    assert!(!quotes_and_cancels(&other).await, "its broker is of the format before");
    // An old broker offers no new locks. So this goes through one of the group's own members only if
    // the client happens to have asked a new one too. Either way it ends at once, and truly.
    match other.act(&maker, by_name.clone(), Options::in_group(BTC)).await {
        Err(Error::Refused { reason, .. }) => assert_eq!(reason, Reason::UnknownClientId),
        unsent => assert!(matches!(unsent, Err(Error::Invalid(SubmitError::NotUpgraded)))),
    }
    let deadline = Instant::now() + PATIENCE;
    while !matches!(
        own.act(&maker, by_name.clone(), Options::in_group(BTC)).await,
        Err(Error::Refused { reason: Reason::UnknownClientId, .. })
    ) {
        assert!(Instant::now() < deadline, "a running client never hears of the upgrade");
    }
    assert!(!quotes_and_cancels(&own).await, "other groups' brokers could not read it");
    assert!(arms_for_all_assets(&own).await);

    rig.stage(&everyone()[4..], 0);
    rig.await_ready(&rig.programs.new, [4; 4]);
    let deadline = Instant::now() + PATIENCE;
    while !quotes_and_cancels(&own).await {
        assert!(Instant::now() < deadline, "a running client never hears of the last upgrade");
    }
}

#[tokio::test]
async fn history_that_an_older_broker_cannot_read_is_had_from_its_group() {
    let rig = Rig::start(Programs::from_the_last_format(), 17642);
    upgrade_btc(&rig);
    let genesis = harbourline_node::load_genesis(&rig.network.path("genesis.json")).unwrap();
    let key = harbourline_link::keyfile::load(&rig.network.path("maker")).unwrap();
    let (account, maker) = (key.public(), Trader::new(key));
    let limit = genesis.parse_limit("BTC/EUR", Side::Sell, "0.001", "70000").unwrap();
    let genesis = std::sync::Arc::new(genesis);
    let [own, far] = [0..4, 8..12].map(|peers| {
        let config = Config { brokers: peers.map(PeerId).collect(), ..Config::default() };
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
            rig.status(name).filter(|it| it["versions"]["rules"] == 7 && it["ready"] == true)
        });
    }
}
