//! One test for each rule that random faults would not pin down.

use harbourline_store::MemoryDisk;
use harbourline_types::io::Lie;
use harbourline_types::*;
use rand::prelude::*;

use super::random::LIES;
use super::toy;
use super::world::{Conditions, START, World};
use super::{MS, SECOND};
use crate::{Evidence, Phase, Settings, Urgency};

pub const ALL: [usize; 4] = [0, 1, 2, 3];
pub const SOUND: [usize; 3] = [0, 1, 2];

pub fn healthy() -> World {
    World::running(1, Conditions::default())
}

pub fn with_frequent_checkpoints() -> World {
    let settings =
        Settings { checkpoint_bytes: 40_000, checkpoint_ratio: 1, ..Settings::default() };
    World::running(1, Conditions { settings, ..Conditions::default() })
}

#[test]
fn an_input_costs_36_messages_and_then_the_group_is_silent() {
    let mut world = World::running(1, Conditions::all_working());
    world.submit(0, Urgency::Urgent);
    world.settle(&ALL, false);
    let before = world.messages;
    world.submit(2, Urgency::Urgent);
    world.run_for(60 * SECOND);
    assert_eq!((world.checker.answered.len(), world.messages - before), (2, 36));
    assert!(ALL.iter().all(|&p| world.replica(p).next_wake().is_none()));
}

#[test]
fn g7_the_spare_follows_without_signing_and_a_wave_costs_18_messages() {
    let mut world = healthy();
    world.load(&SOUND, 1_000, SECOND);
    let counters = |world: &World| [0, 3].map(|p| world.replica(p).status().counters.blocks_made);
    let (blocks, messages) = (counters(&world), world.messages);
    for _ in 0..100 {
        world.load(&SOUND, 1_000, 30 * MS);
        assert!(world.replica(3).is_caught_up() && world.replica(0).status().silent.is_empty());
        assert!(world.replica(3).certified_height() + 20 > world.replica(0).certified_height());
    }
    let waves = (counters(&world)[0] - blocks[0]) / 2;
    assert_eq!(counters(&world)[1], blocks[1]);
    assert!(
        world.messages - messages < waves * 18 + 100,
        "{} in {waves}",
        world.messages - messages
    );
    world.settle(&ALL, false);
    world.run_for(5 * SECOND);
    assert!(ALL.iter().all(|&p| world.replica(p).next_wake().is_none()));
}

#[test]
fn g7_the_spare_stands_in_for_a_paused_member_and_then_rests_again() {
    let mut world = healthy();
    world.load(&SOUND, 200, SECOND);
    world.processes[1].paused_until = world.now + SECOND;
    world.load(&[0, 2], 200, 500 * MS);
    assert_eq!((world.replica(0).demoted(), world.replica(3).is_resting()), (Some(Seat(1)), false));
    world.load(&[0, 2], 200, 3 * SECOND);
    assert_eq!((world.replica(0).demoted(), world.replica(3).is_resting()), (Some(Seat(3)), true));
}

#[test]
fn g1_each_input_of_a_large_commit_is_checked_by_one_member_besides_its_author() {
    let mut world = healthy();
    let burst = |world: &mut World| {
        (0..3_000).for_each(|n| _ = world.submit(n % 3, Urgency::Urgent));
        world.run_for(100 * MS);
        ALL.iter().map(|&p| world.replica(p).status().counters.inputs_checked).sum::<u64>()
    };
    let before = burst(&mut world);
    assert_eq!(burst(&mut world) - before, 3_000);
    world.settle(&ALL, false);
}

#[test]
fn a_busy_spread_group_certifies_within_four_delays_and_then_falls_silent() {
    let mut world = World::running(1, Conditions { delay: 40 * MS, ..Conditions::default() });
    world.load(&SOUND, 5, 2 * SECOND);
    let first = world.submitted.len();
    world.load(&SOUND, 5, 20 * SECOND);
    world.settle(&ALL, false);
    assert!(world.waits(first).last() < Some(&(165 * MS)), "{:?}", world.waits(first));
    world.run_for(5 * SECOND);
    assert!(ALL.iter().all(|&p| world.replica(p).next_wake().is_none()));
}

