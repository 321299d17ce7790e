//! Lying brokers that send nothing false, or that send very much.

mod mock;

use harbourline_client::proof::{Detail, End, Kind, Question};
use harbourline_client::{Client, Event, Options, Start, Trader, Unserved};
use harbourline_types::{TimeInForce::*, *};
use mock::*;
use std::time::{Duration, Instant};

/// It pays for the orders here. Its members are the peers 4 to 7.
const PAYER: GroupId = GroupId(1);

fn trader() -> Trader {
    Trader::new(fixture::trader_key(0))
}

/// Only an order with a client id has its request in the toy history.
async fn place_named(client: &Client) -> ActionId {
    let options = Options { client_id: Some(7.into()), ..Options::default() };
    client.act(&trader(), order(PostOnly), options).await.unwrap().id
}

#[test]
fn a_read_is_turned_down_only_on_the_word_of_two_brokers_of_one_group() {
    for (liars, is_served) in [(&[0, 4, 8, 12][..], true), (&Vec::from_iter(0..16), false)] {
        let mut world = World::new(&[0, 4], 10 * MS);
        world.run(100);
        liars.iter().for_each(|liar| world.set(*liar, Manner::Deny));
        world.core.read(world.now(), PAYER, Query::Health, Options::default()).unwrap();
        world.is_stirred = true;
        world.run(200);
        let [Event::Reply { result, .. }] = &world.others[..] else { panic!("{:?}", world.others) };
        let refusal = Some(Unserved::Rejected(Reason::GroupUnreachable)).filter(|_| !is_served);
        assert_eq!(result.as_ref().err().copied(), refusal);
    }
}

#[test]
fn a_frame_of_forgeries_costs_few_checks_and_its_sender_is_not_dialled_at_once() {
    remembering_signatures(|| {
        let mut world = World::new(&[0, 4], 10 * MS);
        world.run(100);
        let genuine = world.brokers.ledger.history.iter().flatten().next().unwrap().extract(&[0]);
        let forged = |time| {
            let mut signed = SignedHeader::clone(&genuine.header);
            signed.header.time = time;
            Extract { header: signed.into(), ..genuine.clone() }
        };
        let frame = vec![BrokerMessage::Extracts((0..30_000).map(forged).collect())];
        let (_, before) = signatures_so_far();
        world.core.handle_frame(world.now(), PeerId(0), &codec::encode(&frame));
        world.is_stirred = true;
        world.run(900);
        let checked = signatures_so_far().1 - before;
        assert!((1..30_000).contains(&checked), "{checked}");
        assert!(!world.connected.contains(&PeerId(0)));
        world.run(200);
        assert!(world.connected.contains(&PeerId(0)));
    });
}

#[tokio::test]
async fn a_broker_that_drips_history_is_left() {
    let served = Served::start(Manner::Honest).await;
    for _ in 0..150 {
        served.client.place(&trader(), Order::new(LIMIT, Ioc)).await.unwrap();
    }
    served.brokers().manners.insert(PeerId(0), Manner::Drip);
    let (started, start) = (Instant::now(), Start::Since(0));
    let page = served.client.trades(trader().account(), &[PAYER], start, 999).await.unwrap();
    assert_eq!(page.trades.len(), 150);
    assert!(started.elapsed() < Duration::from_secs(20), "a dripping broker takes 30 s");
}

#[tokio::test]
async fn a_request_that_a_broker_leaves_out_is_had_from_the_members() {
    let served = Served::start(Manner::Honest).await;
    let (client, id) = (&served.client, place_named(&served.client).await);
    served.brokers().manners.extend([0, 1, 2, 3, 4].map(|it| (PeerId(it), Manner::Thin)));
    assert!(client.order_as_signed(id).await.unwrap().is_some());
    let statement = client.statement(trader().account(), &[PAYER], 0).await.unwrap();
    assert_eq!(statement.assets[0].unsigned(), 0);
}

#[tokio::test]
async fn also_from_members_that_the_client_has_yet_to_dial() {
    let served = Served::start(Manner::Honest).await;
    place_named(&served.client).await;
    served.brokers().manners.extend([0, 1, 2, 3, 4].map(|it| (PeerId(it), Manner::Thin)));
    let statement = served.client.statement(trader().account(), &[PAYER], 0).await.unwrap();
    assert_eq!(statement.assets[0].unsigned(), 0);
}

