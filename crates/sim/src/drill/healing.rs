//! A group that is back in reach, or only far away, is not blamed.

use super::*;
use harbourline_types::{Order, Query, fixture};

const HOP: Micros = 3 * MILLISECOND;

/// How long after `healing` the last taker that got no fill was sent, in milliseconds.
fn refused_for(takers: &[Taker], healing: Micros) -> u64 {
    let unfilled = takers.iter().filter(|taker| !taker.filled).map(|taker| taker.at);
    unfilled.max().map_or(0, |at| at.saturating_sub(healing) / MILLISECOND)
}

#[test]
fn reads_that_wait_for_room_outlast_a_silence_of_their_group() {
    let mut plan = idle(HOP);
    plan.healed_at = BEGINS + 8 * SECOND;
    plan.faults = vec![(BEGINS, plan.healed_at, Fault::Pause(members(GroupId(0))))];
    let mut world = World::new(&plan, false).unwrap();
    world.run_until(BEGINS).unwrap();
    let reads = [(); 20].map(|()| world.read(GroupId(0), Query::Listings).unwrap());
    world.run_until(plan.healed_at + 2 * SECOND).unwrap();
    let answers = &world.clients[0].readings;
    assert_eq!(reads.iter().filter(|it| !matches!(answers.get(it), Some(Some(_)))).count(), 0);
}

#[test]
fn groups_that_resume_in_turn_after_their_leases_have_ended_soon_trade() {
    let mut plan = idle(HOP);
    let resumes = |group| BEGINS + 900 * SECOND + u64::from(group) * 3 * SECOND;
    // The first three are too few to renew their leases, and warn each other.
    let pause = |it: u16| (BEGINS, resumes(it.min(3)), Fault::Pause(members(GroupId(it))));
    (plan.faults, plan.healed_at) = ((0..GROUPS).map(pause).collect(), resumes(3));
    add_trade(&mut plan, resumes(3)..resumes(5), ORDER_GAP);
    let mut world = World::new(&plan, false).unwrap();
    remembering_signatures(|| world.run_until(plan.healed_at + 30 * SECOND)).unwrap();
    let late = refused_for(&takers_of(&world), plan.healed_at);
    assert!(late < 200, "takers were refused for {late} ms");
}

/// See journal/bugs/takers-are-refused-after-a-healing.md.
#[test]
#[should_panic(expected = "takers were refused for")]
fn known_issue_takers_are_refused_just_after_a_healing() {
    let (inside, outside) = (members(GroupId(0)), Some(members(GroupId(1))));
    let parted = vec![Fault::Cut(Cut { inside, outside, blocks_in: true, blocks_out: true })];
    let late = refused_for(&drill(40 * MILLISECOND, parted, 6 * SECOND), BEGINS + 6 * SECOND);
    assert!(late == 0, "takers were refused for {late} ms");
}

#[test]
fn groups_that_are_over_a_second_of_round_trip_apart_fill_every_taker() {
    let distance = |a: PeerId, b: PeerId| u64::from(a.group() != b.group()) * 640 * MILLISECOND;
    let plan = Plan { distance, ..idle(HOP) };
    let mut takers = trade_by(plan, Vec::new(), (10 * SECOND, 0, 5 * ORDER_GAP));
    // Only by then have the bids that they take reached their books.
    takers.retain(|taker| taker.at >= BEGINS);
    println!("{:?}", waits(takers.iter()));
    assert_eq!(takers.iter().filter(|taker| !taker.filled).count(), 0);
}

/// An order that has its answer is in its book (D9), however early the taker comes.
#[test]
fn so_far_apart_no_taker_misses_an_offer_that_has_been_answered() {
    let distance = |a: PeerId, b: PeerId| u64::from(a.group() != b.group()) * 640 * MILLISECOND;
    let mut plan = Plan { distance, healed_at: BEGINS + 8 * SECOND, ..idle(HOP) };
    add_trade(&mut plan, SECOND..BEGINS + 8 * SECOND, 5 * ORDER_GAP);
    let mut world = World::new(&plan, false).unwrap();
    remembering_signatures(|| world.run_until(plan.healed_at + 13 * SECOND)).unwrap();
    let mut offered_at = std::collections::BTreeMap::new();
    for sent in &world.sent {
        let Action::Place(Order { limit, tif, .. }) = sent.act.action else { continue };
        let (ended, outcome) = sent.ended.as_ref().expect("every order is answered");
        if tif == TimeInForce::Gtc {
            offered_at.insert(limit.market, *ended);
        } else if sent.at >= 2 * SECOND {
            let is_filled = matches!(outcome, Outcome::Answered(it) if !it.fills.is_empty());
            let is_early = limit.side == Side::Sell && sent.at < offered_at[&limit.market];
            assert!(is_filled || is_early, "the taker at {} got {outcome:?}", sent.at);
        }
    }
}

