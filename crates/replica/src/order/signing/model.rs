//! An exhaustive check of [`Signing`], with three honest members around it, in one epoch.
//!
//! The member may stop at any step, and start again on its disk, with or without its last proposal, a copy, a damaged one or none. Any wait
//! may end at any time. Of its own past it learns only what recovery responses say, which is the least
//! that a real member learns.

use std::collections::{BTreeMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use harbourline_types::Digest;

use super::*;

const ME: usize = 0;
const OTHERS: [usize; 3] = [1, 2, 3];

#[derive(Clone, Default, Hash)]
struct Log {
    blocks: Vec<Vertex>,
    in_doubt: bool,
    signed: EpochRound,
    /// The highest round of which it holds a quorum of blocks.
    quorum: Round,
}

/// The member's surroundings in one call, in which every wait ends or none does.
struct Around<'a> {
    log: &'a mut Log,
    waits_end: bool,
}

impl Host for Around<'_> {
    fn now(&self) -> Micros {
        0
    }

    fn is_due(&mut self, at: Micros) -> bool {
        at == 0 || self.waits_end
    }

    fn ask_all(&mut self, _: Micros) {}

    fn mark_disk(&mut self, in_doubt: bool) {
        self.log.in_doubt = in_doubt;
    }

    fn log_signed(&mut self, at: EpochRound) {
        self.log.signed = at;
    }
}

#[derive(Clone, Hash)]
struct Run {
    signing: Signing,
    /// The highest round of which it holds another's block.
    highest: Round,
    /// Those that had responded when it stopped waiting for the third, with a disk that looked whole.
    settled_for: Option<Seats>,
}

impl Run {
    fn start(log: &Log) -> Run {
        let disk = Disk { is_empty: log.blocks.is_empty(), in_doubt: log.in_doubt };
        let mut signing = Signing::new(ME, (0, 0), disk);
        log.blocks.iter().for_each(|block| signing.replayed(0, block));
        signing.replayed_round(log.signed);
        Run { signing, highest: log.quorum, settled_for: None }
    }
}

#[derive(Clone, Hash)]
struct State {
    run: Run,
    starts: u8,
    log: Log,
    copy: Option<Log>,
    /// Each other member's last round, and the highest block of this one's that it has heard of.
    rounds: [Round; SEATS],
    heard: [Option<Vertex>; SEATS],
    /// The blocks that have been sent, and who has them.
    public: BTreeMap<BlockRef, Seats>,
}

#[derive(Default)]
struct Findings {
    states: usize,
    /// Rounds signed twice in the one case that K2 leaves.
    twins: usize,
    /// Blocks signed on a disk that was in doubt.
    recoveries: usize,
}

impl State {
    fn reached(&self) -> Reached {
        let own = self.log.blocks.iter().map(|block| block.id.round);
        let (highest, quorum) = (own.fold(self.run.highest, Round::max), self.log.quorum);
        Reached { decided: (0, quorum.saturating_sub(1)), highest: (0, highest), quorum }
    }

    fn with(&self, change: impl FnOnce(&mut State)) -> State {
        let mut next = self.clone();
        change(&mut next);
        next
    }

    fn advance(&mut self, waits_end: bool) {
        let (reached, signing) = (self.reached(), &mut self.run.signing);
        let answered = signing.answered();
        signing.advance(&mut Around { log: &mut self.log, waits_end }, reached);
        if waits_end && answered.count() == 2 && !signing.is_in_doubt() {
            self.run.settled_for.get_or_insert(answered);
        }
    }

    fn others_at(&self, round: Round) -> usize {
        OTHERS.iter().filter(|&&seat| self.rounds[seat] >= round).count()
    }

    fn respond(&mut self, seat: usize) {
        let round = self.rounds[seat];
        self.run.highest = self.run.highest.max(round);
        self.log.quorum = self.log.quorum.max(round.saturating_sub(1));
        let yours = self.heard[seat].clone().map(|block| (0, block));
        self.run.signing.heard_all_from(
            seat,
            Response { decided: (0, 0), reached: (0, round), may_have_proposed: false, yours },
        );
        self.advance(false);
    }

    fn shareable(&self) -> impl Iterator<Item = &Vertex> {
        self.log.blocks.iter().filter(|block| !self.run.signing.hides(0, &block.id))
    }

    /// Any block but a proposal is sent only once it is on disk, so signing and syncing are one step.
    fn sign(&mut self, round: Round, role: Role) {
        let id = BlockRef { round, author: ME, digest: role.onto(Digest([self.starts; 32])) };
        let own = self.shareable().map(|block| block.id).filter(|id| id.round < round).max();
        let block = Vertex { id, links: [own, None, None, None] };
        self.run.signing.sign(0, &block);
        if role.needs_sync() {
            self.run.signing.synced((0, round));
        }
        self.log.blocks.push(block);
        self.advance(false);
    }