#[test]
fn r1_in_one_room_a_sound_member_signs_only_decided_headers_whatever_twins_a_liar_sends() {
    for seed in 0..20 {
        let mut world = World::running(seed, Conditions::default());
        world.load(&SOUND, 1_000, 100 * MS);
        world.set_lie(2, Some(Lie::Equivocate));
        world.load(&SOUND, 1_000, 300 * MS);
        world.set_lie(2, None);
        world.settle(&ALL, true);
        assert!(world.check_endorsements(2) > 10);
    }
}

#[test]
fn g7_a_dead_spare_is_reported() {
    let mut world = healthy();
    world.crash(3);
    world.load(&SOUND, 50, 4 * SECOND);
    assert_eq!(world.replica(0).status().silent, [Seat(3)]);
}

#[test]
fn a_lazy_input_waits_for_a_ride() {
    let mut world = healthy();
    world.submit(0, Urgency::Lazy);
    world.run_for(12 * MS);
    assert!(world.checker.ordered.is_empty());
    world.submit(1, Urgency::Urgent);
    world.run_for(9 * MS);
    assert_eq!(world.checker.ordered[&0], world.checker.ordered[&1]);
}

#[test]
fn three_members_found_a_group() {
    let mut world = World::new(1, Conditions::default());
    for p in SOUND {
        world.start(p);
        world.run_for(30 * MS);
    }
    world.submit(0, Urgency::Urgent);
    world.run_for(300 * MS);
    assert_eq!(world.checker.answered.len(), 1);
}

#[test]
fn g2_a_paused_member_loses_its_slot_and_regains_it() {
    let mut world = World::running(1, Conditions::all_working());
    world.processes[3].paused_until = world.now + SECOND;
    world.load(&SOUND, 200, 300 * MS);
    assert_eq!(
        (world.replica(0).demoted(), world.replica(0).status().silent),
        (Some(Seat(3)), vec![Seat(3)])
    );
    assert_eq!(world.replica(0).status().counters.slot_timeouts, 1);
    world.load(&SOUND, 200, 2 * SECOND);
    assert_eq!(world.replica(0).demoted(), None);
}

#[test]
fn g4_the_inputs_of_a_block_that_came_too_late_are_ordered_after_all() {
    let mut world = healthy();
    SOUND.into_iter().for_each(|p| world.cut(3, p));
    world.load(&ALL, 200, 2 * SECOND);
    world.heal();
    world.settle(&ALL, false);
    assert!(world.replica(3).status().counters.inputs_requeued > 0);
}

#[test]
fn g5_an_input_after_a_quiet_spell_gets_the_present_time() {
    for (skew, dead) in [(0, false), (-600_000, false), (600_000, false), (0, true)] {
        let mut world = healthy();
        world.processes[3].skew = skew;
        if dead {
            world.crash(3);
        }
        for p in SOUND {
            world.run_for(3_600 * SECOND);
            let (number, wall) = (world.submit(p, Urgency::Urgent), START + world.now / MS);
            world.run_for(SECOND);
            assert!(world.checker.ordered[&number].1.abs_diff(wall) < 5, "{skew} {dead}");
        }
    }
}

#[test]
fn g5_an_input_that_joins_an_old_round_gets_the_present_time() {
    let mut world = World::running(1, Conditions::all_working());
    // The first input sets a timer, so the round to miss is the second's.
    world.submit(0, Urgency::Urgent);
    world.run_for(SECOND);
    world.submit(0, Urgency::Urgent);
    let made = |world: &World| world.replica(2).status().counters.blocks_made;
    let before = made(&world);
    while made(&world) == before {
        world.run_for(50);
    }
    world.run_for(world.conditions.sync);
    world.processes[2].paused_until = world.now + 60 * SECOND;
    world.run_for(60 * SECOND - 1);
    let (number, wall) = (world.submit(2, Urgency::Urgent), START + world.now / MS);
    world.run_for(SECOND);
    assert!((wall..wall + 20).contains(&world.checker.ordered[&number].1));
}

#[test]
fn g5_a_member_with_a_fast_clock_still_gets_its_inputs_ordered_at_the_true_time() {
    let mut world = healthy();
    world.processes[1].skew = 3_600_000;
    world.load(&[1], 20, 40 * SECOND);
    let (number, wall) = (world.submit(1, Urgency::Urgent), START + world.now / MS);
    world.settle(&ALL, false);
    assert!(world.checker.ordered[&number].1.abs_diff(wall) < 30);
    assert!(world.waits(0).last() < Some(&(40 * MS)));
}

