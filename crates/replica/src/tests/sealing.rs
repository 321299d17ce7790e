//! J3, J5: the parts of a decided round's seals can always be had, and those of no other.

use std::collections::BTreeSet;

use harbourline_seal::Keyholder;
use harbourline_types::io::{DiskOp, Lie};
use harbourline_types::*;

use super::scenarios::{ALL, SOUND};
use super::world::{Conditions, World};
use super::{MS, SECOND};
use crate::block::{Entry, Head, decode_inputs};
use crate::message::{Body, Broadcast};
use crate::order::Sealed;
use crate::unseal::parts_in;
use crate::{Message, Round, Urgency, Work};

const LIAR: usize = 1;
const SPARE: usize = 3;

pub fn sealing(seed: u64, conditions: Conditions) -> World {
    let mut world = World::running(seed, Conditions { has_seals: true, ..conditions });
    world.run_for(2 * SECOND);
    world
}

fn submit_sealed(world: &mut World, p: usize) -> SignedSeal {
    world.submit_sealed(p).expect("the locks are dealt")
}

/// The secrets of `p`.
pub fn keyholder(world: &World, p: usize) -> Keyholder {
    let (replica, process) = (world.replica(p), &world.processes[p]);
    let (network, committee) = (*world.genesis.id(), replica.committee().clone());
    let mut holder = Keyholder::new(network, committee, process.seat, process.key.clone());
    holder.follow(&replica.machine().sealing);
    holder
}

/// An input that makes its block void.
pub fn forgery(world: &World) -> Input {
    let forged = SignedRequest::new(world.request(99).request, Signature([7; 64]));
    Input::Request { request: forged.into(), broker: PeerId(0) }
}

/// The blocks in the log of `p`.
pub fn logged(world: &World, p: usize) -> Vec<(Head, Vec<Input>)> {
    let entries = world.processes[p].disk.segments.values().flatten().filter_map(Entry::parse);
    let block = |(entry, payload): (Entry, Bytes)| match entry {
        Entry::Block(signed) => Some((signed.head, decode_inputs(&payload)?)),
        _ => None,
    };
    entries.filter_map(block).collect()
}

/// Seat `author`'s block on top of `parents`.
pub fn block_on(world: &World, parents: &[Head], author: usize, inputs: &[Input]) -> (Head, Bytes) {
    let (network, mut links) = (world.genesis.id(), [None; SEATS]);
    for parent in parents {
        links[parent.author.index()] = Some((parent.round, parent.id(network).digest));
    }
    let payload: Vec<_> = inputs.iter().flat_map(codec::encode).collect();
    let head = Head {
        round: parents[0].round + 1,
        author: Seat::wrapping(author),
        links,
        checked: Default::default(),
        work: Work::new(!inputs.is_empty()),
        payload: Digest::of(&payload),
        ..parents[0].clone()
    };
    let signed = head.clone().sign(network, &world.processes[author].key);
    (head, Entry::Block(signed.into()).encode(&payload))
}

pub fn last_block(world: &World, p: usize) -> Head {
    logged(world, p).into_iter().rfind(|(head, _)| head.author.index() == p).unwrap().0
}

/// The three regular members' blocks of their last round.
pub fn last_round(world: &World) -> Vec<Head> {
    let heads = SOUND.map(|p| last_block(world, p)).to_vec();
    assert!(heads.iter().all(|head| head.round == heads[0].round));
    heads
}

/// A commit waits for its keys, since one member gives no parts and the spare is paused.
fn stuck() -> (World, SignedSeal) {
    let mut world = sealing(1, Conditions::default());
    world.set_lie(LIAR, Some(Lie::NoParts));
    world.processes[SPARE].paused_until = u64::MAX;
    let seal = submit_sealed(&mut world, 0);
    world.run_for(SECOND);
    assert_eq!(world.checker.ordered.len(), 0);
    (world, seal)
}

fn bring_back(world: &mut World, p: usize) {
    world.crash(p);
    world.start(p);
}

#[test]
fn rounds_stop_while_a_commit_waits_for_parts() {
    let (mut world, _) = stuck();
    world.load(&SOUND, 20, 10 * SECOND);
    let status = world.replica(0).status();
    assert!(status.round <= status.decided_round + 8, "{} rounds", status.round);
    bring_back(&mut world, SPARE);
    world.settle(&ALL, false);
}

/// A seal is ordered again, and `silent` give no parts for that until they have restarted. Their
/// parts for the first time are in their logs, but in blocks that the others no longer count.
fn restart_in_a_repeat(silent: &[usize]) -> World {
    let mut world = sealing(1, Conditions::default());
    world.processes[SPARE].paused_until = u64::MAX;
    let seal = submit_sealed(&mut world, 0);
    world.run_for(SECOND);
    world.submit(0, Urgency::Urgent);
    world.run_for(SECOND);
    silent.iter().for_each(|&p| world.set_lie(p, Some(Lie::NoParts)));
    world.give(0, Input::Sealed { seal: seal.into(), broker: PeerId(0) }, Urgency::Urgent);
    world.run_for(SECOND);
    world.submit(0, Urgency::Urgent);
    world.run_for(SECOND);
    assert_eq!(world.checker.ordered.len(), 2);
    for &p in silent {
        world.set_lie(p, None);
        world.flush(p);
        bring_back(&mut world, p);
    }
    world
}

