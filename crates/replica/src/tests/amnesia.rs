//! K2: a member that has lost some of its past never signs against it.

use harbourline_store::MemoryDisk;
use harbourline_types::Seat;
use harbourline_types::io::{DiskOp, Lie};

use super::scenarios::{ALL, SOUND, healthy};
use super::world::{Conditions, World};
use super::{MS, SECOND};
use crate::{Phase, Urgency};

#[derive(Clone, Copy, Debug)]
enum Fate {
    Kept,
    Old,
    Empty,
    Corrupt,
}

const LOSSES: [Fate; 3] = [Fate::Old, Fate::Empty, Fate::Corrupt];

fn crash(world: &mut World, p: usize, fate: Fate, old: &MemoryDisk) {
    world.crash(p);
    match fate {
        Fate::Kept => {}
        Fate::Old => world.processes[p].disk = old.clone(),
        Fate::Empty => world.processes[p].disk = MemoryDisk::default(),
        Fate::Corrupt => world.processes[p].disk.corrupt(&mut world.rng),
    }
}

fn blocks_made(world: &World, p: usize) -> u64 {
    world.replica(p).status().counters.blocks_made
}

#[test]
fn an_old_empty_or_damaged_disk_never_signs_against_its_past() {
    for seed in 0..18 {
        let mut world = World::running(seed, Conditions::default());
        let old = world.processes[3].disk.clone();
        world.load(&ALL, 500, 100 * MS + seed * MS);
        // Its last blocks reach only the member that it cannot hear afterwards.
        [(3, 0), (3, 1), (2, 3)].into_iter().for_each(|(from, to)| world.cut(from, to));
        world.load(&[3], 500, 12 * MS);
        crash(&mut world, 3, LOSSES[seed as usize % 3], &old);
        world.heal();
        world.cut(2, 3);
        world.start(3);
        world.load(&ALL, 500, SECOND);
        assert!(blocks_made(&world, 3) > 0);
        assert!(world.checker.equivocators.is_empty(), "seed {seed}");
    }
}

/// It holds the group's newest blocks long before it has executed them. The others would drop a
/// block that it signed meanwhile as too late, and so could not remind it of that the next time.
#[test]
fn a_member_that_is_slow_to_catch_up_can_lose_its_disk_again() {
    let mut conditions = Conditions::default();
    conditions.settings.large_commit_bytes = 0;
    for (first, second) in
        [Fate::Kept, Fate::Corrupt].into_iter().flat_map(|a| LOSSES.map(|b| (a, b)))
    {
        let mut world = World::running(1, conditions);
        let old = world.processes[2].disk.clone();
        world.load(&SOUND, 200, 200 * MS);
        crash(&mut world, 2, first, &old);
        world.load(&[0, 1], 200, SECOND);
        for fate in [second, Fate::Kept] {
            world.start(2);
            while blocks_made(&world, 2) < 40 {
                world.load(&[0, 1], 50, MS);
            }
            crash(&mut world, 2, fate, &old);
        }
        assert!(world.checker.equivocators.is_empty(), "{first:?}, then {second:?}");
    }
}

/// Seat 2 alone has the last block of seat 1, and is out of reach.
#[test]
fn a_second_restart_does_not_make_a_lost_disk_look_whole() {
    for fate in LOSSES {
        let mut world = healthy();
        let old = world.processes[1].disk.clone();
        world.load(&SOUND, 200, 200 * MS);
        world.run_for(SECOND);
        [(1, 0), (1, 3), (2, 0), (2, 1), (2, 3)].into_iter().for_each(|(a, b)| world.cut(a, b));
        world.submit(1, Urgency::Urgent);
        world.run_for(5 * MS);
        crash(&mut world, 1, fate, &old);
        world.heal();
        [0, 1, 3].into_iter().for_each(|to| world.cut(2, to));
        for _ in 0..2 {
            world.start(1);
            world.run_for(10 * SECOND);
            assert_eq!((world.replica(1).phase(), blocks_made(&world, 1)), (Phase::Joining, 0));
            world.crash(1);
        }
        world.heal();
        world.start(1);
        world.settle(&ALL, true);
        assert!(world.checker.equivocators.is_empty(), "{fate:?}");

        // Having signed again, it is trusted again.
        ALL.into_iter().for_each(|p| world.crash(p));
        SOUND.into_iter().for_each(|p| world.start(p));
        world.submit(0, Urgency::Urgent);
        world.settle(&SOUND, false);
    }
}

