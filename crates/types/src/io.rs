//! What a peer's core asks of the world and hears from it. The real node and the simulator both
//! speak this.

use crate::{Committee, Handover, Height, Micros, Millis, PeerId};
use bytes::Bytes;
use std::any::Any;
use std::ops::Range;
use std::sync::Arc;

/// The time, as the driver tells it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Never falls. All of a peer's own timeouts use it.
    pub monotonic: Micros,
    /// The wall clock, which may be wrong or jump.
    pub wall: Millis,
}

/// Names a client's connection. Never reused within one run of a peer.
pub type SessionId = u64;

/// Long work for a background thread. Jobs finish in the order given.
pub type Job = Box<dyn FnOnce() -> JobResult + Send>;
pub type JobResult = Box<dyn Any + Send>;

pub enum Event {
    /// A frame from an authenticated peer.
    Frame {
        from: PeerId,
        frame: Bytes,
    },
    /// A new connection to this peer is up. Frames sent on an earlier one may have been lost.
    LinkUp(PeerId),
    /// The connection broke, or could not be made.
    LinkDown(PeerId),
    /// A group's handovers, learned outside any frame: from a greeting, or from a roster file.
    Lineage(Vec<Handover>),
    SessionOpened(SessionId),
    SessionFrame {
        session: SessionId,
        frame: Bytes,
    },
    SessionClosed(SessionId),
    Disk(DiskReply),
    Job(JobResult),
}

pub enum Effect {
    /// Sends a frame, connecting first if need be. Frames arrive in order or are lost.
    Send {
        to: PeerId,
        frame: Bytes,
    },
    Reply {
        session: SessionId,
        frame: Bytes,
    },
    /// Closes a session after its queued frames.
    Close(SessionId),
    /// From now on these are their group's members: use their keys and addresses.
    Reseat(Arc<Committee>),
    /// Reads nothing from this peer for so long. It only saves work, so a driver may ignore it.
    Rest {
        peer: PeerId,
        micros: Micros,
    },
    Disk(DiskOp),
    Job(Job),
    /// A job that traders wait for. These run in order, on a thread of their own.
    Execute(Job),
    /// Stops the peer (K4).
    Halt(String),
}

/// Log operations take effect in the order given, and never wait behind checkpoint or history
/// operations, which have an order of their own. A failed write stops the peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DiskOp {
    /// Adds an entry to the log.
    Append(Bytes),
    /// Makes all entries so far durable; then [`DiskReply::Synced`].
    Sync(u64),
    /// As a sync, but it writes even if nothing is new; then [`DiskReply::Probed`].
    Probe,
    /// Later entries go to a new segment with this number, which is above all before.
    StartSegment(u64),
    /// Deletes the log's segments below this number.
    Prune(u64),
    /// Reads a segment's entries from number `from`, stopping after the one that passes `bytes`;
    /// then [`DiskReply::Log`], which is empty if they are pruned or damaged.
    ReadLog { token: u64, segment: u64, from: u32, bytes: u32 },
    /// Makes all history so far durable, for the checkpoint with this number; then [`DiskReply::HistorySynced`].
    SyncHistory(u64),
    /// Durably saves a checkpoint, and all history so far; then [`DiskReply::CheckpointSaved`].
    /// The checkpoint before it stays readable, and older ones are deleted.
    SaveCheckpoint(SavedCheckpoint),
    /// Sets aside the next chunk of a checkpoint that is not yet certified, so that it need not stay
    /// in memory. A restart, or a chunk with another `id`, drops those set aside before.
    StageChunk { id: u64, chunk: Bytes },
    /// As [`DiskOp::SaveCheckpoint`], with the chunks that were set aside under `id`. If those did not
    /// fit, nothing changes, and the reply is [`DiskReply::CheckpointLeftOut`].
    SaveStaged { id: u64, manifest: Bytes, log_from: u64 },
    /// Durably saves the rows for the next format, and all history so far; then
    /// [`DiskReply::ExportSaved`] (V3).
    SaveExport(Vec<Bytes>),
    /// Then [`DiskReply::Chunk`].
    ReadChunk { token: u64, checkpoint: u64, index: u32 },
    /// Keeps an encoded [`crate::StoredCommit`]. Heights may leave gaps. One that is not above the
    /// last is ignored.
    AppendHistory { height: Height, commit: Bytes },
    /// The [`crate::fingerprints`] of the commit that was just appended, with its size. They spare
    /// the index reading it back (K8). They may be dropped.
    IndexHistory { height: Height, fingerprints: Vec<u64>, bytes: usize },
    /// Reads up to `commits` consecutive commits, stopping after the one that passes `bytes`; then
    /// [`DiskReply::History`].
    ReadHistory { token: u64, from: Height, commits: u32, bytes: u32 },
    /// Reads packs from the top of `heights` down. They pass `bytes` only if one commit does; then
    /// [`DiskReply::HistoryDown`].
    ReadHistoryDown { token: u64, heights: Range<Height>, bytes: u32 },
    /// Reads the commits from the height `from` up that may have `mention`, stopping after the one
    /// that passes `bytes` (K8); then [`DiskReply::History`].
    ReadMentions { token: u64, mention: crate::Mention, from: Height, bytes: u32 },
    /// Keeps consecutive commits from `first`, which lie in a gap (K5); then [`DiskReply::Mended`].
    MendHistory { first: Height, packs: Vec<Pack> },
    /// Makes what was mended durable, and looks for gaps below `end`; then [`DiskReply::Gaps`].
    FindGaps { end: Height },
    /// Remembers that the whole group has pruned its history below this height (K5).
    WriteOff(Height),
    /// A `ReadHistoryDown`, `MendHistory` or `FindGaps` for the chronicle, whose entries are the
    /// encoded headers of all commits (K11); then [`DiskReply::Chronicle`]. A read that finds nothing
    /// there takes the headers from history.
    Chronicle(Box<DiskOp>),
    /// Durably keeps proof that a member lied, under a file's name (K7).
    KeepEvidence { name: String, contents: Bytes },
    /// Marks the disk as lacking something that the peer signed, or clears the mark (K2). This is
    /// durable before any later operation starts.
    Doubt(bool),
}

