//! G3: a wave takes one sync, and a crash that loses a proposal is no fault.

use harbourline_types::{Digest, Seat};

use super::scenarios::{ALL, SOUND, healthy};
use super::sealing::{block_on, last_round, logged, sealing};
use super::world::{Conditions, World};
use super::{MS, SECOND};
use crate::block::{Entry, Head};
use crate::message::{Body, Broadcast};
use crate::{Accusation, Evidence, Message, Role, Urgency, Work};

fn assert_no_fault(world: &World) {
    assert_eq!(world.checker.equivocators, []);
    for status in world.live().into_iter().map(|p| world.replica(p).status()) {
        assert!(status.evidence.is_empty() && !status.has_lost_data);
    }
}

#[test]
fn g3_a_sealed_wave_takes_two_blocks_and_one_sync() {
    let mut world = sealing(1, Conditions::default());
    let counts = |world: &World| {
        let replica = world.replica(1);
        [replica.status().counters.blocks_made, replica.stages().sync.all.count]
    };
    world.submit(0, Urgency::Urgent);
    world.run_for(SECOND);
    let [blocks, syncs] = counts(&world);
    world.submit_sealed(0);
    world.settle(&ALL, false);
    assert_eq!(counts(&world), [blocks + 2, syncs + 1]);
}

#[test]
fn g3_any_three_go_on_after_a_power_cut_at_any_moment_of_a_wave() {
    for (moment, gone) in (0..30).flat_map(|moment| ALL.map(|gone| (moment, gone))) {
        let mut world = sealing(moment, Conditions::default());
        world.load(&SOUND, 1_000, 30 * MS + moment * MS / 3);
        ALL.into_iter().for_each(|p| world.crash(p));
        let rest = Vec::from_iter(ALL.into_iter().filter(|p| *p != gone));
        rest.iter().for_each(|&p| world.start(p));
        world.settle(&rest, true);
        world.start(gone);
        world.settle(&ALL, true);
        assert_no_fault(&world);
    }
}

/// Seat 1 has sent a proposal, and lost it. The others have ordered it.
fn lose_a_proposal(world: &mut World) {
    world.run_for(SECOND);
    let disk = world.processes[1].disk.clone();
    let number = world.submit(1, Urgency::Urgent);
    world.run_for(MS / 2);
    world.crash(1);
    world.processes[1].disk = disk;
    world.run_for(SECOND);
    assert!(world.checker.ordered.contains_key(&number));
}

#[test]
fn k2_a_lost_proposal_puts_no_disk_in_doubt_whether_blocks_or_a_checkpoint_show_it() {
    for checkpoint_bytes in [4_000, 1 << 30] {
        let mut conditions = Conditions::default();
        conditions.settings.checkpoint_bytes = checkpoint_bytes;
        let mut world = World::running(1, conditions);
        world.load(&SOUND, 200, 200 * MS);
        lose_a_proposal(&mut world);
        world.load(&[0], 200, SECOND);
        world.settle(&[0, 2, 3], false);
        world.crash(2);
        world.start(1);
        world.submit(0, Urgency::Urgent);
        world.settle(&[0, 1, 3], false);
        let fetched = world.replica(1).status().counters.checkpoints_fetched;
        assert_eq!(fetched > 0, checkpoint_bytes == 4_000);
        assert_no_fault(&world);
    }
}

fn with_role(head: &Head, role: Role) -> Head {
    Head { work: Work::new(false).with(role, true), payload: Digest::of(&[]), ..head.clone() }
}

#[test]
fn k7_any_two_blocks_for_a_round_prove_a_lie_but_a_proposal_and_a_pass() {
    let world = healthy();
    let (head, roles) =
        (&last_round(&world)[1], [Role::Full, Role::Vote, Role::Proposal, Role::Pass]);
    for pair in roles.into_iter().flat_map(|one| roles.map(|other| [one, other])) {
        let heads = [with_role(head, pair[0]), Head { clock: 1, ..with_role(head, pair[1]) }];
        let heads = heads.map(|head| head.sign(world.genesis.id(), &world.processes[1].key));
        let evidence = Evidence::Equivocation(heads.into());
        let accusation = Accusation { evidence, lineage: Vec::new(), inputs: Vec::new() };
        let verifier = &mut harbourline_types::Verifier::new(world.genesis.clone());
        let is_honest = pair.contains(&Role::Proposal) && pair.contains(&Role::Pass);
        assert_eq!(accusation.culprit(verifier).is_err(), is_honest, "{pair:?}");
    }
}

/// Its blocks make a quorum in each round, so no round is overdue.
#[test]
fn g2_a_member_that_casts_no_vote_is_replaced_with_no_wait() {
    let mut world = healthy();
    world.submit(0, Urgency::Urgent);
    world.run_for(SECOND);
    world.crash(2);
    let mut parents = last_round(&world);
    let number = world.submit(0, Urgency::Urgent);
    for _ in 0..2 {
        let head = with_role(&block_on(&world, &parents, 2, &[]).0, Role::Proposal);
        let signed = head.clone().sign(world.genesis.id(), &world.processes[2].key);
        let entries = vec![Entry::Block(signed.into()).encode(&[])];
        world.run_for(3 * MS);
        [0, 1].into_iter().for_each(|p| world.flush(p));
        let own = |p| super::sealing::last_block(&world, p);
        parents = vec![own(0), own(1), head];
        let message = Message(Body::Broadcast(Broadcast { entries, ..Broadcast::default() }));
        [0, 1].into_iter().for_each(|p| world.inject(p, Seat(2), message.clone()));
    }
    world.run_for(15 * MS);
    assert!(world.checker.ordered.contains_key(&number));
}

#[test]
fn a_block_that_is_due_calls_for_the_inputs_that_are_held_and_then_carries_them() {
    let mut world = sealing(1, Conditions::default());
    let blocks = |world: &World| world.replica(1).status().counters.blocks_made;
    let before = blocks(&world);
    world.processes[1].replica.as_mut().unwrap().expect_inputs(true);
    world.run_for(MS);
    assert!(!world.replica(1).calls_for_inputs(), "no block is due");
    world.submit(1, Urgency::Urgent);
    world.run_for(MS);
    assert!(world.replica(1).calls_for_inputs() && blocks(&world) == before);
    world.processes[1].replica.as_mut().unwrap().expect_inputs(false);
    world.submit(1, Urgency::Urgent);
    world.settle(&ALL, false);
    let is_both = |inputs: &[_]| inputs == [0, 1].map(super::toy::input);
    assert!(logged(&world, 1).iter().any(|(_, inputs)| is_both(inputs)));
}

/// An overdue block shrinks the next, so that a queue which fitted comes to overflow between two waves.
#[test]
fn no_block_goes_without_the_inputs_that_are_held_though_its_queue_overflows_as_it_is_made() {
    for (queued, proposer) in (2..10).flat_map(|queued| ALL.map(|p| (queued, p))) {
        let mut conditions = Conditions::all_working();
        conditions.settings.block_bytes = 100;
        conditions.settings.pacing.wave_gap = 300 * MS;
        let mut world = World::running(1, conditions);
        world.holds_inputs = true;
        world.submit(proposer, Urgency::Urgent);
        world.run_for(SECOND);
        for other in [1, 2].map(|it| (proposer + it) % ALL.len()) {
            world.processes[other].paused_until = world.now + 100 * MS;
        }
        world.submit(proposer, Urgency::Urgent);
        world.run_for(20 * MS);
        (0..queued).for_each(|_| _ = world.submit(proposer, Urgency::Urgent));
        world.settle(&ALL, false);
    }
}
