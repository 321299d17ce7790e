//! Making this member's blocks (G1-G3).

use harbourline_types::io::DiskOp;
use harbourline_types::{Digest, Micros, QUORUM, SEATS};

use super::dag::{is_first, unresolved_conflict};
use super::timing::PIPELINE_ROUNDS;
use super::{Batch, BlockRef, Demand, Downstream, Order, Role, Round, Seats, Vertex};
use crate::block::{Block, Entry, Halves, Head, Work};
use crate::context::{Context, Unchecked};
use crate::log::Logged;
use crate::stages::Hold;
use crate::unseal::needs_commit;

/// With more rounds than this undecided, the waits are too short for the network. The member then
/// waits for every slot holder that has not lied, twice as long every second round, up to [`LONGEST_SLOT_WAIT`].
const PATIENCE_ROUNDS: Round = 8;
const LONGEST_SLOT_WAIT: Micros = 2_000_000;

/// No input starts a round that is more than this far past a commit that waits for its keys (J5).
const UNOPENED_ROUNDS: Round = 8;
/// Rounds that others run past that are joined ever more slowly, down to one in this time.
const LONGEST_ROUND_GAP: Micros = 1_000_000;

/// A spread group goes on running rounds for this many round trips after its last input.
const ROLLING_ROUND_TRIPS: u64 = 12;

type Links = [Option<BlockRef>; SEATS];

/// A block that is about to be signed.
pub struct Draft {
    /// Its round, role and links. Its digest is yet to come.
    pub vertex: Vertex,
    pub batch: Option<Batch>,
    /// The halves of those inputs that are known to be valid: both, but for a liar's.
    pub valid: Halves,
    /// Whether it asks for a commit in order to move group time.
    has_timer: bool,
}

impl Order {
    /// Whether a block is on its way to the disk, and so about to be sent.
    pub fn is_syncing(&self) -> bool {
        self.unsynced.is_some()
    }

    /// Whether it works in a spread group, keeps up with that, and has the parents for its next block.
    pub fn can_vote_first(&self, cx: &Context) -> bool {
        self.is_in_step_between_sites(cx) && !self.is_syncing() && self.next_round().is_some()
    }

    pub(super) fn is_in_step_between_sites(&self, cx: &Context) -> bool {
        self.is_spread(cx) && self.is_at_work(cx)
    }

    /// Whether a block is likely to leave at once, by the measure of a long hop.
    pub fn is_about_to_send(&self, cx: &mut Context) -> bool {
        let overdue = self.unsynced.as_ref().map(|block| block.seen_at + self.distance(cx) / 8);
        self.is_spread(cx) && overdue.is_some_and(|at| !cx.is_due(at))
    }

    /// Why this member might make its next block. If it can make none, what that waits for.
    pub fn demand(
        &self,
        cx: &mut Context,
        downstream: &Downstream,
    ) -> Result<Demand, Option<Hold>> {
        if !self.is_caught_up(cx) || self.is_lagging() || self.is_off_duty(cx, downstream) {
            return Err(None);
        }
        // The group may be waiting for a spare that has yet to execute what it missed.
        let has_slot = !cx.is_spare() || self.position.holders().contains(cx.me.index());
        let furthest =
            downstream.executing.filter(|_| has_slot).map_or(Round::MAX, |at| at + PIPELINE_ROUNDS);
        let round = self.next_round().ok_or(Hold::Mates)?;
        if round > furthest || downstream.is_full {
            return Err(Some(Hold::Ledger));
        }
        if let Some((_, since)) = downstream.unopened.filter(|(at, _)| round > at + UNOPENED_ROUNDS)
        {
            let demand = self.demand_past_unopened(cx, (round, since), downstream.owes_parts);
            return demand.ok_or(Some(Hold::Ledger));
        }
        let (queued, timer) =
            (self.queue.due(cx.settings.pacing.lazy_wait), self.timer_due(cx, downstream));
        Ok(Demand {
            round,
            due: queued.into_iter().chain(timer).min(),
            timer,
            has_inputs: queued.is_some(),
            needed: self.has_unordered_work()
                || self.highest_round() >= round
                || downstream.owes_parts
                || self.keeps_rolling(cx),
            wave_started: self.fills_every_round(cx)
                || self.blocks_of(round).any(|block| block.head().has_work()),
        })
    }

