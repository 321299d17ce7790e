//! Whatever the brokers do, an action runs at most once and its outcome is true.

mod mock;

use harbourline_client::{Answer, Event, Options, Outcome, SubmitError, Trader};
use harbourline_types::{TimeInForce::*, *};
use mock::*;
use proptest::{collection::vec, prelude::*, test_runner::RngSeed};

const FAULTS: [Manner; 9] = [
    Manner::Dead,
    Manner::Paused,
    Manner::Censor,
    Manner::Swallow,
    Manner::Delay(3000 * MS),
    Manner::Forge,
    Manner::Partial,
    Manner::Reject(Reason::InsufficientFunds),
    Manner::Reject(Reason::Overloaded),
];

#[track_caller]
fn answer(world: &World, id: ActionId) -> &Answer {
    match world.outcomes.get(&id) {
        Some(Outcome::Answered(answer)) => answer,
        other => panic!("not answered: {other:?}"),
    }
}

#[test]
fn a_fill_comes_with_its_certificate_whatever_the_first_broker_does() {
    for manner in [Manner::Honest].into_iter().chain(FAULTS) {
        let mut world = World::new(&[0], 10 * MS);
        world.set(0, manner);
        let id = world.place(Ioc);
        world.run(1000);
        let answer = answer(&world, id);
        assert_eq!(answer.at, world.brokers.ledger.answers[&id], "{manner:?}");
        assert_eq!(answer.trades().map(|trade| trade.lots).sum::<u64>(), 4);
        let certificate = answer.fills[0].certificate();
        assert_eq!(certificate.verify(&mut Verifier::new(world.core.genesis().clone())), Ok(()));
        assert_eq!(certificate.evidence.iter().map(|e| e.records.len()).sum::<usize>(), 2);
        assert_eq!(world.brokers.ledger.answers.len(), 1, "{manner:?}");
    }
}

#[test]
fn nothing_is_reported_until_the_group_certifies_that_it_never_ran() {
    let mut world = World::new(&[0], 10 * MS);
    world.set_all(Manner::Reject(Reason::BadSignature));
    let id = world.place(Gtc);
    world.run(15_000);
    assert!(world.outcomes.is_empty());
    world.run(3000);
    let outcome = &world.outcomes[&id];
    assert!(matches!(outcome, Outcome::NeverRan { hint: Some(Reason::BadSignature), .. }));
}

#[test]
fn an_answer_that_was_lost_is_found_by_its_fate_or_in_the_history() {
    for outage_ms in [17_000, 60_000] {
        let mut world = World::new(&[0], 10 * MS);
        world.set(0, Manner::Swallow);
        let ran = world.place(Ioc);
        for _ in 0..8 {
            world.run(10);
            world.place(Gtc);
        }
        world.brokers.outage = true;
        let lost = world.place(Ioc);
        world.run(outage_ms);
        assert!(world.outcomes.is_empty());
        world.brokers.outage = false;
        world.run(8000);
        assert_eq!(answer(&world, ran).fills.len(), 1);
        assert_eq!(world.outcomes.len(), 10);
        match world.outcomes[&lost] {
            Outcome::NeverRan { .. } => assert_eq!(outage_ms, 17_000),
            Outcome::Forgotten => assert_eq!(outage_ms, 60_000),
            ref other => panic!("{other:?}"),
        }
    }
}

#[test]
fn overload_is_reported_promptly_and_the_order_is_followed_without_more_copies() {
    for (first, within_ms) in [(Manner::Reject(Reason::Overloaded), 50), (Manner::Paused, 3000)] {
        let mut world = World::new(&[0], 10 * MS);
        world.set_all(Manner::Reject(Reason::Overloaded));
        world.set(0, first);
        let order = world.place(Gtc);
        world.run(within_ms);
        assert!(matches!(world.others[..], [Event::Overloaded { id, .. }] if id == order));
        let copies = world.brokers.submitted.values().sum::<usize>();
        world.set_all(Manner::Honest);
        world.run(15_000 - within_ms);
        assert!(world.outcomes.is_empty());
        world.run(1000);
        let outcome = &world.outcomes[&order];
        assert!(matches!(outcome, Outcome::NeverRan { hint: Some(Reason::Overloaded), .. }));
        // Only its bar went again, which this ledger refuses.
        assert_eq!(world.brokers.submitted.values().sum::<usize>(), copies + 1);
        let [request] = &world.brokers.ledger.requests[..] else { panic!() };
        assert!(matches!(&request.actions[..], [(_, bar)] if *bar == Action::bar(order)));
    }
}

