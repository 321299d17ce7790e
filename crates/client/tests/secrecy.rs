//! An order that can take is sent only sealed, and that holds up no cancel.

mod mock;

use harbourline_client::{Options, Sealer};
use harbourline_types::{TimeInForce::*, *};
use mock::*;

/// A cancel in the group that pays for the orders here.
fn cancel(world: &mut World) -> ActionId {
    let order = ActionId { group: GroupId(1), ..rival().order };
    world.send(&world.trader.clone(), Action::Cancel { order }, Options::default())
}

fn ids(world: &World) -> Vec<Vec<ActionId>> {
    let requests = world.brokers.ledger.requests.iter();
    requests.map(|request| request.identified().map(|(id, _)| id).collect()).collect()
}

#[test]
fn cancels_and_a_taker_of_one_turn_share_a_request_in_their_order() {
    let mut world = World::new(&[0], 10 * MS);
    world.place(Ioc);
    world.run(50);
    let all = [cancel(&mut world), world.place(PostOnly), world.place(Ioc), cancel(&mut world)];
    world.run(50);
    assert_eq!(ids(&world)[1..], [all]);
    assert_eq!(world.outcomes.len(), 5);
}

#[test]
fn no_cancel_waits_with_a_taker_that_cannot_be_sealed() {
    let mut world = World::new(&[0], 10 * MS);
    world.place(Ioc);
    world.run(50);
    (world.skew, world.brokers.outage) = (2 * USUAL_HANDOVER_GAP as i64, true);
    world.run(50);
    _ = [cancel(&mut world), world.place(Ioc), cancel(&mut world)];
    world.run(20);
    assert_eq!(world.brokers.submitted.values().sum::<usize>(), 3);
}

#[test]
fn nothing_is_sealed_while_the_members_are_unconfirmed() {
    let mut world = World::new(&[0], 10 * MS);
    world.place(Ioc);
    world.run(50);
    // After a long sleep, the locks that it holds may be retired members'.
    (world.skew, world.brokers.outage) = (2 * USUAL_HANDOVER_GAP as i64, true);
    let taker = world.place(Ioc);
    world.run(5000);
    assert_eq!(world.brokers.submitted.values().sum::<usize>(), 1);
    world.brokers.outage = false;
    world.run(5000);
    assert!(world.outcomes.contains_key(&taker));
}

#[test]
fn a_sealed_cancel_goes_plain_only_if_an_honest_broker_says_that_a_disk_is_full() {
    for (refusers, stays_sealed) in [(vec![0, 4, 8, 12], true), (Vec::from_iter(0..16), false)] {
        let mut world = World::new(&[0, 4], 10 * MS);
        world.run(100);
        refusers.iter().for_each(|it| world.set(*it, Manner::Reject(Reason::DiskFull)));
        let (cancel, options) = (Action::Cancel { order: rival().order }, Options::default());
        // The first refusal is tested at a mate in any case.
        let [_, id] = [(); 2].map(|()| {
            world.run(2);
            world.send(&world.trader.clone(), cancel.clone(), Options { seal: true, ..options })
        });
        world.run(1_000);
        assert_eq!(world.brokers.plain == 0, stays_sealed);
        assert_eq!(ids(&world).contains(&vec![id]), stays_sealed);
    }
}

#[test]
fn a_keys_own_sealer_is_used_only_if_it_has_the_groups_locks() {
    for (has_the_locks, seal) in [(true, false), (true, true), (false, false)] {
        let mut world = World::new(&[0], 10 * MS);
        let mut locks = world.brokers.ledger.locksmiths[1].locks.locks.clone();
        locks.keys.rotate_left(usize::from(!has_the_locks));
        let key = SecretKey::from_seed([9; 32]);
        let sealer = Sealer::with_key(*world.core.genesis().id(), locks, key.clone()).unwrap();
        world.core.give_sealer(world.trader.account(), sealer.into());
        let other = harbourline_client::Trader::new(SecretKey::from_seed([8; 32]));
        for trader in [world.trader.clone(), other] {
            let limit = Limit { market: MarketId(0), side: Side::Buy, price: 10, lots: 1 };
            let options = Options { seal, ..Options::default() };
            world.send(&trader, Action::Place(Order::new(limit, Ioc)), options);
            world.run(100);
        }
        let own = Vec::from_iter(world.brokers.sealers.iter().map(|by| *by == key.public()));
        assert_eq!((own, world.outcomes.len()), (vec![has_the_locks, false], 2));
    }
}

#[test]
fn a_key_has_the_same_sealer_in_every_run_but_never_on_a_seal_that_hides_it() {
    let run = |seed: u8| {
        let mut world = World::seeded(&[0], 10 * MS, seed);
        let other = harbourline_client::Trader::new(SecretKey::from_seed([8; 32]));
        let own = world.trader.clone();
        for (trader, seal) in [(&own, false), (&own, true), (&other, false), (&own, false)] {
            let limit = Limit { market: MarketId(0), side: Side::Buy, price: 10, lots: 1 };
            let options = Options { seal, ..Options::default() };
            world.send(trader, Action::Place(Order::new(limit, Ioc)), options);
            world.run(100);
        }
        assert_eq!(world.outcomes.len(), 4);
        <[_; 4]>::try_from(world.brokers.sealers.clone()).unwrap()
    };
    let ([first, hidden, others, last], again) = (run(1), run(2));
    assert_eq!([last, again[0], again[3]], [first; 3]);
    assert!(![first, again[1]].contains(&hidden), "it would link the hidden order to the key");
    assert!(![first, again[2]].contains(&others), "the first key's owner could read it");
}