#[test]
fn g5_timers_fire_after_the_whole_group_jumps_forward_and_back() {
    let mut world = healthy();
    for skew in [86_400_000, 0] {
        world.processes.iter_mut().for_each(|process| process.skew = skew);
        world.load(&ALL, 2, 40 * SECOND);
    }
    world.settle(&ALL, false);
    assert!(world.replica(0).group_time() > START + 86_400_000);
    while !world.submit(0, Urgency::Urgent).is_multiple_of(toy::TIMER_EVERY) {}
    world.run_for(toy::TIMER * MS);
    assert!(!world.replica(0).machine().timers.is_empty());
    world.run_for(2 * toy::TIMER * MS);
    assert!(world.replica(0).machine().timers.is_empty());
}

#[test]
fn g5_clocks_that_go_back_and_mend_do_not_put_time_ahead() {
    for (back, restart) in [(600_000, false), (START as i64, false), (START as i64, true)] {
        let mut world = healthy();
        world.load(&ALL, 20, SECOND);
        for skew in [-back, 0] {
            world.processes.iter_mut().for_each(|process| process.skew = skew);
            if restart {
                ALL.into_iter().for_each(|p| world.crash(p));
                ALL.into_iter().for_each(|p| world.start(p));
            }
            let before = world.replica(0).group_time();
            world.load(&ALL, 20, 40 * SECOND);
            assert!(world.replica(0).group_time() > before + 15_000, "time must run on");
        }
        let (time, wall) = (world.replica(0).group_time(), START + world.now / MS);
        assert!((wall - 1_000..=wall).contains(&time), "{back} {restart}: {time} at {wall}");
    }
}

#[test]
fn g5_clocks_that_fall_for_a_moment_of_a_quiet_spell_leave_no_lag() {
    let mut world = healthy();
    world.load(&ALL, 20, SECOND);
    world.run_for(300 * SECOND);
    for skew in [-600_000, 0] {
        world.processes.iter_mut().for_each(|process| process.skew = skew);
        // Any event makes a member look at its clock.
        [(0, 1), (2, 3)].into_iter().for_each(|(a, b)| world.reconnect(a, b));
        world.run_for(SECOND);
    }
    let (number, wall) = (world.submit(0, Urgency::Urgent), START + world.now / MS);
    world.run_for(SECOND);
    assert_eq!(world.checker.ordered[&number].1.abs_diff(wall) / 100, 0);
}

#[test]
fn g5_a_start_after_a_long_silence_needs_other_clocks() {
    let mut world = World::beside_another_group(Conditions::default());
    let restart = |world: &mut World, members: &[usize]| {
        world.run_for(700 * SECOND);
        members.iter().for_each(|&p| world.crash(p));
        members.iter().for_each(|&p| world.start(p));
        world.run_for(60 * SECOND);
        members.iter().all(|&p| world.replica(p).is_caught_up())
    };
    assert!(restart(&mut world, &ALL), "a new group does not wait");
    assert!(restart(&mut world, &[0, 1]), "two running members bear a clock out");

    let time = world.replica(0).group_time();
    assert!(!restart(&mut world, &ALL) && world.replica(0).status().awaits_clocks);
    assert_eq!(world.replica(0).group_time(), time);
    world.conditions.settings.trust_clock = true;
    assert!(restart(&mut world, &ALL));
}

#[test]
fn g5_restarts_in_turn_make_no_leap_of_a_step_of_all_clocks() {
    for wait in [SECOND, 40 * SECOND] {
        let mut world = healthy();
        world.processes.iter_mut().for_each(|process| process.skew = 300_000);
        world.load(&[0], 5, wait);
        for p in ALL {
            let (through, began) = ((p + 1) % 4, world.now);
            let before = world.replica(through).group_time();
            world.crash(p);
            world.start(p);
            world.load(&[through], 20, 3 * SECOND);
            let gained = world.replica(through).group_time() - before;
            assert!(gained <= 2 * (world.now - began) / MS + 3_000, "it gained {gained} ms");
        }
    }
}

#[test]
fn k1_a_member_alone_neither_signs_nor_answers() {
    let mut world = healthy();
    [1, 2, 3].into_iter().for_each(|p| world.crash(p));
    world.start(3);
    world.submit(3, Urgency::Urgent);
    world.run_for(20 * SECOND);
    assert_eq!(
        (world.replica(3).phase(), world.replica(3).status().counters.blocks_made),
        (Phase::Joining, 0)
    );
}