#[test]
fn two_brokers_of_different_groups_that_call_all_orders_overloaded_are_left() {
    for at_once in [1, 20] {
        let mut world = World::new(&[0, 4], 10 * MS);
        world.run(100);
        [0, 4].into_iter().for_each(|liar| world.set(liar, Manner::Reject(Reason::Overloaded)));
        for round in 0..4 {
            let orders = Vec::from_iter((0..at_once).map(|_| (world.place(Gtc), world.run(1)).0));
            world.run(1100);
            let has_run = |it| matches!(world.outcomes.get(it), Some(Outcome::Answered(_)));
            let ran = orders.iter().filter(|order| has_run(*order)).count();
            assert_eq!((ran, world.others.len()), (at_once, 0), "in round {round}");
        }
    }
}

#[test]
fn an_order_that_fills_after_word_of_an_overload_gets_its_certificate() {
    for first in [Manner::Delay(5000 * MS), Manner::Swallow] {
        let mut world = World::new(&[0], 10 * MS);
        world.set_all(Manner::Reject(Reason::Overloaded));
        world.set(0, first);
        let order = world.place(Ioc);
        world.run(17_000);
        assert!(matches!(world.others[..], [Event::Overloaded { id, .. }] if id == order));
        assert_eq!(answer(&world, order).fills.len(), 1, "{first:?}");
    }
}

#[test]
fn a_cancel_that_meets_an_overload_is_sent_until_it_runs() {
    let mut world = World::new(&[0], 10 * MS);
    world.set_all(Manner::Reject(Reason::Overloaded));
    let (trader, cancel) = (world.trader.clone(), Action::Cancel { order: rival().order });
    let id = world.send(&trader, cancel, Options::default());
    world.run(1000);
    assert!(matches!(world.others[..], [Event::Overloaded { .. }]));
    world.set_all(Manner::Honest);
    world.run(2500);
    assert_eq!(answer(&world, id).at, world.brokers.ledger.answers[&id]);
}

#[test]
fn orders_that_sleep_until_their_admit_by_time_keep_no_cancel_from_being_sent_again() {
    let mut world = World::new(&[0], 10 * MS);
    let order = world.place(Gtc);
    world.run(500);
    world.set_all(Manner::Reject(Reason::Overloaded));
    world.load(100, 100, &[]);
    world.run(200);
    // These are not refused at first, so their next copies go through the window.
    world.set_all(Manner::Swallow);
    world.load(1_000, 50, &[]);
    world.run(300);
    world.set_all(Manner::Reject(Reason::Overloaded));
    world.run(2_000);
    let trader = Trader::new(fixture::trader_key(0));
    let cancel = world.send(&trader, Action::Cancel { order }, Options::default());
    world.run(200);
    world.set_all(Manner::Honest);
    world.run(3_000);
    assert!(world.outcomes.contains_key(&cancel));
}

#[test]
fn the_fates_of_a_surge_are_asked_no_faster_than_the_group_answers() {
    let mut world = World::new(&[0], 10 * MS);
    world.set_all(Manner::Reject(Reason::Overloaded));
    world.load(2_000, 2_000, &[]);
    world.run(1_000);
    world.set_all(Manner::Honest);
    world.brokers.capacity = 2;
    world.run(12_000);
    for _ in 0..15 {
        let fresh = world.place(Gtc);
        world.run(1_000);
        answer(&world, fresh);
    }
    assert_eq!(world.outcomes.len(), 4_015);
}

#[test]
fn a_backlog_drains_quickly_from_a_far_group_though_its_history_is_near() {
    let mut world = World::new(&[0], 5 * MS);
    // Each answer needs a fetch, which takes no commit.
    world.set_all(Manner::Partial);
    world.latency = 300 * MS;
    world.place(Ioc);
    world.run(290);
    world.set_all(Manner::Honest);
    world.latency = 5 * MS;
    world.run(100);
    assert_eq!(world.outcomes.len(), 1);

    world.latency = 300 * MS;
    world.set_all(Manner::Reject(Reason::Overloaded));
    world.load(1_000, 1_000, &[]);
    world.run(3_000);
    world.set_all(Manner::Honest);
    world.run(16_000);
    assert_eq!(world.outcomes.len(), 1_001);
}

#[test]
fn a_certified_fill_past_the_limit_is_not_believed() {
    let mut world = World::new(&[0], 10 * MS);
    world.brokers.ledger.overcharge = 1;
    let id = world.place(Ioc);
    world.run(50);
    assert!(matches!(world.outcomes[&id], Outcome::Conflict));
}

