//! A group whose members are at different sites.

use harbourline_types::io::Now;
use harbourline_types::{Digest, GroupId, Input, Micros, Millis, Record, Word, WordBody, fixture};
use rand::prelude::*;

use super::scenarios::{ALL, SOUND};
use super::sealing::sealing;
use super::world::{Conditions, START, World};
use super::{MS, SECOND, toy};
use crate::Urgency;

const HOP: Micros = 40 * MS;

/// Seals and words in every round.
pub fn load(world: &mut World, to: &[usize], duration: Micros) {
    let end = world.now + duration;
    while world.now < end {
        let p = *to.choose(&mut world.rng).unwrap();
        world.give(p, toy::word(world.genesis.id(), world.now), Urgency::Urgent);
        world.load(to, 50, 1);
    }
}

fn wall(at: Micros) -> Millis {
    START + at / MS
}

fn busy(seed: u64) -> World {
    let mut world = sealing(seed, Conditions { delay: HOP, ..Conditions::default() });
    load(&mut world, &SOUND, 2 * SECOND);
    world
}

#[test]
fn r1_a_stream_and_a_seal_each_take_three_hops() {
    let mut world = busy(1);
    let (first, messages, began) = (world.submitted.len(), world.messages, world.now);
    load(&mut world, &SOUND, 5 * SECOND);
    // A round's block and signature share a message.
    assert!(world.messages - messages < 7 * 5 * SECOND / HOP, "{}", world.messages - messages);
    world.settle(&ALL, false);
    // Each also waits for up to a round to begin.
    let words = world.checker.words.range(began..).map(|(given, certified)| certified - given);
    assert!(words.max().unwrap() < 4 * HOP + 10 * MS);
    assert!(*world.waits(first).last().unwrap() < 4 * HOP + 10 * MS);
    for (number, (_, time)) in world.checker.ordered.range(first as u64..) {
        assert!(*time <= wall(world.submitted[*number as usize].0 + HOP + 10 * MS));
    }
}

/// A seal that has been read must not lapse, and a stream must not get an old time (G5).
#[test]
fn g5_a_stall_gives_neither_a_request_a_new_time_nor_a_stream_an_old_one() {
    let mut world = busy(2);
    let round = world.replica(0).status().round;
    while SOUND.iter().any(|p| world.replica(*p).status().round == round) {
        world.run_for(MS);
    }
    let number = world.submitted.len() as u64;
    world.submit_sealed(0);
    world.run_for(3 * HOP / 2);
    let (stalled, resumed) = (world.now, world.now + 800 * MS);
    world.processes.iter_mut().for_each(|process| process.paused_until = resumed);
    world.give(1, toy::word(world.genesis.id(), resumed), Urgency::Urgent);
    world.settle(&ALL, false);
    let (height, time) = world.checker.ordered[&number];
    assert!(time <= wall(stalled));
    assert!(world.checker.word_heights[&resumed] > height);
    assert!(world.checker.headers[&world.checker.word_heights[&resumed]].time >= wall(resumed));
}

/// Its brokers would avoid that mate's route for good, though it may be the only near one.
#[test]
fn g7_a_resting_spares_complaint_lapses() {
    let mut world = busy(3);
    load(&mut world, &SOUND, 2 * SECOND);
    assert!(world.replica(3).is_resting());
    let (mate, now) = (harbourline_types::Seat(0), world.now);
    world.processes[3].replica.as_mut().unwrap().distrust(mate, now);
    assert!(world.replica(3).is_silent(mate));
    load(&mut world, &SOUND, 3 * SECOND);
    assert!(world.replica(3).is_resting() && !world.replica(3).is_silent(mate));
}

/// A ledger's words, or its certificate, wait for no block but one that is about to leave.
#[test]
fn r1_a_slow_sync_holds_no_signature_for_long() {
    let conditions = Conditions { delay: HOP, sync: 30 * MS, ..Conditions::default() };
    let mut world = sealing(4, conditions);
    load(&mut world, &SOUND, 4 * SECOND);
    let certify = world.replica(0).stages().certify.recent(world.now);
    assert!(certify.count > 20 && certify.percentile(90) < HOP + 20 * MS, "{certify:?}");
}

fn sender() -> harbourline_types::PeerId {
    harbourline_types::PeerId::new(GroupId(1), harbourline_types::Seat::ALL[0])
}

/// Another group's next commit, whose words go to `seats`, and whose certificate follows a hop later.
/// Says whether seat 0 left that unchecked.
fn hear_commit(world: &mut World, height: u64, seats: &[usize], is_forged: bool) -> bool {
    let records = [Record::Gone(Vec::new())];
    let commit = fixture::certify(&world.genesis, (GroupId(1), height, 0), Digest::ZERO, &records);
    let mut extract = commit.extract(&[0]);
    for &seat in seats {
        let (header, (by, signature)) = (extract.header.header, extract.header.signatures[seat]);
        let (records, proof) = (extract.records.clone(), extract.proof.clone());
        let body = (seat == 0).then_some(WordBody { records, proof });
        let word = Word { header, lineage: Vec::new(), by, signature, claim: 0, body };
        world.give(seat, Input::Word(word.into()), Urgency::Urgent);
    }
    world.run_for(HOP);
    if is_forged {
        extract.records[0].1 = vec![0].into();
    }
    let now = Now { monotonic: world.now, wall: wall(world.now) };
    world.processes[0].replica.as_mut().unwrap().stand_by(sender(), extract, now).is_none()
}

