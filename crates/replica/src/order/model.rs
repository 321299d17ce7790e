//! One model of all that rests on a vote: the commit rule, [`Signing`], masked parts, and
//! signatures on headers, whether they go to members or to other groups (G2, G3, J3, K2).
//! A member gives parts for what it foresees with a vote that is on disk.
//!
//! It takes random walks over the real code. Three members take any role that they may, on any
//! parents, and lose power at any step. The fourth signs anything, and keeps all that was ever sent.

use std::collections::BTreeMap;

use harbourline_types::{Digest, Micros, QUORUM, SEATS};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::dag::{Dag, decide_round, foresee, unresolved_conflict};
use super::signing::{Disk, Host, Reached, Response, Signing};
use super::{BlockRef, Role, Round, Seats, Vertex};

const ROLES: [Role; 4] = [Role::Full, Role::Vote, Role::Proposal, Role::Pass];

/// No disk is ever lost here, so none may be doubted.
struct Sound;

impl Host for Sound {
    fn now(&self) -> Micros {
        0
    }

    fn is_due(&mut self, _: Micros) -> bool {
        true
    }

    fn ask_all(&mut self, _: Micros) {}

    fn mark_disk(&mut self, _: bool) {
        panic!("a power cut puts a disk in doubt");
    }

    fn log_signed(&mut self, _: (u32, Round)) {}
}

/// A round, its slots, and those of the round before if that was foreseen too.
type Foreseen = (Round, Vec<BlockRef>, Option<Vec<BlockRef>>);

struct Member {
    seat: usize,
    signing: Signing,
    dag: Dag<Vertex>,
    decided: Round,
    /// Its log, how much of that is on disk, and its block that waits for the disk.
    log: Vec<Vertex>,
    durable: usize,
    unsynced: Option<(Vertex, Vec<Foreseen>)>,
}

impl Member {
    /// Starts from `log`. The others tell it of at most the block `heard`.
    fn start(seat: usize, log: Vec<Vertex>, heard: Option<&Vertex>) -> Member {
        let mut signing = Signing::new(seat, (0, 0), Disk { is_empty: false, in_doubt: false });
        let mut dag = Dag::default();
        for block in &log {
            signing.replayed(0, block);
            dag.insert(block.clone());
        }
        for other in Seats::ALL.without(seat).iter() {
            let (start, yours) = ((0, 0), heard.map(|block| (0, block.clone())));
            let response =
                Response { decided: start, reached: start, may_have_proposed: false, yours };
            signing.heard_all_from(other, response);
        }
        let highest = (0, dag.highest_round());
        signing.advance(&mut Sound, Reached { decided: (0, 0), highest, quorum: 0 });
        Member { seat, signing, dag, decided: 0, durable: log.len(), log, unsynced: None }
    }

    fn take(&mut self, block: &Vertex) {
        let is_ready = block.parents().all(|parent| self.dag.get(&parent).is_some());
        if is_ready && self.dag.get(&block.id).is_none() {
            if block.id.author == self.seat {
                self.signing.fetched(&mut Sound, 0, &block.id);
            }
            self.log.push(block.clone());
            self.dag.insert(block.clone());
        }
    }
}

struct Walk {
    rng: ChaCha8Rng,
    holders: Seats,
    members: Vec<Member>,
    sent: Dag<Vertex>,
    /// What some member has signed a header for, and what each has given parts for.
    decided: BTreeMap<Round, Vec<BlockRef>>,
    foreseen: Vec<(usize, Foreseen)>,
}

/// A block on any three or four of the parents in `dag`.
fn any_block(rng: &mut ChaCha8Rng, dag: &Dag<Vertex>, at: (Round, usize), role: Role) -> Vertex {
    let ((round, author), left_out) = (at, rng.random_range(0..2 * SEATS));
    let mut links = [0, 1, 2, 3].map(|seat| dag.slot(round - 1, seat).choose(rng).map(|it| it.id));
    if left_out < SEATS && !links.contains(&None) {
        links[left_out] = None;
    }
    Vertex { id: BlockRef { round, author, digest: role.onto(Digest(rng.random())) }, links }
}

