//! J3 against a liar that hears all that is sent at once, and signs whatever blocks it likes.
//!
//! Whatever seal it can read must run, and ahead of every input that is made after that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use harbourline_seal::Keyholder;
use harbourline_types::*;
use rand::prelude::*;

use super::sealing::{block_on, forgery, keyholder, sealing};
use super::world::{Conditions, World};
use super::{MS, SECOND, toy};
use crate::block::{Entry, Head, decode_inputs};
use crate::message::{Body, Broadcast};
use crate::unseal::parts_in;
use crate::{Message, Round, Urgency};

struct Liar {
    seat: usize,
    secrets: Keyholder,
    /// Every block there is, and the members to whom it has sent one for each round.
    blocks: BTreeMap<Round, Vec<(Head, Bytes)>>,
    served: BTreeSet<(Round, usize)>,
    heard: Vec<(Round, Seat, Arc<Parts>)>,
    unread: BTreeMap<u64, SignedSeal>,
    /// Each seal that it has read, with the number of the first input that was made afterwards.
    read: BTreeMap<u64, u64>,
    /// How often it gives a member a block that no other has.
    twins: f64,
    is_spread: bool,
}

impl Liar {
    fn listen(&mut self, world: &mut World) {
        for bytes in std::mem::take(&mut world.checker.samples).into_values().flatten() {
            let entries = match codec::decode::<Message>(&bytes).unwrap().0 {
                Body::Broadcast(broadcast) => broadcast.entries,
                Body::FetchResponse(response) => response.entries,
                _ => continue,
            };
            entries.into_iter().for_each(|entry| self.see(world, entry));
        }
    }

    fn see(&mut self, world: &World, entry: Bytes) {
        let Some((Entry::Block(signed), payload)) = Entry::parse(&entry) else { return };
        let (head, known) = (&signed.head, self.blocks.entry(signed.head.round).or_default());
        if head.epoch > 0 || known.iter().any(|(other, _)| other == head) {
            return;
        }
        known.push((head.clone(), entry));
        for parts in decode_inputs(&payload).unwrap().iter().filter_map(parts_in) {
            self.heard.push((head.round, head.author, parts.clone()));
            let near = self.heard.iter();
            let near = near.filter(|it| it.0 == head.round || it.2.context == parts.context);
            let near: Vec<_> = near.map(|(_, by, parts)| (*by, &**parts)).collect();
            let read =
                self.unread.extract_if(.., |_, seal| self.secrets.peek(seal, &near).is_some());
            self.read.extend(read.map(|(number, _)| (number, world.submitted.len() as u64)));
        }
    }

    /// Gives a member a block for one of the last rounds, if that has had none.
    fn act(&mut self, world: &mut World, to: usize) {
        let last = self.blocks.iter().rfind(|(_, blocks)| !blocks.is_empty());
        let round = last.map_or(0, |(round, _)| *round) + 1 - world.rng.random_range(0..3);
        if self.served.contains(&(round, to)) {
            return;
        }
        let earlier = self.any_block(world, round, self.seat);
        let earlier = earlier.filter(|_| !world.rng.random_bool(self.twins));
        let Some((head, entry)) = earlier.or_else(|| self.sign(world, round)) else { return };
        self.served.insert((round, to));
        // Its own parent too, which that member may lack.
        let is_parent = |(it, _): &&(Head, Bytes)| {
            head.links[self.seat] == Some((it.round, it.id(world.genesis.id()).digest))
        };
        let parent = self.blocks.get(&(round - 1)).and_then(|all| all.iter().find(is_parent));
        let entries = parent.map(|(_, entry)| entry.clone()).into_iter().chain([entry]).collect();
        let message = Message(Body::Broadcast(Broadcast { entries, ..Broadcast::default() }));
        world.inject(to, Seat::wrapping(self.seat), message);
    }

    fn any_block(&self, world: &mut World, round: Round, author: usize) -> Option<(Head, Bytes)> {
        let blocks = self.blocks.get(&round)?.iter();
        blocks.filter(|(head, _)| head.author.index() == author).choose(&mut world.rng).cloned()
    }