#[test]
fn k1_a_power_cut_loses_nothing_certified_even_if_one_member_never_returns() {
    for seed in 0..20 {
        let mut world = World::running(seed, Conditions::default());
        let duration = world.rng.random_range(50 * MS..100 * MS);
        world.load(&ALL, 2_000, duration);
        ALL.into_iter().for_each(|p| world.crash(p));
        let certified = world.checker.ordered.clone();
        SOUND.into_iter().for_each(|p| world.start(p));
        world.run_for(SECOND);
        assert!(SOUND.iter().all(|&p| {
            certified.keys().all(|number| world.replica(p).machine().seen.contains(number))
        }));
        assert!(world.checker.equivocators.is_empty());
    }
}

#[test]
fn k3_the_log_stays_bounded_and_a_member_back_from_long_away_fetches_a_checkpoint() {
    let mut world = with_frequent_checkpoints();
    world.crash(3);
    for _ in 0..10 {
        world.load(&SOUND, 100, SECOND);
        assert!(world.processes[0].disk.log_bytes() < 160_000);
    }
    world.start(3);
    world.load(&SOUND, 100, 2 * SECOND);
    assert_eq!(world.replica(3).phase(), Phase::Active);
    assert_eq!(world.replica(3).status().counters.checkpoints_fetched, 1);
    world.crash(0);
    world.load(&[3], 100, SECOND);
    world.settle(&[1, 2, 3], true);
}

#[test]
fn k3_a_member_that_lacks_a_long_log_gets_a_fresh_checkpoint_but_not_again_and_again() {
    let settings =
        Settings { checkpoint_bytes: 40_000, checkpoint_ratio: 1_000_000, ..Settings::default() };
    let mut world =
        World::running(1, Conditions { settings, delay: 10 * MS, ..Conditions::default() });
    for (checkpoint, from_log) in [(2, false), (2, true)] {
        world.crash(3);
        world.processes[3].disk = MemoryDisk::default();
        world.load(&SOUND, 100, 15 * SECOND);
        world.start(3);
        world.load(&SOUND, 100, 3 * SECOND);
        world.settle(&ALL, false);
        let status = world.replica(3).status();
        assert_eq!((status.phase, status.checkpoint), (Phase::Active, checkpoint));
        assert_eq!(status.counters.inputs_ordered > 1_000, from_log);
    }
}

#[test]
fn k3_a_transfer_survives_forged_chunks_and_lost_links() {
    let mut world = with_frequent_checkpoints();
    world.crash(3);
    world.load(&SOUND, 1_000, 2 * SECOND);
    world.set_lie(0, Some(Lie::Forge));
    world.start(3);
    for step in 0..20 {
        world.run_for(10 * MS);
        world.reconnect(3, 1 + step % 2);
    }
    world.settle(&[1, 2, 3], false);
    assert_eq!(world.replica(3).status().counters.checkpoints_fetched, 1);
}

/// One member's checkpoint covers a round whose last votes the others had not synced. They jump to
/// it, and their own votes are then on no other disk.
#[test]
fn k3_a_member_that_installs_a_checkpoint_keeps_its_later_blocks() {
    let settings = Settings { checkpoint_bytes: 100, checkpoint_ratio: 0, ..Settings::default() };
    let mut installed = 0;
    for seed in 0..60 {
        let mut world = World::running(seed, Conditions { settings, ..Conditions::default() });
        let saved =
            |world: &World| SOUND.map(|p| world.replica(p).status().counters.checkpoints_saved);
        world.load(&SOUND, 100, 100 * MS);
        world.run_for(SECOND);
        let before = saved(&world);
        for step in 0..10_000u64 {
            if saved(&world) != before {
                break;
            }
            if step.is_multiple_of(200) {
                world.submit(0, Urgency::Urgent);
            }
            world.run_for(MS / 4);
        }
        ALL.into_iter().for_each(|p| world.crash(p));
        SOUND.into_iter().for_each(|p| world.start(p));
        world.submit(0, Urgency::Urgent);
        world.settle(&SOUND, true);
        installed += SOUND
            .map(|p| world.replica(p).status().counters.checkpoints_fetched)
            .iter()
            .sum::<u64>();
    }
    assert!(installed > 0);
}