/// Its disk lacks only a block that seat 2 alone has, so it looks whole to the other two.
#[test]
fn a_third_member_that_is_there_is_waited_for() {
    let mut world = healthy();
    world.load(&SOUND, 200, 200 * MS);
    world.run_for(SECOND);
    let old = world.processes[1].disk.clone();
    [(1, 0), (1, 3), (2, 0), (2, 1), (2, 3)].into_iter().for_each(|(a, b)| world.cut(a, b));
    world.submit(1, Urgency::Urgent);
    world.run_for(5 * MS);
    crash(&mut world, 1, Fate::Old, &old);
    world.heal();
    world.processes[2].paused_until = world.now + 2 * SECOND;
    world.start(1);
    world.run_for(3 * SECOND);
    assert!(blocks_made(&world, 1) > 0 && world.checker.equivocators.is_empty());
}

/// Nobody can tell it of a block that is still on its way.
#[test]
fn a_block_in_flight_is_not_signed_again_and_a_quiet_group_soon_takes_the_member_back() {
    for fate in LOSSES {
        let mut world = healthy();
        let old = world.processes[0].disk.clone();
        world.load(&SOUND, 200, 200 * MS);
        world.run_for(SECOND);
        [1, 2, 3].into_iter().for_each(|to| world.cut(0, to));
        world.submit(0, Urgency::Urgent);
        world.run_for(5 * MS);
        crash(&mut world, 0, fate, &old);
        world.heal();
        world.start(0);
        world.run_for(250 * MS);
        assert!(blocks_made(&world, 0) > 0 && world.checker.equivocators.is_empty(), "{fate:?}");
    }
}

#[test]
fn two_members_that_lose_their_disks_at_once_come_back() {
    let mut world = healthy();
    world.load(&SOUND, 200, 200 * MS);
    world.run_for(SECOND);
    [0, 1].into_iter().for_each(|p| crash(&mut world, p, Fate::Empty, &MemoryDisk::default()));
    [0, 1].into_iter().for_each(|p| world.start(p));
    world.submit(2, Urgency::Urgent);
    world.settle(&ALL, false);
}

/// The blocks of its seat that it finds are not its own.
#[test]
fn a_newcomer_joins_with_two_answers() {
    let mut world = healthy();
    world.load(&SOUND, 200, 200 * MS);
    let new = world.replace(Seat(1), 1, 0);
    world.load(&[0], 200, 200 * MS);
    [1, 2].into_iter().for_each(|p| world.crash(p));
    world.start(new);
    world.submit(0, Urgency::Urgent);
    world.settle(&[0, 3, new], false);
}

/// Seat 1 has a disk with an unsent block, and has signed that round again from an older copy, heard
/// only by `hearers`. The others are still in that round, since they cannot hear each other.
fn two_copies(hearers: &[usize]) -> World {
    let mut world = healthy();
    world.load(&SOUND, 200, 200 * MS);
    world.run_for(SECOND);
    let old = world.processes[1].disk.clone();
    world.submit(1, Urgency::Urgent);
    world.crash_before_sending(1);
    let with_unsent = std::mem::replace(&mut world.processes[1].disk, old);

    world.start(1);
    while blocks_made(&world, 1) == 0 {
        world.run_for(MS / 10);
    }
    for (from, to) in ALL.into_iter().flat_map(|from| ALL.map(|to| (from, to))) {
        if from != 1 || !hearers.contains(&to) {
            world.cut(from, to);
        }
    }
    world.run_for(5 * MS);
    hearers.iter().for_each(|&p| world.flush(p));
    crash(&mut world, 1, Fate::Old, &with_unsent);
    world.heal();
    world
}