    /// A block on any parents. It may hold a trader's seal, and a forgery in either half.
    fn sign(&mut self, world: &mut World, round: Round) -> Option<(Head, Bytes)> {
        let parents = (0..SEATS).filter_map(|author| self.any_block(world, round - 1, author));
        let mut parents: Vec<_> = parents.map(|(head, _)| head).collect();
        parents.shuffle(&mut world.rng);
        parents.truncate(world.rng.random_range(QUORUM..=2 * SEATS));
        if parents.len() < QUORUM {
            return None;
        }
        let mut inputs = vec![toy::input(world.submitted.len() as u64)];
        world.submitted.push((world.now, self.seat));
        if world.rng.random()
            && let Some(seal) = world.seal_next((self.seat + 1) % SEATS)
        {
            self.unread.insert(world.submitted.len() as u64 - 1, seal.clone());
            inputs.push(Input::Sealed { seal: seal.into(), broker: PeerId(0) });
        }
        inputs.extend(world.rng.random_bool(0.2).then(|| forgery(world)));
        if self.is_spread && world.rng.random() {
            inputs.push(toy::word(world.genesis.id(), round));
        }
        inputs.shuffle(&mut world.rng);
        let block = block_on(world, &parents, self.seat, &inputs);
        Some(self.blocks.entry(round).or_default().push_mut(block).clone())
    }
}

/// Gives the number of seals that the liar has read, of those that never ran, and of signatures on headers.
fn run(seed: u64, is_spread: bool) -> [usize; 3] {
    let mut conditions = [Conditions::default(), Conditions::all_working()][seed as usize % 2];
    conditions.settings.pacing.wave_gap = seed % 3 * 5 * MS;
    conditions.delay += if is_spread { 7 * MS } else { 0 };
    let mut world = sealing(seed, conditions);
    let seat = world.rng.random_range(0..SEATS);
    let (secrets, twins) = (keyholder(&world, seat), world.rng.random_range(0.0..0.7));
    let (blocks, served, heard, unread, read) = Default::default();
    let mut liar = Liar { seat, secrets, blocks, served, heard, unread, read, twins, is_spread };
    let sound = Vec::from_iter((0..SEATS).filter(|p| *p != seat));
    world.checker.keep_samples = true;
    for _ in 0..2 {
        world.submit(sound[0], Urgency::Urgent);
        world.run_for(SECOND);
    }
    world.crash(seat);
    world.conditions.jitter = *[MS, 10 * MS, 60 * MS].choose(&mut world.rng).unwrap();
    let (zeal, handover_at) = (world.rng.random_range(0.1..1.0), world.rng.random_range(0..600));
    for step in 0..200 {
        liar.listen(&mut world);
        assert!(sound.iter().all(|p| world.replica(*p).disagreement().is_none()));
        let p = *sound.choose(&mut world.rng).unwrap();
        if world.rng.random_bool(zeal) {
            liar.act(&mut world, p);
        }
        if step == handover_at {
            world.replace(Seat::wrapping(seat), 1, p);
        } else if step % 8 == 0 {
            let number = world.submitted.len() as u64;
            liar.unread.extend(world.submit_sealed(p).map(|seal| (number, seal)));
        } else if step % 8 == 4 && is_spread {
            world.give(p, toy::word(world.genesis.id(), step), Urgency::Urgent);
        }
        world.run_for(world.conditions.delay / 4 + world.conditions.jitter / 20);
    }
    world.run_for(10 * SECOND);
    liar.listen(&mut world);
    let ordered = &world.checker.ordered;
    for (seal, first_after) in &liar.read {
        let (height, _) = ordered.get(seal).expect("the liar has read a seal that never ran");
        let is_first = ordered.range(first_after..).all(|(_, (later, _))| later > height);
        assert!(is_first, "an input that was made after a seal was read has not run after it");
    }
    let lost = liar.unread.keys().filter(|seal| !ordered.contains_key(seal)).count();
    [liar.read.len(), lost, world.check_endorsements(seat)]
}

/// `HARBOURLINE_SEEDS=A..B` runs other seeds.
fn run_seeds(is_spread: bool) -> [usize; 3] {
    let mut sums = [0; 3];
    for seed in super::random::seeds("0..200") {
        let found = std::panic::catch_unwind(|| run(seed, is_spread));
        let found = found.unwrap_or_else(|_| panic!("seed {seed}"));
        sums = [0, 1, 2].map(|at| sums[at] + found[at]);
    }
    println!("seals read, seals that never ran, and signatures: {sums:?}");
    sums
}

#[test]
fn j3_a_seal_that_a_liar_can_read_runs_ahead_of_all_that_is_made_later() {
    let [read, lost, _] = run_seeds(false);
    assert!(read > 0 && lost > 0);
}

#[test]
fn r5_between_sites_a_liar_can_neither_pass_a_seal_nor_have_an_undecided_header_signed() {
    assert!(!run_seeds(true).contains(&0));
}
