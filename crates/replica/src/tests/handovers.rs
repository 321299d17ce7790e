//! T7: a member goes by the handovers that it has heard of, and owes nothing to retired keys.

use harbourline_store::MemoryDisk;
use harbourline_types::{Bytes, Seat};

use super::scenarios::{ALL, SOUND, healthy, with_frequent_checkpoints};
use super::world::{Conditions, World};
use super::{MS, SECOND};
use crate::block::Entry;
use crate::{Phase, Urgency};

const VICTIM: usize = 0;
const LIAR: usize = 3;

/// Replaces these seats in turn, none of them seat 0, and gives the process in each seat.
fn replace(world: &mut World, seats: &[usize]) -> [usize; 4] {
    let mut members = ALL;
    for (epoch, &seat) in (1..).zip(seats) {
        let new = world.replace(Seat::wrapping(seat), epoch, 0);
        world.load(&[0], 100, 300 * MS);
        world.crash(members[seat]);
        world.start(new);
        members[seat] = new;
        world.settle(&members, true);
    }
    members
}

/// The liar goes on from the disk that it has in `fork`, and for a while the victim hears nobody else.
fn tempt(world: &mut World, members: [usize; 4], fork: &World) {
    world.crash(LIAR);
    world.processes[LIAR].disk = fork.processes[LIAR].disk.clone();
    world.processes[LIAR].is_on_a_fork = true;
    members[1..3].iter().for_each(|&sound| world.cut(sound, VICTIM));
    world.start(LIAR);
    world.run_for(5 * SECOND);
    assert!(world.replica(LIAR).height() > 0);
}

fn carry_on_without_the_liar(world: &mut World, members: [usize; 4]) {
    world.heal();
    world.run_for(SECOND);
    world.crash(LIAR);
    world.submit(VICTIM, Urgency::Urgent);
    world.settle(&members[..3], true);
}

#[test]
fn a_rival_chains_checkpoint_is_refused() {
    let mut fork = with_frequent_checkpoints();
    let rivals = replace(&mut fork, &[2, 1]);
    fork.load(&rivals, 200, 3 * SECOND);
    let mut world = healthy();
    let members = replace(&mut world, &[1, 2]);
    let position =
        |world: &World| (world.replica(0).status().checkpoint, world.replica(0).height());
    assert!(position(&fork).0 > position(&world).0 && position(&fork).1 > position(&world).1);

    tempt(&mut world, members, &fork);
    assert_eq!(world.replica(VICTIM).status().counters.checkpoints_fetched, 0);
    carry_on_without_the_liar(&mut world, members);
}

#[test]
fn an_empty_disk_takes_neither_a_checkpoint_nor_blocks_on_the_word_of_retired_keys() {
    for mut fork in [with_frequent_checkpoints(), healthy()] {
        fork.crash(VICTIM);
        fork.load(&[1, 2, 3], 200, 3 * SECOND);
        let mut world = healthy();
        let members = replace(&mut world, &[1, 2]);
        world.crash(VICTIM);
        world.processes[VICTIM].disk = MemoryDisk::default();
        world.start(VICTIM);
        world.tell(VICTIM, members[1]);

        tempt(&mut world, members, &fork);
        assert_eq!(world.replica(VICTIM).height(), 0);
        world.heal();
        world.crash(LIAR);
        world.processes[LIAR].disk = MemoryDisk::default();
        world.start(LIAR);
        world.settle(&members, true);
    }
}

#[test]
fn a_member_that_is_led_to_a_rival_handover_halts_at_each_start() {
    let mut fork = healthy();
    fork.crash(VICTIM);
    fork.replace(Seat(2), 1, 1);
    fork.run_for(SECOND);
    fork.crash(2);
    // The liar's next block syncs its log, and no checkpoint follows.
    fork.submit(LIAR, Urgency::Urgent);
    fork.run_for(SECOND);
    let mut world = healthy();
    let members = replace(&mut world, &[1]);
    world.crash(VICTIM);
    world.processes[VICTIM].disk = MemoryDisk::default();
    world.processes[VICTIM].may_halt = true;
    for _ in 0..2 {
        world.start(VICTIM);
        world.tell(VICTIM, members[1]);
        tempt(&mut world, members, &fork);
        let reason = world.processes[VICTIM].halted.take();
        assert!(reason.is_some_and(|it| it.contains("other members than its roster")));
        world.crash(VICTIM);
    }
}