fn assert_nobody_has_a_twin(world: &World, case: &str) {
    assert_eq!(world.checker.equivocators, [], "{case}");
    for p in ALL {
        assert_eq!(world.replica(p).status().evidence, [], "{case}");
    }
}

#[test]
fn a_copy_of_the_disk_does_not_bring_back_a_block_that_was_signed_again() {
    for hearers in [&[0, 2, 3][..], &[0], &[2]] {
        for restarts in [&[1][..], &ALL] {
            let mut world = two_copies(hearers);
            // The block stays in the log, so each later start must hold it back too.
            for pause in [3, 20, 2_000].map(|ms| ms * MS) {
                restarts.iter().for_each(|&p| world.crash(p));
                restarts.iter().for_each(|&p| world.start(p));
                world.run_for(pause);
            }
            world.settle(&ALL, true);
            assert_nobody_has_a_twin(&world, &format!("{hearers:?} {restarts:?}"));
        }
    }
}

#[test]
fn an_unsent_block_waits_for_the_third_member_who_has_its_twin() {
    let mut world = two_copies(&[2]);
    world.processes[2].paused_until = world.now + 2 * SECOND;
    world.start(1);
    world.settle(&ALL, true);
    assert_nobody_has_a_twin(&world, "paused");
}

/// Nobody can sign the round again, and it needs all three blocks.
#[test]
fn three_members_that_crash_with_unsent_blocks_go_on_without_the_fourth() {
    let mut world = healthy();
    world.crash(3);
    // So that all three sign their votes at one moment.
    world.conditions.jitter = 0;
    SOUND.into_iter().for_each(|p| _ = world.submit(p, Urgency::Urgent));
    SOUND.into_iter().for_each(|p| world.crash_before_sending(p));
    SOUND.into_iter().for_each(|p| world.start(p));
    world.run_for(1_200 * MS);
    assert_eq!(world.checker.ordered.len(), 3);
}

/// The last two inputs come after the votes, so they are in no block and are lost with their members.
#[test]
fn so_do_three_that_crash_in_turn_on_links_with_jitter() {
    let mut world = healthy();
    world.crash(3);
    for p in SOUND {
        world.submit(p, Urgency::Urgent);
        world.crash_before_sending(p);
    }
    SOUND.into_iter().for_each(|p| world.start(p));
    world.run_for(1_100 * MS);
    SOUND.into_iter().for_each(|p| _ = world.submit(p, Urgency::Urgent));
    world.run_for(100 * MS);
    assert!([0, 3, 4, 5].iter().all(|input| world.checker.ordered.contains_key(input)));
}

/// Seat 0 is back on an old disk and the spare is far behind, so their recovery responses say little.
#[test]
fn unsent_blocks_are_still_sent_when_the_first_two_to_respond_are_behind() {
    let mut world = healthy();
    world.crash(3);
    let old = world.processes[0].disk.clone();
    world.load(&SOUND, 200, 200 * MS);
    world.run_for(SECOND);
    let unsent = world.submit(1, Urgency::Urgent);
    world.crash_before_sending(1);
    world.crash(2);
    crash(&mut world, 0, Fate::Old, &old);
    // They answer before their own requests have brought them up to date.
    [0, 3].into_iter().for_each(|p| world.processes[p].slowness = 20 * MS);
    [0, 1, 3].into_iter().for_each(|p| world.start(p));
    world.run_for(100 * MS);
    world.start(2);
    world.run_for(5 * SECOND);
    assert!(world.checker.ordered.contains_key(&unsent));
}

