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

#[tokio::test]
async fn a_renewal_is_made_again_if_its_groups_time_has_run_ahead_of_its_date() {
    let (served, trader) =
        (Served::start(Manner::Honest).await, Trader::new(fixture::trader_key(0)));
    served.brokers().ledger.answers_cancels = true;
    let arming = Action::CancelAllAfter { after_ms: Some(60_000) };
    let options = Options::in_group(GroupId(0));
    for is_batch in [false, true] {
        served.client.health(GroupId(0)).await.unwrap();
        served.brokers().ledger.time += 10_000;
        let called = served.brokers().ledger.time;
        if is_batch {
            let sent = served.client.send(&trader, vec![(arming.clone(), options)]).await;
            sent.unwrap().remove(0).unwrap().answer().await.unwrap();
        } else {
            served.client.act(&trader, arming.clone(), options).await.unwrap();
        }
        let last = served.brokers().ledger.requests.pop().unwrap();
        assert!(last.extras_of(0).first_tried() >= Some(called), "{last:?}");
    }
}

#[tokio::test]
async fn the_header_that_a_cold_keys_disarming_cites_is_asked_for_before_it_is_sent() {
    let (served, key) = (Served::start(Manner::Honest).await, fixture::trader_key(0));
    let (client, group) = (&served.client, GroupId(0));
    let stamp = client.stamp(group).await.unwrap();
    let actions = vec![(1, Action::CancelAllAfter { after_ms: None })];
    let request = Request::new(key.public(), group, stamp.time + 9_000, actions);
    let seen = client.seen(&request).await.unwrap();
    let cited = seen.of(group);
    let signed = Request { seen, stamp: Some(stamp), ..request }.sign(client.genesis().id(), &key);
    _ = client.send_signed(signed.into()).await.unwrap().remove(0).answer().await;
    assert_eq!(served.brokers().ledger.recalled, [(cited, 0)]);
}

#[tokio::test]
async fn a_handle_that_seals_sends_no_stop_plain() {
    let (served, trader) =
        (Served::start(Manner::Honest).await, Trader::new(fixture::trader_key(0)));
    served.client.sealing().cancel_all(&trader, None).await.unwrap();
    let brokers = served.brokers();
    assert_eq!((brokers.plain, brokers.ledger.requests.len()), (0, 2));
}

#[tokio::test]
async fn a_cancel_of_an_order_whose_refusal_went_unheard_does_not_go_on_by_its_client_id() {
    let (served, key) = (Served::start(Manner::Honest).await, fixture::trader_key(0));
    let (client, trader) = (&served.client, Trader::new(key.clone()));
    client.place(&trader, Order::new(LIMIT, TimeInForce::Gtc)).await.unwrap();
    served.brokers().ledger.requests.clear();
    served.brokers().ledger.answers_cancels = true;
    served.brokers().ledger.refuses_next = Some(Reason::InsufficientFunds);
    let slow = client.genesis().peers().map(|it| (it, Manner::Delay(500_000)));
    served.brokers().manners.extend(slow);
    let named = Options { client_id: Some(7.into()), ..Options::default() };
    let sent = client.send(&trader, vec![(order(TimeInForce::Gtc), named)]).await;
    let id = sent.unwrap().remove(0).unwrap().id;
    while served.brokers().ledger.requests.is_empty() {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    let request = served.brokers().ledger.requests.remove(0);
    client.abandon(request.sign(client.genesis().id(), &key).into());
    served.brokers().manners.clear();
    let answer = client.cancel(&trader, id).await.unwrap();
    assert!(matches!(answer.record, Record::NothingToCancel { order, .. } if order == id));
}