/// With seat 3 down, the outgoing member holds the only third signature on the epoch's last commit.
#[test]
fn the_outgoing_member_is_kept_until_its_last_commit_is_certified() {
    let mut conditions = Conditions::default();
    conditions.settings.large_commit_bytes = 0;
    let mut cases = 0;
    for seed in 0..12 {
        let mut world = World::running(seed, conditions);
        world.checks_keys = true;
        world.crash(3);
        world.run_for(SECOND);
        let new = world.replace(Seat(0), 1, 1);
        while world.replica(1).committee().epoch() == 0 {
            world.run_for(MS / 10);
        }
        [1, 2].into_iter().for_each(|stayer| world.cut(0, stayer));
        world.run_for(SECOND);
        world.start(new);
        [1, 2, new].into_iter().for_each(|p| world.tell(p, 1));
        world.run_for(SECOND);
        cases += usize::from(world.replica(1).certified_height() < world.replica(1).height());
        world.heal();
        world.submit(1, Urgency::Urgent);
        world.settle(&[new, 1, 2], true);
    }
    assert!(cases > 0, "no cut fell before the last signature");
}

#[test]
fn a_retired_member_is_no_witness_for_its_seat() {
    let mut world = healthy();
    world.checks_keys = true;
    let new = world.replace(Seat(3), 1, 0);
    world.load(&[0], 100, 300 * MS);
    world.start(new);
    world.tell(new, 0);
    world.settle(&[0, 1, 2, new], true);

    // Only the newcomer hears seat 0's last block.
    world.submit(new, Urgency::Urgent);
    [(0, 1), (0, 2), (new, 1), (new, 2)].into_iter().for_each(|(from, to)| world.cut(from, to));
    world.submit(0, Urgency::Urgent);
    world.run_for(200 * MS);
    world.crash(0);
    world.processes[0].disk = MemoryDisk::default();
    world.processes[new].paused_until = world.now + 10 * SECOND;
    world.heal();
    // The retired member is the nearest.
    [1, 2].into_iter().for_each(|p| world.processes[p].slowness = 50 * MS);
    world.start(0);
    world.run_for(9 * SECOND);
    let status = world.replica(0).status();
    assert_eq!((status.counters.blocks_made, status.awaited), (0, vec![Seat(3)]));
    world.settle(&[0, 1, 2, new], true);
    assert_eq!(world.checker.equivocators, []);
}

#[test]
fn a_member_that_only_hears_of_its_replacement_is_unseated() {
    let mut world = healthy();
    SOUND.into_iter().for_each(|p| world.cut(p, 3));
    world.replace(Seat(3), 1, 0);
    world.run_for(SECOND);
    assert_eq!(world.replica(3).phase(), Phase::Active);
    world.tell(3, 0);
    assert_eq!(world.replica(3).phase(), Phase::Unseated);
}

/// Seat 1 is replaced while seat 3 is away, and seat 2 dies before the group's next checkpoint. So
/// only seat 0 and the newcomer hold the last one, which has the retired key's signature.
fn return_after_a_handover(mut world: World) {
    let new = world.replace(Seat(1), 1, 0);
    world.run_for(SECOND);
    world.crash(1);
    world.start(new);
    world.tell(new, 0);
    let deadline = world.now + 5 * SECOND;
    while world.replica(new).committee().epoch() == 0 && world.now < deadline {
        world.run_for(MS / 10);
    }
    world.crash(2);
    world.run_for(SECOND);
    let offer = world.saved(0).unwrap();
    assert_eq!((offer.manifest.position.epoch(), offer.signatures[1].0), (0, Seat(1)));
    assert_eq!(world.saved(new).unwrap().manifest, offer.manifest);

    // It then serves no log from before that checkpoint.
    world.flush(0);
    world.crash(0);
    world.start(0);
    world.start(3);
    world.tell(3, new);
    world.submit(0, Urgency::Urgent);
    world.settle(&[0, new, 3], true);
}

/// Leaves on `p`'s disk only the blocks of its log.
fn lose_certificates(world: &mut World, p: usize) {
    let mut segments = std::mem::take(&mut world.processes[p].disk).segments;
    let is_block = |entry: &Bytes| matches!(Entry::parse(entry), Some((Entry::Block(_), _)));
    segments.values_mut().for_each(|entries| entries.retain(is_block));
    world.processes[p].disk.segments = segments;
}

/// Seat 1's votes on checkpoints reach seat 0 first.
fn with_a_quick_seat_1() -> World {
    let mut world = with_frequent_checkpoints();
    world.checks_keys = true;
    [2, 3].into_iter().for_each(|p| world.processes[p].slowness = 20 * MS);
    world
}