#[test]
fn k3_a_dead_member_does_not_hold_up_a_transfer() {
    for dead in SOUND {
        let mut world = with_frequent_checkpoints();
        world.crash(3);
        world.load(&SOUND, 100, 3 * SECOND);
        world.crash(dead);
        world.start(3);
        world.run_for(300 * MS);
        assert_eq!(world.replica(3).status().counters.checkpoints_fetched, 1);
    }
}

#[test]
fn k3_a_member_back_from_a_short_absence_reads_the_log() {
    let mut world = healthy();
    world.crash(3);
    world.load(&SOUND, 200, 3 * SECOND);
    world.start(3);
    world.load(&SOUND, 200, 500 * MS);
    assert_eq!(
        (world.replica(3).phase(), world.replica(3).status().counters.checkpoints_fetched),
        (Phase::Active, 0)
    );
}

#[test]
fn g3_a_member_behind_a_slow_link_is_not_sent_the_log_over_and_over() {
    const RATE: u64 = 40_000;
    let mut world = healthy();
    world.crash(1);
    world.load(&[0, 2], 100, 8 * SECOND);
    world.run_for(SECOND);
    world.processes.iter_mut().for_each(|process| process.reads_in_full = true);
    let least = world.processes[0].disk.log_bytes() as u64 * SECOND / RATE;
    world.processes[1].line = Some((RATE, 0));
    world.start(1);
    world.run_for(2 * least);
    assert_eq!(world.replica(1).certified_height(), world.replica(0).certified_height());
    assert!(world.replica(1).is_caught_up());
}

/// It holds so many blocks that it fetches by pages, whose answers pass over certificates.
#[test]
fn g3_a_member_that_catches_up_slowly_under_load_gets_the_certificates_that_it_missed() {
    let mut world = healthy();
    world.processes.iter_mut().for_each(|process| process.reads_in_full = true);
    world.crash(1);
    world.load(&[0], 80, 60 * SECOND);
    world.processes[1].line = Some((250_000, 0));
    world.start(1);
    world.load(&[0], 80, 30 * SECOND);
    world.processes[1].line = None;
    world.settle(&ALL, true);
}

/// A request lists the blocks that it holds, which are thousands.
#[test]
fn g3_a_member_does_not_fill_a_thin_uplink_with_its_requests() {
    let mut world = healthy();
    world.processes.iter_mut().for_each(|process| process.reads_in_full = true);
    world.crash(1);
    world.load(&[0], 80, 60 * SECOND);
    (world.processes[1].line, world.processes[1].uplink) = (Some((250_000, 0)), Some((32_000, 0)));
    world.start(1);
    world.load(&[0], 80, 30 * SECOND);
    world.run_for(90 * SECOND);
    assert_eq!(world.replica(1).certified_height(), world.replica(0).certified_height());
    assert!(world.replica(1).is_caught_up());
}

#[test]
fn members_are_replaced_under_load_and_the_new_ones_carry_the_quorum() {
    let mut world = with_frequent_checkpoints();
    let mut members = ALL;
    for (epoch, seat) in [(1, 3), (2, 1)] {
        world.load(&members, 100, SECOND);
        let (old, new) = (members[seat], world.replace(Seat::wrapping(seat), epoch, 0));
        world.load(&[0, 2], 500, 200 * MS);
        assert_eq!(world.replica(old).phase(), Phase::Unseated);
        world.crash(old);
        world.start(new);
        members[seat] = new;
        world.load(&[0, 2], 100, SECOND);
    }
    members.into_iter().for_each(|p| world.crash(p));
    members[1..].iter().for_each(|&p| world.start(p));
    world.load(&members[1..], 100, SECOND);
    world.settle(&members[1..], true);
    assert_eq!(world.checker.headers.values().last().unwrap().epoch, 2);
    assert!(world.checker.equivocators.is_empty());
}

/// The spare is needed at once, when it is several checkpoints behind and in the old epoch.
#[test]
fn g7_the_spare_takes_over_at_a_handover_without_a_checkpoint() {
    let settings = Settings { checkpoint_bytes: 2_000, checkpoint_ratio: 0, ..Settings::default() };
    for seed in 0..10 {
        let conditions = Conditions { delay: 10 * MS, settings, ..Conditions::default() };
        let mut world = World::running(seed, conditions);
        world.load(&SOUND, 100, 500 * MS + seed * 15 * MS);
        world.replace(Seat(1), 1, 0);
        while world.replica(1).phase() != Phase::Unseated {
            world.load(&[0, 2], 500, MS);
        }
        world.crash(1);
        let first = world.submitted.len();
        world.load(&[0, 2], 100, 500 * MS);
        world.settle(&[0, 2, 3], false);
        assert_eq!(world.replica(3).status().counters.checkpoints_fetched, 0);
        assert!(world.waits(first).last() < Some(&(150 * MS)), "{:?}", world.waits(first).last());
    }
}

