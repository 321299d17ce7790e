//! The ordering's own deterministic state, which a checkpoint holds beside the machine's.

use harbourline_types::{Digest, Export, Handover, Height, Millis, SEATS};
use serde::{Deserialize, Serialize};

use super::dag::{BlockRef, Dag, Frontier, GroupTime, ROUNDS_PER_FORMAT, Schedule, Seats};
use crate::block::{Block, EpochRound};

/// Requests that start a checkpoint: enough that one comes from an honest member.
const CHECKPOINT_REQUESTS: usize = 2;
/// How far a block's reading may be ahead of its commit's time.
const AHEAD: Millis = 1_000;

/// The same at every member after the same round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub lineage: Vec<Handover>,
    pub frontier: Frontier,
    pub time: GroupTime,
    /// The height and digest of the last header.
    pub height: Height,
    pub previous: Digest,
    /// The number of the last checkpoint.
    pub checkpoint: u64,
    checkpoint_requests: Seats,
    schedule: Schedule,
    /// Whether the last round's inputs were left to the next.
    deferred: bool,
}

/// Who comes first within a round (J4). The lot rests on nothing that a member could grind.
fn rank(id: &BlockRef) -> u64 {
    let lot = Digest::of([id.round, id.author as u64].map(u64::to_le_bytes).as_flattened());
    u64::from_le_bytes(*lot.0.first_chunk().expect("a hash is longer"))
}

impl Position {
    pub fn genesis() -> Position {
        Position {
            lineage: Vec::new(),
            frontier: Frontier::default(),
            time: GroupTime::default(),
            height: 0,
            previous: Digest::ZERO,
            checkpoint: 0,
            checkpoint_requests: Seats::NONE,
            schedule: Schedule::default(),
            deferred: false,
        }
    }

    /// Where a group goes on after an upgrade (V3). Its rounds and checkpoints are above all earlier
    /// ones, so a member with an empty disk finds itself behind.
    pub fn after(export: &Export) -> Position {
        let decided = u64::from(export.rules.0) * ROUNDS_PER_FORMAT;
        Position {
            lineage: export.lineage.clone(),
            frontier: Frontier { decided, ordered: [decided; SEATS] },
            time: GroupTime::at(export.time),
            height: export.height,
            previous: export.previous,
            checkpoint: Export::checkpoint_for(export.rules),
            ..Position::genesis()
        }
    }

    pub fn epoch(&self) -> u32 {
        self.lineage.len() as u32
    }

    pub fn at(&self) -> EpochRound {
        (self.epoch(), self.frontier.decided)
    }

    /// Whether a member at `other` can jump to a checkpoint here. One that has decided this round
    /// may be unable to execute it. A later round has a lower height, or no later checkpoint, only in a
    /// group that too many faults have split.
    pub fn is_beyond(&self, other: &Position) -> bool {
        self.at() >= other.at() && self.height >= other.height && self.checkpoint > other.checkpoint
    }

    pub fn demoted(&self) -> Option<usize> {
        self.schedule.demoted(&self.frontier)
    }

    pub fn holders(&self) -> Seats {
        self.demoted().map_or(Seats::ALL, |seat| Seats::ALL.without(seat))
    }

    /// Moves past the next round, whose `committed` slots are given, and returns its blocks in order.
    pub fn advance(&mut self, dag: &Dag<Block>, committed: &[BlockRef]) -> Vec<BlockRef> {
        // One member alone must not make a commit of a round in which the rest only voted (J7).
        if committed.len() < 2 {
            return self.frontier.advance(dag, &[], rank);
        }
        let head = |id: &BlockRef| dag.get(id).map(Block::head);
        // G5: fewer than three blocks may not hold two good readings, and after a quiet spell the
        // earlier readings are old. Such a round's inputs wait for the next, as its ancestors.
        let thin = committed.len() < harbourline_types::QUORUM;
        let deferred =
            thin && !self.deferred && committed.iter().filter_map(head).any(|head| head.has_work());
        let reading = |id: &BlockRef| Some((id.author, head(id)?.clock));
        // G5: a member that was paused or cut off may join a round whose other blocks are old. Its
        // block waits for the next round, whose votes came after it.
        let latest = self.time.shown_by(committed.iter().filter_map(reading)).saturating_add(AHEAD);
        let is_timely = |id: &&BlockRef| head(id).is_none_or(|head| head.clock <= latest);
        let timely: Vec<_> =
            committed.iter().filter(|_| !deferred).filter(is_timely).copied().collect();
        let ordered = self.frontier.advance(dag, &timely, rank);
        self.deferred = deferred;
        for head in ordered.iter().filter_map(head) {
            self.schedule.record(head.author.index(), head.complaints);
            if head.wants_checkpoint == self.checkpoint + 1 {
                self.checkpoint_requests = self.checkpoint_requests.with(head.author.index());
            }
        }
        self.time.advance(ordered.iter().chain(committed).filter_map(reading));
        ordered
    }

    /// Whether enough members have asked for a checkpoint (K3).
    pub fn is_checkpoint_due(&self) -> bool {
        self.checkpoint_requests.count() >= CHECKPOINT_REQUESTS
    }

    /// Numbers a new checkpoint if one is due.
    pub fn begin_checkpoint(&mut self) -> bool {
        let due = self.is_checkpoint_due();
        if due {
            self.checkpoint += 1;
            self.checkpoint_requests = Seats::NONE;
        }
        due
    }

    /// Starts the next epoch with an empty DAG.
    pub fn begin_epoch(&mut self, handover: Handover) {
        self.lineage.push(handover);
        self.frontier = Frontier::default();
        self.schedule = Schedule::default();
        self.deferred = false;
    }
}