impl DiskOp {
    pub fn is_for_log(&self) -> bool {
        use DiskOp::*;
        matches!(self, Append(_) | Sync(_) | Probe | StartSegment(_) | Prune(_) | ReadLog { .. })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DiskReply {
    Synced(u64),
    Probed,
    HistorySynced(u64),
    CheckpointSaved(u64),
    CheckpointLeftOut(u64),
    ExportSaved,
    Log {
        token: u64,
        entries: Vec<Bytes>,
    },
    Chunk {
        token: u64,
        chunk: Option<Bytes>,
    },
    History {
        token: u64,
        commits: Vec<Bytes>,
    },
    /// In place of [`DiskReply::History`]: what was asked for may be here, but cannot be given now.
    HistoryBusy {
        token: u64,
    },
    /// Comes unasked, when the retention has moved the lowest height that is kept.
    HistoryTrimmed {
        first: Height,
    },
    /// `next_end` follows the highest commit that is held below the top one that was asked for.
    HistoryDown {
        token: u64,
        packs: Vec<Pack>,
        next_end: Height,
        /// Whether the read stopped at a commit that may be here, but cannot be given now.
        is_unread: bool,
    },
    /// Whether the retention leaves room for older commits.
    Mended {
        has_room: bool,
    },
    Gaps(Holdings),
    /// A reply or a loss that concerns the chronicle.
    Chronicle(Box<DiskReply>),
    /// Comes unasked, when some history has been found damaged or gone.
    HistoryLost,
    /// Packing has made room for history that the retention had deleted.
    HistoryHasRoom,
    /// Comes unasked. `false` follows the `HistoryLost` of each file that the archive came back without.
    ArchiveAway(bool),
    /// Comes unasked, now and then.
    Space(Space),
}

/// Consecutive commits, compressed together (K12). `harbourline_pack` makes and opens it.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Pack {
    pub method: Method,
    pub count: u32,
    /// The length of the encoded list of its commits.
    pub plain_length: u32,
    pub body: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Method {
    Quick,
    Tight,
}

impl Pack {
    /// About what it takes on a disk or a link.
    pub fn bytes(&self) -> u64 {
        self.body.len() as u64 + 48
    }

    /// Whether it is no larger than packing makes random bytes.
    pub fn is_lean(&self) -> bool {
        let plain = self.plain_length as usize;
        self.body.len() <= plain + plain / 128 + 64
    }
}

/// The room that is left on a disk (K6).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Space {
    pub free_bytes: u64,
    /// What is kept for cancels, fills under way and checkpoints.
    pub reserve_bytes: u64,
    /// Of bytes or of inodes.
    pub is_short: bool,
    /// Until only the reserve of either is left or the archive is full, if one has been filling.
    pub seconds_left: Option<u64>,
    /// `None` on a file system that makes them as it needs them.
    pub free_inodes: Option<u64>,
    pub lacks_inodes: bool,
    /// Of the archive, if there is one.
    pub archive_free_bytes: Option<u64>,
    pub archive_is_absent: bool,
    pub archive_is_full: bool,
}

impl Space {
    /// `None` if the file system reports no size.
    pub fn bytes_left(&self) -> Option<u64> {
        (self.free_bytes > 0 || self.reserve_bytes > 0).then_some(self.free_bytes)
    }
}

/// What a disk has of its group's history.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holdings {
    /// The lowest height that it has.
    pub first: Option<Height>,
    /// The heights that it lacks and has room for, ascending.
    pub gaps: Vec<Range<Height>>,
    /// Those above `first` that it lacks and has no room for, ascending.
    pub unwanted: Vec<Range<Height>>,
    /// The lowest height of the files that it has and cannot read now.
    pub unread_from: Option<Height>,
    /// Whether its retention is or was so nearly used that another member with the same may have pruned all below.
    pub is_nearly_full: bool,
    /// Whether it may have room for more, once the files that it has fetched are packed.
    pub is_packing: bool,
    /// Below this height it has deleted history on purpose, perhaps under a smaller retention.
    pub pruned_below: Height,
    /// As it was last told by [`DiskOp::WriteOff`].
    pub written_off_below: Height,
}