#[test]
fn a_member_that_restarts_gives_its_parts_for_a_seal_that_is_ordered_again() {
    let mut world = restart_in_a_repeat(&[LIAR]);
    let stuck_at = world.replica(0).height();
    world.run_for(5 * SECOND);
    assert!(SOUND.iter().all(|p| world.replica(*p).certified_height() > stuck_at));
}

#[test]
fn the_spare_opens_a_repeated_seal_that_the_others_have_replayed() {
    let mut world = restart_in_a_repeat(&SOUND);
    world.run_for(5 * SECOND);
    bring_back(&mut world, SPARE);
    world.settle(&ALL, true);
}

/// Format 3 ran rounds all the while, so its members hold more blocks than one fetch can list.
#[test]
fn a_log_with_thousands_of_blocks_past_an_unopened_commit_opens() {
    let (mut world, _) = stuck();
    world.load(&SOUND, 100, SECOND);
    let mut parents = last_round(&world);
    let mut entries = Vec::new();
    for _ in 0..1_500 {
        let round = SOUND.map(|author| block_on(&world, &parents, author, &[]));
        entries.extend(round.iter().map(|(_, entry)| entry.clone()));
        parents = round.map(|(head, _)| head).to_vec();
    }
    for p in SOUND {
        world.flush(p);
        world.crash(p);
        let disk = &mut world.processes[p].disk;
        entries.iter().for_each(|entry| _ = disk.apply(DiskOp::Append(entry.clone())));
        disk.apply(DiskOp::Sync(0));
    }
    ALL.into_iter().for_each(|p| bring_back(&mut world, p));
    world.settle(&ALL, true);
}

/// The liar's only parts are in a block that seat 2 finds void, and that it shows only to seat 0.
#[test]
fn a_commit_that_one_member_has_opened_opens_for_all() {
    let (mut world, seal) = stuck();
    let heads = logged(&world, 0);
    let (carrier, _) = heads.iter().find(|(_, all)| all.iter().any(Input::is_sealed)).unwrap();
    let id = |head: &Head| head.id(world.genesis.id());
    let slots = heads.iter().map(|(head, _)| id(head)).filter(|it| it.round == carrier.round);
    let place =
        Sealed::place((SOUND.into_iter().collect(), &Vec::from_iter(slots)), [&id(carrier)]);
    let parts = keyholder(&world, LIAR).give(&place, [&seal.seal]).unwrap();
    let mut lie = parts.clone();
    lie.locks.iter_mut().for_each(|lock| lock.parts[0] = Tag([0; 16]));
    let say = |parts: Parts| Input::Unsealing(Unsealing::Parts(parts.into()));
    let inputs = [forgery(&world), say(lie), say(parts)];
    let (_, entry) = block_on(&world, &last_round(&world), LIAR, &inputs);
    let height = world.replica(0).height();
    world.crash(LIAR);

    world.cut(0, 2);
    let broadcast = Broadcast { entries: vec![entry], ..Broadcast::default() };
    world.inject(0, Seat::wrapping(LIAR), Message(Body::Broadcast(broadcast)));
    world.run_for(SECOND);
    world.flush(0);
    bring_back(&mut world, 0);
    world.heal();
    world.run_for(SECOND);
    assert_eq!([0, 2].map(|p| world.replica(p).height()), [height + 1; 2]);
}

#[test]
fn a_backlog_of_sealed_commits_drains_while_the_liar_and_the_load_go_on() {
    for lie in [Lie::NoParts, Lie::FalseParts] {
        let mut world = sealing(1, Conditions { delay: 40 * MS, ..Conditions::default() });
        world.set_lie(LIAR, Some(lie));
        world.processes[SPARE].paused_until = world.now + 3 * SECOND;
        for step in 0..500 {
            submit_sealed(&mut world, [0, 2][step % 2]);
            world.run_for(30 * MS);
        }
        world.settle(&[0, 2, SPARE], false);
        // The complaint stands too, so the spare need not be woken again.
        let longest = *world.waits(200).last().unwrap();
        assert!(longest < 400 * MS, "{lie:?}: an order waited {longest} µs");
    }
}

#[test]
fn a_member_that_stopped_at_a_sealed_commit_takes_the_checkpoint_of_that_commit() {
    let mut conditions = Conditions::all_working();
    (conditions.settings.checkpoint_bytes, conditions.settings.checkpoint_ratio) = (20_000, 0);
    let mut cases = 0;
    for earlier in 0..12 {
        let mut world = sealing(1, conditions);
        for _ in 0..earlier {
            world.submit(0, Urgency::Urgent);
            world.run_for(SECOND);
        }
        let ordered = |world: &World| world.replica(2).status().counters.inputs_ordered;
        let before = ordered(&world);
        submit_sealed(&mut world, 0);
        while ordered(&world) == before {
            world.run_for(MS / 10);
        }
        let decided = world.replica(2).status().decided_round;
        world.flush(2);
        world.crash(2);
        world.run_for(SECOND);
        if world.saved(0).is_some_and(|offer| offer.manifest.position.at() == (0, decided)) {
            cases += 1;
            [0, 1, 3].into_iter().for_each(|p| bring_back(&mut world, p));
            world.run_for(SECOND);
            world.start(2);
            world.settle(&ALL, false);
        }
    }
    assert!(cases > 0, "no checkpoint fell on the sealed commit");
}