    /// J5: more rounds would only add to the backlog. But parts need a block, which needs parents,
    /// and a member that has lost data needs the group to pass its floor (K2).
    fn demand_past_unopened(
        &self,
        cx: &mut Context,
        (round, since): (Round, Micros),
        owes_parts: bool,
    ) -> Option<Demand> {
        let last = self.pacer.last_block_at();
        let is_time = cx.is_due(last + last.saturating_sub(since).min(LONGEST_ROUND_GAP));
        let timer = self.returning.then_some(0);
        (owes_parts || is_time).then_some(Demand {
            round,
            due: timer,
            timer,
            has_inputs: false,
            needed: owes_parts || self.highest_round() >= round,
            wave_started: false,
        })
    }

    /// Starts the block if it is time.
    pub fn draft(&mut self, cx: &mut Context, demand: Demand) -> Option<Draft> {
        let (now, round) = (cx.now.monotonic, demand.round);
        let (awaited, wait_ends) = self.awaited(cx, round);
        let paced = self.pacer.block_at(demand);
        let is_wanted = demand.needed || demand.has_inputs;
        let hold = if paced > Some(now) { Hold::Beat } else { Hold::Straggler };
        cx.stages.hold(is_wanted.then_some(hold), now);
        let at = paced?;
        let at = if awaited == Seats::NONE { at } else { at.max(wait_ends) };
        if !cx.is_due(at) {
            return None;
        }
        let links = self.links(cx, round)?;
        let is_bare = self.pacer.is_between_waves(round, now) && !demand.wave_started;
        let overflows = self.queue.overflows();
        if cx.unchecked != Unchecked::None && (!is_bare || overflows) {
            cx.unchecked = Unchecked::CalledFor;
            return None;
        }
        cx.counters.slot_timeouts +=
            u64::from(awaited != Seats::NONE && now < wait_ends + self.slot_wait(cx));
        // Their slots are about to be skipped, and each round is slow until they have none.
        self.complain_of_regulars(cx, awaited);
        self.judge_unordered(cx);
        let mut vertex = Vertex { id: BlockRef::first(round, cx.me.index()), links };
        let role = self.role_for(&vertex);
        vertex.id.digest = role.onto(Digest::ZERO);
        // Inputs wait for a block that stands, unless this member may have no such block in time.
        let is_in_step = self.position.holders().contains(cx.me.index())
            && vertex.parent(cx.me.index()).is_some();
        let may_carry = role.stands() || (role == Role::Vote && !is_in_step);
        let carries = self.pacer.make_block(may_carry.then_some(demand), now)
            || (overflows && role != Role::Pass);
        if carries {
            self.standby.waves += 1;
            let queueing = self.queueing_delay(cx);
            self.queue.valve.adjust(now, self.pacer.policy.patience, queueing);
        }
        let batch = if carries { self.queue.pop(now) } else { None };
        if let Some(batch) = &batch {
            cx.stages.queue.record(batch.since, now);
        }
        let has_timer = carries && demand.timer.is_some_and(|due| due <= now);
        Some(Draft { vertex, batch, valid: Halves::BOTH, has_timer })
    }

    /// A block that is overdue cuts the next one, and not only those that follow its commit.
    fn judge_unordered(&mut self, cx: &Context) {
        let mut own = self.epoch.own_unordered.iter().filter_map(|id| self.epoch.dag.get(id));
        if let Some(block) = own.find(|block| block.head().has_work()) {
            let (made, now, distance) = (block.seen_at, cx.now.monotonic, self.distance(cx));
            self.queue.judge((made, now), false, distance);
        }
    }

    /// The first round that this member may sign and can build. It passes over only rounds that are
    /// decided, in which its vote is of no use (G3).
    pub(super) fn next_round(&self) -> Option<Round> {
        let first = self.signing.first_free(self.position.epoch())?;
        let first = first.max(self.last_decided() + 1);
        let buildable =
            |&round: &Round| is_first(round) || self.epoch.dag.authors(round - 1).count() >= QUORUM;
        (first..=self.epoch.quorum + 1).find(buildable)
    }

