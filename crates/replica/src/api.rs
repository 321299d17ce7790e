//! What goes into a [`crate::Replica`] and comes out of it.

use std::sync::Arc;

use harbourline_types::io::{DiskOp, Job};
use harbourline_types::{
    CertifiedCommit, Committee, Genesis, Input, Member, PeerId, Records, Seat, SecretKey,
};
use serde::{Deserialize, Serialize};

use crate::{Message, Pacing};

/// Who a replica is. `O` is its machine's origin.
pub struct Setup<O> {
    pub genesis: Arc<Genesis>,
    pub peer: PeerId,
    pub key: SecretKey,
    pub origin: O,
    pub settings: Settings,
}

/// Local policy. Members of a group need not agree on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    pub pacing: Pacing,
    /// Encoded inputs that may wait for a block. Past this, `submit` refuses.
    pub max_queue_bytes: usize,
    /// A block takes no further input once it holds this many bytes of new work.
    pub block_bytes: usize,
    /// A commit with this many bytes of inputs is executed on another thread.
    pub large_commit_bytes: usize,
    /// Whether to check only a share of the signatures in others' blocks, or all of them (G1).
    pub share_checks: bool,
    /// The least log between two checkpoints.
    pub checkpoint_bytes: u64,
    /// The log between two checkpoints is also at least this many times the last one's size. More
    /// means less work on checkpoints, and a longer replay after a restart.
    pub checkpoint_ratio: u64,
    /// But a restart is to take no longer than replaying this much log would, loading the checkpoint
    /// included.
    pub restart_bytes: u64,
    /// Believes this machine's clock without other peers' word. It is off since wrong clocks then throw
    /// group time ahead for good, and is for a group whose other groups are gone (G5; journal
    /// `bugs/panel-kb18-group-time-thrown-ahead`).
    pub trust_clock: bool,
}

impl Settings {
    /// How much log there should be before the checkpoint after one of `state_bytes`. A state loads
    /// about three times as fast as a log is replayed. One that is too large for any quick restart
    /// gets a third of its size, so that its group is not always at a checkpoint.
    pub(crate) fn checkpoint_after(&self, state_bytes: u64) -> u64 {
        let most = self.restart_bytes.saturating_sub(state_bytes / 3).max(state_bytes / 3);
        state_bytes.saturating_mul(self.checkpoint_ratio).min(most).max(self.checkpoint_bytes)
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            pacing: Pacing::default(),
            max_queue_bytes: 16 << 20,
            large_commit_bytes: 64 << 10,
            block_bytes: 128 << 10,
            checkpoint_bytes: 16 << 20,
            share_checks: true,
            checkpoint_ratio: 6,
            restart_bytes: 224 << 20,
            trust_clock: false,
        }
    }
}

/// How soon an input should start a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// Someone waits for it: start a wave as soon as the pacing allows.
    Urgent,
    /// It may wait up to [`Pacing::lazy_wait`] for a wave that starts anyway.
    Lazy,
}

/// Why an input was not queued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    #[error("the queue of inputs is full")]
    Full,
    #[error("the input is too large for a block")]
    TooLarge,
}

/// Inputs that wait for a block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Backlog {
    pub inputs: usize,
    pub bytes: usize,
    /// How long the oldest has waited.
    pub age_micros: u64,
    /// Whether they call for the next wave as soon as may be.
    pub is_urgent: bool,
}

/// Why a replica cannot start.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("peer {0} is not in the genesis file")]
    UnknownPeer(PeerId),
    #[error("the data on disk belongs to another network or group")]
    ForeignDisk,
    #[error("the log on disk was written under other rules, which only their own program runs")]
    OtherRules,
    #[error("the checkpoint on disk is not the one that its group signed")]
    AlteredCheckpoint,
    #[error("the checkpoint on disk cannot be read: {0}")]
    Checkpoint(#[from] harbourline_types::codec::DecodeError),
}

/// A commit that a quorum has signed (R1).
#[derive(Clone, Debug)]
pub struct Certified {
    pub commit: Arc<CertifiedCommit>,
    pub records: Records,
    /// The commit's inputs, each with the member that ordered it.
    pub inputs: Vec<(Seat, Input)>,
}

/// What a replica asks for or reports.
pub enum Event {
    Send {
        to: Seat,
        message: Message,
    },
    Disk(DiskOp),
    /// Its result goes to [`crate::Replica::handle_job`].
    Job(Job),
    /// A job that traders wait for. These must run, and come back, in the order given.
    Execute(Job),
    /// These come in order of height. A checkpoint from another member leaves a gap, and a restart
    /// repeats those since the last checkpoint.
    Certified(Certified),
    /// The inputs of a commit that opened seals and made no record, so that it gets no certificate.
    /// What they held may run in a later one.
    Unrecorded(Vec<(Seat, Input)>),
    /// What a commit says to this group, under this member's signature alone (R7).
    Word(harbourline_types::GroupId, Box<harbourline_types::Word>),
    /// From now on `member` holds `seat`.
    Reseat {
        seat: Seat,
        member: Member,
    },
    /// From now on, messages go to these members and come only from them.
    Link(Arc<Committee>),
    /// Ask a few peers of other groups for their wall clocks, and give the answers to
    /// [`crate::Replica::handle_time`].
    AskTime,
    /// The peer must stop.
    Halt(String),
}

#[test]
fn the_log_between_checkpoints_does_not_grow_with_a_large_state() {
    let after = |state_mib: u64| Settings::default().checkpoint_after(state_mib << 20) >> 20;
    assert_eq!([1, 20, 60, 240, 1000].map(after), [16, 120, 204, 144, 333]);
}
