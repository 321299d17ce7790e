//! A cancel is sent whenever its group can be reached.

mod mock;

use harbourline_client::{Options, Trader};
use harbourline_types::*;
use mock::*;
use std::time::Duration;

fn cancel(group: u16) -> (Action, Options) {
    let order = ActionId::new(GroupId(group), 1, &fixture::trader_key(0).public(), 1);
    (Action::Cancel { order }, Options::default())
}

#[tokio::test]
async fn a_cancel_is_sent_though_brokers_have_no_room_to_tell_the_time() {
    let (served, trader) =
        (Served::start(Manner::Honest).await, Trader::new(fixture::trader_key(0)));
    served.client.health(GroupId(0)).await.unwrap();
    served
        .brokers()
        .manners
        .extend(served.client.genesis().peers().map(|it| (it, Manner::ShedReads)));
    let sent = served.client.send(&trader, vec![cancel(1)]).await.unwrap().remove(0).unwrap();
    // It goes by this machine's clock, which is years from the toy groups'.
    _ = sent.answer().await;
    assert!(served.brokers().plain > 0);
}

#[tokio::test]
async fn a_group_that_is_out_of_reach_keeps_no_cancel_of_its_batch_from_another() {
    let (served, trader) =
        (Served::start(Manner::Honest).await, Trader::new(fixture::trader_key(0)));
    let offer = Order::new(Limit { side: Side::Sell, ..LIMIT }, TimeInForce::PostOnly);
    let offer = served.client.place(&trader, offer).await.unwrap().id;
    served.brokers().silent = Some(GroupId(1));
    served.brokers().ledger.answers_cancels = true;
    let batch = vec![
        cancel(1),
        (order(TimeInForce::Gtc), Options::default()),
        (Action::Cancel { order: offer }, Options::default()),
    ];
    let client = served.client.with_timeout(Duration::from_secs(5));
    let mut sent = client.send(&trader, batch).await.unwrap();
    sent.pop().unwrap().unwrap().answer().await.unwrap();
    assert!(sent.iter().all(Result::is_err));
}
