//! From the DAG to commits (G2), and the jumps to a new epoch or a checkpoint.

use std::sync::Arc;

use harbourline_types::{Committee, Handover, Input, Micros, Millis, Seat, Unsealing};

use super::dag::{Dag, decide_round};
use super::lookahead::may_end_epoch;
use super::{BlockRef, EpochState, Order, Position, Round, Sealed, Seats, Source};
use crate::Event;
use crate::block::{Block, EpochRound};
use crate::context::Context;
use crate::mates::other_keys;

/// How much of the DAG stays in memory once it is of no use to this member: this many rounds,
/// and the bytes of this many full blocks.
const KEPT_ROUNDS: Round = 128;
const KEPT_BLOCKS: usize = 96;

/// One decided round's inputs.
pub struct Commit {
    pub round: EpochRound,
    pub time: Millis,
    pub decided_at: Micros,
    pub inputs: Vec<(Seat, Input)>,
    /// Their size, encoded.
    pub bytes: usize,
}

impl Commit {
    pub fn may_end_epoch(&self) -> bool {
        self.inputs.iter().any(|(_, input)| may_end_epoch(input))
    }
}

pub struct Decided {
    pub commit: Commit,
    pub sealed: Option<Sealed>,
    /// The size of its blocks in the log.
    pub log_bytes: u64,
}

/// Gathers a commit's inputs block by block, and marks the end of each round that has a seal (J4).
#[derive(Default)]
struct Gathered {
    inputs: Vec<(Seat, Input)>,
    bytes: usize,
    sealed_in: Option<Round>,
}

impl Gathered {
    fn add(&mut self, block: &Block, inputs: impl IntoIterator<Item = Input>) {
        let (author, round) = (block.head().author, block.id().round);
        if self.sealed_in.take_if(|sealed_in| *sealed_in < round).is_some() {
            self.inputs.push((author, Input::Unsealing(Unsealing::NextRound)));
        }
        for input in inputs {
            self.sealed_in = input.is_sealed().then_some(round).or(self.sealed_in);
            self.inputs.push((author, input));
        }
        self.bytes += block.payload.len();
    }

    /// The round that `position` has just passed.
    fn commit(self, position: &Position, decided_at: Micros) -> Commit {
        let Gathered { inputs, bytes, .. } = self;
        Commit { round: position.at(), time: position.time.now(), decided_at, inputs, bytes }
    }
}

impl Order {
    /// Passes decided rounds until one orders some blocks. Gives its holders, their committed
    /// slots, and those blocks.
    fn order_next(&mut self, cx: &mut Context) -> Option<(Seats, Vec<BlockRef>, Vec<BlockRef>)> {
        loop {
            let (round, holders) = (self.position.frontier.decided + 1, self.position.holders());
            let decision = decide_round(&self.epoch.dag, round, holders)?;
            let judges = self.source != Source::OwnLog && decision.committed.len() > 1;
            for seat in decision.slow.iter().filter(|_| judges) {
                cx.counters.slow_slots += 1;
                self.epoch.attendance.mark(seat, true, cx.now.monotonic);
            }
            let ordered = self.position.advance(&self.epoch.dag, &decision.committed);
            if !ordered.is_empty() {
                return Some((holders, decision.committed, ordered));
            }
            self.requeue_own(cx, self.position.frontier.floor(cx.me.index()));
        }
    }

    /// The next commit, if its round is decided.
    pub fn decide(&mut self, cx: &mut Context) -> Option<Decided> {
        let (holders, slots, ordered) = self.order_next(cx)?;
        ordered.iter().for_each(|id| self.settle_checks(cx, id));
        let sealed = self.sealed(self.position.frontier.decided, (holders, &slots), &ordered);
        let (mut gathered, mut log_bytes) = (Gathered::default(), 0);
        let (now, distance) = (cx.now.monotonic, self.distance(cx));
        for id in ordered {
            let block = self.epoch.dag.get_mut(&id).expect("unsettled ancestors are in the DAG");
            cx.spend_turn(block.bytes.len());
            log_bytes += block.bytes.len() as u64;
            if block.head().has_work() {
                self.clock.saw_group_time(self.position.time.now(), now);
                if self.epoch.own_unordered.contains(&id) {
                    cx.stages.commit.record(block.seen_at, now);
                    self.queue.judge((block.seen_at, now), true, distance);
                }
            }
            cx.counters.inputs_ordered += block.inputs.len() as u64;
            let inputs = std::mem::take(&mut block.inputs);
            gathered.add(block, inputs);
        }
        self.requeue_own(cx, self.position.frontier.floor(cx.me.index()));
        self.trim_dag(cx);
        let joined = self.epoch.words.join(&mut gathered.inputs, self.position.is_checkpoint_due());
        let joined = joined.len();
        self.standby.note_ordered(cx, &gathered.inputs, joined);
        Some(Decided { commit: gathered.commit(&self.position, now), sealed, log_bytes })
    }