#[test]
fn a_member_that_has_stopped_lying_can_stand_in_for_the_next_to_fail() {
    for (lie, liar, restart) in
        LIES.into_iter().flat_map(|lie| [(lie, 2, false), (lie, 2, true), (lie, 3, true)])
    {
        let mut world = healthy();
        world.set_lie(liar, Some(lie));
        world.load(&[0, 1, liar], 200, SECOND);
        world.set_lie(liar, None);
        if restart {
            world.crash(liar);
            world.start(liar);
        }
        world.reconnect(0, liar);
        world.load(&[0, 1], 200, SECOND);
        world.crash(1);
        let first = world.submitted.len();
        world.load(&[0], 200, SECOND);
        world.run_for(SECOND);
        let waits = world.waits(first);
        assert_eq!(waits.len(), world.submitted.len() - first, "{lie:?} in seat {liar}");
        assert!(waits.last() < Some(&(250 * MS)), "{lie:?} in seat {liar}: {:?}", waits.last());
    }
}

#[test]
fn an_equivocator_and_twins_leave_signed_evidence() {
    for twins in [false, true] {
        let mut world = healthy();
        let other =
            if twins { world.add_process(Seat(3), world.processes[3].key.clone()) } else { 3 };
        if twins {
            world.start(other)
        } else {
            world.set_lie(3, Some(Lie::Equivocate))
        }
        world.load(&[0, 1, 2, 3, other], 500, SECOND);
        let [Evidence::Equivocation(heads)] = &world.replica(0).status().evidence[..] else {
            panic!("no evidence")
        };
        assert!(
            heads
                .iter()
                .all(|signed| signed.verify(world.genesis.id(), world.replica(0).committee()))
        );
        assert!(
            heads[0].head != heads[1].head
                && heads
                    .iter()
                    .all(|s| (s.head.author, s.head.round) == (Seat(3), heads[0].head.round))
        );
    }
}

#[test]
fn evidence_outlasts_checkpoints_and_restarts_and_counts_until_the_liar_is_replaced() {
    let mut world = with_frequent_checkpoints();
    world.set_lie(3, Some(Lie::Equivocate));
    world.load(&ALL, 500, SECOND);
    world.set_lie(3, None);
    let (evidence, before) = (world.replica(0).status().evidence, world.replica(0).status());
    world.load(&[0, 1, 2], 500, 5 * SECOND);
    assert!(!evidence.is_empty() && world.replica(0).status().checkpoint > before.checkpoint + 2);
    world.crash(0);
    world.start(0);
    assert_eq!(world.replica(0).status().evidence, evidence);

    let file = world.processes[0].disk.recover().evidence.remove(0);
    let mut proof: crate::Accusation = serde_json::from_slice(&file).unwrap();
    let mut verifier = harbourline_types::Verifier::new(world.genesis.clone());
    assert_eq!(proof.culprit(&mut verifier).unwrap().key, world.processes[3].key.public());
    let block = proof.evidence.block().clone();
    proof.evidence = Evidence::Equivocation(Box::new([block.clone(), block]));
    assert_eq!(proof.culprit(&mut verifier), Err(crate::Unproved::NoConflict));

    world.crash(3);
    world.hand_over(Seat(3), (1, world.processes[3].key.clone()), 1);
    world.run_for(5 * SECOND);
    let status = world.replica(0).status();
    assert_eq!((status.epoch, status.evidence), (1, evidence), "only its address is new");

    world.replace(Seat(3), 2, 1);
    world.run_for(5 * SECOND);
    let status = world.replica(0).status();
    assert_eq!((status.epoch, status.evidence), (2, Vec::new()));
}