impl Walk {
    fn sign(&mut self, at: usize, wish: Role) {
        let member = &mut self.members[at];
        let round = member.signing.first_free(0).unwrap().max(member.decided + 1);
        let role = match wish {
            _ if member.signing.must_pass((0, round)) => Role::Pass,
            Role::Proposal if member.signing.may_propose((0, round)) => wish,
            Role::Vote => wish,
            _ => Role::Full,
        };
        let mut block = any_block(&mut self.rng, &member.dag, (round, member.seat), role);
        let own = member.dag.since(0).rfind(|it| it.id.author == member.seat).map(|it| it.id);
        block.links[member.seat] = block.links[member.seat].or(own);
        let parents: Vec<_> = block.parents().filter_map(|id| member.dag.get(&id)).collect();
        if member.unsynced.is_some() || !block.is_well_formed() || unresolved_conflict(&parents) {
            return;
        }
        let mut foreseen = Vec::<Foreseen>::new();
        for round in member.decided + 1.. {
            let Some(slots) = foresee(&member.dag, &block, round, self.holders) else { break };
            foreseen.push((round, slots, foreseen.last().map(|(_, before, _)| before.clone())));
        }
        member.signing.sign(0, &block);
        member.log.push(block.clone());
        member.unsynced = Some((block, foreseen));
        if !role.needs_sync() {
            self.send(at);
        }
    }

    fn sync(&mut self, at: usize) {
        let member = &mut self.members[at];
        if let Some((block, _)) = &member.unsynced {
            member.durable = member.log.len();
            member.signing.synced((0, block.id.round));
            self.send(at);
        }
    }

    fn send(&mut self, at: usize) {
        let member = &mut self.members[at];
        let (block, foreseen) = member.unsynced.take().unwrap();
        let is_durable = |id| member.log[..member.durable].iter().any(|kept| kept.id == id);
        for (_, slots, _) in &foreseen {
            let mut grounds = slots.iter().copied().chain([block.id]);
            assert!(grounds.all(is_durable), "a part rests on a block that its disk does not have");
        }
        self.foreseen.extend(foreseen.into_iter().map(|it| (block.id.author, it)));
        member.dag.insert(block.clone());
        self.publish(block);
        self.decide(at);
    }

    fn publish(&mut self, block: Vertex) {
        let id = block.id;
        let is_twin = |other: &Vertex| other.id != id && other.id.role().excludes(id.role());
        assert!(!self.sent.slot(id.round, id.author).any(is_twin), "an honest member signs twice");
        self.sent.insert(block);
    }

    /// A member gets each block that it lacks, with this `chance`.
    fn deliver(&mut self, at: usize, chance: f64) {
        let lacks = |block: &&Vertex| self.members[at].dag.get(&block.id).is_none();
        for block in Vec::from_iter(self.sent.since(0).filter(lacks).cloned()) {
            if self.rng.random_bool(chance) {
                self.members[at].take(&block);
                self.decide(at);
            }
        }
    }

    /// A member signs a header as soon as it sees the round decided, with no sync of its own.
    fn decide(&mut self, at: usize) {
        while let Member { dag, decided, .. } = &mut self.members[at]
            && let Some(decision) = decide_round(dag, *decided + 1, self.holders)
        {
            *decided += 1;
            let first = self.decided.entry(*decided).or_insert(decision.committed.clone());
            assert_eq!(*first, decision.committed, "a round is decided in two ways");
            for id in &decision.committed {
                let has_it = |it: &&Member| it.log[..it.durable].iter().any(|kept| kept.id == *id);
                let disks = self.members.iter().filter(has_it).count();
                assert!(disks >= 2, "a header rests on a block that two honest disks do not have");
            }
        }
    }

    fn cut_power(&mut self, at: usize) {
        let Member { seat, log, durable, .. } = &self.members[at];
        let kept = log[..self.rng.random_range(*durable..=log.len())].to_vec();
        // It sends whichever of its blocks the disk has kept.
        let own = Vec::from_iter(kept.iter().filter(|block| block.id.author == *seat).cloned());
        let heard = self.sent.since(0).rfind(|block| block.id.author == *seat);
        self.members[at] = Member::start(*seat, kept, heard.filter(|_| self.rng.random()));
        own.into_iter().for_each(|block| self.publish(block));
    }