    /// Obsolete blocks stay a while, for members that are a little behind.
    fn trim_dag(&mut self, cx: &Context) {
        let (epoch, frontier) = (&mut self.epoch, &self.position.frontier);
        while let Some(oldest) = epoch.dag.oldest()
            && frontier.is_obsolete(&oldest)
            && (oldest.round + KEPT_ROUNDS < frontier.decided
                || epoch.dag_bytes > KEPT_BLOCKS * cx.settings.block_bytes)
        {
            epoch.dag_bytes -= epoch.dag.remove(&oldest).map_or(0, |block| block.bytes.len());
            epoch.trimmed[oldest.author] = epoch.trimmed[oldest.author].max(oldest.round);
        }
        self.last_epoch.take_if(|_| frontier.decided > KEPT_ROUNDS);
    }

    /// G4: queues again the inputs that are left in own blocks up to `round`.
    pub(super) fn requeue_own(&mut self, cx: &mut Context, round: Round) {
        let passed = self.epoch.own_unordered.partition_point(|id| id.round <= round);
        for id in self.epoch.own_unordered.drain(..passed).rev() {
            if let Some(block) = self.epoch.dag.get_mut(&id) {
                cx.counters.inputs_requeued += block.inputs.len() as u64;
                let inputs = std::mem::take(&mut block.inputs);
                self.queue.requeue(inputs, &block.payload, cx.now.monotonic);
            }
        }
    }

    /// Starts the epoch that follows the last commit.
    pub fn begin_epoch(&mut self, cx: &mut Context, handover: Handover) {
        let Some(next) = self.committee.after(&cx.network, &handover) else {
            return cx
                .halt("the ledger issued a handover that the committee has not approved".into());
        };
        self.committee = next.into();
        let seat = handover.replacement.seat.index();
        self.forget_holder(seat);
        self.position.begin_epoch(handover);
        self.last_epoch = Some(self.clear_dag(cx));
        // The newcomer has yet to catch up, so nobody waits for it.
        self.complain_of(cx, seat);
        for seat in cx.others().iter() {
            let early = self.members[seat].early.take().into_iter().collect();
            self.receive_entries(cx, seat, early, &mut |_, _| ());
            cx.fetcher.start_over(seat);
        }
    }

    /// Jumps to a checkpoint from the others (K3).
    pub fn jump(&mut self, cx: &mut Context, position: Position, committee: Arc<Committee>) {
        let known_epochs = self.position.lineage.len();
        other_keys(&self.committee, &committee).iter().for_each(|seat| self.forget_holder(seat));
        (self.position, self.committee) = (position, committee);
        let before = self.clear_dag(cx);
        if self.position.lineage.len() == known_epochs {
            self.keep_later_blocks(cx, before.dag);
        }
        self.announce_seats(cx, known_epochs.saturating_sub(1));
        self.clock.saw_group_time(self.position.time.now(), cx.now.monotonic);
    }

    /// Forgets the DAG, after a jump to a position that does not build on it.
    fn clear_dag(&mut self, cx: &mut Context) -> EpochState {
        self.requeue_own(cx, Round::MAX);
        self.pacer.restart();
        self.last_epoch = None;
        std::mem::replace(&mut self.epoch, EpochState::at(&self.position))
    }

    /// Own blocks past a checkpoint may be on no other disk, and cannot be signed again.
    fn keep_later_blocks(&mut self, cx: &Context, mut before: Dag<Block>) {
        while let Some(mut block) = before.oldest().and_then(|id| before.remove(&id)) {
            if !self.position.frontier.is_obsolete(&block.id()) {
                // Its inputs may have been taken back into the queue.
                block.unpack();
                self.insert(cx, block);
            }
        }
    }

    /// Reports the handovers from `epoch` on, whose own commits this member will not report.
    pub fn announce_seats(&self, cx: &mut Context, epoch: usize) {
        let replacements = self.position.lineage[epoch..].iter().map(|it| &it.replacement);
        cx.events.extend(
            replacements.map(|new| Event::Reseat { seat: new.seat, member: new.member.clone() }),
        );
    }
}