#[test]
fn r7_a_certificate_waits_unchecked_only_while_words_are_enough() {
    let mut world = World::beside_another_group(Conditions { delay: HOP, ..Conditions::default() });
    ALL.into_iter().for_each(|p| world.start(p));
    load(&mut world, &SOUND, 6 * SECOND);
    let mut heights = 1..;
    let mut hear = |seats: &[usize], is_forged| {
        let waits = hear_commit(&mut world, heights.next().unwrap(), seats, is_forged);
        load(&mut world, &SOUND, 8 * HOP);
        let it = world.replica(0).status().counters;
        (waits, [it.certificates_spared, it.certificates_needed, it.words_failed])
    };
    assert_eq!(hear(&SOUND, false), (false, [0, 0, 0]), "no words have been joined yet");
    assert_eq!(hear(&SOUND, false), (true, [1, 0, 0]));
    assert_eq!(hear(&[0, 1], false), (true, [1, 1, 1]), "a member has dropped its word");
    assert_eq!(hear(&SOUND, false), (false, [1, 1, 1]));
    assert!(!(0..40).any(|_| hear(&[0, 1], false).0), "the doubt lasts while words fail");
    let waits = (0..40).position(|_| hear(&SOUND, false).0);
    assert!(waits.is_some_and(|commits| commits > 10), "and then for a while: {waits:?}");
    assert!(matches!(hear(&[0, 1], true), (true, [2, 1, _])), "a forgery is never ordered");
    assert_eq!(world.processes[0].replica.as_mut().unwrap().take_forgers(), [sender()]);
}

/// The copies that are ordered of 240 certificates. They come so many at a `time`,
/// each by every one of `routes`.
fn copies_ordered(routes: &[usize], time: usize) -> u64 {
    // Its commits are late, so the group is busy.
    let mut conditions = Conditions { delay: HOP, sync: 400 * MS, ..Conditions::default() };
    conditions.settings.block_bytes = 1 << 10;
    let mut world = World::beside_another_group(conditions);
    ALL.into_iter().for_each(|p| world.start(p));
    load(&mut world, &SOUND, 8 * SECOND);
    let (genesis, records) = (world.genesis.clone(), [Record::Gone(Vec::new())]);
    for heights in Vec::from_iter(1..=240).chunks(time) {
        for (&height, &p) in heights.iter().flat_map(|it| routes.iter().map(move |p| (it, p))) {
            let commit =
                fixture::certify(&genesis, (GroupId(1), height, 0), Digest::ZERO, &records);
            world.processes[p].replica.as_mut().unwrap().set_turn(GroupId(1), p as u8);
            world.give(p, Input::Stream(commit.extract(&[0])), Urgency::Urgent);
        }
        load(&mut world, &SOUND, 310 * MS);
    }
    load(&mut world, &SOUND, 8 * SECOND);
    world.settle(&ALL, false);
    SOUND.map(|p| world.replica(p).status().counters.certificates_needed).iter().sum()
}

#[test]
fn r2_a_busy_group_orders_a_certificate_once_whichever_routes_bring_it() {
    assert_eq!([&SOUND[..], &[1, 2], &[2]].map(|routes| copies_ordered(routes, 5)), [240; 3]);
}

#[test]
fn r2_a_backlog_of_many_blocks_is_ordered_little_more_than_once() {
    let copies = copies_ordered(&SOUND, 240);
    assert!((240..360).contains(&copies), "{copies}");
}

/// It was sent nothing while it rested, so nobody has withheld what it then fetches.
#[test]
fn g7_a_spare_that_wakes_is_not_sent_each_block_three_times() {
    let mut world = World::running(6, Conditions { delay: HOP, ..Conditions::default() });
    world.load(&SOUND, 20_000, SECOND);
    let blocks = |world: &World| world.replica(3).status().counters.blocks_made;
    let relayed = |world: &World| SOUND.map(|p| world.replica(p).status().counters.blocks_relayed);
    let before = (blocks(&world), relayed(&world));
    for _ in 0..3 {
        world.processes[2].paused_until = world.now + 200 * MS;
        world.load(&[0, 1], 20_000, 1_100 * MS);
    }
    assert!(blocks(&world) > before.0 + 10, "the spare has been woken");
    assert_eq!(relayed(&world), before.1);
}

#[test]
fn a_handover_between_sites_loses_no_request() {
    for seed in 0..8 {
        let mut world = World::running(seed, Conditions { delay: HOP, ..Conditions::default() });
        load(&mut world, &[0, 1], SECOND);
        let newcomer = world.replace(harbourline_types::Seat(2), 1, 0);
        world.start(newcomer);
        load(&mut world, &[0, 1], SECOND);
        world.settle(&[0, 1, 3, newcomer], false);
        assert_eq!(world.replica(0).status().epoch, 1);
    }
}
