//! A failed broker costs little time, and general slowness draws few copies. All times here are
//! on a made-up clock.

mod mock;

use harbourline_client::{Config, Core, Output};
use harbourline_types::{Fetch, GroupId, PeerId, Reason, Select, TimeInForce, fixture, io::Now};
use mock::*;

const LOCAL: [u16; 4] = [0, 5, 10, 15];

#[test]
fn one_bad_broker_in_four_leaves_the_p99_alone() {
    let faults = [
        Manner::Dead,
        Manner::Paused,
        Manner::Censor,
        Manner::Swallow,
        Manner::Delay(500 * MS),
        Manner::Forge,
        Manner::Reject(Reason::Overloaded),
    ];
    for (latency, manner) in [20, 400].into_iter().flat_map(|ms| faults.map(|fault| (ms, fault))) {
        let mut world = World::new(&LOCAL, latency * MS);
        // Until the members are confirmed, an order that takes waits whatever the brokers do.
        while world.core.witnesses().is_none() {
            world.run(1);
        }
        world.load(100, 3000, &LOCAL);
        world.set(5, manner);
        world.load(100, 60_000, &LOCAL);
        world.run(5000);
        assert_eq!(world.core.pending(), 0);
        let (p99, longest) = (world.wait_ms(0.99), world.wait_ms(1.0));
        let is_quick = p99 <= latency + 6 || manner == Manner::Delay(500 * MS) && latency == 400;
        assert!(
            is_quick && longest <= 3 * latency + 40,
            "{manner:?} at {latency}: {p99} {longest}"
        );
    }
}

#[test]
fn an_order_that_waits_for_the_members_to_be_confirmed_takes_one_more_round_trip() {
    for latency in [20, 400] {
        let mut world = World::new(&LOCAL, latency * MS);
        world.load(100, 3000, &LOCAL);
        world.run(5000);
        let longest = world.wait_ms(1.0);
        assert!(world.core.pending() == 0 && longest <= 2 * latency + 40, "{latency}: {longest}");
    }
}

#[test]
fn a_broker_that_recovers_gets_its_traders_back() {
    let mut world = World::new(&LOCAL, 20 * MS);
    world.set(5, Manner::Censor);
    world.load(100, 5000, &LOCAL);
    assert!(world.core.sound_brokers().all(|peer| peer != PeerId(5)));
    world.set(5, Manner::Honest);
    world.load(100, 6000, &LOCAL);
    world.brokers.submitted.clear();
    world.load(100, 1000, &LOCAL);
    assert_eq!(world.brokers.submitted[&PeerId(5)], 25);
}

#[test]
fn a_lone_client_keeps_a_spare_and_stays_with_it() {
    let mut world = World::new(&[], 20 * MS);
    world.load(5, 2000, &[]);
    let spare_and_first: Vec<_> = world.connected.iter().copied().collect();
    assert_eq!(spare_and_first.len(), 2);
    assert_ne!(spare_and_first[0].group(), spare_and_first[1].group());
    let first = *world.brokers.submitted.iter().find(|(_, count)| **count > 0).unwrap().0;
    world.set(first.0, Manner::Censor);
    world.load(5, 60_000, &[]);
    assert_eq!(world.waits.iter().filter(|wait| **wait > 30 * MS).count(), 1);
}

#[test]
fn slowness_that_all_brokers_share_draws_few_copies() {
    let mut world = World::new(&LOCAL, 20 * MS);
    world.brokers.capacity = 6;
    world.load(1000, 2000, &LOCAL);
    world.load(3000, 2000, &LOCAL);
    world.load(1000, 25_000, &LOCAL);
    assert!(world.core.resent() < 1000, "{} copies", world.core.resent());
    assert!(world.core.pending() < 40, "the backlog of {} has not cleared", world.core.pending());
    assert_eq!(world.core.sound_brokers().filter(|peer| LOCAL.contains(&peer.0)).count(), 4);
}

#[test]
fn the_backlog_of_an_outage_is_sent_again_soon_after_it() {
    let mut world = World::new(&LOCAL, 20 * MS);
    world.load(1000, 1000, &LOCAL);
    world.brokers.outage = true;
    world.load(1000, 8000, &LOCAL);
    assert!(world.core.resent() < 1000, "{} copies", world.core.resent());
    world.brokers.outage = false;
    world.run(2000);
    assert_eq!(world.core.pending(), 0);
}

#[test]
fn the_one_honest_broker_of_a_network_is_found() {
    for manner in [Manner::Dead, Manner::Paused, Manner::Censor] {
        let mut world = World::new(&[0], 20 * MS);
        world.set_all(manner);
        world.set(11, Manner::Honest);
        let id = world.place(TimeInForce::Gtc);
        world.run(40_000);
        assert!(world.outcomes.contains_key(&id), "{manner:?}");
        assert!(world.connected.len() <= 7);
    }
}

#[test]
fn a_search_of_history_is_not_repeated_for_being_slower_than_an_order() {
    let mut world = World::new(&LOCAL, 20 * MS);
    world.load(100, 1000, &LOCAL);
    world.run(100);
    world.set_all(Manner::Delay(900 * MS));
    let fetch = Fetch { group: GroupId(1), height: 1, select: Select::Commits(50) };
    world.core.fetch(world.now(), fetch, Default::default()).unwrap();
    world.is_stirred = true;
    world.run(1000);
    assert_eq!((world.others.len(), world.core.resent()), (1, 0));
}

/// Those are the three round trips of a dial, on a link of 800 ms.
#[test]
fn a_dial_may_take_almost_five_seconds() {
    let config = Config::default();
    let (mut core, mut out) =
        (Core::new(fixture::small_network(6, 1, 1).0, config, [7; 32]), Vec::new());
    for monotonic in (0..=4_800).map(|ms| ms * MS) {
        core.poll(Now { monotonic, wall: 0 }, &mut out);
    }
    let dials = out.iter().filter(|it| matches!(it, Output::Connect { .. })).count();
    assert!(dials > 0 && !out.iter().any(|it| matches!(it, Output::Close(_))));
}

#[tokio::test]
async fn the_assets_are_learnt_though_each_inquiry_takes_over_three_seconds() {
    let served = Served::start(Manner::Honest).await;
    served.client.time(GroupId(0)).await.unwrap();
    served.brokers().manners.extend((0..8).map(|it| (PeerId(it), Manner::Delay(3_050 * MS))));
    let client = served.client.with_timeout(std::time::Duration::from_secs(60));
    assert_eq!(client.all_assets().await.unwrap().len(), 2);
}