#[test]
fn a_fixed_id_gets_the_first_answer_again_but_not_for_another_action() {
    let mut world = World::new(&[0], 10 * MS);
    let options = Options { number: Some(5), admit_by: Some(START + 9000), ..Options::default() };
    let trader = world.trader.clone();
    let id = world.send(&trader, order(Gtc), options);
    assert_eq!(
        world.core.submit(world.now(), &trader, order(Gtc), options),
        Err(SubmitError::Duplicate)
    );
    world.run(50);
    let first = answer(&world, id).at;
    world.send(&trader, order(Gtc), options);
    world.run(50);
    assert_eq!(answer(&world, id).at, first);
    let other = Action::Place(Order::new(Limit { lots: 5, ..LIMIT }, Gtc));
    let second = world.send(&trader, other, options);
    world.run(50);
    assert!(second != id && answer(&world, second).at != first);
}

/// The height that a new order cites, and how long it takes to be answered.
fn cited_and_wait(world: &mut World) -> (Height, Micros) {
    let (began, id) = (world.clock, world.place(PostOnly));
    while !world.outcomes.contains_key(&id) {
        world.run(1);
    }
    (world.brokers.ledger.requests.last().unwrap().seen.of(id.group), world.clock - began)
}

#[test]
fn an_order_waits_for_a_height_only_if_its_group_has_not_been_heard_lately() {
    let mut world = World::cold(&[0], 10 * MS);
    let [cold, warm] = [(); 2].map(|()| cited_and_wait(&mut world));
    assert!(cold.0 > 0 && warm.0 > cold.0 && warm.1 < cold.1, "{cold:?} {warm:?}");
    world.run(130_000);
    let idle = cited_and_wait(&mut world);
    assert!(idle.0 > warm.0 + 1 && idle.1 > warm.1, "{idle:?}");
    world.run(130_000);
    world.core.refresh_heights(world.now());
    world.is_stirred = true;
    world.run(100);
    assert_eq!(cited_and_wait(&mut world).1, warm.1);
}

#[test]
fn an_order_for_which_no_height_comes_still_has_an_outcome() {
    let mut world = World::cold(&[0], 10 * MS);
    world.brokers.outage = true;
    let order = world.place(PostOnly);
    world.run(20_000);
    world.brokers.outage = false;
    world.run(10_000);
    assert!(matches!(world.outcomes[&order], Outcome::NeverRan { .. }));
}

/// A client whose height of the group that pays is too old to cite, and that height.
fn long_silent() -> (World, Height) {
    let mut world = World::cold(&[0], 10 * MS);
    cited_and_wait(&mut world);
    world.run(130_000);
    let known = world.core.seen(world.brokers.ledger.requests.last().unwrap()).of(GroupId(1));
    (world, known)
}

#[test]
fn an_order_waits_out_a_short_outage_for_its_height() {
    let (mut world, known) = long_silent();
    world.brokers.outage = true;
    let order = world.place(PostOnly);
    world.run(4_000);
    world.brokers.outage = false;
    world.run(8_000);
    answer(&world, order);
    assert!(world.brokers.ledger.requests.last().unwrap().seen.of(order.group) > known);
}

#[test]
fn an_arming_waits_for_its_height() {
    let (mut world, known) = long_silent();
    let (trader, arm) = (world.trader.clone(), Action::CancelAllAfter { after_ms: Some(9000) });
    world.send(&trader, arm, Options::in_group(GroupId(1)));
    world.run(100);
    assert!(world.brokers.ledger.requests[1].seen.of(GroupId(1)) > known);
}

#[test]
fn a_cancel_waits_for_no_height() {
    let mut world = World::cold(&[0], 10 * MS);
    let (trader, order) =
        (world.trader.clone(), ActionId::new(GroupId(1), START, &rival().owner, 1));
    world.send(&trader, Action::Cancel { order }, Options::default());
    world.run(8);
    assert_eq!(world.brokers.ledger.requests.len(), 1);
}

#[test]
fn the_time_is_learnt_again_after_a_suspend_or_a_long_silence() {
    let mut world = World::new(&[0], 5 * MS);
    for (suspended_ms, idle_ms) in [(45_000, 0), (0, 31_000)] {
        world.core.sync_clocks(world.now());
        world.is_stirred = true;
        world.run(100);
        assert!(world.core.knows_time(world.now(), GroupId(1)));
        world.skew += suspended_ms;
        world.run(idle_ms);
        assert!(!world.core.knows_time(world.now(), GroupId(1)));
    }
}

