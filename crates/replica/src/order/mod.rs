//! Ordering (G): inputs go in, and come out as commits, each with a time.
//!
//! Only this part knows of slots, votes and the spare. Of the parts after it, it knows just what
//! [`Downstream`] says.

mod attendance;
mod checking;
mod clock;
mod dag;
mod decide;
mod intake;
mod joining;
mod lag;
mod lookahead;
mod members;
#[cfg(test)]
mod model;
mod pacing;
mod position;
mod propose;
mod queue;
mod roles;
mod round_trips;
mod signing;
mod slowness;
mod spare;
mod standby;
mod supply;
mod timing;
mod valve;
mod waiting;
mod wall_clock;
mod words;

use std::collections::VecDeque;
use std::sync::Arc;

use harbourline_types::{Committee, Digest, Height, Input, Micros, Millis, PeerId, SEATS, Seat};

use self::attendance::Attendance;
use self::clock::Clock;
use self::dag::{Dag, GroupTime};
use self::lookahead::Ahead;
use self::members::Remote;
use self::pacing::Pacer;
use self::queue::InputQueue;
use self::signing::Signing;
use self::spare::{Rest, SPARE};
use self::timing::Timing;
use self::waiting::Waiting;
use crate::block::{Block, EpochRound};
use crate::context::Context;
use crate::{Backlog, Event, Evidence, Phase, SubmitError, Urgency};

pub use dag::{BlockRef, Frontier, Role, Round, Seats, Vertex};
pub use decide::{Commit, Decided};
pub use joining::NO_BLOCK;
pub use lag::FAR_BEHIND;
pub use lookahead::Sealed;
pub use pacing::{Demand, Pacing};
pub use position::Position;
pub use propose::Draft;
pub use queue::Batch;
pub use signing::Disk;
pub use valve::Kind;

/// What a busy round counts for in a tick, in blocks of the usual size. Between sites a tick does not stop
/// short of that, since all the peer's other work would come before its vote.
const ROUND_OF_BLOCKS: usize = 24;

/// How the parts that take commits stand, as far as that bears on making blocks.
#[derive(Clone, Copy)]
pub struct Downstream {
    /// They can take no more.
    pub is_full: bool,
    /// The round of the oldest commit that another thread is executing.
    pub executing: Option<Round>,
    /// The round of a commit that waits for the keys of its seals, and since when.
    pub unopened: Option<(Round, Micros)>,
    /// This member has parts of keys for its next block.
    pub owes_parts: bool,
    /// Since when a commit has lacked its certificate.
    pub uncertified_since: Option<Micros>,
    /// The group time at which the ledger next has something to do, if it has applied every commit.
    pub timer: Option<Millis>,
}

/// Where a member gets its state from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    OwnLog,
    Checkpoint,
    Blocks,
}

pub struct Order {
    position: Position,
    committee: Arc<Committee>,
    source: Source,
    epoch: EpochState,
    /// The end of the epoch before, for a while, since the spare is likely to need it at once.
    last_epoch: Option<EpochState>,
    /// The last waiting block that this tick has accepted, and the decided round at the time.
    accepted: Option<(BlockRef, EpochRound)>,

    queue: InputQueue,
    standby: standby::Standby,
    pacer: Pacer,
    clock: Clock,
    signing: Signing,
    /// The last height that this member's history held at its start.
    history_height: Height,
    /// Whether its disk comes from an earlier format, so that genesis is no place to go on from (V6).
    pub has_upgraded: bool,
    /// This member's newest block, until that is on disk (G3).
    unsynced: Option<Block>,
    /// Set until its first block, which brings group time up to date and marks its return, and
    /// while a member that has lost data waits for it to run a round (K2).
    returning: bool,
    lagging_since: Option<Micros>,

    members: [Remote; SEATS],
    timing: Timing,
    pub slowness: slowness::Slowness,
    rest: Rest,
    evidence: Vec<Evidence>,
}

/// What starts afresh with each epoch, and after a checkpoint from another member.
#[derive(Default)]
struct EpochState {
    dag: Dag<Block>,
    dag_bytes: usize,
    ahead: Option<Ahead>,
    /// The round of each member's last block that has left memory, or that a checkpoint covered.
    trimmed: [Round; SEATS],
    waiting: Waiting,
    attendance: Attendance,
    /// The highest round with a quorum of blocks.
    quorum: Round,
    /// The highest round that lacks at most one working member, and since when.
    opened: (Round, Micros),
    /// The round of each member's last block that asks to be committed.
    latest_work: [Round; SEATS],
    work_seen_at: Option<Micros>,
    /// Own blocks of this run whose inputs are not yet ordered.
    own_unordered: VecDeque<BlockRef>,
    /// Members that have answered a fetch with blocks, and so have no safer checkpoint to offer (T7).
    without_checkpoint: Seats,
    words: words::Words,
}