impl Holdings {
    /// `held` is in order of first height.
    pub fn new(held: impl IntoIterator<Item = Range<Height>>, wanted: Range<Height>) -> Holdings {
        let held = Vec::from_iter(held);
        let first = held.first().map(|part| part.start);
        let unwanted = gaps_in(first.unwrap_or(wanted.start)..wanted.start, &held);
        Holdings { first, gaps: gaps_in(wanted, &held), unwanted, ..Holdings::default() }
    }
}

fn gaps_in(heights: Range<Height>, held: &[Range<Height>]) -> Vec<Range<Height>> {
    let (mut gaps, mut next) = (Vec::new(), heights.start);
    for part in held.iter().chain([&(heights.end..heights.end)]) {
        gaps.extend(Some(next..part.start.min(heights.end)).filter(|gap| !gap.is_empty()));
        next = next.max(part.end);
    }
    gaps
}

/// The items up to the one that passes `bytes`, which is how far every read goes.
pub fn up_to(bytes: u32, mut items: impl Iterator<Item = Bytes>) -> Vec<Bytes> {
    let (mut taken, mut total) = (Vec::new(), 0);
    while total <= bytes as usize
        && let Some(item) = items.next()
    {
        total += item.len();
        taken.push(item);
    }
    taken
}

/// What a peer finds on its disk when it starts.
#[derive(Clone, Debug, Default)]
pub struct Recovered {
    /// The newest checkpoint that is whole.
    pub checkpoint: Option<SavedCheckpoint>,
    /// The log's segments, oldest first, each with the number of entries that pass their checksums.
    /// [`DiskOp::ReadLog`] gives the entries. Segments that the checkpoint covers may be left out.
    pub log: Vec<(u64, u32)>,
    /// Whether the disk bears the mark of [`DiskOp::Doubt`]. It gets that too when anything but a torn
    /// tail fails its checksum and is left out.
    pub damaged: bool,
    /// The contents of each [`DiskOp::KeepEvidence`], unchecked.
    pub evidence: Vec<Bytes>,
    /// The highest commit in history, unchecked.
    pub last_commit: Option<Bytes>,
    /// The encoded [`crate::SignedExport`], unchecked, if the disk comes from an earlier format. It is
    /// empty if the member never saw it. A checkpoint with no manifest holds its rows (V5).
    pub export: Option<Bytes>,
}

impl Recovered {
    /// Whether it holds nothing of the ledger.
    pub fn is_empty(&self) -> bool {
        self.checkpoint.is_none() && self.log.iter().all(|(_, entries)| *entries == 0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SavedCheckpoint {
    pub id: u64,
    pub manifest: Bytes,
    pub chunks: Vec<Bytes>,
    /// The first segment of the log that it does not cover.
    pub log_from: u64,
}

/// How a peer of a test network misbehaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Lie {
    Equivocate,
    Censor,
    Delay,
    Forge,
    Replay,
    StaleBook,
    Flood,
    /// Orders legal inputs that cost far more than a commit may.
    Bloat,
    /// Trades as the first test trader. Copies each order that it can read, and sends its copy first.
    Jump,
    /// As `Jump`, and signs nothing while another's block has a seal that it cannot read.
    JumpLate,
    /// As `Jump`, and adds rounds.
    JumpPadding,
    /// As `Jump`, and talks to one member only until it can read the seal.
    JumpBaiting,
    /// As `Jump`, and uses up its seat's allowance ahead of each seal that it orders.
    JumpBurying,
    /// As `JumpBaiting`, and then signs the seal's round again, with its copy.
    JumpTwice,
    /// As `Jump`, and puts a forgery beside each seal that it orders, so that the seal does not run.
    JumpVoiding,
    /// As `Jump`, and orders nobody else's seals.
    DropSeals,
    /// As `Jump`, and gives false parts of keys.
    FalseParts,
    /// As `Jump`, and gives none.
    NoParts,
    /// As `Jump`, and orders seals from new sealers, with garbage and forgeries in them.
    BadSeals,
    /// As `Jump`, and spoils the locks that it deals.
    BadDeals,
    /// Cancels the first test trader's offers when it sees a claim.
    LastLook,
    /// As `LastLook`, and orders the claim late.
    HoldClaims,
    /// Sends that cancel to the offer's group as soon as it can read an order.
    TipOff,
    /// As `TipOff`, but keeps sending replacements that lack funds, and then sends the funds.
    TipOffReplacing,
    /// As `TipOff`, but sends an order that meets its own offer and trades with another's.
    TipOffSelfTrading,
    /// As `TipOff`, but sets its dead man's switch to fire at once.
    TipOffSwitching,
}

impl Lie {
    /// Whether this liar trades on what it sees. Each also tells no broker its group's locks.
    pub fn is_insider(self) -> bool {
        use Lie::*;
        !matches!(self, Equivocate | Censor | Delay | Forge | Replay | StaleBook | Flood | Bloat)
    }
}