/// The unsent block may be the vote that ends an epoch. The member's replay then takes it into the
/// next, where it is given no block of the last, and so does not see the twin.
#[test]
fn an_unsent_block_stays_unsent_when_another_run_has_signed_in_the_next_epoch() {
    for seed in 0..8 {
        let mut world = World::running(seed, Conditions::default());
        world.load(&SOUND, 200, 200 * MS);
        world.run_for(SECOND);
        let new = world.replace(Seat(3), 1, 0);
        let made = blocks_made(&world, 1);
        while blocks_made(&world, 1) < made + 1 {
            world.run_for(MS / 20);
        }
        // Its first block leaves, and it is the last to vote.
        world.run_for(world.conditions.sync);
        let without_unsent = world.processes[1].disk.clone();
        world.processes[1].paused_until = world.now + 8 * MS;
        world.crash_before_sending(1);
        let with_unsent = std::mem::replace(&mut world.processes[1].disk, without_unsent);

        world.start(1);
        world.run_for(20 * MS);
        world.crash(3);
        world.load(&SOUND, 200, SECOND);
        crash(&mut world, 1, Fate::Old, &with_unsent);
        // The newcomer starts from nothing, and learns the last epoch from seat 1 alone.
        [0, 2].into_iter().for_each(|p| world.cut(p, new));
        world.processes[new].paused_until = world.now + 100 * MS;
        [1, new].into_iter().for_each(|p| world.start(p));
        world.run_for(SECOND);
        world.heal();
        world.settle(&[0, 1, 2, new], true);
        assert_eq!(world.checker.equivocators, [], "seed {seed}");
    }
}

/// The others remember the junk, far ahead of the group, as its highest block.
#[test]
fn junk_from_a_time_when_its_key_lied_does_not_hide_an_unsent_block() {
    let mut world = healthy();
    world.set_lie(1, Some(Lie::Flood));
    world.load(&SOUND, 200, 200 * MS);
    world.set_lie(1, None);
    world.load(&SOUND, 200, 2 * SECOND);
    world.crash(3);
    world.settle(&SOUND, false);
    world.submit(1, Urgency::Urgent);
    world.crash_before_sending(1);
    world.start(1);
    world.settle(&SOUND, false);
}

/// The others heard its last block too late to log it, and the third is gone for good.
#[test]
fn a_member_whose_operator_clears_the_doubt_goes_on() {
    for lateness in [0, 2 * SECOND] {
        let mut world = healthy();
        world.load(&SOUND, 200, 200 * MS);
        world.processes[0].slowness = lateness;
        world.load(&[1, 2], 200, SECOND);
        [0, 2].into_iter().for_each(|p| world.crash(p));
        world.run_for(3 * SECOND);
        (world.processes[0].disk, world.processes[0].slowness) = (MemoryDisk::default(), 0);
        world.start(0);
        world.run_for(5 * SECOND);
        assert!(world.replica(0).status().has_lost_data && blocks_made(&world, 0) == 0);

        world.crash(0);
        world.processes[0].disk.apply(DiskOp::Doubt(false));
        world.start(0);
        world.submit(1, Urgency::Urgent);
        world.settle(&[0, 1, 3], true);
        assert_eq!(world.checker.equivocators, []);
    }
}

/// K10: all four come back with old logs, and with the history of commits that those lack.
fn with_history_ahead(in_doubt: bool) -> World {
    let mut world = healthy();
    world.load(&SOUND, 200, 200 * MS);
    world.run_for(SECOND);
    let old = ALL.map(|p| world.processes[p].disk.clone());
    world.load(&SOUND, 200, 200 * MS);
    world.run_for(SECOND);
    for (p, mut disk) in ALL.into_iter().zip(old) {
        world.flush(p);
        disk.history = world.processes[p].disk.history.clone();
        disk.apply(DiskOp::Doubt(in_doubt));
        crash(&mut world, p, Fate::Old, &disk);
        world.processes[p].may_halt = true;
    }
    ALL.into_iter().for_each(|p| world.start(p));
    world.load(&SOUND, 20, 8 * SECOND);
    world
}