impl EpochState {
    fn at(position: &Position) -> EpochState {
        let frontier = &position.frontier;
        let obsolete = |author| frontier.floor(author).min(frontier.decided.saturating_sub(1));
        let quorum = if dag::is_first(frontier.decided + 1) { frontier.decided } else { 0 };
        EpochState { trimmed: std::array::from_fn(obsolete), quorum, ..EpochState::default() }
    }
}

impl Order {
    /// Starts at `position`, with a log still to be replayed.
    pub fn new(
        cx: &Context,
        (position, committee): (Position, Arc<Committee>),
        (disk, history_height): (Disk, Height),
        evidence: Vec<Evidence>,
    ) -> Order {
        let (last_epoch, accepted, queue, unsynced, members, timing, rest) = Default::default();
        let jury = wall_clock::Jury::of(cx.verifier.genesis(), committee.group());
        Order {
            source: Source::OwnLog,
            epoch: EpochState::at(&position),
            pacer: Pacer::new(cx.settings.pacing),
            clock: Clock::new(cx.now, jury.filter(|_| !cx.settings.trust_clock)),
            signing: Signing::new(cx.me.index(), position.at(), disk),
            history_height,
            has_upgraded: false,
            standby: Default::default(),
            slowness: Default::default(),
            returning: true,
            lagging_since: None,
            position,
            committee,
            last_epoch,
            accepted,
            queue,
            unsynced,
            members,
            timing,
            rest,
            evidence,
        }
    }

    pub fn position(&self) -> &Position {
        &self.position
    }

    pub fn committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    pub fn set_source(&mut self, source: Source) {
        self.source = source;
    }

    pub fn set_pacing(&mut self, pacing: Pacing) {
        self.pacer.policy = pacing;
    }

    /// Queues an input for this member's next block (G4).
    pub fn submit(
        &mut self,
        cx: &mut Context,
        input: Input,
        urgency: Urgency,
    ) -> Result<(), SubmitError> {
        let Some(input) = self.standby.keep(cx, input, urgency) else { return Ok(()) };
        self.queue.push(input, urgency, &cx.settings, cx.now.monotonic)
    }

    /// A trader's input has come, which shows whether the group is near its limit.
    pub fn note_load(&mut self, cx: &Context) {
        if self.queue.overflows() {
            self.timing.loaded(cx.now.monotonic);
        }
    }

    pub fn wait_of(&self, cx: &Context, kind: Kind) -> Micros {
        self.queue.wait_of(cx.now.monotonic, kind)
    }

    pub fn backlog(&self, cx: &Context) -> Backlog {
        self.queue.backlog(cx.now.monotonic)
    }

    /// Whether more than a block's worth of inputs is waiting.
    pub fn overflows(&self) -> bool {
        self.queue.overflows()
    }

    /// The last commit has been given the next header, whose digest this is.
    pub fn headed(&mut self, digest: Digest) {
        (self.position.height, self.position.previous) = (self.position.height + 1, digest);
    }

    /// Numbers a new checkpoint if one is due (K3).
    pub fn begin_checkpoint(&mut self) -> bool {
        self.position.begin_checkpoint()
    }

    pub fn begin_turn(&mut self, cx: &mut Context) {
        self.clock.watch(cx.now, &self.position.time);
        if self.is_in_step_between_sites(cx) {
            cx.lengthen_turn(ROUND_OF_BLOCKS);
        }
        self.accepted = None;
    }

    /// Asks other peers for the time, if this member's clock is in doubt (G5).
    pub fn check_clock(&mut self, cx: &mut Context) {
        let wall = &mut self.clock.wall;
        wall.judge_start(cx.now, self.position.time.now());
        if wall.ask_at().is_some_and(|at| cx.is_due(at)) {
            let now = cx.now.monotonic;
            if wall.is_unconfirmed(now) {
                cx.fetch_from_all(now);
            }
            wall.asked(now);
            cx.events.push_back(Event::AskTime);
            wall.ask_at().into_iter().for_each(|at| cx.wake_at(at));
        }
    }

    pub fn hear_time(&mut self, witness: PeerId, wall: Millis, now: Micros) {
        self.clock.wall.hear(witness, wall, now);
        if !self.signing.has_joined() {
            self.clock.wall.fall_in(self.committee.group(), now);
        }
    }

    pub fn wall_time(&self, now: Micros) -> Millis {
        self.clock.wall.believed(now)
    }