    /// When to ask for a commit that would move group time, unless one is coming anyway (G5).
    fn timer_due(&self, cx: &Context, downstream: &Downstream) -> Option<Micros> {
        if self.returning {
            return Some(0);
        }
        let timer = downstream.timer.filter(|_| !self.has_unordered_work())?;
        Some(self.clock.local_time_of(timer).saturating_add(cx.settings.pacing.lazy_wait))
    }

    /// An input that finds rounds running waits one delay at most for the next. One that has to start
    /// them may wait two. Between distant sites that is worth a few empty rounds.
    pub(super) fn keeps_rolling(&self, cx: &Context) -> bool {
        let until = |seen_at| seen_at + ROLLING_ROUND_TRIPS * self.round_trip(cx);
        self.is_spread(cx) && self.epoch.work_seen_at.is_some_and(|at| cx.now.monotonic < until(at))
    }

    /// The slot holders whose blocks a block of `round` should wait for, and until when (G2).
    fn awaited(&self, cx: &Context, round: Round) -> (Seats, Micros) {
        let (epoch, parent_round) = (&self.epoch, round - 1);
        let overdue = round.saturating_sub(self.last_decided() + PATIENCE_ROUNDS);
        // Once two others have moved on without a block, it cannot get three votes.
        if is_first(round) || epoch.quorum > parent_round || epoch.dag.authors(round).count() >= 2 {
            return (Seats::NONE, 0);
        }
        let excused = self.not_worth_a_wait(cx, parent_round, overdue > 0);
        let missing =
            |&seat: &usize| !excused.contains(seat) && epoch.attendance.latest(seat) < parent_round;
        let wait = (self.slot_wait(cx) << (overdue / 2).min(16))
            .min(LONGEST_SLOT_WAIT.max(self.slot_wait(cx)));
        // One that has waited in vain for a quorum does not wait as long again for the rest.
        let own = epoch.dag.slot(parent_round, cx.me.index()).next();
        let own = own.filter(|_| overdue == 0 && self.has_called_spare(cx));
        let opened = epoch.opened.1;
        let ends = own.map_or(opened, |own| opened.min(own.seen_at + wait / 2)) + wait;
        let ends = match self.has_just_woken(cx) {
            // The others have waited already, which is why they have called.
            true => opened + wait / 8,
            false => ends.max(opened + cx.settings.pacing.slot_wait),
        };
        (self.position.holders().without(cx.me.index()).iter().filter(missing).collect(), ends)
    }

    fn not_worth_a_wait(&self, cx: &Context, round: Round, is_overdue: bool) -> Seats {
        let attendance = &self.epoch.attendance;
        let liars: Seats = self.evidence(cx).map(|evidence| evidence.culprit().index()).collect();
        // A member that was taken for absent may only be far away. One that has lied is faulty.
        if is_overdue {
            return liars;
        }
        // To leave out one that keeps pace would send its slot to an anchor, three rounds later.
        let is_gone = |seat: &usize| liars.contains(*seat) || !attendance.keeps_pace(*seat, round);
        attendance.absent(round).iter().filter(is_gone).collect()
    }

