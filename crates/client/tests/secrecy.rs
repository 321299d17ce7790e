//! No member can read an order that takes while that order still waits.

mod mock;

use harbourline_client::Options;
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
fn a_taker_follows_an_earlier_cancel_in_its_own_request_and_holds_up_no_later_one() {
    let mut world = World::new(&[0], 10 * MS);
    let [first, quote, taker] = [cancel(&mut world), world.place(PostOnly), world.place(Ioc)];
    let last = cancel(&mut world);
    world.run(9);
    assert_eq!(ids(&world), [vec![first, quote], vec![last]]);
    world.run(50);
    assert_eq!(ids(&world)[2..], [[taker]]);
    assert_eq!(world.outcomes.len(), 4);
}

#[test]
fn every_request_of_takers_follows_an_earlier_cancel() {
    let mut world = World::new(&[0], 10 * MS);
    let first = cancel(&mut world);
    (0..=limits::MAX_ACTIONS).for_each(|_| _ = world.place(Ioc));
    world.run(9);
    assert_eq!(ids(&world), [[first]]);
    world.run(100);
    assert_eq!(world.outcomes.len(), limits::MAX_ACTIONS + 2);
}

#[test]
fn a_taker_does_not_wait_long_for_a_cancel_that_has_no_answer() {
    let mut world = World::new(&[0], 10 * MS);
    world.set_all(Manner::Swallow);
    let [_, taker] = [cancel(&mut world), world.place(Ioc)];
    world.run(1900);
    assert!(!world.brokers.ledger.answers.contains_key(&taker));
    world.run(500);
    assert!(world.brokers.ledger.answers.contains_key(&taker));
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
#[should_panic(expected = "an order that can take waits with its cancel")]
fn a_replacement_that_can_take_is_not_opened_before_it_runs() {
    let mut world = World::new(&[0], 10 * MS);
    let replaces = Some(world.place(PostOnly));
    world.run(50);
    let replacement = Action::Place(Order { replaces, ..Order::new(LIMIT, Gtc) });
    world.send(&world.trader.clone(), replacement, Options::default());
    world.run(50);
    let mut actions = world.brokers.ledger.requests.iter().flat_map(|request| &request.actions);
    let is_exposed = |(_, action): &(u64, Action)| {
        matches!(action, Action::Place(Order { replaces: Some(_), tif: Gtc, .. }))
    };
    assert!(!actions.any(is_exposed), "an order that can take waits with its cancel");
}
