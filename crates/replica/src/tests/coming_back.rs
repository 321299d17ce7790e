//! A member that comes back under load is soon at work (K1, K3).

use harbourline_store::MemoryDisk;
use harbourline_types::Micros;

use super::scenarios::{ALL, SOUND};
use super::world::{Conditions, World};
use super::{MS, SECOND};
use crate::{Counters, Phase, Settings};

/// Three sites, and a group that makes only its first checkpoint unasked.
fn with_long_logs() -> World {
    let settings =
        Settings { checkpoint_bytes: 40_000, checkpoint_ratio: 1_000_000, ..Settings::default() };
    World::running(1, Conditions { settings, delay: 40 * MS, ..Conditions::default() })
}

fn counters(world: &World, p: usize) -> Counters {
    world.replica(p).status().counters
}

/// Starts `p` under load, and gives the time until it has made a block and certified what the others have.
fn time_to_work(world: &mut World, p: usize) -> Micros {
    let began = world.now;
    world.start(p);
    let is_level = |world: &World| {
        world.replica(p).certified_height() + 5 >= world.replica(0).certified_height()
    };
    while counters(world, p).blocks_made == 0 || !is_level(world) {
        world.load(&[0], 100, 20 * MS);
        assert!(world.now < began + 60 * SECOND, "it never works");
    }
    world.now - began
}

/// The group goes on with `p` and two others, and nobody has signed twice.
fn assert_carries_the_quorum(world: &mut World, p: usize) {
    assert!(!world.replica(p).status().has_lost_data);
    world.crash(0);
    world.load(&[p], 100, SECOND);
    world.settle(&[1, 2, 3], true);
    assert_eq!(world.checker.equivocators, []);
}

#[test]
fn a_member_leaves_a_long_replay_for_a_fresh_checkpoint() {
    let mut world = with_long_logs();
    world.load(&SOUND, 100, 20 * SECOND);
    world.crash(1);
    world.load(&[0], 100, SECOND);
    world.processes[1].read_time = 80 * MS;
    time_to_work(&mut world, 1);
    let Counters { checkpoints_fetched, inputs_ordered, .. } = counters(&world, 1);
    assert_eq!(checkpoints_fetched, 1);
    assert!(inputs_ordered < world.submitted.len() as u64 * 3 / 4, "it ran {inputs_ordered}");
    assert_carries_the_quorum(&mut world, 1);
}

/// The rest of the log holds blocks that it has signed, and must stay on its disk.
#[test]
fn a_checkpoint_from_the_middle_of_its_log_leaves_a_member_the_rest() {
    let mut world = with_long_logs();
    world.load(&SOUND, 100, 20 * SECOND);
    // It is still encoding the checkpoint that the spare's loss brings about, when it crashes.
    world.processes[1].withholds_checkpoint_votes = true;
    world.crash(3);
    world.processes[3].disk = MemoryDisk::default();
    world.saves_with_two_votes = true;
    world.processes[1].job_time = 60 * SECOND;
    time_to_work(&mut world, 3);
    world.load(&SOUND, 100, SECOND);
    assert!(world.saved(1).unwrap().manifest.number() < world.saved(0).unwrap().manifest.number());
    world.crash(1);
    (world.processes[1].job_time, world.processes[1].read_time) = (0, 80 * MS);
    world.run_for(60 * SECOND);
    world.start(1);
    while counters(&world, 1).checkpoints_fetched == 0 {
        assert_ne!(world.replica(1).phase(), Phase::Active);
        world.run_for(MS);
    }
    assert!(counters(&world, 1).inputs_ordered < world.submitted.len() as u64 * 3 / 4);
    let height = world.replica(1).height();
    assert!(height > world.saved(1).unwrap().manifest.position.height + 10);
    ALL.into_iter().for_each(|p| world.crash(p));
    world.start(1);
    world.run_for(5 * SECOND);
    assert!(world.replica(1).height() + 2 >= height);
    [0, 2, 3].into_iter().for_each(|p| world.start(p));
    world.settle(&ALL, true);
    assert_carries_the_quorum(&mut world, 1);
}

/// Only member 0 gets the votes to save it, so the others must not count on that one's history.
#[test]
fn members_that_jump_to_a_checkpoint_that_they_signed_before_a_power_cut_keep_its_history() {
    let mut world = with_long_logs();
    world.load(&SOUND, 100, 20 * SECOND);
    world.processes[0].withholds_checkpoint_votes = true;
    world.crash(3);
    world.processes[3].disk = MemoryDisk::default();
    time_to_work(&mut world, 3);
    let height = world.saved(0).unwrap().manifest.position.height;
    for p in [1, 2] {
        assert!(world.saved(p).unwrap().manifest.position.height < height);
        world.crash(p);
        world.processes[p].read_time = 80 * MS;
        time_to_work(&mut world, p);
        assert_eq!(counters(&world, p).checkpoints_fetched, 1);
        let held = world.processes[p].disk.history.range(..=height).count();
        assert_eq!(held as u64, height, "member {p} has lost commits");
    }
}

#[test]
fn each_member_that_comes_back_empty_fetches_one_checkpoint_and_little_log() {
    let mut world = with_long_logs();
    for p in [1, 2, 3] {
        world.load(&SOUND, 100, 15 * SECOND);
        world.crash(p);
        world.processes[p].disk = MemoryDisk::default();
        time_to_work(&mut world, p);
        let Counters { checkpoints_fetched, inputs_ordered, .. } = counters(&world, p);
        assert_eq!(checkpoints_fetched, 1, "{p}");
        assert!(inputs_ordered < 1_000, "{p} ran {inputs_ordered}");
    }
}

/// Its ledger runs about six times as fast as the group, and the answers of one member come about as fast.
/// So it must do both at once.
#[test]
fn a_member_catches_up_four_times_as_fast_as_its_group_runs() {
    const AWAY: Micros = 30 * SECOND;
    let mut conditions = Conditions { delay: 40 * MS, ..Conditions::default() };
    conditions.settings.large_commit_bytes = 0;
    let mut world = World::running(1, conditions);
    world.load(&SOUND, 100, SECOND);
    world.crash(1);
    world.load(&[0], 100, AWAY);
    world.processes[1].job_time = 3 * MS;
    let took = time_to_work(&mut world, 1);
    assert!(4 * took < AWAY + took, "it took {took} µs");
    assert_carries_the_quorum(&mut world, 1);
}