    /// Each member's latest block before `round`. `None` while the parents show an equivocation that
    /// only one more block can resolve, or are a quorum only with an own block that is unacknowledged (K2).
    fn links(&self, cx: &Context, round: Round) -> Option<Links> {
        let dag = &self.epoch.dag;
        let latest = |author: usize| {
            let lowest = (self.position.frontier.floor(author) + 1).min(round - 1);
            let highest = self.epoch.attendance.latest(author).min(round - 1);
            (lowest..=highest).rev().find_map(|round| {
                let heard = dag.slot(round, author).filter(|block| !self.is_unacknowledged(block));
                heard.min_by_key(|block| block.seen_at)
            })
        };
        let mut links: Links = std::array::from_fn(|author| latest(author).map(Block::id));
        if let Some(liar) = &cx.liar {
            liar.censor(cx.me.index(), round, &mut links);
        }
        // The block that would resolve a conflict may be one that its author passed over. Then
        // some other block of this round has parents that will do.
        let copied = dag.round(round).map(|model| {
            std::array::from_fn(|seat| {
                model.parent(seat).or(links[seat].filter(|_| seat == cx.me.index()))
            })
        });
        [links].into_iter().chain(copied).find(|links: &Links| {
            let parents = links.iter().flatten().filter(|id| id.round + 1 == round);
            parents.map(|id| dag.vertex(id)).collect::<Option<Vec<_>>>().is_some_and(|parents| {
                (is_first(round) || parents.len() >= QUORUM) && !unresolved_conflict(&parents)
            })
        })
    }

    /// Signs the block, and sends it: a proposal at once, and any other when it is on disk (G3).
    pub fn make_block(&mut self, cx: &mut Context, draft: Draft, wants_checkpoint: bool) {
        let (now, Draft { vertex, batch, valid, has_timer }) = (cx.now.monotonic, draft);
        let (round, links) = (vertex.id.round, vertex.links);
        let Batch { inputs, payload, .. } = batch.unwrap_or_default();
        let has_work = has_timer || inputs.iter().any(needs_commit);
        let previous = links[cx.me.index()].and_then(|id| self.epoch.dag.get(&id));
        let previous = previous.map_or(0, |block| block.head().clock);
        let head = Head {
            group: self.committee.group(),
            epoch: self.position.epoch(),
            round,
            author: cx.me,
            links: links.map(|link| link.map(|id| (id.round, id.digest))),
            checked: links.map(|link| {
                link.and_then(|id| self.epoch.dag.get(&id))
                    .map_or(Halves::NONE, |block| block.valid)
            }),
            clock: self.clock.read(cx.now, previous, &self.position.time, cx.me.index()),
            complaints: self.complaints(cx),
            wants_checkpoint: if wants_checkpoint { self.position.checkpoint + 1 } else { 0 },
            work: Work::new(has_work).with(vertex.id.role(), self.wants_bare_votes(cx)),
            payload: Digest::of(&payload),
        };
        self.returning &= !has_work;
        let signed = head.sign(&cx.network, &cx.key);
        let bytes = Entry::Block(Box::new(signed.clone())).encode(&payload);
        let payload = bytes.slice(bytes.len() - payload.len()..);
        let mut block = Block { valid, ..Block::new(&cx.network, signed, bytes, payload, now) };
        block.fill(inputs);
        self.signing.sign(self.position.epoch(), &block.vertex);
        cx.append(Logged::Block(self.position.epoch(), block.id()), block.bytes.clone());
        cx.counters.blocks_made += 1;
        cx.stages.made_block(now);
        cx.wake_at(now);
        if !block.id().role().needs_sync() {
            return self.release(cx, block);
        }
        cx.disk(DiskOp::Sync(cx.counters.blocks_made));
        self.unsynced = Some(block);
    }

    /// G3: only now is the block sent, or counted as a vote.
    pub fn on_synced(&mut self, cx: &mut Context) {
        let Some(block) = self.unsynced.take() else { return };
        cx.stages.sync.record(block.seen_at, cx.now.monotonic);
        self.slowness.sent(cx.now.monotonic - block.seen_at);
        self.signing.synced(block.head().at());
        self.release(cx, block);
    }

    fn release(&mut self, cx: &mut Context, block: Block) {
        self.publish(cx, block.bytes.clone());
        // The epoch may have ended, or a checkpoint been installed, while the disk worked.
        if block.head().epoch != self.position.epoch()
            || self.position.frontier.is_obsolete(&block.id())
            || !self.has_ancestors(&block)
        {
            return self.queue.requeue(block.inputs, &block.payload, cx.now.monotonic);
        }
        if !block.inputs.is_empty() {
            self.epoch.own_unordered.push_back(block.id());
        }
        self.insert(cx, block);
        self.requeue_own(cx, self.position.frontier.floor(cx.me.index()));
    }
}