#[test]
fn a_member_that_returns_after_a_handover_hears_the_newcomers_offer() {
    let mut world = with_a_quick_seat_1();
    world.saves_with_two_votes = true;
    world.processes[2].withholds_checkpoint_votes = true;
    world.crash(3);
    world.load(&SOUND, 200, 3 * SECOND);
    world.run_for(SECOND);
    return_after_a_handover(world);
}

#[test]
fn a_member_that_lacks_only_certificates_hears_the_newcomers_offer_too() {
    let mut world = with_a_quick_seat_1();
    world.saves_with_two_votes = true;
    [2, 3].into_iter().for_each(|p| world.processes[p].withholds_checkpoint_votes = true);
    while world.saved(0).is_none() {
        world.load(&SOUND, 200, 20 * MS);
    }
    world.settle(&ALL, true);
    world.flush(3);
    world.crash(3);
    lose_certificates(&mut world, 3);
    SOUND.into_iter().for_each(|p| world.flush(p));
    SOUND.into_iter().for_each(|p| world.crash(p));
    SOUND.into_iter().for_each(|p| world.start(p));
    world.run_for(SECOND);
    return_after_a_handover(world);
}

/// Seat 1 is replaced while seat 3 is away, and seat 2 dies before anyone has fetched the state.
fn leave_one_holder(mut world: World) {
    world.crash(3);
    world.load(&SOUND, 200, 3 * SECOND);
    world.run_for(SECOND);
    let new = world.replace(Seat(1), 1, 0);
    world.run_for(SECOND);
    [1, 2].into_iter().for_each(|p| world.crash(p));
    let saved = world.saved(0).map(|it| (it.manifest.position.epoch(), it.signatures[1].0));

    world.flush(0);
    world.crash(0);
    world.start(0);
    world.run_for(SECOND);
    for p in [3, new] {
        world.start(p);
        world.tell(p, 0);
    }
    world.submit(0, Urgency::Urgent);
    world.settle(&[0, new, 3], true);
    assert_eq!(saved, (!world.processes[2].withholds_checkpoint_votes).then_some((0, Seat(1))));
}

#[test]
fn the_only_holder_of_a_checkpoint_offers_it_with_a_present_members_later_vote() {
    leave_one_holder(with_a_quick_seat_1());
}

/// Nobody could take such a checkpoint, since seat 0 may be a liar that holds the retired key.
#[test]
fn no_log_is_given_up_for_a_checkpoint_that_only_its_holder_and_an_outgoing_key_signed() {
    let mut world = with_a_quick_seat_1();
    world.processes[2].withholds_checkpoint_votes = true;
    leave_one_holder(world);
}

/// Seat 0 misses two handovers, and the second newcomer never starts. The other two have a
/// checkpoint with the retired key's signature, and only one of them still serves the log before it.
#[test]
fn a_member_that_gives_blocks_backs_the_checkpoint_that_another_offers() {
    let mut world = healthy();
    world.checks_keys = true;
    world.crash(0);
    let new = world.replace(Seat(2), 1, 1);
    world.saves_with_two_votes = true;
    [3, new].into_iter().for_each(|p| world.processes[p].withholds_checkpoint_votes = true);
    world.run_for(SECOND);
    world.crash(2);
    world.start(new);
    world.tell(new, 1);
    world.submit(1, Urgency::Urgent);
    world.settle(&[1, new, 3], true);
    world.load(&[1], 100, 300 * MS);
    world.replace(Seat(1), 2, 3);
    world.run_for(SECOND);
    world.crash(1);
    assert_eq!(world.saved(3).unwrap().signatures[1].0, Seat(1));

    world.flush(new);
    world.crash(new);
    world.start(new);
    world.start(0);
    world.tell(0, 3);
    world.submit(3, Urgency::Urgent);
    world.settle(&[0, new, 3], true);
}

/// A power cut takes the certificates from two members, and only the newcomer is left to give them.
#[test]
fn members_that_lack_an_epochs_last_certificate_turn_to_the_newcomer() {
    let mut world = healthy();
    world.checks_keys = true;
    let new = world.replace(Seat(1), 1, 0);
    world.processes.iter_mut().for_each(|process| process.withholds_checkpoint_votes = true);
    world.run_for(SECOND);
    world.start(new);
    world.tell(new, 0);
    world.settle(&[0, new, 2, 3], true);
    ALL.into_iter().for_each(|p| world.flush(p));
    ALL.into_iter().for_each(|p| world.crash(p));
    for p in [0, 2] {
        lose_certificates(&mut world, p);
        world.start(p);
    }
    world.submit(0, Urgency::Urgent);
    world.settle(&[0, new, 2], true);
}
