//! The Rust client's retries, switches and granted keys, on real peers.

use crate::calling::Api;
use harbourline_client::{Client, Options, Trader};
use harbourline_types::{fixture::trader_key, *};

const BTC: GroupId = GroupId(0);
const EUR: GroupId = GroupId(1);

fn with_client(test: impl AsyncFnOnce(Client)) {
    let api = Api::start();
    let connect = || Client::connect(api.genesis.clone(), Default::default()).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async { test(connect()).await });
}

fn limit(client: &Client, side: Side, price: &str) -> Limit {
    client.genesis().parse_limit("BTC/EUR", side, "0.1", price).unwrap()
}

#[test]
fn a_cancel_of_a_retry_that_its_group_never_had_ends_the_first_try_and_no_other_order() {
    with_client(async |client| {
        let trader = Trader::new(trader_key(1));
        let bid =
            |price| Action::Place(Order::new(limit(&client, Side::Buy, price), TimeInForce::Gtc));
        let named = Options { client_id: Some(7.into()), ..Options::default() };
        let first = client.act(&trader, bid("100"), named).await.unwrap().id;
        // It is not admitted for a minute and a half (O1).
        let held_up = Options { admit_by: Some(first.admit_by + 200_000), ..named };
        for (price, stays) in [("110", true), ("100", false)] {
            let sent = client.send(&trader, vec![(bid(price), held_up)]).await.unwrap();
            client.cancel(&trader, sent[0].as_ref().unwrap().id).await.unwrap();
            assert_eq!(client.open_order(first).await.unwrap().is_some(), stays);
        }
    });
}

#[test]
fn the_id_of_a_lost_order_of_another_size_under_a_used_client_id_leads_to_no_other() {
    with_client(async |client| {
        let (trader, limit) = (Trader::new(trader_key(1)), limit(&client, Side::Buy, "100"));
        let bid = |lots| Action::Place(Order::new(Limit { lots, ..limit }, TimeInForce::Gtc));
        let named = Options { client_id: Some(7.into()), ..Options::default() };
        let first = client.act(&trader, bid(2 * limit.lots), named).await.unwrap().id;
        let held_up = Options { admit_by: Some(first.admit_by + 200_000), ..named };
        for lots in [limit.lots, 3 * limit.lots] {
            let sent = client.send(&trader, vec![(bid(lots), held_up)]).await.unwrap();
            client.cancel(&trader, sent[0].as_ref().unwrap().id).await.unwrap();
            assert!(client.open_order(first).await.unwrap().is_some());
        }
    });
}

#[test]
fn the_id_of_an_order_that_was_told_its_client_id_is_used_leads_to_no_other() {
    with_client(async |client| {
        let (trader, limit) = (Trader::new(trader_key(1)), limit(&client, Side::Buy, "100"));
        let bid = |lots| Action::Place(Order::new(Limit { lots, ..limit }, TimeInForce::Gtc));
        let named = Options { client_id: Some(7.into()), ..Options::default() };
        let first = client.act(&trader, bid(limit.lots), named).await.unwrap().id;
        let other = client.send(&trader, vec![(bid(2 * limit.lots), named)]).await;
        let other = other.unwrap().remove(0).unwrap();
        let id = other.id;
        other.answer().await.unwrap_err();
        client.cancel(&trader, id).await.unwrap();
        assert!(client.open_order(first).await.unwrap().is_some());
    });
}

#[test]
fn a_statement_calls_an_edit_by_the_client_id_that_it_inherits() {
    with_client(async |client| {
        let trader = Trader::new(trader_key(1));
        let bid = |price| Order::new(limit(&client, Side::Buy, price), TimeInForce::Gtc);
        let named = |id: &str| Options { client_id: id.parse().ok(), ..Options::default() };
        let old = client.act(&trader, Action::Place(bid("100")), named("bid")).await.unwrap().id;
        let edit = Action::Place(Order { replaces: Some(old), ..bid("110") });
        let options = Options { inherits: "bid".parse().ok(), ..named("the edit's own") };
        client.act(&trader, edit, options).await.unwrap();
        let statement = client.statement(trader.account(), &[EUR], 0).await.unwrap();
        let mut csv = Vec::new();
        statement.write_csv(client.genesis(), &mut csv).unwrap();
        let csv = String::from_utf8(csv).unwrap();
        assert!(csv.matches(",bid,").count() >= 2 && !csv.contains("the edit's own"), "{csv}");
    });
}