#[tokio::test]
async fn an_old_reading_does_not_end_a_proof() {
    let served = Served::start(Manner::Honest).await;
    let client = &served.client;
    let (owner, now) = (trader().account(), client.time(PAYER).await.unwrap());
    let mut request = Request::new(owner, PAYER, now + 9000, Vec::new());
    request.push(1, order(PostOnly), [Extra::ClientId(7.into())]);
    let id = request.id_at(0);
    {
        let ledger = &mut served.brokers().ledger;
        let answer = ledger.submit(&request)[0];
        let (filled, reserved, expires_at, last_claim) = Default::default();
        let open = OpenOrder { id, limit: LIMIT, filled, reserved, expires_at, last_claim };
        let reading = Reading::Fate(Fate::Answered { answer, filled, open: Some(open.into()) });
        let read = ActionId { tag: Tag([9; 16]), ..id };
        ledger.say(PAYER, Record::Reading { id: read, query: Query::Fate(id).into(), reading });
        ledger.commit();
        let closed = Closed {
            order: id,
            owner,
            cause: CloseCause::Expired,
            filled,
            released: 4,
            claims: None,
        };
        ledger.say(PAYER, Record::Closed(closed));
        ledger.commit();
    }
    served.brokers().manners.extend([0, 1, 2, 3, 4].map(|it| (PeerId(it), Manner::Rewind)));
    let proof = client.prove(Question { kind: Kind::Limit, order: id, claimant: None }).await;
    let finding = proof.unwrap().verify(client.genesis()).unwrap();
    assert_eq!(finding.end.value, End::Closed(CloseCause::Expired));
}

#[tokio::test]
async fn a_last_claim_that_one_broker_leaves_out_is_in_the_proof() {
    let served = Served::start(Manner::Honest).await;
    let (client, offer) = (&served.client, place_named(&served.client).await);
    {
        let (ledger, owner) = (&mut served.brokers().ledger, trader().account());
        let fill = FillId { home: GroupId(0), sequence: 1 };
        let result = ClaimResult::Refused(Reason::NotEnoughOffered);
        ledger
            .say(PAYER, Record::Claimed(Claimed { offer, place: 1, previous: None, fill, result }));
        let cause = CloseCause::Expired;
        ledger.say(
            PAYER,
            Record::Closed(Closed {
                order: offer,
                owner,
                cause,
                filled: 0,
                released: 4,
                claims: None,
            }),
        );
        ledger.commit();
    }
    served.brokers().manners.extend([0, 1, 2, 3, 4].map(|it| (PeerId(it), Manner::Thin)));
    let proof = client.prove(Question { kind: Kind::Claims, order: offer, claimant: None }).await;
    let finding = proof.unwrap().verify(client.genesis()).unwrap();
    assert!(matches!(&finding.detail, Detail::Claims(claims) if claims.len() == 1));
    assert!(finding.may_lack_claims(), "the offer ended as before format 5");
    let mut thinned = finding.clone();
    thinned.detail = Detail::Claims(Vec::new());
    assert!(client.claim_left_out(&thinned).await.is_some());
    assert_eq!(client.claim_left_out(&finding).await, None);
}

#[test]
fn searches_through_more_members_than_are_kept_dial_each_once() {
    let mut world = World::new(&[0], 30 * MS);
    world.place(Gtc);
    world.run(200);
    for peer in (4..16).map(PeerId) {
        let fetch = Fetch { group: PAYER, height: 1, select: Select::Commits(1) };
        let options = Options { broker: Some(peer), ..Options::default() };
        world.core.fetch(world.now(), fetch, options).unwrap();
    }
    world.is_stirred = true;
    world.run(100);
    let served = world.others.iter().filter(|it| matches!(it, Event::Reply { result: Ok(_), .. }));
    assert_eq!(served.count(), 12);
    world.run(5000);
    assert!(world.connected.len() <= 7, "{:?}", world.connected);
}