    fn lie(&mut self, liar: usize) {
        let round = (self.sent.highest_round() + 1).saturating_sub(self.rng.random_range(0..4));
        let role = *ROLES[..self.rng.random_range(1..=4)].choose(&mut self.rng).unwrap();
        let block = any_block(&mut self.rng, &self.sent, (round.max(1), liar), role);
        if block.is_well_formed() && self.sent.slot(block.id.round, liar).count() < 3 {
            self.sent.insert(block);
        }
    }
}

/// Gives how often masks were lifted, and the passes that stand beside a proposal.
fn walk(seed: u64) -> [usize; 2] {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let (liar, slotless) = (rng.random_range(0..SEATS), rng.random_range(0..=SEATS));
    let (cuts, whims) = (rng.random_range(0.0..0.3), rng.random_range(0.0..1.0));
    let start = |seat| Member::start(seat, Vec::new(), None);
    let members = Seats::ALL.without(liar).iter().map(start).collect();
    let (sent, decided, foreseen) = Default::default();
    let holders = Seats::ALL.without(slotless);
    let mut walk = Walk { rng, holders, members, sent, decided, foreseen };
    for _ in 0..400 {
        let at = walk.rng.random_range(0..QUORUM);
        let in_turn = ROLES[1 + walk.members[at].signing.first_free(0).unwrap() as usize % 2];
        let whim = ROLES[walk.rng.random_range(0..4)];
        match walk.rng.random_range(0..8) {
            0 | 1 if walk.rng.random_bool(whims) => walk.sign(at, whim),
            0 | 1 => walk.sign(at, in_turn),
            2 | 3 => walk.sync(at),
            4 | 5 => walk.deliver(at, 0.6),
            6 if walk.rng.random_bool(cuts) => walk.cut_power(at),
            _ => walk.lie(liar),
        }
    }
    // With the liar silent and the power on, all is decided.
    let last = walk.sent.highest_round();
    for (step, at) in (0..).zip((0..QUORUM).cycle()) {
        if walk.members.iter().all(|it| it.decided >= last) {
            break;
        }
        assert!(step < 3_000, "the group is stuck");
        walk.sync(at);
        walk.deliver(at, 1.0);
        walk.sign(at, Role::Full);
    }
    let mut lifted = 0;
    for (by, (round, slots, before)) in walk.foreseen.iter().filter(|(_, it)| it.0 <= last) {
        let seconds =
            |(other, it): &&(usize, Foreseen)| other != by && (&it.0, &it.1) == (round, slots);
        for (_, (.., theirs)) in walk.foreseen.iter().filter(seconds) {
            lifted += 1;
            assert_eq!(
                walk.decided[round], *slots,
                "masks are lifted for a commit that is not made"
            );
            let is_fixed = |(ours, _)| walk.decided.get(&(round - 1)) == Some(ours);
            assert!(
                before.as_ref().zip(theirs.as_ref()).is_none_or(is_fixed),
                "an open seal is passed"
            );
        }
    }
    let passes = walk.sent.since(0).filter(|it| it.id.role() == Role::Pass && it.id.author != liar);
    let twins = passes.filter(|it| walk.sent.slot(it.id.round, it.id.author).count() > 1);
    [lifted, twins.count()]
}

#[test]
fn g3_j3_neither_a_liar_nor_power_cuts_undo_what_was_signed_or_unmasked() {
    let seeds = std::env::var("HARBOURLINE_DAGS").map_or(5_000, |n| n.parse().unwrap());
    let mut found = [0; 2];
    for seed in 0..seeds {
        let more =
            std::panic::catch_unwind(|| walk(seed)).unwrap_or_else(|_| panic!("seed {seed}"));
        found = [0, 1].map(|at| found[at] + more[at]);
    }
    println!("{found:?}");
    assert!(found.iter().all(|cases| *cases as u64 > seeds / 50), "too few hard cases: {found:?}");
}