#[test]
fn admit_by_follows_the_group_and_not_the_wall_clock_or_the_broker() {
    for skew in [-600_000, 600_000] {
        let mut world = World::new(&[0], 10 * MS);
        world.skew = skew;
        world.core.sync_clocks(world.now());
        world.send(
            &world.trader.clone(),
            Action::Cancel { order: rival().order },
            Options::default(),
        );
        world.run(50);
        let id = world.place(Gtc);
        assert!(id.admit_by.abs_diff(world.brokers.ledger.time + 15_000) < 200);
        world.run(50);
        assert_eq!(answer(&world, id).resting(), 4);
    }
}

#[test]
fn one_turn_signs_once_for_each_trader_and_group() {
    let mut world = World::new(&[0], 10 * MS);
    let sell = Action::Place(Order::new(Limit { side: Side::Sell, ..LIMIT }, Gtc));
    for _ in 0..limits::MAX_ACTIONS + 1 {
        world.place(Gtc);
    }
    world.send(&world.trader.clone(), sell, Options::default());
    let delegate = Trader::delegated(fixture::trader_key(9), world.trader.account());
    world.send(&delegate, order(Gtc), Options::default());
    world.run(50);
    assert_eq!(world.brokers.submitted[&PeerId(0)], 4);
    assert_eq!(world.outcomes.len(), limits::MAX_ACTIONS + 3);
}

#[test]
fn a_late_fill_is_reported_once_with_its_certificate() {
    for manner in [Manner::Honest, Manner::Partial] {
        let mut world = World::new(&[0], 10 * MS);
        world.set(0, manner);
        world.brokers.ledger.late_fills = true;
        let order = world.place(Gtc);
        world.run(1000);
        let [Event::LateFill { id, fill, .. }] = &world.others[..] else {
            panic!("{:?}", world.others)
        };
        assert_eq!((*id, fill.taken_by(order).count()), (order, 1));
    }
}

#[test]
fn a_replaced_member_is_dialled_anew_only_if_a_quorum_approved() {
    let mut world = World::new(&[0, 4], 10 * MS);
    let member = Member {
        firm: "new".into(),
        key: fixture::trader_key(9).public(),
        address: "elsewhere:1".into(),
    };
    let replacement = Replacement { group: GroupId(0), epoch: 1, seat: Seat(0), member };
    let message = replacement.message(world.core.genesis().id());
    for (signers, address) in [([5, 6, 7], None), ([1, 2, 3], Some("elsewhere:1"))] {
        let approvals =
            signers.map(|n| (PeerId(n).seat(), fixture::peer_key(PeerId(n)).sign(&message)));
        let lineage = vec![Handover { replacement: replacement.clone(), approvals }];
        let (mut now, mut out) = (world.now(), Vec::new());
        now.monotonic += if address.is_some() { 200 * MS } else { 0 };
        world.core.handle_frame(
            now,
            PeerId(4),
            &codec::encode(&vec![BrokerMessage::Lineage(lineage)]),
        );
        world.core.poll(now, &mut out);
        now.monotonic += 150 * MS;
        world.core.poll(now, &mut out);
        let dialled = out.iter().find_map(|output| match output {
            harbourline_client::Output::Connect { peer: PeerId(0), member } => {
                Some(member.address.as_str())
            }
            _ => None,
        });
        assert_eq!(dialled, address);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn every_outcome_matches_the_ledger(
        faults in vec((0..16u16, 0..FAULTS.len() + 3, 1..6000u64, prop::bool::weighted(0.2)), 1..12),
        junk in vec(any::<u8>(), 0..40),
    ) {
        let mut world = World::new(&[0, 5], 10 * MS);
        for (peer, fault, ms, outage) in faults {
            for peer in [peer, peer % 2 * 5] {
                world.set(peer, FAULTS.get(fault).copied().unwrap_or_default());
            }
            world.brokers.outage = outage;
            world.core.handle_frame(world.now(), PeerId(peer), &junk);
            world.load(10, ms, &[0, 5]);
        }
        world.set_all(Manner::Honest);
        world.brokers.outage = false;
        world.run(15_000);
        prop_assert_eq!(world.core.pending(), 0);
        for (id, outcome) in &world.outcomes {
            let ran = world.brokers.ledger.answers.get(id);
            match outcome {
                Outcome::Answered(answer) => prop_assert_eq!(ran, Some(&answer.at)),
                Outcome::Conflict => prop_assert!(false, "a conflict"),
                _ => prop_assert_eq!(ran, None),
            }
        }
    }
}
