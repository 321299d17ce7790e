//! R6: ledgers that differ never go unnoticed.

use harbourline_types::{SEATS, Seat};

use super::scenarios::SOUND;
use super::world::{Conditions, World};
use super::{MS, SECOND};
use crate::{Disagreement, Urgency};

/// A group with a resting spare, whose `buggy` members make something else of the last of its inputs.
/// Gives the height of that commit too.
fn split(buggy: &[usize], delay: u64) -> (World, u64) {
    let mut world = World::new(1, Conditions { delay, ..Conditions::default() });
    buggy.iter().for_each(|&p| world.processes[p].bug = Some(3));
    (0..SEATS).for_each(|p| world.start(p));
    for p in SOUND {
        world.run_for(2 * SECOND);
        world.submit(p, Urgency::Urgent);
    }
    world.run_for(2 * SECOND);
    assert!(world.replica(3).is_resting());
    let height = world.replica(0).certified_height() + 1;
    assert_eq!(world.submit(0, Urgency::Urgent), 3);
    world.run_for(2 * SECOND);
    (world, height)
}

fn near_and_far<T: Copy>(case: T) -> [(T, u64); 2] {
    [(case, MS), (case, 40 * MS)]
}

#[test]
fn in_an_even_split_each_member_names_the_height_and_the_other_side() {
    let sides = [([0, 1], [2, 3]), ([0, 2], [1, 3]), ([0, 3], [1, 2])];
    for ((buggy, others), delay) in sides.into_iter().flat_map(near_and_far) {
        let (world, height) = split(&buggy, delay);
        for (side, other_side) in [(buggy, others), (others, buggy)] {
            let named = Disagreement { height, seats: other_side.map(Seat::wrapping).into() };
            side.iter().for_each(|&p| assert_eq!(world.replica(p).disagreement().unwrap(), named));
        }
    }
}

#[test]
fn one_member_that_differs_halts_even_if_it_rests_and_the_others_go_on() {
    for (buggy, delay) in (0..SEATS).flat_map(near_and_far) {
        let (world, height) = split(&[buggy], delay);
        let reason = world.processes[buggy].halted.as_ref().expect("it halts");
        assert!(reason.ends_with(&format!("the other three at height {height}")), "{reason}");
        for replica in (0..SEATS).filter(|p| *p != buggy).map(|p| world.replica(p)) {
            assert_eq!((replica.certified_height(), replica.disagreement()), (height, None));
        }
    }
}