    /// Returns false if that shows a round to have been signed twice, which ends the path.
    fn send(&mut self, block: &Vertex, to: usize) -> bool {
        let is_twin = |id: &BlockRef| {
            id.round == block.id.round && *id != block.id && id.role().excludes(block.id.role())
        };
        if let Some((_, hearers)) = self.public.iter().find(|(id, _)| is_twin(id)) {
            let unheard = |responded: Seats| !hearers.iter().any(|seat| responded.contains(seat));
            assert!(self.run.settled_for.is_some_and(unheard), "a round is signed twice");
            return false;
        }
        let hearers = self.public.entry(block.id).or_default();
        *hearers = hearers.with(to);
        let height = |it: &Vertex| (it.id.round, synced(&it.id));
        if self.heard[to].as_ref().is_none_or(|known| height(known) < height(block)) {
            self.heard[to] = Some(block.clone());
        }
        true
    }

    fn restart(&mut self, log: Log) {
        (self.run, self.log, self.starts) = (Run::start(&log), log, self.starts + 1);
    }

    fn successors(&self, (last_round, starts): (Round, u8), found: &mut Findings) -> Vec<State> {
        let (signing, quorum) = (&self.run.signing, self.log.quorum);
        let mut next = vec![self.with(|s| s.advance(true))];
        for seat in OTHERS {
            let round = self.rounds[seat];
            let has_mine = self.heard[seat].as_ref().is_some_and(|block| block.id.round >= round);
            if round < last_round && self.others_at(round) + usize::from(has_mine) >= QUORUM {
                next.push(self.with(|s| s.rounds[seat] += 1));
            }
            next.push(self.with(|s| s.respond(seat)));
            for block in self.shareable() {
                let mut sent = self.clone();
                if sent.send(block, seat) { next.push(sent) } else { found.twins += 1 }
            }
        }
        let has_own = self.shareable().any(|block| block.id.round == quorum + 1);
        if self.others_at(quorum + 1) + usize::from(has_own) >= QUORUM {
            next.push(self.with(|s| {
                (s.log.quorum, s.run.highest) = (quorum + 1, s.run.highest.max(quorum + 1));
                s.advance(false);
            }));
        }
        let first = signing.first_free(0).filter(|_| !signing.is_held(0, quorum));
        for round in first.into_iter().flat_map(|first| first..=last_round.min(quorum + 1)) {
            found.recoveries += usize::from(signing.is_in_doubt());
            let roles: &[Role] = match (0, round) {
                at if signing.must_pass(at) => &[Role::Pass],
                at if signing.may_propose(at) => &[Role::Full, Role::Proposal],
                _ => &[Role::Full, Role::Vote],
            };
            next.extend(roles.iter().map(|role| self.with(|s| s.sign(round, *role))));
        }
        if self.starts < starts {
            let mut damaged = Log { in_doubt: true, ..self.log.clone() };
            damaged.blocks.pop();
            let mut cut = self.log.clone();
            cut.blocks.pop_if(|block| !block.id.role().needs_sync());
            let logs = [self.log.clone(), cut, damaged, Log::default()];
            next.extend(logs.map(|log| self.with(|s| s.restart(log))));
            next.push(self.with(|s| match s.copy.replace(s.log.clone()) {
                Some(copy) => s.restart(copy),
                None => s.restart(self.log.clone()),
            }));
        }
        next
    }
}

/// Visits every state with up to this many rounds and restarts.
fn explore(bounds: (Round, u8)) -> Findings {
    let (log, copy, rounds, heard, public) = Default::default();
    let mut open =
        vec![State { run: Run::start(&log), starts: 0, log, copy, rounds, heard, public }];
    let (mut seen, mut found) = (HashSet::new(), Findings::default());
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    while let Some(state) = open.pop() {
        found.states += 1;
        let next = state.successors(bounds, &mut found);
        open.extend(next.into_iter().filter(|state| seen.insert(hasher.hash_one(state))));
    }
    println!("{bounds:?}: {} states", found.states);
    found
}

#[test]
fn k2_a_round_is_signed_twice_only_if_all_who_heard_it_keep_silent() {
    for bounds in [(2, 1), (1, 3)] {
        let found = explore(bounds);
        assert!(found.twins > 0 && found.recoveries > 0, "the model misses the hard cases");
    }
}