#[test]
fn mangled_messages_from_one_member_change_nothing() {
    let mut world = with_frequent_checkpoints();
    world.checker.keep_samples = true;
    world.load(&ALL, 100, 2 * SECOND);
    world.crash(2);
    world.processes[2].disk = MemoryDisk::default();
    world.start(2);
    world.settle(&ALL, true);
    let samples = std::mem::take(&mut world.checker.samples);
    world.checker.keep_samples = false;
    for step in 0..20_000 {
        let kind = samples.values().choose(&mut world.rng).unwrap();
        let mut bytes = kind.choose(&mut world.rng).unwrap().clone();
        let at = world.rng.random_range(0..bytes.len());
        match step % 2 {
            0 => bytes[at] = world.rng.random(),
            _ => drop(bytes.splice(at..=at, codec::encode(&u64::MAX))),
        }
        if let Ok(message) = codec::decode(&bytes) {
            world.inject(0, Seat(3), message);
        }
        if step % 200 == 0 {
            world.submit(0, Urgency::Urgent);
        }
        // Slowly enough that the budget for waste lets them through.
        world.run_for(5 * MS);
    }
    assert_eq!(samples.len(), 7, "a kind of message was not tried");
    world.settle(&SOUND, false);
}

/// A member that gave each round a job would never gain on a group whose rounds are as quick as its jobs.
#[test]
fn a_member_that_catches_up_spends_no_job_on_a_round_with_no_inputs() {
    let settings = Settings { large_commit_bytes: 1, ..Settings::default() };
    let mut world = World::running(1, Conditions { settings, ..Conditions::default() });
    world.crash(2);
    const INPUTS: u64 = 12;
    for _ in 0..INPUTS {
        world.submit(0, Urgency::Urgent);
        world.run_for(SECOND);
    }
    let before = world.executions;
    world.start(2);
    world.settle(&ALL, false);
    assert!(world.replica(2).status().decided_round >= 2 * INPUTS);
    assert_eq!(world.executions - before, INPUTS);
}

#[test]
fn a_machine_that_is_always_at_work_pauses_for_one_who_asks() {
    let longest_wait = |probe: super::world::Probe| {
        let mut settings = Settings { large_commit_bytes: 1, ..Settings::default() };
        settings.pacing.wave_gap = 0;
        let quick = Conditions { settings, delay: 100, jitter: 10, sync: 100, has_seals: false };
        let mut world = World::running(1, quick);
        for step in 0..2_500 {
            if step == 500 {
                world.probe.0 = probe;
            }
            world.submit(0, Urgency::Urgent);
            world.run_for(200);
        }
        let times = std::mem::take(&mut world.probe.1);
        world.settle(&ALL, false);
        times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap()
    };
    let unasked = longest_wait(|it| !it.is_executing());
    let asked = longest_wait(|it| it.ask_for_machine());
    // Two jobs may be under way, of up to 8 ms each.
    assert!(asked <= 17 * MS && unasked > 2 * asked, "{unasked} and {asked}");
}

#[test]
fn a_member_saves_a_checkpoint_that_it_passes_after_the_others_have_restarted() {
    let mut world = with_frequent_checkpoints();
    world.crash(3);
    while world.saved(0).is_none() {
        world.load(&SOUND, 200, 20 * MS);
    }
    world.settle(&SOUND, true);
    // Its log has the commit, and it was stopped before it had saved the checkpoint.
    world.flush(2);
    SOUND.into_iter().for_each(|p| world.crash(p));
    let segments = std::mem::take(&mut world.processes[2].disk).segments;
    world.processes[2].disk.segments = segments;
    assert!(world.saved(2).is_none());
    SOUND.into_iter().for_each(|p| world.start(p));
    world.run_for(5 * SECOND);
    assert_eq!(world.saved(2).map(|it| it.manifest), world.saved(0).map(|it| it.manifest));
}

/// journal/bugs/cut-off-restart-takes-no-cancels.md
#[test]
#[should_panic(expected = "it waits for another group's clocks")]
fn known_issue_a_group_that_starts_cut_off_after_ten_minutes_serves_nothing() {
    let mut world = World::beside_another_group(Conditions::default());
    ALL.into_iter().for_each(|p| world.start(p));
    world.run_for(10 * SECOND);
    world.load(&ALL, 200, SECOND);
    assert!(world.replica(0).height() > 1);
    ALL.into_iter().for_each(|p| world.crash(p));
    world.run_for(700 * SECOND);
    ALL.into_iter().for_each(|p| world.start(p));
    world.run_for(60 * SECOND);
    assert!(!world.replica(0).status().awaits_clocks, "it waits for another group's clocks");
}