#[test]
fn parts_go_with_the_votes_and_need_no_round_of_their_own() {
    let mut world = sealing(1, Conditions::default());
    submit_sealed(&mut world, 0);
    world.settle(&ALL, false);
    world.flush(0);
    let rounds = |holds: fn(&Input) -> bool| -> BTreeSet<Round> {
        let blocks = logged(&world, 0).into_iter().filter(|(_, inputs)| inputs.iter().any(holds));
        blocks.map(|(head, _)| head.round).collect()
    };
    let has_parts = |input: &Input| parts_in(input).is_some();
    assert_eq!(rounds(has_parts), rounds(Input::is_sealed).iter().map(|it| it + 1).collect());
}

/// It could otherwise read the seal, and then choose which of its blocks is to run.
#[test]
fn j3_votes_for_a_liars_twins_lift_no_mask() {
    for twins in [[0, 0], [0, 1]] {
        let mut world = sealing(1, Conditions::default());
        let (mut liar, parents) = (keyholder(&world, LIAR), last_round(&world));
        [LIAR, SPARE].into_iter().for_each(|p| world.crash(p));
        let seal = submit_sealed(&mut world, 0);
        for (p, twin) in [0, 2].into_iter().zip(twins) {
            let entries = vec![block_on(&world, &parents, LIAR, &[super::toy::input(twin)]).1];
            let broadcast = Broadcast { entries, ..Broadcast::default() };
            world.inject(p, Seat::wrapping(LIAR), Message(Body::Broadcast(broadcast)));
        }
        world.run_for(10 * MS);
        world.flush(0);
        let blocks = logged(&world, 0);
        let heard = Vec::from_iter(blocks.iter().flat_map(|(head, inputs)| {
            inputs.iter().filter_map(parts_in).map(|parts| (head.author, &**parts))
        }));
        assert_eq!((heard.len(), liar.peek(&seal, &heard).is_some()), (2, twins == [0, 0]));
    }
}

/// Seals are lost in the liar's void blocks, and in the rounds that run past a handover.
#[test]
fn a_liar_can_read_no_seal_that_does_not_run() {
    let mut lost = 0;
    for seed in 0..6 {
        let mut conditions = Conditions::default();
        (conditions.settings.pacing.wave_gap, conditions.settings.large_commit_bytes) = (0, 0);
        let mut world = sealing(seed, conditions);
        world.set_lie(LIAR, Some(Lie::Forge).filter(|_| seed % 2 == 0));
        let (mut seals, mut liar) = (Vec::new(), keyholder(&world, LIAR));
        for step in 0..120 {
            if step == 100 {
                world.replace(Seat(3), 1, 0);
            }
            if world.replica(step % 3).committee().epoch() == 0 {
                seals.push(submit_sealed(&mut world, step % 3));
            }
            world.run_for(MS);
        }
        world.run_for(SECOND);
        world.flush(0);
        let honest = logged(&world, 0).into_iter().filter(|(it, _)| it.author.index() != LIAR);
        let blocks: Vec<_> = honest.collect();
        let said = blocks.iter().flat_map(|(head, inputs)| {
            inputs.iter().filter_map(parts_in).map(|parts| (head.author, &**parts))
        });
        let mut said: Vec<_> = said.collect();
        said.sort_by_key(|(_, parts)| parts.context);
        for (number, seal) in (0..).zip(&seals) {
            let has_run = world.checker.ordered.contains_key(&number);
            let mut alike = said.chunk_by(|one, other| one.1.context == other.1.context);
            let is_read = alike.any(|heard| liar.peek(seal, heard).is_some());
            assert_eq!(is_read, has_run, "seed {seed}, seal {number}");
            lost += usize::from(!has_run);
        }
    }
    assert!(lost > 0);
}

#[test]
fn j4_a_block_holds_1024_seals_and_no_more() {
    let mut world = sealing(1, Conditions::default());
    world.submit(0, Urgency::Urgent);
    world.run_for(SECOND);
    let seals = Vec::from_iter((0..1_025).map(|_| submit_sealed(&mut world, 0)));
    world.settle(&ALL, false);
    let count = |(_, inputs): &(_, Vec<Input>)| inputs.iter().map(Input::seal_slots).sum::<usize>();
    assert!(logged(&world, 1).iter().map(count).max() > Some(1_000));
    let input = |seal: &SignedSeal| Input::Sealed { seal: seal.clone().into(), broker: PeerId(0) };
    let payload =
        |count| Vec::from_iter(seals[..count].iter().flat_map(|it| codec::encode(&input(it))));
    assert_eq!([1_024, 1_025].map(|count| decode_inputs(&payload(count)).is_some()), [true, false]);
}