#[test]
fn an_arming_is_dated_no_earlier_than_its_call() {
    with_client(async |client| {
        let before = client.health(EUR).await.unwrap().proof.header().time;
        let mut each =
            client.cancel_all_after(&Trader::new(trader_key(1)), &[EUR], Some(60_000)).await;
        let at = each.remove(0).1.unwrap().at;
        let commits = client.commits(EUR, at.height, 1).await.unwrap();
        let request = &commits[0].records().iter().find_map(|it| it.1.request()).unwrap().request;
        assert!(request.extras_of(0).first_tried() >= Some(before), "{request:?}");
    });
}

#[test]
fn a_keys_first_sweep_runs_after_it_was_revoked_and_granted_again_in_another_payer() {
    with_client(async |client| {
        let [owner, maker] = [2, 1].map(|number| Trader::new(trader_key(number)));
        let key = trader_key(9).public();
        let bot = Trader::delegated(trader_key(9), owner.account());
        let its_client = Client::connect(client.genesis().clone(), Default::default()).unwrap();
        let mut legs = Vec::new();
        for (side, price) in [(Side::Buy, "61000"), (Side::Sell, "50000")] {
            let offer = Order::new(limit(&client, side.opposite(), price), TimeInForce::Gtc);
            client.place(&maker, offer).await.unwrap();
            legs.push(SweepLeg { limit: limit(&client, side, price), offers: Vec::new() });
        }
        client.grant_key(&owner, &[BTC, EUR], key).await;
        its_client.time(BTC).await.unwrap();
        client.revoke_key(&owner, &[BTC], key).await;
        client.grant_key(&owner, &[BTC], key).await;
        let swept =
            its_client.act(&bot, Action::Sweep { legs, fee: None }, Options::in_group(EUR)).await;
        assert_eq!(swept.map(|it| it.facts.status()).map_err(|it| it.to_string()), Ok("filled"));
    });
}

#[test]
fn another_program_takes_back_by_client_id_what_a_lost_retry_was_for() {
    with_client(async |client| {
        let trader = Trader::new(trader_key(1));
        let bid = Order::new(limit(&client, Side::Buy, "100"), TimeInForce::Gtc);
        let (market, named) =
            (bid.limit.market, Options { client_id: Some(7.into()), ..Options::default() });
        let first = client.act(&trader, Action::Place(bid), named).await.unwrap().id;
        let other = Client::connect(client.genesis().clone(), Default::default()).unwrap();
        other.reduce_by_client_id(&trader, 7.into(), market, 1).await.unwrap();
        assert_eq!(client.open_order(first).await.unwrap().unwrap().limit.lots, 1);
        other.cancel_by_client_id(&trader, 7.into(), market).await.unwrap();
        assert_eq!(client.open_order(first).await.unwrap(), None);
        let unused = other.cancel_by_client_id(&trader, 8.into(), market).await;
        assert!(matches!(
            unused,
            Err(harbourline_client::Error::Refused { reason: Reason::UnknownClientId, .. })
        ));
    });
}

#[test]
fn a_client_id_that_two_orders_have_takes_back_neither() {
    with_client(async |client| {
        let trader = Trader::new(trader_key(1));
        let named = Options { client_id: Some(7.into()), ..Options::default() };
        let limits = [limit(&client, Side::Buy, "100"), limit(&client, Side::Sell, "90000")];
        let mut ids = Vec::new();
        for limit in limits {
            let order = Action::Place(Order::new(limit, TimeInForce::Gtc));
            ids.push(client.act(&trader, order, named).await.unwrap().id);
        }
        for left in [2, 1] {
            let said = client.cancel_by_client_id(&trader, 7.into(), limits[0].market).await;
            assert_eq!(said.is_ok(), left == 1, "{said:?}");
            assert_eq!(client.open_order(ids[0]).await.unwrap().is_some(), left == 2);
            client.cancel(&trader, ids[1]).await.unwrap();
        }
    });
}