#[test]
fn members_in_doubt_sign_no_block_while_their_history_is_ahead() {
    let world = with_history_ahead(true);
    assert_eq!(ALL.map(|p| blocks_made(&world, p)), [0; 4]);
    assert!(world.replica(0).status().history_ahead.is_some());
}

#[test]
#[should_panic(expected = "the group stays down")]
fn known_issue_a_group_whose_history_is_ahead_of_all_its_logs_stays_down() {
    assert!(blocks_made(&with_history_ahead(true), 0) > 0, "the group stays down");
}

/// The checker fails at a second certificate for one height.
#[test]
fn members_whose_disks_look_whole_certify_nothing_against_their_history() {
    let world = with_history_ahead(false);
    let reason = world.processes[0].halted.as_ref();
    assert!(reason.is_some_and(|it| it.contains("history holds another commit")), "{reason:?}");
}

/// A power cut can take a certificate from every log, and leave its commit in history.
#[test]
fn members_sign_again_what_their_history_holds() {
    let mut world = healthy();
    world.submit(0, Urgency::Urgent);
    world.run_for(100 * MS);
    for p in SOUND {
        let mut disk = world.processes[p].disk.clone();
        world.flush(p);
        disk.history = world.processes[p].disk.history.clone();
        assert_eq!(disk.height(), 1);
        crash(&mut world, p, Fate::Old, &disk);
    }
    world.crash(3);
    SOUND.into_iter().for_each(|p| world.start(p));
    world.submit(0, Urgency::Urgent);
    world.settle(&SOUND, false);
}

/// Seat 1 is back on a snapshot. Only seat 2 has heard the last of the `blocks` that it has made
/// since, and seat 2 stays silent.
fn restore_a_snapshot(blocks: u64) {
    let mut world = healthy();
    world.load(&SOUND, 200, 200 * MS);
    world.run_for(SECOND);
    let (snapshot, made) = (world.processes[1].disk.clone(), blocks_made(&world, 1));
    world.submit(1, Urgency::Urgent);
    while blocks > 1 && blocks_made(&world, 1) < made + blocks {
        world.run_for(MS / 10);
    }
    [(1, 0), (1, 3), (2, 0), (2, 1), (2, 3)].into_iter().for_each(|(a, b)| world.cut(a, b));
    world.run_for(5 * MS);
    crash(&mut world, 1, Fate::Old, &snapshot);
    world.processes[2].paused_until = world.now + 10 * SECOND;
    world.heal();
    world.start(1);
    world.run_for(5 * SECOND);
    assert!(world.checker.equivocators.is_empty(), "a round is signed twice");
}

#[test]
fn a_lost_proposal_is_not_signed_again_though_its_only_hearer_is_silent() {
    restore_a_snapshot(1);
}

/// Seat 1 has lost a vote, and sees just what it would after a power cut that seat 2 did not survive.
/// There is no fix (journal `bugs/kb6-snapshot-signs-twice`).
#[test]
#[should_panic(expected = "a round is signed twice")]
fn a_restored_snapshot_waits_for_the_only_member_that_knows_better() {
    restore_a_snapshot(2);
}

/// journal/bugs/doubt-beside-a-gone-member-stops-the-group.md
#[test]
#[should_panic(expected = "it waits for the member that is gone")]
fn known_issue_a_member_on_a_damaged_disk_signs_nothing_while_another_is_gone() {
    let mut world = healthy();
    world.load(&SOUND, 200, 200 * MS);
    world.crash(2);
    crash(&mut world, 0, Fate::Corrupt, &MemoryDisk::default());
    world.start(0);
    world.submit(1, Urgency::Urgent);
    world.run_for(60 * SECOND);
    assert!(blocks_made(&world, 0) > 0, "it waits for the member that is gone");
}