    /// The time that it tells the other members, once its own clock has been judged.
    pub fn confirmed_time(&self, now: Micros) -> Option<Millis> {
        (self.clock.wall.is_judged() && !self.is_time_held_back())
            .then(|| self.clock.wall.smoothed(now))
    }

    pub fn recall_time(&mut self, time: Millis, now: Micros) {
        self.clock.wall.recall(time, now);
    }

    pub fn keep_apart(&mut self, is_apart: bool) {
        self.clock.wall.keep_apart(is_apart);
    }

    pub fn let_time_be_held_back(&mut self) {
        self.clock.wall.may_hold_back = true;
    }

    pub fn is_time_held_back(&self) -> bool {
        self.clock.wall.is_held_back
    }

    pub fn awaits_clocks(&self, now: Micros) -> bool {
        self.clock.wall.is_unconfirmed(now)
    }

    pub fn highest_round(&self) -> Round {
        self.epoch.dag.highest_round()
    }

    pub fn phase(&self, cx: &Context) -> Phase {
        match self.source {
            Source::OwnLog => Phase::Replaying,
            Source::Checkpoint => Phase::Transferring,
            _ if self.is_joining() || !self.clock.wall.is_judged() => Phase::Joining,
            _ if self.must_catch_up(cx) => Phase::Lagging,
            _ if cx.mates.present().epoch() > self.position.epoch() + 1 => Phase::Lagging,
            _ if !self.is_seated(cx) => Phase::Unseated,
            _ => Phase::Active,
        }
    }

    pub fn is_seated(&self, cx: &Context) -> bool {
        self.committee.key(cx.me) == Some(cx.key.public())
    }

    /// Whether this member may sign blocks and answer clients (K1).
    pub fn is_caught_up(&self, cx: &Context) -> bool {
        self.phase(cx) == Phase::Active
    }

    /// Whether it is caught up, and not resting.
    pub fn is_at_work(&self, cx: &Context) -> bool {
        self.is_caught_up(cx) && !self.is_resting(cx)
    }

    /// Complains of `seat`, so that no round waits for it (G2).
    pub fn complain_of(&mut self, cx: &Context, seat: usize) {
        self.epoch.attendance.accuse(seat, cx.now.monotonic);
    }

    /// The same for a member that has been down `since` then. If nothing has come from it, no block will.
    pub fn distrust(&mut self, cx: &Context, seat: Seat, since: Micros) {
        match self.last_heard(seat) > Some(since) {
            true => self.complain_of(cx, seat.index()),
            false => self.epoch.attendance.give_up(seat.index(), cx.now.monotonic),
        }
    }

    /// Complains of those of `seats` that owe this member something. The spare owes nothing.
    pub fn complain_of_regulars(&mut self, cx: &Context, seats: Seats) {
        seats.without(SPARE).without(cx.me.index()).iter().for_each(|s| self.complain_of(cx, s));
    }

    /// Whether another member is late or absent in this one's own view.
    pub fn is_silent(&self, cx: &Context, seat: Seat) -> bool {
        if seat.index() == SPARE && self.spare_rests(cx) {
            return self.spare_ignores_nudges(cx);
        }
        let is_absent = self.epoch.attendance.absent(self.epoch.quorum + 1).contains(seat.index());
        seat != cx.me && (is_absent || self.is_overdue(cx, seat.index()))
    }

    /// Whether it is silent because it has stopped or lied, and not just late.
    pub fn is_down(&self, cx: &Context, seat: Seat, now: Micros) -> bool {
        self.is_silent(cx, seat)
            && (self.epoch.attendance.has_stopped(seat.index(), now)
                || self.evidence(cx).any(|evidence| evidence.culprit() == seat))
    }

    /// Whether some block or input waits for the group.
    pub fn is_waiting(&self) -> bool {
        self.has_unordered_work() || self.is_lagging() || self.highest_round() > self.epoch.quorum
    }

    fn has_unordered_work(&self) -> bool {
        (0..SEATS).any(|seat| self.epoch.latest_work[seat] > self.position.frontier.floor(seat))
    }

    /// The blocks that are not yet obsolete. Those that are ordered have given up their inputs.
    pub fn recent_blocks(&self) -> impl Iterator<Item = &Block> {
        self.epoch.dag.since(self.position.frontier.horizon())
    }

    /// The blocks of all rounds after `round`, in order.
    pub fn blocks_after(&self, round: Round) -> impl Iterator<Item = &Block> {
        self.epoch.dag.since(round + 1)
    }

    /// The blocks of `round` that have joined the DAG.
    pub fn blocks_of(&self, round: Round) -> impl Iterator<Item = &Block> {
        self.epoch.dag.since(round).take_while(move |block| block.id().round == round)
    }
}