#[tokio::test]
async fn an_offers_last_claim_is_found_with_no_other_record_of_it() {
    let served = Served::start(Manner::Honest).await;
    let offer = ActionId::new(PAYER, START, &trader().account(), 1);
    let (fill, result) = (FillId { home: GroupId(0), sequence: 1 }, ClaimResult::Queued);
    let [first, second] = [1, 2].map(|place| {
        let ledger = &mut served.brokers().ledger;
        let claim = Claimed { offer, place, previous: None, fill, result };
        let at = ledger.say(PAYER, Record::Claimed(claim));
        ledger.commit();
        at
    });
    served.brokers().manners.extend([0, 1, 2, 3, 4].map(|it| (PeerId(it), Manner::Thin)));
    for (height, last) in [(Height::MAX, second), (first.height, first)] {
        assert_eq!(served.client.last_claim(offer, height).await.unwrap(), Some(last));
        let beyond_the_first = served.client.last_claim_from(Some(first), offer, height);
        assert_eq!(beyond_the_first.await.unwrap(), Some(last));
    }
}

#[tokio::test]
async fn one_broker_cannot_make_an_order_pass_for_anothers() {
    let served = Served::of_kind(Manner::Honest, false).await;
    let (owner, now) = (trader().account(), served.client.time(PAYER).await.unwrap());
    let mut request = Request::new(owner, PAYER, now + 9000, Vec::new());
    request.push(1, order(PostOnly), [Extra::ClientId(7.into())]);
    let order = request.id_at(0);
    {
        let ledger = &mut served.brokers().ledger;
        ledger.submit(&request);
        ledger.commit();
        let cause = CloseCause::Cancel(request.id_for(2, &Action::Cancel { order }, []));
        ledger.say(
            PAYER,
            Record::Closed(Closed { order, owner, cause, filled: 0, released: 4, claims: None }),
        );
        ledger.commit();
    }
    served.brokers().manners.extend([0, 1, 2, 3, 4].map(|it| (PeerId(it), Manner::Anonymous)));
    let proof = served.client.prove(Question { kind: Kind::Cancel, order, claimant: None }).await;
    assert!(proof.unwrap().verify(served.client.genesis()).unwrap().holds);
}

#[tokio::test]
async fn a_broker_that_gives_another_record_for_a_share_does_not_make_it_private() {
    let served = Served::start(Manner::Honest).await;
    let answer = served.client.act(&trader(), order(Ioc), Options::default()).await.unwrap();
    let terms = answer.fills[0].terms.clone();
    let at = {
        let mut brokers = served.brokers();
        let whole = Filled::new(terms, Vec::new(), FillStage::Settled, 0);
        let at = brokers.ledger.say(PAYER, Record::Filled(whole.clone()));
        brokers.ledger.say(PAYER, whole.shares(at.index, None).remove(0));
        brokers.ledger.commit();
        brokers.bars = |select| matches!(select, Select::Records(_));
        brokers.manners.extend([0, 1, 2, 3, 4].map(|it| (PeerId(it), Manner::Thin)));
        at
    };
    // It gets as far as the share, which the toy's other group never settles.
    let found = served.client.fill(at).await;
    assert!(matches!(found, Err(harbourline_client::Error::HalfShown(_))), "{found:?}");
}

#[tokio::test]
async fn a_share_is_certified_though_its_sweep_was_half_settled_at_the_upgrade() {
    let served = Served::start(Manner::Honest).await;
    let (home, offer) = (GroupId(2), rival());
    let owner = trader().account();
    let claimant = Party { order: ActionId::new(home, START, &owner, 1), owner };
    let (market, side, offer_is_taker) = (MarketId(0), Side::Buy, false);
    let trade = Trade {
        leg: 0,
        market,
        side,
        price: 9,
        lots: 1,
        claimant,
        offer,
        offer_is_taker,
        time: None,
    };
    let terms = Terms::new(FillId { home, sequence: 1 }, vec![trade]);
    let whole = Filled::new(terms, Vec::new(), FillStage::PairSettled, 0);
    let (paid, share) = {
        let ledger = &mut served.brokers().ledger;
        ledger.has_old_index = true;
        let paid = ledger.say(PAYER, Record::Filled(whole.clone()));
        for _ in 0..10 {
            ledger.commit();
            ledger
                .say(PAYER, Record::Released { order: offer.order, owner: offer.owner, amount: 1 });
        }
        let at = ledger.say(offer.order.group, Record::Filled(whole.clone()));
        let share = ledger.say(at.group, whole.shares(at.index, Some(owner)).remove(0));
        ledger.commit();
        (paid, share)
    };
    let fill = served.client.fill(share).await.unwrap().unwrap();
    assert_eq!(fill.proof(), [share, paid]);
}