/// See journal/bugs/small-side-stops-trading.md.
#[test]
#[should_panic(expected = "the small side has stopped")]
fn known_issue_two_groups_that_reach_only_each_other_stop_when_their_leases_end() {
    let (mut plan, late) = (idle(HOP), BEGINS + 100 * SECOND);
    plan.network.genesis = fixture::with_handover_gap(&plan.network.genesis, 60_000);
    let side = |groups: Range<u16>| groups.flat_map(|it| members(GroupId(it))).collect();
    let (inside, outside) = (side(0..2), Some(side(2..GROUPS)));
    let cut = Fault::Cut(Cut { inside, outside, blocks_in: true, blocks_out: true });
    plan.faults = vec![(BEGINS, Micros::MAX, cut)];
    let calls = [(SECOND, Side::Sell, 2), (2 * BEGINS, Side::Buy, 1), (late, Side::Buy, 1)];
    for (at, side, lots) in calls {
        let action = order(Limit { market: MarketId(0), side, price: 1, lots }, TimeInForce::Gtc);
        let act = Act::new(&plan, at, (lots, None), action, GroupId(0));
        plan.calls.push((at, Call::Act(Act { broker: PeerId(0), ..act })));
    }
    let mut world = World::new(&plan, false).unwrap();
    remembering_signatures(|| world.run_until(late + 10 * SECOND)).unwrap();
    let has_filled = |call: usize| matches!(&world.sent[call].ended, Some((_, Outcome::Answered(it))) if !it.fills.is_empty());
    assert!(has_filled(1));
    assert!(has_filled(2), "the small side has stopped");
}

#[test]
fn a_client_that_was_deaf_soon_learns_thousands_of_fates() {
    let mut plan = idle(HOP);
    let inside = plan.network.genesis.peers().collect();
    let deaf = Fault::Cut(Cut { inside, outside: None, blocks_in: false, blocks_out: true });
    plan.healed_at = BEGINS + 40 * SECOND;
    plan.faults = vec![(BEGINS, plan.healed_at, deaf)];
    add_trade(&mut plan, BEGINS..BEGINS + SECOND / 5, MILLISECOND / 25);
    let mut world = World::new(&plan, false).unwrap();
    remembering_signatures(|| world.run_until(plan.healed_at + 100 * SECOND)).unwrap();
    let takers = takers_of(&world);
    assert!(takers.iter().all(|taker| taker.filled));
    let last = takers.iter().map(|taker| taker.at + taker.wait).max().unwrap();
    assert!(last < plan.healed_at + 5 * SECOND, "fates come late");
}

/// The promise of an answer in 10 s asks only for sound groups, but a first lease needs half of all (T3).
#[test]
#[should_panic(expected = "ms for sound groups")]
fn known_issue_a_new_client_waits_for_groups_that_its_action_does_not_need() {
    let (mut plan, out) = (idle(HOP), 0..20 * SECOND);
    for group in (GROUPS / 2..GROUPS).map(GroupId) {
        plan.faults.push((out.start, out.end, Fault::Pause(members(group))));
        plan.disturb(group, out.clone());
    }
    plan.healed_at = out.end;
    let pay = Action::Transfer { to: fixture::trader_key(1).public(), amount: 1 };
    let act = Act { broker: PeerId(0), ..Act::new(&plan, SECOND, (0, None), pay, GroupId(0)) };
    plan.calls.push((SECOND, Call::Act(act)));
    let mut world = World::new(&plan, false).unwrap();
    remembering_signatures(|| world.run_until(2 * out.end)).unwrap();
    assert!(crate::check::waits(&world, true).is_ok(), "it waited for longer than T3 asks");
    crate::check::waits(&world, false).unwrap();
}
